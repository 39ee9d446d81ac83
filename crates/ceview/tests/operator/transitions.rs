use std::net::TcpStream;

use serde_json::json;

use crate::cluster::{Cluster, assert_contains, wait_until};
use crate::support::{allocate_address, exchange_echo, start_echo_server};

const LITERAL_POLICY: &str = r#"// The docks' scanners.
{
  "hosts": {"depot": "10.10.1.5"}, // moves with the server
  "grants": [{"src": ["10.10.2.0/24"], "dst": ["depot"], "ip": ["tcp:443"]}],
}
"#;

#[test]
fn literals_follow_a_renumber_with_comments_kept() {
    let cluster = Cluster::start_with_nodes();
    cluster.write_file("old.hujson", LITERAL_POLICY);
    cluster.run_expecting_success("policy apply old.hujson");
    let preview =
        cluster.run_expecting_success("renumber 100.64.0.0/10 --dry-run --write-map planned.csv");
    assert_contains(
        &preview,
        &["Moves 2 nodes", "100.64.2.7", "\"depot\": \"100.64.1.5\"", "No offline node"],
    );
    assert_eq!(cluster.run_expecting_success("policy get"), LITERAL_POLICY);

    let change = cluster.get_json("renumber 100.64.0.0/10 --map planned.csv --wait complete");
    assert_eq!([&change["kind"], &change["state"]], ["renumber", "complete"]);
    assert_eq!(change.get("deadline_unix_ms"), Some(&serde_json::Value::Null));
    let translated = LITERAL_POLICY.replace("10.10.", "100.64.");
    assert_eq!(cluster.run_expecting_success("policy get"), translated);
    assert_eq!(cluster.get_json("node show server")["addresses"], json!(["100.64.1.5"]));
    let planned = std::fs::read_to_string(cluster.get_path("planned.csv")).unwrap();
    assert_eq!(cluster.run_expecting_success("change address-map 3"), planned);

    cluster.refuse("policy apply old.hujson", 1, &translated);
    cluster.apply_grants(&[], "");
    cluster.run_expecting_success("policy rollback 2");
    assert_eq!(cluster.run_expecting_success("policy get"), translated);
    cluster.run_expecting_success("renumber --node server=100.64.9.9 --wait complete");
    assert_contains(
        &cluster.run_expecting_success("policy get"),
        &["\"depot\": \"100.64.9.9\"}, // moves"],
    );
}

#[test]
fn a_manual_retire_reports_users_of_old_addresses_and_waits_for_approval() {
    let cluster = Cluster::start_with_inventory();
    let (service, forward) = (start_echo_server(), allocate_address());
    cluster.start_agent("server", "--tag server", &format!("--expose tcp:443={service}"));
    cluster.start_agent(
        "scanner",
        "--tag scanner",
        &format!("--forward tcp:{forward}=10.10.1.5:443"),
    );
    cluster.apply_grants(&[("tag:scanner", "tag:server", "tcp:443")], "");
    cluster.run_expecting_success("renumber 100.64.0.0/10 --manual-retire");
    wait_until("approval is awaited", || {
        cluster.get_json("change show 2")["hold"]["kind"] == "retire_approval"
    });
    assert_contains(
        &cluster.run_expecting_success("change show 2"),
        &["ceview change approve-retire 2"],
    );
    cluster.refuse("renumber 172.16.0.0/16", 1, "change 2 is still renumbering");
    wait_until("every node has reported", || {
        cluster.get_json("change old-addresses 2") == json!([])
    });

    exchange_echo(&TcpStream::connect(forward).unwrap()).unwrap();
    wait_until("the use is reported", || cluster.get_json("change old-addresses 2") != json!([]));
    assert_contains(
        &cluster.run_expecting_success("change old-addresses 2"),
        &["scanner  server       10.10.1.5    tcp:443"],
    );
    assert_eq!(
        cluster.get_json("node show server")["addresses"],
        json!(["100.64.1.5", "10.10.1.5"])
    );
    assert_contains(
        &cluster.run_expecting_success("change approve-retire 2 --dry-run"),
        &["scanner  server"],
    );
    cluster.refuse("change approve-retire 2 --max-ended 0", 1, "scanner to server tcp:443");
    assert!(!cluster.run_on_terminal("change approve-retire 2", "n\n"));
    assert_eq!(cluster.get_json("change show 2")["hold"]["kind"], "retire_approval");
    let output = cluster.run("change approve-retire 2 --wait complete");
    assert_eq!(output.status, 0, "{output:?}");
    assert_contains(&output.stderr, &["which will fail (1): scanner to server tcp:443"]);
    assert_eq!(cluster.get_json("node show server")["addresses"], json!(["100.64.1.5"]));

    assert!(exchange_echo(&TcpStream::connect(forward).unwrap()).is_err());
    wait_until("the attempt is reported", || cluster.get_json("range list")[0]["node_count"] == 1);
    assert_contains(&cluster.run_expecting_success("range list"), &["scanner  10.10.1.5"]);
    assert_contains(
        &cluster.run_expecting_success("overview"),
        &["10.10.0.0/16 by change 2, dialed by 1 node"],
    );
    cluster.refuse("range release 10.10.1.0/24", 1, "the retired ranges are 10.10.0.0/16");
    cluster.run_expecting_success("range release 10.10.0.0/16 --dry-run");
    cluster.run_expecting_success("range release 10.10.0.0/16");
    assert_eq!(cluster.get_json("range list"), json!([]));
}

