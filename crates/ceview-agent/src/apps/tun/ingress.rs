//! A `tc` filter that drops IP and ARP packets for the node's addresses on external interfaces.
//!
//! It repeats one rule of the firewall outside nftables, so that the rule also holds after
//! `nft flush ruleset`, and while the agent is stopped (R27).

use std::collections::BTreeSet;
use std::io;
use std::net::Ipv4Addr;

use libc::{BPF_ABS, BPF_H, BPF_JA, BPF_JEQ, BPF_JMP, BPF_K, BPF_LD, BPF_RET, BPF_W};
use netlink_packet_core::{DefaultNla, NLM_F_CREATE, NLM_F_EXCL};
use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::tc::{
    TcAttribute, TcBpfFlags, TcFilterBpf, TcFilterBpfOption, TcHandle, TcMessage, TcOption,
};
use netlink_sys::protocols::NETLINK_ROUTE;

use super::firewall::IPV4_DESTINATION_OFFSET;
use super::links::list_links;
use super::netlink::{RawMessage, dump_objects, ignore_absence, send_request};
use super::routing::{create_object, delete_object, get_table};

/// Before the filters to which `tc` gives a priority itself.
const FILTER_PRIORITY: u32 = 5100;
const ARP_TARGET_OFFSET: usize = 24;
const INSTRUCTION_BYTES: usize = size_of::<libc::sock_filter>();

// From linux/pkt_cls.h.
const TCA_BPF_OPS_LEN: u16 = 4;
const TCA_BPF_OPS: u16 = 5;
const TC_ACT_UNSPEC: u32 = u32::MAX;
const TC_ACT_SHOT: u32 = 2;

pub struct IngressFilter {
    handle: TcHandle,
}

impl IngressFilter {
    pub fn new(interface_name: &str) -> Self {
        Self { handle: get_table(interface_name).into() }
    }

    /// Makes the interface `link_index` drop the packets for exactly `addresses`.
    pub fn set_filter(&self, link_index: u32, addresses: &BTreeSet<Ipv4Addr>) -> io::Result<()> {
        let (mut filter, installed) =
            (self.build_header(link_index), self.read_options(link_index)?);
        if addresses.is_empty() {
            return installed.map_or(Ok(()), |_| delete_object(Message::DelTrafficFilter(filter)));
        }
        let program = compile_program(addresses);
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
                self.set_filter(link.index, &BTreeSet::new())?;
                delete_unused_qdisc(link.index)?;
            }
        }
        Ok(())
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

/// Returns classic BPF, which unlike eBPF needs no capability beyond `CAP_NET_ADMIN`.
fn compile_program(addresses: &BTreeSet<Ipv4Addr>) -> Vec<u8> {
    // An instruction is its code, how many instructions a failed comparison skips, and its operand.
    let load_address =
        |offset| (BPF_LD | BPF_W | BPF_ABS, 0, (libc::SKF_NET_OFF + offset as i32).cast_unsigned());
    let compare = |value, skip_count| (BPF_JMP | BPF_JEQ | BPF_K, skip_count, value);
    let return_action = |action| (BPF_RET | BPF_K, 0, action);
    let mut instructions = vec![
        (BPF_LD | BPF_H | BPF_ABS, 0, (libc::SKF_AD_OFF + libc::SKF_AD_PROTOCOL).cast_unsigned()),
        compare(libc::ETH_P_IP.cast_unsigned(), 2),
        load_address(IPV4_DESTINATION_OFFSET),
        (BPF_JMP | BPF_JA, 0, 4),
        compare(libc::ETH_P_ARP.cast_unsigned(), 2),
        load_address(ARP_TARGET_OFFSET),
        (BPF_JMP | BPF_JA, 0, 1),
        return_action(TC_ACT_UNSPEC),
    ];
    for address in addresses {
        instructions.extend([compare(address.to_bits(), 1), return_action(TC_ACT_SHOT)]);
    }
    instructions.push(return_action(TC_ACT_UNSPEC));
    let encode_instruction = |(code, skip_count, operand): (u32, u8, u32)| {
        [&(code as u16).to_ne_bytes()[..], &[0, skip_count], &operand.to_ne_bytes()].concat()
    };
    instructions.into_iter().flat_map(encode_instruction).collect()
}
