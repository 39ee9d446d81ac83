//! Serves the operator's web page from the files in `web/assets`, which the binary embeds.
//!
//! The files are public. The page reads everything else from the API, with the operator's token.

use axum::Router;
use axum::http::header;
use axum::routing::get;

/// Allows only the page's own files and API, and no assignment of markup from a script.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; require-trusted-types-for 'script'";

macro_rules! embed_assets {
    ($($content_type:literal => [$($name:literal),+ $(,)?]),+ $(,)?) => {
        [$($(($name, $content_type, include_str!(concat!("../web/assets/", $name)))),+),+]
    };
}

/// The name, content type and content of each file.
const ASSETS: &[(&str, &str, &str)] = &embed_assets! {
    "text/html; charset=utf-8" => ["index.html"],
    "text/css; charset=utf-8" => ["style.css"],
    "image/svg+xml" => ["icon.svg"],
    "text/javascript; charset=utf-8" => [
        "api.js", "audit.js", "changes.js", "components.js", "dom.js", "format.js", "main.js",
        "nodes.js", "overview.js", "pipeline.js", "policy.js", "progress.js",
        "access.js", "adoption.js", "connection.js", "diff.js", "impact.js", "usage.js",
        "sites.js", "trace.js",
    ],
};

pub(crate) fn build_router<S: Clone + Send + Sync + 'static>() -> Router<S> {
    ASSETS.iter().fold(Router::new(), |router, &(name, content_type, content)| {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
            (header::REFERRER_POLICY, "no-referrer"),
            // An upgraded controller must not be combined with cached modules.
            (header::CACHE_CONTROL, "no-cache"),
        ];
        let path = if name == "index.html" { "/".into() } else { format!("/assets/{name}") };
        router.route(&path, get((headers, content)))
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    #[test]
    fn every_asset_is_embedded() {
        let entries =
            std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/web/assets")).unwrap();
        let expected: BTreeSet<_> = entries.map(|entry| entry.unwrap().file_name()).collect();
        assert_eq!(BTreeSet::from_iter(super::ASSETS.iter().map(|asset| asset.0.into())), expected);
    }
}
