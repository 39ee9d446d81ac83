//! The keys of stock WireGuard clients (`journal/wireguard-clients.md`).
//!
//! A client's node has keys of its own, which rotate as usual. The client's key protects only the last
//! hop, and only its operator can replace it. A rotation waits for both.

use std::collections::BTreeSet;
use std::net::SocketAddr;

use ceview_model::{
    CLIENT_RANGE, ChangeId, ClientConfig, DeviceLink, GatewaySecret, NodeId, WireguardKey,
};
use ipnet::Ipv4Net;
use roaring::RoaringBitmap;
use smol_str::SmolStr;

use crate::devices::Device;
use crate::events::format_quantity;
use crate::node_map::iter_ids;
use crate::{
    Action, Behavior, Mesh, Node, Observer, PendingResponse, Refusal, ResponseKind,
    format_duration, format_examples,
};

impl Mesh {
    /// Returns the `host:port` for the files of the clients that have `via`.
    pub fn find_client_endpoint(&self, via: &str) -> Option<&SmolStr> {
        let gateway = match self.find_group_owner(via) {
            Some(gateway_id) => self.devices.gateways.get(&gateway_id),
            None => {
                self.devices.gateways.values().find(|it| it.selectors.iter().any(|it| it == via))
            }
        };
        gateway.map(|it| &it.endpoint).filter(|endpoint| !endpoint.is_empty())
    }

    /// Returns the private key of the gateways in new files of the clients that have `via`.
    pub fn find_gateway_secret(&self, via: &str) -> Option<GatewaySecret> {
        self.devices.groups.get(via)?.gateway_secret
    }

    /// Returns a warning if `action` is a rotation whose deadline cuts off clients without a new file.
    pub fn check_rotated_clients(&self, action: &Action) -> Option<String> {
        let Action::RotateKeys { selection, deadline } = action else { return None };
        let clients = self.devices.client_keys.values().map(|node_id| node_id.0);
        let clients = Some(RoaringBitmap::from_iter(clients)).filter(|it| !it.is_empty())?;
        let clients = clients & self.select_members(selection).ok()?.0;
        let names = iter_ids(&clients).map(|node_id| self.common.members[node_id].name());
        (!clients.is_empty()).then(|| {
            format!(
                "this rotation needs a new file on {} ({}), and cuts off each one that has not \
                 used it after {}; write the files with `ceview node set-key NAME --write-config FILE`",
                format_quantity(clients.len() as usize, "WireGuard client"),
                format_examples(names, ", "),
                format_duration(deadline.unwrap_or(self.settings().offline_deadline)),
            )
        })
    }

    /// Lists the disjoint ranges for a new file of `node_id`. A retired one is among them if an earlier
    /// file routes it: connections may still use it (R16), and would otherwise leave unencrypted.
    pub(super) fn list_client_ranges(&self, node_id: NodeId) -> Vec<Ipv4Net> {
        let mut ranges = self.list_active_ranges();
        if !self.common.version.supports(Behavior::RetiredClientRoutes) {
            return ranges;
        }
        let Device { configs, .. } = &self.devices.devices[&node_id];
        // A client that a deadline has cut off may have any file loaded.
        let is_cut_off = configs.current.is_none() && self.common.members.is_member(node_id);
        let is_routed = |range: &Ipv4Net| {
            let mut routes = configs.iter().flat_map(|config| config.routes.iter());
            is_cut_off || routes.any(|route| range.contains(route) || route.contains(range))
        };
        ranges.extend(self.get_retired_ranges().iter().map(|it| it.range).filter(is_routed));
        ranges.sort_unstable();
        ranges.dedup_by(|next, previous| previous.contains(&*next));
        ranges
    }

    /// Lists the addresses of `ranges` that a new file routes. It must not route the gateways' own endpoints.
    pub(super) fn list_client_routes(&self, ranges: &[Ipv4Net]) -> std::sync::Arc<[Ipv4Net]> {
        let endpoints = self.devices.gateways.values().filter_map(|it| match it.endpoint.parse() {
            Ok(SocketAddr::V4(endpoint)) => Some(Ipv4Net::from(*endpoint.ip())),
            _ => None,
        });
        let exclusions = self.iter_exclusions().map(|(prefix, _)| prefix);
        let omitted = BTreeSet::from_iter(exclusions.chain(endpoints).chain([CLIENT_RANGE]));
        let (mut pending, mut routes) = (ranges.to_vec(), BTreeSet::new());
        while let Some(network) = pending.pop() {
            if ceview_model::iter_supernets(network).any(|it| omitted.contains(&it)) {
                continue;
            }
            match omitted.range(network..).next().is_some_and(|it| network.contains(it)) {
                true => {
                    pending.extend(network.subnets(network.prefix_len() + 1).into_iter().flatten())
                }
                false => _ = routes.insert(network),
            }
        }
        routes.into_iter().collect()
    }

