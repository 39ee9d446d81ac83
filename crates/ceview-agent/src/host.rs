//! Locks a data directory, and starts its nodes.

mod handover;

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap};
use std::fs::{File, TryLockError};
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use ceview_model::control::{ClusterInfo, Rejection};
use ceview_model::{InstanceId, LockId, MembershipStamp, UpdateError};
use ceview_node::{
    ClientConfig, ControlClient, HeartbeatSettings, LinkConfig, Node, StopReason, StoredNode, Write,
};
use ceview_proto::{EnrollmentToken, create_private_directory};
use ceview_tunnel::{Entropy, Output, StoredFlows};
use parking_lot::Mutex;
use smol_str::SmolStr;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};

use crate::budget::CryptoBudget;
use crate::clock::{get_flow_clock, read_clocks, read_now};
use crate::control::Dialer;
use crate::flow_file::FlowFile;
use crate::host_state::HostState;
use crate::instance::{compute_instance_id, compute_lock_id, is_limited_to_boot};
use crate::platform::DatagramSocket;
use crate::reload::{InheritedNode, gate};
use crate::scheduler::Scheduler;
use crate::shared_lease::SharedLease;
use crate::store::{Mutation, Store, WriteResult, flatten_reply};
use crate::task::NodeTask;
use crate::udp::TunnelSocket;
use crate::{AgentError, NodeConfig, NodeHandle, NodeState};

const LOCK_FILE_NAME: &str = "lock";
const COMMAND_QUEUE_LENGTH: usize = 256;

/// Everything that one node has on disk. The default is an empty disk.
#[derive(Clone, Default)]
pub struct DiskImage(pub(crate) StoredNode);

/// A locked data directory and the nodes that run from it. The lock lasts until every clone is
/// dropped and every node has stopped.
#[derive(Clone)]
pub struct Host(Arc<HostState>);

/// What a host starts with, from its directory or from the process's predecessor.
pub(crate) struct HostContents {
    pub locked_files: Vec<File>,
    pub instance: InstanceId,
    pub lock_id: LockId,
    pub stored_names: Vec<SmolStr>,
    pub nodes: HashMap<SmolStr, Box<InheritedNode>>,
}

enum NodeSource {
    Disk(StoredFlows),
    Predecessor(Box<ceview_node::NodeSnapshot>, Option<tokio::net::TcpListener>),
}

/// When a node's writes reach the disk.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Durability {
    Immediate,
    /// Only from its first lease on. For a device, whose gateway can enroll it again after a crash.
    AfterLease,
    /// Never. For a copy of a device's node, which no later process may resume.
    Volatile,
}

/// Keeps a second node from running under the same name.
struct NameClaim {
    host: Arc<HostState>,
    name: SmolStr,
}

impl Drop for NameClaim {
    fn drop(&mut self) {
        self.host.running_names.lock().remove(&self.name);
    }
}

impl Host {
    /// Creates or opens `data_directory` and locks it. Call it inside a tokio runtime.
    pub fn open(data_directory: &Path) -> Result<Self, AgentError> {
        Self::open_with_job_runtime(data_directory, None)
    }

    /// A busy node hands handshakes and bulk traffic to `job_runtime`, or else to the current one.
    pub(crate) fn open_with_job_runtime(
        data_directory: &Path,
        job_runtime: Option<&Handle>,
    ) -> Result<Self, AgentError> {
        let path = data_directory.to_owned();
        let to_storage_error = |cause: String| AgentError::Storage { path: path.clone(), cause };
        let is_locked = |error: &_| matches!(error, TryLockError::WouldBlock);
        let lock = ceview_proto::retry_while_locked(|| lock_directory(data_directory), is_locked);
        let locked_files = lock.map_err(|error| match error {
            TryLockError::WouldBlock => AgentError::DataDirectoryLocked { path: path.clone() },
            TryLockError::Error(error) => to_storage_error(error.to_string()),
        })?;
        let (store, names) =
            Store::open(data_directory).map_err(|error| to_storage_error(format!("{error:#}")))?;
        let instance = compute_instance_id(data_directory)
            .map_err(|error| to_storage_error(error.to_string()))?;
        // The lock of the directory also outlasts a replacement of its files.
        let [lock_file, directory] = &locked_files;
        let locked_file = if directory.try_lock().is_ok() { directory } else { lock_file };
        let lock_id = compute_lock_id(locked_file, read_clocks().boot_id)
            .map_err(|error| to_storage_error(error.to_string()))?;
        let (locked_files, nodes) = (locked_files.into(), Default::default());
        let contents = HostContents { locked_files, instance, lock_id, stored_names: names, nodes };
        Ok(Self::new(data_directory, job_runtime, store, contents))
    }

