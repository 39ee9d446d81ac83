//! `ceview reload` on kernel interfaces and gateways (R40, `docs/reload.md`).

use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::app_support::{IO_TIMEOUT, MAX_GAP, assert_streams_survive, measure_max_gap};
use crate::clients::StockClient;
use crate::devices::{
    Site, block_controller, build_policy, connect_udp, get_echo_address, serve_udp_echo,
    start_server, unblock_controller, wait_for_gateways,
};
use crate::reload_support::{Installation, SEND_READY};
use crate::support::{Agent, exchange_echo, wait_until};
use crate::tun_support::Testbed;
use crate::{connect_to_server, start_pair, wait_for_echo};

/// Reloads `agent` while `socket` exchanges datagrams with an echo server. A lost datagram fails it.
fn measure_reload(agent: &Agent, socket: &UdpSocket) -> (Duration, Value) {
    let mut report = Value::Null;
    let exchange = || {
        let (sent, mut received) = (rand::random::<[u8; 16]>(), [0; 16]);
        socket.send(&sent).unwrap();
        assert_eq!((socket.recv(&mut received).unwrap(), received), (16, sent));
    };
    let started_at = Instant::now();
    let max_gap = measure_max_gap(exchange, || report = agent.reload());
    println!(
        "max_gap={max_gap:.1?} pause_ms={} duration={:.1?}",
        report["pause_ms"],
        started_at.elapsed()
    );
    assert!(max_gap < MAX_GAP, "max_gap={max_gap:?}");
    (max_gap, report)
}

fn read_count(variable: &str, default: u32) -> u32 {
    std::env::var(variable).map_or(default, |text| text.parse().unwrap())
}

#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn reloads_lose_no_packet_also_during_a_rotation_and_a_renumber() {
    let (testbed, mut client, server) = start_pair();
    let installation = client.namespace.run(|| Installation::create(&mut client.agent));
    serve_udp_echo(&server.namespace);
    let [stream, idle] = [0; 2].map(|_| connect_to_server(&client, &server));
    let socket = connect_udp(&client.namespace, get_echo_address(&testbed, "server"));
    let reload_both = || [&client, &server].map(|host| measure_reload(&host.agent, &socket));
    let read_kernel = || client.run_script("ip -4 route show table all; ip rule; ip -4 address");
    let expected = read_kernel();
    assert_streams_survive(&[&stream], || _ = reload_both());
    assert_eq!(read_kernel(), expected);
    assert_eq!(client.resolve_name("server"), server.get_address());

    installation.install_script(&format!("{SEND_READY}; exec sleep 100"));
    client.agent.try_reload().unwrap_err();
    installation.install_current();
    assert_streams_survive(&[&stream], || {
        let id = testbed.run_json("renumber 100.64.0.0/10 --staged")["id"].clone();
        let rotation = testbed.run_json("key rotate --all")["id"].clone();
        reload_both();
        testbed.run_json(&format!("change advance {id} --all"));
        reload_both();
        testbed.run_json(&format!("change approve-retire {id} --wait complete"));
        wait_until(
            || testbed.run_json(&format!("change show {rotation}")),
            |it| it["state"] == "complete",
        );
        reload_both();
    });
    exchange_echo(&idle).unwrap();
    connect_to_server(&client, &server);

    testbed.cluster.apply_policy(&build_policy(&["*"]), "complete");
    assert!(exchange_echo(&idle).is_err());
}

/// `CEVIEW_HUB_PEERS` and `CEVIEW_FLOWS_PER_PEER` size it for a measurement.
#[test]
#[ignore = "needs root, iproute2 and nftables"]
fn hub_keeps_every_session_and_flow() {
    let (peer_count, flow_count) =
        (read_count("CEVIEW_HUB_PEERS", 200), read_count("CEVIEW_FLOWS_PER_PEER", 5));
    let (mut testbed, client, hub) = start_pair();
    serve_udp_echo(&hub.namespace);
    let (token, count) = (testbed.cluster.create_token("leaf"), peer_count.to_string());
    let machine = testbed.add_machine();
    let options = ["--listen", "0.0.0.0:0", "--nodes", &count, "--token", &token];
    let _leaves = machine.run(|| testbed.cluster.spawn_agent("leaf", &options));
    let count_live = || testbed.run_json("node list --state live").as_array().unwrap().len();
    wait_until(count_live, |&count| count == peer_count as usize + 2);
    let sender = hub.namespace.run(|| UdpSocket::bind("0.0.0.0:0")).unwrap();
    let socket = connect_udp(&client.namespace, get_echo_address(&testbed, "server"));
    connect_to_server(&client, &hub);
    let count_tunnels = || hub.agent.get_status()["tunnel_count"].clone();
    let open_flows = || {
        for index in 0..peer_count {
            let address = Ipv4Addr::from_bits(Ipv4Addr::new(10, 10, 0, 3).to_bits() + index);
            (0..flow_count as u16)
                .for_each(|port| _ = sender.send_to(b"flow", (address, 1000 + port)));
            std::thread::sleep(Duration::from_micros(100));
        }
        count_tunnels()
    };
    wait_until(open_flows, |count| *count == peer_count + 1);
    open_flows();
    for _ in 0..3 {
        measure_reload(&hub.agent, &socket);
        assert_eq!(count_tunnels(), peer_count + 1);
        // Each process starts this file with all of its flows, which have over 20 bytes each.
        let byte_count = hub.agent.data_directory.join("server.flows").metadata().unwrap().len();
        println!("flow_file_bytes={byte_count}");
        assert!(byte_count > u64::from(20 * peer_count * flow_count));
    }
}

