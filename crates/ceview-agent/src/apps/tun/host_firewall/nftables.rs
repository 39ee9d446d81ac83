//! Reads the nftables rules for IPv4 and for devices, which include those of `iptables-nft`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use netlink_packet_netfilter::NetfilterProtoFamily as Family;
use netlink_packet_netfilter::nftables::{
    ChainMessage, NfTablesMessage as Message, RuleMessage, SetElementList, SetElementMessage,
};

use super::extensions::apply_extension;
use super::{AppliedRule, Chains, Identity, pad_name};
use crate::apps::tun::netlink::{find_attribute, find_string, iter_attribute_values};
use crate::apps::tun::nftables::{
    NFTA_CMP_DATA, NFTA_DATA_VALUE, NFTA_EXPR_DATA, NFTA_EXPR_NAME, NFTA_RULE_EXPRESSIONS,
    NFTA_TABLE_NAME, TABLE_PREFIX, dump_attributes,
};

// From linux/netfilter/nf_tables.h.
const NFTA_CHAIN_NAME: u16 = 3;
const NFTA_CHAIN_HOOK: u16 = 4;
const NFTA_CHAIN_POLICY: u16 = 5;
const NFTA_HOOK_HOOKNUM: u16 = 1;
const NFTA_HOOK_DEV: u16 = 3;
const NFTA_HOOK_DEVS: u16 = 4;
const NF_NETDEV_EGRESS: i32 = 1;
const NFT_META_IIFKIND: i32 = 26;
const NFT_META_OIFKIND: i32 = 27;
const NFTA_FIB_RESULT: u16 = 2;
const NFTA_FIB_FLAGS: u16 = 3;
const NFT_FIB_RESULT_OIF: i32 = 1;
const NFT_FIB_RESULT_OIFNAME: i32 = 2;
const NFTA_FIB_F_SADDR: i32 = 1;
/// `NFTA_FIB_F_IIF` and `NFTA_FIB_F_OIF`.
const FIB_INTERFACE_FLAGS: i32 = 8 | 16;
const NFT_FIB_RESULT_ADDRTYPE: i32 = 3;
/// The result is only whether a route exists.
const NFTA_FIB_F_PRESENT: i32 = 32;
const NFTA_RULE_CHAIN: u16 = 2;
const NFTA_META_KEY: u16 = 2;
const NFTA_CMP_OP: u16 = 2;
const NFTA_LOOKUP_SET: u16 = 1;
const NFTA_LOOKUP_FLAGS: u16 = 5;
const NFTA_SET_ELEM_LIST_ELEMENTS: u16 = 3;
const NFTA_SET_ELEM_KEY: u16 = 1;
const NFTA_SET_ELEM_DATA: u16 = 2;
const NFTA_SET_ELEM_FLAGS: u16 = 3;
const NFTA_SET_ELEM_KEY_END: u16 = 10;
// A target has the same attributes.
const NFTA_MATCH_NAME: u16 = 1;
const NFTA_MATCH_INFO: u16 = 3;

/// The expressions that read nothing of an interface.
const INDEPENDENT_NAMES: &str = "bitwise byteorder cmp connlimit ct dup dynset exthdr flow_offload fwd \
    hash immediate inner last limit log masq nat notrack numgen objref osf payload quota range redir \
    reject rt socket synproxy tproxy tunnel xfrm";
/// The keys of `meta` that are equal for two IP tunnels: all up to `NFT_META_TIME_HOUR` that
/// [`Property`] lacks. They include the type of an interface, and the bridge that neither can be in.
const INDEPENDENT_META_KEYS: std::ops::RangeInclusive<i32> = 0..=32;

/// The key of an element of a set, and its value in a map.
type Element = [Vec<u8>; 2];

struct Set {
    elements: BTreeSet<Element>,
    /// An element is a range or a wildcard.
    has_intervals: bool,
}

#[derive(Clone, Copy)]
enum Property {
    Name,
    Index,
    Group,
    Kind,
}

/// An ingress or egress chain, which gets only the packets of its devices.
struct DeviceChain {
    /// Whether each of the two interfaces is one of them.
    has_interface: [bool; 2],
    is_input: bool,
    is_drop_policy: bool,
}

enum Expression<'a> {
    /// Loads a property of the input or the output interface.
    LoadInterface {
        is_input: bool,
        property: Property,
        /// Present if it is the interface of the route to the packet's source or destination instead.
        fib_flags: Option<i32>,
    },
    /// A comparison with the start of a register.
    Compare {
        value: &'a [u8],
        is_inverted: bool,
    },
    Lookup {
        set: Set,
        is_inverted: bool,
    },
    /// The name and the parameters of a match or a target of iptables.
    Extension(&'a [u8], &'a [u8]),
    /// The name and the encoding of one that reads nothing of an interface.
    Independent(&'a [u8], &'a [u8]),
    /// The name of any other.
    Unsupported(&'a [u8]),
}

