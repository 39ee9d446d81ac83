//! Times out a transfer between controllers when it stalls, however slow its link is.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use ceview_proto::{StreamEvent, StreamStatistics};
use tokio::time::{Instant, sleep_until};

use super::messages::{Request, Response};
use super::peer_connections::Connection;

const CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// Measures for how long the kernel has neither delivered nor received a byte of a connection.
pub struct StallTimer {
    /// `None` until the first check.
    byte_count: Option<u64>,
    progress_at: Instant,
    /// The last check at which the other end's kernel had acknowledged every byte.
    delivered_at: Instant,
    pub next_check_at: Instant,
}

impl StallTimer {
    pub fn start() -> Self {
        let now = Instant::now();
        Self {
            byte_count: None,
            progress_at: now,
            delivered_at: now,
            next_check_at: now + CHECK_INTERVAL,
        }
    }

    /// Call at `next_check_at`. Fails if `connection` has made no progress for `limit`. The other end
    /// gets `disk_time` more to answer what it has received.
    pub fn check_progress<In, Out>(
        &mut self,
        connection: &Connection<In, Out>,
        limit: Duration,
        disk_time: Duration,
    ) -> Result<()> {
        let statistics = StreamStatistics::read(connection.get_ref().get_ref().0)?;
        let byte_count = statistics.acked_byte_count + statistics.received_byte_count;
        let now = Instant::now();
        if self.byte_count.replace(byte_count).is_some_and(|previous| previous < byte_count) {
            self.progress_at = now;
        }
        if !statistics.has_unacked_data {
            self.delivered_at = now;
        }
        let deadline =
            self.delivered_at.clamp(self.progress_at, self.progress_at + disk_time) + limit;
        ensure!(now < deadline, "no answer and no progress within {limit:?}");
        self.next_check_at = (now + CHECK_INTERVAL).min(deadline);
        Ok(())
    }
}

/// Sends `request` and returns the response, unless `connection` makes no progress for `limit`.
pub async fn exchange_until_stalled(
    connection: &mut Connection<Response, Request>,
    request: &Request,
    limit: Duration,
) -> Result<Response> {
    connection.queue(request);
    let mut timer = StallTimer::start();
    loop {
        tokio::select! {
            biased;
            event = connection.next_event() => match event? {
                StreamEvent::Message(response) => return Ok(response),
                StreamEvent::Flushed => {}
                StreamEvent::Closed => bail!("the other controller closed the connection"),
            },
            () = sleep_until(timer.next_check_at) => timer.check_progress(connection, limit, Duration::ZERO)?,
        }
    }
}
