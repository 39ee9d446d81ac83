//! Inventories and address maps in CSV.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::hash::Hash;
use std::net::Ipv4Addr;

use ceview_model::{DeviceLink, Identity, Subject, WireguardKey};
use foldhash::HashMap;
use smol_str::{SmolStr, format_smolstr};

use crate::names::quote;
use crate::names::{
    normalize_name, normalize_site, validate_name, validate_site, validate_tag, validate_user,
};
use crate::table::{Column, CsvError, read_table, write_table};

const NAME: Column =
    Column { headings: &["name", "node", "node name", "hostname"], is_required: true };

const INVENTORY_COLUMNS: [Column; 10] = [
    NAME,
    Column { headings: &["address", "ip", "ip address", "ipv4"], is_required: false },
    Column { headings: &["tags", "tag"], is_required: true },
    Column { headings: &["user"], is_required: false },
    Column { headings: &["export_digest"], is_required: false },
    Column { headings: &["via"], is_required: false },
    Column { headings: &["lan_address", "lan ip"], is_required: false },
    Column { headings: &["wireguard_key"], is_required: false },
    Column { headings: &["new_wireguard_key"], is_required: false },
    Column { headings: &["site"], is_required: false },
];

const ADDRESS_MAP_COLUMNS: [Column; 2] =
    [NAME, Column { headings: &["new_address", "new ip", "new"], is_required: true }];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Inventory {
    /// In file order. Names and addresses are unique.
    pub rows: Vec<InventoryRow>,
    /// If false, the file says nothing about users, and existing nodes keep theirs.
    pub has_user_column: bool,
    /// The same for sites.
    pub has_site_column: bool,
    /// The lines that were read as titles or as parts of quoted cells, and could be rows.
    pub warnings: Vec<CsvError>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct InventoryRow {
    pub identity: Identity,
    pub address: Option<Ipv4Addr>,
    /// Identifies the tags and the user with which the row was exported.
    pub export_digest: Option<String>,
    /// For a device: the selector of its gateways, its link to them, and the next key of a WireGuard client.
    pub device: Option<(SmolStr, DeviceLink, Option<WireguardKey>)>,
}

impl Inventory {
    /// Lists the rows as rules see them. A row without an address gets 0.0.0.0.
    pub fn list_subjects(&self) -> Vec<Subject<'_>> {
        let subjects = self.rows.iter().map(|row| Subject {
            identity: &row.identity,
            address: row.address.unwrap_or(Ipv4Addr::UNSPECIFIED),
        });
        subjects.collect()
    }
}

/// Reads the columns `name`, `address` (optional), `tags`, `user` and `site` (optional), and for devices `via`
/// with `lan_address`, or with `wireguard_key` and `new_wireguard_key` (optional).
pub fn read_inventory(text: &str) -> Result<Inventory, CsvError> {
    let mut rows = Vec::new();
    let (mut name_lines, mut address_lines) = (HashMap::default(), HashMap::default());
    let ([_, _, _, has_user_column, .., has_site_column], warnings) = read_table(
        text,
        &INVENTORY_COLUMNS,
        |line, [name, address, tags, user, digest, via, lan_address, key, new_key, site]| {
            let name = parse_name(name, validate_name)?;
            insert_unique(&mut name_lines, name.clone(), line)?;
            let address = (!address.is_empty()).then(|| parse_address(address)).transpose()?;
            address.map(|address| insert_unique(&mut address_lines, address, line)).transpose()?;
            let user = (!user.is_empty()).then(|| parse_name(user, validate_user)).transpose()?;
            let site = (!site.is_empty()).then(|| normalize_site(site));
            site.as_deref().map(validate_site).transpose().map_err(|cause| {
                format!("{cause}; if the column is only a note, give it another heading")
            })?;
            rows.push(InventoryRow {
                identity: Identity { name, tags: parse_tags(tags)?, user, site },
                address,
                export_digest: (!digest.is_empty()).then(|| digest.into()),
                // Without `via`, a LAN address is only a note about a machine that runs an agent.
                device: ([via, key, new_key] != [""; 3])
                    .then(|| parse_device(via, lan_address, [key, new_key]))
                    .transpose()?,
            });
            Ok(())
        },
    )?;
    Ok(Inventory { rows, has_user_column, has_site_column, warnings })
}

pub fn write_inventory<'a>(subjects: impl IntoIterator<Item = Subject<'a>>) -> String {
    let rows = subjects.into_iter().map(|Subject { identity, address }| {
        let user = identity.user.as_deref().unwrap_or_default();
        [identity.name.to_string(), address.to_string(), identity.tags.join(" "), user.to_owned()]
    });
    write_table(["name", "address", "tags", "user"], rows)
}

