//! The control client against a scripted controller and an in-memory disk.

mod dials;
mod queued_dials;

use std::sync::Arc;
use std::time::Duration;

use ceview_model::control::{
    ControllerMessage, Hello, IdentityProof, LeaseGrant, LeaseTerms, NodeMessage, NodeStatus,
    OldAddressUse, PeerTarget, Rejection, ResyncReason,
};
use ceview_model::{
    Addresses, Generation, Head, InstanceId, Keys, NodeId, NodeRecord, NodeView, Operation,
    Release, Update, WireguardKey,
};
use ceview_node::{
    ClientConfig, ClientError, ClockReading, ControlClient, KeyPair, SecretKeys, StopReason,
    StoredNode,
};

/// High enough for the longest throttle of direct dials.
const LOCAL: NodeId = NodeId(500_000);
const LEASE_MS: u64 = 90_000;
const FIRST_KEY: WireguardKey = WireguardKey([1; 32]);
const SECOND_KEY: WireguardKey = WireguardKey([2; 32]);

struct Harness {
    client: ControlClient,
    config: ClientConfig,
    disk: StoredNode,
    clock: ClockReading,
    generated_key_count: u8,
    lease_terms: Option<LeaseTerms>,
    /// That of the controller.
    release: Release,
}

fn build_head(generation: u64) -> Head {
    Head { generation: Generation(generation), ..Head::default() }
}

fn build_ack(generation: u64) -> NodeMessage {
    NodeMessage::Ack { epoch: 0, generation: Generation(generation) }
}

fn build_early_ack(generation: u64, stored: u64) -> NodeMessage {
    NodeMessage::EarlyAck {
        epoch: 0,
        generation: Generation(generation),
        stored: Generation(stored),
    }
}

fn build_snapshot(generation: u64, keys: Keys) -> ControllerMessage {
    let addresses = Addresses::Single([10, 10, 0, 1].into());
    let local = NodeRecord {
        id: LOCAL,
        identity: Arc::default(),
        addresses,
        keys,
        is_cut_off: false,
        first_epoch: None,
        legacy: Default::default(),
    };
    let head = build_head(generation);
    let view = NodeView {
        head,
        local,
        key_request: None,
        access: Default::default(),
        rules: Default::default(),
        peers: Default::default(),
    };
    ControllerMessage::Snapshot(Box::new(view))
}

fn create_proof(pair: &KeyPair) -> IdentityProof {
    IdentityProof { key: pair.identity_key, signature: Vec::new() }
}

fn find_lease_request(messages: &[NodeMessage]) -> Option<u64> {
    messages.iter().find_map(|message| match message {
        NodeMessage::RequestLease { request_id } => Some(*request_id),
        _ => None,
    })
}

impl Harness {
    /// Returns a node that is enrolled at generation 1 and forwarding.
    fn start(allows_offline_start: bool) -> Self {
        let mut harness = Self::create_unenrolled();
        assert!(harness.connect().enrollment.is_some());
        harness.send_welcome();
        harness.receive(build_snapshot(1, Keys::Single(FIRST_KEY)));
        harness.persist();
        harness.grant_lease(1, allows_offline_start);
        harness.persist();
        harness.take_messages();
        assert_eq!(harness.check_forwarding(), Ok(()));
        harness
    }

    /// Returns a node that has stored its first keys.
    fn create_unenrolled() -> Self {
        let config = ClientConfig {
            name: "gateway".into(),
            instance: InstanceId(1),
            token_secret: Some([9; 32]),
            heartbeat_timeout: Duration::from_secs(10),
            seed: 1,
        };
        let clock = ClockReading { boot_id: 1, boot_ms: 1000, unix_ms: 1_000_000 };
        let client = ControlClient::restore(config.clone(), StoredNode::default(), clock).unwrap();
        let mut harness = Self {
            client,
            config,
            disk: StoredNode::default(),
            clock,
            generated_key_count: 0,
            lease_terms: None,
            release: Release::CURRENT,
        };
        harness.persist();
        harness
    }

    fn restart(&mut self) {
        self.config.seed += 1000;
        self.client =
            ControlClient::restore(self.config.clone(), self.disk.clone(), self.clock).unwrap();
    }

    fn connect(&mut self) -> Hello {
        let tls_key = self.client.get_tls_keys().unwrap().identity_key;
        let NodeMessage::Hello(hello) = self.client.handle_connect(tls_key, create_proof) else {
            panic!()
        };
        *hello
    }

    fn send_welcome(&mut self) {
        self.receive(self.build_welcome());
    }

    fn build_welcome(&self) -> ControllerMessage {
        ControllerMessage::Welcome {
            lease_epoch: 0,
            is_ephemeral: false,
            node_id: LOCAL,
            incarnation: 1,
            peering_idle_timeout: Duration::MAX,
            release: self.release.clone(),
            lease_terms: self.lease_terms,
            address: None,
        }
    }

    fn reconnect(&mut self) {
        self.connect();
        self.send_welcome();
        let head = self.client.view().unwrap().head;
        self.receive(ControllerMessage::Update(Update {
            from: head,
            to: head,
            deltas: Vec::new(),
        }));
    }

    fn receive(&mut self, message: ControllerMessage) {
        self.client.handle_message(message).unwrap();
    }

