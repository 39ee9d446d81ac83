//! Compiles a text as an edit of a compiled policy, by parsing only the entries that the edit touches
//! (`journal/incremental-compile.md`).

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use ceview_model::{Rule, RuleDelta};
use smol_str::SmolStr;

use super::Policy;
use crate::address::Literal;
use crate::alias::References;
use crate::document::{Document, List};
use crate::error::Diagnostic;
use crate::limits::{
    MAX_ASSERTION_COUNT, MAX_POLICY_BYTES, MAX_RULE_COUNT, MAX_SELECTOR_COUNT, MAX_VALUE_COUNT,
};
use crate::statement::Statement;
use crate::test_runner::Assertion;
use crate::text_patch::TextPatch;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Section {
    /// The text before the top-level object, where a generator writes its version or the time.
    Header,
    /// An index into [`Document::lists`].
    List(usize),
    Trailer,
}

/// A part of a section that has every splice in it. Each end is that of the section or an unchanged
/// entry, so the part can be parsed alone, and the text around it means what it meant before.
struct Window {
    section: Section,
    old_span: Range<usize>,
    new_span: Range<usize>,
}

struct ParsedWindow {
    window: Window,
    old: Document,
    new: Document,
}

impl Window {
    /// Returns how far the text after this window has moved.
    fn get_shift(&self) -> isize {
        self.new_span.end as isize - self.old_span.end as isize
    }
}

impl Policy {
    /// Returns what [`Self::parse`] would for `text`, and the difference from these rules. Returns
    /// `None` if that needs a full parse: for an error, a warning, or an edit in no [`Section`].
    pub(super) fn reparse(&self, text: &Arc<str>) -> Option<(Self, RuleDelta)> {
        let windows = find_windows(self, &TextPatch::compute(&self.text, text))?;
        // Each window is parsed twice.
        let parsed_bytes: usize = windows.iter().map(|it| it.old_span.len()).sum();
        if text.len() > MAX_POLICY_BYTES || parsed_bytes > (text.len() / 2).max(4096) {
            return None;
        }
        let parse_window = |window: Window| {
            let Document { lists, references, .. } = &self.document;
            let parse = |part| match window.section {
                Section::Header => Document::parse_comments(part, ""),
                Section::List(index) => {
                    Document::parse_entries(part, lists[index].kind, references.names.clone())
                }
                Section::Trailer => Document::parse_comments("", part),
            };
            let old = parse(&self.text[window.old_span.clone()])?;
            Some(ParsedWindow { old, new: parse(&text[window.new_span.clone()])?, window })
        };
        let windows = windows.into_iter().map(parse_window).collect::<Option<Vec<_>>>()?;
        let document = splice_document(&self.document, &windows);
        let is_within_limits = self.document.rule_count > 0
            && (1..=MAX_RULE_COUNT).contains(&document.rule_count)
            && document.assertions.len() <= MAX_ASSERTION_COUNT
            && document.references.selector_count <= MAX_SELECTOR_COUNT
            && document.separator_count < MAX_VALUE_COUNT;
        is_within_limits.then(|| self.replace_document(text.clone(), document, &windows))
    }

    fn replace_document(
        &self,
        text: Arc<str>,
        document: Document,
        windows: &[ParsedWindow],
    ) -> (Self, RuleDelta) {
        let mut differences = BTreeMap::<Rule, isize>::new();
        for (entries, step) in windows.iter().flat_map(|it| [(&it.old, -1), (&it.new, 1)]) {
            let rules = entries.statements.iter().flat_map(Statement::expand);
            rules.for_each(|rule| *differences.entry(rule).or_default() += step);
        }
        let (mut delta, mut repeat_counts) = (RuleDelta::default(), self.repeat_counts.clone());
        for (rule, difference) in differences.into_iter().filter(|&(_, it)| it != 0) {
            let old_count = usize::from(self.rules.as_slice().binary_search(&rule).is_ok())
                + repeat_counts.get(&rule).unwrap_or(&0);
            let new_count = old_count.strict_add_signed(difference);
            if new_count > 1 {
                Arc::make_mut(&mut repeat_counts).insert(rule.clone(), new_count - 1);
            } else if old_count > 1 {
                Arc::make_mut(&mut repeat_counts).remove(&rule);
            }
            match (old_count, new_count) {
                (0, _) => delta.added.push(rule),
                (_, 0) => delta.removed.push(rule),
                _ => {}
            }
        }
        let rules = match delta.is_empty() {
            true => self.rules.clone(),
            false => Arc::new(self.rules.with_delta(&delta)),
        };
        (Self { text, document, statements: OnceLock::new(), rules, repeat_counts }, delta)
    }
}

