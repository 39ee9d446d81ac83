//! A parsed and compiled policy.

mod compiler;
mod reparse;

use std::sync::{Arc, OnceLock};

use ceview_model::{Rule, RuleSet, Selector, Subject};
use foldhash::{HashMap, HashSet};
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

pub use self::compiler::Compiler;
use crate::address::Literal;
use crate::document::Document;
use crate::error::{Diagnostic, Diagnostics, Location, PolicyError, PolicyErrors};
use crate::names::{normalize_name, quote};
use crate::rewrite::rewrite_literals;
use crate::statement::Statement;
use crate::test_runner::{Assertion, TestedNodes, run_assertions};

#[derive(Clone, Debug)]
pub struct Policy {
    text: Arc<str>,
    /// Without its statements.
    document: Document,
    /// A policy that was parsed as an edit of another reads these at their first use.
    statements: OnceLock<Vec<Statement>>,
    rules: Arc<RuleSet>,
    /// For each rule that the statements yield more than once, the number of repetitions.
    repeat_counts: Arc<HashMap<Rule, usize>>,
}

/// The result of a successful [`Policy::check`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckReport {
    pub rule_count: usize,
    /// The source and destination pairs of `tests`, all of which passed.
    pub assertion_count: usize,
}

/// A rule, with the entry of `grants` or `acls` that produced it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleMatch {
    pub location: Location,
    pub rule: Rule,
}

/// An entry of `grants` or `acls`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PolicyEntry {
    pub line: usize,
    /// The start of its text, on one line.
    pub excerpt: String,
    pub rules: Vec<Rule>,
}

/// What one of the `tests` expects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Accept,
    Deny,
}

/// Why a flow is allowed or denied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Explanation {
    /// The first rule in the file that allows the flow.
    Allowed(RuleMatch),
    /// No rule allows the flow. Lists the first rules between the same nodes for other services.
    Denied(Vec<RuleMatch>),
}

impl Policy {
    pub fn parse(text: &str) -> Result<Self, PolicyErrors> {
        let (document, mut diagnostics) = Document::parse(text);
        diagnostics.refuse_widenings();
        diagnostics.into_result(text)?;
        Ok(Self::from_document(text, document))
    }

    /// Parses a text from the replicated state. It keeps the rules with which it was saved, even if
    /// [`Self::parse`] refuses one of its constructs by now.
    pub fn parse_saved(text: &str) -> Result<Self, PolicyErrors> {
        let (mut document, mut diagnostics) = Document::parse(text);
        document.warnings.append(&mut diagnostics.widenings);
        diagnostics.into_result(text)?;
        Ok(Self::from_document(text, document))
    }

