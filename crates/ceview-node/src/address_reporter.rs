//! Decides when a node reports its flows on old addresses and its kernel interface (R24, R25).

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::{
    AddressReport, Addresses, DeviceRoute, Exclusions, FlowSummary, InterfaceReport, LegacyState,
    NodeView, ViewChange,
};
use ceview_tunnel::{DataPlane, OldFlowScan};
use ipnet::Ipv4Net;

/// Keeps the reports of userspace nodes, which no gate reads, out of the steps of a renumber. A
/// node adds up to the same time again, and [`compute_fleet_delay`].
const FIRST_SCAN_DELAY: Duration = Duration::from_secs(2);
const SCAN_INTERVAL: Duration = Duration::from_secs(3);
/// The interval doubles up to this while each scan finds other flows.
const MAX_SCAN_INTERVAL: Duration = Duration::from_secs(48);
/// The userspace nodes of a fleet make this many reports a second. No credit paces them, and the leader
/// sends each to every controller (`journal/cost-of-a-renumber.md`).
const FLEET_REPORT_RATE: u32 = 4096;
/// Bounds the delay of a fleet whose IDs have outgrown it.
const MAX_FLEET_DELAY_SECONDS: u32 = 256;

#[derive(Default)]
pub(crate) struct AddressReporter {
    interface: Option<InterfaceReport>,
    /// What the routes of a former kernel interface still keep outside the tunnel.
    former_exclusions: BTreeSet<Ipv4Net>,
    local_flows: BTreeSet<FlowSummary>,
    /// The node is a LAN device, whose gateway checks its route to each new address.
    pub checks_route: bool,
    /// The last result, and the address that it is for.
    pub checked_route: Option<(Ipv4Addr, DeviceRoute)>,
    device_route: Option<DeviceRoute>,
    report: Option<Arc<AddressReport>>,
    /// An address in the view has changed since `report`.
    is_outdated: bool,
    is_sent: bool,
    scan_at: Option<Instant>,
    scan_interval: Duration,
    /// `scan_at` is in the past while this is in progress.
    scan: Option<Box<OldFlowScan>>,
    pub omits_legacy_report: bool,
}

impl AddressReporter {
    /// Returns the report, unless the current connection has carried it.
    pub fn take_unsent_report(&mut self) -> Option<Arc<AddressReport>> {
        self.report.as_ref().filter(|_| !std::mem::replace(&mut self.is_sent, true)).cloned()
    }

    pub fn export_report(&self) -> Option<Arc<AddressReport>> {
        self.report.clone()
    }

    /// Repeats the previous process's `report` until the first scan. The controllers discard the report
    /// of a node that forwards without repeating it, and with it the node's holds and its adoption state.
    pub fn import_report(&mut self, report: Arc<AddressReport>, view: &NodeView, now: Instant) {
        self.report = Some(report);
        self.schedule_report(view, now);
    }

    /// A node that has restarted during a renumber has no report yet.
    pub fn handle_connection(&mut self, view: &NodeView, now: Instant) {
        self.is_sent = false;
        if self.report.is_none() && is_renumbering(view) {
            self.schedule_report(view, now);
        }
    }

    /// The sockets of UDP clients come and go on the wildcard address. They hold nothing, so they
    /// wait for the next periodic scan.
    pub fn set_interface(&mut self, interface: InterfaceReport, now: Instant) {
        if !self.interface.as_ref().is_some_and(|it| it.equals_without_wildcards(&interface)) {
            self.scan_at = Some(now);
        }
        self.interface = Some(interface);
    }

    pub fn set_former_exclusions(&mut self, prefixes: BTreeSet<Ipv4Net>, now: Instant) {
        if prefixes.is_empty() && !self.former_exclusions.is_empty() {
            (self.interface, self.scan_at) = (None, Some(now));
        }
        self.former_exclusions = prefixes;
    }

