//! Operators submit edits of one version, which the cluster merges (R23).

use std::fs;

use rustix::process::Signal;

use crate::cluster::{Cluster, assert_contains, render_policy, run_command};
use crate::history::{add_operator, download_policy};

fn render_ports(ports: &[u16]) -> String {
    let services = Vec::from_iter(ports.iter().map(|port| format!("tcp:{port}")));
    render_policy(&Vec::from_iter(services.iter().map(|service| ("*", "*", service.as_str()))))
}

#[test]
fn merge_keeps_the_edits_of_others_and_updates_the_file() {
    let cluster = Cluster::start(1);
    let other = add_operator(&cluster, "ada");
    let apply_ports = |file: &str, ports: &[u16], options: &str| {
        cluster.write_file(file, render_ports(ports));
        cluster.run(&format!("policy apply {file} {options}"))
    };
    assert_contains(&apply_ports("own", &[1, 2], "--merge").stderr, &["no recorded base"]);
    assert_eq!(apply_ports("own", &[1, 2], "").status, 0);
    download_policy(&cluster, &other);
    assert_eq!(apply_ports("policy.hujson", &[1, 2, 3], &format!("--merge {other}")).status, 0);

    let refusal = apply_ports("own", &[1, 2, 4], "--merge --if-match 1").stderr;
    assert_contains(&refusal, &["the newest saved rule change is 2, not 1"]);
    assert_eq!(apply_ports("own", &[1, 2, 4], "--merge --dry-run").status, 0);
    assert_eq!(apply_ports("own", &[1, 2, 4], "--merge").status, 0);
    assert_eq!(fs::read_to_string(cluster.get_path("own")).unwrap(), render_ports(&[1, 2, 3, 4]));
    assert_eq!(apply_ports("own", &[5, 2, 3], "--merge").status, 0);
    assert_eq!(cluster.run_expecting_success("policy get"), render_ports(&[5, 2, 3]));

    let refusal = apply_ports("policy.hujson", &[6, 2, 3], &format!("--merge {other}")).stderr;
    assert_contains(&refusal, &["change 4 by", "line 3 of the base", "tcp:1"]);
}

#[test]
fn edit_submits_what_the_editor_saves_and_keeps_a_refused_text() {
    let cluster = Cluster::start(1);
    cluster.apply_grants(&[("*", "*", "tcp:1")], "");
    let edit = |editor: &str| {
        let mut command = cluster.build_command("policy edit");
        command.env("VISUAL", editor).env("TMPDIR", cluster.get_path(""));
        run_command(command)
    };
    assert_eq!(edit("sed -i s/tcp:1/tcp:2/").status, 0);
    assert_contains(&edit("false").stderr, &["nothing was submitted"]);
    let refusal = edit("sed -i s/tcp:2/tcp:x/").stderr;
    assert_contains(&refusal, &["invalid port", "--merge --base 2"]);
    let path = refusal.split_whitespace().find(|word| word.ends_with(".hujson")).unwrap();
    assert_contains(&fs::read_to_string(path).unwrap(), &["tcp:x"]);
    assert_eq!(cluster.run_expecting_success("policy get"), render_ports(&[2]));
}

#[test]
fn concurrent_edits_at_every_controller_are_each_saved_once_across_a_failover() {
    const WRITER_COUNT: u16 = 12;
    let cluster = Cluster::start(3);
    cluster.apply_grants(&[("*", "*", "tcp:1")], "");
    let status = cluster.get_json("controller status --wait");
    let leader_index = status["leader"].as_u64().unwrap() as usize - 1;
    let mut config = ceview_api::Config::load(&cluster.get_config_path()).unwrap();
    std::thread::scope(|scope| {
        for port in 100..100 + WRITER_COUNT {
            config.controllers.rotate_left(1);
            config.save(&cluster.get_path(&format!("{port}.toml"))).unwrap();
            cluster.write_file(&port.to_string(), render_ports(&[1, port]));
            let line = format!("policy apply {port} --merge --base 1 --config {port}.toml");
            let command = cluster.build_command(&line);
            let writer = scope.spawn(|| {
                let output = run_command(command);
                assert_eq!(output.status, 0, "{}", output.stderr);
            });
            if port == 100 + WRITER_COUNT / 2 {
                writer.join().unwrap();
                cluster.signal_controller(leader_index, Signal::KILL);
            }
        }
    });
    let text = cluster.run_expecting_success("policy get");
    for port in 100..100 + WRITER_COUNT {
        assert_eq!(text.matches(&format!("tcp:{port}")).count(), 1, "port={port}\n{text}");
    }
    let versions = cluster.get_json("policy history");
    assert_eq!(versions.as_array().unwrap().len(), 1 + usize::from(WRITER_COUNT));
}

