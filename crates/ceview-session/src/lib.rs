//! The controller's end of the control connections, without I/O.
//!
//! A [`Negotiation`] takes a node from its `Hello` to a [`Connection`], whose reports the replica's
//! one [`Batcher`] turns into Raft commands. A closed connection leaves an [`OfflineTimer`].
//! The controller and the simulation drive the same types.

mod batcher;
mod chunks;
mod connection;
mod negotiation;
mod pacer;
mod pings;
mod prompter;
mod redirects;

pub use batcher::{BatchItem, Batcher, Health};
pub use chunks::ChunkStore;
pub use connection::{CloseReason, Connection, OfflineTimer, ReplicaStatus, SendProgress};
pub use negotiation::{Negotiation, NegotiationStep};
pub use pacer::{Pacer, Priority, Receipt, ReceiptId};
pub use prompter::{AddressedPrompt, Prompter};
pub use redirects::Redirects;
