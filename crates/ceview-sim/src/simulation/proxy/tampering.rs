//! What a hostile proxy can do to short records and reports, which TLS does not protect.

use ceview_proxy::MergedReport;

use crate::Slot;
use crate::simulation::stream::{Frame, RecordKind};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Tampering {
    /// Flips a bit of each record with a delta. The value selects the bit.
    AlterUpdates(usize),
    /// Drops each record with a delta, and passes what follows.
    SkipUpdates,
    /// Sends each record twice.
    RepeatRecords,
    /// From the first record with a delta, replaces each record by the last one before it.
    ReplayAnswers,
    /// Sends each record with a delta after the next frame.
    ReorderUpdates,
    /// Withholds the records with a delta from this slot, and adds its stream to the others' reports.
    AcknowledgeFor(Slot),
    /// Sends each report twice.
    RepeatReports,
    /// Drops the first report after each record with a delta.
    SkipReports,
    /// Closes this slot's session toward the controller, and tells the node nothing.
    HideClose(Slot),
    /// Corrupts the MACs of this slot, as a faulty node would itself.
    CorruptReports(Slot),
}

/// What a hostile proxy remembers of one session.
#[derive(Default)]
pub(super) struct Tamperer {
    last_answer: Option<Vec<u8>>,
    postponed_update: Option<Vec<u8>>,
    has_seen_update: bool,
}

impl Tamperer {
    /// Returns what the node in `slot` gets in place of `frame`.
    pub fn tamper_with_frame(
        &mut self,
        tampering: Option<Tampering>,
        slot: Slot,
        mut frame: Vec<u8>,
    ) -> Vec<Frame> {
        let kind = RecordKind::from_frame(&frame);
        let is_update = kind == Some(RecordKind::Update);
        self.has_seen_update |= is_update && tampering.is_some();
        if kind == Some(RecordKind::Other) && !self.has_seen_update {
            self.last_answer = Some(frame.clone());
        }
        let postponed_update = self.postponed_update.take();
        let frames = match tampering {
            Some(Tampering::AlterUpdates(bit_index)) if is_update => {
                let body = &mut frame[1..];
                body[bit_index / 8 % body.len()] ^= 1 << (bit_index % 8);
                vec![frame]
            }
            Some(Tampering::SkipUpdates) if is_update => Vec::new(),
            Some(Tampering::AcknowledgeFor(victim)) if victim == slot && is_update => Vec::new(),
            Some(Tampering::RepeatRecords) if kind.is_some() => vec![frame.clone(), frame],
            Some(Tampering::ReplayAnswers) if kind.is_some() && self.has_seen_update => {
                Vec::from_iter(self.last_answer.clone())
            }
            Some(Tampering::ReorderUpdates) if is_update && postponed_update.is_none() => {
                self.postponed_update = Some(frame);
                Vec::new()
            }
            _ => vec![frame],
        };
        frames.into_iter().chain(postponed_update).map(Some).collect()
    }

    /// Returns the bodies that the proxy merges in place of `body` from the node in `slot`.
    pub fn tamper_with_report(
        &mut self,
        tampering: Option<Tampering>,
        slot: Slot,
        mut body: Vec<u8>,
    ) -> Vec<Vec<u8>> {
        match tampering {
            Some(Tampering::RepeatReports) => return vec![body.clone(), body],
            Some(Tampering::SkipReports) if std::mem::take(&mut self.has_seen_update) => {
                return Vec::new();
            }
            Some(Tampering::CorruptReports(victim)) if victim == slot => body[0] ^= 1,
            _ => {}
        }
        vec![body]
    }
}

/// Returns `report` in three forms that also claim `stream_id`: added once, added twice so that its
/// MAC cancels out, and alone.
pub(super) fn forge_reports(report: &MergedReport, stream_id: u32) -> [MergedReport; 3] {
    let others = report.stream_ids.iter().copied().filter(|&id| id != stream_id);
    let forms = [others.chain([stream_id]).collect(), vec![stream_id; 2], vec![stream_id]];
    forms.map(|mut stream_ids: Vec<_>| {
        stream_ids.sort_unstable();
        let mac = if stream_ids == [stream_id; 2] { Default::default() } else { report.mac };
        MergedReport { id: u32::MAX, stream_ids, mac, ..report.clone() }
    })
}
