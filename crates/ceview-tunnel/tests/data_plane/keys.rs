//! Key rotation (R11-R13).

use std::time::Duration;

use ceview_model::{NodeId, Operation};
use ceview_tunnel::{DropReason, RefusalReason, SignedRetirement};
use rand::RngExt;

use crate::support::{Network, millis, seconds};

fn assert_on_active_keys(network: &Network, index: usize, peer_index: usize) {
    let status = network[index].get_status(peer_index, network.now);
    assert_eq!(status.local_key, network[index].private_keys.last().unwrap().public_key());
    assert_eq!(status.remote_key, network[peer_index].private_keys.last().unwrap().public_key());
}

fn have_all_confirmed(network: &Network) -> bool {
    (0..2).all(|index| network[index].has_confirmed(0) && network[index].has_confirmed(1))
}

#[test]
fn rotation_loses_no_packet_in_any_order_of_steps() {
    for seed in 0..40 {
        let mut network = Network::new_pair(seed);
        (network.delay, network.jitter) = (millis(1 + seed), millis(10));
        network.echo_for(seconds(1));
        let [first, second] = [0, 1].map(|index| network.generate_key(index));
        let mut steps = [&first[0], &second[0], &first[1], &second[1], &first[2], &second[2]];
        if seed % 2 == 1 {
            steps.swap(1, 2);
        }
        // Each node applies the same generations at its own pace. Retirement waits for R12.
        let mut applied_counts = [0; 2];
        let report =
            network.run_echoes(&[(0, 1), (1, 0)], millis(20), seconds(40), |network, _| {
                for (index, count) in applied_counts.iter_mut().enumerate() {
                    let step_count = if have_all_confirmed(network) { 6 } else { 4 };
                    if *count < step_count && network.rng.random_bool(0.02) {
                        network.apply(index, vec![steps[*count].clone()]);
                        *count += 1;
                    }
                }
            });
        assert_eq!((applied_counts, report.lost_count), ([6, 6], 0), "seed={seed}");
        assert_on_active_keys(&network, 0, 1);
        assert_on_active_keys(&network, 1, 0);
    }
}

#[test]
fn rotation_completes_on_a_lossy_link() {
    for seed in 0..40 {
        let mut network = Network::new_pair(seed);
        (network.delay, network.jitter, network.loss_rate) = (millis(45), millis(20), 0.2);
        network.echo_for(seconds(5));
        for index in 0..2 {
            let [_, switch, _] = network.generate_key(index);
            network.broadcast(switch);
        }
        let report = network.echo_for(seconds(20));
        assert!(report.max_gap < millis(500), "seed={seed} {report:?}");
        assert!(have_all_confirmed(&network), "seed={seed}");
        assert_on_active_keys(&network, 0, 1);
    }
}

#[test]
fn rotating_every_key_costs_one_handshake_per_tunnel_initiated_by_the_hub() {
    let leaf_count = 150;
    let mut network = Network::new_star(1, leaf_count + 1);
    let pairs: Vec<_> = (1..=leaf_count).map(|leaf| (leaf, 0)).collect();
    network.run_echoes(&pairs, millis(100), millis(300), |_, _| {});
    let initial_count = network.count_initiations();
    // The hub then needs 3 s for its tunnels, as with 7,500 of them at the real cost.
    network.step_time = millis(10);
    let plans: Vec<_> = (0..=leaf_count).map(|index| network.generate_key(index)).collect();
    plans.iter().for_each(|[accept, ..]| network.broadcast(accept.clone()));

    let report = network.run_echoes(&pairs, millis(250), seconds(8), |network, elapsed| {
        let wave = match elapsed.as_millis() {
            0 => &plans[..50],
            1000 => &plans[50..100],
            2000 => &plans[100..],
            _ => &[],
        };
        wave.iter().for_each(|[_, switch, _]| network.broadcast(switch.clone()));
    });
    assert_eq!(report.lost_count, 0);
    assert_eq!(network.count_initiations() - initial_count, leaf_count as u64);
    assert_eq!(network[0].data_plane.get_counters().initiation_count, leaf_count as u64);
    assert!((0..=leaf_count).all(|owner| network[0].has_confirmed(owner)));
    assert!(network[0].events.len() < leaf_count / 2, "confirmations are batched");
    assert!((1..=leaf_count).all(|leaf| network[leaf].has_confirmed(0)));
}

