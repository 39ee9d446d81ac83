//! Plays a byte string as the actions of a peer that ignores the protocols. The property test and
//! the `stack_packets` target in `fuzz/` share it.

use std::net::Ipv4Addr;
use std::pin::{Pin, pin};
use std::sync::LazyLock;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use ceview_stack::{Driver, Stack, TcpStream};
use smoltcp::phy::ChecksumCapabilities;
use smoltcp::wire::{
    IpProtocol, Ipv4Packet, Ipv4Repr, TcpControl, TcpPacket, TcpRepr, TcpSeqNumber,
};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const MTU: usize = 1280;
const LOCAL: Ipv4Addr = Ipv4Addr::new(10, 10, 0, 1);
const PEER: Ipv4Addr = Ipv4Addr::new(10, 10, 0, 2);
const PORT: u16 = 80;
/// The stream crosses the point at which signed sequence numbers wrap around.
const PEER_INITIAL_SEQUENCE: TcpSeqNumber = TcpSeqNumber(i32::MAX - 5000);
const ACTION_LENGTH: usize = 12;

/// Runs `script`. Panics if the stack does, if it emits an invalid packet, or if the application
/// reads a byte or an end that the peer did not send there. Returns how many bytes it read.
pub fn run_script(script: &[u8]) -> usize {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(tokio::task::unconstrained(
        async {
            let (stack, driver) = Stack::new(MTU);
            stack.set_address(LOCAL);
            let (listener, _socket) = (stack.listen(PORT).unwrap(), stack.bind_udp(PORT).unwrap());
            let mut peer = Peer {
                driver,
                stream: None,
                read_count: 0,
                fin_positions: Vec::new(),
                send_position: PEER_INITIAL_SEQUENCE,
                ack_position: TcpSeqNumber(0),
            };
            peer.send_segment(TcpRepr {
                control: TcpControl::Syn,
                ack_number: None,
                max_seg_size: Some(1240),
                window_scale: Some(7),
                sack_permitted: true,
                ..peer.build_segment()
            });
            peer.receive_packets();
            peer.send_segment(peer.build_segment());
            peer.stream = Some(listener.accept().await.unwrap());
            for (index, action) in script.as_chunks::<ACTION_LENGTH>().0.iter().enumerate() {
                peer.run_action(action, &script[index * ACTION_LENGTH..]).await;
            }
            peer.read_count
        },
    ))
}

/// Returns the `length` bytes that the peer's stream has from `start` on.
fn get_stream_bytes(start: TcpSeqNumber, length: usize) -> &'static [u8] {
    static PATTERN: LazyLock<Vec<u8>> = LazyLock::new(|| (0..251).cycle().take(1 << 17).collect());
    let offset = start.0.wrapping_sub(PEER_INITIAL_SEQUENCE.0).rem_euclid(251);
    &PATTERN[offset as usize..][..length]
}

/// Maps two bytes to 0, or to a distance of any magnitude in either direction.
fn decode_distance(mantissa: u8, exponent: u8) -> i32 {
    if exponent < 128 { 0 } else { i32::from(mantissa as i8) << (exponent % 25) }
}

struct Peer {
    driver: Driver,
    stream: Option<TcpStream>,
    read_count: usize,
    fin_positions: Vec<TcpSeqNumber>,
    /// The acknowledgement number and the sequence end of the stack's latest segment.
    send_position: TcpSeqNumber,
    ack_position: TcpSeqNumber,
}

impl Peer {
    async fn run_action(&mut self, action: &[u8; ACTION_LENGTH], remainder: &[u8]) {
        let context = &mut Context::from_waker(Waker::noop());
        let amount = usize::from(u16::from_le_bytes([action[1], action[2]]));
        match (action[0] % 32, self.stream.as_mut().map(Pin::new)) {
            (0..14, _) => self.send_mutated_segment(action, amount),
            (14..20, _) => self.receive_packets(),
            (20..23, _) => self.send_raw_packet(action, &remainder[4..]),
            (23..25, _) => {
                tokio::time::advance(Duration::from_millis(amount as u64 >> (action[3] % 16))).await
            }
            (25..28, Some(stream)) => drop(stream.poll_write(context, &vec![0; amount])),
            (28..31, Some(stream)) => {
                let mut bytes = vec![0; amount];
                let mut buffer = ReadBuf::new(&mut bytes);
                let is_ok = matches!(stream.poll_read(context, &mut buffer), Poll::Ready(Ok(())));
                let (position, length) =
                    (PEER_INITIAL_SEQUENCE + 1 + self.read_count, buffer.filled().len());
                assert!(buffer.filled() == get_stream_bytes(position, length), "corrupted data");
                let is_end = is_ok && amount > 0 && length == 0;
                assert!(!is_end || self.fin_positions.contains(&position), "truncated stream");
                self.read_count += length;
            }
            (_, Some(stream)) if amount % 4 != 0 => drop(pin!(stream).poll_shutdown(context)),
            _ => self.stream = None,
        }
    }

