//! Decides which gateway is active for each group of devices, and tells the gateways.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use ceview_model::{ChangeId, DeviceLink, GatewayStatus, Generation, NodeId};
use smol_str::SmolStr;

use crate::devices::Gateway;
use crate::membership::Membership;
use crate::{Behavior, ClusterTime, EventKind, Mesh, Notice, Observer, TokenHash};

impl Mesh {
    /// Registers `node_id` as a gateway. Its `status` counts only for its current assignment, so a
    /// late claim cannot undo a later takeover.
    pub(super) fn record_gateway_status(
        &mut self,
        node_id: NodeId,
        token_hash: TokenHash,
        status: &GatewayStatus,
        observer: &mut dyn Observer,
    ) {
        if self.devices.devices.contains_key(&node_id) {
            return;
        }
        let (endpoint, channel_key) = (status.endpoint.clone(), status.channel_key);
        let is_disabled =
            status.is_disabled && self.common.version.supports(Behavior::DisabledGateways);
        if let Some(gateway) = self.devices.gateways.get_mut(&node_id)
            && std::mem::replace(&mut gateway.is_disabled, is_disabled) != is_disabled
        {
            self.reconcile_gateways(BTreeSet::new(), observer);
        }
        if is_disabled {
            return;
        }
        let lan = status.lan.filter(|_| self.common.version.supports(Behavior::DeviceRoutes));
        let Some(gateway) = self.devices.gateways.get_mut(&node_id) else {
            let selectors = self.list_selectors(node_id);
            let (revision, known_groups) = Default::default();
            let gateway = Gateway {
                token_hash,
                revision,
                selectors,
                known_groups,
                endpoint,
                channel_key,
                is_disabled,
                lan,
            };
            self.devices.gateways.insert(node_id, gateway);
            return self.revise_assignment(node_id, observer);
        };
        (gateway.token_hash, gateway.endpoint, gateway.lan) = (token_hash, endpoint, lan);
        let (selectors, is_current) =
            (gateway.selectors.clone(), status.revision == gateway.revision);
        let mut changed_groups = BTreeSet::new();
        if std::mem::replace(&mut gateway.channel_key, channel_key) != channel_key {
            changed_groups.extend(selectors.iter().cloned());
        }
        for &key in &status.confirmed_keys {
            changed_groups.extend(self.confirm_client_key(node_id, key));
        }
        for replacement in &status.lost_replacements {
            changed_groups.extend(self.repeat_lost_replacement(node_id, replacement));
        }
        if !is_current && changed_groups.is_empty() {
            return self.send_assignment(node_id, observer);
        } else if !is_current {
            return self.revise_assignments(&changed_groups, BTreeSet::new(), observer);
        }
        let get_selector = |&index: &u32| selectors.get(index as usize);
        self.confirm_gateway_stops(|gateway_id| gateway_id == node_id);
        for via in status.heard_groups.iter().filter_map(get_selector) {
            let group = &mut self.devices.groups[via];
            group.separated_gateways.remove(&node_id);
            if group.active_gateway.is_some_and(|active| active != node_id)
                && group.standby_gateways.insert(node_id)
            {
                group.key_holders.insert(node_id);
                changed_groups.insert(via.clone());
            }
        }
        for via in selectors.iter().filter(|via| !changed_groups.contains(*via)) {
            self.confirm_client_stops(via, node_id);
        }
        for (index, via) in
            status.claimed_groups.iter().filter_map(|it| Some((it, get_selector(it)?)))
        {
            if self.admit_claim(via, node_id) {
                let is_separated = self.common.version.supports(Behavior::SplitLans)
                    && self.devices.groups[via].active_gateway.is_some_and(|it| it != node_id)
                    && !status.heard_groups.contains(index);
                self.set_active_gateway(via, Some(node_id));
                let group = &mut self.devices.groups[via];
                if is_separated {
                    group.separated_gateways.clone_from(&group.standby_gateways);
                }
                self.devices.groups[via].has_inherited_keys =
                    status.mirrored_groups.contains(index);
                let predicate = format!("is now the active gateway of the devices via {via}");
                self.log_node_event(EventKind::GatewayActivated, node_id, &predicate);
                changed_groups.insert(via.clone());
            }
        }
        self.revise_assignments(&changed_groups, BTreeSet::new(), observer);
    }