#[test]
fn straggler_that_knows_only_the_old_key_keeps_its_traffic_for_hours() {
    // Node 0 is the busier end, so this covers the straggler in both roles.
    for (rotating, straggler) in [(0, 1), (1, 0)] {
        let mut network = Network::new_pair(2);
        network.echo_for(seconds(1));
        let [accept, switch, _] = network.generate_key(rotating);
        network.apply(rotating, vec![accept.clone(), switch.clone()]);
        let report = network.run_echoes(&[(0, 1), (1, 0)], millis(500), seconds(7200), |_, _| {});
        assert_eq!(report.lost_count, 0);
        assert!(!network[rotating].has_confirmed(rotating));

        // After all sessions have expired, the first packet has to wait for the fallback.
        network.run_for(seconds(600));
        let report =
            network.run_echoes(&[(rotating, straggler)], millis(20), seconds(70), |_, _| {});
        assert!(report.lost_count == 0 && report.max_gap < millis(500), "{report:?}");

        network.apply(straggler, vec![accept, switch]);
        assert_eq!(network.echo_for(seconds(5)).lost_count, 0);
        assert!(network[0].has_confirmed(rotating) && network[1].has_confirmed(rotating));
    }
}

#[test]
fn straggler_stays_on_the_key_that_it_has_not_seen_switched() {
    for (current, straggler) in [(0, 1), (1, 0)] {
        let mut network = Network::new_pair(3);
        network.echo_for(seconds(1));
        let [_, switch, _] = network.generate_key(straggler);
        let [_, own_switch, _] = network.generate_key(current);
        network.apply(current, vec![switch, own_switch]);
        let new_key = network[straggler].private_keys[1].public_key();
        let report =
            network.run_echoes(&[(0, 1)], millis(500), seconds(3600), |network, elapsed| {
                let status = network[current].get_status(straggler, network.now);
                assert!(
                    elapsed < seconds(10) || status.remote_key == new_key,
                    "elapsed={elapsed:?}"
                );
            });
        assert_eq!(report.lost_count, 0);
        assert!(network[current].has_confirmed(straggler));
        assert!(!network[current].has_confirmed(current));
    }
}

#[test]
fn owner_is_confirmed_only_without_a_session_on_its_old_key() {
    let mut network = Network::new_star(4, 4);
    network.run_echoes(&[(1, 0), (2, 0)], millis(20), millis(100), |_, _| {});
    network[2].is_reachable = false;
    for index in 0..4 {
        let [_, switch, _] = network.generate_key(index);
        network.broadcast(switch);
    }
    let list_confirmed = |network: &Network| {
        let emitted: Vec<_> = (0..4).filter(|&owner| network[0].has_confirmed(owner)).collect();
        let listed = network[0].data_plane.list_confirmed_owners(&network[0].view);
        assert!(listed.iter().map(|id| id.0 as usize).eq(emitted.iter().copied()));
        emitted
    };
    network.run_for(millis(100));
    assert_eq!(list_confirmed(&network), [3], "node 3 has no session");
    network.run_for(seconds(3));
    assert_eq!(list_confirmed(&network), [1, 3], "the frozen node 2 holds only two keys");
    network.run_for(seconds(30));
    assert_eq!(list_confirmed(&network), [0, 1, 2, 3], "the dead session was dropped");
}

#[test]
fn handshake_that_started_before_a_switch_does_not_outlive_its_confirmation() {
    for owner in [0, 1] {
        let mut network = Network::new_pair(8);
        network.delay = millis(70);
        let [_, switch, retire] = network.generate_key(owner);
        let report =
            network.run_echoes(&[(0, 1)], millis(20), seconds(2), |network, elapsed| match elapsed
                .as_millis()
            {
                20 => network.broadcast(switch.clone()),
                500 => {
                    assert!(network[0].has_confirmed(owner) && network[1].has_confirmed(owner));
                    network.broadcast(retire.clone());
                }
                _ => {}
            });
        assert_eq!(report.lost_count, 0, "owner={owner}");
    }
}

#[test]
fn session_on_a_retired_key_is_replaced_at_once() {
    let mut network = Network::new_pair(5);
    network.echo_for(seconds(1));
    let [_, _, retire] = network.generate_key(1);
    network.broadcast(retire);
    let report = network.echo_for(seconds(1));
    assert!(report.lost_count == 0 && report.max_gap < millis(50), "{report:?}");
    assert_on_active_keys(&network, 0, 1);
}

#[test]
fn handshakes_to_and_from_a_retired_key_are_refused() {
    for retiring in [0, 1] {
        let mut network = Network::new_pair(6);
        let steps = network.generate_key(retiring);
        steps.into_iter().for_each(|step| network.apply(1, vec![step]));
        if retiring == 0 {
            // Node 0 keeps using its retired key, as the thief of that key would.
            network[0].private_keys.truncate(1);
            network.restart(0);
        }
        assert_eq!(network.echo_for(seconds(6)).lost_count, 300);
        assert_eq!(network[1].data_plane.get_counters().session_count, 0);
        assert!(network[1].get_drop_count(DropReason::UnknownKey) > 0);
    }
}

#[test]
fn peer_that_claims_another_peers_key_does_not_get_its_handshakes() {
    let mut network = Network::new_star(7, 3);
    let stolen_keys = network[1].view.local.keys;
    network.apply(0, vec![Operation::SetKeys(NodeId(2), stolen_keys.into())]);
    assert_eq!(network.run_echoes(&[(1, 0)], millis(20), seconds(1), |_, _| {}).lost_count, 0);
}

