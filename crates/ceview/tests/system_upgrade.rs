//! The runbook's upgrade, from the real binaries of the previous releases.
//!
//! `tools/build-previous-release` provides them.

mod app_support;
#[allow(dead_code)]
#[path = "controllers/cluster.rs"]
mod cluster;
#[path = "system_upgrade/command_line.rs"]
mod command_line;
#[path = "system_upgrade/controllers.rs"]
mod controllers;
#[path = "system_upgrade/sites.rs"]
mod sites;

mod reload_support;
#[path = "controllers/slow_link.rs"]
mod slow_link;
mod support;
mod trace_support;

use std::fs::File;
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use app_support::{assert_streams_survive, connect_tcp};
use rustix::process::Signal;
use serde_json::Value;
use support::{
    Cluster, allocate_address, exchange_echo, send_signal, start_echo_server, wait_until,
};

const CURRENT_RELEASE: &str = env!("CARGO_BIN_EXE_ceview");
const NAMES: [&str; 3] = ["dock", "gateway", "scanner"];
const MISSING_HISTORY_STATUS: i32 = 3;

/// A release from which a cluster upgrades without an outage.
#[derive(Clone)]
struct PreviousRelease {
    version: &'static str,
    binary: PathBuf,
}

impl PreviousRelease {
    /// Returns `None` in a source tree without git history, which has only the committed samples.
    fn find(version: &'static str) -> Option<Self> {
        let script = concat!(env!("CARGO_MANIFEST_DIR"), "/../../tools/build-previous-release");
        let output = Command::new(script).arg(version).stderr(Stdio::inherit()).output().unwrap();
        if output.status.code() == Some(MISSING_HISTORY_STATUS) {
            eprintln!("skipped: the git history lacks release {version}");
            return None;
        }
        assert!(output.status.success(), "cannot build release {version}");
        Some(Self { version, binary: String::from_utf8(output.stdout).unwrap().trim().into() })
    }
}

impl AsRef<Path> for PreviousRelease {
    fn as_ref(&self) -> &Path {
        &self.binary
    }
}

/// Defines a test of each named function for each [`PreviousRelease`].
macro_rules! test_each_release {
    ($($name:ident,)*) => {$(
        mod $name {
            #[test]
            #[ignore = "needs the previous release"]
            fn from_0_4_0() {
                crate::PreviousRelease::find("0.4.0").into_iter().for_each(super::$name);
            }

            #[test]
            #[ignore = "needs the previous release"]
            fn from_0_5_0() {
                crate::PreviousRelease::find("0.5.0").into_iter().for_each(super::$name);
            }
        }
    )*};
}
use test_each_release;

/// A controller or an agent, which is killed when this is dropped.
struct Service {
    arguments: Vec<String>,
    log_path: PathBuf,
    process: Option<Child>,
}

impl Service {
    fn stop(&mut self, signal: Signal) {
        if let Some(mut process) = self.process.take() {
            send_signal(process.id(), signal);
            process.wait().unwrap();
        }
    }

    fn restart(&mut self, binary: impl AsRef<Path>) {
        self.stop(Signal::TERM);
        let log = File::options().append(true).create(true).open(&self.log_path).unwrap();
        let mut command = Command::new(binary.as_ref());
        self.process = Some(command.args(&self.arguments).stderr(log).spawn().unwrap());
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.stop(Signal::KILL);
    }
}

/// Three controllers, and three agents of which each forwards a port to the next one's echo server.
struct Deployment {
    agents: Vec<Service>,
    controllers: Vec<Service>,
    forwards: [SocketAddr; 3],
    cluster: Cluster,
    previous_release: PreviousRelease,
}

