//! Draws and injects faults.

use anyhow::Result;

use super::{MAX_FAULT_MS, Schedule};
use crate::Slot;
use crate::simulation::{HeldMessages, ProxyFault, Tampering};

/// In either direction.
const MAX_CLOCK_STEP_MS: u64 = 3_600_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    BlockControl,
    BlockControlOfTwo,
    BlockUplink,
    BlockDownlink,
    BlockTunnelEgress,
    BlockTunnelIngress,
    Offline,
    Pause,
    DiskFull,
    ShutDown,
    Crash,
    Reboot,
    OldDisk,
    ClockStep,
    StopControllers,
    CrashReplica,
    IsolateReplica,
    PauseReplica,
    ResetConnection,
    IdlePeering,
    Replace,
    Clone,
    CloneUnreachable,
    BlockOwnReplica,
    ProxyFault,
}

/// Each entry has a bit in `Schedule::fault_mask`.
const KINDS: [Kind; 26] = [
    Kind::BlockControl,
    Kind::BlockControlOfTwo,
    Kind::BlockUplink,
    Kind::BlockDownlink,
    Kind::BlockTunnelEgress,
    Kind::BlockTunnelIngress,
    Kind::Offline,
    Kind::Pause,
    Kind::DiskFull,
    Kind::ShutDown,
    Kind::Crash,
    Kind::Reboot,
    Kind::OldDisk,
    Kind::ClockStep,
    Kind::StopControllers,
    Kind::CrashReplica,
    Kind::IsolateReplica,
    Kind::PauseReplica,
    Kind::ResetConnection,
    Kind::IdlePeering,
    Kind::Replace,
    Kind::Clone,
    Kind::CloneUnreachable,
    Kind::BlockOwnReplica,
    Kind::ProxyFault,
    Kind::ProxyFault,
];

impl Schedule {
    pub(super) fn inject_fault(&mut self) -> Result<()> {
        let index = self.draw_index(KINDS.len());
        let (kind, slot, other) = (KINDS[index], self.draw_slot(), self.draw_slot());
        let replica_index = self.draw_index(self.simulation.servers.replicas.len());
        let max_ms = self.choose(&[500, 4000, MAX_FAULT_MS * self.time_scale]);
        let (duration_ms, step_ms) =
            (self.sample_range(max_ms), self.sample_range(2 * MAX_CLOCK_STEP_MS));
        if self.fault_mask >> index & 1 == 0 {
            return Ok(());
        }
        let simulation = &mut self.simulation;
        simulation.environment.trace(|| {
            format!("fault kind={kind:?} slot={slot} other={other} duration_ms={duration_ms}")
        });
        let until_ms = simulation.now_ms() + duration_ms;
        let machine = &mut simulation.machines[slot];
        let extend = |end_ms: &mut u64| *end_ms = until_ms.max(*end_ms);
        match kind {
            Kind::BlockControl | Kind::BlockControlOfTwo => {
                let count = if kind == Kind::BlockControl { 1 } else { 2 };
                for slot in [slot, other].into_iter().take(count) {
                    let machine = &mut simulation.machines[slot];
                    machine.block_control(until_ms.max(machine.get_control_fault_end_ms()));
                }
            }
            Kind::BlockUplink => extend(&mut machine.uplink_blocked_until_ms),
            Kind::BlockDownlink => extend(&mut machine.downlink_blocked_until_ms),
            Kind::BlockTunnelEgress => extend(&mut machine.tunnel_egress_blocked_until_ms),
            Kind::BlockTunnelIngress => extend(&mut machine.tunnel_ingress_blocked_until_ms),
            Kind::Offline => {
                machine.block_control(until_ms.max(machine.get_control_fault_end_ms()));
                machine.block_tunnels(until_ms.max(machine.get_tunnel_fault_end_ms()));
            }
            Kind::Pause => extend(&mut machine.paused_until_ms),
            Kind::DiskFull => extend(&mut machine.disk_full_until_ms),
            Kind::ShutDown => {
                extend(&mut machine.down_until_ms);
                machine.shut_down();
            }
            Kind::Crash => simulation.crash_machine(slot, duration_ms),
            Kind::Reboot => simulation.reboot_machine(slot, duration_ms),
            Kind::OldDisk if !self.has_offline_start && self.backups[slot].checkpoint.is_some() => {
                simulation.crash_machine(slot, duration_ms);
                simulation.machines[slot].disk = self.backups[slot].clone();
                self.may_lack_keys[slot] = true;
            }
            Kind::Clone | Kind::CloneUnreachable if machine.disk.checkpoint.is_some() => {
                if kind == Kind::CloneUnreachable {
                    machine.block_control(until_ms.max(machine.get_control_fault_end_ms()));
                }
                simulation.clone_machine(slot, step_ms % (2 * MAX_FAULT_MS));
                self.may_lack_keys[slot] = true;
            }
            Kind::ClockStep if !self.has_offline_start => {
                machine.unix_offset_ms = machine.unix_offset_ms + step_ms - MAX_CLOCK_STEP_MS
            }
            Kind::StopControllers => simulation.stop_controllers(duration_ms),
            Kind::CrashReplica => simulation.crash_replica(replica_index, duration_ms)?,
            Kind::IsolateReplica => simulation.isolate_replica(replica_index, duration_ms),
            Kind::PauseReplica => simulation.pause_replica(replica_index, duration_ms),
            Kind::ResetConnection => simulation.reset_connection(slot),
            Kind::IdlePeering if slot != other => {
                // Half of these faults leave the flows open.
                let pause_ms = duration_ms.is_multiple_of(2).then_some(duration_ms);
                simulation.idle_peering(slot, other, pause_ms)
            }
            // One replica at a time, and not the next one as soon as the node has moved there.
            Kind::BlockOwnReplica
                if self.has_path_faults
                    && machine.replica_blocked_until_ms.iter().all(|&it| it == 0) =>
            {
                let index = machine.get_replica_index().unwrap_or(replica_index);
                machine.replica_blocked_until_ms[index] = until_ms + MAX_FAULT_MS;
            }
            Kind::ProxyFault if self.has_path_faults => {
                let slot = machine.get_proxy_slot().unwrap_or(slot);
                self.inject_proxy_fault(slot, until_ms)
            }
            Kind::Replace if self.is_replaceable(slot) => self.replace_machine(slot)?,
            _ => return Ok(()),
        }
        self.fault_count += 1;
        Ok(())
    }

