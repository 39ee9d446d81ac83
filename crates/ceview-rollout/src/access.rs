//! Access grants: rules beside the policy that end by themselves (R39, `journal/access-grants.md`).
//!
//! They are in no part and in no queue. Nodes hold them apart from their rules, so the flows that a
//! rule change removes never depend on a grant.

mod withdrawal;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use ceview_model::{
    AccessEdit, AccessGrant, ChangeId, Generation, Operation, RuleDelta, RuleSet, Selector,
    Service, Subject,
};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

pub(crate) use self::withdrawal::Withdrawal;
use crate::classes::Classifier;
use crate::generations::Draft;
use crate::membership::Members;
use crate::{Gate, PartBasis, PartName};

/// The ended grants that the state keeps, apart from those whose end is not complete.
const MAX_ENDED_COUNT: usize = 1000;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessRequest {
    pub source: Selector,
    pub destination: Selector,
    pub services: Vec<Service>,
    pub duration: Duration,
    /// The part whose destinations bound the grant, and whose tokens can revoke it.
    pub part: PartName,
    /// Set by `Mesh::prepare_request`, which runs the `deny` tests of `main`.
    pub basis: Option<PartBasis>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessRecord {
    pub grant: Arc<AccessGrant>,
    pub part: PartName,
    pub actor: SmolStr,
    /// The reason that the operator gave.
    pub message: Option<SmolStr>,
    pub end: Option<AccessEnd>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccessEnd {
    /// The change that takes the grant from the nodes. It is complete once no flow of it can pass.
    pub change_id: ChangeId,
    /// `None` if the grant has expired.
    pub revoked_by: Option<SmolStr>,
    pub unix_ms: u64,
}

/// The policy's rules and those of the grants, and their union.
type UnionCache = Option<([Weak<RuleSet>; 2], Arc<RuleSet>)>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AccessTable {
    active: imbl::OrdMap<ChangeId, Arc<AccessRecord>>,
    ended: imbl::OrdMap<ChangeId, Arc<AccessRecord>>,
    /// Those of `active`.
    rules: Arc<RuleSet>,
    /// Each open change, with the grant that it starts or ends.
    pub open_changes: BTreeMap<ChangeId, ChangeId>,
    pub withdrawals: Vec<Arc<Withdrawal>>,
    /// Clones share it.
    #[serde(skip)]
    union_cache: Arc<Mutex<UnionCache>>,
}

impl AccessTable {
    pub fn active(&self) -> &imbl::OrdMap<ChangeId, Arc<AccessRecord>> {
        &self.active
    }

    pub fn ended(&self) -> &imbl::OrdMap<ChangeId, Arc<AccessRecord>> {
        &self.ended
    }

    pub fn rules(&self) -> &RuleSet {
        &self.rules
    }

    pub fn get(&self, id: ChangeId) -> Option<&AccessRecord> {
        self.active.get(&id).or_else(|| self.ended.get(&id)).map(Arc::as_ref)
    }

    /// Adds `record`, and drafts its delivery.
    pub fn start_grant(&mut self, record: AccessRecord, members: &Members) -> Draft {
        let (id, edit) = (record.grant.id, AccessEdit::Add(to_delivered(&record.grant)));
        let draft = draft_edit(edit, &select_ends(&record.grant, members), members);
        self.active.insert(id, Arc::new(record));
        self.open_changes.insert(id, id);
        self.refresh_rules();
        draft
    }

    /// Ends the active grant `id`, and drafts its removal, which has to become `generation`.
    pub fn end_grant(
        &mut self,
        id: ChangeId,
        end: AccessEnd,
        generation: Generation,
        members: &Members,
    ) -> Draft {
        let mut record = self.active.remove(&id).expect("the grant is active");
        let ends = select_ends(&record.grant, members);
        let draft = draft_edit(AccessEdit::Remove(id), &ends, members);
        self.withdrawals.push(Arc::new(Withdrawal::new(record.grant.clone(), generation, ends)));
        self.open_changes.insert(end.change_id, id);
        Arc::make_mut(&mut record).end = Some(end);
        self.ended.insert(id, record);
        self.refresh_rules();
        let is_closed = |id: &&ChangeId| self.open_changes.values().all(|open| open != *id);
        if self.ended.len() > MAX_ENDED_COUNT
            && let Some(&oldest) = self.ended.keys().find(is_closed)
        {
            self.ended.remove(&oldest);
        }
        draft
    }

    fn refresh_rules(&mut self) {
        self.rules = Arc::new(self.active.values().flat_map(|it| it.grant.iter_rules()).collect());
    }

    /// Returns the active grants that involve `subject`, in ID order.
    pub fn select_grants(&self, subject: Subject<'_>) -> Vec<Arc<AccessGrant>> {
        let grants = self.active.values().map(|record| &record.grant);
        grants.filter(|grant| grant.involves(subject)).map(to_delivered).collect()
    }

    /// Returns `policy_rules` with the rules of the active grants.
    pub fn extend_rules(&self, policy_rules: &Arc<RuleSet>) -> Arc<RuleSet> {
        if self.active.is_empty() {
            return policy_rules.clone();
        }
        let inputs = [policy_rules, &self.rules].map(Arc::downgrade);
        let mut cache = self.union_cache.lock().unwrap_or_else(|it| it.into_inner());
        cache.take_if(|(cached, _)| !cached.iter().zip(&inputs).all(|it| it.0.ptr_eq(it.1)));
        let build_union = || {
            let delta = RuleDelta { removed: Vec::new(), added: self.rules.as_slice().to_vec() };
            (inputs, Arc::new(policy_rules.with_delta(&delta)))
        };
        cache.get_or_insert_with(build_union).1.clone()
    }

    /// Makes the grants follow the retags of `draft`, which becomes `generation`, in that generation (R7).
    pub fn follow_retags(&mut self, draft: &mut Draft, generation: Generation, members: &Members) {
        let edits = draft.iter_record_edits().take_while(|_| !self.active.is_empty());
        let retags = BTreeMap::from_iter(edits.filter_map(|operation| match operation {
            Operation::SetIdentity(node_id, identity) => Some((*node_id, identity.clone())),
            _ => None,
        }));
        let mut lost_ends = BTreeMap::<_, RoaringBitmap>::new();
        for (node_id, identity) in retags {
            let previous = members[node_id].record.as_subject();
            let current = Subject { identity: &identity, ..previous };
            let grants = self.select_grants(current);
            if grants != self.select_grants(previous) {
                draft.send(node_id, Operation::EditAccess(AccessEdit::ReplaceAll(grants).into()));
            }
            let has_new_user = previous.identity.effective_user() != identity.effective_user();
            for (&id, record) in &self.active {
                let grant = &record.grant;
                let loses_user = has_new_user && grant.destination == Selector::SameUser;
                for (side, selector) in [&grant.source, &grant.destination].into_iter().enumerate()
                {
                    if selector.matches(previous) && (loses_user || !selector.matches(current)) {
                        lost_ends.entry((id, side)).or_default().insert(node_id.0);
                    }
                }
            }
        }
        for ((id, side), nodes) in lost_ends {
            let grant = self.active[&id].grant.clone();
            let mut ends = select_ends(&grant, members);
            ends[side] = nodes;
            self.withdrawals.push(Arc::new(Withdrawal::new(grant, generation, ends)));
        }
    }
}

fn to_delivered(grant: &Arc<AccessGrant>) -> Arc<AccessGrant> {
    match Gate::AccessCountdown.is_removed() {
        true => Arc::new(AccessGrant { duration: Duration::MAX, ..AccessGrant::clone(grant) }),
        false => grant.clone(),
    }
}

/// Returns the sources and the destinations of `grant`, inactive and removed nodes included.
fn select_ends(grant: &AccessGrant, members: &Members) -> [RoaringBitmap; 2] {
    [&grant.source, &grant.destination].map(|selector| select_nodes(selector, members))
}

pub(crate) fn select_nodes(selector: &Selector, members: &Members) -> RoaringBitmap {
    // A class can have a removed node together with the later owner of its name.
    let inactive = members.iter_inactive().filter(|it| selector.matches(it.record.as_subject()));
    let inactive = RoaringBitmap::from_iter(inactive.map(|node| node.id().0));
    let mut classifier = Classifier::from_selectors([selector].into_iter());
    let classes = (0..).zip(classifier.group_by_class(members.active().clone(), members));
    let selected = classes.filter(|&(class, _)| classifier.iter_selectors(class).next().is_some());
    selected.fold(inactive, |all, (_, nodes)| all | nodes)
}

fn draft_edit(edit: AccessEdit, ends: &[RoaringBitmap; 2], members: &Members) -> Draft {
    let (mut draft, operation) = (Draft::default(), Operation::EditAccess(Arc::new(edit)));
    draft.add_to_hash(&operation);
    let audience = (&ends[0] | &ends[1]) & members.active();
    if !audience.is_empty() {
        draft.send_unhashed(audience, [operation].into());
    }
    draft
}
