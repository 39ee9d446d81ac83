use std::sync::Arc;
use std::time::{Duration, SystemTime};

use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_model::encoding::Encoding;
use ceview_proto::tls::{self, ReplaceableCertificate};
use ceview_proto::*;
use rustls::client::AlwaysResolvesClientRawPublicKeys;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

const LIFETIME: Duration = Duration::from_secs(3600);

fn generate_authority() -> CertificateAuthority {
    CertificateAuthority::generate(SystemTime::now(), LIFETIME).unwrap()
}

fn build_acceptor(authority: &CertificateAuthority) -> NodeAcceptor {
    let certificate = authority.issue_certificate(LeafKeyAlgorithm::Ed25519).unwrap();
    NodeAcceptor::new(ReplaceableCertificate::new(certificate))
}

async fn run_handshake(
    issuer: &CertificateAuthority,
    trusted: &CertificateAuthority,
    identity: &IdentityKeyPair,
) -> Result<(ConnectedController<DuplexStream>, AcceptedNode<DuplexStream>), HandshakeError> {
    let (client_io, server_io) = duplex(1 << 16);
    let connector = NodeConnector::new(&trusted.get_trust_anchors()).unwrap();
    let acceptor = build_acceptor(issuer);
    let (client, server) =
        tokio::join!(connector.connect(client_io, identity), acceptor.accept(server_io));
    Ok((client?, server?))
}

#[tokio::test]
async fn handshake_yields_the_identity_key_and_binds_proofs_to_one_connection() {
    let (authority, identity) = (generate_authority(), IdentityKeyPair::generate());
    let (mut client, mut server) = run_handshake(&authority, &authority, &identity).await.unwrap();
    let (_, other_server) = run_handshake(&authority, &authority, &identity).await.unwrap();
    assert_eq!(server.identity_key, identity.get_public_key());

    let mut proof = IdentityKeyPair::generate().create_proof(&client.binding);
    assert!(server.binding.verify_proof(&proof));
    assert!(!other_server.binding.verify_proof(&proof));
    proof.key = identity.get_public_key();
    assert!(!server.binding.verify_proof(&proof));

    client.stream.send(&NodeMessage::Heartbeat).await.unwrap();
    assert_eq!(server.stream.receive().await.unwrap(), Some(NodeMessage::Heartbeat));
    let large_message = NodeMessage::ReportIdle(vec![Default::default(); MAX_HELLO_FRAME_BYTES]);
    client.stream.send(&large_message).await.unwrap();
    assert!(matches!(server.stream.receive().await, Err(FrameError::TooLarge { .. })));
}

#[tokio::test]
async fn a_node_with_an_expired_root_connects_after_six_rotations() {
    let original =
        CertificateAuthority::generate(SystemTime::now() - 2 * LIFETIME, LIFETIME).unwrap();
    let mut current = original.clone();
    for _ in 0..6 {
        current = current.rotate(SystemTime::now(), LIFETIME).unwrap();
        current.retire_previous_roots();
        run_handshake(&current, &original, &IdentityKeyPair::generate()).await.unwrap();
    }
}

#[tokio::test]
async fn foreign_expired_and_retired_issuers_are_refused() {
    let identity = IdentityKeyPair::generate();
    let original = generate_authority();
    let expired =
        CertificateAuthority::generate(SystemTime::now() - 2 * LIFETIME, LIFETIME).unwrap();
    let mut rotated = original.rotate(SystemTime::now(), LIFETIME).unwrap();
    run_handshake(&original, &rotated, &identity).await.unwrap();
    rotated.retire_previous_roots();
    for (issuer, trusted) in [(&expired, &original), (&expired, &expired), (&original, &rotated)] {
        let result = run_handshake(issuer, trusted, &identity).await;
        assert!(matches!(result, Err(HandshakeError::UntrustedCertificate(_))));
    }
}

#[tokio::test]
async fn another_protocol_version_and_garbage_are_refused() {
    let authority = generate_authority();
    let acceptor = build_acceptor(&authority);
    let config = tls::build_client_config(&authority.get_trust_anchors(), "ceview-node/0").unwrap();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let (client_io, server_io) = duplex(1 << 16);
    let connect = connector.connect(tls::get_controller_name(), client_io);
    let (_, server) = tokio::join!(connect, acceptor.accept(server_io));
    assert!(matches!(server, Err(HandshakeError::WrongProtocol(name)) if name == NODE_PROTOCOL));

    let (mut client_io, server_io) = duplex(1 << 16);
    client_io.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert!(matches!(acceptor.accept(server_io).await, Err(HandshakeError::Io(_))));
}

#[tokio::test]
async fn an_agent_of_release_0_1_0_is_told_to_upgrade() {
    let (authority, identity) = (generate_authority(), IdentityKeyPair::generate());
    let mut config =
        tls::build_client_config(&authority.get_trust_anchors(), "ceview-node/1").unwrap();
    config.client_auth_cert_resolver =
        Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity.to_certified_key().into()));
    let (client_io, server_io) = duplex(1 << 16);
    let read_answer = async {
        let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
        let mut stream = connector.connect(tls::get_controller_name(), client_io).await.unwrap();
        stream.write_all(&[0, 0, 0, 2, 0, 0]).await.unwrap();
        let mut answer = Vec::new();
        stream.read_to_end(&mut answer).await.map(|_| answer).unwrap()
    };
    let acceptor = build_acceptor(&authority);
    let (answer, server) = tokio::join!(read_answer, acceptor.accept(server_io));
    assert!(matches!(server, Err(HandshakeError::ObsoleteAgent)));
    let Ok(ControllerMessage::Reject(rejection)) = Encoding::V1.decode(&answer[4..]) else {
        panic!("answer={answer:?}")
    };
    assert!(rejection.to_string().contains("upgrade it"), "{rejection}");
}
