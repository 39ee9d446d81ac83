//! One machine's part of a run: its controllers and host processes. The coordinator says when each
//! thing happens, and the machine's own plan says what it is.

mod control_only;
mod controllers;
mod cores;
mod diagnosis;
mod hosts;
mod kernel_counters;
mod load_sampler;
pub mod messages;
mod proxy;
mod relays;
mod server_process;

use std::io::{Read, Seek, SeekFrom};
use std::net::{IpAddr, Ipv4Addr};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Result, ensure};
use ceview_checker::Timestamp;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::controller_launcher::ControllerLauncher;
use crate::host::messages::{HostRequest, PacketCounts, Tally};
use crate::network::Network;
use crate::packet_budget::PacketBudget;
use crate::plan::Plan;
use crate::scenario::FaultKind;
use controllers::Controllers;
use hosts::Hosts;
use load_sampler::LoadSampler;
use messages::{ControllerOperation, Identity, MachineReply, MachineRequest, Partition};

pub const HISTORY_CHUNK_LENGTH: u64 = 1 << 20;

#[derive(Clone, Debug)]
pub struct MachineOptions {
    pub index: usize,
    /// Where the other machines reach this one.
    pub advertised_address: Ipv4Addr,
    /// The default is the advertised address.
    pub listen_address: Option<IpAddr>,
    /// Holds the histories and logs.
    pub output_directory: PathBuf,
    /// Holds the state of the controllers and nodes.
    pub data_directory: PathBuf,
    /// Replaces the scenario's value.
    pub nodes_per_process: Option<usize>,
    /// The directories are those of an earlier process of the same run.
    pub is_resumed: bool,
}

impl MachineOptions {
    pub fn get_history_directory(&self) -> PathBuf {
        self.output_directory.join("history")
    }

    pub fn get_log_directory(&self) -> PathBuf {
        self.output_directory.join("logs")
    }

    /// Lists the history files of this machine in name order.
    pub fn list_history_files(&self) -> Result<Vec<PathBuf>> {
        let entries = std::fs::read_dir(self.get_history_directory())?;
        let mut paths = entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
        paths.sort();
        Ok(paths)
    }
}

pub fn get_clock_name(machine: usize) -> String {
    format!("machine-{machine}")
}

/// Returns what converts this machine's Unix microseconds to a `Timestamp`.
pub fn get_wall_offset_us() -> i64 {
    Timestamp::now().0 - std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as i64
}

pub struct Machine {
    plan: Arc<Plan>,
    options: MachineOptions,
    /// Set with the network.
    controllers: OnceLock<Controllers>,
    hosts: OnceLock<Hosts>,
    /// Has an entry for each relay of the run.
    relays: Vec<tokio::sync::Mutex<server_process::ServerProcess>>,
    partitions: watch::Sender<Vec<Partition>>,
    proxies: parking_lot::Mutex<JoinSet<()>>,
    previous_packet_counts: parking_lot::Mutex<Option<PacketCounts>>,
    load_sampler: LoadSampler,
    is_dismissed: AtomicBool,
}

impl Machine {
    pub fn new(plan: Arc<Plan>, options: MachineOptions) -> Result<Arc<Self>> {
        std::fs::create_dir_all(options.get_history_directory())?;
        std::fs::create_dir_all(options.get_log_directory())?;
        let load_sampler = LoadSampler::default();
        if plan.has_phase_measurements() {
            load_sampler.start(options.advertised_address.into());
        }
        Ok(Arc::new(Self {
            load_sampler,
            relays: (0..plan.scenario.relays).map(|_| Default::default()).collect(),
            plan,
            options,
            controllers: OnceLock::new(),
            hosts: OnceLock::new(),
            partitions: Default::default(),
            proxies: Default::default(),
            previous_packet_counts: Default::default(),
            is_dismissed: AtomicBool::new(false),
        }))
    }

    /// Answers the coordinator until it closes the stream.
    pub async fn serve(self: &Arc<Self>, stream: impl AsyncRead + AsyncWrite) -> Result<()> {
        let (reader, writer) = tokio::io::split(stream);
        crate::rpc::serve(reader, writer, self.clone(), Self::handle_request).await
    }

    pub fn is_finished(&self) -> bool {
        self.is_dismissed.load(Ordering::Relaxed)
    }

