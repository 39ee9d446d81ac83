//! Paces the creation of waves by the answers to earlier ones (R32).
//!
//! Generations are ordered, so a rule change waits for every wave that is created and not sent. The
//! load that is unanswered may equal what was answered in the last [`TARGET_DELAY`]. By Little's law
//! a wave is then answered in about that time, whether an interface, the log or the nodes are the
//! bottleneck (`journal/wave-credit.md`).
//!
//! That bounds only the mean, and a rule change waits for the slowest replica. So the window also stays
//! at its minimum while much of the load is older than [`TARGET_DELAY`].

use std::time::Duration;

use ceview_model::Generation;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::{count_replicas, get_request_weight};
use crate::common::Common;
use crate::rotation::Rotations;
use crate::{Behavior, ClusterTime};

const TARGET_DELAY: Duration = Duration::from_millis(200);
/// The load that may always be unanswered. An interface sends it in about 50 ms.
const MIN_WINDOW_PER_REPLICA: u64 = 4096;
/// Leaves room for the few nodes whose own links are slow.
const MAX_OVERDUE_LOAD: u64 = MIN_WINDOW_PER_REPLICA;
/// A replica reports at least every 250 ms, but only once it has applied its previous batch. An older
/// report shows that it lags or has failed, and only one wave may then be unanswered.
const MAX_REPORT_AGE: Duration = Duration::from_millis(600);
/// A node that has not answered by then is silent or slow, and delays nobody else.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(1);
/// The unit of load is one small update, or this many bytes.
const BYTES_PER_UPDATE: u64 = 300;
/// A wave with fewer recipients takes no credit.
const MIN_RECIPIENT_COUNT: u64 = 256;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct WaveCredit {
    waves: Vec<UnansweredWave>,
    /// The answered load, which decays with the time constant [`TARGET_DELAY`], and its time.
    answered: Option<(u64, ClusterTime)>,
    /// The current entry has published a wave that took credit.
    #[serde(skip)]
    is_entry_full: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct UnansweredWave {
    generation: Generation,
    created_at: ClusterTime,
    /// The nodes that it asks for keys. They answer with an offer, not an acknowledgement.
    asked: Option<RoaringBitmap>,
    recipient_count: u64,
    load: u64,
    unanswered_load: u64,
}

impl UnansweredWave {
    fn compute_unanswered_load(&self, generating: &RoaringBitmap, common: &Common) -> u64 {
        let reachable = common.members.reachable();
        let node_count = match &self.asked {
            Some(asked) => (asked & generating).intersection_len(reachable),
            None => common.generations.get_pending(self.generation).intersection_len(reachable),
        };
        self.load * node_count / self.recipient_count
    }
}

impl WaveCredit {
    pub fn is_available(&self, common: &Common) -> bool {
        let is_lag_aware = common.version.supports(crate::Behavior::LagAwareWaves);
        let oldest_report_at = common.members.find_oldest_report().filter(|_| is_lag_aware);
        if oldest_report_at.is_some_and(|time| common.now() > time + MAX_REPORT_AGE) {
            return !self.is_entry_full && self.waves.is_empty();
        }
        let min_window = MIN_WINDOW_PER_REPLICA * count_replicas(common) as u64;
        let overdue = self.waves.iter().filter(|it| common.now() > it.created_at + TARGET_DELAY);
        let is_delayed = overdue.map(|it| it.unanswered_load).sum::<u64>() > MAX_OVERDUE_LOAD;
        let answered = self.answered.filter(|_| !(is_delayed && is_lag_aware));
        let window = min_window.max(answered.map_or(0, |(load, _)| load));
        !self.is_entry_full && self.waves.iter().map(|it| it.unanswered_load).sum::<u64>() < window
    }

    /// Records that `generation` has just sent `byte_count` bytes of record edits, or has asked for keys
    /// if there are none.
    pub fn record_wave(&mut self, generation: Generation, byte_count: u64, common: &Common) {
        let recipients = common.generations.get_pending(generation);
        let recipient_count = recipients.len();
        if recipient_count < MIN_RECIPIENT_COUNT || !common.version.supports(Behavior::PacedWaves) {
            return;
        }
        let (asked, load) = match byte_count {
            0 => (Some(recipients.clone()), recipient_count * get_request_weight(common) as u64),
            _ => (None, recipient_count + byte_count / BYTES_PER_UPDATE),
        };
        self.waves.push(UnansweredWave {
            generation,
            created_at: common.now(),
            asked,
            recipient_count,
            load,
            unanswered_load: load * recipients.intersection_len(common.members.reachable())
                / recipient_count,
        });
        self.is_entry_full = true;
    }

    /// Counts the answers that the current entry has committed.
    pub fn count_answers(&mut self, rotations: &Rotations, common: &Common) {
        let now = common.now();
        let mut answered_load = self.answered.map_or(0, |(load, time)| {
            let remaining = TARGET_DELAY.saturating_sub(now.duration_since(time));
            load * remaining.as_millis() as u64 / TARGET_DELAY.as_millis() as u64
        });
        let has_requests = self.waves.iter().any(|wave| wave.asked.is_some());
        let generating =
            if has_requests { rotations.list_generating_nodes() } else { RoaringBitmap::new() };
        self.waves.retain_mut(|wave| {
            let load = wave.compute_unanswered_load(&generating, common).min(wave.unanswered_load);
            answered_load += std::mem::replace(&mut wave.unanswered_load, load) - load;
            load > 0 && now < wave.created_at + ANSWER_TIMEOUT
        });
        self.answered = (answered_load > 0).then_some((answered_load, now));
    }

    pub fn finish_entry(&mut self) {
        self.is_entry_full = false;
    }
}
