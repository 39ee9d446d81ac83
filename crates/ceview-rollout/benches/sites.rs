//! Compares the CPU time of same-site rules with that of a copy of each rule for each site:
//! `cargo bench -p ceview-rollout --bench sites -- [SITES]`. A site has a server and 14 scanners.

use std::time::Duration;

use ceview_model::{Identity, IdentityKey, NodeId, TCP, WireguardKey};
use ceview_policy::{Policy, diff_flows};
use ceview_rollout::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SITE_SIZE: usize = 15;
const REPLICA: ReplicaId = ReplicaId(1);

#[derive(Default)]
struct Bench {
    mesh: Mesh,
    now_ms: u64,
    site_count: usize,
    /// Otherwise each site has a tag for its servers and one for its scanners.
    has_sites: bool,
}

fn read_cpu_time() -> Duration {
    rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime).try_into().unwrap()
}

fn measure<T>(label: &str, run: impl FnOnce() -> T) -> T {
    let started_at = read_cpu_time();
    let result = run();
    println!("  {label:<44} {:>9.2?}", read_cpu_time() - started_at);
    result
}

impl Bench {
    fn apply(&mut self, command: Command) {
        self.now_ms += 1;
        let stamp = Stamp { clock_id: 1, monotonic_ms: self.now_ms, unix_ms: 0 };
        let reply = self.mesh.apply(&Entry { stamp, command }, &mut ());
        assert!(!matches!(reply, Reply::Operated(Err(_))), "{reply:?}");
    }

    fn prepare(&self, action: Action) -> Command {
        let request = Request::new(self.now_ms.into(), "bench", action);
        Command::Operate(Box::new(self.mesh.prepare_request(request).unwrap()))
    }

    fn build_identity(&self, index: usize, site: usize) -> Identity {
        let role = if index.is_multiple_of(SITE_SIZE) { "server" } else { "scanner" };
        let mut tags = vec![format!("tag:{role}").into()];
        tags.extend((!self.has_sites).then(|| format!("tag:{role}-{site}").into()));
        let site = self.has_sites.then(|| format!("site-{site}").into());
        Identity { name: format!("node-{index}").into(), tags, user: None, site }
    }

    fn enroll_nodes(&mut self, indexes: std::ops::Range<usize>) {
        let hash = TokenHash::from_secret(&self.now_ms.to_le_bytes());
        let Identity { tags, user, site, .. } =
            self.build_identity(indexes.start, indexes.start / SITE_SIZE);
        let scope = TokenScope::Enroll {
            tags,
            user,
            site,
            remaining_uses: None,
            allows_other_names: false,
        };
        let token =
            Token { scope, expires_unix_ms: None, is_revoked: false, ephemeral_lease: None };
        self.apply(self.prepare(Action::CreateToken { hash, token }));
        let enrollments = indexes.map(|index| {
            let bytes = *blake3::hash(&index.to_le_bytes()).as_bytes();
            let keys = PublicKeys { wireguard: WireguardKey(bytes), identity: IdentityKey(bytes) };
            Enrollment::new(hash, format!("node-{index}").into(), keys)
        });
        self.apply(Command::Enroll(enrollments.collect()));
    }

    /// Every node reports, acknowledges the newest generation, and has a lease.
    fn acknowledge_all(&mut self) {
        let ack = Report::Ack { epoch: 0, generation: self.mesh.head().generation };
        for report in [Report::Return, Report::Online, ack, Report::RequestLease { request_id: 0 }]
        {
            let reports = self.mesh.iter_nodes().map(|node| (node.id(), report.clone())).collect();
            self.apply(Command::Reports { replica: REPLICA, sequence: 0, reports });
        }
    }

    /// Runs 12 s of entries, in which a pass over the peerings takes place.
    fn run_entries(&mut self, label: &str) {
        let times = Vec::from_iter((0..600).map(|_| {
            self.now_ms += 19;
            let started_at = read_cpu_time();
            self.apply(Command::Reports { replica: REPLICA, sequence: 0, reports: Vec::new() });
            read_cpu_time() - started_at
        }));
        let (sum, max) = (times.iter().sum::<Duration>(), times.iter().max().unwrap());
        println!("  {label:<44} {sum:>9.2?}, longest entry {max:.2?}");
    }

