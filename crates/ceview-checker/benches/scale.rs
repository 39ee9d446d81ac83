//! Times the checker on a synthetic history of 40,000 nodes and 40 million probe records.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use ceview_checker::*;

const FLEET_SIZE: u32 = 40_000;
const SITE_COUNT: u32 = 200;
const FLOW_COUNT: u32 = 100_000;
const CHANGE_COUNT: u64 = 24;
const SECOND_COUNT: i64 = 134;

fn to_timestamp(seconds: i64, micros: u32) -> Timestamp {
    Timestamp(seconds * 1_000_000 + i64::from(micros))
}

fn write_fleet(writer: &HistoryWriter) {
    let record = |event| writer.record_at(Timestamp(0), event);
    record(Event::Run(Box::new(RunDeclaration {
        name: "scale".into(),
        seed: 0,
        range: "10.10.0.0/16".parse().unwrap(),
        offline_deadline: Duration::from_secs(86_400),
        step_timeout: Duration::from_secs(2),
        recovery_timeout: Duration::from_secs(10),
        has_automatic_rotation: false,
        min_node_count: FLEET_SIZE.into(),
        min_tunnel_count: 99_000,
        min_sent_count: 13_000_000,
        min_change_count: CHANGE_COUNT - 1,
        min_fault_count: 0,
    })));
    for node in 0..FLEET_SIZE {
        let (name, tags) = (format!("node-{node}"), vec![format!("site-{}", node % SITE_COUNT)]);
        let (address, max_delay) = (Ipv4Addr::from_bits(0x0a0a_0001 + node), Duration::ZERO);
        record(Event::DeclareNode(
            NodeDeclaration { node, name, tags, address, loss_rate: 0.0, max_delay }.into(),
        ));
        record(Event::Node {
            node,
            event: NodeEvent::Snapshot { head: Head::default(), incarnation: 1 },
        });
        record(Event::Reported { node, generation: 0, state: NodeState::Live });
    }
}

/// Each policy has ten grants for each site, and one that affects every node.
fn write_rule_change(writer: &HistoryWriter, id: ChangeId) -> ObservedChange {
    let create_grant = |selector: Selector, port| Grant {
        sources: vec![selector.clone()],
        destinations: vec![selector],
        services: vec![Service::from_port(Protocol::Udp, port)],
    };
    let site_grants = (0..10 * SITE_COUNT).map(|index| {
        create_grant(
            Selector::Tag(format!("site-{}", index % SITE_COUNT)),
            1 + (index / SITE_COUNT) as u16,
        )
    });
    let policy = Some(Policy {
        grants: site_grants.chain([create_grant(Selector::Any, 1000 + id as u16)]).collect(),
    });
    let action =
        Action::ApplyPolicy { policy, retags: vec![], is_overlapping: false, deadline: None }
            .into();
    let record = |micros, event| writer.record_at(to_timestamp(5 * (id as i64 - 1), micros), event);
    record(1, Event::Requested { request: id as RequestId, action });
    record(2, Event::Replied { request: id as RequestId, outcome: Outcome::Saved(Some(id)) });
    let [from, to] = [id - 1, id].map(|generation| Head { generation, ..Head::default() });
    for node in 0..FLEET_SIZE {
        record(3 + node, Event::Node { node, event: NodeEvent::Applied { from, to } });
        record(3 + node, Event::Node { node, event: NodeEvent::Acked { generation: id } });
    }
    ObservedChange {
        id,
        kind: ChangeKind::Policy,
        state: ChangeState::Complete,
        generation: Some(id),
        is_enforced: true,
    }
}

/// Every thousandth flow is forbidden.
fn write_traffic(writer: &HistoryWriter) {
    let is_allowed = |flow: FlowIndex| !flow.is_multiple_of(1000);
    for flow in 0..FLOW_COUNT {
        let declaration = FlowDeclaration {
            flow,
            source: flow % FLEET_SIZE,
            destination: (flow + SITE_COUNT * (1 + flow / FLEET_SIZE)) % FLEET_SIZE,
            protocol: Protocol::Udp,
            port: if is_allowed(flow) { 1 } else { 99 },
            source_port: 40_000,
            interval: Duration::from_secs(1),
            has_replies: true,
            is_stream: false,
            is_hostile: false,
            retired_by: None,
        };
        writer.record_at(Timestamp(0), Event::DeclareFlow(declaration.into()));
    }
    for (second, flow) in
        (1..=SECOND_COUNT).flat_map(|second| (0..FLOW_COUNT).map(move |flow| (second, flow)))
    {
        let get_time = |micros| to_timestamp(second, 9 * flow + micros);
        writer.record_at(get_time(0), Event::Sent { flow });
        for (is_reply, micros) in [(false, 0), (true, 200)].into_iter().filter(|_| is_allowed(flow))
        {
            writer.record_at(
                get_time(micros + 200),
                Event::Delivered { flow, is_reply, sent_at: get_time(micros) },
            );
        }
    }
}

fn main() {
    let directory = tempfile::tempdir().unwrap();
    let paths = [directory.path().join("history")];
    let writer = HistoryWriter::create(&paths[0], "machine").unwrap();
    write_fleet(&writer);
    let changes = (1..=CHANGE_COUNT).map(|id| write_rule_change(&writer, id)).collect();
    write_traffic(&writer);
    let end = to_timestamp(SECOND_COUNT + 1, 0);
    writer.record_at(to_timestamp(2, 0), Event::Steady);
    writer.record_at(end, Event::Draining);
    writer.record_at(end, Event::Observed { read_started_at: end, changes, is_full_list: true });
    writer.close().unwrap();

    let started_at = Instant::now();
    let history = History::load(&paths, &Clocks::default()).unwrap();
    let load_time = started_at.elapsed();
    let report = check_history(&history);
    assert_eq!(report.violation_count, 0, "{report}");
    let (record_count, byte_count) =
        (report.sent_count + report.delivered_count, paths[0].metadata().unwrap().len());
    println!("{record_count} probe records in {byte_count} bytes");
    println!("load {load_time:.1?}, check {:.1?}", started_at.elapsed() - load_time);
}
