//! Gives enrolled nodes the trust anchors of a new token, since a restore can bring back an
//! authority that they have stopped trusting (R21).
//!
//! The token that enrolled a node often stays in its configuration, and must not undo `retire-ca`.
//! So only the first start with a token uses its anchors.

use std::io::ErrorKind;
use std::sync::Arc;

use ceview_model::control::ClusterInfo;
use ceview_proto::EnrollmentToken;

use crate::Host;
use crate::data_file::write_data_file;

/// Has one line with a hash for each token that an agent has started with.
const FILE_NAME: &str = "seen-tokens";

/// Call it before the nodes start. The token counts as seen only once every stored node has its
/// anchors, so the next start repeats one that fails or is killed.
pub(crate) async fn trust_new_token(host: &Host, token: Option<&str>) -> anyhow::Result<()> {
    let token: Option<EnrollmentToken> = token.and_then(|text| text.parse().ok());
    let path = host.data_directory().join(FILE_NAME);
    let line = token.as_ref().map(|it| format!("{}\n", blake3::hash(it.to_string().as_bytes())));
    let line = line.unwrap_or_default();
    let seen_lines = match std::fs::read_to_string(&path) {
        // Releases before 0.4.0 recorded no token, so this start cannot tell whether `token` is new.
        Err(error) if error.kind() == ErrorKind::NotFound => {
            return Ok(write_data_file(&path, line.as_bytes())?);
        }
        result => result?,
    };
    let Some(token) = token.filter(|_| !seen_lines.contains(&line)) else { return Ok(()) };
    for name in host.list_stored_names() {
        let mut image = host.export_disk(&name).await?;
        if image.0.checkpoint.is_some()
            && let Some(cluster) = add_trust_anchors(&image.0.header.cluster, &token)
        {
            let header = &mut image.0.header;
            header.has_unconfirmed_anchors |=
                !token.controllers.iter().any(|it| cluster.controllers.contains(it));
            header.cluster = Arc::new(cluster);
            host.import_disk(&name, image).await?;
        }
    }
    Ok(write_data_file(&path, (seen_lines + &line).as_bytes())?)
}

/// Returns `None` if `cluster` has an anchor of `token`.
fn add_trust_anchors(cluster: &ClusterInfo, token: &EnrollmentToken) -> Option<ClusterInfo> {
    let has_anchor = token.trust_anchors.iter().any(|it| cluster.trust_anchors.contains(it));
    (!has_anchor).then(|| ClusterInfo {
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

    fn open_sample_host() -> (tempfile::TempDir, Host) {
        let directory = tempfile::tempdir().unwrap();
        let sample = concat!(env!("CARGO_MANIFEST_DIR"), "/samples/nodes-v2.redb");
        std::fs::copy(sample, directory.path().join(crate::store::FILE_NAME)).unwrap();
        let host = Host::open(directory.path()).unwrap();
        (directory, host)
    }

    #[tokio::test]
    async fn anchors_are_unconfirmed_only_if_their_token_has_no_known_controller() {
        let (_directory, host) = open_sample_host();
        trust_new_token(&host, None).await.unwrap();
        let original = host.export_disk("gateway").await.unwrap();
        let known = &original.0.header.cluster.controllers;
        for (address, expected) in [(known[0].as_str(), false), ("other:7100", true)] {
            host.import_disk("gateway", original.clone()).await.unwrap();
            trust_new_token(&host, Some(&build_token(address, 2).to_string())).await.unwrap();
            let header = host.export_disk("gateway").await.unwrap().0.header;
            assert!(header.cluster.trust_anchors.contains(&vec![2]), "address={address}");
            assert_eq!(header.has_unconfirmed_anchors, expected, "address={address}");
            assert_eq!(&header.cluster.controllers, known);
        }
    }

    #[tokio::test]
    async fn a_token_is_new_only_once_and_only_after_a_recorded_start() {
        let (_directory, host) = open_sample_host();
        let original = host.export_disk("gateway").await.unwrap();
        for (anchor, is_new) in [(1, false), (2, true), (2, false), (1, false)] {
            host.import_disk("gateway", original.clone()).await.unwrap();
            let token = build_token("127.0.0.1:7100", anchor).to_string();
            trust_new_token(&host, Some(&token)).await.unwrap();
            let cluster = host.export_disk("gateway").await.unwrap().0.header.cluster;
            assert_eq!(cluster.trust_anchors.contains(&vec![anchor]), is_new, "anchor={anchor}");
        }
    }

    /// A known issue: the token may be the one that enrolled the node.
    #[tokio::test]
    #[should_panic(expected = "the token's anchor is missing")]
    async fn the_first_start_after_an_upgrade_trusts_a_new_token() {
        let (_directory, host) = open_sample_host();
        let token = build_token("127.0.0.1:7100", 2).to_string();
        trust_new_token(&host, Some(&token)).await.unwrap();
        let cluster = host.export_disk("gateway").await.unwrap().0.header.cluster;
        assert!(cluster.trust_anchors.contains(&vec![2]), "the token's anchor is missing");
    }

    #[test]
    fn only_a_token_without_a_known_anchor_adds_anchors() {
        let EnrollmentToken { controllers, trust_anchors, .. } = build_token("one:7100", 1);
        let cluster = ClusterInfo { version: 5, controllers, trust_anchors, ..Default::default() };
        assert_eq!(add_trust_anchors(&cluster, &build_token("one:7100", 1)), None);
        assert_eq!(add_trust_anchors(&cluster, &build_token("other:7100", 1)), None);
        for address in ["one:7100", "other:7100"] {
            let trust_anchors = vec![vec![1], vec![2]];
            let expected = ClusterInfo { version: 4, trust_anchors, ..cluster.clone() };
            assert_eq!(add_trust_anchors(&cluster, &build_token(address, 2)), Some(expected));
        }
    }
}
