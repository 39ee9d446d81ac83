//! The added fields that releases 0.2.0 and 0.3.0 stored, which the digests of their samples cover.

use ceview_model::encoding::PreviousRelease;

pub const RELEASE_0_2: PreviousRelease =
    PreviousRelease { count_variants: |_| None, has_added_field: is_added_in_0_2 };
pub const RELEASE_0_3: PreviousRelease = PreviousRelease {
    has_added_field: |name, field| is_added_in_0_2(name, field) || is_added_in_0_3(name, field),
    ..RELEASE_0_2
};

fn is_added_in_0_2(name: &str, field: &str) -> bool {
    matches!(
        (name, field),
        ("Change", "message" | "cut_off_nodes")
            | ("Endpoints", "capabilities")
            | ("Exposure", "rules")
            | ("Mesh", "deadlines" | "address_reports")
            | ("Node", "failover_ends_at" | "token_id")
            | ("PendingGeneration", "table")
            | ("PolicyRequest", "edit" | "basis" | "restored_id")
            | ("PolicyRequest", "is_serial")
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
            | ("Node", "key_dropped_in" | "lagging_stored" | "path")
            | ("Node", "proxy_listener")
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
