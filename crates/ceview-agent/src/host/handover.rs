//! Passes a locked data directory and its nodes from one process to the next (R40).

use std::io;
use std::path::Path;

use futures::future::join_all;
use tokio::runtime::Handle;
use tokio::sync::oneshot;

use super::{Host, HostContents};
use crate::command::Command;
use crate::reload::format::HostSnapshot;
use crate::reload::{Descriptors, gate};
use crate::store::Store;
use crate::task::FrozenNode;

impl Host {
    /// Like [`Self::open_with_job_runtime`]. [`Self::start_node`] continues the nodes of `contents`.
    pub(crate) fn open_inherited(
        data_directory: &Path,
        job_runtime: Option<&Handle>,
        contents: HostContents,
    ) -> io::Result<Self> {
        let store = Store::open_after(data_directory, gate::IS_RELEASED.cancelled())?;
        Ok(Self::new(data_directory, job_runtime, store, contents))
    }

    /// Freezes every running node. The inputs have to be paused, so that no other node starts.
    pub(crate) async fn freeze_nodes(&self) -> anyhow::Result<Vec<FrozenNode>> {
        let queues = Vec::from_iter(self.0.running_names.lock().values().flatten().cloned());
        let nodes = queues.into_iter().map(async |queue| {
            let (reply, node) = oneshot::channel();
            queue.upgrade()?.send(Command::Freeze(reply)).await.ok()?;
            node.await.ok()
        });
        join_all(nodes).await.into_iter().flatten().collect()
    }

    pub(crate) fn export_snapshot(
        &self,
        nodes: &[FrozenNode],
        files: &mut Descriptors,
    ) -> io::Result<HostSnapshot> {
        Ok(HostSnapshot {
            locked_files: self
                .0
                .locked_files
                .lock()
                .iter()
                .map(|it| files.add_file(it))
                .collect::<Result<_, _>>()?,
            instance: self.0.instance,
            lock_id: self.0.lock_id,
            stored_names: self.0.stored_names.lock().iter().cloned().collect(),
            node_count: nodes.iter().filter(|node| node.has_snapshot()).count() as u32,
        })
    }

    /// Closes the store and this process's descriptors of the lock, which the successor keeps.
    pub(crate) async fn release_directory(&self) {
        self.0.store.close().await;
        self.0.locked_files.lock().clear();
    }
}
