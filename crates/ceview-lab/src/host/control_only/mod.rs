//! A host process of control-only nodes: the real control client and TLS, without a data plane, a
//! disk or a socket for each node (`journal/control-only-nodes.md`).

mod connections;
mod node;
mod recorder;

use std::collections::{BTreeMap, HashMap};
use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use ceview_checker::{Event, Timestamp};
use ceview_model::control::ClusterInfo;
use ceview_proto::NodeConnector;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

use self::connections::Connections;
use self::node::{ControlOnlyNode, NodeHandle};
use self::recorder::{EffectRecorder, NodeStatus};
use super::emulation::Underlay;
use super::messages::{ControlOnlySetup, HostRequest, Tally};

/// The new nodes of a process that are between a dial and their first view.
const MAX_ENROLLMENT_COUNT: usize = 128;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Lets every other thread preempt the calling one, which runs all nodes of the process.
fn set_idle_priority() -> Result<()> {
    // SAFETY: zero is a valid value of each field, and the call only reads `parameters`.
    let result = unsafe {
        let parameters: libc::sched_param = std::mem::zeroed();
        libc::syscall(libc::SYS_sched_setscheduler, 0, libc::SCHED_IDLE, &raw const parameters)
    };
    anyhow::ensure!(result == 0, "cannot set low_priority: {}", std::io::Error::last_os_error());
    Ok(())
}

/// What the nodes of a process share.
struct Shared {
    underlay: Arc<Underlay>,
    source_address: Option<IpAddr>,
    /// Every node publishes this as its endpoint, so that the controllers' prompts end at a socket of
    /// the lab. Nothing reads it.
    endpoint: (SocketAddr, UdpSocket),
    has_slow_heartbeats: bool,
    cluster: Arc<ClusterInfo>,
    connector: NodeConnector,
    enrollments: Semaphore,
    confirm_delay: Duration,
    recovery_timeout: Duration,
    effects: EffectRecorder,
    /// The zero of the nodes' millisecond clock.
    started_at: Instant,
    /// The first error that no retry can repair.
    failure: Mutex<Option<String>>,
}

pub struct ControlOnlyHost {
    shared: Arc<Shared>,
    nodes: BTreeMap<u32, Arc<NodeHandle>>,
    connections: Vec<Arc<Connections>>,
    contact_interval: Duration,
    /// The nodes of each active fault, by its occurrence.
    faults: Mutex<HashMap<u32, Vec<u32>>>,
}

impl ControlOnlyHost {
    /// Starts the nodes.
    pub fn start(setup: ControlOnlySetup) -> Result<Self> {
        if setup.has_low_priority {
            set_idle_priority()?;
        }
        let (controllers, trust_anchors) = (setup.controllers, setup.trust_anchors);
        let socket =
            UdpSocket::bind((setup.source_address.unwrap_or(Ipv4Addr::UNSPECIFIED.into()), 0))?;
        let shared = Arc::new(Shared {
            endpoint: ((setup.advertised_address, socket.local_addr()?.port()).into(), socket),
            has_slow_heartbeats: setup.has_slow_heartbeats,
            underlay: Underlay::create(setup.underlay)?,
            source_address: setup.source_address,
            connector: NodeConnector::new(&trust_anchors)?,
            cluster: Arc::new(ClusterInfo { controllers, trust_anchors, ..Default::default() }),
            enrollments: Semaphore::new(MAX_ENROLLMENT_COUNT),
            confirm_delay: setup.confirm_delay,
            recovery_timeout: setup.recovery_timeout,
            effects: EffectRecorder::default(),
            started_at: Instant::now(),
            failure: Mutex::default(),
        });
        let (mut nodes, mut all_connections) = (BTreeMap::new(), Vec::new());
        for group in setup.groups {
            let connections = Connections::start(shared.clone(), group.uplink, group.has_proxy);
            for (rank, node_setup) in group.nodes.into_iter().enumerate() {
                let (index, is_proxy) = (node_setup.index, group.has_proxy && rank == 0);
                let node = ControlOnlyNode::new(node_setup, is_proxy, connections.clone())?;
                nodes.insert(index, node.handle());
                tokio::spawn(Box::new(node).run());
            }
            all_connections.push(connections);
        }
        let (connections, contact_interval) = (all_connections, setup.contact_interval);
        Ok(Self { shared, nodes, connections, contact_interval, faults: Mutex::default() })
    }

