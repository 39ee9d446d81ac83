//! Finds the machine's DNS servers, which stay outside the tunnel unless they are nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use ceview_model::control::{PeerTarget, PeeringRefusal};
use ceview_model::{Addresses, Dependency, DependencyKind, TCP, UDP};
use ceview_node::ClientEvent;
use hickory_proto::op::{Message, MessageType, OpCode, Query};
use hickory_proto::rr::{Name, RecordType};
use ipnet::Ipv4Net;
use resolv_conf::ScopedIp;

use super::firewall::Service;
use super::plan::{Configuration, Target};

/// systemd-resolved and NetworkManager list their upstream servers in files of their own.
const RESOLVER_PATHS: [&str; 3] = [
    "/etc/resolv.conf",
    "/run/systemd/resolve/resolv.conf",
    "/run/NetworkManager/no-stub-resolv.conf",
];

pub fn list_resolvers() -> impl Iterator<Item = Ipv4Addr> {
    let files = RESOLVER_PATHS.into_iter().flat_map(std::fs::read);
    let servers = files.flat_map(|it| resolv_conf::Config::parse_with_errors(&it).0.nameservers);
    servers.filter_map(|server| match server {
        ScopedIp::V4(address) => Some(address),
        ScopedIp::V6(..) => None,
    })
}

const DNS_PORT: u16 = 53;
const DNS_OVER_TLS_PORT: u16 = 853;
const DNS_SERVICES: &[Service] = &[(UDP, DNS_PORT), (TCP, DNS_PORT), (TCP, DNS_OVER_TLS_PORT)];
/// How often the node asks whether a resolver has become a node that it may reach.
const QUERY_INTERVAL: Duration = Duration::from_secs(60);
/// For this long after news about a resolver, each `PROBE_INTERVAL` has a probe.
const PROBE_DURATION: Duration = Duration::from_secs(5);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// After this long without a controller, a node whose lookups fail tries every resolver that is no peer.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
/// A resolver's answer expires once it has ignored probes for this long while a controller answers.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(10);
/// A resolver with a node's address gets no queries while a probe has been unanswered for this long.
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// No tunnel or relay message starts with the high byte of one of these.
const PROBE_IDS: std::ops::Range<u16> = 0x2000..0x4000;

pub struct ResolverContext<'a> {
    pub own: Addresses,
    pub ranges: &'a [Ipv4Net],
    pub dependencies: &'a BTreeSet<Dependency>,
    pub installed: &'a Configuration,
    /// The node has no controller, and knows one by its name.
    pub needs_dns: bool,
    /// The controllers' names resolve with the current routes.
    pub can_resolve: bool,
    pub is_connected: bool,
    pub is_forwarding: bool,
    pub now: Instant,
}

/// A resolver in the mesh's ranges that has not been a peer, or was one and is needed to find a controller.
struct Candidate {
    changed_at: Instant,
    queried_at: Option<Instant>,
    probed_at: Option<Instant>,
    /// The kernel routed it outside the tunnel when it became a candidate.
    was_exempt: bool,
    /// How long probes precede the first query.
    query_delay: Duration,
    /// A controller has refused the peering, and has said whether the address is a node's.
    is_refused: bool,
    is_node: bool,
    /// A DNS server outside the tunnel has answered from its address.
    has_responded: bool,
    /// When an update first saw `has_responded`, and the first probe since the last answer.
    responded_at: Option<Instant>,
    unanswered_since: Option<Instant>,
    /// A probe or the first query is due soon.
    needs_update: bool,
    /// The network address of its range, which no host has. Each probe also goes there.
    control_address: Ipv4Addr,
    /// `control_address` has answered, so the uplink redirects DNS and `has_responded` shows nothing.
    is_redirected: bool,
    is_exempt: bool,
    /// Limits what leaves the machine while an exempt address may be a node's.
    allowed_services: Option<&'static [Service]>,
}

