//! The two ends of a session that sends its frequent messages as short records, outside TLS (R30).
//!
//! Toward the node, these are updates and the answers to heartbeats, and the order of everything is
//! authenticated. A short record's tag covers the TLS messages since the previous one, and the next
//! TLS message follows a `ShortRecordCount`.
//!
//! Toward the controller, they are heartbeats and acknowledgements, as *short reports*. A proxy can
//! move those past TLS messages, so the node sends one only when that makes no difference.

use std::time::Duration;

use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_model::encoding::Encoding;
use ceview_model::{Generation, Head, Update};
use serde::{Deserialize, Serialize};

use crate::seal::{self, PayloadRef, truncate_hash, xor_bytes};
use crate::{MAX_SEALED_BYTES, SealedPayload, Sealer, TAG_BYTES, Tag};

/// The limit on a short report without its MAC.
pub const MAX_REPORT_BYTES: usize = 48;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CodecError {
    #[error("the proxy has altered, skipped or repeated short record number={number}")]
    InvalidRecord { number: u64 },
    #[error(
        "the proxy has passed received_count={received_count} of sent_count={sent_count} short records"
    )]
    MissingRecords { received_count: u64, sent_count: u64 },
    #[error("a short report is not valid")]
    InvalidReport,
}

/// What both ends know about one session.
struct SessionState {
    key: [u8; 32],
    /// The short records toward the node.
    record_count: u64,
    /// The TLS messages toward the node since the last short record or `ShortRecordCount`, which counts.
    message_count: u64,
    /// The end of the last update, unless it came in chunks.
    head: Option<Head>,
    report_count: u64,
}

impl SessionState {
    fn new(exported_secret: &[u8; 32]) -> Self {
        let key = blake3::derive_key("ceview short records 1", exported_secret);
        Self { key, record_count: 0, message_count: 0, head: None, report_count: 0 }
    }

    fn record_message(&mut self, message: &ControllerMessage) {
        match message {
            ControllerMessage::ShortRecordCount(_) => self.message_count = 0,
            ControllerMessage::Update(update) => self.head = Some(update.to),
            ControllerMessage::Snapshot(view) => self.head = Some(view.head),
            ControllerMessage::Chunk { .. } => self.head = None,
            _ => {}
        }
        self.message_count += 1;
    }

    fn record_short_record(&mut self, to: Option<Head>) {
        self.record_count += 1;
        (self.message_count, self.head) = (0, to.or(self.head));
    }

    /// Turns the key of the next short record into its tag, or back.
    fn apply_mask(&self, value: &Tag, digest: &blake3::Hash) -> Tag {
        let generation = self.head.map_or(u64::MAX, |head| head.generation.0);
        // The first byte separates this input from that of a MAC.
        let mut input = [0; 57];
        input[1..9].copy_from_slice(&self.record_count.to_le_bytes());
        input[9..17].copy_from_slice(&self.message_count.to_le_bytes());
        input[17..25].copy_from_slice(&generation.to_le_bytes());
        input[25..].copy_from_slice(digest.as_bytes());
        let mut mask = truncate_hash(blake3::keyed_hash(&self.key, &input));
        xor_bytes(&mut mask, value);
        mask
    }

