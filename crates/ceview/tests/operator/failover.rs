use rustix::process::Signal;

use crate::cluster::{Cluster, assert_contains, wait_until};

#[test]
fn commands_get_past_a_paused_controller_and_are_saved_once() {
    let cluster = Cluster::start(3);
    for index in 0..3 {
        cluster.signal_controller(index, Signal::STOP);
        let grants = [("*", "*", &*format!("tcp:{}", index + 1))];
        assert_eq!(cluster.apply_grants(&grants, "--timeout 90s")["id"], index + 1);
        assert_eq!(cluster.run("renumber 10.10.0.0/8 --timeout 90s").status, 1);
        cluster.signal_controller(index, Signal::CONT);
        cluster.run_expecting_success("controller status --wait --timeout 90s");
    }
    assert_eq!(cluster.get_json("change list").as_array().unwrap().len(), 3);
}

#[test]
fn without_a_majority_only_stale_reads_succeed() {
    let cluster = Cluster::start(3);
    cluster.apply_grants(&[("*", "*", "tcp:7")], "");
    cluster.run_expecting_success("controller status --wait");
    cluster.signal_controller(1, Signal::KILL);
    cluster.signal_controller(2, Signal::KILL);
    assert_contains(&cluster.run_expecting_success("policy get --stale"), &["tcp:7"]);
    let read = cluster.run("policy get --timeout 1s");
    assert_eq!((read.status, &*read.stdout), (1, ""), "{read:?}");

    cluster.signal_controller(0, Signal::STOP);
    let write = cluster.run("policy apply policy.hujson --timeout 1s");
    assert_eq!(write.status, 3, "{write:?}");
    assert_contains(&write.stderr, &["outcome of the request is unknown", "no answer"]);

    cluster.signal_controller(0, Signal::KILL);
    wait_until("a write is known not to be saved", || {
        let write = cluster.run("policy apply policy.hujson --timeout 1s");
        write.status == 1 && write.stderr.contains("nothing was changed")
    });
}
