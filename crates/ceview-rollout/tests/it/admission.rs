use std::time::Duration;

use ceview_model::control::*;
use ceview_model::{
    AddressReport, Capabilities, Dependency, DependencyKind, Endpoints, FlowSummary, Generation,
    Head, HistoryHash, IdentityKey, InterfaceReport, Listener, NodeId, Operation, Release, Update,
};
use ceview_rollout::*;

use crate::fleet::{Fleet, REPLICA};

fn admit(fleet: &Fleet, name: &str, head: Head) -> Admission {
    admit_key(fleet, IdentityKey(fleet.get_record(name).keys.active().0), head)
}

pub fn admit_key(fleet: &Fleet, identity_key: IdentityKey, head: Head) -> Admission {
    let mut request = build_request(identity_key, head, Release::default());
    request.prepare_replay(&fleet.mesh, REPLICA, &MergeCache::default());
    request.admit(&fleet.mesh, REPLICA)
}

fn build_request(identity_key: IdentityKey, head: Head, release: Release) -> AdmissionRequest {
    let hello = Hello {
        release,
        head: Some(head),
        proofs: Vec::new(),
        enrollment: None,
        heartbeat_timeout: Duration::from_secs(10),
        endpoints_version: 0,
        cluster_version: 0,
        ..Hello::default()
    };
    AdmissionRequest::new(hello, identity_key)
}

#[test]
fn a_returning_node_replays_400_generations_in_one_update() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    for port in 1..=400 {
        fleet.apply_grants(&[("tag:scanner", "tag:server", &format!("udp:{port}"))]);
    }
    fleet.mesh = Mesh::decode(&fleet.mesh.encode()).unwrap();
    let mut view = fleet.get_view("scanner-1").clone();
    let Admission::Accept(_, output) = admit(&fleet, "scanner-1", view.head) else {
        panic!("not accepted")
    };
    let ControllerMessage::Update(update) = &output.messages[2] else { panic!("no replay") };
    assert_eq!(update.deltas.len(), 400);
    view.apply_update(update).unwrap();
    assert_eq!(view, fleet.mesh.build_view(view.local.id));
}

#[test]
fn a_backlog_of_rule_edits_beyond_the_message_limit_is_replayed() {
    let mut fleet = Fleet::new(&["server-1"]);
    fleet.take_offline("server-1");
    let users = Vec::from_iter((0..500).map(|index| format!("{index:0240}@example.com")));
    let services = |first| Vec::from_iter((0..100).map(|it| format!("tcp:{}", first + 4 * it)));
    let requests = [1, 3].map(|first_port| {
        let [users, services] = [&users, &services(first_port)].map(|it| it.join("\", \""));
        fleet.make_policy_request(&[(&users, "tag:server", &services)])
    });
    for request in requests.iter().cycle().take(12) {
        fleet.submit(Action::ApplyPolicy(request.clone()));
    }
    let mut view = fleet.get_view("server-1").clone();
    let Admission::Accept(_, output) = admit(&fleet, "server-1", view.head) else {
        panic!("not accepted")
    };
    let ControllerMessage::Update(update) = &output.messages[2] else { panic!("no replay") };
    assert!(Chunk::ENCODING.encode(update).len() < ControllerMessage::MAX_BYTES);
    view.apply_update(update).unwrap();
    assert!(view == fleet.mesh.build_view(view.local.id));
}

#[test]
fn long_backlogs_are_prepared_apart_from_their_admission_and_share_one_merge() {
    let updates = replay_long_backlogs(Capabilities::REQUIRED);
    let edits = Vec::from_iter(updates.iter().map(|update| update.list_rule_edits()));
    assert_eq!(Vec::from_iter(edits.iter().map(|it| it.len())), [2, 2, 1, 1]);
    assert!(std::ptr::eq(edits[0][0], edits[1][0]));
}

#[test]
fn a_long_backlog_has_the_resulting_rules_in_place_of_its_edits() {
    let updates = replay_long_backlogs(Capabilities::SUPPORTED);
    let count_edits =
        |update: &Update| update.iter_operations().filter(|it| it.edits_rules()).count();
    assert_eq!(Vec::from_iter(updates.iter().map(count_edits)), [2, 2, 1, 1]);
    assert!(updates[2].list_rule_edits().is_empty());
}

