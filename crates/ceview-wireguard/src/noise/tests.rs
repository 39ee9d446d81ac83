//! Checks the Noise layer against published values.

use ceview_model::WireguardKey;

use super::*;
use crate::{EphemeralSource, Initiator, PrivateKey, Responder, SessionIndex, Timestamp};

// The vector for `Noise_IKpsk2_25519_ChaChaPoly_BLAKE2s` of Cacophony, the Haskell implementation of
// Noise, as the crate snow 0.10.3 distributes it in `tests/vectors/cacophony.txt`.
const PROLOGUE: &str = "4a6f686e2047616c74";
const PSK: &str = "54686973206973206d7920417573747269616e20706572737065637469766521";
const INITIATOR_STATIC: &str = "e61ef9919cde45dd5f82166404bd08e38bceb5dfdfded0a34c8df7ed542214d1";
const INITIATOR_EPHEMERAL: &str =
    "893e28b9dc6ca8d611ab664754b8ceb7bac5117349a4439a6b0569da977c464a";
const RESPONDER_STATIC: &str = "4a3acbfdb163dec651dfa3194dece676d437029c62a408b4c5ea9114246e4893";
const RESPONDER_EPHEMERAL: &str =
    "bbdb4cdbd309f1a1f2e1456967fe288cadd6f712d65dc7b7793d5e63da6b375b";
const HANDSHAKE_HASH: &str = "f5191b875290abcd41347ac3622d9679688a7e980229cb937ef748336cfde0e5";
/// Each payload and its ciphertext. The two ends take turns, and the first two are the handshake.
const MESSAGES: [(&str, &str); 6] = [
    (
        "4c756477696720766f6e204d69736573",
        "ca35def5ae56cec33dc2036731ab14896bc4c75dbb07a61f879f8e3afa4c7944001e21de9f98ddd8\
         e2ad57527207feb56253c9c94a9e496782ecfcb2a75fbcaf1b52948cc48daefe660c62119ab50009\
         80c84831215f2441eba616548e832985464cf17e51ee93109008399a21f7e13f",
    ),
    (
        "4d757272617920526f746862617264",
        "95ebc60d2b1fa672c1f46a8aa265ef51bfe38e7ccb39ec5be34069f144808843cb765f2caef0751b\
         8f007572dab0322217755c0632f365717edbf34d33e87a",
    ),
    ("462e20412e20486179656b", "8153ca9833bc3c1b91a7e66e5f4d4f5b59bf9e64c2f20d15f0bba7"),
    ("4361726c204d656e676572", "07af0c9c86e1b4e80f36b04ff7688d51141af3debd0332f0a705ef"),
    (
        "4a65616e2d426170746973746520536179",
        "6ab1467c0448cc78394494abaaf23afce0e234315d6e2624dcbfa8a21c1c4d073d",
    ),
    (
        "457567656e2042f6686d20766f6e2042617765726b",
        "dfc346c0d2296ae6cf1acf6f12b8456a1dba228cf8d8b774aacf1c47fc53aa80ebc7a4c292",
    ),
];

/// Every encoding below 2^255 of a point of order 1, 2, 4 or 8, as curve25519-dalek 5.1.1 lists them
/// in `X25519_LOW_ORDER_POINTS`.
const LOW_ORDER_POINTS: [&str; 7] = [
    "0000000000000000000000000000000000000000000000000000000000000000",
    "0100000000000000000000000000000000000000000000000000000000000000",
    "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
    "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
    "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
    "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
];

fn decode_hex(text: &str) -> Vec<u8> {
    let parse_byte = |index| u8::from_str_radix(&text[index..index + 2], 16).unwrap();
    (0..text.len()).step_by(2).map(parse_byte).collect()
}

fn decode_key(text: &str) -> [u8; 32] {
    decode_hex(text).try_into().unwrap()
}

