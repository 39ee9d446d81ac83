//! Applies faults to a host's nodes, and records when each starts and ends.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ceview_agent::{DiskImage, Host, NodeHandle};
use ceview_checker::{Event, FaultKind, HistoryWriter, NodeEvent, Timestamp};
use futures::future::{join_all, try_join_all};
use parking_lot::Mutex;
use rand::{Rng, RngExt};
use tokio::task::JoinSet;

use super::messages::{Effect, Impairment};
use super::node::LabNode;
use super::recorder::Stopwatch;
use crate::fault_window::FaultWindow;
use crate::scenario::{Direction, Disk, Links};

/// How long a node with only retired keys runs, unless it exits, before it is replaced.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(2);

pub struct FaultInjector {
    host: Host,
    history: HistoryWriter,
    seed: u64,
    /// By occurrence.
    active: Mutex<HashMap<u32, ActiveFault>>,
    /// By fault and node.
    old_disks: Mutex<HashMap<(usize, u32), DiskImage>>,
}

struct ActiveFault {
    nodes: Vec<Arc<LabNode>>,
    effect: Effect,
    windows: Vec<FaultWindow>,
    churn_tasks: JoinSet<()>,
    clones: Vec<NodeHandle>,
}

impl FaultInjector {
    pub fn new(host: Host, history: HistoryWriter, seed: u64) -> Self {
        Self { host, history, seed, active: Mutex::default(), old_disks: Mutex::default() }
    }

    pub async fn copy_disks(&self, fault: usize, nodes: &[Arc<LabNode>]) -> Result<()> {
        for node in nodes {
            let image = self.host.export_disk(&node.setup.name).await?;
            self.old_disks.lock().insert((fault, node.setup.index), image);
        }
        Ok(())
    }

    pub async fn start_fault(
        &self,
        occurrence: u32,
        nodes: Vec<Arc<LabNode>>,
        effect: Effect,
    ) -> Result<()> {
        if nodes.is_empty() {
            return Ok(());
        }
        let open_window = |kind| self.open_window(kind, &nodes);
        let kinds = list_fault_kinds(&effect);
        let mut windows = Vec::from_iter(kinds.iter().copied().map(open_window));
        // Without UDP, a node's tunnels are connections to the controllers.
        let relayed =
            Vec::from_iter(nodes.iter().filter(|node| node.setup.worst_link.block_udp).cloned());
        if kinds == [FaultKind::ControlPartition] && !relayed.is_empty() {
            windows.push(self.open_window(FaultKind::NodeOffline, &relayed));
        }
        let mut churn_tasks = JoinSet::new();
        for node in &nodes {
            node.recorder.cancel_measurements();
            match effect {
                Effect::Impair(ref impairment) => {
                    node.platform.link.add_impairment(occurrence, impairment.clone())
                }
                Effect::Churn { mean_online, mean_offline } => {
                    let rng =
                        crate::plan::create_rng(self.seed, &format!("churn/{}", node.setup.name));
                    churn_tasks.spawn(run_churn(
                        node.clone(),
                        occurrence,
                        [mean_online, mean_offline],
                        rng,
                    ));
                }
                Effect::HostileProxy { behavior, latency } => {
                    node.platform.link.add_behavior(occurrence, behavior, latency)
                }
                Effect::DiskFull => node.platform.disk.lock().is_full = true,
                Effect::SlowDisk(latency) => node.platform.disk.lock().latency += latency,
                Effect::Down { .. } | Effect::Clone => {}
            }
        }
        if let Effect::Down { is_clean, .. } = effect {
            join_all(nodes.iter().map(|node| node.stop(is_clean))).await;
        }
        let clones = match effect {
            Effect::Clone => self.start_clones(occurrence, &nodes).await?,
            _ => Vec::new(),
        };
        self.active
            .lock()
            .insert(occurrence, ActiveFault { nodes, effect, windows, churn_tasks, clones });
        Ok(())
    }

    async fn start_clones(
        &self,
        occurrence: u32,
        nodes: &[Arc<LabNode>],
    ) -> Result<Vec<NodeHandle>> {
        let host =
            Host::open(&self.host.data_directory().with_extension(format!("clone-{occurrence}")))?;
        let mut clones = Vec::new();
        for node in nodes {
            host.import_disk(&node.setup.name, self.host.export_disk(&node.setup.name).await?)
                .await?;
            clones.push(node.start_clone(&host).await?);
        }
        Ok(clones)
    }

