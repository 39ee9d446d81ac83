//! The fault log, which alone decides who is live and which gaps are exempt.

use std::collections::BTreeMap;

use crate::node::NodeHistory;
use crate::{Event, FaultKind, NodeIndex, Timestamp};

pub(crate) struct Fault {
    pub kind: FaultKind,
    pub start: Timestamp,
    pub end: Timestamp,
    /// Sorted.
    pub nodes: Vec<NodeIndex>,
}

impl Fault {
    /// Pairs starts with ends, and lists each fault in the nodes that it affects.
    pub fn collect(events: &[(Timestamp, Event)], nodes: &mut [NodeHistory]) -> Vec<Self> {
        let mut faults: Vec<Self> = Vec::new();
        let mut index_by_id = BTreeMap::new();
        for &(time, ref event) in events {
            match *event {
                Event::FaultStarted { fault, kind, nodes: ref affected } => {
                    let mut affected = affected.clone();
                    if kind == FaultKind::ControllerMajority {
                        affected = (0..nodes.len() as NodeIndex).collect();
                    }
                    affected.sort_unstable();
                    affected.iter().for_each(|&n| nodes[n as usize].faults.push(faults.len()));
                    index_by_id.insert(fault, faults.len());
                    faults.push(Self { kind, start: time, end: Timestamp::MAX, nodes: affected });
                }
                Event::FaultEnded { fault } => {
                    if let Some(index) = index_by_id.remove(&fault) {
                        faults[index].end = time;
                    }
                }
                _ => {}
            }
        }
        faults
    }

    /// Returns whether an affected node cannot acknowledge generations or renew its lease.
    pub fn blocks_control(&self) -> bool {
        use FaultKind::*;
        matches!(
            self.kind,
            NodeDown
                | NodePaused
                | NodeOffline
                | ControlPartition
                | DiskFailure
                | ControllerMajority
        )
    }

    /// Returns whether the fault stops packets between two nodes, at least one of them affected.
    pub fn blocks_tunnel(&self, ends: [NodeIndex; 2]) -> bool {
        match self.kind {
            FaultKind::NodeDown | FaultKind::NodePaused | FaultKind::NodeOffline => true,
            FaultKind::TunnelPartition => {
                ends.iter().any(|end| self.nodes.binary_search(end).is_err())
            }
            _ => false,
        }
    }
}
