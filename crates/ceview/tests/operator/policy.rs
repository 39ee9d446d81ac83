use rustix::process::Signal;
use serde_json::json;

use crate::cluster::{
    Cluster, assert_contains, build_command, render_policy, run_command, wait_until,
};

const TESTED_POLICY: &str = r#"{
  "grants": [{"src": ["tag:scanner"], "dst": ["tag:server"], "ip": ["tcp:443"]}],
  "tests": [{"src": "scanner", "accept": ["server:443"], "deny": ["server:22"]}],
}"#;

#[test]
fn apply_get_history_diff_and_rollback_agree() {
    let cluster = Cluster::start_with_nodes();
    let first_text = cluster.run_expecting_success("policy get");
    assert_eq!(first_text, render_policy(&[("tag:scanner", "tag:server", "tcp:443")]));
    let change =
        cluster.apply_grants(&[("tag:scanner", "tag:server", "udp:53")], "--wait complete");
    assert_eq!(
        [&change["id"], &change["kind"], &change["state"]],
        [&json!(2), &json!("policy"), &json!("complete")]
    );
    for node in cluster.get_json("node list").as_array().unwrap() {
        assert!(node["generation"].as_u64() >= change["generation"].as_u64(), "{node} {change}");
    }
    let flows = &cluster.get_json("policy diff")["flows"];
    assert_eq!(
        [&flows["opened"][0]["services"], &flows["closed"][0]["services"]],
        [&json!(["udp:53"]), &json!(["tcp:443"])]
    );
    assert_contains(
        &cluster.run_expecting_success("policy explain scanner 10.10.1.5 udp:53"),
        &["allowed", "line 3"],
    );
    assert_contains(
        &cluster.run_expecting_success("policy explain scanner server 443"),
        &["denied", "udp:53"],
    );

    assert_eq!(cluster.get_json("policy rollback 1")["id"], 3);
    assert_eq!(cluster.run_expecting_success("policy get"), first_text);
    assert_contains(&cluster.run_expecting_success("policy get 2"), &["udp:53"]);
    assert_contains(
        &cluster.run_expecting_success("policy diff policy.hujson"),
        &["+++ policy.hujson", "Opens", "Closes"],
    );
    assert_eq!(cluster.get_json("policy history").as_array().unwrap().len(), 3);
    assert_eq!(cluster.get_json("change list")[2]["id"], 3);
}

#[test]
fn if_match_refuses_once_another_policy_is_saved() {
    let cluster = Cluster::start(1);
    cluster.apply_grants(&[("*", "*", "tcp:1")], "--if-match 0");
    cluster.refuse(
        "policy apply policy.hujson --if-match 0",
        1,
        "newest saved rule change is 1, not 0",
    );
    cluster.write_file("policy.hujson", render_policy(&[("*", "*", "tcp:2")]));
    let statuses = std::thread::scope(|scope| {
        let commands =
            [(); 8].map(|()| cluster.build_command("policy apply policy.hujson --if-match 1"));
        commands
            .map(|command| scope.spawn(|| run_command(command)))
            .map(|it| it.join().unwrap().status)
    });
    assert_eq!(statuses.iter().filter(|&&status| status == 0).count(), 1, "{statuses:?}");
    assert_eq!(cluster.get_json("policy get")["id"], 2);
}

