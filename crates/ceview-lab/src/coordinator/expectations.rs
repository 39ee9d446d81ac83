//! Checks a scenario's expectations against the operator API.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use ceview_api::{ChangeState, ClientError};
use ceview_checker::Timestamp;
use tokio::time::Instant;

use super::Coordinator;
use crate::machine::messages::MachineRequest;
use crate::scenario::{Expectation, FaultKind};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A read that has no answer for this long counts as refused.
const UNAVAILABLE_TIMEOUT: Duration = Duration::from_secs(1);

/// `None` if the expectation holds, and otherwise what was seen instead.
type Mismatch = Option<String>;

impl Coordinator {
    pub(super) async fn check_expectation(self: Arc<Self>, index: usize) -> Result<()> {
        let expectation = &self.plan.scenario.expectations[index];
        self.events.wait_for(&expectation.at).await;
        let within = expectation.within.unwrap_or(self.plan.scenario.recovery_timeout);
        let started_at = Instant::now();
        let mut met_at = None;
        loop {
            let polled_at = Instant::now();
            match (self.find_mismatch(expectation).await?, met_at) {
                (Some(mismatch), Some(_)) => {
                    bail!("expected to hold for {:?}, but {mismatch}", expectation.duration)
                }
                (Some(mismatch), None) if polled_at >= started_at + within => {
                    bail!("expected within {within:?}, but {mismatch}")
                }
                (Some(_), None) => {}
                (None, _)
                    if met_at.get_or_insert_with(Instant::now).elapsed()
                        >= expectation.duration =>
                {
                    break;
                }
                (None, _) => {}
            }
            // Listing a large fleet is slow, and should not keep a controller busy.
            tokio::time::sleep(
                MIN_POLL_INTERVAL.max(polled_at.elapsed() * 4).min(Duration::from_secs(1)),
            )
            .await;
        }
        let delay = met_at.map_or(Duration::ZERO, |met_at| met_at - started_at);
        self.record_measurement(format!("{}.met_ms", expectation.name), delay.as_secs_f64() * 1e3);
        self.print(&format!("{}: as expected after {delay:.1?}", expectation.name));
        Ok(())
    }

