//! The node's end of a control connection, whose messages travel in TLS or as short records (R30).

use std::collections::VecDeque;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_proxy::NodeCodec;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;

use crate::record_socket::RecordSocket;
use crate::{ChannelBinding, FrameError, MAX_CONTROLLER_FRAME_BYTES, MessageStream, StreamEvent};

/// Behaves as a [`MessageStream`].
pub struct NodeSideStream<S = TcpStream> {
    messages: MessageStream<TlsStream<RecordSocket<S>>, ControllerMessage, NodeMessage>,
    codec: NodeCodec,
    /// The remaining messages of the last short record.
    received: VecDeque<ControllerMessage>,
    needs_flush: bool,
}

impl<S> NodeSideStream<S> {
    pub(crate) fn new(stream: TlsStream<RecordSocket<S>>, binding: &ChannelBinding) -> Self {
        Self {
            messages: MessageStream::new(stream, MAX_CONTROLLER_FRAME_BYTES),
            codec: NodeCodec::new(&binding.0),
            received: VecDeque::new(),
            needs_flush: false,
        }
    }

    pub fn get_socket(&self) -> &S {
        self.messages.get_ref().get_ref().0.get_ref()
    }

    /// See [`MessageStream::get_queued_bytes`].
    pub fn get_queued_bytes(&self) -> usize {
        self.messages.get_queued_bytes()
    }

    /// Queues `message` without writing it.
    pub fn queue(&mut self, message: &NodeMessage) {
        self.codec.send_message(message, |message| self.messages.queue(message));
        self.needs_flush = true;
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> NodeSideStream<S> {
    /// See [`MessageStream::receive`].
    pub async fn receive(&mut self) -> Result<Option<ControllerMessage>, FrameError> {
        poll_fn(|context| self.poll_receive(context)).await
    }

    pub fn poll_receive(
        &mut self,
        context: &mut Context,
    ) -> Poll<Result<Option<ControllerMessage>, FrameError>> {
        loop {
            if let Some(message) = self.received.pop_front() {
                self.received.shrink_to_fit();
                return Poll::Ready(Ok(Some(message)));
            }
            let received = self.messages.poll_receive(context)?;
            self.codec.record_unknown_messages(self.messages.take_unknown_count().into());
            match received {
                Poll::Ready(None) => return Poll::Ready(Ok(None)),
                Poll::Ready(Some(message)) => {
                    if let Some(message) = self.codec.handle_message(message)? {
                        return Poll::Ready(Ok(Some(message)));
                    }
                }
                // Every message that precedes the short record has been returned.
                Poll::Pending => match self.messages.get_mut().get_mut().0.take_record() {
                    Some(body) => self.received.extend(self.codec.open_record(&body)?),
                    None => return Poll::Pending,
                },
            }
        }
    }

    /// See [`MessageStream::send`].
    pub async fn send(&mut self, message: &NodeMessage) -> io::Result<()> {
        self.queue(message);
        poll_fn(|context| self.poll_flush(context)).await
    }

    pub fn poll_flush(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        if self.needs_flush {
            ready!(self.messages.poll_flush(context))?;
            let socket = self.messages.get_mut().get_mut().0;
            self.codec.take_report().into_iter().for_each(|body| socket.queue_record(&body));
            ready!(Pin::new(socket).poll_flush(context))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }

    /// See [`MessageStream::next_event`].
    pub async fn next_event(&mut self) -> Result<StreamEvent<ControllerMessage>, FrameError> {
        poll_fn(|context| {
            if self.needs_flush && self.poll_flush(context)?.is_ready() {
                return Poll::Ready(Ok(StreamEvent::Flushed));
            }
            self.poll_receive(context)
                .map_ok(|message| message.map_or(StreamEvent::Closed, StreamEvent::Message))
        })
        .await
    }
}
