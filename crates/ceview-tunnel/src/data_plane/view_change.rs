//! Follows a change of the view, in time proportional to the records that it touched.

use ceview_model::{NodeRecord, ViewChange};

use super::{Context, DataPlane};
use crate::tunnel::get_replaced_key;

impl DataPlane {
    /// Must follow each `NodeView::apply_update` and `apply_snapshot`, before any other call.
    pub fn handle_view_change(&mut self, context: &mut Context<'_>, change: &ViewChange) {
        let view = context.view;
        let edits: Vec<_> = (change.previous_records.iter())
            .map(|(&id, previous)| (id, previous.as_ref(), view.get_record(id)))
            .collect();

        // Every index and version is updated before any waiting packet is released.
        let previous_local = change.previous_records.get(&view.local.id).and_then(Option::as_ref);
        if let Some(previous) = previous_local {
            self.update_local_indexes(previous, &view.local);
        }
        let mut has_filter_change = change.has_rule_changes;
        for &(_, previous, current) in &edits {
            let Some(previous) = previous else { continue };
            self.directory.remove_stale(previous, current);
            if let Some(current) = current {
                self.keep_retired_addresses(previous, current);
                has_filter_change |= previous.identity != current.identity
                    || previous.addresses.target() != current.addresses.target()
                    || previous.is_cut_off != current.is_cut_off;
            }
        }
        for &(id, previous, current) in edits.iter().filter(|&&(id, ..)| id != view.local.id) {
            let Some(current) = current else {
                self.idle.forget_peer(id);
                continue;
            };
            self.directory.insert_new(previous, current);
            if previous.is_none() {
                self.idle.record_use(id, context.now);
            }
        }
        if has_filter_change {
            self.rule_version += 1;
            self.peerings.forget_refusals();
            if !self.peers.is_empty() {
                self.revocation_sweep.schedule(context.now);
            }
        }

        for &(id, previous, current) in edits.iter().filter(|&&(id, ..)| id != view.local.id) {
            match current {
                Some(current) => self.handle_peer_edit(context, previous, current),
                None => self.poll_peer(context, id),
            }
        }
        if previous_local.is_some_and(|previous| {
            previous.keys != view.local.keys || previous.is_cut_off != view.local.is_cut_off
        }) {
            self.handle_local_keys_change(context);
        }
        if !edits.is_empty() {
            self.release_early_initiations();
        }
        self.poll_relays(context);
    }

    pub(super) fn handle_local_keys_change(&mut self, context: &mut Context<'_>) {
        self.transport.relays.handle_keys_change();
        self.update_all_tunnels(context, |tunnel, _| tunnel.handle_keys_change());
        if get_replaced_key(&context.view.local.keys).is_some() {
            self.confirmations.push(context.view.local.id, context.now);
        }
    }

    pub(super) fn release_early_initiations(&mut self) {
        if self.is_forwarding {
            self.transport
                .handshakes
                .release_early(|key| self.directory.find_by_key(key).is_some());
        }
    }

    fn update_local_indexes(&mut self, previous: &NodeRecord, current: &NodeRecord) {
        self.transport
            .keyring
            .retain(|key| current.keys.contains(key) || !previous.keys.contains(key));
        if current.addresses.iter().any(|address| !previous.addresses.contains(address)) {
            self.directory.forget_retired();
        }
    }

    /// Keeps routing the addresses that an active peer has lost, for the flows that use them (R16).
    fn keep_retired_addresses(&mut self, previous: &NodeRecord, current: &NodeRecord) {
        for address in previous.addresses.iter() {
            if !current.addresses.contains(address)
                && let Some(state) = self.peers.get_mut(&current.id)
                && !state.former_addresses.contains(&address)
            {
                state.former_addresses.push(address);
                self.former_owners.entry(address).or_default().push(current.id);
            }
        }
    }

    fn handle_peer_edit(
        &mut self,
        context: &mut Context<'_>,
        previous: Option<&NodeRecord>,
        current: &NodeRecord,
    ) {
        if previous.is_none_or(|previous| previous.keys != current.keys) {
            self.update_tunnel(context, current.id, |tunnel, _| tunnel.handle_keys_change());
            if get_replaced_key(&current.keys).is_some() {
                self.confirmations.push(current.id, context.now);
            }
        }
        if current.is_cut_off {
            self.update_tunnel(context, current.id, |tunnel, context| {
                tunnel.close_with_notice(context);
            });
        }
        if !self.peerings.is_empty() {
            for address in current.addresses.iter() {
                self.release_waiting_packets(context, address);
            }
        }
    }
}
