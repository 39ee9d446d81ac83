//! Computes the edits that bring a dedicated relay's directory up to date.
//!
//! It compares the state with a digest of what the relay has, so `apply` does nothing for relays.

use std::hash::{BuildHasher, Hasher};
use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_relay::uplink::{DirectoryEdit, UplinkMessage};
use ceview_rollout::{Mesh, NodeState};
use foldhash::quality::RandomState;

/// The nodes that are compared under one lock of the state.
const SLICE_LENGTH: u32 = 256;
/// Between two passes. Those of a large mesh pause for `PAUSE_FACTOR` times their work instead.
const MIN_PAUSE: Duration = Duration::from_millis(500);
const PAUSE_FACTOR: u32 = 10;

#[derive(Clone, Copy, Default, PartialEq)]
enum Digest {
    #[default]
    Unknown,
    Absent,
    /// The hashes of the keys, the endpoints, the peers and the liveness.
    Member([u64; 4]),
}

pub(super) struct DirectoryFeed {
    hasher: RandomState,
    /// What the relay has, by node ID.
    digests: Vec<Digest>,
    next_id: u32,
    pass_work: Duration,
    /// When [`Self::compare_slice`] is due.
    pub due_at: Instant,
}

impl DirectoryFeed {
    pub fn new() -> Self {
        Self {
            hasher: RandomState::default(),
            digests: Vec::new(),
            next_id: 0,
            pass_work: Duration::ZERO,
            due_at: Instant::now(),
        }
    }

    /// Continues the pass over all nodes.
    pub fn compare_slice(&mut self, mesh: &Mesh) -> Option<UplinkMessage> {
        let (started_at, id_limit) = (Instant::now(), mesh.get_node_id_limit());
        if self.next_id >= id_limit {
            self.next_id = 0;
            self.due_at =
                started_at + MIN_PAUSE.max(PAUSE_FACTOR * std::mem::take(&mut self.pass_work));
            return Some(UplinkMessage::PassEnd { id_limit });
        }
        let ids = self.next_id..id_limit.min(self.next_id + SLICE_LENGTH);
        self.next_id = ids.end;
        let edits = self.compare_nodes(mesh, ids.map(NodeId));
        self.pass_work += started_at.elapsed();
        (!edits.is_empty()).then_some(UplinkMessage::Edits { edits, answered: Vec::new() })
    }

    pub fn answer_lookup(&mut self, mesh: &Mesh, node_ids: Vec<NodeId>) -> UplinkMessage {
        let known_ids = node_ids.iter().copied().filter(|id| id.0 < mesh.get_node_id_limit());
        UplinkMessage::Edits { edits: self.compare_nodes(mesh, known_ids), answered: node_ids }
    }

    fn compare_nodes(
        &mut self,
        mesh: &Mesh,
        node_ids: impl Iterator<Item = NodeId>,
    ) -> Vec<(NodeId, DirectoryEdit)> {
        let mut edits = Vec::new();
        self.digests.resize(mesh.get_node_id_limit() as usize, Digest::Unknown);
        for node_id in node_ids {
            let digest = &mut self.digests[node_id.0 as usize];
            let Some(node) = mesh.get_node(node_id).filter(|node| node.is_member()) else {
                if std::mem::replace(digest, Digest::Absent) != Digest::Absent {
                    edits.push((node_id, DirectoryEdit::Remove));
                }
                continue;
            };
            let mut peer_hasher = self.hasher.build_hasher();
            mesh.iter_lower_relay_peers(node_id).for_each(|peer| peer_hasher.write_u32(peer.0));
            let is_live = node.get_state(mesh.now()) == NodeState::Live;
            let hashes = [
                self.hasher.hash_one(node.record.keys),
                self.hasher.hash_one(&node.endpoints),
                peer_hasher.finish(),
                is_live.into(),
            ];
            let previous = std::mem::replace(digest, Digest::Member(hashes));
            let has_changed = |index: usize| !matches!(previous, Digest::Member(old) if old[index] == hashes[index]);
            let list_peers = || mesh.iter_lower_relay_peers(node_id).collect();
            let changes = [
                has_changed(0).then_some(DirectoryEdit::Keys(node.record.keys)),
                has_changed(1).then(|| DirectoryEdit::Endpoints(node.endpoints.clone())),
                has_changed(2).then(|| DirectoryEdit::LowerPeers(list_peers())),
                has_changed(3).then_some(DirectoryEdit::Live(is_live)),
            ];
            edits.extend(changes.into_iter().flatten().map(|edit| (node_id, edit)));
        }
        edits
    }
}

