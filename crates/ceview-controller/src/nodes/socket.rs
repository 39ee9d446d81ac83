//! The byte streams on which sessions arrive, and the task of a direct session.

use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::Instant;

use ceview_proto::StreamStatistics;
use ceview_proxy::{SealedPayload, Tag};
use ceview_session::SendProgress;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::sleep_until;

use super::Server;
use super::connection::{ConnectionTask, Turn};

pub trait SessionSocket: AsyncRead + AsyncWrite + Unpin + Send + Sync + Sized + 'static {
    /// See [`ConnectionTask::run`].
    fn serve_connection(
        task: Box<ConnectionTask<Self>>,
        server: &Server,
        permit: Option<OwnedSemaphorePermit>,
    ) -> impl Future<Output = ()> + Send;

    /// Returns `None` if everything is acknowledged, or if the socket cannot tell.
    fn read_send_progress(&self) -> Option<SendProgress>;

    /// See [`ceview_proxy::Multiplexer::enable_records`].
    fn enable_records(&self) -> bool {
        false
    }

    /// See [`ceview_proxy::Multiplexer::send_record`].
    fn send_record(&self, _sealed: &SealedPayload, _tag: Tag) -> bool {
        false
    }
}

impl SessionSocket for TcpStream {
    async fn serve_connection(
        mut task: Box<ConnectionTask<Self>>,
        server: &Server,
        permit: Option<OwnedSemaphorePermit>,
    ) {
        let reason = exchange_messages(&mut task, server).await;
        let closed = { task }.close(&reason);
        drop(permit);
        closed.report_offline(server).await
    }

    fn read_send_progress(&self) -> Option<SendProgress> {
        let statistics = StreamStatistics::read(self).ok()?;
        statistics.has_unacked_data.then(|| SendProgress {
            acknowledged_byte_count: statistics.acked_byte_count,
            acknowledged_at: Instant::now() - statistics.ack_idle_time,
        })
    }
}

/// Returns why the connection has ended.
async fn exchange_messages(task: &mut ConnectionTask<TcpStream>, server: &Server) -> anyhow::Error {
    let mut timer = pin!(sleep_until(task.connection().poll_timeout().into()));
    let mut blocked_report = None;
    let mut run_turn = |context: &mut Context<'_>| -> anyhow::Result<()> {
        let (mut turn, mut stream_context) =
            (Turn::new(server, None), Context::from_waker(context.waker()));
        task.mark_stream_ready();
        loop {
            task.exchange_messages(
                server,
                &mut turn,
                &mut blocked_report,
                context,
                &mut stream_context,
            )?;
            let Some(deadline) = task.poll_timeout(&blocked_report) else { return Ok(()) };
            if timer.deadline() != deadline.into() || timer.is_elapsed() {
                timer.as_mut().reset(deadline.into());
            }
            if timer.as_mut().poll(context).is_pending() {
                return Ok(());
            }
            turn.now = Instant::now();
            task.handle_timeout(turn.now)?;
        }
    };
    poll_fn(|context| run_turn(context).map_or_else(Poll::Ready, |()| Poll::Pending)).await
}
