use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use ceview_api::controllers::ControllerRole;
use ceview_api::{Operation, PolicyRequest};
use rustix::process::Signal;

use crate::cluster::{Cluster, SHORT_TIMEOUT, build_policy, copy_directory};

const ALL: [usize; 3] = [0, 1, 2];

fn find_leader(cluster: &Cluster) -> usize {
    cluster.wait_until_healthy().leader.unwrap() as usize - 1
}

/// Leaves a copy of the data directory of `machine` in `old-disk`.
fn copy_disk(cluster: &mut Cluster, machine: usize) {
    cluster.kill(&[machine]);
    copy_directory(&cluster.get_data_directory(machine), &cluster.get_path("old-disk"));
    cluster.spawn(machine);
    cluster.wait_until_healthy();
}

fn start_from_old_disk(cluster: &mut Cluster, machine: usize) {
    copy_directory(&cluster.get_path("old-disk"), &cluster.get_data_directory(machine));
    cluster.spawn(machine);
}

/// Stops the thread `name` of `machine`, until the calling thread ends.
pub fn stop_thread(cluster: &Cluster, machine: usize, name: &str) {
    let tasks = std::fs::read_dir(format!("/proc/{}/task", cluster.get_pid(machine).as_raw_pid()));
    let mut paths = tasks.unwrap().map(|task| task.unwrap().path());
    let path =
        paths.find(|it| std::fs::read_to_string(it.join("comm")).is_ok_and(|it| it.trim() == name));
    let thread_id: i32 = path.unwrap().file_name().unwrap().to_str().unwrap().parse().unwrap();
    for request in [libc::PTRACE_SEIZE, libc::PTRACE_INTERRUPT] {
        // SAFETY: these requests ignore the address, and take no pointer as their data.
        let result = unsafe { libc::ptrace(request, thread_id, 0_usize, 0_usize) };
        assert_eq!(result, 0, "ptrace: {}", std::io::Error::last_os_error());
    }
}

#[test]
fn a_controller_whose_state_lags_neither_keeps_nor_gets_the_leadership() {
    let mut cluster = Cluster::start(3);
    let lagging = find_leader(&cluster);
    let others = [(lagging + 1) % 3, (lagging + 2) % 3];
    let wait_for_leader_among = |cluster: &Cluster, machines: &[usize]| {
        let is_among = |id: u64| machines.contains(&(id as usize - 1));
        let status = cluster.wait_for_status(machines[0], machines[0] as u64 + 1, |status| {
            status.leader.is_some_and(is_among)
        });
        status.leader.unwrap() as usize - 1
    };
    let check_leaders = || {
        stop_thread(&cluster, lagging, "apply");
        let leader = wait_for_leader_among(&cluster, &others);
        cluster.save_policy(&others, 1);
        let last = 3 - lagging - leader;
        let get_term =
            |cluster: &Cluster| cluster.wait_for_status(last, last as u64 + 1, |_| true).term;
        let term = get_term(&cluster);
        cluster.send_signal(leader, Signal::TERM);
        assert_eq!(cluster.wait_for_exit(leader), Some(0));
        wait_for_leader_among(&cluster, &[last]);
        cluster.save_policy(&[last], 2);
        assert_eq!(get_term(&cluster), term + 1, "the lagging controller led in between");
    };
    std::thread::scope(|scope| drop(scope.spawn(check_leaders)));
    cluster.assert_policy(&[lagging], 2);
}

#[test]
fn each_request_is_saved_once_while_leaders_are_killed_paused_and_stopped() {
    let mut cluster = Cluster::start(3);
    let is_done = Arc::new(AtomicBool::new(false));
    let writers = [0, 1, 2].map(|index| {
        let (client, is_done) =
            (cluster.connect(&[index, (index + 1) % 3, (index + 2) % 3]), is_done.clone());
        cluster.runtime.spawn(async move {
            let mut saved = BTreeMap::new();
            for port in (1 + index as u16..60_000)
                .step_by(3)
                .take_while(|_| !is_done.load(Ordering::Relaxed))
            {
                let request =
                    PolicyRequest { text: build_policy(port), ..PolicyRequest::default() };
                let id = client.submit_change(&Operation::ApplyPolicy(request)).await.unwrap().id;
                assert!(saved.last_key_value().is_none_or(|(&last_id, _)| last_id < id));
                saved.insert(id, port);
            }
            saved
        })
    });
    for signal in [Signal::KILL, Signal::STOP, Signal::TERM, Signal::KILL] {
        let leader = find_leader(&cluster);
        let survivor = (leader + 1) % 3;
        cluster.send_signal(leader, signal);
        cluster.wait_for_status(survivor, survivor as u64 + 1, |status| {
            status.leader.is_some_and(|id| id != leader as u64 + 1)
        });
        if signal == Signal::STOP {
            cluster.send_signal(leader, Signal::CONT);
        } else {
            assert_eq!(cluster.wait_for_exit(leader), (signal == Signal::TERM).then_some(0));
            cluster.spawn(leader);
        }
    }
    cluster.wait_until_healthy();
    is_done.store(true, Ordering::Relaxed);
    let saved: Vec<_> =
        writers.into_iter().flat_map(|writer| cluster.runtime.block_on(writer).unwrap()).collect();
    let &(last_id, last_port) = saved.iter().max().unwrap();
    let mut ids: Vec<_> = saved.iter().map(|&(id, _)| id).collect();
    ids.sort_unstable();
    // A request that was saved twice would leave an ID that no reply named.
    assert_eq!(ids, (1..=last_id).collect::<Vec<_>>());
    cluster.assert_policy(&ALL, last_port);
}

