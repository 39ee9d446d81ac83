//! TCP segments on an open connection, UDP, ICMP and fragments, into the userspace stack.
#![no_main]

#[path = "../../crates/ceview-stack/tests/hostile_peer/mod.rs"]
mod hostile_peer;

libfuzzer_sys::fuzz_target!(|script: &[u8]| {
    hostile_peer::run_script(script);
});
