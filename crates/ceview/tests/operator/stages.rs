//! Staged and unconfirmed rule changes, on real connections.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;

use crate::cluster::{Cluster, assert_contains, render_part, wait_until};
use crate::support::{allocate_address, exchange_echo, start_echo_server};

const SSH: (&str, &str, &str) = ("tag:scanner", "tag:server", "tcp:22");
const WEB: (&str, &str, &str) = ("tag:scanner", "tag:server", "tcp:443");

fn connect_echo(address: SocketAddr) -> TcpStream {
    let stream = TcpStream::connect(address).unwrap();
    exchange_echo(&stream).unwrap();
    stream
}

/// During a stage only the destination filters `stream`, so the client may get no reset.
fn assert_no_echo(mut stream: &TcpStream) {
    stream.set_read_timeout(Some(Duration::from_secs(1))).unwrap();
    assert!(stream.write_all(&[1]).and_then(|()| stream.read_exact(&mut [0])).is_err());
}

#[test]
fn a_staged_change_counts_connections_and_ends_only_those_of_advanced_destinations() {
    let cluster = Cluster::start(1);
    cluster.run_expecting_success("policy part create site --dst tag:server");
    for (name, scope) in [("site", "policy:site"), ("other", "policy:main renumber")] {
        cluster.run_expecting_success(&format!(
            "token create --operator {name} --scope {scope} --write-config {name}.toml"
        ));
    }
    cluster.apply_grants(&[SSH], "--part site --config site.toml");
    let (echo, [north_ssh, south_ssh, north_web]) =
        (start_echo_server(), [(); 3].map(|()| allocate_address()));
    let exposures = format!("--expose tcp:22={echo} --expose tcp:443={echo}");
    for name in ["north", "south"] {
        cluster.start_agent(name, &format!("--tag server --tag {name}"), &exposures);
    }
    let forwards = format!(
        "--forward tcp:{north_ssh}=north:22 --forward tcp:{south_ssh}=south:22 --forward tcp:{north_web}=north:443"
    );
    cluster.start_agent("scanner", "--tag scanner", &forwards);
    let [north, south] = [north_ssh, south_ssh].map(connect_echo);

    let staged = cluster.apply_grants(&[WEB], "--part site --config site.toml --staged");
    let id = &staged["id"];
    assert_eq!([&staged["state"], &staged["held_node_count"]], [&json!("enforced"), &json!(2)]);
    let repeated = cluster.apply_grants(&[WEB], "--part site --config site.toml --staged");
    assert_eq!([&repeated["id"], &repeated["is_unchanged"]], [id, &json!(true)]);
    [&north, &south].iter().for_each(|stream| exchange_echo(stream).unwrap());
    wait_until("both connections are counted", || {
        cluster
            .run_expecting_success(&format!("change show {id}"))
            .contains("Ends 2 open connections")
    });
    let advance = format!("change advance {id} --config site.toml");
    cluster.refuse(&format!("{advance} --tag north --max-ended 0"), 1, "limit of 0");
    cluster.refuse(
        &format!("{advance} --tag scanner"),
        1,
        "follows the version of its destination",
    );
    cluster.refuse(&format!("change advance {id} --all --config other.toml"), 1, "policy:site");
    cluster.refuse("policy apply site.hujson --part site --force", 1, "is staged");
    cluster.write_file("next.hujson", render_part("site", &[]));
    assert_contains(
        &cluster.run_expecting_success("policy diff next.hujson --part site"),
        &["tcp:443"],
    );

    let text = cluster.run_expecting_success(&format!("{advance} --tag north"));
    assert_contains(&text, &["staged", "1 of 2 destinations on the new rules"]);
    assert_no_echo(&north);
    exchange_echo(&south).unwrap();
    let web = connect_echo(north_web);
    for (line, expected) in [
        ("north 443", ["allowed", "north is on the new rules"]),
        ("south 443", ["denied", "south is on the old rules"]),
    ] {
        assert_contains(
            &cluster.run_expecting_success(&format!("policy explain scanner {line}")),
            &expected,
        );
    }
    let revert = format!("change revert {id} --node north");
    wait_until("the revert would end the new connection", || {
        cluster.get_json(&format!("{revert} --dry-run"))["impact"]["open_count"] == 1
    });
    cluster.run_expecting_success(&revert);
    assert_no_echo(&web);
    connect_echo(north_ssh);

    assert_eq!(cluster.get_json(&format!("{advance} --all --wait complete"))["state"], "complete");
    assert!(exchange_echo(&south).is_err());
    connect_echo(north_web);
}

