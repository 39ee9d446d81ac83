//! When each entry of the policy last allowed a flow.

use axum::extract::State;
use ceview_api::{PolicyUsage, ReadQuery, RuleUsage};
use ceview_model::{Rule, UsageQuery};
use ceview_rollout::{Mesh, Refusal};
use foldhash::HashMap;
use roaring::RoaringBitmap;
use utoipa_axum::routes;

use super::context::{Api, JsonResult, Routes};
use super::impact::{list_names, to_unix_ms};
use super::policy_queries::parse_saved_policy;
use super::reader::Reader;
use super::survey::{Scope, Survey};

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_policy_usage))
}

/// Ask the nodes when each grant and acl of the policy in force was last used
#[utoipa::path(get, path = "/v1/policy/usage", tag = "policy", params(ReadQuery), responses((status = OK, body = PolicyUsage)))]
async fn get_policy_usage(State(api): State<Api>, reader: Reader) -> JsonResult<PolicyUsage> {
    let (mesh, rules) = (&reader.mesh, reader.mesh.get_current_policy().rules.as_slice());
    let scope = tokio::task::block_in_place(|| {
        Scope::new(mesh, rules, RoaringBitmap::new(), UsageQuery::MAX_AGE)
    });
    let survey = Survey::run(mesh, &scope, |request| api.replica.collect_usage(request)).await;
    reader.scan_to_json(move |mesh| build_usage(mesh, &scope, &survey)).await
}

fn build_usage(mesh: &Mesh, scope: &Scope, survey: &Survey) -> Result<PolicyUsage, Refusal> {
    let policy = parse_saved_policy(&mesh.get_current_policy().text)?;
    let (mut rules, mut indexes_by_rule) = (Vec::new(), HashMap::<Rule, Vec<usize>>::default());
    let get_coverage = survey.build_coverage_lookup(scope);
    for (index, entry) in policy.list_entries().into_iter().enumerate() {
        let coverage = entry.rules.iter().map(&get_coverage).fold(UsageQuery::MAX_AGE, Ord::min);
        entry
            .rules
            .into_iter()
            .for_each(|rule| indexes_by_rule.entry(rule).or_default().push(index));
        rules.push(RuleUsage {
            line: entry.line as u64,
            text: entry.excerpt,
            observed_ms: Some(coverage.as_millis() as u64),
            ..RuleUsage::default()
        });
    }
    let mut indexes = Vec::<usize>::new();
    for ([source, destination], key, usage) in survey.iter_flows(mesh) {
        policy.rules().any_rule(
            source.record.as_subject(),
            destination.record.as_subject(),
            |rule| {
                if rule.service.contains(key.protocol, key.port) {
                    indexes.extend(&indexes_by_rule[rule]);
                }
                false
            },
        );
        indexes.sort_unstable();
        indexes.dedup();
        let used_unix_ms = Some(to_unix_ms(usage.age_s));
        for index in indexes.drain(..) {
            let rule = &mut rules[index];
            rule.last_used_unix_ms = rule.last_used_unix_ms.max(used_unix_ms);
            rule.open_count += u64::from(usage.open_count);
        }
    }
    Ok(PolicyUsage {
        rules,
        unheard_nodes: list_names(mesh, &survey.unheard_nodes),
        partial_nodes: list_names(mesh, &survey.partial_nodes),
    })
}
