//! The replicated state of the controllers themselves, and how a log entry changes it.

use ceview_model::MembershipStamp;
use ceview_proto::CertificateAuthority;
use openraft::EntryPayload;
use serde::{Deserialize, Serialize};

use super::log_history::{LogHistory, SegmentKind};
use super::types::{ControllerId, LogData, LogEntry, LogId, StoredMembership};

/// The replicated state that is not part of the mesh.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClusterState {
    pub cluster_id: u64,
    pub last_applied: Option<LogId>,
    pub membership: StoredMembership,
    /// The highest ID that was ever a member.
    pub max_controller_id: ControllerId,
    pub authority: CertificateAuthority,
    /// Ends at `last_applied`. Its start differs between replicas that have run release 0.3.0.
    #[serde(with = "ceview_model::encoding::added")]
    pub history: LogHistory,
    /// No later entry is an operator's request or an enrollment. `None` stands for `last_applied`,
    /// as in a snapshot of release 0.3.0.
    #[serde(with = "ceview_model::encoding::added")]
    pub max_request_index: Option<u64>,
}

impl ClusterState {
    pub fn get_max_request_index(&self) -> u64 {
        self.max_request_index.or(self.last_applied.map(|log_id| log_id.index)).unwrap_or(0)
    }

    /// Returns whether this state has provably applied every request that `other` has.
    pub fn contains_requests_of(&self, other: &Self) -> bool {
        other.get_max_request_index() <= other.history.find_last_shared_index(&self.history)
    }

    pub fn get_membership_stamp(&self) -> MembershipStamp {
        self.build_stamp(&self.membership, self.max_controller_id)
    }

    /// Returns the stamp of `membership`, up to which IDs through `max_id` were issued.
    pub fn build_stamp(
        &self,
        membership: &StoredMembership,
        max_id: ControllerId,
    ) -> MembershipStamp {
        let voting_count = membership.nodes().filter(|(_, member)| member.is_voting).count();
        let pending_count = voting_count.saturating_sub(membership.voter_ids().count());
        MembershipStamp {
            cluster_id: Some(self.cluster_id),
            settled_count: max_id.0.saturating_sub(pending_count as u64),
            max_controller_id: max_id.0,
            newest_member: membership.nodes().map(|(id, member)| (id.0, member.join_key)).max(),
            mac: None,
        }
    }

    /// Returns `stamp` with the MAC of its other fields.
    pub fn sign_stamp(&self, stamp: MembershipStamp) -> MembershipStamp {
        let message = MembershipStamp { mac: None, ..stamp }.to_string();
        MembershipStamp { mac: Some(self.authority.compute_mac(message.as_bytes())), ..stamp }
    }

    /// Also finds the key of a removed controller, if the history reaches back to its join.
    pub fn find_join_key(&self, id: ControllerId) -> Option<u64> {
        let member = self.membership.get_node(&id);
        member.map(|it| it.join_key).or_else(|| self.history.find_join_key(id.0))
    }

    /// Returns whether this state has issued the ID of the newest member of `stamp` to another
    /// controller, so that one of the two is from a fork.
    pub fn contradicts_stamp(&self, stamp: &MembershipStamp) -> bool {
        let Some((id, join_key)) = stamp.newest_member else { return false };
        let own_key = self.find_join_key(ControllerId(id));
        stamp.cluster_id == Some(self.cluster_id) && own_key.is_some_and(|key| key != join_key)
    }
}

pub fn apply_to_cluster(cluster: &mut ClusterState, entry: LogEntry) {
    cluster.last_applied = Some(entry.log_id);
    let kind = match entry.payload {
        EntryPayload::Membership(membership) => {
            let ids = membership.nodes().map(|(&id, _)| id);
            cluster.max_controller_id = ids.fold(cluster.max_controller_id, Ord::max);
            cluster.membership = StoredMembership::new(Some(entry.log_id), membership);
            SegmentKind::Membership(cluster.get_membership_stamp())
        }
        EntryPayload::Normal(LogData::SetAuthority { replaces, authority }) => {
            if cluster.authority.get_name() == replaces {
                cluster.authority = *authority;
            }
            SegmentKind::Authority
        }
        EntryPayload::Normal(LogData::Mesh { stamp, .. }) => {
            SegmentKind::Commands { clock_id: stamp.clock_id }
        }
        EntryPayload::Blank => SegmentKind::Blank,
    };
    cluster.history.record_entry(entry.log_id, kind);
}
