//! The selectors to which a part may grant access.

use std::sync::Arc;

use ceview_model::{Rule, Selector};

use crate::{AddressPlan, PartName, Refusal, format_examples};

pub(super) const MAX_DESTINATION_COUNT: usize = 1000;

/// Fails if one of `rules` of the part `name` can select a node outside `destinations`. This compares
/// selectors and not nodes, so that no enrollment or retag can take a rule out of bounds.
pub(crate) fn check_destinations<'a>(
    name: &PartName,
    destinations: &[Selector],
    rules: impl IntoIterator<Item = &'a Rule>,
) -> Result<(), Refusal> {
    let mut accepted = foldhash::HashSet::default();
    for rule in rules {
        // Within one site, the destinations are in the site of the sources.
        let site =
            (rule.is_same_site && matches!(rule.source, Selector::Site(_))).then_some(&rule.source);
        if accepted.insert((&rule.destination, site))
            && !destinations
                .iter()
                .any(|it| contains_selector(it, &rule.destination) || Some(it) == site)
        {
            return Err(Refusal::invalid(format!(
                "the rule {rule} is outside part {name}, whose destinations are {}",
                format_examples(destinations.iter(), ", ")
            ))
            .with_help(format!(
                "put it into the part that has {}, or ask an admin for `ceview policy part set {name} --dst ...`",
                rule.destination
            )));
        }
    }
    Ok(())
}

pub(crate) fn contains_selector(outer: &Selector, inner: &Selector) -> bool {
    match (outer, inner) {
        (Selector::Any, _)
        | (Selector::Tagged, Selector::Tag(_))
        | (Selector::Member, Selector::User(_) | Selector::SameUser) => true,
        (Selector::Network(outer), Selector::Network(inner)) => outer.contains(inner),
        _ => outer == inner,
    }
}

/// Returns the `destinations` of the part `name` as they select the same nodes after `plan` (R10).
pub(crate) fn translate_destinations(
    name: &PartName,
    destinations: &[Selector],
    plan: &AddressPlan,
) -> Result<Arc<[Selector]>, Refusal> {
    let translate = |selector: &Selector| match *selector {
        Selector::Network(network) => plan.translate_exactly(network).map(Selector::Network),
        _ => Ok(selector.clone()),
    };
    destinations.iter().map(translate).collect::<Result<_, _>>().map_err(|cause| {
        Refusal::conflict(format!("cannot translate the destinations of part {name}: {cause}"))
            .with_help(format!("select them by tag with `ceview policy part set {name} --dst ...`"))
    })
}
