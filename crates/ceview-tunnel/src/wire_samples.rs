//! Pins the relay frames and the messages inside a tunnel, as each release sent them.

use ceview_model::{FencingToken, Generation, LeaseNumber, NodeId, WireguardKey};

use crate::relay::frame::{Binding, Frame, Header};
use crate::tunnel::message::{Announcement, TunnelMessage};

#[test]
fn every_relay_frame_has_a_sample_that_decodes_to_the_same_value() {
    let header = Header { source: NodeId(1), destination: NodeId(2), timestamp: 3, tag: [4; 12] };
    let header_bytes = [&[1, 0, 0, 0, 2, 0, 0, 0, 3, 0, 0, 0, 0, 0, 0, 0][..], &[4; 12]].concat();
    let nonce = [5, 0, 0, 0, 0, 0, 0, 0];
    let binding =
        Binding { relay_key: WireguardKey([6; 32]), public_address: ([192, 0, 2, 1], 7).into() };
    let address = [0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 255, 255, 192, 0, 2, 1, 7, 0];
    let samples: Vec<(u8, Vec<u8>, Frame)> = vec![
        (0x81, [&nonce[..], &[0; 50]].concat(), Frame::Query { nonce: 5 }),
        (0x82, [&nonce[..], &[6; 32], &address].concat(), Frame::Binding { nonce: 5, binding }),
        (0x83, [&header_bytes[..], &[8]].concat(), Frame::Forward { header, payload: &[8] }),
        (0x84, header_bytes.clone(), Frame::Refusal(header)),
        (0x85, vec![1, 0, 0, 0, 8], Frame::Delivery { source: NodeId(1), payload: &[8] }),
        (0x87, header_bytes.clone(), Frame::PresenceQuery(header)),
        (0x88, header_bytes.clone(), Frame::Presence { header, is_live: true }),
        (0x89, header_bytes.clone(), Frame::Presence { header, is_live: false }),
        (0x8a, header_bytes.clone(), Frame::NewestTimestamp(header)),
        (0x8b, header_bytes.clone(), Frame::TokenQuery(header)),
    ];
    for frame_type in 0..=u8::MAX {
        let sample = samples.iter().find(|sample| sample.0 == frame_type);
        let body = sample.map_or(&[0; 200][..], |sample| &sample.1);
        let datagram = [&[frame_type, 0, 0, 0], body].concat();
        let expected = sample.map(|sample| &sample.2);
        assert_eq!(Frame::decode(&datagram).as_ref(), expected, "frame_type={frame_type:#x}");
    }
}

#[test]
fn every_tunnel_message_has_a_sample_that_decodes_to_the_same_value() {
    // Padding follows each message, and stands for the fields of later releases.
    let decode = |bytes: &[u8]| TunnelMessage::decode(&[&[1], bytes, &[0; 32]].concat());
    let announcement =
        Announcement { peer_count: 300, accepts_fragments: true, fencing_token: None };
    let number = LeaseNumber { recovery_epoch: 5, lease_epoch: 6 };
    let fencing_token = Some(FencingToken { process_id: [7; 4], number, is_fence: true });
    let expected = TunnelMessage::Ping(Announcement { fencing_token, ..announcement });
    assert_eq!(decode(&[0, 172, 2, 1, 1, 7, 7, 7, 7, 5, 6, 1]), Some(expected));
    let samples: [(&[u8], _); _] = [
        (&[0, 172, 2, 1], TunnelMessage::Ping(announcement)),
        (&[1, 172, 2, 1], TunnelMessage::Pong(announcement)),
        (&[2], TunnelMessage::RequestUpgrade),
        (&[3, 5, 6], TunnelMessage::CutOff { epoch: 5, generation: Generation(6) }),
        (&[4], TunnelMessage::DeferUpgrade),
        (&[5, 172, 2, 200], TunnelMessage::MtuProbe { size: 300, path_number: 200 }),
        (&[6, 172, 2, 200], TunnelMessage::MtuProbeAck { size: 300, path_number: 200 }),
        (&[7], TunnelMessage::LatePong),
        (&[8], TunnelMessage::StallNotice),
        (&[9], TunnelMessage::FallbackNotice),
        (&[10, 5, 6], TunnelMessage::Fenced(number)),
    ];
    for (bytes, expected) in samples {
        assert_eq!(decode(bytes), Some(expected));
    }
    assert_eq!(decode(&[samples.len() as u8]), None, "a variant has no sample");
}

#[test]
fn every_flow_message_has_a_sample_that_decodes_to_the_same_value() {
    use crate::data_plane::flow_messages::FlowMessage;

    let decode = |bytes: &[u8]| FlowMessage::decode(&[&[2], bytes, &[0; 32]].concat());
    let ticket = crate::filter::Ticket { key: 300, lifetime_s: 5, contents: vec![8, 9] };
    let ends = ("10.0.0.1:300".parse().unwrap(), "10.0.0.2:7".parse().unwrap());
    let flow = crate::filter::WireFlow::from_ends(ceview_model::TCP, ends);
    let samples: [(&[u8], _); _] = [
        (&[0], FlowMessage::RestartNotice),
        (&[1, 172, 2], FlowMessage::RestartAck { ticket_count: 300 }),
        (&[2, 172, 2, 5, 2, 8, 9], FlowMessage::Ticket(ticket)),
        (&[3, 2, 8, 9], FlowMessage::ReturnedTicket(vec![8, 9])),
        (&[4, 10, 0, 0, 1, 172, 2, 10, 0, 0, 2, 7], FlowMessage::InitiatorQuery(ends)),
        (
            &[5, 10, 0, 0, 1, 172, 2, 10, 0, 0, 2, 7, 1, 1, 10, 0, 0, 1],
            FlowMessage::InitiatorAnswer { ends, record: Some((true, *ends.0.ip())) },
        ),
        (&[6, 1, 6, 172, 2, 7, 10, 0, 0, 1, 10, 0, 0, 2], FlowMessage::RevokedFlows(vec![flow])),
    ];
    for (bytes, expected) in &samples {
        assert_eq!(decode(bytes).as_ref(), Some(expected));
    }
    assert_eq!(decode(&[samples.len() as u8]), None, "a variant has no sample");
}
