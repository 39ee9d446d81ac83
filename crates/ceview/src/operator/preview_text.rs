//! Renders a dry run, and the difference between two policies.

use ceview_api::{
    AddressMap, AddressMove, ChangeKind, Collision, FlowChange, FlowDiff, Hold, Preview,
};

use super::change_text::{join_sections, render_open_flows, render_stragglers};
use super::format::{
    format_count, format_list, format_omitted, format_quantity, format_table, indent,
};
use super::old_addresses_text::render_old_address_uses;
use super::usage_text::render_impact;

/// `--json` prints the longer lists.
const MAX_ROW_COUNT: usize = 20;
const MAX_DIFF_LINE_COUNT: usize = 200;

pub fn render_preview(preview: &Preview) -> String {
    if preview.is_unchanged {
        return "Dry run. The policy and tags are unchanged, so this would save nothing.\n".into();
    }
    let mut headline =
        format!("Dry run, nothing was changed. This would {}.\n", preview.description);
    if preview.kind.is_some() {
        headline += &format!("It affects {}.\n", format_quantity(preview.audience_count, "node"));
    }
    if let Some(id) = preview.queued_behind {
        headline += &format!("It would queue behind change {id}, unless --overlap is given.\n");
    } else if preview.is_queued {
        headline += "It would queue until no two machines can run the rules that a restore lost, unless --overlap is given.\n";
    }
    if !preview.released_changes.is_empty() {
        headline += &format!("It would {}.\n", describe_release(&preview.released_changes));
    }
    let text_diff =
        preview.text_diff.as_deref().filter(|_| preview.kind == Some(ChangeKind::Renumber));
    let mut stragglers = preview.stragglers.clone();
    stragglers.nodes.truncate(MAX_ROW_COUNT);
    let open_flows = &preview.open_flows[..preview.open_flows.len().min(MAX_ROW_COUNT)];
    join_sections([
        headline,
        preview.flows.as_ref().map(render_flow_diff).unwrap_or_default(),
        preview.impact.as_ref().map(render_impact).unwrap_or_default(),
        preview.address_map.as_ref().map(render_address_map).unwrap_or_default(),
        preview.old_address_uses.as_deref().map(render_old_address_uses).unwrap_or_default(),
        render_collisions(&preview.collisions),
        preview
            .hold
            .iter()
            .map(render_hold)
            .chain(preview.restore_holds.iter().map(render_restore_hold))
            .collect(),
        text_diff.map(render_rewritten_literals).unwrap_or_default(),
        match preview.kind {
            Some(_)
                if stragglers.total_count == 0
                    && !preview.is_queued
                    && preview.restore_holds.is_empty() =>
            {
                "No offline node would hold it up.\n".into()
            }
            _ => render_stragglers("Completion would wait for", &stragglers),
        },
        render_open_flows("Could still flow", open_flows, preview.open_flow_count),
    ])
}

fn render_hold(hold: &Hold) -> String {
    format!("It would wait because {}.\n", hold.message)
}

fn render_restore_hold(hold: &Hold) -> String {
    let command = hold
        .command
        .as_ref()
        .map(|command| format!("  If none of them runs, `{command}` ends that wait.\n"));
    render_hold(hold) + &command.unwrap_or_default()
}

/// `ids` are the changes that a request completes or starts.
pub fn describe_release(ids: &[u64]) -> String {
    let changes = format_quantity(ids.len() as u64, "change");
    format!("end the wait of {changes}: {}", ceview_rollout::format_examples(ids.iter(), ", "))
}

pub fn render_flow_diff(diff: &FlowDiff) -> String {
    if diff.opened_count + diff.closed_count == 0 && !diff.is_incomplete {
        return "No flow between today's nodes opens or closes.\n".into();
    }
    join_sections([
        render_flow_changes("Opens", &diff.opened, diff.opened_count),
        render_flow_changes("Closes", &diff.closed, diff.closed_count),
        match diff.is_incomplete {
            true => "The comparison reached its work limit. More flows may open or close.\n".into(),
            false => String::new(),
        },
    ])
}

fn render_flow_changes(heading: &str, changes: &[FlowChange], total_count: u64) -> String {
    if total_count == 0 {
        return String::new();
    }
    let to_row = |change: &FlowChange| {
        [
            format!("{} ({})", change.source, format_count(change.source_count)),
            format!(
                "{} ({}){}",
                change.destination,
                format_count(change.destination_count),
                if change.is_same_site { " in the same site" } else { "" }
            ),
            format_list(&change.services),
            format_count(change.pair_count),
        ]
    };
    let header = ["FROM (NODES)", "TO (NODES)", "SERVICES", "NODE PAIRS"];
    let table = format_table(header, changes.iter().take(MAX_ROW_COUNT).map(to_row));
    format!("{heading}\n{}{}", indent(&table), format_omitted(MAX_ROW_COUNT, total_count))
}

fn render_address_map(map: &AddressMap) -> String {
    let to_row = |AddressMove { name, old, new }: &AddressMove| {
        [format_list(name), old.to_string(), new.to_string()]
    };
    let table =
        format_table(["NODE", "OLD", "NEW"], map.moves.iter().take(MAX_ROW_COUNT).map(to_row));
    let move_count = map.moves.len() as u64;
    let omitted = format_omitted(MAX_ROW_COUNT, move_count);
    format!("Moves {}\n{}{omitted}", format_quantity(move_count, "node"), indent(&table))
}

fn render_collisions(collisions: &[Collision]) -> String {
    if collisions.is_empty() {
        return String::new();
    }
    let to_row = |Collision { kind, network, node }: &Collision| {
        [kind.clone(), network.to_string(), node.clone().unwrap_or("every node".into())]
    };
    let table =
        format_table(["KIND", "NETWORK", "OF"], collisions.iter().take(MAX_ROW_COUNT).map(to_row));
    let omitted = format_omitted(MAX_ROW_COUNT, collisions.len() as u64);
    format!("The range overlaps these, which strands no node\n{}{omitted}", indent(&table))
}

fn render_rewritten_literals(text_diff: &str) -> String {
    let lines: Vec<_> = text_diff.lines().take(MAX_DIFF_LINE_COUNT).collect();
    let omitted = format_omitted(lines.len(), text_diff.lines().count() as u64);
    format!("Rewrites the policy's literals\n{}{omitted}", indent(&lines.join("\n")))
}
