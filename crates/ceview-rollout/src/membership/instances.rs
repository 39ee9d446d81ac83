//! The processes that may forward under a view that no acknowledgement describes: the earlier
//! instances of a node (R28), and the nodes that may run a history that a restore lost (R21).

mod suspicions;
mod transitions;

use ceview_model::{Generation, InstanceId, LockId, NodeId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{ClusterTime, Gate, Hold};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Instances {
    /// The instance that the node's lease and acknowledgements belong to.
    current: InstanceId,
    /// The instances that another one replaced while they were leased, oldest first.
    earlier: Vec<EarlierInstance>,
    next_duplicate_event_at: ClusterTime,
    /// The instances that nothing has shown and nothing rules out, oldest first.
    #[serde(with = "ceview_model::encoding::added")]
    suspected: Vec<EarlierInstance>,
    /// The lock of the process that connected last.
    #[serde(with = "ceview_model::encoding::added")]
    lock_id: LockId,
    /// Until then, the node's disk can hold a lease for an offline start.
    #[serde(with = "ceview_model::encoding::added")]
    stored_lease_end: ClusterTime,
    /// The node is revoked, and `current` says that it has discarded its lease.
    #[serde(with = "ceview_model::encoding::added")]
    has_stopped: bool,
    /// The last probe of the connected process.
    #[serde(with = "ceview_model::encoding::added")]
    probe: Option<Box<ProcessProbe>>,
}

/// Tells a reboot from an exact copy: only beside a copy can the connected process still answer (R34).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ProcessProbe {
    /// That of the process which waits for the result.
    pub lock_id: LockId,
    /// Changes nothing. Its acknowledgement is the answer.
    pub generation: Generation,
    pub timeout_at: ClusterTime,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct EarlierInstance {
    acked: Generation,
    lease_expires_at: ClusterTime,
}

impl Instances {
    pub fn current(&self) -> InstanceId {
        self.current
    }

    pub fn lock_id(&self) -> LockId {
        self.lock_id
    }

    pub fn probe(&self) -> Option<&ProcessProbe> {
        self.probe.as_deref()
    }

    /// Returns whether an earlier or a suspected instance is recorded, even if its lease has ended.
    pub fn has_others(&self) -> bool {
        !(self.earlier.is_empty() && self.suspected.is_empty())
    }

    pub fn has_stopped(&self) -> bool {
        self.has_stopped
    }

    pub fn may_start_offline(&self, now: ClusterTime) -> bool {
        now < self.stored_lease_end
    }

    /// Returns whether `instance` can connect without replacing another.
    pub fn accepts(&self, instance: InstanceId) -> bool {
        self.current == instance || self.current == InstanceId::UNKNOWN
    }

    pub fn is_duplicate_event_due(&self, now: ClusterTime) -> bool {
        now >= self.next_duplicate_event_at
    }

    /// Returns until when an earlier instance may forward under a generation before `generation`.
    pub fn get_earlier_lease_end(
        &self,
        generation: Generation,
        now: ClusterTime,
    ) -> Option<ClusterTime> {
        self.get_replaced_lease_end(generation, now).max(find_lease_end(
            &self.suspected,
            generation,
            now,
        ))
    }

    pub fn get_suspected_lease_end(&self, now: ClusterTime) -> Option<ClusterTime> {
        find_lease_end(&self.suspected, Generation(u64::MAX), now)
    }

    /// Like [`Self::get_earlier_lease_end`], without the instances that are only suspected.
    pub fn get_replaced_lease_end(
        &self,
        generation: Generation,
        now: ClusterTime,
    ) -> Option<ClusterTime> {
        find_lease_end(&self.earlier, generation, now)
    }
}

fn find_lease_end(
    instances: &[EarlierInstance],
    generation: Generation,
    now: ClusterTime,
) -> Option<ClusterTime> {
    let lagging = instances.iter().filter(|earlier| earlier.acked < generation);
    lagging.map(|earlier| earlier.lease_expires_at).max().filter(|&end| now < end)
}

impl EarlierInstance {
    /// Appends `self` to those of `instances` that are leased. At `max_count` it merges with the newest.
    fn append_to(mut self, instances: &mut Vec<Self>, max_count: usize, now: ClusterTime) {
        instances.retain(|earlier| now < earlier.lease_expires_at);
        if instances.len() == max_count
            && let Some(newest) = instances.pop()
        {
            self.acked = self.acked.min(newest.acked);
            self.lease_expires_at = self.lease_expires_at.max(newest.lease_expires_at);
        }
        instances.push(self);
    }
}

/// What is left of the last restore.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Recovery {
    /// The first generation of the current epoch.
    first_generation: Generation,
    /// The nodes that may forward under an earlier generation, and so under a lost one.
    awaited: RoaringBitmap,
    /// Until then, a node that enrolled in the lost history may forward.
    #[serde(with = "ceview_model::encoding::added")]
    lost_lease_end: ClusterTime,
    /// Until then, a node of `awaited` may hold the lease of a tag that the lost history gave it.
    #[serde(with = "ceview_model::encoding::added")]
    retagged_lease_end: ClusterTime,
    /// After a restore by release 0.3.0, this is the time of the upgrade.
    #[serde(with = "ceview_model::encoding::added")]
    started_at: Option<ClusterTime>,
    /// The members at the restore that have neither resynced nor been confirmed down. The lost
    /// settings may have granted leases of any duration, so no timeout removes one.
    #[serde(with = "ceview_model::encoding::added")]
    unconfirmed: RoaringBitmap,
    /// The same holds for the machines that the restored state lacks.
    #[serde(with = "ceview_model::encoding::added")]
    has_unconfirmed_lost_nodes: bool,
}

impl Recovery {
    pub fn first_generation(&self) -> Generation {
        self.first_generation
    }

    pub fn awaited(&self) -> &RoaringBitmap {
        &self.awaited
    }

    pub fn started_at(&self) -> Option<ClusterTime> {
        self.started_at
    }

    /// Returns whether the restore was less than `duration` before `now`.
    pub fn is_within(&self, duration: std::time::Duration, now: ClusterTime) -> bool {
        self.started_at.is_some_and(|started_at| now < started_at + duration)
    }

    pub fn unconfirmed(&self) -> &RoaringBitmap {
        &self.unconfirmed
    }

    pub fn confirm_stop(&mut self, node_id: NodeId) {
        self.unconfirmed.remove(node_id.0);
    }

    /// Returns why no rule change or revocation may complete, even once `awaited` is empty (R33).
    pub fn get_removal_hold(&self, now: ClusterTime) -> Option<Hold> {
        if self.has_unconfirmed_lost_nodes {
            Some(Hold::LostNodes { lease_end: None })
        } else if now < self.lost_lease_end {
            Some(Hold::LostNodes { lease_end: Some(self.lost_lease_end) })
        } else {
            (!Gate::LostHistory.is_open(self.unconfirmed.is_empty())).then_some(Hold::LostLeases)
        }
    }

    /// Returns whether changes may complete. The rules, peerings, keys and addresses of the lost
    /// history are unknown, so no other gate can account for them.
    pub fn is_finished(&self) -> bool {
        Gate::LostHistory.is_open(self.awaited.is_empty())
    }
}
