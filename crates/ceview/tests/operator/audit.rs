//! The filters of the audit log.

use crate::cluster::Cluster;

fn list_messages(cluster: &Cluster, filter: &str) -> Vec<String> {
    let entries = cluster.get_json(&format!("audit {filter}"));
    entries.as_array().unwrap().iter().map(|it| it["message"].as_str().unwrap().into()).collect()
}

#[test]
fn audit_filters_by_time_actor_and_node() {
    let cluster = Cluster::start(1);
    let rows = "name,address,tags\ndock,10.10.0.7,a\ndock-1,10.10.0.8,a\n";
    cluster.write_file("inventory.csv", rows);
    cluster.run_expecting_success("inventory import inventory.csv");
    cluster.run_expecting_success("node tag dock-1 --add dock --wait complete");
    cluster.run_expecting_success("node tag dock --add b --wait complete");
    let confirmation = cluster.run_expecting_success("node confirm-down dock");
    assert!(confirmation.starts_with("dock is confirmed down\n"), "{confirmation}");
    cluster.run_expecting_success("node rename dock-1 gate --wait complete");

    let all = list_messages(&cluster, "--limit 1000");
    let (import, newest) =
        ("reserve 2 nodes (dock, dock-1) from an inventory", &all[all.len() - 4..]);
    assert_eq!(list_messages(&cluster, "--node DOCK"), [import, &newest[1], &newest[2]]);
    assert_eq!(list_messages(&cluster, "--node dock-1"), [import, &newest[0], &newest[3]]);
    assert_eq!(list_messages(&cluster, "--node gate"), newest[3..]);
    assert_eq!(list_messages(&cluster, "--node dock --actor admin --limit 1"), newest[2..3]);
    assert!(list_messages(&cluster, "--node dock --actor adm").is_empty());

    for since in ["1h", "1000y", "2020-01-31"] {
        assert_eq!(list_messages(&cluster, &format!("--since {since}")), all, "since={since}");
    }
    let unix_ms = cluster.get_json("audit --limit 1")[0]["unix_ms"].as_u64().unwrap();
    let list_since = |unix_ms| {
        let time = std::time::UNIX_EPOCH + std::time::Duration::from_millis(unix_ms);
        list_messages(&cluster, &format!("--since {}", humantime::format_rfc3339_millis(time)))
    };
    assert_eq!(list_since(unix_ms).last(), all.last());
    assert!(list_since(unix_ms + 1).is_empty());
    cluster.refuse("audit --since yesterday", 2, "expected a duration such as 90d");
    cluster.refuse("audit --since 2027-01-31T08:00", 2, "2027-01-31T08:00:00Z");
}

#[test]
fn audit_names_the_wireguard_client_that_was_added_or_got_a_new_key() {
    let cluster = Cluster::start(1);
    let (first_key, second_key) = ("A".repeat(42) + "E=", "B".repeat(42) + "E=");
    cluster.run_expecting_success(&format!(
        "node add phone --via tag:gateway --wireguard-key {first_key}"
    ));
    cluster.run_expecting_success(&format!("node set-key phone --wireguard-key {second_key}"));
    assert_eq!(
        list_messages(&cluster, "--node phone"),
        [
            "reserve 1 node (phone), and add 1 device (phone)",
            "set a new key for 1 WireGuard client (phone)"
        ]
    );
}