#[test]
fn bad_input_is_refused_and_changes_nothing() {
    let cluster = Cluster::start_with_inventory();
    cluster.write_file("syntax.hujson", "{\n  \"grants\": [,\n}");
    cluster.write_file("typo.hujson", "{\"grnts\": []}");
    cluster.write_file("failing.hujson", TESTED_POLICY.replace("tcp:443", "tcp:22"));
    cluster.write_file("utf16.hujson", b"\xff\xfe{\0}\0");
    cluster.write_file("empty.hujson", "");
    cluster.write_file("valid.hujson", TESTED_POLICY);
    cluster.write_file("unknown.csv", "name,tags\nnobody,tag:a\n");
    cluster.write_file("taken.csv", "name,address,tags\nfresh,10.10.9.9,\nother,10.10.1.5,\n");
    for (line, status, message) in [
        ("policy apply syntax.hujson", 1, "line 2"),
        ("policy apply typo.hujson", 1, "grants"),
        ("policy apply failing.hujson", 1, "line 3"),
        ("policy apply utf16.hujson", 1, "not UTF-8"),
        ("policy apply empty.hujson", 1, "line 1"),
        ("policy apply missing.hujson", 1, "cannot read \"missing.hujson\""),
        ("policy apply /dev/zero", 1, "size limit"),
        ("policy apply valid.hujson --inventory unknown.csv", 1, "no node is named \"nobody\""),
        ("policy apply valid.hujson --wait soon", 2, "invalid value"),
        ("policy check failing.hujson", 1, "line 3"),
        ("policy rollback 9", 1, "no change 9"),
        ("policy explain scanner server 70000", 1, "70000"),
        ("inventory import taken.csv", 1, "belongs to server"),
        ("renumber 10.10.128.0/17", 1, "overlaps"),
        ("renumber 100.64.0.0/32", 1, "100.64.0.0/32"),
        ("renumber 100.64.0.0", 2, "invalid value"),
        ("renumber --node scanner=10.10.1.5", 1, "both scanner and server"),
        ("key rotate", 2, "--all"),
        ("key rotate --all --tag a", 2, "cannot be used with"),
        ("key rotate --tag nothing", 1, "tag:nothing"),
        ("change show 9", 1, "no change 9"),
        ("change wait 9", 1, "no change 9"),
        ("change abort 9", 1, "no change 9"),
        ("node show ../tokens", 1, "no node is named \"../tokens\""),
        ("node revoke \u{1b}[2J", 1, "\\u{1b}[2J"),
        ("node tag server", 2, "required"),
        ("node tag server --add =SUM(A1)", 1, "=SUM(A1)"),
        ("node tag server --remove sever", 1, "has no tag \"tag:sever\""),
        ("node tag server --add a b", 2, "cannot be used with"),
        ("token create --expires 0s", 2, "would be expired"),
        ("controller backup valid.hujson", 1, "is not a backup"),
        ("node list --state lost", 2, "cut_off"),
        ("token create --replace nobody", 1, "nobody"),
        ("token create --tag a --read-only", 2, "--read-only"),
        ("token create --operator a\u{7}b", 1, "operator name"),
        ("token revoke 0123", 1, "no token"),
        ("settings set drian=1s", 1, "no setting \"drian\""),
        ("settings set drain=soon", 1, "drain"),
        ("settings set drain=5s offline_deadline=1ms", 1, "offline_deadline=1ms"),
    ] {
        cluster.refuse(line, status, message);
    }
    assert_eq!(cluster.get_json("node list").as_array().unwrap().len(), 2);
}

#[test]
fn tags_and_rules_change_together_and_tests_guard_a_retag() {
    let cluster = Cluster::start_with_inventory();
    cluster.write_file("policy.hujson", TESTED_POLICY);
    cluster.run_expecting_success("policy apply policy.hujson");
    cluster.run_expecting_success("node tag scanner --user ada@example.com");
    cluster.refuse("node tag scanner reader", 1, "tests would fail");
    cluster.write_file("policy.hujson", TESTED_POLICY.replace("tag:scanner", "tag:reader"));
    cluster.refuse("policy apply policy.hujson", 1, "line 3");
    cluster.write_file("retag.csv", "name,tags\nscanner,tag:reader\nserver,tag:server\n");
    let preview = cluster.get_json("policy apply policy.hujson --inventory retag.csv --dry-run");
    assert_eq!([&preview["flows"]["opened_count"], &preview["flows"]["closed_count"]], [0, 0]);
    cluster.run_expecting_success("policy apply policy.hujson --inventory retag.csv");
    let node = cluster.get_json("node show scanner");
    assert_eq!([&node["tags"], &node["user"]], [&json!(["tag:reader"]), &json!("ada@example.com")]);
}

