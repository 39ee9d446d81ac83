//! Orders two restores without their wall clocks (R21).
//!
//! The file has the boot ID, the time since that boot and the recovery epoch of a restore. While
//! that boot lasts, it gives the restore's age, which a node compares with its time in another epoch.

use std::io;
use std::path::Path;

use ceview_rollout::AdmissionRequest;
use rustix::time::{ClockId, clock_gettime};

use super::data_file::write_data_file;
use super::replica::Replica;

const FILE_NAME: &str = "restored";

#[derive(Clone, Copy)]
pub struct RestoreTime {
    boot_ms: u64,
    epoch: u64,
}

fn read_boot_id() -> Option<String> {
    Some(std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok()?.trim().into())
}

fn read_boot_ms() -> u64 {
    let time = clock_gettime(ClockId::Boottime);
    time.tv_sec as u64 * 1000 + time.tv_nsec as u64 / 1_000_000
}

impl RestoreTime {
    /// Records that `directory` is restored now, with `epoch`.
    pub fn store(directory: &Path, epoch: u64) -> io::Result<()> {
        let Some(boot_id) = read_boot_id() else { return Ok(()) };
        let text = format!("{boot_id} {} {epoch}\n", read_boot_ms());
        write_data_file(&directory.join(FILE_NAME), text.as_bytes())
    }

    /// Returns `None` unless `directory` was restored in this boot.
    pub fn load(directory: &Path) -> Option<Self> {
        let text = std::fs::read_to_string(directory.join(FILE_NAME)).ok()?;
        let (boot_ms, epoch) = text.strip_prefix(&read_boot_id()?)?.trim().split_once(' ')?;
        Some(Self { boot_ms: boot_ms.parse().ok()?, epoch: epoch.parse().ok()? })
    }
}

impl Replica {
    /// Raises the epoch if `request` shows that of an earlier restore. A restore does that once.
    pub(crate) async fn raise_epoch_for(&self, request: &AdmissionRequest) -> anyhow::Result<()> {
        let Some(time) = self.restore_time else { return Ok(()) };
        let (state, request) = (self.machine.get_shared_state().clone(), request.clone());
        let plan = move || {
            let mesh = state.read();
            let age_ms = read_boot_ms().checked_sub(time.boot_ms)?;
            request.plan_epoch_raise(&mesh, age_ms).filter(|_| mesh.head().epoch == time.epoch)
        };
        match crate::heap::spawn_blocking(plan).await? {
            Some(action) => self.propose_action(action).await,
            None => Ok(()),
        }
    }
}
