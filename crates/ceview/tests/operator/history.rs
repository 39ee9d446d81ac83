//! Several operators edit one policy, and its history says who changed what, and why.

use std::fs;

use serde_json::json;

use crate::cluster::{Cluster, assert_contains, render_policy, run_command};

/// Writes a configuration for a second operator, and returns the option that selects it.
pub fn add_operator(cluster: &Cluster, name: &str) -> String {
    let mut config = ceview_api::Config::load(&cluster.get_config_path()).unwrap();
    let token = cluster.get_json(&format!("token create --operator {name}"));
    config.token = token["token"].as_str().unwrap().into();
    config.save(&cluster.get_path(&format!("{name}.toml"))).unwrap();
    format!("--config {name}.toml")
}

/// Runs `policy get > policy.hujson`.
pub fn download_policy(cluster: &Cluster, options: &str) {
    let file = fs::File::create(cluster.get_path("policy.hujson")).unwrap();
    let mut command = cluster.build_command(&format!("policy get {options}"));
    assert!(command.stdout(file).status().unwrap().success());
}

#[test]
fn a_read_is_the_base_only_of_the_file_that_received_it() {
    let cluster = Cluster::start_with_inventory();
    let other = add_operator(&cluster, "ada");
    let [own, foreign, new] = ["tcp:1", "tcp:2", "tcp:3"].map(|service| ("*", "*", service));
    let write_file = |name, grants: &[_]| cluster.write_file(name, render_policy(grants));
    write_file("own.hujson", &[own]);
    cluster.run_expecting_success("policy apply own.hujson");
    cluster.apply_grants(&[own, foreign], &other);

    write_file("own.hujson", &[own, new]);
    cluster.run_expecting_success("policy get");
    download_policy(&cluster, "");
    cluster.refuse("policy apply own.hujson --max-ended 0", 1, "change 2 by ada");
    // A file that has the other operator's change needs no base, whatever its order is.
    write_file("merged.hujson", &[new, foreign, own]);
    cluster.run_expecting_success("policy apply merged.hujson");
    cluster.refuse("policy apply own.hujson", 1, "change 2 by ada");

    // The other operator removes a rule from a current file, and the merged file would restore it.
    download_policy(&cluster, &other);
    cluster.apply_grants(&[foreign, own], &other);
    cluster.run_expecting_success("policy get");
    cluster.refuse("policy apply merged.hujson", 1, "change 4 by ada");
}

#[test]
fn a_renumber_hides_no_edit_by_another_operator() {
    let own = ("*", "*", "tcp:1");
    let literal = ("*", "10.10.1.5", "tcp:2");
    for (base, edited) in [(&[own][..], &[own, literal][..]), (&[own, literal], &[own])] {
        let cluster = Cluster::start_with_inventory();
        let other = add_operator(&cluster, "ada");
        cluster.write_file("own.hujson", render_policy(base));
        cluster.run_expecting_success("policy apply own.hujson");
        download_policy(&cluster, &other);
        cluster.apply_grants(edited, &other);
        cluster.run_expecting_success("renumber 10.200.0.0/16 --staged");
        cluster.refuse("policy apply own.hujson", 1, "change 2 by ada");
    }
}

#[test]
fn apply_does_not_restore_a_rule_that_was_added_and_removed_since_the_base() {
    let cluster = Cluster::start_with_inventory();
    let other = add_operator(&cluster, "ada");
    let [own, temporary] = ["tcp:1", "tcp:2"].map(|service| ("*", "*", service));
    cluster.apply_grants(&[own], "");
    cluster.apply_grants(&[own, temporary], &other);
    cluster.write_file("copy.hujson", cluster.run_expecting_success("policy get"));
    cluster.apply_grants(&[own], &other);
    cluster.refuse("policy apply copy.hujson", 1, "change 3 by ada");
}

