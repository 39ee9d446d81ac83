//! The production relay on a replica's UDP socket.

use std::net::SocketAddr;
use std::sync::Arc;

use ceview_model::{Endpoints, Keys, NodeId};
use ceview_rollout::{Mesh, NodeState, Notice};
use ceview_tunnel::Output;
use ceview_tunnel::relay::RelayDirectory;

use super::Replica;
use crate::simulation::network::Environment;
use crate::simulation::underlay::list_controller_addresses;

struct Directory<'a> {
    mesh: &'a Mesh,
    notices: &'a mut Vec<(NodeId, Notice)>,
}

impl RelayDirectory for Directory<'_> {
    fn get_keys(&mut self, node_id: NodeId) -> Option<Keys> {
        self.mesh.get_node(node_id).filter(|node| node.is_member()).map(|node| node.record.keys)
    }

    fn are_peered(&mut self, first: NodeId, second: NodeId) -> bool {
        self.mesh.may_exchange_packets(first, second)
    }

    fn get_endpoints(&mut self, node_id: NodeId) -> Option<Arc<Endpoints>> {
        Some(self.mesh.get_node(node_id)?.endpoints.clone())
    }

    fn is_live(&mut self, node_id: NodeId) -> Option<bool> {
        Some(self.mesh.get_node(node_id)?.get_state(self.mesh.now()) == NodeState::Live)
    }

    fn request_keepalive(&mut self, node_id: NodeId) {
        self.notices.push((node_id, Notice::Unreachable));
    }

    fn is_stale(&self) -> bool {
        false
    }
}

impl Replica {
    /// Handles the datagrams that have arrived, and returns those to send.
    pub fn advance_relay(&mut self, environment: &Environment) -> Output {
        let (mut output, now) = (Output::default(), environment.get_instant());
        let mut directory = Directory { mesh: &self.mesh, notices: &mut self.notices };
        for datagram in self.inbox.extract_if(.., |it| it.due_ms <= environment.now_ms) {
            self.relay.handle_frame(
                &mut directory,
                datagram.source,
                &datagram.bytes,
                now,
                &mut output,
            );
        }
        let local = list_controller_addresses(self.index)[0];
        for check_request in
            self.check_requester.poll_check_requests(&self.mesh, self.batcher.health(), &[], now)
        {
            self.relay.send_to_node(
                (check_request.node_id, &check_request.endpoints),
                local,
                &check_request.datagram,
                now,
                &mut output,
            );
        }
        output
    }

    pub fn get_source_address(&self, destination: SocketAddr) -> SocketAddr {
        list_controller_addresses(self.index)[usize::from(destination.is_ipv6())]
    }
}
