//! `ceview status`: shows what the agent on this machine enforces.

use std::path::PathBuf;

use ceview_agent::local::{REQUEST_TIMEOUT, Request, send_request_with_timeout};
use ceview_agent::{FlowLogReport, GatewayState, PeerReport, RelayReport, StatusReport};

use crate::operator::format::{
    format_count, format_fields, format_list, format_ms, format_omitted, format_quantity,
    format_table,
};
use crate::options::GlobalOptions;
use crate::output::print_result;

/// `--json` lists every peer.
const MAX_SHOWN_PEER_COUNT: usize = 50;

#[derive(clap::Args)]
pub struct Arguments {
    /// The data directory of a running agent
    #[arg(long = "data-dir", env = "CEVIEW_DATA_DIR", value_name = "DIR")]
    data_directory: PathBuf,
    /// One node of an agent that runs many
    #[arg(long)]
    name: Option<String>,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let request = Request::Status { name: arguments.name };
    let timeout = options.timeout.unwrap_or(REQUEST_TIMEOUT);
    let reports: Vec<StatusReport> =
        send_request_with_timeout(&arguments.data_directory, &request, timeout)?;
    match reports.as_slice() {
        [report] => print_result(options.json, report, format_report),
        _ => print_result(options.json, &reports, |reports| format_summary(reports)),
    }
}

fn format_state(report: &StatusReport) -> String {
    report.stop_reason.map_or("forwarding".into(), |reason| format!("not forwarding: {reason}"))
}

fn format_summary(reports: &[StatusReport]) -> String {
    let rows = reports.iter().map(|report| {
        [
            report.name.to_string(),
            format_list(&report.addresses),
            report.generation.to_string(),
            report.tunnel_count.to_string(),
            format_state(report),
            format_list(&report.error),
        ]
    });
    format_table(["NAME", "ADDRESSES", "GENERATION", "TUNNELS", "STATE", "ERROR"], rows)
}

fn format_report(report: &StatusReport) -> String {
    let generation = format!("{} ({} on disk)", report.generation, report.persisted_generation);
    let suffix = match (report.can_start_offline, report.lacks_hardware_id) {
        (false, _) => "",
        (true, false) => "; can start offline",
        (true, true) => {
            "; no offline start after a reboot: this machine has no hardware identifier"
        }
    };
    let lease = report.lease_remaining_ms.map(|ms| format!("expires in {}{suffix}", format_ms(ms)));
    let drops = report.drops.iter().map(|(reason, count)| format!("{reason}={count}"));
    let traffic = format!(
        "{} bytes over {}",
        format_count(report.control.count_metered_bytes()),
        format_quantity(report.control.connection_count, "connection")
    );
    let relay = match report.relay {
        Some(RelayReport::Udp(address)) => format!("{address} over UDP"),
        Some(RelayReport::Tls(address)) => format!("{address} over TLS"),
        None => "none".into(),
    };
    let proxy = report.proxy.map(|address| match &report.proxy_name {
        Some(name) => format!("{name} at {address}"),
        None => address.to_string(),
    });
    let offered = report.offered_proxies.iter().map(|it| format!("{} at {}", it.name, it.address));
    let unused = || format!("none, although offered {}", format_list(offered));
    let proxy = proxy.or((!report.offered_proxies.is_empty()).then(unused));
    let service = report.proxied_session_count.map(|count| {
        format!("{} on TCP {}", format_quantity(count as u64, "session"), report.listen)
    });
    let fields = format_fields([
        ("name", Some(report.name.to_string())),
        ("state", Some(format_state(report))),
        ("error", report.error.clone()),
        ("failing", report.network_error.as_deref().map(String::from)),
        ("addresses", Some(format_list(&report.addresses))),
        ("tags", Some(format_list(&report.tags))),
        ("site", report.site.as_deref().map(String::from)),
        ("public keys", Some(format_list(&report.public_keys))),
        ("generation", Some(generation)),
        ("lease", lease.or(Some("none".into()))),
        ("controller", Some(report.controller.map_or("none".into(), |it| it.to_string()))),
        ("proxy", proxy),
        ("as a proxy", service.or(report.proxy_error.as_deref().map(String::from))),
        ("control traffic", Some(traffic)),
        ("listen", Some(report.listen.to_string())),
        ("endpoints", Some(format_list(&report.endpoints))),
        ("relay", Some(relay)),
        ("rules", Some(report.rule_count.to_string())),
        ("peers", Some(format!("{} ({} with a session)", report.peers.len(), report.tunnel_count))),
        ("drops", Some(format_list(drops))),
        ("flow log", report.flow_log.as_ref().map(format_flow_log)),
    ]);
    let fields = fields + &report.gateway.as_ref().map(format_gateway).unwrap_or_default();
    if report.peers.is_empty() {
        return fields;
    }
    let rows = report.peers.iter().take(MAX_SHOWN_PEER_COUNT).map(format_peer);
    let table = format_table(["PEER", "ADDRESSES", "ENDPOINT", "STATE"], rows);
    format!("{fields}\n{table}{}", format_omitted(MAX_SHOWN_PEER_COUNT, report.peers.len() as u64))
}

fn format_flow_log(report: &FlowLogReport) -> String {
    let mut text = format!(
        "{} delivered, {} and {} lost",
        format_quantity(report.delivered_record_count, "record"),
        format_quantity(report.lost_record_count, "record"),
        format_quantity(report.lost_packet_count, "packet"),
    );
    for (action, error) in [("deliver", &report.delivery_error), ("store", &report.spool_error)] {
        text.extend(error.as_ref().map(|error| format!("; cannot {action}: {error}")));
    }
    text
}

fn format_gateway(gateway: &GatewayState) -> String {
    let groups = gateway.groups.iter().map(|group| {
        let devices = format_quantity(group.device_count as u64, "device");
        ("gateway", Some(format!("{devices} via {}: {}", group.via, group.describe_role())))
    });
    let addresses = [
        ("router address", gateway.router_address.map(|it| it.to_string())),
        ("LAN error", gateway.lan_error.clone()),
        ("client endpoint", Some(gateway.endpoint.to_string())),
    ];
    let fields = format!("\n{}", format_fields(addresses.into_iter().chain(groups)));
    if gateway.devices.is_empty() {
        return fields;
    }
    let rows = gateway.devices.iter().take(MAX_SHOWN_PEER_COUNT).map(|device| {
        let seen = device.last_seen_ms.map(|ms| format!("{} ago", format_ms(ms)));
        [
            device.name.to_string(),
            format_list(&device.addresses),
            device.link.clone(),
            device.generation.to_string(),
            seen.unwrap_or("never".into()),
            device.error.clone().unwrap_or("forwarding".into()),
        ]
    });
    let table = format_table(["DEVICE", "ADDRESSES", "LINK", "GENERATION", "SEEN", "STATE"], rows);
    let omitted = format_omitted(MAX_SHOWN_PEER_COUNT, gateway.devices.len() as u64);
    format!("{fields}\n{table}{omitted}")
}

fn format_peer(peer: &PeerReport) -> [String; 4] {
    let state = match peer {
        PeerReport { is_cut_off: true, .. } => "cut off",
        PeerReport { is_relayed: true, .. } => "relayed",
        PeerReport { has_session: true, .. } => "direct",
        _ => "idle",
    };
    [peer.name.to_string(), format_list(&peer.addresses), format_list(peer.endpoint), state.into()]
}
