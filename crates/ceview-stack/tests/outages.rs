//! P3 for a truck: an echo connection on a lossy link that keeps dropping off.

mod common;

use std::sync::Arc;
use std::time::Duration;

use ceview_stack::TcpStream;
use common::{Conditions, Network, get_seed_count};
use parking_lot::Mutex;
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

/// Each retransmission then returns sooner than any round trip before, as if it were an earlier copy.
#[tokio::test(start_paused = true)]
async fn echo_connection_resumes_on_a_path_that_has_become_shorter() {
    for outage_start_ms in (1000..2000).step_by(70) {
        let delay = Duration::from_millis(200);
        let network = Network::start(Conditions { delay, ..Conditions::default() }, 0);
        let (client, server) = network.connect().await;
        let (mut reader, mut sink) = (start_echo(client, server), tokio::io::sink());
        let mut discard_for = async |duration| {
            timeout(duration, tokio::io::copy(&mut reader, &mut sink)).await.unwrap_err()
        };
        discard_for(Duration::from_millis(outage_start_ms)).await;
        network.link.lock().start_outage();
        discard_for(Duration::from_secs(35)).await;
        network.link.lock().conditions.delay = delay / 2;
        network.link.lock().end_outage(Duration::ZERO);
        // The probe interval, and the round trips that repair each direction.
        let result = timeout(MAX_GAP + 10 * delay, reader.read_u8()).await;
        assert!(matches!(result, Ok(Ok(_))), "outage_start_ms={outage_start_ms}: {result:?}");
    }
}

/// The link returns for each direction by itself, so the first retransmissions are lost too.
async fn run_uneven_return(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut draw_ms = |range| Duration::from_millis(random.random_range(range));
    let network =
        Network::start(Conditions { delay: draw_ms(195..215), ..Conditions::default() }, seed);
    let (client, server) = network.connect().await;
    let (mut reader, mut echoes, start) = (start_echo(client, server), Vec::new(), Instant::now());
    let phases = [
        ([false, false], draw_ms(300..1800)),
        ([true, true], draw_ms(30_000..40_000)),
        ([seed % 2 < 1, seed % 2 >= 1], draw_ms(0..1500)),
        ([false, false], draw_ms(0..1500)),
        ([seed % 4 < 2, seed % 4 >= 2], draw_ms(0..1500)),
    ];
    for (is_blocked, duration) in phases {
        network.link.lock().is_blocked = is_blocked;
        timeout(duration, tokio::io::copy(&mut reader, &mut echoes)).await.unwrap_err();
        network.link.lock().conditions.delay = draw_ms(190..220);
    }
    network.link.lock().is_blocked = [false; 2];
    let expected_length = start.elapsed().as_millis() as usize / 20 * 32;
    timeout(Duration::from_secs(10), tokio::io::copy(&mut reader, &mut echoes)).await.unwrap_err();
    assert!(echoes.len() >= expected_length, "seed={seed} length={}", echoes.len());
}

#[test]
fn echo_connection_catches_up_within_25_round_trips_after_an_outage() {
    for seed in 0..get_seed_count(100) {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true).build().unwrap().block_on(run_uneven_return(seed));
    }
}

/// Echoes one request a second, and records when each reply arrived.
async fn run_session(
    mut client: TcpStream,
    mut server: TcpStream,
    replied_at: Arc<Mutex<Instant>>,
) {
    let (mut reader, mut writer) = tokio::io::split(&mut client);
    let send_requests = async {
        let mut ticks = interval(Duration::from_secs(1));
        while writer.write_all(&[0; 32]).await.is_ok() {
            ticks.tick().await;
        }
    };
    let read_replies = async {
        while reader.read_exact(&mut [0; 32]).await.is_ok() {
            *replied_at.lock() = Instant::now();
        }
    };
    let (mut reader, mut writer) = tokio::io::split(&mut server);
    let _ = tokio::join!(send_requests, read_replies, tokio::io::copy(&mut reader, &mut writer));
}

/// Returns the packets a second before an outage and 10 s after it, and the longest time without a
/// reply at the end. The sessions use `1 / capacity_ratio` of the link.
async fn measure_shared_link(
    capacity_ratio: f64,
    max_queue_delay: Duration,
) -> (usize, usize, Duration) {
    const SESSION_COUNT: u32 = 100;
    const PERIOD: Duration = Duration::from_secs(5);
    let delay = Duration::from_millis(5);
    let network = Network::start(Conditions { delay, ..Conditions::default() }, 0);
    let mut reply_times = Vec::new();
    for _ in 0..SESSION_COUNT {
        let (client, server) = network.connect().await;
        let replied_at = reply_times.push_mut(Arc::new(Mutex::new(Instant::now())));
        tokio::spawn(run_session(client, server, replied_at.clone()));
    }
    let measure_rates = async || {
        let read_counts = || {
            let link = network.link.lock();
            [link.packet_count, link.byte_count]
        };
        let initial = read_counts();
        sleep(PERIOD).await;
        [0, 1].map(|index| (read_counts()[index] - initial[index]) / PERIOD.as_secs() as usize)
    };
    let [initial_rate, byte_rate] = measure_rates().await;
    let bits_per_second = capacity_ratio * (8 * byte_rate / 2) as f64;
    network.link.lock().conditions.bottleneck = Some((bits_per_second, max_queue_delay));
    network.link.lock().start_outage();
    sleep(Duration::from_secs(3)).await;
    network.link.lock().end_outage(Duration::ZERO);
    sleep(2 * PERIOD).await;
    let [final_rate, _] = measure_rates().await;
    (initial_rate, final_rate, reply_times.iter().map(|at| at.lock().elapsed()).max().unwrap())
}

#[tokio::test(start_paused = true)]
async fn sessions_that_share_a_link_return_to_their_packet_rate_after_an_outage() {
    for (capacity_ratio, queue_ms) in [(1.5, 400), (2.0, 1000), (3.0, 1000), (3.0, 2000)] {
        let (initial_rate, final_rate, gap) =
            measure_shared_link(capacity_ratio, Duration::from_millis(queue_ms)).await;
        let case = format!(
            "capacity_ratio={capacity_ratio} queue_ms={queue_ms} initial_rate={initial_rate} \
             final_rate={final_rate} gap={gap:?}"
        );
        assert!(final_rate < initial_rate * 11 / 10 && gap < MAX_GAP, "{case}");
    }
}
