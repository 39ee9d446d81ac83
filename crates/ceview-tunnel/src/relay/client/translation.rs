//! Finds a NAT that lies between a node and only some of the relays.
//!
//! A controller at the node's own site sees its private address. So a node counts as directly
//! reachable only while no relay has reported another address, and its UDP does not fail to most.

use std::net::SocketAddr;

#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
pub(super) struct TranslationCheck {
    /// The relays that have answered over UDP since the node's addresses last changed.
    answered_relays: Vec<SocketAddr>,
    /// Most relays have not answered over UDP in time. A majority of the controllers runs, so a
    /// firewall is the likely cause.
    pub is_udp_filtered: bool,
    /// A relay that sees none of the node's own addresses, and the address that it sees.
    translation: Option<(SocketAddr, SocketAddr)>,
}

impl TranslationCheck {
    pub fn has_answered(&self, relay: SocketAddr) -> bool {
        self.answered_relays.contains(&relay)
    }

    pub fn count_answers(&self) -> usize {
        self.answered_relays.len()
    }

    pub fn get_public_address(&self) -> Option<SocketAddr> {
        self.translation.map(|(_, address)| address)
    }

    /// `public_address` is `None` if `relay` sees one of the node's own addresses.
    pub fn record_answer(
        &mut self,
        relay: SocketAddr,
        is_udp: bool,
        public_address: Option<SocketAddr>,
    ) {
        if is_udp && !self.has_answered(relay) {
            self.answered_relays.push(relay);
        }
        // A symmetric NAT shows each relay another port, which is no reason to publish again.
        self.translation.take_if(|(reporter, known)| {
            *reporter == relay || public_address.is_some_and(|new| new.ip() != known.ip())
        });
        self.translation = self.translation.or(public_address.map(|address| (relay, address)));
    }
}
