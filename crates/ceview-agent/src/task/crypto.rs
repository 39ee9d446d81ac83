//! Handshake steps and key generation, which have the lowest priority on a host.

use std::time::{Duration, Instant};

use ceview_model::Generation;
use ceview_node::{KeyPair, SecretKeys};
use ceview_proto::IdentityKeyPair;
use ceview_tunnel::PrivateKey;

use super::{NodeTask, TurnContext};
use crate::wakers::Source;

/// No step starts after this much of a turn.
const TIME_SLICE: Duration = Duration::from_micros(700);

impl NodeTask {
    /// Returns the source of the node's most urgent public-key arithmetic, if it has any.
    pub(super) fn get_crypto_source(&self) -> Option<Source> {
        if self.node.has_received_handshakes() || self.node.client().get_key_request().is_some() {
            return Some(Source::Responses);
        }
        self.node.has_handshake_work().then_some(Source::Initiations)
    }

    /// Runs steps for one time slice. A turn for initiations serves responses first.
    pub(super) fn run_crypto_steps(&mut self, turn: &mut TurnContext<'_>, may_initiate: bool) {
        let slice_end = Instant::now() + TIME_SLICE;
        while self.get_crypto_source().is_some_and(|it| may_initiate || it == Source::Responses)
            && Instant::now() < slice_end
        {
            match self.node.client().get_key_request() {
                Some(request) => self.node.add_keys(generate_keys(request)),
                None => self.node.step_handshake(turn.now, turn.output),
            }
            // What is ready to send does not wait for more arithmetic.
            self.flush_output(turn);
        }
    }
}

fn generate_keys(request: Generation) -> KeyPair {
    let (wireguard, identity) =
        (PrivateKey::from_bytes(rand::random()), IdentityKeyPair::generate());
    KeyPair {
        request,
        wireguard_key: wireguard.public_key(),
        identity_key: identity.get_public_key(),
        secrets: SecretKeys { wireguard: *wireguard.as_bytes(), identity: *identity.get_seed() },
    }
}
