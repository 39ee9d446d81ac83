//! How applications name a peer.

use std::fmt;
use std::io::{self, ErrorKind};
use std::str::FromStr;
use std::sync::Arc;

use ceview_model::control::PeerTarget;

/// Node names resolve with and without this suffix. `.internal` is reserved for private use.
pub use ceview_model::DOMAIN;

/// Parses an IPv4 address, a node name or `NAME.ceview.internal`, in any letter case.
pub fn parse_target(host: &str) -> io::Result<PeerTarget> {
    if let Ok(address) = host.parse() {
        return Ok(PeerTarget::Address(address));
    }
    let lowercase_host = host.strip_suffix('.').unwrap_or(host).to_ascii_lowercase();
    let prefix = lowercase_host.strip_suffix(DOMAIN).and_then(|prefix| prefix.strip_suffix('.'));
    let name = prefix.unwrap_or(&lowercase_host);
    ceview_policy::validate_name(name).map_err(|_| {
        let message = format!("host={host:?} is not an IPv4 address, a node name or NAME.{DOMAIN}");
        io::Error::new(ErrorKind::InvalidInput, message)
    })?;
    Ok(PeerTarget::Name(name.into()))
}

/// `HOST:PORT`, where an IPv6 address is written in brackets.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct HostPort {
    pub host: Arc<str>,
    pub port: u16,
}

impl FromStr for HostPort {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parts = text.rsplit_once(':').filter(|(host, _)| !host.is_empty());
        let (host, port) = parts.ok_or_else(|| format!("{text:?} is not HOST:PORT"))?;
        let unbracketed_host = host.strip_prefix('[').and_then(|host| host.strip_suffix(']'));
        Ok(Self { host: unbracketed_host.unwrap_or(host).into(), port: parse_port(port)? })
    }
}

impl fmt::Display for HostPort {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        // A proxy client chooses `host`, and this text goes to the log.
        let (host, port) = (self.host.escape_debug(), self.port);
        match self.host.contains(':') {
            true => write!(formatter, "[{host}]:{port}"),
            false => write!(formatter, "{host}:{port}"),
        }
    }
}

pub(super) fn parse_port(text: &str) -> Result<u16, String> {
    let port = text.parse().ok().filter(|&port| port != 0);
    port.ok_or_else(|| format!("port={text:?} is not a number from 1 to 65535"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parse_target_accepts_addresses_and_node_names() {
        let name = |name: &str| Some(PeerTarget::Name(name.into()));
        let test_cases = [
            ("10.10.0.7", Some(PeerTarget::Address([10, 10, 0, 7].into()))),
            ("dock-1", name("dock-1")),
            ("Dock-1.Ceview.Internal.", name("dock-1")),
            ("dockceview.internal", None),
            ("a.dock.ceview.internal", None),
            ("ceview.internal", None),
            ("example.com", None),
            ("::1", None),
            ("", None),
        ];
        for (host, expected) in test_cases {
            assert_eq!(parse_target(host).ok(), expected, "host={host:?}");
        }
    }
}
