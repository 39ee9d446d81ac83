//! Reads the sections of a policy into statements and assertions.

use std::ops::Range;
use std::sync::Arc;

use ceview_model::{Selector, TCP, UDP};
use jsonc_parser::ast::{StringLit, Value};
use jsonc_parser::common::Ranged;

use crate::alias::{Names, References, Resolver, Selectors};
use crate::error::{Diagnostic, Diagnostics, Result};
use crate::limits::{MAX_ASSERTION_COUNT, MAX_RULE_COUNT};
use crate::names::quote;
use crate::service::{self, Services};
use crate::sites::PairScope;
use crate::statement::Statement;
use crate::syntax::{Schema, count_separators, parse_hujson, read_list, read_string};
use crate::test_runner::Assertion;

const POLICY: Schema<17> = Schema {
    noun: "section",
    keys: [
        "grants",
        "acls",
        "groups",
        "hosts",
        "ipsets",
        "tagOwners",
        "tests",
        "part",
        "ssh",
        "sshTests",
        "autoApprovers",
        "nodeAttrs",
        "postures",
        "derpMap",
        "disableIPv4",
        "oneCGNATRoute",
        "randomizeClientPort",
    ],
    synonyms: &[],
    unsupported: &["defaultSrcPosture"],
};
/// The index in `POLICY.keys` of the first section that has no effect.
const FIRST_UNUSED_SECTION: usize = 8;

const GRANT: Schema<6> = Schema {
    noun: "grant field",
    keys: ["src", "dst", "ip", "app", "via", "same"],
    synonyms: &[],
    unsupported: &["srcPosture"],
};

const ACL: Schema<5> = Schema {
    noun: "acl field",
    keys: ["action", "src", "dst", "proto", "same"],
    synonyms: &[("users", "src"), ("ports", "dst")],
    unsupported: &["srcPosture"],
};

const TEST: Schema<6> = Schema {
    noun: "test field",
    keys: ["src", "proto", "accept", "deny", "same", "different"],
    synonyms: &[("user", "src"), ("allow", "accept")],
    unsupported: &["srcPostureAttrs"],
};

/// A section whose entries do not depend on each other.
#[derive(Clone, Copy, Debug)]
pub enum ListKind {
    Grants,
    Acls,
    Tests,
}

#[derive(Clone, Debug)]
pub struct List {
    pub kind: ListKind,
    /// The bytes between the brackets.
    pub span: Range<usize>,
    pub entries: Vec<Range<u32>>,
}

#[derive(Clone, Debug, Default)]
pub struct Document {
    /// The value of `part`.
    pub part: Option<Arc<str>>,
    /// The top-level object. Only comments and white space surround it.
    pub root_span: Range<usize>,
    pub lists: Vec<List>,
    /// See [`count_separators`].
    pub separator_count: usize,
    pub statements: Vec<Statement>,
    /// The number of rules that `statements` expand to, duplicates included.
    pub rule_count: usize,
    pub assertions: Vec<Assertion>,
    pub references: References,
    pub warnings: Vec<Diagnostic>,
    /// See [`Diagnostics::ineffective_parts`].
    pub ineffective_parts: Vec<Diagnostic>,
}

impl Document {
    /// Reads as much of `text` as is valid, and returns the errors in the rest.
    pub fn parse(text: &str) -> (Self, Diagnostics) {
        let result = parse_hujson(text).and_then(|root| Self::read(&root));
        let (document, diagnostics) =
            result.unwrap_or_else(|error| (Self::default(), error.into()));
        (Self { separator_count: count_separators(text), ..document }, diagnostics)
    }

    /// The offset of `entries` in the text that [`Self::parse_entries`] parses.
    pub const ENTRIES_OFFSET: usize = 2;

    /// Reads consecutive `entries` of a list. Returns `None` if they cause an error or a warning.
    pub fn parse_entries(entries: &str, kind: ListKind, names: Arc<Names>) -> Option<Self> {
        // The outer array stands for the root object, so that the limit on nesting is the same.
        let text = format!("[[{entries}]]");
        let root = parse_hujson(&text).ok()?;
        let list = root.as_array()?.elements.first().filter(|it| it.end() == text.len() - 1)?;
        let (mut resolver, mut reader) = (Resolver::from_names(names), Reader::default());
        reader.read_list(&mut resolver, kind, Some(list));
        let (references, diagnostics) = resolver.finish();
        let separator_count = count_separators(entries);
        diagnostics.is_empty().then(|| Self { references, separator_count, ..reader.document })
    }

