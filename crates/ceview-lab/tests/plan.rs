//! Scenario files and their expansion.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::time::Duration;

use ceview_lab::plan::{Flow, count_hub_pairs, list_pairs};
use ceview_lab::scenario::Protocol;
use ceview_lab::{DetachedLab, Plan, PlanOptions, Scenario};

fn get_repository_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(relative_path)
}

fn expand_file(name: &str, options: PlanOptions) -> Plan {
    let scenario = Scenario::read(&get_repository_path("scenarios").join(name)).unwrap();
    Plan::expand(scenario, options).unwrap_or_else(|error| panic!("{name}: {error:#}"))
}

fn scale_by(scale: f64) -> PlanOptions {
    PlanOptions { scale, ..PlanOptions::default() }
}

#[test]
fn freight_has_the_defined_size() {
    let plan = expand_file("freight.toml", PlanOptions::default());
    let summary = plan.summarize();
    assert_eq!((summary.node_count, summary.site_count, summary.grant_count), (40_000, 200, 2000));
    let away = plan.fleet.select(&["away".into()]).unwrap();
    assert_eq!(away.len(), 2000);
    let is_live_echo = |flow: &&Flow| {
        let is_to_gateway = plan.get_group(flow.destination).name == "gateway";
        flow.interval == Duration::from_secs(1)
            && !is_to_gateway
            && away.binary_search(&flow.source).is_err()
    };
    let live_tunnels = list_pairs(plan.flows.iter().filter(is_live_echo));
    assert_eq!(live_tunnels.len(), 29_000 * 3 + 6800 * 2 + 2000 * 3);
    assert!(count_hub_pairs(&live_tunnels) >= 8000);
    assert_eq!(plan.flows.iter().filter(|flow| flow.protocol == Protocol::Tcp).count(), 200);
    let scanners = plan.fleet.select(&["scanner".into()]).unwrap();
    let count_scanners = |site| {
        scanners.iter().filter(|&&node| plan.fleet.get_node(node).site == Some(site)).count()
    };
    assert!(count_scanners(0) > 10 * count_scanners(199));
}

#[test]
fn expansion_depends_only_on_the_seed() {
    let expand =
        |seed| expand_file("freight.toml", PlanOptions { seed: Some(seed), ..scale_by(0.02) });
    let (first, same, other) = (expand(7), expand(7), expand(8));
    assert_eq!((&first.fleet, &first.flows), (&same.fleet, &same.flows));
    assert_eq!(first.compute_digest(), same.compute_digest());
    assert_ne!(first.flows, other.flows);
    assert_ne!(first.compute_digest(), other.compute_digest());
}

#[test]
fn every_freight_variant_expands_at_small_scales() {
    let entries = std::fs::read_dir(get_repository_path("scenarios")).unwrap();
    let names = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap());
    let names = Vec::from_iter(names.filter(|name| name.starts_with("freight")));
    assert!(names.len() >= 7);
    for (name, scale) in names.iter().flat_map(|name| [(name, 0.005), (name, 0.1)]) {
        // A packet budget needs one machine.
        let machine_count = match name.as_str() {
            name if name.starts_with("freight-control") => 1,
            "freight-500000-faults.toml" => 60,
            _ => 20,
        };
        let plan = expand_file(name, PlanOptions { machine_count, ..scale_by(scale) });
        assert!(plan.flows.iter().all(|flow| flow.source != flow.destination), "name={name}");
    }
}

#[test]
fn large_scenarios_have_their_defined_sizes() {
    let test_cases = [
        ("freight-500000.toml", (500_000, 0), 2500, 22_700),
        ("freight-control-500000.toml", (2000, 498_000), 2500, 22_700),
        ("freight-control-250000.toml", (2000, 248_000), 1250, 11_450),
        ("freight-control-100000.toml", (2000, 98_000), 500, 4700),
        ("freight-control-40000.toml", (2000, 38_000), 200, 2000),
        ("small-sites-300000.toml", (300_000, 0), 20_000, 50_000),
        ("small-sites-control-300000.toml", (2001, 297_999), 20_000, 50_000),
    ];
    let check_sizes = |(name, node_counts, site_count, grant_count)| {
        let plan = expand_file(name, PlanOptions::default());
        let summary = plan.summarize();
        assert_eq!((summary.node_count, summary.control_only_node_count), node_counts, "{name}");
        assert_eq!((summary.site_count, summary.grant_count), (site_count, grant_count), "{name}");
        assert_eq!(BTreeSet::from_iter(&plan.policy_tests).len(), 100, "{name}");
        let away_counts = plan.iter_fleets().map(|fleet| fleet.get_members("away").len());
        assert_eq!(away_counts.sum::<usize>(), plan.count_nodes() / 20, "{name}");
    };
    std::thread::scope(|scope| {
        for test_case in test_cases {
            scope.spawn(move || check_sizes(test_case));
        }
    });
}

