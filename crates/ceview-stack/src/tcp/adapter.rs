//! What lies between the link and smoltcp's socket: loss recovery, and corrections to inbound
//! segments that smoltcp 0.14 would mishandle.

use std::time::Duration;

use smoltcp::socket::tcp::{RecvError, Socket, State};
use smoltcp::wire::{Ipv4Packet, TcpControl, TcpPacket, TcpRepr, TcpSeqNumber};
use tokio::io::ReadBuf;
use tokio::time::Instant;

use super::engine::Engine;
use super::recovery::Recovery;
use super::segment::{Tuple, build_empty_segment, extract_byte, reduce_window};
use crate::ip::Outbox;

/// smoltcp reduces its window and retransmits on this many duplicate acknowledgements.
const DUPLICATE_ACK_THRESHOLD: usize = 3;
/// The most acknowledgements that one is split into, which bounds the cost on a fast link.
const MAX_ACK_SPLIT_COUNT: usize = 16;
/// The shortest time between two answers to rejected segments (RFC 5961, section 7).
const CHALLENGE_ACK_INTERVAL: Duration = Duration::from_millis(500);
/// smoltcp's window scale leaves at least this many units of a buffer that needs scaling.
const MIN_SCALED_CAPACITY: usize = 1 << 15;

/// Each attempt to choose a later initial sequence number fails with a probability of one half.
const MAX_SYN_ATTEMPT_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
struct Acknowledgement {
    number: TcpSeqNumber,
    window: u16,
}

impl Acknowledgement {
    fn to_segment(self, seq_number: TcpSeqNumber) -> TcpRepr<'static> {
        let segment = build_empty_segment(TcpControl::None, seq_number, Some(self.number));
        TcpRepr { window_len: self.window, ..segment }
    }
}

pub(super) struct SocketAdapter {
    tuple: Tuple,
    engine: Engine,
    recovery: Recovery,
    /// The sequence number of the next byte that the application reads.
    read_position: TcpSeqNumber,
    highest_received_end: TcpSeqNumber,
    last_received_ack: Option<Acknowledgement>,
    last_sent_ack: Option<Acknowledgement>,
    /// The acknowledgement number at which smoltcp last entered fast recovery.
    fast_recovery_ack: Option<TcpSeqNumber>,
    next_challenge_at: Instant,
    /// The application has closed its direction, and smoltcp does not know yet.
    is_close_pending: bool,
    is_fin_withheld: bool,
    /// The next SYN has to start after this number, at which an earlier connection of the peer ends.
    former_end: Option<TcpSeqNumber>,
    has_restarted_handshake: bool,
}

impl SocketAdapter {
    pub fn new(tuple: Tuple, engine: Engine, now: Instant) -> Self {
        Self {
            tuple,
            engine,
            recovery: Recovery::new(now),
            read_position: TcpSeqNumber(0),
            highest_received_end: TcpSeqNumber(0),
            last_received_ack: None,
            last_sent_ack: None,
            fast_recovery_ack: None,
            next_challenge_at: now,
            is_close_pending: false,
            is_fin_withheld: false,
            former_end: None,
            has_restarted_handshake: false,
        }
    }

