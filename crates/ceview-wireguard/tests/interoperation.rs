//! Runs the protocol against sanstun, an independent implementation, and against damaged messages.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};
use std::time::{Duration, Instant};

use ceview_model::WireguardKey;
use ceview_wireguard::{
    Cipher, CookieIssuer, CookieReply, EphemeralSource, Initiation, Initiator, Message, PrivateKey,
    Responder, SessionIndex, Timestamp, TransportHeader, get_datagram_size,
};
use sanstun::{Committed, Interface, Received, ReceivedMessage, Tunnel, TunnelConfig};
use zeroize::Zeroizing;

const SOURCE: SocketAddr = SocketAddr::V4(SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 1), 1));
const UNIX_TIME: Duration = Duration::from_secs(1_800_000_000);
const INDEX: SessionIndex = SessionIndex([1, 2, 3, 4]);

/// A local key, and a sanstun peer that knows it.
struct Pair {
    local_key: PrivateKey,
    remote_key: WireguardKey,
    interface: Interface,
    tunnel: Tunnel,
    now: Instant,
}

impl Pair {
    /// The peer demands a cookie after `handshake_limit` messages.
    fn new(handshake_limit: u64) -> Self {
        let (local_key, remote_key) = (PrivateKey::generate(), PrivateKey::generate());
        let now = Instant::now();
        let mut interface = Interface::new(Zeroizing::new([1; 32]), now, UNIX_TIME)
            .with_static_private(Zeroizing::new(*remote_key.as_bytes()).into())
            .with_handshake_limit(handshake_limit);
        let public_key = local_key.public_key().0.into();
        let tunnel = interface.new_tunnel(public_key, TunnelConfig::default(), now).unwrap();
        Self { local_key, remote_key: remote_key.public_key(), interface, tunnel, now }
    }

    fn deliver_to_peer(&mut self, datagram: &[u8]) -> ReceivedMessage {
        match self.interface.receive(SOURCE, datagram, self.now).unwrap() {
            Received::Message(message) => message,
            _ => panic!("expected no cookie reply"),
        }
    }

    fn create_peer_initiation(&mut self) -> Initiation {
        parse_initiation(self.tunnel.restart_handshake(self.now).as_deref().unwrap())
    }

    fn exchange_packets(&mut self, cipher: &mut Cipher) {
        for length in [1, 15, 16, 17, 1280, 9000] {
            let (plaintext, mut buffer) = (vec![0x45; length], vec![0; 10_000]);
            let mut expected = plaintext.clone();
            expected.resize(length.next_multiple_of(16), 0);
            let mut datagram = vec![0xff; get_datagram_size(length)];

            cipher.write_encrypted(&plaintext, &mut datagram);
            let ReceivedMessage::TransportData(header) = self.deliver_to_peer(&datagram) else {
                panic!("expected a transport message");
            };
            let pending = self.tunnel.begin_decapsulate(header, self.now).unwrap();
            let decrypted = pending.decrypt(&datagram, &mut buffer);
            let result = self.tunnel.commit_decapsulate(decrypted, self.now);
            let Ok(Committed::Data { len, .. }) = result else { panic!("length={length}") };
            assert_eq!(buffer[..len], expected);

            let pending = self.tunnel.begin_encapsulate(self.now).unwrap();
            pending.encrypt(&plaintext, &mut datagram).unwrap();
            assert_eq!(decrypt_datagram(cipher, &datagram), Some(expected));
            assert_eq!(decrypt_datagram(cipher, &datagram), None, "a replay was accepted");
        }
    }
}

fn start_handshake(local_key: &PrivateKey, remote_key: WireguardKey) -> Option<Initiator> {
    let timestamp = Timestamp::from_unix_time(UNIX_TIME);
    Initiator::new(local_key, remote_key, INDEX, timestamp, &EphemeralSource::System)
}

fn parse_initiation(datagram: &[u8]) -> Initiation {
    match Message::parse(datagram) {
        Some(Message::Initiation(initiation)) => *initiation,
        _ => panic!("expected an initiation"),
    }
}

fn accept_response(initiator: &Initiator, datagram: &[u8]) -> Option<Cipher> {
    let Message::Response(response) = Message::parse(datagram)? else { return None };
    initiator.accept_response(response)
}

fn decrypt_datagram(cipher: &mut Cipher, datagram: &[u8]) -> Option<Vec<u8>> {
    let Message::Transport(header) = Message::parse(datagram)? else { return None };
    let mut payload = datagram[TransportHeader::SIZE..].to_vec();
    let plaintext = cipher.get_keys().decrypt_payload(header, &mut payload)?;
    cipher.accept_counter(header).then(|| plaintext.to_vec())
}

fn flip_bit(datagram: &[u8], byte_index: usize) -> Vec<u8> {
    let mut damaged = datagram.to_vec();
    damaged[byte_index] ^= 1 << (byte_index % 8);
    damaged
}

#[test]
fn peer_accepts_our_initiation() {
    let mut pair = Pair::new(u64::MAX);
    let initiator = start_handshake(&pair.local_key, pair.remote_key).unwrap();
    let message = pair.deliver_to_peer(initiator.get_initiation().as_datagram());
    let ReceivedMessage::HandshakeInitiation(initiation) = message else {
        panic!("expected an initiation");
    };
    let response = pair.tunnel.handle_handshake_initiation(initiation, pair.now).unwrap();
    pair.exchange_packets(&mut accept_response(&initiator, &response).unwrap());
}

