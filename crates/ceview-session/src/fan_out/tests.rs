use ceview_model::{Generation, Head, Operation, RuleDelta};

use super::*;
use crate::{ProxyRoute, ReceiptId, Route};

fn create_mailbox(proxy_id: Option<u32>) -> Arc<Mailbox> {
    let proxy = proxy_id.map(|id| ProxyRoute { node_id: NodeId(id), opened_at: Instant::now() });
    Arc::new(Mailbox::new(Route { remote_address: [192, 0, 2, 1].into(), proxy }))
}

fn create_notice(priority: Priority) -> Notice {
    let operation = match priority {
        Priority::Transition => Operation::SetKeyRequest(Some(Generation(1))),
        _ => Operation::EditRules(Arc::new(RuleDelta::default())),
    };
    Notice::Delta { head: Head::default(), delta: [operation].into(), has_key_steps: false }
}

/// Returns the number of notices of a released mailbox, and their receipt.
fn take_released(mailbox: &Mailbox) -> Option<(usize, Option<ReceiptId>)> {
    let mut notices = Vec::new();
    let receipt_id = mailbox.is_ready().then(|| mailbox.take_notices(&mut notices).unwrap())?;
    Some((notices.len(), receipt_id))
}

/// Returns the milliseconds until the last packet has left, and the interface's longest queue.
fn run_fan_out(packets_per_ms: usize, round_trip_ms: Option<u64>) -> (u64, usize) {
    let start = Instant::now();
    run_burst(&mut FanOut::new(start), start, packets_per_ms, |_| round_trip_ms)
}

/// `get_round_trip_ms` takes a node's index in the burst, and returns `None` if it never answers.
fn run_burst(
    fan_out: &mut FanOut,
    start: Instant,
    packets_per_ms: usize,
    get_round_trip_ms: impl Fn(usize) -> Option<u64>,
) -> (u64, usize) {
    let at = |time_ms| start + Duration::from_millis(time_ms);
    let mut round_trips_ms = (0..).map(get_round_trip_ms);
    let mut mailboxes = VecDeque::from_iter((0..8000).map(|_| create_mailbox(None)));
    mailboxes.iter().for_each(|it| fan_out.deliver_notice(it, create_notice(Priority::RuleChange)));
    let (mut interface, mut receipts, mut max_length) = (VecDeque::new(), Vec::new(), 0);
    for now_ms in 0.. {
        for (id, _) in receipts.extract_if(.., |&mut (_, due_ms)| due_ms <= now_ms) {
            fan_out.handle_receipt(Receipt { id, received_at: at(now_ms) });
        }
        fan_out.release_mailboxes(at(now_ms));
        while let Some(mailbox) = mailboxes.pop_front_if(|mailbox| mailbox.is_ready()) {
            interface.push_back(take_released(&mailbox).unwrap().1.unwrap());
        }
        max_length = max_length.max(interface.len());
        let departed = interface.drain(..packets_per_ms.min(interface.len()));
        receipts.extend(departed.filter_map(|id| Some((id, now_ms + 1 + round_trips_ms.next()??))));
        if interface.is_empty() && !fan_out.has_backlog() {
            return (now_ms + 1, max_length);
        }
    }
    unreachable!("the range is unbounded")
}

/// The updates take 40% of an interface, because their TCP ACKs take as much again.
#[test]
fn a_fan_out_follows_the_interface_without_overflowing_it() {
    let test_cases = [
        (50, Some(3), 374),
        (250, Some(1), 77),
        (250, Some(30), 106),
        (10, Some(3), 800),
        (50, None, 410),
    ];
    for (packets_per_ms, round_trip_ms, max_duration_ms) in test_cases {
        let (duration_ms, max_length) = run_fan_out(packets_per_ms, round_trip_ms);
        let case = format!("packets_per_ms={packets_per_ms} round_trip_ms={round_trip_ms:?}");
        assert!(duration_ms <= max_duration_ms, "{case}: duration_ms={duration_ms}");
        assert!(max_length < 1000, "{case}: max_length={max_length}");
    }
}

/// Near nodes later in a burst answer before the distant ones at its start.
#[test]
fn distant_nodes_at_the_start_of_each_burst_do_not_reduce_the_rate() {
    for distant_count in [700, 900, 1500] {
        let mut now = Instant::now();
        let mut fan_out = FanOut::new(now);
        for burst_index in 0..4 {
            let get_round_trip_ms = |index| Some(if index < distant_count { 30 } else { 2 });
            let (duration_ms, max_length) = run_burst(&mut fan_out, now, 120, get_round_trip_ms);
            let case = format!("distant_count={distant_count} burst_index={burst_index}");
            assert!(duration_ms <= 200, "{case}: duration_ms={duration_ms}");
            assert!(max_length < 1000, "{case}: max_length={max_length}");
            now += Duration::from_secs(1);
        }
    }
}

