//! Decides when an active gateway's nodes may talk to a controller, once a standby has asked for copies.
//! It does no I/O.
//!
//! A copy and its original are one instance to the controllers. So the originals acknowledge nothing
//! from the grant until the standby has discarded the copies. If it does not say so, the gateway starts a
//! new term, in which the gates count the copies as an earlier instance (R28).

use std::time::{Duration, Instant};

use ceview_model::WireguardKey;

use super::mirror::SyncRequest;

/// How long a gateway with a controller waits for the standby's answer.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) enum Handover {
    #[default]
    None,
    Granted {
        holder: WireguardKey,
        /// That of the request which got the copies.
        sequence: u64,
        connected_since: Option<Instant>,
    },
    /// A standby may run copies, so only a new term lets this gateway run the nodes.
    Lost,
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum HandoverAction {
    None,
    /// Pause the nodes, and then send their copies.
    Grant,
    Revoke,
    /// Resume the nodes.
    Release,
}

impl Handover {
    pub fn handle_request(
        &mut self,
        standby: WireguardKey,
        request: &SyncRequest,
        is_connected: bool,
    ) -> HandoverAction {
        let is_holder = match *self {
            Self::None => false,
            Self::Granted { holder, sequence, .. }
                if holder == standby && sequence < request.sequence =>
            {
                true
            }
            Self::Granted { .. } | Self::Lost => return HandoverAction::None,
        };
        match (request.has_copies, is_connected) {
            (true, true) => HandoverAction::Revoke,
            (true, false) => HandoverAction::None,
            (false, false) if request.needs_copies => {
                *self = Self::Granted {
                    holder: standby,
                    sequence: request.sequence,
                    connected_since: None,
                };
                HandoverAction::Grant
            }
            (false, _) if is_holder => {
                *self = Self::None;
                HandoverAction::Release
            }
            (false, _) => HandoverAction::None,
        }
    }

    /// Returns whether the gateway has to claim its own group.
    pub fn needs_new_term(&mut self, is_connected: bool, now: Instant) -> bool {
        let Self::Granted { connected_since, .. } = self else { return *self == Self::Lost };
        *connected_since = is_connected.then(|| connected_since.unwrap_or(now));
        connected_since.is_some_and(|time| now >= time + RELEASE_TIMEOUT)
    }
}

#[cfg(test)]
mod model_check;

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_later_request_of_the_holder_without_copies_resumes_the_nodes() {
        let mut handover = Handover::default();
        // The standby, the sequence, whether it has copies, and whether the gateway has a controller.
        for ((standby, sequence, has_copies, is_connected), expected) in [
            ((1, 1, false, true), HandoverAction::None),
            ((1, 3, false, false), HandoverAction::Grant),
            ((1, 2, false, true), HandoverAction::None),
            ((2, 9, false, false), HandoverAction::None),
            ((2, 9, false, true), HandoverAction::None),
            ((1, 4, true, false), HandoverAction::None),
            ((1, 5, true, true), HandoverAction::Revoke),
            ((1, 6, false, true), HandoverAction::Release),
            ((2, 10, false, false), HandoverAction::Grant),
        ] {
            let (via, term, mirror_version, needs_copies) = ("tag:a".into(), 1, 0, true);
            let request = SyncRequest {
                via,
                term,
                sequence,
                mirror_version,
                needs_copies,
                has_copies,
                handshake_time: Default::default(),
            };
            let action =
                handover.handle_request(WireguardKey([standby; 32]), &request, is_connected);
            assert_eq!(action, expected, "standby={standby} sequence={sequence}");
        }
        let now = Instant::now();
        assert!(!handover.needs_new_term(false, now) && !handover.needs_new_term(true, now));
        assert!(handover.needs_new_term(true, now + RELEASE_TIMEOUT));
    }
}
