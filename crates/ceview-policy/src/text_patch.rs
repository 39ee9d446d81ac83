//! The difference between two policy texts, as it is sent, logged and stored.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::token_diff::diff_tokens;

/// Replaces `removed_length` bytes at `offset` of the base text.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splice {
    pub offset: u32,
    pub removed_length: u32,
    pub inserted: Box<str>,
}

impl Splice {
    /// Returns the shortest splice that turns `old`, which starts at `offset`, into `new`.
    fn between(offset: usize, old: &str, new: &str) -> Option<Self> {
        let (prefix_length, old, new) = trim_common_ends(old, new);
        (!old.is_empty() || !new.is_empty()).then(|| Self {
            offset: (offset + prefix_length) as u32,
            removed_length: old.len() as u32,
            inserted: new.into(),
        })
    }

    pub(crate) fn get_removed_range(&self) -> Range<usize> {
        self.offset as usize..self.offset as usize + self.removed_length as usize
    }
}

/// Splices in ascending order, which do not overlap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextPatch(pub Box<[Splice]>);

impl TextPatch {
    /// Returns a short patch from `old` to `new`. Which one depends on a library's heuristics.
    pub fn compute(old: &str, new: &str) -> Self {
        let whole = [(0, old, new)];
        let regions = find_changed_regions(old, new);
        let regions = regions.as_deref().unwrap_or(&whole).iter();
        Self(
            regions
                .flat_map(|&(offset, old, new)| Self::compare_tokens(offset, old, new))
                .collect(),
        )
    }

    /// Returns the splices that turn `old`, which starts at `offset`, into `new`.
    fn compare_tokens(offset: usize, old: &str, new: &str) -> Vec<Splice> {
        let (prefix_length, old, new) = trim_common_ends(old, new);
        // A closing brace ends a token too, because a generated policy can be one line.
        let [old_tokens, new_tokens] = [old, new].map(|text| text.split_inclusive(['\n', '}']));
        let [old_offsets, new_offsets] =
            [&old_tokens, &new_tokens].map(|it| list_offsets(it.clone().map(str::len)));
        let to_bytes =
            |tokens: Range<usize>, offsets: &[usize]| offsets[tokens.start]..offsets[tokens.end];
        let splices = diff_tokens(old_tokens, new_tokens).into_iter().filter_map(|hunk| {
            let removed = to_bytes(hunk.removed, &old_offsets);
            Splice::between(
                offset + prefix_length + removed.start,
                &old[removed],
                &new[to_bytes(hunk.inserted, &new_offsets)],
            )
        });
        splices.collect()
    }

    /// Returns a patch of at most one splice. Every release computes the same one.
    pub fn compute_contiguous(old: &str, new: &str) -> Self {
        Self(Splice::between(0, old, new).into_iter().collect())
    }

    /// Returns the patched text, or `None` if the splices do not fit `base`.
    pub fn apply(&self, base: &str) -> Option<String> {
        let mut text = String::with_capacity(base.len() + self.count_bytes());
        let mut copied_length = 0;
        for splice in &self.0 {
            let removed = splice.get_removed_range();
            text.extend([base.get(copied_length..removed.start)?, &splice.inserted]);
            copied_length = removed.end;
        }
        text.push_str(base.get(copied_length..)?);
        Some(text)
    }

    /// Returns the patch that undoes this one. Panics unless [`Self::apply`] accepts `base`.
    pub fn invert(&self, base: &str) -> Self {
        let mut growth = 0;
        let splices = self.0.iter().map(|splice| {
            let offset = splice.offset.wrapping_add_signed(growth);
            growth += splice.inserted.len() as i32 - splice.removed_length as i32;
            let inserted = base[splice.get_removed_range()].into();
            Splice { offset, removed_length: splice.inserted.len() as u32, inserted }
        });
        Self(splices.collect())
    }

