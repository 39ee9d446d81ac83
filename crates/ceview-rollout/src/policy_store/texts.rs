//! Every retained policy text: the newest one whole, and each other as a patch of its successor.

use std::sync::Arc;

use ceview_policy::TextPatch;
use serde::{Deserialize, Serialize};

/// The position of a text in the [`TextLog`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct TextId(u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct TextLog {
    newest: Arc<str>,
    oldest_id: TextId,
    /// Oldest first. Each turns the next text into its own.
    patches: imbl::Vector<Arc<TextPatch>>,
    patch_bytes: usize,
}

impl TextLog {
    pub fn new(text: Arc<str>) -> Self {
        Self { newest: text, oldest_id: TextId(0), patches: imbl::Vector::new(), patch_bytes: 0 }
    }

    pub fn newest(&self) -> &Arc<str> {
        &self.newest
    }

    pub fn oldest_id(&self) -> TextId {
        self.oldest_id
    }

    pub fn patch_bytes(&self) -> usize {
        self.patch_bytes
    }

    pub fn get_newest_id(&self) -> TextId {
        TextId(self.oldest_id.0 + self.patches.len() as u64)
    }

    /// Appends the newest text with `patch` applied. Returns `None` if the patch does not fit.
    pub fn append(&mut self, patch: &TextPatch) -> Option<TextId> {
        if !patch.is_empty() {
            let text = patch.apply(&self.newest)?;
            let inverse = patch.invert(&self.newest);
            self.patch_bytes += inverse.count_bytes();
            self.patches.push_back(Arc::new(inverse));
            self.newest = text.into();
        }
        Some(self.get_newest_id())
    }

    /// Builds the text `id`, which must be retained.
    pub fn build_text(&self, id: TextId) -> Arc<str> {
        let age = (self.get_newest_id().0 - id.0) as usize;
        assert!(age <= self.patches.len(), "{id:?} is before {:?}", self.oldest_id);
        match &Vec::from_iter(self.patches.iter().rev().take(age).map(Arc::as_ref))[..] {
            [] => self.newest.clone(),
            patches => TextPatch::apply_all(&self.newest, patches).into(),
        }
    }

    /// Iterates over the IDs from `last` back to `first`.
    pub fn iter_ids_back(last: TextId, first: TextId) -> impl Iterator<Item = TextId> {
        (first.0..=last.0).rev().map(TextId)
    }

    pub fn forget_oldest(&mut self) {
        let patch = self.patches.pop_front().expect("the newest text is never forgotten");
        self.patch_bytes -= patch.count_bytes();
        self.oldest_id.0 += 1;
    }

    pub fn count_patch_bytes(&self) -> usize {
        self.patches.iter().map(|patch| patch.count_bytes()).sum()
    }
}
