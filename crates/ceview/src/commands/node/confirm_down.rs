//! `ceview node confirm-down`: one request for each node.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ceview_api::{
    Client, ClientError, NodeFilter, NodeState, Operation, Problem, ProblemCode, WriteQuery,
};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;

use super::EARLIER_SUFFIX;
use crate::exit::Failure;
use crate::operator::submit::{SubmitArguments, print_preview, print_previews, report_warnings};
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
    options.run_with_client(async |client| {
        let query = WriteQuery { message: submit.message, ..WriteQuery::default() };
        let client = &client.clone().with_write_query(query);
        let names = list_names(client, selection).await?;
        if submit.preview.dry_run {
            let operations = Vec::from_iter(names.into_iter().map(Operation::ConfirmDown));
            return match is_single {
                true => print_preview(options, client, &operations[0]).await,
                false => print_previews(options, client, &operations).await,
            };
        }
        // Also finds a mistyped name before any node is cut off.
        let (start, timeout) = (Instant::now(), options.timeout.unwrap_or(OFFLINE_TIMEOUT));
        let checks = names.iter().map(|name| wait_until_offline(client, name, start, timeout));
        stream::iter(checks).buffered(MAX_CONCURRENT_REQUESTS).try_collect::<()>().await?;
        let (confirmations, error) = submit_requests(client, &names).await;
        match (confirmations.as_slice(), error) {
            ([], Some(error)) => Err(error.into()),
            ([only], _) if is_single => print_result(options.json, only, |it| it.message.clone()),
            (all, error) => {
                print_result(options.json, &all, |all| {
                    Vec::from_iter(all.iter().map(|it| it.message.as_str())).join("\n")
                })?;
                let Some(error) = error else { return Ok(()) };
                let (count, total_count) = (all.len(), names.len());
                let message = format!("only {count} of {total_count} nodes are confirmed: {error}");
                Err(Failure::unknown(message).with_help("the command can be repeated").into())
            }
        }
    })
}

/// Stops after the first batch with an error, but cancels no request. An unknown outcome takes
/// precedence over other errors.
async fn submit_requests(
    client: &Client,
    names: &[String],
) -> (Vec<Confirmation>, Option<ClientError>) {
    let submit = async |name: &String| {
        report_warnings(client.submit(&Operation::ConfirmDown(name.clone())).await?);
        Ok(Confirmation { message: describe_result(name) })
    };
    let (mut confirmations, mut errors) = (Vec::new(), Vec::new());
    for batch in names.chunks(MAX_CONCURRENT_REQUESTS) {
        for result in join_all(batch.iter().map(submit)).await {
            match result {
                Ok(confirmation) => confirmations.push(confirmation),
                Err(error) => errors.push(error),
            }
        }
        if !errors.is_empty() {
            break;
        }
    }
    let has_no_effect =
        |error: &_| matches!(error, ClientError::Refused(_) | ClientError::Unreachable(_));
    (confirmations, errors.into_iter().min_by_key(has_no_effect))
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
