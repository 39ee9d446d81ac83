use std::time::Duration;

use ceview_model::control::*;
use ceview_model::{Generation, Head, HistoryHash, IdentityKey};
use ceview_rollout::*;

use crate::fleet::{Fleet, REPLICA};

fn admit(fleet: &Fleet, name: &str, head: Head) -> Admission {
    let hello = Hello {
        head: Some(head),
        proofs: Vec::new(),
        enrollment: None,
        heartbeat_timeout: Duration::from_secs(10),
        endpoints_version: 0,
        cluster_version: 0,
    };
    AdmissionRequest::new(hello, IdentityKey(fleet.get_record(name).keys.active().0))
        .admit(&fleet.mesh, REPLICA)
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
    let ControllerMessage::Update(update) = &output.messages[1] else { panic!("no replay") };
    assert_eq!(update.deltas.len(), 400);
    view.apply_update(update).unwrap();
    assert_eq!(view, fleet.mesh.project(view.local.id));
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
    assert!(matches!(output.messages[1], ControllerMessage::Snapshot(_)));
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