#[test]
fn apply_refuses_to_overwrite_a_change_that_this_operator_has_not_read() {
    let cluster = Cluster::start_with_inventory();
    let other = add_operator(&cluster, "ada");
    // A text of this length is sent as a patch whenever its base is the saved one.
    let write_policy = |port: u16| {
        let grant = render_policy(&[("*", "*", &format!("tcp:{port}"))]);
        cluster.write_file("policy.hujson", "// comment\n".repeat(1000) + &grant);
    };
    let apply_port = |port, options: &str| {
        write_policy(port);
        cluster.run_expecting_success(&format!("policy apply policy.hujson {options}"));
    };
    apply_port(1, "");
    cluster.run_expecting_success(&format!("node tag scanner --add spare {other}"));
    apply_port(2, "");
    download_policy(&cluster, &other);
    apply_port(3, &format!("{other} --message TICKET-7"));

    write_policy(4);
    for expected in [
        "change 4 by ada",
        "TICKET-7",
        "+    {\"src\": [\"*\"], \"dst\": [\"*\"], \"ip\": [\"tcp:3\"]}",
    ] {
        cluster.refuse("policy apply policy.hujson", 1, expected);
    }
    apply_port(4, "--force");
    write_policy(5);
    cluster.refuse(&format!("policy apply policy.hujson {other}"), 1, "change 5 by");
    apply_port(5, &format!("{other} --if-match 5"));
    fs::write(cluster.get_path("ada.toml.policy"), "{").unwrap();
    apply_port(6, &other);
    apply_port(7, &other);

    // A rollback does not show the operator the text that it restores.
    cluster.run_expecting_success("policy rollback 7");
    cluster.refuse("policy apply policy.hujson", 1, "change 7 by ada");
    apply_port(6, "");
    apply_port(8, "");
    assert_eq!(
        cluster.run_expecting_success("policy get"),
        fs::read_to_string(cluster.get_path("policy.hujson")).unwrap()
    );
}

#[test]
fn history_credits_retags_and_renumbers_and_keeps_messages() {
    let cluster = Cluster::start_with_inventory();
    cluster.apply_grants(&[("tag:scanner", "10.10.1.0/24", "tcp:1")], "");
    cluster.apply_grants(&[("tag:scanner", "10.10.1.5", "tcp:2")], "--message narrow");
    cluster.run_expecting_success("node tag scanner spare --message quarantine");
    cluster.run_expecting_success(
        "renumber 10.20.0.0/16 --node server=10.20.9.9 --message move --wait complete",
    );

    let versions = cluster.get_json("policy history");
    let rows = versions
        .as_array()
        .unwrap()
        .iter()
        .map(|it| [&it["id"], &it["kind"], &it["state"], &it["message"]]);
    let expected = json!([
        [4, "renumber", "in_force", "move"],
        [3, "policy", "superseded", "quarantine"],
        [2, "policy", "superseded", "narrow"],
        [1, "policy", "superseded", null],
    ]);
    assert_eq!(json!(Vec::from_iter(rows)), expected);
    assert_contains(&cluster.run_expecting_success("change show 4"), &["message", "move"]);
    assert_contains(&cluster.run_expecting_success("audit"), &["quarantine"]);
    for (options, expected) in
        [("--to 2", [1, 1]), ("--to 3", [0, 1]), ("--to 4", [0, 0]), ("--from 1", [0, 1])]
    {
        let flows = &cluster.get_json(&format!("policy diff {options}"))["flows"];
        assert_eq!([&flows["opened_count"], &flows["closed_count"]], expected, "options={options}");
    }
    assert_contains(&cluster.run_expecting_success("policy diff"), &["+++ change 4", "10.20.9.9"]);
    cluster.refuse("policy rollback 1", 1, "moves to 10.20.9.9");
    cluster.refuse(
        &format!("policy rollback 2 --message {}", "x".repeat(1001)),
        1,
        "limit of 1000",
    );
    assert_contains(
        &cluster.run("policy rollback 2").stderr,
        &["restores tags: scanner [tag:scanner]"],
    );
    assert_contains(
        &cluster.run_expecting_success("policy explain scanner server 2"),
        &["allowed:"],
    );
}

#[test]
fn parallel_retags_all_take_effect() {
    let cluster = Cluster::start_with_inventory();
    std::thread::scope(|scope| {
        for index in 0..16 {
            let name = ["scanner", "server"][index % 2];
            let command = cluster.build_command(&format!("node tag {name} --add t{index}"));
            scope.spawn(|| assert_eq!(run_command(command).status, 0));
        }
    });
    for node in cluster.get_json("node list").as_array().unwrap() {
        assert_eq!(node["tags"].as_array().unwrap().len(), 9, "{node}");
    }
}

#[test]
fn unchanged_file_does_not_give_a_moved_address_its_old_rule() {
    let cluster = Cluster::start(1);
    cluster.write_file("nodes.csv", "name,address,tags\nadmin,10.10.0.1,\nguest,10.10.0.2,\n");
    cluster.run_expecting_success("inventory import nodes.csv");
    cluster.run_expecting_success("settings set drain=0s");
    cluster.apply_grants(&[("10.10.0.1", "tag:server", "tcp:5432")], "");
    for step in ["admin=10.10.5.5", "guest=10.10.0.1"] {
        cluster.run_expecting_success(&format!("renumber --node {step} --wait complete"));
    }
    cluster.refuse("policy apply policy.hujson", 1, "which now selects guest");
    let output = cluster.run("policy apply policy.hujson --force");
    assert_contains(&output.stderr, &["which now selects guest", "saved"]);
}

