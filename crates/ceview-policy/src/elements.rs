//! Splits a policy text into the parts that an operator adds and removes.

use foldhash::HashSet;
use jsonc_parser::ast::{ObjectProp, Value};
use jsonc_parser::common::Ranged;
use jsonc_parser::tokens::Token;
use jsonc_parser::{Scanner, ScannerOptions};

use crate::syntax::parse_hujson;

/// The grants, tests, definitions, group members and comments of a policy, without their order and
/// layout.
#[derive(Clone, Debug, Default)]
pub struct Elements(HashSet<String>);

impl Elements {
    /// Returns `None` if `text` is not a HuJSON object.
    pub fn parse(text: &str) -> Option<Self> {
        let mut elements = Self::default();
        for section in &parse_hujson(text).ok()?.as_object()?.properties {
            let name = section.name.as_str().to_ascii_lowercase();
            match &section.value {
                Value::Object(definitions) => definitions.properties.iter().for_each(|it| {
                    let path = format!("{name} {:?}", it.name.as_str());
                    elements.insert_values(&path, &it.value, text);
                    elements.0.insert(path);
                    // A `remove` entry makes the order of an IP set significant.
                    if name == "ipsets" && text[it.start()..it.end()].contains("remove") {
                        let mut element = format!("ordered {:?} ", it.name.as_str());
                        write_canonical(&it.value, text, &mut element);
                        elements.0.insert(element);
                    }
                }),
                value => elements.insert_values(&name, value, text),
            }
        }
        let mut scanner = Scanner::new(text, &ScannerOptions::default());
        while let Ok(Some(token)) = scanner.scan() {
            if let Token::CommentLine(comment) | Token::CommentBlock(comment) = token {
                elements.0.extend(comment.lines().map(|line| format!("//{}", line.trim())));
            }
        }
        Some(elements)
    }

    fn insert_values(&mut self, path: &str, value: &Value<'_>, text: &str) {
        let values = value.as_array().map_or(std::slice::from_ref(value), |it| &it.elements);
        for value in values {
            let mut element = format!("{path} ");
            write_canonical(value, text, &mut element);
            self.0.insert(element);
        }
    }

