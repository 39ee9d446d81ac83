//! Turns measurements into findings and remedies.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};

use ceview_model::LegacyState;
use ceview_model::control::Rejection;
use ceview_node::StopReason;
use ceview_proto::HandshakeError;

use super::firewall::FirewallResult;
use super::probes::{Controller, Measurements, PROBED_MTUS, Path};
use super::{Check, Verdict};
use crate::apps::tun::LegacyLinkStatus;
use crate::control::DialError;
use crate::{AgentError, ProxyReport};

/// A larger offset suggests a clock that nothing synchronizes.
const MAX_CLOCK_OFFSET_S: f64 = 60.0;
const CLOCK_REMEDY: &str = "set the clock, and enable NTP (`timedatectl set-ntp true`)";

/// A verdict, the finding and the remedy.
struct Outcome(Verdict, String, Option<String>);

impl Outcome {
    fn ok(finding: impl Into<String>) -> Self {
        Self(Verdict::Ok, finding.into(), None)
    }

    fn skipped(finding: &str) -> Self {
        Self(Verdict::Skipped, finding.into(), None)
    }

    fn warning(finding: impl Into<String>, remedy: impl Into<String>) -> Self {
        Self(Verdict::Warning, finding.into(), Some(remedy.into()))
    }

    fn failed(finding: impl Into<String>, remedy: impl Into<String>) -> Self {
        Self(Verdict::Failed, finding.into(), Some(remedy.into()))
    }

    /// For a fault of the direct path to every controller, which a proxy can bypass. A node that
    /// still has its lease needs no controller to reach the peers at its site.
    fn without_direct_path(
        measurements: &Measurements,
        finding: &str,
        remedy: impl Into<String>,
    ) -> Self {
        match measurements.has_working_proxy() {
            true => Self::warning(
                format!(
                    "{finding}; only its proxy connects the node, which cannot restart or use a relay"
                ),
                remedy,
            ),
            false if measurements.stop_reason.is_none() && measurements.has_peers => Self(
                Verdict::Inconclusive,
                format!(
                    "{finding}; until its lease ends, the node forwards to the peers that it reaches"
                ),
                Some(remedy.into()),
            ),
            false => Self::failed(finding, remedy),
        }
    }
}

/// Lists causes before their effects, so that the first failure is the one to repair.
pub(super) fn diagnose_node(measurements: &Measurements) -> Vec<Check> {
    let outcomes = [
        ("routes", check_routes(measurements)),
        ("addresses", check_addresses(measurements)),
        ("clock", check_clock(measurements)),
        ("mtu", check_mtu(measurements)),
        ("controllers", check_controllers(measurements)),
        ("proxies", check_proxies(measurements)),
        ("udp", check_udp(measurements)),
        ("address families", check_families(measurements)),
        ("nat", check_nat(measurements)),
        ("agent", check_agent(measurements)),
        ("firewall", check_firewall(measurements)),
    ];
    let build_check = |(name, Outcome(verdict, finding, remedy)): (&str, _)| Check {
        name: name.into(),
        verdict,
        finding,
        remedy,
    };
    let link = measurements.collisions.as_ref().and_then(|it| it.legacy_link.as_ref());
    let old_mesh = link.map(|link| ("old mesh", check_old_mesh(link)));
    old_mesh.into_iter().chain(outcomes).map(build_check).collect()
}

fn check_old_mesh(LegacyLinkStatus { name, state, has_address }: &LegacyLinkStatus) -> Outcome {
    match state {
        LegacyState::Retired => Outcome::warning(
            format!("the adoption has retired {name}"),
            format!("delete {name}, and remove --legacy-interface from the agent's options"),
        ),
        _ if !has_address => Outcome::failed(
            format!("{name} is missing or lacks the node's address, and peers still use it"),
            format!("bring {name} up, or correct --legacy-interface"),
        ),
        LegacyState::Absent | LegacyState::Unenrolled => Outcome::failed(
            format!("the controllers do not know of {name} yet, so the node passes nothing"),
            "restore the connection to a controller",
        ),
        LegacyState::Observing => Outcome::warning(
            format!("the node passes all traffic on {name}, whatever the policy says"),
            "check `ceview adopt --dry-run`, and run `ceview adopt --staged`",
        ),
        LegacyState::Filtering => Outcome::ok(format!("the node uses and filters {name}")),
        LegacyState::Switched => Outcome::ok(format!(
            "the node filters {name}, and uses it only for peers that have not switched"
        )),
    }
}