    fn send_generation(&mut self, operations: &[Operation]) {
        let from = self.client.view().unwrap().head;
        let to = build_head(from.generation.0 + 1);
        let deltas =
            Vec::from_iter((!operations.is_empty()).then(|| (to.generation, operations.into())));
        self.receive(ControllerMessage::Update(Update { from, to, deltas }));
    }

    fn send_rule_change(&mut self) {
        self.send_generation(&[Operation::EditRules(Arc::default())]);
    }

    fn send_keys(&mut self, keys: Keys) {
        self.send_generation(&[
            Operation::SetKeys(LOCAL, Arc::new(keys)),
            Operation::SetKeyRequest(None),
        ]);
    }

    fn send_grant(
        &mut self,
        request_id: u64,
        epoch: u64,
        generation: u64,
        allows_offline_start: bool,
    ) {
        let (generation, duration) = (Generation(generation), Duration::from_millis(LEASE_MS));
        self.receive(ControllerMessage::Lease(LeaseGrant {
            clocks: None,
            needs_fence: false,
            request_id,
            epoch,
            generation,
            duration,
            allows_offline_start,
        }));
    }

    fn grant_lease(&mut self, generation: u64, allows_offline_start: bool) {
        let request_id = find_lease_request(&self.take_messages()).unwrap();
        self.send_grant(request_id, 1, generation, allows_offline_start);
    }

    fn generate_keys(&mut self) {
        if let Some(request) = self.client.get_key_request() {
            self.generated_key_count += 1;
            let bytes = [self.generated_key_count; 32];
            let secrets = SecretKeys { wireguard: bytes, identity: bytes };
            self.client.add_keys(KeyPair::new(request, WireguardKey(bytes), secrets));
        }
    }

    fn persist(&mut self) {
        self.generate_keys();
        while let Some(write) = self.client.poll_write(self.clock) {
            self.disk.apply_write(write);
            self.client.handle_write_result(Ok(()), self.clock.boot_ms);
        }
    }

    fn fail_write(&mut self) {
        self.client.poll_write(self.clock).unwrap();
        self.client.handle_write_result(Err("disk full".into()), self.clock.boot_ms);
    }

    fn take_messages(&mut self) -> Vec<NodeMessage> {
        std::iter::from_fn(|| self.client.poll_message(self.clock.boot_ms, create_proof)).collect()
    }

    fn take_confirmations(&mut self) -> Vec<NodeMessage> {
        let mut messages = self.take_messages();
        messages.retain(|it| {
            matches!(it, NodeMessage::ConfirmKeys { .. } | NodeMessage::ConfirmKeysThrough { .. })
        });
        messages
    }

    fn check_forwarding(&self) -> Result<(), StopReason> {
        self.client.check_forwarding(self.clock.boot_ms)
    }

    fn list_stored_keys(&self) -> Vec<WireguardKey> {
        self.disk.header.keys.iter().map(|pair| pair.wireguard_key).collect()
    }
}

#[test]
fn update_causes_one_ack_and_the_stored_generation_waits_for_another_report() {
    let mut harness = Harness::start(false);
    for generation in [2, 3] {
        harness.send_rule_change();
        assert_eq!(harness.take_messages(), [build_early_ack(generation, generation - 1)]);
        harness.persist();
        assert_eq!(harness.take_messages(), []);
    }
    harness.clock.boot_ms += LEASE_MS / 2;
    let messages = harness.take_messages();
    assert!(matches!(messages[..], [_, NodeMessage::RequestLease { .. }]), "{messages:?}");
    assert_eq!(messages[0], build_ack(3));
}

#[test]
fn ack_covers_only_a_finished_write_for_offline_start() {
    let mut harness = Harness::start(true);
    harness.send_rule_change();
    harness.client.poll_write(harness.clock).unwrap();
    harness.send_rule_change();
    assert_eq!(harness.take_messages(), []);
    harness.client.handle_write_result(Ok(()), 0);
    assert_eq!(harness.take_messages(), [build_ack(2)]);
}

#[test]
fn ack_waits_for_the_disk_while_a_failed_write_may_have_stored_a_lease() {
    let mut harness = Harness::start(false);
    harness.clock.boot_ms += LEASE_MS / 2;
    harness.grant_lease(1, true);
    harness.fail_write();
    harness.clock.boot_ms += LEASE_MS / 2;
    harness.grant_lease(1, false);
    harness.fail_write();
    harness.take_messages();
    harness.send_rule_change();
    assert_eq!(harness.take_messages(), []);

    harness.clock.boot_ms += 1000;
    harness.persist();
    harness.send_rule_change();
    assert!(harness.take_messages().contains(&build_early_ack(3, 2)));
}

#[test]
fn new_epoch_is_acked_only_from_the_disk() {
    let mut harness = Harness::start(false);
    let ControllerMessage::Snapshot(mut view) = build_snapshot(2, Keys::Single(FIRST_KEY)) else {
        panic!()
    };
    view.head.epoch = 1;
    harness.receive(ControllerMessage::Snapshot(view));
    harness.fail_write();
    let is_ack = |it: &_| matches!(it, NodeMessage::Ack { .. } | NodeMessage::EarlyAck { .. });
    assert!(!harness.take_messages().iter().any(is_ack));
    harness.clock.boot_ms += 1000;
    harness.persist();
    assert_eq!(
        harness.take_messages()[0],
        NodeMessage::Ack { epoch: 1, generation: Generation(2) }
    );
}

