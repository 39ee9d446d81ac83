//! Disks that hang, are slow or are full, and the files that survive them.

use std::process::Command;

use ceview_controller::provision::SavedState;

use crate::cluster::{Cluster, NODE_PORT, build_policy, wait_until};
use crate::faults::stop_thread;
use crate::old_disks::{start_live_agent, stop_agent};

/// Runs `action` while the writes of `machine` to its log do not return.
fn run_with_hung_disk(cluster: &Cluster, machine: usize, action: impl FnOnce() + Send) {
    let run = || {
        stop_thread(cluster, machine, "raft-log");
        action();
    };
    std::thread::scope(|scope| scope.spawn(run).join().unwrap());
}

fn wait_for_blocked_reason(cluster: &Cluster, id: u64, text: &str) {
    cluster.wait_for_status(0, id, |it| {
        it.blocked_reason.as_ref().is_some_and(|it| it.contains(text))
    });
}

#[test]
fn a_voter_whose_disk_hangs_is_reported_and_permits_no_removal_or_retirement() {
    let cluster = Cluster::start(3);
    cluster.run("controller transfer-leader 1");
    run_with_hung_disk(&cluster, 1, || {
        cluster.assert_fails("controller remove 3", 1, "would leave no majority");
        cluster.run("controller rotate-ca");
        cluster.assert_fails("controller retire-ca", 1, "controller 2 is unreachable or does not");
        wait_for_blocked_reason(&cluster, 2, "the disk has not answered");
        cluster.save_policy(&[0], 1);
    });
    cluster.wait_until_healthy();
    cluster.run("controller retire-ca");
}

#[test]
fn a_follower_whose_disk_hangs_keeps_applying_the_log() {
    let cluster = Cluster::start(3);
    cluster.run("controller transfer-leader 1");
    cluster.save_policy(&[1], 1);
    let count_stalls = || cluster.read_log(1).matches("reports are not committing").count();
    let expected_count = count_stalls();
    run_with_hung_disk(&cluster, 1, || std::thread::sleep(std::time::Duration::from_secs(12)));
    assert_eq!(count_stalls(), expected_count);
}

#[test]
fn a_stall_of_the_disks_that_has_ended_delays_no_election() {
    let mut cluster = Cluster::start(3);
    cluster.run("controller transfer-leader 3");
    cluster.wait_until_healthy();
    run_with_hung_disk(&cluster, 0, || {
        stop_thread(&cluster, 1, "raft-log");
        wait_for_blocked_reason(&cluster, 1, "the disk has not answered");
        cluster.send_signal(2, rustix::process::Signal::KILL);
    });
    cluster.wait_for_exit(2);
    let client = cluster.connect(&[0, 1]).with_timeout(std::time::Duration::from_secs(15));
    cluster.try_save_policy(&client, build_policy(1)).unwrap();
}

/// A library that makes each fsync of `log.tail`, which it recognizes by its size, take `DELAY_MS`
/// once the file `slow` exists.
const SLOW_DISK_SOURCE: &str = r#"
#include <sys/stat.h>
#include <unistd.h>
int fdatasync(int descriptor) {
    struct stat status = {0};
    fstat(descriptor, &status);
    return status.st_size == 256 << 10 && !access("slow", F_OK) ? usleep(DELAY_MS * 1000) : fsync(descriptor);
}"#;

/// Returns three voters with `SLOW_DISK_SOURCE`, whose disks are not slow yet. Controller 3 leads.
fn start_with_slow_disk_library(delay_ms: u32) -> Cluster {
    let mut cluster = Cluster::new();
    std::fs::write(cluster.get_path("slow.c"), SLOW_DISK_SOURCE).unwrap();
    let mut compiler = Command::new("cc");
    compiler.arg(format!("-DDELAY_MS={delay_ms}"));
    compiler.args(["-shared", "-fPIC", "-o", "slow.so", "slow.c"]).current_dir(&cluster.directory);
    assert!(compiler.status().unwrap().success());
    let library = cluster.get_path("slow.so");
    for (machine, subcommand) in ["init --range 10.10.0.0/16", "join", "join"].iter().enumerate() {
        cluster.create(machine, subcommand);
        cluster.spawn_with(machine, |command| {
            command.env("LD_PRELOAD", &library);
        });
    }
    cluster.wait_until_healthy();
    cluster.run("controller transfer-leader 3");
    cluster
}

#[test]
fn the_leadership_moves_to_a_voter_although_every_disk_is_slow() {
    let cluster = start_with_slow_disk_library(700);
    std::fs::write(cluster.get_path("slow"), "").unwrap();
    // Of the candidates of one term, the one with the highest ID wins.
    cluster.run("controller transfer-leader 1 --timeout 60s");
}

