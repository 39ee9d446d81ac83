//! Merges two edits of one policy text, entry by entry (`journal/merged-edits.md`).

mod elision;
mod items;

use std::borrow::Cow;

use foldhash::{HashMap, HashSet};

pub(crate) use self::elision::omit_common_entries;
use self::items::{Item, ItemWriter, split_items, strip_layout};
use crate::Policy;
use crate::names::normalize_name;
use crate::token_diff::{Hunk, diff_tokens};

/// Both edits alter or remove the same entry, definition or comment.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MergeConflict<'a> {
    /// The name of a definition or a section, with its quotes. Empty for anything else.
    pub name: &'a str,
    /// The part of the base text. `None` if both edits add `name`.
    pub base: Option<&'a str>,
}

type Merged<'a, T> = Result<T, MergeConflict<'a>>;

/// What a value is, which decides whether its parts can be merged.
#[derive(Clone, Copy, PartialEq)]
enum Level {
    File,
    Root,
    Section,
    /// A section whose definitions are sets.
    SetSection,
    Set,
    Atom,
}

impl Level {
    fn get_child(self, key: &str) -> Self {
        match (self, key) {
            (Self::File, _) => Self::Root,
            (Self::Root, "\"groups\"" | "\"tagowners\"") => Self::SetSection,
            (Self::Root, _) => Self::Section,
            (Self::SetSection, _) => Self::Set,
            _ => Self::Atom,
        }
    }
}

/// Like [`merge_texts`], without reading the entries that neither side has changed.
pub fn merge_policy<'a>(
    base: &'a str,
    edited: &'a Policy,
    saved: &'a str,
) -> Merged<'a, Cow<'a, str>> {
    match elision::merge_changed_parts(base, edited, saved) {
        Some(merged) => Ok(merged.into()),
        None => merge_texts(base, edited.text(), saved),
    }
}

/// Returns `saved` with the edit from `base` to `edited`. All three must be valid HuJSON objects.
pub fn merge_texts<'a>(base: &'a str, edited: &'a str, saved: &'a str) -> Merged<'a, Cow<'a, str>> {
    match select_changed([base, edited, saved]) {
        Some(text) => Ok(text.into()),
        None => merge_items([base, edited, saved], Level::File, false).map(Cow::Owned),
    }
}

/// Returns the result if at most one side has changed `base`, or both in the same way.
fn select_changed<T: PartialEq>([base, edited, saved]: [T; 3]) -> Option<T> {
    if edited == base { Some(saved) } else { (saved == base || saved == edited).then_some(edited) }
}

fn merge_values<'a>(
    name: &'a str,
    values: [Option<&'a str>; 3],
    level: Level,
) -> Merged<'a, Option<Cow<'a, str>>> {
    if let Some(value) = select_changed(values) {
        return Ok(value.map(Cow::Borrowed));
    }
    let [base, edited, saved] = values;
    for (open, close) in [('[', ']'), ('{', '}')].into_iter().filter(|_| level != Level::Atom) {
        let strip = |value: Option<&'a str>| value?.strip_prefix(open)?.strip_suffix(close);
        let base = if base.is_none_or(|it| it == "null") { Some("") } else { strip(base) };
        if let [Some(base), Some(edited), Some(saved)] = [base, strip(edited), strip(saved)] {
            let items = merge_items([base, edited, saved], level, open == '{')?;
            return Ok(Some(format!("{open}{items}{close}").into()));
        }
    }
    let [base_key, edited_key, saved_key] = values.map(|value| value.map(strip_layout));
    match select_changed([&base_key, &edited_key, &saved_key]) {
        Some(key) => Ok(if *key == saved_key { saved } else { edited }.map(Cow::Borrowed)),
        None => Err(MergeConflict { name, base }),
    }
}

/// The items of one text, and how they differ from those of the base.
struct Side<'a> {
    items: Vec<Item<'a>>,
    /// For each item of the base, the index of the same item here.
    kept_indexes: Vec<Option<u32>>,
    /// The index of the base item before which each new item goes, and its own index.
    insertions: Vec<(usize, usize)>,
}

impl<'a> Side<'a> {
    fn new(base_keys: &[Cow<'_, str>], keys: &[Cow<'_, str>], items: Vec<Item<'a>>) -> Self {
        let is_equal = |(first, second): &(&Cow<'_, str>, &Cow<'_, str>)| first == second;
        let start = base_keys.iter().zip(keys).take_while(is_equal).count();
        let [old, new] = [base_keys, keys].map(|it| &it[start..]);
        let suffix_length = old.iter().rev().zip(new.iter().rev()).take_while(is_equal).count();
        let [old, new] = [old, new].map(|it| it[..it.len() - suffix_length].iter().map(|it| &**it));
        let (mut kept_indexes, mut insertions, mut next_index) = (Vec::new(), Vec::new(), 0);
        for Hunk { removed, inserted } in diff_tokens(old, new) {
            kept_indexes.extend((next_index..(start + inserted.start) as u32).map(Some));
            kept_indexes.resize(start + removed.end, None);
            next_index = (start + inserted.end) as u32;
            insertions.extend(inserted.map(|index| (start + removed.start, start + index)));
        }
        kept_indexes.extend((next_index..items.len() as u32).map(Some));
        Self { items, kept_indexes, insertions }
    }

