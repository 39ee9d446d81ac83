//! The predicted end of a wait, and the predicted cut-off, are the times at which they happen (R18).

use std::time::Duration;

use ceview_model::ChangeId;
use ceview_rollout::*;

use crate::fleet::Fleet;

const SECOND: Duration = Duration::from_secs(1);
const DEADLINE: Option<Duration> = Some(Duration::from_secs(20));
const NODE: &str = "scanner-1";

fn predict_wait(fleet: &Fleet, id: ChangeId) -> Option<Wait> {
    let progress = fleet.mesh.get_progress(id);
    let index =
        progress.pending_responses.iter().position(|it| it.node_id == fleet.get_id(NODE))?;
    Some(fleet.mesh.predict_waits(id, &progress)[index])
}

/// Compares each prediction of change `id` for the silent [`NODE`] with the time of its cut-off.
#[track_caller]
fn assert_cut_off_is_predicted(fleet: &mut Fleet, id: ChangeId, ends_wait: bool) {
    let (start, mut predictions) = (fleet.mesh.now(), Vec::new());
    while fleet.mesh.find_node(NODE).unwrap().is_active() {
        assert!(fleet.mesh.now() < start + 60 * SECOND, "predictions={predictions:?}");
        if let Some(wait) = predict_wait(fleet, id) {
            assert_eq!(wait.cut_off, fleet.mesh.predict_cut_off(fleet.get_id(NODE)));
            predictions.push(wait);
        }
        fleet.run_for(SECOND / 2);
    }
    let (now, reason) = (fleet.mesh.now(), fleet.get_node_state(NODE));
    assert!(predictions.len() > 30, "predictions={predictions:?}");
    for Wait { ends_at, cut_off, .. } in predictions {
        let (time, predicted_reason) = cut_off.unwrap();
        assert!(time <= now && now <= time + 2 * SECOND, "time={time:?} now={now:?}");
        assert_eq!((NodeState::CutOff(predicted_reason), ends_at == time), (reason, ends_wait));
    }
    assert_eq!(predict_wait(fleet, id).is_none(), ends_wait);
}

fn rotate_keys(fleet: &mut Fleet, selection: NodeSelection) -> ChangeId {
    fleet.submit(Action::RotateKeys { selection, deadline: DEADLINE })
}

#[test]
fn a_rotation_predicts_the_cut_off_of_a_silent_owner_or_peer() {
    for selection in [NodeSelection::All, NodeSelection::Node("server-1".into())] {
        for silence in [Fleet::freeze, Fleet::take_offline] {
            let mut fleet = Fleet::new_site();
            silence(&mut fleet, NODE);
            let id = rotate_keys(&mut fleet, selection.clone());
            assert_cut_off_is_predicted(&mut fleet, id, true);
        }
    }
}

#[test]
fn a_renumber_predicts_the_cut_off_by_the_deadline_of_another_change() {
    let mut fleet = Fleet::new_site();
    fleet.take_offline(NODE);
    let id = fleet.submit(Action::Renumber(RenumberRequest {
        range: "100.64.0.0/10".parse().unwrap(),
        explicit_addresses: Default::default(),
        is_retire_manual: false,
        is_staged: false,
        deadline: None,
    }));
    rotate_keys(&mut fleet, NodeSelection::All);
    assert_cut_off_is_predicted(&mut fleet, id, true);
}

#[test]
fn a_removal_predicts_the_cut_off_and_waits_for_the_lease_after_it() {
    for silence in [Fleet::freeze, Fleet::take_offline] {
        let mut fleet = Fleet::new_site();
        ["server-1", NODE].iter().for_each(|name| silence(&mut fleet, name));
        let request = PolicyRequest { deadline: DEADLINE, ..fleet.make_policy_request(&[]) };
        let id = fleet.submit(Action::ApplyPolicy(request));
        assert_cut_off_is_predicted(&mut fleet, id, false);
    }
}
