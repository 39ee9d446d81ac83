//! Disks from when the cluster had one or two voters.

use std::convert::identity;
use std::fs::File;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use ceview_api::controllers::ControllerRole;
use ceview_api::{Client, Config};
use ceview_model::MembershipStamp;
use rustix::process::Signal;

use crate::administration::Agent;
use crate::cluster::{Cluster, PEER_PORT, SHORT_TIMEOUT, build_policy, copy_directory, wait_until};

/// Grows a cluster from `old_count` to `new_count` voters, and saves policy 1. Also returns the
/// operator's configuration from before the growth.
fn grow_cluster(old_count: usize, new_count: usize) -> (Cluster, Config) {
    let mut cluster = Cluster::start(old_count);
    let old_config = cluster.load_config();
    for machine in 0..old_count {
        cluster.kill(&[machine]);
        let copy = cluster.get_path(&format!("old-{machine}"));
        copy_directory(&cluster.get_data_directory(machine), &copy);
        cluster.spawn(machine);
    }
    for machine in old_count..new_count {
        cluster.create(machine, "join");
        cluster.spawn(machine);
    }
    cluster.wait_until_healthy();
    cluster.save_policy(&[0], 1);
    (cluster, old_config)
}

fn copy_old_files(cluster: &Cluster, machine: usize) {
    let copy = cluster.get_path(&format!("old-{machine}"));
    copy_directory(&copy, &cluster.get_data_directory(machine));
}

/// Starts `machine` from an old disk that nothing marks as such: an image that the operator has
/// confirmed, or one that was rolled back while it stayed mounted.
fn start_from_old_image(cluster: &mut Cluster, machine: usize) {
    copy_old_files(cluster, machine);
    std::fs::remove_file(cluster.get_data_directory(machine).join("origin")).ok();
    cluster.spawn(machine);
}

/// Waits until the old disks have elected a leader, and returns a client that knows no better.
fn wait_for_fork(cluster: &Cluster, old_config: &Config) -> Client {
    let client = Client::new(old_config).unwrap();
    wait_until("the fork answers", || cluster.runtime.block_on(client.get_policy()).ok());
    client
}

#[test]
fn forked_controllers_refuse_a_current_operator_and_rejoin_without_their_logs() {
    for (old_count, new_count) in [(1, 3), (2, 5)] {
        let (mut cluster, old_config) = grow_cluster(old_count, new_count);
        let all = Vec::from_iter(0..new_count);
        cluster.kill(&all);
        (0..old_count).for_each(|machine| start_from_old_image(&mut cluster, machine));
        wait_for_fork(&cluster, &old_config);

        let client = cluster.connect(&all).with_timeout(SHORT_TIMEOUT);
        cluster.runtime.block_on(client.get_policy()).unwrap_err();
        cluster.try_save_policy(&client, build_policy(2)).unwrap_err();

        (old_count..new_count).for_each(|machine| cluster.spawn(machine));
        cluster.assert_policy(&all, 1);
        assert_eq!(cluster.wait_until_healthy().controllers.len(), new_count);
        assert!(cluster.get_data_directory(0).join("discarded.backup").exists());
    }
}

#[test]
fn a_fork_that_saved_a_request_exits_until_it_is_replaced() {
    let (mut cluster, old_config) = grow_cluster(1, 3);
    cluster.kill(&[0, 1, 2]);
    start_from_old_image(&mut cluster, 0);
    cluster.try_save_policy(&wait_for_fork(&cluster, &old_config), build_policy(2)).unwrap();

    (1..3).for_each(|machine| cluster.spawn(machine));
    assert_eq!(cluster.wait_for_exit(0), Some(1));
    cluster.assert_fails("controller run --data-dir data-0", 1, "join --replace 1");

    // The others have restarted, so they wait for controller 1 and cannot save its removal.
    std::fs::remove_file(cluster.get_data_directory(0).join("forked")).unwrap();
    cluster.spawn(0);
    cluster.assert_policy(&[0, 1, 2], 1);
}

#[test]
fn a_fork_admits_no_node_and_refuses_no_token_of_the_grown_cluster() {
    let (mut cluster, old_config) = {
        let mut cluster = Cluster::start(1);
        let token = cluster.run("token create --tag tag:gateway");
        drop(start_live_agent(&cluster, "truck", &format!("--token {token}")));
        cluster.kill(&[0]);
        copy_directory(&cluster.get_data_directory(0), &cluster.get_path("old-0"));
        let old_config = cluster.load_config();
        cluster.grow_to(3);
        (cluster, old_config)
    };
    run_agent_until_it_stores_address(&cluster, "truck", 2);
    let token = cluster.run("token create --tag tag:gateway");
    cluster.kill(&[0, 1, 2]);
    start_from_old_image(&mut cluster, 0);
    wait_for_fork(&cluster, &old_config);

    let mut agents = [("truck", String::new()), ("dock", format!("--token {token}"))]
        .map(|(name, options)| (name, spawn_agent(&cluster, name, &options)));
    std::thread::sleep(2 * SHORT_TIMEOUT);
    for (name, agent) in &mut agents {
        assert!(agent.0.try_wait().unwrap().is_none(), "name={name} has exited");
        assert!(!is_forwarding(&cluster, name), "name={name} has a lease from the fork");
    }
    (1..3).for_each(|machine| cluster.spawn(machine));
    for (name, _) in &agents {
        wait_until("the node forwards", || is_forwarding(&cluster, name).then_some(()));
    }
}

