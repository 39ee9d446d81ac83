//! A node inside a Rust program, with no agent process: an echo server, or its client.
//!
//! ```text
//! cargo run -p ceview-agent --example echo -- --data-dir a --name server --token T
//! cargo run -p ceview-agent --example echo -- --data-dir b --name client --token T --peer server
//! ```
//!
//! The policy must let the client reach port 7 of the server over TCP and UDP.

use std::path::PathBuf;
use std::time::Duration;

use ceview_agent::apps::Sockets;
use ceview_agent::{Host, NodeConfig};
use clap::Parser;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const ECHO_PORT: u16 = 7;
const REPLY_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Parser)]
struct Arguments {
    #[arg(long = "data-dir")]
    data_directory: PathBuf,
    #[arg(long)]
    name: String,
    /// Needed only on the first start
    #[arg(long)]
    token: Option<String>,
    /// The server to call; without it, this node is the server
    #[arg(long)]
    peer: Option<String>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let host = Host::open(&arguments.data_directory)?;
    let node =
        host.start_node(NodeConfig::new(arguments.name, arguments.token.map(Into::into))).await?;
    let sockets = Sockets::open(&node);
    node.wait_until_forwarding().await?;
    let result = match arguments.peer {
        Some(peer) => call_server(&sockets, &peer).await,
        None => tokio::select! {
            result = echo_streams(&sockets) => result,
            result = echo_datagrams(&sockets) => result,
            result = tokio::signal::ctrl_c() => Ok(result?),
        },
    };
    // This releases the lease, so that no rule change waits for this node.
    node.shut_down().await;
    result
}

async fn echo_streams(sockets: &Sockets) -> anyhow::Result<()> {
    let listener = sockets.listen(ECHO_PORT)?;
    loop {
        let (mut reader, mut writer) = tokio::io::split(listener.accept().await?);
        tokio::spawn(async move { tokio::io::copy(&mut reader, &mut writer).await });
    }
}

async fn echo_datagrams(sockets: &Sockets) -> anyhow::Result<()> {
    let socket = sockets.bind_udp(ECHO_PORT)?;
    loop {
        let datagram = socket.recv_from().await?;
        socket.send_to(&datagram.payload, datagram.source).await?;
    }
}

async fn call_server(sockets: &Sockets, peer: &str) -> anyhow::Result<()> {
    let mut stream = sockets.connect(peer, ECHO_PORT).await?;
    stream.write_all(b"hello over TCP").await?;
    stream.shutdown().await?;
    let mut reply = String::new();
    stream.read_to_string(&mut reply).await?;
    println!("{}: {reply}", stream.peer_addr());

    let socket = sockets.connect_udp(peer, ECHO_PORT).await?;
    socket.send(b"hello over UDP").await?;
    let reply = tokio::time::timeout(REPLY_TIMEOUT, socket.recv_from()).await??;
    println!("{}: {}", reply.source, String::from_utf8_lossy(&reply.payload));
    Ok(())
}
