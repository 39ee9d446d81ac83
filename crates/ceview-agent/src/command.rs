//! What handles and packet ports ask a node's task to do.

use std::net::Ipv4Addr;
use std::task::Poll;

use ceview_model::control::PeerTarget;
use ceview_node::{Node, Refusal};
use tokio::sync::oneshot;

use crate::apps::tun::{KernelSnapshot, NodeSnapshot};
use crate::node_query::NodeQuery;
use crate::task::{InterfaceState, PortQueue};
use crate::{AgentError, PacketBatch, StatusReport, doctor};

type NodeReader = Box<dyn FnOnce(&Node) + Send>;

pub(crate) enum Command {
    SendPackets(PacketBatch),
    #[cfg(feature = "egress-bypass")]
    SendPacketsIgnoringRules(PacketBatch),
    ReceiveLegacyPackets(PacketBatch),
    OpenPort(Box<PortQueue>),
    Resolve(PeerTarget, oneshot::Sender<Result<Ipv4Addr, Refusal>>),
    FindNode(NodeQuery, oneshot::Sender<Option<ceview_model::NodeId>>),
    ReadNode(NodeReader),
    AttachInterface(Box<InterfaceState>),
    TakeInterfaceSnapshot(oneshot::Sender<Poll<Option<Box<NodeSnapshot>>>>),
    FinishInterfaceUpdate(Result<Box<KernelSnapshot>, smol_str::SmolStr>),
    SetFormerExclusions(std::collections::BTreeSet<ipnet::Ipv4Net>),
    Fail(Box<AgentError>),
    GetStatus(oneshot::Sender<StatusReport>),
    GetMetrics(oneshot::Sender<crate::metrics::NodeMetrics>),
    GetDoctorSubject(oneshot::Sender<doctor::Subject>),
    CaptureProbe(doctor::ProbeCapture),
    Diagnose(Box<crate::task::DiagnosticCommand>),
    SetListenersBound,
    SetGatewayReport(Box<ceview_model::GatewayReport>),
    ImportUdpFlows(Box<(ceview_tunnel::MirroredFlows, std::time::Instant)>),
    SetDeviceRoute(std::net::Ipv4Addr, ceview_model::DeviceRoute),
    SetControlPaused(bool),
    SetLocalEndpoints(
        std::sync::Arc<std::collections::BTreeMap<ceview_model::NodeId, std::net::SocketAddr>>,
    ),
    HandleRouteChange,
    RequestHeartbeat,
    Freeze(crate::task::FreezeReply),
    ShutDown,
    Crash,
}
