//! The flows of a device that no peer can describe, in a form that another gateway can restore.
//!
//! A peer can tell who opened a TCP connection, because the device's socket confirms the answer.
//! Nothing confirms that of a UDP flow, so a peer could call any datagram a reply. Another device of
//! the same gateway loses its record of a connection at the same time.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use ceview_model::{NodeId, NodeView, UDP};
use serde::{Deserialize, Serialize};

use super::record::{EncodedFlow, FlowClock, FlowRecord};

/// Only the most recently used flows of each protocol are kept, because a gateway sends them each second.
const MAX_FLOW_COUNT: usize = 32;
/// The reading of the flows' clock at the export. It exceeds the age of any flow's last packet.
const EXPORT_TIME: Duration = Duration::from_secs(1 << 12);

/// The encoded epoch and flows, whose times are relative to the export. Empty without a flow.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MirroredFlows(Vec<u8>);

fn build_clock(exported_at: Instant) -> FlowClock {
    FlowClock { boot_id: 0, instant: exported_at, monotonic_time: EXPORT_TIME }
}

impl MirroredFlows {
    pub(crate) fn encode_records(
        records: impl Iterator<Item = (NodeId, FlowRecord)>,
        view: &NodeView,
        sibling_ids: &BTreeSet<NodeId>,
        now: Instant,
    ) -> Self {
        let mut records = Vec::from_iter(records.filter(|(peer_id, it)| {
            it.ports.protocol == UDP
                || sibling_ids.contains(peer_id) && it.to_connection().is_some()
        }));
        if records.is_empty() {
            return Self::default();
        }
        records.sort_by_key(|(_, it)| Reverse(it.flow.expires_at));
        let (datagram_flows, connections): (Vec<_>, Vec<_>) =
            records.into_iter().partition(|(_, it)| it.ports.protocol == UDP);
        let lists = [datagram_flows, connections].into_iter();
        let newest = lists.flat_map(|it| it.into_iter().take(MAX_FLOW_COUNT));
        let flows = Vec::from_iter(newest.map(|(id, it)| (id, it.encode(build_clock(now)))));
        Self(postcard::to_vec(&(view.head.epoch, flows)).expect("a vector takes any write"))
    }

    /// Omits the flows that have expired, and all of them if their node IDs are of another epoch.
    pub(crate) fn decode_records(
        &self,
        view: &NodeView,
        exported_at: Instant,
        now: Instant,
    ) -> Vec<(NodeId, FlowRecord)> {
        let (epoch, flows): (u64, Vec<(NodeId, EncodedFlow)>) =
            postcard::from_bytes(&self.0).unwrap_or_default();
        let flows = flows.into_iter().take_while(|_| epoch == view.head.epoch);
        let records = flows.map(|(id, it)| (id, it.decode(build_clock(exported_at), now)));
        records.filter(|(_, it)| it.flow.expires_at > now).collect()
    }
}