impl Deployment {
    /// Starts every process from `previous_release`.
    fn start(previous_release: PreviousRelease) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let mut command = Command::new(&previous_release.binary);
        command.args("lab up --json --nodes 0 --controllers 3 --dir".split(' '));
        let output = command.arg(directory.path().join("lab")).output().unwrap();
        let lab: Value = serde_json::from_slice(&output.stdout).unwrap();
        let cluster = Cluster::attach(directory, lab["config"].as_str().unwrap().as_ref());
        let build_service = |name: &str, arguments| {
            let log_path = cluster.get_path(&format!("{name}.log"));
            let mut service = Service { arguments, log_path, process: None };
            service.restart(&previous_release);
            service
        };
        let controllers = Vec::from_iter((0..3).map(|index| {
            let controller = &lab["controllers"][index];
            send_signal(controller["pid"].as_u64().unwrap() as u32, Signal::KILL);
            let command: Vec<String> =
                serde_json::from_value(controller["command"].clone()).unwrap();
            build_service(&format!("controller-{index}"), command[1..].to_vec())
        }));
        let run = |line| run_line(&previous_release.binary, &cluster, line);
        run("controller status --wait");
        run("settings set drain=100ms");
        let token = run("token create --reusable --tag tag:node");
        let (echo_server, forwards) = (start_echo_server(), [(); 3].map(|()| allocate_address()));
        let agents = Vec::from_iter((0..3).map(|index| {
            let (name, next_name, forward) =
                (NAMES[index], NAMES[(index + 1) % 3], forwards[index]);
            let line = format!(
                "agent --name {name} --token {token} --listen 127.0.0.1:0 \
                 --expose tcp:7={echo_server} --forward tcp:{forward}={next_name}:7 --data-dir"
            );
            let directory = cluster.get_path(name).display().to_string();
            build_service(
                name,
                line.split_whitespace().map(Into::into).chain([directory]).collect(),
            )
        }));
        let deployment = Self { agents, controllers, forwards, cluster, previous_release };
        deployment.write_policy(0);
        deployment.run_previous("policy apply policy.hujson --wait complete");
        deployment
    }

    #[track_caller]
    fn run_previous(&self, line: &str) -> String {
        run_line(&self.previous_release.binary, &self.cluster, line)
    }

    #[track_caller]
    fn run_current(&self, line: &str) -> String {
        run_line(CURRENT_RELEASE.as_ref(), &self.cluster, line)
    }

    /// Allows the echo port, and one port that differs with `round`.
    fn write_policy(&self, round: usize) {
        let services = format!(r#"["tcp:7", "tcp:{}"]"#, 1000 + round);
        let text = format!(r#"{{"grants": [{{"src": ["*"], "dst": ["*"], "ip": {services}}}]}}"#);
        std::fs::write(self.cluster.get_path("policy.hujson"), text).unwrap();
    }

    fn open_streams(&self) -> [TcpStream; 3] {
        self.forwards.map(|forward| {
            let connect = || TcpStream::connect(forward).and_then(|it| exchange_echo(&it));
            wait_until(connect, Result::is_ok).unwrap();
            connect_tcp(forward)
        })
    }

    /// Completes a change of each kind through the CLI `binary`, with traffic on every tunnel.
    fn run_all_changes(&self, binary: impl AsRef<Path>, round: usize) {
        self.write_policy(round);
        let renumber = format!("renumber 10.{}.0.0/16", 20 + round);
        assert_streams_survive(&self.open_streams().each_ref(), || {
            run_line(binary.as_ref(), &self.cluster, "policy get");
            for line in ["policy apply policy.hujson", "key rotate --all", &renumber] {
                let line = format!("{line} --wait complete --wait-timeout 40s");
                run_line(binary.as_ref(), &self.cluster, &line);
            }
        });
    }

    fn finalize_upgrade(&self) {
        let is_upgraded = || self.run_previous("audit").contains("state to version 7");
        assert!(!is_upgraded());
        self.run_current("controller finalize-upgrade");
        assert!(is_upgraded());
    }

    #[track_caller]
    fn assert_refused(&self, line: &str, expected_message: &str) {
        let output = self.cluster.run_command(&Vec::from_iter(line.split(' ')));
        let errors = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && errors.contains(expected_message), "{errors}");
    }

    /// Restarts the controllers with `binary`, one at a time.
    fn replace_controllers(&mut self, binary: impl AsRef<Path>) {
        for index in 0..3 {
            self.controllers[index].restart(&binary);
            self.run_current("controller status --wait");
        }
    }

    fn wait_for_agent_versions(&self, expected: [&str; 3]) {
        let list_versions = || {
            let nodes = self.cluster.run_json(&["node", "list"]);
            [0, 1, 2].map(|index| nodes[index]["agent_version"].clone())
        };
        wait_until(list_versions, |versions| *versions == expected);
    }

    fn assert_no_node_resynced(&self) {
        let events = self.run_current("events --limit 1000");
        assert!(events.contains("enrolled"), "{events}");
        for word in ["resynced", "cut off", "duplicate"] {
            assert!(!events.contains(word), "{events}");
        }
    }
}

fn count_open_changes(cluster: &Cluster) -> usize {
    let changes = cluster.run_json(&["change", "list"]);
    changes.as_array().unwrap().iter().filter(|change| change["state"] != "complete").count()
}

