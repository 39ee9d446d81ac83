//! `ceview adopt`.

use ceview_api::{AdoptionRequest, AdoptionStatus, MAX_PAGE_SIZE, NodeExamples, Operation};

use crate::operator::change_text::join_sections;
use crate::operator::confirmation::{ask_confirmation, is_interactive};
use crate::operator::format::{format_count, format_omitted, format_table, indent};
use crate::operator::submit::{SubmitArguments, submit_change};
use crate::options::GlobalOptions;
use crate::output::{note, print_result};

const SHOWN_FLOW_COUNT: usize = 50;
const SHOWN_NAME_COUNT: usize = 5;

#[derive(clap::Args)]
pub struct Arguments {
    /// Switch no node until `ceview change advance` selects it, and retire nothing until `ceview change approve-retire`
    #[arg(long)]
    staged: bool,
    /// On a terminal, do not ask before denying flows that the old mesh has carried
    #[arg(long, short)]
    yes: bool,
    #[command(flatten)]
    submit: SubmitArguments,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let limit = if options.json { MAX_PAGE_SIZE } else { SHOWN_FLOW_COUNT };
    let fetch_status =
        || options.run_with_client(async |client| Ok(client.get_adoption(limit).await?));
    if arguments.submit.preview.dry_run {
        return print_result(options.json, &fetch_status()?, render_status);
    }
    if !arguments.yes && is_interactive() {
        let status = fetch_status()?;
        if status.denied_flow_count > 0 {
            note(&render_status(&status));
            ask_confirmation("These flows will be denied. Adopt the mesh?")?;
        }
    }
    let operation = Operation::Adopt(AdoptionRequest { staged: arguments.staged });
    submit_change(options, &operation, arguments.submit)
}

fn render_status(status: &AdoptionStatus) -> String {
    if status.is_retired && status.unknown.count > 0 {
        return format!(
            "The old mesh is being retired. These nodes may accept it until they return or their leases end: {}",
            render_names(&status.unknown)
        );
    }
    if status.is_retired {
        return "The old mesh is retired. Delete its interfaces, and remove --legacy-interface."
            .into();
    }
    let groups = [
        ("unenrolled", &status.unenrolled),
        ("observing", &status.observing),
        ("filtering", &status.filtering),
        ("switched", &status.switched),
        ("unknown", &status.unknown),
    ];
    let rows =
        groups.map(|(state, nodes)| [state.into(), format_count(nodes.count), render_names(nodes)]);
    let render_note = |nodes: &NodeExamples, text| match nodes.count {
        0 => String::new(),
        _ => format!("{text}: {}\n", render_names(nodes)),
    };
    join_sections([
        status.change.map_or("No adoption is open.\n".into(), |id| {
            format!("Change {id} is adopting the old mesh.\n")
        }),
        format_table(["STATE", "MACHINES", "NAMES"], rows),
        match status.unenforced_pair_count {
            0 if status.unknown_pair_count > 0 => String::new(),
            0 => "The policy is enforced on every pair.\n".into(),
            count => format!(
                "Pairs that nothing enforces, because both ends are unenrolled or observing: {}\n",
                format_count(count)
            ),
        },
        match status.unknown_pair_count {
            0 => String::new(),
            count => format!(
                "Pairs that may not be enforced, because an end is offline, revoked or lacks a step: {}\n",
                format_count(count)
            ),
        },
        render_note(
            &status.outdated,
            "These nodes lack a generation, and may filter by older rules",
        ),
        render_denied_flows(status),
        render_note(&status.incomplete_reports, "Flows of these nodes may be missing"),
        render_fallbacks(status),
    ])
}

fn render_denied_flows(status: &AdoptionStatus) -> String {
    let (flows, count) = (&status.denied_flows, status.denied_flow_count);
    if count == 0 {
        let text = "The policy allows every flow that the observing nodes have reported.\n";
        let is_complete = status.observing.count > 0 && status.incomplete_reports.count == 0;
        return if is_complete { text.into() } else { String::new() };
    }
    let rows = flows.iter().map(|it| [&it.source, &it.destination, &it.service].map(String::clone));
    let table = format_table(["SOURCE", "DESTINATION", "SERVICE"], rows)
        + &format_omitted(flows.len(), count);
    format!("The policy would deny these flows of the old mesh:\n{}", indent(&table))
}

fn render_fallbacks(AdoptionStatus { fallbacks, fallback_count, .. }: &AdoptionStatus) -> String {
    if *fallback_count == 0 {
        return String::new();
    }
    let rows = fallbacks.iter().map(|it| [it.sender.clone(), it.receiver.clone()]);
    let table = format_table(["SENDER", "RECEIVER"], rows)
        + &format_omitted(fallbacks.len(), *fallback_count);
    format!(
        "These switched pairs have no tunnel, and still use the old mesh; run `ceview doctor` on them:\n{}",
        indent(&table)
    )
}

fn render_names(nodes: &NodeExamples) -> String {
    crate::operator::format::format_node_examples(nodes, SHOWN_NAME_COUNT)
}
