//! The cluster's certificate authority.
//!
//! A rotation signs the new root with the old key, and controllers present that cross-certificate
//! in their chain. A node, token or operator file that knows only an old root therefore still
//! reaches the controllers, however long it was away.
//!
//! The root's name constraints exclude the controllers' own hosts. Clients that verify those trust a
//! second certificate of the same root, from [`CertificateAuthority::issue_trust_anchor`].

use std::fmt;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use rcgen::{
    BasicConstraints, CertificateParams, CidrSubnet, DnType, ExtendedKeyUsagePurpose,
    GeneralSubtree, IsCa, Issuer, KeyPair, KeyUsagePurpose, NameConstraints,
};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName};
use rustls::sign::CertifiedKey;
use serde::{Deserialize, Serialize};

use crate::{IdentityKeyPair, tls};

/// A root can certify only these and their subdomains. Operators trust it in their browsers, and
/// its key is in every backup.
const DOMAIN: &str = "ceview.internal";
const LOCALHOST: &str = "localhost";
/// Path validation follows at most six intermediate certificates.
const MAX_CROSS_CERTIFICATE_COUNT: usize = 6;
/// X.509 cannot express a time after the year 9999.
const MAX_LIFETIME: Duration = Duration::from_secs(100 * 365 * 86_400);

#[derive(Debug, thiserror::Error)]
pub enum AuthorityError {
    #[error("cannot issue a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    #[error("cannot load a certificate's key: {0}")]
    Key(#[from] rustls::Error),
    #[error("lifetime={0:?} is not between 1 second and 100 years")]
    Lifetime(Duration),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LeafKeyAlgorithm {
    /// The cheapest handshake.
    Ed25519,
    /// For browsers, which do not support Ed25519 certificates.
    EcdsaP256,
}

/// A root certificate with its private key, and what remains of earlier roots.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CertificateAuthority {
    name: String,
    private_key_der: Vec<u8>,
    certificate: Vec<u8>,
    created_unix_seconds: u64,
    lifetime: Duration,
    /// Each root signed by its predecessor, newest first.
    cross_certificates: Vec<Vec<u8>>,
    /// Earlier roots that are still trusted, newest first.
    previous_roots: Vec<Vec<u8>>,
}

impl CertificateAuthority {
    pub const DEFAULT_LIFETIME: Duration = Duration::from_secs(10 * 365 * 86_400);

    /// Creates a root that expires `lifetime` after `now`.
    pub fn generate(now: SystemTime, lifetime: Duration) -> Result<Self, AuthorityError> {
        if !(Duration::from_secs(1)..=MAX_LIFETIME).contains(&lifetime) {
            return Err(AuthorityError::Lifetime(lifetime));
        }
        let key_pair = KeyPair::generate_for(&rcgen::PKCS_ECDSA_P256_SHA256)?;
        let mut authority = Self {
            name: format!("Ceview {:08x}", rand::random::<u32>()),
            private_key_der: key_pair.serialize_der(),
            certificate: Vec::new(),
            created_unix_seconds: now.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs(),
            lifetime,
            cross_certificates: Vec::new(),
            previous_roots: Vec::new(),
        };
        authority.certificate =
            authority.build_root_params().self_signed(&key_pair)?.der().to_vec();
        Ok(authority)
    }

    /// Returns a successor with a new key. The old root stays a trust anchor until
    /// [`Self::retire_previous_roots`].
    pub fn rotate(&self, now: SystemTime, lifetime: Duration) -> Result<Self, AuthorityError> {
        let mut successor = Self::generate(now, lifetime)?;
        // It stays in the chain after the successor has itself been replaced, and has expired.
        let mut params = successor.build_root_params();
        params.not_after = rcgen::date_time_ymd(9999, 12, 31);
        // Those of the client's trust anchor apply to the whole chain, and can permit more hosts.
        params.name_constraints = None;
        let cross_certificate =
            params.signed_by(&successor.load_key_pair()?, &self.build_issuer()?)?;
        successor.cross_certificates = std::iter::once(cross_certificate.der().to_vec())
            .chain(self.cross_certificates.iter().cloned())
            .take(MAX_CROSS_CERTIFICATE_COUNT)
            .collect();
        successor.previous_roots = self.get_trust_anchors();
        successor.previous_roots.truncate(MAX_CROSS_CERTIFICATE_COUNT);
        Ok(successor)
    }

