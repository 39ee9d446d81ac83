//! A file of fixed size that holds the writes since the last transaction of the log's database.
//!
//! A transaction writes about ten pages, and a record here writes one (`journal/log-writes.md`).
//! A record is the tail's key, the size of the body, a checksum of the body, and the body. Each
//! transaction stores a new random key, which makes the earlier records obsolete.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Result, ensure};

pub const CAPACITY_BYTES: usize = 256 << 10;

pub type TailKey = [u8; 8];

pub struct LogTail {
    file: File,
    pub key: TailKey,
    offset: usize,
}

impl LogTail {
    /// Opens an empty tail with a new key. The records in the file stay until the first append.
    pub fn open(path: &Path) -> io::Result<Self> {
        if !path.try_exists()? {
            // Overwriting allocated blocks needs no update of the file system's metadata.
            super::data_file::write_data_file(path, &vec![0; CAPACITY_BYTES])?;
        }
        let file = File::options().write(true).open(path)?;
        // Writing or reading the whole file caches it in large folios, which one append would dirty.
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed)?;
        Ok(Self { file, key: rand::random(), offset: 0 })
    }

    /// Makes `body` durable, or returns `false` if it does not fit. After an error, repeat the call.
    pub fn append(&mut self, body: &[u8]) -> io::Result<bool> {
        let size = (body.len() as u32).to_le_bytes();
        let record = [&self.key[..], &size, &compute_checksum(body), body].concat();
        if self.offset + record.len() > CAPACITY_BYTES {
            return Ok(false);
        }
        self.file.write_all_at(&record, self.offset as u64)?;
        self.file.sync_data()?;
        self.offset += record.len();
        Ok(true)
    }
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

/// Lists the bodies of the records with `key`. A crash can damage only the last one, which was not
/// acknowledged.
pub fn parse_records(mut bytes: &[u8], key: TailKey) -> Result<Vec<&[u8]>> {
    ensure!(
        bytes.len() == CAPACITY_BYTES,
        "it has {} bytes instead of {CAPACITY_BYTES}",
        bytes.len()
    );
    let mut bodies = Vec::new();
    while let Some((body, rest)) = split_record(bytes, key) {
        bodies.push(body);
        bytes = rest;
    }
    let has_later_record = bytes.windows(key.len()).skip(1).any(|window| window == key);
    ensure!(!has_later_record, "the record with index={} is corrupt", bodies.len());
    Ok(bodies)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn damage_is_an_error_except_in_the_last_record() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("tail");
        assert!(LogTail::open(&path).unwrap().append(&[7; 100]).unwrap());
        let mut tail = LogTail::open(&path).unwrap();
        assert!(tail.append(b"first").unwrap() && tail.append(b"other").unwrap());
        assert!(!tail.append(&vec![0; CAPACITY_BYTES - 60]).unwrap());
        let bytes = std::fs::read(&path).unwrap();
        assert_eq!(parse_records(&bytes, tail.key).unwrap(), [b"first", b"other"]);
        for offset in 0..tail.offset {
            let mut damaged = bytes.clone();
            damaged[offset] ^= 1;
            let expected = (offset >= tail.offset / 2).then_some(vec![&b"first"[..]]);
            assert_eq!(parse_records(&damaged, tail.key).ok(), expected, "offset={offset}");
        }
    }
}
