//! The undelivered records on disk, as immutable segment files whose names sort by age.
//!
//! Two processes use the directory during a reload. Each writes its own files, and a lock on the
//! directory lets one deliver at a time.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use super::record::{Losses, RecordEncoder};

const DIRECTORY_NAME: &str = "flow-spool";
const SEGMENT_EXTENSION: &str = "jsonl";
/// A file with this extension belongs to the process that has locked it.
const MARKER_EXTENSION: &str = "run";
const PARTIAL_EXTENSION: &str = "partial";
/// A segment counts as whole blocks, which also bounds the number of files.
const BLOCK_SIZE: u64 = 4096;
/// Every line in a marker is padded to this size, so that an update needs no new block.
const MARKER_SIZE: usize = 512;

#[derive(Clone)]
pub(super) struct Spool {
    directory: PathBuf,
    max_size: u64,
}

/// A locked file with the line that reports a crash of this process, which the next one delivers.
pub(super) struct RunMarker {
    file: File,
    path: PathBuf,
    losses: Option<Losses>,
}

impl RunMarker {
    pub fn set_losses(&mut self, losses: Losses, encoder: &mut RecordEncoder) -> io::Result<()> {
        if self.losses != Some(losses) {
            self.write_line(&encoder.encode_losses(losses, true))?;
            self.losses = Some(losses);
        }
        Ok(())
    }

    fn write_line(&self, line: &[u8]) -> io::Result<()> {
        let mut bytes = line.trim_ascii_end().to_vec();
        bytes.resize(bytes.len().max(MARKER_SIZE - 1), b' ');
        bytes.push(b'\n');
        self.file.write_all_at(&bytes, 0)?;
        self.file.sync_data()
    }

    /// Removes the marker, or makes it a segment with `last_line`, even in a full spool.
    pub fn close(self, last_line: Option<&[u8]>) -> io::Result<()> {
        let Some(line) = last_line else { return std::fs::remove_file(&self.path) };
        self.write_line(line)?;
        std::fs::rename(&self.path, self.path.with_extension(SEGMENT_EXTENSION))
    }
}

/// Returns the start of the name of a file that is created at `time`. Names sort by it.
fn format_time(time: SystemTime) -> String {
    format!("{:020}", time.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos() as u64)
}

impl Spool {
    pub fn new(data_directory: &Path, max_size: u64) -> Self {
        Self { directory: data_directory.join(DIRECTORY_NAME), max_size }
    }

    /// Creates the marker of this process, and turns those of crashed ones into segments.
    pub fn start_run(&self, encoder: &mut RecordEncoder) -> io::Result<RunMarker> {
        crate::data_file::create_subdirectory(&self.directory)?;
        for path in self.list_files(MARKER_EXTENSION)? {
            if File::open(&path).is_ok_and(|file| file.try_lock().is_ok()) {
                std::fs::rename(&path, path.with_extension(SEGMENT_EXTENSION))?;
            }
        }
        for path in self.list_files(PARTIAL_EXTENSION)? {
            if File::open(&path).is_ok_and(|file| file.try_lock().is_ok()) {
                std::fs::remove_file(&path)?;
            }
        }
        let (file, path) = self.create_file(&[], MARKER_EXTENSION)?;
        let mut marker = RunMarker { file, path, losses: None };
        marker.set_losses(Losses::default(), encoder)?;
        Ok(marker)
    }

    /// Removes the markers of the processes that have started since `time`, and have ended.
    pub fn remove_markers_since(&self, time: SystemTime) -> io::Result<()> {
        for path in
            self.list_files(MARKER_EXTENSION)?.split_off(&self.directory.join(format_time(time)))
        {
            if File::open(&path).is_ok_and(|file| file.try_lock().is_ok()) {
                std::fs::remove_file(&path)?;
            }
        }
        Ok(())
    }

    pub fn compute_free_size(&self) -> io::Result<u64> {
        crate::data_file::create_subdirectory(&self.directory)?;
        let segments = self.list_files(SEGMENT_EXTENSION)?;
        let sizes = segments.iter().flat_map(std::fs::metadata).map(|it| it.len());
        let used_size: u64 = sizes.map(|size| size.next_multiple_of(BLOCK_SIZE)).sum();
        Ok(self.max_size.saturating_sub(used_size) / BLOCK_SIZE * BLOCK_SIZE)
    }

    /// Stores `lines` durably, and subtracts their size from `free_size`.
    pub fn write_segment(&self, lines: &[u8], free_size: &mut u64) -> io::Result<()> {
        let size = (lines.len() as u64).next_multiple_of(BLOCK_SIZE);
        *free_size = free_size.checked_sub(size).ok_or_else(|| {
            io::Error::other(format!(
                "the spool has reached --flow-log-spool {}",
                self.max_size >> 10
            ))
        })?;
        self.create_file(lines, SEGMENT_EXTENSION).map(drop)
    }

    /// Passes each segment to `deliver`, oldest first, and removes it if that succeeds.
    pub fn drain_segments(
        &self,
        deliver: &mut dyn FnMut(&[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let lock = File::open(&self.directory)?;
        lock.lock()?;
        for path in self.list_files(SEGMENT_EXTENSION)? {
            let lines = std::fs::read(&path)?;
            if !lines.is_empty() {
                deliver(&lines)?;
            }
            std::fs::remove_file(&path)?;
        }
        Ok(())
    }

    /// Returns a locked file, which gets its `extension` only when it has all `contents`.
    fn create_file(&self, contents: &[u8], extension: &str) -> io::Result<(File, PathBuf)> {
        let time = format_time(SystemTime::now());
        let name = format!("{time}-{:08x}.{PARTIAL_EXTENSION}", rand::random::<u32>());
        let partial_path = self.directory.join(name);
        let path = partial_path.with_extension(extension);
        let mut file =
            File::options().write(true).create_new(true).mode(0o600).open(&partial_path)?;
        crate::data_file::inherit_owner(&file, &path);
        let result = (file.lock())
            .and_then(|()| file.write_all(contents))
            .and_then(|()| file.sync_data())
            .and_then(|()| std::fs::rename(&partial_path, &path));
        if result.is_err() {
            let _ = std::fs::remove_file(&partial_path);
        }
        result?;
        File::open(&self.directory)?.sync_all()?;
        Ok((file, path))
    }

    fn list_files(&self, extension: &str) -> io::Result<BTreeSet<PathBuf>> {
        let mut paths = BTreeSet::new();
        for entry in std::fs::read_dir(&self.directory)? {
            let path = entry?.path();
            if path.extension().is_some_and(|it| it == extension) {
                paths.insert(path);
            }
        }
        Ok(paths)
    }
}
