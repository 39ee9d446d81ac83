//! Decides which addresses and routes the kernel interface has (R14, R24, R27). It does no I/O.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use ceview_model::{Addresses, FlowSummary, iter_supernets};
use ipnet::Ipv4Net;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Target {
    /// Into the interface. New connections get `source` as their local address.
    Tunnel { source: Ipv4Addr },
    /// By the machine's own routes.
    Underlay,
    /// Nowhere: a program gets `EACCES`.
    Prohibited,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Configuration {
    pub addresses: BTreeSet<Ipv4Addr>,
    pub routes: BTreeMap<Ipv4Net, Target>,
    /// These networks are unreachable while the interface is down or gone.
    pub fallbacks: BTreeSet<Ipv4Net>,
}

/// Which network each address belongs to.
#[derive(Clone, Copy)]
pub struct AddressSpace<'a> {
    /// They include the retired ones, whose packets the node refuses.
    pub ranges: &'a [Ipv4Net],
    /// A program that had used one of these `ranges` would send it in clear text after a reboot.
    pub unstored_ranges: &'a [Ipv4Net],
    pub exclusions: &'a BTreeSet<Ipv4Net>,
}

impl Configuration {
    /// `flows` keep their addresses. They and `peer_addresses` enter the tunnel even in an exclusion,
    /// which can be newer than the view.
    pub fn plan(
        own: Addresses,
        AddressSpace { ranges, unstored_ranges, exclusions }: AddressSpace<'_>,
        peer_addresses: impl Iterator<Item = Ipv4Addr>,
        flows: &[FlowSummary],
    ) -> Self {
        let mut plan = Self { addresses: own.iter().collect(), ..Self::default() };
        for &range in ranges {
            // The old range is reached from the old address, also after the switch.
            let is_old_range = range.contains(&own.original()) && !range.contains(&own.active());
            let source = if is_old_range { own.original() } else { own.active() };
            let is_stored = !unstored_ranges.contains(&range);
            let target = if is_stored { Target::Tunnel { source } } else { Target::Prohibited };
            plan.routes.insert(range, target);
        }
        let range_routes = plan.clone();
        for &range in ranges {
            let inner = exclusions.iter().filter(|it| range.contains(*it));
            let is_covered = iter_supernets(range).any(|it| exclusions.contains(&it));
            let outside = inner.copied().chain(is_covered.then_some(range));
            plan.routes.extend(outside.map(|network| (network, Target::Underlay)));
        }
        if plan != range_routes {
            for address in peer_addresses {
                if let Some(target) = range_routes.find_target(address)
                    && !plan.is_routed(address)
                {
                    plan.routes.insert(address.into(), target);
                }
            }
        }
        for flow in flows {
            plan.addresses.insert(flow.local);
            let is_current = |range: &Ipv4Net| own.iter().any(|it| range.contains(&it));
            let is_retired = !ranges.iter().any(|it| it.contains(&flow.remote) && is_current(it));
            if is_retired || !plan.is_routed(flow.remote) {
                plan.routes.insert(flow.remote.into(), Target::Tunnel { source: flow.local });
            }
        }
        let mesh_routes = plan.routes.iter().filter(|&(_, &target)| target != Target::Underlay);
        plan.fallbacks = mesh_routes.map(|(&network, _)| network).collect();
        plan
    }

    /// Keeps the retired `address` of `installed`, and the host routes on which it is the source.
    pub fn keep_address(&mut self, address: Ipv4Addr, installed: &Self) {
        self.addresses.insert(address);
        for (&network, &target) in &installed.routes {
            if target == (Target::Tunnel { source: address })
                && network.prefix_len() == network.max_prefix_len()
                && self.find_target(network.addr()).is_none()
            {
                self.routes.insert(network, target);
                self.fallbacks.insert(network);
            }
        }
    }

    /// Returns whether packets for `address` stay off the machine's other networks.
    pub fn is_routed(&self, address: Ipv4Addr) -> bool {
        self.find_target(address).is_some_and(|target| target != Target::Underlay)
    }

    /// Returns whether packets for `address` enter the interface.
    pub fn reaches_peer(&self, address: Ipv4Addr) -> bool {
        matches!(self.find_target(address), Some(Target::Tunnel { .. }))
            && !self.addresses.contains(&address)
    }

    /// Returns, in ascending order, each address at which [`Self::is_routed`] changes its result.
    pub fn list_boundaries(&self) -> Vec<Ipv4Addr> {
        let get_next = |network: &Ipv4Net| network.broadcast().to_bits().checked_add(1);
        let ends = self.routes.keys().filter_map(get_next).map(Ipv4Addr::from_bits);
        let candidates = BTreeSet::from_iter(self.routes.keys().map(Ipv4Net::network).chain(ends));
        let mut is_inside = false;
        let is_boundary = |&address: &Ipv4Addr| {
            std::mem::replace(&mut is_inside, self.is_routed(address)) != is_inside
        };
        candidates.into_iter().filter(is_boundary).collect()
    }

