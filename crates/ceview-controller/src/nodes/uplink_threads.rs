//! The threads that read and write the uplinks of proxies, where no fan-out delays the answer to a ping.
//!
//! A wake-up costs several times as much as a ping. While its uplinks carry only pings and heartbeats,
//! a thread therefore serves them in rounds (`journal/shared-frames.md`).

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

const MAX_THREAD_COUNT: usize = 4;
/// Another thread starts once each has this many uplinks. Fewer would share no wake-ups.
const UPLINKS_PER_THREAD: usize = 512;
/// The time between two rounds of an idle thread, which delays the first other message too.
const ROUND_INTERVAL: Duration = Duration::from_millis(8);
/// How long a thread stays prompt after other messages, whose answers may take a round trip.
const PROMPT_DURATION: Duration = Duration::from_millis(250);

/// Decides whether one thread waits between its rounds.
pub struct RoundTimer {
    prompt_until: Mutex<Instant>,
    interruption: Condvar,
}

impl RoundTimer {
    /// Call when a session of one of the thread's uplinks has more to do than heartbeats.
    pub fn record_activity(&self, now: Instant) {
        *self.prompt_until.lock() = now + PROMPT_DURATION;
        self.interruption.notify_one();
    }

    fn wait_for_round(&self) {
        let mut prompt_until = self.prompt_until.lock();
        if Instant::now() >= *prompt_until {
            self.interruption.wait_for(&mut prompt_until, ROUND_INTERVAL);
        }
    }
}

/// Each uplink holds its thread, so the count of references is the thread's load.
pub struct UplinkThread {
    pub runtime: Handle,
    pub timer: Arc<RoundTimer>,
}

impl UplinkThread {
    /// The thread ends when the sender is dropped.
    fn start() -> io::Result<(Arc<Self>, oneshot::Sender<()>)> {
        let timer = Arc::new(RoundTimer {
            prompt_until: Instant::now().into(),
            interruption: Condvar::new(),
        });
        let own_timer = timer.clone();
        let runtime = Builder::new_current_thread()
            .on_thread_park(move || {
                crate::heap::collect_thread_heap();
                own_timer.wait_for_round();
            })
            .enable_all()
            .build()?;
        let (thread, (stop, stopped)) =
            (Self { runtime: runtime.handle().clone(), timer }, oneshot::channel());
        std::thread::Builder::new()
            .name("uplinks".into())
            .spawn(move || drop(runtime.block_on(stopped)))?;
        Ok((thread.into(), stop))
    }
}

#[derive(Default)]
pub struct UplinkThreads(Mutex<Vec<(Arc<UplinkThread>, oneshot::Sender<()>)>>);

impl UplinkThreads {
    /// Returns the thread for a new uplink.
    pub fn select_thread(&self) -> io::Result<Arc<UplinkThread>> {
        let mut threads = self.0.lock();
        if threads.len() < MAX_THREAD_COUNT
            && threads.iter().all(|it| Arc::strong_count(&it.0) > UPLINKS_PER_THREAD)
        {
            threads.push(UplinkThread::start()?);
        }
        let least_loaded = threads.iter().map(|it| &it.0).min_by_key(|it| Arc::strong_count(it));
        Ok(least_loaded.expect("a thread has started").clone())
    }
}
