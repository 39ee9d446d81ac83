//! Devices, their groups and their gateways (`journal/devices.md`).
//!
//! A device is an ordinary node, which the active gateway of its group runs. This state says only
//! which gateway may enroll it. Rules, gates and transitions do not read it.

mod exposures;

use std::collections::BTreeSet;

use ceview_model::{
    ChangeId, ClientConfig, ClientConfigs, DeviceGroup, DeviceLink, GatewayAssignment,
    GatewaySecret, Generation, NodeId, WireguardKey,
};
use imbl::{OrdMap, OrdSet};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use self::exposures::Exposures;
use crate::invariant::ensure;
use crate::membership::{Members, Membership};
use crate::{Behavior, FormatVersion, Gate, InvariantError, StepProgress, TokenHash};

/// Makes the reserved node `name` a device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceRow {
    pub name: SmolStr,
    /// A tag with its `tag:` prefix, or the name of a node.
    pub via: SmolStr,
    pub link: DeviceLink,
    /// The key that a WireGuard client will use next.
    pub new_key: Option<WireguardKey>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Device {
    pub via: SmolStr,
    pub link: DeviceLink,
    /// Empty unless the device is a WireGuard client.
    pub configs: ClientConfigs,
    /// The lowest acknowledgement of the instances that takeovers replaced while they were leased.
    pub(crate) replaced_ack: Generation,
}

impl Device {
    /// Returns whether a gateway may run its node. A client needs a valid key for that.
    pub(crate) fn has_node(&self) -> bool {
        matches!(self.link, DeviceLink::Lan(_)) || self.configs.current.is_some()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Group {
    pub active_gateway: Option<NodeId>,
    /// The gateways that are known to share a LAN with an active one. Only they may take over from
    /// it, because a gateway of another site would reach other hosts at the same LAN addresses.
    pub standby_gateways: BTreeSet<NodeId>,
    /// The gateways of earlier terms that may still run nodes of the group. A standby can do so
    /// with a copy of the active gateway's nodes.
    pub(crate) unconfirmed_gateways: BTreeSet<NodeId>,
    /// The gateways that are or were active or a standby, and so may have private keys of the devices.
    pub(crate) key_holders: BTreeSet<NodeId>,
    pub(crate) term: u64,
    pub(crate) devices: OrdMap<DeviceLink, NodeId>,
    /// The active gateway has the devices' private keys from before this term.
    pub(crate) has_inherited_keys: bool,
    /// The key for new files of WireGuard clients. No gateway that has lost the group knows it.
    pub gateway_secret: Option<GatewaySecret>,
    /// The gateways of which an earlier instance may still run nodes of the group (R28).
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) moved_gateways: BTreeSet<NodeId>,
    /// While none is active: the last one that was, or else the one whose endpoint the clients' files have.
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) preferred_gateway: Option<NodeId>,
    /// The standbys that have heard no active gateway since one took over without having heard its
    /// predecessor. Their LAN is split, so their claims wait while the active gateway is reachable.
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) separated_gateways: BTreeSet<NodeId>,
    /// A claim waits for another gateway. A new assignment makes its sender repeat it.
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) has_waiting_claim: bool,
}

/// A node that has reported that it runs with `--gateway`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Gateway {
    pub token_hash: TokenHash,
    /// That of its current assignment.
    pub revision: u64,
    /// The `via` of each group in that assignment.
    pub selectors: Vec<SmolStr>,
    /// The groups whose secret it has, including those that it has lost only by a cut-off.
    pub known_groups: BTreeSet<SmolStr>,
    pub endpoint: SmolStr,
    pub channel_key: Option<WireguardKey>,
    /// Its agent runs without the options of a gateway, so it has no group.
    #[serde(with = "ceview_model::encoding::added")]
    pub is_disabled: bool,
    /// The subnet of its router address.
    #[serde(with = "ceview_model::encoding::added")]
    pub lan: Option<ipnet::Ipv4Net>,
}

/// The WireGuard clients of an open rotation.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ClientRotation {
    /// Those that still have the key with which they began it.
    pub awaited: OrdSet<NodeId>,
    total_count: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Devices {
    pub devices: OrdMap<NodeId, Device>,
    /// By `via`. No group is empty.
    pub groups: OrdMap<SmolStr, Group>,
    pub gateways: OrdMap<NodeId, Gateway>,
    /// The owner of each key in [`Device::configs`] or [`Device::link`].
    pub client_keys: OrdMap<WireguardKey, NodeId>,
    pub client_rotations: OrdMap<ChangeId, ClientRotation>,
    last_revision: u64,
    #[serde(with = "ceview_model::encoding::added")]
    pub exposures: Exposures,
    /// The fingerprint of each client key that was replaced, cut off or revoked. None is valid again.
    #[serde(with = "ceview_model::encoding::added")]
    retired_keys: OrdSet<u64>,
    /// For each revoked or removed device, the gateways that may still run its node. No set is empty.
    #[serde(with = "ceview_model::encoding::added")]
    pub stopping_gateways: OrdMap<NodeId, BTreeSet<NodeId>>,
}

