//! Converts devices between the API's types and the state machine's, and writes the files of
//! WireGuard clients.

use std::net::SocketAddr;

use ceview_api::{Device, InventoryRow, NodeState, ReadQuery, WireguardClient, WireguardConfig};
use ceview_model::{
    CLIENT_ADDRESS, CLIENT_DNS_ADDRESS, CLIENT_RANGE, DeviceLink, NodeId, WireguardKey,
};
use ceview_rollout::{DeviceRow, Mesh, Node, Refusal};
use ceview_tunnel::{DEFAULT_MTU, PrivateKey};
use utoipa_axum::routes;

use super::context::{JsonResult, Routes};
use super::convert::{get_node_state, resolve_node};
use super::extract::Path;
use super::reader::Reader;

/// Keeps a NAT's mapping open, so that peers can reach the client.
const KEEPALIVE_SECONDS: u32 = 25;

pub fn build_routes() -> Routes {
    Routes::new().routes(routes!(get_wireguard_config))
}

/// Get the `wg-quick` file of a stock WireGuard client, without its private key
#[utoipa::path(get, path = "/v1/nodes/{name}/wireguard-config", tag = "nodes", params(("name" = String, Path), ReadQuery),
    responses((status = OK, body = WireguardConfig)))]
async fn get_wireguard_config(
    reader: Reader,
    Path(name): Path<String>,
) -> JsonResult<WireguardConfig> {
    reader.scan_to_json(move |mesh| build_config(mesh, resolve_node(mesh, &name)?)).await
}

fn ensure_not_revoked(mesh: &Mesh, node: &Node) -> Result<(), Refusal> {
    let name = node.name();
    if get_node_state(mesh, node) != NodeState::Revoked {
        return Ok(());
    }
    Err(Refusal::conflict(format!("{name} is revoked"))
        .with_help(format!("run `ceview node remove {name}`, and add it again")))
}

fn build_config(mesh: &Mesh, node: &Node) -> Result<WireguardConfig, Refusal> {
    ensure_not_revoked(mesh, node)?;
    let name = node.name();
    let client = mesh.get_device(node.id()).map(|(device, _)| device);
    let client = (client.filter(|it| matches!(it.link, DeviceLink::Wireguard(_))))
        .ok_or_else(|| Refusal::not_found(format!("{name} is no WireGuard client")))?;
    let config = client.configs.iter().next_back().ok_or_else(|| {
        Refusal::conflict(format!("a rotation has retired the key of {name}"))
            .with_help(format!("run `ceview node set-key {name} --write-config FILE`"))
    })?;
    let gateway_key = PrivateKey::from_bytes(config.gateway_secret.0).public_key();
    let routes =
        Vec::from_iter(config.routes.iter().chain([&CLIENT_RANGE]).map(|it| it.to_string()));
    // A gateway can listen on 0.0.0.0, but no client can send there.
    let is_unspecified =
        |it: &str| it.parse::<SocketAddr>().is_ok_and(|it| it.ip().is_unspecified());
    let endpoint = mesh.find_client_endpoint(&client.via).filter(|it| !is_unspecified(it));
    let endpoint = endpoint.map(|it| it.to_string());
    let endpoint_line =
        endpoint.as_ref().map(|it| format!("Endpoint = {it}\n")).unwrap_or_default();
    let text = format!(
        "[Interface]\n\
         # {name} has the public key {key}\n\
         Address = {CLIENT_ADDRESS}/32\n\
         DNS = {CLIENT_DNS_ADDRESS}, {domain}\n\
         MTU = {DEFAULT_MTU}\n\n\
         [Peer]\n\
         PublicKey = {gateway_key}\n\
         AllowedIPs = {routes}\n\
         {endpoint_line}\
         PersistentKeepalive = {KEEPALIVE_SECONDS}\n",
        key = config.key,
        domain = ceview_model::DOMAIN,
        routes = routes.join(", "),
    );
    Ok(WireguardConfig { key: config.key.to_string(), endpoint, text })
}