    /// Stops trusting certificates from earlier roots. The cross-certificates stay.
    pub fn retire_previous_roots(&mut self) {
        self.previous_roots.clear();
    }

    /// Returns the trusted roots as DER, the current one first.
    pub fn get_trust_anchors(&self) -> Vec<Vec<u8>> {
        std::iter::once(&self.certificate).chain(&self.previous_roots).cloned().collect()
    }

    /// Returns the current root as DER, with name constraints that also permit exactly `hosts`.
    pub fn issue_trust_anchor(&self, hosts: &[ServerName]) -> Result<Vec<u8>, AuthorityError> {
        let mut params = self.build_root_params();
        params.name_constraints = Some(build_name_constraints(hosts));
        // NSS refuses two certificates with one issuer and serial number.
        params.serial_number = Some(rand::random::<u64>().into());
        Ok(params.self_signed(&self.load_key_pair()?)?.der().to_vec())
    }

    /// Returns a message authentication code, which only a holder of this root's key can compute.
    pub fn compute_mac(&self, message: &[u8]) -> u64 {
        let key = blake3::derive_key("ceview authority MAC v1", &self.private_key_der);
        let hash = blake3::keyed_hash(&key, message);
        u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    pub fn get_lifetime(&self) -> Duration {
        self.lifetime
    }

    /// Returns when the root and every certificate that it issued expire.
    pub fn get_expiry(&self) -> SystemTime {
        UNIX_EPOCH + Duration::from_secs(self.created_unix_seconds) + self.lifetime
    }

    /// Issues a controller certificate with a new key, for [`tls::CONTROLLER_NAME`] and the other
    /// names that the root permits.
    pub fn issue_certificate(
        &self,
        algorithm: LeafKeyAlgorithm,
    ) -> Result<CertifiedKey, AuthorityError> {
        let names = [tls::CONTROLLER_NAME, &format!("*.{DOMAIN}"), LOCALHOST].map(String::from);
        self.issue_leaf(algorithm, names.into())
    }

    /// Issues a certificate for `host` alone, which needs an anchor from [`Self::issue_trust_anchor`].
    pub fn issue_host_certificate(
        &self,
        host: &ServerName,
    ) -> Result<CertifiedKey, AuthorityError> {
        self.issue_leaf(LeafKeyAlgorithm::EcdsaP256, vec![host.to_str().into()])
    }

    fn issue_leaf(
        &self,
        algorithm: LeafKeyAlgorithm,
        names: Vec<String>,
    ) -> Result<CertifiedKey, AuthorityError> {
        let key_pair = KeyPair::generate_for(match algorithm {
            LeafKeyAlgorithm::Ed25519 => &rcgen::PKCS_ED25519,
            LeafKeyAlgorithm::EcdsaP256 => &rcgen::PKCS_ECDSA_P256_SHA256,
        })?;
        let mut params = self.build_params("controller");
        params.subject_alt_names = CertificateParams::new(names)?.subject_alt_names;
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        params.is_ca = IsCa::ExplicitNoCa;
        let leaf = params.signed_by(&key_pair, &self.build_issuer()?)?;
        let chain = std::iter::once(leaf.der().clone())
            .chain(self.cross_certificates.iter().cloned().map(CertificateDer::from))
            .collect();
        // The provider would sign with ring, and this signs with AWS-LC.
        if let Some(signer) = IdentityKeyPair::from_pkcs8(key_pair.serialized_der()) {
            return Ok(CertifiedKey::new(chain, Arc::new(signer)));
        }
        let private_key = PrivatePkcs8KeyDer::from(key_pair.serialize_der()).into();
        Ok(CertifiedKey::from_der(chain, private_key, &tls::get_crypto_provider())?)
    }

    /// The validity starts in 1970, so that a node whose clock was reset can still connect.
    fn build_params(&self, common_name: &str) -> CertificateParams {
        let mut params = CertificateParams::default();
        params.distinguished_name.push(DnType::CommonName, common_name);
        params.use_authority_key_identifier_extension = true;
        params.not_before = UNIX_EPOCH.into();
        params.not_after = self.get_expiry().into();
        params
    }

    fn build_root_params(&self) -> CertificateParams {
        let mut params = self.build_params(&self.name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        params.name_constraints = Some(build_name_constraints(&[]));
        params
    }

    fn load_key_pair(&self) -> Result<KeyPair, rcgen::Error> {
        KeyPair::try_from(self.private_key_der.as_slice())
    }

    fn build_issuer(&self) -> Result<Issuer<'static, KeyPair>, rcgen::Error> {
        Ok(Issuer::new(self.build_root_params(), self.load_key_pair()?))
    }
}

fn build_name_constraints(hosts: &[ServerName]) -> NameConstraints {
    let (mut names, mut addresses) = (vec![DOMAIN.to_owned(), LOCALHOST.into()], Vec::new());
    for host in hosts {
        match host {
            // The prefix length is capped at that of the family.
            ServerName::IpAddress(ip) => {
                addresses.push(CidrSubnet::from_addr_prefix((*ip).into(), 128))
            }
            name => names.push(name.to_str().into()),
        }
    }
    // A permitted name includes its subdomains. An excluded one with a leading dot is only those.
    let is_within = |name: &str, parent: &str| format!(".{name}").ends_with(&format!(".{parent}"));
    let leaf_names = names[2..].iter().filter(|name| {
        !names[..2].iter().any(|domain| is_within(name, domain))
            && !names.iter().any(|other| other != *name && is_within(other, name))
    });
    let mut excluded_subtrees =
        Vec::from_iter(leaf_names.map(|name| GeneralSubtree::DnsName(format!(".{name}"))));
    if addresses.is_empty() {
        let all_addresses = [CidrSubnet::V4([0; 4], [0; 4]), CidrSubnet::V6([0; 16], [0; 16])];
        excluded_subtrees.extend(all_addresses.map(GeneralSubtree::IpAddress));
    }
    let names = names.into_iter().map(GeneralSubtree::DnsName);
    let permitted_subtrees = names.chain(addresses.into_iter().map(GeneralSubtree::IpAddress));
    NameConstraints { permitted_subtrees: permitted_subtrees.collect(), excluded_subtrees }
}

impl fmt::Debug for CertificateAuthority {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "CertificateAuthority({})", self.name)
    }
}