#[test]
fn a_removal_between_offline_nodes_is_predicted_explained_and_resolved() {
    let cluster = Cluster::start_with_nodes();
    cluster.kill_agent("scanner");
    assert_eq!(cluster.apply_grants(&[], "--dry-run")["stragglers"]["total_count"], 0);
    cluster.kill_agent("server");
    let preview = cluster.run_expecting_success("policy apply policy.hujson --dry-run");
    assert_contains(&preview, &["Closes", "wait for 2 offline nodes", "Could still flow"]);
    assert_eq!(cluster.get_json("policy get")["id"], 1);

    let output =
        cluster.run("policy apply policy.hujson --wait complete --wait-timeout 300ms --json");
    assert_eq!(output.status, 3, "{output:?}");
    assert_contains(&output.stdout, &["\"id\": 2"]);
    assert_eq!(cluster.run("change wait 2 --until complete --timeout 2s").status, 3);
    let expected =
        ["Waits for 2 offline nodes", "Can still flow", "tcp:443", "ceview node confirm-down"];
    assert_contains(&cluster.run_expecting_success("change show 2"), &expected);

    assert_eq!(
        cluster.apply_grants(&[("*", "*", "icmp:*")], "--no-overlap --dry-run")["queued_behind"],
        2
    );
    assert_eq!(
        cluster.apply_grants(&[("*", "*", "icmp:*")], "--no-overlap --wait saved")["state"],
        "queued"
    );
    assert_eq!(cluster.get_json("change show 3")["hold"]["change"], 2);
    assert_eq!(cluster.get_json("change abort 3")["state"], "aborted");
    assert_eq!(cluster.run("change wait 3").status, 1);
    assert_eq!(cluster.apply_grants(&[("*", "*", "tcp:1")], "--overlap")["state"], "enforced");

    let confirm_down = |name| cluster.run_expecting_success(&format!("node confirm-down {name}"));
    assert_contains(&confirm_down("nodes~suspected"), &["No change completes or starts"]);
    assert_contains(&confirm_down("scanner"), &["end the wait of 2 changes: 2, 4"]);
    assert_eq!(cluster.get_json("change wait 4 --until complete")["state"], "complete");
    assert_contains(
        &cluster.run_expecting_success("node show scanner"),
        &["cut_off, because an operator"],
    );
}

#[test]
fn an_apply_names_its_open_flows_and_a_shortened_deadline_lists_whom_it_cut_off() {
    let cluster = Cluster::start_with_nodes();
    cluster.run_expecting_success("settings set grace=0s");
    ["scanner", "server"].iter().for_each(|name| cluster.kill_agent(name));
    cluster.apply_grants(&[], "--dry-run");
    let output = cluster.run("policy apply policy.hujson --deadline 72h");
    assert_eq!(output.status, 0, "{output:?}");
    assert_contains(
        &output.stderr,
        &["beyond the lease of 2 nodes", "Can still flow", "scanner", "server"],
    );

    cluster.run_expecting_success("change set-deadline 2 1h");
    assert_contains(
        &cluster.run_expecting_success("node show scanner"),
        &["unless it answers change 2"],
    );
    cluster.run_expecting_success("change set-deadline 2 0s");
    wait_until("both ends are cut off", || {
        cluster.get_json("change show 2")["cut_off_nodes"] == json!(["scanner", "server"])
    });
    assert_contains(
        &cluster.run_expecting_success("change show 2"),
        &["0 / 2", "Its deadline cut off 2 nodes"],
    );
}

