//! Evaluates rules for a pair of which an agent may lack sites (R36) or access grants (R39).

use ceview_model::{Rule, RuleSet, Service, Subject};

use super::access::lacks_countdown;
use super::sites::has_outdated_agent;
use crate::Node;

/// Returns the first of `ends` whose agent denies the flows of the rules that use sites.
pub fn find_end_without_sites(ends: [&Node; 2]) -> Option<&Node> {
    ends.into_iter().find(|end| has_outdated_agent(end))
}

pub fn is_rule_supported(rule: &Rule, ends: [&Node; 2]) -> bool {
    !rule.uses_sites() || find_end_without_sites(ends).is_none()
}

/// Lists the services that the policy's `rules` open between `ends`, which have the attributes `subjects`.
pub fn list_supported_services(
    rules: &RuleSet,
    ends: [&Node; 2],
    subjects: [Subject<'_>; 2],
) -> Vec<Service> {
    let mut services = Vec::new();
    rules.any_rule(subjects[0], subjects[1], |rule| {
        services.extend(is_rule_supported(rule, ends).then_some(rule.service));
        false
    });
    services
}

/// Like [`list_supported_services`], for the `rules` of access grants.
pub fn list_granted_services(
    rules: &RuleSet,
    ends: [&Node; 2],
    subjects: [Subject<'_>; 2],
) -> Vec<Service> {
    match ends.into_iter().any(lacks_countdown) {
        true => Vec::new(),
        false => rules.list_services(subjects[0], subjects[1]),
    }
}
