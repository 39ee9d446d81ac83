//! Sites through the command line, on real controllers and agents.

mod support;

use std::net::{SocketAddr, TcpStream};

use rustix::process::Signal;
use serde_json::{Value, json};
use support::{
    Agent, Cluster, allocate_address, exchange_echo, find_metric, send_signal, start_echo_server,
    wait_until,
};

const POLICY: &str = r#"{
  "grants": [{"src": ["tag:scanner"], "dst": ["tag:server"], "ip": ["tcp:7"], "same": "site"}],
  "tests": [
    {"src": "tag:scanner", "accept": ["tag:server:7"], "same": "site"},
    {"src": "tag:scanner", "deny": ["tag:server:7"], "different": "site"},
  ],
}"#;

/// A server in each of two sites, and a scanner in `north` that forwards a port to each.
struct Company {
    scanner: Agent,
    servers: [Agent; 2],
    forwards: [SocketAddr; 2],
    cluster: Cluster,
}

impl Company {
    fn start() -> Self {
        let (cluster, forwards) = (Cluster::start(1), [(); 2].map(|()| allocate_address()));
        let start_agent = |name: &str, tag, site, arguments: &[&str]| {
            let token = cluster.run_ok(&["token", "create", "--tag", tag, "--site", site]);
            let agent =
                cluster.spawn_agent(name, &[arguments, &["--token", token.trim()]].concat());
            wait_until(
                || run_list(&cluster, &format!("node list --state live --search {name}")).len(),
                |&it| it == 1,
            );
            agent
        };
        let expose = format!("tcp:7={}", start_echo_server());
        let servers = ["north", "south"]
            .map(|site| start_agent(site, "server", site, &["--expose", &expose]));
        let [north, south] =
            [format!("tcp:{}=north:7", forwards[0]), format!("tcp:{}=south:7", forwards[1])];
        let scanner =
            start_agent("scanner", "scanner", "north", &["--forward", &north, "--forward", &south]);
        cluster.apply_policy(POLICY, "complete");
        Self { scanner, servers, forwards, cluster }
    }

    fn connect(&self, index: usize) -> std::io::Result<TcpStream> {
        let stream = TcpStream::connect(self.forwards[index])?;
        exchange_echo(&stream).map(|()| stream)
    }
}

fn split_line(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

fn run_list(cluster: &Cluster, line: &str) -> Vec<Value> {
    cluster.run_json(&split_line(line)).as_array().unwrap().clone()
}

#[track_caller]
fn assert_refused(cluster: &Cluster, line: &str, expected: &str) {
    let output = cluster.run_command(&split_line(line));
    let text = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && text.contains(expected), "line={line:?}: {text}");
}

#[test]
fn a_move_ends_the_connections_to_one_site_and_allows_those_to_the_other() {
    let company = Company::start();
    let (cluster, stream) = (&company.cluster, company.connect(0).unwrap());
    assert!(company.connect(1).is_err());
    let preview = cluster.run_json(&split_line("node tag scanner --site south --dry-run"));
    assert!(
        preview.to_string().contains("tag:scanner -> tag:server tcp:7 (same site)"),
        "{preview}"
    );
    assert_refused(
        cluster,
        "node tag scanner --site east",
        "shares a site with a node of tag:server",
    );

    cluster.submit_change(&split_line("node tag scanner --site South"), "complete");
    assert!(exchange_echo(&stream).is_err());
    company.connect(1).unwrap();
    let explanation = cluster.run_command(&split_line("policy explain scanner north 7")).stdout;
    let explanation = String::from_utf8_lossy(&explanation);
    assert!(
        explanation.contains("scanner is in site south, and north is in site north"),
        "{explanation}"
    );

    let list_keys =
        || ["north", "south", "scanner"].map(|name| cluster.get_node(name)["public_keys"].take());
    let before = list_keys();
    cluster.submit_change(&split_line("key rotate --site south"), "complete");
    let is_rotated =
        Vec::from_iter(list_keys().into_iter().zip(before).map(|(new, old)| new != old));
    assert_eq!(is_rotated, [false, true, true]);

    let change = cluster.submit_change(&split_line("renumber 10.20.0.0/16 --staged"), "enforced");
    cluster.run_ok(&split_line(&format!("change advance {} --site north", change["id"])));
    let is_switched =
        |name| cluster.get_node(name)["addresses"][0].as_str().unwrap().starts_with("10.20.");
    wait_until(|| ["north", "south"].map(is_switched), |it| *it == [true, false]);
}

