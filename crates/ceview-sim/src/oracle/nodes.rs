//! The invariants on what nodes enforce. They read views, so they also cover traffic that no probe
//! happens to send.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use ceview_model::{Addresses, Generation, Keys, NodeId, NodeRecord, NodeView, UDP};
use ceview_node::ControlClient;
use ceview_rollout::{Mesh, NodeState, OpenFlow};

use super::{Oracle, Version};
use crate::policy::{PART_COUNT, get_slot};
use crate::{PORTS, Slot};

/// A node that has a view, at one moment.
#[derive(Clone, Copy)]
pub(crate) struct RunningNode<'a> {
    pub client: &'a ControlClient,
    pub view: &'a NodeView,
    pub is_forwarding: bool,
    /// On the node's own clock.
    pub now_ms: u64,
}

impl<'a> RunningNode<'a> {
    pub fn new(client: &'a ControlClient, now_ms: u64) -> Option<Self> {
        Some(Self {
            client,
            view: client.view()?,
            is_forwarding: client.check_forwarding(now_ms).is_ok(),
            now_ms,
        })
    }

    pub fn is_peered_with(&self, other: &Self) -> bool {
        self.get_peer(other).and(other.get_peer(self)).is_some()
    }

    /// Returns this node's record of `other`, if it would exchange traffic with it.
    pub(super) fn get_peer(&self, other: &Self) -> Option<&'a NodeRecord> {
        let peer = self.view.peers.get(&other.view.local.id);
        peer.map(|peer| &peer.record).filter(|record| !record.is_cut_off)
    }
}

/// A revoked node is assumed to be hostile, so only the members around it are bound (R8).
pub(crate) fn is_member(mesh: &Mesh, record: &NodeRecord) -> bool {
    mesh.get_node(record.id).is_some_and(|node| node.is_member())
}

/// Returns the newest generation of the processes that run the instance of `node`, if the controllers
/// suspect a copy, and otherwise that of `node`. Any of them may have sent the acknowledgement (R33).
fn find_newest_copy(mesh: &Mesh, node: &RunningNode, nodes: &[RunningNode]) -> Generation {
    let identify = |it: &RunningNode| (it.view.local.id, it.client.instance());
    let state = mesh.get_node(node.view.local.id);
    let is_suspected = state.is_some_and(|it| it.get_earlier_lease_end(mesh.now()).is_some());
    let copies = nodes.iter().filter(|other| is_suspected && identify(other) == identify(node));
    copies.map(|it| it.view.head.generation).fold(node.view.head.generation, Ord::max)
}

/// Checks R2: `view` equals the `projection` of its generation. Endpoints belong to no generation.
pub(crate) fn check_projection(view: &NodeView, projection: &NodeView) -> Result<()> {
    let records = [view, projection].map(|view| view.peers.values().map(|peer| &peer.record));
    let [actual_records, expected_records] = records;
    ensure!(
        (view.head, &view.local, view.key_request, &view.rules)
            == (projection.head, &projection.local, projection.key_request, &projection.rules)
            && view.access.as_slice() == projection.access.as_slice()
            && actual_records.eq(expected_records),
        "R2: the view is not the projection\nview: {view:?}\nprojection: {projection:?}"
    );
    Ok(())
}

impl Oracle {
    pub fn check_nodes(&self, mesh: &Mesh, nodes: &[RunningNode]) -> Result<()> {
        nodes.iter().try_for_each(|node| self.restore.check_node(node))?;
        let forwarding =
            || nodes.iter().filter(|node| node.is_forwarding && !self.runs_lost_history(node));
        let mut flows_by_node: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for node in forwarding() {
            self.check_forwarding_node(mesh, node, find_newest_copy(mesh, node, nodes))?;
            for other in forwarding() {
                if let (Some(remote), Some(local)) = (node.get_peer(other), other.get_peer(node)) {
                    let other_id = other.view.local.id;
                    ensure!(
                        !self.members[&other_id].is_removed_after_stop
                            || self.find_complete_revocation(other_id).is_none()
                            || !is_member(mesh, &node.view.local),
                        "P2: node={other_id} was removed as stopped, and has a tunnel with a member"
                    );
                    for flow in self.check_rules(mesh, node, remote, other, local)? {
                        for end in [node, other] {
                            let key = (end.view.local.id, end.client.instance());
                            flows_by_node.entry(key).or_default().push(flow);
                        }
                    }
                    if self.are_current_members(node, other) {
                        check_tunnel(node, remote, other, local)?;
                    }
                }
            }
        }
        // A node that ended both a stale flow and a newly opened one could relay between them.
        for ((node_id, _), flows) in flows_by_node {
            let allows_all = |version: &Version| {
                flows.iter().all(|&(from, to, port)| version.rules.allows(from, to, port))
            };
            ensure!(
                self.versions.iter().any(allows_all),
                "R9: no one version allows flows={flows:?} of node={node_id}"
            );
        }
        Ok(())
    }

