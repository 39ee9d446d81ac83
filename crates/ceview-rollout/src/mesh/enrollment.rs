//! Reservations, and the enrollment of new nodes.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::Arc;

use ceview_model::{Addresses, Identity, Keys, NodeId, NodeRecord, Selector, WireguardKey};
use ipnet::Ipv4Net;
use smol_str::SmolStr;

use super::new_addresses::Allocators;
use crate::events::{format_examples, format_quantity};
use crate::generations::Draft;
use crate::membership::{Membership, StalenessCheck};
use crate::{
    Behavior, Enrollment, EventKind, Mesh, Node, Observer, Refusal, Reservation, TokenScope,
};

const MAX_TAG_COUNT: usize = 64;

/// The literals by which saved policies select some of the nodes. A new node must not gain the
/// access that was written for others, so only an operator can give it such an address or name.
#[derive(Default)]
pub(super) struct NamedNodes {
    pub networks: Vec<Ipv4Net>,
    pub names: BTreeSet<SmolStr>,
}

/// Validates `identity` and returns its canonical form.
pub(super) fn normalize_identity(identity: &Identity) -> Result<Identity, Refusal> {
    let mut identity =
        Identity { name: identity.name.to_ascii_lowercase().into(), ..identity.clone() };
    identity.tags.sort();
    identity.tags.dedup();
    ceview_policy::validate_name(&identity.name).map_err(Refusal::invalid)?;
    validate_attributes(&identity.tags, identity.user.as_ref(), identity.site.as_ref())?;
    Ok(identity)
}

pub fn validate_tag_count(tag_count: usize) -> Result<(), Refusal> {
    if tag_count > MAX_TAG_COUNT {
        return Err(Refusal::invalid(format!(
            "{tag_count} tags exceed the limit of {MAX_TAG_COUNT}"
        )));
    }
    Ok(())
}

pub(super) fn validate_attributes(
    tags: &[SmolStr],
    user: Option<&SmolStr>,
    site: Option<&SmolStr>,
) -> Result<(), Refusal> {
    site.map_or(Ok(()), |site| ceview_policy::validate_site(site)).map_err(Refusal::invalid)?;
    validate_tag_count(tags.len())?;
    tags.iter().try_for_each(|tag| ceview_policy::validate_tag(tag)).map_err(Refusal::invalid)?;
    user.map_or(Ok(()), |user| ceview_policy::validate_user(user)).map_err(Refusal::invalid)
}

impl Mesh {
    /// Reserves the rows that name no existing node, and returns their names. Importing the same
    /// file again changes nothing.
    pub(super) fn import_inventory(
        &mut self,
        reservations: &[Reservation],
    ) -> Result<Vec<SmolStr>, Refusal> {
        let mut staged = self.clone();
        let requested = reservations.iter().filter_map(|row| row.address.map(Ipv4Net::from));
        let held = self.list_held_addresses();
        let excluded = requested.chain(held.keys().map(|&address| address.into()));
        let mut allocators =
            self.create_allocators(excluded.chain(self.list_named_nodes().networks).collect());
        let queued = self.list_queued_identities();
        let mut added_names = Vec::new();
        for Reservation { identity, address } in reservations {
            let identity = normalize_identity(identity)?;
            staged.tokens.record_import(&identity);
            let Ok(node) = staged.find_node(&identity.name) else {
                if let Some(held) = address.and_then(|address| held.get(&address)) {
                    return Err(held.build_refusal(&identity.name, &self.common));
                }
                added_names.push(identity.name.clone());
                staged.reserve_node(identity, *address, &mut allocators)?;
                continue;
            };
            let (name, addresses) = (&identity.name, node.record.addresses);
            if let Some(address) = address.filter(|&address| !addresses.contains(address)) {
                let message = format!("{name} has address {}, not {address}", addresses.active());
                return Err(
                    Refusal::conflict(message).with_help("move it with `ceview renumber --map`")
                );
            }
            // An export has the identity that the queued changes leave.
            let is_queued = queued.get(&node.id()).is_some_and(|it| **it == identity);
            if *node.record.identity != identity && !is_queued {
                return Err(Refusal::conflict(format!(
                    "{name} exists with other tags, another user or another site"
                ))
                .with_help("retag it with `ceview policy apply --inventory`"));
            }
        }
        *self = staged;
        Ok(added_names)
    }

