//! Merges the files of a run into one history on one clock.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::PathBuf;
use std::time::Duration;

use crate::faults::Fault;
use crate::node::NodeHistory;
use crate::restore::Restore;
use crate::{
    Event, FlowDeclaration, HistoryReader, MeshTiming, NodeIndex, RunDeclaration, Timestamp,
};

/// Bounds the memory that a wrong node or flow index can claim.
const MAX_INDEX: u32 = 10_000_000;
/// Each thread that reads files has its own table of all nodes and flows.
const MAX_THREAD_COUNT: usize = 16;

/// How the machines' clocks relate. The default suits a run on one machine.
#[derive(Clone, Debug, Default)]
pub struct Clocks {
    /// Added to each machine's timestamps. A machine without an entry has offset 0.
    pub offsets_us: BTreeMap<String, i64>,
    /// The largest difference between two corrected clocks. The product gets the benefit of it.
    pub error: Duration,
}

#[derive(Debug, thiserror::Error)]
pub enum HistoryError {
    #[error("cannot read the history file {path}: {source}")]
    Read { path: PathBuf, source: io::Error },
    #[error("the history is malformed: {0}")]
    Malformed(String),
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Delivery {
    pub sent_at: Timestamp,
    pub delivered_at: Timestamp,
}

#[derive(Default)]
pub(crate) struct FlowHistory {
    declaration: Option<Box<FlowDeclaration>>,
    pub declared_at: Timestamp,
    pub stopped_at: Option<Timestamp>,
    pub sends: Vec<Timestamp>,
    /// Probes, then replies, each in the order of delivery.
    pub deliveries: [Vec<Delivery>; 2],
    pub resets: Vec<Timestamp>,
    pub corruptions: Vec<Timestamp>,
    /// The clock offset of the sender of probes, then of replies.
    sender_offsets_us: [Option<i64>; 2],
}

impl FlowHistory {
    pub fn get_declaration(&self) -> &FlowDeclaration {
        self.declaration.as_ref().expect("History::load rejects undeclared flows")
    }
}

/// Everything that a run recorded, sorted by time.
pub struct History {
    pub(crate) run: RunDeclaration,
    /// The longest value that each setting had.
    pub(crate) timing: MeshTiming,
    pub(crate) clock_error: Duration,
    pub(crate) start: Timestamp,
    pub(crate) steady: Timestamp,
    pub(crate) draining: Timestamp,
    pub(crate) nodes: Vec<NodeHistory>,
    pub(crate) flows: Vec<FlowHistory>,
    pub(crate) faults: Vec<Fault>,
    pub(crate) restore: Option<Restore>,
    /// Each time at which a node enforced a newer generation than all nodes before it.
    newest_generations: Vec<(Timestamp, u64)>,
    /// The events that belong to no single node or flow.
    pub(crate) events: Vec<(Timestamp, Event)>,
}

impl History {
    pub fn load(paths: &[PathBuf], clocks: &Clocks) -> Result<Self, HistoryError> {
        let chunk_length = paths.len().div_ceil(MAX_THREAD_COUNT).max(1);
        let builder = std::thread::scope(|scope| {
            let spawn = |paths| scope.spawn(move || Builder::read_files(paths, clocks));
            let threads = Vec::from_iter(paths.chunks(chunk_length).map(spawn));
            threads.into_iter().try_fold(Builder::default(), |builder, thread| {
                Ok(builder.merge(thread.join().expect("reading a file does not panic")?))
            })
        })?;
        builder.finish(clocks.error).map_err(HistoryError::Malformed)
    }

    pub(crate) fn get_node(&self, node: NodeIndex) -> &NodeHistory {
        &self.nodes[node as usize]
    }

    /// Returns the newest generation that any node had enforced by `time`.
    pub(crate) fn get_newest_generation(&self, time: Timestamp) -> u64 {
        let count = self.newest_generations.partition_point(|entry| entry.0 <= time);
        self.newest_generations[..count].last().map_or(0, |entry| entry.1)
    }

    /// Returns the largest one-way delay between the ends of `flow`.
    pub(crate) fn get_path_delay(&self, flow: &FlowDeclaration) -> Duration {
        let get_delay = |node| self.get_node(node).get_declaration().max_delay;
        get_delay(flow.source) + get_delay(flow.destination)
    }

    /// Formats `time` relative to the start of the run.
    pub(crate) fn format_time(&self, time: Timestamp) -> String {
        format!("{:.3}s", time.since(self.start).as_secs_f64())
    }

