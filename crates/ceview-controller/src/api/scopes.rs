//! Decides which scopes an operator token needs for an action.

use ceview_rollout::{Action, ChangeKind, Mesh, Token, TokenScope, WriteScope};

/// Returns scopes that every action from the route `path` needs. It lists the routes whose
/// preparation grows with the policy or the fleet.
pub fn list_route_scopes(path: &str) -> &'static [WriteScope] {
    match path.split('/').nth(2) {
        Some("policy") => &[WriteScope::Policy],
        Some("nodes" | "inventory") => &[WriteScope::Nodes],
        Some("renumber" | "adoption") => &[WriteScope::Renumber],
        _ => &[],
    }
}

/// Returns `None` if only an admin may submit `action`, which is the default for a new one.
pub fn list_required_scopes(mesh: &Mesh, action: &Action) -> Option<&'static [WriteScope]> {
    use WriteScope::{Enroll, Keys, Nodes, Policy, Renumber};
    let list_for_token = |token: &Token| match token.scope {
        TokenScope::Enroll { .. } => Some(&[Enroll][..]),
        TokenScope::Replace { .. } => Some(&[Enroll, Nodes][..]),
        TokenScope::Operator { .. } => None,
    };
    Some(match action {
        Action::ApplyPolicy(request) if request.retags.is_empty() => &[Policy],
        Action::ApplyPolicy(request) if request.policy.is_none() && request.edit.is_none() => {
            &[Nodes]
        }
        Action::ApplyPolicy(_) => &[Policy, Nodes],
        // It lets a gateway enroll nodes with any tags.
        Action::ImportDevices { .. } => &[Enroll, Nodes],
        Action::ImportInventory(_)
        | Action::RenameNode { .. }
        | Action::ConfirmDown(_)
        | Action::ConfirmAllDown(_)
        | Action::Revoke(_)
        | Action::Remove(_) => &[Nodes],
        Action::Renumber(_)
        | Action::Adopt { .. }
        | Action::ReleaseRange(_)
        | Action::ExcludePrefixes(_)
        | Action::WithdrawExclusions(_)
        | Action::Advance { .. }
        | Action::Revert { .. }
        | Action::ApproveRetire(_) => &[Renumber],
        Action::RotateKeys { .. } => &[Keys],
        Action::Abort(id) | Action::StartChange(id) | Action::SetDeadline { id, .. } => {
            match mesh.get_change(*id).ok()?.kind {
                ChangeKind::Policy if mesh.is_queued_retag(*id) => &[Nodes],
                // Otherwise a token for rules could cancel a queued quarantine.
                ChangeKind::Policy if !mesh.list_future_identities(&[]).ok()?.is_empty() => {
                    &[Policy, Nodes]
                }
                ChangeKind::Policy => &[Policy],
                ChangeKind::Renumber | ChangeKind::Adoption => &[Renumber],
                ChangeKind::KeyRotation => &[Keys],
                ChangeKind::Revocation => &[Nodes],
            }
        }
        Action::CreateToken { token, .. } => list_for_token(token)?,
        Action::RevokeToken(id) => {
            list_for_token(mesh.iter_tokens().find(|it| it.0.to_id() == *id)?.1)?
        }
        _ => return None,
    })
}