    pub(super) fn inject_proxy_fault(&mut self, slot: Slot, until_ms: u64) {
        use HeldMessages::{ToController, ToNode, Updates};
        let mut draw_delay = |max_ms| {
            let delay_ms = self.sample_range(max_ms);
            self.choose(&[None, Some(delay_ms)])
        };
        let (handshake_delay_ms, delay_ms) = (draw_delay(2500), draw_delay(1200));
        let fault = ProxyFault {
            until_ms,
            closes_after_ms: draw_delay(4000),
            handshake_delay_ms: handshake_delay_ms.unwrap_or(0),
            delay_ms: delay_ms.unwrap_or(0),
            is_stalled: self.sample_range(7) == 0,
            bytes_per_step: self.choose(&[None, None, None, Some(1), Some(5)]),
            held_messages: self.choose(&[
                None,
                Some(Updates),
                Some(Updates),
                Some(ToNode),
                Some(ToController),
            ]),
            tampering: None,
        };
        let victim = self.sample_range(self.simulation.machines.len() as u64 - 1) as Slot;
        let tamperings = [
            Tampering::AlterUpdates(self.sample_range(4096) as usize),
            Tampering::SkipUpdates,
            Tampering::RepeatRecords,
            Tampering::ReplayAnswers,
            Tampering::ReorderUpdates,
            Tampering::AcknowledgeFor(victim),
            Tampering::RepeatReports,
            Tampering::SkipReports,
            Tampering::HideClose(victim),
            Tampering::CorruptReports(victim),
        ];
        let tampering = self.choose(&tamperings);
        let tampering_fault =
            ProxyFault { until_ms, tampering: Some(tampering), ..ProxyFault::default() };
        let fault = self.choose(&[fault, fault, tampering_fault]);
        self.simulation.set_proxy_fault(slot, fault);
    }

    fn is_replaceable(&self, slot: Slot) -> bool {
        let simulation = &self.simulation;
        simulation.machines[slot].disk.checkpoint.is_some()
            && simulation.cluster.has_quorum(simulation.now_ms())
    }
}
