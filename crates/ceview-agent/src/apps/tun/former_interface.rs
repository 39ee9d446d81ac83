//! Finds the exclusions that an earlier `--tun` has left in the kernel of a userspace node (R27).
//!
//! That agent may lack the privilege to edit the routes, and deleting them would cut off a LAN. So it
//! only reports them, which makes their withdrawal wait for `ceview remove-tun` or a reboot.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use ipnet::Ipv4Net;

use super::links::list_links;
use super::routing::{get_table, list_excluding_tables};
use crate::NodeHandle;

const CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// An agent that may not use netlink has never had `--tun` with the same privileges, and finds none.
pub fn list_former_exclusions() -> BTreeSet<Ipv4Net> {
    read_former_exclusions().unwrap_or_default()
}

/// Omits the interfaces that another agent serves. A TUN device has a carrier only while it is open.
fn read_former_exclusions() -> io::Result<BTreeSet<Ipv4Net>> {
    let mut tables = list_excluding_tables()?;
    for link in list_links()?.iter().filter(|link| link.has_carrier) {
        tables.remove(&get_table(&String::from_utf8_lossy(&link.name)));
    }
    Ok(tables.into_values().flatten().collect())
}

/// Keeps the report of `node` current until the routes are gone.
pub async fn watch_former_exclusions(node: NodeHandle) {
    tracing::warn!(
        "this machine still has the routes of --tun, so `ceview range include` waits for this node; \
         run `ceview remove-tun`"
    );
    loop {
        tokio::time::sleep(CHECK_INTERVAL).await;
        if let Ok(Ok(prefixes)) = tokio::task::spawn_blocking(read_former_exclusions).await {
            let is_removed = prefixes.is_empty();
            node.set_former_exclusions(prefixes).await;
            if is_removed {
                return;
            }
        }
    }
}
