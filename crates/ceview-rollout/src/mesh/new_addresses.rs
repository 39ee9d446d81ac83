//! Chooses or validates the addresses of a new node, which has two during a renumber.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4};

use ceview_model::{Addresses, DependencyKind};
use ipnet::Ipv4Net;

use crate::address_pool::{AddressAllocator, validate_host};
use crate::renumber::Renumber;
use crate::{Behavior, Mesh, Refusal};

/// The allocators of one entry.
pub(super) struct Allocators {
    /// For the range of the mesh, which is the new one during a renumber.
    target: AddressAllocator,
    /// For the range that an open renumber leaves.
    old: AddressAllocator,
    controllers: BTreeSet<Ipv4Addr>,
}

impl Mesh {
    /// `excluded` has the networks in which no node gets an address automatically. Those in the new
    /// range of a renumber also exclude what an abort would turn them into.
    pub(super) fn create_allocators(&self, mut excluded: Vec<Ipv4Net>) -> Allocators {
        excluded.extend(self.list_orphaned_addresses());
        let has_exclusions = self.common.version.supports(Behavior::AddressExclusions);
        let mut local = self.list_local_networks();
        // A machine would lose a real resolver with the address of a node (R27).
        let resolvers = self.iter_all_resolvers().map(|(_, address)| Ipv4Net::from(address));
        if has_exclusions { &mut local } else { &mut excluded }
            .extend(BTreeSet::from_iter(resolvers));
        let controllers = self.list_controller_addresses();
        excluded.extend(controllers.iter().copied().map(Ipv4Net::from));
        let renumber = self.renumber.as_ref();
        let counterparts = excluded.iter().filter_map(|&it| renumber?.plan().find_old_network(it));
        let old_excluded = Vec::from_iter(counterparts.chain(excluded.iter().copied()));
        let [target, old] = [excluded, old_excluded]
            .map(|mut networks| {
                networks.extend(self.exclusions.iter_prefixes());
                networks
            })
            .map(|it| AddressAllocator::with_avoided(&it, &local, has_exclusions));
        Allocators { target, old, controllers }
    }

    /// Lists the parts of the mesh's ranges that a `--tun` node has on its own link (R27). They are
    /// only avoided, because one node could report the whole range.
    fn list_local_networks(&self) -> Vec<Ipv4Net> {
        use DependencyKind::{Endpoint, Gateway, Subnet};
        let reports = self.address_reports.iter_kernel_nodes();

        let dependencies =
            reports.flat_map(|(_, it)| &it.interface).flat_map(|it| &it.dependencies);
        let ranges = [self.get_range(), self.renumber.as_ref().map(|it| it.plan().old_range)];
        let is_part = |network: &Ipv4Net| {
            ranges.iter().flatten().any(|range| range != network && range.contains(network))
        };
        let local = dependencies.filter(|it| matches!(it.kind, Endpoint | Gateway | Subnet));
        local.map(|it| it.network).filter(is_part).collect()
    }

    /// Lists the controllers' addresses: the literal ones, and those that the leader or a `--tun` node
    /// has resolved (R27).
    fn list_controller_addresses(&self) -> BTreeSet<Ipv4Addr> {
        let literal = self.cluster.controllers.iter().flat_map(|it| it.parse::<SocketAddrV4>());
        let reports = self.address_reports.iter_kernel_nodes();
        let dependencies =
            reports.flat_map(|(_, it)| &it.interface).flat_map(|it| &it.dependencies);
        let resolved = dependencies.filter(|it| it.kind == DependencyKind::Controller);
        let mut addresses = BTreeSet::from_iter(literal.map(|it| *it.ip()));
        addresses.extend(self.controller_hosts.values().flatten());
        // An offline node's report can be outdated, so reports count only where they are needed.
        if self.cluster.controllers.iter().any(|it| it.parse::<SocketAddr>().is_err()) {
            addresses.extend(resolved.map(|it| it.network.addr()));
        }
        addresses
    }

    /// Skips the addresses that a lost history would have allocated next. Their nodes are unknown,
    /// but an application or a lost policy can still have them (R21).
    ///
    /// The search turns around, and so meets those only when the range is nearly full. After a recent
    /// restore, the addresses behind the cursor are lost ones too, so it skips ahead.
    pub(super) fn skip_lost_addresses(&mut self, has_recent_restore: bool) {
        if let Some(range) = self.get_range() {
            let allocators = self.create_allocators(self.list_named_nodes().networks);
            self.move_cursor(&allocators.target, range, has_recent_restore);
            if let Some(renumber) = self.renumber.as_ref().filter(|it| it.is_moving_all()) {
                self.move_cursor(&allocators.old, renumber.plan().old_range, has_recent_restore);
            }
        }
    }

