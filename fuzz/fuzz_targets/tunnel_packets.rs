//! IP packets from a peer that skips its egress check, and raw datagrams, into the data plane.
#![no_main]

#[path = "../../crates/ceview-tunnel/tests/data_plane/support/mod.rs"]
#[allow(dead_code, unused_imports, reason = "this target uses a part of the module")]
mod support;

use std::cell::RefCell;

use ceview_model::TCP;
use ceview_tunnel::{Context, Output};
use etherparse::Ipv4HeaderSlice;
use support::{Network, build_echo_rule, build_rule, get_old_address, millis};

/// The bytes of an IPv4 header that hold its source and destination.
const ADDRESS_RANGE: std::ops::Range<usize> = 12..20;

thread_local! {
    // A handshake for each input would take most of the time.
    static NETWORK: RefCell<Network> = RefCell::new(create_network());
}

fn create_network() -> Network {
    let mut network = Network::new_pair(1);
    network.echo_for(millis(100));
    network.set_rules(&[0, 1], &[build_echo_rule(), build_rule(0, 1, TCP, Some(22))]);
    // With both ends switched, every packet on an old address is translated.
    (0..2).for_each(|index| network.broadcast(Network::plan_renumber(index)[1].clone()));
    network
}

/// A first fragment releases the later ones that earlier inputs have left in the filter.
fn is_later_fragment_of(later: &[u8], first: &[u8]) -> bool {
    let (Ok(later), Ok(first)) =
        (Ipv4HeaderSlice::from_slice(later), Ipv4HeaderSlice::from_slice(first))
    else {
        return false;
    };
    let get_key = |header: &Ipv4HeaderSlice| (header.identification(), header.protocol());
    first.more_fragments()
        && first.fragments_offset().value() == 0
        && later.fragments_offset().value() > 0
        && get_key(&later) == get_key(&first)
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut packet = bytes.to_vec();
    if let Some(addresses) = packet.get_mut(ADDRESS_RANGE) {
        addresses
            .copy_from_slice([0, 1].map(|index| get_old_address(index).octets()).as_flattened());
    }
    NETWORK.with_borrow_mut(|Network { nodes, now, .. }| {
        let [sender, receiver] = &mut nodes[..] else { panic!("expected two nodes") };
        let (mut sent, mut received) = (Output::default(), Output::default());
        let context = &mut Context { view: &sender.view, now: *now, output: &mut sent };
        sender.data_plane.handle_packet_ignoring_rules(context, &packet);

        let context = &mut Context { view: &receiver.view, now: *now, output: &mut received };
        receiver.data_plane.handle_datagram(context, sender.socket_address, bytes);
        assert_eq!(context.output.iter_packets().len(), 0, "a forged datagram was delivered");
        for datagram in sent.iter_transmits().flat_map(|transmit| transmit.iter_datagrams()) {
            receiver.data_plane.handle_datagram(context, sender.socket_address, datagram);
        }
        for delivered in received.iter_packets() {
            assert!(delivered.len() <= packet.len() || is_later_fragment_of(delivered, &packet));
        }
    });
});
