//! Tells nodes of a controller's failure or return, which their own timers would find late (R29).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::{CheckCause, ConnectionCheckRequest, Endpoints, Generation, NodeId};
use ceview_rollout::{ChangeKind, Mesh, Node, ReplicaId, Settings};

use crate::Health;
use crate::batcher::MAX_BATCH_INTERVAL;

/// A replica is silent if this replica commits a batch this long after the other's last one.
const SILENCE_TIMEOUT: Duration = MAX_BATCH_INTERVAL.saturating_add(Duration::from_millis(400));
/// A replica is silent after twice this at the latest, when it sends its nodes away itself.
const MAX_EXCUSED_DELAY: Duration = Duration::from_millis(1500);
/// The delay before each round of check requests. The first lets the batches that waited for an election
/// commit. The later rounds repair lost datagrams.
const ROUND_DELAYS_MS: [u64; 6] = [40, 300, 400, 800, 2000, 4000];
/// The rounds before this one skip the nodes of proxies, which change controllers by themselves.
const FIRST_PROXIED_ROUND_INDEX: usize = 2;
/// When a node that has not acknowledged a generation gets a check request. The last is before the default
/// `grace`, after which a deadline can cut the node off.
const ACK_CHECKS: [AckCheck; 7] = [
    AckCheck { delay_ms: 1000, is_urgent: false, recipients: Recipients::NearCutOff },
    AckCheck { delay_ms: 1000, is_urgent: true, recipients: Recipients::Metered },
    AckCheck { delay_ms: 2500, is_urgent: true, recipients: Recipients::Metered },
    AckCheck { delay_ms: 3000, is_urgent: true, recipients: Recipients::All },
    AckCheck { delay_ms: 3000, is_urgent: false, recipients: Recipients::NearCutOff },
    AckCheck { delay_ms: 4000, is_urgent: false, recipients: Recipients::Metered },
    AckCheck { delay_ms: 6000, is_urgent: false, recipients: Recipients::Metered },
];
/// The last check repeats at this interval while it finds a node, because check requests can be lost.
const ACK_CHECK_REPEAT_INTERVAL: Duration = Duration::from_secs(2);
/// By this age of a generation, a metered node's own heartbeat has tested its connection.
const MAX_ACK_CHECK_AGE: Duration = Duration::from_secs(30);
/// A node with less of its `grace` left cannot wait for its heartbeat or for a later check.
const MIN_REMAINING_GRACE: Duration = Duration::from_secs(5);
/// When a metered node gets a check request after its proxy has closed its session, unless it has moved.
/// The proxy may not have told the node, which would be offline before its next heartbeat.
const CLOSED_SESSION_DELAYS_MS: [u64; 3] = [1500, 4000, 7000];
/// A replica that has just started looks no further back.
const MAX_CHECKED_GENERATION_COUNT: u64 = 1024;
/// Changes that start within this time share one series of check requests.
const MIN_LATE_ACK_INTERVAL: Duration = Duration::from_millis(500);
const MAX_RECENT_CHANGE_COUNT: usize = 64;

struct ScheduledCheck {
    due_at: Instant,
    scheduled_at: Instant,
    generations: Vec<Generation>,
}

struct AckCheck {
    delay_ms: u64,
    /// Only for rule changes and revocations, because a transition can wait that long in the fan-out.
    is_urgent: bool,
    recipients: Recipients,
}

#[derive(Clone, Copy)]
enum Recipients {
    Metered,
    /// `grace` is short, or an earlier fault has used up a part of it (R18).
    NearCutOff,
    /// A node that waits for a `Welcome` sends no heartbeat, and would stay for 4.5 s. At 3 s, a
    /// welcomed one leaves no sooner than its own heartbeat can make it.
    All,
}

