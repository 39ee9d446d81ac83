//! A connection to a peer that sends given segments. Two stacks of this crate hide some of each
//! other's faults, which a kernel's TCP exposes.

mod common;

use std::future::poll_fn;
use std::io::ErrorKind;
use std::time::Duration;

use ceview_stack::{Driver, Stack, TcpStream};
use common::{CLIENT_ADDRESS, MTU, SERVER_ADDRESS};
use smoltcp::phy::ChecksumCapabilities;
use smoltcp::wire::{
    IpProtocol, Ipv4Packet, Ipv4Repr, TcpControl, TcpPacket, TcpRepr, TcpSeqNumber,
};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, timeout_at};

const PORT: u16 = 80;
const OPEN_WINDOW: u16 = 10_000;
/// Longer than the delay of an acknowledgement.
const STEP: Duration = Duration::from_millis(15);
const SECOND: Duration = Duration::from_secs(1);

type Segment = TcpPacket<Vec<u8>>;

struct Peer {
    stack: Stack,
    driver: Driver,
    seq_number: TcpSeqNumber,
    ack_number: TcpSeqNumber,
}

impl Peer {
    async fn connect() -> (Self, TcpStream) {
        let (stack, driver) = Stack::new(MTU);
        let listener = stack.listen(PORT).unwrap();
        let mut peer =
            Self { stack, driver, seq_number: TcpSeqNumber(100), ack_number: TcpSeqNumber(0) };
        peer.send_syn(peer.seq_number);
        peer.seq_number += 1;
        peer.ack_number = peer.receive_segments(STEP).await[0].seq_number() + 1;
        peer.send_ack(OPEN_WINDOW);
        (peer, listener.accept().await.unwrap())
    }

    fn build_segment(&self) -> TcpRepr<'static> {
        TcpRepr {
            src_port: PORT,
            dst_port: PORT,
            control: TcpControl::None,
            seq_number: self.seq_number,
            ack_number: Some(self.ack_number),
            window_len: OPEN_WINDOW,
            window_scale: None,
            max_seg_size: None,
            sack_permitted: false,
            sack_ranges: [None; 3],
            timestamp: None,
            payload: &[],
        }
    }

    fn send_syn(&mut self, seq_number: TcpSeqNumber) {
        self.send_segment(TcpRepr {
            control: TcpControl::Syn,
            seq_number,
            ack_number: None,
            window_scale: Some(0),
            sack_permitted: true,
            ..self.build_segment()
        });
    }

    fn send_ack(&mut self, window_len: u16) {
        self.send_segment(TcpRepr { window_len, ..self.build_segment() });
    }

    fn send_segment(&mut self, segment: TcpRepr) {
        let (src_addr, dst_addr) = (CLIENT_ADDRESS, SERVER_ADDRESS);
        let (payload_len, checksums) = (segment.buffer_len(), ChecksumCapabilities::default());
        let header = Ipv4Repr {
            src_addr,
            dst_addr,
            next_header: IpProtocol::Tcp,
            payload_len,
            hop_limit: 64,
        };
        let mut packet = Ipv4Packet::new_unchecked(vec![0; header.buffer_len() + payload_len]);
        header.emit(&mut packet, &checksums);
        let mut bytes = TcpPacket::new_unchecked(packet.payload_mut());
        segment.emit(&mut bytes, &src_addr.into(), &dst_addr.into(), &checksums);
        self.driver.handle_packets([packet.as_ref()]);
    }

    /// Returns what the stack sends within `duration`.
    async fn receive_segments(&mut self, duration: Duration) -> Vec<Segment> {
        let (deadline, mut packets, mut segments) = (Instant::now() + duration, vec![], vec![]);
        loop {
            let transmit = poll_fn(|context| self.driver.poll_transmit(context, &mut packets, 64));
            if timeout_at(deadline, transmit).await.is_err() {
                return segments;
            }
            for packet in packets.drain(..) {
                let bytes = Ipv4Packet::new_unchecked(&packet[..]).payload().to_vec();
                let segment = Segment::new_checked(bytes).unwrap();
                assert!(segment.verify_checksum(&SERVER_ADDRESS.into(), &CLIENT_ADDRESS.into()));
                segments.push(segment);
            }
            assert!(segments.len() < 1000, "the stack sends without a pause");
        }
    }
}

