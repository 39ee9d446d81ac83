//! Carries other nodes' control sessions to a controller (R30).
//!
//! The proxy copies bytes between each accepted connection and a stream of its active uplink. It
//! dials the controllers only while it has sessions, because most servers of a site get none.

mod uplinks;

use std::sync::Arc;
use std::time::Duration;

use ceview_model::control::ClusterInfo;
use ceview_node::KeyPair;
use ceview_proxy::{MAX_STREAM_COUNT, Uplink};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::{Notify, Semaphore, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::NodeDialer;
use crate::descriptors::reserve_descriptor;
use crate::platform::{ByteStream, StreamListener};

/// A session waits this long for an uplink, unless its node gives up sooner.
const UPLINK_WAIT_TIMEOUT: Duration = Duration::from_secs(30);
/// Exceeds what a node sends before a controller answers.
const MAX_WAITING_BYTES: usize = 4 << 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// For each direction of a session. Most messages are far shorter.
const COPY_BUFFER_BYTES: usize = 2 << 10;

/// What an uplink is dialed with. `keys` are absent only before the first update.
#[derive(Clone)]
struct Credentials {
    dialer: NodeDialer,
    keys: Option<KeyPair>,
}

struct Shared {
    /// The uplink for new sessions.
    active: watch::Sender<Option<Uplink>>,
    /// One permit for each session.
    sessions: Arc<Semaphore>,
    has_new_session: Notify,
}

impl Shared {
    fn count_sessions(&self) -> usize {
        MAX_STREAM_COUNT - self.sessions.available_permits()
    }
}

/// Dropping it closes the listener, the uplinks and every session.
pub struct ProxyService {
    pub listener: Arc<dyn StreamListener>,
    shared: Arc<Shared>,
    credentials: watch::Sender<Credentials>,
    _tasks: JoinSet<()>,
}

impl ProxyService {
    pub fn start(listener: Arc<dyn StreamListener>, dialer: NodeDialer, is_metered: bool) -> Self {
        let shared = Arc::new(Shared {
            active: watch::Sender::new(None),
            sessions: Arc::new(Semaphore::new(MAX_STREAM_COUNT)),
            has_new_session: Notify::new(),
        });
        let credentials = watch::Sender::new(Credentials { dialer, keys: None });
        let mut tasks = JoinSet::new();
        tasks.spawn(accept_sessions(listener.clone(), shared.clone()));
        tasks.spawn(uplinks::maintain_uplinks(shared.clone(), credentials.subscribe(), is_metered));
        Self { listener, shared, credentials, _tasks: tasks }
    }

    pub fn count_sessions(&self) -> usize {
        self.shared.count_sessions()
    }

    pub fn update_credentials(&self, cluster: &Arc<ClusterInfo>, keys: Option<&KeyPair>) {
        self.credentials.send_if_modified(|current| {
            let get_key = |keys: &KeyPair| keys.identity_key;
            let is_changed = !Arc::ptr_eq(&current.dialer.cluster, cluster)
                || current.keys.as_ref().map(get_key) != keys.map(get_key);
            if is_changed {
                (current.dialer.cluster, current.keys) = (cluster.clone(), keys.cloned());
            }
            is_changed
        });
    }
}

async fn accept_sessions(listener: Arc<dyn StreamListener>, shared: Arc<Shared>) {
    let mut sessions = JoinSet::new();
    loop {
        let accepted = listener.accept_stream().await;
        while sessions.try_join_next().is_some() {}
        let Ok((socket, _)) = accepted else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        // Closing at once sends the node to another proxy.
        if let (Ok(permit), Ok(descriptor)) =
            (shared.sessions.clone().try_acquire_owned(), reserve_descriptor())
        {
            shared.has_new_session.notify_one();
            let active = shared.active.subscribe();
            sessions.spawn(async move {
                carry_session(socket, active).await;
                drop((permit, descriptor));
            });
        }
    }
}

/// Returns when either end closes. A controller closes a session that does not authenticate.
async fn carry_session(socket: Box<dyn ByteStream>, mut active: watch::Receiver<Option<Uplink>>) {
    let mut stream = None;
    let open_stream = |uplink: &Option<Uplink>| {
        stream = uplink.as_ref().and_then(Uplink::open_stream);
        stream.is_some()
    };
    let (mut node_reader, mut node_writer) = tokio::io::split(socket);
    let mut first_bytes = Vec::new();
    // Only a read shows that the node has given up.
    let wait_for_close = async {
        while first_bytes.len() < MAX_WAITING_BYTES
            && node_reader.read_buf(&mut first_bytes).await.is_ok_and(|count| count > 0)
        {}
    };
    tokio::select! {
        biased;
        _ = timeout(UPLINK_WAIT_TIMEOUT, active.wait_for(open_stream)) => {}
        () = wait_for_close => {}
    }
    let Some(mut stream) = stream else { return };
    if !first_bytes.is_empty() && stream.write_all(&std::mem::take(&mut first_bytes)).await.is_err()
    {
        return;
    }
    let (controller_reader, mut controller_writer) = tokio::io::split(stream);
    let mut node_reader = tokio::io::BufReader::with_capacity(COPY_BUFFER_BYTES, node_reader);
    let mut controller_reader =
        tokio::io::BufReader::with_capacity(COPY_BUFFER_BYTES, controller_reader);
    tokio::select! {
        _ = tokio::io::copy_buf(&mut controller_reader, &mut node_writer) => {}
        _ = tokio::io::copy_buf(&mut node_reader, &mut controller_writer) => {}
    }
}