    /// Does nothing if the fault had no node on this host.
    pub async fn end_fault(
        &self,
        occurrence: u32,
        name: &str,
        generation: u64,
        replacement_tokens: &BTreeMap<u32, String>,
    ) -> Result<()> {
        let Some(mut fault) = self.active.lock().remove(&occurrence) else { return Ok(()) };
        fault.churn_tasks.shutdown().await;
        join_all(fault.clones.iter().map(NodeHandle::shut_down)).await;
        let stopwatch =
            Stopwatch { name: format!("{name}.recovery_ms").into(), started_at: Timestamp::now() };
        for node in &fault.nodes {
            node.platform.link.remove_impairment(occurrence);
            match fault.effect {
                Effect::DiskFull => node.platform.disk.lock().is_full = false,
                Effect::SlowDisk(latency) => node.platform.disk.lock().latency -= latency,
                _ => {}
            }
            if !node.platform.link.is_impaired() && !matches!(fault.effect, Effect::Churn { .. }) {
                node.recorder.measure_recovery(stopwatch.clone(), generation);
            }
        }
        if let Effect::Down { disk, fault: fault_index, .. } = fault.effect {
            if disk != Disk::Current {
                fault.windows.push(self.open_window(FaultKind::DiskRollback, &fault.nodes));
            }
            try_join_all(fault.nodes.iter().map(|node| {
                self.restart_node(
                    node,
                    disk,
                    fault_index,
                    replacement_tokens.get(&node.setup.index),
                )
            }))
            .await?;
        }
        fault.windows.iter().for_each(FaultWindow::close);
        Ok(())
    }

    fn open_window(&self, kind: FaultKind, nodes: &[Arc<LabNode>]) -> FaultWindow {
        FaultWindow::open(&self.history, kind, nodes.iter().map(|node| node.setup.index).collect())
    }

    async fn restart_node(
        &self,
        node: &Arc<LabNode>,
        disk: Disk,
        fault_index: usize,
        replacement_token: Option<&String>,
    ) -> Result<()> {
        let (index, name) = (node.setup.index, &node.setup.name);
        if disk == Disk::Old {
            let image = self.old_disks.lock().get(&(fault_index, index)).cloned();
            self.host.import_disk(name, image.context("disk_from has not happened yet")?).await?;
        }
        if let Some(token) = replacement_token {
            if disk == Disk::Old {
                let handle = node.start(&self.host).await?;
                let result =
                    tokio::time::timeout(REFUSAL_TIMEOUT, handle.wait_until_forwarding()).await;
                ensure!(!matches!(result, Ok(Ok(()))), "node {name} forwards with a retired key");
                node.stop(false).await;
            }
            *node.token.lock() = token.as_str().into();
            self.host.import_disk(name, DiskImage::default()).await?;
            self.history
                .record(Event::Node { node: index, event: NodeEvent::Started { head: None } });
        }
        node.start(&self.host).await.map(drop)
    }
}

/// Returns what `effect` exempts, in the checker's terms.
fn list_fault_kinds(effect: &Effect) -> Vec<FaultKind> {
    match effect {
        Effect::Down { .. } => vec![FaultKind::NodeDown],
        Effect::DiskFull => vec![FaultKind::DiskFailure],
        Effect::Clone => vec![FaultKind::NodeCloned],
        Effect::Impair(Impairment::Partition { direction, links }) => match (links, direction) {
            (Links::All, Direction::Both) => vec![FaultKind::NodeOffline],
            (Links::All, _) => vec![FaultKind::ControlPartition, FaultKind::NodeOffline],
            (Links::Control, _) => vec![FaultKind::ControlPartition],
            (Links::Peers, _) => vec![FaultKind::NodeOffline],
        },
        // The coordinator records the tunnel partition, because the members span hosts.
        Effect::Impair(Impairment::Isolate(_)) => vec![FaultKind::ControlPartition],
        Effect::Impair(Impairment::Degrade(_))
        | Effect::Churn { .. }
        | Effect::SlowDisk(_)
        | Effect::HostileProxy { .. } => Vec::new(),
    }
}

/// Takes `node` offline and back until the task is aborted. It starts in the stationary state.
async fn run_churn(node: Arc<LabNode>, occurrence: u32, means: [Duration; 2], mut rng: impl Rng) {
    /// Ends the outage, also when the task is aborted.
    struct Outage<'a>(&'a LabNode, u32, FaultWindow);

    impl Drop for Outage<'_> {
        fn drop(&mut self) {
            self.0.platform.link.remove_impairment(self.1);
            self.2.close();
        }
    }

    let mut is_offline = rng.random_bool(means[1].div_duration_f64(means[0] + means[1]));
    loop {
        let _outage = is_offline.then(|| {
            let window =
                FaultWindow::open(&node.history, FaultKind::NodeOffline, vec![node.setup.index]);
            let partition = Impairment::Partition { direction: Direction::Both, links: Links::All };
            node.platform.link.add_impairment(occurrence, partition);
            Outage(&node, occurrence, window)
        });
        let exponential_factor = -(1.0 - rng.random::<f64>()).ln();
        tokio::time::sleep(means[usize::from(is_offline)].mul_f64(exponential_factor)).await;
        is_offline = !is_offline;
    }
}