    fn render_policy(&self, ports: &[u16]) -> String {
        let (suffixes, same) = match self.has_sites {
            true => (vec![String::new()], r#", "same": "site""#),
            false => (Vec::from_iter((0..self.site_count).map(|site| format!("-{site}"))), ""),
        };
        let grants = String::from_iter(suffixes.iter().flat_map(|suffix| {
            ports.iter().map(move |port| {
                format!("{{\"src\": [\"tag:scanner{suffix}\"], \"dst\": [\"tag:server{suffix}\"], \"ip\": [\"tcp:{port}\"]{same}}},\n")
            })
        }));
        let tests = String::from_iter((1..=50).map(|index| {
            let suffix = &suffixes[index % suffixes.len()];
            format!(r#"{{"src": "tag:scanner{suffix}", "accept": ["tag:server{suffix}:443"]{same}}}, {{"src": "tag:scanner", "deny": ["tag:server:{index}"]}},"#)
        }));
        format!("{{\"grants\": [\n{grants}],\n\"tests\": [{tests}]}}")
    }

    fn measure_change(&mut self, label: &str, ports: &[u16], retags: Vec<Identity>) {
        let text = self.render_policy(ports);
        println!(" {label}");
        let identities = self.mesh.list_future_identities(&retags).unwrap();
        let (request, command) = measure("compile, test and prepare", || {
            let (request, _) = self.mesh.plan_policy(&text, retags).unwrap();
            (request.clone(), self.prepare(Action::ApplyPolicy(request)))
        });
        let diff = measure("diff of a dry run", || {
            let unchanged = Default::default();
            let [old, new] = [&unchanged, &identities].map(|it| self.mesh.list_subjects(it));
            diff_flows(
                (self.mesh.get_rules_in_force(), &old),
                (&request.policy.unwrap().rules, &new),
            )
        });
        assert!(!diff.is_incomplete);
        let counts =
            [diff.opened, diff.closed].map(|it| it.iter().map(|it| it.pair_count).sum::<u64>());
        println!("  pairs opened and closed: {counts:?}");
        measure("apply", || self.apply(command));
        self.run_entries("next 12 s, with no acknowledgement");
        self.acknowledge_all();
    }
}

fn main() {
    let site_count = std::env::args().find_map(|it| it.parse().ok()).unwrap_or(20_000);
    for has_sites in [false, true] {
        println!("{}", if has_sites { "same-site rules" } else { "a rule for each site" });
        let mut bench = Bench { site_count, has_sites, ..Bench::default() };
        bench.apply(bench.prepare(Action::Initialize { range: "10.0.0.0/11".parse().unwrap() }));
        for first in (0..site_count).map(|site| site * SITE_SIZE) {
            bench.enroll_nodes(first..first + 1);
            bench.enroll_nodes(first + 1..first + SITE_SIZE);
        }
        // The nodes are still offline, so their peerings need no credit.
        bench.measure_change("first policy", &[443], Vec::new());
        let servers = (0..site_count).map(|site| NodeId((site * SITE_SIZE) as u32));
        let peering_count: usize = servers.map(|id| bench.mesh.iter_peers(id).count()).sum();
        assert_eq!(peering_count, site_count * (SITE_SIZE - 1));
        bench.measure_change("add a port everywhere", &[443, 8443], Vec::new());
        bench.measure_change("remove it", &[443], Vec::new());
        bench.measure_change("move a scanner", &[443], vec![bench.build_identity(1, 1)]);
        let ends = [1, SITE_SIZE as u32].map(|id| bench.mesh.get_node(NodeId(id)).unwrap());
        measure("explain, with its parse", || {
            let policy = Policy::parse(&bench.mesh.get_current_policy().text).unwrap();
            policy.explain(ends[0].record.as_subject(), ends[1].record.as_subject(), TCP, 443)
        });
        measure("find the isolated sites", || {
            bench.mesh.iter_sites().filter(|site| site.get_state() == SiteState::Isolated).count()
        });
    }
}
