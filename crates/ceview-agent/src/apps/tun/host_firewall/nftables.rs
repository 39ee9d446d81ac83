//! Reads the nftables rules for IPv4, which include those of `iptables-nft`.

use std::collections::BTreeSet;
use std::io;

use netlink_packet_netfilter::NetfilterProtoFamily as Family;
use netlink_packet_netfilter::nftables::{
    NfTablesMessage as Message, RuleMessage, SetElementList, SetElementMessage,
};

use super::{AppliedRule, Chains, Identity};
use crate::apps::tun::netlink::{find_attribute, find_string, iter_attribute_values};
use crate::apps::tun::nftables::{NFTA_TABLE_NAME, TABLE_PREFIX, dump_attributes};

// From linux/netfilter/nf_tables.h.
const NFTA_RULE_CHAIN: u16 = 2;
const NFTA_RULE_EXPRESSIONS: u16 = 4;
const NFTA_EXPR_NAME: u16 = 1;
const NFTA_EXPR_DATA: u16 = 2;
const NFTA_META_KEY: u16 = 2;
const NFTA_CMP_OP: u16 = 2;
const NFTA_CMP_DATA: u16 = 3;
const NFTA_DATA_VALUE: u16 = 1;
const NFTA_LOOKUP_SET: u16 = 1;
const NFTA_LOOKUP_FLAGS: u16 = 5;
const NFTA_SET_ELEM_LIST_ELEMENTS: u16 = 3;
const NFTA_SET_ELEM_KEY: u16 = 1;
const NFTA_SET_ELEM_DATA: u16 = 2;
const NFTA_MATCH_NAME: u16 = 1;

/// The key of an element of a set, and its value in a map.
type Element = [Vec<u8>; 2];

enum Expression<'a> {
    /// Loads the name or the index of the input or the output interface.
    LoadInterface {
        is_input: bool,
        is_name: bool,
    },
    /// A comparison with the start of a register.
    Compare {
        value: &'a [u8],
        is_inverted: bool,
    },
    Lookup {
        elements: BTreeSet<Element>,
        is_inverted: bool,
    },
    Other(&'a [u8]),
}

pub(super) fn read_chains(identities: &[Identity; 2]) -> io::Result<Chains> {
    let mut chains = Chains::new();
    for family in [Family::IPv4, Family::Inet] {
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
            let rules = chains.entry(format!("table={table} chain={chain}")).or_default();
            rules.push([0, 1].map(|index| apply_rule(&expressions, identities, index)));
        }
    }
    Ok(chains)
}

/// Returns `None` for a counter or a comment, in which two copies of a rule can differ.
fn parse_expression(
    bytes: &[u8],
    read_set: impl Fn(&[u8]) -> io::Result<BTreeSet<Element>>,
) -> io::Result<Option<Expression<'_>>> {
    let data = find_attribute(bytes, NFTA_EXPR_DATA).unwrap_or_default();
    let find_number = |kind| Some(i32::from_be_bytes(*find_attribute(data, kind)?.first_chunk()?));
    let load = |is_input, is_name| Expression::LoadInterface { is_input, is_name };
    Ok(Some(match find_string(bytes, NFTA_EXPR_NAME).unwrap_or_default() {
        b"counter" => return Ok(None),
        b"match" if find_string(data, NFTA_MATCH_NAME) == Some(b"comment") => return Ok(None),
        b"meta" => match find_number(NFTA_META_KEY) {
            Some(libc::NFT_META_IIF) => load(true, false),
            Some(libc::NFT_META_OIF) => load(false, false),
            Some(libc::NFT_META_IIFNAME) => load(true, true),
            Some(libc::NFT_META_OIFNAME) => load(false, true),
            _ => Expression::Other(bytes),
        },
        b"cmp" if find_number(NFTA_CMP_OP) <= Some(libc::NFT_CMP_NEQ) => Expression::Compare {
            value: find_value(data, NFTA_CMP_DATA),
            is_inverted: find_number(NFTA_CMP_OP) == Some(libc::NFT_CMP_NEQ),
        },
        b"lookup" => Expression::Lookup {
            elements: read_set(find_string(data, NFTA_LOOKUP_SET).unwrap_or_default())?,
            is_inverted: find_number(NFTA_LOOKUP_FLAGS).is_some_and(|flags| flags != 0),
        },
        _ => Expression::Other(bytes),
    }))
}

fn find_value(attributes: &[u8], kind: u16) -> &[u8] {
    let data = find_attribute(attributes, kind).unwrap_or_default();
    find_attribute(data, NFTA_DATA_VALUE).unwrap_or_default()
}

fn read_set(family: Family, table: &str, name: &[u8]) -> io::Result<BTreeSet<Element>> {
    let name = String::from_utf8_lossy(name).into();
    let attributes = vec![SetElementList::Table(table.into()), SetElementList::Set(name)];
    let messages =
        dump_attributes(family, Message::GetSetElement(SetElementMessage { attributes }))?;
    let lists = messages.iter().filter_map(|it| find_attribute(it, NFTA_SET_ELEM_LIST_ELEMENTS));
    let parse_element = |bytes| {
        let data = find_attribute(bytes, NFTA_SET_ELEM_DATA).unwrap_or_default();
        [find_value(bytes, NFTA_SET_ELEM_KEY).into(), data.into()]
    };
    Ok(lists.flat_map(iter_attribute_values).map(parse_element).collect())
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
        let get_operands = |is_name| {
            let encode = |it: &Identity| match is_name {
                true => it.name.to_vec(),
                false => it.index.to_ne_bytes().to_vec(),
            };
            identities.each_ref().map(encode)
        };
        let is_test = matches!(expression, Expression::Compare { .. } | Expression::Lookup { .. });
        let tested = if is_test { std::mem::take(&mut loads) } else { Vec::new() };
        for &(is_input, is_name) in &tested {
            let operands = get_operands(is_name);
            match expression {
                &Expression::Compare { value, is_inverted } => {
                    let results = operands.map(|it| it.starts_with(value) != is_inverted);
                    rule.interface_tests.push((is_input, results[index]));
                    rule.matches.extend((results[0] == results[1]).then(|| value.into()));
                }
                Expression::Lookup { elements, is_inverted } => {
                    let selected = select_elements(elements, &operands[index]);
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
            &Expression::LoadInterface { is_input, is_name } => loads.push((is_input, is_name)),
            &Expression::Compare { value, is_inverted } => {
                rule.matches.push([value, &[is_inverted.into()]].concat())
            }
            Expression::Lookup { elements, is_inverted } => {
                rule.matches.extend(elements.iter().flatten().cloned());
                rule.matches.push(vec![(*is_inverted).into()]);
            }
            &Expression::Other(bytes) => rule.matches.push(bytes.into()),
        }
    }
    rule.verdict = rule.matches.pop().unwrap_or_default();
    rule
}
