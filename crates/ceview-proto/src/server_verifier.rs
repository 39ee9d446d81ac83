//! Verifies a controller's certificate, whose cross-certificates may have expired.
//!
//! Release 0.3.0 gave a cross-certificate the expiry of the root that it certifies, and erased the key
//! that could renew it. Later ones do not expire, so a client treats both kinds alike.

use std::sync::Arc;
use std::time::Duration;

use ceview_model::IdentityKey;
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::ParsedCertificate;
use rustls::{CertificateError, DigitallySignedStruct, Error, SignatureScheme};

use crate::identity::parse_spki;

#[derive(Debug)]
pub(crate) struct ControllerVerifier {
    pub authority: Arc<WebPkiServerVerifier>,
    /// Any certificate for one of these keys is accepted too. Only a relay's connection has some.
    pub pinned_keys: Vec<IdentityKey>,
}

fn parse_key(certificate: &CertificateDer<'_>) -> Option<IdentityKey> {
    parse_spki(&ParsedCertificate::try_from(certificate).ok()?.subject_public_key_info())
}

fn is_expired(result: &Result<ServerCertVerified, Error>) -> bool {
    use CertificateError::{Expired, ExpiredContext};
    matches!(result, Err(Error::InvalidCertificate(Expired | ExpiredContext { .. })))
}

impl ServerCertVerifier for ControllerVerifier {
    fn verify_server_cert(
        &self,
        leaf: &CertificateDer<'_>,
        intermediates: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp_response: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        if !self.pinned_keys.is_empty()
            && parse_key(leaf).is_some_and(|it| self.pinned_keys.contains(&it))
        {
            return Ok(ServerCertVerified::assertion());
        }
        let verify =
            |chain, time| self.authority.verify_server_cert(leaf, chain, name, ocsp_response, time);
        let result = verify(intermediates, now);
        // Path validation checks the validity period of `leaf` before it looks for an issuer.
        if is_expired(&result) && !is_expired(&verify(&[], now)) {
            // Every certificate of an authority is valid from this time.
            return verify(intermediates, UnixTime::since_unix_epoch(Duration::ZERO));
        }
        result
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.authority.verify_tls12_signature(message, leaf, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        leaf: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.authority.verify_tls13_signature(message, leaf, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.authority.supported_verify_schemes()
    }
}
