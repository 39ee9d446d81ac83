//! `ceview controller`: creates, runs and administers controllers.

mod setup;
mod status;
mod upgrade;

use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use ceview_api::Client;
use ceview_api::controllers::RotateAuthorityRequest;
use ceview_controller::config::CONFIG_FILE_NAME;
use ceview_controller::provision::SavedState;
use serde_json::json;

pub use self::status::fetch_config;
use self::status::refresh_config;
use crate::exit::Failure;
use crate::operator::format::format_quantity;
use crate::operator::output_file::{build_output_path_parser, validate_output_path};
use crate::options::GlobalOptions;
use crate::output::{note, print_result};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create the first controller of a new mesh, and the operator's configuration file
    Init(setup::InitArguments),
    /// Create a controller that joins a running cluster
    Join(setup::JoinArguments),
    /// Run a controller in the foreground
    Run {
        #[arg(long, value_name = "DIR")]
        data_dir: PathBuf,
        /// The threads that serve nodes [default: the number of cores, up to 8]
        #[arg(long, value_name = "COUNT")]
        node_threads: Option<NonZeroUsize>,
    },
    /// Show every controller, and what a blocked one waits for
    Status {
        /// Wait until every controller is reachable, caught up and promoted
        #[arg(long)]
        wait: bool,
    },
    /// Remove a controller from the cluster
    Remove { id: u64 },
    /// Make a controller the leader
    TransferLeader { id: u64 },
    /// Write the cluster's state, including its certificate authority, to a file
    Backup {
        #[arg(value_parser = build_output_path_parser())]
        file: PathBuf,
    },
    /// Start a new cluster from a backup or a stopped controller's data; saved changes can be lost
    Restore(setup::RestoreArguments),
    /// Replace the certificate authority and every controller's certificates
    RotateCa {
        /// The lifetime of the new authority [default: that of the current one]
        #[arg(long, value_parser = ceview_api::parse_duration, value_name = "DURATION")]
        lifetime: Option<Duration>,
    },
    /// Stop trusting the certificate authorities before the current one
    RetireCa,
    /// Switch to the features of this release once every controller runs it; this ends downgrades
    FinalizeUpgrade(upgrade::FinalizeArguments),
    /// Update the controllers' addresses and trust anchors in the operator's configuration file
    RefreshConfig,
    /// Print the PEM certificate with which curl, Prometheus or a browser verifies each controller's host
    TrustAnchor,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> Result<()> {
    match arguments.command {
        Command::Init(arguments) => setup::initialize(arguments, options),
        Command::Join(arguments) => setup::join(arguments, options),
        Command::Restore(arguments) => setup::restore(arguments, options),
        Command::Run { data_dir, node_threads } => run_controller(&data_dir, node_threads),
        Command::Status { wait } => status::show_status(wait, options),
        Command::FinalizeUpgrade(arguments) => upgrade::finalize_upgrade(arguments, options),
        Command::Backup { file } => write_backup(file, options),
        Command::Remove { id } => administer(options, async |client| {
            client.remove_controller(id, None).await?;
            Ok(format!(
                "removed controller {id}\nits disk holds the authority's key: if that is out of your \
                 control, run `ceview controller rotate-ca` and then `retire-ca`"
            ))
        }),
        Command::TransferLeader { id } => administer(options, async |client| {
            client.transfer_leadership(id).await?;
            Ok(format!("controller {id} is the leader"))
        }),
        Command::RotateCa { lifetime } => administer(options, async |client| {
            let replaces = client.get_authority().await?.name;
            let request = RotateAuthorityRequest {
                replaces,
                lifetime_seconds: lifetime.map(|it| it.as_secs()),
            };
            client.rotate_authority(&request).await?;
            Ok("rotated the authority; `ceview controller retire-ca` ends the trust in the old one"
                .into())
        }),
        Command::RetireCa => administer(options, retire_authorities),
        Command::TrustAnchor => options.run_with_client(async |client| {
            let authority = client.get_authority().await?;
            let anchor = authority.trust_anchor.clone().ok_or_else(|| {
                Failure::failed("the controller that answered runs an earlier release")
                    .with_help("upgrade every controller first")
            })?;
            print_result(options.json, &authority, |_| {
                note(&format!("the trust anchor permits {}", authority.hosts.join(", ")));
                anchor.clone()
            })
        }),
        Command::RefreshConfig => options.run_with_client(async |client| {
            let config = refresh_config(client, options).await?;
            print_result(options.json, &config.controllers, |addresses| addresses.join("\n"))
        }),
    }
}

