//! The process of one controller or relay.

use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::{ExitStatus, Stdio};

use anyhow::{Context, Result};
use rustix::process::Signal;
use tokio::process::{Child, Command};

use crate::process;

#[derive(Default)]
pub struct ServerProcess {
    /// `None` while the lab has it stopped.
    pub child: Option<Child>,
    is_paused: bool,
}

impl ServerProcess {
    pub fn get_pid(&self) -> Option<u32> {
        self.child.as_ref()?.id()
    }

    fn send_signal(&self, signal: Signal) -> Result<()> {
        self.get_pid().map_or(Ok(()), |pid| process::send_signal(pid, signal))
    }

    pub fn set_paused(&mut self, is_paused: bool) -> Result<()> {
        self.is_paused = is_paused;
        self.send_signal(if is_paused { Signal::STOP } else { Signal::CONT })?;
        self.get_pid().filter(|_| is_paused).map_or(Ok(()), process::wait_until_suspended)
    }

    /// The files of a suspended process are what a crash would leave. A pause fault goes on.
    pub fn run_while_paused(&mut self, action: impl FnOnce() -> Result<()>) -> Result<()> {
        let was_paused = self.is_paused;
        let result = self.set_paused(true).and_then(|()| action());
        self.set_paused(was_paused).and(result)
    }

    /// Returns the exit status if the process ended in another way than it was asked to.
    pub async fn stop(&mut self, is_clean: bool) -> Result<Option<ExitStatus>> {
        let signal = if is_clean { Signal::TERM } else { Signal::KILL };
        self.send_signal(signal)?;
        let Some(mut child) = std::mem::take(self).child else { return Ok(None) };
        let status = child.wait().await?;
        // A process that has only just started has no handler for SIGTERM yet.
        let is_expected = is_clean && status.success() || status.signal() == Some(signal.as_raw());
        Ok((!is_expected).then_some(status))
    }
}

/// The log goes through a pipe, so that a full-disk fault does not affect it.
pub async fn spawn_logged(mut command: Command, log_path: &Path) -> Result<Child> {
    command.stdout(Stdio::null()).stderr(Stdio::piped());
    let mut child = process::spawn_child(command).await?;
    let mut log = tokio::fs::File::options().create(true).append(true).open(log_path).await?;
    let mut stderr = child.stderr.take().context("the process has no stderr")?;
    tokio::spawn(async move { tokio::io::copy(&mut stderr, &mut log).await });
    Ok(child)
}
