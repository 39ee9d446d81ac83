//! A node whose only exit is an HTTP proxy.

use std::io::{BufRead, BufReader, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use crate::app_support::{assert_streams_survive, get_address, run_all_changes};
use crate::nat_support::{Namespace, PUBLIC_IP, run_script};
use crate::support::{ALLOW_ALL, wait_until};
use crate::tun_support::Testbed;
use crate::{serve_echo, wait_for_echo};

const PROXY_ADDRESS: &str = "192.168.9.1:3128";
/// `dock:p@ss` in base64.
const AUTHORIZATION: &str = "Proxy-Authorization: Basic ZG9jazpwQHNz";
/// Only the test's proxy resolves this.
const CONTROLLER_NAME: &str = "controller.invalid";

/// Starts a proxy that reaches only the testbed's controller, and returns the targets of its tunnels.
fn start_proxy(answer_delay: Duration) -> Arc<Mutex<Vec<String>>> {
    let (listener, targets) =
        (TcpListener::bind(PROXY_ADDRESS).unwrap(), Arc::<Mutex<_>>::default());
    let serve_client = move |mut client: TcpStream, targets: &Mutex<Vec<String>>| {
        let lines = BufReader::new(&client).lines().map_while(Result::ok);
        let lines = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        if !lines.iter().any(|line| line == AUTHORIZATION) {
            return client.write_all(b"HTTP/1.1 407 Proxy Authentication Required\r\n\r\n");
        }
        let target = lines[0].strip_prefix("CONNECT ").unwrap().strip_suffix(" HTTP/1.1").unwrap();
        targets.lock().unwrap().push(target.into());
        let port = target.rsplit_once(':').unwrap().1.parse().unwrap();
        std::thread::sleep(answer_delay);
        let server = TcpStream::connect((PUBLIC_IP, port))?;
        client.write_all(b"HTTP/1.0 200 Connection established\r\nVia: test\r\n\r\n")?;
        std::thread::scope(|scope| {
            for (mut source, mut destination) in [(&client, &server), (&server, &client)] {
                destination.set_nodelay(true)?;
                scope.spawn(move || {
                    let _ = std::io::copy(&mut source, &mut destination);
                    destination.shutdown(Shutdown::Both)
                });
            }
            Ok(())
        })
    };
    let recorded_targets = Arc::clone(&targets);
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let targets = Arc::clone(&recorded_targets);
            std::thread::spawn(move || serve_client(client, &targets));
        }
    });
    targets
}

/// Returns a host whose only route leads to the proxy.
fn create_proxied_host() -> Namespace {
    let dock = Namespace::create();
    run_script(&format!(
        "ip link add name dock up type veth peer name eth0 netns {}
         ip address add 192.168.9.1/24 dev dock",
        dock.get_path()
    ));
    dock.run(|| run_script("ip address add 192.168.9.2/24 dev eth0; ip link set eth0 up"));
    dock
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_node_without_a_route_or_a_resolver_enrolls_and_relays_through_https_proxy() {
    let mut testbed = Testbed::start();
    let server = testbed.add_host("server", "node");
    serve_echo(&server.namespace);
    let dock = create_proxied_host();
    let (targets, cluster) = (start_proxy(Duration::ZERO), &testbed.cluster);
    let mut token: ceview_proto::EnrollmentToken = cluster.create_token("node").parse().unwrap();
    let address = token.controllers[0].clone();
    token.controllers = vec![address.replace(PUBLIC_IP, CONTROLLER_NAME)];
    let options = ["--listen", "0.0.0.0:0", "--token", &token.to_string(), "--tun"];
    let mut agent = dock.run(|| cluster.spawn_agent("dock", &options));
    let mut restart_with_proxy = |credentials: &str| {
        agent.set_variable(
            "HTTPS_PROXY",
            Path::new(&format!("http://{credentials}@{PROXY_ADDRESS}")),
        );
        dock.run(|| agent.restart());
        agent.wait_for_status(|it| {
            it["error"].to_string().contains("407") || it["stop_reason"].is_null()
        })
    };
    assert_eq!(restart_with_proxy("dock:wrong")["stop_reason"], "no_lease");
    assert!(restart_with_proxy("dock:p%40ss")["stop_reason"].is_null());
    assert_eq!(targets.lock().unwrap()[0], token.controllers[0]);

    serve_echo(&dock);
    wait_until(|| cluster.get_node("dock"), |node| node["state"] == "live");
    let streams = [(&dock, "server"), (&server.namespace, "dock")]
        .map(|(client, name)| wait_for_echo(client, &format!("{}:7", get_address(cluster, name))));
    assert_eq!(agent.get_status()["relay"]["protocol"], "tls");
    assert!(targets.lock().unwrap().iter().filter(|it| **it == token.controllers[0]).count() > 1);
    assert_eq!(agent.run_check("routes")["verdict"], "ok");
    cluster.run_ok(&["settings", "set", "drain=1s"]);
    assert_streams_survive(&streams.each_ref(), || run_all_changes(cluster, ALLOW_ALL));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_node_enrolls_through_a_proxy_that_answers_connect_slowly() {
    let (testbed, dock) = (Testbed::start(), create_proxied_host());
    start_proxy(Duration::from_secs(9));
    let cluster = &testbed.cluster;
    let options = ["--listen", "0.0.0.0:0", "--token", &cluster.create_token("node")];
    let mut agent = dock.run(|| cluster.spawn_agent("dock", &options));
    agent.set_variable("HTTPS_PROXY", Path::new(&format!("http://dock:p%40ss@{PROXY_ADDRESS}")));
    dock.run(|| agent.restart());
    agent.wait_for_status(|it| it["stop_reason"].is_null());
}
