//! What `ceview status` and `ceview doctor` show about a gateway's devices.

use std::net::Ipv4Addr;
use std::sync::Arc;

use ceview_model::{DeviceLink, Generation, NodeId, format_device_name};
use ceview_node::Node;
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::device::{Device, LastHop};
use crate::doctor::{Check, Verdict};

const MAX_EXAMPLE_COUNT: usize = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GatewayState {
    pub router_address: Option<Ipv4Addr>,
    /// Where WireGuard clients send.
    pub endpoint: SmolStr,
    pub groups: Vec<GroupReport>,
    /// The devices that this gateway carries.
    pub devices: Vec<DeviceReport>,
    /// Why the gateway has no working interface that is known to lead to its LAN.
    #[serde(default)]
    pub lan_error: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupReport {
    pub via: SmolStr,
    pub device_count: usize,
    pub role: GroupRole,
    /// Why a standby lacks the current keys of the devices.
    pub error: Option<String>,
    /// The gateway is active, and one of its standbys has stopped fetching those keys.
    #[serde(default)]
    pub has_silent_standby: bool,
}

impl GroupReport {
    pub fn describe_role(&self) -> String {
        let suffix = if self.has_silent_standby { ", with a standby that is offline" } else { "" };
        format!("{}{suffix}", self.role)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupRole {
    Active,
    ActiveWithoutStandby,
    /// A standby that has taken over with copies of the nodes.
    ActiveWithoutController,
    Standby,
    StandbyWithCopies,
    /// It has not heard the active gateway.
    Inactive,
}

impl std::fmt::Display for GroupRole {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(match self {
            Self::Active => "active",
            Self::ActiveWithoutStandby => "active, without a standby",
            Self::ActiveWithoutController => "active, after a takeover without a controller",
            Self::Standby => "standby",
            Self::StandbyWithCopies => "standby, ready to take over without a controller",
            Self::Inactive => "neither active nor a standby",
        })
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DeviceReport {
    pub name: SmolStr,
    pub addresses: Vec<Ipv4Addr>,
    /// The LAN address, or the endpoint of a WireGuard client.
    pub link: String,
    pub generation: Generation,
    /// The time since the last ARP packet of a LAN host, or the last datagram of a client.
    pub last_seen_ms: Option<u64>,
    /// Why its node does not forward.
    pub error: Option<String>,
    /// Its node has only just started, so `error` is no fault yet.
    #[serde(default)]
    pub is_new: bool,
}

/// `error` says why there is no `device`.
pub(super) async fn describe_device(
    node_id: NodeId,
    link: DeviceLink,
    device: Result<Arc<Device>, &'static str>,
    is_new: bool,
) -> DeviceReport {
    let mut report = DeviceReport {
        name: format_device_name(node_id),
        addresses: Vec::new(),
        link: match link {
            DeviceLink::Lan(address) => address.to_string(),
            DeviceLink::Wireguard(_) => "WireGuard".into(),
        },
        generation: Generation::default(),
        last_seen_ms: None,
        error: device.as_ref().err().map(ToString::to_string),
        is_new,
    };
    let Ok(device) = device else { return report };
    let seen_at = match &device.last_hop {
        LastHop::Lan(neighbor) => neighbor.probe(),
        LastHop::Client(client, _) => {
            let tunnel = client.tunnel.lock();
            report.link.extend(tunnel.path.map(|path| format!(" from {}", path.get_address())));
            tunnel.received_at
        }
    };
    report.last_seen_ms = seen_at.map(|time| time.elapsed().as_millis() as u64);
    report.error =
        device.node.get_state().forwarding.err().map(|it| format!("not forwarding: {it}"));
    let read_record =
        |node: &Node| node.client().view().map(|it| (it.local.clone(), it.head.generation));
    if let Some((record, generation)) = device.node.read_node(read_record).await.flatten() {
        (report.name, report.generation) = (record.identity.name.clone(), generation);
        report.addresses = record.addresses.iter().collect();
    }
    report
}

fn build_check(name: &str, verdict: Verdict, finding: String, remedy: &str) -> Check {
    Check {
        name: name.into(),
        verdict,
        finding,
        remedy: (!remedy.is_empty()).then(|| remedy.into()),
    }
}

impl GatewayState {
    pub(crate) fn diagnose(&self) -> Vec<Check> {
        if let Some(error) = &self.lan_error {
            let remedy = "connect the LAN's interface, and give it an address in the LAN's subnet";
            return vec![build_check("gateway", Verdict::Failed, error.clone(), remedy)];
        }
        if self.groups.is_empty() {
            let remedy = "run `ceview node add NAME --via SELECTOR` with this node's tag or name";
            let finding = "no device has this node as its gateway".into();
            return vec![build_check("gateway", Verdict::Warning, finding, remedy)];
        }
        let groups = self.groups.iter().map(|group @ GroupReport { via, role, error, .. }| {
            let (verdict, remedy) = match role {
                GroupRole::Inactive => (
                    Verdict::Warning,
                    "give both gateways the same --gateway, on one Ethernet segment",
                ),
                GroupRole::Active if group.has_silent_standby => (
                    Verdict::Warning,
                    "start the standby that `ceview node show DEVICE` names, and allow TCP between \
                     the gateways' LAN addresses",
                ),
                GroupRole::Standby if error.is_some() => {
                    (Verdict::Warning, "allow TCP between the gateways' LAN addresses")
                }
                _ => (Verdict::Ok, ""),
            };
            let cause = error.as_ref().map(|it| format!("; it lacks the devices' keys: {it}"));
            build_check(
                "gateway",
                verdict,
                format!("via {via}: {}{}", group.describe_role(), cause.unwrap_or_default()),
                remedy,
            )
        });
        groups.chain((!self.devices.is_empty()).then(|| self.diagnose_devices())).collect()
    }

    fn diagnose_devices(&self) -> Check {
        let describe = |is_match: &dyn Fn(&&DeviceReport) -> bool| {
            let matches = Vec::from_iter(self.devices.iter().filter(is_match));
            let examples = matches.iter().take(MAX_EXAMPLE_COUNT).map(|it| {
                let error = it.error.as_ref().map(|error| format!(": {error}"));
                format!("{} ({}{})", it.name, it.link, error.unwrap_or_default())
            });
            let (count, examples) = (matches.len(), Vec::from_iter(examples).join(", "));
            (count > 0).then(|| format!("{count} of {}, such as {examples}", self.devices.len()))
        };
        if let Some(devices) = describe(&|it| it.error.is_some() && !it.is_new) {
            let remedy = "run `ceview node show NAME`, and read this agent's log";
            return build_check(
                "devices",
                Verdict::Failed,
                format!("not carried: {devices}"),
                remedy,
            );
        }
        if let Some(devices) = describe(&|it| it.error.is_some()) {
            let remedy = "run this command again in 10 s";
            return build_check(
                "devices",
                Verdict::Warning,
                format!("starting: {devices}"),
                remedy,
            );
        }
        // A LAN host is asked again after 10 s, and a client sends a keepalive every 25 s.
        match describe(&|it| it.last_seen_ms.is_none_or(|ms| ms > 60_000)) {
            Some(devices) => {
                let remedy =
                    "switch the device on, and check its LAN address or its WireGuard file";
                build_check("devices", Verdict::Warning, format!("silent: {devices}"), remedy)
            }
            None => build_check(
                "devices",
                Verdict::Ok,
                format!("all {} answer", self.devices.len()),
                "",
            ),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_device_whose_node_is_starting_is_no_failure() {
        for (is_new, expected) in [(true, Verdict::Warning), (false, Verdict::Failed)] {
            let link = DeviceLink::Lan(Ipv4Addr::new(192, 168, 1, 40));
            let report = describe_device(NodeId(1), link, Err("its node is not running"), is_new);
            let devices = vec![futures::executor::block_on(report)];
            let state = GatewayState {
                router_address: None,
                endpoint: "".into(),
                groups: vec![],
                devices,
                lan_error: None,
            };
            assert_eq!(state.diagnose_devices().verdict, expected);
        }
    }
}
