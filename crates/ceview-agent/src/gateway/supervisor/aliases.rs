//! Keeps a new alias from its WireGuard client until a restart and a takeover would know it. Otherwise the
//! next process could give that alias to another address.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ceview_model::NodeId;
use ceview_tunnel::MappingRecord;

use super::Supervisor;
use super::groups::Role;

/// No alias waits for a disk whose write in progress has taken this long, so a hung disk delays a client once.
const HUNG_WRITE_TIMEOUT: Duration = Duration::from_millis(1500);
/// After this time an alias is released anyway, so that a standby that never fetches it stops no client.
const HOLD_TIMEOUT: Duration = Duration::from_secs(5);

/// By client and alias.
pub(super) type AliasHolds = BTreeMap<(NodeId, Ipv4Addr), AliasHold>;

pub(super) struct AliasHold {
    expires_at: Instant,
    /// A version of the group's mirror that has the alias.
    mirror_version: Option<u64>,
}

impl Supervisor {
    pub(super) fn release_client_aliases(&mut self) {
        let (mut previous, now) = (std::mem::take(&mut self.alias_holds), Instant::now());
        let pending = Vec::from_iter(self.nodes.iter_devices().flat_map(|(node_id, device)| {
            let aliases = device.list_pending_aliases().into_iter();
            aliases.map(move |alias| (node_id, alias, device.clone()))
        }));
        if !pending.is_empty() {
            self.store_client_aliases();
        }
        let is_disk_hung =
            self.client_history.aliases.get_write_duration(now) >= HUNG_WRITE_TIMEOUT;
        for (node_id, alias, device) in pending {
            let new_hold = AliasHold { expires_at: now + HOLD_TIMEOUT, mirror_version: None };
            let mut hold = previous.remove(&(node_id, alias)).unwrap_or(new_hold);
            let has_alias =
                |record: Option<&MappingRecord>| record.is_some_and(|it| it.has_alias(alias));
            let mut is_durable =
                is_disk_hung || has_alias(self.client_history.aliases.get_written(node_id));
            for state in self.groups.values().filter(|it| it.node_ids.contains(&node_id)) {
                if let Role::Active { mirror, followers, .. } = &state.role {
                    let (version, mirror) = &**mirror;
                    let version = has_alias(mirror.aliases.get(&node_id)).then_some(*version);
                    hold.mirror_version = hold.mirror_version.or(version);
                    is_durable &= followers.have_version(hold.mirror_version, now);
                }
            }
            if is_durable || now >= hold.expires_at {
                device.release_alias(alias);
            } else {
                self.alias_holds.insert((node_id, alias), hold);
            }
        }
    }
}
