use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::Duration;

use ceview_model::control::ClusterInfo;
use ceview_model::{
    Addresses, Endpoints, Generation, Head, IdentityKey, KeyChain, Keys, NodeId, NodeRecord,
    NodeView, Operation, Peer, Rule, Selector, Service, TCP, Update, WireguardKey,
};
use ceview_node::{Header, KeyPair, SecretKeys};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::store::Store;

const SAMPLE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/samples/nodes-v1.redb");

fn build_record(id: u8) -> NodeRecord {
    NodeRecord {
        id: NodeId(id.into()),
        identity: Arc::default(),
        addresses: Addresses::Single([10, 10, 0, id].into()),
        keys: Keys::Single(WireguardKey([id; 32])),
        is_cut_off: false,
        first_epoch: None,
        legacy: Default::default(),
    }
}

fn build_checkpoint(endpoints_version: u64) -> Checkpoint {
    let service = Service { protocol: TCP, first_port: 22, last_port: 22 };
    let rule = Rule {
        source: Selector::Any,
        destination: Selector::Tag("tag:server".into()),
        service,
        is_same_site: false,
    };
    let peer = Peer { record: build_record(2), endpoints: Arc::default() };
    let view = NodeView {
        head: Head::default(),
        local: build_record(1),
        key_request: None,
        access: Default::default(),
        rules: vec![rule].into(),
        peers: [(NodeId(2), peer)].into(),
    };
    Checkpoint { view, endpoints_version, handshake_unix_ms: 5 }
}

fn build_sample() -> Write {
    let keys = KeyPair {
        request: KeyPair::ENROLLMENT,
        wireguard_key: WireguardKey([1; 32]),
        identity_key: IdentityKey([3; 32]),
        secrets: SecretKeys { wireguard: [4; 32], identity: [5; 32] },
        epoch: None,
        chain: Default::default(),
    };
    let cluster = ClusterInfo {
        version: 1,
        controllers: vec!["127.0.0.1:7100".into()],
        trust_anchors: vec![vec![6]],
        ..Default::default()
    };
    let header = Header {
        keys: vec![keys],
        cluster: Arc::new(cluster),
        lease: None,
        listen_port: 51820,
        min_epoch: 0,
        ..Header::default()
    };
    let to = Head { generation: Generation(1), ..Head::default() };
    let deltas = vec![(to.generation, [Operation::SetCutOff(NodeId(2), true)].into())];
    let endpoints = Endpoints {
        fence: None,
        capabilities: Default::default(),
        version: 3,
        direct: vec![([127, 0, 0, 1], 9).into()],
        relay: None,
    };
    let log = vec![
        LogRecord::Update(Update { from: Head::default(), to, deltas }),
        LogRecord::Endpoints { version: 3, peers: vec![(NodeId(2), Arc::new(endpoints))] },
        LogRecord::Handshake { unix_ms: 8 },
    ];
    Write { header: Some(Box::new(header)), checkpoint: Some(Box::new(build_checkpoint(2))), log }
}

fn commit_write(database: &mut Database, name: &str, write: Write) {
    database
        .commit_mutations([Mutation { name: name.into(), write, is_reset: false }].iter())
        .unwrap();
}

fn count_chunks(database: &Database) -> usize {
    database.file.begin_read().unwrap().open_table(LOG).unwrap().iter().unwrap().count()
}

#[test]
fn random_commits_and_reopens_match_an_in_memory_disk() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("nodes.redb");
    let mut database = Database::open(&path).unwrap();
    let mut random = StdRng::seed_from_u64(1);
    let mut expected_disks = vec![StoredNode::default(); 12];
    for round in 0..300 {
        let mut mutations = Vec::new();
        for (index, expected) in expected_disks.iter_mut().enumerate() {
            if round > 0 && random.random_bool(0.5) {
                continue;
            }
            let is_checkpoint = round == 0 || random.random_bool(0.1);
            let record_count = [0, 1, 1, 200, 900][random.random_range(0..5)];
            let write = Write {
                header: None,
                checkpoint: is_checkpoint.then(|| Box::new(build_checkpoint(round))),
                log: vec![LogRecord::Handshake { unix_ms: random.random() }; record_count],
            };
            expected.apply_write(write.clone());
            mutations.push(Mutation { name: index.to_string().into(), write, is_reset: false });
        }
        database.commit_mutations(mutations.iter()).unwrap();
        if random.random_bool(0.1) {
            if random.random_bool(0.5) {
                database.write_copy(&path.with_extension("copy")).unwrap();
                std::fs::rename(path.with_extension("copy"), &path).unwrap();
            }
            drop(database);
            database = Database::open(&path).unwrap();
        }
        for (index, expected) in expected_disks.iter().enumerate() {
            assert!(
                database.load_node(&index.to_string()).unwrap() == *expected,
                "round={round} index={index}"
            );
        }
    }
    assert_ne!(count_chunks(&database), 0);
    for index in 0..expected_disks.len() {
        commit_write(
            &mut database,
            &index.to_string(),
            Write { log: Vec::new(), ..build_sample() },
        );
    }
    assert_eq!(count_chunks(&database), 0);
}