    /// Applies `patches` one after another, without building the texts in between. Panics unless
    /// [`Self::apply`] would accept each.
    pub fn apply_all(base: &str, patches: &[&Self]) -> String {
        let pieces = compose_patches(base.len(), patches).into_iter();
        let to_text = |piece| match piece {
            Piece::Base(range) => &base[range],
            Piece::Inserted(text) => text,
        };
        pieces.map(to_text).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Estimates the memory that the patch takes.
    pub fn count_bytes(&self) -> usize {
        const SPLICE_OVERHEAD_BYTES: usize = 32;
        self.0.iter().map(|splice| SPLICE_OVERHEAD_BYTES + splice.inserted.len()).sum()
    }
}

/// Returns the CRC-32 by which an edit identifies its base among the texts of one version.
pub fn compute_checksum(text: &str) -> u32 {
    crc32fast::hash(text.as_bytes())
}

/// Narrows a few scattered edits of a long text down to short regions, by bisection at blocks that
/// both texts have. Returns the offset in `old` and both texts of each, or `None` for other edits.
fn find_changed_regions<'a>(old: &'a str, new: &'a str) -> Option<Vec<(usize, &'a str, &'a str)>> {
    const MAX_REGION_BYTES: usize = 8 << 10;
    const MAX_REGION_COUNT: usize = 256;
    const BLOCK_BYTES: usize = 256;
    let (mut regions, mut pending) = (Vec::new(), vec![(0, old, new)]);
    while let Some((offset, old, new)) = pending.pop() {
        let (prefix_length, old, new) = trim_common_ends(old, new);
        let offset = offset + prefix_length;
        if old.len().max(new.len()) <= MAX_REGION_BYTES {
            regions.extend((old != new).then_some((offset, old, new)));
            continue;
        }
        let slice = |text: &'a str, start: usize, length: usize| {
            let start = text.floor_char_boundary(start);
            (start, &text[start..text.floor_char_boundary(start + length)])
        };
        // The first block can have an edit.
        let (old_middle, new_middle) = [4, 3, 5].into_iter().find_map(|eighths| {
            let (old_middle, block) = slice(old, old.len() / 8 * eighths, BLOCK_BYTES);
            let (start, nearby) =
                slice(new, old_middle.saturating_sub(MAX_REGION_BYTES), 2 * MAX_REGION_BYTES);
            let index = nearby.find(block).filter(|_| old.len() >= 8 * BLOCK_BYTES)?;
            (nearby.rfind(block) == Some(index)).then_some((old_middle, start + index))
        })?;
        pending.push((offset + old_middle, &old[old_middle..], &new[new_middle..]));
        pending.push((offset, &old[..old_middle], &new[..new_middle]));
        if regions.len() > MAX_REGION_COUNT {
            return None;
        }
    }
    Some(regions)
}

/// Returns the length of the common prefix, and both texts without it and their common suffix.
fn trim_common_ends<'a>(old: &'a str, new: &'a str) -> (usize, &'a str, &'a str) {
    const BLOCK_BYTES: usize = 256;
    fn measure_match<'a>(pairs: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> usize {
        pairs.take_while(|(old, new)| old == new).map(|(old, _)| old.len()).sum()
    }
    let (mut old_rest, mut new_rest) = (old.as_bytes(), new.as_bytes());
    for size in [BLOCK_BYTES, 1] {
        let length = measure_match(old_rest.chunks(size).zip(new_rest.chunks(size)));
        (old_rest, new_rest) = (&old_rest[length..], &new_rest[length..]);
    }
    let start = old.len() - old_rest.len();
    for size in [BLOCK_BYTES, 1] {
        let length = measure_match(old_rest.rchunks(size).zip(new_rest.rchunks(size)));
        [old_rest, new_rest] = [old_rest, new_rest].map(|rest| &rest[..rest.len() - length]);
    }
    let prefix_length = old.floor_char_boundary(start);
    let get_middle = |text: &'a str, rest: &[u8]| {
        &text[prefix_length..text.ceil_char_boundary(start + rest.len())]
    };
    (prefix_length, get_middle(old, old_rest), get_middle(new, new_rest))
}

/// Returns the start offset of each of consecutive parts, and the end of the last.
fn list_offsets(lengths: impl Iterator<Item = usize>) -> Vec<usize> {
    let mut offsets = vec![0];
    lengths.for_each(|length| offsets.push(offsets[offsets.len() - 1] + length));
    offsets
}

/// A part of a patched text.
enum Piece<'a> {
    Base(Range<usize>),
    Inserted(&'a str),
}

impl Piece<'_> {
    fn len(&self) -> usize {
        match self {
            Self::Base(range) => range.len(),
            Self::Inserted(text) => text.len(),
        }
    }

    fn slice(&self, part: Range<usize>) -> Self {
        match self {
            Self::Base(range) => Self::Base(range.start + part.start..range.start + part.end),
            Self::Inserted(text) => Self::Inserted(&text[part]),
        }
    }
}

/// Describes the result of `patches` on a text of `base_length` bytes. Composing halves takes
/// O(n log² n) for n splices, whatever the length of the text.
fn compose_patches<'a>(base_length: usize, patches: &[&'a TextPatch]) -> Vec<Piece<'a>> {
    let mut pieces = Vec::new();
    if patches.len() <= 1 {
        let mut copied_length = 0;
        for splice in patches.iter().flat_map(|patch| &patch.0) {
            let removed = splice.get_removed_range();
            pieces.extend([
                Piece::Base(copied_length..removed.start),
                Piece::Inserted(&splice.inserted),
            ]);
            copied_length = removed.end;
        }
        pieces.push(Piece::Base(copied_length..base_length));
        return pieces;
    }
    let (earlier, later) = patches.split_at(patches.len() / 2);
    let middle = compose_patches(base_length, earlier);
    let offsets = list_offsets(middle.iter().map(Piece::len));
    for piece in compose_patches(offsets[middle.len()], later) {
        let Piece::Base(mut range) = piece else {
            pieces.push(piece);
            continue;
        };
        while !range.is_empty() {
            let index = offsets.partition_point(|&offset| offset <= range.start) - 1;
            let end = range.end.min(offsets[index + 1]);
            pieces.push(middle[index].slice(range.start - offsets[index]..end - offsets[index]));
            range.start = end;
        }
    }
    pieces
}
