//! A mesh and scripted nodes that answer every generation while they are online.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ceview_model::control::{NodeStatus, PeerTarget};
use ceview_model::*;
use ceview_rollout::*;

pub const REPLICA: ReplicaId = ReplicaId(1);

#[derive(Default)]
pub struct Fleet {
    pub mesh: Mesh,
    pub views: BTreeMap<NodeId, NodeView>,
    /// Nodes that receive generations but neither apply nor answer them.
    pub frozen: BTreeSet<NodeId>,
    /// No node confirms the switch of its own key.
    pub do_owners_keep_old_sessions: bool,
    /// Every notice so far.
    pub notices: Vec<(NodeId, Notice)>,
    unapplied: BTreeMap<NodeId, Vec<(Head, Delta)>>,
    pub now_ms: u64,
    pub counter: u128,
}

pub fn make_keys(seed: u128) -> PublicKeys {
    let mut bytes = [0; 32];
    bytes[..16].copy_from_slice(&seed.to_le_bytes());
    PublicKeys { wireguard: WireguardKey(bytes), identity: IdentityKey(bytes) }
}

/// Renders `(source, destination, service)` triples as a policy file.
pub fn render_policy(grants: &[(&str, &str, &str)]) -> String {
    let render = |(source, destination, service): &(&str, &str, &str)| {
        format!(
            r#"  {{"src": ["{source}"], "dst": ["{destination}"], "ip": ["{service}"]}}, // kept"#
        )
    };
    let lines: Vec<_> = grants.iter().map(render).collect();
    format!("{{\"grants\": [\n{}\n]}}", lines.join("\n"))
}

impl Fleet {
    /// Enrolls one live node for each name, tagged with the name up to its first dash.
    pub fn new(names: &[&str]) -> Self {
        Self::with_range("10.10.0.0/16", names)
    }

    pub fn with_range(range: &str, names: &[&str]) -> Self {
        let mut fleet = Self::default();
        fleet.operate(Action::Initialize { range: range.parse().unwrap() }).unwrap();
        for name in names {
            fleet.enroll(name).unwrap();
        }
        fleet
    }

    /// Enrolls `node_count` nodes that report only what the test applies for them.
    pub fn with_unconnected_nodes(node_count: u32) -> Self {
        let mut fleet = Self::new(&[]);
        let token_hash = fleet.create_token(TokenScope::Enroll {
            allows_other_names: false,
            tags: vec!["tag:scanner".into()],
            user: None,
            remaining_uses: None,
            site: None,
        });
        let enroll = |id: u32| {
            Enrollment::new(
                token_hash,
                format!("scanner-{id}").into(),
                make_keys(u128::from(id) + 1),
            )
        };
        fleet.apply(Command::Enroll((0..node_count).map(enroll).collect()));
        fleet
    }

    /// The site of most tests: two scanners that may reach one server on two ports.
    pub fn new_site() -> Self {
        let mut fleet = Self::new(&["server-1", "scanner-1", "scanner-2"]);
        fleet.apply_grants(&[
            ("tag:scanner", "tag:server", "tcp:22"),
            ("tag:scanner", "tag:server", "tcp:443"),
        ]);
        fleet.run_for(Duration::from_secs(2));
        assert_eq!(fleet.get_view("server-1").peers.len(), 2);
        fleet
    }

    pub fn apply(&mut self, command: Command) -> Reply {
        let stamp = Stamp { clock_id: 1, monotonic_ms: self.now_ms, unix_ms: self.now_ms };
        let mut notices = Vec::new();
        let reply = self.mesh.apply(&Entry { stamp, command }, &mut notices);
        self.mesh.check_invariants().unwrap();
        self.notices.extend(notices.iter().cloned());
        for (node_id, notice) in notices {
            if let Notice::Delta { head, mut delta, has_key_steps } = notice {
                // Every second node has the capability.
                if has_key_steps && node_id.0 % 2 == 0 {
                    delta = delta.iter().map(Operation::abbreviate).collect();
                }
                self.unapplied.entry(node_id).or_default().push((head, delta));
            }
        }
        reply
    }

