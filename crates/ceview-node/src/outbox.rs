//! Reports that outlive a connection, and are therefore repeated after each `Welcome`.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use ceview_model::control::{NodeMessage, OldAddressUse, PeerTarget};
use ceview_model::{Addresses, Generation, Keys, NodeId, NodeView, ViewChange};

use crate::Millis;

/// The most node IDs in one message, which keeps a hub's reports below the frame size limit.
pub(crate) const MAX_IDS_PER_MESSAGE: usize = 2048;

/// The key switches that this node has confirmed and whose old key is not retired yet (R12).
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Confirmations {
    /// The generation at which each owner's switch was confirmed.
    confirmed: BTreeMap<NodeId, Generation>,
    /// Sorted by generation. An entry that differs from `confirmed` is obsolete.
    unsent: VecDeque<(Generation, NodeId)>,
    /// The controller of the current connection takes watermarks.
    pub uses_watermarks: bool,
}

impl Confirmations {
    pub fn confirm_owner(&mut self, owner: NodeId, view: &NodeView) {
        let keys = view.get_record(owner).map(|record| record.keys);
        if matches!(keys, Some(Keys::Switched { .. })) && !self.confirmed.contains_key(&owner) {
            self.confirmed.insert(owner, view.head.generation);
            self.unsent.push_back((view.head.generation, owner));
        }
    }

    pub fn contains(&self, owner: NodeId) -> bool {
        self.confirmed.contains_key(&owner)
    }

    /// Forgets the confirmations of owners whose keys changed.
    pub fn handle_view_change(&mut self, view: &NodeView, change: &ViewChange) {
        for (&node_id, previous) in &change.previous_records {
            let keys = view.get_record(node_id).map(|record| record.keys);
            if keys != previous.as_ref().map(|record| record.keys) {
                self.confirmed.remove(&node_id);
            }
        }
        if self.confirmed.is_empty() {
            self.unsent = VecDeque::new();
        }
    }

    /// Restates every confirmation at `generation`, the head of a snapshot.
    pub fn rebase_on(&mut self, generation: Generation) {
        self.confirmed.values_mut().for_each(|confirmed_at| *confirmed_at = generation);
    }

    pub fn mark_all_unsent(&mut self) {
        self.unsent = self.confirmed.iter().map(|(&owner, &at)| (at, owner)).collect();
        self.unsent.make_contiguous().sort_unstable();
    }

    /// Dequeues what was confirmed at or before `acked`, as a watermark unless a list is shorter.
    pub fn take_message(&mut self, acked: Generation, view: &NodeView) -> Option<NodeMessage> {
        let (epoch, generation) = (view.head.epoch, acked);
        let due_count = self.unsent.partition_point(|&(at, _)| at <= acked);
        if self.uses_watermarks && due_count > 0 {
            let max_count = due_count.min(NodeMessage::MAX_KEY_EXCEPTION_COUNT);
            let exceptions = Vec::from_iter(self.iter_unconfirmed(view).take(max_count + 1));
            if exceptions.len() <= max_count {
                self.unsent.drain(..due_count);
                return Some(NodeMessage::ConfirmKeysThrough { epoch, generation, exceptions });
            }
        }
        let owners = self.take_owners(acked);
        (!owners.is_empty()).then_some(NodeMessage::ConfirmKeys { epoch, generation, owners })
    }

    fn iter_unconfirmed(&self, view: &NodeView) -> impl Iterator<Item = NodeId> {
        let records = view.peers.values().map(|peer| &peer.record).chain([&view.local]);
        let switched = records.filter(|record| matches!(record.keys, Keys::Switched { .. }));
        switched.map(|record| record.id).filter(|owner| !self.confirmed.contains_key(owner))
    }

    fn take_owners(&mut self, acked: Generation) -> Vec<NodeId> {
        let mut owners = Vec::new();
        while owners.len() < MAX_IDS_PER_MESSAGE
            && let Some((at, owner)) = self.unsent.pop_front_if(|&mut (at, _)| at <= acked)
        {
            if self.confirmed.get(&owner) == Some(&at) {
                owners.push(owner);
            }
        }
        owners
    }
}

/// The peerings that this node waits for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct PeeringRequests {
    open: BTreeSet<PeerTarget>,
    unsent: BTreeSet<PeerTarget>,
}

impl PeeringRequests {
    /// Further requests are dropped, and time out in the application.
    const MAX_OPEN_COUNT: usize = 1 << 16;