/// Describes a node that has ended with `error` while its agent runs.
pub(crate) fn diagnose_exit(error: &AgentError) -> Check {
    let (finding, remedy) = match error {
        AgentError::Rejected { rejection: Rejection::LostEnrollment, .. } => (
            "the controllers were restored from a backup that lacks this node".into(),
            "enroll it again with an empty data directory and a new token",
        ),
        _ => (error.to_string(), "restart the agent"),
    };
    Check { name: "agent".into(), verdict: Verdict::Failed, finding, remedy: Some(remedy.into()) }
}

fn check_routes(measurements: &Measurements) -> Outcome {
    let is_shared =
        |address| measurements.collisions.iter().any(|it| it.shared_addresses.contains(address));
    let is_overlay = |ip| {
        measurements.overlay_addresses.iter().any(|it| ip == IpAddr::V4(*it) && !is_shared(it))
    };
    let mut paths = measurements.iter_paths();
    if let Some(path) = paths.clone().find(|path| path.source.is_some_and(is_overlay)) {
        let finding = format!("the route to controller={} leads into the tunnel", path.remote);
        return Outcome::failed(finding, "add a route to it through the real gateway");
    }
    if let Some(address) = measurements.unrouted_peers.first() {
        let finding = format!("the kernel does not route peer address={address} into the tunnel");
        return Outcome::failed(
            finding,
            format!("remove the route that `ip route get {address}` shows"),
        );
    }
    match paths.clone().next() {
        None => Outcome::skipped("no controller's name resolves"),
        Some(_) if paths.clone().any(|path| path.source.is_some() || path.tls.is_ok()) => {
            Outcome::ok("the controllers have a route outside the tunnel")
        }
        Some(_) if paths.any(|path| path.http_proxy.is_some()) => {
            Outcome::skipped("the controllers are behind HTTPS_PROXY, and need no route")
        }
        Some(path) => Outcome::without_direct_path(
            measurements,
            &format!("no controller has a route, such as {}", path.remote),
            "connect the uplink; if it lacks that address family, give the controllers names with A and AAAA records",
        ),
    }
}

fn check_addresses(measurements: &Measurements) -> Outcome {
    let Some(collisions) = &measurements.collisions else {
        return Outcome::skipped("the node has no kernel interface");
    };
    if let Some(error) = &collisions.setup_error {
        return Outcome::failed(
            format!("the kernel interface passes nothing: {error}"),
            "give the kernel what the error names, or run the agent without --tun",
        );
    }
    match (&collisions.error, &collisions.captured[..], collisions.shared_addresses.first()) {
        (Some(error), ..) => {
            Outcome::failed(error.as_str(), "`ip address` and `ip route` show the other network")
        }
        (None, [dependency, ..], _) => Outcome::warning(
            format!(
                "this machine's {dependency} is in the mesh's range, so programs reach only nodes there"
            ),
            format!("if it has other hosts, run `ceview range exclude {}`", dependency.network),
        ),
        (None, [], Some(address)) => Outcome::warning(
            format!("an uplink also has address={address}, and accepts only replies there"),
            "move the node with `ceview renumber --node`",
        ),
        (None, [], None) => Outcome::ok("the machine's other networks are outside the mesh"),
    }
}