#[test]
fn the_last_step_counts_the_connections_to_a_destination_that_has_missed_its_own() {
    for (old, new, step, last_step) in
        [(SSH, WEB, "advance", "advance --all"), (WEB, SSH, "revert", "abort")]
    {
        let cluster = Cluster::start(1);
        cluster.apply_grants(&[old], "");
        let (echo, forward) = (start_echo_server(), allocate_address());
        cluster.start_agent("north", "--tag server", &format!("--expose tcp:22={echo}"));
        cluster.start_agent("south", "--tag server", "");
        let options = format!("--forward tcp:{forward}=north:22");
        cluster.start_agent("scanner", "--tag scanner", &options);
        let id = cluster.apply_grants(&[new], "--staged")["id"].take();
        if new == SSH {
            cluster.run_expecting_success(&format!("change advance {id} --node north"));
        }
        let _stream = connect_echo(forward);
        cluster.signal_agent("north", Signal::STOP);
        cluster.run_expecting_success(&format!("change {step} {id} --node north --wait saved"));
        wait_until("the last step would end the connection", || {
            let outcome = cluster.get_json(&format!("change {last_step} {id} --dry-run"));
            outcome["impact"]["open_count"] == 1
        });
        cluster.signal_agent("north", Signal::CONT);
    }
}

#[test]
fn an_unconfirmed_change_is_undone_after_a_failover() {
    let cluster = Cluster::start(3);
    cluster.start_agent("server", "--tag server", "");
    let kept = cluster.apply_grants(&[SSH], "--revert-after 1h")["id"].take();
    assert_contains(&cluster.run_expecting_success("change list"), &["unconfirmed"]);
    let confirmed = cluster.get_json(&format!("change confirm {kept} --wait complete"));
    assert_eq!([&confirmed["state"], &confirmed["stage"]], [&json!("complete"), &json!(null)]);

    let leader_index = cluster.get_json("controller status --wait")["leader"].as_u64().unwrap() - 1;
    let id = cluster.apply_grants(&[WEB], "--revert-after 2s --wait saved")["id"].take();
    cluster.signal_controller(leader_index as usize, Signal::KILL);
    cluster.run_expecting_success(&format!("change wait {id} --until aborted"));
    assert_eq!(cluster.get_json("policy get")["id"], kept);
    cluster.refuse(&format!("change confirm {id}"), 1, "not confirmed in time");
    assert_contains(&cluster.run_expecting_success("audit"), &["was not confirmed in time"]);
    cluster.refuse("node tag server other --staged", 1, "cannot be staged");
}

/// Returns a cluster whose scanner and server are in the site `north`, which has offline start.
fn start_offline_site() -> Cluster {
    let cluster = Cluster::start(1);
    cluster.run_expecting_success("settings set offline_start_sites=north");
    for name in ["scanner", "server"] {
        cluster.start_agent(name, &format!("--tag {name} --site north"), "");
    }
    cluster
}

#[test]
fn the_abort_of_a_same_site_rule_waits_for_no_suspected_instance() {
    let cluster = start_offline_site();
    cluster.apply_grants(&[SSH], "");
    wait_until("the nodes are peers", || cluster.get_json("node show scanner")["peer_count"] == 1);
    cluster.write_file(
        "site.hujson",
        r#"{"grants": [{"src": ["tag:scanner"], "dst": ["tag:server"], "ip": ["tcp:22"]},
            {"src": ["tag:scanner"], "dst": ["tag:server"], "ip": ["tcp:443"], "same": "site"}]}"#,
    );
    let id = cluster.get_json("policy apply site.hujson --staged --force")["id"].take();
    let explanation = cluster.run_expecting_success("policy explain scanner server 443");
    assert_contains(&explanation, &["denied", "server is on the old rules"]);
    assert!(!explanation.contains("does not apply"), "{explanation}");

    cluster.run_expecting_success(&format!("change advance {id} --site north"));
    cluster.run_expecting_success(&format!("change abort {id} --wait-timeout 15s"));
    wait_until("the abort is provisional", || {
        cluster.run_expecting_success("change list --open").contains("aborting (provisional)")
    });
}

#[test]
fn a_revocation_that_only_a_suspected_instance_can_lack_is_provisional() {
    let cluster = start_offline_site();
    let id = cluster.get_json("access grant scanner server 22 --for 1h")["id"].take();
    wait_until("the nodes are peers", || cluster.get_json("node show scanner")["peer_count"] == 1);
    let end = cluster.get_json(&format!("access revoke {id}"))["id"].take();
    wait_until("the revocation is provisional", || {
        cluster.run_expecting_success(&format!("change show {end}")).contains("provisional")
    });
    let text = cluster.run_expecting_success(&format!("change show {end}"));
    assert!(!text.contains("in 1d"), "{text}");
}

