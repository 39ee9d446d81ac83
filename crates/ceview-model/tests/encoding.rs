//! Three releases of one message type read each other's bytes.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use ceview_model::encoding::{Encoding, Error, added};
use serde::{Deserialize, Serialize};

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct First {
    id: u32,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Second {
    id: u32,
    #[serde(with = "added")]
    name: String,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct Third {
    id: u32,
    #[serde(with = "added")]
    name: String,
    #[serde(with = "added")]
    children: Vec<Second>,
}

fn build_third() -> Third {
    let child = Second { id: 0, name: "x".repeat(300) };
    Third { id: 7, name: "dock".into(), children: vec![child] }
}

/// Nests `value` between other values, so that a reader must find exactly where it ends.
fn convert<T: for<'a> Deserialize<'a>>(encoding: Encoding, value: &impl Serialize) -> T {
    let bytes = encoding.encode(&(vec![value, value], "end"));
    let (mut values, end): (Vec<T>, &str) = encoding.decode(&bytes).unwrap();
    assert_eq!((values.len(), end), (2, "end"));
    values.pop().unwrap()
}

#[test]
fn unknown_fields_are_skipped_and_missing_fields_have_their_default() {
    let encoding = Encoding::V2;
    assert_eq!(convert::<Third>(encoding, &build_third()), build_third());
    assert_eq!(convert::<Second>(encoding, &build_third()), Second { id: 7, name: "dock".into() });
    assert_eq!(convert::<First>(encoding, &build_third()), First { id: 7 });
    let expected = Third { id: 7, name: String::new(), children: Vec::new() };
    assert_eq!(convert::<Third>(encoding, &First { id: 7 }), expected);
    assert_eq!(convert::<Third>(Encoding::V1, &build_third()), expected);
}

#[test]
fn version_1_is_plain_postcard_without_the_added_fields() {
    assert_eq!(Encoding::V1.encode(&build_third()), postcard::to_vec(&First { id: 7 }).unwrap());

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Shape {
        Unit,
        Newtype(Option<SocketAddr>),
        Tuple(i64, u128, f64, char, [u8; 3]),
        Struct { map: BTreeMap<String, Result<(), Duration>> },
    }
    let shapes = vec![
        Shape::Unit,
        Shape::Newtype(None),
        Shape::Newtype("[::1]:443".parse().ok()),
        Shape::Tuple(-300, u128::MAX, 0.5, 'é', [1, 2, 255]),
        Shape::Struct { map: [("a".into(), Ok(())), ("b".into(), Err(Duration::MAX))].into() },
    ];
    assert_eq!(Encoding::V1.encode(&shapes), postcard::to_vec(&shapes).unwrap());
    for encoding in [Encoding::V1, Encoding::V2] {
        assert_eq!(convert::<Vec<Shape>>(encoding, &shapes), shapes);
    }
}

#[test]
fn new_variant_is_reported_to_the_reader_and_to_a_version_1_writer() {
    use ceview_model::control;

    #[derive(Serialize)]
    #[expect(dead_code, reason = "the variants fix the indexes")]
    enum PeerTarget {
        Address,
        Name,
        Added,
    }
    let (name, index) = ("PeerTarget", 2);
    let bytes = Encoding::V2.encode(&Some(PeerTarget::Added));
    let nested = Encoding::V2.decode::<Option<control::PeerTarget>>(&bytes);
    assert_eq!(nested, Err(Error::UnknownVariant { name, index }));
    let whole = Encoding::V2.decode::<control::PeerTarget>(&bytes[1..]);
    assert_eq!(whole, Err(Error::UnknownMessage { name, index }));
    let written = ceview_model::encoding::encode_for_previous_release(
        &PeerTarget::Added,
        ceview_model::encoding::PreviousRelease::V0_4,
    );
    assert_eq!(written, Err(Error::UnknownVariant { name, index }));
}

#[test]
fn truncated_and_oversized_input_is_an_error() {
    let bytes = Encoding::V2.encode(&build_third());
    for size in 0..bytes.len() {
        assert!(Encoding::V2.decode::<Third>(&bytes[..size]).is_err(), "size={size}");
        assert!(Encoding::V2.decode::<First>(&bytes[..size]).is_err(), "size={size}");
    }
    for bytes in [&[7, 0, 0][..], &[7, 3, 0, 9, 0], &[7, 0x80, 0, 0]] {
        assert!(Encoding::V2.decode::<Second>(bytes).is_err(), "bytes={bytes:?}");
    }
}
