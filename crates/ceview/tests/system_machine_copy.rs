//! An exact copy of a machine, whose data directory has the inode of the original's (R33, R34).

mod support;

use std::fs::File;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use support::{
    ALLOW_ALL, Cluster, allocate_address, exchange_echo, send_signal, start_echo_server, wait_until,
};

const IMAGE_BYTES: u64 = 16 << 20;

#[track_caller]
fn run_program(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "command={command:?} output={output:?}");
}

/// A mounted image, which is unmounted when this is dropped.
struct Mount(PathBuf);

impl Mount {
    fn new(image: &Path, directory: PathBuf) -> Self {
        std::fs::create_dir(&directory).unwrap();
        run_program(Command::new("mount").args(["-o", "loop"]).arg(image).arg(&directory));
        Self(directory)
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg("--lazy").arg(&self.0).status();
    }
}

fn mount_client_disk(cluster: &Cluster) -> Mount {
    let image = cluster.get_path("client.ext4");
    File::create(&image).unwrap().set_len(IMAGE_BYTES).unwrap();
    run_program(Command::new("mkfs.ext4").arg(&image));
    Mount::new(&image, cluster.get_path("client"))
}

/// Copies the client's `disk`, and mounts that as the data directory `copy`.
fn mount_copy(cluster: &Cluster, disk: &Mount) -> Mount {
    let [image, copied_image] = ["client.ext4", "copy.ext4"].map(|name| cluster.get_path(name));
    run_program(Command::new("sync").arg("--file-system").arg(&disk.0));
    std::fs::copy(&image, &copied_image).unwrap();
    Mount::new(&copied_image, cluster.get_path("copy"))
}

#[test]
#[ignore = "needs root"]
fn peer_refuses_the_original_of_a_copied_machine_until_it_has_a_new_lease() {
    let cluster = Cluster::start(1);
    cluster.apply_policy(ALLOW_ALL, "complete");
    let disk = mount_client_disk(&cluster);
    let [original_forward, copy_forward] = [(); 2].map(|()| allocate_address());
    let connect = |forward| exchange_echo(&TcpStream::connect(forward)?);
    let _server =
        cluster.start_agent("server", &["--expose", &format!("tcp:7={}", start_echo_server())]);
    let forward = format!("tcp:{original_forward}=server:7");
    let original = cluster.start_agent("client", &["--forward", &forward]);
    connect(original_forward).unwrap();

    send_signal(original.get_pid(), Signal::STOP);
    let _copied_disk = mount_copy(&cluster, &disk);
    let copy = cluster.spawn_agent("copy", &["--forward", &format!("tcp:{copy_forward}=server:7")]);
    copy.wait_until_forwarding();
    connect(copy_forward).unwrap();

    let controller_pid = cluster.get_controller_pid(0);
    send_signal(controller_pid, Signal::STOP);
    send_signal(original.get_pid(), Signal::CONT);
    for _ in 0..3 {
        connect(original_forward).unwrap_err();
        connect(copy_forward).unwrap();
    }
    drop(copy);
    send_signal(controller_pid, Signal::CONT);
    wait_until(|| connect(original_forward), Result::is_ok).unwrap();
}

#[test]
#[ignore = "needs root"]
fn removal_is_not_complete_while_the_original_of_a_copied_machine_carries_it() {
    let cluster = Cluster::start(1);
    cluster.apply_policy(ALLOW_ALL, "complete");
    let disk = mount_client_disk(&cluster);
    let forward = allocate_address();
    let server =
        cluster.start_agent("server", &["--expose", &format!("tcp:7={}", start_echo_server())]);
    let client = cluster.start_agent("client", &["--forward", &format!("tcp:{forward}=server:7")]);
    let connect = || exchange_echo(&TcpStream::connect(forward)?);
    connect().unwrap();

    // Neither end hears from the controller until the removal has been judged.
    let signal_ends = |signal| [&client, &server].map(|it| send_signal(it.get_pid(), signal));
    signal_ends(Signal::STOP);
    for name in ["client", "server"] {
        wait_until(|| cluster.get_node(name), |node| node["state"] == "offline");
    }
    let _copied_disk = mount_copy(&cluster, &disk);
    let copy = cluster.spawn_agent("copy", &[]);
    copy.wait_until_forwarding();
    let events = cluster.run_ok(&["events"]);
    assert!(!events.contains("duplicate"), "the copy has another instance ID: {events}");

    let change = cluster.apply_policy("{}", "enforced");
    let generation = change["generation"].as_u64();
    wait_until(|| cluster.get_node("client"), |node| node["generation"].as_u64() >= generation);
    let wait = ["change", "wait", &change["id"].to_string(), "--wait-timeout", "10s"];
    let output = cluster.run_command(&wait);
    assert_eq!(output.status.code(), Some(3), "the removal is complete: {output:?}");

    let controller_pid = cluster.get_controller_pid(0);
    drop(copy);
    send_signal(controller_pid, Signal::STOP);
    signal_ends(Signal::CONT);
    wait_until(connect, Result::is_ok).unwrap();
    send_signal(controller_pid, Signal::CONT);
    cluster.run_ok(&[&wait[..4], &["30s"]].concat());
    connect().unwrap_err();
}
