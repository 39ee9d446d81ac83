//! Adds and withdraws exclusions, and tells the nodes (R27).

use std::collections::BTreeSet;
use std::net::Ipv4Addr;

use ceview_model::{Capability, InterfaceReport};
use ipnet::Ipv4Net;

use crate::events::format_examples;
use crate::exclusions::MAX_EXCLUSION_COUNT;
use crate::{Behavior, ExclusionOrigin, ExclusionState, Mesh, Node, Notice, Observer, Refusal};

impl Mesh {
    pub fn iter_exclusions(&self) -> impl Iterator<Item = (Ipv4Net, ExclusionState)> {
        self.exclusions.iter()
    }

    pub fn is_excluded(&self, address: Ipv4Addr) -> bool {
        self.exclusions.is_excluded(address.into())
    }

    /// Iterates over the members with a kernel interface, each with its report.
    pub(super) fn iter_interfaces(&self) -> impl Iterator<Item = (&Node, &InterfaceReport)> {
        self.address_reports.iter_kernel_nodes().filter_map(|(node_id, report)| {
            self.get_node(node_id).filter(|node| node.is_member()).zip(report.interface.as_ref())
        })
    }

    /// Iterates over the nodes that may still route an exclusion that `revision` has withdrawn.
    pub fn iter_nodes_behind_exclusions(&self, revision: u64) -> impl Iterator<Item = &Node> {
        self.iter_interfaces().filter(move |it| it.1.exclusion_revision < revision).map(|it| it.0)
    }

    /// Iterates over the nodes with a kernel interface whose agent ignores exclusions.
    pub fn iter_nodes_without_exclusions(&self) -> impl Iterator<Item = &Node> {
        let nodes = self.iter_interfaces().map(|it| it.0);
        nodes.filter(|node| !node.release.capabilities.contains(Capability::Exclusions))
    }

    /// Returns whether every kernel interface keeps a controller's address outside the tunnel.
    pub fn are_controllers_excluded(&self) -> bool {
        self.common.version.supports(Behavior::AddressExclusions)
            && self.iter_nodes_without_exclusions().next().is_none()
    }

    /// Iterates over the addresses in `network` that nodes have, each with its node.
    pub fn iter_address_owners(&self, network: Ipv4Net) -> impl Iterator<Item = (Ipv4Addr, &Node)> {
        self.addresses.iter_owners(network).map(|(address, id)| (address, &self.common.members[id]))
    }

    /// Returns an address in `network` that a node has had, and that programs may still dial.
    pub fn find_former_address(&self, network: Ipv4Net) -> Option<Ipv4Addr> {
        self.addresses.find_former_address(network)
    }

    /// Returns the message for the audit log.
    pub(super) fn exclude_prefixes(
        &mut self,
        prefixes: &[Ipv4Net],
        observer: &mut dyn Observer,
    ) -> Result<String, Refusal> {
        validate_prefixes(prefixes)?;
        prefixes.iter().try_for_each(|&prefix| self.validate_exclusion(prefix))?;
        let all = self.exclusions.iter_prefixes().chain(prefixes.iter().copied());
        let count = BTreeSet::from_iter(all).len();
        if count > MAX_EXCLUSION_COUNT {
            let message = format!(
                "the mesh would have {count} exclusions, and the limit is {MAX_EXCLUSION_COUNT}"
            );
            return Err(Refusal::conflict(message).with_help(
                "exclude larger prefixes, or move to another range with `ceview renumber`",
            ));
        }
        prefixes.iter().for_each(|&it| self.exclusions.insert(it, ExclusionOrigin::Operator));
        self.refresh_exclusions(observer);
        Ok(format!("exclude {} from the mesh", join_prefixes(prefixes)))
    }

