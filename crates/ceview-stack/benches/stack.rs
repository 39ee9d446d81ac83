//! Measures TCP on lossy links (in virtual time) and beside many open connections (in real time).
//!
//! Run it with `cargo bench -p ceview-stack`.

#[path = "../tests/common/mod.rs"]
mod common;

use std::time::Duration;

use ceview_stack::TcpStream;
use common::{Conditions, Network};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout};

const HUB_CONNECTION_COUNT: usize = 10_000;

fn main() {
    // Delay in each direction and jitter in ms, loss, and the bottleneck in Mbit/s.
    let links = [
        (10, 0, 0.0, None),
        (10, 0, 0.001, None),
        (10, 0, 0.01, None),
        (10, 0, 0.05, None),
        (45, 0, 0.01, None),
        (45, 10, 0.01, None),
        (10, 0, 0.0, Some(100.0)),
        (45, 0, 0.0, Some(10.0)),
    ];
    for (delay_ms, jitter_ms, loss_probability, rate) in links {
        let conditions = Conditions {
            delay: Duration::from_millis(delay_ms),
            jitter: Duration::from_millis(jitter_ms),
            loss_probability,
            bottleneck: rate.map(|rate| (rate * 1e6, Duration::from_millis(20))),
            ..Conditions::default()
        };
        let results = [1, 2, 3].map(|seed| {
            run_in_runtime(true, async {
                let network = Network::start(conditions, seed);
                let (rate, gap) =
                    measure_stream(network.connect().await, Duration::from_secs(60)).await;
                format!("{rate:.2} Mbit/s (gap {} ms)", gap.as_millis())
            })
        });
        let round_trip_ms = 2 * delay_ms;
        println!(
            "rtt={round_trip_ms}ms jitter={jitter_ms}ms loss={loss_probability} bottleneck={rate:?}: {}",
            results.join(", ")
        );
    }
    run_in_runtime(false, measure_hub());
}

fn run_in_runtime<T>(is_virtual_time: bool, task: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(is_virtual_time).build().unwrap().block_on(task)
}

/// Returns the Mbit/s of one saturated direction, and the longest interval between reads.
async fn measure_stream(
    (mut sender, mut receiver): (TcpStream, TcpStream),
    duration: Duration,
) -> (f64, Duration) {
    let send = tokio::spawn(async move { while sender.write_all(&[0; 1 << 16]).await.is_ok() {} });
    let (mut byte_count, mut max_gap, mut buffer) = (0, Duration::ZERO, vec![0; 1 << 16]);
    let receive = async {
        loop {
            let started_at = Instant::now();
            byte_count += receiver.read(&mut buffer).await.unwrap();
            max_gap = max_gap.max(started_at.elapsed());
        }
    };
    let _ = timeout(duration, receive).await;
    send.abort();
    (byte_count as f64 * 8e-6 / duration.as_secs_f64(), max_gap)
}

async fn measure_hub() {
    let network = Network::start(Conditions::default(), 0);
    let duration = Duration::from_secs(2);
    println!(
        "one stream alone: {:.0} Mbit/s",
        measure_stream(network.connect().await, duration).await.0
    );
    let (initial_kib, started_at) = (read_resident_kib(), Instant::now());
    let print_memory = |phase: &str| {
        let kib = (read_resident_kib() - initial_kib) / (2 * HUB_CONNECTION_COUNT) as f64;
        println!("{phase}: {kib:.1} KiB for each end of a connection");
    };
    let mut connections = Vec::new();
    for _ in 0..HUB_CONNECTION_COUNT {
        connections.push(network.connect().await);
    }
    println!("opened {HUB_CONNECTION_COUNT} connections in {:?}", started_at.elapsed());
    print_memory("open");
    let mut buffer = vec![0; 100_000];
    for (client, server) in &mut connections {
        tokio::try_join!(client.write_all(&[0; 100_000]), server.read_exact(&mut buffer)).unwrap();
    }
    print_memory("after 100 kB on each");
    tokio::time::sleep(Duration::from_secs(3)).await;
    print_memory("3 s later");
    let (rate, _) = measure_stream(connections.swap_remove(0), duration).await;
    println!("one stream beside them: {rate:.0} Mbit/s");
}

fn read_resident_kib() -> f64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap();
    line.trim().trim_end_matches(" kB").parse().unwrap()
}
