//! Waits for a change, and shows its progress on stderr meanwhile.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::io::IsTerminal;
use std::time::{Duration, Instant};

use ceview_api::{
    Change, ChangeDetail, ChangeKind, ChangeState, Client, ClientError, HoldKind, MAX_PAGE_SIZE,
};
use derive_more::Display;
use indicatif::{ProgressBar, ProgressStyle};
use serde::Serialize;
use tokio::time::sleep;

use super::change_text::{
    describe_skip, format_state, render_headline, render_lagging_nodes, render_old_keys,
    render_open_flows, render_queue_cause, render_step_headline, render_steps, split_open_flows,
    summarize_wait,
};
use super::format::format_quantity;
use crate::exit::Failure;
use crate::options::GlobalOptions;
use crate::output::{escape_lines, note, print_result, warn};

/// Also the delay before the first frame, so that a quick change costs no progress query.
const FRAME_INTERVAL: Duration = Duration::from_millis(250);

/// Without a terminal, a line is printed at most this often, and only if it differs from the last.
const LINE_INTERVAL: Duration = Duration::from_secs(3);
const ABORT_POLL_INTERVAL: Duration = Duration::from_millis(100);
const ENFORCED_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A controller sets the `enforced` time of a complete change within this time of the last
/// acknowledgement, unless it has stopped tracking that change.
const MAX_ENFORCED_DELAY: Duration = Duration::from_secs(1);
/// Limits the reads that explain a queued change, which is saved whatever their result.
const QUEUE_QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_QUEUE_FLOW_COUNT: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Display, clap::ValueEnum)]
#[display(rename_all = "snake_case")]
pub enum Milestone {
    /// A controller majority has recorded the change
    #[value(alias = "queued")]
    Saved,
    /// The change has started
    Running,
    /// Every live node has applied the change
    Enforced,
    /// The change is final everywhere
    Complete,
    /// An abort has finished
    Aborted,
}

impl Milestone {
    fn to_state(self) -> ChangeState {
        match self {
            Self::Saved => ChangeState::Queued,
            Self::Running => ChangeState::Running,
            Self::Enforced => ChangeState::Enforced,
            Self::Complete => ChangeState::Complete,
            Self::Aborted => ChangeState::Aborted,
        }
    }
}

/// Waits until `change` reaches `milestone`, and prints it even if the wait fails, so that a
/// script always gets the ID.
pub async fn wait_and_print(
    options: &GlobalOptions,
    client: &Client,
    change: Change,
    milestone: Milestone,
    timeout: Option<Duration>,
) -> anyhow::Result<()> {
    let (id, mut latest) = (change.id, change);
    let started_at = Instant::now();
    let result = wait_for_milestone(client, &mut latest, milestone, timeout).await;
    print_result(options.json, &latest, render_headline)?;
    if latest.skipped_by.is_some() {
        let timeout = timeout.map(|it| it.saturating_sub(started_at.elapsed()));
        return wait_for_successor(client, &latest, milestone, timeout).await;
    }
    let listing = warn_of_remaining_access(client, &latest).await;
    result.and(listing)?;
    let is_unexpected_end = match latest.state {
        ChangeState::Aborted => !matches!(milestone, Milestone::Aborted | Milestone::Saved),
        ChangeState::Complete => milestone == Milestone::Aborted,
        // The `enforced` time of such a rule change is that of its abort.
        _ => {
            latest.is_aborting
                && (latest.kind, milestone) == (ChangeKind::Policy, Milestone::Enforced)
        }
    };
    anyhow::ensure!(
        !is_unexpected_end,
        "change {id} ended as {}, not {milestone}",
        if latest.is_aborting { ChangeState::Aborted } else { latest.state }
    );
    note_operator_hold(client, &latest).await;
    if !options.json
        && let Some(text) = super::stage_text::fetch_remaining_impact(client, &latest).await
    {
        note(text.trim_end());
    }
    Ok(())
}

/// Says what the operator has to do before `change` goes on, if anything.
async fn note_operator_hold(client: &Client, change: &Change) {
    let id = change.id;
    change.stage.inspect(|&stage| note(&super::stage_text::describe_next_step(id, stage)));
    if matches!(change.kind, ChangeKind::Renumber | ChangeKind::Adoption)
        && change.state == ChangeState::Enforced
        && let Ok(ChangeDetail { hold: Some(hold), .. }) = client.get_change(id, 0).await
        && matches!(hold.kind, HoldKind::Stage | HoldKind::Listeners)
    {
        note(&format!("waiting: {} (`ceview change show {id}`)", hold.message));
    }
}

