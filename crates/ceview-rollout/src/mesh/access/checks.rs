//! What an access grant has to satisfy: its limits, its part's destinations and the `deny` tests of `main`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use ceview_model::{
    AccessGrant, Capability, ChangeId, Identity, NodeId, Rule, RuleDelta, RuleSet, Selector,
    Subject,
};
use ceview_policy::{Policy, PolicyErrors, TestedNodes, Verdict};

use crate::access::select_nodes;
use crate::events::format_quantity;
use crate::mesh::build_overlap_test;
use crate::node_map::iter_ids;
use crate::parts::contains_selector;
use crate::{
    AccessRequest, Action, Behavior, Mesh, Node, PartName, Refusal, format_duration,
    format_examples,
};

const MIN_DURATION: Duration = Duration::from_secs(1);
const MAX_DURATION: Duration = Duration::from_hours(90 * 24);
const MAX_SERVICE_COUNT: usize = 32;
const MAX_ACTIVE_COUNT: usize = 1000;
/// These bound the work for a warning.
const MAX_COMPARISON_COUNT: usize = 4_000_000;
const MAX_SELECTOR_COUNT: usize = 2048;

impl Mesh {
    /// Runs the `deny` tests of `main` on `request`, and makes it conditional on those tests.
    pub(in crate::mesh) fn prepare_grant(
        &self,
        request: &mut AccessRequest,
    ) -> Result<(), Refusal> {
        self.validate_access_request(request)?;
        let added = RuleSet::from_iter(self.build_grant(request).iter_rules()).as_slice().to_vec();
        let delta = RuleDelta { removed: Vec::new(), added };
        request.basis = Some(self.check_delta_against_main(Some(&delta), false)?);
        Ok(())
    }

    pub(super) fn validate_access_request(&self, request: &AccessRequest) -> Result<(), Refusal> {
        self.common.version.require(Behavior::AccessGrants, "an access grant")?;
        let AccessRequest { source, destination, services, duration, part, .. } = request;
        if !(MIN_DURATION..=MAX_DURATION).contains(duration) {
            let [duration, min, max] = [*duration, MIN_DURATION, MAX_DURATION].map(format_duration);
            return Err(Refusal::invalid(format!(
                "duration={duration} must be between {min} and {max}"
            ))
            .with_help("for longer access, add a rule to the policy"));
        }
        if !(1..=MAX_SERVICE_COUNT).contains(&services.len()) {
            return Err(Refusal::invalid(format!(
                "the grant has {} port ranges, and needs 1 to {MAX_SERVICE_COUNT}",
                services.len()
            )));
        }
        for selector in [source, destination] {
            match selector {
                Selector::Node(name) => drop(self.find_node(name)?),
                Selector::Network(network) => {
                    return Err(Refusal::invalid(format!(
                        "a grant cannot select the CIDR {network}"
                    ))
                    .with_help("give a tag, a user, or the name or address of one node"));
                }
                _ => {}
            }
        }
        if matches!(source, Selector::Node(_)) && source == destination {
            return Err(Refusal::invalid(format!(
                "the source and the destination are both {source}"
            )));
        }
        if self.common.access.active().len() >= MAX_ACTIVE_COUNT {
            return Err(Refusal::conflict(format!(
                "the limit of {MAX_ACTIVE_COUNT} active access grants is reached"
            ))
            .with_help("revoke some, or select their nodes by tag"));
        }
        self.check_part_exists(part)?;
        if !self.is_within_part(destination, part) {
            let destinations = format_examples(self.parts.find(part)?.destinations.iter(), ", ");
            return Err(Refusal::invalid(format!(
                "the destination {destination} is outside part {part}, whose destinations are {destinations}"
            )));
        }
        Ok(())
    }

    /// Returns whether a grant of `part` may have `destination`. A node's name is within the part while
    /// one of the part's destinations selects that node.
    pub fn is_within_part(&self, destination: &Selector, part: &PartName) -> bool {
        self.is_within_part_with(destination, part, &BTreeMap::new())
    }

