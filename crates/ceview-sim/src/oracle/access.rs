//! The invariants on access grants (R39). They compare the nodes with real time, which no node knows.

use std::time::Duration;

use anyhow::{Result, ensure};
use ceview_model::{ChangeId, Generation, RuleSet, UDP};
use ceview_rollout::{ChangeState, Mesh, Stamp};

use super::{Oracle, RunningNode};
use crate::policy::{PART_COUNT, get_slot};
use crate::{Grant, PORTS, Slot};

type FlowKey = (Slot, Slot, u16);

#[derive(Clone, Debug, Hash)]
pub(super) struct AccessGrant {
    id: ChangeId,
    grant: Grant,
    duration: Duration,
    /// The leader's monotonic and wall clocks when it was saved.
    granted_at: [u64; 2],
    /// The newest version of the rules and tags at that time.
    first_version: usize,
    end_generation: Option<Generation>,
    /// The wall clock of the entry that completed its end.
    closed_unix_ms: Option<u64>,
}

/// Reads the real time from a leader's monotonic and wall clocks.
pub(crate) type RealTimeReader = fn([u64; 2]) -> u64;

impl AccessGrant {
    /// Allows for clocks that are 1% slow.
    fn is_due(&self, now_ms: u64, read_real_time: RealTimeReader) -> bool {
        let duration_ms = self.duration.as_millis() as u64;
        now_ms > read_real_time(self.granted_at) + duration_ms + duration_ms / 100 + 10
    }
}

impl Oracle {
    pub(super) fn record_grant(
        &mut self,
        id: ChangeId,
        grant: &Grant,
        duration: Duration,
        stamp: Stamp,
    ) {
        self.access_grants.push(AccessGrant {
            id,
            grant: grant.clone(),
            duration,
            granted_at: [stamp.monotonic_ms, stamp.unix_ms],
            first_version: self.get_newest_version(),
            end_generation: None,
            closed_unix_ms: None,
        });
    }

    /// Records the ends that `mesh` claims, and checks that no start or end of a grant is queued.
    pub(super) fn follow_grants(&mut self, mesh: &Mesh, stamp: Stamp) -> Result<()> {
        for grant in self.access_grants.iter_mut().filter(|it| it.closed_unix_ms.is_none()) {
            let end = mesh.find_grant(grant.id)?.end.as_ref();
            let change = mesh.get_change(end.map_or(grant.id, |end| end.change_id))?;
            ensure!(change.generation.is_some(), "R39: change={} is queued", change.id);
            if end.is_some() {
                grant.end_generation = change.generation;
                grant.closed_unix_ms =
                    (change.state == ChangeState::Complete).then_some(stamp.unix_ms);
            }
        }
        Ok(())
    }

