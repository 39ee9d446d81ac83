//! Reads the sections of a policy into statements and assertions.

use ceview_model::{Selector, TCP, UDP};
use jsonc_parser::ast::{StringLit, Value};
use jsonc_parser::common::Ranged;

use crate::alias::{References, Resolver, Selectors};
use crate::error::{Diagnostic, Result, quote};
use crate::service::{self, Services};
use crate::statement::Statement;
use crate::syntax::{Schema, parse_hujson, read_list, read_string, require_field};
use crate::test_runner::Assertion;
use crate::{MAX_ASSERTION_COUNT, MAX_RULE_COUNT};

const POLICY: Schema<9> = Schema {
    noun: "section",
    keys: [
        "grants",
        "acls",
        "groups",
        "hosts",
        "tagOwners",
        "tests",
        "ssh",
        "autoApprovers",
        "nodeAttrs",
    ],
    synonyms: &[],
    unsupported: &["postures", "defaultSrcPosture", "ipsets", "sshTests", "derpMap"],
};
/// The index in `POLICY.keys` of the first section that has no effect.
const FIRST_UNUSED_SECTION: usize = 6;

const GRANT: Schema<3> = Schema {
    noun: "grant field",
    keys: ["src", "dst", "ip"],
    synonyms: &[],
    unsupported: &["app", "via", "srcPosture"],
};

const ACL: Schema<4> = Schema {
    noun: "acl field",
    keys: ["action", "src", "dst", "proto"],
    synonyms: &[("users", "src"), ("ports", "dst")],
    unsupported: &["srcPosture"],
};

const TEST: Schema<4> = Schema {
    noun: "test field",
    keys: ["src", "proto", "accept", "deny"],
    synonyms: &[("user", "src"), ("allow", "accept")],
    unsupported: &["srcPostureAttrs"],
};

#[derive(Clone, Debug, Default)]
pub struct Document {
    pub statements: Vec<Statement>,
    /// The number of rules that `statements` expand to, duplicates included.
    pub rule_count: usize,
    pub assertions: Vec<Assertion>,
    pub references: References,
    pub warnings: Vec<Diagnostic>,
}

impl Document {
    pub fn parse(text: &str) -> Result<Self> {
        let root = parse_hujson(text)?;
        let sections = POLICY.read(&root)?;
        let [grants, acls, groups, hosts, tag_owners, tests, ..] = sections;
        let resolver = Resolver::new(groups, hosts, tag_owners)?;
        let mut reader = Reader { resolver, document: Self::default(), selector_count: 0 };
        reader.document.statements.reserve(read_list(grants)?.len() + read_list(acls)?.len());
        read_list(grants)?.iter().try_for_each(|grant| reader.read_grant(grant))?;
        read_list(acls)?.iter().try_for_each(|acl| reader.read_acl(acl))?;
        read_list(tests)?.iter().try_for_each(|test| reader.read_test(test))?;

        let mut document =
            Self { references: reader.resolver.into_references(), ..reader.document };
        let unused = POLICY.keys.iter().zip(sections).skip(FIRST_UNUSED_SECTION);
        document.warnings.extend(unused.filter_map(|(key, section)| {
            let message =
                format!("section {key:?} is unused: it cannot affect traffic between nodes");
            Some(Diagnostic::new(section?.start(), message))
        }));
        document.warnings.extend(document.references.ipv6_offset.map(|offset| {
            Diagnostic::new(offset, "IPv6 addresses select no node, because the overlay is IPv4")
        }));
        if document.rule_count == 0 {
            let message = "the policy has no rules, and denies all traffic";
            document.warnings.push(Diagnostic::new(root.start(), message));
        }
        Ok(document)
    }
}

struct Reader {
    resolver: Resolver,
    document: Document,
    /// The selectors resolved so far, which bounds the work for entries that yield no rule.
    selector_count: usize,
}

impl Reader {
    fn read_grant(&mut self, grant: &Value<'_>) -> Result<()> {
        let [sources, destinations, capabilities] = GRANT.read(grant)?;
        let sources = self.read_aliases(require_field(sources, "src", grant)?)?;
        let destinations = self.read_aliases(require_field(destinations, "dst", grant)?)?;
        let capabilities = require_field(capabilities, "ip", grant)
            .map_err(|error| error.with_help("for every port, write \"ip\": [\"*\"]"))?;
        let mut services = Services::new();
        for capability in read_list(Some(capabilities))? {
            let string = read_string(capability)?;
            service::append_capability(&string.value, &mut services)
                .map_err(|message| Diagnostic::new(string.start(), message))?;
        }
        self.add_statement(Statement { offset: grant.start(), sources, destinations, services })
    }

