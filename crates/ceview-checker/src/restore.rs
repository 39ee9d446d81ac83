//! A restore from backup reuses generations and change IDs. This module renumbers what follows it,
//! so that the checks see one sequence, in which the restore is a change back to the backup's rules.

use std::collections::BTreeMap;

use crate::node::NodeHistory;
use crate::{Action, ChangeId, Event, Head, NodeEvent, NodeIndex, Outcome, RequestId, Timestamp};

/// Added to the generations and change IDs of the new epoch.
const OFFSET: u64 = 1_000_000_000;

pub(crate) struct Restore {
    last_kept_change: ChangeId,
    /// The first generation of the new epoch that a node has had.
    generation: u64,
}

impl Restore {
    /// The ID of the rule change that stands for the restore.
    pub const CHANGE_ID: ChangeId = OFFSET;
    /// The generation of that rule change, which lies between the two epochs.
    pub const GENERATION: u64 = OFFSET;

    /// Rewrites the sorted `events` and the events of `nodes`, if the history has a restore.
    pub fn renumber_history(
        events: &mut Vec<(Timestamp, Event)>,
        nodes: &mut [NodeHistory],
    ) -> Option<Self> {
        let index = events.iter().position(|entry| matches!(entry.1, Event::Restored { .. }))?;
        let (time, Event::Restored { last_kept_change }) = events[index] else { return None };
        let first_epoch = iter_heads(nodes).map(|head| head.epoch).min()?;
        let new_heads = iter_heads(nodes).filter(|head| head.epoch > first_epoch);
        let generations = new_heads.map(|head| {
            head.generation += OFFSET;
            head.generation
        });
        let restore =
            Self { last_kept_change, generation: generations.min().unwrap_or(2 * OFFSET) };
        nodes.iter_mut().for_each(|node| restore.renumber_reports(node, time));
        events[index..].iter_mut().for_each(|(_, event)| restore.renumber_changes(event));
        let (request, action) =
            (RequestId::MAX, restore.build_action(&events[..index], nodes).into());
        let outcome = Outcome::Saved(Some(Self::CHANGE_ID));
        events.splice(
            index..index,
            [Event::Requested { request, action }, Event::Replied { request, outcome }]
                .map(|event| (time, event)),
        );
        Some(restore)
    }

    /// Returns whether the restored cluster cannot list the change `id`.
    pub fn hides_change(&self, id: ChangeId) -> bool {
        (self.last_kept_change + 1..=Self::CHANGE_ID).contains(&id)
    }

    fn renumber_reports(&self, node: &mut NodeHistory, restored_at: Timestamp) {
        node.events.sort_by_key(|(time, _)| *time);
        let mut offset = 0;
        for (_, event) in &mut node.events {
            match event {
                NodeEvent::Snapshot { head, .. } if head.generation >= OFFSET => offset = OFFSET,
                NodeEvent::Acked { generation } => *generation += offset,
                _ => {}
            }
        }
        // Until a node has resynced, the API reports the generation that it had in the backup.
        for (time, generation, _) in &mut node.reports {
            if *time > restored_at && *generation + OFFSET >= self.generation {
                *generation += OFFSET;
            }
        }
    }

    fn renumber_changes(&self, event: &mut Event) {
        let renumber_id =
            |id: &mut ChangeId| *id += OFFSET * u64::from(*id > self.last_kept_change);
        match event {
            Event::Replied { outcome: Outcome::Saved(Some(id)), .. }
            | Event::OpenFlows { change: id, .. } => renumber_id(id),
            Event::Requested { action, .. } => {
                if let Action::Abort(id) | Action::ApproveRetire(id) | Action::ApproveCutOff(id) =
                    &mut **action
                {
                    renumber_id(id);
                }
            }
            Event::Observed { changes, .. } => {
                for change in changes.iter_mut().filter(|change| change.id > self.last_kept_change)
                {
                    change.id += OFFSET;
                    change.generation = change.generation.map(|generation| generation + OFFSET);
                }
            }
            _ => {}
        }
    }

    /// Returns the rule change that leads back to the policy and the tags of the backup.
    fn build_action(&self, earlier_events: &[(Timestamp, Event)], nodes: &[NodeHistory]) -> Action {
        let (mut requests, mut changes) = (BTreeMap::new(), BTreeMap::new());
        for (_, event) in earlier_events {
            match event {
                Event::Requested { request, action } => drop(requests.insert(request, &**action)),
                Event::Replied { request, outcome: Outcome::Saved(Some(id)) } => {
                    changes.entry(*id).or_insert(request);
                }
                _ => {}
            }
        }
        let (mut kept_policy, mut kept_tags) = (None, BTreeMap::new());
        let get_first_tags = |node: NodeIndex| nodes[node as usize].get_declaration().tags.clone();
        for (id, request) in changes {
            let Some(Action::ApplyPolicy { policy, retags, .. }) = requests.get(request) else {
                continue;
            };
            if id <= self.last_kept_change {
                kept_policy = policy.as_ref().or(kept_policy);
                kept_tags.extend(retags.iter().cloned());
            }
            for &(node, _) in retags {
                kept_tags.entry(node).or_insert_with(|| get_first_tags(node));
            }
        }
        Action::ApplyPolicy {
            policy: Some(kept_policy.cloned().unwrap_or_default()),
            retags: kept_tags.into_iter().collect(),
            is_overlapping: true,
            deadline: None,
        }
    }
}

fn iter_heads(nodes: &mut [NodeHistory]) -> impl Iterator<Item = &mut Head> {
    let heads =
        nodes.iter_mut().flat_map(|node| &mut node.events).flat_map(|(_, event)| match event {
            NodeEvent::Started { head } => [head.as_mut(), None],
            NodeEvent::Applied { from, to } => [Some(from), Some(to)],
            NodeEvent::Snapshot { head, .. } => [Some(head), None],
            _ => [None, None],
        });
    heads.flatten()
}
