//! Follows the committed log, and knows what the promises allow at each point of it.
//!
//! It reads the states of changes and the membership of nodes from the mesh, since those are the
//! product's claims. What the rules allow comes from [`crate::policy`].

mod access;
mod cut_offs;
mod holds;
mod instances;
pub(crate) mod legacy_paths;
mod nodes;
mod rotations;
mod stages;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::rc::Rc;

use anyhow::{Result, ensure};
use ceview_model::{ChangeId, Generation, NodeId};
use ceview_rollout::{ChangeKind, ChangeState, Command, Entry, Mesh, Observer, Reply};

use self::cut_offs::CutOffs;
use self::holds::Holds;
use self::instances::{Instances, Restore};
pub(crate) use self::nodes::{RunningNode, check_projection, is_member};
use self::rotations::ExposedKeys;
use crate::policy::{PART_COUNT, Rules, get_slot};
use crate::{Operation, PORTS, RuleChange, Slot};

#[derive(Clone, Debug, Hash)]
struct Version {
    id: ChangeId,
    generation: Generation,
    rules: Rc<Rules>,
    /// Set for the part of the change, and for each one whose verdicts it changes.
    is_part_changed: [bool; PART_COUNT],
    /// An operator has let this stage or retag overlap, so it can make a source pass a staged flow at once.
    is_forced: bool,
}

#[derive(Clone, Copy, Debug, Default, Hash)]
struct Member {
    is_active: bool,
    incarnation: u32,
    /// The generation of the node's last enrollment, cut-off or resync.
    joined: Generation,
    /// The newest version that started before the node was revoked.
    last_version: usize,
    /// The node was a member after the last entry, and had released its lease before state version 7.
    has_released_lease: bool,
    /// It was removed in that state, so its removal claims only that it runs no more.
    is_removed_after_stop: bool,
}

/// What the `enforced` time of a started rule change will claim.
#[derive(Clone, Debug, Hash)]
struct EnforcementClaim {
    version: usize,
    /// `step_timeout` after the start, on the replicated clock.
    exempts_from_ms: u64,
    /// The nodes that have been disconnected or without a lease since then.
    exempt_nodes: BTreeSet<NodeId>,
    /// The same since the start. These nodes may lack the rules of earlier changes.
    returning_nodes: BTreeSet<NodeId>,
}

#[derive(Clone, Debug, Hash)]
pub(crate) struct Oracle {
    queued: Vec<(ChangeId, RuleChange)>,
    /// The started changes that have both versions in force, with their parts.
    stages: Vec<stages::OpenStage>,
    /// The empty rule set, then the result of each started rule change.
    versions: Vec<Version>,
    /// For each part, the index of the oldest version whose traffic may still flow.
    oldest_versions: [usize; PART_COUNT],
    /// The changes that were open after the last entry.
    open_states: BTreeMap<ChangeId, ChangeState>,
    /// The rule changes without an `enforced` time, complete ones included.
    unenforced: Vec<EnforcementClaim>,
    /// The rule changes to which the last entry gave one.
    newly_enforced: Vec<EnforcementClaim>,
    outcomes: BTreeMap<u128, Option<ChangeId>>,
    last_change: ChangeId,
    exposed_keys: ExposedKeys,
    cut_offs: CutOffs,
    holds: Holds,
    access_grants: Vec<access::AccessGrant>,
    instances: Instances,
    restore: Restore,
    members: BTreeMap<NodeId, Member>,
    /// Each revoked node, with the changes that the entry which revoked it saved.
    revocations: BTreeMap<NodeId, RangeInclusive<ChangeId>>,
}

