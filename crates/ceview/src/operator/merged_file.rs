//! Writes the result of a merge back to the edited file, which makes it the base of the next edit.

use std::path::PathBuf;

use anyhow::ensure;
use ceview_api::Client;

use crate::output::{note, warn};

#[derive(Clone)]
pub struct MergedFile {
    pub path: PathBuf,
    /// What the file held when it was submitted.
    pub text: String,
}

/// Writes the newest saved policy into `file`, and returns its ID. Unlike the text of the merge's own
/// change, that one has the addresses of later renumbers.
pub async fn update_merged_file(client: &Client, file: Option<&MergedFile>) -> Option<u64> {
    let MergedFile { path, text } = file?;
    let update = async {
        let newest = client.get_policy().await?;
        let (id, saved) = (newest.id, newest.text);
        if saved != *text {
            ensure!(std::fs::read_to_string(path)? == *text, "it has changed meanwhile");
            std::fs::write(path, &saved)?;
            note(&format!("{path:?} now has the other changes since its base too"));
        }
        Ok(id)
    };
    let describe = |error: anyhow::Error| {
        warn(&format!("cannot update {path:?}: {error:#}; `ceview policy get` prints the result"));
    };
    update.await.map_err(describe).ok()
}
