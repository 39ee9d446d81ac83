//! Lists and releases retired ranges.

use ceview_api::{
    DetailQuery, Outcome, RangeAttempt, ReadQuery, ReleaseRangeRequest, RetiredRange, WriteQuery,
};
use ceview_rollout::{self as rollout, Action, Mesh, Refusal, format_examples};
use utoipa_axum::routes;

use super::context::{JsonResult, Routes};
use super::extract::Query;
use super::paging::resolve_limit;
use super::reader::Reader;
use super::submission::{Proposal, Submission};

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(list_retired_ranges)).routes(routes!(release_range))
}

/// List the retired ranges, and the nodes that have dialed them
#[utoipa::path(get, path = "/v1/retired-ranges", tag = "mesh", params(DetailQuery, ReadQuery),
    responses((status = OK, body = Vec<RetiredRange>)))]
async fn list_retired_ranges(
    reader: Reader,
    Query(query): Query<DetailQuery>,
) -> JsonResult<Vec<RetiredRange>> {
    reader.scan_to_json(move |mesh| Ok(describe_ranges(mesh, resolve_limit(query.limit)))).await
}

/// Let nodes route a retired range to their other networks again
#[utoipa::path(post, path = "/v1/retired-ranges/release", tag = "mesh", params(WriteQuery), request_body = ReleaseRangeRequest,
    responses((status = OK, body = Outcome)))]
async fn release_range(submission: Submission) -> JsonResult<Outcome> {
    let ReleaseRangeRequest { range } = submission.parse_body()?;
    let prepare = move |mesh: &Mesh| {
        let retired = mesh.get_retired_ranges().iter().find(|it| it.range == range);
        let attempts = retired.map(|it| list_attempts(mesh, it)).filter(|it| !it.is_empty());
        let mut warnings = Vec::from_iter(attempts.map(|attempts| {
            let names = format_examples(attempts.iter().map(|attempt| &attempt.node), ", ");
            format!("{range} was dialed by {names}; once released, such packets leave unencrypted")
        }));
        if retired.is_some_and(|it| mesh.may_lack_attempts(it)) {
            warnings.push(format!("a restore may have lost attempts to dial {range}"));
        }
        if retired.is_none() && mesh.head().epoch > 0 {
            let mut listed =
                mesh.get_retired_ranges().iter().map(|it| it.range).chain(mesh.get_range());
            if let Some(whole) = listed.find(|it| *it != range && it.contains(&range)) {
                return Err(Refusal::not_found(format!(
                    "{range} is not a retired range, but a part of {whole}"
                )));
            }
            warnings.push(format!(
                "{range} is not listed, so only nodes that have it from before a restore release it"
            ));
        }
        Ok(Proposal { warnings, ..Action::ReleaseRange(range).into() })
    };
    submission.submit(prepare).await
}

pub fn describe_ranges(mesh: &Mesh, attempt_limit: usize) -> Vec<RetiredRange> {
    let describe_range = |retired: &rollout::RetiredRange| {
        let mut attempts = list_attempts(mesh, retired);
        let node_count = attempts.len() as u64;
        attempts.truncate(attempt_limit);
        RetiredRange {
            range: retired.range,
            change: retired.change.0,
            attempts,
            node_count,
            may_lack_attempts: mesh.may_lack_attempts(retired),
        }
    };
    mesh.get_retired_ranges().iter().map(describe_range).collect()
}

/// Lists the newest first, and omits the nodes that have left the mesh.
fn list_attempts(mesh: &Mesh, retired: &rollout::RetiredRange) -> Vec<RangeAttempt> {
    let attempts = retired.attempts.iter().filter_map(|(&node_id, &(address, time))| {
        let node = mesh.get_node(node_id).filter(|node| node.is_member())?;
        Some(RangeAttempt {
            node: node.name().to_string(),
            address,
            unix_ms: mesh.to_unix_ms(time),
        })
    });
    let mut attempts = Vec::from_iter(attempts);
    attempts.sort_by_key(|attempt| std::cmp::Reverse(attempt.unix_ms));
    attempts
}
