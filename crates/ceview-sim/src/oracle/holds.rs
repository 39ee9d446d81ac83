//! A node that waits for the operator keeps its old address, and a service stays reachable by its
//! node's name, also while it is stopped (R25, R26).

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use anyhow::{Result, ensure};
use ceview_model::{Addresses, NodeId};
use ceview_rollout::Mesh;

use crate::policy::format_name;
use crate::{Operation, ServiceState, Slot};

#[derive(Clone, Copy, Debug, Hash)]
struct Service {
    /// The only address on which it listens.
    address: Ipv4Addr,
    /// Its node's name resolved to `address` after the last entry.
    is_named: bool,
}

#[derive(Clone, Debug, Default, Hash)]
pub(super) struct Holds {
    staged: BTreeSet<NodeId>,
    services: BTreeMap<NodeId, Service>,
}

impl Holds {
    /// `operation` is the one that the last entry applied for the first time, if any.
    pub fn check_entry(&mut self, mesh: &Mesh, operation: Option<&Operation>) -> Result<()> {
        operation.into_iter().for_each(|operation| self.follow_operation(mesh, operation));
        let get_addresses = |node_id| Some(mesh.get_node(node_id)?.record.addresses);
        for &node_id in &self.staged {
            let addresses = get_addresses(node_id);
            ensure!(
                matches!(addresses, None | Some(Addresses::Accepting { .. })),
                "R26: node={node_id} waits for its stage, and has addresses={addresses:?}"
            );
        }
        for (&node_id, service) in &mut self.services {
            let Some(addresses) = get_addresses(node_id) else { continue };
            let is_named = addresses.active() == service.address;
            ensure!(
                addresses.contains(service.address) && (is_named || !service.is_named),
                "R25: node={node_id} has {service:?}, and went to addresses={addresses:?}"
            );
            service.is_named = is_named;
        }
        Ok(())
    }

    fn follow_operation(&mut self, mesh: &Mesh, operation: &Operation) {
        let select_nodes = |slot: Option<Slot>| {
            let name = slot.map(format_name);
            mesh.iter_nodes().filter(move |node| name.as_ref().is_none_or(|it| node.name() == it))
        };
        let stage_nodes = |staged: &mut BTreeSet<_>, slot| {
            let moving = select_nodes(slot).filter(|it| it.record.addresses.retiring().is_some());
            staged.extend(moving.filter(|node| node.is_active()).map(|node| node.id()));
        };
        match *operation {
            Operation::StageRenumber(_) => stage_nodes(&mut self.staged, None),
            Operation::Revert(slot) => {
                stage_nodes(&mut self.staged, slot);
                for node in select_nodes(slot).filter(|_| slot.is_some()) {
                    self.services.entry(node.id()).and_modify(|it| it.is_named = false);
                }
            }
            Operation::Advance(None) => self.staged.clear(),
            Operation::Advance(slot) => {
                for node in select_nodes(slot) {
                    self.staged.remove(&node.id());
                    self.services.remove(&node.id());
                }
            }
            Operation::Abort(ceview_rollout::ChangeKind::Renumber) => self.staged.clear(),
            // The approval needs no stage of a node that is cut off or revoked.
            Operation::ApproveRetire => {
                self.staged.retain(|&id| mesh.get_node(id).is_some_and(|node| node.is_active()))
            }
            Operation::SetService(_, ServiceState::Stopped) => {}
            Operation::SetService(slot, state) => {
                for node in select_nodes(Some(slot)) {
                    self.services.remove(&node.id());
                    if let [address] = state.list_addresses(node.record.addresses)[..] {
                        self.services.insert(node.id(), Service { address, is_named: false });
                    }
                }
            }
            _ => {}
        }
    }
}
