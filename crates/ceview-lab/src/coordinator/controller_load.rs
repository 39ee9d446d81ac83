//! Measures the load on the controllers: their connections, their nodes and the packets that they
//! send. No figure comes from a controller's own counters.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;

use super::Coordinator;
use crate::host::messages::{PacketCounts, Tally};
use crate::machine::messages::{MachineReply, MachineRequest};
use crate::scenario::Trigger;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A machine that takes longer counts as down or cut off.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);
/// The packets of a rotation count until this long after `enforced`.
const ROTATION_TAIL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct ControllerLoad {
    has_rotation_started: AtomicBool,
    /// Locked from `enforced` until the packets of the first rotation are counted.
    rotation_tail: tokio::sync::Mutex<()>,
    move_count: parking_lot::Mutex<u64>,
}

impl Coordinator {
    /// Starts the measurements. The moves of the set-up do not count.
    pub(super) async fn start_load_sampling(self: &Arc<Self>) {
        self.sample_sessions().await;
        *self.controller_load.move_count.lock() = 0;
        let coordinator = self.clone();
        self.spawn_background(async move {
            loop {
                tokio::time::sleep(SAMPLE_INTERVAL).await;
                coordinator.sample_sessions().await;
            }
        });
    }

    /// Waits for the packet count of a rotation that is already enforced, and takes a last sample.
    pub(super) async fn finish_load_sampling(&self) {
        drop(self.controller_load.rotation_tail.lock().await);
        self.sample_sessions().await;
        self.record_measurement("node_move_count", *self.controller_load.move_count.lock() as f64);
    }

    async fn sample_sessions(&self) {
        let controller_machines = self.list_controller_machines();
        let (connections, sessions) = tokio::join!(
            self.collect_tallies(&controller_machines, &MachineRequest::CountConnections),
            self.collect_tallies(&self.machines.node_machines, &MachineRequest::CountSessions),
        );
        let tally: Tally = connections.into_iter().chain(sessions).flatten().sum();
        *self.controller_load.move_count.lock() += tally.move_count;
        self.record_measurement("controller_connection_count", tally.connection_count as f64);
        let mut node_counts = BTreeMap::<SocketAddr, u64>::new();
        for (controller, count) in tally.node_counts {
            *node_counts.entry(controller).or_default() += count;
        }
        for index in 0..self.plan.placement.controller_count {
            let count = node_counts.get(&self.network.get_controller_addresses(index).nodes);
            let name = format!("controller-{index}.peak_node_count");
            self.record_measurement(name, count.copied().unwrap_or(0) as f64);
        }
    }

    /// Starts to count packets if the change `name` is the first rotation of the run.
    pub(super) async fn measure_first_rotation(self: &Arc<Self>, name: &str) {
        if self.controller_load.has_rotation_started.swap(true, Ordering::Relaxed)
            || self.take_packet_counts().await.is_none()
        {
            return;
        }
        let enforced = Trigger::at_event(format!("{name}.enforced"));
        self.spawn_background(self.clone().record_rotation_packets(enforced));
    }

    async fn record_rotation_packets(self: Arc<Self>, enforced: Trigger) -> Result<()> {
        self.events.wait_for(&enforced).await;
        let _guard = self.controller_load.rotation_tail.lock().await;
        tokio::time::sleep(ROTATION_TAIL).await;
        let Some(PacketCounts { tcp, udp }) = self.take_packet_counts().await else {
            return Ok(());
        };
        for (protocol, count) in [("", tcp + udp), ("tcp_", tcp), ("udp_", udp)] {
            let per_node = count as f64 / self.plan.count_nodes() as f64;
            self.record_measurement(format!("rotation_{protocol}packets_per_node"), per_node);
        }
        Ok(())
    }

    /// Returns what the controllers have sent since the previous call, unless a machine is missing.
    /// A kernel counts for its whole machine, so on shared machines the nodes count what arrives.
    async fn take_packet_counts(&self) -> Option<PacketCounts> {
        let tallies = if self.network.has_dedicated_controller_machines() {
            let machines = self.list_controller_machines();
            self.collect_tallies(&machines, &MachineRequest::CountSentPackets).await
        } else {
            let machines = &self.machines.node_machines;
            self.collect_tallies(machines, &MachineRequest::CountReceivedPackets).await
        };
        Some(tallies.into_iter().sum::<Option<Tally>>()?.packet_counts)
    }

    fn list_controller_machines(&self) -> BTreeSet<usize> {
        let placement = self.plan.placement;
        (0..placement.controller_count).map(|index| placement.locate_controller(index)).collect()
    }

    /// Returns `None` for each of `machines` that does not answer.
    async fn collect_tallies(
        &self,
        machines: &BTreeSet<usize>,
        request: &MachineRequest,
    ) -> Vec<Option<Tally>> {
        let call = async |machine| match tokio::time::timeout(
            REPLY_TIMEOUT,
            self.machines.call(machine, request),
        )
        .await
        {
            Ok(Ok(MachineReply::Tally(tally))) => Some(tally),
            result => {
                self.print(&format!("machine {machine} missed {request:?}: {result:?}"));
                None
            }
        };
        join_all(Vec::from_iter(machines.iter().copied().map(call))).await
    }
}
