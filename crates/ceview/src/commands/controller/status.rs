//! Shows the controllers, and copies their addresses into the operator's configuration file.

use std::fs::File;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use ceview_api::controllers::{ClusterStatus, Controller};
use ceview_api::{Client, Config};

use crate::exit::Failure;
use crate::operator::format::{format_table, format_timestamp};
use crate::options::GlobalOptions;
use crate::output::{print_result, warn};

const POLL_INTERVAL: Duration = Duration::from_millis(25);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(3);

pub fn show_status(should_wait: bool, options: &GlobalOptions) -> Result<()> {
    let (start, timeout) = (Instant::now(), options.timeout.unwrap_or(Client::DEFAULT_TIMEOUT));
    let mut status = options.run_with_client(async |client| {
        loop {
            let status = client.get_cluster_status().await?;
            if !should_wait || status.is_healthy || start.elapsed() >= timeout {
                return Ok(status);
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    })?;
    if status.latest_state_version < Some(ceview_rollout::FormatVersion::LATEST.0) {
        status.warnings.push(
            "the controller that answered runs an earlier release; upgrade every controller, then run \
             `ceview controller finalize-upgrade`".into(),
        );
    }
    print_result(options.json, &status, render_status)?;
    if should_wait && !status.is_healthy {
        return Err(
            Failure::unknown(format!("the cluster is not healthy after {timeout:?}")).into()
        );
    }
    Ok(())
}

fn render_status(status: &ClusterStatus) -> String {
    let header = ["ID", "ROLE", "TERM", "APPLIED", "NODES", "PEERS", "API"];
    let table = format_table(header, status.controllers.iter().map(render_row));
    let mut text = format!("{}\n", table.trim_end());
    let authority = &status.authority;
    text += &format!(
        "\nauthority: {}, expires {}",
        authority.name,
        format_timestamp(authority.expires_unix_ms)
    );
    if authority.previous_count > 0 {
        text += &format!("; {} earlier not yet retired", authority.previous_count);
    }
    status.warnings.iter().fold(text, |text, warning| text + "\nwarning: " + warning)
}

fn render_row(controller: &Controller) -> [String; 7] {
    let status = controller.status.as_ref();
    [
        controller.id.to_string(),
        controller.role.to_string(),
        status.map_or("-".into(), |status| status.term.to_string()),
        status.map_or("-".into(), |status| status.applied_index.to_string()),
        controller.addresses.node_address.clone(),
        controller.addresses.peer_address.clone(),
        controller.addresses.api_address.clone(),
    ]
}

/// Returns a configuration with the current API addresses and trust anchors, and an empty token.
pub async fn fetch_config(client: &Client) -> Result<Config> {
    let status = client.get_current_cluster_status().await?;
    let anchors: Vec<_> = status
        .trust_anchors
        .iter()
        .map(|anchor| STANDARD.decode(anchor))
        .collect::<Result<_, _>>()?;
    let addresses =
        status.controllers.into_iter().map(|controller| controller.addresses.api_address);
    let mut config = Config::new(addresses.collect(), &anchors, String::new());
    config.membership = status.membership;
    Ok(config)
}

/// Rewrites the operator's file with the current API addresses and trust anchors.
pub async fn refresh_config(client: &Client, options: &GlobalOptions) -> Result<Config> {
    let path = options.get_config_path()?.canonicalize()?;
    // Concurrent joins take turns, so that the last to write has seen every member.
    let directory = File::open(path.parent().unwrap_or(Path::new("/")))?;
    directory.lock()?;
    let mut config = fetch_config(client).await?;
    let old_config = Config::load(&path)?;
    config.token = old_config.token.clone();
    if config != old_config {
        config.save(&path).with_context(|| format!("cannot write {path:?}"))?;
    }
    Ok(config)
}

/// Like [`refresh_config`], after a command that has succeeded whether or not this does.
pub async fn try_refresh_config(client: &Client, options: &GlobalOptions) {
    if let Err(error) = refresh_config(&client.clone().with_timeout(REFRESH_TIMEOUT), options).await
    {
        warn(&format!(
            "run `ceview controller refresh-config`: the configuration file was not updated: {error:#}"
        ));
    }
}
