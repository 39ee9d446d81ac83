//! Writes one nftables table over netlink, and notices when another program has changed it.

use std::io;
use std::net::Ipv4Addr;

use netlink_packet_core::{DefaultNla, NLM_F_ACK, NLM_F_APPEND, NLM_F_CREATE};
use netlink_packet_netfilter::nftables::{
    Bitwise, ChainAttribute, ChainMessage, Cmp, DataAttribute, Expressions as Expression,
    GenAttribute, GenMessage, Hook, HookNumber, Immediate, InetHookNumber, ListAttribute, Lookup,
    Meta, MetaKey, NfTablesMessage as Message, Operator, Payload, Register, RuleAttribute,
    RuleMessage, SetAttribute, SetElementAttribute, SetElementFlags, SetElementList,
    SetElementMessage, SetFlags, SetMessage, TableAttribute, TableMessage, Verdict,
    VerdictAttribute,
};
use netlink_packet_netfilter::none::ControlMessage;
use netlink_packet_netfilter::{
    NetfilterHeader, NetfilterMessage, NetfilterMessageInner, NetfilterProtoFamily,
};
use netlink_sys::protocols::NETLINK_NETFILTER;

use super::netlink::{
    RawMessage, dump_objects, encode_request, exchange_messages, find_attribute, find_string,
    ignore_absence, iter_attribute_values,
};

pub(super) const TABLE_PREFIX: &str = "ceview-";
const SET_NAME: &str = "mesh";
/// Keeps the list within the 64 KiB of one attribute.
const MAX_ELEMENTS_PER_MESSAGE: usize = 1024;
/// The number by which `nft` knows the type `ipv4_addr`.
const IPV4_ADDRESS_TYPE: u32 = 7;

// From linux/netfilter/nf_tables.h.
const NFTA_CT_DREG: u16 = 1;
const NFTA_CT_KEY: u16 = 2;
pub(super) const NFTA_RULE_EXPRESSIONS: u16 = 4;
pub(super) const NFTA_EXPR_NAME: u16 = 1;
pub(super) const NFTA_EXPR_DATA: u16 = 2;
pub(super) const NFTA_CMP_DATA: u16 = 3;
pub(super) const NFTA_DATA_VALUE: u16 = 1;
/// The name of the table has this kind in a table, a rule and a list of set elements.
pub(super) const NFTA_TABLE_NAME: u16 = 1;
const NETFILTER_HEADER_BYTES: usize = 4;

/// A comparison with a packet. Offsets are in bytes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    InputName(Vec<u8>),
    OutputName(Vec<u8>),
    Protocol(u8),
    Mark {
        value: u32,
        mask: u32,
    },
    Address {
        offset: usize,
        address: Ipv4Addr,
    },
    AddressInSet {
        offset: usize,
    },
    Transport {
        offset: usize,
        value: Vec<u8>,
    },
    /// The byte of the transport header has one of the bits in `mask`.
    AnyTransportBit {
        offset: usize,
        mask: u8,
    },
    /// The packet's conntrack state is not this one. It makes the kernel track connections.
    OtherState(u32),
    /// The packet comes from the end that opened its tracked connection.
    OriginalDirection,
    /// The packet comes from a socket of this machine.
    LocalSocket,
    /// Holds for every packet, and sets the bits of its mark in `mask` to `value`.
    SetMark {
        value: u32,
        mask: u32,
    },
}

