//! Migrates a state of version 2, that of release 0.1.0, and the log entries that follow it.
//!
//! This release lacks the behavior of that version, so the entries give other generations than the
//! nodes have. The migration keeps what was saved, and then starts a recovery epoch.

mod layout;
mod policies;

use std::sync::Arc;

use ceview_model::NodeId;
use ceview_model::encoding::Encoding;

use self::layout::MeshV2;
use crate::membership::Membership;
use crate::{Action, Command, DecodeError, Entry, FormatVersion, Mesh, Report, Request};

impl FormatVersion {
    /// The entry is from release 0.1.0, which accepted it without the checks of later releases.
    pub(crate) fn is_migrating(self) -> bool {
        self == Self::V2
    }
}

impl Mesh {
    /// Returns the version 3 state that `bytes` and the later `entries` hold. The caller must start
    /// a recovery epoch before it serves nodes.
    pub fn migrate_version_2(
        bytes: &[u8],
        entries: impl IntoIterator<Item = Entry>,
    ) -> Result<Self, DecodeError> {
        let (_, stored): (FormatVersion, MeshV2) = Encoding::V1.decode(bytes)?;
        let mut mesh = Self::try_from(stored)?;
        mesh.common.members.expire_reachable(mesh.now());
        for change in mesh.changes.iter_open() {
            mesh.deadlines.restart(change.id, mesh.common.settings.offline_deadline);
        }
        entries.into_iter().for_each(|entry| mesh.replay_entry(entry));
        mesh.upgrade_to_version_3();
        Ok(mesh)
    }

    fn replay_entry(&mut self, Entry { stamp, mut command }: Entry) {
        match &mut command {
            Command::Reports { reports, .. } => reports
                .iter_mut()
                .for_each(|(node_id, report)| self.rebase_report(*node_id, report)),
            Command::Operate(request) => self.rebase_request(request),
            _ => {}
        }
        self.apply(&Entry { stamp, command }, &mut ());
        if self.common.version.is_migrating() {
            self.tokens.forget_imports();
        }
    }

    /// Replaces the generations in `report` by the corresponding ones of this history.
    fn rebase_report(&self, node_id: NodeId, report: &mut Report) {
        let keys = self.rotations.keys();
        let key_request =
            self.get_node(node_id).and_then(|_| keys.get_phase(node_id).get_request());
        match report {
            Report::Ack { generation, .. } | Report::ConfirmKeys { generation, .. } => {
                *generation = self.head().generation.min(*generation);
            }
            Report::OfferKeys { request, .. } => *request = key_request.unwrap_or(*request),
            Report::Resync(resync) => {
                resync.offer =
                    resync.offer.map(|(request, keys)| (key_request.unwrap_or(request), keys));
            }
            _ => {}
        }
    }

    fn rebase_request(&mut self, request: &mut Request) {
        match &request.action {
            Action::UpgradeToVersion3 => self.upgrade_to_version_3(),
            // Release 0.1.0 refused to rotate a node twice at once.
            Action::RotateKeys { selection, .. } if self.common.version.is_migrating() => {
                let node_ids = self.select_nodes(selection).unwrap_or_default().0;
                if node_ids.iter().any(|&node_id| self.get_rotation(node_id).is_some()) {
                    request.action = Action::UpgradeToVersion2;
                }
            }
            Action::Renumber(_) | Action::Abort(_) => {
                *request = self.prepare_request(request.clone()).unwrap_or(request.clone());
            }
            _ => {}
        }
    }

    fn upgrade_to_version_3(&mut self) {
        if !self.common.version.is_migrating() {
            return;
        }
        self.common.version = FormatVersion::V3;
        for node in self.common.members.iter().filter(|it| it.membership == Membership::Reserved) {
            self.tokens.record_import(&node.record.identity);
        }
        // Version 2 stored its default, which cannot be told from an operator's choice.
        if !std::mem::replace(&mut Arc::make_mut(&mut self.common.settings).is_overlapping, true) {
            self.policies.mark_queue_serial();
        }
    }
}
