//! Orders the I/O of a process with a reload. The state is global, because a reload replaces a process.
//!
//! Two processes share each inherited socket. Only one of them reads it at any time, and what arrives
//! during the pause waits in the kernel.

use std::pin::pin;
use std::sync::LazyLock;

use tokio::sync::{Notify, RwLock, RwLockReadGuard, RwLockWriteGuard};
use tokio_util::sync::CancellationToken;

static INPUTS: RwLock<()> = RwLock::const_new(());
static PAUSE_REQUEST: Notify = Notify::const_new();

/// In a successor, cancelled once it may act as the node.
pub static IS_COMMITTED: LazyLock<CancellationToken> = LazyLock::new(CancellationToken::new);
/// In a successor, cancelled once its predecessor no longer edits the disk or the kernel's routes.
pub static IS_RELEASED: LazyLock<CancellationToken> = LazyLock::new(CancellationToken::new);

/// Delays a pause. A reader keeps it until its node has what it has read.
pub type InputPermit = RwLockReadGuard<'static, ()>;
/// No [`InputPermit`] exists until this is dropped.
pub type InputPause = RwLockWriteGuard<'static, ()>;

pub async fn acquire_permit() -> InputPermit {
    INPUTS.read().await
}

/// For a thread that is no worker of a runtime.
pub fn acquire_permit_blocking() -> InputPermit {
    INPUTS.blocking_read()
}

/// Polls `read` only while the inputs are not paused.
pub async fn read_input<T>(read: impl Future<Output = T>) -> (T, InputPermit) {
    let mut read = pin!(read);
    loop {
        // This future also sees a request that precedes its first poll.
        let pause_request = PAUSE_REQUEST.notified();
        let permit = acquire_permit().await;
        tokio::select! {
            biased;
            value = &mut read => return (value, permit),
            () = pause_request => {}
        }
    }
}

/// Waits for the first item of a batch, and sets `permit`. Returns a later one only if it is ready.
pub async fn read_batch_item<T>(
    read: impl Future<Output = T>,
    is_first: bool,
    permit: &mut Option<InputPermit>,
) -> Option<T> {
    if !is_first {
        return futures::FutureExt::now_or_never(read);
    }
    *permit = None;
    let (item, new_permit) = read_input(read).await;
    *permit = Some(new_permit);
    Some(item)
}

pub async fn pause_inputs() -> InputPause {
    let mut pause = pin!(tokio::task::unconstrained(INPUTS.write()));
    // The lock is fair, so from this poll on no reader gets another permit.
    if let std::task::Poll::Ready(pause) = futures::poll!(&mut pause) {
        return pause;
    }
    PAUSE_REQUEST.notify_waiters();
    pause.await
}
