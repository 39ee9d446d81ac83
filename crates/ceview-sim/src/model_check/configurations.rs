//! The configurations that the model checker searches.

mod access;
mod adoptions;
mod sites;
mod stages;

use std::net::Ipv4Addr;
use std::time::Duration;

use ceview_rollout::{Action, ChangeKind, Settings};
use ipnet::Ipv4Net;

pub use self::sites::build_old_disk_queue;
use crate::policy::{format_name, format_part, format_tag, get_initial_tag};
use crate::{Grant, Operation, RuleChange, Selector, ServiceState, Slot};

/// How often each kind of optional step can occur in one schedule.
#[derive(Clone, Copy, Debug, Default, Hash)]
pub struct Budget {
    pub ticks: u8,
    pub silent_ticks: u8,
    pub heartbeats: u8,
    pub disconnects: u8,
    pub reloads: u8,
    pub crashes: u8,
    pub rollbacks: u8,
    pub shutdowns: u8,
    pub delays: u8,
    pub bulk_delays: u8,
    pub failovers: u8,
    pub peering_drops: u8,
    pub peering_requests: u8,
    pub clones: u8,
    pub exact_clones: u8,
    /// How often an exact clone or its original can take the connection from the other.
    pub displacements: u8,
    pub restores: u8,
    pub early_reports: u8,
    pub full_disks: u8,
    pub lasting_sessions: u8,
}

#[derive(Clone, Debug)]
pub struct Configuration {
    pub name: &'static str,
    pub node_count: usize,
    /// The nodes from slot 0 on that can disconnect, crash or fail over. Any node can lag.
    pub faulty_node_count: usize,
    pub settings: Settings,
    /// The first policy.
    pub grants: Vec<Grant>,
    /// The peerings that can be dropped and requested.
    pub peerings: Vec<(Slot, Slot)>,
    /// Whether they exist from the start.
    pub is_peered: bool,
    /// Submitted before the search, which starts once every node has followed them.
    pub prelude: Vec<Operation>,
    /// Submitted in this order, at any time.
    pub script: Vec<Operation>,
    /// The deadline of each change.
    pub deadline: Option<Duration>,
    /// A session sends a grant after the generations that it requires, so the node's own check of
    /// that (R19) matters only if this is set.
    pub reorders_grants: bool,
    /// The backup is from before the script, and not from any point of it.
    pub has_initial_backup: bool,
    /// Each wave has one owner, so a step takes several entries, as in a large fleet.
    pub has_single_node_waves: bool,
    /// Otherwise the leader's wall clock stands still, so that the times of events add no states.
    pub has_wall_clock: bool,
    pub budget: Budget,
}

const SECOND: Duration = Duration::from_secs(1);
const NEW_RANGE: Ipv4Net = Ipv4Net::new_assert(Ipv4Addr::new(100, 64, 0, 0), 10);

impl Configuration {
    /// Two peered nodes, of which slot 0 may reach both ports of slot 1.
    fn new(name: &'static str, script: impl Into<Vec<Operation>>, budget: Budget) -> Self {
        let settings = Settings {
            step_timeout: SECOND,
            drain: Duration::ZERO,
            grace: SECOND,
            replica_timeout: 1000 * SECOND,
            prepeer_small_group_size: 0,
            is_overlapping: true,
            ..Settings::default()
        };
        Self {
            name,
            node_count: 2,
            faulty_node_count: 1,
            settings,
            grants: vec![Grant::between(0, 1, 1), Grant::between(0, 1, 2)],
            peerings: vec![(0, 1)],
            is_peered: true,
            prelude: Vec::new(),
            script: script.into(),
            deadline: None,
            reorders_grants: false,
            has_initial_backup: false,
            has_single_node_waves: false,
            has_wall_clock: false,
            budget,
        }
    }

    /// Adds slot 2, so that slot 1 is a hub with two peers.
    fn with_third_node(mut self) -> Self {
        self.node_count = 3;
        self.grants.push(Grant::between(2, 1, 1));
        self.peerings.push((2, 1));
        self
    }

    fn with_single_node_waves(self) -> Self {
        Self { has_single_node_waves: true, ..self }
    }

    fn with_one_port(self) -> Self {
        Self { grants: vec![Grant::between(0, 1, 1)], ..self }
    }

