//! Reads the operator's policy and CSV files. `-` stands for standard input.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use anyhow::Context;
use ceview_api::InventoryRow;
use ceview_policy::{Inventory, MAX_CSV_BYTES, MAX_POLICY_BYTES};

use super::mesh_formats::{MeshFormat, convert_to_inventory};
use crate::exit::Failure;
use crate::output::warn;

/// Headscale writes about 1 kB for each node.
const MAX_MESH_FILE_BYTES: usize = 1 << 30;
const MAX_WARNING_COUNT: usize = 20;

fn read_text(path: &Path, max_bytes: usize) -> anyhow::Result<String> {
    let read_bytes = || -> io::Result<_> {
        let source: Box<dyn Read> =
            if path == "-" { Box::new(io::stdin()) } else { Box::new(File::open(path)?) };
        let mut bytes = Vec::new();
        source.take(max_bytes as u64 + 1).read_to_end(&mut bytes)?;
        Ok(bytes)
    };
    let bytes = read_bytes().with_context(|| format!("cannot read {path:?}"))?;
    anyhow::ensure!(
        bytes.len() <= max_bytes,
        "{path:?} exceeds the size limit of {max_bytes} bytes"
    );
    String::from_utf8(bytes).map_err(|error| {
        let message = format!("{path:?} is not UTF-8 text: {}", error.utf8_error());
        Failure::failed(message).with_help("save it with the encoding UTF-8").into()
    })
}

pub fn read_policy(path: &Path) -> anyhow::Result<String> {
    read_text(path, MAX_POLICY_BYTES)
}

pub fn read_csv<T>(
    path: &Path,
    parse: fn(&str) -> Result<T, ceview_policy::CsvError>,
) -> anyhow::Result<T> {
    parse(&read_text(path, MAX_CSV_BYTES)?).with_context(|| format!("{path:?}"))
}

pub fn read_inventory_file(path: &Path) -> anyhow::Result<Inventory> {
    let inventory = read_csv(path, ceview_policy::read_inventory)?;
    print_warnings(path, &inventory.warnings);
    Ok(inventory)
}

fn print_warnings(path: &Path, warnings: &[impl std::fmt::Display]) {
    let (warnings, omitted) = warnings.split_at(warnings.len().min(MAX_WARNING_COUNT));
    warnings.iter().for_each(|warning| warn(&format!("{path:?}: {warning}")));
    if !omitted.is_empty() {
        warn(&format!("{path:?}: {} more warnings", omitted.len()));
    }
}

/// Returns the machines of another mesh as an inventory in CSV.
pub fn convert_mesh_file(path: &Path, format: MeshFormat) -> anyhow::Result<String> {
    let text = read_text(path, MAX_MESH_FILE_BYTES)?;
    let conversion = convert_to_inventory(&text, format).with_context(|| format!("{path:?}"))?;
    print_warnings(path, &conversion.warnings);
    Ok(conversion.csv)
}

pub fn read_mesh_rows(path: &Path, format: MeshFormat) -> anyhow::Result<Vec<InventoryRow>> {
    let inventory = ceview_policy::read_inventory(&convert_mesh_file(path, format)?)
        .with_context(|| format!("the result of `ceview inventory convert` for {path:?}"))?;
    Ok(convert_rows(inventory))
}

pub fn read_inventory_rows(path: &Path) -> anyhow::Result<Vec<InventoryRow>> {
    read_inventory_file(path).map(convert_rows)
}

fn convert_rows(
    Inventory { rows, has_user_column, has_site_column, .. }: Inventory,
) -> Vec<InventoryRow> {
    let to_row =
        |ceview_policy::InventoryRow { identity, address, export_digest, device }| InventoryRow {
            name: identity.name.into(),
            address,
            export_digest,
            tags: Some(identity.tags.into_iter().map(String::from).collect()),
            user: has_user_column.then(|| identity.user.unwrap_or_default().into()),
            site: has_site_column.then(|| identity.site.unwrap_or_default().into()),
            lan_address: match device {
                Some((_, ceview_model::DeviceLink::Lan(address), _)) => Some(address),
                _ => None,
            },
            wireguard_key: match device {
                Some((_, ceview_model::DeviceLink::Wireguard(key), _)) => Some(key.to_string()),
                _ => None,
            },
            new_wireguard_key: device.as_ref().and_then(|it| Some(it.2?.to_string())),
            via: device.map(|(via, ..)| via.into()),
        };
    rows.into_iter().map(to_row).collect()
}