    fn build_segment(&self) -> TcpRepr<'static> {
        TcpRepr {
            src_port: PORT,
            dst_port: PORT,
            control: TcpControl::None,
            seq_number: self.send_position,
            ack_number: Some(self.ack_position),
            window_len: 1000,
            window_scale: None,
            max_seg_size: None,
            sack_permitted: false,
            sack_ranges: [None; 3],
            timestamp: None,
            payload: &[],
        }
    }

    fn send_mutated_segment(&mut self, action: &[u8; ACTION_LENGTH], amount: usize) {
        let shift = |base: TcpSeqNumber, index: usize| {
            TcpSeqNumber(base.0.wrapping_add(decode_distance(action[index], action[index + 1])))
        };
        let seq_number = shift(self.send_position, 3);
        let length = if action[0].is_multiple_of(2) { amount.min(60_000) } else { 0 };
        let control = match action[7] {
            0 => TcpControl::Rst,
            1..4 => TcpControl::Syn,
            4..12 => TcpControl::Fin,
            _ => TcpControl::None,
        };
        self.fin_positions.extend((control == TcpControl::Fin).then_some(seq_number + length));
        let sack_start = shift(self.ack_position, 8);
        self.send_segment(TcpRepr {
            control,
            seq_number,
            ack_number: (action[7] != 1).then(|| shift(self.ack_position, 5)),
            window_len: u16::from(action[10] / 32).pow(4),
            sack_ranges: [
                (action[11] < 128).then(|| (sack_start.0 as u32, (sack_start + amount).0 as u32)),
                None,
                None,
            ],
            payload: get_stream_bytes(seq_number, length),
            ..self.build_segment()
        });
    }

    fn send_segment(&mut self, segment: TcpRepr) {
        let mut packet = build_packet(IpProtocol::Tcp, segment.buffer_len());
        let mut bytes = TcpPacket::new_unchecked(packet.payload_mut());
        segment.emit(&mut bytes, &PEER.into(), &LOCAL.into(), &ChecksumCapabilities::default());
        self.driver.handle_packets([packet.as_ref()]);
    }

    /// Sends `bytes` as they are, and as a packet or fragment with a valid IP header.
    fn send_raw_packet(&mut self, action: &[u8; ACTION_LENGTH], bytes: &[u8]) {
        let bytes = &bytes[..bytes.len().min(action[1].into())];
        let protocol =
            [IpProtocol::Udp, IpProtocol::Icmp, IpProtocol::Tcp][usize::from(action[0] % 3)];
        let mut packet = build_packet(protocol, bytes.len());
        packet.payload_mut().copy_from_slice(bytes);
        if protocol == IpProtocol::Icmp && bytes.len() >= 4 {
            smoltcp::wire::Icmpv4Packet::new_unchecked(packet.payload_mut()).fill_checksum();
        }
        if action[2] >= 128 {
            packet.set_more_frags(action[2].is_multiple_of(2));
            packet.set_frag_offset((u16::from(action[3]) << (action[2] % 9)) & !7);
            packet.fill_checksum();
        }
        self.driver.handle_packets([bytes, packet.as_ref()]);
    }

    fn receive_packets(&mut self) {
        let mut packets = Vec::new();
        let _: Poll<()> =
            self.driver.poll_transmit(&mut Context::from_waker(Waker::noop()), &mut packets, 64);
        for bytes in &packets {
            let packet = Ipv4Packet::new_checked(&bytes[..]).unwrap();
            assert!(bytes.len() <= MTU && packet.verify_checksum());
            if packet.next_header() == IpProtocol::Tcp {
                let segment = TcpPacket::new_checked(packet.payload()).unwrap();
                assert!(
                    segment.verify_checksum(&packet.src_addr().into(), &packet.dst_addr().into())
                );
                if segment.ack() && !segment.rst() {
                    self.send_position = segment.ack_number();
                    self.ack_position = segment.seq_number() + segment.segment_len();
                }
            }
        }
    }
}

fn build_packet(next_header: IpProtocol, payload_len: usize) -> Ipv4Packet<Vec<u8>> {
    let header =
        Ipv4Repr { src_addr: PEER, dst_addr: LOCAL, next_header, payload_len, hop_limit: 64 };
    let mut packet = Ipv4Packet::new_unchecked(vec![0; header.buffer_len() + payload_len]);
    header.emit(&mut packet, &ChecksumCapabilities::default());
    packet
}
