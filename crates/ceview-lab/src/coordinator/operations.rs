//! Turns a scenario's action into API requests, and into the checker's description of them.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::Arc;

use anyhow::{Context, Result};
use ceview_api::{
    Change, Client, ClientError, InventoryRow, NodeSelection, Operation, PolicyRequest,
    RenumberRequest, RotationRequest, RuleChangeOptions,
};
use ceview_checker::{
    Action as RecordedAction, Event, MeshTiming, Outcome, Policy, Selector, Timestamp,
};
use ipnet::Ipv4Net;
use rand::seq::SliceRandom;

use super::Coordinator;
use crate::plan::{Plan, create_rng, render_policy};
use crate::scenario::{Action, PolicyEdit};

/// What the operator has asked for so far.
#[derive(Clone)]
pub struct IntendedMesh {
    /// The newest saved rule change.
    pub policy_id: u64,
    /// For each grant of the plan, whether the policy contains it.
    pub grant_flags: Vec<bool>,
    /// Shared with the drafts, which rarely change it.
    node_tags: Arc<Vec<Vec<String>>>,
    declared_tags: BTreeSet<String>,
    /// Each renumber that was not aborted, with its range.
    renumbers: Vec<(u64, Ipv4Net)>,
    pub is_overlapping: bool,
    /// `policy_id` and `grant_flags` from before the last staged rule change, which its abort restores.
    unstaged: (u64, Vec<bool>),
}

/// A request and, if the checker models it, its description.
pub type Request = (Operation, Option<RecordedAction>);

impl IntendedMesh {
    pub fn new(plan: &Plan) -> Self {
        let node_tags = Vec::from_iter(plan.fleet.nodes.iter().map(|node| node.tags.clone()));
        Self {
            policy_id: 0,
            grant_flags: plan.rules.initial_flags.clone(),
            declared_tags: plan
                .iter_fleets()
                .flat_map(|fleet| &fleet.nodes)
                .flat_map(|node| node.tags.iter().cloned())
                .collect(),
            node_tags: Arc::new(node_tags),
            renumbers: Vec::new(),
            is_overlapping: false,
            unstaged: Default::default(),
        }
    }

    /// Returns whether `id` is the newest version of the policy, which a renumber can have written.
    pub fn is_policy_current(&self, id: u64) -> bool {
        id == self.policy_id || id > self.policy_id && self.renumbers.iter().any(|it| it.0 == id)
    }

    /// Takes over the rules and tags of `draft`, which was saved as change `id`.
    pub fn adopt_policy(&mut self, draft: Self, id: u64) {
        let renumbers = std::mem::take(&mut self.renumbers);
        *self = Self { policy_id: id, renumbers, is_overlapping: self.is_overlapping, ..draft };
    }

    /// Returns `policy` with the addresses that the renumbers before change `id` give it.
    pub fn translate_policy(&self, plan: &Plan, mut policy: Policy, id: u64) -> Policy {
        if let Some(&(_, range)) = self.renumbers.iter().rfind(|it| it.0 < id) {
            let selectors = policy
                .grants
                .iter_mut()
                .flat_map(|grant| grant.sources.iter_mut().chain(&mut grant.destinations));
            selectors.for_each(|selector| translate_selector(selector, plan.scenario.range, range));
        }
        policy
    }