#[test]
fn check_and_completions_need_no_cluster() {
    let directory = tempfile::tempdir().unwrap();
    let run = |line| run_command(build_command(directory.path(), line));
    for (name, text) in [
        ("policy.hujson", TESTED_POLICY),
        (
            "good.csv",
            "name,address,tags,user\nscanner,10.0.0.1,tag:scanner,\nserver,10.0.0.2,tag:server,\n",
        ),
        (
            "bad.csv",
            "name,address,tags,user\nscanner,10.0.0.1,tag:other,\nserver,10.0.0.2,tag:server,\n",
        ),
    ] {
        std::fs::write(directory.path().join(name), text).unwrap();
    }
    assert_eq!(run("policy check policy.hujson --inventory good.csv").status, 0);
    assert_eq!(run("policy check policy.hujson --inventory bad.csv").status, 1);
    assert_eq!(run("policy check policy.hujson").status, 2);
    assert_contains(&run("node list").stderr, &["CEVIEW_CONFIG"]);
    assert_contains(&run("completions bash").stdout, &["confirm-down", "--manual-retire"]);
}

#[test]
fn a_queued_change_names_the_pairs_that_hold_it_and_the_commands_that_release_it() {
    let cluster = Cluster::start_with_nodes();
    ["scanner", "server"].iter().for_each(|name| cluster.kill_agent(name));
    cluster.write_file("policy.hujson", render_policy(&[]));
    assert!(!cluster.run_on_terminal("policy apply policy.hujson", "n\n"));
    assert_eq!(cluster.get_json("policy apply policy.hujson --dry-run")["holds_queue"], true);
    let stderr = cluster.run("policy apply policy.hujson").stderr;
    assert_contains(&stderr, &["this change holds the queue", "scanner -> server"]);
    let release = "change start 4";
    for (line, expected_status, expected) in [
        ("node tag server spare --wait saved", 0, "ceview change abort 3"),
        ("node tag scanner spare --wait-timeout 2500ms", 3, release),
    ] {
        let output = cluster.run(line);
        assert_eq!(output.status, expected_status, "{output:?}");
        assert_contains(
            &output.stderr,
            &["queued behind change 2", "tcp:443", "ceview node confirm-down s", expected],
        );
        assert!(!output.stderr.contains("rollback"), "a rollback waits behind a retag: {output:?}");
    }
    assert_contains(
        &cluster.run_expecting_success("change show 4"),
        &["hold the queue", "scanner  server", release, "ceview change abort 4"],
    );
    assert_contains(
        &cluster.run_expecting_success("policy explain scanner server 443"),
        &["denied", "can still pass, because scanner and server", "queued rule changes: 3, 4"],
    );
    assert_eq!(cluster.get_json(release)["state"], "enforced");
    assert_eq!(cluster.get_json("node show scanner")["tags"], json!(["tag:spare"]));
    cluster.refuse(release, 1, "change 4 is enforced, not queued");

    assert_eq!(cluster.get_json("policy rollback 1 --wait complete")["state"], "complete");
    let notes = cluster.get_json("policy explain scanner server 443")["notes"].take();
    assert_eq!(notes, json!(["scanner is offline", "server is offline"]));
}

