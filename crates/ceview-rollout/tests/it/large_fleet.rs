//! A fleet that is large enough for cohorts, compaction and generations of both forms.
//!
//! State version 5 keeps a backlog entry for each node and generation, and sweeps all nodes at once. It
//! is the reference for what version 6 does with sets.

use std::collections::BTreeMap;
use std::time::Duration;

use ceview_model::control::{ControllerMessage, Hello, NodeStatus, PeerTarget};
use ceview_model::encoding::Encoding;
use ceview_model::{ChangeId, Head, Identity, IdentityKey, NodeId, Update, WireguardKey};
use ceview_rollout::*;

const NODE_COUNT: u32 = 20_000;
const SITE_COUNT: u32 = 50;
const REPLICA_COUNT: u32 = 4;
const SECOND: Duration = Duration::from_secs(1);

fn make_keys(node_id: NodeId) -> PublicKeys {
    let bytes = *blake3::hash(&node_id.0.to_le_bytes()).as_bytes();
    PublicKeys { wireguard: WireguardKey(bytes), identity: IdentityKey(bytes) }
}

fn iter_ids() -> impl Iterator<Item = NodeId> + Clone {
    (0..NODE_COUNT).map(NodeId)
}

fn get_replica(node_id: NodeId) -> ReplicaId {
    ReplicaId((node_id.0 / SITE_COUNT % REPLICA_COUNT).into())
}

/// The same history at both versions.
struct Twins {
    reference: Mesh,
    mesh: Mesh,
    now_ms: u64,
    /// The size of the reports of `mesh`.
    report_bytes: usize,
}

impl Twins {
    /// Node `n` has the tag of site `n % SITE_COUNT`. Every node is live, and has acknowledged the head.
    fn new() -> Self {
        let mesh = Mesh::default();
        let reference = mesh.to_previous_version(FormatVersion::V5);
        let mut twins = Self { reference, mesh, now_ms: 0, report_bytes: 0 };
        twins.submit(|_| Action::Initialize { range: "10.0.0.0/16".parse().unwrap() });
        let settings = Settings { prepeer_small_group_size: 0, ..Settings::default() };
        twins.submit(|_| Action::SetSettings(settings.clone()));
        let get_hash = |site: u32| TokenHash::from_secret(&site.to_le_bytes());
        for site in 0..SITE_COUNT {
            let (tags, user, remaining_uses) =
                (vec![format!("tag:site-{site}").into()], None, None);
            let scope = TokenScope::Enroll {
                tags,
                user,
                remaining_uses,
                allows_other_names: false,
                site: None,
            };
            let token =
                Token { scope, expires_unix_ms: None, is_revoked: false, ephemeral_lease: None };
            twins.submit(|_| Action::CreateToken { hash: get_hash(site), token: token.clone() });
        }
        let enroll = |id: NodeId| {
            Enrollment::new(get_hash(id.0 % SITE_COUNT), format!("node-{id}").into(), make_keys(id))
        };
        twins.apply(|_| Command::Enroll(iter_ids().map(enroll).collect()));
        twins.report(iter_ids(), |_| Report::Online);
        twins.acknowledge(iter_ids(), |head| head);
        twins.report(iter_ids(), |_| Report::RequestLease { request_id: 1 });
        twins
    }

    fn apply(&mut self, build_command: impl Fn(&Mesh) -> Command) {
        self.now_ms += 5;
        let stamp = Stamp { clock_id: 1, monotonic_ms: self.now_ms, unix_ms: 0 };
        for mesh in [&mut self.reference, &mut self.mesh] {
            let reply = mesh.apply(&Entry { stamp, command: build_command(mesh) }, &mut ());
            assert!(!matches!(reply, Reply::Operated(Err(_))), "{reply:?}");
        }
    }

    fn submit(&mut self, build_action: impl Fn(&Mesh) -> Action) {
        let key = self.now_ms.into();
        self.apply(|mesh| {
            let request = Request::new(key, "test", build_action(mesh));
            Command::Operate(mesh.prepare_request(request).unwrap().into())
        });
    }