#[test]
fn a_site_works_through_restarts_without_a_controller() {
    let mut company = Company::start();
    company.cluster.run_ok(&split_line("settings set offline_start_sites=north"));
    // No packet has passed, so the peering is one that was made ahead of use.
    for agent in [&company.scanner, &company.servers[0]] {
        agent.wait_for_status(|status| {
            status["peers"][0].is_object()
                && status["persisted_generation"] == status["generation"]
                && status["can_start_offline"] == true
        });
    }
    send_signal(company.cluster.get_controller_pid(0), Signal::KILL);
    company.scanner.restart();
    company.scanner.wait_until_forwarding();
    company.connect(0).unwrap();
    company.servers.iter_mut().for_each(Agent::restart);
    company.servers[0].wait_until_forwarding();
    company.connect(0).unwrap();
    let status = company.servers[1].wait_for_status(|status| status["error"].is_string());
    assert_eq!(status["stop_reason"], "no_lease");
}

#[test]
fn site_list_shows_since_when_a_site_is_isolated_and_when_its_leases_end() {
    let company = Company::start();
    let cluster = &company.cluster;
    send_signal(company.servers[1].get_pid(), Signal::KILL);
    let sites = wait_until(|| run_list(cluster, "site list --state isolated"), |it| !it.is_empty());
    let node = cluster.get_node("south");
    let [site] = &sites[..] else { panic!("sites={sites:?}") };
    assert_eq!(
        [&site["name"], &site["node_count"], &site["live_count"]],
        [&json!("south"), &json!(1), &json!(0)]
    );
    for (field, node_field) in [
        ("offline_since_unix_ms", "offline_since_unix_ms"),
        ("last_lease_expires_unix_ms", "lease_expires_unix_ms"),
    ] {
        // The replicated clock can drift from the wall clock between the two reads.
        let difference_ms =
            site[field].as_u64().unwrap().abs_diff(node[node_field].as_u64().unwrap());
        assert!(difference_ms < 5000, "site={site} node={node}");
    }
    let text = cluster.scrape_metrics();
    let find = |name, site| find_metric(&text, &format!("site_{name}{{site=\"{site}\"}}"));
    let find_counts = |site| ["nodes", "live_nodes"].map(|name| find(name, site).unwrap());
    assert_eq!(["north", "south"].map(find_counts), [[2.0, 2.0], [1.0, 0.0]], "{text}");
    assert_eq!(find_metric(&text, "sites{state=\"isolated\"}"), Some(1.0));
    assert_eq!(find("offline_seconds", "north"), Some(0.0));
    assert_eq!(find("lease_remaining_seconds", "north"), None);
    assert!((80_000.0..90_000.0).contains(&find("lease_remaining_seconds", "south").unwrap()));
    wait_until(
        || find_metric(&cluster.scrape_metrics(), "site_offline_seconds{site=\"south\"}").unwrap(),
        |seconds| (0.001..120.0).contains(seconds),
    );

    cluster.run_ok(&split_line("node confirm-down --site south"));
    let text = cluster.run_ok(&["site", "list"]);
    let states = Vec::from_iter(text.lines().map(|line| line.split_whitespace().nth(1).unwrap()));
    assert_eq!(states, ["STATE", "connected", "stopped"], "{text}");
}

