//! Dispatches operator requests, once for each idempotency key (R1).
//!
//! Every action validates before it writes, so a refusal changes nothing (P6).

use std::sync::Arc;
use std::time::Duration;

use ceview_model::ChangeId;
use ceview_model::control::ClusterInfo;
use humantime::format_duration;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::events::push_bounded;
use crate::{Action, ChangeKind, EventKind, Mesh, Observer, Refusal, Request, Settings};

const MAX_REQUEST_COUNT: usize = 20_000;
const MIN_LEASE: Duration = Duration::from_secs(1);
const MAX_DURATION: Duration = Duration::from_secs(10 * 365 * 24 * 3600);

/// The outcomes of the most recent accepted requests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RequestCache {
    outcomes: imbl::OrdMap<u128, Option<ChangeId>>,
    order: imbl::Vector<u128>,
}

impl Mesh {
    /// Returns the outcome of the accepted request with `idempotency_key`, if there was one.
    /// A retry checks this before it validates, because its first attempt changed the state.
    pub fn get_request_outcome(&self, idempotency_key: u128) -> Option<Option<ChangeId>> {
        self.requests.outcomes.get(&idempotency_key).copied()
    }

    pub(crate) fn apply_request(
        &mut self,
        request: &Request,
        observer: &mut dyn Observer,
    ) -> Result<Option<ChangeId>, Refusal> {
        let key = request.idempotency_key;
        if let Some(outcome) = self.get_request_outcome(key) {
            return Ok(outcome);
        }
        let outcome = self.apply_action(&request.action, &request.actor, observer)?;
        self.requests.outcomes.insert(key, outcome);
        if let Some(evicted) = push_bounded(&mut self.requests.order, key, MAX_REQUEST_COUNT) {
            self.requests.outcomes.remove(&evicted);
        }
        Ok(outcome)
    }

    fn apply_action(
        &mut self,
        action: &Action,
        actor: &SmolStr,
        observer: &mut dyn Observer,
    ) -> Result<Option<ChangeId>, Refusal> {
        // An action that saves a change returns early, because saving writes the audit entry.
        let (change, message) = match action {
            Action::ApplyPolicy(request) => {
                return self.queue_rule_change(request, actor).map(Some);
            }
            Action::Renumber(request) => {
                return self.start_renumber(request, actor, observer).map(Some);
            }
            Action::RotateKeys { selection, deadline } => {
                return self.rotate_keys(selection, *deadline, actor, observer).map(Some);
            }
            Action::Revoke(name) => return self.revoke_node(name, actor, observer).map(Some),
            Action::Remove(name) => return self.remove_node(name, actor, observer).map(Some),
            Action::Initialize { range } => {
                self.addresses.initialize(*range)?;
                (None, format!("initialize the mesh with range {range}"))
            }
            Action::SetCluster(cluster) => {
                if !self.set_cluster(cluster) {
                    return Ok(None);
                }
                (None, format!("set the controllers to {}", cluster.controllers.join(", ")))
            }
            Action::StartRecoveryEpoch => {
                self.start_recovery_epoch(observer);
                (None, format!("start recovery epoch {}", self.head().epoch))
            }
            Action::SetSettings(settings) => {
                validate_settings(settings)?;
                self.settings = Arc::new(settings.clone());
                self.prepeering.request(self.now());
                (None, format!("set {settings:?}"))
            }
            Action::Abort(id) => {
                self.abort_change(*id, observer)?;
                (Some(*id), format!("abort change {id}"))
            }
            Action::ApproveRetire(id) => {
                self.approve_retire(*id)?;
                (Some(*id), format!("approve retiring the old addresses of change {id}"))
            }
            Action::ApproveCutOff(id) => {
                self.get_open_change(*id)?;
                self.changes.get_mut(*id).is_cut_off_approved = true;
                (Some(*id), format!("approve the cut-offs at the deadline of change {id}"))
            }
            Action::ConfirmDown(name) => {
                self.confirm_down(name, observer)?;
                (None, format!("confirm that {name} is down"))
            }
            Action::ImportInventory(reservations) => {
                let count = self.import_inventory(reservations)?;
                (None, format!("reserve {count} nodes from an inventory"))
            }
            Action::CreateToken { hash, token } => {
                self.create_token(*hash, token)?;
                (None, format!("create token {} with scope {:?}", hash.to_id(), token.scope))
            }
            Action::RevokeToken(id) => {
                self.revoke_token(id)?;
                (None, format!("revoke token {id}"))
            }
        };
        self.log_event(EventKind::Audit { actor: actor.clone() }, change, None, message);
        Ok(change)
    }

    /// Returns whether the description changed.
    fn set_cluster(&mut self, cluster: &ClusterInfo) -> bool {
        let mut cluster = ClusterInfo { version: self.cluster.version, ..cluster.clone() };
        if cluster == *self.cluster {
            return false;
        }
        // The wall clock keeps versions increasing across a restore from an old backup.
        cluster.version = (cluster.version + 1).max(self.clock.unix_ms());
        self.cluster = Arc::new(cluster);
        true
    }

    fn abort_change(&mut self, id: ChangeId, observer: &mut dyn Observer) -> Result<(), Refusal> {
        let change = self.get_open_change(id)?;
        if change.is_aborting {
            return Ok(());
        }
        match change.kind {
            ChangeKind::Policy => self.abort_rule_change(id),
            ChangeKind::Renumber => self.abort_renumber(observer),
            ChangeKind::KeyRotation => self.abort_rotation(id, observer),
            ChangeKind::Revocation => Err(Refusal::conflict(format!(
                "change {id} is a revocation, which cannot be undone"
            ))
            .with_help("enroll the node again with `ceview token create --replace NAME`")),
        }
    }
}

fn validate_settings(settings: &Settings) -> Result<(), Refusal> {
    let leases = settings.offline_deadline_by_tag.values().chain([&settings.offline_deadline]);
    let limits = leases
        .map(|&duration| ("offline_deadline", duration, MIN_LEASE))
        .chain(settings.key_lifetime.map(|duration| ("key_lifetime", duration, MIN_LEASE)))
        .chain([
            ("replica_timeout", settings.replica_timeout, 2 * MIN_LEASE),
            ("peering_idle_timeout", settings.peering_idle_timeout, MIN_LEASE),
            ("step_timeout", settings.step_timeout, Duration::ZERO),
            ("drain", settings.drain, Duration::ZERO),
            ("grace", settings.grace, Duration::ZERO),
        ]);
    for (name, duration, minimum) in limits {
        if !(minimum..=MAX_DURATION).contains(&duration) {
            let (duration, minimum) = (format_duration(duration), format_duration(minimum));
            let message = format!("{name}={duration} must be between {minimum} and 10 years");
            return Err(Refusal::invalid(message));
        }
    }
    let mut tags = settings.offline_deadline_by_tag.keys().chain(&settings.offline_start_tags);
    tags.try_for_each(|tag| ceview_policy::validate_tag(tag).map_err(Refusal::invalid))
}
