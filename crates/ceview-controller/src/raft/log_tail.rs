//! A file of fixed size that holds the writes since the last transaction of the log's database.
//!
//! A transaction writes about ten pages, and a record here writes one (`journal/log-writes.md`).
//! A record is the tail's key, the size of the body, a checksum of the body, and the body. Each
//! transaction stores a new random key, which makes the earlier records obsolete.
//!
//! A checksum cannot tell a torn write from later damage to an acknowledged record. So the second
//! half of the file has a copy of each record, under the inverted key. Release 0.3.0 ignores those
//! copies, and fills the whole file with originals.
//!
//! Damage to both copies of the last records would also look like a torn write. So a second file, the
//! mark, has the key and the end of the last record that was synced.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

pub const CAPACITY_BYTES: usize = 128 << 10;
const FILE_BYTES: usize = 2 * CAPACITY_BYTES;
/// The key, the size and the checksum.
const HEADER_BYTES: usize = 8 + 4 + 8;

/// The key, the offset, and a checksum of both.
const MARK_BYTES: usize = 8 + 4 + 8;

pub type TailKey = [u8; 8];

pub struct LogTail {
    file: File,
    mark_file: File,
    pub key: TailKey,
    offset: usize,
}

impl LogTail {
    /// Opens an empty tail with a new key. The records in the file stay until the first append.
    pub fn open(path: &Path) -> io::Result<Self> {
        if !path.try_exists()? {
            // Overwriting allocated blocks needs no update of the file system's metadata.
            super::data_file::write_data_file(path, &vec![0; FILE_BYTES])?;
        }
        let file = File::options().write(true).open(path)?;
        // Writing or reading the whole file caches it in large folios, which one append would dirty.
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        let mark_path = get_mark_path(path);
        if !mark_path.try_exists()? {
            super::data_file::write_data_file(&mark_path, &[0; MARK_BYTES])?;
        }
        let mark_file = File::options().write(true).open(mark_path)?;
        Ok(Self { file, mark_file, key: rand::random(), offset: 0 })
    }

    /// Makes `body` durable, or returns `false` if it does not fit. After an error, repeat the call.
    pub fn append(&mut self, body: &[u8]) -> io::Result<bool> {
        let size = (body.len() as u32).to_le_bytes();
        let record = [&self.key[..], &size, &compute_checksum(body), body].concat();
        // The zeros erase the header of any obsolete record at the next offset. Its checksum does not
        // cover its key, so a write of the current key alone would make it valid.
        let mut bytes = [&record[..], &[0; HEADER_BYTES]].concat();
        if self.offset + bytes.len() > CAPACITY_BYTES {
            return Ok(false);
        }
        self.file.write_all_at(&bytes, self.offset as u64)?;
        bytes[..self.key.len()].copy_from_slice(&invert_key(self.key));
        self.file.write_all_at(&bytes, (CAPACITY_BYTES + self.offset) as u64)?;
        self.file.sync_data()?;
        // The start of the next record shows that this one was complete, if both copies are damaged.
        self.file.write_all_at(&self.key, (self.offset + record.len()) as u64)?;
        let mark = [&self.key[..], &((self.offset + record.len()) as u32).to_le_bytes()].concat();
        self.mark_file.write_all_at(&[&mark[..], &compute_checksum(&mark)].concat(), 0)?;
        self.offset += record.len();
        Ok(true)
    }

    /// Makes the mark outlast a power loss too.
    pub fn sync_mark(&self) -> io::Result<()> {
        self.mark_file.sync_data()
    }
}

fn get_mark_path(tail_path: &Path) -> PathBuf {
    tail_path.with_extension("mark")
}

