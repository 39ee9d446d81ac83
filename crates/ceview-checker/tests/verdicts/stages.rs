//! A staged rule change, which moves the scanner from port 80 to port 9 of the server.

use ceview_checker::*;

use crate::fixture::*;

/// Change 5 starts at 36 s, advances the server at 40 s, and ends at 50 s.
fn create_stage(is_kept: bool) -> Fixture {
    let mut fixture = Fixture::new();
    fixture.add_request(5, 36_000, create_rule_change(create_policy(9, "100.64.2.0/24"), false));
    let steps =
        [(36_000, None, false), (40_000, Some(vec![SERVER]), true), (50_000, None, is_kept)];
    for ((ms, nodes, is_advanced), generation) in steps.into_iter().zip(10..) {
        let (requested_at, is_final) = (to_timestamp(ms), generation == 12);
        let step = RuleStep { change: 5, requested_at, generation, nodes, is_advanced, is_final };
        fixture.add(ms + 2, Event::RuleStep(step.into()));
        ALL_NODES.into_iter().for_each(|node| fixture.add_generation(ms + 10, node, generation));
        let end_state = if is_kept { ChangeState::Complete } else { ChangeState::Aborted };
        fixture.add_read(
            5,
            ms + 50,
            if is_final { end_state } else { ChangeState::Enforced },
            Some(generation),
        );
    }
    let end_ms = if is_kept { END_MS } else { 50_000 };
    fixture.remove_deliveries(OPENED_FLOW, 40_000..end_ms + 20);
    for ms in (40_020..end_ms).step_by(20) {
        fixture.add_delivery(FORBIDDEN_FLOW, false, ms, ms + 1);
        fixture.add_delivery(FORBIDDEN_FLOW, true, ms + 1, ms + 2);
    }
    fixture
}

#[test]
fn a_flow_has_to_follow_the_version_of_its_destination() {
    for is_kept in [true, false] {
        create_stage(is_kept).assert_passes();
        for (flow, ms) in [(FORBIDDEN_FLOW, 38_000), (OPENED_FLOW, 45_000)] {
            let mut fixture = create_stage(is_kept);
            fixture.add_delivery(flow, false, ms, ms + 1);
            fixture.assert_fails(Promise::P6, "on the version of change=5 that denies it");
        }
        for (flow, ms) in [(OPENED_FLOW, 36_500..39_500), (FORBIDDEN_FLOW, 42_000..45_000)] {
            let mut fixture = create_stage(is_kept);
            fixture.remove_deliveries(flow, ms);
            fixture.assert_fails(Promise::P3, "no probe arrived");
        }
    }
}

#[test]
fn a_stage_may_not_end_while_a_pair_that_missed_its_advance_passes_the_removed_flow() {
    let mut fixture = create_stage(true);
    fixture.add_fault(FaultKind::ControlPartition, &[SCANNER, SERVER], 39_000..55_000);
    [SCANNER, SERVER].into_iter().for_each(|node| fixture.delay_node(node, 39_000..55_000));
    fixture.remove_deliveries(FORBIDDEN_FLOW, 39_000..55_100);
    fixture.add_delivery(OPENED_FLOW, false, 53_000, 53_001);
    fixture.assert_fails(Promise::P2, "had ended with the version that denies it");
}
