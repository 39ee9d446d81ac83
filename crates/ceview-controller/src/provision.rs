//! Creates data directories: for a new cluster, for a joining controller, and from a backup (R21).

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::net::{SocketAddr, SocketAddrV4, ToSocketAddrs};
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use ceview_api::controllers::ControllerAddresses;
use ceview_proto::CertificateAuthority;
use ceview_rollout::{
    Action, Command, DecodeError, Entry, Mesh, Refusal, Reply, Request, Stamp, Token, TokenHash,
    TokenScope,
};
use ipnet::Ipv4Net;
use openraft::impls::leader_id_adv::LeaderId;

use crate::config::{CONFIG_FILE_NAME, ControllerConfig};
use crate::raft::cluster_state::ClusterState;
use crate::raft::data_file::inherit_directory_owner;
use crate::raft::snapshot::{decode_snapshot, encode_snapshot};
use crate::raft::snapshot_migration::{migrate_snapshot, needs_migration};
use crate::raft::storage::{LOG_FILE_NAME, SNAPSHOT_FILE_NAME, Storage};
use crate::raft::types::{LogId, Member, Membership, StoredMembership};
use crate::raft::{ControllerId, describe_cluster, to_unix_ms};
use crate::state::SharedState;

const FILE_NAMES: [&str; 3] = [CONFIG_FILE_NAME, LOG_FILE_NAME, SNAPSHOT_FILE_NAME];

/// The state of a new cluster of one controller, not yet on disk.
pub struct NewCluster {
    config: ControllerConfig,
    cluster: ClusterState,
    state: SharedState,
}

/// What a backup or a stopped controller's data directory holds.
pub struct SavedState {
    cluster: ClusterState,
    pub mesh: Mesh,
}

impl SavedState {
    /// The first bytes of a backup of any version.
    pub const BACKUP_PREFIX: &[u8] = crate::raft::snapshot_header::MAGIC_WITHOUT_VERSION;

    pub fn decode(backup: &[u8]) -> Result<Self> {
        let (cluster, mesh) = match decode_snapshot(backup) {
            Err(error) if needs_migration(&error) => {
                let (cluster, mesh) = migrate_snapshot(backup, [])?;
                (cluster, mesh.into_current())
            }
            decoded => decoded?,
        };
        Ok(Self { cluster, mesh })
    }

    /// Verifies `backup`, and returns its generation. That is `None` if a later release has written it,
    /// which leaves only its checksum to verify.
    pub fn verify_backup(backup: &[u8]) -> Result<Option<ceview_model::Generation>> {
        match Self::decode(backup) {
            Err(error) if matches!(error.downcast_ref(), Some(DecodeError::UnknownVersion(_))) => {
                Ok(None)
            }
            saved => Ok(Some(saved?.mesh.head().generation)),
        }
    }

    /// Reads a backup file, or the data directory of a stopped controller. From a directory it also
    /// applies the entries that are not known to be committed, since they may have been.
    pub fn load(path: &Path) -> Result<Self> {
        if !path.is_dir() {
            let bytes = std::fs::read(path).with_context(|| format!("cannot read {path:?}"))?;
            return Self::decode(&bytes).with_context(|| format!("cannot restore {path:?}"));
        }
        // `mv DIR DIR.old` moves DIR into the DIR.old of an earlier restore.
        for entry in path.read_dir().with_context(|| format!("cannot read {path:?}"))? {
            let nested = entry?.path();
            ensure!(
                !nested.join(LOG_FILE_NAME).exists(),
                "{path:?} contains another data directory, which may be newer; restore {nested:?}, or move it away"
            );
        }
        let storage = Storage::open_for_restore(path)?;
        storage.apply_through(storage.log.entries.back().map(|entry| entry.log_id))?;
        let (cluster, mesh) = storage.machine.clone_state();
        Ok(Self { cluster, mesh })
    }

    /// Returns the term and index of the last entry. Of two states of one recovery epoch, the one
    /// with the higher pair is newer. A restore starts both again.
    pub fn get_log_position(&self) -> (u64, u64) {
        self.cluster.last_applied.map_or((0, 0), |log_id| (log_id.leader_id.term, log_id.index))
    }

    /// Returns the ID and peer address of each controller.
    pub fn list_controllers(&self) -> Vec<(ControllerId, String)> {
        self.cluster
            .membership
            .nodes()
            .map(|(&id, member)| (id, member.addresses.peer_address.clone()))
            .collect()
    }
}

