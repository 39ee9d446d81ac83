//! Limits how many TLS handshakes compute at once. There are fewer permits than workers, so one
//! worker is always free for packets and updates.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;

use tokio::sync::Semaphore;

pub struct CryptoBudget(Semaphore);

impl CryptoBudget {
    pub fn new(worker_count: usize) -> Self {
        Self(Semaphore::new((worker_count - worker_count.div_ceil(4)).max(1)))
    }

    /// Runs `future`, holding a permit during each poll and none in between. The caller must bound
    /// the number of concurrent calls.
    pub async fn run_future<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        loop {
            let mut permit = Some(self.0.acquire().await);
            // tokio polls sockets and timers only when a worker is idle, after a yield, or after 61
            // tasks, so a permit that passed directly from task to task would block them that long.
            tokio::task::yield_now().await;
            // The second poll happens when `future` wakes the task, and starts the next round.
            let output = poll_fn(|context| match permit.take() {
                Some(_permit) => future.as_mut().poll(context).map(Some),
                None => Poll::Ready(None),
            });
            if let Some(output) = output.await {
                return output;
            }
        }
    }
}
