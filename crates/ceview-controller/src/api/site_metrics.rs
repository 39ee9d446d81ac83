//! The metrics by site. Their number is bounded, however many sites there are.

use std::cmp::Reverse;

use ceview_api::SiteState;
use ceview_rollout::{Mesh, NodeState, Site};
use prometheus_client::registry::Registry;

use super::metrics::{add_gauge, add_gauges};
use super::paths::get_node_error;
use super::sites::get_state;

/// How many sites have series of their own, at most five each.
const MAX_LABELED_SITE_COUNT: usize = 500;
/// A site in an earlier state is labeled first.
const STATES: [SiteState; 4] =
    [SiteState::Isolated, SiteState::Stopped, SiteState::Connected, SiteState::Reserved];

struct SiteSummary<'a> {
    site: Site<'a>,
    /// An index into `STATES`.
    state_index: usize,
    enrolled_count: u32,
    live_count: u32,
    failing_count: u32,
}

fn summarize_site<'a>(mesh: &Mesh, site: Site<'a>) -> SiteSummary<'a> {
    let (mut enrolled_count, mut live_count, mut failing_count) = (0, 0, 0);
    for node in site.iter_nodes().filter(|node| node.is_member()) {
        enrolled_count += 1;
        live_count += u32::from(node.get_state(mesh.now()) == NodeState::Live);
        failing_count += u32::from(node.is_active() && get_node_error(mesh, node).is_some());
    }
    let state = get_state(site);
    let state_index = STATES.iter().position(|it| *it == state).expect("STATES has each state");
    SiteSummary { site, state_index, enrolled_count, live_count, failing_count }
}

pub fn add_site_metrics(registry: &mut Registry, mesh: &Mesh) {
    let mut summaries = Vec::from_iter(mesh.iter_sites().map(|site| summarize_site(mesh, site)));
    let counts = STATES.iter().enumerate().map(|(index, state)| {
        (state, summaries.iter().filter(|it| it.state_index == index).count() as f64)
    });
    add_gauges(registry, ("sites", "Sites by state"), "state", counts);

    // The sort is stable, so equal sites stay in name order and a scrape labels the same ones again.
    summaries.sort_by_key(|it| {
        let affected_count = it.enrolled_count - it.live_count + it.failing_count;
        (it.state_index, Reverse(affected_count), Reverse(it.enrolled_count))
    });
    let unlabeled = summaries.split_off(summaries.len().min(MAX_LABELED_SITE_COUNT));
    let is_offline = |it: &&SiteSummary| {
        matches!(STATES[it.state_index], SiteState::Isolated | SiteState::Stopped)
    };
    add_gauge(
        registry,
        "unlabeled_offline_sites",
        "Isolated or stopped sites that have no series of their own",
        unlabeled.iter().filter(is_offline).count() as u64,
    );

    let mut add = |name, help, get_value: &dyn Fn(&SiteSummary) -> Option<f64>| {
        let values = summaries.iter().filter_map(|it| Some((it.site.name, get_value(it)?)));
        add_gauges(registry, (name, help), "site", values);
    };
    let now_ms = mesh.to_unix_ms(mesh.now()) as f64;
    let to_seconds_from_now = |time| (mesh.to_unix_ms(time) as f64 - now_ms) / 1e3;
    add("site_nodes", "Enrolled nodes of the site", &|it| Some(it.enrolled_count.into()));
    add("site_live_nodes", "Live nodes of the site", &|it| Some(it.live_count.into()));
    add("site_failing_nodes", "Nodes of the site that report an error", &|it| {
        Some(it.failing_count.into())
    });
    add("site_offline_seconds", "Time since the site's last node went offline, or 0", &|it| {
        let time = is_offline(&it).then(|| it.site.find_offline_time()).flatten();
        Some(time.map_or(0.0, |time| to_seconds_from_now(time).abs()))
    });
    add("site_lease_remaining_seconds", "Time until an isolated site's first lease ends", &|it| {
        is_offline(&it).then(|| it.site.iter_lease_ends().min()).flatten().map(to_seconds_from_now)
    });
}
