//! WireGuard's messages, handshake, cookies and transport encryption.
//!
//! This crate composes primitives from libraries as section 5.4 of the WireGuard paper specifies,
//! and implements only the modular arithmetic of a [`Signature`] itself.
//! It has no timers, no peer table and no I/O. Each step of a handshake
//! is a function of its arguments, so any thread can run it. `journal/wireguard-engine.md` compares
//! it with the alternatives.
//!
//! The caller has to:
//!
//! - check MAC1 before it pays for a handshake step;
//! - refuse an initiation whose [`Timestamp`] is not the newest from its sender;
//! - as the responder, send nothing on a session until it has received on it;
//! - drop a [`Cipher`] after 180 s.

mod agreement;
mod cookie;
mod handshake;
mod key;
mod message;
mod noise;
mod replay;
mod signature;
mod transport;

pub use cookie::{Cookie, CookieIssuer};
pub use handshake::{EphemeralSource, Initiator, Responder, Timestamp};
pub use key::{PrivateKey, generate_secret};
pub use message::{
    CookieReply, HandshakeMessage, Initiation, Mac, Message, Response, SessionIndex,
    TransportHeader, get_datagram_size,
};
pub use signature::{Signature, verify_signature};
pub use transport::{Cipher, CipherSnapshot, TransportKeys};
