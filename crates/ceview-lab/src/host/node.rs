//! One node of a host process: its agent, which can be restarted, and the lab's state beside it.

use std::net::{Ipv4Addr, SocketAddr};
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result};
use ceview_agent::hooks::Hooks;
use ceview_agent::{Host, NodeConfig, NodeHandle};
use ceview_checker::{Event, HistoryWriter, NodeDeclaration, Timestamp};
use parking_lot::{Mutex, RwLock};

use super::datagram_flow::DatagramFlow;
use super::emulation::{EmulatedLink, EmulatedPlatform, Underlay};
use super::messages::{Milestone, NodeFinish, NodeSetup, OutgoingFlow};
use super::recorder::Recorder;
use super::streams::{self, StreamFlow, StreamNode, StreamTasks};
use crate::network::Network;
use crate::plan::Scope;

pub struct LabNode {
    pub setup: NodeSetup,
    /// Starts as the one in `setup`.
    pub token: Mutex<Arc<str>>,
    pub history: HistoryWriter,
    pub platform: Arc<EmulatedPlatform>,
    pub recorder: Arc<Recorder>,
    pub is_traffic_stopped: Arc<AtomicBool>,
    /// The flows of which this node is the source. Set when the traffic starts.
    pub datagram_flows: OnceLock<Vec<DatagramFlow>>,
    pub stream_flows: OnceLock<Vec<Arc<StreamFlow>>>,
    running: RwLock<Option<RunningAgent>>,
}

struct RunningAgent {
    handle: NodeHandle,
    streams: Option<StreamTasks>,
}

impl LabNode {
    pub fn new(
        setup: NodeSetup,
        underlay: Arc<Underlay>,
        is_traffic_stopped: Arc<AtomicBool>,
    ) -> Self {
        let history = underlay.history.clone();
        let link = Arc::new(EmulatedLink::new(setup.index, setup.uplink.clone(), underlay));
        Self {
            platform: Arc::new(EmulatedPlatform::new(link)),
            recorder: Arc::new(Recorder::new(setup.index, history.clone())),
            token: Mutex::new(setup.token.as_str().into()),
            datagram_flows: OnceLock::new(),
            stream_flows: OnceLock::new(),
            running: RwLock::default(),
            is_traffic_stopped,
            setup,
            history,
        }
    }

    /// Starts the agent from whatever its disk holds.
    pub async fn start(self: &Arc<Self>, host: &Host) -> Result<NodeHandle> {
        let setup = &self.setup;
        let mut config = NodeConfig::new(setup.name.as_str(), Some(self.token.lock().clone()));
        config.listen = setup.listen;
        config.lan_address = Some(setup.uplink.scope.encode_address(setup.index));
        config.control_proxies = setup.first_proxies.iter().map(SocketAddr::to_string).collect();
        config.is_metered = setup.is_metered;
        config.has_sparse_heartbeats = setup.has_sparse_heartbeats;
        config.control_source = Some(setup.listen.ip()).filter(|address| address.is_loopback());
        if setup.advertise != setup.listen && setup.uplink.nat.is_none() {
            config.advertise.push(setup.advertise);
        }
        config.hooks =
            Hooks { observer: Some(self.recorder.clone()), packet_handler: Some(self.clone()) };
        config.platform = self.platform.clone();
        let handle = host.start_node(config).await;
        let handle = handle.with_context(|| format!("cannot start node {}", setup.name))?;
        *self.running.write() = Some(RunningAgent { handle: handle.clone(), streams: None });
        self.start_streams()?;
        Ok(handle)
    }

    /// Starts a second agent under this node's name on `host`. It has no faults, traffic or history.
    pub async fn start_clone(&self, host: &Host) -> Result<NodeHandle> {
        let mut config = NodeConfig::new(self.setup.name.as_str(), None);
        config.listen = (self.setup.listen.ip(), 0).into();
        config.lan_address = Some(Scope::Carrier.encode_address(self.setup.index));
        config.platform = Arc::new(self.platform.create_unimpaired());
        Ok(host.start_node(config).await?)
    }

