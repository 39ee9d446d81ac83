//! `ceview access`.

use std::time::Duration;

use ceview_api::{AccessGrant, AccessQuery, AccessRequest, AccessState, Operation};

use crate::operator::format::{format_list, format_table, format_time};
use crate::operator::submit::{SubmitArguments, submit_change};
use crate::options::GlobalOptions;
use crate::output::{print_result, warn};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Allow flows for a time; the nodes end them by themselves, also without a controller
    Grant {
        /// A node's name or address, a tag such as tag:vendor, a user, or *
        source: String,
        /// Like the source
        destination: String,
        /// Such as tcp:22, udp:5000-5100 or icmp; a port alone is one of TCP
        #[arg(required = true, value_name = "SERVICE")]
        services: Vec<String>,
        /// How long the access lasts, from 1s to 90d
        #[arg(long = "for", value_parser = ceview_api::parse_duration, value_name = "DURATION")]
        duration: Duration,
        /// The policy part whose tokens can revoke the grant [default: the token's part that has the destination, or main]
        #[arg(long, value_name = "NAME")]
        part: Option<String>,
        #[command(flatten)]
        submit: SubmitArguments,
    },
    /// List the grants that are active, or that some nodes may still use
    List {
        /// Also list the grants that have expired or were revoked
        #[arg(long)]
        all: bool,
    },
    /// End a grant now, with its open connections
    Revoke {
        id: u64,
        #[command(flatten)]
        submit: SubmitArguments,
    },
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    match arguments {
        Arguments::Grant { source, destination, services, duration, part, submit } => {
            let request = AccessRequest { source, destination, services, duration, part };
            submit_change(options, &Operation::GrantAccess(request), submit)
        }
        Arguments::List { all } => options.run_with_client(async |client| {
            let grants = client.list_access_grants(AccessQuery { all }).await?;
            print_result(options.json, &grants, |grants| render_grants(grants))?;
            grants.iter().filter_map(describe_shortfall).for_each(|warning| warn(&warning));
            Ok(())
        }),
        Arguments::Revoke { id, submit } => {
            submit_change(options, &Operation::RevokeAccess(id), submit)
        }
    }
}

fn render_grants(grants: &[AccessGrant]) -> String {
    let to_row = |grant: &AccessGrant| {
        [
            grant.id.to_string(),
            grant.state.to_string(),
            grant.source.clone(),
            grant.destination.clone(),
            format_list(&grant.services),
            format_time(grant.ended_unix_ms.unwrap_or(grant.expires_unix_ms)),
            grant.granted_by.clone(),
            format_list(&grant.part),
            format_list(&grant.message),
        ]
    };
    let header = ["ID", "STATE", "FROM", "TO", "SERVICES", "ENDS", "BY", "PART", "MESSAGE"];
    format_table(header, grants.iter().map(to_row))
}

/// Returns the location and the text with which `policy explain` lists `grant`.
pub fn describe_as_rule(grant: &AccessGrant) -> [String; 2] {
    let AccessGrant { id, source, destination, granted_by, .. } = grant;
    let (services, expiry) = (format_list(&grant.services), format_time(grant.expires_unix_ms));
    let text = format!("{source} -> {destination} {services}, from {granted_by}, until {expiry}");
    [format!("access grant {id}"), text]
}

/// Says where the nodes differ from what the table shows for `grant`.
fn describe_shortfall(grant: &AccessGrant) -> Option<String> {
    let AccessGrant { id, unsupported_nodes, .. } = grant;
    if grant.state == AccessState::Ending {
        let change_id = grant.end_change?;
        return Some(format!(
            "some nodes may still use grant {id}; `ceview change show {change_id}` names them"
        ));
    }
    (unsupported_nodes.total_count > 0).then(|| {
        format!(
            "grant {id} has no effect on agents before release 0.6.0: {}",
            ceview_rollout::format_examples(unsupported_nodes.names.iter(), ", ")
        )
    })
}
