//! Compares WireGuard engines: the CPU time of a handshake between two new tunnel ends.
//!
//! Usage: `cargo run --release --manifest-path benchmarks/engines/Cargo.toml`

use std::hint::black_box;
use std::sync::Arc;
use std::time::{Duration, Instant};

use aws_lc_rs::agreement::{self, UnparsedPublicKey, X25519};
use ceview_wireguard::{EphemeralSource, Initiator, PrivateKey, Responder};
use rustix::time::{ClockId, clock_gettime};
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{BoxedCryptoResolver, CryptoResolver, DefaultResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use zeroize::Zeroizing;

const SECRETS: [[u8; 32]; 2] = [[1; 32], [2; 32]];
type Operation = Box<dyn FnMut()>;

fn get_public_keys() -> [[u8; 32]; 2] {
    SECRETS.map(|secret| PrivateKey::from_bytes(secret).public_key().0)
}

fn prepare_composed() -> Operation {
    let ([first, second], source) = (SECRETS.map(PrivateKey::from_bytes), EphemeralSource::System);
    Box::new(move || {
        let (index, timestamp) = Default::default();
        let initiator = Initiator::new(&first, second.public_key(), index, timestamp, &source);
        let initiator = initiator.unwrap();
        assert!(initiator.get_initiation().is_addressed_to(&second));
        let responder = Responder::new(&second, initiator.get_initiation(), &source).unwrap();
        let (response, _) = responder.into_session(index);
        assert!(response.is_addressed_to(&first) && initiator.accept_response(&response).is_some());
    })
}

fn prepare_sanstun() -> Operation {
    use sanstun::{Interface, Received, ReceivedMessage};
    let (mut now, source, keys) = (Instant::now(), ([192, 0, 2, 1], 1).into(), get_public_keys());
    let [mut first, mut second] = SECRETS.map(|secret| {
        Interface::new(Zeroizing::new(secret), now, Duration::from_secs(1))
            .with_static_private(Zeroizing::new(secret).into())
            .with_handshake_limit(u64::MAX)
    });
    Box::new(move || {
        now += Duration::from_secs(1);
        let mut initiator = first.new_tunnel(keys[1].into(), Default::default(), now).unwrap();
        let mut responder = second.new_tunnel(keys[0].into(), Default::default(), now).unwrap();
        let bytes = initiator.restart_handshake(now).unwrap();
        let Ok(Received::Message(ReceivedMessage::HandshakeInitiation(message))) =
            second.receive(source, &bytes, now)
        else {
            panic!("expected an initiation")
        };
        let bytes = responder.handle_handshake_initiation(message, now).unwrap();
        let Ok(Received::Message(ReceivedMessage::HandshakeResponse(message))) =
            first.receive(source, &bytes, now)
        else {
            panic!("expected a response")
        };
        initiator.handle_handshake_response(message, now).unwrap();
    })
}

/// Includes identifying the sender, which a node with several peers has to do.
fn prepare_gotatun() -> Operation {
    use gotatun::noise::{Tunn, TunnResult, handshake, index_table, rate_limiter};
    use gotatun::packet::WgKind;
    let (keys, table) = (get_public_keys(), index_table::IndexTable::from_os_rng());
    let limiters = keys.map(|key| Arc::new(rate_limiter::RateLimiter::new(&key.into(), u64::MAX)));
    Box::new(move || {
        let [mut initiator, mut responder] = [0, 1].map(|end| {
            let limiter = limiters[end].clone();
            Tunn::new(SECRETS[end].into(), keys[1 - end].into(), None, None, table.clone(), limiter)
        });
        let initiation = initiator.format_handshake_initiation(true).unwrap();
        handshake::parse_handshake_anon(&SECRETS[1].into(), &keys[1].into(), &initiation).unwrap();
        let result = responder.handle_incoming_packet(WgKind::HandshakeInit(initiation));
        let TunnResult::WriteToNetwork(response) = result else { panic!("expected a response") };
        let result = initiator.handle_incoming_packet(response);
        assert!(matches!(result, TunnResult::WriteToNetwork(_)));
    })
}

#[derive(Default)]
struct AwsLcDh(Option<agreement::PrivateKey>, [u8; 32], [u8; 32]);

impl Dh for AwsLcDh {
    fn name(&self) -> &'static str {
        "25519"
    }
    fn pub_len(&self) -> usize {
        32
    }
    fn priv_len(&self) -> usize {
        32
    }
    fn privkey(&self) -> &[u8] {
        &self.1
    }
    fn pubkey(&self) -> &[u8] {
        &self.2
    }
    fn set(&mut self, bytes: &[u8]) {
        let key = self.0.insert(agreement::PrivateKey::from_private_key(&X25519, bytes).unwrap());
        self.1.copy_from_slice(bytes);
        self.2.copy_from_slice(key.compute_public_key().unwrap().as_ref());
    }
    fn generate(&mut self, rng: &mut dyn Random) -> Result<(), snow::Error> {
        let mut bytes = [0; 32];
        rng.try_fill_bytes(&mut bytes).map(|()| self.set(&bytes))
    }
    fn dh(&self, public_key: &[u8], output: &mut [u8]) -> Result<(), snow::Error> {
        let public_key = UnparsedPublicKey::new(&X25519, &public_key[..32]);
        agreement::agree(self.0.as_ref().unwrap(), public_key, snow::Error::Dh, |secret| {
            Ok(output[..32].copy_from_slice(secret))
        })
    }
}

