//! The phases before the timeline: controllers, enrollment and first contact.

use std::collections::{BTreeMap, BTreeSet};
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use ceview_api::{ChangeState, Client, NodeState, TokenScope};
use ceview_checker::{NodeDeclaration, Policy};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use tokio::time::Instant;

use super::Coordinator;
use crate::controller_launcher::wait_until_cluster_ready;
use crate::host::messages::{Milestone, Tally};
use crate::machine::messages::{ControllerOperation, FlowStart, MachineReply, MachineRequest};
use crate::plan::Flow;
use crate::scenario::{Action, PolicyEdit};

pub const POLL_INTERVAL: Duration = Duration::from_millis(100);
pub const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);
const MAX_CONCURRENT_TOKEN_COUNT: usize = 192;

/// By the tags that each gives.
type Tokens = BTreeMap<Vec<String>, String>;

impl Coordinator {
    pub(super) async fn start_controllers(&self) -> Result<()> {
        let placement = self.plan.placement;
        let set_network = self.build_network_request();
        self.machines
            .call_each(
                (0..placement.machine_count).map(|machine| (machine, &set_network)).collect(),
            )
            .await?;
        let MachineReply::Config(config) =
            self.operate_controller(0, ControllerOperation::Initialize).await?
        else {
            bail!("the first controller's machine returned no configuration");
        };
        let config_path = self.local.output_directory.join("operator.toml");
        config.save(&config_path)?;
        let client = Client::new(&config)?.with_timeout(self.plan.scenario.timeout);
        self.operator.get_or_init(|| (config, client));
        self.operate_controller(0, ControllerOperation::Start).await?;
        try_join_all((1..placement.controller_count).map(|index| self.add_controller(index, None)))
            .await?;
        wait_until_cluster_ready(&config_path).await?;
        let leader = self.find_leader().await?;
        let location = if placement.machine_count > 1 {
            format!(" on machine {}", placement.locate_controller(leader))
        } else {
            String::new()
        };
        self.print(&format!(
            "{} controllers are up, and controller {leader} leads{location}",
            placement.controller_count
        ));
        Ok(())
    }

    fn build_network_request(&self) -> MachineRequest {
        let machine_addresses = self.network.machine_addresses.clone();
        MachineRequest::SetNetwork { machine_addresses, base_port: self.network.base_port }
    }

    pub(super) async fn add_controller(
        &self,
        index: usize,
        replaced_id: Option<u64>,
    ) -> Result<()> {
        let config = self.get_config().clone();
        self.operate_controller(index, ControllerOperation::Join { config, replaced_id }).await?;
        self.operate_controller(index, ControllerOperation::Start).await.map(drop)
    }

    /// Applies the settings, and creates the tokens.
    pub(super) async fn prepare_enrollment(&self) -> Result<Tokens> {
        if !self.plan.scenario.settings.is_empty() {
            self.submit_action(&Action::Settings(self.plan.scenario.settings.clone()), 0, None)
                .await?;
        }
        self.observe_settings(&mut *self.mesh.lock().await).await?;
        self.create_operator_clients().await?;
        let started_at = Instant::now();
        let tokens = self.create_tokens().await?;
        self.record_time_since("token_creation_ms", started_at);
        Ok(tokens)
    }

