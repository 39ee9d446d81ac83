//! Control messages of every kind, as release 0.1.0 sent them.

use ceview_model::control::{ControllerMessage, NodeMessage};
use ceview_model::encoding::Encoding;

type Messages = (Vec<NodeMessage>, Vec<ControllerMessage>);

const VERSION_1_SAMPLE: &[u8] = include_bytes!("samples/messages-v1.bin");

#[test]
fn version_1_messages_decode_and_encode_to_the_same_bytes() {
    let messages: Messages = Encoding::V1.decode(VERSION_1_SAMPLE).unwrap();
    let mut bytes = Vec::new();
    Encoding::V1.try_encode_into(&messages, &mut bytes).unwrap();
    assert!(bytes == VERSION_1_SAMPLE);
}

/// `CEVIEW_WRITE_SAMPLES=1` writes the sample. A released sample never changes.
#[test]
fn version_2_messages_decode_to_the_same_values() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/samples/messages-v2.bin");
    let expected: Messages = Encoding::V1.decode(VERSION_1_SAMPLE).unwrap();
    if std::env::var_os("CEVIEW_WRITE_SAMPLES").is_some() {
        std::fs::write(path, Encoding::V2.encode(&expected)).unwrap();
    }
    assert_eq!(Encoding::V2.decode(&std::fs::read(path).unwrap()), Ok(expected));
}
