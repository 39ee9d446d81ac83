//! Delivers complete streams to slow local readers after the agent has stopped.
//!
//! A second process does that, so that a supervisor can restart the agent at once. It gets only the
//! sockets and their bytes, and neither keys nor the lock of the data directory.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::os::fd::{AsRawFd, FromRawFd, RawFd};
use std::os::unix::fs::FileTypeExt;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use futures::FutureExt;
use futures::future::join_all;
use rustix::io::{FdFlags, fcntl_setfd};
use serde::{Deserialize, Serialize};
use tokio::signal::unix::{SignalKind, signal};

use super::endpoint::{FinState, LocalStream};
use super::finish::LATE_INPUT_REASON;
use super::{Backlog, deliver_output};

/// The subcommand by which the agent's program runs [`deliver_inherited_streams`].
pub const DELIVERY_COMMAND: &str = "deliver-streams";

/// The end of an agent in a container can end all of its processes, so it waits this long for them.
const EXIT_DELAY: Duration = Duration::from_secs(5);
const EXIT_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A complete stream from the mesh, and the connection to its local reader.
pub struct UndeliveredStream {
    socket: TcpStream,
    state: StreamState,
}

#[derive(Serialize, Deserialize)]
struct StreamState {
    bytes: Vec<u8>,
    fin: FinState,
    has_lost_input: bool,
}

impl UndeliveredStream {
    pub(super) fn new(
        local: LocalStream,
        output: Backlog,
        has_lost_input: bool,
    ) -> io::Result<Self> {
        let (socket, fin) = local.into_parts()?;
        Ok(Self { socket, state: StreamState { bytes: output.into_bytes(), fin, has_lost_input } })
    }

    /// Waits for as long as the reader's socket exists. SIGKILL cannot be logged, so the SIGTERM before it is.
    async fn deliver(self) -> io::Result<()> {
        let StreamState { bytes, fin, has_lost_input } = self.state;
        let reader = self.socket.peer_addr().ok().map(tracing::field::display);
        let mut terminations = signal(SignalKind::terminate())?;
        let local = LocalStream::from_parts(self.socket, fin)?;
        let (mut output, has_lost_input) = (Backlog::from(bytes), AtomicBool::new(has_lost_input));
        let log_terminations = async {
            while terminations.recv().await.is_some() {
                tracing::warn!(
                    reader,
                    "received SIGTERM; the end of a stream is lost unless its reader takes it before SIGKILL"
                );
            }
        };
        tokio::select! {
            biased;
            () = deliver_output(&local, &mut output, true, &has_lost_input) => {}
            () = log_terminations.then(|()| std::future::pending()) => {}
        }
        if !output.is_empty() || local.has_unacknowledged_data() {
            let reason = "its connection ended before the reader took it";
            tracing::warn!(reader, %reason, "the end of a stream is lost");
        }
        if local.has_input_beyond(0) {
            tracing::warn!(reason = %LATE_INPUT_REASON, "the end of a stream is lost");
        }
        local.reset();
        Ok(())
    }
}

/// Has `streams` delivered. Call it outside a runtime, once the agent has released its ports and lock.
pub fn hand_over_streams(streams: Vec<UndeliveredStream>) -> io::Result<()> {
    if streams.is_empty() {
        return Ok(());
    }
    let stream_count = streams.len();
    let mut child = match spawn_delivery(&streams) {
        Ok(child) => child,
        Err(error) => {
            tracing::warn!(stream_count, %error, "cannot start a process; waiting for the streams' readers");
            return deliver_streams(streams);
        }
    };
    drop(streams);
    tracing::info!(stream_count, pid = child.id(), "another process delivers the unread streams");
    // The first process of a container outlasts the others. The systemd unit lets them outlast it.
    let delay = match std::env::var_os("NOTIFY_SOCKET") {
        _ if std::process::id() == 1 => Duration::MAX,
        Some(_) => Duration::ZERO,
        None => EXIT_DELAY,
    };
    let started_at = Instant::now();
    while started_at.elapsed() < delay && child.try_wait()?.is_none() {
        std::thread::sleep(EXIT_POLL_INTERVAL);
    }
    Ok(())
}

fn spawn_delivery(streams: &[UndeliveredStream]) -> io::Result<Child> {
    streams.iter().try_for_each(|stream| fcntl_setfd(&stream.socket, FdFlags::empty()))?;
    // This path also works after an upgrade has replaced the file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("ceview").arg(DELIVERY_COMMAND).env_clear().current_dir("/");
    command.stdin(Stdio::piped()).stdout(Stdio::null());
    // A supervisor can wait for the end of a pipe.
    if std::fs::metadata("/proc/self/fd/2").is_ok_and(|it| it.file_type().is_fifo()) {
        command.stderr(Stdio::null());
    }
    // The process is part of a stop that has begun, so a supervisor's SIGTERM has to leave it running.
    let ignore_termination = || {
        // SAFETY: ignoring a signal installs no handler.
        unsafe { libc::signal(libc::SIGTERM, libc::SIG_IGN) };
        Ok(())
    };
    // SAFETY: `signal` is async-signal-safe.
    let mut child = unsafe { command.pre_exec(ignore_termination) }.spawn()?;
    let states = BTreeMap::from_iter(streams.iter().map(|it| (it.socket.as_raw_fd(), &it.state)));
    let bytes = postcard::to_vec(&states).expect("a vector takes any write");
    child.stdin.take().expect("stdin is piped").write_all(&bytes)?;
    Ok(child)
}

/// Runs the process that [`hand_over_streams`] starts. Its standard input describes its sockets.
pub fn deliver_inherited_streams() -> anyhow::Result<()> {
    let mut bytes = Vec::new();
    io::stdin().read_to_end(&mut bytes)?;
    let states = postcard::from_bytes::<BTreeMap<RawFd, StreamState>>(&bytes).ok();
    let is_socket = |descriptor| {
        let target = std::fs::read_link(format!("/proc/self/fd/{descriptor}"));
        descriptor > 2 && target.is_ok_and(|it| it.to_string_lossy().starts_with("socket:"))
    };
    let Some(states) = states.filter(|it| it.keys().all(|&descriptor| is_socket(descriptor)))
    else {
        anyhow::bail!("only a stopping agent can run `{DELIVERY_COMMAND}`");
    };
    drop(bytes);
    let streams = states.into_iter().map(|(descriptor, state)| {
        // SAFETY: the descriptor is open, is listed once, and this process has opened no socket.
        UndeliveredStream { socket: unsafe { TcpStream::from_raw_fd(descriptor) }, state }
    });
    Ok(deliver_streams(streams.collect())?)
}

fn deliver_streams(streams: Vec<UndeliveredStream>) -> io::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let results = runtime.block_on(join_all(streams.into_iter().map(UndeliveredStream::deliver)));
    results.into_iter().collect()
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_reader_gets_its_stream_after_a_pause_of_hours() {
        const LENGTH: usize = 32 << 20;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut reader = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let socket = listener.accept().unwrap().0;
        socket.set_nonblocking(true).unwrap();
        let local = LocalStream::new(tokio::net::TcpStream::from_std(socket).unwrap()).unwrap();
        let stream = UndeliveredStream::new(local, vec![0; LENGTH].into(), false).unwrap();
        let delivery = tokio::spawn(stream.deliver());
        tokio::time::sleep(Duration::from_secs(2 * 3600)).await;
        tokio::time::resume();
        let read = tokio::task::spawn_blocking(move || io::copy(&mut reader, &mut io::sink()));
        assert_eq!(read.await.unwrap().unwrap(), LENGTH as u64);
        delivery.await.unwrap().unwrap();
    }
}
