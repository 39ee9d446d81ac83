//! The private keys that a node holds.

use std::fmt;

use ceview_model::control::Hello;
use ceview_model::encoding::added;
use ceview_model::{Generation, IdentityKey, KeyChain, NodeView, WireguardKey};
use serde::{Deserialize, Serialize};
use zeroize::Zeroize;

#[derive(Clone, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SecretKeys {
    pub wireguard: [u8; 32],
    /// The Ed25519 seed.
    pub identity: [u8; 32],
}

impl Drop for SecretKeys {
    fn drop(&mut self) {
        self.wireguard.zeroize();
        self.identity.zeroize();
    }
}

impl fmt::Debug for SecretKeys {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("SecretKeys(..)")
    }
}

/// A WireGuard key and an identity key, which are generated and erased together.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyPair {
    /// The key request that this pair answers, or [`KeyPair::ENROLLMENT`].
    pub request: Generation,
    pub wireguard_key: WireguardKey,
    pub identity_key: IdentityKey,
    pub secrets: SecretKeys,
    /// The recovery epoch of `request`. The ring sets it.
    #[serde(with = "added")]
    pub epoch: Option<u64>,
    /// The predecessors of `identity_key`. The ring sets them.
    #[serde(with = "added")]
    pub chain: KeyChain,
}

impl KeyPair {
    /// The `request` of a node's first pair.
    pub const ENROLLMENT: Generation = Generation(0);

    /// `wireguard_key` is the public key of `secrets.wireguard`.
    pub fn new(request: Generation, wireguard_key: WireguardKey, secrets: SecretKeys) -> Self {
        let identity_key = IdentityKey::from_seed(&secrets.identity);
        Self {
            request,
            wireguard_key,
            identity_key,
            secrets,
            epoch: None,
            chain: KeyChain::default(),
        }
    }

    fn get_request(&self) -> KeyRequest {
        KeyRequest { epoch: self.epoch.unwrap_or_default(), generation: self.request }
    }
}

/// Identifies a request for new keys. A restore uses the numbers of lost generations again (R21).
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct KeyRequest {
    pub epoch: u64,
    pub generation: Generation,
}

impl KeyRequest {
    pub const ENROLLMENT: Self = Self { epoch: 0, generation: KeyPair::ENROLLMENT };

    pub fn from_view(view: &NodeView) -> Option<Self> {
        Some(Self { epoch: view.head.epoch, generation: view.key_request? })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct KeyRing {
    /// Oldest first.
    pairs: Vec<KeyPair>,
    /// The length of the prefix of `pairs` that is on disk.
    persisted_count: usize,
}

impl KeyRing {
    /// The most keys that one `Hello` can prove.
    const MAX_PAIR_COUNT: usize = Hello::MAX_PROOF_COUNT + 1;

    /// A pair without an epoch, which release 0.1.0 stored, gets `view_epoch`.
    pub fn restore(mut pairs: Vec<KeyPair>, view_epoch: u64) -> Self {
        pairs.iter_mut().for_each(|pair| pair.epoch = pair.epoch.or(Some(view_epoch)));
        Self { persisted_count: pairs.len(), pairs }
    }

    /// Makes the pairs from index `persisted_count` on wait for a write again.
    pub fn limit_persisted_count(&mut self, persisted_count: usize) {
        self.persisted_count = self.persisted_count.min(persisted_count);
    }

    pub fn get_all(&self) -> &[KeyPair] {
        &self.pairs
    }

    /// Returns the pairs that may be offered and used, because a crash cannot lose them.
    pub fn get_persisted(&self) -> &[KeyPair] {
        &self.pairs[..self.persisted_count]
    }

    /// Returns the persisted pair that `view` has in use, or else the oldest of its own. A device
    /// can enroll with earlier pairs that it has inherited.
    pub fn find_active(&self, view: Option<&NodeView>) -> Option<&KeyPair> {
        let (pairs, active_key) = (self.get_persisted(), view.map(|view| view.local.keys.active()));
        pairs
            .iter()
            .find(|pair| Some(pair.wireguard_key) == active_key)
            .or_else(|| self.find_persisted(KeyRequest::ENROLLMENT))
            .or(pairs.first())
    }

    pub fn find_persisted(&self, request: KeyRequest) -> Option<&KeyPair> {
        self.get_persisted().iter().find(|pair| pair.get_request() == request)
    }

    pub fn has_request(&self, request: KeyRequest) -> bool {
        self.pairs.iter().any(|pair| pair.get_request() == request)
    }

    pub fn has_key(&self, key: WireguardKey) -> bool {
        self.get_persisted().iter().any(|pair| pair.wireguard_key == key)
    }

    /// Adds `pair` as the successor of the newest one. A full ring, which takes several interrupted
    /// resyncs, drops the oldest pair that neither `view` nor `committed_keys` names. The answer to
    /// a committed resync can be lost, so `view` alone does not show which key admits the node.
    pub fn add_pair(
        &mut self,
        mut pair: KeyPair,
        epoch: u64,
        view: Option<&NodeView>,
        committed_keys: &[IdentityKey],
    ) {
        pair.epoch = Some(epoch);
        // A backup can have a key that this node offered and never saw in a view.
        if let Some(newest) = self.pairs.last() {
            pair.chain = newest.chain.sign_successor(&newest.secrets.identity, pair.identity_key);
        }
        if self.pairs.len() >= Self::MAX_PAIR_COUNT {
            let is_named = |pair: &KeyPair| {
                view.is_some_and(|view| view.local.keys.contains(pair.wireguard_key))
                    || committed_keys.contains(&pair.identity_key)
            };
            let intermediate = view.map(|it| self.list_intermediate_keys(it)).unwrap_or_default();
            let unnamed = self.pairs.iter().filter(|pair| !is_named(pair));
            let oldest = unnamed.min_by_key(|pair| intermediate.contains(&pair.wireguard_key));
            let evicted_key = oldest.map(|pair| pair.wireguard_key);
            self.retain_pairs(|pair| Some(pair.wireguard_key) != evicted_key);
        }
        self.pairs.push(pair);
    }

    /// Records that a write that included `newest_key` has succeeded.
    pub fn mark_persisted(&mut self, newest_key: WireguardKey) {
        if let Some(index) = self.pairs.iter().position(|pair| pair.wireguard_key == newest_key) {
            self.persisted_count = self.persisted_count.max(index + 1);
        }
    }

    /// Erases the pairs that `view` has no use for, and returns whether there were any.
    ///
    /// A pair for a request beyond the view stays: it was offered in a resync that may have been
    /// committed, and the view comes from a replica that is behind.
    pub fn prune_pairs(&mut self, view: &NodeView) -> bool {
        let head = KeyRequest { epoch: view.head.epoch, generation: view.head.generation };
        let intermediate = self.list_intermediate_keys(view);
        self.retain_pairs(|pair| {
            view.local.keys.contains(pair.wireguard_key)
                || intermediate.contains(&pair.wireguard_key)
                || KeyRequest::from_view(view) == Some(pair.get_request())
                || pair.get_request() > head
        })
    }

    fn list_intermediate_keys(&self, view: &NodeView) -> Vec<WireguardKey> {
        view.local.keys.list_intermediate(self.pairs.iter().map(|pair| pair.wireguard_key))
    }

    fn retain_pairs(&mut self, is_retained: impl Fn(&KeyPair) -> bool) -> bool {
        let previous_count = self.pairs.len();
        self.persisted_count = self.get_persisted().iter().filter(|pair| is_retained(pair)).count();
        self.pairs.retain(is_retained);
        self.pairs.len() != previous_count
    }
}
