//! Finds the changes by other operators that a submitted policy would undo.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use ceview_model::{ChangeId, Identity};

use super::undone_edits::Submission;
use crate::mesh::enrollment::normalize_identity;
use crate::{ChangeKind, EventKind, Mesh, PolicyVersion, VersionEntry, VersionState};

pub struct UnseenChanges {
    /// One line for each, newest first. Never empty.
    pub descriptions: Vec<String>,
    /// The text that they changed, if the history has it.
    pub previous_text: Option<Arc<str>>,
}

impl Mesh {
    /// Finds the changes and aborts by other operators that `text` and `retags` from `actor` would
    /// undo. `text` is an edit of the result of change `last_read_id`, or else of the actor's last text.
    pub fn find_unseen_changes(
        &self,
        actor: &str,
        last_read_id: Option<ChangeId>,
        text: &str,
        retags: &[Identity],
    ) -> Option<UnseenChanges> {
        let submission = &mut Submission::new(self, text);
        self.find_changes_since_read(actor, last_read_id, submission, retags).or_else(|| {
            // An unknown ID after a known one is from a lost history, which may lack earlier changes too.
            let read_id = last_read_id?;
            let known_ids = self.policies.iter_versions().map(|it| it.version.id);
            let known_ids = known_ids.chain([self.get_saved_policy().0]);
            let is_lost = known_ids.filter(|&id| id <= read_id).max()? != read_id;
            is_lost.then(|| self.find_changes_since_read(actor, None, submission, retags))?
        })
    }

    fn find_changes_since_read(
        &self,
        actor: &str,
        last_read_id: Option<ChangeId>,
        submission: &mut Submission<'_>,
        retags: &[Identity],
    ) -> Option<UnseenChanges> {
        let nodes = retags.iter().filter_map(|identity| self.find_node(&identity.name).ok());
        let first_node_ids: BTreeSet<_> =
            nodes.map(|node| self.policies.get_first_node_id(node.id())).collect();
        let has_common_retag = |version: &PolicyVersion| {
            self.policies.iter_retagged(version).any(|it| first_node_ids.contains(&it))
        };
        let seen_id = self.find_last_seen_change(actor, last_read_id);
        let (mut descriptions, mut previous_text) = (Vec::new(), None);
        // A renumber rewrites elements, which then no longer equal those of an earlier edit.
        let mut is_rewritten = false;
        submission.forget_own_edits();
        let mut unchecked_end = u64::MAX;
        for VersionEntry { version, position, .. } in self.iter_rule_changes_after(seen_id) {
            let later_count = std::mem::replace(&mut unchecked_end, position) - position;
            let mut later = self.policies.iter_started_from(position).take(later_count as usize);
            is_rewritten |=
                later.any(|it| it.kind == ChangeKind::Renumber) && submission.edits_literals();
            let (before_id, after_id) = (version.previous_text, version.text);
            if version.actor == actor {
                submission.add_own_edit(before_id, after_id);
            } else if has_common_retag(version)
                || is_rewritten && version.edits_text()
                || submission.undoes_edit(before_id, after_id)
            {
                descriptions.push(describe_version(version, "by", &version.actor));
                previous_text = Some(version.previous_text);
            }
        }
        // Reading the policy shows no queued retag, and an earlier export has the tags in force.
        let restored_ids = BTreeSet::from_iter(retags.iter().filter_map(|identity| {
            let node = self.find_node(&identity.name).ok()?;
            (normalize_identity(identity).ok()?.tags == node.record.identity.tags)
                .then(|| node.id())
        }));
        for queued in self.policies.queue().iter().rev() {
            if queued.id <= seen_id
                && queued.version.actor != actor
                && queued.retags.iter().any(|(node_id, _)| restored_ids.contains(node_id))
            {
                let change = describe_version(&queued.version, "by", &queued.version.actor);
                descriptions.push(format!("{change}, which is queued; a new export has it"));
            }
        }
        // The text may have parts of any version that was queued since its base, or that the base
        // built on.
        let is_aborted = |entry: &VersionEntry<'_>| entry.state == VersionState::Aborted;
        let aborted_base = self.find_policy_version(seen_id).ok().filter(is_aborted);
        for VersionEntry { version, position, .. } in
            self.policies.iter_versions().filter(is_aborted)
        {
            let is_in_base =
                version.id <= seen_id && aborted_base.is_some_and(|base| position >= base.position);
            if (is_in_base || version.id > seen_id)
                && let aborter = self.find_last_actor(version.id)
                && aborter != Some(actor)
                && (is_in_base && has_common_retag(version)
                    || submission.undoes_edit(version.text, version.previous_text))
            {
                let aborter = aborter.unwrap_or("an operator");
                descriptions.push(describe_version(version, "aborted by", aborter));
                previous_text = Some(aborted_base.map_or(version, |base| base.version).text);
            }
        }
        for description in self.describe_revived_retags(actor, retags) {
            if !descriptions.contains(&description) {
                descriptions.push(description);
            }
        }
        if submission.is_budget_exhausted() {
            descriptions.push("possibly earlier changes, which are too many to compare".into());
        }
        if !self.has_every_version_after(seen_id) {
            descriptions.push("possibly changes that the history no longer has".into());
        }
        (!descriptions.is_empty()).then(|| UnseenChanges {
            descriptions,
            previous_text: previous_text.map(|id| self.policies.texts().build_text(id)),
        })
    }