#[test]
fn control_only_node_shares_a_connection_only_behind_a_proxy_of_its_own_site() {
    let plan = expand_file("small-sites-control-300000.toml", scale_by(0.1));
    let control_only = plan.control_only.as_ref().unwrap();
    let (fleet, mut nodes) = (&control_only.fleet, Vec::new());
    for group in control_only.processes.iter().flatten() {
        let first = fleet.get_node(group.nodes[0]);
        let is_served = first.site.is_some_and(|site| site < fleet.site_count.div_ceil(10));
        assert_eq!((group.has_proxy, first.tags == ["tag:proxy"]), (is_served, is_served));
        assert!(group.has_proxy || group.nodes.len() == 1);
        assert!(group.nodes.iter().all(|&node| fleet.get_node(node).site == first.site));
        nodes.extend(group.nodes.iter().copied());
    }
    nodes.sort_unstable();
    assert_eq!(nodes, Vec::from_iter(0..fleet.nodes.len() as u32));
    let first_server = fleet.get_node(fleet.get_members("server")[0]);
    assert!(first_server.tags.contains(&format!("tag:server-{}", plan.fleet.site_count)));
}

#[test]
fn extending_overrides_by_name_and_replaces_the_timeline() {
    let plan = expand_file("freight-cellular.toml", scale_by(0.01));
    let groups = Vec::from_iter(
        plan.scenario.groups.iter().map(|group| (group.name.as_str(), group.metered)),
    );
    assert_eq!(
        groups,
        [("central", false), ("server", false), ("gateway", true), ("scanner", false)]
    );
    assert!(plan.scenario.sets.contains_key("away") && plan.scenario.sets.contains_key("dead"));
    assert!(plan.scenario.faults.iter().all(|fault| fault.name != "outage"));
}

#[test]
fn demo_expands_to_the_exact_node_count() {
    let scenario = Scenario::read(&get_repository_path("scenarios/demo.toml")).unwrap();
    for node_count in (10..60).chain([199, 200, 1234]) {
        let plan =
            Plan::expand_to_size(scenario.clone(), PlanOptions::default(), node_count).unwrap();
        assert_eq!(plan.fleet.nodes.len(), node_count);
    }
}

#[test]
fn machines_get_separate_roles_when_there_are_enough() {
    let Plan { placement, fleet, .. } =
        expand_file("demo.toml", PlanOptions { machine_count: 7, ..scale_by(1.0) });
    assert_eq!([0, 1, 2].map(|controller| placement.locate_controller(controller)), [1, 2, 3]);
    let machines = BTreeSet::from_iter((0..200).map(|node| fleet.locations.get_machine(node)));
    assert_eq!(machines, [4, 5, 6].into());
}

#[test]
fn machines_get_equal_shares_with_whole_sites_and_spread_hubs() {
    let fleet =
        expand_file("freight.toml", PlanOptions { machine_count: 56, ..scale_by(1.0) }).fleet;
    let mut previous_site = 0;
    for machine in 6..56 {
        let nodes = fleet.locations.get_nodes(machine);
        assert_eq!(nodes.len(), 800);
        assert_eq!(nodes.iter().filter(|&&node| node < 200).count(), 4, "expected 4 central nodes");
        let sites = BTreeSet::from_iter(nodes.iter().filter_map(|&node| fleet.get_node(node).site));
        assert!((previous_site..=previous_site + 1).contains(sites.first().unwrap()));
        previous_site = *sites.last().unwrap();
    }
    assert_eq!(previous_site, 199);
}

