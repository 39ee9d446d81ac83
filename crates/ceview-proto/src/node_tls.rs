//! The control connection between a node and a controller.
//!
//! The controller presents a certificate from the cluster's authority. The node presents its
//! identity key as a raw public key. The handshake proves only that the node holds that key; the
//! controller authorizes it afterwards against replicated state.

use std::sync::Arc;

use ceview_model::IdentityKey;
use ceview_model::control::{ControllerMessage, NodeMessage, Rejection};
use rustls::client::AlwaysResolvesClientRawPublicKeys;
use rustls::client::danger::HandshakeSignatureValid;
use rustls::pki_types::{CertificateDer, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, SignatureScheme};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, client};

use crate::identity::parse_spki;
use crate::record_socket::RecordSocket;
use crate::record_stream::CompletedHandshake;
use crate::tls::{self, ReplaceableCertificate};
use crate::{
    ChannelBinding, HandshakeError, IdentityKeyPair, MessageStream, NodeSideStream, RecordStream,
};

/// Carries the messages in [`ceview_model::control`].
pub const NODE_PROTOCOL: &str = "ceview-node/2";
/// Accepted only to tell an agent of release 0.1.0 to upgrade.
const OBSOLETE_NODE_PROTOCOL: &str = "ceview-node/1";
/// Carries the frames of `ceview-proxy`. A proxy authenticates as the node that it is.
pub(crate) const PROXY_PROTOCOL: &str = "ceview-proxy/1";
/// Carries the messages between a dedicated relay and a controller.
pub(crate) const RELAY_UPLINK_PROTOCOL: &str = "ceview-relay-uplink/1";
/// A second name in a ClientHello, which no controller selects.
pub(crate) const QUEUE_PROTOCOL: &str = "ceview-queue";
/// The limit on a frame from a node that is not yet authorized.
pub const MAX_HELLO_FRAME_BYTES: usize = 12 << 10;
/// The limit on a frame from an authorized node.
pub const MAX_NODE_FRAME_BYTES: usize = 1 << 20;
/// The limit on a frame from a controller, such as a hub's snapshot or a long backlog.
pub const MAX_CONTROLLER_FRAME_BYTES: usize = ControllerMessage::MAX_BYTES;

/// The controller's end of a control connection.
pub type ControllerSideStream<S = TcpStream> =
    MessageStream<RecordStream<S>, NodeMessage, ControllerMessage>;

pub struct AcceptedNode<S = TcpStream> {
    /// Limited to [`MAX_HELLO_FRAME_BYTES`]. Raise that to [`MAX_NODE_FRAME_BYTES`] once authorized.
    pub stream: ControllerSideStream<S>,
    /// A key that the client holds. It may belong to no node.
    pub identity_key: IdentityKey,
    pub binding: ChannelBinding,
}

pub struct ConnectedController<S = TcpStream> {
    pub stream: NodeSideStream<S>,
    pub binding: ChannelBinding,
}

/// Runs the controller's side of the handshake. Clones share the configuration.
#[derive(Clone)]
pub struct NodeAcceptor(Arc<rustls::ServerConfig>);

impl NodeAcceptor {
    pub fn new(certificate: Arc<ReplaceableCertificate>) -> Self {
        let mut config =
            tls::build_server_config(certificate, Arc::new(AnyIdentityKey), NODE_PROTOCOL);
        let protocols = [PROXY_PROTOCOL, RELAY_UPLINK_PROTOCOL, OBSOLETE_NODE_PROTOCOL];
        config.alpn_protocols.extend(protocols.map(Vec::from));
        config.enable_secret_extraction = true;
        Self(config.into())
    }

