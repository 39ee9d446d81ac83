//! Returns freed memory to the operating system (`journal/controller-memory.md`).

use std::cell::Cell;
use std::ffi::c_long;
use std::time::{Duration, Instant};

use mimalloc::sys;
use tokio::task::JoinHandle;

/// By default freed memory stays resident for 4 s, so the steps of a transition add up.
const PURGE_INTERVAL: Duration = Duration::from_millis(100);
/// After this delay, whichever thread frees a page purges all others, which can take 200 ms.
const PURGE_DELAY_MS: c_long = 60_000;
const COLLECT_INTERVAL: Duration = Duration::from_millis(250);

/// Starts the thread that returns freed memory, so that no log entry and no session waits for that.
pub(crate) fn configure_allocator() {
    static STARTED: std::sync::Once = std::sync::Once::new();
    STARTED.call_once(|| {
        mimalloc::option_set(sys::mi_option_purge_delay, PURGE_DELAY_MS);
        let purge_forever = || loop {
            std::thread::sleep(PURGE_INTERVAL);
            mimalloc::collect(true);
        };
        let thread = std::thread::Builder::new().name("purge".into());
        thread.spawn(purge_forever).expect("a thread can be started");
    });
}

/// Releases the empty pages of this thread's heap, and lets any thread allocate from the others, at
/// most once in [`COLLECT_INTERVAL`]. Call it before the thread waits for work.
///
/// Only the thread that owns a page can fill or release it. A thread that is quiet after a burst
/// would keep what other threads have freed, and a partly used page of each size.
pub(crate) fn collect_thread_heap() {
    thread_local!(static COLLECTED_AT: Cell<Option<Instant>> = const { Cell::new(None) });
    let now = Instant::now();
    if COLLECTED_AT.get().is_none_or(|time| now >= time + COLLECT_INTERVAL) {
        COLLECTED_AT.set(Some(now));
        mimalloc::collect(false);
        // SAFETY: the heap is that of the current thread, which is outside the allocator.
        unsafe { sys::mi_theap_quiescent_abandon(sys::mi_theap_get_default()) };
    }
}

/// Like [`tokio::task::spawn_blocking`], for a job that allocates much. The pool's threads have no
/// hook for when they become idle.
pub(crate) fn spawn_blocking<T: Send + 'static>(
    job: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    tokio::task::spawn_blocking(move || {
        let result = job();
        collect_thread_heap();
        result
    })
}
