//! Reads the flow file of release 0.4.0, which has each flow's initiator but no addresses or expiry.

use std::time::{Duration, Instant};

use ceview_model::{NodeId, NodeView, TCP};
use serde::Deserialize;

use super::flow::{DATAGRAM_TIMEOUT, Flow, FlowPorts};
use super::translation::TunnelAddresses;
use super::{Direction, FlowAddresses, FlowRecord, StoredFlows, UntrackedConnections};
use crate::HashMap;

pub(super) const FORMAT_VERSION: u8 = 2;
/// That release renewed the time of its file this often, and marked the file at a clean stop.
const TOUCH_INTERVAL: Duration = Duration::from_secs(60);

/// The file is [`FORMAT_VERSION`], an optional mark, and a sequence of these.
#[derive(Deserialize)]
struct StoredRecord {
    peer_id: NodeId,
    protocol: u8,
    local_port: u16,
    remote_port: u16,
    is_inbound: bool,
    _is_current: bool,
    state: DatagramState,
}

#[derive(Deserialize)]
enum DatagramState {
    Ended,
    Open,
    /// The flow was open at the end of an earlier run, and has had no packet since.
    Inherited {
        /// When that run ended, or 0 if that is unknown.
        stopped_unix_s: u32,
    },
}

/// Adds the TCP connections of `stored` to `untracked`, and returns its open datagram flows. Each gets
/// a record for every pair of addresses that it can have, and expires 3 min after the end of its run.
pub(super) fn read_flows(
    stored: &StoredFlows,
    view: &NodeView,
    untracked: &mut UntrackedConnections,
    now: Instant,
) -> Vec<(NodeId, FlowRecord)> {
    let Ok(((_, mark), mut bytes)) = postcard::take_from_bytes::<(u8, Option<u64>)>(&stored.bytes)
    else {
        return Vec::new();
    };
    let file_age = stored.unix_time.saturating_sub(stored.modified_unix_time);
    let stop_duration =
        file_age.saturating_sub(if mark.is_some() { Duration::ZERO } else { TOUCH_INTERVAL });
    let mut datagram_flows = HashMap::default();
    while let Ok((record, remainder)) = postcard::take_from_bytes::<StoredRecord>(bytes) {
        bytes = remainder;
        let (local_port, remote_port) = (record.local_port.into(), record.remote_port.into());
        let key =
            (record.peer_id, FlowPorts { protocol: record.protocol, local_port, remote_port });
        let initiator = if record.is_inbound { Direction::Inbound } else { Direction::Outbound };
        let idle_time = match record.state {
            DatagramState::Ended => DATAGRAM_TIMEOUT,
            DatagramState::Open | DatagramState::Inherited { stopped_unix_s: 0 } => stop_duration,
            DatagramState::Inherited { stopped_unix_s } => stop_duration
                .max(stored.unix_time.saturating_sub(Duration::from_secs(stopped_unix_s.into()))),
        };
        if record.protocol == TCP {
            untracked.unconfirmed.insert(key, initiator);
        } else {
            datagram_flows.insert(key, (initiator, DATAGRAM_TIMEOUT.saturating_sub(idle_time)));
        }
    }
    let mut records = Vec::new();
    for ((peer_id, ports), (initiator, timeout)) in datagram_flows {
        let Some(peer) = view.peers.get(&peer_id).filter(|_| !timeout.is_zero()) else { continue };
        let addresses = TunnelAddresses { own: view.local.addresses, peer: peer.record.addresses };
        for wire in addresses.iter_wire_pairs(initiator) {
            let mut flow = Flow::new(now, initiator, FlowAddresses { application: wire, wire });
            flow.expires_at = now + timeout;
            records.push((peer_id, FlowRecord { ports, wire_remote_port: None, flow }));
        }
    }
    records
}
