//! Runs nodes: control connection, storage, UDP socket and application proxies.
//!
//! A [`Host`] owns a data directory and runs one node or thousands.
//! Applications talk to a node through its [`NodeHandle`].

pub mod apps;
mod budget;
mod clock;
mod command;
mod config;
mod control;
mod data_file;
mod descriptors;
pub mod doctor;
mod enrollment;
mod error;
mod flow_export;
mod flow_file;
mod gateway;
mod handle;
pub mod hooks;
mod host;
mod host_state;
mod http_proxy;
mod instance;
pub mod local;
mod log_limit;
mod metrics;
mod node_query;
mod packet_batch;
mod packet_port;
mod packet_socket;
pub mod platform;
mod process;
mod quota;
mod readiness;
mod reload;
mod restart_backoff;
mod routes;
mod scheduler;
mod shared_lease;
mod status;
mod store;
mod task;
mod token_trust;
mod udp;
mod usage_file;
mod wakers;

pub use ceview_node::{FlowRefusal, Refusal, StopReason};
pub use config::NodeConfig;
pub use descriptors::RESERVED_FILE_COUNT;
pub use error::AgentError;
pub use flow_export::{FlowExporter, FlowLogArguments, FlowLogReport};
pub use gateway::{DeviceReport, GatewayArguments, GatewayState, GroupReport, GroupRole};
pub use handle::{NodeHandle, NodeState};
pub use host::{DiskImage, Host};
pub use http_proxy::HttpProxyPlatform;
pub use packet_batch::{PacketBatch, PortEvent};
pub use packet_port::{PacketPort, PacketSender, SendError};
pub use process::{AgentOptions, drop_unused_capabilities, run_agent};
pub use reload::{InheritedSocket, ReloadReport, WAIT_COMMAND, wait_for_agent};
pub use routes::watch_routes;
pub use shared_lease::SharedLease;
pub use status::{ControlCounters, PeerReport, ProxyReport, RelayReport, StatusReport};
pub use store::FILE_NAME as STORE_FILE_NAME;
