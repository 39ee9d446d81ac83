use ceview_model::control::PeerTarget;
use ceview_model::{Generation, IdentityKey, LockId, WireguardKey};
use ceview_rollout::{Ack, PublicKeys};

use super::*;

const MILLISECOND: Duration = Duration::from_millis(1);

fn create_batcher(version: FormatVersion, now: Instant) -> Batcher<()> {
    let mut batcher = Batcher::new(ReplicaId(1), now);
    batcher.set_format_version(version);
    batcher.set_acks_urgent(true);
    batcher
}

fn build_ack(generation: u64) -> Report {
    Report::Ack { epoch: 0, generation: Generation(generation) }
}

fn build_peering_request() -> Report {
    Report::RequestPeering(PeerTarget::Name("hub".into()))
}

/// Lists the reports of `command` in the order in which they are applied.
fn list_reports(command: &Command) -> Vec<(NodeId, Report)> {
    let to_report = |(nodes, ack): &(_, Ack)| (Clone::clone(nodes), build_ack(ack.generation.0));
    let sets: Vec<(ceview_rollout::NodeSet, _)> = match command {
        Command::Reports { reports, .. } => return reports.clone(),
        Command::ReportSets { acks, reports, .. } => {
            acks.iter().map(to_report).chain(reports.iter().cloned()).collect()
        }
        Command::Acks(acks) => acks.iter().map(to_report).collect(),
        Command::QueueDelay(_) => Vec::new(),
        _ => panic!("{command:?} has no reports"),
    };
    sets.iter().flat_map(|(nodes, report)| nodes.iter().map(|id| (id, report.clone()))).collect()
}

/// With syncs of 2 s, a commit waits for the running sync and for its own.
#[test]
fn a_replica_with_steadily_slow_commits_keeps_its_nodes() {
    let mut now = Instant::now();
    let mut batcher = create_batcher(FormatVersion::LATEST, now);
    for commit_count in 0..10 {
        let ids = Vec::from_iter(std::iter::from_fn(|| batcher.poll_command(now)).map(|it| it.0));
        assert!(!ids.is_empty());
        batcher.record_cluster_delay(now + Duration::from_secs(2));
        now += Duration::from_secs(4);
        assert!(batcher.poll_command(now).is_none());
        let is_serving = batcher.health() != Health::Stalled;
        assert!(is_serving || commit_count < 5, "the replica sends its nodes away");
        ids.into_iter().for_each(|id| _ = batcher.handle_commit(id, Reply::Applied, now));
    }
    assert!(batcher.poll_command(now).is_some());
    batcher.poll_command(now + HEALTH_TIMEOUT);
    assert_eq!(batcher.health(), Health::Stalled, "slow commits have lengthened the timeout");
}

#[test]
fn a_batch_takes_fewer_reports_that_are_expensive_to_apply() {
    let (now, generation) = (Instant::now(), Generation(1));
    let owners = vec![NodeId(1); Report::MAX_LIST_LENGTH];
    let test_cases = [(build_ack(1), 16_384), (Report::ConfirmKeys { generation, owners }, 128)];
    for version in [FormatVersion::V5, FormatVersion::LATEST] {
        for (report, expected_count) in &test_cases {
            let mut batcher = create_batcher(version, now);
            for index in 0..expected_count + 1 {
                batcher.push_item(BatchItem::Report(NodeId(index), report.clone()), None);
            }
            let (_, command) = batcher.poll_command(now).unwrap();
            assert_eq!(list_reports(&command).len(), *expected_count as usize);
            assert_eq!(command.clone().restrict_to(version), Ok(command));
            assert!(!batcher.has_full_batch());
        }
    }
}

#[test]
fn an_ack_leaves_within_10_ms_while_bulk_reports_wait_and_nothing_commits() {
    let start = Instant::now();
    let mut batcher = create_batcher(FormatVersion::LATEST, start);
    for index in 0..10_000 {
        batcher.push_item(BatchItem::Report(NodeId(index), build_peering_request()), None);
    }
    batcher.poll_command(start).unwrap();
    for index in 1..20 {
        let (now, node_id) = (start + 10 * index * MILLISECOND, NodeId(500 * index));
        batcher.push_item(BatchItem::Report(node_id, build_ack(1)), None);
        let (_, command) = batcher.poll_command(now).unwrap();
        assert_eq!(list_reports(&command), [(node_id, build_ack(1))]);
    }
}

