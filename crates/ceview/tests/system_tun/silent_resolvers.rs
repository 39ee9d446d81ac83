//! A machine's only resolver is in the mesh's range.

use crate::exclusions::{bind_etc_files, start_dns_server};
use crate::nat_support::{PUBLIC_IP, run_script};
use crate::support::{Agent, wait_until};
use crate::tun_support::Testbed;

const RESOLVER_IP: &str = "10.10.9.53";
const RESOLV_CONF: &str = "nameserver 10.10.9.53\noptions timeout:1 attempts:1\n";

fn start_named_cluster() -> Testbed {
    let testbed = Testbed::start_with_options(&["--node-address=localhost.test:7100"]);
    start_dns_server(RESOLVER_IP, PUBLIC_IP.parse::<std::net::Ipv4Addr>().unwrap().octets());
    testbed
}

/// Must run in the machine's namespace.
fn start_agent(testbed: &Testbed, name: &str) -> Agent {
    bind_etc_files(testbed, RESOLV_CONF, "");
    let token = testbed.cluster.create_token("node");
    let options = ["--listen", "0.0.0.0:0", "--token", &token, "--tun"];
    let agent = testbed.cluster.spawn_agent(name, &options);
    agent.wait_until_forwarding();
    agent
}

#[test]
#[ignore = "needs root, iproute2, nftables and mount"]
fn an_empty_data_directory_enrolls_behind_the_filters_of_the_previous_run() {
    let mut testbed = start_named_cluster();
    let machine = testbed.add_machine();
    // Either filter drops the responses by itself.
    let scripts = ["true", "true", "nft flush ruleset", "tc qdisc delete dev eth0 clsact"];
    for (name, script) in ["first", "second", "third", "fourth"].into_iter().zip(scripts) {
        machine.run(|| run_script(script));
        machine.run(|| start_agent(&testbed, name)).kill();
    }
}

#[test]
#[ignore = "needs root, iproute2, nftables and mount"]
fn a_restart_needs_no_resolver_that_is_only_reachable_through_the_mesh() {
    let mut testbed = start_named_cluster();
    let machine = testbed.add_machine();
    let mut agent = machine.run(|| start_agent(&testbed, "dock"));
    wait_until(|| agent.data_directory.join("host-addresses.json").exists(), |&exists| exists);
    run_script(&format!(
        "ip address delete {RESOLVER_IP}/32 dev lo; ip route add blackhole {RESOLVER_IP}"
    ));
    machine.run(|| {
        bind_etc_files(&testbed, RESOLV_CONF, "");
        agent.restart();
    });
    agent.wait_until_forwarding();
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_renumber_over_the_upstream_resolver_is_refused() {
    let mut testbed = Testbed::start();
    let (machine, token) = (testbed.add_machine(), testbed.cluster.create_token("node"));
    let options = ["--listen", "0.0.0.0:0", "--token", &token, "--tun"];
    let options = [&options[..], &["--dns=127.0.0.1:53", "--dns-upstream=100.64.9.53:53"]].concat();
    let agent = machine.run(|| testbed.cluster.spawn_agent("dock", &options));
    agent.wait_until_forwarding();
    wait_until(
        || testbed.cluster.run_command(&["renumber", "100.64.0.0/16", "--dry-run"]),
        |it| !it.status.success() && String::from_utf8_lossy(&it.stderr).contains("100.64.9.53"),
    );
}
