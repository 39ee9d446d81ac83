//! The task's side of the kernel interface.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr};

use ceview_model::{Addresses, ViewChange};
use ceview_node::{ClientEvent, Now};
use ceview_tunnel::Transmit;
use smol_str::format_smolstr;

use super::NodeTask;

impl NodeTask {
    /// Runs before the task answers a lookup, delivers a packet or reports on behalf of `event`.
    pub(super) fn prepare_interface(&mut self, event: &ClientEvent, now: Now) {
        if let (Some(interface), Some(view)) = (&mut self.interface, self.node.client().view()) {
            match event {
                ClientEvent::Applied { change, .. } if !change.has_renumber_step(view) => {}
                ClientEvent::Applied { .. } | ClientEvent::SnapshotApplied(_) => {
                    interface.discard_scan()
                }
                _ => {}
            }
        }
        match event {
            ClientEvent::Applied { change, .. } if !change.previous_records.is_empty() => {
                self.update_interface(Some(change), now)
            }
            ClientEvent::SnapshotApplied(_) | ClientEvent::RangesChanged => {
                self.update_interface(None, now)
            }
            _ if self
                .interface
                .as_mut()
                .is_some_and(|it| it.resolvers.handle_event(event, now.instant)) =>
            {
                self.update_interface(None, now)
            }
            _ => {}
        }
    }

    /// Takes any datagram of the UDP socket, and acts on a resolver's answer to a probe.
    pub(super) fn check_resolver_answer(&mut self, source: SocketAddr, bytes: &[u8], now: Now) {
        if self.interface.as_mut().is_some_and(|it| it.resolvers.handle_datagram(source, bytes)) {
            self.update_interface(None, now);
        }
    }

    /// Follows `change`, or everything if that is `None`.
    pub(super) fn update_interface(&mut self, change: Option<&ViewChange>, now: Now) {
        let (Some(interface), Some(view)) = (&mut self.interface, self.node.client().view()) else {
            return;
        };
        let result = match change {
            Some(change) if interface.is_current() && !change.has_renumber_step(view) => {
                if change.previous_records.values().all(Option::is_some) {
                    return;
                }
                interface.update_routes(&mut self.node)
            }
            _ => interface.update_all(&mut self.node, now.instant),
        };
        while let Some((destination, query)) = interface.resolvers.take_probe() {
            self.socket.send_transmit(Transmit {
                destination,
                contents: &query,
                segment_size: query.len(),
            });
        }
        let error = result.err().map(|error| format_smolstr!("--tun: {error:#}"));
        if let Some(error) = error.as_ref().filter(|_| error != self.interface_error) {
            self.log_problem(error);
        }
        self.node.set_interface_error(error.clone());
        self.interface_error = error;
    }

    /// See [`crate::NodeHandle::refresh_interface`]. Returns `None` while flows are left to scan.
    pub(super) fn refresh_interface(
        &mut self,
        controllers: BTreeSet<Ipv4Addr>,
        now: Now,
    ) -> Option<bool> {
        if let Some(interface) = &mut self.interface {
            if !interface.advance_scan(&self.node, now.instant) {
                return None;
            }
            interface.invalidate(controllers);
        }
        self.update_interface(None, now);
        Some(
            self.interface_error.is_some()
                || self
                    .interface
                    .as_ref()
                    .is_some_and(|it| it.has_old_flows() || it.resolvers.is_probing())
                || !matches!(self.published.addresses, None | Some(Addresses::Single(_))),
        )
    }
}
