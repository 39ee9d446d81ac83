//! Selects the API's certificate for each client, and follows the renewals of a supplied one.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ceview_proto::{CertificateAuthority, LeafKeyAlgorithm, tls};
use parking_lot::RwLock;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};

const RELOAD_INTERVAL: Duration = Duration::from_secs(10);

/// PEM files. The chain starts with the leaf certificate.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertificateFiles {
    pub chain: PathBuf,
    pub key: PathBuf,
}

impl CertificateFiles {
    fn load_certificate(&self) -> Result<CertifiedKey> {
        let Self { chain: chain_path, key: key_path } = self;
        let chain: Vec<_> =
            parse_pem_file(chain_path, |pem| CertificateDer::pem_slice_iter(pem).collect())
                .with_context(|| format!("cannot read api_certificate.chain={chain_path:?}"))?;
        ensure!(!chain.is_empty(), "api_certificate.chain={chain_path:?} has no PEM certificate");
        let key = parse_pem_file(key_path, PrivateKeyDer::from_pem_slice).with_context(|| {
            format!("cannot read an unencrypted PEM key from api_certificate.key={key_path:?}")
        })?;
        CertifiedKey::from_der(chain, key, &tls::get_crypto_provider()).with_context(|| {
            format!(
                "cannot use api_certificate.key={key_path:?} with chain={chain_path:?}; expected \
                 the matching RSA, P-256, P-384 or Ed25519 key"
            )
        })
    }
}

/// A byte-order mark would hide the first block, also where it starts a part of a concatenated file.
fn parse_pem_file<T>(path: &Path, parse: impl Fn(&[u8]) -> Result<T, pem::Error>) -> Result<T> {
    let text = String::from_utf8_lossy(&std::fs::read(path)?).replace('\u{feff}', "");
    Ok(parse(text.as_bytes())?)
}

type SuppliedCertificate = RwLock<Option<Arc<CertifiedKey>>>;

/// Returns the host of the `host:port` in `api_address`, unless no certificate can name it.
pub fn parse_server_name(api_address: &str) -> Option<ServerName<'static>> {
    let host = api_address.rsplit_once(':')?.0.trim_matches(['[', ']']).trim_end_matches('.');
    host.to_ascii_lowercase().try_into().ok()
}

/// The API's certificates from the cluster's authority. A client refuses a certificate with any name
/// that its trust anchor does not permit, so the controller's own host has a separate one.
#[derive(Debug)]
pub struct IssuedCertificates {
    internal: Arc<CertifiedKey>,
    host: Option<(ServerName<'static>, Arc<CertifiedKey>)>,
}

impl IssuedCertificates {
    pub fn issue(
        authority: &CertificateAuthority,
        host: Option<ServerName<'static>>,
    ) -> Result<Self> {
        let certificate = host.as_ref().map(|it| authority.issue_host_certificate(it));
        Ok(Self {
            internal: authority.issue_certificate(LeafKeyAlgorithm::EcdsaP256)?.into(),
            host: host.zip(certificate.transpose()?.map(Arc::new)),
        })
    }

    pub fn get_host(&self) -> Option<ServerName<'static>> {
        self.host.as_ref().map(|(host, _)| host.clone())
    }

    /// A client that dials an IP address sends no `server_name`.
    fn select_certificate(&self, server_name: Option<&str>) -> Arc<CertifiedKey> {
        let is_requested = |host: &ServerName| match host {
            ServerName::DnsName(name) => server_name == Some(name.as_ref()),
            _ => server_name.is_none(),
        };
        let host = self.host.as_ref().filter(|(host, _)| is_requested(host));
        host.map_or(&self.internal, |(_, certificate)| certificate).clone()
    }
}

/// Clients that ask for [`tls::CONTROLLER_NAME`] get one of `issued`. All others get `supplied`.
#[derive(Debug)]
pub struct ApiCertificates {
    issued: Arc<RwLock<IssuedCertificates>>,
    /// `None` without files, and until they have matched. Every client then gets one of `issued`.
    supplied: Arc<SuppliedCertificate>,
}

impl ApiCertificates {
    pub fn load_and_watch(
        issued: Arc<RwLock<IssuedCertificates>>,
        files: Option<CertificateFiles>,
    ) -> Result<Arc<Self>> {
        let Some(files) = files else {
            return Ok(Arc::new(Self { issued, supplied: Arc::default() }));
        };
        let supplied = Arc::new(RwLock::new(match files.load_certificate() {
            // An unfinished renewal of a certificate for browsers must not stop the controller.
            // A path that cannot be read is an error in the configuration.
            Err(error) if !error.is::<std::io::Error>() => {
                tracing::warn!("the API uses the authority's certificate: {error:#}");
                None
            }
            result => Some(Arc::new(result?)),
        }));
        let target = Arc::downgrade(&supplied);
        std::thread::Builder::new()
            .name("certificate".into())
            .spawn(move || reload_periodically(&files, &target))?;
        Ok(Arc::new(Self { issued, supplied }))
    }
}

fn reload_periodically(files: &CertificateFiles, target: &Weak<SuppliedCertificate>) {
    loop {
        std::thread::sleep(RELOAD_INTERVAL);
        let Some(target) = target.upgrade() else { return };
        match files.load_certificate() {
            Ok(certificate) => *target.write() = Some(certificate.into()),
            Err(error) => tracing::warn!("the API keeps its previous certificate: {error:#}"),
        }
    }
}

impl ResolvesServerCert for ApiCertificates {
    fn resolve(&self, hello: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        let name = hello.server_name();
        let supplied = self.supplied.read().clone().filter(|_| name != Some(tls::CONTROLLER_NAME));
        Some(supplied.unwrap_or_else(|| self.issued.read().select_certificate(name)))
    }
}
