//! Aggregates allowed and denied packets by remote node and service (`docs/guides/log-flows.md`).

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Instant;

use ceview_model::control::PeerTarget;
use ceview_model::{Generation, Identity, NodeId, NodeRecord, NodeView, Rule};

use crate::RefusalReason;
use crate::filter::{Direction, FilterContext};

/// The flow to which the filter has assigned a packet.
#[derive(Clone, Copy)]
pub(crate) struct MatchedFlow {
    pub initiator: Direction,
    pub protocol: u8,
    /// The port of the service, or 0 for a protocol without ports.
    pub port: u16,
    pub is_new: bool,
}

/// The other end of a flow.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FlowRemote {
    Peer(NodeId),
    /// What an application has asked for, if that is no peer in the view.
    Unknown(PeerTarget),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum FlowService {
    /// The lookup of a name or an address, which precedes any packet.
    Lookup,
    Port {
        protocol: u8,
        port: u16,
    },
    /// All services of a group after its first [`FlowLog::MAX_SERVICE_COUNT`].
    Other,
}

/// What the records of one remote end share.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FlowGroup {
    pub remote: FlowRemote,
    pub is_inbound: bool,
    /// `None` for allowed flows.
    pub denial: Option<RefusalReason>,
    /// Separates the packets before a change of the rules from those after it.
    rule_version: u64,
}

/// A node at the first packet of a record.
#[derive(Debug)]
pub struct FlowNode {
    pub id: NodeId,
    pub identity: Arc<Identity>,
    pub address: Ipv4Addr,
}

impl From<&NodeRecord> for FlowNode {
    fn from(record: &NodeRecord) -> Self {
        let (identity, address) = (record.identity.clone(), record.addresses.active());
        Self { id: record.id, identity, address }
    }
}

#[derive(Debug)]
pub struct FlowTotals {
    pub local: FlowNode,
    pub peer: Option<FlowNode>,
    /// The first rule that allows the service.
    pub rule: Option<Rule>,
    /// `rule` belongs to an access grant.
    pub is_temporary: bool,
    /// The generation that the node enforced at the first packet.
    pub generation: Generation,
    pub first_at: Instant,
    pub last_at: Instant,
    /// The flows that were opened, or the attempts that were denied.
    pub flow_count: u64,
    pub packet_count: u64,
    pub sent_byte_count: u64,
    pub received_byte_count: u64,
}

/// The records of one interval.
#[derive(Default)]
pub struct FlowBatch {
    /// Unlike a hash table, it never pauses the node to grow.
    pub records: BTreeMap<(FlowGroup, FlowService), Box<FlowTotals>>,
    denied_record_count: usize,
    /// The packets and lookups for which `records` had no capacity.
    pub lost_packet_count: u64,
}

/// One packet or lookup.
pub(crate) struct FlowSample {
    pub remote: FlowRemote,
    /// `None` for a lookup.
    pub flow: Option<MatchedFlow>,
    pub denial: Option<RefusalReason>,
    pub direction: Direction,
    /// 0 for a lookup, and for a packet that waits for a session and is then filtered again.
    pub byte_count: usize,
}

pub struct FlowLog {
    /// Selects the local node if it is empty or has one of the node's tags.
    tags: Arc<[String]>,
    batch: FlowBatch,
}

impl FlowLog {
    pub const MAX_SERVICE_COUNT: usize = 64;
    /// Denials have their own limit, so that a scan of addresses displaces no allowed flow.
    pub const MAX_DENIED_RECORD_COUNT: usize = 4096;
    pub const MAX_ALLOWED_RECORD_COUNT: usize = 1 << 18;

    pub(crate) fn new(tags: Arc<[String]>) -> Self {
        Self { tags, batch: FlowBatch::default() }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.batch.records.is_empty()
    }

    pub(crate) fn take_batch(&mut self) -> FlowBatch {
        std::mem::take(&mut self.batch)
    }

