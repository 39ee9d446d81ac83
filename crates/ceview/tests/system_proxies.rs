//! A site's nodes reach the controller through a proxy on another host of their LAN, behind NAT.

mod nat_support;
mod support;

use std::net::TcpStream;
use std::process::Command;

use nat_support::*;
use support::{ALLOW_ALL, Agent, Cluster, wait_until};

const PROXY_PORT: u16 = 7200;
const NODE_NAMES: [&str; 2] = ["client", "gateway"];

fn start_proxy(cluster: &Cluster, host: &Namespace) -> Agent {
    cluster.run_ok(&["settings", "set", "proxy_tags=tag:server"]);
    let (token, address) = (cluster.create_token("tag:server"), format!("[::]:{PROXY_PORT}"));
    host.run(|| cluster.spawn_agent("server", &["--listen", &address, "--token", &token]))
}

/// Waits until `host` has `expected_count` established TCP connections that match the `ss` filter.
#[track_caller]
fn wait_for_connections(host: &Namespace, filter: &str, expected_count: usize) {
    let list_connections = || {
        let output = Command::new("ss").args(["-Htn", "state", "established", filter]).output();
        String::from_utf8(output.unwrap().stdout).unwrap()
    };
    wait_until(|| host.run(list_connections), |it| it.lines().count() == expected_count);
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_transfer_outlives_every_change_through_a_proxy_and_its_crash_and_revocation() {
    let (cluster, _controllers) = start_controllers(1);
    let site = Site::create(1, SYMMETRIC);
    let [proxy_host, client_host] = site.add_hosts();
    let mut proxy = start_proxy(&cluster, &proxy_host);
    let [client, gateway] = start_agents(&cluster, &client_host, &site, &[]);
    let wait_for_path = |proxy: Option<&str>| {
        cluster.wait_for_proxy(&NODE_NAMES, proxy);
        for host in [&client_host, &site.host] {
            wait_for_connections(host, &format!("dst {PUBLIC_IP}"), usize::from(proxy.is_none()));
        }
        // The uplink, or else the two nodes.
        let filter = format!("sport = :{FIRST_NODE_PORT}");
        wait_for_connections(&Namespace::open_current(), &filter, proxy.map_or(2, |_| 1));
    };
    let transfer =
        Transfer::start(client_host.run(|| TcpStream::connect(FORWARD_ADDRESS).unwrap()));
    wait_for_path(Some("server"));
    let count_connections =
        || [&client, &gateway].map(|it| it.get_status()["control"]["connection_count"].take());
    let connection_counts = count_connections();
    run_changes(&cluster, [&client, &gateway], &transfer, || {});
    assert_eq!(count_connections(), connection_counts, "a node left the proxy during a change");

    proxy.kill();
    wait_for_path(None);
    cluster.apply_policy(ALLOW_ALL, "enforced");
    transfer.wait_for_progress();

    proxy_host.run(|| proxy.restart());
    wait_for_path(Some("server"));
    cluster.submit_change(&["node", "revoke", "server"], "complete");
    wait_for_path(None);
    client.wait_for_status(|status| status["offered_proxies"][0].is_null());
    cluster.apply_policy(ALLOW_ECHO, "complete");
    transfer.wait_for_progress();
    transfer.finish();
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn doctor_warns_of_a_blocked_proxy_port_and_of_a_blocked_direct_path() {
    let (cluster, _controllers) = start_controllers(1);
    let site = Site::create(1, PORT_RESTRICTED);
    let [proxy_host, client_host] = site.add_hosts();
    let firewall = format!(
        "nft 'add table inet host
              add chain inet host input {{ type filter hook input priority 0; }}
              add rule inet host input iifname eth0 tcp dport {PROXY_PORT} drop'"
    );
    proxy_host.run(|| run_script(&firewall));
    let _proxy = start_proxy(&cluster, &proxy_host);
    let [client, _gateway] = start_agents(&cluster, &client_host, &site, &[]);
    client.wait_for_status(|status| status["offered_proxies"][0]["name"] == "server");
    let check = client.run_check("proxies");
    let cause = format!("server at 192.168.1.10:{PROXY_PORT}: timed out");
    assert_eq!(check["verdict"], "warning");
    assert_eq!(check["finding"], format!("0 of 1 answer, and the node uses none of them; {cause}"));
    wait_until(
        || cluster.scrape_metrics(),
        |it| it.contains("ceview_proxy_bypassing_sessions 2\n"),
    );

    proxy_host.run(|| run_script("nft delete table inet host"));
    cluster.wait_for_proxy(&["client"], Some("server"));
    site.drop_packets("isolated", "ip saddr 192.168.1.11 meta l4proto tcp");
    let check = client.run_check("controllers");
    assert_eq!(check["verdict"], "warning");
    assert!(check["finding"].as_str().unwrap().contains("only its proxy"), "check={check}");
}
