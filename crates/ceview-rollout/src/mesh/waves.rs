//! Publishes the waves of rotations, renumbers and peerings as credit allows (R32).

use ceview_model::Generation;

use crate::common::Common;
use crate::generations::Draft;
use crate::waves::WaveCredit;
use crate::{Mesh, Observer};

impl Mesh {
    pub(super) fn advance_transitions(&mut self, observer: &mut dyn Observer) {
        self.wave_credit.count_answers(&self.rotations, &self.common);
        self.advance_renumber(observer);
        self.advance_rotations(observer);
        self.advance_peering_pass(observer);
        self.wave_credit.finish_entry();
    }

    pub(super) fn has_wave_credit(&self) -> bool {
        self.wave_credit.is_available(&self.common)
    }

    /// Returns whether the next entry continues a step of a transition (R23).
    pub fn has_unfinished_step(&self) -> bool {
        let has_due_wave = || {
            self.rotations.has_due_wave(&self.common)
                || self.has_due_adoption_step()
                || self.renumber.as_ref().is_some_and(|renumber| renumber.has_due_wave())
        };
        self.rotations.has_unfinished_scan()
            || self.rule_changes.needs_next_entry(&self.common)
            || !self.pending_cut_offs.is_empty()
            || self.has_wave_credit() && has_due_wave()
    }
}

impl Common {
    pub(super) fn publish_wave(
        &mut self,
        draft: Draft,
        credit: &mut WaveCredit,
        observer: &mut dyn Observer,
    ) -> Generation {
        let byte_count = draft.estimate_step_bytes();
        let generation = self.publish(draft, observer);
        credit.record_wave(generation, byte_count, self);
        generation
    }
}
