//! Applies generated policies up to and beyond the documented limits to 40,000 nodes:
//! `cargo bench -p ceview-rollout --bench policy_limits -- [NAME]`.
//!
//! Fails if an entry takes over 1 s of `apply`, or the process over 1 GB. A twentieth of the nodes
//! is offline, so their deltas stay in the state, and the others acknowledge a second late.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use ceview_model::control::PeerTarget;
use ceview_model::encoding::Encoding;
use ceview_model::{ChangeId, Identity, IdentityKey, NodeId, WireguardKey};
use ceview_rollout::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const NODE_COUNT: u32 = 40_000;
const MAX_APPLY_TIME: Duration = Duration::from_secs(1);
const MAX_MEMORY_MB: u64 = 1000;

static HAS_EXCEEDED_LIMIT: AtomicBool = AtomicBool::new(false);

#[derive(Clone, Default)]
struct Bench {
    mesh: Mesh,
    now_ms: u64,
    longest_apply: Duration,
}

impl Bench {
    /// Even nodes belong to one user each, and odd ones have a site tag and a tag of their own.
    fn new() -> Self {
        let mut bench = Self::default();
        bench.submit(Action::Initialize { range: "10.0.0.0/12".parse().unwrap() }).unwrap();
        let mut enrollments = Vec::new();
        for index in 0..NODE_COUNT {
            let Identity { name, tags, user, .. } = make_identity(index, 0);
            let bytes = *blake3::hash(name.as_bytes()).as_bytes();
            let hash = TokenHash::from_secret(&bytes);
            let scope = TokenScope::Enroll {
                tags,
                user,
                remaining_uses: None,
                allows_other_names: false,
                site: None,
            };
            let token =
                Token { scope, expires_unix_ms: None, is_revoked: false, ephemeral_lease: None };
            bench.submit(Action::CreateToken { hash, token }).unwrap();
            let keys = PublicKeys { wireguard: WireguardKey(bytes), identity: IdentityKey(bytes) };
            enrollments.push(Enrollment::new(hash, name, keys));
        }
        bench.apply(Command::Enroll(enrollments));
        bench.report(|_| Some(Report::Online));
        bench.report(|_| Some(Report::RequestLease { request_id: 0 }));
        bench.submit_text(&format_policy("", [format_grant("*", "*", "*")])).unwrap();
        for hub_count in [5, 199, 1999] {
            let get_hub = |index| PeerTarget::Name(format_name(index % hub_count).into());
            bench.report(|index| Some(Report::RequestPeering(get_hub(index))));
        }
        bench.report(|index| (index % 20 == 7).then_some(Report::Offline));
        bench.settle();
        bench
    }

    fn apply(&mut self, command: Command) -> Reply {
        self.now_ms += 1;
        let stamp = Stamp { clock_id: 1, monotonic_ms: self.now_ms, unix_ms: 0 };
        let (entry, started_at) = (Entry { stamp, command }, Instant::now());
        let reply = self.mesh.apply(&entry, &mut ());
        self.longest_apply = self.longest_apply.max(started_at.elapsed());
        reply
    }

    fn prepare(&self, action: Action) -> Result<Request, Refusal> {
        self.mesh.prepare_request(Request::new(self.now_ms.into(), "bench", action))
    }

    fn propose(&mut self, request: Request) -> Result<Option<ChangeId>, Refusal> {
        let Reply::Operated(outcome) = self.apply(Command::Operate(Box::new(request))) else {
            unreachable!()
        };
        outcome
    }

    fn submit(&mut self, action: Action) -> Result<Option<ChangeId>, Refusal> {
        self.propose(self.prepare(action)?)
    }

    fn compile(&self, text: &str) -> Result<Action, Refusal> {
        let policy = Some(self.mesh.compile_policy(text, &[])?);
        Ok(Action::ApplyPolicy(PolicyRequest {
            policy,
            is_overlapping: true,
            ..Default::default()
        }))
    }

    fn submit_text(&mut self, text: &str) -> Result<Option<ChangeId>, Refusal> {
        self.submit(self.compile(text)?)
    }

    fn roll_back(&mut self, id: ChangeId) -> Result<Option<ChangeId>, Refusal> {
        let request = PolicyRequest { is_overlapping: true, ..self.mesh.plan_rollback(id)?.0 };
        self.submit(Action::ApplyPolicy(request))
    }

