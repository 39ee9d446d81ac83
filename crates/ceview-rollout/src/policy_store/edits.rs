//! Merges an edit of an earlier version into the newest saved text, outside `apply` (R23).

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::ChangeId;
use ceview_policy::{Elements, MergeConflict, TextPatch, compute_checksum, merge_policy};

use super::{PolicyStore, PolicyVersion, TextLog, VersionState};
use crate::{ChangeKind, Refusal};

const MAX_EXCERPT_BYTES: usize = 200;
/// Bounds the search for the text that a queued change had before a renumber.
const MAX_SEARCHED_TEXT_COUNT: usize = 64;
const REPEAT_HELP: &str = "repeat the edit on the result of `ceview policy get`";

pub struct TextEdit {
    /// The newest saved rule change when the text was read.
    pub base_id: ChangeId,
    /// Tells apart the texts that renumbers have made of that change's.
    pub base_crc32: u32,
    pub patch: TextPatch,
}

impl PolicyStore {
    /// Returns the newest saved text with `edit`, unless a later change has altered the same entry.
    pub fn merge_edit(&self, edit: &TextEdit) -> Result<String, Refusal> {
        let (saved_id, saved) = self.get_saved();
        let apply_patch = |base: &str| {
            edit.patch.apply(base).ok_or_else(|| {
                Refusal::invalid("the splices overlap, split a character or exceed the base text")
            })
        };
        if edit.base_id == saved_id && compute_checksum(&saved.text) == edit.base_crc32 {
            return apply_patch(&saved.text);
        }
        let (base, next_position) = self.find_base(edit)?;
        let edited: Arc<str> = apply_patch(&base)?.into();
        // The lines in these errors are those of the writer's own text.
        let policy =
            self.compiler.parse(&edited).map_err(|errors| Refusal::invalid(errors.to_string()))?;
        if let Some(renumber) =
            self.iter_started_from(next_position).find(|it| it.kind == ChangeKind::Renumber)
            && let [Some(base), Some(edited)] = [&base, &edited].map(|it| Elements::parse(it))
            && edited.subtract(&base).may_have_literals()
        {
            let message = format!(
                "the edit has addresses, and change {} has renumbered the mesh since its base",
                renumber.id
            );
            return Err(Refusal::conflict(message).with_help(REPEAT_HELP));
        }
        let merged = merge_policy(&base, &policy, &saved.text);
        merged.map(Into::into).map_err(|it| self.describe_conflict(&it, &base, next_position))
    }

    /// Refuses an edit of the aborted version `base_id` if that has an aborted edit of `actor`. The file of
    /// `actor` still has that edit, and a merge would drop it. Another operator's edit is rightly dropped.
    pub fn check_aborted_base(&self, base_id: ChangeId, actor: &str) -> Result<(), Refusal> {
        let iter_versions = || self.iter_versions().map(|entry| entry.version);
        let Some(base) = iter_versions().find(|it| it.id == base_id && it.is_aborted) else {
            return Ok(());
        };
        let aborted = iter_versions().filter(|it| it.is_aborted && it.edits_text());
        let mut by_text = BTreeMap::from_iter(aborted.map(|it| (it.text, it)));
        // The aborted versions whose edits the base has, newest first.
        let first = by_text.remove(&base.text);
        let chain =
            Vec::from_iter(std::iter::successors(first, |it| by_text.remove(&it.previous_text)));
        let Some(own_index) = chain.iter().rposition(|it| it.actor == actor) else { return Ok(()) };
        let own_id = chain[own_index].id;
        let earlier = iter_versions().filter(|it| it.kind == ChangeKind::Policy && it.id < own_id);
        let previous_id = chain.get(own_index + 1).map(|it| it.id);
        let previous_id =
            previous_id.or_else(|| earlier.filter(|it| !it.is_aborted).map(|it| it.id).max());
        Err(self.build_dropped_edit_refusal(&chain[..=own_index], previous_id, "aborted"))
    }

