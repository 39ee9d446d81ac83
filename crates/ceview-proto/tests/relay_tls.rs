//! The relay's TLS connection, over loopback.

use std::io::ErrorKind;
use std::time::{Duration, SystemTime};

use ceview_model::RelayInfo;
use ceview_model::control::ClusterInfo;
use ceview_proto::tls::{self, ReplaceableCertificate};
use ceview_proto::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

const LIFETIME: Duration = Duration::from_secs(3600);

fn build_acceptor(issued_at: SystemTime) -> (RelayAcceptor, ClusterInfo) {
    let authority = CertificateAuthority::generate(issued_at, LIFETIME).unwrap();
    let certificate = authority.issue_certificate(LeafKeyAlgorithm::Ed25519).unwrap();
    let cluster =
        ClusterInfo { trust_anchors: authority.get_trust_anchors(), ..Default::default() };
    (RelayAcceptor::new(ReplaceableCertificate::new(certificate)), cluster)
}

async fn connect_sockets() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    (client, listener.accept().await.unwrap().0)
}

async fn connect_raw_client() -> (TlsStream<TcpStream>, RelayStream<BoundedStream>) {
    let ((acceptor, cluster), (client, server)) =
        (build_acceptor(SystemTime::now()), connect_sockets().await);
    let config = tls::build_client_config(&cluster.trust_anchors, "ceview-relay/1").unwrap();
    let connect =
        TlsConnector::from(std::sync::Arc::new(config)).connect(tls::get_controller_name(), client);
    tokio::try_join!(connect, acceptor.accept(server)).unwrap()
}

#[tokio::test]
async fn a_full_queue_drops_new_frames_and_the_others_arrive_in_order() {
    let ((acceptor, cluster), (client, server)) =
        (build_acceptor(SystemTime::now()), connect_sockets().await);
    let accept = async {
        assert_eq!(ClientKind::peek(&server).await.unwrap(), ClientKind::Relay);
        acceptor.accept(server).await.unwrap()
    };
    let (client, server) = tokio::join!(RelayStream::connect(client, &cluster), accept);
    let [(frames, mut client_queue), (_unused, mut server_queue)] =
        [(); 2].map(|()| create_frame_queue());
    let offered = (1..1400).map(|size| vec![size as u8; size]);
    let expected: Vec<_> = offered.filter(|frame| frames.send_frame(frame)).collect();
    assert_eq!(expected.len(), 512);

    let (inbound, mut received) = mpsc::channel(1);
    let compare_frames = async {
        for frame in expected {
            assert_eq!(received.recv().await, Some(frame));
        }
    };
    tokio::select! {
        result = client.unwrap().exchange_frames(&mut client_queue, &inbound, |it| it) => panic!("{result:?}"),
        result = server.exchange_frames(&mut server_queue, &inbound, |it| it) => panic!("{result:?}"),
        () = compare_frames => {}
    }
}

#[tokio::test]
async fn frames_that_a_stalled_connection_held_are_discarded_in_both_directions() {
    let ((acceptor, cluster), (client, mut client_side), (mut server_side, server)) =
        (build_acceptor(SystemTime::now()), connect_sockets().await, connect_sockets().await);
    let [(client_frames, mut client_queue), (server_frames, mut server_queue)] =
        [(); 2].map(|()| create_frame_queue());
    let (inbound, mut received) = mpsc::channel(4);
    let run_ends = async {
        let (client, server) =
            tokio::join!(RelayStream::connect(client, &cluster), acceptor.accept(server));
        tokio::try_join!(
            client.unwrap().exchange_frames(&mut client_queue, &inbound, |it| it),
            server.unwrap().exchange_frames(&mut server_queue, &inbound, |it| it),
        )
    };
    // The connection carries bytes only while `transfer_frame` runs.
    let mut transfer_frame = async |sender: &FrameSender, frame: &[u8], delay_s| {
        assert!(sender.send_frame(frame));
        tokio::time::sleep(Duration::from_secs(delay_s)).await;
        tokio::select! {
            result = tokio::io::copy_bidirectional(&mut client_side, &mut server_side) => panic!("{result:?}"),
            next = received.recv() => assert_eq!(next.unwrap(), frame),
        }
    };
    let run_stalls = async {
        transfer_frame(&client_frames, b"query", 0).await;
        transfer_frame(&server_frames, b"binding", 0).await;
        for sender in [&client_frames, &server_frames] {
            assert!(sender.send_frame(b"stale"));
            tokio::time::sleep(Duration::from_secs(3)).await;
            transfer_frame(sender, b"fresh", 0).await;
        }
        // No frame supersedes this one, which a slow link has delayed.
        let transfer = transfer_frame(&server_frames, b"delayed", 3);
        tokio::time::timeout(Duration::from_secs(30), transfer).await.unwrap();
    };
    tokio::select! {
        result = run_ends => panic!("{result:?}"),
        () = run_stalls => {}
    }
}