impl Default for Oracle {
    fn default() -> Self {
        let empty = Version {
            id: ChangeId(0),
            generation: Generation(0),
            rules: Rc::default(),
            is_part_changed: Default::default(),
            is_forced: false,
        };
        Self {
            queued: Vec::new(),
            stages: Vec::new(),
            versions: vec![empty],
            oldest_versions: Default::default(),
            open_states: BTreeMap::new(),
            unenforced: Vec::new(),
            newly_enforced: Vec::new(),
            outcomes: BTreeMap::new(),
            last_change: ChangeId(0),
            exposed_keys: ExposedKeys::default(),
            cut_offs: CutOffs::default(),
            holds: Holds::default(),
            access_grants: Vec::new(),
            instances: Instances::default(),
            restore: Restore::default(),
            members: BTreeMap::new(),
            revocations: BTreeMap::new(),
        }
    }
}

impl Oracle {
    /// Applies `entry`, which carries `operation` if it is a request, and checks P1 and P6.
    pub fn apply_entry(
        &mut self,
        mesh: &mut Mesh,
        entry: &Entry,
        operation: Option<&Operation>,
        observer: &mut impl Observer,
    ) -> Result<Reply> {
        let before = operation.map(|_| mesh.clone());
        let reply = mesh.apply(entry, observer);
        mesh.check_invariants()?;
        let mut new_operation = operation;
        if let (Command::Operate(request), Some(operation), Some(mut before)) =
            (&entry.command, operation, before)
        {
            let first_outcome = self.outcomes.get(&request.idempotency_key);
            if let (&Reply::Operated(Ok(outcome)), None) = (&reply, first_outcome) {
                self.outcomes.insert(request.idempotency_key, outcome);
                self.queued.extend(outcome.zip(operation.get_rule_change().cloned()));
                if let Operation::StartQueued = operation {
                    let queued = self.queued.iter_mut().filter(|it| Some(it.0) == outcome);
                    queued.for_each(|(_, change)| change.is_overlapping = true);
                }
                if let (Some(id), Operation::GrantAccess(grant, duration)) = (outcome, operation) {
                    self.record_grant(id, grant, *duration, entry.stamp);
                }
                if let (Some(id), &Operation::Rotate(slot)) = (outcome, operation) {
                    self.exposed_keys.record_rotation(mesh, id, slot);
                }
            } else {
                new_operation = None;
                let is_same_reply =
                    first_outcome.is_none_or(|&first| reply == Reply::Operated(Ok(first)));
                ensure!(is_same_reply, "P1: a retry of {operation:?} got another reply: {reply:?}");
                before.apply(&Entry { stamp: entry.stamp, command: Command::Tick }, &mut ());
                ensure!(
                    before.encode() == mesh.encode(),
                    "P6: a refused or repeated {operation:?} changed the mesh"
                );
            }
        }
        self.holds.check_entry(mesh, new_operation)?;
        self.exposed_keys.check_ended_rotations(mesh)?;
        let last_change = self.last_change;
        let subject = if let Reply::Operated(Ok(id)) = reply { id } else { None };
        let steps = self.list_stage_steps(mesh, new_operation.zip(subject))?;
        self.follow_changes(mesh, steps)?;
        self.follow_members(mesh, last_change);
        self.follow_grants(mesh, entry.stamp)?;
        self.cut_offs.check_entry(mesh, new_operation, |node_id| self.members[&node_id].joined)?;
        self.instances.follow_mesh(mesh);
        self.restore.follow_mesh(mesh);
        Ok(reply)
    }

    /// `mesh` is a backup, whose next entry starts a recovery epoch.
    pub fn record_restore(&mut self, mesh: &Mesh) {
        self.restore = Restore::new(mesh);
    }

    /// Records that a fault keeps `node_id` from reporting, which the mesh may not show yet.
    /// `recovery_due_ms` is the replicated time by which the node has to work again.
    pub fn record_control_fault(&mut self, node_id: NodeId, recovery_due_ms: u64) {
        self.cut_offs.record_fault(node_id, recovery_due_ms);
    }

    /// Records that no fault keeps `node_id` from reporting any longer.
    pub fn record_control_recovery(&mut self, node_id: NodeId) {
        self.cut_offs.record_recovery(node_id);
    }

    /// Records that `node_id` has started from an old disk that has a lease.
    pub fn record_old_disk(&mut self, mesh: &Mesh, node_id: NodeId) {
        self.instances.old_disks.insert(node_id, mesh.head().generation);
    }

