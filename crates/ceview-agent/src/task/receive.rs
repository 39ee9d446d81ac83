//! The path of datagrams from the UDP socket into the data plane.
//!
//! 1. The node's turn reads the socket, sheds overload and looks up the keys.
//! 2. It decrypts the datagrams itself, or for bulk traffic starts jobs that run in parallel.
//! 3. A later turn takes the results in the order of the jobs, and filters and delivers the packets.

use std::task::Poll;

use ceview_tunnel::{DatagramBatch, DecryptedBatch, LoadShedder};

use super::{NodeTask, TurnContext};
use crate::scheduler::{JobResults, WorkClass};
use crate::udp::ReceiveBuffer;
use crate::wakers::Source;

/// Bound the time for which an update waits behind a turn.
const MAX_DATAGRAMS_PER_TURN: usize = 256;
const MAX_RESULTS_PER_TURN: usize = 16;

/// Less than this is encrypted or decrypted faster than another worker wakes.
pub(super) const MIN_PARALLEL_BYTE_COUNT: usize = 16 << 10;
const JOB_BYTE_COUNT: usize = 120 << 10;
/// A batch is full only after the datagram that passes `JOB_BYTE_COUNT`.
const BATCH_CAPACITY: usize = JOB_BYTE_COUNT + 2048;
/// With this many jobs pending, datagrams wait in the socket.
const MAX_JOB_COUNT: usize = 24;

#[derive(Default)]
pub(super) struct ReceiveState {
    pub jobs: JobResults<DecryptedBatch>,
    /// The socket is read again when a job ends.
    is_paused: bool,
    /// `None` while the socket has no backlog.
    shedder: Option<Box<LoadShedder>>,
}

impl NodeTask {
    pub(super) fn poll_socket(&mut self, turn: &mut TurnContext<'_>, buffer: &mut ReceiveBuffer) {
        self.poll_relay_streams(turn);
        let mut datagram_count = 0;
        while datagram_count < MAX_DATAGRAMS_PER_TURN {
            self.receive.is_paused = self.receive.jobs.count_pending() >= MAX_JOB_COUNT;
            let context = &mut self.wakers.get_context(Source::Socket);
            if self.receive.is_paused || self.socket.poll_receive(context, buffer).is_pending() {
                return;
            }
            datagram_count += self.handle_datagrams(turn, buffer);
            if !buffer.is_full() {
                return;
            }
            self.flush_output(turn);
        }
        self.wakers.mark_ready(Source::Socket);
    }

    pub(super) fn take_decrypted_batches(&mut self, turn: &mut TurnContext<'_>) {
        for _ in 0..MAX_RESULTS_PER_TURN {
            let Some(batch) = self.receive.jobs.take_result() else { return };
            if std::mem::take(&mut self.receive.is_paused) {
                self.wakers.mark_ready(Source::Socket);
            }
            self.node.handle_batch(batch, turn.now, turn.output);
            self.flush_output(turn);
        }
        self.wakers.mark_ready(Source::Jobs);
    }

    fn poll_relay_streams(&mut self, turn: &mut TurnContext<'_>) {
        for _ in 0..MAX_DATAGRAMS_PER_TURN {
            let context = &mut self.wakers.get_context(Source::Socket);
            let Poll::Ready((relay, frame)) = self.control.poll_relay_frame(context) else {
                return;
            };
            self.node.handle_stream_frame(relay, &frame, turn.now, turn.output);
        }
        self.wakers.mark_ready(Source::Socket);
    }

    /// Returns the number of datagrams in `buffer`.
    fn handle_datagrams(&mut self, turn: &mut TurnContext<'_>, buffer: &ReceiveBuffer) -> usize {
        let is_congested = buffer.is_congested() || self.is_port_congested();
        let mut shedder = self.receive.shedder.take();
        shedder = (is_congested || buffer.is_full()).then(|| shedder.unwrap_or_default());
        // A datagram must not overtake those in a job.
        let is_parallel = self.receive.jobs.count_pending() > 0
            || (buffer.count_bytes() >= MIN_PARALLEL_BYTE_COUNT
                && self.host.scheduler.is_parallel());
        let (mut batch, mut datagram_count) = (None, 0);
        for (source, bytes) in buffer.iter_datagrams() {
            datagram_count += 1;
            if shedder.as_mut().is_some_and(|it| !it.admit_datagram(source, bytes, is_congested)) {
                self.drops.overload += 1;
            } else if let Some(data_plane) = self.node.data_plane().filter(|_| is_parallel) {
                let create_batch =
                    || DatagramBatch::with_capacity(BATCH_CAPACITY.min(buffer.count_bytes()));
                data_plane.add_to_batch(batch.get_or_insert_with(create_batch), source, bytes);
                self.start_decryption(batch.take_if(|it| it.count_bytes() >= JOB_BYTE_COUNT));
            } else {
                self.node.handle_datagram(source, bytes, turn.now, turn.output);
            }
        }
        self.start_decryption(batch);
        self.receive.shedder = shedder;
        datagram_count
    }

    fn start_decryption(&mut self, batch: Option<DatagramBatch>) {
        let Some(batch) = batch else { return };
        let (scheduler, waker) = (&self.host.scheduler, self.wakers.clone_waker(Source::Jobs));
        let job = || batch.decrypt_datagrams();
        self.receive.jobs.spawn_job(scheduler, WorkClass::Packets, waker, job);
    }
}
