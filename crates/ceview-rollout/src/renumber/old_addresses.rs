//! Tells the operator what still uses the old addresses, and which nodes have not said (R15).

use std::net::Ipv4Addr;
use std::time::Duration;

use ceview_model::control::OldAddressUse;
use ceview_model::{AddressReport, Addresses, Capability, DeviceRoute, Listener, NodeId};
use derive_more::Display;

use super::Renumber;
use crate::address_reports::AddressReports;
use crate::common::Common;
use crate::{ClusterTime, Node};

/// The latest new flow and when it was reported, by source and destination. There is at most one
/// entry for each direction of a peering.
pub(super) type OldAddressUses = imbl::OrdMap<(NodeId, NodeId), (OldAddressUse, ClusterTime)>;

/// A reason not to retire the old addresses yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OldAddressEntry {
    pub kind: OldAddressKind,
    /// The client and the server of a flow. Both are the node itself in the other kinds.
    pub ends: [NodeId; 2],
    pub address: Ipv4Addr,
    /// The protocol and the server's port.
    pub service: Option<(u8, u16)>,
    pub reported_at: Option<ClusterTime>,
}

impl OldAddressEntry {
    /// A new flow to an old address counts as a use for this long.
    pub const RECENT_USE_PERIOD: Duration = Duration::from_hours(24);
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OldAddressKind {
    OpenFlow,
    /// Opened after the server had switched. It may have ended since.
    NewFlow,
    Listener,
    Unreported(UnreportedReason),
}

impl OldAddressKind {
    /// Returns whether the entry stands for dials until its `reported_at`, not for a present state.
    pub fn is_historical(self) -> bool {
        matches!(self, Self::NewFlow | Self::Unreported(UnreportedReason::LostHistory))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display)]
pub enum UnreportedReason {
    #[display("its agent is too old to report")]
    OldRelease,
    #[display("offline")]
    Offline,
    #[display("not switched")]
    NotSwitched,
    #[display("report is due")]
    Pending,
    #[display("more flows than a report holds")]
    Truncated,
    /// The entry's `reported_at` is the time of the restore.
    #[display("a restore may have lost its reports")]
    LostHistory,
}

impl Renumber {
    /// Lists the entries that come from `node`.
    pub fn list_old_address_entries(
        &self,
        node: &Node,
        reports: &AddressReports,
        common: &Common,
    ) -> Vec<OldAddressEntry> {
        let (node_id, own) = (node.id(), node.record.addresses);
        let (report, reported_at) = reports.get(node_id).unzip();
        let build_entry = |kind, service| OldAddressEntry {
            kind,
            ends: [node_id; 2],
            address: own.original(),
            service,
            reported_at,
        };
        let get_old = |node_id| common.members.get(node_id)?.record.addresses.retiring();
        let mut entries = Vec::new();
        for flow in report.iter().flat_map(|report| &report.flows) {
            let is_local = flow.peer == node_id;
            // A flow is listed from its client's report, if there is one.
            if flow.is_inbound && reports.get(flow.peer).is_some()
                || !is_local && !common.peerings.are_peered(node_id, flow.peer)
            {
                continue;
            }
            let mut ends = [(node_id, flow.local), (flow.peer, flow.remote)];
            ends.rotate_left(flow.is_inbound.into());
            let old_end = ends.iter().rfind(|&&(end, address)| get_old(end) == Some(address));
            entries.extend(old_end.map(|&(_, address)| OldAddressEntry {
                ends: ends.map(|(end, _)| end),
                address,
                ..build_entry(OldAddressKind::OpenFlow, Some((flow.protocol, flow.port)))
            }));
        }
        let keys = (node_id, NodeId(0))..=(node_id, NodeId(u32::MAX));
        for (_, &(OldAddressUse { peer, protocol, port }, time)) in
            self.old_address_uses.range(keys)
        {
            entries.extend(get_old(peer).map(|address| OldAddressEntry {
                ends: [node_id, peer],
                address,
                reported_at: Some(time),
                ..build_entry(OldAddressKind::NewFlow, Some((protocol, port)))
            }));
        }
        entries.extend(self.list_listeners(node_id, common).into_iter().map(
            |Listener { protocol, port }| {
                build_entry(OldAddressKind::Listener, Some((protocol, port)))
            },
        ));
        let reason = self.find_unreported_reason(node, report, common);
        entries.extend(reason.map(|it| build_entry(OldAddressKind::Unreported(it), None)));
        // Any node may have peered and dialed in the lost history, and may not remember that.
        // A renumber that starts later may repeat one of that history.
        let recovery = common.members.recovery();
        if self.accept < recovery.first_generation()
            || recovery.is_within(OldAddressEntry::RECENT_USE_PERIOD, common.now())
        {
            entries.push(OldAddressEntry {
                reported_at: recovery.started_at(),
                ..build_entry(OldAddressKind::Unreported(UnreportedReason::LostHistory), None)
            });
        }
        entries
    }

