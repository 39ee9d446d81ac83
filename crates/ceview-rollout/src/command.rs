//! The inputs of the state machine, which are the payloads of Raft log entries, and its replies.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::control::{ClusterInfo, NodeStatus, OldAddressUse, PeerTarget};
use ceview_model::{
    AddressReport, ChangeId, ControlPath, Endpoints, Generation, Identity, IdentityKey, InstanceId,
    LockId, NodeId, ProxyListener, Release, RuleDelta, RuleSet, Selector, WireguardKey,
};
use ceview_policy::TextPatch;
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{AckSets, ClusterTime, NodeSet, PartName, Refusal, Settings, Stamp, Token, TokenHash};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub stamp: Stamp,
    pub command: Command,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Command {
    /// Only advances the clock. A leader proposes one after [`Command::TICK_INTERVAL`] without
    /// another entry.
    Tick,
    /// What the nodes of one replica reported. An empty batch shows that the replica is alive.
    Reports {
        replica: ReplicaId,
        /// Increases with each batch of `replica`. A retried proposal can commit again after later
        /// batches, and is then ignored.
        sequence: u64,
        reports: Vec<(NodeId, Report)>,
    },
    Enroll(Vec<Enrollment>),
    Operate(Box<Request>),
    /// Like `Reports`, with each report once for all nodes that made it. `acks` are applied first.
    ReportSets {
        replica: ReplicaId,
        sequence: u64,
        acks: AckSets,
        reports: Vec<(NodeSet, Report)>,
    },
    /// Acknowledgements that need no order, so that a replica can have many such entries in flight.
    Acks(AckSets),
    /// Updates or reports have just waited in the replica's own queues, so its nodes may seem late (R18).
    QueueDelay(ReplicaId),
}

impl Command {
    pub const TICK_INTERVAL: Duration = Duration::from_millis(100);
}

/// Identifies one run of a controller process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId(pub u64);

impl ReplicaId {
    /// Combines a digest of the `address` that serves nodes with a random `run_id`.
    pub fn new(address: &str, run_id: u32) -> Self {
        let digest = blake3::hash(address.as_bytes());
        let prefix = digest.as_bytes().first_chunk().expect("a digest has 32 bytes");
        Self(u64::from(u32::from_be_bytes(*prefix)) << 32 | u64::from(run_id))
    }

    pub fn has_address(self, address: &str) -> bool {
        self == Self::new(address, self.0 as u32)
    }
}

/// A statement by or about one node. Applying a report twice, or late, is safe.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Report {
    /// The node is connected to the reporting replica.
    Online,
    /// The reporting replica has not heard from the node for its heartbeat timeout.
    Offline,
    Ack {
        epoch: u64,
        generation: Generation,
    },
    Status(NodeStatus),
    RequestLease {
        request_id: u64,
    },
    ReleaseLease {
        epoch: u64,
    },
    OfferKeys {
        request: Generation,
        keys: Box<PublicKeys>,
    },
    ConfirmKeys {
        generation: Generation,
        owners: Vec<NodeId>,
    },
    RequestPeering(PeerTarget),
    Idle(Vec<NodeId>),
    SetEndpoints(Box<Endpoints>),
    Resync(Box<Resync>),
    OldAddressUses(Vec<OldAddressUse>),
    Addresses(Arc<AddressReport>),
    /// From a session whose `Hello` differs from what the state has.
    Identify {
        instance: InstanceId,
        release: Box<Release>,
    },
    /// Like `Ack`, but only the generations up to `stored` are on the node's disk (R4).
    EarlyAck {
        epoch: u64,
        generation: Generation,
        stored: Generation,
    },
    /// Follows each `Online`.
    Path(ControlPath),
    ProxyListener(Arc<ProxyListener>),
    /// From a session whose `Hello` has another lock than the state. It precedes `Online` (R33).
    Lock(LockId),
    /// Like `Online`, with the time of the state that admitted the node. It does not displace a
    /// session that another replica admitted later.
    OnlineSince(ClusterTime),

    /// Precedes the admission of a node with an admission barrier, and ends that (R8).
    Return,
    /// From a node with `--gateway`, which enrolls its devices with the token of `token_hash`.
    Gateway {
        token_hash: Box<TokenHash>,
        status: Box<ceview_model::GatewayStatus>,
    },
    /// `ConfirmKeys` for every key that was switched up to `generation`, except those of `exceptions`.
    ConfirmKeysThrough {
        generation: Generation,
        exceptions: Vec<NodeId>,
    },
    /// The `OfferKeys` of several nodes. Only [`crate::group_reports`] produces it.
    KeyOffers(Box<crate::KeyOffers>),
    /// A process that has just started with this lock has dialed while another one is connected (R34).
    ProbeProcess(LockId),
}

