//! Keeps a removal open until its destination acknowledges it, if a stage makes its source pass the flow (R38).

use std::collections::BTreeMap;
use std::sync::Arc;

use ceview_model::{
    Generation, Identity, NodeId, Rule, RuleSet, Selector, Service, subtract_services,
};
use foldhash::HashMap;
use roaring::RoaringBitmap;

use crate::access::select_nodes;
use crate::membership::Members;
use crate::node_map::iter_ids;
use crate::parts::PartSet;
use crate::rule_change::list_lagging_candidates;
use crate::stages::{Removal, RemovalOrigin, StagedExposure};
use crate::{Change, Gate, Mesh, OpenFlow, PartName};

/// Evaluates each selector once.
struct SelectorCache<'a>(&'a Members, HashMap<&'a Selector, RoaringBitmap>);

impl<'a> SelectorCache<'a> {
    fn new(members: &'a Members) -> Self {
        Self(members, HashMap::default())
    }

    fn select_nodes(&mut self, selector: &'a Selector) -> &RoaringBitmap {
        self.1.entry(selector).or_insert_with(|| select_nodes(selector, self.0))
    }

    fn select_ends(&mut self, rule: &'a Rule) -> [RoaringBitmap; 2] {
        [&rule.source, &rule.destination].map(|end| self.select_nodes(end).clone())
    }
}

fn intersect_services(first: Service, second: Service) -> Option<Service> {
    let first_port = first.first_port.max(second.first_port);
    let last_port = first.last_port.min(second.last_port);
    (first.protocol == second.protocol && first_port <= last_port).then_some(Service {
        first_port,
        last_port,
        ..first
    })
}

impl Mesh {
    /// Lists what the next generation takes from the services of the stages. It applies `retags`, and takes
    /// the rules `removed` of the selected part from all destinations but `closed_destinations`.
    pub(in crate::mesh) fn list_staged_removals(
        &self,
        removed: &[Rule],
        closed_destinations: &RoaringBitmap,
        retags: &[(NodeId, Arc<Identity>)],
    ) -> Vec<Removal> {
        if self.stages.is_empty() {
            return Vec::new();
        }
        let staged = self.stages.get_rules().iter().map(|rule| rule.service);
        let staged = subtract_services(staged.collect(), Vec::new());
        let is_staged =
            |rule: &&Rule| staged.iter().any(|&it| intersect_services(it, rule.service).is_some());
        let (mut cache, mut removals) = (SelectorCache::new(&self.common.members), Vec::new());
        // After a retag, the current sites and users are not those under which the rule applied.
        let mut insert_removal = |part: &crate::PartName, rule: &Rule, ends: [RoaringBitmap; 2]| {
            removals.extend(ends.iter().all(|it| !it.is_empty()).then(|| Removal {
                origin: RemovalOrigin::Parts(PartSet::from_iter([
                    self.get_selected_part().clone(),
                    part.clone(),
                ])),
                services: vec![rule.service],
                ends,
                is_same_site: rule.is_same_site && retags.is_empty(),
                is_same_user: rule.destination == Selector::SameUser && retags.is_empty(),
            }))
        };
        for rule in removed.iter().filter(is_staged) {
            let [sources, destinations] = cache.select_ends(rule);
            let ends = [sources, destinations - closed_destinations];
            insert_removal(self.get_selected_part(), rule, ends);
        }
        let Some(is_reselected) = self.build_retag_test(retags) else { return removals };
        let retagged = RoaringBitmap::from_iter(retags.iter().map(|(node_id, _)| node_id.0));
        for store in self.iter_stores() {
            let stage = self.stages.get(store.part());
            let added = stage.map_or(&[][..], |it| it.get_rules_of(true));
            let rules = store.current().rules.as_slice().iter().chain(added);
            for rule in rules.filter(is_staged).filter(|rule| is_reselected(rule)) {
                let [sources, mut destinations] = cache.select_ends(rule);
                for is_advanced in [false, true] {
                    let has_rule = |it: &&crate::stages::Stage| {
                        it.get_rules_of(is_advanced).binary_search(rule).is_ok()
                    };
                    if let Some(stage) = stage.filter(has_rule) {
                        destinations = stage.select_side(&destinations, is_advanced);
                    }
                }
                insert_removal(store.part(), rule, [&sources & &retagged, destinations.clone()]);
                insert_removal(store.part(), rule, [sources, destinations & &retagged]);
            }
        }
        removals
    }

    /// Stores the intersections of the staged rules with `removals`, and with the access grants that the
    /// published `generation` has withdrawn.
    pub(in crate::mesh) fn record_staged_exposures(
        &mut self,
        generation: Generation,
        mut removals: Vec<Removal>,
    ) {
        if Gate::StagedSource.is_open(self.stages.is_empty()) {
            return;
        }
        let withdrawals = self.common.access.withdrawals.iter();
        let withdrawals = withdrawals.filter(|it| it.generation == generation);
        removals.extend(withdrawals.map(|it| it.to_removal()));
        let parts = Vec::from_iter(self.stages.iter().map(|(part, _)| part.clone()));
        self.insert_exposures(&parts, generation, &removals);
    }

