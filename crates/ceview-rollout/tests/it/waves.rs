//! Steps that are too large for one wave (R32).

use std::time::Duration;

use ceview_model::{Addresses, Generation, NodeId};
use ceview_rollout::*;

use crate::fleet::{Fleet, REPLICA, make_keys};

/// The size of a wave of nodes without peers. The least credit covers four.
const WAVE_NODE_COUNT: usize = 2476;
/// The nodes that a wave asks for keys, with up to two replicas. The least credit covers two.
const REQUEST_NODE_COUNT: usize = 1024;

fn report_for_all<const COUNT: usize>(
    fleet: &mut Fleet,
    build_reports: impl Fn(&Mesh, NodeId) -> Option<[Report; COUNT]>,
) {
    let mut reports = Vec::new();
    for node_id in fleet.mesh.iter_nodes().map(Node::id) {
        let own_reports = build_reports(&fleet.mesh, node_id).into_iter().flatten();
        reports.extend(own_reports.map(|report| (node_id, report)));
    }
    fleet.apply(Command::Reports { replica: REPLICA, sequence: 0, reports });
}

fn acknowledge_head(fleet: &mut Fleet) {
    let generation = fleet.mesh.head().generation;
    report_for_all(fleet, |_, _| Some([Report::Ack { epoch: 0, generation }]));
}

fn offer_keys(fleet: &mut Fleet) {
    report_for_all(fleet, |mesh, node_id| {
        let keys = Box::new(make_keys(1 << 64 | u128::from(node_id.0)));
        Some([Report::OfferKeys { request: mesh.get_key_request(node_id)?, keys }])
    });
}

fn build_connected_fleet(node_count: usize) -> Fleet {
    let mut fleet = Fleet::with_unconnected_nodes(node_count as u32);
    acknowledge_head(&mut fleet);
    report_for_all(&mut fleet, |_, _| {
        Some([Report::Online, Report::RequestLease { request_id: 0 }])
    });
    fleet
}

fn count_switched_nodes(fleet: &Fleet) -> usize {
    let addresses = fleet.mesh.iter_nodes().map(|node| node.record.addresses);
    addresses.filter(|addresses| matches!(addresses, Addresses::Switched { .. })).count()
}

fn count_asked_nodes(fleet: &Fleet) -> usize {
    fleet.mesh.iter_nodes().filter_map(|node| fleet.mesh.get_key_request(node.id())).count()
}

fn start_renumber(fleet: &mut Fleet) {
    fleet.submit(Action::Renumber(RenumberRequest {
        range: "100.64.0.0/10".parse().unwrap(),
        explicit_addresses: Default::default(),
        is_retire_manual: false,
        is_staged: false,
        deadline: None,
    }));
    acknowledge_head(fleet);
}

/// Applies entries for as long as the state asks for them.
fn continue_step(fleet: &mut Fleet) {
    while fleet.mesh.has_unfinished_step() {
        fleet.apply(Command::Tick);
    }
}

#[test]
fn a_switch_takes_one_wave_in_each_entry_and_waits_for_their_answers() {
    let mut fleet = build_connected_fleet(5 * WAVE_NODE_COUNT + 8);
    start_renumber(&mut fleet);
    assert_eq!(count_switched_nodes(&fleet), WAVE_NODE_COUNT);
    continue_step(&mut fleet);
    fleet.apply(Command::Tick);
    assert_eq!(count_switched_nodes(&fleet), 4 * WAVE_NODE_COUNT);
    acknowledge_head(&mut fleet);
    continue_step(&mut fleet);
    assert_eq!(count_switched_nodes(&fleet), 5 * WAVE_NODE_COUNT + 8);
}

#[test]
fn connected_nodes_that_do_not_answer_delay_the_next_wave_by_one_second() {
    let mut fleet = build_connected_fleet(4 * WAVE_NODE_COUNT + 8);
    start_renumber(&mut fleet);
    continue_step(&mut fleet);
    for (elapsed_ms, expected_count) in [(999, 0), (1, 8)] {
        fleet.now_ms += elapsed_ms;
        fleet.apply(Command::Tick);
        assert_eq!(count_switched_nodes(&fleet), 4 * WAVE_NODE_COUNT + expected_count);
    }
}

#[test]
fn the_window_grows_with_the_answers_unless_a_part_of_the_load_is_overdue() {
    let count_next_waves = |delay_ms: u64| {
        let mut fleet = build_connected_fleet(20 * WAVE_NODE_COUNT);
        start_renumber(&mut fleet);
        // The first two waves stay unanswered, like those of a replica with a long queue.
        let answer_others = |fleet: &mut Fleet| {
            let generation = fleet.mesh.head().generation;
            report_for_all(fleet, |_, node_id| {
                let is_prompt = node_id.0 as usize >= 2 * WAVE_NODE_COUNT;
                is_prompt.then_some([Report::Ack { epoch: 0, generation }])
            });
            continue_step(fleet);
        };
        continue_step(&mut fleet);
        fleet.now_ms += delay_ms;
        (0..2).for_each(|_| answer_others(&mut fleet));
        let switched_count = count_switched_nodes(&fleet);
        answer_others(&mut fleet);
        (count_switched_nodes(&fleet) - switched_count) / WAVE_NODE_COUNT
    };
    assert_eq!([200, 201].map(count_next_waves), [4, 2]);
}

