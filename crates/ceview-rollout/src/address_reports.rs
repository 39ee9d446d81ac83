//! The latest report of each node on the addresses that its machine uses (R24, R25, R27).

mod collisions;
mod held_addresses;

use std::net::Ipv4Addr;
use std::sync::Arc;

use ceview_model::{
    AddressReport, Dependency, DependencyKind, Generation, InterfaceReport, NodeId,
};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

pub use self::collisions::Collision;
pub(crate) use self::held_addresses::HeldAddress;
use crate::ClusterTime;
use crate::address_pool::AddressPool;

/// A node with a kernel interface always has a report. The others have one only during a renumber.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AddressReports {
    reports: imbl::OrdMap<NodeId, (Arc<AddressReport>, ClusterTime)>,
    /// These nodes have reconnected, and not repeated their reports yet.
    unconfirmed: RoaringBitmap,
    /// The generation of the latest retirement.
    retired_at: Generation,
    /// The generations of the retirements before it, newest first, for the plans that are retained.
    #[serde(with = "ceview_model::encoding::added")]
    earlier_retirements: Vec<Generation>,
}

impl AddressReports {
    /// Returns the report of `node_id`, and when it was committed.
    pub fn get(&self, node_id: NodeId) -> Option<(&AddressReport, ClusterTime)> {
        self.reports.get(&node_id).map(|(report, time)| (&**report, *time))
    }

    pub fn get_interface(&self, node_id: NodeId) -> Option<&InterfaceReport> {
        self.get(node_id)?.0.interface.as_ref()
    }

    /// Iterates over the reports of the nodes that have a kernel interface.
    pub fn iter_kernel_nodes(&self) -> impl Iterator<Item = (NodeId, &AddressReport)> {
        let reports = self.reports.iter().map(|(&node_id, (report, _))| (node_id, &**report));
        reports.filter(|(_, report)| report.interface.is_some())
    }

    pub fn insert(&mut self, node_id: NodeId, report: Arc<AddressReport>, now: ClusterTime) {
        self.reports.insert(node_id, (report, now));
        self.unconfirmed.remove(node_id.0);
    }

    pub fn remove(&mut self, node_id: NodeId) {
        self.reports.remove(&node_id);
        self.unconfirmed.remove(node_id.0);
    }

    /// Removes the controller with `address` from the dependencies of every report.
    pub fn remove_controller(&mut self, address: Ipv4Addr) {
        let removed = Dependency { kind: DependencyKind::Controller, network: address.into() };
        for (&node_id, (report, time)) in &self.reports.clone() {
            if report.interface.iter().any(|it| it.dependencies.contains(&removed)) {
                let mut report = AddressReport::clone(report);
                report
                    .interface
                    .iter_mut()
                    .for_each(|it| it.dependencies.retain(|&it| it != removed));
                self.reports.insert(node_id, (report.into(), *time));
            }
        }
    }

    pub fn record_connection(&mut self, node_id: NodeId) {
        if self.reports.contains_key(&node_id) {
            self.unconfirmed.insert(node_id.0);
        }
    }

    /// A node repeats its report before it says that it forwards. One that has not done so by then
    /// was restarted, for example without `--tun`.
    pub fn is_unconfirmed(&self, node_id: NodeId) -> bool {
        self.unconfirmed.contains(node_id.0)
    }

    /// Keeps only the reports of kernel interfaces, which can hold the addresses that `generation`
    /// retires.
    pub fn record_retirement(&mut self, generation: Generation, pool: &AddressPool) {
        self.earlier_retirements.insert(0, self.retired_at);
        self.earlier_retirements.truncate(pool.iter_retired_plans().count() - 1);
        let kept = self.reports.iter().filter(|(_, (report, _))| report.interface.is_some());
        self.reports = kept.map(|(&node_id, entry)| (node_id, entry.clone())).collect();
        self.unconfirmed &= RoaringBitmap::from_iter(self.reports.keys().map(|node_id| node_id.0));
        if !self.reports.is_empty() {
            self.retired_at = generation;
        }
    }
}
