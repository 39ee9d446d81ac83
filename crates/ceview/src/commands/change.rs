//! `ceview change`.

use std::time::Duration;

use ceview_api::{
    AddressMap, Change, ChangeFilter, ChangeKind, DeadlineRequest, Operation, WriteQuery,
};

use crate::commands::key::Selection;
use crate::operator::change_text::{format_state, join_sections, render_detail};
use crate::operator::format::{format_count, format_relative, format_table};
use crate::operator::old_addresses_text::render_old_address_uses;
use crate::operator::stage_text::fetch_remaining_impact;
use crate::operator::submit::{
    DryRunArguments, RetirementArguments, StepArguments, SubmitArguments, get_change,
    report_warnings, submit_action, submit_change,
};
use crate::operator::wait::{Milestone, wait_and_print, wait_for_abort_and_print};
use crate::options::{GlobalOptions, parse_keyword};
use crate::output::{note, print_result};

const DEFAULT_LIST_LIMIT: usize = 50;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// List changes, oldest first
    List {
        /// Only changes that have not ended
        #[arg(long)]
        open: bool,
        /// policy, renumber, key_rotation, revocation or adoption
        #[arg(long, value_parser = parse_keyword::<ChangeKind>)]
        kind: Option<ChangeKind>,
        /// Only this many of the newest [default: 50, or all with --json or --open]
        #[arg(long)]
        limit: Option<usize>,
    },
    /// Show a change's progress, what it waits for, and how to resolve that
    Show {
        id: u64,
        /// The most nodes and flows to list [default: 20, or all with --json]
        #[arg(long)]
        limit: Option<usize>,
    },
    /// Wait until a change reaches a state
    Wait {
        id: u64,
        #[arg(long, value_enum, default_value_t = Milestone::Complete, value_name = "STATE")]
        until: Milestone,
        /// Stop waiting after this time and exit with status 3 [default: --timeout, if given]
        #[arg(long, value_parser = ceview_api::parse_duration, value_name = "DURATION")]
        wait_timeout: Option<Duration>,
    },
    /// Drop a queued rule change, undo a staged or unconfirmed one or an unfinished renumber or adoption, or stop a rotation
    Abort {
        id: u64,
        #[command(flatten)]
        submit: SubmitArguments,
    },
    /// Start a queued rule change and those before it, although flows that they deny can still pass
    Start {
        id: u64,
        #[command(flatten)]
        submit: SubmitArguments,
    },
    /// Keep a rule change that --revert-after would undo
    Confirm {
        id: u64,
        /// Confirm although offline nodes still accept flows that the change removes
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        submit: SubmitArguments,
    },
    /// Switch nodes in a renumber, an adoption or a rule change with --staged; --node also overrides that node's listeners
    Advance {
        id: u64,
        #[command(flatten)]
        selection: Selection,
        #[command(flatten)]
        step: StepArguments,
    },
    /// Move nodes of a renumber back to their old addresses, of an adoption to the old mesh, or of a staged rule change to the old rules; --node also overrides that node's listeners
    Revert {
        id: u64,
        #[command(flatten)]
        selection: Selection,
        #[command(flatten)]
        step: StepArguments,
    },
    /// Let a renumber with --staged or --manual-retire retire its old addresses, or an adoption the old mesh
    ApproveRetire {
        id: u64,
        #[command(flatten)]
        retirement: RetirementArguments,
    },
    /// Let a deadline cut off more than 100 nodes and more than half the fleet
    ApproveCutOff {
        id: u64,
        #[command(flatten)]
        submit: SubmitArguments,
    },
    /// Shorten or extend the deadline of an open change
    SetDeadline {
        id: u64,
        /// The time from now after which late nodes are cut off
        #[arg(value_parser = ceview_api::parse_duration, value_name = "DURATION")]
        deadline: Duration,
        #[command(flatten)]
        preview: DryRunArguments,
    },
    /// Print a renumber's old and new addresses as CSV
    AddressMap { id: u64 },
    /// List the listeners and flows on a renumber's old addresses, and who has not reported
    OldAddresses { id: u64 },
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    match arguments {
        Arguments::List { open, kind, limit } => {
            list_changes(options, &ChangeFilter { open, kind }, limit)
        }
        Arguments::Show { id, limit } => options.run_with_client(async |client| {
            let limit = limit.unwrap_or(if options.json { ceview_api::MAX_PAGE_SIZE } else { 20 });
            let detail = client.get_change(id, limit).await?;
            let impact = match options.json {
                true => None,
                false => fetch_remaining_impact(client, &detail.change).await,
            };
            print_result(options.json, &detail, |detail| {
                join_sections([render_detail(detail), impact.unwrap_or_default()])
            })
        }),
        Arguments::Wait { id, until, wait_timeout } => options.run_with_client(async |client| {
            let change = client.get_change(id, 0).await?.change;
            wait_and_print(options, client, change, until, wait_timeout.or(options.timeout)).await
        }),
        Arguments::Abort { id, submit } if submit.preview.dry_run => {
            submit_change(options, &Operation::AbortChange(id), submit)
        }
        Arguments::Abort { id, submit } => options.run_with_client(async |client| {
            let query = WriteQuery { message: submit.message, ..WriteQuery::default() };
            let client = &client.clone().with_write_query(query);
            let change =
                get_change(report_warnings(client.submit(&Operation::AbortChange(id)).await?))?;
            wait_for_abort_and_print(options, client, change, submit.wait, submit.wait_timeout)
                .await
        }),
        Arguments::Start { id, submit } => {
            submit_change(options, &Operation::StartChange(id), submit)
        }
        Arguments::Confirm { id, force, submit } => {
            submit_change(options, &Operation::ConfirmChange(id), submit.with_force(force))
        }
        Arguments::Advance { id, selection, step } => submit_change(
            options,
            &Operation::AdvanceRenumber(id, selection.into()),
            step.into_submit(),
        ),
        Arguments::Revert { id, selection, step } => submit_change(
            options,
            &Operation::RevertRenumber(id, selection.into()),
            step.into_submit(),
        ),
        Arguments::ApproveRetire { id, retirement } => {
            submit_change(options, &Operation::ApproveRetire(id), retirement.into_submit())
        }
        Arguments::ApproveCutOff { id, submit } => {
            submit_change(options, &Operation::ApproveCutOff(id), submit)
        }
        Arguments::SetDeadline { id, deadline, preview } => {
            let operation = Operation::SetDeadline(id, DeadlineRequest { deadline });
            let confirmation = format!(
                "the deadline of change {id} is in {}",
                humantime::format_duration(deadline)
            );
            submit_action(options, &operation, preview, confirmation)
        }
        Arguments::AddressMap { id } => options.run_with_client(async |client| {
            print_result(options.json, &client.get_address_map(id).await?, format_address_map)
        }),
        Arguments::OldAddresses { id } => options.run_with_client(async |client| {
            let uses = client.list_old_address_uses(id).await?;
            print_result(options.json, &uses, |uses| render_old_address_uses(uses))
        }),
    }
}

