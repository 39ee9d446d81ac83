//! What a standby fetches from the active gateway of a group (`journal/gateway-failover.md`).
//!
//! It always has a mirror: the devices' private keys, so that a peer without a controller accepts it
//! after a takeover, their UDP flows and their connections with each other, the time of their handshakes, and the clients' endpoints, aliases
//! and confirmed keys. While neither gateway has a controller, it also has a
//! copy of each node with its view and lease, with which it can take over by itself.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use ceview_model::{ClientConfigs, NodeId, WireguardKey};
use ceview_node::{Checkpoint, Header, KeyPair, StoredNode};
use ceview_tunnel::{MappingRecord, MirroredFlows};
use ceview_wireguard::PrivateKey;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::channel::{Channel, HANDSHAKE_TIMEOUT, MAX_REQUEST_SIZE, MAX_RESPONSE_SIZE};
use super::client_tunnel::ClientPath;
use super::clients::ClientServer;
use super::election::Election;
use super::handshake_clock::HandshakeTime;
use super::{GatewayHandle, SupervisorRequest};
use crate::clock::read_clocks;
use crate::platform::{ByteStream, Platform, StreamListener};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Reading the keys and the flows wakes every node.
pub(super) const EXPORT_INTERVAL: Duration = Duration::from_secs(1);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_CHANNEL_COUNT: usize = 64;

/// It lasts as long as the channel key, because one term can have several [`MirrorClient`]s.
static NEXT_SEQUENCE: AtomicU64 = AtomicU64::new(1);

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Mirror {
    /// The oldest pair of each node first.
    pub keys: BTreeMap<NodeId, Vec<KeyPair>>,
    pub paths: BTreeMap<NodeId, ClientPath>,
    /// The clients' new keys whose first handshake the controllers have not recorded.
    pub confirmed_keys: BTreeMap<NodeId, WireguardKey>,
    #[serde(with = "ceview_model::encoding::added")]
    pub udp_flows: BTreeMap<NodeId, MirroredFlows>,
    #[serde(with = "ceview_model::encoding::added")]
    pub aliases: BTreeMap<NodeId, MappingRecord>,
    /// No later than the export of `udp_flows`, on this machine's clock.
    #[serde(skip)]
    pub flows_exported_at: Option<Instant>,
}

/// The flows of one device, and when its last gateway had them.
pub(super) type InheritedFlows = (MirroredFlows, Instant);

