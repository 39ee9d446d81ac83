//! The keys and files of stock WireGuard clients. A private key never leaves this machine.

use std::path::{Path, PathBuf};

use anyhow::Context;
use ceview_api::{Client, Inventory, InventoryRow, Operation, WireguardClient};
use ceview_model::WireguardKey;
use ceview_wireguard::PrivateKey;

use crate::exit::Failure;
use crate::operator::output_file::build_output_path_parser;
use crate::operator::submit::{DryRunArguments, print_preview, report_warnings};
use crate::options::GlobalOptions;
use crate::output::{print_result, warn};

const INTERFACE_HEADING: &str = "[Interface]\n";
/// `wg-quick` and the Android app name the interface after the file.
const MAX_TUNNEL_NAME_LENGTH: usize = 15;

#[derive(clap::Args)]
pub struct KeyArguments {
    /// The public key of a stock WireGuard client [default: a new key, whose private half goes into FILE]
    #[arg(long, value_name = "KEY")]
    wireguard_key: Option<WireguardKey>,
    /// Write the client's file, for `wg-quick` and the WireGuard apps
    #[arg(long, value_name = "FILE", value_parser = build_output_path_parser())]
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
    #[arg(long, value_name = "FILE", value_parser = build_output_path_parser())]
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
        let private_key = ExistingFile::read(&path)?.take_private_key(&path, key)?;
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
    let file = path.as_deref().map(ExistingFile::read).transpose()?.unwrap_or_default();
    let is_complete = file.is_complete;
    let private_key = match (&path, wireguard_key) {
        (Some(path), Some(key)) => file.take_private_key(path, key)?,
        (Some(path), None) if is_complete => {
            return Err(build_overwrite_error(format!("{path:?} is already a client's file")));
        }
        // An earlier run that did not finish may have made the key of its incomplete file valid.
        (_, None) => Some(file.private_key.unwrap_or_else(PrivateKey::generate)),
        (None, Some(_)) => None,
    };
    let key =
        wireguard_key.or(private_key.as_ref().map(PrivateKey::public_key)).context("no key")?;
    let row = build_row(key.to_string());
    let (name, is_replacement) = (row.name.clone(), row.new_wireguard_key.is_some());
    let operation = Operation::ImportInventory(Inventory { nodes: vec![row] });
    options.run_with_client(async |client| {
        if preview.dry_run {
            return print_preview(options, client, &operation).await;
        }
        let mut confirmation = confirmation;
        if is_replacement && is_key_in_use(client, &name, key).await {
            confirmation = format!("{name} already uses this key, so nothing has changed");
        }
        if let Some(path) = path.as_ref().filter(|_| !is_complete) {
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

/// The request that follows reports any error.
async fn is_key_in_use(client: &Client, name: &str, key: WireguardKey) -> bool {
    let device = client.get_node(name, 0).await.ok().and_then(|it| it.node.device);
    device.and_then(|it| it.wireguard).is_some_and(|it| it.key == key.to_string())
}

/// What `--write-config` would replace. The default stands for a missing or empty file.
#[derive(Default)]
struct ExistingFile {
    private_key: Option<PrivateKey>,
    /// It has more than what [`submit_client`] writes before its request.
    is_complete: bool,
}

impl ExistingFile {
    /// Refuses any file but a client's, because it may be the only copy of another secret.
    fn read(path: &Path) -> anyhow::Result<Self> {
        let bytes = match std::fs::read(path) {
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Vec::new(),
            result => result.with_context(|| format!("cannot read {path:?}"))?,
        };
        let text = String::from_utf8_lossy(&bytes);
        let lines = text.trim_start_matches('\u{feff}').lines();
        let lines = lines.filter_map(|line| line.split('#').next()).map(str::trim);
        let lines = Vec::from_iter(lines.filter(|line| !line.is_empty()));
        let has_heading = lines.iter().any(|it| it.eq_ignore_ascii_case(INTERFACE_HEADING.trim()));
        let mut fields = lines.iter().filter_map(|line| line.split_once('='));
        let field = fields.find(|(name, _)| name.trim().eq_ignore_ascii_case("PrivateKey"));
        let key = field.map(|(_, value)| value.parse::<WireguardKey>()).transpose();
        match key {
            Ok(key) if text.trim().is_empty() || has_heading => Ok(Self {
                private_key: key.map(|key| PrivateKey::from_bytes(key.0)),
                is_complete: lines.len() > 1 + usize::from(key.is_some()),
            }),
            _ => Err(Failure::usage(format!("{path:?} exists, and is no valid WireGuard file"))
                .with_help("choose another --write-config")
                .into()),
        }
    }

    /// Returns the file's private key, which has to be that of `public_key` if there is one.
    fn take_private_key(
        self,
        path: &Path,
        public_key: WireguardKey,
    ) -> anyhow::Result<Option<PrivateKey>> {
        match self.private_key.as_ref().map(PrivateKey::public_key) {
            Some(key) if key != public_key => {
                Err(build_overwrite_error(format!("{path:?} has the private key of {key}")))
            }
            _ => Ok(self.private_key),
        }
    }
}

fn build_overwrite_error(message: String) -> anyhow::Error {
    let help = "choose another --write-config; `ceview node config NAME --write-config FILE` \
                updates the file of a client's newest key";
    Failure::usage(message).with_help(help).into()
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
    if let Some(key) = private_key.map(PrivateKey::public_key)
        && key.to_string() != config.key
    {
        let message =
            format!("{name} has the newer key {}, so {path:?} was not written", config.key);
        return Err(Failure::usage(message).with_help("use the file of that key").into());
    }
    write_file(path, &config.text, private_key)?;
    if !is_tunnel_file_name(path) {
        warn(&format!(
            "`wg-quick` and the apps refuse the name of {path:?}; on the client, name it NAME.conf, \
             with up to {MAX_TUNNEL_NAME_LENGTH} letters, digits or `_=+.-` in NAME"
        ));
    }
    if config.endpoint.is_none() {
        warn(&format!(
            "{path:?} has no Endpoint; start a gateway of {name} whose --wireguard-endpoint the \
             client can reach, then {repeat}"
        ));
    }
    if private_key.is_none() {
        warn(&format!("{path:?} has no PrivateKey; add that of {} under [Interface]", config.key));
    }
    Ok(())
}

fn is_tunnel_file_name(path: &Path) -> bool {
    let name = path.file_name().and_then(|name| name.to_str()?.strip_suffix(".conf"));
    name.is_some_and(|name| {
        (1..=MAX_TUNNEL_NAME_LENGTH).contains(&name.len())
            && name.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"_=+.-".contains(&byte))
    })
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
