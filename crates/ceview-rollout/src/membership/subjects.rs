//! The nodes as the tests of a policy see them.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use ceview_model::{Identity, NodeId, Subject};
use ceview_policy::NodeTable;

use super::Members;

/// Unique in this process, so copies of a state that have diverged never share one. It is a cache key,
/// and decides nothing in the state.
#[derive(Clone, Debug)]
pub(super) struct SubjectVersion(u64);

impl Default for SubjectVersion {
    fn default() -> Self {
        static NEXT_VERSION: AtomicU64 = AtomicU64::new(0);
        Self(NEXT_VERSION.fetch_add(1, Ordering::Relaxed))
    }
}

impl SubjectVersion {
    pub fn renew(&mut self) {
        *self = Self::default();
    }
}

/// The nodes that are not removed, with `identities` in place of the current ones.
pub(crate) struct Subjects<'a> {
    pub members: &'a Members,
    pub identities: &'a BTreeMap<NodeId, Arc<Identity>>,
}

impl NodeTable for Subjects<'_> {
    fn get_version(&self) -> u128 {
        static HASHER: std::sync::LazyLock<std::hash::RandomState> =
            std::sync::LazyLock::new(Default::default);
        u128::from(self.members.subject_version.0) << 64
            | u128::from(HASHER.hash_one(self.identities))
    }

    fn get_address_version(&self) -> u64 {
        self.members.address_version.0
    }

    fn get_address(&self, number: u32) -> std::net::Ipv4Addr {
        self.members.nodes.target_addresses[NodeId(number)]
    }

    fn iter_subjects(&self) -> impl Iterator<Item = (u32, Subject<'_>)> {
        self.members.iter().map(|node| (node.id().0, node.to_subject(self.identities)))
    }

    fn get_subject(&self, number: u32) -> Subject<'_> {
        self.members[NodeId(number)].to_subject(self.identities)
    }

    fn find_node(&self, name: &str) -> Option<u32> {
        self.members.by_name().get(name).map(|node_id| node_id.0)
    }
}