/// Reads the columns `name` and `new_address`, and ignores the others.
pub fn read_address_map(text: &str) -> Result<BTreeMap<SmolStr, Ipv4Addr>, CsvError> {
    let mut addresses = BTreeMap::new();
    let (mut name_lines, mut address_lines) = (HashMap::default(), HashMap::default());
    read_table(text, &ADDRESS_MAP_COLUMNS, |line, [name, address]| {
        let (name, address) = (parse_name(name, validate_name)?, parse_address(address)?);
        insert_unique(&mut name_lines, name.clone(), line)?;
        insert_unique(&mut address_lines, address, line)?;
        addresses.insert(name, address);
        Ok(())
    })?;
    // A failed export would otherwise start a renumber in which no node gets its planned address.
    if addresses.is_empty() {
        return Err(CsvError { line: 1, message: "the file has no rows below its header".into() });
    }
    Ok(addresses)
}

/// Formats `(name, old_address, new_address)` rows, which [`read_address_map`] accepts.
pub fn write_address_map<'a>(
    moves: impl IntoIterator<Item = (&'a str, Ipv4Addr, Ipv4Addr)>,
) -> String {
    let rows = moves
        .into_iter()
        .map(|(name, old, new)| [name.to_owned(), old.to_string(), new.to_string()]);
    write_table(["name", "old_address", "new_address"], rows)
}

fn parse_name(cell: &str, validate: fn(&str) -> Result<(), String>) -> Result<SmolStr, String> {
    let name = normalize_name(cell);
    validate(&name)?;
    Ok(name.into())
}

fn parse_address(cell: &str) -> Result<Ipv4Addr, String> {
    cell.strip_suffix("/32").unwrap_or(cell).parse().map_err(|_| {
        format!("invalid address {}: expected an IPv4 address such as 10.10.0.7", quote(cell))
    })
}

fn parse_device(
    via: &str,
    lan_address: &str,
    [key, new_key]: [&str; 2],
) -> Result<(SmolStr, DeviceLink, Option<WireguardKey>), String> {
    // The cell is not quoted, because it may be a private key with a typing error.
    let parse_key = |heading, cell: &str| {
        cell.parse::<WireguardKey>().map_err(|cause| format!("invalid {heading}: {cause}"))
    };
    let link = match (via, lan_address, key) {
        ("", _, "") => return Err("new_wireguard_key needs via and wireguard_key".into()),
        ("", ..) => {
            return Err("wireguard_key needs via, which selects the client's gateways; if the column is only a note, give it another heading".into());
        }
        (_, "", "") => {
            return Err(format!(
                "via {} makes this row a device, which needs a lan_address or a wireguard_key",
                quote(via)
            ));
        }
        (_, _, "") => DeviceLink::Lan(parse_address(lan_address)?),
        (_, "", _) => DeviceLink::Wireguard(parse_key("wireguard_key", key)?),
        _ => return Err("a device has either a lan_address or a wireguard_key".into()),
    };
    let via = parse_name(via, if via.contains(':') { validate_tag } else { validate_name })?;
    let new_key = (!new_key.is_empty()).then(|| parse_key("new_wireguard_key", new_key));
    Ok((via, link, new_key.transpose()?))
}

/// Parses a list of tags, whose `tag:` prefixes are optional.
fn parse_tags(cell: &str) -> Result<Vec<SmolStr>, String> {
    let cell = normalize_name(cell);
    let words = cell.split(|character: char| character.is_whitespace() || ",;".contains(character));
    let parse_tag = |word: &str| {
        let tag = format_smolstr!("tag:{}", word.strip_prefix("tag:").unwrap_or(word));
        validate_tag(&tag).map(|()| tag)
    };
    let mut tags =
        words.filter(|word| !word.is_empty()).map(parse_tag).collect::<Result<Vec<_>, _>>()?;
    tags.sort_unstable();
    tags.dedup();
    Ok(tags)
}

/// Records that `value` is on `line`, unless an earlier line has it.
fn insert_unique<T: Clone + Display + Eq + Hash>(
    lines: &mut HashMap<T, usize>,
    value: T,
    line: usize,
) -> Result<(), String> {
    match lines.insert(value.clone(), line) {
        Some(first_line) => {
            Err(format!("{value} is also on line {first_line}: remove one of them"))
        }
        None => Ok(()),
    }
}