/// Returns the end of the synced records with `key` in the tail at `path`, or 0 without an intact mark.
pub fn read_mark(path: &Path, key: TailKey) -> io::Result<usize> {
    let bytes = match std::fs::read(get_mark_path(path)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    let parse = || {
        let (mark, checksum) = bytes.split_last_chunk()?;
        let offset = u32::from_le_bytes(mark.strip_prefix(&key)?.try_into().ok()?);
        (compute_checksum(mark) == *checksum).then_some(offset as usize)
    };
    Ok(parse().unwrap_or(0))
}

fn invert_key(key: TailKey) -> TailKey {
    key.map(|byte| !byte)
}

fn compute_checksum(body: &[u8]) -> [u8; 8] {
    *blake3::hash(body).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

/// Returns the body of the record at the start of `bytes`, and the remaining bytes.
fn split_record(bytes: &[u8], key: TailKey) -> Option<(&[u8], &[u8])> {
    let (size, rest) = bytes.strip_prefix(&key)?.split_first_chunk()?;
    let (checksum, rest) = rest.split_first_chunk()?;
    let (body, rest) = rest.split_at_checked(u32::from_le_bytes(*size) as usize)?;
    (compute_checksum(body) == *checksum).then_some((body, rest))
}

/// Lists the bodies of the records with `key`. A last record without an intact copy is a torn write,
/// which was not acknowledged, unless it starts before `synced_offset`.
pub fn parse_records(bytes: &[u8], key: TailKey, synced_offset: usize) -> Result<Vec<&[u8]>> {
    ensure!(bytes.len() == FILE_BYTES, "it has {} bytes instead of {FILE_BYTES}", bytes.len());
    let list_copies = |offset: usize| {
        [(offset, key), (CAPACITY_BYTES + offset, invert_key(key))]
            .map(|(start, key)| (bytes.get(start..).unwrap_or_default(), key))
    };
    let read_record = |(bytes, key)| {
        split_record(bytes, key).map(|(body, rest)| (body, bytes.len() - rest.len()))
    };
    let (mut bodies, mut offset) = (Vec::new(), 0);
    while let Some((body, size)) = list_copies(offset).into_iter().find_map(read_record) {
        bodies.push(body);
        offset += size;
    }
    for (bytes, key) in list_copies(offset) {
        let has_later_record = bytes.windows(key.len()).skip(1).any(|window| window == key);
        ensure!(!has_later_record, "the record with index={} is corrupt", bodies.len());
    }
    ensure!(
        offset >= synced_offset,
        "both copies of the saved record with index={} are corrupt; to accept its loss, delete log.mark",
        bodies.len()
    );
    Ok(bodies)
}

#[cfg(test)]
mod tests {
    use super::*;

    const BODIES: [&[u8]; 2] = [b"first", b"other"];

    /// Returns a tail with `BODIES`, and its file after each append.
    fn write_tail() -> (LogTail, [Vec<u8>; 2]) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("tail");
        assert!(LogTail::open(&path).unwrap().append(&[7; 100]).unwrap());
        let mut tail = LogTail::open(&path).unwrap();
        let files = BODIES.map(|body| {
            assert!(tail.append(body).unwrap());
            std::fs::read(&path).unwrap()
        });
        assert!(!tail.append(&vec![0; CAPACITY_BYTES - 60]).unwrap());
        (tail, files)
    }

    #[test]
    fn damage_to_one_copy_is_repaired_and_damage_to_both_is_an_error() {
        let (tail, [_, bytes]) = write_tail();
        for offset in 0..tail.offset {
            for starts in [&[0][..], &[CAPACITY_BYTES], &[0, CAPACITY_BYTES]] {
                let mut damaged = bytes.clone();
                starts.iter().for_each(|start| damaged[start + offset] ^= 1);
                let expected = (starts.len() == 1).then_some(BODIES.to_vec());
                assert_eq!(parse_records(&damaged, tail.key, 0).ok(), expected, "offset={offset}");
            }
        }
    }

    #[test]
    fn a_torn_write_of_both_copies_is_no_error() {
        let (tail, [mut torn, complete]) = write_tail();
        // The last bytes of the body differ from those that they overwrite.
        for offset in tail.offset / 2..tail.offset - 1 {
            for index in [offset, CAPACITY_BYTES + offset] {
                torn[index] = complete[index];
            }
            assert_eq!(parse_records(&torn, tail.key, 0).unwrap(), BODIES[..1], "offset={offset}");
        }
    }

    #[test]
    fn neither_the_mark_nor_a_torn_write_revives_a_record_of_an_earlier_key() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("tail");
        let mut tail = LogTail::open(&path).unwrap();
        BODIES.iter().for_each(|body| assert!(tail.append(body).unwrap()));
        let mut tail = LogTail::open(&path).unwrap();
        assert!(tail.append(b"later").unwrap());
        let mut bytes = std::fs::read(&path).unwrap();
        assert_eq!(parse_records(&bytes, tail.key, 0).unwrap(), [b"later"]);
        // Of the next record's copy, only the key has reached the disk.
        bytes[CAPACITY_BYTES + tail.offset..][..8].copy_from_slice(&invert_key(tail.key));
        assert_eq!(parse_records(&bytes, tail.key, 0).unwrap(), [b"later"]);
    }

    #[test]
    fn the_loss_of_both_copies_and_of_the_start_of_the_next_record_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("tail");
        let mut tail = LogTail::open(&path).unwrap();
        BODIES.iter().for_each(|body| assert!(tail.append(body).unwrap()));
        let (bytes, offset) = (std::fs::read(&path).unwrap(), read_mark(&path, tail.key).unwrap());
        assert_eq!(parse_records(&bytes, tail.key, offset).unwrap(), BODIES);
        for first_offset in 0..tail.offset {
            let mut damaged = bytes.clone();
            for start in [0, CAPACITY_BYTES] {
                damaged[start + first_offset..start + tail.offset + tail.key.len()].fill(0);
            }
            assert!(parse_records(&damaged, tail.key, offset).is_err(), "offset={first_offset}");
        }
        assert_eq!(read_mark(&path, invert_key(tail.key)).unwrap(), 0);
    }

    #[test]
    fn a_full_tail_of_release_0_3_0_has_every_record() {
        let (tail, [_, bytes]) = write_tail();
        let pair_count = FILE_BYTES / tail.offset;
        let mut bytes = bytes[..tail.offset].repeat(pair_count);
        bytes.resize(FILE_BYTES, 0);
        assert_eq!(parse_records(&bytes, tail.key, 0).unwrap(), BODIES.repeat(pair_count));
    }
}
