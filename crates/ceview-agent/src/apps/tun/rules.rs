//! The routing rules that put the interface's table before the main table.

use std::io;

use netlink_packet_route::route::{RouteHeader, RouteProtocol};
use netlink_packet_route::rule::{
    RuleAction, RuleAttribute, RuleFlags, RuleMessage, RulePortRange,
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

/// The firewall mark of the agent's UDP socket. Container networks use the higher bits.
pub const SOCKET_MARK: u32 = 0xce;
pub const SOCKET_MARK_MASK: u32 = 0xff;

/// Sends every packet to `table`, except those of the agent's socket on `wireguard_port` and of a
/// DHCP client, whose server can be in the mesh's range. `None` deletes the rules.
pub fn set_rules(table: u32, wireguard_port: Option<u16>) -> io::Result<()> {
    let mut dhcp_rule = build_rule(
        RULE_PRIORITY - 1,
        RouteHeader::RT_TABLE_MAIN.into(),
        RuleFlags::empty(),
        DHCP_CLIENT_PORT,
    );
    let mut request = RuleMessage::default();
    request.header.family = AddressFamily::Inet;
    let mut own_rules = Vec::new();
    for message in dump_objects(NETLINK_ROUTE, Message::GetRule(request))? {
        if let Message::NewRule(rule) = message
            && (rule.attributes.contains(&RuleAttribute::Table(table))
                || has_attributes(&rule, &dhcp_rule))
        {
            own_rules.push(rule);
        }
    }
    if let Some(port) = wireguard_port {
        let mut tunnel_rule = build_rule(RULE_PRIORITY, table, RuleFlags::Invert, port);
        for rule in [&mut dhcp_rule, &mut tunnel_rule] {
            rule.attributes.push(RuleAttribute::Iifname("lo".into()));
        }
        // The kernel's lookups of a reverse path, and of a packet whose mark has changed, have the port
        // only if some rule tests the ports of packets that are not local.
        let mut port_rule = build_rule(RULE_PRIORITY + 1, table, RuleFlags::empty(), port);
        port_rule.header.action = RuleAction::Nop;
        // The lookup of a reverse path never has the mark.
        let mark = RuleAttribute::FwMark(SOCKET_MARK);
        if !has_strict_reverse_path_filter() {
            tunnel_rule.attributes.extend([mark.clone(), RuleAttribute::FwMask(SOCKET_MARK_MASK)]);
        }
        for expected in [dhcp_rule, tunnel_rule, port_rule] {
            let is_expected = |rule: &mut RuleMessage| {
                has_attributes(rule, &expected)
                    && rule.attributes.contains(&mark) == expected.attributes.contains(&mark)
            };
            if own_rules.extract_if(.., is_expected).count() == 0 {
                create_object(Message::NewRule(expected))?;
            }
        }
    }
    own_rules.into_iter().try_for_each(|rule| delete_object(Message::DelRule(rule)))
}

/// The kernel lists a rule with further attributes, which have default values.
fn has_attributes(listed: &RuleMessage, expected: &RuleMessage) -> bool {
    expected.attributes.iter().all(|attribute| listed.attributes.contains(attribute))
}

fn build_rule(priority: u32, table: u32, flags: RuleFlags, source_port: u16) -> RuleMessage {
    let mut rule = RuleMessage::default();
    rule.header.family = AddressFamily::Inet;
    (rule.header.action, rule.header.flags) = (RuleAction::ToTable, flags);
    rule.attributes = vec![
        RuleAttribute::Priority(priority),
        RuleAttribute::Table(table),
        // systemd-networkd deletes the rules of every other protocol.
        RuleAttribute::Protocol(RouteProtocol::Kernel),
        RuleAttribute::IpProtocol(IpProtocol::Udp),
        RuleAttribute::SourcePortRange(RulePortRange { start: source_port, end: source_port }),
    ];
    rule
}
