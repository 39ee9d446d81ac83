//! Turns the allocator's huge pages off where they cost more memory than they save time.
//!
//! They speed up a host of thousands of nodes. They add 7 MB to an idle single node, and about
//! 100 MB to a controller of 40,000 nodes (`journal/controller-memory.md`).

use std::os::unix::process::CommandExt;
use std::process::Command;

/// The allocator reads its setting before `main`, so changing it takes an `exec`, which keeps the PID.
pub fn restart_without_huge_pages() {
    const VARIABLE: &str = "MIMALLOC_ALLOW_THP";
    if std::env::var_os(VARIABLE).is_none()
        && let Ok(program) = std::env::current_exe()
    {
        let error =
            Command::new(program).args(std::env::args_os().skip(1)).env(VARIABLE, "0").exec();
        tracing::debug!(%error, "cannot turn huge pages off");
    }
}