impl Candidate {
    fn new(
        address: Ipv4Addr,
        range: &Ipv4Net,
        &ResolverContext { installed, now, .. }: &ResolverContext<'_>,
    ) -> Self {
        let is_range_new = !installed.fallbacks.is_empty()
            && !installed.fallbacks.iter().any(|range| range.contains(&address));
        let has_own_route = installed.routes.get(&address.into()) == Some(&Target::Underlay);
        Self {
            changed_at: now,
            queried_at: None,
            probed_at: None,
            was_exempt: is_range_new || has_own_route,
            // An earlier run has found it to be real or no node. One in a new range is unexamined.
            query_delay: if has_own_route { PROBE_DURATION } else { PROBE_INTERVAL },
            is_refused: false,
            is_node: false,
            has_responded: false,
            responded_at: None,
            unanswered_since: None,
            needs_update: false,
            control_address: range.network(),
            is_redirected: false,
            is_exempt: false,
            allowed_services: None,
        }
    }

    fn is_probing(&self, now: Instant) -> bool {
        !self.has_responded && now < self.changed_at + PROBE_DURATION
    }

    /// Forgets an answer from a network that the machine has left. Returns whether an answer is in
    /// doubt: a probe is unanswered, or the answer from `control_address` may have been lost.
    fn verify_answer(&mut self, connected_since: Option<Instant>, now: Instant) -> bool {
        let silent_since = self.unanswered_since.zip(connected_since).map(|(a, b)| a.max(b));
        if self.has_responded && silent_since.is_some_and(|time| now >= time + ANSWER_TIMEOUT) {
            (self.has_responded, self.was_exempt) = (false, false);
        }
        self.responded_at = self.has_responded.then(|| self.responded_at.unwrap_or(now));
        self.responded_at.is_some_and(|time| now < time + PROBE_DURATION || silent_since.is_some())
    }
}

/// The resolvers in the mesh's ranges. One that is or was a node must get nothing in clear text (R27),
/// and any other may be the only way to find the controllers. A resolver therefore leaves the tunnel
/// once a controller says that it is no node, or once it answers a probe outside the tunnel.
pub struct MeshResolvers {
    /// Those that are or were peers. The node stores them.
    pub node_addresses: BTreeSet<Ipv4Addr>,
    candidates: BTreeMap<Ipv4Addr, Candidate>,
    needs_dns_since: Option<Instant>,
    connected_since: Option<Instant>,
    /// Lookups have failed after `CONNECT_TIMEOUT`, and no controller has answered since.
    has_bootstrap_failed: bool,
    /// The machine's own addresses and gateways, which change when it joins another network.
    uplinks: Vec<Dependency>,
    probe_id: u16,
    due_probes: Vec<Ipv4Addr>,
}

impl MeshResolvers {
    pub fn new() -> Self {
        Self {
            node_addresses: BTreeSet::new(),
            candidates: BTreeMap::new(),
            needs_dns_since: None,
            connected_since: None,
            has_bootstrap_failed: false,
            uplinks: Vec::new(),
            probe_id: rand::random_range(PROBE_IDS),
            due_probes: Vec::new(),
        }
    }

