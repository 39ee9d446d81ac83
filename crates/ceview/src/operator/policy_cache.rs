//! Keeps the policy that this operator last read or applied in a file beside the configuration.
//!
//! Without the file, `policy apply` sends the whole text and counts only earlier applies as seen.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;

use ceview_api::{Client, Config, KnownPolicy};
use serde::{Deserialize, Serialize};

use crate::options::GlobalOptions;

const FORMAT_VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
struct CacheFile {
    version: u32,
    /// Change IDs mean nothing for another token, which may belong to another cluster.
    token_hash: String,
    policy: KnownPolicy,
}

pub struct PolicyCache {
    path: PathBuf,
    token_hash: String,
}

impl PolicyCache {
    /// Gives `client` the cached policy. Returns `None` if the configuration is not a regular file.
    pub fn load(options: &GlobalOptions, client: &Client) -> Option<Self> {
        let config_path = options.get_config_path().ok().filter(|path| path.is_file())?;
        let token_hash =
            blake3::hash(Config::load(&config_path).ok()?.token.as_bytes()).to_string();
        let path = config_path.with_added_extension("policy");
        let file = std::fs::read(&path)
            .ok()
            .and_then(|bytes| serde_json::from_slice::<CacheFile>(&bytes).ok());
        if let Some(file) =
            file.filter(|it| it.version == FORMAT_VERSION && it.token_hash == token_hash)
        {
            client.set_known_policy(file.policy);
        }
        Some(Self { path, token_hash })
    }

    pub fn save(self, client: &Client) -> std::io::Result<()> {
        let file = CacheFile {
            version: FORMAT_VERSION,
            token_hash: self.token_hash,
            policy: client.get_known_policy(),
        };
        // A partly written file is invalid JSON and counts as absent, so the write needs no fsync.
        let mut output =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(self.path)?;
        output.write_all(&serde_json::to_vec(&file)?)
    }
}