#[test]
fn unchanged_file_does_not_undo_the_rewrite_of_an_ipset_entry() {
    let cluster = Cluster::start_with_inventory();
    cluster.run_expecting_success("settings set drain=0s");
    for (entries, old_host, address) in [
        (["add 10.10.1.0/24", "remove 10.10.1.5"], 5, "10.10.1.77"),
        (["add 10.10.1.76", "add 10.10.1.77"], 77, "10.10.1.99"),
    ] {
        let grant = json!({"src": ["ipset:floor"], "dst": ["scanner"], "ip": ["tcp:1"]});
        let policy = json!({"ipsets": {"ipset:floor": entries}, "grants": [grant]});
        cluster.write_file("policy.hujson", policy.to_string());
        cluster.run_expecting_success("policy apply policy.hujson");
        cluster.run_expecting_success(&format!("renumber --node server={address} --wait complete"));
        let row = format!("guest-{old_host},10.10.1.{old_host},");
        cluster.write_file("nodes.csv", format!("name,address,tags\n{row}\n"));
        cluster.run_expecting_success("inventory import nodes.csv");
        cluster.refuse("policy apply policy.hujson", 1, &format!("to {address}/32"));
    }
}

#[test]
fn apply_does_not_bring_back_a_rule_that_another_operator_aborted() {
    let cluster = Cluster::start_with_nodes();
    let other = add_operator(&cluster, "ada");
    ["scanner", "server"].iter().for_each(|name| cluster.kill_agent(name));
    cluster.apply_grants(&[], "");
    let queue_policy = |port: usize, options: &str| {
        let options = format!("--no-overlap --wait saved {options}");
        cluster.apply_grants(&[("*", "*", &format!("tcp:{port}"))], &options)["id"].take()
    };
    let line = "policy apply policy.hujson --wait saved";
    // The operator has the text from its own apply, from a download, or from a read into a pipe.
    for (index, author) in ["", "", &other, &other].into_iter().enumerate() {
        download_policy(&cluster, &other);
        let id = queue_policy(index + 1, author);
        if index == 2 {
            download_policy(&cluster, "");
        }
        cluster.run_expecting_success(&format!("change abort {id} {other}"));
        cluster.run_expecting_success("policy get");
        cluster.refuse(line, 1, &format!("change {id} aborted by ada"));
        download_policy(&cluster, "");
    }
    for _ in 0..2 {
        cluster.run_expecting_success(&format!("change abort {}", queue_policy(9, "")));
    }
}

#[test]
fn apply_is_refused_if_the_history_has_forgotten_what_followed_the_last_read() {
    let cluster = Cluster::start(1);
    let other = add_operator(&cluster, "ada");
    // Each retag of this inventory fills over half of the history, which always keeps two versions.
    let write_inventory = |round: u32| {
        let tags = Vec::from_iter((round..round + 64).map(|it| format!("t{it}"))).join(" ");
        let rows = String::from_iter((0..6000).map(|index| format!("node-{index},{tags}\n")));
        cluster.write_file("nodes.csv", format!("name,tags\n{rows}"));
    };
    write_inventory(0);
    cluster.run_expecting_success("inventory import nodes.csv");
    for round in 1..=3 {
        write_inventory(round);
        cluster.apply_grants(&[("tag:a", "tag:b", "*")], &format!("{other} --inventory nodes.csv"));
    }
    cluster.write_file("policy.hujson", "{}");
    cluster.refuse("policy apply policy.hujson", 1, "no longer has");
    download_policy(&cluster, "");
    cluster.apply_grants(&[], "");
}

#[test]
fn diff_with_exit_code_tells_a_difference_from_a_failure() {
    let cluster = Cluster::start_with_inventory();
    let get_status = |arguments: &str| cluster.run(&format!("policy diff {arguments}")).status;
    cluster.apply_grants(&[("tag:scanner", "tag:server", "tcp:443")], "");
    let text = cluster.run_expecting_success("policy get");
    cluster.write_file("comment.hujson", format!("// A comment.\n{text}"));
    cluster.write_file("invalid.hujson", "{");
    for (arguments, expected_status) in [
        ("policy.hujson --exit-code", 0),
        ("comment.hujson --exit-code", 4),
        ("comment.hujson --exit-code --json", 4),
        ("comment.hujson", 0),
        ("invalid.hujson --exit-code", 1),
        ("--from 1 --to 1 --exit-code", 0),
    ] {
        assert_eq!(get_status(arguments), expected_status, "arguments={arguments:?}");
    }
    cluster.run_expecting_success("node tag server other");
    assert_eq!(get_status("--exit-code"), 4, "a retag closes flows");
}