    /// Every node may reach site 0 on `shared_port`, and site 1 may reach site 2 on `site_port`.
    fn apply_policy(&mut self, shared_port: u16, site_port: u16) {
        let text = format!(
            r#"{{"grants": [{{"src": ["*"], "dst": ["tag:site-0"], "ip": ["tcp:{shared_port}"]}},
            {{"src": ["tag:site-1"], "dst": ["tag:site-{}"], "ip": ["tcp:{site_port}"]}}]}}"#,
            1 + site_port % 2
        );
        self.submit(|mesh| {
            let policy = Some(mesh.compile_policy(&text, &[]).unwrap());
            Action::ApplyPolicy(PolicyRequest { policy, ..PolicyRequest::default() })
        });
    }

    fn report(&mut self, nodes: impl Iterator<Item = NodeId>, build: impl Fn(NodeId) -> Report) {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        nodes.for_each(|id| batches.entry(get_replica(id)).or_default().push((id, build(id))));
        for (replica, reports) in batches {
            let sets = group_reports(reports.clone());
            let acks = sets.iter().map(|(nodes, it)| Some((nodes.clone(), it.to_ack()?))).collect();
            let sets = match acks {
                Some(acks) => {
                    Command::ReportSets { replica, sequence: 0, acks, reports: Vec::new() }
                }
                None => {
                    Command::ReportSets { replica, sequence: 0, acks: Vec::new(), reports: sets }
                }
            };
            self.report_bytes += Encoding::V2.encode(&sets).len();
            self.apply(|mesh| match mesh.format_version() {
                FormatVersion::V5 => {
                    Command::Reports { replica, sequence: 0, reports: reports.clone() }
                }
                _ => sets.clone(),
            });
        }
    }

    /// Acknowledges the head. `get_stored` gets its number, and returns that of the stored generation.
    fn acknowledge(
        &mut self,
        nodes: impl Iterator<Item = NodeId>,
        get_stored: impl Fn(u64) -> u64,
    ) {
        let Head { epoch, generation, .. } = self.mesh.head();
        let stored = ceview_model::Generation(get_stored(generation.0));
        self.report(nodes, |_| Report::EarlyAck { epoch, generation, stored });
    }

    /// Only the first `replica_count` replicas report meanwhile.
    fn wait_for(&mut self, duration: Duration, replica_count: u32) {
        for index in 0..duration.as_millis() as u32 / 50 {
            self.now_ms += 45;
            let replica = ReplicaId((index % replica_count).into());
            self.apply(|_| Command::Reports { replica, sequence: 0, reports: Vec::new() });
        }
    }

    fn assert_equal<T: PartialEq + std::fmt::Debug>(&self, describe: impl Fn(&Mesh, NodeId) -> T) {
        self.mesh.check_invariants().unwrap();
        for id in iter_ids() {
            assert_eq!(describe(&self.mesh, id), describe(&self.reference, id), "node_id={id}");
        }
    }
}

fn build_replay(mesh: &Mesh, node_id: NodeId, head: Head) -> Update {
    let hello = Hello { head: Some(head), ..Hello::default() };
    let request = AdmissionRequest::new(hello, make_keys(node_id).identity);
    let admission = request.admit(mesh, get_replica(node_id));
    let Admission::Accept(_, output) = admission else {
        panic!("node_id={node_id} cannot replay at {:?}: {admission:?}", mesh.format_version());
    };
    let to_update =
        |it| if let ControllerMessage::Update(update) = it { Some(update) } else { None };
    output.messages.into_iter().find_map(to_update).unwrap()
}

#[test]
fn each_node_replays_what_a_backlog_of_its_own_would_have() {
    let mut twins = Twins::new();
    // The two versions hash a peering differently.
    let mut heads = BTreeMap::new();
    let mut record_heads = |twins: &Twins| {
        for mesh in [&twins.mesh, &twins.reference] {
            heads.insert((mesh.format_version(), mesh.head().generation), mesh.head());
        }
    };
    record_heads(&twins);
    for round in 1..=6 {
        // The odd rounds concern every node, and the others two sites.
        twins.apply_policy(round + round % 2, round);
        record_heads(&twins);
        let clients = iter_ids().skip(round.into()).step_by(2 * SITE_COUNT as usize).take(20);
        let hub = PeerTarget::Name("node-0".into());
        twins.report(clients, |_| Report::RequestPeering(hub.clone()));
        record_heads(&twins);
        // One node in 23 falls behind, each in another round, and some others store nothing.
        let current = iter_ids().filter(|id| id.0 % 23 != 1 || id.0 % 7 >= u32::from(round));
        twins.acknowledge(current.clone().filter(|id| id.0 % 31 == 2), |_| 0);
        twins.acknowledge(current.filter(|id| id.0 % 31 != 2), |head| head - u64::from(round % 2));
        twins.wait_for(3 * SECOND, REPLICA_COUNT);
        if round == 3 {
            twins.mesh = Mesh::decode(&twins.mesh.encode()).unwrap();
        }
    }
    let replay = |mesh: &Mesh, id| {
        let (_, &head) =
            heads.range((mesh.format_version(), mesh.get_stored(id))..).next().unwrap();
        build_replay(mesh, id, head).deltas
    };
    // This node of site 1 has stored nothing: six rule changes and one peering.
    assert_eq!(replay(&twins.mesh, NodeId(901)).len(), 7);
    twins.assert_equal(|mesh, id| (mesh.get_acked(id), mesh.count_backlog(id), replay(mesh, id)));
}

