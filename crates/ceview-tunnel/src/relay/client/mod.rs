//! A node's side of the relay protocol, and the discovery of its public address.

mod link;
mod standby;

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use ceview_model::{Endpoints, NodeId};

use super::Frame;
use crate::engine::Keyring;
use crate::time::{Deadline, TimestampClock};
use crate::{Context, Event};
use link::Link;
use standby::{CHECK_INTERVAL, Standby};

/// The time between keepalives to one relay. The home and the standby relay take turns, so a new
/// public address is noticed within half of it.
///
/// The metered interval is below the 30 s after which the strictest common NATs drop a UDP mapping.
/// A keepalive has 60 bytes with its IPv4 and UDP headers and no answer: 415 KB a day for both.
const METERED_KEEPALIVE_INTERVAL: Duration = Duration::from_secs(25);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);

/// Every node takes its standby from this many relays, and looks for its peers at all of them.
const MAX_RELAY_COUNT: usize = 8;

/// A node that moves to another controller stays reachable at the previous relay for this long,
/// because its peers learn of the move later.
const PREVIOUS_HOME_TIME: Duration = Duration::from_secs(120);

/// Peers announce their relays, so their number needs a bound.
const MAX_LINK_COUNT: usize = 32;

pub(crate) struct RelayClient {
    local_addresses: Vec<SocketAddr>,
    /// The relay that reports the public address, and at which a node behind NAT can be reached.
    home: Option<SocketAddr>,
    previous_home: Option<(SocketAddr, Instant)>,
    /// Peers reach a node behind NAT here when its home relay fails.
    standby: Standby,
    /// The relays of the first `MAX_RELAY_COUNT` controllers.
    relays: Vec<SocketAddr>,
    keepalive_interval: Duration,
    /// One for each relay in use: the node's own and those of peers.
    links: Vec<Link>,
    /// What was last announced, or `None` before the first `set_network`.
    endpoints: Option<Endpoints>,
    has_moved: bool,
    nonce_key: [u8; 32],
    needs_poll: bool,
    deadline: Option<Instant>,
}

impl RelayClient {
    pub fn new(nonce_key: [u8; 32]) -> Self {
        Self {
            local_addresses: Vec::new(),
            home: None,
            previous_home: None,
            standby: Standby::default(),
            relays: Vec::new(),
            keepalive_interval: METERED_KEEPALIVE_INTERVAL,
            links: Vec::new(),
            endpoints: None,
            has_moved: false,
            nonce_key,
            needs_poll: false,
            deadline: None,
        }
    }

    pub fn is_behind_nat(&self) -> bool {
        self.endpoints.as_ref().is_some_and(|endpoints| endpoints.relay.is_some())
    }

    pub fn is_controller(&self, relay: SocketAddr) -> bool {
        self.home == Some(relay) || self.relays.contains(&relay)
    }

    /// Returns the relays among which each peer behind NAT has its standby.
    pub fn get_relays(&self) -> &[SocketAddr] {
        &self.relays
    }

    pub fn set_relays(&mut self, mut relays: Vec<SocketAddr>, is_metered: bool) {
        relays.truncate(MAX_RELAY_COUNT);
        self.relays = relays;
        self.keepalive_interval =
            if is_metered { METERED_KEEPALIVE_INTERVAL } else { KEEPALIVE_INTERVAL };
        self.needs_poll |= self.is_behind_nat();
    }

    pub fn has_link(&self, relay: SocketAddr) -> bool {
        self.links.iter().any(|link| link.relay == relay)
    }

    /// Returns whether an address of this node has changed since the previous call.
    pub fn take_has_moved(&mut self) -> bool {
        std::mem::take(&mut self.has_moved)
    }

    pub fn set_network(
        &mut self,
        context: &mut Context<'_>,
        local_addresses: &[SocketAddr],
        home: Option<SocketAddr>,
    ) {
        if self.home != home && self.is_behind_nat() {
            self.previous_home = self.home.map(|relay| (relay, context.now + PREVIOUS_HOME_TIME));
        }
        self.home = home;
        self.has_moved |= self.endpoints.is_some() && self.local_addresses != local_addresses;
        self.local_addresses = local_addresses.to_vec();
        if let Some(relay) = home {
            self.get_link(relay, context.now).start_query();
        }
        self.needs_poll = true;
        self.announce_endpoints(context);
    }

    /// Sends the next keepalive to the home relay soon, so that a rebound NAT mapping is noticed.
    pub fn expedite_keepalive(&mut self) {
        if let Some(home) = self.home.filter(|_| self.is_behind_nat()) {
            self.links.iter_mut().filter(|it| it.relay == home).for_each(Link::expedite_keepalive);
            self.needs_poll = true;
        }
    }

    /// Drops the packets that wait for a relay, because they passed an earlier rule set (R4).
    pub fn discard_waiting_packets(&mut self) {
        self.links.iter_mut().for_each(Link::discard_waiting_packets);
    }

