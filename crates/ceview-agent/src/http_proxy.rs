//! Sends an agent's TCP connections through the HTTP proxy in `HTTPS_PROXY`.
//!
//! The proxy carries TLS between the node and a controller, so it can delay that but not read it.

use std::collections::HashMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use ceview_proto::{connect_any_address, interleave_families, is_no_route, resolve_or_use_cache};
use futures::future::BoxFuture;
use hyper::Uri;
use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};

use crate::platform::{
    ByteStream, DatagramSocket, DiskWrite, Platform, SegmentSize, StreamListener,
};

/// A network whose only exit is a proxy often has a resolver that never answers for outside names.
const LOCAL_LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_RESPONSE_LENGTH: u64 = 16 << 10;
/// The reserved network 240.0.0.0/8, in which no host has an address.
const PLACEHOLDER_FIRST_OCTET: u8 = 240;

pub struct HttpProxyPlatform {
    direct: Arc<dyn Platform>,
    matcher: Matcher,
    /// The `host:port` from which each address was last resolved. The proxy and `NO_PROXY` get that
    /// name, because their rules are written for names.
    names: Mutex<HashMap<SocketAddr, String>>,
}

impl HttpProxyPlatform {
    /// Returns `direct` itself unless the environment names a proxy.
    pub fn wrap_from_environment(direct: Arc<dyn Platform>) -> anyhow::Result<Arc<dyn Platform>> {
        let read_variable = |names: [&str; 2]| {
            let mut values = names.into_iter().filter_map(|name| std::env::var(name).ok());
            values.find(|value| !value.trim().is_empty())
        };
        let Some(proxy) = read_variable(["HTTPS_PROXY", "https_proxy"]) else { return Ok(direct) };
        let exceptions = read_variable(["NO_PROXY", "no_proxy"]).unwrap_or_default();
        let matcher = build_matcher(proxy.trim(), &exceptions)?;
        Ok(Arc::new(Self { direct, matcher, names: Mutex::default() }))
    }

    /// Returns the proxy for `remote` and the target of its `CONNECT`, or `None` for a direct connection.
    fn select_proxy(&self, remote: SocketAddr) -> Option<(Intercept, String)> {
        let target = self.names.lock().get(&remote).cloned().unwrap_or_else(|| remote.to_string());
        // `NO_PROXY` can name the host, or a network that has its address.
        find_proxy(&self.matcher, &remote.to_string())?;
        Some((find_proxy(&self.matcher, &target)?, target))
    }

    async fn connect_through_proxy(
        &self,
        proxy: &Intercept,
        target: &str,
        source: Option<IpAddr>,
        segment_size: SegmentSize,
    ) -> io::Result<Box<dyn ByteStream>> {
        let address = format_proxy_address(proxy);
        let connect = async {
            check_scheme(proxy)?;
            let remotes =
                resolve_or_use_cache(&address, self.direct.resolve_host(&address)).await?;
            let connect = |remote| self.direct.connect_tcp(source, remote, segment_size);
            let mut stream =
                connect_any_address(interleave_families(remotes), connect, is_no_route).await?;
            request_tunnel(&mut stream, proxy, target).await?;
            io::Result::Ok(stream)
        };
        connect.await.map_err(|error| io::Error::other(format!("HTTPS_PROXY {address}: {error}")))
    }
}

/// No error repeats `proxy`, which can hold a password.
fn build_matcher(proxy: &str, exceptions: &str) -> anyhow::Result<Matcher> {
    let proxy = &*encode_credentials(proxy);
    let intercept =
        Matcher::builder().https(proxy).build_lossy().intercept(&Uri::from_static("https://a"));
    // A URL without its host has the password in place of the port.
    let has_valid_port =
        |uri: &Uri| uri.port_u16().is_some() || uri.authority().map(|it| it.as_str()) == uri.host();
    ensure!(
        intercept.is_some_and(|it| has_valid_port(it.uri())),
        "HTTPS_PROXY is not a URL such as http://proxy.example:3128; percent-encode a password",
    );
    let exceptions = exceptions.split(',').map(|entry| {
        let entry = entry.trim();
        entry.strip_prefix('*').filter(|it| it.starts_with('.')).unwrap_or(entry)
    });
    Ok(Matcher::builder().https(proxy).no(Vec::from_iter(exceptions).join(",")).build_lossy())
}

