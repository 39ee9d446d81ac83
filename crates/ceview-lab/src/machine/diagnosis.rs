//! Says what limits a machine: its cores, its memory, or what its processes have warned of.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};

use anyhow::{Context, Result};

use super::MachineOptions;

/// A machine is short of memory with less than this share of it available.
const MIN_AVAILABLE_MEMORY_FRACTION: f64 = 0.1;
const MAX_MESSAGE_LENGTH: usize = 120;

/// Returns each finding with the number of its occurrences.
pub fn diagnose_machine(options: &MachineOptions) -> Result<Vec<(String, u64)>> {
    let mut findings = BTreeMap::<String, u64>::new();
    let load = std::fs::read_to_string("/proc/loadavg")?;
    let load: f64 = load.split(' ').next().unwrap_or_default().parse()?;
    let core_count = std::thread::available_parallelism()?.get();
    if load > core_count as f64 {
        let index = options.index;
        findings.insert(format!("machine {index} has load={load} on {core_count} cores"), 1);
    }
    let memory = std::fs::read_to_string("/proc/meminfo")?;
    let read_kib = |name: &str| -> Result<f64> {
        let line = memory.lines().find_map(|line| line.strip_prefix(name));
        Ok(line.with_context(|| format!("no {name}"))?.trim_end_matches("kB").trim().parse()?)
    };
    let available_kib = read_kib("MemAvailable:")?;
    if available_kib < read_kib("MemTotal:")? * MIN_AVAILABLE_MEMORY_FRACTION {
        let (index, size) = (options.index, available_kib / 1024.0);
        findings.insert(format!("machine {index} has only {size:.0} MiB of memory left"), 1);
    }
    for entry in options.get_log_directory().read_dir()? {
        let entry = entry?;
        let name = entry.file_name().to_string_lossy().into_owned();
        let program = if name.starts_with("host") { "a host" } else { "a controller" };
        for line in BufReader::new(File::open(entry.path())?).lines().map_while(Result::ok) {
            if let Some(message) = extract_warning(&line) {
                *findings.entry(format!("{program} has logged: {message}")).or_default() += 1;
            }
        }
    }
    Ok(findings.into_iter().collect())
}

/// Returns the message of a warning, an error or a handover, without its fields.
fn extract_warning(line: &str) -> Option<String> {
    let is_selected = [" WARN ", " ERROR ", "handing over"].iter().any(|it| line.contains(it));
    let (_, message) = line.split_once(" ceview").filter(|_| is_selected)?.1.split_once(": ")?;
    let words = message.split(' ').filter(|word| !word.contains('='));
    Some(Vec::from_iter(words).join(" ").chars().take(MAX_MESSAGE_LENGTH).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_warning_is_reduced_to_its_message() {
        let line = "2027-01-10T00:09:55Z  WARN ceview_controller::nodes: refusing nodes limit=7";
        assert_eq!(extract_warning(line).as_deref(), Some("refusing nodes"));
        assert_eq!(extract_warning(&line.replace("WARN", "INFO")), None);
    }
}
