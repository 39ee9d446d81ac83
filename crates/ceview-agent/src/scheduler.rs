//! Runs the nodes of a host by class of work.
//!
//! tokio runs tasks in the order in which they wake. A step of a rotation or renumber wakes thousands
//! of nodes at once, and each packet would wait for all of them. Here a node waits in one queue for
//! each [`WorkClass`] that it has, and one tokio task for each worker takes turns from the queues. A
//! node runs on one worker at a time, and uses the others by adding jobs to the same queues.
//! `journal/host-scheduler.md` has the measurements.

mod jobs;
mod run_queues;

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use tokio::task::{JoinSet, coop};

pub use self::jobs::JobResults;
pub use self::run_queues::WorkClass;
use self::run_queues::{Entry, RunQueues, Turn};

/// A runner then yields, so that tokio polls sockets and timers and runs the applications' tasks.
const TIME_SLICE: Duration = Duration::from_micros(500);

/// A set of the reasons for which a task wakes, one bit each.
pub type Events = u16;

pub trait Task: Send {
    /// Handles a bounded amount of the work behind `events`. Returns `false` if the task has ended.
    /// The task has waited for a worker since `queued_at`.
    fn run_turn(&mut self, events: Events, queued_at: Instant) -> bool;

    /// Returns for how many consecutive turns the task stays at the front of a queue.
    fn get_weight(&self) -> u16;
}

/// Dropping it stops the runners.
pub struct Scheduler {
    queue: Arc<Mutex<Queue>>,
    runners: JoinSet<()>,
}

struct Queue {
    work: RunQueues<Work>,
    idle_runners: Vec<Waker>,
}

enum Work {
    Task(Arc<Slot>),
    Job(Box<dyn FnOnce() + Send>),
}

fn wake_idle_runner(mut queue: MutexGuard<'_, Queue>) {
    let runner = queue.idle_runners.pop();
    drop(queue);
    runner.into_iter().for_each(Waker::wake);
}

impl Scheduler {
    /// Spawns `runner_count` tasks on the current runtime.
    pub fn start(runner_count: usize) -> Self {
        let work = RunQueues::new(runner_count, Instant::now());
        let queue = Arc::new(Mutex::new(Queue { work, idle_runners: Vec::new() }));
        let runners = (0..runner_count).map(|_| coop::unconstrained(run_turns(queue.clone())));
        Self { runners: runners.collect(), queue }
    }

    /// Queues `job` for any runner. Like a turn, it should take well under a millisecond.
    pub fn spawn_job(&self, class: WorkClass, job: impl FnOnce() + Send + 'static) {
        let mut queue = self.queue.lock();
        queue.work.push_back(class, Work::Job(Box::new(job)), Instant::now());
        wake_idle_runner(queue);
    }

    /// Returns an empty slot, which collects events until it gets its task.
    pub fn create_slot(&self) -> Arc<Slot> {
        Arc::new(Slot { queue: self.queue.clone(), state: Mutex::default() })
    }
}

impl Drop for Scheduler {
    fn drop(&mut self) {
        // Each queued slot refers back to the queue.
        let empty = RunQueues::new(self.runners.len(), Instant::now());
        let _work = std::mem::replace(&mut self.queue.lock().work, empty);
    }
}

async fn run_turns(queue: Arc<Mutex<Queue>>) {
    loop {
        let mut next = Some(wait_for_entry(&queue).await);
        let mut now = Instant::now();
        let slice_end = now + TIME_SLICE;
        while let Some((turn, entry)) = next {
            match entry.item {
                Work::Task(slot) => slot.run_class(turn.class, entry.queued_at),
                Work::Job(job) => job(),
            }
            now = Instant::now();
            let work = &mut queue.lock().work;
            work.record_turn(turn, now);
            next = if now < slice_end { work.pop_next(now) } else { None };
        }
        if now >= slice_end {
            tokio::task::yield_now().await;
        }
    }
}

async fn wait_for_entry(queue: &Mutex<Queue>) -> (Turn, Entry<Work>) {
    poll_fn(|context| {
        let mut queue = queue.lock();
        let next = queue.work.pop_next(Instant::now());
        if next.is_none() {
            queue.idle_runners.push(context.waker().clone());
        }
        next.map_or(Poll::Pending, Poll::Ready)
    })
    .await
}

/// One task and its position in each queue.
pub struct Slot {
    queue: Arc<Mutex<Queue>>,
    state: Mutex<SlotState>,
}

#[derive(Default)]
struct SlotState {
    /// `None` during a turn, before the start and after the end.
    task: Option<Box<dyn Task>>,
    is_closed: bool,
    classes: [ClassState; WorkClass::ALL.len()],
}

#[derive(Clone, Copy, Default)]
struct ClassState {
    events: Events,
    position: Position,
    /// The turns since the task last joined the back of the queue.
    turn_count: u16,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Position {
    #[default]
    Absent,
    Queued,
    /// Reached the front during another class's turn, and runs right after it.
    Due,
}

impl Slot {
    pub fn set_task(self: &Arc<Self>, task: Box<dyn Task>) {
        let mut state = self.state.lock();
        state.task = Some(task);
        self.enqueue_ready_classes(state, None);
    }

    /// Drops the task, at the latest when its current turn ends.
    pub fn close(&self) {
        let mut state = self.state.lock();
        state.is_closed = true;
        let _task = state.task.take();
        // A task may wake itself as it is dropped.
        drop(state);
    }

    pub fn add_events(self: &Arc<Self>, class: WorkClass, events: Events) {
        let mut state = self.state.lock();
        state.classes[class as usize].events |= events;
        self.enqueue_ready_classes(state, None);
    }

    /// Runs the turn of `class`, and then that of each class that became due meanwhile.
    fn run_class(self: &Arc<Self>, class: WorkClass, queued_at: Instant) {
        let mut state = self.state.lock();
        state.classes[class as usize].position = Position::Due;
        let Some(mut task) = state.task.take() else { return };
        // No class is queued again before the loop ends, so each runs once at most.
        while let Some(due) = state.classes.iter_mut().find(|it| it.position == Position::Due) {
            let events = std::mem::take(&mut due.events);
            due.position = Position::Absent;
            due.turn_count += 1;
            drop(state);
            let is_running = task.run_turn(events, queued_at);
            state = self.state.lock();
            if !is_running || state.is_closed {
                return drop(state);
            }
        }
        state.task = Some(task);
        self.enqueue_ready_classes(state, Some(queued_at));
    }

    /// `previous_queued_at` is set after a turn, which can let the task keep its position.
    fn enqueue_ready_classes(
        self: &Arc<Self>,
        mut state: MutexGuard<'_, SlotState>,
        previous_queued_at: Option<Instant>,
    ) {
        let SlotState { task: Some(task), classes, .. } = &mut *state else { return };
        for (class, class_state) in WorkClass::ALL.into_iter().zip(classes) {
            if class_state.events == 0 {
                class_state.turn_count = 0;
            } else if class_state.position == Position::Absent {
                class_state.position = Position::Queued;
                let turn_count = class_state.turn_count;
                let keeps_position = turn_count > 0 && turn_count < task.get_weight();
                let (mut queue, item) = (self.queue.lock(), Work::Task(self.clone()));
                match previous_queued_at.filter(|_| keeps_position) {
                    Some(queued_at) => queue.work.push_front(class, item, queued_at),
                    None => {
                        class_state.turn_count = 0;
                        queue.work.push_back(class, item, Instant::now());
                    }
                }
                wake_idle_runner(queue);
            }
        }
    }
}

#[cfg(test)]
mod tests;
