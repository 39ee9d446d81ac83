//! `ceview renumber`.

use std::net::Ipv4Addr;
use std::path::PathBuf;

use anyhow::Context;
use ceview_api::{Operation, RenumberRequest};
use ipnet::Ipv4Net;

use crate::commands::change::format_address_map;
use crate::exit::Failure;
use crate::operator::confirmation::{ask_confirmation, is_interactive};
use crate::operator::input::read_csv;
use crate::operator::output_file::{build_output_path_parser, validate_output_path};
use crate::operator::preview_text::render_preview;
use crate::operator::submit::{DeadlineArguments, SubmitArguments, fetch_preview, submit_change};
use crate::options::GlobalOptions;
use crate::output::{note, print_result};

#[derive(clap::Args)]
pub struct Arguments {
    /// The new range. Without it, only the nodes in --map and --node move
    #[arg(value_name = "CIDR", required_unless_present_any = ["map", "node"])]
    range: Option<Ipv4Net>,
    /// New addresses, in the columns name and new_address; other nodes keep their host offsets
    #[arg(long, value_name = "CSV")]
    map: Option<PathBuf>,
    /// The new address of one node
    #[arg(long, value_name = "NAME=ADDRESS", value_parser = parse_move)]
    node: Vec<(String, Ipv4Addr)>,
    /// Keep the old addresses until `ceview change approve-retire`
    #[arg(long)]
    manual_retire: bool,
    /// Switch no node until `ceview change advance` selects it; implies --manual-retire
    #[arg(long)]
    staged: bool,
    /// Do not ask first; only a renumber on a terminal that retires by itself does
    #[arg(long, short)]
    yes: bool,
    /// With --dry-run, write the whole address map to this file
    #[arg(long, value_name = "CSV", requires = "dry_run", value_parser = build_output_path_parser())]
    write_map: Option<PathBuf>,
    #[command(flatten)]
    deadline: DeadlineArguments,
    #[command(flatten)]
    submit: SubmitArguments,
}

fn parse_move(text: &str) -> Result<(String, Ipv4Addr), String> {
    let (name, address) = text.split_once('=').ok_or("expected NAME=ADDRESS")?;
    Ok((name.to_ascii_lowercase(), address.parse().map_err(|error| format!("{error}"))?))
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let map =
        arguments.map.map(|path| read_csv(&path, ceview_policy::read_address_map)).transpose()?;
    let mut request = RenumberRequest {
        range: arguments.range,
        addresses: map
            .into_iter()
            .flatten()
            .map(|(name, address)| (name.into(), address))
            .collect(),
        manual_retire: arguments.manual_retire,
        staged: arguments.staged,
        deadline: arguments.deadline.deadline,
    };
    for (name, address) in arguments.node {
        if let Some(other) =
            request.addresses.insert(name.clone(), address).filter(|&it| it != address)
        {
            return Err(
                Failure::usage(format!("{name} is given both {other} and {address}")).into()
            );
        }
    }
    let operation = Operation::Renumber(request);
    let is_irreversible =
        !(arguments.manual_retire || arguments.staged || arguments.submit.preview.dry_run);
    if is_irreversible && !arguments.yes && is_interactive() {
        let preview =
            options.run_with_client(async |client| fetch_preview(client, &operation).await)?;
        note(&render_preview(&preview));
        ask_confirmation("The old addresses stop working once every node has switched. Renumber?")?;
    }
    let Some(path) = arguments.write_map else {
        return submit_change(options, &operation, arguments.submit);
    };
    let header = ceview_policy::write_address_map([]);
    validate_output_path(&path, header.trim_end().as_bytes(), "an address map")?;
    let preview =
        options.run_with_client(async |client| fetch_preview(client, &operation).await)?;
    let map = preview.address_map.as_ref().context("the dry run has no address map")?;
    std::fs::write(&path, format_address_map(map))
        .with_context(|| format!("cannot write {path:?}"))?;
    print_result(options.json, &preview, render_preview)
}
