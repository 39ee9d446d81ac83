//! Keeps a mistyped output path from destroying a file such as the operator's or a backup.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use ceview_api::controllers::CONFIG_FILE_NAME;
use clap::builder::{PathBufValueParser, TypedValueParser};

use crate::exit::Failure;

/// Parses the path of an output file. It refuses `-`, which would leave a secret in a file of that name.
pub fn build_output_path_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| match path == Path::new("-") {
        true => Err("this command cannot write to standard output; name a file"),
        false => Ok(path),
    })
}

/// Refuses a regular file at `path` unless it is empty or starts with `expected_prefix`, as an earlier
/// output does. `description` names that output, with its article.
pub fn validate_output_path(path: &Path, expected_prefix: &[u8], description: &str) -> Result<()> {
    if !path.is_file() {
        return Ok(());
    }
    let (mut prefix, length) = (Vec::new(), expected_prefix.len() as u64);
    let result = File::open(path).and_then(|file| file.take(length).read_to_end(&mut prefix));
    result.with_context(|| format!("cannot read {path:?}"))?;
    // A snapshot has the format of a backup, and a lock or marker is as empty as a file of `mktemp`.
    let is_data_file = (prefix.is_empty() || path.ends_with("snapshot"))
        && [CONFIG_FILE_NAME, ceview_agent::STORE_FILE_NAME]
            .iter()
            .any(|name| path.with_file_name(name).exists());
    if expected_prefix.starts_with(&prefix) && !is_data_file {
        return Ok(());
    }
    let failure = Failure::failed(format!("{path:?} exists, and is not {description}"));
    Err(failure.with_help("choose another name, or delete that file").into())
}
