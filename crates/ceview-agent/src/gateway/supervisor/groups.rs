//! Starts and stops the nodes and the tunnels of each group, as the gateway's role in it changes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Instant;

use ceview_model::{
    ClientConfigs, DeviceGroup, DeviceLink, GatewayAssignment, NodeId, WireguardKey,
};
use ceview_tunnel::MappingRecord;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Supervisor;
use crate::gateway::client_history::ClientHistory;
use crate::gateway::client_tunnel::ClientPath;
use crate::gateway::device_nodes::{NodeOrigin, StopMode};
use crate::gateway::followers::Followers;
use crate::gateway::handover::Handover;
use crate::gateway::mirror::{Mirror, MirrorClient, StandbyState};

/// What the gateway has of one group in one term.
pub(super) struct GroupState {
    term: u64,
    /// The devices of the last assignment.
    pub node_ids: BTreeSet<NodeId>,
    pub role: Role,
}

pub(super) enum Role {
    Active {
        handover: Handover,
        /// What the standbys get, and its version.
        mirror: (u64, Mirror),
        reads_keys_at: Instant,
        followers: Followers,
    },
    Standby {
        state: Arc<Mutex<StandbyState>>,
        /// The clients of the copies that run here.
        clients: Vec<(NodeId, ClientConfigs)>,
        active_key: watch::Sender<Option<WireguardKey>>,
        _stop: DropGuard,
    },
}

impl GroupState {
    /// Returns whether the group's nodes run here.
    pub fn is_carried(&self) -> bool {
        match &self.role {
            Role::Active { handover, .. } => *handover != Handover::Lost,
            Role::Standby { state, .. } => state.lock().runs_copies,
        }
    }

    pub fn runs_copies(&self) -> bool {
        matches!(self.role, Role::Standby { .. }) && self.is_carried()
    }

    pub fn has_mirror(&self) -> bool {
        match &self.role {
            Role::Active { mirror: (_, mirror), .. } => !mirror.keys.is_empty(),
            Role::Standby { state, .. } => state.lock().mirror.iter().any(|it| !it.keys.is_empty()),
        }
    }

    pub fn list_mirrored_paths(&self) -> BTreeMap<NodeId, ClientPath> {
        let Role::Standby { state, .. } = &self.role else { return BTreeMap::new() };
        state.lock().mirror.as_ref().map(|mirror| mirror.paths.clone()).unwrap_or_default()
    }

    pub fn list_mirrored_aliases(&self) -> BTreeMap<NodeId, MappingRecord> {
        let Role::Standby { state, .. } = &self.role else { return BTreeMap::new() };
        state.lock().mirror.as_ref().map(|mirror| mirror.aliases.clone()).unwrap_or_default()
    }

    pub fn list_mirrored_confirmations(&self) -> BTreeMap<NodeId, WireguardKey> {
        let Role::Standby { state, .. } = &self.role else { return BTreeMap::new() };
        state.lock().mirror.as_ref().map(|it| it.confirmed_keys.clone()).unwrap_or_default()
    }

    fn into_mirror(self) -> Mirror {
        match self.role {
            Role::Active { mirror: (_, mirror), .. } => mirror,
            Role::Standby { state, .. } => state.lock().mirror.take().unwrap_or_default(),
        }
    }
}

/// Lists the LAN address or the keys by which `assignment` identifies the host of each device.
fn list_links(assignment: &GatewayAssignment) -> BTreeSet<(NodeId, DeviceLink)> {
    let devices = assignment.groups.iter().flat_map(|group| &group.devices).copied();
    let clients = assignment.groups.iter().flat_map(|group| &group.clients);
    let keys = clients
        .flat_map(|(id, configs)| configs.iter().map(|it| (*id, DeviceLink::Wireguard(it.key))));
    devices.chain(keys).collect()
}