#[tokio::test]
async fn a_node_that_sends_no_timestamp_gets_none() {
    let (mut client, server) = connect_raw_client().await;
    let ((frames, mut queue), (inbound, _received)) = (create_frame_queue(), mpsc::channel(1));
    assert!(frames.send_frame(b"binding"));
    // The controller's clock comes first.
    let mut bytes = [0; 17];
    tokio::select! {
        result = server.exchange_frames(&mut queue, &inbound, drop) => panic!("{result:?}"),
        result = client.read_exact(&mut bytes) => result.unwrap(),
    };
    assert_eq!(&bytes[8..], b"\0\x07binding");
}

#[tokio::test]
async fn an_oversized_frame_ends_the_connection() {
    let (mut client, server) = connect_raw_client().await;
    client.write_u16(u16::MAX).await.unwrap();
    let ((_frames, mut queue), (inbound, _received)) = (create_frame_queue(), mpsc::channel(1));
    let error = server.exchange_frames(&mut queue, &inbound, drop).await.unwrap_err();
    assert_eq!(error.kind(), ErrorKind::InvalidData);
}

#[tokio::test]
async fn other_protocols_are_not_taken_for_the_relay() {
    let (mut client, server) = connect_sockets().await;
    client.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
    assert_eq!(ClientKind::peek(&server).await.unwrap(), ClientKind::Node);

    let ((client, server), identity) = (connect_sockets().await, IdentityKeyPair::generate());
    let connector = NodeConnector::new(&build_acceptor(SystemTime::now()).1.trust_anchors).unwrap();
    tokio::select! {
        _ = connector.connect(client, &identity) => panic!("the server has not answered"),
        kind = ClientKind::peek(&server) => assert_eq!(kind.unwrap(), ClientKind::Node),
    }
}

#[tokio::test]
async fn a_wrong_clock_is_told_from_a_foreign_certificate() {
    let (now, year) = (SystemTime::now(), Duration::from_secs(365 * 86_400));
    for (issued_at, is_trusted) in [(now - year, true), (now, false)] {
        let ((acceptor, cluster), (client, server)) =
            (build_acceptor(issued_at), connect_sockets().await);
        let cluster = if is_trusted { cluster } else { build_acceptor(now).1 };
        let (result, _) =
            tokio::join!(RelayStream::connect(client, &cluster), acceptor.accept(server));
        assert_eq!(result.err().unwrap().is_outside_validity_period(), is_trusted);
    }
}

#[tokio::test]
async fn a_dedicated_relay_is_accepted_only_while_listed_and_never_as_a_controller() {
    let (key, (_, mut cluster)) = (IdentityKeyPair::generate(), build_acceptor(SystemTime::now()));
    let certificate = ReplaceableCertificate::new(key.create_certificate().unwrap());
    let acceptor = RelayAcceptor::new(certificate.clone());
    for (listed_key, is_accepted) in [(&IdentityKeyPair::generate(), false), (&key, true)] {
        cluster.relays = vec![RelayInfo { address: "".into(), key: listed_key.get_public_key() }];
        let (client, server) = connect_sockets().await;
        let (result, _) =
            tokio::join!(RelayStream::connect(client, &cluster), acceptor.accept(server));
        assert_eq!(result.is_ok(), is_accepted);
    }
    let ((client, server), acceptor) = (connect_sockets().await, NodeAcceptor::new(certificate));
    let connector = NodeConnector::new(&cluster.trust_anchors).unwrap();
    let (result, _) = tokio::join!(connector.connect(client, &key), acceptor.accept(server));
    assert!(matches!(result, Err(HandshakeError::UntrustedCertificate(_))));
}
