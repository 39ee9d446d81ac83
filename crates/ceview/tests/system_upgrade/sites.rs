//! Agents of the previous release under a same-site rule (R36).

use std::net::TcpStream;

use super::support::{Cluster, allocate_address, exchange_echo, start_echo_server, wait_until};
use super::{CURRENT_RELEASE, PreviousRelease, Service, test_each_release};

/// Port 7 is open within a site, and port 8 everywhere.
const POLICY: &str = r#"{"grants": [
  {"src": ["tag:scanner"], "dst": ["tag:server"], "ip": ["tcp:7"], "same": "site"},
  {"src": ["tag:scanner"], "dst": ["tag:server"], "ip": ["tcp:8"]},
]}"#;

fn agents_of_the_previous_release_deny_the_flows_of_a_same_site_rule_until_their_upgrade(
    previous_release: PreviousRelease,
) {
    let cluster = Cluster::start(1);
    cluster.apply_policy(POLICY, "complete");
    let start_agent = |name: &str, tag, site, options: String| {
        let token = cluster.run_ok(&["token", "create", "--tag", tag, "--site", site]);
        let line = format!(
            "agent --name {name} --token {token} --listen 127.0.0.1:0 {options} --data-dir"
        );
        let directory = cluster.get_path(name).display().to_string();
        let arguments = line.split_whitespace().map(Into::into).chain([directory]).collect();
        let mut agent = Service {
            arguments,
            log_path: cluster.get_path(&format!("{name}.log")),
            process: None,
        };
        agent.restart(&previous_release);
        agent
    };
    let echo_server = start_echo_server();
    let expose = format!("--expose tcp:7={echo_server} --expose tcp:8={echo_server}");
    let targets = ["north:7", "south:7", "north:8", "south:8"].map(|it| (allocate_address(), it));
    let forwards = targets.map(|(address, target)| format!("--forward tcp:{address}={target}"));
    let mut agents = [
        start_agent("north", "server", "north", expose.clone()),
        start_agent("south", "server", "south", expose),
        start_agent("scanner", "scanner", "north", forwards.join(" ")),
    ];
    let can_connect = |index: usize| {
        TcpStream::connect(targets[index].0).and_then(|stream| exchange_echo(&stream)).is_ok()
    };
    let probe_port_7 = || {
        wait_until(|| [2, 3].map(can_connect), |it| *it == [true; 2]);
        [0, 1].map(can_connect)
    };
    assert_eq!(probe_port_7(), [false, false]);
    assert_eq!(cluster.run_json(&["site", "list"])[0]["outdated_count"], 2);
    let path = cluster.get_path("policy.hujson");
    std::fs::write(&path, POLICY.replace("tcp:7", "tcp:7-9")).unwrap();
    let refusal = cluster.run_command(&["policy", "apply", path.to_str().unwrap()]).stderr;
    let refusal = String::from_utf8_lossy(&refusal);
    assert!(refusal.contains("3 agents of a release before 0.6.0"), "{refusal}");

    agents.iter_mut().for_each(|agent| agent.restart(CURRENT_RELEASE));
    assert_eq!(probe_port_7(), [true, false]);
    assert_eq!(cluster.run_json(&["site", "list"])[0]["outdated_count"], 0);
}

test_each_release! {
    agents_of_the_previous_release_deny_the_flows_of_a_same_site_rule_until_their_upgrade,
}