#[test]
fn only_one_wave_is_unanswered_while_a_replica_lags() {
    let mut fleet = build_connected_fleet(12 * WAVE_NODE_COUNT);
    start_renumber(&mut fleet);
    continue_step(&mut fleet);
    for expected_count in [5, 6] {
        fleet.now_ms += 1000;
        fleet.apply(Command::Tick);
        continue_step(&mut fleet);
        assert_eq!(count_switched_nodes(&fleet), expected_count * WAVE_NODE_COUNT);
    }
    acknowledge_head(&mut fleet);
    continue_step(&mut fleet);
    assert_eq!(count_switched_nodes(&fleet), 10 * WAVE_NODE_COUNT);
}

#[test]
fn waves_for_offline_nodes_take_no_credit() {
    let mut fleet = Fleet::with_unconnected_nodes(5 * WAVE_NODE_COUNT as u32);
    start_renumber(&mut fleet);
    continue_step(&mut fleet);
    assert_eq!(count_switched_nodes(&fleet), 5 * WAVE_NODE_COUNT);
}

#[test]
fn requests_for_keys_wait_for_offers_and_not_for_acknowledgements() {
    let mut fleet = build_connected_fleet(3 * REQUEST_NODE_COUNT);
    let deadline = Some(Duration::from_hours(1));
    let id = fleet.submit(Action::RotateKeys { selection: NodeSelection::All, deadline });
    continue_step(&mut fleet);
    acknowledge_head(&mut fleet);
    assert_eq!(count_asked_nodes(&fleet), 2 * REQUEST_NODE_COUNT);
    offer_keys(&mut fleet);
    assert_eq!(count_asked_nodes(&fleet), 3 * REQUEST_NODE_COUNT);
    offer_keys(&mut fleet);
    let count_accepted = |fleet: &Fleet| fleet.mesh.get_progress(id).steps[1].done_count as usize;
    assert_eq!(count_accepted(&fleet), WAVE_NODE_COUNT);
    continue_step(&mut fleet);
    assert_eq!(count_accepted(&fleet), 3 * REQUEST_NODE_COUNT);
}

#[test]
fn a_second_rotation_leaves_the_unasked_nodes_to_the_first() {
    let mut fleet = build_connected_fleet(3 * REQUEST_NODE_COUNT);
    let first = fleet.submit(Action::RotateKeys { selection: NodeSelection::All, deadline: None });
    let last = NodeId(3 * REQUEST_NODE_COUNT as u32 - 1);
    let selection = NodeSelection::Node(format!("scanner-{last}").into());
    fleet.submit(Action::RotateKeys { selection, deadline: None });
    assert_eq!(fleet.mesh.get_key_request(last), None::<Generation>);
    fleet.now_ms += 1000;
    fleet.apply(Command::Tick);
    assert_eq!(fleet.mesh.get_rotation(last), Some(first));
}

#[test]
fn a_rule_change_between_the_waves_of_a_switch_finds_a_warm_cache() {
    let render_policy = |port| {
        let grant = format!(r#"{{"src": ["*"], "dst": ["*"], "ip": ["tcp:{port}"]}}"#);
        let test = r#"{"src": "scanner-1", "deny": ["scanner-2:9"]}"#;
        format!(r#"{{"grants": [{grant}], "tests": [{test}]}} // {port}"#)
    };
    let mut fleet = build_connected_fleet(2 * WAVE_NODE_COUNT);
    let (request, _) = fleet.mesh.plan_policy(&render_policy(1), Vec::new()).unwrap();
    fleet.submit(Action::ApplyPolicy(request));
    let old_key = fleet.mesh.get_policy_cache_key();
    start_renumber(&mut fleet);
    let key = fleet.mesh.get_policy_cache_key();
    fleet.mesh.clone().warm_policy_cache();
    let miss_counts = fleet.mesh.count_policy_cache_misses();
    assert!(key != old_key && miss_counts == (1, 1), "miss_counts={miss_counts:?}");
    continue_step(&mut fleet);
    assert_eq!(count_switched_nodes(&fleet), 2 * WAVE_NODE_COUNT);
    fleet.mesh.plan_policy(&render_policy(2), Vec::new()).unwrap();
    assert!(fleet.mesh.get_policy_cache_key() == key);
    assert_eq!(fleet.mesh.count_policy_cache_misses(), miss_counts);
}