    /// Like [`Self::check_aborted_base`], for a skipped version `base_id`, and the edits that `is_undone` accepts.
    pub fn check_skipped_base(
        &self,
        base_id: ChangeId,
        actor: &str,
        is_undone: impl Fn(ChangeId) -> bool,
    ) -> Result<(), Refusal> {
        let iter_base_versions = || {
            let versions = self.iter_versions().map(|entry| entry.version);
            let versions = versions.filter(|it| it.kind == ChangeKind::Policy && !it.is_aborted);
            versions.skip_while(|it| it.id != base_id)
        };
        let chain = Vec::from_iter(iter_base_versions().take_while(|it| it.is_skipped));
        let is_dropped =
            |it: &&PolicyVersion| it.actor == actor && it.edits_text() && is_undone(it.id);
        if !chain.iter().any(is_dropped) {
            return Ok(());
        }
        let parse_elements =
            |text| Elements::parse(&self.texts.build_text(text)).unwrap_or_default();
        let base = parse_elements(chain[0].text);
        let successor = self
            .iter_versions()
            .map(|entry| entry.version)
            .take_while(|it| it.id != base_id)
            .filter(|it| it.kind == ChangeKind::Policy && !it.is_aborted && !it.is_skipped)
            .last()
            .map(|it| parse_elements(it.text));
        // A later version of `chain` can have undone an edit, and then the file does not have it.
        // Each edit is checked, because the oldest shows no element that `chain` adds and removes.
        let is_in_force = |version: &PolicyVersion| {
            successor.as_ref().is_some_and(|successor| {
                let previous = parse_elements(version.previous_text);
                let (added, removed) = (base.subtract(&previous), previous.subtract(&base));
                added.subtract(successor).is_empty() && !removed.intersects(successor)
            })
        };
        let Some(own_index) = chain.iter().rposition(|it| is_dropped(it) && !is_in_force(it))
        else {
            return Ok(());
        };
        let previous_id = iter_base_versions().nth(own_index + 1).map(|it| it.id);
        Err(self.build_dropped_edit_refusal(
            &chain[..=own_index],
            previous_id,
            "skipped and undone",
        ))
    }

    /// `chain` has the versions from the base back to the oldest whose edit a merge would drop, and
    /// `previous_id` precedes that one.
    fn build_dropped_edit_refusal(
        &self,
        chain: &[&PolicyVersion],
        previous_id: Option<ChangeId>,
        outcome: &str,
    ) -> Refusal {
        let PolicyVersion { id: own_id, actor, .. } = chain[chain.len() - 1];
        let command = format!("`ceview policy get{} > FILE`", self.part().format_option());
        // An earlier base would also submit each later edit of another operator again.
        let help = match chain.iter().all(|it| it.actor == *actor) {
            true => format!(
                "to submit it again, give --base {}; to drop it, edit the result of {command}",
                previous_id.unwrap_or_default()
            ),
            false => format!("repeat the edits that you need on the result of {command}"),
        };
        Refusal::conflict(format!(
            "the base of the file has the edit of change {own_id}, which was {outcome}, so a merge would drop that edit"
        ))
        .with_help(help)
    }

    /// Lists the renumbers and their aborts, newest first, for which the base of `edit` is the same whether
    /// it was read before or after them.
    pub fn list_unordered_renumbers(&self, edit: &TextEdit) -> Vec<&PolicyVersion> {
        let base = self.iter_versions().find(|it| it.version.id == edit.base_id);
        let mut renumbers = Vec::new();
        let positions =
            (self.first_position..self.first_position + self.history.len() as u64).rev();
        for (version, position) in self.history.iter().rev().zip(positions) {
            let is_after_start = base.is_none_or(|it| position > it.position);
            match version.kind {
                ChangeKind::Policy if version.id < edit.base_id && !version.is_aborted => break,
                // The checksum tells the texts before and after it apart.
                ChangeKind::Renumber if is_after_start && version.edits_text() => break,
                ChangeKind::Renumber => {
                    let is_after_saving = version.id > edit.base_id
                        || base.is_none_or(|it| version.saved_unix_ms > it.version.saved_unix_ms);
                    renumbers.extend((is_after_start || is_after_saving).then_some(&**version));
                }
                _ => {}
            }
        }
        renumbers
    }

