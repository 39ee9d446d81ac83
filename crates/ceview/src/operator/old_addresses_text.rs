//! Renders what still uses the old addresses of a renumber.

use std::collections::BTreeMap;

use ceview_api::{OldAddressKind, OldAddressUse};

use super::change_text::join_sections;
use super::format::{format_count, format_list, format_relative, format_table, indent};

/// `--json` names every node.
const MAX_NAME_COUNT: usize = 10;

pub fn render_old_address_uses(uses: &[OldAddressUse]) -> String {
    if uses.is_empty() {
        return "Every node has reported, and none uses an old address.\n".into();
    }
    let select_kind = |kind| Vec::from_iter(uses.iter().filter(|it| it.kind == kind));
    let render_section =
        |heading, kind, render_table: fn(&[&OldAddressUse]) -> String| match &select_kind(kind)[..]
        {
            [] => String::new(),
            uses => format!("{heading}\n{}", indent(&render_table(uses))),
        };
    join_sections([
        render_section(
            "Services that listen only on an old address",
            OldAddressKind::Listener,
            render_listeners,
        ),
        render_section(
            "New flows to an old address, which will fail",
            OldAddressKind::NewFlow,
            render_flows,
        ),
        render_section(
            "Open flows on an old address, which continue but cannot reconnect to it",
            OldAddressKind::OpenFlow,
            render_flows,
        ),
        render_section(
            "Nodes that have not reported",
            OldAddressKind::Unreported,
            render_unreported,
        ),
    ])
}

fn render_listeners(uses: &[&OldAddressUse]) -> String {
    let rows =
        uses.iter().map(|it| [it.source.clone(), it.old_address.to_string(), it.service.clone()]);
    format_table(["NODE", "OLD ADDRESS", "SERVICE"], rows)
}

fn render_flows(uses: &[&OldAddressUse]) -> String {
    let rows = uses.iter().map(|it| {
        let (address, reported) =
            (it.old_address.to_string(), format_relative(it.last_reported_unix_ms));
        [it.source.clone(), it.destination.clone(), address, it.service.clone(), reported]
    });
    format_table(["SOURCE", "DESTINATION", "OLD ADDRESS", "SERVICE", "LAST REPORTED"], rows)
}

fn render_unreported(uses: &[&OldAddressUse]) -> String {
    let mut names_by_reason = BTreeMap::<_, Vec<_>>::new();
    for it in uses {
        names_by_reason.entry(it.reason.clone().unwrap_or_default()).or_default().push(&it.source);
    }
    let rows = names_by_reason.into_iter().map(|(reason, names)| {
        let ellipsis = if names.len() > MAX_NAME_COUNT { " ..." } else { "" };
        let examples = format_list(names.iter().take(MAX_NAME_COUNT)) + ellipsis;
        [reason, format_count(names.len() as u64), examples]
    });
    format_table(["REASON", "COUNT", "NODES"], rows)
}
