//! The path of datagrams from the UDP socket into the data plane.
//!
//! A node handles light traffic within one turn. Bulk traffic passes through stages that overlap:
//!
//! 1. One job at a time reads the socket, sheds overload and fills batches.
//! 2. The node's turn attaches the keys.
//! 3. Jobs decrypt the batches in parallel.
//! 4. The node's turn takes the batches in their original order, and filters and delivers them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use ceview_tunnel::{Backlog, DatagramBatch, DecryptedBatch, LoadShedder};
use parking_lot::Mutex;

use super::bulk::{BulkDetector, MIN_BULK_BYTE_COUNT};
use super::{BUFFERS, NodeTask, TurnContext};
use crate::platform::DatagramSocket;
use crate::scheduler::{JobResults, WorkClass};
use crate::udp::ReceiveBuffer;
use crate::wakers::Source;

/// Bound the time for which an update waits behind a turn.
const MAX_DATAGRAMS_PER_TURN: usize = 256;
const MAX_RESULTS_PER_TURN: usize = 16;

const JOB_BYTE_COUNT: usize = 250 << 10;
/// A batch is full only after the datagram that passes `JOB_BYTE_COUNT`.
const BATCH_CAPACITY: usize = JOB_BYTE_COUNT + 2048;
/// With this many decryptions pending, datagrams wait in the socket.
const MAX_JOB_COUNT: usize = 16;

/// Batches wait for jobs and turns after the socket, where [`LoadShedder`] no longer sees their age.
/// They include handshake messages, so this is its limit for those.
const MAX_BATCH_AGE: Duration = Duration::from_secs(2);

/// How long the socket's buffer stays small after an overrun.
const BACKLOG_LIMIT_TIME: Duration = Duration::from_secs(10);

type SharedSocket = Mutex<Option<Arc<dyn DatagramSocket>>>;

#[derive(Default)]
pub(super) struct ReceiveState {
    pub decryptions: JobResults<Decryption>,
    /// Has one job at most.
    reads: JobResults<Reception>,
    /// The socket of the job in `reads`. Taking it back lets the socket close with the node.
    shared_socket: Option<Arc<SharedSocket>>,
    /// The socket has datagrams, and is read when a job ends.
    is_read_due: bool,
    /// A job has found a backlog of small datagrams, which the node reads itself once the jobs end.
    /// A job reads once each time that it has passed the host's queue, and a turn reads many times.
    is_bulk_ending: bool,
    bulk: BulkDetector,
    backlog_limited_until: Option<Instant>,
    shedder: Option<Box<LoadShedder>>,
}

impl ReceiveState {
    pub fn is_idle(&self) -> bool {
        self.reads.count_pending() + self.decryptions.count_pending() == 0
    }
}

impl Drop for ReceiveState {
    fn drop(&mut self) {
        self.shared_socket.iter().for_each(|socket| *socket.lock() = None);
    }
}

pub(super) struct Decryption {
    batch: DecryptedBatch,
    read_at: Instant,
}

impl Decryption {
    /// Returns the batch, or its number of datagrams if it is too old at `now`.
    fn check_age(self, now: Instant) -> Result<DecryptedBatch, usize> {
        match now <= self.read_at + MAX_BATCH_AGE {
            true => Ok(self.batch),
            false => Err(self.batch.count_datagrams()),
        }
    }
}

/// One read of the socket.
#[derive(Default)]
struct Reception {
    /// `None` while the socket has no backlog.
    shedder: Option<Box<LoadShedder>>,
    is_port_congested: bool,
    shed_count: u64,
    has_backlog: bool,
    byte_count: usize,
    /// Each with the time of the read.
    batches: Vec<(DatagramBatch, Instant)>,
}

impl Reception {
    /// Iterates over the datagrams in `buffer` that the node has time for.
    fn admit_datagrams<'a>(
        &mut self,
        buffer: &'a ReceiveBuffer,
    ) -> impl Iterator<Item = (SocketAddr, &'a [u8])> {
        let is_congested = buffer.is_congested() || self.is_port_congested;
        (self.has_backlog, self.byte_count) = (buffer.is_full(), buffer.count_bytes());
        self.shedder =
            (is_congested || self.has_backlog).then(|| self.shedder.take().unwrap_or_default());
        let backlog = self.shedder.is_some().then(|| Backlog {
            read_at: Instant::now(),
            delay: buffer.measure_delay(),
            is_congested,
        });
        buffer.iter_datagrams().filter(move |&(source, bytes)| {
            let is_shed = (self.shedder.as_mut().zip(backlog))
                .is_some_and(|(shedder, backlog)| !shedder.admit_datagram(source, bytes, backlog));
            self.shed_count += u64::from(is_shed);
            !is_shed
        })
    }

    fn fill_batches(&mut self, buffer: &ReceiveBuffer) {
        let mut batches = Vec::<DatagramBatch>::new();
        for (source, bytes) in self.admit_datagrams(buffer) {
            let batch = match batches.last_mut() {
                Some(batch) if batch.count_bytes() < JOB_BYTE_COUNT => batch,
                _ => batches.push_mut(DatagramBatch::with_capacity(
                    BATCH_CAPACITY.min(buffer.count_bytes()),
                )),
            };
            batch.push_datagram(source, bytes);
        }
        let read_at = Instant::now();
        self.batches = batches.into_iter().map(|batch| (batch, read_at)).collect();
    }
}