    fn with_two_faulty_nodes(self) -> Self {
        Self { faulty_node_count: 2, ..self }
    }

    fn without_peerings(self) -> Self {
        Self { is_peered: false, ..self }
    }

    fn with_serial_order(mut self) -> Self {
        self.settings.is_overlapping = false;
        self
    }

    fn with_deadline(self) -> Self {
        Self { deadline: Some(SECOND), ..self }
    }

    /// A lease expires after one tick on the node, and after two on the controller.
    fn with_short_leases(mut self) -> Self {
        self.settings.offline_deadline = SECOND;
        self
    }

    fn with_offline_start(mut self) -> Self {
        self.settings.offline_start_tags = [format_tag(get_initial_tag(0))].into();
        self
    }

    fn with_initial_backup(self) -> Self {
        Self { has_initial_backup: true, ..self }
    }

    fn with_reordered_grants(self) -> Self {
        Self { reorders_grants: true, ..self }
    }
}

fn allow_ports(ports: &[u16]) -> Operation {
    Operation::ChangeRules(RuleChange::from_grants(Vec::from_iter(
        ports.iter().map(|&port| Grant::between(0, 1, port)),
    )))
}

/// Asks for overlap or for the serial order, whatever the settings say.
fn order_ports(ports: &[u16], is_overlapping: bool) -> Operation {
    let change = allow_ports(ports).get_rule_change().cloned().unwrap_or_default();
    Operation::ChangeRules(RuleChange { is_overlapping, is_serial: !is_overlapping, ..change })
}

/// Removes port 2, rolls that back, removes it again, and then makes a change that has to wait.
fn roll_back_removal() -> [Operation; 4] {
    [&[1][..], &[1, 2], &[1], &[]].map(allow_ports)
}

/// Only the last change allows all that can pass while the first one is open.
fn roll_back_queue() -> [Operation; 4] {
    [&[][..], &[], &[2], &[1, 2]].map(allow_ports)
}

/// Sets the ports that `part` allows from the nodes with tag 0 to slot 1.
fn allow_in_part(part: usize, ports: &[u16]) -> Operation {
    let to_grant = |&port| Grant { source: Selector::Tag(0), destination: Selector::Name(1), port };
    let change = RuleChange::from_grants(Vec::from_iter(ports.iter().map(to_grant)));
    Operation::ChangeRules(RuleChange { part, ..change })
}

/// Creates part 1 and gives it port 2, before `script`.
fn prepend_part(script: &[Operation]) -> Vec<Operation> {
    [&[Operation::create_part(format_part(1)), allow_in_part(1, &[2])], script].concat()
}

/// Closes the flows of slot 0, and then opens one from slot 2 to the same hub.
fn move_access() -> [Operation; 2] {
    [1, 2].map(|port| Operation::ChangeRules(RuleChange::from_grants([Grant::between(2, 1, port)])))
}

/// Swaps the tags of slots 0 and 1 along with the rule's, so only a mixture allows 1 to reach 0.
fn swap_tags() -> [Operation; 2] {
    [(0, 1), (1, 0)].map(|(first, second)| {
        let grant =
            Grant { source: Selector::Tag(first), destination: Selector::Tag(second), port: 1 };
        Operation::ChangeRules(RuleChange {
            retags: vec![(0, first), (1, second)],
            ..RuleChange::from_grants([grant])
        })
    })
}

macro_rules! budget {
    ($($field:ident: $count:expr),*) => { Budget { $($field: $count,)* ..Budget::default() } };
}

