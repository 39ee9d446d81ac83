//! `ceview trace`: finds out why one node cannot reach another.

use std::time::Duration;

use ceview_api::{
    AgentReport, NodeIdentifiers, PacketDrops, ProbeMode, Trace, TraceEnd, TraceRequest,
    TraceVerdict,
};

use super::policy::render_explanation;
use crate::exit::Failure;
use crate::operator::change_text::join_sections;
use crate::operator::format::{
    format_columns, format_list, format_ms, format_quantity, format_relative, indent,
};
use crate::options::GlobalOptions;
use crate::output::print_result;

/// Tells two base64 keys apart.
const KEY_PREFIX_LENGTH: usize = 8;

#[derive(clap::Args)]
pub struct Arguments {
    /// A node name, a name from `hosts` or an address
    source: String,
    /// A node name, a name from `hosts` or an address
    destination: String,
    /// 443 (TCP), udp:53 or icmp
    port: String,
    /// Only ask both ends, which any token may do
    #[arg(long)]
    no_probe: bool,
    /// If the nodes are not peers, let the probe request the peering, as an application's packet does
    #[arg(long, conflicts_with = "no_probe")]
    peer: bool,
    /// Answer within this time, of up to 45s, for slow links [default: 2s]
    #[arg(long, value_parser = ceview_api::parse_duration, value_name = "DURATION")]
    time_limit: Option<Duration>,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let Arguments { source, destination, port, no_probe, peer, time_limit } = arguments;
    let probe = match (no_probe, peer) {
        (true, _) => ProbeMode::None,
        (false, true) => ProbeMode::Peer,
        (false, false) => ProbeMode::Send,
    };
    let request = TraceRequest { source, destination, service: port, probe, time_limit };
    let trace = options.run_with_client(async |client| Ok(client.trace_flow(&request).await?))?;
    print_result(options.json, &trace, render_trace)?;
    match trace.finding.verdict {
        TraceVerdict::Reachable => Ok(()),
        TraceVerdict::Blocked => Err(Failure::failed("").into()),
        TraceVerdict::Unknown => Err(Failure::unknown("").into()),
    }
}

fn render_trace(Trace { finding, policy, probe, source, destination }: &Trace) -> String {
    let mut conclusion = vec![[format!("{}:", finding.verdict), finding.summary.clone()]];
    conclusion.extend(finding.next_command.iter().map(|command| {
        let location = finding.next_command_node.as_ref().map(|name| format!("on {name}: "));
        ["next:".into(), format!("{}{command}", location.unwrap_or_default())]
    }));
    let time = probe.round_trip_ms.map(|ms| format!(" after {ms:.1} ms")).unwrap_or_default();
    let rows = list_fields(source).into_iter().zip(list_fields(destination));
    let rows = rows.filter(|((_, first), (_, second))| first.is_some() || second.is_some()).map(
        |((label, first), (_, second))| {
            let [first, second] = [first, second].map(|it| it.unwrap_or_else(|| "-".into()));
            [label.into(), first, second]
        },
    );
    let drops = [source, destination].into_iter().flat_map(|end| {
        let drops = end.report.iter().flat_map(|report| &report.drops);
        drops.map(|drops| format_drops(&end.node.node.name, drops))
    });
    let drops = match format_columns(drops) {
        table if table.is_empty() => "Recent drops between them: none reported\n".into(),
        table => format!("Recent drops between them:\n{}", indent(&table)),
    };
    join_sections([
        format_columns(conclusion),
        format!(
            "Policy {}{}",
            render_explanation(policy),
            format_columns([[format!("Probe: {}{time}", probe.summary)]])
        ),
        format_columns(rows),
        drops,
    ])
}

fn format_drops(name: &str, drops: &PacketDrops) -> [String; 5] {
    let direction = if drops.is_inbound { "inbound" } else { "outbound" };
    [
        name.into(),
        format!("{direction} {}", drops.service),
        drops.reason.clone(),
        format_quantity(drops.packet_count.into(), "packet"),
        format!("last {} ago", format_ms(drops.age_ms)),
    ]
}

fn format_keys(keys: &[String]) -> String {
    format_list(keys.iter().map(|key| String::from_iter(key.chars().take(KEY_PREFIX_LENGTH))))
}

fn format_path(report: &AgentReport) -> String {
    match &report.path {
        _ if report.is_on_old_mesh => "old mesh".into(),
        None => "no session".into(),
        Some(path) if path.is_relayed => format!("relayed by {}", path.endpoint),
        Some(path) => format!("direct to {}", path.endpoint),
    }
}

/// Lists what the agent says, or else what the controllers know.
fn list_fields(end: &TraceEnd) -> Vec<(&'static str, Option<String>)> {
    let (detail, node, report) = (&end.node, &end.node.node, end.report.as_ref());
    let saved = NodeIdentifiers {
        addresses: node.addresses.clone(),
        public_keys: node.public_keys.clone(),
    };
    let local = report.map_or(&saved, |report| &report.local);
    let peer = report.and_then(|report| report.peer.as_ref());
    let lag = if node.lag > 0 { format!(", {} unacknowledged", node.lag) } else { String::new() };
    let lease = match report {
        Some(report) => report.lease_remaining_ms.map(|ms| format!("ends in {}", format_ms(ms))),
        None => detail.lease_expires_unix_ms.map(|it| format!("ends {}", format_relative(it))),
    };
    let format_verdict = |is_allowed| if is_allowed { "allow it".into() } else { "deny it".into() };
    vec![
        ("", Some(node.name.clone())),
        ("state", Some(node.state.to_string())),
        ("no report", end.missing_report.clone()),
        ("agent", node.agent_version.clone()),
        ("gateway", node.device.as_ref().and_then(|device| device.active_gateway.clone())),
        ("proxy", node.proxy.clone()),
        ("applications", report.map(|report| report.applications.clone())),
        (
            "generation",
            Some(format!("{}{lag}", report.map_or(node.generation, |it| it.generation))),
        ),
        ("own rules", report.and_then(|report| report.is_allowed).map(format_verdict)),
        ("lease", lease.or_else(|| Some("none".into()))),
        ("address", Some(format_list(&local.addresses))),
        ("key", Some(format_keys(&local.public_keys))),
        (
            "peer's address",
            report.map(|_| peer.map_or("not peers".into(), |it| format_list(&it.addresses))),
        ),
        ("peer's key", peer.map(|peer| format_keys(&peer.public_keys))),
        ("path", report.map(format_path)),
        (
            "handshake",
            report
                .and_then(|it| it.path.as_ref())
                .map(|it| format!("{} ago", format_ms(it.handshake_age_ms))),
        ),
        (
            "error",
            report
                .and_then(|it| it.stop_reason.clone().or(it.network_error.clone()))
                .or(node.error.clone()),
        ),
    ]
}