#[track_caller]
fn run_line(binary: &Path, cluster: &Cluster, line: &str) -> String {
    let mut command = Command::new(binary);
    command.args(line.split(' ')).current_dir(cluster.get_path(""));
    let output = command.env("CEVIEW_CONFIG", cluster.get_config_path()).output().unwrap();
    let errors = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "binary={binary:?} line={line:?}: {errors}");
    String::from_utf8(output.stdout).unwrap()
}

fn rolling_upgrade_keeps_traffic_and_completes_changes_at_every_stage(
    previous_release: PreviousRelease,
) {
    let mut deployment = Deployment::start(previous_release.clone());
    assert_streams_survive(&deployment.open_streams().each_ref(), || {
        for index in 0..2 {
            deployment.controllers[index].restart(CURRENT_RELEASE);
            deployment.run_current("controller status --wait");
            // Controller 1 runs this release, and controller 3 the previous one.
            deployment.run_current(&format!("controller transfer-leader {}", [1, 3][index]));
            deployment.run_all_changes(&previous_release, 2 * index + 1);
            deployment.run_all_changes(CURRENT_RELEASE, 2 * index + 2);
        }
        deployment.assert_refused("controller finalize-upgrade", "controller 3 (");
        deployment.replace_controllers(CURRENT_RELEASE);
        deployment.finalize_upgrade();
        deployment.run_all_changes(&previous_release, 5);
    });
    let mut versions = [deployment.previous_release.version; 3];
    for index in 0..3 {
        deployment.wait_for_agent_versions(versions);
        deployment.agents[index].restart(CURRENT_RELEASE);
        versions[index] = env!("CARGO_PKG_VERSION");
        deployment.run_all_changes(CURRENT_RELEASE, 6 + index);
    }
    deployment.wait_for_agent_versions(versions);
    deployment.assert_no_node_resynced();
}

fn agents_proxies_and_controllers_of_both_releases_work_in_any_mix(
    previous_release: PreviousRelease,
) {
    let mut deployment = Deployment::start(previous_release.clone());
    deployment.run_previous("settings set proxy_tags=tag:server");
    let token = deployment.run_previous("token create --tag tag:server");
    let line = format!("agent --name server --token {token} --listen 127.0.0.1:0 --data-dir");
    let [directory, log_path] = ["server", "server.log"].map(|it| deployment.cluster.get_path(it));
    let arguments =
        line.split_whitespace().map(Into::into).chain([directory.display().to_string()]);
    let mut proxy = Service { arguments: arguments.collect(), log_path, process: None };
    proxy.restart(CURRENT_RELEASE);
    deployment.agents[0].restart(CURRENT_RELEASE);
    let run_changes = |deployment: &Deployment, round| {
        // The controllers may still list the sessions of the proxy's previous process.
        let arguments = ["status", "--json", "--data-dir", directory.to_str().unwrap()];
        let get_status = || {
            let output = deployment.cluster.run_command(&arguments);
            serde_json::from_slice::<Value>(&output.stdout).unwrap_or_default()
        };
        wait_until(get_status, |status| status["proxied_session_count"] == NAMES.len() + 1);
        deployment.cluster.wait_for_proxy(&NAMES, Some("server"));
        deployment.run_all_changes(&previous_release, round);
        for name in NAMES {
            assert_eq!(deployment.cluster.get_node(name)["proxy"], "server", "round={round}");
        }
    };
    run_changes(&deployment, 1);
    deployment.replace_controllers(CURRENT_RELEASE);
    run_changes(&deployment, 2);
    proxy.restart(&previous_release);
    run_changes(&deployment, 3);
    deployment.assert_no_node_resynced();
}

