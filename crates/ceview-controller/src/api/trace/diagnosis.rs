//! Names the cause of a trace from its evidence. It does no I/O.
//!
//! `Blocked` needs a saved fact or an observation, and `Reachable` an answer that the source received.

use std::net::Ipv4Addr;

use ceview_api::TraceVerdict::{Blocked, Reachable, Unknown};
use ceview_api::{NodeState, ProbeMode, TraceCause, TraceFinding, TraceVerdict};
use ceview_model::diagnostics::{HostReport, OutboundFault, ProbeAnswer, TraceReport};
use ceview_model::{ICMP, LegacyState, TCP, UDP};

use super::evidence::{End, Evidence};

const PORT_UNREACHABLE_CODE: u8 = 3;
const FIREWALL_COMMAND: &str = "nft list ruleset";

/// A command, and the node on whose machine it runs.
struct NextStep<'a>(String, Option<&'a End>);

fn build_finding(
    verdict: TraceVerdict,
    cause: TraceCause,
    summary: String,
    NextStep(command, end): NextStep<'_>,
) -> TraceFinding {
    let next_command_node = end.map(|end| end.get_name().into());
    TraceFinding {
        verdict,
        cause: Some(cause),
        summary,
        next_command: Some(command),
        next_command_node,
    }
}

impl End {
    fn suggest_local(&self, command: impl Into<String>) -> NextStep<'_> {
        NextStep(command.into(), Some(self))
    }

    fn suggest_show(&self) -> NextStep<'_> {
        NextStep(format!("ceview node show {}", self.get_name()), None)
    }

    fn suggest_doctor(&self) -> NextStep<'_> {
        NextStep(format!("ceview doctor --node {}", self.get_name()), None)
    }

    fn get_lan_address(&self) -> Option<Ipv4Addr> {
        self.node.node.device.as_ref()?.lan_address
    }

    fn get_gateway(&self) -> Option<&str> {
        self.node.node.device.as_ref()?.active_gateway.as_deref()
    }
}

/// Returns the first fault on the way of a packet. Evidence goes before the lack of it.
pub fn diagnose_flow(evidence: &Evidence) -> TraceFinding {
    let ends = [&evidence.source, &evidence.destination];
    check_unenforced_block(evidence)
        .or_else(|| check_policy(evidence))
        .or_else(|| check_source_host(evidence))
        .or_else(|| check_source_answer(evidence))
        .or_else(|| check_machine_without_agent(evidence))
        .or_else(|| ends.into_iter().find_map(check_forwarding))
        .or_else(|| check_views(evidence))
        .or_else(|| check_destination_host(evidence))
        .or_else(|| check_reports(evidence))
        .unwrap_or_else(|| check_path(evidence))
}

/// Says why `end` has not answered a query.
pub fn diagnose_missing_report(end: &End) -> TraceFinding {
    if let Some(finding) = check_forwarding(end) {
        return finding;
    }
    let (node, name) = (&end.node.node, end.get_name());
    let (subject, next) = match (&node.device, end.get_gateway()) {
        (_, Some(gateway)) => (
            format!("{name}, which gateway {gateway} runs,"),
            NextStep(format!("ceview doctor --node {gateway}"), None),
        ),
        (Some(_), None) => (name.into(), end.suggest_show()),
        (None, None) => {
            (name.into(), end.suggest_local("ceview doctor --data-dir /var/lib/ceview-agent"))
        }
    };
    match node.state {
        NodeState::Offline if end.node.lease_expires_unix_ms.is_none() => {
            let summary = format!("{subject} is offline and has no lease, so it passes no traffic");
            build_finding(Blocked, TraceCause::Offline, summary, next)
        }
        NodeState::Offline => {
            let lag =
                (node.lag > 0).then(|| format!(", and it lacks {} of its generations", node.lag));
            let summary =
                format!("{subject} is offline: no controller hears it{}", lag.unwrap_or_default());
            build_finding(Unknown, TraceCause::Offline, summary, next)
        }
        _ if !end.is_supported => {
            let version = node.agent_version.as_deref().unwrap_or("?");
            let summary =
                format!("{subject} has an agent of release {version}, which cannot be asked");
            build_finding(Unknown, TraceCause::OldAgent, summary, next)
        }
        _ => {
            let proxy = node.proxy.as_ref().map(|proxy| format!(" through proxy {proxy}"));
            let summary = format!(
                "{subject} is silent: it is listed as live, and did not answer{} in time",
                proxy.unwrap_or_default()
            );
            build_finding(Unknown, TraceCause::Silent, summary, next)
        }
    }
}