#[test]
fn the_dry_run_of_a_grants_end_names_the_offline_destination_of_a_staged_flow() {
    let cluster = Cluster::start(1);
    for name in ["scanner", "server"] {
        cluster.start_agent(name, &format!("--tag {name}"), "");
    }
    let id = cluster.get_json("access grant tag:scanner tag:server 22 --for 1h")["id"].take();
    wait_until("the nodes are peers", || cluster.get_json("node show server")["peer_count"] == 1);
    cluster.apply_grants(&[SSH], "--staged");
    cluster.kill_agent("server");
    let text = cluster.run_expecting_success(&format!("access revoke {id} --dry-run"));
    assert_contains(&text, &["Completion would wait for"]);
}

#[test]
fn a_dry_run_names_the_replaced_instance_of_a_live_node() {
    let cluster = Cluster::start(1);
    cluster.apply_grants(&[SSH], "");
    cluster.start_agent("scanner", "--tag scanner", "");
    let mut server = cluster.spawn_agent("server", "--tag server", "");
    server.wait_for_status(|it| {
        it["stop_reason"].is_null()
            && it["peers"][0].is_object()
            && it["persisted_generation"] == it["generation"]
    });
    server.kill();
    cluster.kill_agent("scanner");
    cluster.wait_for_node_state("server", "offline");
    // A copy of the directory is another instance.
    let original = server.data_directory.with_extension("original");
    std::fs::rename(&server.data_directory, &original).unwrap();
    let mut copy = std::process::Command::new("cp");
    assert!(copy.arg("-a").arg(original).arg(&server.data_directory).status().unwrap().success());
    server.restart();
    cluster.wait_for_node_state("server", "live");
    cluster.write_file("next.hujson", crate::cluster::render_policy(&[WEB]));
    let text = cluster.run_expecting_success("policy apply next.hujson --dry-run");
    assert_contains(&text, &["Completion would wait for"]);
}

/// Stages `grants` in place of `SSH`, takes both ends offline, and checks the warning of `last_step`.
fn assert_queue_warning(
    grants: &[(&str, &str, &str)],
    is_server_advanced: bool,
    last_step: &str,
    holds_queue: bool,
) {
    let cluster = Cluster::start(1);
    cluster.apply_grants(&[SSH], "");
    for name in ["scanner", "server"] {
        cluster.start_agent(name, &format!("--tag {name}"), "");
    }
    let id = cluster.apply_grants(grants, "--staged")["id"].take();
    if is_server_advanced {
        cluster.run_expecting_success(&format!("change advance {id} --node server"));
    }
    cluster.signal_agent("server", Signal::STOP);
    ["scanner", "server"].iter().for_each(|name| cluster.kill_agent(name));

    let line = format!("change {last_step} {id}");
    assert_eq!(cluster.get_json(&format!("{line} --dry-run"))["holds_queue"], holds_queue);
    let output = cluster.run(&format!("{line} --wait saved"));
    assert_eq!(output.status, 0, "{output:?}");
    assert_eq!(output.stderr.contains("this change holds the queue"), holds_queue, "{output:?}");
    let next = cluster.apply_grants(&[("tag:a", "tag:b", "tcp:1")], "--wait saved");
    assert_eq!(next["state"] == "queued", holds_queue, "{next}");
}

#[test]
fn the_last_step_of_a_removal_between_offline_nodes_warns_of_the_queue() {
    assert_queue_warning(&[WEB], false, "advance --all", true);
}

#[test]
fn the_last_step_of_a_removal_that_its_destination_has_does_not_warn_of_the_queue() {
    assert_queue_warning(&[WEB], true, "advance --all", false);
}

#[test]
fn the_abort_of_an_addition_that_offline_nodes_have_warns_of_the_queue() {
    assert_queue_warning(&[SSH, WEB], true, "abort", true);
}

#[test]
#[should_panic(expected = "the abort counts a refused attempt")]
fn an_abort_counts_no_attempt_to_an_offline_destination_that_was_never_advanced() {
    let cluster = Cluster::start(1);
    cluster.apply_grants(&[WEB], "");
    cluster.start_agent("server", "--tag server", "");
    let forward = allocate_address();
    cluster.start_agent("scanner", "--tag scanner", &format!("--forward tcp:{forward}=server:22"));
    cluster.kill_agent("server");
    let id = cluster.apply_grants(&[SSH, WEB], "--staged")["id"].take();
    let mut attempts = Vec::new();
    for _ in 0..50 {
        attempts.push(TcpStream::connect(forward).unwrap());
        let impact = cluster.get_json(&format!("change abort {id} --dry-run"))["impact"].take();
        assert_eq!(impact["group_count"], 0, "the abort counts a refused attempt");
        std::thread::sleep(Duration::from_millis(200));
    }
}
