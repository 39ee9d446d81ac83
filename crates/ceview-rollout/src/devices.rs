//! Devices, their groups and their gateways (`journal/devices.md`).
//!
//! A device is an ordinary node, which the active gateway of its group runs. This state says only
//! which gateway may enroll it. Rules, gates and transitions do not read it.

use std::collections::BTreeSet;

use ceview_model::{DeviceGroup, DeviceLink, GatewayAssignment, Generation, NodeId};
use imbl::OrdMap;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::invariant::ensure;
use crate::membership::{Members, Membership};
use crate::{InvariantError, TokenHash};

/// Makes the reserved node `name` a device.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceRow {
    pub name: SmolStr,
    /// A tag with its `tag:` prefix, or the name of a node.
    pub via: SmolStr,
    pub link: DeviceLink,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Device {
    pub via: SmolStr,
    pub link: DeviceLink,
    /// The lowest acknowledgement of the instances that takeovers replaced while they were leased.
    pub(crate) replaced_ack: Generation,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Group {
    pub active_gateway: Option<NodeId>,
    /// The gateways that are known to share a LAN with an active one. Only they may take over from
    /// it, because a gateway of another site would reach other hosts at the same LAN addresses.
    pub standby_gateways: BTreeSet<NodeId>,
    /// The formerly active gateways that may still run nodes of the group.
    pub(crate) unconfirmed_gateways: BTreeSet<NodeId>,
    pub(crate) term: u64,
    pub(crate) devices: OrdMap<DeviceLink, NodeId>,
}

/// A node that has reported that it runs with `--gateway`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Gateway {
    pub token_hash: TokenHash,
    /// That of its current assignment.
    pub revision: u64,
    /// The `via` of each group in that assignment.
    pub selectors: Vec<SmolStr>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Devices {
    pub devices: OrdMap<NodeId, Device>,
    /// By `via`. No group is empty.
    pub groups: OrdMap<SmolStr, Group>,
    pub gateways: OrdMap<NodeId, Gateway>,
    last_revision: u64,
}

impl Devices {
    /// Returns an unused revision. `unix_ms` keeps it unused also after a restore.
    pub fn allocate_revision(&mut self, unix_ms: u64) -> u64 {
        self.last_revision = (self.last_revision + 1).max(unix_ms);
        self.last_revision
    }

    pub fn insert_device(&mut self, node_id: NodeId, via: SmolStr, link: DeviceLink) {
        self.groups.entry(via.clone()).or_default().devices.insert(link, node_id);
        self.devices.insert(node_id, Device { via, link, replaced_ack: Generation(0) });
    }

    /// Returns the `via` of `node_id` if it was a device.
    pub fn remove_device(&mut self, node_id: NodeId) -> Option<SmolStr> {
        let Device { via, link, .. } = self.devices.remove(&node_id)?;
        self.groups[&via].devices.remove(&link);
        if self.groups[&via].devices.is_empty() {
            self.groups.remove(&via);
        }
        Some(via)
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
        let mut selectors = self.gateways.values().flat_map(|gateway| &gateway.selectors);
        ensure!(
            selectors.all(|via| self.groups.contains_key(via)),
            "a gateway has a deleted group"
        );
        Ok(())
    }

    pub fn build_assignment(&self, gateway_id: NodeId) -> GatewayAssignment {
        let build_group = |via: &SmolStr| {
            let Group { active_gateway, term, ref devices, .. } = self.groups[via];
            let devices = devices.iter().map(|(&link, &node_id)| (node_id, link)).collect();
            DeviceGroup { via: via.clone(), active_gateway, term, devices }
        };
        let Gateway { revision, selectors, .. } = &self.gateways[&gateway_id];
        GatewayAssignment {
            revision: *revision,
            groups: selectors.iter().map(build_group).collect(),
        }
    }
}
