//! Passes the policy edits that other controllers forward from the peer server to the API.

use anyhow::Context;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};

/// An encoded edit, and the receiver of its encoded result.
pub type ForwardedEdit = (Bytes, oneshot::Sender<Bytes>);

/// Each peer connection carries one edit at a time, which bounds the channel.
#[derive(Default)]
pub struct ForwardedEdits(Mutex<Option<mpsc::UnboundedSender<ForwardedEdit>>>);

impl ForwardedEdits {
    pub fn open_receiver(&self) -> mpsc::UnboundedReceiver<ForwardedEdit> {
        let (sender, receiver) = mpsc::unbounded_channel();
        *self.0.lock() = Some(sender);
        receiver
    }

    pub async fn submit(&self, edit: Bytes) -> anyhow::Result<Bytes> {
        let (sender, receiver) = oneshot::channel();
        self.0
            .lock()
            .as_ref()
            .and_then(|it| it.send((edit, sender)).ok())
            .context("no API runs")?;
        receiver.await.context("the API has stopped")
    }
}
