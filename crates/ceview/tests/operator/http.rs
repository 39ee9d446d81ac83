//! Uses the API as a client without this project's library would.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use ceview_api::{Config, MAX_BODY_BYTES, MAX_BULK_BODY_BYTES};
use ceview_proto::tls;
use serde_json::{Value, json};

use crate::cluster::{Cluster, assert_contains};

pub struct HttpClient {
    pub config: Config,
}

impl HttpClient {
    pub fn new(cluster: &Cluster) -> Self {
        Self { config: Config::load(&cluster.get_config_path()).unwrap() }
    }

    pub fn connect(&self) -> rustls::StreamOwned<rustls::ClientConnection, TcpStream> {
        let config =
            tls::build_client_config(&self.config.parse_trust_anchors().unwrap(), "http/1.1");
        let connection =
            rustls::ClientConnection::new(Arc::new(config.unwrap()), tls::get_controller_name());
        let socket = TcpStream::connect(&self.config.controllers[0]).unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(90))).unwrap();
        rustls::StreamOwned::new(connection.unwrap(), socket)
    }

    /// `target` is the method and the path. Each of `headers` ends with CRLF.
    pub fn format_head(&self, target: &str, headers: &str, body_length: usize) -> String {
        let token = &self.config.token;
        format!(
            "{target} HTTP/1.1\r\nHost: test\r\nConnection: close\r\nAuthorization: Bearer {token}\r\n\
             Content-Length: {body_length}\r\n{headers}\r\n"
        )
    }

    pub fn open(&self, target: &str, headers: &str, body: &str) -> impl BufRead + use<> {
        let mut stream = self.connect();
        let request = self.format_head(target, headers, body.len()) + body;
        stream.write_all(request.as_bytes()).unwrap();
        BufReader::new(stream)
    }

    pub fn send(&self, target: &str, headers: &str, body: &str) -> (u16, String) {
        let mut response = String::new();
        self.open(target, headers, body).read_to_string(&mut response).unwrap();
        (response[9..12].parse().unwrap(), response.split_once("\r\n\r\n").unwrap().1.into())
    }

    pub fn send_for_json(&self, target: &str, headers: &str, body: &str) -> (u16, Value) {
        let (status, body) = self.send(target, headers, body);
        (status, serde_json::from_str(&body).unwrap_or_else(|_| panic!("{target}: {body}")))
    }
}

#[test]
fn every_documented_route_but_the_probes_needs_a_token_and_every_write_an_admin() {
    let cluster = Cluster::start(1);
    let (mut unauthenticated, mut viewer) = (HttpClient::new(&cluster), HttpClient::new(&cluster));
    unauthenticated.config.token = "wrong".into();
    viewer.config.token =
        cluster.run_expecting_success("token create --operator viewer --read-only").trim().into();
    let (_, document) = unauthenticated.send_for_json("GET /v1/openapi.json", "", "");
    let paths = document["paths"].as_object().unwrap();
    assert!(
        paths.len() > 30
            && paths["/v1/policy"].get("get").is_some()
            && paths["/v1/policy"].get("post").is_some()
    );
    for (template, operations) in paths {
        for (method, operation) in operations.as_object().unwrap() {
            for response in operation["responses"].as_object().unwrap().values() {
                assert!(response["description"].is_string(), "{template}: {response}");
            }
            let target = format!(
                "{} {}",
                method.to_uppercase(),
                template.replace("{id}", "1").replace("{name}", "a")
            );
            let expected = if template.ends_with('z') { 200 } else { 401 };
            assert_eq!(unauthenticated.send(&target, "", "").0, expected, "{target}");
            if method == "post" || template == "/v1/backup" {
                assert_eq!(viewer.send(&target, "", "").0, 403, "{target}");
            }
        }
    }
    for reference in document.to_string().split("#/components/schemas/").skip(1) {
        let name = reference.split('"').next().unwrap();
        assert!(document["components"]["schemas"].get(name).is_some(), "schema={name}");
    }
    let (_, metrics) = viewer.send("GET /metrics", "", "");
    assert_contains(
        &metrics,
        &["ceview_has_leader 1", "ceview_nodes{state=\"live\"} 0", "status=\"403\""],
    );
}