#[test]
fn nothing_is_acked_while_the_kernel_interface_differs_from_the_view() {
    let mut harness = Harness::start(false);
    harness.client.set_interface_error(Some("no route".into()));
    harness.send_rule_change();
    harness.persist();
    let status = NodeStatus { is_forwarding: true, error: Some("no route".into()) };
    assert_eq!(harness.take_messages(), [NodeMessage::Status(status)]);
    harness.client.set_interface_error(None);
    assert_eq!(harness.take_messages()[0], build_ack(2));
}

#[test]
fn ack_of_a_key_request_is_owed_until_the_write_succeeds_or_fails() {
    for result in [Ok(()), Err("disk full".into())] {
        let mut harness = Harness::start(false);
        harness.send_generation(&[Operation::SetKeyRequest(Some(Generation(2)))]);
        assert_eq!(harness.take_messages(), []);
        harness.generate_keys();
        harness.client.poll_write(harness.clock).unwrap();
        assert!(harness.client.is_ack_pending());
        assert_eq!(harness.take_messages(), []);
        harness.client.handle_write_result(result.clone(), 0);
        assert!(!harness.client.is_ack_pending());
        match (result, &harness.take_messages()[..]) {
            (Ok(()), [NodeMessage::Ack { .. }, NodeMessage::OfferKeys(_)])
            | (Err(_), [NodeMessage::EarlyAck { .. }, NodeMessage::Status(_)]) => {}
            outcome => panic!("{outcome:?}"),
        }
    }
}

#[test]
fn failed_write_is_reported_and_retried_as_a_checkpoint() {
    let mut harness = Harness::start(false);
    harness.send_rule_change();
    harness.fail_write();
    harness.send_rule_change();
    harness.persist();
    let status = NodeStatus { is_forwarding: true, error: Some("disk full".into()) };
    assert_eq!(harness.take_messages(), [build_early_ack(3, 1), NodeMessage::Status(status)]);

    harness.clock.boot_ms = harness.client.poll_timeout(harness.clock.boot_ms).unwrap();
    harness.persist();
    let status = NodeStatus { is_forwarding: true, error: None };
    assert_eq!(harness.take_messages(), [NodeMessage::Status(status)]);
    harness.restart();
    assert_eq!(harness.client.view().unwrap().head, build_head(3));
}

#[test]
fn log_stays_bounded_and_restores_the_same_view() {
    let mut harness = Harness::start(false);
    let mut max_log_length = 0;
    for index in 0..1000u32 {
        harness.send_generation(&[Operation::SetAddresses(LOCAL, Addresses::Single(index.into()))]);
        harness.persist();
        max_log_length = max_log_length.max(harness.disk.log.len());
        let restored =
            ControlClient::restore(harness.config.clone(), harness.disk.clone(), harness.clock);
        assert_eq!(restored.unwrap().view(), harness.client.view());
    }
    assert!((32..=256).contains(&max_log_length), "max_log_length={max_log_length}");
}

#[test]
fn controller_without_a_required_capability_gets_no_session() {
    let mut harness = Harness::start(false);
    harness.restart();
    harness.connect();
    let error = harness.client.handle_message(ControllerMessage::Welcome {
        lease_epoch: 0,
        is_ephemeral: false,
        node_id: LOCAL,
        incarnation: 1,
        peering_idle_timeout: Duration::MAX,
        release: Release::default(),
        lease_terms: None,
        address: None,
    });
    assert!(error.unwrap_err().to_string().contains("upgrade the controllers"));
    assert!(harness.check_forwarding().is_err());
}

#[test]
fn different_history_and_stale_snapshot_leave_the_view_unchanged() {
    let mut harness = Harness::start(false);
    let view = harness.client.view().cloned();
    let update = Update { from: build_head(2), to: build_head(3), deltas: Vec::new() };
    let error = harness.client.handle_message(ControllerMessage::Update(update));
    assert!(matches!(error, Err(ClientError::InvalidUpdate(_))));
    harness.reconnect();
    let error = harness.client.handle_message(build_snapshot(0, Keys::Single(FIRST_KEY)));
    assert!(matches!(error, Err(ClientError::StaleSnapshot { .. })));
    assert_eq!((harness.client.view(), harness.check_forwarding()), (view.as_ref(), Ok(())));
}

#[test]
fn keys_are_generated_once_offered_from_disk_and_erased_on_retirement() {
    let mut harness = Harness::start(false);
    harness.send_generation(&[Operation::SetKeyRequest(Some(Generation(2)))]);
    harness.generate_keys();
    assert_eq!(harness.take_messages(), []);
    harness.persist();
    harness.restart();
    harness.persist();
    assert_eq!(harness.connect().proofs.len(), 1);
    harness.reconnect();
    let is_offer = |it: &NodeMessage| matches!(it, NodeMessage::OfferKeys(offer) if offer.wireguard_key == SECOND_KEY);
    assert!(harness.take_messages().iter().any(is_offer));

    harness.send_keys(Keys::Switched { old: FIRST_KEY, new: SECOND_KEY });
    harness.client.confirm_keys(LOCAL);
    let confirmation =
        NodeMessage::ConfirmKeysThrough { epoch: 0, generation: Generation(3), exceptions: vec![] };
    assert_eq!(harness.take_messages(), [build_early_ack(3, 2), confirmation.clone()]);
    harness.reconnect();
    assert!(harness.take_messages().contains(&confirmation));

    harness.send_keys(Keys::Single(SECOND_KEY));
    assert_eq!(harness.take_messages(), []);
    harness.persist();
    assert_eq!(harness.take_messages(), [build_ack(4)]);
    assert_eq!((harness.list_stored_keys(), harness.generated_key_count), (vec![SECOND_KEY], 2));
    harness.reconnect();
    assert_eq!(harness.take_confirmations(), []);
}

