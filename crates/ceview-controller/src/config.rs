//! `controller.toml`: the settings of one controller, which an operator may edit between runs.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
pub use ceview_api::controllers::CONFIG_FILE_NAME;
use ceview_api::controllers::ControllerAddresses;
use rustls::pki_types::ServerName;
use serde::{Deserialize, Serialize};

pub use crate::api_certificate::CertificateFiles;
use crate::raft::{CompactionLimits, ControllerId};

const FORMAT_VERSION: u32 = 1;
const DEFAULT_ELECTION_TIMEOUT: Duration = Duration::from_millis(900);
const DEFAULT_FORMATION_PERIOD: Duration = Duration::from_secs(3600);
const MIN_ELECTION_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_ELECTION_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ControllerConfig {
    version: u32,
    /// A follower campaigns after between 1 and 4/3 of this time without a leader.
    #[serde(default = "get_default_election_timeout", with = "ceview_api::duration")]
    pub election_timeout: Duration,
    /// How long a cluster of one or two voters waits for more, before its disks resume by themselves
    /// after a reboot. The default is not written, because release 0.4.0 refuses the key.
    #[serde(
        default = "get_default_formation_period",
        with = "ceview_api::duration",
        skip_serializing_if = "is_default_formation_period"
    )]
    pub formation_period: Duration,
    /// Control connections on TCP, and the relay on UDP.
    pub node: Listener,
    pub peer: Listener,
    pub api: Listener,
    /// A relative path starts at the data directory.
    pub api_certificate: Option<CertificateFiles>,
    #[serde(default)]
    pub compaction: CompactionLimits,
    /// Overrides the recorded peer addresses by controller ID, for when all of them have changed.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub peer_addresses: BTreeMap<ControllerId, String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Listener {
    pub listen: SocketAddr,
    /// The `host:port` that others connect to. Defaults to `listen`.
    pub address: Option<String>,
}

fn get_default_election_timeout() -> Duration {
    DEFAULT_ELECTION_TIMEOUT
}

fn get_default_formation_period() -> Duration {
    DEFAULT_FORMATION_PERIOD
}

fn is_default_formation_period(period: &Duration) -> bool {
    *period == DEFAULT_FORMATION_PERIOD
}

impl Listener {
    fn get_address(&self) -> String {
        self.address.clone().unwrap_or_else(|| self.listen.to_string())
    }
}

impl ControllerConfig {
    pub fn new(node: Listener, peer: Listener, api: Listener) -> Result<Self> {
        let config = Self {
            version: FORMAT_VERSION,
            election_timeout: DEFAULT_ELECTION_TIMEOUT,
            formation_period: DEFAULT_FORMATION_PERIOD,
            node,
            peer,
            api,
            api_certificate: None,
            compaction: CompactionLimits::default(),
            peer_addresses: BTreeMap::new(),
        };
        config.validate().map(|()| config)
    }

    pub fn load(data_directory: &Path) -> Result<Self> {
        let path = data_directory.join(CONFIG_FILE_NAME);
        let text =
            std::fs::read_to_string(&path).with_context(|| format!("cannot read {path:?}"))?;
        let parse = || {
            let mut config: Self = toml::from_str(&text)?;
            if let Some(CertificateFiles { chain, key }) = &mut config.api_certificate {
                (*chain, *key) = (data_directory.join(&chain), data_directory.join(&key));
            }
            config.validate().map(|()| config)
        };
        parse().with_context(|| format!("invalid {path:?}"))
    }

    pub fn save(&self, data_directory: &Path) -> Result<()> {
        let path = data_directory.join(CONFIG_FILE_NAME);
        ceview_proto::write_secret_file(&path, toml::to_string(self)?.as_bytes())
            .with_context(|| format!("cannot write {path:?}"))
    }

    pub fn get_addresses(&self) -> ControllerAddresses {
        ControllerAddresses {
            node_address: self.node.get_address(),
            peer_address: self.peer.get_address(),
            api_address: self.api.get_address(),
        }
    }

    fn validate(&self) -> Result<()> {
        let Self { version, election_timeout, compaction, .. } = self;
        ensure!(
            *version == FORMAT_VERSION,
            "version={version}, and this release reads version={FORMAT_VERSION}"
        );
        ensure!(
            (MIN_ELECTION_TIMEOUT..=MAX_ELECTION_TIMEOUT).contains(election_timeout),
            "election_timeout={election_timeout:?} is not between {MIN_ELECTION_TIMEOUT:?} and {MAX_ELECTION_TIMEOUT:?}"
        );
        ensure!(
            compaction.entries > 0 && compaction.bytes > 0 && !compaction.apply_time.is_zero(),
            "each compaction limit must be above zero"
        );
        let listen_addresses = [self.node.listen, self.peer.listen, self.api.listen];
        for (index, address) in listen_addresses.iter().enumerate() {
            ensure!(address.port() != 0, "listen={address} needs a port other than 0");
            ensure!(
                !listen_addresses[..index].contains(address),
                "two listeners have listen={address}"
            );
        }
        for (id, address) in &self.peer_addresses {
            parse_host(address).with_context(|| format!("peer_addresses.{id}"))?;
        }
        validate_addresses(&self.get_addresses())
    }
}

pub fn validate_addresses(addresses: &ControllerAddresses) -> Result<()> {
    let ControllerAddresses { node_address, peer_address, api_address } = addresses;
    for (name, address) in [("node", node_address), ("peer", peer_address), ("api", api_address)] {
        if let Err(error) = parse_host(address) {
            bail!("invalid {name} address: {error}");
        }
    }
    Ok(())
}

/// Returns the host of `address`, which is `host:port` with an IPv6 host in brackets.
fn parse_host(address: &str) -> Result<String> {
    if let Ok(socket_address) = address.parse::<SocketAddr>() {
        ensure!(
            !socket_address.ip().is_unspecified() && socket_address.port() != 0,
            "others cannot connect to {address}; give this machine's host name or IP address"
        );
        return Ok(socket_address.ip().to_string());
    }
    match address.rsplit_once(':') {
        Some((host, port))
            if port.parse::<std::num::NonZeroU16>().is_ok()
                && host.parse::<IpAddr>().is_err()
                && ServerName::try_from(host).is_ok() =>
        {
            Ok(host.into())
        }
        _ => bail!("{address:?} is not of the form host:port"),
    }
}
