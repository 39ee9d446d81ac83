//! Converts devices between the API's types and the state machine's.

use ceview_api::{Device, InventoryRow};
use ceview_model::{DeviceLink, NodeId};
use ceview_rollout::{DeviceRow, Mesh, Node, Refusal};

pub fn describe_device(mesh: &Mesh, node: &Node) -> Option<Device> {
    let (device, group) = mesh.get_device(node.id())?;
    let DeviceLink::Lan(lan_address) = device.link;
    let get_name = |&node_id: &NodeId| Some(mesh.get_node(node_id)?.name().to_string());
    Some(Device {
        via: device.via.to_string(),
        lan_address,
        active_gateway: group.active_gateway.as_ref().and_then(get_name),
        standby_gateways: group.standby_gateways.iter().filter_map(get_name).collect(),
    })
}

pub fn list_device_rows(rows: &[InventoryRow]) -> Result<Vec<DeviceRow>, Refusal> {
    let to_device_row = |row: &InventoryRow| match (&row.via, row.lan_address) {
        (None, None) => None,
        (Some(via), Some(address)) => Some(Ok(DeviceRow {
            name: row.name.to_ascii_lowercase().into(),
            via: via.to_ascii_lowercase().into(),
            link: DeviceLink::Lan(address),
        })),
        _ => Some(Err(Refusal::invalid(format!(
            "the device {:?} needs both via and lan_address",
            row.name
        )))),
    };
    rows.iter().filter_map(to_device_row).collect()
}
