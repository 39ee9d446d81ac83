//! The commands that create a data directory: `init`, `join` and `restore`.

use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result};
use ceview_api::Client;
use ceview_api::controllers::JoinRequest;
use ceview_controller::config::{ControllerConfig, Listener};
use ceview_controller::provision::{
    NewCluster, SavedState, create_data_directory, prepare_data_directory,
};
use ceview_controller::raft::ControllerId;
use ceview_proto::CertificateAuthority;
use ipnet::Ipv4Net;
use serde_json::json;

use super::status::try_refresh_config;
use crate::exit::Failure;
use crate::operator::format::{format_timestamp, quote_path};
use crate::options::{GlobalOptions, get_default_config_path};
use crate::output::{note, print_result};

const DEFAULT_NODE_LISTEN: &str = "[::]:7100";
/// An epoch is a Unix time in seconds. This one is in the year 2255, and its event numbers fit in 53 bits.
const MAX_EPOCH: u64 = 9_000_000_000;

#[derive(clap::Args)]
struct ControllerArguments {
    /// The new controller's data directory
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The host name or IP address at which others reach this machine
    #[arg(long)]
    host: Option<String>,
    /// Where to serve nodes (TCP) and relay their packets (UDP and TCP); [::] is IPv4 and IPv6
    #[arg(long, default_value = DEFAULT_NODE_LISTEN, value_name = "IP:PORT")]
    node_listen: SocketAddr,
    /// Where to serve other controllers
    #[arg(long, default_value = "[::]:7101", value_name = "IP:PORT")]
    peer_listen: SocketAddr,
    /// Where to serve the operator API and the web page
    #[arg(long, default_value = "[::]:7102", value_name = "IP:PORT")]
    api_listen: SocketAddr,
    /// What nodes connect to, if not --host and the port of --node-listen
    #[arg(long, value_name = "HOST:PORT")]
    node_address: Option<String>,
    /// What controllers connect to, if not --host and the port of --peer-listen
    #[arg(long, value_name = "HOST:PORT")]
    peer_address: Option<String>,
    /// What operators connect to, if not --host and the port of --api-listen
    #[arg(long, value_name = "HOST:PORT")]
    api_address: Option<String>,
}

#[derive(clap::Args)]
pub struct InitArguments {
    /// The address range of the mesh
    #[arg(long, value_name = "CIDR")]
    range: Ipv4Net,
    /// The lifetime of the certificate authority [default: 10 years]
    #[arg(long, value_parser = ceview_api::parse_duration, value_name = "DURATION")]
    ca_lifetime: Option<Duration>,
    #[command(flatten)]
    controller: ControllerArguments,
}

#[derive(clap::Args)]
pub struct JoinArguments {
    /// Serve nodes and the API without voting
    #[arg(long)]
    non_voting: bool,
    /// First remove this controller, whose disk is lost
    #[arg(long, value_name = "ID")]
    replace: Option<u64>,
    /// Join a controller that has run alone for over an hour; a snapshot of its disk from that time
    /// must never be started again
    #[arg(long)]
    accept_old_images: bool,
    #[command(flatten)]
    controller: ControllerArguments,
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    /// A backup file, or the data directory of a stopped controller; it is left as it is
    source: PathBuf,
    /// Accept the loss that the command describes without this option
    #[arg(long)]
    accept_loss: bool,
    /// Supersede this epoch of an earlier restore on another machine, whose clock was ahead
    #[arg(long, value_name = "EPOCH", value_parser = clap::value_parser!(u64).range(..=MAX_EPOCH))]
    after_epoch: Option<u64>,
    #[command(flatten)]
    controller: ControllerArguments,
}

impl ControllerArguments {
    fn build_config(&self) -> Result<ControllerConfig, Failure> {
        let build_listener = |listen: SocketAddr, address: &Option<String>| {
            let host_address = self.host.as_ref().map(|host| match host.parse() {
                Ok(ip) => SocketAddr::new(ip, listen.port()).to_string(),
                Err(_) => format!("{host}:{}", listen.port()),
            });
            Listener { listen, address: address.clone().or(host_address) }
        };
        ControllerConfig::new(
            build_listener(self.node_listen, &self.node_address),
            build_listener(self.peer_listen, &self.peer_address),
            build_listener(self.api_listen, &self.api_address),
        )
        .map_err(|error| {
            Failure::usage(format!("{error:#}"))
                .with_help("--host NAME sets the address of all three listeners")
        })
    }
}

