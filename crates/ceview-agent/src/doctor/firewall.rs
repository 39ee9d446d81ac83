//! Tests whether the machine's firewall passes flows through the kernel interface.
//!
//! The first probes use the network address of the mesh's range, which no node has. If their replies
//! are dropped, the firewall may still admit what matters, so the next ones use the node's own rules.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddrV4};

use ceview_model::{NodeView, Service, TCP};
use futures::future::join_all;

use super::packet_probes::{
    DISCARD_PORT, OUTBOUND_TIMEOUT, ProbeResult, probe_inbound_tcp, probe_outbound_tcp,
    probe_outbound_udp,
};
use super::probes::find_application_source;
use crate::NodeHandle;

const MAX_PROBED_PEER_COUNT: usize = 16;
/// Each probe takes a file descriptor.
const MAX_PROBE_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FirewallResult {
    Passed,
    /// Each flow that the rules allow with a peer passed, although other flows did not.
    AllowedFlowsPassed,
    /// It has the name of the protocol.
    RequestDropped(&'static str),
    /// Some of the allowed flows passed.
    Selective,
    /// No probe passed, and they covered every rule.
    AllowedFlowsDropped,
    /// No probe passed, but the rules allow flows that were not probed. It has the name of the protocol
    /// whose replies are dropped.
    Inconclusive(&'static str),
    /// The probes of a remote `doctor` were still waiting for an answer.
    TimedOut,
}

/// A TCP flow with a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct AllowedFlow {
    peer: Ipv4Addr,
    port: u16,
    is_inbound: bool,
}

/// Returns `None` if the node does not forward, or its range is not routed into the interface.
pub(super) async fn probe_firewall(node: &NodeHandle) -> Option<FirewallResult> {
    let is_forwarding = || node.watch_state().borrow().forwarding.is_ok();
    let read_addresses = |node: &ceview_node::Node| {
        let addresses = node.client().view()?.local.addresses;
        let range =
            node.client().get_ranges().iter().find(|it| it.contains(&addresses.active()))?;
        // An exclusion can contain the network address.
        Some((addresses, [range.network(), range.broadcast()]))
    };
    let (addresses, remotes) =
        node.read_node(read_addresses).await.filter(|_| is_forwarding())??;
    let find_local = |remote| {
        let source = find_application_source(remote).ok()?;
        Some((addresses.iter().find(|&address| source == address)?, remote))
    };
    let (local, remote) = remotes.into_iter().find_map(find_local)?;
    let (protocol, result) = match probe_outbound_udp(node, local, remote).await? {
        ProbeResult::Passed => {
            let remote = SocketAddrV4::new(remote, DISCARD_PORT);
            ("TCP", probe_outbound_tcp(node, local, remote, OUTBOUND_TIMEOUT).await?)
        }
        failure => ("UDP", failure),
    };
    let result = match result {
        ProbeResult::Passed => FirewallResult::Passed,
        ProbeResult::OutputDropped => FirewallResult::RequestDropped(protocol),
        ProbeResult::InputDropped => probe_allowed_flows(node, local, protocol).await?,
    };
    is_forwarding().then_some(result)
}

async fn probe_allowed_flows(
    node: &NodeHandle,
    local: Ipv4Addr,
    dropped_protocol: &'static str,
) -> Option<FirewallResult> {
    let (flows, is_complete) =
        node.read_node(|it| it.client().view().map(list_allowed_flows)).await??;
    let probe_flow = async |AllowedFlow { peer, port, is_inbound }| match is_inbound {
        true => probe_inbound_tcp(node, SocketAddrV4::new(local, port), peer).await,
        false => {
            probe_outbound_tcp(node, local, SocketAddrV4::new(peer, port), OUTBOUND_TIMEOUT).await
        }
    };
    let results = join_all(flows.into_iter().map(probe_flow)).await;
    // A port without a listener carries no traffic, whatever the firewall does.
    let count_results = |is_passed| {
        results.iter().flatten().filter(|&&it| (it == ProbeResult::Passed) == is_passed).count()
    };
    Some(match (count_results(true), count_results(false), is_complete) {
        (1.., 0, true) => FirewallResult::AllowedFlowsPassed,
        (1.., ..) => FirewallResult::Selective,
        (0, 1.., true) => FirewallResult::AllowedFlowsDropped,
        (0, ..) => FirewallResult::Inconclusive(dropped_protocol),
    })
}

/// Lists a flow for each TCP rule, direction and peer. Also returns whether those are all the flows
/// that the rules allow with peers, and each rule has one.
fn list_allowed_flows(view: &NodeView) -> (BTreeSet<AllowedFlow>, bool) {
    let (local, mut flows) = (view.local.as_subject(), BTreeSet::new());
    let mut is_complete = view.peers.len() <= MAX_PROBED_PEER_COUNT;
    for rule in view.list_rule_sets().into_iter().flat_map(|rules| rules.as_slice()) {
        let Service { protocol, first_port, last_port } = rule.service;
        let mut has_flow = false;
        for peer in view.peers.values().take(MAX_PROBED_PEER_COUNT).filter(|_| protocol == TCP) {
            let (remote, peer) = (peer.record.as_subject(), peer.record.addresses.active());
            for (is_inbound, source, destination) in [(false, local, remote), (true, remote, local)]
            {
                if rule.source.matches(source) && rule.destination.matches(destination) {
                    flows.insert(AllowedFlow { peer, port: first_port.max(1), is_inbound });
                    has_flow = true;
                }
            }
        }
        is_complete &= has_flow && first_port == last_port;
        if flows.len() > MAX_PROBE_COUNT {
            return (flows.into_iter().take(MAX_PROBE_COUNT).collect(), false);
        }
    }
    (flows, is_complete)
}
