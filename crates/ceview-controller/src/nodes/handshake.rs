//! Takes a connection from TCP to an admitted session: TLS, `Hello`, and any enrollment or resync.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use ceview_model::control::{ControllerMessage, Hello, NodeMessage, Rejection};
use ceview_proto::{AcceptedNode, MAX_NODE_FRAME_BYTES};
use ceview_rollout::{Admission, AdmissionRequest};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use super::Server;
use super::connection::Connection;
use crate::mailbox::Mailbox;

/// Limits how long a client that has proven nothing holds a handshake permit.
const HELLO_TIMEOUT: Duration = Duration::from_secs(5);
const ADMISSION_TIMEOUT: Duration = Duration::from_secs(15);
/// An enrollment or a resync takes two rounds, and catching up takes one more.
const MAX_ROUND_COUNT: usize = 5;

pub async fn admit(
    server: &Arc<Server>,
    socket: TcpStream,
    permit: OwnedSemaphorePermit,
) -> anyhow::Result<Connection> {
    socket.set_nodelay(true)?;
    let (node, hello) =
        timeout(HELLO_TIMEOUT, receive_hello(server, socket)).await.context("no Hello")??;
    timeout(ADMISSION_TIMEOUT, negotiate(server, node, hello, permit))
        .await
        .context("admission timed out")?
}

async fn receive_hello(
    server: &Server,
    socket: TcpStream,
) -> anyhow::Result<(AcceptedNode, Hello)> {
    let mut node = server.acceptor.accept(socket).await?;
    let Some(NodeMessage::Hello(hello)) = node.stream.receive().await? else {
        bail!("the first message is not Hello");
    };
    let proof_count = hello.proofs.len();
    ensure!(proof_count <= Hello::MAX_PROOF_COUNT, "Hello has proof_count={proof_count}");
    ensure!(
        hello.proofs.iter().all(|proof| node.binding.verify_proof(proof)),
        "invalid identity proof"
    );
    Ok((node, *hello))
}

async fn negotiate(
    server: &Arc<Server>,
    mut node: AcceptedNode,
    hello: Hello,
    permit: OwnedSemaphorePermit,
) -> anyhow::Result<Connection> {
    let mut permit = Some(permit);
    let heartbeat_timeout = hello.heartbeat_timeout.min(Hello::MAX_HEARTBEAT_TIMEOUT);
    let mut request = AdmissionRequest::new(hello, node.identity_key);
    let mailbox = Arc::new(Mailbox::default());
    let mut is_up_to_date = false;
    let mut rejection = Rejection::Unavailable;
    for _ in 0..MAX_ROUND_COUNT {
        let admission = server.admitter.admit(&request, &mailbox).await?;
        // Held until the first decision, so that handshakes start no faster than nodes are admitted.
        drop(permit.take());
        match admission {
            Admission::Accept(session, output) => {
                node.stream.set_max_frame_bytes(MAX_NODE_FRAME_BYTES);
                return Ok(Connection::new(node, session, output, mailbox, heartbeat_timeout));
            }
            // A lagging replica must not tell a node that it is unknown or cut off.
            Admission::Reject(_) | Admission::Resync { .. } if !is_up_to_date => {
                server.replica.ensure_linearizable().await?;
                is_up_to_date = true;
            }
            Admission::Reject(reason) => {
                rejection = reason;
                break;
            }
            Admission::Enroll(enrollment) => {
                if let Err(refusal) = server.batcher.enroll(enrollment).await {
                    rejection = refusal.into();
                    break;
                }
            }
            Admission::Resync { node_id, incarnation, message } => {
                node.stream.send(&message).await?;
                let Some(NodeMessage::Resync(offer)) = node.stream.receive().await? else {
                    bail!("node_id={node_id} did not answer ResyncRequired");
                };
                let is_proven =
                    offer.as_ref().is_none_or(|offer| node.binding.verify_proof(&offer.identity));
                ensure!(is_proven, "invalid identity proof");
                server
                    .batcher
                    .report(node_id, request.handle_resync(incarnation, offer.as_deref()))
                    .await;
                server.batcher.flush().await;
            }
        }
    }
    node.stream.queue(&ControllerMessage::Reject(rejection.clone()));
    node.stream.close().await?;
    Err(rejection.into())
}