    /// Like [`Self::is_within_part`], with `identities` in place of the current ones.
    pub(in crate::mesh) fn is_within_part_with(
        &self,
        destination: &Selector,
        part: &PartName,
        identities: &BTreeMap<NodeId, Arc<Identity>>,
    ) -> bool {
        let Some(part) = self.parts.by_name.get(part) else { return part.is_main() };
        let subject = match destination {
            Selector::Node(name) => self.find_node(name).ok().map(|it| it.to_subject(identities)),
            _ => None,
        };
        part.destinations.iter().any(|bound| {
            contains_selector(bound, destination)
                || *bound != Selector::SameUser && subject.is_some_and(|it| bound.matches(it))
        })
    }

    /// Returns the warnings about `request`, or refuses it if no pair of nodes could use it.
    pub fn check_grant_ends(&self, request: &AccessRequest) -> Result<Vec<String>, Refusal> {
        let mut warnings = Vec::new();
        for selector in [&request.source, &request.destination] {
            let nodes = select_nodes(selector, &self.common.members);
            let nodes = iter_ids(&nodes).map(|id| &self.common.members[id]);
            let members = Vec::from_iter(nodes.filter(|node| node.is_member()));
            let obsolete = members.iter().filter(|node| lacks_countdown(node));
            let obsolete = Vec::from_iter(obsolete.map(|node| node.name()));
            if members.is_empty() {
                warnings.push(format!("{selector} selects no enrolled node"));
            } else if !obsolete.is_empty() {
                let message = format!(
                    "the grant has no effect on {} of {selector}, because agents before release 0.6.0 \
                     cannot end it by themselves: {}",
                    format_quantity(obsolete.len(), "node"),
                    format_examples(obsolete.iter(), ", "),
                );
                if obsolete.len() == members.len() {
                    return Err(Refusal::conflict(message)
                        .with_help("upgrade those agents, or add a rule to the policy"));
                }
                warnings.push(message);
            }
            let standbys = members.iter().flat_map(|node| self.iter_agents_of(node.id()).skip(1));
            let standbys =
                BTreeSet::from_iter(standbys.filter(|it| lacks_countdown(it)).map(Node::name));
            if !standbys.is_empty() {
                warnings.push(format!(
                    "the grant ends for devices of {selector} if one of these standby gateways takes over, \
                     because it runs a release before 0.6.0: {}",
                    format_examples(standbys.iter(), ", "),
                ));
            }
        }
        Ok(warnings)
    }

    /// Returns a warning if the prepared `action` is a rule change, or a step of a staged one, that removes
    /// flows which a grant keeps open, or takes a tag, user or site from a node that a grant still selects.
    pub fn check_granted_removals(&self, action: &Action) -> Option<String> {
        self.iter_active_grants().next()?;
        let (delta, retags) = match action {
            Action::ApplyPolicy(request) => {
                (request.edit.as_ref().map(|edit| edit.rules.clone()), &request.retags[..])
            }
            _ => (Some(self.list_stage_steps(action)?.1.pop()?.rules), &[][..]),
        };
        let removed = delta.as_ref().map_or(&[][..], |delta| &delta.removed);
        let causes = [
            ("removed rules", self.list_overlapping_grants(removed)),
            ("retagged nodes", self.list_grants_of_retagged(retags)),
        ];
        let warnings = causes.iter().filter(|(_, ids)| !ids.is_empty()).map(|(cause, ids)| {
            let ids = format_examples(ids.iter(), ", ");
            format!("some flows of the {cause} stay open until these access grants end: {ids}")
        });
        Some(Vec::from_iter(warnings).join("; ")).filter(|text| !text.is_empty())
    }

    /// Lists the grants that allow a flow of `rules`. Past the limits on work, a common port suffices.
    fn list_overlapping_grants(&self, rules: &[Rule]) -> Vec<ChangeId> {
        let mut nodes_by_selector = foldhash::HashMap::default();
        let mut may_share_nodes = |selectors: [&Selector; 2]| {
            for selector in selectors {
                if !nodes_by_selector.contains_key(selector) {
                    if nodes_by_selector.len() == MAX_SELECTOR_COUNT {
                        return true;
                    }
                    let nodes = select_nodes(selector, &self.common.members);
                    nodes_by_selector.insert(selector.clone(), nodes);
                }
            }
            !nodes_by_selector[selectors[0]].is_disjoint(&nodes_by_selector[selectors[1]])
        };
        let is_removed = build_overlap_test(rules.iter().map(|rule| rule.service));
        let mut comparison_count = 0;
        let grants = self.iter_active_grants().map(|record| &record.grant);
        let grants = grants.filter(|grant| grant.services.iter().any(&is_removed));
        let overlapping = grants.filter(|grant| {
            let is_granted = build_overlap_test(grant.services.iter().copied());
            rules.iter().any(|rule| {
                comparison_count += 1;
                comparison_count > MAX_COMPARISON_COUNT
                    || is_granted(&rule.service)
                        && may_share_nodes([&grant.source, &rule.source])
                        && may_share_nodes([&grant.destination, &rule.destination])
            })
        });
        overlapping.map(|grant| grant.id).collect()
    }

