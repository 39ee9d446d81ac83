//! Reads what the files of a data directory show about their age, and explains why that blocks a start.

use std::path::Path;

use super::directory_marker::DirectoryMarker;
use super::formation::{DiskStatus, RestartDecision};
use super::formation_file::FormationFile;

/// `rollback_witness` is a run record that is ahead of the disk. An operator deletes it to accept the loss.
pub fn read_disk_status(directory: &Path, rollback_witness: Option<&Path>) -> DiskStatus {
    let marker = DirectoryMarker::new(directory);
    if marker.is_outdated() {
        DiskStatus::Outdated
    } else if rollback_witness.is_some_and(|path| path.try_exists().unwrap_or(true)) {
        DiskStatus::RolledBack
    } else if marker.is_copy() {
        DiskStatus::Copied
    } else if FormationFile::new(directory).is_remounted() {
        DiskStatus::Remounted
    } else {
        DiskStatus::Trusted
    }
}

/// Returns why a controller on `disk` in `directory` waits, or `None` if it does not.
pub fn describe_restart_decision(
    decision: RestartDecision,
    disk: DiskStatus,
    directory: &Path,
    rollback_witness: Option<&Path>,
) -> Option<String> {
    let awaited = match decision {
        RestartDecision::Recover => return None,
        RestartDecision::AwaitLaterController => "a later controller".into(),
        RestartDecision::AwaitPendingVoter(id) => format!("controller {id}, which may be a voter"),
    };
    let formation = FormationFile::new(directory);
    Some(match disk {
        DiskStatus::Trusted => format!("its disk lacks a saved join; it waits for {awaited}"),
        DiskStatus::Remounted => format!(
            "its machine has rebooted or its disk was remounted while the cluster was forming, so the \
             disk may be an old image; it waits for {awaited}. If this is the controller's newest \
             disk, delete {:?}",
            formation.path
        ),
        DiskStatus::RolledBack => format!(
            "its disk lacks writes that it has made since this machine booted, so the disk was rolled \
             back; it waits for {awaited}. Put the newest disk back, or run `ceview controller \
             restore` on this one. If no node or operator has used those writes, delete {:?}",
            rollback_witness.unwrap_or(directory)
        ),
        DiskStatus::Copied | DiskStatus::Outdated => format!(
            "its data directory is a copy, and the cluster may have grown since it was made; it \
             waits for {awaited}. If none has ever joined and this is the newest copy, delete {:?}{}",
            DirectoryMarker::new(directory).path,
            if formation.is_remounted() { format!(" and {:?}", formation.path) } else { "".into() }
        ),
    })
}
