//! Turns one node's events into history records, and times its recovery from faults.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32};

use ceview_agent::hooks::{NodeEvent as AgentEvent, Observer};
use ceview_checker::{Event, Head, HistoryWriter, NodeEvent, Timestamp};
use ceview_model::control::ResyncReason;
use ceview_model::{NodeRecord, Operation, WireguardKey};
use parking_lot::Mutex;

use super::messages::{Milestone, NodeFinish};
use crate::network::Network;
use crate::plan::Scope;

/// A rule change is measured before a node has applied this many later ones.
const MAX_RULE_TIME_COUNT: usize = 16;

/// A measurement in progress.
#[derive(Clone)]
pub struct Stopwatch {
    pub name: Arc<str>,
    pub started_at: Timestamp,
}

pub struct Recorder {
    node: u32,
    history: HistoryWriter,
    active_address: AtomicU32,
    /// Increases whenever this node's addresses or a peer's may have changed.
    address_version: AtomicU32,
    /// The node has caught up after a fault, and its next delivery ends the recovery.
    is_awaiting_delivery: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    incarnation: u32,
    /// That of the last snapshot.
    epoch: u64,
    generation: u64,
    is_connected: bool,
    /// That of the last session.
    controller: Option<SocketAddr>,
    /// That of the last session.
    proxy: Option<SocketAddr>,
    has_used_proxy: bool,
    connected_at: Timestamp,
    enrolled_at: Option<Timestamp>,
    /// The latest generations that edited the rules or came in a snapshot, and when they were applied.
    rule_times: VecDeque<(RangeInclusive<u64>, Timestamp)>,
    key_switched_at: Option<Timestamp>,
    address_switched_at: Option<Timestamp>,
    move_count: u64,
    addresses: Option<NodeEvent>,
    keys: Option<NodeEvent>,
    reconnect: Option<Stopwatch>,
    /// With the generation that the node has to reach.
    recovery: Option<(Stopwatch, u64)>,
}

impl State {
    fn record_rules(&mut self, generations: RangeInclusive<u64>, now: Timestamp) {
        if self.rule_times.len() == MAX_RULE_TIME_COUNT {
            self.rule_times.pop_front();
        }
        self.rule_times.push_back((generations, now));
    }
}

impl Recorder {
    pub fn new(node: u32, history: HistoryWriter) -> Self {
        Self {
            node,
            history,
            active_address: AtomicU32::default(),
            address_version: AtomicU32::default(),
            is_awaiting_delivery: AtomicBool::default(),
            state: Mutex::default(),
        }
    }

    pub fn get_address(&self) -> Ipv4Addr {
        self.active_address.load(Relaxed).into()
    }

    pub fn get_address_version(&self) -> u32 {
        self.address_version.load(Relaxed)
    }

    pub fn get_controller(&self) -> Option<SocketAddr> {
        let state = self.state.lock();
        state.controller.filter(|_| state.is_connected)
    }

    /// Returns the proxy that carries the open session.
    pub fn get_proxy(&self) -> Option<u32> {
        let state = self.state.lock();
        Some(Scope::decode_address(state.proxy.filter(|_| state.is_connected)?)?.1)
    }

    /// Returns when the node reached `milestone`, unless that depends on its flows.
    pub fn find_time_of(&self, milestone: Milestone) -> Option<Timestamp> {
        let state = self.state.lock();
        match milestone {
            Milestone::Enrolled => state.enrolled_at,
            Milestone::FirstContact => None,
            Milestone::Rules { generation } => {
                state.rule_times.iter().find(|it| it.0.contains(&generation)).map(|it| it.1)
            }
            Milestone::KeySwitch => state.key_switched_at,
            Milestone::AddressSwitch => state.address_switched_at,
        }
    }

    pub fn describe_finish(&self, time: Timestamp, network: &Network) -> NodeFinish {
        let state = self.state.lock();
        let controller = state.controller.and_then(|address| network.find_controller(address));
        NodeFinish {
            node: self.node,
            time,
            connected_at: state.connected_at,
            controller: controller.map(|index| index as u8),
            is_proxied: state.proxy.is_some(),
        }
    }

    pub fn has_used_proxy(&self) -> bool {
        self.state.lock().has_used_proxy
    }

    /// Returns how often the node has changed controllers since the previous call.
    pub fn take_move_count(&self) -> u64 {
        std::mem::take(&mut self.state.lock().move_count)
    }

    /// Stops `stopwatch` at the first delivery after the node has reached `generation`.
    pub fn measure_recovery(&self, stopwatch: Stopwatch, generation: u64) {
        let mut state = self.state.lock();
        self.is_awaiting_delivery.store(state.generation >= generation, Relaxed);
        state.recovery = Some((stopwatch, generation));
    }

    /// Stops `stopwatch` when the node is connected.
    pub fn measure_reconnect(&self, stopwatch: &Stopwatch) {
        let mut state = self.state.lock();
        state.reconnect = (!state.is_connected).then(|| stopwatch.clone());
    }

    /// Discards the open measurements, which a new fault would distort.
    pub fn cancel_measurements(&self) {
        let mut state = self.state.lock();
        (state.recovery, state.reconnect) = (None, None);
    }

    /// Returns the names of the measurements that are still open.
    pub fn list_open_measurements(&self) -> impl Iterator<Item = Arc<str>> + use<> {
        let state = self.state.lock();
        let recovery = state.recovery.clone().map(|(stopwatch, _)| stopwatch);
        recovery.into_iter().chain(state.reconnect.clone()).map(|stopwatch| stopwatch.name)
    }

