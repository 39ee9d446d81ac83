//! What a relay counts, and its Prometheus metrics.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::registry::Registry;
use serde::{Deserialize, Serialize};

/// Only the relay's task writes to these.
#[derive(Default)]
pub struct Counters {
    pub(crate) node_count: AtomicU64,
    pub(crate) connection_count: AtomicU64,
    received_frame_count: AtomicU64,
    received_byte_count: AtomicU64,
    sent_frame_count: AtomicU64,
    sent_byte_count: AtomicU64,
    dropped_frame_count: AtomicU64,
}

/// The totals are since the relay's start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayStatus {
    /// The nodes that have sent a frame in the last 90 s.
    pub node_count: u64,
    /// The TLS connections of nodes without UDP.
    pub connection_count: u64,
    pub received_frame_count: u64,
    pub received_byte_count: u64,
    pub sent_frame_count: u64,
    pub sent_byte_count: u64,
    pub dropped_frame_count: u64,
}

impl Counters {
    pub(crate) fn record_receive(&self, size: usize) {
        self.received_frame_count.fetch_add(1, Relaxed);
        self.received_byte_count.fetch_add(size as u64, Relaxed);
    }

    pub(crate) fn record_send(&self, size: usize, is_sent: bool) {
        if is_sent {
            self.sent_frame_count.fetch_add(1, Relaxed);
            self.sent_byte_count.fetch_add(size as u64, Relaxed);
        } else {
            self.dropped_frame_count.fetch_add(1, Relaxed);
        }
    }

    pub fn read_status(&self) -> RelayStatus {
        RelayStatus {
            node_count: self.node_count.load(Relaxed),
            connection_count: self.connection_count.load(Relaxed),
            received_frame_count: self.received_frame_count.load(Relaxed),
            received_byte_count: self.received_byte_count.load(Relaxed),
            sent_frame_count: self.sent_frame_count.load(Relaxed),
            sent_byte_count: self.sent_byte_count.load(Relaxed),
            dropped_frame_count: self.dropped_frame_count.load(Relaxed),
        }
    }
}

type Labels = [(&'static str, String); 1];
type Metric = (&'static str, &'static str, fn(&RelayStatus) -> u64);

const GAUGES: [Metric; 2] = [
    ("relay_nodes", "Nodes that have sent the relay a frame in the last 90 s", |it| it.node_count),
    ("relay_connections", "TLS connections of nodes without UDP", |it| it.connection_count),
];
const COUNTERS: [Metric; 5] = [
    ("relay_received_frames", "Frames from nodes", |it| it.received_frame_count),
    ("relay_received_bytes", "Bytes of the frames from nodes", |it| it.received_byte_count),
    ("relay_sent_frames", "Frames to nodes", |it| it.sent_frame_count),
    ("relay_sent_bytes", "Bytes of the frames to nodes", |it| it.sent_byte_count),
    ("relay_dropped_frames", "Frames for which a send queue had no room", |it| {
        it.dropped_frame_count
    }),
];

/// Adds the metrics of each relay, with its name as the label `relay`.
pub fn register_metrics(registry: &mut Registry, relays: &[(String, RelayStatus)]) {
    for (name, help, read_value) in GAUGES {
        let family = Family::<Labels, Gauge<u64, AtomicU64>>::default();
        for (relay, status) in relays {
            family.get_or_create(&[("relay", relay.clone())]).set(read_value(status));
        }
        registry.register(name, help, family);
    }
    for (name, help, read_value) in COUNTERS {
        let family = Family::<Labels, Counter>::default();
        for (relay, status) in relays {
            family.get_or_create(&[("relay", relay.clone())]).inc_by(read_value(status));
        }
        registry.register(name, help, family);
    }
}