#[test]
fn concurrent_reads_on_a_repeatedly_paused_follower_see_every_earlier_save() {
    const LAST_ID: u64 = 60;
    let cluster = Cluster::start(3);
    let leader = find_leader(&cluster);
    let follower = (leader + 1) % 3;
    let saved_id = Arc::new(AtomicU64::new(0));
    let readers = [(); 8].map(|()| {
        let (client, saved_id) = (cluster.connect(&[follower]), saved_id.clone());
        cluster.runtime.spawn(async move {
            let mut min_id = 0;
            while min_id < LAST_ID {
                min_id = saved_id.load(Ordering::SeqCst);
                let id = client.get_policy().await.unwrap().id;
                assert!(id >= min_id, "id={id} min_id={min_id}");
            }
        })
    });
    let client = cluster.connect(&[leader]);
    for port in 1..=LAST_ID as u16 {
        let is_paused = port % 4 == 1;
        cluster.send_signal(follower, if is_paused { Signal::STOP } else { Signal::CONT });
        saved_id
            .store(cluster.try_save_policy(&client, build_policy(port)).unwrap(), Ordering::SeqCst);
    }
    readers.into_iter().for_each(|reader| cluster.runtime.block_on(reader).unwrap());
}

#[test]
fn a_leader_without_a_majority_says_so_and_refuses_reads_and_saves() {
    let cluster = Cluster::start(3);
    let leader = find_leader(&cluster);
    let followers = [(leader + 1) % 3, (leader + 2) % 3];
    followers.into_iter().for_each(|machine| cluster.send_signal(machine, Signal::STOP));
    cluster.wait_for_status(leader, leader as u64 + 1, |status| {
        status.role == ControllerRole::Isolated
    });
    let client = cluster.connect(&[leader]).with_timeout(SHORT_TIMEOUT);
    cluster.runtime.block_on(client.get_policy()).unwrap_err();
    cluster.try_save_policy(&client, build_policy(1)).unwrap_err();
    cluster.runtime.block_on(client.with_stale_reads(true).get_policy()).unwrap();
    followers.into_iter().for_each(|machine| cluster.send_signal(machine, Signal::CONT));
    cluster.wait_until_healthy();
}

#[test]
fn a_change_survives_killing_every_controller_just_after_it_is_saved() {
    let mut cluster = Cluster::start(3);
    for port in 1..=4 {
        cluster.save_policy(&[usize::from(port) % 3], port);
        cluster.kill(&ALL);
        ALL.into_iter().for_each(|machine| cluster.spawn(machine));
        cluster.assert_policy(&ALL, port);
    }
    assert_eq!(cluster.count_changes(0), 4);
}

#[test]
fn an_old_disk_waits_for_the_other_holder_of_a_saved_change() {
    let mut cluster = Cluster::start(3);
    cluster.save_policy(&ALL, 1);
    copy_disk(&mut cluster, 1);
    cluster.send_signal(2, Signal::STOP);
    // More than the socket buffers hold, so that machine 2 cannot find the change there.
    for _ in 0..3 {
        cluster
            .try_save_policy(&cluster.connect(&[0, 1]), build_policy(2) + &" ".repeat(6 << 20))
            .unwrap();
    }
    cluster.save_policy(&[0, 1], 3);
    cluster.kill(&[0, 1]);
    cluster.send_signal(2, Signal::CONT);
    start_from_old_disk(&mut cluster, 1);

    // Machines 1 and 2 form a majority, and neither holds the last change.
    let status = cluster.wait_for_status(1, 2, |status| status.awaited_controllers == [1]);
    assert_eq!(status.role, ControllerRole::Recovering);
    let client = cluster.connect(&[1, 2]).with_timeout(3 * SHORT_TIMEOUT);
    cluster.runtime.block_on(client.get_policy()).unwrap_err();
    assert!(cluster.run("controller status").contains("cannot reach controller 1 at"));

    cluster.spawn(0);
    cluster.assert_policy(&ALL, 3);
}

