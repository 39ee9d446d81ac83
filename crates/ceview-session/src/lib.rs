//! The controller's end of the control connections, without I/O.
//!
//! A [`Negotiation`] takes a node from its `Hello` to a [`Connection`], whose reports the replica's
//! one [`Batcher`] turns into Raft commands. A closed connection leaves an [`OfflineTimer`].
//! Notices reach a connection through its [`Mailbox`], which the replica's [`FanOut`] releases.
//! The controller and the simulation drive the same types.

mod admission_pacer;
mod batcher;
mod capacity;
mod check_request_limit;
mod check_requester;
mod chunks;
mod connection;
mod fan_out;
mod mailbox;
mod negotiation;
mod pacer;
mod packet_count;
mod prefetch;
mod proxy_directory;
mod proxy_watch;
mod queue_timer;
mod redirects;
mod route;
#[cfg(test)]
mod test_mesh;
mod turn_queue;
mod uplink_moves;
mod work_limit;

pub use admission_pacer::{AdmissionPacer, InterfaceState, Recovery};
pub use batcher::{BatchId, BatchItem, Batcher, Health};
pub use capacity::{ConnectionLoad, count_excess_connections};
pub use check_request_limit::CheckRequestLimit;
pub use check_requester::{AddressedCheckRequest, CheckRequester};
pub use chunks::ChunkStore;
pub use connection::{CloseReason, Connection, OfflineTimer, ReplicaStatus, SendProgress};
pub use fan_out::FanOut;
pub use mailbox::{Mailbox, MailboxClosed, UsageSupport};
pub use negotiation::{Negotiation, NegotiationStep};
pub use pacer::{Receipt, ReceiptId};
pub use prefetch::{prefetch_bytes, prefetch_shared, prefetch_waker};
pub use proxy_directory::ProxyDirectory;
pub use proxy_watch::{ProxyWatch, UplinkEnd};
pub use queue_timer::QueueTimer;
pub use redirects::Redirects;
pub use route::{ProxyRoute, Route};
pub use turn_queue::{TurnKind, TurnQueue};
pub use uplink_moves::UplinkBalancer;
pub use work_limit::{ApplyDelay, WorkLimit};
