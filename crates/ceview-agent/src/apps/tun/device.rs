//! The descriptor of the kernel interface. Each packet on it follows an offload header.
//!
//! tun-rs creates the interface, but cannot adopt such a descriptor from another process.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tun_rs::{DeviceImpl, VIRTIO_NET_HDR_LEN, VirtioNetHdr};

pub struct Device {
    file: AsyncFd<File>,
    pub index: u32,
    /// The kernel splits UDP datagrams that were merged.
    pub has_udp_offload: bool,
}

impl Device {
    /// `file` does not block.
    pub fn new(file: File, index: u32, has_udp_offload: bool) -> io::Result<Self> {
        // SAFETY: `file` owns its descriptor, and nothing replaces or closes it.
        Ok(Self { file: unsafe { AsyncFd::register(file) }?, index, has_udp_offload })
    }

    pub fn from_created(device: &tun_rs::SyncDevice) -> io::Result<Self> {
        device.set_nonblocking(true)?;
        // SAFETY: `device` keeps the descriptor open.
        let file = unsafe { BorrowedFd::borrow_raw(device.as_raw_fd()) }.try_clone_to_owned()?;
        Self::new(file.into(), device.if_index()?, device.udp_gso())
    }

    /// Reads one frame into `frame` and splits it into `packets`, of which it returns the number.
    pub async fn read_packets(
        &self,
        frame: &mut [u8],
        packets: &mut [Vec<u8>],
        lengths: &mut [usize],
    ) -> io::Result<usize> {
        // The deletion of the interface is signaled only as an error.
        let interest = Interest::READABLE | Interest::ERROR;
        let length = self.file.async_io(interest, |mut file| file.read(frame)).await?;
        let parts = frame[..length].split_at_mut_checked(VIRTIO_NET_HDR_LEN);
        let (header, payload) = parts.ok_or(io::ErrorKind::InvalidData)?;
        DeviceImpl::handle_virtio_read(VirtioNetHdr::decode(header)?, payload, packets, lengths, 0)
    }

    pub async fn write_frame(&self, frame: &[u8]) -> io::Result<usize> {
        self.file.async_io(Interest::WRITABLE, |mut file| file.write(frame)).await
    }
}

impl AsFd for Device {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.get_ref().as_fd()
    }
}
