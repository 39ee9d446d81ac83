//! The transports to a log system. Each confirms a delivery, so that no record is lost uncounted.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::time::Duration;

use hyper::Uri;

const IO_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_RESPONSE_SIZE: u64 = 1 << 16;

#[derive(Clone, Debug)]
pub(super) enum Destination {
    File(PathBuf),
    Http { authority: String, address: String, path: String },
}

impl FromStr for Destination {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        const EXPECTED: &str =
            "expected http://HOST:PORT/PATH without a user name, or the absolute path of a file";
        if text.starts_with('/') {
            return Ok(Self::File(text.into()));
        }
        let uri: Uri = text.parse().map_err(|_| EXPECTED)?;
        let authority =
            uri.authority().filter(|_| uri.scheme_str() == Some("http")).ok_or(EXPECTED)?;
        let (host, port) = (authority.host(), authority.port_u16());
        // `port` is also `None` for a number above 65535.
        if host.is_empty()
            || authority.as_str().contains('@')
            || port.is_none() && authority != host
        {
            return Err(EXPECTED);
        }
        Ok(Self::Http {
            authority: authority.to_string(),
            address: format!("{host}:{}", port.unwrap_or(80)),
            path: uri.query().map_or(uri.path().into(), |query| format!("{}?{query}", uri.path())),
        })
    }
}

impl Destination {
    pub fn send_lines(&self, lines: &[u8]) -> io::Result<()> {
        match self {
            Self::File(path) => append_lines(path, lines)
                .map_err(|error| io::Error::new(error.kind(), format!("path={path:?}: {error}"))),
            Self::Http { authority, address, path } => {
                let head = format!(
                    "POST {path} HTTP/1.1\r\nHost: {authority}\r\nConnection: close\r\n\
                     Content-Type: application/x-ndjson\r\nContent-Length: {}\r\n\r\n",
                    lines.len()
                );
                send_request(address, &[head.as_bytes(), lines].concat())
            }
        }
    }
}

/// Opens the file each time, so that it can be rotated by a rename.
fn append_lines(path: &Path, lines: &[u8]) -> io::Result<()> {
    let mut file = File::options().append(true).create(true).mode(0o640).open(path)?;
    let metadata = file.metadata()?;
    // A pipe, such as the standard output, can be neither synchronized nor truncated.
    if !metadata.is_file() {
        return file.write_all(lines);
    }
    let result = file.write_all(lines).and_then(|()| file.sync_data());
    result.inspect_err(|_| drop(file.set_len(metadata.len())))
}

fn send_request(address: &str, request: &[u8]) -> io::Result<()> {
    let mut connection = Err(io::Error::other(format!("{address} has no IP address")));
    for address in address.to_socket_addrs()? {
        connection = connection.or_else(|_| TcpStream::connect_timeout(&address, IO_TIMEOUT));
    }
    let mut stream = connection?;
    stream.set_write_timeout(Some(IO_TIMEOUT))?;
    stream.set_read_timeout(Some(IO_TIMEOUT))?;
    stream.write_all(request)?;
    let mut status_line = String::new();
    BufReader::new(stream.take(MAX_RESPONSE_SIZE)).read_line(&mut status_line)?;
    let code = status_line.strip_prefix("HTTP/1.").and_then(|it| it.get(2..5)?.parse::<u16>().ok());
    match code {
        Some(200..300) => Ok(()),
        Some(code) => Err(io::Error::other(format!("{address} answered with status {code}"))),
        None => Err(io::Error::other(format!("{address} sent no HTTP response"))),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failed_append_names_the_file() {
        let directory = tempfile::tempdir().unwrap();
        let destination = Destination::File(directory.path().join("missing/flows.jsonl"));
        let message = destination.send_lines(b"{}\n").unwrap_err().to_string();
        assert!(message.contains("missing/flows.jsonl"), "{message}");
    }
}
