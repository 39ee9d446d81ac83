//! What a machine asks of its host processes.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::num::NonZeroU32;
use std::ops::AddAssign;
use std::path::PathBuf;
use std::time::Duration;

use ceview_checker::Timestamp;
use serde::{Deserialize, Serialize};

use crate::network::Network;
use crate::plan::{Flow, Uplink};
use crate::scenario::{Direction, Disk, Link, Links, ProxyBehavior};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HostRequest {
    /// Starts the nodes, and returns their addresses once all of them forward.
    Start(HostSetup),
    /// Takes the place of `Start` in a process of control-only nodes.
    StartControlOnly(ControlOnlySetup),
    /// Control-only nodes request their peerings.
    StartTraffic(Vec<OutgoingFlow>),
    /// Counts the awaited flows that have had no reply, and lists the open measurements.
    CountPending,
    /// Returns what the nodes wait for.
    DiagnoseNodes,
    DescribeNodes(Vec<u32>),
    /// Returns the control bytes since the previous such request.
    CountControlBytes,
    /// Returns the nodes of each controller, and the moves since the previous such request.
    CountSessions,
    ListProxies,
    /// Returns the packets from controllers since the previous such request.
    CountReceivedPackets,
    ReadUsage,
    /// Lists the full agents that have reached the milestone.
    ListFinishes(Milestone),
    /// Copies the nodes' disks for a later restart by `fault`.
    CopyDisks {
        fault: usize,
        nodes: Vec<u32>,
    },
    StartFault {
        occurrence: u32,
        nodes: Vec<u32>,
        effect: Effect,
    },
    /// Records `NAME.recovery_ms`: the time until the nodes have `generation`, and traffic.
    EndFault {
        occurrence: u32,
        name: String,
        generation: u64,
        /// For each node that restarts on an empty disk, or on one with only retired keys.
        replacement_tokens: BTreeMap<u32, String>,
    },
    /// Replaces the list of controllers that nodes cannot reach, or that cannot reach nodes.
    BlockControllers(Vec<(SocketAddr, Direction)>),
    /// Records `NAME.reconnect_ms`: the time until each disconnected node is connected.
    MeasureReconnect {
        name: String,
    },
    StopTraffic,
    /// Closes the history.
    Finish,
}

/// What a node has done when it has finished a phase.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Milestone {
    /// It has forwarded for the first time.
    Enrolled,
    /// Each of its awaited flows has had a reply.
    FirstContact,
    Rules {
        generation: u64,
    },
    /// The latest switch counts.
    KeySwitch,
    AddressSwitch,
}

/// When a node reached a milestone, and its latest session.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NodeFinish {
    pub node: u32,
    pub time: Timestamp,
    pub connected_at: Timestamp,
    pub controller: Option<u8>,
    pub is_proxied: bool,
}

/// The reply to any request. Those of several hosts or machines add up.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    pub addresses: Vec<(u32, Ipv4Addr)>,
    pub unanswered_flow_count: u64,
    /// One for each metered node.
    pub control_byte_counts: Vec<u64>,
    /// A measurement's name, once for each node that has not ended it.
    pub open_measurements: Vec<String>,
    /// The nodes that are down or do not forward.
    pub stopped_nodes: Vec<u32>,
    /// The nodes that have a session with a controller, which can be listed more than once.
    pub node_counts: Vec<(SocketAddr, u64)>,
    pub move_count: u64,
    /// Each node that has a session, with the proxy that carries it.
    pub proxy_by_node: Vec<(u32, Option<u32>)>,
    /// The nodes that can reach a proxy, and have never used one.
    pub unmoved_nodes: Vec<u32>,
    /// A cause of a stall and how often it occurs. Each can be listed more than once.
    pub findings: Vec<(String, u64)>,
    /// The unanswered flows to a node, which can be listed more than once.
    pub flow_counts: Vec<(u32, u64)>,
    pub connection_count: u64,
    pub packet_counts: PacketCounts,
    pub usage: Usage,
    pub finishes: Vec<NodeFinish>,
}

/// Counts from the start of the hosts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    pub traffic: ControlTraffic,
    pub agents: ProcessUsage,
    pub control_only: ProcessUsage,
    /// This and the next two are the sums of those of the control-only nodes.
    pub message_count: u64,
    pub late_answer_count: u64,
    pub lost_session_count: u64,
}