    async fn find_mismatch(&self, expectation: &Expectation) -> Result<Mismatch> {
        if let Some((parts, max_delay)) = expectation.held_parts.as_ref().zip(expectation.max_delay)
        {
            return self.find_delay_outside(parts, max_delay).await;
        }
        if let Some(name) = &expectation.change {
            return self.compare_change(name, expectation).await;
        }
        if let Some(selection) = &expectation.nodes {
            let stopped_names = self.list_stopped_nodes().await?;
            let paths = self.list_paths(expectation).await?;
            let (nodes, unlisted_state) = match self.plan.control_only {
                Some(_) => (self.list_inactive_nodes().await?, "live"),
                None => (self.list_nodes().await?, "unknown"),
            };
            let states: HashMap<_, _> =
                nodes.iter().map(|node| (node.name.as_str(), node.state)).collect();
            let get_state =
                |name: &str| states.get(name).map_or(unlisted_state.into(), ToString::to_string);
            if let Some(mismatch) =
                self.find_control_only_mismatch(selection, expectation, get_state)
            {
                return Ok(Some(mismatch));
            }
            return self.find_node_mismatch(selection, |name| {
                let state = get_state(name);
                if state == "live" && stopped_names.contains(name) {
                    return Some("is still listed as live, but does not forward".into());
                }
                let path = paths.get(name).filter(|_| state == "live");
                let is_expected = |it: &String| *it == state || path.is_some_and(|path| it == path);
                (!expectation.state.iter().any(is_expected)).then(|| match path {
                    Some(path) => format!("is {state} and {path}"),
                    None => format!("is {state}"),
                })
            });
        }
        match self.get_client().clone().with_timeout(UNAVAILABLE_TIMEOUT).get_settings().await {
            Ok(_) => Ok(Some("the cluster answered a linearizable read".into())),
            Err(ClientError::Unreachable(_)) => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// Compares only the states that control-only nodes can be expected to have: `live` and `offline`.
    fn find_control_only_mismatch(
        &self,
        selection: &[String],
        expectation: &Expectation,
        get_state: impl Fn(&str) -> String,
    ) -> Mismatch {
        let is_comparable = expectation.state.iter().all(|it| it == "live" || it == "offline");
        let fleet = self.plan.control_only.as_ref().filter(|_| is_comparable)?;
        let names = fleet.select(selection).into_iter().map(|node| fleet.get_name(node));
        let mut mismatches = names.filter(|name| !expectation.state.contains(&get_state(name)));
        let name = mismatches.next()?;
        Some(format!("{name} is {} ({} more nodes differ)", get_state(&name), mismatches.count()))
    }

    /// Returns whether each connected node is `proxied` or `direct`, if `expectation` asks.
    async fn list_paths(&self, expectation: &Expectation) -> Result<HashMap<&str, &str>> {
        if !expectation.state.iter().any(|state| state == "proxied" || state == "direct") {
            return Ok(HashMap::new());
        }
        let describe = |(node, proxy): (u32, Option<u32>)| {
            (self.plan.fleet.get_node(node).name.as_str(), proxy.map_or("direct", |_| "proxied"))
        };
        Ok(self.list_proxies().await?.into_iter().map(describe).collect())
    }

    /// The API lists a killed node as live until its heartbeat timeout, and then as offline while
    /// it restarts. Only the node's host can tell that state from a finished restart.
    async fn list_stopped_nodes(&self) -> Result<HashSet<&str>> {
        let mut node_faults = self.plan.scenario.faults.iter().filter(|it| it.nodes.is_some());
        if !node_faults.any(|fault| matches!(fault.kind, FaultKind::Kill | FaultKind::Stop)) {
            return Ok(HashSet::new());
        }
        let nodes = self.machines.call_hosts(&MachineRequest::CountPending).await?.stopped_nodes;
        Ok(nodes.into_iter().map(|node| self.plan.fleet.get_node(node).name.as_str()).collect())
    }

    async fn compare_change(&self, name: &str, expectation: &Expectation) -> Result<Mismatch> {
        let id = match self.find_change_id(name) {
            Ok(id) => id,
            Err(error) => return Ok(Some(error.to_string())),
        };
        let limit = if expectation.waits_for.is_some() { ceview_api::MAX_PAGE_SIZE } else { 1 };
        let started_at = Timestamp::now();
        let detail = self.get_client().get_change(id, limit).await?;
        self.record_changes(started_at, std::slice::from_ref(&detail.change), false);
        let state = detail.change.state;
        let is_expected = |expected: &String| {
            *expected == state.to_string() || expected == "open" && state < ChangeState::Complete
        };
        if !expectation.state.iter().any(is_expected) {
            return Ok(Some(format!(
                "change {id} is {state} and waits for {} nodes",
                detail.stragglers.total_count
            )));
        }
        let awaited: HashSet<_> =
            detail.stragglers.nodes.iter().map(|node| node.name.as_str()).collect();
        self.find_node_mismatch(expectation.waits_for.as_deref().unwrap_or_default(), |name| {
            (!awaited.contains(name)).then(|| {
                format!("is not among the {} nodes that change {id} waits for", awaited.len())
            })
        })
    }

    fn find_node_mismatch(
        &self,
        selection: &[String],
        compare: impl Fn(&str) -> Mismatch,
    ) -> Result<Mismatch> {
        let names = self
            .plan
            .fleet
            .select(selection)?
            .into_iter()
            .map(|node| &self.plan.fleet.get_node(node).name);
        let mut mismatches = names.filter_map(|name| Some((name, compare(name)?)));
        Ok(mismatches.next().map(|(name, mismatch)| {
            format!("{name} {mismatch} ({} more nodes differ)", mismatches.count())
        }))
    }
}
