//! Items in transit on an emulated link.

use std::collections::VecDeque;
use std::pin::Pin;
use std::task::Context;
use std::time::Instant;

use tokio::time::Sleep;

/// Ordered by arrival time, and then by insertion.
pub struct DelayQueue<T>(VecDeque<(Instant, T)>);

impl<T> Default for DelayQueue<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> DelayQueue<T> {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn insert(&mut self, arrives_at: Instant, item: T) {
        let index = self.0.partition_point(|entry| entry.0 <= arrives_at);
        self.0.insert(index, (arrives_at, item));
    }

    /// Inserts `item` so that it does not overtake an earlier one.
    pub fn append(&mut self, arrives_at: Instant, item: T) {
        let last_arrival = self.0.back().map_or(arrives_at, |entry| entry.0);
        self.0.push_back((arrives_at.max(last_arrival), item));
    }

    pub fn get_next_arrival(&self) -> Option<Instant> {
        self.0.front().map(|entry| entry.0)
    }

    pub fn peek_arrived(&mut self, now: Instant) -> Option<&mut T> {
        self.0.front_mut().filter(|entry| entry.0 <= now).map(|entry| &mut entry.1)
    }

    pub fn pop_arrived(&mut self, now: Instant) -> Option<T> {
        self.peek_arrived(now)?;
        self.0.pop_front().map(|entry| entry.1)
    }
}

/// A timer that is allocated on its first use, because most links never delay anything.
#[derive(Default)]
pub struct Timer(Option<Pin<Box<Sleep>>>);

impl Timer {
    /// Wakes `context` at `deadline`, instead of at any deadline set earlier.
    pub fn wake_at(&mut self, deadline: Instant, context: &mut Context<'_>) {
        let deadline = deadline.into();
        let sleep = self.0.get_or_insert_with(|| Box::pin(tokio::time::sleep_until(deadline)));
        if sleep.deadline() != deadline {
            sleep.as_mut().reset(deadline);
        }
        if sleep.as_mut().poll(context).is_ready() {
            context.waker().wake_by_ref();
        }
    }
}
