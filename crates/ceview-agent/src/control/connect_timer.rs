//! Times a node's TCP handshakes out, and adapts that to a slow link.
//!
//! A short timeout finds the end of an outage soon, because each dial sends a new SYN. It would also
//! end every dial on a link with a longer round trip. So one handshake at a time continues in the
//! background after its timeout, and its duration lengthens the timeout of the next dials.
//!
//! A handshake through an HTTP proxy includes the answer to `CONNECT`, and so the proxy's name lookup,
//! authentication and queue. It has its own measurement, which no round trip bounds.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// Allows for one lost SYN, which Linux retransmits after a second.
pub(super) const MIN_CONNECT_TIMEOUT: Duration = Duration::from_millis(2500);
const MAX_ROUND_TRIP: Duration = Duration::from_secs(8);
/// Squid's default `connect_timeout`.
const MAX_PROXY_DELAY: Duration = Duration::from_secs(60);

#[derive(Default)]
struct State {
    /// The duration of the last handshake that succeeded, or zero if one has since had no answer.
    round_trip_time: Duration,
    has_background_handshake: bool,
}

/// Clones share their states, which are those of direct handshakes and of those through an HTTP proxy.
#[derive(Clone, Default)]
pub struct ConnectTimer(Arc<[Mutex<State>; 2]>);

impl ConnectTimer {
    /// Returns `None` if `connect` times out.
    pub(super) async fn run_connect<T: Send + 'static>(
        &self,
        uses_http_proxy: bool,
        mut connect: BoxFuture<'static, io::Result<T>>,
    ) -> Option<io::Result<T>> {
        let (started_at, index) = (Instant::now(), usize::from(uses_http_proxy));
        let max_limit = if uses_http_proxy { MAX_PROXY_DELAY } else { MAX_ROUND_TRIP };
        let limit =
            (2 * self.0[index].lock().round_trip_time).clamp(MIN_CONNECT_TIMEOUT, max_limit);
        let result = timeout(limit, &mut connect).await.ok();
        let mut state = self.0[index].lock();
        if let Some(Ok(_)) = result {
            state.round_trip_time = started_at.elapsed();
        } else if result.is_none() && !std::mem::replace(&mut state.has_background_handshake, true)
        {
            let states = self.0.clone();
            tokio::spawn(async move {
                let round_trip_time = match timeout(max_limit - limit, connect).await {
                    Ok(Ok(_)) => started_at.elapsed(),
                    Ok(Err(_)) | Err(_) => Duration::ZERO,
                };
                *states[index].lock() = State { round_trip_time, has_background_handshake: false };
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
        assert!(timer.run_connect(false, Box::pin(async { Ok(receiver.await) })).await.is_none());
        sender.send(()).unwrap();
        while timer.0[0].lock().has_background_handshake {
            tokio::task::yield_now().await;
        }
        let delay = tokio::time::sleep(MIN_CONNECT_TIMEOUT + Duration::from_millis(200));
        let connect = futures::FutureExt::map(delay, Ok);
        assert!(timer.run_connect(false, Box::pin(connect)).await.is_some());
    }
}
