//! Nodes return to a restored cluster whose lost history had excluded them.

use std::process::{Command, Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::administration::{Agent, wait_for_agent};
use crate::cluster::{Cluster, build_policy, wait_until};
use crate::old_disks::{spawn_agent, start_live_agent};

fn restore_backup(cluster: &mut Cluster) {
    run_restore(cluster, "restore backup --accept-loss");
}

fn run_restore(cluster: &mut Cluster, command: &str) {
    run_unconfirmed_restore(cluster, command);
    // Every node enrolls before the backup.
    cluster.run("node confirm-down nodes~lost");
}

fn run_unconfirmed_restore(cluster: &mut Cluster, command: &str) {
    cluster.kill(&[0]);
    std::fs::remove_dir_all(cluster.get_data_directory(0)).unwrap();
    std::fs::remove_file(cluster.get_path("operator.toml")).unwrap();
    cluster.create(0, command);
    cluster.grow_to(1);
}

#[track_caller]
fn wait_for_json(cluster: &Cluster, command: &str, is_expected: impl Fn(&Value) -> bool) -> Value {
    wait_until(&format!("`{command}` has the expected output"), || {
        let output = cluster.build_command(command).arg("--json").output().unwrap();
        serde_json::from_slice(&output.stdout).ok().filter(&is_expected)
    })
}

fn retire_authority_after_backup(cluster: &Cluster) {
    for command in ["backup backup", "rotate-ca", "status --wait", "retire-ca", "status --wait"] {
        cluster.run(&format!("controller {command}"));
    }
    wait_for_json(cluster, "events", |it| it.to_string().contains("announce 1 trust anchor"));
    // A rotation makes the node write its header, which has the anchors.
    cluster.run("key rotate --all --wait complete --wait-timeout 60s");
}

#[test]
fn only_a_new_token_makes_a_node_trust_a_retired_authority_again() {
    let mut cluster = Cluster::start(1);
    let old_option = format!("--token {}", cluster.run("token create --tag gateway"));
    let agent = Agent::spawn(&cluster, &old_option);
    wait_for_agent(&cluster);
    retire_authority_after_backup(&cluster);
    drop(agent);
    restore_backup(&mut cluster);

    let agent = Agent::spawn(&cluster, &old_option);
    wait_for_json(&cluster, "status --data-dir agent", |status| {
        status["error"].to_string().contains("not issued by this cluster's authority")
    });
    drop(agent);
    let _agent = Agent::enroll(&cluster);
}

#[test]
fn a_start_that_cannot_store_the_anchors_of_a_new_token_does_not_use_it_up() {
    let mut cluster = Cluster::start(1);
    let agent = Agent::enroll(&cluster);
    retire_authority_after_backup(&cluster);
    drop(agent);
    restore_backup(&mut cluster);
    std::fs::write(cluster.get_path("agent/token"), cluster.run("token create --tag gateway"))
        .unwrap();

    // The limit admits the list of tokens, but no page of the database.
    let script = r#"ulimit -f 1; exec "$0" agent --data-dir agent --name truck --listen "$1""#;
    let mut command = Command::new("sh");
    command.args(["-c", script, env!("CARGO_BIN_EXE_ceview"), &format!("{}:0", cluster.get_ip(7))]);
    let agent =
        Agent(command.current_dir(&cluster.directory).stderr(Stdio::null()).spawn().unwrap());
    wait_for_json(&cluster, "status --data-dir agent", |status| {
        status["error"].to_string().contains("not issued by this cluster's authority")
    });
    drop(agent);
    let _agent = Agent::spawn(&cluster, "");
    wait_for_agent(&cluster);
}

#[test]
fn a_new_token_also_reaches_the_nodes_that_a_start_omits() {
    let mut cluster = Cluster::start(1);
    let start_nodes = |cluster: &Cluster, node_count: u64, token: &str| {
        let agent = spawn_agent(cluster, "fleet", &format!("--nodes {node_count} --token {token}"));
        wait_for_json(cluster, "status --data-dir fleet", |statuses| {
            let statuses = statuses.as_array().into_iter().flatten();
            statuses.filter(|it| it["stop_reason"].is_null()).count() as u64 == node_count
        });
        agent
    };
    let agent = start_nodes(&cluster, 3, &cluster.run("token create --reusable --tag gateway"));
    retire_authority_after_backup(&cluster);
    drop(agent);
    restore_backup(&mut cluster);
    let token = cluster.run("token create --tag gateway");
    for node_count in [2, 3] {
        start_nodes(&cluster, node_count, &token);
    }
}

#[test]
fn a_node_that_the_lost_history_revoked_returns_without_a_restart() {
    let mut cluster = Cluster::start(1);
    let _agent = Agent::enroll(&cluster);
    wait_for_json(&cluster, "node show truck", |node| node["endpoints"][0].is_string());
    cluster.run("controller backup backup");
    cluster.run("node revoke truck --wait complete");
    wait_for_json(&cluster, "status --data-dir agent", |it| it["stop_reason"] == "revoked");
    restore_backup(&mut cluster);
    wait_for_json(&cluster, "status --data-dir agent", |it| {
        it["stop_reason"].is_null() && !it["relay"].is_null()
    });
    wait_for_agent(&cluster);
}

#[test]
fn revoked_peers_confirm_their_stops_again_after_a_restore() {
    let mut cluster = Cluster::start(1);
    let allow_all = r#"{"grants": [{"src": ["*"], "dst": ["*"], "ip": ["*"]}]}"#;
    std::fs::write(cluster.get_path("all.hujson"), allow_all).unwrap();
    std::fs::write(cluster.get_path("empty.hujson"), "{}").unwrap();
    let option = format!("--token {}", cluster.run("token create --reusable --tag gateway"));
    let names = ["scanner", "server"];
    let agents = names.map(|name| spawn_agent(&cluster, name, &option));
    wait_for_json(&cluster, "node list --state live", |nodes| nodes[1].is_object());
    cluster.run("policy apply all.hujson --force --wait complete");
    wait_until("the nodes peer", || {
        let output = cluster.build_command("ping --data-dir scanner --count 1 server").output();
        output.unwrap().status.success().then_some(())
    });
    for name in names {
        wait_for_json(&cluster, &format!("node show {name}"), |node| {
            node["endpoints"][0].is_string() && node["peer_count"] == 1
        });
    }
    let signal_agents =
        |signal| agents.iter().for_each(|it| kill_process(Pid::from_child(&it.0), signal).unwrap());
    signal_agents(Signal::STOP);
    cluster.run("node revoke scanner server --wait saved");
    cluster.run("controller backup backup");
    signal_agents(Signal::CONT);
    cluster.run("policy apply empty.hujson --force --wait complete --wait-timeout 60s");
    // Both agents have received the rejection, after which they do not dial for an hour.
    for name in names {
        wait_for_json(&cluster, &format!("status --data-dir {name}"), |status| {
            status["error"].to_string().contains("revoked")
        });
    }
    restore_backup(&mut cluster);
    for file in ["empty.hujson", "all.hujson"] {
        cluster.run(&format!("policy apply {file} --force --wait enforced --wait-timeout 30s"));
    }
}

#[test]
fn a_new_token_makes_a_node_trust_a_retired_authority_at_a_new_address() {
    let mut cluster = Cluster::start(1);
    let agent = Agent::enroll(&cluster);
    retire_authority_after_backup(&cluster);
    drop(agent);
    cluster.kill(&[0]);
    std::fs::remove_file(cluster.get_path("operator.toml")).unwrap();
    cluster.create(1, "restore backup --accept-loss");
    cluster.spawn(1);
    cluster.run("controller status --wait");
    let token = cluster.run("token create --tag gateway");
    let _agent = Agent::spawn(&cluster, &format!("--token {token}"));
    let status = wait_for_json(&cluster, "status --data-dir agent", |status| {
        status["stop_reason"].is_null() || status["error"].to_string().contains("authority")
    });
    assert!(status["stop_reason"].is_null(), "{}", status["error"]);
}

#[test]
fn the_token_of_another_restored_cluster_does_not_stop_an_enrolled_node() {
    let mut cluster = Cluster::start(1);
    drop(Agent::enroll(&cluster));
    cluster.kill(&[0]);
    let mut other = Cluster::new();
    other.create(1, "init --range 10.10.0.0/16 --config first.toml");
    other.create(0, "restore data-1 --accept-loss");
    other.grow_to(1);
    let token = other.run("token create --tag gateway");
    let _agent = Agent::spawn(&cluster, &format!("--token {token}"));
    wait_for_json(&cluster, "status --data-dir agent", |status| {
        status["error"].to_string().contains("may belong to another mesh")
    });
    cluster.spawn(0);
    wait_for_agent(&cluster);
}

#[test]
fn a_revoked_node_stops_although_its_new_token_has_no_known_controller_or_anchor() {
    let mut cluster = Cluster::start(1);
    drop(Agent::enroll(&cluster));
    cluster.create(1, "join");
    cluster.spawn(1);
    cluster.wait_until_healthy();
    for command in ["remove 1", "rotate-ca", "status --wait", "retire-ca", "status --wait"] {
        cluster.run(&format!("controller {command}"));
    }
    cluster.run("node revoke truck --wait saved");
    let token = cluster.run("token create --tag gateway");
    let _agent = Agent::spawn(&cluster, &format!("--token {token}"));
    let status = wait_for_json(&cluster, "status --data-dir agent", |status| {
        status["stop_reason"] == "revoked" || status["error"].to_string().contains("another mesh")
    });
    assert_eq!(status["stop_reason"], "revoked", "{}", status["error"]);
}

#[test]
fn a_node_follows_each_restore_although_the_clock_is_behind_the_epoch_of_the_first() {
    let mut cluster = Cluster::start(1);
    let _agent = Agent::enroll(&cluster);
    cluster.run("controller backup backup");
    let (mut epoch, mut change_id) =
        (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 86_400, 0);
    for is_other_machine in [true, false, true] {
        let mut command = "restore backup --accept-loss".to_owned();
        if is_other_machine {
            std::fs::remove_file(cluster.get_path("operator.toml.epoch")).ok();
            command += &format!(" --after-epoch {epoch}");
        }
        run_restore(&mut cluster, &command);
        wait_for_agent(&cluster);
        let overview = wait_for_json(&cluster, "overview", |_| true);
        let next = (overview["epoch"].as_u64().unwrap(), cluster.save_policy(&[0], 1));
        assert!(next.0 > epoch && next.1 > change_id, "{next:?} follows {epoch} and {change_id}");
        (epoch, change_id) = next;
    }
    std::fs::remove_file(cluster.get_path("operator.toml.epoch")).unwrap();
    restore_backup(&mut cluster);
    wait_until("the log has the value for --after-epoch", || {
        cluster.read_log(0).contains(&format!("node_epoch={epoch}")).then_some(())
    });
}

/// Restores as on another machine, and returns the new epoch.
fn restore_after_epoch(cluster: &mut Cluster, epoch: u64) -> u64 {
    std::fs::remove_file(cluster.get_path("operator.toml.epoch")).ok();
    run_restore(cluster, &format!("restore backup --accept-loss --after-epoch {epoch}"));
    wait_for_json(cluster, "overview", |_| true)["epoch"].as_u64().unwrap()
}

#[test]
fn the_epoch_of_a_restore_does_not_depend_on_the_age_of_its_source() {
    let mut cluster = Cluster::start(1);
    cluster.run("controller backup backup");
    std::thread::sleep(std::time::Duration::from_secs(1));
    let epoch = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 86_400;
    assert_eq!(restore_after_epoch(&mut cluster, epoch), epoch + 1);
}

/// A known issue: the second restore cannot know of the first.
#[test]
#[should_panic(expected = "the epoch did not increase")]
fn two_restores_after_the_same_future_epoch_are_ordered() {
    let mut cluster = Cluster::start(1);
    cluster.run("controller backup backup");
    let epoch = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 86_400;
    let first_epoch = restore_after_epoch(&mut cluster, epoch);
    std::thread::sleep(std::time::Duration::from_secs(1));
    assert!(restore_after_epoch(&mut cluster, epoch) > first_epoch, "the epoch did not increase");
}

#[test]
fn a_restore_lists_every_node_as_unreported_and_fails_max_ended() {
    // The source of a staged renumber predates the switch.
    for (option, has_renumber) in
        [("--manual-retire", true), ("--staged", true), ("--manual-retire", false)]
    {
        let mut cluster = Cluster::start(1);
        let agent = Agent::enroll(&cluster);
        let renumber = format!("renumber 100.64.0.0/10 {option}");
        let mut commands = ["controller backup backup", &renumber];
        commands.rotate_left(has_renumber.into());
        commands.iter().for_each(|command| drop(cluster.run(command)));
        drop(agent);
        restore_backup(&mut cluster);
        let agent = Agent::spawn(&cluster, "");
        wait_for_agent(&cluster);
        if !has_renumber {
            cluster.run(&renumber);
        }
        let id = &wait_for_json(&cluster, "change list --kind renumber", |_| true)[0]["id"];
        if option == "--staged" {
            cluster.run(&format!("change advance {id} --all"));
        }
        let entries = wait_for_json(&cluster, &format!("change old-addresses {id}"), |entries| {
            let mut entries = entries.as_array().unwrap().iter();
            entries.all(|it| it["reason"] == "a restore may have lost its reports")
        });
        assert_eq!(entries[0]["source"], "truck", "the list claims that no old address is used");
        drop(agent);
        wait_for_json(&cluster, &format!("change old-addresses {id}"), |it| it[1].is_object());
        let output = cluster
            .build_command(&format!("change approve-retire {id} --max-ended 0"))
            .output()
            .unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains("exceeds the limit of 0"), "{message}");
        assert!(message.contains("have not reported (1): truck\n"), "{message}");
    }
}