/// Returns the checked replays of four nodes. A rule change follows the preparation of the first two.
fn replay_long_backlogs(capabilities: Capabilities) -> Vec<Update> {
    let names = ["server-1", "server-2", "server-3", "server-4"];
    let mut fleet = Fleet::new(&names);
    let users = Vec::from_iter((0..500).map(|index| format!("{index:0240}@example.com")));
    let replace_rules = |fleet: &mut Fleet, first_port: u32| {
        let services = Vec::from_iter((0..20).map(|it| format!("tcp:{}", first_port + 4 * it)));
        let [users, services] = [&users, &services].map(|it| it.join("\", \""));
        fleet.apply_grants(&[(&users, "tag:server", &services)]);
    };
    // The last node misses one change more than the others.
    fleet.take_offline(names[3]);
    replace_rules(&mut fleet, 3);
    names[..3].iter().for_each(|name| fleet.take_offline(name));
    (0..8).for_each(|index| replace_rules(&mut fleet, 1 + 100 * index));

    let cache = MergeCache::default();
    let prepare_request = |fleet: &Fleet, name: &str| {
        let view = fleet.get_view(name);
        let mut request = build_request(
            IdentityKey(view.local.keys.active().0),
            view.head,
            Release { capabilities, ..Release::CURRENT },
        );
        assert!(matches!(request.admit(&fleet.mesh, REPLICA), Admission::PrepareReplay { .. }));
        request.prepare_replay(&fleet.mesh, REPLICA, &cache);
        request
    };
    let early = [names[0], names[1]].map(|name| prepare_request(&fleet, name));
    replace_rules(&mut fleet, 2);
    let late = [names[2], names[3]].map(|name| prepare_request(&fleet, name));

    Vec::from_iter(early.iter().chain(&late).zip(names).map(|(request, name)| {
        let Admission::Accept(_, output) = request.admit(&fleet.mesh, REPLICA) else {
            panic!("{name} is not accepted")
        };
        let update = output.messages.iter().find_map(|message| match message {
            ControllerMessage::Update(update) => Some(update),
            _ => None,
        });
        let update = update.expect("no replay");
        let mut view = fleet.get_view(name).clone();
        view.apply_update(update).unwrap();
        assert!(view == fleet.mesh.build_view(view.local.id), "{name} has another view");
        update.clone()
    }))
}

#[test]
fn a_connected_node_gets_short_key_steps() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    let (view, node_id) = (fleet.get_view("scanner-1").clone(), fleet.get_id("scanner-1"));
    let sessions = [Capabilities::SUPPORTED, Capabilities::REQUIRED].map(|capabilities| {
        let release = Release { capabilities, ..Release::CURRENT };
        let hello = Hello { head: Some(view.head), release, ..Hello::default() };
        let request = AdmissionRequest::new(hello, IdentityKey(view.local.keys.active().0));
        let Admission::Accept(session, _) = request.admit(&fleet.mesh, REPLICA) else {
            panic!("not accepted")
        };
        session
    });
    fleet.notices.clear();
    let selection = NodeSelection::Node("server-1".into());
    fleet.submit(Action::RotateKeys { selection, deadline: None });
    fleet.run_for(Duration::from_secs(3));
    for mut session in sessions {
        let mut output = SessionOutput::default();
        for (_, notice) in fleet.notices.iter().filter(|it| it.0 == node_id) {
            session.handle_notice(notice.clone(), &mut output).unwrap();
        }
        let [ControllerMessage::Update(update)] = &output.messages[..] else { panic!("no update") };
        let operations = update.deltas.iter().flat_map(|(_, delta)| delta.iter());
        let short_count = operations.filter(|it| matches!(it, Operation::AdvanceKeys(..))).count();
        assert_eq!(short_count, 2);
        let mut view = view.clone();
        view.apply_update(update).unwrap();
        assert_eq!(view.peers, fleet.mesh.build_view(node_id).peers);
    }
}

