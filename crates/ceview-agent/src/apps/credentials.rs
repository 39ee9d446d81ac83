//! The user name and password that the proxies require.

use std::path::Path;

use anyhow::Context;

/// SOCKS5 encodes the length of each field in one byte (RFC 1929).
const MAX_FIELD_LENGTH: usize = u8::MAX as usize;

/// The hash of `USER:PASSWORD`. Hashes compare in constant time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Credentials(blake3::Hash);

impl Credentials {
    pub fn new(user_and_password: &[u8]) -> Self {
        Self(blake3::hash(user_and_password))
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read --proxy-credentials {path:?}"))?;
        let line = text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']);
        let is_valid =
            |field: &str| (1..=MAX_FIELD_LENGTH).contains(&field.len()) && !field.contains('\n');
        anyhow::ensure!(
            line.split_once(':')
                .is_some_and(|(user, password)| is_valid(user) && is_valid(password)),
            "--proxy-credentials {path:?} must hold one line USER:PASSWORD, \
             with 1 to {MAX_FIELD_LENGTH} bytes in each field"
        );
        Ok(Self::new(line.as_bytes()))
    }
}