fn a_downgrade_before_finalizing_keeps_traffic_and_everything_that_was_saved(
    previous_release: PreviousRelease,
) {
    let mut deployment = Deployment::start(previous_release.clone());
    deployment
        .assert_refused("controller finalize-upgrade", "no controller that answers is upgraded");
    assert!(deployment.run_current("controller status").contains("runs an earlier release"));
    deployment.open_streams();
    deployment.replace_controllers(CURRENT_RELEASE);
    deployment.agents.iter_mut().for_each(|agent| agent.restart(CURRENT_RELEASE));
    let list_saved = |deployment: &Deployment| {
        ["policy get", "settings get", "token list", "inventory export"]
            .map(|line| deployment.run_previous(line))
    };
    assert_streams_survive(&deployment.open_streams().each_ref(), || {
        deployment.run_all_changes(CURRENT_RELEASE, 1);
        std::fs::write(deployment.cluster.get_path("spares.csv"), "name,tags\na,\nb,\n").unwrap();
        let lines = [
            "token create --tag tag:node",
            "token create --operator ada",
            "settings set grace=20s",
            "node tag dock --add tag:dock",
            "inventory import spares.csv",
            "node remove a",
            "node remove b",
            "controller rotate-ca",
            "controller backup backup",
            "controller finalize-upgrade --dry-run",
        ];
        lines.into_iter().for_each(|line| drop(deployment.run_current(line)));
        let saved = list_saved(&deployment);
        deployment.replace_controllers(&previous_release);
        assert_eq!(list_saved(&deployment), saved);
        deployment.run_all_changes(&previous_release, 2);
    });
    deployment.agents.iter_mut().for_each(|agent| agent.restart(&previous_release));
    deployment.run_all_changes(&previous_release, 3);
    deployment.assert_no_node_resynced();
    // The previous release also reads a snapshot that this one wrote.
    let mut restore = Command::new(&previous_release.binary);
    restore.args("controller restore backup --data-dir restored".split(' '));
    restore.args(
        ["node", "peer", "api"]
            .iter()
            .zip(1..)
            .map(|(name, port)| format!("--{name}-listen=127.0.0.1:{port}")),
    );
    let errors = restore.current_dir(deployment.cluster.get_path("")).output().unwrap().stderr;
    let errors = String::from_utf8_lossy(&errors);
    assert!(errors.contains("nothing was restored"), "{errors}");
}

fn changes_that_were_open_at_a_crash_complete_after_the_upgrade(previous_release: PreviousRelease) {
    let mut deployment = Deployment::start(previous_release.clone());
    // An agent that is upgraded ahead of its controllers.
    deployment.open_streams();
    deployment.agents[0].restart(CURRENT_RELEASE);
    deployment.run_all_changes(&previous_release, 1);

    deployment.agents[2].stop(Signal::KILL);
    deployment.write_policy(2);
    for line in ["key rotate --all", "renumber 100.64.0.0/10", "policy apply policy.hujson"] {
        deployment.run_previous(&format!("{line} --wait saved"));
    }
    let count_keys = || {
        let node: Value =
            serde_json::from_str(&deployment.run_previous("node show gateway --json")).unwrap();
        node["public_keys"].as_array().unwrap().len()
    };
    wait_until(count_keys, |&key_count| key_count == 2);
    deployment.agents[1].stop(Signal::KILL);
    deployment.controllers.iter_mut().for_each(|controller| controller.stop(Signal::KILL));

    deployment.controllers.iter_mut().for_each(|controller| controller.restart(CURRENT_RELEASE));
    deployment.run_current("controller status --wait");
    deployment.finalize_upgrade();
    assert!(count_open_changes(&deployment.cluster) >= 2);
    deployment.agents[1].restart(CURRENT_RELEASE);
    deployment.agents[2].restart(&previous_release);
    wait_until(|| count_open_changes(&deployment.cluster), |&count| count == 0);
    let current_version = env!("CARGO_PKG_VERSION");
    deployment.wait_for_agent_versions([
        current_version,
        current_version,
        deployment.previous_release.version,
    ]);
    deployment.run_all_changes(CURRENT_RELEASE, 3);
    deployment.assert_no_node_resynced();
}

fn a_staged_renumber_and_its_abort_keep_traffic_between_both_releases(
    previous_release: PreviousRelease,
) {
    let mut deployment = Deployment::start(previous_release);
    deployment.open_streams();
    deployment.controllers.iter_mut().for_each(|controller| controller.restart(CURRENT_RELEASE));
    deployment.run_current("controller status --wait");
    deployment.finalize_upgrade();
    deployment.agents[1].restart(CURRENT_RELEASE);
    deployment.wait_for_agent_versions([
        deployment.previous_release.version,
        env!("CARGO_PKG_VERSION"),
        deployment.previous_release.version,
    ]);
    assert_streams_survive(&deployment.open_streams().each_ref(), || {
        for (names, ending, state) in
            [(&NAMES[1..], "abort", "aborted"), (&NAMES, "approve-retire", "complete")]
        {
            let id = &deployment.cluster.run_json(&["renumber", "100.64.0.0/10", "--staged"])["id"];
            let mut streams = Vec::new();
            for name in names {
                deployment.run_current(&format!("change advance {id} --node {name}"));
                streams.extend(deployment.open_streams());
            }
            assert_streams_survive(&Vec::from_iter(&streams), || {
                deployment.run_current(&format!(
                    "change {ending} {id} --wait {state} --wait-timeout 40s"
                ));
            });
        }
    });
    deployment.assert_no_node_resynced();
}

