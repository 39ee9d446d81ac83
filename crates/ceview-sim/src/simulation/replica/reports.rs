//! The merged reports between a replica and its proxies.

use ceview_proxy::MergedReport;

use crate::Slot;

/// One direction of all uplinks of a replica. Each keeps its own order.
pub(in crate::simulation) struct UplinkQueue<T>(Vec<(Slot, u64, T)>);

impl<T> Default for UplinkQueue<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> UplinkQueue<T> {
    /// `slot` is that of the proxy.
    pub fn push_item(&mut self, slot: Slot, due_ms: u64, item: T) {
        let previous_ms = self.0.iter().rev().find(|it| it.0 == slot).map_or(0, |it| it.1);
        self.0.push((slot, due_ms.max(previous_ms), item));
    }

    /// Removes the items that have arrived on the uplinks that satisfy `is_working`.
    pub fn take_items(&mut self, now_ms: u64, is_working: impl Fn(Slot) -> bool) -> Vec<(Slot, T)> {
        let arrived = self.0.extract_if(.., |it| it.1 <= now_ms && is_working(it.0));
        arrived.map(|(slot, _, item)| (slot, item)).collect()
    }
}

#[derive(Default)]
pub(in crate::simulation) struct MergedReports {
    pub to_replica: UplinkQueue<MergedReport>,
    /// The IDs of the reports to split.
    pub to_proxies: UplinkQueue<u32>,
    pub counts: ReportCounts,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ReportCounts {
    /// The verified reports of more than one node.
    pub merged_count: u64,
    pub split_count: u64,
}