    /// Reads a text that precedes the top-level object or follows it. Returns `None` unless it has only
    /// comments and white space.
    pub fn parse_comments(header: &str, trailer: &str) -> Option<Self> {
        let text = format!("{header}{{}}{trailer}");
        parse_hujson(&text).ok().filter(|root| root.start() == header.len())?;
        let separator_count = count_separators(header) + count_separators(trailer);
        Some(Self { separator_count, ..Self::default() })
    }

    fn read(root: &Value<'_>) -> Result<(Self, Diagnostics)> {
        let mut diagnostics = Diagnostics::default();
        let sections = POLICY.read(root, &mut diagnostics)?;
        let unused = POLICY.keys.iter().zip(sections).skip(FIRST_UNUSED_SECTION);
        for (key, section) in unused.filter_map(|(key, section)| Some((key, section?))) {
            let message =
                format!("section {key:?} is unused: it cannot affect traffic between nodes");
            diagnostics.add_warning(section.start(), message);
        }
        let [grants, acls, groups, hosts, ip_sets, tag_owners, tests, part, ..] = sections;
        let part = part.and_then(|value| diagnostics.record(read_string(value)));
        let part = part.map(|string| string.value.as_ref().into());
        let definitions = [groups, hosts, ip_sets, tag_owners];
        let mut resolver = Resolver::new(definitions, diagnostics);
        let mut reader = Reader::default();
        reader.read_list(&mut resolver, ListKind::Grants, grants);
        reader.read_list(&mut resolver, ListKind::Acls, acls);
        reader.read_list(&mut resolver, ListKind::Tests, tests);

        let (references, mut diagnostics) = resolver.finish();
        if reader.document.rule_count == 0 {
            diagnostics
                .add_warning(root.start(), "the policy has no rules, and denies all traffic");
        }
        let warnings = std::mem::take(&mut diagnostics.warnings);
        let ineffective_parts = std::mem::take(&mut diagnostics.ineffective_parts);
        let document = Self { root_span: root.start()..root.end(), ..reader.document };
        Ok((Self { part, references, warnings, ineffective_parts, ..document }, diagnostics))
    }
}

#[derive(Default)]
struct Reader {
    document: Document,
}

impl Reader {
    fn read_list(&mut self, resolver: &mut Resolver, kind: ListKind, list: Option<&Value<'_>>) {
        if let Some(Value::Array(array)) = list {
            let entries = array.elements.iter().map(|it| it.start() as u32..it.end() as u32);
            let span = array.start() + 1..array.end() - 1;
            self.document.lists.push(List { kind, span, entries: entries.collect() });
            self.document.statements.reserve(array.elements.len());
        }
        resolver.read_each(list, |resolver, entry| match kind {
            ListKind::Grants => self.read_grant(resolver, entry),
            ListKind::Acls => self.read_acl(resolver, entry),
            ListKind::Tests => self.read_test(resolver, entry),
        });
    }

    fn read_grant(&mut self, resolver: &mut Resolver, grant: &Value<'_>) -> Result<()> {
        let [sources, destinations, capabilities, application, routers, same] =
            read_entry(&GRANT, &[&["src"], &["dst"], &["ip", "app"]], grant, resolver)?;
        let sources = read_aliases(resolver, sources, Resolver::resolve);
        let destinations = read_aliases(resolver, destinations, Resolver::resolve_destination);
        let is_same_site = read_site_key(resolver, same);
        let mut services = Services::new();
        resolver.read_each(capabilities, |_, capability| {
            let string = read_string(capability)?;
            service::append_capability(&string.value, &mut services)
                .map_err(|message| Diagnostic::new(string.start(), message))
        });
        if let Some(application) = application {
            let message = "grant field \"app\" is unused: it cannot affect traffic between nodes";
            resolver.diagnostics.add_warning(application.start(), message);
        }
        if let Some(router) = read_list(routers)?.first() {
            let message = "a grant with \"via\" allows nothing, because nodes route no subnets";
            resolver.diagnostics.add_ineffective_part(router.start(), message);
            return Ok(());
        }
        self.add_statement(Statement {
            offset: grant.start(),
            end_offset: grant.end(),
            sources,
            destinations,
            services,
            is_same_site,
        })
    }

