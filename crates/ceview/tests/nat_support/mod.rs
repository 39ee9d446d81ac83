//! Network namespaces, and sites behind nftables NAT and firewalls.
#![allow(dead_code, unused_imports, reason = "each test file uses a part of this module")]

mod mesh;
mod transfer;

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd};
use std::process::Command;
use std::time::Duration;

use rustix::thread::{UnshareFlags, move_into_link_name_space, unshare_unsafe};

pub use mesh::*;
pub use transfer::*;

pub const PUBLIC_IP: &str = "198.51.100.1";
pub const PUBLIC_IPV6: &str = "2001:db8::1";

/// Options of the `masquerade` statement. The default keeps a socket's port for all destinations.
pub const PORT_RESTRICTED: &str = "";
pub const SYMMETRIC: &str = "fully-random";

pub fn run_script(script: &str) {
    let status = Command::new("sh").args(["-ec", script]).status().unwrap();
    assert!(status.success(), "script={script}");
}

pub fn enter_new_namespace() {
    // SAFETY: a new network namespace changes no file descriptor table.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.expect("the test runs as root");
    run_script("ip link set lo up; echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad");
}

pub struct Namespace(File);

impl Namespace {
    pub fn open_current() -> Self {
        Self(File::open("/proc/thread-self/ns/net").unwrap())
    }

    pub fn create() -> Self {
        let create_in_thread = || {
            enter_new_namespace();
            Self::open_current()
        };
        std::thread::spawn(create_in_thread).join().unwrap()
    }

    pub fn get_path(&self) -> String {
        format!("/proc/{}/fd/{}", std::process::id(), self.0.as_raw_fd())
    }

    /// The sockets, threads and processes that `action` creates stay in the namespace.
    pub fn run<T: Send>(&self, action: impl FnOnce() -> T + Send) -> T {
        let run_in_thread = || {
            move_into_link_name_space(self.0.as_fd(), None).unwrap();
            action()
        };
        std::thread::scope(|scope| scope.spawn(run_in_thread).join().unwrap())
    }
}

/// A private network behind a router with the public address `203.0.NUMBER.2`.
pub struct Site {
    number: u8,
    pub router: Namespace,
    pub host: Namespace,
}

impl Site {
    pub fn create(number: u8, masquerade_options: &str) -> Self {
        let (router, host) = (Namespace::create(), Namespace::create());
        let (router_path, host_path) = (router.get_path(), host.get_path());
        run_script(&format!(
            "ip link add name site{number} type veth peer name wan netns {router_path}
             ip address add 203.0.{number}.1/24 dev site{number}
             ip link set site{number} up
             ip route replace 203.0.{number}.0/24 dev site{number} src {PUBLIC_IP}"
        ));
        let router_script = format!(
            "ip link add name lan type veth peer name eth0 netns {host_path}
             ip address add 192.168.{number}.1/24 dev lan
             ip address add 203.0.{number}.2/24 dev wan
             ip link set lan up
             ip link set wan up
             ip route add default via 203.0.{number}.1
             echo 1 > /proc/sys/net/ipv4/ip_forward
             nft 'add table ip site
                  add chain ip site output {{ type nat hook postrouting priority 100; }}
                  add rule ip site output oifname wan masquerade {masquerade_options}
                  add chain ip site input {{ type filter hook input priority 0; }}
                  add rule ip site input iifname wan drop'"
        );
        router.run(|| run_script(&router_script));
        let host_script = format!(
            "ip address add 192.168.{number}.2/24 dev eth0
             ip link set eth0 up
             ip route add default via 192.168.{number}.1"
        );
        host.run(|| run_script(&host_script));
        Self { number, router, host }
    }

    /// Adds `COUNT` hosts to the LAN, from `192.168.NUMBER.10` on. The first host bridges them.
    pub fn add_hosts<const COUNT: usize>(&self) -> [Namespace; COUNT] {
        let prefix = format!("192.168.{}", self.number);
        let configure = |device: &str, host: usize| {
            run_script(&format!(
                "ip address add {prefix}.{host}/24 dev {device}
                 ip link set {device} up
                 ip route replace default via {prefix}.1"
            ))
        };
        self.host.run(|| {
            run_script(
                "ip address flush dev eth0
                 ip link add name switch type bridge
                 ip link set eth0 master switch",
            );
            configure("switch", 2)
        });
        std::array::from_fn(|index| {
            let host = Namespace::create();
            let script = format!(
                "ip link add name port{index} type veth peer name eth0 netns {}
                 ip link set port{index} master switch up",
                host.get_path()
            );
            self.host.run(|| run_script(&script));
            host.run(|| configure("eth0", 10 + index));
            host
        })
    }

