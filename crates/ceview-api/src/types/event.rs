//! The event log and the audit log.

use derive_more::Display;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::ChangeState;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
#[display(rename_all = "snake_case")]
pub enum EventKind {
    /// An accepted request.
    Audit,
    ChangeState,
    CutOffHeld,
    NodeEnrolled,
    NodeCutOff,
    NodeResynced,
    /// A gateway took over a group of devices.
    GatewayActivated,
    /// A copy of the node's data directory was refused, or replaced one that may still be running.
    NodeDuplicate,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// Increases by one with each event, and is the same on every controller.
    pub sequence: u64,
    pub unix_ms: u64,
    pub kind: EventKind,
    pub actor: Option<String>,
    pub change: Option<u64>,
    pub state: Option<ChangeState>,
    pub node: Option<String>,
    pub message: String,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct EventQuery {
    /// Only events with a greater `sequence`. By default, the newest `limit` events.
    pub after: Option<u64>,
    /// 100 by default.
    pub limit: Option<usize>,
    /// If there is no such event, wait this long for one; at most 60 s.
    pub timeout_ms: Option<u64>,
}
