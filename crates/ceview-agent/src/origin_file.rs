//! Stores a node's [`OriginLog`], from which its next run learns which end opened each flow.
//!
//! No packet waits for a write, and none is synced: the machine's flows end with its page cache.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::task::{Context, Poll};
use std::time::{Duration, Instant, SystemTime};

use ceview_tunnel::{OriginLog, OriginWrite};
use futures::future::BoxFuture;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use crate::log_limit::log_limited;

/// Lets one write cover a burst of new flows.
const WRITE_INTERVAL: Duration = Duration::from_millis(10);
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

enum WriteState {
    Idle,
    Writing(BoxFuture<'static, io::Result<()>>),
    Failed(BoxFuture<'static, ()>),
}

pub struct OriginFile {
    path: PathBuf,
    state: WriteState,
    written_at: Option<Instant>,
}

impl OriginFile {
    pub fn new(data_directory: &Path, node_name: &str) -> Self {
        Self {
            path: data_directory.join(format!("{node_name}.flows")),
            state: WriteState::Idle,
            written_at: None,
        }
    }

    /// Returns the log, and the time since its last write. Fails for a file that is not writable,
    /// because that may lack the flows of the last run.
    pub fn read_log(&self) -> impl Future<Output = io::Result<(Vec<u8>, Duration)>> + use<> {
        let path = self.path.clone();
        let read = spawn_blocking(move || {
            let mut bytes = Vec::new();
            let mut file = File::options().read(true).write(true).open(path)?;
            file.read_to_end(&mut bytes)?;
            Ok((bytes, file.metadata()?.modified()?.elapsed().unwrap_or_default()))
        });
        async { read.await? }
    }

    pub fn is_writing(&self) -> bool {
        matches!(self.state, WriteState::Writing(_))
    }

    /// Stores the changes of `log`, one write at a time.
    pub fn poll_writes(&mut self, context: &mut Context<'_>, log: &mut OriginLog, now: Instant) {
        loop {
            self.state = match &mut self.state {
                WriteState::Idle => {
                    let is_touch_due = log.has_datagram_flows
                        && self.written_at.is_some_and(|it| now >= it + OriginLog::TOUCH_INTERVAL);
                    let touch = is_touch_due.then(|| OriginWrite::Append(Vec::new()));
                    let Some(write) = log.take_write().or(touch) else { return };
                    self.written_at = Some(now);
                    let path = self.path.clone();
                    WriteState::Writing(Box::pin(async {
                        spawn_blocking(move || write_or_remove(&path, write)).await??;
                        sleep(WRITE_INTERVAL).await;
                        Ok(())
                    }))
                }
                WriteState::Writing(write) => match write.as_mut().poll(context) {
                    Poll::Pending => return,
                    Poll::Ready(Ok(())) => WriteState::Idle,
                    Poll::Ready(Err(error)) => {
                        let path = self.path.display();
                        log_limited!(debug, %path, %error, "cannot store the flows' directions");
                        log.handle_write_failure();
                        WriteState::Failed(Box::pin(sleep(RETRY_INTERVAL)))
                    }
                },
                WriteState::Failed(delay) => match delay.as_mut().poll(context) {
                    Poll::Pending => return,
                    Poll::Ready(()) => WriteState::Idle,
                },
            };
        }
    }
}

/// Removes the file at `path` if `write` fails, so that the next run does not take it for complete.
fn write_or_remove(path: &Path, write: OriginWrite) -> io::Result<()> {
    let temporary_path = path.with_extension("flows-new");
    let result = match write {
        OriginWrite::Append(bytes) if bytes.is_empty() => {
            File::open(path).and_then(|file| file.set_modified(SystemTime::now()))
        }
        OriginWrite::Append(bytes) => {
            File::options().append(true).open(path).and_then(|mut file| file.write_all(&bytes))
        }
        OriginWrite::Replace(bytes) => {
            (File::options().write(true).create(true).truncate(true).mode(0o600))
                .custom_flags(libc::O_NOFOLLOW)
                .open(&temporary_path)
                .and_then(|mut file| {
                    ceview_proto::inherit_file_owner(&file, path).ok();
                    file.write_all(&bytes)
                })
                .and_then(|()| fs::rename(&temporary_path, path))
        }
    };
    result.inspect_err(|_| drop([path, &temporary_path].map(fs::remove_file)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn steady_flow_renews_the_time_of_the_log() {
        for has_datagram_flows in [false, true] {
            let directory = tempfile::tempdir().unwrap();
            let mut file = OriginFile::new(directory.path(), "node");
            let (mut log, start) = (OriginLog::new(Default::default()), Instant::now());
            log.has_datagram_flows = has_datagram_flows;
            for now in [start, start + OriginLog::TOUCH_INTERVAL] {
                std::future::poll_fn(|context| {
                    file.poll_writes(context, &mut log, now);
                    if file.is_writing() { Poll::Pending } else { Poll::Ready(()) }
                })
                .await;
                if now == start {
                    File::open(&file.path).unwrap().set_modified(SystemTime::UNIX_EPOCH).unwrap();
                }
            }
            let (_, age) = file.read_log().await.unwrap();
            assert_eq!(age < OriginLog::TOUCH_INTERVAL, has_datagram_flows, "age={age:?}");
        }
    }

    #[tokio::test]
    async fn failed_write_leaves_no_incomplete_log() {
        let directory = tempfile::tempdir().unwrap();
        let file = OriginFile::new(directory.path(), "node");
        write_or_remove(&file.path, OriginWrite::Replace(vec![1])).unwrap();
        write_or_remove(&file.path, OriginWrite::Append(vec![2])).unwrap();
        let hour = Duration::from_secs(3600);
        File::open(&file.path).unwrap().set_modified(SystemTime::now() - hour).unwrap();
        let (bytes, age) = file.read_log().await.unwrap();
        assert!(bytes == [1, 2] && age >= hour, "bytes={bytes:?} age={age:?}");
        fs::create_dir(directory.path().join("node.flows-new")).unwrap();
        write_or_remove(&file.path, OriginWrite::Replace(vec![3])).unwrap_err();
        write_or_remove(&file.path, OriginWrite::Append(vec![4])).unwrap_err();
        file.read_log().await.unwrap_err();
    }
}
