//! Keeps a retired address from another node while a kernel interface holds it (R24).

use std::net::Ipv4Addr;

use ceview_model::{AddressReport, FlowSummary, Generation, NodeId, Service};
use foldhash::HashMap;

use super::AddressReports;
use crate::Refusal;
use crate::address_pool::AddressPool;
use crate::common::Common;

/// An address that a kernel interface holds, or may hold.
#[derive(Clone, Copy)]
pub(crate) struct HeldAddress<'a> {
    pub address: Ipv4Addr,
    pub former_owner: NodeId,
    holder: NodeId,
    /// `None` if the holder has not listed all its flows since the retirement.
    flow: Option<&'a FlowSummary>,
}

impl HeldAddress<'_> {
    /// Refuses to give the address to the new node `name`.
    pub fn build_refusal(&self, name: &str, common: &Common) -> Refusal {
        let (address, usage) = (self.address, self.describe_use(common));
        Refusal::conflict(format!("{name} would get the retired address {address}, {usage}")).with_help(
            "choose another address, or wait until those flows have ended; a UDP flow ends after 3 \
             minutes of silence",
        )
    }

    /// Returns a clause that follows the address.
    pub fn describe_use(&self, common: &Common) -> String {
        let get_name = |node_id| common.members[node_id].name();
        let Some(&FlowSummary { peer, protocol, port, is_inbound, .. }) = self.flow else {
            return format!("and {} has not listed all its flows", get_name(self.holder));
        };
        let ends = if is_inbound { [peer, self.holder] } else { [self.holder, peer] };
        let ([client, server], service) =
            (ends.map(get_name), Service::format_port(protocol, port));
        format!("which a flow from {client} to {server} {service} uses")
    }
}

struct FormerAddress {
    address: Ipv4Addr,
    retired_at: Generation,
    /// `retired_at` is that of a later plan, because version 4 stored only the latest one.
    is_upper_bound: bool,
}

impl AddressReports {
    /// The list has duplicates, and also addresses that their owners still have.
    pub fn list_held_addresses(&self, pool: &AddressPool, common: &Common) -> Vec<HeldAddress<'_>> {
        let is_active = |NodeId(index)| common.members.active().contains(index);
        let mut held = Vec::new();
        let former_addresses =
            std::cell::LazyCell::new(|| self.index_former_addresses(pool, common));
        for (holder, report) in self.iter_kernel_nodes().filter(|&(id, _)| is_active(id)) {
            let mut add_address = |address, former_owner, flow| {
                held.push(HeldAddress { address, former_owner, holder, flow })
            };
            for flow in report.flows.iter().filter(|flow| is_active(flow.peer)) {
                add_address(flow.local, holder, Some(flow));
                add_address(flow.remote, flow.peer, Some(flow));
            }
            if covers_retirement(report, self.retired_at) {
                continue;
            }
            for owner in common.peerings.iter_peers(holder).chain([holder]) {
                let former = former_addresses.get(&owner).into_iter().flatten();
                for former in former.take_while(|it| !covers_retirement(report, it.retired_at)) {
                    // No report follows a retirement in which the holder has no part.
                    if !(former.is_upper_bound
                        && common.members.get_acked(holder) >= former.retired_at
                        && report.omitted_flow_count == 0)
                    {
                        add_address(former.address, owner, None);
                    }
                }
            }
        }
        held
    }

    /// Returns the former addresses of each node, newest first, with the generation that retired
    /// each. Omits the retirements that every active kernel interface has reported on.
    fn index_former_addresses(
        &self,
        pool: &AddressPool,
        common: &Common,
    ) -> HashMap<NodeId, Vec<FormerAddress>> {
        let reports =
            self.iter_kernel_nodes().filter(|(id, _)| common.members.active().contains(id.0));
        let oldest =
            reports.map(|(_, it)| it).min_by_key(|it| (it.omitted_flow_count == 0, it.generation));
        let mut owners = HashMap::from_iter(common.members.iter().map(|node| {
            // The retired plans lead to the address from before an open renumber.
            (node.record.addresses.original(), node.id())
        }));
        let generations = std::iter::once(&self.retired_at).chain(&self.earlier_retirements);
        let mut former_addresses: HashMap<_, Vec<_>> = HashMap::default();
        let mut later_generation = None;
        for ((_, plan), &generation) in pool.iter_retired_plans().rev().zip(generations) {
            let is_upper_bound = later_generation.replace(generation) == Some(generation);
            if oldest.is_none_or(|report| covers_retirement(report, generation)) {
                break;
            }
            let moves =
                plan.iter_moves().filter_map(|(old, new)| Some((old, owners.remove(&new)?)));
            for (old, owner) in Vec::from_iter(moves) {
                owners.insert(old, owner);
                former_addresses.entry(owner).or_default().push(FormerAddress {
                    address: old,
                    retired_at: generation,
                    is_upper_bound,
                });
            }
        }
        former_addresses
    }
}

/// Returns whether `report` lists every flow on an address that `generation` retired.
fn covers_retirement(report: &AddressReport, generation: Generation) -> bool {
    report.generation >= generation && report.omitted_flow_count == 0
}
