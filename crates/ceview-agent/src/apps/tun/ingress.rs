//! A `tc` filter that drops IP and ARP packets for the node's addresses on external interfaces.
//!
//! It also drops the packets from the mesh's addresses to the machine's other ones. It repeats these
//! rules of the firewall outside nftables, so that they also hold after `nft flush ruleset`, and while
//! the agent is stopped (R27).

use std::collections::BTreeSet;
use std::io;
use std::net::Ipv4Addr;

use ceview_model::{ICMP, TCP, UDP};
use libc::{
    BPF_ABS, BPF_B, BPF_H, BPF_IND, BPF_JA, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_JSET, BPF_K, BPF_LD,
    BPF_LDX, BPF_MSH, BPF_RET, BPF_W,
};
use netlink_packet_core::{DefaultNla, NLM_F_CREATE, NLM_F_EXCL, Nla};
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::tc::{
    TcAttribute, TcBpfFlags, TcFilterBpf, TcFilterBpfOption, TcHandle, TcHeader, TcMessage,
    TcOption,
};
use netlink_sys::protocols::NETLINK_ROUTE;

use super::firewall::{
    DESTINATION_PORT_OFFSET, ICMP_ERROR_TYPES, IPV4_DESTINATION_OFFSET, IPV4_SOURCE_OFFSET,
    SOURCE_PORT_OFFSET, TCP_ACK, TCP_FLAGS_OFFSET, TCP_RST,
};
use super::links::list_links;
use super::netlink::{RawMessage, dump_objects, ignore_absence, send_request};
use super::resolvers::DNS_PORT;
use super::routing::{create_object, delete_object, get_table};
use super::rules::{DHCP_CLIENT_PORT, DHCP_SERVER_PORT};

/// Before the filters to which `tc` gives a priority itself.
const FILTER_PRIORITY: u32 = 5100;
const ARP_TARGET_OFFSET: usize = 24;
const IPV4_FRAGMENT_FIELD_OFFSET: usize = 6;
const IPV4_FRAGMENT_OFFSET_MASK: u32 = 0x1fff;
const IPV4_PROTOCOL_OFFSET: usize = 9;
/// Keeps a program far below the kernel's limit of 4,096 instructions.
const MAX_SOURCE_RULE_ADDRESS_COUNT: usize = 512;
const INSTRUCTION_BYTES: usize = size_of::<libc::sock_filter>();

// From linux/pkt_cls.h.
const TCA_BPF_OPS_LEN: u16 = 4;
const TCA_BPF_OPS: u16 = 5;
const TC_ACT_UNSPEC: u32 = u32::MAX;
const TC_ACT_SHOT: u32 = 2;

/// The code, how many instructions a failed comparison skips, and the operand.
type Instruction = (u32, u8, u32);

const PASS: Instruction = (BPF_RET | BPF_K, 0, TC_ACT_UNSPEC);
const DROP: Instruction = (BPF_RET | BPF_K, 0, TC_ACT_SHOT);
const LOAD_ETHERTYPE: Instruction =
    (BPF_LD | BPF_H | BPF_ABS, 0, (libc::SKF_AD_OFF + libc::SKF_AD_PROTOCOL).cast_unsigned());

/// Drops the packets that the firewall's chain `from_mesh` drops, if they are for `destinations`. The
/// filter also sees the packets of bridged guests and of a gateway's devices, which that chain does not.
pub struct SourceRule {
    /// They enclose the addresses that are routed into the interface.
    pub boundaries: Vec<Ipv4Addr>,
    /// The machine's addresses on other interfaces.
    pub destinations: Vec<Ipv4Addr>,
    pub wireguard_port: u16,
    pub dns_port: Option<u16>,
}

pub struct IngressFilter {
    handle: TcHandle,
}

impl IngressFilter {
    pub fn new(interface_name: &str) -> Self {
        Self { handle: get_table(interface_name).into() }
    }

    /// Returns whether `header` is that of this filter, on any interface.
    pub fn matches_header(&self, header: &TcHeader) -> bool {
        header.handle == self.handle && header.info >> 16 == FILTER_PRIORITY
    }

    /// Makes the interface `link_index` drop the packets for exactly `addresses`, and those of
    /// `source_rule`.
    pub fn set_filter(
        &self,
        link_index: u32,
        addresses: &BTreeSet<Ipv4Addr>,
        source_rule: Option<&SourceRule>,
    ) -> io::Result<()> {
        let (mut filter, installed) =
            (self.build_header(link_index), self.read_options(link_index)?);
        if addresses.is_empty() && source_rule.is_none() {
            return installed.map_or(Ok(()), |_| delete_object(Message::DelTrafficFilter(filter)));
        }
        let program = compile_program(addresses, source_rule);
        let length = ((program.len() / INSTRUCTION_BYTES) as u16).to_ne_bytes();
        let options = [
            TcFilterBpfOption::Other(DefaultNla::new(TCA_BPF_OPS_LEN, length.into())),
            TcFilterBpfOption::Other(DefaultNla::new(TCA_BPF_OPS, program)),
            TcFilterBpfOption::Flags(TcBpfFlags::DirectAction),
        ];
        let options = options.map(TcOption::Bpf);
        if installed.is_some_and(|installed| options.iter().all(|it| installed.contains(it))) {
            return Ok(());
        }
        filter.attributes.push(TcAttribute::Options(options.into()));
        ignore_absence(
            add_qdisc(link_index).and_then(|()| create_object(Message::NewTrafficFilter(filter))),
        )
    }

