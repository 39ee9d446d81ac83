//! The new process's side of a reload.

use std::collections::HashMap;
use std::net::UdpSocket;
use std::os::unix::net::{UnixListener, UnixStream};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use tokio::net::TcpListener;

use super::format::{
    FORMAT_VERSION, HostSnapshot, NodeMessage, Offer, ProcessSnapshot, Released, Reply,
};
use super::gate::{self, InputPause};
use super::{Channel, Descriptors, WaiterLink};
use crate::NodeHandle;
use crate::apps::InheritedApps;
use crate::gateway::InheritedGateway;
use crate::host::HostContents;

/// A successor that fails within this time is replaced by the previous program.
const PROBATION_TIME: Duration = Duration::from_secs(1);

/// What a process gets from its predecessor.
pub struct Inheritance {
    pub waiter: WaiterLink,
    pub status_listener: UnixListener,
    pub host: HostContents,
    pub apps: Option<InheritedApps>,
    pub gateway: Option<InheritedGateway>,
    /// Has to last until [`Predecessor::commit`].
    pub pause: InputPause,
}

pub struct InheritedNode {
    pub message: NodeMessage,
    pub socket: UdpSocket,
    pub proxy_listener: Option<TcpListener>,
}

#[derive(Clone)]
pub struct Predecessor(Arc<Channel>);

impl Predecessor {
    pub fn new(socket: UnixStream) -> std::io::Result<Self> {
        Ok(Self(Arc::new(Channel::from_socket(socket)?)))
    }

    /// The predecessor is paused from the middle of this call on.
    pub async fn receive_inheritance(&self) -> anyhow::Result<Inheritance> {
        let Offer { format_version, store_format_version } = self.0.receive_message().await?;
        for (name, running, own) in [
            ("handover", u64::from(format_version), u64::from(FORMAT_VERSION)),
            ("store", store_format_version, crate::store::FORMAT_VERSION),
        ] {
            ensure!(
                running == own,
                "the running agent has {name} format_version={running}, and this program needs \
                 format_version={own}; restart the agent instead"
            );
        }
        let pause = gate::pause_inputs().await;
        self.0.send_message(&Reply::Ready { version: env!("CARGO_PKG_VERSION").into() }).await?;
        self.receive_snapshots(pause).await.context("cannot read the handover")
    }

    async fn receive_snapshots(&self, pause: InputPause) -> anyhow::Result<Inheritance> {
        let (snapshot, mut files): (ProcessSnapshot, _) = self.0.receive_frame().await?;
        let host = self.receive_host(snapshot.host, &mut files).await?;
        let gateway = match snapshot.gateway {
            Some((gateway, host)) => {
                let host = self.receive_host(host, &mut files).await?;
                Some(InheritedGateway::new(gateway, host, &mut files)?)
            }
            None => None,
        };
        Ok(Inheritance {
            waiter: WaiterLink::new(files.take_file(snapshot.waiter)?),
            status_listener: files.take_file(snapshot.status_listener)?,
            apps: snapshot.apps.map(|it| InheritedApps::new(it, &mut files)).transpose()?,
            host,
            gateway,
            pause,
        })
    }

    async fn receive_host(
        &self,
        snapshot: HostSnapshot,
        files: &mut Descriptors,
    ) -> anyhow::Result<HostContents> {
        let HostSnapshot { locked_files, instance, lock_id, stored_names, node_count } = snapshot;
        let mut nodes = HashMap::new();
        for _ in 0..node_count {
            let (message, mut files): (NodeMessage, _) = self.0.receive_frame().await?;
            let socket = files.take_next().context("a node has no socket")?;
            let proxy_listener = files.take_next().map(TcpListener::from_std).transpose()?;
            nodes.insert(
                message.name.clone(),
                Box::new(InheritedNode { message, socket, proxy_listener }),
            );
        }
        let locked_files =
            locked_files.into_iter().map(|it| files.take_file(it)).collect::<Result<_, _>>()?;
        Ok(HostContents { locked_files, instance, lock_id, stored_names, nodes })
    }

    /// Makes this process the node. After an error it must end without any effect.
    pub async fn commit(&self) -> anyhow::Result<()> {
        let result = self.0.send_message(&Reply::Committed).await;
        result.context("the running agent has ended or has cancelled the reload")?;
        gate::IS_COMMITTED.cancel();
        let channel = self.0.clone();
        tokio::spawn(async move {
            // The end of the channel is the end of the predecessor.
            let _ = channel.receive_message::<Released>().await;
            gate::IS_RELEASED.cancel();
        });
        Ok(())
    }

    /// Returns once `node` has run for the time of the probation.
    pub async fn wait_for_probation(node: &NodeHandle) {
        tokio::time::sleep(PROBATION_TIME).await;
        if node.read_node(|_| ()).await.is_none() {
            std::future::pending().await
        }
    }

    /// Tells the predecessor that it need not restart its program.
    pub async fn confirm(self) {
        let _ = self.0.send_message(&Reply::Confirmed).await;
    }

    /// Tells the predecessor that the agent stops on request, which is no failure of the program.
    pub async fn report_stop(self) {
        let _ = self.0.send_message(&Reply::Stopped).await;
    }

    pub async fn report_failure(&self, error: &anyhow::Error) {
        let _ = self.0.send_message(&Reply::Failed(format!("{error:#}"))).await;
    }
}