/// Percent-encodes the characters before the last `@` at which a URL parser would end the credentials.
/// The URL of a proxy has no path, so they cannot be delimiters.
fn encode_credentials(proxy: &str) -> String {
    let Some((prefix, host)) = proxy.rsplit_once('@') else { return proxy.into() };
    let scheme = prefix.split_once("://").filter(|(it, _)| it.chars().all(char::is_alphanumeric));
    let (scheme, credentials) = scheme.unwrap_or(("http", prefix));
    let mut encoded = credentials.to_owned();
    for delimiter in ['#', '/', '?', '@'] {
        encoded = encoded.replace(delimiter, &format!("%{:02X}", delimiter as u8));
    }
    format!("{scheme}://{encoded}@{host}")
}

/// Other programs share the variable, so another scheme fails only the connections that would use it.
fn check_scheme(proxy: &Intercept) -> io::Result<()> {
    match proxy.uri().scheme_str().unwrap_or_default() {
        "http" => Ok(()),
        scheme => Err(io::Error::other(format!(
            "the scheme is {scheme}, and the agent supports only http; add the controllers to NO_PROXY to bypass it"
        ))),
    }
}

/// Returns the proxy for the `host:port` in `target`, or `None` for a direct connection.
fn find_proxy(matcher: &Matcher, target: &str) -> Option<Intercept> {
    let uri = Uri::try_from(format!("https://{target}")).ok()?;
    let is_loopback = uri.host()?.eq_ignore_ascii_case("localhost")
        || target.parse().is_ok_and(|it: SocketAddr| it.ip().to_canonical().is_loopback());
    matcher.intercept(&uri).filter(|_| !is_loopback)
}

fn format_proxy_address(proxy: &Intercept) -> String {
    format!("{}:{}", proxy.uri().host().unwrap_or_default(), proxy.uri().port_u16().unwrap_or(80))
}

/// Returns the address that stands for a `host:port` which only the proxy can resolve. A node
/// identifies its relays by address.
fn derive_placeholder(target: &str) -> Option<SocketAddr> {
    let (host, port) = target.rsplit_once(':')?;
    let &[first, second, third, ..] = blake3::hash(host.as_bytes()).as_bytes();
    Some((Ipv4Addr::new(PLACEHOLDER_FIRST_OCTET, first, second, third), port.parse().ok()?).into())
}

async fn request_tunnel(
    stream: &mut Box<dyn ByteStream>,
    proxy: &Intercept,
    target: &str,
) -> io::Result<()> {
    let credentials = proxy.basic_auth().and_then(|value| value.to_str().ok());
    let authorization =
        credentials.map(|it| format!("Proxy-Authorization: {it}\r\n")).unwrap_or_default();
    let request = format!("CONNECT {target} HTTP/1.1\r\nHost: {target}\r\n{authorization}\r\n");
    stream.write_all(request.as_bytes()).await?;
    stream.flush().await?;
    // The client speaks first in TLS, so the buffer can take nothing but the response.
    let (mut reader, mut bytes) = (BufReader::new(stream.take(MAX_RESPONSE_LENGTH)), Vec::new());
    while reader.read_until(b'\n', &mut bytes).await? > 0 {
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut response = httparse::Response::new(&mut headers);
        let status = response.parse(&bytes);
        if status
            .map_err(|error| io::Error::other(format!("invalid response: {error}")))?
            .is_partial()
        {
            continue;
        }
        return match response.code.unwrap_or_default() {
            200..300 => Ok(()),
            407 => Err(io::Error::other(
                "status 407: it needs a valid http://USER:PASSWORD@ in the URL",
            )),
            code => Err(io::Error::other(format!("status {code} for CONNECT {target}"))),
        };
    }
    Err(io::Error::other(format!("no complete response to CONNECT {target}")))
}

impl Platform for HttpProxyPlatform {
    fn bind_udp(&self, address: SocketAddr, port: u16) -> io::Result<Box<dyn DatagramSocket>> {
        self.direct.bind_udp(address, port)
    }

    /// Prefers the real addresses, at which a relay may also answer over UDP.
    fn resolve_host<'a>(&'a self, target: &'a str) -> BoxFuture<'a, io::Result<Vec<SocketAddr>>> {
        Box::pin(async move {
            let lookup = self.direct.resolve_host(target);
            let addresses = match find_proxy(&self.matcher, target) {
                Some(_) => {
                    let lookup = tokio::time::timeout(
                        LOCAL_LOOKUP_TIMEOUT,
                        resolve_or_use_cache(target, lookup),
                    );
                    let addresses = lookup.await.ok().and_then(Result::ok);
                    addresses.unwrap_or_else(|| Vec::from_iter(derive_placeholder(target)))
                }
                None => lookup.await?,
            };
            self.names.lock().extend(addresses.iter().map(|&address| (address, target.to_owned())));
            Ok(addresses)
        })
    }

