//! When a node has a fence, and when a takeover needs fresh keys instead (R34).

use super::copies::{build_hello, connect_process};
use super::*;

/// Returns [`build_site`] with a scanner whose agent has `capabilities`.
fn build_site_with_scanner(capabilities: Capabilities) -> Fleet {
    let mut fleet = build_site();
    let release = Box::new(Release { capabilities, ..Release::CURRENT });
    fleet.report("scanner", Report::Identify { instance: InstanceId(1), release });
    fleet
}

/// Requests a lease for the server, and returns the token that it gives a new process.
fn request_token(fleet: &mut Fleet) -> FencingToken {
    fleet.notices.clear();
    fleet.report("server", Report::RequestLease { request_id: 1 });
    let grant = fleet.notices.iter().find_map(|(_, notice)| match notice {
        Notice::Lease { grant, .. } => Some(grant),
        _ => None,
    });
    let grant = grant.expect("the server gets a lease");
    let number = LeaseNumber { recovery_epoch: fleet.mesh.head().epoch, lease_epoch: grant.epoch };
    FencingToken { process_id: [grant.epoch as u8; 4], number, is_fence: grant.needs_fence }
}

/// Reports endpoints of the server with `fence`, and returns the fence that its peers get.
fn report_fence(fleet: &mut Fleet, fence: Option<FencingToken>) -> Option<FencingToken> {
    let endpoints = Endpoints { fence: fence.map(Box::new), ..Endpoints::default() };
    fleet.report("server", Report::SetEndpoints(endpoints.into()));
    let view = fleet.mesh.build_view(fleet.get_id("scanner"));
    view.peers[&fleet.get_id("server")].endpoints.fence.as_deref().copied()
}

#[test]
fn any_number_of_copies_get_fences_and_no_keys_while_a_peer_is_offline() {
    let [keys, fresh_keys] = [0, 1].map(get_server_keys);
    let mut fleet = build_site_with_scanner(Capabilities::SUPPORTED);
    connect_process(&mut fleet, (1, 1), keys, fresh_keys).unwrap();
    assert!(!request_token(&mut fleet).is_fence);
    fleet.take_offline("scanner");
    let mut previous: Option<FencingToken> = None;
    // Every other copy has the instance ID of the one before it.
    for lock_id in 2..40u64 {
        fleet.take_offline("server");
        connect_process(&mut fleet, (lock_id.div_ceil(2), lock_id), keys, fresh_keys).unwrap();
        let token = request_token(&mut fleet);
        let fence = report_fence(&mut fleet, Some(token).filter(|it| it.is_fence));
        assert_eq!(fence, Some(token), "lock_id={lock_id}");
        assert!(previous.replace(token).is_none_or(|previous| !token.admits(&previous)));
        assert_eq!(fleet.get_record("server").keys, Keys::Single(keys.wireguard));
    }
}

#[test]
fn takeover_gets_fresh_keys_if_a_peer_lacks_fencing_tokens() {
    let [keys, fresh_keys] = [0, 1].map(get_server_keys);
    let mut fleet =
        build_site_with_scanner(Capabilities::SUPPORTED.without(Capability::FencingTokens));
    fleet.take_offline("server");
    connect_process(&mut fleet, (2, 2), keys, fresh_keys).unwrap();
    assert_eq!(fleet.get_record("server").keys.active(), fresh_keys.wireguard);
}

#[test]
fn fence_moves_only_forward_to_a_granted_lease_and_ends_with_the_earlier_process() {
    let [keys, fresh_keys] = [0, 1].map(get_server_keys);
    let mut fleet = build_site_with_scanner(Capabilities::SUPPORTED);
    connect_process(&mut fleet, (1, 1), keys, fresh_keys).unwrap();
    let original = request_token(&mut fleet);
    connect_process(&mut fleet, (1, 2), keys, fresh_keys).unwrap();
    let fence = request_token(&mut fleet);
    let number = LeaseNumber { lease_epoch: fence.number.lease_epoch + 1, ..fence.number };
    for reported in [Some(fence), None, Some(original), Some(FencingToken { number, ..fence })] {
        assert_eq!(report_fence(&mut fleet, reported), Some(fence), "reported={reported:?}");
    }
    confirm_down(&mut fleet, "server~earlier");
    assert!(!request_token(&mut fleet).is_fence);
    assert_eq!(report_fence(&mut fleet, None), None);
}

/// Returns a site in which the server's process with lock 2 has replaced the one with lock 1 and is
/// connected, and the tokens of locks 1 and 2.
fn build_site_with_exact_copy() -> (Fleet, [FencingToken; 2]) {
    let mut fleet = build_site_with_scanner(Capabilities::SUPPORTED);
    let tokens = [1, 2].map(|lock_id| {
        connect_with_history(&mut fleet, lock_id, LeaseHistory::Empty).unwrap();
        request_token(&mut fleet)
    });
    assert_eq!(report_fence(&mut fleet, Some(tokens[1])), Some(tokens[1]));
    // The scripted nodes get endpoints only with a snapshot.
    fleet.load_snapshot("scanner");
    (fleet, tokens)
}