    fn new(
        data_directory: &Path,
        job_runtime: Option<&Handle>,
        store: Store,
        contents: HostContents,
    ) -> Self {
        let HostContents { locked_files, instance, lock_id, stored_names, nodes } = contents;
        let worker_count = tokio::runtime::Handle::current().metrics().num_workers();
        Self(Arc::new(HostState {
            store,
            dialer: Arc::new(Dialer::new(CryptoBudget::new(worker_count))),
            scheduler: Scheduler::start(worker_count),
            job_scheduler: job_runtime.map(|runtime| {
                let _guard = runtime.enter();
                Scheduler::start(runtime.metrics().num_workers())
            }),
            is_parallel: worker_count > 1 || job_runtime.is_some(),
            lock_id,
            instance,
            lacks_hardware_id: is_limited_to_boot(instance, "/".as_ref(), data_directory),
            data_directory: data_directory.into(),
            stored_names: Mutex::new(stored_names.into_iter().collect()),
            inherited_nodes: Mutex::new(nodes),
            running_names: Mutex::default(),
            warnings: Mutex::new((Instant::now(), 0)),
            locked_files: Mutex::new(locked_files),
        }))
    }

    pub fn data_directory(&self) -> &Path {
        &self.0.data_directory
    }

    /// Loads or creates the node's state, binds its socket and spawns its task. Returns without
    /// waiting for a controller. A name can be started again once its node has stopped.
    pub async fn start_node(&self, config: NodeConfig) -> Result<NodeHandle, AgentError> {
        self.start_node_from(config, None).await
    }

