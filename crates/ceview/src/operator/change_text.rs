//! Renders a change: its state, its steps, and what it waits for.

use ceview_api::{
    Change, ChangeDetail, ChangeState, LaggingNodes, OldKey, OpenFlow, Remedy, Step, Straggler,
    Stragglers, UNKNOWN_END_UNIX_MS,
};

use super::format::{
    format_columns, format_count, format_fields, format_list, format_ms, format_omitted,
    format_quantity, format_relative, format_table, format_time, indent,
};

const BAR_WIDTH: u64 = 30;
const MAX_TAG_COUNT: usize = 6;
const MAX_LAGGING_NAME_COUNT: usize = 5;

pub fn format_state(change: &Change) -> String {
    match change.state {
        _ if change.is_aborting && change.is_provisional => "aborting (provisional)".into(),
        _ if change.is_aborting => "aborting".into(),
        _ if change.skipped_by.is_some() => "skipped".into(),
        _ if change.stage.is_some_and(|it| it.awaits_confirmation) => "unconfirmed".into(),
        _ if change.stage.is_some() => "staged".into(),
        ChangeState::Enforced if change.held_node_count > 0 => "staged".into(),
        _ if change.is_provisional => "provisional".into(),
        state => state.to_string(),
    }
}

/// Says what became of `change`, if a later rule change skipped it.
pub fn describe_skip(change: &Change) -> Option<String> {
    let (id, successor_id) = (change.id, change.skipped_by?);
    let effect = match change.is_undone {
        true => "undoes its edits, or some of them",
        false => "keeps its edits, among others",
    };
    Some(format!(
        "change {id} was skipped: no node has had its rules, and the policy of change \
         {successor_id} {effect}"
    ))
}

/// Returns how long after saving the change reached its state, if that is recorded.
fn format_latency(change: &Change, unix_ms: Option<u64>) -> Option<String> {
    unix_ms.map(|unix_ms| format_ms(unix_ms.saturating_sub(change.saved_unix_ms)))
}

/// Omits the time and the audience of `change`, which are those of its first step.
pub fn render_step_headline(change: &Change) -> String {
    let progress =
        change.stage.map(|it| format!(" ({})", super::stage_text::describe_progress(it)));
    let (id, state) = (change.id, format_state(change));
    format!("change {id} {state}: {}{}", change.description, progress.unwrap_or_default())
}

pub fn render_headline(change: &Change) -> String {
    if change.kind == ceview_api::ChangeKind::Adoption || change.stage.is_some() {
        return render_step_headline(change);
    }
    let reached_at =
        change.ended_unix_ms.or(change.enforced_unix_ms).filter(|_| !change.is_aborting);
    let latency =
        format_latency(change, reached_at).map(|it| format!(" after {it}")).unwrap_or_default();
    let audience = match change.generation {
        Some(_) => format!(" ({} affected)", format_quantity(change.audience_count, "node")),
        None => String::new(),
    };
    format!(
        "change {} {}{latency}: {}{audience}",
        change.id,
        format_state(change),
        change.description
    )
}