    fn read_acl(&mut self, acl: &Value<'_>) -> Result<()> {
        let [action, sources, targets, protocol] = ACL.read(acl)?;
        let action = read_string(require_field(action, "action", acl)?)?;
        if !action.value.eq_ignore_ascii_case("accept") {
            let message = format!("invalid action {}: expected \"accept\"", quote(&action.value));
            return Err(Diagnostic::new(action.start(), message)
                .with_help("whatever no rule accepts is denied"));
        }
        let protocol = read_protocol(protocol)?;
        let sources = self.read_aliases(require_field(sources, "src", acl)?)?;
        for target in read_list(Some(require_field(targets, "dst", acl)?))? {
            let string = read_string(target)?;
            let (alias, ports) = split_target(string)?;
            let (mut destinations, mut services) = (Selectors::new(), Services::new());
            service::append_port_list(protocol, ports, &mut services)
                .map_err(|message| describe_invalid_target(string, message))?;
            self.resolve(alias, string, &mut destinations)?;
            if !destinations.is_empty() {
                let sources = sources.clone();
                self.add_statement(Statement {
                    offset: acl.start(),
                    sources,
                    destinations,
                    services,
                })?;
            }
        }
        Ok(())
    }

    fn read_test(&mut self, test: &Value<'_>) -> Result<()> {
        let [source, protocol, accepted, denied] = TEST.read(test)?;
        let source = read_string(require_field(source, "src", test)?)?;
        let sources = self.resolve_test_alias(&source.value, source)?;
        let protocol = read_protocol(protocol)?;
        let protocols = protocol.map_or([TCP, UDP].into(), |protocol| vec![protocol]);
        let (accepted, denied) = (read_list(accepted)?, read_list(denied)?);
        if accepted.is_empty() && denied.is_empty() {
            return Err(Diagnostic::new(test.start(), "the test asserts nothing")
                .with_help("list destinations under \"accept\" or \"deny\""));
        }
        for (index, target) in accepted.iter().chain(denied).enumerate() {
            let string = read_string(target)?;
            let (alias, port) = split_target(string)?;
            let port = service::parse_port(port)
                .map_err(|message| describe_invalid_target(string, message))?;
            let destinations = self.resolve_test_alias(alias, string)?;
            let assertions = &mut self.document.assertions;
            if assertions.len() + sources.len() * destinations.len() > MAX_ASSERTION_COUNT {
                let message = format!("the tests expand to over {MAX_ASSERTION_COUNT} assertions");
                return Err(Diagnostic::new(string.start(), message).with_help("test fewer users"));
            }
            for source in &sources {
                assertions.extend(destinations.iter().map(|destination| Assertion {
                    offset: string.start(),
                    source: source.clone(),
                    destination: destination.clone(),
                    protocols: protocols.as_slice().into(),
                    port: if protocol.is_none_or(service::has_ports) { port } else { 0 },
                    is_allowed: index < accepted.len(),
                }));
            }
        }
        Ok(())
    }

    fn read_aliases(&mut self, list: &Value<'_>) -> Result<Selectors> {
        let mut selectors = Selectors::new();
        for alias in read_list(Some(list))? {
            let string = read_string(alias)?;
            self.resolve(&string.value, string, &mut selectors)?;
        }
        Ok(selectors)
    }

    fn resolve(
        &mut self,
        alias: &str,
        string: &StringLit<'_>,
        output: &mut Selectors,
    ) -> Result<()> {
        let previous_length = output.len();
        self.resolver.resolve(alias, string, output)?;
        self.selector_count += output.len() - previous_length;
        if self.selector_count > 2 * (MAX_RULE_COUNT + MAX_ASSERTION_COUNT) {
            return Err(describe_expansion_limit(string.start()));
        }
        Ok(())
    }

    fn resolve_test_alias(&mut self, alias: &str, string: &StringLit<'_>) -> Result<Selectors> {
        let mut selectors = Selectors::new();
        self.resolve(alias, string, &mut selectors)?;
        let is_testable = |selector: &Selector| match selector {
            Selector::Tag(_) | Selector::User(_) | Selector::Node(_) => true,
            Selector::Network(network) => network.prefix_len() == 32,
            _ => false,
        };
        if selectors.is_empty() || !selectors.iter().all(is_testable) {
            return Err(Diagnostic::new(string.start(), format!("cannot test {}", quote(alias)))
                .with_help(
                    "name a tag, a user, a group with members, a node or one IPv4 address",
                ));
        }
        Ok(selectors)
    }

    fn add_statement(&mut self, mut statement: Statement) -> Result<()> {
        let Statement { offset, sources, destinations, services } = &mut statement;
        services.sort_unstable();
        services.dedup();
        let pair_count = sources.len() * destinations.len();
        let rule_count = pair_count.saturating_mul(services.len());
        self.document.rule_count = self.document.rule_count.saturating_add(rule_count);
        if self.document.rule_count > MAX_RULE_COUNT {
            return Err(describe_expansion_limit(*offset));
        }
        validate_self_references(&statement)?;
        if rule_count > 0 {
            self.document.statements.push(statement);
        }
        Ok(())
    }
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

fn describe_expansion_limit(offset: usize) -> Diagnostic {
    Diagnostic::new(offset, format!("the policy expands to over {MAX_RULE_COUNT} rules"))
        .with_help("each source, destination and port is one rule; use tags and port ranges")
}
