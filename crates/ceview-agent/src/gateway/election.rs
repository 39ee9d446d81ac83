//! Decides when a standby gateway claims a group of devices. It does no I/O.
//!
//! The controllers decide which gateway is active, so a wrong claim costs only a takeover. Time is
//! counted in ticks, so a standby that was paused does not take its pause for the other's silence.

use std::cmp::Ordering;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use ceview_model::{DeviceGroup, DeviceLink, GatewayAssignment, GatewayStatus, NodeId};

use super::frames::Beacon;
use super::uplink::UplinkState;

pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(100);
/// After this many ticks without a beacon, a standby tests its own link to the LAN.
const PROBE_TICK_COUNT: u32 = 3;
/// After this many, it claims the group.
const SILENT_TICK_COUNT: u32 = 6;
/// Devices must have answered in this many of those ticks, because a link that has just returned has
/// not had a beacon yet.
const ANSWERED_TICK_COUNT: u32 = 3;
/// Their answers stop counting after this many ticks without one.
const ANSWER_TIMEOUT_TICK_COUNT: u32 = 30;
/// The groups of one router address need one gateway, because they share its MAC address. One of two
/// that both route claims the other's groups after this many ticks.
const SPLIT_TICK_COUNT: u32 = 3;
/// A standby leaves a group without a gateway to the one that routes, for this many ticks.
const VACANT_TICK_COUNT: u32 = 10;
/// It also claims a group whose gateway has had no responsive controller for longer than a redial takes.
const DISCONNECTED_TICK_COUNT: u32 = 50;
/// Before that, it tests its own connection, because the two gateways can share the failed uplink.
const HEARTBEAT_TICK_COUNT: u32 = 10;
/// It needs a controller for this long itself, because either gateway can return first from an outage.
const CONNECTED_TICK_COUNT: u32 = 100;
/// It claims much sooner if that gateway's probes fail while its own have succeeded for this long.
const UPLINK_TICK_COUNT: u32 = 3;
/// It does not after a failure of its own uplink, which the two can share, for this long.
const UPLINK_HOLD_TICK_COUNT: u32 = 100;
/// A standby that has had no controller for this long asks for a copy of the active gateway's nodes.
const ISOLATED_TICK_COUNT: u32 = 5;
const MAX_PROBES_PER_TICK: usize = 64;

#[derive(Default)]
struct GroupState {
    /// The ticks since the last beacon of another gateway that is active.
    silent_tick_count: u32,
    /// The ticks with a controller since the last beacon which said that its sender had one.
    disconnected_tick_count: u32,
    /// The last beacon of the active gateway.
    active_beacon: Option<Beacon>,
    /// The consecutive ticks in which only the uplink of that gateway was late or down.
    uplink_tick_count: u32,
    /// This standby runs a copy of the nodes, without a controller.
    runs_copy: bool,
    /// The ticks of the silence in which a device has sent ARP, so that this gateway's own link worked.
    answered_tick_count: u32,
    /// The consecutive ticks in which this gateway also routed, and outranked the active one.
    split_tick_count: u32,
}

/// The test of this gateway's link, which all groups share.
#[derive(Default)]
struct LinkProbes {
    next_index: usize,
    /// The last host that has answered.
    responder: Option<Ipv4Addr>,
    /// A host has answered since the last tick.
    has_answer: bool,
    unanswered_tick_count: u32,
}

#[derive(Default)]
pub(super) struct Election {
    gateway_id: Option<NodeId>,
    assignment: Arc<GatewayAssignment>,
    /// The recovery epoch of `assignment`.
    pub epoch: u64,
    /// One for each group of `assignment`.
    states: Vec<GroupState>,
    /// The consecutive ticks in which this gateway had a responsive controller.
    connected_tick_count: u32,
    isolated_tick_count: u32,
    uplink_hold_tick_count: u32,
    is_heartbeat_due: bool,
    /// Present while the active gateway of a group is silent.
    probes: Option<LinkProbes>,
    /// Counts down from the last beacon for a group that this gateway lacks.
    foreign_tick_count: u32,
    /// LAN hosts that can answer a probe for a group of WireGuard clients.
    pub neighbors: Vec<Ipv4Addr>,
}