/// What a rule change prints if it only repeats `change`.
#[derive(Serialize)]
struct Unchanged {
    #[serde(flatten)]
    change: Change,
    is_unchanged: bool,
}

/// Like [`wait_and_print`], for a request that saved nothing because it repeats `change`.
pub async fn wait_for_unchanged_and_print(
    options: &GlobalOptions,
    client: &Client,
    mut change: Change,
    milestone: Milestone,
    timeout: Option<Duration>,
) -> anyhow::Result<()> {
    let (id, started_at) = (change.id, Instant::now());
    let wait = async {
        let change = client.wait_for_change(id, milestone.to_state()).await?;
        match milestone {
            Milestone::Enforced => wait_for_lagging_nodes(client, id).await,
            _ => Ok(change),
        }
    };
    let result = wait_with_progress(client, &mut change, wait, timeout).await;
    let unchanged = Unchanged { change, is_unchanged: true };
    print_result(options.json, &unchanged, |Unchanged { change, .. }| {
        let state = format_state(change);
        format!("unchanged: change {id} has the same policy and tags, and is {state}")
    })?;
    let listing = warn_of_remaining_access(client, &unchanged.change).await;
    result.and(listing)?;
    if unchanged.change.skipped_by.is_some() {
        let timeout = timeout.map(|it| it.saturating_sub(started_at.elapsed()));
        return wait_for_successor(client, &unchanged.change, milestone, timeout).await;
    }
    anyhow::ensure!(unchanged.change.state != ChangeState::Aborted, "change {id} was aborted");
    Ok(())
}

/// Continues a wait for the `skipped` change with the one that skipped it, or fails if that one
/// undoes it.
async fn wait_for_successor(
    client: &Client,
    skipped: &Change,
    milestone: Milestone,
    timeout: Option<Duration>,
) -> anyhow::Result<()> {
    let (Some(id), Some(message)) = (skipped.skipped_by, describe_skip(skipped)) else {
        return Ok(());
    };
    let is_reached = matches!(milestone, Milestone::Saved | Milestone::Aborted);
    anyhow::ensure!(is_reached || !skipped.is_undone, message);
    warn(&message);
    if !is_reached {
        let mut successor = client.get_change(id, 0).await?.change;
        wait_for_milestone(client, &mut successor, milestone, timeout).await?;
        warn_of_remaining_access(client, &successor).await?;
    }
    Ok(())
}

/// Returns rule change `id` once each node that is live now has acknowledged it or is offline. Its
/// `enforced` time says nothing about the nodes that have returned since.
async fn wait_for_lagging_nodes(client: &Client, id: u64) -> Result<Change, ClientError> {
    let mut awaited: Option<BTreeSet<String>> = None;
    loop {
        let ChangeDetail { change, lagging_nodes, .. } =
            client.get_change(id, MAX_PAGE_SIZE).await?;
        let live = lagging_nodes
            .into_iter()
            .flat_map(|nodes| nodes.names.into_iter().take(nodes.live_count as usize));
        let remaining = live.filter(|name| awaited.as_ref().is_none_or(|it| it.contains(name)));
        let remaining = remaining.collect();
        if awaited.insert(remaining).is_empty() {
            return Ok(change);
        }
        sleep(ENFORCED_POLL_INTERVAL).await;
    }
}

