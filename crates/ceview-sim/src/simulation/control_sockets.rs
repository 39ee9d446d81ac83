//! The sockets of a node's control connection, which perform its [`LinkAction`]s.

use std::time::Duration;

use ceview_model::IdentityKey;
use ceview_node::{ConnectionInfo, DialFailure, LinkAction, Node};

use super::machine::Machine;
use super::network::Environment;
use super::replica::Replica;
use super::stream::{SharedStream, Stream};
use super::underlay::{
    REPLICA_COUNT, find_replica_index, format_controller_name, list_controller_addresses,
};
use crate::operation::create_proof;

/// How long a machine repeats its SYN, or waits for a paused controller.
const DIAL_TIMEOUT_MS: u64 = 2500;

struct Dial {
    replica_index: usize,
    tls_key: IdentityKey,
    started_ms: u64,
    round_trip_ms: u64,
}

#[derive(Default)]
pub(super) struct ControlSockets {
    pub stream: Option<SharedStream>,
    dial: Option<Dial>,
}

impl ControlSockets {
    pub fn run_actions(
        &mut self,
        environment: &mut Environment,
        machine: &mut Machine,
        node: &mut Node,
    ) {
        let now = machine.get_now();
        while let Some(action) = node.poll_link_action() {
            match action {
                LinkAction::Dial(request) => {
                    environment.trace(|| format!("n{} dials {}", machine.slot, request.address));
                    machine.dial_count += 1;
                    self.dial = Some(Dial {
                        replica_index: find_replica_index(&request.address),
                        tls_key: request.keys.identity_key,
                        started_ms: environment.now_ms,
                        round_trip_ms: environment.draw(0..=2 * environment.max_delay_ms),
                    });
                }
                LinkAction::CancelDial => self.dial = None,
                LinkAction::Close => self.close_stream(environment),
                LinkAction::ResolveControllers(_) => {
                    let addresses = (0..REPLICA_COUNT).map(list_controller_addresses).collect();
                    node.handle_resolved_controllers(addresses, now, &mut machine.output);
                }
                LinkAction::MeasureRoundTrips(_) => {
                    let round_trips = machine.attachment.round_trips_ms.map(Duration::from_millis);
                    let names = (0..REPLICA_COUNT).map(format_controller_name);
                    node.handle_round_trips(names.zip(round_trips).collect(), now);
                }
                LinkAction::LogWarning(warning) => {
                    environment.trace(|| format!("n{} warns: {warning}", machine.slot));
                    machine.warning_count += 1;
                }
                // The process goes on dialing, as it would under a supervisor that restarts it.
                LinkAction::Exit(_) => {}
            }
        }
    }

    pub fn advance_dial(
        &mut self,
        environment: &mut Environment,
        machine: &Machine,
        node: &mut Node,
        replicas: &mut [Replica],
    ) {
        let now_ms = environment.now_ms;
        let Some(dial) = self.dial.take_if(|it| now_ms >= it.started_ms + it.round_trip_ms) else {
            return;
        };
        let replica = &mut replicas[dial.replica_index];
        let blocked_until_ms =
            machine.uplink_blocked_until_ms.max(machine.downlink_blocked_until_ms);
        let result = if now_ms < blocked_until_ms {
            Err(DialFailure::Unreachable)
        } else {
            replica.check_dial(now_ms)
        };
        let min_round_trip_time =
            Duration::from_millis(machine.attachment.round_trips_ms[dial.replica_index]);
        match result {
            Err(DialFailure::Unreachable | DialFailure::HandshakeTimeout)
                if now_ms < dial.started_ms + DIAL_TIMEOUT_MS =>
            {
                self.dial = Some(dial)
            }
            Err(failure) => {
                node.handle_dial_failure(failure, &format!("{failure:?}"), machine.get_now())
            }
            Ok(()) if node.decline_dial(min_round_trip_time, machine.get_now()) => {}
            Ok(()) => {
                self.close_stream(environment);
                let attachment = &machine.attachment;
                let info = ConnectionInfo {
                    tls_key: dial.tls_key,
                    local: attachment.get_local_address(machine.slot),
                    remote: attachment.family.get_controller_address(dial.replica_index),
                    round_trip_time: Duration::from_millis(dial.round_trip_ms),
                    min_round_trip_time,
                };
                let stream = Stream::open();
                let hello = node.handle_connect(info, machine.get_now(), create_proof);
                stream.borrow_mut().to_controller.send_message(environment, &hello);
                replica.accept_stream(machine, dial.tls_key, stream.clone(), now_ms);
                self.stream = Some(stream);
            }
        }
    }

    fn close_stream(&mut self, environment: &mut Environment) {
        self.stream.take().inspect(|stream| stream.borrow_mut().to_controller.close(environment));
    }
}