pub(super) fn read_chains(identities: &[Identity; 2]) -> io::Result<Chains> {
    let mut chains = Chains::new();
    for (family, family_name) in
        [(Family::IPv4, "ip"), (Family::Inet, "inet"), (Family::NetDev, "netdev")]
    {
        let mut family_chains = Chains::new();
        let request = Message::GetRule(RuleMessage { attributes: Vec::new() });
        for attributes in dump_attributes(family, request)? {
            let [table, chain] = [NFTA_TABLE_NAME, NFTA_RULE_CHAIN]
                .map(|kind| String::from_utf8_lossy(find_string(&attributes, kind).unwrap_or(&[])));
            if table.starts_with(TABLE_PREFIX) {
                continue;
            }
            let list = find_attribute(&attributes, NFTA_RULE_EXPRESSIONS).unwrap_or_default();
            let mut expressions = Vec::new();
            for bytes in iter_attribute_values(list) {
                expressions.extend(parse_expression(bytes, |it| read_set(family, &table, it))?);
            }
            let rules = family_chains.entry(format!("table={table} chain={chain}")).or_default();
            rules.push([0, 1].map(|index| apply_rule(&expressions, identities, index)));
        }
        // Each interface can have a chain of its own, so the chains of one direction are compared as one.
        let mut by_direction = BTreeMap::<_, (Vec<_>, Vec<_>)>::new();
        for (description, chain) in read_device_chains(family, identities)? {
            let mut rules = family_chains.remove(&description).unwrap_or_default();
            if chain.has_interface == [false; 2] || rules.is_empty() && !chain.is_drop_policy {
                continue;
            }
            let verdict = || vec![chain.is_drop_policy.into()];
            rules.push([0, 1].map(|_| AppliedRule { verdict: verdict(), ..Default::default() }));
            let (descriptions, merged) = by_direction.entry(chain.is_input).or_default();
            descriptions.push(description);
            merged.extend(rules.into_iter().map(|pair| restrict_rule(pair, &chain)));
        }
        let merged = by_direction.into_values().map(|(names, rules)| (names.join(", "), rules));
        let family_chains = family_chains.into_iter().chain(merged);
        chains
            .extend(family_chains.map(|(it, rules)| (format!("family={family_name} {it}"), rules)));
    }
    Ok(chains)
}

/// Makes `rule` apply only to the interfaces of `chain`.
fn restrict_rule(mut rule: [AppliedRule; 2], chain: &DeviceChain) -> [AppliedRule; 2] {
    for (rule, has_interface) in rule.iter_mut().zip(chain.has_interface) {
        rule.interface_tests.push((chain.is_input, true));
        rule.interface_tests.iter_mut().for_each(|(_, result)| *result &= has_interface);
    }
    rule
}

/// Returns the description of each chain that has devices.
fn read_device_chains(
    family: Family,
    identities: &[Identity; 2],
) -> io::Result<Vec<(String, DeviceChain)>> {
    let parse_chain = |attributes: &Vec<u8>| {
        let hook = find_attribute(attributes, NFTA_CHAIN_HOOK)?;
        let devices = find_attribute(hook, NFTA_HOOK_DEVS).into_iter();
        let devices = devices.flat_map(iter_attribute_values);
        let devices = Vec::from_iter(devices.chain(find_attribute(hook, NFTA_HOOK_DEV)));
        // The prefix of a wildcard has no terminator.
        let is_match = |Identity { name, .. }: &Identity| {
            devices.iter().any(|it| pad_name(it) == *name || name.starts_with(it))
        };
        let [table, chain] = [NFTA_TABLE_NAME, NFTA_CHAIN_NAME]
            .map(|kind| String::from_utf8_lossy(find_string(attributes, kind).unwrap_or(&[])));
        let device_chain = DeviceChain {
            has_interface: identities.each_ref().map(is_match),
            is_input: find_number(hook, NFTA_HOOK_HOOKNUM) != Some(NF_NETDEV_EGRESS),
            is_drop_policy: find_number(attributes, NFTA_CHAIN_POLICY) == Some(libc::NF_DROP),
        };
        (!devices.is_empty()).then(|| (format!("table={table} chain={chain}"), device_chain))
    };
    let request = Message::GetChain(ChainMessage { attributes: Vec::new() });
    Ok(dump_attributes(family, request)?.iter().filter_map(parse_chain).collect())
}

