//! Finds the retags that inventory rows of unknown age would undo.

use std::collections::{BTreeMap, BTreeSet};

use ceview_model::{ChangeId, Identity, NodeId};
use smol_str::SmolStr;

use super::UnseenChanges;
use crate::{Mesh, Refusal, VersionEntry};

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Attribute {
    Tag(SmolStr),
    User,
    Site,
}

fn iter_differences<'a>(
    first: &'a Identity,
    second: &'a Identity,
) -> impl Iterator<Item = Attribute> {
    let added = second.tags.iter().filter(|tag| !first.tags.contains(tag));
    let removed = first.tags.iter().filter(|tag| !second.tags.contains(tag));
    let tags = added.chain(removed).cloned().map(Attribute::Tag);
    tags.chain((first.user != second.user).then_some(Attribute::User))
        .chain((first.site != second.site).then_some(Attribute::Site))
}

impl Mesh {
    /// Finds the last change or abort of each tag, user and site that `retags` from `actor` alter.
    /// Nothing shows when those were written, so every one by another operator is a conflict.
    pub fn find_undone_retags(
        &self,
        actor: &str,
        retags: &[Identity],
    ) -> Result<UnseenChanges, Refusal> {
        let mut unseen = UnseenChanges::default();
        if retags.is_empty() {
            return Ok(unseen);
        }
        let mut identities = BTreeMap::new();
        let mut list_differences = |retags: &[(NodeId, std::sync::Arc<Identity>)]| {
            let mut differences = BTreeSet::new();
            for (node_id, identity) in retags {
                let previous = identities.insert(*node_id, identity.clone());
                let previous =
                    previous.as_ref().unwrap_or(&self.common.members[*node_id].record.identity);
                let first_node_id = self.policies.get_first_node_id(*node_id);
                differences
                    .extend(iter_differences(previous, identity).map(|it| (first_node_id, it)));
            }
            differences
        };
        let queue = self.policies.queue().iter();
        let mut queued: BTreeMap<ChangeId, _> =
            queue.map(|it| (it.id, list_differences(&it.retags))).collect();
        let retags = self.resolve_retags(retags)?;
        let mut pending = list_differences(&retags);
        let submitted = BTreeMap::from_iter(
            retags
                .iter()
                .map(|(node_id, identity)| (self.policies.get_first_node_id(*node_id), identity)),
        );

        for entry @ VersionEntry { version, .. } in self.policies.iter_versions() {
            if pending.is_empty() {
                break;
            }
            let started = version.retags.iter().flat_map(|retag| {
                // A row that only drops the same tag as an aborted retag does not repeat that retag.
                let is_ignored = |attribute: &Attribute| {
                    matches!(attribute, Attribute::Tag(tag) if version.is_aborted
                        && retag.previous.tags.contains(tag)
                        && submitted.get(&retag.first_node_id).is_none_or(|it| it.tags != retag.identity.tags))
                };
                let differences = iter_differences(&retag.previous, &retag.identity);
                differences.filter(move |it| !is_ignored(it)).map(|it| (retag.first_node_id, it))
            });
            let differences = started.chain(queued.remove(&version.id).unwrap_or_default());
            let undone = Vec::from_iter(differences.filter(|it| pending.contains(it)));
            if undone.is_empty() {
                continue;
            }
            let author = self.find_author(entry);
            if author == Some(actor) && version.is_aborted {
                continue;
            }
            undone.iter().for_each(|it| _ = pending.remove(it));
            if author != Some(actor) {
                unseen.conflicts.push(self.describe_version(entry));
            } else if !version.is_text_from_actor {
                unseen.reversals.push(self.describe_version(entry));
            }
        }
        Ok(unseen)
    }
}
