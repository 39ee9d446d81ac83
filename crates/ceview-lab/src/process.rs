//! Starts, signals and inspects child processes.

use std::ffi::OsString;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Resource, Rlimit, Signal};

/// An executable and its arguments.
pub type Argv = Vec<OsString>;

/// Returns the argv that runs this executable with `arguments`.
pub fn build_argv<T: Into<OsString>>(arguments: impl IntoIterator<Item = T>) -> Result<Argv> {
    let executable = std::env::current_exe().context("cannot find this executable")?;
    Ok(std::iter::once(executable.into()).chain(arguments.into_iter().map(Into::into)).collect())
}

/// Returns a command in its own process group, so that Ctrl-C reaches only the lab.
pub fn build_command(argv: &[OsString]) -> Command {
    let mut command = Command::new(&argv[0]);
    command.args(&argv[1..]).stdin(Stdio::null()).process_group(0);
    command
}

/// Returns a command whose process is killed when the lab ends, even by SIGKILL. The kernel ties
/// that to the spawning thread, so do not spawn it from a temporary one.
pub fn build_child_command(argv: &[OsString]) -> tokio::process::Command {
    let mut command = tokio::process::Command::from(build_command(argv));
    let parent = rustix::process::getpid();
    let die_with_parent = move || {
        rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?;
        let is_orphan = rustix::process::getppid() != Some(parent);
        if is_orphan { Err(io::ErrorKind::Interrupted.into()) } else { Ok(()) }
    };
    // SAFETY: the closure only makes two system calls, and does not allocate or lock.
    unsafe { command.pre_exec(die_with_parent) };
    command.kill_on_drop(true);
    command
}

/// Runs `argv` to its end and returns its stdout.
pub async fn run_to_completion(argv: &[OsString]) -> Result<Vec<u8>> {
    let output = build_child_command(argv).output().await?;
    let (name, stderr) = (argv[1..].join(" ".as_ref()), String::from_utf8_lossy(&output.stderr));
    ensure!(
        output.status.success(),
        "`{}` failed ({}): {}",
        name.display(),
        output.status,
        stderr.trim()
    );
    Ok(output.stdout)
}

pub fn send_signal(pid: u32, signal: Signal) -> Result<()> {
    Ok(rustix::process::kill_process(convert_pid(pid)?, signal)?)
}

/// Makes every file write of process `pid` fail, or lifts that limit.
pub fn set_writes_failing(pid: u32, is_failing: bool) -> Result<()> {
    let own = rustix::process::getrlimit(Resource::Fsize);
    let limit = Rlimit { current: if is_failing { Some(0) } else { own.current }, ..own };
    Ok(rustix::process::prlimit(Some(convert_pid(pid)?), Resource::Fsize, limit).map(drop)?)
}

/// Returns the highest resident memory that process `pid` has had, in bytes.
pub fn read_peak_memory(pid: u32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?;
    Some(value.trim().strip_suffix(" kB")?.parse::<u64>().ok()? * 1024)
}

fn convert_pid(pid: u32) -> Result<Pid> {
    i32::try_from(pid).ok().and_then(Pid::from_raw).with_context(|| format!("pid={pid} is invalid"))
}
