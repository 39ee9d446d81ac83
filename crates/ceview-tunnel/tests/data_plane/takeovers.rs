//! A device's TCP connection resumes after a takeover at any step of a renumber, or both ends are reset.

use std::net::Ipv4Addr;

use ceview_model::TCP;
use ceview_model::control::PeeringRefusal;
use ceview_tunnel::DeviceMapping;
use etherparse::{NetHeaders, PacketHeaders};

use crate::filter::{BOTH, create_network, get_client, get_server};
use crate::restart_notices::take_over_devices;
use crate::support::packets::{Socket, build_tcp};
use crate::support::{Network, build_rule, millis};

const LAN_ADDRESS: Ipv4Addr = Ipv4Addr::new(192, 168, 1, 40);
const SEQUENCES: [u32; 2] = [101, 501];

/// One end of a connection, which answers segments as a kernel does.
struct Endpoint {
    index: usize,
    local: Socket,
    remote: Socket,
    /// Present on a device.
    mapping: Option<DeviceMapping>,
    has_received: bool,
    is_reset: bool,
}

impl Endpoint {
    fn send_packet(&mut self, network: &mut Network, mut packet: Vec<u8>) {
        if let Some(mapping) = &mut self.mapping {
            let address = network[self.index].view.local.addresses.active();
            mapping.map_to_overlay(&mut packet, address, network.now).unwrap();
        }
        network.send(self.index, &packet);
    }

    fn send_segment(&mut self, network: &mut Network) {
        let (sequence, expected) = (SEQUENCES[self.index], SEQUENCES[1 - self.index]);
        self.send_packet(network, build_tcp(self.local, self.remote, "", sequence, Some(expected)));
    }

    fn receive_packets(&mut self, network: &mut Network) {
        for mut packet in network[self.index].take_packets() {
            if let Some(mapping) = &mut self.mapping {
                mapping.map_to_lan(&mut packet, network.now).unwrap();
            }
            let headers = PacketHeaders::from_ip_slice(&packet).unwrap();
            let Some(NetHeaders::Ipv4(ip, _)) = headers.net else { panic!("packet={packet:?}") };
            let tcp = headers.transport.unwrap().tcp().unwrap();
            let (local, remote) = (
                (ip.destination.into(), tcp.destination_port),
                (ip.source.into(), tcp.source_port),
            );
            let is_in_window = tcp.sequence_number == SEQUENCES[1 - self.index];
            match ((local, remote) == (self.local, self.remote) && !self.is_reset, tcp.rst) {
                _ if tcp.syn => self.remote = remote,
                (true, true) => self.is_reset = is_in_window,
                (true, false) if is_in_window => self.has_received = true,
                (true, false) => self.send_segment(network),
                (false, true) => {}
                (false, false) => {
                    let reset = build_tcp(local, remote, "R", tcp.acknowledgment_number, None);
                    self.send_packet(network, reset);
                }
            }
        }
    }
}

fn exchange_packets(network: &mut Network, endpoints: &mut [Endpoint; 2]) {
    for _ in 0..30 {
        network.run_for(millis(50));
        for endpoint in &mut *endpoints {
            endpoint.receive_packets(network);
            // The controllers refuse a peering for a retired address.
            let (remote, view) = (endpoint.remote.0, &network[endpoint.index].view);
            if !view.peers.values().any(|peer| peer.record.addresses.contains(remote)) {
                network.call(endpoint.index, |plane, context| {
                    plane.handle_peering_refusal(context, remote, PeeringRefusal::AddressRetired)
                });
            }
        }
    }
}

fn open_connection(network: &mut Network, devices: &[usize]) -> [Endpoint; 2] {
    let sockets = [get_client(), get_server()];
    let mut endpoints = [0, 1].map(|index| {
        let mapping = devices.contains(&index).then(|| DeviceMapping::new(LAN_ADDRESS));
        let (address, port) = sockets[index];
        let local = (if mapping.is_some() { LAN_ADDRESS } else { address }, port);
        let remote = sockets[1 - index];
        Endpoint { index, local, remote, mapping, has_received: false, is_reset: false }
    });
    for (index, acknowledgment) in [(0, None), (1, Some(SEQUENCES[0]))] {
        let Endpoint { local, remote, .. } = endpoints[index];
        let syn = build_tcp(local, remote, "S", SEQUENCES[index] - 1, acknowledgment);
        endpoints[index].send_packet(network, syn);
        exchange_packets(network, &mut endpoints);
    }
    endpoints[0].send_segment(network);
    exchange_packets(network, &mut endpoints);
    assert!(std::mem::take(&mut endpoints[1].has_received));
    endpoints
}

#[test]
fn connection_resumes_or_is_reset_at_both_ends_after_a_takeover_at_each_renumber_step() {
    let mut failures = Vec::new();
    for devices in [&[0][..], &[1], BOTH] {
        for case in 0..32 {
            let (step_counts, sender) = ([case & 3, case >> 2 & 3], case >> 4);
            let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
            let mut endpoints = open_connection(&mut network, devices);
            for step in 0..3 {
                for &index in BOTH.iter().filter(|&&index| step < step_counts[index]) {
                    network.broadcast(Network::plan_renumber(index)[step].clone());
                }
            }
            take_over_devices(&mut network, devices);
            for &index in devices {
                endpoints[index].mapping = Some(DeviceMapping::new(LAN_ADDRESS));
            }
            let has_lost_peer_address = devices.iter().any(|&index| step_counts[1 - index] == 3);
            let can_resume = devices.len() == 1 && !has_lost_peer_address;
            for sender in [sender, 1 - sender].into_iter().take(1 + usize::from(can_resume)) {
                endpoints[1 - sender].has_received = false;
                endpoints[sender].send_segment(&mut network);
                exchange_packets(&mut network, &mut endpoints);
                let actual = (
                    endpoints[1 - sender].has_received,
                    [sender, 1 - sender].map(|index| endpoints[index].is_reset),
                );
                // Between two moved devices, nothing knows the owner of a retired address.
                let is_receiver_known = devices.len() == 1 || !has_lost_peer_address;
                let is_expected = match can_resume {
                    true => actual == (true, [false; 2]),
                    false => !actual.0 && actual.1[0] && (actual.1[1] || !is_receiver_known),
                };
                if !is_expected {
                    failures.push(format!(
                        "devices={devices:?} step_counts={step_counts:?} sender={sender}: {actual:?}"
                    ));
                }
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn connection_that_resumes_after_a_takeover_is_no_new_flow_to_an_old_address() {
    let mut network = create_network(&[build_rule(0, 1, TCP, Some(22))]);
    let mut endpoints = open_connection(&mut network, &[0]);
    for operation in &Network::plan_renumber(1)[..2] {
        network.broadcast(operation.clone());
    }
    take_over_devices(&mut network, &[0]);
    endpoints[0].mapping = Some(DeviceMapping::new(LAN_ADDRESS));
    endpoints[1].has_received = false;
    endpoints[0].send_segment(&mut network);
    exchange_packets(&mut network, &mut endpoints);
    assert!(endpoints[1].has_received);
    let mut events = network[0].events.iter();
    assert!(!events.any(|it| matches!(it, ceview_tunnel::Event::OldAddressUsed(_))));
}
