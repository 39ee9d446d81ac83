//! Answers one HTTP request for `/metrics`, for the processes that have no other HTTP server.

use std::io::{self, ErrorKind};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

pub const METRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const MAX_HEAD_LENGTH: usize = 16 << 10;
const MAX_HEADER_COUNT: usize = 100;
const SCRAPE_TIMEOUT: Duration = Duration::from_secs(10);

/// Reads a request from `stream`, and answers it. `render_metrics` is polled only for a valid one, and
/// returns OpenMetrics text, or `None` if the process is stopping.
pub async fn answer_scrape(
    mut stream: impl AsyncRead + AsyncWrite + Unpin,
    render_metrics: impl Future<Output = Option<String>>,
) -> io::Result<()> {
    let answer = async {
        let metrics = match read_request(&mut stream).await? {
            Ok(()) => render_metrics.await.ok_or("503 Service Unavailable"),
            Err(status) => Err(status),
        };
        let (status, content_type, body) = match metrics {
            Ok(text) => ("200 OK", METRICS_CONTENT_TYPE, text),
            Err(status) => (status, "text/plain", String::new()),
        };
        let response = format!(
            "HTTP/1.1 {status}\r\nContent-Type: {content_type}\r\nContent-Length: {}\r\n\
             Allow: GET\r\nConnection: close\r\n\r\n{body}",
            body.len()
        );
        stream.write_all(response.as_bytes()).await
    };
    tokio::time::timeout(SCRAPE_TIMEOUT, answer).await?
}

/// The inner error is the HTTP status that refuses the request.
async fn read_request(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<Result<(), &'static str>> {
    let mut bytes = Vec::with_capacity(MAX_HEAD_LENGTH);
    while bytes.len() < MAX_HEAD_LENGTH {
        if stream.read_buf(&mut bytes).await? == 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADER_COUNT];
        let mut request = httparse::Request::new(&mut headers);
        let status = request.parse(&bytes);
        let path = request.path.and_then(|target| target.split('?').next());
        return Ok(match status {
            Ok(httparse::Status::Partial) => continue,
            Err(_) => Err("400 Bad Request"),
            _ if path != Some("/metrics") => Err("404 Not Found"),
            _ if request.method != Some("GET") => Err("405 Method Not Allowed"),
            _ => Ok(()),
        });
    }
    Ok(Err("431 Request Header Fields Too Large"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_a_complete_get_of_the_metrics_renders_them() {
        let long_request = format!("GET /metrics HTTP/1.1\r\nA: {}", "a".repeat(MAX_HEAD_LENGTH));
        let test_cases = [
            ("GET /metrics?a=b HTTP/1.1\r\nHost: a\r\n\r\n", "200"),
            ("GET / HTTP/1.1\r\n\r\n", "404"),
            ("POST /metrics HTTP/1.1\r\n\r\n", "405"),
            ("\x16\x03\x01", "400"),
            (&long_request, "431"),
        ];
        for (request, expected_status) in test_cases {
            // The request arrives in pieces of this size.
            let (client, server) = tokio::io::duplex(16);
            tokio::spawn(answer_scrape(server, async { Some("# EOF\n".into()) }));
            let ((mut reader, mut writer), mut response) =
                (tokio::io::split(client), String::new());
            let _ = tokio::join!(
                writer.write_all(request.as_bytes()),
                reader.read_to_string(&mut response)
            );
            assert!(response.starts_with(&format!("HTTP/1.1 {expected_status}")), "{response}");
            assert_eq!(response.ends_with("# EOF\n"), expected_status == "200");
        }
    }
}
