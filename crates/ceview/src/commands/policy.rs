//! `ceview policy`.

mod edit;
mod part;

use std::io::IsTerminal;
use std::path::{Path, PathBuf};

use anyhow::Context;
use ceview_api::{
    BaseRecord, DiffQuery, ExplainQuery, Explanation, FlowDiff, KnownPolicy, Operation,
    PolicyRequest, PolicyState, PolicyVersion, RollbackRequest, WriteQuery,
};
use ceview_policy::Policy;
use serde_json::json;

use crate::exit::Failure;
use crate::operator::change_text::join_sections;
use crate::operator::format::{
    format_columns, format_list, format_quantity, format_table, format_time, indent,
};
use crate::operator::input::{read_inventory_file, read_inventory_rows, read_policy};
use crate::operator::policy_cache::PolicyCache;
use crate::operator::preview_text::render_flow_diff;
use crate::operator::submit::{RuleChangeArguments, fetch_preview, submit_change};
use crate::operator::usage_text::render_usage;
use crate::options::GlobalOptions;
use crate::output::{note, print_bytes, print_result, warn};

#[derive(clap::Args)]
pub struct PartArgument {
    /// The part of the policy [default: main]
    #[arg(long, value_name = "NAME")]
    part: Option<String>,
}

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Submit a policy file as a rule change
    Apply {
        /// The HuJSON policy, or - for standard input
        file: PathBuf,
        /// Also give nodes the tags, users and sites in this CSV, in the same generation
        #[arg(long, value_name = "CSV")]
        inventory: Option<PathBuf>,
        /// Apply the file even if it undoes what other operators have changed since its base
        #[arg(long)]
        force: bool,
        /// Submit only what the file changes since its base, and write the merged policy back to it
        #[arg(long, conflicts_with = "inventory")]
        merge: bool,
        /// The version of which the file is an edit [default: the last one that the file held]
        #[arg(long, value_name = "ID", requires = "merge")]
        base: Option<u64>,
        #[command(flatten)]
        part: PartArgument,
        #[command(flatten)]
        change: RuleChangeArguments,
    },
    /// Edit the newest saved policy in $VISUAL or $EDITOR, and merge the edit with later changes
    Edit {
        #[command(flatten)]
        part: PartArgument,
        #[command(flatten)]
        change: RuleChangeArguments,
    },
    /// Print the newest saved policy, or an earlier one
    Get {
        /// The rule change that saved it
        id: Option<u64>,
        #[command(flatten)]
        part: PartArgument,
    },
    /// Restore the text and tags of an earlier version
    Rollback {
        /// The rule change that saved it
        id: u64,
        #[command(flatten)]
        part: PartArgument,
        #[command(flatten)]
        change: RuleChangeArguments,
    },
    /// Validate a policy file and run its tests
    Check {
        file: PathBuf,
        /// Test against the nodes in this CSV, without a cluster
        #[arg(long, value_name = "CSV")]
        inventory: Option<PathBuf>,
        #[command(flatten)]
        part: PartArgument,
    },
    /// Name the rule that allows a flow, or say that none does
    Explain {
        /// A node name, a name from `hosts` or an address
        source: String,
        /// A node name, a name from `hosts` or an address
        destination: String,
        /// 443 (TCP), udp:53 or icmp
        port: String,
    },
    /// Compare a file with the newest saved policy, or two saved policies
    Diff {
        #[arg(conflicts_with_all = ["from", "to"])]
        file: Option<PathBuf>,
        /// The older rule change [default: the one before --to]
        #[arg(long, value_name = "ID")]
        from: Option<u64>,
        /// The newer rule change [default: the newest]
        #[arg(long, value_name = "ID")]
        to: Option<u64>,
        /// Exit with status 4 if the texts or the flows differ
        #[arg(long)]
        exit_code: bool,
        #[command(flatten)]
        part: PartArgument,
    },
    /// List the versions of the policy, newest first
    History {
        #[arg(long, default_value_t = 50)]
        limit: usize,
        #[command(flatten)]
        part: PartArgument,
    },
    /// Ask the nodes when each rule was last used
    Usage {
        /// List only the rules that no node has used
        #[arg(long)]
        unused: bool,
        #[command(flatten)]
        part: PartArgument,
    },
    /// Split the policy into parts that teams change independently
    #[command(subcommand)]
    Part(part::Arguments),
}

