//! Every retained policy text: the newest one whole, and each other as a patch of its successor.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, PoisonError};

use ceview_policy::{ElementDelta, TextPatch};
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
    /// By the IDs of the two texts. For the preparation of requests. `apply` never uses it.
    #[serde(skip)]
    deltas: Arc<Mutex<BTreeMap<[TextId; 2], CachedDelta>>>,
}

#[derive(Debug)]
struct CachedDelta {
    /// The patch before the later text. Clones of a log that have diverged differ in it.
    patch: Arc<TextPatch>,
    delta: Arc<ElementDelta>,
}

impl TextLog {
    pub fn new(text: Arc<str>) -> Self {
        let (patches, deltas) = Default::default();
        Self { newest: text, oldest_id: TextId(0), patches, patch_bytes: 0, deltas }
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

    /// Returns the cached difference between the distinct, retained texts `ids`, or else that of `compute`.
    pub fn get_or_compute_delta(
        &self,
        ids: [TextId; 2],
        compute: impl FnOnce() -> ElementDelta,
    ) -> Arc<ElementDelta> {
        let patch = &self.patches[(ids[0].max(ids[1]).0 - self.oldest_id.0 - 1) as usize];
        let lock_deltas = || self.deltas.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(cached) = lock_deltas().get(&ids).filter(|it| Arc::ptr_eq(&it.patch, patch)) {
            return cached.delta.clone();
        }
        let delta = Arc::new(compute());
        let mut deltas = lock_deltas();
        while let Some(oldest) = deltas.first_entry().filter(|it| it.key()[0] < self.oldest_id) {
            oldest.remove();
        }
        deltas.insert(ids, CachedDelta { patch: patch.clone(), delta: delta.clone() });
        delta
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

    /// Returns the size of the patches of the texts after `id`.
    pub fn count_bytes_after(&self, id: TextId) -> usize {
        let age = (self.get_newest_id().0 - id.0) as usize;
        self.patches.iter().rev().take(age).map(|patch| patch.count_bytes()).sum()
    }

    pub fn count_patch_bytes(&self) -> usize {
        self.patches.iter().map(|patch| patch.count_bytes()).sum()
    }
}
