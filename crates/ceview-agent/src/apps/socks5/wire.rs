//! The messages of SOCKS5 (RFC 1928) and of its password authentication (RFC 1929).

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::apps::credentials::Credentials;
use crate::apps::target::HostPort;

const VERSION: u8 = 5;
const PASSWORD_VERSION: u8 = 1;

const METHOD_NONE: u8 = 0;
const METHOD_PASSWORD: u8 = 2;
const METHOD_UNACCEPTABLE: u8 = 0xff;

const COMMAND_CONNECT: u8 = 1;
const COMMAND_UDP_ASSOCIATE: u8 = 3;

const ADDRESS_IPV4: u8 = 1;
const ADDRESS_NAME: u8 = 3;
const ADDRESS_IPV6: u8 = 4;

/// The reserved field and the fragment number of an unfragmented UDP datagram.
const DATAGRAM_PREFIX: [u8; 3] = [0; 3];

#[derive(Debug, PartialEq, Eq)]
pub(in crate::apps) enum Request {
    Connect(HostPort),
    /// `client_port` is 0 if the client does not know it yet.
    UdpAssociate {
        client_port: u16,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum ReplyCode {
    Succeeded = 0,
    GeneralFailure = 1,
    NotAllowed = 2,
    NetworkUnreachable = 3,
    HostUnreachable = 4,
    ConnectionRefused = 5,
    TtlExpired = 6,
    CommandNotSupported = 7,
    AddressTypeNotSupported = 8,
}

impl From<&io::Error> for ReplyCode {
    fn from(error: &io::Error) -> Self {
        match error.kind() {
            ErrorKind::PermissionDenied => Self::NotAllowed,
            ErrorKind::AddrNotAvailable | ErrorKind::InvalidInput => Self::NetworkUnreachable,
            ErrorKind::HostUnreachable => Self::HostUnreachable,
            ErrorKind::ConnectionRefused => Self::ConnectionRefused,
            ErrorKind::TimedOut => Self::TtlExpired,
            ErrorKind::Unsupported => Self::AddressTypeNotSupported,
            _ => Self::GeneralFailure,
        }
    }
}

/// Authenticates the client and reads its request, and no byte beyond it.
pub(in crate::apps) async fn read_request(
    client: &mut (impl AsyncRead + AsyncWrite + Unpin),
    credentials: Option<Credentials>,
) -> io::Result<Request> {
    authenticate_client(client, credentials).await?;
    read_version(client, VERSION).await?;
    let [command, _reserved] = read_array(client).await?;
    let (code, error) = match (command, read_address(client).await) {
        (COMMAND_CONNECT, Ok(target)) => return Ok(Request::Connect(target)),
        (COMMAND_UDP_ASSOCIATE, Ok(source)) => {
            return Ok(Request::UdpAssociate { client_port: source.port });
        }
        (_, Ok(_)) => {
            let message = format!("SOCKS command={command} is not supported");
            (ReplyCode::CommandNotSupported, io::Error::other(message))
        }
        (_, Err(error)) => (ReplyCode::from(&error), error),
    };
    write_failure(client, code).await?;
    Err(error)
}

async fn authenticate_client(
    client: &mut (impl AsyncRead + AsyncWrite + Unpin),
    credentials: Option<Credentials>,
) -> io::Result<()> {
    read_version(client, VERSION).await?;
    let methods = read_counted_bytes(client).await?;
    // Without credentials any password passes, for clients that offer no other method.
    let accepted: &[u8] =
        if credentials.is_some() { &[METHOD_PASSWORD] } else { &[METHOD_NONE, METHOD_PASSWORD] };
    let method = accepted.iter().copied().find(|method| methods.contains(method));
    client.write_all(&[VERSION, method.unwrap_or(METHOD_UNACCEPTABLE)]).await?;
    let is_authenticated = match method {
        Some(METHOD_PASSWORD) => {
            read_version(client, PASSWORD_VERSION).await?;
            let fields = [read_counted_bytes(client).await?, read_counted_bytes(client).await?];
            let offered = Credentials::new(&fields.join(&b':'));
            let is_valid = credentials.is_none_or(|expected| expected == offered);
            client.write_all(&[PASSWORD_VERSION, u8::from(!is_valid)]).await?;
            is_valid
        }
        _ => method.is_some(),
    };
    is_authenticated.then_some(()).ok_or_else(|| io::Error::other("SOCKS authentication failed"))
}

async fn read_version(reader: &mut (impl AsyncRead + Unpin), expected: u8) -> io::Result<()> {
    match reader.read_u8().await? {
        version if version == expected => Ok(()),
        version => Err(io::Error::other(format!("SOCKS version={version}, expected {expected}"))),
    }
}

async fn read_array<const N: usize>(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<[u8; N]> {
    let mut bytes = [0; N];
    reader.read_exact(&mut bytes).await?;
    Ok(bytes)
}

async fn read_counted_bytes(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<Vec<u8>> {
    let mut bytes = vec![0; reader.read_u8().await?.into()];
    reader.read_exact(&mut bytes).await?;
    Ok(bytes)
}

async fn read_address(reader: &mut (impl AsyncRead + Unpin)) -> io::Result<HostPort> {
    let host = match reader.read_u8().await? {
        ADDRESS_IPV4 => Ipv4Addr::from(read_array::<4>(reader).await?).to_string(),
        ADDRESS_IPV6 => Ipv6Addr::from(read_array::<16>(reader).await?).to_canonical().to_string(),
        ADDRESS_NAME => String::from_utf8_lossy(&read_counted_bytes(reader).await?).into_owned(),
        address_type => {
            let message = format!("SOCKS address_type={address_type} is not supported");
            return Err(io::Error::new(ErrorKind::Unsupported, message));
        }
    };
    Ok(HostPort { host: host.into(), port: reader.read_u16().await? })
}

fn encode_address(address: SocketAddr) -> Vec<u8> {
    let port = address.port().to_be_bytes();
    match address.ip().to_canonical() {
        std::net::IpAddr::V4(ip) => [&[ADDRESS_IPV4][..], &ip.octets(), &port].concat(),
        std::net::IpAddr::V6(ip) => [&[ADDRESS_IPV6][..], &ip.octets(), &port].concat(),
    }
}

pub(super) async fn write_reply(
    client: &mut (impl AsyncWrite + Unpin),
    code: ReplyCode,
    bound: SocketAddr,
) -> io::Result<()> {
    client.write_all(&[&[VERSION, code as u8, 0][..], &encode_address(bound)].concat()).await
}

pub(super) async fn write_failure(
    client: &mut (impl AsyncWrite + Unpin),
    code: ReplyCode,
) -> io::Result<()> {
    write_reply(client, code, (Ipv4Addr::UNSPECIFIED, 0).into()).await
}

/// Splits a client's datagram into its target and payload. Fragments are not supported.
pub(in crate::apps) async fn decode_datagram(datagram: &[u8]) -> Option<(HostPort, &[u8])> {
    let mut remainder = datagram.strip_prefix(&DATAGRAM_PREFIX)?;
    Some((read_address(&mut remainder).await.ok()?, remainder))
}

pub(super) fn encode_datagram(source: SocketAddr, payload: &[u8]) -> Vec<u8> {
    [&DATAGRAM_PREFIX[..], &encode_address(source), payload].concat()
}
