//! Which WireGuard clients have a file whose gateway key a former gateway knows.
//!
//! That gateway can pose as the current one to such a client, so its revocation waits for them (R8).

use ceview_model::NodeId;
use imbl::OrdMap;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Exposures {
    /// For each client, whether the gateway also knows the key of its next file. No inner map is empty.
    by_gateway: OrdMap<NodeId, OrdMap<NodeId, bool>>,
}

impl Exposures {
    /// Records that `gateway_id` knows the gateway key of each file that `client_id` has now.
    pub fn insert(&mut self, gateway_id: NodeId, client_id: NodeId) {
        self.by_gateway.entry(gateway_id).or_default().insert(client_id, true);
    }

    pub fn iter_clients(&self, gateway_id: NodeId) -> impl Iterator<Item = NodeId> {
        self.by_gateway.get(&gateway_id).into_iter().flat_map(|clients| clients.keys().copied())
    }

    pub fn remove_gateway(&mut self, gateway_id: NodeId) {
        self.by_gateway.remove(&gateway_id);
    }

    /// Records that `client_id` has a next file whose gateway key no former gateway knows.
    pub fn record_new_file(&mut self, client_id: NodeId) {
        self.update_client(client_id, |_| Some(false));
    }

    /// Records that `client_id` has loaded its next file.
    pub fn record_loaded_file(&mut self, client_id: NodeId) {
        self.update_client(client_id, |is_next_exposed| is_next_exposed.then_some(true));
    }

    pub fn remove_client(&mut self, client_id: NodeId) {
        self.update_client(client_id, |_| None);
    }

    /// Replaces each value of `client_id` with the result of `update`, where `None` removes it.
    fn update_client(&mut self, client_id: NodeId, update: impl Fn(bool) -> Option<bool>) {
        for (gateway_id, mut clients) in self.by_gateway.clone() {
            let Some(is_next_exposed) = clients.remove(&client_id) else { continue };
            clients.extend(update(is_next_exposed).map(|value| (client_id, value)));
            match clients.is_empty() {
                true => self.by_gateway.remove(&gateway_id),
                false => self.by_gateway.insert(gateway_id, clients),
            };
        }
    }
}