impl Supervisor {
    /// Precedes the first `assignment` of a recovery epoch. A restored cluster reuses the IDs of the
    /// devices that it has lost, so this discards each node whose ID has another host in `assignment`.
    pub(super) async fn start_epoch(&mut self, epoch: u64, assignment: &GatewayAssignment) {
        let previous_links = self.assignment.as_deref().map(list_links).unwrap_or_default();
        let links = list_links(assignment);
        let kept = BTreeSet::from_iter(previous_links.intersection(&links).map(|it| it.0));
        let lost = &BTreeSet::from_iter(previous_links.iter().map(|it| it.0)) - &kept;
        let erasure = self.nodes.erase_nodes(|id| lost.contains(&id).then_some(StopMode::Discard));
        erasure.await.wait_until_durable().await;
        self.client_history.paths.values.retain(|id, _| !lost.contains(id));
        self.nodes.context.epoch.send_replace(epoch);
    }

    pub(super) async fn set_assignment(&mut self, assignment: Option<Arc<GatewayAssignment>>) {
        self.store_confirmed_keys();
        self.store_client_aliases();
        let gateway_id = self.node.get_state().node_id;
        {
            let mut election = self.election.lock();
            election.epoch = *self.nodes.context.epoch.borrow();
            election.set_assignment(gateway_id, assignment.clone().unwrap_or_default());
        }
        self.nodes.context.router.iter().for_each(|router| router.follow_role());
        self.assignment = assignment.clone();
        let mut previous = std::mem::take(&mut self.groups);
        let Some(assignment) = assignment else {
            self.has_stored_handover |= self.get_path(super::standbys::HANDOVER_FILE_NAME).exists();
            self.update_clients();
            return self.nodes.suspend_nodes().await;
        };
        let (mut kept, mut removed) = (BTreeSet::new(), BTreeSet::new());
        let (is_start, mut inherited_keys) = (previous.is_empty(), BTreeMap::new());
        for group in &assignment.groups {
            let node_ids = BTreeSet::from_iter(group.devices.iter().map(|it| it.0));
            let mut state = match previous.remove(&group.via) {
                Some(state) if state.term == group.term => state,
                earlier => {
                    let mut mirror = earlier.map(GroupState::into_mirror).unwrap_or_default();
                    self.nodes.inherited_flows.extend(mirror.take_udp_flows());
                    // Those of a running node are newer than any mirror.
                    if group.active_gateway == gateway_id {
                        let flows = self.nodes.export_flows(&node_ids).await;
                        self.nodes.inherited_flows.extend(flows);
                    }
                    let Mirror { keys, paths, aliases, .. } = mirror;
                    self.client_history.aliases.values.extend(aliases);
                    inherited_keys.extend(keys);
                    self.client_history.paths.values.extend(paths);
                    let mut state = self.create_group_state(group, gateway_id);
                    match &mut state.role {
                        Role::Active { handover, .. } if is_start && self.has_stored_handover => {
                            *handover = Handover::Lost
                        }
                        Role::Active { .. } if is_start => state.node_ids.clone_from(&node_ids),
                        _ => {}
                    }
                    state
                }
            };
            if let Role::Standby { active_key, .. } = &state.role {
                let key = group.gateways.iter().find(|it| Some(it.0) == group.active_gateway);
                active_key.send_replace(key.map(|it| it.1));
            }
            // A client that a deadline has cut off is still listed. Any other device was revoked.
            let clients = BTreeSet::from_iter(group.clients.iter().map(|it| it.0));
            for &node_id in state.node_ids.iter().filter(|_| state.is_carried()) {
                match node_ids.contains(&node_id) {
                    true => _ = kept.insert(node_id),
                    false
                        if matches!(state.role, Role::Active { handover: Handover::None, .. })
                            && !clients.contains(&node_id) =>
                    {
                        _ = removed.insert(node_id)
                    }
                    false => {}
                }
            }
            state.node_ids = node_ids;
            self.groups.insert(group.via.clone(), state);
        }
        self.update_clients();
        let clients = assignment.groups.iter().flat_map(|group| &group.clients);
        let successors = clients.flat_map(|(id, it)| it.iter_successors().map(|key| (*id, key)));
        let successors = BTreeSet::from_iter(successors);
        let confirmed_keys = &mut self.client_history.confirmed_keys.values;
        confirmed_keys.retain(|&id, key| successors.contains(&(id, *key)));
        // Those of a running node are newer than any mirror.
        self.store_client_aliases();
        let clients = assignment.groups.iter().flat_map(|group| &group.clients);
        let client_ids = BTreeSet::from_iter(clients.map(|it| it.0));
        self.client_history.aliases.values.retain(|id, _| client_ids.contains(id));
        let get_mode = |node_id| match removed.contains(&node_id) {
            true => Some(StopMode::Remove),
            false => (!kept.contains(&node_id)).then_some(StopMode::Discard),
        };
        let erasure = self.nodes.erase_nodes(get_mode).await;
        self.start_nodes(inherited_keys);
        self.nodes.inherited_flows.clear();
        erasure.wait_until_durable().await;
        self.has_stored_handover = false;
        self.clear_handover_file().await;
    }

