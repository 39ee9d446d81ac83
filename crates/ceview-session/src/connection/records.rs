//! The messages of a proxied session that travel as short records, outside TLS (R30).

use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_model::{Capability, Operation};
use ceview_proxy::{ControllerCodec, MAX_SEALED_BYTES, SealedPayload, Sealer, ShortReport, Tag};

use super::Connection;
use crate::mailbox::estimate_delta_bytes;

/// A larger delta without rules is rarely that of another node, and must not precede a rule change.
const MAX_UNSHARED_BYTES: usize = 128;

/// Returns whether `delta` goes into a shared frame.
pub(crate) fn is_shareable(delta: &[Operation]) -> bool {
    let has_only_rules = delta.iter().all(|it| matches!(it, Operation::EditRules(_)));
    let max_byte_count = if has_only_rules { MAX_SEALED_BYTES } else { MAX_UNSHARED_BYTES };
    estimate_delta_bytes(delta, false) <= max_byte_count
}

impl Connection {
    /// Starts short records if the node supports them, and `enable_proxy` returns true. Call it before
    /// the first [`Self::poll_message`]. `exported_secret` is from the session's TLS handshake.
    pub fn enable_records(
        &mut self,
        exported_secret: &[u8; 32],
        enable_proxy: impl FnOnce() -> bool,
    ) -> bool {
        let is_enabled =
            self.session.capabilities().contains(Capability::ShortRecords) && enable_proxy();
        self.codec = is_enabled.then(|| ControllerCodec::new(exported_secret));
        is_enabled
    }

    /// Offers all waiting messages to `send` as one short record, if they fit one. Those that remain,
    /// also if `send` returns false, are left to [`Self::poll_message`].
    pub fn send_record(
        &mut self,
        sealer: &mut Sealer,
        send: impl FnOnce(&SealedPayload, Tag) -> bool,
    ) {
        use ControllerMessage::{Current, Update};
        let Some(codec) = self.codec.as_mut().filter(|_| self.unsent.is_empty()) else { return };
        let (update, heartbeat_delay) = match &self.output.messages[..] {
            [Update(update)] => (Some(update), None),
            [Update(update), Current { heartbeat_delay }] => (Some(update), Some(*heartbeat_delay)),
            [Current { heartbeat_delay }] => (None, Some(*heartbeat_delay)),
            _ => return,
        };
        if update.is_none_or(|update| update.deltas.iter().all(|(_, delta)| is_shareable(delta)))
            && codec.send_record(update, heartbeat_delay, sealer, send)
        {
            self.output.messages = Vec::new();
        }
    }

    /// See [`ceview_proxy::MergedReport::verify`].
    pub fn compute_report_mac(&self, report: &[u8]) -> Option<Tag> {
        Some(self.codec.as_ref()?.compute_mac(report))
    }

    /// Takes a verified `report`, and returns its messages for [`Self::handle_message`].
    pub fn accept_report(
        &mut self,
        report: ShortReport,
    ) -> impl Iterator<Item = NodeMessage> + use<> {
        self.codec.as_mut().expect("only a codec verifies a report").accept_report(report)
    }
}
