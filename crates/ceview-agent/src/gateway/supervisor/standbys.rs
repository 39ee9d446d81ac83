//! The supervisor's part in a mirror and a handover, as the active gateway and as a standby.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use ceview_model::{DeviceGroup, WireguardKey};
use ceview_node::Node;
use futures::future::join_all;

use super::Supervisor;
use super::groups::{GroupState, Role};
use crate::clock::read_clocks;
use crate::gateway::device_nodes::{NodeOrigin, StopMode};
use crate::gateway::handover::{Handover, HandoverAction};
use crate::gateway::handshake_clock::HandshakeTime;
use crate::gateway::mirror::{EXPORT_INTERVAL, Mirror, NodeCopies, SyncRequest, SyncResponse};
use crate::log_limit::log_limited;

/// Exists while the nodes on disk may have copies, so that no restart resumes them.
pub(super) const HANDOVER_FILE_NAME: &str = "handover";

impl Supervisor {
    /// Returns `None` unless the standby with `key` may follow this gateway.
    pub(super) async fn answer_standby(
        &mut self,
        key: WireguardKey,
        request: &SyncRequest,
    ) -> Option<SyncResponse> {
        let assignment = self.assignment.clone()?;
        let group = assignment
            .groups
            .iter()
            .find(|it| (&it.via, it.term) == (&request.via, request.term))?;
        group.gateways.iter().find(|(_, other)| *other == key)?;
        let Role::Active { handover, .. } = &mut self.groups.get_mut(&group.via)?.role else {
            return None;
        };
        let (mut response, node_ids) =
            (SyncResponse::default(), group.devices.iter().map(|it| it.0));
        match handover.handle_request(key, request, self.is_connected) {
            HandoverAction::None => {}
            HandoverAction::Grant => response.copies = self.export_nodes(group).await,
            HandoverAction::Revoke => response.revokes_copies = true,
            HandoverAction::Release => {
                self.nodes.set_control_paused(node_ids, false).await;
                self.clear_handover_file().await;
                self.start_nodes(BTreeMap::new());
            }
        }
        let (version, mirror) = self.update_mirror(group).await?;
        response.mirror = (*version != request.mirror_version).then(|| (*version, mirror.clone()));
        let sent = (*version, mirror.confirmed_keys.clone());
        self.nodes.context.clients.advance_clock(request.handshake_time);
        response.handshake_time = self.nodes.context.clients.read_clock();
        if let Role::Active { followers, .. } = &mut self.groups.get_mut(&group.via)?.role {
            followers.record_request(key, request.mirror_version, sent, Instant::now());
        }
        Some(response)
    }

    /// Lets a client use its new key once this gateway's disk and its standbys have that handshake.
    pub(super) fn release_client_packets(&self) {
        let now = Instant::now();
        self.nodes.context.clients.release_packets(|node_id, key| {
            let is_mirrored = |state: &GroupState| match &state.role {
                Role::Active { followers, .. } if state.node_ids.contains(&node_id) => {
                    followers.have_key(node_id, key, now)
                }
                _ => true,
            };
            self.client_history.confirmed_keys.is_written(node_id, &key)
                && self.groups.values().all(is_mirrored)
        });
    }

    async fn update_mirror(&mut self, group: &DeviceGroup) -> Option<&(u64, Mirror)> {
        let Role::Active { handover, mirror: versioned, reads_keys_at, .. } =
            &mut self.groups.get_mut(&group.via)?.role
        else {
            return None;
        };
        let ((version, mirror), nodes) = (&mut *versioned, &self.nodes);
        let mut is_changed = false;
        let is_export_due = Instant::now() >= *reads_keys_at && *handover != Handover::Lost;
        if is_export_due {
            let now = Instant::now();
            *reads_keys_at = now + EXPORT_INTERVAL;
            let running_ids = nodes.list_running_ids();
            let read_node = move |it: &Node| {
                let flows = it.export_mirrored_flows(&running_ids, now)?;
                Some((it.client().export_keys()?, flows, it.get_handshake_unix_ms(now)))
            };
            let exports = group.devices.iter().map(async |&(node_id, _)| {
                let device = nodes.get_device(node_id)?;
                let (keys, flows, unix_ms) = device.node.read_node(read_node.clone()).await??;
                nodes.context.clients.advance_clock(HandshakeTime { unix_ms, issued_unix_ms: 0 });
                Some(((node_id, keys), (node_id, flows)))
            });
            let (keys, flows) = join_all(exports).await.into_iter().flatten().unzip();
            is_changed = std::mem::replace(&mut mirror.keys, keys) != mirror.keys;
            is_changed |= std::mem::replace(&mut mirror.udp_flows, flows) != mirror.udp_flows;
            mirror.flows_exported_at = Some(now);
        }
        if is_export_due || !self.alias_holds.is_empty() {
            let aliases =
                group.clients.iter().filter_map(|&(id, _)| Some((id, nodes.export_aliases(id)?)));
            is_changed |=
                std::mem::replace(&mut mirror.aliases, aliases.collect()) != mirror.aliases;
        }
        let get_path = |node_id| nodes.context.clients.get_client(node_id)?.tunnel.lock().path;
        let paths = group
            .clients
            .iter()
            .filter_map(|&(id, _)| Some((id, get_path(id)?.without_local_address())))
            .collect();
        is_changed |= std::mem::replace(&mut mirror.paths, paths) != mirror.paths;
        let get_key = |id| nodes.context.clients.get_client(id)?.tunnel.lock().get_confirmed_key();
        let keys = group.clients.iter().filter_map(|&(id, _)| Some((id, get_key(id)?))).collect();
        is_changed |= std::mem::replace(&mut mirror.confirmed_keys, keys) != mirror.confirmed_keys;
        *version += u64::from(is_changed);
        Some(versioned)
    }

