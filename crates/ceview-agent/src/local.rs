//! The Unix socket in the data directory, through which `ceview status`, `ping`, `doctor` and `reload`
//! reach a running agent. A connection carries one JSON request line and one JSON reply.

use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Context;
use ceview_node::Node;
use futures::FutureExt;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use socket2::{Domain, SockAddr, Socket, Type};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::apps::{Apps, PingRequest};
use crate::descriptors::reserve_descriptor;
use crate::doctor::{Check, Verdict, diagnose_exit};
use crate::reload::{Descriptor, Descriptors, ReloadReport, gate};
use crate::{Host, NodeHandle, StatusReport};

const SOCKET_NAME: &str = "agent.sock";
const MAX_REQUEST_BYTES: u64 = 4096;
const MAX_CLIENT_COUNT: usize = 256;
/// The clients that may use the agent's reserved descriptors. Others count as applications.
const RESERVED_CLIENT_COUNT: usize = 8;
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// How `bind` fails on a full or read-only disk. The last is for a file that could not be removed.
const UNWRITABLE_ERRORS: [io::ErrorKind; 4] = [
    io::ErrorKind::ReadOnlyFilesystem,
    io::ErrorKind::StorageFull,
    io::ErrorKind::QuotaExceeded,
    io::ErrorKind::AddrInUse,
];

#[derive(Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Answered with a [`StatusReport`] of the named node, or of each node.
    Status { name: Option<String> },
    /// Answered with a `Result<PingReply, String>`.
    Ping(PingRequest),
    /// Answered with the [`Check`]s of the named node, or else of the first that does not forward,
    /// or else of the first.
    Doctor { name: Option<String> },
    /// Answered with a [`ReloadReport`].
    Reload,
}

/// What an agent process runs.
pub struct Services {
    pub nodes: Vec<NodeHandle>,
    /// Present if there is exactly one node.
    pub apps: Option<Apps>,
    pub(crate) gateway: Option<crate::gateway::GatewayHandle>,
    pub(crate) reload_requests: mpsc::Sender<ReloadRequest>,
}

/// The connection of a client that waits for a reload.
pub(crate) struct ReloadRequest(UnixStream);

impl ReloadRequest {
    pub async fn send_result(mut self, result: Result<ReloadReport, String>) {
        let _ = self.0.write_all(&serde_json::to_vec(&result).unwrap_or_default()).await;
    }

    pub async fn refuse_as_concurrent(self) {
        self.send_result(Err("another reload is in progress".into())).await;
    }
}

/// Removes the socket file when dropped.
pub struct Server {
    /// `None` if the file system has refused the socket file.
    listener: Option<UnixListener>,
    /// Holds the lock that makes the socket file this process's own.
    host: Host,
    /// False while another process may serve the socket.
    is_file_owned: AtomicBool,
}

impl Server {
    pub fn bind(host: &Host) -> anyhow::Result<Self> {
        let path = host.data_directory().join(SOCKET_NAME);
        // A crashed agent leaves the file behind. If it cannot be removed, `bind` says why.
        let _ = std::fs::remove_file(&path);
        let bind = |short_path| {
            let listener = UnixListener::bind(short_path)?;
            std::fs::set_permissions(&path, Permissions::from_mode(0o600))?;
            Ok(listener)
        };
        let listener = match use_socket_path(host.data_directory(), bind) {
            Err(error)
                if UNWRITABLE_ERRORS.contains(&error.kind())
                    || error.raw_os_error() == Some(libc::EIO) =>
            {
                tracing::warn!(?path, %error, "cannot bind; `ceview status`, `ping` and `doctor` will not reach this agent");
                None
            }
            result => Some(result.with_context(|| format!("cannot bind {path:?}"))?),
        };
        Ok(Self { listener, host: host.clone(), is_file_owned: true.into() })
    }

    /// Continues the `listener` of a predecessor.
    pub(crate) fn from_listener(
        host: &Host,
        listener: std::os::unix::net::UnixListener,
    ) -> io::Result<Self> {
        let listener = Some(UnixListener::from_std(listener)?);
        Ok(Self { listener, host: host.clone(), is_file_owned: false.into() })
    }

    pub(crate) fn export_listener(&self, files: &mut Descriptors) -> io::Result<Descriptor> {
        files.add_file(self.listener.as_ref().ok_or(io::ErrorKind::NotFound)?)
    }

    pub(crate) fn set_file_owned(&self, is_owned: bool) {
        self.is_file_owned.store(is_owned, Ordering::Relaxed);
    }

    /// Answers requests until it is cancelled.
    pub async fn serve(self: Arc<Self>, services: Arc<Services>) {
        let Some(listener) = &self.listener else { return std::future::pending().await };
        let mut clients = JoinSet::new();
        loop {
            let (accepted, _) = gate::read_input(listener.accept()).await;
            while clients.try_join_next().is_some() {}
            let permit = (clients.len() >= RESERVED_CLIENT_COUNT).then(reserve_descriptor);
            match (accepted, permit.transpose()) {
                (Ok((stream, _)), Ok(permit)) if clients.len() < MAX_CLIENT_COUNT => {
                    let answer = answer_client(stream, services.clone()).inspect(|_| drop(permit));
                    clients.spawn(tokio::time::timeout(REQUEST_TIMEOUT, answer));
                }
                _ => tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await,
            }
        }
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        if *self.is_file_owned.get_mut() {
            let _ = std::fs::remove_file(self.host.data_directory().join(SOCKET_NAME));
        }
    }
}

/// Sends `request` to the agent that runs from `data_directory`, and waits for its reply.
pub fn send_request<Reply: DeserializeOwned>(
    data_directory: &Path,
    request: &Request,
) -> anyhow::Result<Reply> {
    send_request_with_timeout(data_directory, request, REQUEST_TIMEOUT)
}

