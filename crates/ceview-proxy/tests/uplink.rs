//! Streams on an uplink: integrity, isolation, order of sending and limits.

use std::task::{Poll, Waker};
use std::time::Instant;

use ceview_proxy::{MAX_STREAM_COUNT, Multiplexer, ProtocolError, Role, Stream, Uplink};
use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinHandle;

/// Returns the proxy's end, the controller's end, and the task that runs both.
fn connect_uplink() -> (Uplink, Uplink, JoinHandle<()>) {
    let (proxy, controller) = (Uplink::new(Role::Proxy), Uplink::new(Role::Controller));
    let (ends, sockets) = ((proxy.clone(), controller.clone()), tokio::io::duplex(3000));
    let task = tokio::spawn(async move {
        tokio::join!(ends.0.run(sockets.0, || true), ends.1.run(sockets.1, || true));
    });
    (proxy, controller, task)
}

async fn open_pair(proxy: &Uplink, controller: &Uplink) -> (Stream, Stream) {
    (proxy.open_stream().unwrap(), controller.accept_stream().await)
}

async fn read_to_end(mut stream: Stream) -> Vec<u8> {
    let mut bytes = Vec::new();
    stream.read_to_end(&mut bytes).await.unwrap();
    bytes
}

#[tokio::test]
async fn streams_deliver_their_bytes_while_one_is_never_read() {
    let (proxy, controller, _task) = connect_uplink();
    let (_unread, mut blocked) = open_pair(&proxy, &controller).await;
    let blocked = tokio::spawn(async move { blocked.write_all(&vec![0; 1 << 20]).await });
    let mut readers = Vec::new();
    for index in 0..20 {
        let expected =
            Vec::from_iter((0..index * 30_011).map(|it: usize| (it % 251 + index) as u8));
        let (near, far) = open_pair(&proxy, &controller).await;
        let (mut writer, reader) = if index % 2 == 0 { (near, far) } else { (far, near) };
        readers.push((tokio::spawn(read_to_end(reader)), expected.clone()));
        tokio::spawn(async move { writer.write_all(&expected).await.unwrap() });
    }
    for (reader, expected) in readers {
        assert!(reader.await.unwrap() == expected, "length={}", expected.len());
    }
    assert!(!blocked.is_finished());
    assert_eq!(proxy.count_streams(), 1);
}

#[tokio::test]
async fn losing_the_connection_ends_every_stream() {
    let (proxy, controller, task) = connect_uplink();
    let (near, mut far) = open_pair(&proxy, &controller).await;
    task.abort();
    assert_eq!(read_to_end(near).await, []);
    assert!(far.write_all(b"late").await.is_err());
    assert!(proxy.open_stream().is_none());
}

fn transfer_frames(from: &mut Multiplexer, to: &mut Multiplexer, max_byte_count: usize) {
    let mut bytes = Vec::new();
    from.take_output(&mut bytes, max_byte_count);
    assert_eq!(to.handle_bytes(&bytes, Instant::now()), Ok(bytes.len()));
}

fn create_multiplexers() -> [Multiplexer; 2] {
    [Role::Proxy, Role::Controller].map(|role| Multiplexer::new(role, Instant::now()))
}

#[test]
fn a_short_message_overtakes_the_bulk_data_of_other_streams() {
    let [mut proxy, mut controller] = create_multiplexers();
    let stream_ids = Vec::from_iter((0..50).map(|_| proxy.open_stream().unwrap()));
    transfer_frames(&mut proxy, &mut controller, 1000);
    for &stream_id in &stream_ids {
        let length = if stream_id == stream_ids[49] { 150 } else { 16_000 };
        let written = controller.poll_write(stream_id, &vec![1; length], Waker::noop());
        assert_eq!(written, Poll::Ready(Some(length)));
    }
    transfer_frames(&mut controller, &mut proxy, 5000);
    let mut received = Vec::new();
    assert!(proxy.poll_read(stream_ids[49], &mut received, Waker::noop()).is_ready());
    assert_eq!(received.len(), 150);
}

#[test]
fn a_proxy_cannot_exceed_the_window_or_the_stream_limit() {
    let [_, mut controller] = create_multiplexers();
    let encode_open = |id: u32| [&[0][..], &id.to_be_bytes(), &[0, 0]].concat();
    let opens = Vec::from_iter((0..2 * MAX_STREAM_COUNT as u32).flat_map(encode_open));
    controller.handle_bytes(&opens, Instant::now()).unwrap();
    assert_eq!(controller.count_streams(), MAX_STREAM_COUNT);
    let data = [&[1, 0, 0, 0, 7, 0xff, 0xff][..], &[0; 0xffff]].concat();
    let result = controller.handle_bytes(&data, Instant::now());
    assert_eq!(result, Err(ProtocolError::WindowExceeded { stream_id: 7 }));
}

proptest! {
    #![proptest_config(ProptestConfig {
        cases: 2000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default()
    })]

    #[test]
    fn arbitrary_frames_leave_no_stream_behind(
        frames in prop::collection::vec((0..6u8, 0..3u8, 0..3u8, any::<bool>()), 0..40),
    ) {
        let [_, mut controller] = create_multiplexers();
        let mut stream_ids = Vec::new();
        for (frame_type, stream_id, value, closes_stream) in frames {
            let payload = vec![9; if frame_type == 1 { value.into() } else { 0 }];
            let bytes = [&[frame_type, 0, 0, 0, stream_id, 0, value][..], &payload].concat();
            if controller.handle_bytes(&bytes, Instant::now()).is_err() {
                break;
            }
            stream_ids.extend(controller.accept_stream());
            for &id in &stream_ids {
                let _ = controller.poll_read(id, &mut Vec::new(), Waker::noop());
                let _ = controller.poll_write(id, b"reply", Waker::noop());
            }
            stream_ids.pop_if(|_| closes_stream).inspect(|&id| controller.close_stream(id));
        }
        stream_ids.into_iter().for_each(|id| controller.close_stream(id));
        controller.take_output(&mut Vec::new(), usize::MAX);
        prop_assert_eq!(controller.count_streams(), 0);
    }
}