#[test]
fn a_late_attempt_of_an_unchanged_request_does_not_undo_a_later_change() {
    let cluster = Cluster::start_with_inventory();
    let client = HttpClient::new(&cluster);
    let submit = |route: &str, key: &str, body: &str| {
        let (status, outcome) =
            client.send_for_json(route, &format!("Idempotency-Key: {key}\r\n"), body);
        assert_eq!(status, 200, "route={route} {outcome}");
        (outcome["change"]["id"].as_u64().unwrap(), outcome["is_unchanged"] == true)
    };
    for (route, bodies) in [
        ("POST /v1/policy", [json!({"text": "{} // First."}), json!({"text": "{} // Second."})]),
        ("POST /v1/policy/rollback", [json!({"id": 1}), json!({"id": 2})]),
        ("POST /v1/nodes/scanner/tags", [json!({"add": ["a"]}), json!({"remove": ["a"]})]),
    ] {
        let [first, second] = bodies.map(|body| body.to_string());
        let (id, _) = submit(route, "saved", &first);
        assert_eq!(submit(route, "repeated", &first), (id, true), "route={route}");
        assert_eq!(submit(route, "later", &second), (id + 1, false), "route={route}");
        let audit = cluster.get_json("audit");
        assert_eq!(submit(route, "repeated", &first), (id, true), "route={route}");
        assert_eq!(submit(route, "saved", &first), (id, false), "route={route}");
        assert_eq!(cluster.get_json("audit"), audit, "route={route}");
    }
}

#[test]
fn an_idempotency_key_repeats_its_outcome_and_a_final_refusal_sticks() {
    let cluster = Cluster::start_with_inventory();
    let client = HttpClient::new(&cluster);
    let apply = |headers, if_match: u64| {
        let text = format!("{{}} // Follows change {if_match}.");
        let body = json!({ "text": text, "options": { "if_match": if_match } }).to_string();
        let (status, outcome) = client.send_for_json("POST /v1/policy", headers, &body);
        (status, outcome["change"]["id"].as_u64())
    };
    assert_eq!(apply("Idempotency-Key: late\r\nCeview-Final-Attempt: true\r\n", 1), (409, None));
    assert_eq!(apply("Idempotency-Key: plain\r\n", 1), (409, None));
    assert_eq!(apply("Idempotency-Key: first\r\n", 0), (200, Some(1)));
    assert_eq!(
        apply("Idempotency-Key: first\r\nCeview-Final-Attempt: true\r\n", 0),
        (200, Some(1))
    );
    assert_eq!(apply("Idempotency-Key: late\r\n", 1), (409, None));
    assert_eq!(apply("Idempotency-Key: plain\r\n", 1), (200, Some(2)));

    let body = r#"{"scope": {"type": "enroll", "tags": ["a"]}}"#;
    let responses =
        [(); 2].map(|()| client.send("POST /v1/tokens", "Idempotency-Key: k\r\n", body));
    assert_eq!((responses[0].0, &responses[0]), (200, &responses[1]));
    assert_eq!(cluster.get_json("token list").as_array().unwrap().len(), 2);
    assert!(client.send_for_json("POST /v1/tokens", "", body).1["expires_unix_ms"].is_u64());
}

