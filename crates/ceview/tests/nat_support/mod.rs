//! Network namespaces, and sites behind nftables NAT.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd};
use std::process::Command;

use rustix::thread::{UnshareFlags, move_into_link_name_space, unshare_unsafe};

pub const PUBLIC_IP: &str = "198.51.100.1";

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
    run_script("ip link set lo up");
}

pub struct Namespace(File);

impl Namespace {
    pub fn open_current() -> Self {
        Self(File::open("/proc/thread-self/ns/net").unwrap())
    }

    fn create() -> Self {
        let create_in_thread = || {
            enter_new_namespace();
            Self::open_current()
        };
        std::thread::spawn(create_in_thread).join().unwrap()
    }

    fn get_path(&self) -> String {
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

    /// Gives the router another public address, which also drops all of its mappings.
    pub fn rebind(&self) {
        let number = self.number;
        let script = format!(
            "ip address del 203.0.{number}.2/24 dev wan
             ip address add 203.0.{number}.3/24 dev wan
             ip route replace default via 203.0.{number}.1"
        );
        self.router.run(|| run_script(&script));
    }

    /// Drops the router's UDP mappings and keeps its TCP mappings.
    pub fn drop_udp_mappings(&self) {
        self.router.run(|| run_script("conntrack --delete --proto udp >/dev/null 2>&1"));
    }

    /// Gives the host another address, as a modem does when it attaches to another network.
    pub fn replace_host_address(&self) {
        let number = self.number;
        let script = format!(
            "ip address del 192.168.{number}.2/24 dev eth0
             ip address add 192.168.{number}.3/24 dev eth0
             ip route replace default via 192.168.{number}.1"
        );
        self.host.run(|| run_script(&script));
    }
}
