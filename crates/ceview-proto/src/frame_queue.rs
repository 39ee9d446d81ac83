//! The frames that wait for a relay's TLS connection, in one queue for each flow.
//!
//! The flow that has sent the fewest bytes goes next, so a transfer that saturates the connection delays
//! only itself (`journal/bugs/saturated-relay-connection.md`).

use std::collections::hash_map::Entry;
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, SemaphorePermit};

use crate::relay_tls::{MAX_FRAME_SIZE, TIMESTAMP_SIZE};
use crate::stream_age::MAX_FRAME_AGE;

/// A frame that has waited this long is dropped, so that the flows inside a slow connection see loss.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(500);
/// Frames up to this size hold acknowledgements, short requests, handshakes and probes. They outlive
/// [`MAX_QUEUE_DELAY`], because an agent of release 0.4.0 sends them in one flow with its transfers.
const MAX_SMALL_FRAME_SIZE: usize = 320;
/// The expired frames that a flow sends in a row, so that a flood of small ones lets current ones pass.
const MAX_EXPIRED_COUNT: usize = 32;
pub(crate) const MAX_QUEUE_LENGTH: usize = 512;
/// Only small frames take these further entries.
const SMALL_FRAME_QUEUE_LENGTH: usize = 64;
/// Each connection may hold this many frames. Further ones count against [`SHARED_CAPACITY`].
const RESERVED_QUEUE_LENGTH: usize = 16;
/// Bounds the frames that all stalled connections of a process hold.
static SHARED_CAPACITY: Semaphore = Semaphore::const_new(16_384);

struct QueuedFrame {
    bytes: Box<[u8]>,
    queued_at: Instant,
    _permit: Option<SemaphorePermit<'static>>,
}

#[derive(Default)]
struct Flow {
    frames: VecDeque<QueuedFrame>,
    expired_count: usize,
}

#[derive(Default)]
struct Queues {
    flows: HashMap<u64, Flow>,
    /// Each of `flows`, after its position. That advances by the bytes which the flow sends.
    schedule: BTreeSet<(u64, u64)>,
    /// That of the flow which sent last. A new flow starts here.
    position: u64,
    frame_count: usize,
    is_closed: bool,
}

impl Queues {
    fn push_frame(&mut self, flow: u64, bytes: &[u8], queued_at: Instant) -> bool {
        let extra_length =
            if bytes.len() <= MAX_SMALL_FRAME_SIZE { SMALL_FRAME_QUEUE_LENGTH } else { 0 };
        let needs_permit = self.frame_count >= RESERVED_QUEUE_LENGTH;
        let permit = needs_permit.then(|| SHARED_CAPACITY.try_acquire()).transpose();
        let _permit = match permit {
            Ok(permit) if self.frame_count < MAX_QUEUE_LENGTH + extra_length => permit,
            _ => match self.evict_frame(flow) {
                Some(evicted) => evicted._permit,
                None => return false,
            },
        };
        let entry = self.flows.entry(flow);
        if let Entry::Vacant(_) = entry {
            self.schedule.insert((self.position, flow));
        }
        entry.or_default().frames.push_back(QueuedFrame {
            bytes: bytes.into(),
            queued_at,
            _permit,
        });
        self.frame_count += 1;
        true
    }

    /// Removes the newest frame of the longest flow, if that is longer than `flow` will be.
    fn evict_frame(&mut self, flow: u64) -> Option<QueuedFrame> {
        let own_length = self.flows.get(&flow).map_or(0, |it| it.frames.len());
        let longest = self.flows.values_mut().max_by_key(|it| it.frames.len());
        let frame = longest.filter(|it| it.frames.len() > own_length + 1)?.frames.pop_back()?;
        self.frame_count -= 1;
        Some(frame)
    }

    /// The time before `connected_at` does not count as delay.
    fn pop_frame(&mut self, connected_at: Instant, now: Instant) -> Option<Box<[u8]>> {
        while let Some((position, number)) = self.schedule.pop_first() {
            let flow = self.flows.get_mut(&number).expect("each scheduled flow has a queue");
            while let Some(QueuedFrame { bytes, queued_at, .. }) = flow.frames.pop_front() {
                self.frame_count -= 1;
                let is_expired = now >= queued_at.max(connected_at) + MAX_QUEUE_DELAY;
                flow.expired_count = if is_expired { flow.expired_count } else { 0 };
                let is_exempt = bytes.len() <= MAX_SMALL_FRAME_SIZE
                    && now < queued_at + MAX_FRAME_AGE
                    && flow.expired_count < MAX_EXPIRED_COUNT;
                if !is_expired || is_exempt {
                    flow.expired_count += usize::from(is_expired);
                    // An empty flow keeps its position until its next turn, or it could always go first.
                    self.schedule.insert((position + bytes.len() as u64, number));
                    self.position = position;
                    return Some(bytes);
                }
            }
            self.flows.remove(&number);
        }
        self.flows.shrink_to(RESERVED_QUEUE_LENGTH);
        None
    }
}

#[derive(Default)]
struct Shared {
    queues: Mutex<Queues>,
    has_changed: Notify,
}

/// Dropping it ends the connection.
pub struct FrameSender(Arc<Shared>);

/// The frames that wait for one connection.
pub struct FrameQueue(Arc<Shared>);

