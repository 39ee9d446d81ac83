//! Creates, selects and removes the parts of the policy.
//!
//! Every method that reads or saves "the policy" uses `Mesh::policies`. That is the store of `main`,
//! except in a copy from [`Mesh::select_part`] and inside [`Mesh::edit_part`].

mod main_tests;
mod named_nodes;
mod queue_states;
mod retag_tests;
mod rule_sets;
mod transition;

use std::borrow::Cow;
use std::sync::Arc;

use ceview_model::{ChangeId, Selector};
use ceview_policy::Policy;

use self::queue_states::QueueStates;
pub use self::queue_states::build_overlap_test;
pub use self::transition::RuleTransition;
use crate::invariant::ensure;
use crate::parts::{RuleUnion, check_destinations, translate_destinations, validate_part};
use crate::policy_store::PolicyStore;
use crate::{
    AddressPlan, Behavior, CompiledPolicy, InvariantError, Mesh, PartName, PolicyRequest, Refusal,
};

/// What a list of the parts shows of one.
pub struct PartSummary<'a> {
    pub name: &'a PartName,
    pub destinations: &'a [Selector],
    pub current: &'a CompiledPolicy,
    pub saved: &'a CompiledPolicy,
    /// The newest saved rule change, or `ChangeId(0)`.
    pub saved_id: ChangeId,
    pub queued_count: usize,
}

