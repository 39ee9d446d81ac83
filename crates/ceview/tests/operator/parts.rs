//! Teams change their own parts of the policy.

use std::fs::File;
use std::process::Child;

use serde_json::{Value, json};

use crate::cluster::{Cluster, assert_contains, render_part, render_policy, run_command};

const SSH: (&str, &str, &str) = ("tag:scanner", "tag:server", "tcp:22");
const SQL: (&str, &str, &str) = ("tag:app", "tag:db", "tcp:5432");

/// Creates the parts `site` and `data`, each with a token in `NAME.toml`, and empties `main`.
fn create_parts(cluster: &Cluster) {
    for (name, destination) in [("site", "tag:server"), ("data", "tag:db")] {
        cluster.run_expecting_success(&format!("policy part create {name} --dst {destination}"));
        cluster.run_expecting_success(&format!(
            "token create --operator ci-{name} --scope policy:{name} --write-config {name}.toml"
        ));
    }
    cluster.apply_grants(&[], "--wait complete");
}

fn apply_part(cluster: &Cluster, name: &str, grants: &[(&str, &str, &str)], wait: &str) -> Value {
    cluster.apply_grants(grants, &format!("--part {name} --config {name}.toml --wait {wait}"))
}

#[test]
fn a_part_has_its_own_text_history_and_rollback() {
    let cluster = Cluster::start_with_inventory();
    create_parts(&cluster);
    let first = apply_part(&cluster, "site", &[SSH], "complete")["id"].clone();
    apply_part(&cluster, "data", &[SQL], "complete");
    assert_eq!(apply_part(&cluster, "data", &[SQL], "complete")["is_unchanged"], true);
    let explanation = cluster.run_expecting_success("policy explain scanner server 22");
    assert_contains(&explanation, &["allowed", "part site, line 3"]);
    assert_eq!(cluster.get_json("policy usage --part data")["rules"].as_array().unwrap().len(), 1);

    let preview = cluster.apply_grants(&[], "--part site --dry-run");
    assert_eq!(preview["flows"]["closed_count"], 1);
    assert_contains(preview["text_diff"].as_str().unwrap(), &["tcp:22"]);
    let second = apply_part(&cluster, "site", &[], "complete");
    assert_eq!(second["part"], "site");
    let history = cluster.get_json("policy history --part SITE");
    let ids = Vec::from_iter(history.as_array().unwrap().iter().map(|it| &it["id"]));
    assert_eq!(ids, [&second["id"], &first]);
    assert_eq!(cluster.get_json("policy diff --part site")["from"], first);
    assert_eq!(
        cluster.run_expecting_success(&format!("policy get {first}")),
        render_part("site", &[SSH])
    );

    cluster.refuse(&format!("policy rollback {first}"), 1, "belongs to part site, not main");
    cluster
        .run_expecting_success(&format!("policy rollback {first} --part site --config site.toml"));
    for (name, grants) in [("site", &[SSH][..]), ("data", &[SQL]), ("main", &[])] {
        let text = cluster.run_expecting_success(&format!("policy get --part {name}"));
        assert_eq!(text, render_part(name, grants));
    }
    // `main` has the same rule, so its removal from the part closes nothing.
    cluster.apply_grants(&[SSH], "");
    assert_eq!(
        cluster.apply_grants(&[], "--part site --dry-run --force")["flows"]["closed_count"],
        0
    );
}