fn list_changes(
    options: &GlobalOptions,
    filter: &ChangeFilter,
    limit: Option<usize>,
) -> anyhow::Result<()> {
    let limit =
        limit.unwrap_or(if options.json || filter.open { usize::MAX } else { DEFAULT_LIST_LIMIT });
    let mut changes =
        options.run_with_client(async |client| Ok(client.list_changes(filter, limit).await?))?;
    if changes.len() == limit && !options.json {
        note(&format!("the newest {limit} changes; --limit shows more"));
    }
    changes.reverse();
    let to_row = |change: &Change| {
        [
            change.id.to_string(),
            change.kind.to_string(),
            format_state(change),
            format_relative(change.saved_unix_ms),
            change.actor.clone(),
            format_count(change.audience_count),
            change.description.clone(),
        ]
    };
    print_result(options.json, &changes, |changes| {
        format_table(
            ["ID", "KIND", "STATE", "SAVED", "BY", "NODES", "DESCRIPTION"],
            changes.iter().map(to_row),
        )
    })
}

/// Returns the CSV that `renumber --map` reads. Addresses that no node has any more are left out.
pub fn format_address_map(map: &AddressMap) -> String {
    let moves = map.moves.iter().filter_map(|it| Some((it.name.as_deref()?, it.old, it.new)));
    ceview_policy::write_address_map(moves)
}
