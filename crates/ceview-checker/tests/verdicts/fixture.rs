//! Builds the history of a small, correct run, which each test then damages.

use std::net::Ipv4Addr;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use ceview_checker::*;

pub const SCANNER: NodeIndex = 0;
pub const SERVER: NodeIndex = 1;
pub const GATEWAY: NodeIndex = 2;
pub const ALL_NODES: [NodeIndex; 3] = [SCANNER, SERVER, GATEWAY];

/// Always allowed by tag.
pub const KEPT_FLOW: FlowIndex = 0;
/// Allowed until the second rule change.
pub const CLOSED_FLOW: FlowIndex = 1;
/// Allowed from the second rule change on.
pub const OPENED_FLOW: FlowIndex = 2;
pub const FORBIDDEN_FLOW: FlowIndex = 3;
/// A TCP connection from the gateway, always allowed by network.
pub const STREAM_FLOW: FlowIndex = 4;

pub const END_MS: i64 = 60_000;

pub fn to_timestamp(ms: i64) -> Timestamp {
    Timestamp(ms * 1000)
}

pub fn create_head(generation: u64) -> Head {
    Head { epoch: 0, generation, hash: generation * 31 }
}

pub fn create_policy(scanner_port: u16, gateway_network: &str) -> Policy {
    let create_grant = |source, service| Grant {
        sources: vec![source],
        destinations: vec![Selector::Name("server".into())],
        services: vec![service],
    };
    let scanner = || Selector::Tag("tag:scanner".into());
    let gateway = Selector::Network(gateway_network.parse().unwrap());
    let grants = vec![
        create_grant(scanner(), Service::from_port(Protocol::Udp, 7)),
        create_grant(scanner(), Service::from_port(Protocol::Udp, scanner_port)),
        create_grant(gateway, Service::from_port(Protocol::Tcp, 443)),
    ];
    Policy { grants }
}

pub fn create_rule_change(policy: Policy, is_overlapping: bool) -> Action {
    Action::ApplyPolicy { policy: Some(policy), retags: vec![], is_overlapping, deadline: None }
}

pub fn get_old_address(node: NodeIndex) -> Ipv4Addr {
    Ipv4Addr::new(10, 10, node as u8, 1)
}

pub fn get_new_address(node: NodeIndex) -> Ipv4Addr {
    Ipv4Addr::new(100, 64, node as u8, 1)
}

#[derive(Default)]
pub struct Fixture {
    pub events: Vec<(i64, Event)>,
}

impl Fixture {
    /// Change 1 is the first policy (generation 2). Change 2, at 10 s, moves a port (generation 3).
    /// Change 3, at 20 s, renumbers (4 to 6). Change 4, at 30 s, rotates every key (7 to 9).
    pub fn new() -> Self {
        let mut fixture = Self::default();
        fixture.add_fleet();
        fixture.add_rule_change(
            1,
            100,
            create_rule_change(create_policy(22, "10.10.2.0/24"), false),
            2,
        );
        fixture.add_rule_change(
            2,
            10_000,
            create_rule_change(create_policy(80, "10.10.2.0/24"), false),
            3,
        );
        let range = "100.64.0.0/10".parse().unwrap();
        let renumber = Action::Renumber { range, explicit_addresses: vec![], deadline: None };
        fixture.add_transition(3, 20_000, renumber, 4, |node, step| {
            let (old, new) = (get_old_address(node), get_new_address(node));
            let (active, standby) = [(old, Some(new)), (new, Some(old)), (new, None)][step];
            NodeEvent::Addresses { active, standby }
        });
        let rotation = Action::RotateKeys { nodes: None, deadline: Some(Duration::from_secs(10)) };
        fixture.add_transition(4, 30_000, rotation, 7, |node, step| {
            let (old, new) = (u64::from(node), u64::from(node) + 100);
            let (active, standby) = [(old, Some(new)), (new, Some(old)), (new, None)][step];
            NodeEvent::Keys { active, standby }
        });
        fixture.add_flow(KEPT_FLOW, SCANNER, 7, 500..END_MS);
        fixture.add_flow(CLOSED_FLOW, SCANNER, 22, 500..10_000);
        fixture.add_flow(OPENED_FLOW, SCANNER, 80, 10_100..END_MS);
        fixture.add_flow(FORBIDDEN_FLOW, SCANNER, 9, 0..0);
        fixture.add_flow(STREAM_FLOW, GATEWAY, 443, 500..END_MS);
        for node in ALL_NODES {
            fixture.add(35_000, Event::Reported { node, generation: 9, state: NodeState::Live });
        }
        fixture.events.extend([(1000, Event::Steady), (END_MS, Event::Draining)]);
        fixture
    }

    pub fn add(&mut self, ms: i64, event: Event) {
        self.events.push((ms, event));
    }

    pub fn add_node_event(&mut self, ms: i64, node: NodeIndex, event: NodeEvent) {
        self.add(ms, Event::Node { node, event });
    }

