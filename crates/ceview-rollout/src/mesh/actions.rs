//! Dispatches operator requests, once for each idempotency key (R1).
//!
//! Every action validates before it writes, so a refusal changes nothing (P6).

use std::sync::Arc;

use ceview_model::ChangeId;
use ceview_model::control::ClusterInfo;

use crate::events::format_quantity;
use crate::requests::Outcome;
use crate::settings::{format_duration, validate_settings};
use crate::{
    Action, Behavior, ChangeKind, EventKind, Mesh, Notice, Observer, Refusal, Request, Settings,
    TokenScope,
};

impl Mesh {
    /// Returns the outcome of the request with `idempotency_key`, if it is final.
    /// A retry checks this before it validates, because its first attempt changed the state.
    pub fn get_request_outcome(&self, idempotency_key: u128) -> Option<Outcome> {
        self.requests.get(idempotency_key)
    }

    /// Returns whether the request with `idempotency_key` only repeated the change that it returned.
    pub fn is_request_unchanged(&self, idempotency_key: u128) -> bool {
        self.requests.is_unchanged(idempotency_key)
    }

    pub(super) fn apply_request(
        &mut self,
        request: &Request,
        observer: &mut dyn Observer,
    ) -> Result<Option<ChangeId>, Refusal> {
        let key = request.idempotency_key;
        if let Some(outcome) = self.get_request_outcome(key) {
            return outcome;
        }
        if let Some(hash) = request.token_hash {
            self.authenticate(hash, self.common.clock.unix_ms())?;
        }
        let is_timed =
            request.token_hash.is_some() && self.common.version.supports(Behavior::TimedOutcomes);
        if is_timed && !request.action.is_revocation() {
            self.requests.check_capacity(&request.actor, self.now())?;
        }
        let first_id = self.changes.get_next_id();
        let previous_sequence = self.events.last_sequence();
        if request.expected_event_sequence.is_some_and(|expected| expected != previous_sequence)
            || self.has_other_rule_basis(request)
        {
            return Err(Refusal::from_changed_state());
        }
        let outcome = self.apply_action(request, observer);
        if let Some(message) = &request.message {
            self.changes.set_message_from(first_id, message);
            self.events.append_reason(previous_sequence, message);
        }
        if outcome.is_err() && !matches!(request.action, Action::Refuse(_)) {
            return outcome;
        }
        self.requests.insert(key, outcome.clone());
        if is_timed {
            self.requests.insert_timed(key, &outcome, &request.actor, self.now());
        }
        outcome
    }

