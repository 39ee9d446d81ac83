//! The stored format, truncation and clocks.

use std::path::{Path, PathBuf};
use std::time::Duration;

use ceview_checker::*;

use crate::fixture::*;

fn read_all_events(path: &Path) -> Vec<(Timestamp, Event)> {
    let mut events = Vec::new();
    HistoryReader::open(path)
        .unwrap()
        .read_events(|time, event| events.push((time, event)))
        .unwrap();
    events
}

fn get_sample_path(version: u32) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/samples/history-v{version}.bin"))
}

/// The fixture with only its first 100 ms of probes.
fn create_sample() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.remove_events(600..END_MS, |event| {
        matches!(event, Event::Sent { .. } | Event::Delivered { .. })
    });
    fixture.add_fault(FaultKind::ClockStep, &[GATEWAY], 700..800);
    fixture.add_full_list();
    fixture
}

fn create_version_2_sample() -> Fixture {
    let mut fixture = create_sample();
    let events = [
        Event::DatagramLost { node: GATEWAY, peer: Some(SERVER) },
        Event::FaultStarted { fault: 1, kind: FaultKind::NodeCloned, nodes: vec![GATEWAY] },
        Event::Timing(Box::default()),
        Event::Due { request: 3 },
        Event::NeedsApproval { request: 3 },
        Event::OpenFlows { change: 2, pairs: Some(vec![[SCANNER, SERVER]]) },
        Event::Restored { last_kept_change: 4 },
        Event::Requested { request: 5, action: Action::ApproveRetire(3).into() },
        Event::Requested { request: 6, action: Action::ApproveCutOff(3).into() },
    ];
    events.into_iter().for_each(|event| fixture.add(END_MS + 2, event));
    fixture
}

#[test]
fn committed_sample_of_each_version_opens() {
    if std::env::var_os("CEVIEW_WRITE_SAMPLES").is_some() {
        let _ = std::fs::remove_file(get_sample_path(2));
        create_version_2_sample().write(&get_sample_path(2));
    }
    for (version, sample) in [(1, create_sample()), (2, create_version_2_sample())] {
        let mut events = read_all_events(&get_sample_path(version));
        assert_eq!(events.pop().unwrap().1, Event::Closed);
        let expected = sample.events.into_iter().map(|(ms, event)| (to_timestamp(ms), event));
        assert_eq!(events, Vec::from_iter(expected), "version={version}");
        let history = History::load(&[get_sample_path(version)], &Clocks::default()).unwrap();
        assert_eq!(check_history(&history).changes.len(), 3, "version={version}");
    }
}

#[test]
fn truncated_file_yields_a_prefix() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("history");
    let writer = HistoryWriter::create(&path, "machine").unwrap();
    for flow in 0..3 {
        writer.record(Event::Sent { flow });
        writer.flush();
    }
    let (bytes, events) = (std::fs::read(&path).unwrap(), read_all_events(&path));
    for length in 0..bytes.len() {
        std::fs::write(&path, &bytes[..length]).unwrap();
        let prefix = read_all_events(&path);
        assert!(prefix.len() < events.len() && events.starts_with(&prefix), "length={length}");
    }
    std::fs::write(&path, [bytes, vec![0; 4096]].concat()).unwrap();
    assert_eq!(read_all_events(&path), events);
}

#[test]
fn other_version_and_undeclared_flow_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let paths = [directory.path().join("history")];
    let load_error = || History::load(&paths, &Clocks::default()).err().unwrap().to_string();
    let mut fixture = create_sample();
    fixture.add(0, Event::Sent { flow: 5 });
    fixture.write(&paths[0]);
    assert!(load_error().contains("flow=5 is not declared"));
    std::fs::write(&paths[0], "ceview-history 3\n").unwrap();
    assert!(load_error().contains("expected \"ceview-history 2"));
}

#[test]
fn offsets_merge_the_clocks_of_two_machines() {
    const OFFSET_MS: i64 = 5000;
    let directory = tempfile::tempdir().unwrap();
    let paths = ["local", "server"].map(|name| directory.path().join(name));
    let server = HistoryWriter::create(&paths[1], "server").unwrap();
    let mut local = Fixture::default();
    for (ms, mut event) in Fixture::new().events {
        if let Event::Delivered { is_reply: true, sent_at, .. } = &mut event {
            sent_at.0 -= OFFSET_MS * 1000;
        }
        match event {
            Event::Node { node: SERVER, .. } | Event::Delivered { is_reply: false, .. } => {
                server.record_at(to_timestamp(ms - OFFSET_MS), event);
            }
            _ => local.add(ms, event),
        }
    }
    server.close().unwrap();
    local.write(&paths[0]);
    let count_violations = |offset_ms: i64, error_ms| {
        let offsets_us = [("server".into(), offset_ms * 1000)].into();
        let clocks = Clocks { offsets_us, error: Duration::from_millis(error_ms) };
        check_history(&History::load(&paths, &clocks).unwrap()).violation_count
    };
    assert_eq!(count_violations(OFFSET_MS, 0), 0);
    assert!(count_violations(OFFSET_MS + 100, 0) > 0);
    assert_eq!(count_violations(OFFSET_MS + 100, 100), 0);
}

/// Adds a file that ends without being closed, after an event of the gateway at `lost_ms`.
fn check_with_lost_tail(fixture: Fixture, lost_ms: i64) -> Report {
    let directory = tempfile::tempdir().unwrap();
    let paths = ["main", "killed"].map(|name| directory.path().join(name));
    let killed = HistoryWriter::create(&paths[1], "machine").unwrap();
    let event = NodeEvent::Acked { generation: 9 };
    killed.record_at(to_timestamp(lost_ms), Event::Node { node: GATEWAY, event });
    killed.flush();
    fixture.write(&paths[0]);
    check_history(&History::load(&paths, &Clocks::default()).unwrap())
}

#[test]
fn lost_tail_needs_a_fault() {
    for has_fault in [false, true] {
        let mut fixture = Fixture::new();
        fixture
            .add(41_000, Event::Reported { node: GATEWAY, generation: 10, state: NodeState::Live });
        if has_fault {
            fixture.add_fault(FaultKind::NodeDown, &[GATEWAY], 40_050..END_MS);
        }
        let report = check_with_lost_tail(fixture, 40_000);
        assert_eq!(report.violation_count, u64::from(!has_fault), "{report}");
    }
}

#[test]
fn lost_tail_holds_no_generation_from_after_the_restart() {
    for (started_ms, is_ahead) in [(39_900, true), (40_020, false)] {
        let mut fixture = Fixture::new();
        fixture.add_fault(FaultKind::NodeDown, &[GATEWAY], 39_000..started_ms);
        let head = Some(create_head(9));
        fixture.add_node_event(started_ms, GATEWAY, NodeEvent::Started { head });
        fixture.add_gateway_rule();
        fixture.add_node_event(40_100, GATEWAY, NodeEvent::Forwarding(true));
        fixture
            .add(40_025, Event::Reported { node: GATEWAY, generation: 10, state: NodeState::Live });
        let report = check_with_lost_tail(fixture, 39_000).to_string();
        assert_eq!(report.contains("reported generation=10"), is_ahead, "started_ms={started_ms}");
    }
}
