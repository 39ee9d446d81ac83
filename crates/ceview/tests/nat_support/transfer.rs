//! A TCP transfer whose content and gaps are checked.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::support::wait_until;

/// P3's limit on a gap in allowed traffic.
pub const MAX_GAP: Duration = Duration::from_secs(2);
const CHUNK_SIZE: usize = 8192;

/// Streams pseudo-random chunks to an echo server, and checks each that comes back.
pub struct Transfer {
    is_stopping: Arc<AtomicBool>,
    chunk_count: Arc<AtomicU64>,
    /// Returns the number of chunks sent.
    writer: JoinHandle<u64>,
    /// Returns the longest interval between two chunks.
    reader: JoinHandle<Duration>,
}

impl Transfer {
    pub fn start(mut stream: TcpStream) -> Self {
        let (is_stopping, chunk_count) = <(Arc<AtomicBool>, Arc<AtomicU64>)>::default();
        let (mut sink, stop_flag) = (stream.try_clone().unwrap(), is_stopping.clone());
        let writer = std::thread::spawn(move || {
            let (mut rng, mut sent_count) = (StdRng::seed_from_u64(1), 0);
            while !stop_flag.load(Ordering::Relaxed) {
                sink.write_all(&rng.random::<[u8; CHUNK_SIZE]>()).unwrap();
                sent_count += 1;
                std::thread::sleep(Duration::from_millis(5));
            }
            sink.shutdown(Shutdown::Write).unwrap();
            sent_count
        });
        let counter = chunk_count.clone();
        let reader = std::thread::spawn(move || {
            let (mut rng, mut chunk) = (StdRng::seed_from_u64(1), [0; CHUNK_SIZE]);
            let (mut last_chunk_at, mut max_gap) = (None::<Instant>, Duration::ZERO);
            stream.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
            while stream.read_exact(&mut chunk).is_ok() {
                assert!(chunk == rng.random::<[u8; CHUNK_SIZE]>(), "the stream is corrupt");
                let previous = last_chunk_at.replace(Instant::now());
                max_gap = max_gap.max(previous.map_or(Duration::ZERO, |at| at.elapsed()));
                counter.fetch_add(1, Ordering::Relaxed);
            }
            max_gap
        });
        Self { is_stopping, chunk_count, writer, reader }
    }

    pub fn wait_for_progress(&self) {
        let get_count = || self.chunk_count.load(Ordering::Relaxed);
        let initial_count = get_count();
        wait_until(get_count, |&count| count >= initial_count + 100);
    }

    pub fn finish(self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        let (sent_count, max_gap) = (self.writer.join().unwrap(), self.reader.join().unwrap());
        assert_eq!(self.chunk_count.load(Ordering::Relaxed), sent_count);
        println!("chunk_count={sent_count} max_gap={max_gap:?}");
        assert!(max_gap < MAX_GAP, "max_gap={max_gap:?}");
    }
}
