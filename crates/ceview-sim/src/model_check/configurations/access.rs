//! The configurations in which port 2 is granted for a time (R39).

use super::{Budget, Configuration, SECOND, allow_ports};
use crate::Operation::{self, ChangeRules, GrantAccess, RevokeAccess};
use crate::{Grant, RuleChange, Selector};

/// Lets the nodes with tag 0, which is that of slot 0, reach port 2 of slot 1.
fn grant_for(second_count: u32) -> Operation {
    let grant = Grant { source: Selector::Tag(0), destination: Selector::Name(1), port: 2 };
    GrantAccess(grant, second_count * SECOND)
}

fn build_configuration(
    name: &'static str,
    prelude: &[Operation],
    script: &[Operation],
    budget: Budget,
) -> Configuration {
    let configuration = Configuration::new(name, script, budget);
    Configuration { prelude: prelude.to_vec(), ..configuration }.with_one_port().with_serial_order()
}

pub(super) fn list_configurations() -> Vec<Configuration> {
    let retag = ChangeRules(RuleChange { retags: vec![(0, 2)], ..RuleChange::default() });
    let (short, long, none) = ([grant_for(1)], [grant_for(60)], Budget::default());
    let one_tick = Budget { ticks: 1, ..none };
    vec![
        build_configuration("access-expiry", &[], &short, Budget { ticks: 3, ..none }),
        build_configuration("access-restart", &short, &[], Budget { ticks: 2, crashes: 1, ..none })
            .with_offline_start(),
        // A restore sets the replicated clock back, so only the wall clock ends the grant on time.
        Configuration {
            has_wall_clock: true,
            has_initial_backup: true,
            ..build_configuration(
                "access-restore",
                &short,
                &[],
                Budget { ticks: 2, restores: 1, ..none },
            )
        },
        build_configuration(
            "access-revoke",
            &long,
            &[RevokeAccess],
            Budget { disconnects: 2, ..one_tick },
        )
        .with_two_faulty_nodes(),
        build_configuration("access-retag", &long, &[retag], Budget { disconnects: 2, ..one_tick })
            .with_two_faulty_nodes(),
        // The policy allows the granted flow for a time, and the two ends lag differently.
        build_configuration(
            "access-shared-flow",
            &long,
            &[allow_ports(&[1, 2]), RevokeAccess, allow_ports(&[1])],
            one_tick,
        ),
    ]
}
