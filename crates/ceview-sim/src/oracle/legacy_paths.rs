//! The invariants of an adoption (R35).

use anyhow::{Result, ensure};
use ceview_model::{LegacyState, PairPath};
use ceview_rollout::{ChangeKind, Mesh};

use super::RunningNode;

/// Checks that each node accepts the path on which a peer sends, and filters what a tunnel carries.
pub(crate) fn check_legacy_paths(mesh: &Mesh, nodes: &[RunningNode<'_>]) -> Result<()> {
    ensure!(
        !mesh.is_old_mesh_retired() || mesh.iter_unenrolled_machines().next().is_none(),
        "R35: the old mesh is retired, and a machine has no other"
    );
    let adopting = || nodes.iter().filter(|it| it.view.local.legacy != LegacyState::Absent);
    let pairs = adopting().flat_map(|sender| adopting().map(move |receiver| (sender, receiver)));
    for (sender, receiver) in pairs.filter(|(sender, receiver)| sender.is_peered_with(receiver)) {
        let [sent, received] = [(sender, receiver), (receiver, sender)].map(|(node, peer)| {
            (node.view.local.legacy, node.view.peers[&peer.view.local.id].record.legacy)
        });
        // The set-up reports the interfaces after the peering. An agent does so before it forwards.
        if [sent.1, received.1].contains(&LegacyState::Absent) {
            continue;
        }
        let is_aborted =
            || mesh.iter_changes().any(|it| it.kind == ChangeKind::Adoption && it.is_aborting);
        match sent.0.select_path(sent.1) {
            PairPath::Legacy => ensure!(
                received.0.accepts_legacy_packets(received.1),
                "R35: sender={sent:?} and receiver={received:?} share no path"
            ),
            PairPath::Tunnel | PairPath::TunnelWithFallback => ensure!(
                !received.0.is_unfiltered(received.1) || is_aborted(),
                "R35: sender={sent:?} uses the tunnel, which receiver={received:?} does not filter"
            ),
        }
    }
    Ok(())
}
