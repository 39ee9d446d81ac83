//! The options that every subcommand accepts, and the API client that they describe.

use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::time::Duration;

use ceview_api::{Client, Config};
use serde::de::DeserializeOwned;

use crate::exit::Failure;
use crate::logging::LogFormat;
use crate::operator::membership_cache::MembershipCache;

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Global options")]
pub struct GlobalOptions {
    /// The operator's configuration file [default: ~/.config/ceview/config.toml]
    #[arg(long, global = true, env = "CEVIEW_CONFIG", value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Print one JSON value
    #[arg(long, global = true)]
    pub json: bool,
    /// How long to keep trying to reach the cluster [default: 30s]
    #[arg(long, global = true, value_parser = ceview_api::parse_duration, value_name = "DURATION")]
    pub timeout: Option<Duration>,
    /// Read from one controller without asking a majority
    #[arg(long, global = true)]
    pub stale: bool,
    /// The format of log records; CEVIEW_LOG sets the level
    #[arg(long, global = true, env = "CEVIEW_LOG_FORMAT", value_enum, default_value_t)]
    pub log_format: LogFormat,
    /// The part of the policy to which the command refers.
    #[arg(skip)]
    pub part: Option<String>,
}

pub fn get_default_config_path() -> Option<PathBuf> {
    std::env::home_dir().map(|home| home.join(".config/ceview/config.toml"))
}

/// Parses the JSON name of an enum variant, in any letter case and with hyphens for underscores.
pub fn parse_keyword<T: DeserializeOwned>(text: &str) -> Result<T, serde_json::Error> {
    serde_json::from_value(text.to_ascii_lowercase().replace('-', "_").into())
}

impl GlobalOptions {
    pub fn get_config_path(&self) -> Result<PathBuf, Failure> {
        let default = get_default_config_path();
        self.config.clone().or(default.filter(|path| path.exists())).ok_or_else(|| {
            Failure::usage("no configuration file").with_help(
                "set CEVIEW_CONFIG or --config to the file that `ceview controller init` wrote",
            )
        })
    }

    pub fn load_config(&self) -> anyhow::Result<Config> {
        let path = self.get_config_path()?;
        let config = Config::load(&path)?;
        if path.metadata().is_ok_and(|it| it.is_file() && it.permissions().mode() & 0o077 != 0) {
            crate::output::warn(&format!(
                "other users can read the token in {path:?}; use mode 0600"
            ));
        }
        Ok(config)
    }

    /// Runs `command` with a client, on a runtime that uses only the current thread.
    pub fn run_with_client<T>(
        &self,
        command: impl AsyncFnOnce(&Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let mut config = self.load_config()?;
        let cache = MembershipCache::load(&self.get_config_path()?, &mut config);
        let client = Client::new(&config)?
            .with_timeout(self.timeout.unwrap_or(Client::DEFAULT_TIMEOUT))
            .with_stale_reads(self.stale)
            .with_part(self.part.clone());
        if let Some(cache) = cache {
            // The directory of the configuration can be read-only.
            client.set_membership_callback(move |membership| _ = cache.save(membership));
        }
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let result = runtime.block_on(command(&client));
        if client.has_saved_write() {
            crate::exit::record_saved_write();
        }
        // Dropping the runtime would wait for a host name lookup that has not returned.
        runtime.shutdown_background();
        result
    }
}