#[test]
fn a_confirmation_is_a_watermark_if_that_is_no_longer_than_a_list_and_the_controller_takes_it() {
    let (epoch, generation) = (0, Generation(2));
    let to_ids = |ids: &[u32]| Vec::from_iter(ids.iter().copied().map(NodeId));
    let list = |ids| NodeMessage::ConfirmKeys { epoch, generation, owners: to_ids(ids) };
    let watermark =
        |ids| NodeMessage::ConfirmKeysThrough { epoch, generation, exceptions: to_ids(ids) };
    let test_cases = [
        (true, [list(&[1]), watermark(&[4]), watermark(&[])]),
        (false, [list(&[1]), list(&[2, 3]), list(&[4])]),
    ];
    for (takes_watermarks, expected_messages) in test_cases {
        let mut harness = Harness::start(false);
        if !takes_watermarks {
            harness.release.capabilities = ceview_model::Capabilities::REQUIRED;
        }
        harness.reconnect();
        let mut view = harness.client.view().unwrap().clone();
        view.head = build_head(generation.0);
        for id in to_ids(&[1, 2, 3, 4]) {
            let keys = Keys::Switched { old: FIRST_KEY, new: SECOND_KEY };
            let record = NodeRecord { id, keys, ..view.local.clone() };
            view.peers.insert(id, ceview_model::Peer { record, endpoints: Arc::default() });
        }
        harness.receive(ControllerMessage::Snapshot(Box::new(view)));
        harness.persist();
        for (owners, expected) in [&[1][..], &[2, 3], &[4]].into_iter().zip(expected_messages) {
            to_ids(owners).into_iter().for_each(|owner| harness.client.confirm_keys(owner));
            assert_eq!(harness.take_confirmations(), [expected]);
        }
    }
}

#[test]
fn view_with_a_lost_key_is_never_acked() {
    let mut harness = Harness::start(false);
    harness.send_keys(Keys::Accepting { old: FIRST_KEY, new: SECOND_KEY });
    harness.persist();
    assert!(harness.client.needs_reconnect());
    assert_eq!((harness.take_messages(), harness.check_forwarding()), (vec![], Ok(())));

    // The next connection has to last until the snapshot that repairs the view.
    harness.connect();
    harness.send_welcome();
    assert!(!harness.client.needs_reconnect());
    harness.receive(build_snapshot(5, Keys::Single(FIRST_KEY)));
    harness.persist();
    assert!(harness.take_messages().contains(&build_ack(5)));
}

#[test]
fn resync_keys_survive_a_lost_connection_and_a_lagging_replica() {
    let mut harness = Harness::start(true);
    harness.connect();
    harness.receive(ControllerMessage::ResyncRequired {
        committed_keys: Vec::new(),
        are_keys_optional: false,
        reason: ResyncReason::CutOff,
        epoch: Some(0),
        key_request: Some(Generation(8)),
    });
    assert_eq!(
        (harness.take_messages(), harness.check_forwarding()),
        (vec![], Err(StopReason::CutOff))
    );
    harness.persist();
    assert_eq!(harness.disk.header.lease, None);
    assert!(matches!(harness.take_messages()[..], [NodeMessage::Resync(Some(_))]));

    harness.reconnect();
    harness.persist();
    assert_eq!(harness.list_stored_keys(), [FIRST_KEY, SECOND_KEY]);
    harness.receive(build_snapshot(9, Keys::Single(SECOND_KEY)));
    harness.persist();
    assert_eq!(harness.check_forwarding(), Err(StopReason::CutOff));
    harness.grant_lease(9, true);
    assert_eq!(
        (harness.list_stored_keys(), harness.check_forwarding()),
        (vec![SECOND_KEY], Ok(()))
    );
}

#[test]
fn lease_needs_its_own_request_and_generation_and_counts_from_the_request() {
    let mut harness = Harness::start(false);
    harness.restart();
    harness.reconnect();
    let (request_id, asked_at) =
        (find_lease_request(&harness.take_messages()).unwrap(), harness.clock.boot_ms);
    harness.clock.boot_ms += 5000;
    harness.send_grant(request_id - 1000, 2, 1, false);
    harness.send_grant(request_id, 2, 2, false);
    assert_eq!(harness.check_forwarding(), Err(StopReason::NoLease));
    harness.send_generation(&[]);
    assert_eq!(harness.client.check_forwarding(asked_at + LEASE_MS - 1), Ok(()));
    assert_eq!(harness.client.check_forwarding(asked_at + LEASE_MS), Err(StopReason::LeaseExpired));

    harness.clock.boot_ms = harness.client.poll_timeout(harness.clock.boot_ms).unwrap();
    assert!(harness.clock.boot_ms <= asked_at + LEASE_MS / 3);
    assert!(find_lease_request(&harness.take_messages()).is_some());
}

