//! The command-line options of the application services.

use std::fmt;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::str::FromStr;

use ipnet::Ipv4Net;

use super::target::{HostPort, parse_port, parse_target};

#[derive(Clone, Debug, Default, PartialEq, Eq, clap::Args)]
#[command(next_help_heading = "Applications")]
pub struct AppArgs {
    /// Serve SOCKS5 (CONNECT and UDP ASSOCIATE) into the mesh, for example on 127.0.0.1:1080
    #[arg(long, value_name = "ADDR", value_parser = parse_listen_address)]
    pub(super) socks5: Option<SocketAddr>,
    /// Serve HTTP CONNECT into the mesh
    #[arg(long, value_name = "ADDR", value_parser = parse_listen_address)]
    pub(super) http_proxy: Option<SocketAddr>,
    /// A file with the USER:PASSWORD that both proxies require; needed beyond loopback
    #[arg(long, value_name = "FILE")]
    pub(super) proxy_credentials: Option<PathBuf>,
    /// Forward a port of this node to a local service, for example tcp:22=127.0.0.1:22
    #[arg(long, value_name = "tcp|udp:PORT=HOST:PORT")]
    pub(super) expose: Vec<Expose>,
    /// Forward a local port to a peer, for example tcp:5432=database:5432 [default IP: 127.0.0.1]
    #[arg(long, value_name = "tcp|udp:[IP:]PORT=NODE:PORT")]
    pub(super) forward: Vec<Forward>,
    /// Answer DNS queries for NAME and NAME.ceview.internal, on UDP and TCP
    #[arg(long, value_name = "ADDR", value_parser = parse_listen_address)]
    pub(super) dns: Option<SocketAddr>,
    /// Forward queries for other domains, of --dns and of WireGuard clients, to this server;
    /// repeatable [default: the other nameservers of /etc/resolv.conf; for --dns, only if that lists the agent]
    #[arg(long, value_name = "IP[:PORT]", value_parser = parse_nameserver)]
    pub(crate) dns_upstream: Vec<SocketAddr>,
    /// Serve this node's /metrics on this address, over HTTP and without a token
    #[arg(long, alias = "metrics-listen", value_name = "ADDR", value_parser = parse_listen_address)]
    pub(super) metrics: Option<SocketAddr>,
    /// Create a kernel interface instead of the userspace stack; needs CAP_NET_ADMIN
    // Off by default because it needs privileges and edits the machine's routes. Turn it on for
    // programs that cannot use a proxy or a forward. See journal/tun-interface.md.
    #[arg(long, value_name = "NAME", num_args = 0..=1, default_missing_value = super::DEFAULT_INTERFACE_NAME)]
    #[arg(conflicts_with_all = ["socks5", "http_proxy", "expose", "forward"])]
    pub(crate) tun: Option<String>,
    /// Keep using this interface of the mesh that Ceview replaces, such as wg0; needs CAP_NET_RAW
    // Off by default because it trusts that mesh's addresses. Turn it on for an adoption, in which it
    // keeps the machines without an agent reachable. See journal/adoption.md.
    #[arg(long, value_name = "NAME", requires = "tun")]
    pub(crate) legacy_interface: Option<String>,
    /// Ignored. Units from before release 0.2.0 have it.
    #[arg(long = "tun-route", hide = true, requires = "tun")]
    tun_routes: Vec<Ipv4Net>,
}

fn parse_nameserver(text: &str) -> Result<SocketAddr, std::net::AddrParseError> {
    text.parse().or_else(|_| Ok(SocketAddr::new(text.parse()?, 53)))
}

impl AppArgs {
    /// Returns the number of kernel sockets that the services bind. DNS has one for each transport.
    pub(super) fn count_listeners(&self) -> usize {
        let addresses = [self.socks5, self.http_proxy, self.dns, self.dns, self.metrics];
        addresses.iter().flatten().count() + self.forward.len()
    }

    /// Lists the port and the target of each `--expose`.
    pub(crate) fn list_exposed_ports(&self) -> Vec<(ceview_model::Listener, String)> {
        Vec::from_iter(self.expose.iter().map(|&Expose { transport, port, ref target }| {
            let protocol = match transport {
                Transport::Tcp => ceview_model::TCP,
                Transport::Udp => ceview_model::UDP,
            };
            (ceview_model::Listener { protocol, port }, target.to_string())
        }))
    }