    pub fn edit_policy(
        &mut self,
        plan: &Plan,
        edit: &PolicyEdit,
        repetition: usize,
    ) -> Result<Request> {
        if edit.staged {
            self.unstaged = (self.policy_id, self.grant_flags.clone());
        }
        for (patterns, value) in
            [(&edit.add, Some(true)), (&edit.remove, Some(false)), (&edit.toggle, None)]
        {
            for pattern in patterns.iter() {
                for grant in plan.rules.select(pattern, repetition)? {
                    self.grant_flags[grant] = value.unwrap_or(!self.grant_flags[grant]);
                }
            }
        }
        let (mut retags, mut inventory) = (Vec::new(), Vec::new());
        for retag in &edit.retag {
            self.declared_tags.extend(retag.tags.iter().cloned());
            for node in plan.fleet.select(&retag.nodes)? {
                let had_site = ceview_checker::find_site(&self.node_tags[node as usize]).is_some();
                Arc::make_mut(&mut self.node_tags)[node as usize] = retag.tags.clone();
                retags.push((node, retag.tags.clone()));
                let name = plan.fleet.get_node(node).name.clone();
                let (tags, site) = crate::plan::split_site(&retag.tags);
                // A controller of release 0.4.0 refuses the field.
                let site = site.or(had_site.then(String::new));
                inventory.push(InventoryRow {
                    name,
                    tags: Some(tags),
                    site,
                    ..InventoryRow::default()
                });
            }
        }
        Ok(self.build_policy_request(plan, edit, None, (retags, inventory)))
    }

    /// Returns the request that submits the intended rules of `part`, where `None` is `main`.
    pub fn build_policy_request(
        &self,
        plan: &Plan,
        edit: &PolicyEdit,
        part: Option<&str>,
        (retags, inventory): (Vec<(u32, Vec<String>)>, Vec<InventoryRow>),
    ) -> Request {
        let flags = self.grant_flags.iter().zip(&plan.rules.parts);
        let flags = Vec::from_iter(flags.map(|(&flag, owner)| flag && owner.as_deref() == part));
        let policy = self.translate_policy(plan, plan.rules.build_policy(&flags), u64::MAX);
        let recorded = plan.rules.build_recorded_policy(&flags);
        let (is_overlapping, deadline) =
            (edit.overlap.unwrap_or(self.is_overlapping), edit.deadline);
        // An identical text would save no change, and the checker expects one for each request.
        let tests = if part.is_none() { &plan.policy_tests[..] } else { &[] };
        let opening = part.map_or("{".into(), |name| format!("{{\"part\": \"{name}\","));
        let text = render_policy(&policy, &self.declared_tags, tests).replacen('{', &opening, 1)
            + &format!("\n// Follows change {}.\n", self.policy_id);
        let request = PolicyRequest {
            text,
            inventory,
            options: RuleChangeOptions {
                overlap: edit.overlap == Some(true),
                no_overlap: edit.overlap == Some(false),
                deadline,
                staged: edit.staged,
                ..RuleChangeOptions::default()
            },
        };
        (
            Operation::ApplyPolicy(request),
            Some(RecordedAction::ApplyPolicy {
                policy: Some(self.translate_policy(plan, recorded, u64::MAX)),
                retags,
                is_overlapping,
                deadline,
            }),
        )
    }

    fn select_nodes(
        &self,
        plan: &Plan,
        tag: &Option<String>,
        node: &Option<String>,
    ) -> Result<(NodeSelection, Option<Vec<u32>>)> {
        Ok(match (tag, node) {
            (Some(tag), _) => {
                let nodes = (0..self.node_tags.len() as u32)
                    .filter(|&node| self.node_tags[node as usize].contains(tag));
                let selection = match tag.strip_prefix(ceview_checker::SITE_PREFIX) {
                    Some(site) => NodeSelection::Site(site.into()),
                    None => NodeSelection::Tag(tag.clone()),
                };
                (selection, Some(nodes.collect()))
            }
            (None, Some(name)) => {
                (NodeSelection::Node(name.clone()), Some(vec![plan.fleet.find_node(name)?]))
            }
            (None, None) => (NodeSelection::All, None),
        })
    }
}

fn is_started_rule_change(change: &Change) -> bool {
    change.kind == ceview_api::ChangeKind::Policy && change.generation.is_some()
}

/// Moves a network inside `old_range` to the same offset in `new_range`, as an operator who edits
/// the policy after a renumber would.
fn translate_selector(selector: &mut Selector, old_range: Ipv4Net, new_range: Ipv4Net) {
    if let Selector::Network(network) = selector
        && old_range.contains(&*network)
    {
        let offset = network.network().to_bits() - old_range.network().to_bits();
        *network = Ipv4Net::new_assert(
            new_range.network().to_bits().wrapping_add(offset).into(),
            network.prefix_len(),
        );
    }
}

