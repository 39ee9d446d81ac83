//! Decides when a standby gateway claims a group of devices. It does no I/O.
//!
//! The controllers decide which gateway is active, so a wrong claim costs only a takeover. Time is
//! counted in ticks, so a standby that was paused does not take its pause for the other's silence.

use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::{DeviceGroup, DeviceLink, GatewayAssignment, GatewayStatus, NodeId};

use super::frames::Beacon;

pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// After this many ticks without a beacon, a standby tests its own link to the LAN.
const PROBE_TICK_COUNT: u32 = 3;
/// After this many, it claims the group.
const SILENT_TICK_COUNT: u32 = 6;
/// It also claims a group whose gateway has had no responsive controller for longer than a redial takes.
const DISCONNECTED_TICK_COUNT: u32 = 50;
/// Before that, it tests its own connection, because the two gateways can share the failed uplink.
const HEARTBEAT_TICK_COUNT: u32 = 10;
/// It needs a controller for this long itself, because either gateway can return first from an outage.
const CONNECTED_TICK_COUNT: u32 = 100;
const MAX_PROBES_PER_TICK: usize = 64;

#[derive(Default)]
struct GroupState {
    /// The ticks since the last beacon of another gateway that is active.
    silent_tick_count: u32,
    /// The ticks with a controller since the last beacon which said that its sender had one.
    disconnected_tick_count: u32,
    has_heard_active: bool,
    /// A device has sent ARP during the silence, so this gateway's own link works.
    has_heard_device: bool,
    next_probe_index: usize,
}

#[derive(Default)]
pub(super) struct Election {
    gateway_id: Option<NodeId>,
    assignment: Arc<GatewayAssignment>,
    /// One for each group of `assignment`.
    states: Vec<GroupState>,
    /// The consecutive ticks in which this gateway had a responsive controller.
    connected_tick_count: u32,
    is_heartbeat_due: bool,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct TickOutput {
    pub beacons: Vec<Beacon>,
    /// The devices to send an ARP probe to.
    pub probes: Vec<Ipv4Addr>,
}

impl Election {
    pub fn set_assignment(
        &mut self,
        gateway_id: Option<NodeId>,
        assignment: Arc<GatewayAssignment>,
    ) {
        let previous = std::mem::replace(&mut self.assignment, assignment);
        let mut states = Vec::from_iter(previous.groups.iter().zip(self.states.drain(..)));
        let take_state = |group: &DeviceGroup| {
            let index =
                states.iter().position(|(it, _)| (&it.via, it.term) == (&group.via, group.term));
            let is_active = group.active_gateway == gateway_id;
            let silent_tick_count = if is_active { SILENT_TICK_COUNT } else { 0 };
            let new_state = GroupState { silent_tick_count, ..GroupState::default() };
            index.map_or(new_state, |index| states.swap_remove(index).1)
        };
        self.states = self.assignment.groups.iter().map(take_state).collect();
        self.gateway_id = gateway_id;
    }

    /// Returns whether this gateway answers for the router address.
    pub fn is_routing(&self) -> bool {
        self.iter_groups().any(|(group, state)| self.is_serving(group, state))
    }

    /// A gateway without a controller learns of a takeover only from the beacons of its successor.
    fn is_serving(&self, group: &DeviceGroup, state: &GroupState) -> bool {
        group.active_gateway == self.gateway_id && state.silent_tick_count >= SILENT_TICK_COUNT
    }

    pub fn has_group(&self, via: &str) -> bool {
        self.assignment.groups.iter().any(|group| group.via == via)
    }

    pub fn is_routing_other_group(&self, via: &str) -> bool {
        self.iter_groups().any(|(group, state)| group.via != via && self.is_serving(group, state))
    }

