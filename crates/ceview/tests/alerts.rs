//! The example alerts use only metrics that a controller exports.

mod support;

use support::{Cluster, wait_until};

const ALERTS: &str = include_str!("../../../packaging/prometheus/alerts.yml");

/// Returns the name of the metric at the start of `selector`, and each label value that it names.
fn parse_selector(selector: &str) -> (&str, Vec<String>) {
    let name_length = selector.find(|c: char| c != '_' && !c.is_ascii_lowercase());
    let (name, rest) = selector.split_at(name_length.unwrap_or(selector.len()));
    let matchers = rest.strip_prefix('{').map_or("", |rest| rest.split_once('}').unwrap().0);
    let labels = matchers.split_terminator(',').flat_map(|matcher| {
        let (label, values) = matcher.split_once('=').unwrap();
        values.trim_matches(['~', '"']).split('|').map(move |value| format!("{label}={value:?}"))
    });
    (name, labels.collect())
}

#[test]
fn alerts_select_exported_series() {
    // Some series exist only for an isolated site.
    let cluster = Cluster::start(1);
    cluster.run_ok(&["node", "add", "dock", "--tag", "dock", "--site", "north"]);
    cluster.start_agent("dock", &[]).kill();
    wait_until(|| cluster.run_ok(&["site", "list"]), |text| text.contains("isolated"));
    let metrics = cluster.scrape_metrics();

    let selectors =
        ALERTS.match_indices("ceview_").map(|(index, _)| parse_selector(&ALERTS[index..]));
    let selectors: Vec<_> = selectors.collect();
    assert!(selectors.iter().any(|(_, labels)| !labels.is_empty()));
    for (name, labels) in selectors {
        let is_series = |line: &&str| line.split(['{', ' ']).next() == Some(name);
        let series: String = metrics.lines().filter(is_series).collect();
        assert!(!series.is_empty(), "no metric is named {name}");
        for label in labels {
            assert!(series.contains(&label), "{name} has no series with {label}");
        }
    }
}
