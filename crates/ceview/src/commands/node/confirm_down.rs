//! `ceview node confirm-down`: one request for each node.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ceview_api::{
    Client, ClientError, NodeFilter, NodeState, Operation, Outcome, Problem, ProblemCode,
};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::EARLIER_SUFFIX;
use crate::operator::submit::{SubmitArguments, print_previews, report_warnings, submit_action};
use crate::options::{GlobalOptions, parse_keyword};
use crate::output::{note, print_result};

/// Longer than the heartbeat timeout of a node that is not metered.
const OFFLINE_TIMEOUT: Duration = Duration::from_secs(15);
const OFFLINE_POLL_INTERVAL: Duration = Duration::from_millis(250);
const MAX_CONCURRENT_REQUESTS: usize = 8;

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct Selection {
    #[arg(value_name = "NAME", conflicts_with_all = ["tag", "state"])]
    names: Vec<String>,
    /// Every node with this tag
    #[arg(long)]
    tag: Option<String>,
    /// Every node in this state, such as reserved; with --tag, only those with the tag
    #[arg(long, value_parser = parse_keyword::<NodeState>)]
    state: Option<NodeState>,
}

#[derive(Serialize)]
struct Confirmation {
    message: String,
}

pub fn confirm_down(
    options: &GlobalOptions,
    selection: Selection,
    submit: SubmitArguments,
) -> Result<()> {
    let is_single = selection.names.len() == 1;
    let names = options.run_with_client(async |client| list_names(client, selection).await)?;
    let operations = Vec::from_iter(names.iter().cloned().map(Operation::ConfirmDown));
    if !submit.preview.dry_run {
        // Also finds a mistyped name before any node is cut off.
        let (start, timeout) = (Instant::now(), options.timeout.unwrap_or(OFFLINE_TIMEOUT));
        options.run_with_client(async |client| {
            let checks = names.iter().map(|name| wait_until_offline(client, name, start, timeout));
            Ok(stream::iter(checks).buffered(MAX_CONCURRENT_REQUESTS).try_collect::<()>().await?)
        })?;
    }
    if is_single {
        return submit_action(options, &operations[0], submit.preview, describe_result(&names[0]));
    }
    options.run_with_client(async |client| {
        if submit.preview.dry_run {
            return print_previews(options, client, &operations).await;
        }
        let requests = stream::iter(&operations).map(|operation| client.submit(operation));
        let outcomes: Vec<Outcome> =
            requests.buffered(MAX_CONCURRENT_REQUESTS).try_collect().await?;
        outcomes.into_iter().for_each(|outcome| drop(report_warnings(outcome)));
        let confirmations =
            Vec::from_iter(names.iter().map(|it| Confirmation { message: describe_result(it) }));
        print_result(options.json, &confirmations, |all| {
            Vec::from_iter(all.iter().map(|it| it.message.as_str())).join("\n")
        })
    })
}

async fn list_names(client: &Client, selection: Selection) -> Result<Vec<String>> {
    let Selection { names, tag, state } = selection;
    if !names.is_empty() {
        return Ok(Vec::from_iter(BTreeSet::from_iter(names)));
    }
    let nodes = client.list_nodes(&NodeFilter { tag, state, ..NodeFilter::default() }).await?;
    ensure!(!nodes.is_empty(), "no node matches the given --tag and --state");
    Ok(nodes.into_iter().map(|node| node.name).collect())
}

/// Repeats a dry run while the node counts as live, which a machine that was just switched off does
/// until its heartbeat timeout.
async fn wait_until_offline(
    client: &Client,
    name: &str,
    start: Instant,
    timeout: Duration,
) -> Result<(), ClientError> {
    let (operation, mut has_announced_wait) = (Operation::ConfirmDown(name.into()), false);
    loop {
        match client.preview(&operation).await {
            Err(ClientError::Refused(Problem { code: ProblemCode::Conflict, .. }))
                if start.elapsed() < timeout => {}
            result => return result.map(drop),
        }
        if !std::mem::replace(&mut has_announced_wait, true) {
            note(&format!("{name} is live; waiting up to {timeout:?} for its heartbeat timeout"));
        }
        tokio::time::sleep(OFFLINE_POLL_INTERVAL).await;
    }
}

fn describe_result(name: &str) -> String {
    let state = if name.ends_with(EARLIER_SUFFIX) { "has no lease" } else { "is cut off" };
    format!("{name} {state}, and no change waits for it")
}