    pub(super) fn validate_exclusion(&self, prefix: Ipv4Net) -> Result<(), Refusal> {
        if let Some(range) = self.list_active_ranges().iter().find(|&it| prefix.contains(it)) {
            let message = format!("cannot exclude {prefix}: it contains the mesh's range {range}");
            return Err(Refusal::conflict(message)
                .with_help("move the mesh to another range with `ceview renumber`"));
        }
        let owners = self.iter_address_owners(prefix);
        let owners =
            Vec::from_iter(owners.map(|(address, it)| format!("{} has {address}", it.name())));
        if owners.is_empty() {
            return Ok(());
        }
        let message = format!("cannot exclude {prefix}: {}", format_examples(owners.iter(), ", "));
        Err(Refusal::conflict(message).with_help(
            "move those nodes with `ceview renumber --node NAME=ADDRESS`, or exclude a smaller prefix",
        ))
    }

    /// Returns the message for the audit log.
    pub(super) fn withdraw_exclusions(
        &mut self,
        prefixes: &[Ipv4Net],
        observer: &mut dyn Observer,
    ) -> Result<String, Refusal> {
        validate_prefixes(prefixes)?;
        for &prefix in prefixes {
            let refusal = match self.exclusions.get_state(prefix) {
                Some(ExclusionState::Active(ExclusionOrigin::Controller)) => {
                    Refusal::conflict(format!("{prefix} is the address of a controller"))
                }
                Some(ExclusionState::Active(_)) => continue,
                Some(ExclusionState::Withdrawn { .. }) => {
                    Refusal::conflict(format!("the exclusion of {prefix} is already withdrawn"))
                }
                None => Refusal::not_found(match self.exclusions.find_prefix(prefix) {
                    Some(whole) => format!("{prefix} is not an exclusion, but a part of {whole}"),
                    None => format!("{prefix} is not an exclusion"),
                }),
            };
            return Err(refusal.with_help("`ceview range exclusions` lists them"));
        }
        prefixes.iter().for_each(|&prefix| self.exclusions.withdraw(prefix));
        self.refresh_exclusions(observer);
        Ok(format!("withdraw the exclusion of {}", join_prefixes(prefixes)))
    }

    /// Follows the controllers' addresses, the ranges and the nodes' reports, and announces the result.
    /// An address of a controller that a node has stays that node's.
    pub(super) fn refresh_exclusions(&mut self, observer: &mut dyn Observer) {
        if !self.common.version.supports(Behavior::AddressExclusions) {
            return;
        }
        let hosts = self.controller_hosts.values().flatten().copied();
        let unowned = hosts.filter(|&it| self.addresses.get_owner(it).is_none());
        let mut table = self.exclusions.clone();
        table.set_controller_prefixes(&unowned.map(Ipv4Net::from).collect());
        let is_changed = table.update_announcement(&self.list_ranges());
        let revisions = self.iter_interfaces().map(|(_, report)| report.exclusion_revision);
        let min_revision = std::cell::LazyCell::new(move || revisions.min());
        table.delete_withdrawn(|revision| min_revision.is_none_or(|min| min >= revision));
        drop(min_revision);
        self.exclusions = table;
        if is_changed {
            let notice = Notice::Exclusions(self.exclusions.get_announced().clone());
            observer.notify_all(&self.common.members.list_members(), notice);
        }
    }
}

fn validate_prefixes(prefixes: &[Ipv4Net]) -> Result<(), Refusal> {
    match prefixes.iter().find(|&&prefix| prefix != prefix.trunc()) {
        Some(prefix) => Err(Refusal::invalid(format!("prefix {prefix} has host bits set"))
            .with_help(format!("use {}, or {} for one address", prefix.trunc(), prefix.addr()))),
        None if (1..=MAX_EXCLUSION_COUNT).contains(&prefixes.len()) => Ok(()),
        None => Err(Refusal::invalid(format!(
            "the request has {} prefixes, and needs 1 to {MAX_EXCLUSION_COUNT}",
            prefixes.len()
        ))),
    }
}

fn join_prefixes(prefixes: &[Ipv4Net]) -> String {
    Vec::from_iter(prefixes.iter().map(Ipv4Net::to_string)).join(", ")
}
