//! Converts the machine lists of other WireGuard meshes to an inventory.
//!
//! A dump has private and preshared keys, so no result, warning or error quotes any of its fields
//! except an address.

mod headscale;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;

use anyhow::{Context, bail, ensure};
use ceview_policy::write_table;
use ipnet::{IpNet, Ipv4Net};

use self::headscale::read_headscale_nodes;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum MeshFormat {
    /// The output of `wg show all dump` on one or more machines
    WgDump,
    /// The output of `headscale nodes list --output json`
    HeadscaleJson,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Conversion {
    /// An inventory with the columns name, address, tags and user.
    pub csv: String,
    pub warnings: Vec<String>,
}

type Row = [String; 4];

pub fn convert_to_inventory(text: &str, format: MeshFormat) -> anyhow::Result<Conversion> {
    let (text, mut warnings) = (text.trim_start_matches('\u{feff}'), Vec::new());
    let rows = match format {
        MeshFormat::WgDump => read_wireguard_dump(text, &mut warnings)?,
        MeshFormat::HeadscaleJson => read_headscale_nodes(text, &mut warnings)?,
    };
    let help = match format {
        MeshFormat::WgDump => {
            "; a spoke's dump has only routes, so use `wg show all dump` of the hub"
        }
        MeshFormat::HeadscaleJson => "",
    };
    ensure!(!rows.is_empty(), "the file has no machine with an IPv4 address{help}");
    Ok(Conversion { csv: write_table(["name", "address", "tags", "user"], rows), warnings })
}

fn is_public_key(field: &str) -> bool {
    field.len() == 44 && field.ends_with('=')
}

/// Returns the first of `hosts` that shares the longest prefix with one of `mesh_addresses`.
fn select_address(hosts: &[Ipv4Net], mesh_addresses: &BTreeSet<Ipv4Addr>) -> Option<Ipv4Addr> {
    hosts.iter().map(Ipv4Net::addr).min_by_key(|&host| {
        let neighbors =
            [mesh_addresses.range(..host).next_back(), mesh_addresses.range(host..).next()];
        let lengths = neighbors
            .into_iter()
            .flatten()
            .map(|it| (it.to_bits() ^ host.to_bits()).leading_zeros());
        Reverse(lengths.max())
    })
}

/// Returns the `hosts`, by key, in the smallest networks that have a host of every peer.
fn list_hosts_of_common_network(hosts: &[(&str, Ipv4Addr)]) -> BTreeSet<Ipv4Addr> {
    let peer_count = BTreeSet::from_iter(hosts.iter().map(|it| it.0)).len();
    let list_hosts = |prefix_length| {
        let to_network = |host| Ipv4Net::new_assert(host, prefix_length).trunc();
        let mut keys = BTreeMap::<_, BTreeSet<_>>::new();
        hosts
            .iter()
            .for_each(|&(key, host)| _ = keys.entry(to_network(host)).or_default().insert(key));
        let addresses = hosts.iter().map(|it| it.1);
        BTreeSet::from_iter(addresses.filter(|&host| keys[&to_network(host)].len() == peer_count))
    };
    (0..=32).rev().map(list_hosts).find(|it| !it.is_empty()).unwrap_or_default()
}

/// A peer's address is one of its allowed IPv4 hosts. A dump has no names, so the address gives one.
fn read_wireguard_dump(text: &str, warnings: &mut Vec<String>) -> anyhow::Result<Vec<Row>> {
    let (mut owners, mut addressed_keys) = (BTreeMap::new(), BTreeSet::new());
    // The keys that may get no address, each with its line and the warning for that case.
    let (mut other_keys, mut interface_names) = (Vec::new(), BTreeSet::new());
    let mut peers = Vec::new();
    for (line, number) in text.lines().zip(1_usize..) {
        let mut fields = Vec::from_iter(line.split_whitespace());
        // A title, a comment or a shell prompt has neither a key nor a placeholder for one.
        if !fields.iter().any(|&it| it == "(none)" || it.len() > 40 && it.contains('=')) {
            continue;
        }
        // Only `wg show all dump` starts each line with the name of the interface.
        if matches!(fields.len(), 5 | 9) {
            interface_names.insert(fields.remove(0));
        }
        let (key, allowed) = match fields[..] {
            [_private_key, key, _port, _mark] if is_public_key(key) || key == "(none)" => {
                other_keys.push((key, number, "the machine that made this dump"));
                continue;
            }
            [key, _preshared_key, _endpoint, allowed, _, _, _, _] if is_public_key(key) => {
                (key, allowed)
            }
            _ => bail!("line {number} is neither an interface nor a peer of `wg show all dump`"),
        };
        let networks = allowed.split(',').filter(|&it| it != "(none)").map(str::parse::<IpNet>);
        let networks = networks.collect::<Result<Vec<_>, _>>();
        let networks =
            networks.with_context(|| format!("line {number} has invalid allowed IPs"))?;
        let (hosts, subnets): (Vec<Ipv4Net>, Vec<_>) = (networks.into_iter())
            .filter_map(
                |network| if let IpNet::V4(network) = network { Some(network) } else { None },
            )
            .partition(|network| network.prefix_len() == network.max_prefix_len());
        peers.push((key, number, hosts, subnets));
    }
    let single_hosts = peers.iter().filter(|(_, _, hosts, _)| hosts.len() == 1);
    let mut mesh_addresses =
        BTreeSet::from_iter(single_hosts.map(|(_, _, hosts, _)| hosts[0].addr()));
    if mesh_addresses.is_empty() {
        let hosts =
            peers.iter().flat_map(|(key, _, hosts, _)| hosts.iter().map(|it| (*key, it.addr())));
        mesh_addresses = list_hosts_of_common_network(&Vec::from_iter(hosts));
    }
    for (key, number, hosts, subnets) in peers {
        let Some(address) = select_address(&hosts, &mesh_addresses) else {
            other_keys.push((key, number, "this peer"));
            continue;
        };
        let (owner, first_number) = *owners.entry(address).or_insert((key, number));
        ensure!(
            owner == key,
            "lines {first_number} and {number} give {address} to different peers"
        );
        addressed_keys.insert(key);
        if let Some(other) = hosts.iter().filter(|it| it.addr() != address).chain(&subnets).next() {
            warnings.push(format!(
                "line {number}: only {address} is imported for this peer, which also routes {other}; \
                 add the hosts behind it as devices"
            ));
        }
    }
    for (key, number, subject) in other_keys {
        if addressed_keys.insert(key) {
            warnings.push(format!(
                "line {number}: no peer line gives {subject} a single IPv4 address; add its row yourself"
            ));
        }
    }
    if interface_names.len() > 1 {
        warnings.push(format!(
            "the file has {} interface names; if those are different meshes, use `wg show NAME dump`",
            interface_names.len()
        ));
    }
    let to_row = |address: Ipv4Addr| {
        let address = address.to_string();
        [format!("wg-{}", address.replace('.', "-")), address, String::new(), String::new()]
    };
    Ok(owners.into_keys().map(to_row).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_key(letter: char) -> String {
        format!("{}=", letter.to_string().repeat(43))
    }

    /// Has the private key `P...` and the preshared key `S...`.
    fn build_dump(prefix: &str, own_key: char, peers: &[(char, &str)]) -> String {
        let [private, preshared] = ['P', 'S'].map(build_key);
        let lines = peers.iter().map(|&(key, allowed)| {
            format!("{prefix}{}\t{preshared}\t(none)\t{allowed}\t0\t0\t0\toff\n", build_key(key))
        });
        format!("{prefix}{private}\t{}\t51820\toff\n", build_key(own_key))
            + &String::from_iter(lines)
    }

    fn list_rows(conversion: &Conversion) -> Vec<&str> {
        ceview_policy::read_inventory(&conversion.csv).unwrap();
        conversion.csv.lines().skip(1).collect()
    }

    #[test]
    fn dump_gives_one_row_for_each_address_however_it_is_saved() {
        let peers = [
            ('b', "fd00::3/128,10.10.0.3/32,192.168.1.0/24"),
            ('a', "10.10.0.2/32"),
            ('c', "(none)"),
        ];
        let dump = build_dump("wg0\t", 'h', &peers);
        let expected = convert_to_inventory(&dump, MeshFormat::WgDump).unwrap();
        assert_eq!(list_rows(&expected), ["wg-10-10-0-2,10.10.0.2,,", "wg-10-10-0-3,10.10.0.3,,"]);
        assert_eq!(expected.warnings.len(), 3, "{:?}", expected.warnings);
        let windows_file = format!("\u{feff}{}\r\n", dump.replace('\n', "\r\n"));
        for text in [build_dump("", 'h', &peers), dump.replace('\t', "   "), windows_file] {
            assert_eq!(convert_to_inventory(&text, MeshFormat::WgDump).unwrap(), expected);
        }
    }

    #[test]
    fn dump_may_have_a_title_and_a_lan_host_before_the_mesh_address() {
        let peers = [('a', "192.168.7.7/32,10.10.0.21/32"), ('b', "10.10.0.2/32")];
        let text = format!("$ wg show wg0 dump\n{}$\n", build_dump("", 'h', &peers));
        let conversion = convert_to_inventory(&text, MeshFormat::WgDump).unwrap();
        assert_eq!(
            list_rows(&conversion),
            ["wg-10-10-0-2,10.10.0.2,,", "wg-10-10-0-21,10.10.0.21,,"]
        );
        assert!(conversion.warnings[0].contains("also routes 192.168.7.7/32"));
        let spoke = build_dump("", 'a', &[('h', "10.10.0.0/16")]);
        let error = convert_to_inventory(&spoke, MeshFormat::WgDump).unwrap_err();
        assert!(error.to_string().ends_with("of the hub"), "{error}");
    }

    #[test]
    fn dumps_of_several_machines_complete_each_other() {
        let text = build_dump("wg0\t", 'a', &[('b', "10.10.0.2/32")])
            + &build_dump("wg0\t", 'b', &[('a', "10.10.0.1/32")]);
        let conversion = convert_to_inventory(&text, MeshFormat::WgDump).unwrap();
        assert_eq!((list_rows(&conversion).len(), conversion.warnings.len()), (2, 0));
        let conflict = text + &build_dump("wg0\t", 'c', &[('d', "10.10.0.1/32")]);
        let error = convert_to_inventory(&conflict, MeshFormat::WgDump).unwrap_err();
        assert_eq!(error.to_string(), "lines 4 and 6 give 10.10.0.1 to different peers");
    }

    #[test]
    fn no_result_has_a_secret_of_a_damaged_dump() {
        let dump = build_dump("wg0\t", 'h', &[('a', "10.10.0.2/32"), ('b', "10.0.0.0/8")]);
        for (index, replacement) in
            (0..dump.len()).flat_map(|index| ["", "\t", "\n", "\""].map(|it| (index, it)))
        {
            let text = [&dump[..index], replacement, &dump[index + 1..]].concat();
            for format in [MeshFormat::WgDump, MeshFormat::HeadscaleJson] {
                let result = format!("{:?}", convert_to_inventory(&text, format));
                assert!(!result.contains("PPPP") && !result.contains("SSSS"), "{result}");
            }
        }
    }

    #[test]
    fn headscale_nodes_keep_their_names_tags_and_users() {
        let nodes = r#"[
            {"id": 1, "name": "DB", "given_name": "db", "ip_addresses": ["fd7a::1", "100.64.0.1"],
             "user": {"name": "ops"}, "forced_tags": ["tag:db"], "valid_tags": ["tag:db", "tag:dc"],
             "invalid_tags": ["tag:admin"], "pre_auth_key": {"key": "secret"}},
            {"name": "laptop", "ip_addresses": ["100.64.0.2"], "user": {"name": "ops"}},
            {"given_name": "desk", "ip_addresses": ["100.64.0.3"], "user": {"name": "x@example.com", "email": "x@example.com"}},
            {"given_name": "hub", "ip_addresses": ["100.64.0.4"], "tags": ["tag:hub"]},
            {"given_name": "v6", "ip_addresses": ["fd7a::5"]}
        ]"#;
        let response = format!(r#"{{"nodes": {nodes}}}"#).replace("given_name", "givenName");
        let expected = [
            "db,100.64.0.1,tag:db tag:dc,",
            "laptop,100.64.0.2,,ops@",
            "desk,100.64.0.3,,x@example.com",
            "hub,100.64.0.4,tag:hub,",
        ];
        for text in [nodes, &response] {
            let conversion = convert_to_inventory(text, MeshFormat::HeadscaleJson).unwrap();
            assert_eq!(list_rows(&conversion), expected);
            assert_eq!(conversion.warnings, [r#"node "v6" has no IPv4 address, and is left out"#]);
        }
        let error = convert_to_inventory("null", MeshFormat::HeadscaleJson).unwrap_err();
        assert_eq!(error.to_string(), "the file has no machine with an IPv4 address");
    }

    #[test]
    fn peers_that_all_have_two_hosts_get_those_of_their_common_network() {
        let peers = [
            ('a', "192.168.7.10/32,10.10.0.2/32"),
            ('b', "192.168.7.11/32,10.10.0.9/32"),
            ('c', "172.16.4.5/32,10.10.3.1/32"),
        ];
        let conversion = convert_to_inventory(&build_dump("", 'h', &peers), MeshFormat::WgDump);
        let conversion = conversion.unwrap();
        assert!(list_rows(&conversion).iter().all(|row| row.contains(",10.10.")), "{conversion:?}");
    }
}
