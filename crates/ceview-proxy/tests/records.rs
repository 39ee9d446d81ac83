//! Short records between a controller, a proxy and its nodes: sharing, secrecy, order and merging.

use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_model::{Generation, Head, NodeId, Operation, Update};
use ceview_proxy::{
    CodecError, ControllerCodec, MergedReport, Multiplexer, NodeCodec, RECIPIENT_BYTES,
    RecordScanner, Role, Sealer, Segment, TAG_BYTES, Verdict, encode_record,
};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

const CURRENT: ControllerMessage = ControllerMessage::Current { heartbeat_delay: Duration::ZERO };

/// The index of each session is its stream ID.
struct Site {
    controller: Multiplexer,
    proxy: Multiplexer,
    sealer: Sealer,
    sessions: Vec<(ControllerCodec, NodeCodec)>,
}

fn create_update(from: u64, to: u64, removed_id: u32) -> Update {
    let [from, to] = [from, to].map(|it| Head { generation: Generation(it), ..Head::default() });
    let delta = Arc::from([Operation::RemovePeer(NodeId(removed_id))]);
    Update { from, to, deltas: vec![(to.generation, delta)] }
}

fn create_ack(generation: u64) -> NodeMessage {
    NodeMessage::Ack { epoch: 0, generation: Generation(generation) }
}

/// Returns the number of bytes.
fn transfer_frames(from: &mut Multiplexer, to: &mut Multiplexer) -> usize {
    let mut bytes = Vec::new();
    from.take_output(&mut bytes, usize::MAX);
    to.handle_bytes(&bytes, Instant::now()).unwrap()
}

impl Site {
    /// Every session is at generation 1, and has had the answer to its `Hello`.
    fn start(session_count: u32) -> Self {
        let [proxy, controller] =
            [Role::Proxy, Role::Controller].map(|it| Multiplexer::new(it, Instant::now()));
        let mut site =
            Self { controller, proxy, sealer: Sealer::new([7; 32]), sessions: Vec::new() };
        for id in 0..session_count {
            assert_eq!(site.proxy.open_stream(), Some(id));
            transfer_frames(&mut site.proxy, &mut site.controller);
            assert!(site.controller.enable_records(id));
            let secret = *blake3::hash(&id.to_le_bytes()).as_bytes();
            site.sessions.push((ControllerCodec::new(&secret), NodeCodec::new(&secret)));
            for message in [ControllerMessage::Update(create_update(0, 1, 0)), CURRENT] {
                let messages = site.send_in_tls(id, message);
                site.deliver_messages(id, messages).unwrap();
            }
        }
        transfer_frames(&mut site.controller, &mut site.proxy);
        site
    }

    /// Returns what TLS would carry.
    fn send_in_tls(&mut self, id: u32, message: ControllerMessage) -> Vec<ControllerMessage> {
        let codec = &mut self.sessions[id as usize].0;
        let messages = Vec::from_iter(codec.poll_announcement().into_iter().chain([message]));
        messages.iter().for_each(|message| codec.record_message(message));
        messages
    }

    fn deliver_messages(
        &mut self,
        id: u32,
        messages: Vec<ControllerMessage>,
    ) -> Result<(), CodecError> {
        messages
            .into_iter()
            .try_for_each(|it| self.sessions[id as usize].1.handle_message(it).map(drop))
    }

    fn send_update(&mut self, id: u32, update: &Update) -> bool {
        let codec = &mut self.sessions[id as usize].0;
        codec.send_record(Some(update), None, &mut self.sealer, |sealed, tag| {
            self.controller.send_record(id, sealed, tag)
        })
    }