fn a_rolling_upgrade_in_the_middle_of_each_kind_of_change_keeps_traffic(
    previous_release: PreviousRelease,
) {
    let mut deployment = Deployment::start(previous_release.clone());
    let streams = deployment.open_streams();
    // The scanner is a peer of both others, so every change waits for it.
    deployment.agents[2].stop(Signal::KILL);
    deployment.write_policy(1);
    assert_streams_survive(&[&streams[0]], || {
        let renumber =
            deployment.run_previous("renumber 100.64.0.0/10 --staged --wait saved --json");
        let id = &serde_json::from_str::<Value>(&renumber).unwrap()["id"];
        deployment.run_previous(&format!("change advance {id} --node dock"));
        deployment.run_previous("key rotate --all --wait saved");
        deployment.run_previous("policy apply policy.hujson --wait saved");
        deployment.replace_controllers(CURRENT_RELEASE);
        deployment.finalize_upgrade();
        assert!(count_open_changes(&deployment.cluster) >= 2);
        deployment.agents[2].restart(CURRENT_RELEASE);
        for name in &NAMES[1..] {
            deployment.run_current(&format!("change advance {id} --node {name}"));
        }
        deployment.run_current(&format!("change approve-retire {id}"));
        wait_until(|| count_open_changes(&deployment.cluster), |&count| count == 0);
    });
    deployment.run_all_changes(CURRENT_RELEASE, 2);
    deployment.assert_no_node_resynced();
}

fn reload_from_or_to_the_previous_release_is_refused_and_keeps_the_agent(
    previous_release: PreviousRelease,
) {
    let cluster = Cluster::start(1);
    let mut agent = cluster.start_agent("dock", &[]);
    let installation = reload_support::Installation::create(&mut agent);
    installation.install_program(&previous_release.binary);
    for expected_error in ["refused the command line", "release 0.5.0 or earlier"] {
        let error = agent.try_reload().unwrap_err();
        assert!(error.contains(expected_error), "expected={expected_error:?} error={error}");
        agent.wait_until_forwarding();
        agent.restart();
        agent.wait_until_forwarding();
    }
    installation.install_current();
    agent.restart();
    agent.wait_until_forwarding();
    agent.reload();
}

fn trace_says_which_end_has_the_previous_release(previous_release: PreviousRelease) {
    let mut deployment = Deployment::start(previous_release);
    deployment.agents[0].restart(CURRENT_RELEASE);
    deployment.replace_controllers(CURRENT_RELEASE);
    deployment.assert_refused("trace dock gateway 7", "needs state version 7");
    deployment.finalize_upgrade();
    deployment.wait_for_agent_versions([
        env!("CARGO_PKG_VERSION"),
        deployment.previous_release.version,
        deployment.previous_release.version,
    ]);

    let (cluster, version) = (&deployment.cluster, deployment.previous_release.version);
    let trace =
        trace_support::expect_trace(cluster, "dock gateway 7 --peer", "reachable", "reaches");
    assert_eq!(
        trace["destination"]["missing_report"],
        format!("release {version} cannot be asked")
    );
    let expected_text =
        &*format!("gateway has an agent of release {version}, which cannot be asked");
    trace_support::expect_trace(cluster, "gateway dock 7", "unknown old_agent", expected_text);
    let (status, finding) =
        trace_support::expect_check(cluster, "gateway", "response", "inconclusive");
    assert_eq!((status, finding.as_str()), (3, expected_text));
}

test_each_release! {
    rolling_upgrade_keeps_traffic_and_completes_changes_at_every_stage,
    agents_proxies_and_controllers_of_both_releases_work_in_any_mix,
    a_downgrade_before_finalizing_keeps_traffic_and_everything_that_was_saved,
    changes_that_were_open_at_a_crash_complete_after_the_upgrade,
    a_staged_renumber_and_its_abort_keep_traffic_between_both_releases,
    a_rolling_upgrade_in_the_middle_of_each_kind_of_change_keeps_traffic,
    reload_from_or_to_the_previous_release_is_refused_and_keeps_the_agent,
    trace_says_which_end_has_the_previous_release,
}
