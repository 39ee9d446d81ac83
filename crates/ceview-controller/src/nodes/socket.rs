//! The byte streams on which sessions arrive.

use std::time::Instant;

use ceview_proto::StreamStatistics;
use ceview_session::SendProgress;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;

pub trait SessionSocket: AsyncRead + AsyncWrite + Unpin + Send + Sync + 'static {
    /// Returns `None` if everything is acknowledged, or if the socket cannot tell.
    fn read_send_progress(&self) -> Option<SendProgress>;
}

impl SessionSocket for TcpStream {
    fn read_send_progress(&self) -> Option<SendProgress> {
        let statistics = StreamStatistics::read(self).ok()?;
        statistics.has_unacked_data.then(|| SendProgress {
            acknowledged_byte_count: statistics.acked_byte_count,
            acknowledged_at: Instant::now() - statistics.ack_idle_time,
        })
    }
}

/// A proxy's word that it has passed bytes on is worth nothing.
impl SessionSocket for ceview_proxy::Stream {
    fn read_send_progress(&self) -> Option<SendProgress> {
        None
    }
}