    pub(crate) fn describe_flow(&self, flow: &FlowDeclaration) -> String {
        let FlowDeclaration { flow: index, protocol, port, .. } = flow;
        let [source, destination] =
            [flow.source, flow.destination].map(|node| self.get_node(node).get_name());
        format!("flow={index} ({source} -> {destination} {protocol:?}:{port})")
    }
}

#[derive(Default)]
struct Builder {
    nodes: Vec<NodeHistory>,
    flows: Vec<FlowHistory>,
    events: Vec<(Timestamp, Event)>,
    has_oversized_index: bool,
}

fn get_or_grow<T: Default>(items: &mut Vec<T>, index: u32) -> Option<&mut T> {
    if index <= MAX_INDEX && index as usize >= items.len() {
        items.resize_with(index as usize + 1, T::default);
    }
    items.get_mut(index as usize)
}

fn list_newest_generations(nodes: &[NodeHistory]) -> Vec<(Timestamp, u64)> {
    let mut first_times = BTreeMap::new();
    for &(time, generation) in nodes.iter().flat_map(|node| &node.peaks) {
        let first_time = first_times.entry(generation).or_insert(time);
        *first_time = time.min(*first_time);
    }
    let mut newest: Vec<(Timestamp, u64)> = Vec::new();
    for (generation, time) in first_times {
        newest.truncate(newest.partition_point(|entry| entry.0 < time));
        newest.push((time, generation));
    }
    newest
}

/// Appends `items` to `target`, without a copy if that is empty.
fn append_items<T>(target: &mut Vec<T>, mut items: Vec<T>) {
    match target.is_empty() {
        true => *target = items,
        false => target.append(&mut items),
    }
}

/// Calls `merge` for each index that both vectors have, and keeps the remaining `items`.
fn merge_by_index<T>(target: &mut Vec<T>, items: Vec<T>, merge: impl Fn(&mut T, T)) {
    let mut items = items.into_iter();
    target.iter_mut().zip(items.by_ref()).for_each(|(own, item)| merge(own, item));
    target.extend(items);
}

impl Builder {
    fn read_files(paths: &[PathBuf], clocks: &Clocks) -> Result<Self, HistoryError> {
        let mut builder = Self::default();
        for path in paths {
            let result = HistoryReader::open(path).and_then(|reader| {
                let offset_us = clocks.offsets_us.get(&reader.machine).copied().unwrap_or(0);
                builder.read_file(reader, offset_us)
            });
            result.map_err(|source| HistoryError::Read { path: path.clone(), source })?;
        }
        Ok(builder)
    }

    /// Has the same result as reading the files of `later` into this builder.
    fn merge(mut self, later: Self) -> Self {
        merge_by_index(&mut self.nodes, later.nodes, |node, later| {
            if later.declaration.is_some() {
                (node.declaration, node.declared_at) = (later.declaration, later.declared_at);
            }
            append_items(&mut node.events, later.events);
            append_items(&mut node.reports, later.reports);
            append_items(&mut node.losses, later.losses);
            append_items(&mut node.lost_tails, later.lost_tails);
        });
        merge_by_index(&mut self.flows, later.flows, |flow, later| {
            if later.declaration.is_some() {
                (flow.declaration, flow.declared_at) = (later.declaration, later.declared_at);
            }
            flow.stopped_at = later.stopped_at.or(flow.stopped_at);
            append_items(&mut flow.sends, later.sends);
            append_items(&mut flow.resets, later.resets);
            append_items(&mut flow.corruptions, later.corruptions);
            for (direction, deliveries) in later.deliveries.into_iter().enumerate() {
                append_items(&mut flow.deliveries[direction], deliveries);
                let offset_us = &mut flow.sender_offsets_us[direction];
                *offset_us = later.sender_offsets_us[direction].or(*offset_us);
            }
        });
        append_items(&mut self.events, later.events);
        self.has_oversized_index |= later.has_oversized_index;
        self
    }

    fn read_file(&mut self, reader: HistoryReader, offset_us: i64) -> io::Result<()> {
        let mut hosted_nodes = BTreeSet::new();
        let (mut last_time, mut is_closed) = (Timestamp::MIN, false);
        reader.read_events(|time, event| {
            let time = Timestamp(time.0.saturating_add(offset_us));
            last_time = last_time.max(time);
            match event {
                Event::Node { node, .. } => drop(hosted_nodes.insert(node)),
                Event::Closed => is_closed = true,
                _ => {}
            }
            self.has_oversized_index |= self.add_event(time, offset_us, event).is_none();
        })?;
        for node in hosted_nodes.into_iter().filter(|_| !is_closed) {
            if let Some(node) = self.nodes.get_mut(node as usize) {
                node.lost_tails.push(last_time);
            }
        }
        Ok(())
    }

