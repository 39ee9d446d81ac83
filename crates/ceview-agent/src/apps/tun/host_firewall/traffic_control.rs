//! Finds the `tc` filters that can drop the packets of an interface.

use std::io;

use netlink_packet_route::RouteNetlinkMessage as Message;
use netlink_packet_route::tc::{TcHandle, TcHeader, TcMessage};
use netlink_sys::protocols::NETLINK_ROUTE;

use crate::apps::tun::ingress::IngressFilter;
use crate::apps::tun::netlink::{RawMessage, dump_objects, find_attribute, find_string};

/// The size of `struct tcmsg`.
const HEADER_BYTES: usize = 20;

/// For each kind of filter that otherwise only selects a class, the options that hold its actions
/// and its policer. From linux/pkt_cls.h.
const ACTION_OPTIONS: [(&[u8], &[u16]); 5] = [
    (b"basic", &[3, 4]),
    (b"flower", &[3]),
    (b"fw", &[2, 4]),
    (b"matchall", &[2]),
    (b"u32", &[6, 7]),
];

/// Returns the header and the attributes of each object of the interface `link_index` under `parent`.
fn list_objects(
    build_request: fn(TcMessage) -> Message,
    link_index: u32,
    parent: TcHandle,
) -> io::Result<Vec<(TcHeader, Vec<u8>)>> {
    let mut request = TcMessage::with_index(link_index.cast_signed());
    request.header.parent = parent;
    let mut objects = Vec::new();
    for RawMessage(bytes) in dump_objects(NETLINK_ROUTE, build_request(request))? {
        let header = TcHeader::parse(&bytes).map_err(io::Error::other)?;
        // The kernel lists the qdiscs of all interfaces. A filter of a shared block has the index -1.
        if header.index == link_index.cast_signed() || header.index == -1 {
            objects.push((header, bytes[HEADER_BYTES..].to_vec()));
        }
    }
    Ok(objects)
}

/// Describes a filter of the interface `link_index` that has an action or a program, other than `own_filter`.
pub fn find_acting_filter(
    link_index: u32,
    own_filter: &IngressFilter,
) -> io::Result<Option<String>> {
    let mut parents = Vec::from(
        [TcHandle::MIN_INGRESS, TcHandle::MIN_EGRESS]
            .map(|minor| TcHandle { minor, ..TcHandle::CLSACT }),
    );
    for build_request in [Message::GetQueueDiscipline, Message::GetTrafficClass] {
        let objects = list_objects(build_request, link_index, TcHandle::UNSPEC)?;
        parents.extend(objects.into_iter().map(|(header, _)| header.handle));
    }
    for parent in parents {
        for (header, attributes) in list_objects(Message::GetTrafficFilter, link_index, parent)? {
            // Each priority also has an entry without options, which is no filter.
            let Some(options) = find_attribute(&attributes, libc::TCA_OPTIONS) else { continue };
            let kind = find_string(&attributes, libc::TCA_KIND).unwrap_or_default();
            let only_classifies = ACTION_OPTIONS.iter().any(|&(name, action_options)| {
                name == kind
                    && action_options.iter().all(|&it| find_attribute(options, it).is_none())
            });
            if !only_classifies && !own_filter.matches_header(&header) {
                let (kind, priority) = (String::from_utf8_lossy(kind), header.info >> 16);
                let TcHandle { major, minor } = parent;
                return Ok(Some(format!("parent={major:x}:{minor:x} pref={priority} kind={kind}")));
            }
        }
    }
    Ok(None)
}
