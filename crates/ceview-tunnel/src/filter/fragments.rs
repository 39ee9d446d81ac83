//! Associates later IPv4 fragments with the flow of their first fragment.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use super::flow::FlowPorts;
use super::{AddressPair, Direction};

const FRAGMENT_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_DATAGRAM_COUNT: usize = 256;

/// A fragmented datagram: its direction, addresses, protocol and identification field.
pub(super) type DatagramId = (Direction, AddressPair, u8, u16);

/// The fragmented datagrams that recently passed the filter, oldest first.
#[derive(Default)]
pub(super) struct FragmentTable(VecDeque<(DatagramId, FlowPorts, Instant)>);

impl FragmentTable {
    /// Records the verdict on a first fragment: its flow, or `None` if it did not pass.
    pub fn set_flow(&mut self, id: DatagramId, flow: Option<FlowPorts>, now: Instant) {
        self.0.retain(|&(other, _, expires_at)| other != id && expires_at > now);
        let Some(flow) = flow else { return };
        if self.0.len() == MAX_DATAGRAM_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((id, flow, now + FRAGMENT_TIMEOUT));
    }

    pub fn find_flow(&self, id: DatagramId, now: Instant) -> Option<FlowPorts> {
        let &(_, flow, expires_at) = self.0.iter().rfind(|(other, ..)| *other == id)?;
        (expires_at > now).then_some(flow)
    }
}
