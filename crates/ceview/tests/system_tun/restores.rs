//! Agents keep nothing from a lost history that means something else after a restore (R21).

use std::net::{TcpListener, TcpStream};

use rustix::process::Signal;

use crate::app_support::IO_TIMEOUT;
use crate::devices::{ROUTER_ADDRESS, Site, build_policy, start_server, wait_for_gateways};
use crate::support::{send_signal, wait_until};
use crate::tun_support::Testbed;

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn a_device_whose_id_is_reused_after_a_restore_keeps_its_own_host() {
    let mut testbed = Testbed::start();
    let server = start_server(&mut testbed);
    testbed.cluster.apply_policy(&build_policy(&["*"]), "complete");
    let site = Site::create("north", 101);
    let _printer = site.add_printer(&testbed, "printer");
    let gateway = site.add_gateway(&testbed, "gateway", "192.168.1.11");
    wait_for_gateways(&testbed, "printer", "gateway", &[]);
    testbed.take_backup();
    // Each host listens only on its own port.
    let devices = [("door", "192.168.1.41", 41), ("camera", "192.168.1.42", 42)];
    let _hosts = devices.map(|(_, address, port)| {
        let host = site.add_device_host(address);
        (host.run(|| TcpListener::bind(("0.0.0.0", port))).unwrap(), host)
    });
    let add_device = |testbed: &Testbed, (name, address, _)| {
        let options = format!("--tag printer --via tag:north-gateway --lan-address {address}");
        testbed.run_json(&format!("node add {name} {options}"));
    };
    let wait_for_own_host = |testbed: &Testbed, (name, _, port)| {
        wait_for_gateways(testbed, name, "gateway", &[]);
        let address = (crate::app_support::get_address(&testbed.cluster, name), port).into();
        let connect = || server.namespace.run(|| TcpStream::connect_timeout(&address, IO_TIMEOUT));
        wait_until(connect, Result::is_ok).unwrap();
    };
    devices.into_iter().for_each(|device| add_device(&testbed, device));
    devices.into_iter().for_each(|device| wait_for_own_host(&testbed, device));

    send_signal(gateway.agent.get_pid(), Signal::STOP);
    testbed.restore_backup();
    devices.into_iter().rev().for_each(|device| add_device(&testbed, device));
    send_signal(gateway.agent.get_pid(), Signal::CONT);

    devices.into_iter().for_each(|device| wait_for_own_host(&testbed, device));
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn devices_follow_their_gateway_to_a_restored_authority() {
    let mut testbed = Testbed::start();
    let site = Site::create("north", 101);
    let _printer = site.add_printer(&testbed, "printer");
    let mut gateway = site.add_gateway(&testbed, "gateway", "192.168.1.11");
    wait_for_gateways(&testbed, "printer", "gateway", &[]);
    testbed.take_backup();
    for command in ["rotate-ca", "status --wait", "retire-ca"] {
        testbed.run_json(&format!("controller {command}"));
    }
    // A node acknowledges new keys only once its disk has them, and with them the new authority.
    testbed.run_json("key rotate --all --wait complete");
    gateway.agent.kill();

    testbed.restore_backup();
    let token = testbed.cluster.create_token("tag:north-gateway");
    let options = ["--listen", "0.0.0.0:0", "--token", &token, "--gateway", ROUTER_ADDRESS];
    let _agent = gateway.namespace.run(|| testbed.cluster.spawn_agent("gateway", &options));

    wait_for_gateways(&testbed, "printer", "gateway", &[]);
}
