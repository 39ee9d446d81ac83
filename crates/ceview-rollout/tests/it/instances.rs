//! Copies of a node's disk (R28), and restores (R21).

mod copies;
mod fences;
mod lost_history;
mod lost_leases;

use std::time::Duration;

use ceview_model::control::{Hello, KeySuccession, LeaseTerms, Rejection};
use ceview_model::*;
use ceview_rollout::*;

use crate::fleet::{Fleet, REPLICA};
use crate::unseen_changes::list_conflicts;

const LEASE: Duration = Duration::from_secs(30);
const SETTLE_TIME: Duration = Duration::from_secs(5);
const KEEP_HTTPS: [(&str, &str, &str); 1] = [("tag:scanner", "tag:server", "tcp:443")];

/// Returns the server's keys after `rotation_count` rotations.
fn get_server_keys(rotation_count: u8) -> PublicKeys {
    let seed = [rotation_count + 100; 32];
    PublicKeys { wireguard: WireguardKey(seed), identity: IdentityKey::from_seed(&seed) }
}

/// Returns a scanner that is peered with instance 1 of a server.
fn build_site() -> Fleet {
    let mut fleet = Fleet::new(&[]);
    fleet.edit_settings(|settings| {
        (settings.offline_deadline, settings.drain) = (LEASE, Duration::ZERO);
        settings.grace = Duration::from_secs(1);
    });
    fleet.enroll("scanner").unwrap();
    let tags = vec!["tag:server".into()];
    let token_hash = fleet.create_token(TokenScope::Enroll {
        tags,
        user: None,
        remaining_uses: None,
        allows_other_names: false,
        site: None,
    });
    let enrollment = Enrollment::new(token_hash, "server".into(), get_server_keys(0));
    fleet.apply(Command::Enroll(vec![enrollment]));
    connect_server(&mut fleet, 1, 0).unwrap();
    fleet.apply_grants(&[("tag:scanner", "tag:server", "*")]);
    fleet.request_peering("scanner", "server");
    fleet
}

/// Admits `instance` of the server, whose disk has its view and `rotation_count` rotations.
fn connect_server(fleet: &mut Fleet, instance: u64, rotation_count: u8) -> Result<(), Rejection> {
    let keys = get_server_keys(rotation_count);
    let chain = (0..rotation_count).fold(KeyChain::default(), |chain, index| {
        chain.sign_successor(&[index + 100; 32], get_server_keys(index + 1).identity)
    });
    let hello = Hello {
        head: fleet.views.get(&fleet.get_id("server")).map(|view| view.head),
        release: Release::CURRENT,
        instance: InstanceId(instance),
        succession: Some(KeySuccession {
            wireguard_key: keys.wireguard,
            chain,
            earlier_link_count: 0,
        }),
        ..Hello::default()
    };
    let mut request = AdmissionRequest::new(hello, keys.identity);
    if let Admission::Resync { resync, .. } = request.admit(&fleet.mesh, REPLICA) {
        fleet.freeze("server");
        fleet.report("server", request.handle_resync(resync, None));
    }
    finish_admission(fleet, &request)
}

fn finish_admission(fleet: &mut Fleet, request: &AdmissionRequest) -> Result<(), Rejection> {
    let admission = request.admit(&fleet.mesh, REPLICA);
    match admission {
        Admission::Accept(_, output) => {
            output.reports.into_iter().for_each(|report| fleet.report("server", report));
            fleet.load_snapshot("server");
            Ok(())
        }
        // The connected process has lost its power, and does not answer.
        Admission::Probe(_, lock_id) => {
            fleet.freeze("server");
            fleet.report("server", Report::ProbeProcess(lock_id));
            assert_eq!(finish_admission(fleet, request), Err(Rejection::Unavailable));
            fleet.run_for(fleet.mesh.settings().step_timeout);
            finish_admission(fleet, request)
        }
        Admission::Reject(rejection) => Err(rejection),
        _ => panic!("{admission:?}"),
    }
}

fn count_duplicate_events(fleet: &Fleet) -> usize {
    fleet.mesh.iter_events_after(0).filter(|it| it.kind == EventKind::NodeDuplicate).count()
}

