//! What a restored mesh does because it knows nothing about the history that the restore lost (R21).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::{LostReplacement, NodeId, Selector};
use ipnet::Ipv4Net;
use roaring::RoaringBitmap;
use smol_str::SmolStr;

use crate::devices::Device;
use crate::node_map::iter_ids;
use crate::{Behavior, CompiledPolicy, Mesh, Node, Refusal};

/// For this long after a restore, a policy may have been written for the lost history.
pub(super) const LOST_POLICY_PERIOD: Duration = Duration::from_secs(30 * 86_400);

/// Makes two restores of one backup allocate different addresses. It is a fraction of 2^32.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SkipOffset(u32);

impl SkipOffset {
    /// Fibonacci hashing, which puts the offsets of nearby epochs as far apart as possible.
    pub fn from_epoch(epoch: u64) -> Self {
        Self((epoch.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32)
    }

    /// Returns a number below `limit`, or 0.
    pub fn scale_to(self, limit: usize) -> usize {
        ((u64::from(self.0) * limit as u64) >> 32) as usize
    }
}

impl Mesh {
    fn assumes_no_lost_history(&self) -> bool {
        self.common.version.supports(Behavior::UnknownLostHistory)
    }

    /// Warns of a restore at state version 5 for which the upgrade could start to queue rule changes.
    pub(super) fn describe_unconfirmed_restore(&self) -> Option<String> {
        (!self.assumes_no_lost_history() && !self.has_lost_history_ended()).then(|| {
            format!(
                "rule changes can queue until the last restore is confirmed: run `ceview node \
                 confirm-down` for {} and for each node that will not resync",
                Node::LOST_NODES_NAME
            )
        })
    }

    pub(super) fn get_skip_offset(&self) -> Option<SkipOffset> {
        self.assumes_no_lost_history().then(|| SkipOffset::from_epoch(self.head().epoch))
    }

    /// Prepares a restore of this state. Call it before the epoch changes.
    pub(super) fn mark_restored_nodes(&mut self) {
        if !self.assumes_no_lost_history() {
            return;
        }
        if !self.is_restored_within(LOST_POLICY_PERIOD) {
            self.nodes_with_unconfirmed_addresses = Arc::default();
        }
        let epoch = self.head().epoch;
        for node_id in self.common.members.list_ids(|node| node.record.first_epoch.is_none()) {
            self.common.members.set_first_epoch(node_id, epoch);
        }
    }

    /// Records that the address of the new node `node_id` was chosen automatically. The lost history
    /// may have given it to another node.
    pub(super) fn record_automatic_address(&mut self, node_id: NodeId) {
        if self.assumes_no_lost_history() && self.is_restored_within(LOST_POLICY_PERIOD) {
            Arc::make_mut(&mut self.nodes_with_unconfirmed_addresses).insert(node_id.0);
        }
    }

    /// Gives a WireGuard client the file that `gateway_id` has seen it use in the lost history. Returns
    /// the client's `via` if its files have changed.
    pub(super) fn repeat_lost_replacement(
        &mut self,
        gateway_id: NodeId,
        replacement: &LostReplacement,
    ) -> Option<SmolStr> {
        let LostReplacement { retired_key, retired_next_key, successor } = replacement;
        if !self.common.version.supports(Behavior::LostClientKeys)
            || !self.is_restored_within(LOST_POLICY_PERIOD)
        {
            return None;
        }
        let (devices, version) = (&mut self.devices, self.common.version);
        let node_id = *devices.client_keys.get(retired_key)?;
        let Device { via, configs, .. } = devices.devices[&node_id].clone();
        let is_available = |key| {
            configs.has_successor(key)
                || !devices.is_key_retired(key) && !devices.client_keys.contains_key(&key)
        };
        // Such a gateway can already act as the client.
        if !devices.groups[&via].key_holders.contains(&gateway_id)
            || configs.current.as_ref()?.key != *retired_key
            || successor.as_ref().is_some_and(|it| !is_available(it.key))
        {
            return None;
        }
        let successor_key = successor.as_ref().map(|it| it.key);
        let mut next = devices.devices[&node_id].configs.next.take();
        // Only the next file of this state is known to have a gateway key that no former gateway has.
        let is_next_loaded = next.take_if(|it| Some(it.key) == successor_key).is_some();
        let exposures = (!is_next_loaded).then(|| devices.exposures.clone());
        if let Some(retired) = next.take_if(|it| Some(it.key) == *retired_next_key) {
            devices.client_keys.remove(&retired.key);
            devices.retire_key(retired.key, version);
        }
        devices.retire_current_file(node_id, version);
        if let Some(config) = successor {
            devices.client_keys.insert(config.key, node_id);
            devices.set_next_file(node_id, config.clone(), version);
            devices.promote_file(node_id, config.key, version);
        }
        devices.devices[&node_id].configs.next = next;
        if let Some(exposures) = exposures {
            devices.exposures = exposures;
        }
        devices.finish_client_rotations(node_id);
        Some(via)
    }

    /// Refuses `policy` if a literal that the saved policy lacks selects a node which got its address
    /// automatically after a restore. The request has stated the addresses of `confirmed_names`.
    pub fn check_restored_addresses<'a>(
        &self,
        policy: &CompiledPolicy,
        confirmed_names: impl Iterator<Item = &'a str>,
    ) -> Result<(), Refusal> {
        let Some(range) = self.get_range() else { return Ok(()) };
        if self.nodes_with_unconfirmed_addresses.is_empty()
            || !self.is_restored_within(LOST_POLICY_PERIOD)
        {
            return Ok(());
        }
        let list_literals = |policy: &CompiledPolicy| {
            let selectors =
                policy.rules.as_slice().iter().flat_map(|it| [&it.source, &it.destination]);
            BTreeSet::from_iter(selectors.filter_map(|selector| match selector {
                Selector::Network(it) if it.prefix_len() > range.prefix_len() => Some(*it),
                _ => None,
            }))
        };
        let added = &list_literals(policy) - &list_literals(self.get_saved_policy().1);
        let confirmed = RoaringBitmap::from_iter(
            confirmed_names.filter_map(|name| Some(self.find_node(name).ok()?.id().0)),
        );
        let unconfirmed = &*self.nodes_with_unconfirmed_addresses - confirmed;
        let nodes = iter_ids(&unconfirmed).filter_map(|node_id| self.get_node(node_id));
        for node in
            nodes.filter(|node| self.find_node(node.name()).is_ok_and(|it| it.id() == node.id()))
        {
            let (name, address) = (node.name(), node.record.addresses.target());
            let mut networks =
                std::iter::successors(Some(Ipv4Net::from(address)), Ipv4Net::supernet);
            if let Some(literal) = networks.find(|it| added.contains(it)).map(Selector::Network) {
                return Err(Refusal::conflict(format!(
                    "the policy's {literal} selects {name}, which got the address {address} after a \
                     restore; the lost history may have given that address to another node"
                ))
                .with_help(format!(
                    "if the rule is meant for {name}, use its name, or add --inventory FILE with its \
                     row from `ceview inventory export`"
                )));
            }
        }
        Ok(())
    }
}
