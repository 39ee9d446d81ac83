use std::path::{Path, PathBuf};
use std::time::Duration;

use ceview_model::ChangeId;
use ceview_model::encoding::Encoding;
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
    let mesh = Mesh::decode(&sample).unwrap();
    mesh.check_invariants().unwrap();
    assert!(mesh.encode() == sample);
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

/// `CEVIEW_WRITE_SAMPLES=1` writes the sample. A released sample never changes.
#[test]
fn the_version_3_sample_opens_with_its_changes_in_progress() {
    let expected = build_busy_mesh();
    if std::env::var_os("CEVIEW_WRITE_SAMPLES").is_some() {
        std::fs::write(get_sample_path("mesh-v3.bin"), expected.encode()).unwrap();
    }
    let mesh = Mesh::decode(&read_sample("mesh-v3.bin")).unwrap();
    mesh.check_invariants().unwrap();
    assert_eq!(mesh.format_version(), FormatVersion::V3);
    let list_open_changes =
        |mesh: &Mesh| Vec::from_iter(mesh.iter_open_changes().map(|it| (it.id, it.kind, it.state)));
    assert!(list_open_changes(&mesh).len() >= 5);
    assert_eq!(list_open_changes(&mesh), list_open_changes(&expected));
}

/// The sample holds logs that release 0.1.0 applied, each with the state before and after it.
#[test]
fn a_version_2_log_gives_the_bytes_that_release_0_1_0_gave() {
    let logs: Vec<(Vec<u8>, Vec<Entry>, Vec<u8>)> =
        Encoding::V1.decode(&read_sample("replay-v2.bin")).unwrap();
    assert!(!logs.is_empty());
    for (index, (initial, entries, expected)) in logs.iter().enumerate() {
        let mut mesh = Mesh::decode(initial).unwrap();
        for entry in entries {
            mesh.apply(entry, &mut ());
            mesh.check_invariants().unwrap_or_else(|error| panic!("log={index}: {error}"));
        }
        assert!(mesh.encode() == *expected, "log={index}");
        assert!(Mesh::decode(expected).unwrap().encode() == *expected, "log={index}");
    }
}

/// A replica that was restarted from a snapshot and one that was not must agree after the upgrade.
#[test]
fn an_upgrade_keeps_the_history_and_depends_only_on_stored_state() {
    let logs: Vec<(Vec<u8>, Vec<Entry>, Vec<u8>)> =
        Encoding::V1.decode(&read_sample("replay-v2.bin")).unwrap();
    for (index, (initial, entries, expected)) in logs.iter().enumerate() {
        let mut replayed = Mesh::decode(initial).unwrap();
        entries.iter().for_each(|entry| drop(replayed.apply(entry, &mut ())));
        let [first, second] = [replayed, Mesh::decode(expected).unwrap()].map(|mut mesh| {
            let (head, stamp) = (mesh.head(), entries.last().unwrap().stamp);
            for idempotency_key in [u128::MAX, u128::MAX - 1] {
                let request = Request::new(idempotency_key, "test", Action::UpgradeToVersion3);
                mesh.apply(&Entry { stamp, command: Command::Operate(Box::new(request)) }, &mut ());
                mesh.check_invariants().unwrap_or_else(|error| panic!("log={index}: {error}"));
            }
            let mesh = Mesh::decode(&mesh.encode()).unwrap();
            assert_eq!((mesh.format_version(), mesh.head().epoch), (FormatVersion::V3, head.epoch));
            assert!(mesh.head().generation >= head.generation);
            assert_eq!(mesh.iter_audit().filter(|it| it.message.contains("upgrade")).count(), 1);
            mesh.encode()
        });
        assert!(first == second, "log={index}");
    }
}

#[test]
fn a_truncated_obsolete_or_newer_state_is_an_error() {
    let mut bytes = build_busy_mesh().encode();
    assert!(matches!(Mesh::decode(&bytes[..bytes.len() / 2]), Err(DecodeError::Corrupt(_))));
    bytes[0] = 1;
    assert!(matches!(Mesh::decode(&bytes), Err(DecodeError::ObsoleteVersion)));
    bytes[0] = 4;
    assert!(matches!(Mesh::decode(&bytes), Err(DecodeError::UnknownVersion(4))));
}
