//! The thread that commits the writes of all nodes of a host in groups.

mod database;

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::mpsc;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use ceview_node::StoredNode;
use futures::future::{Either, select};
use smol_str::{SmolStr, format_smolstr};
use tokio::sync::oneshot;

use self::database::Database;
pub use self::database::{FORMAT_VERSION, Mutation};

/// The database in an agent's data directory.
pub const FILE_NAME: &str = "nodes.redb";

/// While this many writes arrive in each interval, a change is still reaching the host's nodes.
/// The commit then waits, so that it does not compete with the other nodes' enforcement.
const BURST_WRITE_COUNT: usize = 24;
const BURST_INTERVAL: Duration = Duration::from_millis(3);
const MAX_COMMIT_DELAY: Duration = Duration::from_millis(150);

/// Erasing dropped keys copies the file, and delays writes meanwhile. It waits this long for each
/// whole MiB, so a host of a few nodes does it before the ack, and a large one does it rarely.
const ERASURE_DELAY_PER_MIB: Duration = Duration::from_secs(1);
const ERASURE_RETRY_INTERVAL: Duration = Duration::from_secs(60);

pub type WriteResult = Result<(), SmolStr>;

enum Request {
    Write(Mutation, oneshot::Sender<WriteResult>),
    Load(SmolStr, oneshot::Sender<Result<StoredNode, SmolStr>>),
    /// Ends the thread. The reply is dropped once the file is closed.
    Close(oneshot::Sender<()>),
}

/// The queue is bounded by the number of nodes, each of which has at most one request in it.
/// Dropping the store finishes the queued requests and closes the file.
pub struct Store {
    requests: Option<mpsc::Sender<Request>>,
    /// Ends a thread that still waits for the release of the file.
    drop_guard: Option<oneshot::Sender<()>>,
    thread: Option<JoinHandle<()>>,
}

impl Store {
    /// Opens the database in `directory`, and lists the nodes that it holds.
    pub fn open(directory: &Path) -> anyhow::Result<(Self, Vec<SmolStr>)> {
        let mut writer = Writer::new(directory);
        let names = writer.read_database(Database::list_names).map_err(anyhow::Error::msg)?;
        // The previous run may have ended between dropping a key and erasing it.
        if !names.is_empty() {
            writer.schedule_erasure();
        }
        Ok((Self::start(writer, async {})?, names))
    }

    /// Opens the database only once `release` is ready. Requests wait until then.
    pub fn open_after(
        directory: &Path,
        release: impl Future<Output = ()> + Send + 'static,
    ) -> std::io::Result<Self> {
        let mut writer = Writer::new(directory);
        writer.schedule_erasure();
        Self::start(writer, release)
    }

    fn start(
        writer: Writer,
        release: impl Future<Output = ()> + Send + 'static,
    ) -> std::io::Result<Self> {
        let (sender, requests) = mpsc::channel();
        let (drop_guard, is_dropped) = oneshot::channel();
        let thread = std::thread::Builder::new().name("node-store".into()).spawn(move || {
            if let Either::Left(_) = futures::executor::block_on(select(pin!(release), is_dropped))
            {
                writer.run(&requests)
            }
        })?;
        Ok(Self { requests: Some(sender), drop_guard: Some(drop_guard), thread: Some(thread) })
    }

    /// Finishes the queued requests and closes the file, for another process. Later requests fail.
    pub async fn close(&self) {
        let (reply, is_closed) = oneshot::channel();
        self.send_request(Request::Close(reply));
        let _ = is_closed.await;
    }

    /// Queues `mutation`. The receiver gets the result once it is durable.
    pub fn submit_write(&self, mutation: Mutation) -> oneshot::Receiver<WriteResult> {
        let (reply, receiver) = oneshot::channel();
        self.send_request(Request::Write(mutation, reply));
        receiver
    }

    /// Returns the node's state after every write that was submitted before.
    pub async fn load_node(&self, name: SmolStr) -> Result<StoredNode, SmolStr> {
        let (reply, receiver) = oneshot::channel();
        self.send_request(Request::Load(name, reply));
        flatten_reply(receiver.await)
    }

