//! Carries out [`super::formation`]: guards joins, and binds or unbinds the data directory as the
//! membership changes.

use std::io;
use std::time::Duration;

use anyhow::Result;
use ceview_rollout::Refusal;
use openraft::ChangeMembers;
use tokio::time::{Instant, sleep};

use super::formation::{VoterSet, may_add_voter};
use super::formation_file::FormationFile;
use super::messages::AdminError;
use super::replica::{Raft, Replica};
use super::types::{ControllerId, StoredMembership};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub fn get_voter_set(membership: &StoredMembership) -> VoterSet {
    let voters = membership.voter_ids().collect();
    let voting = membership.nodes().filter(|(_, member)| member.is_voting).map(|(&id, _)| id);
    VoterSet { pending: &voting.collect() - &voters, voters }
}

impl Replica {
    /// Refuses a new voter if an image of this disk could then fork the cluster, unless the operator
    /// `accepts_old_images`. Otherwise the cluster is forming again.
    pub(super) async fn prepare_growth(&self, accepts_old_images: bool) -> Result<(), AdminError> {
        let mut forming_since = self.forming_since.lock().await;
        let is_bound = FormationFile::new(&self.directory).is_bound();
        self.check_growth(None, accepts_old_images)?;
        if !is_bound {
            self.update_formation_file(FormationFile::bind).await.map_err(|error| {
                AdminError::NotSaved(format!(
                    "controller {} cannot write its disk: {error}",
                    self.id
                ))
            })?;
        }
        *forming_since = Instant::now();
        Ok(())
    }

    /// Like [`Self::prepare_growth`] after the removal of `removed_id`, but changes nothing. The disks
    /// of a cluster settle together, so this one stands for that of the remaining voter.
    pub(super) fn check_growth(
        &self,
        removed_id: Option<ControllerId>,
        accepts_old_images: bool,
    ) -> Result<(), Refusal> {
        let mut voters = get_voter_set(&self.get_membership()).voters;
        voters.retain(|&id| Some(id) != removed_id);
        let is_bound = FormationFile::new(&self.directory).is_bound();
        match voters.first() {
            Some(id) if !may_add_voter(voters.len(), is_bound) && !accepts_old_images => {
                let state = if removed_id.is_some() { "would be" } else { "has settled as" };
                let message = format!(
                    "controller {id} {state} the only voter, so an image of its disk would start \
                     as a second cluster"
                );
                let help = "delete the images and snapshots of that disk, and join with \
                            --accept-old-images; the files of `ceview controller backup` can stay";
                Err(Refusal::conflict(message).with_help(help))
            }
            _ => Ok(()),
        }
    }

    /// Removes the pending voters that have kept a small cluster forming for its `formation_period`, and do not
    /// answer. The cluster cannot settle while their promotion can still commit.
    pub(super) async fn remove_abandoned_learners(&self, raft: &Raft) -> Result<(), AdminError> {
        let voters = get_voter_set(&self.get_membership());
        if !voters.is_held_by_learners()
            || self.forming_since.lock().await.elapsed() < self.options.formation_period
        {
            return Ok(());
        }
        let absent = &voters.pending - &self.collect_statuses().await.into_keys().collect();
        if absent.is_empty() {
            *self.forming_since.lock().await = Instant::now();
            return Ok(());
        }
        tracing::warn!(?absent, "removing the controllers that have joined and not started");
        self.change_membership(raft, |cluster| {
            let is_unchanged = get_voter_set(&cluster.membership) == voters;
            Ok(is_unchanged.then_some(ChangeMembers::RemoveNodes(absent)))
        })
        .await
        .map(drop)
    }

    /// Keeps the directory bound, except once the cluster has settled. Raft must be running.
    pub(super) async fn maintain_formation_file(&self) -> Result<()> {
        let mut handled_voters = None;
        loop {
            let interval = match self.reconcile_formation_file(&mut handled_voters).await {
                Ok(()) => POLL_INTERVAL,
                Err(error) => {
                    tracing::warn!(%error, "cannot update the formation file");
                    RETRY_INTERVAL
                }
            };
            sleep(interval).await;
        }
    }

    async fn reconcile_formation_file(
        &self,
        handled_voters: &mut Option<VoterSet>,
    ) -> io::Result<()> {
        let mut forming_since = self.forming_since.lock().await;
        let voters = get_voter_set(&self.get_membership());
        let is_bound = || FormationFile::new(&self.directory).is_bound();
        if handled_voters.as_ref() != Some(&voters) {
            if !voters.may_settle() || is_bound() {
                self.update_formation_file(FormationFile::bind).await?;
            }
            (*forming_since, *handled_voters) = (Instant::now(), Some(voters));
        } else if voters.may_settle() && forming_since.elapsed() >= self.options.formation_period {
            *forming_since = Instant::now();
            if is_bound() {
                self.update_formation_file(FormationFile::unbind).await?;
                tracing::info!("the formation period has ended, so a reboot needs no confirmation");
            }
        }
        Ok(())
    }

    async fn update_formation_file(
        &self,
        update: fn(&FormationFile) -> io::Result<()>,
    ) -> io::Result<()> {
        let file = FormationFile::new(&self.directory);
        self.machine.run_blocking(move |_| update(&file)).await
    }
}
