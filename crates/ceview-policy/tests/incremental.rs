//! A [`Compiler`] gives the result of a full compile after any sequence of edits, and a merge keeps
//! both of its edits.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::sync::Arc;

use ceview_model::{Identity, Subject};
use ceview_policy::*;
use proptest::prelude::Rng as _;
use proptest::test_runner::{RngAlgorithm, TestRng};

const DEFINITIONS: &str = r#""groups": {"group:g": ["u0@x", "u1@x"]}, "hosts": {"h": "10.0.0.3"}"#;
const TESTABLE: [&str; 11] = [
    "tag:t0", "tag:t1", "tag:t2", "tag:none", "u0@x", "group:g", "n1", "n2", "h", "10.0.0.7",
    "10.0.9.9",
];
const OTHER_SELECTORS: [&str; 6] =
    ["*", "10.0.0.0/29", "10.0.0.8/30", "10.0.0.0/16", "autogroup:member", "autogroup:tagged"];
const FRAGMENTS: [&str; 20] = [
    ",",
    "\"",
    "/*",
    "*/",
    "//",
    "\n",
    "\r\n",
    " ",
    "]",
    "[",
    "{",
    "}",
    "1",
    "é",
    "] //",
    "], \"acls\": [",
    "/* a */",
    "// a\n",
    "\"app\": {},",
    "\"via\": [\"tag:t0\"],",
];

/// The flag gives nodes sites, and lets grants and tests use them.
struct Random(TestRng, bool);

impl Random {
    fn new(seed: u8) -> Self {
        Self(TestRng::from_seed(RngAlgorithm::ChaCha, &[seed; 32]), false)
    }

    fn pick_index(&mut self, count: usize) -> usize {
        self.0.next_u32() as usize % count
    }

    fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        items[self.pick_index(items.len())]
    }

    /// With sites, it sometimes replaces `selector` by a site.
    fn pick_end(&mut self, selector: &'static str) -> &'static str {
        if self.1 && self.pick_index(6) == 0 {
            self.pick(&["site:s0", "site:s1", "site:none"])
        } else {
            selector
        }
    }

    fn pick_site_field(&mut self, keys: &[&str]) -> String {
        match self.1 && self.pick_index(2) == 0 {
            true => format!(r#", "{}": "site""#, self.pick(keys)),
            false => String::new(),
        }
    }

    fn render_grant(&mut self) -> String {
        let selectors = [&TESTABLE[..], &OTHER_SELECTORS].concat();
        let (source, destination) = match self.pick_index(12) {
            0 => ("autogroup:member", "autogroup:self"),
            _ => [self.pick(&selectors), self.pick(&selectors)].map(|it| self.pick_end(it)).into(),
        };
        let service = self.pick(&["tcp:1", "tcp:2", "udp:2", "tcp:3", "tcp:2-4", "tcp:5"]);
        let same = self.pick_site_field(&["same"]);
        format!(r#"{{"src": ["{source}"], "dst": ["{destination}"], "ip": ["{service}"]{same}}}"#)
    }

    fn render_test(&mut self) -> String {
        let (source, verdict) = (self.pick(&TESTABLE), self.pick(&["accept", "deny"]));
        let (destination, port) = (self.pick(&TESTABLE), 1 + self.pick_index(5));
        let [source, destination] = [source, destination].map(|it| self.pick_end(it));
        let scope = self.pick_site_field(&["same", "different"]);
        format!(r#"{{"src": "{source}", "{verdict}": ["{destination}:{port}"]{scope}}}"#)
    }

    /// Inserts or removes an entry, or a few characters anywhere.
    fn edit_text(&mut self, text: &mut String) {
        let mut pick_entry = |prefix| {
            let offsets = Vec::from_iter(text.match_indices(prefix).map(|(offset, _)| offset));
            (!offsets.is_empty()).then(|| self.pick(&offsets))
        };
        let (grant, test) = (pick_entry("{\"src\": ["), pick_entry("{\"src\": \""));
        let offset = text.floor_char_boundary(self.pick_index(text.len()));
        match (self.pick_index(12), grant, test) {
            (0..=2, Some(offset), _) => text.insert_str(offset, &(self.render_grant() + ",\n")),
            (3..=5, _, Some(offset)) => text.insert_str(offset, &(self.render_test() + ",\n")),
            (6..=8, Some(offset), _) => {
                let length = text[offset..].find("},").map_or(0, |index| index + 2);
                text.replace_range(offset..offset + length, "");
            }
            (9, ..) => _ = text.remove(offset),
            _ => text.insert_str(offset, self.pick(&FRAGMENTS)),
        }
    }

    fn build_node(&mut self, index: usize) -> (Identity, Ipv4Addr) {
        let tags = (0..3).filter(|_| self.pick_index(4) == 0).map(|it| format!("tag:t{it}").into());
        let tags = tags.collect();
        let user = self.pick(&[None, Some("u0@x"), Some("u1@x")]).map(Into::into);
        let name =
            format!("n{}", if self.pick_index(20) == 0 { index + 100 } else { index }).into();
        let site = self
            .1
            .then(|| self.pick_index(7))
            .filter(|&it| it < 6)
            .map(|it| format!("s{it}").into());
        (Identity { name, tags, user, site }, Ipv4Addr::new(10, 0, 0, 1 + index as u8))
    }
}

struct Nodes(Vec<(Identity, Ipv4Addr)>, u128);

impl NodeTable for Nodes {
    fn get_version(&self) -> u128 {
        self.1
    }

    fn iter_subjects(&self) -> impl Iterator<Item = (u32, Subject<'_>)> {
        (0..self.0.len() as u32).map(|number| (number, self.get_subject(number)))
    }

    fn get_subject(&self, number: u32) -> Subject<'_> {
        let (identity, address) = &self.0[number as usize];
        Subject { identity, address: *address }
    }

    fn find_node(&self, name: &str) -> Option<u32> {
        self.0.iter().position(|node| node.0.name == name).map(|index| index as u32)
    }
}

/// Returns everything that a caller can read from `policy` without nodes.
fn describe_policy(policy: &Policy) -> impl PartialEq + std::fmt::Debug + use<> {
    let rewritten = policy.rewrite_networks(|network| Ok(network.supernet().unwrap()));
    let literals = policy.list_foreign_literals(|_| false);
    (policy.rules().clone(), policy.warnings(), literals, rewritten, policy.check(&[]))
}

#[test]
fn a_compiler_gives_the_result_of_a_full_compile() {
    let range = Some("10.0.0.0/16".parse().unwrap());
    let [mut parsed_count, mut reparsed_count, mut failed_count, mut passed_count] = [0; 4];
    for seed in 0..110 {
        let (mut random, compiler) = (Random::new(seed), Compiler::default());
        random.1 = seed >= 60;
        let mut nodes = Nodes((0..14).map(|index| random.build_node(index)).collect(), 0);
        let grants = String::from_iter((0..12).map(|_| random.render_grant() + ",\n"));
        let grants = format!(r#""grants": [{grants}]"#);
        let tests = r#""tests": [{"src": "tag:t0", "deny": ["tag:t1:9"]}]"#.to_owned();
        let mut sections = [grants, DEFINITIONS.into(), tests, "\"ssh\": []".into()];
        sections.rotate_left(seed as usize % 4);
        let mut text = format!("{{{}}}", sections.join(",\n"));
        for step in 0..150 {
            let mut edited = text.clone();
            (0..=random.pick_index(5) / 3 * 2).for_each(|_| random.edit_text(&mut edited));
            let (context, misses) =
                (format!("seed={seed} step={step}\n{edited}"), compiler.count_misses());
            let (actual, expected) =
                (compiler.parse(&edited.as_str().into()), Policy::parse(&edited));
            assert_eq!(
                actual.as_deref().map(describe_policy),
                expected.as_ref().map(describe_policy),
                "{context}"
            );
            let (Ok(actual), Ok(expected)) = (actual, expected) else { continue };
            parsed_count += 1;
            reparsed_count += usize::from(compiler.count_misses().0 == misses.0);

            let index = random.pick_index(10 * nodes.0.len());
            let replaced =
                nodes.0.get_mut(index).map(|it| std::mem::replace(it, random.build_node(index)));
            nodes.1 += u128::from(replaced.is_some());
            let subjects = Vec::from_iter(nodes.iter_subjects().map(|it| it.1));
            let result = expected.check_nodes(TestedNodes::new(&subjects, range)).map(drop);
            assert_eq!(
                compiler.check_nodes(&actual, &nodes, range).is_ok(),
                result.is_ok(),
                "{context}"
            );
            assert_eq!(compiler.count_misses().1 > misses.1, result.is_err(), "{context}");
            assert_eq!(compiler.check_nodes(&actual, &nodes, range), result, "{context}");
            *if result.is_ok() { &mut passed_count } else { &mut failed_count } += 1;
            if result.is_ok() {
                text = edited;
            } else if let Some(node) = replaced {
                (nodes.0[index], nodes.1) = (node, nodes.1 + 1);
            }
        }
    }
    let counts = [parsed_count, reparsed_count, failed_count, passed_count];
    assert!(reparsed_count > parsed_count / 2 && counts.iter().all(|&it| it > 1000), "{counts:?}");
}

fn render_port(port: usize) -> String {
    format!(r#"{{"src": ["*"], "dst": ["*"], "ip": ["tcp:{port}"]}}"#)
}

#[test]
fn scattered_edits_of_a_long_policy_need_no_full_parse() {
    let (mut random, compiler) = (Random::new(0), Compiler::default());
    let mut grants = Vec::from_iter((0..3000).map(render_port));
    for step in 0..30 {
        for _ in 0..step {
            let index = random.pick_index(grants.len());
            grants.splice(
                index..index + random.pick_index(2),
                (step % 3 > 0).then(|| random.render_grant()),
            );
        }
        let text: Arc<str> =
            format!("{{{DEFINITIONS}, \"grants\": [{}]}}", grants.join(",\n")).into();
        let (actual, expected) = (compiler.parse(&text).unwrap(), Policy::parse(&text).unwrap());
        assert_eq!(describe_policy(&actual), describe_policy(&expected), "step={step}");
    }
    assert_eq!(compiler.count_misses().0, 1);
}

#[test]
fn comments_around_the_policy_need_no_full_parse() {
    let comments = ["", "\n", "// built at 1, 2\n", "/* } */ ", "// a\r\n// b\r\n"];
    let others = ["// open", "/* open", "{}", "[", "]", ",", "*/", "\u{feff}"];
    let (mut random, compiler) = (Random::new(0), Compiler::default());
    let mut needs_full_parse = true;
    for step in 0..2000 {
        let mut pick_text = || match random.pick_index(8) {
            0 => (others[random.pick_index(others.len())], false),
            _ => (comments[random.pick_index(comments.len())], true),
        };
        let [(header, is_header_valid), (trailer, is_trailer_valid)] = [pick_text(), pick_text()];
        let grants = [render_port(1), render_port(2 + step % 3), render_port(9)].join(",\n");
        let text: Arc<str> =
            format!("{header}{{\"ssh\": [],\n\"grants\": [{grants}],\n\"acls\": []\n}}{trailer}")
                .into();
        let miss_count = compiler.count_misses().0;
        let (actual, expected) = (compiler.parse(&text), Policy::parse(&text));
        assert_eq!(
            actual.as_deref().map(describe_policy),
            expected.as_ref().map(describe_policy),
            "{text}"
        );
        let is_plain = is_header_valid && is_trailer_valid;
        assert!(needs_full_parse || !is_plain || compiler.count_misses().0 == miss_count, "{text}");
        needs_full_parse = !is_plain;
    }
}

#[test]
fn an_edit_cannot_exceed_the_limit_on_rules() {
    let ports = Vec::from_iter((0..500).map(|port| format!("tcp:{port}")));
    let tags = Vec::from_iter((0..500).map(|index| format!("tag:t{index}")));
    let large = format!(r#"{{"src": {tags:?}, "dst": ["*"], "ip": {ports:?}}}"#);
    let empty = r#"{"src": [], "dst": [], "ip": []}"#;
    let render = |last: &str| Arc::from(format!(r#"{{"grants": [{large}, {empty}, {last}]}}"#));
    let (compiler, text) = (Compiler::default(), render(&render_port(1)));
    compiler.parse(&render("")).unwrap();
    assert_eq!(compiler.parse(&text).unwrap_err(), Policy::parse(&text).unwrap_err());
}

/// Renders a grant for each of `ports`. A multiple of 3 has a comment.
fn render_in_style(ports: &[usize], style: u8) -> String {
    let entries = ports.iter().enumerate().map(|(index, &port)| {
        let (grant, comma) = (render_port(port), if index + 1 < ports.len() { "," } else { "" });
        let comment = if port % 3 == 0 { format!("// ] \" {port}\n") } else { String::new() };
        match style % 5 {
            0 => format!("{grant}{comma}"),
            1 => format!("\n  {comment}  {grant},"),
            2 => format!("\r\n  {grant}{comma} {comment}"),
            3 => format!("{grant} {comment}{comma}"),
            _ => format!("{grant} /* , {port} */ {comma}\n"),
        }
    });
    format!("// Head\n{{\"grants\" /* a */ : [{}]}}\n", String::from_iter(entries))
}

#[test]
fn a_merge_has_both_edits_unless_they_remove_the_same_grant() {
    let mut conflict_count = 0;
    for seed in 0..=255 {
        let mut random = Random::new(seed);
        for _ in 0..20 {
            let base = Vec::from_iter(0..random.pick_index(8));
            let [edited, saved] = [100, 200].map(|first_port| {
                let mut ports = base.clone();
                ports.retain(|_| random.pick_index(5) > 0);
                for port in first_port..first_port + random.pick_index(3) {
                    ports.insert(random.pick_index(2 * ports.len() + 1).min(ports.len()), port);
                }
                ports
            });
            let texts = [&base, &edited, &saved].map(|ports| render_in_style(ports, seed));
            let has_conflict = edited != saved
                && base.iter().any(|it| !edited.contains(it) && !saved.contains(it));
            let result = merge_texts(&texts[0], &texts[1], &texts[2]);
            assert_eq!(result.is_err(), has_conflict, "{texts:#?}");
            conflict_count += usize::from(has_conflict);
            let Ok(merged) = result else { continue };
            let is_kept =
                |port: &usize| *port >= 100 || edited.contains(port) && saved.contains(port);
            let ports = BTreeSet::from_iter(edited.iter().chain(&saved).copied().filter(is_kept));
            let [actual, expected] = [&*merged, &render_in_style(&Vec::from_iter(ports), seed)]
                .map(|text| Elements::parse(text).unwrap_or_else(|| panic!("{text}\n{texts:#?}")));
            assert!(
                actual.subtract(&expected).is_empty() && expected.subtract(&actual).is_empty(),
                "{merged}"
            );
        }
    }
    assert!((200..2000).contains(&conflict_count), "conflict_count={conflict_count}");
}

#[test]
fn eliding_unchanged_entries_changes_no_merge() {
    let mut merged_count = 0;
    for seed in 0..=255 {
        let mut random = Random::new(seed);
        let grants = String::from_iter((10..90).map(|port| render_port(port) + ",\n"));
        let base = format!("{{{DEFINITIONS}, \"grants\": [{grants}]}}");
        let [edited, mut saved] = [(); 2].map(|()| {
            loop {
                let mut text = base.clone();
                (0..2).for_each(|_| random.edit_text(&mut text));
                if Policy::parse(&text).is_ok() {
                    break text;
                }
            }
        });
        if seed % 4 == 0 {
            let [first, last] = [20, 70].map(render_port);
            saved =
                saved.replace(&first, &format!("/* {first}")).replace(&last, &format!("*/ {last}"));
        }
        let (Ok(policy), Ok(_)) = (Policy::parse(&edited), Policy::parse(&saved)) else { continue };
        let expected = merge_texts(&base, &edited, &saved);
        assert_eq!(merge_policy(&base, &policy, &saved), expected, "seed={seed}");
        merged_count += usize::from(expected.is_ok());
    }
    assert!(merged_count > 150, "merged_count={merged_count}");
}

#[test]
fn definitions_merge_by_name() {
    let base = r#"{"groups": {"group:a": ["a@x"]}, "hosts": {"h": "10.0.0.1"}, "ipsets": {"ipset:i": ["10.0.0.1"]}}"#;
    let (member, host, set) = (r#"["a@x"]"#, r#""h": "10.0.0.1""#, r#"["10.0.0.1"]"#);
    for (old, edited, saved, expected) in [
        (member, r#"["a@x", "b@x"]"#, r#"["c@x"]"#, Ok(r#"["c@x", "b@x"]"#)),
        (member, r#"["a@x", "b@x"]"#, r#"["a@x", "b@x", "c@x"]"#, Ok(r#"["a@x", "b@x", "c@x"]"#)),
        (
            host,
            r#""h": "10.0.0.2""#,
            r#""g": "10.0.0.3", "h": "10.0.0.1""#,
            Ok(r#""g": "10.0.0.3", "h": "10.0.0.2""#),
        ),
        (host, r#""h": "10.0.0.2""#, r#""h": "10.0.0.3""#, Err("\"h\"")),
        (host, "", r#""h": "10.0.0.3""#, Err("\"h\"")),
        (host, r#""g": "10.0.0.2""#, r#""G": "10.0.0.3""#, Err("\"G\"")),
        (
            set,
            r#"["10.0.0.1", "10.0.0.2"]"#,
            r#"["10.0.0.1", "remove 10.0.0.2"]"#,
            Err("\"ipset:i\""),
        ),
        ("]}}", r#"]}, "tests": [1]}"#, r#"]}, "tests": [2]}"#, Ok(r#"]}, "tests": [2,1]}"#)),
    ] {
        let [edited, saved] = [edited, saved].map(|new| base.replace(old, new));
        let actual = merge_texts(base, &edited, &saved).map(String::from).map_err(|it| it.name);
        assert_eq!(actual, expected.map(|new| base.replace(old, new)), "edited={edited}");
    }
}
