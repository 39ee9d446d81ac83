//! Keeps a retired address from another node while a kernel interface holds it (R24).

use std::net::Ipv4Addr;

use ceview_model::{FlowSummary, NodeId, Service};

use super::AddressReports;
use crate::common::Common;
use crate::{AddressPlan, Refusal};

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

impl AddressReports {
    /// `previous_plan` is that of the latest retirement. The list has duplicates, and also
    /// addresses that their owners still have.
    pub fn list_held_addresses(
        &self,
        previous_plan: Option<&AddressPlan>,
        common: &Common,
    ) -> Vec<HeldAddress<'_>> {
        let is_active = |NodeId(index)| common.members.active().contains(index);
        let mut held = Vec::new();
        for (holder, report) in self.iter_kernel_nodes().filter(|&(id, _)| is_active(id)) {
            let mut add_address = |address, former_owner, flow| {
                held.push(HeldAddress { address, former_owner, holder, flow })
            };
            for flow in report.flows.iter().filter(|flow| is_active(flow.peer)) {
                add_address(flow.local, holder, Some(flow));
                add_address(flow.remote, flow.peer, Some(flow));
            }
            let is_complete =
                report.generation >= self.retired_at && report.omitted_flow_count == 0;
            let Some(plan) = previous_plan.filter(|_| !is_complete) else { continue };
            for owner in common.peerings.iter_peers(holder).chain([holder]) {
                if let Some(retired) = plan.get_old(common.members[owner].record.addresses.target())
                {
                    add_address(retired, owner, None);
                }
            }
        }
        held
    }
}
