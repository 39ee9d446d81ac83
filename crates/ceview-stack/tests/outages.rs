//! P3 for a truck: an echo connection on a lossy link that keeps dropping off.

mod common;

use std::time::Duration;

use ceview_stack::TcpStream;
use common::{Conditions, Network, get_seed_count};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, interval, sleep, timeout};

const MAX_GAP: Duration = Duration::from_secs(2);
/// These lose a segment just after an acknowledgement that has waited for a whole outage.
const REGRESSION_SEEDS: [u64; 5] = [1171, 3309, 7052, 7316, 12_120];
const CELLULAR_LINK: Conditions = Conditions {
    delay: Duration::from_millis(40),
    jitter: Duration::from_millis(10),
    loss_probability: 0.01,
    duplicate_probability: 0.0,
    bottleneck: None,
};

/// Starts sending 32 bytes every 20 ms from `client`, and returns the reader of their echoes.
fn start_echo(client: TcpStream, server: TcpStream) -> impl AsyncRead + Unpin {
    let (reader, mut writer) = tokio::io::split(client);
    tokio::spawn(async move {
        let mut ticks = interval(Duration::from_millis(20));
        while writer.write_all(&[0; 32]).await.is_ok() {
            ticks.tick().await;
        }
    });
    tokio::spawn(async move {
        let (mut reader, mut writer) = tokio::io::split(server);
        tokio::io::copy(&mut reader, &mut writer).await
    });
    reader
}

async fn run_outages(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let network = Network::start(CELLULAR_LINK, seed);
    let (client, server) = network.connect().await;
    let (mut reader, mut buffer) = (start_echo(client, server), vec![0; 1 << 16]);
    let mut outage = Duration::ZERO;
    for _ in 0..4 {
        let start = Instant::now();
        while start.elapsed() < Duration::from_secs(6) {
            let offset = start.elapsed();
            let result = timeout(MAX_GAP, reader.read(&mut buffer)).await;
            let is_read = matches!(result, Ok(Ok(1..)));
            assert!(
                is_read,
                "seed={seed}: {result:?} at offset={offset:?} after outage={outage:?}"
            );
        }
        outage = Duration::from_millis(random.random_range(500..140_000));
        network.link.lock().start_outage();
        let result = timeout(outage, tokio::io::copy(&mut reader, &mut tokio::io::sink())).await;
        assert!(result.is_err(), "seed={seed}: {result:?} during outage={outage:?}");
        network.link.lock().end_outage(Duration::from_secs(3 * (seed % 2)));
    }
}

#[test]
fn echo_connection_resumes_at_once_and_has_no_gap_between_outages() {
    for seed in (0..get_seed_count(40)).chain(REGRESSION_SEEDS) {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true).build().unwrap().block_on(run_outages(seed));
    }
}

#[tokio::test(start_paused = true)]
async fn acknowledgement_after_an_outage_does_not_delay_the_next_retransmission() {
    let delay = CELLULAR_LINK.delay;
    let network = Network::start(Conditions { delay, ..Conditions::default() }, 0);
    let (mut client, mut server) = network.connect().await;
    let mut bytes = vec![0; 100_000];
    client.write_all(&bytes).await.unwrap();
    server.read_exact(&mut bytes).await.unwrap();
    sleep(4 * delay).await;

    // These segments arrive, and their acknowledgements do not.
    client.write_all(&bytes[..8000]).await.unwrap();
    for outage in [Duration::from_secs(100), delay] {
        sleep(delay / 2).await;
        network.link.lock().start_outage();
        client.write_u8(1).await.unwrap();
        sleep(outage).await;
        network.link.lock().end_outage(Duration::ZERO);
        let read = async { while server.read_u8().await.unwrap() == 0 {} };
        assert!(timeout(MAX_GAP, read).await.is_ok(), "outage={outage:?}");
        sleep(4 * delay).await;
    }
}
