//! The versions of the policy, with what each changed besides the text (R22).

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{ChangeId, Identity, NodeId};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::{PolicyStore, TextId};
use crate::common::Common;
use crate::{AddressPlan, Behavior, ChangeKind, FormatVersion};

/// 250 days at 200 changes a day.
const MAX_VERSION_COUNT: usize = 50_000;
/// The limit for text patches, and also the one for tags and address plans.
const MAX_HISTORY_BYTES: usize = 32 << 20;
/// A part other than `main` has limits that are smaller by this factor.
const PART_LIMIT_DIVISOR: usize = 16;
/// No limit on bytes forgets this many of the newest versions, so the last change can be undone.
const MIN_VERSION_COUNT: usize = 2;
/// The limit for text patches is at least this multiple of the largest version's text. A rollback
/// across one complete rewrite needs two patches of that size.
const MIN_TEXT_MULTIPLE: usize = 3;

/// A rule change, or the translation of the policy by a renumber or its abort.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PolicyVersion {
    pub id: ChangeId,
    pub kind: ChangeKind,
    pub actor: SmolStr,
    pub description: String,
    pub message: Option<SmolStr>,
    pub saved_unix_ms: u64,
    pub byte_count: u64,
    pub(crate) is_aborted: bool,
    pub(crate) previous_text: TextId,
    pub(crate) text: TextId,
    /// Empty while the change is queued.
    pub(crate) retags: Vec<Retag>,
    pub(crate) plan: Option<Arc<AddressPlan>>,
    /// Nodes from this ID on joined after the version was saved.
    pub(crate) next_node_id: NodeId,
    /// Release 0.1.0 saved the change, and kept no record of the tags or addresses that it replaced.
    pub(crate) is_irreversible: bool,
    /// The actor supplied the text and so has seen it, unlike in a retag or a rollback.
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) is_text_from_actor: bool,
    /// A later change skipped this one in the queue, so it was never in force. Unlike after an abort,
    /// that change continues from its text.
    #[serde(with = "ceview_model::encoding::added")]
    pub is_skipped: bool,
    /// The actors who submitted the whole saved text again while this was the newest rule change.
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) repeating_actors: Vec<SmolStr>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Retag {
    /// From [`PolicyStore::get_first_node_id`].
    pub first_node_id: NodeId,
    pub previous: Arc<Identity>,
    pub identity: Arc<Identity>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VersionState {
    Queued,
    InForce,
    Superseded,
    /// Aborted while it was queued, so never in force.
    Aborted,
}

/// A version with its position in the order of taking effect.
#[derive(Clone, Copy, Debug)]
pub struct VersionEntry<'a> {
    pub position: u64,
    pub state: VersionState,
    pub version: &'a PolicyVersion,
}

impl PolicyVersion {
    /// Returns a version that is saved now. The store fills in its texts and retags.
    pub(crate) fn new(
        id: ChangeId,
        kind: ChangeKind,
        actor: &str,
        description: &str,
        common: &Common,
    ) -> Self {
        Self {
            id,
            kind,
            actor: actor.into(),
            description: description.into(),
            message: None,
            saved_unix_ms: common.clock.unix_ms(),
            byte_count: 0,
            is_aborted: false,
            previous_text: TextId::default(),
            text: TextId::default(),
            retags: Vec::new(),
            plan: None,
            next_node_id: common.members.get_next_id(),
            is_irreversible: false,
            is_text_from_actor: false,
            is_skipped: false,
            repeating_actors: Vec::new(),
        }
    }

    /// Returns whether `actor` has sent the whole text of this version.
    pub(crate) fn is_submitted_by(&self, actor: &str) -> bool {
        self.actor == actor && self.is_text_from_actor
            || self.repeating_actors.iter().any(|it| it == actor)
    }

    pub fn edits_text(&self) -> bool {
        self.text != self.previous_text
    }

