//! Names each way in which a state version behaves differently from the one before it.
//!
//! Controllers of two releases apply one log until an entry upgrades the state. So
//! [`crate::Mesh::apply`] does exactly what release 0.4.0 does at version 5, and what release 0.5.0
//! does at version 6, down to the texts of events. `tests/it/replay.rs` compares them.

use crate::{FormatVersion, Refusal};

/// The variants are in the order of their versions. A new one is last, and starts with [`FormatVersion::LATEST`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Behavior {
    /// The log has reports with sets of nodes, and acknowledgements in entries of their own (R5).
    ReportSets,
    /// The silent nodes, and those of a dead replica, are judged in parts, by several entries (R23).
    CohortTimers,
    /// A generation for much of the fleet is in no backlog, and a timer compacts pending ones (R23).
    WideGenerations,
    /// Log entries, the state and the controllers' messages may have what release 0.5.0 adds to 0.4.0.
    UnrestrictedLog,
    /// A kernel interface routes every address that no exclusion covers, so the nodes' reports only
    /// refuse a plan, or make an automatic address the last unused one.
    AddressExclusions,
    /// A node that may have an earlier process publishes a fence, in place of getting fresh keys (R34).
    Fences,
    /// A session from before a node's last resync neither connects the node nor offers keys for it (R28).
    ReplacedSessions,
    /// A process that an exact copy has superseded is refused while that copy is connected (R34).
    DuplicateProcesses,
    /// A restore assumes no peering, lease, address or node ID of the lost history.
    UnknownLostHistory,
    /// A removal waits only for flows that can pass and that the rules still deny (R8, R9).
    ExactRemovedFlows,
    /// A rule change is `enforced` only once its live nodes have the earlier ones too (P5).
    EnforcedBacklogs,
    /// A rule change that waits only for suspected instances is marked as provisional (R33).
    ProvisionalChanges,
    /// The removal of a node that has stopped cleanly waits for no offline peer (R8).
    TrustedStops,
    /// A request that repeats the saved policy and tags records its outcome, and saves no change (R1).
    RepeatedChanges,
    /// Nodes can share an old mesh, which an adoption replaces (R35).
    Adoptions,
    /// Every controller can merge a policy edit that another one forwards (R23).
    ForwardedEdits,
    /// The start of a queued rule change outdates no edit that is being prepared (R23).
    EditsAcrossStarts,
    /// A node confirms all keys up to a generation at once, and a switch lists no confirmers (R12).
    KeyWatermarks,
    /// Waves are small, keep a site together, and wait for the answers to earlier ones (R32).
    PacedWaves,
    /// A pass over the peerings takes many entries, and a generation stores a new peer once (R23).
    SlicedPeeringPasses,
    /// The policy is a union of parts, each with its own queue (R9).
    PolicyParts,

    // Version 7 starts here.
    /// The audit entry of an import names the first nodes that it adds.
    NamedImports,
    /// Every controller passes diagnostic queries to its nodes, and a token can have the scope `diagnose`.
    Diagnostics,
    /// The search for open flows takes many entries, and so does forgetting the closed ones (R23).
    SlicedSearches,
    /// The nodes that a sweep cuts off are divided among the following entries (R23).
    SlicedCutOffs,
    /// A node can have a site, and rules can select or compare sites (R36).
    Sites,
    /// Operators can grant access for a time, which the nodes count down (R39).
    AccessGrants,
    /// Relays can run apart from the controllers (R41).
    DedicatedRelays,
    /// A rule change can be staged, or aborted unless it is confirmed (R38).
    StagedChanges,
    /// A token can enroll nodes that are removed once they have no lease (R17).
    EphemeralNodes,
    /// The policy history keeps the version before the one in force, and the texts of every version (R22).
    RetainedVersions,
    /// A request can depend on the saved rules, tags and access grants of all parts.
    RuleBases,
    /// A retag belongs to the parts of each open retag of the same node (R9).
    RepeatedRetags,
    /// An operator's base is its last whole text, also one that changed nothing, and never a merge (R22).
    SubmittedTexts,
    /// The outcome of an operator's request is kept for a day, however many requests follow (R1).
    TimedOutcomes,
    /// A policy names its part.
    DeclaredParts,
    /// The subnets that parts name leave half of the free addresses to new nodes.
    WithheldAddresses,
    /// A client's key that was replaced, cut off or revoked is never valid again.
    RetiredClientKeys,
    /// The revocation of a gateway waits until its WireGuard clients have new files (R8).
    ExposedClients,
    /// A gateway confirms the stop of a revoked device, and a confirmed stop ends a stored lease (R8).
    DeviceStops,
    /// The pairs of a large outage get their barriers in several entries, ahead of a change (R23).
    SlicedBarriers,
    /// A scan reads the confirmers of a key only once the first has confirmed, in shorter slices (R23).
    LazyKeyScans,
    /// A peering pass has shorter slices, and a renumber restarts it only for a literal (R23).
    ShortPeeringSlices,
    /// Waves slow down while a replica lags, and requests weigh more in a large cluster (R32).
    LagAwareWaves,
    /// The stored state omits the index of the keys, which a reader derives.
    DerivedKeyIndex,
    /// A replica reports the delays in its own queues, which no deadline counts against its nodes (R18).
    QueueDelays,
    /// After a restore, a gateway's report gives a client the key that it had in the lost history (R21).
    LostClientKeys,
    /// A restore reverses the order of the automatic addresses (R21).
    ReversedAllocation,
    /// A machine of an old mesh that observes, has no lease or never started filters nothing (R35).
    UnfilteredMachines,
    /// A gateway's instance confirms only its own stop of the devices' nodes, also once it is revoked (R28).
    GatewayInstances,
    /// A client's next file routes the retired ranges that its earlier files route (R16).
    RetiredClientRoutes,
    /// A renumber takes no LAN of devices, and waits for a device that lacks the new route (R25, R27).
    DeviceRoutes,
    /// An agent that has restarted without the options of a gateway leaves its groups.
    DisabledGateways,
    /// A skipped removal is undone by any later rule that allows one of its flows (R9).
    ReopenedSkips,
    /// Two offline nodes get an admission barrier before they are peered ahead of use (R9).
    UnpeeredBarriers,
    /// Ends [`Self::TrustedStops`]: every removal waits for each peer that may accept the node's key (R8).
    UntrustedStops,
    /// The hold of a mass cut-off counts the silent nodes that later waves will wait for (R18).
    UnsentWaves,
    /// A rotation waits for the retirement of each of its keys, also if it has no wave for that (R12).
    SharedRetirements,
    /// A process with another lock replaces a connected one only if that does not answer a probe (R34).
    ProcessProbes,
    /// A generation follows the retirement of an authority, so that the nodes acknowledge it.
    TrustGenerations,
    /// A node that has acknowledged the drop of a peering owes no confirmation of that peer's key (R12).
    DroppedConfirmers,
    /// A group without an active gateway waits for the one that its devices or its clients' files know.
    ReservedGroups,
    /// Gateways that do not hear each other on their LAN take no turns.
    SplitLans,
    /// A rule change that can add a flow is not complete while a silent live node lacks it (P6).
    EnforcedAdditions,
    /// A former peer that has acknowledged the drop of its peering accepts no old key (R12).
    DroppedAcceptors,
    /// The confirmation that a gateway is down ends its devices' instances in the same entry (R28).
    ImmediateGatewayStops,
}

