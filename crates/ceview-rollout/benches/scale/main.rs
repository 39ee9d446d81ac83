//! Times the state machine alone on the freight workload:
//! `cargo bench -p ceview-rollout --bench scale -- [NODES] [rules] [--key-lists]`. With `rules`, it skips
//! the transitions. With `--key-lists`, the nodes confirm keys as agents of 0.4.0 do. `--long-entries`
//! prints the interval of each entry over 10 ms, for `perf record -k monotonic` and `perf report --time`.
//! With `--slow`, the nodes answer each wave after 4 s.
//! `--states=DIRECTORY` writes two states for the `answers` benchmark of `ceview`, and then ends.
//!
//! Each step prints its longest entry, the time of all its entries, the time in which one replica builds
//! its notices, the number of entries, their bytes for each node,
//! and the mean bytes and messages that a node of each role receives, before framing and TLS.

mod cluster;
mod fleet;
mod transitions;

use std::collections::BTreeMap;
use std::hint::black_box;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use ceview_model::control::{ClusterInfo, Hello, NodeStatus, PeerTarget};
use ceview_model::{
    AddressReport, ControlPath, Endpoints, FencingToken, Identity, IdentityKey, LeaseNumber,
    LockId, NodeId, Release, WireguardKey,
};
use ceview_rollout::*;

use self::cluster::{Cluster, GROUP_LENGTH, measure_cpu_time};
use self::fleet::Fleet;
use self::transitions::Responder;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const RANGE: &str = "10.0.0.0/12";
const NEW_RANGE: &str = "100.64.0.0/10";
const SECOND: Duration = Duration::from_secs(1);

fn make_keys(node_id: NodeId, round: u8) -> PublicKeys {
    let bytes = *blake3::hash(&[&node_id.0.to_le_bytes()[..], &[round]].concat()).as_bytes();
    PublicKeys { wireguard: WireguardKey(bytes), identity: IdentityKey(bytes) }
}

fn measure_call<T>(label: &str, run: impl FnOnce() -> T) -> T {
    let (result, time) = measure_cpu_time(run);
    println!("{label:<26} {time:>9.2?}");
    result
}

/// Equal digests show that two builds compute the same state.
fn measure_snapshot(mesh: &Mesh) {
    drop(measure_call("  clone", || mesh.clone()));
    let bytes = measure_call("  encode", || mesh.encode());
    measure_call("  decode", || Mesh::decode(&bytes)).unwrap();
    println!("  {} bytes, digest {:.16}", bytes.len(), blake3::hash(&bytes).to_hex().as_str());
}

fn create_tokens(cluster: &mut Cluster) -> Vec<TokenHash> {
    let mut hashes = BTreeMap::new();
    let members = cluster.fleet.members.iter();
    Vec::from_iter(members.map(|member| {
        *hashes.entry(&member.tags).or_insert_with(|| {
            let hash = TokenHash::from_secret(member.name.as_bytes());
            let scope = TokenScope::Enroll {
                tags: member.tags.clone(),
                user: None,
                remaining_uses: None,
                allows_other_names: false,
                site: None,
            };
            let token =
                Token { scope, expires_unix_ms: None, is_revoked: false, ephemeral_lease: None };
            cluster.submit_action(Action::CreateToken { hash, token });
            hash
        })
    }))
}

fn enroll_nodes(cluster: &mut Cluster, token_hashes: &[TokenHash]) {
    let node_ids = Vec::from_iter((0..token_hashes.len() as u32).map(NodeId));
    for group in node_ids.chunks(GROUP_LENGTH as usize) {
        let enrollments = group.iter().map(|&node_id| {
            let name = cluster.fleet.get_member(node_id).name.clone();
            Enrollment::new(token_hashes[node_id.0 as usize], name, make_keys(node_id, 0))
        });
        cluster.apply_command(Command::Enroll(enrollments.collect()));
        let mut reports = Vec::new();
        for &node_id in group {
            let hello = Hello { release: Release::CURRENT, ..Hello::default() };
            let request = AdmissionRequest::new(hello, make_keys(node_id, 0).identity);
            let address = SocketAddr::from((Ipv4Addr::from_bits(0xAC10_0000 + node_id.0), 40_000));
            let later_reports = [
                Report::Path(ControlPath::default()),
                Report::SetEndpoints(
                    Endpoints { direct: vec![address], ..Default::default() }.into(),
                ),
                Report::Ack { epoch: 0, generation: cluster.mesh.head().generation },
                Report::RequestLease { request_id: u64::MAX - u64::from(node_id.0) },
                Report::Status(NodeStatus { is_forwarding: true, error: None }),
            ];
            let node_reports =
                cluster.admit_node(node_id, &request).into_iter().chain(later_reports);
            reports.extend(node_reports.map(|report| (node_id, report)));
        }
        cluster.commit_reports(&reports);
    }
}