    /// Returns whether `node` has not followed the last restore.
    pub fn runs_lost_history(&self, node: &RunningNode) -> bool {
        self.restore.is_lost(node)
    }

    pub fn is_in_backup(&self, node: &RunningNode) -> bool {
        self.restore.is_known(node)
    }

    /// Returns whether another instance has taken `node` over.
    pub fn is_replaced(&self, node: &RunningNode) -> bool {
        self.instances.is_replaced(node)
    }

    fn follow_changes(&mut self, mesh: &Mesh, mut steps: Vec<stages::StageStep>) -> Result<()> {
        let new_changes =
            mesh.iter_changes().rev().take_while(|change| change.id > self.last_change);
        self.open_states.extend(new_changes.map(|change| (change.id, ChangeState::Queued)));
        self.last_change = mesh.iter_changes().next_back().map_or(ChangeId(0), |change| change.id);
        self.forget_aborted_changes(mesh)?;
        let get_generation = |it: &(ChangeId, _)| mesh.get_change(it.0).ok()?.generation;
        while let Some((generation, index)) = self
            .queued
            .iter()
            .enumerate()
            .filter_map(|(index, it)| Some((get_generation(it)?, index)))
            .min()
        {
            self.follow_stage_steps(mesh, &mut steps, generation);
            let (id, RuleChange { part, is_serial, .. }) = self.queued[index];
            let previous = self.versions[self.get_newest_version()].generation;
            let mut queue = self.queued.iter().filter(|queued| queued.1.part == part).peekable();
            ensure!(
                generation > previous && queue.peek().is_some_and(|oldest| oldest.0 == id),
                "P1: change={id} did not start after an earlier one"
            );
            let is_released = mesh.settings().is_overlapping && !is_serial
                || queue.any(|queued| queued.1.is_overlapping);
            self.start_rule_change(mesh, index, generation, is_released);
        }
        self.follow_stage_steps(mesh, &mut steps, Generation(u64::MAX));
        self.follow_enforcement(mesh);
        for (id, previous) in std::mem::take(&mut self.open_states) {
            let change = mesh.get_change(id)?;
            ensure!(
                change.state >= previous,
                "P1: change={id} went from {previous} to {}",
                change.state
            );
            if change.state < ChangeState::Complete {
                self.open_states.insert(id, change.state);
            } else if change.state == ChangeState::Complete {
                self.restore.completed.get_or_insert(id);
            }
            if change.kind != ChangeKind::Policy
                || change.generation.is_none()
                || change.state == previous
            {
                continue;
            }
            let index = self.versions.iter().rposition(|version| version.id == id);
            ensure!(index.is_some(), "P1: change={id} started before an earlier one");
            if change.state >= ChangeState::Complete {
                self.expire_versions(index.unwrap_or(0), index.unwrap_or(0));
            }
        }
        // A version that leaves a part as it is makes no older one of that part current.
        for (part, oldest) in self.oldest_versions.iter_mut().enumerate() {
            *oldest += self.versions[*oldest + 1..]
                .iter()
                .take_while(|it| !it.is_part_changed[part])
                .count();
        }
        Ok(())
    }

    /// Ends the versions before `oldest_version` in each part that `version` changes.
    fn expire_versions(&mut self, version: usize, oldest_version: usize) {
        for part in (0..PART_COUNT).filter(|&part| self.versions[version].is_part_changed[part]) {
            self.oldest_versions[part] = self.oldest_versions[part].max(oldest_version);
        }
    }

