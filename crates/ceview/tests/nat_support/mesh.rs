//! Controllers in the test thread's namespace, and a client and a gateway that use them.

use std::fs::File;
use std::net::TcpStream;
use std::process::{Child, Stdio};

use rustix::thread::{UnshareFlags, unshare_unsafe};

use super::{Namespace, PUBLIC_IP, PUBLIC_IPV6, Site, Transfer, enter_new_namespace, run_script};
use crate::support::{ALLOW_ALL, Agent, Cluster, start_echo_server, wait_until};

pub const ALLOW_ECHO: &str = r#"{"grants": [{"src": ["*"], "dst": ["*"], "ip": ["tcp:7"]}]}"#;
pub const FIRST_NODE_PORT: u16 = 443;
pub const FORWARD_ADDRESS: &str = "127.0.0.1:7007";
/// Resolves to `PUBLIC_IP` and `PUBLIC_IPV6`.
pub const DUAL_STACK_HOST: &str = "controller.test";

pub struct Controller(pub Child);

impl Drop for Controller {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

pub fn start_controllers(count: usize) -> (Cluster, Vec<Controller>) {
    start_controllers_at(&vec![PUBLIC_IP; count])
}

/// Makes the calling thread's namespace the internet, and starts a controller in it for each of
/// `hosts`. The one at `index` serves nodes on port `FIRST_NODE_PORT + index`.
pub fn start_controllers_at(hosts: &[&str]) -> (Cluster, Vec<Controller>) {
    enter_new_namespace();
    // SAFETY: a new mount namespace changes no file descriptor table.
    unsafe { unshare_unsafe(UnshareFlags::NEWNS) }.expect("the test runs as root");
    let directory = tempfile::tempdir().unwrap();
    let hosts_path = directory.path().join("hosts");
    run_script(&format!(
        "ip address add {PUBLIC_IP}/32 dev lo
         ip address add {PUBLIC_IPV6}/128 dev lo
         echo 1 > /proc/sys/net/ipv4/ip_forward
         printf '%s {DUAL_STACK_HOST}\\n' {PUBLIC_IP} {PUBLIC_IPV6} > {hosts_path:?}
         mount --make-rprivate /
         umount --quiet /etc/hosts || true
         mount --bind {hosts_path:?} /etc/hosts"
    ));
    let config = directory.path().join("config.toml");
    let cluster = Cluster::attach(directory, &config);
    let controllers = hosts
        .iter()
        .zip(0..)
        .map(|(host, index)| start_controller(&cluster, host, index))
        .collect();
    wait_until(|| cluster.run_command(&["controller", "status"]), |output| output.status.success());
    cluster.run_ok(&["settings", "set", "drain=100ms"]);
    cluster.apply_policy(ALLOW_ALL, "complete");
    (cluster, controllers)
}

fn start_controller(cluster: &Cluster, host: &str, index: u16) -> Controller {
    let data_directory = cluster.get_path(&format!("controller-{index}"));
    let log = File::create(data_directory.with_extension("log")).unwrap();
    let data_directory = data_directory.to_str().unwrap();
    let verb = if index == 0 { "init --range 10.10.0.0/16" } else { "join" };
    let [node_port, peer_port, api_port] = [0, 100, 200].map(|it| FIRST_NODE_PORT + it + index);
    let arguments = format!(
        "controller {verb} --data-dir {data_directory} --node-listen [::]:{node_port} \
         --node-address {host}:{node_port} \
         --peer-listen 127.0.0.1:{peer_port} --api-listen 127.0.0.1:{api_port}"
    );
    cluster.run_ok(&arguments.split_whitespace().collect::<Vec<_>>());
    let mut command = cluster.build_command(&["controller", "run", "--data-dir", data_directory]);
    Controller(command.stdout(Stdio::null()).stderr(log).spawn().unwrap())
}

/// Starts a gateway in `site` with an echo server, and a client that forwards to it.
pub fn start_agents(
    cluster: &Cluster,
    client_host: &Namespace,
    site: &Site,
    options: &[&str],
) -> [Agent; 2] {
    let start_agent = |host: &Namespace, name: &str, build_service: fn() -> String| -> Agent {
        let token = cluster.create_token(&format!("tag:{name}"));
        let agent = host.run(|| {
            let arguments = ["--listen", "[::]:0", "--token", &token, &build_service()];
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

/// Runs a transfer from a client in `client_host` to a gateway in `site`, through a rule change, a
/// rotation and a renumber. `during_rotation` runs while the rotation is open.
pub fn transfer_through_changes(
    cluster: &Cluster,
    client_host: &Namespace,
    site: &Site,
    is_relayed: bool,
    during_rotation: impl FnOnce(),
) -> [Agent; 2] {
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
    run_changes(cluster, [&client, &gateway], &transfer, during_rotation);
    wait_for_path();
    transfer.finish();
    [client, gateway]
}

/// Completes a rule change, a rotation and a renumber while `transfer` makes progress.
pub fn run_changes(
    cluster: &Cluster,
    agents: [&Agent; 2],
    transfer: &Transfer,
    during_rotation: impl FnOnce(),
) {
    let [_, gateway] = agents;
    let before = gateway.get_status();
    cluster.apply_policy(ALLOW_ECHO, "complete");
    transfer.wait_for_progress();
    let rotation = cluster.submit_change(&["key", "rotate", "--all"], "saved")["id"].to_string();
    gateway.wait_for_status(|status| status["public_keys"] != before["public_keys"]);
    during_rotation();
    transfer.wait_for_progress();
    cluster.run_ok(&["change", "wait", &rotation, "--until", "complete", "--wait-timeout", "90s"]);
    cluster.submit_change(&["renumber", "100.64.0.0/10"], "complete");
    for agent in agents {
        agent.wait_for_status(|status| status["addresses"][1].is_null());
    }
    transfer.wait_for_progress();
    let after = gateway.get_status();
    assert_ne!(after["addresses"][0], before["addresses"][0]);
    assert_ne!(after["public_keys"][0], before["public_keys"][0]);
}
