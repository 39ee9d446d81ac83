//! The configurations with staged and unconfirmed rule changes (R38).

use ceview_rollout::ChangeKind;

use super::{Budget, Configuration, SECOND, allow_in_part, allow_ports};
use crate::Operation::{self, Abort, ChangeRules, Confirm, MoveStage};
use crate::policy::format_part;
use crate::{Grant, RuleChange};

const ADVANCE_ALL: Operation = MoveStage { slot: None, is_advanced: true };
const ADVANCE: Operation = MoveStage { slot: Some(1), is_advanced: true };
const REVERT: Operation = MoveStage { slot: Some(1), is_advanced: false };

fn build_change(grants: Vec<Grant>, is_staged: bool) -> Operation {
    let revert_after = (!is_staged).then_some(SECOND);
    ChangeRules(RuleChange { is_staged, revert_after, ..RuleChange::from_grants(grants) })
}

/// Slot 0 may reach port 1 of slot 1, and `prelude` is followed before the search.
fn build_configuration(
    name: &'static str,
    prelude: &[Operation],
    script: &[Operation],
    budget: Budget,
) -> Configuration {
    let configuration = Configuration::new(name, script, budget).with_one_port();
    Configuration { prelude: prelude.to_vec(), ..configuration.with_serial_order() }
}

pub(super) fn list_configurations() -> Vec<Configuration> {
    // The new version has port 2 in place of port 1.
    let [stage, unconfirmed] =
        [true, false].map(|it| build_change(vec![Grant::between(0, 1, 2)], it));
    let (none, abort) = (Budget::default(), Abort(ChangeKind::Policy));
    let staged = [stage.clone()];
    // Each node is both a source and a destination.
    let symmetric = build_change(vec![Grant::allow_all(2)], true);
    let shared =
        [Operation::create_part(format_part(1)), allow_in_part(1, &[1]), stage.clone(), ADVANCE];
    // The new version of part 1 has port 1, which `main` loses.
    let restoring = RuleChange::from_grants([Grant::between(0, 1, 1)]);
    let restoring = ChangeRules(RuleChange { part: 1, is_staged: true, ..restoring });
    let (part, removal) = (Operation::create_part(format_part(1)), allow_ports(&[2]));
    vec![
        build_configuration(
            "stage-before-removal",
            &[part.clone(), restoring.clone()],
            &[removal.clone(), ADVANCE_ALL],
            Budget { disconnects: 1, ..none },
        )
        .with_two_faulty_nodes(),
        build_configuration(
            "stage-after-removal",
            &[part],
            &[removal, restoring, ADVANCE_ALL],
            Budget { disconnects: 1, ..none },
        )
        .with_two_faulty_nodes(),
        build_configuration(
            "stage",
            &[],
            &[stage.clone(), ADVANCE, ADVANCE_ALL, allow_ports(&[])],
            none,
        ),
        build_configuration(
            "stage-abort",
            &staged,
            &[ADVANCE, REVERT, abort.clone(), allow_ports(&[])],
            none,
        ),
        build_configuration(
            "stage-offline",
            &staged,
            &[ADVANCE, abort],
            Budget { disconnects: 2, ..none },
        )
        .with_two_faulty_nodes(),
        build_configuration("stage-symmetric", &[], &[symmetric, ADVANCE, ADVANCE_ALL], none),
        // Another part stops allowing the port that the new version lacks.
        build_configuration(
            "stage-shared-flow",
            &shared,
            &[allow_in_part(1, &[]), ADVANCE_ALL],
            none,
        ),
        build_configuration(
            "stage-unconfirmed",
            &[],
            &[unconfirmed, Confirm],
            Budget { ticks: 2, failovers: 1, ..none },
        ),
    ]
}
