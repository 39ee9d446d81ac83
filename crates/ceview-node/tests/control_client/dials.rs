//! The order and timing of the dials of a node (R30, R31).

use std::time::Instant;

use ceview_model::control::{ClusterInfo, MAX_DIAL_DELAY};
use ceview_node::{ConnectionInfo, DialFailure, DialRequest, LinkAction, LinkConfig, Node, Now};
use ceview_tunnel::{Entropy, Output};

use super::*;

const PROXY: &str = "192.0.2.1:7200";
const CONTROLLER: &str = "192.0.2.2:7400";
const STEP_MS: u64 = 10;
const MAX_WAIT_MS: u64 = 200_000;

struct DialingNode {
    node: Node,
    now: Now,
}

impl DialingNode {
    /// Starts a process with `--control-proxy` from the disk of `harness`.
    fn start(harness: &Harness) -> Self {
        Self::start_with_proxies(harness, vec![PROXY.into()])
    }

    fn start_with_proxies(harness: &Harness, first_proxies: Vec<String>) -> Self {
        let mut client =
            ControlClient::restore(harness.config.clone(), harness.disk.clone(), harness.clock)
                .unwrap();
        let controllers = vec![CONTROLLER.into()];
        client.set_cluster(
            ClusterInfo { controllers, trust_anchors: vec![Vec::new()], ..Default::default() }
                .into(),
        );
        let config = LinkConfig {
            is_metered: false,
            has_sparse_heartbeats: false,
            listen: "192.0.2.3:7200".parse().unwrap(),
            advertise: Vec::new(),
            lan_address: None,
            fallback_controllers: Vec::new(),
            first_proxies,
            seed: 1,
        };
        let now = Now { instant: Instant::now(), boot_ms: harness.clock.boot_ms };
        let node = Node::new(client, config, Entropy::Seeded([1; 32]), now, harness.clock.unix_ms);
        Self { node, now }
    }

    fn advance_time(&mut self, duration_ms: u64) {
        self.now.instant += Duration::from_millis(duration_ms);
        self.now.boot_ms += duration_ms;
    }

    /// Advances the time to the next dial.
    fn wait_for_dial(&mut self) -> DialRequest {
        for _ in 0..MAX_WAIT_MS / STEP_MS {
            self.node.handle_timeout(self.now, &mut Output::default());
            while let Some(action) = self.node.poll_link_action() {
                if let LinkAction::Dial(request) = action {
                    return *request;
                }
            }
            self.advance_time(STEP_MS);
        }
        panic!("no dial within MAX_WAIT_MS={MAX_WAIT_MS}")
    }

    /// Returns the time until the next dial to the controller. No dial to the proxy gets an answer.
    fn wait_for_direct_dial(&mut self) -> Duration {
        let started_at = self.now.instant;
        while self.wait_for_dial().targets[0].address != CONTROLLER {}
        self.now.instant - started_at
    }

    fn fail_dial(&mut self, failure: DialFailure) {
        self.node.handle_dial_failure(0, failure, "scripted", self.now);
    }

    /// Completes the next dial, which is to the proxy, and brings the node up to date.
    fn serve_through_proxy(&mut self, harness: &Harness) {
        let request = self.wait_for_dial();
        assert_eq!(request.targets[0].address, PROXY);
        let info = ConnectionInfo {
            target_index: 0,
            tls_key: request.keys.identity_key,
            local: "192.0.2.3:40000".parse().unwrap(),
            remote: PROXY.parse().unwrap(),
            round_trip_time: Duration::ZERO,
        };
        self.node.handle_connect(info, self.now, create_proof);
        let head = self.node.client().view().unwrap().head;
        for message in [
            harness.build_welcome(),
            ControllerMessage::Update(Update { from: head, to: head, deltas: Vec::new() }),
            ControllerMessage::Current { heartbeat_delay: Duration::from_secs(2) },
        ] {
            self.node.handle_message(message, self.now, &mut Output::default()).unwrap();
        }
        assert!(self.node.client().is_established());
    }
}