impl NewCluster {
    /// Starts an empty mesh on `range`, with a new certificate authority.
    pub fn initialize(
        config: ControllerConfig,
        range: Ipv4Net,
        authority_lifetime: Duration,
    ) -> Result<Self> {
        let authority = CertificateAuthority::generate(SystemTime::now(), authority_lifetime)?;
        let new_cluster = Self::new(config, ControllerId(1), authority, Mesh::default())?;
        new_cluster.apply(Action::SetCluster(describe_cluster(&new_cluster.cluster)))?;
        new_cluster.apply(Action::Initialize { range })?;
        Ok(new_cluster)
    }

    /// Serves `mesh` as it is, with a new certificate authority that none of its nodes trusts. It is for
    /// benchmarks of the API.
    pub fn from_mesh(config: ControllerConfig, mesh: Mesh) -> Result<Self> {
        let lifetime = CertificateAuthority::DEFAULT_LIFETIME;
        let authority = CertificateAuthority::generate(SystemTime::now(), lifetime)?;
        Self::new(config, ControllerId(1), authority, mesh)
    }

    /// Continues `saved` in a new recovery epoch, in which every node resyncs. The audit log
    /// attributes the restore to `actor`. The epoch also exceeds `replaced_epoch`.
    pub fn restore(
        config: ControllerConfig,
        mut saved: SavedState,
        actor: &str,
        replaced_epoch: Option<u64>,
    ) -> Result<Self> {
        // A cluster that had such a member works with it, as on one subnet.
        let ranges = saved.mesh.list_ranges();
        if let Err(refusal) = resolve_and_check_peer(&config.get_addresses(), &ranges)
            && !saved.mesh.are_controllers_excluded()
            && (saved.cluster.membership.nodes())
                .all(|(_, member)| resolve_and_check_peer(&member.addresses, &ranges).is_ok())
        {
            return Err(refusal.into());
        }
        let ((term, index), generation) = (saved.get_log_position(), saved.mesh.head().generation);
        let message =
            format!("restore generation {generation} from log term {term}, index {index}");
        let now_ms = to_unix_ms(SystemTime::now());
        // An epoch is a restore's time, so one that is further ahead than necessary would exceed
        // those of later restores. The same holds for event numbers and change IDs.
        let mut epoch_ms = now_ms;
        if let Some(epoch) = replaced_epoch.filter(|&epoch| epoch >= now_ms / 1000) {
            // At least 1 s after the replaced restore.
            epoch_ms = (epoch + 2) * 1000 - 1;
        }
        saved.mesh.skip_lost_events(epoch_ms);
        let id = ControllerId(saved.cluster.max_controller_id.0 + 1);
        let new_cluster = Self::new(config, id, saved.cluster.authority, saved.mesh)?;
        let description = describe_cluster(&new_cluster.cluster);
        new_cluster.apply_as("controller", Action::SetCluster(description), epoch_ms)?;
        new_cluster.apply_as(actor, Action::Audit(message), now_ms)?;
        new_cluster.apply(Action::UPGRADE_TO_LATEST)?;
        new_cluster.apply_as("controller", Action::StartRecoveryEpoch, epoch_ms)?;
        Ok(new_cluster)
    }

    fn new(
        config: ControllerConfig,
        id: ControllerId,
        authority: CertificateAuthority,
        mesh: Mesh,
    ) -> Result<Self> {
        let member =
            Member { addresses: config.get_addresses(), is_voting: true, join_key: rand::random() };
        let membership =
            Membership::new(vec![BTreeSet::from([id])], BTreeMap::from([(id, member)]))?;
        let log_id = Some(LogId::new(LeaderId { term: 1, node_id: id }, 0));
        let cluster = ClusterState {
            cluster_id: rand::random(),
            last_applied: log_id,
            membership: StoredMembership::new(log_id, membership),
            max_controller_id: id,
            authority,
            history: Default::default(),
            max_request_index: None,
        };
        let new_cluster = Self { config, cluster, state: SharedState::default() };
        new_cluster.state.replace(mesh);
        Ok(new_cluster)
    }

    pub fn get_epoch(&self) -> u64 {
        self.state.get_epoch()
    }