    async fn export_nodes(&self, group: &DeviceGroup) -> Option<NodeCopies> {
        self.write_handover_file().await?;
        let devices =
            self.nodes.set_control_paused(group.devices.iter().map(|it| it.0), true).await;
        // A node handles its commands in order, so it has closed its connection before this read.
        let export = devices.iter().map(async |(node_id, device)| {
            let read_state = |node: &Node| node.client().export_state(read_clocks());
            let (header, checkpoint) = device.node.read_node(read_state).await??;
            Some((*node_id, header, checkpoint))
        });
        let nodes = Vec::from_iter(join_all(export).await.into_iter().flatten());
        tracing::warn!(via = %group.via, node_count = nodes.len(), "no controller; giving the standby a copy of the devices' nodes");
        // The mirror in the same response has the keys that were confirmed since this assignment.
        Some(NodeCopies { nodes, clients: group.clients.clone() })
    }

    /// Starts the copies of a group whose gateway has failed, and stops the nodes whose copies run.
    pub(super) async fn follow_election(&mut self) {
        for group in self.assignment.clone().iter().flat_map(|it| &it.groups) {
            let (is_superseded, has_lost_active) = {
                let election = self.election.lock();
                (election.is_superseded(&group.via), election.has_lost_active(&group.via))
            };
            match self.groups.get_mut(&group.via).map(|state| &mut state.role) {
                Some(Role::Active { handover: handover @ Handover::Granted { .. }, .. })
                    if is_superseded =>
                {
                    *handover = Handover::Lost;
                    self.update_clients();
                    let node_ids = BTreeSet::from_iter(group.devices.iter().map(|it| it.0));
                    let get_mode = |id| node_ids.contains(&id).then_some(StopMode::Discard);
                    self.nodes.erase_nodes(get_mode).await.wait_until_durable().await;
                }
                Some(Role::Standby { state, .. })
                    if has_lost_active && state.lock().copies.is_some() =>
                {
                    self.start_copies(group);
                }
                _ => {}
            }
        }
    }

    fn start_copies(&mut self, group: &DeviceGroup) -> Option<()> {
        let group_state = self.groups.get_mut(&group.via)?;
        self.client_history.paths.values.extend(group_state.list_mirrored_paths());
        self.client_history.aliases.values.extend(group_state.list_mirrored_aliases());
        let Role::Standby { state, clients, .. } = &mut group_state.role else { return None };
        let mut copies = {
            let mut state = Arc::as_ref(state).lock();
            let copies = state.copies.take()?;
            state.runs_copies = true;
            self.nodes
                .inherited_flows
                .extend(state.mirror.iter_mut().flat_map(Mirror::take_udp_flows));
            copies
        };
        tracing::warn!(via = %group.via, node_count = copies.nodes.len(), "taking over without a controller");
        *clients = std::mem::take(&mut copies.clients);
        self.election.lock().start_copy(&group.via);
        self.nodes.context.router.iter().for_each(|router| router.follow_role());
        self.update_clients();
        let links = BTreeMap::from_iter(group.devices.iter().copied());
        for (node_id, disk) in copies.into_disks() {
            if let Some(&link) = links.get(&node_id).filter(|&&link| self.can_reach(link)) {
                let aliases = self.client_history.aliases.values.get(&node_id).cloned();
                self.nodes.start_node(node_id, link, NodeOrigin::Copy(Box::new(disk)), aliases);
            }
        }
        Some(())
    }

    async fn write_handover_file(&self) -> Option<()> {
        let path = self.get_path(HANDOVER_FILE_NAME);
        let write = move || crate::data_file::write_data_file(&path, &[]);
        let result = tokio::task::spawn_blocking(write).await.ok()?;
        result.inspect_err(|error| log_limited!(warn, %error, "cannot record a handover")).ok()
    }

    /// Removes the file unless a group still has copies. If that fails, a restart costs a new term.
    pub(super) async fn clear_handover_file(&self) {
        let has_copies = self.groups.values().any(|state| match &state.role {
            Role::Active { handover, .. } => *handover != Handover::None,
            Role::Standby { .. } => false,
        });
        if !has_copies {
            let _ = tokio::fs::remove_file(self.get_path(HANDOVER_FILE_NAME)).await;
        }
    }
}