fn run_agent_until_it_stores_address(cluster: &Cluster, name: &str, machine: usize) {
    let agent = start_live_agent(cluster, name, "");
    let address = format!("{}:", cluster.get_ip(machine)).into_bytes();
    wait_until("the node has stored the controllers", || {
        let bytes = std::fs::read(cluster.get_path(&format!("{name}/nodes.redb"))).ok()?;
        bytes.windows(address.len()).any(|window| window == address).then_some(())
    });
    stop_agent(agent);
}

/// Starts machine 0 from its old image, and grows that fork to three voters with machines 3 and 4.
fn start_grown_fork(cluster: &mut Cluster, old_config: &Config) {
    grow_fork(cluster, old_config, 3..5);
}

fn grow_fork(cluster: &mut Cluster, old_config: &Config, new_machines: Range<usize>) {
    start_from_old_image(cluster, 0);
    wait_for_fork(cluster, old_config);
    old_config.save(&cluster.get_path("fork.toml")).unwrap();
    for machine in new_machines {
        cluster.create(machine, "join --config fork.toml");
        cluster.spawn(machine);
    }
    cluster.run("controller status --wait --timeout 60s --config fork.toml");
}

#[test]
fn a_fork_that_has_grown_refuses_the_operators_and_nodes_of_the_original_cluster() {
    let mut cluster = Cluster::start(1);
    let (names, old_config) = (["truck", "dock"], cluster.load_config());
    for name in names {
        let token = cluster.run("token create --tag tag:gateway");
        stop_agent(start_live_agent(&cluster, name, &format!("--token {token}")));
    }
    cluster.kill(&[0]);
    copy_directory(&cluster.get_data_directory(0), &cluster.get_path("old-0"));
    // The first clients know as many IDs as the fork will have, and the second ones know more.
    cluster.grow_to(3);
    cluster.run("controller refresh-config");
    let first_config = cluster.load_config();
    run_agent_until_it_stores_address(&cluster, "truck", 2);
    cluster.create(5, "join --non-voting");
    run_agent_until_it_stores_address(&cluster, "dock", 5);
    cluster.kill(&[0, 1, 2]);
    start_grown_fork(&mut cluster, &old_config);

    let _agents = names.map(|name| spawn_agent(&cluster, name, ""));
    for config in [first_config, cluster.load_config()] {
        let client = Client::new(&config).unwrap().with_timeout(SHORT_TIMEOUT / 2);
        let error = cluster.runtime.block_on(client.get_policy()).unwrap_err();
        assert!(error.to_string().contains("lacks membership="), "{error}");
        cluster.try_save_policy(&client, build_policy(2)).unwrap_err();
    }
    for name in names {
        assert!(!is_forwarding(&cluster, name), "name={name} has a lease from the fork");
    }
}

#[test]
fn an_isolated_image_refuses_an_old_operator_file_that_the_grown_cluster_has_answered() {
    let (mut cluster, old_config) = grow_cluster(1, 3);
    old_config.save(&cluster.get_path("old.toml")).unwrap();
    cluster.run("node list --config old.toml");
    let client = Client::new(&old_config).unwrap();
    cluster.try_save_policy(&client, build_policy(2)).unwrap();
    cluster.kill(&[0, 1, 2]);
    start_from_old_image(&mut cluster, 0);
    wait_for_fork(&cluster, &old_config);

    cluster.assert_fails("policy get --config old.toml --timeout 2s", 1, "lacks membership=");
    cluster.runtime.block_on(client.with_timeout(SHORT_TIMEOUT).get_policy()).unwrap_err();
}

fn wait_for_stopped_fork(cluster: &Cluster) {
    wait_until("controller 1 stops", || {
        cluster.read_log(0).contains("before the cluster grew").then_some(())
    });
}

#[test]
fn an_isolated_image_answers_nobody_once_a_client_of_the_grown_cluster_has_reached_it() {
    for is_node in [false, true] {
        let (mut cluster, old_config) = grow_cluster(1, 3);
        cluster.run("controller refresh-config");
        let token = cluster.run("token create --tag tag:gateway");
        stop_agent(start_live_agent(&cluster, "truck", &format!("--token {token}")));
        cluster.kill(&[0, 1, 2]);
        start_from_old_image(&mut cluster, 0);
        wait_for_fork(&cluster, &old_config);
        if is_node {
            let _agent = spawn_agent(&cluster, "truck", "");
            wait_for_stopped_fork(&cluster);
        } else {
            cluster.assert_fails("policy get --timeout 1s", 1, "lacks membership=");
        }
        assert_no_stale_read(&cluster, &old_config);
        cluster.kill(&[0]);
        cluster.spawn(0);
        assert_no_stale_read(&cluster, &old_config);
        (1..3).for_each(|machine| cluster.spawn(machine));
        cluster.assert_policy(&[0, 1, 2], 1);
    }
}