#[test]
fn a_retired_range_says_that_a_restore_may_have_lost_attempts() {
    let mut cluster = Cluster::start(1);
    cluster.run("renumber 100.64.0.0/10 --wait complete");
    cluster.run("controller backup backup");
    assert!(!cluster.run("range list").contains("restore"));
    restore_backup(&mut cluster);
    cluster.run("renumber 172.16.0.0/16 --wait complete");
    assert_eq!(cluster.run("range list").matches("a restore may have lost attempts").count(), 1);
}

#[test]
fn a_wait_for_a_node_that_has_not_resynced_has_no_end_time() {
    let mut cluster = Cluster::start(1);
    drop(Agent::enroll(&cluster));
    cluster.run("controller backup backup");
    restore_backup(&mut cluster);
    let text = cluster.run(&format!("change show {}", cluster.save_policy(&[0], 4321)));
    assert!(text.contains("truck") && !text.contains("at the latest"), "{text}");
}

#[test]
fn max_ended_trusts_no_record_that_starts_at_an_enrollment_after_a_restore() {
    let mut cluster = Cluster::start(1);
    let grants = r#"{"grants": [{"src": ["tag:gateway"], "dst": ["tag:gateway"], "ip": ["*"]}]}"#;
    cluster.try_save_policy(&cluster.connect(&[0]), grants.into()).unwrap();
    cluster.run("controller backup backup");
    restore_backup(&mut cluster);
    let token = cluster.run("token create --reusable --tag gateway");
    let _agent = spawn_agent(&cluster, "fleet", &format!("--nodes 2 --token {token}"));
    wait_for_json(&cluster, "node list --state live", |nodes| nodes[1].is_object());
    std::fs::write(cluster.get_path("empty.hujson"), "{}").unwrap();
    cluster.assert_fails(
        "policy apply empty.hujson --force --max-ended 0",
        1,
        "neither end reported",
    );
}