    /// Kills the machine's processes and waits for them.
    pub async fn shut_down(&self) {
        if let Some(hosts) = self.hosts.get() {
            hosts.kill_all().await;
        }
        for relay in &self.relays {
            let _ = relay.lock().await.stop(false).await;
        }
        let Some(controllers) = self.controllers.get() else { return };
        for &index in controllers.processes.keys() {
            let _ = controllers.operate(index, ControllerOperation::Stop { is_clean: false }).await;
        }
    }

    async fn handle_request(self: Arc<Self>, request: MachineRequest) -> Result<MachineReply> {
        Ok(match request {
            MachineRequest::Identify => MachineReply::Identity(Identity {
                machine: self.options.index,
                address: self.options.advertised_address,
                plan_digest: self.plan.compute_digest(),
            }),
            MachineRequest::ReadClock => MachineReply::Clock(Timestamp::now()),
            MachineRequest::SetNetwork { machine_addresses, base_port } => {
                let network = Network::new(&self.plan, machine_addresses, base_port);
                self.set_network(network).await.map(|()| MachineReply::Done)?
            }
            MachineRequest::Controller(index, operation) => {
                self.get_controllers()?.operate(index, operation).await?
            }
            MachineRequest::Relay(index, operation) => {
                self.operate_relay(index, operation).await.map(|()| MachineReply::Done)?
            }
            MachineRequest::ReadHistory { file_index, offset } => {
                MachineReply::HistoryChunk(self.read_history(file_index, offset)?)
            }
            MachineRequest::CountConnections => {
                let count = move || self.get_controllers()?.count_connections();
                let connection_count = tokio::task::spawn_blocking(count).await??;
                MachineReply::Tally(Tally { connection_count, ..Tally::default() })
            }
            MachineRequest::CountSentPackets => MachineReply::Tally(self.count_sent_packets()?),
            MachineRequest::ReadSamples(times) => MachineReply::Samples {
                samples: self.load_sampler.interpolate_samples(&times).await,
                wall_offset_us: get_wall_offset_us(),
            },
            MachineRequest::DiagnoseMachine => {
                let diagnose = move || diagnosis::diagnose_machine(&self.options);
                let findings = tokio::task::spawn_blocking(diagnose).await??;
                MachineReply::Tally(Tally { findings, ..Tally::default() })
            }
            MachineRequest::Dismiss => {
                self.is_dismissed.store(true, Ordering::Relaxed);
                MachineReply::Done
            }
            request => MachineReply::Tally(self.forward_to_hosts(request).await?),
        })
    }

    async fn forward_to_hosts(&self, request: MachineRequest) -> Result<Tally> {
        let network = &self.get_controllers()?.launcher.network;
        let hosts = self.hosts.get().context("the network is not set")?;
        let get_name = |fault| self.plan.get_fault(fault).map(|fault| fault.name.clone());
        let request = match request {
            MachineRequest::Enroll(tokens) => return hosts.enroll(self, network, &tokens).await,
            MachineRequest::StartTraffic(starts) => return hosts.start_traffic(&starts).await,
            MachineRequest::CopyDisks { fault } => return hosts.copy_disks(fault).await,
            MachineRequest::StartFault { fault, occurrence, proxies } => {
                return hosts.start_fault(network, fault, occurrence, proxies).await;
            }
            MachineRequest::EndFault { fault, .. }
                if self.plan.get_fault(fault)?.kind == FaultKind::Pause =>
            {
                return hosts.set_paused(fault, false).await;
            }
            MachineRequest::EndFault { fault, occurrence, generation, replacement_tokens } => {
                HostRequest::EndFault {
                    occurrence,
                    name: get_name(fault)?,
                    generation,
                    replacement_tokens,
                }
            }
            MachineRequest::MeasureReconnect { fault } => {
                HostRequest::MeasureReconnect { name: get_name(fault)? }
            }
            MachineRequest::SetPartitions(partitions) => {
                let count = network.placement.controller_count;
                let blocked = partitions
                    .iter()
                    .filter(|it| it.links.includes_control() && it.controller < count);
                let blocked = blocked
                    .map(|it| (network.get_controller_addresses(it.controller).nodes, it.direction))
                    .collect();
                self.partitions.send_replace(partitions);
                HostRequest::BlockControllers(blocked)
            }
            MachineRequest::CountPending => HostRequest::CountPending,
            MachineRequest::DiagnoseNodes => HostRequest::DiagnoseNodes,
            MachineRequest::DescribeNodes(nodes) => HostRequest::DescribeNodes(nodes),
            MachineRequest::CountControlBytes => HostRequest::CountControlBytes,
            MachineRequest::CountSessions => HostRequest::CountSessions,
            MachineRequest::ListProxies => HostRequest::ListProxies,
            MachineRequest::CountReceivedPackets => HostRequest::CountReceivedPackets,
            MachineRequest::ReadUsage => HostRequest::ReadUsage,
            MachineRequest::ListFinishes(milestone) => HostRequest::ListFinishes(milestone),
            MachineRequest::StopTraffic => HostRequest::StopTraffic,
            MachineRequest::Finish => HostRequest::Finish,
            request => anyhow::bail!("{request:?} is not for the hosts"),
        };
        hosts.call_each(|_| request.clone()).await
    }

