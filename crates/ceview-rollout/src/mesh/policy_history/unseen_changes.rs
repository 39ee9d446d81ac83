//! Finds the changes that a submitted policy text would undo, and decides whether its base shows that
//! the submitter has seen them (`journal/policy-base.md`).
//!
//! Undoing a change after the base is a conflict. Undoing an earlier one is deliberate only if the base
//! is stated. Any other base may belong to contents that have been replaced, so the text must not
//! contradict it.

use std::sync::Arc;

use ceview_model::ChangeId;
use ceview_policy::{ElementDelta, Elements};

use super::reopened_flows::OpenedRules;
use super::undone_edits::{TextIds, TextReader};
use crate::{ChangeKind, CompiledPolicy, EventKind, Mesh, VersionEntry, VersionState};

/// Bounds the time for which one submission parses the texts since its base.
const MAX_PARSED_BYTES: usize = 16 << 20;
/// The same for the texts before an unstated base. Their differences are cached.
const MAX_EARLIER_BYTES: usize = 64 << 20;
const MAX_EARLIER_COUNT: usize = MAX_PARSED_BYTES / TEXT_OVERHEAD_BYTES;
/// The cost of building a text, however short it is.
const TEXT_OVERHEAD_BYTES: usize = 8 << 10;
/// The cost of compiling a rule.
const RULE_BYTES: usize = 16;
/// Comparing this many pairs of rules costs as much as parsing one byte.
const RULE_PAIRS_PER_BYTE: usize = 4;

/// The version of which a submitted text is an edit.
#[derive(Clone, Copy, Debug)]
pub struct TextBase {
    /// `None` stands for the last whole text that the actor submitted.
    pub id: Option<ChangeId>,
    pub source: BaseSource,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BaseSource {
    /// The submitter names it.
    Stated,
    /// It was once written into the file that has the text.
    Read,
    /// The actor submitted it. Its texts have another origin, such as a repository, which can also
    /// have what the actor submitted later.
    Submitted,
}

/// Each list has one line for each change, newest first.
#[derive(Debug, Default)]
pub struct UnseenChanges {
    /// The undone changes that the submitter may not know.
    pub conflicts: Vec<String>,
    /// The undone changes that the submitter presumably knows, although no stated base shows that.
    pub reversals: Vec<String>,
    /// The text before the oldest of `conflicts`, if the history has it.
    pub previous_text: Option<Arc<str>>,
}

/// A rule change that edits the text, or the abort of one, which is the opposite edit.
#[derive(Clone, Copy)]
struct Edit<'a> {
    entry: VersionEntry<'a>,
    text_ids: TextIds,
    /// A renumber has followed, so its elements with addresses no longer equal the saved ones.
    is_rewritten: bool,
}

impl Edit<'_> {
    fn count_bytes(&self) -> usize {
        self.entry.version.byte_count as usize + TEXT_OVERHEAD_BYTES
    }

    fn is_text_of(&self, actor: &str) -> bool {
        let version = self.entry.version;
        version.actor == actor && version.is_text_from_actor && !version.is_aborted
    }
}

struct Comparison<'a> {
    mesh: &'a Mesh,
    actor: &'a str,
    policy: &'a CompiledPolicy,
    reader: TextReader<'a>,
    /// What `policy` changes in the saved text, except what is attributed to an edit already.
    pending: ElementDelta,
    conflicts: Vec<Edit<'a>>,
    reversals: Vec<Edit<'a>>,
}

impl<'a> Comparison<'a> {
    /// An operator aborts a change in order to submit it again.
    fn is_own_abort(&self, edit: &Edit<'_>) -> bool {
        edit.entry.version.is_aborted && self.mesh.find_author(edit.entry) == Some(self.actor)
    }

    fn is_undone(&self, edit: &Edit<'_>, delta: &ElementDelta) -> bool {
        let ElementDelta { added, removed } = &self.pending;
        (added.intersects(&delta.removed) || removed.intersects(&delta.added))
            && !self.is_own_abort(edit)
    }