#[cfg(test)]
mod tests {
    use ceview_model::{IdentityKey, Keys, WireguardKey};
    use ceview_rollout::{
        Action, Command, Enrollment, Entry, PublicKeys, Request, Stamp, Token, TokenHash,
        TokenScope,
    };

    use super::*;

    const TOKEN_HASH: TokenHash = TokenHash([1; 32]);

    fn apply_command(mesh: &mut Mesh, command: Command) {
        let stamp = Stamp { clock_id: 1, monotonic_ms: 1, unix_ms: 1 };
        mesh.apply(&Entry { stamp, command }, &mut ());
    }

    fn apply_action(mesh: &mut Mesh, action: Action) {
        apply_command(mesh, Command::Operate(Request::new(rand::random(), "test", action).into()));
    }

    fn enroll_node(mesh: &mut Mesh, index: u8) {
        let (wireguard, identity) = (WireguardKey([index + 1; 32]), IdentityKey([index + 1; 32]));
        let (name, keys) = (format!("node-{index}").into(), PublicKeys { wireguard, identity });
        apply_command(mesh, Command::Enroll(vec![Enrollment::new(TOKEN_HASH, name, keys)]));
    }

    fn run_pass(feed: &mut DirectoryFeed, mesh: &Mesh) -> Vec<(NodeId, DirectoryEdit)> {
        let mut all_edits = Vec::new();
        loop {
            match feed.compare_slice(mesh) {
                Some(UplinkMessage::Edits { edits, .. }) => all_edits.extend(edits),
                Some(_) => return all_edits,
                None => {}
            }
        }
    }

    #[test]
    fn a_relay_gets_each_change_once_and_loses_a_revoked_node() {
        let (mut mesh, mut feed) = (Mesh::default(), DirectoryFeed::new());
        apply_action(&mut mesh, Action::Initialize { range: "10.10.0.0/16".parse().unwrap() });
        let scope = TokenScope::Enroll {
            tags: Vec::new(),
            user: None,
            remaining_uses: None,
            allows_other_names: false,
            site: None,
        };
        let token =
            Token { scope, expires_unix_ms: None, is_revoked: false, ephemeral_lease: None };
        apply_action(&mut mesh, Action::CreateToken { hash: TOKEN_HASH, token });
        let build_key_edit = |index: u8| {
            (NodeId(index.into()), DirectoryEdit::Keys(Keys::Single(WireguardKey([index + 1; 32]))))
        };
        enroll_node(&mut mesh, 0);
        assert!(run_pass(&mut feed, &mesh).contains(&build_key_edit(0)));

        enroll_node(&mut mesh, 1);
        let answer = feed.answer_lookup(&mesh, vec![NodeId(1), NodeId(u32::MAX)]);
        let UplinkMessage::Edits { edits, answered } = answer else { panic!("{answer:?}") };
        assert!(edits.contains(&build_key_edit(1)) && answered.len() == 2);
        assert_eq!(run_pass(&mut feed, &mesh), []);

        apply_action(&mut mesh, Action::Revoke("node-0".into()));
        assert_eq!(run_pass(&mut feed, &mesh), [(NodeId(0), DirectoryEdit::Remove)]);
        // A relay that comes from another controller may still have the node.
        let edits = run_pass(&mut DirectoryFeed::new(), &mesh);
        assert_eq!(edits[0], (NodeId(0), DirectoryEdit::Remove));
    }
}