fn is_complete_after(fleet: &mut Fleet, id: ChangeId, duration: Duration) -> bool {
    fleet.run_for(duration);
    fleet.get_state(id) == ChangeState::Complete
}

fn confirm_down(fleet: &mut Fleet, name: &str) {
    fleet.operate(Action::ConfirmDown(name.into())).unwrap();
}

/// Lets a lease pass, during which the nodes that are online renew theirs.
fn outlast_leases(fleet: &mut Fleet) {
    for _ in 0..2 {
        for name in ["scanner", "server"] {
            if fleet.get_node_state(name) == NodeState::Live {
                fleet.bring_online(name);
            }
        }
        fleet.run_for(LEASE / 2);
    }
}

/// Starts an epoch that only the scanner follows, from a backup that lacks no name.
fn restore(fleet: &mut Fleet) {
    ["scanner", "server"].iter().for_each(|name| fleet.freeze(name));
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    fleet.load_snapshot("scanner");
    confirm_down(fleet, "nodes~lost");
}

/// Asserts that the oldest open change stays open with `expected_hold`, and then confirms `names` down.
fn confirm_down_after_hold(fleet: &mut Fleet, expected_hold: Hold, names: &[&str]) {
    let id = fleet.mesh.iter_open_changes().next().expect("every change is complete").id;
    assert!(!is_complete_after(fleet, id, SETTLE_TIME));
    assert_eq!(fleet.mesh.get_progress(id).hold, Some(expected_hold));
    names.iter().for_each(|name| confirm_down(fleet, name));
}

#[test]
fn second_connected_instance_is_refused_with_one_event() {
    let mut fleet = build_site();
    for instance in [2, 2, 3] {
        assert_eq!(connect_server(&mut fleet, instance, 0), Err(Rejection::Duplicate));
    }
    let server = fleet.mesh.find_node("server").unwrap();
    assert_eq!((server.incarnation, server.replica), (1, Some(REPLICA)));
    assert_eq!(fleet.mesh.get_agent_version(server), Some(env!("CARGO_PKG_VERSION")));
    assert_eq!(count_duplicate_events(&fleet), 1);
}

#[test]
fn restart_and_move_after_a_clean_shutdown_leave_no_earlier_instance() {
    let mut fleet = build_site();
    connect_server(&mut fleet, 1, 0).unwrap();
    let epoch = fleet.mesh.find_node("server").unwrap().lease.epoch;
    fleet.report("server", Report::ReleaseLease { epoch });
    connect_server(&mut fleet, 2, 0).unwrap();
    let id = fleet.submit(Action::Revoke("scanner".into()));
    assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
    assert_eq!(count_duplicate_events(&fleet), 0);
}

#[test]
fn removal_waits_for_an_earlier_instance_until_it_is_known_to_have_stopped() {
    let removals: [fn(&mut Fleet) -> ChangeId; 2] = [
        |fleet| {
            let request = fleet.make_policy_request(&KEEP_HTTPS);
            let deadline = Some(Duration::from_secs(1));
            fleet.submit(Action::ApplyPolicy(PolicyRequest { deadline, ..request }))
        },
        |fleet| fleet.submit(Action::Revoke("scanner".into())),
    ];
    let remedies: [fn(&mut Fleet); 2] =
        [|fleet| confirm_down(fleet, "server~earlier"), outlast_leases];
    for (remove_access, remedy) in
        removals.iter().flat_map(|it| remedies.map(|remedy| (it, remedy)))
    {
        let mut fleet = build_site();
        fleet.take_offline("scanner");
        // More than are recorded one by one.
        for instance in 2..10 {
            fleet.take_offline("server");
            connect_server(&mut fleet, instance, 0).unwrap();
        }
        let id = remove_access(&mut fleet);
        assert!(!is_complete_after(&mut fleet, id, SETTLE_TIME));
        let server = fleet.mesh.find_node("server").unwrap();
        assert!(fleet.mesh.find_earlier_instance_hold(id, server).is_some());
        assert!(fleet.list_awaited(id).contains(&"server"));
        assert_eq!(fleet.get_state(id), ChangeState::Enforced);

        remedy(&mut fleet);
        assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
        assert_eq!(fleet.get_node_state("server"), NodeState::Live);
    }
}

