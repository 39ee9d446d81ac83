//! Protocols and ports.

use ceview_model::{ICMP, Service, TCP, UDP};
use smallvec::SmallVec;

use crate::names::normalize_name;
use crate::names::quote;

pub(crate) type Services = SmallVec<[Service; 4]>;

const ALL_PORTS: (u16, u16) = (0, u16::MAX);
const PROTOCOL_NUMBERS: [(&str, u8); 13] = [
    ("tcp", TCP),
    ("udp", UDP),
    ("icmp", ICMP),
    ("igmp", 2),
    ("ipv4", 4),
    ("ip-in-ip", 4),
    ("egp", 8),
    ("igp", 9),
    ("gre", 47),
    ("esp", 50),
    ("ah", 51),
    ("ipv6-icmp", 58),
    ("sctp", 132),
];

pub(crate) fn parse_protocol(text: &str) -> Result<u8, String> {
    let name = normalize_name(text);
    let entry = PROTOCOL_NUMBERS.iter().find(|(known, _)| *known == name);
    let number = entry.map(|&(_, number)| number).or_else(|| name.parse().ok());
    number.filter(|&number| number != 0).ok_or_else(|| {
        format!(
            "unknown protocol {}: expected tcp, udp, icmp or a number from 1 to 255",
            quote(text)
        )
    })
}

pub(crate) fn has_ports(protocol: u8) -> bool {
    matches!(protocol, TCP | UDP)
}

pub(crate) fn parse_port(text: &str) -> Result<u16, String> {
    let error = |_| format!("invalid port {}: expected one number from 0 to 65535", quote(text));
    text.trim().parse().map_err(error)
}

/// Parses one flow's protocol and port: `443` (TCP), `udp:53` or `icmp`.
pub fn parse_probe(text: &str) -> Result<(u8, u16), String> {
    if text.starts_with(|character: char| character.is_ascii_digit()) && !text.contains(':') {
        return Ok((TCP, parse_port(text)?));
    }
    let (protocol, port) = text.split_once(':').unwrap_or((text, ""));
    let protocol = parse_protocol(protocol)?;
    Ok((protocol, if has_ports(protocol) { parse_port(port)? } else { 0 }))
}

fn parse_port_range(text: &str) -> Result<(u16, u16), String> {
    if text.trim() == "*" {
        return Ok(ALL_PORTS);
    }
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (parse_port(first), parse_port(last)) {
        (Ok(first), Ok(last)) if first <= last => Ok((first, last)),
        (Ok(first), Ok(last)) => Err(format!("reversed port range: write {last}-{first}")),
        _ => Err(format!(
            "invalid port {}: expected *, a number up to 65535 or a range such as 8000-8100",
            quote(text)
        )),
    }
}

/// Appends the services of a comma-separated list of port ranges. Without a `protocol` these are
/// the TCP and UDP ports, and ICMP.
pub(crate) fn append_port_list(
    protocol: Option<u8>,
    ports: &str,
    services: &mut Services,
) -> Result<(), String> {
    let mut append = |protocol, (first_port, last_port)| {
        services.push(Service { protocol, first_port, last_port });
    };
    for text in ports.split(',') {
        let range = parse_port_range(text)?;
        match protocol {
            None => [TCP, UDP].into_iter().for_each(|protocol| append(protocol, range)),
            Some(protocol) if has_ports(protocol) || range == ALL_PORTS => append(protocol, range),
            Some(protocol) => {
                return Err(format!(
                    "protocol {protocol} is not filtered by port: write * instead of {}",
                    quote(text)
                ));
            }
        }
    }
    if protocol.is_none() {
        append(ICMP, ALL_PORTS);
    }
    Ok(())
}

/// Appends the services of one entry of a grant's `ip` list: `PORTS` or `PROTOCOL:PORTS`.
pub(crate) fn append_capability(text: &str, services: &mut Services) -> Result<(), String> {
    if let Some((protocol, ports)) = text.split_once(':') {
        return append_port_list(Some(parse_protocol(protocol)?), ports, services);
    }
    append_port_list(None, text, services).map_err(|message| match parse_protocol(text) {
        Ok(_) => format!("protocol {} has no ports: write \"{}:*\"", quote(text), text.trim()),
        Err(_) => message,
    })
}