    /// Describes each change that another operator has aborted, if it is the last retag of a node
    /// and `retags` repeat it. An export from before the abort has it, whatever `actor` read since.
    fn describe_revived_retags(&self, actor: &str, retags: &[Identity]) -> Vec<String> {
        let mut identities = BTreeMap::from_iter(retags.iter().filter_map(|identity| {
            let first_node_id =
                self.policies.get_first_node_id(self.find_node(&identity.name).ok()?.id());
            Some((first_node_id, normalize_identity(identity).ok()?))
        }));
        let mut descriptions = Vec::new();
        for VersionEntry { state, version, .. } in self.policies.iter_versions() {
            if identities.is_empty() {
                break;
            }
            let mut is_repeated = false;
            for retag in version.retags.iter() {
                let Some(identity) = identities.remove(&retag.first_node_id) else { continue };
                let mut added =
                    retag.identity.tags.iter().filter(|tag| !retag.previous.tags.contains(tag));
                is_repeated |=
                    identity == *retag.identity || added.any(|tag| identity.tags.contains(tag));
            }
            if is_repeated
                && state == VersionState::Aborted
                && let aborter = self.find_last_actor(version.id)
                && aborter != Some(actor)
            {
                let aborter = aborter.unwrap_or("an operator");
                descriptions.push(describe_version(version, "aborted by", aborter));
            }
        }
        descriptions
    }

    fn find_last_seen_change(&self, actor: &str, last_read_id: Option<ChangeId>) -> ChangeId {
        // An unknown ID after the newest was read before a restore.
        let last_read_id = last_read_id
            .filter(|&id| id <= self.get_saved_policy().0 || self.find_policy_version(id).is_ok());
        if let Some(id) = last_read_id {
            return id;
        }
        let own =
            self.policies.iter_versions().filter(|VersionEntry { state, version, .. }| {
                version.actor == actor
                    && version.is_text_from_actor
                    && (*state != VersionState::Aborted
                        || self.find_last_actor(version.id) != Some(actor))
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

    fn find_last_actor(&self, id: ChangeId) -> Option<&str> {
        match &self.iter_audit().rfind(|event| event.change == Some(id))?.kind {
            EventKind::Audit { actor } => Some(actor),
            _ => None,
        }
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

fn describe_version(version: &PolicyVersion, relation: &str, actor: &str) -> String {
    let reason = version.message.as_ref().map(|it| format!(" ({it:?})")).unwrap_or_default();
    format!("change {} {relation} {actor}: {}{reason}", version.id, version.description)
}