pub fn render_detail(detail: &ChangeDetail) -> String {
    let (change, is_staged) = (&detail.change, detail.change.held_node_count > 0);
    let after_saving =
        |unix_ms| format_latency(change, unix_ms).map(|it| format!("{it} after saving"));
    let fields = format_fields([
        ("kind", Some(change.kind.to_string())),
        ("part", change.part.clone()),
        ("message", change.message.clone()),
        ("state", Some(format_state(change))),
        ("saved", Some(format!("{} by {}", format_time(change.saved_unix_ms), change.actor))),
        ("generation", change.generation.map(|generation| generation.to_string())),
        ("affects", change.generation.map(|_| format_quantity(change.audience_count, "node"))),
        ("not switched", is_staged.then(|| format_quantity(change.held_node_count, "node"))),
        (
            "undone",
            change
                .stage
                .and_then(|it| it.revert_unix_ms)
                .map(|it| format_time(it) + ", unless confirmed"),
        ),
        (
            "enforced",
            after_saving(change.enforced_unix_ms).filter(|_| !is_staged && change.stage.is_none()),
        ),
        ("ended", after_saving(change.ended_unix_ms)),
        ("deadline", change.deadline_unix_ms.map(format_time)),
    ]);
    let sections = [
        format!("Change {}: {}\n{}", change.id, change.description, indent(&fields)),
        describe_skip(change).map(|text| text + "\n").unwrap_or_default(),
        indent(&render_steps(detail)),
        render_hold(detail) + &render_other_holds(detail),
        render_stragglers("Waits for", &detail.stragglers),
        render_suspended_deadline(detail),
        render_remaining_flows(detail),
        render_lagging_nodes(detail),
        render_old_keys(detail),
        render_cut_offs(detail),
        render_remedies(&detail.remedies),
    ];
    join_sections(sections)
}

/// Separates the sections that are not empty with blank lines.
pub fn join_sections(sections: impl IntoIterator<Item = String>) -> String {
    sections.into_iter().filter(|section| !section.is_empty()).collect::<Vec<_>>().join("\n")
}

pub fn render_steps(detail: &ChangeDetail) -> String {
    let render_step = |Step { name, done_count, total_count }: &Step| {
        // Rounding down keeps the bar short of full while one node is missing.
        let filled =
            (done_count * BAR_WIDTH).checked_div(*total_count).unwrap_or(BAR_WIDTH).min(BAR_WIDTH);
        let bar = "█".repeat(filled as usize) + &"░".repeat((BAR_WIDTH - filled) as usize);
        [
            name.clone(),
            bar,
            format!("{} / {}", format_count(*done_count), format_count(*total_count)),
        ]
    };
    let has_started = detail.change.state != ChangeState::Queued;
    format_columns(detail.steps.iter().filter(|_| has_started).map(render_step))
}

/// Says in a line or two what the change waits for.
pub fn summarize_wait(detail: &ChangeDetail) -> String {
    let hold = detail.hold.as_ref().map(|hold| match &hold.command {
        Some(command) => format!("waiting: {} (`{command}`)", hold.message),
        None => format!("waiting: {}", hold.message),
    });
    let Stragglers { total_count, nodes, .. } = &detail.stragglers;
    let stragglers = (*total_count > 0).then(|| {
        let ellipsis = if nodes.len() as u64 == *total_count { "" } else { " ..." };
        let names = format_list(nodes.iter().map(|node| &node.name));
        format!("waiting for {}: {names}{ellipsis}", count_stragglers(&detail.stragglers))
    });
    let lagging = detail.lagging_nodes.as_ref().filter(|it| it.live_count > 0);
    let nodes = stragglers.or(lagging.map(|it| format!("waiting for {}", format_lagging(it))));
    hold.into_iter().chain(nodes).collect::<Vec<_>>().join("\n")
}

fn count_stragglers(stragglers: &Stragglers) -> String {
    format_node_counts(stragglers.total_count, stragglers.live_count)
}

fn format_node_counts(total_count: u64, live_count: u64) -> String {
    let nodes = format_quantity(total_count, "node");
    match total_count - live_count {
        0 => nodes,
        count if count == total_count => format_quantity(count, "offline node"),
        count => format!("{nodes} ({} offline)", format_count(count)),
    }
}

fn format_lagging(&LaggingNodes { ref names, total_count, live_count }: &LaggingNodes) -> String {
    let names = &names[..names.len().min(MAX_LAGGING_NAME_COUNT)];
    let ellipsis = if names.len() as u64 == total_count { "" } else { " ..." };
    format!("{}: {}{ellipsis}", format_node_counts(total_count, live_count), format_list(names))
}

