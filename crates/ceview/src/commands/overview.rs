//! `ceview overview`.

use ceview_api::Overview;

use crate::operator::change_text::render_headline;
use crate::operator::format::{format_count, format_fields, format_list, format_quantity, indent};
use crate::options::GlobalOptions;
use crate::output::print_result;

pub fn run(options: &GlobalOptions) -> anyhow::Result<()> {
    options.run_with_client(async |client| {
        print_result(options.json, &client.get_overview().await?, render)
    })
}

fn render(overview: &Overview) -> String {
    let counts = overview.node_counts.iter().filter(|&(_, &count)| count > 0);
    let counts: Vec<_> =
        counts.map(|(state, &count)| format!("{} {state}", format_count(count))).collect();
    let describe_if_any =
        |count, remark| (count > 0).then(|| format!("{} {remark}", format_quantity(count, "node")));
    let retired = Vec::from_iter(overview.retired_ranges.iter().map(super::range::render_summary));
    let in_force = overview.in_force_rule_count.filter(|&count| count != overview.rule_count);
    let is_queued = (overview.open_changes.iter())
        .any(|it| it.id == overview.policy_id && it.state == ceview_api::ChangeState::Queued);
    let queue_note = match (is_queued, in_force.map(format_count)) {
        (true, Some(count)) => format!(", which is queued; {count} in force"),
        (true, None) => ", which is queued".into(),
        (false, Some(count)) => format!("; {count} in force in all parts"),
        (false, None) => String::new(),
    };
    let fields = format_fields([
        ("range", Some(format_list(overview.range))),
        (
            "retired",
            (!retired.is_empty()).then(|| format!("{} (`ceview range list`)", retired.join("; "))),
        ),
        ("nodes", Some(if counts.is_empty() { "none".into() } else { counts.join(", ") })),
        (
            "lagging",
            describe_if_any(overview.lagging_node_count, "(`ceview node list --state live --lag`)"),
        ),
        ("failing", describe_if_any(overview.failing_node_count, "(marked in `ceview node list`)")),
        (
            "proxies",
            (overview.proxy_count > 0).then(|| {
                format!(
                    "{} for {}",
                    format_count(overview.proxy_count),
                    format_quantity(overview.proxied_node_count, "node")
                )
            }),
        ),
        ("peerings", Some(format_count(overview.peering_count))),
        (
            "policy",
            Some(format!(
                "{} from change {}{queue_note}",
                format_quantity(overview.rule_count, "rule"),
                overview.policy_id
            )),
        ),
        ("generation", Some(format!("{} in epoch {}", overview.generation, overview.epoch))),
    ]);
    let changes: Vec<_> = overview.open_changes.iter().map(render_headline).collect();
    match changes.is_empty() {
        true => format!("{fields}\nNo change is open."),
        false => format!("{fields}\nOpen changes\n{}", indent(&changes.join("\n"))),
    }
}
