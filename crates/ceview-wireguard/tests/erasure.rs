//! Forward secrecy: the memory of the process reveals no secret of a session that has ended.
//!
//! The test knows no secret. It tries each aligned 32 bytes of the memory as a key, as someone with
//! a core dump and a recording would.

use std::collections::HashSet;
use std::fs::File;
use std::os::unix::fs::FileExt;

use ceview_wireguard::{
    EphemeralSource, Initiator, PrivateKey, Responder, SessionIndex, Timestamp, TransportHeader,
    get_datagram_size,
};
use curve25519_dalek::{MontgomeryPoint, Scalar};
use ring::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

/// 32 random bytes have fewer distinct values with a probability below 10^-9.
const MIN_DISTINCT_BYTE_COUNT: usize = 19;

/// Lists the random-looking values in writable memory. They are inverted, so that a later search
/// does not find this list.
fn list_inverted_candidates() -> HashSet<[u8; 32]> {
    let (memory, mut candidates) = (File::open("/proc/self/mem").unwrap(), HashSet::new());
    let maps = std::fs::read_to_string("/proc/self/maps").unwrap();
    for (range, _) in maps.lines().filter_map(|line| line.split_once(" rw")) {
        let (start, end) = range.split_once('-').unwrap();
        let [start, end] = [start, end].map(|text| u64::from_str_radix(text, 16).unwrap());
        let mut bytes = vec![0; (end - start) as usize];
        let length = memory.read_at(&mut bytes, start).unwrap_or(0);
        bytes.iter_mut().for_each(|byte| *byte = !*byte);
        let windows = bytes[..length].array_windows::<32>().step_by(8);
        candidates.extend(windows.filter(|window| {
            let is_first = |&index: &usize| !window[..index].contains(&window[index]);
            (0..window.len()).filter(is_first).count() >= MIN_DISTINCT_BYTE_COUNT
        }));
    }
    candidates
}

fn can_decrypt(key: &[u8; 32], datagram: &[u8]) -> bool {
    let key = LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, key).unwrap());
    let mut payload = datagram[TransportHeader::SIZE..].to_vec();
    key.open_in_place(Nonce::assume_unique_for_key([0; 12]), Aad::empty(), &mut payload).is_ok()
}

#[test]
fn dropping_a_handshake_and_its_session_leaves_no_key_in_memory() {
    let (first_key, second_key) = (PrivateKey::generate(), PrivateKey::generate());
    let (index, source) = (SessionIndex::default(), &EphemeralSource::System);
    let initiator =
        Initiator::new(&first_key, second_key.public_key(), index, Timestamp::default(), source);
    let initiator = initiator.unwrap();
    let initiation = *initiator.get_initiation();
    let responder = Responder::new(&second_key, &initiation, source).unwrap();
    let (response, receiver) = responder.into_session(index);
    let mut sender = initiator.accept_response(&response).unwrap();
    let mut datagram = [0; get_datagram_size(16)];
    sender.write_encrypted(&[7; 16], &mut datagram);

    let before = list_inverted_candidates();
    drop((initiator, sender, receiver));
    let after = list_inverted_candidates();

    let public_keys = [&initiation.as_datagram()[8..40], &response.as_datagram()[12..44]];
    let find_secrets = |candidates: HashSet<[u8; 32]>| {
        let keys = || candidates.iter().map(|inverted| inverted.map(|byte| !byte));
        let [has_initiator_key, has_responder_key] = public_keys.map(|public_key| {
            keys().any(|key| PrivateKey::from_bytes(key).public_key().0 == public_key)
        });
        [has_initiator_key, has_responder_key, keys().any(|key| can_decrypt(&key, &datagram))]
    };
    assert_eq!(find_secrets(before), [true, false, true]);
    assert_eq!(find_secrets(after), [false, false, false]);
}

/// The padding keeps the frames of the search from overwriting those of the signature.
#[inline(never)]
fn sign_below_padding(key: &PrivateKey) {
    let padding = [0_u8; 256 << 10];
    std::hint::black_box((&padding, key.sign_message(b"statement")));
}

#[test]
fn dropping_a_key_that_has_signed_leaves_no_scalar_in_memory() {
    let key = PrivateKey::generate();
    let public_key = key.public_key();
    sign_below_padding(&key);

    let before = list_inverted_candidates();
    drop(key);
    let after = list_inverted_candidates();

    // Signing also derives the reduced scalar and its negation, which have the same public key.
    let has_secret = |candidates: HashSet<[u8; 32]>| {
        candidates.iter().map(|inverted| inverted.map(|byte| !byte)).any(|bytes| {
            MontgomeryPoint::mul_base(&Scalar::from_bytes_mod_order(bytes)).0 == public_key.0
                || PrivateKey::from_bytes(bytes).public_key() == public_key
        })
    };
    assert!(has_secret(before));
    assert!(!has_secret(after));
}