    fn renumber(&mut self) -> Result<Option<ChangeId>, Refusal> {
        let (range, explicit_addresses) = ("100.64.0.0/10".parse().unwrap(), Default::default());
        self.submit(Action::Renumber(RenumberRequest {
            range,
            explicit_addresses,
            is_retire_manual: false,
            is_staged: false,
            deadline: None,
        }))
    }

    fn report(&mut self, make_report: impl Fn(u32) -> Option<Report>) {
        let reports =
            (0..NODE_COUNT).filter_map(|it| Some((NodeId(it), make_report(it)?))).collect();
        self.apply(Command::Reports { replica: ReplicaId(1), sequence: 0, reports });
    }

    /// Runs the entries that follow a change: the search for open flows, peerings and acks.
    fn settle(&mut self) {
        for _ in 0..2 {
            for _ in 0..10 {
                self.now_ms += 100;
                self.report(|_| None);
            }
            let generation = self.mesh.head().generation;
            self.report(|index| (index % 20 != 7).then_some(Report::Ack { epoch: 0, generation }));
        }
    }

    /// Runs `step` and the entries that follow it, and prints one row. Returns whether it was saved.
    fn measure_step<T>(
        &mut self,
        label: &str,
        step: impl FnOnce(&mut Self) -> Result<T, Refusal>,
    ) -> bool {
        self.longest_apply = Duration::ZERO;
        let started_at = Instant::now();
        let (result, elapsed) = (step(self), started_at.elapsed());
        self.settle();
        let (state_mb, memory_mb) = (self.mesh.encode().len() / 1_000_000, read_peak_memory_mb());
        let refusal = result.as_ref().err().map_or("", |it| &it.message);
        println!(
            "  {label:<12} request {:>5} ms  longest apply {:>4} ms  state {state_mb:>3} MB  peak {memory_mb:>4} MB  {refusal:.100}",
            elapsed.as_millis(),
            self.longest_apply.as_millis(),
        );
        HAS_EXCEEDED_LIMIT.fetch_or(
            self.longest_apply > MAX_APPLY_TIME || memory_mb > MAX_MEMORY_MB,
            Ordering::Relaxed,
        );
        result.is_ok()
    }

    /// Does the work of a dry run: compiles, compares flows, and applies the change to a copy.
    fn preview_text(&self, text: &str) -> Result<(), Refusal> {
        let mut copy = self.clone();
        copy.submit_text(text)?;
        let identities = Default::default();
        let subjects = self.mesh.list_subjects(&identities);
        let [old, new] =
            [self, &copy].map(|it| (&*it.mesh.get_saved_policy().1.rules, &subjects[..]));
        match ceview_policy::diff_flows(old, new).is_incomplete {
            true => Err(Refusal::invalid("(the list of flows is marked incomplete)")),
            false => Ok(()),
        }
    }
}

fn read_peak_memory_mb() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
    line.trim_end_matches("kB").trim().parse::<u64>().unwrap() * 1024 / 1_000_000
}

fn format_name(index: u32) -> String {
    format!("node-{index}")
}

fn format_user(index: u32) -> String {
    format!("user{index}@example.com")
}

fn format_address(index: u32) -> String {
    std::net::Ipv4Addr::from_bits((10 << 24) + 1 + index).to_string()
}

fn format_tag(index: u32) -> String {
    format!("tag:unit-{index}")
}

fn make_identity(index: u32, site_offset: u32) -> Identity {
    let site = format!("tag:site-{}", (index / 200 + site_offset) % 200);
    let tags = [site, format_tag(index)].into_iter().filter(|_| index % 2 == 1).map(Into::into);
    let user = index.is_multiple_of(2).then(|| format_user(index).into());
    Identity { name: format_name(index).into(), tags: tags.collect(), user, site: None }
}

fn join_items(count: u32, format_item: impl Fn(u32) -> String) -> String {
    Vec::from_iter((0..count).map(format_item)).join("\", \"")
}

fn format_grant(sources: &str, destinations: &str, services: &str) -> String {
    format!(
        "{{\"src\": [\"{sources}\"], \"dst\": [\"{destinations}\"], \"ip\": [\"{services}\"]}},\n"
    )
}