/// Saves `text` as a policy that has to queue, and returns the ID of its change.
fn queue_policy(cluster: &Cluster, text: &str) -> u64 {
    std::fs::write(cluster.get_path("policy.hujson"), text).unwrap();
    let output = cluster.run("policy apply policy.hujson --wait saved --json");
    let change: Value = serde_json::from_str(&output).unwrap();
    assert_eq!(change["state"], "queued");
    change["id"].as_u64().unwrap()
}

fn list_remedy_commands(cluster: &Cluster, id: u64) -> Vec<String> {
    let detail = wait_for_json(cluster, &format!("change show {id}"), |_| true);
    let remedies = detail["remedies"].as_array().unwrap().iter();
    remedies.map(|it| it["command"].as_str().unwrap().replace("ceview ", "")).collect()
}

#[test]
fn a_dry_run_after_a_restore_predicts_the_queue_and_the_wait_for_completion() {
    let mut cluster = Cluster::start(1);
    cluster.run("controller backup backup");
    run_unconfirmed_restore(&mut cluster, "restore backup --accept-loss");
    std::fs::write(cluster.get_path("policy.hujson"), build_policy(1)).unwrap();
    let predict_waits = |options: &str| {
        let text = cluster.run(&format!("policy apply policy.hujson --dry-run {options}"));
        ["It would queue", "confirm-down nodes~lost", "No offline node"].map(|it| text.contains(it))
    };
    assert_eq!(predict_waits(""), [true, true, false]);
    assert_eq!(predict_waits("--overlap"), [false, true, false]);
    cluster.run("node confirm-down nodes~lost");
    assert_eq!(predict_waits(""), [false, false, true]);
    cluster.run("policy apply policy.hujson --wait complete --wait-timeout 30s");
}

