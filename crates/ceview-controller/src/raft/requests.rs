//! Sends proposals, reads and administrative requests to the leader, across failovers.

use std::sync::atomic::Ordering;
use std::time::Duration;

use ceview_api::controllers::{JoinRequest, RotateAuthorityRequest};
use ceview_model::encoding::Encoding;
use ceview_rollout::{Command, FormatVersion, Refusal, Reply};
use openraft::async_runtime::WatchReceiver;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;

use super::messages::{
    AdminError, LeaderRequest, LeaderResponse, MAX_COMMAND_BYTES, Request, Response,
};
use super::peer_connections::CallError;
use super::planning::check_addresses_unused;
use super::replica::{REQUEST_TIMEOUT, Raft, Replica, get_leader_silence, wait_for_other_leader};
use super::types::{ControllerId, Member, encode_command};

/// How long a request is repeated while there is no working leader.
const LEADER_WAIT: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProposeError {
    /// The command is in no log, and never will be.
    #[error("not saved: {0}")]
    NotSaved(String),
    /// The command may have been committed, or may still be.
    #[error("the outcome is unknown: {0}")]
    OutcomeUnknown(String),
}

/// This replica cannot confirm that its state is current.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct Unavailable(pub String);

impl Replica {
    /// Commits `command` through the leader, and returns once this replica has applied it.
    ///
    /// Every command but `Enroll` is repeated across a failover, and can then be applied twice. If a
    /// repetition is refused, the outcome is unknown: the first copy can still commit.
    pub async fn propose(&self, command: Command) -> Result<Reply, ProposeError> {
        let is_repeatable = !matches!(command, Command::Enroll(_));
        let bytes = match encode_command(command, self.get_format_version()) {
            Ok(bytes) => bytes,
            Err(refusal) => return Ok(Reply::Operated(Err(refusal))),
        };
        if bytes.len() > MAX_COMMAND_BYTES {
            let message = format!(
                "the command has {} bytes, and the limit is {MAX_COMMAND_BYTES}",
                bytes.len()
            );
            return Err(ProposeError::NotSaved(message));
        }
        match self.submit(LeaderRequest::Propose(bytes), is_repeatable).await {
            Ok(response) => Ok(response.reply.unwrap_or(Reply::Applied)),
            Err(AdminError::OutcomeUnknown(cause)) => Err(ProposeError::OutcomeUnknown(cause)),
            Err(error) => Err(ProposeError::NotSaved(error.to_string())),
        }
    }

    /// Returns once this replica has applied everything that was committed before the call.
    ///
    /// Concurrent calls share requests, so a storm of reads costs the leader one at a time.
    pub async fn ensure_linearizable(&self) -> Result<(), Unavailable> {
        let to_unavailable = |error| match error {
            AdminError::OutcomeUnknown(cause) => Unavailable(cause),
            error => Unavailable(error.to_string()),
        };
        let first_later_number = self.started_read_count.load(Ordering::SeqCst) + 1;
        let mut last_read = self.last_read.lock().await;
        if last_read.0 < first_later_number {
            let number = self.started_read_count.fetch_add(1, Ordering::SeqCst) + 1;
            let replica = self.clone();
            let request = async move {
                replica.repeat_until_executed(LeaderRequest::GetReadIndex, true).await
            };
            let result = self.run_on_raft_runtime(request).await;
            *last_read = (number, result.map(|response| response.log_id));
        }
        let log_id = last_read.1.clone().map_err(to_unavailable)?;
        // The next request to the leader must not wait while this replica applies a backlog.
        drop(last_read);
        self.wait_until_applied(log_id).await.map_err(to_unavailable)
    }

    /// Returns whether the leader hears from a majority within `limit`. That waits for no disk.
    pub(super) async fn confirm_majority(&self, limit: Duration) -> bool {
        let replica = self.clone();
        let request =
            async move { replica.repeat_until_executed(LeaderRequest::GetReadIndex, true).await };
        timeout(limit, self.run_on_raft_runtime(request)).await.is_ok_and(|it| it.is_ok())
    }

    /// Returns a snapshot of everything that was committed before the call. It holds the
    /// certificate authority's private key.
    pub async fn create_backup(&self) -> Result<Vec<u8>, Unavailable> {
        self.ensure_linearizable().await?;
        self.machine.encode_state().await.map_err(|error| Unavailable(error.to_string()))
    }

    /// Returns the newest authority that this replica has applied, and each member's API address.
    pub fn get_authority(&self) -> (ceview_proto::CertificateAuthority, Vec<String>) {
        let cluster = self.machine.read_cluster();
        let addresses = cluster.membership.nodes().map(|(_, it)| it.addresses.api_address.clone());
        (cluster.authority.clone(), addresses.collect())
    }