    fn add_fleet(&mut self) {
        let run = RunDeclaration {
            name: "fixture".into(),
            seed: 1,
            range: "10.10.0.0/16".parse().unwrap(),
            offline_deadline: Duration::from_secs(86_400),
            step_timeout: Duration::from_secs(2),
            recovery_timeout: Duration::from_secs(5),
            has_automatic_rotation: false,
            min_node_count: 3,
            min_tunnel_count: 2,
            min_sent_count: 1000,
            min_change_count: 3,
            min_fault_count: 0,
        };
        self.add(0, Event::Run(run.into()));
        for (node, name) in (0..).zip(["scanner", "server", "gateway"]) {
            let (address, tags) = (get_old_address(node), vec![format!("tag:{name}")]);
            let (name, max_delay) = (name.into(), Duration::ZERO);
            let declaration =
                NodeDeclaration { node, name, tags, address, loss_rate: 0.0, max_delay };
            self.add(0, Event::DeclareNode(declaration.into()));
            self.add_node_event(
                0,
                node,
                NodeEvent::Snapshot { head: create_head(1), incarnation: 0 },
            );
            self.add_node_event(0, node, NodeEvent::Addresses { active: address, standby: None });
            self.add_node_event(0, node, NodeEvent::Keys { active: node.into(), standby: None });
            self.add_node_event(0, node, NodeEvent::Forwarding(true));
        }
    }

    pub fn add_request(&mut self, id: ChangeId, ms: i64, action: Action) {
        let request = id as RequestId;
        self.add(ms, Event::Requested { request, action: action.into() });
        self.add(ms + 2, Event::Replied { request, outcome: Outcome::Saved(Some(id)) });
    }

    pub fn add_read(&mut self, id: ChangeId, ms: i64, state: ChangeState, generation: Option<u64>) {
        let action = self.events.iter().find_map(|(_, event)| match event {
            Event::Requested { request, action } if u64::from(*request) == id => Some(&**action),
            _ => None,
        });
        let kind = match action {
            Some(Action::Renumber { .. }) => ChangeKind::Renumber,
            Some(Action::RotateKeys { .. }) => ChangeKind::KeyRotation,
            Some(Action::Revoke(_)) => ChangeKind::Revocation,
            _ => ChangeKind::Policy,
        };
        let is_enforced = generation.is_some() && state == ChangeState::Aborted
            || matches!(state, ChangeState::Enforced | ChangeState::Complete);
        let changes = vec![ObservedChange { id, kind, state, generation, is_enforced }];
        let read_started_at = to_timestamp(ms - 1);
        self.add(ms, Event::Observed { read_started_at, changes, is_full_list: false });
    }

    pub fn add_generation(&mut self, ms: i64, node: NodeIndex, generation: u64) {
        let (from, to) = (create_head(generation - 1), create_head(generation));
        self.add_node_event(ms, node, NodeEvent::Applied { from, to });
        self.add_node_event(ms + 1, node, NodeEvent::Acked { generation });
    }

    /// Node `n` applies the change after `10 * (n + 1)` ms, and it is complete after 50 ms.
    pub fn add_rule_change(&mut self, id: ChangeId, ms: i64, action: Action, generation: u64) {
        self.add_request(id, ms, action);
        for node in ALL_NODES {
            self.add_generation(ms + 10 * i64::from(node + 1), node, generation);
        }
        self.add_read(id, ms + 50, ChangeState::Complete, Some(generation));
    }

    /// Accepts, switches and retires, one second apart.
    fn add_transition(
        &mut self,
        id: ChangeId,
        ms: i64,
        action: Action,
        first_generation: u64,
        create_event: impl Fn(NodeIndex, usize) -> NodeEvent,
    ) {
        self.add_request(id, ms, action);
        for (step, node) in (0..3).flat_map(|step| ALL_NODES.map(|node| (step, node))) {
            let ms = ms + 1000 * step as i64 + 10 * i64::from(node + 1);
            self.add_generation(ms, node, first_generation + step as u64);
            self.add_node_event(ms, node, create_event(node, step));
        }
        self.add_read(id, ms + 1050, ChangeState::Enforced, None);
        self.add_read(id, ms + 2050, ChangeState::Complete, None);
    }

    /// Sends to the server every 20 ms, and delivers the probes sent in `delivered_ms`.
    pub fn add_flow(
        &mut self,
        flow: FlowIndex,
        source: NodeIndex,
        port: u16,
        delivered_ms: Range<i64>,
    ) {
        let is_stream = flow == STREAM_FLOW;
        let declaration = FlowDeclaration {
            flow,
            source,
            destination: SERVER,
            protocol: if is_stream { Protocol::Tcp } else { Protocol::Udp },
            port,
            source_port: 40_000,
            interval: Duration::from_millis(20),
            has_replies: true,
            is_stream,
            is_hostile: false,
            retired_by: None,
        };
        self.add(500, Event::DeclareFlow(declaration.into()));
        for ms in (500..END_MS).step_by(20) {
            self.add(ms, Event::Sent { flow });
            if delivered_ms.contains(&ms) {
                self.add_delivery(flow, false, ms, ms + 1);
                self.add_delivery(flow, true, ms + 1, ms + 2);
            }
        }
    }

