//! Judges the history that `ceview lab run --dir D` kept on one machine again:
//! `cargo run --release -p ceview-checker --example check_history D/history/*`

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use ceview_checker::{Clocks, History, HistoryError, check_history};

fn main() -> Result<ExitCode, HistoryError> {
    let paths = Vec::from_iter(std::env::args_os().skip(1).map(PathBuf::from));
    let started_at = Instant::now();
    let history = History::load(&paths, &Clocks::default())?;
    let load_duration = started_at.elapsed();
    let report = check_history(&history);
    println!("{report}");
    eprintln!("load: {load_duration:.1?}, check: {:.1?}", started_at.elapsed() - load_duration);
    Ok(ExitCode::from(u8::from(report.violation_count > 0)))
}
