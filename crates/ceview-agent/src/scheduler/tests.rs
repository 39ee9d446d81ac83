use std::sync::atomic::{AtomicU32, Ordering};

use tokio::sync::mpsc;
use tokio::time::timeout;

use super::*;

struct TestTask<F>(u16, F);

impl<F: FnMut(Events) -> bool + Send> Task for TestTask<F> {
    fn run_turn(&mut self, events: Events, _: Instant) -> bool {
        self.1(events)
    }

    fn get_weight(&self) -> u16 {
        self.0
    }
}

#[tokio::test]
async fn task_with_more_work_keeps_its_position_for_its_weight() {
    let (scheduler, (sender, mut turns)) = (Scheduler::start(1), mpsc::unbounded_channel());
    for (name, weight) in [('h', 3), ('l', 1)] {
        let (slot, sender) = (scheduler.create_slot(), sender.clone());
        slot.add_events(WorkClass::Responses, 1);
        slot.clone().set_task(Box::new(TestTask(weight, move |_| {
            slot.add_events(WorkClass::Responses, 1);
            sender.send(name).is_ok()
        })));
    }
    let mut names = Vec::new();
    while names.len() < 8 {
        names.extend(turns.recv().await);
    }
    assert_eq!(String::from_iter(names), "hhhlhhhl");
}

/// Each class's event is raised again as soon as a turn has seen it, so events arrive while the
/// task waits, runs, and is due in another class.
#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn no_event_is_lost_or_starved_by_the_turns_of_other_classes() {
    const ROUND_COUNT: u32 = 2000;
    let scheduler = Scheduler::start(4);
    let (slot, counts) =
        (scheduler.create_slot(), Arc::new([const { AtomicU32::new(0) }; WorkClass::ALL.len()]));
    let seen_counts = counts.clone();
    slot.set_task(Box::new(TestTask(2, move |events: Events| {
        seen_counts[events.trailing_zeros() as usize].fetch_add(1, Ordering::Release);
        true
    })));
    let raise_events = |class: WorkClass| {
        let (slot, counts) = (slot.clone(), counts.clone());
        async move {
            for round in 0..ROUND_COUNT {
                slot.add_events(class, 1 << class as u8);
                while counts[class as usize].load(Ordering::Acquire) == round {
                    tokio::task::yield_now().await;
                }
            }
        }
    };
    let tasks: JoinSet<_> = WorkClass::ALL.map(raise_events).into_iter().collect();
    timeout(Duration::from_secs(120), tasks.join_all()).await.expect("an event was lost");
    assert!(counts.iter().all(|count| count.load(Ordering::Acquire) == ROUND_COUNT));
}

#[tokio::test]
async fn task_is_dropped_when_it_ends_or_its_slot_closes() {
    let scheduler = Scheduler::start(1);
    for is_closed in [false, true] {
        let (slot, (sender, mut turns)) = (scheduler.create_slot(), mpsc::unbounded_channel());
        slot.set_task(Box::new(TestTask(1, move |events| sender.send(events).is_err())));
        slot.add_events(WorkClass::Packets, 1);
        if is_closed {
            slot.close();
        } else {
            assert_eq!(turns.recv().await, Some(1));
        }
        assert_eq!(turns.recv().await, None);
    }
}