#[test]
fn an_ack_for_which_no_change_waits_leads_the_next_ordered_batch() {
    let start = Instant::now();
    let (mut batcher, now) =
        (create_batcher(FormatVersion::LATEST, start), start + 50 * MILLISECOND);
    batcher.set_acks_urgent(false);
    let (id, _) = batcher.poll_command(start).unwrap();
    batcher.push_item(BatchItem::Report(NodeId(1), build_ack(1)), None);
    assert!(batcher.poll_command(now).is_none());
    batcher.handle_commit(id, Reply::Applied, now);
    assert_eq!(list_reports(&batcher.poll_command(now).unwrap().1), [(NodeId(1), build_ack(1))]);
}

#[test]
fn key_offers_leave_in_parts_that_keep_the_order_of_each_node() {
    let list_parts = |version, node_ids: &[u32]| {
        let now = Instant::now();
        let mut batcher = create_batcher(version, now);
        for &index in node_ids {
            let keys =
                PublicKeys { wireguard: WireguardKey([1; 32]), identity: IdentityKey([2; 32]) };
            let offer = Report::OfferKeys { request: Generation(1), keys: keys.into() };
            batcher.push_item(BatchItem::Report(NodeId(index), offer), Some(()));
        }
        let parts = Vec::from_iter(std::iter::from_fn(|| batcher.poll_command(now)));
        let mut offer_counts = Vec::new();
        for (id, command) in parts.into_iter().rev() {
            assert!(matches!(
                command,
                Command::ReportSets { sequence: 0, .. } | Command::Reports { sequence: 0, .. }
            ));
            assert_eq!(batcher.poll_command(now + MAX_BATCH_INTERVAL), None, "a part is in flight");
            offer_counts.insert(0, batcher.handle_commit(id, Reply::Applied, now).len());
        }
        assert!(batcher.poll_command(now + MAX_BATCH_INTERVAL).is_some());
        offer_counts
    };
    let mut node_ids = Vec::from_iter(0..5000);
    assert_eq!(list_parts(FormatVersion::LATEST, &node_ids), [1024; MAX_PART_COUNT]);
    assert_eq!(list_parts(FormatVersion::V5, &node_ids), [1024]);
    node_ids[2500] = 7;
    assert_eq!(list_parts(FormatVersion::LATEST, &node_ids), [1024, 1024, 452]);
}

#[test]
fn batches_are_rarer_with_more_replicas_and_while_most_are_behind() {
    let test_cases: [(&[u64], usize); _] = [
        (&[0; 5], 100),
        (&[0; 16], 24),
        (&[0, 0, 0, 9000, 9000], 100),
        (&[0, 0, 200, 200, 200], 10),
        (&[300_000; 5], 4),
    ];
    for (delays_ms, expected_count) in test_cases {
        let start = Instant::now();
        let mut batcher = create_batcher(FormatVersion::LATEST, start);
        let delays = Vec::from_iter(delays_ms.iter().zip(0..).map(|(&delay_ms, controller_id)| {
            let (delay, is_own) = (Duration::from_millis(delay_ms), controller_id == 0);
            ApplyDelay { controller_id, delay, is_own, is_leader: is_own }
        }));
        batcher.handle_apply_delays(&delays, start);
        let commit_ack = |index: u32| {
            let now = start + index * MILLISECOND;
            batcher.push_item(BatchItem::Report(NodeId(index), build_ack(1)), None);
            let (id, _) = batcher.poll_command(now)?;
            Some(batcher.handle_commit(id, Reply::Applied, now))
        };
        assert_eq!((0..1000).filter_map(commit_ack).count(), expected_count, "{delays_ms:?}");
    }
}