#[test]
fn an_enrolled_node_retries_its_control_proxy_after_each_failed_direct_dial() {
    let mut node = DialingNode::start(&Harness::start(true));
    for expected_address in [PROXY, CONTROLLER].repeat(3) {
        assert_eq!(node.wait_for_dial().targets[0].address, expected_address);
        node.fail_dial(DialFailure::Refused);
    }
}

#[test]
fn a_new_node_keeps_waiting_while_its_hosts_other_nodes_are_queued_at_the_proxy() {
    let mut node = DialingNode::start(&Harness::create_unenrolled());
    for _ in 0..60 {
        assert_eq!(node.wait_for_dial().targets[0].address, PROXY);
        node.advance_time(1000);
        node.fail_dial(DialFailure::HostBusy);
    }
}

/// Returns how long a proxy that serves the node and then stalls delays its next direct dial.
fn measure_stall_after_refusals(refusal_count: usize) -> Duration {
    let harness = Harness::start(true);
    let mut node = DialingNode::start(&harness);
    for _ in 0..refusal_count {
        node.wait_for_direct_dial();
        node.fail_dial(DialFailure::Interrupted);
    }
    node.serve_through_proxy(&harness);
    node.wait_for_direct_dial()
}

#[test]
fn a_stalled_proxy_holds_a_node_for_under_five_seconds_and_a_throttled_one_for_32() {
    assert!(measure_stall_after_refusals(0) < Duration::from_secs(5));
    assert!(measure_stall_after_refusals(5) <= Duration::from_secs(32));
}

#[test]
#[should_panic(expected = "a stalled proxy held the node")]
fn a_stalled_proxy_holds_a_throttled_node_for_under_five_seconds() {
    let delay = measure_stall_after_refusals(3);
    assert!(delay < Duration::from_secs(5), "a stalled proxy held the node for delay={delay:?}");
}

#[test]
fn a_refused_node_without_a_proxy_spends_its_delay_in_the_controllers_queue() {
    let mut node = DialingNode::start_with_proxies(&Harness::start(true), Vec::new());
    let mut queued_count = 0;
    for dial_index in 0..11 {
        let failed_at = node.now.instant;
        let request = node.wait_for_dial();
        let delay = node.now.instant - failed_at;
        assert!(delay < Duration::from_secs(3), "dial_index={dial_index} delay={delay:?}");
        assert_eq!(
            request.can_wait,
            dial_index >= 2 && dial_index % 3 != 1,
            "dial_index={dial_index}"
        );
        if request.can_wait {
            assert!(request.handshake_timeout <= MAX_DIAL_DELAY);
            queued_count += usize::from(request.handshake_timeout >= MAX_DIAL_DELAY / 2);
            node.advance_time(request.handshake_timeout.as_millis() as u64);
        }
        node.fail_dial(match request.can_wait {
            true => DialFailure::HandshakeTimeout,
            false => DialFailure::Interrupted,
        });
    }
    assert!(queued_count >= 4, "queued_count={queued_count}");
}

#[test]
fn a_queued_dial_that_is_closed_at_once_is_not_repeated_before_its_deadline() {
    let mut node = DialingNode::start_with_proxies(&Harness::start(true), Vec::new());
    let mut timeout = Duration::ZERO;
    for _ in 0..7 {
        timeout = node.wait_for_dial().handshake_timeout;
        node.fail_dial(DialFailure::Interrupted);
    }
    let delay = node.wait_for_direct_dial();
    assert!(
        timeout >= MAX_DIAL_DELAY / 2 && delay >= timeout,
        "timeout={timeout:?} delay={delay:?}"
    );
}

#[test]
fn a_node_on_a_busy_host_retries_its_proxy_after_each_direct_dial() {
    let mut node = DialingNode::start(&Harness::start(true));
    for _ in 0..3 {
        assert_eq!(node.wait_for_dial().targets[0].address, PROXY);
        node.fail_dial(DialFailure::Unreachable);
        node.wait_for_direct_dial();
        node.fail_dial(DialFailure::HostBusy);
    }
    assert_eq!(node.wait_for_dial().targets[0].address, PROXY);
}
