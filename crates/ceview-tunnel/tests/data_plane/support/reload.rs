//! Replaces a node's data plane as an agent's reload does.

use ceview_model::encoding::Encoding;
use ceview_tunnel::relay::Underlay;

use super::Network;

impl Network {
    pub fn reload(&mut self, index: usize) {
        let (clock, underlay) = (self.get_flow_clock(index), self[index].underlay.clone());
        let bytes = Encoding::V2.encode(&self[index].data_plane.export(clock, self.now));
        self.start_node(index);
        self.call(index, |data_plane, context| {
            let snapshot = Encoding::V2.decode(&bytes).unwrap();
            data_plane.import(context, snapshot, clock, |local_addresses, controller| Underlay {
                local_addresses,
                controller,
                ..underlay.unwrap()
            });
        });
    }
}