#[test]
fn offline_start_never_extends_a_lease() {
    // The lease was saved at boot_id=1, boot_ms=1000 and unix_ms=1,000,000.
    let test_cases = [
        ("restart", (1, 11_000, 1_010_000), Some(80_000)),
        ("restart after a step backwards", (1, 11_000, 5), Some(80_000)),
        ("restart after expiry", (1, 91_000, 1_000_000), None),
        ("reboot", (2, 500, 1_030_000), Some(60_000)),
        ("reboot after expiry", (2, 500, 1_090_000), None),
        ("reboot with a reset clock", (2, 500, 5), None),
        ("reboot with a stopped clock", (2, 40_000, 1_000_000), Some(50_000)),
    ];
    for (case, (boot_id, boot_ms, unix_ms), expected_remaining_ms) in test_cases {
        let mut harness = Harness::start(true);
        harness.clock = ClockReading { boot_id, boot_ms, unix_ms };
        harness.restart();
        let remaining_ms = harness.client.get_lease_expiry(boot_ms).map(|expiry| expiry - boot_ms);
        assert_eq!(remaining_ms, expected_remaining_ms, "case={case}");
    }
}

#[test]
fn shutdown_releases_the_newest_epoch_once_no_lease_is_on_disk() {
    let mut harness = Harness::start(true);
    harness.clock.boot_ms += LEASE_MS / 2;
    let request_id = find_lease_request(&harness.take_messages()).unwrap();
    harness.client.shut_down();
    assert_eq!(harness.check_forwarding(), Err(StopReason::ShutDown));
    harness.send_grant(request_id, 2, 1, false);
    assert_eq!(harness.take_messages(), [NodeMessage::Status(NodeStatus::default())]);
    harness.persist();
    assert_eq!(harness.take_messages(), [NodeMessage::ReleaseLease { epoch: 2 }]);
    assert!(!harness.client.is_shutdown_complete());
    harness.receive(ControllerMessage::LeaseReleased);
    assert!(harness.client.is_shutdown_complete());
}

#[test]
fn only_the_end_of_membership_among_the_rejections_stops_forwarding() {
    let test_cases = [
        (Rejection::Unavailable, Ok(())),
        (Rejection::DifferentHistory(Generation(1)), Ok(())),
        (Rejection::UnknownKey, Ok(())),
        (Rejection::Revoked, Err(StopReason::Revoked)),
        (Rejection::LostEnrollment, Err(StopReason::NoLease)),
    ];
    for (rejection, expected) in test_cases {
        let mut harness = Harness::start(true);
        harness.connect();
        assert!(harness.client.handle_message(ControllerMessage::Reject(rejection)).is_err());
        harness.persist();
        assert_eq!(harness.check_forwarding(), expected);
        assert_eq!(harness.disk.header.lease.is_some(), expected.is_ok());
    }
}

#[test]
fn peering_request_is_repeated_on_each_connection() {
    let mut harness = Harness::start(false);
    harness.client.request_peering(PeerTarget::Name("depot".into()));
    let request = NodeMessage::RequestPeering(PeerTarget::Name("depot".into()));
    assert!(harness.take_messages().contains(&request));
    harness.reconnect();
    assert!(harness.take_messages().contains(&request));
}

#[test]
fn only_the_acks_of_empty_ranges_are_deferred() {
    let mut harness = Harness::start(false);
    harness.send_generation(&[]);
    harness.persist();
    assert_eq!(harness.take_messages(), []);
    harness.client.request_heartbeat();
    assert_eq!(harness.take_messages(), [build_ack(2), NodeMessage::Heartbeat]);
    harness.send_rule_change();
    harness.persist();
    assert_eq!(harness.take_messages(), [build_ack(3)]);
}

#[test]
fn copy_of_the_disk_does_not_resume_from_the_stored_lease() {
    let mut harness = Harness::start(true);
    harness.restart();
    assert_eq!(harness.check_forwarding(), Ok(()));
    harness.config.instance = InstanceId(2);
    harness.restart();
    assert_eq!(harness.check_forwarding(), Err(StopReason::NoLease));
}

#[test]
fn lease_is_renewed_as_soon_as_its_terms_change() {
    let duration = Duration::from_millis(LEASE_MS);
    let test_cases =
        [(duration, false, false), (duration, true, true), (2 * duration, false, true)];
    for (duration, allows_offline_start, expects_renewal) in test_cases {
        let terms = LeaseTerms { duration, allows_offline_start };
        let (mut connected, mut returning) = (Harness::start(false), Harness::start(false));
        connected.receive(ControllerMessage::LeaseTerms(terms));
        returning.lease_terms = Some(terms);
        returning.reconnect();
        for mut harness in [connected, returning] {
            let request = find_lease_request(&harness.take_messages());
            assert_eq!(request.is_some(), expects_renewal, "terms={terms:?}");
            assert_eq!(harness.check_forwarding(), Ok(()));
        }
    }
}

#[test]
fn keys_of_a_lost_epoch_answer_no_request_and_are_erased() {
    let mut harness = Harness::start(false);
    let request = [Operation::SetKeyRequest(Some(Generation(2)))];
    harness.send_generation(&request);
    harness.persist();
    assert_eq!(harness.list_stored_keys(), [FIRST_KEY, SECOND_KEY]);

    let ControllerMessage::Snapshot(mut view) = build_snapshot(2, Keys::Single(FIRST_KEY)) else {
        panic!()
    };
    (view.head.epoch, view.key_request) = (1, Some(Generation(2)));
    harness.receive(ControllerMessage::Snapshot(view));
    harness.persist();
    assert_eq!(harness.list_stored_keys(), [FIRST_KEY, WireguardKey([3; 32])]);
}