/// Omits the last byte, whose top bit X25519 ignores.
fn get_fingerprint(key: WireguardKey) -> u64 {
    u64::from_le_bytes(*key.0.first_chunk().expect("a key has 32 bytes"))
}

impl Devices {
    /// Returns an unused revision. `unix_ms` keeps it unused also after a restore.
    pub fn allocate_revision(&mut self, unix_ms: u64) -> u64 {
        self.last_revision = (self.last_revision + 1).max(unix_ms);
        self.last_revision
    }

    pub fn insert_device(&mut self, node_id: NodeId, via: SmolStr, link: DeviceLink) {
        self.groups.entry(via.clone()).or_default().devices.insert(link, node_id);
        let (configs, replaced_ack) = Default::default();
        self.devices.insert(node_id, Device { via, link, configs, replaced_ack });
    }

    /// Makes rotation `id` wait for the WireGuard clients among `node_ids`.
    pub fn await_client_keys(&mut self, id: ChangeId, node_ids: impl Iterator<Item = NodeId>) {
        let has_key =
            |id: &NodeId| self.devices.get(id).is_some_and(|it| it.configs.current.is_some());
        let awaited: OrdSet<NodeId> =
            node_ids.take_while(|_| !self.client_keys.is_empty()).filter(has_key).collect();
        if let total_count @ 1.. = awaited.len() as u64 {
            self.client_rotations.insert(id, ClientRotation { awaited, total_count });
        }
    }

    pub fn iter_awaited_clients(&self, id: ChangeId) -> impl Iterator<Item = NodeId> {
        self.client_rotations.get(&id).into_iter().flat_map(|it| it.awaited.iter().copied())
    }

    pub fn has_client_keys(&self, id: ChangeId) -> bool {
        Gate::ClientKey.is_open(self.iter_awaited_clients(id).next().is_none())
    }

    /// Stops waiting for the clients of rotation `id`, and returns whether it waited for any.
    pub fn skip_client_keys(&mut self, id: ChangeId) -> bool {
        self.client_rotations.remove(&id).is_some_and(|it| !it.awaited.is_empty())
    }

    pub fn get_client_step(&self, id: ChangeId) -> Option<StepProgress> {
        let &ClientRotation { ref awaited, total_count } = self.client_rotations.get(&id)?;
        let done_count = total_count - awaited.len() as u64;
        Some(StepProgress { name: "clients", done_count, total_count })
    }

    /// Records that the key which the client `node_id` had in use is no longer valid.
    pub fn finish_client_rotations(&mut self, node_id: NodeId) {
        for id in Vec::from_iter(self.client_rotations.keys().copied()) {
            self.client_rotations[&id].awaited.remove(&node_id);
        }
    }

    pub fn retire_key(&mut self, key: WireguardKey, version: FormatVersion) {
        if version.supports(Behavior::RetiredClientKeys) {
            self.retired_keys.insert(get_fingerprint(key));
        }
    }

    pub fn is_key_retired(&self, key: WireguardKey) -> bool {
        self.retired_keys.contains(&get_fingerprint(key))
    }

    /// Makes `config` the next file of the client `node_id`, and retires the key of the one that it replaces.
    pub fn set_next_file(&mut self, node_id: NodeId, config: ClientConfig, version: FormatVersion) {
        let configs = &mut self.devices[&node_id].configs;
        let Some(replaced) = configs.next.replace(config) else { return };
        match configs.current {
            Some(_) if version.supports(Behavior::RetiredClientKeys) => {
                configs.replaced.push(replaced.clone())
            }
            _ => _ = self.client_keys.remove(&replaced.key),
        }
        self.retire_key(replaced.key, version);
    }

    /// Retires the current key of the client `node_id`, which then has only its next one.
    pub fn retire_current_file(&mut self, node_id: NodeId, version: FormatVersion) {
        let configs = &mut self.devices[&node_id].configs;
        let remaining = ClientConfigs { next: configs.next.take(), ..ClientConfigs::default() };
        let ClientConfigs { current, replaced, .. } = std::mem::replace(configs, remaining);
        replaced.iter().for_each(|config| _ = self.client_keys.remove(&config.key));
        current.inspect(|config| self.retire_key(config.key, version));
    }

    /// Makes the successor with `key` the current file of the client `node_id`, and retires the earlier keys.
    pub fn promote_file(&mut self, node_id: NodeId, key: WireguardKey, version: FormatVersion) {
        let device = &mut self.devices[&node_id];
        let is_next = device.configs.is_next(key);
        let Some(retired) = device.configs.promote_successor(key) else { return };
        let previous = std::mem::replace(&mut device.link, DeviceLink::Wireguard(key));
        let group = &mut self.groups[&device.via];
        group.devices.remove(&previous);
        group.devices.insert(device.link, node_id);
        if let DeviceLink::Wireguard(previous_key) = previous {
            self.client_keys.remove(&previous_key);
        }
        for config in retired {
            self.client_keys.remove(&config.key);
            self.retire_key(config.key, version);
        }
        self.retired_keys.remove(&get_fingerprint(key));
        if is_next {
            self.exposures.record_loaded_file(node_id);
        }
    }

