//! The controller's own relay, and its end of the uplinks of dedicated relays. All of it runs on the
//! relay's runtime.

mod directory;
mod feed;
mod uplink;

use std::net::SocketAddr;
use std::sync::Arc;

use ceview_proto::RelayAcceptor;
use ceview_relay::{NodeDatagram, RelayListener, Sockets};
use ceview_session::AddressedCheckRequest;
use tokio::runtime::Handle;
use tokio::sync::mpsc;

use crate::state::SharedState;
use directory::CachedDirectory;
pub(crate) use uplink::{RelayUplinks, serve_uplink};

/// What the node listener needs of the relay.
pub(crate) struct RelayHandle {
    pub listener: RelayListener,
    pub runtime: Handle,
    state: Arc<SharedState>,
    node_datagrams: mpsc::Sender<NodeDatagram>,
}

impl RelayHandle {
    /// Starts the relay, on the UDP port with the number of the node listener at `address`.
    pub fn start(
        address: SocketAddr,
        acceptor: RelayAcceptor,
        state: Arc<SharedState>,
        runtime: Handle,
    ) -> Self {
        let (listener, streams) = RelayListener::new(acceptor, runtime.clone());
        let (node_datagrams, queue) = mpsc::channel(crate::nodes::CHECK_REQUESTS_PER_MILLISECOND);
        let (sockets, shared) = (Sockets { address, udp: None, streams }, state.clone());
        runtime.spawn(async move {
            let counters = shared.relay_uplinks.own_counters.clone();
            ceview_relay::serve(sockets, CachedDirectory::new(&shared), queue, counters).await
        });
        Self { listener, runtime, state, node_datagrams }
    }

    /// A node behind NAT gets it only from a relay that it uses, which can be a dedicated one.
    pub async fn send_check_request(&self, request: AddressedCheckRequest) {
        let AddressedCheckRequest { node_id, endpoints, datagram } = request;
        if endpoints.relay.is_some() {
            let cluster = self.state.get_cluster_info();
            self.state.relay_uplinks.send_check_request(&cluster, node_id, &datagram);
        }
        // The relay stops only when the process shuts down.
        let _ =
            self.node_datagrams.send(NodeDatagram { node_id, endpoints, bytes: datagram }).await;
    }
}
