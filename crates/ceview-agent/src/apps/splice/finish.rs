//! Ends one spliced connection without a silent loss, when the agent at either of its ends stops.
//!
//! Nothing can tell a writer that has finished about a loss, so its stream is delivered. Any other writer
//! gets a reset. Only the writer's own agent can tell the two apart and reset the second in time, so both
//! agents run this module. Each reports its writer's state in a [`StopNotice`], and waits for the other's.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use ceview_stack::{InboundState, StopNotice, TcpStream};
use futures::FutureExt;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, sleep_until, timeout, timeout_at};
use tokio_util::sync::CancellationToken;

use super::endpoint::{CHUNK_SIZE, Endpoint, LocalStream};
use super::handover::UndeliveredStream;
use super::input_progress::{InputProgress, MAX_LOOPBACK_PAUSE, POLL_INTERVAL, Pause};
use super::stop::STALL_TIMEOUT;
use super::{Backlog, DRAIN_TIMEOUT, MeshStream, deliver_output, discard_input};

/// Twice the largest default send buffer of Linux. A writer that sends more had not finished at the stop.
const MAX_WRITER_BUFFER_LENGTH: usize = 8 << 20;
/// Reading more than this of an undecided stream needs one of [`super::StopState::long_read_permits`].
const MAX_SHORT_READ_LENGTH: usize = 1 << 20;
/// How long a stop waits for data whose writer gets a reset in any case.
const INCOMPLETE_STREAM_TIMEOUT: Duration = Duration::from_millis(250);
/// A local reader that takes longer gets its stream from another process.
const LOCAL_DELIVERY_TIMEOUT: Duration = Duration::from_millis(100);
/// The interval between two repetitions of a notice doubles within this range.
const NOTICE_INTERVAL_RANGE: (Duration, Duration) =
    (Duration::from_millis(50), Duration::from_secs(60));
/// Beyond this total, only a stopping agent reads ahead from the mesh, and only streams that have an end.
const MAX_TOTAL_OUTPUT_LENGTH: usize = 128 << 20;
/// Exceeds all buffers on a stream's way, so that only a faulty peer reports a longer stream as finished.
const MAX_FINISHED_OUTPUT_LENGTH: usize = 128 << 20;
/// A peer without notices cannot report an endless stream, so these limits end it.
const MAX_UNDECIDED_OUTPUT_LENGTH: usize = 24 << 20;
const UNDECIDED_OUTPUT_TIMEOUT: Duration = Duration::from_secs(20);
/// Such a peer's writer counts as unfinished once the peer has confirmed a pause of this length.
const MIN_CONFIRMED_PAUSE: Duration = Duration::from_millis(500);
/// Two intervals exceed both that pause and the rate limit of Linux's answers.
const PROBE_INTERVAL: Duration = Duration::from_millis(260);

pub(super) const LATE_INPUT_REASON: &str =
    "the local writer continued after an agent began to stop";

/// What reading ahead has shown about a local writer.
#[derive(Clone, Copy, PartialEq, Eq)]
enum WriterState {
    /// The agent has the whole stream.
    Finished,
    /// The agent has all that was written, and the writer has neither shut down nor closed.
    Idle,
    /// Probably idle, but more data and a FIN can be waiting for a slow link or a retransmission.
    Paused,
    /// More data, and perhaps a FIN, is in the writer's buffers.
    Writing,
}

/// The progress of the stream from the mesh, since its connection began to end.
#[derive(Default)]
struct OutputProgress {
    received_length: usize,
    /// The time for which this agent has been stopping and ready to read.
    poll_duration: Duration,
    /// [`InboundState::drained_at`] at the previous poll.
    drained_at: Option<Instant>,
    /// The sender's first confirmation of a drain since its last backlog.
    paused_at: Option<Instant>,
    is_pause_confirmed: bool,
}

/// Why the agent stops waiting for the stream from the mesh.
#[derive(Debug, PartialEq, Eq)]
enum OutputEnd {
    /// Nothing is on its way, or the writer's agent reports the loss.
    Unfinished,
    /// The writer may have finished.
    Lost(&'static str),
}

impl OutputProgress {
    /// Silence is no pause, because data can be waiting for a retransmission or a paused agent.
    fn record_poll(&mut self, state: InboundState) {
        self.poll_duration += POLL_INTERVAL;
        let is_new = std::mem::replace(&mut self.drained_at, state.drained_at) != state.drained_at;
        // A sender's last segment can be full by chance.
        let backlog_end = state.data_received_at.map(|at| at + MIN_CONFIRMED_PAUSE);
        if state.is_backlogged && state.drained_at < backlog_end {
            self.paused_at = None;
        } else if let Some(drained_at) = state.drained_at.filter(|_| is_new) {
            let paused_at = *self.paused_at.get_or_insert(drained_at);
            self.is_pause_confirmed |= drained_at >= paused_at + MIN_CONFIRMED_PAUSE;
        }
    }