    /// Returns the resolvers for which the node has to request a peering. In a range in which the
    /// machine has an address of another network, only a current peer counts as a node.
    pub fn update_resolvers(
        &mut self,
        context: &ResolverContext<'_>,
        is_peer: impl Fn(Ipv4Addr) -> bool,
    ) -> Vec<Ipv4Addr> {
        let &ResolverContext { own, ranges, dependencies, now, .. } = context;
        let list_hosts = |kind| {
            dependencies.iter().filter(move |it| it.kind == kind).map(|it| it.network.addr())
        };
        let resolvers = BTreeSet::from_iter(list_hosts(DependencyKind::Resolver));
        // A machine has no resolver until its DHCP client has a lease.
        self.node_addresses.retain(|address| resolvers.is_empty() || resolvers.contains(address));
        self.needs_dns_since = context.needs_dns.then(|| self.needs_dns_since.unwrap_or(now));
        self.connected_since = context.is_connected.then(|| self.connected_since.unwrap_or(now));
        self.has_bootstrap_failed = (self.has_bootstrap_failed || !context.can_resolve)
            && self.needs_dns_since.is_some_and(|time| now >= time + CONNECT_TIMEOUT);
        let is_uplink =
            |it: &Dependency| matches!(it.kind, DependencyKind::Endpoint | DependencyKind::Gateway);
        let uplinks = dependencies.iter().copied().filter(is_uplink).collect();
        let has_moved = std::mem::replace(&mut self.uplinks, uplinks) != self.uplinks;
        let (mut previous, mut queried) = (std::mem::take(&mut self.candidates), Vec::new());
        for address in resolvers {
            let containing = ranges.iter().filter(|it| it.contains(&address));
            let Some(range) = containing.max_by_key(|it| it.prefix_len()) else { continue };
            let is_shared = list_hosts(DependencyKind::Endpoint).any(|it| range.contains(&it));
            let is_retired = !own.iter().any(|it| range.contains(&it));
            if is_shared {
                self.node_addresses.remove(&address);
            } else if is_peer(address) {
                self.node_addresses.insert(address);
            }
            let was_peer = self.node_addresses.contains(&address);
            // A node that has stopped cannot reach a peer, and needs a controller to resume.
            let is_bootstrap = context.needs_dns && !(context.is_forwarding && is_peer(address));
            if own.contains(address) || if was_peer { !is_bootstrap } else { is_peer(address) } {
                continue;
            }
            let mut candidate = previous
                .remove(&address)
                .unwrap_or_else(|| Candidate::new(address, range, context));
            let is_node = candidate.is_node || was_peer;
            let is_in_doubt = candidate.verify_answer(self.connected_since, now)
                || is_node && candidate.unanswered_since.is_some();
            let is_real = candidate.has_responded && !candidate.is_redirected;
            // A peering would take a real resolver into the tunnel, so probes come first, on an uplink
            // that works.
            let is_query_due = match candidate.queried_at {
                _ if is_shared => candidate.queried_at.is_none() && !is_retired,
                _ if is_real || was_peer => false,
                None => (self.connected_since).is_some_and(|time| {
                    now >= time.max(candidate.changed_at) + candidate.query_delay
                }),
                Some(time) => !is_retired && now >= time + QUERY_INTERVAL,
            };
            if is_query_due {
                candidate.queried_at = Some(now);
                queried.push(address);
            }
            let is_undecided = !candidate.is_refused || candidate.is_probing(now);
            let is_urgent = if is_real { is_in_doubt } else { is_undecided };
            let probe_interval = if is_urgent { PROBE_INTERVAL } else { QUERY_INTERVAL };
            let is_probe_due =
                has_moved || candidate.probed_at.is_none_or(|time| now >= time + probe_interval);
            if !is_shared && !candidate.is_redirected && is_probe_due {
                candidate.probed_at = Some(now);
                candidate.unanswered_since.get_or_insert(now);
                self.due_probes.extend([address, candidate.control_address]);
            }
            let awaits_query = context.is_connected && !was_peer && candidate.queried_at.is_none();
            let awaits_answer = is_in_doubt || is_node && candidate.unanswered_since.is_some();
            candidate.needs_update = !is_shared
                && if is_real { awaits_answer } else { awaits_query || candidate.is_probing(now) };
            let may_be_real = self.has_bootstrap_failed
                || candidate.is_refused && !candidate.is_node
                || candidate.was_exempt && is_undecided;
            candidate.is_exempt = is_shared || is_real || may_be_real && !was_peer;
            // A gateway, a controller or a host on a smaller subnet is outside the tunnel anyway.
            let has_other_role = dependencies.iter().any(|Dependency { kind, network }| {
                !matches!(kind, DependencyKind::Resolver | DependencyKind::Route)
                    && network.contains(&address)
                    && !network.contains(range)
            });
            let is_answering =
                is_real && candidate.unanswered_since.is_none_or(|time| now < time + PROBE_TIMEOUT);
            candidate.allowed_services = match is_node {
                _ if !candidate.is_exempt || is_shared || has_other_role => None,
                true if is_answering => was_peer.then_some(DNS_SERVICES),
                true => {
                    Some(if self.has_bootstrap_failed && !was_peer { DNS_SERVICES } else { &[] })
                }
                false => (!is_real && !candidate.is_refused).then_some(DNS_SERVICES),
            };
            self.candidates.insert(address, candidate);
        }
        queried
    }

