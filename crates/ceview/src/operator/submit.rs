//! Submits or previews one operation, and waits for the change that it creates.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use ceview_api::{
    BaseRecord, Change, Client, ClientError, Operation, Outcome, Preview, RuleChangeOptions,
    WriteQuery,
};
use futures::{StreamExt, TryStreamExt, stream};

use super::change_text::{join_sections, render_headline, render_step_headline, render_stragglers};
use super::confirmation::{ask_confirmation, is_interactive};
use super::merged_file::{MergedFile, update_merged_file};
use super::old_addresses_text::render_old_address_uses;
use super::policy_cache::PolicyCache;
use super::preview_text::render_preview;
use super::usage_text::render_impact;
use super::wait::{
    Milestone, note_queue_cause, wait_and_print, wait_for_advance_and_print, wait_for_milestone,
    wait_for_step_and_print, wait_for_unchanged_and_print, warn_of_remaining_access,
};
use crate::options::GlobalOptions;
use crate::output::{note, print_result, warn};

#[derive(Clone, Copy, clap::Args)]
pub struct DryRunArguments {
    /// Show what would happen, and change nothing
    #[arg(long)]
    pub dry_run: bool,
}

#[derive(Clone, clap::Args)]
pub struct SubmitArguments {
    /// The reason, which is kept with the change and in the audit log
    #[arg(long, short, value_name = "TEXT")]
    pub message: Option<String>,
    #[arg(skip)]
    guards: Guards,
    /// The file that the submitted policy text is from.
    #[arg(skip)]
    pub policy_file: Option<PathBuf>,
    /// `--base` overrides the recorded base of `policy_file`.
    #[arg(skip)]
    pub is_base_stated: bool,
    /// The file that receives the result of a merge.
    #[arg(skip)]
    pub merged_file: Option<MergedFile>,
    #[command(flatten)]
    pub preview: DryRunArguments,
    /// Return once the change is in this state or a later one
    #[arg(long, value_enum, default_value_t = Milestone::Enforced, value_name = "STATE")]
    pub wait: Milestone,
    /// Stop waiting after this time and exit with status 3; the change goes on
    #[arg(long, value_parser = ceview_api::parse_duration, value_name = "DURATION")]
    pub wait_timeout: Option<Duration>,
}

impl SubmitArguments {
    pub fn with_force(self, is_forced: bool) -> Self {
        Self { guards: Guards { is_forced, ..self.guards }, ..self }
    }
}

/// What protects against a wrong rule change or an early retirement.
#[derive(Clone, Copy, Default)]
struct Guards {
    is_forced: bool,
    max_ended: Option<u64>,
    max_opened: Option<u64>,
    needs_confirmation: bool,
}

#[derive(Clone, Copy, clap::Args)]
pub struct DeadlineArguments {
    /// Cut off the nodes that still hold the change up after this time [default: the offline_deadline setting]
    #[arg(long, value_parser = ceview_api::parse_duration, value_name = "DURATION")]
    pub deadline: Option<Duration>,
}

#[derive(Clone, clap::Args)]
pub struct RuleChangeArguments {
    /// Refuse unless this is the newest saved rule change; 0 stands for none
    #[arg(long, value_name = "ID")]
    if_match: Option<u64>,
    /// Start at once, along with any queued rule changes, although flows that earlier ones removed may still pass
    #[arg(long)]
    overlap: bool,
    /// Start only once no flow that an earlier rule change removed can pass [default, unless the overlap setting is on]
    #[arg(long, conflicts_with = "overlap")]
    no_overlap: bool,
    /// Refuse if the change ends more connections than this, open now or used in the last 24 h
    #[arg(long, value_name = "COUNT")]
    max_ended: Option<u64>,
    /// Refuse if the change opens flows for more pairs of nodes than this
    #[arg(long, value_name = "COUNT")]
    max_opened: Option<u64>,
    /// On a terminal, do not ask before ending connections that are in use, holding the queue, or restoring tags
    #[arg(long, short)]
    yes: bool,
    /// Keep the old rules in force, and count the connections that the new ones would end; `change advance` switches destinations
    #[arg(long)]
    staged: bool,
    /// Undo the change this long after its start, unless `change confirm` comes first
    #[arg(long, value_parser = ceview_api::parse_duration, value_name = "DURATION")]
    revert_after: Option<Duration>,
    #[command(flatten)]
    deadline: DeadlineArguments,
    #[command(flatten)]
    submit: SubmitArguments,
}

#[derive(clap::Args)]
pub struct StepArguments {
    /// In a rule change, refuse if the step ends more connections than this, open now or used in the last 24 h
    #[arg(long, value_name = "COUNT")]
    max_ended: Option<u64>,
    #[command(flatten)]
    submit: SubmitArguments,
}