    /// Returns `2 nodes (a, b)` for the audit entry of an import.
    pub(super) fn describe_imported(&self, names: &[SmolStr], noun: &str) -> String {
        let quantity = format_quantity(names.len(), noun);
        match !names.is_empty() && self.format_version().supports(Behavior::NamedImports) {
            true => format!("{quantity} ({})", format_examples(names.iter(), ", ")),
            false => quantity,
        }
    }

    pub(super) fn list_named_nodes(&self) -> NamedNodes {
        let rules = self.iter_saved_rules().chain(self.get_granted_rules().as_slice());
        let destinations = self.parts.by_name.values().flat_map(|part| part.destinations.iter());
        let mut named = NamedNodes::default();
        let min_prefix_length = match self.get_range() {
            Some(range) => range.prefix_len() + 1,
            None => 32,
        };
        for selector in rules.flat_map(|rule| [&rule.source, &rule.destination]).chain(destinations)
        {
            match selector {
                Selector::Network(network) if network.prefix_len() >= min_prefix_length => {
                    named.networks.push(*network);
                }
                Selector::Node(name) => _ = named.names.insert(name.clone()),
                _ => {}
            }
        }
        named
    }

    /// Adds a reserved node with `requested` or a free address. During a renumber of the whole
    /// mesh, it gets an address in each range.
    fn reserve_node(
        &mut self,
        identity: Identity,
        requested: Option<Ipv4Addr>,
        allocators: &mut Allocators,
    ) -> Result<NodeId, Refusal> {
        let addresses = self.choose_addresses(&identity.name, requested, allocators)?;
        if requested.is_none() {
            self.record_automatic_address(self.common.members.get_next_id());
        }
        Ok(self.insert_reserved(Arc::new(identity), addresses))
    }

    fn insert_reserved(&mut self, identity: Arc<Identity>, mut addresses: Addresses) -> NodeId {
        let id = self.common.members.get_next_id();
        addresses.iter().for_each(|address| self.addresses.assign(address, id));
        if let Some(renumber) = &mut self.renumber {
            addresses = renumber.add_node(id, addresses, &self.common);
        }
        let keys = Keys::Single(WireguardKey([0; 32]));
        self.common.insert_node(Node::new_reserved(NodeRecord {
            id,
            identity,
            addresses,
            keys,
            is_cut_off: false,
            first_epoch: None,
            legacy: Default::default(),
        }));
        id
    }

    pub(super) fn enroll_nodes(
        &mut self,
        enrollments: &[Enrollment],
        observer: &mut dyn Observer,
    ) -> Vec<Result<NodeId, Refusal>> {
        let NamedNodes { networks, names } = self.list_named_nodes();
        let held = self.list_held_addresses().into_keys().map(Ipv4Net::from);
        let mut allocators = self.create_allocators(networks.into_iter().chain(held).collect());
        let staleness = StalenessCheck::new(&self.common.members, enrollments);
        self.take_over_devices(enrollments, &staleness, observer);
        let (mut draft, mut addresses) = (Draft::default(), BTreeSet::new());
        let mut enroll = |enrollment: &Enrollment| {
            if let Some(node_id) = self.rotations.keys().find_owner(&enrollment.keys.identity) {
                return Ok(node_id);
            }
            if staleness.is_stale(enrollment) {
                return Err(Refusal::stale("the enrollment predates a rotation or a removal"));
            }
            if !self.rotations.keys().are_unused(&enrollment.keys) {
                return Err(Refusal::conflict("another node has this WireGuard key"));
            }
            let node_id = match self.find_enrolling_device(&enrollment.name, enrollment.token_hash)
            {
                Some(device_id) if self.common.members.is_member(device_id) => {
                    return Err(Refusal::stale("a later enrollment has taken over the device"));
                }
                Some(device_id) => device_id,
                None => self.claim_name(enrollment, &names, &mut allocators, observer)?,
            };
            self.activate_node(node_id, enrollment, observer);
            draft.add_to_hash(&self.common.members[node_id].record);
            addresses.extend(self.common.members[node_id].record.addresses.iter());
            Ok(node_id)
        };
        let results = enrollments.iter().map(&mut enroll).collect();
        if !draft.is_empty() {
            self.common.publish(draft, observer);
            self.prepeering.request(self.now());
            self.announce_resolver_nodes(|address| addresses.contains(&address), observer);
        }
        results
    }