    /// Returns whether no service is requested.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Transport {
    Tcp,
    Udp,
}

/// From a port of the node to a service outside the mesh.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Expose {
    pub transport: Transport,
    pub port: u16,
    pub target: HostPort,
}

/// From a local socket to a port of a peer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Forward {
    pub transport: Transport,
    pub listen: SocketAddr,
    pub target: HostPort,
}

/// Parses `IP:PORT` or `localhost:PORT`.
pub fn parse_listen_address(text: &str) -> Result<SocketAddr, String> {
    match text.strip_prefix("localhost:") {
        Some(port) => format!("{}:{port}", Ipv4Addr::LOCALHOST).parse(),
        None => text.parse(),
    }
    .map_err(|_| format!("{text:?} is not IP:PORT, such as 127.0.0.1:1080"))
}

/// Splits `TRANSPORT:LISTEN=HOST:PORT`.
fn split_mapping(text: &str) -> Result<(Transport, &str, HostPort), String> {
    let (source, target) = text.split_once('=').ok_or("expected \"=HOST:PORT\" at the end")?;
    let (transport, listen) = source.split_once(':').unwrap_or_default();
    let transport = match transport.to_ascii_lowercase().as_str() {
        "tcp" => Transport::Tcp,
        "udp" => Transport::Udp,
        _ => return Err("expected \"tcp:\" or \"udp:\" at the start".into()),
    };
    Ok((transport, listen, target.parse()?))
}

impl FromStr for Expose {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (transport, port, target) = split_mapping(text)?;
        Ok(Self { transport, port: parse_port(port)?, target })
    }
}

impl FromStr for Forward {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (transport, listen, target) = split_mapping(text)?;
        parse_target(&target.host).map_err(|error| error.to_string())?;
        let listen = match listen.contains(':') {
            true => parse_listen_address(listen)?,
            false => (Ipv4Addr::LOCALHOST, parse_port(listen)?).into(),
        };
        Ok(Self { transport, listen, target })
    }
}

impl fmt::Display for Expose {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let transport = if self.transport == Transport::Tcp { "tcp" } else { "udp" };
        write!(formatter, "{transport}:{}={}", self.port, self.target)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expose_round_trips_or_names_the_mistake() {
        let test_cases = [
            ("tcp:80=127.0.0.1:8080", Ok("tcp:80=127.0.0.1:8080")),
            ("UDP:53=[::1]:53", Ok("udp:53=[::1]:53")),
            ("80=localhost:80", Err("expected \"tcp:\" or \"udp:\" at the start")),
            ("tcp:80", Err("expected \"=HOST:PORT\" at the end")),
            ("tcp:80=8080", Err("\"8080\" is not HOST:PORT")),
            ("tcp:0=localhost:80", Err("port=\"0\" is not a number from 1 to 65535")),
        ];
        for (text, expected) in test_cases {
            let actual = text.parse::<Expose>().map(|expose| expose.to_string());
            assert_eq!(actual.as_deref().map_err(String::as_str), expected, "text={text}");
        }
    }

    #[test]
    fn a_listen_address_accepts_localhost_and_needs_a_host() {
        assert_eq!(parse_listen_address("localhost:1080"), parse_listen_address("127.0.0.1:1080"));
        assert!(parse_listen_address(":1080").unwrap_err().contains("is not IP:PORT"));
    }

    #[test]
    fn tun_needs_no_route_and_ignores_one() {
        let command = <AppArgs as clap::Args>::augment_args(clap::Command::new("agent"));
        let parse = |line: &str| command.clone().try_get_matches_from(line.split(' '));
        parse("agent --tun").unwrap();
        parse("agent --tun --tun-route 10.10.0.0/16").unwrap();
    }

    #[test]
    fn forward_binds_loopback_unless_told_otherwise() {
        let parse_listen = |text: &str| text.parse::<Forward>().unwrap().listen.to_string();
        assert_eq!(parse_listen("tcp:5432=database:5432"), "127.0.0.1:5432");
        assert_eq!(parse_listen("udp:[::1]:53=10.10.0.2:53"), "[::1]:53");
        assert!("tcp:80=example.com:80".parse::<Forward>().is_err());
    }
}