#[test]
fn key_chain_includes_an_offered_key_that_no_view_named() {
    let mut harness = Harness::start(false);
    for request in [5, 6] {
        harness.connect();
        let (reason, key_request) = (ResyncReason::CutOff, Some(Generation(request)));
        harness.receive(ControllerMessage::ResyncRequired {
            reason,
            key_request,
            epoch: Some(0),
            committed_keys: Vec::new(),
            are_keys_optional: false,
        });
        harness.persist();
    }
    let [earlier @ .., newest] = harness.client.keys() else { panic!() };
    assert_eq!(earlier.len(), 2);
    for key in earlier.iter().map(|pair| pair.identity_key) {
        assert_eq!(newest.chain.find_predecessor(newest.identity_key, |it| *it == key), Some(key));
    }
}

fn build_ranges(texts: &[&str]) -> Arc<[ipnet::Ipv4Net]> {
    texts.iter().map(|text| text.parse().unwrap()).collect()
}

#[test]
fn a_new_range_is_unstored_until_a_write_succeeds() {
    let (old, new) = ([10, 10, 0, 1].into(), [100, 64, 0, 1].into());
    let mut harness = Harness::start(false);
    harness.receive(ControllerMessage::Ranges(build_ranges(&["10.10.0.0/16", "100.64.0.0/10"])));
    harness.send_generation(&[Operation::SetAddresses(LOCAL, Addresses::Accepting { old, new })]);
    harness.fail_write();
    assert!(harness.client.has_unstored_range() && harness.take_messages().iter().any(is_ack));
    harness.clock.boot_ms += 1000;
    harness.persist();
    assert!(!harness.client.has_unstored_range());
}

#[test]
fn a_node_without_a_kernel_interface_stores_no_excluded_prefix() {
    let mut harness = Harness::start(false);
    let prefixes = ["10.10.5.0/24".parse().unwrap()].into();
    let exclusions = ceview_model::Exclusions { revision: 0, prefixes };
    harness.receive(ControllerMessage::Exclusions(exclusions.into()));
    harness.persist();
    harness.restart();
    assert!(harness.client.get_exclusions().unwrap().prefixes.is_empty());
}

#[test]
fn a_withdrawal_is_reported_only_once_the_disk_lacks_the_exclusion() {
    let mut harness = Harness::start(false);
    let send_exclusions = |harness: &mut Harness, revision, prefixes: &[&str]| {
        let prefixes = build_ranges(prefixes).iter().copied().collect();
        let exclusions = ceview_model::Exclusions { revision, prefixes };
        harness.receive(ControllerMessage::Exclusions(exclusions.into()));
    };
    [true, false].into_iter().for_each(|it| harness.client.set_awaits_interface(it));
    send_exclusions(&mut harness, 1, &["10.10.5.0/24"]);
    harness.persist();
    send_exclusions(&mut harness, 1, &["10.10.5.0/24", "10.10.6.0/24"]);
    assert_eq!(harness.client.get_stored_exclusion_revision(), 1);
    send_exclusions(&mut harness, 2, &["10.10.6.0/24"]);
    assert_eq!(harness.client.get_stored_exclusion_revision(), 0);
    harness.persist();
    harness.restart();
    assert_eq!(harness.client.get_stored_exclusion_revision(), 2);
}

#[test]
fn only_the_exclusions_of_the_restored_cluster_outlast_a_restore() {
    let build_exclusions = |prefix| {
        let prefixes = build_ranges(&[prefix]).iter().copied().collect();
        Arc::new(ceview_model::Exclusions { revision: 1, prefixes })
    };
    for restored in [None, Some(build_exclusions("10.10.6.0/24"))] {
        let mut harness = Harness::start(false);
        [true, false].into_iter().for_each(|it| harness.client.set_awaits_interface(it));
        harness.receive(ControllerMessage::Exclusions(build_exclusions("10.10.5.0/24")));
        harness.persist();
        harness.connect();
        harness.send_welcome();
        restored.iter().for_each(|it| harness.receive(ControllerMessage::Exclusions(it.clone())));
        let ControllerMessage::Snapshot(mut view) = build_snapshot(1, Keys::Single(FIRST_KEY))
        else {
            panic!()
        };
        view.head.epoch = 1;
        harness.receive(ControllerMessage::Snapshot(view));
        assert_eq!(harness.client.get_exclusions(), restored.as_ref());
        harness.persist();
        harness.restart();
        assert_eq!(harness.client.get_exclusions(), restored.as_ref());
    }
}

#[test]
fn a_new_range_is_unstored_although_a_part_of_it_is_stored() {
    let (old, new) = ([10, 10, 0, 1].into(), [100, 64, 0, 1].into());
    let mut harness = Harness::start(false);
    harness.receive(ControllerMessage::Ranges(build_ranges(&["10.10.0.0/16", "100.64.0.0/24"])));
    harness.persist();
    harness.receive(ControllerMessage::Ranges(build_ranges(&["10.10.0.0/16", "100.64.0.0/10"])));
    harness.send_generation(&[Operation::SetAddresses(LOCAL, Addresses::Accepting { old, new })]);
    harness.fail_write();
    assert!(harness.client.has_unstored_range());
}

