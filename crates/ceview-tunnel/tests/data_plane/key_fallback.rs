//! The fallback to a replaced local key, which serves only peers that lack the new one (R11, R12).

use ceview_model::{NodeId, Operation};

use crate::support::{Network, millis, seconds};

/// Switches the key of `owner` in its own view, before any session exists, and returns the
/// operations for the peer. The owner has confirmed the switch afterwards.
fn switch_owner_key(network: &mut Network, owner: usize) -> Vec<Operation> {
    let [accept, switch, _] = network.generate_key(owner);
    let operations = vec![accept, switch];
    network.apply(owner, operations.clone());
    network.run_for(millis(100));
    assert!(network[owner].has_confirmed(owner));
    operations
}

/// Sends from `owner` for 6 s, and applies `operations` at the peer after `switch_ms`. Asserts that
/// neither end sends on the old key once the peer has confirmed.
fn assert_old_key_is_unused(
    network: &mut Network,
    owner: usize,
    operations: &[Operation],
    switch_ms: u64,
    seed: u64,
) {
    let (peer, old_key) = (1 - owner, network[owner].private_keys[0].public_key());
    network.run_echoes(&[(owner, peer)], millis(10), seconds(6), |network, elapsed| {
        if elapsed == millis(switch_ms) {
            network.apply(peer, operations.to_vec());
        }
        network[peer].is_reachable = elapsed >= seconds(1);
        let is_on_old_key = |index: usize| {
            let remote_id = NodeId(1 - index as u32);
            let status = network[index].data_plane.get_peer_status(remote_id, network.now);
            status.is_some_and(|it| it.local_key == old_key || it.remote_key == old_key)
        };
        assert!(
            !network[peer].has_confirmed(owner) || !(is_on_old_key(0) || is_on_old_key(1)),
            "a session uses the confirmed key: seed={seed} switch_ms={switch_ms} elapsed={elapsed:?}"
        );
    });
    network.run_for(seconds(10));
    assert!(network[peer].has_confirmed(owner), "seed={seed} switch_ms={switch_ms}");
    assert_ne!(network[owner].get_status(peer, network.now).local_key, old_key);
}

/// The end that neither sets nor reads the tag of a fallback.
#[derive(Clone, Copy)]
enum PreviousRelease {
    Owner,
    Peer,
}

fn create_network(seed: u64, owner: usize, previous_release: Option<PreviousRelease>) -> Network {
    let mut network = Network::new_pair(seed);
    match previous_release {
        Some(PreviousRelease::Owner) => network[owner].data_plane.ignore_fallback_tags(),
        Some(PreviousRelease::Peer) => network[1 - owner].data_plane.ignore_fallback_tags(),
        None => {}
    }
    network
}

fn check_fallbacks_after_both_confirmations(previous_release: Option<PreviousRelease>) {
    for seed in 0..40 {
        let owner = seed as usize % 2;
        let mut network = create_network(seed, owner, previous_release);
        (network.delay, network.jitter) = (millis(5 + 10 * seed), millis(30));
        network.loss_rate = if seed % 4 < 2 { 0.0 } else { 0.1 };
        let operations = switch_owner_key(&mut network, owner);
        assert_old_key_is_unused(&mut network, owner, &operations, 500, seed);
    }
}

/// Covers the round trip between the straggler's response and the owner's first transport message.
fn check_fallbacks_around_the_switch(previous_release: Option<PreviousRelease>) {
    for seed in 0..30 {
        let mut network = create_network(seed, 0, previous_release);
        network.delay = millis(200);
        let operations = switch_owner_key(&mut network, 0);
        assert_old_key_is_unused(&mut network, 0, &operations, 1000 + 100 * seed, seed);
    }
}

#[test]
fn fallback_opens_no_session_after_both_ends_have_confirmed() {
    check_fallbacks_after_both_confirmations(None);
}

#[test]
fn fallback_that_was_answered_before_the_switch_delays_the_confirmation() {
    check_fallbacks_around_the_switch(None);
}

#[test]
fn fallback_from_release_0_4_0_opens_no_session_on_a_confirmed_key() {
    check_fallbacks_after_both_confirmations(Some(PreviousRelease::Owner));
    check_fallbacks_around_the_switch(Some(PreviousRelease::Owner));
}

/// An open bug: `journal/bugs/fallback-after-confirmation.md`.
#[test]
#[should_panic(expected = "a session uses the confirmed key")]
fn fallback_to_release_0_4_0_opens_no_session_on_a_confirmed_key() {
    check_fallbacks_around_the_switch(Some(PreviousRelease::Peer));
}

#[test]
fn owner_of_release_0_4_0_that_has_not_switched_connects_to_a_peer_that_has_confirmed() {
    let mut network = create_network(1, 0, Some(PreviousRelease::Owner));
    let [accept, switch, _] = network.generate_key(0);
    network.apply(1, vec![accept, switch]);
    network.run_for(millis(100));
    let report = network.run_echoes(&[(0, 1)], millis(20), seconds(5), |_, _| {});
    assert!(report.lost_count == 0 && report.max_gap < millis(100), "{report:?}");
}

#[test]
fn owner_that_has_not_switched_connects_to_a_peer_that_has_confirmed() {
    let mut network = Network::new_pair(1);
    let [accept, switch, _] = network.generate_key(0);
    network.apply(1, vec![accept, switch]);
    network.run_for(millis(100));
    assert!(network[1].has_confirmed(0));
    let report = network.run_echoes(&[(0, 1)], millis(20), seconds(5), |_, _| {});
    assert!(report.lost_count == 0 && report.max_gap < millis(100), "{report:?}");
}

#[test]
fn fallback_connects_to_a_peer_that_has_switched_to_a_lost_key() {
    let mut network = Network::new_pair(2);
    let [accept, switch, _] = network.generate_key(0);
    network.apply(1, vec![accept, switch]);
    // The owner returns on an old disk, and resyncs with another new key.
    network[0].private_keys.truncate(1);
    network.restart(0);
    switch_owner_key(&mut network, 0);
    let report = network.run_echoes(&[(0, 1)], millis(20), seconds(5), |_, _| {});
    assert_eq!(report.lost_count, 0);
}
