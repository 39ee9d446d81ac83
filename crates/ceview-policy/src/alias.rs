//! Resolves the names in rules and tests, using `groups`, `hosts`, `ipsets` and `tagOwners`.

mod ip_sets;

use std::ops::Range;
use std::sync::Arc;

use ceview_model::Selector;
use foldhash::{HashMap, HashSet};
use jsonc_parser::ast::{ObjectProp, StringLit, Value};
use jsonc_parser::common::Ranged;
use smallvec::{SmallVec, smallvec};
use smol_str::SmolStr;

use crate::address::{Literal, is_address_like, is_ipv6, parse_networks};
use crate::error::{Diagnostic, Diagnostics, Result};
use crate::limits::MAX_SELECTOR_COUNT;
use crate::names::quote;
use crate::names::{normalize_name, validate_name, validate_tag, validate_user};
use crate::syntax::{read_list, read_map, read_string};

pub type Selectors = SmallVec<[Selector; 2]>;

const AUTOGROUPS: [&str; 3] = ["autogroup:member", "autogroup:tagged", "autogroup:self"];
const PREFIXES: [&str; 6] = ["tag", "site", "group", "autogroup", "ipset", "host"];

/// What the names of a policy refer to outside of it.
#[derive(Clone, Debug, Default)]
pub struct References {
    /// In text order.
    pub literals: Vec<Literal>,
    /// Each use of a node name, with its offset, in text order.
    pub node_names: Vec<(SmolStr, usize)>,
    pub names: Arc<Names>,
    /// The selectors produced, which bounds the work for entries that yield no rule.
    pub selector_count: usize,
    /// The bytes and the name of each entry of `hosts`, `ipsets` and the like.
    pub definitions: Vec<(Range<usize>, SmolStr)>,
}

/// What the definitions of a policy stand for.
#[derive(Clone, Debug, Default)]
pub struct Names {
    groups: HashMap<SmolStr, Selectors>,
    pub hosts: HashMap<SmolStr, Selectors>,
    ip_sets: HashMap<SmolStr, Selectors>,
    /// The `ip_sets` that include `autogroup:internet`, which adds nothing to their selectors.
    internet_sets: HashSet<SmolStr>,
    /// `None` without a `tagOwners` section, in which case every tag is valid.
    declared_tags: Option<HashMap<SmolStr, ()>>,
}

#[derive(Default)]
pub struct Resolver {
    pub diagnostics: Diagnostics,
    names: Arc<Names>,
    references: References,
}

