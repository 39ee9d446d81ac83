//! Times a bare broadcast from one machine, which bounds a controller's fan-out on that network.
//!
//! `broadcast serve ADDRESS COUNT` waits for COUNT receivers, which any number of
//! `broadcast receive ADDRESS COUNT` provide, and prints the time until their replies arrive.

use std::net::SocketAddr;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::OwnedWriteHalf;
use tokio::net::{TcpStream, UdpSocket};
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};

/// An update that replaces one rule, in its TLS record.
const MESSAGE_SIZE: usize = 120;
const REPLY_SIZE: usize = 32;
/// One receiver in this many always replies at once, which advances the window.
const RECEIPT_INTERVAL: usize = 16;
/// Longer than any broadcast, so that a deferred reply does not compete with it.
const REPLY_DELAY: Duration = Duration::from_millis(600);
const TRIAL_COUNT: usize = 3;

#[derive(Clone, Copy, Debug)]
struct Trial {
    is_udp: bool,
    /// The most messages that were sent after the newest one with a reply.
    window: usize,
    defers_replies: bool,
}

impl Trial {
    fn is_deferred(self, index: usize) -> bool {
        self.defers_replies && !index.is_multiple_of(RECEIPT_INTERVAL)
    }
}

struct Server {
    socket: UdpSocket,
    receivers: Vec<(OwnedWriteHalf, SocketAddr)>,
    replies: mpsc::UnboundedReceiver<(usize, Instant)>,
}

impl Server {
    async fn accept_receivers(address: SocketAddr, count: usize) -> Result<Self> {
        let listener = ceview_proto::bind_tcp_listener(address, 65_535)?;
        let ((sender, replies), mut receivers) = (mpsc::unbounded_channel(), Vec::new());
        for index in 0..count {
            let (mut stream, remote) = listener.accept().await?;
            stream.set_nodelay(true)?;
            let udp_address = SocketAddr::new(remote.ip(), stream.read_u16().await?);
            let ((mut reader, writer), sender) = (stream.into_split(), sender.clone());
            receivers.push((writer, udp_address));
            tokio::spawn(async move {
                while reader.read_exact(&mut [0; REPLY_SIZE]).await.is_ok() {
                    let _ = sender.send((index, Instant::now()));
                }
            });
        }
        Ok(Self { socket: UdpSocket::bind(address).await?, receivers, replies })
    }

    /// Returns the sorted times until each reply, less the delay of the deferred ones.
    async fn run_trial(&mut self, trial: Trial) -> Result<Vec<Duration>> {
        let count = self.receivers.len();
        // Consecutive messages go to different machines.
        let mut order = Vec::from_iter(0..count);
        rand::seq::SliceRandom::shuffle(&mut order[..], &mut rand::rng());
        let mut positions = vec![0; count];
        let (started_at, mut times) = (Instant::now(), Vec::new());
        let (mut sent_count, mut delivered_count) = (0, 0);
        while times.len() < count {
            while sent_count < count.min(delivered_count + trial.window) {
                let message = [u8::from(trial.is_deferred(sent_count)); MESSAGE_SIZE];
                match &mut self.receivers[order[sent_count]] {
                    (_, address) if trial.is_udp => {
                        self.socket.send_to(&message, *address).await.map(drop)?
                    }
                    (writer, _) => writer.write_all(&message).await?,
                }
                positions[order[sent_count]] = sent_count;
                sent_count += 1;
            }
            let Ok(Some((index, time))) = timeout(2 * REPLY_DELAY, self.replies.recv()).await
            else {
                break;
            };
            delivered_count = delivered_count.max(positions[index] + 1);
            let delay = REPLY_DELAY * u32::from(trial.is_deferred(positions[index]));
            times.push((time - started_at).saturating_sub(delay));
        }
        times.sort_unstable();
        Ok(times)
    }
}

async fn run_server(address: SocketAddr, count: usize) -> Result<()> {
    let mut server = Server::accept_receivers(address, count).await?;
    for (is_udp, defers_replies) in [(false, false), (false, true), (true, false), (true, true)] {
        for window in [128, 256, 512, 1024, count] {
            let (trial, mut results) = (Trial { is_udp, window, defers_replies }, Vec::new());
            for _ in 0..TRIAL_COUNT {
                sleep(REPLY_DELAY).await;
                while server.replies.try_recv().is_ok() {}
                let times = server.run_trial(trial).await?;
                let p99_ms = times.get(count * 99 / 100).map(Duration::as_millis);
                results.push(format!("p99_ms={p99_ms:?} lost_count={}", count - times.len()));
            }
            println!("{trial:?}: {}", results.join(", "));
        }
    }
    Ok(())
}

async fn run_receiver(mut stream: TcpStream) -> Result<()> {
    let socket = UdpSocket::bind((stream.local_addr()?.ip(), 0)).await?;
    stream.set_nodelay(true)?;
    stream.write_u16(socket.local_addr()?.port()).await?;
    let (mut segment, mut datagram) = ([0; MESSAGE_SIZE], [0; MESSAGE_SIZE]);
    loop {
        let is_deferred = tokio::select! {
            length = stream.read(&mut segment) => if length? == 0 { return Ok(()) } else { segment[0] == 1 },
            _ = socket.recv(&mut datagram) => datagram[0] == 1,
        };
        if is_deferred {
            sleep(REPLY_DELAY).await;
        }
        stream.write_all(&[0; REPLY_SIZE]).await?;
    }
}

#[tokio::main]
async fn main() -> Result<()> {
    ceview_proto::raise_open_file_limit();
    match &Vec::from_iter(std::env::args().skip(1))[..] {
        [role, address, count] if role == "serve" => {
            run_server(address.parse()?, count.parse()?).await
        }
        [role, address, count] if role == "receive" => {
            let mut receivers = tokio::task::JoinSet::new();
            for _ in 0..count.parse::<usize>()? {
                receivers.spawn(run_receiver(TcpStream::connect(address).await?));
            }
            receivers.join_all().await.into_iter().collect()
        }
        _ => bail!("usage: broadcast (serve | receive) ADDRESS COUNT"),
    }
}