impl Mesh {
    /// Returns this state with the policy, queue and history of the part `name` in place of those of the
    /// selected one.
    pub fn select_part(&self, name: &PartName) -> Result<Cow<'_, Self>, Refusal> {
        if name == self.get_selected_part() {
            return Ok(Cow::Borrowed(self));
        }
        self.check_part_exists(name)?;
        let mut mesh = self.clone();
        mesh.set_selected_part(name);
        Ok(Cow::Owned(mesh))
    }

    pub fn get_selected_part(&self) -> &PartName {
        self.policies.part()
    }

    /// Iterates over the parts in name order, with `main` first.
    pub fn iter_parts(&self) -> impl Iterator<Item = PartSummary<'_>> {
        let others = self.parts.by_name.iter().map(|(name, part)| (name, &*part.destinations));
        let main = (self.get_main_store().part(), &[Selector::Any][..]);
        [main].into_iter().chain(others).map(|(name, destinations)| {
            let store = self.get_store(name);
            PartSummary {
                name,
                destinations,
                current: store.current(),
                saved: store.get_saved().1,
                saved_id: store.get_saved().0,
                queued_count: store.queue().len() - usize::from(self.stages.get(name).is_some()),
            }
        })
    }

    /// Parses `texts` as the `dst` of a grant. Their literals follow an open renumber.
    pub fn parse_destinations(&self, texts: &[String]) -> Result<Vec<Selector>, Refusal> {
        let mut destinations = std::collections::BTreeSet::new();
        for text in texts {
            let to_refusal = |refusal: Refusal| {
                let cause = refusal.message.lines().next().unwrap_or_default();
                let cause = cause.split_once(": ").map_or(cause, |(_location, cause)| cause);
                Refusal::invalid(format!("the destination {text:?} is invalid: {cause}"))
                    .with_help("give a tag such as tag:db, a site such as site:north, a user, a node's name or a CIDR")
            };
            let grant =
                format!(r#"{{"src": ["autogroup:member"], "dst": [{text:?}], "ip": ["tcp:1"]}}"#);
            let policy = Policy::parse(&format!(r#"{{"grants": [{grant}]}}"#))
                .map_err(|errors| Refusal::invalid(errors.to_string()))
                .and_then(|policy| self.translate_for_saving(Arc::new(policy)))
                .map_err(to_refusal)?;
            if policy.rules().as_slice().is_empty() {
                return Err(to_refusal(Refusal::invalid("it selects no node")));
            }
            destinations.extend(policy.rules().as_slice().iter().map(|it| it.destination.clone()));
        }
        for destination in &destinations {
            if let Selector::Node(name) = destination {
                self.find_node(name).map_err(|refusal| {
                    refusal.with_help(format!("for the nodes of a tag, write tag:{name}"))
                })?;
            }
        }
        Ok(destinations.into_iter().collect())
    }

    /// Fails if `text` declares another part than the selected one. [`Self::check_undeclared_part`]
    /// covers a text without `"part"`, and [`Self::plan_policy`] reports an invalid one.
    pub fn check_declared_part(&self, text: &str) -> Result<(), Refusal> {
        let Ok(policy) = self.policies.compiler.parse(&text.into()) else { return Ok(()) };
        let selected = self.get_selected_part();
        let Some(declared) = policy.get_declared_part() else { return Ok(()) };
        self.common.version.require(Behavior::DeclaredParts, "a policy with \"part\"")?;
        match PartName::parse(declared)? {
            declared if declared == *selected => Ok(()),
            declared => Err(Refusal::invalid(format!(
                "the policy belongs to part {declared}, not to part {selected}"
            ))
            .with_help(format!("give --part {declared}, or edit its \"part\""))),
        }
    }

    pub(super) fn check_part_exists(&self, name: &PartName) -> Result<(), Refusal> {
        if name.is_main() { Ok(()) } else { self.parts.find(name).map(drop) }
    }

    pub(super) fn set_selected_part(&mut self, name: &PartName) {
        let selected = self.get_selected_part().clone();
        for slot in [&selected, name].into_iter().filter(|it| selected != *name && !it.is_main()) {
            std::mem::swap(&mut self.policies, &mut self.parts.get_mut(slot).store);
        }
    }

    /// Runs `edit` with the existing part `name` selected.
    pub(super) fn edit_part<T>(&mut self, name: &PartName, edit: impl FnOnce(&mut Self) -> T) -> T {
        self.set_selected_part(name);
        let revision = self.policies.revision();
        let result = edit(self);
        if !name.is_main() {
            self.parts.revision += self.policies.revision() - revision;
            match self.policies.queue().is_empty() {
                true => _ = self.parts.queued.remove(name),
                false => _ = self.parts.queued.insert(name.clone()),
            }
        }
        self.set_selected_part(&PartName::MAIN);
        result
    }

    /// Returns the store of the existing part `name`.
    pub(super) fn get_store(&self, name: &PartName) -> &PolicyStore {
        match self.get_selected_part() {
            selected if selected == name => &self.policies,
            selected if name.is_main() => &self.parts.by_name[selected].store,
            _ => &self.parts.by_name[name].store,
        }
    }

    /// Returns the store that has the retags.
    pub(super) fn get_main_store(&self) -> &PolicyStore {
        self.get_store(&PartName::MAIN)
    }

    /// Iterates over the stores of all parts, the selected one first.
    pub(super) fn iter_stores(&self) -> impl Iterator<Item = &PolicyStore> {
        [&self.policies].into_iter().chain(self.parts.by_name.values().map(|part| &part.store))
    }

    /// Returns the message for the audit log, as do the next two methods.
    pub(super) fn create_part(
        &mut self,
        name: &PartName,
        destinations: &[Selector],
    ) -> Result<String, Refusal> {
        self.common.version.require(Behavior::PolicyParts, "a policy part")?;
        validate_part(name, destinations)?;
        let is_declared = self.common.version.supports(Behavior::DeclaredParts);
        self.parts.insert(
            name,
            destinations.into(),
            self.policies.current().address_version,
            is_declared,
        )?;
        if self.parts.union.is_none() {
            self.rebuild_union();
        }
        Ok(format!("create part {name} with destinations {}", format_selectors(destinations)))
    }

    pub(super) fn set_part_destinations(
        &mut self,
        name: &PartName,
        destinations: &[Selector],
    ) -> Result<String, Refusal> {
        validate_part(name, destinations)?;
        let rules = self.parts.find(name)?.store.iter_saved_rules();
        check_destinations(name, destinations, rules).map_err(|refusal| {
            refusal.with_help(format!("first apply a policy without it to part {name}"))
        })?;
        self.parts.get_mut(name).destinations = destinations.into();
        self.parts.revision += 1;
        Ok(format!("set the destinations of part {name} to {}", format_selectors(destinations)))
    }

    pub(super) fn remove_part(&mut self, name: &PartName) -> Result<String, Refusal> {
        if name.is_main() {
            return Err(Refusal::invalid("the part main cannot be removed"));
        }
        let store = &self.parts.find(name)?.store;
        if store.iter_saved_rules().next().is_some() {
            return Err(Refusal::conflict(format!("part {name} still has rules")).with_help(format!(
                "first apply a file that has only {{\"part\": \"{name}\"}} with `ceview policy apply FILE --part {name}`"
            )));
        }
        let started = self.rule_changes.iter().filter(|it| it.parts.contains(name)).map(|it| it.id);
        if let Some(id) = started.chain(store.queue().iter().map(|queued| queued.id)).next() {
            return Err(Refusal::conflict(format!("change {id} of part {name} is still open"))
                .with_help(format!("`ceview change show {id}` says what it waits for")));
        }
        self.parts.by_name.remove(name);
        self.parts.revision += 1;
        self.parts.union.take_if(|_| self.parts.by_name.is_empty() && self.stages.is_empty());
        self.tokens.remove_part_scopes(name);
        Ok(format!("remove part {name}"))
    }

    /// Fails if `request` adds a rule outside the destinations of its part, which is selected, or
    /// withholds too many addresses.
    pub(super) fn check_part_bounds(&self, request: &PolicyRequest) -> Result<(), Refusal> {
        let name = self.get_selected_part();
        if name.is_main() {
            return Ok(());
        }
        if !request.retags.is_empty() {
            return Err(Refusal::invalid(format!("a change to part {name} cannot set tags"))
                .with_help("use `ceview node tag`, or give the inventory with the part main"));
        }
        let edited = request.edit.iter().flat_map(|edit| &edit.rules.added);
        let whole = request.policy.iter().flat_map(|policy| policy.rules.as_slice());
        let added = edited.chain(whole);
        check_destinations(name, &self.parts.find(name)?.destinations, added.clone())?;
        match self.common.version.supports(Behavior::WithheldAddresses) {
            true => self.check_withheld_addresses(added),
            false => Ok(()),
        }
    }

    /// Returns the parts other than `main` with their destinations translated by `plan`, and each store
    /// replaced by the result of `translate_store`.
    pub(super) fn translate_parts(
        &self,
        plan: &AddressPlan,
        translate_store: impl Fn(&PolicyStore) -> Result<PolicyStore, Refusal>,
    ) -> Result<crate::parts::Parts, Refusal> {
        let mut parts = self.parts.clone();
        for (name, part) in &self.parts.by_name {
            let destinations = translate_destinations(name, &part.destinations, plan)?;
            let store = translate_store(&part.store)?;
            parts.revision += store.revision() - part.store.revision();
            parts
                .by_name
                .insert(name.clone(), Arc::new(crate::parts::Part { destinations, store }));
        }
        Ok(parts)
    }

    pub(super) fn rebuild_union(&mut self) {
        self.parts.union = self.build_union();
    }

    fn build_union(&self) -> Option<RuleUnion> {
        let is_needed = !self.parts.by_name.is_empty() || !self.stages.is_empty();
        is_needed.then(|| self.build_union_of_stores())
    }

    /// A staged part has the rules of both of its versions (R38).
    pub(super) fn build_union_of_stores(&self) -> RuleUnion {
        let current = self.iter_stores().map(|store| store.current().rules.as_slice());
        RuleUnion::new(current.chain(self.stages.iter().map(|(_, it)| it.get_rules_of(true))))
    }

    pub(super) fn check_part_invariants(&self) -> Result<(), InvariantError> {
        ensure!(self.get_selected_part().is_main(), "part={} is selected", self.policies.part());
        ensure!(self.parts.union == self.build_union(), "the union differs from the parts");
        for (name, part) in &self.parts.by_name {
            let store = &part.store;
            store.check_invariants()?;
            ensure!(store.part() == name, "part={name} has the store of {}", store.part());
            ensure!(store.revision() <= self.parts.revision, "part={name} has a later revision");
            let is_queued = self.parts.queued.contains(name);
            ensure!(is_queued != store.queue().is_empty(), "part={name} has is_queued={is_queued}");
        }
        Ok(())
    }
}

fn format_selectors(selectors: &[Selector]) -> String {
    crate::format_examples(selectors.iter(), ", ")
}