    /// Like [`Self::start_node`]. An `initial_state` replaces what the disk has, so that the start
    /// waits for no read and no write of the store.
    pub(crate) async fn start_node_from(
        &self,
        mut config: NodeConfig,
        initial_state: Option<(StoredNode, Durability)>,
    ) -> Result<NodeHandle, AgentError> {
        let (initial_state, durability) = initial_state.unzip();
        let name = config.name.clone();
        ceview_policy::validate_name(&name).map_err(AgentError::InvalidName)?;
        let token = config.token.take().map(|text| text.parse::<EnrollmentToken>()).transpose();
        let token = token.map_err(|error| AgentError::InvalidToken(error.to_string()))?;
        let inherited = self.0.inherited_nodes.lock().remove(&name);
        let inherited = inherited.filter(|_| initial_state.is_none());
        // A reload has to see each node that writes or sends.
        let _permit = if inherited.is_none() { Some(gate::acquire_permit().await) } else { None };
        let claim = self.claim_name(&name)?;
        let mut flow_file = (config.platform.stores_flows())
            .then(|| Box::new(FlowFile::new(self.data_directory(), &name)));
        let fallback_controllers =
            token.as_ref().map_or(Vec::new(), |token| token.controllers.clone());
        let to_bind_error = |error: std::io::Error| AgentError::Bind {
            address: config.listen,
            cause: error.to_string(),
        };
        let (socket, mut client, origin) = match inherited {
            Some(inherited) => {
                let InheritedNode { message, socket, proxy_listener } = *inherited;
                flow_file.iter_mut().for_each(|file| file.wait_for_release());
                let import = |it| ControlClient::import_snapshot(it, message.client, read_clocks());
                let mut client = self.build_client(&config, token, import)?;
                client.set_has_listeners(true);
                let socket: Box<dyn DatagramSocket> =
                    Box::new(TunnelSocket::from_socket(socket).map_err(to_bind_error)?);
                (socket, client, NodeSource::Predecessor(Box::new(message.node), proxy_listener))
            }
            None => {
                let stored = match initial_state {
                    Some(stored) => stored,
                    None => self.export_disk(&name).await?.0,
                };
                if token.is_none() && stored.header.keys.is_empty() {
                    return Err(AgentError::MissingToken { name });
                }
                let stored_flows = match flow_file.as_ref().map(|file| file.read_flows()) {
                    Some(read) => read.await,
                    None => Default::default(),
                };
                let socket = config.platform.bind_udp(config.listen, stored.header.listen_port);
                let restore = |it| ControlClient::restore(it, stored, read_clocks());
                (
                    socket.map_err(to_bind_error)?,
                    self.build_client(&config, token, restore)?,
                    NodeSource::Disk(stored_flows),
                )
            }
        };
        let listen = socket.local_address();
        client.set_listen_port(listen.port());
        self.0.stored_names.lock().insert(name.clone());

        let (local, now_ms) = (client.view().map(|view| &view.local), read_now().boot_ms);
        let (state_sender, state) = watch::channel(NodeState {
            node_id: local.map(|local| local.id),
            epoch: client.view().map(|view| view.head.epoch),
            addresses: local.map(|local| local.addresses),
            forwarding: match origin {
                NodeSource::Disk(_) => Err(StopReason::NoLease),
                NodeSource::Predecessor(..) => client.check_forwarding(now_ms),
            },
            lease: SharedLease::new(
                (client.get_lease_expiry(now_ms))
                    .filter(|_| client.check_forwarding(now_ms).is_ok()),
            ),
            exit: None,
        });
        let (commands, command_receiver) = mpsc::channel(COMMAND_QUEUE_LENGTH);
        let link = LinkConfig {
            is_metered: config.is_metered,
            has_sparse_heartbeats: config.has_sparse_heartbeats,
            listen,
            advertise: config.advertise.clone(),
            lan_address: config.lan_address,
            fallback_controllers,
            first_proxies: config.control_proxies.clone(),
            seed: rand::random(),
        };
        let unix_ms = read_clocks().unix_ms.max(config.min_handshake_unix_ms);
        let mut node = Node::new(client, link, Entropy::System, read_now(), unix_ms);
        node.set_device(config.gateway_lease.is_some());
        node.set_route_check(config.awaits_route_check);
        node.set_former_exclusions(config.former_exclusions.clone(), read_now().instant);
        node.set_legacy_interface(config.has_legacy_interface);
        node.set_flow_log_tags(config.flow_exporter.as_ref().map(|it| it.tags.clone()));
        if config.is_control_paused {
            node.set_control_paused(true, Instant::now());
        }
        let (has_interface, clock, mut handover) =
            (config.awaits_interface, get_flow_clock(), None);
        match origin {
            NodeSource::Disk(flows) => node.restore_flows(&flows, has_interface, clock, read_now()),
            NodeSource::Predecessor(snapshot, proxy_listener) => {
                let (output, _) = handover.insert((Output::default(), proxy_listener));
                node.import_snapshot(*snapshot, has_interface, clock, read_now(), output)
            }
        }
        let mut usage_file = (flow_file.as_ref())
            .map(|_| Box::new(crate::usage_file::UsageFile::new(self.data_directory(), &name)));
        if let Some(file) = &mut usage_file {
            file.restore_usage(&mut node).await;
            handover.iter().for_each(|_| file.delay_first_write());
        }
        let mut task = Box::new(NodeTask::new(
            node,
            flow_file,
            self.0.clone(),
            config,
            socket,
            command_receiver,
            state_sender.clone(),
        ));
        (task.usage_file, task.durability) =
            (usage_file, durability.unwrap_or(Durability::Immediate));
        let host = self.clone();
        handover.into_iter().for_each(|(output, listener)| task.set_inherited(output, listener));
        self.0.running_names.lock().insert(name.clone(), Some(commands.downgrade()));
        task.diagnostics.commands = Some(commands.downgrade());
        tokio::spawn(async move {
            let mut result = task.run().await;
            drop(claim);
            if let Err(AgentError::Rejected { name, rejection: Rejection::EphemeralEnded }) =
                &result
            {
                result = host.import_disk(name, DiskImage::default()).await.and(result);
            }
            state_sender.send_modify(|state| {
                state.forwarding = Err(StopReason::ShutDown);
                state.exit = Some(result);
            });
        });
        Ok(NodeHandle { name: Arc::new(name), listen, commands, state })
    }

    pub(crate) fn list_stored_names(&self) -> BTreeSet<SmolStr> {
        self.0.stored_names.lock().iter().cloned().collect()
    }

    /// Copies what the node `name` has on disk. The node may be running.
    pub async fn export_disk(&self, name: &str) -> Result<DiskImage, AgentError> {
        if !self.0.stored_names.lock().contains(name) {
            return Ok(DiskImage::default());
        }
        let stored = self.0.store.load_node(name.into()).await;
        stored.map(DiskImage).map_err(|cause| self.to_storage_error(cause))
    }

    /// Replaces what the stopped node `name` has on disk.
    pub async fn import_disk(&self, name: &str, image: DiskImage) -> Result<(), AgentError> {
        let claim = self.claim_name(&name.into())?;
        self.0.stored_names.lock().insert(claim.name.clone());
        self.0.inherited_nodes.lock().remove(name);
        let StoredNode { header, checkpoint, log } = image.0;
        let write =
            Write { header: Some(Box::new(header)), checkpoint: checkpoint.map(Box::new), log };
        let reply =
            self.0.store.submit_write(Mutation { name: claim.name.clone(), write, is_reset: true });
        flatten_reply(reply.await).map_err(|cause| self.to_storage_error(cause))
    }

