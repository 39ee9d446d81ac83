//! Copies a device's node for a standby gateway (`journal/gateway-failover.md`).

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use ceview_model::control::Hello;
use ceview_model::{Generation, InstanceId, NodeId};

use super::ControlClient;
use crate::{Checkpoint, ClockReading, Header, KeyPair, StoredNode};

/// Leaves room in a key ring for the enrollment's pair and one offer.
const MAX_INHERITED_KEY_COUNT: usize = Hello::MAX_PROOF_COUNT - 1;

impl StoredNode {
    /// Returns the disk of a device's node that enrolls with `new_pair`, and also holds the keys from
    /// [`ControlClient::export_keys`] of its predecessor.
    pub fn with_inherited_keys(inherited: Vec<KeyPair>, new_pair: KeyPair) -> Self {
        // The request numbers belong to another instance. Any that has passed lets the node erase a pair.
        let inherit = |pair| KeyPair { request: Generation(1), epoch: Some(0), ..pair };
        let keys = inherited.into_iter().map(inherit).chain([new_pair]).collect();
        Self { header: Header { keys, ..Header::default() }, ..Self::default() }
    }
}

impl ControlClient {
    /// Returns the oldest pair, which the peer that has been offline longest knows, and the newest ones.
    pub fn export_keys(&self) -> Option<Vec<KeyPair>> {
        let (oldest, others) = self.view().and(self.keys().split_first())?;
        let newest = &others[others.len().saturating_sub(MAX_INHERITED_KEY_COUNT - 1)..];
        let pairs = std::iter::once(oldest).chain(newest).cloned();
        Some(pairs.map(|pair| KeyPair { chain: Default::default(), ..pair }).collect())
    }

    /// Makes the next write replace the stored state, because the caller has discarded earlier writes.
    pub fn request_full_write(&mut self) {
        self.persistence.mark_header_dirty();
        self.persistence.request_checkpoint();
    }

    /// Makes each of `endpoints` the only direct one of its peer, and returns the peers that had others.
    pub(crate) fn override_endpoints(
        &mut self,
        endpoints: &BTreeMap<NodeId, SocketAddr>,
    ) -> Vec<NodeId> {
        let Some(Checkpoint { view, .. }) = &mut self.state else { return Vec::new() };
        let changes = Vec::from_iter(view.peers.iter().filter_map(|(&peer_id, peer)| {
            Some((peer_id, *endpoints.get(&peer_id).filter(|&&it| peer.endpoints.direct != [it])?))
        }));
        for (peer_id, address) in &changes {
            if let Some(peer) = view.peers.get_mut(peer_id) {
                Arc::make_mut(&mut peer.endpoints).direct = vec![*address];
            }
        }
        changes.into_iter().map(|(peer_id, _)| peer_id).collect()
    }

    /// Returns the keys, the lease and the view with which another machine continues as this instance.
    /// That is safe only while neither of the two acknowledges a later generation.
    pub fn export_state(&self, now: ClockReading) -> Option<(Header, Checkpoint)> {
        let header = Header {
            keys: self.keys().to_vec(),
            cluster: self.cluster.clone(),
            lease: Some(self.lease.export(InstanceId::UNKNOWN, now)?),
            ranges: self.ranges.clone(),
            min_epoch: self.min_epoch,
            exclusions: self.exclusions.clone(),
            ..Header::default()
        };
        // Peers ignore a handshake that is older than one of this machine.
        let state = self.state.clone()?;
        let handshake_unix_ms = state.handshake_unix_ms.max(now.unix_ms);
        Some((header, Checkpoint { handshake_unix_ms, ..state }))
    }
}