    fn connect_tcp(
        &self,
        source: Option<IpAddr>,
        remote: SocketAddr,
        segment_size: SegmentSize,
    ) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        match self.select_proxy(remote) {
            Some((proxy, target)) => Box::pin(async move {
                self.connect_through_proxy(&proxy, &target, source, segment_size).await
            }),
            None => self.direct.connect_tcp(source, remote, segment_size),
        }
    }

    fn connect_lan_tcp(
        &self,
        remote: SocketAddr,
    ) -> BoxFuture<'_, io::Result<Box<dyn ByteStream>>> {
        self.direct.connect_lan_tcp(remote)
    }

    fn find_http_proxy(&self, remote: SocketAddr) -> Option<String> {
        self.select_proxy(remote).map(|(proxy, _)| format_proxy_address(&proxy))
    }

    fn listen_tcp(&self, address: SocketAddr) -> io::Result<Box<dyn StreamListener>> {
        self.direct.listen_tcp(address)
    }

    fn schedule_write(&self, write: DiskWrite) -> DiskWrite {
        self.direct.schedule_write(write)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn exceptions_and_loopback_targets_are_direct() {
        let matcher =
            build_matcher("proxy.example:3128", " .inside.example, *.lan.example, 192.0.2.0/24")
                .unwrap();
        let test_cases = [
            ("one.example:7100", true),
            ("198.51.100.1:7100", true),
            ("[2001:db8::1]:7100", true),
            ("ONE.inside.example:7100", false),
            ("one.lan.example:7100", false),
            ("192.0.2.9:7100", false),
            ("localhost:7100", false),
            ("127.0.0.9:7100", false),
            ("[::1]:7100", false),
        ];
        for (target, is_proxied) in test_cases {
            let address = find_proxy(&matcher, target).as_ref().map(format_proxy_address);
            assert_eq!(address.as_deref(), is_proxied.then_some("proxy.example:3128"), "{target}");
        }
    }

    #[tokio::test]
    async fn a_connection_on_the_lan_bypasses_the_proxy() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        // This address reaches the listener, and is no loopback address to the matcher.
        let remote = SocketAddr::from(([0; 4], listener.local_addr().unwrap().port()));
        let platform = HttpProxyPlatform {
            direct: Arc::new(crate::platform::OperatingSystem),
            matcher: build_matcher(&listener.local_addr().unwrap().to_string(), "").unwrap(),
            names: Mutex::default(),
        };
        assert!(platform.find_http_proxy(remote).is_some());
        // The listener answers no `CONNECT`.
        let connect = platform.connect_lan_tcp(remote);
        assert!(matches!(
            tokio::time::timeout(std::time::Duration::from_secs(30), connect).await,
            Ok(Ok(_))
        ));
    }

    #[test]
    fn an_unusable_proxy_is_refused_without_its_password() {
        for proxy in ["socks5://a:secret@host:1080", "https://a:secret@host"] {
            let matcher = build_matcher(proxy, "inside.example").unwrap();
            assert!(find_proxy(&matcher, "inside.example:7100").is_none());
            let error =
                check_scheme(&find_proxy(&matcher, "one.example:7100").unwrap()).unwrap_err();
            assert!(!error.to_string().contains("secret"), "{error}");
        }
        for proxy in ["ftp://a:secret@host", "http://a:secret", "http://a:secret @host"] {
            let message = build_matcher(proxy, "").unwrap_err().to_string();
            assert!(message.starts_with("HTTPS_PROXY") && !message.contains("secret"), "{message}");
        }
    }

    #[test]
    fn a_delimiter_in_a_password_is_part_of_the_password() {
        let describe = |proxy: &str| {
            let proxy = find_proxy(&build_matcher(proxy, "").unwrap(), "one.example:7100").unwrap();
            (format_proxy_address(&proxy), proxy.basic_auth().cloned())
        };
        for (raw, encoded) in
            [("#", "%23"), ("/", "%2f"), ("?", "%3f"), ("@", "%40"), ("://", ":%2f%2f")]
        {
            let expected = describe(&format!("http://a:47{encoded}b@proxy.example:3128/"));
            assert_eq!(expected.0, "proxy.example:3128");
            for scheme in ["http://", ""] {
                assert_eq!(describe(&format!("{scheme}a:47{raw}b@proxy.example:3128")), expected);
            }
        }
    }
}