    /// `is_idle` is whether no data had arrived for [`STALL_TIMEOUT`] when the connection began to end.
    fn find_end(&self, notice: Option<StopNotice>, is_idle: bool) -> Option<OutputEnd> {
        match notice {
            Some(StopNotice::Unfinished) => Some(OutputEnd::Unfinished),
            Some(_) => (self.received_length > MAX_FINISHED_OUTPUT_LENGTH)
                .then_some(OutputEnd::Lost("the peer sends more than its buffers can hold")),
            None if self.received_length > MAX_UNDECIDED_OUTPUT_LENGTH
                || self.poll_duration >= UNDECIDED_OUTPUT_TIMEOUT =>
            {
                Some(OutputEnd::Lost("the peer's stream does not end"))
            }
            None if !self.is_pause_confirmed => None,
            None if is_idle && self.received_length == 0 => Some(OutputEnd::Unfinished),
            None => Some(OutputEnd::Lost("the peer's stream has paused without an end")),
        }
    }
}

/// One connection's part of [`super::StopState::output_length`].
struct OutputShare<'a> {
    total_length: &'a AtomicUsize,
    length: usize,
}

impl OutputShare<'_> {
    /// Returns the new total.
    fn set_length(&mut self, length: usize) -> usize {
        let difference = length.wrapping_sub(std::mem::replace(&mut self.length, length));
        self.total_length.fetch_add(difference, Ordering::Relaxed).wrapping_add(difference)
    }
}

impl Drop for OutputShare<'_> {
    fn drop(&mut self) {
        self.set_length(0);
    }
}

/// Keeps a finished connection until its peer has the whole stream, because a stop does not wait for a
/// dropped one.
pub(super) async fn wait_for_delivery(mesh: MeshStream) {
    let announce_stop = async {
        mesh.wait_for_stop().await;
        repeat_notice(&mesh.stream, StopNotice::Finished).await
    };
    let result = tokio::select! {
        biased;
        result = mesh.stop.run_until_stalled(mesh.stream.wait_until_acknowledged()) => result,
        result = announce_stop => result,
    };
    if let Err(error) = result {
        if mesh.stream.get_unacknowledged_length() > 0 {
            mesh.stop.report_failed_delivery(mesh.stream.peer_addr(), &error);
        }
        mesh.stream.abort();
    }
}

