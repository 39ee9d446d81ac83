//! State version 4, that of release 0.3.0, and the upgrade from it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use crate::model::{Identity, NodeId};

use crate::{FormatVersion, Mesh, Node, Settings};

impl FormatVersion {
    /// Returns whether [`Mesh::apply`] must decide as release 0.3.0 does, down to the texts of
    /// events. Every decision that version 5 corrects depends on this predicate.
    pub fn precedes_version_5(self) -> bool {
        self <= Self::V4
    }
}

impl Mesh {
    /// Returns whether the state had an earlier version.
    pub(crate) fn upgrade_to_version_5(&mut self) -> bool {
        if !self.common.version.precedes_version_5() {
            return false;
        }
        self.upgrade_to_version_4();
        self.common.version = FormatVersion::V5;
        let now = self.now();
        for node_id in self.list_offline_start_nodes() {
            self.common.members.suspect_unrecorded_stored_lease(node_id, now);
        }
        if self.head().epoch > 0 {
            // Version 4 suspected no node after a restore, whose time only the epoch records.
            let age = (self.common.clock.unix_ms() / 1000).saturating_sub(self.head().epoch);
            self.common.members.record_recovery_start(now - Duration::from_secs(age));
            self.common.members.suspect_unrecorded_lost_settings();
            // Its restore skipped no event numbers, so a reader can still be ahead of the log.
            self.events.skip_to_epoch(self.head().epoch);
        }
        if let Some(renumber) = &mut self.renumber {
            renumber.upgrade_to_version_5(&self.common);
            if renumber.is_moving_all() {
                self.addresses.translate_quarantine(renumber.plan());
            }
        }
        self.address_reports.upgrade_to_version_5(&self.addresses);
        // Version 4 stored its default, which cannot be told from an operator's choice.
        Arc::make_mut(&mut self.common.settings).is_overlapping = false;
        self.common.members.expire_enrollments_before(self.head().generation);

        true
    }

    /// Lists the nodes that may have stored a lease which is still valid: those that have or had a
    /// tag that was in `offline_start_tags` within the longest lease.
    fn list_offline_start_nodes(&self) -> Vec<NodeId> {
        let first_edit = self.iter_setting_edits("offline_start_tags").last();
        // The second lease is a margin, because the audit log has only the leaders' wall clocks.
        let max_age = 2 * self.find_max_lease_duration(first_edit.map_or(0, |edit| edit.0));
        let start = (self.common.clock.unix_ms() / 1000).saturating_sub(max_age.as_secs());
        let mut tags = self.common.settings.offline_start_tags.clone();
        for (edited_at, value) in self.iter_setting_edits("offline_start_tags") {
            tags.extend(value.split(['[', ',', ']']).map(Into::into));
            if edited_at < start {
                break;
            }
        }
        let has_tag = |identity: &Identity| identity.tags.iter().any(|tag| tags.contains(tag));
        let retags = self.policies.iter_versions().flat_map(|entry| &entry.version.retags);
        let origins =
            BTreeSet::from_iter(retags.filter(|it| has_tag(&it.previous)).map(|it| it.origin));
        let nodes = self.common.members.iter_all().filter(|node| {
            has_tag(&node.record.identity)
                || origins.contains(&self.policies.get_first_node_id(node.id()))
        });
        nodes.map(Node::id).collect()
    }

    /// Iterates over the Unix second and the value of each edit of the setting `name`, newest first.
    /// Version 4 kept earlier settings only in the audit log.
    fn iter_setting_edits(&self, name: &str) -> impl Iterator<Item = (u64, String)> {
        let prefix = format!(" {name}=");
        self.iter_audit().rev().filter_map(move |event| {
            let edits = event.message.strip_prefix("set")?.split(" (\"").next()?;
            let mut words = edits.split_once(&prefix)?.1.split(' ');
            let first = words.next()?;
            // A duration such as `1d 2h` continues after a space.
            let rest = words.take_while(|word| word.starts_with(|it: char| it.is_ascii_digit()));
            Some((
                event.unix_ms / 1000,
                rest.fold(first.to_owned(), |text, word| text + " " + word),
            ))
        })
    }

    /// Returns the longest lease that the settings have allowed since the Unix second `start`.
    fn find_max_lease_duration(&self, start: u64) -> Duration {
        let mut max_duration = self.common.settings.offline_deadline;
        let default = Settings::default().offline_deadline;
        for (name, default) in
            [("offline_deadline", default), ("offline_deadline_by_tag", Duration::ZERO)]
        {
            let mut is_default_possible = false;
            for (edited_at, value) in self.iter_setting_edits(name) {
                let parts = value.split(['=', ',', ']']);
                let durations = parts.filter_map(|text| humantime::parse_duration(text).ok());
                max_duration = durations.fold(max_duration, Ord::max);
                is_default_possible = edited_at >= start;
                if !is_default_possible {
                    break;
                }
            }
            if is_default_possible {
                max_duration = max_duration.max(default);
            }
        }
        max_duration
    }
}
