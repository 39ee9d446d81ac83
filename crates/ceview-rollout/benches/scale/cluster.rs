//! Applies entries on one replica of several, and measures their time and what that replica sends.

use std::collections::BTreeMap;
use std::time::Duration;

use ceview_model::NodeId;
use ceview_model::encoding::Encoding;
use ceview_rollout::*;
use roaring::RoaringBitmap;
use rustix::time::{ClockId, clock_gettime};

use crate::fleet::{Fleet, Role};

/// The cost of the reports at which a replica closes a batch.
const MAX_BATCH_COST: usize = 16_384;
const MAX_ENTRY_TIME: Duration = Duration::from_millis(10);
/// This many nodes with consecutive IDs connect to one replica.
pub const GROUP_LENGTH: u32 = 64;

/// Measures this thread's CPU time, which other programs distort less than the wall clock.
pub fn measure_cpu_time<T>(run: impl FnOnce() -> T) -> (T, Duration) {
    let started_at = read_clock(ClockId::ThreadCPUTime);
    (run(), read_clock(ClockId::ThreadCPUTime) - started_at)
}

fn read_clock(id: ClockId) -> Duration {
    Duration::try_from(clock_gettime(id)).unwrap()
}

/// Builds the entry that a replica makes of `reports`.
fn build_batch(replica: ReplicaId, reports: Vec<(NodeId, Report)>) -> Command {
    let reports = group_reports(reports);
    match reports.iter().map(|(nodes, it)| Some((nodes.clone(), it.to_ack()?))).collect() {
        Some(acks) => Command::Acks(acks),
        None => Command::ReportSets { replica, sequence: 0, acks: Vec::new(), reports },
    }
}

pub struct Cluster<'a> {
    pub mesh: Mesh,
    pub fleet: &'a Fleet,
    pub has_outage: bool,
    /// A clone of the state is held across each entry, as while a list or a snapshot is being read.
    pub has_reader: bool,
    /// This replica reports nothing.
    pub dead_replica: Option<ReplicaId>,
    now_ms: u64,
    replica: Replica,
    sessions: BTreeMap<NodeId, Session>,
    costs: Costs,
}

/// A session sends no generation that it has sent before, so it goes back with the state.
#[derive(Clone)]
pub struct SavedState {
    mesh: Mesh,
    sessions: BTreeMap<NodeId, Session>,
}

/// Takes the notices of the first replica.
#[derive(Default)]
struct Replica {
    replica_count: u32,
    /// The nodes that it serves.
    nodes: RoaringBitmap,
    notices: Vec<(NodeId, Notice)>,
    /// As in a controller, their notices are built outside `apply`.
    publications: Vec<Publication>,
}

#[derive(Default)]
struct Costs {
    entry_times: Vec<Duration>,
    /// The time in which the first replica built the notices of generations.
    dispatch_time: Duration,
    log_bytes: usize,
    /// The messages and their bytes, for each node of the first replica.
    sent: BTreeMap<NodeId, (usize, usize)>,
}

impl Replica {
    fn find_replica(&self, node_id: NodeId) -> ReplicaId {
        ReplicaId((node_id.0 / GROUP_LENGTH % self.replica_count).into())
    }
}

impl Observer for Replica {
    fn notify(&mut self, node_id: NodeId, notice: Notice) {
        if self.is_watching(node_id) {
            self.notices.push((node_id, notice));
        }
    }

    fn notify_all(&mut self, nodes: &RoaringBitmap, notice: Notice) {
        self.notices.extend((nodes & &self.nodes).iter().map(|id| (NodeId(id), notice.clone())));
    }

    fn publish(&mut self, publication: &Publication) {
        self.publications.push(publication.clone());
    }

    fn is_watching(&self, node_id: NodeId) -> bool {
        self.find_replica(node_id) == ReplicaId(0)
    }
}

impl<'a> Cluster<'a> {
    pub fn new(fleet: &'a Fleet) -> Self {
        let replica_count = (fleet.members.len() as u32 / 16_384).clamp(5, 16);
        let replica = Replica { replica_count, ..Replica::default() };
        let (mesh, sessions, costs) = Default::default();
        Self {
            mesh,
            fleet,
            has_outage: false,
            has_reader: false,
            dead_replica: None,
            now_ms: 0,
            replica,
            sessions,
            costs,
        }
    }

