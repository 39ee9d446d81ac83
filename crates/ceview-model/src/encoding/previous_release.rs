//! What releases 0.4.0 and 0.5.0 know of the types in log entries and in the mesh state.

/// The fields and variants that an earlier release decodes.
#[derive(Clone, Copy, Debug)]
pub struct PreviousRelease {
    /// Takes the name of an enum. `None` stands for one that is inside a later variant or field, or
    /// that is in no log entry and no mesh state.
    pub count_variants: fn(&str) -> Option<u32>,
    /// Takes the name of a struct or enum, and that of one of its added fields.
    pub has_added_field: fn(&str, &str) -> bool,
}

impl PreviousRelease {
    pub const V0_4: Self =
        Self { count_variants: count_variants_of_0_4, has_added_field: has_added_field_of_0_4 };
    pub const V0_5: Self =
        Self { count_variants: count_variants_of_0_5, has_added_field: has_added_field_of_0_5 };

    pub(super) fn has_variant(self, name: &str, index: u32) -> bool {
        (self.count_variants)(name).is_none_or(|count| index < count)
    }
}

fn count_variants_of_0_4(name: &str) -> Option<u32> {
    Some(match name {
        "Action" => 30,
        "Addresses" => 4,
        "ChangeKind" => 4,
        "ChangeState" => 5,
        "Command" => 4,
        "CutOffReason" => 3,
        "DependencyKind" => 6,
        "Enforcement" => 2,
        "EventKind" => 7,
        "Exposure" => 2,
        "KeyPhase" => 7,
        "KeyStep" => 3,
        "Keys" => 3,
        "Membership" => 5,
        "NodeSelection" => 3,
        "Operation" => 10,
        "PeerTarget" => 2,
        "RefusalKind" => 4,
        "Report" => 20,
        "Selector" => 8,
        "Status" => 2,
        "TokenScope" => 3,
        "WriteScope" => 5,
        _ => return None,
    })
}

fn has_added_field_of_0_4(name: &str, field: &str) -> bool {
    matches!(
        (name, field),
        ("AddressPool", "next_node_ids" | "retired_addresses")
            | ("AddressReports", "earlier_retirements")
            | ("Change", "message" | "cut_off_nodes")
            | ("ChangeLog", "min_next_id")
            | ("ClusterInfo", "membership")
            | ("Deadline", "is_explicit" | "suspended_until")
            | ("Deadlines", "responsiveness" | "missing_keys" | "timed_requests")
            | ("Endpoints", "capabilities")
            | ("Enrollment", "validated_in")
            | ("Exposure", "rules")
            | ("Instances", "has_stopped" | "lock_id" | "stored_lease_end")
            | ("Instances", "suspected")
            | ("InterfaceReport", "bindings" | "has_unstored_range" | "route_spans")
            | ("Members", "min_enrollment_generation")
            | ("MembershipStamp", "newest_member" | "mac")
            | ("Mesh", "deadlines" | "address_reports" | "retired_ranges")
            | ("Mesh", "controller_hosts" | "released_ranges")
            | ("Node", "failover_ends_at" | "token_id" | "key_dropped_in")
            | ("Node", "lagging_stored" | "path" | "proxy_listener")
            | ("Node", "admitted_at" | "membership_generation")
            | ("Peerings", "former")
            | ("PendingGeneration", "table" | "unstored_nodes")
            | ("PolicyRequest", "edit" | "basis" | "restored_id")
            | ("PolicyRequest", "is_serial" | "next_node_id")
            | ("PolicyVersion", "is_text_from_actor")
            | ("Prepeering", "plan")
            | ("Recovery", "lost_lease_end" | "retagged_lease_end" | "started_at")
            | ("Recovery", "unconfirmed" | "has_unconfirmed_lost_nodes")
            | ("Renumber", "holds" | "reported" | "has_due_wave")
            | ("Renumber", "reverted" | "services" | "may_have_widened_rules")
            | ("Renumber", "unstored")
            | ("RenumberRequest", "is_staged")
            | ("ReplicaPresence", "failover")
            | ("Request", "message" | "translation" | "expected_event_sequence")
            | ("Request", "policy_basis" | "token_hash")
            | ("Resync", "instance" | "succession" | "lock_id")
            | ("Rotation", "queued" | "is_deferred" | "covered")
            | ("Rotation", "taken_over")
            | ("Rotations", "old_key_owners" | "displaced_keys")
            | ("RuleChanges", "silent_pairs")
            | ("Settings", "proxy_tags")
            | ("TokenScope", "allows_other_names" | "scopes")
            | ("Tokens", "imported")
    )
}

fn count_variants_of_0_5(name: &str) -> Option<u32> {
    Some(match name {
        "Action" => 40,
        "ChangeKind" => 5,
        "Command" => 6,
        "CutOffReason" => 4,
        "DeviceLink" => 2,
        "EventKind" => 8,
        "ExclusionOrigin" => 3,
        "ExclusionState" => 2,
        "IpAddr" => 2,
        "LegacyState" => 6,
        "Operation" => 11,
        "Report" => 24,
        "Result" => 2,
        "SocketAddr" => 2,
        "Stage" => 4,
        "WriteScope" => 6,
        _ => return count_variants_of_0_4(name),
    })
}

fn has_added_field_of_0_5(name: &str, field: &str) -> bool {
    has_added_field_of_0_4(name, field)
        || matches!(
            (name, field),
            ("AcceptWave", "fill_percent")
                | ("Change", "part" | "skip")
                | ("ClusterInfo", "regions")
                | ("Common", "legacy_peers")
                | ("Endpoints", "fence")
                | ("Enforcements", "backlogs")
                | ("Exposure", "previous_part_rules")
                | ("InterfaceReport", "exclusion_revision" | "legacy")
                | ("KeySwitch", "confirmed")
                | ("Mesh", "adoption" | "devices" | "exclusions")
                | ("Mesh", "first_unswept_id" | "nodes_with_unconfirmed_addresses" | "parts")
                | ("Mesh", "wave_credit")
                | ("NodeRecord", "first_epoch" | "legacy")
                | ("Peerings", "next_dropped_pair")
                | ("PendingGeneration", "classes")
                | ("PolicyBasis", "parts_revision")
                | ("PolicyRequest", "part" | "part_basis")
                | ("PolicyStore", "part" | "start_count")
                | ("PolicyTranslation", "part_edits" | "parts_revision")
                | ("PolicyVersion", "is_skipped")
                | ("Prepeering", "is_pruned" | "pass")
                | ("Removal", "is_complete" | "parts")
                | ("RequestCache", "unchanged_keys")
                | ("Revocations", "device_peers" | "stopped")
                | ("Rotations", "watermarks")
                | ("RuleChange", "is_provisional" | "parts")
                | ("RuleChanges", "barriers" | "generations" | "next_provisional_check_at")
                | ("RuleChanges", "reviews")
        )
}