    fn apply_action(
        &mut self,
        request: &Request,
        observer: &mut dyn Observer,
    ) -> Result<Option<ChangeId>, Refusal> {
        let Request { action, actor, .. } = request;
        // An action that saves a change returns early, because saving writes the audit entry.
        let (change, message) = match action {
            Action::ApplyPolicy(change) => {
                self.check_part_exists(&change.part)?;
                let queue = |mesh: &mut Self| mesh.queue_rule_change(change, request);
                return self.edit_part(&change.part, queue).map(Some);
            }
            Action::Renumber(renumber) => {
                return self.start_renumber(renumber, request, observer).map(Some);
            }
            &Action::Adopt { is_staged } => {
                return self.start_adoption(is_staged, actor, observer).map(Some);
            }
            Action::RotateKeys { selection, deadline } => {
                return self.rotate_keys(selection, *deadline, actor, observer).map(Some);
            }
            Action::RenameNode { name, new_name } => {
                return self.rename_node(name, new_name, request).map(Some);
            }
            Action::GrantAccess(grant) => {
                return self.grant_access(grant, request, observer).map(Some);
            }
            &Action::RevokeAccess(id) => return self.revoke_access(id, actor, observer).map(Some),
            Action::Revoke(name) => return self.revoke_node(name, actor, observer).map(Some),
            Action::Remove(name) => return self.remove_node(name, actor, observer).map(Some),
            Action::Initialize { range } => {
                self.addresses.initialize(*range)?;
                (None, format!("initialize the mesh with range {range}"))
            }
            Action::SetCluster(cluster) => {
                // A new authority also changes the MAC of the membership.
                let (version, regions) = (self.cluster.version, self.cluster.regions.clone());
                let relays = self.cluster.relays.clone();
                let message = if *self.cluster
                    == (ClusterInfo { version, regions, relays, ..cluster.clone() })
                {
                    let region_count =
                        cluster.regions.iter().max().map_or(1, |&it| usize::from(it) + 1);
                    format!("announce {} to the nodes", format_quantity(region_count, "region"))
                } else if cluster.controllers == self.cluster.controllers
                    && (cluster.membership == self.cluster.membership
                        || cluster.trust_anchors != self.cluster.trust_anchors)
                {
                    let anchors = format_quantity(cluster.trust_anchors.len(), "trust anchor");
                    format!("announce {anchors} to the nodes")
                } else {
                    format!("set the controllers to {}", cluster.controllers.join(", "))
                };
                if !self.set_cluster(cluster, observer) {
                    return Ok(None);
                }
                (None, message)
            }
            Action::SetControllerHosts(addresses) => {
                self.set_controller_hosts(addresses);
                self.refresh_exclusions(observer);
                return Ok(None);
            }
            Action::StartRecoveryEpoch => {
                self.start_recovery_epoch(observer);
                self.mark_former_peerings_incomplete();
                (None, format!("start recovery epoch {}", self.head().epoch))
            }
            Action::SetSettings(settings) => (None, self.set_settings(settings, observer)?),
            Action::ReplaceSettings { expected, settings } => {
                if **expected != *self.common.settings {
                    return Err(Refusal::conflict("the settings were changed concurrently"));
                }
                (None, self.set_settings(settings, observer)?)
            }
            Action::UpgradeToVersion2
            | Action::UpgradeToVersion3
            | Action::UpgradeToVersion4
            | Action::UpgradeToVersion5 => return Ok(None),
            Action::UpgradeToVersion6 | Action::UpgradeToVersion7 => {
                let version = action.get_upgraded_version().expect("the action is an upgrade");
                if !self.upgrade_to(version, observer) {
                    return Ok(None);
                }
                (None, format!("upgrade the mesh state to version {version}"))
            }
            Action::Refuse(refusal) => return Err(refusal.clone()),
            &Action::RepeatChange(id) => {
                self.requests.mark_unchanged(request.idempotency_key);
                return Ok(Some(id));
            }
            &Action::RepeatText(id) => {
                let part = self.changes.find(id)?.part.clone();
                self.check_part_exists(&part)?;
                self.edit_part(&part, |mesh| mesh.policies.record_repeated_text(id, actor));
                self.requests.mark_unchanged(request.idempotency_key);
                return Ok(Some(id));
            }
            Action::CreatePart { name, destinations } => {
                (None, self.create_part(name, destinations)?)
            }
            Action::SetPartDestinations { name, destinations } => {
                (None, self.set_part_destinations(name, destinations)?)
            }
            Action::RemovePart(name) => (None, self.remove_part(name)?),
            Action::Relay(action) => match self.apply_relay_action(action, observer)? {
                Some(message) => (None, message),
                None => return Ok(None),
            },
            Action::Audit(message) => (None, message.clone()),
            Action::Abort(id) => {
                self.abort_change(*id, request, observer)?;
                (Some(*id), format!("abort change {id}"))
            }
            &Action::StartChange(id) => {
                self.release_rule_change(id)?;
                (Some(id), format!("start change {id} while removed flows can pass"))
            }
            Action::Advance { id, selection } | Action::Revert { id, selection }
                if self.is_rule_change(*id)
                    && self.common.version.supports(crate::Behavior::StagedChanges) =>
            {
                let is_advanced = matches!(action, Action::Advance { .. });
                let subject = self.move_staged_nodes(*id, selection, is_advanced, observer)?;
                let verb = if is_advanced { "advance" } else { "revert" };
                (Some(*id), format!("{verb} {subject} in change {id}"))
            }
            &Action::Confirm(id) => {
                self.confirm_change(id, observer)?;
                (Some(id), format!("confirm change {id}"))
            }
            Action::Advance { id, selection } | Action::Revert { id, selection }
                if self.get_open_adoption_id() == Some(*id) =>
            {
                let is_advanced = matches!(action, Action::Advance { .. });
                let subject = self.stage_adoption(selection, is_advanced)?;
                let verb = if is_advanced { "advance" } else { "revert" };
                (Some(*id), format!("{verb} {subject} in change {id}"))
            }
            Action::ApproveRetire(id) if self.get_open_adoption_id() == Some(*id) => {
                self.approve_adoption()?;
                (Some(*id), format!("approve retiring the old mesh in change {id}"))
            }
            Action::Advance { id, selection } => {
                let subject = self.advance_nodes(*id, selection)?;
                (Some(*id), format!("advance {subject} in change {id}"))
            }
            Action::Revert { id, selection } => {
                let subject = self.revert_nodes(*id, selection, observer)?;
                (Some(*id), format!("revert {subject} in change {id}"))
            }
            Action::ApproveRetire(id) => {
                self.approve_retire(*id)?;
                (Some(*id), format!("approve retiring the old addresses of change {id}"))
            }
            &Action::ReleaseRange(range) => {
                self.release_range(range, observer)?;
                (None, format!("release the retired range {range}"))
            }
            Action::ExcludePrefixes(prefixes) => (None, self.exclude_prefixes(prefixes, observer)?),
            Action::WithdrawExclusions(prefixes) => {
                (None, self.withdraw_exclusions(prefixes, observer)?)
            }
            Action::ApproveCutOff(id) => {
                self.changes.approve_cut_off(*id)?;
                (Some(*id), format!("approve the cut-offs at the deadline of change {id}"))
            }
            &Action::SetDeadline { id, deadline } => {
                self.changes.find_open(id)?;
                self.set_deadline(id, deadline);
                self.deadlines.mark_explicit(id);
                let deadline = format_duration(deadline);
                (Some(id), format!("set the deadline of change {id} to {deadline} from now"))
            }
            Action::ConfirmDown(name) => {
                (None, self.confirm_down_with_audit(std::slice::from_ref(name), request, observer)?)
            }
            Action::ConfirmAllDown(names) => {
                (None, self.confirm_down_with_audit(names, request, observer)?)
            }
            Action::ImportInventory(reservations) => {
                let names = self.import_inventory(reservations)?;
                (
                    None,
                    format!("reserve {} from an inventory", self.describe_imported(&names, "node")),
                )
            }
            Action::ImportDevices { reservations, devices, seed } => {
                (None, self.import_devices(reservations, devices, seed, observer)?)
            }
            Action::CreateToken { hash, token } => {
                self.create_token(*hash, token)?;
                let kind =
                    if token.ephemeral_lease.is_some() { "ephemeral token" } else { "token" };
                (None, format!("create {kind} {} {}", hash.to_id(), describe_scope(&token.scope)))
            }
            Action::RevokeToken(id) => {
                self.tokens.revoke(id, self.common.clock.unix_ms())?;
                (None, format!("revoke token {id}"))
            }
        };
        self.log_event(EventKind::Audit { actor: actor.clone() }, change, message);
        if matches!(action, Action::SetPartDestinations { .. } | Action::RemovePart(_)) {
            self.revoke_unbounded_grants(actor, observer);
        }
        Ok(change)
    }

