//! Computes the condition of a node's links from its group and its active faults.

use std::net::SocketAddr;
use std::sync::Arc;

use ceview_agent::hooks::{self, Channel, LinkCondition, LinkShaper};
use parking_lot::RwLock;

use super::messages::Impairment;
use crate::scenario::{Direction, Link};

/// The partitioned controllers, each with the direction that it loses.
pub type BlockedControllers = Arc<RwLock<Vec<(SocketAddr, Direction)>>>;

pub struct Shaper {
    link: Link,
    /// By the fault's occurrence.
    impairments: RwLock<Vec<(u32, Impairment)>>,
    blocked_controllers: BlockedControllers,
}

impl Shaper {
    pub fn new(link: Link, blocked_controllers: BlockedControllers) -> Self {
        Self { link, impairments: RwLock::default(), blocked_controllers }
    }

    pub fn add_impairment(&self, occurrence: u32, impairment: Impairment) {
        self.impairments.write().push((occurrence, impairment));
    }

    pub fn remove_impairment(&self, occurrence: u32) {
        self.impairments.write().retain(|(other, _)| *other != occurrence);
    }

    pub fn is_impaired(&self) -> bool {
        !self.impairments.read().is_empty()
    }
}

impl LinkShaper for Shaper {
    fn get_condition(&self, link: hooks::Link) -> LinkCondition {
        let is_control = link.channel == Channel::Control;
        let is_inbound = link.direction == hooks::Direction::Inbound;
        let mut is_blackholed = is_control
            && self.blocked_controllers.read().iter().any(|(address, direction)| {
                *address == link.remote && direction.includes(!is_inbound)
            });
        let mut conditions = self.link;
        for (_, impairment) in self.impairments.read().iter() {
            match impairment {
                Impairment::Partition { direction, links } => {
                    let is_cut =
                        if is_control { links.includes_control() } else { links.includes_peers() };
                    is_blackholed |= is_cut && direction.includes(is_inbound);
                }
                Impairment::Isolate(members) => {
                    is_blackholed |= members.binary_search(&link.remote).is_err()
                }
                Impairment::Degrade(degraded) => conditions = *degraded,
            }
        }
        let Link { delay, jitter, loss } = conditions;
        LinkCondition { delay, jitter, loss, is_blackholed }
    }
}