#[test]
fn acks_of_consecutive_nodes_take_under_one_bit_of_log_each() {
    let mut twins = Twins::new();
    twins.apply_policy(1, 1);
    twins.report_bytes = 0;
    twins.acknowledge(iter_ids(), |head| head - 1);
    assert!(twins.mesh.iter_changes().all(|change| change.enforced_unix_ms.is_some()));
    assert!(twins.report_bytes * 8 < NODE_COUNT as usize, "byte_count={}", twins.report_bytes);
}

#[test]
fn cohorts_count_the_unresponsive_time_of_every_node() {
    let mut twins = Twins::new();
    let describe = |mesh: &Mesh, id| {
        let node = mesh.get_node(id).unwrap();
        (node.get_state(mesh.now()), mesh.get_silence_start(node), mesh.predict_grace_end(node))
    };
    // The nodes that return keep the unresponsive time of their first absence.
    let absent = iter_ids().step_by(7);
    twins.report(absent.clone(), |_| Report::Offline);
    twins.wait_for(6 * SECOND, REPLICA_COUNT);
    twins.assert_equal(describe);
    twins.report(absent.clone(), |_| Report::Online);
    twins.wait_for(2 * SECOND, REPLICA_COUNT);
    twins.report(absent.clone(), |_| Report::Offline);
    for node in absent.map(|id| twins.mesh.get_node(id).unwrap()) {
        let remaining_ms = twins.mesh.predict_grace_end(node).0 - twins.mesh.now().0;
        assert!((4900..=6000).contains(&remaining_ms), "{}: {remaining_ms} ms", node.name());
    }
}

#[test]
fn all_nodes_of_a_dead_replica_become_offline_over_several_entries() {
    let mut twins = Twins::new();
    let count_connected = |mesh: &Mesh| mesh.iter_nodes().filter(|it| it.replica.is_some()).count();
    let mut counts = vec![NODE_COUNT as usize];
    while twins.mesh.iter_replica_loads().count() == REPLICA_COUNT as usize {
        twins.wait_for(SECOND * 3 / 20, REPLICA_COUNT - 1);
        counts.push(count_connected(&twins.mesh));
    }
    counts.dedup();
    assert!(counts.len() > 2, "counts={counts:?}");
    twins.assert_equal(|mesh, id| mesh.get_node(id).unwrap().replica);
}

fn get_newest_change(mesh: &Mesh) -> &Change {
    mesh.iter_changes().next_back().unwrap()
}

/// Returns a fleet in which each node is a peer of one of three hubs of site 0, and has every rule.
fn build_hubs() -> Twins {
    let mut twins = Twins::new();
    twins.report(iter_ids(), |_| {
        Report::Status(NodeStatus { is_forwarding: true, ..NodeStatus::default() })
    });
    twins.apply_policy(1, 1);
    twins.report(iter_ids(), |id| {
        Report::RequestPeering(PeerTarget::Name(format!("node-{}", id.0 % 3 * SITE_COUNT).into()))
    });
    twins.acknowledge(iter_ids(), |head| head);
    twins
}

