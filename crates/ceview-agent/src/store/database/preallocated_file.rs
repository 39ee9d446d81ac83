//! A database file that owns more disk blocks than it uses, so that a full disk still takes new keys and ranges.
//!
//! On a disk that is nearly full, the file releases no block: another program would take it, and ext4 would
//! keep it for root. A block that it does release is zeroed first, because it can hold a private key.

use std::fs::File;
use std::io;
use std::ops::{Bound, Range};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::atomic::{AtomicU64, Ordering};

use redb::backends::FileBackend;
use redb::{BackendError, StorageBackend};
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use rustix::io::Errno;

/// The database's log is bounded, and a checkpoint needs as much again as the file has.
const MIN_SPARE_LENGTH: u64 = 2 << 20;
const MAX_SPARE_LENGTH: u64 = 64 << 20;
const ZERO_CHUNK_LENGTH: usize = 64 << 10;

#[derive(Debug)]
pub(super) struct PreallocatedFile {
    backend: FileBackend,
    file: File,
    /// The length that redb has set. On a full disk the file stays longer, and redb then recovers its layout
    /// as after a crash just before a truncation.
    length: AtomicU64,
}

impl PreallocatedFile {
    pub fn new(file: File) -> io::Result<Self> {
        let length = file.metadata()?.len().into();
        Ok(Self { backend: FileBackend::new(file.try_clone()?), file, length })
    }
}

/// Returns the bytes that a file of `length` owns with its spare blocks.
fn compute_allocated_length(length: u64) -> u64 {
    (length + length.clamp(MIN_SPARE_LENGTH, MAX_SPARE_LENGTH))
        .next_multiple_of(MIN_SPARE_LENGTH / 2)
}

/// A file system that reports no size counts as having space.
fn has_free_space(file: &File, length: u64) -> bool {
    !fstatvfs(file).is_ok_and(|it| it.f_blocks > 0 && it.f_bavail * it.f_frsize < length)
}

/// Durably overwrites the chunks of `range` that are not zero already.
pub(super) fn zero_range(file: &File, range: Range<u64>) -> io::Result<()> {
    let (mut chunk, mut has_written) = (zeroize::Zeroizing::new(vec![0; ZERO_CHUNK_LENGTH]), false);
    for offset in range.clone().step_by(ZERO_CHUNK_LENGTH) {
        let chunk = &mut chunk[..(range.end - offset).min(ZERO_CHUNK_LENGTH as u64) as usize];
        file.read_exact_at(chunk, offset)?;
        if chunk.iter().any(|&byte| byte != 0) {
            chunk.fill(0);
            file.write_all_at(chunk, offset)?;
            has_written = true;
        }
    }
    if has_written { file.sync_data() } else { Ok(()) }
}

/// Allocates the holes of `file`, and spare blocks after its end. It fails only if the disk lacks the space,
/// and does nothing on a file system without `fallocate`.
pub(super) fn allocate_spare_blocks(file: &File) -> io::Result<()> {
    let metadata = file.metadata()?;
    let length = compute_allocated_length(metadata.len());
    let missing_length = length.saturating_sub(metadata.blocks() * 512);
    if missing_length == 0 {
        return Ok(());
    }
    // A failed call would keep what it has allocated, and so fill the disk.
    if !has_free_space(file, missing_length) {
        return Err(Errno::NOSPC.into());
    }
    match fallocate(file, FallocateFlags::KEEP_SIZE, 0, length) {
        Err(error @ (Errno::NOSPC | Errno::DQUOT)) => Err(error.into()),
        Ok(()) | Err(_) => Ok(()),
    }
}

impl StorageBackend for PreallocatedFile {
    fn len(&self) -> Result<u64, BackendError> {
        Ok(self.length.load(Ordering::Acquire))
    }

    fn set_len(&self, length: u64) -> Result<(), BackendError> {
        // redb also expects zeros if it adds this part again.
        zero_range(&self.file, length..self.len()?)?;
        if length > self.backend.len()?
            || has_free_space(&self.file, 2 * compute_allocated_length(length))
        {
            self.backend.set_len(length)?;
            let _ = allocate_spare_blocks(&self.file);
        }
        self.length.store(length, Ordering::Release);
        Ok(())
    }

    fn read(&self, offset: u64, output: &mut [u8]) -> Result<(), BackendError> {
        self.backend.read(offset, output)
    }

    fn write(&self, offset: u64, data: &[u8]) -> Result<(), BackendError> {
        self.backend.write(offset, data)
    }

    /// Also replaces the spare blocks that have been used, if the disk has space for that.
    fn sync_data(&self) -> Result<(), BackendError> {
        let _ = allocate_spare_blocks(&self.file);
        self.backend.sync_data()
    }

    fn close(&self) -> Result<(), BackendError> {
        self.backend.close()
    }

    fn try_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.backend.try_lock_range(start, end)
    }

    fn try_lock_shared_range(
        &self,
        start: Bound<u64>,
        end: Bound<u64>,
    ) -> Result<bool, BackendError> {
        self.backend.try_lock_shared_range(start, end)
    }

    fn lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.backend.lock_range(start, end)
    }

    fn lock_shared_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.backend.lock_shared_range(start, end)
    }

    fn unlock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<(), BackendError> {
        self.backend.unlock_range(start, end)
    }

    fn query_lock_range(&self, start: Bound<u64>, end: Bound<u64>) -> Result<bool, BackendError> {
        self.backend.query_lock_range(start, end)
    }
}
