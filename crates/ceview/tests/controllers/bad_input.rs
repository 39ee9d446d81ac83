use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream, UdpSocket};

use ceview_api::{Client, Config, TokenScope};
use rand::{Rng, SeedableRng};

use crate::cluster::{API_PORT, Cluster, NODE_PORT, PEER_PORT};

#[test]
fn garbage_and_silent_clients_on_every_port_change_nothing() {
    let cluster = Cluster::start(3);
    cluster.save_policy(&[0], 1);
    let mut noise = vec![0; 100_000];
    rand::rngs::StdRng::seed_from_u64(1).fill_bytes(&mut noise);
    let oversize_handshake = [&[0x16, 3, 1, 0x40, 0, 1, 0xff, 0xff, 0xff], &noise[..]].concat();
    let mut silent_clients = Vec::new();
    for ip in (0..3).map(|machine| cluster.get_ip(machine)) {
        for port in [NODE_PORT, PEER_PORT, API_PORT] {
            for garbage in
                [&b""[..], b"GET / HTTP/1.1\r\n\r\n", &[0xff; 8], &noise, &oversize_handshake]
            {
                let mut stream = TcpStream::connect((ip, port)).unwrap();
                stream.write_all(garbage).and_then(|()| stream.shutdown(Shutdown::Write)).ok();
                // Returns once the controller has closed the connection.
                stream.read_to_end(&mut Vec::new()).ok();
            }
            silent_clients.extend((0..20).map(|_| TcpStream::connect((ip, port)).unwrap()));
        }
        let socket = UdpSocket::bind((ip, 0)).unwrap();
        (0..200)
            .for_each(|length| drop(socket.send_to(&noise[length..2 * length], (ip, NODE_PORT))));
    }
    cluster.wait_until_healthy();
    cluster.assert_policy(&[0, 1, 2], 1);
    assert_eq!(cluster.count_changes(0), 1);
}

#[test]
fn a_controller_of_another_cluster_is_refused() {
    let (cluster, mut other) = (Cluster::start(1), Cluster::start(2));
    other.kill(&[0, 1]);
    other.edit_config(1, |text| {
        format!("{text}\n[peer_addresses]\n1 = \"{}:{PEER_PORT}\"\n", cluster.get_ip(0))
    });
    other.spawn(1);
    let is_refused = |reason: &String| reason.contains("not issued by this cluster's authority");
    other.wait_for_status(1, 2, |status| status.blocked_reason.as_ref().is_some_and(is_refused));
    assert_eq!(cluster.wait_until_healthy().controllers.len(), 1);
}

#[test]
fn a_read_only_token_sees_the_status_and_nothing_more() {
    let cluster = Cluster::start(1);
    let scope = TokenScope::Operator {
        name: "viewer".into(),
        read_only: true,
        scopes: None,
        policy_parts: Vec::new(),
    };
    let mut config: Config = cluster.load_config();
    config.token = cluster
        .runtime
        .block_on(Client::new(&config).unwrap().create_token(scope, None))
        .unwrap()
        .token;
    config.save(&cluster.get_path("operator.toml")).unwrap();
    let expected = cluster.wait_until_healthy().authority;
    for subcommand in ["backup file", "remove 1", "rotate-ca", "retire-ca", "transfer-leader 1"] {
        cluster.assert_fails(&format!("controller {subcommand}"), 1, "is read-only");
    }
    cluster.assert_fails(&cluster.format_creation(1, "join"), 1, "is read-only");
    assert_eq!(cluster.wait_until_healthy().authority, expected);
}

#[test]
fn bad_arguments_and_damaged_files_are_refused_with_the_cause() {
    let mut cluster = Cluster::new();
    let init = "controller init --data-dir data-0 --range";
    cluster.assert_fails(&format!("{init} 10.10.0.0/16"), 2, "--host");
    cluster.assert_fails(
        &format!("{init} 10.10.0.0/16 --host a/b"),
        2,
        "\"a/b:7100\" is not of the form host:port",
    );
    cluster.assert_fails(&format!("{init} 10.10.0.0/32 --host localhost"), 1, "10.10.0.0/32");
    cluster.assert_fails(
        &format!("{init} 10.10.0.0/16 --host localhost --ca-lifetime 0s"),
        1,
        "lifetime=0ns",
    );
    assert_eq!(cluster.directory.path().read_dir().unwrap().count(), 0);

    cluster.create(0, "init --range 10.10.0.0/16");
    cluster.assert_fails(
        &cluster.format_creation(0, "init --range 10.20.0.0/16"),
        1,
        "already holds",
    );
    cluster.assert_fails(
        &cluster.format_creation(1, "restore operator.toml"),
        1,
        "not a Ceview snapshot or backup",
    );
    cluster.edit_config(0, |text| format!("\u{feff}{}", text.replace('\n', "\r\n")));
    cluster.spawn(0);
    cluster.save_policy(&[0], 54_321);
    cluster.assert_fails("controller run --data-dir data-0", 1, "another process is using it");
    cluster.send_signal(0, rustix::process::Signal::TERM);
    assert_eq!(cluster.wait_for_exit(0), Some(0));

    let test_cases: [(&str, &[u8], &str); 3] = [
        ("snapshot", b"admin", "checksum does not match"),
        ("log.redb", b"54321", "log.redb"),
        ("controller.toml", b"election_timeout", "unknown field"),
    ];
    for (name, needle, expected_message) in test_cases {
        let path = cluster.get_data_directory(0).join(name);
        let original = std::fs::read(&path).unwrap();
        let mut damaged = original.clone();
        let matches =
            original.windows(needle.len()).enumerate().filter(|(_, window)| *window == needle);
        matches.for_each(|(offset, _)| damaged[offset] ^= 1);
        std::fs::write(&path, damaged).unwrap();
        cluster.assert_fails("controller run --data-dir data-0", 1, expected_message);
        std::fs::write(&path, original).unwrap();
    }
}

#[test]
fn a_refused_replacement_removes_no_controller_and_can_be_repeated() {
    let cluster = Cluster::start(3);
    let taken_address = format!("--peer-address {}:{PEER_PORT}", cluster.get_ip(1));
    let join = format!("{} {taken_address}", cluster.format_creation(3, "join --replace 3"));
    cluster.assert_fails(&join, 1, "controller 2 has peer_address=");
    assert_eq!(cluster.wait_until_healthy().controllers.len(), 3);

    assert_eq!(cluster.create(3, "join --replace 3"), 4);
}

#[test]
fn a_backup_replaces_an_empty_file_and_an_earlier_backup() {
    let cluster = Cluster::start(1);
    std::fs::write(cluster.get_path("backup"), "").unwrap();
    cluster.run("controller backup backup");
    let first = std::fs::read(cluster.get_path("backup")).unwrap();
    cluster.run("controller backup backup");
    assert_ne!(std::fs::read(cluster.get_path("backup")).unwrap(), first);
}

#[test]
fn a_backup_replaces_no_data_file_of_a_controller_or_an_agent() {
    let cluster = Cluster::start(1);
    let _agent = crate::administration::Agent::enroll(&cluster);
    for name in ["data-0/snapshot", "agent/lock"] {
        cluster.assert_fails(&format!("controller backup {name}"), 1, "is not a backup");
    }
    for _ in 0..2 {
        cluster.run("controller backup data-0/daily.backup");
    }
}