    /// Checks R12 also for a peer that has heard neither of a node's cut-off nor of its resync.
    pub fn check_keys_after_resyncs(&self, nodes: &[RunningNode]) -> Result<()> {
        let is_current =
            |node: &&RunningNode| node.is_forwarding && self.are_current_members(node, node);
        for node in nodes.iter().filter(is_current) {
            for other in nodes.iter().filter(is_current) {
                if let (Some(remote), Some(local)) = (node.get_peer(other), other.get_peer(node)) {
                    check_keys(node, remote, other, local)?;
                }
            }
        }
        Ok(())
    }

    fn check_forwarding_node(
        &self,
        mesh: &Mesh,
        node: &RunningNode,
        newest_copy: Generation,
    ) -> Result<()> {
        let (view, name) = (node.view, &node.view.local.identity.name);
        let Some(state) = mesh.get_node(view.local.id) else {
            bail!("R17: {name} forwards after it was deleted");
        };
        let (generation, acked) = (view.head.generation, self.instances.get_acked(mesh, node));
        ensure!(
            acked <= newest_copy,
            "P5: {name} forwards at generation={generation} after acked={acked}"
        );
        let own_version = self.get_version_at(generation);
        let is_live = state.get_state(mesh.now()) == NodeState::Live
            && !self.is_replaced(node)
            && !self.instances.is_behind_earlier_process(node);
        let claims = self.newly_enforced.iter();
        let claims = claims.filter(|claim| is_live && !claim.exempt_nodes.contains(&state.id()));
        for peer in view.peers.values().map(|peer| &peer.record) {
            let peer_id = peer.id;
            ensure!(
                !self.must_refuse(view.local.id, peer_id),
                "P2: {name} still accepts the revoked node={peer_id}"
            );
            if state.is_member() && is_member(mesh, peer) && !peer.is_cut_off {
                self.exposed_keys.check_accepted_keys(mesh, peer)?;
            }
            if state.is_member() && !peer.is_cut_off {
                self.check_revoked_peer_is_named(mesh, view.local.id, peer_id)?;
            }
            for (source, destination) in [(&view.local, peer), (peer, &view.local)] {
                for port in PORTS {
                    let flow = (get_slot(source), get_slot(destination), port);
                    let is_allowed =
                        view.rules.allows(source.as_subject(), destination.as_subject(), UDP, port);
                    let matches = |versions| match destination.id == view.local.id {
                        true => self
                            .iter_inbound_verdicts(versions, flow, destination.id)
                            .any(|it| it == is_allowed),
                        false => self.iter_verdicts(versions, flow).any(|it| it == is_allowed),
                    };
                    ensure!(
                        matches(own_version..=own_version),
                        "P6: {name} has is_allowed={is_allowed} for flow={flow:?}, unlike version={own_version}"
                    );
                    // Of a node that has just returned, `enforced` claims only the flows that the
                    // change itself opens or closes.
                    for claim in claims.clone() {
                        let version = claim.version;
                        ensure!(
                            !is_member(mesh, peer)
                                || matches(version..=self.get_newest_version())
                                || claim.returning_nodes.contains(&state.id())
                                    && !matches(version - 1..=version - 1),
                            "P5: version={version} is enforced, but not for flow={flow:?} on the live node {name}"
                        );
                    }
                }
            }
        }
        Ok(())
    }

    /// Checks P2: whatever both ends pass is allowed by a version in force. Returns those flows.
    fn check_rules(
        &self,
        mesh: &Mesh,
        source: &RunningNode,
        remote: &NodeRecord,
        destination: &RunningNode,
        local: &NodeRecord,
    ) -> Result<Vec<(Slot, Slot, u16)>> {
        let (from, to) = (source.view, destination.view);
        let versions: [_; PART_COUNT] = std::array::from_fn(|part| {
            self.get_versions_of_pair(mesh, [source, destination], part)
        });
        let mut flows = Vec::new();
        for port in PORTS {
            let passes = from.rules.allows(from.local.as_subject(), remote.as_subject(), UDP, port)
                && to.rules.allows(local.as_subject(), to.local.as_subject(), UDP, port);
            let flow = (get_slot(local), get_slot(remote), port);
            let is_allowing = |&part: &usize| {
                self.versions[versions[part].clone()]
                    .iter()
                    .any(|it| it.rules.part_allows(part, flow))
            };
            ensure!(
                !passes || (0..PART_COUNT).any(|part| is_allowing(&part)),
                "P2: flow={flow:?} passes both ends, and versions={versions:?} deny it"
            );
            let newest = &self.versions[self.get_newest_version()];
            // An older version counts only between two nodes that were revoked before the change.
            if passes
                && !newest.rules.allows(flow.0, flow.1, port)
                && (0..PART_COUNT).all(|part| *versions[part].start() >= self.oldest_versions[part])
            {
                let is_named = |it: &OpenFlow| match it.is_from_revoked_node() {
                    true => [[local.id, remote.id], [remote.id, local.id]]
                        .contains(&[it.source, it.destination]),
                    false => {
                        (it.source, it.destination) == (local.id, remote.id)
                            && it.services.iter().any(|service| service.contains(UDP, port))
                    }
                };
                let parts = (0..PART_COUNT).filter(is_allowing);
                let ids = Vec::from_iter(parts.filter_map(|part| {
                    Some(self.versions.iter().rfind(|it| it.is_part_changed[part])?.id)
                }));
                ensure!(
                    ids.iter().any(|&id| mesh.get_progress(id).open_flows.iter().any(is_named)),
                    "R9: flow={flow:?} passes both ends, and changes={ids:?} do not name it"
                );
            }
            if passes {
                self.check_staged_removal(mesh, [source, destination], flow)?;
            }
            flows.extend(passes.then_some(flow));
        }
        Ok(flows)
    }

