//! The host processes of one machine, and the translation of the plan into their requests.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use futures::future::try_join_all;
use tokio::process::Child;
use tokio::sync::Mutex;

use super::cores::CoreAssignment;
use super::messages::FlowStart;
use super::{Machine, get_clock_name};
use crate::host::messages::{
    Effect, HostRequest, HostSetup, Impairment, NodeSetup, OutgoingFlow, Tally,
};
use crate::network::Network;
use crate::plan::Plan;
use crate::scenario::{FaultKind, Protocol};
use crate::{process, rpc};

const THREAD_COUNT_VARIABLE: &str = "TOKIO_WORKER_THREADS";
const NODES_PER_THREAD: usize = 50;
/// With this many, the agent keeps one thread free of handshakes.
const MIN_THREAD_COUNT: usize = 3;

pub struct Hosts {
    plan: Arc<Plan>,
    machine: usize,
    processes: Vec<HostProcess>,
}

struct HostProcess {
    client: rpc::Client<HostRequest, Tally>,
    child: Mutex<Child>,
    log_path: PathBuf,
}

impl Hosts {
    /// Starts the processes, still without nodes.
    pub async fn spawn(machine: &Machine) -> Result<Self> {
        let (plan, options) = (machine.plan.clone(), &machine.options);
        let is_local = |&node: &u32| plan.placement.locate_node(node).0 == options.index;
        let node_count = (0..plan.fleet.nodes.len() as u32).filter(is_local).count();
        let host_count = node_count
            .div_ceil(options.nodes_per_process.unwrap_or(plan.scenario.nodes_per_process));
        let cores = CoreAssignment::compute(&plan, options.index)?.map(|cores| cores.host_cores);
        let core_count = std::thread::available_parallelism()?
            .get()
            .min(cores.as_ref().map_or(usize::MAX, Vec::len));
        let spawn_host = async |index| {
            let log_path = options.get_log_directory().join(format!("host-{index}.log"));
            let mut command = process::build_child_command(&process::build_argv(["lab", "host"])?);
            if std::env::var_os(THREAD_COUNT_VARIABLE).is_none() {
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
            })
        };
        let mut processes = Vec::new();
        for index in 0..host_count {
            processes.push(spawn_host(index).await?);
        }
        Ok(Self { plan, machine: options.index, processes })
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
        self.call_each(|host| {
            let mut nodes =
                Vec::from_iter(std::mem::take(&mut nodes[host]).into_iter().map(build_setup));
            for (members, link) in &degradations {
                let affected =
                    nodes.iter_mut().filter(|node| members.binary_search(&node.index).is_ok());
                affected.for_each(|node| node.worst_link = node.worst_link.combine_worst(*link));
            }
            HostRequest::Start(HostSetup {
                data_directory: options.data_directory.join(format!("host-{host}")),
                history_path: options
                    .get_history_directory()
                    .join(format!("host-{host}-{run_id:08x}")),
                clock_name: get_clock_name(options.index),
                network: network.clone(),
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
    ) -> Result<Tally> {
        let mut nodes = self.split_fault_nodes(fault)?;
        let effect = self.build_effect(network, fault)?;
        self.call_each(|host| HostRequest::StartFault {
            occurrence,
            nodes: std::mem::take(&mut nodes[host]),
            effect: effect.clone(),
        })
        .await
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
            FaultKind::Pause | FaultKind::External => {
                bail!("a host cannot inject kind={}", fault.kind)
            }
        })
    }

    fn split_fault_nodes(&self, fault: usize) -> Result<Vec<Vec<u32>>> {
        Ok(self.split_by_host(
            self.plan.select_fault_nodes(fault)?.into_iter().map(|node| (node, node)),
        ))
    }

    /// Groups the items of this machine's nodes by host. Consecutive nodes go to different hosts.
    fn split_by_host<T>(&self, items: impl Iterator<Item = (u32, T)>) -> Vec<Vec<T>> {
        let mut groups = Vec::from_iter(self.processes.iter().map(|_| Vec::new()));
        for (node, item) in items {
            let (machine, index) = self.plan.placement.locate_node(node);
            if machine == self.machine {
                groups[index % self.processes.len()].push(item);
            }
        }
        groups
    }
}

impl HostProcess {
    async fn call(&self, request: HostRequest) -> Result<Tally> {
        self.client
            .call(&request)
            .await
            .with_context(|| format!("a host failed; see {}", self.log_path.display()))
    }
}