#[test]
fn a_new_authority_signs_the_stamp_again_without_a_change_of_the_controllers() {
    let cluster = Cluster::start(2);
    let previous = cluster.wait_until_healthy().membership;
    cluster.run("controller rotate-ca");
    assert_ne!(cluster.wait_until_healthy().membership, previous);
    assert!(cluster.run("events").contains("announce 2 trust anchors"));
}

#[test]
fn a_forged_stamp_stops_no_controller() {
    let cluster = Cluster::start(2);
    let mut stamp: MembershipStamp =
        cluster.wait_until_healthy().membership.unwrap().parse().unwrap();
    stamp.max_controller_id += 1;
    for mac in [stamp.mac, None] {
        let mut config = cluster.load_config();
        config.membership = Some(MembershipStamp { mac, ..stamp }.to_string());
        let client = Client::new(&config).unwrap().with_timeout(SHORT_TIMEOUT);
        cluster.runtime.block_on(client.get_policy()).unwrap_err();
    }
    cluster.save_policy(&[0], 1);
    cluster.assert_policy(&[0, 1], 1);
}

#[test]
fn a_sole_voter_that_a_client_has_stopped_resumes_once_its_origin_file_is_deleted() {
    let (mut cluster, old_config) = start_sole_fork(20_000);
    cluster.assert_fails("policy get --timeout 1s", 1, "lacks membership=");
    wait_for_stopped_fork(&cluster);
    cluster.kill(&[0]);
    std::fs::remove_file(cluster.get_data_directory(0).join("origin")).unwrap();
    cluster.spawn(0);
    wait_for_fork(&cluster, &old_config);
}

pub fn spawn_agent(cluster: &Cluster, name: &str, options: &str) -> Agent {
    let line = format!("agent --data-dir {name} --name {name} --listen {}:0", cluster.get_ip(7));
    let log = File::create(cluster.get_path(&format!("log-{name}"))).unwrap();
    Agent(cluster.build_command(&format!("{line} {options}")).stderr(log).spawn().unwrap())
}

pub fn start_live_agent(cluster: &Cluster, name: &str, options: &str) -> Agent {
    let agent = spawn_agent(cluster, name, options);
    wait_until("the node forwards", || is_forwarding(cluster, name).then_some(()));
    agent
}

pub fn stop_agent(mut agent: Agent) {
    let pid = rustix::process::Pid::from_child(&agent.0);
    rustix::process::kill_process(pid, rustix::process::Signal::TERM).unwrap();
    agent.0.wait().unwrap();
}

pub fn is_forwarding(cluster: &Cluster, name: &str) -> bool {
    let output = cluster.build_command(&format!("status --json --data-dir {name}")).output();
    serde_json::from_slice::<serde_json::Value>(&output.unwrap().stdout)
        .is_ok_and(|status| status.get("stop_reason").is_some_and(|reason| reason.is_null()))
}

#[test]
fn copied_directories_of_one_or_two_voters_wait_for_the_operator() {
    for count in [1, 2] {
        let (mut cluster, _) = grow_cluster(count, count);
        let all = Vec::from_iter(0..count);
        cluster.kill(&all);
        for &machine in &all {
            let directory = cluster.get_data_directory(machine);
            let moved = cluster.get_path(&format!("moved-{machine}"));
            std::fs::rename(&directory, &moved).unwrap();
            copy_directory(&moved, &directory);
            cluster.spawn(machine);
        }
        // Without creation times in the file system, a copy is like an image of the disk.
        if cluster.directory.path().metadata().unwrap().created().is_ok() {
            cluster.wait_for_status(0, 1, |status| {
                status.blocked_reason.as_ref().is_some_and(|it| it.contains("directory is a copy"))
            });
            let client = cluster.connect(&all).with_timeout(2 * SHORT_TIMEOUT);
            cluster.runtime.block_on(client.get_policy()).unwrap_err();
            std::fs::remove_file(cluster.get_data_directory(0).join("origin")).unwrap();
        }
        cluster.assert_policy(&all, 1);
    }
}

#[test]
fn a_non_voting_controller_that_followed_a_fork_rejoins_without_its_log() {
    let mut cluster = Cluster::start(1);
    cluster.create(1, "join --non-voting");
    let old_config = cluster.load_config();
    cluster.kill(&[0]);
    for machine in 0..4 {
        match machine {
            0 | 1 => copy_directory(
                &cluster.get_data_directory(machine),
                &cluster.get_path(&format!("old-{machine}")),
            ),
            _ => drop(cluster.create(machine, "join")),
        }
        cluster.spawn(machine);
    }
    cluster.wait_until_healthy();
    cluster.save_policy(&[0], 1);
    let index = cluster.wait_for_status(0, 1, |_| true).applied_index;
    cluster.kill(&[0, 1, 2, 3]);
    (0..2).for_each(|machine| start_from_old_image(&mut cluster, machine));
    let client = wait_for_fork(&cluster, &old_config);
    wait_until("the fork's log is the longer one", || {
        let mut status = cluster.runtime.block_on(client.get_cluster_status()).unwrap();
        status.controllers.remove(1).status.filter(|it| it.applied_index > index)
    });
    (2..4).for_each(|machine| cluster.spawn(machine));
    cluster.assert_policy(&[0, 1, 2, 3], 1);
}

