//! TCP echo connections through the agent's socket API. Each chunk is a probe whose
//! slot is its sequence number, so lost, repeated or altered bytes are all detected.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use ceview_agent::NodeHandle;
use ceview_agent::apps::Sockets;
use ceview_checker::{Event, HistoryWriter, Timestamp};
use ceview_stack::{TcpListener, TcpStream};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};

use super::messages::OutgoingFlow;
use super::probe::{PROBE_LENGTH, Probe};
use super::recorder::Recorder;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);

/// Aborted when dropped.
pub type StreamTasks = JoinSet<()>;

/// The node at which connections start and end.
pub struct StreamNode {
    pub index: u32,
    pub history: HistoryWriter,
    pub recorder: Arc<Recorder>,
    pub is_traffic_stopped: Arc<AtomicBool>,
}

pub struct StreamFlow {
    pub outgoing: OutgoingFlow,
    pub first_reply_at: OnceLock<Timestamp>,
}

impl StreamFlow {
    pub fn new(outgoing: OutgoingFlow) -> Self {
        Self { outgoing, first_reply_at: OnceLock::new() }
    }

    fn record_reply(&self) {
        self.first_reply_at.get_or_init(Timestamp::now);
    }
}

/// Listens on `ports`, and opens the connections of `flows`.
pub fn start_tasks(
    node: Arc<StreamNode>,
    handle: &NodeHandle,
    ports: &[u16],
    flows: &[Arc<StreamFlow>],
) -> Result<StreamTasks> {
    let sockets = Sockets::open(handle);
    let mut tasks = JoinSet::new();
    for &port in ports {
        tasks.spawn(accept_connections(
            node.clone(),
            sockets.stack().listen(port)?,
            sockets.clone(),
        ));
    }
    for flow in flows {
        let (node, sockets) = (node.clone(), sockets.clone());
        if flow.outgoing.flow.is_short {
            tasks.spawn(open_short_connections(node, sockets, flow.clone()));
        } else {
            tasks.spawn(keep_connected(node, sockets, flow.clone()));
        }
    }
    Ok(tasks)
}

async fn accept_connections(node: Arc<StreamNode>, listener: TcpListener, _sockets: Sockets) {
    let mut connections = JoinSet::new();
    while let Ok(stream) = listener.accept().await {
        while connections.try_join_next().is_some() {}
        connections.spawn(echo_probes(node.clone(), stream));
    }
}

async fn echo_probes(node: Arc<StreamNode>, mut stream: TcpStream) -> io::Result<()> {
    for sequence in 0.. {
        let probe = receive_probe(&node, &mut stream, sequence).await?;
        stream.write_all(&probe.to_reply(Timestamp::now()).encode()).await?;
    }
    Ok(())
}

async fn keep_connected(node: Arc<StreamNode>, sockets: Sockets, flow: Arc<StreamFlow>) {
    let OutgoingFlow { flow: plan, destination_name, .. } = &flow.outgoing;
    loop {
        if let Ok(Ok(stream)) =
            timeout(CONNECT_TIMEOUT, sockets.connect(destination_name, plan.port)).await
        {
            let error = exchange_probes(&node, stream, &flow).await;
            tracing::debug!(flow = plan.id, %error, "the connection ended");
            node.history.record(Event::StreamReset { flow: plan.id });
        }
        sleep(RECONNECT_DELAY).await;
    }
}

/// Exchanges one probe on a new connection in each interval. The checker sees a timeout as a gap,
/// and any other failure as a reset.
async fn open_short_connections(node: Arc<StreamNode>, sockets: Sockets, flow: Arc<StreamFlow>) {
    let OutgoingFlow { flow: plan, destination_name, .. } = &flow.outgoing;
    let exchange_probe = async || {
        node.history.record(Event::Sent { flow: plan.id });
        let mut stream = sockets.connect(destination_name, plan.port).await?;
        stream.write_all(&Probe::new(plan, 0, Timestamp::now()).encode()).await?;
        receive_probe(&node, &mut stream, 0).await?;
        anyhow::Ok(stream.shutdown().await?)
    };
    sleep(plan.interval.mul_f64(rand::random())).await;
    let mut ticks = interval(plan.interval);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    while !node.is_traffic_stopped.load(Relaxed) {
        ticks.tick().await;
        match timeout(CONNECT_TIMEOUT, exchange_probe()).await {
            Ok(Ok(())) => flow.record_reply(),
            Ok(Err(error)) => {
                tracing::debug!(flow = plan.id, %error, "a short connection failed");
                node.history.record(Event::StreamReset { flow: plan.id });
            }
            Err(_) => {}
        }
    }
}

async fn exchange_probes(node: &StreamNode, stream: TcpStream, flow: &StreamFlow) -> io::Error {
    let (mut reader, mut writer) = tokio::io::split(stream);
    let plan = &flow.outgoing.flow;
    let send = async {
        let mut ticks = interval(plan.interval);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut sequence = 0;
        loop {
            ticks.tick().await;
            if node.is_traffic_stopped.load(Relaxed) {
                std::future::pending::<()>().await;
            }
            let now = Timestamp::now();
            node.history.record_at(now, Event::Sent { flow: plan.id });
            if let Err(error) = writer.write_all(&Probe::new(plan, sequence, now).encode()).await {
                return error;
            }
            sequence += 1;
        }
    };
    let receive = async {
        let mut sequence = 0;
        loop {
            if let Err(error) = receive_probe(node, &mut reader, sequence).await {
                return error;
            }
            flow.record_reply();
            sequence += 1;
        }
    };
    tokio::select! { error = send => error, error = receive => error }
}

async fn receive_probe(
    node: &StreamNode,
    reader: &mut (impl AsyncRead + Unpin),
    sequence: usize,
) -> io::Result<Probe> {
    let mut bytes = [0; PROBE_LENGTH];
    reader.read_exact(&mut bytes).await?;
    let now = Timestamp::now();
    let probe =
        Probe::receive(&bytes, node.index, now, &node.history).ok_or(io::ErrorKind::InvalidData)?;
    if probe.get_slot() != sequence {
        node.history.record(Event::Corrupted { flow: probe.flow });
        return Err(io::ErrorKind::InvalidData.into());
    }
    node.recorder.handle_delivery(now);
    Ok(probe)
}
