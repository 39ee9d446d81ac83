//! Times the preparation and the entry of small edits to a policy of 50,000 grants and 100 tests:
//! `cargo bench -p ceview-rollout --bench policy_edits -- [NODES]`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use ceview_model::{ChangeId, IdentityKey, WireguardKey};
use ceview_policy::{Policy, TestedNodes, TextPatch, compute_checksum};
use ceview_rollout::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SITE_COUNT: usize = 20_000;
const GRANT_COUNT: usize = 50_000;
const REPEAT_COUNT: usize = 21;

#[derive(Default)]
struct Bench {
    mesh: Mesh,
    entry_count: u64,
    node_count: usize,
}

fn measure<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let started_at = Instant::now();
    (run(), started_at.elapsed())
}

fn render_grant(index: usize, port: usize) -> String {
    let site = index % SITE_COUNT;
    format!(
        r#"{{"src": ["tag:handheld-{site}"], "dst": ["tag:server-{site}"], "ip": ["tcp:{port}"]}}"#
    )
}

fn render_policy() -> String {
    let grants =
        (0..GRANT_COUNT).map(|index| render_grant(index, 443 + index / SITE_COUNT) + ",\n");
    let tests = (0..100).map(|site| match site % 2 {
        0 => format!(r#"{{"src": "tag:handheld-{site}", "accept": ["tag:server-{site}:443"]}},"#),
        _ => format!(r#"{{"src": "tag:handheld", "deny": ["tag:server:{site}"]}},"#),
    });
    let [grants, tests] = [String::from_iter(grants), String::from_iter(tests)];
    format!("{{\"groups\": {{\"group:a\": []}},\n\"grants\": [\n{grants}],\n\"tests\": [{tests}]}}")
}

impl Bench {
    fn apply(&mut self, command: Command) {
        self.entry_count += 1;
        let stamp = Stamp { clock_id: 1, monotonic_ms: self.entry_count, unix_ms: 0 };
        let reply = self.mesh.apply(&Entry { stamp, command }, &mut ());
        assert!(!matches!(reply, Reply::Operated(Err(_))), "{reply:?}");
    }

    fn prepare(&self, action: Action) -> Command {
        let request = Request::new(self.entry_count.into(), "bench", action);
        Command::Operate(Box::new(self.mesh.prepare_request(request).unwrap()))
    }

    fn enroll_nodes(&mut self, role: &str, site: usize, count: usize) {
        let hash = TokenHash::from_secret(&self.entry_count.to_le_bytes());
        let tags = vec![format!("tag:{role}").into(), format!("tag:{role}-{site}").into()];
        let scope = TokenScope::Enroll {
            tags,
            user: None,
            remaining_uses: None,
            allows_other_names: false,
            site: None,
        };
        let token =
            Token { scope, expires_unix_ms: None, is_revoked: false, ephemeral_lease: None };
        self.apply(self.prepare(Action::CreateToken { hash, token }));
        let enrollments = (self.node_count..self.node_count + count).map(|index| {
            let bytes = *blake3::hash(&index.to_le_bytes()).as_bytes();
            let keys = PublicKeys { wireguard: WireguardKey(bytes), identity: IdentityKey(bytes) };
            Enrollment::new(hash, format!("node-{index}").into(), keys)
        });
        self.node_count += count;
        self.apply(Command::Enroll(enrollments.collect()));
    }

    fn read_policy(&self) -> (ChangeId, Arc<str>) {
        let (id, policy) = self.mesh.get_saved_policy();
        (id, policy.text.clone())
    }

    /// Returns the times from the request to the proposal, and of its entry.
    fn submit_edit(&mut self, (base_id, base): &(ChangeId, Arc<str>), text: &str) -> [Duration; 2] {
        let (base_crc32, patch) = (compute_checksum(base), TextPatch::compute(base, text));
        let edit = TextEdit { base_id: *base_id, base_crc32, patch };
        let (command, prepare_time) = measure(|| {
            let mesh = self.mesh.clone();
            let (request, _) =
                mesh.plan_policy(&mesh.merge_policy_edit(&edit).unwrap(), Vec::new()).unwrap();
            self.prepare(Action::ApplyPolicy(PolicyRequest { is_overlapping: true, ..request }))
        });
        [prepare_time, measure(|| self.apply(command)).1]
    }

    fn repeat(&mut self, label: &str, mut run: impl FnMut(&mut Self, usize) -> [Duration; 2]) {
        let times = Vec::from_iter((0..REPEAT_COUNT).map(|index| run(self, index)));
        let [prepare, apply] = [0, 1].map(|column| {
            let mut times = Vec::from_iter(times.iter().map(|row| row[column]));
            times.sort();
            format!("{:>8.1?} {:>8.1?}", times[REPEAT_COUNT / 2], times[REPEAT_COUNT - 1])
        });
        println!("{label:<34} prepare {prepare}   apply {apply}");
    }

    fn replace_text(&mut self, old: &str, new: &str) -> [Duration; 2] {
        let base = self.read_policy();
        self.submit_edit(&base, &base.1.replacen(old, new, 1))
    }
}

fn main() {
    let node_count = std::env::args().find_map(|it| it.parse().ok()).unwrap_or(500_000);
    let mut bench = Bench::default();
    bench.apply(bench.prepare(Action::Initialize { range: "10.0.0.0/11".parse().unwrap() }));
    for site in 0..SITE_COUNT {
        bench.enroll_nodes("server", site, 1);
        bench.enroll_nodes("handheld", site, node_count / SITE_COUNT - 1);
    }
    let text = render_policy();
    for _ in 0..3 {
        let (policy, parse_time) = measure(|| Policy::parse(&text).unwrap());
        let (_, test_time) = measure(|| {
            let subjects = Vec::from_iter(bench.mesh.iter_nodes().map(|it| it.record.as_subject()));
            policy.check_nodes(TestedNodes::new(&subjects, bench.mesh.get_range())).unwrap()
        });
        println!("without a cache: parse {parse_time:.1?}, tests {test_time:.1?}");
    }
    println!(
        "first policy: {:.1?}; median and worst:",
        bench.submit_edit(&bench.read_policy(), &text)
    );
    bench.repeat("append a grant", |bench, index| {
        bench.replace_text("],\n\"tests", &(render_grant(index, 8000) + ",\n],\n\"tests"))
    });
    bench.repeat("alter a grant", |bench, index| {
        bench.replace_text(&render_grant(index * 901, 444), &render_grant(index * 901, 9000))
    });
    bench.repeat("add a test of two sites", |bench, index| {
        let test =
            format!(r#""tests": [{{"src": "tag:server-{index}", "deny": ["tag:server-99:443"]}},"#);
        bench.replace_text("\"tests\": [", &test)
    });
    let base = bench.read_policy();
    bench.repeat("merge with up to 20 later changes", |bench, index| {
        let [old, new] = [444, 9001].map(|port| render_grant(1 + index * 901, port));
        bench.submit_edit(&base, &base.1.replacen(&old, &new, 1))
    });
    bench.repeat("first edit after an enrollment", |bench, index| {
        bench.enroll_nodes("handheld", index, 1);
        bench.replace_text(&render_grant(2 + index, 444), &render_grant(2 + index, 9002))
    });
    bench.repeat("add a group member", |bench, index| {
        bench.replace_text("\"group:a\": [", &format!("\"group:a\": [\"u{index}@example.com\","))
    });
}
