//! Runs the browser tests of the web page against this build.

use std::process::Command;

fn run_browser_tests(path: &str) {
    let status = Command::new("node")
        .args(["--test-reporter=spec", path])
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../ceview-controller/web"))
        .env("CEVIEW_BINARY", env!("CARGO_BIN_EXE_ceview"))
        .status()
        .expect("node is installed");
    assert!(status.success(), "the browser tests ended with {status}");
}

#[test]
#[ignore = "needs chromium, Node.js and `npm ci` in crates/ceview-controller/web"]
fn web_page_follows_a_live_cluster() {
    run_browser_tests("tests/page.test.js");
}

#[test]
#[ignore = "needs chromium, Node.js and `npm ci` in crates/ceview-controller/web"]
fn web_page_reports_queues_versions_and_nodes() {
    run_browser_tests("tests/reports.test.js");
}