/// The configurations that the tests search. Together they need every gate.
pub fn list_quick_configurations() -> Vec<Configuration> {
    use Operation::*;
    use ServiceState::*;
    let new = |name, script: &[Operation], budget| Configuration::new(name, script, budget);
    let close_and_reopen = [allow_ports(&[1]), allow_ports(&[2]), allow_ports(&[])];
    let (close, renumber) = ([allow_ports(&[1])], [Renumber(NEW_RANGE)]);
    let retag_first = ChangeRules(RuleChange { retags: vec![(0, 2)], ..RuleChange::default() });
    let abort_renumber = [Renumber(NEW_RANGE), Abort(ChangeKind::Renumber)];
    vec![
        new("rules", &close_and_reopen, budget!(disconnects: 2)).with_two_faulty_nodes(),
        new("rules-serial", &close_and_reopen, budget!(disconnects: 2))
            .with_two_faulty_nodes()
            .with_serial_order(),
        new(
            "rules-mixed-order",
            &[allow_ports(&[1]), order_ports(&[2], false), order_ports(&[], true)],
            budget!(disconnects: 2),
        )
        .with_two_faulty_nodes(),
        new("rules-rollback", &roll_back_removal(), budget!()).with_serial_order(),
        new(
            "parts",
            &prepend_part(&[allow_in_part(1, &[]), allow_in_part(1, &[1]), allow_ports(&[])]),
            budget!(),
        )
        .with_one_port()
        .with_serial_order(),
        // Port 2 moves from one part to the other, and is then removed.
        new(
            "parts-shared-flow",
            &prepend_part(&[
                allow_ports(&[1]),
                allow_in_part(1, &[]),
                allow_ports(&[1, 2]),
                allow_ports(&[]),
            ]),
            budget!(),
        )
        .with_serial_order(),
        new(
            "parts-retag",
            &prepend_part(&[retag_first.clone(), allow_in_part(1, &[1])]),
            budget!(),
        )
        .with_one_port()
        .with_serial_order(),
        new("rules-queued-rollback", &roll_back_queue(), budget!()).with_serial_order(),
        new(
            "rules-unreceived",
            &[allow_ports(&[1, 2]), allow_ports(&[1])],
            budget!(disconnects: 2),
        )
        .with_one_port()
        .with_two_faulty_nodes()
        .with_serial_order(),
        new("rules-start", &[allow_ports(&[1]), allow_ports(&[]), StartQueued], budget!())
            .with_serial_order(),
        new("rules-backlog", &[allow_ports(&[1]), allow_ports(&[1])], budget!(disconnects: 1)),
        new(
            "remove",
            &[Other(Action::Remove(format_name(1)))],
            budget!(ticks: 1, disconnects: 1, shutdowns: 1),
        )
        .with_two_faulty_nodes(),
        new("rules-hub", &move_access(), budget!(disconnects: 2))
            .with_third_node()
            .with_two_faulty_nodes(),
        new("rules-revoke", &[allow_ports(&[1]), Revoke(0), Revoke(1)], budget!(ticks: 1)),
        new("rules-slices", &move_access(), budget!(disconnects: 1))
            .with_third_node()
            .with_serial_order()
            .with_single_node_waves(),
        new("rules-rollback-slices", &roll_back_removal(), budget!())
            .with_serial_order()
            .with_single_node_waves(),
        new("rules-deadline-slices", &close, budget!(ticks: 2))
            .with_deadline()
            .with_single_node_waves(),
        new("rules-retag", &swap_tags(), budget!(crashes: 1)),
        new("rules-retag-serial", &swap_tags(), budget!(crashes: 1)).with_serial_order(),
        new("rules-peering", &close, budget!(ticks: 1, disconnects: 2, peering_drops: 1))
            .with_two_faulty_nodes(),
        new(
            "rules-retag-peering",
            &[swap_tags()[0].clone(), retag_first],
            budget!(peering_drops: 1, peering_requests: 1),
        ),
        new("rules-deadline", &close, budget!(ticks: 2)).with_deadline(),
        new("rules-later-deadline", &[allow_ports(&[1]), allow_ports(&[1])], budget!(ticks: 2))
            .with_deadline(),
        new("rules-lease", &close, budget!(ticks: 2)).with_short_leases(),
        new("rules-restart", &close, budget!(shutdowns: 1, disconnects: 1, delays: 1))
            .with_two_faulty_nodes()
            .with_reordered_grants(),
        new("rules-early-ack", &close_and_reopen[..2], budget!(early_reports: 2, crashes: 1))
            .with_two_faulty_nodes()
            .with_reordered_grants(),
        // Slot 0 replays wide generations, which change the rules, among those of its own backlog.
        new(
            "rules-straggler",
            &close_and_reopen[..2],
            budget!(disconnects: 1, early_reports: 1, crashes: 1, peering_drops: 1),
        ),
        new("rules-offline-start", &close, budget!(early_reports: 1, full_disks: 1, crashes: 1))
            .with_offline_start(),
        new("keys-full-disk", &[Rotate(Some(0))], budget!(ticks: 1, full_disks: 1, crashes: 1))
            .with_two_faulty_nodes(),
        new("rules-reload", &close, budget!(early_reports: 1, reloads: 1, crashes: 1)),
        new("rules-offline-start-reload", &close, budget!(full_disks: 1, reloads: 1, crashes: 1))
            .with_offline_start(),
        new("keys-reload", &[Rotate(Some(0))], budget!(full_disks: 1, reloads: 1, crashes: 1)),
        new("rules-failover", &close, budget!(failovers: 1, shutdowns: 1, rollbacks: 1)),
        new("rules-clone", &close, budget!(ticks: 1, clones: 1, disconnects: 1)),
        new("exact-clone", &[], budget!(exact_clones: 1, displacements: 3)),
        new("clone-restore", &[], budget!(clones: 1, disconnects: 1, restores: 1)),
        new("offline-start-fence", &[], budget!(early_reports: 2, crashes: 2)).with_offline_start(),
        new("revoke-clone", &[Revoke(1)], budget!(ticks: 1, clones: 1, disconnects: 1)),
        new(
            "rules-restore",
            &[allow_ports(&[])],
            budget!(ticks: 1, restores: 1, peering_requests: 1),
        )
        .without_peerings()
        .with_initial_backup(),
        new("keys-restore", &[Rotate(Some(0))], budget!(ticks: 1, restores: 1))
            .without_peerings()
            .with_initial_backup(),
        new("revoke", &[Revoke(1)], budget!(ticks: 1, disconnects: 1, shutdowns: 1)),
        new("keys", &[Rotate(None)], budget!(ticks: 2)),
        new(
            "keys-overtaken",
            &[Rotate(Some(0)), allow_ports(&[1])],
            budget!(ticks: 1, bulk_delays: 1),
        ),
        new("keys-watermarks", &[Rotate(None)], budget!(ticks: 2, lasting_sessions: 1)),
        new("keys-waves", &[Rotate(None), Rotate(Some(1))], budget!(ticks: 1))
            .with_single_node_waves(),
        new("addresses-waves", &renumber, budget!(ticks: 2, peering_drops: 1, peering_requests: 1))
            .with_single_node_waves(),
        new("keys-rollback", &[Rotate(Some(0))], budget!(ticks: 1, rollbacks: 1)),
        new(
            "keys-peering",
            &[Rotate(Some(0))],
            budget!(ticks: 1, peering_drops: 1, peering_requests: 1),
        ),
        new("keys-deadline", &[Rotate(Some(1))], budget!(ticks: 2)).with_deadline(),
        new("keys-resync", &[Rotate(Some(0))], budget!(ticks: 3, disconnects: 1)).with_deadline(),
        new("keys-superseded", &[Rotate(Some(0)), Rotate(Some(0))], budget!(ticks: 1)),
        new("addresses-silent-controller", &renumber, budget!(ticks: 1, silent_ticks: 1))
            .with_deadline(),
        new("addresses", &renumber, budget!(ticks: 2, disconnects: 1)),
        new(
            "addresses-staged",
            &[StageRenumber(NEW_RANGE), Advance(Some(1)), Advance(None), ApproveRetire],
            budget!(ticks: 2, disconnects: 1),
        ),
        new(
            "addresses-staged-abort",
            &[StageRenumber(NEW_RANGE), Advance(Some(1)), Abort(ChangeKind::Renumber)],
            budget!(ticks: 1, disconnects: 1),
        ),
        new(
            "addresses-listener",
            &[
                SetService(1, OnOldAddress),
                Renumber(NEW_RANGE),
                Advance(None),
                SetService(1, Stopped),
                SetService(1, OnBothAddresses),
            ],
            budget!(ticks: 2),
        ),
        new(
            "addresses-listener-abort",
            &[
                StageRenumber(NEW_RANGE),
                Advance(None),
                SetService(1, OnNewAddress),
                SetService(1, Stopped),
                Revert(None),
                Abort(ChangeKind::Renumber),
                Revert(Some(1)),
                Abort(ChangeKind::Renumber),
                SetService(1, OnBothAddresses),
            ],
            budget!(ticks: 1),
        ),
        new(
            "addresses-revert",
            &[Renumber(NEW_RANGE), Revert(Some(1)), Advance(None), ApproveRetire],
            budget!(ticks: 2),
        ),
        new(
            "addresses-revert-abort",
            &[Renumber(NEW_RANGE), Revert(None), Abort(ChangeKind::Renumber)],
            budget!(ticks: 1, disconnects: 1),
        ),
        new("addresses-abort", &abort_renumber, budget!(ticks: 1, disconnects: 1)),
        new(
            "addresses-move",
            &[Move(0, Ipv4Addr::new(10, 10, 9, 9))],
            budget!(ticks: 2, peering_drops: 1, peering_requests: 1),
        ),
        new(
            "addresses-restored-peering",
            &renumber,
            budget!(ticks: 2, peering_drops: 1, peering_requests: 1),
        ),
        new(
            "addresses-approval-deadline",
            &[StageRenumber(NEW_RANGE), Advance(None), ApproveRetire],
            budget!(ticks: 3),
        )
        .with_deadline(),
        new("addresses-deadline", &renumber, budget!(ticks: 2)).with_deadline(),
    ]
    .into_iter()
    .chain(adoptions::list_configurations())
    .chain(access::list_configurations())
    .chain(sites::list_configurations())
    .chain(stages::list_configurations())
    .collect()
}