#[test]
fn no_change_completes_until_every_node_has_left_the_lost_history() {
    let changes: [fn(&mut Fleet) -> ChangeId; 4] = [
        |fleet| fleet.apply_grants(&KEEP_HTTPS),
        |fleet| {
            fleet.enroll("printer").unwrap();
            fleet.submit(Action::Revoke("printer".into()))
        },
        |fleet| {
            fleet.enroll("printer").unwrap();
            let selection = NodeSelection::Node("printer".into());
            fleet.submit(Action::RotateKeys { selection, deadline: None })
        },
        |fleet| {
            fleet.enroll("printer").unwrap();
            fleet.submit(Action::Renumber(RenumberRequest {
                range: fleet.mesh.get_range().unwrap(),
                explicit_addresses: [("printer".into(), [10, 10, 9, 9].into())].into(),
                is_retire_manual: false,
                is_staged: false,
                deadline: None,
            }))
        },
    ];
    let remedies: [fn(&mut Fleet); 4] = [
        |fleet| connect_server(fleet, 1, 0).unwrap(),
        |fleet| confirm_down(fleet, "server"),
        |fleet| {
            outlast_leases(fleet);
            let kind = fleet.mesh.iter_changes().next_back().unwrap().kind;
            if matches!(kind, ChangeKind::Policy | ChangeKind::Revocation) {
                confirm_down_after_hold(fleet, Hold::LostLeases, &["server"]);
            }
        },
        |fleet| {
            connect_server(fleet, 2, 0).unwrap();
            fleet.run_for(SETTLE_TIME);
            assert_eq!(fleet.mesh.iter_open_changes().count(), 1, "instance 1 has not resynced");
            confirm_down(fleet, "server~earlier");
        },
    ];
    for (submit_change, remedy) in changes.iter().flat_map(|it| remedies.map(|remedy| (it, remedy)))
    {
        let mut fleet = build_site();
        restore(&mut fleet);
        let id = submit_change(&mut fleet);
        assert!(!is_complete_after(&mut fleet, id, SETTLE_TIME));
        assert_eq!(fleet.mesh.get_progress(id).hold, Some(Hold::LostHistory { node_count: 1 }));
        assert_eq!(fleet.list_awaited(id), ["server"]);

        remedy(&mut fleet);
        assert!(
            is_complete_after(&mut fleet, id, SETTLE_TIME),
            "{:?}",
            fleet.mesh.get_progress(id)
        );
    }
}

#[test]
fn successor_of_a_key_is_accepted_only_until_the_node_has_followed_a_restore() {
    let mut fleet = build_site();
    assert_eq!(connect_server(&mut fleet, 1, 3), Err(Rejection::UnknownKey));
    restore(&mut fleet);
    connect_server(&mut fleet, 1, 3).unwrap();
    let peer = &fleet.get_view("scanner").peers[&fleet.get_id("server")];
    assert_eq!(peer.record.keys, Keys::Single(get_server_keys(3).wireguard));
    for rotation_count in [0, 2, 4] {
        assert_eq!(connect_server(&mut fleet, 1, rotation_count), Err(Rejection::UnknownKey));
    }
}

#[test]
fn deadline_from_the_backup_cuts_off_no_node_that_is_finding_the_new_controllers() {
    let mut fleet = build_site();
    fleet.freeze("server");
    let deadline = Some(Duration::from_secs(1));
    let id = fleet.submit(Action::RotateKeys { selection: NodeSelection::All, deadline });
    restore(&mut fleet);
    fleet.run_for(SETTLE_TIME);
    assert_eq!(fleet.get_node_state("server"), NodeState::Offline);
    connect_server(&mut fleet, 1, 1).unwrap();
    assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
    assert!(!fleet.get_record("server").keys.contains(get_server_keys(1).wireguard));
}