    /// Creates an administrator's token, and returns the operator configuration that holds it.
    pub fn create_operator_config(&self) -> Result<ceview_api::Config> {
        let text = ceview_api::format_operator_token(&rand::random());
        let scope =
            TokenScope::Operator { name: "admin".into(), is_restricted: false, scopes: Vec::new() };
        let token =
            Token { scope, expires_unix_ms: None, is_revoked: false, ephemeral_lease: None };
        self.apply(Action::CreateToken { hash: TokenHash::from_secret(text.as_bytes()), token })?;
        let api_address = self.config.get_addresses().api_address;
        Ok(ceview_api::Config::new(
            vec![api_address],
            &self.cluster.authority.get_trust_anchors(),
            text,
        ))
    }

    /// Writes the data directory, and returns the ID of its controller.
    pub fn save(&self, data_directory: &Path) -> Result<ControllerId> {
        let id = self.cluster.max_controller_id;
        let snapshot = encode_snapshot(&self.cluster, &self.state.read());
        create_data_directory(data_directory, &self.config, id, &snapshot).map(|()| id)
    }

    fn apply(&self, action: Action) -> Result<()> {
        self.apply_as("controller", action, to_unix_ms(SystemTime::now()))
    }

    fn apply_as(&self, actor: &str, action: Action, unix_ms: u64) -> Result<()> {
        let stamp = Stamp { clock_id: self.cluster.cluster_id, monotonic_ms: 0, unix_ms };
        let request = Request::new(rand::random(), actor, action);
        match self.state.apply(&Entry { stamp, command: Command::Operate(request.into()) }) {
            Reply::Operated(Err(refusal)) => Err(refusal.into()),
            _ => Ok(()),
        }
    }
}

/// [`check_peer_outside_ranges`] with this machine's lookups, which block.
fn resolve_and_check_peer(
    addresses: &ControllerAddresses,
    ranges: &[Ipv4Net],
) -> Result<(), Refusal> {
    let ControllerAddresses { peer_address, node_address, .. } = addresses;
    let node_host = get_host(node_address);
    if get_host(peer_address) == node_host {
        return Ok(());
    }
    let [peer, node] = [peer_address, node_address]
        .map(|it| Vec::from_iter(it.to_socket_addrs().into_iter().flatten().filter_map(to_ipv4)));
    check_peer_outside_ranges(&peer, &node, ranges).map_err(|refusal| {
        if node_address.parse::<SocketAddr>().is_ok() {
            return refusal;
        }
        let resolved = Vec::from_iter(node.iter().map(SocketAddrV4::ip));
        Refusal::conflict(format!(
            "{}, because {node_host} resolves to {resolved:?} here; if it resolves to the peer \
             address on other machines, use that name in --peer-address too",
            refusal.message
        ))
    })
}

/// Refuses a controller with a `peer` address in `ranges`. Agents without exclusions exempt only its `node` addresses (R27).
pub(crate) fn check_peer_outside_ranges(
    peer: &[SocketAddrV4],
    node: &[SocketAddrV4],
    ranges: &[Ipv4Net],
) -> Result<(), Refusal> {
    for address in peer.iter().filter(|peer| node.iter().all(|it| it.ip() != peer.ip())) {
        if let Some(range) = ranges.iter().find(|range| range.contains(address.ip())) {
            let message = format!(
                "machines with --tun would have no route to the peer address {address} in {range}"
            );
            return Err(
                Refusal::conflict(message).with_help("use an address outside the mesh's ranges")
            );
        }
    }
    Ok(())
}

pub(crate) fn get_host(endpoint: &str) -> &str {
    endpoint.rsplit_once(':').map_or(endpoint, |(host, _)| host)
}

pub(crate) fn to_ipv4(address: SocketAddr) -> Option<SocketAddrV4> {
    match address {
        SocketAddr::V4(address) => Some(address),
        SocketAddr::V6(_) => None,
    }
}

/// Creates `data_directory` if needed. Fails if it holds a file of a controller.
pub fn prepare_data_directory(data_directory: &Path) -> Result<()> {
    ceview_proto::create_private_directory(data_directory)
        .with_context(|| format!("cannot create {data_directory:?}"))?;
    for name in FILE_NAMES {
        ensure!(
            !data_directory.join(name).try_exists()?,
            "{data_directory:?} already holds {name}; start that controller with `ceview controller run`, \
             or give an empty directory"
        );
    }
    Ok(())
}