#[test]
fn each_stage_is_previewed_and_can_be_reverted() {
    let cluster = Cluster::start_with_nodes();
    assert_contains(
        &cluster.run_expecting_success("renumber 100.64.0.0/10 --staged"),
        &["change 2 staged"],
    );
    let detail = cluster.run_expecting_success("change show 2");
    assert!(!detail.contains("enforced") && !detail.contains("deadline"), "{detail}");
    let (old, new) = ("10.10.1.5", "100.64.1.5");
    for (command, from, to, held_count) in [("advance", old, new, 1), ("revert", new, old, 2)] {
        let line = format!("change {command} 2 --tag server");
        let preview = cluster.get_json(&format!("{line} --dry-run"));
        assert_eq!(
            preview["address_map"]["moves"],
            json!([{"name": "server", "old": from, "new": to}])
        );
        assert_eq!(preview["audience_count"], 1);
        assert_eq!(cluster.get_json(&line)["held_node_count"], held_count);
        assert_eq!(cluster.get_json("node show server")["addresses"], json!([to, from]));
    }
    cluster.run_expecting_success("change advance 2 --all");
    assert!(cluster.run_on_terminal("change approve-retire 2 --wait complete", "y\n"));
    cluster.refuse("change revert 2 --all", 1, "change 2");
}

#[test]
fn an_advance_that_times_out_prints_the_change() {
    let cluster = Cluster::start_with_nodes();
    cluster.run_expecting_success("renumber 100.64.0.0/10 --staged");
    let output = cluster.run("change advance 2 --all --wait-timeout 0s --json");
    assert_eq!(output.status, 3, "{output:?}");
    assert_contains(&output.stdout, &["renumber"]);
}

#[test]
fn a_wait_without_a_remedy_has_a_next_command_and_a_search_names_the_former_address() {
    let cluster = Cluster::start_with_nodes();
    cluster.run_expecting_success("settings set drain=1h");
    cluster.run_expecting_success("renumber 100.64.0.0/10");
    crate::cluster::wait_until("the old addresses drain", || {
        cluster.get_json("change show 2")["hold"]["kind"] == "drain"
    });
    assert_contains(&cluster.run_expecting_success("change show 2"), &["ceview change wait 2"]);
    let search = || cluster.run_expecting_success("node list --search 10.10.1.5");
    assert!(!search().contains("was"));

    cluster.run_expecting_success("settings set drain=0s");
    cluster.run_expecting_success("change wait 2");
    assert_eq!(cluster.get_json("change show 2")["remedies"], json!([]));
    assert_contains(&search(), &["100.64.1.5 (was 10.10.1.5)"]);
    assert_eq!(cluster.get_json("node show SERVER.ceview.internal.")["name"], "server");
    cluster.refuse("node show server.example.com", 1, "server.example.com");
}

