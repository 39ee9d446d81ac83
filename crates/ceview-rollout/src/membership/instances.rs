//! The processes that may forward under a view that no acknowledgement describes: the earlier
//! instances of a node (R28), and the nodes that may run a history that a restore lost (R21).

mod transitions;

use ceview_model::{Generation, InstanceId};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::{ClusterTime, Gate};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Instances {
    /// The instance that the node's lease and acknowledgements belong to.
    current: InstanceId,
    /// The instances that another one replaced while they were leased, oldest first.
    earlier: Vec<EarlierInstance>,
    next_duplicate_event_at: ClusterTime,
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
        let lagging = self.earlier.iter().filter(|earlier| earlier.acked < generation);
        lagging.map(|earlier| earlier.lease_expires_at).max().filter(|&end| now < end)
    }
}

/// What is left of the last restore.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Recovery {
    /// The first generation of the current epoch.
    first_generation: Generation,
    /// The nodes that may forward under an earlier generation, and so under a lost one.
    awaited: RoaringBitmap,
}

impl Recovery {
    pub fn first_generation(&self) -> Generation {
        self.first_generation
    }

    pub fn awaited(&self) -> &RoaringBitmap {
        &self.awaited
    }

    /// Returns whether changes may complete. The rules, peerings, keys and addresses of the lost
    /// history are unknown, so no other gate can account for them.
    pub fn is_finished(&self) -> bool {
        Gate::LostHistory.is_open(self.awaited.is_empty())
    }
}
