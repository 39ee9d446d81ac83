//! The host processes of one machine, and the translation of the plan into their requests.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fs::File;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use rustix::process::Signal;
use tokio::process::Child;
use tokio::sync::Mutex;

use super::cores::CoreAssignment;
use super::messages::FlowStart;
use super::{Machine, get_clock_name};
use crate::host::messages::{
    Effect, HostRequest, HostSetup, Impairment, NodeSetup, OutgoingFlow, Tally, UnderlaySetup,
};
use crate::network::Network;
use crate::plan::{FirstProxies, Plan, partition_nodes};
use crate::scenario::{FaultKind, Protocol};
use crate::{process, rpc};

const THREAD_COUNT_VARIABLE: &str = "TOKIO_WORKER_THREADS";
const NODES_PER_THREAD: usize = 50;
/// With this many, the agent keeps one thread free of handshakes.
const MIN_THREAD_COUNT: usize = 3;
/// The tunnel's socket and the control connection. A proxy also has one for each session.
const DESCRIPTORS_PER_NODE: usize = 2;
/// Leaves room under a limit of 20,000 for dials, uplinks and sites that span two hosts.
const MAX_STEADY_DESCRIPTOR_COUNT: usize = 14_000;

pub struct Hosts {
    plan: Arc<Plan>,
    processes: Vec<HostProcess>,
    /// The index in `processes` of each node of this machine.
    host_by_node: HashMap<u32, usize>,
    /// For each index in `processes` that runs control-only nodes: its index in their plan.
    control_only_processes: BTreeMap<usize, usize>,
}

struct HostProcess {
    client: rpc::Client<HostRequest, Tally>,
    child: Mutex<Child>,
    log_path: PathBuf,
    /// The number of faults that keep the process suspended.
    pause_count: AtomicU32,
}

