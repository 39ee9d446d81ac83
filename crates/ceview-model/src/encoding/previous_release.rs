//! What release 0.2.0 knows of the types in log entries and in the mesh state.

/// Returns whether that release decodes variant `index` of the enum `name`. An enum that is not
/// listed is either inside a later variant or field, or not part of a log entry.
pub fn has_variant(name: &str, index: u32) -> bool {
    let variant_count = match name {
        "Action" => 24,
        "Command" => 4,
        "DependencyKind" => 6,
        "NodeSelection" => 3,
        "PeerTarget" => 2,
        "RefusalKind" => 3,
        "Report" => 15,
        "Selector" => 8,
        "TokenScope" => 3,
        "WriteScope" => 5,
        _ => return true,
    };
    index < variant_count
}

/// Returns whether that release has the added field `field` in the struct or enum `name`.
pub fn has_added_field(name: &str, field: &str) -> bool {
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
            | ("Rotation", "queued" | "is_owed" | "covered")
            | ("TokenScope", "allows_other_names" | "scopes")
            | ("Tokens", "imported")
    )
}