pub fn describe_device(mesh: &Mesh, node: &Node) -> Option<Device> {
    let (device, group) = mesh.get_device(node.id())?;
    let (current, next) = (&device.configs.current, &device.configs.next);
    let (lan_address, wireguard) = match device.link {
        DeviceLink::Lan(address) => (Some(address), None),
        DeviceLink::Wireguard(key) => {
            let client = WireguardClient {
                key: key.to_string(),
                is_key_retired: current.is_none(),
                new_key: next.as_ref().map(|it| it.key.to_string()),
                is_gateway_key_exposed: (device.configs.iter())
                    .any(|it| Some(it.gateway_secret) != group.gateway_secret),
            };
            (None, Some(client))
        }
    };
    let get_name = |&node_id: &NodeId| Some(mesh.get_node(node_id)?.name().to_string());
    let gateways = group.active_gateway.iter().chain(&group.standby_gateways);
    let offline_gateways = gateways.filter(|&&node_id| {
        mesh.get_node(node_id).is_some_and(|it| get_node_state(mesh, it) != NodeState::Live)
    });
    Some(Device {
        via: device.via.to_string(),
        lan_address,
        wireguard,
        active_gateway: group.active_gateway.as_ref().and_then(get_name),
        standby_gateways: group.standby_gateways.iter().filter_map(get_name).collect(),
        offline_gateways: offline_gateways.filter_map(get_name).collect(),
    })
}

pub fn list_device_rows(mesh: &Mesh, rows: &[InventoryRow]) -> Result<Vec<DeviceRow>, Refusal> {
    rows.iter().filter_map(|row| to_device_row(mesh, row).transpose()).collect()
}

fn to_device_row(mesh: &Mesh, row: &InventoryRow) -> Result<Option<DeviceRow>, Refusal> {
    let parse_key = |field: &str, text: &Option<String>| {
        let key = text.as_deref().map(parse_client_key).transpose();
        key.map_err(|cause| Refusal::invalid(format!("invalid {field} of {:?}: {cause}", row.name)))
    };
    let key = parse_key("wireguard_key", &row.wireguard_key)?;
    let new_key = parse_key("new_wireguard_key", &row.new_wireguard_key)?;
    let via: Option<smol_str::SmolStr> =
        row.via.as_ref().map(|via| via.to_ascii_lowercase().into());
    let (via, link) = match (via, row.lan_address, key) {
        (None, None, None) if new_key.is_none() => return Ok(None),
        (None, None, None) => {
            ensure_not_revoked(mesh, mesh.find_node(&row.name)?)?;
            let (device, _) =
                mesh.get_device(mesh.find_node(&row.name)?.id()).ok_or_else(|| {
                    Refusal::invalid(format!(
                        "{} is no WireGuard client, so it has no key",
                        row.name
                    ))
                })?;
            (device.via.clone(), device.link)
        }
        (Some(via), Some(address), None) => (via, DeviceLink::Lan(address)),
        (Some(via), None, Some(key)) => (via, DeviceLink::Wireguard(key)),
        _ => {
            return Err(Refusal::invalid(format!(
                "the device {:?} needs via, and either lan_address or wireguard_key",
                row.name
            )));
        }
    };
    if let Some(secret) = key.or(new_key).and_then(|_| mesh.find_gateway_secret(&via))
        && [key, new_key].contains(&Some(PrivateKey::from_bytes(secret.0).public_key()))
    {
        let message = format!("the key of {:?} is the public key of its gateway", row.name);
        return Err(Refusal::invalid(message)
            .with_help("use the client's own public key, not the one under [Peer]"));
    }
    Ok(Some(DeviceRow { name: row.name.to_ascii_lowercase().into(), via, link, new_key }))
}

fn parse_client_key(text: &str) -> Result<WireguardKey, &'static str> {
    static ANY_KEY: std::sync::LazyLock<PrivateKey> =
        std::sync::LazyLock::new(PrivateKey::generate);
    let key = text.parse()?;
    let shared_key = ANY_KEY.derive_shared_key(key, "ceview client key validation");
    shared_key.map(|_| key).ok_or("no private key has this public key")
}