    /// Compares the edits after the base. Returns `false` if they are too many.
    fn compare_later_edits(&mut self, edits: &[Edit<'a>]) -> bool {
        let ElementDelta { added, removed } = &self.pending;
        let edits_literals = added.may_have_literals() || removed.may_have_literals();
        let opened = OpenedRules::new(self.mesh, &self.policy.rules);
        let (mut cost_bytes, mut removals, mut closed) = (0, Vec::new(), Vec::new());
        for edit in edits {
            if cost_bytes > MAX_PARSED_BYTES {
                return false;
            }
            cost_bytes += edit.count_bytes();
            let delta = self.reader.get_delta(edit.text_ids);
            if self.is_undone(edit, &delta) || edit.is_rewritten && edits_literals {
                self.conflicts.push(*edit);
            } else if opened.count_rules() > 0
                && delta.may_remove_rules()
                && !self.is_own_abort(edit)
            {
                let [before, after] = self.reader.compile_rules(edit.text_ids);
                let rules = opened.list_closed_rules(&before, &after);
                cost_bytes += RULE_BYTES * before.as_slice().len();
                cost_bytes += rules.len() * opened.count_rules() / RULE_PAIRS_PER_BYTE;
                if cost_bytes > MAX_PARSED_BYTES && !rules.is_empty() {
                    return false;
                }
                removals.push(*edit);
                closed.push(rules);
            }
        }
        let removals = removals.into_iter().zip(opened.find_reopened(&closed));
        self.conflicts
            .extend(removals.filter_map(|(edit, is_reopened)| is_reopened.then_some(edit)));
        true
    }

    /// Returns whether `opened` has a flow that `edit` closed, or `cost_bytes` forbids the comparison.
    fn may_reopen_flows(
        &mut self,
        edit: &Edit<'_>,
        opened: &OpenedRules<'_>,
        cost_bytes: &mut usize,
    ) -> bool {
        if opened.count_rules() == 0 || *cost_bytes > MAX_PARSED_BYTES {
            return opened.count_rules() > 0;
        }
        let [before, after] = self.reader.compile_rules(edit.text_ids);
        let rules = opened.list_closed_rules(&before, &after);
        *cost_bytes += edit.count_bytes() + RULE_BYTES * before.as_slice().len();
        *cost_bytes += rules.len() * opened.count_rules() / RULE_PAIRS_PER_BYTE;
        !rules.is_empty() && (*cost_bytes > MAX_PARSED_BYTES || opened.find_reopened(&[rules])[0])
    }

    /// Returns the position of the newest edit that the submitted text provably follows: the text has an
    /// element which that edit added, and which no older version can have, because no edit has removed it.
    /// `dropped` has the elements of the saved text that the submitted one lacks.
    fn find_newest_included_edit(&self, edits: &[&[Edit<'a>]], dropped: &Elements) -> Option<u64> {
        let edits = edits.iter().copied().flatten();
        let deltas = Vec::from_iter(edits.map(|it| (it.entry, self.reader.get_delta(it.text_ids))));
        let removed = deltas.iter().map(|(_, delta)| &delta.removed).chain([dropped]);
        let removed = foldhash::HashSet::from_iter(removed.flat_map(Elements::iter));
        let included = deltas.iter().filter(|(entry, delta)| {
            !entry.version.is_aborted && delta.added.iter().any(|it| !removed.contains(it))
        });
        included.map(|(entry, _)| entry.position).max()
    }

    /// Compares the `edits` that an unstated base has. What another operator removed can only come from
    /// older contents or from a deliberate edit, and nothing tells the two apart.
    fn compare_earlier_edits(
        &mut self,
        edits: &[Edit<'a>],
        later_edits: &[Edit<'a>],
        source: BaseSource,
    ) {
        let (all_edits, dropped) = ([later_edits, edits], self.pending.removed.clone());
        let included_position = std::cell::OnceCell::new();
        let oldest_index = edits.iter().rposition(|it| !it.is_text_of(self.actor));
        let edits = &edits[..oldest_index.map_or(0, |index| index + 1)];
        let (texts, text) = (self.mesh.policies.texts(), &self.policy.text);
        let is_older_text = std::cell::LazyCell::new(|| {
            let same_length = edits.iter().map(|it| it.entry.version);
            let mut same_length = same_length.filter(|it| it.byte_count == text.len() as u64);
            same_length.any(|version| texts.build_text(version.text) == *text)
        });
        let (opened, mut cost_bytes) = (OpenedRules::new(self.mesh, &self.policy.rules), 0);
        for edit in edits {
            if self.pending.is_empty() {
                break;
            }
            let delta = self.reader.get_delta(edit.text_ids);
            // The audit log may no longer name who aborted a change.
            let is_foreign =
                || self.mesh.find_author(edit.entry).is_some_and(|author| author != self.actor);
            if !self.is_undone(edit, &delta) {
                // Contents from before a removal can have its entry in an altered form.
                if opened.count_rules() > 0
                    && delta.may_remove_rules()
                    && !edit.entry.version.is_aborted
                    && is_foreign()
                    && *included_position
                        .get_or_init(|| self.find_newest_included_edit(&all_edits, &dropped))
                        < Some(edit.entry.position)
                    && self.may_reopen_flows(edit, &opened, &mut cost_bytes)
                {
                    self.conflicts.push(*edit);
                }
                continue;
            }
            let is_foreign = is_foreign();
            // Only the last edit of an element counts.
            let restored = self.pending.added.take_common(&delta.removed);
            self.pending.removed.take_common(&delta.added);
            if !is_foreign {
                self.reversals.extend(Some(*edit).filter(|it| {
                    it.entry.version.is_aborted || !it.entry.version.is_text_from_actor
                }));
            } else if restored.has_statement()
                || source == BaseSource::Read && *is_older_text
                || delta.may_remove_rules() && self.may_reopen_flows(edit, &opened, &mut cost_bytes)
            {
                self.conflicts.push(*edit);
            } else {
                self.reversals.push(*edit);
            }
        }
    }
}

impl Mesh {
    /// Finds the changes and aborts that `policy` from `actor` would undo.
    pub fn find_unseen_changes(
        &self,
        actor: &str,
        base: TextBase,
        policy: &CompiledPolicy,
    ) -> UnseenChanges {
        let (base_id, source) = self.resolve_base(actor, base);
        let [later, earlier] = self.list_edits_to_compare(actor, base_id, source);
        let mut unseen = UnseenChanges::default();
        if !(later.is_empty() && earlier.iter().all(|edit| edit.is_text_of(actor))) {
            let reader = TextReader::new(self);
            let pending = reader.compute_submitted_delta(policy);
            let (conflicts, reversals) = Default::default();
            let mut comparison =
                Comparison { mesh: self, actor, policy, reader, pending, conflicts, reversals };
            let is_compared =
                comparison.pending.is_empty() || comparison.compare_later_edits(&later);
            if is_compared && comparison.conflicts.is_empty() {
                comparison.compare_earlier_edits(&earlier, &later, source);
            }
            let Comparison { mut conflicts, reversals, .. } = comparison;
            conflicts.sort_by_key(|edit| std::cmp::Reverse(edit.entry.position));
            let texts = self.policies.texts();
            unseen.previous_text = conflicts.last().map(|edit| texts.build_text(edit.text_ids[0]));
            [unseen.conflicts, unseen.reversals] = [conflicts, reversals]
                .map(|edits| edits.iter().map(|it| self.describe_version(it.entry)).collect());
            if !is_compared {
                unseen
                    .conflicts
                    .push("possibly earlier changes, which are too many to compare".into());
            }
        }
        if !self.has_every_version_after(base_id) {
            unseen.conflicts.push("possibly changes that the history no longer has".into());
        }
        unseen
    }

    /// Returns the edits that the submitter cannot have seen, and those that only an unstated base
    /// has. Both lists are newest first.
    fn list_edits_to_compare(
        &self,
        actor: &str,
        base_id: ChangeId,
        source: BaseSource,
    ) -> [Vec<Edit<'_>>; 2] {
        let aborted_base =
            self.find_policy_version(base_id).ok().filter(|it| it.version.is_aborted);
        let (mut later, mut earlier) = (Vec::new(), Vec::new());
        let (mut is_rewritten, mut unchecked_end) = (false, u64::MAX);
        for entry @ VersionEntry { version, position, .. } in self.policies.iter_versions() {
            // The iterator omits the renumbers that kept the text.
            let count = (std::mem::replace(&mut unchecked_end, position) - position) as usize;
            is_rewritten = is_rewritten
                || version.id > base_id
                    && (self.policies.iter_started_from(position).take(count))
                        .any(|it| it.kind == ChangeKind::Renumber);
            if version.kind != ChangeKind::Policy || !version.edits_text() {
                continue;
            }
            let mut text_ids = [version.previous_text, version.text];
            if version.is_aborted {
                text_ids.reverse();
            }
            let edit = Edit { entry, text_ids, is_rewritten: is_rewritten && !version.is_aborted };
            // An aborted base was built on the changes that were aborted after it.
            let is_in_aborted_base =
                version.is_aborted && aborted_base.is_some_and(|base| position >= base.position);
            // Any other aborted change has left the text as it was, and only a copy can revive it.
            if version.id > base_id && !version.is_aborted || is_in_aborted_base {
                later.push(edit);
            } else if version.id > base_id || source != BaseSource::Stated {
                earlier.push(edit);
            }
        }
        // The only writer since its last submission can have all of its own edits.
        if source == BaseSource::Submitted
            && later.iter().all(|edit| self.find_author(edit.entry) == Some(actor))
        {
            earlier.append(&mut later);
            earlier.sort_by_key(|edit| std::cmp::Reverse(edit.entry.position));
        }
        earlier.truncate(MAX_EARLIER_COUNT);
        let mut total_bytes = 0;
        earlier.retain(|edit| {
            total_bytes += edit.count_bytes();
            total_bytes <= MAX_EARLIER_BYTES
        });
        [later, earlier]
    }

    fn resolve_base(
        &self,
        actor: &str,
        TextBase { id, source }: TextBase,
    ) -> (ChangeId, BaseSource) {
        let Some(id) = id else { return (self.find_last_submitted(actor), BaseSource::Submitted) };
        // An unknown ID after a known one is from a lost history, which may lack earlier changes too.
        let known_ids = self.policies.iter_versions().map(|it| it.version.id);
        let known_ids = known_ids.chain([self.get_saved_policy().0]);
        match known_ids.filter(|&known_id| known_id <= id).max() {
            Some(known_id) if known_id != id => (id.min(self.find_last_submitted(actor)), source),
            _ => (id, source),
        }
    }

    /// Returns the last version whose whole text `actor` submitted, except one that it aborted.
    fn find_last_submitted(&self, actor: &str) -> ChangeId {
        let own =
            self.policies.iter_versions().filter(|&entry @ VersionEntry { version, .. }| {
                version.is_submitted_by(actor)
                    && !(version.is_aborted && self.find_author(entry) == Some(actor))
            });
        let mut last_id = ChangeId::default();
        for VersionEntry { state, version, .. } in own {
            last_id = last_id.max(version.id);
            if state == VersionState::Superseded {
                break;
            }
        }
        last_id
    }

    /// Returns who saved the version of `entry`, or who aborted it.
    pub(super) fn find_author<'a>(&'a self, entry: VersionEntry<'a>) -> Option<&'a str> {
        let version = entry.version;
        if !version.is_aborted {
            return Some(&version.actor);
        }
        match &self.iter_audit().rfind(|event| event.change == Some(version.id))?.kind {
            EventKind::Audit { actor } => Some(actor),
            _ => None,
        }
    }

    pub(super) fn describe_version(&self, entry: VersionEntry<'_>) -> String {
        let (version, author) = (entry.version, self.find_author(entry).unwrap_or("an operator"));
        let relation = if version.is_aborted { "aborted by" } else { "by" };
        let reason = version.message.as_ref().map(|it| format!(" ({it:?})")).unwrap_or_default();
        format!("change {} {relation} {author}: {}{reason}", version.id, version.description)
    }

    fn has_every_version_after(&self, id: ChangeId) -> bool {
        self.policies.has_whole_history()
            || id >= self.get_saved_policy().0
            || self.policies.iter_versions().any(|VersionEntry { state, version, .. }| {
                version.kind == ChangeKind::Policy
                    && state != VersionState::Aborted
                    && version.id <= id
            })
    }
}
