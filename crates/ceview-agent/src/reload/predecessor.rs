//! The running process's side of a reload.

use std::io;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::pin::pin;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::format::{FORMAT_VERSION, Offer, ProcessSnapshot, Released, Reply};
use super::gate::{self, InputPause};
use super::{Channel, Descriptors, Frame, Program, ReloadReport, WaiterLink, waiter};
use crate::Host;
use crate::apps::{DnsLink, SuccessorLink, UndeliveredStream};
use crate::gateway::{FrozenGateway, Gateway};
use crate::local::{ReloadRequest, Server, Services};
use crate::task::{FrozenNode, RetiredNode};

/// Traffic continues during these two waits for the successor.
const START_TIMEOUT: Duration = Duration::from_secs(10);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(10);
const FREEZE_TIMEOUT: Duration = Duration::from_secs(5);
/// Traffic is paused while the successor imports the snapshots. It also gets a multiple of the time
/// that their export took, for a large node or a slow machine.
const MIN_IMPORT_TIMEOUT: Duration = Duration::from_secs(1);
const IMPORT_TIME_FACTOR: u32 = 8;
/// The time that a successor gets to exit by itself, after it has closed the channel.
const EXIT_TIMEOUT: Duration = Duration::from_millis(200);
const POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The parts of a process that a reload hands over.
#[derive(Clone, Copy)]
pub struct RunningAgent<'a> {
    pub program: &'a Program,
    pub host: &'a Host,
    pub server: &'a Server,
    pub services: &'a Services,
}

/// Dropping it resumes the process.
struct FrozenAgent {
    pause: InputPause,
    gateway: Option<FrozenGateway>,
    /// Those of the process's own host come first.
    nodes: Vec<FrozenNode>,
    link: Option<SuccessorLink>,
    dns_link: Option<DnsLink>,
    /// The waiter's end of its socket pair, if this process is the first.
    waiter_socket: Option<OwnedFd>,
}

/// A process that has committed to run the nodes.
pub struct Successor {
    process: SuccessorProcess,
    frozen: FrozenAgent,
    report: ReloadReport,
}

struct SuccessorProcess {
    child: Child,
    channel: Channel,
}

impl SuccessorProcess {
    /// Returns the next reply, if the successor writes it before `deadline`. Otherwise it can write no
    /// other.
    async fn receive_reply(&self, deadline: Instant) -> anyhow::Result<Reply> {
        let (mut receive, mut is_late) = (pin!(self.channel.receive_message()), false);
        let result = tokio::select! {
            biased;
            result = &mut receive => result,
            () = sleep_until(deadline) => {
                is_late = self.channel.refuse_messages().is_ok();
                receive.await
            }
        };
        match result {
            Ok(Reply::Failed(cause)) => bail!(cause),
            Ok(reply) => Ok(reply),
            Err(_) if is_late => bail!("it did not answer in time"),
            Err(error) => Err(error.into()),
        }
    }

    /// Ends the process, and returns the cause of its failure.
    async fn kill(&mut self, mut error: anyhow::Error) -> anyhow::Error {
        let wait_for_exit = async |child: &mut Child| loop {
            match child.try_wait() {
                Ok(None) => sleep(POLL_INTERVAL).await,
                result => return result.ok().flatten(),
            }
        };
        if error.is::<io::Error>()
            && let Ok(Some(status)) = timeout(EXIT_TIMEOUT, wait_for_exit(&mut self.child)).await
        {
            error = match status.code() {
                Some(2) => anyhow!(
                    "it refused the command line, as a release before 0.6.0 does; restart the agent instead"
                ),
                _ => anyhow!("it ended with {status}"),
            };
        }
        let _ = self.child.kill();
        let _ = timeout(START_TIMEOUT, wait_for_exit(&mut self.child)).await;
        error
    }
}

