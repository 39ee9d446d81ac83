//! Keeps the last text of each part, and the base of each policy file, beside the configuration.
//!
//! A file's base is the version that `policy get` wrote into it, or that `policy apply` last saved
//! from it. A file has one base, which belongs to one part. Without the cache, `policy apply` sends
//! the whole text, and its base is the operator's last apply. Nothing here notices that a file's
//! contents were replaced, so the cluster is told that the base is only a [`BaseRecord`].

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use ceview_api::{BaseRecord, Client, Config, KnownPolicy};
use ceview_policy::Policy;
use serde::{Deserialize, Serialize};

use crate::exit::Failure;
use crate::operator::input::read_policy;
use crate::options::GlobalOptions;

const FORMAT_VERSION: u32 = 1;
const MAIN_PART: &str = "main";

#[derive(Default, Serialize, Deserialize)]
struct CacheFile {
    version: u32,
    /// Change IDs mean nothing for another token, which may belong to another cluster.
    token_hash: String,
    /// By part name.
    #[serde(default)]
    texts: BTreeMap<String, CachedText>,
    /// By canonical path.
    #[serde(default)]
    base_ids: BTreeMap<String, u64>,
    /// The part of each entry of `base_ids`. An absent entry means `main`.
    #[serde(default)]
    base_parts: BTreeMap<String, String>,
    /// The keys of `base_ids` whose files have received a text from the cluster.
    #[serde(default)]
    read_paths: BTreeSet<String>,
    /// The checksum of each base's text. A renumber rewrites the text, and keeps its ID.
    #[serde(default)]
    base_checksums: BTreeMap<String, u32>,
}

#[derive(Serialize, Deserialize)]
struct CachedText {
    /// The version of which `policy` is the text.
    id: u64,
    policy: KnownPolicy,
}

impl CacheFile {
    /// Returns an empty cache if `file` is invalid or belongs to another token.
    fn read_from(file: Option<&File>, token_hash: String) -> Self {
        let mut bytes = Vec::new();
        file.and_then(|mut file| file.read_to_end(&mut bytes).ok())
            .and_then(|_| serde_json::from_slice::<Self>(&bytes).ok())
            .filter(|it| it.version == FORMAT_VERSION && it.token_hash == token_hash)
            .unwrap_or_else(|| Self { version: FORMAT_VERSION, token_hash, ..Self::default() })
    }
}

pub struct PolicyCache {
    path: PathBuf,
    /// The lowercase name of the part to which the command refers.
    part: String,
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
        let part = options.part.as_deref().unwrap_or(MAIN_PART).to_ascii_lowercase();
        let path = config_path.with_added_extension("policy");
        let file = File::open(&path).ok().filter(|file| file.lock_shared().is_ok());
        let content = CacheFile::read_from(file.as_ref(), token_hash);
        let policy = content.texts.get(&part).map(|text| text.policy.clone());
        client.set_known_policy(policy.unwrap_or_default());
        Some(Self { path, part, content })
    }

    /// Replaces the command's part with `part`, unless that is `None`.
    pub fn with_part(self, part: Option<&str>) -> Self {
        Self { part: part.map_or(self.part, str::to_ascii_lowercase), ..self }
    }

    /// Returns `None` if `file` has no base in the command's part.
    pub fn find_base_id(&self, file: &Path) -> Option<u64> {
        let key = to_cache_key(file)?;
        let part = self.content.base_parts.get(&key).map_or(MAIN_PART, String::as_str);
        self.content.base_ids.get(&key).copied().filter(|_| part == self.part)
    }

    /// Returns the base of `file` in the command's part, and how it was recorded.
    pub fn find_base(&self, file: &Path) -> Option<(u64, BaseRecord)> {
        let is_read = self.content.read_paths.contains(&to_cache_key(file)?);
        let record = if is_read { BaseRecord::Read } else { BaseRecord::Applied };
        Some((self.find_base_id(file)?, record))
    }

    /// Fails if the base of `file` belongs to another part than the command's. Its contents do not always
    /// show that, and controllers of earlier releases do not check them. They do check a declared part.
    pub fn check_base_part(&self, file: &Path) -> Result<(), Failure> {
        let Some(key) = to_cache_key(file) else { return Ok(()) };
        let part = self.content.base_parts.get(&key);
        let Some(part) = part.filter(|it| **it != self.part) else { return Ok(()) };
        let policy = read_policy(file).ok().and_then(|text| Policy::parse(&text).ok());
        if policy.is_some_and(|it| it.get_declared_part().is_some()) {
            return Ok(());
        }
        let origin = if self.content.read_paths.contains(&key) {
            "was read from"
        } else {
            "has its base in"
        };
        Err(Failure::failed(format!(
            "{file:?} {origin} part {part}, and the command is for part {}",
            self.part
        ))
        .with_help(format!(
            "give --part {part}, or --force to apply the file to part {}",
            self.part
        )))
    }

    pub fn find_base_checksum(&self, file: &Path) -> Option<u32> {
        self.content.base_checksums.get(&to_cache_key(file)?).copied()
    }

    pub fn find_text(&self, id: u64) -> Option<&str> {
        let text = self.content.texts.get(&self.part)?;
        (text.id == id).then_some(&text.policy.text)
    }

    /// Stores the text that `client` knows, and that `file` holds the policy of change `base_id`.
    pub fn save(
        self,
        client: &Client,
        file: &Path,
        base_id: u64,
        record: BaseRecord,
    ) -> std::io::Result<()> {
        let mut open_options = File::options();
        open_options.read(true).write(true).create(true).truncate(false).mode(0o600);
        let cache_file = open_options.open(self.path)?;
        // Concurrent commands may have saved since `load`, so the update rereads under the lock.
        cache_file.lock()?;
        let mut content = CacheFile::read_from(Some(&cache_file), self.content.token_hash);
        content.base_ids.retain(|path, _| Path::new(path).is_file());
        content.base_parts.retain(|path, _| content.base_ids.contains_key(path));
        content.read_paths.retain(|path| content.base_ids.contains_key(path));
        content.base_checksums.retain(|path, _| content.base_ids.contains_key(path));
        let policy = client.get_known_policy();
        if let Some(key) = to_cache_key(file) {
            content
                .base_checksums
                .insert(key.clone(), ceview_policy::compute_checksum(&policy.text));
            if content.base_parts.get(&key) != Some(&self.part) {
                content.read_paths.remove(&key);
            }
            content.read_paths.extend((record == BaseRecord::Read).then(|| key.clone()));
            content.base_ids.insert(key.clone(), base_id);
            content.base_parts.insert(key, self.part.clone());
        }
        let text = CachedText { id: base_id, policy };
        content.texts.insert(self.part, text);
        let bytes = serde_json::to_vec(&content)?;
        // A partly written file is invalid JSON and counts as absent, so the write needs no fsync.
        cache_file.set_len(0)?;
        cache_file.write_all_at(&bytes, 0)
    }
}
