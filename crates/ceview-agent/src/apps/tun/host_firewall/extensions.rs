//! Evaluates the matches and targets of iptables, which both of its back ends use. The layouts are those of
//! linux/netfilter/xt_*.h.

use super::{AppliedRule, Identity};

/// The extensions that treat two IP tunnels alike. The route that `rpfilter` tests moves with the packets,
/// and `physdev` tests the port of a bridge, which neither can be.
const INDEPENDENT_NAMES: &str = "ah cgroup cluster comment connbytes connlabel connlimit connmark \
    conntrack cpu dccp dscp ecn esp hashlimit helper icmp ipcomp iprange ipvs l2tp length limit mac mark \
    multiport nfacct osf owner physdev pkttype policy quota rateest recent rpfilter sctp socket state \
    statistic string tcp tcpmss time tos ttl u32 udp udplite AUDIT CHECKSUM CLASSIFY CONNMARK CONNSECMARK \
    CT DNAT DSCP ECN ERROR HMARK IDLETIMER LED LOG MARK MASQUERADE NETMAP NFLOG NOTRACK RATEEST REDIRECT \
    REJECT SECMARK SET SNAT SYNPROXY TCPMSS TCPOPTSTRIP TEE TOS TPROXY TRACE TTL";
/// `XT_ADDRTYPE_LIMIT_IFACE_IN` and `XT_ADDRTYPE_LIMIT_IFACE_OUT`.
const ADDRTYPE_INTERFACE_FLAGS: u32 = 0b1100;
/// Of `dim` in `struct xt_set_info`. Only the second dimension of an ipset can be an interface.
const SET_DIMENSION_OFFSET: usize = 2;

/// Adds the extension `name` with the parameters `data` to `rule`, which is that of `identities[index]`.
pub(super) fn apply_extension(
    rule: &mut AppliedRule,
    (name, data): (&[u8], &[u8]),
    identities: &[Identity; 2],
    index: usize,
) {
    let read_word = |word_index: usize| {
        let bytes = data.get(word_index * 4..).and_then(<[u8]>::first_chunk);
        bytes.map_or(0, |it| u32::from_ne_bytes(*it))
    };
    let is_independent = match name {
        b"devgroup" => {
            // Each direction has two flags, which enable and invert its test, a group and a mask.
            for direction in [0, 1] {
                let flags = read_word(0) >> (2 * direction);
                let [group, mask] = [1, 2].map(|it| read_word(it + 2 * direction));
                if flags & 1 != 0 {
                    let is_match =
                        |it: &Identity| ((it.group ^ group) & mask == 0) != (flags & 2 != 0);
                    let results = identities.each_ref().map(is_match);
                    rule.interface_tests.push((direction == 0, results[index]));
                    rule.matches.extend((results[0] == results[1]).then(|| data.into()));
                }
            }
            return;
        }
        // The standard target of iptables-legacy.
        b"" => true,
        b"addrtype" => read_word(1) & ADDRTYPE_INTERFACE_FLAGS == 0,
        b"set" => data.get(SET_DIMENSION_OFFSET).is_some_and(|&it| it != 2),
        _ => INDEPENDENT_NAMES.split(' ').any(|it| it.as_bytes() == name),
    };
    if !is_independent {
        rule.add_unsupported(&String::from_utf8_lossy(name), index);
    }
    rule.matches.push([name, data].concat());
}
