//! Tells a node's task which of its event sources woke it.
//!
//! A host has thousands of nodes whose state is rarely in a CPU cache. Polling only the source
//! that is ready keeps a datagram from touching the TLS session, the timer and the queues.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::task::{Context, Wake, Waker};

use futures::task::AtomicWaker;

#[derive(Clone, Copy)]
pub enum Source {
    Control,
    Socket,
    Commands,
    Store,
    Budget,
    Timer,
}

const SOURCE_COUNT: usize = Source::Timer as usize + 1;

#[derive(Clone, Copy)]
pub struct ReadySet(u8);

impl ReadySet {
    pub fn contains(self, source: Source) -> bool {
        self.0 & (1 << source as u8) != 0
    }
}

struct Shared {
    ready_bits: AtomicU8,
    task: AtomicWaker,
}

struct SourceWaker {
    shared: Arc<Shared>,
    bit: u8,
}

impl Wake for SourceWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.shared.ready_bits.fetch_or(self.bit, Ordering::AcqRel);
        self.shared.task.wake();
    }
}

pub struct Wakers {
    shared: Arc<Shared>,
    by_source: [Waker; SOURCE_COUNT],
}

impl Wakers {
    /// Every source starts ready.
    pub fn new() -> Self {
        let shared = Arc::new(Shared { ready_bits: u8::MAX.into(), task: AtomicWaker::new() });
        let create_waker = |index: usize| {
            Arc::new(SourceWaker { shared: shared.clone(), bit: 1u8 << index }).into()
        };
        Self { by_source: std::array::from_fn(create_waker), shared }
    }

    /// Returns the context with which to poll `source`.
    pub fn get_context(&self, source: Source) -> Context<'_> {
        Context::from_waker(&self.by_source[source as usize])
    }

    /// Returns the sources that became ready since the last call, and wakes `task` for the next.
    pub fn take_ready(&self, task: &Waker) -> ReadySet {
        self.shared.task.register(task);
        ReadySet(self.shared.ready_bits.swap(0, Ordering::AcqRel))
    }

    /// Has `source` polled in the next turn, which starts after other ready tasks have run.
    pub fn mark_ready(&self, source: Source) {
        self.by_source[source as usize].wake_by_ref();
    }
}
