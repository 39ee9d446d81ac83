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
    ClientConfigs { current, next, ..ClientConfigs::default() }
}

/// Returns the client's end of the session. `time` orders the initiations.
fn open_session(tunnel: &mut ClientTunnel, number: u8, time: u8, now: Instant) -> Option<Cipher> {
    send_initiation(tunnel, &build_initiator(number, time), now)
}

fn build_initiator(number: u8, time: u8) -> Initiator {
    let (gateway, source) = (PrivateKey::from_bytes(SECRET.0), EphemeralSource::System);
    let (index, timestamp) =
        (SessionIndex([time; 4]), Timestamp::from_unix_time(SECOND * time.into()));
    Initiator::new(&get_key(number), gateway.public_key(), index, timestamp, &source).unwrap()
}

fn send_initiation(
    tunnel: &mut ClientTunnel,
    initiator: &Initiator,
    now: Instant,
) -> Option<Cipher> {
    let (gateway, initiation) = (PrivateKey::from_bytes(SECRET.0), initiator.get_initiation());
    let responder = Responder::new(&gateway, initiation, &EphemeralSource::System)?;
    let index = initiation.sender_index;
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
    let initiator = build_initiator(1, 5);
    let mut cipher = send_initiation(&mut tunnel, &initiator, now).unwrap();
    assert!(send_initiation(&mut tunnel, &initiator, now).is_none());
    assert!(open_session(&mut tunnel, 1, 4, now).is_none());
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

#[test]
fn a_second_initiation_with_the_same_timestamp_is_answered_and_neither_can_be_replayed() {
    let (mut tunnel, now) = (ClientTunnel::default(), Instant::now());
    tunnel.set_configs(build_configs(Some(1), None));
    let initiators = [build_initiator(1, 5), build_initiator(1, 5)];
    let [_, mut cipher] =
        initiators.each_ref().map(|it| send_initiation(&mut tunnel, it, now).unwrap());
    assert!(initiators.iter().all(|it| send_initiation(&mut tunnel, it, now).is_none()));
    assert!(is_accepted(&mut tunnel, build_datagram(&mut cipher), now));
}

#[test]
fn a_key_that_the_previous_gateway_has_retired_is_refused() {
    let new_key = get_key(2).public_key();
    let (mut tunnel, now) = (ClientTunnel::new(None, Some(new_key)), Instant::now());
    tunnel.set_configs(build_configs(Some(1), Some(2)));
    assert!(open_session(&mut tunnel, 1, 1, now).is_none());
    assert_eq!(tunnel.get_confirmed_key(), Some(new_key));
}

#[test]
fn a_handshake_that_a_standby_has_reported_retires_the_old_key() {
    let (mut tunnel, now) = (ClientTunnel::default(), Instant::now());
    tunnel.set_configs(build_configs(Some(1), Some(2)));
    let mut old = open_session(&mut tunnel, 1, 1, now).unwrap();
    let used_key = Some(get_key(2).public_key());
    tunnel.set_configs(ClientConfigs { used_key, ..build_configs(Some(1), Some(2)) });
    assert!(!is_accepted(&mut tunnel, build_datagram(&mut old), now));
    assert_eq!(tunnel.get_confirmed_key(), Some(get_key(2).public_key()));
}

#[test]
fn the_old_key_stays_retired_if_its_successor_is_replaced_before_a_controller_records_it() {
    let (now, replaced_key) = (Instant::now(), get_key(2).public_key());
    let mut running = ClientTunnel::default();
    running.set_configs(build_configs(Some(1), Some(2)));
    let mut cipher = open_session(&mut running, 2, 1, now).unwrap();
    assert!(is_accepted(&mut running, build_datagram(&mut cipher), now));
    let replaced = Vec::from_iter(build_configs(None, Some(2)).next);
    let configs = ClientConfigs { replaced, ..build_configs(Some(1), Some(3)) };
    let restarted = ClientTunnel::new(None, Some(replaced_key));
    for (mut tunnel, used_key) in
        [(running, None), (restarted, None), (ClientTunnel::default(), Some(replaced_key))]
    {
        let configs = ClientConfigs { used_key, ..configs.clone() };
        tunnel.set_configs(configs.clone());
        assert_eq!(tunnel.get_confirmed_key(), Some(replaced_key));
        assert!(open_session(&mut tunnel, 1, 2, now).is_none());
        assert!(open_session(&mut tunnel, 2, 2, now).is_some());
        let mut cipher = open_session(&mut tunnel, 3, 3, now).unwrap();
        assert!(is_accepted(&mut tunnel, build_datagram(&mut cipher), now));
        tunnel.set_configs(configs);
        assert_eq!(tunnel.get_confirmed_key(), Some(get_key(3).public_key()));
        assert!([1, 2].iter().all(|&number| open_session(&mut tunnel, number, 4, now).is_none()));
    }
    // A successor without a handshake retires nothing.
    let mut tunnel = ClientTunnel::default();
    tunnel.set_configs(configs);
    assert!(open_session(&mut tunnel, 2, 1, now).is_none());
    assert!(open_session(&mut tunnel, 1, 1, now).is_some());
}

#[test]
fn a_new_key_carries_no_packet_until_its_handshake_is_durable_or_recorded() {
    for is_recorded in [false, true] {
        let (mut tunnel, now) = (ClientTunnel::default(), Instant::now());
        let (packets, mut datagrams) = ([b"inbound".to_vec()], Vec::new());
        tunnel.set_configs(build_configs(Some(1), Some(2)));
        for (number, expected) in [(1, false), (2, true)] {
            let mut cipher = open_session(&mut tunnel, number, number, now).unwrap();
            assert!(is_accepted(&mut tunnel, build_datagram(&mut cipher), now));
            assert_eq!(tunnel.hold_packets(&packets), expected, "number={number}");
        }
        tunnel.encrypt_packet(b"outbound", &mut datagrams, now);
        tunnel.set_configs(build_configs(Some(1), Some(2)));
        assert!(datagrams.is_empty() && tunnel.take_due_packets(now).is_empty());
        assert_eq!(tunnel.release_packets(|_| false), None);
        if is_recorded {
            tunnel.set_configs(build_configs(Some(2), None));
        }
        assert_eq!(tunnel.release_packets(|_| !is_recorded).unwrap(), packets);
        assert_eq!(tunnel.take_due_packets(now), [b"outbound"]);
        assert!(!tunnel.hold_packets(&packets));
    }
}

#[tokio::test]
async fn an_initiation_that_precedes_its_key_is_answered_when_the_key_arrives() {
    use crate::gateway::clients::{ClientServer, ClientSockets};

    let stop = tokio_util::sync::CancellationToken::new();
    let _guard = stop.clone().drop_guard();
    let server =
        ClientServer::start(ClientSockets { socket: None, lan: None, port: 1 }, &stop).unwrap();
    let node_id = ceview_model::NodeId(1);
    let set_configs =
        |configs| server.set_clients([(node_id, configs)].iter(), &<_>::default(), &<_>::default());
    let send = |number| {
        let initiator = build_initiator(number, 1);
        server.handle_datagrams([(PATH, initiator.get_initiation().as_datagram())].into_iter());
    };
    let wait_for_answer = |number| {
        let (key, deadline) = (get_key(number).public_key(), Instant::now() + 30 * SECOND);
        while server.read_tunnels(|it| it.sessions[UNCONFIRMED].as_ref().map(|it| it.key))
            != [(node_id, key)]
        {
            assert!(Instant::now() < deadline, "key number={number} got no response");
            std::thread::sleep(Duration::from_millis(1));
        }
    };
    // The gateway has no key of its own yet.
    send(1);
    set_configs(build_configs(Some(1), None));
    wait_for_answer(1);
    // Initiations are handled in order, so the answer to key 3 shows that key 2 was looked up.
    set_configs(build_configs(Some(1), Some(3)));
    send(2);
    send(3);
    wait_for_answer(3);
    set_configs(build_configs(Some(1), Some(2)));
    wait_for_answer(2);
}

/// Returns when the gateway has a session that the client has too, if the client's responses take
/// `round_trip` and the one with `lost_index` is lost. A stock client keeps only its newest response's session.
fn measure_handshake_time(round_trip: Duration, lost_index: Option<u8>) -> Option<Duration> {
    let (mut tunnel, start) = (ClientTunnel::new(Some(PATH), None), Instant::now());
    tunnel.set_configs(build_configs(Some(1), None));
    tunnel.request_session(start);
    let (gateway, source) = (PrivateKey::from_bytes(SECRET.0), EphemeralSource::System);
    let (mut responses, mut count) = (std::collections::VecDeque::new(), 0);
    for elapsed in (0..1000).map(|step| step * Duration::from_millis(10)) {
        let now = start + elapsed;
        if let Some(config) = tunnel.poll_initiation(now) {
            let (index, timestamp) = (SessionIndex([count; 4]), Timestamp::default());
            let initiator =
                Initiator::new(&gateway, config.key, index, timestamp, &source).unwrap();
            let responder =
                Responder::new(&get_key(1), initiator.get_initiation(), &source).unwrap();
            let response = responder.into_session(index).0;
            responses.extend((Some(count) != lost_index).then_some((now + round_trip, response)));
            tunnel.add_initiator(initiator);
            count += 1;
        }
        while let Some((_, response)) = responses.pop_front_if(|it| it.0 <= now) {
            if let Some(initiator) = tunnel.find_initiator(response.body.receiver_index).cloned() {
                tunnel.accept_response(&initiator, initiator.accept_response(&response)?, now);
            }
        }
        let index = tunnel.sessions[CURRENT].as_ref().map(|it| it.local_index);
        if index == Some(SessionIndex([count - 1; 4])) {
            return Some(elapsed);
        }
    }
    None
}

#[test]
fn a_distant_client_gets_the_session_of_the_last_initiation() {
    for round_trip in [100, 300, 700, 1500].map(Duration::from_millis) {
        let elapsed = measure_handshake_time(round_trip, None);
        assert!(elapsed.is_some_and(|it| it <= 2 * round_trip), "{round_trip:?}: {elapsed:?}");
        for lost_index in 0..6 {
            let elapsed = measure_handshake_time(round_trip, Some(lost_index));
            assert!(elapsed.is_some(), "round_trip={round_trip:?} lost_index={lost_index}");
        }
    }
}
