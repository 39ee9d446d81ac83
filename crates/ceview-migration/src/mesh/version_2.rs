//! Migrates a state of version 2, that of release 0.1.0, and the log entries that follow it.
//!
//! An entry refers to earlier ones by generation and change ID, so the replay has to take each
//! decision as 0.1.0 did. Where [`FormatVersion::is_migrating`] holds:
//!
//! - tokens, addresses and renumbers lack the later checks, and a second rotation is refused;
//! - waves, peering passes, translations and starts of rule changes lack the later size limits;
//! - a deadline cuts a node off for any missing acknowledgement, and nothing extends it;
//! - a resync drops the old key at once, and a recovery epoch holds no change open;
//! - an expired lease leaves a node reachable, and revoking both ends of a flow closes it.
//!
//! The updates have another layout, and so another history hash: a recovery epoch has to follow.

mod layout;
mod policies;

use std::sync::Arc;

use ceview_model::encoding::Encoding;

use self::layout::MeshV2;
use crate::membership::Membership;
use crate::{
    Action, Command, DecodeError, Entry, FormatVersion, Mesh, Node, PendingResponse, RefusalKind,
    Reply, Report, Request,
};

impl FormatVersion {
    /// Release 0.1.0 applied the entry.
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
        mesh.reset_deadlines();
        entries.into_iter().try_for_each(|entry| mesh.replay_entry(entry))?;
        mesh.upgrade_to_version_3();
        Ok(mesh)
    }

    fn replay_entry(&mut self, mut entry: Entry) -> Result<(), DecodeError> {
        self.adapt_command(&mut entry.command);
        let reply = self.apply(&entry);
        if self.common.version.is_migrating() {
            self.tokens.forget_imports();
            return Ok(());
        }
        // Release 0.2.0 applied the entry, to a policy history that the replay does not reproduce.
        // The log has no results to compare, so a refusal may be a loss.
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

    fn adapt_command(&mut self, command: &mut Command) {
        let Command::Operate(request) = command else { return };
        match &request.action {
            Action::UpgradeToVersion3 => self.upgrade_to_version_3(),
            // Release 0.1.0 refused to rotate a node twice at once, and could accept a later retry.
            Action::RotateKeys { selection, .. } if self.common.version.is_migrating() => {
                let node_ids = self.select_nodes(selection).unwrap_or_default().0;
                if node_ids.iter().any(|&node_id| self.get_rotation(node_id).is_some()) {
                    *command = Command::Tick;
                }
            }
            Action::Renumber(_) | Action::Abort(_) => {
                if let Ok(prepared) = self.prepare_request(Request::clone(request)) {
                    *request = prepared.into();
                }
            }
            _ => {}
        }
    }

    pub(super) fn enforce_deadlines_of_version_2(&mut self) {
        let (now, grace) = (self.now(), self.settings().grace);
        let overdue = self.iter_open_changes().filter(|change| now >= change.deadline);
        for (id, generation) in
            Vec::from_iter(overdue.filter_map(|it| Some((it.id, it.generation?))))
        {
            let is_late = |response: &PendingResponse| {
                response.late_since.is_some_and(|since| now >= since + grace)
                    && self.get_node(response.node_id).is_some_and(Node::is_active)
            };
            let flows = self.index_open_flows(generation..=generation, &|_| true);
            let responses = self.list_responses_among(id, &flows, &|_| true).into_iter();
            let late_nodes = responses.filter(is_late).map(|it| it.node_id.0).collect();
            self.cut_off_late_nodes(id, &late_nodes, 0);
        }
    }

    /// Version 2 stores only the time of each deadline.
    fn reset_deadlines(&mut self) {
        self.deadlines = Default::default();
        for change in self.changes.iter_open() {
            self.deadlines.restart(change.id, self.common.settings.offline_deadline);
        }
    }

    fn upgrade_to_version_3(&mut self) {
        if !self.common.version.is_migrating() {
            return;
        }
        self.common.version = FormatVersion::V3;
        self.common.members.expire_reachable(self.now());
        self.reset_deadlines();
        for node in self.common.members.iter().filter(|it| it.membership == Membership::Reserved) {
            self.tokens.record_import(&node.record.identity);
        }
        // Version 2 stored its default, which cannot be told from an operator's choice.
        if !std::mem::replace(&mut Arc::make_mut(&mut self.common.settings).is_overlapping, true) {
            self.policies.mark_queue_serial();
        }
    }
}