impl StepArguments {
    pub fn into_submit(self) -> SubmitArguments {
        SubmitArguments { guards: Guards::new(false, self.max_ended, true), ..self.submit }
    }
}

#[derive(clap::Args)]
pub struct RetirementArguments {
    /// Refuse if `change old-addresses` lists more entries than this, with new flows of the last 24 h
    #[arg(long, value_name = "COUNT")]
    max_ended: Option<u64>,
    /// On a terminal, do not ask first
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    submit: SubmitArguments,
}

impl Guards {
    fn new(is_forced: bool, max_ended: Option<u64>, yes: bool) -> Self {
        let needs_confirmation = !yes && max_ended.is_none() && is_interactive();
        Self { is_forced, max_ended, max_opened: None, needs_confirmation }
    }
}

impl RetirementArguments {
    pub fn into_submit(self) -> SubmitArguments {
        SubmitArguments { guards: Guards::new(false, self.max_ended, self.yes), ..self.submit }
    }
}

impl RuleChangeArguments {
    pub fn into_submit(self, is_forced: bool) -> SubmitArguments {
        let guards = Guards::new(is_forced, self.max_ended, self.yes || self.staged);
        SubmitArguments { guards: Guards { max_opened: self.max_opened, ..guards }, ..self.submit }
    }

    pub fn to_options(&self) -> RuleChangeOptions {
        RuleChangeOptions {
            if_match: self.if_match,
            overlap: self.overlap,
            no_overlap: self.no_overlap,
            deadline: self.deadline.deadline,
            staged: self.staged,
            revert_after: self.revert_after,
        }
    }
}

/// Runs an operation that creates or affects a change, and prints the change.
pub fn submit_change(
    options: &GlobalOptions,
    operation: &Operation,
    arguments: SubmitArguments,
) -> anyhow::Result<()> {
    options.run_with_client(async |client| {
        let Guards { is_forced: force, max_ended, max_opened, needs_confirmation } =
            arguments.guards;
        let file = arguments.policy_file.as_deref();
        let cache = file.and_then(|_| PolicyCache::load(options, client)).zip(file);
        if !force && let Some((cache, file)) = &cache {
            cache.check_base_part(file)?;
        }
        let base = cache.as_ref().and_then(|(cache, file)| cache.find_base(file));
        let (last_read, base_record) = base.filter(|_| !arguments.is_base_stated).unzip();
        let message = arguments.message;
        let query = WriteQuery {
            message,
            force,
            max_ended,
            max_opened,
            last_read,
            base_record,
            ..WriteQuery::default()
        };
        let client = &client.clone().with_write_query(query);
        if arguments.preview.dry_run {
            return print_preview(options, client, operation).await;
        }
        if needs_confirmation {
            confirm_impact(client, operation).await?;
        }
        let outcome = report_warnings(client.submit(operation).await?);
        let (is_unchanged, change) = (outcome.is_unchanged, get_change(outcome)?);
        // The cluster also counts this change as the operator's base, so the write may fail.
        let base = match operation {
            Operation::EditPolicy(_) => {
                let id = update_merged_file(client, arguments.merged_file.as_ref()).await;
                id.map(|id| (id, BaseRecord::Read))
            }
            _ => Some((change.id, BaseRecord::Applied)),
        };
        if let Some(((cache, file), (id, record))) = cache.zip(base) {
            let _ = cache.save(client, file, id, record);
        }
        if is_unchanged {
            let (milestone, timeout) = (arguments.wait, arguments.wait_timeout);
            return wait_for_unchanged_and_print(options, client, change, milestone, timeout).await;
        }
        let is_step = matches!(
            operation,
            Operation::AdvanceRenumber(..)
                | Operation::RevertRenumber(..)
                | Operation::ConfirmChange(_)
        );
        if arguments.wait == Milestone::Saved {
            note_queue_cause(client, &change).await;
            let render = if is_step { render_step_headline } else { render_headline };
            return print_result(options.json, &change, render);
        }
        if is_step && change.kind == ceview_api::ChangeKind::Policy {
            let (milestone, timeout) = (arguments.wait, arguments.wait_timeout);
            return wait_for_step_and_print(options, client, change, milestone, timeout).await;
        }
        if is_step && arguments.wait == Milestone::Enforced {
            return wait_for_advance_and_print(options, client, change, arguments.wait_timeout)
                .await;
        }
        let is_later_step = is_step
            || change.kind == ceview_api::ChangeKind::Adoption
                && !matches!(operation, Operation::Adopt(_));
        if !is_later_step && !matches!(operation, Operation::StartChange(_)) {
            note_saved(&change);
        }
        wait_and_print(options, client, change, arguments.wait, arguments.wait_timeout).await
    })
}