/// The conditions, and the verdict for a packet that satisfies all of them.
pub type Rule = (Vec<Condition>, libc::c_int);

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chain {
    pub name: &'static str,
    /// The chain type: `filter`, or `route` to route a packet again if its mark changes.
    pub kind: &'static str,
    pub hook: InetHookNumber,
    pub priority: libc::c_int,
    pub rules: Vec<Rule>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ruleset {
    /// The first address of each interval of the table's set, and the first address after it.
    pub boundaries: Vec<Ipv4Addr>,
    pub chains: Vec<Chain>,
}

pub struct Table {
    name: String,
    family: NetfilterProtoFamily,
    /// What was written last, and how the kernel listed it then.
    installed: Option<(Ruleset, Vec<RawMessage>)>,
}

impl Table {
    pub fn new(interface_name: &str) -> Self {
        let name = format!("{TABLE_PREFIX}{interface_name}");
        Self { name, family: NetfilterProtoFamily::IPv4, installed: None }
    }

    /// Returns the table for the interface of an old mesh, whose rules also apply to IPv6.
    pub fn new_legacy(interface_name: &str) -> Self {
        let name = format!("{TABLE_PREFIX}{interface_name}-legacy");
        Self { name, family: NetfilterProtoFamily::Inet, installed: None }
    }

    /// Makes the next [`Self::install_ruleset`] write the table if another program has changed it.
    pub fn verify_table(&mut self) -> io::Result<()> {
        let listing = self.list_objects()?;
        self.installed.take_if(|(_, expected)| *expected != listing);
        Ok(())
    }

    /// Replaces the table in one transaction, unless it has `ruleset`.
    pub fn install_ruleset(&mut self, ruleset: Ruleset) -> io::Result<()> {
        if self.installed.as_ref().is_some_and(|(installed, _)| *installed == ruleset) {
            return Ok(());
        }
        self.installed = None;
        let mut messages = self.build_deletion();
        messages.push(Message::NewTable(self.build_table()));
        messages.extend(self.build_set(&ruleset.boundaries));
        for chain in &ruleset.chains {
            messages.push(self.build_chain(chain));
            let rules = chain.rules.iter();
            messages.extend(rules.map(|(it, verdict)| self.build_rule(chain.name, it, *verdict)));
        }
        let generation = read_generation()?;
        commit_transaction(self.family, messages)?;
        let listing = self.list_objects()?;
        // Otherwise the listing may include another program's transaction, whose notification
        // causes another write.
        if read_generation()? == generation.wrapping_add(1) {
            self.installed = Some((ruleset, listing));
        }
        Ok(())
    }

    /// Returns the second port of an installed rule that tests two, of which the first is `source_port`.
    pub fn find_destination_port(&self, source_port: u16) -> Option<u16> {
        let rules = self.list_objects().ok()?;
        rules.iter().find_map(|RawMessage(attributes)| {
            let expressions = find_attribute(attributes, NFTA_RULE_EXPRESSIONS)?;
            let mut ports = iter_attribute_values(expressions).filter_map(|expression| {
                let is_comparison = find_string(expression, NFTA_EXPR_NAME)? == b"cmp";
                let data = find_attribute(expression, NFTA_EXPR_DATA).filter(|_| is_comparison)?;
                let value = find_attribute(find_attribute(data, NFTA_CMP_DATA)?, NFTA_DATA_VALUE)?;
                value.try_into().ok().map(u16::from_be_bytes)
            });
            ports.next().filter(|&port| port == source_port).and(ports.next())
        })
    }

    /// Writes nothing if the table is absent, because the kernel may lack its family.
    pub fn delete_table(&mut self) -> io::Result<()> {
        self.installed = None;
        match self.list_objects()?.is_empty() {
            true => Ok(()),
            false => commit_transaction(self.family, self.build_deletion()),
        }
    }

    /// Returns the attributes of the table, its rules and the elements of its set. Chains are omitted,
    /// because the kernel would list those of every table.
    fn list_objects(&self) -> io::Result<Vec<RawMessage>> {
        let requests = [
            Message::GetTable(self.build_table()),
            Message::GetRule(RuleMessage {
                attributes: vec![RuleAttribute::Table(self.name.clone())],
            }),
            Message::GetSetElement(self.build_elements(None)),
        ];
        let mut objects = Vec::new();
        for request in requests {
            let is_own =
                |it: &Vec<u8>| find_string(it, NFTA_TABLE_NAME) == Some(self.name.as_bytes());
            let all = dump_attributes(self.family, request)?;
            objects.extend(all.into_iter().filter(is_own).map(RawMessage));
        }
        Ok(objects)
    }

    /// Creates the table first, so that deleting it cannot fail.
    fn build_deletion(&self) -> Vec<Message> {
        vec![Message::NewTable(self.build_table()), Message::DeleteTable(self.build_table())]
    }

    fn build_table(&self) -> TableMessage {
        TableMessage { attributes: vec![TableAttribute::Name(self.name.clone())] }
    }

    fn build_set(&self, boundaries: &[Ipv4Addr]) -> Vec<Message> {
        let attributes = vec![
            SetAttribute::Table(self.name.clone()),
            SetAttribute::Name(SET_NAME.into()),
            SetAttribute::Id(1),
            SetAttribute::Flags(SetFlags::Interval),
            SetAttribute::KeyType(IPV4_ADDRESS_TYPE),
            SetAttribute::KeyLen(Ipv4Addr::BITS / 8),
        ];
        let chunks = boundaries.chunks(MAX_ELEMENTS_PER_MESSAGE);
        let elements = chunks.map(|it| Message::NewSetElement(self.build_elements(Some(it))));
        [Message::NewSet(SetMessage { attributes })].into_iter().chain(elements).collect()
    }

    fn build_elements(&self, boundaries: Option<&[Ipv4Addr]>) -> SetElementMessage {
        let build_element = |(address, flags): (&Ipv4Addr, _)| {
            let key = SetElementAttribute::Key(DataAttribute::Value(address.octets().into()));
            ListAttribute::Element(vec![key, SetElementAttribute::Flags(flags)])
        };
        let flags = [SetElementFlags::empty(), SetElementFlags::IntervalEnd].into_iter().cycle();
        let elements = boundaries.map(|it| it.iter().zip(flags).map(build_element).collect());
        let mut attributes =
            vec![SetElementList::Table(self.name.clone()), SetElementList::Set(SET_NAME.into())];
        attributes.extend(elements.map(SetElementList::Elements));
        SetElementMessage { attributes }
    }

    fn build_chain(&self, chain: &Chain) -> Message {
        let priority = Hook::Priority(chain.priority.cast_unsigned());
        let attributes = vec![
            ChainAttribute::Table(self.name.clone()),
            ChainAttribute::Name(chain.name.into()),
            ChainAttribute::Type(chain.kind.into()),
            ChainAttribute::Hook(vec![Hook::Number(HookNumber::Inet(chain.hook)), priority]),
        ];
        Message::NewChain(ChainMessage { attributes })
    }

    fn build_rule(&self, chain: &str, conditions: &[Condition], verdict: libc::c_int) -> Message {
        let mut expressions = Vec::from_iter(conditions.iter().flat_map(compile_condition));
        let verdict = VerdictAttribute::Code(Verdict::Other(verdict.cast_unsigned()));
        expressions.push(Expression::Immediate(vec![
            Immediate::DestinationRegister(Register::Verdict),
            Immediate::Data(DataAttribute::Verdict(vec![verdict])),
        ]));
        let attributes = vec![
            RuleAttribute::Table(self.name.clone()),
            RuleAttribute::Chain(chain.into()),
            RuleAttribute::Expressions(expressions.into_iter().map(Into::into).collect()),
        ];
        Message::NewRule(RuleMessage { attributes })
    }
}

/// Returns expressions that load a value into register 1, and test the register.
fn compile_condition(condition: &Condition) -> Vec<Expression> {
    let load_metadata =
        |key| Expression::Meta(vec![Meta::Key(key), Meta::DestinationRegister(Register::Reg1)]);
    let load_payload = |base: libc::c_int, offset: usize, length: usize| {
        Expression::Payload(vec![
            Payload::DestinationRegister(Register::Reg1),
            Payload::Base(base.cast_unsigned()),
            Payload::Offset(offset as u32),
            Payload::Len(length as u32),
        ])
    };
    let load_address = |offset| load_payload(libc::NFT_PAYLOAD_NETWORK_HEADER, offset, 4);
    let compare = |operator, value: &[u8]| {
        let value = Cmp::Data(DataAttribute::Value(value.into()));
        Expression::Cmp(vec![Cmp::SourceRegister(Register::Reg1), Cmp::Op(operator), value])
    };
    let compare_name = |name: &[u8]| {
        compare(Operator::Equal, &[name, &[0; libc::IFNAMSIZ]].concat()[..libc::IFNAMSIZ])
    };
    let load_conntrack = |key: libc::c_int| {
        let attributes = [(NFTA_CT_DREG, libc::NFT_REG_1), (NFTA_CT_KEY, key)]
            .map(|(kind, value)| DefaultNla::new(kind, value.to_be_bytes().into()));
        Expression::Other { expression_type: "ct".into(), attributes: attributes.into() }
    };
    let edit_bytes = |mask: &[u8], xor: &[u8]| {
        Expression::Bitwise(vec![
            Bitwise::SourceRegister(Register::Reg1),
            Bitwise::DestinationRegister(Register::Reg1),
            Bitwise::Length(mask.len() as u32),
            Bitwise::Mask(DataAttribute::Value(mask.into())),
            Bitwise::Xor(DataAttribute::Value(xor.into())),
        ])
    };
    let edit_bits = |mask: u32, xor: u32| edit_bytes(&mask.to_ne_bytes(), &xor.to_ne_bytes());
    let expressions = match condition {
        &Condition::SetMark { value, mask } => {
            let store = vec![Meta::Key(MetaKey::Mark), Meta::SourceRegister(Register::Reg1)];
            return vec![
                load_metadata(MetaKey::Mark),
                edit_bits(!mask, value),
                Expression::Meta(store),
            ];
        }
        // The load ends the rule for a packet without a socket.
        Condition::LocalSocket => [
            load_metadata(MetaKey::from(libc::NFT_META_SKUID.cast_unsigned())),
            compare(Operator::NotEqual, &[0xff; 4]),
        ],
        Condition::InputName(name) => [load_metadata(MetaKey::Iifname), compare_name(name)],
        Condition::OutputName(name) => [load_metadata(MetaKey::Oifname), compare_name(name)],
        &Condition::Protocol(protocol) => {
            [load_metadata(MetaKey::L4Proto), compare(Operator::Equal, &[protocol])]
        }
        &Condition::Mark { value, mask } => {
            return vec![
                load_metadata(MetaKey::Mark),
                edit_bits(mask, 0),
                compare(Operator::Equal, &value.to_ne_bytes()),
            ];
        }
        &Condition::Address { offset, address } => {
            [load_address(offset), compare(Operator::Equal, &address.octets())]
        }
        &Condition::AddressInSet { offset } => {
            let lookup = vec![Lookup::Set(SET_NAME.into()), Lookup::SourceRegister(Register::Reg1)];
            [load_address(offset), Expression::Lookup(lookup)]
        }
        Condition::Transport { offset, value } => {
            let load = load_payload(libc::NFT_PAYLOAD_TRANSPORT_HEADER, *offset, value.len());
            [load, compare(Operator::Equal, value)]
        }
        &Condition::AnyTransportBit { offset, mask } => {
            return vec![
                load_payload(libc::NFT_PAYLOAD_TRANSPORT_HEADER, offset, 1),
                edit_bytes(&[mask], &[0]),
                compare(Operator::NotEqual, &[0]),
            ];
        }
        Condition::OtherState(state) => {
            [load_conntrack(libc::NFT_CT_STATE), compare(Operator::NotEqual, &state.to_ne_bytes())]
        }
        Condition::OriginalDirection => {
            [load_conntrack(libc::NFT_CT_DIRECTION), compare(Operator::Equal, &[0])]
        }
    };
    expressions.into()
}

fn wrap_message(family: NetfilterProtoFamily, message: Message) -> NetfilterMessage {
    NetfilterMessage::new(NetfilterHeader::new(family, 0, 0), message)
}

/// Returns the attributes of each object that `request` selects.
pub(super) fn dump_attributes(
    family: NetfilterProtoFamily,
    request: Message,
) -> io::Result<Vec<Vec<u8>>> {
    let messages = ignore_absence(dump_objects(NETLINK_NETFILTER, wrap_message(family, request)))?;
    let get_attributes = |RawMessage(bytes)| bytes.get(NETFILTER_HEADER_BYTES..).map(Vec::from);
    Ok(messages.into_iter().filter_map(get_attributes).collect())
}

/// Returns the counter that each transaction in the network namespace increments.
fn read_generation() -> io::Result<u32> {
    let (mut bytes, request) = (Vec::new(), Message::GetGen(GenMessage { attributes: Vec::new() }));
    encode_request(&mut bytes, wrap_message(NetfilterProtoFamily::IPv4, request), NLM_F_ACK);
    for response in exchange_messages::<NetfilterMessage>(NETLINK_NETFILTER, &bytes)? {
        if let NetfilterMessageInner::NfTables(Message::NewGen(message)) = response.inner
            && let Some(&GenAttribute::Id(generation)) = message.attributes.first()
        {
            return Ok(generation);
        }
    }
    Err(io::Error::other("the response to NFT_MSG_GETGEN has no generation"))
}

/// The kernel reports each error, in order, so only the last message asks for an acknowledgement.
fn commit_transaction(family: NetfilterProtoFamily, messages: Vec<Message>) -> io::Result<()> {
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
        encode_request(&mut bytes, wrap_message(family, message), flags | ack_flag);
    }
    encode_request(&mut bytes, build_delimiter(ControlMessage::BatchEnd), 0);
    exchange_messages::<NetfilterMessage>(NETLINK_NETFILTER, &bytes).map(drop)
}