impl Report {
    /// The most items in one of a report's lists. A session splits a longer list.
    pub const MAX_LIST_LENGTH: usize = 256;
    /// Bounds the encoding of a node ID and a report from a session, whatever the node sent.
    pub const MAX_ENCODED_BYTES: usize = 4096;

    /// Estimates the time for which the report occupies the log and `apply`, in that of an `Ack` (R23).
    pub fn estimate_cost(&self) -> usize {
        match self {
            Self::ConfirmKeys { owners, .. } => 1 + owners.len() / 2,
            Self::ConfirmKeysThrough { exceptions, .. } => 1 + exceptions.len() / 4,
            Self::OldAddressUses(uses) => 1 + uses.len(),
            Self::Idle(peers) => 1 + 4 * peers.len(),
            Self::Addresses(_) => 2,
            // The first write to a node copies its neighbors while a reader has a clone of the state.
            Self::Offline => 8,
            Self::Online | Self::OnlineSince(_) | Self::RequestLease { .. } => 4,
            // By its size: the leader copies it to every follower, ahead of the next rule change.
            Self::OfferKeys { .. } => 16,
            Self::RequestPeering(_) | Self::Resync(_) => 8,
            _ => 1,
        }
    }
}

/// A node's answer to `ResyncRequired`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Resync {
    /// The incarnation to end.
    pub incarnation: u32,
    /// The identity keys that the node proved.
    pub held_keys: Vec<IdentityKey>,
    /// Answers the key request of a node that missed a rotation.
    pub offer: Option<(Generation, PublicKeys)>,
    #[serde(with = "ceview_model::encoding::added")]
    pub instance: InstanceId,
    /// A key that the state has for the node, and the held keys that are proven to succeed it.
    #[serde(with = "ceview_model::encoding::added")]
    pub succession: Option<(IdentityKey, PublicKeys)>,
    /// Set for a revoked node, which has no session to report its lock, and for a process that
    /// another one has superseded, which is a duplicate while that one is connected (R34).
    #[serde(with = "ceview_model::encoding::added")]
    pub lock_id: LockId,
}

/// A node's two public keys, which are generated and retired together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicKeys {
    pub wireguard: WireguardKey,
    pub identity: IdentityKey,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Enrollment {
    pub token_hash: TokenHash,
    pub name: SmolStr,
    pub keys: PublicKeys,
    /// The generation of the state in which `keys` were unknown. The entry is refused as stale if
    /// they may have been retired since, or if `name` was removed.
    #[serde(with = "ceview_model::encoding::added")]
    pub validated_in: Option<Generation>,
}

impl Enrollment {
    pub fn new(token_hash: TokenHash, name: SmolStr, keys: PublicKeys) -> Self {
        Self { token_hash, name, keys, validated_in: None }
    }
}

