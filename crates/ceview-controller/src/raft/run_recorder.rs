//! Keeps the [`RunRecord`] of this process, and reads those of earlier ones.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use ceview_model::encoding::Encoding;

use super::log_file::{Identity, LogWrite};
use super::run_record::{self, ProcessId};
use super::types::{ControllerId, LogId, Vote};

/// The record of a clean stop, in the data directory.
pub const LAST_RUN_FILE_NAME: &str = "last-run";
const TMPFS_MAGIC: u32 = 0x0102_1994;

pub type RunRecord = run_record::RunRecord<Option<Vote>, Option<LogId>>;

/// Returns the file for the record of a running process. A `runtime_directory` on a disk could be
/// rolled back together with the log, so it gives `None`.
pub fn find_memory_path(runtime_directory: &Path, identity: Identity) -> Option<PathBuf> {
    let is_in_memory = rustix::fs::statfs(runtime_directory).ok()?.f_type as u32 == TMPFS_MAGIC;
    let Identity { cluster_id, controller_id } = identity;
    is_in_memory.then(|| runtime_directory.join(format!("run-{cluster_id:016x}-{controller_id}")))
}

/// The length and a checksum precede the record, because a write in place leaves earlier bytes.
pub fn encode_record(record: &RunRecord) -> Vec<u8> {
    let body = Encoding::V2.encode(record);
    [&(body.len() as u32).to_le_bytes()[..], blake3::hash(&body).as_bytes(), &body].concat()
}

/// Returns `None` for a missing or damaged file, which only costs the shorter recovery.
pub fn read_record(path: &Path) -> Option<RunRecord> {
    let bytes = std::fs::read(path).ok()?;
    let (length, rest) = bytes.split_first_chunk()?;
    let (hash, rest) = rest.split_first_chunk::<{ blake3::OUT_LEN }>()?;
    let body = rest.get(..u32::from_le_bytes(*length) as usize)?;
    Encoding::V2.decode(body).ok().filter(|_| blake3::hash(body) == *hash)
}

#[derive(Default)]
pub struct RunRecorder {
    /// `None` until [`Self::start`], and after [`Self::finish`].
    record: Option<RunRecord>,
    memory_file: Option<File>,
}

impl RunRecorder {
    /// Replaces the record at `memory_path`. `record` must have at least the constraints of the recovery.
    pub fn start(&mut self, record: RunRecord, memory_path: Option<&Path>) -> io::Result<()> {
        self.memory_file = memory_path.map(File::create).transpose().unwrap_or_else(|error| {
            tracing::warn!(%error, ?memory_path, "cannot record this run for a restart after a crash");
            None
        });
        self.record = Some(record);
        self.store_in_memory()
    }

    /// Call this once `writes` are durable. Nothing may be acknowledged until it succeeds.
    pub fn record_writes(&mut self, writes: &[LogWrite]) -> io::Result<()> {
        let Some(record) = &mut self.record else { return Ok(()) };
        for write in writes {
            let log_id = match write {
                LogWrite::Append(entries) => entries.last().map(|entry| entry.log_id),
                LogWrite::Purge(log_id) => Some(*log_id),
                LogWrite::SetVote(vote) => {
                    record.vote = Some(*vote);
                    None
                }
                LogWrite::Truncate(_) | LogWrite::SetCommitted(_) => None,
            };
            record.last_log = record.last_log.max(log_id);
        }
        self.store_in_memory()
    }

    pub fn set_sponsors(&mut self, sponsors: BTreeMap<ControllerId, ProcessId>) -> io::Result<()> {
        match &mut self.record {
            Some(record) if record.sponsors != sponsors => record.sponsors = sponsors,
            _ => return Ok(()),
        }
        self.store_in_memory()
    }

    /// Returns the final record, if it has sponsors. The log must be closed.
    pub fn finish(&mut self) -> Option<RunRecord> {
        // Two records of one process with different sponsors would each permit a run.
        let is_stored = self.store_in_memory().is_ok();
        self.record.take().filter(|record| is_stored && !record.sponsors.is_empty())
    }

    fn store_in_memory(&mut self) -> io::Result<()> {
        let (Some(record), Some(file)) = (&self.record, &self.memory_file) else { return Ok(()) };
        if let Err(error) = file.write_all_at(&encode_record(record), 0) {
            // An outdated record would pass an old disk.
            file.set_len(0)?;
            tracing::warn!(%error, "cannot record this run for a restart after a crash");
            self.memory_file = None;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::super::storage_tests::{IDENTITY, build_log_id};
    use super::*;

    #[test]
    fn the_file_follows_the_record_until_its_end() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("record");
        let (mut recorder, last_log) = (RunRecorder::default(), Some(build_log_id(1, 4)));
        let record = RunRecord { process_id: 7, vote: None, last_log, sponsors: BTreeMap::new() };
        recorder.start(record, Some(&path)).unwrap();
        recorder.record_writes(&[LogWrite::Purge(build_log_id(1, 2))]).unwrap();
        recorder.set_sponsors([(ControllerId(2), u64::MAX)].into()).unwrap();
        assert_eq!(read_record(&path).unwrap().last_log, last_log);
        recorder.set_sponsors([(ControllerId(3), 1)].into()).unwrap();
        let vote = Vote::new(2, ControllerId(3));
        recorder.record_writes(&[LogWrite::SetVote(vote)]).unwrap();
        let record = recorder.finish().unwrap();
        recorder.set_sponsors([(ControllerId(2), 1)].into()).unwrap();
        assert_eq!((record.vote, Some(record)), (Some(vote), read_record(&path)));
    }

    #[test]
    fn only_a_tmpfs_holds_the_record_of_a_running_process() {
        assert_eq!(find_memory_path(Path::new("/proc"), IDENTITY), None);
    }
}
