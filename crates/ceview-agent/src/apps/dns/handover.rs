//! Passes the DNS queries of a reloaded process to its successor, which has the node (R40).

use std::net::SocketAddr;
use std::sync::Arc;

use foldhash::HashMap;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{mpsc, oneshot};

use super::{Server, Transport};
use crate::reload::Channel;

/// To the successor. It and [`Response`] are a part of the handover format.
#[derive(Serialize, Deserialize)]
struct Request {
    request_id: u64,
    query: Vec<u8>,
    client: SocketAddr,
    is_tcp: bool,
}

#[derive(Serialize, Deserialize)]
struct Response {
    request_id: u64,
    response: Option<Vec<u8>>,
}

type QueuedQuery = (Vec<u8>, SocketAddr, Transport, oneshot::Sender<Option<Vec<u8>>>);

/// The pending queries bound its length.
pub(super) struct SuccessorQueue(mpsc::UnboundedSender<QueuedQuery>);

impl SuccessorQueue {
    pub async fn answer_query(
        &self,
        query: &[u8],
        client: SocketAddr,
        transport: Transport,
    ) -> Option<Vec<u8>> {
        let (reply, response) = oneshot::channel();
        self.0.send((query.to_vec(), client, transport, reply)).ok()?;
        response.await.ok()?
    }
}

/// The link from the DNS server of this process to that of its successor.
pub(crate) struct DnsLink {
    pub(in crate::apps) server: Arc<Server>,
    pub(in crate::apps) channel: Channel,
}

impl DnsLink {
    /// Redirects the pending and all later queries, so call it before the node retires. The future
    /// carries them until `is_drained` is ready and none is pending, or until the successor ends.
    pub fn forward_queries(self, is_drained: impl Future<Output = ()>) -> impl Future<Output = ()> {
        let (Self { server, channel }, (sender, mut queue)) = (self, mpsc::unbounded_channel());
        let _ = server.successor.set(SuccessorQueue(sender));
        async move {
            let replies = Mutex::new(HashMap::default());
            let send = async {
                for request_id in 0.. {
                    let (query, client, transport, reply) = queue.recv().await?;
                    replies.lock().insert(request_id, reply);
                    let is_tcp = transport == Transport::Tcp;
                    channel
                        .send_message(&Request { request_id, query, client, is_tcp })
                        .await
                        .ok()?;
                }
                Some(())
            };
            let receive = async {
                while let Ok(Response { request_id, response }) = channel.receive_message().await {
                    replies.lock().remove(&request_id).map(|reply| reply.send(response));
                }
            };
            let wait_for_responses = async {
                is_drained.await;
                server.pending_queries.close();
                server.pending_queries.wait().await;
            };
            tokio::select! {
                _ = send => {}
                () = receive => {}
                () = wait_for_responses => {}
            }
        }
    }
}

/// Answers the queries of the previous process, until it closes `channel`.
pub(in crate::apps) async fn serve_predecessor(server: Arc<Server>, channel: Channel) {
    let (server, channel, mut answers) = (&server, &channel, FuturesUnordered::new());
    let answer_request = |Request { request_id, query, client, is_tcp }| {
        let token = server.pending_queries.token();
        async move {
            let transport = if is_tcp { Transport::Tcp } else { Transport::Udp };
            let response = server.answer_query(&query, client, transport).await;
            (Response { request_id, response }, token)
        }
    };
    loop {
        let mut receive = std::pin::pin!(channel.receive_message());
        let request = loop {
            tokio::select! {
                request = &mut receive => break request,
                Some((response, _token)) = answers.next() => {
                    let _ = channel.send_message(&response).await;
                }
            }
        };
        let Ok(request) = request else { return };
        answers.push(answer_request(request));
    }
}