#[test]
fn an_old_disk_rejoins_a_working_majority_while_another_voter_is_down() {
    let mut cluster = Cluster::start(5);
    copy_disk(&mut cluster, 1);
    cluster.save_policy(&[1], 1);
    cluster.kill(&[1, 4]);
    start_from_old_disk(&mut cluster, 1);
    cluster.assert_policy(&[1], 1);
    cluster.kill(&[0]);
    cluster.save_policy(&[1], 2);
    cluster.assert_policy(&[1, 2, 3], 2);
}

#[test]
fn a_disk_from_when_the_controller_was_alone_does_not_form_its_own_cluster() {
    let mut cluster = Cluster::new();
    cluster.create(0, "init --range 10.10.0.0/16");
    copy_directory(&cluster.get_data_directory(0), &cluster.get_path("old-disk"));
    cluster.grow_to(3);
    cluster.kill(&[0]);
    cluster.save_policy(&[1, 2], 1);
    start_from_old_disk(&mut cluster, 0);
    cluster.assert_policy(&ALL, 1);
    assert_eq!(cluster.wait_until_healthy().controllers.len(), 3);
}

#[test]
fn a_disk_from_when_the_controller_was_alone_waits_for_stalled_peers() {
    let mut cluster = Cluster::new();
    cluster.create(0, "init --range 10.10.0.0/16");
    copy_directory(&cluster.get_data_directory(0), &cluster.get_path("old-disk"));
    cluster.grow_to(3);
    cluster.save_policy(&[0], 1);
    cluster.kill(&[0]);
    copy_directory(&cluster.get_path("old-disk"), &cluster.get_data_directory(0));
    cluster.edit_config(0, |text| text.replace("\"900ms\"", "\"4s\""));
    (1..3).for_each(|machine| cluster.send_signal(machine, Signal::STOP));
    cluster.spawn(0);
    let client = cluster.connect(&[0]).with_timeout(SHORT_TIMEOUT);
    cluster.runtime.block_on(client.get_policy()).unwrap_err();
    (1..3).for_each(|machine| cluster.send_signal(machine, Signal::CONT));
    cluster.assert_policy(&ALL, 1);
}

#[test]
fn a_controller_that_missed_compacted_entries_installs_a_snapshot() {
    let mut cluster = Cluster::start(3);
    cluster.kill(&ALL);
    for machine in ALL {
        cluster.edit_config(machine, |text| text.replace("bytes = 33554432", "bytes = 1000000"));
        cluster.spawn(machine);
    }
    cluster.wait_until_healthy();
    cluster.kill(&[2]);
    for _ in 0..2 {
        cluster
            .try_save_policy(&cluster.connect(&[0, 1]), build_policy(1) + &" ".repeat(3 << 20))
            .unwrap();
        for id in [1, 2] {
            let applied_index = cluster.wait_for_status(0, 1, |_| true).applied_index;
            cluster.wait_for_status(0, id, |status| {
                status.snapshot_index > 0 && status.applied_index > applied_index + 3
            });
        }
    }
    cluster.save_policy(&[0, 1], 2);
    cluster.spawn(2);
    cluster.assert_policy(&[2], 2);
    assert!(cluster.read_log(2).contains("installing a snapshot"));
    cluster.kill(&ALL);
    ALL.into_iter().for_each(|machine| cluster.spawn(machine));
    cluster.assert_policy(&ALL, 2);
}

#[test]
fn full_disks_stop_saves_until_space_returns() {
    let mut cluster = Cluster::start(3);
    let leader = find_leader(&cluster);
    let [second, third] = [(leader + 1) % 3, (leader + 2) % 3];
    let wait_for_disk_error = |machine: usize| {
        let is_failing = |reason: &String| reason.contains("cannot write the log");
        cluster.wait_for_status(machine, machine as u64 + 1, |status| {
            status.blocked_reason.as_ref().is_some_and(is_failing)
        });
    };
    cluster.set_disk_full(leader, true);
    wait_for_disk_error(leader);
    cluster.save_policy(&[second, third], 1);

    cluster.set_disk_full(second, true);
    wait_for_disk_error(second);
    let client = cluster.connect(&ALL).with_timeout(SHORT_TIMEOUT);
    cluster.try_save_policy(&client, build_policy(2)).unwrap_err();

    ALL.into_iter().for_each(|machine| cluster.set_disk_full(machine, false));
    cluster.wait_until_healthy();
    // Only the two controllers whose writes failed hold the next change.
    cluster.kill(&[third]);
    cluster.save_policy(&[leader, second], 3);
    cluster.kill(&[leader, second]);
    ALL.into_iter().for_each(|machine| cluster.spawn(machine));
    cluster.assert_policy(&ALL, 3);
}
