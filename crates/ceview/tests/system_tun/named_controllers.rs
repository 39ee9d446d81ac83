//! A renumber leaves the address behind a controller's host name alone.

use crate::nat_support::{enter_new_namespace, run_script};
use crate::support::{Cluster, wait_until};
use crate::tun_support::Process;

const CONTROLLER_IP: &str = "100.64.0.1";

/// Runs `ceview` with a private `/etc/hosts`, in which `one.example.com` is `ip`.
fn spawn_with_hosts_entry(cluster: &Cluster, ip: &str, arguments: &str) -> Process {
    std::fs::write(cluster.get_path(ip), format!("{ip} one.example.com\n")).unwrap();
    let binary = env!("CARGO_BIN_EXE_ceview");
    let script = format!("mount --bind {ip} /etc/hosts && exec {binary} {arguments}");
    let mut command = Process::build_command(&format!("unshare --mount sh -c '{script}'"));
    Process(command.current_dir(cluster.get_path("")).spawn().unwrap())
}

#[test]
#[ignore = "needs root"]
fn a_renumber_assigns_no_address_of_a_named_controller() {
    enter_new_namespace();
    run_script(&format!("ip address add {CONTROLLER_IP}/32 dev lo"));
    for own_ip in [CONTROLLER_IP, "127.0.1.1"] {
        let directory = tempfile::tempdir().unwrap();
        let config = directory.path().join("config.toml");
        let cluster = Cluster::attach(directory, &config);
        let data_option = format!("--data-dir={}", cluster.get_path("one").display());
        let options = "--range=10.10.0.0/16 --host=127.0.0.1 --node-address=one.example.com:7100";
        let arguments = ["controller", "init", &data_option].into_iter().chain(options.split(' '));
        cluster.run_ok(&Vec::from_iter(arguments));
        let _controller = spawn_with_hosts_entry(&cluster, own_ip, "controller run --data-dir one");
        let token = cluster.create_token("node");
        let arguments = format!("agent --data-dir dock --name dock --token {token}");
        let _agent = spawn_with_hosts_entry(&cluster, CONTROLLER_IP, &arguments);
        wait_until(|| cluster.run_json(&["node", "list"]), |nodes| nodes[0]["state"] == "live");
        wait_until(|| cluster.get_node("dock"), |node| node["endpoints"][0].is_string());

        if own_ip == CONTROLLER_IP {
            cluster.submit_change(&["renumber", "100.64.0.0/16"], "complete");
            assert_eq!(cluster.get_node("dock")["addresses"][0], "100.64.0.2");
            continue;
        }
        for option in ["--dry-run", "--wait=saved"] {
            let expected = "dock would get 100.64.0.1, the controller";
            assert_refused(&cluster, &["renumber", "100.64.0.0/16", option], expected);
        }
        cluster.submit_change(&["renumber", "100.64.0.0/16", "--node=dock=100.64.0.2"], "saved");
    }
}

/// Starts a controller of the range 10.10.0.0/16 on a machine that also has the address `ip`.
fn start_controller(ip: &str, address_option: &str) -> (Cluster, Process) {
    enter_new_namespace();
    run_script(&format!("ip address add {ip}/32 dev lo"));
    let directory = tempfile::tempdir().unwrap();
    let config = directory.path().join("config.toml");
    let cluster = Cluster::attach(directory, &config);
    let data_option = format!("--data-dir={}", cluster.get_path("one").display());
    let range_option = "--range=10.10.0.0/16";
    cluster.run_ok(&[
        "controller",
        "init",
        &data_option,
        range_option,
        "--host=127.0.0.1",
        address_option,
    ]);
    let controller = spawn_with_hosts_entry(&cluster, ip, "controller run --data-dir one");
    let path = cluster.get_path("rows.csv");
    std::fs::write(&path, "name,tags\ndock,node\n").unwrap();
    cluster.run_ok(&["inventory", "import", path.to_str().unwrap()]);
    (cluster, controller)
}

#[track_caller]
fn assert_refused(cluster: &Cluster, arguments: &[&str], expected: &str) {
    let output = cluster.run_command(arguments);
    let error = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.code() == Some(1) && error.contains(expected), "error={error}");
}

#[test]
#[ignore = "needs root"]
fn a_renumber_excludes_a_peer_address_and_covers_no_api_address() {
    for option in ["--peer-address=100.64.9.9:7101", "--peer-address=one.example.com:7101"] {
        let (cluster, _controller) = start_controller("100.64.9.9", option);
        cluster.submit_change(&["renumber", "100.64.0.0/16"], "saved");
        wait_until_excluded(&cluster, "100.64.9.9/32");
    }
    let (cluster, _controller) = start_controller("100.64.9.9", "--api-address=100.64.9.9:7102");
    assert_refused(&cluster, &["renumber", "100.64.0.0/16"], "peer or API address");
    cluster.run_ok(&["range", "exclude", "100.64.9.9"]);
    cluster.submit_change(&["renumber", "100.64.0.0/16"], "saved");
}