#[test]
fn a_token_for_a_part_changes_nothing_else() {
    let cluster = Cluster::start_with_inventory();
    create_parts(&cluster);
    cluster.write_file("ssh.hujson", render_part("site", &[SSH]));
    cluster.write_file("sql.hujson", render_part("site", &[SQL]));
    cluster.write_file(
        "tests.hujson",
        r#"{"tests": [{"src": "tag:scanner", "deny": ["tag:server:22"]}]}"#,
    );
    cluster.run_expecting_success("policy apply tests.hujson --force");
    for (line, message) in [
        ("policy apply ssh.hujson", "lacks the scope policy"),
        ("policy apply sql.hujson --part data", "lacks the scope policy:data"),
        ("policy apply sql.hujson --part site", "is outside part site"),
        ("policy apply ssh.hujson --part site", "a test of the part main would fail"),
        ("policy check ssh.hujson --part site", "a test of the part main would fail"),
        ("policy part set site --dst tag:db", "not an admin"),
        ("policy part remove site", "not an admin"),
        ("node tag scanner server", "lacks the scope nodes"),
    ] {
        cluster.refuse(&format!("{line} --config site.toml"), 1, message);
    }
    assert_contains(
        &cluster.run_expecting_success("token list"),
        &["ci-site with scopes policy:site"],
    );
    cluster.run_expecting_success("policy part remove site");
    cluster.run_expecting_success("policy part create site --dst tag:db");
    cluster.refuse("policy apply sql.hujson --part site --config site.toml", 1, "is read-only");
}

#[test]
fn an_invalid_part_is_refused_with_the_cause() {
    let cluster = Cluster::start_with_inventory();
    create_parts(&cluster);
    for (line, message) in [
        ("policy part create site --dst tag:a", "a part named site exists"),
        ("policy part create Main --dst tag:a", "always exists"),
        ("policy part create a/b --dst tag:a", "not a valid name"),
        ("policy part create a --dst 10.0.0.0/33", "the destination \"10.0.0.0/33\" is invalid"),
        ("policy part create a --dst nobody", "nobody"),
        ("policy part set other --dst tag:a", "there is no part other"),
        ("policy get --part other", "there is no part other"),
        ("policy apply policy.hujson --part other --force", "there is no part other"),
        ("token create --operator ci --scope policy:other", "there is no part other"),
    ] {
        cluster.refuse(line, 1, message);
    }
}

#[test]
fn a_held_part_names_its_own_remedies_and_delays_no_other() {
    let cluster = Cluster::start_with_nodes();
    cluster.run_expecting_success("policy part create site --dst tag:server");
    let first = cluster.apply_grants(&[SSH], "--part site")["id"].clone();
    cluster.run_expecting_success("policy part create data --dst tag:db");
    cluster.apply_grants(&[], "--wait complete");
    ["scanner", "server"].iter().for_each(|name| cluster.kill_agent(name));
    let removal = cluster.apply_grants(&[], "--part site")["id"].clone();
    let queued =
        cluster.apply_grants(&[("tag:a", "tag:server", "tcp:1")], "--part site --wait saved");
    assert_eq!(cluster.apply_grants(&[SQL], "--part data --wait complete")["state"], "complete");

    let text = cluster.run_expecting_success(&format!("change show {}", queued["id"]));
    let cause = format!("change {removal} of part site is still open");
    assert_contains(&text, &[&cause, &format!("ceview policy rollback {first} --part site")]);
    let parts = cluster.get_json("policy part list");
    let rows = parts
        .as_array()
        .unwrap()
        .iter()
        .map(|it| [&it["name"], &it["open_count"], &it["queued_count"]]);
    assert_eq!(
        json!(Vec::from_iter(rows)),
        json!([["main", 0, 0], ["data", 0, 0], ["site", 2, 1]])
    );
    assert_contains(&cluster.scrape_metrics(), &["ceview_part_queued_changes{part=\"site\"} 1"]);
}

#[test]
fn an_edit_is_merged_with_later_changes_of_its_own_part() {
    let cluster = Cluster::start_with_inventory();
    create_parts(&cluster);
    let [web, mail] = ["tcp:80", "tcp:25"].map(|service| ("tag:scanner", "tag:server", service));
    let base = apply_part(&cluster, "site", &[SSH], "complete")["id"].clone();
    apply_part(&cluster, "site", &[SSH, web], "complete");
    apply_part(&cluster, "data", &[SQL], "complete");
    cluster.write_file("edit.hujson", render_part("site", &[mail, SSH]));
    cluster.run_expecting_success(&format!(
        "policy apply edit.hujson --merge --base {base} --part site --config site.toml"
    ));
    let text = cluster.run_expecting_success("policy get --part site");
    assert_eq!(text, render_part("site", &[mail, SSH, web]));
    assert_eq!(cluster.run_expecting_success("policy get"), render_policy(&[]));
}

