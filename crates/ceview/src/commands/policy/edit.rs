//! `ceview policy edit` and `ceview policy apply --merge`, which submit an edit of one version.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};
use ceview_api::{ChangeKind, Client, Operation, PolicyEditRequest};
use ceview_policy::compute_checksum;

use crate::exit::Failure;
use crate::operator::input::read_policy;
use crate::operator::merged_file::MergedFile;
use crate::operator::policy_cache::{PolicyCache, to_cache_key};
use crate::operator::submit::{RuleChangeArguments, submit_change};
use crate::options::GlobalOptions;
use crate::output::note;

const MAX_SEARCHED_VERSION_COUNT: usize = 10_000;

pub fn merge_file(
    options: &GlobalOptions,
    file: PathBuf,
    base_id: Option<u64>,
    change: RuleChangeArguments,
    is_forced: bool,
) -> anyhow::Result<()> {
    let text = read_policy(&file)?;
    let request = options.run_with_client(async |client| {
        let cache = PolicyCache::load(options, client);
        let checksum =
            cache.as_ref().filter(|it| base_id.is_none_or(|id| it.find_base_id(&file) == Some(id)));
        let checksum = checksum.and_then(|cache| cache.find_base_checksum(&file));
        let base_id = base_id.or_else(|| cache.as_ref()?.find_base_id(&file)).ok_or_else(|| {
            Failure::usage(format!("{file:?} has no recorded base")).with_help(format!(
                "give --base ID, or edit the result of `ceview policy get{} > FILE`",
                format_part_option(options)
            ))
        })?;
        let cached = cache.as_ref().and_then(|cache| cache.find_text(base_id));
        let base =
            match cached.filter(|text| checksum.is_none_or(|it| it == compute_checksum(text))) {
                Some(base) => base.into(),
                None => fetch_base_text(client, base_id, checksum).await?,
            };
        Ok(PolicyEditRequest::new(base_id, &base, &text, change.to_options()))
    })?;
    let mut arguments = change.into_submit(is_forced);
    arguments.merged_file = to_cache_key(&file).map(|_| MergedFile { path: file.clone(), text });
    (arguments.policy_file, arguments.is_base_stated) = (Some(file), base_id.is_some());
    submit_change(options, &Operation::EditPolicy(request), arguments)
}

/// Returns the text with `checksum` among those that version `id` has had. Each renumber before the next
/// rule change makes another.
async fn fetch_base_text(
    client: &Client,
    id: u64,
    checksum: Option<u32>,
) -> anyhow::Result<String> {
    let is_base = |text: &str| checksum.is_none_or(|it| it == compute_checksum(text));
    let newest = client.get_policy().await?;
    if newest.id == id && is_base(&newest.text) {
        return Ok(newest.text);
    }
    let original = client.get_policy_version(id).await?.text;
    if is_base(&original) {
        return Ok(original);
    }
    let versions = client.list_policy_versions(MAX_SEARCHED_VERSION_COUNT).await?;
    let later = versions.iter().take_while(|version| version.id != id);
    for renumber in
        Vec::from_iter(later.filter(|it| it.kind == ChangeKind::Renumber)).into_iter().rev()
    {
        let rewritten = client.get_policy_version(renumber.id).await?.text;
        if is_base(&rewritten) {
            return Ok(rewritten);
        }
    }
    // The edit then includes the differing addresses, for which the cluster refuses it.
    Ok(original)
}

pub fn edit_interactively(
    options: &GlobalOptions,
    change: RuleChangeArguments,
) -> anyhow::Result<()> {
    let base = options.run_with_client(async |client| Ok(client.get_policy().await?))?;
    let file = tempfile::Builder::new().prefix("ceview-policy-").suffix(".hujson").tempfile()?;
    let path = file.into_temp_path();
    std::fs::write(&path, &base.text)?;
    run_editor(&path)?;
    // The file outlives a refusal, a dry run and an interrupt.
    let path = path.keep()?;
    let arguments = change.clone().into_submit(false);
    let is_dry_run = arguments.preview.dry_run;
    let result = read_policy(&path).and_then(|text| {
        let request = PolicyEditRequest::new(base.id, &base.text, &text, change.to_options());
        submit_change(options, &Operation::EditPolicy(request), arguments)
    });
    if result.is_ok() && !is_dry_run {
        return Ok(std::fs::remove_file(path)?);
    }
    let (path, id, part) = (path.display(), base.id, format_part_option(options));
    note(&format!(
        "your edit is kept: `ceview policy apply {path} --merge --base {id}{part}` submits it"
    ));
    result
}

/// Returns the command's `--part` option with a leading space, or an empty string.
fn format_part_option(options: &GlobalOptions) -> String {
    options.part.as_ref().map(|name| format!(" --part {name}")).unwrap_or_default()
}

fn run_editor(path: &Path) -> anyhow::Result<()> {
    let mut editors = ["VISUAL", "EDITOR"].into_iter().filter_map(|name| std::env::var(name).ok());
    let editor = editors.find(|it| !it.is_empty()).unwrap_or_else(|| "vi".into());
    // The variable can have arguments, as for git. The path stays out of the script.
    let script = format!("{editor} \"$1\"");
    let status = Command::new("sh").args(["-c", &script, "sh"]).arg(path).status();
    let status = status.with_context(|| format!("cannot run the editor {editor:?}"))?;
    ensure!(
        status.success(),
        "the editor {editor:?} ended with {status}, so nothing was submitted"
    );
    Ok(())
}
