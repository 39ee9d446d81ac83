//! The coordinator's links to the machines of a run.

use std::collections::BTreeSet;
use std::io::Write;
use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use parking_lot::RwLock;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, mpsc};

use crate::host::messages::Tally;
use crate::machine::messages::{Identity, MachineReply, MachineRequest};
use crate::plan::Plan;
use crate::rpc;

const IDENTIFY_TIMEOUT: Duration = Duration::from_secs(60);
const JOIN_TIMEOUT: Duration = Duration::from_secs(600);
const JOIN_REPORT_INTERVAL: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_DOWNLOAD_COUNT: usize = 64;

type Link = rpc::Client<MachineRequest, MachineReply>;

pub struct Machines {
    links: Vec<RwLock<Link>>,
    addresses: Vec<Ipv4Addr>,
    /// The machines that run nodes.
    pub node_machines: BTreeSet<usize>,
    plan_digest: String,
    arrivals: Mutex<mpsc::Receiver<(Identity, Link)>>,
}

impl Machines {
    /// Waits for every machine. `local_stream` leads to machine 0.
    pub async fn connect(
        plan: &Plan,
        local_stream: impl AsyncRead + AsyncWrite + Send + 'static,
        listener: Option<TcpListener>,
        print_progress: fn(&str),
    ) -> Result<Self> {
        let (sender, mut arrivals) = mpsc::channel(1);
        tokio::spawn(identify_machine(local_stream, sender.clone()));
        listener.map(|listener| tokio::spawn(accept_machines(listener, sender)));
        let plan_digest = plan.compute_digest();
        let mut slots = Vec::from_iter((0..plan.placement.machine_count).map(|_| None));
        let deadline = tokio::time::Instant::now() + JOIN_TIMEOUT;
        while slots.iter().any(Option::is_none) {
            let Ok(arrival) = tokio::time::timeout(JOIN_REPORT_INTERVAL, arrivals.recv()).await
            else {
                let missing =
                    Vec::from_iter((0..slots.len()).filter(|&index| slots[index].is_none()));
                let message = format!(
                    "{} machines have not joined, among them {:?}",
                    missing.len(),
                    &missing[..missing.len().min(10)]
                );
                ensure!(tokio::time::Instant::now() < deadline, message);
                print_progress(&message);
                continue;
            };
            let (identity, link) = arrival.context("the local machine has failed")?;
            validate_identity(&identity, &plan_digest, slots.len())?;
            slots[identity.machine] = Some((RwLock::new(link), identity.address));
        }
        let (links, addresses) = slots.into_iter().flatten().unzip();
        let nodes = 0..plan.fleet.nodes.len() as u32;
        let node_machines = nodes.map(|node| plan.fleet.locations.get_machine(node)).collect();
        Ok(Self { links, addresses, node_machines, plan_digest, arrivals: arrivals.into() })
    }

    pub fn list_addresses(&self) -> Vec<Ipv4Addr> {
        self.addresses.clone()
    }

    /// Waits for a machine that has restarted, and returns its index.
    pub async fn accept_restarted_machine(&self) -> Result<usize> {
        let Some((identity, link)) = self.arrivals.lock().await.recv().await else {
            return std::future::pending().await;
        };
        validate_identity(&identity, &self.plan_digest, self.links.len())?;
        *self.links[identity.machine].write() = link;
        Ok(identity.machine)
    }

    pub async fn call(&self, machine: usize, request: &MachineRequest) -> Result<MachineReply> {
        let link = self.links[machine].read().clone();
        match link.call(request).await {
            Err(error) if self.links.len() > 1 => {
                Err(error.context(format!("on machine {machine}")))
            }
            result => result,
        }
    }

    /// Sends `request` to every machine that runs nodes.
    pub async fn call_hosts(&self, request: &MachineRequest) -> Result<Tally> {
        self.call_each(self.node_machines.iter().map(|&machine| (machine, request)).collect()).await
    }

    /// Sends the requests at the same time, and adds up the replies.
    pub async fn call_each(&self, requests: Vec<(usize, &MachineRequest)>) -> Result<Tally> {
        let calls = Vec::from_iter(
            requests.into_iter().map(|(machine, request)| self.call(machine, request)),
        );
        let get_tally =
            |reply| if let MachineReply::Tally(tally) = reply { tally } else { Tally::default() };
        Ok(try_join_all(calls).await?.into_iter().map(get_tally).sum())
    }

    /// Copies the history files of the other machines into `directory`.
    pub async fn download_histories(&self, directory: &Path) -> Result<()> {
        let remote_machines = self.node_machines.iter().filter(|&&machine| machine != 0);
        let downloads = Vec::from_iter(
            remote_machines.map(|&machine| self.download_files(machine, directory.into())),
        );
        futures::stream::iter(downloads)
            .buffer_unordered(MAX_CONCURRENT_DOWNLOAD_COUNT)
            .try_collect()
            .await
    }

    async fn download_files(&self, machine: usize, directory: PathBuf) -> Result<()> {
        for file_index in 0.. {
            let path = directory.join(format!("machine-{machine}-{file_index}"));
            let mut offset = 0;
            loop {
                let chunk = match self
                    .call(machine, &MachineRequest::ReadHistory { file_index, offset })
                    .await?
                {
                    MachineReply::HistoryChunk(None) => return Ok(()),
                    MachineReply::HistoryChunk(Some(chunk)) => chunk,
                    reply => bail!("machine {machine} answered with {reply:?}"),
                };
                std::fs::File::options()
                    .create(true)
                    .append(true)
                    .open(&path)?
                    .write_all(&chunk)?;
                offset += chunk.len() as u64;
                if (chunk.len() as u64) < crate::machine::HISTORY_CHUNK_LENGTH {
                    break;
                }
            }
        }
        Ok(())
    }
}

fn validate_identity(identity: &Identity, plan_digest: &str, machine_count: usize) -> Result<()> {
    let Identity { machine, address, .. } = identity;
    ensure!(
        identity.plan_digest == plan_digest && *machine < machine_count,
        "machine {machine} at {address} has another plan; give every machine the same scenario, --seed, --scale and --machine-count"
    );
    Ok(())
}

async fn accept_machines(listener: TcpListener, arrivals: mpsc::Sender<(Identity, Link)>) {
    while let Ok((stream, _)) = listener.accept().await {
        if crate::network::configure_lab_link(&stream).is_ok() {
            tokio::spawn(identify_machine(stream, arrivals.clone()));
        }
    }
}

/// Drops a stream that does not identify itself as a machine.
async fn identify_machine(
    stream: impl AsyncRead + AsyncWrite + Send + 'static,
    arrivals: mpsc::Sender<(Identity, Link)>,
) {
    let (reader, writer) = tokio::io::split(stream);
    let link = Link::new(reader, writer);
    let reply = tokio::time::timeout(IDENTIFY_TIMEOUT, link.call(&MachineRequest::Identify)).await;
    if let Ok(Ok(MachineReply::Identity(identity))) = reply {
        let _ = arrivals.send((identity, link)).await;
    }
}