    /// The caller sets `TCP_NODELAY` on `io`, and applies a timeout.
    pub async fn accept<S>(&self, io: S) -> Result<AcceptedNode<S>, HandshakeError>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let handshake = self.run_handshake(io).await?;
        let connection = &handshake.connection;
        if tls::check_protocol(connection, OBSOLETE_NODE_PROTOCOL).is_ok() {
            let tls_stream = handshake.into_stream().map_err(classify_error)?;
            return Err(Box::pin(reject_obsolete_agent(tls_stream)).await);
        }
        let identity_key = get_client_key(connection, NODE_PROTOCOL)?;
        let binding = export_binding(connection)?;
        let tls_stream = handshake.into_stream().map_err(classify_error)?;
        let stream = MessageStream::new(tls_stream, MAX_HELLO_FRAME_BYTES);
        Ok(AcceptedNode { stream, identity_key, binding })
    }

    /// Accepts the uplink of a proxy, and returns a key that the client holds.
    pub async fn accept_proxy(
        &self,
        socket: TcpStream,
    ) -> Result<(RecordStream<TcpStream>, IdentityKey), HandshakeError> {
        self.accept_uplink(socket, PROXY_PROTOCOL).await
    }

    /// Like [`Self::accept_proxy`], for a dedicated relay.
    pub async fn accept_relay(
        &self,
        socket: TcpStream,
    ) -> Result<(RecordStream<TcpStream>, IdentityKey), HandshakeError> {
        self.accept_uplink(socket, RELAY_UPLINK_PROTOCOL).await
    }

    async fn accept_uplink(
        &self,
        socket: TcpStream,
        protocol: &'static str,
    ) -> Result<(RecordStream<TcpStream>, IdentityKey), HandshakeError> {
        let handshake = self.run_handshake(socket).await?;
        let identity_key = get_client_key(&handshake.connection, protocol)?;
        Ok((handshake.into_stream().map_err(classify_error)?, identity_key))
    }

    async fn run_handshake<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        io: S,
    ) -> Result<CompletedHandshake<S>, HandshakeError> {
        // Boxed, so that the handshake's state is not a permanent part of the connection's task.
        Box::pin(CompletedHandshake::accept(self.0.clone(), io)).await.map_err(classify_error)
    }
}

fn get_client_key(
    connection: &rustls::CommonState,
    protocol: &'static str,
) -> Result<IdentityKey, HandshakeError> {
    tls::check_protocol(connection, protocol)?;
    (connection.peer_certificates())
        .and_then(|certificates| parse_spki(certificates.first()?))
        .ok_or(HandshakeError::WrongProtocol(protocol))
}

/// Runs the node's side of the handshake. Nodes with the same trust anchors can share one.
#[derive(Clone)]
pub struct NodeConnector(Arc<rustls::ClientConfig>);

impl NodeConnector {
    /// `trust_anchors` are DER certificates, from the enrollment token or a `ClusterInfo`.
    pub fn new(trust_anchors: &[Vec<u8>]) -> Result<Self, HandshakeError> {
        Ok(Self(Arc::new(tls::build_client_config(trust_anchors, NODE_PROTOCOL)?)))
    }