    pub fn replica_count(&self) -> u32 {
        self.replica.replica_count
    }

    pub fn get_replica_index(&self, node_id: NodeId) -> usize {
        self.replica.find_replica(node_id).0 as usize
    }

    pub fn commit_empty_batch(&mut self, replica_index: usize) {
        let replica = ReplicaId(replica_index as u64);
        self.apply_command(Command::Reports { replica, sequence: 0, reports: Vec::new() });
    }

    pub fn is_online(&self, node_id: NodeId) -> bool {
        !(self.has_outage && self.fleet.get_member(node_id).is_away)
    }

    pub fn apply_command(&mut self, command: Command) {
        self.now_ms += 2;
        self.costs.log_bytes += Encoding::V2.encode(&command).len();
        let stamp = Stamp { clock_id: 1, monotonic_ms: self.now_ms, unix_ms: self.now_ms };
        let entry = Entry { stamp, command };
        let _clone = self.has_reader.then(|| self.mesh.clone());
        let started_at = read_clock(ClockId::Monotonic);
        let (reply, time) = measure_cpu_time(|| self.mesh.apply(&entry, &mut self.replica));
        if time > MAX_ENTRY_TIME && std::env::args().any(|it| it == "--long-entries") {
            let [start, end] =
                [started_at, read_clock(ClockId::Monotonic)].map(|it| it.as_secs_f64());
            println!("    {time:.1?} at {start:.6},{end:.6}");
        }
        self.costs.entry_times.push(time);
        let Replica { nodes, notices, publications, .. } = &mut self.replica;
        let build_notices =
            |it: Publication| notices.extend(it.iter_notices(|audience| audience & &*nodes));
        self.costs.dispatch_time +=
            measure_cpu_time(|| publications.drain(..).for_each(build_notices)).1;
        assert!(!matches!(reply, Reply::Operated(Err(_))), "{reply:?}");
        self.send_notices();
    }

    pub fn save_state(&self) -> SavedState {
        SavedState { mesh: self.mesh.clone(), sessions: self.sessions.clone() }
    }

    /// Continues from an earlier state, and its time.
    pub fn restore_state(&mut self, SavedState { mesh, sessions }: SavedState) {
        (self.now_ms, self.mesh, self.sessions) = (mesh.to_unix_ms(mesh.now()), mesh, sessions);
    }

    fn send_notices(&mut self) {
        let mut outputs = BTreeMap::<NodeId, SessionOutput>::new();
        for (node_id, notice) in std::mem::take(&mut self.replica.notices) {
            if self.is_online(node_id)
                && let Some(session) = self.sessions.get_mut(&node_id)
            {
                // Reports bypass the sessions, so a request to reconnect is ignored.
                let _ = session.handle_notice(notice, outputs.entry(node_id).or_default());
            }
        }
        outputs.iter().for_each(|(&node_id, output)| self.count_messages(node_id, output));
    }

    fn count_messages(&mut self, node_id: NodeId, output: &SessionOutput) {
        for message in &output.messages {
            let (message_count, byte_count) = self.costs.sent.entry(node_id).or_default();
            *message_count += 1;
            *byte_count += Encoding::V2.encode(message).len();
        }
    }

    /// Opens the session of `node_id`, and returns its first reports.
    pub fn admit_node(&mut self, node_id: NodeId, request: &AdmissionRequest) -> Vec<Report> {
        let replica = self.replica.find_replica(node_id);
        let Admission::Accept(session, output) = request.admit(&self.mesh, replica) else {
            panic!("node_id={node_id} is not accepted");
        };
        if self.replica.is_watching(node_id) {
            self.count_messages(node_id, &output);
            self.sessions.insert(node_id, session);
            self.replica.nodes.insert(node_id.0);
        }
        output.reports
    }