    /// Reports the routes of a former interface as an interface, so that the withdrawal of an exclusion
    /// that they have waits for their removal (R27).
    pub fn report_former_interface(&mut self, exclusions: Option<&Exclusions>, now: Instant) {
        if !self.former_exclusions.is_empty() {
            let prefixes = &self.former_exclusions;
            let current = exclusions.filter(|all| prefixes.iter().all(|&it| all.contains(it)));
            let exclusion_revision = current.map_or(0, |it| it.revision);
            let bindings = Some(Vec::new());
            self.set_interface(
                InterfaceReport { exclusion_revision, bindings, ..<_>::default() },
                now,
            );
        }
    }

    pub fn set_unstored_range(&mut self, is_unstored: bool, now: Instant) {
        if let Some(interface) = &mut self.interface
            && std::mem::replace(&mut interface.has_unstored_range, is_unstored) != is_unstored
        {
            self.scan_at = Some(now);
        }
    }

    pub fn set_local_flows(&mut self, flows: &BTreeSet<FlowSummary>, now: Instant) {
        if self.local_flows != *flows {
            (self.local_flows, self.scan_at) = (flows.clone(), Some(now));
        }
    }

    /// A kernel interface is reported at once, so that the report precedes the acknowledgement.
    pub fn handle_view_change(&mut self, view: &NodeView, change: &ViewChange, now: Instant) {
        let has_new_epoch = self.report.as_ref().is_some_and(|it| it.epoch != view.head.epoch);
        if has_new_epoch || change.has_renumber_step(view) {
            self.schedule_report(view, now);
        }
    }

    /// A report without a fallback permits the retirement of the old mesh, so it is replaced at once,
    /// and before the acknowledgement of a switch (R35).
    pub fn handle_new_fallback(&mut self, view: &NodeView, now: Instant) {
        let legacy = self.report.as_ref().and_then(|it| it.interface.as_ref()?.legacy.as_ref());
        if legacy.is_none_or(|it| it.fallback_peers.is_empty()) {
            self.schedule_report(view, now);
        }
    }

    fn schedule_report(&mut self, view: &NodeView, now: Instant) {
        let jitter = FIRST_SCAN_DELAY * (view.local.id.0 % 100) / 100;
        let delay = FIRST_SCAN_DELAY + jitter + compute_fleet_delay(view);
        let due_at = if self.interface.is_some() { now } else { now + delay };
        self.scan_at = Some(self.scan_at.map_or(due_at, |scan_at| scan_at.min(due_at)));
        (self.is_outdated, self.scan) = (true, None);
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.scan_at
    }

    /// A change is reported at once, so that an unchecked route precedes the acknowledgement.
    fn update_device_route(&mut self, view: &NodeView, now: Instant) {
        let new_address =
            view.local.addresses.get_move().filter(|_| self.checks_route).map(|[_, new]| new);
        self.checked_route.take_if(|(address, _)| Some(*address) != new_address);
        let route =
            new_address.map(|_| self.checked_route.map_or(DeviceRoute::Unchecked, |it| it.1));
        if std::mem::replace(&mut self.device_route, route) != route && route.is_some() {
            (self.scan_at, self.is_outdated) = (Some(now), true);
        }
    }

