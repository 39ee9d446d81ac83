//! What earlier releases know of the types in log entries and in the mesh state.

/// A release that can share a cluster with this one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PreviousRelease {
    V0_2,
    V0_3,
}

impl PreviousRelease {
    /// Returns whether the release decodes variant `index` of the enum `name`. An enum that is not
    /// listed has gained no variant, is inside a later variant or field, or is not part of a log entry.
    pub(super) fn has_variant(self, name: &str, index: u32) -> bool {
        let variant_counts = match name {
            "Action" => [24, 27],
            "Command" => [4, 4],
            "DependencyKind" => [6, 6],
            "NodeSelection" => [3, 3],
            "PeerTarget" => [2, 2],
            "RefusalKind" => [3, 3],
            "Report" => [15, 18],
            "Selector" => [8, 8],
            "TokenScope" => [3, 3],
            "WriteScope" => [5, 5],
            _ => return true,
        };
        index < variant_counts[self as usize]
    }

    /// Returns whether the release has the added field `field` in the struct or enum `name`.
    pub(super) fn has_added_field(self, name: &str, field: &str) -> bool {
        is_added_in_0_2(name, field) || (self == Self::V0_3 && is_added_in_0_3(name, field))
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
