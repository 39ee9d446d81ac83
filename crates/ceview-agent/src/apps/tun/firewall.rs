//! Keeps overlay addresses off the machine's other interfaces (R27). Linux would otherwise accept a
//! packet for any local address on any interface, and so let a LAN host past the filter.
//!
//! ```text
//! table ip ceview-NAME {
//!     chain inbound {
//!         type filter hook prerouting priority raw
//!         iifname NAME accept; iifname lo accept; udp dport WIREGUARD_PORT accept
//!         fib saddr oifname NAME drop
//!         ip daddr ADDRESS drop
//!     }
//!     chain outbound {
//!         type filter hook postrouting priority raw
//!         oifname NAME accept; oifname lo accept
//!         ip saddr ADDRESS drop
//!     }
//! }
//! ```

use std::collections::BTreeSet;
use std::io;
use std::net::Ipv4Addr;

use netlink_packet_core::{DefaultNla, NLM_F_ACK, NLM_F_APPEND, NLM_F_CREATE};
use netlink_packet_netfilter::nftables::{
    ChainAttribute, ChainMessage, Cmp, DataAttribute, Expressions as Expression, Hook, HookNumber,
    Immediate, InetHookNumber, Meta, MetaKey, NfTablesMessage as Message, Operator, Payload,
    Register, RuleAttribute, RuleMessage, TableAttribute, TableMessage, Verdict, VerdictAttribute,
};
use netlink_packet_netfilter::none::ControlMessage;
use netlink_packet_netfilter::{NetfilterHeader, NetfilterMessage, NetfilterProtoFamily};
use netlink_sys::protocols::NETLINK_NETFILTER;

use super::netlink::{dump_objects, encode_request, exchange_messages};

const SOURCE_ADDRESS_OFFSET: u32 = 12;
const DESTINATION_ADDRESS_OFFSET: u32 = 16;
const DESTINATION_PORT_OFFSET: u32 = 2;

// From linux/netfilter/nf_tables.h.
const NFTA_FIB_DREG: u16 = 1;
const NFTA_FIB_RESULT: u16 = 2;
const NFTA_FIB_FLAGS: u16 = 3;
const NFT_FIB_RESULT_OIFNAME: u32 = 2;
const NFTA_FIB_F_SADDR: u32 = 1;

/// An expression that loads a value into register 1, and the bytes that it has to equal.
type Condition = (Expression, Vec<u8>);

pub struct Firewall {
    interface_name: String,
    table_name: String,
}

impl Firewall {
    pub fn new(interface_name: &str) -> Self {
        Self {
            interface_name: interface_name.into(),
            table_name: format!("ceview-{interface_name}"),
        }
    }

    /// Returns false if the table's rules are gone, as after `nft flush ruleset`.
    pub fn has_rules(&self) -> io::Result<bool> {
        let attributes = vec![RuleAttribute::Table(self.table_name.clone())];
        let request = wrap_message(Message::GetRule(RuleMessage { attributes }));
        Ok(!dump_objects(NETLINK_NETFILTER, request)?.is_empty())
    }

    /// Replaces the table in one transaction.
    pub fn install_table(
        &self,
        addresses: &BTreeSet<Ipv4Addr>,
        wireguard_port: u16,
    ) -> io::Result<()> {
        let mut messages = self.build_deletion();
        messages.push(Message::NewTable(self.build_table()));
        for (chain, hook, key, offset) in [
            ("inbound", InetHookNumber::PreRouting, MetaKey::Iifname, DESTINATION_ADDRESS_OFFSET),
            ("outbound", InetHookNumber::PostRouting, MetaKey::Oifname, SOURCE_ADDRESS_OFFSET),
        ] {
            messages.push(self.build_chain(chain, hook));
            let mut add_rule =
                |conditions, verdict| messages.push(self.build_rule(chain, conditions, verdict));
            for name in [&self.interface_name, "lo"] {
                add_rule(vec![(load_metadata(key), encode_name(name))], libc::NF_ACCEPT);
            }
            if hook == InetHookNumber::PreRouting {
                let is_udp = (load_metadata(MetaKey::L4Proto), vec![ceview_model::UDP]);
                let (base, port) =
                    (libc::NFT_PAYLOAD_TRANSPORT_HEADER, wireguard_port.to_be_bytes());
                let has_port = match_payload(base, DESTINATION_PORT_OFFSET, &port);
                add_rule(vec![is_udp, has_port], libc::NF_ACCEPT);
                let is_from_mesh = (load_reverse_route(), encode_name(&self.interface_name));
                add_rule(vec![is_from_mesh], libc::NF_DROP);
            }
            for address in addresses {
                let base = libc::NFT_PAYLOAD_NETWORK_HEADER;
                add_rule(vec![match_payload(base, offset, &address.octets())], libc::NF_DROP);
            }
        }
        commit_transaction(messages)
    }