#[cfg(test)]
mod tests {
    use rustls::client::danger::ServerCertVerifier;
    use rustls::pki_types::UnixTime;

    use super::*;

    fn build_verifier(authority: &CertificateAuthority) -> impl ServerCertVerifier + use<> {
        tls::build_server_verifier(&authority.get_trust_anchors()).unwrap()
    }

    #[test]
    fn first_root_verifies_the_sixth_successor_until_that_one_expires() {
        let lifetime = Duration::from_secs(1000);
        let mut authority = CertificateAuthority::generate(UNIX_EPOCH, lifetime).unwrap();
        let verifier = build_verifier(&authority);
        for _ in 0..MAX_CROSS_CERTIFICATE_COUNT {
            authority = authority.rotate(authority.get_expiry(), lifetime).unwrap();
        }
        let chain = authority.issue_certificate(LeafKeyAlgorithm::Ed25519).unwrap().cert;
        for (seconds, is_valid) in [(6500, true), (7500, false)] {
            let (name, now) = (tls::get_controller_name(), Duration::from_secs(seconds));
            let now = UnixTime::since_unix_epoch(now);
            let result = verifier.verify_server_cert(&chain[0], &chain[1..], &name, &[], now);
            assert_eq!(result.is_ok(), is_valid, "seconds={seconds} result={result:?}");
        }
    }