    /// Lists the exempt resolvers that may be nodes, each with the services that may reach it.
    pub fn list_restrictions(&self) -> Vec<(Ipv4Addr, &'static [Service])> {
        let candidates = self.candidates.iter();
        candidates.filter_map(|(&address, it)| Some((address, it.allowed_services?))).collect()
    }

    /// Returns whether `address` stays outside the tunnel even if it is a peer's.
    pub fn takes_precedence(&self, address: Ipv4Addr) -> bool {
        self.candidates.get(&address).is_some_and(|candidate| candidate.is_exempt)
            && self.node_addresses.contains(&address)
    }

    /// Returns whether a probe is soon to be repeated.
    pub fn is_probing(&self) -> bool {
        self.candidates.values().any(|it| it.needs_update)
    }

    /// Returns a DNS query for the agent's UDP socket, which alone sends outside the tunnel.
    pub fn take_probe(&mut self) -> Option<(SocketAddr, Vec<u8>)> {
        let address = self.due_probes.pop()?;
        let mut query = Message::new(self.probe_id, MessageType::Query, OpCode::Query);
        query.metadata.recursion_desired = true;
        query.add_query(Query::query(Name::from_ascii("localhost.").ok()?, RecordType::A));
        Some(((address, DNS_PORT).into(), query.to_vec().ok()?))
    }

    /// Takes any datagram of the agent's UDP socket. Returns whether an update is due.
    pub fn handle_datagram(&mut self, source: SocketAddr, bytes: &[u8]) -> bool {
        if source.port() != DNS_PORT || !bytes.starts_with(&self.probe_id.to_be_bytes()) {
            return false;
        }
        let (source, mut is_changed) = (source.ip().to_canonical(), false);
        for (&address, candidate) in &mut self.candidates {
            if source == address {
                candidate.unanswered_since = None;
                is_changed |= candidate.allowed_services.is_some_and(<[_]>::is_empty);
                is_changed |= !std::mem::replace(&mut candidate.has_responded, true);
            } else if source == candidate.control_address {
                is_changed |= !std::mem::replace(&mut candidate.is_redirected, true);
            }
        }
        is_changed
    }

    /// Takes a controller's answer to a peering request. Returns whether an update is due.
    pub fn handle_event(&mut self, event: &ClientEvent, now: Instant) -> bool {
        let (address, refusal) = match *event {
            ClientEvent::ResolverIsNode(address) => (address, None),
            ClientEvent::PeeringRefused { target: PeerTarget::Address(address), reason } => {
                (address, Some(reason))
            }
            // The node may have found a controller.
            _ => return self.node_addresses.iter().any(|&it| self.takes_precedence(it)),
        };
        let Some(candidate) = self.candidates.get_mut(&address) else { return false };
        // A real resolver can have a retired address, so that too leaves the decision to a probe.
        let is_node = refusal != Some(PeeringRefusal::DeniedByPolicy);
        let is_new_node = is_node && !std::mem::replace(&mut candidate.is_node, true);
        if is_new_node {
            candidate.changed_at = now;
        }
        let is_new_refusal =
            refusal.is_some() && !std::mem::replace(&mut candidate.is_refused, true);
        is_new_node || is_new_refusal
    }

