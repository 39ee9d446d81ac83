//! Names each safety gate, so that the model checker can show that none is redundant.

/// A condition that the state machine waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Gate {
    /// A rule change stays open while a removed flow can pass (R8).
    RemovedFlows,
    /// A serial rule change waits for that (R9).
    PreviousRuleChange,
    /// A change skips older queued ones only if it allows every removed flow that can pass (R9).
    SkippedRuleChanges,
    /// A retag waits for each part whose verdicts it changes, and holds those that lose a flow (R9).
    RetaggedParts,
    /// The queue of a part other than `main` waits for the flows that this part removed (R9).
    PartQueue,
    /// A destination holds only the rules of its own version of a staged change (R38).
    StagedRules,
    /// The end of a staged change waits for a destination that may lack its last step (R38).
    StagedDestination,
    /// A removal waits for its destination if a staged rule makes the source pass the flow (R38).
    StagedSource,
    /// A stage waits for a destination that lacks the removal of a flow which it adds (R38).
    ReopenedFlows,
    /// A node with a barrier receives no generation until its return is committed (R8).
    AdmissionBarrier,
    /// The removal of a node that has stopped waits for its offline peers too (R8).
    StoppedNode,
    /// `enforced` waits for the live nodes that lack an earlier rule change (P5).
    EnforcedBacklog,
    /// A generation is kept for a node until it is on that node's disk (R4).
    StoredGeneration,
    /// A replay has the wide generations, which are in no backlog (R4).
    WideReplay,
    /// A dropped peering counts until both ends have acknowledged the drop (R2).
    DroppedPeering,
    /// A node switches its address after it has acknowledged the accept step (R14).
    AddressAccepted,
    /// A node of a staged renumber switches after the operator has advanced it (R26).
    Stage,
    /// An address on which a service listens exclusively is neither replaced nor retired (R25).
    Listeners,
    /// A service that stops keeps its hold (R25).
    StoppedListener,
    /// A node is not taken back while a service listens only on its new address (R25).
    RevertListeners,
    /// An abort waits for a reverted node, which may still be switched (R15).
    RevertedNodes,
    /// Old addresses are retired after every node is switched (R15).
    AddressesSwitched,
    /// Old addresses are retired after every switch wave is acknowledged (R15).
    AddressWavesAcked,
    /// A machine switches from the old mesh after it has acknowledged that it filters (R35).
    LegacyFiltered,
    /// The old mesh is retired after every machine has enrolled (R35).
    LegacyEnrolled,
    /// The old mesh is retired after every enrolled machine is switched (R35).
    LegacySwitched,
    /// The old mesh is retired after every switch is acknowledged (R35).
    LegacyWavesAcked,
    /// An old key is retired after its owner has confirmed (R12).
    OwnerConfirmed,
    /// An old key is retired after every peer has confirmed (R12).
    PeersConfirmed,
    /// A watermark confirms no key that was switched after its generation (R12).
    WatermarkGeneration,
    /// A watermark confirms no key that it lists as an exception (R12).
    WatermarkExceptions,
    /// A cut-off leaves a granted lease in force (R17).
    LeaseOutlivesCutOff,
    /// A lease is usable only from the generation of its grant (R19).
    LeaseGeneration,
    /// A deadline does not count the time that a node's controller is silent (R18).
    ControllerFailover,
    /// A deadline cuts off nobody while a renumber waits for the operator or its drain (R18).
    SuspendedDeadline,
    /// A rotation names a node whose old key a peer may still accept (R12).
    UnawarePeer,
    /// A node that resyncs with fresh keys keeps its old one for peers that missed its cut-off (R12).
    ResyncAcked,
    /// A rotation stays open for the nodes that have to finish an earlier one first (R6).
    QueuedRotation,
    /// A removed flow stays open when both of its ends are revoked (R8).
    RevokedEnds,
    /// An instance that another one has replaced counts until its lease ends (R28).
    EarlierInstance,
    /// A connected instance is not replaced (R28).
    FirstInstance,
    /// No change completes while a node may run a history that a restore lost (R21).
    LostHistory,
    /// A process publishes a fence while an earlier one may forward (R34).
    Fence,
    /// A process renews its lease if another one has had a later lease (R34).
    LatestLease,
    /// A node ends an access grant by its own clock (R39).
    AccessCountdown,
    /// The end of an access grant, or a retag, stays open while a pair can use what it took away (R39).
    WithdrawnAccess,
    /// A node that changes its site loses the flows of same-site rules, like a retagged one (R36).
    SiteMoves,
    /// Such a move holds each part with a same-site rule for the node (R36).
    MovedParts,
    /// A removal is not complete while an old disk with a lease could carry it (R33).
    SuspectedDisk,
    /// A rotation stays open until each WireGuard client has a new key or is cut off (R12).
    ClientKey,
    /// The nodes of a gateway that has lost its devices count until it confirms their stop (R28).
    FormerGateway,
}

impl Gate {
    /// Omits the two gates that only a mesh with devices has. Scenarios remove those.
    pub const ALL: [Self; 49] = [
        Self::RemovedFlows,
        Self::PreviousRuleChange,
        Self::SkippedRuleChanges,
        Self::RetaggedParts,
        Self::PartQueue,
        Self::StagedRules,
        Self::StagedDestination,
        Self::StagedSource,
        Self::ReopenedFlows,
        Self::AdmissionBarrier,
        Self::StoppedNode,
        Self::EnforcedBacklog,
        Self::StoredGeneration,
        Self::WideReplay,
        Self::DroppedPeering,
        Self::AddressAccepted,
        Self::Stage,
        Self::Listeners,
        Self::StoppedListener,
        Self::RevertListeners,
        Self::RevertedNodes,
        Self::AddressesSwitched,
        Self::AddressWavesAcked,
        Self::LegacyFiltered,
        Self::LegacyEnrolled,
        Self::LegacySwitched,
        Self::LegacyWavesAcked,
        Self::OwnerConfirmed,
        Self::PeersConfirmed,
        Self::WatermarkGeneration,
        Self::WatermarkExceptions,
        Self::LeaseOutlivesCutOff,
        Self::LeaseGeneration,
        Self::ControllerFailover,
        Self::SuspendedDeadline,
        Self::UnawarePeer,
        Self::ResyncAcked,
        Self::QueuedRotation,
        Self::RevokedEnds,
        Self::EarlierInstance,
        Self::FirstInstance,
        Self::LostHistory,
        Self::Fence,
        Self::LatestLease,
        Self::AccessCountdown,
        Self::WithdrawnAccess,
        Self::SiteMoves,
        Self::MovedParts,
        Self::SuspectedDisk,
    ];

    /// Returns `condition`, unless a test has removed this gate.
    pub(crate) fn is_open(self, condition: bool) -> bool {
        condition || self.is_removed()
    }

    #[cfg(not(feature = "gate-mutation"))]
    pub(crate) fn is_removed(self) -> bool {
        false
    }

    #[cfg(feature = "gate-mutation")]
    pub(crate) fn is_removed(self) -> bool {
        REMOVED_GATE.get() == Some(self)
    }

    /// Removes `gate` from every state machine that runs on the calling thread.
    #[cfg(feature = "gate-mutation")]
    pub fn set_removed(gate: Option<Self>) {
        REMOVED_GATE.set(gate);
    }
}

#[cfg(feature = "gate-mutation")]
thread_local! {
    static REMOVED_GATE: std::cell::Cell<Option<Gate>> = const { std::cell::Cell::new(None) };
}
