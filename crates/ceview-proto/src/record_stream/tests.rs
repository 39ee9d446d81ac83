//! The other end of each test is an ordinary rustls client.

use std::time::{Duration, SystemTime};

use rustls::server::NoClientAuth;
use tokio::io::{AsyncReadExt, DuplexStream, duplex};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use super::*;
use crate::tls::{self, ReplaceableCertificate};
use crate::{CertificateAuthority, LeafKeyAlgorithm};

type Server = RecordStream<DuplexStream>;
type Client = TlsStream<DuplexStream>;

/// The client sends `first_bytes` directly after its last handshake message.
async fn connect_pair(
    suite_index: usize,
    pipe_bytes: usize,
    first_bytes: &[u8],
) -> (Client, Server) {
    let authority =
        CertificateAuthority::generate(SystemTime::now(), Duration::from_secs(3600)).unwrap();
    let certificate = authority.issue_certificate(LeafKeyAlgorithm::Ed25519).unwrap();
    let certificate = ReplaceableCertificate::new(certificate);
    let mut server_config = tls::build_server_config(certificate, Arc::new(NoClientAuth), "test");
    server_config.enable_secret_extraction = true;

    let mut provider = Arc::unwrap_or_clone(tls::get_crypto_provider());
    provider.cipher_suites = vec![provider.cipher_suites[suite_index]];
    let client_config = rustls::ClientConfig::builder_with_provider(provider.into())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .unwrap()
        .with_root_certificates(tls::build_root_store(&authority.get_trust_anchors()).unwrap())
        .with_no_client_auth();

    let (client_io, server_io) = duplex(pipe_bytes);
    let connect = TlsConnector::from(Arc::new(client_config)).connect_with(
        tls::get_controller_name(),
        client_io,
        |connection| io::Write::write_all(&mut connection.writer(), first_bytes).unwrap(),
    );
    let (client, server) =
        tokio::join!(connect, CompletedHandshake::accept(server_config.into(), server_io));
    (client.unwrap(), server.unwrap().into_stream().unwrap())
}

async fn send_bytes(stream: &mut (impl AsyncWrite + Unpin), bytes: &[u8]) -> io::Result<()> {
    stream.write_all(bytes).await?;
    stream.flush().await
}

/// Returns the record for `plaintext` without sending it.
fn encrypt_on_client(client: &mut Client, plaintext: &[u8]) -> Vec<u8> {
    let (connection, mut record) = (client.get_mut().1, Vec::new());
    io::Write::write_all(&mut connection.writer(), plaintext).unwrap();
    connection.write_tls(&mut record).unwrap();
    record
}

#[tokio::test]
async fn each_suite_carries_bytes_in_both_directions_and_idles_without_buffers() {
    let expected = Vec::from_iter((0..70_000u32).map(|index| (index % 251) as u8));
    for suite_index in 0..tls::get_crypto_provider().cipher_suites.len() {
        for pipe_bytes in [7, 1000, 1 << 20] {
            let (mut client, mut server) = connect_pair(suite_index, pipe_bytes, b"").await;
            let mut received = vec![0; expected.len()];
            tokio::try_join!(send_bytes(&mut client, &expected), server.read_exact(&mut received))
                .unwrap();
            assert_eq!(received, expected);

            let context = &mut Context::from_waker(std::task::Waker::noop());
            assert!(
                Pin::new(&mut server).poll_read(context, &mut ReadBuf::new(&mut [0])).is_pending()
            );
            received.clear();
            let send_and_close = async {
                server.write_all(&expected).await?;
                server.shutdown().await
            };
            tokio::try_join!(send_and_close, client.read_to_end(&mut received)).unwrap();
            assert_eq!(received, expected);
            assert_eq!((server.reader.bytes.capacity(), server.unsent.capacity()), (0, 0));
        }
    }
}

#[tokio::test]
async fn data_that_arrives_with_the_handshake_is_kept_and_only_close_notify_ends_it() {
    for sends_close_notify in [true, false] {
        let (mut client, mut server) = connect_pair(0, 1 << 16, b"hello").await;
        assert!(server.reader.offset < server.reader.bytes.len());
        if sends_close_notify {
            client.shutdown().await.unwrap();
        }
        drop(client);
        let mut received = Vec::new();
        let result = server.read_to_end(&mut received).await.map_err(|error| error.kind());
        assert_eq!(result, sends_close_notify.then_some(5).ok_or(io::ErrorKind::UnexpectedEof));
        assert_eq!(received, b"hello");
    }
}

#[tokio::test]
async fn an_invalid_record_fails_the_stream_for_all_later_records() {
    type BuildBytes = fn(&mut Client) -> Vec<u8>;
    let test_cases: [(BuildBytes, &[u8], &str); 7] = [
        (|client| encrypt_on_client(client, b"once").repeat(2), b"once", "cannot decrypt"),
        (
            |client| {
                let mut record = encrypt_on_client(client, b"modified");
                record[HEADER_BYTES] ^= 1;
                record
            },
            b"",
            "cannot decrypt",
        ),
        (|client| encrypt_on_client(client, b"omitted")[..0].to_vec(), b"", "cannot decrypt"),
        (|_| vec![23, 3, 3, 0, 0], b"", "cannot decrypt"),
        (|_| vec![21, 3, 3, 0, 2, 1, 0], b"", "unprotected TLS record of type=Alert"),
        (|_| vec![23, 3, 3, 65, 1], b"", "not a TLS record: content_type=23 length=16641"),
        (
            |client| {
                client.get_mut().1.refresh_traffic_keys().unwrap();
                encrypt_on_client(client, b"")
            },
            b"",
            "unexpected TLS record of type=Handshake",
        ),
    ];
    for (build_bytes, expected_bytes, expected_error) in test_cases {
        let (mut client, mut server) = connect_pair(0, 1 << 16, b"").await;
        let bytes = [build_bytes(&mut client), encrypt_on_client(&mut client, b"later")].concat();
        client.get_mut().0.write_all(&bytes).await.unwrap();
        let mut received = Vec::new();
        let error = server.read_to_end(&mut received).await.unwrap_err().to_string();
        assert!(error.starts_with(expected_error), "error={error}");
        assert!(server.read_to_end(&mut received).await.is_err());
        assert_eq!(received, expected_bytes, "error={error}");
    }
}

#[tokio::test]
async fn the_write_key_is_not_used_beyond_its_limit() {
    let (_client, mut server) = connect_pair(0, 1 << 16, b"").await;
    assert_eq!(server.write_sequences, 0..1 << 24);
    server.write_sequences.start = (1 << 24) - 1;
    send_bytes(&mut server, b"last").await.unwrap();
    let error = send_bytes(&mut server, b"excess").await.unwrap_err();
    assert_eq!(error.to_string(), "the TLS key has protected limit=16777216 records");
}

proptest::proptest! {
    #[test]
    fn arbitrary_records_yield_only_authentic_data(
        sizes: [u8; 2],
        steps in proptest::collection::vec((0..8u8, 0..=u8::MAX, 0..40u8), 0..8),
    ) {
        let encode_step = |(operation, argument, length): (u8, u8, u8)| {
            [operation, argument, length].into_iter().chain(0..length)
        };
        let input = Vec::from_iter(sizes.into_iter().chain(steps.into_iter().flat_map(encode_step)));
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        runtime.block_on(fuzz::check_handshake(&input));
        runtime.block_on(fuzz::check_records(&input));
    }
}