/// Writes the data directory of member `id`, whose state starts as `backup`.
pub fn create_data_directory(
    data_directory: &Path,
    config: &ControllerConfig,
    id: ControllerId,
    backup: &[u8],
) -> Result<()> {
    prepare_data_directory(data_directory)?;
    Storage::create(data_directory, id, backup)?;
    config.save(data_directory)?;
    for path in FILE_NAMES.map(|name| data_directory.join(name)) {
        inherit_directory_owner(&File::open(&path)?, &path)
            .with_context(|| format!("cannot give {path:?} to the owner of its directory"))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::Listener;

    fn build_config(node_address: Option<&str>, peer_address: Option<&str>) -> ControllerConfig {
        let [node, peer, api] =
            [(1, node_address), (2, peer_address), (3, None)].map(|(port, address)| Listener {
                listen: ([127, 0, 0, 1], port).into(),
                address: address.map(Into::into),
            });
        ControllerConfig::new(node, peer, api).unwrap()
    }

    fn initialize_cluster(config: ControllerConfig) -> Result<NewCluster> {
        NewCluster::initialize(
            config,
            "10.10.0.0/16".parse().unwrap(),
            CertificateAuthority::DEFAULT_LIFETIME,
        )
    }

    fn create_backup() -> Vec<u8> {
        let source = initialize_cluster(build_config(None, None)).unwrap();
        encode_snapshot(&source.cluster, &source.state.read())
    }

    #[test]
    fn a_backup_of_a_later_state_version_is_verified_by_its_checksum() {
        let mut backup = create_backup();
        assert!(SavedState::verify_backup(&backup).unwrap().is_some());
        let mesh_length = crate::raft::snapshot_header::split_snapshot(&backup).unwrap().1.len();
        let version_index = backup.len() - mesh_length;
        backup[version_index] += 1;
        SavedState::verify_backup(&backup).unwrap_err();
        let (hash, body) = backup[crate::raft::snapshot_header::MAGIC.len()..].split_at_mut(32);
        hash.copy_from_slice(blake3::hash(body).as_bytes());
        assert_eq!(SavedState::verify_backup(&backup).unwrap(), None);
    }

    #[test]
    fn a_restore_accepts_a_peer_address_in_the_range_if_its_source_has_one() {
        let config = || build_config(None, Some("10.10.1.2:7101"));
        let SavedState { cluster, mesh } = SavedState::decode(&create_backup()).unwrap();
        let source = NewCluster::new(config(), ControllerId(1), cluster.authority, mesh.clone());
        let saved = SavedState { cluster: source.unwrap().cluster, mesh };
        NewCluster::restore(config(), saved, "ada", None).unwrap();
    }

    #[test]
    fn a_restore_refuses_a_peer_address_in_the_range_only_without_exclusions() {
        for version in [ceview_rollout::FormatVersion::V5, ceview_rollout::FormatVersion::LATEST] {
            let mut saved = SavedState::decode(&create_backup()).unwrap();
            if version == ceview_rollout::FormatVersion::V5 {
                saved.mesh = saved.mesh.to_previous_version(version);
            }
            let config = build_config(None, Some("10.10.1.2:7101"));
            let result = NewCluster::restore(config, saved, "ada", None);
            assert_eq!(result.is_ok(), version == ceview_rollout::FormatVersion::LATEST);
            let error = result.err().map(|error| error.to_string());
            let expected = "no route to the peer address 10.10.1.2:7101";
            assert!(error.as_ref().is_none_or(|it| it.contains(expected)), "error={error:?}");
        }
    }

    /// `localhost` stands for a name that only its own machine resolves to loopback.
    #[test]
    fn init_accepts_a_host_name_that_resolves_to_loopback_locally() {
        initialize_cluster(build_config(Some("localhost:7100"), Some("10.10.1.2:7101"))).unwrap();
    }

    #[test]
    fn a_restore_skips_the_events_of_a_replaced_future_epoch() {
        let backup = create_backup();
        let restore_after = |epoch| {
            let saved = SavedState::decode(&backup).unwrap();
            NewCluster::restore(build_config(None, None), saved, "ada", Some(epoch)).unwrap()
        };
        let first = restore_after(to_unix_ms(SystemTime::now()) / 1000 + 86_400);
        for _ in 0..11_000 {
            first.apply(Action::Audit("test".into())).unwrap();
        }
        let second = restore_after(first.get_epoch());
        let [lost, current] = [first, second].map(|it| it.state.read().last_event_sequence());
        assert!(current > lost, "event numbers are reused");
    }
}
