//! The operator's configuration file: where the controllers are, and the credential for them.

use std::fmt;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use serde::{Deserialize, Serialize};

const FORMAT_VERSION: u32 = 1;
/// Starts the line of [`Config::membership`]. It is a comment in TOML.
const MEMBERSHIP_PREFIX: &str = "# membership: ";

/// Returns the bearer token for `secret`. Controllers store the hash of this text.
pub fn format_operator_token(secret: &[u8; 32]) -> String {
    format!("ceview-operator-{}", URL_SAFE_NO_PAD.encode(secret))
}

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    #[serde(default = "get_format_version")]
    version: u32,
    /// The `host:port` of each controller's API.
    pub controllers: Vec<String>,
    /// The [`crate::controllers::ClusterStatus::membership`] of when the file was last refreshed.
    #[serde(default)]
    pub membership: Option<String>,
    /// An operator token.
    pub token: String,
    /// PEM certificates, any of which may sign a controller's certificate.
    pub trust_anchors: String,
}

/// `certificates` are DER.
pub fn encode_pem(certificates: &[Vec<u8>]) -> String {
    let blocks: Vec<_> =
        certificates.iter().map(|der| pem::Pem::new("CERTIFICATE", der.clone())).collect();
    pem::encode_many_config(&blocks, pem::EncodeConfig::new().set_line_ending(pem::LineEnding::LF))
}

fn get_format_version() -> u32 {
    FORMAT_VERSION
}

#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error("cannot read the configuration file {path:?}")]
    Read { path: PathBuf, source: io::Error },
    #[error("{path:?}, line {line}: {message}")]
    Syntax { path: PathBuf, line: usize, message: String },
    #[error("invalid configuration: {0}")]
    Invalid(String),
}

/// The parser's own rendering quotes the line, which can hold the token.
fn describe_syntax_error(path: &Path, text: &str, error: &toml::de::Error) -> ConfigError {
    let prefix = &text.as_bytes()[..error.span().map_or(0, |span| span.start)];
    let line_index = prefix.iter().filter(|&&byte| byte == b'\n').count();
    // Text that was copied from a web page can have no-break spaces and typographic quotes.
    let characters = text.lines().nth(line_index).unwrap_or_default().chars();
    let mut characters = characters.take_while(|&character| character != '#');
    let message = match characters.find(|&it| !it.is_ascii() && it != '\u{feff}') {
        Some(character) => format!(
            "{}; the line has the non-ASCII character U+{:04X}, so type it again",
            error.message(),
            u32::from(character)
        ),
        None => error.message().into(),
    };
    ConfigError::Syntax { path: path.into(), line: line_index + 1, message }
}

impl Config {
    /// `trust_anchors` are DER certificates.
    pub fn new(controllers: Vec<String>, trust_anchors: &[Vec<u8>], token: String) -> Self {
        let trust_anchors = encode_pem(trust_anchors);
        Self { version: FORMAT_VERSION, controllers, membership: None, token, trust_anchors }
    }

    /// Returns the trust anchors as DER certificates.
    pub fn parse_trust_anchors(&self) -> Result<Vec<Vec<u8>>, ConfigError> {
        let blocks = pem::parse_many(&self.trust_anchors)
            .map_err(|error| ConfigError::Invalid(format!("`trust_anchors`: {error}")))?;
        if blocks.is_empty() {
            return Err(ConfigError::Invalid("`trust_anchors` holds no PEM certificate".into()));
        }
        Ok(blocks.into_iter().map(pem::Pem::into_contents).collect())
    }

    pub fn load(path: &Path) -> Result<Self, ConfigError> {
        let text = std::fs::read_to_string(path)
            .map_err(|source| ConfigError::Read { path: path.into(), source })?;
        let mut config: Self =
            toml::from_str(&text).map_err(|error| describe_syntax_error(path, &text, &error))?;
        let membership = text.lines().find_map(|line| line.strip_prefix(MEMBERSHIP_PREFIX));
        config.membership = membership.map(|stamp| stamp.trim().into());
        if config.version != FORMAT_VERSION {
            return Err(ConfigError::Invalid(format!(
                "{path:?} has version={}, and this release reads version={FORMAT_VERSION}",
                config.version
            )));
        }
        Ok(config)
    }

    /// Replaces the file at `path` atomically. Its mode is 0600, and root keeps its owner.
    pub fn save(&self, path: &Path) -> io::Result<()> {
        let keys = Self { membership: None, ..self.clone() };
        let mut text = toml::to_string_pretty(&keys).map_err(io::Error::other)?;
        text.extend(self.membership.iter().map(|stamp| format!("{MEMBERSHIP_PREFIX}{stamp}\n")));
        ceview_proto::replace_secret_file(path, |file| {
            ceview_proto::inherit_file_owner(file, path)?;
            file.write_all(text.as_bytes())
        })
    }
}

impl fmt::Debug for Config {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("Config")
            .field("controllers", &self.controllers)
            .finish_non_exhaustive()
    }
}