#[test]
fn node_that_resyncs_past_a_deadline_gets_time_to_acknowledge() {
    let mut fleet = build_site();
    fleet.edit_settings(|settings| settings.grace = Duration::from_secs(3));
    ["scanner", "server"].iter().for_each(|name| fleet.freeze(name));
    let request = fleet.make_policy_request(&KEEP_HTTPS);
    fleet.submit(Action::ApplyPolicy(PolicyRequest {
        deadline: Some(Duration::from_secs(1)),
        ..request
    }));
    fleet.run_for(SETTLE_TIME);
    assert!(matches!(fleet.get_node_state("server"), NodeState::CutOff(_)));
    let held_keys = vec![get_server_keys(0).identity];
    let resync = Resync { incarnation: 1, held_keys, instance: InstanceId(1), ..Resync::default() };
    fleet.report("server", Report::Resync(resync.into()));
    fleet.run_for(Duration::from_secs(2));
    assert_eq!(fleet.get_node_state("server"), NodeState::Offline);
}

#[test]
fn successor_of_a_revoked_key_is_revoked() {
    let mut fleet = build_site();
    restore(&mut fleet);
    fleet.submit(Action::Revoke("server".into()));
    assert_eq!(connect_server(&mut fleet, 1, 1), Err(Rejection::Revoked));
}

#[test]
fn nodes_are_told_when_a_setting_or_a_tag_changes_their_lease_terms() {
    let mut fleet = build_site();
    let mut settings = fleet.mesh.settings().clone();
    settings.offline_start_tags = ["tag:server".into()].into();
    let retag = Identity {
        name: "scanner".into(),
        tags: vec!["tag:server".into()],
        user: None,
        site: None,
    };
    let retag = PolicyRequest { retags: vec![retag], ..PolicyRequest::default() };
    let test_cases =
        [(Action::SetSettings(settings), "server"), (Action::ApplyPolicy(retag), "scanner")];
    for (key, (action, name)) in (1000..).zip(test_cases) {
        let request = fleet.mesh.prepare_request(Request::new(key, "test", action)).unwrap();
        let entry = Entry { stamp: Stamp::default(), command: Command::Operate(request.into()) };
        let mut notices = Vec::new();
        fleet.mesh.apply(&entry, &mut notices);
        notices.retain(|(_, notice)| matches!(notice, Notice::LeaseTerms(_)));
        let terms = LeaseTerms { duration: LEASE, allows_offline_start: true };
        assert_eq!(notices, [(fleet.get_id(name), Notice::LeaseTerms(terms))]);
    }
}

#[test]
fn restore_waits_for_a_reserved_node_that_may_have_enrolled_since() {
    let remedies: [fn(&mut Fleet); 3] = [
        |fleet| confirm_down(fleet, "printer"),
        outlast_leases,
        |fleet| {
            fleet.enroll("printer").unwrap();
            fleet.run_for(SETTLE_TIME);
            assert_eq!(fleet.mesh.iter_open_changes().count(), 1, "it may be another machine");
            confirm_down(fleet, "printer~earlier");
        },
    ];
    for remedy in remedies {
        let mut fleet = build_site();
        let tags = vec!["tag:printer".into()];
        let identity = Identity { name: "printer".into(), tags, user: None, site: None };
        let reservation = Reservation { identity, address: None };
        fleet.operate(Action::ImportInventory(vec![reservation])).unwrap();
        restore(&mut fleet);
        connect_server(&mut fleet, 1, 0).unwrap();
        let id = fleet.apply_grants(&[]);
        assert!(!is_complete_after(&mut fleet, id, SETTLE_TIME));
        assert_eq!(fleet.list_awaited(id), ["printer"]);

        remedy(&mut fleet);
        assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
    }
}