    /// Logs an audit entry for each of `names` but the last, and returns the message for that.
    fn confirm_down_with_audit(
        &mut self,
        names: &[smol_str::SmolStr],
        request: &Request,
        observer: &mut dyn Observer,
    ) -> Result<String, Refusal> {
        let (last, others) =
            names.split_last().ok_or_else(|| Refusal::invalid("no node is named"))?;
        self.confirm_all_down(names, observer)?;
        self.forget_dropped_peerings();
        let describe = |name| format!("confirm that {name} is down");
        for name in others {
            let sequence = self.events.last_sequence();
            self.log_event(EventKind::Audit { actor: request.actor.clone() }, None, describe(name));
            request.message.iter().for_each(|reason| self.events.append_reason(sequence, reason));
        }
        Ok(describe(last))
    }

    /// Returns the message for the audit log.
    fn set_settings(
        &mut self,
        settings: &Settings,
        observer: &mut dyn Observer,
    ) -> Result<String, Refusal> {
        validate_settings(settings)?;
        let previous = std::mem::replace(&mut self.common.settings, Arc::new(settings.clone()));
        if let Some(renumber) = &mut self.renumber {
            renumber.resize_drain(previous.drain, settings.drain);
        }
        self.prepeering.request(self.now());
        for node in self.common.members.iter() {
            let terms = settings.get_lease_terms(&node.record.identity);
            if terms != previous.get_lease_terms(&node.record.identity) {
                observer.notify(node.id(), Notice::LeaseTerms(terms));
            }
        }
        Ok(settings.describe_edit(&previous))
    }

