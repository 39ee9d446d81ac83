//! A fleet that is large for its controllers' interfaces (R31, R32), in virtual time.
//! `--nocapture` prints the figures of `journal/overload-simulation.md`.

use std::time::Duration;

use anyhow::Result;
use ceview_rollout::ChangeState;
use ceview_sim::simulation::{Fleet, PacketCounts};

/// Above the size of one wave of a rotation.
const NODE_COUNT: usize = 9000;
/// That of the virtual machines in `docs/performance.md`. A replica has three queues full of nodes.
const PACKETS_PER_SECOND: u64 = 120_000;
/// For each node in 4 s: the answers to its heartbeats, and nothing else.
const MAX_IDLE_PACKET_COUNT: f64 = 2.25;
/// Six updates, their TCP ACKs and two heartbeats make 14. The journal lists the remainder.
const MAX_PACKET_COUNT: f64 = 17.0;
const SECOND: Duration = Duration::from_secs(1);

/// Prints each kind, and returns their sum.
fn report_packets_per_node(phase: &str, counts: &PacketCounts) -> f64 {
    let divide = |count: u64| count as f64 / NODE_COUNT as f64;
    let kinds = counts.sent.iter().map(|(kind, &count)| format!("{kind:?}={:.2}", divide(count)));
    let total = divide(counts.sent.values().sum());
    println!(
        "{phase}: total={total:.2} {} drop_count={} max_queue_length={}",
        Vec::from_iter(kinds).join(" "),
        counts.drop_count,
        counts.max_queue_length
    );
    total
}

#[test]
fn a_rotation_with_rule_changes_stays_within_the_interfaces() -> Result<()> {
    let mut fleet = Fleet::start(1, NODE_COUNT, PACKETS_PER_SECOND)?;
    let dial_count = fleet.count_dials();
    fleet.run_for(4 * SECOND)?;
    let idle_packet_count = report_packets_per_node("idle", &fleet.take_packet_counts());

    let (id, started_at_ms) = (fleet.rotate_keys()?, fleet.now_ms());
    for port in [100, 101] {
        fleet.run_for(SECOND / 2)?;
        fleet.change_rules(Some(port))?;
    }
    let is_enforced =
        |it: &Fleet| it.mesh().get_change(id).is_ok_and(|it| it.enforced_unix_ms.is_some());
    fleet.run_until(30 * SECOND, is_enforced)?;
    let enforced_ms = fleet.now_ms() - started_at_ms;
    fleet.run_for(5 * SECOND)?;

    let counts = fleet.take_packet_counts();
    let packet_count = report_packets_per_node("rotation", &counts);
    let get_tail = |it: &Vec<u64>| (it[NODE_COUNT * 99 / 100], it[NODE_COUNT - 1]);
    let tails_ms = Vec::from_iter(fleet.latencies_ms.iter().map(get_tail));
    let move_count = fleet.count_dials() - dial_count;
    println!(
        "enforced_ms={enforced_ms} (p99_ms, max_ms)={tails_ms:?} move_count={move_count} connection_counts={:?}",
        fleet.count_connections()
    );
    assert_eq!((counts.drop_count, move_count, tails_ms.len()), (0, 0, 2));
    assert!(idle_packet_count <= MAX_IDLE_PACKET_COUNT, "idle_packet_count={idle_packet_count}");
    assert!(packet_count <= MAX_PACKET_COUNT, "packet_count={packet_count}");
    assert!(enforced_ms <= 2000, "enforced_ms={enforced_ms}");
    assert!(tails_ms.iter().all(|it| it.0 <= 150 && it.1 <= 250), "tails_ms={tails_ms:?}");
    // Six of ten nodes are nearest to one replica.
    let connection_counts = fleet.count_connections();
    assert!(connection_counts.iter().all(|&count| count < NODE_COUNT * 2 / 5));
    Ok(())
}

/// A design that needs more entries fails here. Lower a limit when a design improves. Only virtual time can
/// show that, because a slow machine spreads the same reports over more batches.
#[test]
fn log_entries_of_each_operation_stay_within_their_limits() -> Result<()> {
    let mut fleet = Fleet::start(1, 924, PACKETS_PER_SECOND)?;
    let mut previous_count = 0;
    let mut assert_entry_count = |fleet: &Fleet, phase: &str, limit: usize| {
        let count = fleet.count_entries() - previous_count;
        previous_count += count;
        assert!(count <= limit, "{phase}: entry_count={count}, limit={limit}");
    };
    let run_until_state = |fleet: &mut Fleet, id, state| {
        fleet
            .run_until(30 * SECOND, |it| it.mesh().get_change(id).is_ok_and(|it| it.state == state))
    };
    assert_entry_count(&fleet, "enrollment, first policy and warm-up", 240);
    fleet.run_for(4 * SECOND)?;
    assert_entry_count(&fleet, "idle", 72);
    let id = fleet.change_rules(Some(100))?;
    run_until_state(&mut fleet, id, ChangeState::Complete)?;
    assert_entry_count(&fleet, "rule", 18);
    let id = fleet.rotate_keys()?;
    run_until_state(&mut fleet, id, ChangeState::Complete)?;
    assert_entry_count(&fleet, "rotate", 65);
    let id = fleet.renumber("100.64.0.0/10".parse()?)?;
    run_until_state(&mut fleet, id, ChangeState::Enforced)?;
    assert_entry_count(&fleet, "renumber", 33);
    Ok(())
}