#[test]
fn a_node_that_cannot_replay_is_told_why() {
    let mut fleet = Fleet::new_site();
    let old_head = fleet.mesh.head();
    fleet.apply_grants(&[]);
    let head = fleet.mesh.head();
    assert!(matches!(
        admit(&fleet, "scanner-1", old_head),
        Admission::Resync {
            message: ControllerMessage::ResyncRequired { reason: ResyncReason::OldDisk, .. },
            ..
        }
    ));
    for foreign in
        [Head { hash: HistoryHash([1; 16]), ..head }, Head { generation: Generation(999), ..head }]
    {
        assert!(matches!(
            admit(&fleet, "scanner-1", foreign),
            Admission::Reject(Rejection::DifferentHistory(_))
        ));
    }
    fleet.submit(Action::Revoke("scanner-1".into()));
    let Admission::Resync { resync, .. } = admit(&fleet, "scanner-1", head) else {
        panic!("the leased node is not asked to confirm its stop")
    };
    fleet.report("scanner-1", Report::Resync(resync));
    assert!(matches!(admit(&fleet, "scanner-1", head), Admission::Reject(Rejection::Revoked)));
}

#[test]
fn a_recovery_epoch_sends_a_snapshot_to_a_node_that_is_ahead() {
    let mut fleet = Fleet::new_site();
    let ahead = Head { generation: Generation(999), ..fleet.mesh.head() };
    fleet.views.clear();
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    let Admission::Accept(mut session, output) = admit(&fleet, "scanner-1", ahead) else {
        panic!("not accepted")
    };
    assert!(matches!(output.messages[2], ControllerMessage::Snapshot(_)));
    let mut output = SessionOutput::default();
    let stale_ack =
        NodeMessage::Ack { epoch: ahead.epoch, generation: fleet.mesh.head().generation };
    session.handle_message(stale_ack, fleet.mesh.head(), &mut output).unwrap();
    assert_eq!(output.reports, []);
}

#[test]
fn a_session_asks_for_a_lease_only_after_the_backlog_is_acked() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    fleet.apply_grants(&[]);
    let Head { epoch, generation, .. } = fleet.mesh.head();
    let Admission::Accept(mut session, _) =
        admit(&fleet, "scanner-1", fleet.get_view("scanner-1").head)
    else {
        panic!("not accepted")
    };
    let mut send = |message| {
        let mut output = SessionOutput::default();
        session.handle_message(message, fleet.mesh.head(), &mut output).map(|()| output.reports)
    };
    assert_eq!(send(NodeMessage::RequestLease { request_id: 7 }).unwrap(), []);
    let expected = [Report::Ack { epoch, generation }, Report::RequestLease { request_id: 7 }];
    assert_eq!(send(NodeMessage::Ack { epoch, generation }).unwrap(), expected);
    send(NodeMessage::Ack { epoch, generation: Generation(generation.0 + 1) }).unwrap_err();
}

#[test]
fn the_clock_ignores_a_new_leader_and_time_without_a_quorum() {
    let mut mesh = Mesh::default();
    let readings = [(1, 5000), (1, 5400), (1, 5300), (2, 900_000), (2, 900_100), (2, 2_000_000)];
    let times = readings.map(|(clock_id, monotonic_ms)| {
        let stamp = Stamp { clock_id, monotonic_ms, unix_ms: 0 };
        mesh.apply(&Entry { stamp, command: Command::Tick }, &mut ());
        mesh.now().0
    });
    assert_eq!(times, [0, 400, 400, 400, 500, 1500]);
}

