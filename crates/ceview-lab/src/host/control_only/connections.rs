//! The TCP connection of one connection group: a proxy's uplink, or a direct session.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ceview_agent::platform::{ByteStream, Platform, SegmentSize};
use ceview_proto::IdentityKeyPair;
use ceview_proxy::{Role, Uplink};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use tokio::sync::{Semaphore, watch};
use tokio::time::{sleep, timeout};

use super::Shared;
use crate::host::emulation::{EmulatedLink, EmulatedPlatform};

/// That of a proxy's active uplink.
const PING_INTERVAL: Duration = Duration::from_millis(150);
/// That of a metered proxy.
const SLOW_PING_INTERVAL: Duration = Duration::from_secs(5);
pub const DIAL_TIMEOUT: Duration = Duration::from_secs(10);
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// After this many failures in a row, any region will do.
const MAX_NEARBY_ATTEMPT_COUNT: u32 = 3;
/// The sessions of one proxy that are between a dial and their first view, as on a host of full agents.
const MAX_ADMISSION_COUNT: usize = 96;

/// An open uplink and its controller.
pub type ActiveUplink = Option<(Uplink, SocketAddr)>;

pub struct Connections {
    pub shared: Arc<Shared>,
    platform: EmulatedPlatform,
    region: usize,
    /// The controller whose connection has ended last.
    failed_controller: Mutex<Option<SocketAddr>>,
    /// For the nodes that cannot wait for their turn, and for those that can.
    pub admissions: [Semaphore; 2],
    /// `None` for a node with a direct session.
    pub proxy: Option<Box<ProxyState>>,
}

#[derive(Default)]
pub struct ProxyState {
    /// The seed of the proxy's identity key, once it is enrolled.
    pub identity_seed: watch::Sender<Option<[u8; 32]>>,
    pub uplink: watch::Sender<ActiveUplink>,
}

/// Returns a delay that doubles with `failure_count`, up to 4 s.
pub fn sample_backoff(failure_count: u32) -> Duration {
    Duration::from_millis(250 << failure_count.min(4)).mul_f64(rand::random_range(0.5..1.0))
}

impl Connections {
    pub fn start(shared: Arc<Shared>, uplink: crate::plan::Uplink, has_proxy: bool) -> Arc<Self> {
        let region = uplink.region;
        let link = EmulatedLink::new(u32::MAX, uplink, shared.underlay.clone());
        let (platform, proxy) = (EmulatedPlatform::new(link.into()), has_proxy.then(Box::default));
        let (failed_controller, admissions) =
            (Mutex::default(), [MAX_ADMISSION_COUNT; 2].map(Semaphore::new));
        let connections =
            Arc::new(Self { shared, platform, region, failed_controller, admissions, proxy });
        if has_proxy {
            tokio::spawn(connections.clone().maintain_uplink());
        }
        connections
    }

    pub fn count_traffic(&self) {
        self.platform.link.count_open_connections();
    }

    /// Makes the next dial avoid `controller`, unless it is the only one.
    pub fn record_failure(&self, controller: SocketAddr) {
        *self.failed_controller.lock() = Some(controller);
    }

    /// Connects to a random one of the nearest controllers.
    pub async fn dial_controller(
        &self,
        failure_count: u32,
    ) -> Result<(Box<dyn ByteStream>, SocketAddr)> {
        let network = &self.shared.underlay.network;
        let (count, failed) =
            (network.placement.controller_count, self.failed_controller.lock().take());
        let controllers = (0..count)
            .filter(|&it| count == 1 || Some(network.get_controller_addresses(it).nodes) != failed);
        let get_delay = |&controller: &usize| network.get_controller_delay(self.region, controller);
        let min_delay = controllers.clone().map(|it| get_delay(&it)).min();
        let is_candidate = |it: &usize| {
            failure_count >= MAX_NEARBY_ATTEMPT_COUNT || Some(get_delay(it)) == min_delay
        };
        let controller = controllers.filter(is_candidate).choose(&mut rand::rng());
        let remote = network.get_controller_addresses(controller.context("no controller")?).nodes;
        let stream =
            self.platform.connect_tcp(self.shared.source_address, remote, SegmentSize::Full);
        Ok((stream.await.inspect_err(|_| self.record_failure(remote))?, remote))
    }

    async fn maintain_uplink(self: Arc<Self>) {
        let Some(proxy) = &self.proxy else { return };
        let mut failure_count = 0;
        loop {
            let Err(error) = self.run_uplink(proxy, &mut failure_count).await;
            tracing::debug!(%error, "a control-only proxy has no uplink");
            match proxy.uplink.send_replace(None) {
                // A full agent has an uplink to another controller already.
                Some((_, controller)) => self.record_failure(controller),
                None => sleep(sample_backoff(failure_count)).await,
            }
            failure_count += 1;
        }
    }

    async fn run_uplink(&self, proxy: &ProxyState, failure_count: &mut u32) -> Result<Infallible> {
        let seed = *proxy.identity_seed.subscribe().wait_for(Option::is_some).await?;
        let identity = IdentityKeyPair::from_seed(seed.unwrap_or_default());
        let dial = async {
            let (socket, remote) = self.dial_controller(*failure_count).await?;
            anyhow::Ok((self.shared.connector.connect_as_proxy(socket, &identity).await?, remote))
        };
        let (socket, remote) = timeout(DIAL_TIMEOUT, dial).await??;
        let uplink = Uplink::new(Role::Proxy);
        let opened_at = uplink.get_remote_status().last_received_at;
        let send_pings = async {
            loop {
                let is_slow = self.shared.has_slow_heartbeats && proxy.uplink.borrow().is_some();
                let interval = if is_slow { SLOW_PING_INTERVAL } else { PING_INTERVAL };
                uplink.send_ping(interval);
                sleep(interval).await;
                let received_at = uplink.get_remote_status().last_received_at;
                ensure!(
                    received_at.elapsed() < interval + SILENCE_TIMEOUT,
                    "controller={remote} is silent"
                );
                // The first pong shows that the controller has accepted the proxy's key.
                if received_at > opened_at && proxy.uplink.borrow().is_none() {
                    proxy.uplink.send_replace(Some((uplink.clone(), remote)));
                    *failure_count = 0;
                }
            }
        };
        tokio::select! {
            biased;
            error = uplink.run(socket, || true) => Err(error.into()),
            result = send_pings => result,
        }
    }
}