    /// Returns the bodies of the records that the proxy passes to the node.
    fn read_records(&mut self, id: u32) -> Vec<Vec<u8>> {
        transfer_frames(&mut self.controller, &mut self.proxy);
        let (mut bytes, mut scanner, mut bodies) =
            (Vec::new(), RecordScanner::default(), Vec::new());
        let _ = self.proxy.poll_read(id, &mut bytes, Waker::noop());
        while let (byte_count, Segment::Record(body)) = scanner.scan_bytes(&bytes, usize::MAX) {
            bytes.drain(..byte_count);
            bodies.push(body);
        }
        bodies
    }

    fn open_record(&mut self, id: u32, body: &[u8]) -> Result<Vec<ControllerMessage>, CodecError> {
        self.sessions[id as usize].1.open_record(body).map(Vec::from_iter)
    }

    /// Returns what goes into TLS. `mac_error` is added to the MAC of a short report.
    fn send_from_node(
        &mut self,
        id: u32,
        messages: &[NodeMessage],
        mac_error: u8,
    ) -> Vec<NodeMessage> {
        let (codec, mut in_tls, mut record) =
            (&mut self.sessions[id as usize].1, Vec::new(), Vec::new());
        messages.iter().for_each(|it| codec.send_message(it, |it| in_tls.push(it.clone())));
        if let Some(mut body) = codec.take_report() {
            body[0] ^= mac_error;
            encode_record(&[&body], &mut record);
            assert_eq!(
                self.proxy.poll_write(id, &record, Waker::noop()),
                Poll::Ready(Some(record.len()))
            );
        }
        in_tls
    }

    fn receive_reports(&mut self) -> Vec<MergedReport> {
        self.proxy.merge_reports(Instant::now());
        transfer_frames(&mut self.proxy, &mut self.controller);
        self.controller.take_reports()
    }

    /// Returns the verdict, and the messages of each stream if it is `Accept`.
    fn verify_report(&mut self, merged: &MergedReport) -> (Verdict, Vec<(u32, NodeMessage)>) {
        let verdict =
            merged.verify(|id, report| Some(self.sessions.get(id as usize)?.0.compute_mac(report)));
        let mut messages = Vec::new();
        for &id in &merged.stream_ids {
            if let Verdict::Accept(report) = verdict {
                messages
                    .extend(self.sessions[id as usize].0.accept_report(report).map(|it| (id, it)));
            }
        }
        if verdict == Verdict::Split {
            self.controller.request_split(merged.id);
            transfer_frames(&mut self.controller, &mut self.proxy);
        }
        (verdict, messages)
    }
}

#[test]
fn each_class_gets_its_update_once_and_acknowledges_it_in_one_report() {
    let (session_count, mut site) = (2000, Site::start(2000));
    let get_update = |id| create_update(1, 2, id % 2);
    (0..session_count).for_each(|id| assert!(site.send_update(id, &get_update(id))));
    let byte_count = transfer_frames(&mut site.controller, &mut site.proxy);
    assert!(byte_count < session_count as usize * RECIPIENT_BYTES + 200, "byte_count={byte_count}");
    for id in 0..session_count {
        let body = site.read_records(id).remove(0);
        assert_eq!(
            site.open_record(id, &body),
            Ok(vec![ControllerMessage::Update(get_update(id))])
        );
        assert_eq!(site.send_from_node(id, &[create_ack(2)], 0), []);
    }
    site.proxy.merge_reports(Instant::now());
    assert!(transfer_frames(&mut site.proxy, &mut site.controller) < 600);
    let [merged] = &site.controller.take_reports()[..] else {
        panic!("the reports are not merged")
    };
    let expected = Vec::from_iter((0..session_count).map(|id| (id, create_ack(2))));
    assert_eq!(site.verify_report(merged).1, expected);
}