#[test]
fn a_fork_with_a_later_membership_entry_displaces_no_current_controller() {
    let mut cluster = Cluster::start(1);
    (1..3).for_each(|machine| assert_eq!(cluster.create(machine, "join"), machine as u64 + 1));
    let old_config = cluster.load_config();
    cluster.kill(&[0]);
    copy_directory(&cluster.get_data_directory(0), &cluster.get_path("old-0"));
    (0..3).for_each(|machine| cluster.spawn(machine));
    cluster.wait_until_healthy();
    cluster.save_policy(&[0], 1);
    let index = cluster.wait_for_status(0, 1, |_| true).applied_index;
    cluster.kill(&[0, 1, 2]);

    start_from_old_image(&mut cluster, 0);
    let client = wait_for_fork(&cluster, &old_config);
    cluster.wait_for_status(0, 1, |status| status.applied_index > index);
    cluster.kill(&[0]);
    cluster.edit_config(0, |text| text.replace(":7100", ":7300"));
    cluster.spawn(0);
    wait_for_fork(&cluster, &old_config);
    cluster.wait_for_status(0, 1, |status| status.blocked_reason.is_none());

    (1..3).for_each(|machine| cluster.spawn(machine));
    cluster.assert_policy(&[1, 2], 1);
    assert_eq!(cluster.runtime.block_on(client.get_policy()).unwrap().text, build_policy(1));
}

/// Returns three voters. Controller 2 has policy 1, and lacks the promotion of controller 3 and
/// policy 2 until the returned flag is cleared.
fn start_with_lagging_voter(
    edit_third_config: impl FnOnce(String) -> String,
) -> (Cluster, &'static AtomicBool) {
    let mut cluster = Cluster::start(1);
    // While armed, the link stops each connection at a TLS data record of a membership's size.
    let is_armed: &AtomicBool = Box::leak(Box::default());
    let address =
        crate::slow_link::start_slow_link((cluster.get_ip(1), PEER_PORT).into(), move |bytes| {
            let has_membership =
                bytes[0] == u8::from(rustls::ContentType::ApplicationData) && bytes.len() >= 250;
            if has_membership && is_armed.load(Ordering::SeqCst) {
                Duration::MAX
            } else {
                Duration::ZERO
            }
        });
    cluster.create(1, &format!("join --peer-address {address}"));
    cluster.spawn(1);
    cluster.wait_until_healthy();
    cluster.run("controller transfer-leader 1");
    cluster.create(2, "join");
    // The armed link would stop this entry too, and the promotion behind it.
    wait_until("the leader has announced controller 3 to the nodes", || {
        let token: ceview_proto::EnrollmentToken =
            cluster.run("token create --tag tag:truck").trim().parse().unwrap();
        (token.controllers.len() == 3).then_some(())
    });
    cluster.save_policy(&[1], 1);
    cluster.edit_config(2, edit_third_config);
    is_armed.store(true, Ordering::SeqCst);
    cluster.spawn(2);
    cluster.wait_for_status(2, 3, |status| status.role == ControllerRole::Follower);
    cluster.save_policy(&[2], 2);
    (cluster, is_armed)
}

#[test]
fn the_second_voter_keeps_its_state_although_it_hears_of_the_growth_before_it_has_the_entry() {
    let (mut cluster, _) = start_with_lagging_voter(identity);
    // Its new connections greet controller 2 with the committed promotion.
    cluster.save_policy(&[2], 3);
    cluster.kill(&[2]);
    cluster.spawn(2);
    cluster.wait_for_status(2, 2, |_| true);
    assert!(!cluster.read_log(1).contains("before the cluster grew"));
}

fn assert_failover(mut cluster: Cluster, is_armed: &AtomicBool) {
    let index = cluster.wait_for_status(2, 3, |_| true).applied_index;
    cluster.kill(&[0]);
    is_armed.store(false, Ordering::SeqCst);
    cluster.wait_for_status(2, 2, |status| status.applied_index >= index);
    assert!(!cluster.read_log(1).contains("before the cluster grew"), "it discarded its state");
    cluster.assert_policy(&[1, 2], 2);
    cluster.save_policy(&[1, 2], 3);
}

#[test]
fn a_voter_that_lacks_a_promotion_forms_a_majority_with_the_new_voter() {
    let (cluster, is_armed) = start_with_lagging_voter(identity);
    assert_failover(cluster, is_armed);
}

#[test]
fn a_voter_that_restarts_without_a_promotion_keeps_its_state_and_awaits_the_old_leader() {
    let (mut cluster, is_armed) = start_with_lagging_voter(identity);
    cluster.kill(&[0, 1]);
    is_armed.store(false, Ordering::SeqCst);
    cluster.spawn(1);
    // Its disk equals an old one, which could have forgotten an acknowledgement to controller 1.
    cluster.wait_for_status(2, 2, |status| status.awaited_controllers == [1]);
    let client = cluster.connect(&[1, 2]).with_timeout(2 * SHORT_TIMEOUT);
    cluster.runtime.block_on(client.get_policy()).unwrap_err();
    cluster.spawn(0);
    cluster.assert_policy(&[0, 1, 2], 2);
    assert!(!cluster.read_log(1).contains("before the cluster grew"), "it discarded its state");
}

