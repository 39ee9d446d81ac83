//! Draws what the operator asks for.

use std::net::Ipv4Addr;

use ceview_rollout::{Action, ChangeKind, Reservation};
use ipnet::Ipv4Net;

use super::{MAX_FAULT_MS, Schedule};
use crate::operation::INITIAL_RANGE;
use crate::policy::{
    PART_COUNT, TAG_COUNT, add_site, create_identity, format_name, get_initial_tag, get_slot,
};
use crate::{Grant, Operation, PORTS, RuleChange, Selector, Slot};

const RANGES: [Ipv4Net; 3] = [
    INITIAL_RANGE,
    Ipv4Net::new_assert(Ipv4Addr::new(100, 64, 0, 0), 10),
    Ipv4Net::new_assert(Ipv4Addr::new(10, 20, 0, 0), 28),
];

#[derive(Clone, Copy)]
enum Kind {
    ChangeRules,
    Renumber,
    StageRenumber,
    Advance,
    Revert,
    ApproveRetire,
    Move,
    RotateAll,
    RotateOne,
    Abort,
    ConfirmDown,
    Revoke,
    StartRecoveryEpoch,
    Remove,
    Reserve,
}

/// The bits of `Kind::ChangeRules` in `Schedule::operation_mask`.
pub(super) const RULE_CHANGE_MASK: u64 = 0b11111;

/// A repeated kind is drawn more often. Each entry has a bit in `Schedule::operation_mask`.
const KINDS: [Kind; 24] = [
    Kind::ChangeRules,
    Kind::ChangeRules,
    Kind::ChangeRules,
    Kind::ChangeRules,
    Kind::ChangeRules,
    Kind::Renumber,
    Kind::Renumber,
    Kind::Move,
    Kind::RotateAll,
    Kind::RotateAll,
    Kind::RotateOne,
    Kind::Abort,
    Kind::Abort,
    Kind::ConfirmDown,
    Kind::Revoke,
    Kind::StartRecoveryEpoch,
    Kind::Remove,
    Kind::Reserve,
    Kind::StageRenumber,
    Kind::Advance,
    Kind::Advance,
    Kind::Revert,
    Kind::Revert,
    Kind::ApproveRetire,
];

impl Schedule {
    pub(super) fn draw_operation(&mut self) -> Option<Operation> {
        if self.has_access_grants && self.sample_range(2) == 0 {
            return Some(self.draw_access_operation());
        }
        let (index, slot) = (self.draw_index(KINDS.len()), self.draw_slot());
        let change_kind =
            self.choose(&[ChangeKind::Policy, ChangeKind::Renumber, ChangeKind::KeyRotation]);
        let range = self.simulation.mesh().get_range()?;
        let last_slot = self.simulation.machines.len() - 1;
        let is_enabled = self.operation_mask >> index & 1 == 1;
        let is_staged = self.has_stages && self.simulation.mesh().has_stages();
        let operation = match KINDS[index] {
            _ if is_staged && self.sample_range(1) == 0 => return Some(self.draw_stage_step(slot)),
            Kind::ChangeRules => Operation::ChangeRules(self.draw_rule_change()),
            Kind::Renumber => Operation::Renumber(self.choose(&RANGES)),
            Kind::StageRenumber => Operation::StageRenumber(self.choose(&RANGES)),
            Kind::Advance => Operation::Advance(self.choose(&[Some(slot), None])),
            Kind::Revert => Operation::Revert(self.choose(&[Some(slot), None])),
            Kind::ApproveRetire => Operation::ApproveRetire,
            Kind::Move => Operation::Move(
                slot,
                Ipv4Addr::from_bits(range.network().to_bits() + 4 + self.sample_range(8) as u32),
            ),
            Kind::RotateAll => Operation::Rotate(None),
            Kind::RotateOne => Operation::Rotate(Some(slot)),
            Kind::Abort => Operation::Abort(change_kind),
            Kind::ConfirmDown if !self.has_offline_start => Operation::ConfirmDown(slot),
            Kind::Revoke if self.sample_range(2) == 0 => Operation::Revoke(slot),
            Kind::StartRecoveryEpoch if self.sample_range(4) == 0 => {
                if is_enabled {
                    self.simulation.record_controller_fault(MAX_FAULT_MS);
                }
                Operation::Other(Action::StartRecoveryEpoch)
            }
            Kind::Remove if self.has_removals => {
                Operation::Other(Action::Remove(format_name(last_slot)))
            }
            Kind::Reserve if self.has_removals => {
                let identity = create_identity(last_slot, get_initial_tag(last_slot));
                Operation::Other(Action::ImportInventory(vec![Reservation {
                    identity,
                    address: None,
                }]))
            }
            _ => return None,
        };
        is_enabled.then_some(operation)
    }