/// Starts `policy get OPTIONS > FILE`.
fn spawn_download(cluster: &Cluster, options: &str, file: &str) -> Child {
    let output = File::create(cluster.get_path(file)).unwrap();
    cluster.build_command(&format!("policy get {options}")).stdout(output).spawn().unwrap()
}

#[test]
fn a_file_is_applied_only_to_the_part_that_it_declares() {
    let cluster = Cluster::start_with_inventory();
    create_parts(&cluster);
    let main_id = cluster.apply_grants(&[SSH], "")["id"].clone();
    cluster.apply_grants(&[SQL], "--part data");
    // The part `site` still has its initial text. Another configuration reads each file.
    for (source, target) in [("data", "main"), ("site", "main"), ("data", "site")] {
        let options = format!("--part {source} --config data.toml");
        assert!(spawn_download(&cluster, &options, "copy").wait().unwrap().success());
        for options in ["", "--force", "--dry-run"] {
            let line = format!("policy apply copy --part {target} {options}");
            cluster.refuse(&line, 1, &format!("belongs to part {source}, not to part {target}"));
        }
    }
    cluster.write_file("copy", render_policy(&[SSH]));
    cluster.refuse("policy apply copy --part data", 1, "may belong to part main");
    cluster.write_file("copy", render_part("DATA", &[]));
    cluster.refuse("policy apply copy", 1, "give --part data");
    cluster.refuse(&format!("policy apply copy --merge --base {main_id}"), 1, "give --part data");
    cluster.run_expecting_success("policy apply copy --part data");
    assert_eq!(cluster.run_expecting_success("policy get"), render_policy(&[SSH]));
}

#[test]
fn concurrent_commands_each_record_their_base() {
    let cluster = Cluster::start_with_inventory();
    create_parts(&cluster);
    cluster.apply_grants(&[SSH], "--part site");
    let parts = ["main", "site"].repeat(6);
    let children = Vec::from_iter(parts.iter().enumerate().map(|(index, part)| {
        spawn_download(&cluster, &format!("--part {part}"), &format!("copy{index}"))
    }));
    for mut child in children {
        assert!(child.wait().unwrap().success());
    }
    for (index, part) in parts.iter().enumerate() {
        cluster.run_expecting_success(&format!(
            "policy apply copy{index} --part {part} --merge --dry-run"
        ));
    }
}

#[test]
fn the_recovery_command_of_an_edit_names_its_part() {
    let cluster = Cluster::start_with_inventory();
    create_parts(&cluster);
    cluster.apply_grants(&[SSH], "--part site");
    let mut command = cluster.build_command("policy edit --part site --dry-run");
    command.env("VISUAL", "sed -i s/tcp:22/tcp:23/").env("TMPDIR", cluster.get_path(""));
    let stderr = run_command(command).stderr;
    let (_, line) = stderr.split_once("your edit is kept: `ceview ").unwrap();
    cluster.run_expecting_success(line.split_once('`').unwrap().0);
    assert_contains(&cluster.run_expecting_success("policy get --part site"), &["tcp:23"]);
}

