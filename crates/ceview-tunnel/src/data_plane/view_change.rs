//! Follows a change of the view, in time proportional to the records that it touched.

use std::net::Ipv4Addr;

use ceview_model::{EditedServices, NodeId, NodeRecord, ViewChange};

use super::{Context, DataPlane};
use crate::RefusalReason;
use crate::tunnel::{LocalChange, TunnelContext, get_replaced_key};

/// A record before and after a view change. `None` marks a node that is not a peer.
struct Edit<'a> {
    id: NodeId,
    previous: Option<&'a NodeRecord>,
    current: Option<&'a NodeRecord>,
}

impl Edit<'_> {
    fn affects_filter(&self) -> bool {
        self.previous.zip(self.current).is_some_and(|(previous, current)| {
            previous.identity != current.identity
                || previous.addresses.target() != current.addresses.target()
                || previous.is_cut_off != current.is_cut_off
                || previous.legacy != current.legacy
        })
    }
}

/// Returns whether two records with one ID, from different epochs, describe different nodes. A lost
/// history can have renamed a node or rotated its keys, so one difference proves nothing, and even two
/// do not if both records date from the same epoch (R21).
pub(super) fn is_another_node(previous: &NodeRecord, current: &NodeRecord) -> bool {
    previous.first_epoch.is_none_or(|epoch| current.first_epoch != Some(epoch))
        && previous.identity.name != current.identity.name
        && !previous.keys.iter().any(|key| current.keys.contains(key))
}

impl DataPlane {
    /// Must follow each `NodeView::apply_update` and `apply_snapshot`, before any other call.
    pub fn handle_view_change(&mut self, context: &mut Context<'_>, change: &ViewChange) {
        let (view, now) = (context.view, context.now);
        let edits: Vec<_> = (change.previous_records.iter())
            .map(|(&id, previous)| Edit {
                id,
                previous: previous.as_ref(),
                current: view.get_record(id),
            })
            .collect();
        let previous_local = change.previous_records.get(&view.local.id).and_then(Option::as_ref);

        self.expire_legacy_notices(view, now);
        // The same update can retire the local key of the only session that a cut-off peer has.
        for (peer_id, peer) in edits.iter().filter_map(|edit| view.peers.get_key_value(&edit.id)) {
            if peer.record.is_cut_off
                && let Some(state) = self.peers.get_mut(peer_id)
            {
                let shared = &mut self.shared;
                state.tunnel.close_with_notice(&mut TunnelContext { node: context, shared, peer });
                self.send_legacy_notice(context, &peer.record);
            }
        }

        for edit in edits.iter().take_while(|_| change.has_new_epoch) {
            if edit.previous.zip(edit.current).is_some_and(|(old, new)| is_another_node(old, new)) {
                self.reset_peer(context, edit.id, RefusalReason::PeeringLost);
            }
        }

        // Every index and version is updated before any waiting packet is released.
        if let Some(previous) = previous_local {
            self.update_local_indexes(previous, &view.local);
        }
        self.update_indexes(context, &edits);
        if previous_local.is_some_and(|previous| {
            previous.keys != view.local.keys || previous.is_cut_off != view.local.is_cut_off
        }) {
            self.handle_local_keys_change(context);
        }
        let mut resumed_peers = Vec::new();
        for edit in &edits {
            match (edit.previous, edit.current) {
                (Some(previous), None)
                    if self.get_legacy_state(view).is_unfiltered(previous.legacy) =>
                {
                    self.remove_peer(context, previous.id)
                }
                (Some(previous), None) => {
                    self.suspend_flows(context, previous);
                    if self.can_forward(view) {
                        self.report_dropped_connections(context, previous);
                    }
                }
                (None, Some(peer)) if self.resume_flows(context, peer) => {
                    resumed_peers.push(peer.id)
                }
                _ => {}
            }
        }
        let has_subject_changes =
            !resumed_peers.is_empty() || edits.iter().any(Edit::affects_filter);
        if change.has_rule_changes || has_subject_changes {
            self.rule_version.advance(match has_subject_changes {
                true => EditedServices::Any,
                false => change.edited_services.clone(),
            });
            self.peerings.forget_refusals();
            if change.has_rule_changes {
                self.request_observed_peers(context);
            }
            self.shared.relays.discard_waiting_packets();
            if !self.peers.is_empty() && self.rule_version.may_affect_tcp() {
                self.revocation_sweep.schedule(now);
            }
        }

        self.revocation_sweep.record_edits(change, now);
        resumed_peers.into_iter().for_each(|peer_id| self.poll_peer(context, peer_id));
        for edit in edits.iter().filter(|edit| edit.id != view.local.id) {
            self.shared.relays.handle_peer_change(view, edit.id);
            self.handle_peer_edit(context, edit);
        }
        for edit in &edits {
            if edit.previous.map(|it| it.legacy) != edit.current.map(|it| it.legacy) {
                self.add_fallbacks(view, edit.id, now);
            }
        }
        // A restored cluster gives the IDs of lost nodes to others.
        if change.has_new_epoch {
            self.flow_store.request_snapshot();
            self.usage.retain_peers(|id| {
                match (change.previous_records.get(&id), view.get_record(id)) {
                    (Some(Some(previous)), Some(current)) => !is_another_node(previous, current),
                    (previous, current) => previous.is_none() && current.is_some(),
                }
            });
        }
        if !edits.is_empty() {
            self.sweep_tunnels(context);
            self.release_early_initiations(context);
        }
        self.poll_relays(context);
    }