    /// A skipped change passes its grants on to a next one that has none (R9).
    fn forget_aborted_changes(&mut self, mesh: &Mesh) -> Result<()> {
        let mut skipped_grants: [Option<_>; PART_COUNT] = Default::default();
        for (id, mut queued) in std::mem::take(&mut self.queued) {
            let change = mesh.get_change(id)?;
            if let Some(skip) = change.skip {
                let successor = mesh.get_change(skip.successor_id)?;
                ensure!(
                    (change.state, change.generation) == (ChangeState::Aborted, None)
                        && queued.retags.is_empty()
                        && successor.id > id
                        && successor.part == change.part
                        && successor.generation.is_some(),
                    "P1: {change:?} cannot have been skipped"
                );
                skipped_grants[queued.part] = queued.grants.or(skipped_grants[queued.part].take());
            } else if change.state != ChangeState::Aborted {
                queued.grants = queued.grants.or(skipped_grants[queued.part].take());
                self.queued.push((id, queued));
            }
        }
        Ok(())
    }

    fn follow_enforcement(&mut self, mesh: &Mesh) {
        let now = mesh.now();
        let absent = mesh.iter_nodes().filter(|it| it.replica.is_none() || !it.is_leased(now));
        let absent = Vec::from_iter(absent.map(|node| node.id()));
        for claim in &mut self.unenforced {
            claim.returning_nodes.extend(&absent);
            claim.exempt_nodes.extend(absent.iter().filter(|_| now.0 >= claim.exempts_from_ms));
        }
        let is_enforced = |claim: &mut EnforcementClaim| {
            let change = mesh.get_change(self.versions[claim.version].id);
            change.is_ok_and(|change| change.enforced_unix_ms.is_some())
        };
        self.newly_enforced = self.unenforced.extract_if(.., is_enforced).collect();
    }

    pub fn has_newly_enforced_change(&self) -> bool {
        !self.newly_enforced.is_empty()
    }

    fn start_rule_change(
        &mut self,
        mesh: &Mesh,
        index: usize,
        generation: Generation,
        is_released: bool,
    ) {
        let (id, change) = self.queued.remove(index);
        let previous_version = self.get_newest_version();
        let previous = &self.versions[previous_version].rules;
        let staged = stages::OpenStage::start(mesh, id, &change, previous);
        let (stage, rules) = staged.unzip();
        let rules = Rc::new(rules.unwrap_or_else(|| previous.apply_change(&change)));
        let slots = Vec::from_iter(mesh.iter_nodes().map(|node| get_slot(&node.record)));
        let is_part_changed = std::array::from_fn(|part| {
            let retagged = change.retags.iter().map(|it| it.0).filter(|slot| slots.contains(slot));
            let pairs = retagged
                .flat_map(|slot| slots.iter().flat_map(move |&it| [(slot, it), (it, slot)]));
            let mut flows = pairs.flat_map(|(from, to)| PORTS.map(move |port| (from, to, port)));
            part == change.part
                || flows.any(|it| previous.part_allows(part, it) != rules.part_allows(part, it))
        });
        let is_forced = change.is_overlapping && (stage.is_some() || !change.retags.is_empty());
        self.versions.push(Version { id, generation, rules, is_part_changed, is_forced });
        if !is_released {
            self.expire_versions(previous_version + 1, previous_version);
        }
        self.stages.extend(stage);
        self.claim_enforcement(mesh);
    }

    /// Records what the next `enforced` time of the newest version's change claims.
    fn claim_enforcement(&mut self, mesh: &Mesh) {
        let id = self.versions[self.get_newest_version()].id;
        self.unenforced.retain(|claim| self.versions[claim.version].id != id);
        self.unenforced.push(EnforcementClaim {
            version: self.get_newest_version(),
            exempts_from_ms: (mesh.now() + mesh.settings().step_timeout).0,
            exempt_nodes: BTreeSet::new(),
            returning_nodes: BTreeSet::new(),
        });
    }

