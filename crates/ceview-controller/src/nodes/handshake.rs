//! Takes a connection from its first byte to an admitted session: TLS, and then each [`NegotiationStep`].

use std::pin::pin;
use std::sync::{Arc, Once};
use std::time::Instant;

use anyhow::{Context, ensure};
use ceview_model::control::{ControllerMessage, NodeMessage, Rejection};
use ceview_proto::{AcceptedNode, MAX_NODE_FRAME_BYTES};
use ceview_rollout::Refusal;
use ceview_session::{
    BatchItem, Health, Mailbox, Negotiation, NegotiationStep, Route, UsageSupport,
};
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{timeout, timeout_at};

use super::Server;
use super::connection::ConnectionTask;
use super::socket::SessionSocket;

/// `handshake_permit` is held until the first decision, `turn` until the admission, and
/// `connection_permit` until the end.
pub async fn serve_node<S: SessionSocket>(
    server: &Server,
    socket: S,
    route: Route,
    (handshake_permit, turn): (impl Send, impl Send),
    connection_permit: Option<OwnedSemaphorePermit>,
) {
    // A future reserves space for each place that an unboxed connection moves through.
    let result = Box::pin(admit_node(server, socket, route, handshake_permit)).await.map(Box::new);
    drop(turn);
    match result {
        Ok(connection) => connection.run(server, connection_permit).await,
        Err(error) => {
            tracing::debug!(address = %route.remote_address, %error, "did not admit a node")
        }
    }
}

async fn admit_node<S: SessionSocket>(
    server: &Server,
    socket: S,
    route: Route,
    permit: impl Send,
) -> anyhow::Result<ConnectionTask<S>> {
    let hello = timeout(Negotiation::HELLO_TIMEOUT, receive_hello(server, socket, route));
    let (node, negotiation) = hello.await.context("no Hello")??;
    let deadline = Mutex::new(Instant::now() + Negotiation::TIMEOUT);
    let mailbox = Arc::new(Mailbox::new(route));
    let mut steps = pin!(run_negotiation(server, node, negotiation, mailbox, permit, &deadline));
    loop {
        let time = *deadline.lock();
        ensure!(Instant::now() < time, "admission timed out");
        if let Ok(result) = timeout_at(time.into(), &mut steps).await {
            return result;
        }
    }
}

/// Commits `item` in its turn. As long as this replica commits, it extends `deadline` and keeps the
/// node from dialing again, so that overload costs no handshake twice (R31).
async fn commit_in_turn<S: SessionSocket>(
    server: &Server,
    node: &mut AcceptedNode<S>,
    item: BatchItem,
    deadline: &Mutex<Instant>,
) -> anyhow::Result<Result<(), Refusal>> {
    let mut commit = pin!(async {
        // A flood of enrollments must not delay the return of an enrolled node.
        let permits = &server.commit_permits[usize::from(matches!(item, BatchItem::Enrollment(_)))];
        let _permit = permits.acquire().await;
        server.committer.commit_item(item).await
    });
    loop {
        if let Ok(outcome) = timeout(Negotiation::PROGRESS_INTERVAL, &mut commit).await {
            return Ok(outcome);
        }
        if server.committer.get_health() != Health::Stalled && !server.replica.is_detached() {
            node.stream.send(&ControllerMessage::Queued).await?;
            *deadline.lock() = Instant::now() + Negotiation::TIMEOUT;
        }
    }
}

async fn receive_hello<S: SessionSocket>(
    server: &Server,
    socket: S,
    route: Route,
) -> anyhow::Result<(AcceptedNode<S>, Negotiation)> {
    let mut node = server.acceptor.accept(socket).await?;
    let hello = receive_message(&mut node).await?;
    let negotiation =
        Negotiation::new(hello, node.identity_key, route, |it| node.binding.verify_proof(it))?;
    Ok((node, negotiation))
}

async fn receive_message<S: SessionSocket>(
    node: &mut AcceptedNode<S>,
) -> anyhow::Result<NodeMessage> {
    node.stream.receive().await?.context("the node closed the connection")
}

async fn run_negotiation<S: SessionSocket>(
    server: &Server,
    mut node: AcceptedNode<S>,
    mut negotiation: Negotiation,
    mailbox: Arc<Mailbox>,
    permit: impl Send,
    deadline: &Mutex<Instant>,
) -> anyhow::Result<ConnectionTask<S>> {
    let mut permit = Some(permit);
    let membership = negotiation.request().get_membership();
    let mut step = match server.replica.is_history_ambiguous(membership).await {
        true => NegotiationStep::Reject(Rejection::Unavailable),
        false => NegotiationStep::Admit,
    };
    let missing = match membership {
        Some(stamp) if server.replica.must_refuse_client(&stamp, true).await => Some(stamp),
        _ => None,
    };
    loop {
        step = match step {
            NegotiationStep::Admit if missing.is_some_and(|stamp| stamp.cluster_id.is_some()) => {
                NegotiationStep::Reject(Rejection::Unavailable)
            }
            // A token names no cluster. One that this replica knows is no newer than its log, and
            // after a restore an unknown one is probably from the lost history.
            NegotiationStep::Reject(Rejection::Enrollment(_))
                if missing.is_some() && server.state.get_epoch() == 0 =>
            {
                NegotiationStep::Reject(Rejection::Unavailable)
            }
            NegotiationStep::Admit => {
                let admission = server.admitter.admit(negotiation.request(), &mailbox).await?;
                // Handshakes then start no faster than admissions are decided.
                drop(permit.take());
                negotiation.handle_admission(admission, Instant::now())
            }
            // The node should try another controller, and not wait for this one's next leader.
            NegotiationStep::CatchUp if server.replica.is_detached() => {
                NegotiationStep::Reject(Rejection::Unavailable)
            }
            NegotiationStep::CatchUp => {
                server.replica.ensure_linearizable().await?;
                NegotiationStep::Admit
            }
            NegotiationStep::Commit(item) => {
                negotiation.handle_commit(commit_in_turn(server, &mut node, item, deadline).await?)
            }
            NegotiationStep::Request(message) => {
                node.stream.send(&message).await?;
                let answer = receive_message(&mut node).await?;
                negotiation.handle_message(answer, |it| node.binding.verify_proof(it))?
            }
            NegotiationStep::Reject(rejection) => {
                log_later_epoch(negotiation.request().get_epoch(), server.state.get_epoch());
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

/// Logs once for each process, because the client has not been authorized.
fn log_later_epoch(node_epoch: u64, own_epoch: u64) {
    static WARNING: Once = Once::new();
    if node_epoch > own_epoch {
        WARNING.call_once(|| {
            tracing::warn!(node_epoch, own_epoch, "refused a node that follows another restore")
        });
    }
}
