//! What earlier releases know of the types in log entries and in the mesh state.

/// A release that can share a cluster with this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PreviousRelease {
    V0_2,
    V0_3,
    V0_4,
}

impl PreviousRelease {
    /// Returns whether the release decodes variant `index` of the enum `name`. An enum that is not
    /// listed has gained no variant, is inside a later variant or field, or is not part of a log entry.
    pub(super) fn has_variant(self, name: &str, index: u32) -> bool {
        let variant_counts = match name {
            "Action" => [24, 27, 30],
            "Addresses" => [4, 4, 4],
            "ChangeKind" => [4, 4, 4],
            "ChangeState" => [5, 5, 5],
            "Command" => [4, 4, 4],
            "CutOffReason" => [3, 3, 3],
            "DependencyKind" => [6, 6, 6],
            "Enforcement" => [2, 2, 2],
            "EventKind" => [7, 7, 7],
            "Exposure" => [2, 2, 2],
            "KeyPhase" => [7, 7, 7],
            "KeyStep" => [3, 3, 3],
            "Keys" => [3, 3, 3],
            "Membership" => [5, 5, 5],
            "NodeSelection" => [3, 3, 3],
            "Operation" => [10, 10, 10],
            "PeerTarget" => [2, 2, 2],
            "RefusalKind" => [3, 3, 4],
            "Report" => [15, 18, 20],
            "Selector" => [8, 8, 8],
            "Status" => [2, 2, 2],
            "TokenScope" => [3, 3, 3],
            "WriteScope" => [5, 5, 5],
            _ => return true,
        };
        index < variant_counts[self as usize]
    }

    /// Returns whether the release has the added field `field` in the struct or enum `name`.
    pub(super) fn has_added_field(self, name: &str, field: &str) -> bool {
        is_added_in_0_2(name, field)
            || (self >= Self::V0_3 && is_added_in_0_3(name, field))
            || (self >= Self::V0_4 && is_added_in_0_4(name, field))
    }
}

fn is_added_in_0_2(name: &str, field: &str) -> bool {
    matches!(
        (name, field),
        ("Change", "message" | "cut_off_nodes")
            | ("ControllerMessage", "release" | "lease_terms" | "epoch" | "is_optional")
            | ("Endpoints", "capabilities")
            | ("Exposure", "rules")
            | ("Hello", "release" | "instance" | "succession" | "held_chunks")
            | ("Mesh", "deadlines" | "address_reports")
            | ("Node", "failover_ends_at" | "token_id")
            | ("PendingGeneration", "table")
            | ("PolicyRequest", "edit" | "basis" | "restored_id" | "is_serial")
            | ("PolicyVersion", "is_text_from_actor")
            | ("Renumber", "holds" | "reported")
            | ("RenumberRequest", "is_staged")
            | ("Request", "message" | "translation")
            | ("Resync", "instance" | "succession")
            | ("Rotation", "queued" | "is_deferred" | "covered")
            | ("TokenScope", "allows_other_names" | "scopes")
            | ("Tokens", "imported")
    )
}

fn is_added_in_0_3(name: &str, field: &str) -> bool {
    matches!(
        (name, field),
        ("ChangeLog", "min_next_id")
            | ("Deadline", "is_explicit" | "suspended_until")
            | ("Deadlines", "responsiveness")
            | ("InterfaceReport", "bindings")
            | ("Mesh", "retired_ranges")
            | ("Node", "key_dropped_in" | "lagging_stored" | "path" | "proxy_listener")
            | ("PendingGeneration", "unstored_nodes")
            | ("Prepeering", "plan")
            | ("Renumber", "has_due_wave" | "reverted" | "services")
            | ("ReplicaPresence", "failover")
            | ("Request", "expected_event_sequence")
            | ("Rotations", "old_key_owners")
            | ("RuleChanges", "silent_pairs")
            | ("Settings", "proxy_tags")
    )
}

fn is_added_in_0_4(name: &str, field: &str) -> bool {
    matches!(
        (name, field),
        ("AddressPool", "next_node_ids" | "retired_addresses")
            | ("AddressReports", "earlier_retirements")
            | ("ClusterInfo", "membership")
            | ("Deadlines", "missing_keys" | "timed_requests")
            | ("Enrollment", "validated_in")
            | ("Instances", "has_stopped" | "lock_id" | "stored_lease_end" | "suspected")
            | ("InterfaceReport", "has_unstored_range" | "route_spans")
            | ("Members", "min_enrollment_generation")
            | ("MembershipStamp", "newest_member" | "mac")
            | ("Mesh", "controller_hosts" | "released_ranges")
            | ("Node", "admitted_at" | "membership_generation")
            | ("Peerings", "former")
            | ("PolicyRequest", "next_node_id")
            | (
                "Recovery",
                "has_unconfirmed_lost_nodes"
                    | "lost_lease_end"
                    | "retagged_lease_end"
                    | "started_at"
                    | "unconfirmed"
            )
            | ("Renumber", "may_have_widened_rules" | "unstored")
            | ("Request", "policy_basis" | "token_hash")
            | ("Resync", "lock_id")
            | ("Rotation", "taken_over")
            | ("Rotations", "displaced_keys")
    )
}
