//! Starts another process with the command line of this one.

use std::ffi::{CStr, OsStr, OsString};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Context;
use clap::ValueEnum;

/// A release without reloads refuses this option, and so ends before it has any effect.
const OPTION_PREFIX: &str = "--inherit=";
/// Keeps the path of the first process, because a later one can start through another path.
const PATH_VARIABLE: &str = "CEVIEW_RELOAD_PROGRAM";
/// The program of this process, even if its file was replaced.
const OWN_PROGRAM: &str = "/proc/self/exe";

/// What the standard input of an agent is connected to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum InheritedSocket {
    Predecessor,
    Waiter,
}

impl InheritedSocket {
    /// Takes the socket, and leaves `/dev/null` as the standard input.
    pub(crate) fn take_socket(self) -> anyhow::Result<UnixStream> {
        let socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        socket.peer_addr().context("only a running agent can pass --inherit")?;
        let null = std::fs::File::open("/dev/null").or_else(|_| std::fs::File::open("/"))?;
        // SAFETY: both descriptors are open, and nothing owns the standard input.
        nix::errno::Errno::result(unsafe {
            libc::dup2(std::os::fd::AsRawFd::as_raw_fd(&null), 0)
        })?;
        Ok(socket)
    }
}

pub struct Program {
    /// Where the first process was started from. Symbolic links in it are followed at each reload.
    pub path: PathBuf,
}

impl Program {
    pub fn find_installed() -> io::Result<Self> {
        if let Some(path) = std::env::var_os(PATH_VARIABLE) {
            // A start through `OWN_PROGRAM` has named the process `exe`.
            let _ = rustix::thread::set_name(c"ceview");
            return Ok(Self { path: path.into() });
        }
        // SAFETY: the entry is null, or a C string that the kernel has put on the initial stack.
        let path = unsafe {
            let pointer = libc::getauxval(libc::AT_EXECFN) as *const libc::c_char;
            (!pointer.is_null()).then(|| CStr::from_ptr(pointer))
        };
        let path = path.map(|it| Path::new(OsStr::from_bytes(it.to_bytes())));
        Ok(Self { path: path.map_or_else(std::env::current_exe, std::path::absolute)? })
    }

    /// Returns the command that runs the installed program as the successor on `channel`.
    pub fn build_successor_command(&self, channel: OwnedFd) -> Command {
        self.build_command(&self.path, Some((InheritedSocket::Predecessor, channel)))
    }

    /// Returns the command that starts this process's own program again, from the disk's state.
    pub fn build_restart_command(&self, waiter: Option<OwnedFd>) -> Command {
        self.build_command(OWN_PROGRAM.as_ref(), waiter.map(|it| (InheritedSocket::Waiter, it)))
    }

    /// Returns the command that runs [`super::wait_for_agent`] on `socket`.
    pub fn build_wait_command(&self, socket: OwnedFd) -> Command {
        let mut command = Command::new(OWN_PROGRAM);
        command.arg0(&self.path).arg(super::WAIT_COMMAND).stdin(socket);
        // SAFETY: the closure makes only async-signal-safe calls.
        unsafe { command.pre_exec(|| super::waiter::set_signals_blocked(true)) };
        command
    }

    fn build_command(&self, path: &Path, socket: Option<(InheritedSocket, OwnedFd)>) -> Command {
        let is_kept =
            |argument: &OsString| !argument.as_bytes().starts_with(OPTION_PREFIX.as_bytes());
        let mut command = Command::new(path);
        command.arg0(&self.path).args(std::env::args_os().skip(1).filter(is_kept));
        command.env(PATH_VARIABLE, &self.path);
        if let Some((kind, socket)) = socket {
            let value = kind.to_possible_value().expect("no variant is skipped");
            command.arg(format!("{OPTION_PREFIX}{}", value.get_name())).stdin(socket);
        }
        command
    }
}
