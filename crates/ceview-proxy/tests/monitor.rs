//! The choice among a proxy's uplinks, in virtual time.

use std::time::{Duration, Instant};

use ceview_proxy::{Advice, Balance, MonitorAction, RemoteStatus, UplinkMonitor};

const STEP: Duration = UplinkMonitor::<usize>::INTERVAL;
/// Controller 0 is far. Controllers 1 and 2 are near, and 1 has the lower rank.
const ROUND_TRIPS_MS: [u64; 3] = [30, 3, 2];

#[derive(Clone, Copy, PartialEq)]
enum Condition {
    Serving,
    Detached,
    Silent,
    Heavy,
    Overloaded,
}
use Condition::{Detached, Heavy, Overloaded, Serving, Silent};

struct Fixture {
    monitor: UplinkMonitor<usize>,
    now: Instant,
    ping_counts: [u32; 3],
}

impl Fixture {
    fn start() -> Self {
        let mut fixture =
            Self { monitor: UplinkMonitor::new(false), now: Instant::now(), ping_counts: [0; 3] };
        (0..3).for_each(|id| fixture.connect_uplink(id));
        assert_eq!(fixture.run_for(Duration::from_secs(1), [Serving; 3]), None);
        fixture
    }

    fn connect_uplink(&mut self, id: usize) {
        self.monitor.add_uplink(id, id as u64, Duration::from_millis(ROUND_TRIPS_MS[id]), self.now);
    }

    /// Returns the first uplink that is closed, and after how many milliseconds.
    fn run_for(&mut self, duration: Duration, conditions: [Condition; 3]) -> Option<(usize, u128)> {
        let start = self.now;
        while self.now < start + duration {
            self.now += STEP;
            for action in self.monitor.poll_actions(self.now) {
                match action {
                    MonitorAction::Close(id) => return Some((id, (self.now - start).as_millis())),
                    MonitorAction::Ping { id, .. } if conditions[id] == Silent => {}
                    MonitorAction::Ping { id, .. } => {
                        self.ping_counts[id] += 1;
                        let balance = match conditions[id] {
                            Heavy => Balance::Heavy,
                            Overloaded => Balance::Move,
                            _ => Balance::Light,
                        };
                        let is_serving = conditions[id] != Detached;
                        let status = RemoteStatus {
                            is_serving,
                            advice: Advice { balance, ..Advice::default() },
                            ..RemoteStatus::new(self.now + STEP / 2)
                        };
                        self.monitor.update_status(id, status);
                    }
                }
            }
        }
        None
    }
}

#[test]
fn only_the_preferred_controller_is_pinged_often() {
    let mut fixture = Fixture::start();
    assert_eq!(fixture.run_for(Duration::from_secs(58), [Serving; 3]), None);
    assert_eq!(fixture.monitor.get_active_id(), Some(1));
    assert!(fixture.ping_counts[1] > 300 && fixture.ping_counts[2] <= 12);
}

#[test]
fn a_failed_controller_is_left_for_a_working_one_at_any_distance() {
    let test_cases = [
        ([Serving, Silent, Serving], 0, 500),
        ([Detached, Silent, Serving], 2, 500),
        ([Serving, Silent, Silent], 0, 500),
        ([Serving, Detached, Detached], 0, 550),
        ([Detached, Silent, Detached], 0, 500),
    ];
    for (conditions, expected_id, max_delay_ms) in test_cases {
        let mut fixture = Fixture::start();
        let (closed_id, delay_ms) = fixture.run_for(Duration::from_secs(5), conditions).unwrap();
        assert_eq!((closed_id, fixture.monitor.get_active_id()), (1, Some(expected_id)));
        assert!(delay_ms <= max_delay_ms, "delay_ms={delay_ms}");
    }
}

#[test]
fn an_election_or_an_outage_of_the_own_link_moves_no_session() {
    for condition in [Detached, Silent] {
        let mut fixture = Fixture::start();
        assert_eq!(fixture.run_for(Duration::from_secs(3), [condition; 3]), None);
        assert_eq!(fixture.run_for(Duration::from_secs(30), [Serving; 3]), None);
    }
}

#[test]
fn a_controller_that_returns_gets_its_sessions_back() {
    let mut fixture = Fixture::start();
    fixture.run_for(Duration::from_secs(5), [Serving, Silent, Serving]).unwrap();
    assert_eq!(fixture.run_for(Duration::from_secs(20), [Serving; 3]), None);
    fixture.connect_uplink(1);
    assert_eq!(fixture.run_for(Duration::from_secs(20), [Serving; 3]).map(|it| it.0), Some(0));
    assert_eq!(fixture.monitor.get_active_id(), Some(1));
}

#[test]
fn an_overloaded_controller_is_left_only_for_the_nearest_light_one() {
    let test_cases = [
        ([Serving, Serving], 2),
        ([Serving, Heavy], 0),
        ([Heavy, Heavy], 1),
        ([Detached, Silent], 1),
    ];
    for ([far, near], expected_id) in test_cases {
        let mut fixture = Fixture::start();
        assert_eq!(fixture.run_for(Duration::from_secs(6), [far, Heavy, near]), None);
        fixture.run_for(Duration::from_secs(1), [far, Overloaded, near]);
        assert_eq!(fixture.monitor.get_active_id(), Some(expected_id));
    }
}