    pub fn handle_delivery(&self, now: Timestamp) {
        if self.is_awaiting_delivery.load(Relaxed) {
            let mut state = self.state.lock();
            self.is_awaiting_delivery.store(false, Relaxed);
            self.stop_stopwatch(state.recovery.take().map(|(stopwatch, _)| stopwatch), now);
        }
    }

    fn stop_stopwatch(&self, stopwatch: Option<Stopwatch>, now: Timestamp) {
        if let Some(Stopwatch { name, started_at }) = stopwatch {
            let value = now.since(started_at).as_secs_f64() * 1e3;
            self.history.record_at(now, Event::Measurement { name: name.to_string(), value });
        }
    }

    fn record(&self, now: Timestamp, event: NodeEvent) {
        self.history.record_at(now, Event::Node { node: self.node, event });
    }

    /// Records the node's addresses and keys if they differ from the last recorded ones.
    fn record_local(&self, state: &mut State, now: Timestamp, local: &NodeRecord) {
        let (active, standby) = (local.addresses.active(), local.addresses.iter().nth(1));
        if self.active_address.swap(active.into(), Relaxed) != active.to_bits() {
            state.address_switched_at = Some(now);
        }
        let addresses = NodeEvent::Addresses { active, standby };
        let shorten = |key: WireguardKey| take_prefix(&key.0);
        let (active, standby) =
            (shorten(local.keys.active()), local.keys.iter().nth(1).map(shorten));
        if !matches!(state.keys, Some(NodeEvent::Keys { active: old, .. }) if old == active) {
            state.key_switched_at = Some(now);
        }
        let keys = NodeEvent::Keys { active, standby };
        for (recorded, event) in [(&mut state.addresses, addresses), (&mut state.keys, keys)] {
            if recorded.as_ref() != Some(&event) {
                self.record(now, recorded.insert(event).clone());
            }
        }
    }
}

impl Observer for Recorder {
    fn observe(&self, event: AgentEvent<'_>) {
        let now = Timestamp::now();
        let state = &mut *self.state.lock();
        match event {
            AgentEvent::Restored { view } => {
                self.record(now, NodeEvent::Started { head: Some(convert_head(view.head)) });
                self.record_local(state, now, &view.local);
                self.address_version.fetch_add(1, Relaxed);
                state.generation = view.head.generation.0;
            }
            AgentEvent::Applied { update, view, change } => {
                let (from, to) = (convert_head(update.from), convert_head(update.to));
                self.record(now, NodeEvent::Applied { from, to });
                for (generation, delta) in update.deltas.iter().filter(|_| change.has_rule_changes)
                {
                    if delta.iter().any(Operation::edits_rules) {
                        state.record_rules(generation.0..=generation.0, now);
                    }
                }
                let mut edited = change.previous_records.values().flatten();
                if edited.any(|old| {
                    view.get_record(old.id).is_none_or(|new| new.addresses != old.addresses)
                }) {
                    self.address_version.fetch_add(1, Relaxed);
                }
                if change.previous_records.contains_key(&view.local.id) {
                    self.record_local(state, now, &view.local);
                }
                state.generation = to.generation;
            }
            AgentEvent::SnapshotApplied { view } => {
                let head = convert_head(view.head);
                self.record(now, NodeEvent::Snapshot { head, incarnation: state.incarnation });
                state.record_rules(state.generation + 1..=head.generation, now);
                // A snapshot can skip two renumbers that lead back to the same address.
                state.addresses = None;
                self.record_local(state, now, &view.local);
                self.address_version.fetch_add(1, Relaxed);
                (state.epoch, state.generation) = (head.epoch, head.generation);
            }
            // After a restore, a node can still acknowledge the disk state of the lost epoch.
            AgentEvent::Acked(head) if head.epoch >= state.epoch => {
                self.record(now, NodeEvent::Acked { generation: head.generation.0 })
            }
            AgentEvent::Forwarding(result) => {
                state.enrolled_at = state.enrolled_at.or(result.is_ok().then_some(now));
                self.record(now, NodeEvent::Forwarding(result.is_ok()))
            }
            AgentEvent::ResyncRequired(ResyncReason::CutOff) => self.record(now, NodeEvent::CutOff),
            AgentEvent::Connected { controller, proxy, incarnation } => {
                (state.proxy, state.connected_at) = (proxy, now);
                state.has_used_proxy |= proxy.is_some();
                let previous = state.controller.replace(controller);
                state.move_count += u64::from(previous.is_some_and(|it| it != controller));
                (state.incarnation, state.is_connected) = (incarnation, true);
                self.stop_stopwatch(state.reconnect.take(), now);
            }
            AgentEvent::Disconnected => state.is_connected = false,
            _ => {}
        }
        if let Some((_, generation)) = state.recovery {
            self.is_awaiting_delivery.store(state.generation >= generation, Relaxed);
        }
    }
}

fn convert_head(head: ceview_model::Head) -> Head {
    Head { epoch: head.epoch, generation: head.generation.0, hash: take_prefix(&head.hash.0) }
}

fn take_prefix(bytes: &[u8]) -> u64 {
    bytes.first_chunk().map_or(0, |prefix| u64::from_be_bytes(*prefix))
}