#[test]
fn a_node_that_awaits_its_kernel_interface_acks_nothing() {
    let mut harness = Harness::start(false);
    harness.client.set_awaits_interface(true);
    harness.send_generation(&[Operation::SetCutOff(LOCAL, false)]);
    assert!(!harness.take_messages().iter().any(is_ack));
    harness.client.set_awaits_interface(false);
    assert!(harness.take_messages().iter().any(is_ack));
}

#[test]
fn a_node_forwards_only_after_its_first_interface_report() {
    let mut harness = Harness::start(false);
    let forwarding = NodeMessage::Status(NodeStatus { is_forwarding: true, error: None });
    harness.client.set_awaits_interface(true);
    harness.reconnect();
    assert_eq!(harness.check_forwarding(), Ok(()));
    assert!(!harness.take_messages().contains(&forwarding));
    harness.client.set_awaits_interface(false);
    assert!(harness.take_messages().contains(&forwarding));
}

fn is_ack(message: &NodeMessage) -> bool {
    matches!(message, NodeMessage::Ack { .. } | NodeMessage::EarlyAck { .. })
}

#[test]
fn a_new_session_adds_no_copy_of_a_range() {
    let (mut harness, ranges) = (Harness::start(false), build_ranges(&["10.10.0.0/16"]));
    for _ in 0..2 {
        harness.connect();
        harness.send_welcome();
        harness.receive(ControllerMessage::Ranges(ranges.clone()));
    }
    assert_eq!(harness.client.get_ranges(), &*ranges);
}

#[test]
fn the_range_of_a_lost_renumber_is_kept_until_it_is_released() {
    let mut harness = Harness::start(false);
    let [restored, lost] = ["10.10.0.0/16", "100.64.0.0/10"].map(|it| build_ranges(&[it]));
    harness.receive(ControllerMessage::Ranges([restored[0], lost[0]].into()));
    let ControllerMessage::Snapshot(mut view) = build_snapshot(1, Keys::Single(FIRST_KEY)) else {
        panic!()
    };
    view.head.epoch = 1;
    harness.connect();
    harness.send_welcome();
    harness.receive(ControllerMessage::Ranges(restored.clone()));
    assert!(harness.client.get_ranges().contains(&lost[0]));
    harness.receive(ControllerMessage::Snapshot(view));
    harness.persist();
    harness.restart();
    harness.reconnect();
    harness.receive(ControllerMessage::Ranges(restored.clone()));
    assert!(harness.client.get_ranges().contains(&lost[0]));

    harness.receive(ControllerMessage::ReleasedRanges(lost));
    harness.receive(ControllerMessage::Ranges(restored.clone()));
    assert_eq!(harness.client.get_ranges(), &*restored);
}

#[test]
fn a_node_that_enrolls_again_after_a_restore_keeps_its_routed_ranges() {
    let [restored, lost] = ["10.10.0.0/16", "100.64.0.0/10"].map(|it| build_ranges(&[it]));
    for (epoch, is_released, expected) in [(1, false, true), (1, true, false), (0, false, false)] {
        let mut harness = Harness::start(false);
        (harness.disk, harness.generated_key_count) = Default::default();
        harness.restart();
        harness.persist();
        let ControllerMessage::Snapshot(mut view) = build_snapshot(1, Keys::Single(FIRST_KEY))
        else {
            panic!()
        };
        view.head.epoch = epoch;
        harness.connect();
        harness.send_welcome();
        harness.receive(ControllerMessage::Ranges(restored.clone()));
        harness.receive(ControllerMessage::Snapshot(view));
        if is_released {
            harness.receive(ControllerMessage::ReleasedRanges(lost.clone()));
        }
        harness
            .client
            .inherit_ranges([restored[0], lost[0], "10.9.0.1/32".parse().unwrap()].into());
        harness.receive(ControllerMessage::Ranges(restored.clone()));
        assert_eq!(harness.client.get_ranges().contains(&lost[0]), expected);
        harness.receive(ControllerMessage::ReleasedRanges(lost.clone()));
        harness.receive(ControllerMessage::Ranges(restored.clone()));
        assert_eq!(harness.client.get_ranges(), &*restored);
    }
}

#[test]
fn node_that_has_reached_a_restored_cluster_refuses_the_earlier_epoch_after_a_restart() {
    let resync = ControllerMessage::ResyncRequired {
        reason: ResyncReason::CutOff,
        key_request: None,
        epoch: Some(5),
        committed_keys: Vec::new(),
        are_keys_optional: false,
    };
    let update = Update { from: build_head(1), to: build_head(1), deltas: Vec::new() };
    for answer in [ControllerMessage::Reject(Rejection::LostEnrollment), resync] {
        let mut harness = Harness::start(false);
        harness.connect();
        _ = harness.client.handle_message(answer);
        harness.persist();
        harness.restart();
        for view in
            [ControllerMessage::Update(update.clone()), build_snapshot(2, Keys::Single(FIRST_KEY))]
        {
            harness.connect();
            harness.send_welcome();
            assert_eq!(
                harness.client.handle_message(view),
                Err(ClientError::ReplacedController { epoch: 0 })
            );
        }
    }
}

