//! Patches reproduce every text of a history, forwards and backwards.

use ceview_policy::{Splice, TextPatch, diff_texts};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn inverse_patches_restore_every_earlier_text(
        texts in prop::collection::vec("[ab}\nöäȶ]{0,24}", 2..9),
    ) {
        let mut inverses = Vec::new();
        for [old, new] in texts.array_windows() {
            let patch = TextPatch::compute(old, new);
            prop_assert_eq!(&patch.apply(old).unwrap(), new);
            prop_assert_eq!(&TextPatch::compute_contiguous(old, new).apply(old).unwrap(), new);
            inverses.push(patch.invert(old));
        }
        for (index, expected) in texts.iter().enumerate() {
            let patches = Vec::from_iter(inverses[index..].iter().rev());
            prop_assert_eq!(&TextPatch::apply_all(texts.last().unwrap(), &patches), expected);
        }
    }
}

#[test]
fn distant_edits_of_one_long_line_give_a_short_patch() {
    let old = String::from_iter((0..2000).map(|port| format!(r#"{{"ip": ["tcp:{port}"]}},"#)));
    let new = old.replace("tcp:7\"", "udp:7\"").replace("tcp:1999", "tcp:2999");
    let patch = TextPatch::compute(&old, &new);
    assert_eq!(Vec::from_iter(patch.0.iter().map(|splice| &*splice.inserted)), ["ud", "2"]);
}

#[test]
fn splices_that_do_not_fit_are_refused() {
    let test_cases: [&[(u32, u32)]; 5] =
        [&[(5, 0)], &[(3, u32::MAX)], &[(2, 0)], &[(0, 3), (1, 0)], &[(3, 0), (0, 0)]];
    for ranges in test_cases {
        let to_splice =
            |&(offset, removed_length)| Splice { offset, removed_length, inserted: "".into() };
        assert_eq!(
            TextPatch(ranges.iter().map(to_splice).collect()).apply("aöb"),
            None,
            "{ranges:?}"
        );
    }
}

#[test]
fn edits_and_a_move_in_a_text_beyond_the_work_limit_give_a_short_patch() {
    let mut grants = Vec::from_iter((0..100_000).map(|port| format!("{{\n\"ip\": {port}\n}},\n")));
    let old = grants.concat();
    grants[1] = "{\n\"ip\": \"first\"\n},\n".into();
    grants.swap(500, 70_000);
    grants.remove(99_990);
    let new = grants.concat();
    let patch = TextPatch::compute(&old, &new);
    assert_eq!(patch.apply(&old).unwrap(), new);
    assert!(patch.count_bytes() < 200, "{patch:?}");
    assert_eq!(diff_texts(&old, &new).matches("@@ -").count(), 4);
}

#[test]
fn unrelated_texts_beyond_the_work_limit_are_replaced_whole() {
    let [old, new] = [3, 7].map(|period: u32| {
        let select_line = |index: u32| if index.count_ones() % period < 2 { "a\n" } else { "b\n" };
        String::from_iter((0..500_000).map(select_line))
    });
    let patch = TextPatch::compute(&old, &new);
    assert_eq!((patch.0.len(), patch.apply(&old).unwrap() == new), (1, true));
    assert_eq!(diff_texts(&old, &new).matches("@@ -").count(), 1);
}

#[test]
fn text_diff_has_the_unified_format() {
    let test_cases = [
        ("a\n", "a\n", ""),
        ("", "a", "@@ -0,0 +1 @@\n+a\n\\ No newline at end of file\n"),
        ("a\nb\nc\n", "b\nx\nc\n", "@@ -1,3 +1,3 @@\n-a\n b\n+x\n c\n"),
        (
            "a\n1\n2\n3\n4\n5\n6\n7\nb\n",
            "1\n2\n3\n4\n5\n6\n7\nc\n",
            "@@ -1,4 +1,3 @@\n-a\n 1\n 2\n 3\n@@ -6,4 +5,4 @@\n 5\n 6\n 7\n-b\n+c\n",
        ),
    ];
    for (old, new, expected) in test_cases {
        assert_eq!(diff_texts(old, new), expected, "old={old:?} new={new:?}");
    }
}
