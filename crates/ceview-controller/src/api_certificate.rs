//! Serves the API with a certificate that the operator supplies, and follows its renewals.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use ceview_proto::tls::{self, ReplaceableCertificate};
use parking_lot::RwLock;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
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

/// Clients that verify the cluster's authority ask for [`tls::CONTROLLER_NAME`], and get `issued`.
/// All others get `supplied`.
#[derive(Debug)]
pub struct ApiCertificates {
    issued: Arc<ReplaceableCertificate>,
    /// `None` until the files have matched. Every client then gets `issued`.
    supplied: Arc<SuppliedCertificate>,
}

impl ApiCertificates {
    pub fn load_and_watch(
        issued: Arc<ReplaceableCertificate>,
        files: CertificateFiles,
    ) -> Result<Arc<Self>> {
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
        match hello.server_name() {
            Some(tls::CONTROLLER_NAME) => self.issued.resolve(hello),
            _ => self.supplied.read().clone().or_else(|| self.issued.resolve(hello)),
        }
    }
}