    fn iter_inserted(&self) -> impl Iterator<Item = (usize, Item<'a>)> {
        self.insertions.iter().map(|&(position, index)| (position, self.items[index]))
    }
}

/// Merges the contents of three containers. Items that `saved` inserts go before those of `edited`.
fn merge_items<'a>(texts: [&'a str; 3], level: Level, has_names: bool) -> Merged<'a, String> {
    let [(base, base_tail), (edited, edited_tail), (saved, saved_tail)] =
        texts.map(|text| split_items(text, has_names));
    // The value of a file is like a property without a name.
    let is_property = |item: &Item<'_>| (has_names || level == Level::File) && !item.is_comment();
    let get_key = |item: &Item<'a>| match is_property(item) {
        true => normalize_name(item.get_name()),
        false => strip_layout(item.body).into(),
    };
    let keys = [&base, &edited, &saved].map(|items| Vec::from_iter(items.iter().map(get_key)));
    let values = [&base, &edited, &saved].map(|items| {
        let properties = items.iter().filter(|it| is_property(it));
        HashMap::from_iter(properties.map(|item| (get_key(item), item.body)))
    });
    let merge_property = |item: &Item<'a>| {
        let key = get_key(item);
        let values = values.each_ref().map(|values| values.get(&key).copied());
        merge_values(item.get_name(), values, level.get_child(&key))
    };
    let [edited, saved] =
        [(&keys[1], edited), (&keys[2], saved)].map(|(it, items)| Side::new(&keys[0], it, items));
    let saved_additions =
        HashSet::from_iter(saved.iter_inserted().map(|(_, item)| strip_layout(item.body)));

    let (mut writer, mut written_keys) = (ItemWriter::default(), HashSet::default());
    let mut write = |item: Item<'a>| -> Merged<'a, ()> {
        if !is_property(&item) {
            writer.write_item(item);
        } else if written_keys.insert(get_key(&item))
            && let Some(body) = merge_property(&item)?
        {
            writer.write_item(Item { body: &body, ..item });
        }
        Ok(())
    };
    let mut insertions = [&saved, &edited].map(|side| side.iter_inserted().peekable());
    for position in 0..=base.len() {
        for (side_index, inserted) in insertions.iter_mut().enumerate() {
            while let Some((_, item)) = inserted.next_if(|it| it.0 == position) {
                let is_repeated = side_index == 1
                    && !(is_property(&item) || item.is_comment())
                    && saved_additions.contains(&strip_layout(item.body));
                if !is_repeated {
                    write(item)?;
                }
            }
        }
        let Some(item) = base.get(position) else { break };
        match [&edited, &saved].map(|side| Some(side.items[side.kept_indexes[position]? as usize]))
        {
            [Some(edited), Some(saved)] => {
                let is_same =
                    edited.head == item.head && (is_property(item) || edited.body == item.body);
                write(if is_same { saved } else { edited })?
            }
            _ if is_property(item) => _ = merge_property(item)?,
            // Either side may have put an altered form of the item anywhere.
            [None, None] => return Err(MergeConflict { name: "", base: Some(item.body) }),
            _ => {}
        }
    }
    Ok(writer.finish(if edited_tail == base_tail { saved_tail } else { edited_tail }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn layout_conflicts_with_no_edit() {
        let base = "{\"hosts\": {\"a\": [\n\"1\"]}, /* one\n two */ \"grants\": [\n{\"ip\": [\n\"80\"]},\n{\"ip\": [\n\"a b\"]},\n]}";
        let saved = base.replace("a b", "a  b").replace("two", "three").replace('1', "2");
        for layout in
            [base.replace('\n', "\r\n"), base.replace("\"]", "\", ]").replace('\n', "\n\t")]
        {
            let edited = layout.replace("80", "443");
            for [first, second] in [[&edited, &saved], [&saved, &edited]] {
                let merged = merge_texts(base, first, second).unwrap();
                assert_eq!(strip_layout(&merged), strip_layout(&saved.replace("80", "443")));
            }
            assert!(merge_texts(base, &layout.replace("a b", "ab"), &saved).is_err());
        }
    }
}