    fn move_cursor(&mut self, allocator: &AddressAllocator, range: Ipv4Net, keeps_direction: bool) {
        let offset = self.get_skip_offset();
        match self.common.version.supports(Behavior::ReversedAllocation) && !keeps_direction {
            true => allocator.reverse_search(&mut self.addresses, range, offset),
            false => allocator.skip_unused(&mut self.addresses, range, offset),
        }
    }

    /// Makes `range` that of new nodes. A lost history may have moved to it too, and allocated there.
    pub(super) fn set_target_range(&mut self, range: Ipv4Net) {
        let is_new = self.get_range() != Some(range) && !self.addresses.has_cursor(range);
        self.addresses.set_range(range);
        if is_new && self.head().epoch > 0 {
            let allocators = self.create_allocators(self.list_named_nodes().networks);
            self.move_cursor(&allocators.target, range, false);
        }
    }

    /// Returns `requested` or a free address for the new node `name`. During a renumber of the whole
    /// mesh, it adds one in the old range, and the move to the plan.
    pub(super) fn choose_addresses(
        &mut self,
        name: &str,
        requested: Option<Ipv4Addr>,
        allocators: &mut Allocators,
    ) -> Result<Addresses, Refusal> {
        let range = self.addresses.get_range()?;
        let new = match requested {
            Some(address) => {
                self.validate_requested_address(range, address, name)?;
                if allocators.controllers.contains(&address) {
                    let message = format!("address {address} of {name} belongs to a controller");
                    return Err(Refusal::conflict(message));
                }
                self.exclusions.validate_address(address, name)?;
                address
            }
            None => (allocators.target.find_free(&mut self.addresses, range))
                .map_err(|refusal| self.attribute_withheld_addresses(refusal))?,
        };
        let Some(renumber) = self.renumber.as_mut().filter(|it| it.is_moving_all()) else {
            return Ok(Addresses::Single(new));
        };
        let pool = &mut self.addresses;
        // `new` is quarantined only if the operator has requested it or the range is full.
        let may_reuse = pool.is_quarantined(new);
        // A rule names the counterpart exactly if it names `new`, so `allocators.old` does not apply.
        let is_free = |&old: &Ipv4Addr| {
            pool.get_owner(old).is_none()
                && !allocators.controllers.contains(&old)
                && (may_reuse || !pool.is_quarantined(old))
                && !allocators.target.is_excluded(old)
        };
        let old = match renumber.plan().find_counterpart(new).filter(is_free) {
            Some(old) => old,
            None => allocators.old.find_free(pool, renumber.plan().old_range)?,
        };
        renumber.add_move(old, new);
        Ok(Addresses::Accepting { old, new })
    }

    fn validate_requested_address(
        &self,
        range: Ipv4Net,
        address: Ipv4Addr,
        name: &str,
    ) -> Result<(), Refusal> {
        validate_host(range, address, name)?;
        if let Some(owner) = self.addresses.get_owner(address) {
            let owner = self.common.members[owner].name();
            return Err(Refusal::conflict(format!(
                "address {address} of {name} belongs to {owner}"
            )));
        }
        if let Some(renumber) = self.get_open_move()
            && renumber.plan().get_new(address).or(renumber.plan().get_old(address)).is_some()
        {
            let id = renumber.id();
            let message = format!(
                "address {address} of {name} belongs to a removed node that change {id} moves"
            );
            return Err(Refusal::conflict(message)
                .with_help("choose another address, or wait until that change has ended"));
        }
        Ok(())
    }

    /// Lists the addresses of removed nodes that an open move within the range still translates. A
    /// new owner would take no part in it, so a rule for one of the two would pass to the other (R10).
    fn list_orphaned_addresses(&self) -> Vec<Ipv4Net> {
        let moves = self.get_open_move().into_iter().flat_map(|it| it.plan().iter_moves());
        let addresses = moves.flat_map(<[Ipv4Addr; 2]>::from);
        addresses.filter(|&it| self.addresses.get_owner(it).is_none()).map(Ipv4Net::from).collect()
    }

    /// Returns the open renumber if it moves nodes within the range, and reserves their addresses.
    fn get_open_move(&self) -> Option<&Renumber> {
        self.renumber.as_ref().filter(|renumber| {
            renumber.get_unretired_plan().is_some_and(|plan| plan.is_within_range())
        })
    }
}
