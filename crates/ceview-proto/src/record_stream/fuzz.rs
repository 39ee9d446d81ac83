//! Runs [`RecordStream`] on arbitrary records. A property test and the target in `fuzz/` share
//! these checks, each of which panics on a violation.

use std::sync::{Arc, LazyLock};
use std::time::SystemTime;

use rustls::server::NoClientAuth;
use rustls::{ContentType, ServerConfig};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use super::{CLOSE_NOTIFY, CompletedHandshake, MAX_PLAINTEXT_BYTES, ReadState, RecordStream};
use crate::tls::{self, ReplaceableCertificate};
use crate::{CertificateAuthority, LeafKeyAlgorithm};

/// The header's version, which a receiver has to ignore (RFC 8446, section 5.1).
const VERSION_OFFSETS: [usize; 2] = [1, 2];

/// No input completes a handshake, because the server's half of the keys is random.
pub async fn check_handshake(input: &[u8]) {
    static CONFIG: LazyLock<Arc<ServerConfig>> = LazyLock::new(|| {
        let lifetime = CertificateAuthority::DEFAULT_LIFETIME;
        let certificate = CertificateAuthority::generate(SystemTime::now(), lifetime)
            .and_then(|authority| authority.issue_certificate(LeafKeyAlgorithm::Ed25519))
            .expect("the default lifetime is valid");
        let certificate = ReplaceableCertificate::new(certificate);
        tls::build_server_config(certificate, Arc::new(NoClientAuth), "fuzz").into()
    });
    let io = tokio::io::join(input, tokio::io::sink());
    assert!(CompletedHandshake::accept(CONFIG.clone(), io).await.is_err());
}

/// Returns an established stream whose two directions each have a fixed key.
fn create_stream<S>(io: S, read_key: u8, write_key: u8) -> RecordStream<S> {
    let suite = rustls::crypto::ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256;
    let algorithm = suite.tls13().expect("the suite is one of TLS 1.3").aead_alg;
    RecordStream {
        io,
        reader: Default::default(),
        decrypter: algorithm.decrypter([read_key; 32].into(), [0; 12].into()),
        read_sequence: 0,
        plaintext: 0..0,
        read_state: ReadState::Open,
        encrypter: algorithm.encrypter([write_key; 32].into(), [0; 12].into()),
        write_sequences: 0..u64::MAX,
        unsent: Vec::new(),
        is_shut_down: false,
    }
}

/// What a client sends, and what the server has to make of it.
struct Script {
    bytes: Vec<u8>,
    expected_plaintext: Vec<u8>,
    expected_state: ReadState,
}

/// Each step of `input` is an operation, an argument, a length and that many bytes.
fn build_script(mut input: &[u8]) -> Script {
    let mut client = create_stream((), 2, 1);
    let mut script = Script {
        bytes: Vec::new(),
        expected_plaintext: Vec::new(),
        expected_state: ReadState::Open,
    };
    while let Some((&[operation, argument, length], rest)) = input.split_first_chunk() {
        let (payload, rest) = rest.split_at(rest.len().min(length.into()));
        input = rest;
        let (content_type, mut payload) = match operation % 8 {
            // A zero would be padding.
            0 => (argument.max(1).into(), payload.to_vec()),
            1 => (ContentType::ApplicationData, payload.repeat(argument.into())),
            _ => (ContentType::ApplicationData, payload.to_vec()),
        };
        payload.truncate(MAX_PLAINTEXT_BYTES);
        client.encrypt_record(content_type, &payload).expect("the key has no limit");
        let mut record = std::mem::take(&mut client.unsent);
        let offset = usize::from(argument) % record.len();
        let state = match (operation % 8, content_type, &payload[..]) {
            (2, ..) if !VERSION_OFFSETS.contains(&offset) => {
                record[offset] ^= 1 << (operation / 32);
                ReadState::Failed
            }
            // Unprotected bytes replace the record.
            (3, _, [_, ..]) => {
                record = [&[argument], &payload[..], &[0; 16]].concat();
                ReadState::Failed
            }
            (_, ContentType::ApplicationData, _) => ReadState::Open,
            (_, ContentType::Alert, &[_, description]) if description == CLOSE_NOTIFY[1] => {
                ReadState::Closed
            }
            _ => ReadState::Failed,
        };
        script.bytes.append(&mut record);
        if script.expected_state == ReadState::Open {
            script.expected_state = state;
            script.expected_plaintext.extend(payload.iter().filter(|_| state == ReadState::Open));
        }
    }
    script
}

/// A server that echoes must return exactly the data before the first record that is not valid data,
/// and see an end of the stream only at `close_notify`. The first two bytes of `input` are the sizes
/// of the transport's buffers and of the server's reads.
pub async fn check_records(input: &[u8]) {
    let Some((sizes, steps)) = input.split_first_chunk() else { return };
    let [pipe_bytes, read_bytes] = sizes.map(|size| 1 + usize::from(size).pow(2));
    let script = build_script(steps);
    let (mut client_writer, server_reader) = tokio::io::duplex(pipe_bytes);
    let (server_writer, client_reader) = tokio::io::duplex(pipe_bytes);
    let mut server = create_stream(tokio::io::join(server_reader, server_writer), 1, 2);
    let send = async {
        // The server closes its end after an invalid record.
        let _ = client_writer.write_all(&script.bytes).await;
        drop(client_writer);
    };
    let echo = async {
        let mut buffer = vec![0; read_bytes];
        let is_closed = loop {
            match server.read(&mut buffer).await {
                Ok(length @ 1..) => server.write_all(&buffer[..length]).await.expect("it is open"),
                result => break result.is_ok(),
            }
        };
        assert_eq!(is_closed, script.expected_state == ReadState::Closed);
        assert_eq!(server.read(&mut buffer).await.ok(), is_closed.then_some(0));
        server.shutdown().await.expect("it is open");
        drop(server);
    };
    let (mut client, mut received) = (create_stream(client_reader, 2, 1), Vec::new());
    let ((), (), result) = tokio::join!(send, echo, client.read_to_end(&mut received));
    result.expect("the server's records are valid, and end with close_notify");
    assert_eq!(received, script.expected_plaintext);
}
