//! Agents behind nftables NAT keep a TCP transfer intact through every kind of change, the
//! failure of their relay, and new addresses.
//!
//! The test thread's network namespace is the internet, and holds the controllers. Each site has a
//! namespace for its router and one for its agent.

mod nat_support;
mod support;

use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

use nat_support::*;
use rustix::process::Signal;
use support::{exchange_echo, send_signal, wait_until};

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

#[test]
#[ignore = "needs root, conntrack, iproute2 and nftables"]
fn first_contact_passes_a_stateful_firewall_without_nat() {
    // The gateway's home relay is a random one of the three.
    for _ in 0..3 {
        let (cluster, _controllers) = start_controllers(3);
        let site = Site::create(1, "");
        site.router.run(|| run_script("nft flush chain ip site output"));
        site.drop_packets("firewall", "iifname wan ct state new");
        run_script(&format!("ip route add 192.168.1.0/24 via 203.0.1.2 src {PUBLIC_IP}"));
        let _agents = start_agents(&cluster, &Namespace::open_current(), &site, &[]);
        // The gateway has then found that no relay sees a translated address.
        std::thread::sleep(Duration::from_secs(3));
        site.drop_udp_mappings();
        let started_at = Instant::now();
        exchange_echo(&TcpStream::connect(FORWARD_ADDRESS).unwrap()).unwrap();
        let delay = started_at.elapsed();
        println!("delay={delay:?}");
        assert!(delay < MAX_GAP, "delay={delay:?}");
    }
}