    pub fn get_socket(&self) -> &Socket<'static> {
        self.engine.get_socket()
    }

    /// The caller must read through [`Self::receive_bytes`], and not from this socket.
    pub fn get_socket_mut(&mut self) -> &mut Socket<'static> {
        self.engine.get_socket_mut()
    }

    /// Moves one contiguous part of the received data to `buffer`, and returns its length.
    pub fn receive_bytes(&mut self, buffer: &mut ReadBuf<'_>) -> Result<usize, RecvError> {
        let length = self.engine.get_socket_mut().recv(|bytes| {
            let length = bytes.len().min(buffer.remaining());
            buffer.put_slice(&bytes[..length]);
            (length, length)
        })?;
        self.read_position += length;
        Ok(length)
    }

    /// Sends a FIN after the buffered data. smoltcp cannot withdraw a FIN, and ignores window updates
    /// in LAST-ACK, so it gets the FIN only once it has sent that data.
    pub fn close(&mut self) {
        if self.is_fin_withheld {
            return;
        }
        let sent_length =
            self.recovery.get_unacknowledged_range().map_or(0, |it| it.end - it.start);
        let socket = self.engine.get_socket_mut();
        self.is_close_pending = socket.may_send() && socket.send_queue() > sent_length;
        if !self.is_close_pending {
            socket.close();
        }
    }

    pub fn is_close_pending(&self) -> bool {
        self.is_close_pending
    }

    /// Cancels a pending close and disables later ones. Returns `false` if smoltcp has the FIN.
    pub fn withhold_fin(&mut self) -> bool {
        self.is_close_pending = false;
        self.is_fin_withheld |= self.get_socket().may_send();
        self.is_fin_withheld
    }

    pub fn is_fin_withheld(&self) -> bool {
        self.is_fin_withheld
    }

    /// Returns an empty segment from before the peer's window, which the peer must acknowledge.
    pub fn build_keepalive(&self) -> Option<Vec<u8>> {
        self.build_acknowledgement(self.recovery.get_unacknowledged_range()?.start - 1)
    }

    pub fn build_reset(&self) -> Option<Vec<u8>> {
        let segment = self.last_sent_ack?.to_segment(self.recovery.get_unacknowledged_range()?.end);
        Some(self.tuple.build_packet(&TcpRepr { control: TcpControl::Rst, ..segment }))
    }

    /// Repeats the last acknowledgement. It also covers a FIN whose acknowledgement is still delayed.
    pub fn build_duplicate_acknowledgement(&self) -> Option<Vec<u8>> {
        let mut ack = self.last_sent_ack?;
        if self.has_received_fin() {
            ack.number = self.get_receive_position();
        }
        let seq_number = self.recovery.get_unacknowledged_range()?.end;
        Some(self.tuple.build_packet(&ack.to_segment(seq_number)))
    }

    /// Returns whether data has arrived out of order, and waits for a segment before it.
    pub fn has_receive_gap(&self) -> bool {
        self.highest_received_end > self.get_receive_position()
    }

    /// Returns whether `segment` is empty, and shows that all its sender's data has arrived.
    pub fn confirms_drain(&self, segment: &TcpRepr) -> bool {
        segment.segment_len() == 0
            && segment.seq_number == self.get_receive_position()
            && !self.has_receive_gap()
    }

    fn build_acknowledgement(&self, seq_number: TcpSeqNumber) -> Option<Vec<u8>> {
        Some(self.tuple.build_packet(&self.last_sent_ack?.to_segment(seq_number)))
    }

    /// Answers a rejected segment. A peer that has lost the connection then resets it, which frees
    /// its ports (RFC 9293, section 3.5.1).
    fn send_challenge_ack(&mut self, outbox: &mut Outbox, now: Instant) {
        let is_synchronized =
            !matches!(self.get_socket().state(), State::SynReceived | State::Closed);
        if is_synchronized
            && self.next_challenge_at <= now
            && let Some(range) = self.recovery.get_unacknowledged_range()
            && let Some(packet) = self.build_acknowledgement(range.end)
        {
            self.next_challenge_at = now + CHALLENGE_ACK_INTERVAL;
            outbox.push_packet(packet);
        }
    }

    /// Returns the sequence number that the socket expects next.
    fn get_receive_position(&self) -> TcpSeqNumber {
        self.read_position + self.get_socket().recv_queue() + usize::from(self.has_received_fin())
    }

    /// Returns `false` again once the socket is closed.
    pub fn has_received_fin(&self) -> bool {
        let state = self.get_socket().state();
        matches!(state, State::CloseWait | State::LastAck | State::Closing | State::TimeWait)
    }

    /// Processes `segment`, which was parsed from `packet`. Returns whether it shows that the peer
    /// still has the connection.
    pub fn handle_segment(
        &mut self,
        packet: &[u8],
        segment: &TcpRepr,
        outbox: &mut Outbox,
        now: Instant,
    ) -> bool {
        if segment.control == TcpControl::Rst {
            self.feed_packet(packet, outbox, now);
            return false;
        }
        if matches!(self.get_socket().state(), State::Listen | State::SynSent) {
            self.handle_opening_segment(packet, segment, outbox, now);
            return true;
        }
        let sent_ack = self.last_sent_ack.filter(|&sent_ack| self.is_plausible(segment, sent_ack));
        let (Some(number), Some(sent_ack)) = (segment.ack_number, sent_ack) else {
            self.send_challenge_ack(outbox, now);
            return false;
        };
        let end = segment.seq_number + segment.payload.len();
        if end > self.highest_received_end && !segment.payload.is_empty() {
            self.highest_received_end = end;
        }
        let ack = Acknowledgement { number, window: segment.window_len };
        if self.recovery.was_sent(number) {
            self.split_acknowledgement(ack, now);
        }
        self.recovery.handle_acknowledgement(segment, now);
        if self.is_hidden_duplicate(segment, ack) {
            return true;
        }
        let previous_ack = self.last_received_ack;
        let corrected = self.correct_segment(segment, ack);
        // smoltcp ignores the acknowledgement in a segment that is out of its window: old or early
        // data, a repeated FIN or a keepalive. The window of a repeated SYN is unscaled.
        let is_in_order = corrected.seq_number == self.get_receive_position()
            && (corrected.payload.is_empty() || sent_ack.window > 0);
        let is_syn = segment.control == TcpControl::Syn;
        if !is_in_order && !is_syn && self.last_received_ack != previous_ack {
            self.feed_acknowledgement(ack, now);
        }
        if corrected == *segment {
            self.feed_packet(packet, outbox, now);
        } else {
            self.feed_segment(&corrected, outbox, now);
        }
        if segment.control == TcpControl::Fin && !segment.payload.is_empty() {
            let fin =
                TcpRepr { control: TcpControl::Fin, seq_number: end, payload: &[], ..corrected };
            self.feed_segment(&fin, outbox, now);
        }
        if segment.window_len == 0 {
            self.stop_window_probes(now);
        }
        true
    }

    /// Only an open window stops smoltcp's probe timer, which in FIN-WAIT-2 expires without a pause.
    /// Nothing is left to send in that state, so the true window does not matter.
    fn stop_window_probes(&mut self, now: Instant) {
        if self.get_socket().state() == State::FinWait2
            && let Some(range) = self.recovery.get_unacknowledged_range()
        {
            self.feed_acknowledgement(Acknowledgement { number: range.end, window: 1 }, now);
        }
    }

    /// Returns `false` for a segment that no correct peer sends, and that smoltcp would mishandle.
    fn is_plausible(&self, segment: &TcpRepr, sent_ack: Acknowledgement) -> bool {
        // smoltcp scales the unscaled window of its SYN. It would accept data beyond its buffer,
        // and then panic. A segment that is far out of the window can also overflow its arithmetic.
        let capacity = self.get_socket().recv_capacity();
        let end = segment.seq_number + segment.payload.len();
        let is_near_window =
            (sent_ack.number - 2 * capacity..=sent_ack.number + capacity + 1).contains(&end);
        let follows_fin = self.has_received_fin()
            && !segment.payload.is_empty()
            && end > self.get_receive_position();
        is_near_window && !follows_fin
    }

    fn handle_opening_segment(
        &mut self,
        packet: &[u8],
        segment: &TcpRepr,
        outbox: &mut Outbox,
        now: Instant,
    ) {
        self.feed_packet(packet, outbox, now);
        // A socket in TIME-WAIT may ignore smoltcp's reset (RFC 1337), but yields to a later SYN.
        if self.get_socket().state() == State::SynSent
            && segment.control == TcpControl::None
            && !self.has_restarted_handshake
            && let Some(syn) = self.recovery.get_unacknowledged_range()
        {
            self.former_end = segment.ack_number.filter(|&end| end >= syn.start && end != syn.end);
        }
        if matches!(self.get_socket().state(), State::SynReceived | State::Established) {
            self.read_position = segment.seq_number + 1;
            self.highest_received_end = self.read_position;
            // A keepalive or a notice can repeat this, and must not close the peer's window.
            let window = (self.get_socket().recv_capacity().min(MIN_SCALED_CAPACITY) - 1) as u16;
            self.last_sent_ack = Some(Acknowledgement { number: self.read_position, window });
            self.recovery.handle_acknowledgement(segment, now);
        }
    }

    /// smoltcp takes any three duplicates for a loss, even if they come from reordering or from a
    /// loss that it knows. It sees them only during fast recovery, where each releases a new
    /// segment, and only if no retransmission needs that turn.
    fn is_hidden_duplicate(&self, segment: &TcpRepr, ack: Acknowledgement) -> bool {
        let is_reordered = self.last_received_ack.is_some_and(|last| ack.number < last.number);
        let is_duplicate = self.last_received_ack == Some(ack) && segment.sack_ranges[0].is_some();
        let is_useful =
            self.fast_recovery_ack == Some(ack.number) && !self.recovery.has_lost_segments();
        segment.segment_len() == 0 && (is_reordered || (is_duplicate && !is_useful))
    }

    /// Returns `segment` in a form that smoltcp handles properly. The caller feeds a removed FIN.
    fn correct_segment<'a>(&mut self, segment: &TcpRepr<'a>, ack: Acknowledgement) -> TcpRepr<'a> {
        let mut corrected = *segment;
        // smoltcp drops the data of a reordered segment along with its old acknowledgement.
        match self.last_received_ack {
            Some(last) if ack.number < last.number => {
                (corrected.ack_number, corrected.window_len) = (Some(last.number), last.window);
            }
            _ if self.recovery.was_sent(ack.number) => self.last_received_ack = Some(ack),
            _ => {}
        }
        // After a timeout smoltcp sends acknowledgements with an old sequence number, and it
        // ignores such acknowledgements. Two ends that time out together would never recover.
        // A segment that is one byte behind is a keepalive, and must stay so to be answered.
        let position = self.get_receive_position();
        let is_one_behind = segment.seq_number + 1 == position;
        if segment.segment_len() == 0 && !is_one_behind {
            corrected.seq_number = position;
        }
        // smoltcp answers a repeated SYN-ACK or FIN once a second at most, but old data always.
        if segment.control.len() == 1 && segment.payload.is_empty() && is_one_behind {
            (corrected.control, corrected.payload) = (TcpControl::None, &[0]);
        }
        // smoltcp accepts a FIN even if it trims the data before it, which truncates the stream.
        if segment.control == TcpControl::Fin && !segment.payload.is_empty() {
            corrected.control = TcpControl::None;
        }
        corrected
    }

    fn feed_segment(&mut self, segment: &TcpRepr, outbox: &mut Outbox, now: Instant) {
        self.feed_packet(&self.tuple.reverse().build_packet(segment), outbox, now);
    }

    fn feed_packet(&mut self, packet: &[u8], outbox: &mut Outbox, now: Instant) {
        if let Some(mut reply) = self.engine.handle_packet(packet, now) {
            reduce_window(&mut reply);
            self.record_packet(&reply, now);
            outbox.push_packet(reply);
        }
    }

    /// Appends packets to `output` until it holds `max_count`.
    pub fn transmit(&mut self, output: &mut Vec<Vec<u8>>, max_count: usize, now: Instant) {
        if let Some(former_end) = self.former_end.take()
            && self.get_socket().state() == State::SynSent
        {
            self.restart_handshake(former_end, output, now);
        }
        let is_open = self.get_socket().is_active();
        if is_open && self.recovery.take_congestion_event(now) {
            self.enter_fast_recovery(now);
            // smoltcp now retransmits the first segment itself.
            self.transmit_next_packet(output, now);
        }
        while is_open
            && output.len() < max_count
            && let Some(packet) = self.recovery.poll_retransmission(now)
        {
            output.push(self.refresh_acknowledgement(packet));
        }
        while output.len() < max_count && self.transmit_next_packet(output, now) {}
    }

    /// Appends a SYN that starts after `former_end`. smoltcp chooses the number at random, so every
    /// second attempt succeeds.
    fn restart_handshake(
        &mut self,
        former_end: TcpSeqNumber,
        output: &mut Vec<Vec<u8>>,
        now: Instant,
    ) {
        self.has_restarted_handshake = true;
        let mut packets = Vec::new();
        for _ in 0..MAX_SYN_ATTEMPT_COUNT {
            packets.clear();
            self.engine.get_socket_mut().abort();
            self.engine.connect(self.tuple).expect("the first connect has accepted the tuple");
            self.recovery = Recovery::new(now);
            self.transmit_next_packet(&mut packets, now);
            if self.recovery.get_unacknowledged_range().is_some_and(|syn| syn.start > former_end) {
                break;
            }
        }
        output.append(&mut packets);
    }

    fn transmit_next_packet(&mut self, output: &mut Vec<Vec<u8>>, now: Instant) -> bool {
        if self.is_close_pending {
            self.close();
        }
        let index = output.len();
        self.engine.transmit(output, now);
        let Some(packet) = output.get_mut(index) else { return false };
        reduce_window(packet);
        let previous_ack = self.last_sent_ack;
        if !self.record_packet(packet, now) {
            let packet = output.remove(index);
            // smoltcp sends no other acknowledgement for what this packet covered.
            output
                .extend((self.last_sent_ack != previous_ack).then(|| extract_byte(&packet, None)));
        }
        true
    }

    /// Returns `false` if the payload of `packet` is a needless retransmission.
    fn record_packet(&mut self, packet: &[u8], now: Instant) -> bool {
        let segment = TcpPacket::new_unchecked(Ipv4Packet::new_unchecked(packet).payload());
        if segment.ack() && !segment.syn() && !segment.rst() {
            let (number, window) = (segment.ack_number(), segment.window_len());
            self.last_sent_ack = Some(Acknowledgement { number, window });
        }
        let (start, length) = (segment.seq_number(), segment.segment_len());
        length == 0 || self.recovery.record_transmission(start, start + length, packet, now)
    }

    /// Duplicate acknowledgements are the only way to report a loss to smoltcp's congestion control.
    fn enter_fast_recovery(&mut self, now: Instant) {
        let Some(ack) = self.last_received_ack else { return };
        for _ in 0..DUPLICATE_ACK_THRESHOLD {
            self.feed_acknowledgement(ack, now);
        }
        self.fast_recovery_ack = Some(ack.number);
    }

    /// smoltcp grows its window by the count of acknowledgements, and not by the bytes that they
    /// cover (RFC 3465). A peer that acknowledges a whole batch at once would keep it small.
    fn split_acknowledgement(&mut self, ack: Acknowledgement, now: Instant) {
        for index in 0..MAX_ACK_SPLIT_COUNT {
            let Some(number) =
                self.recovery.get_in_order_end(index).filter(|&end| end < ack.number)
            else {
                return;
            };
            self.feed_acknowledgement(Acknowledgement { number, ..ack }, now);
        }
    }

    fn feed_acknowledgement(&mut self, ack: Acknowledgement, now: Instant) {
        let segment = ack.to_segment(self.get_receive_position());
        self.engine.handle_packet(&self.tuple.reverse().build_packet(&segment), now);
    }

    fn refresh_acknowledgement(&self, mut packet: Vec<u8>) -> Vec<u8> {
        let mut ip_packet = Ipv4Packet::new_unchecked(&mut packet[..]);
        let mut segment = TcpPacket::new_unchecked(ip_packet.payload_mut());
        if let Some(ack) = self.last_sent_ack.filter(|_| !segment.syn()) {
            segment.set_ack_number(ack.number);
            segment.set_window_len(ack.window);
            segment
                .fill_checksum(&(*self.tuple.local.ip()).into(), &(*self.tuple.remote.ip()).into());
        }
        packet
    }

    pub fn get_deadline(&mut self, now: Instant) -> Option<Instant> {
        let recovery_deadline =
            self.recovery.get_deadline().filter(|_| self.get_socket().is_active());
        [self.engine.get_deadline(now), recovery_deadline].into_iter().flatten().min()
    }

    /// Returns whether neither buffer holds data, including data that arrived out of order.
    pub fn is_drained(&self) -> bool {
        let socket = self.get_socket();
        socket.recv_queue() == 0
            && socket.send_queue() == 0
            && self.highest_received_end <= self.read_position
    }

    /// Frees the memory of the buffers if they are drained. Returns whether it did.
    pub fn release_memory(&mut self) -> bool {
        let is_drained = self.is_drained();
        if is_drained {
            self.recovery.release_memory();
            // SAFETY: the buffers hold no data.
            unsafe { self.engine.get_buffers().release_pages() };
        }
        is_drained
    }
}
