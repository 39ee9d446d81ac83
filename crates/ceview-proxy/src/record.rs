//! Finds the *short records* between the TLS records on the connection from a node to its proxy.
//!
//! A short record is [`RECORD_TYPE`], a 16-bit length in network order, and a body.

use bytes::BufMut;

/// No TLS record has this content type.
const RECORD_TYPE: u8 = 0xce;
pub(crate) const RECORD_HEADER_BYTES: usize = 3;
/// The content type, the version and the length of the body (RFC 8446, section 5.1).
const TLS_HEADER_BYTES: usize = 5;

/// Appends the short record whose body is `parts`.
pub fn encode_record(parts: &[&[u8]], output: &mut impl BufMut) {
    let length = parts.iter().map(|part| part.len()).sum::<usize>();
    output.put_u8(RECORD_TYPE);
    output.put_u16(length.try_into().expect("a record is short"));
    parts.iter().for_each(|part| output.put_slice(part));
}

/// What [`RecordScanner::scan_bytes`] has found.
#[derive(Debug, PartialEq, Eq)]
pub enum Segment {
    /// Bytes of TLS records, which the caller passes on.
    Tls,
    /// A part of a short record, which the scanner has kept.
    Partial,
    /// The body of a short record.
    Record(Vec<u8>),
    /// A short record exceeds the limit, so the connection cannot continue.
    TooLong,
}

/// Follows the record boundaries in one direction of a connection, from its first byte.
#[derive(Default)]
pub struct RecordScanner {
    /// The bytes of the current TLS header that have passed.
    header_byte_count: u8,
    /// What remains of the TLS record's body, or the part of its length that has passed.
    body_byte_count: u16,
    /// The incomplete short record, with its header.
    partial: Vec<u8>,
}

impl RecordScanner {
    /// Consumes a prefix of `bytes`, which is empty only if `bytes` is, and returns its length. With
    /// a `max_body_bytes` of 0, everything counts as TLS.
    pub fn scan_bytes(&mut self, bytes: &[u8], max_body_bytes: usize) -> (usize, Segment) {
        let mut offset = 0;
        while offset < bytes.len() && self.partial.is_empty() {
            if self.header_byte_count == 0 && self.body_byte_count > 0 {
                let byte_count = usize::from(self.body_byte_count).min(bytes.len() - offset);
                self.body_byte_count -= byte_count as u16;
                offset += byte_count;
            } else if self.header_byte_count == 0
                && bytes[offset] == RECORD_TYPE
                && max_body_bytes > 0
            {
                break;
            } else {
                // The last two bytes of the header remain.
                self.body_byte_count = self.body_byte_count << 8 | u16::from(bytes[offset]);
                self.header_byte_count = (self.header_byte_count + 1) % TLS_HEADER_BYTES as u8;
                offset += 1;
            }
        }
        if offset > 0 || bytes.is_empty() {
            return (offset, Segment::Tls);
        }
        self.collect_record(bytes, max_body_bytes)
    }

    fn collect_record(&mut self, bytes: &[u8], max_body_bytes: usize) -> (usize, Segment) {
        let mut header = self.partial.iter().chain(bytes).skip(1).copied();
        let Some(length) = header.next().zip(header.next()).map(|it| u16::from_be_bytes(it.into()))
        else {
            self.partial.extend_from_slice(bytes);
            return (bytes.len(), Segment::Partial);
        };
        if usize::from(length) > max_body_bytes {
            return (bytes.len(), Segment::TooLong);
        }
        let missing_count = RECORD_HEADER_BYTES + usize::from(length) - self.partial.len();
        let byte_count = missing_count.min(bytes.len());
        self.partial.extend_from_slice(&bytes[..byte_count]);
        if byte_count < missing_count {
            return (byte_count, Segment::Partial);
        }
        self.partial.drain(..RECORD_HEADER_BYTES);
        (byte_count, Segment::Record(std::mem::take(&mut self.partial)))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        /// Every byte that is free to vary is the type of a short record.
        #[test]
        fn records_are_separated_wherever_the_reads_end(
            records in prop::collection::vec((any::<bool>(), 0..300usize), 0..8),
            read_bytes in 1..400usize,
        ) {
            let (mut input, mut expected_tls, mut expected_bodies) = (vec![], vec![], vec![]);
            for (is_short, length) in records {
                let body = vec![RECORD_TYPE; length];
                if is_short {
                    encode_record(&[&body], &mut input);
                    expected_bodies.push((expected_tls.len(), body));
                } else {
                    let header = [23, RECORD_TYPE, RECORD_TYPE];
                    let record = [&header[..], &(length as u16).to_be_bytes(), &body].concat();
                    input.extend(&record);
                    expected_tls.extend(record);
                }
            }
            let (mut scanner, mut tls, mut bodies) = (RecordScanner::default(), vec![], vec![]);
            for mut bytes in input.chunks(read_bytes) {
                while !bytes.is_empty() {
                    let (byte_count, segment) = scanner.scan_bytes(bytes, 300);
                    match segment {
                        Segment::Tls => tls.extend_from_slice(&bytes[..byte_count]),
                        Segment::Record(body) => bodies.push((tls.len(), body)),
                        segment => prop_assert_eq!(segment, Segment::Partial),
                    }
                    bytes = &bytes[byte_count..];
                }
            }
            prop_assert_eq!((tls, bodies), (expected_tls, expected_bodies));
        }
    }

    #[test]
    fn a_record_over_the_limit_is_refused_at_its_header() {
        let scan = |limit| RecordScanner::default().scan_bytes(&[RECORD_TYPE, 0, 41], limit).1;
        assert_eq!([40, 41, 0].map(scan), [Segment::TooLong, Segment::Partial, Segment::Tls]);
    }
}
