//! Decides which generation a node acknowledges, and when (R4).
//!
//! A restarted node forwards nothing until it has caught up (R19), so an acknowledgement does not
//! normally wait for the disk. What is stored only lets the controllers trim the node's backlog. It
//! is reported with the next acknowledgement or lease request, and never in a packet of its own.

use ceview_model::Generation;
use ceview_model::control::NodeMessage;

use super::{ControlClient, Sent};
use crate::Millis;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Ack {
    pub epoch: u64,
    pub generation: Generation,
    stored: Generation,
}

impl ControlClient {
    /// Returns whether a controller waits for an `Ack` and has not been told of a failure. It then
    /// counts the node as offline after `ANSWER_TIMEOUT` of silence.
    pub fn is_ack_pending(&self) -> bool {
        self.is_established()
            && self.get_failure().is_none()
            && self.get_ack().is_none_or(|ack| ack.generation < self.last_edit)
    }

    /// Returns what the node may acknowledge now.
    pub(super) fn get_ack(&self) -> Option<Ack> {
        let is_interface_current = self.interface_error.is_none() && !self.awaits_interface;
        let head = self.view().filter(|_| is_interface_current)?.head;
        // With an earlier epoch on its disk, a restarted node could rejoin a lost history (R21).
        let stored = self.persisted_head().filter(|it| it.epoch == head.epoch)?.generation;
        let generation = if self.must_write_before_ack() { stored } else { head.generation };
        Some(Ack { epoch: head.epoch, generation, stored })
    }

    /// Keys and ranges are in the header. Waiting for them lets a key offer share the packet of the
    /// acknowledgement, and has a retired key erased and a new range stored before a gate opens. A
    /// failed write ends the wait. A kernel interface then reports the range as unstored (R27).
    fn must_write_before_ack(&self) -> bool {
        self.persistence.may_hold_lease
            || self.persistence.expects_header_write()
            || self.get_key_request().is_some()
    }

    pub(super) fn poll_ack(&self, sent: &mut Sent, now: Millis) -> Option<NodeMessage> {
        let ack @ Ack { epoch, generation, stored } = self.get_ack()?;
        if let Some(previous) = sent.ack.filter(|previous| previous.epoch == epoch) {
            // No gate waits for the ack of an empty range, so the next heartbeat carries it.
            let is_deferred = previous.generation >= self.last_edit && !self.is_heartbeat_due;
            let is_due = match self.lease.is_request_due(now) {
                true => generation > previous.generation || stored > previous.stored,
                false => generation > previous.generation && !is_deferred,
            };
            if !is_due {
                return None;
            }
        }
        sent.ack = Some(ack);
        Some(match stored == generation {
            true => NodeMessage::Ack { epoch, generation },
            false => NodeMessage::EarlyAck { epoch, generation, stored },
        })
    }
}