#[test]
fn an_abort_returns_to_the_old_range() {
    let cluster = Cluster::start_with_nodes();
    cluster.run_expecting_success("renumber 100.64.0.0/10 --manual-retire");
    assert_eq!(cluster.get_json("change abort 2")["state"], "aborted");
    assert_eq!(cluster.get_json("node show server")["addresses"], json!(["10.10.1.5"]));
    assert_eq!(cluster.get_json("change list --open"), json!([]));
}

#[test]
fn a_rotation_names_the_offline_peer_that_it_waits_for() {
    let cluster = Cluster::start_with_nodes();
    let get_keys = |name| cluster.get_json(&format!("node show {name}"))["public_keys"].clone();
    let (server_keys, scanner_keys) = (get_keys("server"), get_keys("scanner"));
    assert_eq!(
        cluster.get_json("key rotate --tag scanner --wait complete")["kind"],
        "key_rotation"
    );
    assert_eq!(get_keys("server"), server_keys);
    assert_ne!(get_keys("scanner")[0], scanner_keys[0]);

    cluster.kill_agent("scanner");
    let preview = cluster.get_json("key rotate --node server --dry-run");
    assert_eq!(preview["stragglers"]["nodes"][0]["name"], "scanner");
    assert_eq!(cluster.get_json("key rotate --node server")["state"], "enforced");
    assert_eq!(get_keys("server")[1], server_keys[0]);
    assert_eq!(cluster.get_json("node show scanner")["awaited_by"], json!([3]));
    assert_eq!(cluster.get_json("change show 3")["stragglers"]["count_by_tag"]["tag:scanner"], 1);

    let exposed_keys = get_keys("server");
    cluster.run_expecting_success("key rotate --all --deadline 1h --wait saved");
    assert_eq!(cluster.get_json("change show 4")["hold"]["change"], 3);
    cluster.run_expecting_success("node confirm-down scanner");
    cluster.run_expecting_success("change wait 4");
    assert!(!exposed_keys.as_array().unwrap().contains(&get_keys("server")[0]));
}

#[test]
fn a_complete_rotation_names_the_old_keys_that_still_give_access() {
    let cluster = Cluster::start_with_nodes();
    cluster.run_expecting_success("settings set grace=0s");
    cluster.kill_agent("scanner");
    let output = cluster.run("key rotate --all --deadline 0s --wait complete");
    assert_eq!(output.status, 0, "{output:?}");
    assert_contains(&output.stderr, &["old key of 2 nodes", "scanner, which lacks the change"]);
    assert_eq!(cluster.get_json("change show 2")["old_keys"].as_array().unwrap().len(), 2);
    assert_contains(
        &cluster.run_expecting_success("key rotate --node scanner"),
        &["(1 node affected)"],
    );

    cluster.run_expecting_success("node confirm-down scanner");
    let old_keys = cluster.get_json("change show 2")["old_keys"].clone();
    assert_eq!(old_keys, json!([{"node": "scanner", "peer": null}]));
    cluster.run_expecting_success("node revoke scanner");
    assert_eq!(cluster.get_json("change show 2")["old_key_count"], 0);
}

#[test]
fn a_revocation_names_the_offline_peer_that_still_accepts_the_node() {
    for names in ["scanner", "scanner server"] {
        let cluster = Cluster::start_with_nodes();
        cluster.kill_agent("server");
        let preview = cluster.get_json("node revoke scanner --dry-run");
        assert_eq!(preview["open_flows"][0]["destination"], "server");
        let output = cluster.run(&format!("node revoke {names}"));
        assert_eq!(output.status, 0, "{output:?}");
        assert_contains(&output.stderr, &["Can still flow", "scanner  server"]);

        cluster.run_expecting_success("node confirm-down server");
        cluster.run_expecting_success("change wait 2");
        assert_eq!(cluster.get_json("change show 2")["open_flow_count"], 0);
    }
}

