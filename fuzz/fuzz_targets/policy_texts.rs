//! Policies, inventories and address maps, and the patches between two versions of a text.
#![no_main]

use ceview_policy::{Policy, TextPatch, diff_texts, read_address_map, read_inventory};

/// `inventory_text` supplies the nodes against which `policy_text` is checked.
fn check_policy(policy_text: &str, inventory_text: &str) {
    let inventory = read_inventory(inventory_text).ok();
    let subjects = inventory.as_ref().map(|it| it.list_subjects()).unwrap_or_default();
    match Policy::parse(policy_text) {
        Ok(policy) => {
            let saved = Policy::parse_saved(policy_text).expect("a valid policy must load again");
            assert_eq!(saved.rules(), policy.rules());
            policy.list_entries();
            _ = policy.check(&subjects);
        }
        Err(errors) => assert!(!errors.to_string().is_empty()),
    }
}

fn check_patches(old: &str, new: &str) {
    for patch in [TextPatch::compute(old, new), TextPatch::compute_contiguous(old, new)] {
        assert_eq!(patch.apply(old).as_deref(), Some(new));
        assert_eq!(TextPatch::apply_all(old, &[&patch, &patch.invert(old)]), old);
    }
    assert_eq!(diff_texts(old, new).is_empty(), old == new);
}

// A NUL byte separates the two texts.
libfuzzer_sys::fuzz_target!(|input: &str| {
    let (first, second) = input.split_once('\0').unwrap_or((input, input));
    check_policy(first, second);
    _ = read_address_map(second);
    check_patches(first, second);
});
