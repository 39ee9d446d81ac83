//! The keys that each WireGuard client has had, so that no restore makes a retired one valid (R21).
//! It does no I/O.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::sync::Arc;

use ceview_model::{
    ClientConfig, ClientConfigs, GatewayAssignment, GatewaySecret, LostReplacement, NodeId,
    WireguardKey,
};
use ipnet::Ipv4Net;
use serde::{Deserialize, Serialize};

type SecretDigest = [u8; 32];

/// A [`ClientConfig`] without the gateways' private key, which must not reach the disk.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct StoredConfig {
    key: WireguardKey,
    secret_digest: SecretDigest,
    routes: Arc<[Ipv4Net]>,
}

fn hash_secret(secret: GatewaySecret) -> SecretDigest {
    blake3::derive_key("ceview gateway secret digest", &secret.0)
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct ClientLineage {
    /// The recovery epoch and the revision of the newest assignment that it includes.
    version: (u64, u64),
    current: Option<StoredConfig>,
    /// The keys of the files that were in use before `current`.
    retired_keys: BTreeSet<WireguardKey>,
    /// The keys that the first assignment of the epoch lists, and that a lost history has retired.
    revived_keys: BTreeSet<WireguardKey>,
}

impl ClientLineage {
    /// Compares the `configs` of a new epoch with the lost history, in which the ID may be another client's.
    fn start_epoch(&mut self, configs: &ClientConfigs) {
        let is_current = |key| self.current.as_ref().is_some_and(|it| it.key == key);
        let is_known = |key| is_current(key) || self.retired_keys.contains(&key);
        let keys = Vec::from_iter(configs.iter().map(|it| it.key));
        let Some(newest_index) = keys.iter().rposition(|&key| is_known(key)) else {
            return *self = Self::default();
        };
        // The use of a file has also retired the one before it.
        self.revived_keys =
            keys[..=newest_index].iter().copied().filter(|&key| !is_current(key)).collect();
    }

    /// Replaces the revived keys in `configs`, and returns what the controllers lack. A file whose
    /// gateway key is not among `secrets` cannot work.
    fn correct_configs(
        &self,
        configs: &mut ClientConfigs,
        secrets: &HashMap<SecretDigest, GatewaySecret>,
    ) -> Option<LostReplacement> {
        let is_revived = |it: &mut ClientConfig| self.revived_keys.contains(&it.key);
        let retired_next_key = configs.next.take_if(is_revived).map(|it| it.key);
        let retired_key = configs.current.take_if(is_revived)?.key;
        configs.current =
            self.current.clone().and_then(|StoredConfig { key, secret_digest, routes }| {
                Some(ClientConfig { key, gateway_secret: *secrets.get(&secret_digest)?, routes })
            });
        Some(LostReplacement { retired_key, retired_next_key, successor: configs.current.clone() })
    }

    fn set_current(&mut self, config: Option<&ClientConfig>) {
        let stored = config.cloned().map(|ClientConfig { key, gateway_secret, routes }| {
            StoredConfig { key, secret_digest: hash_secret(gateway_secret), routes }
        });
        let previous = std::mem::replace(&mut self.current, stored).map(|it| it.key);
        self.retired_keys.extend(previous.filter(|&key| config.is_none_or(|it| it.key != key)));
    }
}

/// Adds the `assignment` of `epoch` to `lineages`, and replaces the keys in it that a lost history has
/// retired. Returns those replacements.
pub(super) fn reconcile_assignment(
    lineages: &mut BTreeMap<NodeId, ClientLineage>,
    epoch: u64,
    assignment: &mut GatewayAssignment,
) -> Vec<LostReplacement> {
    let (version, mut replacements) = ((epoch, assignment.revision), Vec::new());
    let clients = assignment.groups.iter().flat_map(|group| &group.clients);
    let secrets = clients.flat_map(|(_, configs)| configs.iter().map(|it| it.gateway_secret));
    let secrets =
        HashSet::<_>::from_iter(secrets).into_iter().map(|it| (hash_secret(it), it)).collect();
    let mut previous = std::mem::take(lineages);
    for (node_id, configs) in assignment.groups.iter_mut().flat_map(|group| &mut group.clients) {
        let mut lineage = previous.remove(node_id).unwrap_or_default();
        if lineage.version.0 < epoch {
            lineage.start_epoch(configs);
        }
        replacements.extend(lineage.correct_configs(configs, &secrets));
        let is_retired = |it: &ClientConfig| lineage.retired_keys.contains(&it.key);
        // An assignment can lag behind an earlier one, or behind a handshake with the next file.
        if lineage.version <= version && !configs.current.as_ref().is_some_and(is_retired) {
            lineage.set_current(configs.current.as_ref());
        }
        lineage.version = lineage.version.max(version);
        lineages.insert(*node_id, lineage);
    }
    replacements
}

/// Adds the handshakes with `confirmed_keys` that the controllers have not recorded in `assignment`.
pub(super) fn record_confirmations(
    lineages: &mut BTreeMap<NodeId, ClientLineage>,
    assignment: &GatewayAssignment,
    confirmed_keys: &BTreeMap<NodeId, WireguardKey>,
) {
    for (node_id, configs) in assignment.groups.iter().flat_map(|group| &group.clients) {
        if let Some((&key, lineage)) = confirmed_keys.get(node_id).zip(lineages.get_mut(node_id))
            && let Some(config) =
                configs.next.iter().chain(&configs.replaced).find(|it| it.key == key)
        {
            lineage.set_current(Some(config));
        }
    }
}

#[cfg(test)]
mod tests {
    use ceview_model::DeviceGroup;

    use super::*;

    const CLIENT: NodeId = NodeId(7);

    /// The first bytes of the current and the next key.
    type Keys = [Option<u8>; 2];

    fn build_assignment(revision: u64, keys: Keys) -> GatewayAssignment {
        let build_config = |byte| ClientConfig {
            key: WireguardKey([byte; 32]),
            gateway_secret: Default::default(),
            routes: Default::default(),
        };
        let [current, next] = keys.map(|key| key.map(build_config));
        let group = DeviceGroup {
            via: "gateway".into(),
            active_gateway: None,
            term: 1,
            devices: Vec::new(),
            clients: vec![(CLIENT, ClientConfigs { current, next, ..ClientConfigs::default() })],
            gateways: Vec::new(),
        };
        GatewayAssignment { revision, groups: vec![group] }
    }

    /// Returns the valid keys, and whether the gateway reports a replacement.
    fn reconcile_keys(
        lineages: &mut BTreeMap<NodeId, ClientLineage>,
        (epoch, revision): (u64, u64),
        keys: Keys,
    ) -> (Keys, bool) {
        let mut assignment = build_assignment(revision, keys);
        let replacements = reconcile_assignment(lineages, epoch, &mut assignment);
        let ClientConfigs { current, next, .. } = &assignment.groups[0].clients[0].1;
        ([current, next].map(|it| it.as_ref().map(|it| it.key.0[0])), !replacements.is_empty())
    }

    #[test]
    fn a_restore_revives_no_key_that_the_gateway_has_seen_retired() {
        for (restored, expected) in [
            ([Some(2), None], ([Some(4), None], true)),
            ([Some(2), Some(3)], ([Some(4), None], true)),
            ([Some(1), Some(2)], ([Some(4), None], true)),
            ([Some(3), Some(4)], ([Some(4), Some(4)], true)),
            ([Some(2), Some(5)], ([Some(4), Some(5)], true)),
            ([None, Some(3)], ([None, None], false)),
            ([Some(4), Some(5)], ([Some(4), Some(5)], false)),
            // The ID belongs to another client.
            ([Some(9), None], ([Some(9), None], false)),
        ] {
            let mut lineages = BTreeMap::new();
            for key in 2..=4 {
                reconcile_keys(&mut lineages, (0, key.into()), [Some(key), None]);
            }
            for version in [(1, 1), (1, 2), (2, 1)] {
                assert_eq!(
                    reconcile_keys(&mut lineages, version, restored),
                    expected,
                    "{restored:?}"
                );
            }
        }
    }

    #[test]
    fn a_restore_undoes_neither_a_cut_off_nor_an_unrecorded_handshake() {
        let mut lineages = BTreeMap::new();
        reconcile_keys(&mut lineages, (0, 1), [Some(1), Some(2)]);
        let mut cut_off = lineages.clone();
        reconcile_keys(&mut cut_off, (0, 2), [None, None]);
        assert_eq!(reconcile_keys(&mut cut_off, (1, 1), [Some(1), None]), ([None, None], true));

        let confirmed_keys = [(CLIENT, WireguardKey([2; 32]))].into();
        record_confirmations(
            &mut lineages,
            &build_assignment(1, [Some(1), Some(2)]),
            &confirmed_keys,
        );
        reconcile_keys(&mut lineages, (0, 2), [Some(1), Some(2)]);
        assert_eq!(reconcile_keys(&mut lineages, (1, 1), [Some(1), None]), ([Some(2), None], true));
    }

    #[test]
    fn an_assignment_from_a_lagging_controller_retires_no_key() {
        let mut lineages = BTreeMap::new();
        reconcile_keys(&mut lineages, (0, 2), [Some(2), None]);
        reconcile_keys(&mut lineages, (0, 1), [Some(1), Some(2)]);
        assert_eq!(
            reconcile_keys(&mut lineages, (1, 1), [Some(2), None]),
            ([Some(2), None], false)
        );
    }
}
