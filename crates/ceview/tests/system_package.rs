//! Builds the Debian package and checks its content, without installing it, and checks that root can
//! prepare the data directory of a service.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::process::Command;

fn run_program(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[test]
#[ignore = "needs dpkg-dev and systemd"]
fn package_has_valid_units_and_completions() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path().join("root");
    let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/build-deb");
    let package =
        run_program(Command::new(script).arg(directory.path()).arg(env!("CARGO_BIN_EXE_ceview")));
    run_program(Command::new("dpkg-deb").args(["--extract", package.trim()]).arg(&root));

    let binary = root.join("usr/bin/ceview");
    for name in
        ["close-ranges", "agent", "controller", "relay"].map(|it| format!("ceview-{it}.service"))
    {
        let unit = fs::read_to_string(root.join("lib/systemd/system").join(&name)).unwrap();
        let unit_path = directory.path().join(name);
        fs::write(&unit_path, unit.replace("/usr/bin/ceview", binary.to_str().unwrap())).unwrap();
        run_program(
            Command::new("systemd-analyze")
                .args(["verify", "--recursive-errors=no"])
                .arg(unit_path),
        );

        // An unknown option before --help is a usage error.
        let arguments =
            unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/bin/ceview"));
        let arguments =
            arguments.unwrap().split_whitespace().filter(|word| !word.ends_with("_OPTIONS"));
        run_program(Command::new(&binary).args(arguments).arg("--help"));
    }

    let licenses = root.join("usr/share/doc/ceview/third-party-licenses");
    let licenses = fs::read_to_string(licenses).unwrap();
    assert!(licenses.contains("rustls v") && licenses.contains("Tokio Contributors"));
    let token_file = fs::metadata(root.join("etc/ceview/agent.env")).unwrap();
    assert_eq!(token_file.permissions().mode() & 0o777, 0o600);
    let script = r#"source "$0" && complete -p ceview"#;
    let completions = root.join("usr/share/bash-completion/completions/ceview");
    run_program(Command::new("bash").args(["-c", script]).arg(completions));
}

#[test]
#[ignore = "needs root"]
fn files_that_root_creates_belong_to_the_owner_of_the_data_directory() {
    const SERVICE_ID: u32 = 65534;
    let directory = tempfile::tempdir().unwrap();
    let data_directory = directory.path().join("data");
    fs::create_dir(&data_directory).unwrap();
    chown(&data_directory, Some(SERVICE_ID), Some(SERVICE_ID)).unwrap();
    let arguments = "controller init --data-dir data --range 10.10.0.0/16 --host localhost --config operator.toml";
    run_program(
        Command::new(env!("CARGO_BIN_EXE_ceview"))
            .args(arguments.split(' '))
            .current_dir(&directory),
    );
    let entries = data_directory.read_dir().unwrap();
    let owners: Vec<_> = entries.map(|entry| entry.unwrap().metadata().unwrap().uid()).collect();
    assert_eq!(owners, [SERVICE_ID; 5]);
}

#[test]
#[ignore = "needs root"]
fn every_thread_of_an_agent_without_tun_drops_the_capability_that_its_unit_grants() {
    const CAP_NET_ADMIN: u64 = 1 << 12;
    let directory = tempfile::tempdir().unwrap();
    // The agent blocks on this token file, after it has started its threads.
    let token_path = directory.path().join("token");
    run_program(Command::new("mkfifo").arg(&token_path));
    let mut agent = Command::new("setpriv")
        .args(["--inh-caps=+net_admin", "--ambient-caps=+net_admin", env!("CARGO_BIN_EXE_ceview")])
        .args(["agent", "--name", "scanner", "--listen", "127.0.0.1:0", "--data-dir"])
        .arg(directory.path())
        .spawn()
        .unwrap();
    let token_writer = fs::File::options().write(true).open(token_path).unwrap();

    let tasks = fs::read_dir(format!("/proc/{}/task", agent.id())).unwrap();
    let statuses =
        tasks.filter_map(|task| fs::read_to_string(task.ok()?.path().join("status")).ok());
    let masks = Vec::from_iter(statuses.map(|status| {
        let mask = status.lines().find_map(|line| line.strip_prefix("CapPrm:")).unwrap();
        u64::from_str_radix(mask.trim(), 16).unwrap()
    }));
    agent.kill().and_then(|()| agent.wait()).unwrap();
    drop(token_writer);
    assert!(masks.len() > 1 && masks.iter().all(|mask| mask & CAP_NET_ADMIN == 0), "{masks:x?}");
}

