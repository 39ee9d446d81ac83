//! Decides what a connecting node gets: a replay, a snapshot, a resync, an enrollment or nothing.

use crate::model::control::KeyOffer;

use crate::PublicKeys;

impl From<&KeyOffer> for PublicKeys {
    fn from(offer: &KeyOffer) -> Self {
        Self { wireguard: offer.wireguard_key, identity: offer.identity.key }
    }
}
