use std::path::{Path, PathBuf};
use std::time::Duration;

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
fn a_truncated_obsolete_or_newer_state_is_an_error() {
    let mut bytes = build_busy_mesh().encode();
    assert!(matches!(Mesh::decode(&bytes[..bytes.len() / 2]), Err(DecodeError::Corrupt(_))));
    bytes[0] = 1;
    assert!(matches!(Mesh::decode(&bytes), Err(DecodeError::NeedsMigration(1))));
    bytes[0] = 8;
    assert!(matches!(Mesh::decode(&bytes), Err(DecodeError::UnknownVersion(8))));
}