    /// Returns whether `node_id` may become the active gateway of `via` now.
    fn admit_claim(&mut self, via: &SmolStr, node_id: NodeId) -> bool {
        let group = &self.devices.groups[via];
        let is_standby = group.standby_gateways.contains(&node_id);
        let must_wait = match group.active_gateway {
            // An active gateway claims its own group if a standby may run a copy of its nodes.
            Some(active_id) if !is_standby => return active_id == node_id,
            Some(_) => group.separated_gateways.contains(&node_id) && self.is_group_reserved(via),
            None if !self.common.version.supports(Behavior::ReservedGroups) => {
                return is_standby || group.standby_gateways.is_empty();
            }
            None if is_standby || group.key_holders.contains(&node_id) => false,
            None => self.find_group_owner(via).is_some_and(|owner_id| {
                let [owner, claimant] = [owner_id, node_id].map(|id| &self.devices.gateways[&id]);
                group.key_holders.contains(&owner_id) || owner.endpoint != claimant.endpoint
            }),
        };
        self.devices.groups[via].has_waiting_claim |= must_wait;
        !must_wait
    }

    /// Returns the gateway that has `via`, or that the group waits for. That includes one that is cut
    /// off, because another could be at a different site, or unreachable for the clients.
    pub(super) fn find_group_owner(&self, via: &str) -> Option<NodeId> {
        let group = self.devices.groups.get(via)?;
        let mut candidates = group.standby_gateways.iter().chain(&group.preferred_gateway).copied();
        group.active_gateway.or_else(|| {
            candidates.find(|id| {
                self.devices.gateways.get(id).is_some_and(|it| {
                    !it.is_disabled
                        && it.known_groups.iter().chain(&it.selectors).any(|it| it == via)
                })
            })
        })
    }

    /// Returns whether a claim of `via` can have a gateway to wait for.
    fn is_group_reserved(&self, via: &str) -> bool {
        match self.devices.groups[via].active_gateway {
            Some(gateway_id) => self.is_gateway_reachable(gateway_id),
            None => self.find_group_owner(via).is_some(),
        }
    }

    fn is_gateway_reachable(&self, gateway_id: NodeId) -> bool {
        self.get_node(gateway_id).is_some_and(|node| node.is_reachable(self.now()))
    }

    /// Chooses the gateway for the files of the clients of `via`, unless the group has one.
    pub(super) fn choose_preferred_gateway(&mut self, via: &SmolStr) {
        let links = &self.devices.groups[via].devices;
        if !self.common.version.supports(Behavior::ReservedGroups)
            || !matches!(links.get_max(), Some((DeviceLink::Wireguard(_), _)))
            || self.find_group_owner(via).is_some()
        {
            return;
        }
        let needs_lan = matches!(links.get_min(), Some((DeviceLink::Lan(_), _)));
        let candidates = self.devices.gateways.iter().filter(|(_, it)| it.selectors.contains(via));
        let preferred = candidates.max_by_key(|&(&id, gateway)| {
            let is_active = |via| self.devices.groups[via].active_gateway == Some(id);
            let is_routing = gateway.selectors.iter().any(is_active);
            (
                self.is_gateway_reachable(id),
                needs_lan && gateway.lan.is_some(),
                is_routing,
                Reverse(id),
            )
        });
        self.devices.groups[via].preferred_gateway = preferred.map(|(&id, _)| id);
    }

    /// Follows the revocation `id` of `node_id`, which may be a device or a gateway. A gateway may
    /// have kept the keys of its devices, so `id` also waits until their peers refuse those.
    pub(super) fn remove_device_or_gateway(
        &mut self,
        id: ChangeId,
        node_id: NodeId,
        observer: &mut dyn Observer,
    ) {
        let is_revoked = self.common.members[node_id].membership == Membership::Revoked;
        let via = self.devices.remove_device(node_id, is_revoked, self.common.version);
        let Some(gateway) = self.devices.gateways.get(&node_id) else {
            return via.into_iter().for_each(|via| self.reconcile_gateways([via].into(), observer));
        };
        let groups = self.devices.groups.iter().filter(|(via, group)| {
            gateway.selectors.contains(via)
                || group.key_holders.contains(&node_id)
                || group.unconfirmed_gateways.contains(&node_id)
        });
        let devices = BTreeSet::from_iter(groups.flat_map(|(_, it)| it.devices.values().copied()));
        self.reconcile_gateways(BTreeSet::new(), observer);
        for &device in &devices {
            let key_dropped_in = self.common.members[device].key_dropped_in;
            for peer in self.common.peerings.iter_peers(device).filter(|it| !devices.contains(it)) {
                self.revocations.await_device_peer(id, peer, key_dropped_in);
            }
        }
    }

