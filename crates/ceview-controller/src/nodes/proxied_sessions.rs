//! Serves all admitted sessions of one uplink in one task, with one timer.

use std::collections::HashMap;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};
use std::time::{Duration, Instant};

use ceview_proxy::{MergedReport, SealedPayload, Sealer, Stream, StreamId, Tag, Uplink, Verdict};
use ceview_session::{CloseReason, SendProgress, prefetch_bytes, prefetch_shared, prefetch_waker};
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, mpsc};
use tokio::time::sleep_until;

use super::Server;
use super::connection::{BlockedReport, ConnectionTask, Turn, get_replica_status};
use super::socket::SessionSocket;
use super::uplink_threads::RoundTimer;

/// The task then lets others run, because a turn can encode a snapshot for each session.
const MAX_TURN_DURATION: Duration = Duration::from_millis(1);
/// The timer's delay while no session has a deadline.
const IDLE_DELAY: Duration = Duration::from_secs(3600);

/// How many sessions are loaded into the cache together.
const PREFETCH_COUNT: usize = 16;

type Task = Box<ConnectionTask<ProxiedSocket>>;

/// The task ends once the last clone is gone, of which each socket has one.
#[derive(Clone)]
pub struct ProxiedSessions(mpsc::UnboundedSender<Task>);

impl ProxiedSessions {
    pub fn start(server: &Arc<Server>, uplink: Uplink, round_timer: Arc<RoundTimer>) -> Self {
        let (sender, admitted) = mpsc::unbounded_channel();
        server.runtime.spawn(serve_sessions(server.clone(), uplink, round_timer, admitted));
        Self(sender)
    }

    pub fn create_socket(&self, stream: Stream) -> ProxiedSocket {
        ProxiedSocket { stream, sessions: self.clone() }
    }
}

pub struct ProxiedSocket {
    stream: Stream,
    sessions: ProxiedSessions,
}

impl SessionSocket for ProxiedSocket {
    async fn serve_connection(task: Task, _: &Server, _: Option<OwnedSemaphorePermit>) {
        // This fails only when the runtime shuts down.
        let _ = task.get_socket().sessions.0.clone().send(task);
    }

    /// A proxy's word that it has passed bytes on is worth nothing.
    fn read_send_progress(&self) -> Option<SendProgress> {
        None
    }

    fn enable_records(&self) -> bool {
        self.stream.enable_records()
    }

    fn send_record(&self, sealed: &SealedPayload, tag: Tag) -> bool {
        self.stream.send_record(sealed, tag)
    }
}

impl AsyncRead for ProxiedSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for ProxiedSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}

#[derive(Clone, Copy)]
struct Wakeup {
    stream_id: StreamId,
    is_from_stream: bool,
}

#[derive(Default)]
struct WakeupQueue {
    wakeups: Mutex<Vec<Wakeup>>,
    task: AtomicWaker,
}

struct SessionWaker(Wakeup, Arc<WakeupQueue>);

impl Wake for SessionWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.1.wakeups.lock().push(self.0);
        self.1.task.wake();
    }
}

struct Member<'a> {
    task: Task,
    blocked_report: BlockedReport<'a>,
    waker: Waker,
    stream_waker: Waker,
}

struct Members<'a> {
    server: &'a Arc<Server>,
    /// A proxy chooses the keys, so the hash function has to resist collisions.
    members: HashMap<StreamId, Member<'a>>,
    queue: Arc<WakeupQueue>,
    /// No member's deadline is earlier.
    deadline: Instant,
}

