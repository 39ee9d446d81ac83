//! Decides how a request changes the membership or the certificate authority. No I/O.
//!
//! Each function returns `None` if the request has already taken effect, so it can be repeated.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use ceview_api::controllers::{ControllerAddresses, ReplicaStatus, RotateAuthorityRequest};
use ceview_model::MembershipStamp;
use ceview_model::control::ClusterInfo;
use ceview_proto::CertificateAuthority;
use ceview_rollout::Refusal;
use openraft::ChangeMembers;

use super::cluster_state::ClusterState;
use super::types::{ControllerId, Member};

const MAX_CONTROLLER_COUNT: usize = 64;

type MembershipPlan = Result<Option<ChangeMembers<ControllerId, Member>>, Refusal>;
type AuthorityPlan = Result<Option<CertificateAuthority>, Refusal>;

pub fn plan_addition(cluster: &ClusterState, member: Member) -> MembershipPlan {
    if cluster.membership.nodes().any(|(_, existing)| existing.join_key == member.join_key) {
        return Ok(None);
    }
    if cluster.membership.nodes().count() >= MAX_CONTROLLER_COUNT {
        return Err(Refusal::conflict(format!(
            "a cluster has at most {MAX_CONTROLLER_COUNT} controllers"
        )));
    }
    let id = ControllerId(cluster.max_controller_id.0 + 1);
    check_addresses_unused(cluster, id, &member.addresses)?;
    Ok(Some(ChangeMembers::AddNodes([(id, member)].into())))
}

/// `current` holds the controllers that are reachable and caught up.
pub fn plan_removal(
    cluster: &ClusterState,
    id: ControllerId,
    current: &BTreeSet<ControllerId>,
) -> MembershipPlan {
    if !(ControllerId(1)..=cluster.max_controller_id).contains(&id) {
        return Err(Refusal::not_found(format!("controller {id} does not exist"))
            .with_help("`ceview controller status` lists the controllers"));
    }
    let mut voters: BTreeSet<_> = cluster.membership.voter_ids().collect();
    if !voters.remove(&id) {
        return Ok(cluster
            .membership
            .get_node(&id)
            .map(|_| ChangeMembers::RemoveNodes([id].into())));
    }
    let current_count = voters.intersection(current).count();
    if 2 * current_count <= voters.len() {
        let message = format!(
            "removing controller {id} would leave no majority: {current_count} of the {} other voters are reachable and caught up",
            voters.len()
        );
        return Err(Refusal::conflict(message)
            .with_help("remove or repair unreachable voters, or join another, first"));
    }
    Ok(Some(ChangeMembers::RemoveVoters([id].into())))
}

pub fn plan_address_change(
    cluster: &ClusterState,
    id: ControllerId,
    addresses: ControllerAddresses,
) -> MembershipPlan {
    let member = cluster.membership.get_node(&id).filter(|member| member.addresses != addresses);
    Ok(member.map(|member| {
        ChangeMembers::SetNodes([(id, Member { addresses, ..member.clone() })].into())
    }))
}

/// Promotes the learners that should vote and are among the `current` controllers.
pub fn plan_promotion(
    cluster: &ClusterState,
    current: &BTreeSet<ControllerId>,
) -> Option<ChangeMembers<ControllerId, Member>> {
    let membership = cluster.membership.membership();
    let is_voting =
        |id: &ControllerId| membership.get_node(id).is_some_and(|member| member.is_voting);
    let learners: BTreeSet<_> = membership
        .non_write_voter_ids()
        .filter(|id| is_voting(id) && current.contains(id))
        .collect();
    (!learners.is_empty()).then_some(ChangeMembers::AddVoterIds(learners))
}

pub fn check_addresses_unused(
    cluster: &ClusterState,
    id: ControllerId,
    addresses: &ControllerAddresses,
) -> Result<(), Refusal> {
    let members = cluster.membership.nodes().map(|(&id, member)| (id, &member.addresses));
    check_peer_address_unused(members, id, addresses)
}

/// Fails if one of `members` other than `id` has the peer address of `addresses`.
fn check_peer_address_unused<'a>(
    mut members: impl Iterator<Item = (ControllerId, &'a ControllerAddresses)>,
    id: ControllerId,
    addresses: &ControllerAddresses,
) -> Result<(), Refusal> {
    match members.find(|(other, it)| *other != id && it.peer_address == addresses.peer_address) {
        None => Ok(()),
        Some((other, _)) => Err(Refusal::conflict(format!(
            "controller {other} has peer_address={}",
            addresses.peer_address
        ))
        .with_help(format!("if its disk is lost, pass `--replace {other}`"))),
    }
}

pub fn plan_rotation(cluster: &ClusterState, request: &RotateAuthorityRequest) -> AuthorityPlan {
    let authority = &cluster.authority;
    if authority.get_name() != request.replaces {
        return Ok(None);
    }
    let lifetime = request.lifetime_seconds.map_or(authority.get_lifetime(), Duration::from_secs);
    authority
        .rotate(SystemTime::now(), lifetime)
        .map(Some)
        .map_err(|error| Refusal::invalid(error.to_string()))
}

/// A controller that still presents a certificate of a retired authority could never reconnect.
pub fn plan_retirement(
    cluster: &ClusterState,
    statuses: &BTreeMap<ControllerId, ReplicaStatus>,
) -> AuthorityPlan {
    let mut authority = cluster.authority.clone();
    authority.retire_previous_roots();
    if authority == cluster.authority {
        return Ok(None);
    }
    let is_rotated =
        |id| statuses.get(id).is_some_and(|status| status.authority.name == authority.get_name());
    if let Some((id, _)) = cluster.membership.nodes().find(|(id, _)| !is_rotated(id)) {
        return Err(Refusal::conflict(format!(
            "controller {id} is unreachable or does not use the current authority yet"
        ))
        .with_help("start that controller or remove it, and try again"));
    }
    Ok(Some(authority))
}

/// Returns whether less than `1 / divisor` of the lifetime of `authority` remains at `now`.
pub fn is_in_last_fraction(
    authority: &CertificateAuthority,
    divisor: u32,
    now: SystemTime,
) -> bool {
    now + authority.get_lifetime() / divisor >= authority.get_expiry()
}

/// Returns what nodes need to know about the controllers. The state machine sets the version and the relays.
pub fn describe_cluster(cluster: &ClusterState) -> ClusterInfo {
    ClusterInfo {
        version: 0,
        controllers: cluster
            .membership
            .nodes()
            .map(|(_, member)| member.addresses.node_address.clone())
            .collect(),
        trust_anchors: cluster.authority.get_trust_anchors(),
        membership: get_published_stamp(cluster),
        regions: Vec::new(),
        relays: Vec::new(),
    }
}

/// Returns the stamp for nodes and operators. A cluster that never had a second ID needs none. A
/// restore changes it, and with it the version of the description.
pub fn get_published_stamp(cluster: &ClusterState) -> Option<MembershipStamp> {
    Some(cluster.get_membership_stamp())
        .filter(|it| it.max_controller_id > 1)
        .map(|stamp| cluster.sign_stamp(stamp))
}
