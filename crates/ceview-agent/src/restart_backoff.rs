//! Spaces out the runs of an agent that controllers refuse.
//!
//! Such an agent exits, and a supervisor starts it again within seconds. Each run costs a TLS
//! handshake, so the count of refusals has to outlive the process.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};

use crate::NodeConfig;

const FILE_NAME: &str = "refusals-v1.json";
/// An operator who fixes the cause and starts the agent again does not wait.
const UNDELAYED_REFUSAL_COUNT: u32 = 4;
const MAX_DELAY: Duration = Duration::from_secs(30);
/// 96 handshakes a day are about 0.3 MB.
const MAX_METERED_DELAY: Duration = Duration::from_secs(900);

#[derive(Serialize, Deserialize)]
struct Refusals {
    /// A digest of the name and the token. Other values start a new count.
    credentials: String,
    count: u32,
    refused_at: SystemTime,
}

pub struct RestartBackoff {
    path: PathBuf,
    refusals: Refusals,
    max_delay: Duration,
}

impl RestartBackoff {
    pub fn load(data_directory: &Path, node: &NodeConfig) -> Self {
        let path = data_directory.join(FILE_NAME);
        let credentials =
            blake3::hash(format!("{} {:?}", node.name, node.token).as_bytes()).to_string();
        let stored =
            std::fs::read(&path).ok().and_then(|it| serde_json::from_slice::<Refusals>(&it).ok());
        let refusals = (stored.filter(|refusals| refusals.credentials == credentials))
            .unwrap_or(Refusals { credentials, count: 0, refused_at: SystemTime::UNIX_EPOCH });
        Self {
            path,
            refusals,
            max_delay: if node.is_metered { MAX_METERED_DELAY } else { MAX_DELAY },
        }
    }

    /// Returns how long to wait before the first dial.
    pub fn get_delay(&self, now: SystemTime) -> Duration {
        let Some(exponent) = self.refusals.count.checked_sub(UNDELAYED_REFUSAL_COUNT) else {
            return Duration::ZERO;
        };
        let delay = Duration::from_secs(4 << exponent.min(10)).min(self.max_delay);
        delay.saturating_sub(now.duration_since(self.refusals.refused_at).unwrap_or_default())
    }

    pub fn record_refusal(mut self, now: SystemTime) {
        (self.refusals.count, self.refusals.refused_at) =
            (self.refusals.count.saturating_add(1), now);
        let result = serde_json::to_vec(&self.refusals).map_err(std::io::Error::from);
        if let Err(error) =
            result.and_then(|bytes| crate::data_file::write_data_file(&self.path, &bytes))
        {
            tracing::warn!(%error, path = %self.path.display(), "cannot record the refusal");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_refused_token_is_tried_about_100_times_a_day_and_a_new_one_at_once() {
        let directory = tempfile::tempdir().unwrap();
        let load = |token: &str| {
            let node =
                NodeConfig { is_metered: true, ..NodeConfig::new("gateway", Some(token.into())) };
            RestartBackoff::load(directory.path(), &node)
        };
        let (start, mut elapsed, mut run_count) = (SystemTime::now(), Duration::ZERO, 0);
        while elapsed < Duration::from_secs(24 * 3600) {
            let backoff = load("refused");
            elapsed += backoff.get_delay(start + elapsed);
            backoff.record_refusal(start + elapsed);
            elapsed += Duration::from_secs(2);
            run_count += 1;
        }
        assert!((96..110).contains(&run_count), "run_count={run_count}");
        assert_eq!(load("new").get_delay(start + elapsed), Duration::ZERO);
    }
}
