//! What a gateway knows about its clients beyond its assignment, and has to keep through a takeover
//! and a restart.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use ceview_model::{NodeId, WireguardKey};
use ceview_tunnel::MappingRecord;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::task::JoinHandle;

use super::client_lineage::ClientLineage;
use super::client_tunnel::ClientPath;
use crate::log_limit::log_limited;

pub(super) struct ClientHistory {
    /// Where each client was last heard, by this gateway or its predecessor.
    pub paths: StoredMap<ClientPath>,
    /// The keys whose first handshake has retired another, until an assignment says so too.
    pub confirmed_keys: StoredMap<WireguardKey>,
    pub aliases: StoredMap<MappingRecord>,
    pub lineages: StoredMap<ClientLineage>,
    /// See [`super::handshake_clock::HandshakeTime::issued_unix_ms`].
    pub issued_unix_ms: StoredValue<u64>,
}

impl ClientHistory {
    pub fn load(directory: &Path) -> Self {
        Self {
            paths: StoredMap::load(directory.join("client-endpoints.json")),
            aliases: StoredMap::load(directory.join("client-aliases.json")),
            confirmed_keys: StoredMap::load(directory.join("client-keys.json")),
            lineages: StoredMap::load(directory.join("client-lineages.json")),
            issued_unix_ms: StoredValue::load(directory.join("client-timestamp.json")),
        }
    }
}

/// A value for each client.
pub(super) type StoredMap<T> = StoredValue<BTreeMap<NodeId, T>>;

/// Has a copy of `values` in a JSON file.
pub(super) struct StoredValue<T> {
    pub values: T,
    /// The contents of the last write.
    stored_values: T,
    /// Those of the last write that has ended.
    written_values: T,
    path: PathBuf,
    write_task: Option<JoinHandle<()>>,
    write_started_at: Instant,
}

impl<T: PartialEq> StoredMap<T> {
    /// Returns whether a write with this entry has ended. A failed one counts, so that a full disk
    /// stops no client.
    pub fn is_written(&self, node_id: NodeId, value: &T) -> bool {
        self.get_written(node_id) == Some(value)
    }

    /// Returns the entry of the last write that has ended.
    pub fn get_written(&self, node_id: NodeId) -> Option<&T> {
        self.written_values.get(&node_id)
    }
}

impl<T: Clone + Default + PartialEq + Serialize + DeserializeOwned> StoredValue<T> {
    pub fn load(path: PathBuf) -> Self {
        let bytes = std::fs::read(&path).unwrap_or_default();
        let values: T = serde_json::from_slice(&bytes).unwrap_or_default();
        let (stored_values, written_values) = (values.clone(), values.clone());
        Self {
            stored_values,
            written_values,
            values,
            path,
            write_task: None,
            write_started_at: Instant::now(),
        }
    }

    /// Returns how long the write in progress has taken, or zero without one.
    pub fn get_write_duration(&self, now: Instant) -> Duration {
        match self.write_task.as_ref().is_some_and(|it| !it.is_finished()) {
            true => now.saturating_duration_since(self.write_started_at),
            false => Duration::ZERO,
        }
    }

    /// Starts to write `values` if they have changed, unless a write is in progress.
    pub fn start_write(&mut self) {
        if self.write_task.take_if(|it| it.is_finished()).is_some() {
            self.written_values.clone_from(&self.stored_values);
        }
        if self.values == self.stored_values || self.write_task.is_some() {
            return;
        }
        self.stored_values.clone_from(&self.values);
        self.write_started_at = Instant::now();
        let (path, bytes) = (self.path.clone(), serde_json::to_vec(&self.values));
        self.write_task = Some(tokio::task::spawn_blocking(move || {
            if let Err(error) = crate::data_file::write_data_file(&path, &bytes.unwrap_or_default())
            {
                log_limited!(warn, ?path, %error, "cannot store the gateway's state");
            }
        }));
    }

    pub async fn flush(&mut self) {
        self.wait_for_write().await;
        self.start_write();
        self.wait_for_write().await;
    }

    async fn wait_for_write(&mut self) {
        if let Some(task) = self.write_task.take() {
            let _ = task.await;
        }
    }
}
