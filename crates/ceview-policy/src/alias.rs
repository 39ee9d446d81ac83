//! Resolves the names in rules and tests, using the `groups`, `hosts` and `tagOwners` sections.

use std::net::{Ipv4Addr, Ipv6Addr};
use std::ops::Range;

use ceview_model::Selector;
use foldhash::HashMap;
use ipnet::{Ipv4Net, Ipv4Subnets, Ipv6Net};
use jsonc_parser::ast::{ObjectProp, StringLit, Value};
use jsonc_parser::common::Ranged;
use smallvec::SmallVec;
use smol_str::SmolStr;

use crate::error::{Diagnostic, Result, quote};
use crate::names::{normalize_name, validate_name, validate_tag, validate_user};
use crate::syntax::{read_list, read_map, read_string};

pub type Selectors = SmallVec<[Selector; 2]>;

const AUTOGROUPS: [&str; 3] = ["autogroup:member", "autogroup:tagged", "autogroup:self"];

/// An IPv4 address, CIDR or address range in the policy text.
#[derive(Clone, Debug)]
pub struct Literal {
    /// The bytes of the JSON string, quotes included.
    pub span: Range<usize>,
    /// The rest of the string: empty, or a colon and ports.
    pub suffix: SmolStr,
    /// Ascending and adjacent.
    pub networks: SmallVec<[Ipv4Net; 1]>,
}

/// What the names of a policy refer to outside of it.
#[derive(Clone, Debug, Default)]
pub struct References {
    pub literals: Vec<Literal>,
    /// Each use of a node name, with its offset.
    pub node_names: Vec<(SmolStr, usize)>,
    pub host_names: Vec<SmolStr>,
    /// The offset of the first IPv6 literal.
    pub ipv6_offset: Option<usize>,
}

#[derive(Default)]
pub struct Resolver {
    groups: HashMap<SmolStr, Selectors>,
    hosts: HashMap<SmolStr, Selectors>,
    /// `None` without a `tagOwners` section, in which case every tag is valid.
    declared_tags: Option<HashMap<SmolStr, ()>>,
    references: References,
}

impl Resolver {
    pub fn new(
        groups: Option<&Value<'_>>,
        hosts: Option<&Value<'_>>,
        tag_owners: Option<&Value<'_>>,
    ) -> Result<Self> {
        let mut resolver = Self::default();
        resolver.groups = read_definitions(groups, read_group)?;
        resolver.hosts = read_definitions(hosts, |name, entry| resolver.read_host(name, entry))?;
        if tag_owners.is_some() {
            resolver.declared_tags = Some(read_definitions(tag_owners, read_tag_owners)?);
        }
        Ok(resolver)
    }

    pub fn into_references(self) -> References {
        References { host_names: self.hosts.into_keys().collect(), ..self.references }
    }

    /// Appends the selectors of `alias`, which is a prefix of `string`.
    pub fn resolve(
        &mut self,
        alias: &str,
        string: &StringLit<'_>,
        selectors: &mut Selectors,
    ) -> Result<()> {
        let offset = string.start();
        let to_diagnostic = |message| Diagnostic::new(offset, message);
        let name = normalize_name(alias);
        match name.split_once(':').map(|(prefix, _)| prefix) {
            Some("tag") => selectors.push(self.resolve_tag(&name, offset)?),
            Some("group") => selectors.extend(self.resolve_group(&name, offset)?.iter().cloned()),
            Some("autogroup") => selectors.push(resolve_autogroup(&name, offset)?),
            None if name == "*" => selectors.push(Selector::Any),
            None if name.contains('@') => {
                validate_user(&name).map_err(to_diagnostic)?;
                selectors.push(Selector::User(name.into()));
            }
            None if self.hosts.contains_key(&*name) => {
                selectors.extend(self.hosts[&*name].iter().cloned());
            }
            _ if is_address_like(&name) => {
                selectors.extend(self.resolve_addresses(alias, string)?);
            }
            Some(prefix) => {
                let message = format!("unknown selector {}", quote(alias));
                return Err(to_diagnostic(message)
                    .with_help("the prefixes are tag:, group: and autogroup:; only the \"dst\" of an \"acls\" entry and of a test takes a port")
                    .with_suggestion(prefix, ["tag", "group", "autogroup"].into_iter().filter(|known| *known != prefix)));
            }
            None => {
                let hosts = self.hosts.keys().map(SmolStr::as_str);
                validate_name(&name)
                    .map_err(|message| to_diagnostic(message).with_suggestion(&name, hosts))?;
                let name = SmolStr::from(name);
                self.references.node_names.push((name.clone(), offset));
                selectors.push(Selector::Node(name));
            }
        }
        Ok(())
    }

    fn resolve_tag(&self, tag: &str, offset: usize) -> Result<Selector> {
        validate_tag(tag).map_err(|message| Diagnostic::new(offset, message))?;
        match &self.declared_tags {
            Some(tags) if !tags.contains_key(tag) => {
                Err(describe_undefined(tag, "tagOwners", tags, offset))
            }
            _ => Ok(Selector::Tag(tag.into())),
        }
    }

