//! The TLS records that a controller receives, in a handshake and after it.
#![no_main]

use ceview_proto::fuzz::{check_handshake, check_records};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
    runtime.block_on(check_handshake(input));
    runtime.block_on(check_records(input));
});