    /// Records a packet that the filter has checked in `context`. A denied packet counts only if it
    /// belongs to a flow or `can_open_flow`, which omits the late segments of a closed connection.
    pub(crate) fn record_filtered(
        &mut self,
        view: &NodeView,
        context: &FilterContext<'_>,
        (direction, byte_count): (Direction, usize),
        is_denied: bool,
        can_open_flow: bool,
    ) {
        let Some(flow) = context.matched_flow.get() else { return };
        if !is_denied || !flow.is_new || can_open_flow {
            let (remote, denial) =
                (FlowRemote::Peer(context.peer.id), is_denied.then(|| context.get_denial_reason()));
            let sample = FlowSample { remote, flow: Some(flow), denial, direction, byte_count };
            self.record_sample(view, context.rule_version.get_number(), sample, context.now);
        }
    }

    pub(crate) fn record_sample(
        &mut self,
        view: &NodeView,
        rule_version: u64,
        sample: FlowSample,
        now: Instant,
    ) {
        let is_selected = |tag: &String| view.local.identity.tags.iter().any(|it| it == tag);
        if !self.tags.is_empty() && !self.tags.iter().any(is_selected) {
            return;
        }
        let FlowSample { remote, flow, denial, direction, byte_count } = sample;
        let is_inbound = flow.is_some_and(|flow| flow.initiator == Direction::Inbound);
        let service = flow.map_or(FlowService::Lookup, |MatchedFlow { protocol, port, .. }| {
            FlowService::Port { protocol, port }
        });
        let key = (FlowGroup { remote, is_inbound, denial, rule_version }, service);
        let totals = match self.batch.records.get_mut(&key) {
            Some(totals) => totals,
            None => match self.batch.insert_record(view, key, now) {
                Some(totals) => totals,
                None => return self.batch.lost_packet_count += 1,
            },
        };
        totals.last_at = now;
        totals.flow_count += u64::from(flow.is_none_or(|flow| flow.is_new));
        totals.packet_count += u64::from(byte_count > 0);
        match direction {
            Direction::Outbound => totals.sent_byte_count += byte_count as u64,
            Direction::Inbound => totals.received_byte_count += byte_count as u64,
        }
    }
}

impl FlowBatch {
    /// Returns the totals for the absent `key`, or those of its group's [`FlowService::Other`].
    fn insert_record(
        &mut self,
        view: &NodeView,
        (group, mut service): (FlowGroup, FlowService),
        now: Instant,
    ) -> Option<&mut FlowTotals> {
        let other_key = (group.clone(), FlowService::Other);
        if self.records.contains_key(&other_key) {
            return self.records.get_mut(&other_key).map(|totals| &mut **totals);
        }
        let is_full = match group.denial {
            Some(_) => self.denied_record_count >= FlowLog::MAX_DENIED_RECORD_COUNT,
            None => {
                self.records.len() - self.denied_record_count >= FlowLog::MAX_ALLOWED_RECORD_COUNT
            }
        };
        if is_full {
            return None;
        }
        let services = self.records.range((group.clone(), FlowService::Lookup)..other_key);
        if services.count() >= FlowLog::MAX_SERVICE_COUNT {
            service = FlowService::Other;
        }
        let peer = match group.remote {
            FlowRemote::Peer(peer_id) => view.get_record(peer_id),
            FlowRemote::Unknown(_) => None,
        };
        let (mut rule, mut is_temporary) = (None, false);
        if let (Some(peer), FlowService::Port { protocol, port }, None) =
            (peer, service, group.denial)
        {
            let initiator = if group.is_inbound { Direction::Inbound } else { Direction::Outbound };
            let (source, destination) =
                initiator.orient(view.local.as_subject(), peer.as_subject());
            let index = view.list_rule_sets().iter().position(|rules| {
                rules.any_rule(source, destination, |candidate| {
                    rule = candidate.service.contains(protocol, port).then(|| candidate.clone());
                    rule.is_some()
                })
            });
            is_temporary = index == Some(1);
        }
        self.denied_record_count += usize::from(group.denial.is_some());
        let totals = FlowTotals {
            local: FlowNode::from(&view.local),
            peer: peer.map(FlowNode::from),
            rule,
            is_temporary,
            generation: view.head.generation,
            first_at: now,
            last_at: now,
            flow_count: 0,
            packet_count: 0,
            sent_byte_count: 0,
            received_byte_count: 0,
        };
        Some(self.records.entry((group, service)).or_insert(Box::new(totals)))
    }
}