    /// Takes each group from the gateways that its `via` no longer selects, or that are cut off or
    /// revoked. Then sends each assignment that has changed, or that has one of `changed_groups`.
    pub(super) fn reconcile_gateways(
        &mut self,
        mut changed_groups: BTreeSet<SmolStr>,
        observer: &mut dyn Observer,
    ) {
        let mut reselected = BTreeSet::new();
        for (&node_id, gateway) in &self.devices.gateways.clone() {
            let selectors = self.list_selectors(node_id);
            for via in gateway.selectors.iter().filter(|via| !selectors.contains(via)) {
                let Some(group) = self.devices.groups.get(via) else { continue };
                if group.active_gateway == Some(node_id) {
                    self.set_active_gateway(via, None);
                    self.cut_off_devices(via, observer);
                }
                changed_groups.insert(via.clone());
                self.devices.groups[via].standby_gateways.remove(&node_id);
            }
            changed_groups.extend(self.replace_exposed_keys(node_id, gateway, observer));
            if !self.common.members.is_member(node_id) {
                self.devices.gateways.remove(&node_id);
            } else if selectors != gateway.selectors {
                self.devices.gateways[&node_id].selectors = selectors;
                reselected.insert(node_id);
            }
        }
        let waiting = self.devices.groups.iter().filter(|(_, group)| group.has_waiting_claim);
        for via in Vec::from_iter(waiting.map(|(via, _)| via.clone())) {
            if !self.is_group_reserved(&via) {
                self.devices.groups[&via].has_waiting_claim = false;
                changed_groups.insert(via);
            }
        }
        self.revise_assignments(&changed_groups, reselected, observer);
        // A gateway stops its devices when its lease ends, and before it releases it.
        let is_stopped = |&id: &NodeId| {
            self.is_gateway_disabled(id)
                || self.get_node(id).is_none_or(|it| !it.is_leased(self.now()))
        };
        let unconfirmed = self.devices.groups.values().flat_map(|it| &it.unconfirmed_gateways);
        let unconfirmed = unconfirmed.chain(self.devices.stopping_gateways.values().flatten());
        let stopped = BTreeSet::from_iter(unconfirmed.copied().filter(is_stopped));
        self.confirm_gateway_stops(|gateway_id| stopped.contains(&gateway_id));
        let unconfirmed = self.devices.groups.values().flat_map(|it| &it.unconfirmed_gateways);
        let revoked = BTreeSet::from_iter(
            unconfirmed.copied().filter(|&id| self.find_stopped_lease_end(id).is_some()),
        );
        if !revoked.is_empty() {
            self.confirm_group_stops(|gateway_id| revoked.contains(&gateway_id));
        }
    }

    /// Replaces the keys that `gateway` knows of each group that it has lost by a revocation or a retag.
    /// Returns those groups.
    fn replace_exposed_keys(
        &mut self,
        node_id: NodeId,
        gateway: &Gateway,
        observer: &mut dyn Observer,
    ) -> BTreeSet<SmolStr> {
        let node = self.get_node(node_id).filter(|node| node.is_member());
        let is_selected = |via: &SmolStr| {
            node.is_some_and(|it| it.name() == via || it.record.identity.tags.contains(via))
        };
        let known = gateway.known_groups.iter().chain(&gateway.selectors).cloned();
        let (kept, lost): (BTreeSet<_>, _) = known.partition(is_selected);
        for via in &lost {
            let Some(group) = self.devices.groups.get_mut(via) else { continue };
            group.gateway_secret = None;
            for (link, &client_id) in &group.devices {
                if matches!(link, DeviceLink::Wireguard(_))
                    && self.common.version.supports(Behavior::ExposedClients)
                {
                    self.devices.exposures.insert(node_id, client_id);
                }
            }
            let (active, node_ids) =
                (group.active_gateway, Vec::from_iter(group.devices.values().copied()));
            // Without an active gateway, the devices have no valid keys.
            if group.key_holders.contains(&node_id) && active.is_some() {
                self.set_active_gateway(via, active);
                self.invalidate_device_keys(&node_ids, observer);
            }
            self.devices.groups[via].key_holders.remove(&node_id);
        }
        if kept != gateway.known_groups {
            self.devices.gateways[&node_id].known_groups = kept;
        }
        lost
    }

    fn is_gateway_disabled(&self, node_id: NodeId) -> bool {
        self.devices.gateways.get(&node_id).is_some_and(|gateway| gateway.is_disabled)
    }

