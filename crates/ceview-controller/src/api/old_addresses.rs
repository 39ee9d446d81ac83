//! Describes what still uses the old addresses of a renumber (R24).

use ceview_api::{OldAddressKind, OldAddressUse};
use ceview_model::{ChangeId, Service};
use ceview_rollout::{self as rollout, Mesh, OldAddressEntry};

use super::progress::get_known_node;

/// Lists nothing for a change that has no old addresses to retire.
pub fn list_old_address_uses(mesh: &Mesh, id: ChangeId) -> Vec<OldAddressUse> {
    iter_entries(mesh, id).map(|entry| describe_entry(mesh, entry)).collect()
}

pub fn iter_entries(mesh: &Mesh, id: ChangeId) -> impl Iterator<Item = OldAddressEntry> {
    mesh.iter_old_address_entries(id).into_iter().flatten().flat_map(|(_, entries)| entries)
}

pub fn describe_entry(mesh: &Mesh, entry: rollout::OldAddressEntry) -> OldAddressUse {
    let (kind, reason) = match entry.kind {
        rollout::OldAddressKind::OpenFlow => (OldAddressKind::OpenFlow, None),
        rollout::OldAddressKind::NewFlow => (OldAddressKind::NewFlow, None),
        rollout::OldAddressKind::Listener => (OldAddressKind::Listener, None),
        rollout::OldAddressKind::Unreported(reason) => (OldAddressKind::Unreported, Some(reason)),
    };
    let [source, destination] = entry.ends.map(|end| get_known_node(mesh, end).name().to_string());
    let service = entry.service.map(|(protocol, port)| Service::format_port(protocol, port));
    OldAddressUse {
        kind,
        source,
        destination,
        old_address: entry.address,
        service: service.unwrap_or_default(),
        reason: reason.map(|reason| reason.to_string()),
        last_reported_unix_ms: entry.reported_at.map_or(0, |time| mesh.to_unix_ms(time)),
    }
}
