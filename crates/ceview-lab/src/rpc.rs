//! Concurrent requests and replies over a byte stream. It links the coordinator to each machine,
//! and a machine to each of its host processes. Both ends are the same build, so it has no version.

use std::collections::HashMap;
use std::marker::PhantomData;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow};
use futures::{SinkExt, StreamExt};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio_util::codec::{FramedRead, FramedWrite, LengthDelimitedCodec};

const MAX_FRAME_LENGTH: usize = 256 << 20;
const QUEUE_LENGTH: usize = 64;

/// The other end's reply, or the text of its error.
type Outcome<Reply> = Result<Reply, String>;

pub struct Client<Request, Reply> {
    calls: mpsc::Sender<(Vec<u8>, oneshot::Sender<Outcome<Reply>>)>,
    request: PhantomData<fn(Request)>,
}

impl<Request, Reply> Clone for Client<Request, Reply> {
    fn clone(&self) -> Self {
        Self { calls: self.calls.clone(), request: PhantomData }
    }
}

impl<Request: Serialize, Reply: DeserializeOwned + Send + 'static> Client<Request, Reply> {
    /// The stream is closed when the last clone is dropped.
    pub fn new(
        reader: impl AsyncRead + Unpin + Send + 'static,
        writer: impl AsyncWrite + Unpin + Send + 'static,
    ) -> Self {
        let (calls, mut queue) = mpsc::channel::<(Vec<u8>, oneshot::Sender<_>)>(QUEUE_LENGTH);
        let (mut reader, mut writer) = add_framing(reader, writer);
        tokio::spawn(async move {
            let pending = parking_lot::Mutex::new(HashMap::new());
            let write_requests = async {
                for id in 0u64.. {
                    let (request, reply) = queue.recv().await?;
                    pending.lock().insert(id, reply);
                    let frame = [postcard::to_vec(&id).ok()?, request].concat();
                    writer.send(frame.as_slice()).await.ok()?;
                }
                None::<()>
            };
            let read_replies = async {
                loop {
                    let frame = reader.next().await?.ok()?;
                    let (id, outcome): (u64, Outcome<Reply>) = postcard::from_bytes(&frame).ok()?;
                    let _ = pending.lock().remove(&id)?.send(outcome);
                }
            };
            tokio::select! { end = write_requests => end, end = read_replies => end }
        });
        Self { calls, request: PhantomData }
    }

    pub async fn call(&self, request: &Request) -> Result<Reply> {
        let (reply, receiver) = oneshot::channel();
        let _ = self.calls.send((postcard::to_vec(request)?, reply)).await;
        receiver.await.ok().context("the process has ended")?.map_err(|message| anyhow!(message))
    }
}

/// Answers requests with `handle` until the stream ends.
pub async fn serve<State, Request, Reply, Handler>(
    reader: impl AsyncRead + Unpin,
    writer: impl AsyncWrite + Unpin,
    state: Arc<State>,
    handle: impl Fn(Arc<State>, Request) -> Handler,
) -> Result<()>
where
    Request: DeserializeOwned,
    Reply: Serialize + Send + 'static,
    Handler: Future<Output = Result<Reply>> + Send + 'static,
{
    let (mut reader, mut writer) = add_framing(reader, writer);
    let mut handlers = JoinSet::new();
    loop {
        tokio::select! {
            frame = reader.next() => {
                let Some(frame) = frame else { return Ok(()) };
                let (id, request): (u64, Request) = postcard::from_bytes(&frame?)?;
                let handler = handle(state.clone(), request);
                handlers.spawn(async move { (id, handler.await.map_err(|error| format!("{error:#}"))) });
            }
            Some(reply) = handlers.join_next() => {
                writer.send(postcard::to_vec(&reply?)?.as_slice()).await?;
            }
        }
    }
}

fn add_framing<R: AsyncRead, W: AsyncWrite>(
    reader: R,
    writer: W,
) -> (FramedRead<R, LengthDelimitedCodec>, FramedWrite<W, LengthDelimitedCodec>) {
    let create_codec =
        || LengthDelimitedCodec::builder().max_frame_length(MAX_FRAME_LENGTH).new_codec();
    (FramedRead::new(reader, create_codec()), FramedWrite::new(writer, create_codec()))
}
