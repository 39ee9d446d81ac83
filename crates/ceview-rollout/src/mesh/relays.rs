//! Adds, enrolls and removes the relays that run apart from the controllers (R41).

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;

use ceview_model::{IdentityKey, NodeId, RelayInfo, parse_endpoint};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use crate::{Behavior, Mesh, Observer, Refusal, TokenHash};

const TOKEN_LIFETIME_MS: u64 = 30 * 86_400_000;

pub(crate) type Relays = Arc<BTreeMap<SmolStr, Relay>>;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relay {
    pub address: SmolStr,
    /// The token enrolls one key.
    pub token_hash: TokenHash,
    pub token_expires_unix_ms: u64,
    /// `None` until the relay has enrolled. Only then do the nodes learn of it.
    pub key: Option<IdentityKey>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayAction {
    Add {
        name: SmolStr,
        address: SmolStr,
        token_hash: TokenHash,
    },
    /// Proposed by a controller once the relay has the whole directory.
    Enroll {
        token_hash: TokenHash,
        key: IdentityKey,
    },
    Remove(SmolStr),
}

impl Mesh {
    pub fn get_relays(&self) -> &BTreeMap<SmolStr, Relay> {
        &self.relays
    }

    /// Returns the name of the relay that has `key`, or that `token_hash` can enroll at `unix_ms`.
    pub fn authenticate_relay(
        &self,
        key: IdentityKey,
        token_hash: Option<TokenHash>,
        unix_ms: u64,
    ) -> Result<&SmolStr, Refusal> {
        if let Some((name, _)) = self.relays.iter().find(|(_, relay)| relay.key == Some(key)) {
            return Ok(name);
        }
        let problem = match self.relays.iter().find(|(_, it)| Some(it.token_hash) == token_hash) {
            None if token_hash.is_none() => "the relay was removed",
            None => "the token is not that of a relay, or its relay was removed",
            Some((_, Relay { key: Some(_), .. })) => "the token has enrolled another relay",
            Some((_, relay)) if unix_ms >= relay.token_expires_unix_ms => "the token has expired",
            Some((name, _)) => return Ok(name),
        };
        Err(Refusal::invalid(problem).with_help("`ceview relay add` prints a new token"))
    }

    /// Returns a number that is above every node ID.
    pub fn get_node_id_limit(&self) -> u32 {
        self.common.members.get_next_id().0
    }

    /// Iterates in order over the nodes with a lower ID for which [`Self::may_exchange_packets`] holds.
    pub fn iter_lower_relay_peers(&self, node_id: NodeId) -> impl Iterator<Item = NodeId> {
        let peerings = &self.common.peerings;
        let ends = peerings.contains_node(node_id).then(|| peerings.get(node_id).iter());
        let lower = ends.into_iter().flatten().take_while(move |&(&peer, _)| peer < node_id);
        lower
            .filter(move |&(&peer, end)| {
                !end.is_dropped || self.may_exchange_packets(node_id, peer)
            })
            .map(|(&peer, _)| peer)
    }

    pub(super) fn list_announced_relays(&self) -> Vec<RelayInfo> {
        let describe = |it: &Relay| Some(RelayInfo { address: it.address.clone(), key: it.key? });
        self.relays.values().filter_map(describe).collect()
    }

    /// Returns the message for the audit log, or `None` if nothing has changed.
    pub(super) fn apply_relay_action(
        &mut self,
        action: &RelayAction,
        observer: &mut dyn Observer,
    ) -> Result<Option<String>, Refusal> {
        self.format_version().require(Behavior::DedicatedRelays, "a dedicated relay")?;
        let message = match action {
            RelayAction::Add { name, address, token_hash } => {
                self.add_relay(name, address, *token_hash)?
            }
            &RelayAction::Enroll { token_hash, key } => {
                let unix_ms = self.common.clock.unix_ms();
                let name = self.authenticate_relay(key, Some(token_hash), unix_ms)?.clone();
                let relay = Arc::make_mut(&mut self.relays).get_mut(&name);
                if relay.and_then(|relay| relay.key.replace(key)).is_some() {
                    return Ok(None);
                }
                format!("enroll relay {name}")
            }
            RelayAction::Remove(name) => {
                let name = name.to_ascii_lowercase();
                Arc::make_mut(&mut self.relays).remove(&*name).ok_or_else(|| {
                    Refusal::not_found(format!("no relay is named {name:?}"))
                        .with_help("`ceview relay list` prints the names")
                })?;
                format!("remove relay {name}")
            }
        };
        self.set_cluster(&self.cluster.clone(), observer);
        Ok(Some(message))
    }

    fn add_relay(
        &mut self,
        name: &str,
        address: &str,
        token_hash: TokenHash,
    ) -> Result<String, Refusal> {
        let (name, address) = (name.to_ascii_lowercase(), address.to_ascii_lowercase());
        ceview_policy::validate_name(&name).map_err(Refusal::invalid)?;
        parse_endpoint(&address)
            .map_err(|cause| Refusal::invalid(format!("address {address:?}: {cause}")))?;
        let is_unusable = |it: SocketAddr| it.ip().is_unspecified() || it.ip().is_multicast();
        if address.parse().is_ok_and(is_unusable) {
            return Err(Refusal::invalid(format!("nodes cannot reach a relay at {address}")));
        }
        if self.cluster.controllers.iter().any(|it| it.eq_ignore_ascii_case(&address)) {
            return Err(Refusal::conflict(format!("{address} is the address of a controller")));
        }
        let is_conflicting = |it: &(&SmolStr, &Relay)| {
            *it.0 == name || it.1.address == address || it.1.token_hash == token_hash
        };
        if let Some((other, relay)) = self.relays.iter().find(is_conflicting) {
            return Err(Refusal::conflict(format!("relay {other} exists at {}", relay.address))
                .with_help(format!("to replace it, first run `ceview relay remove {other}`")));
        }
        if self.relays.len() >= RelayInfo::MAX_COUNT {
            let limit = RelayInfo::MAX_COUNT;
            return Err(Refusal::conflict(format!("the mesh has the limit of {limit} relays")));
        }
        let message = format!("add relay {name} at {address}");
        let token_expires_unix_ms = self.common.clock.unix_ms().saturating_add(TOKEN_LIFETIME_MS);
        let relay = Relay { address: address.into(), token_hash, token_expires_unix_ms, key: None };
        Arc::make_mut(&mut self.relays).insert(name.into(), relay);
        Ok(message)
    }
}