/// Ends one connection. `input` is what the agent has read from `local` and not written to `mesh`, and
/// `output` the reverse.
pub(super) async fn finish_connection(
    local: LocalStream,
    mesh: MeshStream,
    [mut input, mut output]: [Backlog; 2],
    has_lost_input: &AtomicBool,
) {
    let (stop, stream, peer) = (&mesh.stop.clone(), &mesh.stream, mesh.stream.peer_addr());
    let find_writer_state = async {
        // A reset can follow at once, and would discard this FIN.
        if local.has_sent_fin() {
            let _ = timeout(INCOMPLETE_STREAM_TIMEOUT, local.wait_until_delivered()).await;
        }
        read_input(&mesh, &local, &mut input, has_lost_input).await
    };
    let is_input_settled = CancellationToken::new();
    let mut share = OutputShare { total_length: &stop.output_length, length: 0 };
    // Output would make a writer that has closed abort its stream, so only a slow one gets it meanwhile.
    let receive_early = async {
        sleep(2 * MAX_LOOPBACK_PAUSE).await;
        receive_output(&mesh, &local, &mut output, &mut share, &is_input_settled).await;
        let _ = output.write_to(&local).await;
        std::future::pending().await
    };
    let writer = tokio::select! {
        biased;
        writer = find_writer_state => writer,
        writer = repeat_notice(stream, StopNotice::Stopping) => writer,
        writer = receive_early => writer,
    };
    local.set_probing(false);
    has_lost_input.fetch_or(!input.is_empty(), Ordering::Relaxed);
    // An idle writer can write and close until its reset, and then never sees that reset.
    let read_length = local.get_read_length();
    let has_late_input = |local: &LocalStream| {
        let has_late_end = has_lost_input.load(Ordering::Relaxed)
            && !local.has_sent_fin()
            && local.has_received_fin();
        writer == WriterState::Idle && (has_late_end || local.has_input_beyond(read_length))
    };
    // The writer's FIN would be the second one, after which no reset is reported.
    let local = if writer == WriterState::Finished || !local.has_sent_fin() {
        Some(local)
    } else {
        let is_late = has_late_input(&local);
        local.reset();
        if is_late {
            stop.report_loss(peer, LATE_INPUT_REASON);
        }
        None
    };
    if writer == WriterState::Writing {
        input = Backlog::default();
    }
    if matches!(writer, WriterState::Paused | WriterState::Writing) {
        stop.report_loss(peer, "the local writer had not finished when an agent stopped");
    }

    let send = send_input(&mesh, &mut input, writer).inspect(|_| is_input_settled.cancel());
    let receive = async {
        let Some(local) = &local else { return };
        receive_output(&mesh, local, &mut output, &mut share, &is_input_settled).await;
        let _ = is_input_settled.run_until_cancelled(output.write_to(local)).await;
    };
    let final_notice = match writer {
        WriterState::Finished => StopNotice::Finished,
        _ => StopNotice::Unfinished,
    };
    let announce_and_discard = async {
        if writer != WriterState::Finished {
            is_input_settled.cancelled().await;
        }
        let Some(local) = local.as_ref().filter(|_| writer != WriterState::Finished) else {
            return repeat_notice(stream, final_notice).await;
        };
        // An application that is blocked in a write does not read.
        tokio::join!(repeat_notice(stream, final_notice), discard_input(local, has_lost_input)).0
    };
    let (send_result, ()) = tokio::select! {
        biased;
        results = futures::future::join(send, receive) => results,
        results = announce_and_discard => results,
    };

    // The notice also acknowledges the peer's FIN. From here on the stack acknowledges nothing.
    stream.send_stop_notice(final_notice);
    stream.abort();
    let is_output_complete = stream.has_received_fin();
    while let Ok(chunk) = stream.read_chunk().await
        && !chunk.is_empty()
    {
        output.append(&chunk);
    }
    let is_input_lost = !input.is_empty() || stream.get_unacknowledged_length() > 0;
    match (writer, &send_result) {
        (WriterState::Finished, Ok(())) => has_lost_input.store(false, Ordering::Relaxed),
        (WriterState::Finished, Err(error)) if is_input_lost => {
            stop.report_failed_delivery(peer, error)
        }
        // The writer can have closed by the time of its reset.
        (WriterState::Idle, Err(error)) if is_input_lost => {
            stop.report_loss(peer, format_args!("the peer has not taken the last data: {error}"))
        }
        _ => {}
    }
    drop((mesh, input));

    let Some(local) = local else { return };
    if is_input_lost || writer == WriterState::Writing {
        // A reset then takes the place of the FIN.
        local.withhold_fin();
    }
    let wait_for_limit = async {
        let wait_for_exit = stop.is_exiting.cancelled().then(|()| sleep(LOCAL_DELIVERY_TIMEOUT));
        // As after any other reset, see `drain_stream`.
        match is_output_complete || writer == WriterState::Finished {
            true => wait_for_exit.await,
            false => _ = timeout(DRAIN_TIMEOUT, wait_for_exit).await,
        }
    };
    let is_delivered = tokio::select! {
        biased;
        () = deliver_output(&local, &mut output, is_output_complete, has_lost_input) => true,
        () = wait_for_limit => false,
    };
    // No log call may come between this check and the reset.
    let is_late = has_late_input(&local);
    if is_delivered || !is_output_complete {
        local.reset();
    } else {
        match UndeliveredStream::new(local, output, has_lost_input.load(Ordering::Relaxed)) {
            Ok(stream) => stop.undelivered.lock().push(stream),
            Err(error) => {
                stop.report_loss(peer, format_args!("cannot keep it for its reader: {error}"))
            }
        }
    }
    if is_late && !is_input_lost {
        stop.report_loss(peer, LATE_INPUT_REASON);
    }
}

