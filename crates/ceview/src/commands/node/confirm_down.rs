//! `ceview node confirm-down`.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ceview_api::{
    Client, ClientError, ConfirmDownRequest, NodeFilter, NodeState, Operation, Preview, Problem,
    ProblemCode, WriteQuery,
};
use serde::Serialize;

use crate::operator::preview_text::describe_release;
use crate::operator::submit::{SubmitArguments, print_preview, print_previews, report_warnings};
use crate::options::{GlobalOptions, parse_keyword};
use crate::output::{note, print_result};

/// Longer than the heartbeat timeout of a node that is not metered.
const OFFLINE_TIMEOUT: Duration = Duration::from_secs(15);
const OFFLINE_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub struct Selection {
    #[arg(value_name = "NAME", conflicts_with_all = ["tag", "site", "state"])]
    names: Vec<String>,
    /// Every node with this tag
    #[arg(long)]
    tag: Option<String>,
    /// Every node of this site
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    site: Option<String>,
    /// Every node in this state, such as reserved; with --tag or --site, only the nodes that match all
    #[arg(long, value_parser = parse_keyword::<NodeState>)]
    state: Option<NodeState>,
}

#[derive(Serialize)]
struct Confirmation<'a> {
    message: String,
    /// The changes that the whole command completes or starts, by the dry run just before it.
    released_changes: &'a [u64],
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
        let (operation, subject) = match names.as_slice() {
            [name] => (Operation::ConfirmDown(name.clone()), name.as_str()),
            _ => (
                Operation::ConfirmAllDown(ConfirmDownRequest { names: names.clone() }),
                "a selected node",
            ),
        };
        let timeout = options.timeout.unwrap_or(OFFLINE_TIMEOUT);
        let preview = wait_until_offline(client, &operation, subject, timeout).await?;
        report_warnings(client.submit(&operation).await?);
        let released_changes = &preview.released_changes;
        let confirmations = names.iter().map(|name| Confirmation {
            message: format!("{name} is confirmed down"),
            released_changes,
        });
        let effect = match released_changes.as_slice() {
            [] => "No change completes or starts because of this.".into(),
            ids => format!("That is enough to {}.", describe_release(ids)),
        };
        match Vec::from_iter(confirmations).as_slice() {
            [only] if is_single => {
                print_result(options.json, only, |it| format!("{}\n{effect}", it.message))
            }
            all => print_result(options.json, &all, |all| {
                Vec::from_iter(all.iter().map(|it| it.message.as_str()).chain([&*effect]))
                    .join("\n")
            }),
        }
    })
}

async fn list_names(client: &Client, selection: Selection) -> Result<Vec<String>> {
    let Selection { names, tag, site, state } = selection;
    if !names.is_empty() {
        return Ok(Vec::from_iter(BTreeSet::from_iter(names)));
    }
    let nodes =
        client.list_nodes(&NodeFilter { tag, site, state, ..NodeFilter::default() }).await?;
    ensure!(!nodes.is_empty(), "no node matches the given --tag, --site and --state");
    Ok(nodes.into_iter().map(|node| node.name).collect())
}

/// Repeats a dry run while a node counts as live, which a machine that was just switched off does
/// until its heartbeat timeout.
async fn wait_until_offline(
    client: &Client,
    operation: &Operation,
    subject: &str,
    timeout: Duration,
) -> Result<Preview, ClientError> {
    let (start, mut has_announced_wait) = (Instant::now(), false);
    loop {
        match client.preview(operation).await {
            Err(ClientError::Refused(Problem { code: ProblemCode::Conflict, .. }))
                if start.elapsed() < timeout => {}
            result => return Ok(result?.preview.unwrap_or_default()),
        }
        if !std::mem::replace(&mut has_announced_wait, true) {
            note(&format!(
                "{subject} is live; waiting up to {timeout:?} for its heartbeat timeout"
            ));
        }
        tokio::time::sleep(OFFLINE_POLL_INTERVAL).await;
    }
}