    /// Returns the reserved node that the enrollment's token entitles it to, and spends the token.
    fn claim_name(
        &mut self,
        enrollment: &Enrollment,
        selected_names: &BTreeSet<SmolStr>,
        allocators: &mut Allocators,
        observer: &mut dyn Observer,
    ) -> Result<NodeId, Refusal> {
        let (hash, name) = (enrollment.token_hash, &enrollment.name);
        let mut token = self.authenticate(hash, self.common.clock.unix_ms())?.clone();
        let node_id = match &mut token.scope {
            TokenScope::Enroll { tags, user, remaining_uses, allows_other_names, site } => {
                *remaining_uses = remaining_uses.map(|count| count - 1);
                let identity = Identity {
                    name: name.clone(),
                    tags: tags.clone(),
                    user: user.clone(),
                    site: site.clone(),
                };
                let identity = normalize_identity(&identity)?;
                self.validate_agent_name(name)?;
                match self.find_node(name) {
                    Ok(node) if token.ephemeral_lease.is_some() => {
                        self.validate_ephemeral_claim(node, hash, &identity, selected_names)?;
                        // The successor gets only what the token grants. Rules may select the
                        // predecessor's address, or a site that an operator gave it.
                        let predecessor_id = node.id();
                        let addresses = self.choose_addresses(&identity.name, None, allocators)?;
                        let actor = format!("token {}", hash.to_id()).into();
                        let description = format!("replace {name}");
                        let deadline = Some(crate::change::NO_DEADLINE);
                        self.remove_member(predecessor_id, &actor, description, deadline, observer);
                        self.record_automatic_address(self.common.members.get_next_id());
                        self.insert_reserved(Arc::new(identity), addresses)
                    }
                    Ok(node) => {
                        let node_id = validate_claim(node, &identity)?;
                        self.validate_queued_retags(node_id, &identity)?;
                        self.record_imported_member(node_id);
                        node_id
                    }
                    Err(_)
                        if !*allows_other_names
                            && self.tokens.has_imported_rows_like(&identity) =>
                    {
                        let message = format!(
                            "token {} enrolls only imported names, and {name} is not one",
                            hash.to_id()
                        );
                        return Err(Refusal::invalid(message).with_help(
                            "correct --name, import the name, or create a token with --allow-other-names",
                        ));
                    }
                    Err(_) if selected_names.contains(&identity.name) => {
                        let selector = Selector::Node(identity.name.clone());
                        let uses = self.describe_selector_uses(|it| *it == selector);
                        let uses = uses.as_deref().unwrap_or("the policy");
                        let message = format!("{uses} names {name}, a node that was removed");
                        return Err(Refusal::conflict(message).with_help(
                            "reserve the name with `ceview inventory import`, or edit the policy",
                        ));
                    }
                    Err(_) => self.reserve_node(identity, None, allocators)?,
                }
            }
            TokenScope::Replace { name: replaced } if replaced.eq_ignore_ascii_case(name) => {
                token.is_revoked = true;
                self.replace_node(self.find_node(name)?.id(), enrollment, observer)
            }
            TokenScope::Replace { name: replaced } => {
                return Err(Refusal::invalid(format!(
                    "the token enrolls {replaced}, not {name:?}"
                )));
            }
            TokenScope::Operator { .. } => {
                return Err(Refusal::invalid("an operator token cannot enroll nodes"));
            }
        };
        if let Some(lease) = token.ephemeral_lease {
            self.common.members.set_ephemeral_lease(node_id, lease);
            Arc::make_mut(&mut self.ephemeral_nodes).insert(node_id.0);
        }
        self.tokens.update(hash, token);
        Ok(node_id)
    }

