//! Shortens the three texts of a merge, by putting a marker in place of each long run of entries that
//! they all have.

use std::ops::Range;

use foldhash::HashSet;

use super::items::{Item, split_items};
use super::merge_texts;
use crate::{Policy, TextPatch};

/// A marker is a string of this character and the index of its run.
const MARKER_START: &str = "\"\0";
/// A run keeps this many entries away from each splice.
const CONTEXT_COUNT: usize = 2;
const MIN_RUN_LENGTH: usize = 8;

/// Returns `None` for a conflict, or if the texts cannot be shortened.
pub fn merge_changed_parts(base: &str, edited: &Policy, saved: &str) -> Option<String> {
    let text = edited.text();
    let patches = [base, text, saved].map(|other| TextPatch::compute(text, other));
    let runs = find_unchanged_runs(edited, &patches);
    let [base, short_text, saved] =
        [(base, &patches[0]), (text, &patches[1]), (saved, &patches[2])]
            .map(|(text, patch)| replace_runs(text, patch, &runs));
    // A run that one side has put into a comment is no longer a run of entries.
    let has_each_marker = |text: &String| {
        text.matches('\0').count() == runs.len() && count_marker_entries(text) == Some(runs.len())
    };
    if runs.is_empty() || ![&base, &short_text, &saved].into_iter().all(has_each_marker) {
        return None;
    }
    let merged = merge_texts(&base, &short_text, &saved).ok()?;
    let mut parts = merged.split(MARKER_START);
    let mut output = String::with_capacity(text.len() + merged.len());
    output.push_str(parts.next()?);
    for part in parts {
        let (index, rest) = part.split_once('"')?;
        output.extend([&text[runs[index.parse::<usize>().ok()?].clone()], rest]);
    }
    Some(output)
}

/// Returns ascending byte ranges of `policy` that none of `patches` touches.
fn find_unchanged_runs(policy: &Policy, patches: &[TextPatch]) -> Vec<Range<usize>> {
    let splices = patches.iter().flat_map(|patch| &patch.0);
    let mut changed = Vec::from_iter(splices.map(|splice| splice.get_removed_range()));
    changed.sort_by_key(|range| range.start);
    changed.push(usize::MAX..usize::MAX);
    let mut runs = Vec::new();
    for list in policy.lists() {
        let mut entries = list.entries.as_slice();
        for range in &changed {
            let before = &entries[..entries.partition_point(|it| (it.end as usize) < range.start)];
            if before.len() >= MIN_RUN_LENGTH + 2 * CONTEXT_COUNT {
                let (first, last) =
                    (&before[CONTEXT_COUNT], &before[before.len() - 1 - CONTEXT_COUNT]);
                runs.push(first.start as usize..last.end as usize);
            }
            entries = &entries[entries.partition_point(|it| it.start as usize <= range.end)..];
        }
    }
    runs.sort_by_key(|run| run.start);
    runs
}

/// `text` is the result of `patch` on the text that has `runs`.
fn replace_runs(text: &str, patch: &TextPatch, runs: &[Range<usize>]) -> String {
    let (mut output, mut copied_length, mut shift) = (String::new(), 0, 0);
    let mut splices = patch.0.iter().peekable();
    for (index, run) in runs.iter().enumerate() {
        while let Some(splice) = splices.next_if(|it| (it.offset as usize) < run.start) {
            shift += splice.inserted.len() as isize - splice.removed_length as isize;
        }
        let start = run.start.strict_add_signed(shift);
        output.extend([&text[copied_length..start], MARKER_START, &index.to_string(), "\""]);
        copied_length = start + run.len();
    }
    output + &text[copied_length..]
}

/// Returns the properties of the root of `text` that are lists, each with the text between its brackets.
fn split_lists(text: &str) -> Option<Vec<(&str, &str)>> {
    let root = split_items(text, false).0.into_iter().find(|item| !item.is_comment())?;
    let (sections, _) = split_items(root.body.strip_prefix('{')?.strip_suffix('}')?, true);
    let lists = sections
        .iter()
        .filter_map(|it| Some((it.get_name(), it.body.strip_prefix('[')?.strip_suffix(']')?)));
    Some(lists.collect())
}

/// Returns two valid `texts` without the list entries that both have, byte for byte.
pub fn omit_common_entries(texts: [&str; 2]) -> [String; 2] {
    let lists = texts.map(|text| {
        let lists = split_lists(text).unwrap_or_default().into_iter();
        Vec::from_iter(lists.map(|(name, list)| (name, list, split_items(list, false).0)))
    });
    [0, 1].map(|index| {
        let others = lists[1 - index].iter();
        let others = HashSet::from_iter(
            others.flat_map(|(name, _, items)| items.iter().map(move |it| (*name, it.body))),
        );
        let (text, mut output, mut copied_length) = (texts[index], String::new(), 0);
        for (name, list, items) in &lists[index] {
            let start = list.as_ptr().addr() - text.as_ptr().addr();
            output.push_str(&text[copied_length..start]);
            for item @ Item { body, .. } in
                items.iter().filter(|it| !others.contains(&(*name, it.body)))
            {
                output.extend([*body, if item.is_comment() { "\n" } else { "," }]);
            }
            copied_length = start + list.len();
        }
        output + &text[copied_length..]
    })
}

/// Counts the markers that are entries of a section.
fn count_marker_entries(text: &str) -> Option<usize> {
    let lists = split_lists(text)?.into_iter().map(|(_, list)| list);
    let entries = lists.flat_map(|list| split_items(list, false).0);
    Some(entries.filter(|entry| entry.body.starts_with(MARKER_START)).count())
}