    /// Returns the elements that `other` lacks.
    pub fn subtract(&self, other: &Self) -> Self {
        Self(self.0.difference(&other.0).cloned().collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &str> {
        self.0.iter().map(String::as_str)
    }

    pub fn may_have_literals(&self) -> bool {
        self.0.iter().any(|element| crate::may_have_literals(element))
    }

    /// Returns whether any of these elements is not a comment.
    pub fn has_statement(&self) -> bool {
        self.0.iter().any(|element| !element.starts_with("//"))
    }

    /// Removes and returns the elements that `other` has too.
    pub fn take_common(&mut self, other: &Self) -> Self {
        Self(other.0.iter().filter_map(|element| self.0.take(element)).collect())
    }

    pub fn intersects(&self, other: &Self) -> bool {
        !self.0.is_disjoint(&other.0)
    }
}

/// What an edit of a text adds and removes.
#[derive(Debug)]
pub struct ElementDelta {
    pub added: Elements,
    pub removed: Elements,
}

impl ElementDelta {
    /// Parses only the list entries that differ, so a second copy of an unchanged entry can count as an
    /// edit. An invalid text, such as a mesh's initial empty one, has no elements.
    pub fn compute(before: &str, after: &str) -> Self {
        let [before, after] = crate::merge::omit_common_entries([before, after])
            .map(|text| Elements::parse(&text).unwrap_or_default());
        Self { added: after.subtract(&before), removed: before.subtract(&after) }
    }

    pub fn is_empty(&self) -> bool {
        self.added.is_empty() && self.removed.is_empty()
    }

    /// An addition only adds rules, except in an IP set with `remove`.
    pub fn may_remove_rules(&self) -> bool {
        self.removed.has_statement() || self.added.0.iter().any(|it| it.starts_with("ordered "))
    }
}

fn write_canonical(value: &Value<'_>, text: &str, output: &mut String) {
    match value {
        Value::Array(array) => {
            output.push('[');
            array.elements.iter().for_each(|element| write_canonical(element, text, output));
            output.push(']');
        }
        Value::Object(object) => {
            let to_entry = |it: &'_ ObjectProp<'_>| {
                let mut entry = it.name.as_str().to_ascii_lowercase() + ":";
                write_canonical(&it.value, text, &mut entry);
                entry
            };
            let mut entries = Vec::from_iter(object.properties.iter().map(to_entry));
            entries.sort_unstable();
            output.extend(["{", &entries.concat(), "}"]);
        }
        _ => output.push_str(&text[value.start()..value.end()]),
    }
    output.push(',');
}

#[cfg(test)]
mod tests {
    use super::*;

    const POLICY: &str = r#"{
        // TICKET-7
        "groups": {"group:ops": ["ada@example.com", "bo@example.com"], "group:empty": []},
        "hosts": {"printer": "10.10.0.9"},
        "grants": [{"src": ["tag:a"], "dst": ["tag:b"], "ip": ["tcp:22"]}],
    }"#;

    fn count_missing(text: &str) -> usize {
        Elements::parse(POLICY).unwrap().subtract(&Elements::parse(text).unwrap()).0.len()
    }

    #[test]
    fn layout_order_and_the_case_of_keys_are_ignored() {
        let text = "{\"Grants\":[{\"ip\":[\"tcp:22\"],\"DST\":[\"tag:b\"],\"src\":[\"tag:a\",]}],\r\n\
            \"hosts\":{\"printer\":\"10.10.0.9\"},/* TICKET-7 */\
            \"groups\":{\"group:empty\":[],\"group:ops\":[\"bo@example.com\",\"ada@example.com\"]}}";
        assert_eq!(count_missing(text), 0);
    }

    #[test]
    fn the_order_of_an_ip_set_counts_if_it_removes_addresses() {
        let parse = |first: &str, second: &str| {
            Elements::parse(&format!(r#"{{"ipsets": {{"ipset:a": ["{first}", "{second}"]}}}}"#))
        };
        for (entry, is_equal) in [("add 10.10.1.5", true), ("remove 10.10.0.5", false)] {
            let [before, after] =
                [parse(entry, "add 10.10.0.0/24"), parse("add 10.10.0.0/24", entry)];
            assert_eq!(before.unwrap().subtract(&after.unwrap()).is_empty(), is_equal, "{entry}");
        }
    }

    #[test]
    fn each_edit_changes_one_element() {
        for (old, new) in [
            ("TICKET-7", "TICKET-8"),
            (", \"bo@example.com\"", ""),
            (", \"group:empty\": []", ""),
            ("10.10.0.9", "10.10.0.8"),
            ("tcp:22", "tcp:23"),
        ] {
            assert_eq!(count_missing(&POLICY.replace(old, new)), 1, "old={old:?}");
        }
    }

    #[test]
    fn delta_equals_that_of_the_whole_texts() {
        let list = "[ /* a */ {\"ip\": [\"1\"]}, // b\r\n {\"ip\": [\"2\" /* c */]} ]";
        let base = format!(
            "\u{feff}// x\n{{\"grants\": {list}, \"hosts\": {{\"h\": \"1\"}}, \"tests\": []}}"
        );
        let edits = [
            ("\"1\"", "\"3\""),
            ("// b", "// d"),
            ("/* c */", ""),
            ("grants", "acls"),
            (": [\"", ":[\""),
            ("[]", "[{}]"),
            (&base, ""),
        ];
        for (old, new) in edits {
            let edited = base.replace(old, new);
            let [before, after] =
                [&base, &edited].map(|it| Elements::parse(it).unwrap_or_default());
            let ElementDelta { added, removed } = ElementDelta::compute(&base, &edited);
            assert!(!before.is_empty());
            assert_eq!(
                [added.0, removed.0],
                [after.subtract(&before).0, before.subtract(&after).0],
                "old={old:?}"
            );
        }
    }
}