    pub fn add_target(&mut self, target: PeerTarget) {
        if self.open.len() < Self::MAX_OPEN_COUNT {
            self.open.insert(target.clone());
            self.unsent.insert(target);
        }
    }

    pub fn remove_target(&mut self, target: &PeerTarget) {
        self.open.remove(target);
        self.unsent.remove(target);
    }

    /// Closes the requests that `change` has granted.
    pub fn handle_view_change(&mut self, view: &NodeView, change: &ViewChange) {
        if self.open.is_empty() {
            return;
        }
        for record in change.previous_records.keys().filter_map(|&id| view.get_record(id)) {
            self.remove_target(&PeerTarget::Name(record.identity.name.clone()));
            for address in record.addresses.iter() {
                self.remove_target(&PeerTarget::Address(address));
            }
        }
    }

    pub fn mark_all_unsent(&mut self) {
        self.unsent = self.open.clone();
    }

    pub fn take_target(&mut self) -> Option<PeerTarget> {
        self.unsent.pop_first()
    }
}

/// Flows to old addresses, of which one for each peer is reported in each interval.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct OldAddressReports {
    interval_ends_at: Millis,
    reported_peers: BTreeSet<NodeId>,
    unsent: BTreeMap<NodeId, OldAddressUse>,
    /// The latest use of each old address that is not retired yet.
    latest: BTreeMap<NodeId, OldAddressUse>,
    /// The uses that may be uncommitted, each with whether it was sent before a lease request.
    uncommitted: BTreeMap<NodeId, (OldAddressUse, bool)>,
}

/// The methods that return a `bool` say whether the header has to be rewritten.
impl OldAddressReports {
    const INTERVAL_MS: Millis = 60_000;

    pub fn restore(uncommitted_uses: Vec<OldAddressUse>) -> Self {
        let latest = BTreeMap::from_iter(uncommitted_uses.into_iter().map(|it| (it.peer, it)));
        let uncommitted = latest.values().map(|&it| (it.peer, (it, false))).collect();
        Self { unsent: latest.clone(), latest, uncommitted, ..Self::default() }
    }

    pub fn list_uncommitted_uses(&self) -> Vec<OldAddressUse> {
        self.uncommitted.values().map(|&(old_use, _)| old_use).collect()
    }

    pub fn add_use(&mut self, old_use: OldAddressUse, now: Millis) -> bool {
        if now >= self.interval_ends_at {
            self.interval_ends_at = now + Self::INTERVAL_MS;
            self.reported_peers.clear();
        }
        if !self.reported_peers.insert(old_use.peer) {
            return false;
        }
        self.unsent.insert(old_use.peer, old_use);
        self.latest.insert(old_use.peer, old_use);
        self.uncommitted.insert(old_use.peer, (old_use, false)).is_none()
    }

    /// Forgets the uses of retired addresses, and repeats the others if a restore may have lost them.
    pub fn handle_view_change(&mut self, view: &NodeView, change: &ViewChange) -> bool {
        let mut has_changed = false;
        for &peer in change.previous_records.keys() {
            let addresses = || view.get_record(peer).map(|record| record.addresses);
            if self.latest.contains_key(&peer)
                && !matches!(addresses(), Some(Addresses::Switched { .. }))
            {
                self.latest.remove(&peer);
            }
            // A use outlasts a revert, a replacement and the peering.
            if self.uncommitted.contains_key(&peer)
                && matches!(addresses(), Some(Addresses::Single(_)))
            {
                self.uncommitted.remove(&peer);
                has_changed = true;
            }
        }
        if change.has_new_epoch {
            self.unsent = self.latest.clone();
            self.reported_peers.clear();
        }
        has_changed
    }

    pub fn take_uses(&mut self) -> Vec<OldAddressUse> {
        let unsent = std::iter::from_fn(|| self.unsent.pop_first());
        unsent.take(MAX_IDS_PER_MESSAGE).map(|(_, old_use)| old_use).collect()
    }

    pub fn handle_lease_request(&mut self) {
        for (peer, (_, precedes_request)) in &mut self.uncommitted {
            *precedes_request = !self.unsent.contains_key(peer);
        }
    }

    /// The reports of a connection commit in order, so a grant confirms those before its request.
    pub fn handle_lease_grant(&mut self) -> bool {
        self.uncommitted.extract_if(.., |_, (_, precedes_request)| *precedes_request).count() > 0
    }

    /// Repeats the uses that the connection or its controller may have lost.
    pub fn handle_disconnect(&mut self) {
        self.unsent.extend(self.list_uncommitted_uses().into_iter().map(|it| (it.peer, it)));
    }
}
