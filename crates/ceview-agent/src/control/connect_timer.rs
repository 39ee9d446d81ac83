//! Times a node's TCP handshakes out, and adapts that to a slow link.
//!
//! A short timeout finds the end of an outage soon, because each dial sends a new SYN. It would also
//! end every dial on a link with a longer round trip. So one handshake at a time continues in the
//! background after its timeout, and its duration lengthens the timeout of the next dials.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// Allows for one lost SYN, which Linux retransmits after a second.
pub(super) const MIN_CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
const MAX_ROUND_TRIP: Duration = Duration::from_secs(8);

#[derive(Default)]
struct State {
    /// The duration of the last handshake that succeeded, or zero if one has since had no answer.
    round_trip_time: Duration,
    has_background_handshake: bool,
}

/// Clones share their state.
#[derive(Clone, Default)]
pub struct ConnectTimer(Arc<Mutex<State>>);

impl ConnectTimer {
    /// Returns `None` if `connect` times out.
    pub(super) async fn run_connect<T: Send + 'static>(
        &self,
        mut connect: BoxFuture<'static, io::Result<T>>,
    ) -> Option<io::Result<T>> {
        let started_at = Instant::now();
        let limit = (2 * self.0.lock().round_trip_time).clamp(MIN_CONNECT_TIMEOUT, MAX_ROUND_TRIP);
        let result = timeout(limit, &mut connect).await.ok();
        let mut state = self.0.lock();
        if let Some(Ok(_)) = result {
            state.round_trip_time = started_at.elapsed();
        } else if result.is_none() && !std::mem::replace(&mut state.has_background_handshake, true)
        {
            let state = self.0.clone();
            tokio::spawn(async move {
                let round_trip_time = match timeout(MAX_ROUND_TRIP - limit, connect).await {
                    Ok(Ok(_)) => started_at.elapsed(),
                    Ok(Err(_)) | Err(_) => Duration::ZERO,
                };
                *state.lock() = State { round_trip_time, has_background_handshake: false };
            });
        }
        result
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_late_handshake_lengthens_the_timeout_of_the_next_dial() {
        let (timer, (sender, receiver)) =
            (ConnectTimer::default(), tokio::sync::oneshot::channel());
        assert!(timer.run_connect(Box::pin(async { Ok(receiver.await) })).await.is_none());
        sender.send(()).unwrap();
        while timer.0.lock().has_background_handshake {
            tokio::task::yield_now().await;
        }
        let delay = tokio::time::sleep(MIN_CONNECT_TIMEOUT + Duration::from_millis(200));
        let connect = futures::FutureExt::map(delay, Ok);
        assert!(timer.run_connect(Box::pin(connect)).await.is_some());
    }
}
