//! A refusal means that nothing has changed, and that no attempt of the request changes anything later.

use std::fs::File;
use std::io::{Read, Write};
use std::os::unix::fs::{FileTypeExt, symlink};
use std::os::unix::net::UnixListener;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::cluster::{Cluster, assert_contains};
use crate::http::HttpClient;

/// Returns a well-formed body for the write route `template`, which a new cluster refuses if it can.
fn build_body(template: &str) -> Value {
    let selection = json!({ "node": "missing" });
    match template.strip_prefix("/v1/").unwrap() {
        "access/{id}/revoke"
        | "authority/retire"
        | "changes/{id}/confirm"
        | "nodes/{name}/doctor"
        | "changes/{id}/abort"
        | "changes/{id}/start"
        | "changes/{id}/approve-cut-off"
        | "changes/{id}/approve-retire"
        | "controllers/{id}/lead"
        | "controllers/{id}/remove"
        | "nodes/{name}/confirm-down"
        | "nodes/{name}/remove"
        | "nodes/{name}/revoke"
        | "parts/{name}/remove"
        | "relays/{name}/remove"
        | "tokens/{id}/revoke"
        | "adoption"
        | "upgrade/finalize" => json!({}),
        "access" => json!({
            "source": "missing", "destination": "missing", "services": ["22"], "duration": "1h"
        }),
        "authority/rotate" => json!({ "replaces": "missing" }),
        "changes/{id}/advance" | "changes/{id}/revert" => selection,
        "changes/{id}/deadline" => json!({ "deadline": "1h" }),
        "controllers" => json!({
            "addresses": {
                "node_address": "127.0.0.1:1", "peer_address": "PEER", "api_address": "127.0.0.1:3"
            },
            "is_voting": false,
            "join_key": 1,
        }),
        "exclusions" | "exclusions/withdraw" => json!({ "prefixes": ["10.0.0.0/8"] }),
        "inventory" => json!({ "nodes": [{ "name": "a", "address": "192.0.2.1" }] }),
        "inventory/confirm-down" => json!({ "names": ["missing"] }),
        "keys/rotate" => json!({ "nodes": selection }),
        "nodes/{name}/rename" => json!({ "new_name": "other" }),
        "nodes/{name}/tags" => json!({ "add": ["tag:a"] }),
        "parts" => json!({ "name": "main", "destinations": ["tag:a"] }),
        "parts/{name}/destinations" => json!({ "destinations": ["tag:a"] }),
        "policy" => json!({ "text": "{}", "options": { "if_match": 99 } }),
        "policy/edit" => json!({ "base_id": 99, "base_crc32": 0, "splices": [] }),
        "policy/patch" => json!({ "base_sha256": "00", "splices": [] }),
        "policy/rollback" => json!({ "id": 99 }),
        "relays" => json!({ "name": "a", "address": "missing" }),
        "renumber" | "retired-ranges/release" => json!({ "range": "10.0.0.0/8" }),
        "settings" => json!({ "missing": 1 }),
        "tokens" => json!({ "scope": { "type": "replace", "name": "missing" } }),
        "trace" => json!({ "source": "missing", "destination": "missing", "service": "22" }),
        route => panic!("add a body for route={route}"),
    }
}

/// Lists the target and a body of each write route in the API's own document.
fn list_writes(client: &HttpClient) -> Vec<(String, Value)> {
    let (_, document) = client.send_for_json("GET /v1/openapi.json", "", "");
    let (_, status) = client.send_for_json("GET /v1/controllers", "", "");
    let peer_address = status["controllers"][0]["peer_address"].as_str().unwrap();
    let paths = document["paths"].as_object().unwrap().iter();
    let writes = paths.filter(|(_, methods)| methods.get("post").is_some()).map(|(template, _)| {
        let path = template.replace("{id}", "99").replace("{name}", "missing");
        let body = build_body(template).to_string().replace("PEER", peer_address);
        (format!("POST {path}"), body.parse().unwrap())
    });
    writes.collect()
}

const FIRST_ATTEMPT: &str = "Idempotency-Key: k\r\n";
const FINAL_ATTEMPT: &str = "Idempotency-Key: k\r\nCeview-Final-Attempt: true\r\n";

