//! Formats the difference between two policy texts for an operator.

use std::ops::Range;

use crate::token_diff::{Hunk, diff_tokens};

const CONTEXT_LINE_COUNT: usize = 3;

/// Returns a unified diff without file names, which is empty for equal texts.
pub fn diff_texts(old: &str, new: &str) -> String {
    let [old, new] = [old, new].map(|text| Vec::from_iter(text.split_inclusive('\n')));
    let hunks = diff_tokens(old.iter().copied(), new.iter().copied());
    let shares_context = |first: &Hunk, second: &Hunk| {
        second.removed.start - first.removed.end <= 2 * CONTEXT_LINE_COUNT
    };
    let mut output = String::new();
    for group in hunks.chunk_by(shares_context) {
        let (first, last) = (&group[0], &group[group.len() - 1]);
        let add_context = |start: usize, end: usize, line_count: usize| {
            start.saturating_sub(CONTEXT_LINE_COUNT)..line_count.min(end + CONTEXT_LINE_COUNT)
        };
        let mut old_range = add_context(first.removed.start, last.removed.end, old.len());
        let new_range = add_context(first.inserted.start, last.inserted.end, new.len());
        output += &format!("@@ -{} +{} @@\n", format_range(&old_range), format_range(&new_range));
        for hunk in group {
            append_lines(&mut output, ' ', &old[old_range.start..hunk.removed.start]);
            append_lines(&mut output, '-', &old[hunk.removed.clone()]);
            append_lines(&mut output, '+', &new[hunk.inserted.clone()]);
            old_range.start = hunk.removed.end;
        }
        append_lines(&mut output, ' ', &old[old_range]);
    }
    output
}

fn format_range(range: &Range<usize>) -> String {
    match range.len() {
        0 => format!("{},0", range.start),
        1 => range.end.to_string(),
        line_count => format!("{},{line_count}", range.start + 1),
    }
}

fn append_lines(output: &mut String, prefix: char, lines: &[&str]) {
    for line in lines {
        output.push(prefix);
        output.push_str(line);
        if !line.ends_with('\n') {
            output.push_str("\n\\ No newline at end of file\n");
        }
    }
}
