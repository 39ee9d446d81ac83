//! The encrypted TCP connection from a standby to the active gateway of its group.
//!
//! It starts with a WireGuard handshake between the two processes' channel keys, which the controllers
//! distribute. So no controller and no other LAN host learns a device's private key.

use std::net::SocketAddrV4;
use std::time::Duration;

use anyhow::{Context, ensure};
use ceview_model::WireguardKey;
use ceview_model::encoding::Encoding;
use ceview_wireguard::{
    Cipher, EphemeralSource, Initiator, Message, PrivateKey, Responder, SessionIndex, Timestamp,
    TransportHeader, get_datagram_size,
};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use zeroize::Zeroizing;

use crate::platform::{ByteStream, Platform};

pub(super) const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(1);
/// Bounds a handshake message and a request.
pub(super) const MAX_REQUEST_SIZE: usize = 1024;
/// Bounds the views of 4,096 devices.
pub(super) const MAX_RESPONSE_SIZE: usize = 1 << 30;

pub(super) struct Channel {
    stream: Box<dyn ByteStream>,
    cipher: Cipher,
}

async fn write_frame(stream: &mut Box<dyn ByteStream>, frame: &[u8]) -> anyhow::Result<()> {
    stream.write_all(&[&u32::try_from(frame.len())?.to_be_bytes()[..], frame].concat()).await?;
    Ok(stream.flush().await?)
}

async fn read_frame(stream: &mut Box<dyn ByteStream>, max_size: usize) -> anyhow::Result<Vec<u8>> {
    let (size, mut frame) = (stream.read_u32().await? as usize, Vec::new());
    ensure!(size <= max_size, "a frame has size={size}, above max_size={max_size}");
    ensure!(
        stream.take(size as u64).read_to_end(&mut frame).await? == size,
        "the connection ended"
    );
    Ok(frame)
}

impl Channel {
    pub async fn connect(
        platform: &dyn Platform,
        address: SocketAddrV4,
        local_key: &PrivateKey,
        remote_key: WireguardKey,
    ) -> anyhow::Result<Self> {
        let mut stream = platform.connect_lan_tcp(address.into()).await?;
        // A replayed initiation opens a channel on which nothing can be sent, so it needs no timestamp.
        let (index, timestamp) = (SessionIndex::default(), Timestamp::default());
        let initiator =
            Initiator::new(local_key, remote_key, index, timestamp, &EphemeralSource::System)
                .context("the active gateway has an invalid key")?;
        write_frame(&mut stream, initiator.get_initiation().as_datagram()).await?;
        let cipher = match Message::parse(&read_frame(&mut stream, MAX_REQUEST_SIZE).await?) {
            Some(Message::Response(response)) => initiator.accept_response(response),
            _ => None,
        };
        Ok(Self { stream, cipher: cipher.context("another host has answered")? })
    }

    /// Returns the channel and the key of its other end.
    pub async fn accept(
        mut stream: Box<dyn ByteStream>,
        local_key: &PrivateKey,
    ) -> anyhow::Result<(Self, WireguardKey)> {
        let responder = match Message::parse(&read_frame(&mut stream, MAX_REQUEST_SIZE).await?) {
            Some(Message::Initiation(it)) => {
                Responder::new(local_key, it, &EphemeralSource::System)
            }
            _ => None,
        };
        let responder = responder.context("invalid initiation")?;
        let remote_key = responder.remote_key;
        let (response, cipher) = responder.into_session(SessionIndex::default());
        write_frame(&mut stream, response.as_datagram()).await?;
        Ok((Self { stream, cipher }, remote_key))
    }

    pub async fn send_message(&mut self, message: &impl Serialize) -> anyhow::Result<()> {
        let plaintext = Zeroizing::new(Encoding::V2.encode(message));
        let mut frame = vec![0; get_datagram_size(plaintext.len())];
        self.cipher.write_encrypted(&plaintext, &mut frame);
        write_frame(&mut self.stream, &frame).await
    }

    pub async fn receive_message<T: DeserializeOwned>(
        &mut self,
        max_size: usize,
    ) -> anyhow::Result<T> {
        let mut frame = Zeroizing::new(read_frame(&mut self.stream, max_size).await?);
        let Some(Message::Transport(header)) = Message::parse(&frame) else {
            anyhow::bail!("invalid message");
        };
        let plaintext =
            self.cipher.get_keys().decrypt_payload(header, &mut frame[TransportHeader::SIZE..]);
        let is_fresh = self.cipher.is_newest(header);
        let plaintext = plaintext.filter(|_| is_fresh && self.cipher.accept_counter(header));
        Ok(Encoding::V2.decode_prefix(plaintext.context("forged or replayed message")?)?.0)
    }
}