impl Resolver {
    pub fn new(
        [groups, hosts, ip_sets, tag_owners]: [Option<&Value<'_>>; 4],
        diagnostics: Diagnostics,
    ) -> Self {
        let mut resolver = Self { diagnostics, ..Self::default() };
        resolver.edit_names().groups = resolver.read_definitions(groups, Self::read_group);
        resolver.edit_names().hosts = resolver.read_definitions(hosts, Self::read_host);
        resolver.read_ip_sets(ip_sets);
        resolver.edit_names().declared_tags =
            tag_owners.map(|_| resolver.read_definitions(tag_owners, Self::read_tag_owners));
        resolver
    }

    /// Returns a resolver for further entries of the policy that defines `names`.
    pub fn from_names(names: Arc<Names>) -> Self {
        Self { names, ..Self::default() }
    }

    fn edit_names(&mut self) -> &mut Names {
        Arc::make_mut(&mut self.names)
    }

    pub fn finish(mut self) -> (References, Diagnostics) {
        self.references.literals.sort_unstable_by_key(|literal| literal.span.start);
        self.references.node_names.sort_by_key(|&(_, offset)| offset);
        self.references.names = self.names;
        (self.references, self.diagnostics)
    }

    /// Calls `read_element` for each element of `list`, and records every error.
    pub fn read_each<'a, 't>(
        &mut self,
        list: Option<&'a Value<'t>>,
        mut read_element: impl FnMut(&mut Self, &'a Value<'t>) -> Result<()>,
    ) {
        for element in self.diagnostics.record(read_list(list)).unwrap_or_default() {
            if self.diagnostics.is_stopped() {
                return;
            }
            let result = read_element(self, element);
            self.diagnostics.record(result);
        }
    }

    /// Returns the selectors of `alias`, which is a prefix of `string`.
    pub fn resolve(&mut self, alias: &str, string: &StringLit<'_>) -> Result<Selectors> {
        let offset = string.start();
        let to_diagnostic = |message| Diagnostic::new(offset, message);
        let name = normalize_name(alias);
        let selectors = match name.split_once(':') {
            Some(("tag", _)) => smallvec![self.resolve_tag(&name, offset)?],
            Some(("site", site)) => {
                crate::names::validate_site(site).map_err(to_diagnostic)?;
                self.diagnostics.has_site_syntax = true;
                smallvec![Selector::Site(site.into())]
            }
            Some(("group", _)) => {
                get_definition(&name, "groups", &self.names.groups, offset)?.clone()
            }
            Some(("ipset", _)) => {
                get_definition(&name, "ipsets", &self.names.ip_sets, offset)?.clone()
            }
            Some(("host", host)) => {
                get_definition(host, "hosts", &self.names.hosts, offset)?.clone()
            }
            Some(("autogroup", _)) => self.resolve_autogroup(&name, offset)?,
            None if name == "*" => smallvec![Selector::Any],
            None if name.contains('@') => {
                validate_user(&name).map_err(to_diagnostic)?;
                smallvec![Selector::User(name.into())]
            }
            None if self.names.hosts.contains_key(&*name) => self.names.hosts[&*name].clone(),
            _ if is_address_like(&name) => {
                self.resolve_addresses("", alias, &string.value[alias.len()..], string)?
            }
            Some((prefix, _)) => {
                let message = format!("unknown selector {}", quote(alias));
                return Err(to_diagnostic(message)
                    .with_help(format!(
                        "the prefixes are {}; only the \"dst\" of an \"acls\" entry and of a test \
                         takes a port",
                        PREFIXES.join(", ")
                    ))
                    .with_suggestion(prefix, PREFIXES));
            }
            None => {
                let hosts = self.names.hosts.keys().map(SmolStr::as_str);
                validate_name(&name)
                    .map_err(|message| to_diagnostic(message).with_suggestion(&name, hosts))?;
                let name = SmolStr::from(name);
                self.references.node_names.push((name.clone(), offset));
                smallvec![Selector::Node(name)]
            }
        };
        self.count_selectors(selectors.len(), offset)?;
        Ok(selectors)
    }

    /// Like [`Self::resolve`], for the destination of a rule.
    pub fn resolve_destination(
        &mut self,
        alias: &str,
        string: &StringLit<'_>,
    ) -> Result<Selectors> {
        if normalize_name(alias) == "autogroup:danger-all" {
            let error = Diagnostic::new(string.start(), "autogroup:danger-all is only a source");
            self.diagnostics.add_widening(error.with_help("to open every node, write *"));
        }
        self.resolve(alias, string)
    }

    fn count_selectors(&mut self, added_count: usize, offset: usize) -> Result<()> {
        self.references.selector_count += added_count;
        if self.references.selector_count <= MAX_SELECTOR_COUNT {
            return Ok(());
        }
        let message = format!("the policy expands to over {MAX_SELECTOR_COUNT} selectors");
        Err(Diagnostic::new(offset, message)
            .with_help("each user of a group and each CIDR block of a range counts; use tags")
            .into_fatal())
    }

    fn resolve_tag(&self, tag: &str, offset: usize) -> Result<Selector> {
        validate_tag(tag).map_err(|message| Diagnostic::new(offset, message))?;
        if let Some(tags) = &self.names.declared_tags {
            get_definition(tag, "tagOwners", tags, offset)?;
        }
        Ok(Selector::Tag(tag.into()))
    }

    fn resolve_autogroup(&mut self, name: &str, offset: usize) -> Result<Selectors> {
        let reason = match &name["autogroup:".len()..] {
            "member" | "members" => return Ok(smallvec![Selector::Member]),
            "tagged" => return Ok(smallvec![Selector::Tagged]),
            "self" => return Ok(smallvec![Selector::SameUser]),
            "danger-all" => return Ok(smallvec![Selector::Any]),
            "internet" => "there are no exit nodes",
            "shared" => "nodes are not shared between meshes",
            "owner" | "admin" | "it-admin" | "network-admin" | "billing-admin" | "auditor" => {
                "users have no roles; list those users in a group"
            }
            _ => {
                return Err(Diagnostic::new(offset, format!("unknown autogroup {}", quote(name)))
                    .with_help(format!("expected one of {}", AUTOGROUPS.join(", ")))
                    .with_suggestion(name, AUTOGROUPS));
            }
        };
        let message = format!("{name} selects no node, because {reason}");
        self.diagnostics.add_ineffective_part(offset, message);
        Ok(Selectors::new())
    }

    /// Resolves the literal `text`, which `string` holds between `prefix` and `suffix`.
    fn resolve_addresses(
        &mut self,
        prefix: &'static str,
        text: &str,
        suffix: &str,
        string: &StringLit<'_>,
    ) -> Result<Selectors> {
        let span = string.start()..string.end();
        if is_ipv6(text) {
            let message = "IPv6 addresses select no node, because the overlay is IPv4";
            self.diagnostics.add_ineffective_part(span.start, message);
            return Ok(Selectors::new());
        }
        let networks =
            parse_networks(text.trim()).map_err(|message| Diagnostic::new(span.start, message))?;
        let selectors = networks.iter().copied().map(Selector::Network).collect();
        let suffix = suffix.split_whitespace().collect();
        self.references.literals.push(Literal { span, prefix, suffix, networks });
        Ok(selectors)
    }

    /// Lists the entries of a section that maps names to definitions, without repeated names.
    fn list_definitions<'a, 't>(
        &mut self,
        section: Option<&'a Value<'t>>,
    ) -> Vec<(SmolStr, &'a ObjectProp<'t>)> {
        let (mut names, mut entries) = (HashSet::default(), Vec::new());
        for entry in self.diagnostics.record(read_map(section)).unwrap_or_default() {
            let name = SmolStr::from(normalize_name(entry.name.as_str()));
            if names.insert(name.clone()) {
                self.references.definitions.push((entry.start()..entry.end(), name.clone()));
                entries.push((name, entry));
                continue;
            }
            let error =
                Diagnostic::new(entry.start(), format!("{} is defined twice", quote(&name)));
            self.diagnostics.add_error(error.with_help("merge or rename the definitions"));
        }
        entries
    }

    /// An invalid definition counts as empty, so that its uses cause no further errors.
    fn read_definitions<T: Default>(
        &mut self,
        section: Option<&Value<'_>>,
        read_definition: fn(&mut Self, &str, &ObjectProp<'_>) -> Result<T>,
    ) -> HashMap<SmolStr, T> {
        let mut definitions = HashMap::default();
        for (name, entry) in self.list_definitions(section) {
            if self.diagnostics.is_stopped() {
                break;
            }
            let result = read_definition(self, &name, entry);
            definitions.insert(name, self.diagnostics.record(result).unwrap_or_default());
        }
        definitions
    }

    fn read_host(&mut self, name: &str, entry: &ObjectProp<'_>) -> Result<Selectors> {
        if name.is_empty() || name.contains([':', '@', '*']) || is_address_like(name) {
            let message = format!("invalid host name {}", quote(name));
            return Err(Diagnostic::new(entry.start(), message)
                .with_help("a host name is not an address, and contains no :, @ or *"));
        }
        let string = read_string(&entry.value)?;
        let selectors = self.resolve_addresses("", &string.value, "", string)?;
        self.count_selectors(selectors.len(), entry.start())?;
        Ok(selectors)
    }

    fn read_group(&mut self, name: &str, entry: &ObjectProp<'_>) -> Result<Selectors> {
        if !name.starts_with("group:") {
            let message = format!("invalid group name {}", quote(name));
            return Err(
                Diagnostic::new(entry.start(), message).with_help("start it with \"group:\"")
            );
        }
        let mut members = Selectors::new();
        self.read_each(Some(&entry.value), |_, member| {
            let string = read_string(member)?;
            let user = normalize_name(&string.value);
            validate_user(&user).map_err(|message| {
                Diagnostic::new(string.start(), message).with_help("a group contains only users")
            })?;
            members.push(Selector::User(user.into()));
            Ok(())
        });
        self.count_selectors(members.len(), entry.start())?;
        Ok(members)
    }

    /// Validates a declaration. The owners have no effect, because tokens and operators assign tags.
    fn read_tag_owners(&mut self, tag: &str, entry: &ObjectProp<'_>) -> Result<()> {
        self.read_each(Some(&entry.value), |_, owner| read_string(owner).map(drop));
        validate_tag(tag).map_err(|message| Diagnostic::new(entry.start(), message))
    }
}

fn get_definition<'a, T>(
    name: &str,
    section: &str,
    definitions: &'a HashMap<SmolStr, T>,
    offset: usize,
) -> Result<&'a T> {
    definitions.get(name).ok_or_else(|| {
        Diagnostic::new(offset, format!("{} is not defined in {section:?}", quote(name)))
            .with_help(format!("add it to {section:?}"))
            .with_suggestion(name, definitions.keys().map(SmolStr::as_str))
    })
}