#[test]
fn sample_of_the_previous_release_opens_before_and_after_its_upgrade() {
    let copy = tempfile::NamedTempFile::new().unwrap();
    std::fs::copy(SAMPLE_PATH, &copy).unwrap();
    let mut expected = StoredNode::default();
    expected.apply_write(build_sample());
    for _ in 0..2 {
        assert_eq!(Database::open(copy.path()).unwrap().load_node("gateway").unwrap(), expected);
    }
}

#[test]
fn sample_of_the_current_format_opens() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/samples/nodes-v2.redb");
    let mut write = build_sample();
    let pair = &mut write.header.as_mut().unwrap().keys[0];
    (pair.epoch, pair.chain) = (Some(7), pair.chain.sign_successor(&[8; 32], pair.identity_key));
    let copy = tempfile::NamedTempFile::new().unwrap();
    std::fs::copy(path, &copy).unwrap();
    let mut expected = StoredNode::default();
    expected.apply_write(write);
    assert_eq!(Database::open(copy.path()).unwrap().load_node("gateway").unwrap(), expected);
}

#[test]
fn damaged_file_is_an_error_and_never_an_empty_disk() {
    let sample = std::fs::read(SAMPLE_PATH).unwrap();
    let mut altered = sample.clone();
    let key_offset = sample.windows(32).position(|window| window == [4; 32]).unwrap();
    altered[key_offset] ^= 1;
    let without_header = [&[0; 4096], &sample[4096..]].concat();
    for (case, bytes) in [
        ("garbage", &[7; 5000][..]),
        ("truncated", &sample[..sample.len() / 2]),
        ("only the header", &sample[..4096]),
        ("without the header", &without_header),
        ("altered", &altered),
    ] {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        assert!(Database::open(file.path()).is_err(), "case={case}");
    }
}

/// Returns the sample with its key replaced by one whose secrets are all `byte`.
fn build_rotated_sample(byte: u8) -> Write {
    let mut write = build_sample();
    let secrets = SecretKeys { wireguard: [byte; 32], identity: [byte; 32] };
    write.header.as_mut().unwrap().keys[0].secrets = secrets;
    write
}

fn has_secret(directory: &Path, byte: u8) -> bool {
    // The store may be renaming its copy.
    let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
    let paths = paths.chain([directory.join("nodes.redb")]);
    let mut files = paths.filter_map(|path| std::fs::read(path).ok());
    files.any(|bytes| bytes.windows(32).any(|window| window == [byte; 32]))
}

async fn store_write(store: &Store, name: &str, write: Write) {
    let mutation = Mutation { name: name.into(), write, is_reset: false };
    store.submit_write(mutation).await.unwrap().unwrap();
}

#[tokio::test]
async fn dropped_key_leaves_a_small_file_before_the_write_is_confirmed() {
    use std::os::unix::fs::PermissionsExt;

    let directory = tempfile::tempdir().unwrap();
    let (store, _) = Store::open(directory.path()).unwrap();
    for byte in 100..105 {
        store_write(&store, "gateway", build_rotated_sample(byte)).await;
        assert!(has_secret(directory.path(), byte) && !has_secret(directory.path(), byte - 1));
    }
    store_write(&store, "server", build_sample()).await;
    drop(store);
    let metadata = directory.path().join("nodes.redb").metadata().unwrap();
    assert_eq!(metadata.permissions().mode() & 0o777, 0o600);
    assert_eq!(Store::open(directory.path()).unwrap().1, ["gateway", "server"]);
}

