//! Every test and scenario that `docs/guarantees.md` cites exists, and runs in CI. The same holds for
//! `docs/known-issues.md`.

use std::path::{Path, PathBuf};

fn list_sources(directory: &Path) -> Vec<PathBuf> {
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let sources = paths.flat_map(|path| match path.is_dir() && !path.ends_with("node_modules") {
        true => list_sources(&path),
        false => vec![path],
    });
    sources.filter(|path| path.extension().is_some_and(|extension| extension == "rs")).collect()
}

/// CI runs an ignored test only in a file named `system_*.rs`.
fn list_running_tests(path: &Path) -> Vec<String> {
    let is_system_test = path.file_name().unwrap().to_string_lossy().starts_with("system_");
    let (mut names, mut attributes) = (Vec::new(), String::new());
    for line in std::fs::read_to_string(path).unwrap().lines().map(str::trim) {
        if line.starts_with("#[") {
            attributes += line;
            continue;
        }
        let is_test = attributes.contains("#[test]") || attributes.contains("#[tokio::test");
        if is_test && (is_system_test || !attributes.contains("#[ignore")) {
            let signature = line.split_once("fn ").and_then(|parts| parts.1.split_once('('));
            names.extend(signature.map(|parts| parts.0.to_owned()));
        }
        attributes.clear();
    }
    names
}

/// Returns the code spans in each table column that is headed "checked by".
fn list_citations(page: &str) -> Vec<&str> {
    let tables = page.split("| checked by |\n").skip(1);
    let rows = tables.flat_map(|table| table.lines().take_while(|line| line.starts_with('|')));
    let cells = rows.filter_map(|row| row.rsplit('|').nth(1));
    cells.flat_map(|cell| cell.split('`').skip(1).step_by(2)).collect()
}

#[test]
fn every_cited_test_and_scenario_runs_in_ci() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let sources = list_sources(&root.join("crates"));
    let tests = Vec::from_iter(sources.iter().flat_map(|path| list_running_tests(path)));
    let mut citations = list_citations(include_str!("../../../docs/guarantees.md"));
    assert!(citations.len() > 50, "citation_count={}", citations.len());
    citations.retain(|name| {
        let is_scenario = !name.contains('/') && root.join("scenarios/faults").join(name).is_file();
        !is_scenario && !tests.iter().any(|test| test == name)
    });
    assert!(citations.is_empty(), "CI does not run {citations:?}");
}

#[test]
fn known_issues_are_exactly_the_expected_failures() {
    let sources = list_sources(&Path::new(env!("CARGO_MANIFEST_DIR")).join(".."));
    let mut tests = Vec::new();
    for text in sources.iter().map(|path| std::fs::read_to_string(path).unwrap()) {
        let rests = text.split(concat!("#[should", "_panic")).skip(1);
        let signatures = rests.filter_map(|rest| rest.split_once("fn ")?.1.split_once('('));
        tests.extend(signatures.map(|(name, _)| name.to_owned()));
    }
    let rows = include_str!("../../../docs/known-issues.md").lines();
    let cells = rows.filter(|row| row.starts_with('|')).filter_map(|row| row.rsplit('|').nth(1));
    let spans = cells.flat_map(|cell| cell.split('`').skip(1).step_by(2));
    let citations = Vec::from_iter(spans.filter(|span| !span.starts_with(".ci/run")));
    let unlisted = tests.iter().filter(|name| !citations.iter().any(|it| name.contains(it)));
    let untested = citations.iter().filter(|it| !tests.iter().any(|name| name.contains(**it)));
    let (unlisted, untested) = (Vec::from_iter(unlisted), Vec::from_iter(untested));
    assert!(
        unlisted.is_empty() && untested.is_empty(),
        "unlisted={unlisted:?} untested={untested:?}"
    );
}