fn check_clock(measurements: &Measurements) -> Outcome {
    let results = measurements.iter_paths().map(|path| &path.tls);
    let fastest = results.clone().flatten().min_by_key(|tls| tls.handshake_time);
    let time_error = results.filter_map(|result| result.as_ref().err()).find(
        |error| matches!(error, DialError::Handshake(error) if error.is_outside_validity_period()),
    );
    match (fastest.map(|tls| tls.clock_offset_s), time_error) {
        (Some(offset_s), _) => {
            let finding = format!("{offset_s:+.1} s from the controller's");
            match offset_s.abs() <= MAX_CLOCK_OFFSET_S {
                true => Outcome::ok(finding),
                false => Outcome::warning(finding, CLOCK_REMEDY),
            }
        }
        (None, Some(error)) => Outcome::failed(error.to_string(), CLOCK_REMEDY),
        (None, None) => Outcome::skipped("no controller reported its time"),
    }
}

fn check_mtu(measurements: &Measurements) -> Outcome {
    const REMEDY: &str =
        "raise the path's MTU to 1,280, or set the uplink's MTU to that of the path";
    let [min_mtu, ..] = PROBED_MTUS;
    let is_narrow = |path: &Path| path.tls.as_ref().is_ok_and(|tls| !tls.carries_full_segments);
    let is_intact = |path: &Path| path.tls.as_ref().is_ok_and(|tls| tls.carries_full_segments);
    if measurements.iter_paths().any(is_narrow) && !measurements.iter_paths().any(is_intact) {
        return Outcome::warning(
            "the path to the controllers drops full TCP segments silently, so a new control \
             connection works only after a timeout",
            REMEDY,
        );
    }
    let Some(mtu) = measurements.mtu else { return Outcome::skipped("no relay answers over UDP") };
    match PROBED_MTUS.into_iter().find(|&larger| larger > mtu) {
        None => Outcome::ok(format!("at least {mtu} bytes")),
        Some(limit) if limit == min_mtu => {
            Outcome::failed(format!("the path drops packets of {limit} bytes"), REMEDY)
        }
        Some(limit) => {
            Outcome::ok(format!("at least {mtu} and under {limit} bytes; tunnels fragment to fit"))
        }
    }
}

/// A server that refuses the relay's protocol is reachable too.
fn is_reachable(path: &Path) -> bool {
    matches!(path.tls, Ok(_) | Err(DialError::Handshake(HandshakeError::WrongProtocol(_))))
}

fn check_controllers(measurements: &Measurements) -> Outcome {
    let total_count = measurements.controllers.len();
    let is_down = |controller: &&Controller| !controller.iter_paths().any(is_reachable);
    let down: Vec<_> = measurements.controllers.iter().filter(is_down).collect();
    let summary = format!("{} of {total_count} answer", total_count - down.len());
    let Some(Controller { name, paths }) = down.first() else { return Outcome::ok(summary) };
    let best_path = paths.as_ref().map(|paths| paths.iter().min_by_key(|it| it.source.is_none()));
    let (cause, remedy) = match best_path.map(|path| path?.tls.as_ref().err()) {
        Ok(Some(error @ DialError::Handshake(HandshakeError::UntrustedCertificate(_)))) => {
            (error.to_string(), format!("check the clock, and exempt {name} from TLS inspection"))
        }
        Ok(Some(error)) if let Ok(Some(Path { http_proxy: Some(proxy), .. })) = best_path => (
            error.to_string(),
            format!(
                "check that HTTPS_PROXY {proxy} is reachable, accepts the URL's credentials and allows CONNECT to {name}, and that the controller runs"
            ),
        ),
        Ok(Some(error)) if error.is_no_route() => {
            (error.to_string(), "give it a name with an address in this machine's family".into())
        }
        Ok(Some(error)) => (
            error.to_string(),
            format!(
                "check that it runs and that TCP to {name} is allowed; controllers can use port 443"
            ),
        ),
        Ok(None) => ("it has no address".into(), "repair its DNS records".into()),
        Err(error) => (error.clone(), "repair this machine's resolver, or the DNS records".into()),
    };
    let finding = format!("{summary}; {name}: {cause}");
    match down.len() == total_count {
        true => Outcome::without_direct_path(measurements, &finding, remedy),
        false => Outcome::warning(finding, remedy),
    }
}