/// An operator's request. A repeated `idempotency_key` returns the first outcome (R1).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    pub idempotency_key: u128,
    /// Who asked, for the audit log.
    pub actor: SmolStr,
    pub action: Action,
    /// The reason that the operator gave.
    #[serde(with = "ceview_model::encoding::added")]
    pub message: Option<SmolStr>,
    /// Set by `Mesh::prepare_request` for a renumber and for its abort.
    #[serde(with = "ceview_model::encoding::added")]
    pub translation: Option<PolicyTranslation>,
    /// The event sequence of the state on which the request was validated and authorized. Every entry
    /// that can change either logs an event, so the request is refused after a later one.
    #[serde(with = "ceview_model::encoding::added")]
    pub expected_event_sequence: Option<u64>,
    /// The token that authorized the request, which must still be valid when the entry is applied.
    #[serde(with = "ceview_model::encoding::added")]
    pub token_hash: Option<TokenHash>,
    /// Set by `Mesh::prepare_request` for a rename, which was checked against that policy's tests.
    #[serde(with = "ceview_model::encoding::added")]
    pub policy_basis: Option<PolicyBasis>,
    /// The state on which a guard or a scope was checked. The request is refused on any other.
    #[serde(with = "ceview_model::encoding::added")]
    pub rule_basis: Option<RuleBasis>,
}

