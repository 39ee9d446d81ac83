//! Retransmissions must not flood a slow, metered link whose queue delays acknowledgements.

mod common;

use std::time::Duration;

use common::{Conditions, Network};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;

const PAYLOAD_BYTES: usize = 200_000;
/// WireGuard's, UDP's and the outer IP header.
const TUNNEL_OVERHEAD_BYTES: usize = 60;

/// Returns the bytes sent in both directions for each byte of payload.
async fn measure_overhead(conditions: Conditions, connection_count: usize) -> f64 {
    let network = Network::start(conditions, 0);
    let mut connections = Vec::new();
    for _ in 0..connection_count {
        connections.push(network.connect().await);
    }
    let transfers = connections.into_iter().map(|(mut client, mut server)| async move {
        let mut bytes = vec![0; PAYLOAD_BYTES / connection_count];
        client.write_all(&bytes).await.unwrap();
        server.read_exact(&mut bytes).await.unwrap();
    });
    JoinSet::from_iter(transfers).join_all().await;
    let link = network.link.lock();
    (link.byte_count + link.packet_count * TUNNEL_OVERHEAD_BYTES) as f64 / PAYLOAD_BYTES as f64
}

#[tokio::test(start_paused = true)]
async fn transfer_sends_a_bounded_multiple_of_its_payload() {
    for bits_per_second in [64e3, 128e3] {
        // The first queue holds fewer packets than there are connections.
        for (delay_ms, queue_ms, max_ratio) in
            [(1, 400, 5.0), (1, 5000, 2.5), (150, 2000, 2.0), (150, 20_000, 2.0)]
        {
            for connection_count in [1, 8] {
                let conditions = Conditions {
                    delay: Duration::from_millis(delay_ms),
                    bottleneck: Some((bits_per_second, Duration::from_millis(queue_ms))),
                    ..Conditions::default()
                };
                let ratio = measure_overhead(conditions, connection_count).await;
                assert!(
                    ratio < max_ratio,
                    "ratio={ratio:.2} connection_count={connection_count} {conditions:?}"
                );
            }
        }
    }
}
