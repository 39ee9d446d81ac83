//! Disk space that the store keeps for itself, so that a full disk still takes new keys and ranges.
//!
//! The space is an allocated file beside the database. On a disk that is nearly full, the file is emptied for
//! each use of the database, and then takes back what is left.

use std::fs::File;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{FallocateFlags, fallocate, fstatvfs};

/// The database's log is bounded, and a checkpoint or a copy needs as much again as the file has.
const MIN_LENGTH: u64 = 2 << 20;
const MAX_LENGTH: u64 = 64 << 20;
const BLOCK_LENGTH: u64 = 4096;

pub(super) struct SpaceReserve {
    database_path: PathBuf,
    file: Option<File>,
    /// A quota or a file system's own metadata can fail a write although the disk reports free space.
    has_failed: bool,
}

impl SpaceReserve {
    pub fn new(database_path: &Path) -> Self {
        Self { database_path: database_path.into(), file: None, has_failed: false }
    }

    /// Runs `operation`, for which it frees the space if that may be needed. It works without a reserve on a
    /// disk that cannot provide one.
    pub fn run_with_space<T, E>(
        &mut self,
        operation: impl FnOnce() -> Result<T, E>,
    ) -> Result<T, E> {
        self.file = self.file.take().or_else(|| self.open_file());
        let Some(file) = &self.file else { return operation() };
        let length = file.metadata().map_or(0, |metadata| metadata.len());
        let has_space = |length| fstatvfs(file).is_ok_and(|it| it.f_bavail * it.f_frsize >= length);
        let is_released = (self.has_failed || !has_space(length)) && file.set_len(0).is_ok();
        let result = operation();
        self.has_failed = result.is_err();
        let used_length = self.database_path.metadata().map_or(0, |it| it.blocks() * 512);
        let expected = (2 * used_length).next_multiple_of(MIN_LENGTH).clamp(MIN_LENGTH, MAX_LENGTH);
        if is_released {
            allocate_up_to(file, 0, expected);
        } else if length < expected && has_space(2 * expected - length) {
            allocate_up_to(file, length, expected);
        }
        result
    }

    fn open_file(&self) -> Option<File> {
        let path = self.database_path.with_extension("reserve");
        let mut options = File::options();
        options.write(true).create(true).mode(0o600).custom_flags(libc::O_NOFOLLOW);
        let file = options.open(&path).ok()?;
        // Root must not truncate or give away another file through a link in the directory.
        file.metadata().ok().filter(|it| it.is_file() && it.nlink() == 1)?;
        crate::data_file::inherit_owner(&file, &path);
        Some(file)
    }
}

/// Extends `file` from `length` toward `max_length`, as far as the disk allows.
fn allocate_up_to(file: &File, mut length: u64, max_length: u64) {
    let mut step = max_length - length;
    while step >= BLOCK_LENGTH {
        match fallocate(file, FallocateFlags::empty(), length, step) {
            Ok(()) => length += step,
            Err(_) => step = step / 2 / BLOCK_LENGTH * BLOCK_LENGTH,
        }
        step = step.min(max_length - length);
    }
}