#[test]
fn a_rule_change_does_not_wait_behind_a_transition() {
    let now = Instant::now();
    let mut fan_out = FanOut::new(now);
    let mailboxes = Vec::from_iter((0..5000).map(|_| create_mailbox(None)));
    mailboxes.iter().for_each(|it| fan_out.deliver_notice(it, create_notice(Priority::Transition)));
    fan_out.release_mailboxes(now);
    assert!(mailboxes[0].is_ready() && !mailboxes[4999].is_ready());
    assert!(!mailboxes[0].is_held() && mailboxes[4999].is_held());
    fan_out.deliver_notice(&mailboxes[4999], create_notice(Priority::RuleChange));
    fan_out.release_mailboxes(now);
    assert_eq!(take_released(&mailboxes[4999]).map(|it| it.0), Some(2));
}

#[test]
fn the_sessions_of_one_proxy_leave_together() {
    let now = Instant::now();
    let mut fan_out = FanOut::new(now);
    let mailboxes = Vec::from_iter((0..40_000).map(|index| create_mailbox(Some(index % 400))));
    mailboxes.iter().for_each(|it| fan_out.deliver_notice(it, create_notice(Priority::RuleChange)));
    fan_out.release_mailboxes(now);
    let count_released =
        |id| mailboxes.iter().skip(id).step_by(400).filter(|it| it.is_ready()).count();
    let counts = Vec::from_iter((0..400).map(count_released));
    assert!(counts.iter().filter(|&&count| count == 100).count() > 80, "counts={counts:?}");
    assert!(counts.iter().filter(|&&count| count % 100 != 0).count() <= 1, "counts={counts:?}");
}

#[test]
fn a_proxy_costs_whole_packets_and_a_shared_delta_counts_once() {
    let test_cases =
        [(2, false, WINDOW), (2, true, WINDOW), (60, false, WINDOW / 5.0), (60, true, WINDOW)];
    for (session_count, has_records, expected_proxy_count) in test_cases {
        let (now, notice) = (Instant::now(), create_notice(Priority::RuleChange));
        let mut fan_out = FanOut::new(now);
        let mailboxes =
            Vec::from_iter((0..1000 * session_count).map(|it| create_mailbox(Some(it % 1000))));
        mailboxes.iter().filter(|_| has_records).for_each(|it| it.enable_records());
        mailboxes.iter().for_each(|it| fan_out.deliver_notice(it, notice.clone()));
        fan_out.release_mailboxes(now);
        let proxy_count = mailboxes[..1000].iter().filter(|it| it.is_ready()).count() as f64;
        assert_eq!(
            proxy_count, expected_proxy_count,
            "session_count={session_count} has_records={has_records}"
        );
    }
}

#[test]
fn a_request_for_keys_counts_as_a_quarter_of_a_packet_through_a_proxy() {
    let count_released = |operation: Operation| {
        let (now, delta) = (Instant::now(), Arc::from([operation]));
        let mut fan_out = FanOut::new(now);
        let notice = Notice::Delta { head: Head::default(), delta, has_key_steps: false };
        let mailboxes = Vec::from_iter((0..5000).map(|_| create_mailbox(Some(1))));
        mailboxes.iter().for_each(|it| fan_out.deliver_notice(it, notice.clone()));
        fan_out.release_mailboxes(now);
        mailboxes.iter().filter(|it| it.is_ready()).count()
    };
    assert_eq!(count_released(Operation::SetKeyRequest(None)), 5000);
    let count = count_released(Operation::SetKeyRequest(Some(Generation(1)))) as f64;
    assert_eq!((count / TRANSITION_WINDOW).round(), 4.0);
}

#[test]
fn only_transitions_wait_for_a_backlog_of_reports() {
    let now = Instant::now();
    let (mut fan_out, [first, second]) = (FanOut::new(now), [None, None].map(create_mailbox));
    fan_out.set_report_backlog(true);
    // These precede the first step of a renumber.
    fan_out.deliver_notice(&first, Notice::Exclusions(Arc::default()));
    fan_out.deliver_notice(&first, Notice::Ranges(Arc::default()));
    fan_out.deliver_notice(&first, create_notice(Priority::Transition));
    fan_out.deliver_notice(&second, create_notice(Priority::RuleChange));
    fan_out.release_mailboxes(now);
    assert!(first.is_held() && second.is_ready());
    fan_out.set_report_backlog(false);
    fan_out.release_mailboxes(now);
    assert!(first.is_ready());
}

#[test]
fn the_delay_is_that_of_a_waiting_mailbox() {
    for proxy_id in [None, Some(1)] {
        let (start, second) = (Instant::now(), Duration::from_secs(1));
        let (mut fan_out, mailbox) = (FanOut::new(start), create_mailbox(proxy_id));
        fan_out.set_report_backlog(true);
        fan_out.deliver_notice(&mailbox, create_notice(Priority::Transition));
        assert_eq!(fan_out.measure_delay(start), Duration::ZERO);
        fan_out.release_mailboxes(start + second);
        assert_eq!(fan_out.measure_delay(start + second), second);
        fan_out.set_report_backlog(false);
        fan_out.release_mailboxes(start + second);
        assert_eq!(fan_out.measure_delay(start + 2 * second), Duration::ZERO);
    }
}
