//! Cookies, with which a sender proves that it receives at its source address and port.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use ceview_model::WireguardKey;
use chacha20poly1305::{AeadInOut, KeyInit, XChaCha20Poly1305};
use zerocopy::IntoBytes;

use crate::message::{COOKIE_REPLY_TYPE, CookieReply, Initiation, Mac, compute_mac};
use crate::noise::compute_hash;

const LABEL_COOKIE: &[u8] = b"cookie--";
const COOKIE_LIFETIME: Duration = Duration::from_secs(120);

pub type Cookie = Mac;

/// Derives each cookie from one secret, and keeps no state for a sender.
pub struct CookieIssuer {
    secret: [u8; 32],
}

impl CookieIssuer {
    pub fn new(secret: [u8; 32]) -> Self {
        Self { secret }
    }

    /// Returns the cookie of `source`, which changes with each two minutes of `uptime`.
    /// `sender_id` distinguishes the senders for which a relay at `source` forwards.
    pub fn compute_cookie(
        &self,
        source: SocketAddr,
        sender_id: Option<u32>,
        uptime: Duration,
    ) -> Cookie {
        let address = match source.ip() {
            IpAddr::V4(address) => address.to_ipv6_mapped(),
            IpAddr::V6(address) => address,
        };
        let period = uptime.as_secs() / COOKIE_LIFETIME.as_secs();
        let sender = sender_id.map_or(u128::MAX, u128::from);
        let fields = [address.to_bits(), source.port().into(), sender, period.into()];
        compute_mac(&self.secret, fields.map(u128::to_le_bytes).as_flattened())
    }
}

fn create_aead(issuer_key: WireguardKey) -> XChaCha20Poly1305 {
    XChaCha20Poly1305::new(&compute_hash(LABEL_COOKIE, &issuer_key.0).into())
}

impl CookieReply {
    /// `issuer_key` is the key to which `initiation` is addressed. `nonce` must be random.
    pub fn new(
        initiation: &Initiation,
        issuer_key: WireguardKey,
        cookie: Cookie,
        nonce: [u8; 24],
    ) -> Self {
        let mut encrypted_cookie = cookie;
        let buffer = encrypted_cookie.as_mut_slice().into();
        let tag = create_aead(issuer_key)
            .encrypt_inout_detached(&nonce.into(), &initiation.mac1, buffer)
            .expect("a cookie is below ChaCha20's size limit");
        Self {
            message_type: COOKIE_REPLY_TYPE.into(),
            receiver_index: initiation.sender_index,
            nonce,
            encrypted_cookie,
            tag: tag.into(),
        }
    }

    pub fn as_datagram(&self) -> &[u8] {
        self.as_bytes()
    }

    /// Returns the cookie if this answers the message to `issuer_key` whose MAC1 was `mac1`.
    pub fn decrypt_cookie(&self, issuer_key: WireguardKey, mac1: &Mac) -> Option<Cookie> {
        let mut cookie = self.encrypted_cookie;
        let buffer = cookie.as_mut_slice().into();
        create_aead(issuer_key)
            .decrypt_inout_detached(&self.nonce.into(), mac1, buffer, &self.tag.into())
            .ok()?;
        Some(cookie)
    }
}