struct AwsLcResolver;

impl CryptoResolver for AwsLcResolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        DefaultResolver.resolve_rng()
    }
    fn resolve_dh(&self, _: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::<AwsLcDh>::default())
    }
    fn resolve_hash(&self, it: &HashChoice) -> Option<Box<dyn Hash>> {
        DefaultResolver.resolve_hash(it)
    }
    fn resolve_cipher(&self, it: &CipherChoice) -> Option<Box<dyn Cipher>> {
        DefaultResolver.resolve_cipher(it)
    }
}

/// Leaves out WireGuard's framing and MACs, which favours snow by about 1 µs.
fn prepare_snow(create_resolver: fn() -> BoxedCryptoResolver) -> Operation {
    let keys = get_public_keys();
    let params: snow::params::NoiseParams =
        "Noise_IKpsk2_25519_ChaChaPoly_BLAKE2s".parse().unwrap();
    Box::new(move || {
        let [first, second] = [&SECRETS[0], &SECRETS[1]].map(|secret| {
            let builder = snow::Builder::with_resolver(params.clone(), create_resolver());
            let builder = builder.prologue(b"WireGuard v1 zx2c4 Jason@zx2c4.com").unwrap();
            builder.psk(2, &[0; 32]).unwrap().local_private_key(secret).unwrap()
        });
        let mut initiator = first.remote_public_key(&keys[1]).unwrap().build_initiator().unwrap();
        let mut responder = second.build_responder().unwrap();
        let (mut message, mut payload) = ([0; 256], [0; 256]);
        let length = initiator.write_message(&[0; 12], &mut message).unwrap();
        responder.read_message(&message[..length], &mut payload).unwrap();
        let length = responder.write_message(&[], &mut message).unwrap();
        initiator.read_message(&message[..length], &mut payload).unwrap();
        assert_eq!(initiator.dangerously_get_raw_split(), responder.dangerously_get_raw_split());
    })
}

macro_rules! prepare_seal {
    ($library:ident, $is_key_kept:literal, $size:literal) => {{
        use $library::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
        let create = || LessSafeKey::new(UnboundKey::new(&CHACHA20_POLY1305, &[1; 32]).unwrap());
        let (kept, mut buffer) = (create(), [0; $size]);
        Box::new(move || {
            let nonce = Nonce::assume_unique_for_key([0; 12]);
            let key = if $is_key_kept { &kept } else { &create() };
            black_box(key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut buffer).is_ok());
        })
    }};
}

fn main() {
    let public_key = get_public_keys()[1];
    let mut aws_lc = AwsLcDh::default();
    aws_lc.set(&SECRETS[0]);
    let mut operations: Vec<(&str, u32, Operation)> = vec![
        ("sanstun, both ends", 50, prepare_sanstun()),
        ("gotatun, both ends", 50, prepare_gotatun()),
        ("snow, both ends", 50, prepare_snow(|| Box::new(DefaultResolver))),
        ("snow on AWS-LC, both ends", 50, prepare_snow(|| Box::new(AwsLcResolver))),
        ("ceview-wireguard, both ends", 50, prepare_composed()),
        (
            "X25519, dalek",
            200,
            Box::new(move || {
                _ = black_box(x25519_dalek::x25519(black_box(SECRETS[0]), public_key))
            }),
        ),
        ("X25519, AWS-LC", 200, Box::new(move || aws_lc.dh(&public_key, &mut [0; 32]).unwrap())),
        (
            "X25519, graviola",
            200,
            Box::new(move || {
                use graviola::key_agreement::x25519::{PublicKey, StaticPrivateKey};
                let key = StaticPrivateKey::from_array(&SECRETS[0]);
                key.diffie_hellman(&PublicKey::from_array(&public_key)).unwrap();
            }),
        ),
        ("seal 1,280 bytes, ring", 5000, prepare_seal!(ring, true, 1280)),
        ("seal 1,280 bytes, ring, from raw key", 5000, prepare_seal!(ring, false, 1280)),
        ("seal 1,280 bytes, AWS-LC", 5000, prepare_seal!(aws_lc_rs, true, 1280)),
        ("seal 1,280 bytes, AWS-LC, from raw key", 5000, prepare_seal!(aws_lc_rs, false, 1280)),
    ];
    let read_clock = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let mut samples = vec![Vec::new(); operations.len()];
    for _ in 0..21 {
        for ((_, count, operation), samples) in operations.iter_mut().zip(&mut samples) {
            let start = read_clock();
            (0..*count).for_each(|_| operation());
            samples.push((read_clock() - start) / *count);
        }
    }
    for ((name, ..), mut samples) in operations.iter().zip(samples) {
        samples.sort();
        println!(
            "{name}: min {:.1?}, median {:.1?}, max {:.1?}",
            samples[0], samples[10], samples[20]
        );
    }
    let sizes = [
        size_of::<sanstun::Tunnel>(),
        size_of::<gotatun::noise::Tunn>(),
        size_of::<ceview_wireguard::Cipher>(),
    ];
    println!("bytes of a session in sanstun, gotatun and ceview-wireguard: {sizes:?}");
}