impl Arguments {
    fn get_part(&self) -> Option<&String> {
        match self {
            Self::Apply { part, .. }
            | Self::Edit { part, .. }
            | Self::Get { part, .. }
            | Self::Rollback { part, .. }
            | Self::Check { part, .. }
            | Self::Diff { part, .. }
            | Self::History { part, .. }
            | Self::Usage { part, .. } => part.part.as_ref(),
            Self::Explain { .. } | Self::Part(_) => None,
        }
    }
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let options = &GlobalOptions { part: arguments.get_part().cloned(), ..options.clone() };
    match arguments {
        Arguments::Apply { file, force, merge: true, base, change, .. } => {
            edit::merge_file(options, file, base, change, force)
        }
        Arguments::Edit { change, .. } => edit::edit_interactively(options, change),
        Arguments::Part(arguments) => part::run(arguments, options),
        Arguments::Apply { file, inventory, force, change, .. } => {
            let inventory =
                inventory.as_deref().map(read_inventory_rows).transpose()?.unwrap_or_default();
            let request = PolicyRequest {
                text: read_policy(&file)?,
                inventory,
                options: change.to_options(),
            };
            let mut arguments = change.into_submit(force);
            arguments.policy_file = Some(file);
            submit_change(options, &Operation::ApplyPolicy(request), arguments)
        }
        Arguments::Get { id, .. } => print_policy(options, id),
        Arguments::Rollback { id, change, .. } => {
            let request = RollbackRequest { id, options: change.to_options() };
            submit_change(options, &Operation::RollBackPolicy(request), change.into_submit(false))
        }
        Arguments::Check { file, inventory, .. } => {
            check_policy(options, &file, inventory.as_deref())
        }
        Arguments::Explain { source, destination, port } => {
            options.run_with_client(async |client| {
                let query = ExplainQuery { source, destination, service: port };
                print_result(options.json, &client.explain_flow(&query).await?, render_explanation)
            })
        }
        Arguments::Diff { file, from, to, exit_code, .. } => {
            let is_different = match file {
                Some(file) => print_file_diff(options, &file)?,
                None => print_version_diff(options, DiffQuery { from, to })?,
            };
            if exit_code && is_different { Err(Failure::different().into()) } else { Ok(()) }
        }
        Arguments::Usage { unused, .. } => options.run_with_client(async |client| {
            let mut usage = client.get_policy_usage().await?;
            usage.rules.retain(|rule| !unused || rule.is_unused());
            print_result(options.json, &usage, render_usage)
        }),
        Arguments::History { limit, .. } => options.run_with_client(async |client| {
            let versions = client.list_policy_versions(limit).await?;
            print_result(options.json, &versions, |versions| render_history(versions))
        }),
    }
}

/// Returns whether `file` differs from the newest saved policy.
fn print_file_diff(options: &GlobalOptions, file: &Path) -> anyhow::Result<bool> {
    let preview = preview_text(options, file, read_policy(file)?)?;
    let (text_diff, flows) =
        (preview.text_diff.unwrap_or_default(), preview.flows.unwrap_or_default());
    let value = json!({ "text_diff": text_diff, "flows": flows });
    print_result(options.json, &value, |_| {
        render_diff("saved", &file.to_string_lossy(), &text_diff, &flows)
    })?;
    Ok(has_differences(&text_diff, &flows))
}

/// Returns whether the two versions differ.
fn print_version_diff(options: &GlobalOptions, query: DiffQuery) -> anyhow::Result<bool> {
    let diff = options.run_with_client(async |client| Ok(client.diff_policies(query).await?))?;
    print_result(options.json, &diff, |diff| {
        let [from, to] = [diff.from, diff.to].map(|id| format!("change {id}"));
        render_diff(&from, &to, &diff.text_diff, &diff.flows)
    })?;
    Ok(has_differences(&diff.text_diff, &diff.flows))
}

/// A retag changes flows and no text.
fn has_differences(text_diff: &str, flows: &FlowDiff) -> bool {
    !text_diff.is_empty() || flows.opened_count + flows.closed_count > 0 || flows.is_incomplete
}

fn print_policy(options: &GlobalOptions, id: Option<u64>) -> anyhow::Result<()> {
    let policy = options.run_with_client(async |client| {
        let cache = PolicyCache::load(options, client);
        let policy = match id {
            Some(id) => client.get_policy_version(id).await?,
            None => client.get_policy().await?,
        };
        client.set_known_policy(KnownPolicy { text: policy.text.as_str().into() });
        // A change ID selects its part without `--part`.
        let change = policy.version.as_ref().and_then(|version| version.change.as_ref());
        let cache = cache.map(|it| it.with_part(change.and_then(|change| change.part.as_deref())));
        // Only the file that receives the text gets it as its base.
        let output_file = Path::new("/dev/stdout");
        let is_saved = cache
            .is_some_and(|it| it.save(client, output_file, policy.id, BaseRecord::Read).is_ok());
        if !is_saved && id.is_none() {
            let id = policy.id;
            note(&format!(
                "cannot record this read beside the configuration; apply with --if-match {id}"
            ));
        }
        Ok(policy)
    })?;
    if policy.version.as_ref().is_some_and(is_staged) {
        warn(&format!("change {} is staged or unconfirmed, and can still be undone", policy.id));
    } else if let Some(successor_id) = policy.version.as_ref().and_then(|it| it.skipped_by) {
        warn(&format!(
            "change {} is skipped by change {successor_id}, and not in force",
            policy.id
        ));
    } else if let Some(state @ (PolicyState::Queued | PolicyState::Aborted)) = policy.state {
        warn(&format!("change {} is {state}, and not in force", policy.id));
    }
    if !options.json && !std::io::stdout().is_terminal() {
        return print_bytes(policy.text.as_bytes());
    }
    print_result(options.json, &policy, |policy| {
        note(&format!("the policy of change {}:", policy.id));
        policy.text.clone()
    })
}

