//! The short records of an uplink's streams.

use std::task::Waker;
use std::time::Instant;

use super::{MAX_STREAM_COUNT, Multiplexer, Role};
use crate::frame::{Frame, ProtocolError, StreamId};
use crate::record::{RECORD_HEADER_BYTES, encode_record};
use crate::shared_frames::decode_shared_frame;
use crate::{MergedReport, SealedPayload, TAG_BYTES, Tag};

/// The limit on the reports that a controller has yet to take, counted for each stream.
const MAX_QUEUED_REPORT_COUNT: usize = 32 * MAX_STREAM_COUNT;

impl Multiplexer {
    /// Tells the proxy that the stream's node will send short records. Returns false if the proxy
    /// does not support them.
    pub fn enable_records(&mut self, stream_id: StreamId) -> bool {
        let has_records = self.streams[&stream_id].has_records;
        if has_records {
            Frame::EnableRecords(stream_id).encode(&mut self.control);
        }
        has_records
    }

    /// Queues a short record for the node, after the stream's bytes, which must end with a whole TLS
    /// record. Returns false if it would have to wait.
    pub fn send_record(&mut self, stream_id: StreamId, sealed: &SealedPayload, tag: Tag) -> bool {
        let stream = self.streams.get_mut(&stream_id).expect("the stream is open locally");
        let credit = stream.send_credit.checked_sub(RECORD_HEADER_BYTES + TAG_BYTES + sealed.len());
        let is_blocked =
            stream.is_queued || stream.is_closed_remotely || self.shared_frames.is_full();
        let Some(credit) = credit.filter(|_| stream.has_records && !is_blocked) else {
            return false;
        };
        stream.send_credit = credit;
        stream.min_frame_number =
            self.shared_frames.add_recipient(sealed, (stream_id, tag), stream.min_frame_number);
        true
    }

    pub(super) fn expand_shared_frame(&mut self, body: &[u8]) -> Result<(), ProtocolError> {
        if self.role != Role::Proxy {
            return Err(ProtocolError::InvalidBody);
        }
        let (sealed, recipients) = decode_shared_frame(body)?;
        let mut record = Vec::new();
        for (stream_id, tag) in recipients {
            record.clear();
            encode_record(&[&tag, &sealed], &mut record);
            self.handle_frame(Frame::Data(stream_id, &record))?;
        }
        Ok(())
    }

    /// Returns whether a proxy has to call [`Self::merge_reports`].
    pub fn has_pending_reports(&self) -> bool {
        self.merger.has_pending_reports()
    }

    /// Queues the short reports that the proxy's nodes have sent since the last call.
    pub fn merge_reports(&mut self, now: Instant) {
        let reports = self.merger.take_reports(now);
        reports.iter().for_each(|report| report.encode(&mut self.control));
        self.is_output_urgent |= !reports.is_empty();
        self.blocked_writers.drain(..).for_each(Waker::wake);
    }

    pub(super) fn queue_report(&mut self, report: MergedReport) -> Result<(), ProtocolError> {
        self.reports.1 += report.stream_ids.len();
        self.reports.0.push(report);
        if self.reports.1 > MAX_QUEUED_REPORT_COUNT {
            Err(ProtocolError::TooManyReports)
        } else {
            Ok(())
        }
    }

    pub fn has_received_reports(&self) -> bool {
        !self.reports.0.is_empty()
    }

    /// Returns the reports that the controller has received, in their order. None is verified.
    pub fn take_reports(&mut self) -> Vec<MergedReport> {
        std::mem::take(&mut self.reports).0
    }

    /// Asks the proxy for the single MACs of the report with `id`.
    pub fn request_split(&mut self, id: u32) {
        Frame::SplitReport(id).encode(&mut self.control);
    }
}