    fn read_acl(&mut self, resolver: &mut Resolver, acl: &Value<'_>) -> Result<()> {
        let [action, sources, targets, protocol, same] =
            read_entry(&ACL, &[&["action"], &["src"], &["dst"]], acl, resolver)?;
        resolver.diagnostics.record(action.map_or(Ok(()), validate_action));
        let protocol = resolver.diagnostics.record(read_protocol(protocol)).flatten();
        let sources = read_aliases(resolver, sources, Resolver::resolve);
        let is_same_site = read_site_key(resolver, same);
        resolver.read_each(targets, |resolver, target| {
            let string = read_string(target)?;
            let (alias, ports) = split_target(string)?;
            let mut services = Services::new();
            service::append_port_list(protocol, ports, &mut services)
                .map_err(|message| describe_invalid_target(string, message))?;
            let destinations = resolver.resolve_destination(alias, string)?;
            if destinations.is_empty() {
                return Ok(());
            }
            let sources = sources.clone();
            self.add_statement(Statement {
                offset: acl.start(),
                end_offset: acl.end(),
                sources,
                destinations,
                services,
                is_same_site,
            })
        });
        Ok(())
    }

    fn read_test(&mut self, resolver: &mut Resolver, test: &Value<'_>) -> Result<()> {
        let error_count = resolver.diagnostics.get_error_count();
        let [source, protocol, accepted, denied, same, different] =
            read_entry(&TEST, &[&["src"]], test, resolver)?;
        let scope = match [same, different].map(|value| read_site_key(resolver, value)) {
            [false, false] => PairScope::All,
            [true, false] => PairScope::SameSite,
            [false, true] => PairScope::DifferentSites,
            [true, true] => {
                return Err(Diagnostic::new(
                    test.start(),
                    "the test has both \"same\" and \"different\"",
                )
                .with_help("write one test for each"));
            }
        };
        let sources = source.map_or(Ok(Selectors::new()), |source| {
            read_string(source)
                .and_then(|string| resolve_test_alias(resolver, &string.value, string))
        });
        let sources = resolver.diagnostics.record(sources).unwrap_or_default();
        let protocol = resolver.diagnostics.record(read_protocol(protocol)).flatten();
        let protocols = protocol.map_or([TCP, UDP].into(), |protocol| vec![protocol]);
        let assertions = &mut self.document.assertions;
        let assertion_count = assertions.len();
        for (targets, is_allowed) in [(accepted, true), (denied, false)] {
            resolver.read_each(targets, |resolver, target| {
                let string = read_string(target)?;
                let (alias, port) = split_target(string)?;
                let port = service::parse_port(port)
                    .map_err(|message| describe_invalid_target(string, message))?;
                let destinations = resolve_test_alias(resolver, alias, string)?;
                if assertions.len() + sources.len() * destinations.len() > MAX_ASSERTION_COUNT {
                    let message =
                        format!("the tests expand to over {MAX_ASSERTION_COUNT} assertions");
                    let error = Diagnostic::new(string.start(), message);
                    return Err(error.with_help("test fewer users").into_fatal());
                }
                for source in &sources {
                    assertions.extend(destinations.iter().map(|destination| Assertion {
                        offset: string.start(),
                        source: source.clone(),
                        destination: destination.clone(),
                        protocols: protocols.as_slice().into(),
                        port: if protocol.is_none_or(service::has_ports) { port } else { 0 },
                        is_allowed,
                        scope,
                    }));
                }
                Ok(())
            });
        }
        if (assertions.len(), resolver.diagnostics.get_error_count())
            == (assertion_count, error_count)
        {
            return Err(Diagnostic::new(test.start(), "the test asserts nothing")
                .with_help("list destinations under \"accept\" or \"deny\""));
        }
        Ok(())
    }

    fn add_statement(&mut self, mut statement: Statement) -> Result<()> {
        let Statement { offset, sources, destinations, services, .. } = &mut statement;
        services.sort_unstable();
        services.dedup();
        let pair_count = sources.len() * destinations.len();
        let rule_count = pair_count.saturating_mul(services.len());
        self.document.rule_count = self.document.rule_count.saturating_add(rule_count);
        if self.document.rule_count > MAX_RULE_COUNT {
            let message = format!("the policy expands to over {MAX_RULE_COUNT} rules");
            return Err(Diagnostic::new(*offset, message)
                .with_help(
                    "each source, destination and port is one rule; use tags and port ranges",
                )
                .into_fatal());
        }
        validate_self_references(&statement)?;
        if rule_count > 0 {
            self.document.statements.push(statement);
        }
        Ok(())
    }
}