#[test]
fn the_metrics_label_500_sites_and_the_offline_ones_first() {
    let cluster = Cluster::start(1);
    let path = cluster.get_path("inventory.csv");
    let rows = (1..=600).map(|index| format!("n-{index},scanner,s{index:03}\n"));
    std::fs::write(&path, format!("name,tags,site\nzone,server,z\n{}", String::from_iter(rows)))
        .unwrap();
    cluster.run_ok(&["inventory", "import", path.to_str().unwrap()]);
    let spawn_agent = |name, tag, arguments: &[&str]| {
        cluster.spawn_agent(name, &[arguments, &["--token", &cluster.create_token(tag)]].concat())
    };
    let wait_for_sites = |state: &str, count: f64| {
        let series = format!("sites{{state=\"{state}\"}}");
        wait_until(|| cluster.scrape_metrics(), |text| find_metric(text, &series) == Some(count))
    };
    let mut server = spawn_agent("zone", "server", &[]);
    let mut scanners = spawn_agent("n", "scanner", &["--nodes", "502"]);
    let text = wait_for_sites("connected", 503.0);
    assert_eq!(text.matches("ceview_site_nodes{").count(), 500);
    assert!(!text.contains("site=\"z\""));
    wait_until(|| run_list(&cluster, "node list --state live").len(), |count| *count == 503);

    server.kill();
    let text = wait_for_sites("isolated", 1.0);
    assert_eq!(find_metric(&text, "site_live_nodes{site=\"z\"}"), Some(0.0));
    assert_eq!(find_metric(&text, "unlabeled_offline_sites"), Some(0.0));
    scanners.kill();
    let text = wait_for_sites("isolated", 503.0);
    assert_eq!(find_metric(&text, "unlabeled_offline_sites"), Some(3.0));
    assert_eq!(text.matches("{site=").count(), 5 * 500);
}

#[test]
fn sites_survive_an_export_and_bad_ones_are_refused() {
    let cluster = Cluster::start(1);
    let path = cluster.get_path("inventory.csv").display().to_string();
    std::fs::write(
        &path,
        "Name;Tags;Site\r\na;scanner;North\r\nb;server;site:south\r\nc;truck;\r\n",
    )
    .unwrap();
    cluster.run_ok(&["inventory", "import", &path]);
    cluster.run_ok(&split_line("node add d --tag server --site north"));
    let list_names = |site| {
        Vec::from_iter(
            run_list(&cluster, &format!("node list --site={site}"))
                .iter()
                .map(|it| it["name"].to_string()),
        )
    };
    assert_eq!([list_names("north").join(" "), list_names("").join(" ")], [r#""a" "d""#, r#""c""#]);
    cluster.apply_policy(POLICY, "complete");

    let export = cluster.run_ok(&["inventory", "export"]);
    let policy = cluster.get_path("policy.hujson").display().to_string();
    let apply = format!("policy apply {policy} --inventory {path}");
    std::fs::write(&path, export.replace(",north,", ",east,")).unwrap();
    cluster.submit_change(&split_line(&apply), "complete");
    assert_eq!(list_names("east").len(), 2);
    std::fs::write(&path, &export).unwrap();
    assert_refused(&cluster, &apply, "have changed since the inventory was exported: a, d");
    std::fs::write(&path, "name,tags\na,scanner x\n").unwrap();
    cluster.submit_change(&split_line(&apply), "complete");
    assert_eq!(cluster.get_node("a")["site"], "east");

    std::fs::write(&path, "name,tags,site\ne,x,North Dock\n").unwrap();
    assert_refused(&cluster, &format!("inventory import {path}"), r#"invalid site "north dock""#);
    assert_refused(&cluster, "token create --tag x --site a.b", r#"invalid site "a.b""#);
    assert_refused(&cluster, "settings set offline_start_sites=a.b", r#"invalid site "a.b""#);
    assert_refused(&cluster, "key rotate --site nowhere", "nowhere");
    std::fs::write(&policy, POLICY.replacen(r#""site""#, r#""north""#, 1)).unwrap();
    assert_refused(
        &cluster,
        &format!("policy apply {policy}"),
        r#"cannot compare "north": expected "site""#,
    );
    cluster.run_ok(&split_line("policy part create east --site East"));
    assert_eq!(run_list(&cluster, "policy part list")[1]["destinations"], json!(["site:east"]));
}
