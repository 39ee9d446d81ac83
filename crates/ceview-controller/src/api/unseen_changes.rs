//! Refuses a policy or an inventory that undoes changes which its submitter may not have seen.

use std::collections::BTreeSet;

use ceview_api::{BaseRecord, InventoryRow};
use ceview_model::{ChangeId, Identity};
use ceview_policy::diff_texts;
use ceview_rollout::{BaseSource, CompiledPolicy, Mesh, Refusal, TextBase, UnseenChanges};

use super::convert::to_identity;
use super::submission::Writer;

const MAX_LISTED_COUNT: usize = 5;
const MAX_DIFF_LINE_COUNT: usize = 60;
const MAX_DIFF_LINE_BYTES: usize = 300;

/// Returns the warnings. In a dry run they include the refusals.
pub fn check_unseen_changes(
    mesh: &Mesh,
    writer: &Writer,
    policy: &CompiledPolicy,
    inventory: &[InventoryRow],
    retags: &[Identity],
) -> Result<Vec<String>, Refusal> {
    let newest_id = mesh.get_saved_policy().0;
    let source = match writer.query.base_record {
        None => BaseSource::Stated,
        Some(BaseRecord::Read) => BaseSource::Read,
        Some(BaseRecord::Applied) => BaseSource::Submitted,
    };
    // A read-only token previews for another token, whose last text is unknown.
    let is_submitter_unknown = writer.is_read_only && writer.query.last_read.is_none();
    let base = match (writer.is_merging, is_submitter_unknown) {
        (true, _) => TextBase { id: Some(newest_id), source },
        (false, true) => TextBase { id: Some(newest_id), source: BaseSource::Submitted },
        (false, false) => TextBase { id: writer.query.last_read.map(ChangeId), source },
    };
    let edits = match (writer.is_merging, source) {
        (true, BaseSource::Stated) => UnseenChanges::default(),
        _ => mesh.find_unseen_changes(&writer.name, base, policy),
    };
    // `check_export_digests` covers the other rows.
    let rows = inventory.iter().filter(|row| row.export_digest.is_none());
    let names = BTreeSet::from_iter(rows.map(|row| to_identity(row).name));
    let retags = Vec::from_iter(retags.iter().filter(|it| names.contains(&it.name)).cloned());
    let retags = mesh.find_undone_retags(&writer.name, &retags)?;

    let option = mesh.get_selected_part().format_option();
    let (mut warnings, mut reversals) = (Vec::new(), Vec::new());
    for (unseen, headline, advice) in [
        (
            edits,
            "another operator or job has changed the policy, and this would undo that:",
            &*format!(
                "merge it into your file, or edit the result of `ceview policy get{option} > FILE`"
            ),
        ),
        (
            retags,
            "another operator has retagged nodes, and rows without export_digest would undo that:",
            "edit a new `ceview inventory export`, and keep that column",
        ),
    ] {
        if is_submitter_unknown {
            reversals.extend_from_slice(&unseen.conflicts);
        } else if !unseen.conflicts.is_empty() {
            let message = list_changes(headline, &unseen.conflicts);
            if !writer.query.dry_run {
                let diff = render_diff(mesh, unseen.previous_text.as_deref());
                return Err(Refusal::conflict(message).with_help(format!(
                    "to keep it, {advice}; to undo it on purpose, also in a current file, give --if-match {newest_id} or --force{diff}"
                )));
            }
            warnings.push(message);
        }
        reversals.extend(unseen.reversals);
    }
    if !reversals.is_empty() {
        warnings.push(list_changes("this reverses edits of earlier changes:", &reversals));
    }
    Ok(warnings)
}

fn list_changes(headline: &str, descriptions: &[String]) -> String {
    let mut message = headline.to_owned();
    for description in descriptions.iter().take(MAX_LISTED_COUNT) {
        message.extend(["\n  ", description]);
    }
    if descriptions.len() > MAX_LISTED_COUNT {
        message += &format!("\n  and {} earlier", descriptions.len() - MAX_LISTED_COUNT);
    }
    message
}

/// Returns the first lines of the diff from `previous_text` to the saved one, each after a line break.
fn render_diff(mesh: &Mesh, previous_text: Option<&str>) -> String {
    let saved = &mesh.get_saved_policy().1.text;
    let diff = previous_text.map(|it| diff_texts(it, saved)).unwrap_or_default();
    let mut output = String::new();
    for (index, line) in diff.lines().take(MAX_DIFF_LINE_COUNT + 1).enumerate() {
        let line = if index == MAX_DIFF_LINE_COUNT { "..." } else { line };
        output.extend(["\n", &line[..line.floor_char_boundary(MAX_DIFF_LINE_BYTES)]]);
    }
    output
}
