//! The datagram with which a controller tells a node to check its control connection (R29).
//!
//! A check request is only a hint: at worst it costs the node a heartbeat or a dial. Its tag is keyed with
//! the node's public identity key, which every controller has and which no peer and no observer of
//! the network ever sees.

use crate::IdentityKey;

/// Follows the type numbers of WireGuard messages and relay frames. An incompatible version takes
/// a new number.
const TYPE: [u8; 4] = 0x90u32.to_le_bytes();
const BODY_SIZE: usize = 24;
const RECOVERY: u16 = u16::MAX;
/// Release 0.2.0 takes any index past its list of controllers for a recovery.
const LATENESS: u16 = u16::MAX - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CheckCause {
    /// The sender serves nodes again.
    Recovery,
    /// The controller with this index, or the node's proxy to it, has gone silent.
    Silence(u16),
    /// The cluster works, and has not heard from the node when it should have.
    Lateness,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConnectionCheckRequest {
    /// The recovery epoch and the replicated clock. A node ignores all but the newest check request.
    pub time: (u64, u64),
    /// The index of the sender in [`crate::control::ClusterInfo::controllers`], which the node dials first.
    /// A sender at its limit of connections names another controller.
    pub sender_index: u16,
    pub cause: CheckCause,
}

impl ConnectionCheckRequest {
    pub fn has_type(datagram: &[u8]) -> bool {
        datagram.starts_with(&TYPE)
    }

    pub fn encode(self, key: IdentityKey) -> Vec<u8> {
        let (epoch, clock) = (self.time.0.to_le_bytes(), self.time.1.to_le_bytes());
        let cause = match self.cause {
            CheckCause::Recovery => RECOVERY,
            CheckCause::Lateness => LATENESS,
            CheckCause::Silence(index) => index,
        };
        let indexes = [self.sender_index, cause].map(u16::to_le_bytes);
        let mut datagram = [&TYPE[..], &epoch, &clock, indexes.as_flattened()].concat();
        datagram.extend(*compute_tag(&datagram, key).as_bytes());
        datagram
    }

    pub fn decode(datagram: &[u8], key: IdentityKey) -> Option<Self> {
        let (body, tag) = datagram.split_at_checked(BODY_SIZE)?;
        let (epoch, rest) = body.strip_prefix(&TYPE)?.split_first_chunk()?;
        let (clock, rest) = rest.split_first_chunk()?;
        let (&[sender_index, cause], []) = rest.as_chunks() else { return None };
        let check_request = Self {
            time: (u64::from_le_bytes(*epoch), u64::from_le_bytes(*clock)),
            sender_index: u16::from_le_bytes(sender_index),
            cause: match u16::from_le_bytes(cause) {
                RECOVERY => CheckCause::Recovery,
                LATENESS => CheckCause::Lateness,
                index => CheckCause::Silence(index),
            },
        };
        (compute_tag(body, key) == *tag).then_some(check_request)
    }
}

/// A `Hash` compares in constant time.
fn compute_tag(body: &[u8], key: IdentityKey) -> blake3::Hash {
    blake3::keyed_hash(&key.0, body)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_check_request_keeps_the_bytes_of_release_0_2_0() {
        let key = IdentityKey([7; 32]);
        for (cause, bytes) in [
            (CheckCause::Silence(4), [4, 0]),
            (CheckCause::Recovery, [255, 255]),
            (CheckCause::Lateness, [254, 255]),
        ] {
            let time = [1, 0, 0, 0, 0, 0, 0, 0, 2, 0, 0, 0, 0, 0, 0, 0];
            let body = [&[0x90, 0, 0, 0][..], &time, &[3, 0], &bytes].concat();
            let expected = [&body[..], blake3::keyed_hash(&key.0, &body).as_bytes()].concat();
            assert_eq!(
                ConnectionCheckRequest { time: (1, 2), sender_index: 3, cause }.encode(key),
                expected
            );
        }
    }

    #[test]
    fn only_an_unchanged_check_request_for_the_same_key_decodes() {
        let (check_request, key) = (
            ConnectionCheckRequest {
                time: (3, 4000),
                sender_index: 2,
                cause: CheckCause::Silence(1),
            },
            IdentityKey([7; 32]),
        );
        let datagram = check_request.encode(key);
        assert_eq!(ConnectionCheckRequest::decode(&datagram, key), Some(check_request));
        assert_eq!(ConnectionCheckRequest::decode(&datagram, IdentityKey([8; 32])), None);
        for index in 0..datagram.len() {
            let mut changed = datagram.clone();
            changed[index] ^= 1;
            assert_eq!(ConnectionCheckRequest::decode(&changed, key), None, "index={index}");
            assert_eq!(
                ConnectionCheckRequest::decode(&datagram[..index], key),
                None,
                "length={index}"
            );
        }
    }
}
