//! Many nodes on several controllers: enrollment during failovers, balance, and whose report counts.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::thread::sleep;
use std::time::Duration;

use ceview_api::{Node, NodeFilter, NodeState};
use ceview_model::control::{
    ANSWER_TIMEOUT, ControllerMessage, EnrollmentRequest, Hello, NodeMessage, NodeStatus,
    PeerTarget,
};
use ceview_model::{Generation, NodeId, WireguardKey};
use ceview_proto::{EnrollmentToken, IdentityKeyPair, NodeConnector, NodeSideStream};
use rustix::process::Signal;
use serde_json::Value;

use crate::cluster::{Cluster, wait_until};
use crate::support::{self, Agent};

const VOTERS: [usize; 3] = [0, 1, 2];

/// Controllers, and an operator who starts agents.
struct Mesh {
    operator: support::Cluster,
    cluster: Cluster,
}

impl Mesh {
    fn new(cluster: Cluster) -> Self {
        let config = cluster.get_path("operator.toml");
        Self { operator: support::Cluster::attach(tempfile::tempdir().unwrap(), &config), cluster }
    }

    /// Starts the nodes `NAME-1` to `NAME-COUNT` in one process, and does not wait for them.
    fn spawn_nodes(&self, name: &str, count: usize) -> Agent {
        let token = self.operator.create_token(&format!("tag:{name}"));
        self.operator.spawn_agent(name, &["--token", &token, "--nodes", &count.to_string()])
    }

    fn list_nodes(&self) -> Vec<Node> {
        let client = self.cluster.connect(&VOTERS);
        self.cluster.runtime.block_on(client.list_nodes(&NodeFilter::default())).unwrap()
    }

    #[track_caller]
    fn wait_for_live_count(&self, expected_count: usize) -> Vec<Node> {
        let count_live =
            |nodes: &Vec<Node>| nodes.iter().filter(|node| node.state == NodeState::Live).count();
        support::wait_until(|| self.list_nodes(), |nodes| count_live(nodes) == expected_count)
    }

    /// Kills the leader, and restarts it once another controller leads.
    fn replace_leader(&mut self) {
        let leader = self.cluster.wait_until_healthy().leader.unwrap();
        let machine = leader as usize - 1;
        self.cluster.kill(&[machine]);
        self.list_nodes();
        self.cluster.spawn(machine);
    }

    fn wait_for_change(&self, change: &Value, state: &str) {
        let id = change["id"].to_string();
        let get_change = || self.operator.run_json(&["change", "show", &id]);
        support::wait_until(get_change, |change| change["state"] == state);
    }

    /// Returns how many nodes of `agent` say that they are connected to each machine.
    fn count_connections(&self, agent: &Agent, nodes: &[Node]) -> [usize; 4] {
        let directory = agent.data_directory.to_str().unwrap();
        let find_controller = |node: &Node| {
            let arguments = ["status", "--data-dir", directory, "--name", &node.name];
            self.operator.run_json(&arguments)["controller"].as_str()?.parse::<SocketAddr>().ok()
        };
        let controllers = Vec::from_iter(nodes.iter().filter_map(find_controller));
        std::array::from_fn(|machine| {
            controllers.iter().filter(|it| it.ip() == self.cluster.get_ip(machine)).count()
        })
    }
}

#[test]
fn nodes_enroll_through_a_renumber_and_failovers_and_no_address_is_issued_twice() {
    let mut mesh = Mesh::new(Cluster::start(3));
    let mut agents = vec![mesh.spawn_nodes("truck", 5), mesh.spawn_nodes("scanner", 20)];
    let original_nodes = mesh.wait_for_live_count(25);
    agents[0].kill();

    let change = mesh.operator.submit_change(&["renumber", "100.64.0.0/16"], "saved");
    for (name, state) in [("early", None), ("midway", Some("enforced"))] {
        state.inspect(|state| mesh.wait_for_change(&change, state));
        agents.push(mesh.spawn_nodes(name, 10));
        mesh.replace_leader();
    }
    mesh.wait_for_live_count(40);
    mesh.wait_for_change(&change, "enforced");
    agents[0].restart();
    agents.push(mesh.spawn_nodes("late", 10));
    mesh.replace_leader();
    mesh.wait_for_change(&change, "complete");

    let nodes = mesh.wait_for_live_count(55);
    let addresses = BTreeSet::from_iter(nodes.iter().flat_map(|node| &node.addresses));
    assert_eq!((nodes.len(), addresses.len()), (55, 55), "{nodes:?}");
    assert!(addresses.iter().all(|it| it.octets().starts_with(&[100, 64])), "{addresses:?}");
    let by_name = BTreeMap::from_iter(nodes.iter().map(|node| (&node.name, node)));
    for original in &original_nodes {
        let node = by_name[&original.name];
        assert_eq!((node.id, &node.public_keys), (original.id, &original.public_keys));
    }
}

