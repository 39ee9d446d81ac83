//! Keeps an exported inventory from overwriting tags that have changed since the export.

use std::collections::BTreeMap;

use ceview_api::InventoryRow;
use ceview_model::Identity;
use ceview_rollout::{Mesh, Refusal, format_examples};

use super::convert::to_identity;

/// Omits the name, which a rename changes. The prefix keeps a spreadsheet from reading a number.
pub fn compute_export_digest(identity: &Identity) -> String {
    let site = identity.site.as_ref().map(|site| format!(" site:{site}")).unwrap_or_default();
    let text =
        format!("{} {}{site}", identity.user.as_deref().unwrap_or(""), identity.tags.join(" "));
    format!("x{}", &blake3::hash(text.as_bytes()).to_hex()[..12])
}

/// Refuses the `retags` whose rows in `inventory` were exported with other tags, user or site than
/// their nodes have now.
pub fn check_export_digests(
    mesh: &Mesh,
    inventory: &[InventoryRow],
    retags: &[Identity],
) -> Result<(), Refusal> {
    let digests = BTreeMap::from_iter(
        inventory
            .iter()
            .filter_map(|row| Some((to_identity(row).name, row.export_digest.as_ref()?))),
    );
    let queued = mesh.list_queued_identities();
    let mut stale_names = Vec::new();
    for retag in retags {
        let Some(digest) = digests.get(&retag.name) else { continue };
        let current = mesh.find_node(&retag.name)?.to_subject(&queued).identity;
        if !compute_export_digest(current).eq_ignore_ascii_case(digest) {
            stale_names.push(&retag.name);
        }
    }
    if stale_names.is_empty() {
        return Ok(());
    }
    let names = format_examples(stale_names.into_iter(), ", ");
    let message = format!(
        "the tags, users or sites of these nodes have changed since the inventory was exported: {names}"
    );
    Err(Refusal::conflict(message).with_help(
        "edit a new `ceview inventory export`, or overwrite them with --force, as after a restore",
    ))
}