    /// Returns a keyed hash of `input`, which is the same on replicas that have the same authority.
    pub fn derive_secret(&self, input: &[u8]) -> [u8; 32] {
        let authority = Encoding::V2.encode(&self.machine.read_cluster().authority);
        blake3::keyed_hash(&blake3::derive_key("ceview token secret", &authority), input).into()
    }

    /// Refuses a client that cannot read the mesh state. `None` stands for release 0.3.0.
    pub fn check_mesh_version(&self, max_mesh_version: Option<u32>) -> Result<(), Refusal> {
        let (version, max_version) =
            (self.get_format_version(), max_mesh_version.map_or(FormatVersion(4), FormatVersion));
        if max_version < version {
            let message = format!(
                "the mesh state has version {version}, and the requesting release reads only up to \
                 max_mesh_version={max_version}"
            );
            let help = "upgrade `ceview` on this machine, and repeat the command";
            return Err(Refusal::conflict(message).with_help(help));
        }
        Ok(())
    }

    /// Adds a learner under a new ID. The leader promotes a voting one once it has caught up.
    /// The caller validates the addresses.
    pub async fn add_controller(&self, request: JoinRequest) -> Result<ControllerId, AdminError> {
        let JoinRequest { addresses, is_voting, join_key, max_mesh_version, accepts_old_images } =
            request;
        self.check_mesh_version(max_mesh_version)?;
        let member = Member { addresses, is_voting, join_key };
        let request = match accepts_old_images {
            true => LeaderRequest::AddControllerAcceptingImages(member),
            false => LeaderRequest::AddController(member),
        };
        self.submit(request, true).await?;
        let cluster = self.machine.read_cluster();
        let member = cluster.membership.nodes().find(|(_, member)| member.join_key == join_key);
        Ok(*member.ok_or_else(|| Refusal::conflict("the new controller was removed again"))?.0)
    }

    /// Refuses the removal if the applied state would refuse the join of `replacement` after it.
    pub async fn remove_controller(
        &self,
        id: ControllerId,
        replacement: Option<JoinRequest>,
    ) -> Result<(), AdminError> {
        if let Some(request) = replacement {
            self.check_mesh_version(request.max_mesh_version)?;
            check_addresses_unused(&self.machine.read_cluster(), id, &request.addresses)?;
            if request.is_voting {
                self.check_growth_after_removal(id, request.accepts_old_images).await?;
            }
        }
        self.submit(LeaderRequest::RemoveController(id), true).await.map(drop)
    }

    pub async fn transfer_leadership(&self, id: ControllerId) -> Result<(), AdminError> {
        self.submit(LeaderRequest::TransferLeadership(id), true).await.map(drop)
    }

    /// Replaces the certificate authority, and with it every controller's certificates.
    pub async fn rotate_authority(
        &self,
        request: RotateAuthorityRequest,
    ) -> Result<(), AdminError> {
        self.submit(LeaderRequest::RotateAuthority(request), true).await.map(drop)
    }

    /// Stops trusting the authorities before the current one.
    pub async fn retire_authorities(&self) -> Result<(), AdminError> {
        self.submit(LeaderRequest::RetireAuthorities, true).await.map(drop)
    }

    /// Has the leader execute `request`, and waits until its entry is applied here.
    pub(super) async fn submit(
        &self,
        request: LeaderRequest,
        is_repeatable: bool,
    ) -> Result<LeaderResponse, AdminError> {
        let replica = self.clone();
        self.run_on_raft_runtime(async move {
            let response = replica.repeat_until_executed(request, is_repeatable).await?;
            replica.wait_until_applied(response.log_id).await?;
            Ok(response)
        })
        .await
    }

    async fn run_on_raft_runtime(
        &self,
        request: impl Future<Output = Result<LeaderResponse, AdminError>> + Send + 'static,
    ) -> Result<LeaderResponse, AdminError> {
        let result = AbortOnDropHandle::new(self.runtime.spawn(request)).await;
        result.unwrap_or_else(|_| {
            Err(AdminError::OutcomeUnknown("the controller is stopping".into()))
        })
    }

    async fn repeat_until_executed(
        &self,
        request: LeaderRequest,
        is_repeatable: bool,
    ) -> Result<LeaderResponse, AdminError> {
        let deadline = Instant::now() + LEADER_WAIT;
        let Ok(raft) = timeout_at(deadline, self.raft.wait()).await else {
            return Err(AdminError::NotSaved(self.get_status().blocked_reason.unwrap_or_default()));
        };
        repeat_attempts(|| self.send_to_leader(raft, request.clone()), is_repeatable, deadline)
            .await
    }