#[test]
fn a_fork_that_has_grown_exchanges_no_entry_with_the_original_cluster() {
    let (mut cluster, old_config) = grow_cluster(1, 3);
    cluster.run("controller transfer-leader 2");
    let signal_originals =
        |cluster: &Cluster, signal| (1..3).for_each(|machine| cluster.send_signal(machine, signal));
    cluster.kill(&[0]);
    signal_originals(&cluster, rustix::process::Signal::STOP);
    start_grown_fork(&mut cluster, &old_config);
    let fork_client = Client::new(&old_config).unwrap();
    cluster.try_save_policy(&fork_client, build_policy(2)).unwrap();

    signal_originals(&cluster, rustix::process::Signal::CONT);
    cluster.assert_policy(&[1, 2], 1);
    cluster.save_policy(&[1, 2], 3);
    let status = cluster.runtime.block_on(cluster.connect(&[1]).get_cluster_status()).unwrap();
    assert_eq!(status.controllers[0].role, ControllerRole::Unreachable);
    let fork_config = Config::load(&cluster.get_path("fork.toml")).unwrap();
    assert_eq!(fork_config.controllers.len(), 3);
    for address in &fork_config.controllers {
        let mut config = fork_config.clone();
        config.controllers = vec![address.clone()];
        let policy = cluster.runtime.block_on(Client::new(&config).unwrap().get_policy());
        assert_eq!(policy.unwrap().text, build_policy(2), "address={address}");
    }
    // Controller 1 belongs to the fork, so it gives controller 2 no majority.
    cluster.kill(&[2, 3, 4]);
    let client = cluster.connect(&[1]).with_timeout(3 * SHORT_TIMEOUT);
    cluster.try_save_policy(&client, build_policy(4)).unwrap_err();
    cluster.spawn(2);
    cluster.wait_for_status(2, 3, |status| {
        status.blocked_reason.as_ref().is_some_and(|it| it.contains("different histories"))
    });
}

#[test]
fn a_controller_that_joined_a_fork_does_not_take_the_id_of_an_original_one() {
    let (mut cluster, old_config) = grow_cluster(1, 3);
    cluster.kill(&[0, 1, 2]);
    let current = cluster.get_path("current-0");
    std::fs::rename(cluster.get_data_directory(0), &current).unwrap();
    start_from_old_image(&mut cluster, 0);
    wait_for_fork(&cluster, &old_config);
    old_config.save(&cluster.get_path("fork.toml")).unwrap();
    assert_eq!(cluster.create(3, "join --config fork.toml"), 2);
    cluster.kill(&[0]);
    copy_directory(&current, &cluster.get_data_directory(0));
    (0..4).for_each(|machine| cluster.spawn(machine));
    wait_for_id_conflict(&cluster, 3);
    cluster.assert_policy(&[0, 1, 2], 1);
    // It gives controller 1 no majority.
    cluster.kill(&[1, 2]);
    let client = cluster.connect(&[0, 3]).with_timeout(3 * SHORT_TIMEOUT);
    cluster.try_save_policy(&client, build_policy(2)).unwrap_err();
    assert!(!cluster.get_data_directory(3).join("discarded.backup").exists());
}

fn wait_for_id_conflict(cluster: &Cluster, machine: usize) {
    wait_until("the controller finds its ID in another history", || {
        let log = cluster.read_log(machine);
        assert!(!log.contains("was removed"), "it took another controller's removal for its own");
        log.contains("two controllers have joined with id=2").then_some(())
    });
}

#[test]
fn a_voter_that_lacks_a_compacted_promotion_forms_a_majority_with_the_new_voter() {
    let (cluster, is_armed) =
        start_with_lagging_voter(|text| text.replace("entries = 20000", "entries = 4"));
    // The first snapshot may precede the promotion, and the third follows the second's purge.
    let read_snapshot = || std::fs::read(cluster.get_data_directory(2).join("snapshot")).unwrap();
    for _ in 0..3 {
        let previous = read_snapshot();
        wait_until("controller 3 has a new snapshot", || {
            cluster.save_policy(&[2], 1);
            cluster.save_policy(&[2], 2);
            (read_snapshot() != previous).then_some(())
        });
    }
    assert_failover(cluster, is_armed);
}

#[test]
fn a_forked_voter_discards_its_log_although_the_other_voter_is_unreachable() {
    let (mut cluster, old_config) = grow_cluster(2, 5);
    let all = Vec::from_iter(0..5);
    cluster.kill(&all);
    (0..2).for_each(|machine| start_from_old_image(&mut cluster, machine));
    let client = wait_for_fork(&cluster, &old_config);
    let get_applied_index = || {
        let mut status = cluster.runtime.block_on(client.get_cluster_status()).unwrap();
        status.controllers.remove(1).status.map(|it| it.applied_index)
    };
    let index = wait_until("controller 2 answers", get_applied_index);
    wait_until("the fork has a command", || get_applied_index().filter(|&it| it > index + 2));
    cluster.kill(&[0]);
    (2..5).for_each(|machine| cluster.spawn(machine));
    let path = cluster.get_data_directory(1).join("discarded.backup");
    wait_until("controller 2 discards its state", || path.exists().then_some(()));
    cluster.spawn(0);
    cluster.assert_policy(&all, 1);
}