#[test]
fn controllers_keep_their_nodes_although_every_disk_is_slow() {
    let cluster = start_with_slow_disk_library(2500);
    let token = cluster.run("token create --tag tag:scanner");
    stop_agent(start_live_agent(&cluster, "scanner", &format!("--token {token}")));
    let count_stalls =
        || [0, 1, 2].map(|it| cluster.read_log(it).matches("reports are not committing").count());
    let expected_counts = count_stalls();
    std::fs::write(cluster.get_path("slow"), "").unwrap();
    let _agent = start_live_agent(&cluster, "scanner", "");
    cluster.save_policy(&[2], 1);
    assert_eq!(count_stalls(), expected_counts);
}

#[test]
fn a_controller_does_not_take_a_leader_without_a_majority_for_a_slow_one() {
    let mut cluster = Cluster::start(3);
    cluster.create(3, "join --non-voting");
    cluster.spawn(3);
    cluster.wait_until_healthy();
    cluster.run("controller transfer-leader 1");
    cluster.save_policy(&[3], 1);
    let count_stalls = |it: &Cluster| it.read_log(3).matches("reports are not committing").count();
    let previous_count = count_stalls(&cluster);
    cluster.kill(&[1, 2]);
    let killed_at = std::time::Instant::now();
    wait_until("it sends its nodes away", || {
        (count_stalls(&cluster) > previous_count).then_some(())
    });
    let elapsed = killed_at.elapsed();
    assert!(elapsed.as_secs() < 8, "elapsed={elapsed:?}");
}

#[test]
fn two_voters_with_slow_disks_elect_a_leader() {
    let mut cluster = start_with_slow_disk_library(2100);
    let first_term = cluster.wait_for_status(0, 1, |it| it.leader == Some(3)).term;
    std::fs::write(cluster.get_path("slow"), "").unwrap();
    cluster.kill(&[2]);
    cluster.wait_for_status(0, 1, |it| it.leader.is_some_and(|leader| leader != 3));
    let election_count = cluster.wait_for_status(0, 1, |_| true).term - first_term;
    assert!(election_count <= 4, "election_count={election_count}");
}

#[test]
fn the_status_shows_a_snapshot_that_cannot_be_written() {
    let mut cluster = Cluster::new();
    cluster.create(0, "init --range 10.10.0.0/16");
    cluster.edit_config(0, |text| text.replace("bytes = 33554432", "bytes = 1000000"));
    cluster.grow_to(1);
    let path = cluster.get_data_directory(0).join("snapshot");
    std::fs::remove_file(&path).and_then(|()| std::fs::create_dir(&path)).unwrap();
    cluster
        .try_save_policy(&cluster.connect(&[0]), build_policy(1) + &" ".repeat(2 << 20))
        .unwrap();
    wait_for_blocked_reason(&cluster, 1, "cannot write the snapshot");
    std::fs::remove_dir(&path).unwrap();
    cluster.wait_until_healthy();
}

#[test]
fn a_restore_changes_no_file_of_its_source_and_ranks_the_restored_cluster_higher() {
    let mut cluster = Cluster::start(1);
    cluster.save_policy(&[0], 1);
    cluster.kill(&[0]);
    let read_files = |cluster: &Cluster| {
        let directory = cluster.get_data_directory(0);
        ["log.redb", "log.tail", "snapshot"]
            .map(|name| std::fs::read(directory.join(name)).unwrap())
    };
    let read_position = |cluster: &Cluster, source| {
        let line = cluster.format_creation(2, &format!("restore {source}"));
        let text =
            String::from_utf8(cluster.build_command(&line).output().unwrap().stderr).unwrap();
        ["epoch ", "term ", "index "].map(|name| {
            let mut numbers = text.split_once(name).expect(&text).1.split([',', ';']);
            numbers.next().unwrap().parse::<u64>().unwrap()
        })
    };
    let files = read_files(&cluster);
    cluster.create(1, "restore data-0 --accept-loss --config new.toml");
    assert!(read_files(&cluster) == files);
    assert!(read_position(&cluster, "data-1") > read_position(&cluster, "data-0"));
}

#[test]
fn an_agent_enrolls_after_a_first_start_on_a_full_disk() {
    let cluster = Cluster::start(1);
    let options = format!("--token {}", cluster.run("token create --tag tag:gateway").trim());
    // An interrupted creation leaves a file of the full size, without redb's magic number.
    let directory = cluster.get_path("truck");
    std::fs::create_dir(&directory).unwrap();
    std::fs::write(directory.join("nodes.redb.empty"), vec![0; 1 << 20]).unwrap();
    let program = env!("CARGO_BIN_EXE_ceview");
    let script = format!(
        "trap '' XFSZ; ulimit -f 1; exec \"$0\" agent --name truck --data-dir truck {options}"
    );
    let output =
        Command::new("sh").args(["-c", &script, program]).current_dir(&cluster.directory).output();
    assert!(String::from_utf8(output.unwrap().stderr).unwrap().contains("File too large"));
    assert!(!directory.join("nodes.redb").exists());
    // Release 0.3.0 left that file under its final name.
    std::fs::write(directory.join("nodes.redb"), vec![0; 1 << 20]).unwrap();
    start_live_agent(&cluster, "truck", &options);
}