    /// Lists the `via` of each group that `node_id` may be a gateway of.
    fn list_selectors(&self, node_id: NodeId) -> Vec<SmolStr> {
        let node = self
            .get_node(node_id)
            .filter(|node| node.is_active() && !self.is_gateway_disabled(node_id));
        let selectors =
            node.iter().flat_map(|it| it.record.identity.tags.iter().chain([it.name()]));
        selectors.filter(|via| self.devices.groups.contains_key(*via)).cloned().collect()
    }

    fn set_active_gateway(&mut self, via: &SmolStr, gateway_id: Option<NodeId>) {
        let term = self.devices.allocate_revision(self.common.clock.unix_ms());
        let group = &mut self.devices.groups[via];
        let previous = std::mem::replace(&mut group.active_gateway, gateway_id);
        (group.term, group.has_inherited_keys) = (term, false);
        let is_reserved =
            gateway_id.is_none() && self.common.version.supports(Behavior::ReservedGroups);
        (group.preferred_gateway, group.has_waiting_claim) =
            (previous.filter(|_| is_reserved), false);
        group.separated_gateways.retain(|&id| gateway_id.is_some_and(|it| it != id));
        group.standby_gateways.extend(previous);
        group.standby_gateways.retain(|&standby| Some(standby) != gateway_id);
        group.unconfirmed_gateways.extend(previous);
        group
            .unconfirmed_gateways
            .extend(group.key_holders.iter().filter(|&&it| Some(it) != gateway_id));
        group.key_holders.extend(gateway_id);
    }

    /// Ends the leases of the clients of `via` that have no node, if `gateway_id` is the active gateway.
    fn confirm_client_stops(&mut self, via: &SmolStr, gateway_id: NodeId) {
        if self.devices.groups[via].active_gateway != Some(gateway_id) {
            return;
        }
        for &node_id in self.devices.groups[via].devices.clone().values() {
            if !self.devices.devices[&node_id].has_node()
                && self.common.members.is_member(node_id)
                && self.confirm_former_gateways(via, &[])
            {
                self.end_device_lease(via, node_id);
            }
        }
    }

    /// Records that the current instances of `stopped_ids` run no node of an earlier term of `via`.
    /// Returns whether no instance of any gateway does, besides those that are only suspected.
    pub(super) fn confirm_former_gateways(
        &mut self,
        via: &SmolStr,
        stopped_ids: &[NodeId],
    ) -> bool {
        let group = &self.devices.groups[via];
        let is_supported = self.common.version.supports(Behavior::GatewayInstances);
        let gateway_ids = group.key_holders.iter().chain(&group.moved_gateways).chain(stopped_ids);
        let is_moved = |id: &NodeId| is_supported && self.is_gateway_moved(*id);
        let moved_gateways = gateway_ids.copied().filter(is_moved).collect();
        let group = &mut self.devices.groups[via];
        group.moved_gateways = moved_gateways;
        group.unconfirmed_gateways.retain(|id| !stopped_ids.contains(id));
        group.unconfirmed_gateways.is_empty() && group.moved_gateways.is_empty()
    }

    fn is_gateway_moved(&self, gateway_id: NodeId) -> bool {
        self.get_node(gateway_id).is_some_and(|gateway| self.has_replaced_instance(gateway))
    }

    /// Returns when the lease of a revoked gateway ends that says it has stopped, which can be a lie (R8).
    fn find_stopped_lease_end(&self, gateway_id: NodeId) -> Option<ClusterTime> {
        let gateway = self.get_node(gateway_id).filter(|it| it.instances.has_stopped())?;
        let is_supported = self.common.version.supports(Behavior::GatewayInstances);
        (is_supported && gateway.is_leased(self.now())).then_some(gateway.lease.expires_at)
    }

    /// Returns until when a suspected instance of one of `gateway_ids` may run devices (R33).
    fn find_suspected_lease_end(
        &self,
        gateway_ids: impl Iterator<Item = NodeId>,
    ) -> Option<ClusterTime> {
        let lease_ends = gateway_ids.filter_map(|id| {
            let copy_end = self.get_node(id)?.instances.get_suspected_lease_end(self.now());
            copy_end.max(self.find_stopped_lease_end(id))
        });
        lease_ends.max().filter(|_| self.common.version.supports(Behavior::GatewayInstances))
    }

