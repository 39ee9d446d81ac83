//! A host process: embeds the agent, runs a share of the nodes with their traffic, and writes one
//! history file. It takes requests on stdin, and exits when that closes.

mod control_only;
mod datagram_flow;
mod datagrams;
mod diagnosis;
mod emulation;
mod faults;
pub mod messages;
mod node;
mod probe;
mod recorder;
mod streams;

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use ceview_agent::Host;
use ceview_checker::{Event, HistoryWriter, Timestamp};
use futures::future::try_join_all;

use control_only::ControlOnlyHost;
use emulation::Underlay;
use faults::FaultInjector;
use messages::{HostRequest, HostSetup, OutgoingFlow, Tally};
use node::LabNode;
use recorder::Stopwatch;

/// A process gets one kind of node.
#[derive(Default)]
struct HostState {
    agents: OnceLock<HostProcess>,
    control_only: OnceLock<ControlOnlyHost>,
}

pub async fn serve_host() -> Result<()> {
    let state = Arc::<HostState>::default();
    crate::rpc::serve(
        tokio::io::stdin(),
        tokio::io::stdout(),
        state,
        async |state, request| match (request, state.control_only.get()) {
            (HostRequest::Start(setup), _) => {
                let (host, process) = HostProcess::create(setup)?;
                state.agents.get_or_init(|| process).enroll_nodes(&host).await
            }
            (HostRequest::StartControlOnly(setup), _) => {
                let host = ControlOnlyHost::start(setup)?;
                state.control_only.get_or_init(|| host).wait_until_enrolled().await
            }
            (request, Some(host)) => host.handle_request(request),
            (
                HostRequest::ReadUsage | HostRequest::DiagnoseNodes | HostRequest::ListFinishes(_),
                None,
            ) if state.agents.get().is_none() => Ok(Tally::default()),
            (request, None) => {
                let process = state.agents.get().context("the host has not been started")?;
                process.handle_request(request).await
            }
        },
    )
    .await
}

struct HostProcess {
    history: HistoryWriter,
    seed: u64,
    is_resumed: bool,
    nodes: BTreeMap<u32, Arc<LabNode>>,
    faults: FaultInjector,
    underlay: Arc<Underlay>,
    is_traffic_stopped: Arc<AtomicBool>,
}

impl HostProcess {
    fn create(setup: HostSetup) -> Result<(Host, Self)> {
        let underlay = Underlay::create(setup.underlay)?;
        let (history, host) = (underlay.history.clone(), Host::open(&setup.data_directory)?);
        let is_traffic_stopped = Arc::<AtomicBool>::default();
        let create_node =
            |setup| Arc::new(LabNode::new(setup, underlay.clone(), is_traffic_stopped.clone()));
        let process = Self {
            nodes: setup.nodes.into_iter().map(|node| (node.index, create_node(node))).collect(),
            faults: FaultInjector::new(host.clone(), history.clone(), setup.seed),
            seed: setup.seed,
            is_resumed: setup.is_resumed,
            is_traffic_stopped,
            underlay,
            history,
        };
        Ok((host, process))
    }

    async fn enroll_nodes(&self, host: &Host) -> Result<Tally> {
        let enroll = async |node: &Arc<LabNode>| {
            anyhow::Ok((node.setup.index, node.enroll(host, self.is_resumed).await?))
        };
        let addresses = try_join_all(self.nodes.values().map(enroll)).await?;
        Ok(Tally { addresses, ..Tally::default() })
    }

