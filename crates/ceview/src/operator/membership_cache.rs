//! Keeps the newest membership that a controller has named in a file beside the configuration, so
//! that a configuration which nobody refreshes is also safe from an old disk (R20).

use std::path::{Path, PathBuf};

use ceview_api::Config;

pub struct MembershipCache {
    path: PathBuf,
    /// Starts the file. A new token or `membership` in the configuration makes the file obsolete.
    key: String,
}

impl MembershipCache {
    /// Gives `config` the cached membership. Returns `None` if `config_path` is not a regular file.
    pub fn load(config_path: &Path, config: &mut Config) -> Option<Self> {
        let path = config_path.is_file().then(|| config_path.with_added_extension("membership"))?;
        let source = [&config.token, config.membership.as_deref().unwrap_or_default()].concat();
        let key = format!("{} ", blake3::hash(source.as_bytes()));
        let text = std::fs::read_to_string(&path).unwrap_or_default();
        if let Some(membership) = text.strip_prefix(&key) {
            config.membership = Some(membership.trim().into());
        }
        Some(Self { path, key })
    }

    pub fn save(&self, membership: &str) -> std::io::Result<()> {
        ceview_proto::write_secret_file(
            &self.path,
            format!("{}{membership}\n", self.key).as_bytes(),
        )
    }
}