impl Coordinator {
    /// Submits one repetition of `action`, and returns the changes that it created or affected.
    pub(super) async fn submit_action(
        &self,
        action: &Action,
        repetition: usize,
        mut first_request: Option<u32>,
    ) -> Result<Vec<Change>> {
        if let &Action::GrantAccess { ref rule, duration } = action {
            return self.grant_access(rule, repetition, duration).await.map(|()| Vec::new());
        }
        if let Action::Advance { change, tags } | Action::Revert { change, tags } = action {
            let is_advanced = matches!(action, Action::Advance { .. });
            self.move_nodes(self.find_change_id(change)?, tags, is_advanced).await?;
            return Ok(Vec::new());
        }
        if let Action::Policy(edit) = action
            && self.plan.rules.parts.iter().any(Option::is_some)
        {
            return self.submit_part_edits(edit, repetition).await;
        }
        if let Action::Policy(edit) = action
            && self.plan.scenario.has_operators()
        {
            if self.plan.scenario.has_merged_edits() && self.mesh.lock().await.policy_id > 0 {
                return self.submit_merged_edit(edit, repetition).await;
            }
            return self.submit_concurrent_edit(edit, repetition).await;
        }
        let due_at = Timestamp::now();
        let intended_mesh = &mut *self.mesh.lock().await;
        // The wait for earlier requests counts. A dry run and the lab's own rendering do not.
        let submit_delay = Timestamp::now().since(due_at);
        // A refusal discards the draft.
        let mut draft = intended_mesh.clone();
        let mesh = &mut draft;
        if let Action::Policy(edit) = action
            && self.plan.scenario.check_impact
        {
            self.check_impact(mesh, edit, repetition).await?;
        }
        let mut changes = Vec::new();
        for (operation, recorded) in self.build_requests(mesh, action, repetition).await? {
            let request = first_request.take().unwrap_or_else(|| self.allocate_id());
            self.history.record_at(Timestamp::now() - submit_delay, Event::Due { request });
            if let Action::Renumber { staged: true, .. } = action {
                self.history.record(Event::Staged { request });
            }
            if let Action::Renumber { manual_retire: true, .. }
            | Action::Renumber { staged: true, .. } = action
            {
                self.history.record(Event::NeedsApproval { request });
            }
            changes.extend(
                self.submit_request(self.get_client(), request, &operation, recorded).await?,
            );
        }
        match (action, changes.first()) {
            (Action::Policy(_), Some(change)) => mesh.policy_id = change.id,
            (Action::Renumber { range, .. }, Some(change)) => {
                mesh.renumbers.push((change.id, *range))
            }
            (Action::Abort(_), Some(change)) if is_started_rule_change(change) => {
                (mesh.policy_id, mesh.grant_flags) = std::mem::take(&mut mesh.unstaged);
            }
            (Action::Abort(_), Some(change)) => mesh.renumbers.retain(|(id, _)| *id != change.id),
            (Action::Revoke(_), _) => {
                self.revocations.lock().requested_ids.extend(changes.iter().map(|change| change.id))
            }
            (Action::Settings(_), _) => self.observe_settings(mesh).await?,
            _ => {}
        }
        *intended_mesh = draft;
        Ok(changes)
    }

