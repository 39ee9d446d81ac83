//! `ceview site`.

use ceview_api::{Site, SiteFilter, SiteState};

use crate::operator::format::{format_count, format_list, format_relative, format_table};
use crate::options::{GlobalOptions, parse_keyword};
use crate::output::print_result;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// List sites in name order, with the time since which each is offline and the ends of its leases
    List {
        /// connected, isolated, stopped or reserved
        #[arg(long, value_parser = parse_keyword::<SiteState>)]
        state: Option<SiteState>,
        /// Only sites with this text in their name
        #[arg(long, value_name = "TEXT")]
        search: Option<String>,
    },
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let Arguments::List { state, search } = arguments;
    options.run_with_client(async |client| {
        let sites = client.list_sites(&SiteFilter { state, search }).await?;
        print_result(options.json, &sites, |sites| render_sites(sites))
    })
}

fn render_sites(sites: &[Site]) -> String {
    let to_row = |site: &Site| {
        let format_time = |unix_ms: Option<u64>| format_list(unix_ms.map(format_relative));
        let outdated = match site.outdated_count {
            0 => String::new(),
            count => format!(", {} outdated", format_count(count)),
        };
        [
            site.name.clone(),
            site.state.to_string(),
            format!(
                "{} of {}{outdated}",
                format_count(site.live_count),
                format_count(site.node_count)
            ),
            format_time(site.offline_since_unix_ms),
            format_time(site.first_lease_expires_unix_ms),
            format_time(site.last_lease_expires_unix_ms),
            if site.has_offline_start { "yes" } else { "no" }.into(),
        ]
    };
    format_table(
        [
            "NAME",
            "STATE",
            "LIVE",
            "WENT OFFLINE",
            "FIRST LEASE ENDS",
            "LAST LEASE ENDS",
            "OFFLINE START",
        ],
        sites.iter().map(to_row),
    )
}