#[test]
fn a_sliced_search_finds_the_flows_of_a_whole_one_and_holds_the_queue() {
    let mut twins = build_hubs();
    twins.report(iter_ids().filter(|id| id.0 % 7 != 3), |_| Report::Offline);
    twins.apply_policy(2, 1);
    let id = get_newest_change(&twins.mesh).id;
    twins.acknowledge(iter_ids().filter(|id| id.0 % 7 == 3), |head| head);
    twins.apply_policy(3, 1);
    let list_flows = |mesh: &Mesh| mesh.get_progress(id).open_flows;
    let (expected, mut slice_count) = (list_flows(&twins.reference), 0);
    assert!(expected.len() > 15_000, "flow_count={}", expected.len());
    while twins.mesh.has_unfinished_step() {
        slice_count += 1;
        if slice_count % 4 == 1 {
            twins.mesh = Mesh::decode(&twins.mesh.encode()).unwrap();
            assert!(list_flows(&twins.mesh) == expected, "slice_count={slice_count}");
        }
        twins.wait_for(SECOND / 20, 1);
    }
    assert!(slice_count > 4 && list_flows(&twins.mesh) == expected, "slice_count={slice_count}");
    assert_eq!(get_newest_change(&twins.mesh).state, ChangeState::Queued);
    // The hubs close every flow.
    let hubs = (0..3).map(|index| NodeId(index * SITE_COUNT));
    twins.report(hubs.clone(), |_| Report::Online);
    twins.acknowledge(hubs, |head| head);
    while twins.mesh.has_unfinished_step() {
        twins.apply(|_| Command::Tick);
    }
    assert_eq!(twins.mesh.get_change(id).unwrap().state, ChangeState::Complete);
    assert!(get_newest_change(&twins.mesh).generation.is_some());
}

/// The nodes before this one are offline in [`isolate_hubs`].
const ISOLATED_COUNT: u32 = 8000;

/// Returns the number of entries until no search is left.
fn finish_searches(twins: &mut Twins) -> usize {
    let mut entry_count = 0;
    while twins.mesh.has_unfinished_step() {
        twins.wait_for(SECOND / 20, 1);
        entry_count += 1;
    }
    entry_count
}