async fn serve_sessions(
    server: Arc<Server>,
    uplink: Uplink,
    round_timer: Arc<RoundTimer>,
    mut admitted: mpsc::UnboundedReceiver<Task>,
) {
    let (queue, deadline) = (Arc::<WakeupQueue>::default(), Instant::now() + IDLE_DELAY);
    let mut members = Members { server: &server, members: HashMap::new(), queue, deadline };
    let (mut sealer, mut timer) = (Sealer::new(rand::random()), pin!(sleep_until(deadline.into())));
    let mut wakeups = Vec::new().into_iter();
    poll_fn(|context| {
        members.queue.task.register(context.waker());
        while let Poll::Ready(task) = admitted.poll_recv(context) {
            let Some(task) = task else { return Poll::Ready(()) };
            members.add_member(task);
        }
        let reports = uplink.take_reports(context.waker());
        let mut turn = Turn::new(&server, Some(&mut sealer));
        reports.iter().for_each(|report| members.handle_report(&mut turn, &uplink, report));
        if wakeups.len() == 0 {
            wakeups = std::mem::take(&mut *members.queue.wakeups.lock()).into_iter();
        }
        if wakeups.len() > 0 {
            round_timer.record_activity(turn.now);
        } else if !reports.is_empty() {
            uplink.flush_output();
        }
        // Only the turn of a stream reads the clock.
        let ends_at = turn.now + MAX_TURN_DURATION;
        for index in 0.. {
            if turn.now >= ends_at {
                break;
            } else if index % PREFETCH_COUNT == 0 {
                members.prefetch_members(wakeups.as_slice().iter().map(|it| it.stream_id));
            }
            let Some(wakeup) = wakeups.next() else { break };
            members.run_member(&mut turn, wakeup.stream_id, |task, turn| {
                if wakeup.is_from_stream {
                    task.mark_stream_ready();
                    turn.now = Instant::now();
                }
                Ok(())
            });
        }
        if turn.now >= members.deadline {
            members.handle_timeout(&mut turn);
        }
        if timer.deadline() != members.deadline.into() || timer.is_elapsed() {
            timer.as_mut().reset(members.deadline.into());
        }
        let has_wakeups = wakeups.len() > 0 || !members.queue.wakeups.lock().is_empty();
        if timer.as_mut().poll(context).is_ready() || has_wakeups {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    })
    .await
}

impl Members<'_> {
    fn add_member(&mut self, task: Task) {
        let stream_id = task.get_socket().stream.id();
        let [waker, stream_waker] = [false, true].map(|is_from_stream| {
            Waker::from(Arc::new(SessionWaker(
                Wakeup { stream_id, is_from_stream },
                self.queue.clone(),
            )))
        });
        stream_waker.wake_by_ref();
        self.members.insert(stream_id, Member { task, blocked_report: None, waker, stream_waker });
    }

    /// Starts to load the first [`PREFETCH_COUNT`] of `stream_ids`, whose memory is cold.
    fn prefetch_members(&self, stream_ids: impl Iterator<Item = StreamId>) {
        let mut found = stream_ids.filter_map(|stream_id| self.members.get(&stream_id)).fuse();
        let members = [(); PREFETCH_COUNT].map(|()| found.next());
        for Member { task, waker, .. } in members.iter().flatten() {
            prefetch_bytes(&**task, size_of_val(&**task));
            prefetch_waker(waker);
        }
        members.iter().flatten().for_each(|it| prefetch_shared(Arc::as_ptr(it.task.mailbox())));
    }

    fn handle_report(&mut self, turn: &mut Turn<'_>, uplink: &Uplink, merged: &MergedReport) {
        for stream_ids in merged.stream_ids.chunks(PREFETCH_COUNT) {
            self.prefetch_members(stream_ids.iter().copied());
        }
        let compute_mac = |stream_id, report: &[u8]| {
            self.members.get(&stream_id)?.task.connection().compute_report_mac(report)
        };
        match merged.verify(compute_mac) {
            Verdict::Accept(report) => {
                // Not the guard, because a member that reads its stream takes the same lock.
                let proxies = self.server.proxies.read().clone();
                let replica = get_replica_status(self.server, &proxies);
                for &stream_id in &merged.stream_ids {
                    self.run_member(turn, stream_id, |task, turn| {
                        task.handle_report(turn, report, replica)
                    });
                }
            }
            Verdict::Split => uplink.request_split(merged.id),
            Verdict::Close(stream_id) => {
                self.run_member(turn, stream_id, |_, _| Err(CloseReason::InvalidReport.into()))
            }
        }
    }

    fn handle_timeout(&mut self, turn: &mut Turn<'_>) {
        self.deadline = turn.now + IDLE_DELAY;
        let mut due_ids = Vec::new();
        for (&stream_id, member) in &self.members {
            match member.task.poll_timeout(&member.blocked_report) {
                Some(time) if time <= turn.now => due_ids.push(stream_id),
                time => self.deadline = self.deadline.min(time.unwrap_or(self.deadline)),
            }
        }
        for stream_id in due_ids {
            // A message may be waiting in the stream.
            self.run_member(turn, stream_id, |task, _| {
                task.mark_stream_ready();
                Ok(())
            });
            self.run_member(turn, stream_id, |task, turn| task.handle_timeout(turn.now));
        }
    }

    /// Runs `handle_input` on the member, if it exists, and then does all that it can.
    fn run_member(
        &mut self,
        turn: &mut Turn<'_>,
        stream_id: StreamId,
        handle_input: impl FnOnce(&mut Task, &mut Turn<'_>) -> anyhow::Result<()>,
    ) {
        let Some(member) = self.members.get_mut(&stream_id) else { return };
        let Member { task, blocked_report, waker, stream_waker } = member;
        let result = handle_input(task, turn).and_then(|()| {
            let [mut context, mut stream_context] =
                [&*waker, &*stream_waker].map(Context::from_waker);
            task.exchange_messages(
                self.server,
                turn,
                blocked_report,
                &mut context,
                &mut stream_context,
            )
        });
        self.deadline =
            self.deadline.min(task.poll_timeout(blocked_report).unwrap_or(self.deadline));
        if let Err(reason) = result
            && let Some(member) = self.members.remove(&stream_id)
        {
            let connection = member.task.connection();
            if connection.needs_check_after_close() {
                self.server.closed_sessions.lock().push(connection.node_id());
            }
            let (closed, server) = (member.task.close(&reason), self.server.clone());
            tokio::spawn(async move { closed.report_offline(&server).await });
        }
    }
}