/// A rule, a revocation or a cut-off blocks a flow only once one end enforces it (R8).
fn check_unenforced_block(evidence: &Evidence) -> Option<TraceFinding> {
    let Evidence { policy, source, destination, unenforcing_ends, legacy_states, .. } = evidence;
    let ends = [source, destination];
    let may_pass = |index: usize| match &ends[index].report {
        None => unenforcing_ends[index],
        // An end that answers has every revocation and cut-off.
        Some(report) if policy.is_allowed || report.stop_reason.is_some() => false,
        Some(report) => report.is_allowed.unwrap_or_else(|| {
            legacy_states.is_some_and(|states| states[index] == LegacyState::Observing)
        }),
    };
    if !(may_pass(0) && may_pass(1)) {
        return None;
    }
    let block = check_policy(evidence).or_else(|| ends.into_iter().find_map(check_forwarding))?;
    let names = format!("{} and {}", source.get_name(), destination.get_name());
    if legacy_states.is_some_and(|states| states.iter().all(is_unfiltered)) {
        let summary = format!(
            "{}; but neither of {names} filters the old mesh, so the flow may still pass",
            block.summary
        );
        let next = NextStep("ceview adopt --dry-run".into(), None);
        return Some(build_finding(Unknown, TraceCause::DeniedByPolicy, summary, next));
    }
    let summary = format!(
        "{}; but {names} hold leases and may both lack that change, so the flow may still pass",
        block.summary
    );
    let is_source_current = source.node.node.state == NodeState::Revoked || source.report.is_some();
    let end = if is_source_current { destination } else { source };
    Some(build_finding(Unknown, TraceCause::Offline, summary, end.suggest_show()))
}

/// A machine whose agent does not run still has the old mesh. Only a peer that filters refuses a revoked one.
fn check_machine_without_agent(evidence: &Evidence) -> Option<TraceFinding> {
    let (states, ends) = (evidence.legacy_states?, [&evidence.source, &evidence.destination]);
    let index = (0..2).find(|&index| {
        let End { node, report, .. } = ends[index];
        report.is_none()
            && match node.node.state {
                NodeState::Live => false,
                NodeState::Offline => node.lease_expires_unix_ms.is_none(),
                NodeState::Reserved | NodeState::CutOff => true,
                NodeState::Revoked => is_unfiltered(&states[1 - index]),
            }
    })?;
    let summary = format!(
        "{} runs no agent that answers, and the flow can take the old mesh, where it is untested",
        ends[index].get_name()
    );
    Some(build_finding(
        Unknown,
        TraceCause::NotProbed,
        summary,
        ends[index].suggest_local("wg show"),
    ))
}

fn is_unfiltered(state: &LegacyState) -> bool {
    matches!(state, LegacyState::Unenrolled | LegacyState::Observing)
}

fn check_policy(Evidence { policy, .. }: &Evidence) -> Option<TraceFinding> {
    (!policy.is_allowed).then(|| {
        let (source, destination, service) = (&policy.source, &policy.destination, &policy.service);
        let summary = format!("no rule allows {service} from {source} to {destination}");
        let next = NextStep("ceview policy edit".into(), None);
        build_finding(Blocked, TraceCause::DeniedByPolicy, summary, next)
    })
}

