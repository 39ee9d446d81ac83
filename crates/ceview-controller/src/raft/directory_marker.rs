//! Detects that the files of a data directory are copies (R20).
//!
//! The file holds its own creation time, which no copy preserves. Unlike an inode number, that time
//! is either stable or absent on every file system. An image of the whole disk is not detected.

use std::fs::Metadata;
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use super::data_file::{replace_data_file, write_data_file};

/// Replaces the creation time in a directory that is known to be old.
const OUTDATED_MARK: &[u8] = b"outdated\n";

pub struct DirectoryMarker {
    pub path: PathBuf,
}

impl DirectoryMarker {
    pub fn new(directory: &Path) -> Self {
        Self { path: directory.join("origin") }
    }

    /// Declares the directory to be the original.
    pub fn renew(&self) -> io::Result<()> {
        replace_data_file(&self.path, |file| {
            let text = format_creation_time(&file.metadata()?);
            file.write_all(text.as_bytes())
        })
    }

    /// Afterwards [`Self::is_copy`] holds too.
    pub fn mark_outdated(&self) -> io::Result<()> {
        if self.is_outdated() { Ok(()) } else { write_data_file(&self.path, OUTDATED_MARK) }
    }

    pub fn is_outdated(&self) -> bool {
        std::fs::read(&self.path).is_ok_and(|text| text == OUTDATED_MARK)
    }

    /// Returns `false` without the file: earlier releases wrote none, and an operator deletes it to
    /// confirm a move. A file that cannot be read, as after `EMFILE`, confirms nothing.
    pub fn is_copy(&self) -> bool {
        match std::fs::read(&self.path).and_then(|text| Ok((text, self.path.metadata()?))) {
            Ok((text, metadata)) => text != format_creation_time(&metadata).as_bytes(),
            Err(error) => error.kind() != io::ErrorKind::NotFound,
        }
    }
}

fn format_creation_time(metadata: &Metadata) -> String {
    let time = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    format!("{}\n", time.unwrap_or_default().as_nanos())
}