    /// Takes the relays from the state. Returns whether the description changed.
    pub(super) fn set_cluster(
        &mut self,
        cluster: &ClusterInfo,
        observer: &mut dyn Observer,
    ) -> bool {
        let (version, relays) = (self.cluster.version, self.list_announced_relays());
        let mut cluster = ClusterInfo { version, relays, ..cluster.clone() };
        if cluster == *self.cluster {
            return false;
        }
        // The wall clock keeps versions increasing across a restore from an old backup.
        cluster.version = (cluster.version + 1).max(self.common.clock.unix_ms());
        let previous = std::mem::replace(&mut self.cluster, Arc::new(cluster));
        let notice = Notice::Cluster(self.cluster.clone());
        observer.notify_all(&self.common.members.list_members(), notice);
        if previous.trust_anchors.iter().any(|it| !self.cluster.trust_anchors.contains(it)) {
            self.publish_trust_generation(observer);
        }
        true
    }

    fn abort_change(
        &mut self,
        id: ChangeId,
        request: &Request,
        observer: &mut dyn Observer,
    ) -> Result<(), Refusal> {
        let change = self.changes.find_open(id)?;
        if change.is_aborting {
            return Ok(());
        }
        match change.kind {
            ChangeKind::Policy if self.get_stage_of(change).is_some() => {
                self.edit_part(&change.part.clone(), |mesh| mesh.end_stage(false, observer));
                Ok(())
            }
            ChangeKind::Policy => {
                self.edit_part(&change.part.clone(), |it| it.abort_rule_change(id))
            }
            ChangeKind::Renumber => self.abort_renumber(request, observer),
            ChangeKind::Adoption => self.abort_adoption(),
            ChangeKind::KeyRotation => self.abort_rotation(id, observer),
            ChangeKind::Access => Err(Refusal::conflict(format!(
                "change {id} starts or ends an access grant, and has already reached nodes"
            ))
            .with_help("`ceview access revoke ID` ends a grant")),
            ChangeKind::Revocation => Err(Refusal::conflict(format!(
                "change {id} is a revocation, which cannot be undone"
            ))
            .with_help("enroll the node again with `ceview token create --replace NAME`")),
        }
    }
}

fn describe_scope(scope: &TokenScope) -> String {
    match scope {
        TokenScope::Enroll { tags, user, remaining_uses, allows_other_names, site } => {
            let format_limit = |count| format!("up to {}", format_quantity(count as usize, "node"));
            let nodes = remaining_uses.map_or("any number of nodes".into(), format_limit);
            let user = user.as_ref().map(|user| format!(" and user {user}")).unwrap_or_default();
            let site = site.as_ref().map(|site| format!(" in site {site}")).unwrap_or_default();
            let names = if *allows_other_names { ", under any name" } else { "" };
            format!("to enroll {nodes} with tags [{}]{user}{site}{names}", tags.join(" "))
        }
        TokenScope::Replace { name } => format!("to replace {name}"),
        TokenScope::Operator { name, is_restricted: true, scopes } if scopes.is_empty() => {
            format!("for {name}, read-only")
        }
        TokenScope::Operator { name, is_restricted: true, scopes } => {
            let scopes = Vec::from_iter(scopes.iter().map(ToString::to_string));
            format!("for {name}, with scopes [{}]", scopes.join(" "))
        }
        TokenScope::Operator { name, is_restricted: false, .. } => {
            format!("for {name}, as an admin")
        }
    }
}