#[test]
fn interrupted_resyncs_never_erase_the_committed_key() {
    let mut harness = Harness::start(false);
    let mut committed_key = harness.client.keys()[0].identity_key;
    for request in 2..20 {
        let proofs = harness.connect().proofs;
        assert!(
            request == 2 || proofs.iter().any(|it| it.key == committed_key),
            "the committed key is erased at request={request}"
        );
        harness.receive(ControllerMessage::ResyncRequired {
            reason: ResyncReason::CutOff,
            key_request: Some(Generation(request)),
            epoch: Some(0),
            committed_keys: vec![committed_key],
            are_keys_optional: false,
        });
        harness.persist();
        // The controllers commit only the first offer, and the node never gets a snapshot.
        if request == 2 {
            committed_key = harness.client.keys()[1].identity_key;
        }
        harness.restart();
    }
}

const OLD_ADDRESS_USE: OldAddressUse = OldAddressUse { peer: NodeId(8), protocol: 6, port: 443 };

fn load_switched_peer(harness: &mut Harness, epoch: u64) {
    let ControllerMessage::Snapshot(mut view) = build_snapshot(2, Keys::Single(FIRST_KEY)) else {
        panic!("expected a snapshot")
    };
    let addresses = Addresses::Switched { old: [10, 10, 0, 2].into(), new: [10, 20, 0, 2].into() };
    let record = NodeRecord { id: OLD_ADDRESS_USE.peer, addresses, ..view.local.clone() };
    view.peers.insert(record.id, ceview_model::Peer { record, endpoints: Arc::default() });
    view.head.epoch = epoch;
    harness.receive(ControllerMessage::Snapshot(view));
    harness.persist();
}

#[test]
fn a_use_of_an_old_address_is_reported_again_after_a_restore() {
    let mut harness = Harness::start(false);
    for epoch in [0, 1] {
        load_switched_peer(&mut harness, epoch);
        if epoch == 0 {
            harness.client.report_old_address_use(OLD_ADDRESS_USE, harness.clock.boot_ms);
        }
        let expected = NodeMessage::ReportOldAddressUses(vec![OLD_ADDRESS_USE]);
        assert!(harness.take_messages().contains(&expected), "no use is reported in epoch={epoch}");
    }
}

#[test]
fn a_use_of_an_old_address_is_repeated_until_a_later_lease_request_is_granted() {
    let report = NodeMessage::ReportOldAddressUses(vec![OLD_ADDRESS_USE]);
    for is_restart in [false, true] {
        let mut harness = Harness::start(false);
        let interrupt_connection = |harness: &mut Harness| {
            harness.persist();
            if is_restart {
                harness.restart();
            }
            harness.reconnect();
        };
        load_switched_peer(&mut harness, 0);
        harness.client.report_old_address_use(OLD_ADDRESS_USE, harness.clock.boot_ms);
        // This request precedes the report.
        harness.grant_lease(2, false);
        interrupt_connection(&mut harness);
        let messages = harness.take_messages();
        assert!(messages.contains(&report), "the use is lost with is_restart={is_restart}");

        if let Some(request_id) = find_lease_request(&messages) {
            harness.send_grant(request_id, 1, 2, false);
        }
        harness.clock.boot_ms += LEASE_MS / 2;
        harness.grant_lease(2, false);
        interrupt_connection(&mut harness);
        assert!(!harness.take_messages().contains(&report));
    }
}

#[test]
fn an_uncommitted_use_of_an_old_address_outlasts_its_peering() {
    let mut harness = Harness::start(false);
    load_switched_peer(&mut harness, 0);
    harness.client.report_old_address_use(OLD_ADDRESS_USE, harness.clock.boot_ms);
    harness.receive(build_snapshot(3, Keys::Single(FIRST_KEY)));
    harness.persist();
    harness.restart();
    harness.reconnect();
    let expected = NodeMessage::ReportOldAddressUses(vec![OLD_ADDRESS_USE]);
    assert!(harness.take_messages().contains(&expected));
}

#[test]
fn a_revoked_node_forgets_that_it_is_ephemeral() {
    let mut harness = Harness::start(false);
    harness.disk.header.is_ephemeral = true;
    harness.restart();
    assert!(harness.client.is_ephemeral());
    harness.connect();
    harness.client.handle_message(ControllerMessage::Reject(Rejection::Revoked)).unwrap_err();
    harness.persist();
    assert!(!harness.disk.header.is_ephemeral);
}

/// A known issue: an old disk or an exact copy has nothing that shows a later generation.
#[test]
#[should_panic(expected = "the node forwards under earlier rules")]
fn offline_start_from_an_old_disk_uses_no_earlier_rules() {
    let mut harness = Harness::start(true);
    let old_disk = harness.disk.clone();
    harness.send_rule_change();
    harness.persist();
    assert_eq!(harness.take_messages(), [build_ack(2)]);
    harness.disk = old_disk;
    harness.restart();
    assert!(harness.check_forwarding().is_err(), "the node forwards under earlier rules");
}

/// A known issue: only the wall clock measures the time for which a machine was off.
#[test]
#[should_panic(expected = "the node forwards after its lease")]
fn offline_start_with_a_stopped_wall_clock_outlasts_no_lease() {
    let mut harness = Harness::start(true);
    // Each boot lasts half of the lease, and the wall clock starts at the same time in each.
    for boot_id in 2..=4 {
        harness.clock = ClockReading { boot_id, boot_ms: LEASE_MS / 2, unix_ms: 1_000_000 };
        harness.restart();
    }
    assert!(harness.check_forwarding().is_err(), "the node forwards after its lease");
}
