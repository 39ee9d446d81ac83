//! Decides on the admissions of all connections in batches.
//!
//! An admission needs the state lock, which a busy replica releases only between two entries. A few
//! admissions in each such pause would let the queue outgrow the nodes' timeouts, and then every
//! admitted node would already have left (`journal/reconnect-collapse.md`).

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use ceview_rollout::{Admission, AdmissionRequest, ReplicaId};
use ceview_session::Mailbox;
use parking_lot::RwLockReadGuard;
use tokio::sync::{mpsc, oneshot};

use crate::state::SharedState;

/// Bounds the time for which admissions delay the next entry to a few milliseconds.
const MAX_BATCH_COUNT: usize = 256;
/// A batch of large snapshots lets a waiting entry pass after this time.
const MAX_LOCK_DURATION: Duration = Duration::from_millis(10);

type Item = (AdmissionRequest, Arc<Mailbox>, oneshot::Sender<Admission>);

pub struct Admitter(mpsc::Sender<Item>);

impl Admitter {
    /// Also returns the future that serves the queue.
    pub fn new(state: Arc<SharedState>, replica_id: ReplicaId) -> (Self, impl Future<Output = ()>) {
        let (sender, mut queue) = mpsc::channel::<Item>(MAX_BATCH_COUNT);
        let serve = async move {
            let mut items = Vec::new();
            while queue.recv_many(&mut items, MAX_BATCH_COUNT).await > 0 {
                let (state, items) = (state.clone(), std::mem::take(&mut items));
                let admit = move || {
                    let (mut mesh, mut locked_at) = (state.read(), Instant::now());
                    for (request, mailbox, reply) in items {
                        if locked_at.elapsed() > MAX_LOCK_DURATION {
                            RwLockReadGuard::bump(&mut mesh);
                            locked_at = Instant::now();
                        }
                        if !reply.is_closed() {
                            let _ = reply.send(state.admit(&mesh, &request, replica_id, &mailbox));
                        }
                    }
                };
                // This fails only when the runtime shuts down.
                let _ = crate::heap::spawn_blocking(admit).await;
            }
        };
        (Self(sender), serve)
    }

    /// See [`SharedState::admit`].
    pub async fn admit(
        &self,
        request: &AdmissionRequest,
        mailbox: &Arc<Mailbox>,
    ) -> anyhow::Result<Admission> {
        let (reply, receiver) = oneshot::channel();
        let _ = self.0.send((request.clone(), mailbox.clone(), reply)).await;
        receiver.await.context("the controller is shutting down")
    }
}
