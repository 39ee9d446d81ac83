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