impl Hosts {
    /// Starts the processes, still without nodes.
    pub async fn spawn(machine: &Machine) -> Result<Self> {
        let (plan, options) = (machine.plan.clone(), &machine.options);
        let nodes_per_process =
            options.nodes_per_process.unwrap_or(plan.scenario.nodes_per_process);
        let host_by_node = assign_hosts(&plan, options.index, nodes_per_process)?;
        let node_count = host_by_node.len();
        let host_count = host_by_node.values().max().map_or(0, |last| last + 1);
        let control_only_processes = BTreeMap::from_iter(
            (host_count..).zip(list_control_only_processes(&plan, options.index)),
        );
        let cores = CoreAssignment::compute(&plan, options.index)?.map(|cores| cores.host_cores);
        let core_count = std::thread::available_parallelism()?
            .get()
            .min(cores.as_ref().map_or(usize::MAX, Vec::len));
        let spawn_host = async |index| {
            let log_path = options.get_log_directory().join(format!("host-{index}.log"));
            let mut command = process::build_child_command(&process::build_argv(["lab", "host"])?);
            command.env("MIMALLOC_ALLOW_THP", "2");
            if index >= host_count {
                // The nodes of an uplink would contend for its lock.
                command.env(THREAD_COUNT_VARIABLE, "1");
            } else if std::env::var_os(THREAD_COUNT_VARIABLE).is_none() {
                let thread_count = core_count
                    .div_ceil(host_count)
                    .max(MIN_THREAD_COUNT)
                    .min(node_count.div_ceil(host_count).div_ceil(NODES_PER_THREAD));
                command.env(THREAD_COUNT_VARIABLE, thread_count.to_string());
            }
            if let Some(cores) = &cores {
                process::confine_to_cores(&mut command, cores);
            }
            let log = File::options().create(true).append(true).open(&log_path)?;
            command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log);
            let mut child = process::spawn_child(command).await?;
            let (stdout, stdin) =
                child.stdout.take().zip(child.stdin.take()).context("the host has no pipes")?;
            anyhow::Ok(HostProcess {
                client: rpc::Client::new(stdout, stdin),
                child: child.into(),
                log_path,
                pause_count: AtomicU32::default(),
            })
        };
        let mut processes = Vec::new();
        for index in 0..host_count + control_only_processes.len() {
            processes.push(spawn_host(index).await?);
        }
        Ok(Self { plan, processes, host_by_node, control_only_processes })
    }

    pub async fn enroll(
        &self,
        machine: &Machine,
        network: &Network,
        tokens: &BTreeMap<Vec<String>, String>,
    ) -> Result<Tally> {
        let (plan, options) = (&self.plan, &machine.options);
        let streams = plan.flows.iter().filter(|flow| flow.protocol == Protocol::Tcp);
        let listeners: BTreeSet<_> = streams.map(|flow| (flow.destination, flow.port)).collect();
        let first_proxies = FirstProxies::new(plan);
        let build_setup = |index| {
            let (node, group, advertise) = (
                plan.fleet.get_node(index),
                plan.get_group(index),
                network.get_node_address(index),
            );
            let uplink = plan.uplinks[index as usize].clone();
            NodeSetup {
                index,
                name: node.name.clone(),
                tags: node.tags.clone(),
                token: tokens.get(&node.tags).cloned().unwrap_or_default(),
                listen: (options.listen_address.unwrap_or(advertise.ip()), advertise.port()).into(),
                advertise,
                worst_link: uplink
                    .lan
                    .iter()
                    .fold(uplink.link, |link, lan| link.combine_worst(lan.link)),
                uplink,
                is_metered: group.metered,
                first_proxies: first_proxies.list_addresses(index),
                has_sparse_heartbeats: group.sparse_heartbeats,
                stream_ports: listeners
                    .range((index, 0)..=(index, u16::MAX))
                    .map(|entry| entry.1)
                    .collect(),
            }
        };
        let mut nodes =
            self.split_by_host((0..plan.fleet.nodes.len() as u32).map(|index| (index, index)));
        let degradations = plan.list_degradations()?;
        let run_id: u32 = rand::random();
        let build_underlay = |host| UnderlaySetup {
            history_path: options.get_history_directory().join(format!("host-{host}-{run_id:08x}")),
            clock_name: get_clock_name(options.index),
            network: network.clone(),
            packet_budget: machine.get_packet_budget(),
        };
        let mut control_only_setups = HashMap::new();
        for (&host, &process) in &self.control_only_processes {
            ensure!(!options.is_resumed, "control-only nodes have no disk to resume from");
            let setup = super::control_only::build_setup(
                plan,
                process,
                build_underlay(host),
                options.advertised_address,
                tokens,
            );
            control_only_setups.insert(host, setup?);
        }
        self.call_each(|host| {
            if let Some(setup) = control_only_setups.remove(&host) {
                return HostRequest::StartControlOnly(setup);
            }
            let mut nodes =
                Vec::from_iter(std::mem::take(&mut nodes[host]).into_iter().map(build_setup));
            for (members, link) in &degradations {
                let affected =
                    nodes.iter_mut().filter(|node| members.binary_search(&node.index).is_ok());
                affected.for_each(|node| node.worst_link = node.worst_link.combine_worst(*link));
            }
            HostRequest::Start(HostSetup {
                data_directory: options.data_directory.join(format!("host-{host}")),
                underlay: build_underlay(host),
                seed: plan.seed,
                is_resumed: options.is_resumed,
                nodes,
            })
        })
        .await
    }

    pub async fn start_traffic(&self, starts: &[FlowStart]) -> Result<Tally> {
        let build_flow = |start: &FlowStart| {
            let flow = *self.plan.flows.get(start.flow as usize)?;
            let destination_name = self.plan.fleet.get_node(flow.destination).name.clone();
            let FlowStart { destination_address, is_awaited, .. } = *start;
            Some((
                flow.source,
                OutgoingFlow { flow, destination_name, destination_address, is_awaited },
            ))
        };
        let mut flows = self.split_by_host(starts.iter().filter_map(build_flow));
        self.call_each(|host| HostRequest::StartTraffic(std::mem::take(&mut flows[host]))).await
    }

    pub async fn copy_disks(&self, fault: usize) -> Result<Tally> {
        let mut nodes = self.split_fault_nodes(fault)?;
        self.call_each(|host| HostRequest::CopyDisks {
            fault,
            nodes: std::mem::take(&mut nodes[host]),
        })
        .await
    }

    pub async fn start_fault(
        &self,
        network: &Network,
        fault: usize,
        occurrence: u32,
        proxies: Option<Vec<u32>>,
    ) -> Result<Tally> {
        if self.plan.get_fault(fault)?.kind == FaultKind::Pause {
            return self.set_paused(fault, true).await;
        }
        let mut nodes = match proxies {
            Some(proxies) => self.split_by_host(proxies.into_iter().map(|node| (node, node))),
            None => self.split_fault_nodes(fault)?,
        };
        if let Some(fleet) = &self.plan.control_only {
            // Each process ignores the nodes of the others.
            let selected = Vec::from_iter(fleet.select_fault_nodes(self.plan.get_fault(fault)?));
            self.control_only_processes.keys().for_each(|&host| nodes[host] = selected.clone());
        }
        let effect = self.build_effect(network, fault)?;
        self.call_each(|host| HostRequest::StartFault {
            occurrence,
            nodes: std::mem::take(&mut nodes[host]),
            effect: effect.clone(),
        })
        .await
    }

    /// Suspends or resumes the processes of the nodes of `fault`, which run no other node.
    pub async fn set_paused(&self, fault: usize, is_paused: bool) -> Result<Tally> {
        for (process, nodes) in self.processes.iter().zip(self.split_fault_nodes(fault)?) {
            if !nodes.is_empty() {
                process.set_paused(is_paused).await?;
            }
        }
        Ok(Tally::default())
    }

    /// Sends each host its request at the same time, and adds up the replies.
    pub async fn call_each(
        &self,
        mut build_request: impl FnMut(usize) -> HostRequest,
    ) -> Result<Tally> {
        let calls = Vec::from_iter(
            self.processes
                .iter()
                .enumerate()
                .map(|(index, process)| process.call(build_request(index))),
        );
        Ok(try_join_all(calls).await?.into_iter().sum())
    }

    pub async fn kill_all(&self) {
        for process in &self.processes {
            let _ = process.child.lock().await.start_kill();
        }
        for process in &self.processes {
            let _ = process.child.lock().await.wait().await;
        }
    }

    fn build_effect(&self, network: &Network, index: usize) -> Result<Effect> {
        let fault = self.plan.get_fault(index)?;
        Ok(match fault.kind {
            FaultKind::Kill | FaultKind::Stop => Effect::Down {
                is_clean: fault.kind == FaultKind::Stop,
                disk: fault.disk,
                fault: index,
            },
            FaultKind::Partition => Effect::Impair(Impairment::Partition {
                direction: fault.direction,
                links: fault.links,
            }),
            // The agent does not read a control socket whose inbound direction is blocked.
            FaultKind::Stuck => Effect::Impair(Impairment::Partition {
                direction: crate::scenario::Direction::Inbound,
                links: crate::scenario::Links::Control,
            }),
            FaultKind::Isolate => {
                let members = self
                    .plan
                    .select_fault_nodes(index)?
                    .into_iter()
                    .map(|node| network.get_node_address(node));
                Effect::Impair(Impairment::Isolate(
                    BTreeSet::from_iter(members).into_iter().collect(),
                ))
            }
            FaultKind::Degrade => {
                Effect::Impair(Impairment::Degrade(fault.link.unwrap_or_default()))
            }
            FaultKind::DiskFull => Effect::DiskFull,
            FaultKind::SlowDisk => Effect::SlowDisk(fault.latency.unwrap_or_default()),
            FaultKind::Churn => Effect::Churn {
                mean_online: fault.mean_online.unwrap_or_default(),
                mean_offline: fault.mean_offline.unwrap_or_default(),
            },
            FaultKind::Clone => Effect::Clone,
            FaultKind::HostileProxy => Effect::HostileProxy {
                behavior: fault.behavior.context("the fault has no behavior")?,
                latency: fault.latency.unwrap_or_default(),
            },
            FaultKind::Pause | FaultKind::Restore | FaultKind::External | FaultKind::Remove => {
                bail!("a host cannot inject kind={}", fault.kind)
            }
        })
    }

    fn split_fault_nodes(&self, fault: usize) -> Result<Vec<Vec<u32>>> {
        Ok(self.split_by_host(
            self.plan.select_fault_nodes(fault)?.into_iter().map(|node| (node, node)),
        ))
    }

    /// Groups the items of this machine's nodes by host.
    fn split_by_host<T>(&self, items: impl Iterator<Item = (u32, T)>) -> Vec<Vec<T>> {
        let mut groups = Vec::from_iter(self.processes.iter().map(|_| Vec::new()));
        for (node, item) in items {
            if let Some(&host) = self.host_by_node.get(&node) {
                groups[host].push(item);
            }
        }
        groups
    }
}

