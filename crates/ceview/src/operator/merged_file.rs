//! Writes the result of a merge back to the edited file, which makes it the base of the next edit.

use std::path::PathBuf;

use anyhow::ensure;
use ceview_api::{Client, KnownPolicy};

use crate::output::{note, warn};

#[derive(Clone)]
pub struct MergedFile {
    pub path: PathBuf,
    /// What the file held when it was submitted.
    pub text: String,
}

/// Returns whether `file` now holds the policy of change `id`.
pub async fn update_merged_file(client: &Client, file: Option<&MergedFile>, id: u64) -> bool {
    let Some(MergedFile { path, text }) = file else { return false };
    let update = async {
        let saved = client.get_policy_version(id).await?.text;
        if saved != *text {
            ensure!(std::fs::read_to_string(path)? == *text, "it has changed meanwhile");
            std::fs::write(path, &saved)?;
            note(&format!("{path:?} now has the other changes since its base too"));
        }
        client.set_known_policy(KnownPolicy { text: saved.into() });
        Ok(())
    };
    let describe = |error: anyhow::Error| {
        warn(&format!(
            "cannot update {path:?}: {error:#}; `ceview policy get {id}` prints the result"
        ));
    };
    update.await.map_err(describe).is_ok()
}
