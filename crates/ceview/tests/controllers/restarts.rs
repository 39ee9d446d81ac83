//! Restarts of a voter while another is down.

use rustix::process::Signal;
use tempfile::TempDir;

use crate::cluster::{Cluster, SHORT_TIMEOUT, build_policy, copy_directory};

/// Three voters. With `has_runtime_directory`, each has one on a tmpfs.
struct Fixture {
    cluster: Cluster,
    runtime_directory: Option<TempDir>,
}

impl Fixture {
    fn start(has_runtime_directory: bool) -> Self {
        let runtime_directory =
            has_runtime_directory.then(|| tempfile::tempdir_in("/dev/shm").unwrap());
        let mut fixture = Self { cluster: Cluster::new(), runtime_directory };
        for (machine, command) in ["init --range 10.10.0.0/16", "join", "join"].iter().enumerate() {
            fixture.cluster.create(machine, command);
            fixture.spawn(machine);
        }
        fixture.cluster.wait_until_healthy();
        fixture.cluster.save_policy(&[0], 1);
        fixture
    }

    fn spawn(&mut self, machine: usize) {
        self.cluster.spawn_with(machine, |command| {
            command.envs(self.runtime_directory.iter().map(|it| ("RUNTIME_DIRECTORY", it.path())));
        });
    }

    /// Stops `machine` once `sponsor`, the only other voter that runs, must be its sponsor.
    fn stop(&mut self, machine: usize, sponsor: usize, signal: Signal) {
        let id = machine as u64 + 1;
        let index = self.cluster.wait_for_status(machine, id, |_| true).applied_index;
        self.cluster.wait_for_status(sponsor, id, |it| it.applied_index >= index + 15);
        self.cluster.send_signal(machine, signal);
        self.cluster.wait_for_exit(machine);
    }

    fn copy_disk(&self, machine: usize) {
        copy_directory(&self.cluster.get_data_directory(machine), &self.cluster.get_path("image"));
    }

    /// Starts `machine` from the copy, and requires that it waits for controller 3.
    #[track_caller]
    fn assert_copy_waits(&mut self, machine: usize) {
        let directory = self.cluster.get_data_directory(machine);
        copy_directory(&self.cluster.get_path("image"), &directory);
        std::fs::remove_file(directory.join("origin")).unwrap();
        self.spawn(machine);
        let id = machine as u64 + 1;
        self.cluster.wait_for_status(machine, id, |it| it.awaited_controllers == [3]);
        let client = self.cluster.connect(&[0, 1]).with_timeout(2 * SHORT_TIMEOUT);
        self.cluster.runtime.block_on(client.get_policy()).unwrap_err();
        self.cluster.wait_for_status(machine, id, |it| it.awaited_controllers == [3]);
    }
}

fn assert_restarts_need_only_a_majority(has_runtime_directory: bool, signal: Signal) {
    let mut fixture = Fixture::start(has_runtime_directory);
    fixture.cluster.kill(&[2]);
    for (port, machine) in (2..).zip([0, 1, 1, 0]) {
        fixture.stop(machine, 1 - machine, signal);
        fixture.spawn(machine);
        fixture.cluster.assert_policy(&[0, 1], port - 1);
        fixture.cluster.save_policy(&[machine], port);
    }
    fixture.spawn(2);
    fixture.cluster.assert_policy(&[0, 1, 2], 5);
}

#[test]
fn two_of_three_voters_save_changes_through_clean_restarts() {
    assert_restarts_need_only_a_majority(false, Signal::TERM);
}

#[test]
fn two_of_three_voters_save_changes_through_crashes_within_one_boot() {
    assert_restarts_need_only_a_majority(true, Signal::KILL);
}

#[test]
fn an_image_of_a_stopped_voter_waits_if_that_voter_has_run_since() {
    let mut fixture = Fixture::start(false);
    fixture.cluster.kill(&[2]);
    fixture.stop(1, 0, Signal::TERM);
    fixture.copy_disk(1);
    fixture.spawn(1);
    fixture.cluster.save_policy(&[1], 2);
    fixture.cluster.kill(&[1]);
    fixture.assert_copy_waits(1);
    fixture.spawn(2);
    fixture.cluster.assert_policy(&[0, 1, 2], 2);
}

#[test]
fn a_disk_that_is_rolled_back_within_one_boot_and_one_run_waits() {
    for signal in [Signal::KILL, Signal::TERM] {
        let mut fixture = Fixture::start(true);
        fixture.cluster.kill(&[2]);
        fixture.stop(1, 0, Signal::TERM);
        // The image has the log with which the last run began.
        fixture.copy_disk(1);
        std::fs::remove_file(fixture.cluster.get_path("image/last-run")).unwrap();
        fixture.spawn(1);
        fixture.cluster.save_policy(&[1], 2);
        fixture.stop(1, 0, signal);
        fixture.assert_copy_waits(1);
        fixture.spawn(2);
        fixture.cluster.assert_policy(&[0, 1, 2], 2);
    }
}

#[test]
fn a_sole_voter_detects_a_rollback_of_its_mounted_file_system() {
    let runtime_directory = Some(tempfile::tempdir_in("/dev/shm").unwrap());
    let mut fixture = Fixture { cluster: Cluster::new(), runtime_directory };
    fixture.cluster.create(0, "init --range 10.10.0.0/16");
    fixture.copy_disk(0);
    for port in 1..3 {
        fixture.spawn(0);
        fixture.cluster.save_policy(&[0], port);
        fixture.cluster.kill(&[0]);
    }
    let directory = fixture.cluster.get_data_directory(0);
    copy_directory(&fixture.cluster.get_path("image"), &directory);
    // A rollback keeps the creation time of this file, so nothing on the disk shows it.
    std::fs::remove_file(directory.join("origin")).unwrap();
    for _ in 0..2 {
        fixture.spawn(0);
        fixture.cluster.wait_for_status(0, 1, |status| {
            assert_ne!(status.leader, Some(1), "the old disk leads");
            status.blocked_reason.as_ref().is_some_and(|it| it.contains("was rolled back"))
        });
        fixture.cluster.kill(&[0]);
    }
}

/// A known issue: after a power loss, the voter has the inputs of one with an old disk.
#[test]
#[should_panic(expected = "a majority runs and saves nothing")]
fn two_of_three_voters_save_changes_after_a_power_loss_of_one() {
    let mut cluster = Cluster::start(3);
    cluster.kill(&[2, 1]);
    cluster.spawn(1);
    let client = cluster.connect(&[0, 1]).with_timeout(3 * SHORT_TIMEOUT);
    cluster.try_save_policy(&client, build_policy(1)).expect("a majority runs and saves nothing");
}
