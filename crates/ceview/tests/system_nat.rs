//! Agents behind nftables NAT keep a TCP transfer intact through every kind of change, the
//! failure of their relay, and new addresses.
//!
//! The test thread's network namespace is the internet, and holds the controllers. Each site has a
//! namespace for its router and one for its agent.

mod nat_support;
mod support;

use std::fs::File;
use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::process::{Child, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use nat_support::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;
use support::{
    ALLOW_ALL, Agent, Cluster, exchange_echo, send_signal, start_echo_server, wait_until,
};

const ALLOW_ECHO: &str = r#"{"grants": [{"src": ["*"], "dst": ["*"], "ip": ["tcp:7"]}]}"#;
const FIRST_NODE_PORT: u16 = 7100;
const FORWARD_ADDRESS: &str = "127.0.0.1:7007";
/// P3's limit on a gap in allowed traffic.
const MAX_GAP: Duration = Duration::from_secs(2);
const CHUNK_SIZE: usize = 8192;

struct Controller(Child);

impl Drop for Controller {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Makes the calling thread's namespace the internet, and starts controllers in it. The one at
/// `index` serves nodes on port `FIRST_NODE_PORT + index`.
fn start_controllers(count: u16) -> (Cluster, Vec<Controller>) {
    enter_new_namespace();
    run_script(&format!(
        "ip address add {PUBLIC_IP}/32 dev lo; echo 1 > /proc/sys/net/ipv4/ip_forward"
    ));
    let directory = tempfile::tempdir().unwrap();
    let config = directory.path().join("config.toml");
    let cluster = Cluster::attach(directory, &config);
    let controllers = (0..count).map(|index| start_controller(&cluster, index)).collect();
    wait_until(|| cluster.run_command(&["controller", "status"]), |output| output.status.success());
    cluster.run_ok(&["settings", "set", "drain=100ms"]);
    cluster.apply_policy(ALLOW_ALL, "complete");
    (cluster, controllers)
}

fn start_controller(cluster: &Cluster, index: u16) -> Controller {
    let data_directory = cluster.get_path(&format!("controller-{index}"));
    let log = File::create(data_directory.with_extension("log")).unwrap();
    let data_directory = data_directory.to_str().unwrap();
    let verb = if index == 0 { "init --range 10.10.0.0/16" } else { "join" };
    let [node_port, peer_port, api_port] = [0, 100, 200].map(|it| FIRST_NODE_PORT + it + index);
    let arguments = format!(
        "controller {verb} --data-dir {data_directory} --node-listen {PUBLIC_IP}:{node_port} \
         --peer-listen 127.0.0.1:{peer_port} --api-listen 127.0.0.1:{api_port}"
    );
    cluster.run_ok(&arguments.split_whitespace().collect::<Vec<_>>());
    let mut command = cluster.build_command(&["controller", "run", "--data-dir", data_directory]);
    Controller(command.stdout(Stdio::null()).stderr(log).spawn().unwrap())
}

/// Starts a gateway in `site` with an echo server, and a client that forwards to it.
fn start_agents(
    cluster: &Cluster,
    client_host: &Namespace,
    site: &Site,
    options: &[&str],
) -> [Agent; 2] {
    let start_agent = |host: &Namespace, name: &str, build_service: fn() -> String| -> Agent {
        let token = cluster.create_token(&format!("tag:{name}"));
        let agent = host.run(|| {
            let arguments = ["--listen", "0.0.0.0:0", "--token", &token, &build_service()];
            cluster.spawn_agent(name, &[&arguments, options].concat())
        });
        agent.wait_until_forwarding();
        agent
    };
    let gateway =
        start_agent(&site.host, "gateway", || format!("--expose=tcp:7={}", start_echo_server()));
    let client =
        start_agent(client_host, "client", || format!("--forward=tcp:{FORWARD_ADDRESS}=gateway:7"));
    [client, gateway]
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
        assert!(max_gap < MAX_GAP, "max_gap={max_gap:?}");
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
    let [client, gateway] = start_agents(cluster, client_host, site, &[]);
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
    let (cluster, _controllers) = start_controllers(1);
    let site = Site::create(1, SYMMETRIC);
    transfer_through_changes(&cluster, &Namespace::open_current(), &site, false, || site.rebind());
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn two_symmetric_nats_keep_a_transfer_through_the_relay() {
    let (cluster, _controllers) = start_controllers(1);
    let [first, second] = [1, 2].map(|number| Site::create(number, SYMMETRIC));
    transfer_through_changes(&cluster, &first.host, &second, true, || second.rebind());
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn two_port_restricted_nats_punch_a_direct_path() {
    let (cluster, _controllers) = start_controllers(1);
    let [first, second] = [1, 2].map(|number| Site::create(number, PORT_RESTRICTED));
    transfer_through_changes(&cluster, &first.host, &second, false, || {});
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_relayed_transfer_survives_the_controller_that_relays_it() {
    // A metered node takes half a minute to leave a silent controller.
    for (signal, options) in [
        (Signal::KILL, &[][..]),
        (Signal::STOP, &[]),
        (Signal::KILL, &["--metered"]),
        (Signal::STOP, &["--metered"]),
    ] {
        println!("signal={signal:?} options={options:?}");
        let (cluster, controllers) = start_controllers(3);
        let [first, second] = [1, 2].map(|number| Site::create(number, SYMMETRIC));
        let [client, _gateway] = start_agents(&cluster, &first.host, &second, options);
        let transfer =
            Transfer::start(first.host.run(|| TcpStream::connect(FORWARD_ADDRESS).unwrap()));
        transfer.wait_for_progress();
        let get_relay = || {
            let peer = client.get_status()["peers"][0].take();
            assert_eq!(peer["is_relayed"], true);
            peer["endpoint"].as_str().unwrap().parse::<SocketAddr>().unwrap()
        };
        let relay = get_relay();
        send_signal(controllers[usize::from(relay.port() - FIRST_NODE_PORT)].0.id(), signal);
        transfer.wait_for_progress();
        assert_ne!(get_relay(), relay);
        // The traffic also has to survive the nodes' move to another controller.
        if options.is_empty() {
            cluster.apply_policy(ALLOW_ECHO, "enforced");
            transfer.wait_for_progress();
        }
        transfer.finish();
    }
}

#[test]
#[ignore = "needs root, conntrack, iproute2 and nftables"]
fn a_server_reaches_an_idle_gateway_that_has_a_new_address() {
    for (description, change_address, options) in [
        ("metered, UDP mappings", Site::drop_udp_mappings as fn(&Site), &["--metered"][..]),
        ("metered, local address", Site::replace_host_address, &["--metered"]),
        ("public address", Site::rebind, &[]),
    ] {
        let (cluster, _controllers) = start_controllers(1);
        let site = Site::create(1, SYMMETRIC);
        let _agents = start_agents(&cluster, &Namespace::open_current(), &site, options);
        let connect = || exchange_echo(&TcpStream::connect(FORWARD_ADDRESS).unwrap());
        connect().unwrap();
        // The gateway counts as idle once its check for a stalled stream is over.
        std::thread::sleep(Duration::from_secs(3));
        change_address(&site);
        let started_at = Instant::now();
        wait_until(connect, Result::is_ok).unwrap();
        let delay = started_at.elapsed();
        println!("{description}: delay={delay:?}");
        assert!(delay < MAX_GAP, "{description}: delay={delay:?}");
    }
}