#[test]
fn the_remedies_after_a_restore_release_a_queue_that_reserved_names_hold() {
    let mut cluster = Cluster::start(1);
    let inventory = "name,address,tags,user\nr1,,tag:a,\nr2,,tag:a,\nr3,,tag:a,\n";
    std::fs::write(cluster.get_path("inventory.csv"), inventory).unwrap();
    cluster.run("inventory import inventory.csv");
    cluster.run("controller backup backup");
    run_unconfirmed_restore(&mut cluster, "restore backup --accept-loss");
    let id = queue_policy(&cluster, &build_policy(1));
    let mut commands = list_remedy_commands(&cluster, id);
    commands.retain(|command| command.starts_with("node "));
    assert_eq!(commands, ["node confirm-down nodes~lost", "node confirm-down --state reserved"]);
    commands.iter().for_each(|command| drop(cluster.run(command)));
    cluster.run(&format!("change wait {id} --until complete --timeout 30s"));
}

#[test]
fn the_confirmation_of_reserved_names_lists_the_changes_that_it_ends() {
    let mut cluster = Cluster::start(1);
    cluster.run("node add reserved");
    std::fs::write(cluster.get_path("policy.hujson"), build_policy(1)).unwrap();
    let aborted =
        wait_for_json(&cluster, "policy apply policy.hujson --staged", |_| true)["id"].take();
    cluster.run("controller backup backup");
    run_unconfirmed_restore(&mut cluster, "restore backup --accept-loss");
    cluster.run(&format!("change abort {aborted} --wait saved"));
    let apply = "policy apply policy.hujson --force --overlap";
    let applied = wait_for_json(&cluster, apply, |_| true)["id"].take();
    cluster.run("node confirm-down nodes~lost");
    let text = cluster.run("node confirm-down --state reserved");
    assert!(text.contains(&format!("2 changes: {aborted}, {applied}")), "{text}");
}

