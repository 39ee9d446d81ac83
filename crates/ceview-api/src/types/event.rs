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

/// Selects the audit entries that meet every given condition.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AuditQuery {
    /// Only entries at or after this time.
    pub since_unix_ms: Option<u64>,
    /// Only the requests of the operator token with this name.
    pub actor: Option<String>,
    /// Only entries whose message has this node name as a whole word, in any letter case.
    pub node: Option<String>,
}

impl AuditQuery {
    pub fn matches_entry(&self, unix_ms: u64, actor: &str, message: &str) -> bool {
        self.since_unix_ms.is_none_or(|since| unix_ms >= since)
            && self.actor.as_ref().is_none_or(|expected| expected == actor)
            && self.node.as_ref().is_none_or(|name| contains_node_name(message, name))
    }
}

/// `dock` is in `dock~7` and `dock:`, and not in `dock-1` or `tag:dock`.
fn contains_node_name(message: &str, name: &str) -> bool {
    let is_separator = |it: char| !it.is_alphanumeric() && !"-_:@".contains(it);
    let mut words = message.split(is_separator).filter(|word| !word.is_empty());
    words.any(|word| word.split(':').next().is_some_and(|it| it.eq_ignore_ascii_case(name)))
}
