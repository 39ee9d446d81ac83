//! Sends the flow records of a process's nodes to a log system (`docs/guides/log-flows.md`).
//!
//! A node only moves a batch into a queue. The writer thread encodes it into the spool, and the sender
//! thread delivers the spool, so neither the disk nor the destination can delay a node.

mod destination;
mod record;
mod spool;

use std::path::Path;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender, SyncSender};
use std::time::{Duration, Instant};

use ceview_tunnel::FlowBatch;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use self::destination::Destination;
use self::record::{Losses, RecordEncoder};
use self::spool::Spool;
use crate::clock::read_clocks;

/// The batches that wait for a slow disk have at most this many records.
const MAX_QUEUED_RECORD_COUNT: usize = 1 << 19;
/// A segment is one file of the spool, and one request.
const MAX_SEGMENT_SIZE: usize = 256 << 10;
/// How long a stopping process waits for the disk and the destination.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args, Clone, Debug)]
pub struct FlowLogArguments {
    /// Send records of allowed and denied flows as JSON lines to http://HOST:PORT/PATH, or append
    /// them to the file at an absolute path
    #[arg(id = "flow_log", long = "flow-log", value_name = "DESTINATION")]
    destination: Option<Destination>,
    /// Record only the flows of nodes and devices that have one of these tags [default: all]
    #[arg(long = "flow-log-tags", value_name = "TAG,...", value_delimiter = ',')]
    #[arg(requires = "flow_log", value_parser = parse_tag)]
    tags: Vec<String>,
    /// The time over which one record aggregates flows
    #[arg(long = "flow-log-interval", value_name = "SECONDS", default_value_t = 60)]
    #[arg(requires = "flow_log", value_parser = clap::value_parser!(u64).range(1..=3600))]
    interval_s: u64,
    /// The limit on undelivered records in the data directory
    #[arg(long = "flow-log-spool", value_name = "KIB", default_value_t = 65_536)]
    #[arg(requires = "flow_log", value_parser = clap::value_parser!(u64).range(16..=1 << 22))]
    spool_kib: u64,
}

fn parse_tag(text: &str) -> Result<String, String> {
    let name = text.trim().to_ascii_lowercase();
    let tag = format!("tag:{}", name.strip_prefix("tag:").unwrap_or(&name));
    ceview_policy::validate_tag(&tag).map(|()| tag)
}

/// The state of the export. The counts cover all nodes of this process, since its start.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FlowLogReport {
    pub delivered_record_count: u64,
    pub lost_record_count: u64,
    /// Packets for which an interval's table had no capacity.
    pub lost_packet_count: u64,
    /// Why the last delivery failed.
    pub delivery_error: Option<String>,
    /// Why the last records were not stored.
    pub spool_error: Option<String>,
}

#[derive(Default)]
struct SharedState {
    report: FlowLogReport,
    queued_record_count: usize,
    /// The losses that no stored record states yet.
    losses: Losses,
}

impl SharedState {
    fn count_losses(&mut self, record_count: u64, packet_count: u64) {
        self.report.lost_record_count += record_count;
        self.report.lost_packet_count += packet_count;
        self.losses.record_count += record_count;
        self.losses.packet_count += packet_count;
    }
}

pub struct FlowExporter {
    pub(crate) tags: Arc<[String]>,
    interval: Duration,
    spool: Spool,
    state: Arc<Mutex<SharedState>>,
    /// `None` ends the writer.
    batches: Sender<Option<FlowBatch>>,
    /// Disconnected once both threads have ended.
    exit: Mutex<Receiver<()>>,
}

impl FlowExporter {
    /// Returns `None` without `--flow-log`. `agent_name` identifies the process in reports of losses.
    pub(crate) fn start(
        arguments: &FlowLogArguments,
        data_directory: &Path,
        agent_name: &str,
    ) -> std::io::Result<Option<Arc<Self>>> {
        let Some(destination) = arguments.destination.clone() else { return Ok(None) };
        let (state, interval) =
            (Arc::<Mutex<_>>::default(), Duration::from_secs(arguments.interval_s));
        let (batches, batch_receiver) = mpsc::channel();
        let ((wakeup, wakeups), (exit_guard, exit)) = (mpsc::sync_channel(1), mpsc::channel());
        let spool = Spool::new(data_directory, arguments.spool_kib << 10);
        let mut writer = Writer {
            encoder: RecordEncoder::new(agent_name),
            spool: spool.clone(),
            marker: None,
            state: Arc::clone(&state),
            wakeup,
        };
        // The marker precedes the first packet, so that every crash is reported.
        writer.write_batches(Vec::new());
        let (sender_state, sender_spool) = (Arc::clone(&state), spool.clone());
        std::thread::Builder::new()
            .name("flow-writer".into())
            .spawn(move || writer.run(&batch_receiver, interval))?;
        std::thread::Builder::new().name("flow-sender".into()).spawn(move || {
            run_sender(&sender_spool, &destination, &sender_state, &wakeups);
            drop(exit_guard);
        })?;
        let tags = arguments.tags.as_slice().into();
        Ok(Some(Arc::new(Self { tags, interval, spool, state, batches, exit: Mutex::new(exit) })))
    }

    /// Returns when the wall clock next reaches a multiple of the interval.
    pub(crate) fn get_interval_end(&self) -> Instant {
        let elapsed_ms = read_clocks().unix_ms % self.interval.as_millis() as u64;
        Instant::now() + self.interval - Duration::from_millis(elapsed_ms)
    }

    /// Never waits for I/O.
    pub(crate) fn submit_batch(&self, batch: FlowBatch) {
        let (record_count, mut state) = (batch.records.len(), self.state.lock());
        state.count_losses(0, batch.lost_packet_count);
        if state.queued_record_count + record_count > MAX_QUEUED_RECORD_COUNT {
            state.count_losses(record_count as u64, 0);
        } else if record_count > 0 {
            state.queued_record_count += record_count;
            let _ = self.batches.send(Some(batch));
        }
    }