    fn draw_access_operation(&mut self) -> Operation {
        if self.sample_range(3) == 0 {
            return Operation::RevokeAccess;
        }
        let [source, destination] = [(); 2].map(|()| match self.draw_selector() {
            Selector::Network(_, slots) => Selector::Name(slots[0]),
            selector => selector,
        });
        let duration = std::time::Duration::from_millis(1000 + self.sample_range(20_000));
        Operation::GrantAccess(Grant { source, destination, port: PORTS.end - 1 }, duration)
    }

    fn draw_rule_change(&mut self) -> RuleChange {
        let draw_grant = |schedule: &mut Self| {
            let port = PORTS.start + schedule.sample_range(PORTS.len() as u64 - 1) as u16;
            Grant { source: schedule.draw_selector(), destination: schedule.draw_selector(), port }
        };
        let mut grants: Vec<_> = (0..self.sample_range(4)).map(|_| draw_grant(self)).collect();
        grants.extend((self.sample_range(1) == 0).then(|| Grant::allow_all(PORTS.start)));
        let retag_count = self.sample_range(4).saturating_sub(2);
        let mut retags: Vec<_> = (0..retag_count)
            .map(|_| (self.draw_slot(), self.sample_range(u64::from(TAG_COUNT) - 1) as u8))
            .collect();
        if self.has_sites {
            self.draw_sites(&mut grants, &mut retags);
        }
        retags.retain(|retag| !self.has_removals || retag.0 + 1 < self.simulation.machines.len());
        let grants = (retags.is_empty() || self.sample_range(2) > 0).then_some(grants);
        let order = self.sample_range(5);
        let part =
            if self.has_parts && retags.is_empty() { self.draw_index(PART_COUNT) } else { 0 };
        let kind = if self.has_stages && retags.is_empty() { self.sample_range(4) } else { 0 };
        let (is_staged, revert_after) = (
            kind >= 2,
            (kind % 2 == 1).then(|| std::time::Duration::from_secs(1 + self.sample_range(20))),
        );
        RuleChange {
            part,
            grants,
            retags,
            is_overlapping: order == 0,
            is_serial: order == 1,
            is_staged,
            revert_after,
        }
    }

    fn draw_stage_step(&mut self, slot: crate::Slot) -> Operation {
        match self.sample_range(8) {
            0 => Operation::Abort(ChangeKind::Policy),
            1 => Operation::Confirm,
            2 | 3 => Operation::MoveStage { slot: None, is_advanced: self.sample_range(2) > 0 },
            kind => Operation::MoveStage { slot: Some(slot), is_advanced: kind > 4 },
        }
    }

    /// Restricts half of `grants` to one site, and gives most of `retags`, and sometimes every node, a site.
    fn draw_sites(&mut self, grants: &mut [Grant], retags: &mut Vec<(Slot, u8)>) {
        for grant in grants {
            match self.draw_index(8) {
                0 => grant.source = Selector::Site(self.draw_index(2) as u8),
                1 => grant.destination = Selector::Site(self.draw_index(2) as u8),
                _ => {}
            }
            if self.draw_index(2) == 0 {
                *grant = grant.clone().restrict_to_site();
            }
        }
        let mesh = self.simulation.mesh();
        let slots = Vec::from_iter(mesh.iter_nodes().map(|node| get_slot(&node.record)));
        if mesh.iter_sites().next().is_none() || self.draw_index(4) == 0 {
            *retags = slots.into_iter().map(|slot| (slot, get_initial_tag(slot))).collect();
        }
        for (_, tag) in retags {
            *tag = self.choose(&[
                *tag,
                add_site(*tag, 0),
                add_site(*tag, 0),
                add_site(*tag, 0),
                add_site(*tag, 1),
            ]);
        }
    }

    fn draw_selector(&mut self) -> Selector {
        let (kind, slot, tag) = (
            self.sample_range(6),
            self.draw_slot(),
            self.sample_range(u64::from(TAG_COUNT) - 1) as u8,
        );
        let mesh = self.simulation.mesh();
        let Ok(node) = mesh.find_node(&format_name(slot)) else { return Selector::Any };
        let pair = Ipv4Net::new_assert(node.record.addresses.target(), 31).trunc();
        let members =
            mesh.iter_nodes().filter(|node| pair.contains(&node.record.addresses.target()));
        let members: Vec<_> = members.map(|node| get_slot(&node.record)).collect();
        match kind {
            0 => Selector::Name(slot),
            1 | 2 if self.has_removals => Selector::Name(slot),
            1 => Selector::Network(node.record.addresses.active().into(), vec![slot]),
            // A network with a free address would also select a node that enrolls later.
            2 if members.len() == 2 => Selector::Network(pair, members),
            2..=4 => Selector::Tag(tag),
            _ => Selector::Any,
        }
    }
}