/// Returns ascending, disjoint windows, or `None` if a splice is not within one section.
fn find_windows(policy: &Policy, patch: &TextPatch) -> Option<Vec<Window>> {
    let (mut windows, mut shift) = (Vec::<Window>::new(), 0);
    for splice in &patch.0 {
        let removed = splice.get_removed_range();
        let Document { root_span, lists, .. } = &policy.document;
        let mut sections = (lists.iter().enumerate())
            .map(|(index, list)| (Section::List(index), list.span.clone(), &list.entries[..]))
            .chain([
                (Section::Header, 0..root_span.start, &[][..]),
                (Section::Trailer, root_span.end..policy.text.len(), &[][..]),
            ]);
        let (section, span, entries) =
            sections.find(|(_, span, _)| span.start <= removed.start && removed.end <= span.end)?;
        let before = &entries[..entries.partition_point(|it| it.end as usize <= removed.start)];
        let after = &entries[entries.partition_point(|it| (it.start as usize) < removed.end)..];
        let mut old_start = before.last().map_or(span.start, |it| it.start as usize);
        let old_end = after.first().map_or(span.end, |it| it.end as usize);
        let overlapping = windows.pop_if(|last| old_start <= last.old_span.end);
        let new_start = match overlapping {
            Some(last) => {
                old_start = last.old_span.start;
                last.new_span.start
            }
            None => old_start.strict_add_signed(shift),
        };
        shift += splice.inserted.len() as isize - removed.len() as isize;
        let new_span = new_start..old_end.strict_add_signed(shift);
        windows.push(Window { section, old_span: old_start..old_end, new_span });
    }
    Some(windows)
}

fn splice_document(document: &Document, windows: &[ParsedWindow]) -> Document {
    let recount = |get_count: fn(&Document) -> usize| {
        let sum = |count, it: &ParsedWindow| count - get_count(&it.old) + get_count(&it.new);
        windows.iter().fold(get_count(document), sum)
    };
    // `offset` is that of a byte outside the windows.
    let move_offset = |offset: usize| {
        let earlier = &windows[..windows.partition_point(|it| it.window.old_span.end <= offset)];
        offset.strict_add_signed(earlier.last().map_or(0, |it| it.window.get_shift()))
    };
    let move_diagnostics = |diagnostics: &[Diagnostic]| {
        let mut diagnostics = diagnostics.to_vec();
        diagnostics.iter_mut().for_each(|it| it.offset = move_offset(it.offset));
        diagnostics
    };
    let lists = document.lists.iter().enumerate().map(|(index, list)| List {
        kind: list.kind,
        span: move_offset(list.span.start - 1) + 1..move_offset(list.span.end),
        entries: splice_items(&list.entries, windows, |it| {
            let is_in_list = it.window.section == Section::List(index);
            if is_in_list { &it.new.lists[0].entries } else { &[] }
        }),
    });
    let old = &document.references;
    Document {
        part: document.part.clone(),
        root_span: move_offset(document.root_span.start)
            ..move_offset(document.root_span.end - 1) + 1,
        lists: lists.collect(),
        separator_count: recount(|it| it.separator_count),
        statements: Vec::new(),
        rule_count: recount(|it| it.rule_count),
        assertions: splice_items(&document.assertions, windows, |it| &it.new.assertions),
        references: References {
            literals: splice_items(&old.literals, windows, |it| &it.new.references.literals),
            node_names: splice_items(&old.node_names, windows, |it| &it.new.references.node_names),
            names: old.names.clone(),
            selector_count: recount(|it| it.references.selector_count),
            definitions: Vec::new(),
        },
        warnings: move_diagnostics(&document.warnings),
        ineffective_parts: move_diagnostics(&document.ineffective_parts),
    }
}

/// Replaces those of `items` that are in a window, and moves the others. Their entries must ascend.
fn splice_items<T: Located>(
    mut items: &[T],
    windows: &[ParsedWindow],
    get_new_items: impl Fn(&ParsedWindow) -> &[T],
) -> Vec<T> {
    let new_count: usize = windows.iter().map(|it| get_new_items(it).len()).sum();
    let (mut output, mut shift) = (Vec::with_capacity(items.len() + new_count), 0);
    let mut append = |items: &[T], shift| output.extend(items.iter().map(|it| it.shift_by(shift)));
    for parsed in windows {
        let Window { old_span, new_span, .. } = &parsed.window;
        append(&items[..items.partition_point(|it| it.get_offset() < old_span.start)], shift);
        append(get_new_items(parsed), new_span.start as isize - Document::ENTRIES_OFFSET as isize);
        items = &items[items.partition_point(|it| it.get_offset() < old_span.end)..];
        shift = parsed.window.get_shift();
    }
    append(items, shift);
    output
}

/// A value with a position in the policy text.
trait Located {
    fn get_offset(&self) -> usize;
    fn shift_by(&self, shift: isize) -> Self;
}

impl Located for Range<u32> {
    fn get_offset(&self) -> usize {
        self.start as usize
    }

    fn shift_by(&self, shift: isize) -> Self {
        self.start.wrapping_add_signed(shift as i32)..self.end.wrapping_add_signed(shift as i32)
    }
}

impl Located for Assertion {
    fn get_offset(&self) -> usize {
        self.offset
    }

    fn shift_by(&self, shift: isize) -> Self {
        Self { offset: self.offset.strict_add_signed(shift), ..self.clone() }
    }
}

impl Located for Literal {
    fn get_offset(&self) -> usize {
        self.span.start
    }

    fn shift_by(&self, shift: isize) -> Self {
        let [start, end] = [self.span.start, self.span.end].map(|it| it.strict_add_signed(shift));
        Self { span: start..end, ..self.clone() }
    }
}

impl Located for (SmolStr, usize) {
    fn get_offset(&self) -> usize {
        self.1
    }

    fn shift_by(&self, shift: isize) -> Self {
        (self.0.clone(), self.1.strict_add_signed(shift))
    }
}