fn get_payload(segment: &Segment) -> &[u8] {
    &segment.as_ref()[segment.header_len().into()..]
}

#[tokio::test(start_paused = true)]
async fn keepalive_never_replaces_a_lost_byte() {
    let (mut peer, mut stream) = Peer::connect().await;
    stream.write_all(b"AB").await.unwrap();
    peer.receive_segments(STEP).await;
    peer.ack_number += 1;
    peer.send_ack(0);
    peer.send_ack(OPEN_WINDOW);
    let segments = peer.receive_segments(300 * SECOND).await;
    let mut copies = Vec::from_iter(segments.iter().filter_map(|segment| {
        get_payload(segment).get(peer.ack_number - segment.seq_number()).copied()
    }));
    copies.dedup();
    assert_eq!(copies, b"B");
}

/// Linux answers a byte that it already has with a duplicate SACK block (RFC 2883).
#[tokio::test(start_paused = true)]
async fn idle_connection_fails_only_when_its_keepalives_go_unanswered() {
    let (mut peer, mut stream) = Peer::connect().await;
    let mut keepalive_count = 0;
    for _ in 0..1250 {
        for segment in peer.receive_segments(SECOND).await {
            assert!(!segment.rst() && segment.seq_number() + 1 == peer.ack_number);
            let block = (segment.seq_number().0 as u32, peer.ack_number.0 as u32);
            let sack_ranges = [Some(block), None, None];
            peer.send_segment(TcpRepr { sack_ranges, ..peer.build_segment() });
            keepalive_count += 1;
        }
    }
    assert_eq!(keepalive_count, 10);
    assert!(peer.receive_segments(600 * SECOND).await.last().unwrap().rst());
    assert_eq!(stream.read_u8().await.unwrap_err().kind(), ErrorKind::TimedOut);
}

/// The link passes 10 segments in each second, and drops the others.
#[tokio::test(start_paused = true)]
async fn idle_connections_with_aligned_timers_survive_a_short_queue() {
    let (mut peer, _stream) = Peer::connect().await;
    let (listener, mut streams) = (peer.stack.listen(PORT).unwrap(), Vec::new());
    for src_port in 1000..1200 {
        let ack = TcpRepr { src_port, ..peer.build_segment() };
        let (control, seq_number) = (TcpControl::Syn, ack.seq_number - 1);
        peer.send_segment(TcpRepr { control, seq_number, ack_number: None, ..ack });
    }
    for second in 0..700 {
        let (duration, max_count) = if second == 0 { (STEP, 200) } else { (SECOND, 10) };
        let segments = peer.receive_segments(duration).await;
        assert!(!segments.iter().any(Segment::rst), "second={second}");
        for segment in segments.iter().take(max_count) {
            let (src_port, ack_number) = (segment.dst_port(), Some(segment.seq_number() + 1));
            peer.send_segment(TcpRepr { src_port, ack_number, ..peer.build_segment() });
            if segment.syn() {
                streams.push(listener.accept().await.unwrap());
            }
        }
    }
    assert_eq!(streams.len(), 200);
}

#[tokio::test(start_paused = true)]
async fn a_stopping_stack_repeats_its_reset() {
    let (mut peer, _stream) = Peer::connect().await;
    let (stack, mut packets) = (peer.stack.clone(), Vec::new());
    let transmit = poll_fn(|context| peer.driver.poll_transmit(context, &mut packets, 64));
    tokio::join!(stack.reset_connections(), transmit);
    assert_eq!(packets.len(), 1);
    let segments = peer.receive_segments(SECOND).await;
    assert!(segments.iter().any(Segment::rst), "a lost reset is not repeated");
}

