//! Defers the idle drop of a peering that is in use again, until a controller restores it (P3).
//!
//! A flow can open after both ends have reported their peering idle. The node then stays at its
//! generation, requests the peering, and applies the drop and the grant as one update. To the
//! controllers that is a delayed message: the dropped peering counts in every gate meanwhile (R2).

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use ceview_model::control::{ControllerMessage, PeerTarget};
use ceview_model::{Head, NodeId, NodeView, Operation, Update};
use smol_str::SmolStr;

use super::Node;

/// A change of leader can lose a request, so a later update or heartbeat repeats it.
const REQUEST_INTERVAL: Duration = Duration::from_secs(1);

pub(super) struct Deferral {
    /// Every update since the view's head, merged.
    update: Update,
    /// The peers that `update` drops as idle and whose request has no answer, by name.
    dropped_peers: BTreeMap<SmolStr, DroppedPeer>,
    /// The messages that have to be handled after `update`.
    messages: Vec<ControllerMessage>,
    /// The names that `update` gives to another node. A request for one would get no answer.
    reassigned_names: BTreeSet<SmolStr>,
    /// `update` removes a peer that may be revoked, which must not wait for an answer.
    has_removal: bool,
    /// When the node next tests its connection.
    pub checks_at: Instant,
}

struct DroppedPeer {
    id: NodeId,
    requested_at: Option<Instant>,
}

fn build_empty_update(head: Head) -> Update {
    Update { from: head, to: head, deltas: Vec::new() }
}

impl Deferral {
    fn new(head: Head, now: Instant) -> Self {
        Self {
            update: build_empty_update(head),
            dropped_peers: BTreeMap::new(),
            messages: Vec::new(),
            reassigned_names: BTreeSet::new(),
            has_removal: false,
            checks_at: now,
        }
    }

    fn record_name(&mut self, node_id: NodeId, name: &SmolStr, view: &NodeView) {
        if view.get_record(node_id).is_none_or(|record| record.identity.name != *name) {
            self.reassigned_names.insert(name.clone());
        }
    }

    fn append_update(&mut self, update: Update, view: &NodeView) {
        for operation in update.iter_operations() {
            match operation {
                &Operation::RemoveIdlePeer(id) => {
                    let name = view.peers.get(&id).map(|peer| peer.record.identity.name.clone());
                    let peer = DroppedPeer { id, requested_at: None };
                    self.dropped_peers.extend(name.map(|name| (name, peer)));
                }
                Operation::RemovePeer(id) => self.has_removal |= view.peers.contains_key(id),
                Operation::AddPeer(peer) => {
                    if let Some(record) = view.get_record(peer.record.id) {
                        self.dropped_peers.remove(&record.identity.name);
                    }
                    self.record_name(peer.record.id, &peer.record.identity.name, view);
                }
                Operation::SetIdentity(id, identity) => self.record_name(*id, &identity.name, view),
                _ => {}
            }
        }
        self.dropped_peers.retain(|name, _| !self.reassigned_names.contains(name));

        self.update.to = update.to;
        self.update.deltas.extend(update.deltas);
    }
}

impl Node {
    /// Tests the connection while a deferral lasts. The node holds changes that it has received, so it
    /// must not wait for a regular heartbeat to show that no answer will come (R30).
    pub(super) fn check_deferral_connection(&mut self, now: Instant) {
        if let Some(deferral) = self.deferral.as_mut().filter(|it| it.checks_at <= now) {
            deferral.checks_at = now + REQUEST_INTERVAL;
            self.link.check_connection(&mut self.client, now);
        }
    }