#[derive(Clone, Copy)]
pub(super) struct TickInput {
    /// This gateway has a responsive controller.
    pub is_connected: bool,
    pub uplink: UplinkState,
    /// An answer to its probes is overdue, which precedes [`UplinkState::Down`].
    pub is_uplink_late: bool,
    pub channel_address: SocketAddrV4,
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

    /// Returns whether another gateway answers for the router address, and this one does not.
    pub fn is_other_gateway_routing(&self) -> bool {
        !self.is_routing() && self.states.iter().any(|it| it.silent_tick_count < SILENT_TICK_COUNT)
    }

    /// A gateway without a controller learns of a takeover only from the beacons of its successor.
    fn is_serving(&self, group: &DeviceGroup, state: &GroupState) -> bool {
        (group.active_gateway == self.gateway_id || state.runs_copy)
            && state.silent_tick_count >= SILENT_TICK_COUNT
    }

    fn find_state(&self, via: &str) -> Option<(&DeviceGroup, &GroupState)> {
        self.iter_groups().find(|(group, _)| group.via == via)
    }

    /// Returns whether this gateway is active for `via`, and hears a successor.
    pub fn is_superseded(&self, via: &str) -> bool {
        self.find_state(via).is_some_and(|(group, state)| {
            group.active_gateway == self.gateway_id && !self.is_serving(group, state)
        })
    }

    /// Returns whether the active gateway of `via` is silent, although this one's link works.
    pub fn has_lost_active(&self, via: &str) -> bool {
        self.find_state(via).is_some_and(|(_, state)| state.has_lost_active())
    }

    /// Makes this standby serve `via` until the next term.
    pub fn start_copy(&mut self, via: &str) {
        let groups = self.assignment.groups.iter().zip(&mut self.states);
        groups.filter(|(group, _)| group.via == via).for_each(|(_, state)| state.runs_copy = true);
    }

    pub fn get_channel_address(&self, via: &str) -> Option<SocketAddrV4> {
        Some(self.find_state(via)?.1.active_beacon.as_ref()?.channel_address)
    }

    pub fn is_isolated(&self) -> bool {
        self.isolated_tick_count >= ISOLATED_TICK_COUNT
    }

