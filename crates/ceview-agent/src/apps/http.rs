//! An HTTP proxy into the mesh, for the CONNECT method (RFC 9110, section 9.3.6).

use std::io::{self, ErrorKind};

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use super::Sockets;
use super::credentials::Credentials;
use super::server::limit_request_time;
use super::splice::{MeshStream, connect_target, reset_on_close, splice_streams};
use super::target::HostPort;

const MAX_HEAD_LENGTH: usize = 16 << 10;
const MAX_HEADER_COUNT: usize = 100;

/// An error response. Its text goes into the body and into a `Proxy-Status` header (RFC 9209).
#[derive(Debug, PartialEq, Eq)]
pub(super) struct Failure {
    status: &'static str,
    header: &'static str,
    reason: String,
}

impl Failure {
    fn new(status: &'static str, reason: impl ToString) -> Self {
        Self { status, header: "", reason: reason.to_string() }
    }

    fn from_connect_error(error: &io::Error) -> Self {
        let status = match error.kind() {
            ErrorKind::PermissionDenied => "403 Forbidden",
            ErrorKind::AddrNotAvailable => "410 Gone",
            ErrorKind::InvalidInput => "400 Bad Request",
            ErrorKind::NetworkDown => "503 Service Unavailable",
            ErrorKind::TimedOut => "504 Gateway Timeout",
            _ => "502 Bad Gateway",
        };
        Self::new(status, error)
    }

    pub fn encode_response(&self) -> String {
        let Self { status, header, reason } = self;
        let is_plain =
            |character: &char| matches!(character, ' '..='~') && !matches!(character, '"' | '\\');
        let details: String = reason.chars().filter(is_plain).collect();
        format!(
            "HTTP/1.1 {status}\r\n{header}Proxy-Status: ceview; details=\"{details}\"\r\n\
             Content-Type: text/plain; charset=utf-8\r\nContent-Length: {}\r\n\
             Connection: close\r\n\r\n{reason}\n",
            reason.len() + 1
        )
    }
}

pub(super) async fn serve_client(
    mut client: TcpStream,
    sockets: Sockets,
    credentials: Option<Credentials>,
) -> io::Result<()> {
    // The handshake is boxed, so that an open connection does not keep its memory.
    match Box::pin(open_tunnel(&mut client, &sockets, credentials)).await? {
        Ok(mesh) => splice_streams(client, mesh).await,
        Err(failure) => client.write_all(failure.encode_response().as_bytes()).await,
    }
}

async fn open_tunnel(
    client: &mut TcpStream,
    sockets: &Sockets,
    credentials: Option<Credentials>,
) -> io::Result<Result<MeshStream, Failure>> {
    let mut bytes = Vec::with_capacity(MAX_HEAD_LENGTH);
    let request = limit_request_time(async {
        loop {
            if client.read_buf(&mut bytes).await? == 0 {
                return Err(ErrorKind::UnexpectedEof.into());
            }
            if let Some(request) = parse_request(&bytes, credentials).transpose() {
                return Ok(request);
            }
        }
    });
    let (target, head_length) = match request.await? {
        Ok(request) => request,
        Err(failure) => return Ok(Err(failure)),
    };
    let mut mesh = match connect_target(sockets, &target).await {
        Ok(mesh) => mesh,
        Err(error) => return Ok(Err(Failure::from_connect_error(&error))),
    };
    reset_on_close(client);
    client.write_all(b"HTTP/1.1 200 Connection established\r\n\r\n").await?;
    mesh.stream.write_all(&bytes[head_length..]).await?;
    Ok(Ok(mesh))
}

/// Returns the target and the length of the request head, or `None` if `bytes` is incomplete.
pub(super) fn parse_request(
    bytes: &[u8],
    credentials: Option<Credentials>,
) -> Result<Option<(HostPort, usize)>, Failure> {
    let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
    let mut request = httparse::Request::new(&mut headers);
    let head_length = match request.parse(bytes) {
        Ok(httparse::Status::Complete(head_length)) => head_length,
        Ok(httparse::Status::Partial) if bytes.len() < MAX_HEAD_LENGTH => return Ok(None),
        Ok(httparse::Status::Partial) => {
            let reason = format!("the request head exceeds {MAX_HEAD_LENGTH} bytes");
            return Err(Failure::new("431 Request Header Fields Too Large", reason));
        }
        Err(error) => return Err(Failure::new("400 Bad Request", error)),
    };
    if credentials.is_some() && find_credentials(request.headers) != credentials {
        return Err(Failure {
            header: "Proxy-Authenticate: Basic realm=\"ceview\"\r\n",
            ..Failure::new("407 Proxy Authentication Required", "wrong or missing credentials")
        });
    }
    if request.method != Some("CONNECT") {
        let reason = "this proxy serves CONNECT only; with curl, add --proxytunnel";
        return Err(Failure {
            header: "Allow: CONNECT\r\n",
            ..Failure::new("405 Method Not Allowed", reason)
        });
    }
    let target = request.path.unwrap_or_default().parse::<HostPort>();
    Ok(Some((target.map_err(|reason| Failure::new("400 Bad Request", reason))?, head_length)))
}

fn find_credentials(headers: &[httparse::Header]) -> Option<Credentials> {
    let header =
        headers.iter().find(|header| header.name.eq_ignore_ascii_case("proxy-authorization"))?;
    let (scheme, token) = str::from_utf8(header.value).ok()?.split_once(' ')?;
    let user_and_password = STANDARD.decode(token.trim()).ok()?;
    scheme.eq_ignore_ascii_case("basic").then(|| Credentials::new(&user_and_password))
}
