//! The server's end of a TLS 1.3 connection that holds only its two keys while it is idle.
//!
//! rustls runs the handshake, and its ciphers protect each record. Its connection object is dropped
//! after the handshake, because it keeps several kilobytes (`journal/controller-memory.md`).
//!
//! Keys are not updated. The stream fails at the cipher's confidentiality limit, which is 2^24
//! records for AES-GCM, and at a key update from the client. The client then connects again.

use std::future::poll_fn;
use std::io;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use rustls::crypto::cipher::{
    InboundOpaqueMessage, MessageDecrypter, MessageEncrypter, OutboundPlainMessage,
};
use rustls::{
    ConnectionTrafficSecrets, ContentType, ProtocolVersion, ServerConfig, ServerConnection,
};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf};

/// The content type, the version and the length of the body (RFC 8446, section 5.2).
const HEADER_BYTES: usize = 5;
const MAX_PLAINTEXT_BYTES: usize = 1 << 14;
const MAX_BODY_BYTES: usize = MAX_PLAINTEXT_BYTES + 256;
/// The level and the description of the alert.
const CLOSE_NOTIFY: [u8; 2] = [1, 0];

/// Splits a byte stream into records.
#[derive(Default)]
struct RecordReader {
    bytes: Vec<u8>,
    /// The start of the next record in `bytes`.
    offset: usize,
}

impl RecordReader {
    /// Returns the range of the next record in `self.bytes`, which is valid until the next call.
    fn poll_record(
        &mut self,
        io: &mut (impl AsyncRead + Unpin),
        context: &mut Context<'_>,
    ) -> Poll<io::Result<Range<usize>>> {
        loop {
            if let Some(&[first_byte, _, _, high, low]) = self.bytes[self.offset..].first_chunk() {
                let body_bytes = usize::from(u16::from_be_bytes([high, low]));
                if matches!(first_byte.into(), ContentType::Unknown(_))
                    || body_bytes > MAX_BODY_BYTES
                {
                    return Poll::Ready(Err(build_data_error(format!(
                        "not a TLS record: content_type={first_byte} length={body_bytes}"
                    ))));
                }
                let record = self.offset..self.offset + HEADER_BYTES + body_bytes;
                if record.end <= self.bytes.len() {
                    self.offset = record.end;
                    return Poll::Ready(Ok(record));
                }
            }
            self.bytes.drain(..std::mem::take(&mut self.offset));
            if self.bytes.is_empty() {
                self.bytes = Vec::new();
            }
            let mut storage = [MaybeUninit::uninit(); HEADER_BYTES + MAX_BODY_BYTES];
            let mut buffer = ReadBuf::uninit(&mut storage);
            ready!(Pin::new(&mut *io).poll_read(context, &mut buffer))?;
            if buffer.filled().is_empty() {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            self.bytes.extend_from_slice(buffer.filled());
        }
    }
}

/// A connection whose handshake is complete, and of whose application data nothing has been read.
pub(crate) struct CompletedHandshake<S> {
    io: S,
    reader: RecordReader,
    pub connection: ServerConnection,
}

impl<S: AsyncRead + AsyncWrite + Unpin> CompletedHandshake<S> {
    /// Runs the handshake. `config` must allow only TLS 1.3, and enable secret extraction.
    pub async fn accept(config: Arc<ServerConfig>, mut io: S) -> io::Result<Self> {
        let mut connection = ServerConnection::new(config).map_err(build_data_error)?;
        let mut reader = RecordReader::default();
        // rustls gets one record at a time, so that it holds none from after the handshake.
        while connection.is_handshaking() {
            let range = poll_fn(|context| reader.poll_record(&mut io, context)).await?;
            let (mut record, mut result) = (&reader.bytes[range], Ok(()));
            while !record.is_empty() && result.is_ok() {
                if connection.read_tls(&mut record)? == 0 {
                    return Err(io::ErrorKind::UnexpectedEof.into());
                }
                result = connection.process_new_packets().map(drop).map_err(build_data_error);
            }
            // After an error this is the alert that tells the client the cause.
            let mut output = Vec::new();
            while connection.wants_write() {
                connection.write_tls(&mut output)?;
            }
            result.and(io.write_all(&output).await)?;
            io.flush().await?;
        }
        Ok(Self { io, reader, connection })
    }

