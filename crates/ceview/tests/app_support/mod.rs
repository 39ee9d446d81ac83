//! What the application tests share: the three changes, a checked stream and a SOCKS5 client.
#![allow(dead_code, reason = "each test file uses a part of this module")]

use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, TcpStream, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::support::{Cluster, exchange_echo};

/// P3's limit on a gap in allowed traffic.
pub const MAX_GAP: Duration = Duration::from_secs(2);
pub const IO_TIMEOUT: Duration = Duration::from_secs(30);

pub const SOCKS_CONNECT: u8 = 1;
pub const SOCKS_UDP_ASSOCIATE: u8 = 3;

/// Returns a policy that lets `tag:client` reach `services` on `tag:server`.
pub fn build_policy(services: &[&str]) -> String {
    format!(
        r#"{{"grants": [{{"src": ["tag:client"], "dst": ["tag:server"], "ip": {services:?}}}]}}"#
    )
}

pub fn get_address(cluster: &Cluster, name: &str) -> Ipv4Addr {
    cluster.get_node(name)["addresses"][0].as_str().unwrap().parse().unwrap()
}

/// Applies `policy`, rotates every key and renumbers, each until the old state is retired.
pub fn run_all_changes(cluster: &Cluster, policy: &str) {
    let list_nodes = || cluster.run_json(&["node", "list"]).as_array().unwrap().clone();
    let nodes_before = list_nodes();
    cluster.apply_policy(policy, "complete");
    cluster.submit_change(&["key", "rotate", "--all"], "complete");
    cluster.submit_change(&["renumber", "100.64.0.0/10"], "complete");
    for (before, after) in nodes_before.iter().zip(list_nodes()) {
        for field in ["addresses", "public_keys"] {
            let values: &Vec<Value> = after[field].as_array().unwrap();
            assert!(values.len() == 1 && values[0] != before[field][0], "{before} became {after}");
        }
    }
}

/// Calls `exchange` every 2 ms while `action` runs and once more after it. Returns the longest
/// interval between two completed calls.
pub fn measure_max_gap(mut exchange: impl FnMut() + Send, action: impl FnOnce()) -> Duration {
    struct StopOnDrop<'a>(&'a AtomicBool);
    impl Drop for StopOnDrop<'_> {
        fn drop(&mut self) {
            self.0.store(true, Ordering::SeqCst);
        }
    }
    let is_done = AtomicBool::new(false);
    exchange();
    std::thread::scope(|scope| {
        let traffic = scope.spawn(|| {
            let (mut previous, mut max_gap) = (Instant::now(), Duration::ZERO);
            loop {
                let is_last = is_done.load(Ordering::SeqCst);
                exchange();
                max_gap = max_gap.max(std::mem::replace(&mut previous, Instant::now()).elapsed());
                if is_last {
                    return max_gap;
                }
                std::thread::sleep(Duration::from_millis(2));
            }
        });
        let stop = StopOnDrop(&is_done);
        action();
        drop(stop);
        traffic.join().unwrap()
    })
}

/// Fails unless each of `streams`, which lead to echo servers, works throughout `action`.
pub fn assert_streams_survive(streams: &[&TcpStream], action: impl FnOnce()) {
    let exchange = || streams.iter().for_each(|stream| exchange_echo(stream).unwrap());
    let max_gap = measure_max_gap(exchange, action);
    println!("longest gap: {max_gap:.1?}");
    assert!(max_gap < MAX_GAP, "max_gap={max_gap:?}");
}

pub fn connect_tcp(address: impl Into<SocketAddr>) -> TcpStream {
    let stream = TcpStream::connect_timeout(&address.into(), IO_TIMEOUT).unwrap();
    stream.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    stream.set_nodelay(true).unwrap();
    stream
}

pub fn connect_udp(address: impl Into<SocketAddr>) -> UdpSocket {
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    socket.connect(address.into()).unwrap();
    socket.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    socket
}

pub fn read_array<const N: usize>(mut stream: &TcpStream) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    stream.read_exact(&mut bytes).map(|()| bytes)
}

pub fn encode_socks_address(host: &str, port: u16) -> Vec<u8> {
    match host.parse::<Ipv4Addr>() {
        Ok(address) => [&[1][..], &address.octets(), &port.to_be_bytes()].concat(),
        Err(_) => [&[3, host.len() as u8][..], host.as_bytes(), &port.to_be_bytes()].concat(),
    }
}

/// Returns the connection and the bound address, or the proxy's reply code.
pub fn request_socks(
    proxy: SocketAddr,
    command: u8,
    host: &str,
    port: u16,
) -> Result<(TcpStream, SocketAddrV4), u8> {
    let mut stream = connect_tcp(proxy);
    stream
        .write_all(&[&[5, 1, 0, 5, command, 0][..], &encode_socks_address(host, port)].concat())
        .unwrap();
    assert_eq!(read_array(&stream).unwrap(), [5, 0]);
    let [_, code, _, _] = read_array(&stream).unwrap();
    let bound = SocketAddrV4::new(
        read_array::<4>(&stream).unwrap().into(),
        u16::from_be_bytes(read_array(&stream).unwrap()),
    );
    if code == 0 { Ok((stream, bound)) } else { Err(code) }
}

pub fn connect_through_socks(proxy: SocketAddr, host: &str, port: u16) -> Result<TcpStream, u8> {
    request_socks(proxy, SOCKS_CONNECT, host, port).map(|(stream, _)| stream)
}