    /// Returns the message to handle in place of `message`, and those to handle after it.
    pub(super) fn defer_idle_drops(
        &mut self,
        message: ControllerMessage,
        now: Instant,
    ) -> (ControllerMessage, Vec<ControllerMessage>) {
        let (Some(data_plane), Some(view)) = (&self.data_plane, self.client.view()) else {
            return (message, Vec::new());
        };
        if let (None, ControllerMessage::Update(update)) = (&self.deferral, &message)
            && update.iter_operations().any(|it| matches!(it, Operation::RemoveIdlePeer(_)))
        {
            self.deferral = Some(Box::new(Deferral::new(view.head, now)));
        }
        let Some(deferral) = &mut self.deferral else { return (message, Vec::new()) };
        let empty_update = build_empty_update(view.head);
        match message {
            ControllerMessage::Update(update) if update.from == deferral.update.to => {
                deferral.append_update(update, view)
            }
            ControllerMessage::Update(_) | ControllerMessage::Snapshot(_) => {
                self.deferral = None;
                return (message, Vec::new());
            }
            // The name is still in the view, so no lookup waits for this refusal.
            ControllerMessage::PeeringRefused { target: PeerTarget::Name(name), .. }
                if deferral.dropped_peers.contains_key(&name) =>
            {
                deferral.dropped_peers.remove(&name);
                self.client.cancel_peering(&PeerTarget::Name(name));
            }
            ControllerMessage::Heartbeat => {}
            ControllerMessage::Endpoints { .. } => deferral.messages.push(message),
            // A released range stays until the update has retired the node's address in it.
            ControllerMessage::Ranges(_) => {
                deferral.messages.push(message.clone());
                return (message, Vec::new());
            }
            _ => return (message, Vec::new()),
        }
        // A flow can also open on a peering whose drop is only deferred along with another.
        let mut is_grant_pending = false;
        for (name, peer) in &mut deferral.dropped_peers {
            if self.is_forwarding && data_plane.is_peer_in_use(peer.id) {
                is_grant_pending = true;
                if peer.requested_at.is_none_or(|time| now >= time + REQUEST_INTERVAL) {
                    peer.requested_at = Some(now);
                    self.client.request_peering(PeerTarget::Name(name.clone()));
                }
            }
        }
        match self.deferral.take_if(|it| it.has_removal || !is_grant_pending) {
            Some(deferral) => (ControllerMessage::Update(deferral.update), deferral.messages),
            // If the drop is in the backlog, this establishes the connection for the request.
            None => (ControllerMessage::Update(empty_update), Vec::new()),
        }
    }
}

#[cfg(test)]
mod tests {
    use ceview_model::{Addresses, Generation, Identity, Keys, NodeRecord, Peer, WireguardKey};

    use super::*;

    fn build_record(id: u8) -> NodeRecord {
        NodeRecord {
            id: NodeId(id.into()),
            identity: Identity {
                name: format!("n{id}").into(),
                tags: Vec::new(),
                user: None,
                site: None,
            }
            .into(),
            addresses: Addresses::Single([10, 10, 0, id].into()),
            keys: Keys::Single(WireguardKey([id; 32])),
            is_cut_off: false,
            first_epoch: None,
            legacy: Default::default(),
        }
    }

    #[test]
    fn deferral_ends_if_another_peer_takes_the_requested_name() {
        let peers =
            [1, 2].map(|id| Peer { record: build_record(id), endpoints: Default::default() });
        let view = NodeView {
            head: Head::default(),
            local: build_record(0),
            key_request: None,
            access: Default::default(),
            rules: Default::default(),
            peers: peers.map(|peer| (peer.record.id, peer)).into(),
        };
        let removal = Operation::RemoveIdlePeer(NodeId(1));
        let rename = Operation::SetIdentity(NodeId(2), build_record(1).identity);
        for (operations, expected_count) in
            [(vec![&removal], 1), (vec![&removal, &rename], 0), (vec![&rename, &removal], 0)]
        {
            let mut deferral = Deferral::new(view.head, Instant::now());
            let deltas = vec![(Generation(1), operations.into_iter().cloned().collect())];
            deferral.append_update(Update { deltas, ..build_empty_update(view.head) }, &view);
            assert_eq!(deferral.dropped_peers.len(), expected_count);
        }
    }
}