#[test]
fn overlap_and_abort_respect_the_queued_changes_of_other_operators() {
    let cluster = Cluster::start_with_nodes();
    cluster.run_expecting_success("policy part create data --dst tag:db");
    cluster.apply_grants(&[SQL], "--part data --wait complete");
    cluster.apply_grants(&[SSH], "--wait complete");
    assert!(!cluster.run_expecting_success("overview").contains("queued"));
    for scope in ["policy", "nodes"] {
        cluster.run_expecting_success(&format!(
            "token create --operator {scope} --scope {scope} --write-config {scope}.toml"
        ));
    }
    ["scanner", "server"].iter().for_each(|name| cluster.kill_agent(name));
    cluster.apply_grants(&[], "");
    let queued = cluster.apply_grants(&[SQL], "--wait saved")["id"].clone();
    assert_contains(&cluster.run_expecting_success("overview"), &["which is queued"]);
    let grants = [SQL, ("tag:a", "tag:b", "tcp:1")];
    cluster.apply_grants(&grants, "--config policy.toml --force --wait saved");
    cluster.refuse(&format!("change abort {queued}"), 1, "keeps its addition of tag:app");

    let retag = "node tag scanner spare --config nodes.toml --wait saved";
    cluster.refuse(&format!("{retag} --overlap"), 1, "lacks the scope policy");
    cluster.run_expecting_success(retag);
    cluster.write_file("empty.hujson", render_policy(&[]));
    let line = "policy apply empty.hujson --config policy.toml --force --overlap";
    cluster.refuse(line, 1, "lacks the scope nodes");
}

#[test]
fn an_access_grant_uses_the_hosts_of_its_own_part() {
    let cluster = Cluster::start_with_nodes();
    create_parts(&cluster);
    cluster.run_expecting_success("node add kiosk --tag kiosk");
    for (part, name) in [("main", "kiosk"), ("site", "scanner")] {
        let address = cluster.get_json(&format!("node show {name}"))["addresses"][0].take();
        let text = json!({"part": part, "hosts": {"laptop": address}}).to_string();
        cluster.write_file("hosts.hujson", text);
        cluster.run_expecting_success(&format!("policy apply hosts.hujson --part {part} --force"));
    }
    for options in ["--config site.toml", "--part site", ""] {
        cluster.run_expecting_success(&format!("access grant laptop server 22 --for 1h {options}"));
    }
    let grants = cluster.get_json("access list");
    let sources = Vec::from_iter(grants.as_array().unwrap().iter().map(|it| &it["source"]));
    assert_eq!(sources, ["scanner", "scanner", "kiosk"]);
}

#[test]
fn reading_an_unconfirmed_policy_does_not_call_it_queued() {
    let cluster = Cluster::start_with_nodes();
    cluster.apply_grants(&[SQL], "--revert-after 1h");
    assert_contains(&cluster.run("policy get").stderr, &["is staged or unconfirmed"]);
    assert!(!cluster.run_expecting_success("overview").contains("queued"));
}

#[test]
fn a_repeated_inventory_is_not_complete_while_a_part_holds_its_first_retag() {
    let cluster = Cluster::start_with_nodes();
    create_parts(&cluster);
    apply_part(&cluster, "site", &[SSH], "complete");
    cluster
        .run_expecting_success("token create --operator ci --scope policy --write-config ci.toml");
    crate::cluster::wait_until("the nodes are peered", || {
        cluster.get_json("node show server")["peer_count"] == 1
    });
    ["scanner", "server"].iter().for_each(|name| cluster.kill_agent(name));
    cluster.write_file("tags.csv", "name,tags\nscanner,quarantine\nserver,server\n");
    let first = cluster.apply_grants(&[], "--inventory tags.csv --wait enforced");
    assert_eq!(first["state"], "enforced");
    cluster.apply_grants(&[SQL], "--wait complete");

    // The first repetition also edits the text, and needs no scope for tags.
    let options = "--inventory tags.csv --force --wait enforced";
    let repeated = cluster.apply_grants(&[], &format!("{options} --config ci.toml"));
    assert_eq!(cluster.apply_grants(&[], options)["id"], repeated["id"]);
    let get_state = || cluster.get_json(&format!("change show {}", repeated["id"]))["state"].take();
    assert_eq!(get_state(), "enforced");
    cluster.run_expecting_success("node confirm-down server");
    crate::cluster::wait_until("the repetition is complete", || get_state() == "complete");
}
