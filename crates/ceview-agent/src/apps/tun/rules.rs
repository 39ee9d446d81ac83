//! The routing rules that put the interface's table before the main table.

use std::io;
use std::net::Ipv4Addr;

use netlink_packet_route::route::{RouteHeader, RouteProtocol};
use netlink_packet_route::rule::{
    RuleAction, RuleAttribute, RuleFlags, RuleMessage, RulePortRange, RuleUidRange,
};
use netlink_packet_route::{AddressFamily, IpProtocol, RouteNetlinkMessage as Message};
use netlink_sys::protocols::NETLINK_ROUTE;

use super::netlink::dump_objects;
use super::routing::{create_object, delete_object};
use super::sysctl::has_strict_reverse_path_filter;

pub const DHCP_CLIENT_PORT: u16 = 68;
pub const DHCP_SERVER_PORT: u16 = 67;

/// Before the main table, and after the rules that `ip rule add` gives small numbers.
const RULE_PRIORITY: u32 = 5100;

/// The firewall mark of the agent's sockets. Container networks use the higher bits.
pub const SOCKET_MARK: u32 = 0xce;
pub const SOCKET_MARK_MASK: u32 = 0xff;

/// Sends every packet to `table`, except the marked ones of the machine's own sockets, and those of a
/// DHCP client, whose server can be in the mesh's range.
///
/// The lookup of a reverse path has no mark, so a strict filter would drop the packets and ARP requests
/// from underlay hosts in the range. `underlay_addresses` then skip `table` too. That lookup has the
/// user ID 0, so only nftables stops a program of root that binds one of them.
///
/// The packets that arrive on `transit_name` skip it, so that the hub of an old mesh keeps forwarding.
/// With `keeps_transit`, such a rule for another interface stays.
pub fn set_rules(
    table: u32,
    underlay_addresses: &[Ipv4Addr],
    transit_name: Option<&str>,
    keeps_transit: bool,
) -> io::Result<()> {
    let is_local = || RuleAttribute::Iifname("lo".into());
    let marks = [RuleAttribute::FwMark(SOCKET_MARK), RuleAttribute::FwMask(SOCKET_MARK_MASK)];
    let mut tunnel_rule = build_rule(RULE_PRIORITY, table, marks.into_iter().chain([is_local()]));
    tunnel_rule.header.flags = RuleFlags::Invert;
    // The kernel's lookup for a packet whose mark has changed has the port only if some rule tests the
    // ports of packets that are not local.
    let mut last_rule = build_rule(RULE_PRIORITY + 1, table, match_dhcp_client());
    last_rule.header.action = RuleAction::Nop;
    let mut rules = vec![build_dhcp_rule(), tunnel_rule, last_rule];
    rules.extend(transit_name.map(|name| {
        let jump = [RuleAttribute::Iifname(name.into()), RuleAttribute::Goto(RULE_PRIORITY + 1)];
        let mut rule = build_rule(RULE_PRIORITY - 1, table, jump);
        rule.header.action = RuleAction::Goto;
        rule
    }));
    if has_strict_reverse_path_filter() {
        rules.extend(underlay_addresses.iter().map(|&address| {
            let jump =
                [RuleAttribute::Source(address.into()), RuleAttribute::Goto(RULE_PRIORITY + 1)];
            let is_root = RuleAttribute::UidRange(RuleUidRange { start: 0, end: 0 });
            let mut rule =
                build_rule(RULE_PRIORITY - 1, table, jump.into_iter().chain([is_local(), is_root]));
            (rule.header.action, rule.header.src_len) = (RuleAction::Goto, Ipv4Addr::BITS as u8);
            rule
        }));
    }
    replace_rules(table, rules, keeps_transit)
}

pub fn delete_rules(table: u32) -> io::Result<()> {
    replace_rules(table, Vec::new(), false)
}

/// Adds before it deletes, so that no packet misses `table`.
fn replace_rules(table: u32, rules: Vec<RuleMessage>, keeps_transit: bool) -> io::Result<()> {
    let mut request = RuleMessage::default();
    request.header.family = AddressFamily::Inet;
    let mut own_rules = Vec::new();
    for message in dump_objects(NETLINK_ROUTE, Message::GetRule(request))? {
        if let Message::NewRule(rule) = message
            && (rule.attributes.contains(&RuleAttribute::Table(table))
                || is_same_rule(&rule, &build_dhcp_rule()))
        {
            own_rules.push(rule);
        }
    }
    for expected in rules {
        if own_rules.extract_if(.., |rule| is_same_rule(rule, &expected)).count() == 0 {
            create_object(Message::NewRule(expected))?;
        }
    }
    let is_external = |it: &_| matches!(it, RuleAttribute::Iifname(name) if name != "lo");
    own_rules.retain(|rule| !(keeps_transit && rule.attributes.iter().any(is_external)));
    own_rules.into_iter().try_for_each(|rule| delete_object(Message::DelRule(rule)))
}

/// The kernel lists a rule with further attributes, which have default values. A rule of release
/// 0.4.0 also has a port.
fn is_same_rule(listed: &RuleMessage, expected: &RuleMessage) -> bool {
    let has_port = |rule: &RuleMessage| {
        rule.attributes.iter().any(|it| matches!(it, RuleAttribute::SourcePortRange(_)))
    };
    expected.attributes.iter().all(|attribute| listed.attributes.contains(attribute))
        && has_port(listed) == has_port(expected)
}

fn match_dhcp_client() -> [RuleAttribute; 2] {
    let ports = RulePortRange { start: DHCP_CLIENT_PORT, end: DHCP_CLIENT_PORT };
    [RuleAttribute::IpProtocol(IpProtocol::Udp), RuleAttribute::SourcePortRange(ports)]
}

fn build_dhcp_rule() -> RuleMessage {
    let selectors = match_dhcp_client().into_iter().chain([RuleAttribute::Iifname("lo".into())]);
    build_rule(RULE_PRIORITY - 1, RouteHeader::RT_TABLE_MAIN.into(), selectors)
}

fn build_rule(
    priority: u32,
    table: u32,
    selectors: impl IntoIterator<Item = RuleAttribute>,
) -> RuleMessage {
    let mut rule = RuleMessage::default();
    (rule.header.family, rule.header.action) = (AddressFamily::Inet, RuleAction::ToTable);
    rule.attributes = vec![
        RuleAttribute::Priority(priority),
        RuleAttribute::Table(table),
        // systemd-networkd deletes the rules of every other protocol.
        RuleAttribute::Protocol(RouteProtocol::Kernel),
    ];
    rule.attributes.extend(selectors);
    rule
}