fn check_device(end: &End) -> Option<TraceFinding> {
    let HostReport::Device { is_silent: true, .. } = end.report.as_ref()?.host else { return None };
    let (name, gateway) = (end.get_name(), end.get_gateway().unwrap_or("?"));
    let (summary, next) = match end.get_lan_address() {
        Some(address) => (
            format!(
                "{name} is off or unplugged: gateway {gateway} gets no ARP reply from {address}"
            ),
            end.suggest_show(),
        ),
        None => (
            format!("the WireGuard client {name} is not connected to gateway {gateway}"),
            end.suggest_local("wg show"),
        ),
    };
    Some(build_finding(Blocked, TraceCause::DeviceSilent, summary, next))
}

fn check_source_host(
    Evidence { policy, source, destination, .. }: &Evidence,
) -> Option<TraceFinding> {
    let HostReport::Kernel { outbound_fault, .. } = source.report.as_ref()?.host else {
        return check_device(source);
    };
    let (name, service) = (source.get_name(), &policy.service);
    let address = destination.record.addresses.active();
    let packets = match outbound_fault? {
        OutboundFault::Unrouted => {
            let summary = format!("the kernel of {name} does not route {address} into the tunnel");
            let next = source.suggest_local(format!("ip route get {address}"));
            return Some(build_finding(Blocked, TraceCause::SourceRoute, summary, next));
        }
        OutboundFault::RequestDropped => format!("outbound {service} to {address}"),
        OutboundFault::ReplyDropped => format!("the replies from {service} of {address}"),
    };
    let summary = format!("the host firewall of {name} stops {packets}");
    Some(build_finding(
        Blocked,
        TraceCause::SourceFirewall,
        summary,
        source.suggest_local(FIREWALL_COMMAND),
    ))
}

/// Judges an answer that came back through the tunnel.
fn check_source_answer(evidence: &Evidence) -> Option<TraceFinding> {
    let Evidence { policy, source, destination, .. } = evidence;
    match source.get_own_probe()?.answer.as_ref()? {
        ProbeAnswer::Accepted => check_exposed_target(destination).or_else(|| {
            let report = source.report.as_ref()?;
            let path = match report.session {
                _ if report.is_on_old_mesh => " on the old mesh".into(),
                Some(session) if session.is_relayed => {
                    format!(" through relay {}", session.endpoint)
                }
                Some(_) => " directly".into(),
                None => String::new(),
            };
            Some(TraceFinding {
                verdict: Reachable,
                cause: None,
                summary: format!(
                    "{} reaches {} of {}{path}",
                    policy.source, policy.service, policy.destination
                ),
                next_command: None,
                next_command_node: None,
            })
        }),
        ProbeAnswer::Refused(_) => None,
        // The destination's data plane has rejected it, and not its applications.
        _ if evidence.has_probe_arrived() == Some(false) => None,
        rejection => Some(diagnose_rejection(evidence, rejection)),
    }
}

/// An agent completes a handshake by itself if the target of `--expose` is slow.
fn check_exposed_target(end: &End) -> Option<TraceFinding> {
    let HostReport::Userspace { exposed_target: Some(target), is_target_silent: true } =
        &end.report.as_ref()?.host
    else {
        return None;
    };
    let summary = format!(
        "the agent of {} accepted the probe, but its --expose target {target} had not answered by then",
        end.get_name()
    );
    Some(build_finding(Unknown, TraceCause::NoReply, summary, end.suggest_local("ss -tlnp")))
}

/// Returns whether a socket of the destination's kernel has the port on its mesh address.
fn is_listening(destination: &End) -> Option<bool> {
    let report = destination.report.as_ref()?;
    let HostReport::Kernel { listen_addresses, .. } = &report.host else { return None };
    let mut addresses = listen_addresses.as_ref()?.iter();
    Some(addresses.any(|&it| it.is_unspecified() || it == report.local.0.active()))
}