    /// Returns once every node has a view and a lease.
    pub async fn wait_until_enrolled(&self) -> Result<Tally> {
        for node in self.nodes.values() {
            while !node.lock_status().is_enrolled {
                self.check_failure()?;
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
        Ok(Tally::default())
    }

    fn check_failure(&self) -> Result<()> {
        match &*self.shared.failure.lock() {
            Some(failure) => bail!("{failure}"),
            None => Ok(()),
        }
    }

    pub fn handle_request(&self, request: HostRequest) -> Result<Tally> {
        let (mut tally, underlay) = (Tally::default(), &self.shared.underlay);
        match request {
            HostRequest::StartTraffic(_) => {
                let now = Instant::now();
                for node in self.nodes.values() {
                    let due_at = now + self.contact_interval.mul_f64(rand::random());
                    node.edit_status(|status| status.peerings_due_at = Some(due_at));
                }
            }
            HostRequest::CountPending => {
                let counts = self.nodes.values().map(|node| node.lock_status().open_peering_count);
                tally.unanswered_flow_count = counts.sum();
            }
            HostRequest::DiagnoseNodes => {
                let mut counts = BTreeMap::<_, u64>::new();
                let causes = self.nodes.values().filter_map(|it| it.lock_status().describe_wait());
                causes.for_each(|cause| *counts.entry(cause).or_default() += 1);
                let describe = |(cause, count)| (format!("a control-only node {cause}"), count);
                tally.findings = counts.into_iter().map(describe).collect();
            }
            HostRequest::CountSessions => {
                let mut node_counts = BTreeMap::<_, u64>::new();
                let controllers = self.nodes.values().filter_map(|it| it.lock_status().controller);
                controllers.for_each(|controller| *node_counts.entry(controller).or_default() += 1);
                tally.node_counts = node_counts.into_iter().collect();
            }
            HostRequest::CountReceivedPackets => {
                self.connections.iter().for_each(|it| it.count_traffic());
                tally.packet_counts = std::mem::take(&mut underlay.controller_packets.lock());
            }
            HostRequest::ReadUsage => {
                self.connections.iter().for_each(|it| it.count_traffic());
                tally.usage.traffic = *underlay.control_traffic.lock();
                tally.usage.control_only = crate::process::read_own_usage();
                for status in self.nodes.values().map(|node| node.lock_status()) {
                    tally.usage.message_count += status.message_count;
                    tally.usage.late_answer_count += u64::from(status.late_answer_count);
                    tally.usage.lost_session_count += u64::from(status.lost_session_count);
                }
            }
            HostRequest::StartFault { occurrence, nodes, .. } => {
                for node in nodes.iter().filter_map(|index| self.nodes.get(index)) {
                    node.edit_status(NodeStatus::record_fault);
                }
                self.faults.lock().insert(occurrence, nodes);
            }
            HostRequest::EndFault { occurrence, .. } => {
                let nodes = self.faults.lock().remove(&occurrence);
                let deadline = Timestamp::now() + self.shared.recovery_timeout;
                for node in nodes.iter().flatten().filter_map(|index| self.nodes.get(index)) {
                    node.edit_status(|status| status.record_fault_end(deadline));
                }
            }
            HostRequest::BlockControllers(blocked) => {
                *underlay.blocked_controllers.write() = blocked
            }
            HostRequest::Finish => self.close_history()?,
            _ => {}
        }
        Ok(tally)
    }

    fn close_history(&self) -> Result<()> {
        self.check_failure()?;
        let history = &self.shared.underlay.history;
        self.shared.effects.write_events(history);
        let mut summary = ceview_checker::ControlOnlySummary::default();
        self.nodes.values().for_each(|node| summary.add(&node.lock_status().summarize()));
        history.record(Event::ControlOnlySummary(summary.into()));
        Ok(history.close()?)
    }
}
