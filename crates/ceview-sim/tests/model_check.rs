//! The quick configurations hold in every state, and fail without any one gate.

use ceview_rollout::Gate;
use ceview_sim::model_check::{
    build_old_disk_queue, check_configuration, list_quick_configurations,
};

#[test]
fn every_schedule_keeps_the_promises() {
    std::thread::scope(|scope| {
        for configuration in list_quick_configurations() {
            scope.spawn(move || {
                let name = configuration.name;
                let statistics = check_configuration(&configuration, None)
                    .unwrap_or_else(|error| panic!("{name}: {error}"));
                assert!(statistics.finished_state_count > 0, "{name} never finishes its script");
            });
        }
    });
}

#[test]
fn removing_any_gate_breaks_a_promise() {
    let configurations = list_quick_configurations();
    for gate in Gate::ALL {
        let (name, expected_violation) = match gate {
            Gate::RemovedFlows => ("rules", "P2"),
            Gate::PreviousRuleChange => ("rules-serial", "P2"),
            Gate::SkippedRuleChanges => ("rules-queued-rollback", "P2"),
            Gate::SiteMoves => ("sites-move", "R9"),
            Gate::MovedParts => ("sites-move-part", "P2"),
            Gate::SuspectedDisk => ("sites-old-disk", "R9"),
            Gate::PartQueue => ("parts", "P2"),
            Gate::StagedRules => ("stage", "P6"),
            Gate::StagedDestination => ("stage", "passes both ends"),
            Gate::RetaggedParts => ("parts-retag", "P2"),
            Gate::AdmissionBarrier => ("rules-unreceived", "passes both ends"),
            Gate::StoppedNode => ("remove", "accepts the revoked"),
            Gate::EnforcedBacklog => ("rules-backlog", "P5"),
            Gate::StoredGeneration => ("rules-straggler", "cannot replay"),
            Gate::WideReplay => ("rules-straggler", "not the projection"),
            Gate::RevokedEnds => ("rules-revoke", "P2"),
            Gate::DroppedPeering => ("rules-peering", "P2"),
            Gate::LeaseOutlivesCutOff => ("rules-deadline", "P2"),
            Gate::LeaseGeneration => ("rules-restart", "P2"),
            Gate::AddressAccepted | Gate::AddressesSwitched | Gate::AddressWavesAcked => {
                ("addresses", "share no addresses")
            }
            Gate::LegacyFiltered => ("adoption", "does not filter"),
            Gate::LegacyWavesAcked => ("adoption", "share no path"),
            Gate::LegacySwitched => ("adoption-staged", "share no path"),
            Gate::LegacyEnrolled => ("adoption-unenrolled", "has no other"),
            Gate::EarlierInstance => ("rules-clone", "R9"),
            Gate::FirstInstance => ("rules-clone", "R28"),
            Gate::Fence | Gate::LatestLease => ("exact-clone", "R34"),
            Gate::AccessCountdown => ("access-restart", "R39"),
            Gate::WithdrawnAccess => ("access-retag", "no grant in force"),
            Gate::LostHistory => ("rules-restore", "R21"),
            Gate::Stage => ("addresses-staged", "R26"),
            Gate::Listeners | Gate::StoppedListener => ("addresses-listener", "R25"),
            Gate::RevertListeners => ("addresses-listener-abort", "R25"),
            Gate::RevertedNodes => ("addresses-revert-abort", "share no addresses"),
            Gate::OwnerConfirmed | Gate::PeersConfirmed => ("keys", "share no keys"),
            Gate::WatermarkGeneration => ("keys", "share no keys"),
            Gate::WatermarkExceptions => ("keys-watermarks", "a session uses the retired key"),
            Gate::ResyncAcked => ("keys-resync", "share no keys"),
            Gate::QueuedRotation => ("keys-superseded", "a key from before"),
            Gate::SuspendedDeadline => ("addresses-approval-deadline", "waits for the operator"),
            Gate::UnawarePeer => ("keys-deadline", "R12"),
            Gate::ClientKey | Gate::FormerGateway => {
                unreachable!("scenarios/devices.rs removes it")
            }
            Gate::StagedSource => ("stage-before-removal", "a stage keeps"),
            Gate::ReopenedFlows => ("stage-after-removal", "a stage keeps"),
            Gate::ControllerFailover => ("addresses-silent-controller", "R18"),
        };
        let configuration = configurations.iter().find(|it| it.name == name).unwrap();
        let Err(counterexample) = check_configuration(configuration, Some(gate)) else {
            panic!("{name} holds without {gate:?}");
        };
        println!("{gate:?}: {counterexample}");
        assert!(
            counterexample.violation.to_string().contains(expected_violation),
            "{gate:?}: {counterexample}"
        );
    }
}

#[test]
fn an_adoption_needs_the_gate_of_dropped_peerings() {
    let configurations = list_quick_configurations();
    let configuration = configurations.iter().find(|it| it.name == "adoption-peering").unwrap();
    let counterexample =
        check_configuration(configuration, Some(Gate::DroppedPeering)).unwrap_err();
    assert!(counterexample.violation.to_string().contains("share no path"), "{counterexample}");
}

#[test]
fn an_offline_start_from_an_old_disk_can_outlast_the_next_rule_change() {
    let counterexample = check_configuration(&build_old_disk_queue(), None).unwrap_err();
    println!("{counterexample}");
    assert!(counterexample.violation.to_string().contains("P2"), "{counterexample}");
}
