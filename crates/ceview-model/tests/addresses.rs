//! The addresses that are valid and in use at each step of a renumber.

use std::net::Ipv4Addr;

use ceview_model::Addresses;

/// Returns the steps of node `index` in order, followed by the step after an abort.
fn list_steps(index: u8) -> (Ipv4Addr, Ipv4Addr, [Addresses; 5]) {
    let (old, new) = ([10, 10, 0, index].into(), [100, 64, 0, index].into());
    let steps = [
        Addresses::Single(old),
        Addresses::Accepting { old, new },
        Addresses::Switched { old, new },
        Addresses::Single(new),
        Addresses::Reverting { old, new },
    ];
    (old, new, steps)
}

#[test]
fn each_step_has_the_documented_addresses() {
    let (old, new, steps) = list_steps(1);
    assert_eq!(steps.map(Addresses::active), [old, old, new, new, old]);
    assert_eq!(steps.map(Addresses::target), [old, new, new, new, old]);
    assert_eq!(steps.map(Addresses::original), [old, old, old, new, old]);
    assert_eq!(steps.map(Addresses::retiring), [None, Some(old), Some(old), None, Some(new)]);
    assert_eq!(steps.map(|step| step.has_replaced(old)), [false, false, true, true, false]);
    let expected = [vec![old], vec![old, new], vec![new, old], vec![new], vec![old, new]];
    assert_eq!(steps.map(|step| Vec::from_iter(step.iter())), expected);
}

#[test]
fn unchanged_address_is_listed_once() {
    let (old, ..) = list_steps(1);
    assert_eq!(Vec::from_iter(Addresses::Switched { old, new: old }.iter()), [old]);
}