    pub fn into_stream(self) -> io::Result<RecordStream<S>> {
        use ConnectionTrafficSecrets::{Aes128Gcm, Chacha20Poly1305};
        let suite = self.connection.negotiated_cipher_suite().and_then(|suite| suite.tls13());
        let suite = suite.ok_or_else(|| build_data_error("the version is not TLS 1.3"))?;
        let secrets = self.connection.dangerous_extract_secrets().map_err(build_data_error)?;
        let split_secrets = |secrets| match secrets {
            Aes128Gcm { key, iv } | Chacha20Poly1305 { key, iv } => Ok((key, iv)),
            _ => Err(build_data_error(format!("unsupported suite={:?}", suite.common.suite))),
        };
        let ((write_key, write_iv), (read_key, read_iv)) =
            (split_secrets(secrets.tx.1)?, split_secrets(secrets.rx.1)?);
        Ok(RecordStream {
            io: self.io,
            reader: self.reader,
            decrypter: suite.aead_alg.decrypter(read_key, read_iv),
            read_sequence: secrets.rx.0,
            plaintext: 0..0,
            read_state: ReadState::Open,
            encrypter: suite.aead_alg.encrypter(write_key, write_iv),
            write_sequences: secrets.tx.0..suite.common.confidentiality_limit,
            unsent: Vec::new(),
            is_shut_down: false,
        })
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ReadState {
    Open,
    /// The client has sent `close_notify`.
    Closed,
    /// A record was invalid, so no later one is accepted.
    Failed,
}

/// The plaintext of an established connection. A close without `close_notify` is an
/// [`io::ErrorKind::UnexpectedEof`].
pub struct RecordStream<S> {
    io: S,
    reader: RecordReader,
    decrypter: Box<dyn MessageDecrypter>,
    read_sequence: u64,
    /// The unread part of the last record in `reader`, which was decrypted in place.
    plaintext: Range<usize>,
    read_state: ReadState,
    encrypter: Box<dyn MessageEncrypter>,
    /// The sequence numbers that the write key can still be used for.
    write_sequences: Range<u64>,
    /// What `io` has yet to accept of the last record.
    unsent: Vec<u8>,
    is_shut_down: bool,
}

impl<S> RecordStream<S> {
    pub fn get_ref(&self) -> &S {
        &self.io
    }

    /// Decrypts `self.reader.bytes[record]`, and returns the state after it.
    fn decrypt_record(&mut self, record: Range<usize>) -> io::Result<ReadState> {
        let start = record.start + HEADER_BYTES;
        let (header, body) = self.reader.bytes[record].split_at_mut(HEADER_BYTES);
        let outer_type = ContentType::from(header[0]);
        if outer_type != ContentType::ApplicationData {
            return Err(build_data_error(format!("unprotected TLS record of type={outer_type:?}")));
        }
        let message = InboundOpaqueMessage::new(outer_type, ProtocolVersion::TLSv1_2, body);
        let message =
            self.decrypter.decrypt(message, self.read_sequence).map_err(build_data_error)?;
        self.read_sequence += 1;
        match (message.typ, message.payload) {
            (ContentType::ApplicationData, payload) => {
                self.plaintext = start..start + payload.len();
                Ok(ReadState::Open)
            }
            (ContentType::Alert, [_, description]) if *description == CLOSE_NOTIFY[1] => {
                Ok(ReadState::Closed)
            }
            (ContentType::Alert, &[_, description]) => {
                Err(build_data_error(rustls::Error::AlertReceived(description.into())))
            }
            (other, _) => Err(build_data_error(format!("unexpected TLS record of type={other:?}"))),
        }
    }

    /// `self.unsent` must be empty.
    fn encrypt_record(&mut self, content_type: ContentType, payload: &[u8]) -> io::Result<()> {
        let Some(sequence) = self.write_sequences.next() else {
            let limit = self.write_sequences.end;
            return Err(io::Error::other(format!(
                "the TLS key has protected limit={limit} records"
            )));
        };
        let (version, payload) = (ProtocolVersion::TLSv1_2, payload.into());
        let message = OutboundPlainMessage { typ: content_type, version, payload };
        self.unsent = self.encrypter.encrypt(message, sequence).map_err(io::Error::other)?.encode();
        Ok(())
    }
}

impl<S: AsyncWrite + Unpin> RecordStream<S> {
    fn poll_write_unsent(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while !self.unsent.is_empty() {
            match ready!(Pin::new(&mut self.io).poll_write(context, &self.unsent))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                byte_count => drop(self.unsent.drain(..byte_count)),
            }
        }
        self.unsent = Vec::new();
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for RecordStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        while this.plaintext.is_empty() {
            match this.read_state {
                ReadState::Open => {}
                ReadState::Closed => return Poll::Ready(Ok(())),
                ReadState::Failed => {
                    return Poll::Ready(Err(build_data_error("an earlier TLS record was invalid")));
                }
            }
            let record = ready!(this.reader.poll_record(&mut this.io, context))?;
            this.read_state = ReadState::Failed;
            this.read_state = this.decrypt_record(record)?;
        }
        let byte_count = this.plaintext.len().min(buffer.remaining());
        buffer.put_slice(&this.reader.bytes[this.plaintext.start..][..byte_count]);
        this.plaintext.start += byte_count;
        Poll::Ready(Ok(()))
    }
}

/// Each write makes one record, which the next write or a flush passes on.
impl<S: AsyncWrite + Unpin> AsyncWrite for RecordStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        ready!(self.poll_write_unsent(context))?;
        let bytes = &bytes[..bytes.len().min(MAX_PLAINTEXT_BYTES)];
        if !bytes.is_empty() {
            self.encrypt_record(ContentType::ApplicationData, bytes)?;
        }
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_write_unsent(context))?;
        Pin::new(&mut self.io).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.poll_write_unsent(context))?;
        if !std::mem::replace(&mut self.is_shut_down, true) {
            self.encrypt_record(ContentType::Alert, &CLOSE_NOTIFY)?;
            ready!(self.poll_write_unsent(context))?;
        }
        Pin::new(&mut self.io).poll_shutdown(context)
    }
}

fn build_data_error(cause: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause)
}

#[cfg(any(test, feature = "fuzzing"))]
pub mod fuzz;
#[cfg(test)]
mod tests;
