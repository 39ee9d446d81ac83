//! Gives enrolled nodes the trust anchors of a new token, since a restore can bring back an
//! authority that they have stopped trusting (R21).
//!
//! The token that enrolled a node often stays in its configuration, and must not undo `retire-ca`.
//! So only the first start with a token uses its anchors.

use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use ceview_model::control::ClusterInfo;
use ceview_proto::{EnrollmentToken, write_secret_file};

use crate::{Host, NodeConfig};

/// Has one line with a hash for each token that an agent has started with.
const FILE_NAME: &str = "seen-tokens";

/// Call it before the nodes start. All of `configs` have the same token.
pub(crate) async fn trust_new_token(host: &Host, configs: &[NodeConfig]) -> anyhow::Result<()> {
    let token = configs.first().and_then(|config| config.token.as_ref()?.parse().ok());
    let is_new = record_token(host.data_directory(), token.as_ref())?;
    let Some(token) = token.filter(|_| is_new) else { return Ok(()) };
    for NodeConfig { name, .. } in configs {
        let mut image = host.export_disk(name).await?;
        if image.0.checkpoint.is_some()
            && let Some(cluster) = add_trust_anchors(&image.0.header.cluster, &token)
        {
            image.0.header.cluster = Arc::new(cluster);
            host.import_disk(name, image).await?;
        }
    }
    Ok(())
}

/// Returns whether `token` is known to be new. Releases before 0.4.0 recorded no token, so the
/// start that creates the file cannot tell.
fn record_token(data_directory: &Path, token: Option<&EnrollmentToken>) -> io::Result<bool> {
    let path = data_directory.join(FILE_NAME);
    let line = token.map(|it| format!("{}\n", blake3::hash(it.to_string().as_bytes())));
    let line = line.unwrap_or_default();
    match std::fs::read_to_string(&path) {
        Ok(text) if text.contains(&line) => Ok(false),
        Ok(text) => write_secret_file(&path, (text + &line).as_bytes()).map(|()| true),
        Err(error) if error.kind() == ErrorKind::NotFound => {
            write_secret_file(&path, line.as_bytes()).map(|()| false)
        }
        Err(error) => Err(error),
    }
}

/// Returns `None` if `cluster` has an anchor of `token`, or none of its controllers. Such a token
/// may be another mesh's, whose controllers would reject the node.
fn add_trust_anchors(cluster: &ClusterInfo, token: &EnrollmentToken) -> Option<ClusterInfo> {
    let has_controller = token.controllers.iter().any(|it| cluster.controllers.contains(it));
    let has_anchor = token.trust_anchors.iter().any(|it| cluster.trust_anchors.contains(it));
    (has_controller && !has_anchor).then(|| ClusterInfo {
        // The lower version makes the next controller send its own description.
        version: cluster.version.saturating_sub(1),
        trust_anchors: [&cluster.trust_anchors[..], &token.trust_anchors].concat(),
        ..cluster.clone()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_token(controller: &str, anchor: u8) -> EnrollmentToken {
        let (controllers, trust_anchors) = (vec![controller.into()], vec![vec![anchor]]);
        EnrollmentToken { controllers, trust_anchors, secret: [anchor; 32] }
    }

    #[test]
    fn a_token_is_new_only_once_and_only_after_a_recorded_start() {
        let directory = tempfile::tempdir().unwrap();
        let results = [1, 2, 2, 1].map(|anchor| {
            record_token(directory.path(), Some(&build_token("one:7100", anchor))).unwrap()
        });
        assert_eq!(results, [false, true, false, false]);
    }

    #[test]
    fn only_a_token_for_a_known_controller_adds_anchors() {
        let EnrollmentToken { controllers, trust_anchors, .. } = build_token("one:7100", 1);
        let cluster = ClusterInfo { version: 5, controllers, trust_anchors, membership: None };
        assert_eq!(add_trust_anchors(&cluster, &build_token("one:7100", 1)), None);
        assert_eq!(add_trust_anchors(&cluster, &build_token("other:7100", 2)), None);
        let extended = add_trust_anchors(&cluster, &build_token("one:7100", 2)).unwrap();
        assert_eq!((extended.version, extended.trust_anchors), (4, vec![vec![1], vec![2]]));
    }
}
