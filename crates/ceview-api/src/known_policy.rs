//! What a client remembers about the policy between requests.

use std::sync::Arc;

use ceview_policy::{Splice, TextPatch, compute_checksum};
use serde::{Deserialize, Serialize};

use crate::{PolicyEditRequest, PolicyPatchRequest, PolicyRequest, RuleChangeOptions, TextSplice};

/// A shorter text takes few packets, so a patch would save nothing.
const MIN_PATCHED_BYTES: usize = 4096;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct KnownPolicy {
    /// The text that the client read or applied last. The next one is sent as a patch of it.
    pub text: Arc<str>,
}

impl KnownPolicy {
    /// Returns `request` as a patch of the known text, if that is much shorter.
    pub(crate) fn to_patch(&self, request: &PolicyRequest) -> Option<PolicyPatchRequest> {
        if self.text.len().min(request.text.len()) < MIN_PATCHED_BYTES {
            return None;
        }
        let patch = TextPatch::compute(&self.text, &request.text);
        (patch.count_bytes() < request.text.len() / 2).then(|| PolicyPatchRequest {
            base_sha256: hash_policy_text(&self.text),
            splices: to_splices(patch),
            inventory: request.inventory.clone(),
            options: request.options,
        })
    }
}

impl PolicyPatchRequest {
    /// Returns whether this is a patch of `text`.
    pub fn has_base(&self, text: &str) -> bool {
        self.base_sha256.eq_ignore_ascii_case(&hash_policy_text(text))
    }

    /// Returns the patched text, or `None` if the splices do not fit `base`.
    pub fn apply_splices(&self, base: &str) -> Option<String> {
        to_text_patch(&self.splices).apply(base)
    }
}

impl PolicyEditRequest {
    /// Returns the edit that turns `base`, the text of the policy `base_id`, into `edited`.
    pub fn new(base_id: u64, base: &str, edited: &str, options: RuleChangeOptions) -> Self {
        let splices = to_splices(TextPatch::compute(base, edited));
        Self { base_id, base_crc32: compute_checksum(base), splices, options }
    }

    pub fn to_text_patch(&self) -> TextPatch {
        to_text_patch(&self.splices)
    }
}

fn to_splices(patch: TextPatch) -> Vec<TextSplice> {
    let to_splice = |Splice { offset, removed_length, inserted }| TextSplice {
        offset,
        removed_length,
        inserted: inserted.into(),
    };
    patch.0.into_iter().map(to_splice).collect()
}

fn to_text_patch(splices: &[TextSplice]) -> TextPatch {
    let splices = splices.iter().map(|splice| Splice {
        offset: splice.offset,
        removed_length: splice.removed_length,
        inserted: splice.inserted.as_str().into(),
    });
    TextPatch(splices.collect())
}

fn hash_policy_text(text: &str) -> String {
    let digest = ring::digest::digest(&ring::digest::SHA256, text.as_bytes());
    digest.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}