#[tokio::test]
async fn dropped_key_leaves_the_blocks_of_the_replaced_file() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = Store::open(directory.path()).unwrap();
    store_write(&store, "gateway", build_rotated_sample(100)).await;
    let replaced = File::open(directory.path().join("nodes.redb")).unwrap();
    let has_old_secret = || {
        let bytes = std::fs::read(format!("/proc/self/fd/{}", replaced.as_raw_fd())).unwrap();
        bytes.windows(32).any(|window| window == [100; 32])
    };
    assert!(has_old_secret());
    store_write(&store, "gateway", build_rotated_sample(101)).await;
    assert!(!has_old_secret());
}

#[tokio::test]
async fn dropped_key_leaves_a_large_idle_file() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = Store::open(directory.path()).unwrap();
    let log = vec![LogRecord::Handshake { unix_ms: u64::MAX }; 50_000];
    store_write(&store, "hub", Write { log, ..build_sample() }).await;
    store_write(&store, "gateway", build_rotated_sample(100)).await;
    assert!(directory.path().join("nodes.redb").metadata().unwrap().len() >= 1 << 20);
    store_write(&store, "gateway", build_rotated_sample(101)).await;
    let wait_until_erased = async {
        while has_secret(directory.path(), 100) {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_until_erased).await.unwrap();
    assert_eq!(store.load_node("hub".into()).await.unwrap().log.len(), 50_000);
}

#[tokio::test]
async fn restart_erases_what_a_crash_left() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("nodes.redb");
    let mut database = Database::open(&path).unwrap();
    commit_write(&mut database, "gateway", build_rotated_sample(100));
    database.write_copy(&path.with_extension("redb.new")).unwrap();
    commit_write(&mut database, "gateway", build_rotated_sample(101));
    let crashed = std::fs::read(&path).unwrap();
    assert!(crashed.windows(32).any(|window| window == [100; 32]));
    drop(database);
    std::fs::write(&path, crashed).unwrap();
    let (store, _) = Store::open(directory.path()).unwrap();
    let stored = store.load_node("gateway".into()).await.unwrap();
    assert_eq!(stored.header.keys[0].secrets.wireguard, [101; 32]);
    assert!(!has_secret(directory.path(), 100));
}

#[tokio::test]
async fn failed_erasure_stops_no_write() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::create_dir(directory.path().join("nodes.redb.new")).unwrap();
    let (store, _) = Store::open(directory.path()).unwrap();
    for byte in 100..103 {
        store_write(&store, "gateway", build_rotated_sample(byte)).await;
    }
    let stored = store.load_node("gateway".into()).await.unwrap();
    assert_eq!(stored.header.keys[0].secrets.wireguard, [102; 32]);
}

#[tokio::test]
async fn failed_erasure_does_not_delay_that_of_a_later_key() {
    let directory = tempfile::tempdir().unwrap();
    let copy_path = directory.path().join("nodes.redb.new");
    std::fs::create_dir(&copy_path).unwrap();
    let (store, _) = Store::open(directory.path()).unwrap();
    for byte in 100..102 {
        store_write(&store, "gateway", build_rotated_sample(byte)).await;
    }
    std::fs::remove_dir(&copy_path).unwrap();
    store_write(&store, "gateway", build_rotated_sample(102)).await;
    assert!(!has_secret(directory.path(), 100) && !has_secret(directory.path(), 101));
}

#[tokio::test]
async fn dropped_key_is_overwritten_if_the_file_cannot_be_copied() {
    let directory = tempfile::tempdir().unwrap();
    let (store, _) = Store::open(directory.path()).unwrap();
    std::fs::create_dir(directory.path().join("nodes.redb.new")).unwrap();
    store_write(&store, "clone", build_rotated_sample(100)).await;
    for byte in 100..104 {
        store_write(&store, "gateway", build_rotated_sample(byte)).await;
    }
    let remaining = [100, 101, 102, 103].map(|byte| has_secret(directory.path(), byte));
    assert_eq!(remaining, [true, false, false, true]);
    drop(store);
    assert_eq!(Store::open(directory.path()).unwrap().1, ["clone", "gateway"]);
}