impl Recipients {
    fn includes_node(self, mesh: &Mesh, node: &Node) -> bool {
        let is_metered = !node.path.has_frequent_heartbeats;
        match self {
            Self::Metered => is_metered,
            Self::NearCutOff => {
                // Within the default `grace`, an unmetered node tests its connection by a heartbeat.
                let grace_end = mesh.predict_grace_end(node);
                let is_short = |start| grace_end < start + Settings::default().grace;
                (is_metered || mesh.get_silence_start(node).is_some_and(is_short))
                    && grace_end < mesh.now() + MIN_REMAINING_GRACE
            }
            Self::All => true,
        }
    }
}

#[derive(Debug)]
pub struct AddressedCheckRequest {
    pub node_id: NodeId,
    pub endpoints: Arc<Endpoints>,
    pub datagram: Vec<u8>,
}

/// The caller calls [`Self::poll_check_requests`] every [`Self::INTERVAL`].
pub struct CheckRequester {
    replica: ReplicaId,
    health: Health,
    /// The sequence number of each replica's last batch, and when this replica first saw it.
    last_batches: BTreeMap<ReplicaId, (u64, Instant)>,
    /// The index and time of the next round for the nodes of a replica, or for the offline nodes.
    /// A finished series has no time.
    rounds: BTreeMap<Option<ReplicaId>, (usize, Option<Instant>)>,
    /// The generation up to which changes have their checks, and when the last ones were scheduled.
    checked: (Generation, Option<Instant>),
    /// For each of `ACK_CHECKS`: when to look for the nodes that owe these generations.
    ack_checks: [VecDeque<ScheduledCheck>; ACK_CHECKS.len()],
    /// The proxies that this replica has stopped hearing since the last poll.
    silent_proxies: Vec<NodeId>,
    /// The longest recent delay with which a controller has applied an entry.
    apply_delay: Duration,
    /// The address of the controller that check requests name in place of this one.
    referral: Option<String>,
    /// For each of `CLOSED_SESSION_DELAYS_MS`: when to check which node.
    closed_sessions: [VecDeque<(Instant, NodeId)>; CLOSED_SESSION_DELAYS_MS.len()],
}

impl CheckRequester {
    pub const INTERVAL: Duration = Duration::from_millis(20);

    pub fn new(replica: ReplicaId) -> Self {
        Self {
            replica,
            health: Health::Stalled,
            last_batches: BTreeMap::new(),
            rounds: BTreeMap::new(),
            checked: (Generation(0), None),
            ack_checks: Default::default(),
            silent_proxies: Vec::new(),
            apply_delay: Duration::ZERO,
            referral: None,
            closed_sessions: Default::default(),
        }
    }

    /// Takes the longest delay of a controller that answers, before each poll. A batch that is late by
    /// that shows load and no failure, and check requests would add moves to the load.
    pub fn record_apply_delay(&mut self, delay: Duration) {
        self.apply_delay = delay.max(self.apply_delay.saturating_sub(Self::INTERVAL / 2));
    }

    /// Takes the address of a controller with free connections, which can be this one, if this replica has
    /// recently refused nodes for lack of them. Those nodes are in a long backoff, and the relay of
    /// a controller that has just started cannot reach them.
    pub fn set_referral(&mut self, address: Option<String>, now: Instant) {
        if self.referral.is_none() && address.is_some() {
            self.rounds.insert(None, schedule_round(0, now));
            let own = Some(self.replica);
            let others = self.rounds.iter_mut().filter(|(target, _)| **target != own);
            others.for_each(|(_, round)| *round = schedule_round(0, now));
        }
        self.referral = address;
    }

    /// Requests a check from the nodes whose sessions `proxy_id` carries to this replica.
    pub fn record_silent_proxy(&mut self, proxy_id: NodeId) {
        self.silent_proxies.push(proxy_id);
    }

    /// Call when a connection ends for which [`crate::Connection::needs_check_after_close`] holds.
    pub fn record_closed_session(&mut self, node_id: NodeId, now: Instant) {
        for (checks, delay_ms) in self.closed_sessions.iter_mut().zip(CLOSED_SESSION_DELAYS_MS) {
            checks.push_back((now + Duration::from_millis(delay_ms), node_id));
        }
    }

