//! Lists the sites.

use ceview_api::{Page, PageQuery, ReadQuery, Site, SiteFilter, SiteState};
use ceview_model::Subject;
use ceview_rollout::{self as rollout, Mesh, NodeState};
use utoipa_axum::routes;

use super::context::{JsonResult, Routes};
use super::extract::Query;
use super::paging::{Order, build_page};
use super::reader::Reader;

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(list_sites))
}

/// List sites in name order
#[utoipa::path(get, path = "/v1/sites", tag = "nodes", params(SiteFilter, PageQuery, ReadQuery),
    responses((status = OK, body = Page<Site>)))]
async fn list_sites(
    reader: Reader,
    Query(filter): Query<SiteFilter>,
    Query(paging): Query<PageQuery>,
) -> JsonResult<Page<Site>> {
    let search = filter.search.as_deref().map(ceview_policy::normalize_site);
    reader
        .scan_to_json(move |mesh| {
            let sites = mesh.iter_sites().filter(|&site| {
                search.as_ref().is_none_or(|text| site.name.contains(&**text))
                    && filter.state.is_none_or(|state| state == get_state(site))
            });
            let sites = sites.map(|site| (site.name.clone(), site));
            build_page(&paging, Order::Ascending, sites, |site| describe_site(mesh, site))
        })
        .await
}

pub fn get_state(site: rollout::Site<'_>) -> SiteState {
    match site.get_state() {
        rollout::SiteState::Connected => SiteState::Connected,
        rollout::SiteState::Isolated => SiteState::Isolated,
        rollout::SiteState::Stopped => SiteState::Stopped,
        rollout::SiteState::Reserved => SiteState::Reserved,
    }
}

fn describe_site(mesh: &Mesh, site: rollout::Site<'_>) -> Site {
    let to_unix_ms = |time: Option<_>| time.map(|time| mesh.to_unix_ms(time));
    Site {
        name: site.name.to_string(),
        state: get_state(site),
        node_count: site.iter_nodes().count() as u64,
        live_count: site.count_nodes(NodeState::Live) as u64,
        outdated_count: site.count_outdated_agents() as u64,
        offline_since_unix_ms: to_unix_ms(site.find_offline_time()),
        first_lease_expires_unix_ms: to_unix_ms(site.iter_lease_ends().min()),
        last_lease_expires_unix_ms: to_unix_ms(site.iter_lease_ends().max()),
        has_offline_start: mesh.settings().has_offline_start(site.name),
    }
}

/// Names a rule that would allow a denied flow between `ends` if they shared a site.
pub fn explain_denial(
    mesh: &Mesh,
    ends: [Subject<'_>; 2],
    protocol: u8,
    port: u16,
) -> Option<String> {
    let rule = mesh.get_rules_in_force().as_slice().iter().find(|rule| {
        rule.is_same_site
            && !ends[0].identity.shares_site(ends[1].identity)
            && rule.service.contains(protocol, port)
            && ceview_model::Rule { is_same_site: false, ..(*rule).clone() }
                .applies_to(ends[0], ends[1])
    })?;
    let [source, destination] = ends.map(|Subject { identity, .. }| match &identity.site {
        Some(site) => format!("{} is in site {site}", identity.name),
        None => format!("{} has no site", identity.name),
    });
    Some(format!("the rule {rule} does not apply: {source}, and {destination}"))
}
