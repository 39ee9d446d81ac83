//! Framing, TLS identities and protocol versions, and the file and socket code that both ends use.
//!
//! A node connects with a [`NodeConnector`] and a controller accepts with a [`NodeAcceptor`]. Each
//! end gets a [`MessageStream`] of the messages in [`ceview_model::control`].

mod address_race;
mod authority;
mod bounded_stream;
mod client_kind;
mod curve25519;
mod file_lock;
mod frame;
mod frame_queue;
mod identity;
mod neighbor_filter;
pub mod netlink;
mod node_stream;
mod node_tls;
mod record_socket;
mod record_stream;
mod relay_tls;
mod resolver;
mod scrape;
mod secret_file;
mod send_window;
mod server_verifier;
mod socket;
mod stream_age;
pub mod tls;
mod token;
mod udp_listener;

pub use address_race::{connect_any_address, interleave_families, is_no_route};
pub use authority::{AuthorityError, CertificateAuthority, LeafKeyAlgorithm};
pub use bounded_stream::BoundedStream;
pub use client_kind::ClientKind;
pub use file_lock::retry_while_locked;
pub use frame::{FrameError, MessageStream, StreamEvent, encode_frame};
pub use frame_queue::{FrameQueue, FrameSender, create_frame_queue};
pub use identity::{ChannelBinding, IdentityKeyPair};
pub use neighbor_filter::NeighborFilter;
pub use node_stream::NodeSideStream;
pub use node_tls::{
    AcceptedNode, ConnectedController, ControllerSideStream, MAX_CONTROLLER_FRAME_BYTES,
    MAX_HELLO_FRAME_BYTES, MAX_NODE_FRAME_BYTES, NODE_PROTOCOL, NodeAcceptor, NodeConnector,
};
pub use record_stream::RecordStream;
#[cfg(any(test, feature = "fuzzing"))]
pub use record_stream::fuzz;
pub use relay_tls::{MAX_UNSENT_BYTES, MeasuredStream, RelayAcceptor, RelayStream, SEGMENT_PROBE};
pub use resolver::{
    ignore_mesh_address, is_resolving_host, resolve_host, resolve_host_with_fallback,
    resolve_or_use_cache,
};
pub use scrape::{METRICS_CONTENT_TYPE, answer_scrape};
pub use secret_file::{
    create_private_directory, inherit_file_owner, replace_secret_file, write_secret_file,
};
pub use socket::{
    BufferUsage, SegmentSize, StreamStatistics, bind_tcp_listener, bind_udp_socket,
    bind_unspecified, configure_node_socket, create_tcp_socket, find_source_address,
    get_open_file_limit, raise_open_file_limit, set_segment_size, to_canonical_address,
    to_socket_family,
};
pub use tls::HandshakeError;
pub use token::{EnrollmentToken, TokenError};
pub use udp_listener::{UdpClient, UdpListener};