    /// Returns the check requests to send now. `failed_addresses` are those of the controllers that
    /// have stopped answering this replica's pings, whose nodes can then move before any election.
    pub fn poll_check_requests(
        &mut self,
        mesh: &Mesh,
        health: Health,
        failed_addresses: &[String],
        now: Instant,
    ) -> Vec<AddressedCheckRequest> {
        let silent_proxies = std::mem::take(&mut self.silent_proxies);
        let mut closed_ids = Vec::new();
        for checks in &mut self.closed_sessions {
            closed_ids
                .extend(std::iter::from_fn(|| Some(checks.pop_front_if(|it| it.0 <= now)?.1)));
        }
        let has_changed = std::mem::replace(&mut self.health, health) != health;
        if health == Health::Stalled {
            return Vec::new();
        }
        if has_changed {
            // These nodes may be in a long backoff, because this replica has refused them.
            self.rounds = [None, Some(self.replica)].map(|it| (it, schedule_round(0, now))).into();
        }
        self.detect_silent_replicas(mesh, failed_addresses, now);
        let Some(&(_, committed_at)) = self.last_batches.get(&self.replica) else {
            return Vec::new();
        };
        // During an election every replica is late, and only the failed ones' nodes should move.
        let is_committing = now < committed_at + SILENCE_TIMEOUT;
        let mut due_rounds = Vec::new();
        for (&target, round) in &mut self.rounds {
            if round.1.is_some_and(|time| time <= now) {
                due_rounds.push((target, round.0));
                *round = schedule_round(round.0 + 1, now);
            }
        }
        let mut check_requests = Vec::new();
        for (target, index) in due_rounds {
            let silent_index =
                target.filter(|&it| it != self.replica).and_then(|it| find_index(mesh, it));
            let is_shared = target.is_some_and(|it| it != self.replica);
            for is_proxied in [false, true] {
                let first_index =
                    if is_proxied && is_shared { FIRST_PROXIED_ROUND_INDEX } else { 0 };
                let cause = match silent_index {
                    _ if index < first_index => continue,
                    // This also reaches a node that has moved to a second failed controller.
                    _ if is_shared && index > first_index && is_committing => CheckCause::Lateness,
                    Some(silent_index) => CheckCause::Silence(silent_index),
                    None => CheckCause::Recovery,
                };
                let nodes = (mesh.iter_nodes().chain(mesh.iter_removed_nodes()))
                    .filter(|it| it.replica == target && it.path.proxy_id.is_some() == is_proxied)
                    .filter(|node| !is_shared || self.is_sender(node, index));
                check_requests.extend(self.build_check_requests(mesh, cause, nodes));
            }
        }
        if let Some(index) = find_index(mesh, self.replica).filter(|_| !silent_proxies.is_empty()) {
            let nodes = mesh.iter_nodes().filter(|node| {
                node.replica == Some(self.replica)
                    && node.path.proxy_id.is_some_and(|id| silent_proxies.contains(&id))
            });
            check_requests.extend(self.build_check_requests(
                mesh,
                CheckCause::Silence(index),
                nodes,
            ));
        }
        let unmoved = (closed_ids.into_iter().filter_map(|node_id| mesh.get_node(node_id)))
            .filter(|node| node.replica == Some(self.replica) && node.path.proxy_id.is_some());
        check_requests.extend(self.build_check_requests(mesh, CheckCause::Lateness, unmoved));
        self.schedule_ack_checks(mesh, now);
        for (index, check) in ACK_CHECKS.iter().enumerate() {
            let Some(due) = self.ack_checks[index].pop_front_if(|it| it.due_at <= now) else {
                continue;
            };
            let mut nodes = mesh.list_unacknowledged_nodes(&due.generations);
            nodes.retain(|it| it.replica.is_some() && check.recipients.includes_node(mesh, it));
            let age = now - due.scheduled_at;
            if index + 1 == ACK_CHECKS.len() && !nodes.is_empty() && age < MAX_ACK_CHECK_AGE {
                let (checks, due_at) =
                    (&mut self.ack_checks[index], now + ACK_CHECK_REPEAT_INTERVAL);
                let position = checks.partition_point(|it| it.due_at <= due_at);
                checks.insert(position, ScheduledCheck { due_at, ..due });
            }
            if is_committing {
                let repeat_count =
                    age.saturating_sub(Duration::from_millis(check.delay_ms)).as_secs()
                        / ACK_CHECK_REPEAT_INTERVAL.as_secs();
                // No report names the controller from which a node awaits a `Welcome`. That one may be
                // unreachable, so two replicas send.
                let sender_count = if let Recipients::Metered = check.recipients { 1 } else { 2 };
                let rounds = (index + repeat_count as usize..).take(sender_count);
                nodes.retain(|node| rounds.clone().any(|round| self.is_sender(node, round)));
                check_requests.extend(self.build_check_requests(
                    mesh,
                    CheckCause::Lateness,
                    nodes.into_iter(),
                ));
            }
        }
        check_requests
    }