    fn resolve_group(&self, group: &str, offset: usize) -> Result<&Selectors> {
        let members = self.groups.get(group);
        members.ok_or_else(|| describe_undefined(group, "groups", &self.groups, offset))
    }

    fn resolve_addresses(&mut self, text: &str, string: &StringLit<'_>) -> Result<Selectors> {
        let offset = string.start();
        if is_ipv6(text) {
            self.references.ipv6_offset.get_or_insert(offset);
            return Ok(Selectors::new());
        }
        let networks =
            parse_networks(text.trim()).map_err(|message| Diagnostic::new(offset, message))?;
        let selectors = networks.iter().copied().map(Selector::Network).collect();
        let suffix = string.value[text.len()..].split_whitespace().collect();
        self.references.literals.push(Literal { span: offset..string.end(), suffix, networks });
        Ok(selectors)
    }

    fn read_host(&mut self, name: &str, entry: &ObjectProp<'_>) -> Result<Selectors> {
        if name.is_empty() || name.contains([':', '@', '*']) || is_address_like(name) {
            return Err(Diagnostic::new(
                entry.start(),
                format!("invalid host name {}", quote(name)),
            )
            .with_help("a host name is not an address, and contains no :, @ or *"));
        }
        let string = read_string(&entry.value)?;
        self.resolve_addresses(&string.value, string)
    }
}

/// Reads a section that maps names to definitions.
fn read_definitions<T>(
    section: Option<&Value<'_>>,
    mut read_definition: impl FnMut(&str, &ObjectProp<'_>) -> Result<T>,
) -> Result<HashMap<SmolStr, T>> {
    let mut definitions = HashMap::default();
    for entry in read_map(section)? {
        let name = normalize_name(entry.name.as_str());
        if definitions.insert(SmolStr::new(&name), read_definition(&name, entry)?).is_some() {
            return Err(Diagnostic::new(
                entry.start(),
                format!("{} is defined twice", quote(&name)),
            )
            .with_help("merge or rename the definitions"));
        }
    }
    Ok(definitions)
}

fn read_group(name: &str, entry: &ObjectProp<'_>) -> Result<Selectors> {
    if !name.starts_with("group:") {
        return Err(Diagnostic::new(entry.start(), format!("invalid group name {}", quote(name)))
            .with_help("start it with \"group:\""));
    }
    let read_member = |member| {
        let string = read_string(member)?;
        let user = normalize_name(&string.value);
        validate_user(&user).map_err(|message| {
            Diagnostic::new(string.start(), message).with_help("a group contains only users")
        })?;
        Ok(Selector::User(user.into()))
    };
    read_list(Some(&entry.value))?.iter().map(read_member).collect()
}

/// Validates a declaration. The owners have no effect, because tokens and operators assign tags.
fn read_tag_owners(tag: &str, entry: &ObjectProp<'_>) -> Result<()> {
    validate_tag(tag).map_err(|message| Diagnostic::new(entry.start(), message))?;
    read_list(Some(&entry.value))?.iter().try_for_each(|owner| read_string(owner).map(drop))
}

fn resolve_autogroup(name: &str, offset: usize) -> Result<Selector> {
    match name {
        "autogroup:member" | "autogroup:members" => Ok(Selector::Member),
        "autogroup:tagged" => Ok(Selector::Tagged),
        "autogroup:self" => Ok(Selector::SameUser),
        _ => Err(Diagnostic::new(offset, format!("unsupported autogroup {}", quote(name)))
            .with_help(format!("expected one of {}", AUTOGROUPS.join(", ")))
            .with_suggestion(name, AUTOGROUPS)),
    }
}

fn describe_undefined<T>(
    name: &str,
    section: &str,
    definitions: &HashMap<SmolStr, T>,
    offset: usize,
) -> Diagnostic {
    Diagnostic::new(offset, format!("{} is not defined in {section:?}", quote(name)))
        .with_help(format!("add it to {section:?}"))
        .with_suggestion(name, definitions.keys().map(SmolStr::as_str))
}

fn is_address_like(text: &str) -> bool {
    let is_numeric = |byte: u8| byte.is_ascii_digit() || b"./- ".contains(&byte);
    (text.bytes().all(is_numeric) && text.contains('.')) || is_ipv6(text)
}

fn is_ipv6(text: &str) -> bool {
    let text = text.trim().trim_matches(['[', ']']);
    text.contains(':') && (text.parse::<Ipv6Addr>().is_ok() || text.parse::<Ipv6Net>().is_ok())
}

/// Parses an address, a CIDR or an inclusive range `FIRST-LAST`.
fn parse_networks(text: &str) -> std::result::Result<SmallVec<[Ipv4Net; 1]>, String> {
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