#[test]
fn a_node_opens_only_its_own_record_and_no_altered_one() {
    let mut site = Site::start(3);
    [0, 0, 1]
        .into_iter()
        .zip(0..)
        .for_each(|(class, id)| assert!(site.send_update(id, &create_update(1, 2, class))));
    let [own, classmate, other] = [0, 1, 2].map(|id| site.read_records(id).remove(0));
    assert_eq!(own[TAG_BYTES..], classmate[TAG_BYTES..]);
    let mut forgeries = vec![classmate, [&own[..TAG_BYTES], &other[TAG_BYTES..]].concat(), other];
    forgeries.extend((0..own.len()).map(|length| own[..length].to_vec()));
    for bit_index in 0..8 * own.len() {
        forgeries.push(own.clone());
        forgeries.last_mut().unwrap()[bit_index / 8] ^= 1 << (bit_index % 8);
    }
    for body in forgeries {
        assert_eq!(site.open_record(0, &body), Err(CodecError::InvalidRecord { number: 0 }));
    }
    assert!(site.open_record(0, &own).is_ok());
    assert_eq!(site.open_record(0, &own), Err(CodecError::InvalidRecord { number: 1 }));
}

/// The controller sends two records, a TLS message and a record. TLS itself keeps its messages in order.
/// The controller's codec starts after the `Queued` messages, which only the node counts.
#[test]
fn a_record_does_not_overtake_the_first_announcement() {
    let mut site = Site::start(1);
    site.sessions[0] = (ControllerCodec::new(&[1; 32]), NodeCodec::new(&[1; 32]));
    let withheld = site.send_in_tls(0, ControllerMessage::Heartbeat);
    let delay = Some(Duration::ZERO);
    assert!(site.sessions[0].0.send_record(None, delay, &mut site.sealer, |sealed, tag| {
        site.controller.send_record(0, sealed, tag)
    }));
    site.deliver_messages(0, vec![ControllerMessage::Queued; withheld.len()]).unwrap();
    let bodies = site.read_records(0);
    assert_eq!(site.open_record(0, &bodies[0]), Err(CodecError::InvalidRecord { number: 0 }));
}

#[test]
fn a_node_accepts_only_a_prefix_of_what_was_sent() {
    for order in
        (0..4u32.pow(4)).map(|code| [0, 1, 2, 3].map(|digit| (code >> (2 * digit) & 3) as usize))
    {
        let mut site = Site::start(1);
        assert!(
            site.send_update(0, &create_update(1, 2, 0))
                && site.send_update(0, &create_update(2, 3, 0))
        );
        let mut messages = site.send_in_tls(0, ControllerMessage::LeaseReleased);
        assert!(site.send_update(0, &create_update(3, 4, 0)));
        let records = site.read_records(0);
        for (position, index) in order.into_iter().enumerate() {
            let result = match index {
                2 if messages.is_empty() => break,
                2 => site.deliver_messages(0, std::mem::take(&mut messages)),
                _ => site.open_record(0, &records[index.min(2)]).map(drop),
            };
            assert_eq!(result.is_ok(), index == position, "order={order:?} position={position}");
            if result.is_err() {
                break;
            }
        }
    }
}

#[test]
fn a_record_does_not_overtake_the_bytes_of_its_stream_or_join_an_earlier_frame() {
    let mut site = Site::start(2);
    let (first, second) = (create_update(1, 2, 0), create_update(2, 3, 0));
    let messages = site.send_in_tls(0, ControllerMessage::Update(first.clone()));
    site.deliver_messages(0, messages).unwrap();
    assert!(
        site.send_update(0, &second) && site.send_update(1, &first) && site.send_update(1, &second)
    );
    for (body, update) in site.read_records(1).iter().zip([first, second]) {
        assert_eq!(site.open_record(1, body), Ok(vec![ControllerMessage::Update(update)]));
    }
    assert!(site.controller.poll_write(1, b"tls", Waker::noop()).is_ready());
    assert!(!site.send_update(1, &create_update(3, 4, 0)));
}