    /// Returns the `via` of `node_id` if it was a device. Unless `is_revoked`, its valid keys can be
    /// added again, which is how a client gets another `via`.
    pub fn remove_device(
        &mut self,
        node_id: NodeId,
        is_revoked: bool,
        version: FormatVersion,
    ) -> Option<SmolStr> {
        let Device { via, link, configs, .. } = self.devices.remove(&node_id)?;
        if let DeviceLink::Wireguard(key) = link {
            configs.iter().filter(|_| is_revoked).for_each(|it| self.retire_key(it.key, version));
            self.client_keys.remove(&key);
            configs.iter_successors().for_each(|key| _ = self.client_keys.remove(&key));
            self.exposures.remove_client(node_id);
            self.finish_client_rotations(node_id);
        }
        let Group {
            active_gateway, standby_gateways, unconfirmed_gateways, moved_gateways, ..
        } = &self.groups[&via];
        let gateways = active_gateway.iter().chain(standby_gateways).chain(unconfirmed_gateways);
        let gateways = BTreeSet::from_iter(gateways.chain(moved_gateways).copied());
        if !gateways.is_empty() && version.supports(Behavior::DeviceStops) {
            self.stopping_gateways.insert(node_id, gateways);
        }
        self.groups[&via].devices.remove(&link);
        if self.groups[&via].devices.is_empty() {
            self.groups.remove(&via);
        }
        Some(via)
    }

    /// Records that the gateways for which `is_stopped` holds run no revoked device, and returns the
    /// devices that no gateway can run any more.
    pub fn confirm_stops(&mut self, is_stopped: impl Fn(NodeId) -> bool) -> Vec<NodeId> {
        let mut stopped_devices = Vec::new();
        for (node_id, mut gateways) in std::mem::take(&mut self.stopping_gateways) {
            gateways.retain(|&id| !is_stopped(id));
            match gateways.is_empty() {
                true => stopped_devices.push(node_id),
                false => _ = self.stopping_gateways.insert(node_id, gateways),
            }
        }
        stopped_devices
    }

    pub fn check_invariants(&self, members: &Members) -> Result<(), InvariantError> {
        for (via, group) in &self.groups {
            for (link, node_id) in &group.devices {
                let device = self.devices.get(node_id).map(|it| (&it.via, &it.link));
                let is_valid =
                    |it: &crate::Node| it.is_member() || it.membership == Membership::Reserved;
                ensure!(
                    device == Some((via, link)) && members.get(*node_id).is_some_and(is_valid),
                    "node_id={node_id} of via={via} is no such device, or is revoked"
                );
            }
            for node_id in group.active_gateway.iter().chain(&group.standby_gateways) {
                let is_selected =
                    self.gateways.get(node_id).is_some_and(|it| it.selectors.contains(via));
                ensure!(
                    is_selected && members.is_member(*node_id),
                    "node_id={node_id} is no gateway of via={via}"
                );
            }
        }
        let grouped_count: usize = self.groups.values().map(|group| group.devices.len()).sum();
        ensure!(grouped_count == self.devices.len(), "a device has no group");
        let mut key_count = 0;
        for (node_id, device) in &self.devices {
            let DeviceLink::Wireguard(key) = device.link else { continue };
            ensure!(
                device.configs.current.iter().all(|it| it.key == key),
                "the link of node_id={node_id} has another key than its file"
            );
            for key in device.configs.iter_successors().chain([key]) {
                let is_indexed = self.client_keys.get(&key) == Some(node_id);
                ensure!(is_indexed, "key={key} of node_id={node_id} is not in the index");
                key_count += 1;
            }
        }
        ensure!(key_count == self.client_keys.len(), "a client key has no client");
        let mut selectors = self.gateways.values().flat_map(|gateway| &gateway.selectors);
        ensure!(
            selectors.all(|via| self.groups.contains_key(via)),
            "a gateway has a deleted group"
        );
        Ok(())
    }

    pub fn build_assignment(&self, gateway_id: NodeId) -> GatewayAssignment {
        let build_group = |via: &SmolStr| {
            let Group { active_gateway, term, ref devices, ref standby_gateways, .. } =
                self.groups[via];
            let devices = devices.values().map(|node_id| (*node_id, &self.devices[node_id]));
            let (mut nodes, mut clients) = (Vec::new(), Vec::new());
            for (node_id, device) in devices {
                nodes.extend(device.has_node().then_some((node_id, device.link)));
                if let DeviceLink::Wireguard(_) = device.link {
                    clients.push((node_id, device.configs.clone()));
                }
            }
            let gateways = (active_gateway.iter().chain(standby_gateways))
                .filter_map(|id| Some((*id, self.gateways.get(id)?.channel_key?)))
                .collect();
            DeviceGroup {
                via: via.clone(),
                active_gateway,
                term,
                devices: nodes,
                clients,
                gateways,
            }
        };
        let Gateway { revision, selectors, .. } = &self.gateways[&gateway_id];
        GatewayAssignment {
            revision: *revision,
            groups: selectors.iter().map(build_group).collect(),
        }
    }
}