#[test]
#[ignore = "needs root"]
fn prerm_removes_only_the_interfaces_of_the_service() {
    // Shell functions replace the commands that would change this machine.
    let script = r#"
        mount -t sysfs none /sys; mount -t tmpfs none /run; mkdir -p /run/systemd/system
        systemctl() { :; }; id() { echo 990; }; ceview() { echo "$@"; }
        . "$0"
        ip tuntap add ceview0 mode tun
        ip tuntap add mesh0 mode tun user 990
        ip tuntap add vpn0 mode tun user 991
        . "$0"
    "#;
    let prerm = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/debian/prerm");
    let arguments = ["--mount", "--net", "sh", "-ec", script, prerm, "remove"];
    let output = run_program(Command::new("unshare").args(arguments));
    assert_eq!(output, "remove-tun -- ceview0\nremove-tun -- mesh0\n");
}

#[test]
#[ignore = "needs root"]
fn prerm_under_apt_removes_no_interface_itself() {
    let script = r#"
        mount -t sysfs none /sys; mount -t tmpfs none /run; mkdir -p /run/systemd/system /run/bin
        printf '#!/bin/sh\nfor name; do :; done; echo "deferred $name"\n' > /run/bin/systemd-run
        chmod +x /run/bin/*; PATH=/run/bin:$PATH; DPKG_FRONTEND_LOCKED=true
        systemctl() { :; }; id() { echo 990; }; ceview() { echo "$@"; }
        ip tuntap add ceview0 mode tun
        . "$0"
    "#;
    let prerm = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/debian/prerm");
    let arguments = ["--mount", "--net", "sh", "-ec", script, prerm, "remove"];
    assert_eq!(run_program(Command::new("unshare").args(arguments)), "deferred ceview0\n");
}

#[test]
#[ignore = "needs root"]
fn the_deferred_removal_waits_for_one_apt_and_keeps_the_interface_of_a_running_agent() {
    // The mock of `sleep` passes the lock to a second apt, and ends a script that waits for that one too.
    let script = r#"
        for directory in /run /sys /var/lib; do mount -t tmpfs none $directory; done
        mkdir -p /run/systemd/system /run/bin /var/lib/dpkg /sys/class/net/ceview0
        : > /sys/class/net/ceview0/owner; echo $CARRIER > /sys/class/net/ceview0/carrier
        : > /var/lib/dpkg/lock-frontend
        echo "1: POSIX  ADVISORY  WRITE 100 fe:00:$(stat -c %i /var/lib/dpkg/lock-frontend) 0 EOF" > /run/locks
        mount --bind /run/locks /proc/locks
        printf '#!/bin/sh\necho "$@"\n' > /run/bin/program
        printf '#!/bin/sh\nwhile [ "$1" != sh ]; do shift; done; exec "$@" < /run/bin/program\n' > /run/bin/systemd-run
        printf '#!/bin/sh\necho waited; grep -q " 100 " /run/locks || kill $PPID\n' > /run/bin/sleep
        echo 'locks=$(sed "s/ 100 / 200 /" /run/locks); echo "$locks" > /run/locks' >> /run/bin/sleep
        chmod +x /run/bin/*; PATH=/run/bin:$PATH; DPKG_FRONTEND_LOCKED=true
        systemctl() { :; }; id() { echo 990; }; ceview() { echo "not deferred"; }
        . "$0"
    "#;
    let prerm = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/debian/prerm");
    let arguments = ["--mount", "--net", "sh", "-ec", script, prerm, "remove"];
    for (carrier, expected) in [("0", "waited\nremove-tun -- ceview0\n"), ("1", "waited\n")] {
        let output = run_program(Command::new("unshare").args(arguments).env("CARRIER", carrier));
        assert_eq!(output, expected, "carrier={carrier}");
    }
}

#[test]
#[ignore = "needs root"]
fn a_change_of_package_leaves_the_agent_as_it_was() {
    // The files in /run/unit stand for the state of the agent's unit.
    let script = r#"
        mount -t sysfs none /sys; mount -t tmpfs none /run; mkdir -p /run/systemd/system /run/unit /run/bin
        printf '#!/bin/sh\n' > /run/bin/systemd-sysusers; chmod +x /run/bin/*; PATH=/run/bin:$PATH
        cd /run/unit; for state in $1; do touch "$state"; done
        systemctl() {
            case "$*" in
                is-*) test -e "${1#is-}" ;;
                "disable --now ceview-agent.service") rm -f enabled active ;;
                enable*) touch enabled ;;
                start*) touch active ;;
            esac
        }
        (set -- $2; . "$0/prerm")
        (set -- configure; . "$0/postinst")
        echo $(ls)
    "#;
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/debian");
    for states in ["active enabled", "enabled", ""] {
        for removal in ["remove", "remove in-favour ceview-agent 1.0"] {
            let arguments = ["--mount", "--net", "sh", "-ec", script, directory, states, removal];
            let output = run_program(Command::new("unshare").args(arguments));
            assert_eq!(output.trim(), states, "removal={removal}");
        }
    }
}