    fn count_bytes(&self) -> usize {
        const MOVE_BYTES: usize = 32;
        // The sum is stored, so it must not follow the layout of `Identity`.
        const IDENTITY_BYTES: usize = 72;
        let identities = self.retags.iter().flat_map(|retag| [&retag.previous, &retag.identity]);
        let identity_bytes = identities.map(|it| IDENTITY_BYTES + size_of_val(&it.tags[..]));
        let move_count = self.plan.as_ref().map_or(0, |plan| plan.count_moves());
        let message_bytes = self.message.as_ref().map_or(0, SmolStr::len);
        identity_bytes.sum::<usize>() + MOVE_BYTES * move_count + message_bytes
    }
}

impl PolicyStore {
    /// Iterates over the versions, newest first. Renumbers that kept the text are omitted. The texts
    /// of each can be built.
    pub fn iter_versions(&self) -> impl Iterator<Item = VersionEntry<'_>> {
        self.iter_recorded_versions().take_while(|entry| self.has_texts(entry.version))
    }

    /// Returns whether the texts before and after `version` are retained. Without
    /// [`Behavior::RetainedVersions`], the oldest versions of the history can lack them.
    pub(super) fn has_texts(&self, version: &PolicyVersion) -> bool {
        version.previous_text >= self.texts.oldest_id()
    }

    /// Iterates over the first node IDs of the nodes that the rule changes after `id` retag.
    pub fn iter_retagged_after(&self, id: ChangeId) -> impl Iterator<Item = NodeId> {
        let versions = self.iter_recorded_versions().map(|entry| entry.version);
        versions
            .filter(|version| version.kind == ChangeKind::Policy && !version.is_aborted)
            .take_while(move |version| version.id > id)
            .flat_map(|version| self.iter_retagged(version))
    }

    fn iter_recorded_versions(&self) -> impl Iterator<Item = VersionEntry<'_>> {
        let queued = self.queue.iter().rev().map(|queued| (VersionState::Queued, &queued.version));
        let mut state = VersionState::InForce;
        let is_listed = |it: &PolicyVersion| it.kind == ChangeKind::Policy || it.edits_text();
        let past = self.history.iter().rev().map(move |version| match version.is_aborted {
            false if is_listed(version) => {
                (std::mem::replace(&mut state, VersionState::Superseded), version)
            }
            false => (state, version),
            true => (VersionState::Aborted, version),
        });
        let end = self.first_position + (self.history.len() + self.queue.len()) as u64;
        (0..end)
            .rev()
            .zip(queued.chain(past))
            .map(|(position, (state, version))| VersionEntry { position, state, version })
            .filter(move |entry| is_listed(entry.version))
    }

    /// Returns the plan of the renumber or abort `version`, which can be from the history of another part.
    pub fn find_plan<'a>(&'a self, version: &'a PolicyVersion) -> Option<&'a AddressPlan> {
        if version.plan.is_some() || version.kind != ChangeKind::Renumber {
            return version.plan.as_deref();
        }
        let mut history = self.history.iter().rev();
        history
            .find(|it| it.id == version.id && it.description == version.description)?
            .plan
            .as_deref()
    }

    /// Makes version `id` the last whose text `actor` has submitted, in place of any aborted later one.
    /// A queued version is repeated only by its own actor.
    pub fn record_repeated_text(&mut self, id: ChangeId, actor: &SmolStr) {
        for index in (0..self.history.len()).rev() {
            let version = &self.history[index];
            if version.id == id && !version.is_submitted_by(actor) {
                Arc::make_mut(&mut self.history[index]).repeating_actors.push(actor.clone());
            } else if version.id > id && version.is_aborted && version.actor == *actor {
                Arc::make_mut(&mut self.history[index]).is_text_from_actor = false;
            } else if version.id < id && version.kind == ChangeKind::Policy && !version.is_aborted {
                break;
            }
        }
    }

    /// Returns whether the history reaches back to the initial policy.
    pub fn has_whole_history(&self) -> bool {
        self.first_position == 0
    }

    /// Iterates over the versions from `position` on that have taken effect, oldest first.
    pub fn iter_started_from(
        &self,
        position: u64,
    ) -> impl DoubleEndedIterator<Item = &PolicyVersion> {
        let indexes = (position - self.first_position) as usize..self.history.len();
        indexes.map(|index| &*self.history[index]).filter(|version| !version.is_aborted)
    }

    /// Returns, by first node ID, the identities that the versions before `position` leave, where a
    /// started or queued change makes them differ from those in force.
    pub fn list_identities_before(&self, position: u64) -> BTreeMap<NodeId, &Arc<Identity>> {
        let undone = self.iter_started_from(position).rev().flat_map(|version| &version.retags);
        let queued_count = position.saturating_sub(self.first_position + self.history.len() as u64);
        let queued = self.queue.iter().take(queued_count as usize).flat_map(|it| it.retags.iter());
        let mut identities = BTreeMap::new();
        identities.extend(undone.map(|retag| (retag.first_node_id, &retag.previous)));
        identities
            .extend(queued.map(|(node_id, identity)| (self.get_first_node_id(*node_id), identity)));
        identities
    }

    /// Iterates over the first node IDs of the nodes that `version` retags.
    pub fn iter_retagged<'a>(&'a self, version: &'a PolicyVersion) -> impl Iterator<Item = NodeId> {
        let queued = self.queue.iter().filter(|queued| queued.id == version.id);
        let queued = queued.flat_map(|it| it.retags.iter()).map(|it| self.get_first_node_id(it.0));
        queued.chain(version.retags.iter().map(|retag| retag.first_node_id))
    }

    pub(super) fn append_version(&mut self, version: PolicyVersion, format: FormatVersion) {
        self.version_bytes += version.count_bytes();
        self.history.push_back(Arc::new(version));
        let has_minimum = format.supports(Behavior::RetainedVersions);
        let divisor = if self.part.is_main() { 1 } else { PART_LIMIT_DIVISOR };
        let (mut max_count, max_bytes) = (MAX_VERSION_COUNT / divisor, MAX_HISTORY_BYTES / divisor);
        if self.texts.patch_bytes() > max_bytes {
            match has_minimum {
                true => self.forget_texts(
                    max_bytes.max(MIN_TEXT_MULTIPLE * self.find_largest_byte_count()),
                    self.find_oldest_required_text(),
                ),
                false => self.forget_texts(max_bytes, self.current_text),
            }
            let retained = self.history.iter().rev().take_while(|it| self.has_texts(it));
            max_count = max_count.min(retained.count());
        }
        let min_count = if has_minimum { MIN_VERSION_COUNT } else { 0 };
        while self.history.len() > max_count
            || self.version_bytes > max_bytes && self.history.len() > min_count
        {
            let oldest = self.history.pop_front().expect("an empty history is within its limits");
            self.version_bytes -= oldest.count_bytes();
            self.first_position += 1;
        }
    }

    /// Forgets texts before `required_id` if the patches exceed `max_bytes`.
    fn forget_texts(&mut self, max_bytes: usize, required_id: TextId) {
        if self.texts.patch_bytes() <= max_bytes {
            return;
        }
        // Forgetting an eighth at once amortizes the scan of the versions.
        while self.texts.patch_bytes() > max_bytes / 8 * 7 && self.texts.oldest_id() < required_id {
            self.texts.forget_oldest();
        }
    }

    fn find_largest_byte_count(&self) -> usize {
        self.history.iter().map(|version| version.byte_count as usize).max().unwrap_or(0)
    }

    /// Returns the text before the newest [`MIN_VERSION_COUNT`] versions that have been in force.
    /// Those that are skipped or aborted since, or are about to be, have no earlier text.
    fn find_oldest_required_text(&self) -> TextId {
        let started = self.history.iter().rev().filter(|it| !it.is_aborted && !it.is_skipped);
        let oldest = started.take(MIN_VERSION_COUNT).last();
        oldest.map_or(self.texts.oldest_id(), |version| version.previous_text)
    }

    pub(super) fn count_version_bytes(&self) -> usize {
        self.history.iter().map(|version| version.count_bytes()).sum()
    }
}