fn format_policy(sections: &str, grants: impl IntoIterator<Item = String>) -> String {
    format!("{{{sections}\n\"grants\": [\n{}]}}", String::from_iter(grants))
}

fn list_site_grants(count: u32) -> impl Iterator<Item = String> {
    (0..count).map(|index| {
        format_grant(
            &format!("tag:site-{}", index % 200),
            &format_tag(index % 200 * 200 + 1),
            &format!("tcp:{}", index % 60_000),
        )
    })
}

fn list_policies() -> Vec<(String, Box<dyn Fn() -> String>)> {
    let mut policies: Vec<(_, Box<dyn Fn() -> String>)> = Vec::new();
    let kinds = [
        ("users", format_user as fn(u32) -> String),
        ("names", format_name),
        ("addresses", format_address),
        ("tags", format_tag),
    ];
    for (kind, format_item) in kinds {
        for (count, destination) in [
            (1200, "*"),
            (40_000, "*"),
            (2400, "autogroup:tagged"),
            (4000, "tag:site-1"),
            (40_000, "tag:site-1"),
        ] {
            let generate = move || {
                format_policy("", [format_grant(&join_items(count, format_item), destination, "*")])
            };
            policies.push((format!("{count} {kind} to {destination}"), Box::new(generate)));
        }
        let list = move || join_items(500, format_item);
        policies.push((
            format!("500 {kind} to 500"),
            Box::new(move || format_policy("", [format_grant(&list(), &list(), "tcp:1")])),
        ));
        let to_pair = move |index| {
            format_grant(&format_item(index), &format_item(index % 1999), "tcp:1,3,5,7,9,11")
        };
        let ports =
            || format_grant("*", "*", &join_items(2000, |port| format!("udp:{}", 2 * port)));
        let generate = move || format_policy("", (0..NODE_COUNT).map(to_pair).chain([ports()]));
        policies
            .push((format!("40000 pairs of {kind}, and 2000 ports for all"), Box::new(generate)));
    }
    let generate_groups = || {
        let format_group = |group: u32| {
            format!(
                "\"group:g{group}\": [\"{}\"],",
                join_items(400, |it| format_user(group * 200 + it))
            )
        };
        let grants = (0..200).map(|group| {
            format_grant(&format!("group:g{group}"), &format!("tag:site-{group}"), "*")
        });
        let tests = (0..200).map(|group| {
            format!("{{\"src\": \"group:g{group}\", \"accept\": [\"tag:site-{group}:1\"]}},")
        });
        let (groups, tests) =
            (String::from_iter((0..200).map(format_group)), String::from_iter(tests));
        format_policy(&format!("\"groups\": {{{groups}}}, \"tests\": [{tests}],"), grants)
    };
    policies.push(("200 groups of 400 users, with tests".into(), Box::new(generate_groups)));
    policies.push((
        "99000 site grants".into(),
        Box::new(|| format_policy("", list_site_grants(99_000))),
    ));
    let generate_tags = || {
        format_policy("", [format_grant(&join_items(100_000, format_tag), "tag:site-1", "tcp:1")])
    };
    policies.push(("100000 tags".into(), Box::new(generate_tags)));
    let generate_hosts = || {
        let hosts = (0..200_000).map(|index| format!("\"h{index}\":\"0.0.0.1-255.255.255.254\","));
        format_policy(&format!("\"hosts\": {{{}}},", String::from_iter(hosts)), [])
    };
    policies.push(("200000 ranges in hosts".into(), Box::new(generate_hosts)));
    policies
}

fn measure_policy(mut bench: Bench, text: &str) {
    let previous_id = bench.mesh.get_saved_policy().0;
    bench.measure_step("dry run", |bench| bench.preview_text(text));
    if !bench.measure_step("apply", |bench| bench.submit_text(text)) {
        return;
    }
    let id = bench.mesh.get_saved_policy().0;
    bench.measure_step("peerings", |bench| {
        while bench.mesh.is_reconciling_peerings() {
            bench.settle();
        }
        Ok(())
    });
    let retags = (0..NODE_COUNT).map(|index| make_identity(index, 1)).collect();
    let retag =
        Action::ApplyPolicy(PolicyRequest { retags, is_overlapping: true, ..Default::default() });
    bench.measure_step("retag all", |bench| bench.submit(retag));
    bench.measure_step("renumber", Bench::renumber);
    bench.measure_step("roll back", |bench| bench.roll_back(previous_id));
    bench.measure_step("and forward", |bench| bench.roll_back(id));
}