/// Larger configurations, for the `model-check` example.
pub fn list_full_configurations() -> Vec<Configuration> {
    use Operation::*;
    let new = |name, script: &[Operation], budget| Configuration::new(name, script, budget);
    let close_twice = [allow_ports(&[1]), allow_ports(&[2])];
    let (rotate, renumber) = (Rotate(Some(0)), Renumber(NEW_RANGE));
    let renumber_twice = [renumber.clone(), Renumber(crate::operation::INITIAL_RANGE)];
    let move_and_abort = [Move(0, Ipv4Addr::new(10, 10, 9, 9)), Abort(ChangeKind::Renumber)];
    let peering = budget!(ticks: 2, peering_drops: 1, peering_requests: 1);
    vec![
        new("rules-three-nodes", &close_twice, budget!(ticks: 1, disconnects: 2))
            .with_third_node()
            .with_two_faulty_nodes(),
        new("rules-rollback-faults", &roll_back_removal(), budget!(disconnects: 2))
            .with_two_faulty_nodes()
            .with_serial_order(),
        new("rules-queued-rollback-faults", &roll_back_queue(), budget!(disconnects: 2))
            .with_two_faulty_nodes()
            .with_serial_order(),
        new("rules-hub-faults", &move_access(), budget!(crashes: 1))
            .with_third_node()
            .with_two_faulty_nodes(),
        new("rules-leases-failover", &close_twice[..1], budget!(ticks: 2, failovers: 1))
            .with_short_leases(),
        new(
            "rules-restarts",
            &close_twice,
            budget!(shutdowns: 1, failovers: 1, disconnects: 1, heartbeats: 1),
        )
        .with_two_faulty_nodes(),
        new("keys-three-nodes", &[Rotate(Some(1))], budget!(ticks: 2, disconnects: 1))
            .with_third_node(),
        new("keys-waves-peering", &[Rotate(None)], peering).with_single_node_waves(),
        new("keys-waves-deadline", &[Rotate(None)], budget!(ticks: 2, disconnects: 1))
            .with_deadline()
            .with_single_node_waves(),
        new("keys-waves-abort", &[Rotate(None), Abort(ChangeKind::KeyRotation)], budget!(ticks: 2))
            .with_single_node_waves(),
        new("addresses-waves-abort", &[renumber.clone(), Abort(ChangeKind::Renumber)], peering)
            .with_single_node_waves(),
        new("keys-twice", &[rotate.clone(), rotate.clone()], budget!(ticks: 2, failovers: 1))
            .with_two_faulty_nodes(),
        new(
            "keys-abort",
            &[Rotate(None), Abort(ChangeKind::KeyRotation)],
            budget!(ticks: 2, crashes: 1),
        ),
        new(
            "keys-failover-rollback",
            std::slice::from_ref(&rotate),
            budget!(ticks: 1, failovers: 1, rollbacks: 1),
        ),
        new("keys-peering-deadline", std::slice::from_ref(&rotate), peering).with_deadline(),
        new("keys-superseded-deadline", &[rotate.clone(), rotate.clone()], budget!(ticks: 2))
            .with_deadline(),
        new(
            "keys-confirm-down",
            &[rotate.clone(), ConfirmDown(0), rotate.clone()],
            budget!(ticks: 2, disconnects: 1),
        ),
        new(
            "addresses-abort-deadline",
            &[renumber.clone(), Abort(ChangeKind::Renumber)],
            budget!(ticks: 3),
        )
        .with_deadline(),
        new("keys-leases", std::slice::from_ref(&rotate), budget!(ticks: 2)).with_short_leases(),
        new(
            "addresses-three-nodes",
            std::slice::from_ref(&renumber),
            budget!(ticks: 2, disconnects: 1),
        )
        .with_third_node(),
        new(
            "move-revert-abort",
            &[move_and_abort[0].clone(), Revert(None), move_and_abort[1].clone()],
            budget!(ticks: 1, peering_drops: 1, peering_requests: 1),
        ),
        new("addresses-twice", &renumber_twice, budget!(ticks: 2, disconnects: 1)),
        new("addresses-peering", &[renumber.clone(), Abort(ChangeKind::Renumber)], peering),
        new(
            "addresses-rollback-deadline",
            std::slice::from_ref(&renumber),
            budget!(ticks: 2, rollbacks: 1),
        )
        .with_deadline(),
        new(
            "keys-first-contact",
            &[Rotate(None)],
            budget!(ticks: 2, peering_requests: 1, crashes: 1),
        )
        .without_peerings(),
        new(
            "keys-peering-restart",
            std::slice::from_ref(&rotate),
            budget!(ticks: 1, peering_drops: 1, peering_requests: 1, shutdowns: 1),
        )
        .with_two_faulty_nodes(),
        new(
            "keys-abort-rollback",
            &[rotate.clone(), Abort(ChangeKind::KeyRotation), rotate.clone()],
            budget!(ticks: 1, rollbacks: 1),
        ),
        new(
            "move-first-contact",
            &move_and_abort,
            budget!(ticks: 2, peering_requests: 1, peering_drops: 1, heartbeats: 1),
        )
        .without_peerings(),
        new("move-abort-peering", &move_and_abort, peering),
        new("rules-clone-leases", &close_twice[..1], budget!(ticks: 2, clones: 1))
            .with_short_leases(),
        new(
            "revoke-clone-delay",
            &[Revoke(1)],
            budget!(ticks: 1, clones: 1, disconnects: 1, delays: 1),
        ),
        new(
            "keys-clone",
            std::slice::from_ref(&rotate),
            budget!(ticks: 1, clones: 1, disconnects: 1),
        ),
        new("rules-restore-anytime", &close_twice, budget!(ticks: 1, restores: 1)),
        new("keys-restore-anytime", std::slice::from_ref(&rotate), budget!(ticks: 1, restores: 1)),
        new("addresses-restore", std::slice::from_ref(&renumber), budget!(ticks: 1, restores: 1)),
        new(
            "rules-early-ack-failover",
            &close_twice,
            budget!(early_reports: 2, failovers: 1, crashes: 1, heartbeats: 1),
        ),
        new(
            "keys-full-disk-deadline",
            std::slice::from_ref(&rotate),
            budget!(ticks: 3, full_disks: 1, crashes: 1),
        )
        .with_deadline(),
        new(
            "rules-full-disk-restore",
            &close_twice[..1],
            budget!(ticks: 1, full_disks: 1, crashes: 1, restores: 1),
        ),
        new(
            "rules-early-ack-clone",
            &close_twice[..1],
            budget!(ticks: 1, early_reports: 1, clones: 1, disconnects: 1),
        ),
        new(
            "addresses-early-ack",
            std::slice::from_ref(&renumber),
            budget!(ticks: 2, early_reports: 3, crashes: 1),
        ),
        sites::build_old_disk_revocation(),
        new("all-kinds", &[renumber, rotate, allow_ports(&[1])], budget!(ticks: 1)),
    ]
}
