//! openraft's storage contract, durability across reopening, and the stored formats.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use ceview_proto::CertificateAuthority;
use ceview_rollout::{Action, Command, FormatVersion, Request, Stamp};
use openraft::impls::leader_id_adv::LeaderId;
use openraft::storage::{IOFlushed, RaftLogStorage, RaftStateMachine};
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, RaftLogReader, StorageError};
use tempfile::TempDir;

use super::cluster_state::ClusterState;
use super::log_file::{Identity, LogContents, LogFile, LogWrite};
use super::log_store::LogStore;
use super::snapshot::SnapshotFile;
use super::snapshot_header::split_snapshot;
use super::state_machine::StateMachine;
use super::types::*;
use crate::config::{ControllerConfig, Listener};

pub(super) const IDENTITY: Identity = Identity { cluster_id: 7, controller_id: ControllerId(1) };

pub(super) fn build_empty_cluster() -> ClusterState {
    ClusterState {
        cluster_id: IDENTITY.cluster_id,
        last_applied: None,
        membership: StoredMembership::default(),
        max_controller_id: ControllerId(0),
        authority: CertificateAuthority::generate(UNIX_EPOCH, Duration::from_secs(60)).unwrap(),
        history: Default::default(),
        max_request_index: None,
    }
}

pub(super) fn create_log_store(path: &Path) -> LogStore {
    LogFile::create(path, IDENTITY, &[]).unwrap();
    let (file, _, contents) = LogFile::open(path).unwrap();
    LogStore::start(file, contents).unwrap()
}

struct EmptyStores;

