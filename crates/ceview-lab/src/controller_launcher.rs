//! Creates controllers through the `ceview controller` commands, as an operator would.

use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use ceview_api::Config;
use ipnet::Ipv4Net;

use crate::network::Network;
use crate::process::{Argv, build_argv, run_to_completion};

const BACKUP_FILE_NAME: &str = "backup";

pub struct ControllerLauncher {
    /// Holds one subdirectory for each controller.
    pub directory: PathBuf,
    pub network: Network,
    /// Replaces the advertised IP address in every listen address.
    pub listen_address: Option<IpAddr>,
    /// A proxy listens on each controller's advertised peer address.
    pub has_peer_proxies: bool,
}

impl ControllerLauncher {
    pub fn get_data_directory(&self, controller: usize) -> PathBuf {
        self.directory.join(format!("controller-{controller}"))
    }

    pub fn to_listen_address(&self, advertised: SocketAddr) -> SocketAddr {
        SocketAddr::new(self.listen_address.unwrap_or(advertised.ip()), advertised.port())
    }

    /// Creates controller 0, and returns the operator's configuration for the whole cluster.
    pub async fn initialize(&self, range: Ipv4Net) -> Result<Config> {
        let mut config =
            self.run_setup_command("init", 0, None, &["--range".into(), range.to_string()]).await?;
        let controllers = 0..self.network.placement.controller_count;
        config.controllers = controllers
            .map(|index| self.network.get_controller_addresses(index).api.to_string())
            .collect();
        Ok(config)
    }

    /// Writes the backup that [`Self::restore_backup`] reads.
    pub async fn write_backup(&self, config: &Config) -> Result<()> {
        let scratch_directory = tempfile::tempdir_in(&self.directory)?;
        let config_path = scratch_directory.path().join("operator.toml");
        config.save(&config_path)?;
        let mut argv = build_argv(["controller", "backup", "--config"])?;
        argv.extend([config_path.into(), self.directory.join(BACKUP_FILE_NAME).into()]);
        run_to_completion(&argv).await.map(drop)
    }

    /// Creates controller 0 from the backup. The operator's configuration stays valid.
    pub async fn restore_backup(&self) -> Result<()> {
        let source = self.directory.join(BACKUP_FILE_NAME).display().to_string();
        self.run_setup_command("restore", 0, None, &[source, "--accept-loss".into()])
            .await
            .map(drop)
    }

    /// Adds `controller` to the running cluster, in place of the member `replaced_id` if given.
    pub async fn join(
        &self,
        controller: usize,
        config: &Config,
        is_voter: bool,
        replaced_id: Option<u64>,
    ) -> Result<()> {
        let mut arguments = Vec::from_iter((!is_voter).then(|| "--non-voting".into()));
        arguments.extend(replaced_id.map(|id| format!("--replace={id}")));
        self.run_setup_command("join", controller, Some(config), &arguments).await.map(drop)
    }

    /// Returns the argv that runs `controller` in the foreground.
    pub fn build_run_argv(&self, controller: usize) -> Result<Argv> {
        let mut argv = build_argv(["controller", "run", "--data-dir"])?;
        argv.push(self.get_data_directory(controller).into());
        Ok(argv)
    }

    /// Runs `init` or `join` on a private copy of `config`, and returns that copy afterwards.
    async fn run_setup_command(
        &self,
        subcommand: &str,
        controller: usize,
        config: Option<&Config>,
        arguments: &[String],
    ) -> Result<Config> {
        let scratch_directory = tempfile::tempdir_in(&self.directory)?;
        let config_path = scratch_directory.path().join("operator.toml");
        config.map(|config| config.save(&config_path)).transpose()?;
        let addresses = self.network.get_controller_addresses(controller);
        let peer_listener =
            if self.has_peer_proxies { addresses.proxied_peers } else { addresses.peers };
        let mut argv = build_argv(["controller", subcommand])?;
        argv.extend(["--data-dir".into(), self.get_data_directory(controller).into()]);
        argv.extend(["--config".into(), config_path.clone().into()]);
        for (name, listener, advertised) in [
            ("node", addresses.nodes, addresses.nodes),
            ("peer", peer_listener, addresses.peers),
            ("api", addresses.api, addresses.api),
        ] {
            argv.push(format!("--{name}-listen={}", self.to_listen_address(listener)).into());
            argv.push(format!("--{name}-address={advertised}").into());
        }
        argv.extend(arguments.iter().map(Into::into));
        run_to_completion(&argv).await?;
        Ok(Config::load(&config_path)?)
    }
}

/// Returns when every member of the cluster is up, caught up and promoted.
pub async fn wait_until_cluster_ready(config_path: &Path) -> Result<()> {
    let mut argv = build_argv(["controller", "status", "--wait", "--config"])?;
    argv.push(config_path.into());
    run_to_completion(&argv).await.map(drop).context("the controllers did not become ready")
}