    /// The caller sets `TCP_NODELAY` on `io`, and applies a timeout.
    pub async fn connect<S>(
        &self,
        io: S,
        identity: &IdentityKeyPair,
    ) -> Result<ConnectedController<S>, HandshakeError>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        self.connect_session(io, identity, &[NODE_PROTOCOL]).await
    }

    /// Like [`Self::connect`], and tells the controller that the node can wait for its turn.
    pub async fn connect_in_turn<S>(
        &self,
        io: S,
        identity: &IdentityKeyPair,
    ) -> Result<ConnectedController<S>, HandshakeError>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        self.connect_session(io, identity, &[NODE_PROTOCOL, QUEUE_PROTOCOL]).await
    }

    async fn connect_session<S>(
        &self,
        io: S,
        identity: &IdentityKeyPair,
        protocols: &[&'static str],
    ) -> Result<ConnectedController<S>, HandshakeError>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let tls_stream = self.connect_tls(RecordSocket::new(io), identity, protocols).await?;
        let binding = export_binding(tls_stream.get_ref().1)?;
        let stream = NodeSideStream::new(tls_stream, &binding);
        Ok(ConnectedController { stream, binding })
    }

    /// Opens the uplink of a proxy, under the same conditions as [`Self::connect`].
    pub async fn connect_as_proxy<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        io: S,
        identity: &IdentityKeyPair,
    ) -> Result<client::TlsStream<S>, HandshakeError> {
        self.connect_tls(io, identity, &[PROXY_PROTOCOL]).await
    }

    /// Opens the uplink of a dedicated relay, under the same conditions as [`Self::connect`].
    pub async fn connect_as_relay(
        &self,
        socket: TcpStream,
        identity: &IdentityKeyPair,
    ) -> Result<client::TlsStream<TcpStream>, HandshakeError> {
        self.connect_tls(socket, identity, &[RELAY_UPLINK_PROTOCOL]).await
    }

    async fn connect_tls<S: AsyncRead + AsyncWrite + Unpin>(
        &self,
        io: S,
        identity: &IdentityKeyPair,
        protocols: &[&'static str],
    ) -> Result<client::TlsStream<S>, HandshakeError> {
        let protocol = protocols[0];
        let mut config = rustls::ClientConfig::clone(&self.0);
        config.alpn_protocols = protocols.iter().map(|&it| it.into()).collect();
        config.client_auth_cert_resolver =
            Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity.to_certified_key().into()));
        let handshake =
            TlsConnector::from(Arc::new(config)).connect(tls::get_controller_name(), io);
        let tls_stream =
            Box::pin(handshake).await.map_err(|it| HandshakeError::from_io(it, protocol))?;
        tls::check_protocol(tls_stream.get_ref().1, protocol)?;
        Ok(tls_stream)
    }
}

/// A rejection contains no struct, so it has the same bytes in the encoding of release 0.1.0.
async fn reject_obsolete_agent(io: impl AsyncRead + AsyncWrite + Unpin) -> HandshakeError {
    let mut stream = MessageStream::<_, NodeMessage, _>::new(io, MAX_HELLO_FRAME_BYTES);
    let error = HandshakeError::ObsoleteAgent;
    // Closing with an unread `Hello` would reset the connection before the agent has the answer.
    stream.receive().await.ok();
    stream.queue(&ControllerMessage::Reject(Rejection::Protocol(error.to_string())));
    stream.close().await.map_or_else(HandshakeError::Io, |()| error)
}

fn classify_error(error: std::io::Error) -> HandshakeError {
    HandshakeError::from_io(error, NODE_PROTOCOL)
}

fn export_binding<Side>(
    connection: &rustls::ConnectionCommon<Side>,
) -> Result<ChannelBinding, HandshakeError> {
    connection
        .export_keying_material([0; 32], b"EXPORTER-ceview-identity", None)
        .map(ChannelBinding)
        .map_err(|error| HandshakeError::Io(std::io::Error::other(error)))
}

/// Accepts any Ed25519 raw public key whose holder signs the handshake.
#[derive(Debug)]
struct AnyIdentityKey;

impl ClientCertVerifier for AnyIdentityKey {
    fn requires_raw_public_keys(&self) -> bool {
        true
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        vec![SignatureScheme::ED25519]
    }

    fn verify_client_cert(
        &self,
        spki: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, rustls::Error> {
        if parse_spki(spki).is_none() || !intermediates.is_empty() {
            return Err(CertificateError::BadEncoding.into());
        }
        Ok(ClientCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        _: &[u8],
        _: &CertificateDer<'_>,
        _: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        Err(rustls::PeerIncompatible::Tls12NotOffered.into())
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        spki: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        rustls::crypto::verify_tls13_signature_with_raw_key(
            message,
            &SubjectPublicKeyInfoDer::from(spki.as_ref()),
            signature,
            &tls::get_crypto_provider().signature_verification_algorithms,
        )
    }
}
