//! The package and its unit under a real systemd, which is the first process of new namespaces.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::path::PathBuf;
use std::process::{Child, Command, Output};
use std::time::Duration;

use socket2::{Domain, Socket, Type};

use crate::app_support::assert_streams_survive;
use crate::devices::start_server;
use crate::nat_support::Namespace;
use crate::support::{exchange_echo, wait_until};
use crate::tun_support::Testbed;
use crate::wait_for_echo;

/// Every write goes to a layer in memory, and systemd knows no unit of this machine. `$0` has the package.
const BOOT_SCRIPT: &str = r#"
    mount --bind "$0" /mnt
    mount -t tmpfs none /run
    for directory in etc usr var; do
        mkdir -p /run/layers/$directory /run/work/$directory
        mount -t overlay none /$directory \
            -o lowerdir=/$directory,upperdir=/run/layers/$directory,workdir=/run/work/$directory
    done
    mount -t tmpfs none /tmp
    mount -t tmpfs -o mode=755 none /dev
    mkdir /dev/net
    mknod -m 666 /dev/null c 1 3; mknod -m 666 /dev/urandom c 1 9; mknod -m 666 /dev/net/tun c 10 200
    mount -t sysfs -o ro none /sys
    mount -t cgroup2 none /sys/fs/cgroup
    mount --bind -o ro /proc/sys /proc/sys
    mkdir /run/units
    for name in sysinit basic network-pre; do printf '[Unit]\nDefaultDependencies=no\n' > /run/units/$name.target; done
    dpkg --install /mnt/*.deb
    ln -s /lib/systemd/system/ceview-*.service /run/units
    mkdir /run/units/ceview-agent.service.d
    printf '[Service]\nStandardOutput=append:/mnt/agent.log\n' > /run/units/ceview-agent.service.d/log.conf
    export container=other SYSTEMD_UNIT_PATH=/run/units
    export SYSTEMD_GENERATOR_PATH=/none SYSTEMD_ENVIRONMENT_GENERATOR_PATH=/none
    exec setpriv --bounding-set=-sys_time,-sys_module,-sys_boot,-sys_rawio \
        /lib/systemd/systemd --system --unit=basic.target --log-target=null
"#;

struct Systemd {
    unshare: Child,
    cgroup: PathBuf,
}

impl Systemd {
    fn start(namespace: &Namespace, package_directory: PathBuf) -> Self {
        let mounts = std::fs::read_to_string("/proc/self/mounts").unwrap();
        let root =
            mounts.lines().find(|it| it.contains(" cgroup2 ")).unwrap().split(' ').nth(1).unwrap();
        let cgroups = std::fs::read_to_string("/proc/self/cgroup").unwrap();
        let own = cgroups.lines().find_map(|it| it.strip_prefix("0::")).unwrap();
        let cgroup = PathBuf::from(format!("{root}{own}/ceview-test-{}", std::process::id()));
        std::fs::create_dir(&cgroup).unwrap();
        let script = r#"echo $$ > "$0/cgroup.procs"
            exec unshare --cgroup --mount --ipc --uts --pid --kill-child --mount-proc sh -ec "$1" "$2""#;
        let mut command = Command::new("sh");
        command.args(["-ec", script]).arg(&cgroup).arg(BOOT_SCRIPT).arg(package_directory);
        let systemd = Self { unshare: namespace.run(|| command.spawn()).unwrap(), cgroup };
        wait_until(
            || systemd.try_script("systemctl is-active basic.target"),
            |it| it.status.success(),
        );
        systemd
    }

    fn try_script(&self, script: &str) -> Output {
        // Until systemd runs, the process's mounts can still be those of this machine.
        let pids = std::fs::read_to_string(self.cgroup.join("init.scope/cgroup.procs"));
        let target = pids.unwrap_or_default().lines().next().unwrap_or("none").to_owned();
        Command::new("nsenter")
            .args(["--all", "--target", &target, "sh", "-ec", script])
            .output()
            .unwrap()
    }

    #[track_caller]
    fn run_script(&self, script: &str) -> String {
        let output = self.try_script(script);
        assert!(output.status.success(), "{script}: {output:?}");
        String::from_utf8(output.stdout).unwrap()
    }

    fn get_property(&self, name: &str) -> String {
        self.run_script(&format!("systemctl show --value --property {name} ceview-agent"))
            .trim()
            .into()
    }

    /// Returns the ID of the process that runs the node, in systemd's namespace.
    fn get_agent_pid(&self) -> String {
        let list_pids = || self.run_script("pgrep --full '^/usr/bin/ceview agent'");
        wait_until(list_pids, |pids| pids.lines().count() == 1).trim().into()
    }
}

impl Drop for Systemd {
    fn drop(&mut self) {
        let _ = self.unshare.kill().and_then(|()| self.unshare.wait());
        let mut command = Command::new("find");
        command.arg(&self.cgroup).args(["-depth", "-type", "d", "-delete"]);
        wait_until(|| command.output().unwrap(), |output| output.status.success());
    }
}

/// Starts the packaged agent, with `options`, on a new machine.
fn start_unit(testbed: &mut Testbed, options: &str) -> (Namespace, Systemd) {
    let (machine, directory) = (testbed.add_machine(), testbed.cluster.get_path("package"));
    let mut command =
        Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/build-deb"));
    command
        .arg(&directory)
        .arg(env!("CARGO_BIN_EXE_ceview"))
        .env("DPKG_DEB_COMPRESSOR_TYPE", "none");
    assert!(command.output().unwrap().status.success());
    let systemd = Systemd::start(&machine, directory);
    systemd.run_script(&format!(
        "printf 'CEVIEW_NAME=client\\nCEVIEW_AGENT_OPTIONS={options}\\nCEVIEW_TOKEN={}\\n' > /etc/ceview/agent.env
         systemctl start ceview-agent",
        testbed.cluster.create_token("node")
    ));
    (machine, systemd)
}

#[test]
#[ignore = "needs root, systemd, dpkg-dev, cgroup2, overlayfs and nftables"]
fn restart_replaces_an_agent_that_hangs_after_a_reload() {
    let mut testbed = Testbed::start();
    let server = start_server(&mut testbed);
    let (machine, systemd) = start_unit(&mut testbed, "--tun");
    systemd.run_script(
        r"printf '[Service]\nTimeoutStopSec=5s\n' > /run/units/ceview-agent.service.d/stop.conf
          systemctl daemon-reload; systemctl reload ceview-agent",
    );
    let pid = systemd.get_agent_pid();
    systemd.run_script(&format!("kill -STOP {pid}; systemctl restart ceview-agent || true"));
    wait_until(|| systemd.try_script(&format!("kill -0 {pid}")), |it| !it.status.success());
    wait_for_echo(&machine, &format!("{}:7", server.get_address()));
}

/// A shutdown stops both units in one transaction.
#[test]
#[ignore = "needs root, systemd, dpkg-dev, cgroup2, overlayfs and nftables"]
fn shutdown_waits_for_the_reader_of_a_complete_stream() {
    const LENGTH: usize = 200_000;
    let mut testbed = Testbed::start();
    let server = start_server(&mut testbed);
    let options = format!("--forward=tcp:8000={}:7", server.get_address());
    let (machine, systemd) = start_unit(&mut testbed, &options);
    drop(wait_for_echo(&machine, "127.0.0.1:8000"));
    let mut stream = machine.run(|| {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.set_recv_buffer_size(4096).unwrap();
        socket.connect(&SocketAddr::from(([127, 0, 0, 1], 8000)).into()).unwrap();
        TcpStream::from(socket)
    });
    stream.write_all(&[7; LENGTH]).unwrap();
    stream.shutdown(Shutdown::Write).unwrap();
    // The server's socket closes once the agent has acknowledged the whole echo.
    stream.peek(&mut [0]).unwrap();
    let list_sockets = || Command::new("ss").args(["-Htn", "sport = :7"]).output().unwrap();
    wait_until(
        || server.namespace.run(list_sockets),
        |it| it.status.success() && it.stdout.is_empty(),
    );
    systemd.run_script("systemctl stop --no-block ceview-agent ceview-deliver-streams");
    let get_state = || systemd.run_script("systemctl is-active ceview-deliver-streams || true");
    wait_until(get_state, |state| state != "active\n");
    assert_eq!(systemd.get_property("ActiveState"), "inactive");
    std::thread::sleep(Duration::from_secs(2));
    assert_eq!(get_state(), "deactivating\n");
    assert_eq!(stream.read_to_end(&mut Vec::new()).unwrap(), LENGTH);
    wait_until(get_state, |state| state == "inactive\n");
}

#[test]
#[ignore = "needs root, systemd, dpkg-dev, cgroup2, overlayfs and nftables"]
fn package_upgrade_reloads_the_unit_and_keeps_its_connections() {
    let mut testbed = Testbed::start();
    let server = start_server(&mut testbed);
    let (machine, systemd) = start_unit(&mut testbed, "--tun");
    let stream = wait_for_echo(&machine, &format!("{}:7", server.get_address()));
    let main_pid = systemd.get_property("MainPID");
    assert_streams_survive(&[&stream], || {
        for script in ["systemctl reload ceview-agent", "dpkg --install /mnt/*.deb"] {
            let previous_pid = systemd.get_agent_pid();
            systemd.run_script(script);
            let pid = systemd.get_agent_pid();
            assert_ne!(pid, previous_pid, "script={script}");
            assert_eq!(
                systemd.run_script(&format!("readlink /proc/{pid}/exe")).trim(),
                "/usr/bin/ceview"
            );
        }
        let pid = systemd.get_agent_pid();
        systemd.run_script(
            r#"mv /usr/bin/ceview /usr/bin/ceview-saved
               printf '#!/bin/sh\n[ "$1" = agent ] || exec ceview-saved "$@"\nexit 9\n' > /usr/bin/ceview
               chmod +x /usr/bin/ceview"#,
        );
        assert!(!systemd.try_script("systemctl reload ceview-agent").status.success());
        systemd.run_script(
            "grep -q 'exit status: 9' /mnt/agent.log; mv /usr/bin/ceview-saved /usr/bin/ceview",
        );
        assert_eq!(systemd.get_agent_pid(), pid);
    });
    assert_eq!(
        ["MainPID", "ActiveState"].map(|it| systemd.get_property(it)),
        [&main_pid, "active"]
    );
    testbed.cluster.submit_change(&["key", "rotate", "--all"], "complete");

    systemd.run_script(&format!("kill -KILL {}", systemd.get_agent_pid()));
    wait_until(|| systemd.get_property("NRestarts"), |count| count == "1");
    exchange_echo(&stream).unwrap();
    systemd.run_script(
        "systemctl start ceview-agent; systemctl reload ceview-agent; systemctl stop ceview-agent",
    );
    assert_eq!(systemd.get_property("Result"), "success");
    assert!(!systemd.try_script("pgrep ceview").status.success());
    assert!(testbed.cluster.get_node("client")["lease_expires_unix_ms"].is_null());

    // The kernel as after a reboot, and an agent that does not start.
    systemd.run_script(
        "ceview remove-tun; systemctl stop ceview-close-ranges
         echo CEVIEW_AGENT_OPTIONS=--unknown > /etc/ceview/agent.env
         systemctl start ceview-agent || systemctl stop ceview-agent",
    );
    let order = systemd.run_script("systemctl show --property Before ceview-close-ranges");
    assert!(order.contains("network-pre.target"), "{order}");
    let result =
        machine.run(|| std::net::UdpSocket::bind("0.0.0.0:0")?.connect((server.get_address(), 7)));
    assert_eq!(result.unwrap_err().kind(), std::io::ErrorKind::HostUnreachable);
}