    /// Records that every known instance of the gateways of `via` has stopped the current node of `device_id`.
    pub(super) fn end_device_lease(&mut self, via: &SmolStr, device_id: NodeId) {
        let gateway_ids = self.devices.groups[via].key_holders.iter().copied();
        if self.find_suspected_lease_end(gateway_ids).is_some() {
            self.common.members.suspect_current_instance(device_id, self.now());
        }
        self.common.members.end_lease(device_id);
    }

    /// `is_stopped` describes only the current instance of a gateway. An earlier one keeps its revoked
    /// devices unconfirmed (R28), and a suspected copy becomes one of each device (R33).
    fn confirm_device_stops(&mut self, is_stopped: impl Fn(NodeId) -> bool) {
        let (now, members) = (self.now(), &mut self.common.members);
        let gateway_ids = self.devices.stopping_gateways.values().flatten().copied();
        let mut stopped = BTreeSet::from_iter(gateway_ids.filter(|&id| is_stopped(id)));
        stopped.retain(|&id| {
            members.get(id).is_none_or(|gateway| {
                gateway.instances.get_replaced_lease_end(Generation(u64::MAX), now).is_none()
            })
        });
        if stopped.is_empty() {
            return;
        }
        for (&device_id, gateway_ids) in &self.devices.stopping_gateways {
            let may_have_copy = (gateway_ids.intersection(&stopped)).any(|&id| {
                members.get(id).is_some_and(|it| it.get_earlier_lease_end(now).is_some())
            });
            if may_have_copy && members.get(device_id).is_some() {
                members.suspect_current_instance(device_id, now);
            }
        }
        for device_id in self.devices.confirm_stops(|id| stopped.contains(&id)) {
            members.record_device_stop(device_id);
        }
    }

    /// Records that the gateways for which `is_stopped` holds run no node of a group that they have
    /// lost, and no revoked one. Gates stop counting those instances once all of a device's gateways have done so.
    fn confirm_gateway_stops(&mut self, is_stopped: impl Fn(NodeId) -> bool) {
        self.confirm_device_stops(&is_stopped);
        self.confirm_group_stops(is_stopped);
    }

    fn confirm_group_stops(&mut self, is_stopped: impl Fn(NodeId) -> bool) {
        for (via, group) in &self.devices.groups.clone() {
            let stopped_ids =
                group.unconfirmed_gateways.iter().copied().filter(|&id| is_stopped(id));
            let ended_ids =
                group.moved_gateways.iter().copied().filter(|&id| !self.is_gateway_moved(id));
            let (stopped_ids, has_ended) = (Vec::from_iter(stopped_ids), ended_ids.count() > 0);
            if stopped_ids.is_empty() && !has_ended {
                continue;
            }
            if let Some(lease_end) = self.find_suspected_lease_end(stopped_ids.iter().copied()) {
                for &node_id in group.devices.values() {
                    self.common.members.suspect_earlier_instances(node_id, lease_end, self.now());
                }
            }
            let are_all_stopped = self.confirm_former_gateways(via, &stopped_ids);
            for &node_id in group.devices.values().filter(|_| are_all_stopped) {
                self.common.members.end_earlier_instances(node_id);
                if group.active_gateway.is_none() {
                    self.end_device_lease(via, node_id);
                }
            }
        }
    }

    /// Revises the assignments of `gateway_ids`, and of each gateway of `changed_groups`.
    pub(super) fn revise_assignments(
        &mut self,
        changed_groups: &BTreeSet<SmolStr>,
        mut gateway_ids: BTreeSet<NodeId>,
        observer: &mut dyn Observer,
    ) {
        for (&node_id, gateway) in
            self.devices.gateways.iter().take_while(|_| !changed_groups.is_empty())
        {
            let is_changed = gateway.selectors.iter().any(|via| changed_groups.contains(via));
            gateway_ids.extend(is_changed.then_some(node_id));
        }
        gateway_ids.into_iter().for_each(|node_id| self.revise_assignment(node_id, observer));
    }

    fn revise_assignment(&mut self, node_id: NodeId, observer: &mut dyn Observer) {
        let revision = self.devices.allocate_revision(self.common.clock.unix_ms());
        self.devices.gateways[&node_id].revision = revision;
        self.send_assignment(node_id, observer);
    }

    fn send_assignment(&self, node_id: NodeId, observer: &mut dyn Observer) {
        if observer.is_watching(node_id) {
            let assignment = Arc::new(self.devices.build_assignment(node_id));
            observer.notify(node_id, Notice::GatewayAssignment(assignment));
        }
    }
}
