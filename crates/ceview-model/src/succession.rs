//! The chain in which each identity key of a node has signed its successor (R21).
//!
//! Controllers that were restored from a backup know only an earlier key of a node that has rotated
//! since. The chain shows them that the node's current key descends from that one.

use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

use crate::IdentityKey;

/// Keeps a link from being valid as any other signature by the same key.
const SIGNATURE_CONTEXT: &[u8] = b"ceview key succession v1\0";

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Link {
    key: IdentityKey,
    /// By `key`, of its successor.
    signature: Vec<u8>,
}

/// The predecessors of one identity key, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyChain(Vec<Link>);

impl KeyChain {
    /// The most links in a `Hello`. A controller that needs earlier ones asks for them.
    pub const MAX_LENGTH: usize = 16;
    /// The most links in one answer to that request, which has to fit the frame limit of 12 KiB.
    pub const MAX_PAGE_LENGTH: usize = 96;

    /// Returns the chain of `successor`. `self` is the chain of the key that `seed` expands to.
    pub fn sign_successor(&self, seed: &[u8; 32], successor: IdentityKey) -> Self {
        let signer = expand_seed(seed);
        let signature = signer.sign(&build_message(successor)).as_ref().to_vec();
        Self([&self.0[..], &[Link { key: get_public_key(&signer), signature }]].concat())
    }

    pub fn count_links(&self) -> usize {
        self.0.len()
    }

    /// Returns up to `max_length` links that end before the index `end`.
    pub fn copy_page(&self, end: usize, max_length: usize) -> Self {
        Self(self.0.get(end.saturating_sub(max_length)..end).unwrap_or_default().to_vec())
    }

    pub fn get_oldest_key(&self) -> Option<IdentityKey> {
        self.0.first().map(|link| link.key)
    }

    /// Iterates over the newest [`Self::MAX_LENGTH`] predecessors.
    pub fn iter_keys(&self) -> impl Iterator<Item = IdentityKey> {
        self.0.iter().rev().take(Self::MAX_LENGTH).map(|link| link.key)
    }

    /// Returns the newest predecessor that `is_known` accepts, if `key` descends from it.
    ///
    /// A forged chain costs one signature check, because the checks start at the known key.
    pub fn find_predecessor(
        &self,
        key: IdentityKey,
        is_known: impl Fn(&IdentityKey) -> bool,
    ) -> Option<IdentityKey> {
        let links = &self.0[self.0.iter().rposition(|link| is_known(&link.key))?..];
        let successors = links[1..].iter().map(|link| link.key).chain([key]);
        let is_valid = links.iter().zip(successors).all(|(link, successor)| {
            let verifier = UnparsedPublicKey::new(&ED25519, link.key.0);
            verifier.verify(&build_message(successor), &link.signature).is_ok()
        });
        is_valid.then_some(links[0].key)
    }
}

impl IdentityKey {
    /// Returns the public key of the Ed25519 `seed`.
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        get_public_key(&expand_seed(seed))
    }
}

fn expand_seed(seed: &[u8; 32]) -> Ed25519KeyPair {
    Ed25519KeyPair::from_seed_unchecked(seed).expect("the seed has 32 bytes")
}

fn get_public_key(pair: &Ed25519KeyPair) -> IdentityKey {
    IdentityKey(pair.public_key().as_ref().try_into().expect("an Ed25519 public key has 32 bytes"))
}

fn build_message(successor: IdentityKey) -> Vec<u8> {
    [SIGNATURE_CONTEXT, &successor.0].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_key(index: u8) -> IdentityKey {
        IdentityKey::from_seed(&[index; 32])
    }

    /// Returns the chain of key `last`, which descends from keys 0, 1 and so on.
    fn build_chain(last: u8) -> KeyChain {
        (0..last).fold(KeyChain::default(), |chain, index| {
            chain.sign_successor(&[index; 32], get_key(index + 1))
        })
    }

    #[test]
    fn chain_proves_exactly_the_predecessors() {
        let chain = build_chain(20);
        for known in 0..=21 {
            let found = chain.find_predecessor(get_key(20), |key| *key == get_key(known));
            assert_eq!(found, (0..20).contains(&known).then(|| get_key(known)), "known={known}");
        }
    }

    #[test]
    fn copied_or_spliced_chain_proves_nothing() {
        let is_known = |key: &IdentityKey| *key == get_key(0);
        assert_eq!(build_chain(2).find_predecessor(get_key(99), is_known), None);
        let spliced = build_chain(2).sign_successor(&[98; 32], get_key(99));
        assert_eq!(spliced.find_predecessor(get_key(99), is_known), None);
    }
}
