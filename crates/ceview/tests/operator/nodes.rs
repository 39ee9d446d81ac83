use std::io::{BufRead, BufReader, read_to_string};
use std::process::Stdio;

use serde_json::{Value, json};

use crate::cluster::{Cluster, assert_contains, run_command};

fn list_names(cluster: &Cluster, filter: &str) -> Value {
    let nodes = cluster.get_json(&format!("node list {filter}"));
    nodes.as_array().unwrap().iter().map(|node| node["name"].clone()).collect()
}

#[test]
fn imported_nodes_enroll_with_their_addresses_and_tags() {
    let cluster = Cluster::start_with_inventory();
    cluster.start_agent("scanner", "--tag scanner", "");
    cluster.start_agent("laptop", "--user ada@example.com", "");
    let node = cluster.get_json("node show 10.10.2.7");
    assert_eq!([&node["name"], &node["tags"]], [&json!("scanner"), &json!(["tag:scanner"])]);
    assert_eq!(node["public_keys"].as_array().unwrap().len(), 1);
    assert_eq!(list_names(&cluster, ""), json!(["laptop", "scanner", "server"]));
    assert_eq!(list_names(&cluster, "--state reserved"), json!(["server"]));
    assert_eq!(list_names(&cluster, "--tag scanner"), json!(["scanner"]));
    assert_eq!(list_names(&cluster, "--search ADA@"), json!(["laptop"]));
    let version = env!("CARGO_PKG_VERSION");
    let (minor_version, _) = version.rsplit_once('.').unwrap();
    for requirement in [version, minor_version, ">0.4,<99", &format!("v{version}")] {
        let names = list_names(&cluster, &format!("--version {requirement}"));
        assert_eq!(names, json!(["laptop", "scanner"]), "requirement={requirement}");
    }
    for requirement in ["0.4.0", "0.1.0", "<0.5"] {
        assert_eq!(list_names(&cluster, &format!("--version {requirement}")), json!([]));
    }
    cluster.refuse("node list --version old", 1, "invalid version=\"old\"");
    assert_contains(&cluster.run_expecting_success("overview"), &["2 live, 1 reserved"]);

    let export = cluster.run_expecting_success("inventory export");
    assert_contains(&export, &[",,ada@example.com,x", "server,10.10.1.5,tag:server,,x"]);
    cluster.write_file("export.csv", &export);
    cluster.run_expecting_success("inventory import export.csv");
    assert_eq!(cluster.run_expecting_success("inventory export"), export);
}

#[test]
fn a_node_is_listed_as_lagging_then_replaced_revoked_and_removed() {
    let cluster = Cluster::start_with_nodes();
    let old_node = cluster.get_json("node show scanner");
    cluster.kill_agent("scanner");
    cluster.apply_grants(&[("tag:scanner", "tag:server", "tcp:80")], "");
    assert_eq!(list_names(&cluster, "--lag --state offline"), json!(["scanner"]));
    assert_eq!(list_names(&cluster, "--lag 100"), json!([]));

    cluster.start_agent("scanner", "--replace scanner", "");
    let node = cluster.get_json("node show scanner");
    assert_eq!(node["addresses"], old_node["addresses"]);
    assert_ne!(node["public_keys"], old_node["public_keys"]);

    assert_eq!(cluster.get_json("node revoke scanner --dry-run")["kind"], "revocation");
    assert_eq!(cluster.get_json("node show scanner")["state"], "live");
    assert_eq!(cluster.get_json("node revoke scanner --wait complete")["state"], "complete");
    assert_eq!(list_names(&cluster, "--state revoked"), json!(["scanner"]));
    assert!(!cluster.run_expecting_success("inventory export").contains("scanner"));
    cluster.run_expecting_success("node remove scanner");
    assert_eq!(list_names(&cluster, ""), json!(["server"]));
}

#[test]
fn concurrent_edits_of_tags_and_settings_are_all_kept() {
    let cluster = Cluster::start_with_inventory();
    std::thread::scope(|scope| {
        for index in 0..8 {
            for line in [
                format!("node tag server --add t{index}"),
                format!("settings set offline_deadline_by_tag.t{index}=2h"),
            ] {
                let command = cluster.build_command(&line);
                scope.spawn(|| assert_eq!(run_command(command).status, 0));
            }
        }
    });
    assert_eq!(cluster.get_json("node show server")["tags"].as_array().unwrap().len(), 9);
    assert_eq!(
        cluster.get_json("settings get offline_deadline_by_tag").as_object().unwrap().len(),
        8
    );
}

#[test]
fn every_setting_can_be_set_read_and_audited() {
    let cluster = Cluster::start(1);
    let assignments = "drain=3s grace=11s key_lifetime=90d offline_deadline=2h offline_start_tags=tag:a,tag:b \
        overlap=false peering_idle_timeout=7h prepeer_large_group_size=9 prepeer_small_group_size=8 \
        offline_start_sites=north,south proxy_tags=tag:c replica_timeout=12s step_timeout=4s";
    cluster.run_expecting_success(&format!(
        "settings set {assignments} offline_deadline_by_tag.tag:a=3h"
    ));
    for (name, value) in assignments.split_whitespace().filter_map(|it| it.split_once('=')) {
        assert_eq!(
            cluster.run_expecting_success(&format!("settings get {name}")).trim(),
            value,
            "name={name}"
        );
    }
    assert_eq!(cluster.get_json("settings get").as_object().unwrap().len(), 14);
    cluster.run_expecting_success("settings set key-lifetime=none offline_deadline_by_tag.a=none");
    assert_eq!(
        cluster.get_json("audit --limit 1")[0]["message"],
        "set offline_deadline_by_tag=[] key_lifetime=none"
    );
    assert_contains(&cluster.run_expecting_success("events --limit 1"), &["audit", "admin: set"]);
}

