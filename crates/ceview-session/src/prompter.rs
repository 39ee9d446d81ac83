//! Tells nodes of a controller's failure or return, which their own timers would find late (R29).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::{Endpoints, NodeId, Prompt};
use ceview_rollout::{Mesh, ReplicaId};

use crate::Health;
use crate::batcher::MAX_BATCH_INTERVAL;

/// A replica is silent if this replica commits a batch this long after the other's last one.
const SILENCE_TIMEOUT: Duration = MAX_BATCH_INTERVAL.saturating_add(Duration::from_millis(400));
/// The delay before each round of prompts. The first lets the batches that waited for an election
/// commit. The later rounds repair lost datagrams.
const ROUND_DELAYS_MS: [u64; 5] = [40, 400, 1000, 2000, 4000];

#[derive(Debug)]
pub struct AddressedPrompt {
    pub node_id: NodeId,
    pub endpoints: Arc<Endpoints>,
    pub datagram: Vec<u8>,
}

/// The caller calls [`Self::poll_prompts`] every [`Self::INTERVAL`].
pub struct Prompter {
    replica: ReplicaId,
    health: Health,
    /// The sequence number of each replica's last batch, and when this replica first saw it.
    last_batches: BTreeMap<ReplicaId, (u64, Instant)>,
    /// The index and time of the next round for the nodes of a replica, or for the offline nodes.
    /// A finished series has no time.
    rounds: BTreeMap<Option<ReplicaId>, (usize, Option<Instant>)>,
}

impl Prompter {
    pub const INTERVAL: Duration = Duration::from_millis(20);

    pub fn new(replica: ReplicaId) -> Self {
        Self {
            replica,
            health: Health::Stalled,
            last_batches: BTreeMap::new(),
            rounds: BTreeMap::new(),
        }
    }

    /// Returns the prompts to send now. `silent_leader` is the address of a leader that this replica
    /// no longer hears, whose nodes can then move during the election.
    pub fn poll_prompts(
        &mut self,
        mesh: &Mesh,
        health: Health,
        silent_leader: Option<&str>,
        now: Instant,
    ) -> Vec<AddressedPrompt> {
        let has_changed = std::mem::replace(&mut self.health, health) != health;
        if health == Health::Stalled {
            return Vec::new();
        }
        if has_changed {
            // These nodes may be in a long backoff, because this replica has refused them.
            self.rounds = [None, Some(self.replica)].map(|it| (it, schedule_round(0, now))).into();
        }
        self.detect_silent_replicas(mesh, silent_leader, now);
        if !self.last_batches.contains_key(&self.replica) {
            return Vec::new();
        }
        let mut due_rounds = Vec::new();
        for (&target, round) in &mut self.rounds {
            if round.1.is_some_and(|time| time <= now) {
                due_rounds.push((target, round.0));
                *round = schedule_round(round.0 + 1, now);
            }
        }
        due_rounds
            .into_iter()
            .flat_map(|(target, index)| self.build_prompts(mesh, target, index))
            .collect()
    }

    fn detect_silent_replicas(&mut self, mesh: &Mesh, silent_leader: Option<&str>, now: Instant) {
        let previous = std::mem::take(&mut self.last_batches);
        for (replica, sequence) in mesh.iter_replica_sequences() {
            let unchanged = previous.get(&replica).filter(|last| last.0 == sequence);
            self.last_batches.insert(replica, unchanged.copied().unwrap_or((sequence, now)));
        }
        let Some(&(_, committed_at)) = self.last_batches.get(&self.replica) else { return };
        let is_silent = |replica: ReplicaId| {
            silent_leader.is_some_and(|address| replica.has_address(address))
                || self
                    .last_batches
                    .get(&replica)
                    .is_some_and(|last| committed_at >= last.1 + SILENCE_TIMEOUT)
        };
        self.rounds
            .retain(|&target, _| target.is_none_or(|it| it == self.replica || is_silent(it)));
        for &replica in self.last_batches.keys().filter(|&&it| is_silent(it)) {
            self.rounds.entry(Some(replica)).or_insert(schedule_round(0, now));
        }
    }

    fn build_prompts(
        &self,
        mesh: &Mesh,
        target: Option<ReplicaId>,
        round_index: usize,
    ) -> Vec<AddressedPrompt> {
        let find_index = |replica: ReplicaId| {
            let index = mesh.cluster().controllers.iter().position(|it| replica.has_address(it))?;
            u16::try_from(index).ok()
        };
        let Some(sender_index) = find_index(self.replica) else { return Vec::new() };
        let subject_index = target.filter(|&it| it != self.replica).and_then(find_index);
        let prompt =
            Prompt { time: (mesh.head().epoch, mesh.now().0), sender_index, subject_index };
        let is_reporting = |&&replica: &&ReplicaId| {
            replica == self.replica || !self.rounds.contains_key(&Some(replica))
        };
        let senders: Vec<_> = self.last_batches.keys().filter(is_reporting).collect();
        // The replicas share the nodes of a silent one. A NAT passes only some relays' datagrams.
        let is_shared = target.is_some_and(|it| it != self.replica);
        let is_sender = |node_id: NodeId| {
            *senders[(node_id.0 as usize + round_index) % senders.len()] == self.replica
        };
        (mesh.iter_nodes().filter(|node| node.replica == target && node.is_member()))
            .filter(|node| !is_shared || node.endpoints.relay.is_some() || is_sender(node.id()))
            .filter_map(|node| {
                Some(AddressedPrompt {
                    node_id: node.id(),
                    endpoints: node.endpoints.clone(),
                    datagram: prompt.encode(mesh.iter_identity_keys(node.id()).next()?),
                })
            })
            .collect()
    }
}

fn schedule_round(index: usize, now: Instant) -> (usize, Option<Instant>) {
    (index, ROUND_DELAYS_MS.get(index).map(|&delay_ms| now + Duration::from_millis(delay_ms)))
}