    fn add_event(&mut self, time: Timestamp, offset_us: i64, event: Event) -> Option<()> {
        let (nodes, flows) = (&mut self.nodes, &mut self.flows);
        match event {
            Event::Sent { flow } => {
                let flow = get_or_grow(flows, flow)?;
                flow.sends.push(time);
                flow.sender_offsets_us[0] = Some(offset_us);
            }
            Event::Delivered { flow, is_reply, sent_at } => {
                let flow = get_or_grow(flows, flow)?;
                let direction = usize::from(is_reply);
                flow.deliveries[direction].push(Delivery { sent_at, delivered_at: time });
                flow.sender_offsets_us[1 - direction] = Some(offset_us);
            }
            Event::DeclareFlow(declaration) => {
                let flow = get_or_grow(flows, declaration.flow)?;
                (flow.declaration, flow.declared_at) = (Some(declaration), time);
            }
            Event::FlowStopped { flow } => get_or_grow(flows, flow)?.stopped_at = Some(time),
            Event::StreamReset { flow } => get_or_grow(flows, flow)?.resets.push(time),
            Event::Corrupted { flow } => get_or_grow(flows, flow)?.corruptions.push(time),
            Event::Node { node, event } => get_or_grow(nodes, node)?.events.push((time, event)),
            Event::Reported { node, generation, state } => {
                get_or_grow(nodes, node)?.reports.push((time, generation, state));
            }
            Event::DatagramLost { node, peer } => {
                get_or_grow(nodes, node)?.losses.push((time, peer))
            }
            Event::DeclareNode(declaration) => {
                let node = get_or_grow(nodes, declaration.node)?;
                (node.declaration, node.declared_at) = (Some(declaration), time);
            }
            Event::Closed => {}
            event => self.events.push((time, event)),
        }
        Some(())
    }

    fn finish(mut self, clock_error: Duration) -> Result<History, String> {
        self.validate_indexes()?;
        self.events.sort_by_key(|(time, _)| *time);
        let restore = Restore::renumber_history(&mut self.events, &mut self.nodes);
        self.nodes.iter_mut().for_each(NodeHistory::build_indexes);
        for flow in &mut self.flows {
            flow.sends.sort();
            for (deliveries, offset_us) in flow.deliveries.iter_mut().zip(flow.sender_offsets_us) {
                deliveries
                    .iter_mut()
                    .for_each(|delivery| delivery.sent_at.0 += offset_us.unwrap_or(0));
                deliveries.sort_by_key(|delivery| delivery.delivered_at);
            }
        }
        let run = self.events.iter().find_map(|(_, event)| match event {
            Event::Run(run) => Some(RunDeclaration::clone(run)),
            _ => None,
        });
        let timings = self.events.iter().filter_map(|(_, event)| match event {
            Event::Timing(timing) => Some(**timing),
            _ => None,
        });
        let find_time = |expected: Event| {
            let entry = self.events.iter().find(|(_, event)| *event == expected);
            entry.map(|(time, _)| *time).ok_or_else(|| format!("it has no {expected:?} event"))
        };
        Ok(History {
            run: run.ok_or("it has no Run event")?,
            timing: timings.reduce(MeshTiming::combine_longest).unwrap_or_default(),
            clock_error,
            start: self.events[0].0,
            steady: find_time(Event::Steady)?,
            draining: find_time(Event::Draining)?,
            faults: Fault::collect(&self.events, &mut self.nodes),
            newest_generations: list_newest_generations(&self.nodes),
            restore,
            nodes: self.nodes,
            flows: self.flows,
            events: self.events,
        })
    }

    fn validate_indexes(&self) -> Result<(), String> {
        if self.has_oversized_index {
            return Err(format!("a node or flow index exceeds {MAX_INDEX}"));
        }
        if let Some(index) = self.flows.iter().position(|flow| flow.declaration.is_none()) {
            return Err(format!("flow={index} is not declared"));
        }
        let flows = self.flows.iter().map(FlowHistory::get_declaration);
        let undeclared = (0..self.nodes.len() as u32)
            .chain(flows.flat_map(|flow| [flow.source, flow.destination]))
            .chain(self.events.iter().flat_map(|(_, event)| event.list_nodes()))
            .find(|&node| self.nodes.get(node as usize).is_none_or(|n| n.declaration.is_none()));
        undeclared.map_or(Ok(()), |node| Err(format!("node={node} is not declared")))
    }
}
