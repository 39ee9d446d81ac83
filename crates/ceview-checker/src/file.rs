//! The history file: one per process, append-only, and readable up to a truncated tail.
//!
//! A file is [`MAGIC`] followed by blocks. A block is a length (u32, little endian), a checksum and
//! a payload. The first payload is the machine's name. The others hold postcard records, each the
//! time since the previous record of the block and an [`Event`].

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;

use crate::{Event, Timestamp};

/// Ends with the format version.
const MAGIC: &[u8] = b"ceview-history 2\n";
const VERSION_1_MAGIC: &[u8] = b"ceview-history 1\n";
const CHECKSUM_LENGTH: usize = 8;
const FLUSH_INTERVAL: Duration = Duration::from_millis(100);
/// Above this many buffered bytes, `record` waits for the disk.
const MAX_BUFFER_LENGTH: usize = 64 << 20;

/// Appends events to one file. Clones share it, and a background thread does the writing.
#[derive(Clone)]
pub struct HistoryWriter(Arc<Shared>);

struct Shared {
    block: Mutex<Block>,
    /// The file, or the first write error.
    output: Mutex<io::Result<File>>,
}

#[derive(Default)]
struct Block {
    payload: Vec<u8>,
    last_time: Timestamp,
}

impl HistoryWriter {
    /// Creates the file, which must not exist. Files with the same `machine` share a clock.
    pub fn create(path: &Path, machine: &str) -> io::Result<Self> {
        let mut file = File::create_new(path)?;
        file.write_all(MAGIC)?;
        write_block(&mut file, machine.as_bytes())?;
        let shared = Arc::new(Shared { block: Mutex::default(), output: Mutex::new(Ok(file)) });
        let weak = Arc::downgrade(&shared);
        std::thread::Builder::new().name("history".into()).spawn(move || run_flusher(&weak))?;
        Ok(Self(shared))
    }

    /// Records `event` at the current time.
    pub fn record(&self, event: Event) {
        self.record_at(Timestamp::now(), event);
    }

    pub fn record_at(&self, time: Timestamp, mut event: Event) {
        toggle_relative_send_time(time, &mut event);
        let mut block = self.0.block.lock();
        let record = (time.0 - std::mem::replace(&mut block.last_time, time).0, event);
        postcard::to_extend(&record, &mut block.payload).expect("events serialize into a vector");
        let is_full = block.payload.len() > MAX_BUFFER_LENGTH;
        drop(block);
        if is_full {
            self.0.flush();
        }
    }

    /// Writes the recorded events now. Otherwise that happens every 100 ms.
    pub fn flush(&self) {
        self.0.flush();
    }

    /// Marks the file as complete, writes everything and returns the first error, if any.
    pub fn close(&self) -> io::Result<()> {
        self.record(Event::Closed);
        self.0.flush();
        let output = self.0.output.lock();
        output.as_ref().map(drop).map_err(|error| io::Error::new(error.kind(), error.to_string()))
    }
}

impl Shared {
    fn flush(&self) {
        let mut output = self.output.lock();
        let payload = std::mem::take(&mut *self.block.lock()).payload;
        if let Ok(file) = &mut *output
            && !payload.is_empty()
            && let Err(error) = write_block(file, &payload)
        {
            *output = Err(error);
        }
    }
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.flush();
    }
}

fn run_flusher(shared: &Weak<Shared>) {
    while shared.upgrade().map(|shared| shared.flush()).is_some() {
        std::thread::sleep(FLUSH_INTERVAL);
    }
}

/// Converts between a send time and its distance from `time`, which encodes in fewer bytes.
fn toggle_relative_send_time(time: Timestamp, event: &mut Event) {
    if let Event::Delivered { sent_at, .. } = event {
        sent_at.0 = time.0.wrapping_sub(sent_at.0);
    }
}

fn write_block(file: &mut File, payload: &[u8]) -> io::Result<()> {
    let length = u32::try_from(payload.len()).map_err(io::Error::other)?.to_le_bytes();
    file.write_all(&[&length, &blake3::hash(payload).as_bytes()[..CHECKSUM_LENGTH]].concat())?;
    file.write_all(payload)
}

/// Reads one file.
pub struct HistoryReader {
    input: BufReader<File>,
    pub machine: String,
}

impl HistoryReader {
    pub fn open(path: &Path) -> io::Result<Self> {
        let mut input = BufReader::new(File::open(path)?);
        let mut magic = Vec::new();
        input.by_ref().take(MAGIC.len() as u64).read_to_end(&mut magic)?;
        if !MAGIC.starts_with(&magic) && !VERSION_1_MAGIC.starts_with(&magic) {
            let (actual, expected) = (magic.escape_ascii(), MAGIC.escape_ascii());
            let message = format!("the file starts with \"{actual}\", expected \"{expected}\"");
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        let machine = String::from_utf8_lossy(&read_block(&mut input)?.unwrap_or_default()).into();
        Ok(Self { input, machine })
    }

    /// Passes each event to `visit`, up to the first incomplete or damaged block.
    pub fn read_events(mut self, mut visit: impl FnMut(Timestamp, Event)) -> io::Result<()> {
        while let Some(payload) = read_block(&mut self.input)? {
            let (mut remainder, mut time) = (payload.as_slice(), Timestamp(0));
            while !remainder.is_empty() {
                let ((elapsed, mut event), tail): ((i64, Event), _) =
                    postcard::take_from_bytes(remainder).map_err(io::Error::other)?;
                time.0 = time.0.wrapping_add(elapsed);
                toggle_relative_send_time(time, &mut event);
                visit(time, event);
                remainder = tail;
            }
        }
        Ok(())
    }
}

fn read_block(input: &mut impl Read) -> io::Result<Option<Vec<u8>>> {
    let mut header = Vec::new();
    input.take(4 + CHECKSUM_LENGTH as u64).read_to_end(&mut header)?;
    let Some((length, checksum)) = header.split_first_chunk() else { return Ok(None) };
    let mut payload = Vec::new();
    input.take(u32::from_le_bytes(*length).into()).read_to_end(&mut payload)?;
    Ok((blake3::hash(&payload).as_bytes()[..CHECKSUM_LENGTH] == *checksum).then_some(payload))
}
