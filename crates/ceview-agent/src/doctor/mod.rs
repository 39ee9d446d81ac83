//! `ceview doctor`: tests the network of a running node, and names the remedy for each fault.
//!
//! The probes run inside the agent, so that they meet the routes and firewall rules of its sockets.

mod diagnosis;
mod firewall;
mod packet_probes;
mod probes;

use std::net::{Ipv4Addr, SocketAddr};

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

pub(crate) use self::diagnosis::diagnose_exit;
pub(crate) use self::packet_probes::SynCapture;
use crate::apps::tun::Collisions;
use crate::control::NodeDialer;
use crate::{NodeHandle, StatusReport};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Ok,
    /// The node carries traffic, but slower, at more cost or with less redundancy than it could.
    Warning,
    Failed,
    /// Every probe failed, but they cannot cover all that the node may carry.
    Inconclusive,
    /// Another check's result leaves nothing to measure.
    Skipped,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Check {
    pub name: SmolStr,
    pub verdict: Verdict,
    pub finding: String,
    pub remedy: Option<String>,
}

/// What the node's task knows.
pub(crate) struct Subject {
    pub status: StatusReport,
    pub dialer: NodeDialer,
    /// The name, overlay address and direct endpoints of each peer.
    pub peers: Vec<(SmolStr, Ipv4Addr, Vec<SocketAddr>)>,
    /// `None` without a kernel interface.
    pub collisions: Option<Collisions>,
}

/// Takes up to about 20 s, and sends a few kilobytes to each controller.
pub(crate) async fn run_checks(node: &NodeHandle, subject: &Subject, has_tun: bool) -> Vec<Check> {
    let mut measurements = probes::measure_network(subject, has_tun).await;
    if has_tun {
        measurements.firewall = firewall::probe_firewall(node).await;
    }
    diagnosis::diagnose_node(&measurements)
}