/// Like [`submit_change`] for each of `operations`, but saves all changes before it waits for any,
/// and prints one list.
pub fn submit_changes(
    options: &GlobalOptions,
    operations: &[Operation],
    arguments: SubmitArguments,
) -> anyhow::Result<()> {
    options.run_with_client(async |client| {
        let query = WriteQuery { message: arguments.message, ..WriteQuery::default() };
        let client = &client.clone().with_write_query(query);
        if arguments.preview.dry_run {
            return print_previews(options, client, operations).await;
        }
        let mut changes = Vec::new();
        for operation in operations {
            let change = get_change(report_warnings(client.submit(operation).await?))?;
            note_saved(&change);
            changes.push(change);
        }
        let (start, mut result) = (Instant::now(), Ok(()));
        for change in &mut changes {
            let timeout = arguments.wait_timeout.map(|it| it.saturating_sub(start.elapsed()));
            result = wait_for_milestone(client, change, arguments.wait, timeout).await;
            if result.is_err() {
                break;
            }
        }
        print_result(options.json, &changes, |all| {
            Vec::from_iter(all.iter().map(render_headline)).join("\n")
        })?;
        for change in changes.iter().filter(|_| arguments.wait != Milestone::Saved) {
            result = result.and(warn_of_remaining_access(client, change).await);
        }
        Ok(result?)
    })
}

pub fn get_change(outcome: Outcome) -> Result<Change, ClientError> {
    outcome.change.ok_or_else(|| ClientError::Response("it names no change".into()))
}

fn note_saved(change: &Change) {
    note(&format!("change {} saved: {}", change.id, change.description));
}

/// Runs an operation that is finished once it is saved, and prints `confirmation`.
pub fn submit_action(
    options: &GlobalOptions,
    operation: &Operation,
    arguments: DryRunArguments,
    confirmation: String,
) -> anyhow::Result<()> {
    options.run_with_client(async |client| {
        if arguments.dry_run {
            return print_preview(options, client, operation).await;
        }
        report_warnings(client.submit(operation).await?);
        print_result(options.json, &serde_json::json!({ "message": confirmation }), |_| {
            confirmation
        })
    })
}

/// Asks whether to go on if `operation` may end connections in use, will hold the queue, or is a
/// rollback that retags.
async fn confirm_impact(client: &Client, operation: &Operation) -> anyhow::Result<()> {
    let Outcome { preview, warnings, .. } = client.preview(operation).await?;
    let Preview { impact, retag_count, old_address_uses, stragglers, holds_queue, .. } =
        preview.filter(|it| !it.is_unchanged).unwrap_or_default();
    if matches!(operation, Operation::ApproveRetire(_)) && old_address_uses.is_none() {
        return ask_confirmation("This cannot be undone. Retire the old mesh?");
    }
    if let Some(uses) = old_address_uses {
        let stragglers = render_stragglers("Completion would wait for", &stragglers);
        note(&join_sections([render_old_address_uses(&uses), stragglers]));
        warnings.iter().for_each(|warning| warn(warning));
        return ask_confirmation("This cannot be undone. Retire the old addresses?");
    }
    let impact = impact.filter(|it| it.group_count + it.unknown_pair_count > 0);
    let restores_tags = retag_count > 0 && matches!(operation, Operation::RollBackPolicy(_));
    if impact.is_none() && !restores_tags && !holds_queue {
        return Ok(());
    }
    warnings.iter().for_each(|warning| warn(warning));
    impact.inspect(|impact| note(&render_impact(impact)));
    ask_confirmation("Apply the change?")
}

pub async fn print_preview(
    options: &GlobalOptions,
    client: &Client,
    operation: &Operation,
) -> anyhow::Result<()> {
    let preview = fetch_preview(client, operation).await?;
    print_result(options.json, &preview, render_preview)
}

pub async fn print_previews(
    options: &GlobalOptions,
    client: &Client,
    operations: &[Operation],
) -> anyhow::Result<()> {
    let previews = stream::iter(operations).then(|it| fetch_preview(client, it));
    let previews: Vec<_> = previews.try_collect().await?;
    print_result(options.json, &previews, |all| {
        Vec::from_iter(all.iter().map(render_preview)).join("\n\n")
    })
}

pub async fn fetch_preview(client: &Client, operation: &Operation) -> anyhow::Result<Preview> {
    let preview = report_warnings(client.preview(operation).await?).preview;
    preview.ok_or_else(|| anyhow::anyhow!("the controller's response to a dry run has no preview"))
}

pub fn report_warnings(outcome: Outcome) -> Outcome {
    outcome.warnings.iter().for_each(|warning| warn(warning));
    outcome
}