    fn send_request(&self, request: Request) {
        // Without the thread the reply channel closes, which `flatten_reply` reports.
        let _ = self.requests.as_ref().map(|requests| requests.send(request));
    }
}

impl Drop for Store {
    fn drop(&mut self) {
        (self.requests, self.drop_guard) = (None, None);
        let _ = self.thread.take().map(JoinHandle::join);
    }
}

/// Reads every node in `directory` from a copy of the file, so it needs no lock and writes nothing.
pub fn read_nodes(directory: &Path) -> anyhow::Result<Vec<StoredNode>> {
    let database = Database::open_in_memory(&directory.join(FILE_NAME))?;
    database.list_names()?.iter().map(|name| database.load_node(name)).collect()
}

pub fn flatten_reply<T>(
    reply: Result<Result<T, SmolStr>, oneshot::error::RecvError>,
) -> Result<T, SmolStr> {
    reply.unwrap_or_else(|_| Err("the storage thread has ended".into()))
}

struct Writer {
    path: PathBuf,
    /// `None` after an error, until it is opened again.
    database: Option<Database>,
    /// Serves reads while the file cannot be opened for writing.
    memory_copy: Option<Database>,
    batch: Vec<(Mutation, oneshot::Sender<WriteResult>)>,
    batch_names: HashSet<SmolStr>,
    /// Set while free pages of the file may hold a dropped private key.
    erasure_at: Option<Instant>,
    /// Why dropped keys could not even be overwritten. Writes report it, so that nodes do.
    erasure_error: Option<SmolStr>,
    /// The last field, so that it is dropped after the file.
    close_reply: Option<oneshot::Sender<()>>,
}

impl Writer {
    fn new(directory: &Path) -> Self {
        Self {
            path: directory.join(FILE_NAME),
            database: None,
            memory_copy: None,
            batch: Vec::new(),
            batch_names: HashSet::new(),
            erasure_at: None,
            erasure_error: None,
            close_reply: None,
        }
    }

    fn run(mut self, requests: &mpsc::Receiver<Request>) {
        let mut previous_batch = (Instant::now(), 0);
        while let Some(request) = self.wait_for_request(requests) {
            let started_at = Instant::now();
            self.handle_request(request);
            let mut arrival_count = 1 + self.drain_requests(requests);
            // A burst starts with a few small batches in quick succession.
            if started_at - previous_batch.0 < BURST_INTERVAL {
                arrival_count += previous_batch.1;
            }
            while arrival_count >= BURST_WRITE_COUNT && started_at.elapsed() < MAX_COMMIT_DELAY {
                std::thread::sleep(BURST_INTERVAL);
                arrival_count = self.drain_requests(requests);
            }
            let write_count = self.batch.len();
            self.commit_batch();
            if self.close_reply.is_some() {
                // The next process erases the dropped keys.
                return;
            }
            previous_batch = (Instant::now(), write_count);
        }
        if self.erasure_at.is_some() {
            self.erase_dropped_keys();
        }
    }

    /// Erases keys when that is due. Returns `None` once the store is dropped.
    fn wait_for_request(&mut self, requests: &mpsc::Receiver<Request>) -> Option<Request> {
        while let Some(erasure_at) = self.erasure_at {
            match erasure_at
                .checked_duration_since(Instant::now())
                .map(|it| requests.recv_timeout(it))
            {
                None | Some(Err(mpsc::RecvTimeoutError::Timeout)) => self.erase_dropped_keys(),
                Some(result) => return result.ok(),
            }
        }
        requests.recv().ok()
    }

    /// Returns the number of writes that joined the batch.
    fn drain_requests(&mut self, requests: &mpsc::Receiver<Request>) -> usize {
        let previous_count = self.batch.len();
        requests.try_iter().for_each(|request| self.handle_request(request));
        self.batch.len().saturating_sub(previous_count)
    }

