//! The addresses that a kernel interface keeps off the machine's other networks (R27).

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::Arc;

use ceview_model::{Addresses, Exclusions};
use ipnet::Ipv4Net;

use super::ControlClient;

impl ControlClient {
    /// Returns the ranges of the mesh, including the retired and lost ones that are not released.
    pub fn get_ranges(&self) -> &[Ipv4Net] {
        &self.ranges
    }

    /// Lists the ranges that the node would not know after a reboot without a controller.
    pub fn list_unstored_ranges(&self) -> Vec<Ipv4Net> {
        self.ranges.iter().copied().filter(|&range| !self.is_range_stored(range)).collect()
    }

    fn is_range_stored(&self, range: Ipv4Net) -> bool {
        self.persistence.stored_ranges.iter().any(|stored| stored.contains(&range))
    }

    /// Returns `None` until a controller with state version 6 has sent the exclusions.
    pub fn get_exclusions(&self) -> Option<&Arc<Exclusions>> {
        self.exclusions.as_ref()
    }

    /// Returns the revision of the exclusions, or 0 while the disk has one that is withdrawn.
    pub fn get_stored_exclusion_revision(&self) -> u64 {
        let both = self.exclusions.as_ref().zip(self.persistence.stored_exclusions.as_ref());
        both.filter(|(current, stored)| stored.prefixes.is_subset(&current.prefixes))
            .map_or(0, |(current, _)| current.revision)
    }

    /// A withdrawal waits only for kernel interfaces, so any other node stores no prefix. Its first
    /// start with `--tun` could otherwise use an exclusion in which a node has an address by then.
    pub(super) fn get_storable_exclusions(&self) -> Option<Arc<Exclusions>> {
        self.exclusions.clone().map(|it| if self.has_interface { it } else { Arc::default() })
    }

    /// Returns whether the exclusions changed.
    pub(super) fn apply_exclusions(&mut self, exclusions: Arc<Exclusions>) -> bool {
        let is_changed = self.exclusions.replace(exclusions) != self.exclusions;
        self.are_exclusions_current = true;
        self.node_resolvers.clear();
        if self.get_storable_exclusions() != self.persistence.written_exclusions {
            self.persistence.mark_header_dirty();
        }
        is_changed
    }

    /// Returns the machine's resolvers that are or were nodes.
    pub fn get_node_resolvers(&self) -> &BTreeSet<Ipv4Addr> {
        &self.node_resolvers
    }

    /// Sets whether a kernel interface has yet to install its routes and report its listeners.
    /// Nothing is acknowledged meanwhile (R25).
    pub fn set_awaits_interface(&mut self, awaits_interface: bool) {
        self.awaits_interface = awaits_interface;
        self.has_interface_report |= self.has_interface && !awaits_interface;
        self.has_interface |= awaits_interface;
    }

    /// Returns whether `address` is news to a node that has no exclusions yet.
    pub(super) fn add_node_resolver(&mut self, address: Ipv4Addr) -> bool {
        let is_new = self.exclusions.is_none() && self.node_resolvers.insert(address);
        if is_new {
            self.persistence.mark_header_dirty();
        }
        is_new
    }

    /// Takes the `networks` that an earlier run routed for lost ranges, if this run has enrolled in a
    /// restored cluster. The directory that knew them was emptied for that enrollment.
    pub fn inherit_ranges(&mut self, networks: BTreeSet<Ipv4Net>) {
        let Some(released) = self.released_at_enrollment.take() else { return };
        for network in networks.into_iter().filter(|it| it.prefix_len() < it.max_prefix_len()) {
            if !self.ranges.contains(&network) && !released.contains(&network) {
                self.lost_ranges.insert(network);
                self.ranges = self.ranges.iter().copied().chain([network]).collect();
                self.persistence.mark_header_dirty();
            }
        }
    }

    /// Keeps the lost ranges, and that of an address which only the backlog will retire. Keeps all
    /// until the controller's epoch is known. Returns whether the stored ranges changed.
    pub(super) fn apply_ranges(&mut self, ranges: &[Ipv4Net]) -> bool {
        self.forget_lost_ranges(ranges);
        let addresses = self.view().into_iter().flat_map(|view| view.local.addresses.iter());
        let uncovered =
            Vec::from_iter(addresses.filter(|it| !ranges.iter().any(|range| range.contains(it))));
        let kept = self.ranges.iter().filter(|range| {
            !self.is_established()
                || self.lost_ranges.contains(range)
                || uncovered.iter().any(|it| range.contains(it))
        });
        let ranges: Arc<[_]> =
            kept.filter(|it| !ranges.contains(it)).chain(ranges).copied().collect();
        let is_changed = std::mem::replace(&mut self.ranges, ranges) != self.ranges;
        if is_changed {
            self.persistence.mark_header_dirty();
        }
        is_changed
    }

    /// Leaves it to the controllers whether `ranges` are routed.
    pub(super) fn forget_lost_ranges(&mut self, ranges: &[Ipv4Net]) {
        if self.lost_ranges.extract_if(.., |range| ranges.contains(range)).count() > 0 {
            self.persistence.mark_header_dirty();
        }
    }

    /// Returns whether a reboot without a controller would send the range of a new renumber in clear
    /// text, if the node has a kernel interface.
    pub fn has_unstored_range(&self) -> bool {
        let Some(Addresses::Accepting { new, .. }) = self.view().map(|view| view.local.addresses)
        else {
            return false;
        };
        // A stored range that has the node's address can be only a part of the new one.
        let ranges = self.ranges.iter().copied().filter(|range| range.contains(&new));
        ranges.chain([new.into()]).any(|range| !self.is_range_stored(range))
    }
}