#[test]
fn every_write_route_commits_the_refusal_of_a_final_attempt_or_reports_an_unknown_outcome() {
    let cluster = Cluster::start(1);
    let [admin, mut viewer, mut unknown] = [(); 3].map(|()| HttpClient::new(&cluster));
    viewer.config.token =
        cluster.run_expecting_success("token create --operator v --read-only").trim().into();
    unknown.config.token = "wrong".into();
    let count_in_state = |text: &str| {
        cluster.run_expecting_success("controller backup backup");
        let backup = std::fs::read(cluster.get_path("backup")).unwrap();
        let state = ceview_controller::provision::SavedState::decode(&backup).unwrap();
        // The length that precedes a stored refusal tells it from an audit entry that quotes it.
        let encoded = ceview_model::encoding::Encoding::V2.encode(&text);
        state.mesh.encode().windows(encoded.len()).filter(|it| *it == encoded).count()
    };
    for (target, body) in list_writes(&admin) {
        let body = body.to_string();
        for client in [&viewer, &unknown] {
            assert_eq!(client.send(&target, FINAL_ATTEMPT, &body).0, 504, "{target}");
        }
        let (status, problem) = admin.send_for_json(&target, FIRST_ATTEMPT, &body);
        if target.starts_with("POST /v1/authority/") || target == "POST /v1/upgrade/finalize" {
            // None of these requests has anything left to do.
            assert_eq!(status, 200, "{target}: {problem}");
            continue;
        }
        assert!([400, 404, 409].contains(&status), "{target}: {problem}");
        let message = problem["message"].as_str().unwrap();
        let previous_count = count_in_state(message);
        let (final_status, _) = admin.send(&target, FINAL_ATTEMPT, &body);
        let is_committed = count_in_state(message) > previous_count;
        assert_eq!(final_status, if is_committed { status } else { 504 }, "{target}: {problem}");
        // A diagnosis passes nothing through the log.
        let is_diagnosis = target == "POST /v1/trace" || target.ends_with("/doctor");
        let is_logged = !is_diagnosis && !target.starts_with("POST /v1/controllers");
        assert_eq!(is_committed, is_logged, "{target}");
    }
}

#[test]
fn every_write_route_refuses_an_unknown_field() {
    let cluster = Cluster::start(1);
    cluster.run_expecting_success("controller status --wait");
    let (client, audit) = (HttpClient::new(&cluster), cluster.get_json("audit"));
    for (target, mut body) in list_writes(&client) {
        body["dry_run"] = true.into();
        let (status, problem) = client.send(&target, "", &body.to_string());
        assert_eq!(status, 400, "{target}: {problem}");
        // A controller of a later release may know the field. The refusal of a setting is committed.
        let expected = if target == "POST /v1/settings" { 400 } else { 504 };
        assert_eq!(client.send(&target, FINAL_ATTEMPT, &body.to_string()).0, expected, "{target}");
    }
    assert_eq!(cluster.get_json("audit"), audit);
}

#[test]
fn a_token_that_is_revoked_before_its_body_arrives_writes_on_no_route() {
    let cluster = Cluster::start(1);
    let (mut client, token) =
        (HttpClient::new(&cluster), cluster.get_json("token create --operator b"));
    client.config.token = token["token"].as_str().unwrap().into();
    let requests = Vec::from_iter(list_writes(&client).into_iter().map(|(target, body)| {
        let (mut stream, body) = (client.connect(), body.to_string());
        let head = client.format_head(&target, "Expect: 100-continue\r\n", body.len());
        stream.write_all(head.as_bytes()).unwrap();
        // The controller has accepted the token once it asks for the body.
        let mut response = [0; 25];
        stream.read_exact(&mut response).unwrap();
        assert_eq!(&response, b"HTTP/1.1 100 Continue\r\n\r\n", "{target}");
        (target, stream, body)
    }));
    cluster.run_expecting_success(&format!("token revoke {}", token["id"].as_str().unwrap()));
    for (target, mut stream, body) in requests {
        let mut response = String::new();
        stream.write_all(body.as_bytes()).unwrap();
        stream.read_to_string(&mut response).unwrap();
        assert!(response.starts_with("HTTP/1.1 401"), "{target}: {response}");
    }
}

#[test]
fn a_request_outside_the_scope_of_its_token_is_refused_before_it_is_prepared() {
    let cluster = Cluster::start(1);
    let mut client = HttpClient::new(&cluster);
    client.config.token =
        cluster.run_expecting_success("token create --operator k --scope keys").trim().into();
    let prefixes =
        ["policy", "nodes", "inventory", "renumber", "adoption"].map(|it| format!("POST /v1/{it}"));
    for (target, body) in list_writes(&client) {
        if prefixes.iter().any(|prefix| target.starts_with(prefix)) {
            assert_eq!(client.send(&target, "", &body.to_string()).0, 403, "{target}");
        }
    }
}

#[test]
fn an_overflowing_duration_is_refused_in_every_field() {
    let cluster = Cluster::start(1);
    let (client, duration) = (HttpClient::new(&cluster), format!("{}s1000ms", u64::MAX));
    for (path, body) in [
        ("keys/rotate", json!({ "nodes": "all", "deadline": duration })),
        ("renumber", json!({ "range": "10.20.0.0/16", "deadline": duration })),
        ("changes/1/deadline", json!({ "deadline": duration })),
        ("policy", json!({ "text": "{}", "options": { "deadline": duration } })),
        ("tokens", json!({ "scope": { "type": "enroll" }, "expires_in": duration })),
        ("settings", json!({ "grace": duration })),
        ("settings", json!({ "offline_deadline_by_tag": { "truck": duration } })),
    ] {
        let (status, problem) = client.send(&format!("POST /v1/{path}"), "", &body.to_string());
        assert_eq!(status, 400, "{body}");
        assert_contains(&problem, &["a million years"]);
    }
    cluster.refuse(&format!("key rotate --all --deadline {duration}"), 2, "a million years");
}