#[test]
fn a_deadline_that_would_cut_off_the_fleet_waits_for_approval() {
    let cluster = Cluster::start(1);
    let count_nodes = |state: &str| cluster.get_json("overview")["node_counts"][state].clone();
    cluster.run_expecting_success("settings set grace=0s");
    let agent = cluster.spawn_agent("truck", "--reusable", "--nodes 101");
    wait_until("every node is live", || count_nodes("live") == 101);
    drop(agent);
    cluster.run_expecting_success("key rotate --all --deadline 1ms --wait saved");
    wait_until("approval is awaited", || {
        cluster.get_json("change show 1")["hold"]["kind"] == "cut_off_approval"
    });
    assert_contains(
        &cluster.run_expecting_success("change show 1"),
        &["... and 81 more", "ceview change approve-cut-off 1"],
    );
    assert_eq!(count_nodes("cut_off"), 0);
    assert_eq!(cluster.get_json("change approve-cut-off 1 --wait complete")["state"], "complete");
    assert_eq!(count_nodes("cut_off"), 101);
}

#[test]
fn an_address_that_still_drains_cannot_be_pinned_to_another_node() {
    let cluster = Cluster::start_with_nodes();
    cluster.write_file("row.csv", "name,address,tags\nprinter,10.10.1.5,tag:printer\n");
    let assert_import_refused =
        || cluster.refuse("inventory import row.csv", 1, "10.10.1.5 of printer belongs to server");
    assert_import_refused();
    cluster.refuse("renumber --node scanner=10.10.1.5", 1, "both scanner and server");

    cluster.run_expecting_success("renumber --node server=10.10.9.9 --manual-retire");
    assert_eq!(
        cluster.get_json("node show server")["addresses"],
        json!(["10.10.9.9", "10.10.1.5"])
    );
    assert_import_refused();
    cluster.refuse("renumber --node scanner=10.10.1.5", 1, "change 2 is still renumbering");

    cluster.run_expecting_success("change approve-retire 2 --wait complete");
    cluster.run_expecting_success("renumber --node scanner=10.10.1.5 --wait complete");
    assert_eq!(cluster.get_json("node show scanner")["addresses"], json!(["10.10.1.5"]));
}

#[test]
fn a_suspended_deadline_is_shown_and_the_approval_names_whom_it_cuts_off() {
    let cluster = Cluster::start_with_nodes();
    cluster.kill_agent("scanner");
    cluster.run_expecting_success("renumber 100.64.0.0/10 --manual-retire --deadline 1s");
    assert_contains(&cluster.run_expecting_success("change show 2"), &["is suspended"]);
    for option in ["--dry-run", "--wait saved"] {
        let stderr = cluster.run(&format!("change approve-retire 2 {option}")).stderr;
        assert_contains(&stderr, &["cut off offline nodes in 10s: scanner"]);
    }
}

#[test]
fn an_address_map_keeps_its_names_after_later_moves() {
    let cluster = Cluster::start_with_inventory();
    cluster.run_expecting_success("renumber 10.20.0.0/16 --wait complete");
    let expected = cluster.run_expecting_success("change address-map 1");
    for assignment in ["server=10.20.0.9", "scanner=10.20.1.5"] {
        cluster.run_expecting_success(&format!("renumber --node {assignment} --wait complete"));
        assert_eq!(cluster.run_expecting_success("change address-map 1"), expected);
    }
}

#[test]
fn an_address_map_gives_no_other_node_the_row_of_a_removed_one() {
    for line in ["inventory import later.csv", "renumber --node scanner=10.20.1.5 --wait complete"]
    {
        let cluster = Cluster::start_with_inventory();
        cluster.run_expecting_success("renumber 10.20.0.0/16 --wait complete");
        cluster.run_expecting_success("node remove server");
        let expected = cluster.run_expecting_success("change address-map 1");
        cluster.write_file("later.csv", "name,address,tags\nlater,10.20.1.5,\n");
        cluster.run_expecting_success(line);
        assert_eq!(cluster.run_expecting_success("change address-map 1"), expected, "line={line}");
    }
}

#[test]
fn an_export_in_a_staged_renumber_has_the_addresses_that_the_policy_matches() {
    let cluster = Cluster::start_with_nodes();
    cluster.run_expecting_success("renumber 10.20.0.0/16 --staged");
    let export = cluster.run_expecting_success("inventory export");
    assert_contains(&export, &["server,10.20.1.5,"]);
    cluster.write_file("export.csv", export);
    cluster.run_expecting_success("inventory import export.csv");
}
