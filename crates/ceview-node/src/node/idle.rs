//! Reports idle peers, and tells the link when such a report has suspended flows (R2, P3).
//!
//! A revocation suspends flows too. Only the drop of a peer that this node has reported idle makes
//! it leave a proxy, so that revoking a hub does not send all its peers to the controllers (R31).

use std::collections::BTreeSet;

use ceview_model::{NodeId, ViewChange};

use super::{Node, Now};

#[derive(Default)]
pub(super) struct IdlePeers {
    /// The controllers keep a report until the peering is dropped.
    pub reported: BTreeSet<NodeId>,
    /// Those of `reported` whose flows wait for the peering to return.
    suspended: Vec<NodeId>,
}

impl Node {
    pub(super) fn report_idle_peers(&mut self, peer_ids: Vec<NodeId>) {
        for peer_id in peer_ids {
            self.idle_peers.reported.insert(peer_id);
            self.client.report_idle(peer_id);
        }
    }

    /// Must follow the data plane's handling of `change`.
    pub(super) fn handle_dropped_peerings(&mut self, change: &ViewChange, now: Now) {
        let (Some(data_plane), Some(view)) = (&mut self.data_plane, self.client.view()) else {
            return;
        };
        let IdlePeers { reported, suspended } = &mut self.idle_peers;
        let previous_count = suspended.len();
        for &peer_id in change.previous_records.keys() {
            if !reported.contains(&peer_id) || view.peers.contains_key(&peer_id) {
                continue;
            }
            // A suspended peer stays in `reported`, because a report can be committed twice.
            if data_plane.has_suspended_flows(peer_id) {
                data_plane.extend_suspension(peer_id);
                suspended.push(peer_id);
            } else {
                reported.remove(&peer_id);
            }
        }
        if suspended.len() > previous_count {
            self.link.begin_suspension(&mut self.client, now.instant);
        }
    }

    pub(super) fn check_suspensions(&mut self, now: Now) {
        let Some(data_plane) = &self.data_plane else { return };
        self.idle_peers.suspended.retain(|&peer_id| data_plane.has_suspended_flows(peer_id));
        if self.idle_peers.suspended.is_empty() {
            self.link.end_suspension(now.instant);
        }
    }
}
