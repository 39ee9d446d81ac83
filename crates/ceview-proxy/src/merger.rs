//! Merges the equal short reports of a proxy's nodes (R30).
//!
//! The XOR of their MACs proves the whole set, because nobody can compute the MAC of another node. A
//! proxy can thus omit a node, but cannot add one.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use ceview_model::encoding::Encoding;
use foldhash::HashMap;

use crate::frame::{Frame, ProtocolError, StreamId};
use crate::seal::xor_bytes;
use crate::{MAX_REPORT_BYTES, MAX_STREAM_COUNT, ShortReport, TAG_BYTES, Tag};

/// How long single MACs are kept. A node leaves a proxy sooner than this without an answer.
const RETENTION_TIME: Duration = Duration::from_secs(4);
/// A stream that sends more reports than this within [`ReportMerger::DELAY`] has to wait.
const MAX_PENDING_COUNT: u8 = 4;

/// The same report from each of `stream_ids`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MergedReport {
    /// Names this report in a request for its single MACs.
    pub id: u32,
    pub report: Vec<u8>,
    /// Strictly ascending, because two copies of a MAC would cancel each other.
    pub stream_ids: Vec<StreamId>,
    pub mac: Tag,
    /// It answers that request.
    pub is_split: bool,
}

/// Whether the report is split, its MAC, the report, and a sparse bitmap of its streams: each
/// nonzero byte follows its distance from the previous one.
type Body = (bool, Tag, Vec<u8>, Vec<(u32, u8)>);

/// What a controller does with a [`MergedReport`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Each of the sessions accepts this.
    Accept(ShortReport),
    /// The proxy is asked for [`ReportMerger::split_report`], so that one node cannot block the others.
    /// That includes a report with one stream, whose predecessor may be waiting for its own split.
    Split,
    /// The session of the only stream ends, if it still exists.
    Close(StreamId),
}

impl MergedReport {
    pub(crate) fn encode(&self, output: &mut Vec<u8>) {
        let mut previous_index = 0;
        let groups = self.stream_ids.chunk_by(|left, right| left / 8 == right / 8);
        let bitmap = Vec::from_iter(groups.map(|ids| {
            let distance = ids[0] / 8 - std::mem::replace(&mut previous_index, ids[0] / 8);
            (distance, ids.iter().fold(0u8, |byte, id| byte | 1 << (id % 8)))
        }));
        let body = Encoding::V1.encode(&(self.is_split, self.mac, &self.report, bitmap));
        Frame::Report(self.id, &body).encode(output);
    }

    pub(crate) fn decode(id: u32, bytes: &[u8]) -> Result<Self, ProtocolError> {
        let (is_split, mac, report, bitmap): Body =
            Encoding::V1.decode(bytes).map_err(|_| ProtocolError::InvalidBody)?;
        let (mut stream_ids, mut first_id) = (Vec::new(), 0u32);
        for (distance, byte) in bitmap {
            first_id = first_id.wrapping_add(distance.wrapping_mul(8));
            stream_ids.extend((0..8).filter(|bit| byte >> bit & 1 == 1).map(|bit| first_id + bit));
        }
        if !(1..=MAX_STREAM_COUNT).contains(&stream_ids.len()) || report.len() > MAX_REPORT_BYTES {
            return Err(ProtocolError::InvalidBody);
        }
        Ok(Self { id, report, stream_ids, mac, is_split })
    }

    /// `compute_mac` returns what the session on a stream expects for a report, or `None` without one.
    pub fn verify(&self, compute_mac: impl Fn(StreamId, &[u8]) -> Option<Tag>) -> Verdict {
        let is_authentic = |_: &ShortReport| {
            let remainder = self.stream_ids.iter().try_fold(self.mac, |mut sum, &stream_id| {
                xor_bytes(&mut sum, &compute_mac(stream_id, &self.report)?);
                Some(sum)
            });
            self.stream_ids.is_sorted_by(|left, right| left < right)
                && remainder.map(u128::from_ne_bytes) == Some(0)
        };
        match (ShortReport::decode(&self.report).ok().filter(is_authentic), &self.stream_ids[..]) {
            (Some(report), _) => Verdict::Accept(report),
            (None, &[stream_id]) if self.is_split => Verdict::Close(stream_id),
            (None, _) => Verdict::Split,
        }
    }
}

