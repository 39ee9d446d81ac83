//! The order of work on a host with many nodes.

mod support;

use std::net::Ipv4Addr;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use ceview_agent::hooks::{NodeEvent, Observer};
use ceview_agent::{Host, NodeConfig};
use ceview_model::Generation;
use support::{ALLOW_ALL, Cluster, wait_until};

const NODE_COUNT: usize = 100;
/// Lets the updates of all nodes arrive while the host's only worker is blocked.
const BLOCK_TIME: Duration = Duration::from_secs(1);

/// Records the progress of the first change that gives the nodes a rule.
#[derive(Default)]
struct ChangeLog(Mutex<Progress>);

#[derive(Clone, Debug, Default)]
struct Progress {
    generation: Option<Generation>,
    applied_count: usize,
    /// The value of `applied_count` at each ack of the change.
    applied_counts_at_acks: Vec<usize>,
}

impl Observer for ChangeLog {
    fn observe(&self, event: NodeEvent<'_>) {
        let mut progress = self.0.lock().unwrap();
        match event {
            NodeEvent::Applied { view, change, .. }
                if change.has_rule_changes && view.rules != Default::default() =>
            {
                progress.applied_count += 1;
                if progress.generation.is_none() {
                    progress.generation = Some(view.head.generation);
                    std::thread::sleep(BLOCK_TIME);
                }
            }
            NodeEvent::Acked(head)
                if progress.generation.is_some_and(|it| it <= head.generation) =>
            {
                let applied_count = progress.applied_count;
                progress.applied_counts_at_acks.push(applied_count);
            }
            _ => {}
        }
    }
}

#[test]
fn nodes_apply_a_rule_change_before_most_of_them_acknowledge_it() {
    let cluster = Cluster::start(1);
    let token: Arc<str> = cluster.create_token("tag:test").into();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
    let log = Arc::<ChangeLog>::default();
    let _host = runtime.block_on(async {
        let host = Host::open(&cluster.get_path("host")).unwrap();
        let start_node = async |index| {
            let mut config = NodeConfig::new(format!("node-{index}"), Some(token.clone()));
            config.listen = (Ipv4Addr::LOCALHOST, 0).into();
            config.hooks.observer = Some(log.clone());
            host.start_node(config).await.unwrap().wait_until_forwarding().await.unwrap();
        };
        futures::future::join_all((0..NODE_COUNT).map(start_node)).await;
        host
    });

    cluster.apply_policy(ALLOW_ALL, "complete");
    let get_counts = || log.0.lock().unwrap().applied_counts_at_acks.clone();
    let counts = wait_until(get_counts, |counts| counts.len() >= NODE_COUNT);
    // `WorkClass::Acks` has a guaranteed share, which lets a few go first.
    assert_eq!(counts[NODE_COUNT / 2], NODE_COUNT, "counts={counts:?}");
}
