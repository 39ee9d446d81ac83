//! What the driver does for an interface of an old mesh (R35).

use ceview_tunnel::{DataPlane, Output};

use super::Node;
use crate::suspend::Now;

impl Node {
    /// See [`DataPlane::expect_legacy_interface`]. Call it before any input.
    pub fn set_legacy_interface(&mut self, has_interface: bool) {
        self.has_legacy_interface = has_interface;
        let planes = self.data_plane.iter_mut().filter(|_| has_interface);
        planes.for_each(DataPlane::expect_legacy_interface);
    }

    /// See [`DataPlane::handle_legacy_packet`].
    pub fn handle_legacy_packet(&mut self, packet: &[u8], now: Now, output: &mut Output) {
        self.run_data_plane(now, output, |plane, context| {
            plane.handle_legacy_packet(context, packet)
        });
    }
}