    fn find_unreported_reason(
        &self,
        node: &Node,
        report: Option<&AddressReport>,
        common: &Common,
    ) -> Option<UnreportedReason> {
        let NodeId(index) = node.id();
        if !self.users.contains(index) {
            None
        } else if !node.release.capabilities.contains(Capability::FlowAddresses) {
            Some(UnreportedReason::OldRelease)
        } else if !common.members.reachable().contains(index) {
            Some(UnreportedReason::Offline)
        } else if self.unswitched.contains(index) {
            Some(UnreportedReason::NotSwitched)
        } else if !self.reported.contains(index) {
            Some(UnreportedReason::Pending)
        } else {
            report.filter(|it| it.omitted_flow_count > 0).map(|_| UnreportedReason::Truncated)
        }
    }

    /// Records that `node_id` now has `report`, or none.
    pub fn observe_report(
        &mut self,
        node_id: NodeId,
        report: Option<&AddressReport>,
        common: &Common,
    ) {
        let interface = report.and_then(|report| report.interface.as_ref());
        let addresses = common.members[node_id].record.addresses;
        if let Some(interface) = interface {
            self.services.observe_report(node_id, addresses, interface);
            self.update_listener_hold(node_id, common);
        }
        let route = report.filter(|it| it.generation >= self.accept && !self.is_reverting);
        let route = route.and_then(|it| it.device_route);
        // A device that is switched off or gets another gateway keeps its last result.
        if let Some(route @ (DeviceRoute::Present | DeviceRoute::Missing)) = route {
            match route == DeviceRoute::Missing {
                true => self.unrouted.insert(node_id.0),
                false => self.unrouted.remove(node_id.0),
            };
            self.update_listener_hold(node_id, common);
        }
        match interface.is_some_and(|it| it.has_unstored_range)
            || route == Some(DeviceRoute::Unchecked)
        {
            true => self.unstored.insert(node_id.0),
            false => self.unstored.remove(node_id.0),
        };
        // A report precedes the acknowledgement of any later wave, so that wave is still pending.
        let is_current = report.is_some_and(|report| {
            let mut later_waves = self.waves.iter().filter(|&&wave| wave > report.generation);
            later_waves.all(|&wave| !common.generations.get_pending(wave).contains(node_id.0))
        });
        match is_current {
            true => self.reported.insert(node_id.0),
            false => self.reported.remove(node_id.0),
        };
    }

    /// The programs of `successor` probably have the addresses that those of `replaced` had.
    pub fn transfer_old_address_uses(&mut self, replaced: NodeId, successor: NodeId) {
        let translate = |end| if end == replaced { successor } else { end };
        let uses = self.old_address_uses.clone();
        for (ends, &(old_use, time)) in
            uses.iter().filter(|(ends, _)| ends.0 == replaced || ends.1 == replaced)
        {
            self.old_address_uses.remove(ends);
            self.old_address_uses.insert(
                (translate(ends.0), translate(ends.1)),
                (OldAddressUse { peer: translate(ends.1), ..old_use }, time),
            );
        }
    }

    pub fn record_old_address_use(
        &mut self,
        source: NodeId,
        old_use: OldAddressUse,
        common: &Common,
    ) {
        let is_moving = match common.members[old_use.peer].record.addresses {
            Addresses::Switched { old, new } => old != new,
            // The report of a client that was offline can follow a revert.
            Addresses::Accepting { old, new } => old != new,
            Addresses::Single(_) | Addresses::Reverting { .. } => false,
        };
        if is_moving {
            self.old_address_uses.insert((source, old_use.peer), (old_use, common.now()));
        }
    }
}
