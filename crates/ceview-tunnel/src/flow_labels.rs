//! Assigns the labels by which a relay's TLS connection keeps a queue for each flow.

use std::time::{Duration, Instant};

use crate::HashMap;

/// After this time without a packet, no queue holds a frame of the flow, so another may take its label.
const LABEL_LIFETIME: Duration = Duration::from_secs(2);
/// A flow shares its first candidate if other flows hold this many consecutive labels.
const CANDIDATE_COUNT: u64 = 4;

/// The hash of each label's flow, and the time of its last packet.
#[derive(Default)]
pub(crate) struct FlowLabels(HashMap<u8, (u64, Instant)>);

impl FlowLabels {
    /// Returns a label other than 0, which stays the same while the flow sends.
    pub fn assign_label(&mut self, flow_hash: u64, now: Instant) -> u8 {
        let get_candidate = |index| (flow_hash.wrapping_add(index) % u64::from(u8::MAX)) as u8 + 1;
        let mut free_label = None;
        for label in (0..CANDIDATE_COUNT).map(get_candidate) {
            match self.0.get_mut(&label) {
                Some((hash, used_at)) if *hash == flow_hash => {
                    *used_at = now;
                    return label;
                }
                Some((_, used_at)) if now < *used_at + LABEL_LIFETIME => {}
                _ => free_label = free_label.or(Some(label)),
            }
        }
        let Some(label) = free_label else { return get_candidate(0) };
        self.0.insert(label, (flow_hash, now));
        label
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn active_flows_with_colliding_hashes_keep_distinct_labels() {
        let (mut labels, now) = (FlowLabels::default(), Instant::now());
        let hashes = [0, 1, 2, 3, 4].map(|index| 253 + 255 * index);
        assert_eq!(hashes.map(|hash| labels.assign_label(hash, now)), [254, 255, 1, 2, 254]);
        let later = now + LABEL_LIFETIME;
        assert_eq!(labels.assign_label(hashes[2], later), 1);
        assert_eq!(labels.assign_label(hashes[4], later), 254);
        assert_eq!(labels.assign_label(hashes[0], later), 255);
    }
}