    fn handle_request(&mut self, request: Request) {
        if let Request::Write(Mutation { name, .. }, _) | Request::Load(name, _) = &request
            && self.batch_names.contains(name)
        {
            self.commit_batch();
        }
        match request {
            _ if self.close_reply.is_some() => {}
            Request::Write(mutation, reply) => {
                self.batch_names.insert(mutation.name.clone());
                self.batch.push((mutation, reply));
            }
            Request::Load(name, reply) => {
                let _ = reply.send(self.read_database(|database| database.load_node(&name)));
            }
            Request::Close(reply) => self.close_reply = Some(reply),
        }
    }

    fn commit_batch(&mut self) {
        let batch = std::mem::take(&mut self.batch);
        self.batch_names.clear();
        if batch.is_empty() {
            return;
        }
        let mutations = batch.iter().map(|(mutation, _)| mutation);
        let result = self.use_database(|database| database.commit_mutations(mutations));
        match result {
            // This also ends the wait after a failed erasure, because the disk takes writes again.
            Ok(has_dropped_keys) if has_dropped_keys || self.erasure_error.is_some() => {
                self.schedule_erasure()
            }
            // A commit that reports an error may still have taken effect.
            Err(_) if self.erasure_at.is_none() => self.schedule_erasure(),
            Ok(_) | Err(_) => {}
        }
        if result.is_ok() && self.erasure_at.is_some_and(|time| time <= Instant::now()) {
            self.erase_dropped_keys();
        }
        let result = result.map_err(|cause| format_smolstr!("cannot write to disk: {cause}"));
        let result = result.and(self.erasure_error.clone().map_or(Ok(()), Err));
        for (_, reply) in batch {
            let _ = reply.send(result.clone());
        }
    }

    fn schedule_erasure(&mut self) {
        let size_mib = self.path.metadata().map_or(0, |metadata| metadata.len() >> 20);
        let time = Instant::now() + ERASURE_DELAY_PER_MIB * size_mib as u32;
        self.erasure_at = Some(self.erasure_at.map_or(time, |scheduled| scheduled.min(time)));
    }

    /// Replaces the file with a copy. Without space for one, it overwrites the keys, and tries the copy
    /// again later.
    fn erase_dropped_keys(&mut self) {
        let path = self.path.clone();
        let result = self.use_database(|database| database.replace_with_copy(&path));
        self.erasure_at = result.is_err().then(|| Instant::now() + ERASURE_RETRY_INTERVAL);
        self.erasure_error = None;
        let Err(cause) = result else { return };
        tracing::warn!(path = %path.display(), %cause, "cannot copy the file to erase retired keys");
        if let Err(cause) = self.overwrite_dropped_keys(&path) {
            self.erasure_error = Some(format_smolstr!("cannot erase a retired key: {cause}"));
        }
    }

    fn overwrite_dropped_keys(&mut self, path: &Path) -> WriteResult {
        let digests = self.read_database(|database| database.list_dropped_secrets(path))?;
        if !digests.is_empty() {
            self.use_database(|database| database.overwrite_dropped_keys(path, &digests))?;
            // After a failure, the next erasure only repeats the search.
            let _ = self.use_database(|database| database.clear_dropped_secrets());
        }
        Ok(())
    }

    /// Runs `operation` on the file, or on a copy if the disk is full or read-only.
    fn read_database<T>(
        &mut self,
        operation: impl Fn(&Database) -> anyhow::Result<T>,
    ) -> Result<T, SmolStr> {
        self.use_database(|database| operation(database)).or_else(|cause| {
            let copy =
                self.memory_copy.take().or_else(|| Database::open_in_memory(&self.path).ok());
            self.memory_copy = copy;
            self.memory_copy.as_ref().and_then(|copy| operation(copy).ok()).ok_or(cause)
        })
    }

    /// Closes the database if `operation` fails, because redb refuses all work after an I/O error.
    fn use_database<T>(
        &mut self,
        operation: impl FnOnce(&mut Database) -> anyhow::Result<T>,
    ) -> Result<T, SmolStr> {
        let database = self.database.take().map_or_else(|| Database::open(&self.path), Ok);
        let result = database.and_then(|mut database| {
            self.memory_copy = None;
            let value = operation(&mut database)?;
            self.database = Some(database);
            Ok(value)
        });
        result.map_err(|error| format_smolstr!("{error:#}"))
    }
}