    /// Lists, by generation, the flows that open changes have removed and that can still pass.
    pub(super) fn list_held_removals(&mut self) -> Vec<(Generation, Vec<Removal>)> {
        self.search_open_flows();
        let index = self.index_open_flows(Generation(0)..=self.head().generation, &|_| true);
        let removals = self.rule_changes.iter().map(|change| {
            let mut ends_by_services = BTreeMap::<_, [RoaringBitmap; 2]>::new();
            for flow in index.list_flows(change.generation, &[], &self.common, &RuleSet::default())
            {
                let [sources, destinations] = ends_by_services.entry(flow.services).or_default();
                sources.insert(flow.source.0);
                destinations.insert(flow.destination.0);
            }
            let removals = ends_by_services.into_iter().map(|(services, ends)| Removal {
                origin: RemovalOrigin::Parts(change.parts.clone()),
                services: services.to_vec(),
                ends,
                is_same_site: false,
                is_same_user: false,
            });
            (change.generation, removals.collect())
        });
        let withdrawals = self.common.access.withdrawals.iter();
        removals.chain(withdrawals.map(|it| (it.generation, vec![it.to_removal()]))).collect()
    }

    /// Stores the intersections of the staged rules of `parts` with the `removals` of `generation`.
    pub(super) fn insert_exposures(
        &mut self,
        parts: &[PartName],
        generation: Generation,
        removals: &[Removal],
    ) {
        let stages = self.stages.clone();
        let mut cache = SelectorCache::new(&self.common.members);
        for (part, stage) in stages.iter().filter(|(part, _)| parts.binary_search(part).is_ok()) {
            let previous_count = self.stages.exposures.len();
            for removal in removals {
                for rule in stage.iter_rules() {
                    let services = removal.services.iter();
                    let services = services.filter_map(|&it| intersect_services(it, rule.service));
                    let services = Vec::from_iter(services);
                    if services.is_empty() {
                        continue;
                    }
                    let ends = [(0, &rule.source), (1, &rule.destination)]
                        .map(|(side, selector)| &removal.ends[side] & cache.select_nodes(selector));
                    if ends.iter().any(RoaringBitmap::is_empty) {
                        continue;
                    }
                    let removal = Removal {
                        origin: removal.origin.clone(),
                        services,
                        ends,
                        is_same_site: removal.is_same_site || rule.is_same_site,
                        is_same_user: removal.is_same_user
                            || rule.destination == Selector::SameUser,
                    };
                    let exposure =
                        StagedExposure { removal, generation, stage_id: stage.id, stage_end: None };
                    self.stages.exposures.push(Arc::new(exposure));
                }
            }
            if self.stages.exposures.len() > previous_count {
                self.stages.get_mut(part).record_generation(generation, &self.common);
            }
        }
    }

    /// Iterates over the flows of `exposure` to `destination` that the current rules deny there.
    fn iter_exposed_flows<'a>(
        &'a self,
        exposure: &'a StagedExposure,
        destination: NodeId,
    ) -> impl Iterator<Item = OpenFlow> {
        exposure.iter_flows_to(destination, &self.common).filter_map(|flow| {
            let [from, to] = [flow.source, flow.destination].map(|end| &self.common.members[end]);
            let denied =
                subtract_services(flow.services.to_vec(), self.list_accepted_services(from, to));
            (!denied.is_empty()).then(|| OpenFlow { services: denied.into(), ..flow })
        })
    }

    /// Drops the destinations without an open flow. It stops at the first open one of each exposure (R23).
    pub(in crate::mesh) fn forget_closed_exposures(&mut self) {
        let mut exposures = std::mem::take(&mut self.stages.exposures);
        let mut lagging_nodes = HashMap::default();
        exposures.retain_mut(|exposure| {
            let lagging = (lagging_nodes.entry(exposure.generation))
                .or_insert_with(|| list_lagging_candidates(exposure.generation, &self.common));
            let mut destinations = &exposure.removal.ends[1] & &*lagging;
            let is_open = |&id: &NodeId| self.iter_exposed_flows(exposure, id).next().is_some();
            let Some(first_open) = iter_ids(&destinations).find(is_open) else { return false };
            destinations.remove_range(..first_open.0);
            if destinations != exposure.removal.ends[1] {
                Arc::make_mut(exposure).removal.ends[1] = destinations;
            }
            true
        });
        self.stages.exposures = exposures;
    }

    /// Iterates over the exposures that keep `change` open: its own, the earlier ones of its parts, and
    /// those of the grant that it ends.
    pub(in crate::mesh) fn iter_exposures_of(
        &self,
        change: &Change,
    ) -> impl Iterator<Item = &StagedExposure> {
        let ended_id = self.get_ended_grant_id(change);
        self.stages.exposures.iter().map(Arc::as_ref).filter(move |exposure| {
            Some(exposure.generation) == change.generation
                || match &exposure.removal.origin {
                    RemovalOrigin::Grant { id, retag_generations, .. } => {
                        Some(*id) == ended_id
                            || change.generation.is_some_and(|it| retag_generations.contains(&it))
                    }
                    RemovalOrigin::Parts(parts) => (self.rule_changes.find_open(change))
                        .is_some_and(|it| {
                            exposure.generation < it.generation && it.parts.intersects(parts)
                        }),
                }
        })
    }

    /// Iterates over the open flows of [`Self::iter_exposures_of`].
    pub(in crate::mesh) fn iter_exposed_flows_of(
        &self,
        change: &Change,
    ) -> impl Iterator<Item = OpenFlow> {
        self.iter_exposures_of(change).flat_map(move |exposure| {
            let destinations = iter_ids(&exposure.removal.ends[1]);
            destinations.flat_map(move |it| self.iter_exposed_flows(exposure, it))
        })
    }
}