    /// Queues the erasure of the stopped node `name`, ahead of the writes of its next start. The result
    /// is ready once that is durable.
    pub(crate) fn start_erasure(
        &self,
        name: &SmolStr,
    ) -> impl Future<Output = WriteResult> + use<> {
        self.0.inherited_nodes.lock().remove(name);
        let reply = self.0.stored_names.lock().contains(name).then(|| {
            let write = Write { header: Some(Box::default()), checkpoint: None, log: Vec::new() };
            self.0.store.submit_write(Mutation { name: name.clone(), write, is_reset: true })
        });
        async {
            match reply {
                Some(reply) => flatten_reply(reply.await),
                None => Ok(()),
            }
        }
    }

    fn build_client(
        &self,
        config: &NodeConfig,
        token: Option<EnrollmentToken>,
        restore: impl FnOnce(ClientConfig) -> Result<ControlClient, UpdateError>,
    ) -> Result<ControlClient, AgentError> {
        let client_config = ClientConfig {
            name: config.enrollment_name.as_ref().unwrap_or(&config.name).clone(),
            instance: self.0.instance,
            token_secret: token.as_ref().map(|token| token.secret),
            heartbeat_timeout: HeartbeatSettings::new(config.is_metered).timeout,
            seed: rand::random(),
        };
        let mut client = restore(client_config).map_err(|error| {
            self.to_storage_error(format!("the log of name={} is damaged: {error}", config.name))
        })?;
        client.set_lock_id(self.0.lock_id);
        client.set_has_listeners(!config.waits_for_listeners);
        client.set_awaits_interface(config.awaits_interface);
        // An enrolled node has a newer description of the cluster than its token. A device's token has
        // that of its gateway, which may have followed a restore to a retired authority (R21).
        let is_newer = |token: &EnrollmentToken| {
            let is_trusted = |anchor| client.cluster().trust_anchors.contains(anchor);
            client.view().is_none()
                || config.gateway_lease.is_some() && !token.trust_anchors.iter().any(is_trusted)
        };
        if let Some(EnrollmentToken { controllers, trust_anchors, .. }) = token.filter(is_newer) {
            if controllers.is_empty() || trust_anchors.is_empty() {
                return Err(AgentError::InvalidToken(
                    "it names no controller or no trust anchor".into(),
                ));
            }
            let membership = Some(MembershipStamp::from_controller_count(controllers.len()));
            let cluster = ClusterInfo {
                version: 0,
                controllers,
                trust_anchors,
                membership,
                regions: Vec::new(),
                relays: Vec::new(),
            };
            client.set_cluster(Arc::new(cluster));
        }
        Ok(client)
    }

    fn claim_name(&self, name: &SmolStr) -> Result<NameClaim, AgentError> {
        match self.0.running_names.lock().entry(name.clone()) {
            Entry::Occupied(_) => return Err(AgentError::AlreadyRunning { name: name.clone() }),
            Entry::Vacant(entry) => _ = entry.insert(None),
        }
        Ok(NameClaim { host: self.0.clone(), name: name.clone() })
    }

    fn to_storage_error(&self, cause: impl ToString) -> AgentError {
        AgentError::Storage { path: self.0.data_directory.clone(), cause: cause.to_string() }
    }
}

/// Locks the directory itself, since its lock file can be deleted, and also that file, which earlier
/// releases and file systems without directory locks need.
fn lock_directory(directory: &Path) -> Result<[File; 2], TryLockError> {
    create_private_directory(directory).map_err(TryLockError::Error)?;
    let path = directory.join(LOCK_FILE_NAME);
    // Only a new file gets another owner, because an existing name can be a link.
    let file = File::options().append(true).create_new(true).mode(0o600).open(&path);
    let file = file.inspect(|file| crate::data_file::inherit_owner(file, &path)).or_else(|error| {
        File::options().append(true).open(&path).map_err(|open_error| match error.kind() {
            std::io::ErrorKind::AlreadyExists => open_error,
            _ => error,
        })
    });
    // A lock needs no write access, so a node also starts on a read-only file system.
    let file = file.or_else(|error| File::open(&path).map_err(|_| TryLockError::Error(error)))?;
    file.try_lock()?;
    let directory = File::open(directory).map_err(TryLockError::Error)?;
    match directory.try_lock() {
        Err(TryLockError::WouldBlock) => Err(TryLockError::WouldBlock),
        _ => Ok([file, directory]),
    }
}
