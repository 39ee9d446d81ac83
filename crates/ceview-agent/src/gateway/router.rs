//! The threads that read the LAN. They are not tasks, so that the handshakes of a thousand
//! starting nodes cannot delay a beacon and cause another takeover.

use std::collections::HashMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use etherparse::{ArpEthIpv4Packet, ArpOperation, IpNumber, Ipv4HeaderSlice, Ipv4Slice, UdpSlice};
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::client_tunnel::ClientPath;
use super::clients::ClientServer;
use super::device::{Device, LastHop};
use super::election::{Election, TICK_INTERVAL, TickInput};
use super::fragmentation::Reassembler;
use super::frames::{Beacon, ControlFrame, MacAddress, build_arp_frame, build_beacon_frame};
use super::lan::Lan;
use super::lan_interface::InterfaceSelector;
use super::uplink::Uplink;
use crate::log_limit::log_limited;
use crate::packet_socket::ReceiveBuffers;

/// The gateway counts as disconnected this long after its node last said otherwise.
const CONNECTED_TIMEOUT: Duration = Duration::from_secs(1);
/// A gateway opens no session with a client if its last tick is older than this.
const ROUTING_TIMEOUT: Duration = Duration::from_millis(300);
const REATTACH_INTERVAL: Duration = Duration::from_millis(500);
/// Bounds the delay of a tick in a flood of ARP packets.
const MAX_BACKLOG_FRAME_COUNT: usize = 4096;

type ThreadMain = fn(&Router, &CancellationToken);

pub(super) struct Router {
    pub lan: Arc<Lan>,
    interface_selector: Mutex<InterfaceSelector>,
    election: Arc<Mutex<Election>>,
    clients: Arc<ClientServer>,
    uplink: Arc<Uplink>,
    channel_port: u16,
    /// The frames of the last tick's beacons.
    beacon_frames: Mutex<Vec<Vec<u8>>>,
    /// The devices whose nodes run here, by LAN address.
    pub devices: RwLock<HashMap<Ipv4Addr, Arc<Device>>>,
    /// When the gateway's node was last seen to have a responsive controller.
    pub connected_at: Mutex<Option<Instant>>,
}

impl Router {
    /// Starts the threads, which end with `stop`. `directory` has the record of the LAN.
    pub fn start(
        lan: Arc<Lan>,
        election: Arc<Mutex<Election>>,
        clients: Arc<ClientServer>,
        uplink: Arc<Uplink>,
        channel_port: u16,
        directory: &Path,
        stop: &CancellationToken,
    ) -> std::io::Result<Arc<Self>> {
        let router = Arc::new(Self {
            interface_selector: InterfaceSelector::load(lan.router_address, directory).into(),
            lan,
            election,
            clients,
            uplink,
            channel_port,
            beacon_frames: Mutex::default(),
            devices: RwLock::default(),
            connected_at: Mutex::default(),
        });
        let threads: [(_, ThreadMain); 3] = [
            ("gateway-control", Self::run_control_loop),
            ("gateway-data", Self::run_data_loop),
            ("gateway-link", Self::run_interface_loop),
        ];
        for (name, run) in threads {
            let (router, stop, runtime) = (router.clone(), stop.clone(), Handle::current());
            std::thread::Builder::new().name(name.into()).spawn(move || {
                let _guard = runtime.enter();
                run(&router, &stop)
            })?;
        }
        Ok(router)
    }

    fn send_beacons(&self) {
        self.beacon_frames.lock().iter().for_each(|frame| self.lan.send_control_frame(frame));
    }

    /// Repeats the last beacons until the result is dropped. It reads no socket, so a process that has
    /// handed those over can do it while its successor starts.
    pub fn repeat_beacons(self: Arc<Self>) -> std::io::Result<DropGuard> {
        let stop = CancellationToken::new();
        let guard = stop.clone().drop_guard();
        std::thread::Builder::new().name("gateway-beacons".into()).spawn(move || {
            while !stop.is_cancelled() {
                self.send_beacons();
                std::thread::sleep(TICK_INTERVAL);
            }
        })?;
        Ok(guard)
    }

