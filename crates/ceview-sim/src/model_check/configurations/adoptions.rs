//! The configurations in which a mesh is adopted (R35).

use ceview_model::Identity;
use ceview_rollout::{Action, ChangeKind, Reservation};

use super::{Budget, Configuration};
use crate::Operation::{self, Abort, Advance, ApproveRetire, Other, ReportLegacyInterface, Revert};
use crate::policy::{format_name, format_tag};

/// Both nodes are on the old mesh, and have followed `prelude`.
fn build_configuration(
    name: &'static str,
    prelude: &[Operation],
    script: &[Operation],
) -> Configuration {
    let prelude = [&[ReportLegacyInterface(0), ReportLegacyInterface(1)], prelude].concat();
    Configuration { prelude, ..Configuration::new(name, script, Budget::default()) }
}

pub(super) fn list_configurations() -> Vec<Configuration> {
    let [adopt, stage] = [false, true].map(|is_staged| [Other(Action::Adopt { is_staged })]);
    let identity =
        Identity { name: format_name(2), tags: vec![format_tag(0)], user: None, site: None };
    let reserve = Other(Action::ImportInventory(vec![Reservation { identity, address: None }]));
    let staged = [Advance(None), Revert(Some(1)), Advance(Some(1)), ApproveRetire];
    let in_turn = [Advance(Some(0)), Advance(Some(1)), ApproveRetire];
    let aborted = [adopt[0].clone(), Abort(ChangeKind::Adoption)];
    let unenrolled = [adopt[0].clone(), Other(Action::Remove(format_name(2)))];
    vec![
        build_configuration("adoption", &[], &adopt),
        build_configuration("adoption-staged", &stage, &staged),
        build_configuration("adoption-abort", &[], &aborted),
        build_configuration("adoption-unenrolled", &[reserve], &unenrolled),
        Configuration {
            budget: Budget { peering_drops: 1, peering_requests: 1, ..Budget::default() },
            ..build_configuration("adoption-peering", &stage, &in_turn)
        },
    ]
}
