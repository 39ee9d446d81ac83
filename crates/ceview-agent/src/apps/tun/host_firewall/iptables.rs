//! Reads the rules of `iptables-legacy`. The layouts are those of linux/netfilter_ipv4/ip_tables.h.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::AsRawFd;

use libc::IFNAMSIZ;
use socket2::{Domain, Protocol, Socket, Type};

use super::extensions::apply_extension;
use super::{AppliedRule, Chains, Identity};
use crate::apps::tun::netlink::ignore_absence;

const IPT_SO_GET_INFO: libc::c_int = 64;
const IPT_SO_GET_ENTRIES: libc::c_int = 65;
const TABLE_NAME_BYTES: usize = 32;
/// The size of `struct ipt_getinfo`, which ends with the size of the entries.
const INFO_BYTES: usize = 84;
const ENTRIES_OFFSET: usize = (TABLE_NAME_BYTES + 4).next_multiple_of(align_of::<u64>());

// Within `struct ipt_entry`.
const ADDRESSES: Range<usize> = 0..16;
const NAMES_OFFSET: usize = 16;
const MASKS_OFFSET: usize = 48;
const PROTOCOL_AND_FLAGS: Range<usize> = 80..83;
/// The two lowest bits invert the tests of the input and the output interface.
const INVERSIONS_OFFSET: usize = 83;
const TARGET_FIELD_OFFSET: usize = 88;
const LENGTH_FIELD_OFFSET: usize = 90;
const MATCHES_OFFSET: usize = 112;

// Within `struct xt_entry_match` and `struct xt_entry_target`, which start with their length.
const EXTENSION_NAME: Range<usize> = 2..31;
const EXTENSION_DATA_OFFSET: usize = 32;

/// Returns each table as one chain.
pub(super) fn read_tables(identities: &[Identity; 2]) -> io::Result<Chains> {
    let names = match std::fs::read_to_string("/proc/net/ip_tables_names") {
        Err(error) if error.kind() == ErrorKind::NotFound => String::new(),
        Err(error) if error.kind() == ErrorKind::PermissionDenied => list_possible_tables(),
        result => result?,
    };
    let mut chains = Chains::new();
    for name in names.lines() {
        let bytes = ignore_absence(read_entries(name))?;
        let (mut rest, mut rules) = (&bytes[..], Vec::new());
        while !rest.is_empty() {
            let entry;
            (entry, rest) = rest.split_at(read_offset(rest, LENGTH_FIELD_OFFSET));
            rules.push([0, 1].map(|index| apply_entry(entry, identities, index)));
        }
        chains.insert(format!("iptables-legacy table={name}"), rules);
    }
    Ok(chains)
}

/// Only root can list the tables, and a request for one that is unused creates it. So this omits those
/// whose module is known not to be loaded. Returns one name in each line.
fn list_possible_tables() -> String {
    let modules = std::fs::read_to_string("/proc/modules").unwrap_or_default();
    let is_loaded = |name: &str| modules.lines().any(|it| it.split(' ').next() == Some(name));
    let names = ["filter", "mangle", "nat", "raw", "security"].into_iter();
    let is_possible =
        |name: &&str| !is_loaded("ip_tables") || is_loaded(&format!("iptable_{name}"));
    Vec::from_iter(names.filter(is_possible)).join("\n")
}

fn read_offset(entry: &[u8], offset: usize) -> usize {
    u16::from_ne_bytes([entry[offset], entry[offset + 1]]).into()
}

fn apply_entry(entry: &[u8], identities: &[Identity; 2], index: usize) -> AppliedRule {
    let (target_offset, inversions) =
        (read_offset(entry, TARGET_FIELD_OFFSET), entry[INVERSIONS_OFFSET]);
    let parts = [&entry[ADDRESSES], &entry[PROTOCOL_AND_FLAGS]];
    let mut rule = AppliedRule {
        matches: vec![parts.concat(), vec![inversions >> 2]],
        verdict: entry[target_offset..].into(),
        ..AppliedRule::default()
    };
    let mut rest = &entry[MATCHES_OFFSET..];
    while !rest.is_empty() {
        let extension;
        (extension, rest) = rest.split_at(read_offset(rest, 0));
        let name = extension[EXTENSION_NAME].split(|&it| it == 0).next().unwrap_or_default();
        apply_extension(&mut rule, (name, &extension[EXTENSION_DATA_OFFSET..]), identities, index);
    }
    for direction in [0, 1] {
        let [pattern, mask] =
            [NAMES_OFFSET, MASKS_OFFSET].map(|it| &entry[it + direction * IFNAMSIZ..][..IFNAMSIZ]);
        if mask[0] != 0 {
            let results = identities.each_ref().map(|Identity { name, .. }| {
                let is_equal = (0..IFNAMSIZ).all(|it| (name[it] ^ pattern[it]) & mask[it] == 0);
                is_equal != (inversions >> direction & 1 == 1)
            });
            rule.interface_tests.push((direction == 0, results[index]));
            rule.matches.extend((results[0] == results[1]).then(|| pattern.into()));
        }
    }
    rule
}

fn read_entries(table_name: &str) -> io::Result<Vec<u8>> {
    let socket = Socket::new(Domain::IPV4, Type::RAW, Some(Protocol::from(libc::IPPROTO_RAW)))?;
    let get_option = |option, request: &[u8], size| {
        let mut buffer = request.to_vec();
        buffer.resize(size, 0);
        let (pointer, mut length) = (buffer.as_mut_ptr().cast(), size as libc::socklen_t);
        // SAFETY: `buffer` has `length` bytes.
        let result = unsafe {
            libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_IP, option, pointer, &mut length)
        };
        nix::errno::Errno::result(result).map(|_| buffer)
    };
    let info = get_option(IPT_SO_GET_INFO, table_name.as_bytes(), INFO_BYTES)?;
    let size_bytes = *info.last_chunk().expect("the length is INFO_BYTES");
    let request = [&info[..TABLE_NAME_BYTES], &size_bytes].concat();
    let size = ENTRIES_OFFSET + u32::from_ne_bytes(size_bytes) as usize;
    Ok(get_option(IPT_SO_GET_ENTRIES, &request, size)?.split_off(ENTRIES_OFFSET))
}