    /// Enrolls the nodes, and returns the addresses of the full agents.
    pub(super) async fn enroll_nodes(&self, tokens: Tokens) -> Result<Vec<Ipv4Addr>> {
        let (client, nodes) = (self.get_client(), &self.plan.fleet.nodes);
        let mut tokens_by_machine = BTreeMap::<_, BTreeMap<_, _>>::new();
        for (index, node) in nodes.iter().enumerate() {
            let needed = tokens_by_machine
                .entry(self.plan.fleet.locations.get_machine(index as u32))
                .or_default();
            if !needed.contains_key(&node.tags) {
                needed.insert(node.tags.clone(), tokens[&node.tags].clone());
            }
        }
        if self.plan.control_only.is_some() {
            tokens_by_machine.values_mut().for_each(|needed| needed.clone_from(&tokens));
        }
        let (started_at, node_count) = (Instant::now(), self.plan.count_nodes());
        let requests = tokens_by_machine
            .into_iter()
            .map(|(machine, tokens)| (machine, MachineRequest::Enroll(tokens)));
        let count_live =
            async || anyhow::Ok(client.get_overview().await?.count_nodes(NodeState::Live));
        let print_progress = async {
            loop {
                tokio::time::sleep(PROGRESS_INTERVAL).await;
                self.print(&format!("{} nodes are live", count_live().await?));
            }
        };
        let mut tally = tokio::select! {
            result = self.send_setup_requests(requests.collect()) => result?,
            result = print_progress => return result,
        };
        while count_live().await? < node_count as u64 {
            tokio::time::sleep(POLL_INTERVAL / 5).await;
        }
        self.record_time_since("enrollment_ms", started_at);
        self.print(&format!("{node_count} nodes enrolled in {:.2?}", started_at.elapsed()));
        tally.addresses.sort_unstable();
        Ok(tally.addresses.into_iter().map(|(_, address)| address).collect())
    }

    /// The policy comes after the nodes, because it may name them.
    pub(super) async fn apply_first_policy(self: &Arc<Self>) -> Result<()> {
        let started_at = Instant::now();
        for change in self.submit_action(&Action::Policy(PolicyEdit::default()), 0, None).await? {
            self.start_change_phase("first policy", &change);
            self.wait_for_change_state(change.id, ChangeState::Complete).await?;
        }
        self.record_time_since("first_policy_ms", started_at);
        Ok(())
    }

    /// Creates one reusable token for each distinct set of tags.
    async fn create_tokens(&self) -> Result<Tokens> {
        let create_token = async |tags: Vec<String>| {
            let (plain_tags, site) = crate::plan::split_site(&tags);
            let scope = TokenScope::Enroll {
                tags: plain_tags,
                user: None,
                reusable: true,
                remaining_uses: None,
                allow_other_names: false,
                site,
                ephemeral: false,
                ephemeral_lease: None,
            };
            anyhow::Ok((tags, self.get_client().create_token(scope, None).await?.token))
        };
        let tag_sets = BTreeSet::from_iter(
            self.plan.iter_fleets().flat_map(|fleet| &fleet.nodes).map(|node| &node.tags),
        );
        let requests = Vec::from_iter(tag_sets.into_iter().cloned().map(create_token));
        futures::stream::iter(requests)
            .buffer_unordered(MAX_CONCURRENT_TOKEN_COUNT)
            .try_collect()
            .await
    }

    /// Starts every flow, and waits for a reply on those that the first policy allows.
    pub(super) async fn start_traffic(
        self: &Arc<Self>,
        addresses: &[Ipv4Addr],
    ) -> Result<Vec<Flow>> {
        let (mut starts_by_machine, mut awaited_flows) = (BTreeMap::new(), Vec::new());
        starts_by_machine
            .extend(self.machines.node_machines.iter().map(|&machine| (machine, Vec::new())));
        self.initial_addresses.get_or_init(|| addresses.into());
        let verdicts = self.evaluate_policy(&self.plan.rules.initial_flags, addresses);
        for (flow, is_awaited) in self.plan.flows.iter().zip(verdicts) {
            let start = FlowStart {
                flow: flow.id,
                destination_address: addresses[flow.destination as usize],
                is_awaited,
            };
            starts_by_machine
                .entry(self.plan.fleet.locations.get_machine(flow.source))
                .or_default()
                .push(start);
            awaited_flows.extend(is_awaited.then_some(*flow));
        }
        let started_at = Instant::now();
        let requests = starts_by_machine
            .into_iter()
            .map(|(machine, starts)| (machine, MachineRequest::StartTraffic(starts)));
        let source_count = BTreeSet::from_iter(awaited_flows.iter().map(|flow| flow.source)).len();
        let goal = (Milestone::FirstContact, Some(source_count as u64));
        self.run_phase("first contact", goal, self.wait_for_replies(requests.collect())).await?;
        self.record_time_since("first_contact_ms", started_at);
        let (allowed_count, total_count) = (awaited_flows.len(), self.plan.flows.len());
        self.print(&format!(
            "{allowed_count} allowed flows are up, and {} forbidden ones keep trying",
            total_count - allowed_count
        ));
        Ok(awaited_flows)
    }