#[track_caller]
fn wait_until_excluded(cluster: &Cluster, prefix: &str) {
    let list_exclusions = || cluster.run_json(&["range", "exclusions"])["exclusions"].to_string();
    wait_until(list_exclusions, |exclusions| exclusions.contains(prefix));
}

#[test]
#[ignore = "needs root"]
fn a_controller_does_not_join_with_the_address_of_a_node() {
    let (cluster, _controller) = start_controller(CONTROLLER_IP, "--peer-address=127.0.0.1:7101");
    let data_option = format!("--data-dir={}", cluster.get_path("two").display());
    for option in ["--non-voting", "--replace=1"] {
        let arguments = ["controller", "join", &data_option, "--host=10.10.0.1", option];
        assert_refused(&cluster, &arguments, "10.10.0.1 belongs to node dock");
    }
    cluster.submit_change(&["renumber", "--node=dock=10.10.0.2"], "complete");
    cluster.run_ok(&["controller", "join", &data_option, "--host=10.10.0.1", "--non-voting"]);
}

#[test]
#[ignore = "needs root"]
fn an_automatic_address_skips_an_unannounced_controller() {
    for option in ["--node-address=one.example.com:7100", "--peer-address=one.example.com:7101"] {
        let (cluster, _controller) = start_controller("10.10.0.1", option);
        let node = cluster.get_node("dock").to_string();
        assert!(!node.contains("\"10.10.0.1\""), "dock has the controller's address");
    }
}

