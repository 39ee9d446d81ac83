//! Slow links between controllers, idle connections to them, and addresses that change.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use crate::cluster::{Cluster, NODE_PORT, PEER_PORT, build_policy, wait_until};
use crate::slow_link::{copy_slowly, start_slow_link};

#[test]
fn a_large_entry_is_saved_over_a_slow_link() {
    let mut cluster = Cluster::start(1);
    let address = start_slow_link((cluster.get_ip(1), PEER_PORT).into(), |_| Duration::ZERO);
    cluster.create(1, &format!("join --peer-address {address}"));
    cluster.spawn(1);
    cluster.wait_until_healthy();
    cluster
        .try_save_policy(&cluster.connect(&[0]), build_policy(1) + &" ".repeat(900_000))
        .unwrap();
}

#[test]
fn a_distant_controller_is_promoted() {
    let mut cluster = Cluster::start(2);
    let address =
        start_slow_link((cluster.get_ip(2), PEER_PORT).into(), |_| Duration::from_millis(125));
    cluster.create(2, &format!("join --peer-address {address}"));
    cluster.spawn(2);
    assert!(cluster.wait_until_healthy().controllers[2].is_voter);
}

#[test]
fn idle_connections_delay_no_handshake_on_the_node_port_or_the_peer_port() {
    ceview_proto::raise_open_file_limit();
    let cluster = Cluster::start(1);
    for port in [NODE_PORT, PEER_PORT] {
        let connect = || TcpStream::connect((cluster.get_ip(0), port)).unwrap();
        let idle_connections = Vec::from_iter((0..1100).map(|_| connect()));
        // The controller closes this connection as soon as it has begun a handshake.
        let (mut stream, start) = (connect(), Instant::now());
        stream.write_all(b"not a ClientHello").unwrap();
        stream.read_to_end(&mut Vec::new()).ok();
        assert!(start.elapsed() < Duration::from_secs(5), "port={port}");
        drop(idle_connections);
    }
}

#[test]
fn the_cluster_is_healthy_only_once_a_moved_controller_has_saved_its_addresses() {
    let mut cluster = Cluster::start(3);
    cluster.run("controller transfer-leader 1");
    let client = cluster.connect(&[0]);
    for (old_port, new_port) in [NODE_PORT].into_iter().chain(7300..).zip(7300..7308) {
        cluster.kill(&[2]);
        let suffix = format!(":{new_port}");
        cluster.edit_config(2, |text| text.replace(&format!(":{old_port}"), &suffix));
        cluster.spawn(2);
        let status = wait_until("the cluster is healthy", || {
            let get_status = |_| cluster.runtime.block_on(client.get_cluster_status()).unwrap();
            (0..20).map(get_status).find(|status| status.is_healthy)
        });
        assert!(status.controllers[2].addresses.node_address.ends_with(&suffix));
    }
}

#[test]
fn only_a_majority_answers_a_request_for_the_current_status() {
    let mut cluster = Cluster::start(2);
    cluster.kill(&[1]);
    let client = cluster.connect(&[0]).with_timeout(crate::cluster::SHORT_TIMEOUT);
    cluster.runtime.block_on(client.download("/v1/controllers")).unwrap();
    cluster.runtime.block_on(client.download("/v1/controllers?stale=false")).unwrap_err();
}

#[test]
fn the_status_has_the_leader_although_the_first_controller_reaches_none() {
    let mut cluster = Cluster::start(3);
    let clients = [cluster.connect(&[0]), cluster.connect(&[0, 3])];
    // Machine 0 returns without the address of any current member.
    cluster.kill(&[0]);
    cluster.run("controller remove 1");
    cluster.create(3, "join");
    cluster.spawn(3);
    for id in [2, 3] {
        cluster.wait_until_healthy();
        cluster.run(&format!("controller remove {id}"));
    }
    cluster.kill(&[1, 2]);
    // The last removal can have removed the leader.
    cluster.wait_until_healthy();
    cluster.spawn(0);
    let get_leader = |client: ceview_api::Client| {
        cluster.runtime.block_on(client.get_cluster_status()).unwrap().leader
    };
    assert_eq!(clients.map(get_leader), [None, Some(4)]);
}

/// The machines whose connections to one peer port are dropped.
type BlockedSources = Arc<Mutex<Vec<usize>>>;

/// Joins `machine` behind a firewall for its peer port.
fn join_behind_firewall(cluster: &mut Cluster, machine: usize, options: &str) -> BlockedSources {
    let listener = TcpListener::bind((cluster.get_ip(machine), 0)).unwrap();
    let (address, sources) = (listener.local_addr().unwrap(), BlockedSources::default());
    let (ips, blocked) = (Vec::from_iter((0..5).map(|it| cluster.get_ip(it))), sources.clone());
    std::thread::spawn(move || {
        while let Ok((client, remote)) = listener.accept() {
            let Ok(server) = TcpStream::connect((address.ip(), PEER_PORT)) else { continue };
            let source = ips.iter().position(|&ip| ip == remote.ip());
            let reverse = (server.try_clone().unwrap(), client.try_clone().unwrap());
            for (reader, writer) in [(client, server), reverse] {
                let blocked = blocked.clone();
                let get_delay = move |_: &[u8]| {
                    let is_blocked = source.is_some_and(|it| blocked.lock().unwrap().contains(&it));
                    Duration::from_secs(if is_blocked { 600 } else { 0 })
                };
                std::thread::spawn(move || copy_slowly(&reader, &writer, get_delay));
            }
        }
    });
    cluster.create(machine, format!("join --peer-address {address} {options}").trim_end());
    cluster.spawn(machine);
    cluster.wait_until_healthy();
    sources
}