    /// Returns the MAC of the next short report. `report` has at most [`MAX_REPORT_BYTES`].
    fn compute_mac(&self, report: &[u8]) -> Tag {
        let mut input = [1; 9 + MAX_REPORT_BYTES];
        input[1..9].copy_from_slice(&self.report_count.to_le_bytes());
        input[9..][..report.len()].copy_from_slice(report);
        truncate_hash(blake3::keyed_hash(&self.key, &input[..9 + report.len()]))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Ack {
    epoch: u64,
    generation: Generation,
    stored: Generation,
}

impl From<Ack> for NodeMessage {
    fn from(Ack { epoch, generation, stored }: Ack) -> Self {
        match stored == generation {
            true => Self::Ack { epoch, generation },
            false => Self::EarlyAck { epoch, generation, stored },
        }
    }
}

/// Has nothing that is particular to one node, so that a proxy can merge equal ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShortReport {
    /// The node's newest, even if it has been sent before: the proxy may have withheld that copy.
    ack: Option<Ack>,
    is_heartbeat: bool,
}

impl ShortReport {
    pub fn decode(bytes: &[u8]) -> Result<Self, CodecError> {
        let bytes = Some(bytes).filter(|it| it.len() <= MAX_REPORT_BYTES);
        bytes.and_then(|it| Encoding::V2.decode(it).ok()).ok_or(CodecError::InvalidReport)
    }
}

/// The node's end. It changes nothing until a controller sends `ShortRecordCount`.
pub struct NodeCodec {
    state: SessionState,
    is_enabled: bool,
    /// The heartbeats, with the `Hello`, and their answers.
    probe_count: u64,
    answer_count: u64,
    /// The `answer_count` which shows that the controller has read every other TLS message.
    required_answer_count: u64,
    ack: Option<Ack>,
    /// TLS has carried `ack`.
    is_ack_in_tls: bool,
    /// Whether the short report that is due has a heartbeat.
    due_report: Option<bool>,
}

impl NodeCodec {
    /// `exported_secret` is from the session's TLS handshake.
    pub fn new(exported_secret: &[u8; 32]) -> Self {
        Self {
            state: SessionState::new(exported_secret),
            is_enabled: false,
            probe_count: 1,
            answer_count: 0,
            required_answer_count: 1,
            ack: None,
            is_ack_in_tls: true,
            due_report: None,
        }
    }

    /// Takes a TLS message, and returns it unless it was for this codec.
    pub fn handle_message(
        &mut self,
        message: ControllerMessage,
    ) -> Result<Option<ControllerMessage>, CodecError> {
        self.state.record_message(&message);
        match message {
            ControllerMessage::ShortRecordCount(sent_count) => {
                let received_count = self.state.record_count;
                if received_count != sent_count {
                    return Err(CodecError::MissingRecords { received_count, sent_count });
                }
                self.is_enabled = true;
                return Ok(None);
            }
            ControllerMessage::Current { .. } | ControllerMessage::Detached => {
                self.answer_count += 1
            }
            _ => {}
        }
        Ok(Some(message))
    }

    /// Counts TLS messages that this release cannot decode.
    pub fn record_unknown_messages(&mut self, count: u64) {
        self.state.message_count += count;
    }

    /// Returns the messages in the `body` of a short record. After an error the session has to end.
    pub fn open_record(
        &mut self,
        body: &[u8],
    ) -> Result<impl Iterator<Item = ControllerMessage> + use<>, CodecError> {
        let error = CodecError::InvalidRecord { number: self.state.record_count };
        // Only the two ends' counts of messages from the first announcement on are comparable.
        let body = Some(body).filter(|_| self.is_enabled).ok_or(error)?;
        let (tag, sealed) = body.split_first_chunk::<TAG_BYTES>().ok_or(error)?;
        let key = self.state.apply_mask(tag, &blake3::hash(sealed));
        let payload = seal::open_payload(&key, sealed).ok_or(error)?;
        let update = match payload.to {
            Some(to) => {
                Some(Update { from: self.state.head.ok_or(error)?, to, deltas: payload.deltas })
            }
            None => None,
        };
        self.state.record_short_record(payload.to);
        self.answer_count += u64::from(payload.heartbeat_delay.is_some());
        let current = payload
            .heartbeat_delay
            .map(|heartbeat_delay| ControllerMessage::Current { heartbeat_delay });
        Ok(update.map(ControllerMessage::Update).into_iter().chain(current))
    }