    /// Returns a buffer of `size` bytes that `relay` forwards to `peer_id`.
    pub fn allocate_payload<'a>(
        &'a mut self,
        context: &'a mut Context<'_>,
        clock: &mut TimestampClock,
        relay: SocketAddr,
        peer_id: NodeId,
        size: usize,
    ) -> &'a mut [u8] {
        let is_ready = self.get_link(relay, context.now).prepare(context.now);
        self.needs_poll |= !is_ready;
        self.get_link(relay, context.now).allocate_payload(context, clock, peer_id, size)
    }

    /// Handles a `Binding` or a `Refusal`. Returns false if it answers nothing that was sent.
    pub fn handle_frame(&mut self, context: &mut Context<'_>, frame: &Frame<'_>) -> bool {
        let mut has_new_address = false;
        let is_valid = self.links.iter_mut().any(|link| {
            let address = link.get_public_address();
            let is_valid = link.handle_frame(frame, context.now);
            has_new_address = address.is_some() && address != link.get_public_address();
            is_valid
        });
        // A NAT that has dropped one mapping has probably dropped the others.
        if has_new_address {
            self.links.iter_mut().for_each(Link::expedite_keepalive);
        }
        if is_valid {
            self.needs_poll = true;
            self.announce_endpoints(context);
        }
        is_valid
    }

    /// Must be called when the node's keys or its keyring have changed.
    pub fn handle_keys_change(&mut self) {
        self.links.iter_mut().for_each(Link::forget_key);
        self.needs_poll = !self.links.is_empty();
    }

    pub fn has_key_work(&self) -> bool {
        self.links.iter().any(Link::has_key_work)
    }

    /// Runs one Diffie-Hellman operation.
    pub fn derive_key(&mut self, context: &Context<'_>, keyring: &Keyring) {
        let private_key =
            context.view.local.keys.iter().find_map(|key| keyring.get_private_key(key));
        if let Some(link) = self.links.iter_mut().find(|link| link.has_key_work()) {
            link.derive_key(private_key);
            self.needs_poll = true;
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.deadline
    }

    /// Sends the queries, keepalives and waiting frames that are due. Cheap when there are none.
    pub fn poll(&mut self, context: &mut Context<'_>, clock: &mut TimestampClock) {
        let now = context.now;
        if !std::mem::take(&mut self.needs_poll) && self.deadline.is_none_or(|at| at > now) {
            return;
        }
        let mut deadline = Deadline::new(now);
        self.previous_home.take_if(|(_, until)| deadline.has_passed(*until));
        self.poll_standby(context, &mut deadline);
        let own_relays =
            [self.home, self.standby.relay, self.previous_home.map(|(relay, _)| relay)];
        let keepalive_interval = self.is_behind_nat().then_some(self.keepalive_interval);
        self.links.retain_mut(|link| {
            let is_own = own_relays.contains(&Some(link.relay));
            if !is_own && link.has_expired(&mut deadline) {
                return false;
            }
            let keepalive_interval = keepalive_interval.filter(|_| is_own);
            link.poll(context, clock, &mut deadline, &self.nonce_key, keepalive_interval);
            true
        });
        if self.is_behind_nat() {
            self.stagger_keepalives(context, clock, &mut deadline);
        }
        self.deadline = deadline.next;
    }

    fn poll_standby(&mut self, context: &Context<'_>, deadline: &mut Deadline) {
        let mut link = self.links.iter_mut().find(|link| Some(link.relay) == self.standby.relay);
        if let Some(link) = &mut link
            && !link.is_querying()
            && link.is_unused_for(CHECK_INTERVAL, deadline)
        {
            link.start_query();
        }
        let has_answered = link.is_some_and(|link| !link.is_querying());
        let (home, is_behind_nat) = (self.home, self.is_behind_nat());
        let candidates =
            self.relays.iter().copied().filter(|&relay| is_behind_nat && Some(relay) != home);
        let offset = context.view.local.id.0 as usize;
        if let Some(relay) = self.standby.poll(candidates, offset, has_answered, deadline) {
            self.get_link(relay, context.now).start_query();
        }
    }

    /// Sends a keepalive to the home or the standby relay, whichever has waited longer, once
    /// neither has had a frame for half of the interval.
    fn stagger_keepalives(
        &mut self,
        context: &mut Context<'_>,
        clock: &mut TimestampClock,
        deadline: &mut Deadline,
    ) {
        let (relays, interval) = ([self.home, self.standby.relay], self.keepalive_interval / 2);
        let get_send_time =
            |link: &Link| link.get_last_send_time().filter(|_| relays.contains(&Some(link.relay)));
        let Some(newest) = self.links.iter().filter_map(get_send_time).max() else { return };
        let links = self.links.iter_mut().filter_map(|link| Some((get_send_time(link)?, link)));
        if deadline.has_passed(newest + interval)
            && let Some((_, link)) = links.min_by_key(|&(sent_at, _)| sent_at)
        {
            link.send_keepalive(context, clock);
            deadline.record(Some(context.now + interval));
        }
    }

    fn get_link(&mut self, relay: SocketAddr, now: Instant) -> &mut Link {
        let index = self.links.iter().position(|link| link.relay == relay).unwrap_or_else(|| {
            if self.links.len() >= MAX_LINK_COUNT {
                let oldest = self.links.iter().position(|link| !self.is_controller(link.relay));
                self.links.remove(oldest.unwrap_or(0));
            }
            self.links.reserve_exact(1);
            self.links.push(Link::new(relay, now));
            self.links.len() - 1
        });
        &mut self.links[index]
    }

    fn announce_endpoints(&mut self, context: &mut Context<'_>) {
        let home_link = self.links.iter().find(|link| Some(link.relay) == self.home);
        // Until the home relay answers, the previous finding about NAT stands.
        if home_link.is_some_and(Link::is_querying) && self.is_behind_nat() {
            return;
        }
        let public_address = home_link
            .filter(|link| !link.is_querying())
            .and_then(Link::get_public_address)
            .filter(|address| !self.local_addresses.contains(address));
        let local_addresses = self.local_addresses.iter().take(Endpoints::MAX_DIRECT_COUNT - 1);
        let endpoints = Endpoints {
            version: 0,
            direct: local_addresses.copied().chain(public_address).collect(),
            relay: public_address.and(self.home),
        };
        if self.endpoints.as_ref() != Some(&endpoints) {
            self.has_moved |= self.is_behind_nat();
            self.endpoints = Some(endpoints.clone());
            context.output.events.push(Event::EndpointsChanged(endpoints));
        }
    }
}