pub fn initialize(arguments: InitArguments, options: &GlobalOptions) -> Result<()> {
    let lifetime = arguments.ca_lifetime.unwrap_or(CertificateAuthority::DEFAULT_LIFETIME);
    let cluster =
        NewCluster::initialize(arguments.controller.build_config()?, arguments.range, lifetime)?;
    save_new_cluster(&cluster, &arguments.controller.data_dir, options)
}

pub fn join(arguments: JoinArguments, options: &GlobalOptions) -> Result<()> {
    let data_directory = &arguments.controller.data_dir;
    let config = arguments.controller.build_config()?;
    prepare_data_directory(data_directory)?;
    let request = JoinRequest {
        addresses: config.get_addresses(),
        is_voting: !arguments.non_voting,
        join_key: rand::random(),
        max_mesh_version: Some(ceview_rollout::FormatVersion::LATEST.0),
        accepts_old_images: arguments.accept_old_images,
    };
    let id = options.run_with_client(async |client| {
        let id = match arguments.replace {
            Some(replaced_id) => replace_controller(client, replaced_id, &request).await?,
            None => client.add_controller(&request).await?,
        };
        let copy_state = async {
            let backup = client.download_backup().await?;
            create_data_directory(data_directory, &config, ControllerId(id), &backup)
        };
        copy_state.await.map_err(|error| {
            Failure::unknown(format!("controller {id} was added, but has no data: {error:#}"))
                .with_help(format!(
                    "empty {data_directory:?}, and join again with `--replace {id}`"
                ))
        })?;
        try_refresh_config(client, options).await;
        Ok(ControllerId(id))
    })?;
    report_created(id, data_directory, options)
}

/// The removal comes first, because the new controller may have the same addresses.
async fn replace_controller(
    client: &Client,
    replaced_id: u64,
    request: &JoinRequest,
) -> Result<u64> {
    client.remove_controller(replaced_id, Some(request.clone())).await?;
    note(&format!("removed controller {replaced_id}"));
    let to_failure = |error| {
        let message = format!("controller {replaced_id} was removed, and the join failed: {error}");
        Failure::unknown(message).with_help("check `ceview controller status`, and join again")
    };
    Ok(client.add_controller(request).await.map_err(to_failure)?)
}

pub fn restore(arguments: RestoreArguments, options: &GlobalOptions) -> Result<()> {
    let config = arguments.controller.build_config()?;
    let saved = SavedState::load(&arguments.source)?;
    note(&describe_loss(&saved));
    // A restore also finalizes the upgrade.
    if saved.mesh.format_version() < ceview_rollout::FormatVersion::LATEST {
        saved.mesh.list_upgrade_warnings().iter().for_each(|it| crate::output::warn(it));
    }
    if arguments.controller.node_address.is_none()
        && arguments.controller.node_listen.to_string() == DEFAULT_NODE_LISTEN
    {
        check_node_port(&config.get_addresses().node_address, &saved.mesh.cluster().controllers)?;
    }
    if !arguments.accept_loss {
        return Err(Failure::failed("nothing was restored")
            .with_help("stop every old controller, and repeat the command with --accept-loss")
            .into());
    }
    // This file stays when the operator moves the configuration away for the next restore.
    let epoch_path = get_new_config_path(options)?.with_added_extension("epoch");
    let replaced_epoch = arguments.after_epoch.max(read_epoch_file(&epoch_path));
    let cluster = NewCluster::restore(config, saved, &describe_local_account(), replaced_epoch)?;
    save_new_cluster(&cluster, &arguments.controller.data_dir, options)?;
    let epoch = cluster.get_epoch();
    note(&format!("the restored cluster has epoch {epoch}"));
    note(&format!(
        "rule changes will queue until the nodes have resynced, and you have run `ceview node \
         confirm-down {}` for those that enrolled after the source; --overlap starts one earlier",
        ceview_rollout::Node::LOST_NODES_NAME
    ));
    if let Err(error) = ceview_proto::write_secret_file(&epoch_path, epoch.to_string().as_bytes()) {
        note(&format!("cannot record that in {epoch_path:?}: {error}"));
    }
    Ok(())
}

