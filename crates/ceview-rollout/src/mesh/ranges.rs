//! Tells the nodes which ranges belong to the mesh, and releases retired ones (R27).

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::Arc;

use ceview_model::control::PeerTarget;
use ceview_model::{AddressReport, DependencyKind, NodeId};
use ipnet::Ipv4Net;

use crate::address_plan::overlaps;
use crate::renumber::Renumber;
use crate::{Mesh, Notice, Observer, Refusal, RetiredRange};

fn iter_resolvers(report: &AddressReport) -> impl Iterator<Item = Ipv4Addr> {
    let dependencies = report.interface.iter().flat_map(|interface| &interface.dependencies);
    dependencies.filter(|it| it.kind == DependencyKind::Resolver).map(|it| it.network.addr())
}

impl Mesh {
    pub fn get_retired_ranges(&self) -> &[RetiredRange] {
        self.retired_ranges.as_slice()
    }

    /// Returns whether a restore may have lost attempts to dial `retired`.
    pub fn may_lack_attempts(&self, retired: &RetiredRange) -> bool {
        let generation = self.get_change(retired.change).ok().and_then(|change| change.generation);
        generation.unwrap_or_default() < self.common.members.recovery().first_generation()
    }

    /// Returns the ranges that a kernel interface routes: those in use, and the retired ones.
    pub fn list_ranges(&self) -> Arc<[Ipv4Net]> {
        let mut ranges = self.list_active_ranges();
        for retired in self.get_retired_ranges() {
            if !ranges.contains(&retired.range) {
                ranges.push(retired.range);
            }
        }
        ranges.into()
    }

    /// Returns the range of the mesh, or both ranges of an open renumber.
    pub(super) fn list_active_ranges(&self) -> Vec<Ipv4Net> {
        match self.renumber.as_ref().and_then(Renumber::get_unretired_plan) {
            Some(plan) if !plan.is_within_range() => vec![plan.old_range, plan.new_range],
            _ => Vec::from_iter(self.get_range()),
        }
    }

    /// Translates a literal that names retired addresses, and returns any other unchanged. Fails for
    /// a retired range whose plan is no longer retained.
    pub(super) fn translate_retired(&self, network: Ipv4Net) -> Result<Ipv4Net, String> {
        let successor = self.addresses.translate_retired(network)?;
        let retired = self.get_retired_ranges().iter().rfind(|it| overlaps(it.range, successor));
        match retired.filter(|_| !self.addresses.overlaps_current_ranges(successor)) {
            Some(RetiredRange { range, change, .. }) => {
                Err(format!("{network} names addresses of {range}, which change {change} retired"))
            }
            None => Ok(successor),
        }
    }

    /// Gives the ranges to every node, for its kernel interface or its DNS server.
    pub(super) fn announce_ranges(&mut self, observer: &mut dyn Observer) {
        self.refresh_exclusions(observer);
        observer
            .notify_all(&self.common.members.list_members(), Notice::Ranges(self.list_ranges()));
    }

    /// Follows the step that retires the old addresses of the open renumber. The nodes go on routing the
    /// old range, so they need no message unless that step has replaced a range that was retired before.
    pub(super) fn retire_old_range(&mut self, observer: &mut dyn Observer) {
        let Some((id, plan)) = self.addresses.iter_retired_plans().last() else { return };
        let mut announced = BTreeSet::from([plan.old_range, plan.new_range]);
        announced.extend(self.get_retired_ranges().iter().map(|it| it.range));
        self.retired_ranges.record_retirement(id, plan);
        match self.list_ranges().iter().copied().collect::<BTreeSet<_>>() == announced {
            true => self.refresh_exclusions(observer),
            false => self.announce_ranges(observer),
        }
    }

    /// A node asks for a peering with every address that belongs to no peer, so a refused request is
    /// its report of an attempt.
    pub(super) fn record_refused_target(&mut self, node_id: NodeId, target: &PeerTarget) {
        if let &PeerTarget::Address(address) = target
            && !self.list_active_ranges().iter().any(|range| range.contains(&address))
        {
            self.retired_ranges.record_attempt(node_id, address, self.common.now());
        }
    }

    /// Iterates over the resolvers that `node_id` has reported.
    pub(super) fn iter_node_resolvers(&self, node_id: NodeId) -> impl Iterator<Item = Ipv4Addr> {
        let report = self.address_reports.get(node_id).map(|(report, _)| report);

        report.into_iter().flat_map(iter_resolvers)
    }

    /// Like [`Self::iter_node_resolvers`], for the addresses that a node has.
    pub(super) fn iter_assigned_resolvers(
        &self,
        node_id: NodeId,
    ) -> impl Iterator<Item = Ipv4Addr> {
        self.iter_node_resolvers(node_id).filter(|&it| self.addresses.get_owner(it).is_some())
    }

    /// Like [`Self::iter_node_resolvers`], for every node with a kernel interface.
    pub(super) fn iter_all_resolvers(&self) -> impl Iterator<Item = (NodeId, Ipv4Addr)> {
        let reports = self.address_reports.iter_kernel_nodes();

        reports.flat_map(|(node_id, report)| iter_resolvers(report).map(move |it| (node_id, it)))
    }

    /// Tells each node of its resolvers that pass `has_new_owner`, which it routes outside the tunnel.
    pub(super) fn announce_resolver_nodes(
        &self,
        has_new_owner: impl Fn(Ipv4Addr) -> bool,
        observer: &mut dyn Observer,
    ) {
        for (node_id, address) in self.iter_all_resolvers().filter(|it| has_new_owner(it.1)) {
            observer.notify(node_id, Notice::ResolverIsNode(address));
        }
    }

    /// Tells `node_id` if the refused `target` is both its resolver and a node, for which its machine
    /// would otherwise send clear text.
    pub(super) fn identify_resolver(
        &self,
        node_id: NodeId,
        target: &PeerTarget,
        observer: &mut dyn Observer,
    ) {
        let &PeerTarget::Address(address) = target else { return };
        let has_owner = |address| self.addresses.get_owner(address).is_some();
        if self.iter_node_resolvers(node_id).any(|resolver| resolver == address)
            && (has_owner(address) || self.addresses.find_successor(address).is_some_and(has_owner))
        {
            observer.notify(node_id, Notice::ResolverIsNode(address));
        }
    }

    pub(super) fn release_range(
        &mut self,
        range: Ipv4Net,
        observer: &mut dyn Observer,
    ) -> Result<(), Refusal> {
        if self.list_active_ranges().contains(&range) {
            return Err(Refusal::conflict(format!("{range} is in use"))
                .with_help("a range can be released once a renumber has retired it"));
        }
        if let Err(refusal) = self.retired_ranges.release_range(range) {
            // Only the nodes know the range of a renumber that a restore has lost.
            let may_be_lost = self.head().epoch > 0;
            if !may_be_lost || self.released_ranges.contains(&range) {
                return Err(refusal);
            }
            self.released_ranges = self.released_ranges.iter().copied().chain([range]).collect();
            for (node_id, _) in self.address_reports.iter_kernel_nodes() {
                observer.notify(node_id, Notice::ReleasedRanges(self.released_ranges.clone()));
            }
        }
        self.announce_ranges(observer);
        Ok(())
    }
}