    /// Also deletes the qdisc of each such filter, unless another program has a filter on it.
    pub fn delete_filters(&self) -> io::Result<()> {
        for link in list_links()? {
            if self.read_options(link.index)?.is_some() {
                self.set_filter(link.index, &BTreeSet::new(), None)?;
                delete_unused_qdisc(link.index)?;
            }
        }
        Ok(())
    }

    /// Returns the [`SourceRule::dns_port`] of an installed filter.
    pub fn find_dns_port(&self) -> Option<u16> {
        let links = list_links().ok()?;
        links.iter().filter_map(|it| self.read_options(it.index).ok()?).flatten().find_map(
            |option| {
                let TcOption::Bpf(TcFilterBpfOption::Other(option)) = option else { return None };
                let mut program = vec![0; option.value_len()];
                option.emit_value(&mut program);
                // No other operand starts with that port, because 0.0.0.0/8 has no host.
                program.chunks_exact(INSTRUCTION_BYTES).find_map(|instruction| {
                    let (code, operand) = (instruction.first_chunk()?, instruction.last_chunk()?);
                    let (code, ports) = (u16::from_ne_bytes(*code), u32::from_ne_bytes(*operand));
                    (u32::from(code) == BPF_JMP | BPF_JEQ | BPF_K
                        && ports >> 16 == u32::from(DNS_PORT))
                    .then_some(ports as u16)
                })
            },
        )
    }

    fn read_options(&self, link_index: u32) -> io::Result<Option<Vec<TcOption>>> {
        let request = Message::GetTrafficFilter(self.build_header(link_index));
        let filters = dump_objects(NETLINK_ROUTE, request)?.into_iter().filter_map(|it| match it {
            Message::NewTrafficFilter(filter) if filter.header.handle == self.handle => {
                Some(filter)
            }
            _ => None,
        });
        Ok(filters.flat_map(|filter| filter.attributes).find_map(|attribute| match attribute {
            TcAttribute::Options(options) => Some(options),
            _ => None,
        }))
    }

    fn build_header(&self, link_index: u32) -> TcMessage {
        let mut filter = TcMessage::with_index(link_index.cast_signed());
        filter.header.handle = self.handle;
        filter.header.parent = TcHandle { minor: TcHandle::MIN_INGRESS, ..TcHandle::CLSACT };
        filter.header.info = FILTER_PRIORITY << 16 | u32::from((libc::ETH_P_ALL as u16).to_be());
        filter.attributes.push(TcAttribute::Kind(TcFilterBpf::KIND.into()));
        filter
    }
}

fn build_qdisc(link_index: u32) -> TcMessage {
    let mut qdisc = TcMessage::with_index(link_index.cast_signed());
    qdisc.header.parent = TcHandle::CLSACT;
    qdisc.header.handle = TcHandle { minor: 0, ..TcHandle::CLSACT };
    qdisc.attributes.push(TcAttribute::Kind("clsact".into()));
    qdisc
}

fn delete_unused_qdisc(link_index: u32) -> io::Result<()> {
    for minor in [TcHandle::MIN_INGRESS, TcHandle::MIN_EGRESS] {
        let mut request = TcMessage::with_index(link_index.cast_signed());
        request.header.parent = TcHandle { minor, ..TcHandle::CLSACT };
        let filters: Vec<RawMessage> =
            dump_objects(NETLINK_ROUTE, Message::GetTrafficFilter(request))?;
        if !filters.is_empty() {
            return Ok(());
        }
    }
    match delete_object(Message::DelQueueDiscipline(build_qdisc(link_index))) {
        // The qdisc is another program's `ingress`.
        Err(error) if error.raw_os_error() == Some(libc::EINVAL) => Ok(()),
        result => result,
    }
}

/// An existing `clsact` or `ingress` qdisc serves as well.
fn add_qdisc(link_index: u32) -> io::Result<()> {
    let request = Message::NewQueueDiscipline(build_qdisc(link_index));
    match send_request(NETLINK_ROUTE, request, NLM_F_CREATE | NLM_F_EXCL) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => Ok(()),
        result => result,
    }
}

/// `code` has the size and the mode. With `BPF_IND`, `offset` counts from the transport header.
fn load_field(code: u32, offset: usize) -> Instruction {
    (BPF_LD | code, 0, (libc::SKF_NET_OFF + offset as i32).cast_unsigned())
}

