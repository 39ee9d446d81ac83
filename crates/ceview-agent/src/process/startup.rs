//! Starts the nodes and the services of a process, from the disk or from a predecessor.

use anyhow::{Context, ensure};
use futures::future::try_join_all;
use tokio::runtime::Handle;

use super::AgentOptions;
use crate::apps::tun::{BootRecord, former_interface};
use crate::apps::{self, Apps, InheritedApps};
use crate::enrollment::{TokenFile, load_cluster_versions, select_stored_nodes};
use crate::gateway::{Gateway, GatewayResources, InheritedGateway};
use crate::local::Server;
use crate::readiness::{notify_ready, notify_when_bindable};
use crate::reload::{Inheritance, Predecessor, WaiterLink};
use crate::token_trust::trust_new_token;
use crate::{Host, NodeHandle};

pub(super) struct Agent {
    pub host: Host,
    pub server: Server,
    pub nodes: Vec<NodeHandle>,
    /// Present if there is exactly one node.
    pub apps: Option<Apps>,
    pub gateway: Option<Gateway>,
}

pub(super) fn enable_bypass(options: &AgentOptions) -> anyhow::Result<()> {
    let Some(name) = &options.apps.tun else { return Ok(()) };
    apps::tun::bypass::enable_bypass(name, &options.data_directory, &options.apps.dns_upstream)
        .with_context(|| format!("cannot create --tun {name:?}, which needs CAP_NET_ADMIN"))
}

impl Agent {
    pub async fn start(mut options: AgentOptions, host: Host) -> anyhow::Result<Self> {
        let server = Server::bind(&host)?;
        // A node that has a boot record filters the old mesh, which a refusal would leave open.
        if let Some((name, legacy_name)) =
            options.apps.tun.as_ref().zip(options.apps.legacy_interface.as_ref())
            && matches!(BootRecord::new(&options.data_directory).read_name(), Ok(None))
        {
            apps::tun::check_host_firewall(name, legacy_name)?;
        }
        select_stored_nodes(&host, &mut options.nodes)?;
        let token_file = TokenFile::new(&options.data_directory);
        let file_token = token_file.read_token()?;
        for config in options.nodes.iter_mut().filter(|config| config.token.is_none()) {
            config.token = file_token.clone();
        }
        // All nodes have the same token.
        let token = options.nodes.first().and_then(|config| config.token.as_deref());
        let trust_result = trust_new_token(&host, token).await;
        if let Err(error) = &trust_result {
            tracing::warn!(
                "cannot store the token's trust anchors; the next start tries again: {error:#}"
            );
        }
        // That start needs the file, and a node that starts offline could let this one delete it.
        let file_token = file_token.filter(|_| trust_result.is_ok());
        let versions = match file_token {
            Some(_) => load_cluster_versions(&host, &options.nodes).await?,
            None => Vec::new(),
        };
        let gateway = open_gateway(&options, None)?;
        let nodes = start_nodes(&mut options, &host).await?;
        if let Some(token) = file_token {
            tokio::spawn(token_file.delete_after_enrollment(
                token,
                host.clone(),
                nodes.clone(),
                versions,
            ));
        }
        let apps = start_apps(&nodes, &options, None).await?;
        match nodes.as_slice() {
            [node] if options.apps.tun.is_some() => {
                drop(tokio::spawn(notify_when_bindable(node.clone())))
            }
            _ => notify_ready(),
        }
        let gateway = gateway.map(|it| it.start_gateway(nodes[0].clone())).transpose()?;
        Ok(Self { host, server, nodes, apps, gateway })
    }

    /// Continues the nodes of `predecessor`. It sets `waiter` once that process can no longer resume.
    pub async fn take_over(
        mut options: AgentOptions,
        job_runtime: Option<&Handle>,
        predecessor: &Predecessor,
        waiter: &mut Option<WaiterLink>,
    ) -> anyhow::Result<Self> {
        enable_bypass(&options)?;
        let Inheritance { waiter: link, status_listener, host, apps, gateway, pause } =
            predecessor.receive_inheritance().await?;
        let names = std::collections::BTreeSet::from_iter(host.nodes.keys().cloned());
        let host = Host::open_inherited(&options.data_directory, job_runtime, host)?;
        let server = Server::from_listener(&host, status_listener)?;
        select_stored_nodes(&host, &mut options.nodes)?;
        ensure!(
            names == options.nodes.iter().map(|it| it.name.clone()).collect()
                && gateway.is_some() == options.gateway.is_enabled(),
            "the handover has other nodes than the command line"
        );
        let gateway = open_gateway(&options, gateway)?;
        let nodes = start_nodes(&mut options, &host).await?;
        let apps = start_apps(&nodes, &options, apps).await?;

        predecessor.commit().await?;
        *waiter = Some(link);
        server.set_file_owned(true);
        let gateway = gateway.map(|it| it.start_gateway(nodes[0].clone())).transpose()?;
        if let Some(gateway) = &gateway {
            gateway.wait_for_inherited_devices().await;
        }
        drop(pause);
        Ok(Self { host, server, nodes, apps, gateway })
    }
}

fn open_gateway(
    options: &AgentOptions,
    inherited: Option<InheritedGateway>,
) -> anyhow::Result<Option<GatewayResources>> {
    let AgentOptions { gateway, apps, data_directory, nodes, .. } = options;
    (nodes.first().filter(|_| gateway.is_enabled()))
        .map(|config| GatewayResources::open(gateway, apps, data_directory, config, inherited))
        .transpose()
}

/// Takes the `nodes` of `options`.
async fn start_nodes(options: &mut AgentOptions, host: &Host) -> anyhow::Result<Vec<NodeHandle>> {
    let mut has_former_interface = false;
    if let [config] = options.nodes.as_mut_slice() {
        config.awaits_interface = options.apps.tun.is_some();
        config.has_legacy_interface = options.apps.legacy_interface.is_some();
        if !config.awaits_interface {
            config.former_exclusions = former_interface::list_former_exclusions();
            has_former_interface = !config.former_exclusions.is_empty();
        }
    }
    let nodes = try_join_all(options.nodes.drain(..).map(|config| host.start_node(config))).await?;
    if has_former_interface {
        tokio::spawn(former_interface::watch_former_exclusions(nodes[0].clone()));
    }
    Ok(nodes)
}

async fn start_apps(
    nodes: &[NodeHandle],
    options: &AgentOptions,
    inherited: Option<InheritedApps>,
) -> anyhow::Result<Option<Apps>> {
    let [node] = nodes else { return Ok(None) };
    let apps =
        Apps::start(node, &options.apps, Some(BootRecord::new(&options.data_directory)), inherited)
            .await?;
    node.set_listeners_bound().await;
    Ok(Some(apps))
}