/// Commands commit in a random order, and each node reports a random mixture.
#[test]
fn only_bulk_reports_and_acks_of_one_node_overtake_each_other() {
    for seed in 1..=200_u64 {
        let mut state = seed.wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let mut sample = |limit: usize| {
            state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
            (state >> 33) as usize % limit
        };
        let mut now = Instant::now();
        let mut batcher = create_batcher(FormatVersion::LATEST, now);
        let (mut uncommitted, mut in_flight) = (Vec::new(), Vec::new());
        for number in 0..1000 {
            let (generation, owners) = (Generation(number), vec![NodeId(0); 8000]);
            let reports = [
                build_ack(number),
                Report::Lock(LockId(number)),
                Report::ConfirmKeys { generation, owners },
            ];
            if number < 200 {
                let (node_id, report) = (NodeId(sample(12) as u32), reports[sample(3)].clone());
                uncommitted.push((node_id, report.clone()));
                batcher.push_item(BatchItem::Report(node_id, report), None);
            }
            now += 2 * MILLISECOND;
            in_flight.extend(std::iter::from_fn(|| batcher.poll_command(now)));
            if in_flight.is_empty() || sample(3) > 0 {
                continue;
            }
            let (id, command) = in_flight.swap_remove(sample(in_flight.len()));
            for item @ (node_id, report) in &list_reports(&command) {
                let Some(index) = uncommitted.iter().position(|it| it == item) else { continue };
                for (_, earlier) in uncommitted[..index].iter().filter(|it| it.0 == *node_id) {
                    let are_unordered = |ack: &Report, other: &Report| {
                        ack.to_ack().is_some()
                            && (other.to_ack().is_some() || other.commutes_with_acks())
                    };
                    assert!(
                        are_unordered(report, earlier) || are_unordered(earlier, report),
                        "seed={seed}: a report of node_id={node_id} overtook another"
                    );
                }
                uncommitted.remove(index);
            }
            batcher.handle_commit(id, Reply::Applied, now);
        }
        assert_eq!(uncommitted.len(), 0, "seed={seed}");
    }
}

/// Returns the health after 10 s without a commit, while this replica and the leader have `delays`.
fn get_health_after_delays(own_delay_s: u64, leader_delay_s: u64) -> Health {
    let mut now = Instant::now();
    let mut batcher = Batcher::<()>::new(ReplicaId(1), now);
    let (id, _) = batcher.poll_command(now).unwrap();
    batcher.handle_commit(id, Reply::Applied, now);
    let delays =
        [(0, own_delay_s), (1, leader_delay_s)].map(|(controller_id, delay_s)| ApplyDelay {
            controller_id,
            delay: Duration::from_secs(delay_s),
            is_own: controller_id == 0,
            is_leader: controller_id == 1,
        });
    for _ in 0..40 {
        now += WorkLimit::INTERVAL;
        batcher.handle_apply_delays(&delays, now);
        batcher.poll_command(now);
    }
    batcher.health()
}

#[test]
fn a_replica_keeps_its_nodes_in_an_overload_unless_it_lags_alone() {
    assert_ne!(get_health_after_delays(4, 4), Health::Stalled);
    assert_eq!(get_health_after_delays(4, 0), Health::Stalled);
}

/// Commits the commands that are due at `now`, and returns whether one reports a delay.
fn commit_due_commands(batcher: &mut Batcher<()>, now: Instant) -> bool {
    let commands = Vec::from_iter(std::iter::from_fn(|| batcher.poll_command(now)));
    commands.iter().for_each(|&(id, _)| _ = batcher.handle_commit(id, Reply::Applied, now));
    commands.iter().any(|(_, command)| *command == Command::QueueDelay(ReplicaId(1)))
}

#[test]
fn a_replica_reports_a_delay_only_while_items_wait_for_long() {
    for report in [build_peering_request(), Report::Online, build_ack(1)] {
        let start = Instant::now();
        let mut batcher = create_batcher(FormatVersion::LATEST, start);
        batcher.set_acks_urgent(false);
        let batch_length = Batcher::<()>::MAX_ITEM_COUNT / report.estimate_cost();
        for index in 0..6 * batch_length as u32 {
            batcher.push_item(BatchItem::Report(NodeId(index), report.clone()), None);
        }
        let times = (0..12).map(|index| start + MAX_BATCH_INTERVAL * index);
        let are_delayed = Vec::from_iter(times.map(|now| commit_due_commands(&mut batcher, now)));
        assert_eq!(are_delayed[..6], [false, false, false, true, true, true], "{report:?}");
        assert_eq!(are_delayed[8..], [false; 4], "{report:?}");
    }
}

#[test]
fn a_replica_reports_a_late_batch_and_a_delay_of_its_fan_out() {
    for (version, is_reported) in [(FormatVersion::V6, false), (FormatVersion::LATEST, true)] {
        let mut now = Instant::now();
        let mut batcher = create_batcher(version, now);
        assert!(!commit_due_commands(&mut batcher, now));
        now += Duration::from_secs(1);
        assert_eq!(commit_due_commands(&mut batcher, now), is_reported);
        batcher.record_queue_delay(Duration::from_secs(1));
        assert_eq!(commit_due_commands(&mut batcher, now + MAX_BATCH_INTERVAL), is_reported);
        assert!(!commit_due_commands(&mut batcher, now + 2 * MAX_BATCH_INTERVAL));
    }
}
