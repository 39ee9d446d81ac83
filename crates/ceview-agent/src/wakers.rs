//! Tells a node's task which of its event sources woke it.
//!
//! A host has thousands of nodes whose state is rarely in a CPU cache. Polling only the source
//! that is ready keeps a datagram from touching the TLS session, the timer and the queues.

use std::sync::Arc;
use std::task::{Context, Wake, Waker};

use crate::scheduler::{Events, Slot, WorkClass};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Control,
    Socket,
    Commands,
    Store,
    Timer,
    /// The results of the node's jobs.
    Jobs,
    Acks,
    Renewals,
    Responses,
    Connections,
    Transitions,
    Background,
}

impl Source {
    /// The sources that wait for I/O or another task. A node marks the others ready itself.
    const POLLED: [Self; 6] =
        [Self::Control, Self::Socket, Self::Commands, Self::Store, Self::Timer, Self::Jobs];

    pub fn is_in(self, events: Events) -> bool {
        events & (1 << self as u8) != 0
    }

    pub fn get_class(self) -> WorkClass {
        match self {
            Self::Control => WorkClass::Updates,
            Self::Socket | Self::Commands | Self::Timer | Self::Jobs => WorkClass::Packets,
            Self::Store | Self::Acks => WorkClass::Acks,
            Self::Renewals => WorkClass::Renewals,
            Self::Responses => WorkClass::Responses,
            Self::Connections => WorkClass::Connections,
            Self::Transitions => WorkClass::Transitions,
            Self::Background => WorkClass::Background,
        }
    }

    fn signal(self, slot: &Arc<Slot>) {
        slot.add_events(self.get_class(), 1 << self as u8);
    }
}

struct SourceWaker(Source, Arc<Slot>);

impl Wake for SourceWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.0.signal(&self.1);
    }
}

pub struct Wakers {
    pub slot: Arc<Slot>,
    by_source: [Waker; Source::POLLED.len()],
}

impl Wakers {
    /// Every polled source starts ready.
    pub fn new(slot: Arc<Slot>) -> Self {
        let by_source = Source::POLLED.map(|it| Arc::new(SourceWaker(it, slot.clone())).into());
        by_source.iter().for_each(Waker::wake_by_ref);
        Self { slot, by_source }
    }

    /// Returns the context with which to poll `source`.
    pub fn get_context(&self, source: Source) -> Context<'_> {
        Context::from_waker(&self.by_source[source as usize])
    }

    pub fn clone_waker(&self, source: Source) -> Waker {
        self.by_source[source as usize].clone()
    }

    /// Has `source` handled in a later turn.
    pub fn mark_ready(&self, source: Source) {
        source.signal(&self.slot);
    }
}