fn apply_policy(cluster: &mut Cluster, legacy_port: usize) {
    let range = cluster.mesh.get_range().unwrap().to_string();
    let text = cluster.fleet.render_policy(&range, legacy_port);
    let policy = Some(cluster.mesh.compile_policy(&text, &[]).unwrap());
    cluster.submit_action(Action::ApplyPolicy(PolicyRequest { policy, ..Default::default() }));
}

fn acknowledge_all(cluster: &mut Cluster) -> bool {
    cluster.commit_all(|mesh, node_id| {
        let ack = Report::Ack { epoch: 0, generation: mesh.head().generation };
        (mesh.count_backlog(node_id) > 0).then_some(ack)
    })
}

fn reconcile_peerings(cluster: &mut Cluster) {
    let mut responder = Responder::new(cluster);
    while cluster.mesh.is_reconciling_peerings() {
        responder.answer_steps(cluster);
    }
}

/// Answers the steps of the newest change of `kind`, and prints how long it took to be enforced on
/// the benchmark's clock.
fn measure_transition(cluster: &mut Cluster, responder: &mut Responder, kind: ChangeKind) {
    let started_unix_ms = cluster.mesh.to_unix_ms(cluster.mesh.now());
    cluster.measure_step("  other steps", |cluster| responder.answer_steps(cluster));
    let change = cluster.mesh.iter_changes().rfind(|change| change.kind == kind).unwrap();
    println!("  enforced after {} ms", change.enforced_unix_ms.unwrap() - started_unix_ms);
}

fn measure_setup(cluster: &mut Cluster) {
    cluster.submit_action(Action::Initialize { range: RANGE.parse().unwrap() });
    let controllers = (0..cluster.replica_count()).map(|index| format!("192.0.2.{index}:7443"));
    cluster.submit_action(Action::SetCluster(ClusterInfo {
        version: 0,
        controllers: controllers.collect(),
        trust_anchors: vec![vec![0; 350]],
        ..Default::default()
    }));
    let token_hashes = create_tokens(cluster);
    cluster.measure_step("enroll", |cluster| enroll_nodes(cluster, &token_hashes));
    cluster.measure_step("first policy", |cluster| apply_policy(cluster, 1));
    cluster.measure_step("peer ahead of use", reconcile_peerings);
    let fleet = cluster.fleet;
    cluster.measure_step("peer on demand", |cluster| {
        cluster.commit_all(|_, node_id| {
            let names = fleet.list_centrals(node_id).into_iter();
            names.map(|name| Report::RequestPeering(PeerTarget::Name(name)))
        });
    });
    measure_snapshot(&cluster.mesh);
    cluster.measure_step("  acks", |cluster| _ = acknowledge_all(cluster));
    let mesh = &cluster.mesh;
    let peer_counts = Vec::from_iter(mesh.iter_nodes().map(|it| mesh.iter_peers(it.id()).count()));
    let (end_count, max_count) = (peer_counts.iter().sum::<usize>(), peer_counts.iter().max());
    println!("  {} peerings, at most {} of one node", end_count / 2, max_count.unwrap());
    measure_call("1,000 views", || {
        let node_ids = (0..peer_counts.len() as u32).step_by(peer_counts.len() / 1000);
        node_ids.for_each(|index| drop(black_box(mesh.build_view(NodeId(index)))));
    });
    measure_snapshot(mesh);
}

