//! Makes each TCP connection through the interface resume or fail once the node forwards again.
//!
//! After a restart the filter has no flows, and drops the server's segments until the client sends
//! one. After a cut-off the peers have reset their ends. A client that only receives would hang in
//! both cases. So the agent gives the kernel a SYN-ACK for each connection, which it answers with an
//! ACK and otherwise ignores (RFC 5961). That ACK opens the flow, or the filter or the peer resets it.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use etherparse::PacketBuilder;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use tun_rs::VIRTIO_NET_HDR_LEN;

use super::conntrack::{
    list_inbound_connections, list_masqueraded_connections, list_published_connections,
};
use super::device::Device;
use super::routing::Routing;
use super::sockets::{Connection, list_open_connections};
use crate::NodeHandle;

/// The pause after each round. Later rounds repeat an ACK that was lost, or that came before the peer
/// knew of the resync.
const ROUND_INTERVALS: [Duration; 3] =
    [Duration::from_secs(2), Duration::from_secs(12), Duration::ZERO];
/// Before Linux 6.0, a machine sends as few as 500 such ACKs a second.
const PROBES_PER_BATCH: usize = 40;
const BATCH_INTERVAL: Duration = Duration::from_millis(100);
const TIME_TO_LIVE: u8 = 64;

/// Unlike a keepalive, these pass conntrack without valid sequence numbers: a SYN if the peer opened
/// the connection, and otherwise a SYN-ACK.
#[derive(Clone, Copy)]
enum Probe {
    Syn,
    SynAck,
    /// For a connection that conntrack has forgotten. Only this one is not invalid then, and the
    /// kernel answers it because it is outside the window.
    Ack,
}

/// Returns when the node has stopped. `is_probed` is cancelled after the first round.
pub async fn probe_after_outages(
    node: &NodeHandle,
    device: &Device,
    routing: Routing,
    is_probed: CancellationToken,
) {
    let mut state = node.watch_state();
    while state.wait_for(|state| state.forwarding.is_ok()).await.is_ok() {
        let run_rounds = async {
            let mut initial_connections = None;
            for interval in ROUND_INTERVALS {
                let result = probe_connections(device, routing, &mut initial_connections).await;
                if let Err(error) = result {
                    tracing::warn!(%error, "cannot probe the open TCP connections");
                }
                sleep(interval).await;
                is_probed.cancel();
            }
            drop(initial_connections);
            std::future::pending().await
        };
        tokio::select! {
            _ = state.wait_for(|state| state.forwarding.is_err()) => {}
            () = run_rounds => {}
        }
    }
}

/// Probes only the `initial_connections`, which the first successful call sets. Later ones did not see
/// the outage, and a probe would end one that a rejecting firewall has forgotten.
async fn probe_connections(
    device: &Device,
    routing: Routing,
    initial_connections: &mut Option<BTreeSet<Connection>>,
) -> io::Result<()> {
    let read_kernel =
        move || io::Result::Ok((routing.read_state()?.installed, list_connections()?));
    let (installed, mut connections) = tokio::task::spawn_blocking(read_kernel).await??;
    let initial_connections =
        initial_connections.get_or_insert_with(|| connections.keys().copied().collect());
    connections.retain(|connection @ Connection { local, remote }, _| {
        initial_connections.contains(connection)
            && installed.addresses.contains(local.ip())
            && !installed.addresses.contains(remote.ip())
            && installed.is_routed(*remote.ip())
    });
    for batch in Vec::from_iter(connections).chunks(PROBES_PER_BATCH) {
        for &(connection, probe) in batch {
            // The ACK can be inside the window by chance, and then gets no answer.
            if matches!(probe, Probe::Ack) {
                device.write_frame(&build_probe(connection, Probe::SynAck)).await?;
            }
            device.write_frame(&build_probe(connection, probe)).await?;
        }
        sleep(BATCH_INTERVAL).await;
    }
    Ok(())
}

fn list_connections() -> io::Result<BTreeMap<Connection, Probe>> {
    let sockets = list_open_connections()?.into_iter();
    let mut connections = BTreeMap::from_iter(sockets.map(|it| (it, Probe::Ack)));
    connections.extend(list_masqueraded_connections().map(|it| (it, Probe::SynAck)));
    for connection @ Connection { local, remote } in list_inbound_connections() {
        connections.entry(connection).and_modify(|probe| *probe = Probe::Syn);
        let reversed = Connection { local: remote, remote: local };
        connections.entry(reversed).and_modify(|probe| *probe = Probe::SynAck);
    }
    connections.extend(list_published_connections().map(|it| (it, Probe::Syn)));
    Ok(connections)
}

fn build_probe(Connection { local, remote }: Connection, probe: Probe) -> Vec<u8> {
    let mut bytes = vec![0; VIRTIO_NET_HDR_LEN];
    let builder = PacketBuilder::ipv4(remote.ip().octets(), local.ip().octets(), TIME_TO_LIVE);
    let builder = builder.tcp(remote.port(), local.port(), 0, 0);
    let builder = match probe {
        Probe::Syn => builder.syn(),
        // With 0, an entry that conntrack has got over netlink would take it for the answer to a SYN.
        Probe::SynAck => builder.syn().ack(1),
        Probe::Ack => builder.ack(0),
    };
    builder.write(&mut bytes, &[]).expect("a vector takes any write");
    bytes
}