fn read_epoch_file(path: &Path) -> Option<u64> {
    std::fs::read_to_string(path).ok()?.trim().parse().ok().filter(|&epoch| epoch <= MAX_EPOCH)
}

fn get_new_config_path(options: &GlobalOptions) -> Result<PathBuf, Failure> {
    let path = options.config.clone().or_else(get_default_config_path);
    path.ok_or_else(|| Failure::usage("pass --config FILE for the operator's configuration"))
}

/// Fails if the nodes know the host of `address`, but only with another port.
fn check_node_port(address: &String, known_addresses: &[String]) -> Result<(), Failure> {
    let host = address.trim_end_matches(char::is_numeric);
    match known_addresses.iter().find(|known| known.starts_with(host)) {
        Some(known) if !known_addresses.contains(address) => {
            let message = format!("nodes connect to {known}, and would not find {address}");
            Err(Failure::failed(message).with_help(
                "pass that port in --node-listen, or confirm the new one with --node-address",
            ))
        }
        _ => Ok(()),
    }
}

/// Names the operator for the audit log. A restore has no cluster that could check a token.
fn describe_local_account() -> String {
    let name = ["SUDO_USER", "USER"].into_iter().find_map(|variable| std::env::var(variable).ok());
    let name = name.unwrap_or_else(|| format!("uid {}", rustix::process::getuid().as_raw()));
    format!("{} (local account)", name.escape_debug())
}

fn describe_loss(saved: &SavedState) -> String {
    let mesh = &saved.mesh;
    let time = format_timestamp(mesh.to_unix_ms(mesh.now()));
    let (term, index) = saved.get_log_position();
    let epoch = mesh.head().epoch;
    let last_change =
        mesh.iter_changes().next_back().map_or("none".into(), |change| change.id.to_string());
    let controllers: Vec<_> =
        saved.list_controllers().iter().map(|(id, address)| format!("{id} ({address})")).collect();
    format!(
        "The source holds the mesh as of {time}: epoch {epoch}, log term {term}, index {index}; generation {}; {} nodes; last change: {last_change}.\n\
         Whatever was saved after that is lost:\n\
         - later rule changes are undone, so flows that they closed open again;\n\
         - nodes and tokens that were revoked later are valid again;\n\
         - nodes that enrolled later stop once they reach this cluster, and must enroll again;\n\
         - addresses from a later renumber revert.\n\
         The other nodes resync by themselves, also if they have rotated their keys since.\n\
         These controllers are removed: {}.\n\
         If the disk of another one survives, run this command on it too. Prefer the higher epoch, which each restore raises; within one epoch, prefer the higher term, then index.",
        mesh.head().generation,
        mesh.iter_nodes().count(),
        controllers.join(", ")
    )
}

/// Writes the operator's file first, because a cluster without one could not be administered.
fn save_new_cluster(
    cluster: &NewCluster,
    data_directory: &Path,
    options: &GlobalOptions,
) -> Result<()> {
    let path = get_new_config_path(options)?;
    prepare_data_directory(data_directory)?;
    if path.try_exists()? {
        return Err(Failure::failed(format!(
            "{path:?} exists, and may hold the only token of a cluster"
        ))
        .with_help("move it away, or name a new file with --config")
        .into());
    }
    let write_config = || {
        ceview_proto::create_private_directory(
            std::path::absolute(&path)?.parent().unwrap_or(&path),
        )?;
        anyhow::Ok(cluster.create_operator_config()?.save(&path)?)
    };
    write_config().with_context(|| format!("cannot write {path:?}"))?;
    let id = cluster.save(data_directory).inspect_err(|_| drop(std::fs::remove_file(&path)))?;
    crate::exit::record_saved_write();
    note(&format!("wrote the operator's configuration, with an admin token, to {path:?}"));
    report_created(id, data_directory, options)
}

fn report_created(id: ControllerId, data_directory: &Path, options: &GlobalOptions) -> Result<()> {
    note(&format!(
        "created controller {id}; start it with `ceview controller run --data-dir {}`",
        quote_path(data_directory)
    ));
    print_result(options.json, &json!({ "id": id }), |_| id.to_string())
}
