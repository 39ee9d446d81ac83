//! Keeps the log and snapshots readable by release 0.1.0 until the mesh state is upgraded.
//!
//! Until then controllers of that release may be members, and this one may be replaced by it again.

use bytes::Bytes;
use ceview_model::encoding::Encoding;
use ceview_rollout::{Command, FormatVersion, Refusal};

pub const LOG_VERSION: u32 = 1;
pub const SNAPSHOT_MAGIC: &[u8] = b"ceview snapshot 1\n";

/// Returns the encoding of the commands and snapshots of a mesh state at `version`.
pub fn select_encoding(version: FormatVersion) -> Encoding {
    if version <= FormatVersion::V2 { Encoding::V1 } else { Encoding::V2 }
}

/// Encodes `command` as release 0.1.0 does. What nodes report beyond that release's messages is
/// dropped: they report it again after the upgrade. An operator's request is whole or refused.
pub fn encode_command(mut command: Command) -> Result<Bytes, Refusal> {
    let mut bytes = Vec::new();
    if let Command::Reports { reports, .. } = &mut command {
        reports.retain(|report| Encoding::V1.try_encode_into(report, &mut bytes).is_ok());
        bytes.clear();
    }
    let is_known = Encoding::V1.try_encode_into(&command, &mut bytes).is_ok();
    let is_request = matches!(command, Command::Operate(_));
    if !is_known || (is_request && Encoding::V1.decode(&bytes) != Ok(command)) {
        return Err(Refusal::conflict("this request needs every controller to run release 0.2.0")
            .with_help("`ceview controller status` names those that are not upgraded"));
    }
    Ok(bytes.into())
}
