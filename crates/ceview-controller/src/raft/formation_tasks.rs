//! Carries out [`super::formation`]: guards joins, and binds or unbinds the data directory as the
//! membership changes.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use anyhow::Result;
use ceview_rollout::Refusal;
use openraft::ChangeMembers;
use tokio::time::{Instant, sleep};

use super::formation::{VoterSet, may_add_voter};
use super::formation_file::FormationFile;
use super::messages::{AdminError, Request, Response};
use super::replica::{Raft, Replica};
use super::types::{ControllerId, StoredMembership};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

pub fn get_voter_set(membership: &StoredMembership) -> VoterSet {
    let voters = membership.voter_ids().collect();
    let voting = membership.nodes().filter(|(_, member)| member.is_voting).map(|(&id, _)| id);
    VoterSet { pending: &voting.collect() - &voters, voters }
}

/// `is_image_harmless` holds for a bound disk, and with the operator's consent.
fn check_growth(
    voters: &BTreeSet<ControllerId>,
    is_image_harmless: bool,
    verb_phrase: &str,
) -> Result<(), Refusal> {
    match voters.first() {
        Some(id) if !may_add_voter(voters.len(), is_image_harmless) => {
            let message = format!(
                "controller {id} {verb_phrase} the only voter, so an image of its disk would start \
                 as a second cluster"
            );
            let help = "delete the images and snapshots of that disk, and join with \
                        --accept-old-images; the files of `ceview controller backup` can stay";
            Err(Refusal::conflict(message).with_help(help))
        }
        _ => Ok(()),
    }
}

impl Replica {
    /// Refuses a new voter if an image of this disk could then fork the cluster, unless the operator
    /// `accepts_old_images`. Otherwise the cluster is forming again.
    pub(super) async fn prepare_growth(&self, accepts_old_images: bool) -> Result<(), AdminError> {
        let mut forming_since = self.forming_since.lock().await;
        let is_bound = FormationFile::new(&self.directory).is_bound();
        let voters = get_voter_set(&self.get_membership()).voters;
        check_growth(&voters, is_bound || accepts_old_images, "has settled as")?;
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

    /// Like [`Self::prepare_growth`] after the removal of `removed_id`, but changes nothing.
    pub(super) async fn check_growth_after_removal(
        &self,
        removed_id: ControllerId,
        accepts_old_images: bool,
    ) -> Result<(), AdminError> {
        let mut voters = get_voter_set(&self.get_membership()).voters;
        voters.remove(&removed_id);
        let mut is_bound = FormationFile::new(&self.directory).is_bound();
        // An operator can have confirmed one disk alone. Release 0.5.0 does not report its own.
        if let [id] = Vec::from_iter(voters.iter().copied())[..]
            && id != self.id
            && !accepts_old_images
        {
            let probe = self.connections.call(id, &Request::Probe, self.get_status_timeout()).await;
            let Ok(Response::Probe(probe)) = probe else {
                return Err(AdminError::NotSaved(format!(
                    "controller {id}, which would be the only voter, does not answer"
                )));
            };
            is_bound = probe.is_bound.unwrap_or(is_bound);
        }
        Ok(check_growth(&voters, is_bound || accepts_old_images, "would be")?)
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
        // In this order, no membership from before an operator's deletion can undo it.
        let is_bound = FormationFile::new(&self.directory).is_bound();
        let voters = get_voter_set(&self.get_membership());
        if handled_voters.as_ref() != Some(&voters) {
            if is_bound {
                self.update_formation_file(FormationFile::refresh_binding).await?;
            } else if !voters.may_settle() {
                self.update_formation_file(FormationFile::bind).await?;
            }
            (*forming_since, *handled_voters) = (Instant::now(), Some(voters));
        } else if voters.may_settle() && forming_since.elapsed() >= self.options.formation_period {
            *forming_since = Instant::now();
            if is_bound {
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
