//! Agents behind nftables NAT keep a TCP transfer intact through every kind of change.
//!
//! The test thread's network namespace is the internet, and holds the controller. Each site has a
//! namespace for its router and one for its agent.

mod support;

use std::fs::File;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::os::fd::{AsFd, AsRawFd};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::thread::{UnshareFlags, move_into_link_name_space, unshare_unsafe};
use support::{ALLOW_ALL, Agent, Cluster, start_echo_server, wait_until};

const PUBLIC_IP: &str = "198.51.100.1";
const ALLOW_ECHO: &str = r#"{"grants": [{"src": ["*"], "dst": ["*"], "ip": ["tcp:7"]}]}"#;
const FORWARD_ADDRESS: &str = "127.0.0.1:7007";
const CHUNK_SIZE: usize = 8192;

/// Options of the `masquerade` statement. The default keeps a socket's port for all destinations.
const PORT_RESTRICTED: &str = "";
const SYMMETRIC: &str = "fully-random";

fn run_script(script: &str) {
    let status = Command::new("sh").args(["-ec", script]).status().unwrap();
    assert!(status.success(), "script={script}");
}

fn enter_new_namespace() {
    // SAFETY: a new network namespace changes no file descriptor table.
    unsafe { unshare_unsafe(UnshareFlags::NEWNET) }.expect("the test runs as root");
    run_script("ip link set lo up");
}

struct Namespace(File);

impl Namespace {
    fn open_current() -> Self {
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
    fn run<T: Send>(&self, action: impl FnOnce() -> T + Send) -> T {
        let run_in_thread = || {
            move_into_link_name_space(self.0.as_fd(), None).unwrap();
            action()
        };
        std::thread::scope(|scope| scope.spawn(run_in_thread).join().unwrap())
    }
}

/// A private network behind a router with the public address `203.0.NUMBER.2`.
struct Site {
    number: u8,
    router: Namespace,
    host: Namespace,
}

impl Site {
    fn create(number: u8, masquerade_options: &str) -> Self {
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
    fn rebind(&self) {
        let number = self.number;
        let script = format!(
            "ip address del 203.0.{number}.2/24 dev wan
             ip address add 203.0.{number}.3/24 dev wan
             ip route replace default via 203.0.{number}.1"
        );
        self.router.run(|| run_script(&script));
    }
}

struct Controller(Child);

impl Drop for Controller {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Makes the calling thread's namespace the internet, and starts a controller in it.
fn start_controller() -> (Cluster, Controller) {
    enter_new_namespace();
    run_script(&format!(
        "ip address add {PUBLIC_IP}/32 dev lo; echo 1 > /proc/sys/net/ipv4/ip_forward"
    ));
    let directory = tempfile::tempdir().unwrap();
    let config = directory.path().join("config.toml");
    let cluster = Cluster::attach(directory, &config);
    let data_directory = cluster.get_path("controller").to_str().unwrap().to_owned();
    let arguments = format!(
        "controller init --data-dir {data_directory} --range 10.10.0.0/16 --node-listen \
         {PUBLIC_IP}:7000 --peer-listen 127.0.0.1:7001 --api-listen 127.0.0.1:7002"
    );
    cluster.run_ok(&arguments.split_whitespace().collect::<Vec<_>>());
    let mut command = cluster.build_command(&["controller", "run", "--data-dir", &data_directory]);
    let log = File::create(cluster.get_path("controller.log")).unwrap();
    let controller = Controller(command.stdout(Stdio::null()).stderr(log).spawn().unwrap());
    cluster.run_ok(&["settings", "set", "drain=100ms"]);
    cluster.apply_policy(ALLOW_ALL, "complete");
    (cluster, controller)
}

/// Streams pseudo-random chunks to an echo server, and checks each that comes back.
struct Transfer {
    is_stopping: Arc<AtomicBool>,
    chunk_count: Arc<AtomicU64>,
    /// Returns the number of chunks sent.
    writer: JoinHandle<u64>,
    /// Returns the longest interval between two chunks.
    reader: JoinHandle<Duration>,
}

impl Transfer {
    fn start(mut stream: TcpStream) -> Self {
        let (is_stopping, chunk_count) = <(Arc<AtomicBool>, Arc<AtomicU64>)>::default();
        let (mut sink, stop_flag) = (stream.try_clone().unwrap(), is_stopping.clone());
        let writer = std::thread::spawn(move || {
            let (mut rng, mut sent_count) = (StdRng::seed_from_u64(1), 0);
            while !stop_flag.load(Ordering::Relaxed) {
                sink.write_all(&rng.random::<[u8; CHUNK_SIZE]>()).unwrap();
                sent_count += 1;
                std::thread::sleep(Duration::from_millis(5));
            }
            sink.shutdown(Shutdown::Write).unwrap();
            sent_count
        });
        let counter = chunk_count.clone();
        let reader = std::thread::spawn(move || {
            let (mut rng, mut chunk) = (StdRng::seed_from_u64(1), [0; CHUNK_SIZE]);
            let (mut last_chunk_at, mut max_gap) = (None::<Instant>, Duration::ZERO);
            stream.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
            while stream.read_exact(&mut chunk).is_ok() {
                assert!(chunk == rng.random::<[u8; CHUNK_SIZE]>(), "the stream is corrupt");
                let previous = last_chunk_at.replace(Instant::now());
                max_gap = max_gap.max(previous.map_or(Duration::ZERO, |at| at.elapsed()));
                counter.fetch_add(1, Ordering::Relaxed);
            }
            max_gap
        });
        Self { is_stopping, chunk_count, writer, reader }
    }