    /// Advances or reverts change `id` by each of `tags`, and waits for its live nodes each time.
    async fn move_nodes(&self, id: u64, tags: &[String], is_advanced: bool) -> Result<()> {
        let has_sites = tags.iter().any(|tag| tag.contains("{site}"));
        let sites = 0..if has_sites { self.plan.fleet.site_count } else { 1 };
        let expanded_tags = sites.flat_map(|site| {
            tags.iter().map(move |tag| Some(tag.replace("{site}", &site.to_string())))
        });
        for tag in Vec::from_iter(expanded_tags.chain(tags.is_empty().then_some(None))) {
            let (selection, nodes) =
                self.mesh.lock().await.select_nodes(&self.plan, &tag, &None)?;
            let (client, requested_at) = (self.get_client(), Timestamp::now());
            let build =
                if is_advanced { Operation::AdvanceRenumber } else { Operation::RevertRenumber };
            let change = client.submit(&build(id, selection)).await?.change;
            if let Some(change) = change.filter(|it| it.kind == ceview_api::ChangeKind::Policy) {
                self.record_rule_step(&change, requested_at, nodes, is_advanced)?;
                let change = client.wait_for_step(&change).await?;
                self.record_changes(requested_at, &[change], false);
                let value = Timestamp::now().since(requested_at).as_secs_f64() * 1000.0;
                let name = if tag.is_some() { "max_stage_step_ms" } else { "max_stage_end_ms" };
                self.history.record(Event::Measurement { name: name.into(), value });
                continue;
            }
            anyhow::ensure!(is_advanced, "the checker models `revert` only for a rule change");
            let nodes =
                nodes.unwrap_or_else(|| Vec::from_iter(0..self.plan.fleet.nodes.len() as u32));
            client.wait_for_live_nodes(id).await?;
            self.history.record(Event::Advanced { change: id, requested_at, nodes: nodes.into() });
        }
        Ok(())
    }

    /// `change` is the reply to the step.
    fn record_rule_step(
        &self,
        change: &Change,
        requested_at: Timestamp,
        nodes: Option<Vec<u32>>,
        is_advanced: bool,
    ) -> Result<()> {
        let generation = change.generation.context("the checker models no queued stage")?;
        let (change, is_final) = (change.id, change.stage.is_none());
        let step = ceview_checker::RuleStep {
            change,
            requested_at,
            generation,
            nodes,
            is_advanced,
            is_final,
        };
        self.history.record(Event::RuleStep(Box::new(step)));
        Ok(())
    }

    /// Reads the settings in force, so that neither the lab nor the checker assumes their defaults.
    pub(super) async fn observe_settings(&self, mesh: &mut IntendedMesh) -> Result<()> {
        let settings = self.get_client().get_settings().await?;
        mesh.is_overlapping = settings.overlap;
        let leases = settings.offline_deadline_by_tag.values().map(|lease| **lease);
        self.history.record(Event::Timing(Box::new(MeshTiming {
            max_lease: leases.fold(settings.offline_deadline, Ord::max),
            step_timeout: settings.step_timeout,
            drain: settings.drain,
            grace: settings.grace,
        })));
        Ok(())
    }

    /// Gives the nodes the first addresses of `range` in a random order.
    fn shuffle_addresses(
        &self,
        range: Ipv4Net,
        renumber_index: usize,
    ) -> BTreeMap<String, Ipv4Addr> {
        let mut names = Vec::from_iter(self.plan.fleet.nodes.iter().map(|node| node.name.clone()));
        names.shuffle(&mut create_rng(self.plan.seed, &format!("addresses/{renumber_index}")));
        names.into_iter().zip(range.hosts()).collect()
    }