/// Reads the fields of `entry`, which must have one key of each list in `required_keys`.
fn read_entry<'a, 't, const N: usize>(
    schema: &Schema<N>,
    required_keys: &[&[&str]],
    entry: &'a Value<'t>,
    resolver: &mut Resolver,
) -> Result<[Option<&'a Value<'t>>; N]> {
    let diagnostics = &mut resolver.diagnostics;
    let error_count = diagnostics.get_error_count();
    let values = schema.read(entry, diagnostics)?;
    // A misspelled key is not reported a second time as a missing one.
    if diagnostics.get_error_count() > error_count {
        return Ok(values);
    }
    for keys in required_keys {
        if !schema.keys.iter().zip(values).any(|(key, value)| value.is_some() && keys.contains(key))
        {
            let error = Diagnostic::new(entry.start(), format!("missing field {:?}", keys[0]));
            diagnostics.add_error(match keys[0] {
                "ip" => error.with_help("for every port, write \"ip\": [\"*\"]"),
                _ => error,
            });
        }
    }
    Ok(values)
}

fn read_aliases(
    resolver: &mut Resolver,
    list: Option<&Value<'_>>,
    resolve: fn(&mut Resolver, &str, &StringLit<'_>) -> Result<Selectors>,
) -> Selectors {
    let mut selectors = Selectors::new();
    resolver.read_each(list, |resolver, alias| {
        let string = read_string(alias)?;
        selectors.extend(resolve(resolver, &string.value, string)?);
        Ok(())
    });
    selectors
}

fn resolve_test_alias(
    resolver: &mut Resolver,
    alias: &str,
    string: &StringLit<'_>,
) -> Result<Selectors> {
    let selectors = resolver.resolve(alias, string)?;
    let is_testable = |selector: &Selector| match selector {
        Selector::Tag(_) | Selector::Site(_) | Selector::User(_) | Selector::Node(_) => true,
        Selector::Network(network) => network.prefix_len() == 32,
        _ => false,
    };
    if selectors.is_empty() || !selectors.iter().all(is_testable) {
        return Err(Diagnostic::new(string.start(), format!("cannot test {}", quote(alias)))
            .with_help(
                "name a tag, a site, a user, a group with members, a node or one IPv4 address",
            ));
    }
    Ok(selectors)
}

/// Returns whether an entry has the field `same` or `different`, whose only valid `value` is `"site"`.
fn read_site_key(resolver: &mut Resolver, value: Option<&Value<'_>>) -> bool {
    let validate = |value| {
        let string = read_string(value)?;
        if string.value.trim().eq_ignore_ascii_case("site") {
            return Ok(());
        }
        let message = format!("cannot compare {}: expected \"site\"", quote(&string.value));
        Err(Diagnostic::new(string.start(), message)
            .with_help("to select one site, write \"site:NAME\" in \"src\" or \"dst\""))
    };
    resolver.diagnostics.has_site_syntax |= value.is_some();
    value.map(|value| resolver.diagnostics.record(validate(value))).is_some()
}

fn validate_action(action: &Value<'_>) -> Result<()> {
    let action = read_string(action)?;
    if action.value.trim().eq_ignore_ascii_case("accept") {
        return Ok(());
    }
    let message = format!("invalid action {}: expected \"accept\"", quote(&action.value));
    Err(Diagnostic::new(action.start(), message).with_help("whatever no rule accepts is denied"))
}

fn validate_self_references(statement: &Statement) -> Result<()> {
    let Statement { offset, sources, destinations, .. } = statement;
    if sources.contains(&Selector::SameUser) {
        return Err(Diagnostic::new(*offset, "autogroup:self cannot be a source")
            .with_help("write autogroup:member in \"src\" and autogroup:self in \"dst\""));
    }
    if !destinations.contains(&Selector::SameUser) {
        return Ok(());
    }
    let has_user =
        |source: &&_| matches!(source, Selector::Any | Selector::Member | Selector::User(_));
    sources.iter().find(|source| !has_user(source)).map_or(Ok(()), |source| {
        let message = format!("source {source} names no user, so it cannot reach autogroup:self");
        Err(Diagnostic::new(*offset, message).with_help("use users, groups or autogroup:member"))
    })
}

fn read_protocol(value: Option<&Value<'_>>) -> Result<Option<u8>> {
    let Some(value) = value else { return Ok(None) };
    let text = match value {
        Value::NumberLit(number) => number.value,
        _ => &read_string(value)?.value,
    };
    let protocol = (!text.is_empty()).then(|| service::parse_protocol(text)).transpose();
    protocol.map_err(|message| Diagnostic::new(value.start(), message))
}

fn split_target<'a>(string: &'a StringLit<'_>) -> Result<(&'a str, &'a str)> {
    let parts = string.value.rsplit_once(':');
    parts.ok_or_else(|| describe_invalid_target(string, "missing port".into()))
}

fn describe_invalid_target(string: &StringLit<'_>, message: String) -> Diagnostic {
    Diagnostic::new(string.start(), format!("destination {}: {message}", quote(&string.value)))
        .with_help("a destination ends with a colon and its port, as in \"tag:server:443\"")
}