/// Names the nodes without which a change has become `enforced` or `complete`.
pub fn render_lagging_nodes(ChangeDetail { change, lagging_nodes, .. }: &ChangeDetail) -> String {
    match lagging_nodes {
        Some(nodes) if nodes.total_count > 0 && change.state >= ChangeState::Enforced => {
            format!("Not acknowledged by {} (`ceview node list --lag`)\n", format_lagging(nodes))
        }
        _ => String::new(),
    }
}

/// Says which pairs keep a rule change queued, and what releases it.
pub fn render_queue_cause(detail: &ChangeDetail) -> String {
    let id = detail.change.id;
    let cause = match detail.hold.as_ref().and_then(|hold| hold.change) {
        Some(earlier) => format!(
            "change {id} is queued behind change {earlier}, and starts once one end of each pair below is back\n{}",
            render_remaining_flows(detail),
        ),
        None => format!(
            "change {id} is queued, and starts once no two machines can run the rules that a restore lost\n{}",
            render_stragglers("Waits for", &detail.stragglers),
        ),
    };
    cause + &render_other_holds(detail) + &render_remedies(&detail.remedies)
}

/// Renders the waits of a restore that `detail.hold` omits.
fn render_other_holds(detail: &ChangeDetail) -> String {
    let message = detail.hold.as_ref().map(|hold| &hold.message);
    let holds = detail.restore_holds.iter().filter(|hold| Some(&hold.message) != message);
    holds.map(|hold| format!("Also waits because {}\n", hold.message)).collect()
}

/// Renders the open flows, and apart from them those that need a suspected instance.
fn render_remaining_flows(detail: &ChangeDetail) -> String {
    let (known, suspected) = split_open_flows(detail);
    let heading = match detail.change.state {
        ChangeState::Queued => "Can still flow and hold the queue",
        _ => "Can still flow",
    };
    join_sections([
        render_open_flows(heading, known, detail.open_flow_count - detail.suspected_flow_count),
        render_flow_table(
            "Could flow only if a copy or an old disk runs, which the cluster cannot rule out",
            suspected,
            detail.suspected_flow_count,
        ),
    ])
}

/// Returns the listed flows that need no suspected instance, and those that do.
pub fn split_open_flows(detail: &ChangeDetail) -> (&[OpenFlow], &[OpenFlow]) {
    let known_count = detail.open_flow_count - detail.suspected_flow_count;
    detail.open_flows.split_at(detail.open_flows.len().min(known_count as usize))
}

fn render_suspended_deadline(ChangeDetail { change, stragglers, .. }: &ChangeDetail) -> String {
    let deadline = change.suspended_deadline_unix_ms.filter(|_| stragglers.total_count > 0);
    deadline.map_or_else(String::new, |unix_ms| {
        format!(
            "The deadline, {}, is suspended. After `approve-retire` it cuts off the nodes that are \
             still awaited, which can be before the times above\n",
            format_time(unix_ms)
        )
    })
}

fn render_hold(detail: &ChangeDetail) -> String {
    let Some(hold) = &detail.hold else { return String::new() };
    let until = hold.until_unix_ms.map(|it| format!(", until {} at the latest", format_time(it)));
    format!("Waits because {}{}\n", hold.message, until.unwrap_or_default())
}

fn format_wait_end(unix_ms: u64) -> String {
    if unix_ms == UNKNOWN_END_UNIX_MS { "unknown".into() } else { format_relative(unix_ms) }
}