    /// Replaces the host's IPv4 address with an IPv6 address behind a stateful firewall.
    pub fn switch_to_ipv6(&self) {
        let number = self.number;
        let [wan, lan] = [0, 1].map(|subnet| format!("2001:db8:{number}:{subnet}:"));
        run_script(&format!(
            "echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
             ip address add fe80::1/64 dev site{number}
             ip route add {wan}:/64 dev site{number}
             ip route add {lan}:/64 via {wan}:2"
        ));
        let router_script = format!(
            "echo 1 > /proc/sys/net/ipv6/conf/all/forwarding
             ip address add {wan}:2/64 dev wan
             ip address add {lan}:1/64 dev lan
             ip route add default via fe80::1 dev wan
             nft 'add table ip6 site
                  add chain ip6 site forward {{ type filter hook forward priority 0; }}
                  add rule ip6 site forward iifname wan ct state new drop'"
        );
        self.router.run(|| run_script(&router_script));
        let host_script = format!(
            "ip -4 address flush dev eth0
             ip address add {lan}:2/64 dev eth0
             ip route add default via {lan}:1"
        );
        self.host.run(|| run_script(&host_script));
    }

    /// Makes the router drop larger packets without an ICMP error. No interface shows the limit.
    pub fn limit_mtu(&self, mtu: usize) {
        // Otherwise the router would see the batches of segmentation offload.
        run_script(&format!("ip link set site{} gso_max_segs 1", self.number));
        self.host.run(|| run_script("ip link set eth0 gso_max_segs 1"));
        self.drop_packets("small", &format!("meta length > {mtu}"));
    }

    pub fn block_udp(&self) {
        self.drop_packets("blocked", "meta l4proto udp");
    }

    pub fn unblock_udp(&self) {
        self.router.run(|| run_script("nft delete table inet blocked"));
    }

    /// Makes the router drop the packets that match the nftables expression `condition`.
    pub fn drop_packets(&self, table: &str, condition: &str) {
        let script = format!(
            "nft 'add table inet {table}
                  add chain inet {table} forward {{ type filter hook forward priority 0; }}
                  add rule inet {table} forward {condition} drop'"
        );
        self.router.run(|| run_script(&script));
    }

    /// Returns the bytes of the IP packets that the router forwards during `duration`.
    pub fn measure_traffic(&self, duration: Duration) -> u64 {
        self.drop_packets("measured", "counter meta length 0");
        std::thread::sleep(duration);
        let mut command = Command::new("nft");
        let output = self.router.run(|| command.arg("list table inet measured").output().unwrap());
        let listing = String::from_utf8(output.stdout).unwrap();
        let mut words = listing.split_whitespace().skip_while(|&word| word != "bytes");
        words.nth(1).unwrap().parse().unwrap()
    }

    /// Gives the router another public address, which also drops all of its mappings.
    pub fn rebind(&self) {
        replace_address(&self.router, "wan", &format!("203.0.{}", self.number));
    }

    /// Drops the router's UDP mappings and keeps its TCP mappings.
    pub fn drop_udp_mappings(&self) {
        self.router.run(|| run_script("conntrack --delete --proto udp >/dev/null 2>&1"));
    }

    /// Gives the host another address, as a modem does when it attaches to another network.
    pub fn replace_host_address(&self) {
        replace_address(&self.host, "eth0", &format!("192.168.{}", self.number));
    }
}

/// Moves `device` from host 2 to host 3 of the /24 network `prefix`.
fn replace_address(namespace: &Namespace, device: &str, prefix: &str) {
    let script = format!(
        "ip address del {prefix}.2/24 dev {device}
         ip address add {prefix}.3/24 dev {device}
         ip route replace default via {prefix}.1"
    );
    namespace.run(|| run_script(&script));
}