#[test]
fn only_a_writer_can_send_a_list_of_nodes_of_over_16_mib() {
    let cluster = Cluster::start(1);
    let (writer, mut viewer) = (HttpClient::new(&cluster), HttpClient::new(&cluster));
    viewer.config.token =
        cluster.run_expecting_success("token create --operator viewer --read-only").trim().into();
    let body = format!(r#"{{"nodes": [{}{{"name": "last"}}]}}"#, " ".repeat(40 << 20));
    let statuses =
        [writer, viewer].map(|it| it.send("POST /v1/inventory?dry_run=true", "", &body).0);
    assert_eq!(statuses, [200, 413]);
}

#[test]
fn malformed_requests_get_a_problem_and_change_nothing() {
    let cluster = Cluster::start_with_inventory();
    let (client, audit) = (HttpClient::new(&cluster), cluster.get_json("audit"));
    let (oversized, nested) = (" ".repeat(MAX_BULK_BODY_BYTES + 1), "[".repeat(100_000));
    for (target, body, expected_status, expected_message) in [
        ("POST /v1/policy", "{", 400, "EOF"),
        ("POST /v1/policy", r#"{"text": "{}"} trailing"#, 400, "trailing"),
        ("POST /v1/policy", r#"{"text": "{}", "options": {"ifmatch": 5}}"#, 400, "ifmatch"),
        ("POST /v1/policy?dryrun=true", r#"{"text": "{}"}"#, 400, "dryrun"),
        ("POST /v1/policy", &oversized, 413, "limit"),
        ("POST /v1/settings", &oversized, 413, &format!("limit of {MAX_BODY_BYTES} bytes")),
        ("POST /v1/controllers", &oversized[..=MAX_BODY_BYTES], 413, "limit"),
        ("POST /v1/trace", &oversized[..=MAX_BODY_BYTES], 413, "limit"),
        ("POST /v1/nodes/server/doctor", &oversized[..=MAX_BODY_BYTES], 413, "limit"),
        ("POST /v1/settings", &format!("{{\"a\": {nested}"), 400, "recursion limit"),
        ("POST /v1/nodes/server/revoke", r#"{"dry_run": true}"#, 400, "takes no body"),
        ("POST /v1/tokens?dry_run=true", r#"{"scope": {"type": "enroll"}}"#, 400, "dry_run"),
        ("GET /v1/changes/first", "", 400, "first"),
        ("GET /v1/changes?after=x", "", 400, "cursor"),
        ("GET /v1/nodes?state=lost", "", 400, "lost"),
        ("DELETE /v1/nodes/server", "", 404, "no route"),
    ] {
        let (status, problem) = client.send_for_json(target, "", body);
        assert_eq!(status, expected_status, "{target}: {problem}");
        assert_contains(problem["message"].as_str().unwrap(), &[expected_message]);
    }
    TcpStream::connect(&client.config.controllers[0]).unwrap().write_all(&[0xff; 512]).unwrap();
    assert_eq!(cluster.get_json("audit"), audit);

    let (_, page) = client.send_for_json("GET /v1/nodes?limit=1", "", "");
    assert_eq!([&page["next"], &page["total_count"]], [&json!("scanner"), &json!(2)]);
    let (_, page) = client.send_for_json("GET /v1/nodes?limit=1&after=scanner", "", "");
    assert_eq!([&page["items"][0]["name"], &page["next"]], [&json!("server"), &Value::Null]);
}

#[test]
fn the_event_stream_resumes_follows_and_ends_with_its_token() {
    let cluster = Cluster::start(1);
    let mut client = HttpClient::new(&cluster);
    let token = cluster.get_json("token create --operator viewer --read-only");
    client.config.token = token["token"].as_str().unwrap().into();
    let sequence = cluster.get_json("overview")["last_event_sequence"].as_u64().unwrap();
    let stream =
        client.open("GET /v1/events/stream", &format!("Last-Event-ID: {}\r\n", sequence - 1), "");
    let mut events = stream.lines().filter_map(|line| {
        serde_json::from_str::<Value>(line.unwrap().strip_prefix("data: ")?).ok()
    });
    assert_eq!(events.next().unwrap()["sequence"], sequence);
    cluster.apply_grants(&[], "");
    let states: Vec<_> = events.by_ref().take(4).map(|event| event["state"].clone()).collect();
    assert_eq!(json!(states), json!([null, "running", "enforced", "complete"]));
    cluster.run_expecting_success(&format!("token revoke {}", token["id"].as_str().unwrap()));
    assert_eq!(events.next(), None);

    let mut follower = cluster
        .build_command("events --follow --limit 1")
        .stdout(std::process::Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(follower.stdout.take().unwrap()).lines();
    assert_contains(&lines.next().unwrap().unwrap(), &["revoke token"]);
    cluster.run_expecting_success("settings set drain=7s");
    assert_contains(&lines.next().unwrap().unwrap(), &["set drain=7s"]);
    follower.kill().and_then(|()| follower.wait()).unwrap();
}

#[test]
fn an_operator_gets_through_any_number_of_idle_connections() {
    const CONNECTION_COUNT: usize = 600;
    ceview_proto::raise_open_file_limit();
    let cluster = Cluster::start(1);
    let client = HttpClient::new(&cluster);
    let viewer_token = cluster.run_expecting_success("token create --operator viewer --read-only");
    let authorization = format!("Authorization: Bearer {}\r\n", viewer_token.trim());
    let mut events = client.open("GET /v1/events/stream?after=0", "", "").lines();
    assert_eq!(events.next().unwrap().unwrap(), "HTTP/1.1 200 OK");
    let requests = [
        String::new(),
        "GET /healthz HTTP/1.1\r\n".into(),
        "GET /healthz HTTP/1.1\r\n\r\n".into(),
        format!("GET /v1/settings HTTP/1.1\r\n{authorization}\r\n"),
        format!("GET /v1/events/stream HTTP/1.1\r\n{authorization}\r\n"),
        format!("POST /v1/policy HTTP/1.1\r\n{authorization}Content-Length: 9\r\n\r\n{{"),
    ];
    for (index, request) in requests.iter().enumerate() {
        let open_connection = |_| {
            let mut stream = client.connect();
            // Below the idle timeout, so that waiting for a free slot fails the test.
            stream.sock.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
            stream.sock.set_nodelay(true).unwrap();
            // An empty request starts no TLS handshake either.
            stream.write_all(request.as_bytes()).unwrap();
            stream
        };
        let _idle_connections: Vec<_> = (0..CONNECTION_COUNT).map(open_connection).collect();
        let setting = format!("drain={}s", index + 3);
        cluster.run_expecting_success(&format!("settings set {setting} --timeout 4s"));
        assert!(events.any(|line| line.unwrap().contains(&setting)), "request={request:?}");
    }
}

#[test]
fn an_inventory_row_without_tags_keeps_the_current_ones() {
    let cluster = Cluster::start_with_inventory();
    let row = json!({ "name": "server", "user": "ada@example.com" });
    let body = json!({ "text": "{}", "inventory": [row] }).to_string();
    assert_eq!(HttpClient::new(&cluster).send("POST /v1/policy", "", &body).0, 200);
    let node = cluster.get_json("node show server");
    assert_eq!([&node["tags"], &node["user"]], [&json!(["tag:server"]), &row["user"]]);
}
