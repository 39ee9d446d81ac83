//! Runs the proxies' and the DNS server's parsers on arbitrary bytes. The property tests here and
//! the targets in `fuzz/` share these checks, each of which panics on a violation.

use std::net::Ipv4Addr;

use futures::FutureExt;
use hickory_proto::op::{Message, ResponseCode};
use smol_str::SmolStr;

use super::credentials::Credentials;
use super::socks5::wire;
use super::{dns, http};

const USER: &str = "user";
const PASSWORD: &str = "secret";

fn contains_bytes(bytes: &[u8], part: &str) -> bool {
    bytes.windows(part.len()).any(|window| window == part.as_bytes())
}

fn build_credentials() -> Option<Credentials> {
    Some(Credentials::new(format!("{USER}:{PASSWORD}").as_bytes()))
}

/// No request passes without the password, and a datagram's payload is its unchanged end.
pub fn check_socks5(bytes: &[u8]) {
    for credentials in [None, build_credentials()] {
        let mut client = tokio::io::join(bytes, tokio::io::sink());
        let result = wire::read_request(&mut client, credentials).now_or_never();
        assert!(
            result.expect("a slice is always ready").is_err()
                || credentials.is_none()
                || contains_bytes(bytes, PASSWORD)
        );
    }
    if let Some(Some((_, payload))) = wire::decode_datagram(bytes).now_or_never() {
        assert!(payload.len() < bytes.len() && bytes.ends_with(payload));
    }
}

/// No request passes without a credentials header, and no input adds a line to a response's head.
pub fn check_http(bytes: &[u8]) {
    for credentials in [None, build_credentials()] {
        match http::parse_request(bytes, credentials) {
            Ok(None) => {}
            Ok(Some((target, head_length))) => {
                assert!(head_length <= bytes.len() && target.port != 0);
                // The Base64 of "user:secr", which every accepted spelling starts with.
                assert!(credentials.is_none() || contains_bytes(bytes, "dXNlcjpzZWNy"));
            }
            Err(failure) => {
                let response = failure.encode_response();
                let (head, body) = response.split_once("\r\n\r\n").expect("the head has an end");
                assert!(
                    head.lines().count() <= 6
                        && head.contains(&format!("Content-Length: {}\r\n", body.len()))
                );
            }
        }
    }
}

/// A response is well formed, fits a plain UDP datagram, and is itself never answered.
pub fn check_dns(bytes: &[u8]) {
    struct OneNode;
    impl dns::Directory for OneNode {
        async fn find_address(&self, _: SmolStr) -> Result<Ipv4Addr, ResponseCode> {
            Ok(Ipv4Addr::new(10, 10, 0, 1))
        }

        async fn find_name(&self, _: Ipv4Addr) -> Result<SmolStr, ResponseCode> {
            Ok("dock".into())
        }
    }
    let answer_query = |query: &[u8]| dns::build_response(query, &OneNode).now_or_never().flatten();
    if let Some(response) = answer_query(bytes) {
        assert!(response.len() <= 512 && response[..2] == bytes[..2]);
        assert!(Message::from_vec(&response).is_ok());
        assert_eq!(answer_query(&response), None);
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::sample::{Index, select};
    use proptest::test_runner::RngSeed;

    use super::*;

    /// Overwrites, inserts and removes a few bytes of a valid message.
    fn mutate_samples(samples: &'static [&'static [u8]]) -> impl Strategy<Value = Vec<u8>> {
        let edits = prop::collection::vec((any::<Index>(), 0..4, any::<u8>()), 0..5);
        (select(samples), edits).prop_map(|(sample, edits)| {
            let mut bytes = sample.to_vec();
            for (index, operation, value) in edits {
                let index = index.index(bytes.len());
                match operation {
                    0 => bytes[index] = value,
                    1 => bytes.insert(index, value),
                    2 if index > 0 => drop(bytes.remove(index)),
                    _ => bytes.truncate(index + 1),
                }
            }
            bytes
        })
    }

    proptest! {
        #![proptest_config(ProptestConfig { cases: 20_000, rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

        #[test]
        fn socks5_parser_keeps_its_invariants(bytes in mutate_samples(&[
            b"\x05\x01\x00\x05\x01\x00\x03\x04dock\x00\x50",
            b"\x05\x02\x00\x02\x01\x04user\x06secret\x05\x03\x00\x01\x00\x00\x00\x00\x00\x00",
            b"\x00\x00\x00\x04\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\xff\xff\x0a\x0a\x00\x01\x00\x35payload",
        ])) {
            check_socks5(&bytes);
        }

        #[test]
        fn http_parser_keeps_its_invariants(bytes in mutate_samples(&[
            b"CONNECT dock:80 HTTP/1.1\r\nProxy-Authorization: Basic dXNlcjpzZWNyZXQ=\r\n\r\nearly",
            b"GET http://dock/ HTTP/1.0\r\nHost: dock\r\n\r\n",
        ])) {
            check_http(&bytes);
        }

        #[test]
        fn dns_server_keeps_its_invariants(bytes in mutate_samples(&[
            b"\x12\x34\x01\x00\x00\x01\x00\x00\x00\x00\x00\x00\x011\x010\x0210\x0210\x07in-addr\x04arpa\x00\x00\x0c\x00\x01",
            b"\x12\x34\x01\x00\x00\x01\x00\x00\x00\x00\x00\x00\x04dock\x00\x00\x01\x00\x01",
            b"\x12\x34\x01\x20\x00\x01\x00\x00\x00\x00\x00\x01\x04Dock\x06ceview\x08internal\x00\x00\x1c\x00\x01\
              \x00\x00\x29\x04\xd0\x00\x00\x00\x00\x00\x00",
        ])) {
            check_dns(&bytes);
        }
    }
}
