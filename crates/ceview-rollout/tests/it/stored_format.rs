use std::time::Duration;

use ceview_model::ChangeId;
use ceview_rollout::*;

use crate::fleet::Fleet;

const SAMPLE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/mesh-v1.bin");

/// Builds a mesh in which a change of every kind is open.
fn build_busy_mesh() -> Mesh {
    let mut fleet = Fleet::new_site();
    fleet.enroll("server-2").unwrap();
    fleet.run_for(Duration::from_secs(1));
    fleet.take_offline("scanner-1");
    fleet.take_offline("server-2");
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
fn the_version_1_sample_opens_with_its_changes_in_progress() {
    let mesh = Mesh::decode(&std::fs::read(SAMPLE_PATH).unwrap()).unwrap();
    let states: Vec<_> =
        mesh.iter_open_changes().map(|it| format!("{} {}", it.kind, it.state)).collect();
    let expected = [
        "key_rotation enforced",
        "renumber enforced",
        "policy enforced",
        "policy queued",
        "revocation enforced",
    ];
    assert_eq!(states, expected);
    assert_eq!(mesh.get_progress(ChangeId(4)).open_flows.len(), 1);
    assert!(mesh.get_saved_policy().1.text.contains("100.64.0.1"));
}

#[test]
fn a_truncated_or_newer_state_is_an_error() {
    let mut bytes = build_busy_mesh().encode();
    assert!(matches!(Mesh::decode(&bytes[..bytes.len() / 2]), Err(DecodeError::Corrupt(_))));
    bytes[0] = 2;
    assert!(matches!(Mesh::decode(&bytes), Err(DecodeError::UnknownVersion(2))));
}

/// Run with `CEVIEW_WRITE_SAMPLES=1` when adding a format version. A released sample never changes.
#[test]
fn the_current_format_matches_its_sample() {
    let bytes = build_busy_mesh().encode();
    if std::env::var_os("CEVIEW_WRITE_SAMPLES").is_some() {
        std::fs::write(SAMPLE_PATH, &bytes).unwrap();
    }
    let sample = std::fs::read(SAMPLE_PATH).unwrap();
    assert!(Mesh::decode(&sample).unwrap().encode() == sample);
}