#[test]
fn a_pause_of_every_controller_counts_against_no_node() {
    const FLEET_SIZE: usize = 20;
    let mesh = Mesh::new(Cluster::start(3));
    let mut agent = mesh.spawn_nodes("scanner", FLEET_SIZE);
    mesh.wait_for_live_count(FLEET_SIZE);
    VOTERS.into_iter().for_each(|machine| mesh.cluster.send_signal(machine, Signal::STOP));
    // A running node could reconnect before the first read, and hide that it had been offline.
    agent.kill();
    sleep(ANSWER_TIMEOUT + Duration::from_secs(2));
    VOTERS.into_iter().for_each(|machine| mesh.cluster.send_signal(machine, Signal::CONT));
    sleep(Duration::from_secs(2));
    let states = Vec::from_iter(mesh.list_nodes().into_iter().map(|node| node.state));
    assert_eq!(states, [NodeState::Live; FLEET_SIZE]);
    mesh.wait_for_live_count(0);
}

#[test]
fn nodes_spread_over_voting_and_non_voting_replicas_and_rebalance_after_a_failure() {
    const FLEET_SIZE: usize = 60;
    /// Rebalancing stops when each replica is fewer than 8 nodes from the mean, which is 15.
    const MIN_SHARE: usize = 8;
    let mut cluster = Cluster::start(3);
    cluster.create(3, "join --non-voting");
    cluster.spawn(3);
    cluster.wait_until_healthy();
    let mut mesh = Mesh::new(cluster);
    let agent = mesh.spawn_nodes("scanner", FLEET_SIZE);
    let nodes = mesh.wait_for_live_count(FLEET_SIZE);
    let wait_for_spread = |mesh: &Mesh, machines: &[usize]| {
        let is_spread = |counts: &[usize; 4]| {
            machines.iter().map(|&machine| counts[machine]).sum::<usize>() == FLEET_SIZE
                && machines.iter().all(|&machine| counts[machine] >= MIN_SHARE)
        };
        support::wait_until(|| mesh.count_connections(&agent, &nodes), is_spread);
    };
    wait_for_spread(&mesh, &[0, 1, 2, 3]);

    mesh.cluster.kill(&[0, 3]);
    wait_for_spread(&mesh, &[1, 2]);
    mesh.cluster.spawn(0);
    mesh.cluster.spawn(3);
    wait_for_spread(&mesh, &[0, 1, 2, 3]);
    mesh.operator.submit_change(&["key", "rotate", "--all"], "complete");
}

#[test]
fn a_node_that_can_wait_is_queued_without_a_majority_and_served_when_it_returns() {
    let mut mesh = Mesh::new(Cluster::start(3));
    let token: EnrollmentToken = mesh.operator.create_token("tag:truck").parse().unwrap();
    let ip = mesh.cluster.get_ip(0);
    let addresses = token.controllers.iter().map(|it| it.parse::<SocketAddr>().unwrap());
    let address = addresses.into_iter().find(|it| it.ip() == ip).unwrap();
    let connector = NodeConnector::new(&token.trust_anchors).unwrap();
    let complete_handshake = |can_wait| {
        let connector = connector.clone();
        async move {
            let socket = tokio::net::TcpStream::connect(address).await.unwrap();
            let identity = IdentityKeyPair::generate();
            match can_wait {
                true => connector.connect_in_turn(socket, &identity).await.is_ok(),
                false => connector.connect(socket, &identity).await.is_ok(),
            }
        }
    };
    mesh.cluster.kill(&[1, 2]);
    wait_until("a refused handshake", || {
        (!mesh.cluster.runtime.block_on(complete_handshake(false))).then_some(())
    });

    let mut queued = mesh.cluster.runtime.spawn(complete_handshake(true));
    let wait = async { tokio::time::timeout(Duration::from_secs(3), &mut queued).await };
    assert!(mesh.cluster.runtime.block_on(wait).is_err(), "the queued handshake has ended");
    [1, 2].into_iter().for_each(|machine| mesh.cluster.spawn(machine));
    assert!(mesh.cluster.runtime.block_on(queued).unwrap());
}

/// An enrolled node whose control messages the test writes itself.
struct ScriptedNode {
    stream: NodeSideStream,
    epoch: u64,
    generation: Generation,
}

impl ScriptedNode {
    async fn enroll(token: &EnrollmentToken, name: &str) -> Self {
        let socket = tokio::net::TcpStream::connect(&token.controllers[0]).await.unwrap();
        let connector = NodeConnector::new(&token.trust_anchors).unwrap();
        let connection = connector.connect(socket, &IdentityKeyPair::generate()).await.unwrap();
        let mut node = Self { stream: connection.stream, epoch: 0, generation: Generation(0) };
        let enrollment = EnrollmentRequest {
            token_secret: token.secret,
            name: name.into(),
            wireguard_key: WireguardKey(rand::random()),
        };
        let hello = Hello {
            head: None,
            proofs: Vec::new(),
            enrollment: Some(enrollment),
            heartbeat_timeout: Hello::MAX_HEARTBEAT_TIMEOUT,
            endpoints_version: 0,
            cluster_version: 0,
            release: ceview_model::Release::CURRENT,
            ..Hello::default()
        };
        node.stream.send(&NodeMessage::Hello(Box::new(hello))).await.unwrap();
        node.receive_until(|message| matches!(message, ControllerMessage::Snapshot(_))).await;
        node
    }

