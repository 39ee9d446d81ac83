//! Nodes that the controllers remove once they have no lease (R17, `journal/ephemeral-nodes.md`).

use std::collections::BTreeSet;
use std::time::Duration;

use ceview_model::Identity;
use smol_str::SmolStr;

use super::enrollment::is_granted;
use super::rotations::AUTOMATIC_ACTOR;
use crate::membership::Membership;
use crate::node_map::iter_ids;
use crate::{
    Behavior, Mesh, Node, Observer, Refusal, Token, TokenHash, TokenScope, format_duration,
};

/// A node renews a lease at a third of its duration.
const MIN_LEASE: Duration = Duration::from_secs(5);
const MAX_LEASE: Duration = Duration::from_hours(24);
/// Bounds the work of one entry (R23). The other nodes are cut off meanwhile, and so delay nothing.
const MAX_REMOVALS_PER_SWEEP: usize = 256;

impl Node {
    /// Returns whether this is an ephemeral node that has been removed. The next one needs its flows.
    pub fn is_former_ephemeral(&self) -> bool {
        self.ephemeral_lease.is_some() && self.membership == Membership::Removed
    }
}

impl Mesh {
    pub fn iter_former_ephemeral_nodes(&self) -> impl Iterator<Item = &Node> {
        self.common.members.iter_removed().filter(|node| node.is_former_ephemeral())
    }

    pub(super) fn validate_ephemeral_lease(&self, token: &Token) -> Result<(), Refusal> {
        let Some(lease) = token.ephemeral_lease else { return Ok(()) };
        self.common.version.require(Behavior::EphemeralNodes, "an ephemeral token")?;
        if !matches!(token.scope, TokenScope::Enroll { .. }) {
            return Err(Refusal::invalid("only a token that enrolls new nodes can be ephemeral"));
        }
        if !(MIN_LEASE..=MAX_LEASE).contains(&lease) {
            let [lease, min, max] = [lease, MIN_LEASE, MAX_LEASE].map(format_duration);
            return Err(Refusal::invalid(format!(
                "ephemeral_lease={lease} must be between {min} and {max}"
            )));
        }
        Ok(())
    }

    /// Checks that the ephemeral token with `hash`, which grants `granted`, may replace `node`, whose
    /// name it asks for. That lets a container start again with an empty disk. A name in `selected_names`
    /// has access that the token does not give.
    pub(super) fn validate_ephemeral_claim(
        &self,
        node: &Node,
        hash: TokenHash,
        granted: &Identity,
        selected_names: &BTreeSet<SmolStr>,
    ) -> Result<(), Refusal> {
        let name = node.name();
        if node.membership == Membership::Reserved {
            return Err(Refusal::conflict(format!(
                "{name} is reserved, and an ephemeral node would delete that reservation"
            ))
            .with_help("choose another --name, or use a token without --ephemeral"));
        }
        let is_predecessor = node.ephemeral_lease.is_some()
            && node.is_member()
            && node.token_id == Some(hash.to_id())
            && !selected_names.contains(name)
            && is_granted(&node.record.identity, granted);
        let refusal = Refusal::conflict(format!("a node named {name} is already enrolled"));
        if !is_predecessor {
            return Err(refusal.with_help("choose another --name"));
        }
        if node.is_reachable(self.now()) {
            return Err(
                refusal.with_help("choose another --name, or try again once that node is offline")
            );
        }
        Ok(())
    }

    /// Removes the ephemeral nodes that have released their leases, or have not renewed them.
    pub(super) fn remove_ended_ephemeral_nodes(&mut self, observer: &mut dyn Observer) {
        let (members, now) = (&self.common.members, self.now());
        let (mut ended, mut forgotten) = (Vec::new(), Vec::new());
        for node_id in iter_ids(&(&*self.ephemeral_nodes - members.reachable())) {
            match members.get(node_id).filter(|node| node.is_member()) {
                // The release may be that of one of two copies.
                Some(node)
                    if node.get_earlier_lease_end(now).is_some() && now < node.cut_off_at => {}
                Some(node) if node.lease.is_released || now >= node.cut_off_at => {
                    ended.push(node_id)
                }
                Some(_) => {}
                None => forgotten.push(node_id),
            }
        }
        for node_id in forgotten {
            std::sync::Arc::make_mut(&mut self.ephemeral_nodes).remove(node_id.0);
        }
        for node_id in ended.into_iter().take(MAX_REMOVALS_PER_SWEEP) {
            let node = &self.common.members[node_id];
            let cause = if node.lease.is_released { "stopped" } else { "lost its lease" };
            let description =
                format!("remove the ephemeral node {}, which has {cause}", node.name());
            self.common.members.mark_ephemeral_end(node_id);
            let deadline = Some(crate::change::NO_DEADLINE);
            self.remove_member(node_id, &AUTOMATIC_ACTOR.into(), description, deadline, observer);
        }
    }
}