#[test]
fn node_that_the_backup_lacks_is_told_to_stop() {
    let mut fleet = build_site();
    let lost_head = fleet.mesh.head();
    restore(&mut fleet);
    let previous = Release { capabilities: Capabilities::REQUIRED, ..Release::CURRENT };
    let test_cases = [
        (lost_head, Release::CURRENT, Rejection::LostEnrollment),
        (lost_head, previous, Rejection::LostEnrollment),
        (fleet.mesh.head(), Release::CURRENT, Rejection::UnknownKey),
    ];
    for (head, release, expected) in test_cases {
        let hello = Hello { head: Some(head), release, ..Hello::default() };
        let request = AdmissionRequest::new(hello, IdentityKey([7; 32]));
        let admission = request.admit(&fleet.mesh, REPLICA);
        assert!(matches!(&admission, Admission::Reject(it) if *it == expected), "{admission:?}");
    }
}

#[test]
fn no_restore_reuses_the_id_of_a_lost_change() {
    let mut fleet = build_site();
    let backup = fleet.mesh.clone();
    fleet.views.clear();
    let mut lost_id = fleet.apply_grants(&KEEP_HTTPS);
    for _ in 0..2 {
        fleet.run_for(SETTLE_TIME);
        fleet.mesh = backup.clone();
        fleet.operate(Action::StartRecoveryEpoch).unwrap();
        let id = fleet.apply_grants(&[]);
        assert!(id > lost_id, "id={id} lost_id={lost_id}");
        fleet.mesh.check_if_match(Some(lost_id)).unwrap_err();
        let lost_text = &backup.get_saved_policy().1.text;
        assert_eq!(list_conflicts(&fleet, "other", lost_id, lost_text).len(), 1);
        lost_id = id;
    }
}

/// Asserts that change `id` stays open, and holds neither `enforced`, the queue nor a rotation.
#[track_caller]
fn assert_only_completion_waits(fleet: &mut Fleet, id: ChangeId) {
    fleet.enroll("printer").unwrap();
    let request = fleet.make_policy_request(&[("tag:printer", "tag:other", "*")]);
    let later = fleet.submit(Action::ApplyPolicy(PolicyRequest { is_serial: true, ..request }));
    assert_rotation_completes(fleet, "printer");
    assert_eq!(fleet.get_state(id), ChangeState::Enforced);
    assert!(fleet.get_state(later) >= ChangeState::Enforced);
}

#[track_caller]
fn assert_rotation_completes(fleet: &mut Fleet, name: &str) {
    let selection = NodeSelection::Node(name.into());
    let rotation = fleet.submit(Action::RotateKeys { selection, deadline: None });
    assert!(is_complete_after(fleet, rotation, SETTLE_TIME));
}

/// The rule change overlaps, so that it starts after a restore too.
const REMOVALS: [fn(&mut Fleet) -> ChangeId; 2] = [
    |fleet| {
        let request = fleet.make_policy_request(&KEEP_HTTPS);
        fleet.submit(Action::ApplyPolicy(PolicyRequest { is_overlapping: true, ..request }))
    },
    |fleet| fleet.submit(Action::Revoke("scanner".into())),
];

#[test]
fn removal_after_a_restore_waits_for_the_nodes_that_the_backup_may_lack() {
    let remedies: [fn(&mut Fleet); 2] = [
        |fleet| confirm_down(fleet, "nodes~lost"),
        |fleet| {
            outlast_leases(fleet);
            confirm_down_after_hold(fleet, Hold::LostNodes { lease_end: None }, &["nodes~lost"]);
        },
    ];
    for (remove_access, remedy) in
        REMOVALS.iter().flat_map(|it| remedies.map(|remedy| (it, remedy)))
    {
        let mut fleet = build_site();
        ["scanner", "server"].iter().for_each(|name| fleet.freeze(name));
        fleet.operate(Action::StartRecoveryEpoch).unwrap();
        ["scanner", "server"].iter().for_each(|name| fleet.load_snapshot(name));
        let id = remove_access(&mut fleet);
        fleet.enroll("printer").unwrap();
        assert_rotation_completes(&mut fleet, "printer");
        assert_eq!(fleet.get_state(id), ChangeState::Enforced);
        assert!(fleet.mesh.get_progress(id).hold.is_some());
        remedy(&mut fleet);
        assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
    }
}