#[test]
fn a_session_bounds_each_report_and_loses_no_item() {
    let fleet = Fleet::new_site();
    let head @ Head { epoch, generation, .. } = fleet.mesh.head();
    let Admission::Accept(mut session, _) = admit(&fleet, "scanner-1", head) else {
        panic!("not accepted")
    };
    let peers = vec![NodeId(u32::MAX); 100_000];
    let old_use = OldAddressUse { peer: peers[0], protocol: u8::MAX, port: u16::MAX };
    let direct = vec!["[::1]:65535".parse().unwrap(); 50_000];
    let error = Some("\u{1b}[2J\u{10ffff}".repeat(50_000).into());
    let (peer, protocol, port, local) = (peers[0], u8::MAX, u16::MAX, [255; 4].into());
    let flow = FlowSummary { is_inbound: true, peer, protocol, port, local, remote: local };
    let binding = ceview_model::Binding { listener: Listener { protocol, port }, address: local };
    let interface = Some(InterfaceReport {
        has_unstored_range: true,
        exclusion_revision: u64::MAX,
        legacy: Some(Box::new(ceview_model::LegacyReport {
            denied_flows: vec![
                ceview_model::LegacyFlow {
                    remote: local,
                    is_inbound: true,
                    protocol,
                    port
                };
                50_000
            ],
            is_truncated: false,
            fallback_peers: peers.clone(),
        })),
        route_spans: vec![[[255; 4].into(); 2]; 1000],
        bindings: Some(vec![binding; 50_000]),
        listeners: vec![Listener { protocol, port }; 50_000],
        dependencies: vec![
            Dependency { kind: DependencyKind::Route, network: local.into() };
            50_000
        ],
    });
    let flows = vec![flow; 50_000];
    let addresses = AddressReport {
        epoch,
        generation,
        flows,
        omitted_flow_count: u32::MAX,
        interface,
        device_route: None,
    };
    let mut output = SessionOutput::default();
    for message in [
        NodeMessage::ReportAddresses(addresses.into()),
        NodeMessage::ReportIdle(peers.clone()),
        NodeMessage::ConfirmKeys { epoch, generation, owners: peers.clone() },
        NodeMessage::ReportOldAddressUses(vec![old_use; peers.len()]),
        NodeMessage::SetEndpoints(Box::new(Endpoints { direct, ..Endpoints::default() })),
        NodeMessage::Status(NodeStatus { is_forwarding: true, error }),
    ] {
        session.handle_message(message, head, &mut output).unwrap();
    }
    let mut item_count = 0;
    for report in &output.reports {
        let byte_count = ceview_model::encoding::Encoding::V2.encode(&(peers[0], report)).len();
        assert!(byte_count <= Report::MAX_ENCODED_BYTES, "byte_count={byte_count}");
        match report {
            Report::Idle(items) | Report::ConfirmKeys { owners: items, .. } => {
                item_count += items.len();
            }
            Report::OldAddressUses(items) => item_count += items.len(),
            Report::Status(status) => assert!(status.error.as_ref().unwrap().starts_with(" [2J")),
            _ => {}
        }
    }
    assert_eq!(item_count, 3 * peers.len());
}

#[test]
fn controllers_of_an_earlier_epoch_pass_no_verdict_on_a_node() {
    let mut fleet = Fleet::new_site();
    let restored = Head { epoch: fleet.mesh.head().epoch + 1, ..fleet.mesh.head() };
    fleet.submit(Action::Revoke("scanner-1".into()));
    fleet.take_offline("scanner-2");
    fleet.operate(Action::ConfirmDown("scanner-2".into())).unwrap();
    for name in ["scanner-1", "scanner-2", "server-1"] {
        let admission = admit(&fleet, name, restored);
        assert!(
            matches!(admission, Admission::Reject(Rejection::DifferentHistory(_))),
            "name={name}: {admission:?}"
        );
    }
}

#[test]
fn a_session_shortens_the_timeout_until_the_last_update_is_acked_or_an_error_is_reported() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline("scanner-1");
    let from = fleet.get_view("scanner-1").head;
    fleet.apply_grants(&[]);
    let head @ Head { epoch, generation, .. } = fleet.mesh.head();
    let Admission::Accept(mut session, _) = admit(&fleet, "scanner-1", from) else {
        panic!("not accepted")
    };
    let build_status = |error| NodeMessage::Status(NodeStatus { is_forwarding: true, error });
    let heartbeat_timeout = Duration::from_secs(60);
    for (message, expected_timeout) in [
        (NodeMessage::Ack { epoch, generation: from.generation }, ANSWER_TIMEOUT),
        (build_status(Some("disk full".into())), heartbeat_timeout),
        (build_status(None), ANSWER_TIMEOUT),
        (NodeMessage::Ack { epoch, generation }, heartbeat_timeout),
    ] {
        session.handle_message(message.clone(), head, &mut SessionOutput::default()).unwrap();
        assert_eq!(session.get_silence_timeout(heartbeat_timeout), expected_timeout, "{message:?}");
    }
}

