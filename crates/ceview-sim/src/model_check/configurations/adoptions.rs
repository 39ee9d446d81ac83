//! The configurations in which a mesh is adopted (R35).

use ceview_model::Identity;
use ceview_rollout::{Action, ChangeKind, Reservation};

use super::{Budget, Configuration};
use crate::Operation::{self, Abort, Advance, ApproveRetire, Other, ReportLegacyInterface, Revert};
use crate::policy::{format_name, format_tag};

fn build_configuration(name: &'static str, steps: &[Operation], budget: Budget) -> Configuration {
    let script = [&[ReportLegacyInterface(0), ReportLegacyInterface(1)], steps].concat();
    Configuration::new(name, script, budget)
}

pub(super) fn list_configurations() -> Vec<Configuration> {
    let [adopt, stage] = [false, true].map(|is_staged| Other(Action::Adopt { is_staged }));
    let identity = Identity { name: format_name(2), tags: vec![format_tag(0)], user: None };
    let reserve = Other(Action::ImportInventory(vec![Reservation { identity, address: None }]));
    let staged = [stage, Advance(None), Revert(Some(1)), Advance(Some(1)), ApproveRetire];
    let budget = Budget { ticks: 2, ..Budget::default() };
    vec![
        build_configuration("adoption", std::slice::from_ref(&adopt), budget),
        build_configuration("adoption-staged", &staged, budget),
        build_configuration(
            "adoption-abort",
            &[adopt.clone(), Abort(ChangeKind::Adoption)],
            budget,
        ),
        build_configuration(
            "adoption-unenrolled",
            &[reserve, adopt, Other(Action::Remove(format_name(2)))],
            budget,
        ),
    ]
}
