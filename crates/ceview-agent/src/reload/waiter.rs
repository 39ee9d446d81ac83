//! Keeps the process ID that a supervisor knows, after a reload has replaced the agent.
//!
//! The first process becomes a waiter, which holds no key. It shares a socket pair with whichever process
//! runs the node. That one stops when the waiter shuts its end down or dies, and writes its exit status.

use std::io::{self, IsTerminal, Read, Write};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, IntoRawFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicI32, Ordering};

use rustix::process::{WaitOptions, wait};

/// The subcommand by which the agent's program runs [`wait_for_agent`].
pub const WAIT_COMMAND: &str = "wait-for-agent";

/// The waiter's end of the socket pair.
static SOCKET: AtomicI32 = AtomicI32::new(-1);

/// The agent's end of the socket pair.
pub struct WaiterLink(UnixStream);

impl WaiterLink {
    pub fn new(socket: UnixStream) -> Self {
        Self(socket)
    }

    pub async fn wait_for_stop_request(&self) -> io::Result<()> {
        self.0.set_nonblocking(true)?;
        let mut socket = tokio::net::UnixStream::from_std(self.0.try_clone()?)?;
        let _ = tokio::io::AsyncReadExt::read_u8(&mut socket).await;
        Ok(())
    }

    /// The socket stays open until the process has ended.
    pub fn report_exit(mut self, is_success: bool) {
        let _ = self.0.write_all(&[u8::from(!is_success)]);
        let _ = self.0.into_raw_fd();
    }
}

impl AsFd for WaiterLink {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

impl From<WaiterLink> for OwnedFd {
    fn from(link: WaiterLink) -> Self {
        link.0.into()
    }
}

pub(super) extern "C" fn request_stop(_signal: libc::c_int) {
    // SAFETY: `shutdown` is async-signal-safe, and takes any number.
    unsafe { libc::shutdown(SOCKET.load(Ordering::Relaxed), libc::SHUT_WR) };
}

/// Makes SIGINT and SIGTERM stop the agent at the other end of `socket`, which has to stay open.
pub(super) fn forward_signals(socket: &impl AsRawFd) {
    SOCKET.store(socket.as_raw_fd(), Ordering::Relaxed);
    for signal in [libc::SIGINT, libc::SIGTERM] {
        // SAFETY: the handler makes one async-signal-safe call.
        unsafe { libc::signal(signal, request_stop as *const () as libc::sighandler_t) };
    }
}

/// A signal that arrives between `exec` and the waiter's handlers has to wait for them.
pub(super) fn set_signals_blocked(is_blocked: bool) -> io::Result<()> {
    let action = if is_blocked { libc::SIG_BLOCK } else { libc::SIG_UNBLOCK };
    // SAFETY: `signals` is initialized before its use, and outlives the calls.
    let error_number = unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigemptyset(&mut signals);
        for signal in [libc::SIGINT, libc::SIGTERM, libc::SIGHUP] {
            libc::sigaddset(&mut signals, signal);
        }
        libc::pthread_sigmask(action, &signals, std::ptr::null_mut())
    };
    if error_number == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(error_number)) }
}

/// Returns the result of the agent at the other end of the standard input, once that has ended.
pub fn wait_for_agent() -> anyhow::Result<()> {
    let mut socket = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
    anyhow::ensure!(socket.peer_addr().is_ok(), "only a reloaded agent can run `{WAIT_COMMAND}`");
    forward_signals(&socket);
    let _ = rustix::thread::set_name(c"ceview-waiter");
    // SAFETY: ignoring a signal installs no handler.
    unsafe {
        // The kernel then reaps the children, which in a container include every orphan.
        libc::signal(libc::SIGCHLD, libc::SIG_IGN);
        if !io::stderr().is_terminal() {
            libc::signal(libc::SIGHUP, libc::SIG_IGN);
        }
    }
    set_signals_blocked(false)?;
    while let Ok(Some(_)) = wait(WaitOptions::NOHANG) {}
    let mut statuses = Vec::new();
    socket.read_to_end(&mut statuses)?;
    if std::process::id() == 1 {
        // The end of a container would also end the process that delivers unread streams.
        while wait(WaitOptions::empty()).err() != Some(rustix::io::Errno::CHILD) {}
    }
    match statuses.last() {
        Some(0) => Ok(()),
        Some(_) => anyhow::bail!("the agent has failed"),
        None => anyhow::bail!("the agent has crashed or was killed"),
    }
}
