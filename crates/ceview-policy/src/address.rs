//! Address literals: single addresses, CIDRs and ranges.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, Ipv6Addr};
use std::ops::Range;

use ipnet::{Ipv4Net, Ipv4Subnets, Ipv6Net};
use smallvec::SmallVec;
use smol_str::SmolStr;

use crate::alias::References;
use crate::document::Document;
use crate::names::quote;

/// An IPv4 address, CIDR or address range in the policy text.
#[derive(Clone, Debug)]
pub struct Literal {
    /// The bytes of the JSON string, quotes included.
    pub span: Range<usize>,
    /// The start of the string: empty, or the operation of an `ipsets` entry and a space.
    pub prefix: &'static str,
    /// The rest of the string: empty, or a colon and ports.
    pub suffix: SmolStr,
    /// Ascending and adjacent.
    pub networks: SmallVec<[Ipv4Net; 1]>,
}

/// An address literal, with what distinguishes it from others of the same value.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct LiteralUse {
    /// The entry of `hosts` or `ipsets` that has it, if any.
    pub definition: Option<SmolStr>,
    pub is_removal: bool,
    /// Ascending and adjacent.
    pub networks: Vec<Ipv4Net>,
}

/// Lists the literals of the valid policy `text`. Its rules do not show them, because an `ipsets`
/// entry merges and subtracts its own.
pub fn list_literal_uses(text: &str) -> BTreeSet<LiteralUse> {
    let References { literals, mut definitions, .. } = Document::parse(text).0.references;
    definitions.sort_unstable_by_key(|(span, _)| span.start);
    let to_use = |Literal { span, prefix, networks, .. }| {
        let next = definitions.get(definitions.partition_point(|it| it.0.end <= span.start));
        let definition = next.filter(|it| it.0.contains(&span.start)).map(|it| it.1.clone());
        LiteralUse { definition, is_removal: prefix == "remove ", networks: networks.into_vec() }
    };
    literals.into_iter().map(to_use).collect()
}

/// Returns false only if the policy `text` has no IPv4 literal. This is faster than parsing it.
pub fn may_have_literals(text: &str) -> bool {
    let starts_with_digit = |rest: &str| rest.starts_with(|first: char| first.is_ascii_digit());
    text.contains("\\u") || text.split('.').skip(1).any(starts_with_digit)
}

pub fn is_address_like(text: &str) -> bool {
    let is_numeric = |byte: u8| byte.is_ascii_digit() || b"./- ".contains(&byte);
    (text.bytes().all(is_numeric) && text.contains('.')) || is_ipv6(text)
}

pub fn is_ipv6(text: &str) -> bool {
    let text = text.trim().trim_matches(['[', ']']);
    text.contains(':') && (text.parse::<Ipv6Addr>().is_ok() || text.parse::<Ipv6Net>().is_ok())
}

/// Parses an address, a CIDR or an inclusive range `FIRST-LAST`.
pub fn parse_networks(text: &str) -> Result<SmallVec<[Ipv4Net; 1]>, String> {
    let describe_invalid = || {
        format!(
            "invalid address {}: expected a form such as 10.10.0.7, 10.10.0.0/24 or \
             10.10.0.7-10.10.0.20",
            quote(text)
        )
    };
    let parse_address =
        |text: &str| text.trim().parse::<Ipv4Addr>().map_err(|_| describe_invalid());
    if let Some((first, last)) = text.split_once('-') {
        let (first, last) = (parse_address(first)?, parse_address(last)?);
        if first > last {
            return Err(format!("reversed address range: write {last}-{first}"));
        }
        return Ok(Ipv4Subnets::new(first, last, 0).collect());
    }
    let (address, prefix_length) = text.split_once('/').unwrap_or((text, "32"));
    let prefix_length = prefix_length.parse().map_err(|_| describe_invalid())?;
    let network =
        Ipv4Net::new(parse_address(address)?, prefix_length).map_err(|_| describe_invalid())?;
    if network != network.trunc() {
        return Err(format!(
            "{network} has host bits set: write {} for the network or {} for the address",
            network.trunc(),
            network.addr()
        ));
    }
    Ok([network].into())
}