/// Sends `notice` at growing intervals. Never returns.
async fn repeat_notice<T>(stream: &TcpStream, notice: StopNotice) -> T {
    let (mut interval, max_interval) = NOTICE_INTERVAL_RANGE;
    loop {
        stream.send_stop_notice(notice);
        sleep(interval).await;
        interval = max_interval.min(2 * interval);
    }
}

/// Appends to `input` what the kernels hold of the stream from `local`, because its FIN can be behind that.
/// A slow stream is passed on to `mesh` meanwhile, so that the peer's stop sees it move.
async fn read_input(
    MeshStream { stream, stop, .. }: &MeshStream,
    local: &LocalStream,
    input: &mut Backlog,
    has_lost_input: &AtomicBool,
) -> WriterState {
    let (queued_length, is_loopback) = (local.get_unread_length(), local.is_loopback());
    let mut progress = InputProgress::new(local.get_receive_counters(), is_loopback);
    local.set_probing(!is_loopback);
    let (mut read_length, mut permit) = (0, None);
    loop {
        if !local.is_readable() {
            match progress.find_pause(read_length) {
                Some(Pause::Idle) => return WriterState::Idle,
                Some(Pause::Unconfirmed) => return WriterState::Paused,
                None => {}
            }
            let poll_at = Instant::now() + POLL_INTERVAL;
            if progress.is_slow() && !input.is_empty() {
                has_lost_input.store(true, Ordering::Relaxed);
                let _ = timeout_at(poll_at, input.write_to(stream)).await;
            }
            sleep_until(poll_at).await;
            progress.record_poll(local.get_receive_counters());
            continue;
        }
        if read_length > queued_length + MAX_WRITER_BUFFER_LENGTH && !local.has_received_fin() {
            return WriterState::Writing;
        }
        if read_length > queued_length + MAX_SHORT_READ_LENGTH && permit.is_none() {
            permit = stop.long_read_permits.acquire().await.ok();
        }
        let Ok(chunk) = local.read_chunk().await else { return WriterState::Idle };
        if chunk.is_empty() {
            return WriterState::Finished;
        }
        input.append(&chunk);
        read_length += chunk.len();
        stop.input_length.fetch_add(chunk.len() as u64, Ordering::Relaxed);
    }
}

/// Returns once the peer has acknowledged `input`, and the FIN if `writer` has finished.
async fn send_input(mesh: &MeshStream, input: &mut Backlog, writer: WriterState) -> io::Result<()> {
    let send = async {
        input.write_to(&mesh.stream).await?;
        if writer == WriterState::Finished {
            mesh.stream.shut_down().await?;
        }
        mesh.stream.wait_until_acknowledged().await
    };
    match writer {
        WriterState::Finished => mesh.stop.run_until_stalled(send).await,
        WriterState::Idle | WriterState::Paused => timeout(INCOMPLETE_STREAM_TIMEOUT, send).await?,
        WriterState::Writing => Ok(()),
    }
}

