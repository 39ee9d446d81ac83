//! `ceview range`.

mod exclusions;

use ceview_api::{MAX_PAGE_SIZE, Operation, ReleaseRangeRequest, RetiredRange};
use ipnet::Ipv4Net;

use crate::operator::confirmation::{ask_confirmation, is_interactive};
use crate::operator::format::{
    format_omitted, format_quantity, format_relative, format_table, indent,
};
use crate::operator::submit::{DryRunArguments, submit_action};
use crate::options::GlobalOptions;
use crate::output::{note, print_result};

const SHOWN_ATTEMPT_COUNT: usize = 50;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// List the retired ranges, and the nodes that still dial them
    List,
    /// Let nodes route a retired range to their other networks again
    Release {
        #[arg(value_name = "CIDR")]
        range: Ipv4Net,
        /// On a terminal, do not ask before releasing a range that nodes have dialed
        #[arg(long, short)]
        yes: bool,
        #[command(flatten)]
        preview: DryRunArguments,
    },
    /// List the exclusions, and the networks of --tun nodes that lack one
    Exclusions,
    /// Keep prefixes outside the tunnel on --tun nodes, and give no node an address in them
    Exclude(exclusions::Arguments),
    /// Withdraw exclusions, which returns their prefixes to the mesh
    Include(exclusions::Arguments),
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    match arguments {
        Arguments::Exclusions => exclusions::print_exclusions(options),
        Arguments::Exclude(arguments) => exclusions::exclude_prefixes(arguments, options),
        Arguments::Include(arguments) => exclusions::withdraw_exclusions(arguments, options),
        Arguments::List => {
            let limit = if options.json { MAX_PAGE_SIZE } else { SHOWN_ATTEMPT_COUNT };
            print_result(options.json, &fetch_ranges(options, limit)?, |it| render_list(it))
        }
        Arguments::Release { range, yes, preview } => {
            if !yes && !preview.dry_run && is_interactive() {
                confirm_release(options, range)?;
            }
            let operation = Operation::ReleaseRange(ReleaseRangeRequest { range });
            let confirmation =
                format!("{range} is released; an offline node follows when it returns");
            submit_action(options, &operation, preview, confirmation)
        }
    }
}

fn fetch_ranges(options: &GlobalOptions, limit: usize) -> anyhow::Result<Vec<RetiredRange>> {
    options.run_with_client(async |client| Ok(client.list_retired_ranges(limit).await?))
}

fn confirm_release(options: &GlobalOptions, range: Ipv4Net) -> anyhow::Result<()> {
    let ranges = fetch_ranges(options, SHOWN_ATTEMPT_COUNT)?;
    let Some(retired) =
        ranges.iter().find(|it| it.range == range && (it.node_count > 0 || it.may_lack_attempts))
    else {
        return Ok(());
    };
    note(&render_range(retired));
    ask_confirmation("Let such packets leave unencrypted?")
}

fn render_list(ranges: &[RetiredRange]) -> String {
    match ranges {
        [] => "No range is retired.".into(),
        _ => Vec::from_iter(ranges.iter().map(render_range)).join("\n"),
    }
}

/// Returns one line, without the attempts.
pub fn render_summary(retired: &RetiredRange) -> String {
    let RetiredRange { range, change, node_count, .. } = retired;
    let suffix = if retired.may_lack_attempts { "; a restore may have lost attempts" } else { "" };
    format!(
        "{range} by change {change}, dialed by {}{suffix}",
        format_quantity(*node_count, "node")
    )
}

fn render_range(retired: &RetiredRange) -> String {
    let headline = format!("Retired: {}", render_summary(retired));
    if retired.attempts.is_empty() {
        return headline;
    }
    let rows = retired.attempts.iter();
    let rows =
        rows.map(|it| [it.node.clone(), it.address.to_string(), format_relative(it.unix_ms)]);
    let table = format_table(["NODE", "ADDRESS", "LAST ATTEMPT"], rows);
    let omitted = format_omitted(retired.attempts.len(), retired.node_count);
    format!("{headline}\n{}", indent(&(table + &omitted)))
}