    async fn receive_until(&mut self, is_expected: impl Fn(&ControllerMessage) -> bool) {
        loop {
            let message = self.stream.receive().await.unwrap().unwrap();
            let head = match &message {
                ControllerMessage::Snapshot(view) => Some(view.head),
                ControllerMessage::Update(update) => Some(update.to),
                _ => None,
            };
            if let Some(head) = head {
                (self.epoch, self.generation) = (head.epoch, head.generation);
            }
            if is_expected(&message) {
                return;
            }
        }
    }

    /// Returns once `messages` are committed: the refusal of a later peering request shows that.
    async fn commit_messages(&mut self, messages: &[NodeMessage]) {
        let barrier = NodeMessage::RequestPeering(PeerTarget::Name("absent".into()));
        for message in messages.iter().chain([&barrier]) {
            self.stream.send(message).await.unwrap();
        }
        self.receive_until(|it| matches!(it, ControllerMessage::PeeringRefused { .. })).await;
    }
}

#[test]
fn a_node_cannot_acknowledge_confirm_or_report_for_another() {
    let mesh = Mesh::new(Cluster::start(3));
    let (operator, runtime) = (&mesh.operator, &mesh.cluster.runtime);
    let policy = r#"{
        "tagOwners": {"tag:server": [], "tag:truck": []},
        "grants": [{"src": ["tag:truck"], "dst": ["tag:server"], "ip": ["*"]}]
    }"#;
    operator.apply_policy(policy, "complete");
    let _server = operator.start_agent("server", &[]);
    let mut truck = operator.start_agent("truck", &[]);
    truck.wait_for_status(|status| status["peers"][0]["name"] == "server");
    truck.kill();
    let get_truck = || operator.get_node("truck");
    let offline_truck = support::wait_until(get_truck, |node| node["state"] == "offline");
    let token = operator.create_token("tag:truck").parse().unwrap();
    let mut scripted = runtime.block_on(ScriptedNode::enroll(&token, "scripted"));
    let rotation = operator.submit_change(&["key", "rotate", "--node", "server"], "enforced");
    let ids = Vec::from_iter(mesh.list_nodes().iter().map(|node| NodeId(node.id)));

    let server_generation = operator.get_node("server")["generation"].as_u64().unwrap();
    wait_until("the scripted node is sent the server's switch", || {
        runtime.block_on(scripted.commit_messages(&[NodeMessage::Heartbeat]));
        (scripted.generation >= Generation(server_generation)).then_some(())
    });
    let ScriptedNode { epoch, generation, .. } = scripted;
    runtime.block_on(scripted.commit_messages(&[
        NodeMessage::Ack { epoch, generation },
        NodeMessage::Status(NodeStatus { is_forwarding: true, error: Some("scripted".into()) }),
        NodeMessage::ConfirmKeys { epoch, generation, owners: ids.clone() },
        NodeMessage::ReportIdle(ids),
        NodeMessage::ReleaseLease { epoch: 1 },
    ]));

    assert_eq!(operator.get_node("scripted")["generation"], generation.0);
    for field in ["state", "generation", "error"] {
        assert_eq!(get_truck()[field], offline_truck[field], "field={field}");
    }
    assert!(!get_truck()["lease_expires_unix_ms"].is_null());
    let detail = operator.run_json(&["change", "show", &rotation["id"].to_string()]);
    assert_eq!(detail["state"], "enforced");
    assert_eq!(detail["stragglers"]["nodes"][0]["name"], "truck", "{detail}");
    truck.restart();
    mesh.wait_for_change(&rotation, "complete");
}

#[test]
fn a_node_that_stops_reading_delays_no_other() {
    /// More than a socket's buffers and the connection's own queue can hold.
    const BACKLOG_BYTES: u64 = 12 << 20;
    let mesh = Mesh::new(Cluster::start(1));
    let agent = mesh.operator.start_agent("server", &[]);
    let token = mesh.operator.create_token("tag:server").parse().unwrap();
    let _stuck_node = mesh.cluster.runtime.block_on(ScriptedNode::enroll(&token, "stuck"));
    // Both nodes are sent the same rules, and consecutive policies have none in common.
    let policies = ["tcp", "udp"].map(|protocol| {
        let services = Vec::from_iter((1..10_000).map(|port| format!("{protocol}:{}", 2 * port)));
        let grant =
            serde_json::json!({"src": ["tag:server"], "dst": ["tag:server"], "ip": services});
        serde_json::json!({"tagOwners": {"tag:server": []}, "grants": [grant]}).to_string()
    });
    for policy in policies.iter().cycle() {
        let change = mesh.operator.apply_policy(policy, "enforced");
        let status = agent.get_status();
        assert!(status["generation"].as_u64() >= change["generation"].as_u64(), "{status}");
        if status["control"]["received_byte_count"].as_u64().unwrap() > BACKLOG_BYTES {
            assert_eq!(status["control"]["connection_count"], 1);
            break;
        }
    }
    assert_eq!(mesh.operator.get_node("stuck")["generation"], 0);
}
