//! Times the state machine alone on a large mesh: `cargo bench -p ceview-rollout -- [NODES]`.
//!
//! Sites have 145 scanners and 10 servers, and every 200th node is a central server.

use std::fmt::Write;
use std::time::Instant;

use ceview_model::control::PeerTarget;
use ceview_model::{IdentityKey, NodeId, WireguardKey};
use ceview_rollout::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Default)]
struct Bench {
    mesh: Mesh,
    now_ms: u64,
    node_count: u32,
}

/// Records when the first and the last notice of an entry left.
#[derive(Default)]
struct Stopwatch(Option<(Instant, usize)>);

impl Observer for Stopwatch {
    fn notify(&mut self, _: NodeId, _: Notice) {
        self.0.get_or_insert_with(|| (Instant::now(), 0)).1 += 1;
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
    /// Applies `command`, and prints its cost unless `label` is empty.
    fn apply(&mut self, label: &str, command: Command) {
        self.now_ms += 1;
        let stamp = Stamp { clock_id: 1, monotonic_ms: self.now_ms, unix_ms: 0 };
        let (entry, mut stopwatch) = (Entry { stamp, command }, Stopwatch::default());
        let started_at = Instant::now();
        let reply = self.mesh.apply(&entry, &mut stopwatch);
        let elapsed = started_at.elapsed();
        assert!(!matches!(reply, Reply::Operated(Err(_))), "{reply:?}");
        if !label.is_empty() {
            let (first_at, count) = stopwatch.0.unwrap_or((started_at, 0));
            println!(
                "{label:<28} {elapsed:>9.2?}  {count} notices, first at {:.2?}",
                first_at - started_at
            );
        }
    }

    fn operate(&mut self, label: &str, action: Action) {
        let request = Request::new(self.now_ms.into(), "bench", action);
        self.apply(label, Command::Operate(Box::new(self.mesh.prepare_request(request).unwrap())));
    }

    fn report(&mut self, label: &str, make_report: impl Fn(&Mesh, u32) -> Report) {
        let reports =
            (0..self.node_count).map(|it| (NodeId(it), make_report(&self.mesh, it))).collect();
        self.apply(label, Command::Reports { replica: ReplicaId(1), sequence: 0, reports });
    }

    fn ack(&mut self, label: &str) {
        self.report(label, |mesh, _| Report::Ack { epoch: 0, generation: mesh.head().generation });
    }

    fn wait(&mut self, label: &str) {
        self.now_ms += 999;
        self.apply(
            label,
            Command::Reports { replica: ReplicaId(1), sequence: 0, reports: Vec::new() },
        );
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
            self.operate("", Action::CreateToken { hash, token });
            let (name, keys) = (format!("node-{index}").into(), make_keys(index, 0));
            self.apply("", Command::Enroll(vec![Enrollment { token_hash: hash, name, keys }]));
        }
    }

    fn apply_policy(&mut self, label: &str, global_port: u16) {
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
        let policy =
            Some(time("compile the policy", || self.mesh.compile_policy(&text, &[])).unwrap());
        self.operate(
            label,
            Action::ApplyPolicy(PolicyRequest { policy, ..PolicyRequest::default() }),
        );
    }
}

fn main() {
    let node_count = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(40_000);
    let mut bench = Bench { node_count, ..Bench::default() };
    bench.operate("", Action::Initialize { range: "10.0.0.0/12".parse().unwrap() });
    time("enroll one by one", || bench.enroll_sites());
    bench.report("online", |_, _| Report::Online);
    bench.report("lease", |_, _| Report::RequestLease { request_id: 0 });
    bench.apply_policy("first policy", 1);
    while bench.mesh.is_reconciling_peerings() {
        bench.wait("peer ahead of use");
    }
    bench.report("peer on demand", |_, index| {
        Report::RequestPeering(PeerTarget::Name(format!("node-{}", index % 5 * 200).into()))
    });
    bench.ack("ack");
    println!(
        "peerings: {}",
        bench.mesh.iter_nodes().map(|it| bench.mesh.iter_peers(it.id()).count()).sum::<usize>() / 2
    );
    for port in 2..5 {
        bench.apply_policy("rule change for all", port);
        bench.ack("ack");
    }
    let (range, explicit_addresses) = ("100.64.0.0/10".parse().unwrap(), Default::default());
    let request = RenumberRequest {
        range,
        explicit_addresses,
        is_retire_manual: false,
        is_staged: false,
        deadline: None,
    };
    bench.operate("renumber: accept", Action::Renumber(request));
    bench.ack("renumber: ack and switch");
    bench.ack("ack");
    bench.wait("drain");
    bench.wait("renumber: retire");
    bench.ack("ack");
    bench.operate(
        "rotate: generate",
        Action::RotateKeys { selection: NodeSelection::All, deadline: None },
    );
    bench.report("rotate: offer and accept", |mesh, index| Report::OfferKeys {
        request: mesh.head().generation,
        keys: Box::new(make_keys(index, 1)),
    });
    bench.ack("rotate: ack and switch");
    println!("bytes mid-rotation: {}", time("encode", || bench.mesh.encode()).len());
    bench.report("rotate: confirm and retire", |mesh, index| Report::ConfirmKeys {
        generation: mesh.head().generation,
        owners: mesh.iter_peers(NodeId(index)).chain([NodeId(index)]).collect(),
    });
    bench.ack("ack");
    assert_eq!(bench.mesh.iter_open_changes().count(), 0);
    drop(time("clone", || bench.mesh.clone()));
    let bytes = time("encode", || bench.mesh.encode());
    println!("bytes: {}", bytes.len());
    time("decode", || Mesh::decode(&bytes)).unwrap();
}
