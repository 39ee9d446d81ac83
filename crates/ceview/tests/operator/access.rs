//! Temporary access, with real connections.

use std::io::Read;
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, SystemTime};

use rustix::process::Signal;
use serde_json::json;

use crate::cluster::{Cluster, assert_contains, wait_until};
use crate::support::{Agent, allocate_address, exchange_echo, start_echo_server};

/// A vendor that forwards a local port to port 22 of a server. No rule relates the two.
struct Site {
    _agents: [Agent; 2],
    forward: SocketAddr,
    cluster: Cluster,
}

impl Site {
    fn start() -> Self {
        let (cluster, echo, forward) = (Cluster::start(1), start_echo_server(), allocate_address());
        let agents = [
            cluster.spawn_agent(
                "vendor",
                "--tag vendor",
                &format!("--forward tcp:{forward}=server:22"),
            ),
            cluster.spawn_agent("server", "--tag server", &format!("--expose tcp:22={echo}")),
        ];
        ["vendor", "server"].iter().for_each(|name| cluster.wait_for_node_state(name, "live"));
        Self { _agents: agents, forward, cluster }
    }

    fn connect(&self) -> std::io::Result<TcpStream> {
        let stream = TcpStream::connect(self.forward)?;
        exchange_echo(&stream).map(|()| stream)
    }
}

/// Waits until the idle `stream` is closed or reset.
#[track_caller]
fn wait_for_end(mut stream: &TcpStream) {
    stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    let result = stream.read(&mut [0]).map_err(|error| error.kind());
    assert!(matches!(result, Ok(0) | Err(std::io::ErrorKind::ConnectionReset)), "{result:?}");
}

#[test]
fn a_revocation_ends_the_connections_of_a_grant() {
    let site = Site::start();
    let cluster = &site.cluster;
    assert!(site.connect().is_err());
    let preview = cluster.get_json("access grant vendor tag:server 22 --for 4h --dry-run");
    assert_eq!(preview["flows"]["opened"][0]["services"], json!(["tcp:22"]));
    let id = cluster.get_json("access grant vendor tag:server 22 --for 4h -m T-17")["id"].clone();
    let stream = site.connect().unwrap();
    let listing = cluster.run_expecting_success("access list");
    assert_contains(&listing, &["active", "tag:server", "tcp:22", "(in 3h 59m)", "admin", "T-17"]);
    let explanation = cluster.run_expecting_success("policy explain vendor server 22");
    assert_contains(&explanation, &["allowed", &format!("access grant {id}")]);

    cluster.apply_grants(&[("tag:vendor", "tag:server", "tcp:22")], "--wait complete");
    cluster.write_file("policy.hujson", "{}");
    let removal = cluster.run("policy apply policy.hujson --wait complete");
    assert_contains(&removal.stderr, &[&format!("stay open until these access grants end: {id}")]);
    exchange_echo(&stream).unwrap();

    wait_until("the dry run counts the connection", || {
        cluster.get_json(&format!("access revoke {id} --dry-run"))["impact"]["open_count"] == 1
    });
    cluster.run_expecting_success(&format!("access revoke {id} --wait complete"));
    wait_for_end(&stream);
    assert!(site.connect().is_err());
    assert_eq!(cluster.get_json("access list"), json!([]));
    let grant = &cluster.get_json("access list --all")[0];
    assert_eq!(json!([grant["state"], grant["revoked_by"]]), json!(["revoked", "admin"]));
    cluster.refuse(&format!("access revoke {id}"), 1, "is already revoked");
    let note = format!("access grant {id} for this flow was revoked by admin at 2");
    assert_contains(&cluster.run("trace vendor server 22").stdout, &[&note]);
    assert_eq!(cluster.get_json("policy explain vendor server 23")["notes"], json!([]));
}