    /// An active gateway probes while it has a standby, and a standby while that one's probes are late or fail.
    pub fn needs_uplink_probes(&self, is_metered: bool) -> bool {
        self.iter_groups().any(|(group, state)| match group.active_gateway == self.gateway_id {
            true => group.gateways.len() > 1 && !is_metered,
            false if is_metered => state.is_active_uplink_down(),
            false => state.is_active_uplink_late(),
        })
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
            self.foreign_tick_count = SILENT_TICK_COUNT;
            return;
        };
        // A restore undoes the later terms of its lost history, and keeps the term of its backup.
        let is_current = match beacon.epoch.map_or(Ordering::Equal, |it| it.cmp(&self.epoch)) {
            Ordering::Less => beacon.term == state.get_term(group),
            Ordering::Equal => beacon.term >= state.get_term(group),
            Ordering::Greater => true,
        };
        if is_current && Some(beacon.gateway_id) != self.gateway_id {
            (state.silent_tick_count, state.answered_tick_count) = (0, 0);
            if Some(beacon.gateway_id) == group.active_gateway {
                state.active_beacon = Some(beacon.clone());
            }
            if beacon.is_connected {
                state.disconnected_tick_count = 0;
            }
        }
    }

    pub fn handle_arp_sender(&mut self, address: Ipv4Addr) {
        let Some(probes) = &mut self.probes else { return };
        let link = DeviceLink::Lan(address);
        if self.assignment.groups.iter().any(|group| {
            !group.clients.is_empty()
                || group.devices.binary_search_by_key(&link, |&(_, link)| link).is_ok()
        }) {
            probes.has_answer = true;
            probes.responder = Some(address).filter(|it| !it.is_unspecified()).or(probes.responder);
        }
    }

    /// Returns whether this gateway has to take the groups of `other_id`, if both route. That is the one
    /// with a group that the other cannot take, or else the one with the newest term.
    fn outranks_gateway(&self, other_id: NodeId) -> bool {
        let own_groups = || {
            let served = self.iter_groups().filter(|(group, state)| self.is_serving(group, state));
            served.map(|(group, _)| group).filter(|it| it.active_gateway == self.gateway_id)
        };
        let others = self.assignment.groups.iter().filter(|it| it.active_gateway == Some(other_id));
        self.foreign_tick_count == 0
            && (own_groups().any(|group| group.gateways.iter().all(|it| it.0 != other_id))
                || own_groups().map(|it| it.term).max() > others.map(|it| it.term).max())
    }

    /// Counts the answers of the last tick, and returns the hosts to probe in this one. It probes each
    /// host at the full rate once and then one in each tick, unless the last responder has answered.
    fn take_probes(&mut self) -> Vec<Ipv4Addr> {
        let (has_answer, has_expired) = self.probes.as_mut().map_or((false, false), |probes| {
            let has_answer = std::mem::take(&mut probes.has_answer);
            probes.unanswered_tick_count =
                if has_answer { 0 } else { probes.unanswered_tick_count.saturating_add(1) };
            (has_answer, probes.unanswered_tick_count >= ANSWER_TIMEOUT_TICK_COUNT)
        });
        let (groups, mut is_probing) = (&self.assignment.groups, false);
        for (group, state) in groups.iter().zip(&mut self.states) {
            let is_silent = group.active_gateway != self.gateway_id
                && !state.runs_copy
                && state.silent_tick_count >= PROBE_TICK_COUNT;
            let is_answered = has_answer && is_silent && state.silent_tick_count > PROBE_TICK_COUNT;
            state.answered_tick_count = match has_expired {
                true => 0,
                false => state.answered_tick_count.saturating_add(is_answered.into()),
            };
            is_probing |= is_silent;
        }
        self.probes = is_probing.then(|| self.probes.take().unwrap_or_default());
        let Some(probes) = &mut self.probes else { return Vec::new() };
        if let Some(responder) = probes.responder.filter(|_| has_answer) {
            return vec![responder];
        }
        let devices = groups.iter().flat_map(|it| &it.devices).filter_map(|it| match it.1 {
            DeviceLink::Lan(address) => Some(address),
            DeviceLink::Wireguard(_) => None,
        });
        let has_clients = groups.iter().any(|group| !group.clients.is_empty());
        let neighbors = self.neighbors.iter().copied().filter(|_| has_clients);
        let (start, hosts) = (probes.next_index, Vec::from_iter(neighbors.chain(devices)));
        probes.next_index += hosts.len().saturating_sub(start).clamp(1, MAX_PROBES_PER_TICK);
        let indexes = (start..probes.next_index).filter_map(|it| it.checked_rem(hosts.len()));
        let hosts = indexes.map(|index| hosts[index]).filter(|&it| Some(it) != probes.responder);
        hosts.chain(probes.responder).collect()
    }

    pub fn handle_tick(&mut self, input: TickInput) -> TickOutput {
        let (TickInput { is_connected, uplink, is_uplink_late, channel_address }, mut output) =
            (input, TickOutput::default());
        let is_uplink_down = uplink == UplinkState::Down;
        self.is_heartbeat_due |=
            is_uplink_down && self.uplink_hold_tick_count < UPLINK_HOLD_TICK_COUNT;
        // A standby probes for the first time in an outage.
        self.uplink_hold_tick_count = match is_uplink_down || uplink == UplinkState::Silent {
            true => UPLINK_HOLD_TICK_COUNT,
            false => self.uplink_hold_tick_count.saturating_sub(1),
        };
        self.isolated_tick_count =
            if is_connected { 0 } else { self.isolated_tick_count.saturating_add(1) };
        self.connected_tick_count =
            if is_connected { self.connected_tick_count.saturating_add(1) } else { 0 };
        for (group, state) in self.assignment.groups.iter().zip(&mut self.states) {
            state.silent_tick_count = state.silent_tick_count.saturating_add(1);
            state.disconnected_tick_count =
                if is_connected { state.disconnected_tick_count.saturating_add(1) } else { 0 };
            let has_only_uplink = state.is_active_uplink_late()
                && uplink == UplinkState::Up
                && self.uplink_hold_tick_count == 0;
            state.uplink_tick_count =
                if has_only_uplink { state.uplink_tick_count.saturating_add(1) } else { 0 };
            self.is_heartbeat_due |= state.is_active_uplink_down()
                && state.silent_tick_count < SILENT_TICK_COUNT
                && uplink != UplinkState::Up
                && is_connected;
            self.is_heartbeat_due |= group.active_gateway != self.gateway_id
                && state.disconnected_tick_count == HEARTBEAT_TICK_COUNT;
        }
        output.probes = self.take_probes();
        self.foreign_tick_count = self.foreign_tick_count.saturating_sub(1);
        for index in 0..self.states.len() {
            let active_id = self.assignment.groups[index].active_gateway;
            let is_split = is_connected
                && !is_uplink_down
                && self.states[index].hears_active()
                && active_id.is_some_and(|it| self.outranks_gateway(it));
            let count = &mut self.states[index].split_tick_count;
            *count = if is_split { count.saturating_add(1) } else { 0 };
        }
        for (group, state) in
            self.iter_groups().filter(|(group, state)| self.is_serving(group, state))
        {
            output.beacons.extend(self.gateway_id.map(|gateway_id| Beacon {
                via: group.via.clone(),
                gateway_id,
                term: state.get_term(group),
                is_connected,
                is_uplink_down,
                channel_address,
                epoch: Some(self.epoch),
                is_uplink_late,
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
        let is_standby = !self.is_routing() && self.states.iter().any(GroupState::hears_active);
        for ((group, state), index) in self.iter_groups().zip(0..) {
            let has_failed = state.runs_copy
                || state.has_lost_active()
                || state.silent_tick_count < SILENT_TICK_COUNT
                    && (state.uplink_tick_count >= UPLINK_TICK_COUNT
                        && state.is_active_uplink_down()
                        || state.disconnected_tick_count >= DISCONNECTED_TICK_COUNT
                            && self.connected_tick_count >= CONNECTED_TICK_COUNT);
            let is_claimed = match group.active_gateway {
                None => !is_standby || state.silent_tick_count >= VACANT_TICK_COUNT,
                active if active == self.gateway_id => false,
                Some(_) => has_failed || state.split_tick_count >= SPLIT_TICK_COUNT,
            };
            status.heard_groups.extend(state.active_beacon.is_some().then_some(index));
            status.claimed_groups.extend(is_claimed.then_some(index));
        }
        status
    }

    fn iter_groups(&self) -> impl Iterator<Item = (&DeviceGroup, &GroupState)> {
        self.assignment.groups.iter().zip(&self.states)
    }
}

impl GroupState {
    /// The beacons of a copy outrank those of its original.
    fn get_term(&self, group: &DeviceGroup) -> u64 {
        group.term + u64::from(self.runs_copy)
    }

    fn has_lost_active(&self) -> bool {
        self.silent_tick_count >= SILENT_TICK_COUNT
            && self.answered_tick_count >= ANSWERED_TICK_COUNT
    }

    fn hears_active(&self) -> bool {
        self.active_beacon.is_some() && self.silent_tick_count < PROBE_TICK_COUNT
    }

    fn is_active_uplink_late(&self) -> bool {
        self.active_beacon.as_ref().is_some_and(|it| it.is_uplink_late || it.is_uplink_down)
    }

    fn is_active_uplink_down(&self) -> bool {
        self.active_beacon.as_ref().is_some_and(|beacon| beacon.is_uplink_down)
    }
}

#[cfg(test)]
mod tests;