#[test]
fn time_in_suspend_counts_toward_the_age_of_a_session() {
    for (suspend_time, expected_age) in [(60, Some(60)), (180, None), (86_400, None)] {
        let mut network = Network::new_pair(1);
        network.echo_for(millis(100));
        network.call(1, |plane, context| plane.handle_suspend(context, seconds(suspend_time)));

        let status = network[1].data_plane.get_peer_status(NodeId(0), network.now);
        assert_eq!(status.map(|status| status.session_age.as_secs()), expected_age);
        let report = network.echo_for(seconds(1));
        let refused_count = network[1].get_drop_count(DropReason::UnknownSession);
        assert_eq!(refused_count > 0, expected_age.is_none(), "suspend_time={suspend_time}");
        assert!(report.max_gap < millis(200), "{report:?}");
    }
}

/// Node 0 rotates its key and cuts node 1 off. Node 1 then sends for `duration`. Returns its first refusal.
fn dial_after_cut_off(mut network: Network, duration: Duration) -> Option<RefusalReason> {
    let retirement = SignedRetirement::new(&network[0].private_keys[0], network[0].view.head.epoch);
    let [accept, switch, retire] = network.generate_key(0);
    network.apply(0, vec![accept, switch]);
    network.run_for(seconds(10));
    network.apply(0, vec![Operation::SetCutOff(NodeId(1), true), retire]);
    network[0].data_plane.set_retired_keys(&[retirement.key], &[retirement]);
    network.run_for(seconds(3600));
    network.run_echoes(&[(1, 0)], millis(20), duration, |_, _| {});
    network[1].take_refusals().first().copied()
}

#[test]
fn cut_off_notice_outlasts_the_key_of_the_peer_that_sent_it() {
    let mut network = Network::new_pair(7);
    network.echo_for(millis(100));
    assert_eq!(dial_after_cut_off(network, millis(100)), Some(RefusalReason::LocalCutOff));
}

#[test]
fn answer_for_a_retired_key_leaves_time_for_a_real_response() {
    assert_eq!(dial_after_cut_off(Network::new_pair(7), seconds(1)), None);
}

#[test]
fn key_that_a_lost_history_retired_causes_no_refusal() {
    let mut network = Network::new_pair(7);
    network[1].view.head.epoch += 1;
    assert_eq!(dial_after_cut_off(network, seconds(30)), None);
}

/// A known issue: the peer cannot tell a cut-off node from one whose peering the restore has lost.
#[test]
#[should_panic(expected = "the cut-off node gets no refusal")]
fn cut_off_node_is_told_by_a_peer_in_a_later_epoch() {
    let mut network = Network::new_pair(7);
    network[0].view.head.epoch += 1;
    assert!(dial_after_cut_off(network, seconds(30)).is_some(), "the cut-off node gets no refusal");
}

#[test]
fn cut_off_node_without_a_session_is_told_by_a_peer_with_a_new_key() {
    let refusal = dial_after_cut_off(Network::new_pair(7), seconds(30));
    assert!(
        refusal == Some(RefusalReason::LocalCutOff),
        "the cut-off node gets no refusal for its cut-off: {refusal:?}"
    );
}

/// The observer has the public key of node 0, each initiation, and the signature of another key.
#[test]
fn forged_reply_for_a_retired_key_causes_no_refusal() {
    use ceview_wireguard::{CookieReply, Message};

    let mut network = Network::new_pair(7);
    (network[0].is_reachable, network.capture) = (false, Some(Vec::new()));
    let key = network[0].view.local.keys.active();
    let cookie = [*b"key gone", network[1].view.head.epoch.to_le_bytes()].concat();
    let statement = [&b"ceview retired key 1"[..], &cookie[8..]].concat();
    let signature = ceview_tunnel::PrivateKey::from_bytes([7; 32]).sign_message(&statement);
    network.run_echoes(&[(1, 0)], millis(20), seconds(5), |network, _| {
        for sent in network.capture.replace(Vec::new()).unwrap() {
            if let Some(Message::Initiation(initiation)) = Message::parse(&sent.bytes) {
                let cookie = cookie[..].try_into().unwrap();
                let reply = CookieReply::new(initiation, key, cookie, [0; 24]);
                network.inject(sent.destination, sent.source, reply.as_datagram());
                let index = initiation.sender_index.0;
                let notice = [&[0x8c, 0, 0, 0], &index, signature.as_flattened()].concat();
                network.inject(sent.destination, sent.source, &notice);
            }
        }
    });
    assert_eq!(network[1].take_refusals().first().copied(), None);
    assert!(network[1].get_drop_count(DropReason::InvalidDatagram) > 0, "no signature was checked");
}