impl RunningAgent<'_> {
    /// Starts the installed program, and gives it the nodes. After an error this process still runs them.
    pub async fn start_successor(self, waiter: Option<&WaiterLink>) -> anyhow::Result<Successor> {
        let path = &self.program.path;
        let (channel, remote_end) = Channel::create_pair()?;
        let mut command = self.program.build_successor_command(remote_end);
        // Loading a program can wait for the disk.
        let child = tokio::task::spawn_blocking(move || command.spawn()).await?;
        let child = child.with_context(|| format!("cannot start program={path:?}"))?;
        let mut process = SuccessorProcess { child, channel };
        match self.hand_over(&process, waiter).await {
            Ok((frozen, report)) => Ok(Successor { process, frozen, report }),
            Err(error) => Err(process
                .kill(error)
                .await
                .context(format!("program={path:?} has not taken over"))),
        }
    }

    async fn hand_over(
        self,
        process: &SuccessorProcess,
        waiter: Option<&WaiterLink>,
    ) -> anyhow::Result<(FrozenAgent, ReloadReport)> {
        let store_format_version = crate::store::FORMAT_VERSION;
        process
            .channel
            .send_message(&Offer { format_version: FORMAT_VERSION, store_format_version })
            .await?;
        let reply = process.receive_reply(Instant::now() + START_TIMEOUT).await?;
        let Reply::Ready { version } = reply else { bail!("it sent reply={reply:?}") };

        let paused_at = Instant::now();
        let (mut frozen, mut frame, files) = (timeout(FREEZE_TIMEOUT, self.freeze(waiter)).await)
            .context("the running agent is too busy to pause")??;
        let deadline =
            Instant::now() + MIN_IMPORT_TIMEOUT + IMPORT_TIME_FACTOR * paused_at.elapsed();
        let send_snapshots = async {
            process.channel.send_frame(&mut frame, &files.list_files()).await?;
            for node in &mut frozen.nodes {
                node.send_snapshot(&process.channel).await?;
            }
            io::Result::Ok(())
        };
        // Whatever happened to the writes, only the reply decides which process continues.
        let is_sent = matches!(timeout_at(deadline, send_snapshots).await, Ok(Ok(())));
        drop(files);
        let reply = process
            .receive_reply(if is_sent {
                deadline
            } else {
                deadline.min(Instant::now() + EXIT_TIMEOUT)
            })
            .await?;
        ensure!(matches!(reply, Reply::Committed), "it sent reply={reply:?}");
        let report = ReloadReport {
            previous_version: env!("CARGO_PKG_VERSION").into(),
            version,
            pid: process.child.id(),
            pause_ms: paused_at.elapsed().as_secs_f64() * 1000.0,
            draining_flow_count: frozen.link.as_ref().map_or(0, |link| link.flow_count),
        };
        Ok((frozen, report))
    }

    /// Stops the process in the direction of its packets, so that each is either handled or still in
    /// the kernel. Also returns the [`ProcessSnapshot`].
    async fn freeze(
        self,
        waiter: Option<&WaiterLink>,
    ) -> anyhow::Result<(FrozenAgent, Frame, Descriptors)> {
        let mut files = Descriptors::default();
        let (waiter, waiter_socket) = match waiter {
            Some(waiter) => (files.add_file(waiter)?, None),
            None => UnixStream::pair()
                .and_then(|(own, other)| Ok((files.add_file(other)?, Some(own.into()))))?,
        };
        let status_listener = self.server.export_listener(&mut files)?;
        let mut gateway = match &self.services.gateway {
            Some(gateway) => Some(gateway.freeze().await?),
            None => None,
        };
        let pause = gate::pause_inputs().await;
        let freeze_devices = async {
            match &gateway {
                Some(gateway) => gateway.get_host().freeze_nodes().await,
                None => Ok(Vec::new()),
            }
        };
        let (mut nodes, device_nodes) = tokio::try_join!(self.host.freeze_nodes(), freeze_devices)?;
        ensure!(
            nodes.iter().filter(|node| node.has_snapshot()).count() == self.services.nodes.len(),
            "a node has not enrolled yet or has stopped; restart the agent instead"
        );
        let host = self.host.export_snapshot(&nodes, &mut files)?;
        let gateway_snapshot =
            gateway.as_mut().map(|it| it.export_snapshot(&device_nodes, &mut files)).transpose()?;
        let (apps, link, dns_link) = match &self.services.apps {
            Some(apps) => apps
                .export_snapshot(&mut files)
                .map(|(apps, link, dns_link)| (Some(apps), link, dns_link))?,
            None => (None, None, None),
        };
        nodes.extend(device_nodes);
        let snapshot =
            ProcessSnapshot { waiter, status_listener, host, apps, gateway: gateway_snapshot };
        Ok((
            FrozenAgent { pause, gateway, nodes, link, dns_link, waiter_socket },
            Frame::encode(&snapshot),
            files,
        ))
    }
}

