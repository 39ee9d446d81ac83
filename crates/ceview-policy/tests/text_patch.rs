//! Patches reproduce every text of a history, forwards and backwards.

use ceview_policy::{Splice, TextPatch};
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