    fn wait_for_progress(&self) {
        let get_count = || self.chunk_count.load(Ordering::Relaxed);
        let initial_count = get_count();
        wait_until(get_count, |&count| count >= initial_count + 100);
    }

    fn finish(self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        let (sent_count, max_gap) = (self.writer.join().unwrap(), self.reader.join().unwrap());
        assert_eq!(self.chunk_count.load(Ordering::Relaxed), sent_count);
        println!("chunk_count={sent_count} max_gap={max_gap:?}");
    }
}

/// Runs a transfer from a client in `client_host` to a gateway in `site`, through a rule change, a
/// rotation and a renumber. `during_rotation` runs while the rotation is open.
fn transfer_through_changes(
    cluster: &Cluster,
    client_host: &Namespace,
    site: &Site,
    is_relayed: bool,
    during_rotation: impl FnOnce(),
) {
    let start_agent = |host: &Namespace, name: &str, build_option: fn() -> String| -> Agent {
        let token = cluster.create_token(&format!("tag:{name}"));
        let agent = host.run(|| {
            cluster
                .spawn_agent(name, &["--listen", "0.0.0.0:0", "--token", &token, &build_option()])
        });
        agent.wait_until_forwarding();
        agent
    };
    let gateway =
        start_agent(&site.host, "gateway", || format!("--expose=tcp:7={}", start_echo_server()));
    let client =
        start_agent(client_host, "client", || format!("--forward=tcp:{FORWARD_ADDRESS}=gateway:7"));
    let wait_for_path = || {
        for agent in [&client, &gateway] {
            agent.wait_for_status(|status| status["peers"][0]["is_relayed"] == is_relayed);
        }
    };
    let transfer =
        Transfer::start(client_host.run(|| TcpStream::connect(FORWARD_ADDRESS).unwrap()));
    transfer.wait_for_progress();
    wait_for_path();
    let before = gateway.get_status();

    cluster.apply_policy(ALLOW_ECHO, "complete");
    transfer.wait_for_progress();
    let rotation = cluster.submit_change(&["key", "rotate", "--all"], "saved")["id"].to_string();
    gateway.wait_for_status(|status| status["public_keys"] != before["public_keys"]);
    during_rotation();
    transfer.wait_for_progress();
    cluster.run_ok(&["change", "wait", &rotation, "--until", "complete", "--wait-timeout", "90s"]);
    cluster.submit_change(&["renumber", "100.64.0.0/10"], "complete");
    for agent in [&client, &gateway] {
        agent.wait_for_status(|status| status["addresses"][1].is_null());
    }
    transfer.wait_for_progress();
    wait_for_path();
    transfer.finish();
    let after = gateway.get_status();
    assert_ne!(after["addresses"][0], before["addresses"][0]);
    assert_ne!(after["public_keys"][0], before["public_keys"][0]);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn server_keeps_a_transfer_to_a_gateway_that_is_rebound_during_a_rotation() {
    let (cluster, _controller) = start_controller();
    let site = Site::create(1, SYMMETRIC);
    transfer_through_changes(&cluster, &Namespace::open_current(), &site, false, || site.rebind());
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn two_symmetric_nats_keep_a_transfer_through_the_relay() {
    let (cluster, _controller) = start_controller();
    let [first, second] = [1, 2].map(|number| Site::create(number, SYMMETRIC));
    transfer_through_changes(&cluster, &first.host, &second, true, || second.rebind());
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn two_port_restricted_nats_punch_a_direct_path() {
    let (cluster, _controller) = start_controller();
    let [first, second] = [1, 2].map(|number| Site::create(number, PORT_RESTRICTED));
    transfer_through_changes(&cluster, &first.host, &second, false, || {});
}