fn connect_with_history(
    fleet: &mut Fleet,
    lock_id: u64,
    lease_history: LeaseHistory,
) -> Result<(), Rejection> {
    let head = Some(fleet.get_view("server").head);
    let hello = Hello { head, lease_history, ..build_hello(1, lock_id) };
    let mut request = AdmissionRequest::new(hello, get_server_keys(0).identity);
    if let Admission::Resync { resync, .. } = request.admit(&fleet.mesh, REPLICA) {
        fleet.report("server", request.handle_resync(resync, None));
    }
    finish_admission(fleet, &request)
}

#[test]
fn superseded_process_is_refused_with_one_event_until_its_copy_is_offline() {
    let (mut fleet, [original, copy]) = build_site_with_exact_copy();
    let [original, copy] = [original, copy].map(LeaseHistory::Granted);
    for history in [original, LeaseHistory::Refused, original] {
        assert_eq!(connect_with_history(&mut fleet, 1, history), Err(Rejection::Duplicate));
        assert_eq!(connect_with_history(&mut fleet, 2, copy), Ok(()));
    }
    assert_eq!(count_duplicate_events(&fleet), 1);
    assert_eq!(fleet.mesh.find_node("server").unwrap().incarnation, 1);

    fleet.take_offline("server");
    // The later connections replace ones that failed before the process had a lease.
    for history in [LeaseHistory::Refused, LeaseHistory::Refused, original] {
        assert_eq!(connect_with_history(&mut fleet, 1, history), Ok(()));
    }
    let token = request_token(&mut fleet);
    report_fence(&mut fleet, Some(token));
    assert_eq!(connect_with_history(&mut fleet, 2, copy), Err(Rejection::Duplicate));
}

#[test]
fn rebooted_process_is_admitted_while_the_previous_boot_counts_as_connected() {
    let (mut fleet, _) = build_site_with_exact_copy();
    assert_eq!(connect_with_history(&mut fleet, 3, LeaseHistory::Empty), Ok(()));
    let history = LeaseHistory::Granted(request_token(&mut fleet));
    // The process never receives this grant, and a replica delivers the previous boot's lock late.
    request_token(&mut fleet);
    fleet.report("server", Report::Lock(LockId(2)));
    assert_eq!(connect_with_history(&mut fleet, 3, history), Ok(()));
    assert_eq!(count_duplicate_events(&fleet), 0);
}

#[test]
fn state_version_5_admits_a_superseded_process() {
    let (mut fleet, _) = build_site_with_exact_copy();
    fleet.mesh = fleet.mesh.to_previous_version(FormatVersion::V5);
    assert_eq!(connect_with_history(&mut fleet, 1, LeaseHistory::Refused), Ok(()));
    assert_eq!(count_duplicate_events(&fleet), 0);
}

#[test]
fn an_exact_copy_is_refused_if_the_connected_process_answers_its_probe() {
    let mut fleet = build_site_with_scanner(Capabilities::SUPPORTED);
    connect_with_history(&mut fleet, 1, LeaseHistory::Empty).unwrap();
    for lock_id in [2, 3] {
        let hello = Hello { head: Some(fleet.get_view("server").head), ..build_hello(1, lock_id) };
        let request = AdmissionRequest::new(hello, get_server_keys(0).identity);
        let Admission::Probe(_, probed_lock) = request.admit(&fleet.mesh, REPLICA) else {
            panic!("lock_id={lock_id} causes no probe");
        };
        fleet.report("server", Report::ProbeProcess(probed_lock));
        fleet.run_for(SETTLE_TIME);
        for history in [LeaseHistory::Empty, LeaseHistory::Refused] {
            let outcome = connect_with_history(&mut fleet, lock_id, history);
            assert_eq!(outcome, Err(Rejection::Duplicate));
        }
    }
    assert_eq!(count_duplicate_events(&fleet), 1);
    assert_eq!(
        fleet.mesh.find_node("server").unwrap().get_earlier_lease_end(fleet.mesh.now()),
        None
    );
    fleet.take_offline("server");
    assert_eq!(connect_with_history(&mut fleet, 3, LeaseHistory::Refused), Ok(()));
}

#[test]
fn a_second_reboot_waits_for_no_second_probe() {
    let mut fleet = build_site_with_scanner(Capabilities::SUPPORTED);
    connect_with_history(&mut fleet, 1, LeaseHistory::Empty).unwrap();
    fleet.freeze("server");
    fleet.report("server", Report::ProbeProcess(LockId(2)));
    let hello = Hello { head: Some(fleet.get_view("server").head), ..build_hello(1, 3) };
    let request = AdmissionRequest::new(hello, get_server_keys(0).identity);
    let admission = request.admit(&fleet.mesh, REPLICA);
    assert!(matches!(admission, Admission::Reject(Rejection::Unavailable)), "{admission:?}");
    fleet.run_for(fleet.mesh.settings().step_timeout);
    let admission = request.admit(&fleet.mesh, REPLICA);
    assert!(matches!(admission, Admission::Accept(..)), "{admission:?}");
}
