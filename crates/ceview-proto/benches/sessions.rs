//! What TLS costs a controller for each session: `cargo bench -p ceview-proto`.
//!
//! Both ends run on one thread, over pipes in memory. Times are the CPU time of the controller's end.

use std::alloc::{GlobalAlloc, Layout, System};
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, SystemTime};

use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_proto::tls::ReplaceableCertificate;
use ceview_proto::{
    CertificateAuthority, IdentityKeyPair, LeafKeyAlgorithm, NodeAcceptor, NodeConnector,
};
use rustix::time::{ClockId, clock_gettime};
use tokio::io::{copy_bidirectional, duplex};

const SESSION_COUNT: u32 = 10_000;
const ROUND_COUNT: u32 = 10;
const PIPE_BYTES: usize = 1 << 16;

static FREED_BYTES: AtomicUsize = AtomicUsize::new(0);

struct CountingAllocator;

// SAFETY: both methods pass their arguments on to `System`.
unsafe impl GlobalAlloc for CountingAllocator {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        // SAFETY: the caller upholds the same contract.
        unsafe { System.alloc(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        FREED_BYTES.fetch_add(layout.size(), Ordering::Relaxed);
        // SAFETY: the caller upholds the same contract.
        unsafe { System.dealloc(pointer, layout) }
    }
}

#[global_allocator]
static ALLOCATOR: CountingAllocator = CountingAllocator;

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Adds the CPU time of the polls of `future` to `total`.
async fn measure_polls<T>(future: impl Future<Output = T>, total: &mut Duration) -> T {
    let mut future = pin!(future);
    poll_fn(|context| {
        let start = read_cpu_time();
        let result = future.as_mut().poll(context);
        *total += read_cpu_time() - start;
        result
    })
    .await
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    let authority =
        CertificateAuthority::generate(SystemTime::now(), Duration::from_secs(3600)).unwrap();
    let certificate = authority.issue_certificate(LeafKeyAlgorithm::Ed25519).unwrap();
    let acceptor = NodeAcceptor::new(ReplaceableCertificate::new(certificate));
    let connector = NodeConnector::new(&authority.get_trust_anchors()).unwrap();
    let identity = IdentityKeyPair::generate();

    let ((client_io, mut left), (mut right, server_io)) = (duplex(PIPE_BYTES), duplex(PIPE_BYTES));
    let handshake = async {
        tokio::try_join!(connector.connect(client_io, &identity), acceptor.accept(server_io))
            .unwrap();
    };
    let (upstream_bytes, downstream_bytes) =
        tokio::join!(handshake, copy_bidirectional(&mut left, &mut right)).1.unwrap();
    println!("handshake: {upstream_bytes} bytes to the controller, {downstream_bytes} from it");

    let (mut clients, mut servers) = (Vec::new(), Vec::with_capacity(SESSION_COUNT as usize));
    let mut handshake_time = Duration::ZERO;
    for _ in 0..SESSION_COUNT {
        let (client_io, server_io) = duplex(PIPE_BYTES);
        let accept = measure_polls(acceptor.accept(server_io), &mut handshake_time);
        let (client, server) =
            tokio::try_join!(connector.connect(client_io, &identity), accept).unwrap();
        clients.push(client.stream);
        servers.push(server.stream);
    }
    println!("handshake: {:.1?}", handshake_time / SESSION_COUNT);

    // Each round visits every session once, so its state is as cold as in a fan-out.
    let mut exchange_time = Duration::ZERO;
    for _ in 0..ROUND_COUNT {
        for client in &mut clients {
            client.send(&NodeMessage::Heartbeat).await.unwrap();
        }
        let answer_all = async {
            for server in &mut servers {
                server.receive().await.unwrap().unwrap();
                server.send(&ControllerMessage::Heartbeat).await.unwrap();
                assert!(poll_fn(|it| server.poll_receive(it).is_pending().into()).await);
            }
        };
        measure_polls(answer_all, &mut exchange_time).await;
        for client in &mut clients {
            client.receive().await.unwrap().unwrap();
        }
    }
    println!("a message and its answer: {:.2?}", exchange_time / (ROUND_COUNT * SESSION_COUNT));

    // The clients keep the pipes allocated.
    FREED_BYTES.store(0, Ordering::Relaxed);
    drop(servers);
    let idle_bytes = FREED_BYTES.load(Ordering::Relaxed) / SESSION_COUNT as usize;
    println!("idle session: {idle_bytes} bytes");
}
