//! `ceview inventory`.

use std::path::PathBuf;

use ceview_api::{Inventory, InventoryRow, Node, NodeFilter, NodeState, Operation};
use ceview_policy::write_table;

use crate::operator::format::format_quantity;
use crate::operator::input::{convert_mesh_file, read_inventory_rows, read_mesh_rows};
use crate::operator::mesh_formats::MeshFormat;
use crate::operator::submit::{DryRunArguments, submit_action};
use crate::options::GlobalOptions;
use crate::output::print_result;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Reserve names, addresses and tags, which nodes get when they enroll under those names
    Import {
        /// The columns name, address, tags, user and site, and for devices via with lan_address or wireguard_key; or - for standard input
        #[arg(value_name = "CSV")]
        file: PathBuf,
        /// Read the file of another mesh instead of CSV
        #[arg(long, value_name = "FORMAT")]
        from: Option<MeshFormat>,
        #[command(flatten)]
        preview: DryRunArguments,
    },
    /// Print the machines of another mesh as CSV, to which you can add names and tags before `import`
    Convert {
        /// Or - for standard input
        file: PathBuf,
        #[arg(long, value_name = "FORMAT")]
        from: MeshFormat,
    },
    /// Print every node that is neither revoked nor ephemeral, with its queued tags, as CSV that `import` reads
    Export,
}

pub fn run(arguments: Arguments, options: &GlobalOptions) -> anyhow::Result<()> {
    match arguments {
        Arguments::Convert { file, from } => {
            let csv = convert_mesh_file(&file, from)?;
            print_result(options.json, &serde_json::json!({ "csv": csv }), |_| csv)
        }
        Arguments::Import { file, from, preview } => {
            let nodes = match from {
                Some(format) => read_mesh_rows(&file, format)?,
                None => read_inventory_rows(&file)?,
            };
            let confirmation = format!("imported {}", format_quantity(nodes.len() as u64, "row"));
            submit_action(
                options,
                &Operation::ImportInventory(Inventory { nodes }),
                preview,
                confirmation,
            )
        }
        Arguments::Export => options.run_with_client(async |client| {
            let nodes = client.list_nodes(&NodeFilter::default()).await?.into_iter();
            let to_row = |Node {
                              name,
                              addresses,
                              target_address,
                              tags,
                              user,
                              site,
                              queued,
                              export_digest,
                              device,
                              ..
                          }| {
                // Like `policy get`, so that applying both undoes no queued change.
                let (tags, user, site) =
                    queued.map_or((tags, user, site), |it| (it.tags, it.user, it.site));
                let client = device.as_ref().and_then(|device| device.wireguard.as_ref());
                InventoryRow {
                    name,
                    address: target_address.or(addresses.first().copied()),
                    tags: Some(tags),
                    user,
                    site,
                    export_digest,
                    lan_address: device.as_ref().and_then(|device| device.lan_address),
                    wireguard_key: client.map(|client| client.key.clone()),
                    new_wireguard_key: client.and_then(|client| client.new_key.clone()),
                    via: device.map(|device| device.via),
                }
            };
            // The row of an ephemeral node would outlive it, and reserve its name and its tag.
            let nodes = nodes.filter(|node| node.state != NodeState::Revoked && !node.is_ephemeral);
            let rows: Vec<_> = nodes.map(to_row).collect();
            print_result(options.json, &rows, |rows| format_inventory(rows))
        }),
    }
}

/// Omits the columns of sites and of devices if no row has any.
fn format_inventory(rows: &[InventoryRow]) -> String {
    type Column = (&'static str, fn(&InventoryRow) -> Option<String>);
    let mut columns: Vec<Column> = vec![
        ("name", |row| Some(row.name.clone())),
        ("address", |row| row.address.map(|address| address.to_string())),
        ("tags", |row| row.tags.as_ref().map(|tags| tags.join(" "))),
        ("user", |row| row.user.clone()),
        ("export_digest", |row| row.export_digest.clone()),
    ];
    if rows.iter().any(|row| row.site.is_some()) {
        columns.insert(4, ("site", |row| row.site.clone()));
    }
    if rows.iter().any(|row| row.via.is_some()) {
        columns.extend::<[Column; 4]>([
            ("via", |row| row.via.clone()),
            ("lan_address", |row| row.lan_address.map(|address| address.to_string())),
            ("wireguard_key", |row| row.wireguard_key.clone()),
            ("new_wireguard_key", |row| row.new_wireguard_key.clone()),
        ]);
    }
    let to_cells =
        |row| Vec::from_iter(columns.iter().map(|(_, read)| read(row).unwrap_or_default()));
    write_table(columns.iter().map(|&(heading, _)| heading), rows.iter().map(to_cells))
}
