//! The states and logs of release 0.1.0.

use ceview_migration::{DecodeError, LegacyMesh};
use ceview_model::ChangeId;
use ceview_model::encoding::Encoding;
use ceview_rollout::{Action, Change, ChangeState, Command, Entry, Mesh, Request, Stamp};

use crate::{convert_stamp, read_sample, upgrade_mesh};

fn migrate_state(state: &[u8], entries: &[Entry]) -> Result<LegacyMesh, DecodeError> {
    let commands = Vec::from_iter(entries.iter().map(|entry| Encoding::V2.encode(&entry.command)));
    let entries = entries.iter().zip(&commands);
    let entries =
        entries.map(|(entry, bytes)| (convert_stamp(entry.stamp), Encoding::V2, &bytes[..]));
    LegacyMesh::migrate_version_2(state, entries)
}

#[test]
fn the_version_2_sample_opens_with_its_changes_in_progress() {
    let sample = read_sample("mesh-v2.bin");
    assert!(matches!(LegacyMesh::decode(&sample), Err(DecodeError::NeedsMigration)));
    let mesh = upgrade_mesh(migrate_state(&sample, &[]).unwrap(), "mesh-v2.bin");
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

/// Lists what operators and nodes have saved, and every decision that a later entry depends on.
fn describe_state(mesh: &Mesh) -> Vec<String> {
    let queued = mesh.list_future_identities(&[]).unwrap();
    let nodes = mesh.iter_nodes().map(|node| {
        let keys = Vec::from_iter(mesh.iter_identity_keys(node.id()));
        let peers = Vec::from_iter(mesh.iter_peers(node.id()));
        let identity = node.to_subject(&queued).identity;
        let progress =
            (node.get_state(mesh.now()), node.incarnation, mesh.get_acked(node.id()), node.lease);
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
            let name = format!("{name}[{index}]");
            let [actual, expected] =
                [migrate_state(&initial, &entries), migrate_state(&expected, &[])]
                    .map(|mesh| describe_state(&upgrade_mesh(mesh.unwrap(), &name)));
            assert_eq!(actual, expected, "{name}");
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
        migrate_state(&read_sample("mesh-v2.bin"), &entries)
    };
    migrate(Action::UpgradeToVersion2).unwrap();
    assert!(matches!(migrate(Action::UpgradeToVersion3), Err(DecodeError::AmbiguousLog(_))));
}

#[test]
fn a_version_1_state_names_the_release_that_reads_it() {
    assert!(LegacyMesh::decode(&[1]).unwrap_err().to_string().contains("run release 0.1.0"));
}