#[test]
fn invalid_scenarios_name_the_cause() {
    let test_cases = [
        ("sed = 3", "unknown field `sed`"),
        ("version = 2", "version=2"),
        ("controllers = 0", "at least 1 controller"),
        ("timeout = '31d'", "over the limit of 30 days"),
        ("timeout = '500000000000y'", "exceeds a million years"),
        ("scale = 1e9", "over 1000000 nodes"),
        ("control_only.scale = 0", "scale=0 is not a positive number"),
        ("control_only.scale = 1\ncheck_impact = true", "control_only excludes"),
        ("controller_packets_per_second = 0", "nonzero"),
        ("regions = ['0ms', '31d']", "over the limit of 30 days"),
        ("policy_tests = 1", "policy_tests needs a rule"),
        ("sets.x = { from = 'b' }", "\"b\" is not a node"),
        ("sets.x = { from = 'a', count = 9 }", "only 4 nodes match"),
        ("sets = { x.from = 'y', y.from = 'x' }", "refers to itself"),
        ("rules = [{ name = 'r', src = 'tag:a-{site}', dst = '*', ip = '*' }]", "needs per_site"),
        ("rules = [{ name = 'r', src = '*', dst = '*', ip = 'udp:70000' }]", "no valid port range"),
        (
            "flows = [{ name = 'f', from = 'a-0', to = 'a-0', port = 1, interval = '1s' }]",
            "no pair",
        ),
        ("flows = [{ name = 'f', from = 'a', to = 'a', port = 1, interval = '0s' }]", "below 1ms"),
        ("changes = [{ name = 'c', action.policy.add = 'r' }]", "no rule is named \"r\""),
        (
            "rules = [{ name = 'r', filler = true, src = '*', dst = '*', ip = 'udp:1' }]
            changes = [{ name = 'c', action.policy.remove = 'r' }]",
            "no change can edit it",
        ),
        (
            "rules = [{ name = 'r', filler = true, src = '*', dst = '*', ip = 'udp:1-9' }]
            flows = [{ name = 'f', from = 'a', to = 'a', port = 5, interval = '1s' }]",
            "port=5, which a rule with filler = true covers",
        ),
        ("changes = [{ name = 'c', action.abort = 'c' }]", "no rule change, rotation or renumber"),
        (
            "changes = [{ name = 'c', at = 'c.drain', action.rotate_keys = {} }]",
            "no event \"drain\"",
        ),
        ("faults = [{ name = 'f', kind = 'kill' }]", "either controllers or nodes"),
        (
            "faults = [{ name = 'f', kind = 'kill', controllers = 3 }]",
            "controller=3 does not exist",
        ),
        ("faults = [{ name = 'f', kind = 'churn', nodes = 'a' }]", "mean_online"),
        ("rules = [{ name = 'r', src = '10.10.0.1', dst = '*', ip = '*' }]", "or a CIDR"),
        ("rules = [{ name = 'r', src = 'autogroup:tagged', dst = '*', ip = '*' }]", "or a CIDR"),
        ("faults = [{ name = 'f', kind = 'kill', nodes = [] }]", "selects no node"),
        ("faults = [{ name = 'f', kind = 'kill', controllers = [] }]", "names no controller"),
        ("faults = [{ name = 'f', kind = 'kill', nodes = 'a', disk = 'old' }]", "needs a restart"),
        ("faults = [{ name = 'f', kind = 'kill', nodes = 'a', disk_from = '1s' }]", "needs disk"),
        ("faults = [{ name = 'f', kind = 'isolate', nodes = 'a', links = 'peers' }]", "and links"),
        ("settings.proxy_tags = ['tag:a']", "set public or per_site"),
        ("faults = [{ name = 'f', kind = 'hostile_proxy', nodes = 'a' }]", "takes a behavior"),
        (
            "faults = [{ name = 'f', kind = 'hostile_proxy', behavior = 'delay', nodes = 'a' }]",
            "take a latency",
        ),
        (
            "faults = [{ name = 'f', kind = 'isolate', nodes = 'a', proxy_fraction = 0.5 }]",
            "proxy_fraction needs",
        ),
        (
            "changes = [{ name = 'c', applied_within = '1s', action.revoke = 'a' }]",
            "applied_within",
        ),
        ("expectations = [{ name = 'e', nodes = [], state = 'live' }]", "selects no node"),
        ("expectations = [{ name = 'e', unavailable = true, state = 'live' }]", "neither state"),
        ("expectations = [{ name = 'e', nodes = 'a', state = 'up' }]", "state=\"up\""),
    ];
    for (line, expected_error) in test_cases {
        let text = format!("groups = [{{ name = 'a', count = 4 }}]\nsites.count = 0\n{line}");
        let result =
            Scenario::parse(&text).and_then(|scenario| Plan::expand(scenario, scale_by(1.0)));
        let actual_error = format!("{:#}", result.expect_err(line));
        assert!(actual_error.contains(expected_error), "line={line}: {actual_error}");
    }
}

#[test]
fn lab_file_of_version_1_still_loads() {
    let lab =
        DetachedLab::load(&get_repository_path("crates/ceview-lab/tests/samples/lab-v1")).unwrap();
    assert_eq!(lab.controllers[0].command[1..3], ["controller", "run"]);
}
