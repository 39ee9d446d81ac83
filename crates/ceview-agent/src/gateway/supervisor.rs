//! Follows the assignment of the gateway's node, and gives it the gateway's status to report.

mod aliases;
mod groups;
mod reload;
mod standbys;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::control::ClusterInfo;
use ceview_model::{
    DeviceGroup, DeviceLink, GatewayAssignment, GatewayReport, GatewayStatus, LostReplacement,
};
use ceview_node::Node;
use ceview_proto::EnrollmentToken;
use ceview_wireguard::PrivateKey;
use futures::future::join_all;
use parking_lot::Mutex;
use smol_str::SmolStr;
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

use self::aliases::AliasHolds;
use self::groups::{GroupState, Role};
pub(super) use self::reload::SupervisorSnapshot;
use super::SupervisorRequest;
use super::client_history::ClientHistory;
use super::client_lineage::{reconcile_assignment, record_confirmations};
use super::client_tunnel::ClientPath;
use super::device_nodes::{DeviceContext, DeviceNodes};
use super::election::Election;
use super::handover::Handover;
use super::handshake_clock::HandshakeTime;
use super::state::{GatewayState, GroupReport, GroupRole, describe_device};
use super::uplink::Uplink;
use crate::NodeHandle;
use crate::clock::read_now;

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const PATH_INTERVAL: Duration = Duration::from_secs(1);
const MAX_CONFIRMATION_COUNT: usize = 1024;

pub(super) struct Supervisor {
    node: NodeHandle,
    nodes: DeviceNodes,
    election: Arc<Mutex<Election>>,
    uplink: Arc<Uplink>,
    channel_key: PrivateKey,
    endpoint: SmolStr,
    token_secret: [u8; 32],
    /// What the devices' enrollment token describes.
    cluster: Option<Arc<ClusterInfo>>,
    /// `None` while the gateway's node does not forward.
    assignment: Option<Arc<GatewayAssignment>>,
    groups: BTreeMap<SmolStr, GroupState>,
    /// The nodes on disk may have copies on a standby.
    has_stored_handover: bool,
    client_history: ClientHistory,
    alias_holds: AliasHolds,
    /// The differences between `assignment` and the one that the controllers have sent.
    lost_replacements: Vec<LostReplacement>,
    stores_paths_at: Instant,
    /// As of the last poll.
    mirrored_path_count: usize,
    is_connected: bool,
    /// What the node reports.
    status: Option<GatewayStatus>,
}

impl Supervisor {
    pub fn new(
        node: NodeHandle,
        context: DeviceContext,
        election: Arc<Mutex<Election>>,
        uplink: Arc<Uplink>,
        channel_key: PrivateKey,
        endpoint: SmolStr,
    ) -> Self {
        let directory = context.host.data_directory();
        let client_history = ClientHistory::load(directory);
        let issued_unix_ms = client_history.issued_unix_ms.values;
        context
            .clients
            .advance_clock(HandshakeTime { unix_ms: issued_unix_ms + 1, issued_unix_ms });
        Self {
            has_stored_handover: directory.join(standbys::HANDOVER_FILE_NAME).exists(),
            client_history,
            alias_holds: AliasHolds::new(),
            node,
            nodes: DeviceNodes::new(context),
            election,
            uplink,
            channel_key,
            endpoint,
            token_secret: rand::random(),
            cluster: None,
            assignment: None,
            groups: BTreeMap::new(),
            lost_replacements: Vec::new(),
            stores_paths_at: Instant::now(),
            mirrored_path_count: 0,
            is_connected: false,
            status: None,
        }
    }

