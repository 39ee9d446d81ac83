use ceview_model::GatewaySecret;
use ceview_wireguard::{EphemeralSource, Message, PrivateKey};

use super::*;

const PATH: ClientPath =
    ClientPath::Lan([1; 6], SocketAddrV4::new(std::net::Ipv4Addr::LOCALHOST, 1));
const SECRET: GatewaySecret = GatewaySecret([9; 32]);
const SECOND: Duration = Duration::from_secs(1);

fn get_key(number: u8) -> PrivateKey {
    PrivateKey::from_bytes([number; 32])
}

fn build_configs(current: Option<u8>, next: Option<u8>) -> ClientConfigs {
    let [current, next] = [current, next].map(|number| {
        let key = get_key(number?).public_key();
        Some(ClientConfig { key, gateway_secret: SECRET, routes: Default::default() })
    });
    ClientConfigs { current, next }
}

/// Returns the client's end of the session. `time` orders the initiations.
fn open_session(tunnel: &mut ClientTunnel, number: u8, time: u8, now: Instant) -> Option<Cipher> {
    let (gateway, source) = (PrivateKey::from_bytes(SECRET.0), EphemeralSource::System);
    let (index, timestamp) =
        (SessionIndex([time; 4]), Timestamp::from_unix_time(SECOND * time.into()));
    let initiator =
        Initiator::new(&get_key(number), gateway.public_key(), index, timestamp, &source)?;
    let responder = Responder::new(&gateway, initiator.get_initiation(), &source)?;
    initiator.accept_response(&tunnel.accept_initiation(responder, index, now)?)
}

fn build_datagram(cipher: &mut Cipher) -> Vec<u8> {
    let mut datagram = vec![0; get_datagram_size(16)];
    cipher.write_encrypted(&[7; 16], &mut datagram);
    datagram
}

fn is_accepted(tunnel: &mut ClientTunnel, mut datagram: Vec<u8>, now: Instant) -> bool {
    let Some(Message::Transport(header)) = Message::parse(&datagram) else { unreachable!() };
    tunnel.decrypt_packet(header, &mut datagram[TransportHeader::SIZE..], PATH, now).is_some()
}

#[test]
fn the_old_key_works_until_a_packet_on_the_new_one_and_no_stale_assignment_restores_it() {
    let (mut tunnel, now) = (ClientTunnel::default(), Instant::now());
    tunnel.set_configs(build_configs(Some(1), Some(2)));
    assert!(open_session(&mut tunnel, 3, 1, now).is_none());
    let mut old = open_session(&mut tunnel, 1, 2, now).unwrap();
    assert!(is_accepted(&mut tunnel, build_datagram(&mut old), now));
    let mut new = open_session(&mut tunnel, 2, 3, now).unwrap();
    assert!(is_accepted(&mut tunnel, build_datagram(&mut old), now));
    assert_eq!(tunnel.get_confirmed_key(), None);
    assert!(is_accepted(&mut tunnel, build_datagram(&mut new), now));
    for (configs, is_reported) in [((Some(1), Some(2)), true), ((Some(2), None), false)] {
        tunnel.set_configs(build_configs(configs.0, configs.1));
        assert_eq!(tunnel.get_confirmed_key(), is_reported.then(|| get_key(2).public_key()));
        assert!(!is_accepted(&mut tunnel, build_datagram(&mut old), now));
        assert!(open_session(&mut tunnel, 1, 4, now).is_none());
        assert!(is_accepted(&mut tunnel, build_datagram(&mut new), now));
    }
    tunnel.set_configs(build_configs(None, None));
    assert!(!is_accepted(&mut tunnel, build_datagram(&mut new), now));
}

#[test]
fn replays_and_expired_sessions_are_refused() {
    let (mut tunnel, now) = (ClientTunnel::default(), Instant::now());
    tunnel.set_configs(build_configs(Some(1), None));
    let mut cipher = open_session(&mut tunnel, 1, 5, now).unwrap();
    assert!(open_session(&mut tunnel, 1, 5, now).is_none());
    let datagram = build_datagram(&mut cipher);
    assert!(
        is_accepted(&mut tunnel, datagram.clone(), now) && !is_accepted(&mut tunnel, datagram, now)
    );
    assert!(!is_accepted(&mut tunnel, build_datagram(&mut cipher), now + REJECT_AFTER_TIME));
}

#[test]
fn the_timers_send_a_keepalive_and_renew_a_session_that_gets_no_answer() {
    let (mut tunnel, now) = (ClientTunnel::default(), Instant::now());
    tunnel.set_configs(build_configs(Some(1), Some(2)));
    let (mut cipher, mut datagrams) = (open_session(&mut tunnel, 1, 1, now).unwrap(), Vec::new());
    tunnel.encrypt_packet(b"early", &mut datagrams, now);
    assert!(datagrams.is_empty() && is_accepted(&mut tunnel, build_datagram(&mut cipher), now));
    assert_eq!(tunnel.take_due_packets(now), [b"early"]);
    assert!(tunnel.take_due_packets(now + 9 * SECOND).is_empty());
    assert_eq!(tunnel.take_due_packets(now + 10 * SECOND), [[0_u8; 0]]);
    tunnel.encrypt_packet(b"unanswered", &mut datagrams, now + 10 * SECOND);
    let keys =
        [24, 25, 26, 200].map(|it| tunnel.poll_initiation(now + it * SECOND).map(|it| it.key));
    assert_eq!(keys, [None, Some(1), Some(2), None].map(|it| Some(get_key(it?).public_key())));
}