#[test]
fn removal_waits_for_a_stored_lease_after_an_acknowledgement_or_a_confirm_down() {
    let remedies: [fn(&mut Fleet); 3] = [
        |fleet| confirm_down(fleet, "server~earlier"),
        |fleet| {
            confirm_down(fleet, "nodes~suspected");
            // A node that was confirmed down can still start from its current disk.
            if fleet.mesh.find_node("server").unwrap().lease.is_released {
                let id = fleet.mesh.iter_open_changes().next().unwrap().id;
                assert!(!is_complete_after(fleet, id, SETTLE_TIME));
                confirm_down(fleet, "server~earlier");
            }
        },
        outlast_leases,
    ];
    for (remove_access, remedy) in
        REMOVALS.iter().flat_map(|it| remedies.map(|remedy| (it, remedy)))
    {
        for is_server_down in [false, true] {
            let mut fleet = build_site();
            fleet.edit_settings(|it| it.offline_start_tags = ["tag:server".into()].into());
            fleet.bring_online("server");
            fleet.take_offline("scanner");
            if is_server_down {
                fleet.take_offline("server");
                confirm_down(&mut fleet, "server");
            }
            let id = remove_access(&mut fleet);
            assert_only_completion_waits(&mut fleet, id);
            let server = fleet.mesh.find_node("server").unwrap();
            assert!(fleet.mesh.find_earlier_instance_hold(id, server).is_some());
            remedy(&mut fleet);
            assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
        }
    }
}

/// An open bug: see `journal/bugs/nodes-do-not-rejoin-restored-cluster.md`.
#[test]
#[should_panic(expected = "DifferentHistory")]
fn node_rejoins_a_second_restore_whose_clock_is_behind_the_first() {
    let mut fleet = build_site();
    let backup = fleet.mesh.clone();
    for now_ms in [600_000, 60_000] {
        (fleet.mesh, fleet.now_ms) = (backup.clone(), now_ms);
        restore(&mut fleet);
        connect_server(&mut fleet, 1, 0).unwrap();
    }
}

#[test]
fn revoked_peer_that_had_acknowledged_holds_a_revocation_only_by_its_old_disk() {
    let mut fleet = build_site();
    fleet.edit_settings(|it| it.offline_start_tags = ["tag:server".into()].into());
    fleet.bring_online("server");
    let id = fleet.submit(Action::Revoke("scanner".into()));
    fleet.submit(Action::Revoke("server".into()));
    assert!(!is_complete_after(&mut fleet, id, SETTLE_TIME));
    confirm_down(&mut fleet, "server~earlier");
    assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
}

/// Returns a site whose server always has a suspected old disk.
fn build_site_with_offline_start() -> Fleet {
    let mut fleet = build_site();
    fleet.edit_settings(|it| it.offline_start_tags = ["tag:server".into()].into());
    fleet.bring_online("server");
    fleet
}

#[test]
fn suspected_peer_of_a_revoked_node_does_not_hold_the_queue() {
    let mut fleet = build_site_with_offline_start();
    fleet.submit(Action::Remove("scanner".into()));
    fleet.take_offline("server");
    let id = fleet.apply_grants(&KEEP_HTTPS);
    assert_only_completion_waits(&mut fleet, id);
}

#[test]
fn suspected_former_peer_holds_neither_a_move_nor_the_enforcement_of_a_revocation() {
    let mut fleet = build_site_with_offline_start();
    fleet.apply_grants(&[]);
    fleet.run_for(SETTLE_TIME);
    assert!(!fleet.mesh.are_peered(fleet.get_id("scanner"), fleet.get_id("server")));
    fleet.freeze("server");
    let request = crate::renumber::make_request("10.10.0.0/16", &[("scanner", "10.10.0.50")]);
    let id = fleet.submit(Action::Renumber(request));
    assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
    let id = fleet.submit(Action::Revoke("scanner".into()));
    assert_eq!(fleet.get_state(id), ChangeState::Enforced);
}

