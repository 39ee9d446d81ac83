//! Reports in the form in which the log has them from state version 6: each with the set of its nodes.

use std::collections::BTreeMap;

use ceview_model::encoding::Encoding;
use ceview_model::{Generation, IdentityKey, NodeId, WireguardKey};
use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::{NodeSet, PublicKeys, Report};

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
        matches!(
            self,
            Self::OfferKeys { .. }
                | Self::ConfirmKeys { .. }
                | Self::ConfirmKeysThrough { .. }
                | Self::RequestPeering(_)
        )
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
    let groups = rounds.into_values().flat_map(pack_key_offers);
    groups.map(|(node_ids, report)| (NodeSet::new(node_ids), report)).collect()
}

/// The offers of several nodes for one request, in little more than the bytes of their keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyOffers {
    pub(crate) request: Generation,
    nodes: NodeSet,
    /// In the order of `nodes`. A tuple, unlike a struct, has no end marker.
    keys: Vec<(WireguardKey, IdentityKey)>,
}

impl KeyOffers {
    pub(crate) fn iter_offers(&self) -> impl Iterator<Item = (NodeId, PublicKeys)> {
        let keys =
            self.keys.iter().map(|&(wireguard, identity)| PublicKeys { wireguard, identity });
        self.nodes.iter().zip(keys)
    }
}

/// Replaces the offers in `groups`, which have each node once, with one report for each request.
fn pack_key_offers(mut groups: Vec<(Vec<NodeId>, Report)>) -> Vec<(Vec<NodeId>, Report)> {
    let mut by_request = BTreeMap::<_, BTreeMap<_, _>>::new();
    groups.retain(|(node_ids, report)| {
        let Report::OfferKeys { request, keys } = report else { return true };
        let offers = node_ids.iter().map(|&node_id| (node_id, (keys.wireguard, keys.identity)));
        by_request.entry(*request).or_default().extend(offers);
        false
    });
    groups.extend(by_request.into_iter().map(|(request, offers)| {
        let (node_ids, keys): (Vec<_>, _) = offers.into_iter().unzip();
        let first = vec![node_ids[0]];
        (
            first,
            Report::KeyOffers(KeyOffers { request, nodes: NodeSet::new(node_ids), keys }.into()),
        )
    }));
    groups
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

    #[test]
    fn an_offer_takes_one_byte_more_than_its_keys() {
        let to_offer = |index: u8| {
            let (wireguard, identity) = (WireguardKey([index; 32]), IdentityKey([!index; 32]));
            (NodeId(400_000 + 16 * u32::from(index)), PublicKeys { wireguard, identity })
        };
        let to_report = |(node_id, keys): (_, PublicKeys)| {
            (node_id, Report::OfferKeys { request: Generation(1000), keys: keys.into() })
        };
        let groups = group_reports((0..200).rev().map(to_offer).map(to_report).collect());
        let [(_, Report::KeyOffers(offers))] = &groups[..] else { panic!("groups={groups:?}") };
        assert!(offers.iter_offers().eq((0..200).map(to_offer)));
        assert!(Encoding::V2.encode(&groups).len() <= 200 * 65);
    }
}