    pub fn is_exempt(&self, dependency: &Dependency) -> bool {
        let address = dependency.network.addr();
        let is_exempt = self.candidates.get(&address).map(|candidate| candidate.is_exempt);
        dependency.kind != DependencyKind::Resolver
            || is_exempt.unwrap_or(!self.node_addresses.contains(&address))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RESOLVER: Ipv4Addr = Ipv4Addr::new(10, 10, 0, 53);
    const IS_NODE: ClientEvent = ClientEvent::ResolverIsNode(RESOLVER);
    const REFUSAL: ClientEvent = ClientEvent::PeeringRefused {
        target: PeerTarget::Address(RESOLVER),
        reason: PeeringRefusal::DeniedByPolicy,
    };

    #[derive(Default)]
    struct Scenario<'a> {
        installed: Configuration,
        events: &'a [ClientEvent],
        has_dns_server: bool,
        has_redirect: bool,
        needs_dns: bool,
        can_resolve: bool,
        was_peer: bool,
        is_peer: bool,
        is_stopped: bool,
        /// The uplink starts to work after this time.
        outage: Duration,
        /// A request makes the resolver a peer.
        is_related_node: bool,
        subnet: Option<Ipv4Net>,
    }

    /// Returns whether `RESOLVER` is exempt at first, after the answers, and after all timeouts.
    fn list_exemptions(scenario: Scenario) -> [bool; 3] {
        list_clear_text(scenario).map(|it| it != ClearText::Tunneled)
    }

    /// What happens to the machine's packets for `RESOLVER`.
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum ClearText {
        Tunneled,
        Dropped,
        DnsOnly,
        Unrestricted,
    }

    fn get_clear_text(resolvers: &MeshResolvers, dependency: &Dependency) -> ClearText {
        match resolvers.list_restrictions()[..] {
            _ if !resolvers.is_exempt(dependency) => ClearText::Tunneled,
            [] => ClearText::Unrestricted,
            [(_, [])] => ClearText::Dropped,
            _ => ClearText::DnsOnly,
        }
    }

    fn list_clear_text(scenario: Scenario) -> [ClearText; 3] {
        let Scenario { installed, events, has_dns_server, has_redirect, needs_dns, .. } = scenario;
        let (mut resolvers, start, mut is_peer) =
            (MeshResolvers::new(), Instant::now(), scenario.is_peer);
        resolvers.node_addresses.extend(scenario.was_peer.then_some(RESOLVER));
        let dependency = Dependency { kind: DependencyKind::Resolver, network: RESOLVER.into() };
        let subnet =
            scenario.subnet.map(|network| Dependency { kind: DependencyKind::Subnet, network });
        [Duration::ZERO, PROBE_INTERVAL, QUERY_INTERVAL].map(|elapsed| {
            let context = ResolverContext {
                own: Addresses::Single([10, 10, 0, 1].into()),
                ranges: &["10.10.0.0/16".parse().unwrap()],
                dependencies: &subnet.into_iter().chain([dependency]).collect(),
                installed: &installed,
                needs_dns,
                can_resolve: scenario.can_resolve,
                is_connected: !needs_dns && elapsed >= scenario.outage,
                is_forwarding: !scenario.is_stopped,
                now: start + elapsed,
            };
            let queried = resolvers.update_resolvers(&context, |_| is_peer);
            is_peer |= scenario.is_related_node && queried.contains(&RESOLVER);
            for event in events {
                resolvers.handle_event(event, context.now);
            }
            while let Some((server, query)) = resolvers.take_probe() {
                let is_answered = has_redirect || has_dns_server && server.ip() == RESOLVER;
                if is_answered && elapsed >= scenario.outage {
                    resolvers.handle_datagram(server, &query);
                }
            }
            get_clear_text(&resolvers, &dependency)
        })
    }

    #[test]
    fn resolver_leaves_the_tunnel_only_on_evidence() {
        for (events, has_dns_server, expected) in [
            (&[][..], false, false),
            (&[], true, true),
            (&[REFUSAL], false, true),
            (&[IS_NODE, REFUSAL], false, false),
            (&[IS_NODE, REFUSAL], true, true),
        ] {
            let actual =
                list_exemptions(Scenario { events, has_dns_server, ..Scenario::default() });
            assert_eq!(actual, [false, expected, expected], "events={events:?}");
        }
    }

    #[test]
    fn real_resolver_at_a_retired_address_leaves_the_tunnel() {
        let events = &[ClientEvent::PeeringRefused {
            target: PeerTarget::Address(RESOLVER),
            reason: PeeringRefusal::AddressRetired,
        }];
        for has_dns_server in [false, true] {
            let actual =
                list_exemptions(Scenario { events, has_dns_server, ..Scenario::default() });
            assert_eq!(actual, [false, has_dns_server, has_dns_server]);
        }
    }

