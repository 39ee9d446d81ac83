//! Decides when a process starts to present the fencing token of a new lease (R34).

use ceview_model::FencingToken;

use super::{ControlClient, Phase};

impl ControlClient {
    /// Returns what this process presents to peers and relays, or `None` before its first lease.
    pub fn get_fencing_token(&self) -> Option<FencingToken> {
        self.fencing_token
    }

    /// Adopts the token of the lease in use. If the disk may hold a lease, that waits for the write:
    /// after a power loss, peers that had seen the new token would refuse the stored one.
    pub(super) fn update_fencing_token(&mut self) {
        let Some(token) = self.lease.get_token() else { return };
        let awaits_write = self.fencing_token.is_some()
            && self.persistence.may_hold_lease
            && self.persistence.expects_header_write();
        if !awaits_write
            && self.fencing_token.replace(token) != Some(token)
            && token.is_fence
            && let Phase::Established(sent) = &mut self.phase
        {
            sent.has_endpoints = false;
        }
    }
}