    pub(crate) fn get_report(&self) -> FlowLogReport {
        self.state.lock().report.clone()
    }

    /// Keeps a successor that was started at `started_at`, and never ran the node, from counting as a
    /// crash. It blocks.
    pub(crate) fn discard_failed_start(&self, started_at: std::time::SystemTime) {
        if let Err(error) = self.spool.remove_markers_since(started_at) {
            tracing::warn!("cannot remove the marker of a refused reload: {error}");
        }
    }

    /// Stores the submitted batches, and tries one more delivery. It blocks.
    pub(crate) fn close(&self) {
        let _ = self.batches.send(None);
        let _ = self.exit.lock().recv_timeout(CLOSE_TIMEOUT);
    }
}

/// Passes the error of `result` to `replace_error`, and logs it if that returns no previous one.
fn update_error(
    replace_error: impl FnOnce(Option<String>) -> Option<String>,
    result: std::io::Result<()>,
    action: &str,
) {
    let error = result.err().map(|error| error.to_string());
    if let (None, Some(error)) = (replace_error(error.clone()), error) {
        tracing::warn!("cannot {action} flow records: {error}");
    }
}

struct Writer {
    encoder: RecordEncoder,
    spool: Spool,
    marker: Option<spool::RunMarker>,
    state: Arc<Mutex<SharedState>>,
    wakeup: SyncSender<()>,
}

impl Writer {
    fn run(mut self, receiver: &Receiver<Option<FlowBatch>>, interval: Duration) {
        loop {
            // The timeout stores losses and repeats a failed delivery while the nodes are idle.
            let mut messages = match receiver.recv_timeout(interval) {
                Ok(message) => vec![message],
                Err(RecvTimeoutError::Timeout) => Vec::new(),
                Err(RecvTimeoutError::Disconnected) => vec![None],
            };
            messages.extend(receiver.try_iter());
            let is_closing = messages.iter().any(Option::is_none);
            self.write_batches(messages.into_iter().flatten().collect());
            if is_closing {
                let losses = self.state.lock().losses;
                let line = (losses != Losses::default())
                    .then(|| self.encoder.encode_losses(losses, false));
                if let Some(Err(error)) = self.marker.take().map(|it| it.close(line.as_deref())) {
                    tracing::warn!("cannot close the spool of flow records: {error}");
                }
                return;
            }
        }
    }

    fn write_batches(&mut self, batches: Vec<FlowBatch>) {
        let record_count: usize = batches.iter().map(|batch| batch.records.len()).sum();
        let mut stored_count = 0;
        let result = self.store_records(batches, &mut stored_count);
        let mut state = self.state.lock();
        state.queued_record_count -= record_count;
        state.count_losses((record_count - stored_count) as u64, 0);
        let losses = state.losses;
        drop(state);
        let marker_result = match &mut self.marker {
            Some(marker) => marker.set_losses(losses, &mut self.encoder),
            None => Ok(()),
        };
        let replace_error =
            |error| std::mem::replace(&mut self.state.lock().report.spool_error, error);
        update_error(replace_error, result.and(marker_result), "store");
        let _ = self.wakeup.try_send(());
    }

    /// Stores the earlier losses, and then the records of `batches` until the spool is full.
    fn store_records(
        &mut self,
        batches: Vec<FlowBatch>,
        stored_count: &mut usize,
    ) -> std::io::Result<()> {
        if self.marker.is_none() {
            self.marker = Some(self.spool.start_run(&mut self.encoder)?);
        }
        let (mut free_size, losses) = (self.spool.compute_free_size()?, self.state.lock().losses);
        if losses != Losses::default() {
            self.spool.write_segment(&self.encoder.encode_losses(losses, false), &mut free_size)?;
            let remaining = &mut self.state.lock().losses;
            remaining.record_count -= losses.record_count;
            remaining.packet_count -= losses.packet_count;
        }
        let clock = (Instant::now(), read_clocks().unix_ms);
        let (mut segment, mut line_count) = (Vec::new(), 0);
        let mut write_segment = |segment: &[u8], line_count: &mut usize, free_size: &mut u64| {
            self.spool
                .write_segment(segment, free_size)
                .map(|()| *stored_count += std::mem::take(line_count))
        };
        for (key, totals) in batches.into_iter().flat_map(|batch| batch.records) {
            let line = self.encoder.encode_flow(&key, &totals, clock);
            let max_size = free_size.min(MAX_SEGMENT_SIZE as u64);
            if line_count > 0 && (segment.len() + line.len()) as u64 > max_size {
                write_segment(&std::mem::take(&mut segment), &mut line_count, &mut free_size)?;
            }
            segment.extend(line);
            line_count += 1;
        }
        if line_count > 0 {
            write_segment(&segment, &mut line_count, &mut free_size)?;
        }
        Ok(())
    }
}

/// Delivers the spool after each wakeup, and once more after the writer has ended.
fn run_sender(
    spool: &Spool,
    destination: &Destination,
    state: &Mutex<SharedState>,
    wakeups: &Receiver<()>,
) {
    loop {
        let is_last = wakeups.recv().is_err();
        let result = spool.drain_segments(&mut |segment| {
            destination.send_lines(segment)?;
            let line_count = segment.iter().filter(|&&byte| byte == b'\n').count();
            state.lock().report.delivered_record_count += line_count as u64;
            Ok(())
        });
        let replace_error =
            |error| std::mem::replace(&mut state.lock().report.delivery_error, error);
        update_error(replace_error, result, "deliver");
        if is_last {
            return;
        }
    }
}