    pub fn delete_table(&self) -> io::Result<()> {
        commit_transaction(self.build_deletion())
    }

    /// Creates the table first, so that deleting it cannot fail.
    fn build_deletion(&self) -> Vec<Message> {
        vec![Message::NewTable(self.build_table()), Message::DeleteTable(self.build_table())]
    }

    fn build_table(&self) -> TableMessage {
        TableMessage { attributes: vec![TableAttribute::Name(self.table_name.clone())] }
    }

    fn build_chain(&self, name: &str, hook: InetHookNumber) -> Message {
        let priority = Hook::Priority(libc::NF_IP_PRI_RAW.cast_unsigned());
        let attributes = vec![
            ChainAttribute::Table(self.table_name.clone()),
            ChainAttribute::Name(name.into()),
            ChainAttribute::Type("filter".into()),
            ChainAttribute::Hook(vec![Hook::Number(HookNumber::Inet(hook)), priority]),
        ];
        Message::NewChain(ChainMessage { attributes })
    }

    fn build_rule(&self, chain: &str, conditions: Vec<Condition>, verdict: libc::c_int) -> Message {
        let mut expressions = Vec::new();
        for (load, value) in conditions {
            let compare = Expression::Cmp(vec![
                Cmp::SourceRegister(Register::Reg1),
                Cmp::Op(Operator::Equal),
                Cmp::Data(DataAttribute::Value(value)),
            ]);
            expressions.extend([load, compare]);
        }
        let verdict = VerdictAttribute::Code(Verdict::Other(verdict.cast_unsigned()));
        expressions.push(Expression::Immediate(vec![
            Immediate::DestinationRegister(Register::Verdict),
            Immediate::Data(DataAttribute::Verdict(vec![verdict])),
        ]));
        let attributes = vec![
            RuleAttribute::Table(self.table_name.clone()),
            RuleAttribute::Chain(chain.into()),
            RuleAttribute::Expressions(expressions.into_iter().map(Into::into).collect()),
        ];
        Message::NewRule(RuleMessage { attributes })
    }
}

fn load_metadata(key: MetaKey) -> Expression {
    Expression::Meta(vec![Meta::Key(key), Meta::DestinationRegister(Register::Reg1)])
}

/// Loads the name of the interface by which the packet's source is reached.
fn load_reverse_route() -> Expression {
    let attributes = [
        (NFTA_FIB_DREG, libc::NFT_REG_1.cast_unsigned()),
        (NFTA_FIB_RESULT, NFT_FIB_RESULT_OIFNAME),
        (NFTA_FIB_FLAGS, NFTA_FIB_F_SADDR),
    ];
    let attributes =
        attributes.map(|(kind, value)| DefaultNla::new(kind, value.to_be_bytes().into()));
    Expression::Other { expression_type: "fib".into(), attributes: attributes.into() }
}

fn match_payload(base: libc::c_int, offset: u32, value: &[u8]) -> Condition {
    let load = Expression::Payload(vec![
        Payload::DestinationRegister(Register::Reg1),
        Payload::Base(base.cast_unsigned()),
        Payload::Offset(offset),
        Payload::Len(value.len() as u32),
    ]);
    (load, value.into())
}

fn encode_name(interface_name: &str) -> Vec<u8> {
    let mut bytes = Vec::from(interface_name);
    bytes.resize(libc::IFNAMSIZ, 0);
    bytes
}

fn wrap_message(message: Message) -> NetfilterMessage {
    NetfilterMessage::new(NetfilterHeader::new(NetfilterProtoFamily::IPv4, 0, 0), message)
}

/// The kernel reports each error, in order, so only the last message asks for an acknowledgement.
fn commit_transaction(messages: Vec<Message>) -> io::Result<()> {
    let build_delimiter = |message: ControlMessage| {
        let subsystem = libc::NFNL_SUBSYS_NFTABLES as u16;
        NetfilterMessage::new(
            NetfilterHeader::new(NetfilterProtoFamily::Unspec, 0, subsystem),
            message,
        )
    };
    let (mut bytes, last_index) = (Vec::new(), messages.len() - 1);
    encode_request(&mut bytes, build_delimiter(ControlMessage::BatchBegin), 0);
    for (index, message) in messages.into_iter().enumerate() {
        let flags = match message {
            Message::DeleteTable(_) => 0,
            _ => NLM_F_CREATE | NLM_F_APPEND,
        };
        let ack_flag = if index == last_index { NLM_F_ACK } else { 0 };
        encode_request(&mut bytes, wrap_message(message), flags | ack_flag);
    }
    encode_request(&mut bytes, build_delimiter(ControlMessage::BatchEnd), 0);
    exchange_messages::<NetfilterMessage>(NETLINK_NETFILTER, &bytes).map(drop)
}
