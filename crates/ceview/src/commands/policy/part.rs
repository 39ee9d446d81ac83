//! `ceview policy part`.

use ceview_api::{DestinationsRequest, Operation, PartRequest, PolicyPart};

use crate::operator::format::{format_count, format_list, format_table};
use crate::operator::submit::{DryRunArguments, submit_action};
use crate::options::GlobalOptions;
use crate::output::print_result;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Add an empty part, with its own history and queue
    Create(Definition),
    /// List the parts
    List,
    /// Replace the destinations of a part
    Set(Definition),
    /// Remove a part that has no rules, with its history and its token scopes
    Remove {
        name: String,
        #[command(flatten)]
        preview: DryRunArguments,
    },
}

#[derive(clap::Args)]
pub struct Definition {
    name: String,
    /// A tag such as tag:db, a user, a node name or a CIDR to which the part may grant access
    #[arg(long = "dst", value_name = "SELECTOR", value_delimiter = ',', num_args = 1.., required_unless_present = "sites")]
    destinations: Vec<String>,
    /// The same as --dst site:SITE
    #[arg(long = "site", value_name = "SITE", value_delimiter = ',', num_args = 1..)]
    sites: Vec<String>,
    #[command(flatten)]
    preview: DryRunArguments,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    match arguments {
        Arguments::Create(Definition { name, destinations, sites, preview }) => {
            let destinations = append_sites(destinations, &sites);
            let confirmation = format!("part {name} is created");
            let operation = Operation::CreatePart(PartRequest { name, destinations });
            submit_action(options, &operation, preview, confirmation)
        }
        Arguments::List => options.run_with_client(async |client| {
            print_result(options.json, &client.list_parts().await?, |parts| render_parts(parts))
        }),
        Arguments::Set(Definition { name, destinations, sites, preview }) => {
            let destinations = append_sites(destinations, &sites);
            let confirmation =
                format!("part {name} has the destinations {}", format_list(&destinations));
            let operation =
                Operation::SetPartDestinations(name, DestinationsRequest { destinations });
            submit_action(options, &operation, preview, confirmation)
        }
        Arguments::Remove { name, preview } => {
            let confirmation = format!("part {name} is removed");
            submit_action(options, &Operation::RemovePart(name), preview, confirmation)
        }
    }
}

fn append_sites(mut destinations: Vec<String>, sites: &[String]) -> Vec<String> {
    destinations
        .extend(sites.iter().map(|it| format!("site:{}", ceview_policy::normalize_site(it))));
    destinations
}

fn render_parts(parts: &[PolicyPart]) -> String {
    let to_row = |part: &PolicyPart| {
        [
            part.name.clone(),
            format_list((part.policy_id > 0).then_some(part.policy_id)),
            format_count(part.rule_count),
            format_count(part.open_count),
            format_count(part.queued_count),
            format_list(&part.destinations),
        ]
    };
    let header = ["NAME", "CHANGE", "RULES", "OPEN", "QUEUED", "DESTINATIONS"];
    format_table(header, parts.iter().map(to_row))
}