#[test]
fn the_nodes_end_a_grant_without_a_controller() {
    let site = Site::start();
    let (cluster, duration) = (&site.cluster, Duration::from_secs(8));
    // The first grant makes the peering, so that the second is not spent on that.
    let first_id = cluster.get_json("access grant vendor server 22 --for 1h")["id"].clone();
    let stream = site.connect().unwrap();
    let started_at = SystemTime::now();
    cluster.run_expecting_success("access grant tag:vendor server 22 --for 8s --wait saved");
    cluster.run_expecting_success(&format!("access revoke {first_id}"));
    cluster.signal_controller(0, Signal::STOP);
    wait_for_end(&stream);
    // A node can end a grant early by the age of its lease request when the controller granted it.
    assert!(started_at.elapsed().unwrap() > duration / 2);
    assert!(site.connect().is_err());
    cluster.signal_controller(0, Signal::CONT);
    wait_until("the grant has expired", || {
        cluster.get_json("access list --all")[1]["state"] == "expired"
    });
    let explanation = cluster.run_expecting_success("policy explain vendor server 22");
    assert_contains(&explanation, &["denied", "for this flow expired at 2"]);
}

#[test]
fn a_token_grants_and_revokes_only_within_its_part() {
    let cluster = Cluster::start_with_inventory();
    cluster.run_expecting_success("policy part create site --dst tag:server");
    for (name, scope) in [("site", "policy:site"), ("keys", "keys")] {
        cluster.run_expecting_success(&format!(
            "token create --operator {name} --scope {scope} --write-config {name}.toml"
        ));
    }
    let own = cluster.get_json("access grant scanner server 22 --for 1h --config site.toml");
    assert_eq!(own["actor"], "site");
    assert_eq!(cluster.get_json("access list")[0]["part"], "site");
    let other_id = &cluster.get_json("access grant server scanner 22 --for 1h")["id"];
    for (line, expected_message) in [
        ("grant server scanner 22 --for 1h --config site.toml", "is outside part site"),
        ("grant server scanner 22 --for 1h --config site.toml --part main", "lacks the scope"),
        ("grant scanner server 22 --for 1h --config keys.toml", "lacks the scope policy"),
        (&format!("revoke {other_id} --config site.toml"), "lacks the scope policy"),
    ] {
        cluster.refuse(&format!("access {line}"), 1, expected_message);
    }
    cluster.run_expecting_success(&format!("access revoke {} --config site.toml", own["id"]));
}

#[test]
fn bad_input_is_refused_with_its_cause() {
    let cluster = Cluster::start_with_inventory();
    for (arguments, expected_status, expected_message) in [
        ("scanner server 22", 2, "--for <DURATION>"),
        ("scanner server 22 --for 4", 2, "expected a duration"),
        ("scanner server 22 --for 0s", 1, "duration=0s must be between 1s and 90d"),
        ("scanner server 22 --for 91d", 1, "duration=91d must be between"),
        ("scanner server tcp:70000 --for 1h", 1, "invalid port \"70000\""),
        ("scanner server tcp:30-20 --for 1h", 1, "reversed port range"),
        ("scanner server ssh --for 1h", 1, "the service \"ssh\" is invalid"),
        ("scanner sever 22 --for 1h", 1, "no node is named \"sever\""),
        ("scanner 10.10.1.0/24 22 --for 1h", 1, "cannot select a range of addresses"),
        ("scanner 10.10.1.6 22 --for 1h", 1, "no node has the address 10.10.1.6"),
        ("group:vendors server 22 --for 1h", 1, "the source \"group:vendors\" is invalid"),
        ("a\"],\"x server 22 --for 1h", 1, "is invalid"),
        ("server 10.10.1.5 22 --for 1h", 1, "are both server"),
        ("scanner server 22 --for 1h --part site", 1, "there is no part site"),
    ] {
        cluster.refuse(&format!("access grant {arguments}"), expected_status, expected_message);
    }
    cluster.refuse("access revoke 7", 1, "there is no access grant 7");
    let output = cluster.run("access grant tag:vendr Server TCP:80,443 icmp --for 1h");
    assert_contains(&output.stderr, &["tag:vendr selects no enrolled node"]);
    let services = &cluster.get_json("access list")[0]["services"];
    assert_eq!(*services, json!(["icmp:*", "tcp:80", "tcp:443"]));
}
