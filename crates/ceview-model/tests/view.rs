//! An update applies completely or not at all.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::{
    Addresses, Endpoints, Generation, Head, HistoryHash, Keys, NodeId, NodeRecord, NodeView,
    Operation, Peer, Rule, RuleDelta, RuleSet, Selector, Service, TCP, Update, UpdateError,
    WireguardKey,
};
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

fn build_peer(id: u32) -> Peer {
    let record = NodeRecord {
        id: NodeId(id),
        identity: Arc::default(),
        addresses: Addresses::Single(id.into()),
        keys: Keys::Single(WireguardKey([id as u8; 32])),
        is_cut_off: false,
        first_epoch: None,
        legacy: Default::default(),
    };
    Peer { record, endpoints: Arc::default() }
}

fn build_head(generation: u64) -> Head {
    Head { epoch: 1, generation: Generation(generation), hash: HistoryHash([generation as u8; 16]) }
}

/// Builds the view of node 0 at generation 10, with peers 1 and 2.
fn build_view() -> NodeView {
    NodeView {
        head: build_head(10),
        local: build_peer(0).record,
        key_request: None,
        access: Default::default(),
        rules: Default::default(),
        peers: [1, 2].map(|id| (NodeId(id), build_peer(id))).into(),
    }
}

/// Builds an update with one generation for each of `operations`.
fn build_update(from: u64, operations: &[Operation]) -> Update {
    let deltas = (from + 1..).map(Generation).zip(operations.chunks(1).map(Arc::from)).collect();
    Update { from: build_head(from), to: build_head(from + operations.len() as u64), deltas }
}

/// Builds the accept, switch and retire steps of a rotation of node `id`.
fn build_key_steps(id: u32) -> [Operation; 3] {
    let (old, new) = (build_peer(id).record.keys.active(), WireguardKey([0xff; 32]));
    [Keys::Accepting { old, new }, Keys::Switched { old, new }, Keys::Single(new)]
        .map(|keys| Operation::SetKeys(NodeId(id), keys.into()))
}

#[test]
fn short_key_steps_give_the_same_view_as_full_ones_and_only_in_order() {
    let steps = build_key_steps(1);
    let short_steps = steps.each_ref().map(Operation::abbreviate);
    for count in 1..=steps.len() {
        let [mut full_view, mut short_view] = [build_view(), build_view()];
        let expected = full_view.apply_update(&build_update(10, &steps[..count])).unwrap();
        assert_eq!(short_view.apply_update(&build_update(10, &short_steps[..count])), Ok(expected));
        assert_eq!(short_view, full_view);
    }
    let [accept, switch, retire] = short_steps;
    for operations in [vec![switch], vec![accept.clone(), retire], vec![accept.clone(), accept]] {
        let mut view = build_view();
        let result = view.apply_update(&build_update(10, &operations));
        assert!(matches!(result, Err(UpdateError::InvalidKeyStep { .. })), "result={result:?}");
        assert_eq!(view, build_view());
    }
}

fn build_user_rules(users: std::ops::Range<u32>) -> RuleSet {
    let build_rule = |user, port| Rule {
        source: Selector::User(format!("employee{user}@example.com").into()),
        destination: Selector::Any,
        service: Service { protocol: TCP, first_port: port, last_port: port },
        is_same_site: false,
    };
    users.flat_map(|user| (1..=10).map(move |port| build_rule(user, port))).collect()
}

