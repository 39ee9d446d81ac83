//! `ceview node add`.

use std::net::Ipv4Addr;

use ceview_api::{Device, Inventory, InventoryRow, Operation};

use super::client_config::{KeyArguments, submit_client};
use crate::operator::format::format_list;
use crate::operator::submit::{DryRunArguments, submit_action};
use crate::options::GlobalOptions;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("link").multiple(true).requires("via").args(["lan_address", "wireguard_key", "write_config"]))]
pub struct Arguments {
    name: String,
    /// A tag of the node; repeatable, or separated by commas
    #[arg(long = "tag", value_name = "TAG", value_delimiter = ',')]
    tags: Vec<String>,
    /// The owner, which rules see while the node has no tags
    #[arg(long)]
    user: Option<String>,
    /// The node's location, which rules can select and compare
    #[arg(long)]
    site: Option<String>,
    /// The node's address in the mesh [default: a free one]
    #[arg(long, value_name = "IP")]
    address: Option<Ipv4Addr>,
    /// The device's gateways, which are agents with --gateway or --wireguard-endpoint: tag:NAME, or the name of one node
    #[arg(long, value_name = "SELECTOR", requires = "link")]
    via: Option<String>,
    /// The device's fixed address on the LAN of its gateways
    #[arg(long, value_name = "IP", conflicts_with_all = ["wireguard_key", "write_config"])]
    lan_address: Option<Ipv4Addr>,
    #[command(flatten)]
    client: KeyArguments,
    #[command(flatten)]
    preview: DryRunArguments,
}

pub fn add_node(options: &GlobalOptions, arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { name, tags, user, site, address, via, lan_address, client, preview } =
        arguments;
    let confirmation = match &via {
        Some(_) => format!("added the device {name}; `ceview node show {name}` names its gateway"),
        None => format!("{name} is in the inventory, for the agent that enrolls under this name"),
    };
    let row = InventoryRow {
        name,
        address,
        tags: Some(tags),
        user,
        site,
        via,
        lan_address,
        ..InventoryRow::default()
    };
    if row.via.is_some() && lan_address.is_none() {
        let build_row = |key| InventoryRow { wireguard_key: Some(key), ..row };
        return submit_client(options, client, build_row, preview, confirmation);
    }
    let operation = Operation::ImportInventory(Inventory { nodes: vec![row] });
    submit_action(options, &operation, preview, confirmation)
}

pub fn describe_link(device: &Device) -> String {
    match device.lan_address {
        Some(address) => format!("{address} via {}", device.via),
        None => format!("WireGuard client via {}", device.via),
    }
}

pub fn describe_gateways(device: &Device) -> String {
    let describe = |name: &String| match device.offline_gateways.contains(name) {
        true => format!("{name} (offline)"),
        false => name.clone(),
    };
    let standbys = format_list(device.standby_gateways.iter().map(describe));
    match (device.active_gateway.as_ref().map(describe), device.standby_gateways.is_empty()) {
        (Some(active), true) => format!("{active}, without a standby"),
        (Some(active), false) => format!("{active}; standby: {standbys}"),
        (None, false) => format!("none; waiting for {standbys}"),
        (None, true) => format!("none; start an agent of {} with --gateway", device.via),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_offline_standby_is_marked() {
        let device = Device {
            via: "tag:gateway".into(),
            lan_address: None,
            wireguard: None,
            active_gateway: Some("g2".into()),
            standby_gateways: vec!["g1".into()],
            offline_gateways: vec!["g1".into()],
        };
        assert_eq!(describe_gateways(&device), "g2; standby: g1 (offline)");
    }
}
