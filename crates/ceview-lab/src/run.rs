//! Runs this machine's part of a plan, and on machine 0 the coordinator too.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use ceview_checker::Report;
use futures::{Stream, StreamExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;

use crate::coordinator::{Coordinator, Machines, PhaseLog};
use crate::machine::{Machine, MachineOptions};
use crate::network::Network;
use crate::plan::Plan;
use crate::run_options::{ClusterOptions, RunOptions};
use crate::run_report::{RunReport, Verdict};

const DIAL_INTERVAL: Duration = Duration::from_millis(250);
const DIAL_TIMEOUT: Duration = Duration::from_secs(600);
/// All machines may connect at once. A connection that overflows the backlog can be established at
/// the machine's end only, and stays so because the coordinator sends first.
const LISTEN_BACKLOG: u32 = 65_535;
const PIPE_CAPACITY: usize = 1 << 20;

/// See [`crate::run_plan`].
pub async fn run_plan(
    plan: Plan,
    options: RunOptions,
    mut interrupts: impl Stream<Item = ()> + Unpin,
) -> Result<Option<RunReport>> {
    ceview_proto::raise_open_file_limit();
    let plan = Arc::new(plan);
    let mut machine = None;
    let (phases, early_end) = (Arc::<PhaseLog>::default(), CancellationToken::new());
    let run = async {
        match &options.cluster {
            Some(cluster) if cluster.machine_index > 0 => {
                participate(plan, &options, cluster, &mut machine).await.map(|()| None)
            }
            _ => coordinate(plan, &options, &mut machine, &phases, &early_end).await.map(Some),
        }
    };
    let wait_for_interrupt = async {
        interrupts.next().await;
        if options.cluster.as_ref().is_some_and(|cluster| cluster.machine_index == 0) {
            (options.print_progress)("ending the run early; interrupt again to stop at once");
            early_end.cancel();
            interrupts.next().await;
        }
    };
    let result = tokio::select! {
        result = run => result,
        () = wait_for_interrupt => Err(anyhow::anyhow!("interrupted")),
    };
    if let Some(machine) = machine {
        machine.shut_down().await;
    }
    let phases = phases.list_phases();
    let verdict = match result {
        Ok(report) => report.map(|report| Verdict::Checked(report.into())),
        Err(error) if phases.is_empty() => return Err(error),
        Err(error) => Some(Verdict::Unchecked { name: options.name, error: format!("{error:#}") }),
    };
    Ok(verdict.map(|verdict| RunReport { verdict, phases }))
}

/// Stores the machine in `slot`, so that the caller can shut it down however this ends.
async fn coordinate(
    plan: Arc<Plan>,
    options: &RunOptions,
    slot: &mut Option<Arc<Machine>>,
    phases: &Arc<PhaseLog>,
    early_end: &CancellationToken,
) -> Result<Report> {
    let (mut listener, mut _reservation) = (None, None);
    let (address, base_port) = match &options.cluster {
        Some(cluster) => {
            let coordinator = resolve_address(&cluster.coordinator).await?;
            let listen_address = SocketAddr::new(
                cluster.listen_address.unwrap_or(coordinator.ip()),
                coordinator.port(),
            );
            listener = Some(listen_for_machines(listen_address)?);
            (find_advertised_address(cluster, coordinator).await?, cluster.base_port)
        }
        None => {
            let (network, reservation) =
                Network::reserve_loopback(plan.placement.controller_count)?;
            _reservation = Some(reservation);
            (network.machine_addresses[0], network.base_port)
        }
    };
    let machine_options = create_directories(options, address)?;
    let machine = slot.insert(Machine::new(plan.clone(), machine_options.clone())?).clone();
    let (near_end, far_end) = tokio::io::duplex(PIPE_CAPACITY);
    let local_machine = machine.clone();
    tokio::spawn(async move { local_machine.serve(far_end).await });
    let machines = Machines::connect(&plan, near_end, listener, options.print_progress);
    let machines = early_end.run_until_cancelled(machines).await.context("interrupted")??;
    let network = Network::new(&plan, machines.list_addresses(), base_port);
    let recording = Coordinator::record_run(
        plan,
        options.clone(),
        machine_options,
        machines,
        network,
        phases.clone(),
        early_end.clone(),
    )
    .await?;
    machine.shut_down().await;
    tokio::task::spawn_blocking(|| recording.judge()).await?
}

fn listen_for_machines(address: SocketAddr) -> Result<TcpListener> {
    ceview_proto::bind_tcp_listener(address, LISTEN_BACKLOG)
        .with_context(|| format!("cannot listen on {address}"))
}

async fn participate(
    plan: Arc<Plan>,
    options: &RunOptions,
    cluster: &ClusterOptions,
    slot: &mut Option<Arc<Machine>>,
) -> Result<()> {
    let coordinator = resolve_address(&cluster.coordinator).await?;
    let dial = async {
        loop {
            match TcpStream::connect(coordinator).await {
                Ok(stream) => return stream,
                Err(error) => tracing::debug!(%error, "cannot reach the coordinator yet"),
            }
            tokio::time::sleep(DIAL_INTERVAL).await;
        }
    };
    let stream = tokio::time::timeout(DIAL_TIMEOUT, dial).await;
    let stream = stream.with_context(|| {
        format!("no coordinator answered at {coordinator} within {DIAL_TIMEOUT:?}")
    })?;
    crate::network::configure_lab_link(&stream)?;
    let address = find_advertised_address(cluster, stream.local_addr()?).await?;
    let machine = slot.insert(Machine::new(plan, create_directories(options, address)?)?);
    (options.print_progress)(&format!(
        "machine {} joined the run as {address}",
        cluster.machine_index
    ));
    machine.serve(stream).await?;
    anyhow::ensure!(machine.is_finished(), "the coordinator ended the run early; see its output");
    Ok(())
}

fn create_directories(
    options: &RunOptions,
    advertised_address: Ipv4Addr,
) -> Result<MachineOptions> {
    let cluster = options.cluster.as_ref();
    let is_resumed = cluster.is_some_and(|cluster| cluster.is_resumed);
    let select_reserved = |name| Vec::from_iter((!is_resumed).then_some(name));
    let output_directory =
        crate::create_lab_directory(&options.directory, &select_reserved("history"))?;
    let data_directory =
        options.data_directory.clone().unwrap_or_else(|| output_directory.join("data"));
    let data_directory =
        crate::create_lab_directory(&data_directory, &select_reserved("state"))?.join("state");
    ceview_proto::create_private_directory(&data_directory)?;
    Ok(MachineOptions {
        index: cluster.map_or(0, |cluster| cluster.machine_index),
        listen_address: cluster.and_then(|cluster| cluster.listen_address),
        nodes_per_process: options.nodes_per_process,
        advertised_address,
        output_directory,
        data_directory,
        is_resumed,
    })
}

async fn find_advertised_address(
    cluster: &ClusterOptions,
    default: SocketAddr,
) -> Result<Ipv4Addr> {
    let address = match &cluster.advertised_host {
        Some(host) => resolve_address(&format!("{host}:0")).await?,
        None => default,
    };
    match address.ip() {
        IpAddr::V4(address) if !address.is_unspecified() => Ok(address),
        address => {
            bail!("other machines cannot reach {address}; give an IPv4 address with --advertise")
        }
    }
}

async fn resolve_address(host_and_port: &str) -> Result<SocketAddr> {
    let addresses = tokio::net::lookup_host(host_and_port).await;
    let mut addresses = addresses.with_context(|| format!("cannot resolve {host_and_port:?}"))?;
    addresses
        .find(SocketAddr::is_ipv4)
        .with_context(|| format!("{host_and_port:?} has no IPv4 address"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn listener_queues_more_machines_than_the_default_backlog() {
        let listener = listen_for_machines((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let address = listener.local_addr().unwrap();
        // tokio's default backlog is 128.
        let connections =
            futures::future::try_join_all((0..300).map(|_| TcpStream::connect(address)));
        let result = tokio::time::timeout(Duration::from_secs(10), connections).await;
        result.expect("the listen backlog overflowed").unwrap();
    }
}