/// Queues `queued_services`, or a retag if there are none, behind a held change from tcp:443 to tcp:80, and asserts that a rollback
/// is listed as a remedy, and releases the queue, exactly if `is_released`.
fn assert_rollback_remedy(queued_services: &[&'static str], is_released: bool) {
    let cluster = Cluster::start_with_nodes();
    ["scanner", "server"].iter().for_each(|name| cluster.kill_agent(name));
    let build_grant = |service| ("tag:scanner", "tag:server", service);
    cluster.apply_grants(&[build_grant("tcp:80")], "");
    assert_contains(&cluster.run_expecting_success("change show 2"), &["policy rollback 1"]);
    let grants = Vec::from_iter(queued_services.iter().copied().map(build_grant));
    let queued = match grants.is_empty() {
        true => cluster.get_json("node tag scanner spare --wait saved"),
        false => cluster.apply_grants(&grants, "--wait saved"),
    };
    assert_eq!(queued["state"], "queued");
    for id in [2, 3] {
        let text = cluster.run_expecting_success(&format!("change show {id}"));
        assert_eq!(text.contains("policy rollback 1"), is_released, "{text}");
    }
    cluster.run_expecting_success("policy rollback 1 --wait saved");
    assert_eq!(cluster.get_json("change show 3")["state"] != "queued", is_released);
}

#[test]
fn a_rollback_that_releases_the_queue_is_a_remedy() {
    assert_rollback_remedy(&["tcp:80", "tcp:81"], true);
}

#[test]
fn a_rollback_behind_the_removal_of_what_the_held_change_added_is_a_remedy() {
    assert_rollback_remedy(&["tcp:81"], true);
}

#[test]
fn a_rollback_behind_a_queued_retag_is_no_remedy() {
    assert_rollback_remedy(&[], false);
}

#[test]
fn a_wait_for_suspected_disks_is_provisional_and_raises_no_warning_or_alert() {
    let cluster = Cluster::start_with_inventory();
    cluster.run_expecting_success("settings set offline_start_tags=tag:scanner,tag:server");
    let grants = ["tcp:443", "tcp:8443"].map(|service| ("tag:scanner", "tag:server", service));
    cluster.apply_grants(&grants, "");
    ["scanner", "server"].iter().for_each(|it| cluster.start_agent(it, &format!("--tag {it}"), ""));
    wait_until("the two are peered", || cluster.get_json("node show server")["peer_count"] == 1);
    for (id, grants) in [(2, &grants[..1]), (3, &[grants[0], ("tag:a", "tag:b", "tcp:1")])] {
        cluster.write_file("policy.hujson", render_policy(grants));
        let output = cluster.run("policy apply policy.hujson");
        assert_contains(&output.stdout, &[&format!("change {id} provisional")]);
        assert!(!output.stderr.contains("Can still flow"), "{output:?}");
        assert_contains(
            &cluster.run_expecting_success(&format!("change show {id}")),
            &[
                "only if a copy or an old disk",
                "scanner~earlier  server~earlier",
                "nodes~suspected",
            ],
        );
    }
    assert_contains(
        &cluster.scrape_metrics(),
        &[
            r#"ceview_provisional_changes{kind="policy"} 2.0"#,
            r#"ceview_oldest_open_change_age_seconds{kind="policy"} 0.0"#,
        ],
    );
    let output = cluster.run_expecting_success("node confirm-down nodes~suspected");
    assert_contains(&output, &["end the wait of 2 changes: 2, 3"]);
}

#[test]
fn waiting_for_enforced_outlasts_a_silent_live_node_and_names_it() {
    let cluster = Cluster::start_with_nodes();
    // A change that only adds a port is then complete at once.
    cluster.run_expecting_success("settings set step_timeout=0s");
    cluster.signal_agent("server", Signal::STOP);
    let grants = ["tcp:443", "tcp:80"].map(|it| ("tag:scanner", "tag:server", it));
    cluster.write_file("policy.hujson", render_policy(&grants));
    // The second change affects no node.
    for _ in 0..2 {
        let output = cluster.run("policy apply policy.hujson --wait enforced");
        assert_eq!(output.status, 0, "{output:?}");
        assert_eq!(cluster.get_json("node show server")["state"], "offline");
        assert_contains(&output.stderr, &["1 offline node: server"]);
    }
}

#[test]
fn tests_guard_retags_and_renames_although_the_policy_already_has_an_error() {
    let cluster = Cluster::start_with_inventory();
    let import_node = |row: &str| {
        cluster.write_file("nodes.csv", format!("name,tags\n{row}\n"));
        cluster.run_expecting_success("inventory import nodes.csv");
    };
    import_node("printer,printer\nlaptop,guest");
    let policy = json!({
        "grants": [{"src": ["tag:admin"], "dst": ["tag:server", "printer"], "ip": ["tcp:22"]}],
        "tests": [
            {"src": "tag:scanner", "deny": ["server:22"]},
            {"src": "tag:admin", "accept": ["printer:22"]},
        ],
    });
    cluster.write_file("policy.hujson", policy.to_string());
    cluster.run_expecting_success("policy apply policy.hujson");
    cluster.run_expecting_success("node remove printer");
    cluster.refuse("node tag scanner --add admin", 1, "tests would fail");
    cluster.refuse("node rename server database", 1, "the policy would fail");
    cluster.run_expecting_success("node tag laptop admin");

    import_node("intruder,scanner admin");
    cluster.refuse("node tag scanner --add admin", 1, "node scanner");
    cluster.run_expecting_success("node tag scanner --add spare");
    cluster.run_expecting_success("node tag intruder scanner");
}

#[test]
fn deny_test_of_an_unused_tag_fails_against_a_rule_for_the_whole_range() {
    let cluster = Cluster::start(1);
    cluster.run_expecting_success("settings set drain=0s");
    cluster.run_expecting_success("renumber 100.64.0.0/24 --wait complete");
    let policy = json!({
        "grants": [{"src": ["100.64.0.0/24"], "dst": ["tag:server"], "ip": ["tcp:22"]}],
        "tests": [{"src": "tag:contractor", "deny": ["tag:server:22"]}],
    });
    cluster.write_file("policy.hujson", policy.to_string());
    cluster.refuse("policy apply policy.hujson", 1, "expected deny from tag:contractor");
}

#[test]
fn tag_filter_ignores_letter_case_as_a_policy_does() {
    let cluster = Cluster::start_with_inventory();
    assert_eq!(cluster.get_json("node list --tag Server")[0]["name"], "server");
}

#[test]
fn export_has_the_queued_retags_so_that_applying_or_importing_it_undoes_none() {
    let cluster = Cluster::start_with_nodes();
    ["scanner", "server"].iter().for_each(|name| cluster.kill_agent(name));
    cluster.apply_grants(&[], "");
    let retag = cluster.get_json("node tag scanner spare --user ada@example.com --wait saved");
    assert_eq!(retag["state"], "queued");
    cluster.write_file("export.csv", cluster.run_expecting_success("inventory export"));
    cluster.run_expecting_success("inventory import export.csv");
    cluster.run_expecting_success("policy apply policy.hujson --inventory export.csv --overlap");
    let node = cluster.get_json("node show scanner");
    assert_eq!((&node["tags"], &node["user"]), (&json!(["tag:spare"]), &json!("ada@example.com")));
}

const APPLY_EXPORT: &str = "policy apply policy.hujson --inventory export.csv --wait saved";
const STALE_EXPORT: &str = "changed since the inventory was exported: scanner";

#[test]
fn an_old_export_does_not_revive_the_retag_that_its_operator_aborted() {
    let cluster = Cluster::start_with_nodes();
    ["scanner", "server"].iter().for_each(|name| cluster.kill_agent(name));
    cluster.apply_grants(&[], "");
    let retag = cluster.get_json("node tag scanner spare --wait saved");
    cluster.write_file("export.csv", cluster.run_expecting_success("inventory export"));
    cluster.run_expecting_success(&format!("change abort {}", retag["id"]));
    cluster.run_expecting_success("policy get");
    cluster.refuse(APPLY_EXPORT, 1, STALE_EXPORT);
}

#[test]
fn an_old_export_does_not_undo_a_started_retag_after_a_read_of_the_policy() {
    let cluster = Cluster::start_with_inventory();
    cluster.apply_grants(&[], "");
    let export = cluster.run_expecting_success("inventory export");
    let retag = cluster.get_json("node tag scanner spare");
    cluster.run_expecting_success("policy get");
    for text in [export.replace("tag:scanner", "tag:scanner north"), export] {
        cluster.write_file("export.csv", text);
        cluster.refuse(APPLY_EXPORT, 1, STALE_EXPORT);
        cluster.refuse(&format!("{APPLY_EXPORT} --if-match {}", retag["id"]), 1, STALE_EXPORT);
    }
    cluster.run_expecting_success(&format!("{APPLY_EXPORT} --force"));
    assert_eq!(cluster.get_json("node show scanner")["tags"], json!(["tag:scanner"]));
}

#[test]
fn an_export_does_not_undo_what_another_inventory_of_its_operator_applied() {
    let cluster = Cluster::start_with_inventory();
    cluster.apply_grants(&[], "");
    let export = cluster.run_expecting_success("inventory export");
    let edited = export.replace("tag:scanner", "tag:north");
    for text in [&edited, &edited, &edited.replace("tag:server", "tag:south")] {
        cluster.write_file("export.csv", text);
        cluster.run_expecting_success(APPLY_EXPORT);
        assert_eq!(cluster.get_json("node show scanner")["tags"], json!(["tag:north"]));
    }
    cluster.write_file("export.csv", export.replace("tag:scanner", "tag:scanner east"));
    cluster.refuse(APPLY_EXPORT, 1, STALE_EXPORT);
    cluster.write_file("export.csv", export);
    cluster.refuse(APPLY_EXPORT, 1, STALE_EXPORT);
}

#[test]
fn a_policy_is_refused_if_it_selects_by_addresses_that_only_its_inventory_has() {
    let cluster = Cluster::start_with_inventory();
    let write_files = |source: &str, address: &str| {
        cluster.write_file("policy.hujson", render_policy(&[(source, "tag:server", "tcp:443")]));
        cluster.write_file(
            "export.csv",
            format!("name,address,tags\nscanner,{address},tag:scanner\n"),
        );
    };
    for (source, address) in
        [("100.64.2.0/24", "100.64.2.7"), ("10.10.1.5", "10.10.1.5"), ("10.10.2.0/24", "10.10.3.7")]
    {
        write_files(source, address);
        cluster.refuse(APPLY_EXPORT, 1, "scanner has the address 10.10.2.7");
        cluster.refuse(&format!("{APPLY_EXPORT} --force"), 1, "scanner has the address 10.10.2.7");
    }
    write_files("10.10.2.0/24", "10.10.2.8");
    cluster.run_expecting_success(APPLY_EXPORT);
    cluster.run_expecting_success("renumber 100.64.0.0/16 --wait complete");
    write_files("100.64.2.0/24", "10.10.2.7");
    cluster.run_expecting_success(APPLY_EXPORT);
}

#[test]
fn explain_resolves_hosts_and_an_address_outside_the_mesh_gets_a_warning() {
    let cluster = Cluster::start_with_inventory();
    let text = r#"{
      "hosts": {"database": "10.10.1.5", "printer": "192.168.1.40", "docks": "10.10.2.0/24"},
      "grants": [{"src": ["docks"], "dst": ["database", "printer", "172.16.0.0/12"], "ip": ["tcp:1"]}],
    }"#;
    cluster.write_file("policy.hujson", text);
    let warnings = cluster.run("policy apply policy.hujson").stderr;
    assert_contains(&warnings, &["\"192.168.1.40\" is outside", "\"172.16.0.0/12\" is outside"]);
    assert_eq!(warnings.matches("is outside").count(), 2, "{warnings}");

    for name in ["database", "host:Database"] {
        let answer = cluster.run_expecting_success(&format!("policy explain scanner {name} 1"));
        assert_contains(&answer, &["allowed: scanner -> server"]);
    }
    cluster.refuse("policy explain scanner printer 1", 1, "is 192.168.1.40, and no node has");
    cluster.refuse("policy explain docks server 1", 1, "is not a single IPv4 address");
}