/// The machines that have full agents take the processes of control-only nodes in turn.
fn list_control_only_processes(plan: &Plan, machine: usize) -> Vec<usize> {
    let process_count = plan.control_only.as_ref().map_or(0, |fleet| fleet.processes.len());
    let machines = (0..plan.placement.machine_count)
        .filter(|&machine| !plan.fleet.locations.get_nodes(machine).is_empty());
    let assignments = (0..process_count).zip(machines.cycle());
    assignments.filter_map(|(process, other)| (other == machine).then_some(process)).collect()
}

/// Returns the host of each node of `machine`. Nodes share a host only if the same faults pause them.
fn assign_hosts(
    plan: &Plan,
    machine: usize,
    nodes_per_process: usize,
) -> Result<HashMap<u32, usize>> {
    let faults = plan.scenario.faults.iter().enumerate();
    let pauses = faults.filter(|(_, fault)| fault.kind == FaultKind::Pause);
    let pauses: Vec<_> =
        pauses.map(|(index, _)| plan.select_fault_nodes(index)).collect::<Result<_>>()?;
    let mut classes = BTreeMap::<Vec<bool>, Vec<u32>>::new();
    for &node in plan.fleet.locations.get_nodes(machine) {
        let class = pauses.iter().map(|nodes| nodes.binary_search(&node).is_ok()).collect();
        classes.entry(class).or_default().push(node);
    }
    let session_counts = plan.estimate_session_counts();
    let hosts = classes.into_values().flat_map(|nodes| {
        let descriptor_count = nodes.len() * DESCRIPTORS_PER_NODE
            + nodes.iter().map(|&node| session_counts[node as usize]).sum::<f64>() as usize;
        let host_count = (nodes.len().div_ceil(nodes_per_process))
            .max(descriptor_count.div_ceil(MAX_STEADY_DESCRIPTOR_COUNT).min(nodes.len()));
        partition_nodes(&plan.fleet.nodes, nodes, host_count)
    });
    Ok(hosts
        .enumerate()
        .flat_map(|(host, nodes)| nodes.into_iter().map(move |node| (node, host)))
        .collect())
}

impl HostProcess {
    async fn set_paused(&self, is_paused: bool) -> Result<()> {
        let child = self.child.lock().await;
        let pause_count =
            self.pause_count.load(Relaxed).saturating_add_signed(if is_paused { 1 } else { -1 });
        self.pause_count.store(pause_count, Relaxed);
        process::send_signal(
            child.id().context("the host has exited")?,
            if pause_count > 0 { Signal::STOP } else { Signal::CONT },
        )
    }

    /// A paused host gets the request when it resumes, and adds nothing to the reply.
    async fn call(&self, request: HostRequest) -> Result<Tally> {
        if self.pause_count.load(Relaxed) > 0 {
            let client = self.client.clone();
            tokio::spawn(async move { client.call(&request).await });
            return Ok(Tally::default());
        }
        self.client
            .call(&request)
            .await
            .with_context(|| format!("a host failed; see {}", self.log_path.display()))
    }
}
