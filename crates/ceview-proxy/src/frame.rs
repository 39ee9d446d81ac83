//! The frames of an uplink: a type byte, a 32-bit stream ID and a 16-bit value, in network order.

use std::time::Duration;

use bytes::BufMut;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProtocolError {
    #[error("unknown frame_type={frame_type}")]
    UnknownFrame { frame_type: u8 },
    #[error("stream_id={stream_id} cannot be opened")]
    InvalidOpen { stream_id: u32 },
    #[error("stream_id={stream_id} exceeded its window")]
    WindowExceeded { stream_id: u32 },
    #[error("the other end sends frames and reads none")]
    NotReading,
    #[error("a frame has an invalid body")]
    InvalidBody,
    #[error("the proxy sends reports faster than the controller verifies them")]
    TooManyReports,
}

pub(crate) const HEADER_BYTES: usize = 7;
/// The unit in which a `Credit` frame counts.
pub(crate) const CREDIT_UNIT_BYTES: usize = 1 << 10;

pub type StreamId = u32;

/// How a controller's proxied sessions compare with those of the others (R31).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Balance {
    /// It has at most the mean, or is of release 0.4.0.
    #[default]
    Light = 0,
    Heavy = 1,
    /// It asks this proxy to move its sessions to a `Light` controller.
    Move = 2,
}

impl Balance {
    fn decode(value: u32) -> Self {
        [Self::Heavy, Self::Move].into_iter().find(|&it| it as u32 == value).unwrap_or_default()
    }
}

/// What a controller asks of a proxy in each pong. A proxy of release 0.4.0 ignores it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Advice {
    pub balance: Balance,
    pub min_ping_interval: Duration,
}

impl Advice {
    fn encode(self) -> u32 {
        u32::from(encode_interval(self.min_ping_interval)) << 16 | self.balance as u32
    }

    fn decode(value: u32) -> Self {
        let min_ping_interval = Duration::from_millis((value >> 16).into());
        Self { balance: Balance::decode(value & 0xffff), min_ping_interval }
    }
}

fn encode_interval(interval: Duration) -> u16 {
    interval.as_millis().try_into().unwrap_or(u16::MAX)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Frame<'a> {
    /// Only a proxy opens streams. The value is 1 if it knows the frames from `EnableRecords` on.
    /// Release 0.4.0 sends 0, and ignores the value.
    Open { id: StreamId, has_records: bool },
    /// The value is the length of the bytes that follow.
    Data(StreamId, &'a [u8]),
    /// The receiver may send this many more units on the stream.
    Credit(StreamId, u16),
    /// Ends both directions.
    Close(StreamId),
    /// The value is the time until the next ping, in milliseconds.
    Ping { interval: Duration },
    /// The value is 1 if the controller has a leader and can write its log. `advice` replaces the stream
    /// ID, with the interval in milliseconds in its upper half.
    Pong { is_serving: bool, advice: Advice },
    /// The node on this stream may send short records.
    EnableRecords(StreamId),
    /// A short record for each of several nodes. The value is the length of the body.
    Shared(&'a [u8]),
    /// A [`crate::MergedReport`], with its ID as the stream ID. The value is the length of the body.
    Report(u32, &'a [u8]),
    /// Asks for the single MACs of the report with this ID.
    SplitReport(u32),
}

impl<'a> Frame<'a> {
    pub fn encode(self, output: &mut impl BufMut) {
        let body = match self {
            Self::Data(_, bytes) | Self::Shared(bytes) | Self::Report(_, bytes) => bytes,
            _ => &[],
        };
        let length = u16::try_from(body.len()).expect("a frame is short");
        let (frame_type, stream_id, value) = match self {
            Self::Open { id, has_records } => (0, id, has_records.into()),
            Self::Data(id, _) => (1, id, length),
            Self::Credit(id, unit_count) => (2, id, unit_count),
            Self::Close(id) => (3, id, 0),
            Self::Ping { interval } => (4, 0, encode_interval(interval)),
            Self::Pong { is_serving, advice } => (5, advice.encode(), is_serving.into()),
            Self::EnableRecords(id) => (6, id, 0),
            Self::Shared(_) => (7, 0, length),
            Self::Report(id, _) => (8, id, length),
            Self::SplitReport(id) => (9, id, 0),
        };
        output.put_u8(frame_type);
        output.put_u32(stream_id);
        output.put_u16(value);
        output.put_slice(body);
    }

    /// Returns the first frame of `bytes` and the remainder, or `None` if the frame is incomplete.
    pub fn decode(bytes: &'a [u8]) -> Result<Option<(Self, &'a [u8])>, ProtocolError> {
        let Some((&[frame_type, id @ .., high, low], rest)) =
            bytes.split_first_chunk::<HEADER_BYTES>()
        else {
            return Ok(None);
        };
        let (id, value) = (StreamId::from_be_bytes(id), u16::from_be_bytes([high, low]));
        let length = if matches!(frame_type, 1 | 7 | 8) { value.into() } else { 0 };
        let Some((body, rest)) = rest.split_at_checked(length) else { return Ok(None) };
        let frame = match frame_type {
            0 => Self::Open { id, has_records: value & 1 == 1 },
            1 => Self::Data(id, body),
            2 => Self::Credit(id, value),
            3 => Self::Close(id),
            4 => Self::Ping { interval: Duration::from_millis(value.into()) },
            5 => Self::Pong { is_serving: value == 1, advice: Advice::decode(id) },
            6 => Self::EnableRecords(id),
            7 => Self::Shared(body),
            8 => Self::Report(id, body),
            9 => Self::SplitReport(id),
            _ => return Err(ProtocolError::UnknownFrame { frame_type }),
        };
        Ok(Some((frame, rest)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_keep_the_bytes_of_version_1() {
        let advice =
            Advice { balance: Balance::Move, min_ping_interval: Duration::from_millis(258) };
        let test_cases: [(Frame, &[u8]); 7] = [
            (Frame::Open { id: 0x0102_0304, has_records: false }, &[0, 1, 2, 3, 4, 0, 0]),
            (Frame::Data(9, b"ab"), &[1, 0, 0, 0, 9, 0, 2, b'a', b'b']),
            (Frame::Credit(9, 258), &[2, 0, 0, 0, 9, 1, 2]),
            (Frame::Close(9), &[3, 0, 0, 0, 9, 0, 0]),
            (Frame::Ping { interval: Duration::from_millis(150) }, &[4, 0, 0, 0, 0, 0, 150]),
            (Frame::Pong { is_serving: true, advice: Advice::default() }, &[5, 0, 0, 0, 0, 0, 1]),
            (Frame::Pong { is_serving: true, advice }, &[5, 1, 2, 0, 2, 0, 1]),
        ];
        for (frame, expected_bytes) in test_cases {
            let mut bytes = Vec::new();
            frame.encode(&mut bytes);
            assert_eq!(bytes, expected_bytes, "frame={frame:?}");
            assert_eq!(Frame::decode(&bytes), Ok(Some((frame, &[][..]))));
            assert_eq!(Frame::decode(&bytes[..bytes.len() - 1]), Ok(None));
        }
    }
}
