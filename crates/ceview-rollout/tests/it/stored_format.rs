use std::path::{Path, PathBuf};
use std::time::Duration;

use ceview_model::ChangeId;
use ceview_rollout::*;

use crate::fleet::Fleet;

fn get_sample_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples").join(name)
}

fn read_sample(name: &str) -> Vec<u8> {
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
fn each_sample_opens_with_its_changes_in_progress() {
    for name in ["mesh-v1.bin", "mesh-v2.bin"] {
        let sample = read_sample(name);
        let mesh = Mesh::decode(&sample).unwrap();
        assert!(mesh.encode() == sample, "name={name}");
        let states = mesh.iter_open_changes().map(|it| format!("{} {}", it.kind, it.state));
        let expected = [
            "key_rotation enforced",
            "renumber enforced",
            "policy enforced",
            "policy queued",
            "revocation enforced",
        ];
        assert_eq!(Vec::from_iter(states.take(5)), expected, "name={name}");
        assert_eq!(mesh.get_progress(ChangeId(4)).open_flows.len(), 1, "name={name}");
        assert!(mesh.get_saved_policy().1.text.contains("100.64.0.1"), "name={name}");
    }
}

/// The sample holds logs that release 0.1.0 applied, each with the state before and after it.
#[test]
fn a_version_1_log_gives_the_history_that_release_0_1_0_gave() {
    let logs: Vec<(Vec<u8>, Vec<Entry>, Vec<u8>)> =
        postcard::from_bytes(&read_sample("replay-v1.bin")).unwrap();
    assert_eq!(logs.len(), 8);
    let summarize = |mesh: &Mesh| {
        let changes = Vec::from_iter(mesh.iter_changes().cloned());
        let views = Vec::from_iter(mesh.iter_nodes().map(|node| mesh.project(node.id())));
        (mesh.head(), changes, views, Vec::from_iter(mesh.iter_events_after(0).cloned()))
    };
    for (index, (initial, entries, expected)) in logs.iter().enumerate() {
        let mut mesh = Mesh::decode(initial).unwrap();
        entries.iter().for_each(|entry| drop(mesh.apply(entry, &mut ())));
        assert_eq!(summarize(&mesh), summarize(&Mesh::decode(expected).unwrap()), "log={index}");
        assert_eq!(mesh.format_version(), FormatVersion::V1);
    }
}

#[test]
fn an_upgrade_keeps_the_history_and_applies_to_running_changes() {
    let mut fleet = Fleet::new_site();
    // Version 2 appends its fields, so without them this is the version 1 encoding.
    fleet.mesh = Mesh::decode(&[&[1], &fleet.mesh.encode()[1..]].concat()).unwrap();
    fleet.freeze("scanner-1");
    let id = fleet.apply_grants(&[("tag:scanner", "tag:server", "tcp:443")]);
    let head = fleet.mesh.head();
    for _ in 0..2 {
        fleet.operate(Action::UpgradeToVersion2).unwrap();
    }
    fleet.mesh = Mesh::decode(&fleet.mesh.encode()).unwrap();
    assert_eq!((fleet.mesh.format_version(), fleet.mesh.head()), (FormatVersion::V2, head));
    assert_eq!(fleet.mesh.iter_audit().filter(|it| it.message.contains("upgrade")).count(), 1);
    fleet.run_for(Duration::from_secs(3));
    fleet.take_offline("scanner-1");
    fleet.run_for(Duration::from_secs(1));
    let change = fleet.mesh.get_change(id).unwrap();
    assert!(change.enforced_unix_ms > change.ended_unix_ms, "{change:?}");
}

#[test]
fn a_truncated_or_newer_state_is_an_error() {
    let mut bytes = build_busy_mesh().encode();
    assert!(matches!(Mesh::decode(&bytes[..bytes.len() / 2]), Err(DecodeError::Corrupt(_))));
    bytes[0] = 3;
    assert!(matches!(Mesh::decode(&bytes), Err(DecodeError::UnknownVersion(3))));
}

/// Run with `CEVIEW_WRITE_SAMPLES=1` when adding a format version. A released sample never changes.
#[test]
fn the_current_format_matches_its_sample() {
    if std::env::var_os("CEVIEW_WRITE_SAMPLES").is_some() {
        std::fs::write(get_sample_path("mesh-v2.bin"), build_busy_mesh().encode()).unwrap();
    }
    let mesh = Mesh::decode(&read_sample("mesh-v2.bin")).unwrap();
    assert_eq!(mesh.format_version(), FormatVersion::LATEST);
    // The fields that version 2 added.
    assert_eq!(mesh.get_change(ChangeId(8)).unwrap().state, ChangeState::Running);
    assert_eq!(mesh.get_progress(ChangeId(6)).pending_responses.len(), 2);
}