    fn get_device(&self, address: Ipv4Addr) -> Option<Arc<Device>> {
        self.devices.read().get(&address).cloned()
    }

    fn run_data_loop(&self, stop: &CancellationToken) {
        let (mut buffers, mut reassembler) = (ReceiveBuffers::new(), Reassembler::default());
        while !stop.is_cancelled() {
            let _permit = crate::reload::gate::acquire_permit_blocking();
            let Some((mac, packets)) = self.lan.receive_packets(&mut buffers) else { continue };
            // The packets of one frame have the same addresses.
            let mut packets = packets.peekable();
            let header = packets.peek().and_then(|first| Ipv4HeaderSlice::from_slice(first).ok());
            let Some((source, destination)) =
                header.map(|it| (it.source_addr(), it.destination_addr()))
            else {
                continue;
            };
            if destination != self.lan.router_address {
                if let Some(device) = self.get_device(source) {
                    device.forward_outbound_packets(packets);
                }
                continue;
            }
            let first = packets.peek().and_then(|first| Ipv4Slice::from_slice(first).ok());
            match first.filter(Ipv4Slice::is_payload_fragmented) {
                Some(fragment) => {
                    let packet = reassembler.add_fragment(&fragment, Instant::now());
                    self.handle_router_packets(mac, source, packet.as_deref().into_iter());
                }
                None => self.handle_router_packets(mac, source, packets.map(|it| &*it)),
            }
        }
    }