/// Never fails, because a node without proxies connects directly.
fn check_proxies(measurements: &Measurements) -> Outcome {
    let Measurements { proxies, current_proxy, proxy_error, .. } = measurements;
    if let Some(error) = proxy_error {
        let remedy = "free that port, or restart the agent with another --listen port";
        return Outcome::warning(error.as_str(), remedy);
    }
    if proxies.is_empty() {
        return Outcome::skipped("none is offered");
    }
    let current = proxies.iter().find(|(proxy, _)| Some(proxy.address) == *current_proxy);
    let summary = format!(
        "{} of {} answer, and the node uses {}",
        proxies.iter().filter(|(_, result)| result.is_ok()).count(),
        proxies.len(),
        current.map_or("none of them", |(proxy, _)| &proxy.name)
    );
    let failure = proxies.iter().find_map(|(proxy, result)| Some((proxy, result.as_ref().err()?)));
    let Some((ProxyReport { name, address }, error)) = failure else { return Outcome::ok(summary) };
    match error {
        DialError::Handshake(_) | DialError::HandshakeTimeout => Outcome::warning(
            format!(
                "{summary}; {name} at {address} accepts connections, but leads to no controller: {error}"
            ),
            format!(
                "run `ceview doctor` on {name}, and check that {address} is its address in this network"
            ),
        ),
        DialError::Connect(_) | DialError::Timeout | DialError::Busy => Outcome::warning(
            format!("{summary}; {name} at {address}: {error}"),
            format!("check that its agent runs, and that TCP to {address} is allowed"),
        ),
    }
}

fn check_udp(measurements: &Measurements) -> Outcome {
    let has_udp =
        |controller: &Controller| controller.iter_paths().any(|it| it.public_address.is_some());
    let controllers = measurements.controllers.iter();
    let blocked = controllers.clone().find(|it| it.iter_paths().any(is_reachable) && !has_udp(it));
    let answer_count = controllers.filter(|controller| has_udp(controller)).count();
    let Some(Controller { name, .. }) = blocked else {
        return match answer_count {
            0 => Outcome::skipped("no controller answers"),
            _ => Outcome::ok("each reachable controller's relay answers"),
        };
    };
    let remedy = format!("allow outbound UDP, to {name} and to peers");
    if answer_count > 0 {
        Outcome::warning(format!("the relay at {name} does not answer over UDP"), remedy)
    } else if measurements.iter_paths().any(|path| path.tls.is_ok()) {
        Outcome::warning("UDP is blocked, so tunnels use a relay over TLS, which is slower", remedy)
    } else {
        let finding = "UDP is blocked, and no controller relays over TLS";
        Outcome::failed(finding, format!("{remedy}, or upgrade the controllers"))
    }
}

fn check_families(measurements: &Measurements) -> Outcome {
    let has_family =
        |is_ipv4| measurements.local_addresses.iter().any(|it| it.is_ipv4() == is_ipv4);
    let families = match (has_family(true), has_family(false)) {
        (false, false) => return Outcome::skipped("the node has not reached a controller"),
        (true, true) => "IPv4 and IPv6",
        (true, false) => "IPv4 only",
        (false, true) => "IPv6 only",
    };
    let Some(peer) = measurements.other_family_peers.first() else { return Outcome::ok(families) };
    let has_both_families = |controller: &Controller| {
        [true, false]
            .iter()
            .all(|&it| controller.iter_paths().any(|path| path.remote.is_ipv4() == it))
    };
    if measurements.controllers.iter().any(has_both_families) {
        return Outcome::ok(format!(
            "{families}; peers of the other family, such as {peer}, are relayed"
        ));
    }
    Outcome::failed(
        format!("{families}; peer={peer} has only the other family, and no controller has both"),
        "give the controllers names with A and AAAA records, and let them listen on [::]",
    )
}