#[test]
fn a_wait_for_a_skipped_change_fails_if_it_is_undone_and_warns_otherwise() {
    let cluster = Cluster::start_with_nodes();
    ["scanner", "server"].iter().for_each(|name| cluster.kill_agent(name));
    let unrelated = ("tag:a", "tag:b", "tcp:1");
    cluster.apply_grants(&[], "");
    assert_eq!(cluster.apply_grants(&[unrelated], "--wait saved")["state"], "queued");
    for options in ["--dry-run", ""] {
        let output = cluster.run(&format!("policy rollback 1 {options}"));
        assert_eq!(output.status, 0, "{output:?}");
        assert_contains(&output.stderr, &["undoes 1 queued change: change 3 by "]);
    }
    let output = cluster.run("change wait 3");
    assert_eq!(output.status, 1, "{output:?}");
    assert_contains(&output.stdout, &["change 3 skipped"]);
    assert_contains(&output.stderr, &["the policy of change 4 undoes"]);
    let text = cluster.run_expecting_success("change show 3");
    assert_contains(&text, &["no node has had its rules"]);
    assert!(!text.contains("enforced") && !text.contains("complete"), "{text}");
    let change = cluster.get_json("change show 3");
    assert_eq!(json!([change["skipped_by"], change["is_undone"]]), json!([4, true]));
    assert_eq!(json!([change["state"], change["enforced_unix_ms"]]), json!(["aborted", null]));
    assert_eq!(cluster.get_json("policy history")[1]["state"], "aborted");

    cluster.apply_grants(&[], "");
    cluster.apply_grants(&[unrelated], "--wait saved");
    cluster.apply_grants(&[unrelated, ("*", "*", "*")], "");
    let output = cluster.run("change wait 6");
    assert_eq!(output.status, 0, "{output:?}");
    assert_contains(&output.stderr, &["warning: change 6 was skipped", "change 7 keeps"]);
}

