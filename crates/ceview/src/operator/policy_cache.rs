//! Keeps the last policy text, and the base of each policy file, beside the configuration.
//!
//! A file's base is the version that `policy get` wrote into it, or that `policy apply` last saved
//! from it. Without the cache, `policy apply` sends the whole text, and its base is the operator's
//! last apply. Each part of the policy has a cache of its own.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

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
    /// The version of which `policy` is the text.
    #[serde(default)]
    policy_id: Option<u64>,
    /// By canonical path.
    #[serde(default)]
    base_ids: BTreeMap<String, u64>,
}

pub struct PolicyCache {
    path: PathBuf,
    content: CacheFile,
}

/// Returns the canonical path of a regular file. A pipe or a terminal has no base.
pub fn to_cache_key(file: &Path) -> Option<String> {
    let path = file.canonicalize().ok().filter(|it| file != Path::new("-") && it.is_file())?;
    Some(path.to_string_lossy().into())
}

impl PolicyCache {
    /// Gives `client` the cached policy. Returns `None` if the configuration is not a regular file.
    pub fn load(options: &GlobalOptions, client: &Client) -> Option<Self> {
        let config_path = options.get_config_path().ok().filter(|path| path.is_file())?;
        let token_hash =
            blake3::hash(Config::load(&config_path).ok()?.token.as_bytes()).to_string();
        // The controller validates the name, so it can be anything here.
        let part = options.part.as_deref().map(str::to_ascii_lowercase).filter(|it| it != "main");
        let suffix = part.map(|name| format!("-{}", &blake3::hash(name.as_bytes()).to_hex()[..12]));
        let path =
            config_path.with_added_extension(format!("policy{}", suffix.unwrap_or_default()));
        let stored = std::fs::read(&path)
            .ok()
            .and_then(|bytes| serde_json::from_slice::<CacheFile>(&bytes).ok())
            .filter(|it| it.version == FORMAT_VERSION && it.token_hash == token_hash);
        let content = stored.unwrap_or(CacheFile {
            version: FORMAT_VERSION,
            token_hash,
            policy: KnownPolicy::default(),
            policy_id: None,
            base_ids: BTreeMap::new(),
        });
        client.set_known_policy(content.policy.clone());
        Some(Self { path, content })
    }

    pub fn find_base_id(&self, file: &Path) -> Option<u64> {
        self.content.base_ids.get(&to_cache_key(file)?).copied()
    }

    pub fn find_text(&self, id: u64) -> Option<&str> {
        (self.content.policy_id == Some(id)).then_some(&self.content.policy.text)
    }

    /// Stores the text that `client` knows, and that `file` holds the policy of change `base_id`.
    pub fn save(mut self, client: &Client, file: &Path, base_id: u64) -> std::io::Result<()> {
        (self.content.policy, self.content.policy_id) = (client.get_known_policy(), Some(base_id));
        self.content.base_ids.retain(|path, _| Path::new(path).is_file());
        self.content.base_ids.extend(to_cache_key(file).map(|key| (key, base_id)));
        // A partly written file is invalid JSON and counts as absent, so the write needs no fsync.
        let mut output =
            File::options().write(true).create(true).truncate(true).mode(0o600).open(self.path)?;
        output.write_all(&serde_json::to_vec(&self.content)?)
    }
}
