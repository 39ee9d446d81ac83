use ceview_model::Generation;
use ceview_model::control::{Hello, PeerTarget};
use ceview_rollout::{Admission, AdmissionRequest, ReplicaId};

use super::*;
use crate::test_mesh::{KEYS, build_mesh};

/// Returns the connection of an enrolled node with nothing left to send or report, and the node's head.
fn open_connection(now: Instant) -> (Connection, Head) {
    let mesh = build_mesh();
    let request = AdmissionRequest::new(Hello::default(), KEYS.identity);
    let Admission::Accept(session, _) = request.admit(&mesh, ReplicaId(1)) else {
        panic!("not accepted")
    };
    let route = Route { remote_address: [192, 0, 2, 1].into(), proxy: None };
    let options = NodeOptions { heartbeat_timeout: ANSWER_TIMEOUT, ..NodeOptions::default() };
    let mut connection = Connection::new(session, SessionOutput::default(), options, route, now);
    while connection.poll_report(now).is_some() {}
    (connection, mesh.head())
}

fn send_message(
    connection: &mut Connection,
    message: NodeMessage,
    head: Option<Head>,
    now: Instant,
) {
    let (health, proxies) = (Health::Committing { since: now }, &ProxyDirectory::default());
    let replica = ReplicaStatus { head, health, is_detached: false, proxies };
    connection.handle_message(message, replica, |_| true, || None, now).unwrap();
}

#[test]
fn a_heartbeat_is_answered_without_an_update_while_the_mailbox_is_held() {
    let (now, store) = (Instant::now(), ChunkStore::default());
    let (mut connection, head) = open_connection(now);
    send_message(&mut connection, NodeMessage::Heartbeat, None, now);
    assert_eq!(connection.poll_message(&store), Some(ControllerMessage::Heartbeat));

    let next_head = Head { generation: Generation(head.generation.0 + 1), ..head };
    send_message(&mut connection, NodeMessage::Heartbeat, Some(next_head), now);
    let Some(ControllerMessage::Update(update)) = connection.poll_message(&store) else {
        panic!("no update")
    };
    assert_eq!((update.from, update.to), (head, next_head));
}

#[test]
fn reports_throttle_a_connection_only_once_its_window_is_used_up() {
    let now = Instant::now();
    let (mut connection, head) = open_connection(now);
    for address in 0..MAX_REPORTS_PER_WINDOW as u32 {
        let request = NodeMessage::RequestPeering(PeerTarget::Address(address.into()));
        send_message(&mut connection, request, Some(head), now);
    }
    assert!(connection.poll_report(now).is_some() && !connection.is_throttled());
    assert_eq!(connection.count_reports(), MAX_REPORTS_PER_WINDOW - 1);
    while connection.poll_report(now).is_some() {}
    assert!(connection.is_throttled());
    assert!(connection.poll_report(now + REPORT_WINDOW).is_some() && !connection.is_throttled());
}