/// What has arrived from controllers over TCP.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ControlTraffic {
    pub segment_count: u64,
    pub byte_count: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ProcessUsage {
    pub cpu_time_us: u64,
    pub peak_memory_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct PacketCounts {
    pub tcp: u64,
    pub udp: u64,
}

impl AddAssign for Usage {
    fn add_assign(&mut self, other: Self) {
        self.traffic += other.traffic;
        for (sum, usage) in
            [(&mut self.agents, other.agents), (&mut self.control_only, other.control_only)]
        {
            sum.cpu_time_us += usage.cpu_time_us;
            sum.peak_memory_bytes += usage.peak_memory_bytes;
        }
        self.message_count += other.message_count;
        self.late_answer_count += other.late_answer_count;
        self.lost_session_count += other.lost_session_count;
    }
}

impl AddAssign for ControlTraffic {
    fn add_assign(&mut self, other: Self) {
        self.segment_count += other.segment_count;
        self.byte_count += other.byte_count;
    }
}

impl std::iter::Sum for Tally {
    fn sum<I: Iterator<Item = Self>>(tallies: I) -> Self {
        tallies.fold(Self::default(), |mut sum, tally| {
            sum.addresses.extend(tally.addresses);
            sum.unanswered_flow_count += tally.unanswered_flow_count;
            sum.control_byte_counts.extend(tally.control_byte_counts);
            sum.open_measurements.extend(tally.open_measurements);
            sum.stopped_nodes.extend(tally.stopped_nodes);
            sum.node_counts.extend(tally.node_counts);
            sum.move_count += tally.move_count;
            sum.proxy_by_node.extend(tally.proxy_by_node);
            sum.unmoved_nodes.extend(tally.unmoved_nodes);
            sum.findings.extend(tally.findings);
            sum.flow_counts.extend(tally.flow_counts);
            sum.connection_count += tally.connection_count;
            sum.packet_counts.tcp += tally.packet_counts.tcp;
            sum.packet_counts.udp += tally.packet_counts.udp;
            sum.usage += tally.usage;
            sum.finishes.extend(tally.finishes);
            sum
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UnderlaySetup {
    pub history_path: PathBuf,
    pub clock_name: String,
    pub network: Network,
    /// The arguments of [`crate::packet_budget::PacketBudget::open`].
    pub packet_budget: Option<(PathBuf, NonZeroU32)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ControlOnlySetup {
    pub underlay: UnderlaySetup,
    pub source_address: Option<IpAddr>,
    /// Where the controllers reach the process.
    pub advertised_address: IpAddr,
    pub has_slow_heartbeats: bool,
    pub has_low_priority: bool,
    /// This and `trust_anchors` are those of an enrollment token.
    pub controllers: Vec<String>,
    pub trust_anchors: Vec<Vec<u8>>,
    pub confirm_delay: Duration,
    pub contact_interval: Duration,
    pub recovery_timeout: Duration,
    pub groups: Vec<ConnectionGroupSetup>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ConnectionGroupSetup {
    /// That of the first node.
    pub uplink: Uplink,
    pub has_proxy: bool,
    pub nodes: Vec<ControlOnlyNodeSetup>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ControlOnlyNodeSetup {
    pub index: u32,
    pub name: String,
    pub token_secret: [u8; 32],
    pub lan_address: SocketAddr,
    pub is_metered: bool,
    pub peer_names: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HostSetup {
    pub underlay: UnderlaySetup,
    pub data_directory: PathBuf,
    pub seed: u64,
    /// An earlier process has declared these nodes and their flows in the history.
    pub is_resumed: bool,
    pub nodes: Vec<NodeSetup>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeSetup {
    pub index: u32,
    pub name: String,
    pub tags: Vec<String>,
    pub token: String,
    pub listen: SocketAddr,
    pub advertise: SocketAddr,
    pub uplink: Uplink,
    /// The link of `uplink` or its LAN, or what a fault degrades it to.
    pub worst_link: Link,
    pub is_metered: bool,
    /// The LAN addresses for `--control-proxy`.
    pub first_proxies: Vec<SocketAddr>,
    pub has_sparse_heartbeats: bool,
    /// The TCP ports on which the node echoes.
    pub stream_ports: Vec<u16>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OutgoingFlow {
    pub flow: Flow,
    pub destination_name: String,
    pub destination_address: Ipv4Addr,
    /// The first policy allows the flow, so the warm-up waits for it.
    pub is_awaited: bool,
}

/// What a fault does to each of its nodes.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Effect {
    Down { is_clean: bool, disk: Disk, fault: usize },
    DiskFull,
    SlowDisk(Duration),
    Clone,
    HostileProxy { behavior: ProxyBehavior, latency: Duration },
    Impair(Impairment),
    Churn { mean_online: Duration, mean_offline: Duration },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Impairment {
    Partition {
        direction: Direction,
        links: Links,
    },
    /// Only these addresses, which are sorted, stay reachable.
    Isolate(std::sync::Arc<[SocketAddr]>),
    Degrade(Link),
}