fn measure_queue(mut bench: Bench, selector: &str) {
    let settings = Settings { is_overlapping: false, ..bench.mesh.settings().clone() };
    bench.submit(Action::SetSettings(settings)).unwrap();
    bench.measure_step("queue 200", |bench| {
        (0..=200).try_for_each(|port| {
            let grants = list_site_grants(20_000).chain([format_grant(
                selector,
                "*",
                &format!("udp:{port}"),
            )]);
            let policy = Some(bench.mesh.compile_policy(&format_policy("", grants), &[])?);
            bench
                .submit(Action::ApplyPolicy(PolicyRequest { policy, ..Default::default() }))
                .map(drop)
        })
    });
    assert_eq!(
        bench.mesh.iter_open_changes().filter(|it| it.state == ChangeState::Queued).count(),
        200
    );
    bench.measure_step("renumber", Bench::renumber);
    bench.measure_step("release all", |bench| bench.submit_text("{}"));
}

/// Makes 90 days of one-line changes to a 2,000-grant policy, and rolls back to the first.
fn measure_history() {
    const CHANGE_COUNT: u32 = 18_000;
    let mut bench = Bench::default();
    let mut grants = Vec::from_iter(list_site_grants(2000));
    let first_text = format_policy("", grants.clone());
    let first_id = bench.submit_text(&first_text).unwrap().unwrap();
    let (initial_bytes, initial_mb) = (bench.mesh.encode().len(), read_peak_memory_mb());
    let (mut elapsed, mut entry_bytes) = (Duration::ZERO, 0);
    for index in 0..CHANGE_COUNT {
        grants[index as usize * 997 % 2000] =
            format_grant("tag:site-1", &format_tag(index), "tcp:443");
        let text = format_policy("", grants.clone());
        let started_at = Instant::now();
        let request = bench.prepare(bench.compile(&text).unwrap()).unwrap();
        let request = Request {
            message: Some(format!("open port 443 for ticket {index}").into()),
            ..request
        };
        entry_bytes = entry_bytes.max(Encoding::V2.encode(&request).len());
        bench.propose(request).unwrap();
        elapsed += started_at.elapsed();
    }
    let added_memory_mb = read_peak_memory_mb() - initial_mb;
    let added_mb = (bench.mesh.encode().len() - initial_bytes) / 1_000_000;
    println!(
        "  each took {:.2?} and at most {entry_bytes} bytes; they added {added_mb} MB of state and {added_memory_mb} MB of memory",
        elapsed / CHANGE_COUNT
    );
    bench.measure_step("roll back", |bench| bench.roll_back(first_id));
    assert!(added_mb < 50 && *bench.mesh.get_current_policy().text == first_text);
}

