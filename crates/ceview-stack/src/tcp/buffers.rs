//! Socket buffers that occupy memory only while they hold data.
//!
//! smoltcp fixes the size of a buffer when the socket is created. An anonymous mapping makes the
//! large size that a fast connection needs free for an idle one.

use std::io;

use memmap2::{MmapOptions, MmapRaw, UncheckedAdvice};
use smoltcp::socket::tcp::{Socket, SocketBuffer};

/// One unit of the largest window scale in use. The advertised window omits a unit, see
/// [`reduce_window`](super::segment::reduce_window), and still has to reach the full capacity.
const RECEIVE_RESERVE: usize = 32;

/// One mapping, whose parts are the receive and the send buffer of a socket.
pub(super) struct Buffers {
    mapping: MmapRaw,
}

impl Buffers {
    /// Maps two buffers of `capacity` bytes, and creates the socket that uses them.
    ///
    /// # Safety
    /// The caller must drop the socket before the returned `Buffers`.
    pub unsafe fn create_socket(capacity: usize) -> io::Result<(Socket<'static>, Self)> {
        let mapping =
            MmapRaw::from(MmapOptions::new().len(2 * capacity + RECEIVE_RESERVE).map_anon()?);
        // One touched byte must not commit a 2 MiB page. Kernels without huge pages refuse this.
        #[cfg(target_os = "linux")]
        let _ = mapping.advise(memmap2::Advice::NoHugePage);
        // SAFETY: the mapping is zeroed, writable and borrowed only here. It stays mapped for as
        // long as the socket exists, by this function's contract.
        let bytes = unsafe { std::slice::from_raw_parts_mut(mapping.as_mut_ptr(), mapping.len()) };
        let (send_bytes, receive_bytes) = bytes.split_at_mut(capacity);
        let socket = Socket::new(SocketBuffer::new(receive_bytes), SocketBuffer::new(send_bytes));
        Ok((socket, Self { mapping }))
    }

    /// Returns the pages to the kernel. They read as zeros afterwards.
    ///
    /// # Safety
    /// The socket must hold no data, including segments that it received out of order.
    pub unsafe fn release_pages(&self) {
        // SAFETY: the socket writes each byte of an empty buffer before it reads it again.
        let _ = unsafe { self.mapping.unchecked_advise(UncheckedAdvice::DontNeed) };
    }
}