fn suggest_socket_list(Evidence { flow, destination, .. }: &Evidence) -> NextStep<'_> {
    let protocol = if flow.protocol == UDP { 'u' } else { 't' };
    destination.suggest_local(format!("ss -{protocol}lnp 'sport = :{}'", flow.port))
}

fn diagnose_rejection(evidence: &Evidence, answer: &ProbeAnswer) -> TraceFinding {
    let Evidence { policy, flow, destination, .. } = evidence;
    let (name, service) = (destination.get_name(), &policy.service);
    let is_closed_port_answer = match answer {
        ProbeAnswer::Unreachable(code) => (flow.protocol, *code) == (UDP, PORT_UNREACHABLE_CODE),
        _ => true,
    };
    if !is_closed_port_answer || is_listening(destination) == Some(true) {
        let summary = format!("the host firewall of {name} rejects {service}");
        let next = destination.suggest_local(FIREWALL_COMMAND);
        return build_finding(Blocked, TraceCause::DestinationFirewall, summary, next);
    }
    let mut next = suggest_socket_list(evidence);
    let reason = match destination.report.as_ref().map(|report| &report.host) {
        Some(HostReport::Kernel { listen_addresses: Some(addresses), .. }) => {
            match addresses.first() {
                Some(address) => format!("a program listens only on {address}"),
                None => "no program listens".into(),
            }
        }
        Some(HostReport::Userspace { exposed_target: Some(target), .. }) => {
            next = destination.suggest_local("ss -tulnp");
            format!("its --expose target {target} refuses")
        }
        Some(HostReport::Userspace { exposed_target: None, .. }) => {
            let prefix = if flow.protocol == UDP { "udp:" } else { "tcp:" };
            next.0 = format!("ceview agent ... --expose {prefix}{0}=127.0.0.1:{0}", flow.port);
            "its agent has neither --tun nor an --expose for that port".into()
        }
        _ => "no program listens, or a firewall rejects the port".into(),
    };
    build_finding(
        Blocked,
        TraceCause::PortClosed,
        format!("{service} is closed on {name}: {reason}"),
        next,
    )
}

fn check_forwarding(end: &End) -> Option<TraceFinding> {
    let (node, name) = (&end.node.node, end.get_name());
    let (summary, next) = match node.state {
        NodeState::Revoked => {
            (format!("{name} is revoked"), NextStep(format!("ceview node remove {name}"), None))
        }
        NodeState::Reserved if node.device.is_some() => {
            (format!("no gateway has enrolled the device {name}"), end.suggest_show())
        }
        NodeState::Reserved => {
            let tags = String::from_iter(node.tags.iter().flat_map(|tag| [" --tag ", tag]));
            let summary = format!("{name} is only reserved: its agent has not enrolled");
            (summary, NextStep(format!("ceview token create{tags}"), None))
        }
        NodeState::CutOff => {
            let reason = end.node.cut_off_reason.as_deref().unwrap_or_default();
            (format!("{name} is cut off ({reason}), so its peers refuse it"), end.suggest_show())
        }
        NodeState::Live | NodeState::Offline => {
            let reason = end.report.as_ref()?.stop_reason.as_ref()?;
            (format!("{name} does not forward: {reason}"), end.suggest_doctor())
        }
    };
    Some(build_finding(Blocked, TraceCause::NotForwarding, summary, next))
}

/// Compares what each end enforces with the policy, and with what the other end says of itself.
fn check_views(Evidence { source, destination, .. }: &Evidence) -> Option<TraceFinding> {
    let check_view = |(end, other): (&End, &End)| {
        let (report, other_name) = (end.report.as_ref()?, other.get_name());
        let problem = match (report.peer, other.report.as_ref()) {
            _ if report.is_allowed == Some(false) => "whose rules deny the flow".into(),
            (None, Some(TraceReport { peer: Some(_), .. })) => {
                format!("which lacks the peering with {other_name}")
            }
            (Some((addresses, _)), Some(it)) if !it.local.0.contains(addresses.active()) => {
                format!("which has a former address of {other_name}")
            }
            (Some((_, keys)), Some(it)) if !keys.iter().any(|key| it.local.1.contains(key)) => {
                format!("which has a former key of {other_name}")
            }
            _ => return None,
        };
        let summary =
            format!("{} enforces generation {}, {problem}", end.get_name(), report.generation);
        Some(build_finding(Blocked, TraceCause::OutdatedView, summary, end.suggest_show()))
    };
    [(source, destination), (destination, source)].into_iter().find_map(check_view)
}