fn find_number(attributes: &[u8], kind: u16) -> Option<i32> {
    Some(i32::from_be_bytes(*find_attribute(attributes, kind)?.first_chunk()?))
}

/// Returns `None` for a counter or a comment, in which two copies of a rule can differ.
fn parse_expression(
    bytes: &[u8],
    read_set: impl Fn(&[u8]) -> io::Result<Set>,
) -> io::Result<Option<Expression<'_>>> {
    let data = find_attribute(bytes, NFTA_EXPR_DATA).unwrap_or_default();
    let find_number = |kind| find_number(data, kind);
    let load =
        |is_input, property| Expression::LoadInterface { is_input, property, fib_flags: None };
    let name = find_string(bytes, NFTA_EXPR_NAME).unwrap_or_default();
    let independent = Expression::Independent(name, bytes);
    Ok(Some(match name {
        b"counter" => return Ok(None),
        b"match" if find_string(data, NFTA_MATCH_NAME) == Some(b"comment") => return Ok(None),
        b"match" | b"target" => Expression::Extension(
            find_string(data, NFTA_MATCH_NAME).unwrap_or_default(),
            find_attribute(data, NFTA_MATCH_INFO).unwrap_or_default(),
        ),
        b"meta" => match find_number(NFTA_META_KEY) {
            Some(libc::NFT_META_IIF) => load(true, Property::Index),
            Some(libc::NFT_META_OIF) => load(false, Property::Index),
            Some(libc::NFT_META_IIFNAME) => load(true, Property::Name),
            Some(libc::NFT_META_OIFNAME) => load(false, Property::Name),
            Some(libc::NFT_META_IIFGROUP) => load(true, Property::Group),
            Some(libc::NFT_META_OIFGROUP) => load(false, Property::Group),
            Some(NFT_META_IIFKIND) => load(true, Property::Kind),
            Some(NFT_META_OIFKIND) => load(false, Property::Kind),
            Some(key) if INDEPENDENT_META_KEYS.contains(&key) => independent,
            _ => Expression::Unsupported(name),
        },
        b"fib" => {
            let flags = find_number(NFTA_FIB_FLAGS).unwrap_or(0);
            let is_input = flags & NFTA_FIB_F_SADDR != 0;
            // Only the route to a packet's source moves with it. An address is local on one interface.
            let is_reverse_path =
                is_input && find_number(NFTA_FIB_RESULT) != Some(NFT_FIB_RESULT_ADDRTYPE);
            if flags & FIB_INTERFACE_FLAGS != 0 && !is_reverse_path {
                return Ok(Some(Expression::Unsupported(name)));
            }
            let property = match find_number(NFTA_FIB_RESULT) {
                Some(NFT_FIB_RESULT_OIF) if flags & NFTA_FIB_F_PRESENT == 0 => Property::Index,
                Some(NFT_FIB_RESULT_OIFNAME) if flags & NFTA_FIB_F_PRESENT == 0 => Property::Name,
                _ => return Ok(Some(independent)),
            };
            Expression::LoadInterface { is_input, property, fib_flags: Some(flags) }
        }
        b"cmp" if find_number(NFTA_CMP_OP) <= Some(libc::NFT_CMP_NEQ) => Expression::Compare {
            value: find_value(data, NFTA_CMP_DATA),
            is_inverted: find_number(NFTA_CMP_OP) == Some(libc::NFT_CMP_NEQ),
        },
        b"lookup" => Expression::Lookup {
            set: read_set(find_string(data, NFTA_LOOKUP_SET).unwrap_or_default())?,
            is_inverted: find_number(NFTA_LOOKUP_FLAGS).is_some_and(|flags| flags != 0),
        },
        _ if INDEPENDENT_NAMES.split(' ').any(|it| it.as_bytes() == name) => independent,
        _ => Expression::Unsupported(name),
    }))
}

fn find_value(attributes: &[u8], kind: u16) -> &[u8] {
    let data = find_attribute(attributes, kind).unwrap_or_default();
    find_attribute(data, NFTA_DATA_VALUE).unwrap_or_default()
}

