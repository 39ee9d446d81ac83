//! The ranges that renumbers have left, which stay unreachable until they are released (R27).

use std::net::Ipv4Addr;

use crate::model::{ChangeId, NodeId};
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

use crate::events::format_examples;
use crate::{AddressPlan, ClusterTime, Refusal};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RetiredRange {
    pub range: Ipv4Net,
    /// The renumber that retired it.
    pub change: ChangeId,
    /// The address in the range that each node dialed last, and when.
    pub attempts: imbl::OrdMap<NodeId, (Ipv4Addr, ClusterTime)>,
}

/// Oldest first. A range can contain the mesh's range, but never lies inside it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RetiredRanges(Vec<RetiredRange>);

impl RetiredRanges {
    /// Records that change `id` has retired the old addresses of `plan`.
    pub fn record_retirement(&mut self, id: ChangeId, plan: &AddressPlan) {
        self.0.retain(|it| it.range != plan.old_range);
        self.0.push(RetiredRange { range: plan.old_range, change: id, attempts: <_>::default() });
        self.0.retain(|it| !plan.new_range.contains(&it.range));
    }

    pub fn record_attempt(&mut self, node_id: NodeId, address: Ipv4Addr, now: ClusterTime) {
        for retired in self.0.iter_mut().filter(|it| it.range.contains(&address)) {
            retired.attempts.insert(node_id, (address, now));
        }
    }

    pub fn transfer_attempts(&mut self, replaced: NodeId, successor: NodeId) {
        for RetiredRange { attempts, .. } in &mut self.0 {
            if let Some(attempt) = attempts.remove(&replaced) {
                attempts.insert(successor, attempt);
            }
        }
    }

    pub fn release_range(&mut self, range: Ipv4Net) -> Result<(), Refusal> {
        if self.0.extract_if(.., |it| it.range == range).count() > 0 {
            return Ok(());
        }
        let help = match format_examples(self.0.iter().map(|it| it.range), ", ") {
            ranges if ranges.is_empty() => "the mesh has no retired range".into(),
            ranges => format!("the retired ranges are {ranges}"),
        };
        Err(Refusal::not_found(format!("{range} is not a retired range")).with_help(help))
    }
}