#[test]
fn complete_rotation_names_a_former_peer_only_until_it_has_acknowledged_the_drop() {
    for is_offline in [false, true] {
        let mut fleet = build_site_with_offline_start();
        if is_offline {
            fleet.take_offline("server");
        }
        fleet.apply_grants(&[]);
        fleet.run_for(SETTLE_TIME);
        // A node acknowledges a generation that does not affect it only with its next heartbeat.
        fleet.freeze("server");
        let (selection, deadline) = (NodeSelection::Node("scanner".into()), Some(Duration::ZERO));
        let id = fleet.submit(Action::RotateKeys { selection, deadline });
        assert!(is_complete_after(&mut fleet, id, Duration::from_secs(15)));
        let peers = Vec::from_iter(fleet.mesh.get_progress(id).old_keys.iter().map(|it| it.peer));
        assert_eq!(peers, Vec::from_iter(is_offline.then(|| Some(fleet.get_id("server")))));
    }
}

#[test]
fn deadline_cuts_off_no_node_for_a_flow_that_needs_a_suspected_instance() {
    let mut fleet = build_site_with_offline_start();
    fleet.take_offline("scanner");
    let (request, deadline) =
        (fleet.make_policy_request(&KEEP_HTTPS), Some(Duration::from_secs(1)));
    let id = fleet.submit(Action::ApplyPolicy(PolicyRequest { deadline, ..request }));
    assert!(!is_complete_after(&mut fleet, id, SETTLE_TIME));
    assert_eq!(fleet.get_node_state("scanner"), NodeState::Offline);
    let (_, reason) = fleet.mesh.predict_cut_off(fleet.get_id("scanner")).unwrap();
    assert_eq!(reason, CutOffReason::LeaseExpired);
}

/// Resyncs a copy of the server while its rotation waits for the offline scanner. Returns the key
/// that the original uses. The copy also has `intermediate_count` keys of earlier takeovers.
fn take_over_during_rotation(
    fleet: &mut Fleet,
    intermediate_count: u8,
) -> ceview_model::WireguardKey {
    fleet.take_offline("scanner");
    let selection = NodeSelection::Node("server".into());
    fleet.submit(Action::RotateKeys { selection, deadline: None });
    fleet.run_for(SETTLE_TIME);
    fleet.take_offline("server");
    let server = fleet.mesh.find_node("server").unwrap();
    let original_key = server.record.keys.active();
    let resync = Resync {
        incarnation: server.incarnation,
        instance: InstanceId(2),
        held_keys: fleet
            .mesh
            .iter_identity_keys(server.id())
            .chain((9 - intermediate_count..=9).map(|index| get_server_keys(index).identity))
            .collect(),
        offer: Some((fleet.mesh.head().generation, get_server_keys(9))),
        ..Resync::default()
    };
    fleet.report("server", Report::Resync(resync.into()));
    assert_eq!(fleet.mesh.get_instance(fleet.mesh.find_node("server").unwrap()), InstanceId(2));
    original_key
}

#[test]
fn owed_rotation_is_not_enforced_before_its_node_can_come_online() {
    for is_online in [true, false] {
        let mut fleet = build_site();
        take_over_during_rotation(&mut fleet, 2);
        let id = fleet.mesh.iter_changes().next_back().unwrap().id;
        if is_online {
            fleet.load_snapshot("server");
            fleet.bring_online("server");
        }
        fleet.run_for(SETTLE_TIME);
        let expected = if is_online { ChangeState::Running } else { ChangeState::Enforced };
        assert_eq!(fleet.get_state(id), expected);
        if is_online {
            fleet.bring_online("scanner");
            assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
        }
    }
}

#[test]
fn copy_that_takes_over_during_a_rotation_gets_its_own_key() {
    assert_takeover_replaces_key(0);
    assert_takeover_replaces_key(1);
}

#[test]
fn original_can_take_back_a_node_that_was_taken_over_during_a_rotation() {
    let mut fleet = build_site();
    // The keys that `Fleet` offers have equal bytes.
    let switched_key = IdentityKey(take_over_during_rotation(&mut fleet, 0).0);
    let id = fleet.mesh.iter_changes().next_back().unwrap().id;
    fleet.load_snapshot("server");
    fleet.bring_online("scanner");
    assert!(is_complete_after(&mut fleet, id, SETTLE_TIME));
    let admit = |key| AdmissionRequest::new(Hello::default(), key).admit(&fleet.mesh, REPLICA);
    assert!(matches!(admit(switched_key), Admission::Resync { .. }));
    assert!(matches!(admit(get_server_keys(0).identity), Admission::Reject(Rejection::UnknownKey)));
}

