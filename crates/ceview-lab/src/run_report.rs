//! What a run reports, also if it ends before its history can be checked.

use ceview_checker::Report;
use serde::Serialize;

use crate::phase::Phase;

#[derive(Debug, Serialize)]
pub struct RunReport {
    #[serde(flatten)]
    pub verdict: Verdict,
    /// In the order of their starts.
    pub phases: Vec<Phase>,
}

#[derive(Debug, Serialize)]
#[serde(untagged)]
pub enum Verdict {
    Checked(Box<Report>),
    /// The run has failed with `error`, and nothing is known about the promises.
    Unchecked {
        name: String,
        error: String,
    },
}
