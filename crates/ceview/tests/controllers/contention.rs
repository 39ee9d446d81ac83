use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use ceview_api::{Operation, PolicyRequest};

use crate::cluster::{Cluster, build_policy, wait_until};

/// Checking this many grants takes longer than saving a policy of one.
const GRANT_COUNT: u16 = 10_000;

#[test]
fn a_loop_of_rule_changes_at_the_leader_does_not_starve_a_slower_one_at_a_follower() {
    let cluster = Cluster::start(3);
    let leader = cluster.wait_until_healthy().leader.unwrap() as usize - 1;
    let (client, is_done) = (cluster.connect(&[leader]), Arc::new(AtomicBool::new(false)));
    let ports = (1..u16::MAX).cycle().take_while({
        let is_done = is_done.clone();
        move |_| !is_done.load(Ordering::Relaxed)
    });
    let writer = cluster.runtime.spawn(async move {
        for port in ports {
            let request = PolicyRequest { text: build_policy(port), ..PolicyRequest::default() };
            client.submit_change(&Operation::ApplyPolicy(request)).await.unwrap();
        }
    });
    wait_until("the loop has started", || (cluster.count_changes(leader) > 0).then_some(()));

    let format_grant =
        |port| format!(r#"{{"src": ["tag:a{port}"], "dst": ["*"], "ip": ["tcp:{port}"]}}"#);
    let grants = Vec::from_iter((1..=GRANT_COUNT).map(format_grant)).join(",\n");
    let follower = cluster.connect(&[(leader + 1) % 3]);
    cluster.try_save_policy(&follower, format!(r#"{{"grants": [{grants}]}}"#)).unwrap();
    is_done.store(true, Ordering::Relaxed);
    cluster.runtime.block_on(writer).unwrap();
}