    pub fn handle_beacon(&mut self, beacon: &Beacon) {
        let mut groups = self.assignment.groups.iter().zip(&mut self.states);
        let Some((group, state)) = groups.find(|(group, _)| group.via == beacon.via) else {
            return;
        };
        if beacon.term >= group.term && Some(beacon.gateway_id) != self.gateway_id {
            (state.silent_tick_count, state.has_heard_device) = (0, false);
            state.has_heard_active |= Some(beacon.gateway_id) == group.active_gateway;
            if beacon.is_connected {
                state.disconnected_tick_count = 0;
            }
        }
    }

    pub fn handle_arp_sender(&mut self, address: Ipv4Addr) {
        for (group, state) in self.assignment.groups.iter().zip(&mut self.states) {
            let link = DeviceLink::Lan(address);
            state.has_heard_device |= state.silent_tick_count >= PROBE_TICK_COUNT
                && group.devices.binary_search_by_key(&link, |&(_, link)| link).is_ok();
        }
    }

    /// `is_connected` says whether this gateway has a responsive controller.
    pub fn handle_tick(&mut self, is_connected: bool) -> TickOutput {
        let mut output = TickOutput::default();
        self.connected_tick_count =
            if is_connected { self.connected_tick_count.saturating_add(1) } else { 0 };
        for (group, state) in self.assignment.groups.iter().zip(&mut self.states) {
            state.silent_tick_count = state.silent_tick_count.saturating_add(1);
            state.disconnected_tick_count =
                if is_connected { state.disconnected_tick_count.saturating_add(1) } else { 0 };
            self.is_heartbeat_due |= group.active_gateway != self.gateway_id
                && state.disconnected_tick_count == HEARTBEAT_TICK_COUNT;
            if group.active_gateway != self.gateway_id
                && state.silent_tick_count >= PROBE_TICK_COUNT
            {
                output.probes.extend(state.take_probes(group));
            }
        }
        for (group, _) in self.iter_groups().filter(|(group, state)| self.is_serving(group, state))
        {
            output.beacons.extend(self.gateway_id.map(|gateway_id| Beacon {
                via: group.via.clone(),
                gateway_id,
                term: group.term,
                is_connected,
            }));
        }
        output
    }

    /// Returns whether the gateway's node has to send a heartbeat now.
    pub fn take_heartbeat_request(&mut self) -> bool {
        std::mem::take(&mut self.is_heartbeat_due)
    }

    pub fn build_status(&self) -> GatewayStatus {
        let mut status = GatewayStatus { revision: self.assignment.revision, ..Default::default() };
        for ((group, state), index) in self.iter_groups().zip(0..) {
            let has_failed = match state.silent_tick_count >= SILENT_TICK_COUNT {
                true => state.has_heard_device,
                false => {
                    state.disconnected_tick_count >= DISCONNECTED_TICK_COUNT
                        && self.connected_tick_count >= CONNECTED_TICK_COUNT
                }
            };
            let is_claimed = group
                .active_gateway
                .is_none_or(|active| Some(active) != self.gateway_id && has_failed);
            status.heard_groups.extend(state.has_heard_active.then_some(index));
            status.claimed_groups.extend(is_claimed.then_some(index));
        }
        status
    }

