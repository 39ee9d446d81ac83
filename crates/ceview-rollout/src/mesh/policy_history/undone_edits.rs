//! Compares what a submitted policy changes with what earlier edits changed.

use std::sync::Arc;

use ceview_model::RuleSet;
use ceview_policy::{ElementDelta, Policy};

use crate::policy_store::TextId;
use crate::{CompiledPolicy, Mesh};

/// The IDs of the text before an edit, and of the text after it.
pub(super) type TextIds = [TextId; 2];

/// Reads earlier texts, newest first, and compiles the one that two consecutive edits share once.
pub(super) struct TextReader<'a> {
    mesh: &'a Mesh,
    recent_rules: Option<(TextId, Arc<RuleSet>)>,
}

impl<'a> TextReader<'a> {
    pub fn new(mesh: &'a Mesh) -> Self {
        Self { mesh, recent_rules: None }
    }

    /// Returns what `submitted` adds to the newest saved text, and what it removes.
    pub fn compute_submitted_delta(&self, submitted: &CompiledPolicy) -> ElementDelta {
        let saved = self.mesh.get_saved_policy().1;
        ElementDelta::compute(&saved.text, &submitted.text)
    }

    pub fn get_delta(&self, ids @ [before_id, after_id]: TextIds) -> Arc<ElementDelta> {
        let texts = self.mesh.policies.texts();
        texts.get_or_compute_delta(ids, || {
            ElementDelta::compute(&texts.build_text(before_id), &texts.build_text(after_id))
        })
    }

    pub fn compile_rules(&mut self, [before_id, after_id]: TextIds) -> [Arc<RuleSet>; 2] {
        let compile = |id| {
            let policy = Policy::parse_saved(&self.mesh.policies.texts().build_text(id));
            policy.map(|it| it.share_parts().1).unwrap_or_default()
        };
        let recent = self.recent_rules.take().filter(|it| it.0 == after_id);
        let after = recent.map_or_else(|| compile(after_id), |it| it.1);
        let before = compile(before_id);
        self.recent_rules = Some((before_id, before.clone()));
        [before, after]
    }
}