/// Toggles one grant of one of 200 sites, with all sites in `main` or each in a part. `main` has a test
/// of the toggled port if `has_tests` is set.
fn measure_site_changes(mut bench: Bench, has_parts: bool, has_tests: bool) {
    const SITE_COUNT: u32 = 200;
    const CHANGE_COUNT: u32 = 100;
    let list_grants = |site: u32, count: u32| {
        let tag = format!("tag:site-{site}");
        (0..count).map(move |index| format_grant(&tag, &tag, &format!("tcp:{}", 1000 + 2 * index)))
    };
    let tests = r#""tests": [{"src": "tag:site-1", "deny": ["tag:site-2:1050"]}],"#;
    let tests = if has_tests { tests } else { "" };
    let get_part = |site: u32| PartName::parse(&format!("site-{site}")).unwrap();
    let build_text = |site: u32, count: u32| match has_parts {
        true => (get_part(site), format_policy("", list_grants(site, count))),
        false => {
            let grants =
                (0..SITE_COUNT).flat_map(|it| list_grants(it, if it == site { count } else { 25 }));
            (PartName::MAIN, format_policy(tests, grants))
        }
    };
    let prepare = |bench: &Bench, (part, text): &(PartName, String)| {
        let mesh = bench.mesh.select_part(part).unwrap();
        let action = Action::ApplyPolicy(mesh.plan_policy(text, Vec::new()).unwrap().0);
        mesh.prepare_request(Request::new(bench.now_ms.into(), "bench", action)).unwrap()
    };
    bench.submit_text(&format_policy(tests, [])).unwrap();
    bench
        .submit(Action::SetSettings(Settings {
            is_overlapping: true,
            ..bench.mesh.settings().clone()
        }))
        .unwrap();
    for site in 0..if has_parts { SITE_COUNT } else { 1 } {
        if has_parts {
            let destinations =
                bench.mesh.parse_destinations(&[format!("tag:site-{site}")]).unwrap();
            bench.submit(Action::CreatePart { name: get_part(site), destinations }).unwrap();
        }
        bench.propose(prepare(&bench, &build_text(site, 25))).unwrap();
    }
    bench.settle();
    let mut times = [Vec::new(), Vec::new()];
    for index in 0..CHANGE_COUNT {
        let (text, started_at) = (build_text(index / 2, 26 - index % 2), Instant::now());
        let request = prepare(&bench, &text);
        let prepared_at = Instant::now();
        bench.propose(request).unwrap();
        times[1].push(prepared_at.elapsed());
        times[0].push(prepared_at - started_at);
        bench.settle();
    }
    let [prepare, apply] = times.map(format_times);
    println!(
        "  has_parts={has_parts:<5} has_tests={has_tests:<5}  prepare: {prepare}  apply: {apply}"
    );
    if has_parts && !has_tests {
        measure_advances(bench.clone(), "tag:site-0");
        measure_advances(bench, "*");
    }
}

fn format_times(mut times: Vec<Duration>) -> String {
    times.sort();
    format!("median {:>8.2?}, p90 {:>8.2?}", times[times.len() / 2], times[times.len() * 9 / 10])
}

/// Stages a port from `source` to the 20,000 tagged nodes in `main`, and advances half of the sites.
fn measure_advances(mut bench: Bench, source: &str) {
    let format_text =
        |service| format_policy("", [format_grant(source, "autogroup:tagged", service)]);
    bench.submit_text(&format_text("tcp:80")).unwrap();
    bench.settle();
    let staging = Staging { is_staged: true, revert_after: None };
    let request = bench.mesh.plan_policy(&format_text("tcp:443"), Vec::new()).unwrap().0;
    let mut measure_action = |action| {
        let (request, started_at) = (bench.prepare(action).unwrap(), Instant::now());
        let (id, elapsed) = (bench.propose(request).unwrap().unwrap(), started_at.elapsed());
        bench.settle();
        (id, elapsed)
    };
    let (id, start) = measure_action(Action::ApplyPolicy(PolicyRequest { staging, ..request }));
    let selections = (0..100).map(|site| NodeSelection::Tag(format!("tag:site-{site}").into()));
    let advances = selections.map(|selection| measure_action(Action::Advance { id, selection }).1);
    let advances = format_times(advances.collect());
    let end = measure_action(Action::Advance { id, selection: NodeSelection::All }).1;
    println!(
        "  staged from {source:<10}  start {start:>8.2?}  advance: {advances}  end {end:>8.2?}"
    );
}

fn main() {
    let filter =
        std::env::args().skip(1).find(|argument| !argument.starts_with('-')).unwrap_or_default();
    let is_selected = |name: &str| name.contains(&filter).then(|| println!("{name}")).is_some();
    if is_selected("18000 one-line changes") {
        measure_history();
    }
    let bench = Bench::new();
    for (_, generate) in list_policies().iter().filter(|(name, _)| is_selected(name)) {
        measure_policy(bench.clone(), &generate());
    }
    if is_selected("a change for one of 200 sites") {
        for (has_parts, has_tests) in [(false, false), (true, false), (false, true), (true, true)] {
            measure_site_changes(bench.clone(), has_parts, has_tests);
        }
    }
    for selector in ["node-1", "10.0.0.1"] {
        if is_selected(&format!("queued policies of 20000 grants that name {selector}")) {
            measure_queue(bench.clone(), selector);
        }
    }
    assert!(!HAS_EXCEEDED_LIMIT.load(Ordering::Relaxed), "a step exceeded a limit");
}