    #[test]
    fn agent_makes_no_peer_of_a_node_with_the_address_of_a_real_resolver() {
        for has_dns_server in [false, true] {
            let scenario =
                Scenario { is_related_node: true, has_dns_server, ..Scenario::default() };
            assert_eq!(list_exemptions(scenario), [false, has_dns_server, has_dns_server]);
        }
    }

    #[test]
    fn former_peer_leaves_the_tunnel_only_if_it_answers_and_a_controller_must_be_resolved() {
        for [has_dns_server, has_redirect, needs_dns, expected] in [
            [true, false, true, true],
            [true, false, false, false],
            [false, false, true, false],
            [false, true, true, false],
        ] {
            let scenario =
                Scenario { has_dns_server, has_redirect, needs_dns, ..Scenario::default() };
            let actual = list_exemptions(Scenario { was_peer: true, ..scenario });
            assert_eq!(actual, [false, expected, expected]);
        }
    }

    #[test]
    fn outage_at_the_start_makes_no_peer_of_a_real_resolver() {
        let scenario =
            Scenario { is_related_node: true, has_dns_server: true, ..Scenario::default() };
        let actual = list_exemptions(Scenario { outage: PROBE_INTERVAL, ..scenario });
        assert_eq!(actual, [false, false, true]);
    }

    #[test]
    fn real_resolver_precedes_a_peer_only_while_the_node_is_stopped() {
        for is_stopped in [false, true] {
            let scenario =
                Scenario { has_dns_server: true, needs_dns: true, ..Scenario::default() };
            let actual = list_exemptions(Scenario { is_peer: true, is_stopped, ..scenario });
            assert_eq!(actual, [false, is_stopped, is_stopped]);
        }
    }

    /// Returns when the node first requests a peering. `is_answered` takes a probe's destination and time.
    fn find_query_time(is_answered: impl Fn(Ipv4Addr, Duration) -> bool) -> Option<Duration> {
        let (mut resolvers, start, mut elapsed) =
            (MeshResolvers::new(), Instant::now(), Duration::ZERO);
        let dependency = Dependency { kind: DependencyKind::Resolver, network: RESOLVER.into() };
        while elapsed < 5 * QUERY_INTERVAL {
            let context = ResolverContext {
                own: Addresses::Single([10, 10, 0, 1].into()),
                ranges: &["10.10.0.0/16".parse().unwrap()],
                dependencies: &[dependency].into(),
                installed: &Configuration::default(),
                needs_dns: false,
                can_resolve: true,
                is_connected: true,
                is_forwarding: true,
                now: start + elapsed,
            };
            if !resolvers.update_resolvers(&context, |_| false).is_empty() {
                assert!(!resolvers.is_exempt(&dependency));
                return Some(elapsed);
            }
            let mut is_changed = false;
            while let Some((SocketAddr::V4(server), query)) = resolvers.take_probe() {
                is_changed |= is_answered(*server.ip(), elapsed)
                    && resolvers.handle_datagram(server.into(), &query);
            }
            if !is_changed {
                elapsed += if resolvers.is_probing() { PROBE_INTERVAL } else { CONNECT_TIMEOUT };
            }
        }
        None
    }

    #[test]
    fn one_answer_does_not_keep_a_resolver_outside_the_tunnel() {
        assert_eq!(find_query_time(|server, _| server == RESOLVER), None);
        let has_left =
            find_query_time(|server, time| server == RESOLVER && time < PROBE_DURATION * 2);
        assert!(has_left.is_some_and(|time| time < 2 * QUERY_INTERVAL), "{has_left:?}");
        let has_lost_answer = find_query_time(|server, time| server == RESOLVER || !time.is_zero());
        assert!(has_lost_answer.is_some_and(|time| time < PROBE_DURATION), "{has_lost_answer:?}");
    }

