//! Summarizes sites, and keeps rules that use sites away from agents that cannot enforce them (R36).

use std::sync::Arc;

use ceview_model::{Capability, Identity, NodeId, Release, Rule, RuleSet, Selector, Subject};
use foldhash::HashSet;
use roaring::RoaringBitmap;
use smol_str::SmolStr;

use crate::events::format_quantity;
use crate::node_map::iter_ids;
use crate::{Behavior, ClusterTime, Mesh, Node, NodeState, Refusal, format_examples};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SiteState {
    /// A controller serves one of its nodes.
    Connected,
    /// No controller serves any of its nodes, and one of them has a lease.
    Isolated,
    /// None of its enrolled nodes is served or has a lease.
    Stopped,
    /// It has only reserved and revoked nodes.
    Reserved,
}

#[derive(Clone, Copy)]
pub struct Site<'a> {
    mesh: &'a Mesh,
    pub name: &'a SmolStr,
    /// Includes removed nodes.
    node_ids: &'a RoaringBitmap,
}

impl<'a> Site<'a> {
    pub fn iter_nodes(self) -> impl Iterator<Item = &'a Node> {
        let nodes = iter_ids(self.node_ids).map(|node_id| &self.mesh.common.members[node_id]);
        nodes.filter(|node| node.membership != crate::membership::Membership::Removed)
    }

    /// Reads no node of a connected site.
    pub fn get_state(self) -> SiteState {
        if !self.node_ids.is_disjoint(self.mesh.common.members.connected()) {
            SiteState::Connected
        } else if self.iter_lease_ends().next().is_some() {
            SiteState::Isolated
        } else if self.iter_nodes().any(Node::is_member) {
            SiteState::Stopped
        } else {
            SiteState::Reserved
        }
    }

    /// Returns when the last node of an isolated or stopped site went offline.
    pub fn find_offline_time(self) -> Option<ClusterTime> {
        let members = self.iter_nodes().filter(|node| node.is_member());
        let time = members.map(|node| node.offline_since).max();
        time.filter(|_| self.get_state() != SiteState::Connected)
    }

    /// Iterates over the ends of the leases of its members.
    pub fn iter_lease_ends(self) -> impl Iterator<Item = ClusterTime> {
        let is_leased = |node: &&Node| node.is_member() && node.is_leased(self.mesh.now());
        self.iter_nodes().filter(is_leased).map(|node| node.lease.expires_at)
    }

    pub fn count_outdated_agents(self) -> usize {
        self.iter_nodes().filter(|node| has_outdated_agent(node)).count()
    }

    pub fn count_nodes(self, state: NodeState) -> usize {
        self.iter_nodes().filter(|node| node.get_state(self.mesh.now()) == state).count()
    }
}

/// A node that has yet to report its release has an unsupported one.
pub(super) fn has_outdated_agent(node: &Node) -> bool {
    node.is_member() && node.release.is_supported() && !supports_sites(&node.release)
}

fn supports_sites(release: &Release) -> bool {
    release.capabilities.contains(Capability::Sites)
}

impl Mesh {
    /// Iterates over the sites that have a node, in name order.
    pub fn iter_sites(&self) -> impl Iterator<Item = Site<'_>> {
        let members = &self.common.members;
        let sites = members.iter_sites_from(&SmolStr::default());
        sites.map(|(name, node_ids)| Site { mesh: self, name, node_ids }).filter(|site| {
            !site.node_ids.is_disjoint(members.active()) || site.iter_nodes().next().is_some()
        })
    }

    /// Returns whether the view that `node` has stored may lack sites, now that it runs `release`.
    pub(super) fn lacks_stored_sites(&self, node: &Node, release: &Release) -> bool {
        has_outdated_agent(node)
            && supports_sites(release)
            && (self.iter_sites().next().is_some()
                || self.get_rules_in_force().as_slice().iter().any(Rule::uses_sites))
    }

    /// Iterates over `node_id`, and over the standby gateways that would run it after a takeover.
    pub(super) fn iter_agents_of(&self, node_id: NodeId) -> impl Iterator<Item = &Node> {
        let node = &self.common.members[node_id];
        let group = self.get_device(node_id).filter(|_| node.is_member()).map(|(_, group)| group);
        let standbys = group.into_iter().flat_map(|group| &group.standby_gateways);
        [node].into_iter().chain(standbys.filter_map(|&id| self.get_node(id)))
    }

    /// Refuses a change that gives a rule which uses sites to an agent that would deny its flows (P3).
    /// The change adds `added` to the selected part, which then has `rules`.
    pub(super) fn check_site_support(
        &self,
        added: &[Rule],
        rules: &RuleSet,
        retags: &[(NodeId, Arc<Identity>)],
    ) -> Result<(), Refusal> {
        let added = SiteRuleEnds::new(added.iter());
        if !added.0.is_empty() || retags.iter().any(|(_, identity)| identity.site.is_some()) {
            self.common.version.require(Behavior::Sites, "the use of sites")?;
        }
        let find_outdated = |id| self.iter_agents_of(id).find(|agent| has_outdated_agent(agent));
        let is_outdated = |id: &NodeId| find_outdated(*id).is_some();
        let retagged = Vec::from_iter(retags.iter().map(|it| it.0).filter(is_outdated));
        if added.0.is_empty() && retagged.is_empty() {
            return Ok(());
        }
        let previous = self.list_queued_identities();
        let mut identities = previous.clone();
        identities.extend(retags.iter().cloned());
        let nodes = self.iter_nodes().take_while(|_| !added.0.is_empty());
        let nodes =
            nodes.filter(|it| is_outdated(&it.id()) && added.involve(it.to_subject(&identities)));
        let agents = nodes.filter_map(|node| find_outdated(node.id()));
        let mut names = std::collections::BTreeSet::from_iter(agents.map(Node::name));
        let others = self.iter_stores().skip(1).flat_map(|store| store.iter_saved_rules());
        let all = SiteRuleEnds::new(rules.as_slice().iter().chain(others));
        for node in retagged.into_iter().map(|node_id| &self.common.members[node_id]) {
            if all.involve(node.to_subject(&identities)) && !all.involve(node.to_subject(&previous))
            {
                names.extend(find_outdated(node.id()).map(Node::name));
            }
        }
        if names.is_empty() {
            return Ok(());
        }
        Err(Refusal::conflict(format!(
            "the change gives rules with sites to {} of a release before 0.6.0, which would deny their flows: {}",
            format_quantity(names.len(), "agent"),
            format_examples(names.into_iter(), ", ")
        ))
        .with_help("upgrade those agents first; `ceview node list` shows each node's version"))
    }
}

/// The ends of the rules that use sites, each with whether its rule is a same-site one, and their
/// prefix lengths.
struct SiteRuleEnds(HashSet<(Selector, bool)>, u64);

impl SiteRuleEnds {
    fn new<'a>(rules: impl Iterator<Item = &'a Rule>) -> Self {
        let ends = HashSet::from_iter(rules.filter(|rule| rule.uses_sites()).flat_map(|rule| {
            [&rule.source, &rule.destination].map(|end| (end.clone(), rule.is_same_site))
        }));
        let prefix_lengths = ends.iter().fold(0, |bits, (end, _)| bits | end.prefix_length_bit());
        Self(ends, prefix_lengths)
    }

    /// Returns whether one of the rules can allow a flow of `subject`.
    fn involve(&self, subject: Subject<'_>) -> bool {
        subject.list_selectors(self.1).into_iter().any(|selector| {
            self.0.contains(&(selector.clone(), false))
                || subject.identity.site.is_some() && self.0.contains(&(selector, true))
        })
    }
}
