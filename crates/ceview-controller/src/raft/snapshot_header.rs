//! The start of a snapshot: [`MAGIC`], the BLAKE3 hash of the rest, and the encoded [`ClusterState`].

use anyhow::{Result, bail, ensure};
use ceview_model::encoding::Encoding;

use super::cluster_state::ClusterState;

pub const MAGIC: &[u8] = b"ceview snapshot 2\n";
pub const MAGIC_WITHOUT_VERSION: &[u8] = b"ceview snapshot ";

fn get_magic(encoding: Encoding) -> &'static [u8] {
    match encoding {
        Encoding::V1 => b"ceview snapshot 1\n",
        Encoding::V2 => MAGIC,
    }
}

/// Verifies `bytes`, and returns the cluster state and the encoded mesh.
pub fn split_snapshot(bytes: &[u8]) -> Result<(ClusterState, &[u8])> {
    let strip_magic = |encoding| Some((encoding, bytes.strip_prefix(get_magic(encoding))?));
    let Some((encoding, rest)) = strip_magic(Encoding::V2).or(strip_magic(Encoding::V1)) else {
        ensure!(bytes.starts_with(MAGIC_WITHOUT_VERSION), "it is not a Ceview snapshot or backup");
        bail!("its format version is not 1 or 2; use the release that wrote it, or a later one");
    };
    match rest.split_first_chunk() {
        Some((hash, body)) if blake3::hash(body) == *hash => Ok(encoding.decode_prefix(body)?),
        _ => bail!("its checksum does not match: it is truncated or corrupt"),
    }
}