#[test]
fn takeover_keeps_the_deadline_of_a_rotation() {
    let mut fleet = build_site();
    take_over_during_rotation(&mut fleet, 0);
    fleet.load_snapshot("server");
    let id = fleet.mesh.iter_changes().next_back().unwrap().id;
    assert!(!is_complete_after(&mut fleet, id, SETTLE_TIME));
    assert!(fleet.operate(Action::Abort(id)).is_err(), "the server already has its new keys");
    fleet.submit(Action::SetDeadline { id, deadline: Duration::from_secs(1) });
    assert!(is_complete_after(&mut fleet, id, 2 * SETTLE_TIME));
    assert_eq!(fleet.get_node_state("scanner"), NodeState::CutOff(CutOffReason::Deadline(id)));
}

#[test]
fn copy_of_a_node_that_was_cut_off_during_a_rotation_gets_its_own_key() {
    let mut fleet = build_site();
    fleet.take_offline("scanner");
    let selection = NodeSelection::Node("server".into());
    fleet.submit(Action::RotateKeys { selection, deadline: None });
    fleet.enroll("scanner-2").unwrap();
    fleet.request_peering("scanner-2", "server");
    fleet.run_for(SETTLE_TIME);
    fleet.take_offline("server");
    let selection = NodeSelection::Node("scanner-2".into());
    fleet.submit(Action::RotateKeys { selection, deadline: Some(Duration::from_secs(1)) });
    fleet.run_for(2 * SETTLE_TIME);
    let keys = Vec::from_iter(fleet.mesh.iter_identity_keys(fleet.get_id("server")));
    let hello = Hello { release: Release::CURRENT, instance: InstanceId(2), ..Hello::default() };
    let Admission::Resync {
        mut resync,
        message:
            control::ControllerMessage::ResyncRequired { key_request, are_keys_optional: false, .. },
        ..
    } = AdmissionRequest::new(hello, keys[0]).admit(&fleet.mesh, REPLICA)
    else {
        panic!("the server has not missed the rotation");
    };
    let fresh_keys = get_server_keys(9);
    resync.held_keys = [keys, vec![fresh_keys.identity]].concat();
    resync.offer = Some((key_request.unwrap(), fresh_keys));
    fleet.report("server", Report::Resync(resync));
    fleet.load_snapshot("server");
    let expected = Keys::Switched { old: get_server_keys(0).wireguard, new: fresh_keys.wireguard };
    assert_eq!(fleet.get_view("server").local.keys, expected);
}

fn assert_takeover_replaces_key(intermediate_count: u8) {
    let mut fleet = build_site();
    let original_key = take_over_during_rotation(&mut fleet, intermediate_count);
    let key = fleet.get_record("server").keys.active();
    assert_ne!(key, original_key, "the copy has the key of the original");
}

#[test]
fn a_removal_is_warned_of_the_replaced_instance_that_will_hold_the_queue() {
    for instance in [1, 2] {
        let mut fleet = build_site();
        ["scanner", "server"].iter().for_each(|name| fleet.take_offline(name));
        connect_server(&mut fleet, instance, 0).unwrap();
        let action = Action::ApplyPolicy(fleet.make_policy_request(&KEEP_HTTPS));
        let action = fleet.mesh.prepare_request(Request::new(0, "test", action)).unwrap().action;
        let is_warned = fleet.mesh.check_queue_hold(&action).is_some();
        fleet.apply_grants(&KEEP_HTTPS);
        let next_id = fleet.apply_grants(&[]);
        fleet.run_for(SETTLE_TIME);
        let is_queued = fleet.get_state(next_id) == ChangeState::Queued;
        assert_eq!([is_warned, is_queued], [instance == 2; 2], "instance={instance}");
    }
}
