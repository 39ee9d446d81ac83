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

#[test]
fn tunnel_carries_new_addresses_only_when_both_ends_are_switched() {
    let (local_old, local_new, local_steps) = list_steps(1);
    let (remote_old, remote_new, remote_steps) = list_steps(2);
    for (local_index, remote_index) in [1, 2, 4].into_iter().flat_map(|a| [1, 2, 4].map(|b| (a, b)))
    {
        let (local, remote) = (local_steps[local_index], remote_steps[remote_index]);
        let is_switched = (local_index, remote_index) == (2, 2);
        let expected = if is_switched { (local_new, remote_new) } else { (local_old, remote_old) };
        assert_eq!(Addresses::select_wire_pair(local, remote), expected, "{local:?} {remote:?}");
    }
    assert_eq!(
        Addresses::select_wire_pair(local_steps[2], remote_steps[3]),
        (local_new, remote_new)
    );
}