fn check_nat(measurements: &Measurements) -> Outcome {
    let paths = measurements.iter_paths().filter(|path| path.public_address.is_some());
    let is_translated = |path: &&Path| {
        path.public_address != path.source.map(|ip| SocketAddr::new(ip, measurements.probe_port))
    };
    let translated = paths.clone().filter(is_translated);
    let addresses: BTreeSet<_> = translated.filter_map(|path| path.public_address).collect();
    let is_symmetric = addresses.iter().filter(|address| address.is_ipv4()).count() > 1;
    match addresses.first().map(SocketAddr::ip) {
        None if paths.count() == 0 => Outcome::skipped("no relay answers over UDP"),
        None => Outcome::ok("none"),
        Some(ip) if is_symmetric => Outcome::ok(format!(
            "symmetric, as {ip}; traffic with peers behind other NATs is relayed"
        )),
        Some(ip) => Outcome::ok(format!("behind NAT, as {ip}")),
    }
}

fn check_agent(measurements: &Measurements) -> Outcome {
    const EARLIER_CHECKS: &str = "repair what the other checks name";
    let Measurements { stop_reason, agent_error, network_error, .. } = measurements;
    match (stop_reason, network_error, agent_error) {
        (Some(StopReason::Revoked), ..) => {
            Outcome::failed("the node was revoked", "enroll it again with an empty data directory")
        }
        (Some(reason), _, error) => Outcome::failed(
            format!(
                "not forwarding: {reason}{}",
                error.as_ref().map_or(String::new(), |it| format!("; {it}"))
            ),
            format!("{EARLIER_CHECKS}; the node resumes once it reaches a majority of controllers"),
        ),
        (None, Some(error), _) => Outcome::failed(
            error.as_str(),
            format!("{EARLIER_CHECKS}, and run `ceview doctor` on the peer"),
        ),
        (None, None, Some(error)) => {
            Outcome::warning(format!("forwarding; {error}"), EARLIER_CHECKS)
        }
        (None, None, None) => Outcome::ok("forwarding"),
    }
}

