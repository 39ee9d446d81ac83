//! The messages of a handover, which two releases have to agree on.
//!
//! They use [`ceview_model::encoding`], so a struct can gain a field and an enum a variant as that
//! describes. Any other change of these types, or of the snapshots in them, raises [`FORMAT_VERSION`].
//! `samples/handover-v1` pins the encoding.

use ceview_model::{InstanceId, LockId};
use ceview_node::{ClientSnapshot, NodeSnapshot};
use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

use super::Descriptor;
use crate::apps::AppsSnapshot;
use crate::gateway::GatewaySnapshot;

pub const FORMAT_VERSION: u32 = 1;

/// The first message. Its encoding, and that of [`Reply::Failed`], are the same in every version.
#[derive(Serialize, Deserialize)]
pub struct Offer {
    pub format_version: u32,
    pub store_format_version: u64,
}

/// From the successor.
#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Failed(String),
    Ready {
        version: String,
    },
    Committed,
    Confirmed,
    /// Replaces `Confirmed` if the agent was told to stop during its probation.
    Stopped,
}

/// A [`NodeMessage`] follows for each node of `host`, and then for each of `gateway`.
#[derive(Serialize, Deserialize)]
pub struct ProcessSnapshot {
    pub waiter: Descriptor,
    pub status_listener: Descriptor,
    pub host: HostSnapshot,
    pub apps: Option<AppsSnapshot>,
    pub gateway: Option<(GatewaySnapshot, HostSnapshot)>,
}

#[derive(Serialize, Deserialize)]
pub struct HostSnapshot {
    /// A lock belongs to the open file, so it has no gap.
    pub locked_files: Vec<Descriptor>,
    pub instance: InstanceId,
    pub lock_id: LockId,
    pub stored_names: Vec<SmolStr>,
    pub node_count: u32,
}

/// Its descriptors are the node's UDP socket and, if the node is a proxy, its TCP listener.
#[derive(Serialize, Deserialize)]
pub struct NodeMessage {
    pub name: SmolStr,
    pub client: ClientSnapshot,
    pub node: NodeSnapshot,
}

#[derive(Serialize, Deserialize)]
pub struct Released;

#[cfg(test)]
mod tests {
    use ceview_model::encoding::Encoding;
    use serde::de::DeserializeOwned;

    use super::*;

    fn decode_frame<T: DeserializeOwned>(stream: &mut &[u8]) -> T {
        let [length, file_count] = [0; 2].map(|_| {
            u32::from_le_bytes(stream.split_off(..4).unwrap().try_into().unwrap()) as usize
        });
        let frame = stream.split_off(..length + file_count.div_ceil(250)).unwrap();
        Encoding::V2.decode(&frame[..length]).unwrap()
    }

    /// Real agents sent these. With `CEVIEW_WRITE_SAMPLES`, the tests that call
    /// `Installation::write_sample` replace them, which is right only until their format is released.
    #[test]
    fn samples_of_the_format_version_decode() {
        for (name, expected_node, expected_device_count) in [
            ("userspace", "client", None),
            ("interface", "north", None),
            ("gateway", "first", Some(5)),
        ] {
            let directory = env!("CARGO_MANIFEST_DIR");
            let path = format!("{directory}/samples/handover-v{FORMAT_VERSION}/{name}");
            let stream = &mut &std::fs::read(path).unwrap()[..];
            assert_eq!(decode_frame::<Offer>(stream).format_version, FORMAT_VERSION);
            let snapshot: ProcessSnapshot = decode_frame(stream);
            let device_count = snapshot.gateway.map(|(_, host)| host.node_count);
            assert_eq!((snapshot.host.node_count, device_count), (1, expected_device_count));
            assert_eq!(decode_frame::<NodeMessage>(stream).name, expected_node);
            for _ in 0..device_count.unwrap_or(0) {
                decode_frame::<NodeMessage>(stream);
            }
            assert!(snapshot.apps.is_some() && stream.is_empty(), "name={name}");
        }
    }

    #[test]
    fn replies_keep_their_encoding() {
        let replies = [
            Reply::Failed("x".into()),
            Reply::Ready { version: "9".into() },
            Reply::Committed,
            Reply::Confirmed,
        ];
        let mut bytes = Vec::new();
        replies.iter().for_each(|reply| Encoding::V2.encode_into(reply, &mut bytes));
        assert_eq!(bytes, b"\0\x01x\x01\x019\0\x02\x03");
    }
}
