//! Stores a node's connection-tracking table, with which its next run continues the flows.
//!
//! No packet waits for a write, and none is synced: the machine's flows end with its page cache.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::task::{Context, Poll};
use std::time::{Duration, Instant, SystemTime};

use ceview_node::{Node, Now};
use ceview_tunnel::{FlowWrite, Output, StoredFlows};
use futures::future::BoxFuture;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::clock::get_flow_clock;
use crate::log_limit::log_limited;

/// Lets one write cover a burst of new flows.
const WRITE_INTERVAL: Duration = Duration::from_millis(10);
/// The peers keep the records while a write takes longer.
const WRITE_TIMEOUT: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

enum WriteState {
    Idle,
    /// `timeout_at` is `None` once the node has been told of the timeout.
    Writing {
        write: BoxFuture<'static, io::Result<()>>,
        timeout_at: Option<Instant>,
    },
    /// No write starts until the future is ready.
    Blocked(BoxFuture<'static, ()>),
}

pub struct FlowFile {
    path: PathBuf,
    state: WriteState,
}

impl FlowFile {
    pub fn new(data_directory: &Path, node_name: &str) -> Self {
        Self { path: data_directory.join(format!("{node_name}.flows")), state: WriteState::Idle }
    }

    /// Returns what the last run has stored. A file that cannot be read counts as empty.
    pub fn read_flows(&self) -> impl Future<Output = StoredFlows> + use<> {
        let path = self.path.clone();
        let read = spawn_blocking(move || {
            let to_unix_time =
                |time: SystemTime| time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
            let (mut file, mut bytes) = (File::open(path)?, Vec::new());
            file.read_to_end(&mut bytes)?;
            let modified_unix_time = to_unix_time(file.metadata()?.modified()?);
            let unix_time = to_unix_time(SystemTime::now());
            io::Result::Ok(StoredFlows { bytes, modified_unix_time, unix_time })
        });
        async { read.await.ok().and_then(Result::ok).unwrap_or_default() }
    }

    /// Starts no write while the predecessor of this process may have one in progress.
    pub fn wait_for_release(&mut self) {
        self.state = WriteState::Blocked(Box::pin(crate::reload::gate::IS_RELEASED.cancelled()));
    }

    /// Returns the write in progress.
    pub fn into_write(self) -> Option<BoxFuture<'static, io::Result<()>>> {
        let WriteState::Writing { write, .. } = self.state else { return None };
        Some(write)
    }

    pub fn is_writing(&self) -> bool {
        matches!(self.state, WriteState::Writing { .. })
    }

    /// Stores the changes of the flows of `node`, one write at a time.
    pub fn poll_writes(
        &mut self,
        context: &mut Context<'_>,
        node: &mut Node,
        now: Now,
        output: &mut Output,
    ) {
        loop {
            self.state = match &mut self.state {
                WriteState::Idle => {
                    let Some(write) = node.take_flow_write(get_flow_clock(), now.instant) else {
                        return;
                    };
                    let path = self.path.clone();
                    let write = Box::pin(async {
                        spawn_blocking(move || write_file(&path, write)).await??;
                        sleep(WRITE_INTERVAL).await;
                        Ok(())
                    });
                    WriteState::Writing { write, timeout_at: Some(now.instant + WRITE_TIMEOUT) }
                }
                WriteState::Writing { write, timeout_at } => match write.as_mut().poll(context) {
                    Poll::Pending => {
                        if timeout_at.take_if(|it| *it <= now.instant).is_some() {
                            node.set_flows_stored(false, now, output);
                        }
                        return;
                    }
                    Poll::Ready(Ok(())) => {
                        node.set_flows_stored(true, now, output);
                        WriteState::Idle
                    }
                    Poll::Ready(Err(error)) => {
                        let path = self.path.display();
                        log_limited!(debug, %path, %error, "cannot store the flows");
                        node.set_flows_stored(false, now, output);
                        WriteState::Blocked(Box::pin(sleep(RETRY_INTERVAL)))
                    }
                },
                WriteState::Blocked(delay) => match delay.as_mut().poll(context) {
                    Poll::Pending => return,
                    Poll::Ready(()) => WriteState::Idle,
                },
            };
        }
    }
}

/// A failed write leaves the earlier records, each of which is valid until its own expiry.
fn write_file(path: &Path, write: FlowWrite) -> io::Result<()> {
    let mut options = File::options();
    options.mode(0o600).custom_flags(libc::O_NOFOLLOW);
    match write {
        FlowWrite::Append(bytes) => options.append(true).open(path)?.write_all(&bytes),
        FlowWrite::Replace(bytes) => {
            let temporary_path = path.with_extension("flows-new");
            let mut file = options.write(true).create(true).truncate(true).open(&temporary_path)?;
            crate::data_file::inherit_owner(&file, path);
            (file.write_all(&bytes).and_then(|()| fs::rename(&temporary_path, path)))
                .inspect_err(|_| drop(fs::remove_file(&temporary_path)))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn failed_replacement_keeps_the_earlier_records() {
        let directory = tempfile::tempdir().unwrap();
        let file = FlowFile::new(directory.path(), "node");
        assert!(file.read_flows().await.bytes.is_empty());
        write_file(&file.path, FlowWrite::Replace(vec![1])).unwrap();
        write_file(&file.path, FlowWrite::Append(vec![2])).unwrap();
        let hour = Duration::from_secs(3600);
        File::open(&file.path).unwrap().set_modified(SystemTime::now() - hour).unwrap();
        fs::create_dir(directory.path().join("node.flows-new")).unwrap();
        write_file(&file.path, FlowWrite::Replace(vec![3])).unwrap_err();
        let stored = file.read_flows().await;
        assert_eq!(stored.bytes, [1, 2]);
        assert!(stored.unix_time - stored.modified_unix_time >= hour, "stored={stored:?}");
    }
}
