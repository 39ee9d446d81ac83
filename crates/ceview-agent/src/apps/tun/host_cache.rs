//! Stores the last addresses of the host names that the agent dials. A machine whose resolver is in the mesh
//! has none after a restart, because it needs a controller's lease to reach that resolver.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;

use crate::data_file::write_data_file;
use crate::log_limit::log_limited;

const FILE_NAME: &str = "host-addresses.json";
/// A full cache drops its entries. The agent looks each controller's name up again after a reconnect.
const MAX_NAME_COUNT: usize = 256;

pub struct HostCache {
    path: PathBuf,
    /// By `host:port`.
    addresses: Mutex<BTreeMap<String, BTreeSet<SocketAddr>>>,
    /// Orders the writes. No lookup waits for it, because the disk can hang.
    write_lock: Mutex<()>,
    has_queued_write: AtomicBool,
}

impl HostCache {
    pub fn load(data_directory: &Path) -> Self {
        let path = data_directory.join(FILE_NAME);
        let bytes = std::fs::read(&path).unwrap_or_default();
        let addresses = Mutex::new(serde_json::from_slice(&bytes).unwrap_or_default());
        Self { path, addresses, write_lock: Mutex::default(), has_queued_write: false.into() }
    }

    pub fn get_addresses(&self, name: &str) -> Option<Vec<SocketAddr>> {
        Some(self.addresses.lock().get(name)?.iter().copied().collect())
    }

    /// Starts a write if `addresses` differ from the last ones of `name`.
    pub fn set_addresses(&'static self, name: &str, addresses: &[SocketAddr]) {
        let (mut all, addresses) = (self.addresses.lock(), addresses.iter().copied().collect());
        if all.get(name) == Some(&addresses) {
            return;
        }
        if all.len() >= MAX_NAME_COUNT {
            all.clear();
        }
        all.insert(name.into(), addresses);
        // A runtime would wait for a blocking task when it shuts down.
        if !self.has_queued_write.swap(true, Ordering::SeqCst)
            && std::thread::Builder::new().spawn(|| self.write_file()).is_err()
        {
            self.has_queued_write.store(false, Ordering::SeqCst);
        }
    }

    fn write_file(&self) {
        let _guard = self.write_lock.lock();
        self.has_queued_write.store(false, Ordering::SeqCst);
        let bytes = serde_json::to_vec(&*self.addresses.lock()).unwrap_or_default();
        if let Err(error) = write_data_file(&self.path, &bytes) {
            log_limited!(warn, path = ?self.path, %error, "cannot store the controllers' addresses");
        }
    }
}
