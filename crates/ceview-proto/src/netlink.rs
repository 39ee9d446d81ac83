//! Netlink requests. The kernel handles each inside the `send` call, so none waits for an answer.

use std::convert::Infallible;
use std::io;

use netlink_packet_core::{
    NLM_F_ACK, NLM_F_DUMP, NLM_F_REQUEST, NLMSG_ALIGNTO, NetlinkBuffer, NetlinkDeserializable,
    NetlinkHeader, NetlinkMessage, NetlinkPayload, NetlinkSerializable, NlaBuffer, NlasIterator,
};
use netlink_sys::Socket;
use nix::sys::socket::{setsockopt, sockopt};

/// The kernel fills at most this many bytes for one read.
const RECEIVE_BUFFER_BYTES: usize = 32 << 10;

/// A request of this size fits the default send buffer.
const SMALL_REQUEST_BYTES: usize = 64 << 10;

/// An unparsed response, for a dump from which no object may be missing.
#[derive(Debug, PartialEq, Eq)]
pub struct RawMessage(pub Vec<u8>);

impl NetlinkDeserializable for RawMessage {
    type Error = Infallible;

    fn deserialize(_: &NetlinkHeader, payload: &[u8]) -> Result<Self, Infallible> {
        Ok(Self(payload.into()))
    }
}

/// Returns the value of the first of `attributes` that has `kind`.
pub fn find_attribute(attributes: &[u8], kind: u16) -> Option<&[u8]> {
    get_value(NlasIterator::new(attributes).flatten().find(|it| it.kind() == kind)?)
}

/// Iterates over the values of `attributes`, which form a list.
pub fn iter_attribute_values(attributes: &[u8]) -> impl Iterator<Item = &[u8]> {
    NlasIterator::new(attributes).flatten().filter_map(get_value)
}

fn get_value(attribute: NlaBuffer<&[u8]>) -> Option<&[u8]> {
    let length = usize::from(attribute.length());
    attribute.into_inner().get(libc::NLA_ALIGNTO as usize..length)
}

/// Returns the value of a string attribute, without its terminator.
pub fn find_string(attributes: &[u8], kind: u16) -> Option<&[u8]> {
    find_attribute(attributes, kind)?.strip_suffix(&[0])
}

/// Appends `message` with its netlink header to `bytes`.
pub fn encode_request<M: NetlinkSerializable>(bytes: &mut Vec<u8>, message: M, flags: u16) {
    let mut header = NetlinkHeader::default();
    header.flags = NLM_F_REQUEST | flags;
    let mut request = NetlinkMessage::new(header, NetlinkPayload::InnerMessage(message));
    request.finalize();
    let offset = bytes.len();
    bytes.resize(offset + request.buffer_len(), 0);
    request.serialize(&mut bytes[offset..]);
}

/// Sends `message`, and returns the kernel's verdict.
pub fn send_request<M>(protocol: isize, message: M, flags: u16) -> io::Result<()>
where
    M: NetlinkSerializable + NetlinkDeserializable,
{
    let mut bytes = Vec::new();
    encode_request(&mut bytes, message, NLM_F_ACK | flags);
    exchange_messages::<M>(protocol, &bytes).map(drop)
}

/// Returns the objects that `message` selects.
pub fn dump_objects<M: NetlinkDeserializable>(
    protocol: isize,
    message: impl NetlinkSerializable,
) -> io::Result<Vec<M>> {
    let mut bytes = Vec::new();
    encode_request(&mut bytes, message, NLM_F_DUMP);
    exchange_messages(protocol, &bytes)
}

/// Sends `requests`, and returns the responses up to the first acknowledgement or the end of a
/// dump. Each exchange has its own socket, so an error leaves no response for the next one.
pub fn exchange_messages<M: NetlinkDeserializable>(
    protocol: isize,
    requests: &[u8],
) -> io::Result<Vec<M>> {
    let socket = Socket::new(protocol)?;
    if requests.len() > SMALL_REQUEST_BYTES {
        setsockopt(&socket, sockopt::SndBufForce, &requests.len())?;
    }
    socket.send(requests, 0)?;
    let (mut responses, mut buffer) = (Vec::new(), Vec::with_capacity(RECEIVE_BUFFER_BYTES));
    loop {
        buffer.clear();
        socket.recv(&mut buffer, libc::MSG_DONTWAIT)?;
        let mut bytes = &buffer[..];
        while !bytes.is_empty() {
            let length = NetlinkBuffer::new_checked(bytes).map_err(io::Error::other)?.length();
            // Another program's object can have an attribute that the library cannot parse.
            match NetlinkMessage::<M>::deserialize(bytes).map(|message| message.payload) {
                Ok(NetlinkPayload::InnerMessage(message)) => responses.push(message),
                Ok(NetlinkPayload::Error(error)) if error.code.is_some() => {
                    return Err(error.to_io());
                }
                Ok(NetlinkPayload::Done(done)) if done.code < 0 => {
                    return Err(io::Error::from_raw_os_error(-done.code));
                }
                Ok(NetlinkPayload::Error(_) | NetlinkPayload::Done(_)) => return Ok(responses),
                Ok(_) | Err(_) => {}
            }
            let padded_length = (length as usize).next_multiple_of(NLMSG_ALIGNTO.into());
            bytes = bytes.get(padded_length..).unwrap_or_default();
        }
    }
}

/// Treats a request about an object that does not exist as a success.
pub fn ignore_absence<T: Default>(result: io::Result<T>) -> io::Result<T> {
    match result.as_ref().map_err(io::Error::raw_os_error) {
        Err(Some(libc::ENOENT | libc::ESRCH | libc::ENODEV | libc::EADDRNOTAVAIL)) => {
            Ok(T::default())
        }
        _ => result,
    }
}