    fn follow_members(&mut self, mesh: &Mesh, previous_change: ChangeId) {
        let last_version = self.get_newest_version();
        for (&node_id, member) in &mut self.members {
            let node = mesh.get_node(node_id);
            member.is_active &= node.is_some_and(|node| node.is_active());
            if let Some(node) = node.filter(|node| node.is_member()) {
                member.last_version = last_version;
                member.has_released_lease = node.lease.is_released
                    && !mesh.format_version().supports(ceview_rollout::Behavior::UntrustedStops);
            } else {
                member.is_removed_after_stop |= std::mem::take(&mut member.has_released_lease)
                    && mesh.iter_removed_nodes().any(|removed| removed.id() == node_id);
                self.revocations
                    .entry(node_id)
                    .or_insert(ChangeId(previous_change.0 + 1)..=self.last_change);
            }
        }
        for node in mesh.iter_nodes().filter(|node| node.is_active()) {
            let member = self.members.entry(node.id()).or_default();
            if !member.is_active || member.incarnation != node.incarnation {
                *member = Member {
                    is_active: true,
                    incarnation: node.incarnation,
                    joined: mesh.head().generation,
                    last_version,
                    ..Member::default()
                };
            }
        }
    }

    /// Returns whether a complete revocation of `revoked` claims that `peer` refuses it. It does if
    /// `peer` was a member when it started.
    fn must_refuse(&self, peer: NodeId, revoked: NodeId) -> bool {
        self.find_complete_revocation(revoked).is_some_and(|ids| {
            !self.members[&revoked].is_removed_after_stop
                && self.revocations.get(&peer).is_none_or(|own_ids| own_ids.start() > ids.end())
        })
    }

    /// Returns the changes that the entry which revoked `node_id` saved, once all of them have ended.
    fn find_complete_revocation(&self, node_id: NodeId) -> Option<&RangeInclusive<ChangeId>> {
        let ids = self.revocations.get(&node_id);
        ids.filter(|ids| !self.open_states.keys().any(|id| ids.contains(id)))
    }

    /// Returns whether the newest started policy or a queued one selects `slot` by its name.
    pub fn is_named(&self, slot: Slot) -> bool {
        let queued = self.queued.iter().flat_map(|(_, change)| change.grants.iter().flatten());
        let started = self.versions[self.get_newest_version()].rules.iter_grants();
        queued.chain(started).any(|grant| grant.has_name(slot))
    }

    pub fn get_newest_version(&self) -> usize {
        self.versions.len() - 1
    }

    /// Returns the versions that count as old or new now in any part (P2).
    pub fn get_versions_in_force(&self) -> RangeInclusive<usize> {
        self.oldest_versions.into_iter().min().unwrap_or(0)..=self.get_newest_version()
    }

    /// Returns the versions of `part` that count for a pair: once either end has acknowledged a generation,
    /// only its version and later ones.
    fn get_versions_of_pair(
        &self,
        mesh: &Mesh,
        ends: [&RunningNode; 2],
        part: usize,
    ) -> RangeInclusive<usize> {
        let acked = ends.iter().map(|end| self.instances.get_acked(mesh, end));
        let acked_version = self.get_version_at(acked.max().unwrap_or_default());
        // Two revoked nodes are bound only by the changes that started while one was a member.
        let bound_version =
            ends.map(|end| self.members[&end.view.local.id].last_version).into_iter().max();
        self.oldest_versions[part].min(bound_version.unwrap_or(0)).max(acked_version)
            ..=self.get_newest_version()
    }

    /// Returns the version that a node at `generation` has to enforce.
    pub fn get_version_at(&self, generation: Generation) -> usize {
        self.versions.partition_point(|version| version.generation <= generation) - 1
    }

    /// Iterates over whether each of `versions` allows the flow.
    pub fn iter_verdicts(
        &self,
        versions: RangeInclusive<usize>,
        (source, destination, port): (Slot, Slot, u16),
    ) -> impl Iterator<Item = bool> {
        self.versions[versions]
            .iter()
            .map(move |version| version.rules.allows(source, destination, port))
    }

    /// Like [`Self::iter_verdicts`], for the filter of the destination `node_id`, which knows its stage.
    pub fn iter_inbound_verdicts(
        &self,
        versions: RangeInclusive<usize>,
        flow: (Slot, Slot, u16),
        node_id: NodeId,
    ) -> impl Iterator<Item = bool> {
        self.versions[versions].iter().map(move |version| version.rules.accepts(flow, node_id))
    }
}