/// Like [`send_request`], but fails once the agent has been silent for `timeout`.
pub fn send_request_with_timeout<Reply: DeserializeOwned>(
    data_directory: &Path,
    request: &Request,
    timeout: Duration,
) -> anyhow::Result<Reply> {
    let mut socket = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    // A socket option of zero means no limit. The write timeout also limits `connect`.
    let socket_timeout = Some(timeout.max(Duration::from_millis(1)));
    socket.set_read_timeout(socket_timeout)?;
    socket.set_write_timeout(socket_timeout)?;
    use_socket_path(data_directory, |path| socket.connect(&SockAddr::unix(path)?))
        .with_context(|| format!("no agent answers in data_dir={data_directory:?}"))?;
    socket.write_all(format!("{}\n", serde_json::to_string(request)?).as_bytes())?;
    let reply: Result<Reply, String> = match serde_json::from_reader(io::BufReader::new(socket)) {
        Err(error) if error.io_error_kind() == Some(io::ErrorKind::WouldBlock) => anyhow::bail!(
            "the agent in data_dir={data_directory:?} did not reply within timeout={timeout:?}"
        ),
        Err(error)
            if error.is_eof() || error.io_error_kind() == Some(io::ErrorKind::ConnectionReset) =>
        {
            anyhow::bail!("the agent in data_dir={data_directory:?} stopped before it replied")
        }
        result => result.context("the agent sent no valid reply")?,
    };
    reply.map_err(anyhow::Error::msg)
}

/// Reaches the socket through a descriptor of its directory, since a socket path has 107 bytes.
fn use_socket_path<T>(
    data_directory: &Path,
    operation: impl FnOnce(PathBuf) -> io::Result<T>,
) -> io::Result<T> {
    let directory = File::open(data_directory)?;
    operation(format!("/proc/self/fd/{}/{SOCKET_NAME}", directory.as_raw_fd()).into())
}

async fn answer_client(mut stream: UnixStream, services: Arc<Services>) -> anyhow::Result<()> {
    let mut line = Vec::new();
    BufReader::new((&mut stream).take(MAX_REQUEST_BYTES)).read_until(b'\n', &mut line).await?;
    let reply = match (serde_json::from_slice(&line), &services.apps) {
        (Ok(Request::Status { name }), _) => {
            let mut result = list_statuses(&services.nodes, name).await;
            if let (Ok([report]), Some(gateway)) = (result.as_deref_mut(), &services.gateway) {
                report.gateway = gateway.get_state().await;
            }
            serde_json::to_vec(&result)
        }
        (Ok(Request::Ping(request)), Some(apps)) => {
            serde_json::to_vec(&Ok::<_, String>(apps.ping(&request).await))
        }
        (Ok(Request::Ping(_)), None) => encode_error("ping needs an agent with one node".into()),
        (Ok(Request::Doctor { name }), _) => serde_json::to_vec(&run_checks(&services, name).await),
        (Ok(Request::Reload), _) => {
            if let Err(error) = services.reload_requests.try_send(ReloadRequest(stream)) {
                error.into_inner().refuse_as_concurrent().await;
            }
            return Ok(());
        }
        (Err(error), _) => encode_error(format!("invalid request: {error}")),
    };
    Ok(stream.write_all(&reply?).await?)
}

fn encode_error(message: String) -> serde_json::Result<Vec<u8>> {
    serde_json::to_vec(&Err::<(), _>(message))
}

async fn list_statuses(
    nodes: &[NodeHandle],
    name: Option<String>,
) -> Result<Vec<StatusReport>, String> {
    let mut reports = Vec::new();
    for node in select_nodes(nodes, name).await? {
        // A node that a restored cluster lacks stops while the others run.
        let report = node.get_status().await;
        reports.push(report.unwrap_or_else(|error| StatusReport::from_stopped_node(node, &error)));
    }
    Ok(reports)
}

async fn run_checks(services: &Services, name: Option<String>) -> Result<Vec<Check>, String> {
    let nodes = select_nodes(&services.nodes, name).await?;
    let stopped = nodes.iter().find(|node| node.get_state().forwarding.is_err());
    let node = stopped.or(nodes.first()).ok_or("this agent runs no node")?;
    let has_tun = services.apps.as_ref().is_some_and(Apps::has_tun);
    let result = Box::pin(node.run_checks(has_tun)).await;
    let mut checks = result.unwrap_or_else(|error| vec![diagnose_exit(&error)]);
    if let Some(gateway) = &services.gateway {
        checks.extend(gateway.get_state().await.iter().flat_map(|state| state.diagnose()));
    }
    if nodes.len() > 1 {
        for check in checks.iter_mut().filter(|check| check.verdict == Verdict::Failed) {
            check.finding.insert_str(0, &format!("name={}: ", node.name()));
        }
    }
    Ok(checks)
}

/// Returns all nodes, or the one that now has `name`, or else the one that enrolled with it.
async fn select_nodes(nodes: &[NodeHandle], name: Option<String>) -> Result<&[NodeHandle], String> {
    let Some(name) = name.map(|name| name.to_ascii_lowercase()) else { return Ok(nodes) };
    let enrolled = nodes.iter().find(|node| *node.name() == name);
    // Asking that one first spares the others a turn, unless it was renamed.
    for node in enrolled.into_iter().chain(nodes) {
        let read_name = |it: &Node| Some(it.client().view()?.local.identity.name.clone());
        if node.read_node(read_name).await.flatten().is_some_and(|current| current == name) {
            return Ok(std::slice::from_ref(node));
        }
    }
    enrolled.map(std::slice::from_ref).ok_or(format!("this agent runs no node with name={name:?}"))
}
