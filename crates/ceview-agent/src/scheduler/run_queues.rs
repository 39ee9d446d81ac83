//! The run queues of a host, and the choice of the next turn. Reads no clock.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

/// Each class has its own queue, and an earlier class has priority over a later one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkClass {
    /// Messages from the controller. Those that belong to `Transitions` are only read.
    Updates,
    /// Datagrams, application requests and timers.
    Packets,
    /// The acks and the disk writes of applied updates.
    Acks,
    /// Initiations that replace a session before it expires.
    Renewals,
    /// Handshake steps that another node waits for.
    Responses,
    /// Initiations that packets wait for.
    Connections,
    /// The steps of a rotation or renumber, and the generation of keys.
    Transitions,
    /// Initiations that move tunnels to new keys.
    Background,
}

impl WorkClass {
    pub const ALL: [Self; 8] = [
        Self::Updates,
        Self::Packets,
        Self::Acks,
        Self::Renewals,
        Self::Responses,
        Self::Connections,
        Self::Transitions,
        Self::Background,
    ];

    /// Returns the share of the workers' time that the class gets whatever its priority, and how
    /// much unused time it can save for each worker.
    ///
    /// An initiation causes up to three times its own cost in `Responses`. A host that started
    /// handshakes faster than it finishes them would let them expire in its queues.
    const fn get_guarantee(self) -> (f64, Duration) {
        const SHORT_BURST: Duration = Duration::from_micros(250);
        match self {
            Self::Updates => (0.25, Duration::from_millis(30)),
            Self::Packets => (0.35, Duration::from_millis(300)),
            Self::Acks => (0.05, SHORT_BURST),
            Self::Renewals => (0.05, SHORT_BURST),
            Self::Responses => (0.15, SHORT_BURST),
            Self::Connections => (0.01, SHORT_BURST),
            Self::Transitions => (0.05, SHORT_BURST),
            Self::Background => (0.003, SHORT_BURST),
        }
    }
}

/// Packets that have waited this long go before the updates that exceed their guarantee.
const PACKET_PRIORITY_DELAY: Duration = Duration::from_millis(30);
/// Only packets that have waited this long use their guarantee. Its saved time then lets them go
/// before all other work, which limits the gap that a change adds.
const PACKET_GUARANTEE_DELAY: Duration = Duration::from_millis(45);

/// A turn during which the process was paused suspends its class's guarantee for at most this long.
const MAX_DEBT_TIME: Duration = Duration::from_millis(100);

pub struct Entry<T> {
    pub item: T,
    pub queued_at: Instant,
}

/// A turn that has started.
pub struct Turn {
    pub class: WorkClass,
    started_at: Instant,
    /// Otherwise it uses time that no guarantee has claimed.
    is_guaranteed: bool,
}

pub struct RunQueues<T> {
    queues: [VecDeque<Entry<T>>; WorkClass::ALL.len()],
    /// A token bucket for each class: the instant from which it has guaranteed time again.
    credited_from: [Instant; WorkClass::ALL.len()],
    worker_count: usize,
}

impl<T> RunQueues<T> {
    pub fn new(worker_count: usize, now: Instant) -> Self {
        Self { queues: Default::default(), credited_from: [now; _], worker_count }
    }

    pub fn push_back(&mut self, class: WorkClass, item: T, queued_at: Instant) {
        self.queues[class as usize].push_back(Entry { item, queued_at });
    }

    pub fn push_front(&mut self, class: WorkClass, item: T, queued_at: Instant) {
        self.queues[class as usize].push_front(Entry { item, queued_at });
    }

    /// Removes the entry whose turn is next. [`Self::record_turn`] has to follow.
    pub fn pop_next(&mut self, now: Instant) -> Option<(Turn, Entry<T>)> {
        let oldest_packet = self.queues[WorkClass::Packets as usize].front();
        let packet_delay = oldest_packet.map_or(Duration::ZERO, |it| now - it.queued_at);
        let first = (packet_delay >= PACKET_PRIORITY_DELAY).then_some(WorkClass::Packets);
        let order = first.into_iter().chain(WorkClass::ALL);
        let mut candidates = order.filter(|&class| !self.queues[class as usize].is_empty());
        let guaranteed = candidates.clone().find(|&class| {
            self.credited_from[class as usize] <= now
                && (class != WorkClass::Packets || packet_delay >= PACKET_GUARANTEE_DELAY)
        });
        let class = guaranteed.or_else(|| candidates.next())?;
        let turn = Turn { class, started_at: now, is_guaranteed: guaranteed.is_some() };
        Some((turn, self.queues[class as usize].pop_front()?))
    }