#[test]
fn none_clears_every_offline_deadline_by_tag() {
    let (cluster, name) = (Cluster::start(1), "offline_deadline_by_tag");
    cluster.run_expecting_success(&format!("settings set {name}.a=3h {name}.b=4h"));
    cluster.run_expecting_success(&format!("settings set {name}=none"));
    cluster.refuse(&format!("settings set {name}=none {name}.a=3h"), 2, "two commands");
    assert_eq!(cluster.get_json(&format!("settings get {name}")), json!({}));
}

#[test]
fn revoke_takes_many_nodes_and_names_their_tokens() {
    let cluster = Cluster::start(1);
    cluster.start_agent("first", "--tag a --reusable", "");
    cluster.start_agent("second", "--tag a", "");
    cluster.refuse("node revoke first secnod", 1, "secnod");
    let get_token_id = |name| {
        cluster.get_json(&format!("node show {name}"))["token_id"].as_str().unwrap().to_owned()
    };
    let [reusable_id, used_id] = ["first", "second"].map(get_token_id);
    let output = cluster.run("node revoke first second --wait complete --json");
    assert_contains(
        &output.stderr,
        &[&format!("token revoke {reusable_id}"), &format!("{used_id}, which is no longer")],
    );
    let changes: Value = serde_json::from_str(&output.stdout).unwrap();
    assert_eq!([&changes[0]["state"], &changes[1]["state"]], ["complete"; 2]);
    assert_eq!(list_names(&cluster, "--state revoked"), json!(["first", "second"]));
}

#[test]
fn a_node_is_found_by_its_new_name_and_its_former_address() {
    let cluster = Cluster::start_with_nodes();
    cluster.run_expecting_success("node rename scanner Dock-7 --wait complete");
    assert_eq!(list_names(&cluster, "--state live"), json!(["dock-7", "server"]));
    cluster.run_expecting_success("settings set drain=1s");
    cluster.run_expecting_success("renumber 100.64.0.0/10 --wait complete");
    assert_eq!(cluster.get_json("node show 10.10.2.7")["name"], "dock-7");
    assert_eq!(list_names(&cluster, "--search 10.10.2.7"), json!(["dock-7"]));

    cluster.write_file(
        "tested.hujson",
        r#"{"grants": [], "tests": [{"src": "dock-7", "deny": ["server:22"]}]}"#,
    );
    cluster.run_expecting_success("policy apply tested.hujson");
    cluster.refuse("node rename dock-7 dock-8", 1, "the policy would fail");
}

#[test]
fn confirm_down_keeps_its_message_in_the_audit_log() {
    let cluster = Cluster::start_with_inventory();
    cluster.run_expecting_success("node confirm-down scanner --message TICKET-1");
    cluster.run_expecting_success("node confirm-down --state reserved --message TICKET-2");
    let audit = cluster.run_expecting_success("audit");
    assert_eq!(["TICKET-1", "TICKET-2"].map(|it| audit.matches(it).count()), [1, 2], "{audit}");
}

#[test]
fn confirm_down_confirms_no_node_if_one_returns_during_its_wait() {
    let cluster = Cluster::start_with_inventory();
    let rows = String::from_iter((1..=8).map(|index| format!("gate-{index},gate\n")));
    cluster.write_file("gates.csv", format!("name,tags\n{rows}"));
    cluster.run_expecting_success("inventory import gates.csv");
    cluster.start_agent("server", "--tag server", "");
    let names = String::from_iter((1..=8).map(|index| format!(" gate-{index}")));
    let mut command =
        cluster.build_command(&format!("node confirm-down --timeout 10s server{names}"));
    let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let (mut stderr, mut first_line) =
        (BufReader::new(child.stderr.take().unwrap()), String::new());
    stderr.read_line(&mut first_line).unwrap();
    assert_contains(&first_line, &["is live"]);
    cluster.start_agent("gate-1", "--tag gate", "");
    cluster.run_expecting_success("node revoke server");

    assert_contains(&read_to_string(stderr).unwrap(), &["is live, so it cannot be down"]);
    let output = child.wait_with_output().unwrap();
    assert_eq!((output.status.code(), output.stdout.len()), (Some(1), 0));
    assert!(!cluster.run_expecting_success("audit").contains("is down"));
}

#[test]
fn an_import_without_the_user_column_keeps_the_users() {
    let cluster = Cluster::start(1);
    for text in ["name,tags,user\na,,ada@example.com\n", "name,tags\na,\nb,dock\n"] {
        cluster.write_file("inventory.csv", text);
        cluster.run_expecting_success("inventory import inventory.csv");
    }
    assert_eq!(cluster.get_json("node show a")["user"], "ada@example.com");
    cluster.write_file("inventory.csv", "name,tags,user\na,,\n");
    cluster.refuse("inventory import inventory.csv", 1, "another user");
}

#[test]
fn an_abort_keeps_its_message_in_the_audit_log() {
    let cluster = Cluster::start_with_inventory();
    let id = &cluster.get_json("renumber 10.20.0.0/16 --manual-retire")["id"];
    cluster.run_expecting_success(&format!("change abort {id} --message TICKET-3"));
    assert_contains(&cluster.run_expecting_success("audit"), &["TICKET-3"]);
}
