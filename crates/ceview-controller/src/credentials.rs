//! The TLS configurations of a controller's listeners and of its connections to its peers.
//!
//! Every controller holds the authority's key. It issues its own certificates, with new keys that
//! never reach the disk, at each start and whenever the authority changes.

use std::sync::Arc;

use anyhow::Result;
use ceview_proto::tls::{self, ReplaceableCertificate};
use ceview_proto::{CertificateAuthority, LeafKeyAlgorithm, NodeAcceptor, RelayAcceptor};
use parking_lot::RwLock;
use rustls::ServerConfig;
use rustls::pki_types::UnixTime;
use rustls::server::WebPkiClientVerifier;
use rustls::time_provider::TimeProvider;
use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::api_certificate::{
    ApiCertificates, CertificateFiles, IssuedCertificates, parse_server_name,
};

/// Carries the messages between controllers.
pub const PEER_PROTOCOL: &str = "ceview-peer/2";

pub struct Credentials {
    /// Presented to nodes and peers.
    certificate: Arc<ReplaceableCertificate>,
    api_certificates: Arc<RwLock<IssuedCertificates>>,
    peer_tls: RwLock<PeerTls>,
}

struct PeerTls {
    authority: Arc<CertificateAuthority>,
    acceptor: TlsAcceptor,
    connector: TlsConnector,
}

/// A time at which every certificate is valid. Peers ignore expiry, so that a wrong clock cannot
/// split the cluster and a cluster whose authority has expired can still replace it.
#[derive(Debug)]
struct FixedTime;

impl TimeProvider for FixedTime {
    fn current_time(&self) -> Option<UnixTime> {
        Some(UnixTime::since_unix_epoch(std::time::Duration::from_secs(1)))
    }
}

impl Credentials {
    pub fn new(authority: &CertificateAuthority) -> Result<Self> {
        let certificate =
            ReplaceableCertificate::new(authority.issue_certificate(LeafKeyAlgorithm::Ed25519)?);
        let api_certificates = Arc::new(IssuedCertificates::issue(authority, None)?.into());
        let peer_tls = build_peer_tls(authority, &certificate)?.into();
        Ok(Self { certificate, api_certificates, peer_tls })
    }

    /// Issues new certificates if `authority` is not the current one, and returns whether it did.
    pub fn set_authority(&self, authority: &CertificateAuthority) -> Result<bool> {
        if *self.get_authority() == *authority {
            return Ok(false);
        }
        self.certificate.replace(authority.issue_certificate(LeafKeyAlgorithm::Ed25519)?);
        let host = self.api_certificates.read().get_host();
        *self.api_certificates.write() = IssuedCertificates::issue(authority, host)?;
        *self.peer_tls.write() = build_peer_tls(authority, &self.certificate)?;
        Ok(true)
    }

    pub fn get_authority(&self) -> Arc<CertificateAuthority> {
        self.peer_tls.read().authority.clone()
    }

    pub fn get_peer_acceptor(&self) -> TlsAcceptor {
        self.peer_tls.read().acceptor.clone()
    }

    pub fn get_peer_connector(&self) -> TlsConnector {
        self.peer_tls.read().connector.clone()
    }

    /// The acceptor follows later changes of the authority.
    pub fn build_node_acceptor(&self) -> NodeAcceptor {
        NodeAcceptor::new(self.certificate.clone())
    }

    /// The acceptor follows later changes of the authority.
    pub fn build_relay_acceptor(&self) -> RelayAcceptor {
        RelayAcceptor::new(self.certificate.clone())
    }

    /// The configuration follows later changes of the authority.
    pub fn build_api_config(
        &self,
        api_address: &str,
        supplied: Option<CertificateFiles>,
    ) -> Result<Arc<ServerConfig>> {
        *self.api_certificates.write() =
            IssuedCertificates::issue(&self.get_authority(), parse_server_name(api_address))?;
        let resolver = ApiCertificates::load_and_watch(self.api_certificates.clone(), supplied)?;
        Ok(tls::build_server_config(resolver, WebPkiClientVerifier::no_client_auth(), "http/1.1")
            .into())
    }
}

fn build_peer_tls(
    authority: &CertificateAuthority,
    certificate: &Arc<ReplaceableCertificate>,
) -> Result<PeerTls> {
    let anchors = authority.get_trust_anchors();
    let roots = tls::build_root_store(&anchors)?.into();
    let verifier =
        WebPkiClientVerifier::builder_with_provider(roots, tls::get_crypto_provider()).build()?;
    let mut server = tls::build_server_config(certificate.clone(), verifier, PEER_PROTOCOL);

    server.time_provider = Arc::new(FixedTime);
    let mut client = tls::build_client_config(&anchors, PEER_PROTOCOL)?;

    client.client_auth_cert_resolver = certificate.clone();
    client.time_provider = Arc::new(FixedTime);
    Ok(PeerTls {
        authority: authority.clone().into(),
        acceptor: Arc::new(server).into(),
        connector: Arc::new(client).into(),
    })
}