    pub fn check_access<'a>(
        &self,
        mesh: &Mesh,
        nodes: impl Iterator<Item = RunningNode<'a>>,
        (now_ms, read_real_time): (u64, RealTimeReader),
    ) -> Result<()> {
        if self.access_grants.is_empty() {
            return Ok(());
        }
        let forwarding = nodes.filter(|it| it.is_forwarding && !self.runs_lost_history(it));
        let nodes = Vec::from_iter(forwarding.map(|node| (node, node.build_granted_rules())));
        let unexpired =
            || self.access_grants.iter().filter(|it| !it.is_due(now_ms, read_real_time));
        for (source, source_rules) in &nodes {
            for (destination, destination_rules) in &nodes {
                let (Some(remote), Some(local)) =
                    (source.get_peer(destination), destination.get_peer(source))
                else {
                    continue;
                };
                for port in PORTS {
                    let flow = (get_slot(local), get_slot(remote), port);
                    let sides = [
                        (source.view, source_rules, &source.view.local, remote),
                        (destination.view, destination_rules, local, &destination.view.local),
                    ];
                    let verdicts = sides.map(|(view, granted, from, to)| {
                        let allows =
                            |it: &RuleSet| it.allows(from.as_subject(), to.as_subject(), UDP, port);
                        [allows(&view.rules), allows(granted)]
                    });
                    ensure!(
                        verdicts.iter().all(|[_, is_granted]| !is_granted)
                            || unexpired().any(|it| self.has_selected(it, flow)),
                        "R39: a node allows flow={flow:?} after the end of its grant"
                    );
                    let needs_grant = verdicts.iter().all(|it| it.contains(&true))
                        && verdicts.iter().any(|[is_allowed, _]| !is_allowed);
                    let ends = [source, destination];
                    ensure!(
                        !needs_grant
                            || unexpired().any(|it| self.is_granted_to_pair(mesh, it, ends, flow))
                            || self.is_allowed_to_pair(mesh, ends, flow),
                        "P2: flow={flow:?} passes both ends, and no grant in force allows it"
                    );
                    if needs_grant && !verdicts[1][0] {
                        self.check_staged_revocation(mesh, ends, flow)?;
                    }
                }
            }
        }
        Ok(())
    }

    /// Returns whether a grant justifies a packet of `flow` that was sent at `sent_ms`. A revocation
    /// binds only senders that are not `is_hostile`, because either end can complete it (R8).
    pub fn may_be_granted(
        &self,
        flow: FlowKey,
        (sent_ms, read_real_time): (u64, RealTimeReader),
        is_hostile: bool,
    ) -> bool {
        self.access_grants.iter().any(|grant| {
            let is_closed =
                grant.closed_unix_ms.is_some_and(|it| read_real_time([it; 2]) < sent_ms);
            self.has_selected(grant, flow)
                && !grant.is_due(sent_ms, read_real_time)
                && (is_hostile || !is_closed)
        })
    }

    /// Checks that not every grant of `flow` is claimed to have ended. The destination accepts it by a grant.
    fn check_staged_revocation(
        &self,
        mesh: &Mesh,
        ends: [&RunningNode; 2],
        flow: FlowKey,
    ) -> Result<()> {
        let grants = self.access_grants.iter().filter(|it| self.has_selected(it, flow));
        let is_leaked = |grant: &AccessGrant| {
            let generation = grant.closed_unix_ms.and(grant.end_generation);
            generation.map(|it| self.get_version_at(it)).is_some_and(|version| {
                self.selects(grant, version, flow)
                    && self.is_passed_by_stage(mesh, version, ends, flow)
            })
        };
        ensure!(
            grants.clone().any(|it| it.closed_unix_ms.is_none())
                || !grants.max_by_key(|it| it.end_generation).is_some_and(is_leaked),
            "R38: each grant of flow={flow:?} has ended, and a stage keeps it open"
        );
        Ok(())
    }

    fn selects(&self, grant: &AccessGrant, version: usize, flow: FlowKey) -> bool {
        self.versions[version].rules.is_granted_by(&grant.grant, flow)
    }

    fn has_selected(&self, grant: &AccessGrant, flow: FlowKey) -> bool {
        (grant.first_version..=self.get_newest_version()).any(|it| self.selects(grant, it, flow))
    }

    /// Returns whether `grant` allows `flow` with tags that no complete retag has replaced, and neither of
    /// `ends` has acknowledged its loss.
    fn is_granted_to_pair(
        &self,
        mesh: &Mesh,
        grant: &AccessGrant,
        ends: [&RunningNode; 2],
        flow: FlowKey,
    ) -> bool {
        let acked = ends.map(|end| self.instances.get_acked(mesh, end)).into_iter().max();
        let acked = acked.unwrap_or_default();
        let newest = self.get_newest_version();
        let is_in_force = |version: usize| {
            let retag = (version..=newest).find(|&it| !self.selects(grant, it, flow));
            retag.is_none_or(|it| {
                it > version && self.open_states.contains_key(&self.versions[it].id)
            })
        };
        grant.closed_unix_ms.is_none()
            && grant.end_generation.is_none_or(|generation| acked < generation)
            && (grant.first_version.max(self.get_version_at(acked))..=newest).any(is_in_force)
    }

    fn is_allowed_to_pair(&self, mesh: &Mesh, ends: [&RunningNode; 2], flow: FlowKey) -> bool {
        (0..PART_COUNT).any(|part| {
            let versions = &self.versions[self.get_versions_of_pair(mesh, ends, part)];
            versions.iter().any(|version| version.rules.part_allows(part, flow))
        })
    }
}

impl RunningNode<'_> {
    /// Returns the rules of the grants under which the node would pass a packet now.
    fn build_granted_rules(&self) -> RuleSet {
        if self.view.access.as_slice().is_empty() {
            return RuleSet::default();
        }
        let mut client = self.client.clone();
        client.update_access(self.now_ms);
        client.view().map(|view| view.access.active_rules().clone()).unwrap_or_default()
    }
}
