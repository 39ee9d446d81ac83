//! Compares the frozen state machine with what each release recorded.
//!
//! `journal/state-versions.md` says how the samples were recorded.

mod releases;
mod replay;
mod version_2;

use ceview_migration::{LegacyMesh, Stamp};
use ceview_rollout::Mesh;

fn read_sample(name: &str) -> Vec<u8> {
    std::fs::read(format!("{}/tests/samples/{name}", env!("CARGO_MANIFEST_DIR"))).unwrap()
}

fn convert_stamp(stamp: ceview_rollout::Stamp) -> Stamp {
    Stamp { clock_id: stamp.clock_id, monotonic_ms: stamp.monotonic_ms, unix_ms: stamp.unix_ms }
}

fn encode_mesh(mesh: &LegacyMesh) -> Vec<u8> {
    let mut bytes = Vec::new();
    mesh.encode_into(&mut bytes);
    bytes
}

/// Returns the state that the current state machine continues with, whose invariants must hold.
fn upgrade_mesh(mut legacy: LegacyMesh, name: &str) -> Mesh {
    legacy.upgrade_to_version_5();
    let mesh = Mesh::decode(&encode_mesh(&legacy)).unwrap();
    mesh.check_invariants().unwrap_or_else(|error| panic!("name={name:?}: {error}"));
    mesh
}
