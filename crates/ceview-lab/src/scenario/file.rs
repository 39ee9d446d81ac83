//! Reads a scenario file together with the files that it extends.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use toml::{Table, Value};

use super::Scenario;

const MAX_FILE_SIZE: u64 = 1 << 20;
const MAX_EXTENDS_DEPTH: usize = 8;
/// The arrays whose entries override by name. Any other array is replaced as a whole.
const MERGED_ARRAYS: [&str; 3] = ["groups", "rules", "flows"];

impl Scenario {
    pub fn read(path: &Path) -> Result<Self> {
        Ok(read_table(path, 0)?.try_into()?)
    }
}

fn read_table(path: &Path, depth: usize) -> Result<Table> {
    let read = || {
        let size = path.metadata()?.len();
        ensure!(size <= MAX_FILE_SIZE, "size={size} is over the limit of {MAX_FILE_SIZE} bytes");
        let text = std::fs::read_to_string(path)?;
        // Each file is checked alone, while errors still have a line and a column.
        Ok((Scenario::parse(&text)?.extends, text.parse::<Table>()?))
    };
    let (extends, table) =
        read().with_context(|| format!("cannot read the scenario {}", path.display()))?;
    let Some(base_path) = extends else { return Ok(table) };
    ensure!(
        depth < MAX_EXTENDS_DEPTH,
        "`extends` nests over {MAX_EXTENDS_DEPTH} deep at {}",
        path.display()
    );
    let mut base = read_table(&path.parent().unwrap_or(path).join(base_path), depth + 1)?;
    for (key, value) in table {
        match (base.get_mut(&key), value) {
            (Some(Value::Table(entries)), Value::Table(overrides)) => entries.extend(overrides),
            (Some(Value::Array(entries)), Value::Array(overrides))
                if MERGED_ARRAYS.contains(&&*key) =>
            {
                overrides.into_iter().for_each(|entry| override_by_name(entries, entry));
            }
            (_, value) => drop(base.insert(key, value)),
        }
    }
    Ok(base)
}

fn override_by_name(entries: &mut Vec<Value>, entry: Value) {
    match entries.iter_mut().find(|existing| existing.get("name") == entry.get("name")) {
        Some(existing) => *existing = entry,
        None => entries.push(entry),
    }
}
