//! Compares two texts token by token, in a time that only their length bounds.
//!
//! Myers' algorithm takes minutes on long texts with many differences. A work limit instead of a
//! timeout keeps the result deterministic.

use std::hash::Hash;
use std::ops::Range;

use imara_diff::{Algorithm, Diff, InternedInput, Interner, Token};

/// The sum of [`estimate_work`] over the parts that Myers' algorithm compares.
const MAX_WORK: usize = 100_000_000;

/// The indexes of tokens in the old text, and of those that replace them in the new one.
pub(crate) struct Hunk {
    pub removed: Range<usize>,
    pub inserted: Range<usize>,
}

/// Returns ascending hunks. They are larger than necessary where the work limit is reached.
pub(crate) fn diff_tokens<'a>(
    old: impl Iterator<Item = &'a str>,
    new: impl Iterator<Item = &'a str>,
) -> Vec<Hunk> {
    let InternedInput { before: old, after: new, interner } = intern_tokens(old, new);
    let anchors = match estimate_work(old.len() + new.len()) {
        ..=MAX_WORK => Vec::new(),
        _ => find_anchors(&old, &new, interner.num_tokens() as usize),
    };
    let (mut hunks, mut remaining_work, mut start) = (Vec::new(), MAX_WORK, (0, 0));
    for end in anchors.into_iter().chain([(old.len(), new.len())]) {
        let gap = trim_hunk(&old, &new, Hunk { removed: start.0..end.0, inserted: start.1..end.1 });
        start = (end.0 + 1, end.1 + 1);
        let work = estimate_work(gap.removed.len() + gap.inserted.len());
        if gap.removed.is_empty() || gap.inserted.is_empty() || work > remaining_work {
            hunks.extend((work > 0).then_some(gap));
            continue;
        }
        remaining_work -= work;
        let input =
            intern_tokens(old[gap.removed.clone()].iter(), new[gap.inserted.clone()].iter());
        let shift = |part: Range<u32>, whole: &Range<usize>| {
            whole.start + part.start as usize..whole.start + part.end as usize
        };
        hunks.extend(Diff::compute(Algorithm::Myers, &input).hunks().map(|hunk| Hunk {
            removed: shift(hunk.before, &gap.removed),
            inserted: shift(hunk.after, &gap.inserted),
        }));
    }
    hunks
}

fn intern_tokens<T: Eq + Hash>(
    old: impl Iterator<Item = T>,
    new: impl Iterator<Item = T>,
) -> InternedInput<T> {
    let mut input =
        InternedInput { before: Vec::new(), after: Vec::new(), interner: Interner::new(0) };
    input.update_before(old);
    input.update_after(new);
    input
}

/// The library ends each search at a depth of about the square root of `token_count`, or 256.
fn estimate_work(token_count: usize) -> usize {
    token_count * token_count.isqrt().max(256)
}

fn trim_hunk(old: &[Token], new: &[Token], Hunk { mut removed, mut inserted }: Hunk) -> Hunk {
    let is_equal = |&(old_index, new_index): &(usize, usize)| old[old_index] == new[new_index];
    let prefix_length = removed.clone().zip(inserted.clone()).take_while(is_equal).count();
    (removed.start, inserted.start) =
        (removed.start + prefix_length, inserted.start + prefix_length);
    let suffix_length =
        removed.clone().rev().zip(inserted.clone().rev()).take_while(is_equal).count();
    (removed.end, inserted.end) = (removed.end - suffix_length, inserted.end - suffix_length);
    Hunk { removed, inserted }
}

/// Returns the old and new indexes of the most tokens that occur once in each text and keep their
/// order: a longest increasing subsequence, in O(n log n).
fn find_anchors(old: &[Token], new: &[Token], distinct_count: usize) -> Vec<(usize, usize)> {
    let (mut counts, mut new_indexes) = (vec![[0_u32; 2]; distinct_count], vec![0; distinct_count]);
    old.iter().for_each(|token| counts[token.0 as usize][0] += 1);
    for (index, token) in new.iter().enumerate() {
        counts[token.0 as usize][1] += 1;
        new_indexes[token.0 as usize] = index;
    }
    let unique_tokens = old.iter().enumerate().filter(|(_, it)| counts[it.0 as usize] == [1, 1]);
    let pairs =
        Vec::from_iter(unique_tokens.map(|(index, it)| (index, new_indexes[it.0 as usize])));
    // `tails[n]` is the pair with the lowest new index that ends a subsequence of `n + 1` pairs.
    let (mut tails, mut predecessors) = (Vec::<usize>::new(), Vec::new());
    for (pair_index, &(_, new_index)) in pairs.iter().enumerate() {
        let length = tails.partition_point(|&tail| pairs[tail].1 < new_index);
        predecessors.push(tails[..length].last().copied());
        match tails.get_mut(length) {
            Some(tail) => *tail = pair_index,
            None => tails.push(pair_index),
        }
    }
    let chain = std::iter::successors(tails.last().copied(), |&index| predecessors[index]);
    let mut anchors = Vec::from_iter(chain.map(|index| pairs[index]));
    anchors.reverse();
    anchors
}
