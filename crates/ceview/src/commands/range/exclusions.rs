//! `ceview range exclusions`, `exclude` and `include`.

use std::net::Ipv4Addr;

use ceview_api::{ExclusionList, ExclusionRequest, MAX_PAGE_SIZE, NodeExamples, Operation};
use ipnet::Ipv4Net;

use crate::operator::format::{format_node_examples, format_omitted, format_table, indent};
use crate::operator::submit::{DryRunArguments, submit_action};
use crate::options::GlobalOptions;
use crate::output::print_result;

const SHOWN_COLLISION_COUNT: usize = 50;
const SHOWN_NAME_COUNT: usize = 3;

#[derive(clap::Args)]
pub struct Arguments {
    /// Networks such as 10.10.5.0/24, or single addresses
    #[arg(value_name = "CIDR", required = true, value_parser = parse_prefix)]
    prefixes: Vec<Ipv4Net>,
    #[command(flatten)]
    preview: DryRunArguments,
}

fn parse_prefix(text: &str) -> Result<Ipv4Net, String> {
    (text.parse().or_else(|_| text.parse::<Ipv4Addr>().map(Ipv4Net::from)))
        .map_err(|_| "expected an IPv4 network such as 10.10.5.0/24, or one address".into())
}

pub fn exclude_prefixes(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let operation = Operation::ExcludePrefixes(ExclusionRequest { prefixes: arguments.prefixes });
    let confirmation = "Excluded. An offline node follows when it returns";
    submit_action(options, &operation, arguments.preview, confirmation.into())
}

pub fn withdraw_exclusions(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let operation =
        Operation::WithdrawExclusions(ExclusionRequest { prefixes: arguments.prefixes });
    let confirmation = "Withdrawn. Nodes get those addresses once every --tun node has followed; \
                        `ceview range exclusions` shows which have not";
    submit_action(options, &operation, arguments.preview, confirmation.into())
}

pub fn print_exclusions(options: &GlobalOptions) -> anyhow::Result<()> {
    let limit = if options.json { MAX_PAGE_SIZE } else { SHOWN_COLLISION_COUNT };
    let list = options.run_with_client(async |client| Ok(client.list_exclusions(limit).await?))?;
    print_result(options.json, &list, render_list)
}

fn render_list(
    ExclusionList { exclusions, collisions, collision_count, truncated_reports }: &ExclusionList,
) -> String {
    let rows = exclusions.iter().map(|it| {
        let describe_wait = || format!("withdrawn; waits for {}", render_names(&it.waits_for));
        [it.prefix.to_string(), it.origin.clone().unwrap_or_else(describe_wait)]
    });
    let mut text = match exclusions.is_empty() {
        true => "No prefix is excluded.".into(),
        false => format_table(["EXCLUDED", "BY"], rows).trim_end().to_owned(),
    };
    if truncated_reports.count > 0 {
        text += &format!(
            "\n\nThese nodes have too many subnets to report, and may have more in the mesh's range: {}\n\
             To see the rest, upgrade an agent of release 0.4.0, and exclude the listed networks.",
            render_names(truncated_reports)
        );
    }
    if collisions.is_empty() {
        return text;
    }
    let rows = collisions.iter().map(|it| {
        let [reporters, owners] = [&it.reported_by, &it.owners].map(render_names);
        [it.network.to_string(), it.kind.clone(), reporters, owners]
    });
    let table = format_table(["NETWORK", "KIND", "OF", "NODES IN IT"], rows);
    format!(
        "{text}\n\nThese networks are in the mesh's range, and are not excluded:\n{}\n\
         To keep one reachable, move the nodes in it, and run `ceview range exclude NETWORK`.",
        indent(&(table + &format_omitted(collisions.len(), *collision_count)))
    )
}

fn render_names(nodes: &NodeExamples) -> String {
    format_node_examples(nodes, SHOWN_NAME_COUNT)
}
