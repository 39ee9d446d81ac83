//! The flow records that a gateway writes for its devices.

use std::net::{Ipv4Addr, TcpStream};

use serde_json::{Value, json};

use crate::app_support::IO_TIMEOUT;
use crate::devices::{Site, build_policy, get_echo_address, start_server, wait_for_gateways};
use crate::support::wait_until;
use crate::tun_support::Testbed;
use crate::wait_for_echo;

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_gateway_records_allowed_and_denied_flows_under_the_name_of_its_device() {
    let mut testbed = Testbed::start();
    let server = start_server(&mut testbed);
    testbed.cluster.apply_policy(&build_policy(&["tcp:7"]), "complete");
    let (site, path) = (Site::create("north", 101), testbed.cluster.get_path("flows.jsonl"));
    let printer = site.add_printer(&testbed, "printer");
    let options =
        ["--flow-log", path.to_str().unwrap(), "--flow-log-tags=printer", "--flow-log-interval=1"];
    let _gateway = site.add_gateway_with(&testbed, "gateway", "192.168.1.11", &options);
    wait_for_gateways(&testbed, "printer", "gateway", &[]);

    wait_for_echo(&server.namespace, &get_echo_address(&testbed, "printer").to_string());
    let denied_address = (get_echo_address(&testbed, "server").ip(), 22).into();
    assert!(printer.run(|| TcpStream::connect_timeout(&denied_address, IO_TIMEOUT)).is_err());
    let list_summaries = || {
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        Vec::from_iter(text.lines().flat_map(serde_json::from_str::<Value>).map(|it| {
            let (source, destination) = (&it["source"]["name"], &it["destination"]["name"]);
            json!([it["reporter"], source, destination, it["service"], it["verdict"]])
        }))
    };
    let expected = [
        json!(["printer", "server", "printer", "tcp:7", "allowed"]),
        json!(["printer", "printer", "server", "tcp:22", "denied"]),
    ];
    wait_until(list_summaries, |summaries| expected.iter().all(|it| summaries.contains(it)));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn the_firewall_probes_of_doctor_leave_no_flow_record() {
    let mut testbed = Testbed::start();
    let (namespace, path) = (testbed.add_machine(), testbed.cluster.get_path("flows.jsonl"));
    let (token, log) =
        (testbed.cluster.create_token("node"), format!("--flow-log={}", path.display()));
    let options =
        ["--listen", "0.0.0.0:0", "--token", &token, "--tun", &log, "--flow-log-interval=1"];
    let agent = namespace.run(|| testbed.cluster.spawn_agent("dock", &options));
    let status = agent.wait_for_status(|it| it["stop_reason"].is_null());
    wait_until(|| agent.run_check("firewall"), |check| check["verdict"] == "ok");

    // The record of this later denial is written after any record of a probe.
    let mut address =
        status["addresses"][0].as_str().unwrap().parse::<Ipv4Addr>().unwrap().octets();
    address[3] += 1;
    assert!(
        namespace.run(|| TcpStream::connect_timeout(&(address, 22).into(), IO_TIMEOUT)).is_err()
    );
    let read_log = || std::fs::read_to_string(&path).unwrap_or_default();
    let text = wait_until(read_log, |text| text.contains("tcp:22"));
    assert!(text.lines().all(|line| line.contains("tcp:22")), "{text}");
}
