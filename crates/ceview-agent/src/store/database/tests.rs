use std::sync::Arc;

use ceview_model::control::ClusterInfo;
use ceview_model::{
    Addresses, Endpoints, Generation, Head, IdentityKey, Keys, NodeId, NodeRecord, NodeView,
    Operation, Peer, Rule, Selector, Service, TCP, Update, WireguardKey,
};
use ceview_node::{Header, KeyPair, SecretKeys};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const SAMPLE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/samples/nodes-v1.redb");

fn build_record(id: u8) -> NodeRecord {
    NodeRecord {
        id: NodeId(id.into()),
        identity: Arc::default(),
        addresses: Addresses::Single([10, 10, 0, id].into()),
        keys: Keys::Single(WireguardKey([id; 32])),
        is_cut_off: false,
    }
}

fn build_checkpoint(endpoints_version: u64) -> Checkpoint {
    let service = Service { protocol: TCP, first_port: 22, last_port: 22 };
    let rule =
        Rule { source: Selector::Any, destination: Selector::Tag("tag:server".into()), service };
    let peer = Peer { record: build_record(2), endpoints: Arc::default() };
    let view = NodeView {
        head: Head::default(),
        local: build_record(1),
        key_request: None,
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
    };
    let cluster = ClusterInfo {
        version: 1,
        controllers: vec!["127.0.0.1:7100".into()],
        trust_anchors: vec![vec![6]],
    };
    let header =
        Header { keys: vec![keys], cluster: Arc::new(cluster), lease: None, listen_port: 51820 };
    let to = Head { generation: Generation(1), ..Head::default() };
    let deltas = vec![(to.generation, [Operation::SetCutOff(NodeId(2), true)].into())];
    let endpoints = Endpoints { version: 3, direct: vec![([127, 0, 0, 1], 9).into()], relay: None };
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

/// Set `CEVIEW_WRITE_SAMPLES=1` to write the sample of a new format version.
#[test]
fn sample_of_the_current_format_opens() {
    if std::env::var_os("CEVIEW_WRITE_SAMPLES").is_some() {
        let _ = std::fs::remove_file(SAMPLE_PATH);
        commit_write(&mut Database::open(SAMPLE_PATH.as_ref()).unwrap(), "gateway", build_sample());
    }
    let copy = tempfile::NamedTempFile::new().unwrap();
    std::fs::copy(SAMPLE_PATH, &copy).unwrap();
    let mut expected = StoredNode::default();
    expected.apply_write(build_sample());
    assert_eq!(Database::open(copy.path()).unwrap().load_node("gateway").unwrap(), expected);
}

#[test]
fn damaged_file_is_an_error_and_never_an_empty_disk() {
    let sample = std::fs::read(SAMPLE_PATH).unwrap();
    let mut altered = sample.clone();
    let key_offset = sample.windows(32).position(|window| window == [4; 32]).unwrap();
    altered[key_offset] ^= 1;
    for (case, bytes) in [
        ("garbage", &[7; 5000][..]),
        ("truncated", &sample[..sample.len() / 2]),
        ("altered", &altered),
    ] {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, bytes).unwrap();
        assert!(Database::open(file.path()).is_err(), "case={case}");
    }
}