    pub fn submit_action(&mut self, action: Action) {
        let request = Request::new(self.now_ms.into(), "bench", action);
        self.apply_command(Command::Operate(self.mesh.prepare_request(request).unwrap().into()));
    }

    /// Commits `reports`, which are from the nodes of one replica.
    pub fn commit_reports(&mut self, reports: &[(NodeId, Report)]) {
        let mut remaining = reports.iter().cloned().peekable();
        while remaining.peek().is_some() {
            let (mut reports, mut cost) = (Vec::new(), 0);
            while let Some((node_id, report)) = remaining.next_if(|_| cost < MAX_BATCH_COST) {
                cost += report.estimate_cost();
                reports.push((node_id, report));
            }
            let replica = self.replica.find_replica(reports[0].0);
            self.apply_command(build_batch(replica, reports));
        }
    }

    /// Commits the reports of every online node, and returns whether there was any.
    pub fn commit_all<I: IntoIterator<Item = Report>>(
        &mut self,
        mut list_reports: impl FnMut(&Mesh, NodeId) -> I,
    ) -> bool {
        let mut batches = BTreeMap::<_, Vec<_>>::new();
        for node_id in self.mesh.iter_nodes().map(Node::id).filter(|&id| self.is_online(id)) {
            for report in list_reports(&self.mesh, node_id) {
                batches
                    .entry(self.replica.find_replica(node_id))
                    .or_default()
                    .push((node_id, report));
            }
        }
        batches.values().for_each(|reports| self.commit_reports(reports));
        !batches.is_empty()
    }

    /// Commits the acknowledgements of a rule change as they arrive: early, and each replica's in ten
    /// batches that are scattered over its nodes.
    pub fn commit_early_acks(&mut self) {
        let (generation, mut batches) = (self.mesh.head().generation, BTreeMap::<_, Vec<_>>::new());
        for node_id in self.mesh.iter_nodes().map(Node::id).filter(|&id| self.is_online(id)) {
            let ack =
                Report::EarlyAck { epoch: 0, generation, stored: self.mesh.get_acked(node_id) };
            let batch_index = blake3::hash(&node_id.0.to_le_bytes()).as_bytes()[0] % 10;
            let key = (batch_index, self.replica.find_replica(node_id));
            batches.entry(key).or_default().push((node_id, ack));
        }
        batches.values().for_each(|reports| self.commit_reports(reports));
    }

    /// Commits an empty batch of each replica in turn, one every 10 ms.
    pub fn wait_for(&mut self, duration: Duration) {
        for _ in 0..duration.as_millis() / 10 {
            self.now_ms += 8;
            let replica = ReplicaId(self.now_ms / 10 % u64::from(self.replica_count()));
            let (acks, reports) = Default::default();
            self.apply_command(match self.dead_replica == Some(replica) {
                true => Command::Tick,
                false => Command::ReportSets { replica, sequence: 0, acks, reports },
            });
        }
    }

    /// Prints the costs of the entries that `step` applies.
    pub fn measure_step(&mut self, label: &str, step: impl FnOnce(&mut Self)) {
        self.costs = Costs::default();
        step(self);
        self.send_notices();
        let Costs { entry_times, dispatch_time, log_bytes, sent } = &self.costs;
        let longest = entry_times.iter().max().copied().unwrap_or_default();
        print!(
            "{label:<26} {longest:>9.2?} {:>9.2?} {dispatch_time:>9.2?} {:>7} {:>7.2} ",
            entry_times.iter().sum::<Duration>(),
            entry_times.len(),
            *log_bytes as f64 / self.fleet.members.len() as f64
        );
        for role in Role::ALL.into_iter().filter(|_| !sent.is_empty()) {
            let has_role = |&node_id: &NodeId| self.fleet.get_member(node_id).role == role;
            let node_count = self.sessions.keys().copied().filter(has_role).count().max(1);
            let counts = sent.iter().filter(|(node_id, _)| has_role(node_id)).map(|it| it.1);
            let (message_count, byte_count) =
                counts.fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
            print!(
                "{:>8} /{:>5.1}",
                byte_count / node_count,
                message_count as f64 / node_count as f64
            );
        }
        println!();
    }
}
