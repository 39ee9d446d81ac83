//! The reference model of renumbering: the address of each node under each address plan.

use std::net::Ipv4Addr;

use ipnet::Ipv4Net;

use crate::changes::Changes;
use crate::{Action, ChangeId, ChangeKind, ChangeState, History, NodeIndex, Timestamp};

struct Plan {
    /// The renumber that makes this plan, if it is not the initial one.
    change: Option<ChangeId>,
    range: Ipv4Net,
    /// The plan that this one replaces.
    parent: usize,
    /// Literals can refer to this plan from `valid_from` to `valid_until`.
    valid_from: Timestamp,
    valid_until: Timestamp,
    /// By node. `None` where the host offset does not fit.
    addresses: Vec<Option<Ipv4Addr>>,
}

/// The initial plan, and one for each renumber.
pub(crate) struct AddressPlans(Vec<Plan>);

fn keep_host_offset(address: Ipv4Addr, from: Ipv4Net, to: Ipv4Net) -> Option<Ipv4Addr> {
    let offset = address.to_bits() & from.hostmask().to_bits();
    let moved = Ipv4Addr::from_bits(to.network().to_bits() | offset);
    (offset <= to.hostmask().to_bits()).then_some(moved)
}

impl AddressPlans {
    pub fn build(history: &History, changes: &Changes) -> Self {
        let create_plan = |range, parent, valid_from| {
            let addresses = vec![None; history.nodes.len()];
            Plan { change: None, range, parent, valid_from, valid_until: Timestamp::MAX, addresses }
        };
        let mut plans = vec![create_plan(history.run.range, 0, Timestamp::MIN)];
        let mut current = 0;
        for change in changes.iter_kind(ChangeKind::Renumber) {
            let Action::Renumber { range, explicit_addresses, .. } = change.action else {
                continue;
            };
            let mut plan = create_plan(*range, current, change.requested_at);
            plan.change = Some(change.id);
            for &(node, address) in explicit_addresses {
                plan.addresses[node as usize] = Some(address);
            }
            if let Some(aborted_at) = change.find_time_of(ChangeState::Aborted) {
                plan.valid_until = aborted_at;
            } else {
                let completed_at = change.find_time_of(ChangeState::Complete);
                plans[current].valid_until = completed_at.unwrap_or(Timestamp::MAX);
                current = plans.len();
            }
            plans.push(plan);
        }
        let mut plans = Self(plans);
        for (index, node) in history.nodes.iter().enumerate() {
            plans.add_node(index, node.get_declaration().address, node.declared_at);
        }
        plans
    }

    /// Derives the node's address in every plan from the one that it was declared with.
    fn add_node(&mut self, node: usize, address: Ipv4Addr, declared_at: Timestamp) {
        let is_in_plan =
            |plan: &Plan| plan.valid_from <= declared_at && plan.range.contains(&address);
        let own_plan = self.0.iter().rposition(is_in_plan).unwrap_or(0);
        self.0[0].addresses[node] =
            keep_host_offset(address, self.0[own_plan].range, self.0[0].range);
        self.0[own_plan].addresses[node] = Some(address);
        for index in 1..self.0.len() {
            let (plan, parent) = (&self.0[index], &self.0[self.0[index].parent]);
            let kept = parent.addresses[node]
                .and_then(|address| keep_host_offset(address, parent.range, plan.range));
            self.0[index].addresses[node] = plan.addresses[node].or(kept);
        }
    }

    /// Lists the plans that a policy can refer to if it is submitted between `from` and `to`.
    pub fn list_valid(&self, from: Timestamp, to: Timestamp) -> Vec<usize> {
        let is_valid = |plan: &Plan| plan.valid_from <= to && from <= plan.valid_until;
        (0..self.0.len()).filter(|&index| is_valid(&self.0[index])).collect()
    }

    /// Lists the nodes that have an address in `network` under one of `plans`.
    pub fn select_nodes(&self, network: Ipv4Net, plans: &[usize]) -> Vec<NodeIndex> {
        let is_selected = |&node: &NodeIndex| {
            let mut addresses =
                plans.iter().filter_map(|&plan| self.0[plan].addresses[node as usize]);
            addresses.any(|address| network.contains(&address))
        };
        (0..self.0[0].addresses.len() as NodeIndex).filter(is_selected).collect()
    }

    /// Lists the nodes whose address the renumber `change` replaces.
    pub fn list_moved_nodes(&self, change: ChangeId) -> Vec<NodeIndex> {
        let plan = &self.0[self.find_plan(change)];
        let pairs = plan.addresses.iter().zip(&self.0[plan.parent].addresses);
        (0..).zip(pairs).filter(|(_, (new, old))| new != old).map(|(node, _)| node).collect()
    }

    /// Returns whether `node` gets `address` from the renumber `change`, or from its abort if
    /// `is_undone`, or from a later renumber that was requested by `time`.
    pub fn is_planned(
        &self,
        change: ChangeId,
        is_undone: bool,
        node: NodeIndex,
        address: Ipv4Addr,
        time: Timestamp,
    ) -> bool {
        let index = self.find_plan(change);
        let own = &self.0[if is_undone { self.0[index].parent } else { index }];
        let later = self.0[index + 1..].iter().filter(|plan| plan.valid_from <= time);
        later.chain([own]).any(|plan| plan.addresses[node as usize] == Some(address))
    }

    fn find_plan(&self, change: ChangeId) -> usize {
        self.0
            .iter()
            .position(|plan| plan.change == Some(change))
            .expect("each renumber has a plan")
    }
}