fn measure_rule_changes(cluster: &mut Cluster) {
    let fleet = cluster.fleet;
    cluster.commit_all(|_, node_id| fleet.get_member(node_id).is_away.then_some(Report::Offline));
    cluster.has_outage = true;
    cluster.measure_step("idle for 15 s", |cluster| cluster.wait_for(SECOND * 15));
    for port in 5..8 {
        cluster.has_reader = port == 7;
        let label =
            if cluster.has_reader { "the same beside a reader" } else { "rule change for all" };
        cluster.measure_step(label, |cluster| apply_policy(cluster, port));
        cluster.measure_step("  acks", Cluster::commit_early_acks);
    }
    cluster.has_reader = false;
    cluster.measure_step("rule change, late acks", |cluster| apply_policy(cluster, 2));
    cluster.measure_step("  1 s without any", |cluster| cluster.wait_for(SECOND));
    cluster.measure_step("  6 s more", |cluster| cluster.wait_for(SECOND * 6));
    let original = cluster.save_state();
    cluster.measure_step("  its rollback", |cluster| apply_policy(cluster, 7));
    cluster.restore_state(original);
    cluster.measure_step("  acks", |cluster| {
        acknowledge_all(cluster);
        cluster.wait_for(SECOND * 2);
    });
    cluster.measure_step("two in a row", |cluster| {
        [8, 9].into_iter().for_each(|port| apply_policy(cluster, port));
        for _ in 0..2 {
            cluster.wait_for(SECOND / 10);
            cluster.commit_early_acks();
            cluster.wait_for(SECOND / 2);
        }
        assert_eq!(cluster.mesh.iter_open_changes().count(), 0);
    });
}

/// Measures failures beside a reader, and leaves the state as it was.
fn measure_failures(cluster: &mut Cluster) {
    let original = cluster.save_state();
    cluster.has_reader = true;
    cluster.measure_step("a fifth goes offline", |cluster| {
        cluster.commit_all(|_, id| id.0.is_multiple_of(5).then_some(Report::Offline));
        cluster.wait_for(SECOND * 5);
    });
    cluster.measure_step("  a rule change", |cluster| apply_policy(cluster, 3));
    cluster.measure_step("  20 s more", |cluster| cluster.wait_for(SECOND * 20));
    cluster.measure_step("  it returns", |cluster| {
        cluster
            .commit_all(|mesh, id| id.0.is_multiple_of(5).then(|| Report::OnlineSince(mesh.now())));
    });
    cluster.restore_state(original.clone());
    let reports = cluster.mesh.iter_nodes().filter(|node| node.replica == Some(ReplicaId(2)));
    let reports = Vec::from_iter(reports.map(|node| (node.id(), Report::Online)));
    for reports in reports.chunks(1024) {
        cluster.apply_command(Command::Reports {
            replica: ReplicaId(1),
            sequence: 0,
            reports: reports.into(),
        });
    }
    cluster.wait_for(SECOND * 2);
    cluster.measure_step("a double replica dies", |cluster| {
        cluster.dead_replica = Some(ReplicaId(1));
        cluster.wait_for(SECOND * 20);
        assert!(cluster.mesh.iter_replica_loads().all(|(replica, _)| replica != ReplicaId(1)));
    });
    (cluster.has_reader, cluster.dead_replica) = (false, None);
    cluster.restore_state(original);
}

/// Measures the removal of many peerings in a rotation, and leaves the state as it was.
fn measure_removals(cluster: &mut Cluster) {
    let original = cluster.save_state();
    let id = cluster.mesh.iter_open_changes().next_back().unwrap().id;
    cluster.measure_step("cut off all offline nodes", |cluster| {
        cluster.submit_action(Action::SetDeadline { id, deadline: SECOND });
        cluster.wait_for(SECOND * 3);
    });
    let revocation = Action::Revoke("central-0".into());
    cluster.measure_step("revoke the largest hub", |cluster| cluster.submit_action(revocation));
    cluster.measure_step("  other steps", |cluster| Responder::new(cluster).answer_steps(cluster));
    cluster.restore_state(original);
}

fn build_renumber() -> Action {
    Action::Renumber(RenumberRequest {
        range: NEW_RANGE.parse().unwrap(),
        explicit_addresses: BTreeMap::new(),
        is_retire_manual: false,
        is_staged: false,
        deadline: None,
    })
}