fn check_firewall(measurements: &Measurements) -> Outcome {
    const INPUT_REMEDY: &str =
        "accept that interface in the input chain, unless the chain lists the allowed flows";
    match measurements.firewall {
        _ if measurements.collisions.as_ref().is_some_and(|it| it.setup_error.is_some()) => {
            Outcome::skipped("the kernel interface is not configured")
        }
        None => Outcome::skipped("no kernel interface forwards the mesh's range"),
        Some(FirewallResult::Passed) => Outcome::ok("a flow passes through the kernel interface"),
        // A list of allowed destinations has the same result, and passes their traffic.
        Some(FirewallResult::RequestDropped(protocol)) => Outcome::warning(
            format!("this machine's firewall drops a new {protocol} flow into the --tun interface"),
            "accept that interface in the output chain, unless the chain lists the allowed flows",
        ),
        Some(FirewallResult::AllowedFlowsPassed) => {
            Outcome::ok("the flows that the rules allow with the node's peers pass")
        }
        Some(FirewallResult::Selective) => Outcome::warning(
            "this machine's firewall admits only some peers or ports from the --tun interface",
            INPUT_REMEDY,
        ),
        Some(FirewallResult::AllowedFlowsDropped) => Outcome::failed(
            "this machine's firewall drops every flow that the rules allow with the node's peers",
            "accept the --tun interface in the input chain",
        ),
        Some(FirewallResult::TimedOut) => Outcome(
            Verdict::Inconclusive,
            "this machine's firewall seems to drop some flows of the --tun interface".into(),
            Some("test one flow with `ceview trace SOURCE DESTINATION PORT`".into()),
        ),
        Some(FirewallResult::Inconclusive(protocol)) => Outcome(
            Verdict::Inconclusive,
            format!(
                "this machine's firewall drops packets from the --tun interface, even {protocol} \
                 replies; the probes cannot tell whether it admits other flows that the rules allow"
            ),
            Some(INPUT_REMEDY.into()),
        ),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::super::probes::TlsMeasurement;
    use super::*;

    fn build_healthy_path() -> Path {
        let (handshake_time, carries_full_segments) = (Duration::ZERO, true);
        Path {
            remote: ([198, 51, 100, 1], 443).into(),
            source: Some([192, 168, 1, 2].into()),
            http_proxy: None,
            tls: Ok(TlsMeasurement { clock_offset_s: 0.2, handshake_time, carries_full_segments }),
            public_address: Some(([203, 0, 113, 1], 20_000).into()),
        }
    }

    fn use_proxy(measurements: &mut Measurements, result: Result<(), DialError>) {
        let address = ([192, 168, 1, 10], 7200).into();
        measurements.proxies.push((ProxyReport { name: "server".into(), address }, result));
        measurements.current_proxy = Some(address);
    }

    #[test]
    fn a_failure_behind_an_http_proxy_names_the_proxy_and_not_the_routes() {
        let path = Path {
            source: None,
            http_proxy: Some("proxy.example:3128".into()),
            tls: Err(std::io::Error::other("status 407").into()),
            public_address: None,
            ..build_healthy_path()
        };
        let controllers = vec![Controller { name: "one:443".into(), paths: Ok(vec![path]) }];
        let checks = diagnose_node(&Measurements { controllers, ..Measurements::default() });
        let failure = checks.iter().find(|check| check.verdict == Verdict::Failed).unwrap();
        assert_eq!(failure.name, "controllers");
        assert!(failure.remedy.as_ref().unwrap().contains("HTTPS_PROXY proxy.example:3128"));
    }

    #[test]
    fn each_fault_is_named_by_its_own_check_with_a_remedy() {
        use Verdict::{Failed, Warning};
        type InjectFault = fn(&mut Measurements, &mut Path);
        let test_cases: [(InjectFault, _); 15] = [
            (|_, _| {}, None),
            (|it, _| use_proxy(it, Ok(())), None),
            (|it, _| use_proxy(it, Err(DialError::Timeout)), Some(("proxies", Warning))),
            (|it, _| it.proxy_error = Some("in use".into()), Some(("proxies", Warning))),
            (
                |it, path| {
                    use_proxy(it, Ok(()));
                    path.tls = Err(DialError::Timeout)
                },
                Some(("controllers", Warning)),
            ),
            (|_, path| path.source = Some([10, 10, 0, 1].into()), Some(("routes", Failed))),
            (|it, _| it.unrouted_peers.push([10, 10, 0, 2].into()), Some(("routes", Failed))),
            (|_, path| path.tls.as_mut().unwrap().clock_offset_s = -61.0, Some(("clock", Warning))),
            (|it, _| it.mtu = Some(0), Some(("mtu", Failed))),
            (
                |_, it| it.tls.as_mut().unwrap().carries_full_segments = false,
                Some(("mtu", Warning)),
            ),
            (|_, path| path.tls = Err(DialError::Timeout), Some(("controllers", Failed))),
            (
                |it, path| (it.has_peers, path.tls) = (true, Err(DialError::Timeout)),
                Some(("controllers", Verdict::Inconclusive)),
            ),
            (|_, path| path.public_address = None, Some(("udp", Warning))),
            (
                |_, path| {
                    (path.public_address, path.tls) =
                        (None, Err(HandshakeError::WrongProtocol("").into()))
                },
                Some(("udp", Failed)),
            ),
            (|it, _| it.stop_reason = Some(StopReason::Revoked), Some(("agent", Failed))),
        ];
        for (inject_fault, expected_fault) in test_cases {
            let overlay_addresses = vec![[10, 10, 0, 1].into()];
            let mut measurements = Measurements { overlay_addresses, ..Measurements::default() };
            let mut path = build_healthy_path();
            inject_fault(&mut measurements, &mut path);
            measurements
                .controllers
                .push(Controller { name: "one:443".into(), paths: Ok(vec![path]) });
            let checks = diagnose_node(&measurements);
            let faults = checks.iter().filter(|check| check.remedy.is_some());
            let faults: Vec<_> = faults.map(|check| (check.name.as_str(), check.verdict)).collect();
            assert_eq!(faults, expected_fault.as_slice());
        }
    }
}