    pub fn add_delivery(&mut self, flow: FlowIndex, is_reply: bool, sent_ms: i64, ms: i64) {
        self.add(ms, Event::Delivered { flow, is_reply, sent_at: to_timestamp(sent_ms) });
    }

    pub fn add_fault(&mut self, kind: FaultKind, nodes: &[NodeIndex], ms: Range<i64>) {
        let fault = self.events.len() as FaultId;
        self.add(ms.start, Event::FaultStarted { fault, kind, nodes: nodes.to_vec() });
        self.add(ms.end, Event::FaultEnded { fault });
    }

    pub fn remove_events(&mut self, ms: Range<i64>, is_selected: impl Fn(&Event) -> bool) {
        self.events.retain(|(time, event)| !(ms.contains(time) && is_selected(event)));
    }

    pub fn remove_deliveries(&mut self, expected: FlowIndex, ms: Range<i64>) {
        self.remove_events(
            ms,
            |event| matches!(event, Event::Delivered { flow, .. } if *flow == expected),
        );
    }

    /// Removes the deliveries of every flow from the scanner.
    pub fn stop_scanner_tunnel(&mut self, ms: Range<i64>) {
        for flow in [KEPT_FLOW, CLOSED_FLOW, OPENED_FLOW] {
            self.remove_deliveries(flow, ms.clone());
        }
    }

    /// Adds change 5 at 40 s (generation 10), which affects the gateway and the server.
    pub fn add_gateway_rule(&mut self) {
        let mut policy = create_policy(80, "100.64.2.0/24");
        policy.grants[2].services.push(Service::from_port(Protocol::Tcp, 444));
        self.add_rule_change(5, 40_000, create_rule_change(policy, false), 10);
    }

    /// Moves the events of `expected` from the range `ms` to its end.
    pub fn delay_node(&mut self, expected: NodeIndex, ms: Range<i64>) {
        for (time, event) in &mut self.events {
            if ms.contains(time) && matches!(event, Event::Node { node, .. } if *node == expected) {
                *time = ms.end;
            }
        }
        self.remove_events(
            ms,
            |event| matches!(event, Event::Reported { node, .. } if *node == expected),
        );
    }

    pub fn get_node_mut(&mut self, node: NodeIndex) -> &mut NodeDeclaration {
        let found = self.events.iter_mut().find_map(|(_, event)| match event {
            Event::DeclareNode(declaration) if declaration.node == node => Some(declaration),
            _ => None,
        });
        found.unwrap()
    }

    pub fn get_flow_mut(&mut self, flow: FlowIndex) -> &mut FlowDeclaration {
        let mut declarations = self.events.iter_mut().filter_map(|(_, event)| match event {
            Event::DeclareFlow(declaration) => Some(declaration),
            _ => None,
        });
        declarations.find(|declaration| declaration.flow == flow).unwrap()
    }

    /// Appends a full list with the last state of each change, unless there is one.
    pub fn add_full_list(&mut self) {
        self.events.sort_by_key(|(time, _)| *time);
        let mut latest = std::collections::BTreeMap::new();
        for (_, event) in &self.events {
            match event {
                Event::Observed { is_full_list: true, .. } => return,
                Event::Observed { changes, .. } => {
                    latest.extend(changes.iter().map(|one| (one.id, *one)))
                }
                _ => {}
            }
        }
        let (read_started_at, changes) = (to_timestamp(END_MS), latest.into_values().collect());
        self.add(END_MS + 1, Event::Observed { read_started_at, changes, is_full_list: true });
    }

    pub fn write(mut self, path: &Path) {
        self.add_full_list();
        let writer = HistoryWriter::create(path, "machine").unwrap();
        self.events.into_iter().for_each(|(ms, event)| writer.record_at(to_timestamp(ms), event));
        writer.close().unwrap();
    }

    pub fn check(self) -> Report {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("history");
        self.write(&path);
        check_history(&History::load(&[path], &Clocks::default()).unwrap())
    }

    #[track_caller]
    pub fn assert_passes(self) -> Report {
        let report = self.check();
        assert_eq!(report.violation_count, 0, "{report}");
        report
    }

    #[track_caller]
    pub fn assert_fails(self, promise: Promise, expected_text: &str) -> Report {
        let report = self.check();
        let is_expected =
            |one: &Violation| one.promise == promise && one.message.contains(expected_text);
        assert!(report.violations.iter().any(is_expected), "{report}");
        assert!(report.to_string().contains("verdict: FAIL"));
        report
    }
}