    /// Scans the flows if that is due, on a hub in several calls.
    pub fn handle_timeout(&mut self, view: &NodeView, data_plane: &DataPlane, now: Instant) {
        self.update_device_route(view, now);
        if self.scan_at.take_if(|scan_at| *scan_at <= now).is_none() {
            return;
        }
        let is_renumbering = is_renumbering(view);
        let has_reported_interface = self.report.as_ref().is_some_and(|it| it.interface.is_some());
        if self.interface.is_none() && !is_renumbering && !has_reported_interface {
            (self.report, self.scan) = (None, None);
            return;
        }
        let mut scan = self.scan.take().unwrap_or_else(|| data_plane.start_old_flow_scan().into());
        let is_gate_input = self.interface.is_some() || self.device_route.is_some();
        let precedes_ack = is_gate_input && (self.is_outdated || self.report.is_none());
        if !precedes_ack && !data_plane.advance_old_flow_scan(&mut scan, view, now) {
            (self.scan, self.scan_at) = (Some(scan), Some(now));
            return;
        }
        let mut flows = data_plane.list_old_flows(Some(*scan), view, now);
        // Without a kernel interface a flow holds no address, so its client's report is enough.
        flows.retain(|flow| self.interface.is_some() || !flow.is_inbound);
        let legacy = data_plane.build_legacy_report(view, now);
        let legacy = legacy.filter(|_| !self.omits_legacy_report).map(Box::new);
        let is_adopting = legacy.is_some() && view.local.legacy != LegacyState::Retired;
        let needs_scan = is_renumbering || is_adopting || !flows.is_empty();
        flows.extend(&self.local_flows);
        let mut report = AddressReport {
            epoch: view.head.epoch,
            generation: view.head.generation,
            flows,
            omitted_flow_count: 0,
            device_route: self.device_route,
            interface: self.interface.clone().map(|it| InterfaceReport { legacy, ..it }),
        };
        report.truncate_lists();
        let is_content_equal = self.report.as_ref().is_some_and(|previous| {
            (&previous.flows, previous.omitted_flow_count > 0, &previous.interface)
                == (&report.flows, report.omitted_flow_count > 0, &report.interface)
        });
        let is_outdated = std::mem::take(&mut self.is_outdated);
        self.scan_interval = match is_outdated || is_content_equal || is_adopting {
            true => SCAN_INTERVAL,
            false => (2 * self.scan_interval).clamp(SCAN_INTERVAL, MAX_SCAN_INTERVAL),
        };
        let fleet_delay = self.interface.is_none().then(|| compute_fleet_delay(view));
        self.scan_at =
            needs_scan.then(|| now + self.scan_interval + fleet_delay.unwrap_or_default());
        if is_outdated || !is_content_equal {
            (self.report, self.is_sent) = (Some(Arc::new(report)), false);
        }
    }
}

/// Returns the time that a userspace node adds to each wait for a scan. IDs are consecutive, so this
/// spreads the reports evenly, and delays nobody in a small fleet.
fn compute_fleet_delay(view: &NodeView) -> Duration {
    let index = view.local.id.0 % (FLEET_REPORT_RATE * MAX_FLEET_DELAY_SECONDS);
    Duration::from_secs(index.into()) / FLEET_REPORT_RATE
}

fn is_renumbering(view: &NodeView) -> bool {
    let mut records = [&view.local].into_iter().chain(view.peers.values().map(|peer| &peer.record));
    records.any(|record| !matches!(record.addresses, Addresses::Single(_)))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use ceview_model::{Identity, Keys, NodeId, NodeRecord, WireguardKey};

    use super::*;

    #[test]
    fn a_renumber_of_a_large_fleet_causes_a_bounded_rate_of_reports() {
        let identity = Identity { name: "node".into(), tags: Vec::new(), user: None, site: None };
        let local = NodeRecord {
            id: NodeId(0),
            identity: identity.into(),
            addresses: Addresses::Accepting {
                old: [10, 0, 0, 1].into(),
                new: [10, 1, 0, 1].into(),
            },
            keys: Keys::Single(WireguardKey([1; 32])),
            is_cut_off: false,
            first_epoch: None,
            legacy: Default::default(),
        };
        let (head, key_request, access, rules, peers) = Default::default();
        let mut view = NodeView { head, local, key_request, access, rules, peers };
        let (now, mut counts_by_second) = (Instant::now(), BTreeMap::<u64, u32>::new());
        for index in 0..500_000 {
            view.local.id = NodeId(index);
            let mut reporter = AddressReporter::default();
            reporter.handle_connection(&view, now);
            let delay = reporter.poll_timeout().unwrap() - now;
            assert!(index >= 100 || delay < Duration::from_millis(4100), "index={index}");
            *counts_by_second.entry(delay.as_secs()).or_default() += 1;
        }
        let max_count = counts_by_second.values().max().unwrap();
        assert!(*max_count < 4500, "max_count={max_count}");
    }
}