impl NodeTask {
    pub(super) fn poll_socket(&mut self, turn: &mut TurnContext<'_>, buffer: &mut ReceiveBuffer) {
        self.poll_relay_streams(turn);
        let mut datagram_count = 0;
        while datagram_count < MAX_DATAGRAMS_PER_TURN {
            // A datagram must not overtake those in a job.
            self.receive.is_read_due = !self.receive.is_idle();
            if self.receive.is_read_due {
                return self.start_due_read();
            }
            let context = &mut self.wakers.get_context(Source::Socket);
            if self.socket.poll_receive(context, buffer).is_pending() {
                return;
            }
            let mut reception = self.start_reception();
            let sources = buffer.iter_datagrams().map(|(source, _)| source);
            if self.receive.bulk.record_batch(buffer.count_bytes(), sources)
                && self.host.is_parallel
            {
                reception.fill_batches(buffer);
            } else {
                for (source, bytes) in reception.admit_datagrams(buffer) {
                    self.node.handle_datagram(source, bytes, turn.now, turn.output);
                }
            }
            self.finish_reception(reception, turn.now.instant);
            if !buffer.is_full() {
                return;
            }
            datagram_count += buffer.iter_datagrams().count();
            self.flush_output(turn);
        }
        self.wakers.mark_ready(Source::Socket);
    }

    pub(super) fn take_decrypted_batches(&mut self, turn: &mut TurnContext<'_>) {
        for _ in 0..MAX_RESULTS_PER_TURN {
            if let Some(reception) = self.receive.reads.take_result() {
                self.receive.is_read_due |= reception.has_backlog;
                self.receive.is_bulk_ending =
                    reception.has_backlog && reception.byte_count < MIN_BULK_BYTE_COUNT;
                self.finish_reception(reception, turn.now.instant);
            }
            self.start_due_read();
            let Some(decryption) = self.receive.decryptions.take_result() else { return };
            match decryption.check_age(turn.now.instant) {
                Ok(batch) => self.node.handle_batch(batch, turn.now, turn.output),
                Err(datagram_count) => self.drops.overload += datagram_count as u64,
            }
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
            match frame {
                Some(frame) => self.node.handle_stream_frame(relay, &frame, turn.now, turn.output),
                None => self.node.handle_stream_end(relay, turn.now, turn.output),
            }
        }
        self.wakers.mark_ready(Source::Socket);
    }

    fn start_due_read(&mut self) {
        let ReceiveState { reads, decryptions, is_read_due, is_bulk_ending, .. } =
            &mut self.receive;
        if *is_bulk_ending {
            if decryptions.count_pending() == 0 {
                (*is_bulk_ending, *is_read_due) = (false, false);
                self.wakers.mark_ready(Source::Socket);
            }
            return;
        }
        let can_start = reads.count_pending() == 0 && decryptions.count_pending() < MAX_JOB_COUNT;
        if !(can_start && self.handover.is_none() && std::mem::take(is_read_due)) {
            return;
        }
        let share_socket = || Arc::new(Mutex::new(Some(self.socket.clone())));
        let socket = self.receive.shared_socket.get_or_insert_with(share_socket).clone();
        let (mut reception, socket_waker) =
            (self.start_reception(), self.wakers.clone_waker(Source::Socket));
        let job = move || {
            BUFFERS.with_borrow_mut(|(_, buffer)| {
                if let Some(socket) = &*socket.lock()
                    && socket
                        .poll_receive(&mut Context::from_waker(&socket_waker), buffer)
                        .is_ready()
                {
                    reception.fill_batches(buffer);
                }
            });
            reception
        };
        let (scheduler, waker) =
            (self.host.get_job_scheduler(), self.wakers.clone_waker(Source::Jobs));
        self.receive.reads.spawn_job(scheduler, WorkClass::Packets, waker, job);
    }

    fn start_reception(&mut self) -> Reception {
        let (shedder, is_port_congested) = (self.receive.shedder.take(), self.is_port_congested());
        Reception { shedder, is_port_congested, ..Reception::default() }
    }

    fn finish_reception(&mut self, reception: Reception, now: Instant) {
        let limited_until = &mut self.receive.backlog_limited_until;
        if reception.shedder.as_ref().is_some_and(|shedder| shedder.is_overrun()) {
            if limited_until.replace(now + BACKLOG_LIMIT_TIME).is_none() {
                self.socket.limit_backlog(true);
            }
        } else if limited_until.take_if(|deadline| *deadline <= now).is_some() {
            self.socket.limit_backlog(false);
        }
        if reception.has_backlog {
            self.node.record_socket_backlog(now);
        }
        self.receive.shedder = reception.shedder;
        self.drops.overload += reception.shed_count;
        let Some(data_plane) = self.node.data_plane() else { return };
        for (mut batch, read_at) in reception.batches {
            data_plane.attach_keys(&mut batch);
            let (scheduler, waker) =
                (self.host.get_job_scheduler(), self.wakers.clone_waker(Source::Jobs));
            let job = move || Decryption { batch: batch.decrypt_datagrams(), read_at };
            self.receive.decryptions.spawn_job(scheduler, WorkClass::Packets, waker, job);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batch_that_has_waited_too_long_since_its_read_is_discarded() {
        let mut buffer = ReceiveBuffer::default();
        (0..3).for_each(|_| buffer.push_datagram(([127, 0, 0, 1], 7).into(), &[0; 100]));
        for (age, expected) in [(MAX_BATCH_AGE / 2, Ok(3)), (MAX_BATCH_AGE * 2, Err(3))] {
            let mut reception = Reception::default();
            reception.fill_batches(&buffer);
            let (batch, read_at) = reception.batches.remove(0);
            let result =
                Decryption { batch: batch.decrypt_datagrams(), read_at }.check_age(read_at + age);
            assert_eq!(result.map(|batch| batch.count_datagrams()), expected, "age={age:?}");
        }
    }
}
