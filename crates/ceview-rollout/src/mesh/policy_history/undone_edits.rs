//! Decides whether a submitted policy text undoes an earlier edit.

use std::collections::BTreeMap;
use std::rc::Rc;

use ceview_policy::Elements;

use crate::Mesh;
use crate::policy_store::TextId;

/// Bounds the time for which one submission parses earlier texts.
const MAX_PARSED_BYTES: usize = 16 << 20;
/// The cost of building a text, however short it is.
const TEXT_OVERHEAD_BYTES: usize = 8 << 10;

pub(super) struct Submission<'a> {
    mesh: &'a Mesh,
    text: &'a str,
    /// What the submission adds to the saved text, and what it removes. Computed at the first use,
    /// because most submissions follow no edit by another operator.
    edit: Option<[Elements; 2]>,
    /// The texts of the last comparison, of which the next one shares one.
    recent_texts: BTreeMap<TextId, Rc<Elements>>,
    parsed_bytes: usize,
    is_budget_exhausted: bool,
}

impl<'a> Submission<'a> {
    pub fn new(mesh: &'a Mesh, text: &'a str) -> Self {
        let recent_texts = BTreeMap::new();
        Self { mesh, text, edit: None, recent_texts, parsed_bytes: 0, is_budget_exhausted: false }
    }

    /// Returns whether a call of [`Self::undoes_edit`] has returned `false` without comparing.
    pub fn is_budget_exhausted(&self) -> bool {
        self.is_budget_exhausted
    }

    /// Returns whether the submission removes an element that the edit from text `before_id` to
    /// text `after_id` added, or adds one that it removed.
    pub fn undoes_edit(&mut self, before_id: TextId, after_id: TextId) -> bool {
        if before_id == after_id || self.get_edit().iter().all(Elements::is_empty) {
            return false;
        }
        if self.parsed_bytes > MAX_PARSED_BYTES {
            self.is_budget_exhausted = true;
            return false;
        }
        let [before, after] = [before_id, after_id].map(|id| self.load_text(id));
        self.recent_texts =
            BTreeMap::from([(before_id, before.clone()), (after_id, after.clone())]);
        let [added, removed] = self.get_edit();
        removed.has_addition(&before, &after) || added.has_addition(&after, &before)
    }

    /// Returns whether the submission adds or removes an element that a renumber could rewrite.
    pub fn edits_literals(&mut self) -> bool {
        self.get_edit().iter().any(Elements::may_have_literals)
    }

    fn get_edit(&mut self) -> &[Elements; 2] {
        self.edit.get_or_insert_with(|| {
            let [saved, submitted] =
                [&self.mesh.get_saved_policy().1.text, self.text].map(parse_text);
            [submitted.subtract(&saved), saved.subtract(&submitted)]
        })
    }

    fn load_text(&mut self, id: TextId) -> Rc<Elements> {
        self.recent_texts.get(&id).cloned().unwrap_or_else(|| {
            let text = self.mesh.policies.texts().build_text(id);
            self.parsed_bytes += text.len() + TEXT_OVERHEAD_BYTES;
            parse_text(&text).into()
        })
    }
}

/// A mesh's initial text can be empty. Every later one was valid when it was saved.
fn parse_text(text: &str) -> Elements {
    Elements::parse(text).unwrap_or_default()
}