    /// Checks R9 for the member `node_id`, which accepts `peer`.
    fn check_revoked_peer_is_named(
        &self,
        mesh: &Mesh,
        node_id: NodeId,
        peer: NodeId,
    ) -> Result<()> {
        let Some(ids) = self.revocations.get(&peer) else { return Ok(()) };
        if self.members[&peer].is_removed_after_stop {
            // `check_nodes` fails instead if that node runs after its removal is complete.
            return Ok(());
        }
        let open_ids = self.open_states.keys().filter(|id| ids.contains(id));
        let mut flows = open_ids.flat_map(|&id| mesh.get_progress(id).open_flows);
        ensure!(
            flows.any(|flow| (flow.source, flow.destination) == (peer, node_id)),
            "R9: node={node_id} accepts the revoked node={peer}, and no revocation names the pair"
        );
        Ok(())
    }

    /// Returns whether P3 and P4 cover the two nodes: neither is cut off, replaced or on a lost
    /// history, and each knows of the other's current incarnation.
    pub fn are_current_members(&self, first: &RunningNode, second: &RunningNode) -> bool {
        let generation = first.view.head.generation.min(second.view.head.generation);
        [first, second].iter().all(|node| {
            if self.runs_lost_history(node) || self.is_replaced(node) {
                return false;
            }
            let member = self.members[&node.view.local.id];
            member.is_active && member.joined <= generation
        })
    }
}

/// Checks P3 and P4: `initiator` can complete a handshake (R11) and send from and to addresses that
/// `responder` accepts (R14). `remote` and `local` are their records of each other.
fn check_tunnel(
    initiator: &RunningNode,
    remote: &NodeRecord,
    responder: &RunningNode,
    local: &NodeRecord,
) -> Result<()> {
    check_keys(initiator, remote, responder, local)?;
    let own = &initiator.view.local;
    let names = (&own.identity.name, &remote.identity.name);
    let is_switched = |end| matches!(end, Addresses::Single(_) | Addresses::Switched { .. });
    let (source, destination) = match [own.addresses, remote.addresses].map(is_switched) {
        [true, true] => (own.addresses.active(), remote.addresses.active()),
        _ => (own.addresses.original(), remote.addresses.original()),
    };
    ensure!(
        local.addresses.contains(source) && responder.view.local.addresses.contains(destination),
        "P4: {names:?} share no addresses: the first sends {source} -> {destination}, the second has {:?} and sees {:?}",
        responder.view.local.addresses,
        local.addresses
    );
    Ok(())
}

fn check_keys(
    initiator: &RunningNode,
    remote: &NodeRecord,
    responder: &RunningNode,
    local: &NodeRecord,
) -> Result<()> {
    let holds =
        |node: &RunningNode, key| node.client.keys().iter().any(|pair| pair.wireguard_key == key);
    let own = &initiator.view.local;
    let candidate_count = if matches!(own.keys, Keys::Switched { .. }) { 2 } else { 1 };
    let held_keys = initiator.client.keys().iter().map(|pair| pair.wireguard_key);
    let mut candidates =
        own.keys.iter().take(candidate_count).chain(own.keys.list_intermediate(held_keys));
    let names = (&own.identity.name, &remote.identity.name);
    ensure!(
        holds(responder, remote.keys.active())
            && candidates.any(|key| holds(initiator, key) && local.keys.contains(key)),
        "P4: {names:?} share no keys: the first has {:?} and sees {:?}, the second has {:?} and sees {:?}",
        own.keys,
        remote.keys,
        responder.view.local.keys,
        local.keys
    );
    Ok(())
}