    async fn build_requests(
        &self,
        mesh: &mut IntendedMesh,
        action: &Action,
        repetition: usize,
    ) -> Result<Vec<Request>> {
        let plan = &*self.plan;
        let for_each_node = |nodes, build: fn(String, u32) -> Request| {
            Ok(plan
                .fleet
                .select(nodes)?
                .into_iter()
                .map(|node| build(plan.fleet.get_node(node).name.clone(), node))
                .collect())
        };
        let request = match *action {
            Action::Policy(ref edit) => mesh.edit_policy(plan, edit, repetition)?,
            Action::RotateKeys { ref tag, ref node, deadline } => {
                let (selection, nodes) = mesh.select_nodes(plan, tag, node)?;
                (
                    Operation::RotateKeys(RotationRequest { nodes: selection, deadline }),
                    Some(RecordedAction::RotateKeys { nodes, deadline }),
                )
            }
            Action::Renumber { range, manual_retire, staged, shuffle, deadline } => {
                let request = RenumberRequest {
                    range: Some(range),
                    addresses: match shuffle {
                        true => self.shuffle_addresses(range, mesh.renumbers.len()),
                        false => BTreeMap::new(),
                    },
                    manual_retire,
                    staged,
                    deadline,
                };
                let operation = Operation::Renumber(request);
                let current_range =
                    mesh.renumbers.last().map_or(plan.scenario.range, |renumber| renumber.1);
                let may_compact = range.prefix_len() > current_range.prefix_len();
                let explicit_addresses = if may_compact || shuffle {
                    self.preview_addresses(&operation).await?
                } else {
                    Vec::new()
                };
                (operation, Some(RecordedAction::Renumber { range, explicit_addresses, deadline }))
            }
            Action::Advance { .. } | Action::Revert { .. } | Action::GrantAccess { .. } => {
                return Ok(Vec::new());
            }
            Action::Settings(ref settings) => {
                (Operation::UpdateSettings(serde_json::to_value(settings)?), None)
            }
            Action::Revoke(ref nodes) => {
                return for_each_node(nodes, |name, node| {
                    (Operation::RevokeNode(name), Some(RecordedAction::Revoke(node)))
                });
            }
            Action::ConfirmDown(ref nodes) => {
                return for_each_node(nodes, |name, node| {
                    (Operation::ConfirmDown(name), Some(RecordedAction::ConfirmDown(node)))
                });
            }
            Action::Abort(ref name) => {
                let id = self.find_change_id(name)?;
                (Operation::AbortChange(id), Some(RecordedAction::Abort(id)))
            }
            Action::ApproveRetire(ref name) => {
                let id = self.find_change_id(name)?;
                (Operation::ApproveRetire(id), Some(RecordedAction::ApproveRetire(id)))
            }
            Action::ApproveCutOff(ref name) => {
                let id = self.find_change_id(name)?;
                (Operation::ApproveCutOff(id), Some(RecordedAction::ApproveCutOff(id)))
            }
        };
        Ok(vec![request])
    }

    /// Returns the addresses that a dry run of the renumber promises.
    async fn preview_addresses(&self, operation: &Operation) -> Result<Vec<(u32, Ipv4Addr)>> {
        let preview = self.get_client().preview(operation).await?.preview;
        let map = preview
            .and_then(|preview| preview.address_map)
            .context("the dry run has no address map")?;
        let named_moves = map.moves.into_iter().filter_map(|entry| Some((entry.name?, entry.new)));
        named_moves
            .map(|(name, address)| Ok((self.plan.fleet.find_node(&name)?, address)))
            .collect()
    }

    pub(super) async fn submit_request(
        &self,
        client: &Client,
        request: u32,
        operation: &Operation,
        recorded: Option<RecordedAction>,
    ) -> Result<Option<Change>> {
        let is_recorded = recorded.is_some();
        if let Some(action) = recorded {
            self.history.record(Event::Requested { request, action: Box::new(action) });
        }
        let record_reply =
            |outcome| is_recorded.then(|| self.history.record(Event::Replied { request, outcome }));
        let sent_at = Timestamp::now();
        match client.submit(operation).await {
            Ok(outcome) => {
                record_reply(Outcome::Saved(outcome.change.as_ref().map(|change| change.id)));
                if let Some(change) = &outcome.change {
                    self.request_times.lock().entry(change.id).or_insert(sent_at);
                }
                if let Some(change) = outcome.change.as_ref().filter(|change| match operation {
                    Operation::ApplyPolicy(request) => request.options.staged,
                    Operation::AbortChange(_) => is_started_rule_change(change),
                    _ => false,
                }) {
                    self.record_rule_step(change, sent_at, None, false)?;
                }
                self.record_changes(sent_at, outcome.change.as_slice(), false);
                Ok(outcome.change)
            }
            Err(ClientError::Refused(problem)) => {
                record_reply(Outcome::Refused(problem.message.clone()));
                Err(ClientError::Refused(problem)).context("the cluster refused it")
            }
            Err(error) => Err(error.into()),
        }
    }
}