/// WireGuard fixes the prologue, the preshared key and the payloads, so the vector cannot pass
/// through [`Initiator`]. `tests/interoperation.rs` checks that it orders these steps correctly.
#[test]
fn handshake_and_transport_messages_match_the_cacophony_vector() {
    let [initiator, initiator_ephemeral, responder, responder_ephemeral] =
        [INITIATOR_STATIC, INITIATOR_EPHEMERAL, RESPONDER_STATIC, RESPONDER_EPHEMERAL]
            .map(|text| AgreementKey::new(&decode_key(text)));
    let messages = MESSAGES.map(|(payload, expected)| (decode_hex(payload), decode_hex(expected)));
    let mut state = SymmetricState::from_prologue(&decode_hex(PROLOGUE));
    state.mix_hash(&responder.get_public_key());

    let mut initiation = initiator_ephemeral.get_public_key().to_vec();
    state.mix_ephemeral(&initiator_ephemeral.get_public_key());
    let key = state.derive_field_key(&initiator_ephemeral, &responder.get_public_key()).unwrap();
    initiation.extend(state.encrypt_field::<48>(key, &initiator.get_public_key()));
    let key = state.derive_field_key(&initiator, &responder.get_public_key()).unwrap();
    initiation.extend(state.encrypt_field::<32>(key, &messages[0].0));
    assert_eq!(initiation, messages[0].1);

    let (ephemeral_key, field) = messages[1].1.split_first_chunk().unwrap();
    assert_eq!(*ephemeral_key, responder_ephemeral.get_public_key());
    state.mix_ephemeral(ephemeral_key);
    state.mix_agreement(&initiator_ephemeral, ephemeral_key).unwrap();
    state.mix_agreement(&initiator, ephemeral_key).unwrap();
    let key = state.mix_preshared_key(&decode_key(PSK));
    let payload = state.decrypt_field::<31, 15>(key, field.try_into().unwrap()).unwrap();
    assert_eq!(payload[..], messages[1].0);
    assert_eq!(state.hash, decode_key(HANDSHAKE_HASH));

    let keys = state.derive_transport_keys();
    for (index, (payload, expected)) in messages[2..].iter().enumerate() {
        let (key, counter) = (&keys[index % 2], index as u64 / 2);
        let mut buffer = [payload, &[0; TAG_SIZE][..]].concat();
        seal_in_place(key, counter, &[], &mut buffer);
        assert_eq!(buffer, *expected, "index={index}");
        assert_eq!(open_in_place(key, counter, &[], &mut buffer).as_deref(), Some(&payload[..]));
    }
}

/// Returns the two fields of an initiation from a sender that has no private key. It relies on the
/// shared secret of zero that a low-order point gives with every key.
fn forge_fields(responder: WireguardKey, point: &[u8; 32]) -> ([u8; 48], [u8; 28]) {
    let mut state = SymmetricState::new(&responder.0);
    state.mix_ephemeral(point);
    let key = state.mix_key::<2>(&[0; 32])[1].into();
    let static_key = state.encrypt_field(key, point);
    let key = state.mix_key::<2>(&[0; 32])[1].into();
    (static_key, state.encrypt_field(key, &[0; 12]))
}

#[test]
fn low_order_points_are_refused_as_static_and_as_ephemeral_keys() {
    let (key, source) = (PrivateKey::from_bytes([1; 32]), EphemeralSource::Fixed([2; 32]));
    let start_handshake = |remote_key| {
        Initiator::new(&key, remote_key, SessionIndex::default(), Timestamp::default(), &source)
    };
    let mut initiation = *start_handshake(key.public_key()).unwrap().get_initiation();
    assert!(Responder::new(&key, &initiation, &source).is_some());
    // X25519 ignores the highest bit.
    for (text, high_bit) in LOW_ORDER_POINTS.into_iter().flat_map(|it| [(it, 0), (it, 0x80)]) {
        let mut point = decode_key(text);
        point[31] |= high_bit;
        assert!(start_handshake(WireguardKey(point)).is_none(), "point={point:02x?}");
        assert!(key.derive_shared_key(WireguardKey(point), "test").is_none(), "point={point:02x?}");
        let body = &mut initiation.body;
        body.ephemeral_key = point;
        (body.encrypted_static_key, body.encrypted_timestamp) =
            forge_fields(key.public_key(), &point);
        assert!(Responder::new(&key, &initiation, &source).is_none(), "point={point:02x?}");
    }
}
