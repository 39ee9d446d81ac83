//! Finds the services that a rule set allows on many pairs of nodes, once for each pair of classes.

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{Identity, NodeId, Rule, RuleSet, Service, subtract_services};
use foldhash::HashMap;

use super::silent_pairs::Pair;
use crate::classes::{Classifier, Partition};
use crate::common::Common;
use crate::membership::{Members, Membership};

/// Classifying one node costs about as much as partitioning this many.
const PARTITION_RATIO: usize = 64;

pub(super) struct ServiceLookup<'a> {
    rules: &'a RuleSet,
    members: &'a Members,
    identities: BTreeMap<NodeId, Arc<Identity>>,
    classifier: Classifier<'a>,
    /// Built once many nodes have been classified. `classes` then has parts for keys, and not nodes.
    partition: Option<Partition>,
    classes: HashMap<u32, u32>,
    services_by_classes: HashMap<([u32; 2], bool), Arc<[Service]>>,
}

impl<'a> ServiceLookup<'a> {
    /// Evaluates `rules` on the nodes as `retags` leave them. Of two retags of one node, the last counts.
    pub fn new(rules: &'a RuleSet, retags: &[(NodeId, Arc<Identity>)], common: &'a Common) -> Self {
        // A retag of a node that was removed while it was queued has no effect.
        let retags =
            retags.iter().filter(|it| common.members[it.0].membership != Membership::Removed);
        Self {
            rules,
            members: &common.members,
            identities: retags.cloned().collect(),
            classifier: Classifier::new(rules.as_slice()),
            partition: None,
            classes: HashMap::default(),
            services_by_classes: HashMap::default(),
        }
    }

    /// Returns a key that pairs share only if the rules allow the same services on them.
    pub fn classify(&mut self, pair: Pair) -> ([u32; 2], bool) {
        if self.partition.is_none()
            && self.classes.len() * PARTITION_RATIO > self.members.get_next_id().0 as usize
        {
            let mut partition = self.classifier.partition_nodes(self.members);
            self.identities.keys().for_each(|&node_id| partition.split_off([node_id]));
            (self.partition, self.classes) = (Some(partition), HashMap::default());
        }
        let classes = pair.map(|end| {
            let key = self.partition.as_ref().map_or(end.0, |partition| partition.get_part(end));
            *self.classes.entry(key).or_insert_with(|| {
                self.classifier.classify(self.members[end].to_subject(&self.identities))
            })
        });
        let get_identity = |end: NodeId| self.members[end].to_subject(&self.identities).identity;
        let shares_site = self.classifier.compares_sites()
            && get_identity(pair[0]).shares_site(get_identity(pair[1]));
        (classes, shares_site)
    }

    /// Lists the allowed services of `pair`, sorted and disjoint.
    pub fn list_services(&mut self, pair: Pair) -> &Arc<[Service]> {
        let classes = self.classify(pair);
        self.services_by_classes.entry(classes).or_insert_with(|| {
            let [source, destination] =
                pair.map(|end| self.members[end].to_subject(&self.identities));
            subtract_services(self.rules.list_services(source, destination), Vec::new()).into()
        })
    }
}

/// Returns those of `rules` that share a port with one of `services`.
pub(super) fn select_rules_of_services(rules: &RuleSet, services: Vec<Service>) -> RuleSet {
    let services = subtract_services(services, Vec::new());
    let shares_port = |&&Rule { service, .. }: &&Rule| {
        let index = services.partition_point(|it| {
            (it.protocol, it.last_port) < (service.protocol, service.first_port)
        });
        services
            .get(index)
            .is_some_and(|it| (it.protocol, it.first_port) <= (service.protocol, service.last_port))
    };
    rules.as_slice().iter().filter(shares_port).cloned().collect()
}