    /// Calls `send` with what TLS has to carry for `message`. The caller sends
    /// [`Self::take_report`] after each series of messages.
    pub fn send_message(&mut self, message: &NodeMessage, mut send: impl FnMut(&NodeMessage)) {
        let is_heartbeat = *message == NodeMessage::Heartbeat;
        let ack = match *message {
            NodeMessage::Ack { epoch, generation } => {
                Some(Ack { epoch, generation, stored: generation })
            }
            NodeMessage::EarlyAck { epoch, generation, stored } => {
                Some(Ack { epoch, generation, stored })
            }
            _ => None,
        };
        let is_short = is_heartbeat || ack.is_some();
        if is_short && self.is_enabled && self.answer_count >= self.required_answer_count {
            self.probe_count += u64::from(is_heartbeat);
            self.is_ack_in_tls &= ack.is_none();
            self.ack = ack.or(self.ack);
            self.due_report = Some(is_heartbeat || self.due_report == Some(true));
            return;
        }
        // No message overtakes an acknowledgement.
        if !std::mem::replace(&mut self.is_ack_in_tls, true) && ack.is_none() {
            self.ack.into_iter().for_each(|ack| send(&ack.into()));
        }
        if self.due_report.take() == Some(true) {
            send(&NodeMessage::Heartbeat);
        }
        self.probe_count += u64::from(is_heartbeat);
        self.ack = ack.or(self.ack);
        if !is_short {
            self.required_answer_count = self.probe_count + 1;
        }
        send(message);
    }

    /// Returns the body of the short record that is due: a MAC, and then a [`ShortReport`].
    pub fn take_report(&mut self) -> Option<Vec<u8>> {
        let report = ShortReport { is_heartbeat: self.due_report.take()?, ack: self.ack };
        let mut body = vec![0; TAG_BYTES];
        Encoding::V2.encode_into(&report, &mut body);
        let mac = self.state.compute_mac(&body[TAG_BYTES..]);
        body[..TAG_BYTES].copy_from_slice(&mac);
        self.state.report_count += 1;
        Some(body)
    }
}

/// The controller's end.
pub struct ControllerCodec {
    state: SessionState,
    /// The last `ShortRecordCount`.
    announced_count: Option<u64>,
    /// That of the last short report.
    ack: Option<Ack>,
}

impl ControllerCodec {
    /// Starts before the `Welcome`. `exported_secret` is from the session's TLS handshake.
    pub fn new(exported_secret: &[u8; 32]) -> Self {
        Self { state: SessionState::new(exported_secret), announced_count: None, ack: None }
    }

    /// Returns the message that has to precede the next TLS message, if any.
    pub fn poll_announcement(&mut self) -> Option<ControllerMessage> {
        let count = self.state.record_count;
        let is_announced = self.announced_count.replace(count) == Some(count);
        (!is_announced).then_some(ControllerMessage::ShortRecordCount(count))
    }

    /// Call for each TLS message, in order.
    pub fn record_message(&mut self, message: &ControllerMessage) {
        self.state.record_message(message);
    }

    /// Offers `update` and then a `Current` to `send`, as one short record. Returns false, and
    /// changes nothing, if they do not fit one or if `send` does.
    pub fn send_record(
        &mut self,
        update: Option<&Update>,
        heartbeat_delay: Option<Duration>,
        sealer: &mut Sealer,
        send: impl FnOnce(&SealedPayload, Tag) -> bool,
    ) -> bool {
        if self.announced_count.is_none()
            || update.is_some_and(|it| Some(it.from) != self.state.head)
        {
            return false;
        }
        let (to, deltas) = (update.map(|it| it.to), update.map_or(&[][..], |it| &it.deltas));
        let entry = sealer.seal_payload(PayloadRef { to, deltas, heartbeat_delay });
        if entry.sealed.len() > MAX_SEALED_BYTES {
            return false;
        }
        let is_sent = send(&entry.sealed, self.state.apply_mask(&entry.key, &entry.digest));
        if is_sent {
            self.state.record_short_record(to);
        }
        is_sent
    }

    /// Returns the MAC that the node gives `report` as its next one. `report` has passed
    /// [`ShortReport::decode`].
    pub fn compute_mac(&self, report: &[u8]) -> Tag {
        self.state.compute_mac(report)
    }

    /// Takes the node's next report, whose MAC the caller has verified, and returns its messages.
    pub fn accept_report(
        &mut self,
        report: ShortReport,
    ) -> impl Iterator<Item = NodeMessage> + use<> {
        self.state.report_count += 1;
        let is_repeated = std::mem::replace(&mut self.ack, report.ack) == report.ack;
        let ack = report.ack.filter(|_| !is_repeated).map(NodeMessage::from);
        ack.into_iter().chain(report.is_heartbeat.then_some(NodeMessage::Heartbeat))
    }
}
