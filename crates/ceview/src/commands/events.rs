//! `ceview events` and `ceview audit`.

use std::time::{SystemTime, UNIX_EPOCH};

use ceview_api::{AuditQuery, Client, Event};

use crate::operator::format::{format_list, format_table, format_timestamp};
use crate::options::GlobalOptions;
use crate::output::{escape_lines, print_result, try_print_bytes, warn};

const DEFAULT_AUDIT_LIMIT: usize = 50;

#[derive(clap::Args)]
pub struct AuditArguments {
    /// How many of the newest entries to print [default: 50, or all that match a filter]
    #[arg(long)]
    limit: Option<usize>,
    /// Only entries since a duration ago, such as 90d, or since a UTC date or time, such as
    /// 2027-01-31 or 2027-01-31T08:00:00Z
    #[arg(long = "since", value_name = "TIME", value_parser = parse_since)]
    since_unix_ms: Option<u64>,
    /// Only the requests of the operator token with this name
    #[arg(long, value_name = "NAME")]
    actor: Option<String>,
    /// Only entries whose text has this node name as a whole word
    #[arg(long, value_name = "NAME")]
    node: Option<String>,
}

#[derive(clap::Args)]
pub struct Arguments {
    /// How many of the newest events to print
    #[arg(long, default_value_t = 50)]
    limit: usize,
    /// Keep printing new events; with --json, one object on each line
    #[arg(long, short)]
    follow: bool,
}

fn parse_since(text: &str) -> Result<u64, String> {
    let time = match ceview_api::duration::parse_duration(text) {
        Ok(age) => SystemTime::now().checked_sub(age).unwrap_or(UNIX_EPOCH),
        Err(_) => humantime::parse_rfc3339_weak(text)
            .or_else(|_| humantime::parse_rfc3339_weak(&format!("{text}T00:00:00")))
            .map_err(|_| "expected a duration such as 90d, or a UTC date or time such as 2027-01-31 or 2027-01-31T08:00:00Z")?,
    };
    Ok(time.duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64)
}

pub fn run_audit(arguments: AuditArguments, options: &GlobalOptions) -> anyhow::Result<()> {
    let AuditArguments { limit, since_unix_ms, actor, node } = arguments;
    let has_filter = since_unix_ms.is_some() || actor.is_some() || node.is_some();
    let limit = limit.unwrap_or(if has_filter { usize::MAX } else { DEFAULT_AUDIT_LIMIT });
    let query = AuditQuery { since_unix_ms, actor, node };
    let mut entries =
        options.run_with_client(async |client| Ok(client.search_audit(&query, limit).await?))?;
    entries.reverse();
    let to_row = |entry: &Event| {
        [
            format_timestamp(entry.unix_ms),
            format_list(&entry.actor),
            format_list(entry.change),
            entry.message.clone(),
        ]
    };
    print_result(options.json, &entries, |entries| {
        format_table(["TIME", "BY", "CHANGE", "REQUEST"], entries.iter().map(to_row))
    })
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    options.run_with_client(async |client| {
        if arguments.follow {
            return follow_events(options, client, arguments.limit).await;
        }
        let events = client.list_events(arguments.limit).await?;
        print_result(options.json, &events, |events| events.iter().map(render_event).collect())
    })
}

async fn follow_events(
    options: &GlobalOptions,
    client: &Client,
    limit: usize,
) -> anyhow::Result<()> {
    let mut sequence =
        client.get_overview().await?.last_event_sequence.saturating_sub(limit as u64);
    // A restore skips sequence numbers, so the last `limit` events can start earlier.
    if let Some(oldest) = client.list_events(limit).await?.iter().rev().take(limit).next_back() {
        sequence = sequence.min(oldest.sequence - 1);
    }
    loop {
        let mut text = String::new();
        for event in client.wait_for_events(sequence).await? {
            if event.sequence > sequence + 1 {
                let (first, last) = (sequence + 1, event.sequence - 1);
                warn(&format!(
                    "events {first} to {last} are no longer retained, or a restore skipped them"
                ));
            }
            sequence = event.sequence;
            match options.json {
                true => text += &(serde_json::to_string(&event)? + "\n"),
                false => text += &escape_lines(&render_event(&event)),
            }
        }
        if !try_print_bytes(text.as_bytes())? {
            return Ok(());
        }
    }
}

fn render_event(event: &Event) -> String {
    let actor = event.actor.as_ref().map(|actor| format!("{actor}: ")).unwrap_or_default();
    let (kind, message) = (event.kind.to_string(), event.message.replace('\n', "\\n"));
    format!("{}  {kind:<13}  {actor}{message}\n", format_timestamp(event.unix_ms))
}