    #[test]
    fn first_root_outlasts_a_cross_certificate_of_the_previous_release() {
        let lifetime = Duration::from_secs(1000);
        let first = CertificateAuthority::generate(UNIX_EPOCH, lifetime).unwrap();
        let mut second = first.rotate(first.get_expiry(), lifetime).unwrap();
        // Release 0.3.0 gave it the expiry of the root that it certifies.
        let (key_pair, issuer) = (second.load_key_pair().unwrap(), first.build_issuer().unwrap());
        second.cross_certificates[0] =
            second.build_root_params().signed_by(&key_pair, &issuer).unwrap().der().to_vec();
        let third = second.rotate(second.get_expiry(), lifetime).unwrap();
        let chain = third.issue_certificate(LeafKeyAlgorithm::Ed25519).unwrap().cert;
        let verify = |authority, chain: &[CertificateDer], name: &str, seconds| {
            let now = UnixTime::since_unix_epoch(Duration::from_secs(seconds));
            let (verifier, name) = (build_verifier(authority), name.try_into().unwrap());
            verifier.verify_server_cert(&chain[0], &chain[1..], &name, &[], now)
        };
        verify(&first, &chain, tls::CONTROLLER_NAME, 2500).unwrap();
        // An expired leaf, another name, an incomplete chain, and an unrelated root.
        verify(&first, &chain, tls::CONTROLLER_NAME, 3500).unwrap_err();
        verify(&first, &chain, "example.com", 2500).unwrap_err();
        verify(&first, &[chain[0].clone(), chain[2].clone()], tls::CONTROLLER_NAME, 2500)
            .unwrap_err();
        let unrelated = CertificateAuthority::generate(UNIX_EPOCH, lifetime).unwrap();
        verify(&unrelated, &chain, tls::CONTROLLER_NAME, 2500).unwrap_err();
    }

    #[test]
    fn key_of_the_root_or_of_its_successor_certifies_only_the_hosts_of_the_anchor() {
        let parse = |host: &'static str| ServerName::try_from(host).unwrap();
        let first = CertificateAuthority::generate(SystemTime::now(), MAX_LIFETIME).unwrap();
        let second = first.rotate(SystemTime::now(), MAX_LIFETIME).unwrap();
        let candidates = [
            "one.ceview.internal",
            "example.com",
            "one.example.com",
            "www.one.example.com",
            "two.example.com",
            "192.0.2.1",
            "192.0.2.2",
            "2001:db8::1",
            "2001:db8::2",
        ];
        let test_cases: [&[&str]; 5] = [
            &[],
            &["one.example.com", "two.example.com", "localhost"],
            &["192.0.2.1"],
            &["2001:db8::1", "one.example.com"],
            &["internal", "ceview.internal"],
        ];
        for hosts in test_cases {
            let anchors = match Vec::from_iter(hosts.iter().copied().map(parse)).as_slice() {
                [] => first.get_trust_anchors(),
                hosts => vec![first.issue_trust_anchor(hosts).unwrap()],
            };
            let verifier = tls::build_server_verifier(&anchors).unwrap();
            for (host, authority) in candidates.iter().flat_map(|it| [(it, &first), (it, &second)])
            {
                let (name, now) = (parse(host), UnixTime::now());
                let chain = authority.issue_host_certificate(&name).unwrap().cert;
                let result = verifier.verify_server_cert(&chain[0], &chain[1..], &name, &[], now);
                let is_expected = host.ends_with(DOMAIN) || hosts.contains(host);
                assert_eq!(result.is_ok(), is_expected, "hosts={hosts:?} host={host} {result:?}");
            }
        }
    }
}