    fn iter_groups(&self) -> impl Iterator<Item = (&DeviceGroup, &GroupState)> {
        self.assignment.groups.iter().zip(&self.states)
    }
}

impl GroupState {
    /// Probes each device at the full rate once, and then one device in each tick.
    fn take_probes(&mut self, group: &DeviceGroup) -> impl Iterator<Item = Ipv4Addr> {
        if self.silent_tick_count == PROBE_TICK_COUNT {
            self.next_probe_index = 0;
        }
        let (start, device_count) = (self.next_probe_index, group.devices.len());
        let count = device_count.saturating_sub(start).clamp(1, MAX_PROBES_PER_TICK);
        self.next_probe_index += if self.has_heard_device { 0 } else { count };
        let devices = (start..self.next_probe_index)
            .filter_map(move |index| group.devices.get(index.checked_rem(device_count)?));
        devices.map(|&(_, DeviceLink::Lan(address))| address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PRINTER: Ipv4Addr = Ipv4Addr::new(192, 168, 1, 40);

    fn start_election(gateway_id: u32, active_id: Option<u32>, term: u64) -> Election {
        let devices = vec![(NodeId(9), DeviceLink::Lan(PRINTER))];
        let group = DeviceGroup {
            via: "tag:a".into(),
            active_gateway: active_id.map(NodeId),
            term,
            devices,
        };
        let mut election = Election::default();
        let assignment = GatewayAssignment { revision: term, groups: vec![group] };
        election.set_assignment(Some(NodeId(gateway_id)), Arc::new(assignment));
        election
    }

    fn deliver_beacons(sender: &mut Election, is_connected: bool, receiver: &mut Election) {
        for beacon in sender.handle_tick(is_connected).beacons {
            receiver.handle_beacon(&beacon);
        }
    }

    fn is_claiming(election: &Election) -> bool {
        election.build_status().claimed_groups == [0]
    }

    #[test]
    fn a_standby_claims_a_silent_group_only_if_its_own_link_works() {
        for is_link_up in [true, false] {
            let [mut active, mut standby] = [1, 2].map(|id| start_election(id, Some(1), 5));
            deliver_beacons(&mut active, true, &mut standby);
            assert_eq!(standby.build_status().heard_groups, [0]);
            for _ in 0..SILENT_TICK_COUNT {
                assert!(!is_claiming(&standby) && !standby.is_routing());
                let probes = standby.handle_tick(true).probes;
                probes.iter().filter(|_| is_link_up).for_each(|&it| standby.handle_arp_sender(it));
            }
            assert_eq!(is_claiming(&standby), is_link_up);
            deliver_beacons(&mut active, true, &mut standby);
            assert!(!is_claiming(&standby));
        }
    }

    #[test]
    fn a_standby_claims_from_a_gateway_without_a_controller_only_if_it_has_one() {
        for is_standby_connected in [true, false] {
            let [mut active, mut standby] = [1, 2].map(|id| start_election(id, Some(1), 5));
            for _ in 0..CONNECTED_TICK_COUNT {
                assert!(!is_claiming(&standby));
                deliver_beacons(&mut active, false, &mut standby);
                assert_eq!(standby.handle_tick(is_standby_connected), TickOutput::default());
            }
            assert_eq!(is_claiming(&standby), is_standby_connected);
        }
    }

    #[test]
    fn a_connected_standby_tests_its_own_uplink_and_claims_after_five_seconds() {
        let [mut active, mut standby] = [1, 2].map(|id| start_election(id, Some(1), 5));
        for is_active_connected in [true, false] {
            let mut heartbeat_count = 0;
            for _ in 0..if is_active_connected { CONNECTED_TICK_COUNT } else { 49 } {
                assert!(!is_claiming(&standby));
                deliver_beacons(&mut active, is_active_connected, &mut standby);
                standby.handle_tick(true);
                heartbeat_count += u32::from(standby.take_heartbeat_request());
            }
            assert_eq!(heartbeat_count, u32::from(!is_active_connected));
        }
        assert!(is_claiming(&standby));
    }

    #[test]
    fn a_gateway_stops_routing_while_it_hears_its_successor() {
        let (mut former, mut successor) =
            (start_election(1, Some(1), 5), start_election(2, Some(2), 6));
        deliver_beacons(&mut former, false, &mut successor);
        deliver_beacons(&mut successor, true, &mut former);
        assert!(successor.is_routing() && !former.is_routing());
        (0..SILENT_TICK_COUNT).for_each(|_| drop(former.handle_tick(false)));
        assert!(former.is_routing());
    }

    #[test]
    fn a_group_without_a_gateway_is_claimed_at_once() {
        assert!(is_claiming(&start_election(1, None, 0)));
    }
}