fn preview_text(
    options: &GlobalOptions,
    file: &Path,
    text: String,
) -> anyhow::Result<ceview_api::Preview> {
    let operation = Operation::ApplyPolicy(PolicyRequest { text, ..PolicyRequest::default() });
    options.run_with_client(async |client| {
        let (last_read, base_record) =
            PolicyCache::load(options, client).and_then(|it| it.find_base(file)).unzip();
        let query = WriteQuery { last_read, base_record, ..WriteQuery::default() };
        fetch_preview(&client.clone().with_write_query(query), &operation).await
    })
}

fn check_policy(
    options: &GlobalOptions,
    file: &Path,
    inventory: Option<&Path>,
) -> anyhow::Result<()> {
    let text = read_policy(file)?;
    let name_file = || format!("{file:?}");
    let inventory = inventory.map(read_inventory_file).transpose()?;
    // The cluster goes first, because it reports unknown node names together with other errors.
    let has_cluster = inventory.is_none() && options.get_config_path().is_ok();
    if has_cluster {
        preview_text(options, file, text.clone()).with_context(name_file)?;
    }
    let policy = match &inventory {
        Some(inventory) => Policy::parse_and_check(&text, || inventory.list_subjects()),
        None => Policy::parse(&text),
    };
    let policy = policy.with_context(name_file)?;
    let warnings: Vec<_> = policy.warnings().iter().map(ToString::to_string).collect();
    warnings.iter().filter(|_| !has_cluster).for_each(|warning| warn(warning));
    let checked_against = match inventory {
        Some(_) => "the inventory",
        None if has_cluster => "the cluster's nodes",
        None if policy.needs_subjects() => {
            let message =
                format!("{file:?} has tests or node names, which need nodes to be checked against");
            return Err(Failure::usage(message)
                .with_help("give --inventory CSV, or --config")
                .into());
        }
        None => "no nodes",
    };
    let rule_count = policy.rules().as_slice().len() as u64;
    print_result(options.json, &json!({ "rule_count": rule_count, "warnings": warnings }), |_| {
        format!("valid: {}, checked against {checked_against}", format_quantity(rule_count, "rule"))
    })
}

pub fn render_explanation(explanation: &Explanation) -> String {
    let Explanation { is_allowed, source, destination, service, rules, grants, notes } =
        explanation;
    let (verdict, reason) = match (is_allowed, rules.is_empty()) {
        (true, _) if rules.len() + grants.len() > 1 => ("allowed", "by each of these rules:"),
        (true, _) => ("allowed", "by this rule:"),
        (false, true) => ("denied", "because no rule leads from one node to the other"),
        (false, false) => ("denied", "because the rules between these nodes allow only:"),
    };
    let grants = grants.iter().map(super::access::describe_as_rule);
    let rules = rules.iter().map(|rule| {
        let part = rule.part.as_ref().map(|name| format!("part {name}, ")).unwrap_or_default();
        [format!("{part}line {}", rule.line), rule.text.clone()]
    });
    let rules = format_columns(rules.chain(grants));
    let notes: String = notes.iter().flat_map(|note| ["note: ", note, "\n"]).collect();
    format!("{verdict}: {source} -> {destination} {service}, {reason}\n{}{notes}", indent(&rules))
}

fn render_diff(from: &str, to: &str, text_diff: &str, flows: &FlowDiff) -> String {
    let text = match text_diff {
        "" => "The texts are the same.\n".into(),
        _ => format!("--- {from}\n+++ {to}\n{text_diff}"),
    };
    join_sections([text, render_flow_diff(flows)])
}

fn is_staged(version: &PolicyVersion) -> bool {
    version.change.as_ref().is_some_and(|change| change.stage.is_some())
}

fn render_history(versions: &[PolicyVersion]) -> String {
    let to_row = |version: &PolicyVersion| {
        [
            version.id.to_string(),
            match version.skipped_by {
                Some(_) => "skipped".into(),
                None if is_staged(version) => "staged".into(),
                None => version.state.to_string(),
            },
            format_time(version.saved_unix_ms),
            version.actor.clone(),
            version.description.clone(),
            format_list(version.message.as_ref().and_then(|message| message.lines().next())),
        ]
    };
    let header = ["ID", "STATE", "SAVED", "BY", "DESCRIPTION", "MESSAGE"];
    format_table(header, versions.iter().map(to_row))
}
