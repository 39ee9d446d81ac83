//! `ceview controller finalize-upgrade`.

use anyhow::Result;
use ceview_api::ClientError;
use ceview_api::upgrade::{FinalizeUpgradeRequest, UpgradeStatus};

use crate::exit::Failure;
use crate::options::GlobalOptions;
use crate::output::{print_result, warn};

#[derive(clap::Args)]
pub struct FinalizeArguments {
    /// Run the checks, and change nothing
    #[arg(long)]
    dry_run: bool,
    /// Finalize although the checks list effects on users
    #[arg(long)]
    accept_warnings: bool,
}

pub fn finalize_upgrade(arguments: FinalizeArguments, options: &GlobalOptions) -> Result<()> {
    let request = FinalizeUpgradeRequest { accepts_warnings: arguments.accept_warnings };
    options.run_with_client(async |client| {
        let mut status = client.find_upgrade_status(ceview_rollout::FormatVersion::LATEST.0).await?.ok_or_else(|| {
            Failure::failed("cannot finalize the upgrade: no controller that answers is upgraded")
                .with_help("install this release on every controller, and restart them one at a time")
        })?;
        // A controller of an earlier release could receive the request, and cannot explain a refusal.
        status.validate_request(&request).map_err(ClientError::Refused)?;
        let UpgradeStatus { state_version, latest_state_version, .. } = status;
        let message = if status.is_finalized() {
            format!("nothing to finalize: the mesh state has version {state_version}")
        } else if arguments.dry_run {
            format!("would upgrade the mesh state from version {state_version} to {latest_state_version}")
        } else {
            status = client.finalize_upgrade(&request).await?;
            format!("upgraded the mesh state to version {latest_state_version}; a downgrade now needs an earlier backup")
        };
        status.warnings.iter().for_each(|warning| warn(warning));
        print_result(options.json, &status, |_| message.clone())
    })
}