#[test]
fn an_identical_rule_change_saves_nothing_and_returns_the_saved_one() {
    let cluster = Cluster::start_with_nodes();
    let audit = cluster.get_json("audit");
    for line in ["policy apply policy.hujson", "policy rollback 1", "node tag scanner scanner"] {
        for state in ["saved", "enforced", "complete"] {
            let change = cluster.get_json(&format!("{line} --wait {state}"));
            assert_eq!(json!([change["id"], change["is_unchanged"]]), json!([1, true]), "{line}");
        }
        assert_contains(&cluster.run_expecting_success(line), &["unchanged: change 1"]);
        assert_eq!(cluster.get_json(&format!("{line} --dry-run"))["is_unchanged"], true);
    }
    cluster.refuse("policy apply policy.hujson --if-match 0", 1, "is 1, not 0");
    assert_eq!(cluster.get_json("audit"), audit);

    let text = std::fs::read_to_string(cluster.get_path("policy.hujson")).unwrap();
    cluster.write_file("policy.hujson", format!("// A comment is a change.\n{text}"));
    assert_eq!(cluster.get_json("policy apply policy.hujson")["id"], 2);

    // The caller of a repeated change waits for the first one.
    ["scanner", "server"].iter().for_each(|name| cluster.kill_agent(name));
    cluster.apply_grants(&[], "");
    assert_eq!(cluster.apply_grants(&[("*", "*", "icmp:*")], "--wait saved")["state"], "queued");
    let output = cluster.run("policy apply policy.hujson --wait-timeout 300ms");
    assert_eq!((output.status, output.stderr.contains("was saved")), (3, false), "{output:?}");
    let change = cluster.get_json("policy apply policy.hujson --overlap");
    assert_eq!(json!([change["id"], change["state"]]), json!([5, "enforced"]));
}

#[test]
fn max_opened_limits_the_pairs_that_a_policy_or_a_retag_opens() {
    let cluster = Cluster::start_with_inventory();
    cluster.write_file("policy.hujson", render_policy(&[("*", "*", "*")]));
    for options in ["", "--dry-run"] {
        let line = format!("policy apply policy.hujson --max-opened 1 {options}");
        cluster.refuse(&line, 1, "2 exceed the limit of 1");
    }
    cluster.apply_grants(&[("tag:admin", "tag:server", "tcp:22")], "--max-opened 0");
    cluster.refuse("node tag scanner admin --max-opened 0", 1, "from tag:admin to tag:server");
    cluster.run_expecting_success("node tag scanner admin --max-opened 1");
    cluster.apply_grants(&[], "--max-opened 0");
}