/// Acknowledges the head for `scanner-1`, whose disk is at `stored`.
fn report_early_ack(fleet: &mut Fleet, stored: Head) {
    let Head { epoch, generation, .. } = fleet.mesh.head();
    fleet.report("scanner-1", Report::EarlyAck { epoch, generation, stored: stored.generation });
}

#[test]
fn an_early_ack_opens_the_gates_and_keeps_the_backlog_for_a_restart() {
    let mut fleet = Fleet::new_site();
    let mut disk = fleet.get_view("scanner-1").clone();
    fleet.freeze("scanner-1");
    let id = fleet.apply_grants(&[]);
    assert_eq!(fleet.get_state(id), ChangeState::Running);
    report_early_ack(&mut fleet, disk.head);
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
    assert_eq!(fleet.mesh.count_backlog(fleet.get_id("scanner-1")), 0);

    fleet.run_for(Duration::from_secs(3));
    fleet.mesh = Mesh::decode(&fleet.mesh.encode()).unwrap();
    let old_head = disk.head;
    let Admission::Accept(_, output) = admit(&fleet, "scanner-1", old_head) else {
        panic!("not accepted")
    };
    let ControllerMessage::Update(update) = &output.messages[2] else { panic!("no replay") };
    disk.apply_update(update).unwrap();
    assert_eq!(disk, fleet.mesh.build_view(fleet.get_id("scanner-1")));

    report_early_ack(&mut fleet, disk.head);
    assert!(matches!(admit(&fleet, "scanner-1", old_head), Admission::Resync { .. }));
}

#[test]
fn the_backlog_of_a_node_that_stores_nothing_is_bounded() {
    let mut fleet = Fleet::new_site();
    let stored = fleet.get_view("scanner-1").head;
    fleet.freeze("scanner-1");
    for index in 0..1100 {
        fleet.apply_grants(&[("tag:scanner", "tag:server", ["tcp:22", "tcp:443"][index % 2])]);
        report_early_ack(&mut fleet, stored);
    }
    let node = fleet.mesh.find_node("scanner-1").unwrap();
    assert_eq!(fleet.mesh.get_acked(node.id()).0 - fleet.mesh.get_stored(node.id()).0, 1025);
    assert!(node.is_active());
}

#[test]
fn a_session_commits_the_stored_generation_only_with_another_report() {
    let mut fleet = Fleet::new_site();
    let from = fleet.get_view("scanner-1").head;
    fleet.freeze("scanner-1");
    fleet.apply_grants(&[]);
    let Head { epoch, generation, .. } = fleet.mesh.head();
    let Admission::Accept(mut session, _) = admit(&fleet, "scanner-1", from) else {
        panic!("not accepted")
    };
    let mut send = |message| {
        let mut output = SessionOutput::default();
        session.handle_message(message, fleet.mesh.head(), &mut output).unwrap();
        output.reports
    };
    let stored = from.generation;
    let reports = send(NodeMessage::EarlyAck { epoch, generation, stored });
    assert_eq!(reports, [Report::EarlyAck { epoch, generation, stored }]);
    assert_eq!(send(NodeMessage::Ack { epoch, generation }), []);
    let expected = [Report::Ack { epoch, generation }, Report::RequestLease { request_id: 7 }];
    assert_eq!(send(NodeMessage::RequestLease { request_id: 7 }), expected);
}

