//! A proxy's connections to the replicas, among which the production [`UplinkMonitor`] chooses.

use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_proxy::{MonitorAction, RemoteStatus, UplinkMonitor};
use ceview_rollout::ReplicaId;
use ceview_session::{ProxyRoute, ProxyWatch};

use crate::simulation::machine::Machine;
use crate::simulation::network::Environment;
use crate::simulation::replica::{Origin, Replica};
use crate::simulation::underlay::REPLICA_COUNT;

const REDIAL_DELAY_MS: u64 = 500;

struct Uplink {
    replica_id: ReplicaId,
    route: ProxyRoute,
    /// When the unanswered ping can be answered, and the interval that it announces.
    ping: Option<(u64, Duration)>,
    /// The replica's end: what it knows of the proxy, and whether it has closed the uplink.
    remote: RemoteStatus,
    watch: ProxyWatch,
    is_closed: bool,
}

pub(super) struct Uplinks {
    origin: Origin,
    monitor: UplinkMonitor<usize>,
    uplinks: [Option<Uplink>; REPLICA_COUNT],
    dials_at_ms: [u64; REPLICA_COUNT],
}

impl Uplinks {
    pub fn new(machine: &Machine) -> Self {
        Self {
            origin: Origin::from(machine),
            monitor: UplinkMonitor::new(machine.is_metered),
            uplinks: Default::default(),
            dials_at_ms: Default::default(),
        }
    }

    pub fn get_active_index(&self) -> Option<usize> {
        self.monitor.get_active_id()
    }

    /// Returns what the replica at `index` sees as the origin of a session.
    pub fn get_origin(&self, index: usize) -> Origin {
        let mut origin = self.origin;
        origin.route.proxy = self.uplinks[index].as_ref().map(|uplink| uplink.route);
        origin
    }

    /// Runs the replicas' side. `is_used` says whether the uplink with an index has sessions.
    pub fn report_silence(
        &mut self,
        replicas: &mut [Replica],
        is_used: impl Fn(usize) -> bool,
        now: Instant,
        now_ms: u64,
    ) {
        for (uplink, replica) in self.uplinks.iter_mut().zip(replicas) {
            if let Some(uplink) = uplink
                && now >= uplink.watch.poll_timeout()
                && replica.is_running(now_ms)
                && uplink.replica_id == replica.id
            {
                match uplink.watch.handle_timeout(
                    uplink.remote,
                    is_used(replica.index),
                    &replica.proxies,
                    now,
                ) {
                    Ok(silent_id) => silent_id
                        .into_iter()
                        .for_each(|id| replica.check_requester.record_silent_proxy(id)),
                    Err(_) => uplink.is_closed = true,
                }
            }
        }
    }

    /// Returns the indexes of the uplinks that have closed.
    pub fn advance(
        &mut self,
        environment: &mut Environment,
        machine: &Machine,
        replicas: &[Replica],
    ) -> Vec<usize> {
        let (now_ms, now) = (environment.now_ms, environment.get_instant());
        let blocked_until_ms =
            machine.uplink_blocked_until_ms.max(machine.downlink_blocked_until_ms);
        let is_reachable = |replica: &&Replica| {
            now_ms >= blocked_until_ms
                && machine.can_reach_replica(replica.index, now_ms)
                && replica.is_running(now_ms)
        };
        let mut closed_indexes = Vec::new();
        for replica in replicas.iter().filter(is_reachable) {
            let index = replica.index;
            match &mut self.uplinks[index] {
                None => self.dial_replica(environment, machine, replica),
                Some(uplink) if uplink.is_closed || uplink.replica_id != replica.id => {
                    closed_indexes.push(index)
                }
                Some(uplink) => {
                    let Some((_, interval)) = uplink.ping.take_if(|it| it.0 <= now_ms) else {
                        continue;
                    };
                    (uplink.remote.last_received_at, uplink.remote.ping_interval) =
                        (now, Some(interval));
                    let status = RemoteStatus {
                        advice: Default::default(),
                        last_received_at: now,
                        is_serving: replica.is_serving(),
                        ping_interval: None,
                    };
                    self.monitor.update_status(index, status);
                }
            }
        }
        closed_indexes.iter().for_each(|&index| self.monitor.remove_uplink(index));
        for action in self.monitor.poll_actions(now) {
            match action {
                MonitorAction::Ping { id, interval } => {
                    let uplink = self.uplinks[id].as_mut().expect("the monitor pings open uplinks");
                    uplink.ping.get_or_insert((environment.draw_due_time(), interval));
                }
                MonitorAction::Close(index) => closed_indexes.push(index),
            }
        }
        for &index in &closed_indexes {
            environment.trace(|| format!("n{} closes its uplink to replica {index}", machine.slot));
            (self.uplinks[index], self.dials_at_ms[index]) = (None, now_ms + REDIAL_DELAY_MS);
        }
        closed_indexes
    }

    fn dial_replica(
        &mut self,
        environment: &mut Environment,
        machine: &Machine,
        replica: &Replica,
    ) {
        let (now_ms, now, index) = (environment.now_ms, environment.get_instant(), replica.index);
        if now_ms < self.dials_at_ms[index] {
            return;
        }
        self.dials_at_ms[index] = now_ms + REDIAL_DELAY_MS;
        let Some(node_id) =
            authenticate_proxy(machine, replica).filter(|_| replica.check_dial(now_ms).is_ok())
        else {
            return;
        };
        let round_trip_time = Duration::from_millis(machine.attachment.round_trips_ms[index]);
        self.monitor.add_uplink(
            index,
            environment.sample_range(0..=u64::MAX),
            round_trip_time,
            now,
        );
        let route = ProxyRoute { node_id, opened_at: now };
        self.uplinks[index] = Some(Uplink {
            replica_id: replica.id,
            route,
            ping: None,
            remote: RemoteStatus::new(now),
            watch: ProxyWatch::new(route),
            is_closed: false,
        });
    }
}

fn authenticate_proxy(machine: &Machine, replica: &Replica) -> Option<NodeId> {
    let keys = machine.get_client()?.get_tls_keys()?;
    Some(replica.mesh.find_proxy(&keys.identity_key)?.id())
}
