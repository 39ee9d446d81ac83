//! What the driver gives the data plane.

use std::time::{Duration, Instant};

use ceview_model::NodeView;

use crate::{Entropy, Output};

pub struct Config {
    pub entropy: Entropy,
    /// The time since the Unix epoch at creation: the later of the wall clock and the persisted
    /// [`crate::DataPlane::get_timestamp_high_water`]. Peers reject handshakes if it goes backwards.
    pub unix_time: Duration,
}

/// What each call borrows from the driver.
pub struct Context<'a> {
    pub view: &'a NodeView,
    /// Must not decrease between calls.
    pub now: Instant,
    pub output: &'a mut Output,
}
