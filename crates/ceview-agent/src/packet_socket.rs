//! What the packet sockets on a LAN and on an old mesh's interface share.

use std::io;
use std::os::fd::AsRawFd;

use etherparse::{Ethernet2Header, IpNumber, Ipv4HeaderSlice};
use socket2::Socket;
use tun_rs::{DeviceImpl, GROTable, IDEAL_BATCH_SIZE, VIRTIO_NET_HDR_LEN, VirtioNetHdr};

const MAX_MTU: usize = 9216;
pub(crate) const MAX_FRAME_LENGTH: usize =
    VIRTIO_NET_HDR_LEN + Ethernet2Header::LEN + u16::MAX as usize;
const GSO_ECN_FLAG: u8 = 0x80;
/// No valid offload header. A packet keeps it if it was merged into another one.
pub(crate) const UNSENT_HEADER: [u8; VIRTIO_NET_HDR_LEN] = [0xff; VIRTIO_NET_HDR_LEN];

pub(crate) struct ReceiveBuffers {
    /// Takes one frame from a socket with `PACKET_VNET_HDR`.
    pub frame: Vec<u8>,
    packets: Vec<Vec<u8>>,
    lengths: [usize; IDEAL_BATCH_SIZE],
}

impl ReceiveBuffers {
    pub fn new() -> Self {
        Self {
            frame: vec![0; MAX_FRAME_LENGTH],
            packets: vec![vec![0; MAX_MTU]; IDEAL_BATCH_SIZE],
            lengths: [0; IDEAL_BATCH_SIZE],
        }
    }

    /// Returns the IPv4 packets that a sender or the kernel has merged in the first `length` bytes of
    /// `frame`, each with complete checksums. Returns `None` for a malformed frame.
    pub fn split_frame(
        &mut self,
        length: usize,
        link_header_length: usize,
    ) -> Option<impl Iterator<Item = &mut [u8]>> {
        let Self { frame, packets, lengths } = self;
        let (headers, packet) =
            frame[..length].split_at_mut_checked(VIRTIO_NET_HDR_LEN + link_header_length)?;
        let mut offload = VirtioNetHdr::decode(headers).ok()?;
        offload.gso_type &= !GSO_ECN_FLAG;
        offload.csum_start = offload.csum_start.saturating_sub(link_header_length as u16);
        if offload.gso_type != 0 {
            // A network card that merges segments reports no checksum position.
            let header = Ipv4HeaderSlice::from_slice(packet).ok()?;
            offload.csum_start = header.slice().len() as u16;
            offload.csum_offset = if header.protocol() == IpNumber::TCP { 16 } else { 6 };
        }
        // The sender chooses the position if it is a virtual machine.
        packet.get(usize::from(offload.csum_start) + usize::from(offload.csum_offset) + 1)?;
        let count = DeviceImpl::handle_virtio_read(offload, packet, packets, lengths, 0).ok()?;
        Some(packets.iter_mut().zip(&lengths[..count]).map(|(bytes, &length)| &mut bytes[..length]))
    }
}

/// Merges consecutive segments of `buffers`, each of which is [`UNSENT_HEADER`] and a packet. Returns the
/// buffers that are left, with their offload headers.
pub(crate) fn merge_packets<'a>(
    table: &mut GROTable,
    buffers: &'a mut [Vec<u8>],
    has_udp_offload: bool,
) -> impl Iterator<Item = &'a mut Vec<u8>> + use<'a> {
    let _ = table.apply_gro(buffers, VIRTIO_NET_HDR_LEN, has_udp_offload);
    buffers.iter_mut().filter(|buffer| !buffer.starts_with(&UNSENT_HEADER))
}

pub(crate) fn set_packet_option<T>(
    socket: &Socket,
    name: libc::c_int,
    value: &T,
) -> io::Result<()> {
    let (pointer, size) = (std::ptr::from_ref(value).cast(), size_of::<T>() as libc::socklen_t);
    // SAFETY: the kernel reads at most `size` bytes from `pointer`, and they belong to `value`.
    let result =
        unsafe { libc::setsockopt(socket.as_raw_fd(), libc::SOL_PACKET, name, pointer, size) };
    Ok(nix::errno::Errno::result(result).map(drop)?)
}