#[test]
fn peer_accepts_our_response() {
    let mut pair = Pair::new(u64::MAX);
    let initiation = pair.create_peer_initiation();
    assert!(initiation.is_addressed_to(&pair.local_key));
    assert!(!initiation.is_addressed_to(&PrivateKey::generate()));
    let responder = Responder::new(&pair.local_key, &initiation, &EphemeralSource::System).unwrap();
    assert_eq!(responder.remote_key, pair.remote_key);
    assert_eq!(responder.timestamp, Timestamp::from_unix_time(UNIX_TIME));
    let (response, mut cipher) = responder.into_session(INDEX);
    let ReceivedMessage::HandshakeResponse(response) = pair.deliver_to_peer(response.as_datagram())
    else {
        panic!("expected a response");
    };
    pair.tunnel.handle_handshake_response(response, pair.now).unwrap();
    pair.exchange_packets(&mut cipher);
}

#[test]
fn peer_accepts_the_cookie_that_it_demanded() {
    let mut pair = Pair::new(0);
    let mut initiation =
        *start_handshake(&pair.local_key, pair.remote_key).unwrap().get_initiation();
    let received = pair.interface.receive(SOURCE, initiation.as_datagram(), pair.now);
    let Ok(Received::SendCookieReply(reply)) = received else { panic!("expected a cookie reply") };
    let Some(Message::CookieReply(reply)) = Message::parse(&reply) else {
        panic!("expected a cookie reply");
    };
    assert_eq!(reply.decrypt_cookie(pair.remote_key, &[0; 16]), None);
    initiation.set_cookie(&reply.decrypt_cookie(pair.remote_key, &initiation.mac1).unwrap());
    let message = pair.deliver_to_peer(initiation.as_datagram());
    assert!(matches!(message, ReceivedMessage::HandshakeInitiation(_)));
}

#[test]
fn cookie_is_valid_for_one_address_and_port_for_two_minutes() {
    let (mut pair, issuer) = (Pair::new(u64::MAX), CookieIssuer::new([2; 32]));
    let (first, cookie) =
        (pair.create_peer_initiation(), issuer.compute_cookie(SOURCE, None, Duration::ZERO));
    assert!(!first.has_cookie(&cookie));
    let reply = CookieReply::new(&first, pair.local_key.public_key(), cookie, [3; 24]);
    let ReceivedMessage::CookieReply(reply) = pair.deliver_to_peer(reply.as_datagram()) else {
        panic!("expected a cookie reply");
    };
    pair.tunnel.handle_cookie_reply(reply, pair.now).unwrap();
    let second = pair.create_peer_initiation();
    let test_cases = [
        ("192.0.2.1:1", 119, true),
        ("192.0.2.1:1", 120, false),
        ("192.0.2.1:2", 0, false),
        ("192.0.2.2:1", 0, false),
    ];
    for (source, seconds, expected) in test_cases {
        let cookie =
            issuer.compute_cookie(source.parse().unwrap(), None, Duration::from_secs(seconds));
        assert_eq!(second.has_cookie(&cookie), expected, "source={source} seconds={seconds}");
    }
    let cookies =
        [None, Some(0), Some(1)].map(|id| issuer.compute_cookie(SOURCE, id, Duration::ZERO));
    assert!(cookies[0] != cookies[1] && cookies[1] != cookies[2], "a relay's senders share one");
}

#[test]
fn damage_to_any_authenticated_byte_is_detected() {
    let (first_key, second_key) = (PrivateKey::generate(), PrivateKey::generate());
    let initiator = start_handshake(&first_key, second_key.public_key()).unwrap();
    let respond = |it: &Initiation| Responder::new(&second_key, it, &EphemeralSource::System);
    // Only MAC1 covers the indexes, and anyone who knows the public key can compute it.
    for byte_index in 4..132 {
        let damaged = flip_bit(initiator.get_initiation().as_datagram(), byte_index);
        let damaged = parse_initiation(&damaged);
        assert!(!damaged.is_addressed_to(&second_key), "byte_index={byte_index}");
        assert_eq!(respond(&damaged).is_none(), (8..116).contains(&byte_index), "{byte_index}");
    }
    let (response, mut receiver) = respond(initiator.get_initiation()).unwrap().into_session(INDEX);
    for byte_index in 12..60 {
        let damaged = flip_bit(response.as_datagram(), byte_index);
        assert!(accept_response(&initiator, &damaged).is_none(), "byte_index={byte_index}");
    }
    let mut datagram = [0; get_datagram_size(16)];
    initiator.accept_response(&response).unwrap().write_encrypted(&[7; 16], &mut datagram);
    for byte_index in 8..datagram.len() {
        assert_eq!(decrypt_datagram(&mut receiver, &flip_bit(&datagram, byte_index)), None);
        assert_eq!(decrypt_datagram(&mut receiver, &datagram[..byte_index]), None);
    }
    assert_eq!(decrypt_datagram(&mut receiver, &datagram), Some(vec![7; 16]));
}