/// Copies from `mesh` through `output` to `local`, and reads ahead of a slow reader. Returns at the end
/// of the stream, or once `is_input_settled` and no end is to be expected.
async fn receive_output(
    mesh: &MeshStream,
    local: &LocalStream,
    output: &mut Backlog,
    share: &mut OutputShare<'_>,
    is_input_settled: &CancellationToken,
) {
    let (stop, stream) = (&mesh.stop, &mesh.stream);
    let drained_at = stream.get_inbound_state().drained_at;
    let mut progress = OutputProgress { drained_at, ..Default::default() };
    let (mut has_reader, started_at) = (true, Instant::now());
    let mut probe_at = started_at;
    let mut polls = interval(POLL_INTERVAL);
    polls.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        let (state, is_stopping) = (stream.get_inbound_state(), stop.is_stopping.is_cancelled());
        let is_idle = state.data_received_at.is_none_or(|at| at + STALL_TIMEOUT < started_at);
        let end = progress.find_end(state.notice, is_idle).or_else(|| {
            let is_stalled = stop.is_stalled.is_cancelled();
            is_stalled.then_some(OutputEnd::Lost("the peer's stream no longer moves"))
        });
        if is_input_settled.is_cancelled() && (end.is_some() || !has_reader) {
            if let Some(OutputEnd::Lost(reason)) = end.filter(|_| !stream.has_received_fin()) {
                stop.report_loss(stream.peer_addr(), reason);
            }
            return;
        }
        let has_memory = share.set_length(output.bytes.len()) < MAX_TOTAL_OUTPUT_LENGTH
            || (is_stopping && state.notice == Some(StopNotice::Finished));
        let may_read = output.len() < CHUNK_SIZE || (has_memory && end.is_none());
        tokio::select! {
            result = stream.read_chunk(), if may_read => match result {
                Ok(chunk) if !chunk.is_empty() => {
                    progress.received_length += chunk.len();
                    output.append(&chunk);
                }
                _ => return,
            },
            result = output.write_part(local), if !output.is_empty() => {
                if result.is_err() {
                    (has_reader, *output) = (false, Backlog::default());
                }
            }
            _ = polls.tick() => if is_stopping && may_read {
                progress.record_poll(stream.get_inbound_state());
                if end.is_none() && probe_at <= Instant::now() {
                    probe_at = Instant::now() + PROBE_INTERVAL;
                    stream.send_probe();
                }
            } else if !is_stopping {
                polls.reset_after(INCOMPLETE_STREAM_TIMEOUT);
            },
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Records one poll for each time of the latest data, time of the latest drain and `is_backlogged`.
    fn record_polls(polls: &[(Option<u64>, Option<u64>, bool)]) -> OutputProgress {
        let (mut progress, origin) = (OutputProgress::default(), Instant::now());
        let to_instant =
            |time_ms: Option<u64>| time_ms.map(|it| origin + Duration::from_millis(it));
        for &(data_ms, drained_ms, is_backlogged) in polls {
            let (data_received_at, drained_at) = (to_instant(data_ms), to_instant(drained_ms));
            progress.received_length += usize::from(data_ms.is_some());
            let state = InboundState { notice: None, data_received_at, is_backlogged, drained_at };
            progress.record_poll(state);
        }
        progress
    }

    #[test]
    fn only_the_peer_ends_a_stream_that_it_can_report_on() {
        for received_length in [0, 2 * MAX_UNDECIDED_OUTPUT_LENGTH] {
            let progress = OutputProgress {
                received_length,
                poll_duration: 100 * UNDECIDED_OUTPUT_TIMEOUT,
                is_pause_confirmed: true,
                ..Default::default()
            };
            for notice in [StopNotice::Supported, StopNotice::Stopping, StopNotice::Finished] {
                assert_eq!(progress.find_end(Some(notice), true), None, "notice={notice:?}");
            }
            let end = progress.find_end(Some(StopNotice::Unfinished), true);
            assert_eq!(end, Some(OutputEnd::Unfinished));
        }
    }

    #[test]
    fn active_stream_of_a_peer_without_notices_never_ends_silently() {
        let active = || OutputProgress { received_length: 1, ..Default::default() };
        assert_eq!(active().find_end(None, true), None);
        for progress in [
            OutputProgress { received_length: MAX_UNDECIDED_OUTPUT_LENGTH + 1, ..active() },
            OutputProgress { poll_duration: UNDECIDED_OUTPUT_TIMEOUT, ..active() },
            OutputProgress { is_pause_confirmed: true, ..active() },
        ] {
            assert!(matches!(progress.find_end(None, true), Some(OutputEnd::Lost(_))));
        }
    }

    #[test]
    fn idle_connection_ends_only_once_its_peer_has_confirmed_a_pause() {
        assert_eq!(record_polls(&[(None, None, false); 200]).find_end(None, true), None);
        assert_eq!(record_polls(&[(None, Some(0), false); 200]).find_end(None, true), None);
        let progress = record_polls(&[(None, Some(0), false), (None, Some(500), false)]);
        assert_eq!(progress.find_end(None, true), Some(OutputEnd::Unfinished));
    }

    #[test]
    fn backlog_restarts_a_pause_until_a_later_drain_disproves_it() {
        let polls = [
            (Some(0), Some(10), false),
            (Some(600), Some(610), true),
            (Some(700), Some(710), false),
            (Some(1200), Some(1210), true),
            (Some(1200), Some(1700), true),
            (Some(1200), Some(2200), true),
        ];
        assert!(!record_polls(&polls[..5]).is_pause_confirmed);
        assert!(record_polls(&polls).is_pause_confirmed);
    }

    /// A kernel's finished stream on a slow link looks like an endless one.
    #[test]
    #[should_panic(expected = "the peer's stream does not end")]
    fn moving_stream_of_a_peer_without_notices_is_received_to_its_end() {
        let polls = Vec::from_iter((0..1500).map(|index| (Some(20 * index), None, true)));
        assert_eq!(record_polls(&polls).find_end(None, false), None);
    }
}