#[test]
fn a_recovered_voter_keeps_its_state_while_it_replays_a_time_as_the_only_voter() {
    let (mut cluster, _) = grow_cluster(3, 3);
    for command in ["status --wait", "transfer-leader 1", "remove 2", "remove 3"] {
        cluster.run(&format!("controller {command}"));
    }
    (1..3).for_each(|machine| assert_eq!(cluster.wait_for_exit(machine), Some(1)));
    // The logs of the new controllers start at a snapshot in which controller 1 is the only voter.
    for machine in 3..5 {
        cluster.create(machine, "join");
    }
    (3..5).for_each(|machine| cluster.spawn(machine));
    cluster.wait_until_healthy();
    cluster.run("controller transfer-leader 4");
    cluster.save_policy(&[3], 2);
    cluster.kill(&[0]);
    start_from_old_image(&mut cluster, 0);
    let is_stopped = || cluster.read_log(0).contains("before the cluster grew");
    let client = cluster.connect(&[0]).with_timeout(SHORT_TIMEOUT);
    wait_until("controller 1 has caught up or stopped", || {
        (is_stopped() || cluster.runtime.block_on(client.get_policy()).is_ok()).then_some(())
    });
    assert!(!is_stopped(), "it took itself for a fork");
    cluster.assert_policy(&[0], 2);
}

#[test]
fn a_restored_cluster_refuses_a_token_of_the_lost_history_for_good() {
    let mut cluster = Cluster::start(1);
    cluster.run("controller backup backup");
    cluster.kill(&[0]);
    cluster.grow_to(3);
    let token = cluster.run("token create --tag tag:gateway");
    // Release 0.3.0 refuses an unknown key.
    let text = std::fs::read_to_string(cluster.get_path("operator.toml")).unwrap();
    assert!(text.contains("\n# membership: ") && !text.contains("\nmembership"));
    cluster.kill(&[0, 1, 2]);
    std::fs::remove_dir_all(cluster.get_data_directory(0)).unwrap();
    cluster.create(0, "restore backup --accept-loss --config new.toml");
    cluster.spawn(0);
    let mut agent = spawn_agent(&cluster, "dock", &format!("--token {token}"));
    assert_eq!(wait_until("the agent exits", || agent.0.try_wait().unwrap()).code(), Some(1));
}

/// Returns a fork of three voters that controller 2 of the `original_count` original ones has
/// reached, and the configuration from before both growths.
fn start_reached_fork(original_count: usize, stop_signal: Signal) -> (Cluster, Config) {
    let (mut cluster, old_config) = grow_cluster(1, 3);
    for machine in (5..).take(original_count - 3) {
        cluster.create(machine, "join --non-voting");
    }
    cluster.assert_policy(&[1], 1);
    // Only a clean shutdown is certain to store the committed membership.
    cluster.send_signal(1, stop_signal);
    cluster.wait_for_exit(1);
    cluster.kill(&[0, 2]);
    start_grown_fork(&mut cluster, &old_config);
    cluster.spawn(1);
    cluster.wait_for_status(1, 2, |status| {
        status.blocked_reason.as_ref().is_some_and(|it| it.contains("different histories"))
    });
    (cluster, old_config)
}

#[track_caller]
fn assert_no_stale_read(cluster: &Cluster, config: &Config) {
    let client = Client::new(config).unwrap().with_timeout(3 * SHORT_TIMEOUT);
    let policy = cluster.runtime.block_on(client.get_policy());
    assert!(policy.ok().is_none_or(|it| it.text == build_policy(1)), "a read lacks a saved change");
}

#[test]
fn a_grown_fork_gives_no_stale_read_once_the_original_cluster_reaches_it() {
    for (original_count, stop_signal) in [(3, Signal::KILL), (3, Signal::TERM), (4, Signal::TERM)] {
        let (mut cluster, old_config) = start_reached_fork(original_count, stop_signal);
        assert_no_stale_read(&cluster, &old_config);
        cluster.kill(&[1]);
        wait_for_fork(&cluster, &old_config);
    }
}

#[test]
fn a_request_without_a_majority_does_not_end_the_refusal_of_a_reached_fork() {
    let (cluster, old_config) = start_reached_fork(3, Signal::TERM);
    old_config.save(&cluster.get_path("old.toml")).unwrap();
    for command in ["controller status", "node list --stale"] {
        cluster.run(&format!("{command} --config old.toml"));
        let output = cluster.build_command("policy get --config old.toml --timeout 2s").output();
        assert!(!output.unwrap().status.success(), "the fork answers after `{command}`");
    }
}

#[test]
fn a_grown_fork_gives_no_stale_read_once_an_original_of_two_voters_reaches_it() {
    assert_second_voter_blocks_fork(false);
}

#[test]
fn the_second_voter_keeps_its_state_although_a_fork_has_removed_its_id() {
    assert_second_voter_blocks_fork(true);
}