impl Mirror {
    pub fn take_udp_flows(&mut self) -> impl Iterator<Item = (NodeId, InheritedFlows)> + use<> {
        let (flows, exported_at) = (std::mem::take(&mut self.udp_flows), self.flows_exported_at);
        flows.into_iter().filter_map(move |(node_id, it)| Some((node_id, (it, exported_at?))))
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct NodeCopies {
    pub nodes: Vec<(NodeId, Header, Checkpoint)>,
    pub clients: Vec<(NodeId, ClientConfigs)>,
}

#[derive(Serialize, Deserialize)]
pub(super) struct SyncRequest {
    pub via: SmolStr,
    pub term: u64,
    /// Orders the requests of one process across connections.
    pub sequence: u64,
    pub mirror_version: u64,
    pub needs_copies: bool,
    /// False also promises that the standby will use no copies from an earlier response.
    pub has_copies: bool,
    #[serde(with = "ceview_model::encoding::added")]
    pub handshake_time: HandshakeTime,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct SyncResponse {
    /// With its version, if the request had another.
    pub mirror: Option<(u64, Mirror)>,
    pub copies: Option<NodeCopies>,
    /// The active gateway has a controller again, and waits for the standby to discard its copies.
    pub revokes_copies: bool,
    #[serde(with = "ceview_model::encoding::added")]
    pub handshake_time: HandshakeTime,
}

/// What a standby has of one group in one term.
#[derive(Default)]
pub(super) struct StandbyState {
    pub mirror: Option<Mirror>,
    pub copies: Option<NodeCopies>,
    /// The copies are in use, so the standby must never say that it has none.
    pub runs_copies: bool,
    pub synced_at: Option<Instant>,
    pub error: Option<String>,
}

impl NodeCopies {
    pub fn into_disks(self) -> impl Iterator<Item = (NodeId, StoredNode)> {
        self.nodes.into_iter().map(|(node_id, header, checkpoint)| {
            (node_id, StoredNode { header, checkpoint: Some(checkpoint), log: Vec::new() })
        })
    }
}

/// Answers the standbys through the gateway's supervisor.
pub(super) async fn serve_standbys(
    listener: Box<dyn StreamListener>,
    key: PrivateKey,
    gateway: GatewayHandle,
) {
    let mut channels = FuturesUnordered::new();
    loop {
        tokio::select! {
            result = listener.accept_stream(), if channels.len() < MAX_CHANNEL_COUNT => match result {
                Ok((stream, _)) => channels.push(serve_standby(stream, &key, &gateway)),
                Err(_) => tokio::time::sleep(POLL_INTERVAL).await,
            },
            Some(_) = channels.next() => {}
        }
    }
}

async fn serve_standby(
    stream: Box<dyn ByteStream>,
    key: &PrivateKey,
    gateway: &GatewayHandle,
) -> anyhow::Result<()> {
    let (mut channel, standby_key) =
        timeout(HANDSHAKE_TIMEOUT, Channel::accept(stream, key)).await??;
    loop {
        let request =
            timeout(RESPONSE_TIMEOUT, channel.receive_message(MAX_REQUEST_SIZE)).await??;
        let (reply, response) = oneshot::channel();
        gateway.0.send(SupervisorRequest::Sync(standby_key, request, reply)).await.ok();
        timeout(RESPONSE_TIMEOUT, channel.send_message(&response.await?)).await??;
    }
}

/// Follows the active gateway of one group for one term.
pub(super) struct MirrorClient {
    pub via: SmolStr,
    pub term: u64,
    pub key: PrivateKey,
    /// That of the active gateway, which changes when its process restarts.
    pub active_key: tokio::sync::watch::Receiver<Option<WireguardKey>>,
    pub election: Arc<Mutex<Election>>,
    pub clients: Arc<ClientServer>,
    pub platform: Arc<dyn Platform>,
    pub state: Arc<Mutex<StandbyState>>,
}

impl MirrorClient {
    pub async fn run(self) {
        while !self.state.lock().runs_copies {
            let result = self.follow_active().await;
            self.state.lock().error = result.err().map(|error| format!("{error:#}"));
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    async fn follow_active(&self) -> anyhow::Result<()> {
        let address = self.election.lock().get_channel_address(&self.via);
        let address = address.context("it has not heard the active gateway")?;
        let active_key = (*self.active_key.borrow()).context("the group has no active gateway")?;
        let connect = Channel::connect(&*self.platform, address, &self.key, active_key);
        let channel = async { timeout(HANDSHAKE_TIMEOUT, connect).await? }.await;
        let mut channel = channel.with_context(|| format!("cannot connect to TCP {address}"))?;
        let mut mirror_version = 0;
        loop {
            let sequence = NEXT_SEQUENCE.fetch_add(1, Ordering::Relaxed);
            let needs_copies = self.election.lock().is_isolated();
            let has_copies = match &*self.state.lock() {
                StandbyState { runs_copies: true, .. } => return Ok(()),
                state => state.copies.is_some(),
            };
            let (via, term) = (self.via.clone(), self.term);
            let request = SyncRequest {
                via,
                term,
                sequence,
                mirror_version,
                needs_copies,
                has_copies,
                handshake_time: self.clients.read_clock(),
            };
            let asked_at = read_clocks();
            let flows_exported_at = Instant::now().checked_sub(EXPORT_INTERVAL);
            let exchange = async {
                channel.send_message(&request).await?;
                channel.receive_message(MAX_RESPONSE_SIZE).await
            };
            let SyncResponse { mirror, mut copies, revokes_copies, handshake_time } =
                timeout(RESPONSE_TIMEOUT, exchange).await??;
            self.clients.advance_clock(handshake_time);
            for (_, header, _) in copies.iter_mut().flat_map(|it| &mut it.nodes) {
                header.lease = header.lease.map(|lease| lease.import(asked_at));
            }
            // The next request acknowledges a key confirmation or an alias, for which a client's packets wait.
            let mut needs_reply = revokes_copies;
            {
                let mut state = self.state.lock();
                (state.synced_at, state.error) = (Some(Instant::now()), None);
                if let Some((version, mirror)) = mirror {
                    needs_reply |= state.mirror.iter().any(|it| {
                        it.confirmed_keys != mirror.confirmed_keys || it.aliases != mirror.aliases
                    });
                    let mirror = Mirror { flows_exported_at, ..mirror };
                    (mirror_version, state.mirror) = (version, Some(mirror));
                }
                state.copies = copies.or(state.copies.take()).filter(|_| !revokes_copies);
            }
            if !needs_reply {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        }
    }
}
