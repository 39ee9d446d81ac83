//! A controller or an agent that root runs in the data directory of a service.

mod support;

use std::os::unix::fs::{MetadataExt, chown};
use std::process::{Command, Stdio};

use rustix::thread::{CapabilitySet, remove_capability_from_bounding_set};

const SERVICE_UID: u32 = 4711;

#[test]
#[ignore = "needs root"]
fn root_takes_no_file_from_the_service_or_the_operator() {
    let directory = tempfile::tempdir().unwrap();
    let data_directory = directory.path().join("data");
    std::fs::create_dir(&data_directory).unwrap();
    chown(&data_directory, Some(SERVICE_UID), Some(SERVICE_UID)).unwrap();
    let build_command = |line: &str| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ceview"));
        command.args(["--config", "operator.toml", "controller"]).args(line.split_whitespace());
        command.current_dir(&directory).stdout(Stdio::null());
        command
    };
    let ip = format!("127.{}.{}.1", rand::random_range(128..255), rand::random::<u8>());
    let init = format!(
        "init --range 10.10.0.0/16 --data-dir data --node-listen {ip}:7400 \
         --peer-listen {ip}:7401 --api-listen {ip}:7402"
    );
    assert!(build_command(&init).status().unwrap().success());
    let mut controller = build_command("run --data-dir data").spawn().unwrap();
    let config_path = directory.path().join("operator.toml");
    chown(&config_path, Some(SERVICE_UID + 1), None).unwrap();
    let status = build_command("rotate-ca").status().unwrap();
    controller.kill().and_then(|()| controller.wait()).unwrap();
    assert!(status.success());
    assert_eq!(config_path.metadata().unwrap().uid(), SERVICE_UID + 1);
    for name in ["controller.toml", "log.redb", "log.tail", "origin", "snapshot"] {
        assert_eq!(data_directory.join(name).metadata().unwrap().uid(), SERVICE_UID, "name={name}");
    }
}

#[test]
#[ignore = "needs root"]
fn an_agent_of_root_takes_no_file_from_the_service() {
    let cluster = support::Cluster::start(1);
    let mut agent = cluster.start_agent("dock", &[]);
    agent.kill();
    let paths = std::fs::read_dir(cluster.get_path("dock")).unwrap().map(|it| it.unwrap().path());
    let paths = Vec::from_iter(paths.filter(|path| path.is_file()));
    paths.iter().for_each(|path| chown(path, Some(SERVICE_UID), None).unwrap());
    let mut agent = cluster.start_agent("dock", &[]);
    cluster.run_ok(&["key", "rotate", "--all", "--wait", "complete"]);
    agent.kill();
    assert!(paths.iter().any(|path| path.ends_with(ceview_agent::STORE_FILE_NAME)));
    // A kill can leave a temporary file, which the next run creates anew.
    for path in paths.iter().filter(|path| !path.to_string_lossy().ends_with("new")) {
        assert_eq!(path.metadata().unwrap().uid(), SERVICE_UID, "path={path:?}");
    }
}

#[test]
#[ignore = "needs root"]
fn the_first_run_as_root_gives_each_file_to_the_owner_of_the_directory() {
    let cluster = support::Cluster::start(1);
    let directory = cluster.get_path("dock");
    std::fs::create_dir(&directory).unwrap();
    chown(&directory, Some(SERVICE_UID), Some(SERVICE_UID)).unwrap();
    let mut agent = cluster.start_agent("dock", &[]);
    support::send_signal(agent.get_pid(), rustix::process::Signal::TERM);
    assert!(agent.wait_for_exit().success());
    assert!(directory.join(ceview_agent::STORE_FILE_NAME).exists());
    for path in directory.read_dir().unwrap().map(|it| it.unwrap().path()).filter(|it| it.is_file())
    {
        assert_eq!(path.metadata().unwrap().uid(), SERVICE_UID, "path={path:?}");
    }
}

#[test]
#[ignore = "needs root"]
fn an_agent_of_root_replaces_its_store_without_cap_chown() {
    let cluster = support::Cluster::start(1);
    cluster.start_agent("dock", &[]).kill();
    let path = cluster.get_path("dock").join(ceview_agent::STORE_FILE_NAME);
    chown(&path, Some(SERVICE_UID), None).unwrap();
    // The bounding set belongs to one thread, whose children inherit it.
    let rotate_keys = move || {
        remove_capability_from_bounding_set(CapabilitySet::CHOWN).unwrap();
        let _agent = cluster.start_agent("dock", &[]);
        cluster.run_ok(&["key", "rotate", "--all", "--wait", "complete"]);
        support::wait_until(|| path.metadata().unwrap().uid(), |&uid| uid == 0);
    };
    std::thread::spawn(rotate_keys).join().unwrap();
}