    /// Removes `node_id`, and returns a reserved node with its identity and addresses.
    fn replace_node(
        &mut self,
        node_id: NodeId,
        enrollment: &Enrollment,
        observer: &mut dyn Observer,
    ) -> NodeId {
        let NodeRecord { id, identity, addresses, .. } =
            self.common.members[node_id].record.clone();
        let actor = format!("token {}", enrollment.token_hash.to_id()).into();
        self.end_membership(
            id,
            Membership::Removed,
            &actor,
            format!("replace {}", enrollment.name),
            Some(crate::change::NO_DEADLINE),
            observer,
        );
        if let Some(renumber) = &mut self.renumber {
            renumber.transfer_holds(id, self.common.members.get_next_id());
        }
        let successor = self.insert_reserved(identity, addresses);
        self.policies.redirect_retags(id, successor);
        self.stages.transfer_sides(id, successor);
        self.retired_ranges.transfer_attempts(id, successor);
        self.renumber.iter_mut().for_each(|it| it.transfer_old_address_uses(id, successor));
        successor
    }

    /// Refuses a row to which a queued change gives attributes that the token does not grant.
    fn validate_queued_retags(&self, node_id: NodeId, granted: &Identity) -> Result<(), Refusal> {
        let exceeds_grant =
            |it: &(NodeId, Arc<Identity>)| it.0 == node_id && !is_granted(&it.1, granted);
        match self.policies.queue().iter().find(|queued| queued.retags.iter().any(exceeds_grant)) {
            Some(queued) => {
                let (name, id) = (&granted.name, queued.id);
                Err(Refusal::conflict(format!("the queued change {id} retags {name}"))
                    .with_help("once it has started, enroll with a token that has the new tags"))
            }
            None => Ok(()),
        }
    }

    fn activate_node(
        &mut self,
        node_id: NodeId,
        enrollment: &Enrollment,
        observer: &mut dyn Observer,
    ) {
        let mut addresses = self.common.members[node_id].record.addresses;
        if let Some(renumber) = &mut self.renumber {
            addresses = renumber.add_node(node_id, addresses, &self.common);
        }
        self.rotations.insert_node(node_id, enrollment.keys, self.now());
        let token_id = Some(enrollment.token_hash.to_id());
        self.common.members.enroll(node_id, enrollment.keys.wireguard, addresses, token_id);
        self.common.record_membership_change(node_id);
        self.record_legacy_membership(node_id);
        self.common.start_incarnation(node_id, observer);
        let predicate = format!("enrolled with token {}", enrollment.token_hash.to_id());
        self.log_node_event(EventKind::NodeEnrolled, node_id, &predicate);
    }
}

/// Checks that a token which grants `granted` may enroll as the existing `node`.
fn validate_claim(node: &Node, granted: &Identity) -> Result<NodeId, Refusal> {
    let (name, reserved) = (node.name(), &node.record.identity);
    if node.membership != Membership::Reserved {
        return Err(Refusal::conflict(format!("a node named {name} is already enrolled"))
            .with_help(format!(
                "to replace it, use a token from `ceview token create --replace {name}`"
            )));
    }
    if let Some(site) = granted.site.as_ref().filter(|_| granted.site != reserved.site) {
        return Err(Refusal::conflict(format!(
            "{name} is not reserved in the token's site {site}"
        ))
        .with_help(format!(
            "create a token without --site, or with the site that `ceview node show {name}` lists"
        )));
    }
    if !is_granted(reserved, granted) {
        // The reservation's attributes stay private, because the token does not grant them.
        let user =
            granted.user.as_ref().map(|user| format!(" and user {user}")).unwrap_or_default();
        return Err(Refusal::conflict(format!(
            "{name} is reserved with other tags or another user than the token's [{}]{user}",
            granted.tags.join(" ")
        ))
        .with_help(format!(
            "create a token with exactly the tags that `ceview node show {name}` lists"
        )));
    }
    Ok(node.id())
}

pub(super) fn is_granted(reserved: &Identity, granted: &Identity) -> bool {
    // Rules ignore the user of a tagged node.
    let is_user_granted =
        granted.user == reserved.user || granted.user.is_none() && !granted.tags.is_empty();
    granted.tags == reserved.tags
        && is_user_granted
        && (granted.site.is_none() || granted.site == reserved.site)
}
