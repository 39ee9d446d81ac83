//! The supervisor's part in a reload of the agent (R40).

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use ceview_model::{NodeId, WireguardKey};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use super::Supervisor;
use super::groups::Role;
use crate::gateway::client_tunnel::ClientPath;
use crate::gateway::handover::Handover;
use crate::gateway::reload::FrozenGateway;

#[derive(Serialize, Deserialize)]
pub(in crate::gateway) struct SupervisorSnapshot {
    token_secret: [u8; 32],
    client_paths: BTreeMap<NodeId, ClientPath>,
    confirmed_keys: BTreeMap<NodeId, WireguardKey>,
}

impl Supervisor {
    pub fn import_snapshot(&mut self, snapshot: SupervisorSnapshot) {
        self.token_secret = snapshot.token_secret;
        self.client_history.paths.values = snapshot.client_paths;
        self.client_history.confirmed_keys.values = snapshot.confirmed_keys;
    }

    /// Returns whether two gateways may both have the nodes of a group, which only memory records.
    fn is_failing_over(&self) -> bool {
        self.has_stored_handover
            || self.groups.iter().any(|(via, state)| match &state.role {
                Role::Active { handover, .. } => {
                    *handover != Handover::None || self.election.lock().is_superseded(via)
                }
                Role::Standby { state, .. } => {
                    matches!(&*state.lock(), it if it.copies.is_some() || it.runs_copies)
                }
            })
    }

    /// Starts and stops no node until the reload has ended. Breaks if a successor has the nodes.
    pub(super) async fn freeze(
        &mut self,
        reply: oneshot::Sender<Option<FrozenGateway>>,
    ) -> ControlFlow<()> {
        if self.is_failing_over() {
            let _ = reply.send(None);
            return ControlFlow::Continue(());
        }
        self.store_confirmed_keys();
        let snapshot = SupervisorSnapshot {
            token_secret: self.token_secret,
            client_paths: self.client_history.paths.values.clone(),
            confirmed_keys: self.client_history.confirmed_keys.values.clone(),
        };
        let (decision, receiver) = oneshot::channel();
        let _ = reply.send(Some(FrozenGateway {
            context: self.nodes.context.clone(),
            nodes: self.nodes.list_nodes(),
            channel_key: self.channel_key.clone(),
            supervisor: Some(snapshot),
            tunnels: Default::default(),
            decision,
        }));
        let Ok(_retirement) = receiver.await else { return ControlFlow::Continue(()) };
        self.nodes.abandon_nodes().await;
        ControlFlow::Break(())
    }
}