    /// Returns the text of the base of `edit`, and the position of the first version after it.
    fn find_base(&self, edit: &TextEdit) -> Result<(Arc<str>, u64), Refusal> {
        let TextEdit { base_id, base_crc32, .. } = *edit;
        let entry = self.iter_versions().find(|it| it.version.id == base_id);
        let (text, position) = match entry {
            Some(entry) => (self.texts.build_text(entry.version.text), entry.position + 1),
            None if base_id == ChangeId(0) && self.has_whole_history() => {
                (self.build_initial_text(), 0)
            }
            None => {
                let message = format!("no policy is retained for base_id={base_id}");
                return Err(Refusal::not_found(message).with_help(REPEAT_HELP));
            }
        };
        // A read after a renumber returns the rewritten text under the ID of the last rule change.
        let later = (position - self.first_position) as usize..self.history.len();
        let later = later.map(|index| &self.history[index]).zip(position + 1..);
        let renumbers =
            later.take_while(|(it, _)| it.is_aborted || it.kind == ChangeKind::Renumber);
        let renumbers = renumbers.filter(|(it, _)| !it.is_aborted && it.edits_text());
        let rewritten = renumbers.map(|(it, position)| (self.texts.build_text(it.text), position));
        // A renumber replaces the text of a queued change. The log has the earlier one just before it.
        let earlier = (0..self.history.len().min((position - self.first_position) as usize)).rev();
        let earlier =
            earlier.map(|index| (&self.history[index], self.first_position + index as u64));
        let replaced = earlier
            .take_while(|(it, _)| self.has_texts(it))
            .filter(|(it, _)| it.kind == ChangeKind::Renumber && it.id > base_id)
            .flat_map(|(it, position)| {
                TextLog::iter_ids_back(it.text, it.previous_text).map(move |id| (id, position))
            })
            .take(MAX_SEARCHED_TEXT_COUNT)
            .map(|(id, position)| (self.texts.build_text(id), position));
        let mut texts = std::iter::once((text, position)).chain(rewritten).chain(replaced);
        texts.find(|(text, _)| compute_checksum(text) == base_crc32).ok_or_else(|| {
            let message =
                format!("base_crc32={base_crc32} is not that of a text of change {base_id}");
            Refusal::not_found(message).with_help(REPEAT_HELP)
        })
    }

    fn describe_conflict(
        &self,
        conflict: &MergeConflict<'_>,
        base: &str,
        position: u64,
    ) -> Refusal {
        let later = self.iter_versions().take_while(|it| it.position >= position);
        let later = later.filter(|it| it.state != VersionState::Aborted).map(|it| it.version);
        let later = Vec::from_iter(later);
        let is_changed = |version: &&PolicyVersion| {
            let text = self.texts.build_text(version.text);
            conflict.base.map_or_else(|| text.contains(conflict.name), |part| !text.contains(part))
        };
        let author = later[..later.partition_point(is_changed)].last().map_or_else(
            || "a later change".into(),
            |version| format!("change {} by {}", version.id, version.actor),
        );
        let message = match conflict.base {
            None => format!("{author} has also added {}, with another value", conflict.name),
            Some(part) => {
                let offset = part.as_ptr().addr() - base.as_ptr().addr();
                let line = base[..offset].matches('\n').count() + 1;
                let words = conflict.name.split_whitespace().chain(part.split_whitespace());
                let excerpt = Vec::from_iter(words.take(MAX_EXCERPT_BYTES)).join(" ");
                let excerpt = &excerpt[..excerpt.floor_char_boundary(MAX_EXCERPT_BYTES)];
                format!("{author} has also altered or removed line {line} of the base: {excerpt}")
            }
        };
        Refusal::conflict(message).with_help(REPEAT_HELP)
    }
}
