//! The sockets of a node's control connection, which perform its [`LinkAction`]s.

use std::time::Duration;

use ceview_model::IdentityKey;
use ceview_node::{ConnectionInfo, DialFailure, LinkAction, Node};

use super::machine::Machine;
use super::network::Environment;
use super::replica::Replica;
use super::stream::{SharedStream, Stream};
use super::underlay::{REPLICA_COUNT, find_replica_index, list_controller_addresses};
use crate::operation::create_proof;

/// How long a machine repeats its SYN, or waits for a paused controller.
const DIAL_TIMEOUT_MS: u64 = 2500;

struct Dial {
    /// The index of each target's replica, and when its TCP handshake can finish.
    targets: Vec<(usize, u64)>,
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
                    environment.trace(|| format!("n{} dials {:?}", machine.slot, request.targets));
                    machine.dial_count += 1;
                    let started_ms = environment.now_ms;
                    let round_trip_ms = environment.draw(0..=2 * environment.max_delay_ms);
                    let targets = request.targets.iter().map(|target| {
                        let index = find_replica_index(&target.address);
                        let delay_ms = target.delay.as_millis() as u64;
                        (index, started_ms + delay_ms + machine.attachment.round_trips_ms[index])
                    });
                    let (targets, tls_key) = (targets.collect(), request.keys.identity_key);
                    self.dial = Some(Dial { targets, tls_key, started_ms, round_trip_ms });
                }
                LinkAction::CancelDial => self.dial = None,
                LinkAction::Close => self.close_stream(environment),
                LinkAction::ResolveControllers(_) => {
                    let addresses = (0..REPLICA_COUNT).map(list_controller_addresses).collect();
                    node.handle_resolved_controllers(addresses, now, &mut machine.output);
                }
                LinkAction::SetProxyEnabled(_) => {}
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
        let blocked_until_ms =
            machine.uplink_blocked_until_ms.max(machine.downlink_blocked_until_ms);
        // The first TCP handshake to finish decides.
        let results = dial.targets.iter().enumerate().map(|(target_index, &(index, due_ms))| {
            let is_silent = now_ms < blocked_until_ms.max(due_ms);
            let result = if is_silent {
                Err(DialFailure::Unreachable)
            } else {
                replicas[index].check_dial(now_ms)
            };
            (result == Err(DialFailure::Unreachable), due_ms, target_index, index, result)
        });
        let (.., target_index, replica_index, result) =
            results.min_by_key(|it| (it.0, it.1)).expect("a dial has a target");
        match result {
            Err(DialFailure::Unreachable | DialFailure::HandshakeTimeout)
                if now_ms < dial.started_ms + DIAL_TIMEOUT_MS =>
            {
                self.dial = Some(dial)
            }
            Err(failure) => node.handle_dial_failure(
                target_index,
                failure,
                &format!("{failure:?}"),
                machine.get_now(),
            ),
            Ok(()) => {
                self.close_stream(environment);
                let attachment = &machine.attachment;
                let info = ConnectionInfo {
                    target_index,
                    tls_key: dial.tls_key,
                    local: attachment.get_local_address(machine.slot),
                    remote: attachment.family.get_controller_address(replica_index),
                    round_trip_time: Duration::from_millis(dial.round_trip_ms),
                };
                let stream = Stream::open();
                let hello = node.handle_connect(info, machine.get_now(), create_proof);
                stream.borrow_mut().to_controller.send_message(environment, &hello);
                replicas[replica_index].accept_stream(
                    machine,
                    dial.tls_key,
                    stream.clone(),
                    now_ms,
                );
                self.stream = Some(stream);
            }
        }
    }

    fn close_stream(&mut self, environment: &mut Environment) {
        self.stream.take().inspect(|stream| stream.borrow_mut().to_controller.close(environment));
    }
}