    /// Makes `key` valid for the client `node_id`: as its first key, or else as its next one.
    pub(super) fn add_client_key(
        &mut self,
        node_id: NodeId,
        key: WireguardKey,
        seed: &GatewaySecret,
        routes: &std::sync::Arc<[Ipv4Net]>,
    ) -> Result<(), Refusal> {
        let (name, devices) = (self.common.members[node_id].name(), &mut self.devices);
        let conflict = match devices.client_keys.get(&key) {
            _ if devices.is_key_retired(key) => {
                Some(format!("the key {key} for {name} was replaced, cut off or revoked earlier"))
            }
            Some(&owner) if owner == node_id => {
                Some(format!("a rotation has retired the key {key} of {name}"))
            }
            Some(&owner) => {
                Some(format!("{name} and {} have the key {key}", self.common.members[owner].name()))
            }
            None => None,
        };
        if let Some(message) = conflict {
            return Err(Refusal::conflict(message).with_help("generate a new key for each client"));
        }
        let configs = &devices.devices[&node_id].configs;
        if let Some(used_key) = configs.used_key.filter(|_| configs.is_next_used()) {
            devices.promote_file(node_id, used_key, self.common.version);
        }
        let device = &mut devices.devices[&node_id];
        let derive_secret =
            || GatewaySecret(blake3::keyed_hash(&seed.0, device.via.as_bytes()).into());
        let gateway_secret =
            *devices.groups[&device.via].gateway_secret.get_or_insert_with(derive_secret);
        let config = ClientConfig { key, gateway_secret, routes: routes.clone() };
        if device.link == DeviceLink::Wireguard(key) {
            device.configs.current = Some(config);
        } else {
            devices.set_next_file(node_id, config, self.common.version);
        }
        devices.exposures.record_new_file(node_id);
        devices.client_keys.insert(key, node_id);
        Ok(())
    }

    /// Retires the key before `key`, whose handshake `gateway_id` reports. A standby's report only
    /// makes the active gateway drop that key. Returns the client's `via` if its files have changed.
    pub(super) fn confirm_client_key(
        &mut self,
        gateway_id: NodeId,
        key: WireguardKey,
    ) -> Option<SmolStr> {
        let devices = &mut self.devices;
        let node_id = *devices.client_keys.get(&key)?;
        let device = &mut devices.devices[&node_id];
        let (group, via) = (&devices.groups[&device.via], device.via.clone());
        let configs = Some(&mut device.configs).filter(|it| it.has_successor(key))?;
        if group.active_gateway != Some(gateway_id) {
            let is_new = self.common.version.supports(Behavior::RetiredClientKeys)
                && group.key_holders.contains(&gateway_id)
                && configs.used_key.is_none_or(|used| used != key && configs.is_next(key));
            configs.used_key = is_new.then_some(key).or(configs.used_key);
            return is_new.then_some(via);
        }
        devices.promote_file(node_id, key, self.common.version);
        devices.finish_client_rotations(node_id);
        Some(via)
    }

    pub(super) fn list_client_responses(
        &self,
        id: ChangeId,
        is_included: &dyn Fn(NodeId) -> bool,
    ) -> Vec<PendingResponse> {
        let since = self.changes.get(id).deadline - self.deadlines.get_duration(id);
        let clients = self.devices.iter_awaited_clients(id).filter(|&it| is_included(it));
        clients
            .map(|node_id| PendingResponse::new(node_id, ResponseKind::ClientKey, since))
            .collect()
    }

    /// Lists the clients to which the gateway of revocation `id` can still pose as their gateway.
    pub(super) fn iter_exposed_clients(&self, id: ChangeId) -> impl Iterator<Item = NodeId> {
        let gateway_id = self.revocations.find_hostile_node(id);
        gateway_id.into_iter().flat_map(|it| self.devices.exposures.iter_clients(it))
    }

    /// Returns the gateway of the open revocation `id`, if that waits for new files on its clients.
    pub fn find_exposing_gateway(&self, id: ChangeId) -> Option<&Node> {
        self.iter_exposed_clients(id).next()?;
        self.get_node(self.revocations.find_hostile_node(id)?)
    }

    /// A cut-off would not make a client distrust the revoked gateway, so no deadline applies.
    pub(super) fn list_exposure_responses(&self, id: ChangeId) -> Vec<PendingResponse> {
        let since = self.changes.get(id).deadline - self.deadlines.get_duration(id);
        let to_response = |node_id| PendingResponse::new(node_id, ResponseKind::ClientKey, since);
        self.iter_exposed_clients(id).map(|it| to_response(it).exempt_from_deadline()).collect()
    }

    /// Lists the active nodes of the clients that the deadline of change `id` cuts off.
    pub(super) fn list_late_clients(&self, id: ChangeId) -> RoaringBitmap {
        let clients = self.iter_overdue_clients(id);
        clients.filter(|&it| self.common.members[it].is_active()).map(|it| it.0).collect()
    }

    fn iter_overdue_clients(&self, id: ChangeId) -> impl Iterator<Item = NodeId> {
        let is_overdue = self.now() >= self.changes.get(id).deadline;
        self.devices.iter_awaited_clients(id).take_while(move |_| is_overdue)
    }

    /// Retires the keys of the clients that the deadline of change `id` has cut off. Their nodes lose
    /// their keys too, so peers refuse them even if their gateway does not hear of this.
    pub(super) fn discard_late_client_keys(&mut self, id: ChangeId, observer: &mut dyn Observer) {
        let clients = self.iter_overdue_clients(id);
        let node_ids = Vec::from_iter(clients.filter(|&it| !self.common.members[it].is_active()));
        let mut changed_groups = BTreeSet::new();
        for &node_id in &node_ids {
            let device = &mut self.devices.devices[&node_id];
            changed_groups.insert(device.via.clone());
            if let Some(used_key) = device.configs.used_key {
                self.devices.promote_file(node_id, used_key, self.common.version);
            } else {
                self.devices.retire_current_file(node_id, self.common.version);
            }
            self.devices.finish_client_rotations(node_id);
        }
        self.invalidate_device_keys(&node_ids, observer);
        self.revise_assignments(&changed_groups, BTreeSet::new(), observer);
    }
}
