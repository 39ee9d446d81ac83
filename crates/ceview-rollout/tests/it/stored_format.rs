use std::path::{Path, PathBuf};
use std::time::Duration;

use ceview_model::ChangeId;
use ceview_model::encoding::{Encoding, PreviousRelease, encode_for_previous_release};
use ceview_rollout::*;

use crate::fleet::Fleet;

fn get_sample_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples").join(name)
}

pub fn read_sample(name: &str) -> Vec<u8> {
    std::fs::read(get_sample_path(name)).unwrap()
}

/// Builds a mesh in which a change of every kind is open.
fn build_busy_mesh() -> Mesh {
    let mut fleet = Fleet::new_site();
    fleet.enroll("server-2").unwrap();
    fleet.enroll("server-3").unwrap();
    fleet.run_for(Duration::from_secs(1));
    for name in ["scanner-1", "server-2", "server-3"] {
        fleet.take_offline(name);
    }
    fleet.submit(Action::RotateKeys { selection: NodeSelection::All, deadline: None });
    let range = "100.64.0.0/10".parse().unwrap();
    let explicit_addresses = Default::default();
    fleet.submit(Action::Renumber(RenumberRequest {
        range,
        explicit_addresses,
        is_retire_manual: true,
        is_staged: false,
        deadline: None,
    }));
    fleet.apply_grants(&[("tag:scanner", "tag:server", "tcp:443")]);
    fleet.apply_grants(&[("tag:scanner", "10.10.0.1", "*")]);
    fleet.submit(Action::Revoke("scanner-2".into()));
    fleet.submit(Action::Revoke("server-3".into()));
    fleet.freeze("server-1");
    fleet.submit(Action::Revoke("scanner-1".into()));
    fleet.run_for(Duration::from_secs(3));
    fleet.mesh
}

#[test]
fn equal_histories_encode_to_equal_bytes() {
    let bytes = build_busy_mesh().encode();
    assert!(bytes == build_busy_mesh().encode());
    assert!(bytes == Mesh::decode(&bytes).unwrap().encode());
}

#[test]
fn the_version_2_sample_opens_with_its_changes_in_progress() {
    let sample = read_sample("mesh-v2.bin");
    assert!(matches!(Mesh::decode(&sample), Err(DecodeError::NeedsMigration)));
    let mesh = Mesh::migrate_version_2(&sample, []).unwrap();
    mesh.check_invariants().unwrap();
    let states = mesh.iter_open_changes().map(|it| format!("{} {}", it.kind, it.state));
    let expected = [
        "key_rotation enforced",
        "renumber enforced",
        "policy enforced",
        "policy queued",
        "revocation enforced",
    ];
    assert_eq!(Vec::from_iter(states.take(5)), expected);
    assert_eq!(mesh.get_change(ChangeId(8)).unwrap().state, ChangeState::Running);
    assert_eq!(mesh.get_progress(ChangeId(4)).open_flows.len(), 1);
    assert_eq!(mesh.get_progress(ChangeId(6)).pending_responses.len(), 2);
    assert!(mesh.get_saved_policy().1.text.contains("100.64.0.1"));
}

#[test]
fn the_version_3_sample_opens_with_its_changes_in_progress() {
    let sample = read_sample("mesh-v3.bin");
    let mesh = Mesh::decode(&sample).unwrap();
    mesh.check_invariants().unwrap();
    assert_eq!(mesh.format_version(), FormatVersion::V3);
    assert!(mesh.iter_open_changes().count() >= 5);
    assert!(
        encode_for_previous_release(&(FormatVersion::V3, &mesh), PreviousRelease::V0_2).unwrap()
            == sample
    );
}

/// Lists what operators and nodes have saved, and every decision that a later entry depends on.
fn describe_state(mesh: &Mesh) -> Vec<String> {
    let queued = mesh.list_future_identities(&[]).unwrap();
    let nodes = mesh.iter_nodes().map(|node| {
        let keys = Vec::from_iter(mesh.iter_identity_keys(node.id()));
        let peers = Vec::from_iter(mesh.iter_peers(node.id()));
        let identity = node.to_subject(&queued).identity;
        let progress = (node.get_state(mesh.now()), node.incarnation, node.acked, node.lease);
        format!("{identity:?} {:?} {keys:?} {peers:?} {progress:?}", node.record)
    });
    let changes = mesh.iter_changes().map(|change| {
        let Change { id, description, state, generation, deadline, is_aborting, .. } = change;
        format!("{id} {description} {state} {generation:?} {deadline:?} {is_aborting}")
    });
    let tokens = mesh.iter_tokens().map(|token| format!("{token:?}"));
    let (text, generation) = (&mesh.get_saved_policy().1.text, mesh.head().generation);
    let others = format!("{text:?} {:?} {generation}", mesh.settings());
    nodes.chain(changes).chain(tokens).chain([others]).collect()
}

/// The samples hold logs that release 0.1.0 applied, each with the state before and after it. Many
/// have conflicting requests and lost keys on purpose. In the second, a refused rotation is retried.
#[test]
fn a_version_2_log_gives_the_state_that_release_0_1_0_reached() {
    for (name, expected_count) in [("replay-v2.bin", 88), ("replay-v2-retry.bin", 1)] {
        let logs: Vec<(Vec<u8>, Vec<Entry>, Vec<u8>)> =
            Encoding::V1.decode(&read_sample(name)).unwrap();
        assert_eq!(logs.len(), expected_count);
        for (index, (initial, entries, expected)) in logs.into_iter().enumerate() {
            let expected = Mesh::migrate_version_2(&expected, []).unwrap();
            let mesh = Mesh::migrate_version_2(&initial, entries).unwrap();
            for mesh in [&mesh, &expected] {
                mesh.check_invariants().unwrap_or_else(|error| panic!("{name}[{index}]: {error}"));
            }
            assert_eq!(describe_state(&mesh), describe_state(&expected), "{name}[{index}]");
        }
    }
}

#[test]
fn a_conflict_fails_the_migration_only_in_entries_of_release_0_2_0() {
    let migrate = |first_action| {
        // Change 8 is a revocation, which cannot be aborted.
        let entries =
            [(1, first_action), (2, Action::Abort(ChangeId(8)))].map(|(key, action)| Entry {
                stamp: Stamp { clock_id: 1, monotonic_ms: 0, unix_ms: 0 },
                command: Command::Operate(Request::new(u128::MAX - key, "admin", action).into()),
            });
        Mesh::migrate_version_2(&read_sample("mesh-v2.bin"), entries)
    };
    migrate(Action::UpgradeToVersion2).unwrap();
    assert!(matches!(migrate(Action::UpgradeToVersion3), Err(DecodeError::AmbiguousLog(_))));
}

#[test]
fn a_truncated_obsolete_or_newer_state_is_an_error() {
    let mut bytes = build_busy_mesh().encode();
    assert!(matches!(Mesh::decode(&bytes[..bytes.len() / 2]), Err(DecodeError::Corrupt(_))));
    bytes[0] = 1;
    assert!(matches!(Mesh::decode(&bytes), Err(DecodeError::ObsoleteVersion)));
    bytes[0] = 7;
    assert!(matches!(Mesh::decode(&bytes), Err(DecodeError::UnknownVersion(7))));
}
