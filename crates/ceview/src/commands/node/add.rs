//! `ceview node add`.

use std::net::Ipv4Addr;

use ceview_api::{Device, Inventory, InventoryRow, Operation};

use crate::operator::format::format_list;
use crate::operator::submit::{DryRunArguments, submit_action};
use crate::options::GlobalOptions;

#[derive(clap::Args)]
pub struct Arguments {
    name: String,
    /// A tag of the node; repeatable, or separated by commas
    #[arg(long = "tag", value_name = "TAG", value_delimiter = ',')]
    tags: Vec<String>,
    /// The owner, which rules see while the node has no tags
    #[arg(long)]
    user: Option<String>,
    /// The node's address in the mesh [default: a free one]
    #[arg(long, value_name = "IP")]
    address: Option<Ipv4Addr>,
    /// The device's gateways, which run `ceview agent --gateway`: tag:NAME, or the name of one node
    #[arg(long, value_name = "SELECTOR", requires = "lan_address")]
    via: Option<String>,
    /// The device's fixed address on the LAN of its gateways
    #[arg(long, value_name = "IP", requires = "via")]
    lan_address: Option<Ipv4Addr>,
    #[command(flatten)]
    preview: DryRunArguments,
}

pub fn add_node(options: &GlobalOptions, arguments: Arguments) -> anyhow::Result<()> {
    let Arguments { name, tags, user, address, via, lan_address, preview } = arguments;
    let confirmation = match &via {
        Some(_) => format!("added the device {name}; `ceview node show {name}` names its gateway"),
        None => format!("{name} is in the inventory, for the agent that enrolls under this name"),
    };
    let row = InventoryRow {
        name,
        address,
        tags: Some(tags),
        user,
        export_digest: None,
        via,
        lan_address,
    };
    let operation = Operation::ImportInventory(Inventory { nodes: vec![row] });
    submit_action(options, &operation, preview, confirmation)
}

pub fn describe_gateways(device: &Device) -> String {
    let standbys = format_list(&device.standby_gateways);
    match (&device.active_gateway, device.standby_gateways.is_empty()) {
        (Some(active), true) => format!("{active}, without a standby"),
        (Some(active), false) => format!("{active}; standby: {standbys}"),
        (None, false) => format!("none; waiting for {standbys}"),
        (None, true) => format!("none; start an agent of {} with --gateway", device.via),
    }
}
