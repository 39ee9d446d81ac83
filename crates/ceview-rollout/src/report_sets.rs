//! Reports in the form in which the log has them from state version 6: each with the set of its nodes.

use std::collections::BTreeMap;

use ceview_model::encoding::Encoding;
use ceview_model::{Generation, NodeId};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::{NodeSet, Report};

/// A node enforces the generations up to `generation`, and has those up to `stored` on its disk (R4).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Ack {
    pub epoch: u64,
    pub generation: Generation,
    pub stored: Generation,
}

/// Acknowledgements commute, so these sets may commit in any order, and more than once.
pub type AckSets = Vec<(NodeSet, Ack)>;

impl Report {
    pub fn to_ack(&self) -> Option<Ack> {
        match *self {
            Self::Ack { epoch, generation } => Some(Ack { epoch, generation, stored: generation }),
            Self::EarlyAck { epoch, generation, stored } => Some(Ack { epoch, generation, stored }),
            _ => None,
        }
    }

    /// Returns whether this report and an acknowledgement of the same node may commit in either order.
    /// These are the reports that a transition or first contact makes in bulk.
    pub fn commutes_with_acks(&self) -> bool {
        matches!(self, Self::OfferKeys { .. } | Self::ConfirmKeys { .. } | Self::RequestPeering(_))
    }
}

/// Merges the equal `reports` of different nodes. Those of each node keep their order.
pub fn group_reports(reports: Vec<(NodeId, Report)>) -> Vec<(NodeSet, Report)> {
    let (mut counts, mut indexes) = (HashMap::<_, u32>::default(), HashMap::default());
    // Round `n` has the report at index `n` of each node.
    let mut rounds = BTreeMap::<_, Vec<(Vec<NodeId>, Report)>>::new();
    for (node_id, report) in reports {
        let count = counts.entry(node_id).and_modify(|count| *count += 1).or_default();
        let groups = rounds.entry(*count).or_default();
        let index = *indexes.entry((*count, Encoding::V2.encode(&report))).or_insert_with(|| {
            groups.push((Vec::new(), report));
            groups.len() - 1
        });
        groups[index].0.push(node_id);
    }
    let groups = rounds.into_values().flatten();
    groups.map(|(node_ids, report)| (NodeSet::new(node_ids), report)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn equal_reports_merge_and_each_node_keeps_its_order() {
        let (online, offline) = (Report::Online, Report::Offline);
        let reports = [(1, &online), (2, &offline), (1, &offline), (2, &online), (3, &online)];
        let groups = group_reports(reports.map(|(id, it)| (NodeId(id), it.clone())).into());
        let expected =
            [(&[1, 3][..], &online), (&[2], &offline), (&[1], &offline), (&[2], &online)];
        let to_set = |ids: &[u32]| NodeSet::new(ids.iter().copied().map(NodeId).collect());
        assert_eq!(groups, expected.map(|(ids, report)| (to_set(ids), report.clone())));
    }
}
