//! `ceview doctor`: tests the network of a running node, and names the remedy for each fault.
//!
//! The probes run inside the agent, so that they meet the routes and firewall rules of its sockets.
//! `remote` runs them, and those of `ceview trace`, for a controller.

mod diagnosis;
mod firewall;
mod packet_probes;
mod probe_tap;
mod probes;
mod remote;
mod time_limit;

use std::net::{Ipv4Addr, SocketAddr};
use std::time::Duration;

pub use ceview_model::diagnostics::{Check, Verdict};
use futures::future::{OptionFuture, join};
use smol_str::SmolStr;

pub(crate) use self::diagnosis::diagnose_exit;
use self::firewall::{FirewallResult, probe_firewall};
pub(crate) use self::packet_probes::ProbeCapture;
pub(crate) use self::probe_tap::ProbeTap;
pub(crate) use self::remote::{DiagnosticJob, NodeOwner};
use self::time_limit::TimeLimit;
use crate::apps::tun::Collisions;
use crate::control::NodeDialer;
use crate::{NodeHandle, StatusReport};

/// What the node's task knows.
pub(crate) struct Subject {
    pub status: StatusReport,
    pub dialer: NodeDialer,
    /// The name, overlay address and direct endpoints of each peer.
    pub peers: Vec<(SmolStr, Ipv4Addr, Vec<SocketAddr>)>,
    /// `None` without a kernel interface.
    pub collisions: Option<Collisions>,
}

/// Takes up to `time_limit`, or else about 20 s, and sends a few kilobytes to each controller.
pub(crate) async fn run_checks(
    node: &NodeHandle,
    subject: &Subject,
    has_tun: bool,
    time_limit: Option<Duration>,
) -> Vec<Check> {
    let limit = TimeLimit::new(time_limit);
    let firewall = has_tun.then(|| limit.run_probe("firewall", 100, probe_firewall(node)));
    let (mut measurements, firewall) =
        join(probes::measure_network(subject, has_tun, &limit), OptionFuture::from(firewall)).await;
    measurements.firewall = firewall.and_then(|it| it.unwrap_or(Some(FirewallResult::TimedOut)));
    let mut checks = diagnosis::diagnose_node(&measurements);
    limit.qualify_checks(&mut checks);
    checks
}