#[test]
fn older_contents_in_a_downloaded_file_restore_no_removed_grant() {
    let cluster = Cluster::start(3);
    let other = add_operator(&cluster, "ada");
    let [kept, removed, new] = ["tcp:1", "tcp:2", "tcp:3"].map(|service| ("*", "*", service));
    cluster.apply_grants(&[kept, removed], "");
    download_policy(&cluster, &other);
    cluster.apply_grants(&[kept], &other);
    download_policy(&cluster, "");
    cluster.write_file("policy.hujson", render_policy(&[kept, removed, new]));
    for option in ["", "--merge"] {
        cluster.refuse(&format!("policy apply policy.hujson {option}"), 1, "change 2 by ada");
    }
    cluster.run_expecting_success("policy apply policy.hujson --merge --base 2");
}

#[test]
fn only_writer_needs_no_force_whichever_directory_it_uses() {
    let cluster = Cluster::start(1);
    for port in 1..=4 {
        let file = format!("checkout-{}.hujson", port % 2);
        cluster.write_file(&file, render_policy(&[("*", "*", &format!("tcp:{port}"))]));
        let output = cluster.run(&format!("policy apply {file}"));
        assert!(output.status == 0 && !output.stderr.contains("warning"), "{}", output.stderr);
    }
}

#[test]
fn undeclared_file_of_a_part_does_not_replace_main() {
    let cluster = Cluster::start(1);
    cluster.apply_grants(&[("tag:admin", "tag:db", "tcp:22")], "");
    cluster.run_expecting_success("policy part create fleet --dst tag:telemetry");
    cluster.run_expecting_success(
        "token create --operator ci --scope policy:fleet --write-config ci.toml",
    );
    cluster.write_file("fleet.hujson", render_policy(&[("tag:truck", "tag:telemetry", "tcp:1")]));
    for option in ["", "--config ci.toml"] {
        cluster.refuse(&format!("policy apply fleet.hujson {option}"), 1, "--part fleet");
    }
    // Neither command has `--if-match`.
    for verb in ["check", "diff"] {
        let advice = "use `ceview policy apply` with --if-match";
        cluster.refuse(&format!("policy {verb} fleet.hujson"), 1, advice);
    }
    cluster.run_expecting_success("policy apply fleet.hujson --part fleet --config ci.toml");
    cluster.refuse("policy apply fleet.hujson --part main", 1, "may belong to part fleet");
    download_policy(&cluster, "--part fleet");
    cluster.write_file("policy.hujson", render_policy(&[]));
    cluster.refuse("policy apply policy.hujson", 1, "was read from part fleet");
}

#[test]
fn a_file_that_was_applied_to_a_part_does_not_replace_main() {
    let cluster = Cluster::start(1);
    let moved = ("tag:truck", "tag:telemetry", "tcp:1");
    cluster.apply_grants(&[("tag:admin", "tag:db", "tcp:22"), moved], "");
    cluster.run_expecting_success("policy part create fleet --dst tag:telemetry");
    cluster.write_file("fleet.hujson", render_policy(&[moved]));
    cluster.run_expecting_success("policy apply fleet.hujson --part fleet");
    cluster.write_file("fleet.hujson", render_policy(&[moved, ("tag:dock", "tag:db", "tcp:2")]));
    cluster.refuse("policy apply fleet.hujson", 1, "has its base in part fleet");
}

#[test]
fn a_file_with_a_base_replaces_another_part_only_if_it_declares_that_or_is_forced() {
    let cluster = Cluster::start(1);
    for (part, source) in [("fleet", "tag:truck"), ("ops", "tag:admin")] {
        cluster.run_expecting_success(&format!("policy part create {part} --dst tag:telemetry"));
        cluster.apply_grants(&[(source, "tag:telemetry", "tcp:1")], &format!("--part {part}"));
    }
    let grants = [("tag:truck", "tag:telemetry", "tcp:2")];
    cluster.write_file("fleet.hujson", render_policy(&grants));
    cluster.refuse("policy apply fleet.hujson --part ops", 1, "has its base in part fleet");
    cluster.run_expecting_success("policy apply fleet.hujson --part ops --force --dry-run");
    cluster.write_file("fleet.hujson", crate::cluster::render_part("ops", &grants));
    cluster.run_expecting_success("policy apply fleet.hujson --part ops");
}
