//! Samples the kernel's counters, so that the load of any past interval can be computed.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use ceview_checker::Timestamp;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::kernel_counters::{find_interface, parse_device_counters, parse_snmp_counter};
use crate::phase::Load;
use crate::process;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(20);
/// At this length, every second sample is dropped.
const MAX_SAMPLE_COUNT: usize = 1 << 16;

/// The first `TICK_COUNTER_COUNT` are clock ticks, and add up to the time of all cores. The other
/// shares are counted in seconds.
const FIGURE_NAMES: [&str; 14] = [
    "user_share",
    "system_share",
    "stolen_share",
    "iowait_share",
    "idle_share",
    "lab_share",
    "cpu_wait_share",
    "disk_wait_share",
    "received_packets_per_second",
    "received_bytes_per_second",
    "sent_packets_per_second",
    "sent_bytes_per_second",
    "retransmissions_per_second",
    "drops_per_second",
];
const TICK_COUNTER_COUNT: usize = 5;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Sample {
    time: Timestamp,
    /// In the order of `FIGURE_NAMES`.
    counters: [f64; FIGURE_NAMES.len()],
}

impl Sample {
    /// Returns `None` if no clock tick lies between the two samples.
    pub fn compute_load(&self, end: &Self) -> Option<Load> {
        let get_increase = |index: usize| end.counters[index] - self.counters[index];
        let tick_count: f64 = (0..TICK_COUNTER_COUNT).map(get_increase).sum();
        let seconds = end.time.since(self.time).as_secs_f64();
        let compute_figure = |(index, name)| {
            let total = if index < TICK_COUNTER_COUNT { tick_count } else { seconds };
            (name, (get_increase(index) / total * 1e3).round() / 1e3)
        };
        (tick_count > 0.0)
            .then(|| FIGURE_NAMES.into_iter().enumerate().map(compute_figure).collect())
    }
}

#[derive(Default)]
pub struct LoadSampler(Arc<Mutex<Vec<Sample>>>);

impl LoadSampler {
    /// Samples on a thread of its own until `self` is dropped. `address` selects the interface.
    pub fn start(&self, address: IpAddr) {
        let samples = Arc::downgrade(&self.0);
        let sample_until_dropped = move || {
            let (interface, mut cpu_times) = (find_interface(address)?, HashMap::new());
            while let Some(samples) = samples.upgrade() {
                let sample = read_sample(&interface, &mut cpu_times)?;
                let mut samples = samples.lock();
                if samples.len() == MAX_SAMPLE_COUNT {
                    *samples = samples.iter().step_by(2).copied().collect();
                }
                samples.push(sample);
                drop(samples);
                std::thread::sleep(SAMPLE_INTERVAL);
            }
            anyhow::Ok(())
        };
        std::thread::spawn(move || {
            sample_until_dropped().inspect_err(|error| tracing::warn!(%error, "cannot sample load"))
        });
    }

    /// Returns the counters at each of `times`, or nothing if there is no sample.
    pub async fn interpolate_samples(&self, times: &[Timestamp]) -> Vec<Sample> {
        // The last of `times` can be later than the last sample.
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let samples = self.0.lock();
        times.iter().filter_map(|&time| interpolate_sample(&samples, time)).collect()
    }
}

/// A `time` outside the range of `samples` gives the nearest sample.
fn interpolate_sample(samples: &[Sample], time: Timestamp) -> Option<Sample> {
    let (earlier, later) = samples.split_at(samples.partition_point(|it| it.time <= time));
    let (Some(before), Some(after)) = (earlier.last(), later.first()) else {
        return earlier.last().or(later.first()).copied();
    };
    let fraction = time.since(before.time).div_duration_f64(after.time.since(before.time));
    let counters = std::array::from_fn(|index| {
        before.counters[index] + (after.counters[index] - before.counters[index]) * fraction
    });
    Some(Sample { time, counters })
}

/// `cpu_times` has the last CPU time of each of the lab's processes, also of those that have exited.
fn read_sample(interface: &str, cpu_times: &mut HashMap<u32, Duration>) -> Result<Sample> {
    let time = Timestamp::now();
    let [stat, devices, snmp] =
        ["/proc/stat", "/proc/net/dev", "/proc/net/snmp"].map(std::fs::read_to_string);
    let (stat, snmp) = (stat?, snmp?);
    cpu_times.extend(process::read_cpu_times());
    let ticks = Vec::from_iter(stat.split_whitespace().skip(1).map_while(|it| it.parse().ok()));
    let [user, nice, system, idle, iowait, irq, softirq, stolen]: [f64; 8] =
        *ticks.first_chunk().context("/proc/stat has no CPU times")?;
    let core_count = stat.lines().skip(1).take_while(|line| line.starts_with("cpu")).count();
    let device = parse_device_counters(interface, &devices?)?;
    let get_counter = |row, name| parse_snmp_counter(&snmp, row, name).map(|it| it as f64);
    let udp_drop_count =
        get_counter("Udp:", "RcvbufErrors")? + get_counter("Udp:", "SndbufErrors")?;
    let counters = [
        user + nice,
        system + irq + softirq,
        stolen,
        iowait,
        idle,
        cpu_times.values().sum::<Duration>().as_secs_f64() / core_count as f64,
        read_stall_seconds("/proc/pressure/cpu").unwrap_or(f64::NAN),
        read_stall_seconds("/proc/pressure/io").unwrap_or(f64::NAN),
        device.received.packet_count as f64,
        device.received.byte_count as f64,
        device.sent.packet_count as f64,
        device.sent.byte_count as f64,
        get_counter("Tcp:", "RetransSegs")?,
        (device.received.drop_count + device.sent.drop_count) as f64 + udp_drop_count,
    ];
    Ok(Sample { time, counters })
}

/// Returns the total of the line `some`, which is the first in a file of `/proc/pressure`.
fn read_stall_seconds(path: &str) -> Option<f64> {
    let text = std::fs::read_to_string(path).ok()?;
    Some(text.lines().next()?.split_once("total=")?.1.parse::<f64>().ok()? / 1e6)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_between_samples_is_interpolated() {
        let build_sample = |time_us, [user, idle, packets]: [f64; 3]| {
            let mut counters = [0.0; FIGURE_NAMES.len()];
            (counters[0], counters[4], counters[10]) = (user, idle, packets);
            Sample { time: Timestamp(time_us), counters }
        };
        let samples = [
            build_sample(0, [0.0, 0.0, 0.0]),
            build_sample(100_000, [80.0, 0.0, 1000.0]),
            build_sample(200_000, [80.0, 80.0, 1000.0]),
        ];
        let compute_load = |times: [i64; 2]| {
            let [start, end] = times.map(|it| interpolate_sample(&samples, Timestamp(it)).unwrap());
            let load = start.compute_load(&end)?;
            Some(["user_share", "idle_share", "sent_packets_per_second"].map(|name| load[name]))
        };
        assert_eq!(compute_load([25_000, 125_000]), Some([0.75, 0.25, 7500.0]));
        assert_eq!(compute_load([-5, 900_000]), Some([0.5, 0.5, 5000.0]));
        assert_eq!(compute_load([300_000, 400_000]), None);
    }
}
