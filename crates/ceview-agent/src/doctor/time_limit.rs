//! Cuts the probes of a remote `doctor` short, and weakens the findings that rest on them.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};

use super::{Check, Verdict};

pub(super) struct TimeLimit {
    started_at: Instant,
    duration: Option<Duration>,
    /// The names of the checks of which a probe was cancelled.
    truncated_checks: Mutex<Vec<&'static str>>,
}

impl TimeLimit {
    /// Without a `duration`, each probe has only its own timeout.
    pub fn new(duration: Option<Duration>) -> Self {
        Self { started_at: Instant::now(), duration, truncated_checks: Mutex::default() }
    }

    /// Runs a `probe` of the check `name` until `percent` of the limit has passed.
    pub async fn run_probe<T>(
        &self,
        name: &'static str,
        percent: u32,
        probe: impl Future<Output = T>,
    ) -> Option<T> {
        let duration = self.duration.map_or(Duration::from_secs(3600), |it| it * percent / 100);
        let result = timeout_at(self.started_at + duration, probe).await.ok();
        self.truncated_checks.lock().extend(result.is_none().then_some(name));
        result
    }

    /// A probe that was cancelled proves no failure.
    pub fn qualify_checks(self, checks: &mut [Check]) {
        let names = self.truncated_checks.into_inner();
        for check in checks.iter_mut().filter(|check| names.contains(&check.name.as_str())) {
            check.finding += " (a probe was unanswered at the time limit)";
            if check.verdict == Verdict::Failed {
                check.verdict = Verdict::Inconclusive;
            }
        }
    }
}