    /// Returns the target of the longest prefix that contains `address`.
    fn find_target(&self, address: Ipv4Addr) -> Option<Target> {
        iter_supernets(address.into()).find_map(|prefix| self.routes.get(&prefix).copied())
    }
}

#[cfg(test)]
mod tests {
    use ceview_model::{NodeId, UDP};

    use super::*;

    const OLD: Ipv4Addr = Ipv4Addr::new(10, 10, 0, 1);
    const NEW: Ipv4Addr = Ipv4Addr::new(100, 64, 0, 1);
    const FROM_OLD: Option<Target> = Some(Target::Tunnel { source: OLD });
    const FROM_NEW: Option<Target> = Some(Target::Tunnel { source: NEW });

    fn build_plan(own: Addresses, flows: &[FlowSummary], exclusions: &[&str]) -> Configuration {
        let ranges = ["10.10.0.0/16", "100.64.0.0/10"].map(|text| text.parse().unwrap());
        let exclusions = exclusions.iter().map(|text| text.parse().unwrap()).collect();
        let space = AddressSpace { ranges: &ranges, unstored_ranges: &[], exclusions: &exclusions };
        Configuration::plan(own, space, [Ipv4Addr::new(100, 64, 5, 2)].into_iter(), flows)
    }

    fn assert_targets(plan: &Configuration, test_cases: &[(&str, Option<Target>)]) {
        for &(address, expected) in test_cases {
            assert_eq!(plan.find_target(address.parse().unwrap()), expected, "address={address}");
        }
    }

    #[test]
    fn each_step_selects_its_source_for_each_range() {
        let (old, new) = (OLD, NEW);
        for (own, to_old, to_new) in [
            (Addresses::Single(old), FROM_OLD, FROM_OLD),
            (Addresses::Accepting { old, new }, FROM_OLD, FROM_OLD),
            (Addresses::Switched { old, new }, FROM_OLD, FROM_NEW),
            (Addresses::Reverting { old, new }, FROM_OLD, FROM_OLD),
            (Addresses::Single(new), FROM_NEW, FROM_NEW),
        ] {
            let plan = build_plan(own, &[], &[]);
            assert_targets(&plan, &[("10.10.9.9", to_old), ("100.64.9.9", to_new)]);
        }
    }

    #[test]
    fn a_flow_keeps_only_its_own_retired_addresses() {
        let (local, remote) = (OLD, Ipv4Addr::new(10, 10, 5, 2));
        let flow = FlowSummary {
            is_inbound: true,
            peer: NodeId(1),
            protocol: UDP,
            port: 514,
            local,
            remote,
        };
        let plan = build_plan(Addresses::Single(NEW), &[flow], &[]);
        assert_eq!(plan.addresses, [OLD, NEW].into());
        assert_targets(&plan, &[("10.10.5.2", FROM_OLD), ("10.10.5.3", FROM_NEW)]);
        assert!(plan.fallbacks.contains(&remote.into()));
    }

    #[test]
    fn only_exclusions_stay_outside_the_tunnel() {
        let exclusions = ["100.64.5.0/24", "100.100.0.53/32", "10.0.0.0/8", "192.168.0.0/16"];
        let test_cases = [
            ("100.64.5.2", FROM_NEW),
            ("100.64.5.3", Some(Target::Underlay)),
            ("100.100.0.53", Some(Target::Underlay)),
            ("100.64.6.1", FROM_NEW),
            ("10.10.0.9", Some(Target::Underlay)),
            ("192.168.0.1", None),
        ];
        assert_targets(&build_plan(Addresses::Single(NEW), &[], &exclusions), &test_cases);
    }

    #[test]
    fn an_unstored_range_is_prohibited() {
        let ranges = ["10.10.0.0/16", "100.64.0.0/10"].map(|text| text.parse().unwrap());
        let exclusions = &BTreeSet::new();
        let space = AddressSpace { ranges: &ranges, unstored_ranges: &ranges[1..], exclusions };
        let own = Addresses::Accepting { old: OLD, new: NEW };
        let plan = Configuration::plan(own, space, std::iter::empty(), &[]);
        assert_targets(&plan, &[("10.10.0.9", FROM_OLD), ("100.64.0.9", Some(Target::Prohibited))]);
        assert!(plan.fallbacks.contains(&ranges[1]));
    }

    #[test]
    fn boundaries_enclose_exactly_the_routed_addresses() {
        let plan = build_plan(Addresses::Single(NEW), &[], &["100.64.5.0/24"]);
        let expected = "10.10.0.0 10.11.0.0 100.64.0.0 100.64.5.0 100.64.5.2 100.64.5.3 100.64.6.0 100.128.0.0";
        let boundaries = plan.list_boundaries().into_iter().map(|address| address.to_string());
        assert_eq!(Vec::from_iter(boundaries).join(" "), expected);
    }
}
