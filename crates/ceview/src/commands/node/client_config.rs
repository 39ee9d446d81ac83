//! The keys and files of stock WireGuard clients. A private key never leaves this machine.

use std::path::{Path, PathBuf};

use anyhow::Context;
use ceview_api::{Client, Inventory, InventoryRow, Operation, WireguardClient};
use ceview_model::WireguardKey;
use ceview_wireguard::PrivateKey;

use crate::exit::Failure;
use crate::operator::submit::{DryRunArguments, print_preview, report_warnings};
use crate::options::GlobalOptions;
use crate::output::{print_result, warn};

const INTERFACE_HEADING: &str = "[Interface]\n";

#[derive(clap::Args)]
pub struct KeyArguments {
    /// The public key of a stock WireGuard client [default: a new key, whose private half goes into FILE]
    #[arg(long, value_name = "KEY")]
    wireguard_key: Option<WireguardKey>,
    /// Write the client's file, for `wg-quick` and the WireGuard apps
    #[arg(long, value_name = "FILE")]
    write_config: Option<PathBuf>,
}

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("key").multiple(true).required(true).args(["wireguard_key", "write_config"]))]
pub struct SetKeyArguments {
    name: String,
    #[command(flatten)]
    client: KeyArguments,
    #[command(flatten)]
    preview: DryRunArguments,
}

#[derive(clap::Args)]
pub struct ConfigArguments {
    name: String,
    /// Write the file instead of printing it; keeps the client's private key if FILE has it
    #[arg(long, value_name = "FILE")]
    write_config: Option<PathBuf>,
}

pub fn set_key(options: &GlobalOptions, arguments: SetKeyArguments) -> anyhow::Result<()> {
    let SetKeyArguments { name, client, preview } = arguments;
    let confirmation = format!("{name} has a new key, whose first handshake retires the old one");
    let build_row = |key| InventoryRow { name, new_wireguard_key: Some(key), ..Default::default() };
    submit_client(options, client, build_row, preview, confirmation)
}

pub fn export_config(options: &GlobalOptions, arguments: ConfigArguments) -> anyhow::Result<()> {
    let ConfigArguments { name, write_config } = arguments;
    options.run_with_client(async |client| {
        let config = client.get_wireguard_config(&name).await?;
        let Some(path) = write_config else {
            return print_result(options.json, &config, |it| it.text.trim_end().into());
        };
        let key = config.key.parse().map_err(anyhow::Error::msg)?;
        let private_key = read_private_key(&path, key)?;
        write_config_file(client, &name, &path, private_key.as_ref()).await?;
        print_message(options, format!("wrote {path:?}"))
    })
}

/// Imports the row that `build_row` returns for the client's public key, and writes the client's file.
pub fn submit_client(
    options: &GlobalOptions,
    KeyArguments { wireguard_key, write_config: path }: KeyArguments,
    build_row: impl FnOnce(String) -> InventoryRow,
    preview: DryRunArguments,
    confirmation: String,
) -> anyhow::Result<()> {
    let generated = wireguard_key.is_none().then(PrivateKey::generate);
    let key = generated.as_ref().map(PrivateKey::public_key).or(wireguard_key).context("no key")?;
    let stored = path.as_deref().map(|path| read_private_key(path, key)).transpose()?;
    let (private_key, row) = (generated.or(stored.flatten()), build_row(key.to_string()));
    let name = row.name.clone();
    let operation = Operation::ImportInventory(Inventory { nodes: vec![row] });
    options.run_with_client(async |client| {
        if preview.dry_run {
            return print_preview(options, client, &operation).await;
        }
        if let Some(path) = &path {
            // The key is stored before it becomes valid, and only once the request is known to be.
            client.preview(&operation).await?;
            write_file(path, INTERFACE_HEADING, private_key.as_ref())?;
        }
        report_warnings(client.submit(&operation).await?);
        let Some(path) = &path else { return print_message(options, confirmation) };
        write_config_file(client, &name, path, private_key.as_ref()).await?;
        print_message(options, format!("{confirmation}\nwrote {path:?}"))
    })
}

fn print_message(options: &GlobalOptions, message: String) -> anyhow::Result<()> {
    print_result(options.json, &serde_json::json!({ "message": message }), |_| message)
}

/// Returns the private key in the file at `path`, if it has one. It has to be that of `public_key`,
/// because the file may be its only copy.
fn read_private_key(path: &Path, public_key: WireguardKey) -> anyhow::Result<Option<PrivateKey>> {
    let text = match std::fs::read_to_string(path) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(None),
        result => result.with_context(|| format!("cannot read {path:?}"))?,
    };
    let mut fields = text.lines().filter_map(|line| line.split('#').next()?.split_once('='));
    let field = fields.find(|(name, _)| name.trim().eq_ignore_ascii_case("PrivateKey"));
    let Some(WireguardKey(bytes)) = field.and_then(|(_, value)| value.parse().ok()) else {
        return Ok(None);
    };
    let private_key = PrivateKey::from_bytes(bytes);
    if private_key.public_key() != public_key {
        let message = format!("{path:?} has the private key of {}", private_key.public_key());
        return Err(Failure::usage(message)
            .with_help("name another file, or delete that one")
            .into());
    }
    Ok(Some(private_key))
}

async fn write_config_file(
    client: &Client,
    name: &str,
    path: &Path,
    private_key: Option<&PrivateKey>,
) -> anyhow::Result<()> {
    let repeat = format!("run `ceview node config {name} --write-config {}`", path.display());
    let config = client.get_wireguard_config(name).await;
    let config = config.with_context(|| format!("{path:?} is incomplete; {repeat}"))?;
    write_file(path, &config.text, private_key)?;
    if config.endpoint.is_none() {
        warn(&format!("{path:?} has no Endpoint; start a gateway of {name}, then {repeat}"));
    }
    if private_key.is_none() {
        warn(&format!("{path:?} has no PrivateKey; add that of {} under [Interface]", config.key));
    }
    Ok(())
}

fn write_file(path: &Path, text: &str, private_key: Option<&PrivateKey>) -> anyhow::Result<()> {
    let line = private_key.map(|key| format!("PrivateKey = {}\n", WireguardKey(*key.as_bytes())));
    let heading = format!("{INTERFACE_HEADING}{}", line.unwrap_or_default());
    ceview_proto::write_secret_file(path, text.replacen(INTERFACE_HEADING, &heading, 1).as_bytes())
        .with_context(|| format!("cannot write {path:?}"))
}

pub fn describe_keys(client: &WireguardClient) -> String {
    let WireguardClient { key, is_key_retired, new_key, is_gateway_key_exposed } = client;
    let mut text = if *is_key_retired { format!("{key} (retired)") } else { key.clone() };
    text.extend(new_key.as_ref().map(|key| format!("; new, without a handshake yet: {key}")));
    text.extend(is_gateway_key_exposed.then_some(
        "; a former gateway can pose as its gateway until it has a file from `ceview node set-key`",
    ));
    text
}
