//! A parsed and compiled policy.

use ceview_model::{Rule, RuleSet, Selector, Subject};
use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::document::Document;
use crate::error::{Diagnostic, Location, PolicyError, quote};
use crate::statement::Statement;
use crate::test_runner::run_assertions;

#[derive(Clone, Debug)]
pub struct Policy {
    text: Box<str>,
    document: Document,
    rules: RuleSet,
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

/// Why a flow is allowed or denied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Explanation {
    /// The first rule in the file that allows the flow.
    Allowed(RuleMatch),
    /// No rule allows the flow. Lists the first rules between the same nodes for other services.
    Denied(Vec<RuleMatch>),
}

impl Policy {
    pub fn parse(text: &str) -> Result<Self, PolicyError> {
        let document = Document::parse(text).map_err(|error| error.locate(text))?;
        let mut rules = Vec::with_capacity(document.rule_count);
        document.statements.iter().flat_map(Statement::expand).for_each(|rule| rules.push(rule));
        Ok(Self { text: text.into(), document, rules: rules.into() })
    }

    pub fn rules(&self) -> &RuleSet {
        &self.rules
    }

    pub fn into_rules(self) -> RuleSet {
        self.rules
    }

    /// Lists the parts of the policy that are accepted and have no effect.
    pub fn warnings(&self) -> Vec<PolicyError> {
        self.document.warnings.iter().map(|warning| warning.clone().locate(&self.text)).collect()
    }

    /// Returns whether [`Self::check`] reads its `subjects`. If not, a caller need not list them.
    pub fn needs_subjects(&self) -> bool {
        !self.document.assertions.is_empty() || !self.document.references.node_names.is_empty()
    }

    /// Verifies that each node name in the policy is one of `subjects`, then runs the `tests`.
    pub fn check(&self, subjects: &[Subject<'_>]) -> Result<CheckReport, PolicyError> {
        let assertions = &self.document.assertions;
        self.validate_node_names(subjects)
            .and_then(|()| run_assertions(assertions, &self.rules, subjects))
            .map_err(|error| error.locate(&self.text))?;
        Ok(CheckReport {
            rule_count: self.rules.as_slice().len(),
            assertion_count: assertions.len(),
        })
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
        let is_same_user =
            source.identity.effective_user() == destination.identity.effective_user();
        let mut related = Vec::new();
        for statement in &self.document.statements {
            let rules = statement.expand().filter(|rule| {
                rule.source.matches(source)
                    && rule.destination.matches(destination)
                    && (is_same_user || rule.destination != Selector::SameUser)
            });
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

    fn validate_node_names(&self, subjects: &[Subject<'_>]) -> Result<(), Diagnostic> {
        let references = &self.document.references;
        if references.node_names.is_empty() {
            return Ok(());
        }
        let known_names = subjects.iter().map(|subject| subject.identity.name.as_str());
        let mut missing: HashSet<&str> =
            references.node_names.iter().map(|(name, _)| name.as_str()).collect();
        known_names.clone().for_each(|name| _ = missing.remove(name));
        let unknown =
            references.node_names.iter().find(|(name, _)| missing.contains(name.as_str()));
        let Some((name, offset)) = unknown else { return Ok(()) };

        let error =
            Diagnostic::new(*offset, format!("{} is neither a node nor a host", quote(name)));
        let tag = format!("tag:{name}");
        if subjects.iter().any(|subject| subject.identity.tags.iter().any(|known| *known == tag)) {
            return Err(error.with_help(format!("did you mean {tag:?}?")));
        }
        let host_names = references.host_names.iter().map(SmolStr::as_str);
        Err(error
            .with_help("enroll or import the node first, or define the name in \"hosts\"")
            .with_suggestion(name, known_names.chain(host_names)))
    }
}