struct PendingReport {
    /// How many earlier reports of the stream are pending.
    index: u8,
    report: Vec<u8>,
    stream_id: StreamId,
    mac: Tag,
}

struct SentReport {
    id: u32,
    sent_at: Instant,
    report: Vec<u8>,
    macs: Vec<(StreamId, Tag)>,
}

/// The caller sends [`Self::take_reports`] at most [`Self::DELAY`] after it has added one.
#[derive(Default)]
pub struct ReportMerger {
    pending: Vec<PendingReport>,
    pending_counts: HashMap<StreamId, u8>,
    /// The oldest first.
    sent: VecDeque<SentReport>,
    next_id: u32,
}

impl ReportMerger {
    /// Covers the spread of the answers to one frame on a LAN.
    pub const DELAY: Duration = Duration::from_millis(3);
    /// The limit on the body of a short record from a node.
    pub const MAX_BODY_BYTES: usize = TAG_BYTES + MAX_REPORT_BYTES;

    pub fn has_pending_reports(&self) -> bool {
        !self.pending.is_empty()
    }

    pub fn has_capacity(&self, stream_id: StreamId) -> bool {
        self.pending_counts.get(&stream_id).is_none_or(|&count| count < MAX_PENDING_COUNT)
    }

    /// Takes the `body` of a short record, and returns false if it is too short or too long.
    pub fn add_report(&mut self, stream_id: StreamId, mut body: Vec<u8>) -> bool {
        let Some(&mac) = body.first_chunk().filter(|_| body.len() <= Self::MAX_BODY_BYTES) else {
            return false;
        };
        body.drain(..TAG_BYTES);
        let count = self.pending_counts.entry(stream_id).or_default();
        self.pending.push(PendingReport { index: *count, report: body, stream_id, mac });
        *count = count.saturating_add(1);
        true
    }

    /// Returns the pending reports, with those of each stream in their order.
    pub fn take_reports(&mut self, now: Instant) -> Vec<MergedReport> {
        while self.sent.pop_front_if(|it| now >= it.sent_at + RETENTION_TIME).is_some() {}
        let mut pending = std::mem::take(&mut self.pending);
        self.pending_counts.clear();
        pending.sort_unstable_by(|left, right| {
            (left.index, &left.report, left.stream_id).cmp(&(
                right.index,
                &right.report,
                right.stream_id,
            ))
        });
        let groups = pending
            .chunk_by(|left, right| (left.index, &left.report) == (right.index, &right.report));
        // Streams that have closed meanwhile can exceed the limit.
        let groups = groups.flat_map(|group| group.chunks(MAX_STREAM_COUNT));
        let merge_group = |group: &[PendingReport]| {
            let (id, report) = (self.next_id, group[0].report.clone());
            self.next_id = id.wrapping_add(1);
            let mut mac = [0; TAG_BYTES];
            group.iter().for_each(|it| xor_bytes(&mut mac, &it.mac));
            let macs = group.iter().map(|it| (it.stream_id, it.mac)).collect();
            self.sent.push_back(SentReport { id, sent_at: now, report: report.clone(), macs });
            MergedReport {
                id,
                report,
                stream_ids: group.iter().map(|it| it.stream_id).collect(),
                mac,
                is_split: false,
            }
        };
        groups.map(merge_group).collect()
    }

    /// Returns one report for each stream of the report with `id`, at most once.
    pub fn split_report(&mut self, id: u32) -> Vec<MergedReport> {
        let sent = self.sent.iter().position(|it| it.id == id).and_then(|it| self.sent.remove(it));
        let Some(SentReport { report, macs, .. }) = sent else { return Vec::new() };
        let build_single = |(stream_id, mac)| MergedReport {
            id,
            report: report.clone(),
            stream_ids: vec![stream_id],
            mac,
            is_split: true,
        };
        macs.into_iter().map(build_single).collect()
    }
}