#[test]
fn merge_uses_the_addresses_that_a_file_got_after_a_renumber() {
    let cluster = Cluster::start_with_inventory();
    let other = add_operator(&cluster, "ada");
    cluster.run_expecting_success("settings set drain=0s");
    cluster.apply_grants(&[("*", "10.10.1.5", "tcp:1")], "");
    cluster.run_expecting_success("renumber --node server=10.10.1.77 --wait complete");
    download_policy(&cluster, "");
    let read_file = || fs::read_to_string(cluster.get_path("policy.hujson")).unwrap();
    cluster.run_expecting_success("policy apply policy.hujson --merge");
    assert_contains(&read_file(), &["10.10.1.77"]);

    let literal = ("*", "10.10.1.77", "tcp:1");
    cluster.write_file("other", render_policy(&[literal, ("*", "*", "tcp:2")]));
    cluster.run_expecting_success(&format!("policy apply other --force {other}"));
    cluster.run_expecting_success("policy get");
    cluster.apply_grants(&[literal, ("*", "*", "tcp:3")], "--merge");
    assert_contains(&read_file(), &["10.10.1.77", "tcp:2", "tcp:3"]);
}

#[test]
fn only_a_whole_text_is_the_base_of_the_next_new_file() {
    let cluster = Cluster::start(1);
    let other = add_operator(&cluster, "ada");
    let apply_ports = |file: &str, ports: &[u16], options: &str| {
        cluster.write_file(file, render_ports(ports));
        cluster.run(&format!("policy apply {file} {options}"))
    };
    assert_eq!(apply_ports("first", &[1], "").status, 0);
    assert_eq!(apply_ports("foreign", &[1, 2], &other).status, 0);
    assert_eq!(apply_ports("merged", &[1, 3], "--merge --base 1").status, 0);
    let refusal = apply_ports("stale", &[1, 3, 4], "");
    assert_eq!(refusal.status, 1);
    assert_contains(&refusal.stderr, &["change 2 by ada"]);

    assert_contains(&apply_ports("current", &[1, 2, 3], "").stdout, &["unchanged"]);
    assert_eq!(apply_ports("next", &[1, 3], "").status, 0);
}

#[test]
fn merge_drops_no_edit_of_its_own_aborted_base() {
    let cluster = Cluster::start(1);
    let other = add_operator(&cluster, "ada");
    cluster.write_file("own", render_ports(&[1, 2]));
    cluster.run_expecting_success("policy apply own");
    cluster.write_file("own", render_ports(&[1]));
    cluster.run_expecting_success("policy apply own --merge --revert-after 1h");
    download_policy(&cluster, &other);
    cluster.run_expecting_success("change abort 2");

    cluster.refuse("policy apply own --merge", 1, "give --base 1");
    assert_eq!(fs::read_to_string(cluster.get_path("own")).unwrap(), render_ports(&[1]));
    // Another operator's merge does not revive the aborted edit.
    cluster.write_file("policy.hujson", render_ports(&[3, 1]));
    cluster.run_expecting_success(&format!("policy apply policy.hujson --merge {other}"));
    assert_eq!(cluster.run_expecting_success("policy get"), render_ports(&[3, 1, 2]));
    cluster.run_expecting_success("policy apply own --merge --base 1");
    assert_eq!(cluster.run_expecting_success("policy get"), render_ports(&[3, 1]));
}
