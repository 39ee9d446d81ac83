//! Carries many control sessions on one connection between a proxy and a controller (R30).
//!
//! That connection is an *uplink*, and each session on it a *stream*. A stream holds the bytes of a
//! node's own TLS connection, so the proxy can neither read nor forge them.
//!
//! Updates, heartbeats and acknowledgements are alike for many nodes. They travel as *short records*
//! beside TLS, which a [`ControllerCodec`] and a [`NodeCodec`] authenticate for each node. An uplink
//! carries equal ones once.
//!
//! Only [`Uplink`] does I/O: it runs a [`Multiplexer`] on a socket.

mod codec;
mod frame;
mod merger;
mod monitor;
mod multiplexer;
mod record;
mod seal;
mod shared_frames;
mod uplink;

pub use codec::{CodecError, ControllerCodec, MAX_REPORT_BYTES, NodeCodec, ShortReport};
pub use frame::{Advice, Balance, ProtocolError, StreamId};
pub use merger::{MergedReport, ReportMerger, Verdict};
pub use monitor::{MonitorAction, UplinkMonitor, compute_extra_timeout};
pub use multiplexer::{MAX_STREAM_COUNT, Multiplexer, RemoteStatus, Role};
pub use record::{RecordScanner, Segment, encode_record};
pub use seal::{MAX_SEALED_BYTES, SealedPayload, Sealer, TAG_BYTES, Tag};
pub use shared_frames::RECIPIENT_BYTES;
pub use uplink::{Stream, Uplink, UplinkError};
