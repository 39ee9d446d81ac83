use ceview_api::{Config, format_operator_token};
use serde_json::Value;

use crate::cluster::{Cluster, assert_contains, wait_until};

const WRITES: [&str; 15] = [
    "policy apply policy.hujson",
    "policy rollback 1",
    "renumber 100.64.0.0/10",
    "key rotate --all",
    "change abort 1",
    "change approve-retire 1",
    "change approve-cut-off 1",
    "node tag server a",
    "node confirm-down server",
    "node revoke server",
    "node remove server",
    "inventory import inventory.csv",
    "token create --operator other",
    "token revoke 0123",
    "settings set drain=9s",
];

fn get_token_state(cluster: &Cluster, token: &Value) -> Value {
    let tokens = cluster.get_json("token list --all");
    tokens.as_array().unwrap().iter().find(|it| it["id"] == token["id"]).unwrap()["state"].clone()
}

#[test]
fn a_wrong_expired_revoked_or_read_only_token_changes_nothing() {
    let cluster = Cluster::start_with_inventory();
    cluster.apply_grants(&[], "");
    cluster.run_expecting_success(
        "token create --operator viewer --read-only --write-config read-only.toml",
    );
    let expired =
        cluster.get_json("token create --operator old --expires 1ms --write-config expired.toml");
    let revoked = cluster.get_json("token create --operator gone --write-config revoked.toml");
    cluster.run_expecting_success("settings set drain=1s --config revoked.toml");
    assert_eq!(cluster.get_json("audit --limit 1")[0]["actor"], "gone");
    cluster.run_expecting_success(&format!("token revoke {}", revoked["id"].as_str().unwrap()));
    wait_until("the token has expired", || get_token_state(&cluster, &expired) == "expired");
    let mut config = Config::load(&cluster.get_config_path()).unwrap();
    for (name, token) in [
        ("wrong.toml", format_operator_token(&[1; 32])),
        ("enroll.toml", cluster.run_expecting_success("token create")),
    ] {
        config.token = token;
        config.save(&cluster.get_path(name)).unwrap();
    }

    let invalid = [
        ("wrong", "is unknown"),
        ("enroll", "is unknown"),
        ("expired", "has expired"),
        ("revoked", "was revoked"),
    ];
    for (name, message) in invalid {
        cluster.refuse(&format!("node list --config {name}.toml"), 1, message);
        cluster.refuse(&format!("policy get --stale --config {name}.toml"), 1, message);
    }
    for (name, message) in invalid.into_iter().chain([("read-only", "is read-only")]) {
        for line in WRITES {
            cluster.refuse(&format!("{line} --config {name}.toml"), 1, message);
        }
    }
    let audit = cluster.get_json("audit");
    cluster.run_expecting_success("node list --config read-only.toml");
    cluster.run_expecting_success("renumber 100.64.0.0/10 --dry-run --config read-only.toml");
    assert_eq!(cluster.get_json("audit"), audit);
}

#[test]
fn an_enrollment_token_stops_at_its_use_limit_and_is_never_listed() {
    let cluster = Cluster::start(1);
    let single = cluster.get_json("token create --tag a b");
    assert_eq!(single["scope"]["remaining_uses"], 1);
    assert!(single["expires_unix_ms"].is_u64());
    let reusable = cluster.get_json("token create --tag a --reusable --expires never");
    assert!(reusable["scope"]["remaining_uses"].is_null() && reusable["expires_unix_ms"].is_null());
    cluster.start_agent("first", "--tag a --uses 1", "");
    assert_contains(
        &cluster.run_expecting_success("token list --all"),
        &["used_up", "enrolls 1 node as tag:a tag:b"],
    );
    let listings = cluster.run_expecting_success("token list --all --json")
        + &cluster.run_expecting_success("audit --json");
    assert!(!listings.contains("ceview1-") && !listings.contains("ceview-operator-"));
}

#[test]
fn a_scoped_token_changes_only_what_its_scopes_name() {
    let cluster = Cluster::start_with_inventory();
    cluster
        .run_expecting_success("token create --operator ci --scope policy --write-config ci.toml");
    cluster.apply_grants(&[("tag:scanner", "tag:server", "tcp:80")], "--config ci.toml");
    cluster.run_expecting_success("policy rollback 1 --config ci.toml");
    cluster.write_file("retag.csv", "name,address,tags,user\nscanner,,tag:server,\n");
    for (line, message) in [
        ("policy apply policy.hujson --inventory retag.csv", "lacks the scope nodes"),
        ("node tag scanner server", "lacks the scope nodes"),
        ("node revoke server", "lacks the scope nodes"),
        ("renumber 100.64.0.0/10", "lacks the scope renumber"),
        ("key rotate --all", "lacks the scope keys"),
        ("token create --tag server", "lacks the scope enroll"),
        ("settings set drain=9s", "not an admin"),
    ] {
        cluster.refuse(&format!("{line} --config ci.toml"), 1, message);
    }
    cluster.run_expecting_success("token create --operator all --scope policy,nodes,enroll,renumber,keys --write-config all.toml");
    cluster.run_expecting_success(
        "policy apply policy.hujson --inventory retag.csv --force --config all.toml",
    );
    cluster.run_expecting_success("token create --tag server --config all.toml");
    let admin_id = ceview_rollout::TokenHash::from_secret(
        Config::load(&cluster.get_config_path()).unwrap().token.as_bytes(),
    )
    .to_id();
    for line in [
        "controller backup file",
        "controller rotate-ca",
        "token create --operator other --read-only",
        &format!("token revoke {admin_id}"),
    ] {
        cluster.refuse(&format!("{line} --config all.toml"), 1, "not an admin");
    }

    cluster.run_expecting_success("token create --operator brief --expires 1h");
    cluster.refuse(&format!("token revoke {admin_id}"), 1, "last valid admin token");
    cluster.run_expecting_success("token create --operator successor --expires 90d");
    cluster.run_expecting_success(&format!("token revoke {admin_id}"));
}

#[test]
fn a_token_for_rules_cannot_abort_a_queued_retag() {
    let cluster = Cluster::start_with_nodes();
    cluster
        .run_expecting_success("token create --operator ci --scope policy --write-config ci.toml");
    ["scanner", "server"].into_iter().for_each(|name| cluster.kill_agent(name));
    cluster.apply_grants(&[], "--wait running");
    let retag = cluster.get_json("node tag scanner quarantine --no-overlap --wait saved");
    assert_eq!(retag["state"], "queued");
    cluster.refuse(
        &format!("change abort {} --config ci.toml", retag["id"]),
        1,
        "lacks the scope nodes",
    );
    cluster.run_expecting_success(
        "token create --operator depot --scope nodes --write-config depot.toml",
    );
    cluster.run_expecting_success(&format!("change abort {} --config depot.toml", retag["id"]));
}