    /// A known issue: only the next probe shows that the real resolver is gone.
    #[test]
    #[should_panic(expected = "packets for the node leave by the uplink")]
    fn resolver_returns_to_the_tunnel_when_the_real_one_is_gone() {
        let gone_at = 2 * PROBE_DURATION;
        let returned_at =
            find_query_time(|server, time| server == RESOLVER && time < gone_at).unwrap();
        assert!(
            returned_at < gone_at + 2 * ANSWER_TIMEOUT,
            "packets for the node leave by the uplink"
        );
    }

    #[test]
    fn node_in_a_new_range_is_requested_after_one_probe() {
        let fallbacks = ["100.64.0.0/10".parse().unwrap()].into();
        let installed = Configuration { fallbacks, ..Configuration::default() };
        let scenario = Scenario { installed, is_related_node: true, ..Scenario::default() };
        assert_eq!(list_exemptions(scenario), [true, true, false]);
    }

    /// A known issue: an outage looks like a resolver that is gone, and a peer keeps its address.
    #[test]
    #[should_panic(expected = "the agent makes a peer of the resolver's address")]
    fn real_resolver_survives_its_outage() {
        let outage = QUERY_INTERVAL..QUERY_INTERVAL + 4 * ANSWER_TIMEOUT;
        let queried_at =
            find_query_time(|server, time| server == RESOLVER && !outage.contains(&time));
        assert!(queried_at.is_none(), "the agent makes a peer of the resolver's address");
    }

    #[test]
    fn answer_through_a_dns_redirect_is_no_evidence() {
        for (events, expected) in [(&[IS_NODE, REFUSAL][..], false), (&[REFUSAL], true)] {
            let actual =
                list_exemptions(Scenario { events, has_redirect: true, ..Scenario::default() });
            assert_eq!(actual, [false, expected, expected], "events={events:?}");
        }
    }

    #[test]
    fn restart_or_renumber_does_not_interrupt_a_resolver_outside_the_tunnel() {
        let routes = [(RESOLVER.into(), Target::Underlay)].into();
        let fallbacks = ["100.64.0.0/10".parse().unwrap()].into();
        for installed in [
            Configuration { routes, ..Configuration::default() },
            Configuration { fallbacks, ..Configuration::default() },
        ] {
            for events in [&[][..], &[IS_NODE, REFUSAL]] {
                let scenario =
                    Scenario { installed: installed.clone(), events, ..Scenario::default() };
                assert_eq!(list_exemptions(scenario), [true, true, events.is_empty()]);
            }
        }
    }

    /// A known issue: the resolver may be a real one, and the only way to find a controller.
    #[test]
    #[should_panic(expected = "a packet for the new node leaves by the uplink")]
    fn resolver_that_enrolled_while_the_agent_was_down_gets_no_clear_text() {
        let routes = [(RESOLVER.into(), Target::Underlay)].into();
        let installed = Configuration { routes, ..Configuration::default() };
        let scenario = Scenario { installed, events: &[IS_NODE], ..Scenario::default() };
        let [is_exempt, ..] = list_exemptions(scenario);
        assert!(!is_exempt, "a packet for the new node leaves by the uplink");
    }

    /// A known issue: the resolver may be a real one that ignores probes, such as one that needs TLS.
    #[test]
    #[should_panic(expected = "a packet for a node can leave by the uplink")]
    fn silent_resolver_stays_inside_the_tunnel_while_named_controllers_are_unreachable() {
        let scenario =
            Scenario { events: &[IS_NODE, REFUSAL], needs_dns: true, ..Scenario::default() };
        let [_, is_exempt_before_timeout, is_exempt] = list_exemptions(scenario);
        assert!(!is_exempt_before_timeout);
        assert!(!is_exempt, "a packet for a node can leave by the uplink");
    }

    #[test]
    fn unidentified_resolver_gets_only_dns_and_only_if_lookups_fail() {
        use ClearText::*;
        for (can_resolve, expected) in [(true, Tunneled), (false, DnsOnly)] {
            let scenario = Scenario { needs_dns: true, can_resolve, ..Scenario::default() };
            assert_eq!(list_clear_text(scenario), [Tunneled, Tunneled, expected]);
        }
    }