    /// Charges a `turn` that has ended at `now` to the guarantee of its class.
    pub fn record_turn(&mut self, turn: Turn, now: Instant) {
        let Turn { class, started_at, is_guaranteed } = turn;
        let ((share, burst), credited_from) =
            (class.get_guarantee(), &mut self.credited_from[class as usize]);
        if is_guaranteed {
            *credited_from += (started_at - *credited_from).saturating_sub(burst.div_f64(share));
            let earning_time = (now - started_at).div_f64(share * self.worker_count as f64);
            *credited_from = (*credited_from + earning_time).min(now + MAX_DEBT_TIME);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TURN_DURATION: Duration = Duration::from_micros(50);

    /// Fills each of `busy_classes` on an idle host, and returns the class of each turn in `duration`.
    fn list_turns(
        busy_classes: &[WorkClass],
        worker_count: usize,
        duration: Duration,
    ) -> Vec<WorkClass> {
        let mut queues = RunQueues::new(worker_count, Instant::now());
        let (start, mut turns) = (Instant::now() + Duration::from_secs(1), Vec::new());
        let round_count = duration.div_duration_f64(TURN_DURATION) as u32;
        for &class in busy_classes {
            (0..round_count as usize * worker_count)
                .for_each(|_| queues.push_back(class, (), start));
        }
        for now in (0..round_count).map(|index| start + TURN_DURATION * index) {
            let round: Vec<_> =
                (0..worker_count).map(|_| queues.pop_next(now).unwrap().0).collect();
            for turn in round {
                turns.push(turn.class);
                queues.record_turn(turn, now + TURN_DURATION);
            }
        }
        turns
    }

    fn get_share(turns: &[WorkClass], class: WorkClass) -> f64 {
        turns.iter().filter(|&&it| it == class).count() as f64 / turns.len() as f64
    }

    #[test]
    fn updates_go_first_until_packets_are_overdue() {
        let classes = [WorkClass::Updates, WorkClass::Packets];
        let turns = list_turns(&classes, 4, 2 * PACKET_PRIORITY_DELAY);
        let (before, after) = turns.split_at(turns.len() / 2);
        assert!(get_share(before, WorkClass::Updates) > 0.95);
        assert!(get_share(after, WorkClass::Packets) > 0.6);
    }

    #[test]
    fn late_packets_go_before_all_guarantees_for_a_limited_time() {
        let turns = list_turns(&WorkClass::ALL, 4, 20 * PACKET_GUARANTEE_DELAY);
        let periods = Vec::from_iter(turns.chunks(turns.len() / 20));
        assert!(periods[1..6].iter().all(|turns| get_share(turns, WorkClass::Packets) == 1.0));
        assert!(get_share(periods[19], WorkClass::Packets) < 0.5);
    }

    #[test]
    fn each_class_gets_its_share_of_an_overloaded_host_and_packets_get_the_rest() {
        for worker_count in [1, 8] {
            let turns = list_turns(&WorkClass::ALL, worker_count, Duration::from_secs(3));
            // The classes spend their saved time in the first second.
            let turns = &turns[turns.len() / 3..];
            for class in WorkClass::ALL.into_iter().filter(|&class| class != WorkClass::Packets) {
                let ratio = get_share(turns, class) / class.get_guarantee().0;
                assert!((0.9..1.1).contains(&ratio), "class={class:?} ratio={ratio}");
            }
        }
    }

    /// Runs one worker with 1,500 nodes, whose packets take 68% of its time, through four messages of
    /// a transition for each node. `step_class` applies them. Returns the longest delay of a packet,
    /// and the delay of a rule change for one node that arrives right after them.
    fn measure_transition(step_class: WorkClass) -> (Duration, Duration) {
        const NODE_COUNT: usize = 1500;
        const PACKET_INTERVAL: Duration = Duration::from_micros(38);
        // The mean CPU times of the turns in `freight.toml`.
        let [packet_time, read_time, step_time] = [26, 4 * 15, 4 * 30].map(Duration::from_micros);
        let start = Instant::now() + Duration::from_secs(1);
        let mut queues = RunQueues::new(1, Instant::now());
        for _ in 0..NODE_COUNT {
            if step_class == WorkClass::Updates {
                queues.push_back(step_class, read_time + step_time, start);
            } else {
                queues.push_back(WorkClass::Updates, read_time, start);
                queues.push_back(step_class, step_time, start);
            }
            // The node's disk write, and the answers to its peers' handshakes.
            queues.push_back(WorkClass::Acks, Duration::from_micros(200), start);
            queues.push_back(WorkClass::Responses, Duration::from_micros(500), start);
        }
        queues.push_back(WorkClass::Updates, Duration::ZERO, start);
        let (mut now, mut next_packet_at) = (start, start);
        let (mut max_packet_delay, mut rule_delay) = (Duration::ZERO, Duration::MAX);
        while now < start + Duration::from_secs(2) {
            while next_packet_at <= now {
                queues.push_back(WorkClass::Packets, packet_time, next_packet_at);
                next_packet_at += PACKET_INTERVAL;
            }
            let (turn, entry) = queues.pop_next(now).expect("the work outlasts the run");
            match turn.class {
                WorkClass::Packets => {
                    max_packet_delay = max_packet_delay.max(now - entry.queued_at)
                }
                WorkClass::Updates if entry.item.is_zero() => rule_delay = now - start,
                _ => {}
            }
            now += entry.item;
            queues.record_turn(turn, now);
        }
        (max_packet_delay, rule_delay)
    }

    #[test]
    fn steps_hardly_delay_late_packets_and_their_own_class_halves_the_delay_of_a_rule_change() {
        let [shared, separate] =
            [WorkClass::Updates, WorkClass::Transitions].map(measure_transition);
        assert!(separate.0 < PACKET_GUARANTEE_DELAY.mul_f64(1.1), "separate={separate:?}");
        assert!(separate.1 < shared.1 / 2, "shared={shared:?} separate={separate:?}");
    }

    #[test]
    fn paused_turn_suspends_a_guarantee_only_briefly() {
        let start = Instant::now();
        let (mut queues, resumed_at) = (RunQueues::new(1, start), start + Duration::from_secs(60));
        queues.push_back(WorkClass::Renewals, (), start);
        let (turn, _) = queues.pop_next(start).unwrap();
        queues.record_turn(turn, resumed_at);
        queues.push_back(WorkClass::Renewals, (), resumed_at);
        assert!(queues.pop_next(resumed_at + MAX_DEBT_TIME).unwrap().0.is_guaranteed);
    }
}