    /// Parses and checks `text`, and reports unknown node names together with the other errors.
    /// `list_subjects` is not called for a valid policy without tests and node names.
    pub fn parse_and_check<'a>(
        text: &str,
        list_subjects: impl FnOnce() -> Vec<Subject<'a>>,
    ) -> Result<Self, PolicyErrors> {
        let (document, mut diagnostics) = Document::parse(text);
        diagnostics.refuse_widenings();
        if diagnostics.get_error_count() > 0 {
            validate_node_names(&document, &list_subjects(), &mut diagnostics);
            return Err(diagnostics.into_errors(text));
        }
        let policy = Self::from_document(text, document);
        if policy.needs_subjects() {
            policy.check(&list_subjects())?;
        }
        Ok(policy)
    }

    fn from_document(text: &str, mut document: Document) -> Self {
        let mut rules = Vec::with_capacity(document.rule_count);
        document.statements.iter().flat_map(Statement::expand).for_each(|rule| rules.push(rule));
        rules.sort();
        let repeated = rules.chunk_by(Rule::eq).filter(|run| run.len() > 1);
        let repeat_counts = Arc::new(repeated.map(|run| (run[0].clone(), run.len() - 1)).collect());
        let statements = std::mem::take(&mut document.statements).into();
        Self {
            text: text.into(),
            document,
            statements,
            rules: Arc::new(rules.into()),
            repeat_counts,
        }
    }

    pub(crate) fn lists(&self) -> &[crate::document::List] {
        &self.document.lists
    }

    fn get_statements(&self) -> &[Statement] {
        self.statements.get_or_init(|| Document::parse(&self.text).0.statements)
    }

    /// Returns the text and the rules, without copying them.
    pub fn share_parts(&self) -> (Arc<str>, Arc<RuleSet>) {
        (self.text.clone(), self.rules.clone())
    }

    /// Returns the name of the part to which the text says that it belongs.
    pub fn get_declared_part(&self) -> Option<&str> {
        self.document.part.as_deref()
    }

    /// Returns whether an entry of `text` selects or compares sites, even one without an effect.
    pub fn has_site_syntax(text: &str) -> bool {
        Document::parse(text).1.has_site_syntax
    }

    pub fn text(&self) -> &str {
        &self.text
    }

    pub fn rules(&self) -> &RuleSet {
        &self.rules
    }

    pub fn into_rules(self) -> RuleSet {
        Arc::unwrap_or_clone(self.rules)
    }

    /// Lists the parts of the policy that are accepted and have no effect.
    pub fn warnings(&self) -> Vec<PolicyError> {
        self.document.warnings.iter().map(|warning| warning.clone().locate(&self.text)).collect()
    }

    /// Warns of each address literal that has no network for which `is_in_mesh` holds.
    pub fn list_foreign_literals(&self, is_in_mesh: impl Fn(Ipv4Net) -> bool) -> Vec<PolicyError> {
        const MAX_WARNING_COUNT: usize = 20;
        let literals = self.document.references.literals.iter();
        let foreign = literals
            .filter(|it| it.prefix != "remove " && !it.networks.iter().copied().any(&is_in_mesh));
        let to_warning = |literal: &Literal| {
            let text = &self.text[literal.span.clone()];
            let message = format!("{text} is outside the mesh's range, so it selects no node");
            Diagnostic::new(literal.span.start, message).locate(&self.text)
        };
        foreign.take(MAX_WARNING_COUNT).map(to_warning).collect()
    }

    /// Returns the selectors of the entry of `hosts` that `name` refers to.
    pub fn find_host(&self, name: &str) -> Option<&[Selector]> {
        let name = normalize_name(name);
        let name = name.strip_prefix("host:").unwrap_or(&name);
        self.document.references.names.hosts.get(name).map(|selectors| &selectors[..])
    }

    /// Returns whether [`Self::check`] reads its `subjects`. If not, a caller need not list them.
    pub fn needs_subjects(&self) -> bool {
        !self.document.assertions.is_empty() || !self.document.references.node_names.is_empty()
    }

    /// Returns whether `subject` is a source or destination of one of the `tests`.
    pub fn has_test_for(&self, subject: Subject<'_>) -> bool {
        let mut assertions = self.document.assertions.iter();
        assertions.any(|it| it.source.matches(subject) || it.destination.matches(subject))
    }

    /// Returns whether a rule or a test names the node `name`.
    pub fn has_node_name(&self, name: &str) -> bool {
        self.document.references.node_names.iter().any(|(it, _)| it == name)
    }

    /// Like [`Self::check_nodes`], for `subjects` whose mesh's range is not known.
    pub fn check(&self, subjects: &[Subject<'_>]) -> Result<CheckReport, PolicyErrors> {
        self.check_nodes(TestedNodes::new(subjects, None))
    }

    /// Verifies that each node name in the policy is one of `nodes`, then runs the `tests`.
    pub fn check_nodes(&self, nodes: TestedNodes<'_>) -> Result<CheckReport, PolicyErrors> {
        self.check_node_names(nodes.subjects)?;
        self.run_tests(nodes)?;
        Ok(CheckReport {
            rule_count: self.rules.as_slice().len(),
            assertion_count: self.document.assertions.len(),
        })
    }

    /// Runs the `tests`, except those with a node name that is not one of `nodes`.
    pub fn run_tests(&self, nodes: TestedNodes<'_>) -> Result<(), PolicyErrors> {
        let mut diagnostics = Diagnostics::default();
        let parts = self.document.ineffective_parts.iter();
        let notes = Vec::from_iter(parts.map(|part| part.clone().locate(&self.text)));
        run_assertions(&self.document.assertions, &self.rules, nodes, &notes, &mut diagnostics);
        diagnostics.into_result(&self.text)
    }

    /// Verifies that each node name in the policy is one of `subjects`.
    pub fn check_node_names(&self, subjects: &[Subject<'_>]) -> Result<(), PolicyErrors> {
        let mut diagnostics = Diagnostics::default();
        validate_node_names(&self.document, subjects, &mut diagnostics);
        diagnostics.into_result(&self.text)
    }

    pub fn has_tests(&self) -> bool {
        !self.document.assertions.is_empty()
    }

    /// Returns whether a test expects `verdict` for a service of one of `rules`.
    pub fn has_test_of(&self, rules: &[Rule], verdict: Verdict) -> bool {
        let services = HashSet::from_iter(rules.iter().map(|rule| rule.service));
        self.iter_assertions(verdict).any(|Assertion { protocols, port, .. }| {
            services.iter().any(|service| protocols.iter().any(|&it| service.contains(it, *port)))
        })
    }

    /// Iterates over the services for which a test expects `verdict`.
    pub fn iter_tested_services(
        &self,
        verdict: Verdict,
    ) -> impl Iterator<Item = ceview_model::Service> {
        self.iter_assertions(verdict).flat_map(Assertion::list_services)
    }

    /// Runs the `tests` that expect `verdict` on `rules`, which need not be the policy's own.
    pub fn run_tests_on(
        &self,
        rules: &RuleSet,
        verdict: Verdict,
        nodes: TestedNodes<'_>,
    ) -> Result<(), PolicyErrors> {
        let mut diagnostics = Diagnostics::default();
        let assertions = Vec::from_iter(self.iter_assertions(verdict).cloned());
        run_assertions(&assertions, rules, nodes, &[], &mut diagnostics);
        diagnostics.into_result(&self.text)
    }

    fn iter_assertions(&self, verdict: Verdict) -> impl Iterator<Item = &Assertion> {
        let assertions = self.document.assertions.iter();
        assertions.filter(move |it| it.is_allowed == (verdict == Verdict::Accept))
    }

    /// Returns the text with each address, CIDR and address range replaced by its translation, or
    /// `None` if none changes. All other bytes are kept.
    ///
    /// `translate` receives an address as a /32, and a range as each of its CIDR blocks. Its error
    /// becomes the message of a [`PolicyError`] at the literal.
    pub fn rewrite_networks(
        &self,
        translate: impl FnMut(Ipv4Net) -> Result<Ipv4Net, String>,
    ) -> Result<Option<String>, PolicyErrors> {
        rewrite_literals(&self.text, &self.document.references.literals, translate)
    }

    /// Lists the entries that expand to at least one rule, in text order.
    pub fn list_entries(&self) -> Vec<PolicyEntry> {
        const MAX_EXCERPT_BYTES: usize = 160;
        let mut statements = Vec::from_iter(self.get_statements());
        statements.sort_by_key(|statement| statement.offset);
        let (mut line, mut counted_length) = (1, 0);
        let entries =
            statements.chunk_by(|first, second| first.offset == second.offset).map(|entry| {
                let Statement { offset, end_offset, .. } = *entry[0];
                line += self.text[std::mem::replace(&mut counted_length, offset)..offset]
                    .matches('\n')
                    .count();
                let mut excerpt =
                    Vec::from_iter(self.text[offset..end_offset].split_whitespace()).join(" ");
                if excerpt.len() > MAX_EXCERPT_BYTES {
                    excerpt = format!(
                        "{}...",
                        &excerpt[..excerpt.floor_char_boundary(MAX_EXCERPT_BYTES)]
                    );
                }
                PolicyEntry {
                    line,
                    excerpt,
                    rules: entry.iter().flat_map(|it| it.expand()).collect(),
                }
            });
        entries.collect()
    }

    /// Explains the verdict on a flow from `source` to `port` on `destination`.
    pub fn explain(
        &self,
        source: Subject<'_>,
        destination: Subject<'_>,
        protocol: u8,
        port: u16,
    ) -> Explanation {
        const MAX_RELATED_RULE_COUNT: usize = 10;

        let mut related = Vec::new();
        for statement in self.get_statements() {
            let rules = statement.expand().filter(|rule| rule.applies_to(source, destination));
            related.extend(rules.map(|rule| (statement.offset, rule)));
        }
        related.sort_by_key(|&(offset, _)| offset);
        let to_match = |(offset, rule): &(usize, Rule)| RuleMatch {
            location: Location::from_offset(&self.text, *offset),
            rule: rule.clone(),
        };
        match related.iter().find(|(_, rule)| rule.service.contains(protocol, port)) {
            Some(deciding) => Explanation::Allowed(to_match(deciding)),
            None => Explanation::Denied(
                related.iter().take(MAX_RELATED_RULE_COUNT).map(to_match).collect(),
            ),
        }
    }
}

/// Reports the first use of each node name that is not one of `subjects`.
fn validate_node_names(
    document: &Document,
    subjects: &[Subject<'_>],
    diagnostics: &mut Diagnostics,
) {
    let references = &document.references;
    if references.node_names.is_empty() {
        return;
    }
    let known_names = subjects.iter().map(|subject| subject.identity.name.as_str());
    let mut missing: HashSet<&str> =
        references.node_names.iter().map(|(name, _)| name.as_str()).collect();
    known_names.clone().for_each(|name| _ = missing.remove(name));
    for (name, offset) in &references.node_names {
        if diagnostics.is_stopped() || !missing.remove(name.as_str()) {
            continue;
        }
        let error =
            Diagnostic::new(*offset, format!("{} is neither a node nor a host", quote(name)));
        let tag = SmolStr::from(format!("tag:{name}"));
        if subjects.iter().any(|subject| subject.identity.tags.contains(&tag)) {
            diagnostics.add_error(error.with_help(format!("did you mean {tag:?}?")));
            continue;
        }
        let host_names = references.names.hosts.keys().map(SmolStr::as_str);
        let error =
            error.with_help("enroll or import the node first, or define the name in \"hosts\"");
        diagnostics.add_error(error.with_suggestion(name, host_names.chain(known_names.clone())));
    }
}