pub fn render_stragglers(heading: &str, stragglers: &Stragglers) -> String {
    let Some(until_unix_ms) = stragglers.until_unix_ms else { return String::new() };
    let mut tags: Vec<_> = stragglers.count_by_tag.iter().collect();
    tags.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    let tags = tags
        .iter()
        .take(MAX_TAG_COUNT)
        .map(|(tag, count)| format!("{} {tag}", format_count(**count)));
    let by_tag = match stragglers.nodes.len() as u64 == stragglers.total_count
        || stragglers.count_by_tag.is_empty()
    {
        true => String::new(),
        false => format!("  by tag: {}\n", tags.collect::<Vec<_>>().join(", ")),
    };
    let to_row = |node: &Straggler| {
        let state =
            node.error.as_ref().map_or(node.state.to_string(), |error| format!("failing: {error}"));
        let (since, until) =
            (format_relative(node.since_unix_ms), format_wait_end(node.until_unix_ms));
        let cut_off = node.cut_off_unix_ms.map_or("-".into(), |unix_ms| {
            let cause = node.cut_off_by.map(|id| format!(" by change {id}"));
            format_relative(unix_ms) + &cause.unwrap_or_default()
        });
        [node.name.clone(), node.awaited.clone(), since, until, cut_off, state]
    };
    let end = match until_unix_ms {
        UNKNOWN_END_UNIX_MS if stragglers.nodes.iter().any(|it| it.awaited == "client_key") => {
            "each WireGuard client has loaded a new file".into()
        }
        UNKNOWN_END_UNIX_MS => "each has resynced or is confirmed down".into(),
        _ => format!("{} at the latest", format_time(until_unix_ms)),
    };
    format!(
        "{heading} {}, until {end}\n{}{}{by_tag}",
        count_stragglers(stragglers),
        indent(&format_table(
            ["NODE", "AWAITED", "SINCE", "WAIT ENDS", "CUT OFF IF SILENT", "STATE"],
            stragglers.nodes.iter().map(to_row)
        )),
        format_omitted(stragglers.nodes.len(), stragglers.total_count),
    )
}

pub fn render_open_flows(heading: &str, flows: &[OpenFlow], total_count: u64) -> String {
    render_flow_table(&format!("{heading}, because these nodes lack a removal"), flows, total_count)
}

fn render_flow_table(heading: &str, flows: &[OpenFlow], total_count: u64) -> String {
    if total_count == 0 {
        return String::new();
    }
    let to_row = |flow: &OpenFlow| {
        let (services, until) = (format_list(&flow.services), format_wait_end(flow.until_unix_ms));
        [flow.source.clone(), flow.destination.clone(), services, until]
    };
    let table =
        format_table(["SOURCE", "DESTINATION", "SERVICES", "LEASE ENDS"], flows.iter().map(to_row));
    let omitted = format_omitted(flows.len(), total_count);
    format!("{heading}\n{}{omitted}", indent(&table))
}

pub fn render_old_keys(ChangeDetail { old_keys, old_key_count, .. }: &ChangeDetail) -> String {
    if *old_key_count == 0 {
        return String::new();
    }
    let to_row = |OldKey { node, peer }: &OldKey| {
        let acceptor =
            peer.as_ref().map_or("the controllers, also from a copy of its disk".into(), |peer| {
                format!("{peer}, which lacks the change")
            });
        [node.clone(), acceptor]
    };
    format!(
        "The old key of {} still gives access; for a stolen key, use `ceview node revoke`\n{}{}",
        format_quantity(*old_key_count, "node"),
        indent(&format_table(["NODE", "ACCEPTED BY"], old_keys.iter().map(to_row))),
        format_omitted(old_keys.len(), *old_key_count),
    )
}

fn render_cut_offs(ChangeDetail { cut_off_nodes, cut_off_count, .. }: &ChangeDetail) -> String {
    if *cut_off_count == 0 {
        return String::new();
    }
    let names = String::from_iter(cut_off_nodes.iter().map(|name| format!("  {name}\n")));
    let omitted = format_omitted(cut_off_nodes.len(), *cut_off_count);
    format!("Its deadline cut off {}\n{names}{omitted}", format_quantity(*cut_off_count, "node"))
}

fn render_remedies(remedies: &[Remedy]) -> String {
    if remedies.is_empty() {
        return String::new();
    }
    let rows = remedies.iter().map(|it| [it.command.clone(), format!("# {}", it.purpose)]);
    format!("Next\n{}", indent(&format_columns(rows)))
}
