//! `ceview doctor` says of a host's firewall only what its probes have shown.

use serde_json::Value;

use crate::tun_support::{Host, Testbed};
use crate::{connect_to_server, start_pair};

/// Replaces the host's firewall with `rules` on `hook`. Returns the verdict and the exit status.
fn check_firewall(testbed: &Testbed, host: &Host, hook: &str, rules: &str) -> (String, i32) {
    host.run_script(&format!(
        "nft 'add table ip host; delete table ip host
              table ip host {{ chain rules {{ type filter hook {hook} priority 0; {rules}; }}; }}'"
    ));
    let directory = host.agent.data_directory.to_str().unwrap();
    let output = testbed.cluster.run_command(&["doctor", "--json", "--data-dir", directory]);
    let checks: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
    let check = checks.iter().find(|check| check["name"] == "firewall").unwrap();
    (check["verdict"].as_str().unwrap().into(), output.status.code().unwrap())
}

#[test]
#[ignore = "needs root and nftables"]
fn a_dropped_reply_is_inconclusive_if_the_rules_allow_more_than_was_probed() {
    let (testbed, client, server) = start_pair();
    connect_to_server(&client, &server);
    for (hook, rules, expected_verdict, expected_status) in [
        ("input", "iifname ceview0 ct state != established drop", "ok", 0),
        ("input", "iifname ceview0 drop", "inconclusive", 3),
        ("input", "iifname ceview0 meta l4proto tcp drop", "inconclusive", 3),
        ("input", "iifname ceview0 ct state != new drop", "inconclusive", 3),
        ("input", "iifname ceview0 ip saddr != 10.10.0.2 drop", "warning", 0),
        ("input", "iifname ceview0 meta l4proto != tcp drop", "warning", 0),
        ("output", "oifname ceview0 meta l4proto udp drop", "warning", 0),
        ("output", "oifname ceview0 meta l4proto tcp reject with tcp reset", "warning", 0),
    ] {
        let expected = (expected_verdict.into(), expected_status);
        assert_eq!(check_firewall(&testbed, &client, hook, rules), expected, "rules={rules}");
    }
}

#[test]
#[ignore = "needs root and nftables"]
fn the_verdict_is_certain_if_the_probes_cover_every_rule() {
    let (testbed, client, server) = start_pair();
    let policy = r#"{"grants": [{"src": ["client"], "dst": ["server"], "ip": ["tcp:7"]}]}"#;
    testbed.cluster.apply_policy(policy, "complete");
    connect_to_server(&client, &server);
    for (host, rules, expected_verdict, expected_status) in [
        (&client, "tcp sport 7 accept; iifname ceview0 drop", "ok", 0),
        (&client, "tcp sport 8 accept; iifname ceview0 drop", "failed", 1),
        (&server, "tcp dport 7 accept; iifname ceview0 drop", "ok", 0),
        (&server, "tcp dport 8 accept; iifname ceview0 drop", "failed", 1),
        (&server, "iifname ceview0 ct state != new drop", "failed", 1),
    ] {
        let expected = (expected_verdict.into(), expected_status);
        assert_eq!(check_firewall(&testbed, host, "input", rules), expected, "rules={rules}");
    }
}