/// Judges what the destination's applications did with the source's probe or with a local one.
fn check_destination_host(evidence: &Evidence) -> Option<TraceFinding> {
    let Evidence { policy, flow, destination, .. } = evidence;
    let TraceReport { probe, host, .. } = destination.report.as_ref()?;
    match &probe.answer {
        Some(ProbeAnswer::Accepted | ProbeAnswer::Refused(_)) => {
            return check_exposed_target(destination);
        }
        Some(rejection) => return Some(diagnose_rejection(evidence, rejection)),
        None => {}
    }
    if let Some(finding) = check_device(destination) {
        return Some(finding);
    }
    // Silence from a UDP service says nothing, so an untested tunnel is the better lead.
    if !probe.has_arrived || flow.protocol == UDP && probe.is_sent {
        return None;
    }
    let (name, service) = (destination.get_name(), &policy.service);
    let (verdict, cause, summary, next) = match (host, is_listening(destination)) {
        (_, is_listening) if flow.protocol == UDP => {
            let socket = if is_listening == Some(false) { ", and no program listens" } else { "" };
            let summary = format!(
                "the probe passed both filters, and {name} neither answered nor rejected it{socket}; \
                 a UDP service and a host firewall can both be silent"
            );
            (Unknown, TraceCause::NoReply, summary, suggest_socket_list(evidence))
        }
        (HostReport::Kernel { .. }, is_listening) => {
            let socket = match is_listening.filter(|_| flow.protocol == TCP) {
                Some(true) => ", although a program listens",
                Some(false) => ", and no program listens either",
                None => "",
            };
            let summary = format!(
                "the host firewall of {name} drops {service}: its kernel got the probe and sent no answer{socket}"
            );
            (
                Blocked,
                TraceCause::DestinationFirewall,
                summary,
                destination.suggest_local(FIREWALL_COMMAND),
            )
        }
        (HostReport::Device { .. }, _) if destination.get_lan_address().is_none() => {
            let summary = format!(
                "the WireGuard client {name} did not answer the probe: it has just disconnected, or its \
                 firewall drops {service}"
            );
            (Blocked, TraceCause::NoReply, summary, destination.suggest_local("wg show"))
        }
        (HostReport::Device { .. }, _) => {
            let summary = format!(
                "{name} answers its gateway but not the probe: it lacks the route to the mesh, or its \
                 firewall drops {service}"
            );
            let command = format!("ip route get {}", evidence.source.record.addresses.active());
            (Blocked, TraceCause::NoReply, summary, destination.suggest_local(command))
        }
        (HostReport::Userspace { .. }, _) => {
            let summary = format!("the agent of {name} got the probe and sent no answer");
            (Blocked, TraceCause::NoReply, summary, destination.suggest_doctor())
        }
    };
    Some(build_finding(verdict, cause, summary, next))
}

/// Names an end that has not answered: one that is offline, or else silent, or else too old.
fn check_reports(evidence: &Evidence) -> Option<TraceFinding> {
    let Evidence { source, destination, flow, .. } = evidence;
    let missing = [source, destination].into_iter().filter(|end| end.report.is_none());
    let end =
        missing.min_by_key(|end| (end.node.node.state == NodeState::Live, !end.is_supported))?;
    let mut finding = diagnose_missing_report(end);
    if source.report.is_none() && destination.report.is_none() {
        let other = if std::ptr::eq(end, source) { destination } else { source };
        finding.summary += &format!("; {} gave no report either", other.get_name());
    }
    if source.get_own_probe().is_some_and(|probe| probe.answer.is_none()) {
        finding.summary += "; the probe got no answer";
        if flow.protocol != UDP {
            finding.verdict = Blocked;
        }
    }
    Some(finding)
}