#[test]
fn a_removal_that_a_backup_holds_names_the_restore_and_offers_no_rollback() {
    let mut cluster = Cluster::start(1);
    let render_policy = |port| {
        format!(r#"{{"grants": [{{"src": ["tag:a"], "dst": ["tag:b"], "ip": ["tcp:{port}"]}}]}}"#)
    };
    let apply_policy = |port| {
        std::fs::write(cluster.get_path("policy.hujson"), render_policy(port)).unwrap();
        cluster.run("policy apply policy.hujson");
    };
    apply_policy(1);
    let agents = ["a", "b"].map(|name| {
        let token = cluster.run(&format!("token create --tag {name}"));
        start_live_agent(&cluster, name, &format!("--token {token}"))
    });
    wait_for_json(&cluster, "node show a", |node| node["peer_count"] == 1);
    drop(agents);
    wait_for_json(&cluster, "node list --state offline", |nodes| nodes[1].is_object());
    apply_policy(2);
    assert!(list_remedy_commands(&cluster, 2).contains(&"policy rollback 1".into()));
    cluster.run("controller backup backup");
    run_unconfirmed_restore(&mut cluster, "restore backup --accept-loss");

    let id = queue_policy(&cluster, &render_policy(3));
    for id in [2, id] {
        let text = cluster.run(&format!("change show {id}"));
        assert!(text.contains("restore lost") && text.contains("nodes~lost"), "{text}");
        assert!(!text.contains("rollback"), "{text}");
    }
}

/// Replaces the sole voter by one that is restored from the file `backup`.
fn restore_in_place(cluster: &mut Cluster) {
    cluster.kill(&[0]);
    std::fs::remove_dir_all(cluster.get_data_directory(0)).unwrap();
    std::fs::remove_file(cluster.get_path("operator.toml")).unwrap();
    cluster.create(0, "restore backup --accept-loss");
    cluster.grow_to(1);
}

/// A known issue: see `journal/bugs/restore-reuses-a-lost-address.md`.
#[test]
#[should_panic(expected = "a new node has the address of a lost one")]
fn a_new_node_avoids_the_addresses_of_a_lost_history_that_filled_the_range() {
    let mut cluster = Cluster::new();
    cluster.create(0, "init --range 10.10.0.0/28");
    cluster.grow_to(1);
    cluster.run("controller backup backup");
    let import_node = |cluster: &Cluster, name: &str| {
        std::fs::write(cluster.get_path("nodes.csv"), format!("name,tags\n{name},tag:a\n"))
            .unwrap();
        cluster.build_command("inventory import nodes.csv").output().unwrap().status.success()
    };
    let lost_count = (0..16).take_while(|it| import_node(&cluster, &format!("lost-{it}"))).count();
    assert_eq!(lost_count, 14, "the lost history has every address");
    restore_in_place(&mut cluster);
    assert!(!import_node(&cluster, "new"), "a new node has the address of a lost one");
}

/// A known issue: no message reaches an offline node.
#[test]
#[should_panic(expected = "the holder of a retired key has admitted the node")]
fn a_node_that_was_offline_at_a_retirement_refuses_the_retired_authority() {
    use crate::old_disks::{is_forwarding, spawn_agent, start_live_agent, stop_agent};
    let mut cluster = Cluster::start(1);
    let token = cluster.run("token create --tag tag:gateway");
    stop_agent(start_live_agent(&cluster, "truck", &format!("--token {token}")));
    for command in ["backup backup", "rotate-ca", "status --wait", "retire-ca"] {
        cluster.run(&format!("controller {command}"));
    }
    restore_in_place(&mut cluster);
    let _agent = spawn_agent(&cluster, "truck", "");
    let started_at = std::time::Instant::now();
    while started_at.elapsed().as_secs() < 60 {
        assert!(
            !is_forwarding(&cluster, "truck"),
            "the holder of a retired key has admitted the node"
        );
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
}
