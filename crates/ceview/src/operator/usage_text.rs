//! Renders what nodes report about their connections.

use std::collections::BTreeMap;

use ceview_api::{EndedConnections, Impact, NodeNames, PolicyUsage, RuleUsage};

use super::change_text::join_sections;
use super::format::{
    format_count, format_ms, format_omitted, format_quantity, format_relative, format_table, indent,
};

const MAX_ROW_COUNT: usize = 20;
const MAX_NAME_COUNT: usize = 8;

pub fn render_impact(impact: &Impact) -> String {
    let mut gaps = render_gaps(&impact.unheard_nodes, &impact.partial_nodes, "24 h");
    match impact.unknown_pair_count {
        0 if impact.groups.is_empty() => {
            return format!("Ends no connection that a node reports for the last 24 h.\n{gaps}");
        }
        0 => {}
        count => {
            let pairs = format_quantity(count, "pair");
            gaps = format!(
                "May end connections of {pairs} of which neither end reported the whole 24 h.\n{gaps}"
            );
        }
    }
    if impact.groups.is_empty() {
        return gaps;
    }
    let mut groups_by_change = BTreeMap::<_, Vec<_>>::from([(None, Vec::new())]);
    for group in &impact.groups {
        groups_by_change.entry(group.queued_change).or_default().push(group);
    }
    let sections = groups_by_change.into_iter().map(|(id, groups)| render_groups(id, &groups));
    join_sections(sections) + &format_omitted(impact.groups.len(), impact.group_count) + &gaps
}

/// Renders what the queued change `queued_id` ends, or the submitted one if that is `None`.
fn render_groups(queued_id: Option<u64>, groups: &[&EndedConnections]) -> String {
    if groups.is_empty() {
        return "This change itself ends no connection that a node reports.\n".into();
    }
    let to_row = |group: &&EndedConnections| {
        let examples =
            group.examples.iter().take(2).map(|it| format!("{} -> {}", it.source, it.destination));
        [
            group.rule.clone(),
            group.service.clone(),
            format_count(group.open_count),
            format_count(group.recent_count),
            format!(
                "{} -> {}",
                format_count(group.source_count),
                format_count(group.destination_count)
            ),
            format_relative(group.last_used_unix_ms),
            Vec::from_iter(examples).join(", "),
        ]
    };
    let header = ["RULE", "SERVICE", "OPEN", "EARLIER", "NODES", "LAST USED", "EXAMPLES"];
    format!(
        "{} {}, and {} more used in the last 24 h\n{}{}",
        queued_id.map_or("Ends".into(), |id| format!("Queued change {id} starts first, and ends")),
        format_quantity(groups.iter().map(|it| it.open_count).sum(), "open connection"),
        format_count(groups.iter().map(|it| it.recent_count).sum()),
        indent(&format_table(header, groups.iter().take(MAX_ROW_COUNT).map(to_row))),
        format_omitted(MAX_ROW_COUNT, groups.len() as u64),
    )
}

pub fn render_usage(usage: &PolicyUsage) -> String {
    let to_used_row = |rule: &RuleUsage| {
        Some([
            rule.line.to_string(),
            format_relative(rule.last_used_unix_ms?),
            format_count(rule.open_count),
            rule.text.clone(),
        ])
    };
    let used = Vec::from_iter(usage.rules.iter().filter_map(to_used_row));
    let others = usage.rules.iter().filter(|rule| rule.last_used_unix_ms.is_none());
    let (unused, unknown): (Vec<_>, Vec<_>) = others.partition(|rule| rule.is_unused());
    let to_unused_row = |rule: &RuleUsage| {
        let period = format_ms(rule.observed_ms.unwrap_or_default());
        [rule.line.to_string(), period, rule.text.clone()]
    };
    let to_unknown_row = |rule: &RuleUsage| [rule.line.to_string(), rule.text.clone()];
    join_sections([
        match used.is_empty() {
            true => String::new(),
            false => format!(
                "Used\n{}",
                indent(&format_table(["LINE", "LAST USED", "OPEN", "RULE"], used))
            ),
        },
        match unused.is_empty() {
            true => "No rule is known to be unused.\n".into(),
            false => format!(
                "Unused\n{}",
                indent(&format_table(
                    ["LINE", "FOR AT LEAST", "RULE"],
                    unused.into_iter().map(to_unused_row)
                ))
            ),
        },
        match unknown.is_empty() {
            true => String::new(),
            false => format!(
                "Unknown, because neither end of some pair reported\n{}",
                indent(&format_table(["LINE", "RULE"], unknown.into_iter().map(to_unknown_row)))
            ),
        },
        render_gaps(&usage.unheard_nodes, &usage.partial_nodes, "30 days"),
    ])
}

fn render_gaps(unheard: &NodeNames, partial: &NodeNames, period: &str) -> String {
    let render = |nodes: &NodeNames, predicate: &str| {
        let names = nodes.names[..nodes.names.len().min(MAX_NAME_COUNT)].join(", ");
        let ellipsis = if nodes.total_count > MAX_NAME_COUNT as u64 { ", ..." } else { "" };
        match nodes.total_count {
            0 => String::new(),
            count => format!("{} {predicate}: {names}{ellipsis}\n", format_quantity(count, "node")),
        }
    };
    render(unheard, "did not report, and connections between such nodes are missing")
        + &render(
            partial,
            &format!("reported less than {period}, as after an enrollment or a restore"),
        )
}