    /// A known issue: a real resolver that needs TLS gives the same inputs, as in the previous test.
    #[test]
    #[should_panic(expected = "a query for a node can leave by the uplink")]
    fn unidentified_resolver_gets_no_query() {
        let [.., is_exempt] = list_exemptions(Scenario { needs_dns: true, ..Scenario::default() });
        assert!(!is_exempt, "a query for a node can leave by the uplink");
    }

    #[test]
    fn node_whose_lookups_fail_tries_a_resolver_with_the_address_of_a_node() {
        for has_redirect in [false, true] {
            let scenario = Scenario { needs_dns: true, has_redirect, ..Scenario::default() };
            let [.., actual] =
                list_clear_text(Scenario { events: &[IS_NODE, REFUSAL], ..scenario });
            assert_eq!(actual, ClearText::DnsOnly, "has_redirect={has_redirect}");
        }
    }

    #[test]
    fn only_a_subnet_inside_the_range_lifts_the_restriction_of_a_resolver() {
        use ClearText::*;
        for (subnet, expected) in
            [("10.0.0.0/8", DnsOnly), ("10.10.0.0/16", DnsOnly), ("10.10.0.0/24", Unrestricted)]
        {
            let (subnet, events) = (subnet.parse().ok(), &[IS_NODE, REFUSAL]);
            let [.., actual] = list_clear_text(Scenario {
                needs_dns: true,
                subnet,
                events,
                ..Scenario::default()
            });
            assert_eq!(actual, expected, "subnet={subnet:?}");
        }
    }

    #[test]
    fn exempt_resolver_that_is_a_node_gets_packets_only_if_it_answers() {
        use ClearText::*;
        for (events, has_dns_server, expected) in [
            (&[IS_NODE, REFUSAL][..], false, [DnsOnly, Dropped, Tunneled]),
            (&[IS_NODE], true, [DnsOnly, Unrestricted, Unrestricted]),
            (&[], true, [DnsOnly, Unrestricted, Unrestricted]),
            (&[REFUSAL], false, [DnsOnly, Unrestricted, Unrestricted]),
        ] {
            let routes = [(RESOLVER.into(), Target::Underlay)].into();
            let installed = Configuration { routes, ..Configuration::default() };
            let scenario = Scenario { installed, events, has_dns_server, ..Scenario::default() };
            assert_eq!(list_clear_text(scenario), expected, "events={events:?}");
        }
    }

    #[test]
    fn queries_for_a_node_stop_when_the_machine_leaves_the_network_of_the_real_resolver() {
        let (mut resolvers, start) = (MeshResolvers::new(), Instant::now());
        let dependency = Dependency { kind: DependencyKind::Resolver, network: RESOLVER.into() };
        for (elapsed_s, network_index, expected) in [
            (0, 0, ClearText::Tunneled),
            (1, 0, ClearText::Unrestricted),
            (20, 1, ClearText::Unrestricted),
            (22, 1, ClearText::Dropped),
            (23, 0, ClearText::Dropped),
            (23, 0, ClearText::Unrestricted),
        ] {
            let network = Ipv4Addr::new(192, 168, network_index, 2).into();
            let context = ResolverContext {
                own: Addresses::Single([10, 10, 0, 1].into()),
                ranges: &["10.10.0.0/16".parse().unwrap()],
                dependencies: &[dependency, Dependency { kind: DependencyKind::Endpoint, network }]
                    .into(),
                installed: &Configuration::default(),
                needs_dns: false,
                can_resolve: true,
                is_connected: false,
                is_forwarding: true,
                now: start + Duration::from_secs(elapsed_s),
            };
            resolvers.update_resolvers(&context, |_| false);
            assert_eq!(get_clear_text(&resolvers, &dependency), expected, "elapsed_s={elapsed_s}");
            resolvers.handle_event(&IS_NODE, context.now);
            while let Some((server, query)) = resolvers.take_probe() {
                if network_index == 0 && server.ip() == RESOLVER {
                    resolvers.handle_datagram(server, &query);
                }
            }
        }
    }
}
