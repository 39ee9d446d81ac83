//! Runs the nodes of a host by class of work.
//!
//! tokio runs tasks in the order in which they wake. A step of a rotation or renumber wakes thousands
//! of nodes at once, and each packet would wait for all of them. Here a node waits in one [`Lane`]
//! for each class of work that it has, and one tokio task for each worker takes turns from the lanes.
//! `journal/host-scheduler.md` has the measurements.

mod lanes;

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tokio::task::{JoinSet, coop};

pub use self::lanes::Lane;
use self::lanes::{Entry, Lanes};

/// A runner then yields, so that tokio polls sockets and timers and runs the applications' tasks.
const TIME_SLICE: Duration = Duration::from_micros(500);

/// A set of the reasons for which a task wakes, one bit each.
pub type Events = u8;

pub trait Task: Send {
    /// Handles a bounded amount of the work behind `events`. Returns `false` if the task has ended.
    fn run_turn(&mut self, events: Events) -> bool;

    /// Returns for how many consecutive turns the task stays at the front of a lane.
    fn get_weight(&self) -> u16;
}

/// Dropping it stops the runners.
pub struct Scheduler {
    queue: Arc<Mutex<Queue>>,
    _runners: JoinSet<()>,
}

struct Queue {
    lanes: Lanes<Arc<Slot>>,
    idle_runners: Vec<Waker>,
}

impl Scheduler {
    /// Spawns `runner_count` tasks on the current runtime.
    pub fn start(runner_count: usize) -> Self {
        let lanes = Lanes::new(Instant::now());
        let queue = Arc::new(Mutex::new(Queue { lanes, idle_runners: Vec::new() }));
        let runners = (0..runner_count).map(|_| coop::unconstrained(run_turns(queue.clone())));
        Self { _runners: runners.collect(), queue }
    }

    /// Returns an empty slot, which collects events until it gets its task.
    pub fn create_slot(&self) -> Arc<Slot> {
        Arc::new(Slot { queue: self.queue.clone(), state: Mutex::default() })
    }
}

impl Drop for Scheduler {
    fn drop(&mut self) {
        // Each queued slot refers back to the queue.
        self.queue.lock().lanes = Lanes::new(Instant::now());
    }
}

async fn run_turns(queue: Arc<Mutex<Queue>>) {
    loop {
        let mut next = Some(wait_for_entry(&queue).await);
        let mut now = Instant::now();
        let slice_end = now + TIME_SLICE;
        while let Some((lane, entry)) = next {
            entry.item.run_lane(lane, entry.queued_at);
            now = Instant::now();
            next = if now < slice_end { queue.lock().lanes.pop_next(now) } else { None };
        }
        if now >= slice_end {
            tokio::task::yield_now().await;
        }
    }
}

async fn wait_for_entry(queue: &Mutex<Queue>) -> (Lane, Entry<Arc<Slot>>) {
    poll_fn(|context| {
        let mut queue = queue.lock();
        let next = queue.lanes.pop_next(Instant::now());
        if next.is_none() {
            queue.idle_runners.push(context.waker().clone());
        }
        next.map_or(Poll::Pending, Poll::Ready)
    })
    .await
}

/// One task and its position in each lane.
pub struct Slot {
    queue: Arc<Mutex<Queue>>,
    state: Mutex<SlotState>,
}

#[derive(Default)]
struct SlotState {
    /// `None` during a turn, before the start and after the end.
    task: Option<Box<dyn Task>>,
    is_closed: bool,
    lanes: [LaneState; Lane::ALL.len()],
}

#[derive(Clone, Copy, Default)]
struct LaneState {
    events: Events,
    position: Position,
    /// The turns since the task last joined the back of the lane.
    turn_count: u16,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Position {
    #[default]
    Absent,
    Queued,
    /// Reached the front during another lane's turn, and runs right after it.
    Due,
}

impl Slot {
    pub fn set_task(self: &Arc<Self>, task: Box<dyn Task>) {
        let mut state = self.state.lock();
        state.task = Some(task);
        self.enqueue_ready_lanes(state, None);
    }

    /// Drops the task, at the latest when its current turn ends.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        let _task = state.task.take();
        // A task may wake itself as it is dropped.
        drop(state);
    }

    pub fn add_events(self: &Arc<Self>, lane: Lane, events: Events) {
        let mut state = self.state.lock();
        state.lanes[lane as usize].events |= events;
        self.enqueue_ready_lanes(state, None);
    }

    /// Runs the turn of `lane`, and then that of each lane that became due meanwhile.
    fn run_lane(self: &Arc<Self>, lane: Lane, queued_at: Instant) {
        let mut state = self.state.lock();
        state.lanes[lane as usize].position = Position::Due;
        let Some(mut task) = state.task.take() else { return };
        // No lane is queued again before the loop ends, so each runs once at most.
        while let Some(due) = state.lanes.iter_mut().find(|it| it.position == Position::Due) {
            let events = std::mem::take(&mut due.events);
            due.position = Position::Absent;
            due.turn_count += 1;
            drop(state);
            let is_running = task.run_turn(events);
            state = self.state.lock();
            if !is_running || state.is_closed {
                return drop(state);
            }
        }
        state.task = Some(task);
        self.enqueue_ready_lanes(state, Some(queued_at));
    }

    /// `previous_queued_at` is set after a turn, which can let the task keep its position.
    fn enqueue_ready_lanes(
        self: &Arc<Self>,
        mut state: MutexGuard<'_, SlotState>,
        previous_queued_at: Option<Instant>,
    ) {
        let SlotState { task: Some(task), lanes, .. } = &mut *state else { return };
        for (lane, lane_state) in Lane::ALL.into_iter().zip(lanes) {
            if lane_state.events == 0 {
                lane_state.turn_count = 0;
            } else if lane_state.position == Position::Absent {
                lane_state.position = Position::Queued;
                let turn_count = lane_state.turn_count;
                let keeps_position = turn_count > 0 && turn_count < task.get_weight();
                let mut queue = self.queue.lock();
                match previous_queued_at.filter(|_| keeps_position) {
                    Some(queued_at) => queue.lanes.push_front(lane, self.clone(), queued_at),
                    None => {
                        lane_state.turn_count = 0;
                        queue.lanes.push_back(lane, self.clone(), Instant::now());
                    }
                }
                let runner = queue.idle_runners.pop();
                drop(queue);
                runner.into_iter().for_each(Waker::wake);
            }
        }
    }
}

#[cfg(test)]
mod tests;
