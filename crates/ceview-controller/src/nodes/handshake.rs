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
use super::replays::ReplayPermit;
use super::socket::SessionSocket;

/// The first of `permits` is held until the first decision, the second until the admission or the wait for a
/// replay, and `connection_permit` until the end.
pub async fn serve_node<S: SessionSocket>(
    server: &Server,
    socket: S,
    route: Route,
    permits: (impl Send, impl Send),
    connection_permit: Option<OwnedSemaphorePermit>,
) {
    // A future reserves space for each place that an unboxed connection moves through.
    let result = Box::pin(admit_node(server, socket, route, permits)).await.map(Box::new);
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
    permits: (impl Send, impl Send),
) -> anyhow::Result<ConnectionTask<S>> {
    let hello = timeout(Negotiation::HELLO_TIMEOUT, receive_hello(server, socket, route));
    let (node, negotiation) = hello.await.context("no Hello")??;
    let deadline = Mutex::new(Instant::now() + Negotiation::TIMEOUT);
    let mailbox = Arc::new(Mailbox::new(route));
    let mut steps = pin!(run_negotiation(server, node, negotiation, mailbox, permits, &deadline));
    loop {
        let time = *deadline.lock();
        ensure!(Instant::now() < time, "admission timed out");
        if let Ok(result) = timeout_at(time.into(), &mut steps).await {
            return result;
        }
    }
}

/// Waits for `step`. As long as this replica commits, it extends `deadline` and keeps the node from
/// dialing again, so that overload costs no handshake twice (R31).
async fn wait_in_queue<S: SessionSocket, T>(
    server: &Server,
    node: &mut AcceptedNode<S>,
    deadline: &Mutex<Instant>,
    step: impl Future<Output = T>,
) -> anyhow::Result<T> {
    let mut step = pin!(step);
    loop {
        if let Ok(outcome) = timeout(Negotiation::PROGRESS_INTERVAL, &mut step).await {
            return Ok(outcome);
        }
        if server.committer.get_health() != Health::Stalled && !server.replica.is_detached() {
            announce_progress(node, deadline).await?;
        }
    }
}

async fn announce_progress<S: SessionSocket>(
    node: &mut AcceptedNode<S>,
    deadline: &Mutex<Instant>,
) -> anyhow::Result<()> {
    node.stream.send(&ControllerMessage::Queued).await?;
    *deadline.lock() = Instant::now() + Negotiation::TIMEOUT;
    Ok(())
}

async fn commit_in_turn(server: &Server, item: BatchItem) -> Result<(), Refusal> {
    // A flood of enrollments must not delay the return of an enrolled node.
    let permits = &server.commit_permits[usize::from(matches!(item, BatchItem::Enrollment(_)))];
    let _permit = permits.acquire().await;
    server.committer.commit_item(item).await
}

/// Waits for a permit, unless the negotiation has one, and prepares the replay on the state of then.
async fn prepare_replay(
    server: &Server,
    mut negotiation: Negotiation,
    permit: Option<ReplayPermit>,
) -> anyhow::Result<(Negotiation, ReplayPermit)> {
    let permit = match permit {
        Some(permit) => permit,
        None => server.replays.acquire_permit().await,
    };
    let (state, replica_id) = (server.state.clone(), server.replica_id);
    let prepare = move |cache: &_| {
        negotiation.prepare_replay(&state.clone_mesh(), replica_id, cache);
        negotiation
    };
    permit.run_job(prepare).await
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
    (permit, turn): (impl Send, impl Send),
    deadline: &Mutex<Instant>,
) -> anyhow::Result<ConnectionTask<S>> {
    let (mut permit, mut turn, mut replay_permit) = (Some(permit), Some(turn), None);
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
                let commit = commit_in_turn(server, item);
                negotiation.handle_commit(wait_in_queue(server, &mut node, deadline, commit).await?)
            }
            NegotiationStep::PrepareReplay => {
                drop(turn.take());
                let prepare = prepare_replay(server, negotiation, replay_permit.take());
                let prepared = wait_in_queue(server, &mut node, deadline, prepare).await??;
                (negotiation, replay_permit) = (prepared.0, Some(prepared.1));
                announce_progress(&mut node, deadline).await?;
                NegotiationStep::Admit
            }
            NegotiationStep::Request(message) => {
                // No other replay may wait for this node's answer.
                drop(replay_permit.take());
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
            NegotiationStep::Accept(mut connection) => {
                if let Some(permit) = replay_permit {
                    let chunks = server.chunks.clone();
                    let split = permit.run_job(move |_| {
                        connection.split_messages(&chunks);
                        connection
                    });
                    connection = wait_in_queue(server, &mut node, deadline, split).await??.0;
                }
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