#[test]
fn a_write_whose_result_cannot_be_printed_does_not_exit_as_refused() {
    let cluster = Cluster::start_with_inventory();
    cluster.write_file("policy.hujson", "{}");
    for line in [
        "policy apply policy.hujson --wait saved",
        "settings set grace=20s",
        "token create",
        "node confirm-down scanner server",
        "controller rotate-ca",
    ] {
        let stdout = File::options().write(true).open("/dev/full").unwrap();
        let output = cluster.build_command(line).stdout(stdout).output().unwrap();
        assert_eq!(output.status.code(), Some(3), "line={line:?}");
        assert_contains(&String::from_utf8_lossy(&output.stderr), &["a write was saved"]);
    }
    // The leader announces the new authority in a later audit entry.
    cluster.get_json("controller status --wait");
    cluster.refuse("token create --operator b --write-config missing/b.toml", 1, "cannot write");
}

#[test]
fn a_backup_replaces_only_a_backup_and_each_download_is_audited() {
    let cluster = Cluster::start(1);
    UnixListener::bind(cluster.get_path("socket")).unwrap();
    symlink("missing", cluster.get_path("link")).unwrap();
    for name in ["socket", "link"] {
        cluster.refuse(&format!("controller backup {name}"), 1, "not a regular file");
        let file_type = cluster.get_path(name).symlink_metadata().unwrap().file_type();
        assert!(file_type.is_socket() || file_type.is_symlink(), "name={name}");
    }
    for _ in 0..2 {
        let mut response = HttpClient::new(&cluster).open("GET /v1/backup", FIRST_ATTEMPT, "");
        response.read_to_end(&mut Vec::new()).unwrap();
    }
    assert_eq!(cluster.run_expecting_success("audit").matches("download a backup").count(), 2);
}

#[test]
fn a_controller_without_a_majority_answers_no_long_poll_and_names_no_authority() {
    let cluster = Cluster::start(3);
    cluster.apply_grants(&[], "--wait complete");
    let client = HttpClient::new(&cluster);
    let targets = [
        "GET /v1/events?after=0&timeout_ms=1000",
        "GET /v1/changes/1/wait?until=complete",
        "GET /v1/authority",
    ];
    assert_eq!(targets.map(|target| client.send(target, "", "").0), [200; 3]);
    [1, 2].into_iter().for_each(|index| cluster.signal_controller(index, Signal::KILL));
    assert_eq!(client.send("GET /v1/events?after=0&timeout_ms=1&stale=true", "", "").0, 200);
    crate::cluster::wait_until("the majority is lost", || {
        client.send("GET /v1/overview", "", "").0 == 503
    });
    for (target, mut stream) in targets.map(|target| (target, client.open(target, "", ""))) {
        let mut response = String::new();
        stream.read_to_string(&mut response).unwrap();
        assert!(response.starts_with("HTTP/1.1 503"), "{target}: {response}");
    }
}

#[test]
fn an_address_map_and_a_lab_report_replace_no_other_file() {
    let cluster = Cluster::start_with_inventory();
    let write_map = "renumber 100.64.0.0/10 --dry-run --write-map";
    cluster.write_file("demo.toml", include_str!("../../../../scenarios/demo.toml"));
    for contents in ["token = \"secret\"", "{\n  \"grants\": []\n}"] {
        cluster.write_file("other", contents);
        cluster.refuse(&format!("{write_map} other"), 1, "is not an address map");
        cluster.refuse("lab run demo.toml --report other", 1, "is not a report");
        assert_eq!(std::fs::read_to_string(cluster.get_path("other")).unwrap(), contents);
    }
    for name in ["map.csv", "map.csv", "/dev/null"] {
        assert!(
            cluster
                .build_command(&format!("{write_map} {name}"))
                .output()
                .unwrap()
                .status
                .success()
        );
    }
}

#[test]
fn a_hyphen_is_refused_as_an_output_file() {
    let cluster = Cluster::start(1);
    for line in [
        "controller backup -",
        "token create --operator ada --write-config -",
        "node add phone --via tag:gateway --write-config -",
        "node config phone --write-config -",
        "renumber 10.9.0.0/16 --dry-run --write-map -",
    ] {
        cluster.refuse(line, 2, "cannot write to standard output");
        assert!(!cluster.get_path("-").exists(), "line={line}");
    }
}

#[test]
fn a_stale_backup_is_refused_with_the_alternative() {
    let cluster = Cluster::start(1);
    cluster.refuse("controller backup backup --stale", 2, "a stopped controller's data directory");
}
