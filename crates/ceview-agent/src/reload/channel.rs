//! Messages and file descriptors between two processes of an agent, on a socket pair without a name.
//!
//! A frame has two little-endian `u32`, the length of its message and the number of its descriptors,
//! and then the message. One byte follows for each batch of descriptors.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use anyhow::Context;
use ceview_model::encoding::Encoding;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::Interest;
use tokio::net::UnixStream;
use zeroize::Zeroizing;

const HEADER_SIZE: usize = 8;
/// Linux passes at most 253 descriptors in one call.
const BATCH_LENGTH: usize = 250;
const ANCILLARY_SIZE: usize = rustix::cmsg_space!(ScmRights(BATCH_LENGTH));

/// An encoded message, which can hold keys. Neither growing nor dropping it leaves a copy.
pub struct Frame(Zeroizing<Vec<u8>>);

impl Frame {
    pub fn encode(message: &impl Serialize) -> Self {
        let mut frame = Self(vec![0; HEADER_SIZE].into());
        Encoding::V2.encode_into(message, &mut frame);
        frame
    }
}

impl Extend<u8> for Frame {
    fn extend<T: IntoIterator<Item = u8>>(&mut self, bytes: T) {
        let bytes = bytes.into_iter();
        let length = self.0.len() + bytes.size_hint().0;
        if length > self.0.capacity() {
            let mut larger = Vec::with_capacity(4 * length);
            larger.extend_from_slice(&self.0);
            self.0 = larger.into();
        }
        self.0.extend(bytes);
    }
}

/// The index of a file descriptor among those of its frame.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Descriptor(u32);

/// The file descriptors of one frame.
#[derive(Default)]
pub struct Descriptors(Vec<Option<OwnedFd>>);

impl Descriptors {
    /// Adds a duplicate of `file`.
    pub fn add_file(&mut self, file: impl AsFd) -> io::Result<Descriptor> {
        self.0.push(Some(file.as_fd().try_clone_to_owned()?));
        Ok(Descriptor(self.0.len() as u32 - 1))
    }

    pub fn take_file<T: From<OwnedFd>>(
        &mut self,
        Descriptor(index): Descriptor,
    ) -> anyhow::Result<T> {
        let file = self.0.get_mut(index as usize).and_then(Option::take);
        Ok(file
            .with_context(|| format!("the handover lacks the descriptor with index={index}"))?
            .into())
    }

    /// Takes the remaining file with the lowest index.
    pub fn take_next<T: From<OwnedFd>>(&mut self) -> Option<T> {
        self.0.iter_mut().find_map(Option::take).map(T::from)
    }

    pub fn list_files(&self) -> Vec<BorrowedFd<'_>> {
        self.0.iter().flatten().map(AsFd::as_fd).collect()
    }
}

/// At most one task sends and one receives at a time. Cancelling either leaves a partial frame.
pub struct Channel(UnixStream);

impl Channel {
    /// Also returns the other end.
    pub fn create_pair() -> io::Result<(Self, OwnedFd)> {
        let (local, remote) = std::os::unix::net::UnixStream::pair()?;
        Ok((Self::from_socket(local)?, remote.into()))
    }

    pub fn from_socket(socket: std::os::unix::net::UnixStream) -> io::Result<Self> {
        socket.set_nonblocking(true)?;
        UnixStream::from_std(socket).map(Self)
    }

    /// Makes every later write of the other end fail. What it has written can still be received.
    pub fn refuse_messages(&self) -> io::Result<()> {
        socket2::SockRef::from(&self.0).shutdown(std::net::Shutdown::Read)
    }

    pub async fn send_message(&self, message: &impl Serialize) -> io::Result<()> {
        self.send_frame(&mut Frame::encode(message), &[]).await
    }

    pub async fn send_frame(&self, frame: &mut Frame, files: &[BorrowedFd<'_>]) -> io::Result<()> {
        let length = u32::try_from(frame.0.len() - HEADER_SIZE).map_err(io::Error::other)?;
        let header = [length, files.len() as u32].map(u32::to_le_bytes);
        frame.0[..HEADER_SIZE].copy_from_slice(header.as_flattened());
        let mut bytes = frame.0.as_slice();
        while !bytes.is_empty() {
            bytes = &bytes[self.send_bytes(bytes, &[]).await?..];
        }
        for batch in files.chunks(BATCH_LENGTH) {
            self.send_bytes(&[0], batch).await?;
        }
        Ok(())
    }

    async fn send_bytes(&self, bytes: &[u8], files: &[BorrowedFd<'_>]) -> io::Result<usize> {
        let send = || {
            let mut space = [MaybeUninit::uninit(); ANCILLARY_SIZE];
            let mut ancillary = SendAncillaryBuffer::new(&mut space);
            if !files.is_empty() {
                ancillary.push(SendAncillaryMessage::ScmRights(files));
            }
            Ok(sendmsg(&self.0, &[IoSlice::new(bytes)], &mut ancillary, SendFlags::NOSIGNAL)?)
        };
        self.0.async_io(Interest::WRITABLE, send).await
    }

    pub async fn receive_message<T: DeserializeOwned>(&self) -> io::Result<T> {
        Ok(self.receive_frame().await?.0)
    }

    /// After an error of the kind `InvalidData`, the next frame can still be received.
    pub async fn receive_frame<T: DeserializeOwned>(&self) -> io::Result<(T, Descriptors)> {
        let (mut header, mut files) = ([[0; 4]; 2], Descriptors::default());
        self.receive_bytes(header.as_flattened_mut(), &mut files).await?;
        let [length, file_count] = header.map(|it| u32::from_le_bytes(it) as usize);
        let mut bytes = Zeroizing::new(vec![0; length + file_count.div_ceil(BATCH_LENGTH)]);
        self.receive_bytes(&mut bytes, &mut files).await?;
        if files.0.len() != file_count {
            return Err(io::Error::other("the limit on open files is too low for the handover"));
        }
        let message = Encoding::V2.decode(&bytes[..length]);
        Ok((message.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?, files))
    }

    async fn receive_bytes(
        &self,
        mut buffer: &mut [u8],
        files: &mut Descriptors,
    ) -> io::Result<()> {
        while !buffer.is_empty() {
            let receive = || {
                let mut space = [MaybeUninit::uninit(); ANCILLARY_SIZE];
                let mut ancillary = RecvAncillaryBuffer::new(&mut space);
                let slices = &mut [IoSliceMut::new(buffer)];
                let received = recvmsg(&self.0, slices, &mut ancillary, RecvFlags::CMSG_CLOEXEC)?;
                for message in ancillary.drain() {
                    if let RecvAncillaryMessage::ScmRights(received_files) = message {
                        files.0.extend(received_files.map(Some));
                    }
                }
                Ok(received.bytes)
            };
            match self.0.async_io(Interest::READABLE, receive).await? {
                0 => return Err(ErrorKind::UnexpectedEof.into()),
                length => buffer = &mut buffer[length..],
            }
        }
        Ok(())
    }
}