#[test]
fn late_reports_of_a_paused_replica_do_not_take_a_node_that_has_moved_offline() {
    let mut fleet = Fleet::new_site();
    let node_id = fleet.get_id("scanner-1");
    let build_batch = |fleet: &Fleet, replica, is_forwarding| {
        let Admission::Accept(_, output) = admit(fleet, "scanner-1", fleet.mesh.head()) else {
            panic!("not accepted")
        };
        let status = Report::Status(NodeStatus { is_forwarding, error: None });
        let reports = output.reports.into_iter().chain([status]).map(|it| (node_id, it)).collect();
        Command::Reports { replica, sequence: 0, reports }
    };
    let late_batch = build_batch(&fleet, ReplicaId(2), false);
    fleet.run_for(Duration::from_secs(3));
    fleet.apply(build_batch(&fleet, REPLICA, true));
    fleet.apply(late_batch);
    assert_eq!(fleet.get_node_state("scanner-1"), NodeState::Live);
    assert_eq!(fleet.mesh.get_node(node_id).unwrap().replica, Some(REPLICA));
    fleet.apply(build_batch(&fleet, ReplicaId(2), true));
    assert_eq!(fleet.mesh.get_node(node_id).unwrap().replica, Some(ReplicaId(2)));
}

#[test]
fn a_late_lease_request_does_not_undo_a_clean_shutdown() {
    for is_stopped_first in [false, true] {
        let mut fleet = Fleet::new_site();
        let node_id = fleet.get_id("scanner-1");
        let build_batch = |replica, reports: [Report; 2]| Command::Reports {
            replica,
            sequence: 0,
            reports: reports.map(|it| (node_id, it)).into(),
        };
        let request = Report::RequestLease { request_id: 1 };
        let late_batch =
            build_batch(ReplicaId(2), [Report::OnlineSince(fleet.mesh.now()), request.clone()]);
        fleet.run_for(Duration::from_secs(3));
        fleet.apply(build_batch(REPLICA, [Report::OnlineSince(fleet.mesh.now()), request]));
        let epoch = fleet.mesh.get_node(node_id).unwrap().lease.epoch;
        let mut batches =
            [late_batch, build_batch(REPLICA, [Report::ReleaseLease { epoch }, Report::Offline])];
        batches.rotate_left(is_stopped_first.into());
        for batch in batches {
            fleet.apply(batch);
        }
        let lease = &fleet.mesh.get_node(node_id).unwrap().lease;
        assert!(lease.is_released, "is_stopped_first={is_stopped_first}");
        assert_eq!(fleet.get_node_state("scanner-1"), NodeState::Offline);
    }
}

#[test]
fn a_node_from_a_lost_history_gets_the_controllers_although_its_version_is_higher() {
    let mut fleet = Fleet::new_site();
    let head = Some(fleet.mesh.head());
    fleet.views.clear();
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    let hello = Hello { head, cluster_version: u64::MAX, ..Hello::default() };
    let key = IdentityKey(fleet.get_record("scanner-1").keys.active().0);
    let admission = AdmissionRequest::new(hello, key).admit(&fleet.mesh, REPLICA);
    let Admission::Accept(_, output) = admission else { panic!("not accepted") };
    assert!(output.messages.iter().any(|it| matches!(it, ControllerMessage::Cluster(_))));
}

/// A known issue: such an agent needs each edit of the rules.
#[test]
#[should_panic(expected = "the replay exceeds the resulting rules")]
fn an_agent_of_release_0_5_0_gets_a_short_replay() {
    let [earlier, current] = [Capabilities::REQUIRED, Capabilities::SUPPORTED]
        .map(|it| Chunk::ENCODING.encode(&replay_long_backlogs(it)[0]).len());
    assert!(earlier < 2 * current, "the replay exceeds the resulting rules: {earlier} bytes");
}

/// A known issue: the state keeps the hash of each generation at which an active node can be.
#[test]
#[should_panic(expected = "the state grows with each generation")]
fn a_node_that_never_acknowledges_adds_nothing_to_the_state() {
    let [silent, acknowledging] = [true, false].map(|is_silent| {
        let mut fleet = Fleet::new(&["server-1", "scanner-1", "idle-1"]);
        if is_silent {
            fleet.freeze("idle-1");
        }
        for port in 1..=400 {
            fleet.apply_grants(&[("tag:scanner", "tag:server", &format!("udp:{port}"))]);
        }
        fleet.run_for(std::time::Duration::from_secs(3));
        fleet.mesh.encode().len()
    });
    assert!(silent < acknowledging + 400 * 8, "the state grows with each generation");
}