#[tokio::test(start_paused = true)]
async fn resets_of_a_stopping_stack_pass_a_link_that_truncates_bursts() {
    const MAX_BURST_LENGTH: usize = 10;
    let (mut peer, stream) = Peer::connect().await;
    let (listener, mut streams) = (peer.stack.listen(PORT).unwrap(), vec![stream]);
    let mut expected = vec![(PORT, peer.ack_number)];
    for src_port in 1000..1300 {
        let segment = TcpRepr { src_port, ack_number: None, ..peer.build_segment() };
        let seq_number = segment.seq_number - 1;
        peer.send_segment(TcpRepr { control: TcpControl::Syn, seq_number, ..segment });
        let ack_number = peer.receive_segments(STEP).await[0].seq_number() + 1;
        peer.send_segment(TcpRepr { ack_number: Some(ack_number), ..segment });
        streams.push(listener.accept().await.unwrap());
        expected.push((src_port, ack_number));
    }
    let (stack, started_at) = (peer.stack.clone(), Instant::now());
    let stop = tokio::spawn(async move { stack.reset_connections().await });
    while !stop.is_finished() {
        for reset in peer.receive_segments(STEP).await.iter().take(MAX_BURST_LENGTH) {
            assert!(reset.rst());
            expected.retain(|&it| it != (reset.dst_port(), reset.seq_number()));
        }
    }
    assert_eq!(expected.len(), 0);
    assert!(started_at.elapsed() < SECOND);
}

#[tokio::test(start_paused = true)]
async fn connect_passes_a_time_wait_socket_that_ignores_resets() {
    let (mut peer, _stream) = Peer::connect().await;
    let stack = peer.stack.clone();
    stack.set_address(SERVER_ADDRESS);
    let remote = std::net::SocketAddrV4::new(CLIENT_ADDRESS, PORT);
    let connect = tokio::spawn(async move { stack.connect(remote).await });
    let first_syn = peer.receive_segments(STEP).await.remove(0);
    let (dst_port, former_end) = (first_syn.src_port(), first_syn.seq_number() + 1000);
    while !connect.is_finished() {
        peer.send_segment(TcpRepr {
            dst_port,
            ack_number: Some(former_end),
            ..peer.build_segment()
        });
        let is_acceptable =
            |it: &Segment| it.syn() && (it.src_port() != dst_port || it.seq_number() > former_end);
        if peer.receive_segments(SECOND).await.iter().any(is_acceptable) {
            return;
        }
    }
    panic!("no SYN can replace the socket in TIME-WAIT");
}

#[tokio::test(start_paused = true)]
async fn withheld_fin_is_replaced_by_a_reset_after_the_data() {
    let (mut peer, mut stream) = Peer::connect().await;
    stream.write_all(b"response").await.unwrap();
    stream.shutdown().await.unwrap();
    assert!(stream.withhold_fin());
    stream.shutdown().await.unwrap();
    let segments = peer.receive_segments(STEP).await;
    assert_eq!(Vec::from_iter(segments.iter().map(Segment::segment_len)), [8]);
    peer.ack_number += 8;
    peer.send_ack(OPEN_WINDOW);
    stream.wait_until_acknowledged().await.unwrap();
    drop(stream);
    assert_eq!(Vec::from_iter(peer.receive_segments(STEP).await.iter().map(Segment::rst)), [true]);

    let (mut peer, mut stream) = Peer::connect().await;
    stream.write_all(b"response").await.unwrap();
    stream.shutdown().await.unwrap();
    assert!(peer.receive_segments(STEP).await.iter().any(Segment::fin));
    assert!(!stream.withhold_fin());
}