    /// `requests` start the flows.
    async fn wait_for_replies(&self, requests: Vec<(usize, MachineRequest)>) -> Result<()> {
        let mut next_progress_at = Instant::now() + PROGRESS_INTERVAL;
        self.send_setup_requests(requests).await?;
        loop {
            let count = self
                .machines
                .call_hosts(&MachineRequest::CountPending)
                .await?
                .unanswered_flow_count;
            if count == 0 {
                return Ok(());
            }
            if Instant::now() >= next_progress_at {
                self.print(&format!("{count} allowed flows have had no reply"));
                next_progress_at += PROGRESS_INTERVAL;
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns for each flow whether the grants with a flag in `grant_flags` allow it.
    pub(super) fn evaluate_policy(
        &self,
        grant_flags: &[bool],
        addresses: &[Ipv4Addr],
    ) -> Vec<bool> {
        let declare = |(index, node): (usize, &crate::plan::Node)| NodeDeclaration {
            node: index as u32,
            name: node.name.clone(),
            tags: node.tags.clone(),
            address: addresses[index],
            loss_rate: 0.0,
            max_delay: Duration::ZERO,
        };
        let nodes = Vec::from_iter(self.plan.fleet.nodes.iter().enumerate().map(declare));
        let policy = self.plan.rules.build_policy(grant_flags);
        let mut policies_by_service = std::collections::HashMap::new();
        let is_allowed = |flow: &Flow| {
            let (protocol, port) = (flow.get_checker_protocol(), flow.port);
            let policy = policies_by_service.entry((protocol, port)).or_insert_with(|| {
                let grants = policy
                    .grants
                    .iter()
                    .filter(|grant| grant.services.iter().any(|it| it.contains(protocol, port)));
                Policy { grants: grants.cloned().collect() }
            });
            policy.allows(
                &nodes[flow.source as usize],
                &nodes[flow.destination as usize],
                protocol,
                port,
            )
        };
        self.plan.flows.iter().map(is_allowed).collect()
    }

    async fn send_setup_requests(&self, requests: Vec<(usize, MachineRequest)>) -> Result<Tally> {
        let tally = self
            .machines
            .call_each(requests.iter().map(|(machine, request)| (*machine, request)).collect())
            .await?;
        for (machine, request) in requests {
            self.setup_requests.lock().entry(machine).or_default().push(request);
        }
        Ok(tally)
    }

    /// Restarts the controllers and nodes of each machine that rejoins the run.
    pub(super) async fn resume_restarted_machines(self: Arc<Self>) -> Result<()> {
        loop {
            let machine = self.machines.accept_restarted_machine().await?;
            self.print(&format!("machine {machine} has restarted"));
            let placement = self.plan.placement;
            let controllers = (0..placement.controller_count)
                .filter(|&index| placement.locate_controller(index) == machine);
            let mut requests = vec![self.build_network_request()];
            requests.extend(
                controllers
                    .map(|index| MachineRequest::Controller(index, ControllerOperation::Start)),
            );
            requests.extend(self.setup_requests.lock().get(&machine).cloned().unwrap_or_default());
            let coordinator = self.clone();
            self.spawn_background(async move {
                for request in &requests {
                    coordinator.machines.call(machine, request).await?;
                }
                Ok(())
            });
        }
    }
}
