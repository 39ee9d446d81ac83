//! What one node recorded, and questions about its state at a given time.

use crate::{ChangeKind, NodeDeclaration, NodeEvent, NodeIndex, NodeState, Timestamp};

/// One of the two things that a node replaces with an overlap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, derive_more::Display)]
#[display(rename_all = "lowercase")]
pub(crate) enum Credential {
    Address,
    Key,
}

impl Credential {
    /// Returns what a change of `kind` replaces.
    pub fn from_kind(kind: ChangeKind) -> Option<Self> {
        match kind {
            ChangeKind::Renumber => Some(Self::Address),
            ChangeKind::KeyRotation => Some(Self::Key),
            ChangeKind::Policy | ChangeKind::Revocation => None,
        }
    }

    /// Returns the active and the standby value if `event` sets this credential.
    pub fn read_values(self, event: &NodeEvent) -> Option<(u64, Option<u64>)> {
        match (self, event) {
            (Self::Address, NodeEvent::Addresses { active, standby }) => {
                Some((active.to_bits().into(), standby.map(|address| address.to_bits().into())))
            }
            (Self::Key, &NodeEvent::Keys { active, standby }) => Some((active, standby)),
            _ => None,
        }
    }
}

#[derive(Default)]
pub(crate) struct NodeHistory {
    pub declaration: Option<Box<NodeDeclaration>>,
    pub declared_at: Timestamp,
    pub events: Vec<(Timestamp, NodeEvent)>,
    /// The generation and state according to the API.
    pub reports: Vec<(Timestamp, u64, NodeState)>,
    /// The last time in each unclosed file that has events of this node.
    pub lost_tails: Vec<Timestamp>,
    /// Indexes into `History::faults`.
    pub faults: Vec<usize>,
    /// The generation in use from each time on. A restart can lower it.
    generations: Vec<(Timestamp, u64)>,
    /// The entries of `generations` that exceed all earlier ones.
    pub peaks: Vec<(Timestamp, u64)>,
    /// The acknowledgements that exceed all earlier ones.
    acks: Vec<(Timestamp, u64)>,
    /// The datagrams that the node's link lost, each with the peer if that is known.
    pub losses: Vec<(Timestamp, Option<NodeIndex>)>,
    /// Each time at which the API or the node showed that the node had been cut off.
    pub cut_off_times: Vec<Timestamp>,
    /// Each time at which the running node stopped forwarding.
    pub stop_times: Vec<Timestamp>,
}

impl NodeHistory {
    pub fn build_indexes(&mut self) {
        self.events.sort_by_key(|(time, _)| *time);
        self.reports.sort_by_key(|(time, ..)| *time);
        self.losses.sort();
        for (time, event) in &self.events {
            let generation = match event {
                NodeEvent::Started { head } => head.map_or(0, |head| head.generation),
                NodeEvent::Applied { to: head, .. } | NodeEvent::Snapshot { head, .. } => {
                    head.generation
                }
                &NodeEvent::Acked { generation }
                    if generation > self.get_acked_generation(*time) =>
                {
                    self.acks.push((*time, generation));
                    continue;
                }
                NodeEvent::CutOff => {
                    self.cut_off_times.push(*time);
                    continue;
                }
                NodeEvent::Forwarding(false) => {
                    self.stop_times.push(*time);
                    continue;
                }
                _ => continue,
            };
            self.generations.push((*time, generation));
            if self.peaks.last().is_none_or(|&(_, peak)| peak < generation) {
                self.peaks.push((*time, generation));
            }
        }
        let reports = self.reports.iter().filter(|report| report.2 == NodeState::CutOff);
        self.cut_off_times.extend(reports.map(|report| report.0));
        self.cut_off_times.sort();
    }

    pub fn get_declaration(&self) -> &NodeDeclaration {
        self.declaration.as_ref().expect("History::load rejects undeclared nodes")
    }

    pub fn get_name(&self) -> &str {
        &self.get_declaration().name
    }

    /// Returns when the node first enforced `generation` or a later one.
    pub fn find_time_of(&self, generation: u64) -> Option<Timestamp> {
        let index = self.peaks.partition_point(|&(_, peak)| peak < generation);
        self.peaks.get(index).map(|&(time, _)| time)
    }

    /// Returns the highest generation that the node had acknowledged by `time`.
    pub fn get_acked_generation(&self, time: Timestamp) -> u64 {
        let count = self.acks.partition_point(|&(at, _)| at <= time);
        self.acks[..count].last().map_or(0, |&(_, generation)| generation)
    }

    /// Returns the lowest generation that the node used between `from` and `to`.
    pub fn get_min_generation(&self, from: Timestamp, to: Timestamp) -> u64 {
        let index = self.generations.partition_point(|&(time, _)| time < from);
        let initial = index.checked_sub(1).map_or(0, |index| self.generations[index].1);
        let later = self.generations[index..].iter().take_while(|&&(time, _)| time <= to);
        later.fold(initial, |min, &(_, generation)| min.min(generation))
    }

    /// Returns whether the node can have enforced `generation` by `time`. Its events are unknown
    /// from a lost tail until its next start. It has caught up again by the time it forwards.
    pub fn may_have_reached(&self, generation: u64, time: Timestamp) -> bool {
        let is_in_lost_tail = |&lost_at: &Timestamp| {
            let mut events = self.events.iter();
            let resumption =
                events.find(|it| it.0 > lost_at && it.1 == NodeEvent::Forwarding(true));
            let resumed_at = resumption.map_or(Timestamp::MAX, |event| event.0);
            let caught_up =
                self.generations.iter().rfind(|it| it.0 > lost_at && it.0 <= resumed_at);
            lost_at <= time && caught_up.is_none_or(|&(_, reached)| reached >= generation)
        };
        generation == 0
            || self.find_time_of(generation).is_some_and(|reached_at| reached_at <= time)
            || self.lost_tails.iter().any(is_in_lost_tail)
    }

    /// Iterates over the node's active and standby values of `credential`.
    pub fn iter_values(
        &self,
        credential: Credential,
    ) -> impl Iterator<Item = (Timestamp, u64, Option<u64>)> {
        self.events.iter().filter_map(move |(time, event)| {
            credential.read_values(event).map(|(active, standby)| (*time, active, standby))
        })
    }

    /// Returns the active and the standby value of `credential` at `time`.
    pub fn get_values(
        &self,
        credential: Credential,
        time: Timestamp,
    ) -> Option<(u64, Option<u64>)> {
        let earlier = self.iter_values(credential).take_while(|entry| entry.0 <= time);
        earlier.last().map(|(_, active, standby)| (active, standby))
    }
}