fn read_set(family: Family, table: &str, name: &[u8]) -> io::Result<Set> {
    let name = String::from_utf8_lossy(name).into();
    let attributes = vec![SetElementList::Table(table.into()), SetElementList::Set(name)];
    let messages =
        dump_attributes(family, Message::GetSetElement(SetElementMessage { attributes }))?;
    let lists = messages.iter().filter_map(|it| find_attribute(it, NFTA_SET_ELEM_LIST_ELEMENTS));
    let parse_element = |bytes| {
        let data = find_attribute(bytes, NFTA_SET_ELEM_DATA).unwrap_or_default();
        [find_value(bytes, NFTA_SET_ELEM_KEY).into(), data.into()]
    };
    let elements = Vec::from_iter(lists.flat_map(iter_attribute_values));
    let is_interval = |bytes: &&[u8]| {
        let flags = find_number(bytes, NFTA_SET_ELEM_FLAGS).unwrap_or(0);
        flags & libc::NFT_SET_ELEM_INTERVAL_END != 0
            || find_attribute(bytes, NFTA_SET_ELEM_KEY_END).is_some()
    };
    let has_intervals = elements.iter().any(is_interval);
    Ok(Set { elements: elements.into_iter().map(parse_element).collect(), has_intervals })
}

/// Returns the elements whose key contains `operand`, without it. A key can concatenate several fields.
fn select_elements(elements: &BTreeSet<Element>, operand: &[u8]) -> Vec<Element> {
    let select = |[key, data]: &Element| {
        let offset = (0..key.len()).step_by(4).find(|&it| key[it..].starts_with(operand))?;
        Some([[&key[..offset], &key[offset + operand.len()..]].concat(), data.clone()])
    };
    elements.iter().filter_map(select).collect()
}

fn apply_rule(expressions: &[Expression], identities: &[Identity; 2], index: usize) -> AppliedRule {
    let (mut rule, mut loads) = (AppliedRule::default(), Vec::new());
    for expression in expressions {
        let get_operands = |property| {
            let encode = |it: &Identity| match property {
                Property::Name => it.name.to_vec(),
                Property::Index => it.index.to_ne_bytes().to_vec(),
                Property::Group => it.group.to_ne_bytes().to_vec(),
                Property::Kind => it.kind.to_vec(),
            };
            identities.each_ref().map(encode)
        };
        let is_test = matches!(expression, Expression::Compare { .. } | Expression::Lookup { .. });
        let tested = if is_test { std::mem::take(&mut loads) } else { Vec::new() };
        for &(is_input, property) in &tested {
            let operands = get_operands(property);
            match expression {
                &Expression::Compare { value, is_inverted } => {
                    let results = operands.map(|it| it.starts_with(value) != is_inverted);
                    rule.interface_tests.push((is_input, results[index]));
                    rule.matches.extend((results[0] == results[1]).then(|| value.into()));
                }
                Expression::Lookup { set, .. } if set.has_intervals => {
                    rule.add_unsupported("a set with wildcards or ranges", index)
                }
                Expression::Lookup { set, is_inverted } => {
                    let selected = select_elements(&set.elements, &operands[index]);
                    // An inverted lookup of a concatenation matches every interface for some packets.
                    let has_fields = selected.iter().any(|[key, _]| !key.is_empty());
                    let result = has_fields || selected.is_empty() == *is_inverted;
                    rule.interface_tests.push((is_input, result));
                    rule.matches.extend(selected.into_iter().flatten().filter(|it| !it.is_empty()));
                }
                _ => {}
            }
        }
        match expression {
            _ if !tested.is_empty() => {}
            &Expression::LoadInterface { is_input, property, fib_flags } => {
                loads.push((is_input, property));
                rule.matches.extend(fib_flags.map(|flags| flags.to_ne_bytes().into()));
            }
            &Expression::Compare { value, is_inverted } => {
                rule.matches.push([value, &[is_inverted.into()]].concat())
            }
            Expression::Lookup { set, is_inverted } => {
                rule.matches.extend(set.elements.iter().flatten().cloned());
                rule.matches.push(vec![(*is_inverted).into()]);
            }
            &Expression::Extension(name, data) => {
                apply_extension(&mut rule, (name, data), identities, index)
            }
            &Expression::Independent(name, bytes) => {
                // Only the other fields of a concatenation can be between a load and its test.
                if !loads.is_empty() && !matches!(name, b"payload" | b"meta" | b"ct") {
                    loads.clear();
                    rule.add_unsupported(&String::from_utf8_lossy(name), index);
                }
                rule.matches.push(bytes.into());
            }
            Expression::Unsupported(name) => {
                rule.add_unsupported(&String::from_utf8_lossy(name), index)
            }
        }
    }
    if !loads.is_empty() {
        rule.add_unsupported("meta", index);
    }
    rule.verdict = rule.matches.pop().unwrap_or_default();
    rule
}
