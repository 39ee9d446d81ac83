//! The frames of a proxy's uplink, interleaved with the local use of its streams.
#![no_main]

use std::task::Waker;
use std::time::Instant;

use ceview_proxy::{MAX_STREAM_COUNT, Multiplexer, Role};

/// Larger than what a stream may leave unsent.
static PAYLOAD: [u8; 1 << 16] = [0; 1 << 16];

/// Each step is an operation, an argument and, for received bytes, that many bytes.
fn run_steps(role: Role, mut input: &[u8]) {
    let now = Instant::now();
    let mut multiplexer = Multiplexer::new(role, now);
    let (mut received, mut stream_ids) = (Vec::new(), Vec::new());
    while let Some((&[operation, argument], rest)) = input.split_first_chunk() {
        input = rest;
        let (stream_index, byte_count) = (usize::from(operation / 8), usize::from(argument));
        match (operation % 8, stream_ids.get(stream_index).copied()) {
            (0, _) => {
                let (bytes, rest) = input.split_at(byte_count.min(input.len()));
                received.extend_from_slice(bytes);
                input = rest;
            }
            // A short input can then exceed a window.
            (1, _) => received.extend_from_slice(&PAYLOAD[..byte_count << 8]),
            (2, _) if role == Role::Proxy => stream_ids.extend(multiplexer.open_stream()),
            (2, _) => stream_ids.extend(multiplexer.accept_stream()),
            (3, Some(id)) => {
                let mut buffer = vec![0; byte_count << 8];
                _ = multiplexer.poll_read(id, &mut buffer.as_mut_slice(), Waker::noop());
            }
            (4, Some(id)) => {
                _ = multiplexer.poll_write(id, &PAYLOAD[..byte_count * byte_count], Waker::noop());
            }
            (5, Some(_)) => multiplexer.close_stream(stream_ids.swap_remove(stream_index)),
            _ => check_output(&mut multiplexer, role, byte_count << 8),
        }
        let Ok(consumed_byte_count) = multiplexer.handle_bytes(&received, now) else { break };
        received.drain(..consumed_byte_count);
        assert!(multiplexer.count_streams() <= MAX_STREAM_COUNT);
    }
    multiplexer.close();
    stream_ids.extend(std::iter::from_fn(|| multiplexer.accept_stream()));
    stream_ids.into_iter().for_each(|id| multiplexer.close_stream(id));
    check_output(&mut multiplexer, role, usize::MAX);
    assert_eq!((multiplexer.count_streams(), multiplexer.has_output()), (0, false));
}

/// Whatever was received, the output is whole frames that the other role accepts.
fn check_output(multiplexer: &mut Multiplexer, role: Role, max_byte_count: usize) {
    let (mut output, now) = (Vec::new(), Instant::now());
    multiplexer.answer_pings(|| true);
    multiplexer.take_output(&mut output, max_byte_count);
    let other_role = if role == Role::Proxy { Role::Controller } else { Role::Proxy };
    assert_eq!(Multiplexer::new(other_role, now).handle_bytes(&output, now), Ok(output.len()));
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    run_steps(Role::Controller, input);
    run_steps(Role::Proxy, input);
});
