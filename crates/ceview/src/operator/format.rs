//! Formats counts, times and tables for people.

use std::fmt::Display;
use std::path::Path;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

/// RFC 3339 has no year after 9999.
const MAX_UNIX_MS: u64 = 253_402_300_799_000;

/// Groups digits: `40,000`.
pub fn format_count(count: u64) -> String {
    indicatif::HumanCount(count).to_string()
}

/// Returns `1 node` or `2,000 nodes`.
pub fn format_quantity(count: u64, noun: &str) -> String {
    format!("{} {noun}{}", format_count(count), if count == 1 { "" } else { "s" })
}

/// Names at most `max_count` of the nodes, and counts the others.
pub fn format_node_examples(nodes: &ceview_api::NodeExamples, max_count: usize) -> String {
    let shown = &nodes.names[..nodes.names.len().min(max_count)];
    match nodes.count - shown.len() as u64 {
        0 if shown.is_empty() => "-".into(),
        0 => shown.join(", "),
        omitted_count => format!("{} and {omitted_count} more", shown.join(", ")),
    }
}

/// Keeps the two largest units: `140ms`, `2.5s`, `3m 10s`, `23h 59m`, `2d 4h`.
pub fn format_ms(ms: u64) -> String {
    let seconds = ms / 1000;
    match seconds {
        0 => format!("{ms}ms"),
        1..10 => format!("{seconds}.{}s", ms % 1000 / 100),
        10..60 => format!("{seconds}s"),
        60..3600 => format!("{}m {}s", seconds / 60, seconds % 60),
        3600..86_400 => format!("{}h {}m", seconds / 3600, seconds % 3600 / 60),
        _ => format!("{}d {}h", seconds / 86_400, seconds % 86_400 / 3600),
    }
}

pub fn format_timestamp(unix_ms: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_millis(unix_ms.min(MAX_UNIX_MS));
    humantime::format_rfc3339_seconds(time).to_string()
}

/// Returns `3m 10s ago` or `in 23h 59m`.
pub fn format_relative(unix_ms: u64) -> String {
    let now_ms =
        SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
    let distance = format_ms(now_ms.abs_diff(unix_ms));
    if unix_ms <= now_ms { format!("{distance} ago") } else { format!("in {distance}") }
}

/// Returns both the timestamp and the distance from now.
pub fn format_time(unix_ms: u64) -> String {
    format!("{} ({})", format_timestamp(unix_ms), format_relative(unix_ms))
}

/// Joins `items` with spaces, or returns `-` if there are none.
pub fn format_list(items: impl IntoIterator<Item = impl Display>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "-".into() } else { items.join(" ") }
}

/// Returns a line that counts what a cut list leaves out, or nothing.
pub fn format_omitted(shown_count: usize, total_count: u64) -> String {
    match total_count.saturating_sub(shown_count as u64) {
        0 => String::new(),
        count => format!("  ... and {} more\n", format_count(count)),
    }
}

/// Quotes `path` as one word of a shell command.
pub fn quote_path(path: &Path) -> String {
    let quoter = shlex::Quoter::new().allow_nul(true);
    quoter.quote(&path.to_string_lossy()).expect("only a NUL can be refused").into()
}

pub fn indent(text: &str) -> String {
    text.lines().flat_map(|line| ["  ", line, "\n"]).collect()
}

/// Aligns `rows` under `header`.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    format_columns(std::iter::once(header.map(String::from)).chain(rows))
}

/// Aligns `rows`. A cell stays on its line: control characters, line feeds included, are escaped.
pub fn format_columns<const N: usize>(rows: impl IntoIterator<Item = [String; N]>) -> String {
    let escape = |cell: String| match cell.contains(char::is_control) {
        true => cell.escape_debug().to_string(),
        false => cell,
    };
    let rows: Vec<_> = rows.into_iter().map(|row| row.map(escape)).collect();
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0)
    });
    let mut text = String::new();
    for row in &rows {
        let line_start = text.len();
        for (cell, width) in row.iter().zip(widths) {
            text.push_str(cell);
            text.extend(std::iter::repeat_n(' ', width + 2 - cell.chars().count()));
        }
        text.truncate(line_start + text[line_start..].trim_end().len());
        text.push('\n');
    }
    text
}

/// Aligns labels and values, and leaves out the labels without one.
pub fn format_fields<'a>(fields: impl IntoIterator<Item = (&'a str, Option<String>)>) -> String {
    format_columns(fields.into_iter().filter_map(|(label, value)| Some([label.into(), value?])))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_cannot_add_a_line_or_an_escape_sequence() {
        let rows = [["a\nforged".into(), "\u{1b}[2J".into()], ["é".into(), String::new()]];
        let expected = "NAME       ERROR\na\\nforged  \\u{1b}[2J\né\n";
        assert_eq!(format_table(["NAME", "ERROR"], rows), expected);
    }

    #[test]
    fn a_shell_does_not_expand_a_quoted_path() {
        assert_eq!(quote_path(Path::new("/tmp/$(id) x")), "'/tmp/$(id) x'");
    }

    #[test]
    fn durations_keep_two_units() {
        let test_cases = [
            (999, "999ms"),
            (2550, "2.5s"),
            (59_999, "59s"),
            (190_000, "3m 10s"),
            (86_399_000, "23h 59m"),
            (187_200_000, "2d 4h"),
        ];
        for (ms, expected) in test_cases {
            assert_eq!(format_ms(ms), expected, "ms={ms}");
        }
    }

    #[test]
    fn the_largest_time_has_a_timestamp() {
        assert_eq!(format_timestamp(u64::MAX), "9999-12-31T23:59:59Z");
    }
}