#[tokio::test(start_paused = true)]
async fn closed_response_to_a_half_closed_peer_waits_for_its_window() {
    let (mut peer, mut stream) = Peer::connect().await;
    peer.send_segment(TcpRepr { control: TcpControl::Fin, window_len: 0, ..peer.build_segment() });
    peer.seq_number += 1;
    stream.write_all(b"response").await.unwrap();
    stream.shutdown().await.unwrap();
    assert_eq!(stream.write(b"late").await.unwrap_err().kind(), ErrorKind::BrokenPipe);
    for _ in 0..1250 {
        for segment in peer.receive_segments(SECOND).await {
            assert!(!segment.rst());
            peer.send_ack(0);
        }
    }
    peer.send_ack(OPEN_WINDOW);
    let segments = peer.receive_segments(STEP).await;
    assert!(segments.iter().any(|it| get_payload(it) == b"response"));
    assert!(segments.iter().any(Segment::fin));
}

#[tokio::test(start_paused = true)]
async fn upload_that_ends_at_a_closed_window_leaves_the_connection_idle() {
    let (mut peer, mut stream) = Peer::connect().await;
    stream.write_all(b"AB").await.unwrap();
    stream.shutdown().await.unwrap();
    peer.receive_segments(STEP).await;
    for length in [1, 2] {
        peer.ack_number += length;
        peer.send_ack(0);
    }
    assert_eq!(peer.receive_segments(60 * SECOND).await.len(), 0);
}

#[tokio::test(start_paused = true)]
async fn data_within_any_advertised_window_is_accepted() {
    const WINDOW_SHIFT: usize = 5;
    let (mut peer, _stream) = Peer::connect().await;
    let mut window_end = peer.seq_number + 32;
    while peer.seq_number < window_end {
        let payload = &vec![0; (window_end - peer.seq_number).min(10_001)];
        peer.send_segment(TcpRepr { payload, ..peer.build_segment() });
        peer.seq_number += payload.len();
        let ack = peer.receive_segments(STEP).await.pop().unwrap();
        assert_eq!(ack.ack_number(), peer.seq_number);
        let window = usize::from(ack.window_len()) << WINDOW_SHIFT;
        window_end = window_end.max(ack.ack_number() + window);
    }
    assert!(peer.seq_number.0 > 1_000_000);
}

#[tokio::test(start_paused = true)]
async fn segment_of_another_connection_on_the_same_ports_gets_one_acknowledgement() {
    let (mut peer, _stream) = Peer::connect().await;
    let seq_number = peer.seq_number + (1 << 30);
    for is_syn in [true, false] {
        for _ in 0..10 {
            match is_syn {
                true => peer.send_syn(seq_number),
                false => peer.send_segment(TcpRepr { seq_number, ..peer.build_segment() }),
            }
        }
        let segments = peer.receive_segments(SECOND).await;
        let numbers = Vec::from_iter(segments.iter().map(|it| (it.seq_number(), it.ack_number())));
        assert_eq!(numbers, [(peer.ack_number, peer.seq_number)], "is_syn={is_syn}");
    }
}

/// The peer's only acknowledgement that arrives is in a segment from before the stack's window.
#[tokio::test(start_paused = true)]
async fn acknowledgement_in_a_repeated_fin_or_a_keepalive_releases_the_rest_of_the_stream() {
    for control in [TcpControl::Fin, TcpControl::None] {
        let (mut peer, mut stream) = Peer::connect().await;
        stream.write_all(&[0; 50_000]).await.unwrap();
        stream.shutdown().await.unwrap();
        // One segment fills the window, as it fills the congestion window after a timeout.
        let fin = TcpRepr { control: TcpControl::Fin, window_len: 500, ..peer.build_segment() };
        peer.send_segment(fin);
        let segments = peer.receive_segments(STEP).await;
        peer.ack_number += segments.iter().map(Segment::segment_len).sum::<usize>();
        peer.send_segment(TcpRepr { control, ack_number: Some(peer.ack_number), ..fin });
        let segments = peer.receive_segments(60 * SECOND).await;
        let has_next_segment =
            segments.iter().any(|it| it.seq_number() == peer.ack_number && it.segment_len() > 0);
        assert!(has_next_segment, "control={control:?}");
    }
}