/// Both ends have answered, and neither has a fault of its own.
fn check_path(evidence: &Evidence) -> TraceFinding {
    let Evidence { policy, flow, source, destination, probe_timeout, .. } = evidence;
    let (from, to) = (source.get_name(), destination.get_name());
    let suggest_trace =
        |option| NextStep(format!("ceview trace {from} {to} {}{option}", policy.service), None);
    let report = source.report.as_ref();
    let Some(probe) = source.get_own_probe() else {
        let (cause, summary, next) = match evidence.mode {
            _ if ![TCP, UDP, ICMP].contains(&flow.protocol) => (
                TraceCause::NotProbed,
                "both agents allow the flow, and its protocol has no probe".into(),
                NextStep(format!("ceview trace {from} {to} icmp"), None),
            ),
            ProbeMode::None => (
                TraceCause::NotProbed,
                "both agents allow the flow, and no probe has tested it".into(),
                suggest_trace(""),
            ),
            _ => (
                TraceCause::NotPeered,
                format!(
                    "{from} has not used {to} lately: they are not peers, so the tunnel is untested"
                ),
                suggest_trace(" --peer"),
            ),
        };
        return build_finding(Unknown, cause, summary, next);
    };
    let faulty = [source, destination]
        .into_iter()
        .find_map(|end| Some((end, end.report.as_ref()?.network_error.as_ref()?)));
    let (suspect, detail) = faulty.map_or((destination, String::new()), |(end, error)| {
        (end, format!("; {} says: {error}", end.get_name()))
    });
    let has_answered = destination.report.as_ref().is_some_and(|it| it.probe.answer.is_some());
    let (cause, summary) = match (&probe.answer, evidence.has_probe_arrived()) {
        (Some(ProbeAnswer::Refused(reason)), _) => {
            let summary = format!("the agent of {from} refuses the flow: {reason}");
            return build_finding(
                Blocked,
                TraceCause::NotForwarding,
                summary,
                source.suggest_doctor(),
            );
        }
        (Some(_), _) => {
            (TraceCause::OutdatedView, format!("the agent of {to} rejects the probe's addresses"))
        }
        _ if report.is_some_and(|it| it.is_on_old_mesh) => {
            let summary =
                format!("{from} sends to {to} on the old mesh, and its agent saw no answer");
            return build_finding(
                Unknown,
                TraceCause::PacketLoss,
                summary,
                source.suggest_local("wg show"),
            );
        }
        _ if report.is_some_and(|it| it.peer.is_none()) => {
            let summary = format!("{from} got no peering with {to} within {probe_timeout:?}");
            let next = NextStep("ceview controller status".into(), None);
            return build_finding(Unknown, TraceCause::NotPeered, summary, next);
        }
        _ if report.is_some_and(|it| it.session.is_none()) => (
            TraceCause::NoTunnel,
            format!(
                "{from} and {to} completed no handshake within {probe_timeout:?}, directly or through a relay"
            ),
        ),
        _ if has_answered => (
            TraceCause::PacketLoss,
            format!(
                "{to} answered, and the tunnel did not carry that to {from} within {probe_timeout:?}"
            ),
        ),
        (None, Some(false)) => (
            TraceCause::PacketLoss,
            format!("the tunnel did not carry the probe to {to} within {probe_timeout:?}"),
        ),
        (None, _) => {
            let summary = format!("the probe got no answer, and {to} was too slow to watch for it");
            return build_finding(
                Unknown,
                TraceCause::Silent,
                summary,
                suggest_trace(" --time-limit 10s"),
            );
        }
    };
    build_finding(Blocked, cause, summary + &detail, suspect.suggest_doctor())
}