fn compare_value(value: impl Into<u32>, skip_count: u8) -> Instruction {
    (BPF_JMP | BPF_JEQ | BPF_K, skip_count, value.into())
}

fn skip_instructions(count: usize) -> Instruction {
    (BPF_JMP | BPF_JA, 0, count as u32)
}

impl SourceRule {
    /// Returns instructions that end in an action.
    fn compile_instructions(&self) -> Vec<Instruction> {
        let Self { boundaries, destinations, wireguard_port, dns_port } = self;
        if boundaries.len() + destinations.len() > MAX_SOURCE_RULE_ADDRESS_COUNT {
            return vec![PASS];
        }
        let mut instructions = vec![
            LOAD_ETHERTYPE,
            compare_value(libc::ETH_P_IP.cast_unsigned(), 1),
            skip_instructions(1),
            PASS,
            load_field(BPF_W | BPF_ABS, IPV4_DESTINATION_OFFSET),
        ];
        for (index, &address) in destinations.iter().enumerate() {
            let remaining_count = destinations.len() - index - 1;
            instructions
                .extend([compare_value(address, 1), skip_instructions(2 * remaining_count + 1)]);
        }
        instructions.extend([PASS, load_field(BPF_W | BPF_ABS, IPV4_SOURCE_OFFSET)]);
        // A source is in the mesh if the first boundary above it has an odd index.
        for (index, boundary) in boundaries.iter().enumerate() {
            let remaining_count = boundaries.len() - index - 1;
            let action =
                if index % 2 == 0 { PASS } else { skip_instructions(3 * remaining_count + 1) };
            let is_above = (BPF_JMP | BPF_JGE | BPF_K, 1, boundary.to_bits());
            instructions.extend([is_above, skip_instructions(1), action]);
        }
        let test_bits = |mask| (BPF_JMP | BPF_JSET | BPF_K, 1, mask);
        instructions.extend([
            PASS,
            // Only the first fragment has ports, and the others are useless without it.
            load_field(BPF_H | BPF_ABS, IPV4_FRAGMENT_FIELD_OFFSET),
            test_bits(IPV4_FRAGMENT_OFFSET_MASK),
            PASS,
            (BPF_LDX | BPF_B | BPF_MSH, 0, libc::SKF_NET_OFF.cast_unsigned()),
            load_field(BPF_B | BPF_ABS, IPV4_PROTOCOL_OFFSET),
        ]);

        let mut icmp = vec![load_field(BPF_B | BPF_IND, 0)];
        icmp.extend(ICMP_ERROR_TYPES.into_iter().flat_map(|it| [compare_value(it, 1), PASS]));
        let load_port = load_field(BPF_H | BPF_IND, DESTINATION_PORT_OFFSET);
        let mut tcp = vec![load_port, compare_value(*wireguard_port, 1), PASS];
        let mut udp = tcp.clone();
        let load_flags = load_field(BPF_B | BPF_IND, TCP_FLAGS_OFFSET);
        tcp.extend([load_flags, test_bits((TCP_ACK | TCP_RST).into()), PASS]);
        udp.push(load_field(BPF_W | BPF_IND, SOURCE_PORT_OFFSET));
        let port_pairs = dns_port.map(|port| (DNS_PORT, port)).into_iter();
        for (source, destination) in port_pairs.chain([(DHCP_SERVER_PORT, DHCP_CLIENT_PORT)]) {
            udp.extend([compare_value(u32::from(source) << 16 | u32::from(destination), 1), PASS]);
        }
        for (protocol, exceptions) in [(ICMP, icmp), (TCP, tcp), (UDP, udp)] {
            instructions.push(compare_value(protocol, exceptions.len() as u8 + 1));
            instructions.extend(exceptions.into_iter().chain([DROP]));
        }
        instructions.push(DROP);
        instructions
    }
}

/// Returns classic BPF, which unlike eBPF needs no capability beyond `CAP_NET_ADMIN`.
fn compile_program(addresses: &BTreeSet<Ipv4Addr>, source_rule: Option<&SourceRule>) -> Vec<u8> {
    let mut instructions = vec![
        LOAD_ETHERTYPE,
        compare_value(libc::ETH_P_IP.cast_unsigned(), 2),
        load_field(BPF_W | BPF_ABS, IPV4_DESTINATION_OFFSET),
        skip_instructions(4),
        compare_value(libc::ETH_P_ARP.cast_unsigned(), 2),
        load_field(BPF_W | BPF_ABS, ARP_TARGET_OFFSET),
        skip_instructions(1),
        PASS,
    ];
    for &address in addresses {
        instructions.extend([compare_value(address, 1), DROP]);
    }
    instructions.extend(source_rule.map_or(vec![PASS], SourceRule::compile_instructions));
    let encode_instruction = |(code, skip_count, operand): Instruction| {
        [&(code as u16).to_ne_bytes()[..], &[0, skip_count], &operand.to_ne_bytes()].concat()
    };
    instructions.into_iter().flat_map(encode_instruction).collect()
}
