//! The sockets of a node's control connection, which perform its [`LinkAction`]s.

use std::net::SocketAddr;
use std::time::Duration;

use ceview_model::IdentityKey;
use ceview_node::{ConnectionInfo, DialFailure, LinkAction, Node};

use super::machine::Machine;
use super::network::Environment;
use super::proxy::Servers;
use super::replica::Origin;
use super::stream::{SharedStream, Stream};
use super::underlay::{
    REPLICA_COUNT, find_replica_index, get_address_slot, list_controller_addresses,
};
use crate::operation::create_proof;

/// How long a machine repeats its SYN, or waits for a paused controller.
const DIAL_TIMEOUT_MS: u64 = 2500;

#[derive(Clone, Copy)]
enum Target {
    Replica(usize),
    Proxy(SocketAddr),
}

struct Dial {
    /// Each target, and when its TCP handshake can finish.
    targets: Vec<(Target, u64)>,
    /// A proxy can use up the timeouts of both handshakes.
    timeout_ms: u64,
    tls_key: IdentityKey,
    started_ms: u64,
    round_trip_ms: u64,
}

#[derive(Default)]
pub(super) struct ControlSockets {
    pub stream: Option<SharedStream>,
    /// That of `stream`, unless it goes to a proxy.
    pub replica_index: Option<usize>,
    /// The epoch that the replica behind `stream` had applied when it opened, also through a proxy.
    pub replica_epoch: u64,
    pub is_proxy_enabled: bool,
    dial: Option<Dial>,
}

impl ControlSockets {
    pub fn is_dialing(&self) -> bool {
        self.dial.is_some()
    }

    pub fn run_actions(
        &mut self,
        environment: &mut Environment,
        machine: &mut Machine,
        node: &mut Node,
    ) {
        let now = machine.get_now();
        while let Some(action) = node.poll_link_action() {
            match action {
                LinkAction::Dial(request) => {
                    environment.trace(|| format!("n{} dials {:?}", machine.slot, request.targets));
                    machine.dial_count += 1;
                    let started_ms = environment.now_ms;
                    let round_trip_ms = environment.sample_range(0..=2 * environment.max_delay_ms);
                    let mut timeout_ms = DIAL_TIMEOUT_MS;
                    let targets = request.targets.iter().map(|target| {
                        let due_ms = started_ms + target.delay.as_millis() as u64;
                        let Some(index) = find_replica_index(&target.address) else {
                            timeout_ms += request.handshake_timeout.as_millis() as u64;
                            let address = target.address.parse().expect("a proxy has no name");
                            return (Target::Proxy(address), due_ms);
                        };
                        (Target::Replica(index), due_ms + machine.attachment.round_trips_ms[index])
                    });
                    let (targets, tls_key) = (targets.collect(), request.keys.identity_key);
                    self.dial =
                        Some(Dial { targets, timeout_ms, tls_key, started_ms, round_trip_ms });
                }
                LinkAction::CancelDial => self.dial = None,
                LinkAction::Close => self.close_stream(environment),
                LinkAction::ResolveControllers(_) => {
                    let addresses = (0..REPLICA_COUNT).map(list_controller_addresses).collect();
                    node.handle_resolved_controllers(addresses, now, &mut machine.output);
                }
                LinkAction::SetProxyEnabled(is_enabled) => {
                    self.is_proxy_enabled = is_enabled;
                    node.set_proxy_state(is_enabled.then_some(Ok(())));
                }
                LinkAction::LogWarning(warning) => {
                    environment.trace(|| format!("n{} warns: {warning}", machine.slot));
                    machine.warning_count += 1;
                }
                // The process goes on dialing, as it would under a supervisor that restarts it.
                LinkAction::Exit(_) => {}
            }
        }
    }

    pub fn advance_dial(
        &mut self,
        environment: &mut Environment,
        machine: &Machine,
        node: &mut Node,
        Servers { replicas, proxies }: &mut Servers,
    ) {
        let now_ms = environment.now_ms;
        let Some(dial) = self.dial.take_if(|it| now_ms >= it.started_ms + it.round_trip_ms) else {
            return;
        };
        let blocked_until_ms =
            machine.uplink_blocked_until_ms.max(machine.downlink_blocked_until_ms);
        // The first TCP handshake to finish decides.
        let attachment = &machine.attachment;
        let results = dial.targets.iter().enumerate().map(|(target_index, &(target, due_ms))| {
            let result = match target {
                _ if now_ms < blocked_until_ms.max(due_ms) => Err(DialFailure::Unreachable),
                Target::Replica(index) if machine.can_reach_replica(index, now_ms) => {
                    replicas[index].check_dial(now_ms).map(|()| index)
                }
                Target::Proxy(address) if attachment.can_connect_to(address) => {
                    proxies[get_address_slot(address)].check_dial(replicas, dial.started_ms, now_ms)
                }
                Target::Replica(_) | Target::Proxy(_) => Err(DialFailure::Unreachable),
            };
            (result == Err(DialFailure::Unreachable), due_ms, target_index, target, result)
        });
        let (.., target_index, target, result) =
            results.min_by_key(|it| (it.0, it.1)).expect("a dial has a target");
        match result {
            Err(DialFailure::Unreachable | DialFailure::HandshakeTimeout)
                if now_ms < dial.started_ms + dial.timeout_ms =>
            {
                self.dial = Some(dial)
            }
            Err(failure) => node.handle_dial_failure(
                target_index,
                failure,
                &format!("{failure:?}"),
                machine.get_now(),
            ),
            Ok(index) => {
                self.close_stream(environment);
                let (replica, tls_key) = (&mut replicas[index], dial.tls_key);
                let has_key = node.client().keys().iter().any(|it| it.identity_key == tls_key);
                assert!(has_key, "R21: n{} connects with a key that it has erased", machine.slot);
                let (stream, remote, path_round_trip_ms) = match target {
                    Target::Replica(_) => {
                        let round_trip_ms = attachment.round_trips_ms[index];
                        let stream = Stream::open(round_trip_ms, replica.get_next_secret());
                        replica.accept_stream(
                            Origin::from(machine),
                            tls_key,
                            stream.clone(),
                            now_ms,
                        );
                        (stream, attachment.family.get_controller_address(index), round_trip_ms)
                    }
                    Target::Proxy(address) => {
                        let proxy = &mut proxies[get_address_slot(address)];
                        (proxy.accept_session(machine, tls_key, replica, now_ms), address, 0)
                    }
                };
                environment.trace(|| format!("n{} connects to {remote}", machine.slot));
                let info = ConnectionInfo {
                    target_index,
                    tls_key,
                    local: attachment.get_local_address(machine.slot),
                    remote,
                    round_trip_time: Duration::from_millis(
                        dial.round_trip_ms.max(path_round_trip_ms),
                    ),
                };
                let mut hello = node.handle_connect(info, machine.get_now(), create_proof);
                if let ceview_model::control::NodeMessage::Hello(hello) = &mut hello {
                    hello.release.capabilities = machine.capabilities;
                }
                stream.borrow_mut().send_from_node(environment, &hello);
                self.replica_index = matches!(target, Target::Replica(_)).then_some(index);
                self.replica_epoch = replica.mesh.head().epoch;
                self.stream = Some(stream);
            }
        }
    }

    fn close_stream(&mut self, environment: &mut Environment) {
        self.stream.take().inspect(|stream| stream.borrow_mut().to_controller.close(environment));
    }
}
