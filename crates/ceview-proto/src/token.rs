//! The text of an enrollment token: a prefix, then base64url of postcard and a checksum.

use std::fmt;
use std::str::FromStr;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

const PREFIX: &str = "ceview1-";
const CHECKSUM_BYTES: usize = 4;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum TokenError {
    #[error("an enrollment token starts with `{PREFIX}`; create one with `ceview token create`")]
    WrongPrefix,
    #[error("the enrollment token is truncated or altered; copy the whole token again")]
    Corrupt,
}

/// Everything that a new node needs to find, authenticate and join a mesh.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EnrollmentToken {
    /// The `host:port` on which each controller serves nodes.
    pub controllers: Vec<String>,
    /// DER certificates. The current root is enough.
    pub trust_anchors: Vec<Vec<u8>>,
    pub secret: [u8; 32],
}

fn compute_checksum(body: &[u8]) -> [u8; CHECKSUM_BYTES] {
    *blake3::hash(body).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

impl fmt::Display for EnrollmentToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = postcard::to_vec(self).map_err(|_| fmt::Error)?;
        bytes.extend(compute_checksum(&bytes));
        write!(formatter, "{PREFIX}{}", URL_SAFE_NO_PAD.encode(bytes))
    }
}

impl FromStr for EnrollmentToken {
    type Err = TokenError;

    /// Ignores a byte-order mark and whitespace, such as the line breaks that mail adds.
    fn from_str(text: &str) -> Result<Self, TokenError> {
        let text: String = text.trim_start_matches('\u{feff}').split_whitespace().collect();
        let encoded = text.strip_prefix(PREFIX).ok_or(TokenError::WrongPrefix)?;
        let bytes = URL_SAFE_NO_PAD.decode(encoded).map_err(|_| TokenError::Corrupt)?;
        match bytes.split_last_chunk() {
            Some((body, checksum)) if *checksum == compute_checksum(body) => {
                postcard::from_bytes_exact(body).map_err(|_| TokenError::Corrupt)
            }
            _ => Err(TokenError::Corrupt),
        }
    }
}

impl fmt::Debug for EnrollmentToken {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("EnrollmentToken")
            .field("controllers", &self.controllers)
            .finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE: &str = include_str!("../tests/samples/token-v1.txt");

    #[test]
    fn version_1_sample_parses_and_prints_identically() {
        let expected = EnrollmentToken {
            controllers: vec!["one.example:7100".into()],
            trust_anchors: vec![vec![1, 2, 3]],
            secret: [7; 32],
        };
        assert_eq!(expected.to_string(), SAMPLE.trim());
        let wrapped = format!("\u{feff} {}\r\n{}", &SAMPLE[..30], &SAMPLE[30..]);
        assert_eq!(wrapped.parse(), Ok(expected));
    }

    #[test]
    fn every_truncation_and_substitution_is_refused() {
        let sample = SAMPLE.trim();
        for index in 0..sample.len() {
            let expected_error =
                if index < PREFIX.len() { TokenError::WrongPrefix } else { TokenError::Corrupt };
            let replacement = if &sample[index..=index] == "A" { "B" } else { "A" };
            let altered = [&sample[..index], replacement, &sample[index + 1..]].concat();
            for text in [&sample[..index], &altered] {
                assert_eq!(text.parse::<EnrollmentToken>().as_ref(), Err(&expected_error));
            }
        }
    }
}
