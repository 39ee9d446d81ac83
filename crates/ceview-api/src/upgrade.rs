//! The JSON types of the routes under `/v1/upgrade`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Problem, ProblemCode};

/// How far the cluster is from the state version of the answering controller's release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UpgradeStatus {
    pub state_version: u32,
    /// The version that finalizing sets. The upgrade is finalized if it equals `state_version`.
    pub latest_state_version: u32,
    /// The members, voting or not, that have not confirmed that they support the latest version.
    pub pending_controllers: Vec<PendingController>,
    /// What finalizing would take from users, such as the LAN hosts that a node would lose.
    pub warnings: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PendingController {
    pub id: u64,
    pub peer_address: String,
    /// The latest state version that it supports. Null if it does not answer.
    pub max_state_version: Option<u32>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FinalizeUpgradeRequest {
    /// Finalizes although `GET /v1/upgrade` lists warnings.
    #[serde(default)]
    pub accepts_warnings: bool,
}

impl UpgradeStatus {
    pub fn is_finalized(&self) -> bool {
        self.state_version >= self.latest_state_version
    }

    /// Names each pending controller and why it is pending. Returns `None` if there is none.
    pub fn describe_pending_controllers(&self) -> Option<String> {
        let describe = |PendingController { id, peer_address, max_state_version }: &_| {
            let reason = match max_state_version {
                Some(_) => "runs an earlier release",
                None => "does not answer",
            };
            format!("controller {id} ({peer_address}) {reason}")
        };
        let descriptions = Vec::from_iter(self.pending_controllers.iter().map(describe));
        (!descriptions.is_empty()).then(|| descriptions.join(", "))
    }

    /// Returns the refusal that `request` gets in this status.
    pub fn validate_request(&self, request: &FinalizeUpgradeRequest) -> Result<(), Problem> {
        let (message, help) = if let Some(pending) = self.describe_pending_controllers() {
            (pending, "upgrade and start those controllers, or remove them")
        } else if !self.warnings.is_empty() && !request.accepts_warnings {
            (
                format!("it has these effects:\n{}", self.warnings.join("\n")),
                "remove their causes, or accept them with --accept-warnings",
            )
        } else {
            return Ok(());
        };
        let message = format!("cannot finalize the upgrade: {message}");
        Err(Problem { code: ProblemCode::Conflict, message, help: Some(help.into()) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn warnings_refuse_the_upgrade_until_they_are_accepted() {
        let status = UpgradeStatus {
            state_version: 5,
            latest_state_version: 6,
            pending_controllers: Vec::new(),
            warnings: vec!["dock loses 10.10.0.1".into()],
        };
        let validate = |accepts_warnings| {
            status.validate_request(&FinalizeUpgradeRequest { accepts_warnings })
        };
        assert!(validate(false).unwrap_err().message.contains("dock loses 10.10.0.1"));
        assert!(validate(true).is_ok());
    }
}