    pub async fn run(
        mut self,
        mut requests: mpsc::Receiver<SupervisorRequest>,
        stop: CancellationToken,
    ) {
        let mut interval = tokio::time::interval(POLL_INTERVAL);
        interval.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                () = stop.cancelled() => break,
                _ = interval.tick() => self.follow_node().await,
                Some(request) = requests.recv() => match request {
                    SupervisorRequest::GetState(reply) => _ = reply.send(self.build_state().await),
                    SupervisorRequest::Freeze(reply) => if self.freeze(reply).await.is_break() {
                        break;
                    },
                    SupervisorRequest::Sync(key, request, reply) => {
                        if let Some(response) = self.answer_standby(key, &request).await {
                            let _ = reply.send(response);
                        }
                    }
                },
            }
        }
        self.store_client_aliases();
        self.nodes.suspend_nodes().await;
        self.client_history.aliases.flush().await;
        self.store_client_paths();
        self.store_confirmed_keys();
        self.client_history.confirmed_keys.flush().await;
        self.client_history.paths.flush().await;
        self.client_history.issued_unix_ms.flush().await;
        self.store_client_lineages();
        self.client_history.lineages.flush().await;
    }

    fn get_path(&self, file_name: &str) -> PathBuf {
        self.nodes.context.host.data_directory().join(file_name)
    }

    fn iter_groups(&self) -> impl Iterator<Item = (&DeviceGroup, &GroupState)> {
        let groups = self.assignment.iter().flat_map(|it| &it.groups);
        groups.filter_map(|group| Some((group, self.groups.get(&group.via)?)))
    }

    async fn follow_node(&mut self) {
        let read_state = |node: &Node| {
            // A gateway that is cut off, revoked or a duplicate carries nothing.
            let assignment = node.get_gateway_assignment().filter(|_| node.is_forwarding());
            let is_connected = node.has_responsive_controller(Instant::now());
            let relays = Vec::from_iter(node.iter_controller_addresses());
            let assignment = node.get_assignment_epoch().zip(assignment.cloned());
            (assignment, node.client().cluster().clone(), is_connected, relays)
        };
        let Some((mut assignment, cluster, is_connected, relays)) =
            self.node.read_node(read_state).await
        else {
            return;
        };
        if !self.follow_lease().await {
            assignment = None;
        }
        self.is_connected = is_connected;
        let context = self.nodes.context.clone();
        if let Some(router) = &context.router {
            *router.connected_at.lock() = is_connected.then(Instant::now);
        }
        let needs_probes =
            self.election.lock().needs_uplink_probes(context.config.borrow().is_metered);
        self.uplink.set_relays(if needs_probes { relays } else { Vec::new() });
        if self.cluster.as_ref().is_none_or(|known| !Arc::ptr_eq(known, &cluster)) {
            let ClusterInfo { controllers, trust_anchors, .. } = ClusterInfo::clone(&cluster);
            let token = EnrollmentToken { controllers, trust_anchors, secret: self.token_secret };
            context.config.send_modify(|config| config.token = Some(token.to_string().into()));
            self.cluster = Some(cluster);
        }
        let known_epoch = *context.epoch.borrow();
        if assignment.as_ref().map(|(epoch, it)| (*epoch, it.revision))
            != self.assignment.as_ref().map(|it| (known_epoch, it.revision))
        {
            self.store_client_lineages();
            if let Some((epoch, assignment)) = &mut assignment {
                let lineages = &mut self.client_history.lineages.values;
                self.lost_replacements =
                    reconcile_assignment(lineages, *epoch, Arc::make_mut(assignment));
            }
            if let Some((epoch, assignment)) = assignment.as_ref().filter(|it| it.0 != known_epoch)
            {
                self.start_epoch(*epoch, assignment).await;
            }
            self.set_assignment(assignment.map(|it| it.1)).await;
        }
        self.follow_election().await;
        if self.groups.values().any(GroupState::runs_copies) {
            self.nodes.share_local_endpoints().await;
        }
        self.store_confirmed_keys();
        self.release_client_packets();
        self.release_client_aliases();
        if self.election.lock().take_heartbeat_request() {
            self.node.request_heartbeat().await;
        }
        let status = self.build_status();
        if self.status.replace(status.clone()).as_ref() != Some(&status) {
            let report = GatewayReport { token_secret: self.token_secret, status };
            self.node.set_gateway_report(report).await;
        }
        // A new standby needs a host to probe before it can take over.
        let path_count = self.groups.values().map(GroupState::count_mirrored_paths).sum();
        let has_first_paths =
            std::mem::replace(&mut self.mirrored_path_count, path_count) == 0 && path_count > 0;
        if has_first_paths || Instant::now() >= self.stores_paths_at {
            self.stores_paths_at = Instant::now() + PATH_INTERVAL;
            self.store_client_aliases();
            self.store_client_paths();
            self.store_client_lineages();
        }
    }

    /// Stops the nodes of an earlier period of the gateway's lease, even if no poll has seen its end.
    /// Returns whether the current one is valid.
    async fn follow_lease(&mut self) -> bool {
        let (lease, context) = (self.node.get_state().lease, self.nodes.context.clone());
        let known = context.config.borrow().gateway_lease.clone();
        if !known.is_some_and(|known| known.is_same_period(&lease)) {
            if self.assignment.is_some() {
                self.set_assignment(None).await;
            }
            context.config.send_modify(|config| config.gateway_lease = Some(lease.clone()));
        }
        lease.is_valid(read_now().boot_ms)
    }

    fn build_status(&mut self) -> GatewayStatus {
        let (mut status, context) = (self.election.lock().build_status(), &self.nodes.context);
        for (group, index) in self.assignment.iter().flat_map(|it| &it.groups).zip(0..) {
            let Some(state) = self.groups.get_mut(&group.via) else { continue };
            if let Role::Active { handover, .. } = &mut state.role
                && handover.needs_new_term(self.is_connected, Instant::now())
            {
                status.claimed_groups.push(index);
            }
            // No standby takes a group from a gateway that it has never heard.
            let lacks_lan = context
                .router
                .as_ref()
                .is_none_or(|router| group.active_gateway.is_none() && !router.lan.is_usable());
            if lacks_lan && group.clients.is_empty() {
                status.claimed_groups.retain(|&it| it != index);
            }
            status.mirrored_groups.extend(state.has_mirror().then_some(index));
        }
        // A standby reports them too, because it may be the only gateway that has seen a handshake.
        let confirmations = &self.client_history.confirmed_keys.values;
        let keys = self.iter_groups().flat_map(|(group, state)| {
            let is_active = matches!(state.role, Role::Active { .. });
            group.clients.iter().filter_map(move |(node_id, configs)| {
                let key = *confirmations.get(node_id)?;
                let is_new = is_active || configs.used_key != Some(key) && !configs.is_next_used();
                (is_new && configs.has_successor(key)).then_some(key)
            })
        });
        GatewayStatus {
            confirmed_keys: keys.take(MAX_CONFIRMATION_COUNT).collect(),
            lost_replacements: (self.lost_replacements.iter().take(MAX_CONFIRMATION_COUNT))
                .cloned()
                .collect(),
            endpoint: self.endpoint.clone(),
            lan: self.nodes.context.router.as_ref().map(|router| router.lan.network.trunc()),
            channel_key: Some(self.channel_key.public_key()),
            ..status
        }
    }

    /// Keeps the clients' endpoints and the newest timestamp for the next process, which has to open their sessions.
    fn store_client_paths(&mut self) {
        let context = self.nodes.context.clone();
        if let Some(router) = &context.router
            && self.iter_groups().any(|(group, _)| !group.clients.is_empty())
        {
            let paths = self.groups.values().flat_map(GroupState::list_mirrored_paths);
            let clients = paths.filter_map(|(_, path)| match path {
                ClientPath::Lan(_, address) => Some(*address.ip()),
                ClientPath::Socket(_) | ClientPath::SocketAt(..) => None,
            });
            let mut neighbors = router.lan.list_neighbors();
            neighbors.extend(clients.filter(|address| router.lan.network.contains(address)));
            self.election.lock().neighbors = neighbors;
        }
        let paths = BTreeMap::from_iter(context.clients.read_tunnels(|tunnel| tunnel.path));
        if !paths.is_empty() {
            self.client_history.paths.values = paths;
        }
        self.client_history.paths.start_write();
        self.client_history.issued_unix_ms.values = context.clients.read_clock().issued_unix_ms;
        self.client_history.issued_unix_ms.start_write();
    }

    fn store_client_aliases(&mut self) {
        self.client_history.aliases.values.extend(self.nodes.iter_aliases());
        self.client_history.aliases.start_write();
    }

    /// Records the key confirmations of the active gateways and of this one, so that neither a
    /// takeover nor a restart makes a retired key valid.
    fn store_confirmed_keys(&mut self) {
        let keys = &mut self.client_history.confirmed_keys;
        keys.values.extend(self.groups.values().flat_map(GroupState::list_mirrored_confirmations));
        keys.values.extend(self.nodes.context.clients.read_tunnels(|it| it.get_confirmed_key()));
        keys.start_write();
    }

    fn store_client_lineages(&mut self) {
        self.store_confirmed_keys();
        let ClientHistory { lineages, confirmed_keys, .. } = &mut self.client_history;
        if let Some(assignment) = &self.assignment {
            record_confirmations(&mut lineages.values, assignment, &confirmed_keys.values);
        }
        lineages.start_write();
    }

    async fn build_state(&self) -> GatewayState {
        let (mut groups, mut devices) = (Vec::new(), Vec::new());
        for (group, state) in self.iter_groups() {
            let mut has_silent_standby = false;
            let (role, error) = match &state.role {
                Role::Active { .. } if group.gateways.len() < 2 => {
                    (GroupRole::ActiveWithoutStandby, None)
                }
                Role::Active { handover: Handover::Lost, .. } => (GroupRole::Inactive, None),
                Role::Active { followers, .. } => {
                    let mut standbys =
                        group.gateways.iter().filter(|it| Some(it.0) != group.active_gateway);
                    has_silent_standby =
                        standbys.any(|it| followers.is_silent(it.1, Instant::now()));
                    (GroupRole::Active, None)
                }
                Role::Standby { state, .. } => match &*state.lock() {
                    it if it.runs_copies => (GroupRole::ActiveWithoutController, None),
                    it if it.copies.is_some() => (GroupRole::StandbyWithCopies, None),
                    _ if self.election.lock().get_channel_address(&group.via).is_none() => {
                        (GroupRole::Inactive, None)
                    }
                    it if it
                        .mirror
                        .as_ref()
                        .is_none_or(|it| it.keys.len() < group.devices.len()) =>
                    {
                        let default_error = || "the active gateway has not sent them all".into();
                        (GroupRole::Standby, Some(it.error.clone().unwrap_or_else(default_error)))
                    }
                    it => (GroupRole::Standby, it.error.clone()),
                },
            };
            let lan_count =
                group.devices.iter().filter(|it| matches!(it.1, DeviceLink::Lan(_))).count();
            let (via, device_count) = (group.via.clone(), lan_count + group.clients.len());
            groups.push(GroupReport { via, device_count, role, error, has_silent_standby });
            for &(node_id, link) in group.devices.iter().take_while(|_| state.is_carried()) {
                let cause = match self.can_reach(link) {
                    true if self.is_link_taken(node_id, link) => {
                        "another device of this gateway has its lan_address"
                    }
                    true => "its node is not running",
                    false => "its lan_address is not a host of this gateway's LAN",
                };
                devices.push(describe_device(
                    node_id,
                    link,
                    self.nodes.get_device(node_id).ok_or(cause),
                    self.nodes.is_new(node_id),
                ));
            }
        }
        let lan = self.nodes.context.router.as_ref().map(|it| &it.lan);
        let router_address = lan.map(|it| it.router_address);
        let has_vacant_group = self.iter_groups().any(|(group, _)| group.active_gateway.is_none());
        let lan_error = lan.and_then(|lan| {
            let lacks_carrier = has_vacant_group && !lan.is_usable();
            let error = || lacks_carrier.then(|| "the LAN's interface has no carrier".into());
            lan.get_interface_error().or_else(error)
        });
        let mut devices = join_all(devices).await;
        devices.sort_by(|a, b| (a.error.is_none(), &a.name).cmp(&(b.error.is_none(), &b.name)));
        GatewayState { router_address, endpoint: self.endpoint.clone(), groups, devices, lan_error }
    }
}
