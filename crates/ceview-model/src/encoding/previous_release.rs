//! The enums in the control messages and log entries of release 0.1.0.

/// Returns whether that release decodes variant `index` of the enum `name`.
#[inline]
pub fn has_variant(name: &str, index: u32) -> bool {
    let variant_count = match name {
        "Action" => 20,
        "Addresses" => 4,
        "Command" => 4,
        "ControllerMessage" => 12,
        "Keys" => 3,
        "NodeMessage" => 13,
        "NodeSelection" => 3,
        "Operation" => 8,
        "PeerTarget" => 2,
        "PeeringRefusal" => 2,
        "RefusalKind" => 3,
        "Rejection" => 6,
        "Reply" => 3,
        "Report" => 13,
        "ResyncReason" => 3,
        "Selector" => 8,
        "TokenScope" => 3,
        _ => return true,
    };
    index < variant_count
}