#[test]
fn a_proxy_cannot_add_a_node_to_a_report_or_repeat_one() {
    let mut site = Site::start(3);
    (0..2).for_each(|id| drop(site.send_from_node(id, &[NodeMessage::Heartbeat], 0)));
    let merged = site.receive_reports().remove(0);
    for stream_ids in [vec![0, 1, 2], vec![0, 1, 2, 2], vec![0, 2], vec![0, 1, 9]] {
        assert_eq!(
            site.verify_report(&MergedReport { id: 99, stream_ids, ..merged.clone() }).0,
            Verdict::Split
        );
    }
    assert_eq!(site.verify_report(&merged).1, [0, 1].map(|id| (id, NodeMessage::Heartbeat)));
    assert_eq!(site.verify_report(&merged).0, Verdict::Split);
}

/// Node 0 sends its next report before the controller has the single MACs of the first.
#[test]
fn one_invalid_mac_ends_only_its_own_session() {
    let mut site = Site::start(3);
    (0..3).for_each(|id| drop(site.send_from_node(id, &[create_ack(1)], u8::from(id == 1))));
    site.send_from_node(0, &[NodeMessage::Heartbeat], 0);
    for merged in site.receive_reports() {
        assert_eq!(site.verify_report(&merged).0, Verdict::Split);
    }
    let results = Vec::from_iter(site.receive_reports().iter().map(|it| site.verify_report(it)));
    assert_eq!(results[1].0, Verdict::Close(1));
    let messages = Vec::from_iter(results.into_iter().flat_map(|it| it.1));
    assert_eq!(messages, [(0, create_ack(1)), (2, create_ack(1)), (0, NodeMessage::Heartbeat)]);
}

#[test]
fn no_short_report_can_change_places_with_another_message() {
    let (mut site, heartbeat) = (Site::start(1), NodeMessage::Heartbeat);
    let request = NodeMessage::RequestLease { request_id: 1 };
    assert_eq!(site.send_from_node(0, &[create_ack(1)], 0), []);
    // The proxy may drop that report.
    assert_eq!(site.send_from_node(0, std::slice::from_ref(&request), 0), [create_ack(1), request]);
    for messages in [[create_ack(2)], [heartbeat.clone()], [create_ack(3)]] {
        assert_eq!(site.send_from_node(0, &messages, 0), messages);
    }
    site.deliver_messages(0, vec![CURRENT]).unwrap();
    // The proxy may withhold the last acknowledgement in TLS.
    assert_eq!(site.send_from_node(0, std::slice::from_ref(&heartbeat), 0), []);
    let messages =
        Vec::from_iter(site.receive_reports().iter().flat_map(|it| site.verify_report(it).1));
    assert_eq!(messages, [create_ack(1), create_ack(3), heartbeat].map(|it| (0, it)));
}

#[test]
fn a_stream_without_a_session_cannot_send_reports_and_an_earlier_proxy_gets_no_records() {
    let mut site = Site::start(0);
    let id = site.proxy.open_stream().unwrap();
    let mut record = Vec::new();
    encode_record(&[&[0; 20]], &mut record);
    assert!(site.proxy.poll_write(id, &record, Waker::noop()).is_ready());
    assert_eq!(site.receive_reports(), []);
    site.controller.handle_bytes(&[0, 0, 0, 0, 5, 0, 0], Instant::now()).unwrap();
    assert!(!site.controller.enable_records(5) && !site.controller.has_output());
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 5000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn arbitrary_frames_are_never_accepted_as_reports(
        frame_type in 6..10u8,
        mac in any::<[u8; TAG_BYTES]>(),
        rest in prop::collection::vec(prop_oneof![4 => 0..4u8, 1 => any::<u8>()], 0..12),
    ) {
        let (mut site, body) = (Site::start(2), [&[1][..], &mac, &rest].concat());
        let frame = [&[frame_type, 0, 0, 0, 0, 0, body.len() as u8][..], &body].concat();
        let _ = site.proxy.handle_bytes(&frame, Instant::now());
        let _ = site.controller.handle_bytes(&frame, Instant::now());
        for merged in site.controller.take_reports() {
            prop_assert_eq!(site.verify_report(&merged).1, []);
        }
    }
}
