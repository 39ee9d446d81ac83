//! A retired range belongs to the mesh until the operator releases it (R27).

use std::time::Duration;

use ceview_model::control::PeerTarget;
use ceview_rollout::*;

use crate::fleet::Fleet;
use crate::renumber::make_request;

fn complete_renumber(fleet: &mut Fleet, range: &str) {
    let id = fleet.submit(Action::Renumber(make_request(range, &[])));
    fleet.run_for(Duration::from_secs(5));
    assert_eq!(fleet.get_state(id), ChangeState::Complete);
}

fn list_retired(fleet: &Fleet) -> Vec<String> {
    fleet.mesh.get_retired_ranges().iter().map(|it| it.range.to_string()).collect()
}

fn release_range(fleet: &mut Fleet, range: &str) -> Result<(), RefusalKind> {
    let result = fleet.operate(Action::ReleaseRange(range.parse().unwrap()));
    result.map(drop).map_err(|refusal| refusal.kind)
}

#[test]
fn a_range_stays_retired_until_it_is_released_or_used_again() {
    let mut fleet = Fleet::new_site();
    for (range, expected) in [
        ("100.64.0.0/16", &["10.10.0.0/16"][..]),
        ("10.10.0.0/16", &["100.64.0.0/16"]),
        ("172.20.0.0/16", &["100.64.0.0/16", "10.10.0.0/16"]),
        ("100.64.0.0/10", &["10.10.0.0/16", "172.20.0.0/16"]),
    ] {
        complete_renumber(&mut fleet, range);
        assert_eq!(list_retired(&fleet), expected, "range={range}");
    }
    assert_eq!(release_range(&mut fleet, "100.64.0.0/10"), Err(RefusalKind::Conflict));
    assert_eq!(release_range(&mut fleet, "10.10.0.0/24"), Err(RefusalKind::NotFound));
    assert_eq!(release_range(&mut fleet, "10.10.0.0/16"), Ok(()));
    assert_eq!(list_retired(&fleet), ["172.20.0.0/16"]);
}

#[test]
fn a_retirement_announces_the_ranges_only_if_it_drops_one() {
    let mut fleet = Fleet::new_site();
    let node_id = fleet.get_id("server-1");
    // The last range contains the first of the two retired ones.
    for (range, expected_lengths) in
        [("100.64.0.0/16", &[2][..]), ("172.20.0.0/16", &[3]), ("10.0.0.0/8", &[4, 3])]
    {
        fleet.notices.clear();
        complete_renumber(&mut fleet, range);
        let lengths = fleet.notices.iter().filter_map(|(id, notice)| match notice {
            Notice::Ranges(ranges) if *id == node_id => Some(ranges.len()),
            _ => None,
        });
        assert_eq!(Vec::from_iter(lengths), expected_lengths, "range={range}");
    }
}

#[test]
fn an_abort_retires_the_new_range() {
    let mut fleet = Fleet::new_site();
    let request = RenumberRequest { is_staged: true, ..make_request("100.64.0.0/10", &[]) };
    let id = fleet.submit(Action::Renumber(request));
    assert_eq!(release_range(&mut fleet, "10.10.0.0/16"), Err(RefusalKind::Conflict));
    fleet.submit(Action::Abort(id));
    fleet.run_for(Duration::from_secs(5));
    assert_eq!(list_retired(&fleet), ["100.64.0.0/10"]);
}

#[test]
fn each_node_has_its_last_attempt_recorded() {
    let mut fleet = Fleet::new_site();
    complete_renumber(&mut fleet, "100.64.0.0/10");
    for address in ["10.10.0.1", "10.10.9.9", "100.64.9.9", "192.0.2.1"] {
        let target = PeerTarget::Address(address.parse().unwrap());
        fleet.report("scanner-1", Report::RequestPeering(target));
    }
    let attempts = fleet.mesh.get_retired_ranges()[0].attempts.iter();
    let attempts = Vec::from_iter(attempts.map(|(&id, (address, _))| (id, address.to_string())));
    assert_eq!(attempts, [(fleet.get_id("scanner-1"), "10.10.9.9".into())]);
}

#[test]
fn an_unknown_range_can_be_released_only_after_a_restore() {
    let mut fleet = Fleet::new(&[]);
    assert_eq!(release_range(&mut fleet, "100.64.0.0/10"), Err(RefusalKind::NotFound));
    fleet.operate(Action::StartRecoveryEpoch).unwrap();
    assert_eq!(release_range(&mut fleet, "10.10.0.0/16"), Err(RefusalKind::Conflict));
    assert_eq!(release_range(&mut fleet, "100.64.0.0/10"), Ok(()));
    assert_eq!(release_range(&mut fleet, "100.64.0.0/10"), Err(RefusalKind::NotFound));
}
