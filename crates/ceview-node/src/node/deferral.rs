//! Defers the idle drop of a peering that is in use again, until a controller restores it (P3).
//!
//! A flow can open after both ends have reported their peering idle. The node then stays at its
//! generation, requests the peering, and applies the drop and the grant as one update. To the
//! controllers that is a delayed message: the dropped peering counts in every gate meanwhile (R2).

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use ceview_model::control::{ControllerMessage, PeerTarget};
use ceview_model::{Capabilities, Head, NodeId, NodeView, Operation, Update};
use smol_str::SmolStr;

use super::Node;

/// A generation that arrives this long after the drop ends the deferral. The controllers then have a
/// majority, and changes must not wait for a request that they have lost or queued.
const GRANT_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct Deferral {
    /// Every update since the view's head, merged.
    update: Update,
    /// The peers that `update` drops as idle and whose request has no answer, by name.
    dropped_peers: BTreeMap<SmolStr, DroppedPeer>,
    /// The messages that have to be handled after `update`.
    messages: Vec<ControllerMessage>,
    started_at: Instant,
}

struct DroppedPeer {
    id: NodeId,
    is_requested: bool,
}

fn build_empty_update(head: Head) -> Update {
    Update { from: head, to: head, deltas: Vec::new() }
}

impl Deferral {
    fn append_update(&mut self, mut update: Update, view: &NodeView, now: Instant) {
        for operation in update.iter_operations() {
            match operation {
                &Operation::RemoveIdlePeer(id) => {
                    let name = view.peers.get(&id).map(|peer| peer.record.identity.name.clone());
                    let peer = DroppedPeer { id, is_requested: false };
                    self.dropped_peers.extend(name.map(|name| (name, peer)));
                }
                // The peer can return with another name, or another node with its name.
                Operation::AddPeer(peer) => {
                    for record in view.get_record(peer.record.id).into_iter().chain([&peer.record])
                    {
                        self.dropped_peers.remove(&record.identity.name);
                    }
                }
                _ => {}
            }
        }
        if update.to != update.from && now >= self.started_at + GRANT_TIMEOUT {
            self.dropped_peers.clear();
        }
        // The node stores the update, and its directory has to open after a downgrade.
        update.deltas.iter_mut().for_each(|(_, delta)| Capabilities::NONE.downgrade_delta(delta));
        self.update.to = update.to;
        self.update.deltas.extend(update.deltas);
    }
}

impl Node {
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
            self.deferral = Some(Box::new(Deferral {
                update: build_empty_update(view.head),
                dropped_peers: BTreeMap::new(),
                messages: Vec::new(),
                started_at: now,
            }));
        }
        let Some(deferral) = &mut self.deferral else { return (message, Vec::new()) };
        let empty_update = build_empty_update(view.head);
        match message {
            ControllerMessage::Update(update) if update.from == deferral.update.to => {
                deferral.append_update(update, view, now)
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
            // A change of leader can lose a request.
            ControllerMessage::Heartbeat => {
                deferral.dropped_peers.values_mut().for_each(|peer| peer.is_requested = false)
            }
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
                if !std::mem::replace(&mut peer.is_requested, true) {
                    self.client.request_peering(PeerTarget::Name(name.clone()));
                }
            }
        }
        match self.deferral.take_if(|_| !is_grant_pending) {
            Some(deferral) => (ControllerMessage::Update(deferral.update), deferral.messages),
            // If the drop is in the backlog, this establishes the connection for the request.
            None => (ControllerMessage::Update(empty_update), Vec::new()),
        }
    }
}
