//! Takes a connection from TCP to an admitted session: TLS, and then each [`NegotiationStep`].

use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_proto::{AcceptedNode, MAX_NODE_FRAME_BYTES};
use ceview_session::{Negotiation, NegotiationStep};
use tokio::net::TcpStream;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use super::Server;
use super::connection::ConnectionTask;
use crate::mailbox::{Mailbox, UsageSupport};

pub async fn admit_node(
    server: &Server,
    socket: TcpStream,
    permit: OwnedSemaphorePermit,
) -> anyhow::Result<ConnectionTask> {
    socket.set_nodelay(true)?;
    let hello = timeout(Negotiation::HELLO_TIMEOUT, receive_hello(server, socket));
    let (node, negotiation) = hello.await.context("no Hello")??;
    let steps = timeout(Negotiation::TIMEOUT, run_negotiation(server, node, negotiation, permit));
    steps.await.context("admission timed out")?
}

async fn receive_hello(
    server: &Server,
    socket: TcpStream,
) -> anyhow::Result<(AcceptedNode, Negotiation)> {
    let mut node = server.acceptor.accept(socket).await?;
    let hello = receive_message(&mut node).await?;
    let negotiation =
        Negotiation::new(hello, node.identity_key, |it| node.binding.verify_proof(it))?;
    Ok((node, negotiation))
}

async fn receive_message(node: &mut AcceptedNode) -> anyhow::Result<NodeMessage> {
    node.stream.receive().await?.context("the node closed the connection")
}

async fn run_negotiation(
    server: &Server,
    mut node: AcceptedNode,
    mut negotiation: Negotiation,
    permit: OwnedSemaphorePermit,
) -> anyhow::Result<ConnectionTask> {
    // The loopback interface has no queue to overflow.
    let is_paced =
        !node.stream.get_ref().get_ref().0.peer_addr()?.ip().to_canonical().is_loopback();
    let (mailbox, mut permit) = (Arc::new(Mailbox::new(is_paced)), Some(permit));
    let mut step = NegotiationStep::Admit;
    loop {
        step = match step {
            NegotiationStep::Admit => {
                let admission = server.admitter.admit(negotiation.request(), &mailbox).await?;
                // Handshakes then start no faster than nodes are admitted.
                drop(permit.take());
                negotiation.handle_admission(admission, Instant::now())
            }
            NegotiationStep::CatchUp => {
                server.replica.ensure_linearizable().await?;
                NegotiationStep::Admit
            }
            NegotiationStep::Commit(item) => {
                negotiation.handle_commit(server.committer.commit_item(item).await)
            }
            NegotiationStep::Request(message) => {
                node.stream.send(&message).await?;
                let answer = receive_message(&mut node).await?;
                negotiation.handle_message(answer, |it| node.binding.verify_proof(it))?
            }
            NegotiationStep::Reject(rejection) => {
                node.stream.queue(&ControllerMessage::Reject(rejection.clone()));
                node.stream.close().await?;
                return Err(rejection.into());
            }
            NegotiationStep::Accept(connection) => {
                mailbox.set_usage_support(match connection.is_metered() {
                    true => UsageSupport::Metered,
                    false => UsageSupport::Unmetered,
                });
                node.stream.set_max_frame_bytes(MAX_NODE_FRAME_BYTES);
                return Ok(ConnectionTask::new(node, *connection, mailbox));
            }
        };
    }
}
