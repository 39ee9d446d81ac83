//! SOCKS5 requests and datagrams, HTTP CONNECT requests and DNS queries.
#![no_main]

use ceview_agent::apps::fuzz::{check_dns, check_http, check_socks5};

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    check_socks5(bytes);
    check_http(bytes);
    check_dns(bytes);
});
