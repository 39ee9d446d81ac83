//! What a controller asks a node for `ceview trace` and `ceview doctor --node`. A node reports only
//! observations, and nothing of them is replicated.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{Addresses, Generation, Keys, NodeId, NodeRecord};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiagnosticQuery {
    pub id: u32,
    /// How long the node's probes may wait for answers.
    pub timeout: Duration,
    pub task: DiagnosticTask,
}

impl DiagnosticQuery {
    pub const MAX_TIMEOUT: Duration = Duration::from_secs(45);
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiagnosticTask {
    Doctor,
    Trace(Box<TraceQuery>),
}

/// One step of a trace, for one end of its flow.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TraceQuery {
    pub step: TraceStep,
    pub flow: ProbeFlow,
    pub is_source: bool,
    pub peer_id: NodeId,
    /// Present only if the policy allows the flow, because a node may not learn of unrelated ones (R2).
    /// Without it, the node neither sends nor watches for a probe.
    pub peer: Option<NodeRecord>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProbeFlow {
    pub protocol: u8,
    /// Identifies the trace at both ends. For ICMP, it is the echo's identifier.
    pub source_port: u16,
    pub port: u16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum TraceStep {
    /// Reports the node's state, and what it has seen since `Watch`.
    Inspect,
    /// The destination starts to look for the probe and its answer.
    Watch,
    /// The source sends the probe through its filter, if it has the peering.
    Probe,
    /// Like `Probe`, but a missing peering is requested.
    PeerAndProbe,
    /// The destination delivers the probe to its own applications, if its rules allow the flow.
    ProbeLocally,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DiagnosticReport {
    pub query_id: u32,
    pub result: DiagnosticResult,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DiagnosticResult {
    RateLimited,
    Checks(Vec<Check>),
    Trace(Box<TraceReport>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Ok,
    /// The node carries traffic, but slower, at more cost or with less redundancy than it could.
    Warning,
    Failed,
    /// Every probe failed, but they cannot cover all that the node may carry, or had too little time.
    Inconclusive,
    /// Another check's result leaves nothing to measure.
    Skipped,
}

/// One row of `ceview doctor`.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Check {
    pub name: SmolStr,
    pub verdict: Verdict,
    pub finding: String,
    pub remedy: Option<String>,
}

/// What one end knows about a flow.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct TraceReport {
    pub generation: Generation,
    pub lease_remaining_ms: Option<u64>,
    /// `None` while the node forwards.
    pub stop_reason: Option<String>,
    /// Why the node cannot reach its peers.
    pub network_error: Option<SmolStr>,
    pub local: (Addresses, Keys),
    /// `None` without the peering.
    pub peer: Option<(Addresses, Keys)>,
    /// The verdict of the node's own rules. `None` if it has no record of the other end.
    pub is_allowed: Option<bool>,
    /// The node sends to the peer on the mesh that an adoption replaces (R35).
    pub is_on_old_mesh: bool,
    pub session: Option<SessionReport>,
    /// With any peer.
    pub drops: Vec<FlowDrops>,
    pub host: HostReport,
    pub probe: ProbeObservation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SessionReport {
    /// The peer's address, or the relay's if `is_relayed`.
    pub endpoint: SocketAddr,
    pub is_relayed: bool,
    pub age_ms: u64,
}

/// The packets of one service and remote address that a node has discarded for one reason.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FlowDrops {
    pub remote: Ipv4Addr,
    pub is_inbound: bool,
    pub protocol: u8,
    /// The packets' destination port, or 0 for a protocol without ports.
    pub port: u16,
    pub reason: SmolStr,
    pub packet_count: u32,
    /// The time since the last one.
    pub age_ms: u64,
}

/// Where a node's applications run.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum HostReport {
    /// Behind a kernel interface.
    Kernel {
        /// The addresses on which a socket has the flow's port. `None` at the source, or if the
        /// kernel does not list them.
        listen_addresses: Option<Vec<Ipv4Addr>>,
        outbound_fault: Option<OutboundFault>,
    },
    /// On the agent's own IP stack.
    Userspace {
        /// That of the `--expose` for the flow's port.
        exposed_target: Option<String>,
        /// The agent has accepted the probe without an answer from that target.
        is_target_silent: bool,
    },
    /// On a device behind this gateway.
    Device { last_seen_ms: Option<u64>, is_silent: bool },
}

/// What keeps a program on the source's machine from using the flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum OutboundFault {
    /// The kernel does not route the destination into the interface.
    Unrouted,
    RequestDropped,
    ReplyDropped,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ProbeObservation {
    /// This node has sent the probe.
    pub is_sent: bool,
    /// The probe has passed this node's inbound filter.
    pub has_arrived: bool,
    pub answer: Option<ProbeAnswer>,
    /// The time from the first probe that this node sent or received until `answer`.
    pub elapsed_us: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ProbeAnswer {
    /// A SYN-ACK, a datagram or an echo reply.
    Accepted,
    Reset,
    /// An ICMP "destination unreachable" with this code.
    Unreachable(u8),
    /// The source's own data plane has refused the flow for this reason.
    Refused(String),
}

/// A token bucket whose content is measured in time.
#[derive(Clone, Copy, Debug, Default)]
pub struct RateLimit {
    /// When the bucket is full again.
    refilled_at: Option<Instant>,
}

impl RateLimit {
    /// Takes `cost` from a bucket that holds `capacity`. Returns false, and takes nothing, if it has less.
    pub fn try_acquire(&mut self, cost: Duration, capacity: Duration, now: Instant) -> bool {
        let refilled_at = self.refilled_at.map_or(now, |time| time.max(now)) + cost;
        let is_admitted = refilled_at <= now + capacity;
        if is_admitted {
            self.refilled_at = Some(refilled_at);
        }
        is_admitted
    }

    pub fn is_full(&self, now: Instant) -> bool {
        self.refilled_at.is_none_or(|time| time <= now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_limit_admits_a_burst_and_then_the_rate() {
        #[allow(clippy::disallowed_methods, reason = "the test needs an origin for its times")]
        let start = Instant::now();
        let (mut limit, second) = (RateLimit::default(), Duration::from_secs(1));
        let mut count_admitted =
            |now| (0..100).filter(|_| limit.try_acquire(second, 5 * second, now)).count();
        let counts = [0, 0, 2, 100].map(|seconds| count_admitted(start + seconds * second));
        assert_eq!(counts, [5, 0, 2, 5]);
    }
}