    /// Starts the agent, waits until it forwards and returns its address.
    pub async fn enroll(self: &Arc<Self>, host: &Host, is_declared: bool) -> Result<Ipv4Addr> {
        let handle = self.start(host).await?;
        handle.wait_until_forwarding().await?;
        let address = handle.wait_until_enrolled().await?.active();
        if !is_declared {
            let NodeSetup { index, name, tags, worst_link: link, .. } = &self.setup;
            self.history.record(Event::DeclareNode(Box::new(NodeDeclaration {
                node: *index,
                name: name.clone(),
                tags: tags.clone(),
                address,
                loss_rate: link.loss,
                max_delay: link.delay + link.jitter,
            })));
        }
        Ok(address)
    }

    pub async fn stop(&self, is_clean: bool) {
        let Some(running) = self.running.write().take() else { return };
        if is_clean { running.handle.shut_down().await } else { running.handle.crash().await }
    }

    /// Runs `read` on the agent, unless it is down.
    pub fn with_handle<T>(&self, read: impl FnOnce(&NodeHandle) -> T) -> Option<T> {
        self.running.read().as_ref().map(|running| read(&running.handle))
    }

    /// Returns the controller of the open session.
    pub fn get_controller(&self) -> Option<SocketAddr> {
        self.with_handle(|_| ()).and(self.recorder.get_controller())
    }

    pub fn is_forwarding(&self) -> bool {
        self.with_handle(|handle| handle.get_state().forwarding.is_ok()).unwrap_or(false)
    }

    pub fn start_flows(
        self: &Arc<Self>,
        flows: Vec<OutgoingFlow>,
        is_declared: bool,
    ) -> Result<()> {
        let (mut datagram_flows, mut stream_flows) = (Vec::new(), Vec::new());
        for outgoing in flows {
            let is_stream = outgoing.flow.protocol == crate::scenario::Protocol::Tcp;
            let source_port =
                if is_stream { 0 } else { DatagramFlow::get_source_port(datagram_flows.len()) };
            if !is_declared {
                self.history
                    .record(Event::DeclareFlow(Box::new(outgoing.flow.declare(source_port))));
            }
            if is_stream {
                stream_flows.push(Arc::new(StreamFlow::new(outgoing)));
            } else {
                datagram_flows.push(DatagramFlow::new(outgoing, &self.recorder, source_port));
            }
        }
        self.datagram_flows.get_or_init(|| datagram_flows);
        self.stream_flows.get_or_init(|| stream_flows);
        self.start_streams()
    }

    /// Iterates over the awaited flows, each with the time of its first reply.
    fn iter_awaited_flows(&self) -> impl Iterator<Item = (&OutgoingFlow, Option<&Timestamp>)> {
        let datagrams = self.datagram_flows.get().into_iter().flatten();
        let streams = self.stream_flows.get().into_iter().flatten();
        let datagrams = datagrams.map(|flow| (&flow.outgoing, flow.first_reply_at.get()));
        let streams = streams.map(|flow| (&flow.outgoing, flow.first_reply_at.get()));
        datagrams.chain(streams).filter(|(flow, _)| flow.is_awaited)
    }

    /// Lists the awaited flows that have had no reply.
    pub fn list_unanswered_flows(&self) -> Vec<&OutgoingFlow> {
        self.iter_awaited_flows().filter(|it| it.1.is_none()).map(|it| it.0).collect()
    }

    pub fn find_finish(&self, milestone: Milestone, network: &Network) -> Option<NodeFinish> {
        let time = match milestone {
            Milestone::FirstContact => {
                let times = self.iter_awaited_flows().map(|it| *it.1.unwrap_or(&Timestamp::MAX));
                times.max().filter(|&time| time < Timestamp::MAX)
            }
            _ => self.recorder.find_time_of(milestone),
        };
        Some(self.recorder.describe_finish(time?, network))
    }

    /// Starts the listeners and connections of this run of the agent, once the flows are known.
    fn start_streams(&self) -> Result<()> {
        let Some(flows) = self.stream_flows.get() else { return Ok(()) };
        let Some(handle) = self.with_handle(NodeHandle::clone) else { return Ok(()) };
        if flows.is_empty() && self.setup.stream_ports.is_empty() {
            return Ok(());
        }
        let node = StreamNode {
            index: self.setup.index,
            history: self.history.clone(),
            recorder: self.recorder.clone(),
            is_traffic_stopped: self.is_traffic_stopped.clone(),
        };
        let tasks = streams::start_tasks(node.into(), &handle, &self.setup.stream_ports, flows)?;
        if let Some(running) = self.running.write().as_mut() {
            running.streams = Some(tasks);
        }
        Ok(())
    }
}
