//! Elections that the controllers' pings start, long before Raft's own timers would.

use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::cluster::{Cluster, wait_until};

/// Raft's timers start no election before this, and pings do after a third of it.
const ELECTION_TIMEOUT: Duration = Duration::from_secs(9);

/// Controller 1 leads, and the others have had an answer from it in its term.
fn start_cluster() -> Cluster {
    let mut cluster = Cluster::start(3);
    for machine in 1..3 {
        cluster.kill(&[machine]);
        cluster.edit_config(machine, |text| {
            text.replace("\"900ms\"", &format!("\"{ELECTION_TIMEOUT:?}\""))
        });
        cluster.spawn(machine);
        cluster.wait_until_healthy();
    }
    cluster.run("controller transfer-leader 1");
    let client = cluster.connect(&[0]);
    let get_index = || {
        cluster.runtime.block_on(client.get_cluster_status()).ok()?.controllers[1]
            .status
            .as_ref()
            .map(|it| it.applied_index)
    };
    // The log grows by a few dozen entries a second, and these controllers ping twice a second.
    let start_index = wait_until("controller 2 has a status", get_index);
    wait_until("several pings have been answered", || {
        get_index().filter(|&it| it > start_index + 60)
    });
    cluster
}

fn assert_fast_election(cluster: &Cluster) {
    let started_at = Instant::now();
    wait_until("a follower campaigns", || {
        let logs = cluster.read_log(1) + &cluster.read_log(2);
        logs.contains("a majority has lost the leader").then_some(())
    });
    cluster.save_policy(&[1, 2], 1);
    assert!(started_at.elapsed() < ELECTION_TIMEOUT, "elapsed={:?}", started_at.elapsed());
}

#[test]
fn a_killed_leader_is_replaced_before_the_election_timeout() {
    let mut cluster = start_cluster();
    cluster.kill(&[0]);
    assert_fast_election(&cluster);
}

#[test]
fn a_paused_leader_is_replaced_before_the_election_timeout() {
    let cluster = start_cluster();
    cluster.send_signal(0, Signal::STOP);
    assert_fast_election(&cluster);
}