    /// Lists the grants that outlast `retags`, and then select a node from which those take a selector.
    fn list_grants_of_retagged(&self, retags: &[Identity]) -> Vec<ChangeId> {
        let identities = BTreeMap::from_iter(self.resolve_retags(retags).unwrap_or_default());
        let mut selectors = foldhash::HashSet::default();
        for &node_id in identities.keys() {
            let node = &self.common.members[node_id];
            let [before, after] = [node.record.as_subject(), node.to_subject(&identities)]
                .map(|subject| subject.list_selectors(0));
            if before.iter().any(|selector| !after.contains(selector)) {
                selectors.extend(after);
            }
        }
        let records = self.iter_active_grants().filter(|it| {
            (selectors.contains(&it.grant.source) || selectors.contains(&it.grant.destination))
                && self.is_within_part_with(&it.grant.destination, &it.part, &identities)
        });
        records.map(|record| record.grant.id).collect()
    }

    /// Returns what `action` changes in [`Self::get_granted_rules`], if it starts or ends a grant.
    pub(in crate::mesh) fn compute_access_delta(&self, action: &Action) -> Option<RuleDelta> {
        let (added, removed_id) = match action {
            Action::GrantAccess(request) => (Some(self.build_grant(request)), None),
            Action::RevokeAccess(id) => (None, Some(*id)),
            _ => return None,
        };
        let kept =
            self.iter_active_grants().map(|it| &*it.grant).filter(|it| Some(it.id) != removed_id);
        let rules = kept.chain(&added).flat_map(AccessGrant::iter_rules).collect();
        Some(self.get_granted_rules().diff(&rules))
    }

    /// Refuses `policy`, a version of the selected part, if that is `main` and an active grant fails one of
    /// its `deny` tests.
    pub(in crate::mesh) fn check_grants_against<'a>(
        &self,
        policy: &Arc<Policy>,
        list_subjects: impl FnOnce() -> Vec<Subject<'a>>,
    ) -> Result<(), Refusal> {
        let subjects = std::cell::LazyCell::new(list_subjects);
        let get_nodes = || TestedNodes::new(&subjects, self.get_range());
        let Err(errors) = self.run_deny_tests(policy, self.get_granted_rules(), get_nodes) else {
            return Ok(());
        };
        let mut grants = self.iter_active_grants().map(|record| &record.grant);
        let cause = grants.find(|grant| {
            self.run_deny_tests(policy, &grant.iter_rules().collect(), get_nodes).is_err()
        });
        let id = cause.map_or("ID".into(), |grant| grant.id.to_string());
        Err(Refusal::invalid(format!("access grant {id} would fail a test: {errors}"))
            .with_help(format!("first end it with `ceview access revoke {id}`")))
    }

    /// Runs the `deny` tests of `policy` on `granted_rules`, if it is a version of `main`.
    pub(in crate::mesh) fn run_deny_tests<'a>(
        &self,
        policy: &Policy,
        granted_rules: &RuleSet,
        get_nodes: impl FnOnce() -> TestedNodes<'a>,
    ) -> Result<(), PolicyErrors> {
        let is_tested = self.get_selected_part().is_main()
            && policy.has_test_of(granted_rules.as_slice(), Verdict::Deny);
        if is_tested {
            policy.run_tests_on(granted_rules, Verdict::Deny, get_nodes())
        } else {
            Ok(())
        }
    }
}

/// Returns whether `node` last connected with an agent that never gets a grant.
pub fn lacks_countdown(node: &Node) -> bool {
    node.is_member()
        && node.release.is_supported()
        && !node.release.capabilities.contains(Capability::AccessGrants)
}