    async fn set_network(&self, network: Network) -> Result<()> {
        let is_valid = network.machine_addresses.len() == self.plan.placement.machine_count;
        ensure!(
            is_valid && self.controllers.get().is_none(),
            "the network does not fit the plan, or is already set"
        );
        let launcher = ControllerLauncher {
            directory: self.options.data_directory.clone(),
            listen_address: self.options.listen_address,
            has_peer_proxies: self.plan.scenario.needs_peer_proxies(),
            network,
        };
        let controllers = Controllers::new(
            self.plan.clone(),
            self.options.index,
            launcher,
            self.options.get_log_directory(),
        );
        let launcher = &controllers.launcher;
        let budget = self.get_packet_budget().map(|(path, rate)| PacketBudget::open(&path, rate));
        let budget = budget.transpose()?.map(Arc::new);
        for &index in controllers.processes.keys().filter(|_| launcher.has_peer_proxies) {
            let addresses = launcher.network.get_controller_addresses(index);
            let listener = TcpListener::bind(launcher.to_listen_address(addresses.peers)).await;
            let listener =
                listener.with_context(|| format!("cannot listen on {}", addresses.peers))?;
            let partitions = self.partitions.subscribe();
            self.proxies.lock().spawn(proxy::run_proxy(
                listener,
                addresses.proxied_peers,
                index,
                launcher.network.clone(),
                partitions,
                budget.clone(),
            ));
        }
        let hosts = Hosts::spawn(self).await?;
        self.hosts.get_or_init(|| hosts);
        self.controllers.get_or_init(|| controllers);
        Ok(())
    }

    /// Returns the arguments of [`PacketBudget::open`], if the scenario has a budget.
    fn get_packet_budget(&self) -> Option<(PathBuf, NonZeroU32)> {
        let rate = self.plan.scenario.controller_packets_per_second?;
        Some((self.options.data_directory.join("packet-budget"), rate))
    }

    fn count_sent_packets(&self) -> Result<Tally> {
        let total = kernel_counters::read_sent_packets(self.options.advertised_address.into())?;
        let previous = self.previous_packet_counts.lock().replace(total);
        // A resumed machine has lost its previous reading.
        ensure!(previous.is_some() || !self.options.is_resumed, "the machine has restarted");
        let PacketCounts { tcp, udp } = previous.unwrap_or_default();
        let packet_counts = PacketCounts { tcp: total.tcp - tcp, udp: total.udp - udp };
        Ok(Tally { packet_counts, ..Tally::default() })
    }

    fn get_controllers(&self) -> Result<&Controllers> {
        self.controllers.get().context("the network is not set")
    }

    fn read_history(&self, file_index: usize, offset: u64) -> Result<Option<Vec<u8>>> {
        let paths = self.options.list_history_files()?;
        let Some(path) = paths.get(file_index) else { return Ok(None) };
        let (mut file, mut chunk) = (std::fs::File::open(path)?, Vec::new());
        file.seek(SeekFrom::Start(offset))?;
        file.take(HISTORY_CHUNK_LENGTH).read_to_end(&mut chunk)?;
        Ok(Some(chunk))
    }
}