fn measure_changes(cluster: &mut Cluster) {
    let (fleet, mut responder) = (cluster.fleet, Responder::new(cluster));
    let rotation = Action::RotateKeys { selection: NodeSelection::All, deadline: None };
    cluster.measure_step("rotation: start", |cluster| cluster.submit_action(rotation));
    measure_transition(cluster, &mut responder, ChangeKind::KeyRotation);
    measure_snapshot(&cluster.mesh);
    measure_removals(cluster);
    cluster.measure_step("renumber: start", |cluster| cluster.submit_action(build_renumber()));
    cluster.measure_step("  a rule change", |cluster| apply_policy(cluster, 4));
    measure_snapshot(&cluster.mesh);
    measure_transition(cluster, &mut responder, ChangeKind::Renumber);
    cluster.measure_step("  address reports", |cluster| {
        cluster.commit_all(|mesh, _| {
            let report = AddressReport { generation: mesh.head().generation, ..Default::default() };
            [Report::Addresses(report.into())]
        });
    });
    measure_snapshot(&cluster.mesh);
    cluster.has_outage = false;
    cluster.measure_step("end of the outage", |cluster| {
        cluster.commit_all(|_, id| fleet.get_member(id).is_away.then_some(Report::Online));
        responder.answer_steps(cluster);
    });
    assert_eq!(cluster.mesh.iter_open_changes().count(), 0);

    let retags = Vec::from_iter(cluster.mesh.iter_nodes().map(|node| {
        let mut identity = Identity::clone(&node.record.identity);
        identity.tags.push("tag:audited".into());
        identity
    }));
    let retag = Action::ApplyPolicy(PolicyRequest { retags, ..PolicyRequest::default() });
    cluster.measure_step("retag all", |cluster| cluster.submit_action(retag));
    cluster.measure_step("  acks", |cluster| _ = acknowledge_all(cluster));
    cluster.measure_step("  check the peerings", reconcile_peerings);
    measure_snapshot(&cluster.mesh);
}

/// Compares a renewal with the worst case for fences: every node loses power (R34).
fn measure_leases(cluster: &mut Cluster) {
    let request = |id: NodeId| Report::RequestLease { request_id: u64::MAX - u64::from(id.0) };
    cluster.commit_all(|_, _| [Report::Lock(LockId(1))]);
    cluster
        .measure_step("renew all leases", |cluster| _ = cluster.commit_all(|_, id| [request(id)]));
    cluster.measure_step("all lose power: leases", |cluster| {
        cluster.commit_all(|_, id| [Report::Lock(LockId(2)), request(id)]);
    });
    cluster.measure_step("  fences", |cluster| {
        cluster.commit_all(|mesh, node_id| {
            let node = mesh.get_node(node_id).unwrap();
            let number = LeaseNumber { recovery_epoch: 0, lease_epoch: node.lease.epoch };
            let fence = Some(FencingToken { process_id: [1; 4], number, is_fence: true }.into());
            [Report::SetEndpoints(Endpoints { fence, ..Endpoints::clone(&node.endpoints) }.into())]
        });
    });
}

/// Writes a state in which a rotation waits for the offline nodes, and one in which no node has
/// acknowledged a renumber and a removal.
fn write_states(cluster: &mut Cluster, directory: &Path) {
    std::fs::create_dir_all(directory).unwrap();
    // The replicas of these states never report.
    let settings = Settings { replica_timeout: SECOND * 3600, ..cluster.mesh.settings().clone() };
    cluster.submit_action(Action::SetSettings(settings));
    let (original, mut responder) = (cluster.save_state(), Responder::new(cluster));
    cluster.submit_action(Action::RotateKeys { selection: NodeSelection::All, deadline: None });
    responder.answer_steps(cluster);
    std::fs::write(directory.join("offline-nodes"), cluster.mesh.encode()).unwrap();
    cluster.restore_state(original);
    cluster.submit_action(build_renumber());
    apply_policy(cluster, 4);
    cluster.wait_for(SECOND * 10);
    std::fs::write(directory.join("nothing-acknowledged"), cluster.mesh.encode()).unwrap();
}

fn main() {
    // As in a controller, the thread that applies entries returns no memory to the kernel.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    let node_count = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(40_000);
    let fleet = Fleet::new(node_count);
    let mut cluster = Cluster::new(&fleet);
    println!(
        "{:<26} {:>9} {:>9} {:>9} {:>7} {:>7} {:>15}{:>15}{:>15}{:>15}",
        "step",
        "longest",
        "total",
        "notices",
        "entries",
        "log",
        "central",
        "server",
        "gateway",
        "scanner"
    );
    measure_setup(&mut cluster);
    measure_rule_changes(&mut cluster);
    if let Some(directory) =
        std::env::args().find_map(|it| Some(it.strip_prefix("--states=")?.to_owned()))
    {
        return write_states(&mut cluster, Path::new(&directory));
    }
    measure_failures(&mut cluster);
    if std::env::args().all(|argument| argument != "rules") {
        measure_changes(&mut cluster);
    }
    measure_leases(&mut cluster);
}