fn run_controller(data_directory: &Path, node_thread_count: Option<NonZeroUsize>) -> Result<()> {
    if !data_directory.join(CONFIG_FILE_NAME).try_exists()? {
        let help = "create one with `ceview controller join`, with `--replace ID` if this machine \
                    lost its disk; `ceview controller init` starts a new mesh";
        let message = format!("{data_directory:?} holds no controller");
        return Err(Failure::failed(message).with_help(help).into());
    }
    ceview_controller::run_controller(data_directory, node_thread_count)
}

/// Runs `change`, which returns a message, and then brings the operator's file up to date.
fn administer(
    options: &GlobalOptions,
    change: impl AsyncFnOnce(&Client) -> Result<String>,
) -> Result<()> {
    options.run_with_client(async |client| {
        let message = change(client).await?;
        status::try_refresh_config(client, options).await;
        print_result(options.json, &json!({ "message": message }), |_| message.clone())
    })
}

/// Retires the earlier authorities, waits for the live nodes, and names the nodes that still trust one.
async fn retire_authorities(client: &Client) -> Result<String> {
    const POLL_INTERVAL: Duration = Duration::from_millis(200);
    client.retire_previous_authorities().await?;
    // By then, a node that owes an acknowledgement is offline.
    let deadline = Instant::now() + ceview_model::control::ANSWER_TIMEOUT;
    let nodes = loop {
        let Some(nodes) = client.get_authority().await?.outdated_nodes else {
            return Ok("the controllers trust only the current authority; a node that is offline \
                       still trusts a retired one until it connects"
                .into());
        };
        if nodes.live_count == 0 || Instant::now() >= deadline {
            break nodes;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    if nodes.total_count == 0 {
        return Ok("only the current authority is trusted".into());
    }
    let suffix = if nodes.names.len() < nodes.total_count { ", ..." } else { "" };
    Ok(format!(
        "the controllers trust only the current authority, but {} may still trust a retired one: \
         {}{suffix}\nuntil such a node connects, whoever has a retired key can pose as its \
         controller; run `ceview controller retire-ca` again to check",
        format_quantity(nodes.total_count as u64, "node"),
        nodes.names.join(", "),
    ))
}

/// A mistyped name must not destroy a file such as the operator's, which may hold the only token.
fn validate_backup_path(path: &Path) -> Result<()> {
    if path.symlink_metadata().is_ok_and(|metadata| !metadata.is_file()) {
        let failure = Failure::failed(format!("{path:?} exists, and is not a regular file"));
        return Err(failure.with_help("name a new file, or an earlier backup itself").into());
    }
    validate_output_path(path, SavedState::BACKUP_PREFIX, "a backup")
}

fn write_backup(file: PathBuf, options: &GlobalOptions) -> Result<()> {
    if options.stale {
        let failure = Failure::usage("a backup needs a majority, so --stale does not apply");
        let help = "without a majority, `ceview controller restore` reads a stopped controller's data directory";
        return Err(failure.with_help(help).into());
    }
    validate_backup_path(&file)?;
    let bytes = options.run_with_client(async |client| Ok(client.download_backup().await?))?;
    let generation = SavedState::verify_backup(&bytes).context("invalid backup")?;
    ceview_proto::write_secret_file(&file, &bytes)
        .with_context(|| format!("cannot write {file:?}"))?;
    print_result(options.json, &json!({ "bytes": bytes.len(), "generation": generation }), |_| {
        let subject = generation
            .map_or("the state of a later release".into(), |it| format!("generation {it}"));
        format!("wrote {subject} to {file:?} ({} bytes); keep it secret", bytes.len())
    })
}
