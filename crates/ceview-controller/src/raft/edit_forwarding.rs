//! Sends a policy edit to the leader's API (`journal/merged-edits.md`).

use bytes::Bytes;
use openraft::async_runtime::WatchReceiver;

use super::ProposeError;
use super::messages::{Request, Response};
use super::peer_connections::CallError;
use super::replica::{REQUEST_TIMEOUT, Replica};

impl Replica {
    /// Returns the leader's answer to the result of `encode_edit`. That is not called on the leader.
    pub async fn forward_edit(
        &self,
        encode_edit: impl FnOnce() -> Bytes,
    ) -> Result<Bytes, ProposeError> {
        let target = self.raft.get().and_then(|raft| {
            let leader = raft.server_metrics().borrow_watched().current_leader?;
            (leader != self.id && !self.is_detached()).then_some((raft, leader))
        });
        let (raft, leader) =
            target.ok_or_else(|| ProposeError::NotSaved("no other controller leads".into()))?;
        let request = Request::SubmitEdit(encode_edit());
        let cause = tokio::select! {
            biased;
            result = self.connections.call(leader, &request, REQUEST_TIMEOUT) => match result {
                Ok(Response::EditResult(result)) => return Ok(result),
                Err(error @ CallError::NotSent(_)) => return Err(ProposeError::NotSaved(error.to_string())),
                Ok(_) => "the leader's API did not answer".into(),
                Err(error) => error.to_string(),
            },
            () = self.wait_for_loss_of(raft, leader) => {
                self.connections.drop_idle_connections(leader);
                format!("controller {leader}, the leader, was replaced or went silent")
            }
        };
        Err(ProposeError::OutcomeUnknown(cause))
    }
}
