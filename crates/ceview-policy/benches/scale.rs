//! Times the policy operations on 40,000 nodes: `cargo bench -p ceview-policy`.

use std::hint::black_box;
use std::time::Instant;

use ceview_model::{RuleSet, TCP};
use ceview_policy::{Inventory, Policy, diff_flows, read_inventory};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const FLEET_SIZE: usize = 40_000;
const SITE_COUNT: usize = 200;
const RUN_COUNT: usize = 5;

/// Formats an inventory whose first `moved_count` nodes are at the next site.
fn format_inventory(moved_count: usize) -> String {
    let rows = (0..FLEET_SIZE).map(|index| {
        // Squaring makes the sites uneven.
        let site = (index * 7919 % FLEET_SIZE).pow(2) / (FLEET_SIZE.pow(2) / SITE_COUNT);
        let site = (site + usize::from(index < moved_count)) % SITE_COUNT;
        let role = if index % 16 == 0 { "server" } else { "scanner" };
        format!("n{index},10.10.{}.{},{role} site{site}-{role}\n", index / 256, index % 256)
    });
    format!("name,address,tags\n{}", String::from_iter(rows))
}

fn format_policy(grants: impl Iterator<Item = [String; 3]>, tests: &str) -> String {
    let grants = grants.map(|[source, destination, ip]| {
        format!(
            "    {{\"src\": [\"{source}\"], \"dst\": [\"{destination}\"], \"ip\": [\"{ip}\"]}},\n"
        )
    });
    format!("{{\"grants\": [\n{}], \"tests\": [{tests}]}}", String::from_iter(grants))
}

/// Lists grants within a site, from a site to all servers, and from every node.
fn list_site_grants(count: usize, first_port: usize) -> impl Iterator<Item = [String; 3]> {
    (0..count).map(move |index| {
        let site = index * 37 % SITE_COUNT;
        let (source, destination) = match index / SITE_COUNT % 10 {
            0..8 => (format!("tag:site{site}-scanner"), format!("tag:site{site}-server")),
            8 => (format!("tag:site{site}-server"), "tag:server".into()),
            _ => ("*".into(), format!("tag:site{site}-server")),
        };
        [source, destination, format!("tcp:{}", first_port + index / SITE_COUNT * 2)]
    })
}

fn list_node_grants(count: usize) -> impl Iterator<Item = [String; 3]> {
    (0..count)
        .map(|index| [format!("n{index}"), format!("n{}", FLEET_SIZE - 1 - index), "tcp:22".into()])
}

fn report_duration<T>(name: &str, operation: impl Fn() -> T) {
    let mut durations = [(); RUN_COUNT].map(|()| {
        let start = Instant::now();
        black_box(operation());
        start.elapsed()
    });
    durations.sort();
    println!(
        "{name:<52} median {:>9.2?}  worst {:>9.2?}",
        durations[RUN_COUNT / 2],
        durations[RUN_COUNT - 1]
    );
}

fn measure_compilation(inventory: &Inventory) {
    let subjects = inventory.list_subjects();
    let compile = |text: &str| Policy::parse(text).unwrap().check(&subjects).unwrap();
    for count in [2_000, 20_000, 80_000] {
        let text = format_policy(list_site_grants(count, 1000), "");
        report_duration(&format!("compile {count} grants"), || compile(&text));
    }
    let text = format_policy(list_site_grants(2_000, 1000).chain(list_node_grants(100)), "");
    report_duration("compile 2000 grants and 100 with node names", || compile(&text));
    for test_count in [2, SITE_COUNT] {
        let tests = String::from_iter((0..test_count).map(|site| {
            let (source, destination) = (format!("tag:site{site}-scanner"), format!("tag:site{site}-server"));
            format!(r#"{{"src": "{source}", "accept": ["{destination}:1000"], "deny": ["tag:server:22"]}},"#)
        }));
        let text = format_policy(list_site_grants(2_000, 1000), &tests);
        report_duration(&format!("compile 2000 grants and run {test_count} tests"), || {
            compile(&text)
        });
    }
    let text = format_policy(list_site_grants(20_000, 1000), "");
    report_duration("rewrite 20000 grants", || {
        Policy::parse(&text).unwrap().rewrite_networks(Ok).unwrap()
    });
    let policy = Policy::parse(&text).unwrap();
    report_duration("explain in 20000 grants", || {
        policy.explain(subjects[1], subjects[0], TCP, 22)
    });
}

fn compile_rules(grants: impl Iterator<Item = [String; 3]>) -> RuleSet {
    Policy::parse(&format_policy(grants, "")).unwrap().into_rules()
}

fn measure_diffs(inventory: &Inventory) {
    let sites = compile_rules(list_site_grants(20_000, 1000));
    let nodes = compile_rules(list_node_grants(20_000));
    let allow_all = |ip: &str| compile_rules([["*", "*", ip].map(String::from)].into_iter());
    let test_cases = [
        ("remove 1 of 20000 rules", &sites, &compile_rules(list_site_grants(19_999, 1000)), 0),
        ("replace all 20000 rules", &sites, &compile_rules(list_site_grants(20_000, 1001)), 0),
        ("allow-all to 20000 site rules", &allow_all("*"), &sites, 0),
        ("allow-all on one port to 20000 node rules", &allow_all("tcp:22"), &nodes, 0),
        ("20000 site rules to 20000 node rules", &sites, &nodes, 0),
        ("retag 1 node under 20000 rules", &sites, &sites, 1),
        ("retag 20000 nodes under 20000 rules", &sites, &sites, 20_000),
    ];
    let subjects = inventory.list_subjects();
    for (name, old_rules, new_rules, moved_count) in test_cases {
        let retagged = read_inventory(&format_inventory(moved_count)).unwrap();
        let new_subjects = retagged.list_subjects();
        report_duration(&format!("diff: {name}"), || {
            diff_flows((old_rules, &subjects), (new_rules, &new_subjects))
        });
    }
}

fn main() {
    let csv = format_inventory(0);
    report_duration("read an inventory", || read_inventory(&csv).unwrap());
    let inventory = read_inventory(&csv).unwrap();
    measure_compilation(&inventory);
    measure_diffs(&inventory);
}
