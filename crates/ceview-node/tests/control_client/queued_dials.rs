//! The dials of a node without proxies that controllers have refused (R31).

use std::time::Instant;

use ceview_model::control::{ClusterInfo, MAX_DIAL_DELAY};
use ceview_node::{DialFailure, DialRequest, LinkAction, LinkConfig, Node, Now};
use ceview_tunnel::{Entropy, Output};

use super::*;

const STEP: Duration = Duration::from_millis(10);
const OUTAGE_DURATION: Duration = Duration::from_secs(40);
const MAX_RECOVERY_TIME: Duration = Duration::from_secs(80);

/// Lists the dials that start within `duration` of the end of an outage, each with its time since then. The
/// controller resets every dial during the outage, and `get_failure` decides the later ones.
fn list_dials_after_outage(
    harness: &Harness,
    duration: Duration,
    get_failure: impl Fn(&DialRequest) -> DialFailure,
) -> Vec<(Duration, DialRequest)> {
    let mut client =
        ControlClient::restore(harness.config.clone(), harness.disk.clone(), harness.clock)
            .unwrap();
    let (controllers, trust_anchors) = (vec!["192.0.2.2:7400".into()], vec![Vec::new()]);
    client.set_cluster(ClusterInfo { controllers, trust_anchors, ..Default::default() }.into());
    let config = LinkConfig {
        is_metered: false,
        has_sparse_heartbeats: false,
        listen: "192.0.2.3:7200".parse().unwrap(),
        advertise: Vec::new(),
        lan_address: None,
        fallback_controllers: Vec::new(),
        first_proxies: Vec::new(),
        seed: 1,
    };
    let started_at = Instant::now();
    let get_time = |elapsed: Duration| Now {
        instant: started_at + elapsed,
        boot_ms: harness.clock.boot_ms + elapsed.as_millis() as u64,
    };
    let (mut elapsed, mut dials) = (Duration::ZERO, Vec::new());
    let entropy = Entropy::Seeded([1; 32]);
    let mut node = Node::new(client, config, entropy, get_time(elapsed), harness.clock.unix_ms);
    while elapsed < OUTAGE_DURATION + duration {
        node.handle_timeout(get_time(elapsed), &mut Output::default());
        while let Some(action) = node.poll_link_action() {
            let LinkAction::Dial(request) = action else { continue };
            let (mut failure, timeout) = (DialFailure::Interrupted, request.handshake_timeout);
            if let Some(time) = elapsed.checked_sub(OUTAGE_DURATION) {
                failure = get_failure(&request);
                dials.push((time, *request));
            }
            if failure == DialFailure::HandshakeTimeout {
                elapsed += timeout;
            }
            node.handle_dial_failure(0, failure, "scripted", get_time(elapsed));
        }
        elapsed += STEP;
    }
    dials
}

#[test]
fn a_refused_node_falls_back_to_minimal_segments() {
    for harness in [Harness::start(true), Harness::create_unenrolled()] {
        let dials =
            list_dials_after_outage(&harness, MAX_RECOVERY_TIME, |_| DialFailure::HandshakeTimeout);
        assert!(dials.iter().any(|(_, request)| request.needs_minimal_segments));
    }
}

#[test]
fn every_third_dial_bypasses_a_full_queue_and_is_followed_by_no_delay() {
    let dials = list_dials_after_outage(&Harness::start(true), 10 * MAX_DIAL_DELAY, |_| {
        DialFailure::Interrupted
    });
    assert!(dials.len() >= 10, "dial_count={}", dials.len());
    for window in dials.windows(3) {
        assert_eq!(window.iter().filter(|(_, request)| !request.can_wait).count(), 1);
        let delay = window[1].0 - window[0].0;
        assert_eq!(delay >= MAX_DIAL_DELAY / 2, window[0].1.can_wait, "delay={delay:?}");
    }
}
