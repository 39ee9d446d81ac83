//! Both directions of the control connection, and enrollment tokens.
#![no_main]

use std::fmt::Debug;

use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_proto::{EnrollmentToken, MessageStream, encode_frame};
use futures::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;

const MAX_FRAME_BYTES: usize = 1 << 16;

fn decode_messages<T: DeserializeOwned>(bytes: &[u8]) -> Vec<T> {
    let mut stream = MessageStream::<_, T, ()>::new(bytes, MAX_FRAME_BYTES);
    std::iter::from_fn(|| stream.receive().now_or_never()?.ok()?).collect()
}

/// Whatever decodes must survive a round trip.
fn check_messages<T: Serialize + DeserializeOwned + PartialEq + Debug>(bytes: &[u8]) {
    for message in decode_messages::<T>(bytes) {
        let mut frame = Vec::new();
        encode_frame(&message, &mut frame);
        assert_eq!(decode_messages::<T>(&frame), [message]);
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check_messages::<NodeMessage>(bytes);
    check_messages::<ControllerMessage>(bytes);
    let _ = String::from_utf8_lossy(bytes).parse::<EnrollmentToken>();
});
