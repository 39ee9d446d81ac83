//! The query parameters that a controller's OpenAPI document lists for each read.
//!
//! A read ignores any other parameter, so a controller of an earlier release would answer a filter
//! that it lacks with every item. A write refuses unknown parameters and fields itself.

use std::collections::HashMap;

use serde::Deserialize;

pub(crate) const OPENAPI_PATH: &str = "/v1/openapi.json";

/// The client adds it to every read. A route that ignores it still gives a right answer.
const STALE_PARAMETER: &str = "stale";

#[derive(Debug, Default, Deserialize)]
pub(crate) struct ReadParameters {
    /// By a template such as `/v1/nodes/{name}`.
    paths: HashMap<String, PathItem>,
}

#[derive(Debug, Deserialize)]
struct PathItem {
    #[serde(default)]
    get: ReadOperation,
}

#[derive(Debug, Default, Deserialize)]
struct ReadOperation {
    #[serde(default)]
    parameters: Vec<Parameter>,
}

#[derive(Debug, Deserialize)]
struct Parameter {
    name: String,
}

impl ReadParameters {
    /// Returns the first query parameter of `path_and_query` that the controller ignores.
    pub fn find_unknown<'a>(&self, path_and_query: &'a str) -> Option<&'a str> {
        let (path, query) = path_and_query.split_once('?')?;
        let find_template = || self.paths.iter().find(|it| matches_template(path, it.0));
        let item = self.paths.get(path).or_else(|| Some(find_template()?.1));
        let known = item.map_or(&[][..], |item| &item.get.parameters);
        let mut names = query.split('&').filter_map(|pair| Some(pair.split_once('=')?.0));
        names.find(|&name| name != STALE_PARAMETER && known.iter().all(|it| it.name != name))
    }
}

fn matches_template(path: &str, template: &str) -> bool {
    let (segments, patterns) = (path.split('/'), template.split('/'));
    segments.clone().count() == patterns.clone().count()
        && segments.zip(patterns).all(|(it, pattern)| it == pattern || pattern.starts_with('{'))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_parameter_is_known_only_on_the_route_that_lists_it() {
        let document = json!({"paths": {
            "/v1/nodes": {"get": {"parameters": [{"name": "tag"}]}},
            "/v1/nodes/{name}": {"get": {"parameters": [{"name": "limit"}]}},
            "/v1/policy": {"get": {}, "post": {"parameters": [{"name": "part"}]}},
        }});
        let parameters: ReadParameters = serde_json::from_value(document).unwrap();
        for (path_and_query, expected) in [
            ("/v1/nodes?", None),
            ("/v1/nodes?tag=a&stale=true", None),
            ("/v1/nodes?tag=a&site=b", Some("site")),
            ("/v1/nodes?limit=1", Some("limit")),
            ("/v1/nodes/dock?limit=1", None),
            ("/v1/policy?part=fleet", Some("part")),
        ] {
            assert_eq!(parameters.find_unknown(path_and_query), expected, "{path_and_query}");
        }
    }
}
