//! Estimates each machine's monotonic clock against the coordinator's. No wall clock is involved,
//! so stepping one changes nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, bail};
use ceview_checker::{Clocks, Timestamp};
use futures::{StreamExt, TryStreamExt};

use super::Machines;
use crate::machine::get_clock_name;
use crate::machine::messages::{MachineReply, MachineRequest};

const SAMPLE_COUNT: usize = 12;
/// More would queue at the coordinator and widen the bounds.
const MAX_CONCURRENT_MACHINE_COUNT: usize = 16;

/// Bounds on what must be added to a machine's clock to get the coordinator's, in microseconds.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OffsetBounds {
    min: i64,
    max: i64,
}

impl OffsetBounds {
    pub fn get_midpoint(self) -> i64 {
        self.min.midpoint(self.max)
    }

    pub fn get_width(self) -> Duration {
        Duration::from_micros(self.max.abs_diff(self.min))
    }
}

/// By machine.
pub type Offsets = BTreeMap<usize, OffsetBounds>;

pub async fn measure_offsets(machines: &Machines) -> Result<Offsets> {
    let remote_machines = machines.node_machines.iter().filter(|&&machine| machine != 0);
    let measurements =
        Vec::from_iter(remote_machines.map(|&machine| measure_offset(machines, machine)));
    futures::stream::iter(measurements)
        .buffer_unordered(MAX_CONCURRENT_MACHINE_COUNT)
        .try_collect()
        .await
}

/// Each reading was taken between its request and its reply, and the bounds are the intersection.
pub async fn measure_offset(machines: &Machines, machine: usize) -> Result<(usize, OffsetBounds)> {
    let mut bounds = OffsetBounds { min: i64::MIN, max: i64::MAX };
    for _ in 0..SAMPLE_COUNT {
        let sent_at = Timestamp::now();
        let MachineReply::Clock(reading) =
            machines.call(machine, &MachineRequest::ReadClock).await?
        else {
            bail!("machine {machine} did not return its clock");
        };
        bounds.min = bounds.min.max(sent_at.0 - reading.0);
        bounds.max = bounds.max.min(Timestamp::now().0 - reading.0);
    }
    Ok((machine, bounds))
}

/// Combines the measurements from before and after a run, so that the error includes the drift.
pub fn combine_offsets(before: &Offsets, after: &Offsets) -> Clocks {
    let mut clocks = Clocks::default();
    for ((&machine, before), after) in before.iter().zip(after.values()) {
        let bounds =
            OffsetBounds { min: before.min.min(after.min), max: before.max.max(after.max) };
        clocks.offsets_us.insert(get_clock_name(machine), bounds.get_midpoint());
        // Each of two machines can be off by half its width.
        clocks.error = clocks.error.max(bounds.get_width());
    }
    clocks
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_covers_round_trips_and_drift() {
        let before =
            [(1, OffsetBounds { min: 900, max: 1100 }), (2, OffsetBounds { min: -10, max: 10 })];
        let after =
            [(1, OffsetBounds { min: 1300, max: 1500 }), (2, OffsetBounds { min: -20, max: 0 })];
        let clocks = combine_offsets(&before.into(), &after.into());
        assert_eq!(
            clocks.offsets_us,
            [("machine-1".into(), 1200), ("machine-2".into(), -5)].into()
        );
        assert_eq!(clocks.error, Duration::from_micros(600));
    }
}