/// Replaces secret 100 with 101, crashes, and reopens the store while no copy can be written.
/// Returns whether the file has each secret afterwards. `has_digests` is false for release 0.3.0.
fn find_secrets_after_a_crash(has_digests: bool) -> [bool; 2] {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("nodes.redb");
    let mut database = Database::open(&path).unwrap();
    // A restart reuses a few of the free pages, so the key is in many.
    for byte in [100, 101] {
        let mut write = build_rotated_sample(byte);
        let pair = &mut write.header.as_mut().unwrap().keys[0];
        pair.secrets.identity = [byte + 100; 32];
        pair.identity_key = IdentityKey::from_seed(&pair.secrets.identity);
        pair.chain = KeyChain::default().sign_successor(&[byte + 99; 32], pair.identity_key);
        let mutations = Vec::from_iter((0..1000).map(|index| Mutation {
            name: index.to_string().into(),
            write: write.clone(),
            is_reset: false,
        }));
        database.commit_mutations(mutations.iter()).unwrap();
    }
    if !has_digests {
        database.clear_dropped_secrets().unwrap();
    }
    let crashed = std::fs::read(&path).unwrap();
    drop(database);
    std::fs::write(&path, crashed).unwrap();
    std::fs::create_dir(path.with_extension("redb.new")).unwrap();
    drop(Store::open(directory.path()).unwrap());
    let [wireguard, identity] =
        [[100, 101], [200, 201]].map(|bytes| bytes.map(|byte| has_secret(directory.path(), byte)));
    assert_eq!(wireguard, identity);
    wireguard
}

#[test]
fn dropped_key_is_overwritten_after_a_crash_if_the_file_cannot_be_copied() {
    assert_eq!(find_secrets_after_a_crash(true), [false, true]);
}

/// Release 0.3.0 stored no digests of the keys that it dropped.
#[test]
fn key_dropped_without_a_digest_is_overwritten_if_the_file_cannot_be_copied() {
    let [has_dropped_key, has_current_key] = find_secrets_after_a_crash(false);
    assert!(has_current_key);
    assert!(!has_dropped_key, "the dropped key is still in the file");
}

/// The byte of redb's header whose lowest bit selects the current commit.
const SELECTOR_OFFSET: usize = 9;

/// Returns the secret in a copy of the open file `path` with a flipped bit at `offset`, if that opens.
fn load_damaged_key(path: &Path, offset: usize) -> Option<[u8; 32]> {
    let (mut bytes, copy) = (std::fs::read(path).unwrap(), path.with_extension("copy"));
    bytes[offset] ^= 1;
    std::fs::write(&copy, bytes).unwrap();
    let stored = Database::open(&copy).ok()?.load_node("gateway").unwrap();
    Some(stored.header.keys[0].secrets.wireguard)
}

#[test]
fn damage_after_a_crash_rolls_back_no_commit() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("nodes.redb");
    let mut database = Database::open(&path).unwrap();
    commit_write(&mut database, "gateway", build_rotated_sample(100));
    commit_write(&mut database, "gateway", build_rotated_sample(101));
    let key_offset = std::fs::read(&path).unwrap().windows(32).position(|it| it == [101; 32]);
    assert_eq!(load_damaged_key(&path, key_offset.unwrap()), None);
    assert_eq!(load_damaged_key(&path, SELECTOR_OFFSET), Some([101; 32]));
    database.replace_with_copy(&path).unwrap();
    assert_eq!(load_damaged_key(&path, SELECTOR_OFFSET), Some([101; 32]));
}

/// The next run acknowledges what it loads, although that write had not been confirmed.
#[test]
fn damage_rolls_back_no_write_that_a_restart_found_between_its_two_commits() {
    let directory = tempfile::tempdir().unwrap();
    let [path, crashed_path] = ["nodes.redb", "crashed"].map(|name| directory.path().join(name));
    let mut database = Database::open(&path).unwrap();
    commit_write(&mut database, "gateway", build_rotated_sample(100));
    let header = ENCODING.encode(&*build_rotated_sample(101).header.unwrap());
    let transaction = begin_write(&database.file).unwrap();
    transaction.open_table(HEADERS).unwrap().insert("gateway", header.as_slice()).unwrap();
    transaction.commit().unwrap();
    std::fs::copy(&path, &crashed_path).unwrap();
    assert_eq!(load_damaged_key(&crashed_path, SELECTOR_OFFSET), Some([100; 32]));
    let _restarted = Database::open(&crashed_path).unwrap();
    assert_eq!(load_damaged_key(&crashed_path, SELECTOR_OFFSET), Some([101; 32]));
}

#[test]
fn file_whose_creation_was_interrupted_opens_as_an_empty_disk() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("nodes.redb");
    // redb sets the length, writes its header without the magic number, and then with it.
    let mut without_magic = vec![0; 1 << 20];
    without_magic[SELECTOR_OFFSET..320].fill(1);
    for bytes in [vec![], vec![0; 1 << 20], without_magic] {
        std::fs::write(&path, bytes).unwrap();
        assert!(Database::open(&path).unwrap().list_names().unwrap().is_empty());
    }
}