    /// Handles the `packets` of one frame for the router address.
    fn handle_router_packets<'a>(
        &self,
        mac: MacAddress,
        source: Ipv4Addr,
        packets: impl Iterator<Item = &'a [u8]>,
    ) {
        let mut packets = packets.peekable();
        if packets.peek().and_then(|first| self.parse_client_datagram(mac, first)).is_some() {
            let datagrams = packets.filter_map(|packet| self.parse_client_datagram(mac, packet));
            self.clients.handle_datagrams(datagrams);
        } else if let Some(device) = self.get_device(source) {
            packets.for_each(|packet| _ = device.answer_request(packet));
        }
    }

    /// Ignores the UDP checksum, because WireGuard authenticates the payload.
    fn parse_client_datagram<'a>(
        &self,
        mac: MacAddress,
        packet: &'a [u8],
    ) -> Option<(ClientPath, &'a [u8])> {
        let ip = Ipv4Slice::from_slice(packet).ok()?;
        let payload =
            Some(ip.payload()).filter(|it| it.ip_number == IpNumber::UDP && !it.fragmented)?;
        let udp = UdpSlice::from_slice(payload.payload).ok()?;
        let source = SocketAddrV4::new(ip.header().source_addr(), udp.source_port());
        (udp.destination_port() == self.clients.sockets.port)
            .then(|| (ClientPath::Lan(mac, source), udp.payload()))
    }

    fn run_control_loop(&self, stop: &CancellationToken) {
        let (mut buffer, mut next_tick_at) = ([0; 512], Instant::now());
        while !stop.is_cancelled() {
            self.lan.receive_control_frame(&mut buffer).inspect(|it| self.handle_control_frame(it));
            if Instant::now() < next_tick_at {
                continue;
            }
            // After a pause, the queue can have the beacons of a successor.
            for _ in 0..MAX_BACKLOG_FRAME_COUNT {
                let Some(frame) = self.lan.try_receive_control_frame(&mut buffer) else { break };
                self.handle_control_frame(frame);
            }
            let now = Instant::now();
            next_tick_at = (next_tick_at + TICK_INTERVAL).max(now + TICK_INTERVAL / 2);
            self.handle_tick(now);
        }
    }

    /// Has a thread of its own, because listing the interfaces can wait long for a lock in the kernel.
    fn run_interface_loop(&self, stop: &CancellationToken) {
        while !stop.is_cancelled() {
            self.lan.reattach_sockets(&mut self.interface_selector.lock());
            self.lan.refresh_mtu();
            std::thread::sleep(REATTACH_INTERVAL);
        }
    }

    fn handle_control_frame(&self, frame: &[u8]) {
        match ControlFrame::parse(frame) {
            Some(ControlFrame::Arp(packet)) => self.handle_arp(&packet),
            Some(ControlFrame::Beacon { beacon, source }) => self.handle_beacon(&beacon, source),
            None => {}
        }
    }

    /// Lets a gateway that has become active send before its next tick.
    pub fn follow_role(&self) {
        let election = self.election.lock();
        self.lan.set_superseded(election.is_other_gateway_routing());
    }

    fn handle_tick(&self, now: Instant) {
        let is_connected = self.connected_at.lock().is_some_and(|it| now < it + CONNECTED_TIMEOUT);
        let host_address = self.lan.find_host_address().unwrap_or(Ipv4Addr::UNSPECIFIED);
        let channel_address = SocketAddrV4::new(host_address, self.channel_port);
        let (uplink, is_uplink_late) = (self.uplink.get_state(now), self.uplink.is_late());
        let input = TickInput { is_connected, uplink, is_uplink_late, channel_address };
        let mut election = self.election.lock();
        let output = election.handle_tick(input);
        self.lan.set_routing_deadline(election.is_routing().then_some(now + ROUTING_TIMEOUT));
        self.lan.set_superseded(election.is_other_gateway_routing());
        drop(election);
        // A beacon also tells the switches at which port the router's MAC address is.
        let frames = output.beacons.iter().map(|it| build_beacon_frame(self.lan.router_mac, it));
        *self.beacon_frames.lock() = frames.collect();
        self.send_beacons();
        // A probe has no sender address, so it changes no ARP cache (RFC 5227).
        let sender = (self.lan.get_host_mac(), Ipv4Addr::UNSPECIFIED);
        for address in output.probes {
            self.lan.send_control_frame(&build_arp_frame(sender, (None, address)));
        }
    }

    fn handle_beacon(&self, beacon: &Beacon, source: MacAddress) {
        let (mut election, address, via) =
            (self.election.lock(), self.lan.router_address, &beacon.via);
        if source == self.lan.router_mac {
            election.handle_beacon(beacon);
            self.lan.set_superseded(election.is_other_gateway_routing());
            if election.is_routing_other_group(via) && !election.has_group(via) {
                log_limited!(warn, %address, ?via, "another gateway routes other devices at this --gateway address; give the devices of one address the same via");
            }
        } else if election.has_group(via) {
            // After a takeover, the devices would route to an address at which nobody answers.
            log_limited!(warn, %address, ?via, "this gateway is no standby, because the active one has another --gateway address");
        }
    }

    fn handle_arp(&self, packet: &ArpEthIpv4Packet) {
        let (sender, router) = (packet.sender_ipv4_addr(), self.lan.router_address);
        if sender == router && packet.sender_mac != self.lan.router_mac {
            log_limited!(warn, address = %router, "another host has the --gateway address; choose an unused one");
        }
        self.lan.add_heard_host(sender, packet.sender_mac);
        if let Some(device) = self.get_device(sender)
            && let LastHop::Lan(neighbor) = &device.last_hop
        {
            neighbor.set_mac(packet.sender_mac, Instant::now());
        }
        let mut election = self.election.lock();
        election.handle_arp_sender(sender);
        if (packet.operation, packet.target_ipv4_addr()) != (ArpOperation::REQUEST, router) {
            return;
        }
        if sender != router && self.lan.network.contains(&sender) {
            election.add_router_user(sender);
        }
        if election.is_routing() {
            let reply =
                build_arp_frame((self.lan.router_mac, router), (Some(packet.sender_mac), sender));
            self.lan.send_control_frame(&reply);
        }
    }
}