fn assert_second_voter_blocks_fork(is_id_removed: bool) {
    let (mut cluster, old_config) = grow_cluster(1, 2);
    cluster.kill(&[0, 1]);
    let (directory, current) = (cluster.get_data_directory(0), cluster.get_path("current-0"));
    std::fs::rename(&directory, &current).unwrap();
    start_grown_fork(&mut cluster, &old_config);
    if is_id_removed {
        cluster.run("controller remove 2 --config fork.toml");
        cluster.wait_for_exit(3);
    }
    cluster.spawn(1);
    wait_for_id_conflict(&cluster, 1);
    // A controller remembers one greeting for 10 s.
    let start = Instant::now();
    while start.elapsed() < Duration::from_secs(12) {
        assert_no_stale_read(&cluster, &old_config);
    }
    cluster.kill(if is_id_removed { &[0, 4] } else { &[0, 3, 4] });
    std::fs::remove_dir_all(&directory).unwrap();
    std::fs::rename(current, directory).unwrap();
    cluster.spawn(0);
    cluster.assert_policy(&[0, 1], 1);
}

#[test]
fn a_fork_of_two_voters_gives_no_stale_read_once_an_original_of_two_reaches_it() {
    let (mut cluster, old_config) = grow_cluster(1, 2);
    cluster.assert_policy(&[1], 1);
    cluster.send_signal(1, Signal::TERM);
    cluster.wait_for_exit(1);
    cluster.kill(&[0]);
    grow_fork(&mut cluster, &old_config, 3..4);
    cluster.spawn(1);
    cluster.wait_for_status(1, 2, |status| {
        status.blocked_reason.as_ref().is_some_and(|it| it.contains("different histories"))
    });
    assert_no_stale_read(&cluster, &old_config);
}

/// An assumption about such disks: the states of the two sides do not show which one is the original.
#[test]
#[should_panic(expected = "a read lacks a saved change")]
fn a_grown_fork_gives_no_stale_read_to_its_own_client() {
    let (cluster, _) = start_reached_fork(3, Signal::TERM);
    assert_no_stale_read(&cluster, &Config::load(&cluster.get_path("fork.toml")).unwrap());
}

/// The controllers that answer have the inputs of the fork in the test above.
#[test]
fn the_original_cluster_answers_while_a_voter_of_a_grown_fork_dials_it() {
    let (mut cluster, old_config) = grow_cluster(1, 3);
    cluster.kill(&[0, 1, 2]);
    let current = cluster.get_path("current-0");
    std::fs::rename(cluster.get_data_directory(0), &current).unwrap();
    start_grown_fork(&mut cluster, &old_config);
    cluster.kill(&[0, 4]);
    copy_directory(&current, &cluster.get_data_directory(0));
    (0..3).for_each(|machine| cluster.spawn(machine));
    for number in 2..6 {
        std::thread::sleep(SHORT_TIMEOUT / 2);
        cluster.save_policy(&[0], number);
        cluster.assert_policy(&[0, 1, 2], number);
    }
}

#[test]
fn an_operator_file_learns_the_membership_from_a_refused_or_unfinished_command() {
    let (cluster, old_config) = grow_cluster(1, 3);
    for name in ["refused.toml", "unfinished.toml"] {
        old_config.save(&cluster.get_path(name)).unwrap();
    }
    let mut command = cluster.build_command("events --follow --config unfinished.toml");
    let _follower = Agent(command.stdout(std::process::Stdio::null()).spawn().unwrap());
    cluster.assert_fails("node show missing --config refused.toml", 1, "missing");
    assert!(cluster.get_path("refused.toml.membership").exists());
    let path = cluster.get_path("unfinished.toml.membership");
    wait_until("the running command stores the membership", || path.exists().then_some(()));
}

#[test]
fn a_voter_whose_recovery_relied_on_removed_controllers_does_not_exit_as_a_fork() {
    use rustix::process::Signal;
    let (mut cluster, _) = grow_cluster(3, 3);
    for command in ["status --wait", "transfer-leader 1", "remove 3", "remove 2"] {
        cluster.run(&format!("controller {command}"));
    }
    // A removed controller exits within seconds, unless it is paused.
    (1..3).for_each(|machine| cluster.send_signal(machine, Signal::STOP));
    for machine in 3..5 {
        cluster.create(machine, "join");
    }
    (3..5).for_each(|machine| cluster.spawn(machine));
    cluster.wait_until_healthy();
    cluster.run("controller transfer-leader 4");
    cluster.save_policy(&[3], 2);
    cluster.kill(&[0]);
    (1..3).for_each(|machine| cluster.send_signal(machine, Signal::CONT));
    start_from_old_image(&mut cluster, 0);
    let path = cluster.get_data_directory(0).join("forked");
    let client = cluster.connect(&[0]).with_timeout(SHORT_TIMEOUT);
    wait_until("controller 1 has caught up or exited", || {
        (path.exists() || cluster.runtime.block_on(client.get_policy()).is_ok()).then_some(())
    });
    assert!(!path.exists(), "it took itself for a fork");
    cluster.assert_policy(&[0], 2);
}