/// Names every pair of nodes between which traffic that `change` denies can still pass (R9), the
/// nodes that lack it, and every node whose old key outlasts the rotation `change` (R12).
pub async fn warn_of_remaining_access(client: &Client, change: &Change) -> Result<(), Failure> {
    let &Change { id, kind, state, .. } = change;
    let claims_success = match kind {
        ChangeKind::Policy | ChangeKind::Revocation | ChangeKind::Access => {
            matches!(state, ChangeState::Enforced | ChangeState::Complete)
        }
        ChangeKind::KeyRotation => state == ChangeState::Complete,
        ChangeKind::Renumber | ChangeKind::Adoption => false,
    };
    if !claims_success {
        return Ok(());
    }
    let detail = client.get_change(id, MAX_PAGE_SIZE).await.map_err(|error| {
        Failure::unknown(format!(
            "change {id} is {state}, but the access that remains is unknown: {error}"
        ))
    })?;
    let flow_count = detail.open_flow_count - detail.suspected_flow_count;
    if flow_count > 0 {
        let flows = format_quantity(flow_count, "flow");
        warn(&format!(
            "change {id} has not closed {flows}; `ceview change list --open` has the changes that \
             wait, and `ceview change show ID` the remedies"
        ));
        note(
            render_open_flows("Can still flow", split_open_flows(&detail).0, flow_count).trim_end(),
        );
    }
    let lagging_nodes = render_lagging_nodes(&detail);
    if !lagging_nodes.is_empty() {
        note(lagging_nodes.trim_end());
    }
    if detail.old_key_count > 0 {
        let keys = format_quantity(detail.old_key_count, "key");
        warn(&format!("change {id} has not invalidated {keys}"));
        note(render_old_keys(&detail).trim_end());
    }
    Ok(())
}

/// Updates `change` to the last state seen, also if the wait fails.
pub async fn wait_for_milestone(
    client: &Client,
    change: &mut Change,
    milestone: Milestone,
    timeout: Option<Duration>,
) -> Result<(), Failure> {
    // A rule change can be complete before a live node has applied it.
    let lacks_enforcement = |change: &Change| {
        (milestone, change.kind) == (Milestone::Enforced, ChangeKind::Policy)
            && matches!(change.state, ChangeState::Enforced | ChangeState::Complete)
            && change.enforced_unix_ms.is_none()
    };
    let (id, state) = (change.id, milestone.to_state());
    if change.state >= state.min(ChangeState::Complete) && !lacks_enforcement(change) {
        return Ok(());
    }
    let wait = async {
        match client.wait_for_change(id, state).await? {
            change if lacks_enforcement(&change) => wait_for_enforcement(client, id).await,
            change => Ok(change),
        }
    };
    wait_with_progress(client, change, wait, timeout).await
}

/// Returns the complete rule change `id` once each node has acknowledged it or is offline.
async fn wait_for_enforcement(client: &Client, id: u64) -> Result<Change, ClientError> {
    let mut last_lagging_at = Instant::now();
    loop {
        let ChangeDetail { change, lagging_nodes, .. } = client.get_change(id, 0).await?;
        if lagging_nodes.is_none_or(|nodes| nodes.live_count > 0) {
            last_lagging_at = Instant::now();
        }
        if change.enforced_unix_ms.is_some() || last_lagging_at.elapsed() > MAX_ENFORCED_DELAY {
            return Ok(change);
        }
        sleep(ENFORCED_POLL_INTERVAL).await;
    }
}

/// Says what holds `change` and what releases it, if it is a queued rule change (R9).
pub async fn note_queue_cause(client: &Client, change: &Change) {
    if (change.kind, change.state) != (ChangeKind::Policy, ChangeState::Queued) {
        return;
    }
    let query = client.get_change(change.id, MAX_QUEUE_FLOW_COUNT);
    if let Ok(Ok(detail)) = tokio::time::timeout(QUEUE_QUERY_TIMEOUT, query).await
        && detail.change.state == ChangeState::Queued
        && detail.hold.is_some()
    {
        note(render_queue_cause(&detail).trim_end());
    }
}

/// Waits for the abort of `change`. An abort counts as enforced once it waits for no live node.
pub async fn wait_for_abort_and_print(
    options: &GlobalOptions,
    client: &Client,
    mut change: Change,
    milestone: Milestone,
    timeout: Option<Duration>,
) -> anyhow::Result<()> {
    let id = change.id;
    let wait = async {
        if matches!(milestone, Milestone::Complete | Milestone::Aborted) {
            return client.wait_for_change(id, ChangeState::Complete).await;
        }
        loop {
            let ChangeDetail { change, stragglers, hold, .. } = client.get_change(id, 0).await?;
            let is_draining = hold.as_ref().is_some_and(|hold| hold.kind == HoldKind::Drain);
            let listeners = hold.filter(|hold| hold.kind == HoldKind::Listeners);
            if let Some(hold) = listeners.filter(|_| stragglers.live_count == 0) {
                note(&format!("waiting: {} (`ceview change show {id}`)", hold.message));
                return Ok(change);
            }
            let is_held_by_absent =
                stragglers.total_count > 0 && stragglers.live_count == 0 && !is_draining;
            if milestone != Milestone::Enforced
                || change.state >= ChangeState::Complete
                || is_held_by_absent
            {
                return Ok(change);
            }
            sleep(ABORT_POLL_INTERVAL).await;
        }
    };
    let result = wait_with_progress(client, &mut change, wait, timeout).await;
    print_result(options.json, &change, render_headline)?;
    Ok(result.and(warn_of_remaining_access(client, &change).await)?)
}

