//! Decides which scopes an operator token needs for an action.

use ceview_rollout::{Action, ChangeKind, Mesh, PartName, Token, TokenScope, WriteScope};

/// Returns scopes that every action from the route `path` needs. It lists the routes whose
/// preparation grows with the policy or the fleet.
pub fn list_route_scopes(path: &str, part: &PartName) -> Vec<WriteScope> {
    match path.split('/').nth(2) {
        Some("policy") => vec![WriteScope::PolicyPart(part.clone())],
        Some("nodes" | "inventory") => vec![WriteScope::Nodes],
        Some("renumber" | "adoption") => vec![WriteScope::Renumber],
        _ => vec![],
    }
}

/// Returns `None` if only an admin may submit `action`, which is the default for a new one.
pub fn list_required_scopes(mesh: &Mesh, action: &Action) -> Option<Vec<WriteScope>> {
    use WriteScope::{Enroll, Keys, Nodes, PolicyPart, Renumber};
    let list_for_token = |token: &Token| match token.scope {
        TokenScope::Enroll { .. } => Some(vec![Enroll]),
        TokenScope::Replace { .. } => Some(vec![Enroll, Nodes]),
        TokenScope::Operator { .. } => None,
    };
    let mut scopes = match action {
        Action::ApplyPolicy(request) if request.retags.is_empty() => {
            vec![PolicyPart(request.part.clone())]
        }
        Action::ApplyPolicy(request) if request.policy.is_none() && request.edit.is_none() => {
            vec![Nodes]
        }
        // `if_match` binds the request to the tags that it only repeats.
        Action::ApplyPolicy(request)
            if request.if_match == Some(mesh.get_saved_policy().0)
                && mesh.has_saved_identities(&request.retags) =>
        {
            vec![PolicyPart(request.part.clone())]
        }
        Action::ApplyPolicy(request) => vec![PolicyPart(request.part.clone()), Nodes],
        // It lets a gateway enroll nodes with any tags.
        Action::ImportDevices { .. } => vec![Enroll, Nodes],
        Action::ImportInventory(_)
        | Action::RenameNode { .. }
        | Action::ConfirmDown(_)
        | Action::ConfirmAllDown(_)
        | Action::Revoke(_)
        | Action::Remove(_) => vec![Nodes],
        Action::Advance { id, .. } | Action::Revert { id, .. } | Action::Confirm(id)
            if let Ok(change) = mesh.get_change(*id)
                && change.kind == ChangeKind::Policy =>
        {
            vec![PolicyPart(change.part.clone())]
        }
        Action::Renumber(_)
        | Action::Adopt { .. }
        | Action::ReleaseRange(_)
        | Action::ExcludePrefixes(_)
        | Action::WithdrawExclusions(_)
        | Action::Advance { .. }
        | Action::Revert { .. }
        | Action::ApproveRetire(_) => vec![Renumber],
        Action::GrantAccess(request) => vec![PolicyPart(request.part.clone())],
        // The state machine refuses an unknown grant.
        Action::RevokeAccess(id) => {
            Vec::from_iter(mesh.find_grant(*id).map(|it| PolicyPart(it.part.clone())))
        }
        Action::RotateKeys { .. } => vec![Keys],
        Action::Abort(id) | Action::StartChange(id) | Action::SetDeadline { id, .. } => {
            let change = mesh.get_change(*id).ok()?;
            let policy = PolicyPart(change.part.clone());
            match change.kind {
                ChangeKind::Policy if mesh.is_queued_retag(*id) => vec![Nodes],
                // Otherwise a token for rules could cancel a queued quarantine.
                ChangeKind::Policy
                    if change.part.is_main()
                        && !mesh.list_future_identities(&[]).ok()?.is_empty() =>
                {
                    vec![policy, Nodes]
                }
                ChangeKind::Policy | ChangeKind::Access => vec![policy],
                ChangeKind::Renumber | ChangeKind::Adoption => vec![Renumber],
                ChangeKind::KeyRotation => vec![Keys],
                ChangeKind::Revocation => vec![Nodes],
            }
        }
        Action::CreateToken { token, .. } => list_for_token(token)?,
        Action::RevokeToken(id) => {
            list_for_token(mesh.iter_tokens().find(|it| it.0.to_id() == *id)?.1)?
        }
        _ => return None,
    };
    scopes.extend(mesh.list_scopes_of_released_changes(action));
    Some(scopes)
}

/// Returns whether `scopes` include `required`. The scope `policy` covers every part.
pub fn has_scope(scopes: &[WriteScope], required: &WriteScope) -> bool {
    scopes.contains(required)
        || matches!(required, WriteScope::PolicyPart(_)) && scopes.contains(&WriteScope::Policy)
}