    async fn send_to_leader(
        &self,
        raft: &Raft,
        request: LeaderRequest,
    ) -> Result<LeaderResponse, AdminError> {
        let leader = raft.server_metrics().borrow_watched().current_leader;
        let leader =
            leader.ok_or_else(|| AdminError::NotSaved("the controllers have no leader".into()))?;
        if leader == self.id {
            let result = timeout(REQUEST_TIMEOUT, self.execute_as_leader(request)).await;
            return result.unwrap_or_else(|_| {
                Err(AdminError::OutcomeUnknown("no majority answered".into()))
            });
        }
        let request = Request::Leader(request);
        let result = tokio::select! {
            biased;
            result = self.connections.call(leader, &request, REQUEST_TIMEOUT) => result,
            // A leader that went silent never answers, and never closes the connection.
            () = self.wait_for_loss_of(raft, leader) => {
                self.connections.drop_idle_connections(leader);
                return Err(AdminError::OutcomeUnknown(format!("controller {leader}, the leader, was replaced or went silent")));
            }
        };
        match result {
            Ok(Response::Leader(result)) => result,
            Ok(_) => Err(AdminError::OutcomeUnknown("unexpected response from the leader".into())),
            Err(error @ CallError::NotSent(_)) => Err(AdminError::NotSaved(error.to_string())),
            Err(error @ CallError::NoResponse(_)) => {
                Err(AdminError::OutcomeUnknown(error.to_string()))
            }
        }
    }

    pub(super) async fn wait_for_loss_of(&self, raft: &Raft, leader: ControllerId) {
        let limit = 2 * self.options.election_timeout;
        while timeout(limit, wait_for_other_leader(raft, leader)).await.is_err()
            && get_leader_silence(raft) < limit
        {}
        // A leader that handed over may have committed the request, and be about to say so.
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

async fn repeat_attempts<Attempt: Future<Output = Result<LeaderResponse, AdminError>>>(
    mut send: impl FnMut() -> Attempt,
    is_repeatable: bool,
    deadline: Instant,
) -> Result<LeaderResponse, AdminError> {
    let mut may_be_saved = false;
    loop {
        let cause = match send().await {
            Err(AdminError::NotSaved(cause)) => cause,
            Err(AdminError::OutcomeUnknown(cause)) if is_repeatable => {
                may_be_saved = true;
                cause
            }
            Ok(LeaderResponse { reply: Some(Reply::Operated(Err(refusal))), .. })
            | Err(AdminError::Refused(refusal))
                if may_be_saved =>
            {
                let cause =
                    format!("an attempt had no answer, and the next was refused: {refusal}");
                return Err(AdminError::OutcomeUnknown(cause));
            }
            result => return result,
        };
        if Instant::now() >= deadline {
            return Err(if may_be_saved {
                AdminError::OutcomeUnknown(cause)
            } else {
                AdminError::NotSaved(cause)
            });
        }
        tokio::time::sleep(RETRY_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_refused_membership_change_is_not_final_after_an_attempt_without_an_answer() {
        let errors = [AdminError::OutcomeUnknown("timeout".into()), Refusal::conflict("no").into()];
        let mut results = errors.into_iter().map(Err);
        let send = || std::future::ready(results.next().unwrap());
        let result = repeat_attempts(send, true, Instant::now() + LEADER_WAIT).await;
        assert!(matches!(result, Err(AdminError::OutcomeUnknown(_))));
    }

    #[tokio::test]
    async fn a_refusal_is_not_final_after_an_attempt_without_an_answer() {
        let refused = Reply::Operated(Err(Refusal::conflict("scanner-1 is live")));
        let saved = Reply::Operated(Ok(None));
        let test_cases = [
            (AdminError::NotSaved("no leader".into()), &refused, Some(&refused)),
            (AdminError::OutcomeUnknown("timeout".into()), &saved, Some(&saved)),
            (AdminError::OutcomeUnknown("timeout".into()), &refused, None),
        ];
        for (error, reply, expected) in test_cases {
            let response = LeaderResponse { log_id: None, reply: Some(reply.clone()) };
            let mut results = [Err(error), Ok(response)].into_iter();
            let send = || std::future::ready(results.next().unwrap());
            match repeat_attempts(send, true, Instant::now() + LEADER_WAIT).await {
                Ok(response) => assert_eq!(response.reply.as_ref(), expected),
                Err(AdminError::OutcomeUnknown(_)) => assert_eq!(expected, None),
                Err(error) => panic!("{error}"),
            }
        }
    }
}
