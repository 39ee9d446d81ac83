//! Times the state machine alone on a large mesh: `cargo bench -p ceview-rollout -- [NODES]`.
//!
//! Sites have 145 scanners and 10 servers, and every 200th node is a central server.

use std::fmt::Write;
use std::time::{Duration, Instant};

use ceview_model::control::PeerTarget;
use ceview_model::{Identity, IdentityKey, Keys, NodeId, WireguardKey};
use ceview_rollout::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The most reports that a replica puts into one entry.
const BATCH_LENGTH: usize = 16_384;

#[derive(Default)]
struct Bench {
    mesh: Mesh,
    now_ms: u64,
    node_count: u32,
    /// The time of each entry since the last line of output.
    entry_times: Vec<Duration>,
}

/// Takes the notices of one of three replicas.
struct Replica;

impl Observer for Replica {
    fn notify(&mut self, _: NodeId, _: Notice) {}

    fn is_watching(&self, node_id: NodeId) -> bool {
        node_id.0.is_multiple_of(3)
    }
}

fn make_keys(index: u32, round: u8) -> PublicKeys {
    let bytes = *blake3::hash(&[&index.to_le_bytes()[..], &[round]].concat()).as_bytes();
    PublicKeys { wireguard: WireguardKey(bytes), identity: IdentityKey(bytes) }
}

fn time<T>(label: &str, run: impl FnOnce() -> T) -> T {
    let started_at = Instant::now();
    let result = run();
    println!("{label:<28} {:>9.2?}", started_at.elapsed());
    result
}

impl Bench {
    fn apply(&mut self, command: Command) {
        self.now_ms += 1;
        let stamp = Stamp { clock_id: 1, monotonic_ms: self.now_ms, unix_ms: 0 };
        let (entry, started_at) = (Entry { stamp, command }, Instant::now());
        let reply = self.mesh.apply(&entry, &mut Replica);
        self.entry_times.push(started_at.elapsed());
        assert!(!matches!(reply, Reply::Operated(Err(_))), "{reply:?}");
    }

    /// Prints the cost of the entries that `step` applies.
    fn measure(&mut self, label: &str, step: impl FnOnce(&mut Self)) {
        self.entry_times.clear();
        step(self);
        let (count, total) = (self.entry_times.len(), self.entry_times.iter().sum::<Duration>());
        let longest = self.entry_times.iter().max().copied().unwrap_or_default();
        println!("{label:<28} {longest:>9.2?} longest entry, {total:>9.2?} in {count}");
    }

    fn operate(&mut self, action: Action) {
        let request = Request::new(self.now_ms.into(), "bench", action);
        self.apply(Command::Operate(Box::new(self.mesh.prepare_request(request).unwrap())));
    }

    fn report(&mut self, make_report: impl Fn(&Mesh, NodeId) -> Option<Report>) {
        let node_ids = (0..self.node_count).map(NodeId);
        let reports =
            Vec::from_iter(node_ids.filter_map(|id| Some((id, make_report(&self.mesh, id)?))));
        for reports in reports.chunks(BATCH_LENGTH).map(Vec::from) {
            self.apply(Command::Reports { replica: ReplicaId(1), sequence: 0, reports });
        }
    }

    fn ack(&mut self) {
        self.report(|mesh, node_id| {
            let ack = Report::Ack { epoch: 0, generation: mesh.head().generation };
            (mesh.count_backlog(node_id) > 0).then_some(ack)
        });
    }

    fn wait(&mut self, duration_ms: u64) {
        self.now_ms += duration_ms;
        self.apply(Command::Reports { replica: ReplicaId(1), sequence: 0, reports: Vec::new() });
    }

    /// Acknowledges and confirms everything until no change is open.
    fn complete_changes(&mut self) {
        while self.mesh.iter_open_changes().next().is_some() {
            self.ack();
            self.report(|mesh, node_id| {
                let is_switched = |&id: &NodeId| {
                    matches!(mesh.get_node(id).unwrap().record.keys, Keys::Switched { .. })
                };
                let owners =
                    Vec::from_iter(mesh.iter_peers(node_id).chain([node_id]).filter(is_switched));
                let generation = mesh.head().generation;
                (!owners.is_empty()).then_some(Report::ConfirmKeys { generation, owners })
            });
            self.wait(100);
        }
    }

