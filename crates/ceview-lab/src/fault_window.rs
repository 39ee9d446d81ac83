//! The interval of a fault in the history.

use ceview_checker::{Event, FaultId, FaultKind, HistoryWriter};

/// A window that is dropped without `close` lasts to the end of the run.
pub struct FaultWindow {
    history: HistoryWriter,
    fault: FaultId,
}

impl FaultWindow {
    /// Call it before the fault takes effect.
    pub fn open(history: &HistoryWriter, kind: FaultKind, nodes: Vec<u32>) -> Self {
        // Many processes open windows, and a random ID needs no coordination between them.
        let fault = rand::random();
        history.record(Event::FaultStarted { fault, kind, nodes });
        Self { history: history.clone(), fault }
    }

    /// Call it after the fault is undone.
    pub fn close(&self) {
        self.history.record(Event::FaultEnded { fault: self.fault });
    }
}