/// `CEVIEW_DEVICE_COUNT` sizes it for a measurement.
#[test]
#[ignore = "needs root, nftables, wireguard-go and wireguard-tools"]
fn gateways_keep_their_roles_their_devices_and_their_clients() {
    let mut testbed = Testbed::start();
    let server = start_server(&mut testbed);
    testbed.cluster.apply_policy(&build_policy(&["*"]), "complete");
    let site = Site::create("north", 101);
    let printer = site.add_printer(&testbed, "printer");
    let rows = (0..read_count("CEVIEW_DEVICE_COUNT", 3)).map(|index| {
        format!(
            "device-{index},tag:printer,tag:north-gateway,192.168.{}.{}\n",
            2 + index / 250,
            1 + index % 250
        )
    });
    let path = testbed.cluster.get_path("devices.csv");
    std::fs::write(&path, format!("name,tags,via,lan_address\n{}", String::from_iter(rows)))
        .unwrap();
    testbed.run_json(&format!("inventory import {}", path.display()));
    let mut first = site.add_gateway(&testbed, "first", "192.168.1.11");
    let installation = first.namespace.run(|| Installation::create(&mut first.agent));
    wait_for_gateways(&testbed, "printer", "first", &[]);
    let second = site.add_gateway(&testbed, "second", "192.168.1.12");
    wait_for_gateways(&testbed, "printer", "first", &["second"]);
    let scanner = StockClient::new(site.add_host("192.168.1.60"));
    scanner.write_file(&testbed, "add scanner --tag printer --via tag:north-gateway", "file");
    wait_for_gateways(&testbed, "scanner", "first", &["second"]);
    scanner.write_file(&testbed, "config scanner", "file");
    scanner.load_file("file");
    second.wait_for_role("standby");

    let connect =
        |client, name| wait_for_echo(client, &get_echo_address(&testbed, name).to_string());
    let streams = [
        connect(&printer, "server"),
        connect(&server.namespace, "printer"),
        scanner.connect("server"),
    ];
    let idle = [connect(&printer, "server"), scanner.connect("printer")];
    let address: SocketAddr = get_echo_address(&testbed, "printer");
    let socket = connect_udp(&server.namespace, address);
    socket.set_read_timeout(Some(IO_TIMEOUT)).unwrap();
    let read_keys = || testbed.cluster.get_node("printer")["public_keys"].clone();
    let expected_keys = read_keys();
    installation.write_sample(&first.agent, "gateway");
    installation.install_script(&format!("{SEND_READY}; exec sleep 100"));
    first.agent.try_reload().unwrap_err();
    installation.install_current();
    assert_streams_survive(&streams.each_ref(), || {
        for gateway in [&first, &second, &first] {
            measure_reload(&gateway.agent, &socket);
        }
        testbed.run_json("renumber 100.64.0.0/10 --wait complete");
        measure_reload(&first.agent, &socket);
    });
    idle.iter().for_each(|stream| exchange_echo(stream).unwrap());
    wait_for_gateways(&testbed, "printer", "first", &["second"]);
    second.wait_for_role("standby");
    // A takeover would have replaced them.
    assert_eq!(read_keys(), expected_keys);
    scanner.connect("printer");

    block_controller(101);
    second.wait_for_role("standby_with_copies");
    for gateway in [&first, &second] {
        assert!(gateway.agent.try_reload().unwrap_err().contains("until a controller decides"));
    }
    unblock_controller();
}