    fn enroll_sites(&mut self) {
        for index in 0..self.node_count {
            let site = index / 200;
            let tags = match index % 200 {
                0 => vec!["tag:central".into()],
                1..=10 => vec![format!("tag:server-{site}").into()],
                11..=155 => vec!["tag:scanner".into(), format!("tag:scanner-{site}").into()],
                _ => vec!["tag:gateway".into()],
            };
            let hash = TokenHash::from_secret(&index.to_le_bytes());
            let scope = TokenScope::Enroll {
                tags,
                user: None,
                remaining_uses: None,
                allows_other_names: false,
            };
            let token = Token { scope, expires_unix_ms: None, is_revoked: false };
            self.operate(Action::CreateToken { hash, token });
            let (name, keys) = (format!("node-{index}").into(), make_keys(index, 0));
            self.apply(Command::Enroll(vec![Enrollment { token_hash: hash, name, keys }]));
        }
    }

    fn apply_policy(&mut self, global_port: u16) {
        let mut text = String::from("{\"grants\": [\n");
        let mut grant = |source: &str, destination: &str, port| {
            writeln!(
                text,
                r#"{{"src": ["{source}"], "dst": ["{destination}"], "ip": ["tcp:{port}"]}},"#
            )
            .unwrap();
        };
        grant("*", "tag:central", global_port);
        for (site, port) in
            (0..self.node_count / 200).flat_map(|site| (1..=10).map(move |it| (site, it)))
        {
            grant(&format!("tag:scanner-{site}"), &format!("tag:server-{site}"), port);
        }
        text.push_str("]}");
        let policy = Some(self.mesh.compile_policy(&text, &[]).unwrap());
        self.operate(Action::ApplyPolicy(PolicyRequest { policy, ..PolicyRequest::default() }));
    }
}

fn main() {
    let node_count = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(40_000);
    let mut bench = Bench { node_count, ..Bench::default() };
    bench.operate(Action::Initialize { range: "10.0.0.0/12".parse().unwrap() });
    bench.measure("enroll one by one", Bench::enroll_sites);
    bench.measure("connect", |bench| {
        bench.report(|_, _| Some(Report::Online));
        bench.report(|_, _| Some(Report::RequestLease { request_id: 0 }));
    });
    bench.measure("first policy", |bench| bench.apply_policy(1));
    bench.measure("peer ahead of use", |bench| {
        while bench.mesh.is_reconciling_peerings() {
            bench.wait(100);
        }
    });
    bench.measure("peer on demand", |bench| {
        bench.report(|_, node_id| {
            let name = format!("node-{}", node_id.0 % (node_count / 8000).max(1) * 200);
            Some(Report::RequestPeering(PeerTarget::Name(name.into())))
        })
    });
    bench.measure("ack", Bench::ack);
    let peer_counts = bench.mesh.iter_nodes().map(|it| bench.mesh.iter_peers(it.id()).count());
    println!("peerings: {}", peer_counts.sum::<usize>() / 2);
    for port in 2..5 {
        bench.measure("rule change for all", |bench| bench.apply_policy(port));
        bench.measure("ack", Bench::ack);
    }
    bench.measure("idle for 3 s", |bench| (0..30).for_each(|_| bench.wait(100)));

    let to_retag = |node: &Node| {
        let mut identity = Identity::clone(&node.record.identity);
        identity.tags.push("tag:audited".into());
        identity
    };
    let retags = bench.mesh.iter_nodes().map(to_retag).collect();
    let request = PolicyRequest { retags, ..PolicyRequest::default() };
    bench.measure("retag all", |bench| bench.operate(Action::ApplyPolicy(request)));
    bench.measure("ack", Bench::ack);
    bench.measure("check the peerings", |bench| (0..30).for_each(|_| bench.wait(100)));

    let request = RenumberRequest {
        range: "100.64.0.0/10".parse().unwrap(),
        explicit_addresses: Default::default(),
        is_retire_manual: false,
        is_staged: false,
        deadline: None,
    };
    bench.measure("renumber: start", |bench| bench.operate(Action::Renumber(request)));
    bench.measure("renumber: other steps", Bench::complete_changes);

    let rotation = Action::RotateKeys { selection: NodeSelection::All, deadline: None };
    bench.measure("rotate: start", |bench| bench.operate(rotation));
    bench.measure("rotate: offers", |bench| {
        bench.report(|mesh, node_id| {
            let keys = Box::new(make_keys(node_id.0, 1));
            Some(Report::OfferKeys { request: mesh.head().generation, keys })
        })
    });
    println!("bytes mid-rotation: {}", time("encode", || bench.mesh.encode()).len());
    bench.measure("rotate: other steps", Bench::complete_changes);
    drop(time("clone", || bench.mesh.clone()));
    let bytes = time("encode", || bench.mesh.encode());
    println!("bytes: {}", bytes.len());
    time("decode", || Mesh::decode(&bytes)).unwrap();
}