impl Request {
    pub fn new(idempotency_key: u128, actor: &str, action: Action) -> Self {
        Self {
            idempotency_key,
            actor: actor.into(),
            action,
            message: None,
            translation: None,
            expected_event_sequence: None,
            token_hash: None,
            policy_basis: None,
            rule_basis: None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    /// Sets the address range of a new mesh. Refused once a range is set.
    Initialize {
        range: Ipv4Net,
    },
    /// The state machine assigns `version`, and ignores a description that changes nothing.
    SetCluster(ClusterInfo),
    /// Declares that saved changes may have been lost. Every node resyncs (R21).
    StartRecoveryEpoch,
    SetSettings(Settings),
    ApplyPolicy(PolicyRequest),
    Renumber(RenumberRequest),
    RotateKeys {
        selection: NodeSelection,
        deadline: Option<Duration>,
    },
    Abort(ChangeId),
    /// Lets a renumber with `is_retire_manual` retire its old addresses.
    ApproveRetire(ChangeId),
    /// Lets a deadline cut off more than 100 nodes and more than half the fleet (R18).
    ApproveCutOff(ChangeId),
    /// States that the named node is powered off: ends its lease and cuts it off.
    ConfirmDown(SmolStr),
    Revoke(SmolStr),
    /// Revokes the named node, or deletes its reservation, and frees its name and address.
    Remove(SmolStr),
    /// Reserves names, addresses and tags for nodes that enroll later.
    ImportInventory(Vec<Reservation>),
    CreateToken {
        hash: TokenHash,
        token: Token,
    },
    /// Takes the [`TokenHash::to_id`] of the token.
    RevokeToken(SmolStr),
    /// Like `SetSettings`, but refused unless the settings are still `expected`.
    ReplaceSettings {
        expected: Box<Settings>,
        settings: Box<Settings>,
    },
    /// Makes this refusal the outcome of the request's idempotency key, unless it has one. An
    /// earlier attempt that is still on its way can then no longer take effect.
    Refuse(Refusal),
    /// Only writes this message to the audit log, for a request about the controllers themselves.
    Audit(String),
    /// Has no effect. A log that release 0.1.0 wrote can contain it.
    UpgradeToVersion2,
    /// Has no effect. A log that release 0.2.0 wrote can contain it.
    UpgradeToVersion3,
    /// Moves the deadline of the open change `id` to `deadline` from now.
    SetDeadline {
        id: ChangeId,
        deadline: Duration,
    },
    /// Lets a renumber switch the selected nodes (R26). Selecting one node also overrides its
    /// listeners (R25). In a staged rule change, it puts them on the new version (R38).
    Advance {
        id: ChangeId,
        selection: NodeSelection,
    },
    /// A rule change that changes no verdict.
    RenameNode {
        name: SmolStr,
        new_name: SmolStr,
    },
    /// Has no effect. `ceview-migration` applies it to a state of version 3.
    UpgradeToVersion4,
    /// Takes the selected nodes of a renumber back to their old addresses, where they wait for
    /// `Advance` (R26). Selecting one node also overrides its listeners (R25).
    Revert {
        id: ChangeId,
        selection: NodeSelection,
    },
    /// Lets nodes route a retired range to their other networks again (R27).
    ReleaseRange(Ipv4Net),
    /// Has no effect. `ceview-migration` applies it to a state of version 3 or 4.
    UpgradeToVersion5,
    /// `ConfirmDown` for each name, or for none if one is refused.
    ConfirmAllDown(Vec<SmolStr>),
    /// Replaces the leader's lookups of the controllers' hosts. It writes no audit entry.
    SetControllerHosts(crate::HostAddresses),
    /// Makes the state version 6. Every controller must support that version, because release 0.4.0
    /// stops at this entry.
    UpgradeToVersion6,
    /// Gives these prefixes to the machines' other networks (R27).
    ExcludePrefixes(Vec<Ipv4Net>),
    WithdrawExclusions(Vec<Ipv4Net>),

    /// Starts a queued rule change and those before it, although removed flows can pass (R9).
    StartChange(ChangeId),
    /// `ImportInventory`, with `devices` among its rows.
    ImportDevices {
        reservations: Vec<Reservation>,
        devices: Vec<crate::DeviceRow>,
        /// Random. A group that needs a key for its WireGuard clients derives it from this.
        seed: ceview_model::GatewaySecret,
    },
    /// Makes this saved rule change the outcome of a request that only repeats it, and changes nothing
    /// else. An earlier attempt that is still on its way can then not undo a later change.
    RepeatChange(ChangeId),
    /// Starts the adoption of the old mesh (R35). If it `is_staged`, it waits for `Advance` and
    /// `ApproveRetire`.
    Adopt {
        is_staged: bool,
    },
    /// Adds an empty part of the policy, which can grant access only to `destinations`.
    CreatePart {
        name: PartName,
        destinations: Vec<Selector>,
    },
    SetPartDestinations {
        name: PartName,
        destinations: Vec<Selector>,
    },
    /// Removes a part that has no rules and no open change, with its history and its token scopes.
    RemovePart(PartName),
    /// Allows flows for a time, beside the policy and its queues (R39).
    GrantAccess(Box<crate::AccessRequest>),
    /// Ends the grant that this change created.
    RevokeAccess(ChangeId),
    Relay(crate::RelayAction),
    /// Keeps a rule change that `revert_after` would abort (R38).
    Confirm(ChangeId),
    /// Makes a state of version 5 or 6 version 7. Every controller must support that version, because
    /// release 0.5.0 stops at this entry.
    UpgradeToVersion7,
    /// Like `RepeatChange`, for a request with the whole text, which makes that change its actor's base.
    RepeatText(ChangeId),
}

impl Action {
    /// Returns whether this only withdraws access, so that no load may delay or refuse it.
    pub fn is_revocation(&self) -> bool {
        matches!(
            self,
            Self::RevokeToken(_) | Self::RevokeAccess(_) | Self::Revoke(_) | Self::Remove(_)
        )
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyRequest {
    /// From `Mesh::compile_policy`. `None` keeps the rules, for a change that only retags.
    /// `Mesh::prepare_request` replaces it with `edit`.
    pub policy: Option<CompiledPolicy>,
    /// New tags and users by node name, which take effect in the same generation as the rules.
    pub retags: Vec<Identity>,
    /// Refuse unless this is the newest saved rule change. `ChangeId(0)` stands for none.
    pub if_match: Option<ChangeId>,
    /// Start without waiting for earlier rule changes (R9).
    pub is_overlapping: bool,
    pub deadline: Option<Duration>,
    #[serde(with = "ceview_model::encoding::added")]
    pub edit: Option<PolicyEdit>,
    #[serde(with = "ceview_model::encoding::added")]
    pub basis: Option<PolicyBasis>,
    /// The version that a rollback restores, for the description.
    #[serde(with = "ceview_model::encoding::added")]
    pub restored_id: Option<ChangeId>,
    /// Wait for earlier rule changes, whatever the settings say (R9).
    #[serde(with = "ceview_model::encoding::added")]
    pub is_serial: bool,
    /// For a rollback: nodes from this ID on joined after its literals were checked (R22).
    #[serde(with = "ceview_model::encoding::added")]
    pub next_node_id: Option<NodeId>,
    /// Set by `Mesh::prepare_request` to the selected part, as is `part_basis`.
    #[serde(with = "ceview_model::encoding::added")]
    pub part: PartName,
    #[serde(with = "ceview_model::encoding::added")]
    pub part_basis: Option<PartBasis>,
    #[serde(with = "ceview_model::encoding::added")]
    pub staging: crate::Staging,
    /// The text is the result of a merge, which the actor has not seen.
    #[serde(with = "ceview_model::encoding::added")]
    pub is_merged: bool,
}

/// The state of the other parts against which the tests of `main` ran for a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartBasis {
    pub(crate) main_revision: u64,
    /// The newest saved change of `main`, if the request depends on tags.
    pub(crate) main_id: Option<ChangeId>,
    /// Set if a test depends on the rules of a part that is neither `main` nor the request's.
    pub(crate) parts_revision: Option<u64>,
}

/// Identifies the saved rules, tags and access grants of all parts. The start of a queued change keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RuleBasis {
    /// The newest rule change, or start or end of an access grant.
    pub(crate) newest_id: ChangeId,
    /// The sum of the parts' saved revisions, which an abort or a renumber increases.
    pub(crate) revision: u64,
}

/// The state of the policy store on which a request was prepared.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyBasis {
    pub(crate) revision: u64,
    /// A later rule change outdates the request only if it retags one of the same nodes.
    pub(crate) newest_id: ChangeId,
    /// That of the parts other than `main`. Only a [`PartBasis`] makes a request depend on it.
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) parts_revision: u64,
}

