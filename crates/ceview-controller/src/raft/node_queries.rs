//! Has each controller pass a query to the nodes that it serves. Raft takes no part.

use std::time::Duration;

use ceview_model::diagnostics::DiagnosticResult;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, Stream, StreamExt};

use super::messages::{Request, Response};
use super::replica::Replica;
use crate::node_queries::{DiagnosticRequest, REPORT_TIMEOUT, UsageRequest, UsageResponse};

impl Replica {
    /// Sends `request` to each other member, and yields the responses, also that of `local`, as they
    /// arrive within `timeout`.
    fn ask_members<'a>(
        &'a self,
        request: &'a Request,
        local: impl Future<Output = Response> + Send + 'a,
        timeout: Duration,
    ) -> impl Stream<Item = Response> + 'a {
        let ids = Vec::from_iter(self.get_membership().nodes().map(|(&id, _)| id));
        let others = ids.into_iter().filter(|&id| id != self.id);
        let calls =
            others.map(|id| self.connections.call(id, request, timeout).map(Result::ok).boxed());
        FuturesUnordered::from_iter(calls.chain([local.map(Some).boxed()]))
            .filter_map(std::future::ready)
    }

    /// Has each member query its own nodes, and returns the responses that arrive in time.
    pub(crate) async fn collect_usage(&self, request: UsageRequest) -> Vec<UsageResponse> {
        const TRANSFER_TIMEOUT: Duration = Duration::from_millis(300);
        if request.nodes.is_empty() {
            return Vec::new();
        }
        let message = Request::CollectUsage(Box::new(request.clone()));
        let local = self.machine.get_shared_state().collect_usage(request).map(Response::Usage);
        let responses = self.ask_members(&message, local, REPORT_TIMEOUT + TRANSFER_TIMEOUT);
        let select = |it| if let Response::Usage(response) = it { Some(response) } else { None };
        responses.collect::<Vec<_>>().await.into_iter().filter_map(select).collect()
    }

    /// Returns the node's answer as soon as any member has it, or `None` after `request.timeout`. It
    /// asks every member, because the saved state can lag behind a node that has moved.
    pub(crate) async fn diagnose_node(
        &self,
        request: DiagnosticRequest,
    ) -> Option<DiagnosticResult> {
        let (replica, timeout) = (self.clone(), request.timeout);
        let (sender, receiver) = tokio::sync::oneshot::channel();
        // A cancelled call closes its connection, so the calls outlive the first answer.
        tokio::spawn(async move {
            let (message, mut sender) = (Request::DiagnoseNode(request.clone()), Some(sender));
            let local = replica.machine.get_shared_state().diagnose_node(request);
            // A call that times out discards the idle connections, so the member's timeout ends first.
            let responses =
                replica.ask_members(&message, local.map(Response::Diagnosis), 2 * timeout);
            let mut responses = std::pin::pin!(responses);
            while let Some(response) = responses.next().await {
                if let Response::Diagnosis(Some(result)) = response {
                    sender.take().map(|sender| sender.send(result));
                }
            }
        });
        tokio::time::timeout(timeout, receiver).await.ok()?.ok()
    }
}
