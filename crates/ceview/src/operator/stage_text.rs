//! Says how far a staged or unconfirmed rule change is, and what advancing it would end.

use ceview_api::{Change, Client, NodeSelection, Operation, RuleStage, WriteQuery};

use super::format::{format_count, format_quantity, format_time};
use super::usage_text::render_impact;

pub fn describe_progress(stage: RuleStage) -> String {
    let destinations = format_quantity(stage.destination_count, "destination");
    format!("{} of {destinations} on the new rules", format_count(stage.advanced_count))
}

pub fn describe_next_step(id: u64, stage: RuleStage) -> String {
    let advance = (!stage.awaits_confirmation)
        .then(|| format!("next: `ceview change advance {id}` with --site, --tag, --node or --all"));
    let confirmation = stage.revert_unix_ms.map(|unix_ms| {
        format!("run `ceview change confirm {id}` before {}, or it is undone", format_time(unix_ms))
    });
    Vec::from_iter(advance.into_iter().chain(confirmation)).join("\n")
}

/// Asks the nodes which of their connections the new rules of `change` would end. Returns `None` unless it
/// is staged, and has destinations on the old rules.
pub async fn fetch_remaining_impact(client: &Client, change: &Change) -> Option<String> {
    change.stage.filter(|stage| stage.advanced_count < stage.destination_count)?;
    let client = client.clone().with_part(None).with_write_query(WriteQuery::default());
    let outcome = client.preview(&Operation::AdvanceRenumber(change.id, NodeSelection::All)).await;
    Some(match outcome {
        Ok(outcome) => {
            let impact = outcome.preview?.impact?;
            format!("If the other destinations are advanced:\n{}", render_impact(&impact))
        }
        Err(error) => format!("The connections that an advance would end are unknown: {error}\n"),
    })
}
