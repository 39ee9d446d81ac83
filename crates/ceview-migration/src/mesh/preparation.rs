//! The work that a proposer does so that `apply` need not: it reduces a policy to a difference,
//! translates policies for a renumber, and refuses what would cost too much (R23).

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::model::TextPatch;
use crate::model::{Rule, RuleSet};
use ceview_model::encoding::Encoding;
use ceview_policy::{Policy, PolicyErrors};

use crate::{Action, AddressPlan, Mesh, PolicyEdit, PolicyTranslation, Refusal, Request};

const MAX_MESSAGE_BYTES: usize = 1000;
/// Bounds the texts and rules of the policies that one renumber translates.
const MAX_TRANSLATED_BYTES: u64 = 64 << 20;

impl Mesh {
    /// Adds the translation of the saved policies to a renumber or its abort. Release 0.1.0 computed
    /// that in `apply`, and later releases log it.
    pub fn prepare_request(&self, mut request: Request) -> Result<Request, Refusal> {
        request.message.as_deref().map(validate_message).transpose()?;
        let renumber = self.renumber.as_ref();
        let plan = match &request.action {
            Action::Renumber(renumber) => Some(self.plan_renumber(renumber)?),
            Action::Abort(id) => renumber
                .filter(|renumber| renumber.id() == *id)
                .and_then(|renumber| renumber.get_unretired_plan().map(AddressPlan::reverse)),
            _ => None,
        };
        request.translation = plan.map(|plan| self.prepare_translation(&plan)).transpose()?;
        Ok(request)
    }

    fn prepare_translation(&self, plan: &AddressPlan) -> Result<PolicyTranslation, Refusal> {
        let mut translation = PolicyTranslation {
            revision: self.policies.revision(),
            networks: BTreeMap::new(),
            edits: Vec::new(),
        };
        if !self
            .policies
            .iter_saved_texts()
            .any(|(_, text)| ceview_policy::may_have_literals(&text))
        {
            return Ok(translation);
        }
        let mut translate_exactly = plan.build_exact_translator(self.common.version);
        let mut translate = |network| {
            translate_exactly(network).inspect(|&new| _ = translation.networks.insert(network, new))
        };
        let mut previous_text = self.policies.texts().newest().clone();
        let mut previous_rules = self.policies.current().rules.clone();
        let (mut translated_bytes, mut is_changed) = (0, false);
        for (id, mut text) in self.policies.iter_saved_texts() {
            if translated_bytes > MAX_TRANSLATED_BYTES && !self.common.version.is_migrating() {
                return Err(Refusal::conflict(format!(
                    "the {} queued rule changes have over {} MiB of policies to translate",
                    self.policies.queue().len(),
                    MAX_TRANSLATED_BYTES >> 20
                ))
                .with_help("abort them, or release them with a rule change that has --overlap"));
            }
            let to_refusal = |errors| describe_untranslatable(id, errors);
            let mut policy = Policy::parse_saved(&text).map_err(to_refusal)?;
            if let Some(rewritten) = policy.rewrite_networks(&mut translate).map_err(to_refusal)? {
                policy = Policy::parse_saved(&rewritten).map_err(to_refusal)?;
                (text, is_changed) = (rewritten.into(), true);
            }
            let rules = Arc::new(compile_rules(policy));
            translated_bytes += text.len() as u64 + count_rule_bytes(rules.as_slice());
            translation.edits.push(PolicyEdit {
                text: TextPatch::compute_contiguous(&previous_text, &text),
                rules: Arc::new(previous_rules.diff(&rules)),
            });
            (previous_text, previous_rules) = (text, rules);
        }
        translation.edits.retain(|_| is_changed);
        Ok(translation)
    }
}

impl PolicyTranslation {
    /// Repeats the checks that depend on the nodes, which can change after the preparation.
    pub(super) fn is_valid_for(&self, plan: &AddressPlan) -> bool {
        self.networks.iter().all(|(&old, &new)| plan.translate_for_planned_nodes(old) == Ok(new))
    }
}

fn describe_untranslatable(id: crate::model::ChangeId, errors: PolicyErrors) -> Refusal {
    Refusal::conflict(format!("cannot translate the policy of change {id}: {errors}"))
        .with_help("name those nodes by tag, or remove the literal, and try again")
}

fn validate_message(message: &str) -> Result<(), Refusal> {
    if message.len() > MAX_MESSAGE_BYTES {
        let byte_count = message.len();
        return Err(Refusal::invalid(format!(
            "the message has {byte_count} bytes, over the limit of {MAX_MESSAGE_BYTES}"
        )));
    }
    Ok(())
}

fn count_rule_bytes(rules: &[Rule]) -> u64 {
    rules.iter().map(Rule::estimate_encoded_bytes).sum()
}

/// This module is the only user of the current policy compiler, and takes its result as bytes.
fn compile_rules(policy: Policy) -> RuleSet {
    let bytes = Encoding::V2.encode(&policy.into_rules());
    Encoding::V2.decode(&bytes).expect("a policy of release 0.1.0 has no later kind of rule")
}