    pub fn operate(&mut self, action: Action) -> Result<Option<ChangeId>, Refusal> {
        self.counter += 1;
        self.operate_with_key(self.counter, action)
    }

    pub fn operate_with_key(
        &mut self,
        idempotency_key: u128,
        action: Action,
    ) -> Result<Option<ChangeId>, Refusal> {
        let request = Request::new(idempotency_key, "test", action);
        match self.mesh.get_request_outcome(idempotency_key) {
            Some(_) => self.propose(request),
            None => self.propose(self.mesh.prepare_request(request)?),
        }
    }

    pub fn propose(&mut self, request: Request) -> Result<Option<ChangeId>, Refusal> {
        let Reply::Operated(outcome) = self.apply(Command::Operate(Box::new(request))) else {
            unreachable!()
        };
        self.exchange();
        outcome
    }

    pub fn submit(&mut self, action: Action) -> ChangeId {
        self.operate(action).unwrap().unwrap()
    }

    pub fn edit_settings(&mut self, edit: impl FnOnce(&mut Settings)) {
        let mut settings = self.mesh.settings().clone();
        edit(&mut settings);
        self.operate(Action::SetSettings(settings)).unwrap();
    }

    pub fn report(&mut self, name: &str, report: Report) {
        let reports = vec![(self.get_id(name), report)];
        self.apply(Command::Reports { replica: REPLICA, sequence: 0, reports });
        self.exchange();
    }

    pub fn create_token(&mut self, scope: TokenScope) -> TokenHash {
        self.counter += 1;
        let hash = TokenHash::from_secret(&self.counter.to_le_bytes());
        let token =
            Token { scope, expires_unix_ms: None, is_revoked: false, ephemeral_lease: None };
        self.operate(Action::CreateToken { hash, token }).unwrap();
        hash
    }

    pub fn enroll(&mut self, name: &str) -> Result<NodeId, Refusal> {
        let tags = vec![format!("tag:{}", name.split('-').next().unwrap()).into()];
        let token_hash = self.create_token(TokenScope::Enroll {
            tags,
            user: None,
            remaining_uses: None,
            allows_other_names: false,
            site: None,
        });
        self.enroll_with(name, token_hash)
    }

    pub fn enroll_with(&mut self, name: &str, token_hash: TokenHash) -> Result<NodeId, Refusal> {
        self.counter += 1;
        let enrollment = Enrollment::new(token_hash, name.into(), make_keys(self.counter));
        let Reply::Enrolled(mut results) = self.apply(Command::Enroll(vec![enrollment])) else {
            unreachable!()
        };
        let node_id = results.remove(0)?;
        self.load_snapshot(name);
        Ok(node_id)
    }

    /// Brings a node up from a snapshot, as after an enrollment or a resync.
    pub fn load_snapshot(&mut self, name: &str) {
        let node_id = self.get_id(name);
        self.views.insert(node_id, self.mesh.build_view(node_id));
        self.unapplied.remove(&node_id);
        self.bring_online(name);
    }

    /// Resyncs the cut-off node `name`, which has missed no rotation.
    pub fn resync(&mut self, name: &str) {
        let node = self.mesh.find_node(name).unwrap();
        let held_keys = self.mesh.iter_identity_keys(node.id()).collect();
        let resync = Resync { incarnation: node.incarnation, held_keys, ..Resync::default() };
        self.freeze(name);
        self.report(name, Report::Resync(Box::new(resync)));
        self.load_snapshot(name);
    }

    pub fn bring_online(&mut self, name: &str) {
        self.report(name, Report::Return);
        self.frozen.remove(&self.get_id(name));
        self.report(name, Report::Online);
        self.report(name, Report::RequestLease { request_id: 0 });
        self.report(name, Report::Status(NodeStatus { is_forwarding: true, error: None }));
    }

