//! Converts the file of release 0.1.0, which has the same tables with rows in [`Encoding::V1`].

use ceview_model::encoding::Encoding;
use ceview_node::{Checkpoint, Header, LogRecord};
use redb::{ReadableDatabase, ReadableTable};
use serde::Serialize;
use serde::de::DeserializeOwned;
use zeroize::Zeroizing;

use super::{CHECKPOINTS, ENCODING, HEADERS, LOG, METADATA, VERSION_KEY, decode_chunk};

pub const FORMAT_VERSION: u64 = 1;

/// Encodes every row again, in one transaction.
pub fn upgrade_file(file: &redb::Database) -> anyhow::Result<()> {
    let (source, target) = (file.begin_read()?, super::begin_write(file)?);
    let mut headers = target.open_table(HEADERS)?;
    for row in source.open_table(HEADERS)?.iter()? {
        let (name, header) = row?;
        let header = Zeroizing::new(convert_row::<Header>(header.value())?);
        headers.insert(name.value(), header.as_slice())?;
    }
    let mut checkpoints = target.open_table(CHECKPOINTS)?;
    for row in source.open_table(CHECKPOINTS)?.iter()? {
        let (name, value) = row?;
        let (first_chunk, checkpoint) = value.value();
        let checkpoint = convert_row::<Option<Checkpoint>>(checkpoint)?;
        checkpoints.insert(name.value(), (first_chunk, checkpoint.as_slice()))?;
    }
    let mut log = target.open_table(LOG)?;
    for row in source.open_table(LOG)?.iter()? {
        let (index, entries) = row?;
        let mut chunk = Vec::new();
        for (name, records) in decode_chunk(entries.value())? {
            ENCODING.encode_into(&(name, convert_row::<Vec<LogRecord>>(records)?), &mut chunk);
        }
        log.insert(index.value(), chunk.as_slice())?;
    }
    target.open_table(METADATA)?.insert(VERSION_KEY, super::FORMAT_VERSION)?;
    drop((headers, checkpoints, log));
    super::commit_twice(file, target)
}

fn convert_row<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> anyhow::Result<Vec<u8>> {
    Ok(ENCODING.encode(&Encoding::V1.decode::<T>(bytes)?))
}
