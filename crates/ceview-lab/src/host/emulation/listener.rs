//! The listener of a proxy. Nodes share their source addresses, so a dialer first sends its index.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use ceview_agent::platform::{ByteStream, StreamListener};
use futures::StreamExt;
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use tokio::io::AsyncReadExt;

use super::hostile::ProxiedStream;
use super::link::EmulatedLink;
use super::tcp::EmulatedStream;

type Identification = BoxFuture<'static, io::Result<(Box<dyn ByteStream>, u32)>>;

pub struct EmulatedListener {
    listener: Box<dyn StreamListener>,
    link: Arc<EmulatedLink>,
    unidentified: tokio::sync::Mutex<FuturesUnordered<Identification>>,
}

impl EmulatedListener {
    pub fn new(listener: Box<dyn StreamListener>, link: Arc<EmulatedLink>) -> Self {
        Self { listener, link, unidentified: Default::default() }
    }

    async fn accept_node(&self) -> io::Result<(Box<dyn ByteStream>, u32)> {
        let mut unidentified = self.unidentified.lock().await;
        loop {
            tokio::select! {
                Some(result) = unidentified.next() => if result.is_ok() { return result },
                result = self.listener.accept_stream() => {
                    let mut stream = result?.0;
                    unidentified.push(Box::pin(async move {
                        let node = stream.read_u32().await?;
                        Ok((stream, node))
                    }));
                }
            }
        }
    }
}

impl StreamListener for EmulatedListener {
    fn accept_stream(&self) -> BoxFuture<'_, io::Result<(Box<dyn ByteStream>, SocketAddr)>> {
        Box::pin(async move {
            let (stream, node) = self.accept_node().await?;
            let remote = self.link.underlay.network.get_node_address(node);
            let stream = EmulatedStream::new(self.link.clone(), stream, remote);
            // A hostile proxy spares its own session.
            let stream: Box<dyn ByteStream> = match node == self.link.node {
                true => Box::new(stream),
                false => Box::new(ProxiedStream::new(stream, self.link.clone())),
            };
            Ok((stream, remote))
        })
    }
}
