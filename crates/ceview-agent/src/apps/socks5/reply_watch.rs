//! Notices when the replies of a UDP flow stop.
//!
//! An agent before 0.4.0 loses its replies to an address that has got another owner. A flow to a
//! name then has to start again from the address in use.

use std::time::{Duration, Instant};

const REPLY_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub(super) enum ReplyWatch {
    #[default]
    Silent,
    Answered,
    WaitingSince(Instant),
}

impl ReplyWatch {
    /// Returns true once for each time that the replies stop.
    pub fn record_request(&mut self, now: Instant) -> bool {
        match *self {
            Self::Answered => *self = Self::WaitingSince(now),
            Self::WaitingSince(sent_at) if now >= sent_at + REPLY_TIMEOUT => {
                *self = Self::Silent;
                return true;
            }
            _ => {}
        }
        false
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_flow_that_had_replies_reports_their_end_once() {
        let start = Instant::now();
        for (mut watch, expected) in [(ReplyWatch::Silent, false), (ReplyWatch::Answered, true)] {
            let reports =
                [0, 1, 2].map(|index| watch.record_request(start + REPLY_TIMEOUT * index));
            assert_eq!(reports, [false, expected, false]);
        }
    }
}