    async fn handle_request(&self, request: HostRequest) -> Result<Tally> {
        let mut tally = Tally::default();
        match request {
            HostRequest::Start(_) | HostRequest::StartControlOnly(_) => {}
            HostRequest::StartTraffic(flows) => self.start_traffic(flows)?,
            HostRequest::CountPending => {
                let counts =
                    self.nodes.values().map(|node| node.list_unanswered_flows().len() as u64);
                tally.unanswered_flow_count = counts.sum();
                let names =
                    self.nodes.values().flat_map(|node| node.recorder.list_open_measurements());
                tally.open_measurements = names.map(|name| name.to_string()).collect();
                let stopped = self.nodes.values().filter(|node| !node.is_forwarding());
                tally.stopped_nodes = stopped.map(|node| node.setup.index).collect();
            }
            HostRequest::DiagnoseNodes => tally = self.diagnose_waiting_nodes().await,
            HostRequest::DescribeNodes(nodes) => tally = self.describe_nodes(&nodes).await,
            HostRequest::CountControlBytes => {
                tally.control_byte_counts = self.count_control_bytes()
            }
            HostRequest::CountSessions => tally = self.count_sessions(),
            HostRequest::ListProxies => {
                let connected = self.nodes.values().filter(|node| node.get_controller().is_some());
                tally.proxy_by_node =
                    connected.map(|node| (node.setup.index, node.recorder.get_proxy())).collect();
            }
            HostRequest::CountReceivedPackets => {
                self.nodes.values().for_each(|node| node.platform.link.count_open_connections());
                tally.packet_counts = std::mem::take(&mut self.underlay.controller_packets.lock());
            }
            HostRequest::ReadUsage => {
                self.nodes.values().for_each(|node| node.platform.link.count_open_connections());
                tally.usage.traffic = *self.underlay.control_traffic.lock();
                tally.usage.agents = crate::process::read_own_usage();
            }
            HostRequest::ListFinishes(milestone) => {
                let network = &self.underlay.network;
                tally.finishes = self
                    .nodes
                    .values()
                    .filter_map(|it| it.find_finish(milestone, network))
                    .collect()
            }
            HostRequest::CopyDisks { fault, nodes } => {
                self.faults.copy_disks(fault, &self.select_nodes(&nodes)).await?
            }
            HostRequest::StartFault { occurrence, nodes, effect } => {
                self.faults.start_fault(occurrence, self.select_nodes(&nodes), effect).await?;
            }
            HostRequest::EndFault { occurrence, name, generation, replacement_tokens } => {
                self.faults.end_fault(occurrence, &name, generation, &replacement_tokens).await?;
            }
            HostRequest::BlockControllers(blocked) => {
                *self.underlay.blocked_controllers.write() = blocked
            }
            HostRequest::MeasureReconnect { name } => self.measure_reconnect(&name),
            HostRequest::StopTraffic => self.is_traffic_stopped.store(true, Ordering::Relaxed),
            HostRequest::Finish => self.history.close().context("cannot write the history")?,
        }
        Ok(tally)
    }

    fn select_nodes(&self, indexes: &[u32]) -> Vec<Arc<LabNode>> {
        indexes.iter().filter_map(|index| self.nodes.get(index).cloned()).collect()
    }

    fn start_traffic(&self, flows: Vec<OutgoingFlow>) -> Result<()> {
        let mut flows_by_source = HashMap::<_, Vec<_>>::new();
        for outgoing in flows {
            flows_by_source.entry(outgoing.flow.source).or_default().push(outgoing);
        }
        for (index, node) in &self.nodes {
            node.start_flows(flows_by_source.remove(index).unwrap_or_default(), self.is_resumed)?;
        }
        Ok(datagrams::spawn_sender(
            self.nodes.values(),
            self.seed,
            self.is_traffic_stopped.clone(),
            self.history.clone(),
        )?)
    }

    fn measure_reconnect(&self, name: &str) {
        let stopwatch =
            Stopwatch { name: format!("{name}.reconnect_ms").into(), started_at: Timestamp::now() };
        self.history.record(Event::Measurement { name: stopwatch.name.to_string(), value: 0.0 });
        for node in self.nodes.values() {
            if !node.platform.link.is_impaired() && node.with_handle(|_| ()).is_some() {
                node.recorder.measure_reconnect(&stopwatch);
            }
        }
    }

    fn count_sessions(&self) -> Tally {
        let (mut node_counts, mut tally) = (BTreeMap::<_, u64>::new(), Tally::default());
        for node in self.nodes.values() {
            tally.move_count += node.recorder.take_move_count();
            if node.setup.uplink.has_proxy && !node.recorder.has_used_proxy() {
                tally.unmoved_nodes.push(node.setup.index);
            }
            if let Some(controller) = node.get_controller() {
                *node_counts.entry(controller).or_default() += 1;
            }
        }
        Tally { node_counts: node_counts.into_iter().collect(), ..tally }
    }

    fn count_control_bytes(&self) -> Vec<u64> {
        let metered = self.nodes.values().filter(|node| node.setup.is_metered);
        metered.map(|node| node.platform.link.take_control_byte_count()).collect()
    }
}
