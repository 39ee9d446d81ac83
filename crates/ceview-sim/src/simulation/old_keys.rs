//! Checks that no tunnel sends on a key whose switch both of its ends have confirmed (R12).
//!
//! The controllers retire such a key without another report, which would interrupt the tunnel.

use anyhow::{Result, ensure};
use ceview_model::{Keys, NodeId, WireguardKey};

use super::{Machine, Simulation};

impl Simulation {
    pub(super) fn check_confirmed_keys(&self) -> Result<()> {
        for owner in self.iter_all_machines() {
            let Some(owner_id) = owner.get_view().map(|view| view.local.id) else { continue };
            let Some(switch) = get_confirmed_switch(owner, owner_id) else { continue };
            for peer in self.iter_all_machines() {
                let Some(peer_id) = peer.get_view().map(|view| view.local.id) else { continue };
                let old_key = Some(switch.0);
                ensure!(
                    get_confirmed_switch(peer, owner_id) != Some(switch)
                        || owner.get_peer_status(peer_id).map(|it| it.local_key) != old_key
                        || peer.get_peer_status(owner_id).map(|it| it.remote_key) != old_key,
                    "R12: n{} and n{} use the old key of the first, although both have confirmed",
                    owner.slot,
                    peer.slot
                );
            }
        }
        Ok(())
    }
}

/// Returns the old and the new key of `owner_id`, if the process on `machine` has confirmed that switch.
fn get_confirmed_switch(
    machine: &Machine,
    owner_id: NodeId,
) -> Option<(WireguardKey, WireguardKey)> {
    let client = machine.get_client().filter(|client| client.has_confirmed_keys(owner_id))?;
    let Keys::Switched { old, new } = client.view()?.get_record(owner_id)?.keys else {
        return None;
    };
    Some((old, new))
}
