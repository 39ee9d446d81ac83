//! Stores which services a node has used, so that a dry run knows them after a restart or a power loss
//! (`journal/live-impact.md`).

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::task::Context;
use std::time::{Duration, Instant, SystemTime};

use ceview_model::encoding::Encoding;
use ceview_model::{InstanceId, NodeId, ServiceUse, UsageQuery, UsageReport};
use ceview_node::Node;
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::task::{JoinHandle, spawn_blocking};

use crate::log_limit::log_limited;

const FORMAT_VERSION: u32 = 1;
/// How often the uses are compared with the file. Each use adds [`CHECK_DELAY_PER_USE`], for a hub.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const CHECK_DELAY_PER_USE: Duration = Duration::from_millis(1);
/// A service that stays in use is written again only after this time, which spares flash memory.
const MAX_STALENESS_S: u64 = 900;
/// Ages are whole seconds, so two readings of one time differ by up to this much.
const ROUNDING_S: u64 = 2;

type UseKey = (NodeId, bool, u8, u16);

/// Node IDs mean nothing to another enrollment or epoch, and the uses nothing to a copy of the disk.
type Owner = (NodeId, u64, InstanceId);

#[derive(Serialize, Deserialize)]
struct StoredUsage {
    version: u32,
    owner: Owner,
    unix_s: u64,
    /// Written at a clean stop, so no use is later than its stored time.
    is_final: bool,
    report: UsageReport,
}

/// What the file has, as Unix times.
struct FileContent {
    owner: Owner,
    complete_from_s: u64,
    last_uses_s: HashMap<UseKey, u64>,
}

pub struct UsageFile {
    path: PathBuf,
    /// `None` before the first write of this run, and after a failed one.
    content: Option<FileContent>,
    write: Option<JoinHandle<io::Result<()>>>,
    next_check_at: Instant,
    /// The node is stopping, and the last export has been requested.
    is_closing: bool,
    is_closed: bool,
}

fn get_unix_s() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs()
}

fn get_owner(node: &Node) -> Option<Owner> {
    let view = node.client().view()?;
    Some((view.local.id, view.head.epoch, node.client().instance()))
}

fn get_key(usage: &ServiceUse) -> UseKey {
    (usage.peer, usage.is_inbound, usage.protocol, usage.port)
}

impl StoredUsage {
    fn to_content(&self) -> FileContent {
        let to_entry = |it: &ServiceUse| (get_key(it), self.unix_s.saturating_sub(it.age_s.into()));
        FileContent {
            owner: self.owner,
            complete_from_s: self.unix_s.saturating_sub(self.report.coverage.as_secs()),
            last_uses_s: self.report.uses.iter().map(to_entry).collect(),
        }
    }

    /// Returns the report as of `unix_s`. A clock that has gone back makes each use recent, and adds no coverage.
    fn into_report(mut self, unix_s: u64) -> UsageReport {
        let elapsed_s = unix_s.saturating_sub(self.unix_s);
        let staleness_s = if self.is_final { 0 } else { MAX_STALENESS_S };
        let ages_s = self.report.uses.iter().map(|usage| usage.age_s.into());
        if let Some(oldest_s) = ages_s.max().filter(|_| self.report.is_truncated) {
            self.report.coverage = self.report.coverage.min(Duration::from_secs(oldest_s));
        }
        self.report.coverage =
            (self.report.coverage + Duration::from_secs(elapsed_s)).min(2 * UsageQuery::MAX_AGE);
        for usage in &mut self.report.uses {
            let age_s = (u64::from(usage.age_s) + elapsed_s).saturating_sub(staleness_s);
            usage.age_s = age_s.try_into().unwrap_or(u32::MAX);
        }
        self.report
    }
}

impl FileContent {
    /// Returns whether a restart with this content would miss a use of `newer`, or claim more coverage.
    fn is_outdated_by(&self, newer: &Self) -> bool {
        let is_missing = |(key, &time_s): (&UseKey, &u64)| {
            self.last_uses_s.get(key).is_none_or(|&stored_s| time_s > stored_s + MAX_STALENESS_S)
        };
        self.owner != newer.owner
            || self.complete_from_s.abs_diff(newer.complete_from_s) > ROUNDING_S
            || newer.last_uses_s.iter().any(is_missing)
    }
}

impl UsageFile {
    pub fn new(data_directory: &Path, node_name: &str) -> Self {
        Self {
            path: data_directory.join(format!("{node_name}.usage")),
            content: None,
            write: None,
            next_check_at: Instant::now(),
            is_closing: false,
            is_closed: false,
        }
    }

    /// Gives `node` what its last run has stored. A file that cannot be read counts as absent.
    pub async fn restore_usage(&self, node: &mut Node) {
        let path = self.path.clone();
        let bytes = spawn_blocking(|| fs::read(path)).await.ok().and_then(Result::ok);
        let stored = bytes.and_then(|bytes| Encoding::V2.decode::<StoredUsage>(&bytes).ok());
        let is_own =
            |it: &StoredUsage| (it.version, Some(it.owner)) == (FORMAT_VERSION, get_owner(node));
        if let Some(stored) = stored.filter(is_own) {
            node.restore_usage(&stored.into_report(get_unix_s()), Instant::now());
        }
    }

