//! Virtual time, randomness, and the links between machines and controllers.

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::RangeInclusive;

use ceview_model::control::{ControllerMessage, NodeMessage};
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

use crate::Slot;

/// What every part of a simulation shares.
pub(super) struct Environment {
    pub now_ms: u64,
    pub random: Xoshiro256PlusPlus,
    /// The longest delay of a link, a disk write or a commit.
    pub max_delay_ms: u64,
    pub datagram_loss_rate: f64,
    /// Prints every event, for the analysis of one seed.
    pub is_tracing: bool,
}

impl Environment {
    pub fn draw(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.random.random_range(range)
    }

    pub fn draw_index(&mut self, length: usize) -> usize {
        self.draw(0..=length as u64 - 1) as usize
    }

    pub fn draw_due_time(&mut self) -> u64 {
        self.now_ms + self.draw(0..=self.max_delay_ms)
    }

    pub fn flip_coin(&mut self, probability: f64) -> bool {
        self.random.random_bool(probability)
    }

    pub fn trace(&self, format_event: impl FnOnce() -> String) {
        if self.is_tracing {
            eprintln!("{:>7} {}", self.now_ms, format_event());
        }
    }
}

/// One direction of a TCP connection: ordered and lossless, but it can stall. `None` closes it.
pub(super) struct Pipe<T>(VecDeque<(u64, Option<T>)>);

impl<T> Default for Pipe<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Pipe<T> {
    pub fn send(&mut self, environment: &mut Environment, message: Option<T>) {
        self.0.push_back((environment.draw_due_time(), message));
    }

    pub fn receive(&mut self, now_ms: u64) -> Option<Option<T>> {
        self.0.pop_front_if(|(due_ms, _)| *due_ms <= now_ms).map(|(_, message)| message)
    }
}

#[derive(Default)]
pub(super) struct Stream {
    pub to_controller: Pipe<NodeMessage>,
    pub to_node: Pipe<ControllerMessage>,
}

pub(super) struct Datagram {
    pub source: Slot,
    pub due_ms: u64,
    pub bytes: Vec<u8>,
}

/// Returns the address of a machine's UDP socket, which never leaves the simulation.
pub(super) fn get_endpoint(slot: Slot) -> SocketAddr {
    (Ipv4Addr::new(192, 0, 2, slot as u8 + 1), 51_820).into()
}