    fn create_group_state(&self, group: &DeviceGroup, gateway_id: Option<NodeId>) -> GroupState {
        let role = if group.active_gateway == gateway_id {
            let (handover, mirror, followers) = Default::default();
            Role::Active { handover, mirror, followers, reads_keys_at: Instant::now() }
        } else {
            let (state, stop, active_key) =
                (Arc::default(), CancellationToken::new(), watch::Sender::new(None));
            let client = MirrorClient {
                via: group.via.clone(),
                term: group.term,
                key: self.channel_key.clone(),
                active_key: active_key.subscribe(),
                election: self.election.clone(),
                clients: self.nodes.context.clients.clone(),
                platform: self.nodes.context.config.borrow().platform.clone(),
                state: Arc::clone(&state),
            };
            tokio::spawn(stop.clone().run_until_cancelled_owned(client.run()));
            Role::Standby { state, clients: Vec::new(), active_key, _stop: stop.drop_guard() }
        };
        GroupState { term: group.term, node_ids: BTreeSet::new(), role }
    }

    pub(super) fn update_clients(&mut self) {
        self.store_confirmed_keys();
        let groups = self.iter_groups().filter(|(_, state)| state.is_carried());
        let clients = groups.flat_map(|(group, state)| match &state.role {
            Role::Active { .. } => &group.clients,
            Role::Standby { clients, .. } => clients,
        });
        let ClientHistory { paths, confirmed_keys, .. } = &self.client_history;
        self.nodes.context.clients.set_clients(clients, &paths.values, &confirmed_keys.values);
    }

    pub(super) fn can_reach(&self, link: DeviceLink) -> bool {
        let DeviceLink::Lan(address) = link else { return true };
        let lan = self.nodes.context.router.as_ref().map(|router| &router.lan);
        lan.is_some_and(|lan| lan.network.contains(&address) && address != lan.router_address)
    }

    /// Returns whether a device other than `node_id` runs with `link`.
    pub(super) fn is_link_taken(&self, node_id: NodeId, link: DeviceLink) -> bool {
        self.iter_groups().any(|(group, _)| {
            let index = group.devices.binary_search_by_key(&link, |it| it.1);
            let owner = index.ok().map(|index| group.devices[index].0);
            owner.is_some_and(|owner| owner != node_id && self.nodes.is_running(owner))
        })
    }

    /// Starts the missing nodes of the groups that this gateway is active for.
    pub(super) fn start_nodes(
        &mut self,
        mut inherited_keys: BTreeMap<NodeId, Vec<ceview_node::KeyPair>>,
    ) {
        let groups = self.iter_groups().filter(|(_, state)| {
            matches!(state.role, Role::Active { handover: Handover::None, .. })
        });
        // Of two groups' devices with one LAN address, the running one keeps it, or else the older one.
        let mut devices = Vec::from_iter(groups.flat_map(|(group, _)| group.devices.clone()));
        devices.sort_by_key(|&(node_id, _)| (!self.nodes.is_running(node_id), node_id));
        let mut links = BTreeSet::new();
        let (devices, skipped): (Vec<_>, Vec<_>) =
            devices.into_iter().partition(|&(_, link)| self.can_reach(link) && links.insert(link));
        if let Some((_, example)) = skipped.first() {
            tracing::warn!(
                count = skipped.len(),
                ?example,
                "skipping the devices whose lan_address is outside the LAN, or is that of --gateway or of another device"
            );
        }
        tracing::info!(active_count = devices.len(), "carrying devices");
        for (node_id, link) in devices {
            let origin =
                inherited_keys.remove(&node_id).map_or(NodeOrigin::Disk, NodeOrigin::Inheritance);
            let aliases = self.client_history.aliases.values.get(&node_id).cloned();
            self.nodes.start_node(node_id, link, origin, aliases);
        }
    }
}