    /// Lets a write of the process that a reload has replaced end first.
    pub fn delay_first_write(&mut self) {
        self.next_check_at += CHECK_INTERVAL;
    }

    /// Returns whether the write that a stop needs has ended.
    pub fn is_closed(&self) -> bool {
        self.is_closed && self.write.is_none()
    }

    /// Writes the uses of `node` if the file lacks one, and for the last time if it `is_stopping`. It needs no
    /// timer, because packets and heartbeats cause the calls.
    pub fn poll_writes(
        &mut self,
        context: &mut Context<'_>,
        node: &mut Node,
        now: Instant,
        is_stopping: bool,
    ) {
        loop {
            if let Some(write) = &mut self.write {
                let std::task::Poll::Ready(result) = write.poll_unpin(context) else { return };
                self.write = None;
                if let Err(error) = result.unwrap_or_else(|error| Err(error.into())) {
                    let path = self.path.display();
                    log_limited!(debug, %path, %error, "cannot store the usage record");
                    self.content = None;
                }
            }
            if is_stopping && !self.is_closing || !is_stopping && now >= self.next_check_at {
                (self.is_closing, self.next_check_at) = (is_stopping, now + CHECK_INTERVAL);
                node.start_usage_export(now);
            }
            self.is_closed |= is_stopping && get_owner(node).is_none();
            let Some((report, owner)) =
                node.poll_usage_export().and_then(|it| Some((it, get_owner(node)?)))
            else {
                return;
            };
            self.next_check_at += CHECK_DELAY_PER_USE * report.uses.len() as u32;
            let (unix_s, is_final) = (get_unix_s(), is_stopping);
            let stored = StoredUsage { version: FORMAT_VERSION, owner, unix_s, is_final, report };
            let content = stored.to_content();
            self.is_closed = is_stopping;
            if !is_stopping && self.content.as_ref().is_some_and(|it| !it.is_outdated_by(&content))
            {
                return;
            }
            let path = self.path.clone();
            self.content = Some(content);
            self.write = Some(spawn_blocking(move || write_file(&path, &stored)));
        }
    }
}

/// A failed write removes the file, which would otherwise claim to have every use.
fn write_file(path: &Path, stored: &StoredUsage) -> io::Result<()> {
    let temporary_path = path.with_extension("usage-new");
    let replace_file = || {
        let mut options = File::options();
        options.mode(0o600).custom_flags(libc::O_NOFOLLOW).write(true).create(true).truncate(true);
        let mut file = options.open(&temporary_path)?;
        crate::data_file::inherit_owner(&file, path);
        file.write_all(&Encoding::V2.encode(stored))?;
        file.sync_data()?;
        fs::rename(&temporary_path, path)?;
        File::open(path.parent().unwrap_or(path))?.sync_all()
    };
    replace_file()
        .inspect_err(|_| [path, &temporary_path].iter().for_each(|it| drop(fs::remove_file(it))))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_S: u64 = 3600;

    /// Has one use, `age_s` before `unix_s`, and is complete from 0.
    fn build_stored(unix_s: u64, port: u16, age_s: u32) -> StoredUsage {
        let usage = ServiceUse {
            peer: NodeId(1),
            is_inbound: true,
            protocol: 6,
            port,
            open_count: 0,
            age_s,
        };
        let coverage = Duration::from_secs(unix_s);
        let report = UsageReport { coverage, uses: vec![usage], ..UsageReport::default() };
        let owner = (NodeId(0), 0, InstanceId(0));
        StoredUsage { version: FORMAT_VERSION, owner, unix_s, is_final: false, report }
    }

    #[test]
    fn only_a_new_service_or_a_much_later_use_is_written() {
        let content = build_stored(HOUR_S, 22, 0).to_content();
        for (delay_s, port, age_s, is_outdated) in
            [(60, 22, 0, false), (HOUR_S, 22, 3600, false), (1000, 22, 0, true), (1, 23, 0, true)]
        {
            let newer = build_stored(HOUR_S + delay_s, port, age_s).to_content();
            assert_eq!(
                content.is_outdated_by(&newer),
                is_outdated,
                "delay_s={delay_s} port={port}"
            );
        }
    }

    #[test]
    fn a_restored_use_is_never_older_than_it_can_be() {
        for (is_final, unix_s, expected) in [
            (true, 3 * HOUR_S, (HOUR_S + 10, 3 * HOUR_S)),
            (false, 3 * HOUR_S, (HOUR_S + 10 - MAX_STALENESS_S, 3 * HOUR_S)),
            (true, 0, (10, 2 * HOUR_S)),
        ] {
            let report =
                StoredUsage { is_final, ..build_stored(2 * HOUR_S, 22, 10) }.into_report(unix_s);
            assert_eq!((report.uses[0].age_s.into(), report.coverage.as_secs()), expected);
        }
    }

    #[test]
    fn a_failed_write_removes_the_outdated_file() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.usage");
        write_file(&path, &build_stored(1, 22, 0)).unwrap();
        fs::create_dir(path.with_extension("usage-new")).unwrap();
        write_file(&path, &build_stored(2, 23, 0)).unwrap_err();
        assert!(!path.exists());
    }
}
