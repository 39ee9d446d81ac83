//! Says what the retirement of a renumber's old addresses would break, and limits that (R26).

use std::time::Duration;

use ceview_api::{NodeState, OldAddressKind, OldAddressUse, Outcome, WriteQuery};
use ceview_model::ChangeId;
use ceview_rollout::{self as rollout, Action, Mesh, OldAddressEntry, Refusal, format_examples};

use super::context::JsonResult;
use super::convert::get_node_state;
use super::extract::Path;
use super::old_addresses::{describe_entry, iter_entries};
use super::submission::{Proposal, Submission};

/// Let a renumber with `staged` or `manual_retire` retire its old addresses
#[utoipa::path(post, path = "/v1/changes/{id}/approve-retire", tag = "changes", params(("id" = u64, Path), WriteQuery),
    responses((status = OK, body = Outcome)))]
pub async fn approve_retire(
    Path(id): Path<ChangeId>,
    submission: Submission,
) -> JsonResult<Outcome> {
    submission.ensure_no_body()?;
    let WriteQuery { max_ended, dry_run, .. } = submission.get_writer().query;
    let prepare = move |mesh: &Mesh| {
        let is_recent = |entry: &OldAddressEntry| {
            !entry.kind.is_historical()
                || entry
                    .reported_at
                    .is_none_or(|time| mesh.now() < time + OldAddressEntry::RECENT_USE_PERIOD)
        };
        let mut entries = Vec::from_iter(iter_entries(mesh, id).filter(is_recent));
        // A node has an entry for each reason why its report is missing, and those are adjacent.
        entries.dedup_by(|first, second| {
            let is_unreported =
                |it: &OldAddressEntry| matches!(it.kind, rollout::OldAddressKind::Unreported(_));
            first.ends == second.ends && is_unreported(first) && is_unreported(second)
        });
        let summary = summarize_entries(mesh, &entries);
        if let Some(max_count) = max_ended.filter(|&it| entries.len() as u64 > it) {
            let message =
                format!("retiring exceeds the limit of {max_count}: {}", summary.join("; "));
            let help = format!("`ceview change old-addresses {id}` lists them");
            return Err(Refusal::conflict(message).with_help(help));
        }
        // A preview has the whole list.
        let mut warnings = if dry_run { Vec::new() } else { summary };
        warnings.extend(describe_cut_offs(mesh, id));
        Ok(Proposal { action: Action::ApproveRetire(id), warnings })
    };
    submission.submit(prepare).await
}

/// Says which absent nodes the deadline of renumber `id` cuts off once it is no longer suspended.
fn describe_cut_offs(mesh: &Mesh, id: ChangeId) -> Option<String> {
    let change =
        mesh.get_change(id).ok().filter(|it| it.has_deadline() && mesh.awaits_operator(id))?;
    let responses = mesh.get_progress(id).pending_responses;
    let awaited = responses.iter().filter(|it| it.late_since.is_some());
    let awaited = awaited.filter_map(|response| mesh.get_node(response.node_id));
    let mut absent = awaited.filter(|it| get_node_state(mesh, it) == NodeState::Offline).peekable();
    absent.peek()?;
    let remaining = Duration::from_secs(change.deadline.0.saturating_sub(mesh.now().0) / 1000);
    Some(format!(
        "the approval lets the deadline cut off offline nodes in {}: {}; `ceview change \
         set-deadline {id} DURATION` gives them longer",
        rollout::format_duration(remaining.max(mesh.settings().grace)),
        format_examples(absent.map(rollout::Node::name), ", ")
    ))
}

/// Returns one sentence for each kind of entry, the most harmful first.
fn summarize_entries(mesh: &Mesh, entries: &[OldAddressEntry]) -> Vec<String> {
    let uses = Vec::from_iter(entries.iter().map(|&entry| describe_entry(mesh, entry)));
    let summarize_kind = |(kind, subject)| {
        let uses = Vec::from_iter(uses.iter().filter(|it| it.kind == kind));
        let examples =
            uses.iter().map(|OldAddressUse { source, destination, service, .. }| match kind {
                OldAddressKind::Unreported => source.clone(),
                OldAddressKind::Listener => format!("{source} {service}"),
                _ => format!("{source} to {destination} {service}"),
            });
        let examples = format_examples(examples, ", ");
        (!uses.is_empty()).then(|| format!("{subject} ({}): {examples}", uses.len()))
    };
    let kinds = [
        (OldAddressKind::Listener, "services that listen only on an old address"),
        (OldAddressKind::NewFlow, "clients that dial an old address, which will fail"),
        (OldAddressKind::OpenFlow, "open flows that cannot reconnect to their old address"),
        (OldAddressKind::Unreported, "nodes that have not reported"),
    ];
    kinds.into_iter().filter_map(summarize_kind).collect()
}