impl Successor {
    /// Ends the nodes of this process, answers `request`, and serves the userspace connections until
    /// they end or `wait_for_signal` returns. Returns what the process has to execute instead of exiting.
    pub async fn finish_reload(
        self,
        agent: RunningAgent<'_>,
        gateway: Option<Gateway>,
        waiter: Option<WaiterLink>,
        request: ReloadRequest,
        wait_for_signal: impl Future<Output = ()>,
        undelivered: &mut Vec<UndeliveredStream>,
    ) -> Option<Command> {
        let Self { mut process, frozen, report } = self;
        let FrozenAgent { pause, gateway: frozen_gateway, nodes, link, dns_link, waiter_socket } =
            frozen;
        // The shared sockets now belong to the successor.
        std::mem::forget(pause);
        agent.server.set_file_owned(false);
        let is_drained = tokio_util::sync::CancellationToken::new();
        let forward_dns = dns_link.map(|link| link.forward_queries(is_drained.cancelled()));
        let beacons = frozen_gateway.as_ref().and_then(FrozenGateway::repeat_beacons);
        let device_host = match frozen_gateway {
            Some(gateway) => Some(gateway.retire().await),
            None => None,
        };
        let stop_gateway = gateway.map(|gateway| tokio::spawn(gateway.shut_down()));
        let mut nodes = Vec::from_iter(
            join_all(nodes.into_iter().map(FrozenNode::retire)).await.into_iter().flatten(),
        );
        let flow_writes =
            Vec::from_iter(nodes.iter_mut().filter_map(|node| node.flow_write.take()));
        let own_node: Option<RetiredNode> = nodes.into_iter().next().filter(|_| link.is_some());
        let apps = agent.services.apps.as_ref();

        let is_ending = tokio_util::sync::CancellationToken::new();
        let drain = async {
            if let Some((apps, (link, node))) = apps.zip(link.zip(own_node)) {
                *undelivered = apps.drain_connections(link, node, &is_ending).await;
            }
            is_drained.cancel();
        };
        let supervise = async {
            let release = async {
                join_all(flow_writes).await;
                join_all(stop_gateway).await;
                join_all(apps.map(|apps| apps.release_interface())).await;
                join_all(
                    [Some(agent.host), device_host.as_ref()]
                        .into_iter()
                        .flatten()
                        .map(Host::release_directory),
                )
                .await;
                let _ = process.channel.send_message(&Released).await;
            };
            let receive_reply = async {
                let _beacons = beacons;
                process.receive_reply(Instant::now() + CONFIRMATION_TIMEOUT).await
            };
            let ((), reply) = tokio::join!(release, receive_reply);
            let result = match reply {
                Ok(Reply::Stopped) => Err("the agent stopped during the reload, because it was told to or its first process ended".into()),
                _ => Ok(report.clone()),
            };
            let Err(error) = reply else {
                if result.is_ok() {
                    tracing::info!(pid = report.pid, version = %report.version, pause_ms = report.pause_ms, "reloaded");
                }
                request.send_result(result).await;
                drop(waiter);
                waiter_socket.iter().for_each(waiter::forward_signals);
                return Ok(());
            };
            let (error, path) = (process.kill(error).await, &agent.program.path);
            let message = format!(
                "program={path:?} failed just after it took over, so the previous one restarts: {error:#}"
            );
            tracing::error!("{message}");
            request.send_result(Err(message)).await;
            is_ending.cancel();
            Err(waiter)
        };

        let is_signaled = std::cell::Cell::new(false);
        let is_decided = tokio_util::sync::CancellationToken::new();
        let handle_signal = async {
            wait_for_signal.await;
            is_signaled.set(true);
            is_decided.cancelled().await;
            match waiter_socket {
                // The successor then ends the connections of this process.
                Some(_) => waiter::request_stop(0),
                None => is_ending.cancel(),
            }
            std::future::pending().await
        };
        let run = async {
            let supervise = async { (supervise.await, is_decided.cancel()).0 };
            let (result, (), _) = tokio::join!(supervise, drain, join_all(forward_dns));
            // The runtime delivers a signal that preceded `forward_signals`.
            sleep(POLL_INTERVAL).await;
            result
        };
        let result = tokio::select! {
            result = run => result,
            result = handle_signal => result,
        };
        match result {
            Ok(()) => waiter_socket.map(|socket| agent.program.build_wait_command(socket)),
            Err(_) if is_signaled.get() => None,
            Err(waiter) => Some(agent.program.build_restart_command(waiter.map(OwnedFd::from))),
        }
    }
}
