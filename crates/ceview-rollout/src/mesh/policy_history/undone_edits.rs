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

struct Edit {
    submitted: Elements,
    added: Elements,
    removed: Elements,
}

impl Edit {
    fn is_empty(&self) -> bool {
        self.added.is_empty() && self.removed.is_empty()
    }

    fn reverses(&self, before: &Elements, after: &Elements) -> bool {
        self.removed.has_addition(before, after) || self.added.has_addition(after, before)
    }
}

pub(super) struct Submission<'a> {
    mesh: &'a Mesh,
    text: &'a str,
    /// What the submission adds to the saved text, and what it removes. Computed at the first use,
    /// because most submissions follow no edit by another operator.
    edit: Option<Edit>,
    /// The submitter's own edits since the base, except those that have been compared.
    own_edits: Vec<[TextId; 2]>,
    is_own_edit_undone: bool,
    /// The texts of the last comparison, of which the next one shares one.
    recent_texts: BTreeMap<TextId, Rc<Elements>>,
    parsed_bytes: usize,
    is_budget_exhausted: bool,
}

impl<'a> Submission<'a> {
    pub fn new(mesh: &'a Mesh, text: &'a str) -> Self {
        Self {
            mesh,
            text,
            edit: None,
            own_edits: Vec::new(),
            is_own_edit_undone: false,
            recent_texts: BTreeMap::new(),
            parsed_bytes: 0,
            is_budget_exhausted: false,
        }
    }

    /// Records an edit that the submitter saved after the base of the submission, and after the
    /// edits that later calls of [`Self::undoes_edit`] name.
    pub fn add_own_edit(&mut self, before_id: TextId, after_id: TextId) {
        self.own_edits.push([before_id, after_id]);
    }

    pub fn forget_own_edits(&mut self) {
        (self.own_edits, self.is_own_edit_undone) = (Vec::new(), false);
    }

    /// Returns whether a call of [`Self::undoes_edit`] has returned `false` without comparing.
    pub fn is_budget_exhausted(&self) -> bool {
        self.is_budget_exhausted
    }

    /// Returns whether the submission removes an element that the edit from text `before_id` to
    /// text `after_id` added, or adds one that it removed.
    ///
    /// An own edit may have altered such an element, and nothing links the two forms. So if the
    /// submission undoes an own edit, it has to contain the earlier edit unaltered.
    pub fn undoes_edit(&mut self, before_id: TextId, after_id: TextId) -> bool {
        let Some([before, after]) = self.load_texts([before_id, after_id]) else { return false };
        let edit = self.get_edit();
        edit.reverses(&before, &after)
            || !edit.submitted.contains_edit(&before, &after) && self.undoes_own_edit()
    }

    fn undoes_own_edit(&mut self) -> bool {
        while !self.is_own_edit_undone
            && let Some(ids) = self.own_edits.pop()
        {
            let texts = self.load_texts(ids);
            self.is_own_edit_undone =
                texts.is_some_and(|[before, after]| self.get_edit().reverses(&before, &after));
        }
        self.is_own_edit_undone
    }

    /// Returns `None` if there is nothing to compare, or the budget is exhausted.
    fn load_texts(&mut self, [before_id, after_id]: [TextId; 2]) -> Option<[Rc<Elements>; 2]> {
        if before_id == after_id || self.get_edit().is_empty() {
            return None;
        }
        if self.parsed_bytes > MAX_PARSED_BYTES {
            self.is_budget_exhausted = true;
            return None;
        }
        let [before, after] = [before_id, after_id].map(|id| self.load_text(id));
        self.recent_texts =
            BTreeMap::from([(before_id, before.clone()), (after_id, after.clone())]);
        Some([before, after])
    }

    /// Returns whether the submission adds or removes an element that a renumber could rewrite.
    pub fn edits_literals(&mut self) -> bool {
        let Edit { added, removed, .. } = self.get_edit();
        added.may_have_literals() || removed.may_have_literals()
    }

    fn get_edit(&mut self) -> &Edit {
        self.edit.get_or_insert_with(|| {
            let [saved, submitted] =
                [&self.mesh.get_saved_policy().1.text, self.text].map(parse_text);
            Edit {
                added: submitted.subtract(&saved),
                removed: saved.subtract(&submitted),
                submitted,
            }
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