/// Waits for an advance, a revert or the confirmation of the rule change `change`.
pub async fn wait_for_step_and_print(
    options: &GlobalOptions,
    client: &Client,
    mut change: Change,
    milestone: Milestone,
    timeout: Option<Duration>,
) -> anyhow::Result<()> {
    let (id, step) = (change.id, change.clone());
    let wait = async {
        let mut latest = match milestone {
            Milestone::Enforced => client.wait_for_step(&step).await?,
            _ => client.wait_for_change(id, milestone.to_state()).await?,
        };
        if (milestone, latest.enforced_unix_ms) == (Milestone::Enforced, None) {
            latest = wait_for_enforcement(client, id).await?;
        }
        Ok(latest)
    };
    let result = wait_with_progress(client, &mut change, wait, timeout).await;
    print_result(options.json, &change, render_step_headline)?;
    result.and(warn_of_remaining_access(client, &change).await)?;
    let is_aborted = change.is_aborting || change.state == ChangeState::Aborted;
    anyhow::ensure!(
        is_aborted == (milestone == Milestone::Aborted),
        "change {id} is {}",
        format_state(&change)
    );
    note_operator_hold(client, &change).await;
    Ok(())
}

/// Waits until the live nodes that an advance or revert of the renumber `change` selected have moved.
pub async fn wait_for_advance_and_print(
    options: &GlobalOptions,
    client: &Client,
    mut change: Change,
    timeout: Option<Duration>,
) -> anyhow::Result<()> {
    let wait = client.wait_for_live_nodes(change.id);
    let result = wait_with_progress(client, &mut change, wait, timeout).await;
    print_result(options.json, &change, render_step_headline)?;
    result?;
    let id = change.id;
    anyhow::ensure!(change.state != ChangeState::Aborted, "change {id} ended as aborted");
    note_operator_hold(client, &change).await;
    Ok(())
}

/// Runs `wait`, and keeps `latest` up to date.
async fn wait_with_progress(
    client: &Client,
    latest: &mut Change,
    wait: impl Future<Output = Result<Change, ClientError>>,
    timeout: Option<Duration>,
) -> Result<(), Failure> {
    let id = latest.id;
    let result = tokio::select! {
        biased;
        result = wait => result.map_err(|error| format!("change {id} is saved, but its state is unknown: {error}")),
        () = sleep(timeout.unwrap_or(Duration::MAX)) => Err(format!("timed out waiting for change {id}, which goes on")),
        never = show_progress(client, latest) => match never {},
    };
    let to_failure = |message| {
        Failure::unknown(message)
            .with_help(format!("`ceview change show {id}` says what it waits for"))
    };
    *latest = result.map_err(to_failure)?;
    Ok(())
}

async fn show_progress(client: &Client, latest: &mut Change) -> Infallible {
    note_queue_cause(client, latest).await;
    let is_terminal = std::io::stderr().is_terminal();
    let style = ProgressStyle::with_template("{msg}").expect("the template is valid");
    // Dropping the bar clears its lines.
    let frame = ProgressBar::no_length().with_style(style);
    let mut last_summary = String::new();
    loop {
        sleep(if is_terminal { FRAME_INTERVAL } else { LINE_INTERVAL }).await;
        // The wait itself reports a cluster that cannot be reached.
        let Ok(detail) = client.get_change(latest.id, 3).await else { continue };
        let summary = summarize_wait(&detail);
        if is_terminal {
            frame.set_message(
                escape_lines(&format!("{}{summary}", render_steps(&detail))).into_owned(),
            );
        } else if summary != last_summary && !summary.is_empty() {
            note(&summary);
            last_summary = summary;
        }
        *latest = detail.change;
    }
}
