//! Migrates a state of version 2, that of release 0.1.0, and the log entries that follow it.
//!
//! This release lacks the behavior of that version, so the entries can give other generations than
//! the nodes have, and a recovery epoch has to follow. That difference can also refuse a request or
//! a key that 0.1.0 accepted. The log has no results to compare, so the migration fails at any such
//! refusal rather than lose data.

mod layout;
mod policies;

use std::sync::Arc;

use ceview_model::encoding::Encoding;

use self::layout::MeshV2;
use crate::membership::Membership;
use crate::{
    Action, Command, DecodeError, Entry, FormatVersion, Mesh, RefusalKind, Reply, Report, Request,
};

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
        entries.into_iter().try_for_each(|entry| mesh.replay_entry(entry))?;
        mesh.upgrade_to_version_3();
        Ok(mesh)
    }

    fn replay_entry(&mut self, mut entry: Entry) -> Result<(), DecodeError> {
        if let Command::Operate(request) = &mut entry.command {
            self.adapt_request(request);
        }
        let reply = self.apply(&entry, &mut ());
        if self.common.version.is_migrating() {
            self.tokens.forget_imports();
        }
        let loss = match (&entry.command, reply) {
            (Command::Operate(request), Reply::Operated(Err(refusal)))
                if !matches!(request.action, Action::Refuse(_)) =>
            {
                (refusal.kind == RefusalKind::Conflict).then_some(refusal.message)
            }
            (Command::Reports { reports, .. }, _) => {
                reports.iter().find_map(|(node_id, report)| {
                    let (request, keys) = match report {
                        Report::OfferKeys { request, keys } => (*request, **keys),
                        Report::Resync(resync) => resync.offer?,
                        _ => return None,
                    };
                    let is_known = self.rotations.keys().find_owner(&keys.identity).is_some();
                    (!is_known).then(|| {
                        format!("node_id={node_id} has unknown keys for generation={request}")
                    })
                })
            }
            _ => None,
        };
        loss.map_or(Ok(()), |cause| Err(DecodeError::AmbiguousLog(cause)))
    }

    fn adapt_request(&mut self, request: &mut Request) {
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