impl StoreBuilder<TypeConfig, LogStore, StateMachine, TempDir> for EmptyStores {
    async fn build(&self) -> Result<(TempDir, LogStore, StateMachine), StorageError<TypeConfig>> {
        let directory = TempDir::new().unwrap();
        let log = create_log_store(&directory.path().join("log"));
        let snapshot_file = SnapshotFile::new(directory.path().join("snapshot"), None);
        Ok((
            directory,
            log,
            StateMachine::new(Default::default(), build_empty_cluster(), snapshot_file),
        ))
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_stores_pass_the_conformance_suite_of_openraft() {
    Suite::test_all(EmptyStores).await.unwrap();
}

/// openraft stops for good on an error of the state machine, and repeats a failed transfer.
#[tokio::test]
async fn a_snapshot_that_cannot_be_opened_fails_only_its_transfer() {
    let directory = TempDir::new().unwrap();
    let file = SnapshotFile::new(directory.path().join("missing"), Some(build_empty_cluster()));
    let mut machine = StateMachine::new(Default::default(), build_empty_cluster(), file);
    let snapshot = machine.get_current_snapshot().await.unwrap().unwrap();
    assert!(snapshot.snapshot.into_reader().is_err());
}

/// An acknowledgement would exceed the run's final record, and Raft logs an error as a fault of the disk.
#[tokio::test]
async fn a_write_after_the_end_of_the_run_is_neither_acknowledged_nor_failed() {
    let directory = TempDir::new().unwrap();
    let mut log = create_log_store(&directory.path().join("log"));
    for (index, expected) in [(0, Some(true)), (1, None)] {
        let (sender, receiver) = <TypeConfig as openraft::type_config::TypeConfigExt>::oneshot();
        let entry = LogEntry { log_id: build_log_id(1, index), payload: EntryPayload::Blank };
        log.append([entry], IOFlushed::signal(sender)).await.unwrap();
        assert_eq!(receiver.await.ok().map(|result| result.is_ok()), expected, "index={index}");
        log.lock_run_recorder().finish().unwrap();
    }
    log.sync_committed().await.unwrap_err();
    log.close().await;
}

pub(super) fn build_log_id(term: u64, index: u64) -> LogId {
    LogId::new(LeaderId { term, node_id: IDENTITY.controller_id }, index)
}

fn build_config() -> ControllerConfig {
    let build_listener = |port| Listener {
        listen: ([0; 4], port).into(),
        address: Some(format!("one.example:{port}")),
    };
    ControllerConfig::new(build_listener(7100), build_listener(7101), build_listener(7102)).unwrap()
}

pub(super) fn build_membership() -> Membership {
    let member = Member { addresses: build_config().get_addresses(), is_voting: true, join_key: 9 };
    let id = IDENTITY.controller_id;
    Membership::new(vec![BTreeSet::from([id])], BTreeMap::from([(id, member)])).unwrap()
}

pub(super) fn build_command_entry(log_id: LogId, command: impl Into<bytes::Bytes>) -> LogEntry {
    let stamp = Stamp { clock_id: 1, monotonic_ms: 2, unix_ms: 3 };
    LogEntry {
        log_id,
        payload: EntryPayload::Normal(LogData::Mesh { stamp, command: command.into() }),
    }
}

/// Writes a log at `path` with every kind of write, and returns what it should hold.
async fn write_log(path: &Path) -> LogContents {
    let encode = |command| ceview_model::encoding::Encoding::V1.encode(&command);
    let action = Action::Initialize { range: "10.10.0.0/16".parse().unwrap() };
    let request = Request::new(5, "admin", action);
    let kept = [
        LogEntry { log_id: build_log_id(2, 2), payload: EntryPayload::Blank },
        LogEntry {
            log_id: build_log_id(2, 3),
            payload: EntryPayload::Membership(build_membership()),
        },
        build_command_entry(build_log_id(2, 4), encode(Command::Operate(request.into()))),
    ];
    let (vote, committed, purged) =
        (get_proposer_vote(&kept[0].log_id), Some(kept[1].log_id), build_log_id(1, 1));
    let mut log = create_log_store(path);
    let ticks =
        (0..7).map(|index| build_command_entry(build_log_id(1, index), encode(Command::Tick)));
    log.append(ticks, IOFlushed::noop()).await.unwrap();
    log.save_vote(&vote).await.unwrap();
    log.truncate_after(Some(purged)).await.unwrap();
    log.append(kept.clone(), IOFlushed::noop()).await.unwrap();
    log.purge(purged).await.unwrap();
    log.save_committed(committed).await.unwrap();
    log.close().await;
    LogContents { vote: Some(vote), committed, last_purged: Some(purged), entries: kept.into() }
}

fn locate_sample(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/samples").join(name)
}

#[tokio::test]
async fn a_new_log_and_each_sample_reopen_with_every_write() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("log");
    let expected = write_log(&path).await;
    let copies = ["v1", "v2"].map(|version| {
        let copy = directory.path().join(version);
        std::fs::copy(locate_sample(&format!("{version}/log.redb")), &copy).unwrap();
        copy
    });
    for path in copies.into_iter().chain([path]) {
        let (mut file, identity, contents) = LogFile::open(&path).unwrap();
        assert_eq!((identity, &contents), (IDENTITY, &expected), "path={path:?}");

        // The first write converts a file of version 1.
        let tick = encode_command(Command::Tick, FormatVersion::V5).unwrap();
        let tick = build_command_entry(build_log_id(2, 5), tick);
        file.write(&[LogWrite::Append(vec![tick.clone()])]).unwrap();
        drop(file);
        let (_, identity, mut contents) = LogFile::open(&path).unwrap();
        assert_eq!(contents.entries.pop_back(), Some(tick));
        assert_eq!((identity, &contents), (IDENTITY, &expected), "path={path:?}");
    }
}

#[tokio::test]
async fn writes_to_the_tail_survive_a_crash_at_any_point() {
    let directory = TempDir::new().unwrap();
    let path = directory.path().join("log.redb");
    let mut expected = write_log(&path).await;
    // The larger rounds fill the tail, and the last one exceeds it with each entry.
    for (write_count, size) in [(1, 10), (3, 10), (9, 70_000), (2, 300_000)] {
        let (mut file, _, contents) = LogFile::open(&path).unwrap();
        assert!(contents == expected, "write_count={write_count}");
        file.uses_tail = true;
        for term in 3..3 + write_count {
            let index = expected.entries.back().unwrap().log_id.index;
            let entries = [index, index + 1]
                .map(|it| build_command_entry(build_log_id(term, it), vec![1; size]));
            expected.vote = Some(get_proposer_vote(&entries[0].log_id));
            expected.entries.pop_back();
            expected.entries.extend(entries.clone());
            let vote = LogWrite::SetVote(expected.vote.unwrap());
            file.write(&[vote, LogWrite::Truncate(index), LogWrite::Append(entries.into())])
                .unwrap();
        }
    }
    std::fs::rename(directory.path().join("log.tail"), directory.path().join("moved")).unwrap();
    assert!(LogFile::open(&path).is_err_and(|error| error.to_string().contains("log.tail")));
    std::fs::rename(directory.path().join("moved"), directory.path().join("log.tail")).unwrap();
    assert!(LogFile::open(&path).unwrap().2 == expected);
}

#[test]
fn each_snapshot_sample_opens_and_any_damage_is_detected() {
    ["v1/snapshot", "v2/snapshot"].into_iter().for_each(check_snapshot_sample);
}

fn check_snapshot_sample(name: &str) {
    let last_applied = Some(build_log_id(2, 4));
    let membership = StoredMembership::new(last_applied, build_membership());
    let expected = ClusterState { last_applied, membership, ..build_empty_cluster() };
    let sample = std::fs::read(locate_sample(name)).unwrap();

    // The mesh has its own version and sample.
    let (cluster, _) = split_snapshot(&sample).unwrap();
    crate::credentials::Credentials::new(&cluster.authority).unwrap();
    assert_eq!(ClusterState { authority: expected.authority.clone(), ..cluster }, expected);
    for offset in 0..sample.len() {
        let mut damaged = sample.clone();
        damaged[offset] ^= 1;
        assert!(
            split_snapshot(&damaged).is_err() && split_snapshot(&sample[..offset]).is_err(),
            "offset={offset}"
        );
    }
}

#[test]
fn the_version_1_configuration_opens() {
    let sample = locate_sample("v1/controller.toml");
    assert_eq!(ControllerConfig::load(sample.parent().unwrap()).unwrap(), build_config());
}

#[tokio::test]
async fn batches_and_the_retained_tail_are_limited_by_bytes_and_by_count() {
    let directory = TempDir::new().unwrap();
    let mut log = create_log_store(&directory.path().join("log"));
    let sizes = [3 << 20, 1, 1 << 20, 1 << 20, 1, 1, 1];
    let entries = (0..)
        .zip(sizes)
        .map(|(index, size)| build_command_entry(build_log_id(1, index), vec![0; size]));
    log.append(entries, IOFlushed::noop()).await.unwrap();
    assert_eq!(log.limited_get_log_entries(0, 7).await.unwrap().len(), 1);
    assert_eq!(log.limited_get_log_entries(1, 7).await.unwrap().len(), 3);
    assert_eq!(log.find_purge_index(5, 100, 3 << 19), Some(2));
    assert_eq!(log.find_purge_index(5, 1, u64::MAX), Some(4));
    assert_eq!(log.find_purge_index(5, 100, u64::MAX), None);
    log.close().await;
}