    /// A controller can work for the cluster while some of its nodes cannot reach it, and a proxy can
    /// stall. A metered node would notice either only at its next heartbeat.
    fn schedule_ack_checks(&mut self, mesh: &Mesh, now: Instant) {
        if self.checked.1.is_some_and(|time| now < time + MIN_LATE_ACK_INTERVAL) {
            return;
        }
        let is_urgent =
            |kind| matches!(kind, ChangeKind::Policy | ChangeKind::Revocation | ChangeKind::Access);
        // A change can complete past a silent node, so the open ones are not enough.
        let newest = mesh.iter_changes().rev().take(MAX_RECENT_CHANGE_COUNT);
        let generations = (newest.chain(mesh.iter_open_changes()))
            .filter_map(|change| change.generation.filter(|_| is_urgent(change.kind)));
        let urgent = Vec::from_iter(generations.filter(|&it| it > self.checked.0));
        let head = mesh.head().generation;
        let last_checked =
            self.checked.0.0.max(head.0.saturating_sub(MAX_CHECKED_GENERATION_COUNT));
        let all = Vec::from_iter((last_checked + 1..=head.0).map(Generation));
        self.checked = (head, (!all.is_empty()).then_some(now));
        for (index, checks) in self.ack_checks.iter_mut().enumerate() {
            let generations = if ACK_CHECKS[index].is_urgent { &urgent } else { &all };
            if !generations.is_empty() {
                checks.push_back(ScheduledCheck {
                    due_at: now + Duration::from_millis(ACK_CHECKS[index].delay_ms),
                    scheduled_at: now,
                    generations: generations.clone(),
                });
            }
        }
    }

    fn detect_silent_replicas(&mut self, mesh: &Mesh, failed_addresses: &[String], now: Instant) {
        let previous = std::mem::take(&mut self.last_batches);
        for (replica, sequence) in mesh.iter_replica_sequences() {
            let unchanged = previous.get(&replica).filter(|last| last.0 == sequence);
            self.last_batches.insert(replica, unchanged.copied().unwrap_or((sequence, now)));
        }
        let Some(&(_, committed_at)) = self.last_batches.get(&self.replica) else { return };
        let timeout = SILENCE_TIMEOUT + 2 * self.apply_delay.min(MAX_EXCUSED_DELAY);
        let is_silent = |replica: ReplicaId| {
            failed_addresses.iter().any(|address| replica.has_address(address))
                || self
                    .last_batches
                    .get(&replica)
                    .is_some_and(|last| committed_at >= last.1 + timeout)
        };
        self.rounds
            .retain(|&target, _| target.is_none_or(|it| it == self.replica || is_silent(it)));
        for &replica in self.last_batches.keys().filter(|&&it| is_silent(it)) {
            self.rounds.entry(Some(replica)).or_insert(schedule_round(0, now));
        }
    }

    fn is_reporting(&self, replica: ReplicaId) -> bool {
        replica == self.replica || !self.rounds.contains_key(&Some(replica))
    }