/// Returns a fork of one voter that writes a snapshot every `entry_count` entries, and the
/// configuration from before the growth.
fn start_sole_fork(entry_count: usize) -> (Cluster, Config) {
    let (mut cluster, old_config) = grow_cluster(1, 3);
    cluster.kill(&[0, 1, 2]);
    let path = cluster.get_path("old-0/controller.toml");
    let text = std::fs::read_to_string(&path).unwrap();
    let text = text.replace("entries = 20000", &format!("entries = {entry_count}"));
    std::fs::write(path, text).unwrap();
    start_from_old_image(&mut cluster, 0);
    wait_for_fork(&cluster, &old_config);
    (cluster, old_config)
}

fn wait_for_compaction(cluster: &Cluster) {
    let read_snapshot = || std::fs::read(cluster.get_data_directory(0).join("snapshot")).unwrap();
    for _ in 0..4 {
        let previous = read_snapshot();
        wait_until("there is a new snapshot", || (read_snapshot() != previous).then_some(()));
    }
}

/// Starts the original cluster, and returns whether the fork exits instead of discarding its state.
fn does_reached_fork_exit(cluster: &mut Cluster) -> bool {
    (1..3).for_each(|machine| cluster.spawn(machine));
    let directory = cluster.get_data_directory(0);
    wait_until("controller 1 stops", || {
        ["forked", "discarded.backup"].into_iter().find(|name| directory.join(name).exists())
    });
    let is_forked = directory.join("forked").exists();
    if is_forked {
        assert_eq!(cluster.wait_for_exit(0), Some(1));
    }
    assert!(directory.join("discarded.backup").exists());
    is_forked
}

fn assert_fork_keeps_request(is_compacted: bool, is_restarted: bool) {
    let (mut cluster, config) = start_sole_fork(if is_compacted { 4 } else { 20_000 });
    cluster.try_save_policy(&wait_for_fork(&cluster, &config), build_policy(2)).unwrap();
    if is_restarted {
        cluster.kill(&[0]);
        cluster.spawn(0);
        wait_for_fork(&cluster, &config);
    }
    if is_compacted {
        wait_for_compaction(&cluster);
    }
    assert!(does_reached_fork_exit(&mut cluster), "the fork discarded a saved request");
    std::fs::remove_file(cluster.get_data_directory(0).join("forked")).unwrap();
    cluster.spawn(0);
    cluster.assert_policy(&[0, 1, 2], 1);
}

#[test]
fn a_fork_with_a_compacted_request_exits_also_after_a_restart() {
    assert_fork_keeps_request(true, false);
    assert_fork_keeps_request(true, true);
}

#[test]
fn a_fork_exits_for_a_request_of_an_earlier_process() {
    assert_fork_keeps_request(false, true);
}

#[test]
fn a_compacted_fork_without_a_request_rejoins() {
    let (mut cluster, _) = start_sole_fork(4);
    wait_for_compaction(&cluster);
    assert!(!does_reached_fork_exit(&mut cluster), "the fork exited without a saved request");
    cluster.assert_policy(&[0, 1, 2], 1);
}

#[test]
fn a_fork_exits_for_a_request_of_an_operator_named_controller() {
    let mut cluster = Cluster::start(1);
    let output = cluster.run("token create --json --operator controller");
    let created: serde_json::Value = serde_json::from_str(&output).unwrap();
    let mut config = cluster.load_config();
    config.token = created["token"].as_str().unwrap().into();
    cluster.kill(&[0]);
    copy_directory(&cluster.get_data_directory(0), &cluster.get_path("old-0"));
    cluster.grow_to(3);
    cluster.kill(&[0, 1, 2]);
    start_from_old_image(&mut cluster, 0);
    cluster.try_save_policy(&wait_for_fork(&cluster, &config), build_policy(2)).unwrap();
    assert!(does_reached_fork_exit(&mut cluster), "the fork discarded a saved request");
}

#[test]
fn a_fork_that_has_exited_does_not_resume_while_it_is_isolated() {
    let (mut cluster, config) = start_sole_fork(20_000);
    cluster.try_save_policy(&wait_for_fork(&cluster, &config), build_policy(2)).unwrap();
    assert!(does_reached_fork_exit(&mut cluster), "the fork discarded a saved request");
    cluster.kill(&[1, 2]);
    std::fs::remove_file(cluster.get_data_directory(0).join("forked")).unwrap();
    cluster.spawn(0);
    cluster.wait_for_status(0, 1, |status| status.awaited_controllers == [2, 3]);
    assert_no_stale_read(&cluster, &config);
}

#[test]
fn the_image_of_a_removed_controller_does_not_resume_while_it_is_isolated() {
    let mut cluster = Cluster::start(1);
    cluster.create(1, "join");
    let old_config = cluster.load_config();
    cluster.kill(&[0]);
    copy_directory(&cluster.get_data_directory(0), &cluster.get_path("old-0"));
    (0..2).for_each(|machine| cluster.spawn(machine));
    cluster.wait_until_healthy();
    cluster.run("controller remove 1");
    cluster.wait_for_exit(0);
    cluster.save_policy(&[1], 1);
    start_from_old_image(&mut cluster, 0);
    assert_eq!(cluster.wait_for_exit(0), Some(1));
    cluster.kill(&[1]);
    cluster.spawn(0);
    assert_no_stale_read(&cluster, &old_config);
}