impl Behavior {
    fn get_first_version(self) -> FormatVersion {
        if self <= Self::PolicyParts { FormatVersion::V6 } else { FormatVersion::V7 }
    }
}

impl FormatVersion {
    /// Returns whether a state of this version has `behavior`.
    pub fn supports(self, behavior: Behavior) -> bool {
        self >= behavior.get_first_version()
    }

    /// Returns how much work one entry does of what `behavior` divides: `limit`, or all of it.
    pub(crate) fn limit_slice(self, behavior: Behavior, limit: usize) -> usize {
        match self.supports(behavior) {
            true if crate::waves::has_single_node_waves() => 1,
            true => limit,
            false => usize::MAX,
        }
    }

    /// Refuses `feature`, a noun phrase such as "adding a device", unless this version has `behavior`.
    pub fn require(self, behavior: Behavior, feature: &str) -> Result<(), Refusal> {
        if self.supports(behavior) { Ok(()) } else { Err(self.build_upgrade_refusal(feature)) }
    }

    pub(crate) fn build_upgrade_refusal(self, feature: &str) -> Refusal {
        let latest = Self::LATEST;
        Refusal::conflict(format!(
            "{feature} needs state version {latest}, and the mesh has version {self}"
        ))
        .with_help("upgrade every controller, then run `ceview controller finalize-upgrade`")
    }
}
