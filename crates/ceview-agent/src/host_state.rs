//! What the nodes of one process share.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::{InstanceId, LockId};
use parking_lot::Mutex;
use smol_str::SmolStr;
use tokio::sync::mpsc;

use crate::command::Command;
use crate::control::Dialer;
use crate::reload::InheritedNode;
use crate::scheduler::Scheduler;
use crate::store::Store;

/// A host logs at most this many warnings in each interval, however many nodes share a problem.
const MAX_WARNING_COUNT: usize = 8;
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

pub(crate) struct HostState {
    pub store: Store,
    pub scheduler: Scheduler,
    /// Without one, jobs share the queues and the workers of the nodes.
    pub job_scheduler: Option<Scheduler>,
    /// Whether a job can run beside the node that started it.
    pub is_parallel: bool,
    pub dialer: Arc<Dialer>,
    pub data_directory: PathBuf,
    pub instance: InstanceId,
    /// `instance` ends with this boot.
    pub lacks_hardware_id: bool,
    pub lock_id: LockId,
    /// The names that may have state in `store`. Other nodes start without waiting for it.
    pub stored_names: Mutex<HashSet<SmolStr>>,
    /// With the command queue of each node that has a task.
    pub running_names: Mutex<HashMap<SmolStr, Option<mpsc::WeakSender<Command>>>>,
    /// The nodes of the predecessor that this process has not started.
    pub inherited_nodes: Mutex<HashMap<SmolStr, Box<InheritedNode>>>,
    /// The start of the current interval, and the warnings in it.
    pub warnings: Mutex<(Instant, usize)>,
    /// Empty once a successor has the directory.
    pub locked_files: Mutex<Vec<File>>,
}

impl HostState {
    pub fn get_job_scheduler(&self) -> &Scheduler {
        self.job_scheduler.as_ref().unwrap_or(&self.scheduler)
    }

    /// Returns whether the next problem is logged as a warning, and counts it.
    pub fn should_warn(&self) -> bool {
        let mut warnings = self.warnings.lock();
        if warnings.0.elapsed() > WARNING_INTERVAL {
            *warnings = (Instant::now(), 0);
        }
        warnings.1 += 1;
        warnings.1 <= MAX_WARNING_COUNT
    }
}
