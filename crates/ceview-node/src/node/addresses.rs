//! What a kernel interface needs from its node, and what it reports through it (R24, R25).

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ceview_model::control::{PeerTarget, PeeringRefusal};
use ceview_model::{FlowSummary, InterfaceReport, ViewChange};
use ceview_tunnel::{OldFlowScan, Output};
use smol_str::SmolStr;

use super::Node;
use crate::suspend::Now;

const BASE_NEW_OWNER_TIMEOUT: Duration = Duration::from_millis(500);

impl Node {
    /// How long a first contact waits for a controller. Longer than a failover from a silent leader.
    pub const LOOKUP_TIMEOUT: Duration = Duration::from_secs(8);

    /// Describes the node's kernel interface. After a step of its own renumber, the caller does so
    /// or calls [`Self::await_interface_report`] before it polls for messages.
    pub fn set_interface_report(&mut self, interface: InterfaceReport, now: Instant) {
        let has_unstored_range = self.client.has_unstored_range();
        self.address_reporter
            .set_interface(InterfaceReport { has_unstored_range, ..interface }, now);
        self.client.set_awaits_interface(false);
    }

    /// States which `prefixes` the routes of a former kernel interface keep outside the tunnel.
    pub fn set_former_exclusions(&mut self, prefixes: BTreeSet<ipnet::Ipv4Net>, now: Instant) {
        self.address_reporter.set_former_exclusions(prefixes, now);
    }

    /// Adds `flows`, which stay within the machine, to the node's address reports.
    pub fn set_local_flows(&mut self, flows: &BTreeSet<FlowSummary>, now: Instant) {
        self.address_reporter.set_local_flows(flows, now);
    }

    /// Withholds acknowledgements and address reports until [`Self::set_interface_report`].
    pub fn await_interface_report(&mut self) {
        self.client.set_awaits_interface(true);
    }

    /// See [`crate::ControlClient::inherit_ranges`].
    pub fn inherit_ranges(&mut self, networks: BTreeSet<ipnet::Ipv4Net>) {
        self.client.inherit_ranges(networks);
    }

    /// Makes the node report that it is failing, until `error` is `None` (R27).
    pub fn set_address_collision(&mut self, error: Option<SmolStr>) {
        self.client.address_collision = error;
    }

    /// Returns the flows that hold a replaced address. `scan` must be newer than the last step of a
    /// renumber.
    pub fn list_old_flows(&self, scan: Option<OldFlowScan>, now: Instant) -> Vec<FlowSummary> {
        let (Some(data_plane), Some(view)) = (&self.data_plane, self.client.view()) else {
            return Vec::new();
        };
        data_plane.list_old_flows(scan, view, now)
    }

    /// Ends those of `flows` whose address has a new owner, and moves them to the result.
    pub fn remove_ambiguous_flows(
        &mut self,
        flows: &mut Vec<FlowSummary>,
        now: Instant,
    ) -> Vec<FlowSummary> {
        let (Some(data_plane), Some(view)) = (&mut self.data_plane, self.client.view()) else {
            return Vec::new();
        };
        data_plane.remove_ambiguous_flows(view, flows, now)
    }

    /// Returns whether `address` is retired at this node's generation. A later renumber can return
    /// to its range.
    pub fn is_retired(&self, address: Ipv4Addr) -> bool {
        self.data_plane.as_ref().is_some_and(|plane| plane.is_retired(address))
            || self.is_in_retired_range(address)
    }

    /// Returns how long a controller has to respond before an address that [`Self::is_retired`] is refused.
    pub fn get_new_owner_timeout(&self) -> Duration {
        let round_trip_time = self.link.get_end_to_end_round_trip();
        BASE_NEW_OWNER_TIMEOUT + 2 * round_trip_time.unwrap_or_default()
    }

    /// Returns whether a controller with a leader has reported its head after `time`.
    pub fn is_served_since(&self, time: Instant) -> bool {
        self.link.is_served_since(time)
    }

    fn is_in_retired_range(&self, address: Ipv4Addr) -> bool {
        self.client.view().is_some()
            && self.client.get_ranges().iter().any(|range| range.contains(&address))
            && !self.is_in_current_range(address)
    }

    fn is_in_current_range(&self, address: Ipv4Addr) -> bool {
        let Some(view) = self.client.view() else { return false };
        // A node has an address in every range that is in use.
        let mut ranges = self.client.get_ranges().iter().filter(|range| range.contains(&address));
        ranges.any(|range| view.local.addresses.iter().any(|own| range.contains(&own)))
    }

    /// Forgets the addresses that `change` has retired within a current range. A node that is no peer
    /// can get one without any update for this node, so a controller has to be asked first.
    pub(super) fn forget_reusable_addresses(&mut self, change: &ViewChange) {
        let records = change.previous_records.values().flatten();
        for address in records.flat_map(|record| record.addresses.iter()) {
            if self.is_in_current_range(address)
                && let Some(plane) = self.data_plane.as_mut().filter(|it| it.is_retired(address))
            {
                plane.forget_retired_address(address);
                self.released_addresses.insert(address);
            }
        }
        let Some(view) = self.client.view() else { return };
        let records = change.previous_records.keys().filter_map(|&id| view.get_record(id));
        for address in records.flat_map(|record| record.addresses.iter()) {
            self.released_addresses.remove(&address);
        }
    }

    /// Returns whether `address` counts as retired if no controller answers in [`Self::LOOKUP_TIMEOUT`].
    pub fn is_address_released(&self, address: Ipv4Addr) -> bool {
        self.released_addresses.contains(&address)
    }

    /// Requests the peering for which the data plane holds packets to `address`.
    pub(super) fn request_address_owner(&mut self, address: Ipv4Addr, now: Instant) {
        self.client.request_peering(PeerTarget::Address(address));
        let deadline = match self.is_in_retired_range(address) {
            true => now + self.get_new_owner_timeout(),
            false if self.is_address_released(address) => now + Self::LOOKUP_TIMEOUT,
            false => return,
        };
        let index = self.retired_requests.partition_point(|&(other, _)| other <= deadline);
        self.retired_requests.insert(index, (deadline, address));
    }

    /// Refuses the packets that still wait for an owner in a retired range, as a controller would.
    pub(super) fn expire_retired_requests(&mut self, now: Now, output: &mut Output) {
        while let Some((_, address)) = self.retired_requests.pop_front_if(|it| it.0 <= now.instant)
        {
            if self.is_in_retired_range(address) || self.is_address_released(address) {
                self.run_data_plane(now, output, |plane, context| {
                    plane.handle_peering_refusal(context, address, PeeringRefusal::AddressRetired)
                });
            }
        }
    }

    pub(super) fn update_address_report(&mut self, now: Instant) {
        if let (Some(data_plane), Some(view)) = (&mut self.data_plane, self.client.view())
            && !self.client.awaits_interface
        {
            if data_plane.take_has_new_fallback() {
                self.address_reporter.handle_new_fallback(view, now);
            }
            let exclusions = self.client.get_exclusions().map(|it| &**it);
            self.address_reporter.report_former_interface(exclusions, now);
            self.address_reporter.set_unstored_range(self.client.has_unstored_range(), now);
            self.address_reporter.omits_legacy_report = self.client.is_retirement_lost();
            self.address_reporter.handle_timeout(view, data_plane, now);
        }
    }
}