/// Applies a grant to site 0 for each source and port, which the online nodes acknowledge.
fn apply_hub_grants(twins: &mut Twins, grants: &[(String, u16)]) -> ChangeId {
    let grants = Vec::from_iter(grants.iter().map(|(source, port)| {
        format!(r#"{{"src": ["{source}"], "dst": ["tag:site-0"], "ip": ["tcp:{port}"]}}"#)
    }));
    let text = format!(r#"{{"grants": [{}]}}"#, grants.join(","));
    twins.submit(|mesh| {
        let policy = Some(mesh.compile_policy(&text, &[]).unwrap());
        Action::ApplyPolicy(PolicyRequest { policy, ..PolicyRequest::default() })
    });
    let online = iter_ids().filter(|&id| twins.mesh.get_node(id).unwrap().replica.is_some());
    twins.acknowledge(Vec::from_iter(online).into_iter(), |head| head);
    get_newest_change(&twins.mesh).id
}

/// Returns the fleet of [`build_hubs`] under `grants` and `overlap=true`, with its hubs in an outage.
fn isolate_hubs(grants: &[(String, u16)]) -> Twins {
    let mut twins = build_hubs();
    let settings = Settings { is_overlapping: true, ..twins.mesh.settings().clone() };
    twins.submit(|_| Action::SetSettings(settings.clone()));
    apply_hub_grants(&mut twins, grants);
    twins.wait_for(2 * SECOND, REPLICA_COUNT);
    twins.acknowledge(iter_ids(), |head| head);
    twins.report(iter_ids().take(ISOLATED_COUNT as usize), |_| Report::Offline);
    twins
}

#[test]
fn quick_changes_share_their_searches() {
    let build_grants = |port| [("*".to_string(), 1), ("*".to_string(), port)];
    let mut twins = isolate_hubs(&build_grants(2));
    // The barriers show that the outage receives no further rule.
    twins.wait_for(13 * SECOND, REPLICA_COUNT);
    apply_hub_grants(&mut twins, &build_grants(3));
    let single_count = finish_searches(&mut twins);
    assert!(single_count > 2, "single_count={single_count}");
    let ids = Vec::from_iter((4..60).map(|it| apply_hub_grants(&mut twins, &build_grants(it))));
    let entry_count = finish_searches(&mut twins);
    assert!(
        entry_count <= 2 * single_count,
        "entry_count={entry_count}, single_count={single_count}"
    );
    let flows = twins.mesh.get_progress(ids[ids.len() - 1]).open_flows;
    assert!(flows.len() > 7000, "flow_count={}", flows.len());
    assert!(flows.iter().all(|flow| flow.services.iter().map(ToString::to_string).eq(["tcp:2"])));
}

#[test]
fn a_shared_search_finds_the_flows_of_separate_ones() {
    let sources = (1..=20).flat_map(|site| ["*".to_string(), format!("tag:site-{site}")]);
    let mut grants = Vec::from_iter(sources.zip(1..));
    let (mut twins, mut ids) = (isolate_hubs(&grants), Vec::new());
    while grants.len() > 1 {
        grants.pop();
        ids.push(apply_hub_grants(&mut twins, &grants));
        match grants.len() {
            // These nodes are behind only the later changes.
            30 => twins.acknowledge(iter_ids().step_by(11), |head| head),
            // So are these peerings.
            25 => twins.report(iter_ids().take(500).skip(1), |_| {
                Report::RequestPeering(PeerTarget::Name(format!("node-{}", 3 * SITE_COUNT).into()))
            }),
            // The earlier changes removed flows from the previous tags.
            15 => twins.submit(|mesh| {
                let mut identity =
                    Identity::clone(&mesh.get_node(NodeId(1)).unwrap().record.identity);
                identity.tags = vec!["tag:site-19".into()];
                Action::ApplyPolicy(PolicyRequest { retags: vec![identity], ..Default::default() })
            }),
            _ => {}
        }
    }
    let assert_same_flows = |twins: &Twins| {
        for &id in ids.iter().step_by(3) {
            let [flows, expected] =
                [&twins.mesh, &twins.reference].map(|it| it.get_progress(id).open_flows);
            assert!(flows == expected && !flows.is_empty(), "id={id}");
        }
    };
    assert!(twins.mesh.has_unfinished_step());
    twins.mesh = Mesh::decode(&twins.mesh.encode()).unwrap();
    assert_same_flows(&twins);
    finish_searches(&mut twins);
    assert_same_flows(&twins);
}

#[test]
fn a_large_outage_delays_no_removal_of_a_rule_that_it_never_received() {
    let mut twins = build_hubs();
    twins.report(iter_ids(), |_| Report::Offline);
    twins.wait_for(13 * SECOND, REPLICA_COUNT);
    let [kept, added] = [1, 2].map(|port| format!(r#""tcp:{port}""#));
    for services in [format!("{kept}, {added}"), kept] {
        let text = format!(
            r#"{{"grants": [{{"src": ["*"], "dst": ["tag:site-0"], "ip": [{services}]}}]}}"#
        );
        twins.submit(|mesh| {
            let policy = Some(mesh.compile_policy(&text, &[]).unwrap());
            Action::ApplyPolicy(PolicyRequest { policy, ..PolicyRequest::default() })
        });
        twins.wait_for(4 * SECOND, REPLICA_COUNT);
    }
    assert_eq!(get_newest_change(&twins.mesh).state, ChangeState::Complete);
    assert_eq!(get_newest_change(&twins.reference).state, ChangeState::Enforced);
}

#[test]
fn a_mass_cut_off_takes_many_entries_and_spares_a_node_that_returns_meanwhile() {
    let mut twins = Twins::new();
    let absent = iter_ids().step_by(5);
    twins.report(absent.clone(), |_| Report::Offline);
    twins.submit(|_| {
        Action::Renumber(RenumberRequest {
            range: "10.1.0.0/16".parse().unwrap(),
            explicit_addresses: BTreeMap::new(),
            is_retire_manual: false,
            is_staged: false,
            deadline: Some(SECOND),
        })
    });
    let is_cut_off = |mesh: &Mesh, id| mesh.get_node(id).unwrap().record.is_cut_off;
    let count_cut_off = |mesh: &Mesh| iter_ids().filter(|&id| is_cut_off(mesh, id)).count();
    // The two versions have other waves from here on, so only one is judged.
    twins.reference = Mesh::default();
    while !is_cut_off(&twins.mesh, NodeId(0)) {
        twins.acknowledge(iter_ids().filter(|id| id.0 % 5 != 0), |head| head);
        twins.now_ms += 400;
        twins.apply(|_| Command::Tick);
    }
    assert!(count_cut_off(&twins.mesh) < 1000);
    let last = absent.clone().last().unwrap();
    twins.report([last].into_iter(), |_| Report::Online);
    twins.acknowledge([last].into_iter(), |head| head);
    (0..20).for_each(|_| twins.apply(|_| Command::Tick));
    twins.mesh.check_invariants().unwrap();
    assert_eq!(count_cut_off(&twins.mesh), absent.count() - 1);
    assert!(!is_cut_off(&twins.mesh, last));
}