#[test]
fn an_agent_excludes_a_second_one_after_its_lock_file_is_deleted() {
    let cluster = Cluster::start(1);
    let token = cluster.run("token create --tag tag:gateway");
    let _agent = start_live_agent(&cluster, "truck", &format!("--token {token}"));
    std::fs::remove_file(cluster.get_path("truck/lock")).unwrap();
    let mut second = crate::old_disks::spawn_agent(&cluster, "truck", "");
    let status = wait_until("the second agent exits", || second.0.try_wait().unwrap());
    assert_eq!(status.code(), Some(1));
}

#[test]
fn a_node_that_starts_offline_keeps_a_new_token_until_it_has_the_new_addresses() {
    let mut cluster = Cluster::start(1);
    cluster.run("settings set offline_start_tags=tag:gateway");
    let token = cluster.run("token create --tag tag:gateway");
    stop_agent(start_live_agent(&cluster, "truck", &format!("--token {token}")));
    cluster.kill(&[0]);
    cluster.edit_config(0, |text| text.replace(&format!(":{NODE_PORT}"), ":7300"));
    cluster.grow_to(1);
    let path = cluster.get_path("truck/token");
    std::fs::write(&path, cluster.run("token create --tag tag:gateway")).unwrap();
    cluster.kill(&[0]);

    stop_agent(start_live_agent(&cluster, "truck", ""));
    assert!(path.exists());
    cluster.spawn(0);
    let _agent = start_live_agent(&cluster, "truck", "");
    wait_until("the token is deleted", || (!path.exists()).then_some(()));
}

#[test]
fn a_restore_refuses_a_forgotten_node_port_and_a_source_with_a_nested_directory() {
    let cluster = Cluster::new();
    cluster.run(
        "controller init --range 10.10.0.0/16 --data-dir old --host one --node-listen [::]:443",
    );
    let restore =
        "controller restore old --data-dir new --host one --accept-loss --config new.toml";
    cluster.assert_fails(restore, 1, "nodes connect to one:443");
    cluster.run(&format!("{restore} --node-listen [::]:443"));
    std::fs::rename(cluster.get_path("new"), cluster.get_path("old/new")).unwrap();
    cluster.assert_fails(restore, 1, "contains another data directory");
}

#[test]
fn a_restore_raises_the_version_of_an_unchanged_list_of_controllers() {
    let cluster = Cluster::new();
    cluster.run("controller init --range 10.10.0.0/16 --data-dir old --host one");
    cluster.run("controller restore old --data-dir new --host one --accept-loss --config new.toml");
    let [old_version, new_version] = ["old", "new"]
        .map(|name| SavedState::load(&cluster.get_path(name)).unwrap().mesh.cluster().version);
    assert!(new_version > old_version);
}

#[test]
fn a_transfer_to_a_voter_whose_disk_hangs_does_not_pause_writes() {
    let cluster = Cluster::start(3);
    cluster.run("controller transfer-leader 1");
    run_with_hung_disk(&cluster, 1, || {
        cluster.save_policy(&[0], 1);
        std::thread::scope(|scope| {
            let transfer = scope.spawn(|| {
                cluster.assert_fails("controller transfer-leader 2", 1, "unreachable or behind")
            });
            for port in (2..).take_while(|_| !transfer.is_finished()) {
                let started_at = std::time::Instant::now();
                cluster.save_policy(&[0], port);
                let duration = started_at.elapsed();
                assert!(duration.as_secs() < 4, "a write took duration={duration:?}");
            }
        });
    });
}

#[test]
fn writes_that_wait_for_a_hung_disk_do_not_advance_the_replicated_clock() {
    use std::time::{Duration, Instant};
    let cluster = Cluster::start(2);
    cluster.run("controller transfer-leader 1");
    let read_clock = || {
        cluster.run("controller backup backup");
        Duration::from_millis(SavedState::load(&cluster.get_path("backup")).unwrap().mesh.now().0)
    };
    let (started_at, initial_time) = (Instant::now(), read_clock());
    run_with_hung_disk(&cluster, 1, || {
        let client = cluster.connect(&[0]).with_timeout(Duration::from_millis(500));
        std::thread::scope(|scope| {
            for _ in 0..20 {
                scope.spawn(|| cluster.try_save_policy(&client, build_policy(1)).unwrap_err());
                std::thread::sleep(Duration::from_millis(500));
            }
        });
    });
    cluster.wait_until_healthy();
    let (gain, elapsed) = (read_clock() - initial_time, started_at.elapsed());
    assert!(gain + Duration::from_secs(6) < elapsed, "gain={gain:?} elapsed={elapsed:?}");
}
