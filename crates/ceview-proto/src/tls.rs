//! The TLS settings that every Ceview connection shares: TLS 1.3, without resumption.

use std::io;
use std::sync::{Arc, LazyLock};

use parking_lot::RwLock;
use rustls::client::{ResolvesClientCert, Resumption, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, ServerName};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{ClientHello, NoServerSessionStorage, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{AlertDescription, ClientConfig, RootCertStore, ServerConfig, SignatureScheme};

use crate::curve25519;
use crate::server_verifier::ControllerVerifier;

/// A name in every controller certificate. Clients verify it instead of the address that they
/// dialed, so proxies and address changes need no new certificate.
pub const CONTROLLER_NAME: &str = "controller.ceview.internal";

#[derive(Debug, thiserror::Error)]
pub enum HandshakeError {
    #[error(
        "the other end does not speak protocol={0}: check the port, and that both ends run compatible versions"
    )]
    WrongProtocol(&'static str),
    #[error("this agent runs release 0.1.0, and the controllers serve 0.4.0 and later; upgrade it")]
    ObsoleteAgent,
    #[error("the certificate was not issued by this cluster's authority, or has expired: {0}")]
    UntrustedCertificate(rustls::Error),
    #[error("invalid trust anchors: {0}")]
    InvalidTrustAnchors(String),
    #[error("TLS handshake failed: {0}")]
    Io(io::Error),
}

impl HandshakeError {
    /// Returns whether the local clock is before or after the certificate's validity period.
    pub fn is_outside_validity_period(&self) -> bool {
        use rustls::CertificateError::{ExpiredContext, NotValidYetContext};
        matches!(
            self,
            Self::UntrustedCertificate(rustls::Error::InvalidCertificate(
                ExpiredContext { .. } | NotValidYetContext { .. }
            ))
        )
    }

    /// Classifies the `error` of a handshake that offered `protocol`.
    pub fn from_io(error: io::Error, protocol: &'static str) -> Self {
        match error.get_ref().and_then(|cause| cause.downcast_ref()) {
            Some(
                rustls::Error::NoApplicationProtocol
                | rustls::Error::AlertReceived(AlertDescription::NoApplicationProtocol),
            ) => Self::WrongProtocol(protocol),
            Some(cause @ rustls::Error::InvalidCertificate(_)) => {
                Self::UntrustedCertificate(cause.clone())
            }
            _ => Self::Io(error),
        }
    }
}

/// Fails unless `connection` negotiated `protocol`. TLS itself accepts an end that names none.
pub fn check_protocol(
    connection: &rustls::CommonState,
    protocol: &'static str,
) -> Result<(), HandshakeError> {
    let is_expected = connection.alpn_protocol() == Some(protocol.as_bytes());
    is_expected.then_some(()).ok_or(HandshakeError::WrongProtocol(protocol))
}

pub fn get_controller_name() -> ServerName<'static> {
    ServerName::try_from(CONTROLLER_NAME).expect("CONTROLLER_NAME is a valid DNS name")
}

#[expect(deprecated, reason = "ring has no post-quantum key exchange, and neither has WireGuard")]
pub fn get_crypto_provider() -> Arc<CryptoProvider> {
    static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
        let default = ring::default_provider();
        Arc::new(CryptoProvider {
            cipher_suites: vec![
                ring::cipher_suite::TLS13_AES_128_GCM_SHA256,
                ring::cipher_suite::TLS13_CHACHA20_POLY1305_SHA256,
            ],
            // The default list starts with P-384, which costs several times as much as X25519.
            kx_groups: vec![&curve25519::X25519, ring::kx_group::SECP256R1],
            signature_verification_algorithms: curve25519::replace_verifier(
                default.signature_verification_algorithms,
            ),
            ..default
        })
    });
    PROVIDER.clone()
}

/// Parses `trust_anchors`, which are DER certificates.
pub fn build_root_store(trust_anchors: &[Vec<u8>]) -> Result<RootCertStore, HandshakeError> {
    if trust_anchors.is_empty() {
        return Err(HandshakeError::InvalidTrustAnchors("the list is empty".into()));
    }
    let mut roots = RootCertStore::empty();
    for anchor in trust_anchors {
        roots
            .add(CertificateDer::from_slice(anchor))
            .map_err(|error| HandshakeError::InvalidTrustAnchors(error.to_string()))?;
    }
    Ok(roots)
}

pub(crate) fn build_server_verifier(
    trust_anchors: &[Vec<u8>],
) -> Result<ControllerVerifier, HandshakeError> {
    let roots = build_root_store(trust_anchors)?.into();
    let verifier =
        WebPkiServerVerifier::builder_with_provider(roots, get_crypto_provider()).build();
    let authority = verifier.expect("there is a root, and no revocation list");
    Ok(ControllerVerifier { authority, pinned_keys: Vec::new() })
}

/// Returns a configuration that trusts only `trust_anchors` and presents no certificate.
pub fn build_client_config(
    trust_anchors: &[Vec<u8>],
    protocol: &str,
) -> Result<ClientConfig, HandshakeError> {
    Ok(build_config_with_verifier(build_server_verifier(trust_anchors)?, protocol))
}

pub(crate) fn build_config_with_verifier(
    verifier: ControllerVerifier,
    protocol: &str,
) -> ClientConfig {
    let mut config = ClientConfig::builder_with_provider(get_crypto_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(verifier))
        .with_no_client_auth();
    config.alpn_protocols = vec![protocol.into()];
    config.resumption = Resumption::disabled();
    config
}

pub fn build_server_config(
    certificate: Arc<dyn ResolvesServerCert>,
    client_verifier: Arc<dyn ClientCertVerifier>,
    protocol: &str,
) -> ServerConfig {
    let mut config = ServerConfig::builder_with_provider(get_crypto_provider())
        .with_protocol_versions(&[&rustls::version::TLS13])
        .expect("the provider has TLS 1.3 cipher suites")
        .with_client_cert_verifier(client_verifier)
        .with_cert_resolver(certificate);
    config.alpn_protocols = vec![protocol.into()];
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config
}

/// A certificate chain and key that can be replaced while listeners use it.
#[derive(Debug)]
pub struct ReplaceableCertificate(RwLock<Arc<CertifiedKey>>);

impl ReplaceableCertificate {
    pub fn new(certificate: CertifiedKey) -> Arc<Self> {
        Arc::new(Self(RwLock::new(Arc::new(certificate))))
    }

    /// Affects later handshakes. Established connections stay open.
    pub fn replace(&self, certificate: CertifiedKey) {
        *self.0.write() = Arc::new(certificate);
    }
}

impl ResolvesServerCert for ReplaceableCertificate {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().clone())
    }
}

impl ResolvesClientCert for ReplaceableCertificate {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.0.read().clone())
    }

    fn has_certs(&self) -> bool {
        true
    }
}