    pub fn freeze(&mut self, name: &str) {
        self.frozen.insert(self.get_id(name));
    }

    pub fn take_offline(&mut self, name: &str) {
        self.freeze(name);
        self.report(name, Report::Offline);
    }

    pub fn request_peering(&mut self, name: &str, peer: &str) {
        self.report(name, Report::RequestPeering(PeerTarget::Name(peer.into())));
    }

    pub fn make_policy_request(&self, grants: &[(&str, &str, &str)]) -> PolicyRequest {
        let policy = self.mesh.compile_policy(&render_policy(grants), &[]).unwrap();
        PolicyRequest { policy: Some(policy), ..PolicyRequest::default() }
    }

    pub fn apply_grants(&mut self, grants: &[(&str, &str, &str)]) -> ChangeId {
        self.submit(Action::ApplyPolicy(self.make_policy_request(grants)))
    }

    pub fn run_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / 100 {
            self.now_ms += 100;
            self.apply(Command::Reports { replica: REPLICA, sequence: 0, reports: Vec::new() });
            self.exchange();
        }
    }

    pub fn get_id(&self, name: &str) -> NodeId {
        self.mesh.find_node(name).unwrap().id()
    }

    pub fn get_view(&self, name: &str) -> &NodeView {
        &self.views[&self.get_id(name)]
    }

    pub fn get_record(&self, name: &str) -> &NodeRecord {
        &self.mesh.find_node(name).unwrap().record
    }

    pub fn get_state(&self, id: ChangeId) -> ChangeState {
        self.mesh.get_change(id).unwrap().state
    }

    pub fn get_node_state(&self, name: &str) -> NodeState {
        self.mesh.find_node(name).unwrap().get_state(self.mesh.now())
    }

    pub fn list_awaited(&self, id: ChangeId) -> Vec<&str> {
        let responses = self.mesh.get_progress(id).pending_responses.into_iter();
        responses
            .map(|response| self.mesh.get_node(response.node_id).unwrap().name().as_str())
            .collect()
    }

    /// Lets the nodes apply and answer generations until no more follow, checking R2 each time.
    fn exchange(&mut self) {
        loop {
            let head = self.mesh.head();
            let mut reports = Vec::new();
            for (&node_id, view) in &mut self.views {
                let Some(node) = self.mesh.get_node(node_id) else { continue };
                if self.frozen.contains(&node_id)
                    || !node.is_active()
                    || self.mesh.get_acked(node.id()) == head.generation
                {
                    continue;
                }
                let unapplied = self.unapplied.remove(&node_id).unwrap_or_default().into_iter();
                let deltas = unapplied.map(|(head, delta)| (head.generation, delta)).collect();
                view.apply_update(&Update { from: view.head, to: head, deltas }).unwrap();
                assert_eq!(*view, self.mesh.build_view(node_id));

                let Head { epoch, generation, .. } = head;
                let records = view
                    .peers
                    .values()
                    .map(|peer| &peer.record)
                    .chain([&view.local])
                    .filter(|it| it.id != node_id || !self.do_owners_keep_old_sessions);
                let owners =
                    records.filter(|it| matches!(it.keys, Keys::Switched { .. })).map(|it| it.id);
                reports.push((node_id, Report::Ack { epoch, generation }));
                reports
                    .push((node_id, Report::ConfirmKeys { generation, owners: owners.collect() }));
                if let Some(request) = view.key_request {
                    let keys =
                        Box::new(make_keys(u128::from(request.0) << 64 | u128::from(node_id.0)));
                    reports.push((node_id, Report::OfferKeys { request, keys }));
                }
            }
            if reports.is_empty() {
                return;
            }
            self.apply(Command::Reports { replica: REPLICA, sequence: 0, reports });
        }
    }
}
