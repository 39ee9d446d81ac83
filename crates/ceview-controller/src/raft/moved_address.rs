//! Refuses a new peer address that the other controllers' machines route into the mesh (R27).
//!
//! The leader excludes a controller's address once that is in the membership. But no packet from an
//! address in a range reaches a machine with `--tun`, so this controller cannot announce its move.

use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::anyhow;
use ceview_proto::resolve_host;
use tokio::time::sleep;

use super::replica::Replica;
use crate::provision::to_ipv4;

/// The stored state can lack an exclusion, and the other machines may have no `--tun`. So the
/// controller first tries to connect for this long.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(10);

impl Replica {
    /// Returns only if this controller has moved into a range, and reaches no other.
    pub(super) async fn detect_move_into_range(&self) -> anyhow::Error {
        sleep(CONNECTION_TIMEOUT).await;
        let Some(address) = self.find_captured_address().await else {
            return std::future::pending().await;
        };
        anyhow!(
            "controller {} has moved to {address}, which is in the mesh's range, and reaches no other \
             controller: machines with --tun route that address into the tunnel. Use another address, \
             or move any node that has it, run `ceview range exclude {address}`, and start this \
             controller again",
            self.id
        )
    }

    async fn find_captured_address(&self) -> Option<Ipv4Addr> {
        let (membership, endpoint) = (self.get_membership(), &self.options.addresses.peer_address);
        let is_reached = |&id| self.connections.get_accepting_process_id(id).is_some();
        if membership.get_node(&self.id)?.addresses.peer_address == *endpoint
            || membership.voter_ids().all(|id| id == self.id)
            || self.connections.list_peers().iter().any(is_reached)
        {
            return None;
        }
        let addresses = resolve_host(endpoint).await.ok()?;
        let mesh = self.machine.get_shared_state().clone_mesh();
        // Every kernel interface is behind the highest revision.
        mesh.iter_nodes_behind_exclusions(u64::MAX).next()?;
        let is_in_range = |ip: &Ipv4Addr| mesh.list_ranges().iter().any(|range| range.contains(ip));
        let mut addresses = addresses.into_iter().filter_map(to_ipv4).map(|it| *it.ip());
        addresses.find(|ip| is_in_range(ip) && !mesh.is_excluded(*ip))
    }
}