/// A policy, as its difference from an earlier one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyEdit {
    /// A patch of the text that the store received last, even if that change was aborted.
    pub(crate) text: TextPatch,
    pub(crate) rules: Arc<RuleDelta>,
}

/// The policy in force and the queued ones, with their address literals translated (R10).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyTranslation {
    pub(crate) revision: u64,
    /// Each literal and its translation. Nodes that join meanwhile can change the address plan.
    pub(crate) networks: BTreeMap<Ipv4Net, Ipv4Net>,
    pub(crate) edits: Vec<PolicyEdit>,
    /// The same for the other parts. It omits those whose texts stay as they are.
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) part_edits: BTreeMap<PartName, Vec<PolicyEdit>>,
    #[serde(with = "ceview_model::encoding::added")]
    pub(crate) parts_revision: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompiledPolicy {
    pub text: Arc<str>,
    pub rules: Arc<RuleSet>,
    /// The address plan that the literals refer to. A renumber or its abort starts a new one.
    pub address_version: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RenumberRequest {
    /// The current range moves only the nodes in `explicit_addresses`.
    pub range: Ipv4Net,
    /// New addresses by node name. The other nodes keep their host offsets where those fit.
    pub explicit_addresses: BTreeMap<SmolStr, Ipv4Addr>,
    pub is_retire_manual: bool,
    pub deadline: Option<Duration>,
    /// Switch only the nodes that `Action::Advance` selects. Implies `is_retire_manual`.
    #[serde(with = "ceview_model::encoding::added")]
    pub is_staged: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum NodeSelection {
    All,
    Tag(SmolStr),
    Node(SmolStr),
    Site(SmolStr),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reservation {
    pub identity: Identity,
    /// `None` allocates an address.
    pub address: Option<Ipv4Addr>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Applied,
    /// One result for each enrollment, in order.
    Enrolled(Vec<Result<NodeId, Refusal>>),
    /// The change that the action created or affected, if any.
    Operated(Result<Option<ChangeId>, Refusal>),
}