/// The packet path waits for an update. It has no time for a pass over all rules for each edit.
#[test]
fn long_backlog_of_small_rule_edits_is_applied_within_the_gap_limit() {
    let (user_count, edit_count) = (16_000, 2000);
    let edits = Vec::from_iter((0..edit_count).map(|index| {
        let [old, new] = [index, user_count + index].map(|user| build_user_rules(user..user + 1));
        Operation::EditRules(Arc::new(old.diff(&new)))
    }));
    let mut view = NodeView { rules: build_user_rules(0..user_count), ..build_view() };
    let (update, start) = (build_update(10, &edits), Instant::now());
    view.apply_update(&update).unwrap();
    assert!(start.elapsed() < Duration::from_secs(2), "elapsed={:?}", start.elapsed());
    assert!(view.rules == build_user_rules(edit_count..user_count + edit_count));
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let build_rule_edit = |port| {
        let service = Service { protocol: TCP, first_port: port, last_port: port };
        let added = vec![Rule {
            source: Selector::Any,
            destination: Selector::Any,
            service,
            is_same_site: false,
        }];
        Operation::EditRules(Arc::new(RuleDelta { removed: vec![], added }))
    };
    prop_oneof![
        (1..4u32).prop_map(|id| Operation::AddPeer(build_peer(id).into())),
        (1..4u32).prop_map(|id| Operation::RemovePeer(NodeId(id))),
        (0..4u32).prop_map(|id| Operation::SetCutOff(NodeId(id), true)),
        (0..4u32, any::<u32>()).prop_map(|(id, bits)| Operation::SetAddresses(
            NodeId(id),
            Addresses::Single(bits.into())
        )),
        (0..4u32, 0..3usize).prop_map(|(id, step)| build_key_steps(id)[step].abbreviate()),
        any::<u16>().prop_map(build_rule_edit),
    ]
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 2000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn backlog_equals_single_steps_or_changes_nothing(operations in vec(generate_operation(), 0..8)) {
        let original = build_view();
        let mut stepped = original.clone();
        let step_result = (10..).zip(operations.chunks(1)).try_for_each(|(from, step)| {
            stepped.apply_update(&build_update(from, step)).map(drop)
        });
        let mut view = original.clone();
        match view.apply_update(&build_update(10, &operations)) {
            Err(error) => {
                prop_assert_eq!(step_result, Err(error));
                prop_assert_eq!(view, original);
            }
            Ok(change) => {
                prop_assert_eq!(&view, &stepped);
                prop_assert_eq!(change.has_rule_changes, view.rules != original.rules);
                let delta = original.rules.diff(&view.rules);
                for rule in delta.removed.iter().chain(&delta.added) {
                    prop_assert!(change.edited_services.may_include(|service| *service == rule.service));
                }
                let edited = operations.iter().filter_map(Operation::get_node_id);
                let expected = BTreeMap::from_iter(edited.map(|id| (id, original.get_record(id).cloned())));
                prop_assert_eq!(change.previous_records, expected);
            }
        }
    }
}

#[test]
fn update_from_another_history_or_out_of_order_changes_nothing() {
    let corruptions: [fn(&mut Update); 8] = [
        |update| update.from = build_head(9),
        |update| update.from.hash = HistoryHash::default(),
        |update| update.from.epoch = 2,
        |update| update.to.epoch = 2,
        |update| update.to = build_head(11),
        |update| update.deltas.reverse(),
        |update| update.deltas[0].0 = Generation(10),
        |update| (update.to, update.deltas) = (build_head(9), vec![]),
    ];
    let valid = build_update(10, &[1, 2].map(|id| Operation::RemovePeer(NodeId(id))));
    assert!(build_view().apply_update(&valid).is_ok());
    for (index, corrupt) in corruptions.iter().enumerate() {
        let (mut view, mut update) = (build_view(), valid.clone());
        corrupt(&mut update);
        assert!(view.apply_update(&update).is_err(), "index={index}");
        assert_eq!(view, build_view(), "index={index}");
    }
}

#[test]
fn edit_of_a_removed_peer_is_refused() {
    let node_id = NodeId(1);
    let update =
        build_update(10, &[Operation::RemovePeer(node_id), Operation::SetCutOff(node_id, true)]);
    let expected = UpdateError::UnknownPeer { generation: Generation(12), node_id };
    assert_eq!(build_view().apply_update(&update), Err(expected));
}

#[test]
fn only_newer_endpoints_of_a_peer_are_stored() {
    let mut view = build_view();
    let results = [(1, 5), (1, 5), (1, 4), (3, 9)].map(|(id, version)| {
        view.set_endpoints(NodeId(id), Arc::new(Endpoints { version, ..Endpoints::default() }))
    });
    assert_eq!(results, [true, false, false, false]);
}