#[test]
fn a_leader_that_no_follower_can_dial_hands_over() {
    for has_non_voter in [false, true] {
        let mut cluster = Cluster::start(2);
        let blocked_sources = join_behind_firewall(&mut cluster, 2, "");
        if has_non_voter {
            join_behind_firewall(&mut cluster, 3, "--non-voting");
        }
        cluster.run("controller transfer-leader 3");
        *blocked_sources.lock().unwrap() = vec![0, 1];
        let client = cluster.connect(&[0, 1]).with_timeout(Duration::from_secs(30));
        cluster.try_save_policy(&client, build_policy(1)).unwrap();
    }
}

#[test]
fn a_leader_stays_if_its_followers_cannot_dial_each_other_either() {
    let mut cluster = Cluster::start(1);
    let firewalls = [1, 2, 3].map(|machine| join_behind_firewall(&mut cluster, machine, ""));
    cluster.run("controller transfer-leader 2");
    cluster.run("controller remove 1");
    cluster.wait_until_healthy();
    cluster.run("controller transfer-leader 2");
    let get_term = |id| cluster.wait_for_status(1, id, |it| it.leader == Some(2)).term;
    let expected_terms = [2, 3, 4].map(get_term);
    firewalls.iter().for_each(|sources| *sources.lock().unwrap() = vec![2, 3]);
    std::thread::sleep(Duration::from_secs(8));
    let client = cluster.connect(&[1]).with_timeout(Duration::from_secs(10));
    cluster.try_save_policy(&client, build_policy(1)).unwrap();
    assert_eq!([2, 3, 4].map(get_term), expected_terms);
}

#[test]
fn the_leadership_settles_in_a_ring_of_firewalls() {
    let mut cluster = Cluster::start(2);
    let firewalls = [2, 3, 4].map(|machine| join_behind_firewall(&mut cluster, machine, ""));
    cluster.run("controller transfer-leader 3");
    let get_term = || cluster.wait_for_status(0, 1, |_| true).term;
    let (initial_term, started_at) = (get_term(), Instant::now());
    for (sources, predecessor) in firewalls.iter().zip([4, 2, 3]) {
        *sources.lock().unwrap() = (0..5).filter(|&it| it != predecessor).collect();
    }
    while started_at.elapsed() < Duration::from_secs(120) {
        assert!(get_term() < initial_term + 3, "the leadership cycles");
        std::thread::sleep(Duration::from_millis(500));
    }
}

/// Returns the segment sizes of the connections that a controller opens to a peer that never answers.
fn list_peer_segment_sizes() -> Vec<u32> {
    let mut cluster = Cluster::start(2);
    cluster.kill(&[1]);
    let listener = TcpListener::bind((cluster.get_ip(1), PEER_PORT)).unwrap();
    let mut streams = vec![listener.accept().unwrap().0];
    // This exceeds the timeouts of two handshakes.
    let deadline = Instant::now() + Duration::from_secs(5);
    streams.extend(listener.incoming().flatten().take_while(|_| Instant::now() < deadline));
    streams.iter().map(|it| socket2::SockRef::from(it).tcp_mss().unwrap()).collect()
}

#[test]
fn segments_between_controllers_fit_an_mtu_of_1280() {
    let sizes = list_peer_segment_sizes();
    assert!(sizes.iter().all(|&size| size <= 1220), "sizes={sizes:?}");
}

#[test]
fn stalled_controllers_fall_back_to_minimal_segments() {
    let sizes = list_peer_segment_sizes();
    assert!(sizes.iter().any(|&size| size <= 536), "no connection fits an MTU of 576");
}

#[test]
fn a_large_entry_is_saved_after_the_link_has_begun_to_drop_full_segments() {
    const MAX_SEGMENT_BYTES: usize = 1000;
    let mut cluster = Cluster::start(1);
    let listener = TcpListener::bind((cluster.get_ip(1), 0)).unwrap();
    let (address, is_mtu_small) =
        (listener.local_addr().unwrap(), Arc::new(AtomicBool::new(false)));
    let flag = is_mtu_small.clone();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect((address.ip(), PEER_PORT)) else { continue };
            let segment_bytes = socket2::SockRef::from(&client).tcp_mss().unwrap() as usize;
            let reverse = (server.try_clone().unwrap(), client.try_clone().unwrap());
            for (reader, writer) in [(client, server), reverse] {
                let flag = flag.clone();
                let get_delay = move |bytes: &[u8]| {
                    let is_dropped = flag.load(Ordering::Relaxed)
                        && bytes.len().min(segment_bytes) > MAX_SEGMENT_BYTES;
                    Duration::from_secs(if is_dropped { 600 } else { 0 })
                };
                std::thread::spawn(move || copy_slowly(&reader, &writer, get_delay));
            }
        }
    });
    cluster.create(1, &format!("join --peer-address {address}"));
    cluster.spawn(1);
    cluster.wait_until_healthy();
    cluster.run("controller transfer-leader 1");
    is_mtu_small.store(true, Ordering::Relaxed);
    cluster.try_save_policy(&cluster.connect(&[0]), build_policy(1) + &" ".repeat(9000)).unwrap();
}