/// The leader's lookup of its own name gives loopback, as on Debian.
#[test]
#[ignore = "needs root"]
fn a_new_peer_address_and_the_source_address_of_the_leader_are_excluded() {
    let (cluster, _controller) =
        start_controller("127.0.1.1", "--node-address=one.example.com:7100");
    run_script("ip link add name lan up type veth; ip address add 10.10.2.1/24 dev lan");
    let data_option = format!("--data-dir={}", cluster.get_path("two").display());
    let options = ["--non-voting", "--host=127.0.0.2", "--peer-address=10.10.2.2:7101"];
    cluster.run_ok(&[["controller", "join", &data_option], options].concat());
    ["10.10.2.1/32", "10.10.2.2/32"].iter().for_each(|it| wait_until_excluded(&cluster, it));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn an_agent_that_is_the_only_nameserver_resolves_a_controller_with_a_single_label() {
    let mut testbed = crate::tun_support::Testbed::start_with_options(&["--node-address=one:7100"]);
    let public_ip: std::net::Ipv4Addr = crate::PUBLIC_IP.parse().unwrap();
    crate::exclusions::start_dns_server("192.0.2.53", public_ip.octets());
    let (namespace, token) = (testbed.add_machine(), testbed.cluster.create_token("node"));
    namespace.run(|| {
        crate::exclusions::bind_etc_files(
            &testbed,
            "nameserver 127.0.0.1\nsearch ceview.internal\n",
            "",
        );
        let options =
            ["--token", &token, "--dns=127.0.0.1:53", "--dns-upstream=192.0.2.53:53", "--tun"];
        let mut agent = testbed.cluster.spawn_agent("dock", &options);
        agent.wait_until_forwarding();
        agent.restart();
        agent.wait_until_forwarding();
    });
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_peer_with_the_controllers_host_name_hides_no_controller() {
    let mut testbed = crate::tun_support::Testbed::start_with_options(&["--node-address=one:7100"]);
    let public_ip: std::net::Ipv4Addr = crate::PUBLIC_IP.parse().unwrap();
    crate::exclusions::start_dns_server("192.0.2.53", public_ip.octets());
    let start_agent = |testbed: &crate::tun_support::Testbed, name| {
        crate::exclusions::bind_etc_files(testbed, "nameserver 127.0.0.1\n", "");
        let token = testbed.cluster.create_token("node");
        let options = ["--dns=127.0.0.1:53", "--dns-upstream=192.0.2.53:53"];
        let options =
            [&options[..], &["--listen", "0.0.0.0:0", "--token", &token, "--tun"]].concat();
        let agent = testbed.cluster.spawn_agent(name, &options);
        agent.wait_until_forwarding();
        agent
    };
    let (peer_namespace, namespace) = (testbed.add_machine(), testbed.add_machine());
    let _peer = peer_namespace.run(|| start_agent(&testbed, "one"));
    namespace.run(|| {
        let agent = start_agent(&testbed, "dock");
        let resolve_peer = || std::net::ToSocketAddrs::to_socket_addrs("one:7").map(Vec::from_iter);
        let expected = [std::net::SocketAddr::from(([10, 10, 0, 1], 7))];
        assert_eq!(resolve_peer().unwrap(), expected);
        let mut count = agent.get_status()["control"]["connection_count"].take();
        // The first dial can still use the previous answer.
        for _ in 0..2 {
            crate::nat_support::run_script(&format!("ss --kill --tcp dst {public_ip} >/dev/null"));
            let mut status = agent.wait_for_status(|it| it["control"]["connection_count"] != count);
            count = status["control"]["connection_count"].take();
        }
        assert_eq!(resolve_peer().unwrap(), expected);
    });
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_peer_with_the_controllers_host_name_gets_no_underlay_address_without_a_lease() {
    let mut testbed = crate::tun_support::Testbed::start_with_options(&["--node-address=one:7100"]);
    let public_ip: std::net::Ipv4Addr = crate::PUBLIC_IP.parse().unwrap();
    crate::exclusions::start_dns_server("192.0.2.53", public_ip.octets());
    let (peer_namespace, namespace) = (testbed.add_machine(), testbed.add_machine());
    let peer = peer_namespace.run(|| start_only_nameserver(&testbed, "one", &[]));
    peer.wait_until_forwarding();
    namespace.run(|| {
        let mut agent = start_only_nameserver(&testbed, "dock", &[]);
        agent.wait_until_forwarding();
        let resolve_peer = || std::net::ToSocketAddrs::to_socket_addrs("one:7").map(Vec::from_iter);
        assert_eq!(resolve_peer().unwrap(), [std::net::SocketAddr::from(([10, 10, 0, 1], 7))]);
        let generation = agent.get_status()["generation"].as_u64().unwrap();
        agent.wait_for_status(|it| it["persisted_generation"].as_u64() >= Some(generation));
        agent.kill();
        run_script("nft 'add table ip outage { chain output { type filter hook output priority 0; tcp dport 7100 reject; }; }'");
        agent.restart();
        agent.wait_for_status(|_| true);
        for _ in 0..3 {
            resolve_peer().unwrap_err();
        }
        run_script("nft delete table ip outage");
        agent.wait_until_forwarding();
    });
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn an_agent_that_is_the_only_nameserver_resolves_a_proxy_with_a_single_label() {
    let mut testbed = crate::tun_support::Testbed::start();
    let public_ip: std::net::Ipv4Addr = crate::PUBLIC_IP.parse().unwrap();
    crate::exclusions::start_dns_server("192.0.2.53", public_ip.octets());
    let proxy = std::net::TcpListener::bind((public_ip, 7200)).unwrap();
    proxy.set_nonblocking(true).unwrap();
    testbed.add_machine().run(|| {
        let _agent = start_only_nameserver(&testbed, "dock", &["--control-proxy=hub:7200"]);
        wait_until(|| proxy.accept(), Result::is_ok).unwrap();
    });
}

/// The agent's server cannot tell a query over TCP from that of another program, nor one from a cache.
#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_peer_with_the_controllers_host_name_hides_no_controller_from_a_lookup_over_tcp() {
    let mut testbed = crate::tun_support::Testbed::start_with_options(&["--node-address=one:7100"]);
    let public_ip: std::net::Ipv4Addr = crate::PUBLIC_IP.parse().unwrap();
    crate::exclusions::start_dns_server("192.0.2.53", public_ip.octets());
    let (peer_namespace, namespace) = (testbed.add_machine(), testbed.add_machine());
    let peer = peer_namespace.run(|| start_only_nameserver(&testbed, "one", &[]));
    peer.wait_until_forwarding();
    namespace.run(|| {
        let agent = start_only_nameserver(&testbed, "dock", &[]);
        let mut count = agent.wait_until_forwarding()["control"]["connection_count"].take();
        std::fs::write(
            testbed.cluster.get_path("resolv.conf"),
            "nameserver 127.0.0.1\noptions use-vc\n",
        )
        .unwrap();
        let addresses = std::net::ToSocketAddrs::to_socket_addrs("one:7").map(Vec::from_iter);
        assert_eq!(addresses.unwrap(), [std::net::SocketAddr::from(([10, 10, 0, 1], 7))]);
        // The first dial can still use the previous answer.
        for _ in 0..2 {
            run_script(&format!("ss --kill --tcp dst {public_ip} >/dev/null"));
            let mut status = agent.wait_for_status(|it| it["control"]["connection_count"] != count);
            count = status["control"]["connection_count"].take();
        }
    });
}

/// Starts an agent that is the only nameserver of the current namespace.
fn start_only_nameserver(
    testbed: &crate::tun_support::Testbed,
    name: &str,
    options: &[&str],
) -> crate::support::Agent {
    crate::exclusions::bind_etc_files(testbed, "nameserver 127.0.0.1\n", "");
    let token = testbed.cluster.create_token("node");
    let dns_options = ["--dns=127.0.0.1:53", "--dns-upstream=192.0.2.53:53"];
    let options =
        [&dns_options[..], options, &["--listen", "0.0.0.0:0", "--token", &token, "--tun"]];
    testbed.cluster.spawn_agent(name, &options.concat())
}