pub fn create_frame_queue() -> (FrameSender, FrameQueue) {
    let shared = Arc::<Shared>::default();
    (FrameSender(shared.clone()), FrameQueue(shared))
}

impl FrameSender {
    /// Returns whether the [`FrameQueue`] has been dropped.
    pub fn is_closed(&self) -> bool {
        self.0.queues.lock().is_closed
    }

    /// Like [`Self::send_in_flow`], for the connection's own frames.
    pub fn send_frame(&self, frame: &[u8]) -> bool {
        self.send_in_flow(frame, 0)
    }

    /// Queues `frame` behind the others of `flow`, without waiting. Returns false if it was dropped.
    pub fn send_in_flow(&self, frame: &[u8], flow: u64) -> bool {
        let mut queues = self.0.queues.lock();
        let is_queued = (TIMESTAMP_SIZE + 1..=MAX_FRAME_SIZE).contains(&frame.len())
            && !queues.is_closed
            && queues.push_frame(flow, frame, Instant::now());
        drop(queues);
        self.0.has_changed.notify_one();
        is_queued
    }
}

impl Drop for FrameSender {
    fn drop(&mut self) {
        self.0.queues.lock().is_closed = true;
        self.0.has_changed.notify_one();
    }
}

impl FrameQueue {
    /// Waits until the queue holds a frame. Returns false once it is empty and the sender is dropped.
    pub(crate) async fn wait_for_frame(&mut self) -> bool {
        loop {
            let Queues { frame_count, is_closed, .. } = *self.0.queues.lock();
            if frame_count > 0 || is_closed {
                return frame_count > 0;
            }
            self.0.has_changed.notified().await;
        }
    }

    /// Returns whether [`Self::pop_frame`] would return a small frame that has not expired.
    pub(crate) fn is_next_frame_small(&self) -> bool {
        let queues = self.0.queues.lock();
        let next = queues.schedule.iter().find_map(|(_, flow)| queues.flows[flow].frames.front());
        next.is_some_and(|it| {
            it.bytes.len() <= MAX_SMALL_FRAME_SIZE && it.queued_at.elapsed() < MAX_QUEUE_DELAY
        })
    }

    /// Removes the next frame. The time before `connected_at` does not count as its delay.
    pub(crate) fn pop_frame(&mut self, connected_at: Instant) -> Option<Box<[u8]>> {
        self.0.queues.lock().pop_frame(connected_at, Instant::now())
    }
}

impl Drop for FrameQueue {
    fn drop(&mut self) {
        *self.0.queues.lock() = Queues { is_closed: true, ..Queues::default() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the sizes of the frames that leave, if each queued one has this flow, size and age.
    fn list_sent_sizes(frames: impl IntoIterator<Item = (u64, usize, Duration)>) -> Vec<usize> {
        let (mut queues, connected_at) = (Queues::default(), Instant::now());
        let now = connected_at + 2 * MAX_FRAME_AGE;
        for (flow, size, age) in frames {
            queues.push_frame(flow, &vec![0; size], now - age);
        }
        std::iter::from_fn(|| queues.pop_frame(connected_at, now)).map(|it| it.len()).collect()
    }

    #[test]
    fn small_frames_outlive_the_large_ones_of_a_saturated_connection() {
        let (expired, current) = (MAX_QUEUE_DELAY, Duration::ZERO);
        let frames = [(90, MAX_FRAME_AGE), (1300, expired), (100, expired), (1301, current)];
        assert_eq!(list_sent_sizes(frames.map(|(size, age)| (1, size, age))), [100, 1301]);
    }

    #[test]
    fn a_flood_of_small_frames_leaves_room_for_large_ones() {
        let flood = [(1, 100, MAX_QUEUE_DELAY); 500].into_iter();
        let sizes = list_sent_sizes(flood.chain([(1, 1300, Duration::ZERO)]));
        assert_eq!((sizes.len(), sizes.last()), (MAX_EXPIRED_COUNT + 1, Some(&1300)));
    }

    #[test]
    fn a_queue_that_large_frames_have_filled_takes_a_small_one() {
        let (sender, _queue) = create_frame_queue();
        while sender.send_frame(&[0; 1300]) {}
        assert!(sender.send_frame(&[0; 100]));
    }

    #[test]
    fn a_flow_overtakes_one_that_has_filled_the_queue_and_keeps_its_own_order() {
        let flood = [(1, 1300, Duration::ZERO); 2 * MAX_QUEUE_LENGTH].into_iter();
        let request = [1000, 200, 400].map(|size| (2, size, Duration::ZERO));
        let sizes = list_sent_sizes(flood.chain(request));
        assert_eq!(sizes[..5], [1300, 1000, 200, 400, 1300]);
    }

    #[test]
    fn a_flow_that_is_often_empty_gets_no_more_than_its_share() {
        let (mut queues, now) = (Queues::default(), Instant::now());
        (0..10).for_each(|_| assert!(queues.push_frame(2, &[0; 1000], now)));
        let send_one = |_| {
            queues.push_frame(1, &[0; 999], now);
            queues.pop_frame(now, now).unwrap().len()
        };
        assert_eq!((0..10).map(send_one).filter(|&size| size == 1000).count(), 5);
    }
}