    pub(super) fn handle_local_keys_change(&mut self, context: &Context<'_>) {
        self.shared.relays.handle_keys_change(&context.view.local.keys);
        self.announce_local_change(match context.view.local.is_cut_off {
            true => LocalChange::ForwardingStopped,
            false => LocalChange::Keys,
        });
        if get_replaced_key(&context.view.local.keys).is_some() {
            self.confirmations.push(context.view.local.id, context.now);
        }
    }

    fn update_local_indexes(&mut self, previous: &NodeRecord, current: &NodeRecord) {
        let intermediate = self.shared.local_keys.list_intermediate(&current.keys);
        self.shared.local_keys.retain(|key| {
            current.keys.contains(key)
                || intermediate.contains(&key)
                || !previous.keys.contains(key)
        });
        if current.addresses.iter().any(|address| !previous.addresses.contains(address)) {
            self.directory.forget_retired();
        }
    }

    fn update_indexes(&mut self, context: &Context<'_>, edits: &[Edit<'_>]) {
        for edit in edits {
            let Some(previous) = edit.previous else { continue };
            self.directory.remove_stale(previous, edit.current);
            match edit.current {
                Some(current) => self.keep_retired_addresses(previous, current),
                None => self.idle.forget_peer(edit.id),
            }
        }
        for edit in edits.iter().filter(|edit| edit.id != context.view.local.id) {
            let Some(current) = edit.current else { continue };
            self.directory.insert_new(edit.previous, current);
            if edit.previous.is_none_or(|previous| previous.keys != current.keys) {
                self.announce_remote_keys(edit.id);
                if get_replaced_key(&current.keys).is_some() {
                    self.confirmations.push(edit.id, context.now);
                }
            }
            if edit.previous.is_none() {
                self.idle.record_use(edit.id, context.now);
            }
        }
    }

    /// Keeps routing the addresses that an active peer has lost, for the flows that use them (R16).
    fn keep_retired_addresses(&mut self, previous: &NodeRecord, current: &NodeRecord) {
        for address in previous.addresses.iter() {
            if !current.addresses.contains(address) {
                self.add_former_owner(address, current.id);
            }
        }
    }

    pub(super) fn add_former_owner(&mut self, address: Ipv4Addr, peer_id: NodeId) {
        if let Some(state) = self.peers.get_mut(&peer_id)
            && !state.former_addresses.contains(&address)
        {
            state.former_addresses.push(address);
            self.former_owners.entry(address).or_default().push(peer_id);
        }
    }

    fn handle_peer_edit(&mut self, context: &mut Context<'_>, edit: &Edit<'_>) {
        let Some(current) = edit.current else { return self.poll_peer(context, edit.id) };
        if current.is_cut_off {
            self.poll_peer(context, current.id);
        }
        if !self.peerings.is_empty() {
            for address in current.addresses.iter() {
                self.release_waiting_packets(context, address);
            }
        }
    }
}
