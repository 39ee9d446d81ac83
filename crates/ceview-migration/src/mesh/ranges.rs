//! Tells the nodes which ranges belong to the mesh, and releases retired ones (R27).

use std::net::Ipv4Addr;

use crate::model::control::PeerTarget;
use crate::model::{AddressReport, DependencyKind, NodeId};
use ipnet::Ipv4Net;

use crate::renumber::Renumber;
use crate::{Mesh, Refusal};

fn iter_resolvers(report: &AddressReport) -> impl Iterator<Item = Ipv4Addr> {
    let dependencies = report.interface.iter().flat_map(|interface| &interface.dependencies);
    dependencies.filter(|it| it.kind == DependencyKind::Resolver).map(|it| it.network.addr())
}

impl Mesh {
    /// Returns the range of the mesh, or both ranges of an open renumber.
    fn list_active_ranges(&self) -> Vec<Ipv4Net> {
        match self.renumber.as_ref().and_then(Renumber::get_unretired_plan) {
            Some(plan) if !plan.is_within_range() => vec![plan.old_range, plan.new_range],
            _ => Vec::from_iter(self.get_range()),
        }
    }

    /// Follows the step that retires the old addresses of the open renumber.
    pub(super) fn retire_old_range(&mut self) {
        if !self.common.version.releases_range_at_retirement()
            && let Some((id, plan)) = self.addresses.iter_retired_plans().last()
        {
            self.retired_ranges.record_retirement(id, plan);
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

    /// Like [`Self::iter_node_resolvers`], for every node with a kernel interface.
    pub(super) fn iter_all_resolvers(&self) -> impl Iterator<Item = (NodeId, Ipv4Addr)> {
        let reports = self.address_reports.iter_kernel_nodes();
        let reports = reports.take_while(|_| !self.common.version.precedes_version_5());
        reports.flat_map(|(node_id, report)| iter_resolvers(report).map(move |it| (node_id, it)))
    }

    pub(super) fn release_range(&mut self, range: Ipv4Net) -> Result<(), Refusal> {
        if self.list_active_ranges().contains(&range) {
            return Err(Refusal::conflict(format!("{range} is in use"))
                .with_help("a range can be released once a renumber has retired it"));
        }
        if let Err(refusal) = self.retired_ranges.release_range(range) {
            // Only the nodes know the range of a renumber that a restore has lost.
            let may_be_lost = self.head().epoch > 0 && !self.common.version.precedes_version_5();
            if !may_be_lost || self.released_ranges.contains(&range) {
                return Err(refusal);
            }
            self.released_ranges = self.released_ranges.iter().copied().chain([range]).collect();
        }
        Ok(())
    }
}
