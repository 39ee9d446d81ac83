//! Starts, signals and inspects child processes.

use std::ffi::OsString;
use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::time::{clock_getcpuclockid, clock_gettime};
use parking_lot::Mutex;
use rustix::process::{Pid, Resource, Rlimit, Signal, WaitId, WaitIdOptions};
use rustix::thread::CpuSet;
use tokio::process::Child;
use tokio::sync::{mpsc, oneshot};

use crate::host::messages::ProcessUsage;

/// The children that may still run. [`read_cpu_times`] removes the others.
static CHILD_PIDS: Mutex<Vec<u32>> = Mutex::new(Vec::new());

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

/// Returns a command whose process is killed when the lab ends, even by SIGKILL. Start it with
/// [`spawn_child`].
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

/// Lists the cores that this process may run on.
pub fn list_cores() -> Result<Vec<usize>> {
    let cores = rustix::thread::sched_getaffinity(None)?;
    Ok((0..CpuSet::MAX_CPU).filter(|&core| cores.is_set(core)).collect())
}

/// Confines the process of `command`, and so the size of its thread pools, to `cores`.
pub fn confine_to_cores(command: &mut tokio::process::Command, cores: &[usize]) {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    // SAFETY: the closure only makes one system call, and does not allocate or lock.
    unsafe { command.pre_exec(move || Ok(rustix::thread::sched_setaffinity(None, &set)?)) };
}

/// Spawns `command` from a thread that never exits. The kernel sends the parent-death signal when
/// the spawning thread exits, which even a tokio worker does after a `block_in_place`.
pub async fn spawn_child(mut command: tokio::process::Command) -> Result<Child> {
    type Job = Box<dyn FnOnce() + Send>;
    static JOBS: LazyLock<mpsc::Sender<Job>> = LazyLock::new(|| {
        let (sender, mut jobs) = mpsc::channel::<Job>(1);
        std::thread::spawn(move || {
            while let Some(job) = jobs.blocking_recv() {
                job();
            }
        });
        sender
    });
    let (runtime, (sender, child)) = (tokio::runtime::Handle::current(), oneshot::channel());
    let job = move || {
        let _guard = runtime.enter();
        drop(sender.send(command.spawn()));
    };
    ensure!(JOBS.send(Box::new(job)).await.is_ok(), "the thread that spawns processes has exited");
    let child = child.await??;
    CHILD_PIDS.lock().extend(child.id());
    Ok(child)
}

/// Returns the CPU time of this process and of each running child, by their PIDs.
pub fn read_cpu_times() -> Vec<(u32, Duration)> {
    let read_cpu_time = |pid: u32| {
        let clock = clock_getcpuclockid(nix::unistd::Pid::from_raw(pid as i32)).ok()?;
        Some((pid, clock_gettime(clock).ok()?.into()))
    };
    let mut cpu_times = Vec::from_iter(read_cpu_time(std::process::id()));
    CHILD_PIDS.lock().retain(|&pid| read_cpu_time(pid).inspect(|&it| cpu_times.push(it)).is_some());
    cpu_times
}

/// Runs `argv` to its end and returns its stdout.
pub async fn run_to_completion(argv: &[OsString]) -> Result<Vec<u8>> {
    let mut command = build_child_command(argv);
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let output = spawn_child(command).await?.wait_with_output().await?;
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

/// Blocks until every thread of the child `pid` has obeyed a SIGSTOP, or until it has exited.
pub fn wait_until_suspended(pid: u32) -> Result<()> {
    let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
    let id = WaitId::Pid(convert_pid(pid)?);
    Ok(rustix::io::retry_on_intr(|| rustix::process::waitid(id.clone(), options)).map(drop)?)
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

/// Returns what this process has used so far.
pub fn read_own_usage() -> ProcessUsage {
    let cpu_time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    ProcessUsage {
        cpu_time_us: Duration::try_from(cpu_time).unwrap_or_default().as_micros() as u64,
        peak_memory_bytes: read_peak_memory(std::process::id()).unwrap_or(0),
    }
}

fn convert_pid(pid: u32) -> Result<Pid> {
    i32::try_from(pid).ok().and_then(Pid::from_raw).with_context(|| format!("pid={pid} is invalid"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn child_outlives_the_thread_that_requested_it() {
        let runtime = tokio::runtime::Handle::current();
        let mut command = build_child_command(&["cat".into()]);
        command.stdin(Stdio::piped());
        let thread = std::thread::spawn(move || {
            (
                std::fs::canonicalize("/proc/thread-self").unwrap(),
                runtime.block_on(spawn_child(command)).unwrap(),
            )
        });
        let (thread_path, mut child) = thread.join().unwrap();
        // `join` can return before the kernel has sent the parent-death signal.
        while thread_path.exists() {
            std::thread::yield_now();
        }
        // `wait` closes stdin, which ends `cat`.
        assert!(child.wait().await.unwrap().success());
    }
}
