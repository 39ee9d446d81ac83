//! The writes of the API, each with its path and body.

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;

use crate::{
    ConfirmDownRequest, DeadlineRequest, Inventory, NodeSelection, PolicyRequest,
    ReleaseRangeRequest, RenameRequest, RenumberRequest, RollbackRequest, RotationRequest,
    TagRequest,
};

/// A write. Each one can be submitted or previewed.
#[derive(Clone, Debug)]
pub enum Operation {
    ApplyPolicy(PolicyRequest),
    EditPolicy(crate::PolicyEditRequest),
    RollBackPolicy(RollbackRequest),
    CreatePart(crate::PartRequest),
    SetPartDestinations(String, crate::DestinationsRequest),
    RemovePart(String),
    GrantAccess(crate::AccessRequest),
    RevokeAccess(u64),
    RemoveRelay(String),
    Renumber(RenumberRequest),
    Adopt(crate::AdoptionRequest),
    ReleaseRange(ReleaseRangeRequest),
    ExcludePrefixes(crate::ExclusionRequest),
    WithdrawExclusions(crate::ExclusionRequest),
    RotateKeys(RotationRequest),
    AbortChange(u64),
    StartChange(u64),
    ConfirmChange(u64),
    /// Also for an adoption and a staged rule change, as is the next one.
    AdvanceRenumber(u64, NodeSelection),
    RevertRenumber(u64, NodeSelection),
    ApproveRetire(u64),
    ApproveCutOff(u64),
    SetDeadline(u64, DeadlineRequest),
    TagNode(String, TagRequest),
    RenameNode(String, RenameRequest),
    ConfirmDown(String),
    /// Confirms all of the nodes, or none.
    ConfirmAllDown(ConfirmDownRequest),
    RevokeNode(String),
    RemoveNode(String),
    ImportInventory(Inventory),
    RevokeToken(String),
    /// A JSON merge patch (RFC 7396) of [`Settings`](crate::Settings).
    UpdateSettings(serde_json::Value),
}

impl Operation {
    pub(crate) fn to_path_and_body(&self) -> (String, Vec<u8>) {
        let to_node_path = |name, verb| format!("/v1/nodes/{}/{verb}", encode_segment(name));
        let to_part_path = |name, verb| format!("/v1/parts/{}/{verb}", encode_segment(name));
        match self {
            Self::ApplyPolicy(body) => ("/v1/policy".into(), to_json(body)),
            Self::EditPolicy(body) => ("/v1/policy/edit".into(), to_json(body)),
            Self::RollBackPolicy(body) => ("/v1/policy/rollback".into(), to_json(body)),
            Self::CreatePart(body) => ("/v1/parts".into(), to_json(body)),
            Self::SetPartDestinations(name, body) => {
                (to_part_path(name, "destinations"), to_json(body))
            }
            Self::RemovePart(name) => (to_part_path(name, "remove"), Vec::new()),
            Self::GrantAccess(body) => ("/v1/access".into(), to_json(body)),
            Self::RevokeAccess(id) => (format!("/v1/access/{id}/revoke"), Vec::new()),
            Self::RemoveRelay(name) => {
                (format!("/v1/relays/{}/remove", encode_segment(name)), Vec::new())
            }
            Self::Renumber(body) => ("/v1/renumber".into(), to_json(body)),
            Self::Adopt(body) => ("/v1/adoption".into(), to_json(body)),
            Self::ReleaseRange(body) => ("/v1/retired-ranges/release".into(), to_json(body)),
            Self::ExcludePrefixes(body) => ("/v1/exclusions".into(), to_json(body)),
            Self::WithdrawExclusions(body) => ("/v1/exclusions/withdraw".into(), to_json(body)),
            Self::RotateKeys(body) => ("/v1/keys/rotate".into(), to_json(body)),
            Self::AbortChange(id) => (format!("/v1/changes/{id}/abort"), Vec::new()),
            Self::StartChange(id) => (format!("/v1/changes/{id}/start"), Vec::new()),
            Self::ConfirmChange(id) => (format!("/v1/changes/{id}/confirm"), Vec::new()),
            Self::AdvanceRenumber(id, body) => (format!("/v1/changes/{id}/advance"), to_json(body)),
            Self::RevertRenumber(id, body) => (format!("/v1/changes/{id}/revert"), to_json(body)),
            Self::ApproveRetire(id) => (format!("/v1/changes/{id}/approve-retire"), Vec::new()),
            Self::ApproveCutOff(id) => (format!("/v1/changes/{id}/approve-cut-off"), Vec::new()),
            Self::SetDeadline(id, body) => (format!("/v1/changes/{id}/deadline"), to_json(body)),
            Self::TagNode(name, body) => (to_node_path(name, "tags"), to_json(body)),
            Self::RenameNode(name, body) => (to_node_path(name, "rename"), to_json(body)),
            Self::ConfirmDown(name) => (to_node_path(name, "confirm-down"), Vec::new()),
            Self::ConfirmAllDown(body) => ("/v1/inventory/confirm-down".into(), to_json(body)),
            Self::RevokeNode(name) => (to_node_path(name, "revoke"), Vec::new()),
            Self::RemoveNode(name) => (to_node_path(name, "remove"), Vec::new()),
            Self::ImportInventory(body) => ("/v1/inventory".into(), to_json(body)),
            Self::RevokeToken(id) => {
                (format!("/v1/tokens/{}/revoke", encode_segment(id)), Vec::new())
            }
            Self::UpdateSettings(body) => ("/v1/settings".into(), to_json(body)),
        }
    }
}

pub(crate) fn encode_segment(text: &str) -> String {
    utf8_percent_encode(text, NON_ALPHANUMERIC).to_string()
}

pub(crate) fn to_json(body: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(body).expect("request types have string keys")
}
