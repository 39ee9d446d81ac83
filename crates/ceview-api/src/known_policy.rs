//! What a client remembers about the policy between requests.

use std::sync::Arc;

use ceview_policy::TextPatch;
use serde::{Deserialize, Serialize};

use crate::{PolicyPatchRequest, PolicyRequest, TextSplice};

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
        let to_splice = |ceview_policy::Splice { offset, removed_length, inserted }| TextSplice {
            offset,
            removed_length,
            inserted: inserted.into(),
        };
        (patch.count_bytes() < request.text.len() / 2).then(|| PolicyPatchRequest {
            base_sha256: hash_policy_text(&self.text),
            splices: patch.0.into_iter().map(to_splice).collect(),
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
        let splices = self.splices.iter().map(|splice| ceview_policy::Splice {
            offset: splice.offset,
            removed_length: splice.removed_length,
            inserted: splice.inserted.as_str().into(),
        });
        TextPatch(splices.collect()).apply(base)
    }
}

fn hash_policy_text(text: &str) -> String {
    let digest = ring::digest::digest(&ring::digest::SHA256, text.as_bytes());
    digest.as_ref().iter().map(|byte| format!("{byte:02x}")).collect()
}
