use std::path::{Path, PathBuf};
use std::time::Duration;

use ceview_model::ChangeId;
use ceview_model::encoding::{Encoding, encode_for_previous_release};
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
    assert!(encode_for_previous_release(&(FormatVersion::V3, &mesh)).unwrap() == sample);
}

/// Lists what operators and nodes have saved, as opposed to the progress of its rollout.
fn list_saved_data(mesh: &Mesh) -> Vec<String> {
    let queued = mesh.list_future_identities(&[]).unwrap();
    let nodes = mesh.iter_nodes().map(|node| {
        let newest_key = mesh.iter_identity_keys(node.id()).last();
        format!(
            "{:?} {:?} {newest_key:?}",
            node.to_subject(&queued).identity,
            node.record.addresses.target()
        )
    });
    let changes = mesh.iter_changes().filter(|change| change.actor != "controller");
    let changes = changes.map(|change| format!("{} {}", change.description, change.is_aborting));
    let others = format!("{:?} {:?}", mesh.get_saved_policy().1.text, mesh.settings());
    nodes.chain(changes).chain([others]).collect()
}

/// The sample holds logs that release 0.1.0 applied, each with the state before and after it. Many
/// have conflicting requests and lost keys on purpose.
#[test]
fn a_version_2_log_keeps_what_release_0_1_0_saved_or_fails_to_migrate() {
    let logs: Vec<(Vec<u8>, Vec<Entry>, Vec<u8>)> =
        Encoding::V1.decode(&read_sample("replay-v2.bin")).unwrap();
    let mut migrated_count = 0;
    for (index, (initial, entries, expected)) in logs.into_iter().enumerate() {
        let expected = Mesh::migrate_version_2(&expected, []).unwrap();
        expected.check_invariants().unwrap_or_else(|error| panic!("log={index}: {error}"));
        let mesh = match Mesh::migrate_version_2(&initial, entries) {
            Err(DecodeError::AmbiguousLog(_)) => continue,
            result => result.unwrap(),
        };
        mesh.check_invariants().unwrap_or_else(|error| panic!("log={index}: {error}"));
        assert_eq!(list_saved_data(&mesh), list_saved_data(&expected), "log={index}");
        migrated_count += 1;
    }
    assert!(migrated_count >= 52, "migrated_count={migrated_count}");
}

#[test]
fn a_truncated_obsolete_or_newer_state_is_an_error() {
    let mut bytes = build_busy_mesh().encode();
    assert!(matches!(Mesh::decode(&bytes[..bytes.len() / 2]), Err(DecodeError::Corrupt(_))));
    bytes[0] = 1;
    assert!(matches!(Mesh::decode(&bytes), Err(DecodeError::ObsoleteVersion)));
    bytes[0] = 5;
    assert!(matches!(Mesh::decode(&bytes), Err(DecodeError::UnknownVersion(5))));
}