    /// The reporting replicas share the nodes, differently in each round. A node's own replica may be
    /// the one that it cannot reach, so that one sends only if it is alone. All of them send to a node
    /// behind a NAT, which passes only some relays' datagrams.
    fn is_sender(&self, node: &Node, round_index: usize) -> bool {
        let reporting = self.last_batches.keys().filter(|&&replica| self.is_reporting(replica));
        let mut senders = reporting.filter(|&&replica| Some(replica) != node.replica);
        let index = (node.id().0 as usize + round_index).checked_rem(senders.clone().count());
        node.endpoints.relay.is_some()
            || index.is_none_or(|it| senders.nth(it) == Some(&self.replica))
    }

    fn build_check_requests<'a>(
        &self,
        mesh: &Mesh,
        cause: CheckCause,
        nodes: impl Iterator<Item = &'a Node>,
    ) -> Vec<AddressedCheckRequest> {
        let controllers = &mesh.cluster().controllers;
        let referral = controllers.iter().position(|it| Some(it) == self.referral.as_ref());
        let referral = referral.and_then(|index| u16::try_from(index).ok());
        let Some(sender_index) = referral.or(find_index(mesh, self.replica)) else {
            return Vec::new();
        };
        let check_request =
            ConnectionCheckRequest { time: (mesh.head().epoch, mesh.now().0), sender_index, cause };
        // A revoked node no longer dials, and a restore may have lost the confirmation of its stop.
        let is_restored = mesh.head().epoch > 0;
        (nodes.filter(|it| it.is_member() || is_restored && mesh.awaits_stop_confirmation(it)))
            .filter_map(|node| {
                Some(AddressedCheckRequest {
                    node_id: node.id(),
                    endpoints: node.endpoints.clone(),
                    datagram: check_request.encode(mesh.iter_identity_keys(node.id()).next()?),
                })
            })
            .collect()
    }
}

/// Returns the index of `replica` in the cluster's list of controllers.
fn find_index(mesh: &Mesh, replica: ReplicaId) -> Option<u16> {
    let index = mesh.cluster().controllers.iter().position(|it| replica.has_address(it))?;
    u16::try_from(index).ok()
}

fn schedule_round(index: usize, now: Instant) -> (usize, Option<Instant>) {
    (index, ROUND_DELAYS_MS.get(index).map(|&delay_ms| now + Duration::from_millis(delay_ms)))
}

#[cfg(test)]
mod tests {
    use ceview_model::control::ClusterInfo;
    use ceview_rollout::{Action, Command, Report};

    use super::*;
    use crate::test_mesh::{KEYS, apply_action, apply_command, build_mesh};

    #[test]
    fn a_full_controller_sends_new_check_requests_that_name_another() {
        let controllers = vec!["192.0.2.1:7400".to_owned(), "192.0.2.2:7400".to_owned()];
        let (replica, mut mesh) = (ReplicaId::new(&controllers[0], 1), build_mesh());
        let cluster = ClusterInfo { controllers: controllers.clone(), ..Default::default() };
        apply_action(&mut mesh, 3, Action::SetCluster(cluster));
        let reports = vec![(mesh.iter_nodes().next().unwrap().id(), Report::Offline)];
        apply_command(&mut mesh, Command::Reports { replica, sequence: 1, reports });

        let (mut requester, mut now) = (CheckRequester::new(replica), Instant::now());
        let health = Health::Committing { since: now };
        let mut collect_named_indexes = |referral: Option<&String>| {
            let mut indexes = std::collections::BTreeSet::new();
            for _ in 0..1000 {
                now += CheckRequester::INTERVAL;
                requester.set_referral(referral.cloned(), now);
                for request in requester.poll_check_requests(&mesh, health, &[], now) {
                    let request = ConnectionCheckRequest::decode(&request.datagram, KEYS.identity);
                    indexes.insert(request.unwrap().sender_index);
                }
            }
            Vec::from_iter(indexes)
        };
        assert_eq!(collect_named_indexes(None), [0]);
        assert!(collect_named_indexes(None).is_empty());
        assert_eq!(collect_named_indexes(Some(&controllers[1])), [1]);
        assert!(collect_named_indexes(Some(&controllers[1])).is_empty());
    }
}
